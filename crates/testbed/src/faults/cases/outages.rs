//! Cases in which several machines, or machines with a special role, go away.

use super::check_same_plan;
use super::stage_failures::sum_received_bytes;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::get_unix_time;
use crate::status::ClusterStatus;
use crate::{Cluster, Node, wait_until};
use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

/// Covers the grace period that follows a cold start of the cluster.
const COLD_START_TIMEOUT: Duration = Duration::from_secs(120 + 60);

pub async fn restart_all_nodes(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    harness.wait_until_stored(&harness.list_other_nodes(&[0])).await?;
    let all_nodes = harness.list_started_nodes();
    harness.start_load(&all_nodes);
    harness.monitor_nodes(Duration::from_secs(5)).await?;
    let fault = harness.inject_fault(FaultKind::Blackout, 0, 0).await?;
    harness.cluster.nodes.iter_mut().for_each(|node| node.role_arguments.clear());
    let start = Instant::now();
    harness.undo_fault(fault).await?;
    check_same_plan(&harness.wait_until_recovered().await?, &status)?;
    let seconds = start.elapsed().as_secs_f64();
    let received_bytes = sum_received_bytes(harness, &all_nodes).await?;
    ensure!(received_bytes == 0, "{received_bytes} bytes of shards were transferred after the restart");
    Ok(format!("the same plan served {seconds:.2} s after the restart, with no transfer"))
}

pub async fn recover_without_quorum(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    ensure!(status.voters.len() == 3, "the voters are {:?}, expected three", status.voters);
    let voters = status.voters.iter().map(|name| harness.find_node(name)).collect::<Result<Vec<_>>>()?;
    let absent: Vec<_> = voters.into_iter().filter(|&index| index != 0).take(2).collect();
    let returning = harness.list_other_nodes(&absent);
    harness.start_load(&returning);
    harness.inject_fault(FaultKind::Blackout, 0, 0).await?;
    start_one_by_one(harness, &returning).await?;
    let names: Vec<_> = absent.iter().map(|&index| harness.get_host_name(index).to_owned()).collect();
    let names_absent_voters = |status: &ClusterStatus| names.iter().all(|name| status.explanation.contains(name));
    let waiting = harness
        .cluster
        .wait_for_status("status names the absent voters", RECOVERY_TIMEOUT, names_absent_voters)
        .await?;
    // The two remaining machines cannot hold the model, so a replacement joins.
    harness.add_note("recover");
    harness.cluster.nodes[returning[0]].run_cli(&["recover"])?;
    let start = Instant::now();
    let new_index = add_extra_node(harness).await?;
    wait_until("the recovered cluster serves", COLD_START_TIMEOUT, async || harness.probe_node(new_index).await)
        .await?;
    let seconds = start.elapsed().as_secs_f64();
    // The old voters are a majority of the old configuration, and must not revive it.
    harness.start_nodes(&absent).await?;
    let recovered = harness.wait_until_settled().await?;
    ensure!(recovered.epoch > status.epoch, "epoch {} follows epoch {}", recovered.epoch, status.epoch);
    Ok(format!("status said {:?}; serving {seconds:.1} s after recover; the old voters rejoined", waiting.explanation))
}

pub async fn serve_without_quorum(harness: &mut Harness) -> Result<String> {
    // The cluster forms with a forced chain on two nodes, so that a majority of the voters is outside it.
    let placement_argument = harness.testbed.write_placement([3, 4].map(|index| (harness.get_host_name(index), 48)))?;
    harness.cluster.nodes[0].role_arguments.push(placement_argument);
    harness.start_creator().await?;
    harness.start_nodes(&[1, 2]).await?;
    harness
        .cluster
        .wait_for_status("the first three nodes vote", RECOVERY_TIMEOUT, |status| status.voters.len() == 3)
        .await?;
    harness.start_nodes(&[3, 4]).await?;
    let status = harness.wait_until_settled().await?;
    let stage_nodes = harness.list_stage_nodes(&status.chains)?;
    let leader = harness.find_leader(&status)?;
    ensure!(!stage_nodes.contains(&leader), "the case needs a leader outside the chain");
    let start_time = get_unix_time();
    harness.start_load(&stage_nodes);
    harness.monitor_nodes(Duration::from_secs(3)).await?;
    let fault = harness.inject_fault(FaultKind::Kill, leader, leader).await?;
    harness.monitor_nodes(Duration::from_secs(3)).await?;
    harness.undo_fault(fault).await?;
    harness.monitor_nodes(Duration::from_secs(5)).await?;
    // All at once, or the cluster would replace them as voters one by one.
    harness.add_note("every node outside the chain is killed");
    harness.list_other_nodes(&stage_nodes).into_iter().for_each(|index| harness.kill_node(index));
    harness.monitor_nodes(Duration::from_secs(20)).await?;
    let leaderless = harness.fetch_status(stage_nodes[0]).await?;
    ensure!(
        leaderless.leader.is_none(),
        "the case needs a lost quorum, but {:?} leads the voters {:?}",
        leaderless.leader,
        leaderless.voters
    );
    let request_count = harness.check_no_request_failed(start_time).await?;
    harness.inject_fault(FaultKind::Blackout, stage_nodes[0], stage_nodes[0]).await?;
    start_one_by_one(harness, &stage_nodes).await?;
    let start = Instant::now();
    let record =
        wait_until("the intact chain serves", RECOVERY_TIMEOUT, async || harness.probe_node(stage_nodes[0]).await)
            .await?;
    ensure!(
        record.get_epoch() == Some(status.epoch),
        "{:?} answers, expected epoch {}",
        record.fingerprints,
        status.epoch
    );
    let seconds = start.elapsed().as_secs_f64();
    Ok(format!(
        "none of {request_count} requests failed; after a power cut the chain served without a quorum in {seconds:.1} s"
    ))
}

