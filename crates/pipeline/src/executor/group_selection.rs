//! What a `JobQueue` does differently in a member of a group, whose jobs wait for an exchange after each block.
//!
//! A member that used every exchange for another session's block would make the sessions share the group's time, so that
//! all leave it late. All members instead prefer the decode jobs that are furthest ahead, and hold the others back unless
//! exchanges are long or drafts wait. Background prompts fill the gaps, since they can be interrupted.
//!
//! A member holds a job only while it waits for an exchange, and then never one that another member has computed. Members
//! that disagree therefore follow each other, and cannot deadlock. See `journal/group-execution.md`.

use super::{
    exchange::WorkKey,
    queue::{Job, JobQueue, JobState},
    selection::select_decode_pass,
};
use crate::ring::frame::WorkKind;
use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

/// Attention and the feed-forward network.
pub const BLOCK_COUNT: u32 = 2;

/// Each exchange moves the estimate of their median time by this factor, so that no single delay matters.
const MEDIAN_STEP_FACTOR: f32 = 1.05;
const MIN_EXCHANGE_SECONDS: f32 = 1e-5;

/// Interleaving must gain this multiple of its cost, since it also lengthens the exchanges that are measured.
const INTERLEAVING_MARGIN: f32 = 2.0;

pub(super) struct GroupState {
    /// From the end of this member's block to the arrival of the last contribution, for decode jobs.
    exchange_seconds: f32,
    /// A probable decode job is in the group, even if it cannot run now.
    pub has_decode_jobs: bool,
}

impl JobQueue {
    /// For a member of a group. A batch then runs one block, and `finish_layer` leaves its jobs waiting for `finish_exchange`.
    pub fn with_group(mut self) -> Self {
        self.group = Some(GroupState { exchange_seconds: MIN_EXCHANGE_SECONDS, has_decode_jobs: false });
        self
    }

    /// `None` if the work has not arrived, has left or was dropped.
    pub fn find_job(&mut self, (slot, id): WorkKey) -> Option<&mut Job> {
        self.slots.get_mut(slot as usize)?.iter_mut().find(|job| job.work.id == id)
    }

    pub fn has_exchanges(&self) -> bool {
        self.slots.iter().flatten().any(Job::is_exchanging)
    }

    pub fn is_decode_exchanging(&self) -> bool {
        self.slots.iter().flatten().any(|job| job.is_exchanging() && job.work.is_decode())
    }

    /// Another member has computed the next block of the job. Repeat this after `push_job` if it came before.
    pub fn record_contribution(&mut self, key: WorkKey) {
        if let Some(job) = self.find_job(key) {
            job.is_awaited = true;
            self.update_holds();
        }
    }

    /// The last contribution to the job's block has arrived at `arrival_time`. Call `take_finished_jobs` afterwards.
    pub fn finish_exchange(&mut self, key: WorkKey, arrival_time: Instant) {
        let end_layer = self.layers.end;
        let Some(job) = self.find_job(key) else { return };
        let JobState::Exchanging { start_time } = std::mem::replace(&mut job.state, JobState::Ready) else { return };
        let duration = arrival_time.saturating_duration_since(start_time);
        job.exchange_time += duration;
        // After the last block, usually only the last member waits.
        let is_sample = job.work.is_decode() && job.work.next_layer < end_layer;
        if let Some(GroupState { exchange_seconds, .. }) = self.group.as_mut().filter(|_| is_sample) {
            let is_longer = duration > Duration::from_secs_f32(*exchange_seconds);
            *exchange_seconds *= if is_longer { MEDIAN_STEP_FACTOR } else { MEDIAN_STEP_FACTOR.recip() };
            *exchange_seconds = exchange_seconds.max(MIN_EXCHANGE_SECONDS);
        }
        self.update_holds();
    }

    /// The time until `arrival_time` of an exchange that every member awaits, if its decode job is the only job. Beside
    /// others, an exchange also lasts for the blocks that the members run meanwhile.
    pub fn measure_lone_exchange(&self, arrival_time: Instant) -> Option<Duration> {
        let mut jobs = self.slots.iter().flatten();
        let job = jobs.next().filter(|job| job.work.is_decode() && job.work.next_layer < self.layers.end)?;
        let JobState::Exchanging { start_time } = job.state else { return None };
        jobs.next().is_none().then(|| arrival_time.saturating_duration_since(start_time))
    }

    /// The jobs that wait for this member's part of a divided head, which precedes any step of `select_step`.
    pub fn list_head_jobs(&self) -> impl Iterator<Item = &Job> {
        let is_due = |job: &&Job| job.work.next_layer == self.layers.end && job.state == JobState::Ready;
        self.slots.iter().filter_map(|jobs| jobs.front()).filter(move |job| is_due(job) && !job.head_rows.is_empty())
    }

