//! Clusters whose budgets hold only some of the experts, over loopback.

use anyhow::Result;
use layerpool_model::SyntheticSpec;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    load::{ChatClient, Outcome, RequestRecord, create_single_turn_request},
    status::ClusterStatus,
};
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

const TIMEOUT: Duration = Duration::from_secs(120);
const CHAIN: &str = "[[stage]]\nnode = 'node-0'\nlayer_count = 3\n[[stage]]\nnode = 'node-1'\nlayer_count = 3\n";
const GROUP: &str = "[[stage]]\nnodes = ['node-0', 'node-1']\nshares = [5, 6]\nlayer_count = 6\n";

/// The experts take 150 MB, and each node has a budget of 70 MB. Only node 0 reads the model's file in `directory`.
async fn start_cluster(placement: &str, directory: &Path) -> Result<Cluster> {
    let (model_path, placement_path) = (directory.join("model.gguf"), directory.join("placement.toml"));
    let small = SyntheticSpec::build_small("qwen3moe");
    let spec = SyntheticSpec { layer_count: 6, hidden_size: 128, feed_forward_size: 1024, expert_count: 60, ..small };
    spec.write_file(&model_path, &|_| {})?;
    fs::write(&placement_path, placement)?;
    let testbed = Testbed::create_uniform(2, "70 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), model_path.display().to_string(), 2, 1024);
    options.creator_arguments.push(format!("--placement={}", placement_path.display()));
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let weight_bytes: u64 = status.chains[0].stages.iter().map(|stage| stage.weight_bytes).sum();
    assert!(weight_bytes < fs::metadata(model_path)?.len() * 9 / 10, "{weight_bytes} bytes are in memory");
    Ok(cluster)
}

async fn verify_records(cluster: &Cluster, records: &[RequestRecord]) -> Result<()> {
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chain_and_group_with_experts_on_disk_equal_the_reference() -> Result<()> {
    for placement in [CHAIN, GROUP] {
        let directory = tempfile::tempdir()?;
        let cluster = start_cluster(placement, directory.path()).await?;
        let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
        let (first, second) = tokio::try_join!(
            client.complete_request(create_single_turn_request(500, 16, 1)),
            client.complete_request(create_single_turn_request(40, 64, 2))
        )?;
        verify_records(&cluster, &[first, second]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_outlasts_damaged_truncated_and_deleted_shards_which_are_repaired() -> Result<()> {
    check_shard_repairs(CHAIN).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_of_a_group_outlasts_damaged_truncated_and_deleted_slices_which_are_repaired() -> Result<()> {
    check_shard_repairs(GROUP).await
}

/// The complete files of node 1. Backups of the other node's layers may still be arriving.
fn list_layer_files(cluster: &Cluster) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(cluster.nodes[1].data_directory.join("shards/shards"))? {
        let path = entry?.path();
        if path.extension().is_none() && fs::metadata(&path)?.len() > 5_000_000 {
            paths.push(path);
        }
    }
    Ok(paths)
}

async fn check_shard_repairs(placement: &str) -> Result<()> {
    type DamageFunction = fn(&Path, &[u8]) -> std::io::Result<()>;
    let damage_functions: [DamageFunction; 3] = [
        |path, bytes| fs::write(path, Vec::from_iter(bytes.iter().map(|byte| byte ^ 1))),
        |path, bytes| fs::write(path, &bytes[..bytes.len() / 10]),
        |path, _| fs::remove_file(path),
    ];
    let (directory, mut records) = (tempfile::tempdir()?, Vec::new());
    let cluster = start_cluster(placement, directory.path()).await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    for (seed, damage_file) in (0..).zip(damage_functions) {
        let (mut files, mut result) = (Vec::new(), None);
        for path in list_layer_files(&cluster)? {
            files.push((fs::read(&path)?, path));
        }
        let observe_record = |record: &RequestRecord| {
            if record.chunk_times.len() >= 5 && result.is_none() {
                result = Some(files.iter().try_for_each(|(bytes, path)| damage_file(path, bytes)));
            }
        };
        let record = client.observe_request(create_single_turn_request(100, 400, seed), observe_record).await;
        result.expect("the stream has five chunks")?;
        assert_eq!(record.outcome, Outcome::Completed);
        let is_repaired = |(expected, path): &&(Vec<u8>, _)| fs::read(path).is_ok_and(|actual| actual == *expected);
        // A member reads its share from a slice or from a whole backup, so either can replace the other.
        let paths = list_layer_files(&cluster)?;
        let removed_count = files.iter().filter(|(_, path)| !paths.contains(path)).count();
        let added_count = paths.len() + removed_count - files.len();
        let repaired_count = files.iter().filter(is_repaired).count() + removed_count.min(added_count);
        assert!(repaired_count >= 3, "{repaired_count} files are repaired after damage {seed} in {placement}");
        records.push(record);
    }
    verify_records(&cluster, &records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_node_is_healthy_only_with_its_pinned_weights_and_then_fills_its_caches() -> Result<()> {
    let testbed = Testbed::create_uniform(1, "200 MB", Isolation::Loopback)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse", 1, 64);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    let weight_bytes = cluster.wait_until_serving(TIMEOUT).await?.chains[0].stages[0].weight_bytes;
    let node = &mut cluster.nodes[0];
    node.kill_process();
    node.start_process()?;
    // Any pause between two polls could hide the loading.
    tokio::time::timeout(TIMEOUT, async { while node.endpoint.check_health().await.is_err() {} }).await?;
    // A layer gets its cache once its pinned weights are in memory.
    assert_eq!(node.endpoint.fetch_status().await?.local.experts.layer_count, 96);
    let is_full = |status: &ClusterStatus| status.local.experts.resident_bytes == status.local.experts.total_bytes;
    cluster.wait_for_status("the caches fill without a request", TIMEOUT, is_full).await?;
    let resident_bytes = cluster.nodes[0].measure_resources()?.anonymous_bytes;
    assert!(resident_bytes >= weight_bytes, "{resident_bytes} bytes are resident, expected {weight_bytes}");
    Ok(())
}
