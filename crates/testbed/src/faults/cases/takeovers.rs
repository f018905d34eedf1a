//! Cases in which machines leave, or the plan changes, while long answers keep starting in every slot.

use super::{
    outages::split_wired_nodes, paths::PathFault, short_outages::OUTAGE_SECONDS, stage_failures::form_pair_with_spare,
};
use crate::faults::harness::{HANG_TIMEOUT, RECOVERY_TIMEOUT};
use crate::faults::{FaultKind, Harness};
use crate::load::{ChatClient, RequestRecord, get_unix_time};
use crate::status::{ClusterStatus, LossCoverage};
use crate::{Endpoint, wait_until};
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use std::time::{Duration, Instant};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The time to read layers and pages is left out, which only makes the limits stricter.
const MAX_GAP_SECONDS: f64 = 8.0;
const MAX_PLANNED_GAP_SECONDS: f64 = 4.0;
const MAX_PATH_GAP_SECONDS: f64 = 20.0;
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(2);
const OUTPUT_TOKENS: usize = 800;
/// For each slot. They outlast every case.
const MAX_ANSWER_COUNT: usize = 50;
/// Between the first answers of two slots, so that answers of all ages run.
const START_INTERVAL: Duration = Duration::from_millis(500);
const WARM_UP_DURATION: Duration = Duration::from_secs(5);
const RETRIED_CHUNK_COUNT: usize = 400;

impl Harness {
    /// Keeps a long answer running in every slot. None starts once the result is dropped.
    pub(super) fn repeat_answers(&mut self, node_indices: &[usize]) -> DropGuard {
        self.repeat_answers_in_slots(node_indices, self.get_session_count())
    }

    /// For a standby with `slot_count` slots, beyond which streams may wait for room.
    fn repeat_answers_in_slots(&mut self, node_indices: &[usize], slot_count: u32) -> DropGuard {
        let cancellation = CancellationToken::new();
        for (slot, &index) in (0..slot_count).zip(node_indices.iter().cycle()) {
            let client = ChatClient::new(&self.cluster.nodes[index].endpoint, HANG_TIMEOUT);
            let requests = Vec::from_iter((0..MAX_ANSWER_COUNT).map(|_| self.create_request(20, OUTPUT_TOKENS)));
            let (recorder, cancellation) = (self.recorder.clone(), cancellation.clone());
            self.requests.spawn(async move {
                tokio::time::sleep(START_INTERVAL * slot).await;
                for request in requests.into_iter().take_while(|_| !cancellation.is_cancelled()) {
                    let record = client.record_request(request).await;
                    recorder.lock().requests.push(record);
                }
            });
        }
        cancellation.drop_guard()
    }

    /// Requires that streams have moved, that none failed, and that no token, the first included, took over `max_seconds`.
    async fn check_answers(&mut self, answers: DropGuard, start_time: f64, max_seconds: f64) -> Result<String> {
        drop(answers);
        let request_count = self.check_no_request_failed(start_time).await?;
        let records = self.collect_requests(start_time).await;
        let moved_count = records.iter().filter(|record| record.chains.len() > 1).count();
        let gaps = records.iter().flat_map(|record| record.list_gaps().chain(record.get_time_to_first_token()));
        let seconds = gaps.fold(0.0, f64::max);
        let summary =
            format!("{moved_count} of {request_count} streams moved, and the longest wait was {seconds:.2} s");
        ensure!(moved_count > 0 && seconds <= max_seconds, "{summary}; expected a move, and {max_seconds} s at most");
        Ok(summary)
    }

    /// Requires that no request failed, and that as many of the streams that were open at `fault_time` as the standby
    /// has slots had no gap above `MAX_GAP_SECONDS`. The others may wait for room.
    async fn check_answers_beyond_slots(
        &mut self,
        answers: DropGuard,
        fault_time: f64,
        slot_count: u32,
    ) -> Result<String> {
        drop(answers);
        self.check_no_request_failed(fault_time).await?;
        let mut records = self.collect_requests(fault_time).await;
        records.retain(|record| record.chunk_times.first().is_some_and(|&time| time < fault_time));
        ensure!(
            records.len() > slot_count as usize,
            "the case needs more streams than the standby's {slot_count} slots"
        );
        let mut gaps = Vec::from_iter(records.iter().map(|record| record.list_gaps().fold(0.0, f64::max)));
        gaps.sort_by(f64::total_cmp);
        let summary = format!("the streams' longest gaps were {gaps:.1?} s, on a standby with {slot_count} slots");
        ensure!(
            gaps[slot_count as usize - 1] <= MAX_GAP_SECONDS,
            "{summary}; expected {MAX_GAP_SECONDS} s at most for each slot"
        );
        Ok(summary)
    }

