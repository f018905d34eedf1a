//! A stage's jobs and the time that they have taken. Performs no I/O and reads no clock.

use super::{
    exchange::WorkKey,
    group_selection::{BLOCK_COUNT, GroupState},
    selection::{Batch, BatchLimits},
    speculative_time::{SpeculativeTimeTable, SpeculativeTimes},
    thread_share::ThreadShare,
    utilization::Utilization,
};
use crate::ring::frame::{Verdict, Work, WorkId, WorkKind};
use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

/// A step that takes this long is charged to the prompts in full, however short the recent ones were.
const MIN_PROMPT_CHARGE_LIMIT_SECONDS: f32 = 0.1;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum JobState {
    Ready,
    InBackground,
    /// It has passed a block on this member of a group, and waits for the others.
    Exchanging {
        start_time: Instant,
    },
}

pub struct Job {
    pub work: Work,
    /// Empty while the job runs in the background.
    pub activations: Vec<f32>,
    /// Those of its sampled rows that have yet to pass a head that is divided among this stage's group.
    pub head_rows: Range<usize>,
    pub(super) state: JobState,
    /// The block of `work.next_layer` that it enters next. Zero outside a group.
    pub(super) block_index: u32,
    /// Another member of the group has computed that block.
    pub(super) is_awaited: bool,
    /// See `JobQueue::update_holds`.
    pub(super) is_held: bool,
    received_at: Instant,
    /// Since when it is known to be needed. `None` for a speculative decode job, until a verdict accepts it.
    pub(super) needed_since: Option<Instant>,
    /// Of this stage alone.
    pub(super) compute_time: Duration,
    pub(super) head_time: Duration,
    pub(super) exchange_time: Duration,
    wake_time: Duration,
    /// Batches that ran other prompts' rows and not this job, since it became its slot's front job.
    pub(super) overtaking_batch_count: u32,
}

impl Job {
    pub fn new(work: Work, activations: Vec<f32>, received_at: Instant, wake_time: Duration) -> Self {
        let needed_since = (!work.is_decode() || !work.is_speculative()).then_some(received_at);
        Self {
            work,
            activations,
            head_rows: 0..0,
            state: JobState::Ready,
            block_index: 0,
            is_awaited: false,
            is_held: false,
            received_at,
            needed_since,
            compute_time: Duration::ZERO,
            head_time: Duration::ZERO,
            exchange_time: Duration::ZERO,
            wake_time,
            overtaking_batch_count: 0,
        }
    }

    pub fn get_key(&self) -> WorkKey {
        (self.work.slot, self.work.id)
    }

    pub fn is_exchanging(&self) -> bool {
        matches!(self.state, JobState::Exchanging { .. })
    }
}

/// Call `select_step`, run the step, record its time, and call `finish_layer` for each batch that has passed a layer.
///
/// A pass is what one batch runs: a layer, or in a group one block of it.
pub struct JobQueue {
    pub(super) layers: Range<u32>,
    pub(super) limits: BatchLimits,
    /// By slot, up to the highest that has had a job, since each step scans them. A job runs only with or after those before it, whose KV it reads.
    pub slots: Vec<VecDeque<Job>>,
    /// By slot, the latest.
    verdicts: Vec<Verdict>,
    /// Oldest first. Only the last advances.
    pub background_batches: Vec<Batch>,
    /// The time that prompt rows may still take from waiting decode rows.
    pub(super) prompt_credit_seconds: f32,
    /// A decaying maximum of the time that one step was charged.
    largest_prompt_seconds: f32,
    /// A moving average of the time of one pass for one decode row.
    pub(super) solo_pass_seconds: f32,
    /// `BatchPolicy::stage_seconds` of the latest decode job.
    pub(super) mean_stage_seconds: f32,
    /// One decode row's time in the latest block that did not end a layer.
    first_block_seconds: f32,
    pub(super) group: Option<GroupState>,
    pub(super) utilization: Utilization,
    /// By probable decode jobs alone.
    pub(super) decode_utilization: Utilization,
    thread_share: ThreadShare,
    speculative_times: SpeculativeTimeTable,
}

