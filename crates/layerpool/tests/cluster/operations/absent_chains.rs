//! Commands on a model name while the machine of a chain is absent.

use super::{TIMEOUT, check_answer};
use anyhow::{Context, Result};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Testbed, skip_unless_root, status::ClusterStatus, wait_until,
};
use std::{
    io,
    path::Path,
    process::{Command, Output},
    time::Duration,
};
use tokio::task::JoinHandle;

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
    let result = cluster.nodes[(index + 1) % 4].run_cli(&["model", "add", "synthetic:micro,layers=2", "--name=small"]);
    let error = format!("{:#}", result.err().context("the command succeeded")?);
    assert!(error.contains(&format!("because {stage_name} cannot be reached")), "{error}");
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
async fn model_set_awaits_the_return_of_a_chain_that_is_lost_after_its_check() -> Result<()> {
    let (mut cluster, command) = freeze_former_chain(BINARY.as_ref()).await?;
    // The check before a commit gives up after 15 s.
    tokio::time::sleep(Duration::from_secs(20)).await;
    cluster.nodes[1].resume_process()?;
    let output = tokio::time::timeout(TIMEOUT, command).await???;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
