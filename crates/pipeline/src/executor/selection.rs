//! Which of a stage's jobs run next. Decode rows go first, and prompt rows get a share of the time beside them.
//!
//! A prompt chunk of a dense model joins decode rows at its layer, and shares their reads of the weights. A chunk of a
//! mixture of experts shares almost none and takes as long as twenty decode rows, so it runs by itself in short steps.
//! See `journal/batching.md`.

use super::{Executor, Job};
use crate::{
    frame::{BatchPolicy, WorkKind},
    prompt_priority::PromptPriority,
};
use layerpool_types::MAX_PROMPT_TIME_SHARE;
use std::ops::Range;

/// Decode rows that are not batched leave idle time, in which steps run for free. The share of steps therefore grows
/// with the batch limit, by this much for each row.
const STEP_TIME_SHARE: f32 = 0.3;

/// The most rows of each kind in one batch. Draft rows count only toward the engine's limit.
#[derive(Clone, Copy)]
pub struct BatchLimits {
    pub prompt_rows: u32,
    pub decode_rows: u32,
    pub runs_prompts_in_steps: bool,
}

/// The front jobs of `slots`, which all enter `layer` next.
pub(super) struct Batch {
    pub layer: u32,
    pub slots: Vec<usize>,
}

impl Executor {
    fn list_front_jobs(&self) -> impl Iterator<Item = (usize, &Job)> {
        self.slots.iter().enumerate().filter_map(|(index, slot)| Some((index, slot.jobs.front()?)))
    }

    pub(super) fn has_decode_work(&self) -> bool {
        self.list_front_jobs().any(|(_, job)| job.work.is_decode())
    }

    pub(super) fn select_batch(&mut self) -> Option<Batch> {
        let admits_prompts = self.prompt_credit_seconds > 0.0 || !self.has_decode_work();
        if !self.batch_limits.runs_prompts_in_steps {
            return self.gather_batch(|job| admits_prompts || job.work.is_decode());
        }
        let prompts = admits_prompts
            .then(|| self.suspended_batch.take().or_else(|| self.gather_batch(|job| !job.work.is_decode())));
        prompts.flatten().or_else(|| self.gather_batch(|job| job.work.is_decode()))
    }

    /// The oldest eligible decode job chooses the layer, or else the first prompt by `PromptPriority`. Whatever else
    /// waits at that layer joins it.
    fn gather_batch(&self, is_eligible: impl Fn(&Job) -> bool) -> Option<Batch> {
        let mut candidates: Vec<(usize, &Job)> = self.list_front_jobs().filter(|(_, job)| is_eligible(job)).collect();
        candidates.sort_by_key(|(_, Job { work, overtaking_batch_count, received_at, .. })| {
            let priority =
                PromptPriority::new(work.count_remaining_rows(), *overtaking_batch_count, self.layers.len() as u32);
            ((!work.is_decode()).then_some(priority), *received_at)
        });
        let leader = &candidates.first()?.1.work;
        let mut layer = leader.next_layer;
        let (mut free_rows, mut free_total_rows) =
            (self.batch_limits, self.resources.model.get_max_batch_rows() as u32);
        if let WorkKind::Decode { policy, .. } = leader.kind {
            free_rows.decode_rows = policy.row_limit.clamp(1, free_rows.decode_rows);
            let works = candidates.iter().map(|(_, job)| &job.work).filter(|work| work.is_decode());
            let other_layers = works.take(free_rows.decode_rows as usize).map(|work| work.next_layer);
            layer = select_decode_layer(layer..self.layers.end, other_layers, policy);
        }
        candidates.retain(|(_, Job { work, .. })| {
            let free_rows = if work.is_decode() { &mut free_rows.decode_rows } else { &mut free_rows.prompt_rows };
            let certain_row_count = work.row_count - work.draft_tokens.len() as u32;
            let fits = certain_row_count <= *free_rows && work.row_count <= free_total_rows;
            let is_selected = fits && work.next_layer == layer;
            if is_selected {
                *free_rows -= certain_row_count;
                free_total_rows -= work.row_count;
            }
            is_selected
        });
        Some(Batch { layer, slots: candidates.iter().map(|&(index, _)| index).collect() })
    }

    pub(super) fn earn_prompt_credit(&mut self, decode_seconds: f32, policy: BatchPolicy) {
        let (share, accumulated_layer_count) = if self.batch_limits.runs_prompts_in_steps {
            (MAX_PROMPT_TIME_SHARE.min(STEP_TIME_SHARE * policy.row_limit as f32), 1.0)
        } else {
            // A chunk that joins decode rows can run only while they pass its layer, so its credit must accumulate.
            (MAX_PROMPT_TIME_SHARE, self.layers.len() as f32 / 2.0)
        };
        let earned_seconds = share * decode_seconds;
        let credit_limit = earned_seconds * accumulated_layer_count;
        self.prompt_credit_seconds = (self.prompt_credit_seconds + earned_seconds).min(credit_limit);
    }
}

/// The oldest decode job, which has `remaining_layers`, waits for jobs at `other_layers` to catch up where that lowers
/// the sum of their completion times. The rows of one batch arrive one by one, and would otherwise never meet again.
fn select_decode_layer(
    remaining_layers: Range<u32>,
    other_layers: impl Iterator<Item = u32>,
    policy: BatchPolicy,
) -> u32 {
    let max_distance = remaining_layers.len() as f32 * (1.0 - 2.0 * policy.marginal_cost);
    let first_layer = remaining_layers.start.saturating_sub(max_distance as u32);
    other_layers.filter(|&layer| layer >= first_layer).fold(remaining_layers.start, u32::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decode_job_waits_only_for_near_jobs_that_batch_cheaply() {
        let select_layer = |remaining_layers, marginal_cost| {
            select_decode_layer(remaining_layers, [10, 14].into_iter(), BatchPolicy { row_limit: 3, marginal_cost })
        };
        assert_eq!(select_layer(15..30, 0.1), 10);
        assert_eq!(select_layer(20..30, 0.1), 14);
        assert_eq!(select_layer(25..30, 0.1), 25);
        assert_eq!(select_layer(15..30, 0.6), 15);
    }
}