impl JobQueue {
    pub fn new(layers: Range<u32>, limits: BatchLimits, slot_count: u32, now: Instant) -> Self {
        Self {
            layers,
            limits,
            slots: Vec::new(),
            verdicts: vec![Verdict::default(); slot_count as usize],
            background_batches: Vec::new(),
            prompt_credit_seconds: 0.0,
            largest_prompt_seconds: 0.0,
            solo_pass_seconds: 0.0,
            mean_stage_seconds: 0.0,
            first_block_seconds: 0.0,
            group: None,
            utilization: Utilization::new(now),
            decode_utilization: Utilization::new(now),
            speculative_times: SpeculativeTimeTable::default(),
            thread_share: ThreadShare::new(limits.thread_count),
        }
    }

    pub fn clear_jobs(&mut self) {
        self.slots.iter_mut().for_each(VecDeque::clear);
        self.verdicts.fill(Verdict::default());
        self.background_batches.clear();
        self.speculative_times.unresolved.clear();
        self.update_holds();
    }

    /// The jobs of one slot must come in the order of their ids.
    pub fn push_job(&mut self, job: Job) {
        let (slot, branch, now) = (job.work.slot, job.work.id.branch, job.received_at);
        if let WorkKind::Decode { policy, .. } = job.work.kind {
            self.mean_stage_seconds = policy.stage_seconds;
        }
        self.slots.resize_with(self.slots.len().max(slot as usize + 1), VecDeque::new);
        self.slots[slot as usize].push_back(job);
        // A datagram can overtake the verdict that has ended the previous branch.
        self.apply_verdict(Verdict { slot, next_id: WorkId { branch, sequence: 0 }, surprisal: 0.0 }, now);
    }

    /// Call this between two steps. A dropped job that runs in the background stays until its `finish_layer`.
    pub fn apply_verdict(&mut self, verdict: Verdict, now: Instant) {
        let slot = verdict.slot as usize;
        let Some(latest) = self.verdicts.get_mut(slot) else { return };
        *latest = std::cmp::max_by_key(*latest, verdict, |verdict| verdict.next_id);
        self.speculative_times.apply_verdict(Verdict { slot: verdict.slot, ..*latest });
        let Some(jobs) = self.slots.get_mut(slot) else { return };
        jobs.retain_mut(|job| {
            job.needed_since = job.needed_since.or((job.work.id == latest.next_id).then_some(now));
            job.state == JobState::InBackground || job.work.id >= latest.next_id
        });
        self.update_holds();
    }

    pub fn has_jobs_of(&self, slot: u32) -> bool {
        self.slots.get(slot as usize).is_some_and(|jobs| !jobs.is_empty())
    }

    /// The works of `slot` before this one are complete or dropped.
    pub fn get_first_needed_id(&self, slot: u32) -> WorkId {
        self.verdicts.get(slot as usize).map_or_else(WorkId::default, |verdict| verdict.next_id)
    }

    fn count_blocks(&self) -> u32 {
        if self.group.is_some() { BLOCK_COUNT } else { 1 }
    }

    pub fn locate_passes(&self) -> Range<u32> {
        self.layers.start * self.count_blocks()..self.layers.end * self.count_blocks()
    }

    /// The first pass that `job` has not run.
    pub(super) fn get_pass_index(&self, job: &Job) -> u32 {
        job.work.next_layer * self.count_blocks() + job.block_index
    }

    pub(super) fn create_batch(&self, pass_index: u32, slots: Vec<usize>) -> Batch {
        Batch { layer: pass_index / self.count_blocks(), block_index: pass_index % self.count_blocks(), slots }
    }

    pub fn is_end_of_layer(&self, batch: &Batch) -> bool {
        batch.block_index + 1 == self.count_blocks()
    }

    /// Each slot of `batch` once, with the indexes of its jobs there. Those start at zero, unless earlier jobs of the
    /// slot are further ahead in a group.
    pub fn list_segments(&self, batch: &Batch) -> impl Iterator<Item = (usize, Range<usize>)> {
        let is_in_batch = |job: &Job| (job.work.next_layer, job.block_index) == (batch.layer, batch.block_index);
        batch.list_segments().map(move |(slot, job_count)| {
            let start = self.slots[slot].iter().position(is_in_batch).expect("the slot has a job of the batch");
            (slot, start..start + job_count)
        })
    }

