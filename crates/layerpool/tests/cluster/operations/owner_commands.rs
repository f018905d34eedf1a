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

async fn wait_until_draining(node: &Node) -> Result<()> {
    let is_draining = async || {
        ensure!(fetch_own_member(node).await?["availability"] == "draining", "it is not draining");
        Ok(())
    };
    wait_until("the drain starts", TIMEOUT, is_draining).await
}

fn read_pause_end(node: &Node) -> Result<Value> {
    let mut settings: Value = serde_json::from_slice(&std::fs::read(node.data_directory.join("settings.json"))?)?;
    Ok(settings["pause_end_unix_seconds"].take())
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
        wait_until_draining(node).await?;
        node.run_cli(&[later_command])?;
        let output = handover.wait_with_output()?;
        assert_eq!(read_pause_end(node)?, expected_end);
        assert!(!output.status.success(), "the handover succeeded");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_pause_is_cleared_so_that_no_clock_step_revives_it() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let cluster =
        Cluster::start_on_all_hosts(&Testbed::create_uniform(1, BUDGET, Isolation::Loopback)?, &options).await?;
    cluster.nodes[0].run_cli(&["pause", "1s"])?;
    let is_cleared = async || {
        ensure!(read_pause_end(&cluster.nodes[0])?.is_null(), "the pause is stored");
        Ok(())
    };
    wait_until("the pause is cleared", TIMEOUT / 6, is_cleared).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_is_not_confirmed_if_the_machine_leaves() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(2, BUDGET, Isolation::Loopback)?, &options, 0..2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    // The removal waits for the only voter.
    cluster.nodes[0].pause_process()?;
    let node = &cluster.nodes[1];
    let leave = node.create_cli_command(&["leave"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    wait_until_draining(node).await?;
    let is_resumed = node.run_cli(&["resume"]).is_ok();
    cluster.nodes[0].resume_process()?;
    assert_ne!(leave.wait_with_output()?.status.success(), is_resumed);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_restarts_with_changed_options_that_cannot_be_stored() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::start_on_all_hosts(&Testbed::create_uniform(2, BUDGET, Isolation::Loopback)?, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let node = &mut cluster.nodes[1];
    node.kill_process();
    // As on a disk that was full before the space was reserved.
    let spare_path = node.data_directory.join(".settings.json.layerpool-spare");
    // The kill may have interrupted a write, which leaves no spare.
    _ = std::fs::remove_file(&spare_path);
    std::fs::create_dir(&spare_path)?;
    node.budget_bytes = 90_000_000;
    node.start_process()?;
    let member = wait_until("the node is listed", TIMEOUT / 6, async || fetch_own_member(node).await).await?;
    assert_eq!(member["budget_bytes"], 90_000_000);
    assert!(node.read_log()?.contains("may not remember"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_without_a_leader_approves_no_machine() -> Result<()> {
    let (mut cluster, _) = super::model_changes::prepare_file_cluster(2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    super::model_changes::start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    super::expect_error(&cluster.nodes[1], &["approve", "12345678"], "no machine was admitted");
    Ok(())
}
