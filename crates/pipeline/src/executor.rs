//! Runs one stage's work, at most one layer or block at a time, so that decode rows never wait for a whole prompt chunk.

pub mod compute;
mod divided_head;
pub mod encoder_queue;
pub mod exchange;
mod flush;
mod group;
mod group_selection;
mod passes;
mod prediction;
mod queue;
mod replay;
mod sampling;
mod segments;
mod selection;
mod shared_passes;
mod speculative_time;
pub mod speed_meter;
mod stall_detector;
#[cfg(test)]
mod tests;
mod thread_share;
mod utilization;

pub use queue::{Job, JobQueue};
#[cfg(test)]
pub use sampling::SAMPLES_REJECTED_WORKS;
pub use selection::{Batch, BatchLimits, RowCapacity, Step};
pub use speculative_time::SpeculativeTimes;

use crate::ring::frame::{Audit, Fence, Frame, MemberMessage, SessionSetup, Timing, Verdict, Work};
use group::Group;
use layerpool_engine::{ComputePool, EngineError, StageModel};
use layerpool_types::{Chain, Stage};
use parking_lot::Mutex;
use prediction::{DraftHistory, SessionPredictor};
use sampling::SessionSampler;
use speed_meter::SpeedMeter;
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::{Duration, Instant},
};

/// A stage's memory, which the compute thread frees when the stage stops.
pub struct StageResources {
    pub model: StageModel,
    /// Dropped after `model`, so that it can stand for the model's share of a memory budget.
    pub reservation: Arc<dyn Send + Sync>,
}

pub enum WorkInput {
    Tokens(Vec<u32>),
    Activations(Vec<f32>),
}

pub struct Submission {
    pub work: Work,
    pub input: WorkInput,
    pub received_at: Instant,
}

/// What a stage's protocol asks of its executor, in order.
#[allow(clippy::large_enum_variant, reason = "nearly all commands are works, which a box would make allocate")]
pub enum ExecutorCommand {
    /// Forgets every session, and adopts the fence.
    Reset(Option<Fence>),
    Submit(Submission),
    Audit(Fence, Audit),
    ApplyVerdict(Verdict),
    /// `Frame::Flush` for a slot.
    Flush(u32),
    /// From the member of this stage's group at `stage_index` of the chain.
    Receive {
        stage_index: usize,
        message: MemberMessage,
        received_at: Instant,
    },
}

/// An executor's clock and outputs, which a simulation replaces. Frames bypass the stage's protocol to save a wake-up.
pub trait ExecutorContext: Send + Sync {
    fn get_time(&self) -> Instant;
    /// `duration` is real time, which a simulation must not use.
    fn run_background_tasks(&self, pool: &mut ComputePool, duration: Duration) {
        pool.run_background_tasks(duration);
    }
    /// To the next stage.
    fn send_frame(&self, frame: Frame);
    /// To the member of this stage's group at `stage_index` of the chain.
    fn send_to_member(&self, stage_index: usize, message: MemberMessage);
    /// Delivers the members' messages that have arrived, without waiting for a network thread to do so.
    fn poll_members(&self) {}
    /// `work` has passed all layers of the stage.
    fn store_work(&self, model: &mut StageModel, fence: Fence, work: &Work);
    /// `activations` are the output of `work`, for the next stage.
    fn retain_rows(&self, _work: &Work, _activations: &[f32]) {}
    fn report_violation(&self, fence: Fence, reason: String);
    fn record_busy_time(&self, duration: Duration);
    fn record_lone_exchange(&self, _duration: Duration) {}
    /// The timing of a decode work before and after this stage.
    fn record_stage_timing(&self, _earlier: Timing, _later: Timing) {}
    fn record_speculative_times(&self, _times: SpeculativeTimes) {}
}

