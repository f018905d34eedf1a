//! Restores the order of one slot's works or completions, which datagrams and the two queues of a link can change.

use super::frame::{Frame, WorkId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Resequencer {
    next_id: WorkId,
    /// All are of the branch of `next_id`. The scheduler's window bounds them.
    frames: BTreeMap<WorkId, Frame>,
}

impl Resequencer {
    /// Drops the frames of earlier branches, also those that arrive later.
    pub fn skip_to_branch(&mut self, branch: u64) {
        if branch > self.next_id.branch {
            *self = Self { next_id: WorkId { branch, sequence: 0 }, frames: BTreeMap::new() };
        }
    }

    /// Drops a duplicate.
    pub fn insert_frame(&mut self, id: WorkId, frame: Frame) {
        self.skip_to_branch(id.branch);
        if id >= self.next_id {
            self.frames.insert(id, frame);
        }
    }

    pub fn pop_frame(&mut self) -> Option<Frame> {
        self.frames.remove(&self.next_id).inspect(|_| self.next_id.sequence += 1)
    }
}
