//! Cases in which one stage fails.

use super::check_same_plan;
use super::outages::add_extra_node;
use crate::faults::disk::{list_layer_files, list_shard_files, sum_new_shard_bytes};
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::{Outcome, RequestRecord, get_unix_time};
use crate::status::ClusterStatus;
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use std::ops::Range;
use std::time::{Duration, Instant};

/// The limit on detecting a killed stage.
const DETECTION_SECONDS: f64 = 1.0;
/// The leader's documented wait for a stage of running answers, if the repair transfers shards.
const GRACE_SECONDS: f64 = 35.0;
const TAKEOVER_MARGIN_SECONDS: f64 = 2.0;
/// Every request reaches its chain within this time.
const ADMISSION_DURATION: Duration = Duration::from_millis(500);

/// Fails a first, a middle and a last stage in turn while every slot streams. Each node's client is another user.
pub async fn time_stream_moves(harness: &mut Harness, kind: FaultKind, limit_seconds: f64) -> Result<String> {
    harness.form_cluster().await?;
    let (mut longest_seconds, mut moved_count, mut untouched_count) = (0.0f64, 0, 0);
    let (mut latest_move_seconds, mut excess_count) = (0.0f64, 0);
    for (position_share, busy_user_count) in [(0.0, usize::MAX), (0.5, 2), (0.99, 4)] {
        let status = harness.wait_until_settled().await?;
        let stage_nodes = harness.list_stage_nodes(status.chains.first())?;
        let target = stage_nodes[(position_share * stage_nodes.len() as f64) as usize];
        let session_counts =
            fill_slots(harness, &status, &harness.list_other_nodes(&[target]), busy_user_count).await?;
        let mut broken_ids = Vec::new();
        for chain in &status.chains {
            if harness.list_stage_nodes([chain])?.contains(&target) {
                broken_ids.push(&chain.id);
            }
        }
        let fault_time = get_unix_time();
        let fault = harness.inject_fault(kind, target, target).await?;
        harness.check_no_request_failed(fault_time).await?;
        let records = harness.collect_requests(fault_time).await;
        let was_open = |record: &&RequestRecord| record.chunk_times.first().is_some_and(|&time| time < fault_time);
        let open_count = records.iter().filter(was_open).count();
        let started_count: usize = session_counts.iter().sum();
        ensure!(open_count >= started_count, "{open_count} streams were open at the fault, expected {started_count}");
        excess_count += open_count - harness.get_session_count() as usize;
        let (moved, untouched): (Vec<_>, Vec<_>) =
            records.iter().filter(was_open).partition(|record| broken_ids.contains(&&record.chains[0].id));
        ensure!(
            untouched.iter().all(|record| record.outage_notice_time.is_none() && record.chains.len() == 1),
            "a stream of an intact chain had an outage"
        );
        for record in &moved {
            let is_broken = Vec::from_iter(record.chains.iter().map(|chain| broken_ids.contains(&&chain.id)));
            ensure!(is_broken == [true, false], "a stream ran on {:?}, and {broken_ids:?} broke", record.chains);
            longest_seconds = longest_seconds.max(check_outage_notice(record, fault_time, limit_seconds)?);
            let move_time = record.resumption_notice_time.context("a stream moved without a comment")?;
            latest_move_seconds = latest_move_seconds.max(check_wait(&moved, fault_time..move_time, limit_seconds)?);
        }
        (moved_count, untouched_count) = (moved_count + moved.len(), untouched_count + untouched.len());
        let observer_index = harness.list_other_nodes(&[target])[0];
        let check_repair = async || {
            find_repair_time(harness, &status, harness.get_host_name(observer_index), fault_time)
                .context("no plan follows")
        };
        wait_until("a repair is committed", RECOVERY_TIMEOUT, check_repair).await?;
        harness.undo_fault(fault).await?;
    }
    ensure!(untouched_count > 0, "the case needs a plan with several chains");
    ensure!(excess_count > 0, "no stream started beyond the slots");
    Ok(format!(
        "{moved_count} streams were told within {longest_seconds:.3} s and moved within {latest_move_seconds:.1} s; \
         {untouched_count} on other chains completed; {excess_count} had started beyond the slots"
    ))
}

