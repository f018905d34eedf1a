//! A stage's part in the replays of `scheduler/replay.rs`: it reports what it has restored, and supplies retained rows.

use super::StageProtocol;
use crate::{
    executor::WorkInput,
    ring::frame::{RestoreRequest, RestoreResult, RestoredStage, RowKeys, Work},
};
use layerpool_types::PAGE_TOKENS;

impl StageProtocol {
    pub(super) fn pin_retained_rows(&mut self, request: &RestoreRequest) {
        let RowKeys { start_position, keys } = &request.row_keys;
        if self.share.is_last() {
            self.pinned_rows.insert(request.slot, self.retained_rows.pin_rows(self.layers.end, *start_position, keys));
        }
    }

    /// Adds this stage's `own` result to that of the `previous` stages.
    pub(super) fn combine_restore_results(&self, own: RestoreResult, previous: RestoreResult) -> RestoreResult {
        let stage = RestoredStage {
            layers: self.layers.clone(),
            row_count: own.page_count * PAGE_TOKENS + own.segment_row_count,
            retained_positions: self.pinned_rows.get(&own.slot).map(|rows| rows.get_positions()).unwrap_or_default(),
        };
        RestoreResult { stages: vec![stage], ..own }.combine_with(previous)
    }

    /// Replaces the `input` of a work that skips this stage with the stage's output: the retained rows if the replay
    /// starts after it, and otherwise none. A stage that computes the work refuses any other number of rows.
    pub(super) fn select_input(&mut self, work: &Work, input: WorkInput) -> WorkInput {
        let Some(layers) = &work.replayed_layers else {
            self.pinned_rows.remove(&work.slot);
            return input;
        };
        if !work.skips_layers(&self.layers) {
            return input;
        }
        // The executor sends a work to the other members of the first group only if it embeds the tokens.
        if let Some(fence) = self.fence.filter(|_| matches!(input, WorkInput::Tokens(_))) {
            self.distribute_work(fence, work, &[]);
        }
        let pinned = self.pinned_rows.get(&work.slot).filter(|_| layers.start == self.layers.end);
        let rows = pinned.and_then(|rows| rows.copy_rows(work.start_position..work.get_end_position()));
        WorkInput::Activations(rows.unwrap_or_default())
    }
}
