//! Cases in which streams await a stage, because their plan lists no other chain.

use super::check_same_plan;
use super::outages::add_extra_node;
use super::stage_failures::{find_repair_time, form_pair_with_gateway};
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::get_unix_time;
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use std::time::{Duration, Instant};

/// From the end of an outage until tokens flow.
const RESUMPTION_SECONDS: f64 = 3.0;
/// Just below the leader's wait for a stage whose streams cannot move.
pub const OUTAGE_SECONDS: u64 = 30;
/// The `--extra-sessions` of these cases.
pub const EXTRA_SESSION_COUNT: u32 = 2;
/// Those that six slots run without `--extra-sessions`.
const DEFAULT_SESSION_COUNT: usize = 48;
/// Six slots hold this many whole conversations of `restart_with_many_sessions`.
const MIN_RESUMED_COUNT: usize = 18;

/// Fails each stage in turn for `outage_seconds`.
pub async fn outlast_outages(harness: &mut Harness, kind: FaultKind, outage_seconds: u64) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    let mut longest_seconds = 0.0f64;
    for target in harness.list_stage_nodes(&status.chains)? {
        let monitor_nodes =
            async |harness: &mut Harness| harness.monitor_nodes(Duration::from_secs(outage_seconds)).await;
        longest_seconds = longest_seconds.max(time_resumption(harness, kind, target, monitor_nodes).await?);
        check_same_plan(&harness.wait_until_recovered().await?, &status)?;
    }
    Ok(format!("all streams resumed within {longest_seconds:.2} s of an outage of {outage_seconds} s"))
}

/// Without `--placement`, three of the four stages would hold a standby, with fewer slots or experts on disk.
fn force_placement(harness: &mut Harness) -> Result<()> {
    let stages = [0, 1, 2, 3].map(|index| (harness.get_host_name(index), 24));
    let placement_argument = harness.testbed.write_placement(stages)?;
    harness.cluster.nodes[0].role_arguments.push(placement_argument);
    Ok(())
}

/// Ends the process of each of four stages in turn.
pub async fn outlast_restarts(harness: &mut Harness, kind: FaultKind, outage_seconds: u64) -> Result<String> {
    force_placement(harness)?;
    outlast_outages(harness, kind, outage_seconds).await
}

/// Restarts each stage in turn under the default limit on sessions, while more conversations run than the pages hold.
pub async fn restart_with_many_sessions(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    let mut longest_seconds = 0.0f64;
    for target in harness.list_stage_nodes(&status.chains)? {
        let (client_index, mut streams) = (harness.list_other_nodes(&[target])[0], Vec::new());
        for index in 0..DEFAULT_SESSION_COUNT {
            let mut request = harness.create_request(20, 200);
            // Each scope's first request may preempt the second one of scope 0, and so needs no room to grow.
            request["user"] = index.saturating_sub(1).to_string().into();
            streams.push(harness.send_created_request(client_index, request));
            if index < 2 {
                streams[index].changed().await?;
            }
        }
        let count_streams = async || {
            let open_count =
                streams.iter().filter(|stream| stream.has_changed().is_ok() && stream.borrow().is_some()).count();
            ensure!(open_count > MIN_RESUMED_COUNT * 4 / 3, "{open_count} open streams have a token");
            Ok(())
        };
        wait_until("more streams run than can finish together", RECOVERY_TIMEOUT, count_streams).await?;
        let fault_time = get_unix_time();
        let fault = harness.inject_fault(FaultKind::Kill, target, target).await?;
        harness.monitor_nodes(Duration::from_secs(3)).await?;
        harness.undo_fault(fault).await?;
        let return_time = get_unix_time();
        harness.check_no_request_failed(fault_time).await?;
        let records = harness.collect_requests(return_time).await;
        let open_records = records.iter().filter(|record| record.chunk_times[0] < fault_time);
        let times = open_records.filter_map(|record| record.chunk_times.iter().find(|&&time| time > return_time));
        let mut delays = Vec::from_iter(times.map(|time| time - return_time));
        delays.sort_by(f64::total_cmp);
        let seconds = delays.get(MIN_RESUMED_COUNT - 1).copied().unwrap_or(f64::INFINITY);
        ensure!(
            seconds <= RESUMPTION_SECONDS,
            "the streams resumed after {delays:.1?} s, expected {MIN_RESUMED_COUNT} within {RESUMPTION_SECONDS} s"
        );
        longest_seconds = longest_seconds.max(seconds);
        check_same_plan(&harness.wait_until_recovered().await?, &status)?;
    }
    Ok(format!("no request failed, and {MIN_RESUMED_COUNT} streams resumed within {longest_seconds:.2} s"))
}

