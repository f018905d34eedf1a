//! Planned changes, none of which may fail a stream.

use crate::faults::Harness;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::load::get_unix_time;
use crate::status::ClusterStatus;
use anyhow::{Context, Result, ensure};
use std::time::Duration;

/// All clients use this node, which no step touches.
const CLIENT_INDEX: usize = 0;

pub async fn run_planned_changes(harness: &mut Harness) -> Result<String> {
    let mut status = harness.form_settled_cluster().await?;
    let start_time = get_unix_time();
    harness.start_load(&[CLIENT_INDEX]);

    let drained = select_stage(harness, &status)?;
    run_command(harness, drained, &["drain"])?;
    status = wait_until_unused(harness, drained).await?;
    run_command(harness, drained, &["resume"])?;

    let shrunk = select_stage(harness, &status)?;
    let budget_bytes = harness.cluster.nodes[shrunk].budget_bytes / 2;
    run_command(harness, shrunk, &["memory", &budget_bytes.to_string()])?;
    let name = harness.cluster.nodes[shrunk].name.clone();
    let fits_budget = |status: &ClusterStatus| {
        status.members.iter().any(|member| member.name == name && member.assigned_bytes <= budget_bytes)
    };
    harness.cluster.wait_for_status("a plan fits the lower budget", RECOVERY_TIMEOUT, fits_budget).await?;
    harness.cluster.nodes[shrunk].budget_bytes = budget_bytes;
    harness.wait_until_recovered().await?;

    run_command(harness, CLIENT_INDEX, &["model", "set", "--sessions=5"])?;
    harness.cluster.options.session_count = 5;
    status = harness.wait_until_recovered().await?;

    let interrupted = select_stage(harness, &status)?;
    harness.add_note(format!("Ctrl-C on {}", harness.get_host_name(interrupted)));
    harness.cluster.nodes[interrupted].interrupt_process()?;
    wait_for_clean_exit(harness, interrupted).await?;
    status = wait_until_unused(harness, interrupted).await?;

    let leaving = select_stage(harness, &status)?;
    run_command(harness, leaving, &["leave"])?;
    wait_for_clean_exit(harness, leaving).await?;
    wait_until_unused(harness, leaving).await?;

    let removed_name = harness.cluster.nodes[interrupted].name.clone();
    run_command(harness, CLIENT_INDEX, &["remove", &removed_name])?;
    let removed = &mut harness.cluster.nodes[interrupted];
    removed.start_process()?;
    tokio::time::sleep(Duration::from_secs(8)).await;
    ensure!(removed.endpoint.check_health().await.is_err(), "the removed node {removed_name} is healthy");
    let later = harness.fetch_status(CLIENT_INDEX).await?;
    ensure!(
        later.members.iter().all(|member| member.name != removed_name),
        "the removed node {removed_name} is a member"
    );
    harness.kill_node(interrupted);

    let request_count = harness.check_no_request_failed(start_time).await?;
    Ok(format!("drain, memory, model set, Ctrl-C, leave and remove failed none of {request_count} requests"))
}

fn select_stage(harness: &Harness, status: &ClusterStatus) -> Result<usize> {
    let stage_nodes = harness.list_stage_nodes(status.list_serving_chains())?;
    stage_nodes.into_iter().find(|&index| index != CLIENT_INDEX).context("the client's node is the only stage")
}

fn run_command(harness: &Harness, node_index: usize, arguments: &[&str]) -> Result<()> {
    harness.add_note(format!("layerpool {} on {}", arguments.join(" "), harness.get_host_name(node_index)));
    harness.cluster.nodes[node_index].run_cli(arguments).map(drop)
}

async fn wait_until_unused(harness: &mut Harness, node_index: usize) -> Result<ClusterStatus> {
    let status = harness.wait_until_recovered().await?;
    let is_used = harness.list_stage_nodes(status.list_serving_chains())?.contains(&node_index);
    ensure!(!is_used, "{} is still a stage: {}", harness.get_host_name(node_index), status.describe_state());
    Ok(status)
}

async fn wait_for_clean_exit(harness: &mut Harness, node_index: usize) -> Result<()> {
    harness.cluster.nodes[node_index].wait_for_clean_exit(RECOVERY_TIMEOUT).await?;
    harness.kill_node(node_index);
    Ok(())
}
