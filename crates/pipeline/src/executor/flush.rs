//! Passes `Frame::Flush` on once no dropped work of its slot can write pages any more.

use super::Executor;
use crate::ring::frame::Frame;

impl Executor {
    pub(super) fn start_flush(&mut self, slot: u32) {
        if let Some(slot) = self.slots.get_mut(slot as usize) {
            (slot.is_flushing, slot.next_positions, slot.sampler, slot.predictor) = (true, None, None, None);
        }
        self.finish_flushes();
    }

    /// Call this again after each background layer, which a dropped job has to finish.
    pub(super) fn finish_flushes(&mut self) {
        let Some(fence) = self.fence else { return };
        for (slot, index) in self.slots.iter_mut().zip(0..) {
            if !self.queue.has_jobs_of(index) && std::mem::take(&mut slot.is_flushing) {
                self.context.send_frame(Frame::Flush(fence, index));
            }
        }
    }
}
