//! Every architecture, and a change of a model's metadata, on real processes over loopback.

use anyhow::Result;
use http_body_util::BodyExt;
use layerpool_model::SyntheticSpec;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    durability::{Conversation, wait_until_copied},
    load::{ChatClient, create_single_turn_request},
    status::ClusterStatus,
};
use serde_json::{Value, json};
use std::{path::Path, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(120);
const NODE_COUNT: usize = 3;

/// Each node gets two layers.
async fn start_cluster(spec: &SyntheticSpec, model_path: &Path) -> Result<Cluster> {
    spec.write_file(model_path, &|_| {})?;
    let testbed = Testbed::create_uniform(NODE_COUNT, "100 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), model_path.display().to_string(), 2, 512);
    options.creator_arguments.push(testbed.write_placement((0..NODE_COUNT).map(|node| (format!("node-{node}"), 2)))?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..NODE_COUNT)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.chains[0].stages.len(), NODE_COUNT);
    Ok(cluster)
}

fn build_spec(architecture: &str) -> SyntheticSpec {
    SyntheticSpec { layer_count: 2 * NODE_COUNT, ..SyntheticSpec::build_small(architecture) }
}

async fn compare_with_reference(cluster: &Cluster) -> Result<()> {
    let client = ChatClient::new(&cluster.nodes[NODE_COUNT - 1].endpoint, TIMEOUT);
    let (first, second) = tokio::try_join!(
        client.complete_request(create_single_turn_request(300, 16, 1)),
        client.complete_request(create_single_turn_request(40, 32, 2))
    )?;
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&[first, second]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_model_architectures_equal_the_reference() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let serve_model = async |architecture: &str| {
        let model_path = directory.path().join(format!("{architecture}.gguf"));
        compare_with_reference(&start_cluster(&build_spec(architecture), &model_path).await?).await
    };
    futures::future::try_join_all(
        ["deepseek2", "deepseek4", "glm5-next", "qwen35moe", "glm-dsa", "gpt-oss", "glm4moe", "minimax-m2", "smollm3"]
            .map(serve_model),
    )
    .await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_set_serves_the_changed_metadata_of_the_source() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (spec, model_path) = (build_spec("qwen3"), directory.path().join("model.gguf"));
    let mut cluster = start_cluster(&spec, &model_path).await?;
    let first_epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    cluster.nodes[0].kill_process();
    // This changes the output and no weight.
    SyntheticSpec { has_rope_scaling: false, ..spec }.write_file(&model_path, &|_| {})?;
    cluster.nodes[0].start_process()?;
    let names_command = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.contains("model set"));
    cluster.wait_for_status("status names the command", TIMEOUT, names_command).await?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.chains[0].epoch, first_epoch);
    cluster.nodes[0].run_cli(&["model", "set", &model_path.display().to_string()])?;
    let is_changed = |status: &ClusterStatus| status.state == "serving" && status.chains[0].epoch > first_epoch;
    cluster.wait_for_status("the changed model is served", TIMEOUT, is_changed).await?;
    compare_with_reference(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_that_was_selected_without_its_prediction_layer_gets_it_only_from_model_set() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (spec, model_path) = (build_spec("glm4moe"), directory.path().join("model.gguf"));
    let mut cluster = start_cluster(&spec, &model_path).await?;
    let first_epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    cluster.nodes[0].kill_process();
    SyntheticSpec { has_prediction_layer: true, ..spec }.write_file(&model_path, &|_| {})?;
    cluster.nodes[0].start_process()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    assert_eq!(status.chains[0].epoch, first_epoch);
    assert!(!status.warnings.iter().any(|warning| warning.contains("model set")), "{:?}", status.warnings);
    assert!(!cluster.nodes[0].run_cli(&["status"])?.contains("prediction"));
    cluster.nodes[0].run_cli(&["model", "set", &model_path.display().to_string()])?;
    let is_changed = |status: &ClusterStatus| status.state == "serving" && status.chains[0].epoch > first_epoch;
    cluster.wait_for_status("the prediction layer is served", TIMEOUT, is_changed).await?;
    let text = cluster.nodes[0].run_cli(&["status"])?;
    assert!(text.contains("4-5+prediction"), "{text}");
    compare_with_reference(&cluster).await
}

/// Layers 0 and 3 have an indexer, so a selection crosses both hops.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sparse_attention_continues_from_stored_pages_after_a_restart() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(&build_spec("glm-dsa"), &directory.path().join("model.gguf")).await?;
    let mut conversation = Conversation::new(1);
    conversation.send_message(&ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), 250, 20).await?;
    wait_until_copied(&Vec::from_iter(cluster.nodes.iter().map(|node| node.endpoint.clone()))).await?;
    for node in &mut cluster.nodes {
        node.kill_process();
        node.role_arguments.clear();
    }
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    conversation.send_message(&ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), 40, 20).await?;
    assert!(
        conversation.list_hits().any(|(cached_tokens, _)| cached_tokens >= 256),
        "{:?}",
        conversation.describe_last_turn()
    );
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&conversation.turns).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gpt_oss_makes_a_required_call_and_continues_after_its_result() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(&build_spec("gpt-oss"), &directory.path().join("model.gguf")).await?;
    let endpoint = &cluster.nodes[1].endpoint;
    let fetch_choice = async |body: &Value| -> Result<Value> {
        let stream = endpoint.open_connection().await?;
        let response = endpoint.send_request(stream, "POST".parse()?, "/v1/chat/completions", body.to_string()).await?;
        let mut reply: Value = serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?;
        assert!(reply["error"].is_null(), "{reply}");
        Ok(reply["choices"][0].take())
    };
    let schema = json!({"type": "object", "properties": {"unit": {"const": "m"}}, "required": ["unit"], "additionalProperties": false});
    let mut body = json!({
        "messages": [{"role": "user", "content": "Hi"}], "seed": 1, "max_tokens": 90, "enable_thinking": false,
        "tools": [{"type": "function", "function": {"name": "measure", "parameters": schema}}], "tool_choice": "required",
    });
    let choice = fetch_choice(&body).await?;
    let call = &choice["message"]["tool_calls"][0];
    assert_eq!(choice["finish_reason"], "tool_calls", "{choice}");
    assert_eq!(call["function"], json!({"name": "measure", "arguments": r#"{"unit":"m"}"#}));

    let result = json!({"role": "tool", "tool_call_id": call["id"], "content": "3"});
    body["messages"] = json!([body["messages"][0], choice["message"], result]);
    body["tool_choice"] = "none".into();
    body["response_format"] = json!({"type": "json_schema", "json_schema": {"schema": schema}});
    let choice = fetch_choice(&body).await?;
    assert_eq!(choice["message"]["content"].as_str().unwrap_or_default().parse::<Value>()?, json!({"unit": "m"}));
    Ok(())
}
