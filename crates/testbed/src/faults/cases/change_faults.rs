//! Short faults while a change of plan fetches over a slow link, and while the old chain gives up its memory.

use super::outages::add_extra_node;
use crate::faults::changes::{CHANGE_TIMEOUT, FETCH_BITS_PER_SECOND, LONGER_CONTEXT_TOKENS, PlanChange};
use crate::faults::checker::FIXED_OVERHEAD_BYTES;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::{RequestRecord, get_unix_time};
use crate::status::{ChainStatus, ClusterStatus};
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use rand::{Rng, seq::IndexedRandom};
use std::process::Stdio;
use std::time::{Duration, Instant};

/// All clients use this node, which no fault touches.
const CLIENT_INDEX: usize = 0;
/// The node at which the change starts.
const CHANGED_INDEX: usize = 1;
const FAULT_KINDS: [FaultKind; 4] = [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Pause, FaultKind::OutboundLoss];

/// Injects one fault while `change` is pending, and one during the handover. No stream may fail.
pub async fn interrupt_change(harness: &mut Harness, change: PlanChange) -> Result<String> {
    harness.form_settled_cluster().await?;
    if change == PlanChange::Restoration {
        harness.cluster.nodes[CHANGED_INDEX].run_cli(&["pause"])?;
        let has_fewer_slots = |status: &ClusterStatus| (1..6).contains(&status.count_serving_slots());
        harness.cluster.wait_for_status("a repair has fewer slots", RECOVERY_TIMEOUT, has_fewer_slots).await?;
    }
    let (initial, start_time) = (harness.fetch_status(CLIENT_INDEX).await?, get_unix_time());
    let mut stream = harness.send_request(CLIENT_INDEX, 20, 900);
    stream.changed().await.context("the first stream has no token")?;
    harness.start_load(&[CLIENT_INDEX]);
    if !matches!(change, PlanChange::ModelSet | PlanChange::Context) {
        let spare_index = harness.cluster.nodes.len();
        let link = harness.testbed.fleet.machines[spare_index].links[0];
        let link = Link { download_bits_per_second: FETCH_BITS_PER_SECOND, ..link };
        harness.testbed.get_network()?.set_link_conditions(spare_index, 0, &link)?;
        add_extra_node(harness).await?;
    }
    let budget_bytes = harness.cluster.nodes[CHANGED_INDEX].budget_bytes / 3;
    let line = match change {
        PlanChange::Drain => "drain".to_owned(),
        PlanChange::Memory => format!("memory {budget_bytes}"),
        PlanChange::ModelSet => "model set --sessions=5".to_owned(),
        PlanChange::Context => format!("model set --sessions=5 --context={LONGER_CONTEXT_TOKENS}"),
        // The arrival of the spare starts the change.
        PlanChange::Restoration => "status".to_owned(),
    };
    harness.add_note(format!("layerpool {line}"));
    let mut command = harness.cluster.nodes[CHANGED_INDEX].create_cli_command(&Vec::from_iter(line.split(' ')));
    command.stdout(Stdio::null());
    let command = tokio::task::spawn_blocking(move || command.output());

    // A higher epoch does not show that the change has taken effect: a fault can abort the chain of a committed plan.
    let changed_name = harness.cluster.nodes[CHANGED_INDEX].name.clone();
    let has_change = |chain: &ChainStatus| match change {
        PlanChange::Drain => chain.sum_assigned_bytes(&changed_name) == 0,
        PlanChange::Memory => chain.sum_assigned_bytes(&changed_name) <= budget_bytes,
        PlanChange::ModelSet => chain.slot_count == 5,
        PlanChange::Context => chain.context_tokens == LONGER_CONTEXT_TOKENS,
        PlanChange::Restoration => chain.slot_count > initial.count_serving_slots(),
    };
    let is_complete = |status: &ClusterStatus| {
        status.count_serving_slots() > 0 && status.chains.iter().all(has_change) && status.pending_chains.is_empty()
    };
    let (mut fault_time, mut return_time) = (start_time, Instant::now());
    for is_handover_awaited in [false, true] {
        let check_phase = async || {
            if stream.has_changed().is_err() {
                stream = harness.send_request(CLIENT_INDEX, 20, 900);
            }
            let status = harness.fetch_status(CLIENT_INDEX).await?;
            let is_reached =
                if is_handover_awaited { change.is_in_handover(&status) } else { !status.pending_chains.is_empty() };
            ensure!(is_reached, "{}", status.describe_state());
            Ok(())
        };
        wait_until("the change reaches its next phase", CHANGE_TIMEOUT, check_phase).await?;
        fault_time = get_unix_time();
        let (kind, target) =
            (*FAULT_KINDS.choose(&mut harness.random).expect("not empty"), harness.random.random_range(2..4));
        let fault = harness.inject_fault(kind, target, target).await?;
        let duration = Duration::from_millis(harness.random.random_range(1000..8000));
        harness.monitor_nodes(duration).await?;
        harness.undo_fault(fault).await?;
        return_time = Instant::now();
        stream.mark_unchanged();
        // The receiver also wakes when the stream ends, and its outcome is checked below.
        _ = tokio::time::timeout(RECOVERY_TIMEOUT, stream.changed()).await.context("the stream does not continue")?;
    }
    if change == PlanChange::Memory {
        let node = &mut harness.cluster.nodes[CHANGED_INDEX];
        let check_memory = async || {
            let (status, held_bytes) = (node.endpoint.fetch_status().await?, node.measure_resources()?.anonymous_bytes);
            let is_free = status.chains.iter().all(has_change) && held_bytes <= budget_bytes + FIXED_OVERHEAD_BYTES;
            ensure!(is_free, "it holds {held_bytes} bytes of a budget of {budget_bytes}: {}", status.describe_state());
            Ok(())
        };
        let timeout = RECOVERY_TIMEOUT.saturating_sub(return_time.elapsed());
        wait_until("the node is within its lower budget", timeout, check_memory).await?;
    }
    let output = tokio::time::timeout(CHANGE_TIMEOUT, command).await.context("the command does not end")???;
    ensure!(output.status.success(), "the command failed: {}", String::from_utf8_lossy(&output.stderr));
    harness.cluster.wait_for_status("a new plan serves", CHANGE_TIMEOUT, is_complete).await?;
    match change {
        PlanChange::Memory => {
            harness.cluster.nodes[CHANGED_INDEX].budget_bytes = budget_bytes;
            for plan in harness.recorder.lock().plans.iter().filter(|plan| plan.epoch > initial.epoch) {
                let mut added = plan.chains.iter().filter(|chain| initial.chains.iter().all(|old| old.id != chain.id));
                ensure!(added.all(has_change), "plan {} adds a chain that exceeds the lower budget", plan.epoch);
            }
        }
        PlanChange::ModelSet | PlanChange::Context => harness.cluster.options.session_count = 5,
        PlanChange::Drain | PlanChange::Restoration => {}
    }
    harness.wait_until_recovered().await?;
    let records = harness.collect_requests(start_time).await;
    // A request without a token may be refused during an outage.
    let streams = Vec::from_iter(records.iter().filter(|record| !record.chunk_times.is_empty()));
    let failures = Vec::from_iter(streams.iter().filter(|record| record.has_failed()).map(|record| &record.outcome));
    ensure!(failures.is_empty(), "{} of {} streams failed: {failures:?}", failures.len(), streams.len());
    let was_open = |record: &&RequestRecord| record.chunk_times[0] < fault_time && fault_time < record.end_time;
    ensure!(streams.iter().any(was_open), "the case needs a stream that is open during the handover");
    Ok(format!(
        "two faults failed none of {} streams; {} other requests were refused",
        streams.len(),
        records.len() - streams.len()
    ))
}
