//! Drafts from the model's prediction layer, on the last stage. See `journal/prediction-layers.md`.
//!
//! Each sampled token starts a run of drafts, which grows by one position in each step of the executor. Drafts that are
//! meant to share the next work delay the completion. Later ones take idle time, and are sent one by one.

use super::{Executor, Job, Slot, sampling::Row};
use crate::{
    ring::frame::{Frame, SessionSetup, Work},
    scheduler::{AcceptanceRates, Draft, DraftCosts, DraftRun},
};
use layerpool_engine::{ComputePool, DraftState, EngineError, Sampler, Segment};
use layerpool_types::{SamplingParameters, StateAccess};
use std::time::{Duration, Instant};

/// The most drafts beyond the latest sample.
const MAX_DRAFT_COUNT: usize = 24;
/// The acceptance of published prediction layers over their first few positions.
const PRIOR_ACCEPTANCE: f32 = 0.78;
/// The weight of one draft in the moving averages.
const SAMPLE_WEIGHT: f32 = 0.02;
/// Each token without a draft moves the acceptance this far to its prior, so that a layer which was stopped is tried again.
const PRIOR_WEIGHT: f32 = 0.001;
/// Each token without a draft multiplies the assumed time of a step by this, so that one delayed step stops no drafts for good.
const STEP_TIME_DECAY: f32 = 0.8;
/// Waiting prompts get this multiple of the time that drafts take from them.
const PROMPT_TIME_RATIO: u32 = 2;

/// What the stage has observed about the drafts of all sessions.
pub(super) struct DraftHistory {
    rates: AcceptanceRates,
    /// Of a draft whose confidence is not known yet.
    acceptance: f32,
    /// The shortest so far.
    step_time: Option<Duration>,
    /// At most 1: see `STEP_TIME_DECAY`.
    step_time_factor: f32,
    /// Until then, prompts go before drafts.
    prompt_deadline: Instant,
}

impl DraftHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            rates: AcceptanceRates::default(),
            acceptance: PRIOR_ACCEPTANCE,
            step_time: None,
            step_time_factor: 1.0,
            prompt_deadline: now,
        }
    }

    fn record_sample(&mut self, draft: Option<Draft>, token: u32) {
        self.rates.record_outcome(draft, token, SAMPLE_WEIGHT);
        let (weight, outcome) =
            draft.map_or((PRIOR_WEIGHT, PRIOR_ACCEPTANCE), |draft| (SAMPLE_WEIGHT, f32::from(draft.token == token)));
        self.acceptance += weight * (outcome - self.acceptance);
        self.step_time_factor *= if draft.is_none() { STEP_TIME_DECAY } else { 1.0 };
    }

    fn record_step(&mut self, duration: Duration) {
        (self.step_time, self.step_time_factor) = (Some(self.step_time.unwrap_or(duration).min(duration)), 1.0);
    }

    /// The share of a step in a trip that has one.
    fn estimate_step_fraction(&self, trip_nanoseconds: f32) -> f32 {
        let step_nanoseconds = self.step_time_factor * self.step_time.unwrap_or_default().as_nanos() as f32;
        step_nanoseconds / (step_nanoseconds + 1.0 + trip_nanoseconds)
    }
}

pub(super) struct SessionPredictor {
    /// Lacks the grammar, whose thread may be slow. Where that selects another token, the first stage ignores the drafts.
    sampler: Sampler,
    /// Its position and its token.
    latest_sample: Option<(u32, u32)>,
    /// Outputs of the last layer, with their positions: the one that gave `latest_sample`, and the latest.
    rows: [Option<(u32, Vec<f32>)>; 2],
    /// For the positions after `latest_sample`. They may be in flight, so a new run repeats them and continues after them.
    drafts: Vec<Draft>,
    has_new_drafts: bool,
    run: Option<(DraftState, DraftCosts)>,
}

impl SessionPredictor {
    pub fn new(setup: &SessionSetup) -> Self {
        let parameters = SamplingParameters { grammar: None, top_logprob_count: None, ..setup.sampling.clone() };
        let mut sampler = Sampler::new(parameters, None);
        setup.generated_tokens.iter().for_each(|&token| sampler.accept_token(token));
        Self { sampler, latest_sample: None, rows: [None, None], drafts: Vec::new(), has_new_drafts: false, run: None }
    }

    /// Like `SessionSampler::sample_row`.
    pub fn sample_row(&mut self, work: &Work, row_index: usize, logits: &[f32], history: &mut DraftHistory) {
        let row = Row::new(work, row_index);
        if !row.is_accepted(self.latest_sample) {
            return;
        }
        let token = self.sampler.sample_token(logits, row.position + 1).id;
        let is_next = self.latest_sample.is_some_and(|(position, _)| position == row.position);
        let draft = self.drafts.first().copied().filter(|_| is_next);
        history.record_sample(draft, token);
        draft.inspect(|draft| tracing::trace!(position = row.position + 1, is_accepted = draft.token == token));
        let outdated_count = if draft.is_some_and(|draft| draft.token == token) { 1 } else { self.drafts.len() };
        self.drafts.drain(..outdated_count);
        (self.latest_sample, self.run) = (Some((row.position + 1, token)), None);
    }

