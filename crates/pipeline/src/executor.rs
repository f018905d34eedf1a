//! Runs one stage's work, at most one layer at a time, so that decode rows never wait for a whole prompt chunk.

mod selection;

pub use selection::BatchLimits;

use crate::{
    batch_sizing::PromptLoad,
    frame::{Audit, BatchPolicy, Completion, Fence, Frame, Work, WorkKind},
    link::FrameSender,
    statistics::Statistics,
};
use layerpool_engine::{ComputePool, EngineError, Sampler, Segment, StageModel};
use layerpool_types::{Chain, SampledToken};
use selection::Batch;
use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::mpsc;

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

struct Job {
    work: Work,
    activations: Vec<f32>,
    received_at: Instant,
    /// Of this stage alone.
    compute_time: Duration,
    wake_time: Duration,
    /// Batches that ran other prompts' rows and not this job, since it became its slot's front job.
    overtaking_batch_count: u32,
}

#[derive(Default)]
struct Slot {
    page_table: Vec<u32>,
    /// Where the next work may start: after any number of accepted draft rows. `None` until a session has opened.
    next_positions: Option<RangeInclusive<u32>>,
    sampler: Option<Sampler>,
    /// Only the front job runs, because each job reads the KV of those before it.
    jobs: VecDeque<Job>,
}

pub struct Executor {
    resources: StageResources,
    chain: Arc<Chain>,
    layers: Range<u32>,
    batch_limits: BatchLimits,
    fence: Option<Fence>,
    slots: Vec<Slot>,
    /// Prompt rows that are between two steps of a layer.
    suspended_batch: Option<Batch>,
    outbound: FrameSender,
    violations: mpsc::UnboundedSender<(Fence, String)>,
    statistics: Arc<Statistics>,
    /// A moving average of one layer's time for one decode row.
    solo_layer_seconds: f32,
    /// The time that prompt rows may still take from waiting decode rows.
    prompt_credit_seconds: f32,
    prompt_load: PromptLoad,
}

impl Executor {
    pub fn new(
        resources: StageResources,
        chain: Arc<Chain>,
        stage_index: usize,
        batch_limits: BatchLimits,
        outbound: FrameSender,
        violations: mpsc::UnboundedSender<(Fence, String)>,
        statistics: Arc<Statistics>,
    ) -> Self {
        Self {
            resources,
            layers: chain.stages[stage_index].get_layers(),
            chain,
            batch_limits,
            fence: None,
            slots: Vec::new(),
            suspended_batch: None,
            outbound,
            violations,
            statistics,
            solo_layer_seconds: 0.0,
            prompt_credit_seconds: 0.0,
            prompt_load: PromptLoad::new(Instant::now()),
        }
    }

    /// Forgets every session. KV memory keeps its bytes, but no page table refers to them any more.
    pub fn reset_sessions(&mut self, fence: Option<Fence>) {
        self.fence = fence;
        self.suspended_batch = None;
        self.resources.model.abandon_layer();
        self.slots = (0..self.chain.get_max_session_count()).map(|_| Slot::default()).collect();
    }

    pub fn has_work(&self) -> bool {
        self.slots.iter().any(|slot| !slot.jobs.is_empty())
    }

    /// `wake_time` is how long the compute thread took to leave its idle wait for this submission.
    pub fn accept_work(&mut self, submission: Submission, wake_time: Duration) {
        if self.fence.is_some() {
            self.enqueue_job(submission, wake_time).unwrap_or_else(|error| self.report_violation(&error));
        }
    }

    /// Runs one layer, or one step of it, for one batch, and sends on the work that has left the stage's last layer.
    pub fn run_step(&mut self, pool: &mut ComputePool) {
        if let Some(batch) = self.select_batch() {
            let started_at = Instant::now();
            self.run_batch(pool, batch).unwrap_or_else(|error| self.report_violation(&error));
            self.statistics.record_busy_time(started_at.elapsed());
        }
    }

    pub fn get_model_mut(&mut self) -> &mut StageModel {
        &mut self.resources.model
    }

    pub fn forward_audit(&self, fence: Fence, mut audit: Audit) {
        let jobs = self.slots.get(audit.slot as usize).into_iter().flat_map(|slot| &slot.jobs);
        audit.is_found |= jobs.map(|job| job.work.get_end_position()).any(|position| position == audit.end_position);
        self.outbound.send_frame(Frame::Audit(fence, audit));
    }

