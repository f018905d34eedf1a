//! The length of a prompt's chunks.

use super::Scheduler;
use layerpool_types::ChainLoad;
pub use layerpool_types::ChunkCost;
use std::ops::Range;

impl Scheduler {
    /// The most rows in the chunk at `position` of a prompt whose uncached part is `positions`.
    pub(super) fn choose_chunk_limit(&self, position: usize, positions: Range<usize>, others: ChainLoad) -> u32 {
        let (max_rows, group_count) = (self.config.chunk_rows, self.config.group_count);
        self.estimate_chunk_cost().choose_row_limit_at(position, positions, max_rows, group_count, others)
    }
}

/// The first of the fewest equal chunks of at most `row_limit` rows that hold `remaining_rows`.
pub fn choose_chunk_rows(remaining_rows: u32, row_limit: u32) -> u32 {
    remaining_rows.div_ceil(remaining_rows.div_ceil(row_limit))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A layer of 4.4 GB of which a row reads a tenth.
    const COST: ChunkCost = ChunkCost {
        shared_bytes: 155e6,
        expert_bytes: 4200e6,
        active_fraction: 1.0 / 16.0,
        per_row: 31e6,
        per_row_and_position: 1300.0,
    };

    /// The middle chunk.
    fn choose_rows(prompt_rows: u32, group_count: usize, (session_count, prompt_count): (usize, usize)) -> u32 {
        let others = ChainLoad { session_count, prompt_count };
        choose_chunk_rows(prompt_rows, COST.choose_row_limit(0..prompt_rows as usize, 512, group_count, others))
    }

    #[test]
    fn later_chunks_of_a_long_prompt_are_shorter_unless_the_chain_has_one_group() {
        let choose_limits = |group_count| {
            [0, 15_000, 30_000]
                .map(|position| COST.choose_row_limit_at(position, 0..30_000, 512, group_count, ChainLoad::default()))
        };
        assert!(choose_limits(20).is_sorted_by(|earlier, later| earlier > later), "{:?}", choose_limits(20));
        assert_eq!(choose_limits(1), [512; 3]);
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
