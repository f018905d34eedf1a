//! The speeds that a chain's nodes have measured alone, and how much slower they read while it serves.
//!
//! Stages that share a memory bus slow each other, so their idle time is not free. See `journal/loaded-chains.md`.

use super::Scheduler;
use layerpool_types::{ChunkCost, ComputeSpeed};

/// A throttled CPU looks the same, and should not lengthen the chunks further.
const MAX_CONTENTION: f32 = 1.6;

#[derive(Clone, Copy)]
pub(super) struct StageSpeeds {
    chunk_cost: ChunkCost,
    /// The mean over all layers.
    seconds_per_byte: f32,
    /// For one operation of a prompt in all layers, at the rate of the stage that limits the pipeline.
    pub seconds_per_operation: f64,
}

impl Scheduler {
    /// `stages` is the result of `list_group_speeds`.
    pub fn set_stage_speeds(&mut self, stages: &[(u32, ComputeSpeed)]) {
        let layer_count: u32 = stages.iter().map(|(count, _)| count).sum();
        let times = stages.iter().map(|(count, speed)| *count as f32 / speed.read_bytes_per_second.max(1) as f32);
        let operation_times = stages.iter().map(|(count, speed)| {
            f64::from(*count)
                / speed.matrix_operations_per_second.min(speed.attention_operations_per_second).max(1) as f64
        });
        self.stage_speeds = (layer_count > 0).then(|| StageSpeeds {
            chunk_cost: self.config.chunk_cost.adapt_to_speeds(stages),
            seconds_per_byte: times.sum::<f32>() / layer_count as f32,
            seconds_per_operation: operation_times.fold(0.0, f64::max) / f64::from(layer_count),
        });
    }

    /// The time of recent decode rows as a multiple of that at the nodes' speeds, from 1 to `MAX_CONTENTION`.
    pub(super) fn estimate_contention(&self) -> f32 {
        let Some(speeds) = self.stage_speeds else { return 1.0 };
        let expected_seconds =
            speeds.seconds_per_byte * self.config.decode_cost.count_row_bytes(self.ring_times.position);
        (self.ring_times.solo_compute / expected_seconds.max(f32::EPSILON)).clamp(1.0, MAX_CONTENTION)
    }

    pub(super) fn estimate_chunk_cost(&self) -> ChunkCost {
        let cost = self.stage_speeds.map_or(self.config.chunk_cost, |speeds| speeds.chunk_cost);
        cost.scale_arithmetic(self.estimate_contention().recip())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ring::frame::Timing,
        scheduler::{SchedulerConfig, batch_sizing::DecodeCost, tests::CONFIG},
        stage::statistics::DecodeStep,
    };

    #[test]
    fn rows_that_are_slower_than_their_context_explains_raise_the_threshold_for_drafts() {
        let get_threshold = |seconds: u64, position| {
            let decode_cost =
                DecodeCost { per_batch: 1e8, per_row: 9e8, per_row_and_position: 1e6, ..DecodeCost::default() };
            let mut scheduler = Scheduler::new(SchedulerConfig { decode_cost, ..CONFIG });
            let speed = ComputeSpeed {
                read_bytes_per_second: 1_000_000_000,
                matrix_operations_per_second: 1,
                attention_operations_per_second: 1,
                layer_overhead_nanoseconds: 0,
                hardware_class: None,
                error_percent: 0,
            };
            scheduler.set_stage_speeds(&[(2, speed); 5]);
            let solo_nanoseconds = seconds * 1_000_000_000;
            let timing =
                Timing { solo_nanoseconds, slowest_solo_nanoseconds: solo_nanoseconds / 5, ..Timing::default() };
            let step = DecodeStep {
                round_trip_nanoseconds: 0,
                timing,
                draft_row_count: 0,
                token_count: 1,
                is_speculative: false,
            };
            scheduler.ring_times.record_step(&step, position);
            (100.0 * scheduler.select_batch_policy().1.get_min_probability()).round()
        };
        assert_eq!([get_threshold(1, 0), get_threshold(2, 1000), get_threshold(2, 0)], [14.0, 14.0, 36.0]);
    }
}
