//! Turns the logits of one session into tokens at the last stage.
//!
//! A grammar can take seconds to compile, to replay or to yield one mask. A session that has one is therefore sampled
//! on a thread of its own, where it delays no other session.

use crate::ring::frame::{Completion, SessionSetup, Work};
use layerpool_engine::{EngineError, GrammarCompiler, Sampler};
use layerpool_types::SampledToken;
use std::sync::{Arc, mpsc};

/// For each job, call `sample_row` with the logits of its sampled rows in order, and then `complete_work`.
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

struct SamplingState {
    sampler: Sampler,
    /// Of the current job.
    tokens: Vec<SampledToken>,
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
            SamplingState { sampler, tokens: Vec::new(), send_completion }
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

    pub fn sample_row(&mut self, work: &Work, logits: &[f32]) {
        let first_position = work.get_certain_end_position();
        if let Location::Inline(state) = &mut self.0 {
            return state.sample_row(first_position, &work.draft_tokens, logits);
        }
        let (draft_tokens, logits) = (work.draft_tokens.clone(), logits.to_vec());
        self.run_task(move |state| state.sample_row(first_position, &draft_tokens, &logits));
    }

    pub fn complete_work(&mut self, work: &Work) {
        let (slot, timing) = (work.slot, work.timing);
        let (end_position, decode_serial) = (work.get_end_position(), work.get_decode_serial());
        self.run_task(move |state| {
            let tokens = std::mem::take(&mut state.tokens);
            (state.send_completion)(Completion { slot, end_position, decode_serial, tokens, timing });
        });
    }

    pub fn run_after_completions(&mut self, task: impl FnOnce() + Send + 'static) {
        self.run_task(|_| task());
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
    fn sample_row(&mut self, first_position: u32, draft_tokens: &[u32], logits: &[f32]) {
        // The sampler never sees a row after a rejected one, so its penalties count delivered tokens only.
        if self.tokens.iter().zip(draft_tokens).all(|(token, &draft)| token.id == draft) {
            self.tokens.push(self.sampler.sample_token(logits, first_position + self.tokens.len() as u32));
        }
    }
}
