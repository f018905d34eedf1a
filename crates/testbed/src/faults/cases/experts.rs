//! Cases in which the budgets hold only some of the experts.

use super::outages::add_extra_node;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::{RequestRecord, get_unix_time};
use crate::status::ClusterStatus;
use anyhow::{Context, Result, ensure};
use layerpool_types::format_size;
use std::time::{Duration, Instant};

const LOAD_DURATION: Duration = Duration::from_secs(5);
const MAX_GAP_SECONDS: f64 = 15.0;
/// Exceeds the time for which a pool waits for further machines before it moves experts to disk.
const ARRIVAL_DURATION: Duration = Duration::from_secs(40);

/// Requires that all slots serve with experts on disk, and that status says so.
fn check_paging(harness: &Harness, status: &ClusterStatus) -> Result<String> {
    let warning = status.warnings.iter().find(|warning| warning.contains("more memory would end that"));
    let is_paging = status.sum_on_disk_bytes() > 0 && status.count_serving_slots() >= harness.get_session_count();
    let warning = warning.filter(|_| is_paging).cloned();
    warning.with_context(|| format!("{}, with the warnings {:?}", status.describe_state(), status.warnings))
}

async fn wait_until_resident(harness: &mut Harness) -> Result<()> {
    let is_resident = |status: &ClusterStatus| status.count_serving_slots() > 0 && status.sum_on_disk_bytes() == 0;
    harness.cluster.wait_for_status("all experts are in memory", 2 * RECOVERY_TIMEOUT, is_resident).await?;
    harness.wait_until_recovered().await.map(drop)
}

/// A fourth machine then provides the missing memory.
pub async fn serve_short_pool(harness: &mut Harness) -> Result<String> {
    let status = harness.form_cluster().await?;
    let (warning, start_time) = (check_paging(harness, &status)?, get_unix_time());
    harness.start_load(&harness.list_started_nodes());
    harness.monitor_nodes(LOAD_DURATION).await?;
    let start = Instant::now();
    add_extra_node(harness).await?;
    wait_until_resident(harness).await?;
    let seconds = start.elapsed().as_secs_f64();
    let request_count = harness.check_no_request_failed(start_time).await?;
    Ok(format!("{warning}; resident {seconds:.1} s after a machine joined; none of {request_count} requests failed"))
}

/// Applies `kind` to the shards of a stage that reads experts, while long answers run. A damaged shard is fetched again,
/// so no request may fail. The other faults last until status has `expected_cause`.
pub async fn disturb_expert_reads(
    harness: &mut Harness,
    kind: FaultKind,
    expected_cause: Option<&str>,
) -> Result<String> {
    let status = harness.form_cluster().await?;
    check_paging(harness, &status)?;
    // The creator reads the model's file.
    let stages = status.chains[0].stages.iter().filter(|stage| stage.node != harness.cluster.nodes[0].name);
    let target =
        harness.find_node(&stages.max_by_key(|stage| stage.on_disk_bytes).context("the chain has one stage")?.node)?;
    let (start_time, answers) = (get_unix_time(), harness.repeat_answers(&[0]));
    let check_misses = async || {
        ensure!(harness.fetch_status(target).await?.local.experts.miss_count > 1000, "few experts were missed");
        Ok(())
    };
    crate::wait_until("the stage reads experts", RECOVERY_TIMEOUT, check_misses).await?;
    let received_bytes = harness.fetch_status(target).await?.local.shard_bytes_received;
    let (start, fault) = (Instant::now(), harness.inject_fault(kind, target, target).await?);
    let Some(cause) = expected_cause else {
        harness.monitor_nodes(2 * LOAD_DURATION).await?;
        drop(answers);
        let request_count = harness.check_no_request_failed(start_time).await?;
        let records = harness.collect_requests(start_time).await;
        let gap_seconds = records.iter().flat_map(RequestRecord::list_gaps).fold(0.0, f64::max);
        let received_bytes = harness.fetch_status(target).await?.local.shard_bytes_received - received_bytes;
        let size = format_size(received_bytes);
        let summary =
            format!("{size} were fetched again, and the longest gap in {request_count} streams was {gap_seconds:.1} s");
        ensure!(received_bytes > 0 && gap_seconds <= MAX_GAP_SECONDS, "{summary}");
        return harness.wait_until_recovered().await.map(|_| summary);
    };
    let name = harness.get_host_name(target).to_owned();
    let names_cause = |status: &ClusterStatus| status.explanation.contains(&name) && status.explanation.contains(cause);
    let explanation =
        harness.cluster.wait_for_status("status names the cause", RECOVERY_TIMEOUT, names_cause).await?.explanation;
    let seconds = start.elapsed().as_secs_f64();
    drop(answers);
    harness.undo_fault(fault).await?;
    harness.wait_until_recovered().await?;
    Ok(format!("after {seconds:.1} s, status said {explanation:?}"))
}

/// Why a short pool cannot keep experts on disk.
#[derive(Clone, Copy)]
pub enum Obstacle {
    DenseModel,
    SlowDisks,
    SmallDisks,
}

pub async fn report_shortfall(harness: &mut Harness, obstacle: Obstacle) -> Result<String> {
    match obstacle {
        // With its KV, it has about the size of the sparse model.
        Obstacle::DenseModel => {
            let arguments = &mut harness.cluster.nodes[0].role_arguments;
            arguments.retain(|argument| !argument.starts_with("--model="));
            arguments.push("--model=synthetic:tiny,layers=46".to_owned());
        }
        Obstacle::SlowDisks => harness.cluster.prevent_paging(),
        Obstacle::SmallDisks => {
            for node in &mut harness.cluster.nodes {
                node.extra_arguments = vec!["--disk=20MB".to_owned()];
            }
        }
    }
    harness.start_creator().await?;
    harness.cluster.start_remaining_nodes()?;
    harness.monitor_nodes(ARRIVAL_DURATION).await?;
    let status = harness.fetch_status(0).await?;
    let is_explained = status.count_serving_slots() < harness.get_session_count() && status.sum_on_disk_bytes() == 0;
    let has_size = status.shortfall_bytes > 0 && status.explanation.contains(&format_size(status.shortfall_bytes));
    ensure!(
        is_explained && has_size,
        "{}, with a shortfall of {} bytes",
        status.describe_state(),
        status.shortfall_bytes
    );
    Ok(status.explanation)
}