    pub fn take_new_drafts(&mut self) -> Option<DraftRun> {
        let (position, previous_token) = self.latest_sample.filter(|_| std::mem::take(&mut self.has_new_drafts))?;
        Some(DraftRun { start_position: position + 1, previous_token, drafts: self.drafts.clone() })
    }

    fn get_costs(&self) -> Option<DraftCosts> {
        self.run.as_ref().map(|&(_, costs)| costs).filter(|_| self.drafts.len() < MAX_DRAFT_COUNT)
    }

    /// Whether the first stage would issue a further draft as a speculative work.
    fn needs_idle_draft(&self, history: &DraftHistory) -> bool {
        let confidences = self.drafts.iter().map(|&draft| history.rates.calibrate_draft(draft).confidence);
        self.get_costs()
            .is_some_and(|costs| costs.is_work_profitable(history.acceptance * confidences.product::<f32>()))
    }

    fn needs_early_draft(&self, history: &DraftHistory, step_fraction: f32) -> bool {
        self.get_costs().is_some_and(|costs| self.is_row_profitable(history, costs, step_fraction))
    }

    /// Whether a further row of the next work repays its step too, which takes `step_fraction` of a trip.
    fn is_row_profitable(&self, history: &DraftHistory, costs: DraftCosts, step_fraction: f32) -> bool {
        let unknown_drafts = std::iter::repeat(Draft { token: 0, confidence: history.acceptance });
        let drafts = self.drafts.iter().map(|&draft| history.rates.calibrate_draft(draft)).chain(unknown_drafts);
        let costs = DraftCosts { per_row: costs.per_row + step_fraction, ..costs };
        costs.select_drafts(drafts, self.drafts.len() + 1).len() > self.drafts.len()
    }
}

impl Executor {
    /// No output depends on a draft, so the sessions of `slots` continue without them.
    fn stop_drafts(&mut self, slots: &[u32], error: &EngineError) {
        tracing::error!(?slots, "the prediction layer stops drafting for these sessions: {error}");
        slots.iter().for_each(|&slot| self.slots[slot as usize].predictor = None);
    }

    pub(super) fn store_prediction_rows(&mut self, pool: &mut ComputePool, job: &mut Job) {
        self.try_store_prediction_rows(pool, job).unwrap_or_else(|error| self.stop_drafts(&[job.work.slot], &error));
    }

    fn try_store_prediction_rows(&mut self, pool: &mut ComputePool, job: &mut Job) -> Result<(), EngineError> {
        let (Job { work, activations, .. }, model) = (job, &mut self.resources.model);
        let (Slot { predictor: Some(predictor), page_table, .. }, Some(request)) =
            (&mut self.slots[work.slot as usize], &work.prediction)
        else {
            return Ok(());
        };
        let previous = predictor.rows.iter().flatten().find(|(position, _)| position + 1 == work.start_position);
        let state = StateAccess { state_index: work.slot, ..Default::default() };
        let segment = Segment { activations, start_position: work.start_position, page_table, state };
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        model.store_prediction_rows(pool, &segment, &request.tokens, previous.map(|(_, row)| &row[..]))?;
        let last_row = activations[activations.len() - model.get_row_width()..].to_vec();
        predictor.rows[1] = Some((work.get_end_position() - 1, last_row));
        Ok(())
    }

    /// Starts a run for each of `jobs` that has given a sample, and computes the drafts for their completions.
    pub(super) fn start_drafts(&mut self, pool: &mut ComputePool, jobs: &[Job]) {
        let mut works = Vec::new();
        for Job { work, activations, .. } in jobs {
            let model = &mut self.resources.model;
            if let Slot { predictor: Some(predictor), page_table, .. } = &mut self.slots[work.slot as usize]
                && let (None, Some((position, _)), Some(request)) =
                    (&predictor.run, predictor.latest_sample, &work.prediction)
                && let Some(row_index) = position.checked_sub(work.start_position + 1)
                && let Some(row) = activations.chunks(model.get_row_width()).nth(row_index as usize)
            {
                predictor.rows[0] = Some((position - 1, row.to_vec()));
                works.push(work);
                match model.start_drafts(work.slot, row, position - 1, page_table) {
                    Ok(state) => predictor.run = Some((state, request.costs)),
                    Err(error) => self.stop_drafts(&[work.slot], &error),
                }
            }
        }
        loop {
            works.retain(|work| {
                let step_fraction = self.draft_history.estimate_step_fraction(self.estimate_trip_nanoseconds(work));
                let predictor = self.slots[work.slot as usize].predictor.as_ref();
                predictor.is_some_and(|predictor| predictor.needs_early_draft(&self.draft_history, step_fraction))
            });
            if works.is_empty() {
                return;
            }
            self.advance_runs(pool, &Vec::from_iter(works.iter().map(|work| work.slot)));
        }
    }

