//! A later `memory`, `pause` or `resume` wins over an earlier command.

use super::{BUDGET, CONTEXT_TOKENS, TIMEOUT, find_chain_member, start_cluster};
use anyhow::{Result, ensure};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Node, Testbed, wait_until};
use serde_json::Value;
use std::process::Stdio;

async fn fetch_own_member(node: &Node) -> Result<Value> {
    let status: Value = node.endpoint.fetch_json("/cluster/status").await?;
    let mut members = status["members"].as_array().into_iter().flatten();
    members.find(|member| member["name"] == *node.name).cloned().ok_or(anyhow::anyhow!("the node is not listed"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_changed_memory_option_undoes_the_memory_command() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::start_on_all_hosts(&Testbed::create_uniform(1, BUDGET, Isolation::Loopback)?, &options).await?;
    let node = &mut cluster.nodes[0];
    node.run_cli(&["memory", "90MB"])?;
    node.run_cli(&["memory", "80MB"])?;
    let first_bytes = node.budget_bytes;
    for (option_bytes, expected_bytes) in
        [(first_bytes, 80_000_000), (90_000_000, 90_000_000), (first_bytes, first_bytes)]
    {
        node.kill_process();
        node.budget_bytes = option_bytes;
        node.start_process()?;
        let member = wait_until("the node is listed", TIMEOUT, async || fetch_own_member(node).await).await?;
        assert_eq!(member["budget_bytes"], expected_bytes);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_pause_or_resume_cancels_a_handover() -> Result<()> {
    // No machine can take the layers, so each handover waits for several seconds.
    let (cluster, status) = start_cluster(2).await?;
    let node = &cluster.nodes[find_chain_member(&cluster, &status)?];
    for (later_command, expected_end) in [("resume", Value::Null), ("pause", u64::MAX.into())] {
        let mut command = node.create_cli_command(&["pause", "1h", "--handover"]);
        let handover = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        let is_draining = async || {
            ensure!(fetch_own_member(node).await?["availability"] == "draining", "it is not draining");
            Ok(())
        };
        wait_until("the handover starts", TIMEOUT, is_draining).await?;
        node.run_cli(&[later_command])?;
        let output = handover.wait_with_output()?;
        let settings: Value = serde_json::from_slice(&std::fs::read(node.data_directory.join("settings.json"))?)?;
        assert_eq!(settings["pause_end_unix_seconds"], expected_end);
        assert!(!output.status.success(), "the handover succeeded");
    }
    Ok(())
}
