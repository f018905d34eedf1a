//! Which of a stage's jobs run next. Decode rows go first, and prompt rows get a share of the time beside them.
//! Speculative jobs follow, the most probable first. Unless they are probable, they run only while no other job waits.
//!
//! A prompt chunk of a dense model joins decode rows at its layer, and shares their reads of the weights. A chunk of a
//! mixture of experts shares almost none and takes as long as twenty decode rows, so it runs in the background,
//! unless a decode batch is large enough to read most experts.
//! See `journal/batching.md` and `journal/background-prefill.md`.

use super::queue::{Job, JobQueue, JobState};
use crate::{
    ring::frame::{BatchPolicy, WorkKind},
    scheduler::prompt_priority::PromptPriority,
};
use layerpool_types::{Chain, ModelProfile, TYPICAL_PROMPT_TIME_SHARE};
use std::{cmp::Reverse, ops::Range};

/// The time that a background chunk takes from waiting decode rows, as a multiple of those rows' own. More than the
/// minimum helps a long prompt only at the stage where its chunks queue, and a short one at every stage.
const MIN_PROMPT_TIME_SHARE: f32 = 0.1;
const SHORT_PROMPT_TIME_SHARE: f32 = 0.5;
const SHORT_PROMPT_ROWS: u32 = 256;
const BACKLOG_TIME_SHARE: f32 = 1.5;
/// A backlog is this many chunks of one prompt, or this many prompts.
const BACKLOG_CHUNK_COUNT: usize = 3;
const BACKLOG_PROMPT_COUNT: usize = 4;

/// Background chunks get no share while decode rows take less than the first fraction of the stage's time, since the rest
/// is theirs anyway, and their whole share from the second. See `journal/slow-stages.md`.
const SHARING_DECODE_LOADS: Range<f32> = 0.3..0.5;

/// A speculative job that cannot overtake a background chunk stays behind it on every stage, and so gains nothing. At 0.9, six chats
/// get about 5% fewer tokens, and their first tokens about 10% sooner: see `journal/drafts-at-full-size.md`.
const MIN_SHARING_PROBABILITY: f32 = 0.5;

/// A chunk delays the background batch that it joins, so its prompt may be at most this many times as long as the
/// batch's first. Prompts below `MIN_JOINED_ROWS` count as that long.
const MAX_JOINED_LENGTH_RATIO: u32 = 2;
const MIN_JOINED_ROWS: u32 = 32;

/// A stage is slow if a decode row takes this multiple of the mean stage's time.
const SLOW_STAGE_RATIO: f32 = 1.6;
/// All sessions queue at a slow, saturated stage, so it multiplies the batch limit by this.
const SLOW_STAGE_BATCH_FACTOR: u32 = 4;

/// A decode batch that selects each expert this often on average reads 87% of them.
const SHARING_ROWS_PER_EXPERT: u32 = 2;

/// The most rows of each kind in one batch. Draft rows after a work's first row count only toward the engine's limit.
#[derive(Clone, Copy)]
pub struct BatchLimits {
    pub prompt_rows: u32,
    pub decode_rows: u32,
    pub runs_prompts_in_background: bool,
    /// Chunks join a decode batch of this many jobs instead of running in the background.
    pub min_sharing_job_count: u32,
    pub thread_count: usize,
}

impl BatchLimits {
    pub fn from_profile(profile: &ModelProfile, chain: &Chain, thread_count: usize) -> Self {
        Self {
            prompt_rows: profile.get_max_prompt_rows(chain.slot_count),
            decode_rows: profile.get_max_decode_rows(chain.get_max_session_count()),
            runs_prompts_in_background: profile.expert_count > 0,
            min_sharing_job_count: SHARING_ROWS_PER_EXPERT * profile.expert_count / profile.active_expert_count.max(1),
            thread_count,
        }
    }
}

/// Jobs that all enter `layer` next. A slot occurs once for each of its consecutive jobs that the batch has.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub layer: u32,
    /// In a group, 0 for attention and 1 for the feed-forward network. Otherwise 0, for the whole layer.
    pub block_index: u32,
    pub slots: Vec<usize>,
}

impl Batch {
    pub fn count_jobs(&self, slot: usize) -> usize {
        self.slots.iter().filter(|&&other| other == slot).count()
    }

