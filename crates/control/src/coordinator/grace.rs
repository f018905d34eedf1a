//! Whether to wait for a faulty chain or replace it: the wait lasts about as long as the replacement would cost.
//! `journal/wait-or-replace.md` compares other rules.

use super::diagnosis::Diagnosis;
use std::time::Duration;

/// A repair that transfers shards or loses slots waits for this fraction of its transfer time, and at least
/// `MIN_TRANSFER_GRACE`. The fraction is small because such a repair is cancelled if the chain recovers first.
const TRANSFER_GRACE_FRACTION: f64 = 0.1;
const MIN_TRANSFER_GRACE: Duration = Duration::from_secs(10);
/// Running answers wait for this fraction of the time that the oldest one would lose, since the stage may not return.
const ANSWER_GRACE_FRACTION: f64 = 0.5;
/// They wait at least this long for a stage that is suspended or cut off, which resumes without loading anything.
const MIN_SILENCE_GRACE: Duration = Duration::from_secs(35);
/// A shorter wait would end before a restarted process could answer.
const MIN_RESTART_DURATION: Duration = Duration::from_secs(5);
const MAX_GRACE: Duration = Duration::from_secs(60);
/// A hop that fails between two responsive nodes is rarely transient, so no cost justifies a longer wait.
const MAX_HOP_GRACE: Duration = Duration::from_secs(10);

/// The time until which the running answers of a faulty chain justify waiting for it.
pub(super) fn compute_answer_deadline(diagnosis: &Diagnosis) -> Option<Duration> {
    let age = diagnosis.answer_age.filter(|_| diagnosis.refusals.is_empty())?;
    let grace = age.mul_f64(ANSWER_GRACE_FRACTION);
    let grace = if diagnosis.has_exited_stage { grace } else { grace.max(MIN_SILENCE_GRACE) };
    compute_grace_end(diagnosis, grace).filter(|_| grace >= MIN_RESTART_DURATION)
}

/// When the repair of a faulty chain may start. `transfer_seconds` is `None` if it transfers nothing and keeps all slots.
pub(super) fn compute_repair_time(diagnosis: &Diagnosis, transfer_seconds: Option<f64>) -> Option<Duration> {
    let compute_transfer_deadline = |seconds| {
        let grace = Duration::try_from_secs_f64(seconds * TRANSFER_GRACE_FRACTION).unwrap_or(MAX_GRACE);
        compute_grace_end(diagnosis, grace.max(MIN_TRANSFER_GRACE))
    };
    transfer_seconds.and_then(compute_transfer_deadline).max(compute_answer_deadline(diagnosis))
}

/// A reload can outlast `grace`, and a node that misses a few pings meanwhile must not cost the plan.
fn compute_grace_end(diagnosis: &Diagnosis, grace: Duration) -> Option<Duration> {
    let end_time =
        (diagnosis.interruption_time? + grace.min(MAX_GRACE)).max(diagnosis.fault_time? + MIN_RESTART_DURATION);
    Some(diagnosis.hop_fault_time.map_or(end_time, |time| end_time.min(time + MAX_HOP_GRACE)))
}
