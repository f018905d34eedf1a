//! How many decode rows a stage may batch.
//!
//! A batch reads shared weights once, but its sessions then travel together and leave the other stages idle. Stages that
//! batch whatever waits end up with all sessions in a few such groups, so the first stage sets a limit: the size that
//! minimizes the time in which every session gets one token. See `journal/batching.md`.

use crate::frame::{BatchPolicy, Timing};
use layerpool_types::ModelProfile;

/// Operations that a CPU performs while it reads one byte from memory. The choice is insensitive to these ratios.
const MATRIX_OPERATIONS_PER_BYTE: f32 = 25.0;
const ATTENTION_OPERATIONS_PER_BYTE: f32 = 8.0;
/// The weight of a new sample in the moving averages.
const SAMPLE_WEIGHT: f32 = 0.02;

/// The time of a decode batch in bytes of memory traffic, over all layers.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecodeCost {
    pub per_batch: f32,
    pub per_row: f32,
    pub per_row_and_position: f32,
}

impl DecodeCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        let active_fraction = profile.active_expert_count as f32 / profile.expert_count.max(1) as f32;
        let mut cost = Self::default();
        for shard in profile.layers.iter().chain([&profile.head]) {
            let attention = shard.attention_operations as f32 / ATTENTION_OPERATIONS_PER_BYTE;
            cost.per_batch += shard.shared_read_bytes as f32;
            cost.per_row += shard.expert_bytes as f32 * active_fraction;
            cost.per_row += shard.matrix_operations as f32 / MATRIX_OPERATIONS_PER_BYTE;
            cost.per_row_and_position += attention.max(shard.kv_bytes_per_token as f32);
        }
        cost
    }
}

/// Moving averages over the chain's recent decode steps, in seconds. Zero before the first.
#[derive(Clone, Copy, Debug, Default)]
pub struct RingTimes {
    pub round_trip: f32,
    /// What one row alone would take in all stages, and in the slowest.
    solo_compute: f32,
    slowest_solo_compute: f32,
    /// On links and in wake-ups.
    transit: f32,
    step_count: u32,
}

impl RingTimes {
    pub fn record_step(&mut self, round_trip_nanoseconds: u64, timing: Timing) {
        self.step_count = self.step_count.saturating_add(1);
        let weight = SAMPLE_WEIGHT.max(1.0 / self.step_count as f32);
        let update_average =
            |average: &mut f32, nanoseconds: u64| *average += weight * (nanoseconds as f32 * 1e-9 - *average);
        let stage_nanoseconds = timing.compute_nanoseconds + timing.queue_nanoseconds;
        update_average(&mut self.round_trip, round_trip_nanoseconds);
        update_average(&mut self.solo_compute, timing.solo_nanoseconds);
        update_average(&mut self.slowest_solo_compute, timing.slowest_solo_nanoseconds);
        update_average(&mut self.transit, round_trip_nanoseconds.saturating_sub(stage_nanoseconds));
    }

    /// A cycle takes at least one group's trip around the ring, and at least all groups' passes of the slowest stage.
    pub fn select_policy(&self, cost: DecodeCost, session_count: u32, mean_position: f32) -> BatchPolicy {
        let row_cost = cost.per_row + cost.per_row_and_position * mean_position;
        let marginal_cost = row_cost / (cost.per_batch + row_cost);
        let estimate_cycle = |policy: &BatchPolicy| {
            let factor = policy.get_time_factor(policy.row_limit);
            let trip = self.solo_compute * factor + self.transit;
            let bottleneck = self.slowest_solo_compute * factor * session_count as f32 / policy.row_limit as f32;
            // A smooth maximum, since groups queue where the two bounds are close.
            trip.powi(4) + bottleneck.powi(4)
        };
        let policies = (1..=session_count.max(1)).map(|row_limit| BatchPolicy { row_limit, marginal_cost });
        policies.min_by(|a, b| estimate_cycle(a).total_cmp(&estimate_cycle(b))).expect("the range is not empty")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_with_shared_weights_with_sessions_and_with_fewer_stages() {
        let six_stages =
            RingTimes { round_trip: 1.0, solo_compute: 1.0, slowest_solo_compute: 0.27, transit: 0.05, step_count: 1 };
        let one_stage = RingTimes { slowest_solo_compute: 1.0, ..six_stages };
        let experts = DecodeCost { per_batch: 35.0, per_row: 65.0, per_row_and_position: 0.01 };
        let dense = DecodeCost { per_batch: 92.0, per_row: 8.0, per_row_and_position: 0.01 };
        assert_eq!(six_stages.select_policy(experts, 6, 0.0).row_limit, 1);
        assert_eq!(six_stages.select_policy(experts, 24, 0.0).row_limit, 4);
        assert_eq!(six_stages.select_policy(dense, 6, 0.0).row_limit, 2);
        assert_eq!(six_stages.select_policy(dense, 6, 30_000.0).row_limit, 1);
        assert_eq!(one_stage.select_policy(dense, 6, 0.0).row_limit, 6);
    }
}
