//! A stage's executor: the product's `JobQueue`, on threads whose passes take a calculated time.

use crate::cost::{MachineCosts, PassCost};
use crate::drafter::SimulatedDrafter;
use crate::exchange::{GroupMember, Payload};
use layerpool_pipeline::scheduling::{
    Batch, BatchLimits, DraftCommand, DraftRun, DraftStep, Job, JobQueue, RequestId, RowCapacity, Step, Verdict, Work,
    WorkKey,
};
use layerpool_types::{Chain, ModelProfile, ShardKey, Stage};
use rand::{Rng, rngs::SmallRng};
use std::time::{Duration, Instant};

/// A background pass yields a thread only between tasks, which take at most this long.
const MAX_TASK_SECONDS: f64 = 1e-3;
const MIN_TASKS_PER_THREAD: f64 = 30.0;

const MAX_WAKE_TIME: Duration = Duration::from_millis(2);

/// The time of each pass and of each hop varies uniformly by this fraction, for a standard deviation of 10%.
const NOISE_AMPLITUDE: f64 = 0.17;

pub fn draw_noise_factor(random: &mut SmallRng) -> f64 {
    1.0 + random.random_range(-NOISE_AMPLITUDE..NOISE_AMPLITUDE)
}

pub enum Frame {
    Work(Box<Work>),
    Verdict(Verdict),
    Flush(u32),
    Payload(Payload),
    DraftCommand(RequestId, DraftCommand),
    Drafts(RequestId, DraftRun),
}

struct Pass {
    cost: PassCost,
    /// About 1 at the start.
    remaining_fraction: f64,
    fraction_per_second: f64,
}

/// What the first compute thread does.
enum Activity {
    Idle,
    /// Leaves its idle wait at this time. Frames that arrive until then can form one batch.
    Waking(Instant),
    Layer(Batch, Pass),
    Head(Vec<Job>, Pass),
    /// A member's part of a divided head, for these jobs and row counts.
    HeadSlice(Vec<(WorkKey, usize)>, Pass),
    Draft(DraftStep, Pass),
    /// Runs background tasks until the pass ends, or until `poll_time`.
    Background {
        poll_time: Option<Instant>,
    },
}

/// Where the time of a machine's first compute thread went, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct BusyTimes {
    /// With the chunks of a dense model.
    pub foreground: f64,
    /// The parts of `foreground` in speculative works.
    pub accepted: f64,
    pub dropped: f64,
    pub background: f64,
    pub head: f64,
    pub drafter: f64,
}

impl BusyTimes {
    pub fn compute_total(&self) -> f64 {
        self.foreground + self.background + self.head + self.drafter
    }
}

pub struct SimulatedStage<'a> {
    profile: &'a ModelProfile,
    pub machine: MachineCosts,
    stage: &'a Stage,
    has_divided_head: bool,
    queue: JobQueue,
    pub member: Option<GroupMember>,
    activity: Activity,
    activity_start: Instant,
    /// One for each of `queue.background_batches`, with the rows of its workspace.
    background_passes: Vec<(Pass, u32)>,
    /// The foreground workspace, and then the free background ones.
    workspace_rows: Vec<u32>,
    /// Received during the current activity, each with its arrival time and the wake time after it.
    received_frames: Vec<(Frame, Instant, Duration)>,
    flushing_slots: Vec<u32>,
    updated_at: Instant,
    random: SmallRng,
    pub drafter: Option<SimulatedDrafter<'a>>,
    pub finished_drafts: Vec<(RequestId, DraftRun)>,
    pub finished_works: Vec<Work>,
    pub flushed_slots: Vec<u32>,
    /// What its passes would read without other machines.
    pub bytes_per_second: f64,
    busy_times: BusyTimes,
}