    /// This member has computed the first `row_count` of the job's `head_rows`. The job then waits for `finish_exchange`.
    pub fn finish_head_rows(&mut self, key: WorkKey, row_count: usize, elapsed: Duration, now: Instant) {
        let job = self.find_job(key).expect("the job is one of `list_head_jobs`");
        job.head_rows.start += row_count;
        job.head_time += elapsed;
        (job.state, job.is_awaited) = (JobState::Exchanging { start_time: now }, false);
        self.update_holds();
    }

    /// Call this after each change of the jobs.
    pub(super) fn update_holds(&mut self) {
        let Some(group) = &self.group else { return };
        let front_jobs = self.slots.iter().filter_map(|jobs| jobs.front());
        let mut decode_jobs = Vec::from_iter(front_jobs.filter(|job| self.is_probable_decode(job)));
        decode_jobs.retain(|job| job.is_exchanging() || job.work.next_layer < self.layers.end);
        decode_jobs.sort_by_key(|job| (job.needed_since.is_none(), Reverse(self.get_pass_index(job)), job.work.id));
        let has_decode_jobs = !decode_jobs.is_empty();
        let preference = self.select_decode_jobs(&decode_jobs, group.exchange_seconds);
        let admits_prompts = self.limits.runs_prompts_in_background || self.prompt_credit_seconds > 0.0;
        for job in self.slots.iter_mut().flatten() {
            let key = job.get_key();
            job.is_held = match &preference {
                _ if admits_prompts && !job.work.is_decode() => false,
                Preference::Batch(keys) => !keys.contains(&key),
                Preference::Wait => !job.is_awaited,
                Preference::AnyJob(waiting_keys) => !job.is_awaited && waiting_keys.contains(&key),
            };
        }
        self.group.iter_mut().for_each(|group| group.has_decode_jobs = has_decode_jobs);
    }

    /// Divides `jobs` into batches in their order, and returns the first whose jobs can all run.
    fn select_decode_jobs(&self, mut jobs: &[&Job], exchange_seconds: f32) -> Preference {
        let mut waiting_keys = Vec::new();
        while let Some(first_job) = jobs.first()
            && let WorkKind::Decode { policy, .. } = first_job.work.kind
        {
            let row_limit = self.get_row_limit(policy).clamp(1, self.limits.decode_rows) as usize;
            let candidates = &jobs[..row_limit.min(jobs.len())];
            let remaining_passes = self.get_pass_index(first_job)..self.locate_passes().end;
            let pass_indexes = candidates.iter().map(|job| self.get_pass_index(job));
            let pass_index = select_decode_pass(remaining_passes, pass_indexes, policy);
            let batch = candidates.iter().filter(|job| self.get_pass_index(job) == pass_index);
            if !batch.clone().any(|job| job.is_exchanging()) {
                return Preference::Batch(batch.map(|job| job.get_key()).collect());
            }
            let end = candidates.iter().rposition(|job| self.get_pass_index(job) == pass_index).unwrap_or(0) + 1;
            waiting_keys.extend(jobs[..end].iter().map(|job| job.get_key()));
            jobs = &jobs[end..];
            // Another block delays this batch by its excess over the exchange, and saves each later batch an exchange.
            let later_batch_count = jobs.len().div_ceil(row_limit).max(1);
            let block_seconds =
                self.solo_pass_seconds * policy.get_time_factor(row_limit.min(jobs.len()).max(1) as u32);
            let is_exchange_short =
                exchange_seconds * (1 + later_batch_count) as f32 <= INTERLEAVING_MARGIN * block_seconds;
            if is_exchange_short && !self.has_waiting_drafts(&waiting_keys) {
                return Preference::Wait;
            }
        }
        Preference::AnyJob(waiting_keys)
    }

    /// Queued drafts make the members' time worth more than the latency of one row. See `journal/drafts-at-full-size.md`.
    fn has_waiting_drafts(&self, excluded_keys: &[WorkKey]) -> bool {
        let mut drafts = self.slots.iter().flatten().filter(|job| job.work.is_decode() && job.work.is_speculative());
        drafts.any(|job| !job.is_exchanging() && !excluded_keys.contains(&job.get_key()))
    }
}

enum Preference {
    Batch(Vec<WorkKey>),
    /// An exchange ends sooner than another block would.
    Wait,
    /// Any but these, which wait for the rest of their batch.
    AnyJob(Vec<WorkKey>),
}