    /// Waits until a chain serves and none names a node of `lost_indices`.
    async fn wait_until_replaced(&self, lost_indices: &[usize]) -> Result<ClusterStatus> {
        let check_stages = async || {
            let status = self.fetch_status(self.list_other_nodes(lost_indices)[0]).await?;
            let is_used = self.list_stage_nodes(&status.chains)?.iter().any(|index| lost_indices.contains(index));
            ensure!(status.count_serving_slots() > 0 && !is_used, "{}", status.describe_state());
            Ok(status)
        };
        wait_until("another chain serves", RECOVERY_TIMEOUT, check_stages).await
    }

    /// Waits only for shards. A takeover must also be in time while the copies of pages lag.
    async fn wait_until_covered(&mut self) -> Result<ClusterStatus> {
        let has_shards = |loss: &LossCoverage| loss.missing_bytes == loss.missing_page_bytes;
        let is_covered = |status: &ClusterStatus| {
            !status.coverage.is_empty()
                && status.coverage.iter().all(|loss| loss.slot_count > 0 && has_shards(loss))
                && status.wireless_coverage.iter().all(has_shards)
        };
        self.cluster.wait_for_status("every loss has a standby with its shards", 2 * RECOVERY_TIMEOUT, is_covered).await
    }
}

/// Freezes the first, the last and again the first stage other than the client's node, as when laptops are closed.
pub async fn close_lids(harness: &mut Harness) -> Result<String> {
    harness.form_settled_cluster().await?;
    let status = harness.wait_until_covered().await?;
    let client_index = harness.list_stage_nodes(&status.chains)?[1];
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&[client_index]));
    for is_first in [true, false, true] {
        harness.monitor_nodes(3 * WARM_UP_DURATION).await?;
        let status = harness.wait_until_covered().await?;
        let mut stages =
            harness.list_stage_nodes(status.list_serving_chains())?.into_iter().filter(|&index| index != client_index);
        let target =
            if is_first { stages.next() } else { stages.next_back() }.context("the case needs a second stage")?;
        let fault = harness.inject_fault(FaultKind::Pause, target, target).await?;
        harness.wait_until_replaced(&[target]).await?;
        harness.monitor_nodes(WARM_UP_DURATION).await?;
        harness.undo_fault(fault).await?;
    }
    let summary = harness.check_answers(answers, start_time, MAX_GAP_SECONDS).await?;
    harness.wait_until_recovered().await.map(|_| summary)
}

/// Answers run in all slots if `is_at_peak`, and otherwise in as many as the wired machines have alone.
pub async fn remove_wireless_stages(harness: &mut Harness, is_at_peak: bool) -> Result<String> {
    harness.form_settled_cluster().await?;
    let status = harness.wait_until_covered().await?;
    let slot_count =
        status.wireless_coverage.as_ref().context("status has no row for the wireless machines")?.slot_count;
    let (wired, wireless) = split_wired_nodes(harness);
    let answer_count = if is_at_peak { harness.get_session_count() } else { slot_count };
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers_in_slots(&wired, answer_count));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let fault_time = get_unix_time();
    wireless.iter().try_for_each(|&index| harness.pause_node(index))?;
    harness.wait_until_replaced(&wireless).await?;
    let summary = match is_at_peak {
        true => harness.check_answers_beyond_slots(answers, fault_time, slot_count).await?,
        false => harness.check_answers(answers, start_time, MAX_GAP_SECONDS).await?,
    };
    wireless.iter().try_for_each(|&index| harness.resume_node(index))?;
    harness.wait_until_recovered().await.map(|_| summary)
}

