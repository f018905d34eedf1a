//! The length of a prompt's chunks.
//!
//! Each chunk reads the weights anew, so long chunks take the least time of the stages. Short chunks run on more stages
//! at once, and each of them selects fewer experts. See `journal/chain-simulation.md`.

use crate::{ComputeSpeed, ModelProfile};
use std::ops::Range;

/// Operations that a typical CPU performs while it reads one byte from memory.
pub const OPERATIONS_PER_BYTE: f32 = 25.0;

const MIN_CHUNK_ROWS: u32 = 4;

/// Shorter chunks multiply the reads of a prompt, in time that other sessions would have used.
const MIN_SHARED_CHUNK_ROWS: u32 = 16;

/// The time of the slowest stage, as a multiple of the mean.
const STAGE_IMBALANCE: f32 = 1.5;

/// The largest fraction of the stages' time that is attributed to other sessions.
const MAX_LOAD: f32 = 0.55;

/// The other sessions of a chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChainLoad {
    pub session_count: usize,
    /// Those of them that have no token yet.
    pub prompt_count: usize,
}

/// The time of a chunk in one layer, in bytes of memory traffic.
#[derive(Clone, Copy, Debug)]
pub struct ChunkCost {
    pub shared_bytes: f32,
    pub expert_bytes: f32,
    /// Of the experts, for one row.
    pub active_fraction: f32,
    pub per_row: f32,
    pub per_row_and_position: f32,
    /// The most rows that a chain has in flight.
    pub window_rows: u32,
}

impl ChunkCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        // Only the first layers of a mixture of experts can be dense.
        let layer = profile.layers.last().expect("a model has a layer");
        let attention_operations: u64 = profile.layers.iter().map(|layer| layer.attention_operations).sum();
        Self {
            shared_bytes: layer.shared_read_bytes as f32,
            expert_bytes: layer.expert_bytes as f32,
            active_fraction: profile.active_expert_count as f32 / profile.expert_count.max(1) as f32,
            per_row: layer.count_fixed_operations() as f32 / OPERATIONS_PER_BYTE,
            window_rows: crate::WINDOW_BATCH_COUNT * profile.max_batch_rows,
            per_row_and_position: attention_operations as f32 / profile.layers.len() as f32 / OPERATIONS_PER_BYTE,
        }
    }

    /// Replaces `OPERATIONS_PER_BYTE` in the result of `from_profile` by the ratio of `stages`, which are layer counts and
    /// speeds. Where arithmetic is slow, long chunks save little and keep the later stages waiting.
    pub fn adapt_to_speeds(self, stages: &[(u32, ComputeSpeed)]) -> Self {
        let sum_times = |get_rate: fn(&ComputeSpeed) -> u64| {
            stages.iter().map(|(layer_count, speed)| *layer_count as f32 / get_rate(speed).max(1) as f32).sum::<f32>()
        };
        let factor = OPERATIONS_PER_BYTE * sum_times(|speed| speed.matrix_operations_per_second)
            / sum_times(|speed| speed.read_bytes_per_second);
        self.scale_arithmetic(if stages.is_empty() { 1.0 } else { factor })
    }

    pub fn scale_arithmetic(self, factor: f32) -> Self {
        Self { per_row: factor * self.per_row, per_row_and_position: factor * self.per_row_and_position, ..self }
    }

    fn estimate_time(&self, row_count: f32, position: f32) -> f32 {
        let read_bytes = self.shared_bytes + self.expert_bytes * (1.0 - (1.0 - self.active_fraction).powf(row_count));
        read_bytes.hypot(row_count * self.per_row) + row_count * position * self.per_row_and_position
    }

    /// The longest chunk, of at most `max_rows`, for a prompt whose uncached part is `positions`.
    ///
    /// All chunks pass the slowest stage, in the time that the other sessions leave, and one chunk passes each other stage.
    /// The result minimizes the sum of both times.
    pub fn choose_row_limit(
        &self,
        positions: Range<usize>,
        max_rows: u32,
        stage_count: usize,
        others: ChainLoad,
    ) -> u32 {
        let stage_count = stage_count as f32;
        let load = MAX_LOAD.min(others.session_count as f32 / stage_count);
        let (row_count, mean_position) = (positions.len() as f32, positions.start.midpoint(positions.end) as f32);
        // Other prompts compete for the stages that one row of each session leaves idle.
        let idle_fraction = (1.0 - (others.session_count + 1) as f32 / stage_count).max(0.0);
        let bottleneck_weight = (1.0 + idle_fraction * others.prompt_count as f32) / (1.0 - load);
        let estimate_time = |row_limit: u32| {
            let chunk_count = (row_count / row_limit as f32).ceil();
            // The window may hold too few chunks to occupy the slowest stage.
            let chunk_interval = STAGE_IMBALANCE.max(stage_count * row_limit as f32 / self.window_rows as f32);
            let pass_count = chunk_count * chunk_interval * bottleneck_weight + stage_count - 1.0;
            pass_count * self.estimate_time(row_count / chunk_count, mean_position)
        };
        let min_rows = if others.session_count == 0 { MIN_CHUNK_ROWS } else { MIN_SHARED_CHUNK_ROWS };
        let shorten_limit = |rows: &u32| Some(rows * 3 / 4).filter(|&rows| rows >= min_rows);
        std::iter::successors(Some(max_rows), shorten_limit)
            .min_by(|&left, &right| estimate_time(left).total_cmp(&estimate_time(right)))
            .expect("`max_rows` is a candidate")
    }
}
