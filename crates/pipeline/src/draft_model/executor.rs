//! Runs the draft model, one layer at a time.

use super::{
    DraftCommand,
    scheduler::{DraftScheduler, DraftStep, DraftStreamId},
};
use crate::{
    executor::StageResources,
    scheduler::{Draft, DraftRun, RequestId},
    stage::statistics::Statistics,
};
use layerpool_engine::{ComputePool, EngineError, Sampler, Segment};
use layerpool_types::DraftReplay;
use std::{collections::BTreeMap, sync::Arc, time::Instant};
use tokio::sync::mpsc;

pub enum DraftTask {
    AddLink(u64, mpsc::UnboundedSender<(RequestId, DraftRun)>),
    /// Also closes its streams.
    RemoveLink(u64),
    HandleCommand(DraftStreamId, DraftCommand),
    ClearCache,
}

struct StreamState {
    sampler: Sampler,
    seed: u64,
    output_start: usize,
    /// Of the rows that are between two layers.
    activations: Vec<f32>,
}

pub struct DraftExecutor {
    resources: StageResources,
    scheduler: DraftScheduler,
    streams: BTreeMap<DraftStreamId, StreamState>,
    links: BTreeMap<u64, mpsc::UnboundedSender<(RequestId, DraftRun)>>,
    statistics: Arc<Statistics>,
    replay: Option<DraftReplay>,
}

impl DraftExecutor {
    pub fn new(resources: StageResources, scheduler: DraftScheduler, statistics: Arc<Statistics>) -> Self {
        Self { resources, scheduler, streams: BTreeMap::new(), links: BTreeMap::new(), statistics, replay: None }
    }

    /// For benchmarks: the model is computed as usual, and `replay` replaces its drafts.
    pub fn with_replay(self, replay: Option<DraftReplay>) -> Self {
        Self { replay, ..self }
    }

    pub fn has_work(&self) -> bool {
        self.scheduler.select_step().is_some()
    }

    pub fn handle_task(&mut self, task: DraftTask) {
        match task {
            DraftTask::AddLink(link, sender) => _ = self.links.insert(link, sender),
            DraftTask::RemoveLink(link) => {
                self.links.remove(&link);
                for id in Vec::from_iter(self.streams.keys().copied().filter(|id| id.0 == link)) {
                    self.handle_command(id, DraftCommand::Close);
                }
            }
            DraftTask::HandleCommand(id, command) if self.links.contains_key(&id.0) => self.handle_command(id, command),
            DraftTask::HandleCommand(..) => {}
            DraftTask::ClearCache => self.scheduler.clear_cache(),
        }
    }

    /// Runs one layer, if its priority exceeds `other_priority`. Returns whether it did.
    pub fn run_step(&mut self, pool: &mut ComputePool, other_priority: f32) -> bool {
        let Some(step) = self.scheduler.select_step().filter(|step| step.priority > other_priority) else {
            return false;
        };
        let started_at = Instant::now();
        pool.reserve_threads(usize::MAX);
        if let Err(error) = self.run_layer(pool, &step).and_then(|()| self.sample_drafts(pool, &step)) {
            tracing::error!("the draft model drops {} streams: {error}", step.segments.len());
            step.segments.into_iter().for_each(|(id, _)| self.handle_command(id, DraftCommand::Close));
        }
        self.statistics.record_draft_model_time(started_at.elapsed());
        true
    }

    fn handle_command(&mut self, id: DraftStreamId, command: DraftCommand) {
        let output_tokens = match &command {
            DraftCommand::Open(stream) => {
                let sampler = Sampler::new(stream.sampling.clone(), None);
                let (seed, output_start) = (stream.sampling.seed, stream.output_start.min(stream.tokens.len()));
                self.streams.insert(id, StreamState { sampler, seed, output_start, activations: Vec::new() });
                &stream.tokens[output_start..]
            }
            DraftCommand::Advance(tokens, _) => tokens,
            DraftCommand::Close => {
                self.streams.remove(&id);
                &[][..]
            }
        };
        if let Some(stream) = self.streams.get_mut(&id) {
            output_tokens.iter().for_each(|&token| stream.sampler.accept_token(token));
        }
        if let Some(run) = self.scheduler.handle_command(id, command) {
            _ = self.links[&id.0].send((id.1, run));
        }
    }

    fn run_layer(&mut self, pool: &mut ComputePool, step: &DraftStep) -> Result<(), EngineError> {
        let (model, mut segments) = (&mut self.resources.model, Vec::new());
        for (&id, StreamState { activations, .. }) in &mut self.streams {
            let Some((_, positions)) = step.segments.iter().find(|(other, _)| *other == id) else { continue };
            if step.layer == 0 {
                // The served model may have further special tokens.
                let last_token = model.get_vocabulary_size() as u32 - 1;
                let tokens = self.scheduler.get_tokens(id).0[positions.clone()].iter();
                *activations = vec![0.0; positions.len() * model.get_row_width()];
                model.embed_tokens(
                    &Vec::from_iter(tokens.map(|&token| layerpool_types::get_token_id(token).min(last_token))),
                    activations,
                )?;
            }
            let (start_position, page_table) = (positions.start as u32, self.scheduler.get_pages(id));
            segments.push(Segment { activations, start_position, page_table, state: Default::default() });
        }
        model.run_layers(pool, step.layer..step.layer + 1, &mut segments)
    }

    fn sample_drafts(&mut self, pool: &mut ComputePool, step: &DraftStep) -> Result<(), EngineError> {
        let (ids, model) = (self.scheduler.finish_step(step), &mut self.resources.model);
        let get_last_row = |id| self.streams[id].activations.rchunks(model.get_row_width()).next();
        let rows = Vec::from_iter(ids.iter().filter_map(get_last_row));
        model.compute_logits(pool, &rows, |index, logits| {
            let id @ (link, request_id) = ids[index];
            let (tokens, drafts) = self.scheduler.get_tokens(id);
            let StreamState { sampler, seed, output_start, .. } = &self.streams[&id];
            let (mut token, mut confidence) = sampler.draft_token(logits, tokens.len() as u32, drafts);
            if let Some(replay) = &self.replay {
                (token, confidence) = replay.draft_token(*seed, &tokens[*output_start..]).unwrap_or((token, 0.0));
            }
            _ = self.links[&link].send((request_id, self.scheduler.record_draft(id, Draft { token, confidence })));
        })
    }
}