/// Fails stage `stage_index` of two needed ones while every slot streams. A machine joins only then, so the streams'
/// plan lists no chain that could continue them.
pub async fn time_stream_errors(
    harness: &mut Harness,
    kind: FaultKind,
    stage_index: usize,
    limit_seconds: f64,
) -> Result<String> {
    let status = form_pair_with_gateway(harness).await?;
    let target = harness.list_stage_nodes(&status.chains)?[stage_index];
    let started_count: usize = fill_slots(harness, &status, &[2], 1).await?.iter().sum();
    let fault_time = get_unix_time();
    let fault = harness.inject_fault(kind, target, target).await?;
    add_extra_node(harness).await?;
    let records = harness.collect_requests(fault_time).await;
    let failed = Vec::from_iter(records.iter().filter(|record| record.has_failed()));
    ensure!(failed.len() == started_count, "{} streams failed, expected {started_count}", failed.len());
    // The error can arrive before the recorder's next poll has shown the repair.
    harness.monitor_nodes(Duration::from_secs(1)).await?;
    let mut latest_error_seconds = 0.0f64;
    for record in &failed {
        ensure!(matches!(record.outcome, Outcome::ErrorEvent(_)), "a stream ended with {:?}", record.outcome);
        check_outage_notice(record, fault_time, limit_seconds)?;
        let repair_time = find_repair_time(harness, &status, &record.node, fault_time);
        let delay_seconds = record.end_time - repair_time.context("a stream failed, and no repair was committed")?;
        ensure!(
            delay_seconds <= 1.0,
            "a stream got its error {delay_seconds:.2} s after the repair, expected 1 s at most"
        );
        latest_error_seconds =
            latest_error_seconds.max(check_wait(&failed, fault_time..record.end_time, limit_seconds)?);
    }
    harness.undo_fault(fault).await?;
    harness.wait_until_recovered().await?;
    Ok(format!("{started_count} streams failed within {latest_error_seconds:.1} s; the queued requests completed"))
}

/// Node 2 holds no layer. It keeps the quorum and the model's file, whichever stage is lost.
pub async fn form_pair_with_gateway(harness: &mut Harness) -> Result<ClusterStatus> {
    let model_argument = format!("--model={}", harness.cluster.options.model);
    harness.cluster.nodes[2].extra_arguments.push(model_argument);
    harness.cluster.nodes[2].budget_bytes = 1_000_000;
    harness.form_settled_cluster().await
}

/// Returns the seconds from `fault_time` until the stream was told of the outage.
fn check_outage_notice(record: &RequestRecord, fault_time: f64, limit_seconds: f64) -> Result<f64> {
    let seconds = record.outage_notice_time.unwrap_or(record.end_time) - fault_time;
    ensure!(
        seconds <= limit_seconds,
        "a stream was told of the outage after {seconds:.2} s, expected {limit_seconds} s at most"
    );
    Ok(seconds)
}

/// Returns the seconds of `period`, for which one of the `affected` streams waited for its broken chain.
fn check_wait(affected: &[&RequestRecord], period: Range<f64>, detection_seconds: f64) -> Result<f64> {
    let answer_seconds = affected.iter().map(|record| period.start - record.start_time).fold(0.0, f64::max);
    let limit_seconds = detection_seconds + GRACE_SECONDS.max(answer_seconds / 2.0) + TAKEOVER_MARGIN_SECONDS;
    let seconds = period.end - period.start;
    ensure!(
        seconds <= limit_seconds,
        "a stream awaited its chain for {seconds:.1} s, expected {limit_seconds:.1} s at most"
    );
    Ok(seconds)
}

