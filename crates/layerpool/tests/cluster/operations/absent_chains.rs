//! Commands on a model name while the machine of a chain is absent.

use super::{TIMEOUT, check_answer};
use anyhow::{Context, Result};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Node, Testbed, skip_unless_root, status::ClusterStatus, wait_until,
};
use std::{
    io,
    path::Path,
    process::{Command, Output, Stdio},
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    task::JoinHandle,
};

const BINARY: &str = env!("CARGO_BIN_EXE_layerpool");

/// A firewall that rejects packets causes the same error as a killed process, while the chain still serves.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_connection_does_not_confirm_an_added_name() -> Result<()> {
    if skip_unless_root("refused_connection_does_not_confirm_an_added_name") {
        return Ok(());
    }
    let options = ClusterOptions::new(BINARY, "synthetic:micro", 1, 256);
    let testbed = Testbed::create_uniform(4, "100 MB", Isolation::Namespaces)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let status = cluster.wait_for_status("three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    let stage_name = &status.chains[0].stages[0].node;
    let index = cluster.nodes.iter().position(|node| node.name == *stage_name).context("the stage is a node")?;
    cluster.nodes[index].kill_process();
    let node = &cluster.nodes[(index + 1) % 4];
    let mut command = node.create_cli_command(&["model", "add", "synthetic:micro,layers=2", "--name=small"]);
    command.stderr(Stdio::piped());
    let mut process = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(process.stderr.take().context("no standard error")?).lines();
    let notice = tokio::time::timeout(TIMEOUT, lines.next_line()).await??.context("the command has ended")?;
    assert!(notice.contains(&format!("but {stage_name} cannot be reached")), "{notice}");
    assert!(tokio::time::timeout(Duration::from_secs(10), process.wait()).await.is_err(), "the command has ended");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_does_not_print_the_notice_of_another_that_waits() -> Result<()> {
    let (mut cluster, _) = start_voters(BINARY.as_ref(), [1_000_000, 165_000_000, 1_000_000]).await?;
    cluster.nodes[1].pause_process()?;
    let node = &cluster.nodes[0];
    let start_addition = |source: &str| {
        let mut command = tokio::process::Command::from(node.create_cli_command(&["model", "add", source]));
        let mut process = command.stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
        let lines = BufReader::new(process.stderr.take().context("no standard error")?).lines();
        anyhow::Ok((process, lines))
    };
    let (_waiting_process, mut lines) = start_addition("synthetic:micro,layers=2")?;
    let notice = tokio::time::timeout(TIMEOUT, lines.next_line()).await??.context("the command has ended")?;
    assert!(notice.contains("Ctrl-C ends the wait and keeps the change"), "{notice}");
    // Opening a named pipe blocks, so this command commits nothing.
    let path = node.host_directory.join("slow.gguf");
    assert!(Command::new("mkfifo").arg(&path).status()?.success());
    let (_slow_process, mut lines) = start_addition(&path.display().to_string())?;
    let line = tokio::time::timeout(Duration::from_secs(8), lines.next_line()).await;
    assert!(line.is_err(), "{line:?}");
    Ok(())
}

/// Starts a command, and returns it once it has printed that it waits for an absent machine.
async fn start_waiting_command(node: &Node, arguments: &[&str]) -> Result<tokio::process::Child> {
    let mut command = tokio::process::Command::from(node.create_cli_command(arguments));
    let mut process = command.stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(process.stderr.as_mut().context("no standard error")?).lines();
    let notice = tokio::time::timeout(TIMEOUT, lines.next_line()).await??;
    assert!(notice.as_ref().is_some_and(|text| text.contains("cannot be reached")), "{arguments:?}: {notice:?}");
    Ok(process)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_add_that_is_replaced_while_it_awaits_an_absent_chain_fails() -> Result<()> {
    let (mut cluster, _) = start_voters(BINARY.as_ref(), [1_000_000, 165_000_000, 1_000_000]).await?;
    cluster.nodes[1].pause_process()?;
    let arguments = ["model", "add", "synthetic:micro,layers=2"];
    let first = start_waiting_command(&cluster.nodes[0], &arguments).await?;
    let _second = start_waiting_command(&cluster.nodes[2], &arguments).await?;
    let output = tokio::time::timeout(TIMEOUT, first.wait_with_output()).await??;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("another command has removed or replaced"), "{output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_of_options_awaits_an_absent_chain_of_the_former_model() -> Result<()> {
    let (mut cluster, _) = start_voters(BINARY.as_ref(), [1_000_000, 165_000_000, 1_000_000]).await?;
    cluster.nodes[2].run_cli(&["memory", "100MB"])?;
    let has_budget =
        |status: &ClusterStatus| status.members.iter().filter(|member| member.budget_bytes > 50_000_000).count() == 2;
    cluster.wait_for_status("the new budget is known", TIMEOUT, has_budget).await?;
    cluster.nodes[1].pause_process()?;
    drop(start_waiting_command(&cluster.nodes[0], &["model", "set", "synthetic:micro"]).await?);
    let command = start_waiting_command(&cluster.nodes[2], &["model", "set", "--context=128"]).await?;
    cluster.nodes[1].resume_process()?;
    let output = tokio::time::timeout(TIMEOUT, command.wait_with_output()).await??;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

/// Starts `synthetic:sparse`, which needs 150 MB, and waits for three voters.
async fn start_voters(binary: &Path, budgets: [u64; 3]) -> Result<(Cluster, ClusterStatus)> {
    let options = ClusterOptions::new(binary, "synthetic:sparse", 1, 256);
    let testbed = Testbed::create_uniform(budgets.len(), "1 GB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..budgets.len())?;
    cluster.nodes.iter_mut().zip(budgets).for_each(|(node, budget_bytes)| node.budget_bytes = budget_bytes);
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let status = cluster.wait_for_status("three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    Ok((cluster, status))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_set_succeeds_after_the_loss_of_a_first_stage_without_a_replacement() -> Result<()> {
    let (mut cluster, status) = start_voters(BINARY.as_ref(), [1_000_000, 100_000_000, 100_000_000]).await?;
    let index = cluster.find_node(&status.chains[0].stages[0].node)?;
    cluster.nodes[index].pause_process()?;
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro"])?;
    check_answer(&cluster.nodes[0]).await
}

/// Freezes node 1, which has the former chain, during a `model set`. Returns that command once the new model serves.
async fn freeze_former_chain(binary: &Path) -> Result<(Cluster, JoinHandle<io::Result<Output>>)> {
    let (mut cluster, status) = start_voters(binary, [1_000_000, 165_000_000, 1_000_000]).await?;
    cluster.nodes[2].run_cli(&["memory", "600MB"])?;
    let mut command = cluster.nodes[0].create_cli_command(&["model", "set", "synthetic:sparse,layers=60"]);
    let command = tokio::task::spawn_blocking(move || command.output());
    let has_new_chain = |later: &ClusterStatus| {
        let mut stages = later.chains.iter().chain(&later.pending_chains).flat_map(|chain| &chain.stages);
        stages.any(|stage| stage.first_layer + stage.layer_count == 60)
    };
    cluster.wait_for_status("the change is committed", TIMEOUT, has_new_chain).await?;
    cluster.nodes[1].pause_process()?;
    let has_new_model = |later: &ClusterStatus| later.model != status.model && later.count_serving_slots() > 0;
    cluster.wait_for_status("the new model serves", TIMEOUT, has_new_model).await?;
    Ok((cluster, command))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_interrupts_a_model_set_that_awaits_a_lost_chain() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (binary, new_path) = (directory.path().join("layerpool"), directory.path().join("new"));
    // A copy that this process wrote could still be open in a forked child, and then could not be executed.
    let copy_binary = |path: &Path| Command::new("cp").arg(BINARY).arg(path).status();
    assert!(copy_binary(&binary)?.success() && copy_binary(&new_path)?.success());
    assert!(Command::new("truncate").args(["--size=+1"]).arg(&new_path).status()?.success());
    let (cluster, command) = freeze_former_chain(&binary).await?;
    std::fs::rename(new_path, &binary)?;
    let has_restarted = async || {
        _ = cluster.nodes[0].run_cli(&["upgrade"]);
        cluster.nodes[0].read_log()?.contains("Restarting with the new").then_some(()).context("no restart")
    };
    wait_until("the node restarts", TIMEOUT, has_restarted).await?;
    let output = command.await??;
    // The former chain may have ended just before its machine was frozen.
    assert!(output.status.success() || String::from_utf8_lossy(&output.stderr).contains("the change is in force"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_set_awaits_the_return_of_a_chain_that_is_lost_after_its_commit() -> Result<()> {
    let (mut cluster, command) = freeze_former_chain(BINARY.as_ref()).await?;
    // This outlasts several rounds of queries.
    tokio::time::sleep(Duration::from_secs(20)).await;
    cluster.nodes[1].resume_process()?;
    let output = tokio::time::timeout(TIMEOUT, command).await???;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_add_returns_if_the_quorum_is_lost_while_the_model_loads() -> Result<()> {
    let (mut cluster, _) = start_voters(BINARY.as_ref(), [165_000_000, 1_000_000, 1_000_000]).await?;
    let mut command =
        cluster.nodes[0].create_cli_command(&["model", "add", "synthetic:sparse,layers=60", "--name=large"]);
    cluster.nodes[2].run_cli(&["memory", "600MB"])?;
    let command = tokio::task::spawn_blocking(move || command.output());
    let is_placed = async || {
        let status: serde_json::Value = cluster.nodes[0].endpoint.fetch_json("/cluster/status").await?;
        status["added_models"][0]["chain"].as_str().map(drop).context("it is not placed")
    };
    wait_until("the model is placed", TIMEOUT, is_placed).await?;
    cluster.nodes[1..].iter_mut().try_for_each(|node| node.pause_process())?;
    let output = String::from_utf8(tokio::time::timeout(TIMEOUT, command).await???.stdout)?;
    // The model may have loaded before the freeze.
    assert!(output.contains("the voters have no quorum") || output.contains("serving on"), "{output}");
    Ok(())
}
