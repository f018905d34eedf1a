//! Cases in which a standby chain continues the streams of a lost stage.

use super::stage_failures::form_pair_with_spare;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::faults::{FaultKind, Harness};
use crate::load::{RequestRecord, get_unix_time};
use crate::status::ClusterStatus;
use crate::wait_until;
use anyhow::{Result, ensure};
use futures::future::try_join_all;

/// The time to read layers and pages is left out, which only makes the limit stricter.
const MAX_GAP_SECONDS: f64 = 8.0;
const OUTPUT_TOKENS: usize = 600;

/// Fails a stage while every slot streams: the leader if `is_leader_lost`, and otherwise another one. Its machine
/// returns while the streams run on the standby.
pub async fn continue_on_standby(harness: &mut Harness, kind: FaultKind, is_leader_lost: bool) -> Result<String> {
    let status = form_pair_with_spare(harness).await?;
    if harness.cluster.options.creator_arguments.iter().any(|argument| argument.starts_with("--draft=")) {
        let has_drafter = |status: &ClusterStatus| status.find_serving_drafter().is_some();
        harness.cluster.wait_for_status("the draft model serves", RECOVERY_TIMEOUT, has_drafter).await?;
    }
    let target = harness.select_stage_node(&status, is_leader_lost)?;
    let client_indices =
        harness.list_other_nodes(&[target]).into_iter().cycle().take(harness.get_session_count() as usize);
    let mut streams = Vec::from_iter(client_indices.map(|index| harness.send_request(index, 200, OUTPUT_TOKENS)));
    try_join_all(streams.iter_mut().map(|progress| progress.changed())).await?;
    let fault_time = get_unix_time();
    let fault = harness.inject_fault(kind, target, target).await?;
    let check_takeover = async || {
        let later = harness.fetch_status(harness.list_other_nodes(&[target])[0]).await?;
        ensure!(later.list_serving_chains().any(|chain| chain.id != status.chains[0].id), "{}", later.describe_state());
        Ok(())
    };
    wait_until("another chain serves", RECOVERY_TIMEOUT, check_takeover).await?;
    harness.undo_fault(fault).await?;
    let return_time = get_unix_time();
    harness.check_no_request_failed(fault_time).await?;
    let records = harness.collect_requests(return_time).await;
    ensure!(records.len() == streams.len(), "the case needs streams that outlast the machine's return");
    ensure!(records.iter().all(|record| record.chains.len() > 1), "a stream did not change its chain");
    let gap_seconds = records.iter().flat_map(RequestRecord::list_gaps).fold(0.0, f64::max);
    ensure!(
        gap_seconds <= MAX_GAP_SECONDS,
        "a stream had a gap of {gap_seconds:.2} s, expected {MAX_GAP_SECONDS} s at most"
    );
    harness.wait_until_recovered().await?;
    Ok(format!("{} streams continued on a standby after at most {gap_seconds:.2} s", records.len()))
}
