//! Speculative jobs that join the pass of other jobs, and so share its reads of the weights.
//!
//! Each row delays the rows that it joins, so this pays only where it would otherwise wait or keep others waiting.
//! See `journal/shared-passes.md`.

use super::{Batch, Job, JobQueue};

/// The time that a joining row adds, as a fraction of its own pass. A less probable row wastes more than it saves.
const JOINED_ROW_COST: f32 = 0.35;
/// Further jobs of one session wait for its earlier ones more than for this stage's other sessions.
const MAX_WAITING_JOBS_PER_SLOT: usize = 5;
/// A job cannot leave a background layer, so its session's next needed job may have to wait for this many rows.
const MAX_JOINED_CHUNK_ROWS: u32 = 200;

impl JobQueue {
    /// Adds the later jobs of the decode sessions in `batch`, while the waiting jobs gain more than those sessions lose.
    pub(super) fn add_following_jobs(&self, batch: &mut Batch, max_rows: u32) {
        let jobs = self.slots.iter().flat_map(|jobs| jobs.iter().take(MAX_WAITING_JOBS_PER_SLOT));
        let delayed_count: f32 = batch.slots.iter().map(|&slot| self.get_probability(&self.slots[slot][0])).sum();
        let mut waiting_count = jobs.map(|job| self.get_probability(job)).sum::<f32>() - delayed_count;
        for slot in batch.slots.clone() {
            while let Some(probability) = self.find_next_job(batch, slot, max_rows).map(|job| self.get_probability(job))
                && waiting_count * (probability - JOINED_ROW_COST) > delayed_count
            {
                batch.slots.push(slot);
                waiting_count -= probability;
            }
        }
    }

    /// Adds the speculative jobs that would otherwise wait for the background chunks of `batch`.
    pub(super) fn add_blocked_jobs(&self, batch: &mut Batch, max_rows: u32) {
        let max_rows = max_rows.min(MAX_JOINED_CHUNK_ROWS);
        for (slot, _) in self.list_front_jobs() {
            while self.find_next_job(batch, slot, max_rows).is_some_and(|job| !self.is_probable_decode(job)) {
                batch.slots.push(slot);
            }
        }
    }

    /// The first job of `slot` outside `batch`, if it is a decode job that can join it and repays that.
    fn find_next_job(&self, batch: &Batch, slot: usize, max_rows: u32) -> Option<&Job> {
        self.slots[slot].get(batch.count_jobs(slot)).filter(|&job @ Job { work, .. }| {
            work.is_decode()
                && work.next_layer == batch.layer
                && self.get_probability(job) > JOINED_ROW_COST
                && self.count_rows(batch) + work.row_count <= max_rows
        })
    }
}