/// Fails the leader's stage, and then the other one. A spare with the model file joins during each outage, so a repair
/// could serve at once, but would end the streams.
pub async fn outlast_outages_beside_spare(harness: &mut Harness, kind: FaultKind) -> Result<String> {
    let model_argument = format!("--model={}", harness.cluster.options.model);
    let status = form_pair_with_gateway(harness).await?;
    harness.cluster.options.node_arguments.push(model_argument);
    let (spare_index, mut longest_seconds, mut erasure) = (harness.cluster.nodes.len(), 0.0f64, None);
    for is_leader in [true, false] {
        let (target, start_time) = (harness.select_stage_node(&status, is_leader)?, get_unix_time());
        let observer_index = harness.list_other_nodes(&[target])[0];
        let add_spare = async |harness: &mut Harness| {
            let deadline = Instant::now() + Duration::from_secs(OUTAGE_SECONDS);
            match erasure.take() {
                Some(fault) => harness.undo_fault(fault).await?,
                None => _ = add_extra_node(harness).await?,
            }
            harness.monitor_nodes(deadline.saturating_duration_since(Instant::now())).await?;
            let leader = harness.find_leader(&harness.fetch_status(spare_index).await?)?;
            ensure!(leader != target, "the absent stage is still the leader");
            Ok(())
        };
        longest_seconds = longest_seconds.max(time_resumption(harness, kind, target, add_spare).await?);
        let later = harness.wait_until_recovered().await?;
        let repair_time = find_repair_time(harness, &status, harness.get_host_name(observer_index), start_time);
        ensure!(repair_time.is_none(), "another chain was committed: {}", later.describe_state());
        // Plans now list standbys on the spare, so it returns as a new node.
        harness.cluster.nodes[spare_index].run_cli(&["leave"])?;
        erasure = Some(harness.inject_fault(FaultKind::EmptyDisk, spare_index, spare_index).await?);
        harness.wait_until_settled().await?;
    }
    Ok(format!("all streams resumed within {longest_seconds:.2} s of an outage of {OUTAGE_SECONDS} s"))
}

/// Fails `target` for as long as `run_during_outage` takes, while every slot and extra session streams and a request is
/// in the queue. Returns the longest time from its return until a stream flows.
async fn time_resumption(
    harness: &mut Harness,
    kind: FaultKind,
    target: usize,
    run_during_outage: impl AsyncFnOnce(&mut Harness) -> Result<()>,
) -> Result<f64> {
    let client_index = harness.list_other_nodes(&[target])[0];
    let stream_count = (harness.get_session_count() + EXTRA_SESSION_COUNT) as usize;
    let mut streams = Vec::from_iter((0..stream_count).map(|_| harness.send_request(client_index, 200, 200)));
    try_join_all(streams.iter_mut().map(|progress| progress.changed())).await?;
    harness.send_request(client_index, 200, 4);
    let fault_time = get_unix_time();
    let fault = harness.inject_fault(kind, target, target).await?;
    run_during_outage(harness).await?;
    harness.undo_fault(fault).await?;
    let return_time = get_unix_time();
    harness.check_no_request_failed(fault_time).await?;
    let records = harness.collect_requests(return_time).await;
    let open_records = Vec::from_iter(records.iter().filter(|record| record.chunk_times[0] < fault_time));
    let open_count = open_records.len();
    ensure!(open_count == stream_count, "{open_count} streams spanned the outage, expected {stream_count}");
    let mut longest_seconds = 0.0f64;
    for record in open_records {
        let seconds = record.measure_resumption(return_time).context("a stream has no token after the outage")?;
        ensure!(
            seconds <= RESUMPTION_SECONDS,
            "a stream resumed after {seconds:.2} s, expected {RESUMPTION_SECONDS} s at most"
        );
        longest_seconds = longest_seconds.max(seconds);
    }
    Ok(longest_seconds)
}
