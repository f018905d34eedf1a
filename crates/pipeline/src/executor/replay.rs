//! Passes on the chunks of a replay whose KV this stage has restored. They precede all other works of their session.

use super::{Executor, Violation};
use crate::ring::frame::{Frame, Work};

impl Executor {
    /// `activations` are the stage's retained output, if the next stage computes `work`.
    pub(super) fn skip_work(&mut self, mut work: Work, activations: Vec<f32>) -> Result<(), Violation> {
        if work.count_remaining_rows() == 0 || self.queue.has_jobs_of(work.slot) {
            return Err(Violation::OutOfOrder { slot: work.slot, start_position: work.start_position });
        }
        let fence = self.fence.expect("jobs exist only under a fence");
        // The stage has read these pages from files, which are only renewed.
        let mut stored_work = work.clone();
        stored_work.store_request.iter_mut().for_each(|request| request.first_computed_index = u32::MAX);
        self.context.store_work(&mut self.resources.model, fence, &stored_work);
        work.next_layer = self.layers.end;
        if self.is_last_stage() {
            self.slots[work.slot as usize].sampler.iter_mut().for_each(|sampler| sampler.complete_work(&work, None));
        } else if self.get_stage().share.is_last() {
            self.context.send_frame(Frame::Work(fence, work, activations));
        }
        Ok(())
    }
}
