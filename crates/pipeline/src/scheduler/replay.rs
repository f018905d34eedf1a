//! A replay computes rows only in the layers whose stages could not restore them. The other stages keep their KV, and
//! pass the rows on at once. See `journal/replayed-rows.md`.

use super::{prefix_cache::PAGE_LENGTH, session::Session};
use crate::ring::frame::{RestoredStage, RowKeys};
use layerpool_page_store::PageKey;
use std::ops::Range;

/// A restore asks the stages for this many of a session's last output rows: two chunks, or minutes of decoding.
const MAX_RETAINED_ROW_COUNT: usize = 1024;

/// Outside `layers`, every stage has the KV of the session's rows before `end_position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Replay {
    pub layers: Range<u32>,
    pub end_position: usize,
}

/// The replay that saves the most rows of layers. `stages` have read from `read_position` on, and the rows of
/// `positions` are missing in at least one.
pub(super) fn plan_replay(stages: &[RestoredStage], read_position: usize, positions: Range<usize>) -> Option<Replay> {
    let layer_count = stages.iter().map(|stage| stage.layers.end).max()?;
    let get_end_position = |stage: &RestoredStage| positions.end.min(read_position + stage.row_count as usize);
    let build_replay = |end_position: usize| {
        let incomplete = stages.iter().filter(|stage| get_end_position(stage) < end_position);
        let first_layer = incomplete.clone().map(|stage| stage.layers.start).min()?;
        let has_inputs = |RestoredStage { layers, retained_positions: retained, .. }: &&RestoredStage| {
            layers.end <= first_layer
                && retained.start as usize <= positions.start
                && end_position <= retained.end as usize
        };
        let start_layer = stages.iter().filter(has_inputs).map(|stage| stage.layers.end).max().unwrap_or(0);
        Some(Replay { layers: start_layer..incomplete.map(|stage| stage.layers.end).max()?, end_position })
    };
    let count_saved_rows = |replay: &Replay| {
        replay.end_position.saturating_sub(positions.start) * (layer_count as usize - replay.layers.len())
    };
    let mut end_positions = Vec::from_iter(stages.iter().map(get_end_position));
    end_positions.sort_unstable();
    end_positions.dedup();
    let replays = end_positions.into_iter().filter_map(build_replay);
    replays.max_by_key(count_saved_rows).filter(|replay| count_saved_rows(replay) > 0)
}

/// The keys of the rows of `tokens` from `start_index` on. `tokens` begin the page after that of `parent_key`.
fn derive_row_keys(mut parent_key: PageKey, tokens: &[u32], start_index: usize) -> Vec<PageKey> {
    let mut keys = Vec::with_capacity(tokens.len() - start_index);
    for (page_index, tokens) in tokens.chunks(PAGE_LENGTH).enumerate() {
        let lengths = start_index.saturating_sub(page_index * PAGE_LENGTH) + 1..=tokens.len();
        keys.extend(lengths.map(|length| parent_key.derive_child(&tokens[..length])));
        parent_key = parent_key.derive_child(tokens);
    }
    keys
}

impl Session {
    /// The replay that includes the next row.
    pub(super) fn get_replay(&self) -> Option<&Replay> {
        self.replay.as_ref().filter(|replay| self.issued_count < replay.end_position)
    }

    /// For a restore of `positions`, which follow the page of `parent_key`.
    pub(super) fn build_restore_keys(&self, parent_key: PageKey, positions: Range<usize>) -> RowKeys {
        let start_index = positions.len().saturating_sub(MAX_RETAINED_ROW_COUNT);
        RowKeys {
            start_position: (positions.start + start_index) as u32,
            keys: derive_row_keys(parent_key, &self.request.prompt[positions], start_index),
        }
    }

    /// For a work with the known tokens at `positions`, and then `draft_tokens`. A speculative work gets none, since
    /// the next branch may clear its pages while it runs.
    pub(super) fn build_work_keys(&self, positions: Range<usize>, draft_tokens: &[u32]) -> Vec<PageKey> {
        if positions.is_empty() {
            return Vec::new();
        }
        let (page_start, parent_key) = self.stored.get_open_page();
        let tokens = [&self.request.prompt[page_start..positions.end], draft_tokens].concat();
        derive_row_keys(parent_key, &tokens, positions.start - page_start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each stage has two layers, and has read from position 64 on. The rows from the shortest read up to 200 are missing.
    fn plan_stages(stages: &[(u32, Range<u32>)]) -> Option<(Range<u32>, usize)> {
        let stages = Vec::from_iter(stages.iter().zip(0..).map(|((row_count, retained), index)| RestoredStage {
            layers: 2 * index..2 * index + 2,
            row_count: *row_count,
            retained_positions: retained.clone(),
        }));
        let start_position = 64 + stages.iter().map(|stage| stage.row_count as usize).min()?;
        plan_replay(&stages, 64, start_position..200).map(|replay| (replay.layers, replay.end_position))
    }

    #[test]
    fn replay_starts_after_the_last_stage_that_has_retained_all_of_its_rows() {
        for (first, second, expected_layers) in [(0..0, 74..200, 4..6), (0..200, 75..200, 2..6), (0..199, 0..0, 0..6)] {
            let stages = [(192, first), (192, second), (10, 0..200), (192, 0..200)];
            assert_eq!(plan_stages(&stages), Some((expected_layers, 200)));
        }
    }

    #[test]
    fn replay_of_a_lost_first_stage_needs_no_retained_rows() {
        assert_eq!(plan_stages(&[(0, 0..0), (100, 0..0), (100, 0..0)]), Some((0..2, 164)));
    }

    #[test]
    fn replay_ends_before_a_row_that_a_distant_stage_lacks() {
        assert_eq!(plan_stages(&[(0, 0..0), (101, 0..0), (101, 0..0), (100, 0..0)]), Some((0..2, 164)));
    }

    #[test]
    fn no_replay_is_planned_unless_it_skips_a_layer() {
        assert_eq!(plan_stages(&[(100, 0..200), (100, 0..200)]), None);
        assert_eq!(plan_stages(&[(100, 0..0), (0, 0..200)]), None);
    }
}