    /// Each slot once, with the number of its jobs.
    pub(super) fn list_segments(&self) -> impl Iterator<Item = (usize, usize)> {
        let first_occurrences = self.slots.iter().enumerate().filter(|(end, slot)| !self.slots[..*end].contains(slot));
        first_occurrences.map(|(_, &slot)| (slot, self.count_jobs(slot)))
    }
}

#[derive(Debug, PartialEq)]
pub enum Step {
    RunBatch(Batch),
    /// The batch has been appended to `background_batches`.
    StartBackground(Batch),
    ContinueBackground,
}

/// The most rows that the engine accepts now.
#[derive(Clone, Copy)]
pub struct RowCapacity {
    pub foreground_rows: u32,
    pub background_rows: u32,
}

impl JobQueue {
    /// The job of each slot that runs next, or the prompt that it runs in the background.
    pub(super) fn list_front_jobs(&self) -> impl Iterator<Item = (usize, &Job)> {
        let jobs = (0..self.slots.len()).filter_map(|slot| Some((slot, self.find_front_job(slot)?)));
        jobs.filter(|(_, job)| !job.work.is_decode() || job.state == JobState::Ready)
    }

    /// The slot's first job, unless that waits in a group. A later one may then run the passes that it has run.
    fn find_front_job(&self, slot: usize) -> Option<&Job> {
        let mut end_pass_index = self.locate_passes().end;
        self.slots[slot].iter().find(|job| {
            let pass_index = self.get_pass_index(job);
            let is_unblocked = pass_index < end_pass_index;
            end_pass_index = end_pass_index.min(pass_index);
            job.state == JobState::InBackground || (job.state == JobState::Ready && is_unblocked && !job.is_held)
        })
    }

    /// Whether `job` is a decode job that shares the time with prompts. Other speculative jobs wait for them.
    pub(super) fn is_probable_decode(&self, job: &Job) -> bool {
        let is_probable =
            self.limits.runs_prompts_in_background && self.get_probability(job) >= MIN_SHARING_PROBABILITY;
        job.work.is_decode() && (job.needed_since.is_some() || is_probable)
    }

    /// Without improbable speculative jobs.
    pub fn has_decode_work(&self) -> bool {
        self.list_front_jobs().any(|(_, job)| self.is_probable_decode(job))
    }

    /// The probability of the most probable job. A needed job has infinity, so that it precedes every draft.
    pub fn compute_max_priority(&self) -> f32 {
        let get_priority = |job: &Job| job.needed_since.map_or_else(|| self.get_probability(job), |_| f32::INFINITY);
        let exchanging_jobs = self.slots.iter().filter_map(|jobs| jobs.front()).filter(|job| job.is_exchanging());
        self.list_front_jobs().map(|(_, job)| job).chain(exchanging_jobs).map(get_priority).fold(0.0, f32::max)
    }

    pub fn select_step(&mut self, capacity: RowCapacity) -> Option<Step> {
        if self.list_front_jobs().all(|(_, job)| job.needed_since.is_none()) {
            return self.gather_batch(capacity.foreground_rows, |_| true).map(Step::RunBatch);
        }
        let admits_prompts = self.prompt_credit_seconds > 0.0 || !self.has_decode_work();
        if !self.limits.runs_prompts_in_background {
            let is_eligible = |job: &Job| self.is_probable_decode(job) || admits_prompts && !job.work.is_decode();
            return self.gather_batch(capacity.foreground_rows, is_eligible).map(Step::RunBatch);
        }
        let joinable_rows = self.count_joinable_rows(capacity.foreground_rows);
        if let Some(mut batch) = self.gather_background_batch(joinable_rows + 1, capacity.background_rows) {
            self.add_queued_chunks(&mut batch, capacity.background_rows);
            for (slot, index) in self.locate_jobs(&batch) {
                self.slots[slot][index].state = JobState::InBackground;
            }
            self.background_batches.push(batch.clone());
            return Some(Step::StartBackground(batch));
        }
        if admits_prompts && !self.background_batches.is_empty() {
            return Some(Step::ContinueBackground);
        }
        let can_join =
            |job: &Job| !job.work.is_decode() && job.state == JobState::Ready && job.work.row_count <= joinable_rows;
        let is_eligible = |job: &Job| self.is_probable_decode(job) || can_join(job);
        self.gather_batch(capacity.foreground_rows, is_eligible).map(Step::RunBatch)
    }

