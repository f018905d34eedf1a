//! On a slow or contended stage, the queued chunks of a prompt share one pass, and so their reads of the experts. Chunks
//! also join large decode batches. See `journal/slow-stages.md` and `journal/overload.md`.

use super::{Batch, Job, JobQueue};
use crate::ring::frame::WorkKind;

/// With this many prompts, the time of any stage limits them all.
const MIN_COMPETING_PROMPT_COUNT: usize = 3;
/// With a larger part of the longest chunk's rows, a pass is bound by arithmetic, and only blocks shorter prompts.
const MAX_MERGED_FRACTION: f32 = 0.25;

impl JobQueue {
    /// The prompt rows that fit beside the next decode batch in `max_rows`. Zero unless that batch reads most experts.
    pub(super) fn count_joinable_rows(&self, max_rows: u32) -> u32 {
        let (mut job_count, mut row_limit, mut total_rows, mut max_job_rows) = (0, 0, 0, 0);
        for (_, Job { work, .. }) in self.list_front_jobs().filter(|(_, job)| self.is_probable_decode(job)) {
            let WorkKind::Decode { policy, .. } = work.kind else { continue };
            (job_count, row_limit) = (job_count + 1, self.get_row_limit(policy).max(row_limit));
            (total_rows, max_job_rows) = (total_rows + work.row_count, work.row_count.max(max_job_rows));
        }
        let job_count = row_limit.min(self.limits.decode_rows).min(job_count);
        // In a group, all members would have to wait for the chunk.
        let is_sharing = job_count >= self.limits.min_sharing_job_count.max(1) && self.group.is_none();
        if is_sharing { max_rows.saturating_sub(total_rows.min(job_count * max_job_rows)) } else { 0 }
    }

    /// A stage that keeps up would only delay the first chunk, which the next stage could already compute.
    pub(super) fn add_queued_chunks(&self, batch: &mut Batch, max_rows: u32) {
        if !(self.is_slow_stage() || self.count_prompts() >= MIN_COMPETING_PROMPT_COUNT) || self.group.is_some() {
            return;
        }
        let max_rows = max_rows.min((MAX_MERGED_FRACTION * self.limits.prompt_rows as f32) as u32);
        let mut free_rows = max_rows.saturating_sub(self.count_rows(batch));
        for slot in batch.slots.clone() {
            for Job { work, .. } in self.slots[slot].iter().skip(1) {
                if work.is_decode() || work.next_layer != batch.layer || work.row_count > free_rows {
                    break;
                }
                free_rows -= work.row_count;
                batch.slots.push(slot);
            }
        }
    }
}
