//! Turns the logits of one session into tokens at the last stage.
//!
//! A grammar can take seconds to compile, to replay or to yield one mask. A session that has one is therefore sampled
//! on a thread of its own, where it delays no other session.

use crate::{
    ring::frame::{Completion, SessionSetup, Work},
    scheduler::DraftRun,
};
use layerpool_engine::{EngineError, GrammarCompiler, Sampler};
use layerpool_types::SampledToken;
use std::sync::{Arc, mpsc};

/// Call `sample_row` with the logits of all sampled rows in order, and `complete_work` for each job after its rows.
pub struct SessionSampler(Location);

enum Location {
    Inline(Box<SamplingState>),
    /// Each unfinished task holds a clone of `task_token`.
    Thread {
        tasks: mpsc::Sender<(Task, Arc<()>)>,
        task_token: Arc<()>,
    },
}

type Task = Box<dyn FnOnce(&mut SamplingState) + Send>;
type CompletionSink = Box<dyn Fn(Completion) + Send>;

/// A row whose logits are computed.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub position: u32,
    draft_token: Option<u32>,
}

impl Row {
    /// `row_index` counts the sampled rows of `work`.
    pub fn new(work: &Work, row_index: usize) -> Self {
        let draft_index = row_index.checked_sub(usize::from(!work.is_speculative()));
        Self {
            position: work.get_end_position() - (work.count_sampled_rows() - row_index) as u32,
            draft_token: draft_index.map(|index| work.draft_tokens[index]),
        }
    }

    /// A draft row counts only if it continues `latest_sample`, a position and its token.
    pub fn is_accepted(self, latest_sample: Option<(u32, u32)>) -> bool {
        self.draft_token.is_none_or(|token| latest_sample == Some((self.position, token)))
    }
}

struct SamplingState {
    sampler: Sampler,
    /// Its position and its token.
    latest_sample: Option<(u32, u32)>,
    /// Of the jobs that are not completed, each with the position of its row.
    tokens: Vec<(u32, SampledToken)>,
    send_completion: CompletionSink,
}

impl SessionSampler {
    pub fn start_session(
        setup: SessionSetup,
        compiler: Option<Arc<GrammarCompiler>>,
        send_completion: CompletionSink,
    ) -> Result<Self, EngineError> {
        let has_grammar = setup.sampling.grammar.is_some() && compiler.is_some();
        let create_state = move || {
            let mut sampler = Sampler::new(setup.sampling, compiler.as_deref());
            setup.generated_tokens.iter().for_each(|&token| sampler.accept_token(token));
            SamplingState { sampler, latest_sample: None, tokens: Vec::new(), send_completion }
        };
        if !has_grammar {
            return Ok(Self(Location::Inline(Box::new(create_state()))));
        }
        let (tasks, receiver) = mpsc::channel::<(Task, _)>();
        let run_tasks = move || {
            let mut state = create_state();
            receiver.into_iter().for_each(|(task, _token)| task(&mut state));
        };
        std::thread::Builder::new().name("sampler".into()).spawn(run_tasks).map_err(EngineError::ThreadStart)?;
        Ok(Self(Location::Thread { tasks, task_token: Arc::default() }))
    }

    /// `row_index` counts the sampled rows of `work`.
    pub fn sample_row(&mut self, work: &Work, row_index: usize, logits: &[f32]) {
        let row = Row::new(work, row_index);
        if let Location::Inline(state) = &mut self.0 {
            return state.sample_row(row, logits);
        }
        let logits = logits.to_vec();
        self.run_task(move |state| state.sample_row(row, &logits));
    }

    pub fn complete_work(&mut self, work: &Work, drafts: Option<DraftRun>) {
        let (&Work { slot, id, timing, .. }, end_position) = (work, work.get_end_position());
        self.run_task(move |state| {
            let samples = state.tokens.extract_if(.., |(position, _)| *position < end_position);
            let tokens = samples.map(|(_, token)| token).collect();
            (state.send_completion)(Completion { slot, id, end_position, tokens, drafts, timing });
        });
    }

    pub fn has_unfinished_work(&self) -> bool {
        matches!(&self.0, Location::Thread { task_token, .. } if Arc::strong_count(task_token) > 1)
    }

    fn run_task(&mut self, task: impl FnOnce(&mut SamplingState) + Send + 'static) {
        match &mut self.0 {
            Location::Inline(state) => task(state),
            Location::Thread { tasks, task_token } => _ = tasks.send((Box::new(task), task_token.clone())),
        }
    }
}

impl SamplingState {
    /// Penalties and grammars see delivered tokens alone.
    fn sample_row(&mut self, row @ Row { position, .. }: Row, logits: &[f32]) {
        let is_accepted = row.is_accepted(self.latest_sample);
        #[cfg(test)]
        let is_accepted = is_accepted || (SAMPLES_REJECTED_WORKS.get() && self.tokens.is_empty());
        if is_accepted {
            let token = self.sampler.sample_token(logits, position + 1);
            self.latest_sample = Some((position + 1, token.id));
            self.tokens.push((position, token));
        }
    }
}

#[cfg(test)]
thread_local! {
    /// A planted defect: the first row of a work is sampled even if its draft was rejected.
    pub static SAMPLES_REJECTED_WORKS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}
