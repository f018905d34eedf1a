//! Cases in which a stage becomes several times slower under load, beside an equal spare.

use super::stage_failures::form_pair_with_spare;
use crate::faults::Harness;
use crate::load::{RequestRecord, get_unix_time};
use crate::wait_until;
use anyhow::{Result, ensure};
use std::{convert::Infallible, time::Duration};
use tokio::time::sleep;

const NOTICE_TIMEOUT: Duration = Duration::from_secs(20);
/// The time to load is left out, which only makes the limit stricter.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(15);
const MIN_SPEED_FRACTION: f64 = 0.8;
const MAX_MOVE_GAP_SECONDS: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub enum Slowdown {
    /// The process is stopped for 40 ms in every 50, so no other program is visible.
    Throttling,
    BusyOwner,
}

impl Slowdown {
    /// Lasts until the future is dropped. The process may then be stopped.
    async fn slow_node(self, harness: &mut Harness, node_index: usize) -> Result<Infallible> {
        if let Self::BusyOwner = self {
            let mut command = harness.testbed.create_command(node_index, "setsid");
            let _process = harness
                .testbed
                .spawn_process(command.args(["sh", "-c", "ulimit -t 120; while :; do :; done"]), "owner")?;
            return std::future::pending().await;
        }
        let node = &mut harness.cluster.nodes[node_index];
        loop {
            node.pause_process()?;
            sleep(Duration::from_millis(40)).await;
            node.resume_process()?;
            sleep(Duration::from_millis(10)).await;
        }
    }
}

pub async fn replace_slow_stage(harness: &mut Harness, slowdown: Slowdown) -> Result<String> {
    let cores = [0, 1, 2].map(|index| harness.testbed.get_cores(index).get_indices());
    ensure!(
        cores[0] != cores[1] && cores[1] != cores[2] && cores[0] != cores[2],
        "the case needs four cores, so that each node has its own"
    );
    let status = form_pair_with_spare(harness).await?;
    let (endpoint, name) = (harness.cluster.nodes[0].endpoint.clone(), harness.cluster.nodes[1].name.clone());
    let start_time = get_unix_time();
    let answers = harness.repeat_answers(&[0]);
    harness.monitor_nodes(MEASUREMENT_DURATION).await?;
    harness.add_note(format!("inject {slowdown:?} on {name}"));
    let fault_time = get_unix_time();
    let check_warning = async || {
        let warnings = endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains(&name)), "the warnings are {warnings:?}");
        Ok(get_unix_time() - fault_time)
    };
    let check_replaced = async || {
        let later = endpoint.fetch_status().await?;
        let is_replaced =
            later.count_serving_slots() > 0 && later.chains.iter().all(|chain| chain.id != status.chains[0].id);
        ensure!(is_replaced, "{}", later.describe_state());
        Ok(get_unix_time() - fault_time)
    };
    let result = tokio::select! {
        Err(error) = slowdown.slow_node(harness, 1) => return Err(error),
        result = futures::future::try_join(
            wait_until("status names the slow stage", NOTICE_TIMEOUT, check_warning),
            wait_until("another chain serves", REPLACEMENT_TIMEOUT, check_replaced),
        ) => result,
    };
    harness.cluster.nodes[1].resume_process()?;
    let (notice_seconds, replacement_seconds) = result?;
    if let Ok(Err(error)) = tokio::time::timeout(MEASUREMENT_DURATION, slowdown.slow_node(harness, 1)).await {
        return Err(error);
    }
    harness.cluster.nodes[1].resume_process()?;
    drop(answers);
    harness.check_no_request_failed(start_time).await?;
    let records = harness.collect_requests(start_time).await;
    let [earlier_rate, later_rate] = [start_time, fault_time + replacement_seconds].map(|time| {
        let (times, seconds) =
            (records.iter().flat_map(|record| &record.chunk_times), MEASUREMENT_DURATION.as_secs_f64());
        times.filter(|chunk_time| (time..time + seconds).contains(chunk_time)).count() as f64 / seconds
    });
    let moved = records.iter().filter(|record| record.chains.len() > 1);
    let (moved_count, gap_seconds) =
        (moved.clone().count(), moved.flat_map(RequestRecord::list_gaps).fold(0.0, f64::max));
    let summary = format!(
        "named after {notice_seconds:.1} s and replaced after {replacement_seconds:.1} s; {moved_count} streams moved within \
         {gap_seconds:.2} s; {later_rate:.0} chunks/s, against {earlier_rate:.0} before"
    );
    ensure!(
        moved_count > 0 && gap_seconds <= MAX_MOVE_GAP_SECONDS && later_rate >= MIN_SPEED_FRACTION * earlier_rate,
        "{summary}"
    );
    harness.wait_until_recovered().await?;
    Ok(summary)
}
