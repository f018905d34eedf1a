//! The length of a prompt's chunks.

use super::{Scheduler, SchedulerConfig};
use layerpool_types::ChainLoad;
pub use layerpool_types::ChunkCost;
use std::ops::Range;

impl Scheduler {
    /// The most rows in a chunk of a prompt whose uncached part is `positions`.
    pub(super) fn choose_chunk_limit(&self, positions: Range<usize>, others: ChainLoad) -> u32 {
        choose_chunk_limit(
            &SchedulerConfig { chunk_cost: self.estimate_chunk_cost(), ..self.config },
            positions,
            others,
        )
    }
}

fn choose_chunk_limit(config: &SchedulerConfig, positions: Range<usize>, others: ChainLoad) -> u32 {
    let stage_count = config.session_chunk_count - 1;
    config.chunk_cost.choose_row_limit(positions, config.chunk_rows, stage_count, others)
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
    fn choose_rows(prompt_rows: u32, stage_count: usize, (session_count, prompt_count): (usize, usize)) -> u32 {
        let chunk_cost = ChunkCost {
            shared_bytes: 155e6,
            expert_bytes: 4200e6,
            active_fraction: 1.0 / 16.0,
            per_row: 31e6,
            window_rows: 3264,
            per_row_and_position: 1300.0,
        };
        let config = SchedulerConfig { chunk_cost, chunk_rows: 512, session_chunk_count: stage_count + 1, ..CONFIG };
        choose_chunk_rows(
            prompt_rows,
            choose_chunk_limit(&config, 0..prompt_rows as usize, ChainLoad { session_count, prompt_count }),
        )
    }

    #[test]
    fn a_short_prompt_is_split_only_for_idle_stages() {
        assert_eq!(choose_rows(50, 20, (0, 0)), 4);
        assert_eq!([choose_rows(50, 1, (0, 0)), choose_rows(50, 6, (5, 2)), choose_rows(50, 6, (50, 0))], [50; 3]);
    }

    #[test]
    fn a_prompt_is_split_less_beside_other_prompts() {
        assert!(choose_rows(200, 20, (5, 0)) < choose_rows(200, 20, (5, 5)));
    }

    #[test]
    fn chunks_are_equal_and_grow_with_the_prompt_and_the_load() {
        assert_eq!(choose_rows(1200, 1, (0, 0)), 400);
        let row_count = choose_rows(4096, 6, (0, 0));
        assert!((150..300).contains(&row_count), "{row_count}");
        assert!(choose_rows(4096, 20, (0, 0)) < row_count);
        assert!(choose_rows(4096, 6, (5, 0)).min(choose_rows(30_000, 6, (0, 0))) > row_count);
    }
}