    fn estimate_trip_nanoseconds(&self, work: &Work) -> f32 {
        work.timing.solo_nanoseconds as f32 + self.queue.get_solo_time().as_nanos() as f32
    }

    /// The slots whose runs should grow when no decode row waits.
    pub(super) fn list_idle_drafts(&self) -> impl Iterator<Item = u32> {
        let slots = self.slots.iter().take(self.queue.slots.len());
        let predictors = slots.zip(0..).filter_map(|(slot, index)| Some((slot.predictor.as_ref()?, index)));
        predictors.filter(|(predictor, _)| predictor.needs_idle_draft(&self.draft_history)).map(|(_, index)| index)
    }

    /// Whether the first job of a slot has decode rows that continue this stage's samples.
    pub(super) fn has_accepted_job(&self) -> bool {
        self.queue.slots.iter().filter_map(|jobs| jobs.front()).any(|Job { work, .. }| {
            let predictor = self.slots[work.slot as usize].predictor.as_ref();
            work.is_decode() && Row::new(work, 0).is_accepted(predictor.and_then(|predictor| predictor.latest_sample))
        })
    }

    /// Returns whether it has taken this step. It precedes the jobs that this stage's samples have rejected.
    pub(super) fn run_idle_drafts(&mut self, pool: &mut ComputePool, now: Instant) -> bool {
        let slots = Vec::from_iter(self.list_idle_drafts());
        let Some(fence) = self.fence.filter(|_| !slots.is_empty()) else { return false };
        let has_prompt = self.queue.list_front_jobs().any(|(_, job)| !job.work.is_decode());
        if self.has_accepted_job() || (has_prompt && now < self.draft_history.prompt_deadline) {
            return false;
        }
        self.advance_runs(pool, &slots);
        self.draft_history.prompt_deadline = now + (1 + PROMPT_TIME_RATIO) * self.measure_time_since(now);
        for slot in slots {
            if let Some(run) =
                self.slots[slot as usize].predictor.as_mut().and_then(|predictor| predictor.take_new_drafts())
            {
                self.context.send_frame(Frame::Drafts(fence, slot, run));
            }
        }
        true
    }

    /// Advances the runs of `slots` by one position. Only those that have repeated their drafts pass the output head.
    fn advance_runs(&mut self, pool: &mut ComputePool, slots: &[u32]) {
        self.try_advance_runs(pool, slots).unwrap_or_else(|error| self.stop_drafts(slots, &error));
    }

    fn try_advance_runs(&mut self, pool: &mut ComputePool, slots: &[u32]) -> Result<(), EngineError> {
        let (model, started_at) = (&mut self.resources.model, self.context.get_time());
        let selected = self.slots.iter_mut().zip(0..).filter(|(_, index)| slots.contains(index));
        let (mut states, mut tokens, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for predictor in
            selected.filter_map(|(slot, _)| slot.predictor.as_deref_mut()).take(DraftState::MAX_BATCH_LENGTH)
        {
            let SessionPredictor {
                run: Some((state, _)),
                latest_sample: Some((position, token)),
                sampler,
                drafts,
                has_new_drafts,
                ..
            } = predictor
            else {
                continue;
            };
            let depth = state.get_depth();
            tokens.push(drafts[..depth].last().map_or(*token, |draft| draft.token));
            if depth == drafts.len() {
                *has_new_drafts = true;
                outputs.push((states.len(), *position + 1 + depth as u32, sampler, drafts));
            }
            states.push(state);
        }
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        model.advance_drafts(pool, &mut states, &tokens)?;
        let states = Vec::from_iter(outputs.iter().map(|&(index, ..)| &*states[index]));
        model.compute_draft_logits(pool, &states, |index, logits| {
            let (_, position, sampler, drafts) = &mut outputs[index];
            let earlier_tokens = Vec::from_iter(drafts.iter().map(|draft| draft.token));
            let (token, confidence) = sampler.draft_token(logits, *position, &earlier_tokens);
            tracing::trace!(position = *position, depth = drafts.len() + 1);
            drafts.push(Draft { token, confidence });
        })?;
        if !states.is_empty() {
            self.draft_history.record_step(self.context.get_time() - started_at);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drafts_resume_after_a_first_step_that_took_a_hundred_trips() {
        let setup = SessionSetup { sampling: Default::default(), generated_tokens: Vec::new(), page_copy: None };
        let (predictor, mut history) = (SessionPredictor::new(&setup), DraftHistory::new(Instant::now()));
        let costs = DraftCosts { per_row: 0.4, per_work: 1.0, delays_other_sessions: false, contention: 1.0 };
        history.record_step(Duration::from_millis(100));
        let token_count = (0..1000).position(|_| {
            history.record_sample(None, 0);
            predictor.is_row_profitable(&history, costs, history.estimate_step_fraction(1e6))
        });
        assert!(token_count.is_some_and(|count| (10..30).contains(&count)), "{token_count:?}");
    }
}