    /// A running batch is suspended only for prompts that precede all of its own.
    fn gather_background_batch(&self, min_chunk_rows: u32, max_rows: u32) -> Option<Batch> {
        let running_segments = self.background_batches.iter().flat_map(|batch| self.list_segments(batch));
        let running_jobs = running_segments.map(|(slot, indexes)| &self.slots[slot][indexes.start]);
        let running_priority = running_jobs.filter(|job| !job.work.is_decode()).map(|job| self.get_priority(job)).min();
        let is_eligible = |job: &Job| {
            !job.work.is_decode()
                && (min_chunk_rows..=max_rows).contains(&job.work.row_count)
                && running_priority.is_none_or(|priority| self.get_priority(job) < priority)
        };
        let jobs = self.list_front_jobs().map(|(_, job)| job).filter(|job| is_eligible(job));
        let first_job = jobs.min_by_key(|job| (self.get_priority(job), job.needed_since))?;
        let max_length = count_unfinished_rows(first_job).max(MIN_JOINED_ROWS).saturating_mul(MAX_JOINED_LENGTH_RATIO);
        self.gather_batch(max_rows, |job| is_eligible(job) && count_unfinished_rows(job) <= max_length)
    }

    /// That of the slot's first job, and the index of `job` in the slot.
    fn get_priority(&self, job: &Job) -> (PromptPriority, usize) {
        let jobs = &self.slots[job.work.slot as usize];
        let pass_count = self.locate_passes().len() as u32;
        let priority = PromptPriority::new(count_unfinished_rows(&jobs[0]), jobs[0].overtaking_batch_count, pass_count);
        (priority, jobs.iter().take_while(|other| !std::ptr::eq(*other, job)).count())
    }

    /// The oldest eligible decode job chooses the pass, or else the first prompt by `PromptPriority`. Whatever else
    /// waits at that pass joins it.
    fn gather_batch(&self, max_rows: u32, is_eligible: impl Fn(&Job) -> bool) -> Option<Batch> {
        let mut candidates: Vec<(usize, &Job)> = self.list_front_jobs().filter(|(_, job)| is_eligible(job)).collect();
        candidates.sort_by_key(|(_, job)| {
            // The bits of non-negative floats order like the floats.
            let probability = job.needed_since.is_none().then(|| self.get_probability(job).to_bits());
            let priority = (!job.work.is_decode()).then(|| self.get_priority(job));
            (priority, probability.map(Reverse), job.needed_since.map(|time| (time, job.work.start_position)))
        });
        let leader = candidates.first()?.1;
        let mut pass_index = self.get_pass_index(leader);
        let (mut free_rows, mut free_total_rows) = (self.limits, max_rows);
        if let WorkKind::Decode { policy, .. } = leader.work.kind {
            free_rows.decode_rows = self.get_row_limit(policy).clamp(1, free_rows.decode_rows);
            let jobs = candidates.iter().map(|(_, job)| job).filter(|job| job.work.is_decode());
            let other_passes = jobs.take(free_rows.decode_rows as usize).map(|job| self.get_pass_index(job));
            pass_index = select_decode_pass(pass_index..self.locate_passes().end, other_passes, policy);
        }
        candidates.retain(|(_, job @ Job { work, .. })| {
            let free_rows = if work.is_decode() { &mut free_rows.decode_rows } else { &mut free_rows.prompt_rows };
            let certain_row_count = (work.row_count - work.draft_tokens.len() as u32).max(1);
            let fits = certain_row_count <= *free_rows && work.row_count <= free_total_rows;
            let is_selected = fits && self.get_pass_index(job) == pass_index;
            if is_selected {
                *free_rows -= certain_row_count;
                free_total_rows -= work.row_count;
            }
            is_selected
        });
        Some(self.create_batch(pass_index, candidates.iter().map(|&(slot, _)| slot).collect()))
    }