    /// The slot of each job of `batch`, and its index there.
    pub fn locate_jobs(&self, batch: &Batch) -> Vec<(usize, usize)> {
        self.list_segments(batch).flat_map(|(slot, indexes)| indexes.map(move |index| (slot, index))).collect()
    }

    /// The probability that the first row of `job` is accepted, given the verdicts so far.
    pub(super) fn get_probability(&self, Job { work, .. }: &Job) -> f32 {
        let WorkKind::Decode { surprisal, .. } = work.kind else { return 1.0 };
        (self.verdicts[work.slot as usize].surprisal - surprisal).exp()
    }

    /// Those that verdicts have resolved since the previous call.
    pub fn take_speculative_times(&mut self) -> SpeculativeTimes {
        std::mem::take(&mut self.speculative_times.resolved)
    }

    /// The positions of each session's rows in `batch`.
    pub fn list_positions(&self, batch: &Batch) -> impl Iterator<Item = Range<u32>> {
        self.list_segments(batch).map(|(slot, Range { start, end })| {
            self.slots[slot][start].work.start_position..self.slots[slot][end - 1].work.get_end_position()
        })
    }

    pub fn count_rows(&self, batch: &Batch) -> u32 {
        self.list_positions(batch).map(|positions| positions.len() as u32).sum()
    }

    /// Without the jobs that wait for the other members of a group.
    pub fn has_runnable_jobs(&self) -> bool {
        !self.background_batches.is_empty()
            || self.list_front_jobs().next().is_some()
            || self.list_head_jobs().next().is_some()
    }

    /// The threads for the next foreground batch. The others continue the background batch.
    pub fn get_foreground_thread_count(&self) -> usize {
        if self.background_batches.is_empty() {
            self.limits.thread_count
        } else {
            self.thread_share.get_decode_thread_count()
        }
    }

    /// Measures the decode rows' own time on batches without prompt rows, and charges prompt rows for the rest.
    pub fn record_batch_time(&mut self, batch: &Batch, elapsed: Duration) {
        let background_share = 1.0 - self.get_foreground_thread_count() as f32 / self.limits.thread_count as f32;
        let (mut decode_policy, mut decode_row_count) = (None, 0);
        for (slot, index) in self.locate_jobs(batch) {
            let job = &mut self.slots[slot][index];
            job.compute_time += elapsed;
            if job.work.is_decode() && job.work.is_speculative() {
                let total = match job.needed_since {
                    Some(_) => &mut self.speculative_times.resolved.accepted,
                    None => self.speculative_times.unresolved.entry((job.work.slot, job.work.id)).or_default(),
                };
                *total += elapsed / batch.slots.len() as u32;
            }
            if let WorkKind::Decode { policy, .. } = job.work.kind {
                (decode_policy, decode_row_count) = (Some(policy), decode_row_count + job.work.row_count);
            }
        }
        let time_factor = decode_policy.map_or(0.0, |policy| policy.get_time_factor(decode_row_count));
        let decode_seconds = self.solo_pass_seconds * time_factor;
        if self.has_prompt_rows(batch) {
            // The credit of a mixture of experts is for its background batches alone.
            if !self.limits.runs_prompts_in_background {
                self.record_prompt_time(elapsed.as_secs_f32() - decode_seconds);
            }
        } else {
            let row_seconds = elapsed.as_secs_f32() / time_factor;
            self.solo_pass_seconds += 0.05 * (row_seconds - self.solo_pass_seconds);
            if !self.is_end_of_layer(batch) {
                self.first_block_seconds = row_seconds;
            } else if !self.background_batches.is_empty() {
                let layer_seconds = self.first_block_seconds + row_seconds;
                self.thread_share.record_layer_time(layer_seconds, self.utilization.is_saturated());
            }
        }
        if decode_policy.is_some() {
            self.earn_prompt_credit(decode_seconds, background_share);
        }
    }

    /// Records time in which no decode row could run.
    pub fn record_prompt_time(&mut self, seconds: f32) {
        if self.has_decode_work() {
            // A step that is far longer than the recent ones has spanned a freeze or a sleep, which no prompt has caused.
            let seconds = seconds.min(MIN_PROMPT_CHARGE_LIMIT_SECONDS.max(2.0 * self.largest_prompt_seconds));
            self.largest_prompt_seconds = seconds.max(0.99 * self.largest_prompt_seconds);
            self.prompt_credit_seconds -= seconds;
        } else if self.group.as_ref().is_some_and(|group| group.has_decode_jobs) {
            // The time of an exchange counts toward the prompts' share, but delays no decode row and so is no debt.
            self.prompt_credit_seconds -= seconds.min(self.prompt_credit_seconds.max(0.0));
        }
    }

