//! The length of a prompt's chunks.
//!
//! Each chunk reads the weights anew, so long chunks take the least time of the stages. Short chunks run on more stages
//! at once, and each of them selects fewer experts. See `journal/chain-simulation.md`.

use super::SchedulerConfig;
use crate::batch_sizing::OPERATIONS_PER_BYTE;
use layerpool_types::ModelProfile;
use std::ops::Range;

const MIN_CHUNK_ROWS: u32 = 4;

/// The time of the slowest stage, as a multiple of the mean.
const STAGE_IMBALANCE: f32 = 1.5;

/// The largest fraction of the stages' time that is attributed to other sessions.
const MAX_LOAD: f32 = 0.55;

/// The time of a chunk in one layer, in bytes of memory traffic.
#[derive(Clone, Copy, Debug)]
pub struct ChunkCost {
    pub shared_bytes: f32,
    pub expert_bytes: f32,
    /// Of the experts, for one row.
    pub active_fraction: f32,
    pub per_row: f32,
    pub per_row_and_position: f32,
}

impl ChunkCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        // Only the first layers of a mixture of experts can be dense.
        let layer = profile.layers.last().expect("a model has a layer");
        Self {
            shared_bytes: layer.shared_read_bytes as f32,
            expert_bytes: layer.expert_bytes as f32,
            active_fraction: profile.active_expert_count as f32 / profile.expert_count.max(1) as f32,
            per_row: layer.matrix_operations as f32 / OPERATIONS_PER_BYTE,
            per_row_and_position: layer.attention_operations as f32 / OPERATIONS_PER_BYTE,
        }
    }

    fn estimate_time(&self, row_count: f32, position: f32) -> f32 {
        let read_bytes = self.shared_bytes + self.expert_bytes * (1.0 - (1.0 - self.active_fraction).powf(row_count));
        read_bytes.hypot(row_count * self.per_row) + row_count * position * self.per_row_and_position
    }
}

/// The most rows in a chunk of a prompt whose uncached part is `positions`, while `other_session_count` sessions run.
///
/// All chunks pass the slowest stage, in the time that the other sessions leave, and one chunk passes each other stage.
/// The result minimizes the sum of both times.
pub fn choose_chunk_limit(config: &SchedulerConfig, positions: Range<usize>, other_session_count: usize) -> u32 {
    let stage_count = (config.session_chunk_count - 1) as f32;
    let load = MAX_LOAD.min(other_session_count as f32 / stage_count);
    let (row_count, mean_position) = (positions.len() as f32, positions.start.midpoint(positions.end) as f32);
    let estimate_time = |row_limit: u32| {
        let chunk_count = (row_count / row_limit as f32).ceil();
        let pass_count = chunk_count * STAGE_IMBALANCE / (1.0 - load) + stage_count - 1.0;
        pass_count * config.chunk_cost.estimate_time(row_count / chunk_count, mean_position)
    };
    let shorten_limit = |rows: &u32| Some(rows * 3 / 4).filter(|&rows| rows >= MIN_CHUNK_ROWS);
    std::iter::successors(Some(config.chunk_rows), shorten_limit)
        .min_by(|&left, &right| estimate_time(left).total_cmp(&estimate_time(right)))
        .expect("`chunk_rows` is a candidate")
}

/// The first of the fewest equal chunks of at most `row_limit` rows that hold `remaining_rows`.
pub fn choose_chunk_rows(remaining_rows: u32, row_limit: u32) -> u32 {
    remaining_rows.div_ceil(remaining_rows.div_ceil(row_limit))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::tests::CONFIG;

    /// The first chunk, for a layer of 4.4 GB of which a row reads a tenth.
    fn choose_rows(prompt_rows: u32, stage_count: usize, other_session_count: usize) -> u32 {
        let chunk_cost = ChunkCost {
            shared_bytes: 155e6,
            expert_bytes: 4200e6,
            active_fraction: 1.0 / 16.0,
            per_row: 31e6,
            per_row_and_position: 1300.0,
        };
        let config = SchedulerConfig { chunk_cost, chunk_rows: 512, session_chunk_count: stage_count + 1, ..CONFIG };
        choose_chunk_rows(prompt_rows, choose_chunk_limit(&config, 0..prompt_rows as usize, other_session_count))
    }

    #[test]
    fn a_short_prompt_is_split_only_for_idle_stages() {
        assert_eq!(choose_rows(50, 20, 0), MIN_CHUNK_ROWS);
        assert_eq!([choose_rows(50, 1, 0), choose_rows(50, 6, 5), choose_rows(50, 6, 50)], [50; 3]);
    }

    #[test]
    fn chunks_are_equal_and_grow_with_the_prompt_and_the_load() {
        assert_eq!(choose_rows(1200, 1, 0), 400);
        let row_count = choose_rows(4096, 6, 0);
        assert!((150..300).contains(&row_count), "{row_count}");
        assert!(choose_rows(4096, 20, 0) < row_count);
        assert!(choose_rows(4096, 6, 5).min(choose_rows(30_000, 6, 0)) > row_count);
    }
}