/// The first `busy_user_count` clients fill all slots and queue, and each other client then sends one request, which may
/// start beyond the slots. Returns the open streams with a token on each chain, once they fill its slots.
async fn fill_slots(
    harness: &mut Harness,
    status: &ClusterStatus,
    client_indices: &[usize],
    busy_user_count: usize,
) -> Result<Vec<usize>> {
    // A request may queue for a fast chain while a slow one has room, so filling all slots takes more requests.
    let busy_clients =
        client_indices.iter().take(busy_user_count).cycle().take(harness.get_session_count() as usize * 3 / 2);
    let mut streams = Vec::new();
    for &client_index in busy_clients.chain(client_indices.iter().skip(busy_user_count)) {
        streams.push(harness.send_request(client_index, 20, 900));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    harness.monitor_nodes(ADMISSION_DURATION).await?;
    let check_streaming = async || {
        let open_streams = streams.iter().filter(|stream| stream.has_changed().is_ok());
        let count_streams = |id| open_streams.clone().filter(|stream| stream.borrow().as_ref() == Some(id)).count();
        let counts = Vec::from_iter(status.chains.iter().map(|chain| count_streams(&chain.id)));
        let is_full = status.chains.iter().zip(&counts).all(|(chain, &count)| count >= chain.slot_count as usize);
        ensure!(is_full, "the chains have {counts:?} open streams with a token");
        Ok(counts)
    };
    wait_until("every slot streams", RECOVERY_TIMEOUT, check_streaming).await
}

/// When `host` first reported a chain that `earlier` lacks. A plan that only lists standbys is no repair.
pub fn find_repair_time(harness: &Harness, earlier: &ClusterStatus, host: &str, fault_time: f64) -> Option<f64> {
    let history = harness.recorder.lock();
    let mut observations = history.observations.iter().filter(|entry| entry.host == host && entry.time > fault_time);
    let has_repair = |status: &ClusterStatus| {
        status
            .chains
            .iter()
            .chain(&status.pending_chains)
            .any(|chain| earlier.chains.iter().all(|other| other.id != chain.id))
    };
    observations.find(|entry| has_repair(&entry.status)).map(|entry| entry.time)
}

/// Node 2 joins last, so that the creator is the leader and a stage. Returns when background copying has finished.
pub async fn form_pair_with_spare(harness: &mut Harness) -> Result<ClusterStatus> {
    harness.start_creator().await?;
    harness.start_nodes(&[1]).await?;
    harness.wait_until_recovered().await?;
    harness.start_nodes(&[2]).await?;
    let status = harness.wait_until_settled().await?;
    harness.wait_until_stored(&[1, 2]).await?;
    harness.monitor_nodes(Duration::from_secs(5)).await?;
    Ok(status)
}

/// Truncates the copies of the creator's layers and kills it, so that the repair commits and then finds no source. Node 1
/// is the only backup until the spare joins, and may have copied all of those layers by then.
pub async fn corrupt_last_copies(harness: &mut Harness) -> Result<String> {
    let status = form_pair_with_spare(harness).await?;
    let mut stages = status.chains.iter().flat_map(|chain| &chain.stages);
    let stage = stages.find(|stage| matches!(harness.find_node(&stage.node), Ok(0)));
    let stage = stage.context("the case needs a creator that is a stage")?;
    for node in &harness.cluster.nodes[1..] {
        for path in list_layer_files(&node.data_directory, stage.first_layer..stage.first_layer + stage.layer_count)? {
            std::fs::File::options().write(true).open(&path)?.set_len(path.metadata()?.len() / 2)?;
        }
    }
    let start = Instant::now();
    let fault = harness.inject_fault(FaultKind::Kill, 0, 0).await?;
    let error = harness.probe_node(1).await.err().context("the case needs a shard that only the creator has")?;
    let seconds = start.elapsed().as_secs_f64();
    ensure!(error.to_string().contains("no present node has"), "after {seconds:.1} s, {error}");
    harness.undo_fault(fault).await?;
    harness.wait_until_recovered().await?;
    Ok(format!("a request was refused with the cause after {seconds:.1} s; service returned with the creator"))
}

/// Kills a stage after background copying has finished: the leader if `is_leader_killed`, and otherwise another one.
pub async fn time_spare_takeover(harness: &mut Harness, is_leader_killed: bool) -> Result<String> {
    let status = form_pair_with_spare(harness).await?;
    let target = harness.select_stage_node(&status, is_leader_killed)?;
    let survivors = harness.list_other_nodes(&[target]);
    harness.start_load(&survivors[..1]);
    harness.monitor_nodes(Duration::from_secs(2)).await?;
    let received_before = sum_received_bytes(harness, &survivors).await?;
    let start = Instant::now();
    harness.inject_fault(FaultKind::Kill, target, target).await?;
    let check_repaired = async || {
        let record = harness.probe_node(survivors[0]).await?;
        ensure!(record.get_epoch() > Some(status.epoch), "the old epoch still answers");
        Ok(())
    };
    wait_until("a new chain answers", RECOVERY_TIMEOUT, check_repaired).await?;
    let seconds = start.elapsed().as_secs_f64();
    let transferred_bytes = sum_received_bytes(harness, &survivors).await? - received_before;
    // The local load time is left out, which only makes the limit stricter.
    let limit_seconds = DETECTION_SECONDS + TAKEOVER_MARGIN_SECONDS;
    ensure!(
        seconds <= limit_seconds,
        "serving resumed after {seconds:.2} s, expected {limit_seconds} s at most; {transferred_bytes} bytes were fetched"
    );
    Ok(format!("a new chain answered {seconds:.2} s after the kill; {transferred_bytes} bytes were fetched"))
}

/// Stale KV would show as a difference from the reference in the follow-up turns.
pub async fn restart_each_stage(harness: &mut Harness) -> Result<String> {
    // These disks hold little more than their own layers, and the spare's link delivers its copies only slowly.
    let disk_bytes = std::fs::metadata(&harness.cluster.options.model)?.len() * 28 / 96;
    harness.cluster.nodes.iter_mut().for_each(|node| node.extra_arguments = vec![format!("--disk={disk_bytes}")]);
    let initial = harness.form_settled_cluster().await?;
    let spare_index = harness.cluster.nodes.len();
    let link = Link { download_bits_per_second: 2_000_000, ..harness.testbed.fleet.machines[spare_index].links[0] };
    harness.testbed.get_network()?.set_link_conditions(spare_index, 0, &link)?;
    add_extra_node(harness).await?;
    // The spare adds a plan that only lists standbys.
    harness
        .cluster
        .wait_for_status("a plan lists the spare", RECOVERY_TIMEOUT, |status| status.epoch > initial.epoch)
        .await?;
    let status = harness.wait_until_recovered().await?;
    ensure!(status.chains == initial.chains, "the spare changed the chains to {}", status.describe_state());
    harness.start_load(&harness.list_started_nodes());
    let mut longest_seconds = 0.0f64;
    let stage_nodes = harness.list_stage_nodes(&status.chains)?;
    for &node_index in &stage_nodes {
        harness.monitor_nodes(Duration::from_secs(2)).await?;
        let fault = harness.inject_fault(FaultKind::Kill, node_index, node_index).await?;
        harness.monitor_nodes(Duration::from_secs(3)).await?;
        let data_directory = harness.cluster.nodes[node_index].data_directory.clone();
        let earlier_paths = list_shard_files(&data_directory);
        let start = Instant::now();
        harness.undo_fault(fault).await?;
        check_same_plan(&harness.wait_until_recovered().await?, &status)?;
        longest_seconds = longest_seconds.max(start.elapsed().as_secs_f64());
        // Background copies of other nodes' layers may continue. They arrive as files that the node did not have.
        let received_bytes = sum_received_bytes(harness, &[node_index]).await?;
        let copied_bytes = sum_new_shard_bytes(&data_directory, &earlier_paths);
        let host = harness.get_host_name(node_index);
        ensure!(
            received_bytes <= copied_bytes,
            "{host} fetched {received_bytes} bytes after its restart, and only {copied_bytes} are new"
        );
    }
    Ok(format!(
        "{} restarts kept the plan and fetched no shard again; every node answered within {longest_seconds:.2} s",
        stage_nodes.len()
    ))
}

pub async fn sum_received_bytes(harness: &Harness, node_indices: &[usize]) -> Result<u64> {
    crate::status::sum_received_bytes(node_indices.iter().map(|&index| &harness.cluster.nodes[index].endpoint)).await
}