impl<'a> SimulatedStage<'a> {
    pub fn new(
        (profile, workspace_rows): (&'a ModelProfile, &[u32]),
        (chain, stage_index): (&'a Chain, usize),
        machine: MachineCosts,
        random: SmallRng,
        now: Instant,
    ) -> Self {
        let limits = BatchLimits::from_profile(profile, chain, machine.thread_count);
        let stage = &chain.stages[stage_index];
        let queue = JobQueue::new(stage.get_layers(), limits, chain.get_max_session_count(), now);
        let (member, queue) = GroupMember::new(chain, stage_index, queue);
        Self {
            profile,
            machine,
            stage,
            has_divided_head: chain.is_head_divided() && stage.get_layers().end == chain.get_layer_count(),
            queue,
            member,
            activity: Activity::Idle,
            activity_start: now,
            background_passes: Vec::new(),
            workspace_rows: workspace_rows.to_vec(),
            received_frames: Vec::new(),
            flushing_slots: Vec::new(),
            updated_at: now,
            random,
            drafter: None,
            finished_drafts: Vec::new(),
            finished_works: Vec::new(),
            flushed_slots: Vec::new(),
            bytes_per_second: 0.0,
            busy_times: BusyTimes::default(),
        }
    }

    /// Since the previous call.
    pub fn take_busy_times(&mut self) -> BusyTimes {
        let times = self.queue.take_speculative_times();
        let [accepted, dropped] = [times.accepted, times.dropped].map(|time| time.as_secs_f64());
        BusyTimes { accepted, dropped, ..std::mem::take(&mut self.busy_times) }
    }

    pub fn receive_frame(&mut self, frame: Frame, now: Instant) {
        match self.activity {
            // A member that awaits an exchange spins.
            Activity::Idle if self.queue.has_exchanges() => self.activity = Activity::Waking(now),
            Activity::Idle => self.activity = Activity::Waking(now + MAX_WAKE_TIME.mul_f64(self.random.random())),
            Activity::Background { poll_time: None } => {
                let poll_time = Some(now + self.get_task_time().mul_f64(self.random.random()));
                self.activity = Activity::Background { poll_time };
            }
            _ => {}
        }
        let start_time = if let Activity::Waking(wake_time) = self.activity { wake_time } else { now };
        self.received_frames.push((frame, now, start_time - now));
    }

    /// Call after `receive_frame`, and at the returned time. `other_bytes_per_second` sums that field of all other stages.
    pub fn advance_to(&mut self, now: Instant, other_bytes_per_second: f64) -> Option<Instant> {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        match self.activity {
            Activity::Idle | Activity::Waking(_) => {}
            Activity::Layer(..) => self.busy_times.foreground += elapsed.as_secs_f64(),
            Activity::Background { .. } => self.busy_times.background += elapsed.as_secs_f64(),
            Activity::Head(..) | Activity::HeadSlice(..) => self.busy_times.head += elapsed.as_secs_f64(),
            Activity::Draft(..) => self.busy_times.drafter += elapsed.as_secs_f64(),
        }
        for pass in self.get_running_passes().into_iter().flatten() {
            pass.remaining_fraction -= pass.fraction_per_second * elapsed.as_secs_f64();
        }
        let has_ended = match &self.activity {
            Activity::Idle => false,
            Activity::Waking(wake_time) => *wake_time == now,
            Activity::Layer(_, pass)
            | Activity::Head(_, pass)
            | Activity::HeadSlice(_, pass)
            | Activity::Draft(_, pass) => pass.remaining_fraction <= 0.0,
            Activity::Background { poll_time } => self.has_background_ended() || *poll_time == Some(now),
        };
        if has_ended {
            self.finish_activity(now);
        }
        while matches!(self.activity, Activity::Idle) && self.start_step(now) {}
        self.assign_rates(other_bytes_per_second);
        let poll_time = match self.activity {
            Activity::Waking(wake_time) => Some(wake_time),
            Activity::Background { poll_time } => poll_time,
            _ => None,
        };
        let passes = self.get_running_passes().into_iter().flatten().filter(|pass| pass.fraction_per_second > 0.0);
        let nanoseconds = passes.map(|pass| (1e9 * pass.remaining_fraction / pass.fraction_per_second) as u64 + 1);
        nanoseconds.map(|nanoseconds| now + Duration::from_nanos(nanoseconds)).chain(poll_time).min()
    }

    /// The foreground and the background pass.
    fn get_running_passes(&mut self) -> [Option<&mut Pass>; 2] {
        let foreground = match &mut self.activity {
            Activity::Layer(_, pass)
            | Activity::Head(_, pass)
            | Activity::HeadSlice(_, pass)
            | Activity::Draft(_, pass) => Some(pass),
            _ => None,
        };
        let background = self.background_passes.last_mut().map(|(pass, _)| pass);
        [foreground, background.filter(|pass| pass.remaining_fraction > 0.0)]
    }

    /// Divides the threads, and slows both passes equally if together they exceed the memory bandwidth.
    fn assign_rates(&mut self, other_bytes_per_second: f64) {
        let (machine, reserved_count) = (self.machine, self.queue.get_foreground_thread_count());
        let mut passes = self.get_running_passes();
        let foreground_count = if passes[0].is_some() { reserved_count } else { 0 };
        let mut bytes_per_second = 0.0;
        for (pass, thread_count) in passes.iter_mut().zip([foreground_count, machine.thread_count - foreground_count]) {
            if let Some(pass) = pass {
                pass.fraction_per_second =
                    if thread_count == 0 { 0.0 } else { machine.compute_seconds(&pass.cost, thread_count).recip() };
                bytes_per_second += pass.fraction_per_second * pass.cost.count_bytes();
            }
        }
        let slowdown = (bytes_per_second / machine.get_bandwidth()).max(1.0);
        let contention = machine.compute_contention(bytes_per_second / slowdown + other_bytes_per_second);
        passes.into_iter().flatten().for_each(|pass| pass.fraction_per_second /= slowdown * contention);
        self.bytes_per_second = bytes_per_second / slowdown;
    }

    fn has_background_ended(&self) -> bool {
        self.background_passes.last().is_some_and(|(pass, _)| pass.remaining_fraction <= 0.0)
    }

    fn get_task_time(&self) -> Duration {
        let (pass, _) = self.background_passes.last().expect("a background pass is running");
        let seconds = self.machine.compute_seconds(&pass.cost, self.machine.thread_count);
        Duration::from_secs_f64(MAX_TASK_SECONDS.min(seconds / MIN_TASKS_PER_THREAD))
    }

    /// The counterpart of the product's `Executor::advance_jobs`. Returns whether there was a step.
    fn start_step(&mut self, now: Instant) -> bool {
        self.activity_start = now;
        let mut finished_jobs = Vec::new();
        for (frame, arrival_time, wake_time) in self.received_frames.drain(..) {
            match frame {
                Frame::Work(work) => {
                    let mut job = Job::new(*work, Vec::new(), arrival_time, wake_time);
                    job.head_rows = 0..if self.has_divided_head { job.work.count_sampled_rows() } else { 0 };
                    let key = job.get_key();
                    self.queue.push_job(job);
                    self.member.iter_mut().for_each(|member| member.synchronize_exchanges(&mut self.queue, key));
                }
                Frame::Verdict(verdict) => {
                    self.queue.apply_verdict(verdict, now);
                    let key = (verdict.slot, verdict.next_id);
                    self.member.iter_mut().for_each(|member| member.synchronize_exchanges(&mut self.queue, key));
                }
                Frame::Payload(payload) => {
                    let member = self.member.as_mut().expect("only members get payloads");
                    finished_jobs.extend(member.handle_payload(&mut self.queue, payload, arrival_time));
                }
                Frame::Flush(slot) => self.flushing_slots.push(slot),
                Frame::DraftCommand(id, command) => self
                    .finished_drafts
                    .extend(self.drafter.as_mut().and_then(|drafter| drafter.handle_command(id, command))),
                Frame::Drafts(..) => unreachable!("drafts go to the scheduler"),
            }
        }
        if !finished_jobs.is_empty() {
            self.complete_jobs(finished_jobs, now);
            return true;
        }
        self.flushed_slots.extend(self.flushing_slots.extract_if(.., |slot| !self.queue.has_jobs_of(*slot)));
        if self.has_background_ended() {
            self.workspace_rows.extend(self.background_passes.pop().map(|(_, row_count)| row_count));
            let batch = self.queue.background_batches.pop().expect("each background pass has a batch");
            self.finish_layer(&batch, now);
            return true;
        }
        let head_jobs = Vec::from_iter(self.queue.list_head_jobs().map(|job| (job.get_key(), job.head_rows.len())));
        if !head_jobs.is_empty() {
            let pass = self.create_head_pass(head_jobs.iter().map(|(_, row_count)| row_count).sum());
            self.activity = Activity::HeadSlice(head_jobs, pass);
            return true;
        }
        let other_priority = self.queue.compute_max_priority();
        if let Some((step, cost)) =
            self.drafter.as_ref().and_then(|drafter| drafter.select_step(&self.machine, other_priority))
        {
            self.activity = Activity::Draft(step, self.create_pass(cost));
            return true;
        }
        let background_rows = self.workspace_rows[1..].iter().copied().max().unwrap_or(0);
        let foreground_rows = background_rows.max(self.workspace_rows[0]);
        match self.queue.select_step(RowCapacity { foreground_rows, background_rows }) {
            Some(Step::RunBatch(batch)) => {
                let pass = self.create_layer_pass(&batch);
                self.activity = Activity::Layer(batch, pass);
            }
            Some(Step::StartBackground(batch)) => {
                let row_count = self.queue.count_rows(&batch);
                let indexes = (1..self.workspace_rows.len()).filter(|&index| self.workspace_rows[index] >= row_count);
                let index = indexes.min_by_key(|&index| self.workspace_rows[index]).expect("the batch fits `capacity`");
                let pass = self.create_layer_pass(&batch);
                self.background_passes.push((pass, self.workspace_rows.swap_remove(index)));
            }
            Some(Step::ContinueBackground) => {
                // Without a waiting decode row, only new work or the end of the pass changes the selection.
                let has_decode_work = self.queue.has_decode_work();
                self.activity = Activity::Background { poll_time: has_decode_work.then(|| now + self.get_task_time()) };
            }
            None => return false,
        }
        true
    }

    fn create_layer_pass(&mut self, batch: &Batch) -> Pass {
        let shard = self.profile.select_layer_share(batch.layer, self.stage.share);
        let mut cost = self.machine.compute_layer_cost(self.profile, &shard, self.queue.list_positions(batch));
        if self.member.is_some() {
            cost = cost.select_block(batch.block_index, self.profile, self.queue.count_rows(batch));
        }
        self.create_pass(cost)
    }

    fn create_head_pass(&mut self, row_count: usize) -> Pass {
        let head = self.profile.select_head_share(self.stage.get_shard_share(ShardKey::Head));
        self.create_pass(self.machine.compute_head_cost(&head, row_count))
    }

    fn create_pass(&mut self, cost: PassCost) -> Pass {
        Pass { cost, remaining_fraction: draw_noise_factor(&mut self.random), fraction_per_second: 0.0 }
    }

    fn finish_activity(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.activity_start, now);
        match std::mem::replace(&mut self.activity, Activity::Idle) {
            Activity::Idle | Activity::Waking(_) => {}
            Activity::Layer(batch, _) => {
                self.queue.record_batch_time(&batch, elapsed);
                self.finish_layer(&batch, now);
            }
            Activity::Draft(step, _) => {
                self.finished_drafts.extend(self.drafter.iter_mut().flat_map(|drafter| drafter.finish_step(&step)))
            }
            Activity::Head(jobs, _) => self.emit_jobs(jobs, elapsed, now),
            Activity::HeadSlice(head_jobs, _) => {
                head_jobs
                    .iter()
                    .for_each(|&(key, row_count)| self.queue.finish_head_rows(key, row_count, elapsed, now));
                let member = self.member.as_mut().expect("only a group divides the head");
                let jobs = member.gather_logits(&mut self.queue, head_jobs, now);
                self.complete_jobs(jobs, now);
            }
            Activity::Background { .. } => self.queue.record_prompt_time(elapsed.as_secs_f32()),
        }
    }

    fn finish_layer(&mut self, batch: &Batch, now: Instant) {
        let indexes = self.queue.locate_jobs(batch).into_iter();
        let keys = Vec::from_iter(indexes.map(|(slot, index)| self.queue.slots[slot][index].get_key()));
        let mut jobs = self.queue.finish_layer(batch, now);
        if let Some(member) = &mut self.member {
            jobs = member.start_exchanges(&mut self.queue, keys, now);
        }
        self.complete_jobs(jobs, now);
    }

    /// `jobs` have passed all layers of the stage.
    fn complete_jobs(&mut self, jobs: Vec<Job>, now: Instant) {
        let sampled_row_count = jobs.iter().map(|job| job.work.count_sampled_rows()).sum();
        if self.stage.is_last(self.profile.layers.len() as u32) && !self.has_divided_head && sampled_row_count > 0 {
            let pass = self.create_head_pass(sampled_row_count);
            self.activity = Activity::Head(jobs, pass);
        } else {
            self.emit_jobs(jobs, Duration::ZERO, now);
        }
    }

    fn emit_jobs(&mut self, jobs: Vec<Job>, head_time: Duration, now: Instant) {
        for mut job in jobs {
            self.queue.record_timing(&mut job, head_time, now);
            self.finished_works.extend(self.stage.share.is_last().then_some(job.work));
        }
    }
}
