//! Drops the prompt chunks of a cancelled session, between `Frame::Cancel` and `Frame::Cancelled`.

use super::Executor;
use crate::ring::frame::Frame;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cancellation {
    /// Further chunks may arrive.
    DroppingChunks,
    /// `Frame::Cancelled` has arrived, and waits for a background layer that writes the session's pages.
    HoldingFrame,
}

impl Executor {
    pub(super) fn cancel_chunks(&mut self, slot: u32, cancellation: Cancellation) {
        if let Some(slot) = self.slots.get_mut(slot as usize) {
            (slot.cancellation, slot.next_positions) = (Some(cancellation), None);
        }
        self.drop_cancelled_jobs();
    }

    /// Call this again after each background layer.
    pub(super) fn drop_cancelled_jobs(&mut self) {
        let Some(fence) = self.fence else { return };
        for (index, slot) in self.slots.iter_mut().enumerate().filter(|(_, slot)| slot.cancellation.is_some()) {
            let is_running = self.queue.background_batches.iter().any(|batch| batch.slots.contains(&index));
            self.queue.slots[index].truncate(is_running.into());
            if !is_running && slot.cancellation == Some(Cancellation::HoldingFrame) {
                slot.cancellation = None;
                let context = self.context.clone();
                let send_frame = move || context.send_frame(Frame::Cancelled(fence, index as u32));
                match &mut slot.sampler {
                    Some(sampler) => sampler.run_after_completions(send_frame),
                    None => send_frame(),
                }
            }
        }
    }
}
