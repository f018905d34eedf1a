//! Whether to wait for a faulty chain or replace it: the wait follows what the replacement would cost.
//! `journal/wait-or-replace.md` compares other rules.

use super::{Step, chain_health::ChainHealth, timer::Timer};
use crate::chain_status::ChainStatus;
use layerpool_planner::compute_wait_seconds;
use std::time::Duration;

/// The default is that of a replacement that already serves.
#[derive(Clone, Copy, Default)]
pub(super) struct RepairCost {
    /// Some stream's plan lists no chain that would remain.
    pub ends_streams: bool,
    pub loses_slots: bool,
    pub transfer_seconds: f64,
    pub reload_seconds: f64,
}

/// How much longer a chain is awaited. It is zero unless the chain is faulty and may recover.
pub(super) fn compute_remaining_grace(
    step: &Step,
    status: &ChainStatus,
    health: &ChainHealth,
    cost: RepairCost,
) -> Duration {
    let Some(fault_time) = health.fault_time.filter(|_| health.refusals.is_empty()) else { return Duration::ZERO };
    let fault_age = step.now - fault_time;
    let outage_age = status.outage_start_ms.map_or(fault_age, |start_ms| step.get_age(start_ms));
    let grace = select_grace(cost, health.stream_epoch.is_some(), health.has_exited_stage);
    // An old stream is worth a longer wait: half of its age when the outage began.
    let stream_age = health.estimate_stream_age(step).saturating_sub(outage_age) * u32::from(cost.ends_streams);
    let mut remainder = grace.max(Timer::MaxGrace.get_duration().min(stream_age / 2)).saturating_sub(outage_age);
    // A reload can outlast `grace`, and a node that misses a few pings meanwhile must not cost the plan.
    if outage_age >= fault_age + Timer::LateFaultGrace {
        remainder = remainder.max(Timer::LateFaultGrace.get_duration().saturating_sub(fault_age));
    }
    // A node that keeps returning briefly looks like a failed hop, and that doubt must not end streams.
    // A chain that keeps linking again is replaced while it is linked, and then finishes its streams.
    let relink_time = health.relink_time.filter(|_| !health.observation.is_linked);
    let return_time =
        health.return_time.max(relink_time).max(Some(fault_time)).filter(|_| cost.ends_streams).unwrap_or_default();
    let hop_deadlines = health.failed_hops.values().map(|time| return_time.max(*time) + Timer::MaxHopGrace);
    hop_deadlines.map(|deadline| deadline.saturating_sub(step.now)).fold(remainder, Duration::min)
}

fn select_grace(cost: RepairCost, has_streams: bool, has_exited_stage: bool) -> Duration {
    let limit_seconds =
        |seconds: f64, timer: Timer| Duration::from_secs_f64(seconds.min(timer.get_duration().as_secs_f64()));
    let timer = match cost {
        RepairCost { ends_streams: true, .. } => Timer::StreamGrace,
        // Streams would wait for the transfer in addition. It is cancelled if the chain recovers first.
        _ if has_streams && cost.transfer_seconds > 0.0 => {
            return select_grace(RepairCost { transfer_seconds: 0.0, ..cost }, has_streams, has_exited_stage);
        }
        _ if cost.transfer_seconds > 0.0 || cost.loses_slots && !has_streams => Timer::CostlyGrace,
        RepairCost { loses_slots: true, .. } if has_exited_stage => Timer::RestartGrace,
        // Restoring the slots takes a second reload.
        RepairCost { loses_slots: true, .. } => return limit_seconds(2.0 * cost.reload_seconds, Timer::SilenceGrace),
        // A restarted process would load for as long as its replacement.
        _ if has_exited_stage => return Duration::ZERO,
        _ => return limit_seconds(cost.reload_seconds, Timer::SilenceGrace),
    };
    limit_seconds(compute_wait_seconds(cost.transfer_seconds), Timer::MaxGrace).max(timer.get_duration())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repair_that_ends_streams_delays_streams_for_long() {
        let standby = RepairCost { reload_seconds: 40.0, ..RepairCost::default() };
        for (cost, has_streams, expected_seconds) in [
            (standby, true, [2, 0]),
            (RepairCost { loses_slots: true, ..standby }, true, [2, 6]),
            (RepairCost { transfer_seconds: 500.0, ..standby }, true, [2, 0]),
            (RepairCost { transfer_seconds: 1.0, ..standby }, false, [10, 10]),
            (RepairCost { transfer_seconds: 500.0, ..standby }, false, [50, 50]),
            (RepairCost { transfer_seconds: f64::INFINITY, ..standby }, false, [60, 60]),
            (RepairCost { ends_streams: true, ..standby }, true, [35, 35]),
            (RepairCost { ends_streams: true, transfer_seconds: 500.0, ..standby }, true, [50, 50]),
        ] {
            assert_eq!(
                [false, true].map(|has_exited| select_grace(cost, has_streams, has_exited).as_secs()),
                expected_seconds
            );
        }
    }
}
