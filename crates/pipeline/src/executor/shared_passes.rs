//! Speculative jobs that would wait for a background chunk join its pass instead, and share its reads of the experts.
//! See `journal/loaded-chains.md`.

use super::{Batch, JobQueue};

/// The time that a joining row adds, as a fraction of its own pass. A less probable row wastes more than it saves.
const JOINED_ROW_COST: f32 = 0.35;
/// A job cannot leave a background layer, so its session's next needed job may have to wait for this many rows.
const MAX_JOINED_CHUNK_ROWS: u32 = 200;

impl JobQueue {
    pub(super) fn add_blocked_jobs(&self, batch: &mut Batch, max_rows: u32) {
        // The other members of a group would have to wait for the chunk too.
        if self.group.is_some() {
            return;
        }
        let mut free_rows = max_rows.min(MAX_JOINED_CHUNK_ROWS).saturating_sub(self.count_rows(batch));
        for (slot, _) in self.list_front_jobs() {
            for job in self.slots[slot].iter().skip(batch.count_jobs(slot)) {
                let is_blocked = job.work.is_decode() && !self.is_probable_decode(job);
                let fits = job.work.next_layer == batch.layer && job.work.row_count <= free_rows;
                if !is_blocked || !fits || self.get_probability(job) <= JOINED_ROW_COST {
                    break;
                }
                free_rows -= job.work.row_count;
                batch.slots.push(slot);
            }
        }
    }
}