pub async fn lose_creator(harness: &mut Harness) -> Result<String> {
    harness.form_cluster().await?;
    let survivors = harness.list_other_nodes(&[0]);
    harness.start_load(&survivors);
    harness.wait_until_stored(&survivors).await?;
    let start = Instant::now();
    harness.inject_fault(FaultKind::Kill, 0, 0).await?;
    harness.wait_until_recovered().await?;
    let seconds = start.elapsed().as_secs_f64();
    // The join code's address hint names the dead creator.
    add_extra_node(harness).await?;
    harness.wait_until_recovered().await?;
    let creator_name = harness.get_host_name(0).to_owned();
    let is_replaced = |status: &ClusterStatus| !status.voters.contains(&creator_name);
    harness.cluster.wait_for_status("the dead creator is no voter", COLD_START_TIMEOUT, is_replaced).await?;
    let replacement_seconds = start.elapsed().as_secs_f64();
    Ok(format!(
        "six slots {seconds:.1} s after the kill; a new node joined; not a voter after {replacement_seconds:.0} s"
    ))
}

pub async fn remove_laptops(harness: &mut Harness) -> Result<String> {
    let host_count = harness.cluster.nodes.len();
    harness.cluster = Cluster::prepare_nodes(
        &harness.testbed,
        &harness.cluster.options,
        [6].into_iter().chain(0..6).chain(7..host_count),
    )?;
    let status = harness.form_settled_cluster().await?;
    let (wired, laptops) = split_wired_nodes(harness);
    let start_time = get_unix_time();
    harness.start_load(&wired);
    harness.monitor_nodes(Duration::from_secs(3)).await?;
    harness.add_note("all laptops are closed");
    laptops.iter().try_for_each(|&index| harness.pause_node(index))?;
    harness.monitor_nodes(Duration::from_secs(60)).await?;
    let later = harness.fetch_status(wired[0]).await?;
    check_same_plan(&later, &status)?;
    ensure!(wired.contains(&harness.find_leader(&later)?), "the leader is {:?}", later.leader);
    let request_count = harness.check_no_request_failed(start_time).await?;
    Ok(format!("no replan, and none of {request_count} requests failed; the voters were {}", status.voters.join(" ")))
}

pub async fn lose_desktop_without_laptops(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    let (wired, laptops) = split_wired_nodes(harness);
    laptops.iter().for_each(|&index| harness.kill_node(index));
    harness.start_load(&wired[..2]);
    harness.wait_until_recovered().await?;
    let is_desktop = |index: &usize| harness.get_host_name(*index).starts_with("desktop");
    let target =
        harness.list_stage_nodes(&status.chains)?.into_iter().find(is_desktop).context("no desktop is a stage")?;
    let start = Instant::now();
    let fault = harness.inject_fault(FaultKind::Kill, target, target).await?;
    let is_repaired = |later: &ClusterStatus| later.epoch > status.epoch && later.count_serving_slots() > 0;
    let slot_count = harness
        .cluster
        .wait_for_status("service continues", RECOVERY_TIMEOUT, is_repaired)
        .await?
        .count_serving_slots();
    harness.probe_node(0).await?;
    let repair_seconds = start.elapsed().as_secs_f64();
    ensure!(
        slot_count < harness.get_session_count(),
        "the case needs a fleet that cannot keep {slot_count} slots without the desktop"
    );
    let target_name = harness.get_host_name(target).to_owned();
    let names_target = |later: &ClusterStatus| later.explanation.contains(&target_name);
    harness.cluster.wait_for_status("status names the missing desktop", RECOVERY_TIMEOUT, names_target).await?;
    let start = Instant::now();
    harness.undo_fault(fault).await?;
    let restored = harness.wait_until_recovered().await?;
    ensure!(restored.count_serving_slots() == harness.get_session_count(), "it reports {}", restored.describe_state());
    let return_seconds = start.elapsed().as_secs_f64();
    Ok(format!(
        "{slot_count} slots {repair_seconds:.1} s after the kill; six slots {return_seconds:.1} s after its return"
    ))
}

/// The indices of the (wired, wireless) nodes.
pub fn split_wired_nodes(harness: &Harness) -> (Vec<usize>, Vec<usize>) {
    let is_wired = |index: &usize| harness.testbed.fleet.is_wired(harness.cluster.nodes[*index].host_index);
    harness.list_started_nodes().into_iter().partition(is_wired)
}

async fn start_one_by_one(harness: &mut Harness, node_indices: &[usize]) -> Result<()> {
    for &index in node_indices {
        harness.monitor_nodes(Duration::from_secs(5)).await?;
        harness.start_nodes(&[index]).await?;
    }
    Ok(())
}

/// Starts a new node on the spare host, and returns its index.
pub async fn add_extra_node(harness: &mut Harness) -> Result<usize> {
    let node_index = harness.cluster.nodes.len();
    let node = Node::prepare_on_host(&harness.testbed, node_index, &harness.cluster.options)?;
    harness.cluster.nodes.push(node);
    harness.cluster.set_join_code(node_index.., &harness.join_code);
    harness.start_nodes(&[node_index]).await?;
    Ok(node_index)
}