/// The other wired machines have no memory for the model, even with one slot.
pub async fn lose_workstation_without_laptops(harness: &mut Harness) -> Result<String> {
    harness.form_settled_cluster().await?;
    let (wired, laptops) = split_wired_nodes(harness);
    let is_workstation = |index: &usize| harness.get_host_name(*index).starts_with("workstation");
    let target = wired.iter().copied().rfind(is_workstation).context("the case needs a workstation")?;
    laptops.iter().for_each(|&index| harness.kill_node(index));
    harness.wait_until_settled().await?;
    harness.wait_until_covered().await?;
    let (start_time, answers) =
        (get_unix_time(), harness.repeat_answers(&harness.list_other_nodes(&[laptops, vec![target]].concat())));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let fault = harness.inject_fault(FaultKind::Kill, target, target).await?;
    let status = harness.wait_until_replaced(&[target]).await?;
    let on_disk_bytes = status.sum_on_disk_bytes();
    ensure!(
        on_disk_bytes > 0 && status.count_serving_slots() == harness.get_session_count(),
        "expected all slots with experts on disk: {}",
        status.describe_state()
    );
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    harness.undo_fault(fault).await?;
    let is_resident = |status: &ClusterStatus| status.count_serving_slots() > 0 && status.sum_on_disk_bytes() == 0;
    harness.cluster.wait_for_status("all experts are in memory", RECOVERY_TIMEOUT, is_resident).await?;
    let summary = harness.check_answers(answers, start_time, MAX_GAP_SECONDS).await?;
    harness.wait_until_recovered().await.map(|_| format!("{summary}, with {on_disk_bytes} bytes on disk"))
}

/// The last of four stages is killed, and returns while the other three run a standby with fewer slots.
pub async fn restart_beside_smaller_standby(harness: &mut Harness) -> Result<String> {
    harness.form_settled_cluster().await?;
    let status = harness.wait_until_covered().await?;
    let target = harness.list_stage_nodes(&status.chains)?.pop().context("no chain serves")?;
    let loss = status.coverage.iter().find(|loss| loss.node == harness.cluster.nodes[target].name);
    let slot_count = loss.context("status has no row for the last stage")?.slot_count;
    let answers = harness.repeat_answers(&harness.list_other_nodes(&[target]));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let fault_time = get_unix_time();
    let fault = harness.inject_fault(FaultKind::Kill, target, target).await?;
    harness.monitor_nodes(Duration::from_secs(OUTAGE_SECONDS)).await?;
    harness.undo_fault(fault).await?;
    harness.wait_until_recovered().await?;
    harness.check_answers_beyond_slots(answers, fault_time, slot_count).await
}

pub async fn pause_stage(harness: &mut Harness) -> Result<String> {
    form_pair_with_spare(harness).await?;
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&[0, 1, 2]));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let (command_time, output) = (Instant::now(), harness.cluster.nodes[1].run_cli(&["pause"])?);
    let duration = command_time.elapsed();
    ensure!(
        output.contains("Freed") && duration <= MAX_PAUSE_DURATION,
        "after {duration:?}, `pause` printed {output:?}"
    );
    harness.wait_until_replaced(&[1]).await?;
    let summary = harness.check_answers(answers, start_time, MAX_PLANNED_GAP_SECONDS).await?;
    Ok(format!("the memory was free after {duration:.2?}; {summary}"))
}

/// No machine has room for the old and the new chain together.
pub async fn change_plan_under_answers(harness: &mut Harness) -> Result<String> {
    harness.form_settled_cluster().await?;
    harness.cluster.options.session_count -= 1;
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&[0]));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let sessions = format!("--sessions={}", harness.get_session_count());
    let mut command = harness.cluster.nodes[0].create_cli_command(&["model", "set", &sessions]);
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    ensure!(output.status.success(), "`model set` failed: {}", String::from_utf8_lossy(&output.stderr));
    let summary = harness.check_answers(answers, start_time, MAX_PLANNED_GAP_SECONDS).await?;
    harness.wait_until_recovered().await.map(|_| summary)
}