    fn has_prompt_rows(&self, batch: &Batch) -> bool {
        self.list_segments(batch).any(|(slot, indexes)| !self.slots[slot][indexes.start].work.is_decode())
    }

    /// Advances the jobs of `batch`, which has ended at `now`, by one pass. Returns `take_finished_jobs`.
    pub fn finish_layer(&mut self, batch: &Batch, now: Instant) -> Vec<Job> {
        if self.has_prompt_rows(batch) {
            let other_slots = self.slots.iter_mut().enumerate().filter(|(slot, _)| !batch.slots.contains(slot));
            let other_jobs = other_slots.filter_map(|(_, jobs)| jobs.front_mut()).filter(|job| !job.is_exchanging());
            other_jobs.for_each(|job| job.overtaking_batch_count += 1);
        }
        let (block_count, is_end_of_layer) = (self.count_blocks(), self.is_end_of_layer(batch));
        let state = if self.group.is_some() { JobState::Exchanging { start_time: now } } else { JobState::Ready };
        for (slot, index) in self.locate_jobs(batch).into_iter().rev() {
            let job = &mut self.slots[slot][index];
            job.work.next_layer += u32::from(is_end_of_layer);
            (job.block_index, job.state, job.is_awaited) = ((job.block_index + 1) % block_count, state, false);
            if job.work.id < self.verdicts[slot].next_id {
                self.slots[slot].remove(index);
            }
        }
        self.take_finished_jobs(batch.slots.iter().copied())
    }

    /// Removes those first jobs of `slots` that have passed all layers of the stage.
    pub fn take_finished_jobs(&mut self, slots: impl IntoIterator<Item = usize>) -> Vec<Job> {
        let (mut jobs, end_layer) = (Vec::new(), self.layers.end);
        let is_finished =
            |job: &mut Job| job.work.next_layer == end_layer && job.head_rows.is_empty() && !job.is_exchanging();
        for slot in slots {
            jobs.extend(std::iter::from_fn(|| self.slots[slot].pop_front_if(is_finished)));
        }
        self.update_holds();
        jobs
    }

    /// The time of one decode row alone in all layers of the stage.
    pub(super) fn get_solo_time(&self) -> Duration {
        Duration::from_secs_f32(self.solo_pass_seconds * self.locate_passes().len() as f32)
    }

    /// Adds this stage's times to a job that leaves it at `now`, after `head_time` in the output head.
    pub fn record_timing(&mut self, job: &mut Job, head_time: Duration, now: Instant) {
        let head_time = head_time + job.head_time;
        let compute_time = job.compute_time + head_time;
        let solo_time = self.get_solo_time() + head_time;
        let queue_time = (now - job.received_at).saturating_sub(compute_time + job.exchange_time + job.wake_time);
        let timing = &mut job.work.timing;
        timing.compute_nanoseconds += compute_time.as_nanos() as u64;
        timing.exchange_nanoseconds += job.exchange_time.as_nanos() as u64;
        timing.wake_nanoseconds += job.wake_time.as_nanos() as u64;
        timing.queue_nanoseconds += queue_time.as_nanos() as u64;
        timing.solo_nanoseconds += solo_time.as_nanos() as u64;
        timing.slowest_solo_nanoseconds = timing.slowest_solo_nanoseconds.max(solo_time.as_nanos() as u64);
        if self.is_probable_decode(job) {
            let start_time = job.needed_since.unwrap_or(job.received_at).max(job.received_at + job.wake_time);
            self.decode_utilization.record_busy_interval(start_time..now, solo_time);
        }
        // A needed job has been queued ever since the previous one left. Other jobs take only idle time.
        let get_start_time = |job: &Job| Some(job.needed_since?.max(job.received_at + job.wake_time));
        if let Some(start_time) = get_start_time(job) {
            let busy_since = self.slots.iter().flatten().filter_map(get_start_time).fold(start_time, Instant::min);
            self.utilization.record_busy_interval(busy_since..now, solo_time);
        }
    }
}