    fn report_violation(&mut self, error: &Violation) {
        if let Some(fence) = self.fence {
            _ = self.violations.send((fence, error.to_string()));
        }
        self.reset_sessions(None);
    }

    fn enqueue_job(&mut self, submission: Submission, wake_time: Duration) -> Result<(), Violation> {
        let Submission { work, input, received_at } = submission;
        if work.next_layer != self.layers.start {
            return Err(Violation::WrongLayer { next_layer: work.next_layer, layers: self.layers.clone() });
        }
        let out_of_order = || Violation::OutOfOrder { slot: work.slot, start_position: work.start_position };
        let slot = self.slots.get_mut(work.slot as usize).ok_or_else(out_of_order)?;
        match &work.session_setup {
            Some(session_setup) if slot.jobs.is_empty() => {
                *slot = Slot {
                    sampler: Some(self.resources.model.create_sampler(session_setup.sampling.clone())),
                    ..Slot::default()
                };
                if let Some(sampler) = &mut slot.sampler {
                    session_setup.generated_tokens.iter().for_each(|&token| sampler.accept_token(token));
                }
                if let Some(copy) = session_setup.page_copy {
                    self.resources.model.copy_page(copy.source, copy.destination)?;
                }
            }
            None if slot.next_positions.as_ref().is_some_and(|positions| positions.contains(&work.start_position)) => {}
            _ => return Err(out_of_order()),
        }
        slot.page_table.extend(&work.new_pages);
        slot.next_positions = Some(work.get_certain_end_position()..=work.get_end_position());
        let activations = match input {
            WorkInput::Activations(activations) => activations,
            WorkInput::Tokens(tokens) => {
                let mut activations = vec![0.0; tokens.len() * self.resources.model.get_hidden_size()];
                self.resources.model.embed_tokens(&tokens, &mut activations)?;
                activations
            }
        };
        let is_consistent = if work.is_decode() {
            work.row_count as usize == work.count_sampled_rows()
        } else {
            work.draft_tokens.is_empty() || work.row_count as usize == work.count_sampled_rows()
        };
        let value_count = work.row_count as usize * self.resources.model.get_hidden_size();
        if !is_consistent
            || !(1..=self.batch_limits.prompt_rows).contains(&work.row_count)
            || activations.len() != value_count
        {
            return Err(Violation::WrongSize { row_count: work.row_count, value_count: activations.len() });
        }
        slot.jobs.push_back(Job {
            work,
            activations,
            received_at,
            compute_time: Duration::ZERO,
            wake_time,
            overtaking_batch_count: 0,
        });
        Ok(())
    }

    fn run_batch(&mut self, pool: &mut ComputePool, batch: Batch) -> Result<(), Violation> {
        let (started_at, layer) = (Instant::now(), batch.layer);
        let mut segments: Vec<Segment> = Vec::with_capacity(batch.slots.len());
        let (mut decode_policy, mut decode_row_count, mut has_prompt_rows) = (None, 0, false);
        for (_, slot) in self.slots.iter_mut().enumerate().filter(|(index, _)| batch.slots.contains(index)) {
            let Job { work, activations, .. } = &mut slot.jobs[0];
            if let WorkKind::Decode { policy, .. } = work.kind {
                (decode_policy, decode_row_count) = (Some(policy), decode_row_count + work.row_count);
            }
            has_prompt_rows |= !work.is_decode();
            segments.push(Segment { activations, start_position: work.start_position, page_table: &slot.page_table });
        }
        let has_finished_layer = if has_prompt_rows && self.batch_limits.runs_prompts_in_steps {
            self.resources.model.run_layer_step(pool, layer, &mut segments)?
        } else {
            self.resources.model.run_layers(pool, layer..layer + 1, &mut segments)?;
            true
        };
        let elapsed = started_at.elapsed();
        batch.slots.iter().for_each(|&index| self.slots[index].jobs[0].compute_time += elapsed);
        self.account_time(elapsed, decode_policy.map(|policy| (policy, decode_row_count)), has_prompt_rows);
        if !has_finished_layer {
            self.suspended_batch = Some(batch);
            return Ok(());
        }
        for (index, slot) in self.slots.iter_mut().enumerate() {
            match slot.jobs.front_mut() {
                Some(job) if batch.slots.contains(&index) => job.work.next_layer += 1,
                Some(job) => job.overtaking_batch_count += u32::from(has_prompt_rows),
                None => {}
            }
        }
        if layer + 1 < self.layers.end {
            return Ok(());
        }
        let fence = self.fence.expect("jobs exist only under a fence");
        let jobs: Vec<Job> = batch.slots.iter().filter_map(|&index| self.slots[index].jobs.pop_front()).collect();
        if self.layers.end == self.chain.get_layer_count() {
            return self.complete_jobs(pool, fence, jobs);
        }
        for mut job in jobs {
            job.record_timing(self.estimate_solo_time(), &self.prompt_load);
            self.outbound.send_frame(Frame::Work(fence, job.work, job.activations));
        }
        Ok(())
    }