/// Work that a correct ring never delivers. It ends the incarnation.
#[derive(Debug, thiserror::Error)]
enum Violation {
    #[error("work for layer {next_layer} reached the stage of layers {layers:?}")]
    WrongLayer { next_layer: u32, layers: Range<u32> },
    #[error("work at position {start_position} is out of order in slot {slot}")]
    OutOfOrder { slot: u32, start_position: u32 },
    #[error("work of {row_count} rows has {value_count} activations, mismatches its draft or exceeds the batch limit")]
    WrongSize { row_count: u32, value_count: usize },
    #[error("the logits of the group's members do not partition the vocabulary of {vocabulary_size} tokens")]
    IncompleteLogits { vocabulary_size: usize },
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Exchange(#[from] exchange::ExchangeError),
}

#[derive(Default)]
struct Slot {
    page_table: Vec<u32>,
    /// Where the next work may start: after any number of accepted draft rows. `None` until a session has opened.
    next_positions: Option<RangeInclusive<u32>>,
    sampler: Option<SessionSampler>,
    predictor: Option<Box<SessionPredictor>>,
    is_flushing: bool,
}

impl Slot {
    /// `row_index` counts the sampled rows of `work`.
    fn sample_row(&mut self, work: &Work, row_index: usize, logits: &[f32], draft_history: &mut DraftHistory) {
        self.sampler.iter_mut().for_each(|sampler| sampler.sample_row(work, row_index, logits));
        self.predictor.iter_mut().for_each(|predictor| predictor.sample_row(work, row_index, logits, draft_history));
    }
}

pub struct Executor {
    resources: StageResources,
    chain: Arc<Chain>,
    stage_index: usize,
    layers: Range<u32>,
    batch_limits: BatchLimits,
    fence: Option<Fence>,
    slots: Vec<Slot>,
    queue: JobQueue,
    /// `None` outside a group, and before the first reset.
    group: Option<Group>,
    pub speed_meter: Arc<Mutex<SpeedMeter>>,
    draft_history: DraftHistory,
    context: Arc<dyn ExecutorContext>,
}

impl Executor {
    pub fn new(
        resources: StageResources,
        chain: Arc<Chain>,
        stage_index: usize,
        batch_limits: BatchLimits,
        context: Arc<dyn ExecutorContext>,
    ) -> Self {
        let (layers, share) = (chain.stages[stage_index].get_layers(), chain.stages[stage_index].share);
        let queue = JobQueue::new(layers.clone(), batch_limits, chain.get_max_session_count(), context.get_time());
        let queue = if share.is_whole() { queue } else { queue.with_group() };
        let pass_fraction = share.get_fraction() * layers.len() as f64 / queue.locate_passes().len() as f64;
        Self {
            resources,
            layers,
            queue,
            group: None,
            chain,
            stage_index,
            batch_limits,
            fence: None,
            slots: Vec::new(),
            speed_meter: Arc::new(Mutex::new(SpeedMeter::new(pass_fraction))),
            draft_history: DraftHistory::new(context.get_time()),
            context,
        }
    }

    /// Forgets every session. KV memory keeps its bytes, but no page table refers to them any more.
    pub fn reset_sessions(&mut self, pool: &mut ComputePool, fence: Option<Fence>) {
        self.fence = fence;
        self.queue.clear_jobs();
        self.group = Group::new(&self.chain, self.stage_index, self.queue.locate_passes().start);
        self.speed_meter.lock().discard_unfinished();
        self.resources.model.discard_background_layers(pool);
        self.slots = (0..self.chain.get_max_session_count()).map(|_| Slot::default()).collect();
    }

    pub fn has_work(&self) -> bool {
        self.queue.has_runnable_jobs()
            || self.group.as_ref().is_some_and(Group::has_payloads)
            || (self.list_idle_drafts().next().is_some() && !self.has_accepted_job())
    }

    /// Whether a job waits for the other members of the group.
    pub fn has_exchanges(&self) -> bool {
        self.queue.has_exchanges()
    }

    /// Call this often while the thread has nothing more urgent to do. It may send commands to the compute thread.
    pub fn poll_members(&self) {
        if self.has_exchanges() {
            self.context.poll_members();
        }
    }

    /// Whether the sampler thread of a session with a grammar has tasks left.
    #[cfg(test)]
    pub fn has_unfinished_samples(&self) -> bool {
        self.slots.iter().filter_map(|slot| slot.sampler.as_ref()).any(SessionSampler::has_unfinished_work)
    }

    /// The time of one decode row in all layers of the stage.
    pub fn get_solo_time(&self) -> Duration {
        self.queue.get_solo_time()
    }

    /// See `JobQueue::compute_max_priority`.
    pub fn get_priority(&self) -> f32 {
        self.queue.compute_max_priority()
    }

    /// `idle_start` is when the compute thread began to wait, if it has had no work since.
    pub fn handle_command(&mut self, pool: &mut ComputePool, command: ExecutorCommand, idle_start: Option<Instant>) {
        match command {
            ExecutorCommand::Reset(fence) => self.reset_sessions(pool, fence),
            ExecutorCommand::Submit(_) if self.fence.is_none() => {}
            ExecutorCommand::Submit(submission) => {
                // Work that arrived during the previous step was queueing until its end.
                let wake_time =
                    idle_start.map_or(Duration::ZERO, |time| self.measure_time_since(time.max(submission.received_at)));
                self.enqueue_job(submission, wake_time).unwrap_or_else(|error| self.report_violation(pool, &error));
            }
            ExecutorCommand::Audit(fence, audit) => self.forward_audit(fence, audit),
            ExecutorCommand::ApplyVerdict(verdict) => {
                self.queue.apply_verdict(verdict, self.context.get_time());
                self.synchronize_exchanges((verdict.slot, verdict.next_id));
                self.context.record_speculative_times(self.queue.take_speculative_times());
            }
            ExecutorCommand::Flush(slot) => self.start_flush(slot),
            ExecutorCommand::Receive { stage_index, message, received_at } => {
                self.receive_message(stage_index, message, received_at)
            }
        }
    }

