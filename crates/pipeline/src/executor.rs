//! Runs one stage's work, at most one layer at a time, so that decode rows never wait for a whole prompt chunk.

pub mod compute;
pub mod encoder_queue;
mod flush;
mod prediction;
mod queue;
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

use crate::ring::frame::{Audit, Fence, Frame, MemberMessage, SessionSetup, Verdict, Work};
use layerpool_engine::{ComputePool, EngineError, OwnedSegment, Segment, StageModel};
use layerpool_types::Chain;
use parking_lot::Mutex;
use prediction::{DraftHistory, SessionPredictor};
use sampling::SessionSampler;
use speed_meter::SpeedMeter;
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::{Duration, Instant},
};

/// The compute thread looks for new work at this interval while it runs background tasks.
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_micros(50);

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
pub enum ExecutorCommand {
    /// Forgets every session, and adopts the fence.
    Reset(Option<Fence>),
    Submit(Submission),
    Audit(Fence, Audit),
    ApplyVerdict(Verdict),
    /// `Frame::Flush` for a slot.
    Flush(u32),
    /// From the member of this stage's group at `stage_index` of the chain.
    #[allow(dead_code)]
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
    #[allow(dead_code)]
    fn send_to_member(&self, _stage_index: usize, _message: MemberMessage) {}
    /// `work` has passed all layers of the stage.
    fn store_work(&self, model: &mut StageModel, fence: Fence, work: &Work);
    fn report_violation(&self, fence: Fence, reason: String);
    fn record_busy_time(&self, duration: Duration);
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
    #[error(transparent)]
    Engine(#[from] EngineError),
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

pub struct Executor {
    resources: StageResources,
    chain: Arc<Chain>,
    layers: Range<u32>,
    batch_limits: BatchLimits,
    fence: Option<Fence>,
    slots: Vec<Slot>,
    queue: JobQueue,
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
        Self {
            resources,
            layers: chain.stages[stage_index].get_layers(),
            queue: JobQueue::new(
                chain.stages[stage_index].get_layers(),
                batch_limits,
                chain.get_max_session_count(),
                context.get_time(),
            ),
            chain,
            batch_limits,
            fence: None,
            slots: Vec::new(),
            speed_meter: Arc::default(),
            draft_history: DraftHistory::new(context.get_time()),
            context,
        }
    }

    /// Forgets every session. KV memory keeps its bytes, but no page table refers to them any more.
    pub fn reset_sessions(&mut self, pool: &mut ComputePool, fence: Option<Fence>) {
        self.fence = fence;
        self.queue.clear_jobs();
        self.speed_meter.lock().discard_unfinished();
        self.resources.model.discard_background_layers(pool);
        self.slots = (0..self.chain.get_max_session_count()).map(|_| Slot::default()).collect();
    }

    pub fn has_work(&self) -> bool {
        self.queue.has_jobs() || self.list_idle_drafts().next().is_some()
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
                self.context.record_speculative_times(self.queue.take_speculative_times());
            }
            ExecutorCommand::Flush(slot) => self.start_flush(slot),
            ExecutorCommand::Receive { .. } => {}
        }
    }

    /// Runs one layer of one batch, or a few background tasks, and sends on the work that has left the stage.
    /// Background tasks get at least `other_stage_time`, the time of the latest step of another stage on this node.
    pub fn run_step(&mut self, pool: &mut ComputePool, other_stage_time: Duration) {
        if self.has_work() {
            let started_at = self.context.get_time();
            self.advance_jobs(pool, started_at, other_stage_time)
                .unwrap_or_else(|error| self.report_violation(pool, &error));
            self.context.record_busy_time(self.measure_time_since(started_at));
        }
    }

    pub fn get_model_mut(&mut self) -> &mut StageModel {
        &mut self.resources.model
    }

    fn measure_time_since(&self, start_time: Instant) -> Duration {
        self.context.get_time() - start_time
    }

    fn forward_audit(&self, fence: Fence, mut audit: Audit) {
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
        let out_of_order = || Violation::OutOfOrder { slot: work.slot, start_position: work.start_position };
        let slot = self.slots.get_mut(work.slot as usize).ok_or_else(out_of_order)?;
        match &work.session_setup {
            Some(session_setup) if self.queue.slots[work.slot as usize].is_empty() => {
                let (context, fence) = (self.context.clone(), self.fence.expect("jobs exist only under a fence"));
                let sampler = SessionSampler::start_session(
                    SessionSetup::clone(session_setup),
                    self.resources.model.get_grammar_compiler(),
                    Box::new(move |completion| context.send_frame(Frame::Completion(fence, completion))),
                )?;
                let is_last = self.layers.end == self.chain.get_layer_count();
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
        self.queue.push_job(Job::new(work, activations, received_at, wake_time));
        Ok(())
    }

    fn advance_jobs(
        &mut self,
        pool: &mut ComputePool,
        started_at: Instant,
        other_stage_time: Duration,
    ) -> Result<(), Violation> {
        let model = &mut self.resources.model;
        if let Some(segments) = model.poll_background_layer() {
            let batch = self.queue.background_batches.pop().expect("each background layer has a batch");
            for ((slot, job_count), segment) in batch.list_segments().zip(segments?) {
                segments::split_rows(&mut self.queue.slots[slot], job_count, segment.activations);
            }
            self.record_layer(&batch, true);
            self.finish_layer(pool, &batch)?;
            self.finish_flushes();
            return Ok(());
        }
        if self.run_idle_drafts(pool, started_at) {
            return Ok(());
        }
        let model = &mut self.resources.model;
        let capacity = RowCapacity {
            foreground_rows: model.get_max_batch_rows() as u32,
            background_rows: model.get_max_background_rows(pool) as u32,
        };
        match self.queue.select_step(capacity) {
            Some(Step::RunBatch(batch)) => self.run_batch(pool, &batch, started_at)?,
            Some(Step::StartBackground(batch)) => {
                let segments = batch.list_segments().map(|(slot, job_count)| {
                    let (activations, start_position, state) =
                        segments::join_rows(&mut self.queue.slots[slot], job_count);
                    OwnedSegment {
                        activations,
                        start_position,
                        page_table: self.slots[slot].page_table.clone(),
                        state,
                        sums: Default::default(),
                    }
                });
                model.start_background_layer(pool, batch.layer, segments.collect())?;
            }
            Some(Step::ContinueBackground) => {
                self.context.run_background_tasks(pool, BACKGROUND_POLL_INTERVAL.max(other_stage_time));
                self.speed_meter.lock().record_time(self.measure_time_since(started_at));
                self.queue.record_prompt_time(self.measure_time_since(started_at).as_secs_f32());
            }
            None => {}
        }
        Ok(())
    }

    fn run_batch(&mut self, pool: &mut ComputePool, batch: &Batch, started_at: Instant) -> Result<(), Violation> {
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        let join_rows = |(slot, job_count)| segments::join_rows(&mut self.queue.slots[slot], job_count);
        let mut rows = Vec::from_iter(batch.list_segments().map(join_rows));
        let mut segments = Vec::from_iter(batch.list_segments().zip(&mut rows).map(|((slot, _), rows)| {
            let (activations, start_position, state) = rows;
            let page_table = &self.slots[slot].page_table;
            Segment { activations, start_position: *start_position, page_table, state: std::mem::take(state) }
        }));
        self.resources.model.run_layers(pool, batch.layer..batch.layer + 1, &mut segments)?;
        for ((slot, job_count), (activations, ..)) in batch.list_segments().zip(rows) {
            segments::split_rows(&mut self.queue.slots[slot], job_count, activations);
        }
        let elapsed = self.measure_time_since(started_at);
        self.queue.record_batch_time(batch, elapsed);
        self.speed_meter.lock().record_time(elapsed);
        self.record_layer(batch, self.queue.background_batches.is_empty());
        self.finish_layer(pool, batch)
    }

    fn record_layer(&self, batch: &Batch, is_last: bool) {
        self.speed_meter.lock().record_layer(batch.layer, self.queue.list_positions(batch), is_last);
    }

    fn finish_layer(&mut self, pool: &mut ComputePool, batch: &Batch) -> Result<(), Violation> {
        let mut jobs = self.queue.finish_layer(batch);
        let fence = self.fence.expect("jobs exist only under a fence");
        jobs.iter_mut().for_each(|job| self.store_prediction_rows(pool, job));
        jobs.iter().for_each(|job| self.context.store_work(&mut self.resources.model, fence, &job.work));
        if batch.layer + 1 == self.chain.get_layer_count() {
            return self.complete_jobs(pool, jobs);
        }
        for mut job in jobs {
            self.queue.record_timing(&mut job, Duration::ZERO, self.context.get_time());
            self.context.send_frame(Frame::Work(fence, job.work, job.activations));
        }
        Ok(())
    }

    fn complete_jobs(&mut self, pool: &mut ComputePool, jobs: Vec<Job>) -> Result<(), Violation> {
        let started_at = self.context.get_time();
        let row_width = self.resources.model.get_row_width();
        let (mut row_origins, mut rows) = (Vec::new(), Vec::new());
        for Job { work, activations, .. } in &jobs {
            rows.extend(activations.chunks(row_width).skip(work.row_count as usize - work.count_sampled_rows()));
            row_origins.extend((0..work.count_sampled_rows()).map(|row_index| (work, row_index)));
        }
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        self.resources.model.compute_logits(pool, &rows, |index, logits| {
            let (work, row_index) = row_origins[index];
            let Slot { sampler, predictor, .. } = &mut self.slots[work.slot as usize];
            sampler.iter_mut().for_each(|sampler| sampler.sample_row(work, row_index, logits));
            if let Some(predictor) = predictor {
                predictor.sample_row(work, row_index, logits, &mut self.draft_history);
            }
        })?;
        let head_time = self.measure_time_since(started_at);
        self.start_drafts(pool, &jobs);
        for mut job in jobs {
            self.queue.record_timing(&mut job, head_time, self.context.get_time());
            let Slot { sampler: Some(sampler), predictor, .. } = &mut self.slots[job.work.slot as usize] else {
                continue;
            };
            sampler.complete_work(&job.work, predictor.as_mut().and_then(|predictor| predictor.take_new_drafts()));
        }
        Ok(())
    }
}