    /// Measures the decode rows' own time on batches without prompt rows, and charges prompt rows for the rest.
    /// `decode` has the policy and the number of the batch's decode rows.
    fn account_time(&mut self, elapsed: Duration, decode: Option<(BatchPolicy, u32)>, has_prompt_rows: bool) {
        let time_factor = decode.map_or(0.0, |(policy, row_count)| policy.get_time_factor(row_count));
        let decode_seconds = self.solo_layer_seconds * time_factor;
        let mut prompt_seconds = 0.0;
        if has_prompt_rows {
            prompt_seconds = elapsed.as_secs_f32() - decode_seconds;
        } else {
            self.solo_layer_seconds += 0.05 * (elapsed.as_secs_f32() / time_factor - self.solo_layer_seconds);
        }
        self.prompt_load.record_batch(prompt_seconds, Instant::now());
        if self.has_decode_work() {
            self.prompt_credit_seconds -= prompt_seconds;
        }
        if let Some((policy, _)) = decode {
            self.earn_prompt_credit(decode_seconds, policy);
        }
    }

    fn estimate_solo_time(&self) -> Duration {
        Duration::from_secs_f32(self.solo_layer_seconds * self.layers.len() as f32)
    }

    fn complete_jobs(&mut self, pool: &mut ComputePool, fence: Fence, jobs: Vec<Job>) -> Result<(), Violation> {
        let started_at = Instant::now();
        let hidden_size = self.resources.model.get_hidden_size();
        let (mut job_indexes, mut rows) = (Vec::new(), Vec::new());
        for (job_index, Job { work, activations, .. }) in jobs.iter().enumerate() {
            rows.extend(activations.chunks(hidden_size).skip(work.row_count as usize - work.count_sampled_rows()));
            job_indexes.resize(rows.len(), job_index);
        }
        let mut tokens: Vec<Vec<SampledToken>> = vec![Vec::new(); jobs.len()];
        self.resources.model.compute_logits(pool, &rows, |row_index, logits| {
            let (work, tokens) = (&jobs[job_indexes[row_index]].work, &mut tokens[job_indexes[row_index]]);
            // The sampler never sees a row after a rejected one, so its penalties count delivered tokens only.
            let is_accepted = tokens.iter().zip(&work.draft_tokens).all(|(token, &draft)| token.id == draft);
            if is_accepted && let Some(sampler) = &mut self.slots[work.slot as usize].sampler {
                tokens.push(sampler.sample_token(logits, work.get_certain_end_position() + tokens.len() as u32));
            }
        })?;
        for (mut job, tokens) in jobs.into_iter().zip(tokens) {
            job.compute_time += started_at.elapsed();
            job.record_timing(self.estimate_solo_time() + started_at.elapsed(), &self.prompt_load);
            let Work { slot, timing, .. } = job.work;
            let completion = Completion {
                slot,
                end_position: job.work.get_end_position(),
                decode_serial: job.work.get_decode_serial(),
                tokens,
                timing,
            };
            self.outbound.send_frame(Frame::Completion(fence, completion));
        }
        Ok(())
    }
}

impl Job {
    fn record_timing(&mut self, solo_time: Duration, prompt_load: &PromptLoad) {
        let queue_time = self.received_at.elapsed().saturating_sub(self.compute_time + self.wake_time);
        self.work.timing.compute_nanoseconds += self.compute_time.as_nanos() as u64;
        self.work.timing.wake_nanoseconds += self.wake_time.as_nanos() as u64;
        self.work.timing.queue_nanoseconds += queue_time.as_nanos() as u64;
        self.work.timing.solo_nanoseconds += solo_time.as_nanos() as u64;
        self.work.timing.slowest_solo_nanoseconds =
            self.work.timing.slowest_solo_nanoseconds.max(prompt_load.stretch_time(solo_time).as_nanos() as u64);
    }
}
