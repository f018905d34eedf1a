//! How many decode rows a stage may batch.
//!
//! A batch reads shared weights once, but its sessions then travel together and leave the other stages idle. Stages that
//! batch whatever waits end up with all sessions in a few such groups, so the first stage sets a limit: the size that
//! minimizes the time in which every session gets one token. A saturated stage exceeds it by one row, or more if it is slow.
//! See `journal/batching.md` and `journal/chain-simulation.md`.

use super::drafting::DraftCosts;
use crate::{ring::frame::BatchPolicy, stage::statistics::DecodeStep};
use layerpool_types::{ModelProfile, OPERATIONS_PER_BYTE};
use std::time::Duration;

/// The weight of a new sample in the moving averages.
const SAMPLE_WEIGHT: f32 = 0.02;
/// Damps the regression while all drafts have about the same length.
const MIN_DRAFT_VARIANCE: f32 = 0.1;
/// Larger batches are formed only if each group gets one. The estimated cycle is nearly flat there, but idle stages are not free.
const MAX_UNEVEN_BATCH_ROWS: u32 = 64;

/// The time of a decode batch in bytes of memory traffic, over all layers.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecodeCost {
    pub per_batch: f32,
    pub per_row: f32,
    pub per_row_and_position: f32,
    /// Of all routed experts, and the fraction of them that `per_row` includes.
    pub expert_bytes: f32,
    pub active_fraction: f32,
}

impl DecodeCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        let active_fraction = profile.active_expert_count as f32 / profile.expert_count.max(1) as f32;
        let mut cost = Self { active_fraction, ..Self::default() };
        for shard in profile.layers.iter().chain([&profile.head]) {
            let attention = shard.attention_operations as f32 / OPERATIONS_PER_BYTE;
            cost.per_batch += shard.shared_read_bytes as f32;
            cost.expert_bytes += shard.expert_bytes as f32;
            cost.per_row += shard.expert_bytes as f32 * active_fraction;
            cost.per_row += shard.count_fixed_operations() as f32 / OPERATIONS_PER_BYTE;
            cost.per_row_and_position +=
                attention.max((shard.kv_bytes_per_token - shard.selection.bytes_per_position) as f32);
        }
        cost
    }

    /// Of a batch with one row at `position`.
    pub fn count_row_bytes(&self, position: f32) -> f32 {
        self.per_batch + self.per_row + self.per_row_and_position * position
    }

    /// `BatchPolicy::marginal_cost` in a batch of `row_count` rows, which is at least two. They share some experts.
    fn compute_marginal_cost(&self, row_count: u32, position: f32) -> f32 {
        let (row_count, fraction) = (row_count as f32, self.active_fraction);
        let saved_bytes = self.expert_bytes * (row_count * fraction - 1.0 + (1.0 - fraction).powf(row_count));
        (self.per_row + self.per_row_and_position * position - saved_bytes / (row_count - 1.0))
            / self.count_row_bytes(position)
    }
}

/// Moving averages over the chain's recent decode steps, in seconds. Zero before the first.
#[derive(Clone, Copy, Debug, Default)]
pub struct RingTimes {
    pub round_trip: f32,
    /// In tokens.
    pub position: f32,
    /// What one row alone would take in all stages, and in the slowest.
    pub solo_compute: f32,
    slowest_solo_compute: f32,
    /// On links and in wake-ups.
    transit: f32,
    /// For the regression of `transit` on the draft rows of a step.
    draft_rows: f32,
    squared_draft_rows: f32,
    transit_times_draft_rows: f32,
    step_count: u32,
}

/// The upper bound of `BatchPolicy::row_limit`.
pub fn count_max_batch_rows(running_count: usize, group_count: usize) -> u32 {
    MAX_UNEVEN_BATCH_ROWS.max(running_count.div_ceil(group_count) as u32)
}

impl RingTimes {
    pub fn record_step(
        &mut self,
        &DecodeStep { round_trip_nanoseconds, timing, draft_row_count, .. }: &DecodeStep,
        position: u32,
    ) {
        self.step_count = self.step_count.saturating_add(1);
        let weight = SAMPLE_WEIGHT.max(1.0 / self.step_count as f32);
        let update_average = |average: &mut f32, sample: f32| *average += weight * (sample - *average);
        let stage_nanoseconds = timing.compute_nanoseconds + timing.queue_nanoseconds;
        let transit = round_trip_nanoseconds.saturating_sub(stage_nanoseconds) as f32 * 1e-9;
        let draft_rows = draft_row_count as f32;
        update_average(&mut self.round_trip, round_trip_nanoseconds as f32 * 1e-9);
        update_average(&mut self.solo_compute, timing.solo_nanoseconds as f32 * 1e-9);
        update_average(&mut self.slowest_solo_compute, timing.slowest_solo_nanoseconds as f32 * 1e-9);
        update_average(&mut self.position, position as f32);
        update_average(&mut self.transit, transit);
        update_average(&mut self.draft_rows, draft_rows);
        update_average(&mut self.squared_draft_rows, draft_rows * draft_rows);
        update_average(&mut self.transit_times_draft_rows, transit * draft_rows);
    }

    /// Of one row in an otherwise idle chain.
    pub fn get_solo_trip(&self) -> f32 {
        self.solo_compute + self.transit
    }

    /// `BatchPolicy::stage_seconds`.
    pub fn estimate_stage_seconds(&self, group_count: usize) -> f32 {
        // The stages' own averages start at zero.
        if self.step_count as f32 * SAMPLE_WEIGHT < 1.0 { 0.0 } else { self.solo_compute / group_count as f32 }
    }

    pub fn get_slowest_stage_time(&self) -> Duration {
        Duration::from_secs_f32(self.slowest_solo_compute)
    }

