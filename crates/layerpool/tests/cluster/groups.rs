//! Groups of real processes that compute each layer together, over loopback.

use anyhow::Result;
use layerpool_engine::Isa;
use layerpool_model::SyntheticSpec;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    durability::{Conversation, wait_until_copied},
    load::{ChatClient, Outcome, RequestRecord, create_single_turn_request},
    status::ClusterStatus,
};
use serde_json::Value;
use std::{fs, path::Path, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(120);
const NODE_COUNT: usize = 4;
const TWO_GROUPS: &str = r#"
    [[stage]]
    nodes = ["node-0", "node-1"]
    shares = [1, 3]
    layer_count = 4
    [[stage]]
    nodes = ["node-2", "node-3"]
    layer_count = 2
"#;
/// Each of nodes 0 to 2 keeps some of its layers, with another share.
const GROUP_AND_MACHINE: &str = r#"
    [[stage]]
    nodes = ["node-1", "node-2", "node-0"]
    shares = [1, 2, 2]
    layer_count = 5
    [[stage]]
    node = "node-3"
    layer_count = 1
"#;

/// The nodes differ in their thread counts and kernels. `directory` gets the model and `placement.toml`.
async fn start_cluster(spec: SyntheticSpec, directory: &Path) -> Result<Cluster> {
    let (model_path, placement_path) = (directory.join("model.gguf"), directory.join("placement.toml"));
    SyntheticSpec { layer_count: 6, ..spec }.write_file(&model_path, &|_| {})?;
    fs::write(&placement_path, TWO_GROUPS)?;
    let testbed = Testbed::create_uniform(NODE_COUNT, "150 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), model_path.display().to_string(), 2, 1024);
    options.creator_arguments.push(format!("--placement={}", placement_path.display()));
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..NODE_COUNT)?;
    let instruction_sets = Vec::from_iter(Isa::list_supported());
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.thread_count = 1 + index as u32 % 2;
        node.extra_arguments.push(format!("--kernels={}", instruction_sets[index % instruction_sets.len()].get_name()));
    }
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

async fn verify_records(cluster: &Cluster, records: &[RequestRecord]) -> Result<()> {
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_with_unequal_shares_equal_the_reference_and_appear_in_status() -> Result<()> {
    for (architecture, has_prediction_layer) in [("llama", false), ("glm-dsa", false), ("qwen35moe", true)] {
        let directory = tempfile::tempdir()?;
        let spec = SyntheticSpec { has_prediction_layer, ..SyntheticSpec::build_small(architecture) };
        let cluster = start_cluster(spec, directory.path()).await?;
        let status: Value = cluster.nodes[3].endpoint.fetch_json("/cluster/status").await?;
        let stages = status["chains"][0]["stages"].as_array().into_iter().flatten();
        let share_ends = Vec::from_iter(stages.filter_map(|stage| stage["share"]["end"].as_u64()));
        assert_eq!(share_ends, [10_080, 40_320, 20_160, 40_320]);
        assert!(cluster.nodes[3].run_cli(&["status"])?.contains("75% of 0-3"));
        let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
        let (first, second) = tokio::try_join!(
            client.complete_request(create_single_turn_request(300, 16, 1)),
            client.complete_request(create_single_turn_request(40, 32, 2))
        )?;
        verify_records(&cluster, &[first, second]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conversation_continues_from_its_pages_under_other_shares() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(SyntheticSpec::build_small("qwen3moe"), directory.path()).await?;
    let (mut conversation, first_epoch) = (Conversation::new(1), cluster.wait_until_serving(TIMEOUT).await?.epoch);
    conversation.send_message(&ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), 250, 20).await?;
    wait_until_copied(&cluster.list_endpoints()).await?;
    // The other nodes keep running, and so have their former shares in memory.
    cluster.nodes[0].kill_process();
    fs::write(directory.path().join("placement.toml"), GROUP_AND_MACHINE)?;
    cluster.nodes[0].start_process()?;
    let is_regrouped = |status: &ClusterStatus| status.state == "serving" && status.chains[0].epoch > first_epoch;
    cluster.wait_for_status("the new shares serve", TIMEOUT, is_regrouped).await?;
    conversation.send_message(&ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), 40, 20).await?;
    let is_cached = conversation.list_hits().any(|(cached_tokens, _)| cached_tokens >= 256);
    assert!(is_cached, "{:?}", conversation.describe_last_turn());
    verify_records(&cluster, &conversation.turns).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_outlasts_the_restart_of_a_member() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(SyntheticSpec::build_small("qwen3moe"), directory.path()).await?;
    let (client, mut records) = (ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT), Vec::new());
    for node_index in 1..NODE_COUNT {
        let (node, mut restart) = (&mut cluster.nodes[node_index], None);
        let restart_member = |record: &RequestRecord| {
            if record.chunk_times.len() >= 5 && restart.is_none() {
                node.kill_process();
                restart = Some(node.start_process());
            }
        };
        let record =
            client.observe_request(create_single_turn_request(100, 800, node_index as u32), restart_member).await;
        restart.expect("the stream has five chunks")?;
        assert_eq!(record.outcome, Outcome::Completed);
        records.push(record);
    }
    verify_records(&cluster, &records).await
}