    /// Runs one layer of one batch, or a few background tasks, and sends on the work that has left the stage.
    /// Background tasks get at least `other_stage_time`, the time of the latest step of another stage on this node.
    pub fn run_step(&mut self, pool: &mut ComputePool, other_stage_time: Duration) {
        if self.has_work() {
            let started_at = self.context.get_time();
            self.advance_jobs(pool, other_stage_time).unwrap_or_else(|error| self.report_violation(pool, &error));
            self.context.record_busy_time(self.measure_time_since(started_at));
        }
    }

    pub fn get_model_mut(&mut self) -> &mut StageModel {
        &mut self.resources.model
    }

    fn get_stage(&self) -> &Stage {
        &self.chain.stages[self.stage_index]
    }

    fn is_last_stage(&self) -> bool {
        self.stage_index + 1 == self.chain.stages.len()
    }

    fn measure_time_since(&self, start_time: Instant) -> Duration {
        self.context.get_time() - start_time
    }

    fn forward_audit(&self, fence: Fence, mut audit: Audit) {
        // Any member of a group counts, since the audit can overtake the work on a member link, which loses nothing.
        let jobs = self.queue.slots.get(audit.slot as usize).into_iter().flatten();
        audit.is_found |= jobs.map(|job| job.work.get_end_position()).any(|position| position == audit.end_position);
        let sampler = self.slots.get(audit.slot as usize).and_then(|slot| slot.sampler.as_ref());
        audit.is_found |= sampler.is_some_and(SessionSampler::has_unfinished_work);
        self.context.send_frame(Frame::Audit(fence, audit));
    }

    fn report_violation(&mut self, pool: &mut ComputePool, error: &Violation) {
        if let Some(fence) = self.fence {
            self.context.report_violation(fence, error.to_string());
        }
        self.reset_sessions(pool, None);
    }

    fn enqueue_job(&mut self, submission: Submission, wake_time: Duration) -> Result<(), Violation> {
        let Submission { mut work, input, received_at } = submission;
        if work.next_layer != self.layers.start {
            return Err(Violation::WrongLayer { next_layer: work.next_layer, layers: self.layers.clone() });
        }
        let (is_last, is_first) = (self.is_last_stage(), matches!(input, WorkInput::Tokens(_)));
        let out_of_order = || Violation::OutOfOrder { slot: work.slot, start_position: work.start_position };
        let slot = self.slots.get_mut(work.slot as usize).ok_or_else(out_of_order)?;
        match &work.session_setup {
            Some(session_setup) if !self.queue.has_jobs_of(work.slot) => {
                let (context, fence) = (self.context.clone(), self.fence.expect("jobs exist only under a fence"));
                let sampler = SessionSampler::start_session(
                    SessionSetup::clone(session_setup),
                    self.resources.model.get_grammar_compiler(),
                    Box::new(move |completion| context.send_frame(Frame::Completion(fence, completion))),
                )?;
                let predictor =
                    (is_last && work.prediction.is_some()).then(|| SessionPredictor::new(session_setup).into());
                *slot = Slot { sampler: Some(sampler), predictor, ..Slot::default() };
                if let Some(copy) = session_setup.page_copy {
                    self.resources.model.copy_page(copy.source, copy.destination)?;
                }
            }
            None if slot.next_positions.as_ref().is_some_and(|positions| positions.contains(&work.start_position)) => {}
            _ => return Err(out_of_order()),
        }
        let known_end = match &slot.next_positions {
            _ if slot.page_table.len() < work.kept_page_count as usize => return Err(out_of_order()),
            Some(positions) if work.is_speculative() => *positions.start(),
            _ => work.get_certain_end_position(),
        };
        slot.next_positions = Some(known_end..=work.get_end_position());
        slot.page_table.splice(work.kept_page_count as usize.., work.new_pages.iter().copied());
        let activations = match input {
            WorkInput::Activations(activations) if work.skips_layers(&self.layers) => {
                return self.skip_work(work, activations);
            }
            WorkInput::Activations(activations) => activations,
            WorkInput::Tokens(tokens) => {
                let mut activations = vec![0.0; tokens.len() * self.resources.model.get_row_width()];
                self.resources.model.embed_tokens(&tokens, &mut activations)?;
                if let Some(images) = work.images.take() {
                    self.resources.model.embed_images(&images, work.start_position as usize, &mut activations)?;
                }
                activations
            }
        };
        let is_consistent = if work.is_decode() {
            work.row_count as usize == work.count_sampled_rows()
        } else {
            work.draft_tokens.is_empty() || work.row_count as usize == work.count_sampled_rows()
        };
        let value_count = work.row_count as usize * self.resources.model.get_row_width();
        if !is_consistent
            || !(1..=self.batch_limits.prompt_rows).contains(&work.row_count)
            || activations.len() != value_count
        {
            return Err(Violation::WrongSize { row_count: work.row_count, value_count: activations.len() });
        }
        if is_first {
            self.distribute_work(&work, &activations);
        }
        let mut job = Job::new(work, activations, received_at, wake_time);
        job.head_rows = 0..if self.has_divided_head() { job.work.count_sampled_rows() } else { 0 };
        let key = job.get_key();
        self.queue.push_job(job);
        self.synchronize_exchanges(key);
        Ok(())
    }
}