    /// A bottleneck's time is worth more than the latency of its rows. The next stage separates them again.
    pub(super) fn get_row_limit(&self, policy: BatchPolicy) -> u32 {
        if !self.utilization.is_saturated() {
            return policy.row_limit;
        }
        let factor = if self.is_slow_stage() && self.group.is_none() { SLOW_STAGE_BATCH_FACTOR } else { 1 };
        policy.row_limit.saturating_add(1).saturating_mul(factor)
    }

    pub(super) fn is_slow_stage(&self) -> bool {
        self.mean_stage_seconds > 0.0 && self.get_solo_time().as_secs_f32() > SLOW_STAGE_RATIO * self.mean_stage_seconds
    }

    /// Those with a chunk that runs or can run.
    pub(super) fn count_prompts(&self) -> usize {
        self.list_front_jobs().filter(|(_, job)| !job.work.is_decode()).count()
    }

    /// Smaller shares would raise the rate of tokens and delay first tokens: see `journal/prompt-time-share.md`.
    fn get_prompt_time_share(&self) -> f32 {
        let is_short_prompt = |job: &Job| !job.work.is_decode() && count_unfinished_rows(job) <= SHORT_PROMPT_ROWS;
        if !self.limits.runs_prompts_in_background {
            return TYPICAL_PROMPT_TIME_SHARE;
        }
        let is_chunk = |job: &Job| !job.work.is_decode();
        let has_backlog = self.slots.iter().any(|jobs| jobs.get(BACKLOG_CHUNK_COUNT - 1).is_some_and(is_chunk))
            || self.count_prompts() >= BACKLOG_PROMPT_COUNT;
        let share = if has_backlog {
            BACKLOG_TIME_SHARE
        } else if self.list_front_jobs().any(|(_, job)| is_short_prompt(job)) {
            SHORT_PROMPT_TIME_SHARE
        } else {
            MIN_PROMPT_TIME_SHARE
        };
        let Range { start, end } = SHARING_DECODE_LOADS;
        share * ((self.decode_utilization.get_busy_fraction() - start) / (end - start)).clamp(0.0, 1.0)
    }

    pub(super) fn earn_prompt_credit(&mut self, decode_seconds: f32, background_share: f32) {
        // A chunk that joins decode rows can run only while they pass its layer, so its credit must accumulate.
        let accumulated_pass_count =
            if self.limits.runs_prompts_in_background { 1.0 } else { self.locate_passes().len() as f32 / 2.0 };
        // Shares count thread time, of which the background has already had `background_share`.
        let due_share = self.get_prompt_time_share() * (1.0 - background_share);
        let earned_seconds = (due_share - background_share).max(0.0) * decode_seconds;
        let credit_limit = earned_seconds * accumulated_pass_count;
        self.prompt_credit_seconds = (self.prompt_credit_seconds + earned_seconds).min(credit_limit);
    }
}

/// The rows of a chunk and of the rest of its prompt.
fn count_unfinished_rows(job: &Job) -> u32 {
    job.work.count_remaining_rows().saturating_add(job.work.row_count)
}

/// The oldest decode job, which has `remaining_passes`, waits for jobs at `other_passes` to catch up where that lowers
/// the sum of their completion times. The rows of one batch arrive one by one, and would otherwise never meet again.
pub(super) fn select_decode_pass(
    remaining_passes: Range<u32>,
    other_passes: impl Iterator<Item = u32>,
    policy: BatchPolicy,
) -> u32 {
    let max_distance = remaining_passes.len() as f32 * (1.0 - 2.0 * policy.marginal_cost);
    let first_pass_index = remaining_passes.start.saturating_sub(max_distance as u32);
    other_passes.filter(|&pass_index| pass_index >= first_pass_index).fold(remaining_passes.start, u32::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decode_job_waits_only_for_near_jobs_that_batch_cheaply() {
        let select_pass = |remaining_passes, marginal_cost| {
            select_decode_pass(
                remaining_passes,
                [10, 14].into_iter(),
                BatchPolicy { row_limit: 3, marginal_cost, stage_seconds: 0.0 },
            )
        };
        assert_eq!(select_pass(15..30, 0.1), 10);
        assert_eq!(select_pass(20..30, 0.1), 14);
        assert_eq!(select_pass(25..30, 0.1), 25);
        assert_eq!(select_pass(15..30, 0.6), 15);
    }
}