/// The spare has copied only a part of its shards, and the creator has all of them.
pub async fn drop_large_packets_during_copies(harness: &mut Harness) -> Result<String> {
    let (testbed, link) = (harness.testbed.clone(), harness.testbed.fleet.machines[2].links[0]);
    testbed.get_network()?.set_link_conditions(2, 0, &Link { download_bits_per_second: 150_000_000, ..link })?;
    harness.start_creator().await?;
    harness.start_nodes(&[1]).await?;
    harness.wait_until_recovered().await?;
    harness.start_nodes(&[2]).await?;
    let name = harness.cluster.nodes[1].name.clone();
    let is_copying =
        |status: &ClusterStatus| status.coverage.iter().any(|loss| loss.node == name && loss.missing_bytes > 0);
    harness.cluster.wait_for_status("a standby is listed", RECOVERY_TIMEOUT, is_copying).await?;
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&[0, 2]));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    ensure!(is_copying(&harness.fetch_status(0).await?), "the case needs copies that are incomplete");
    harness.inject_path_fault(PathFault::DroppedLargePackets, 1)?;
    harness.wait_until_replaced(&[1]).await?;
    let summary = harness.check_answers(answers, start_time, MAX_PATH_GAP_SECONDS).await?;
    harness.restore_paths(1)?;
    harness.wait_until_recovered().await.map(|_| summary)
}

/// The client's node is the first stage, and is killed.
pub async fn retry_on_another_node(harness: &mut Harness) -> Result<String> {
    let status = form_pair_with_spare(harness).await?;
    let target = harness.list_stage_nodes(&status.chains)?[0];
    // Without a key, each node's callers have their own cache scope, and so their own drafts.
    let key = harness.cluster.nodes[target].run_cli(&["keys", "create", "client"])?;
    let [client, other_client] = [target, harness.list_other_nodes(&[target])[0]]
        .map(|index| Endpoint { api_key: Some(key.trim().to_owned()), ..harness.cluster.nodes[index].endpoint.clone() })
        .map(|endpoint| ChatClient::new(&endpoint, HANG_TIMEOUT));
    let request = harness.create_request(20, OUTPUT_TOKENS);
    let kill_node = |record: &RequestRecord| {
        if record.chunk_times.len() == RETRIED_CHUNK_COUNT {
            harness.kill_node(target);
        }
    };
    let broken = client.observe_request(request.clone(), kill_node).await;
    harness.wait_until_replaced(&[target]).await?;
    let retry = other_client.complete_request(request).await?;
    // The output of the last second is not copied.
    let [seconds, retry_seconds] = [&broken, &retry].map(|record| {
        record.chunk_times.get(RETRIED_CHUNK_COUNT / 2).map_or(f64::NAN, |time| time - record.chunk_times[0])
    });
    harness.recorder.lock().requests.extend([broken, retry]);
    let summary = format!("the retry regained the text of {seconds:.2} s in {retry_seconds:.2} s");
    ensure!(retry_seconds <= seconds / 2.0, "{summary}");
    harness.start_nodes(&[target]).await?;
    harness.wait_until_recovered().await.map(|_| summary)
}

/// The stage that a draining chain shares with its successor is killed.
pub async fn lose_stage_during_drain(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    harness.wait_until_covered().await?;
    let stages = harness.list_stage_nodes(&status.chains)?;
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&stages[..1]));
    harness.monitor_nodes(WARM_UP_DURATION).await?;
    let mut command = harness.cluster.nodes[stages[0]].create_cli_command(&["drain"]);
    let drain = tokio::task::spawn_blocking(move || command.output());
    let is_draining = |status: &ClusterStatus| status.chains.iter().any(|chain| chain.state == "draining");
    harness.cluster.wait_for_status("the chain drains", RECOVERY_TIMEOUT, is_draining).await?;
    let fault = harness.inject_fault(FaultKind::Kill, stages[1], stages[1]).await?;
    let summary = harness.check_answers(answers, start_time, MAX_GAP_SECONDS).await?;
    harness.undo_fault(fault).await?;
    let output = drain.await??;
    ensure!(output.status.success(), "`drain` failed: {}", String::from_utf8_lossy(&output.stderr));
    harness.wait_until_recovered().await.map(|_| summary)
}