    /// What `position_count` more positions of context add to a row's trip.
    pub fn estimate_attention_time(&self, cost: DecodeCost, position_count: usize) -> Duration {
        let seconds_per_byte = self.solo_compute / cost.count_row_bytes(self.position).max(1.0);
        Duration::from_secs_f32(seconds_per_byte * cost.per_row_and_position * position_count as f32)
    }

    pub fn select_policy(&self, cost: DecodeCost, session_count: u32, mean_position: f32) -> BatchPolicy {
        let estimate_cycle = |policy: &BatchPolicy| self.estimate_cycle(*policy, session_count, 0);
        let policies = (1..=session_count.max(1)).map(|row_limit| BatchPolicy {
            row_limit,
            marginal_cost: cost.compute_marginal_cost(row_limit.max(2), mean_position),
            ..BatchPolicy::default()
        });
        policies.min_by(|a, b| estimate_cycle(a).total_cmp(&estimate_cycle(b))).expect("the range is not empty")
    }

    /// Before the first step, no draft is profitable.
    pub fn estimate_draft_costs(&self, policy: BatchPolicy, session_count: u32, contention: f32) -> DraftCosts {
        let [plain, drafted] = [0, 1].map(|draft_rows| self.estimate_cycle(policy, session_count, draft_rows));
        let (trip, bottleneck) = self.estimate_bounds(policy, session_count, 0);
        let per_work = (bottleneck / trip).min(1.0);
        match plain > 0.0 {
            true => DraftCosts { per_row: drafted / plain - 1.0, per_work, delays_other_sessions: false, contention },
            false => DraftCosts { per_row: 1.0, per_work: 1.0, delays_other_sessions: false, contention },
        }
    }

    fn estimate_cycle(&self, policy: BatchPolicy, session_count: u32, draft_rows: u32) -> f32 {
        let (trip, bottleneck) = self.estimate_bounds(policy, session_count, draft_rows);
        // A smooth maximum, since groups queue where the two bounds are close.
        trip.hypot(bottleneck)
    }

    /// A cycle takes at least one group's trip around the ring, and at least all groups' passes of the slowest stage.
    fn estimate_bounds(&self, policy: BatchPolicy, session_count: u32, draft_rows: u32) -> (f32, f32) {
        let factor = policy.get_time_factor(policy.row_limit * (1 + draft_rows));
        let bottleneck = self.slowest_solo_compute * factor * session_count as f32 / policy.row_limit as f32;
        (self.solo_compute * factor + self.estimate_transit(draft_rows), bottleneck)
    }

    fn estimate_transit(&self, draft_rows: u32) -> f32 {
        let covariance = self.transit_times_draft_rows - self.transit * self.draft_rows;
        let variance = self.squared_draft_rows - self.draft_rows * self.draft_rows;
        // No row takes less than no time, or more than all rows on average.
        let row_transit =
            (covariance / (variance + MIN_DRAFT_VARIANCE)).clamp(0.0, self.transit / (1.0 + self.draft_rows));
        self.transit + row_transit * (draft_rows as f32 - self.draft_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::frame::Timing;

    #[test]
    fn draft_rows_cost_more_on_slow_links_and_less_on_distant_ones() {
        let estimate_cost = |delay_milliseconds: u64, row_milliseconds: u64| {
            let timing = Timing { solo_nanoseconds: 10_000_000, ..Timing::default() };
            let mut times = RingTimes::default();
            for draft_row_count in (0..8).cycle().take(200) {
                let milliseconds = delay_milliseconds + row_milliseconds * u64::from(1 + draft_row_count);
                let round_trip_nanoseconds = milliseconds * 1_000_000;
                times.record_step(
                    &DecodeStep {
                        round_trip_nanoseconds,
                        timing,
                        draft_row_count,
                        token_count: 1,
                        is_speculative: false,
                    },
                    0,
                );
            }
            (100.0
                * times
                    .estimate_draft_costs(BatchPolicy { row_limit: 1, marginal_cost: 0.2, stage_seconds: 0.0 }, 1, 1.0)
                    .per_row)
                .round()
        };
        assert_eq!([estimate_cost(0, 0), estimate_cost(10, 0), estimate_cost(28, 2)], [20.0, 10.0, 10.0]);
        assert!(estimate_cost(0, 10) > 55.0);
    }

    #[test]
    fn batches_grow_with_shared_weights_with_sessions_and_with_fewer_stages() {
        let six_stages = RingTimes {
            round_trip: 1.0,
            solo_compute: 1.0,
            slowest_solo_compute: 0.27,
            transit: 0.05,
            ..RingTimes::default()
        };
        let one_stage = RingTimes { slowest_solo_compute: 1.0, ..six_stages };
        let experts =
            DecodeCost { per_batch: 35.0, per_row: 65.0, per_row_and_position: 0.01, ..DecodeCost::default() };
        let dense = DecodeCost { per_batch: 92.0, per_row: 8.0, per_row_and_position: 0.01, ..DecodeCost::default() };
        assert_eq!(six_stages.select_policy(experts, 6, 0.0).row_limit, 1);
        assert_eq!(six_stages.select_policy(experts, 24, 0.0).row_limit, 3);
        let shared_experts = DecodeCost { expert_bytes: 16.0 * 60.0, active_fraction: 1.0 / 16.0, ..experts };
        assert!(six_stages.select_policy(shared_experts, 24, 0.0).row_limit > 3);
        assert_eq!(six_stages.select_policy(dense, 6, 0.0).row_limit, 3);
        assert_eq!(six_stages.select_policy(dense, 6, 30_000.0).row_limit, 1);
        assert_eq!(one_stage.select_policy(dense, 6, 0.0).row_limit, 6);
    }
}
