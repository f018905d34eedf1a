//! Whether to wait for a faulty chain or replace it: the wait lasts about as long as the replacement would cost.
//! `journal/wait-or-replace.md` compares other rules.

use super::diagnosis::Diagnosis;
use layerpool_planner::compute_wait_seconds;
use std::time::Duration;

/// The least wait before a repair that transfers shards or loses slots.
const MIN_COSTLY_GRACE: Duration = Duration::from_secs(10);
/// Running answers wait at least this long, which covers a freeze or a restart of 30 s.
const MIN_ANSWER_GRACE: Duration = Duration::from_secs(35);
/// No restarted process answers sooner.
const MIN_RESTART_DURATION: Duration = Duration::from_secs(5);
pub(super) const MAX_GRACE: Duration = Duration::from_secs(60);
/// A hop that fails between two responsive nodes is rarely transient, so no cost justifies a longer wait.
const MAX_HOP_GRACE: Duration = Duration::from_secs(10);

/// The default is that of a replacement that already serves.
#[derive(Clone, Copy, Default)]
pub(super) struct RepairCost {
    /// Whether the repair transfers shards or loses slots.
    pub is_costly: bool,
    pub transfer_seconds: f64,
    pub reload_seconds: f64,
}

/// The time until which a faulty chain is awaited, or `None` if it is replaced at once.
pub(super) fn compute_repair_time(diagnosis: &Diagnosis, cost: RepairCost) -> Option<Duration> {
    let answer_age = diagnosis.answer_age.filter(|_| diagnosis.refusals.is_empty());
    let wait_seconds = compute_wait_seconds(answer_age.unwrap_or_default().as_secs_f64(), cost.transfer_seconds);
    let precedes_restart = diagnosis.has_exited_stage
        && !diagnosis.has_terminated_stage
        && !cost.is_costly
        && wait_seconds.max(cost.reload_seconds) < MIN_RESTART_DURATION.as_secs_f64();
    let min_grace = match answer_age {
        Some(_) if !precedes_restart => MIN_ANSWER_GRACE,
        _ => cost.is_costly.then_some(MIN_COSTLY_GRACE)?,
    };
    compute_grace_end(diagnosis, Duration::try_from_secs_f64(wait_seconds).unwrap_or(MAX_GRACE).max(min_grace))
}

/// A reload can outlast `grace`, and a node that misses a few pings meanwhile must not cost the plan.
fn compute_grace_end(diagnosis: &Diagnosis, grace: Duration) -> Option<Duration> {
    let end_time =
        (diagnosis.interruption_time? + grace.min(MAX_GRACE)).max(diagnosis.fault_time? + MIN_RESTART_DURATION);
    Some(diagnosis.hop_fault_time.map_or(end_time, |time| end_time.min(time + MAX_HOP_GRACE)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn young_answers_await_an_exited_stage_unless_a_spare_serves_before_it_could_restart() {
        let mut diagnosis = Diagnosis::default();
        (diagnosis.interruption_time, diagnosis.fault_time) = (Some(Duration::ZERO), Some(Duration::ZERO));
        diagnosis.has_exited_stage = true;
        let costs = [(false, 0.0, 2.0), (false, 0.0, 9.0), (true, 1.0, 2.0), (true, 500.0, 2.0)];
        for (answer_seconds, expected_seconds) in [(Some(2), [0, 35, 35, 51]), (None, [0, 0, 10, 50])] {
            diagnosis.answer_age = answer_seconds.map(Duration::from_secs);
            let compute_seconds = |(is_costly, transfer_seconds, reload_seconds)| {
                let cost = RepairCost { is_costly, transfer_seconds, reload_seconds };
                compute_repair_time(&diagnosis, cost).unwrap_or_default().as_secs()
            };
            assert_eq!(costs.map(compute_seconds), expected_seconds);
        }
    }
}
