//! The node's side of grammar workers.
//!
//! Masks fill a cache of lexer states that llguidance never trims. A worker that reaches its heap limit is therefore
//! replaced by one that replays the text, and a grammar fails only if that worker reaches a limit too. This is also how
//! a resumed stream starts, so an interruption does not change the result.

use super::parser::{TokenList, TokenMask};
use super::protocol::{
    CPU_LIMIT_EXIT_CODE, MAX_HEAP_BYTES, MAX_STEP_CPU_TIME, WorkerReply, WorkerRequest, read_message, write_message,
};
use super::{GrammarError, convert_error, encode_forced_text};
use crate::Tokenizer;
use layerpool_platform::{HEAP_LIMIT_EXIT_CODE, create_worker_command};
use parking_lot::Mutex;
use std::io::{self, BufReader};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;

const MAX_IDLE_WORKER_COUNT: usize = 2;
/// Of new workers, per mask. A grammar that crashes its worker cannot be told from a worker that something else has killed.
const MAX_CRASH_COUNT: usize = 2;

/// Keeps idle workers, since building the token tries takes up to a second.
pub struct WorkerPool {
    argument: &'static str,
    tokenizer: Arc<Tokenizer>,
    idle_workers: Mutex<Vec<Worker>>,
}

impl WorkerPool {
    pub fn new(argument: &'static str, tokenizer: Arc<Tokenizer>) -> Self {
        Self { argument, tokenizer, idle_workers: Mutex::default() }
    }

    fn acquire_worker(&self) -> io::Result<Worker> {
        if let Some(worker) = self.idle_workers.lock().pop() {
            return Ok(worker);
        }
        let mut command = create_worker_command()?;
        let mut process =
            command.arg(self.argument).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both streams are piped");
        Ok(Worker { process, input, output: BufReader::new(output), has_vocabulary: false, token_count: None })
    }

    fn release_worker(&self, mut worker: Worker) {
        worker.token_count = None;
        let is_running = write_message(&mut worker.input, &WorkerRequest::ReleaseGrammar).is_ok();
        let mut idle_workers = self.idle_workers.lock();
        if is_running && idle_workers.len() < MAX_IDLE_WORKER_COUNT {
            idle_workers.push(worker);
        }
    }
}

struct Worker {
    process: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    has_vocabulary: bool,
    /// The tokens that its parser has accepted. `None` without a parser.
    token_count: Option<usize>,
}

impl Worker {
    /// `None` after a cancellation. The outer error means that the process has ended.
    fn request_mask(
        &mut self,
        session: &WorkerSession,
        is_cancelled: &dyn Fn() -> bool,
    ) -> io::Result<Option<Result<TokenMask, GrammarError>>> {
        let tokenizer = &session.pool.tokenizer;
        if !std::mem::replace(&mut self.has_vocabulary, true) {
            write_message(&mut self.input, &WorkerRequest::SetVocabulary(TokenList::new(tokenizer)))?;
        }
        let token_count = self.token_count.replace(session.tokens.len());
        let request = WorkerRequest::ComputeMask {
            grammar: token_count.is_none().then(|| session.grammar.clone()),
            tokens: session.tokens[token_count.unwrap_or(0)..].to_vec(),
        };
        write_message(&mut self.input, &request)?;
        while !is_cancelled() {
            match read_message(&mut self.output)? {
                WorkerReply::Mask(mask) => return Ok(Some(mask)),
                WorkerReply::EncodeText(bytes) => {
                    write_message(&mut self.input, &WorkerRequest::EncodedText(encode_forced_text(tokenizer, &bytes)))?;
                }
                WorkerReply::Busy => {}
            }
        }
        Ok(None)
    }

    /// Returns the exit code of a process that had already exited.
    fn stop_process(&mut self) -> Option<i32> {
        _ = self.process.kill();
        self.process.wait().ok()?.code()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.stop_process();
    }
}

/// One text in one grammar.
pub struct WorkerSession {
    pool: Arc<WorkerPool>,
    grammar: String,
    tokens: Vec<u32>,
    worker: Option<Worker>,
    /// Of the token after `tokens`.
    mask: Option<TokenMask>,
}

impl WorkerSession {
    pub fn new(pool: Arc<WorkerPool>, grammar: &str) -> Self {
        Self { pool, grammar: grammar.to_owned(), tokens: Vec::new(), worker: None, mask: None }
    }

    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        let (word_index, bit_index) = ((id / u32::BITS) as usize, id % u32::BITS);
        if self.mask.take().is_some_and(|mask| mask.get(word_index).is_none_or(|word| word >> bit_index & 1 == 0)) {
            return Err(GrammarError(format!("token {id} cannot follow")));
        }
        self.tokens.push(id);
        Ok(())
    }

    pub fn compute_mask(&mut self, is_cancelled: &dyn Fn() -> bool) -> Result<&TokenMask, GrammarError> {
        let mask = self.mask.take().map_or_else(|| self.request_mask(is_cancelled), Ok)?;
        Ok(self.mask.insert(mask))
    }

    fn request_mask(&mut self, is_cancelled: &dyn Fn() -> bool) -> Result<TokenMask, GrammarError> {
        let mut crash_count = 0;
        while crash_count < MAX_CRASH_COUNT {
            let has_cached_states = self.worker.is_some();
            let mut worker = self.worker.take().map_or_else(|| self.pool.acquire_worker(), Ok).map_err(|error| {
                tracing::warn!(%error, "a grammar worker cannot start");
                GrammarError(format!("a grammar worker cannot start: {error}"))
            })?;
            let is_new = !worker.has_vocabulary;
            if let Ok(reply) = worker.request_mask(self, is_cancelled) {
                let mask = reply.ok_or_else(|| convert_error("the request was cancelled"))?;
                self.worker = Some(worker);
                return mask;
            }
            match worker.stop_process() {
                Some(HEAP_LIMIT_EXIT_CODE) if !has_cached_states => {
                    return Err(GrammarError(format!("it needs more than {} MiB of memory", MAX_HEAP_BYTES >> 20)));
                }
                Some(CPU_LIMIT_EXIT_CODE) => {
                    return Err(GrammarError(format!("one step needs more than {MAX_STEP_CPU_TIME:?} of CPU time")));
                }
                // A worker exits with 0 when it has been idle.
                Some(HEAP_LIMIT_EXIT_CODE | 0) => {}
                _ => crash_count += usize::from(is_new),
            }
        }
        Err(convert_error("it crashes the grammar compiler"))
    }
}

impl Drop for WorkerSession {
    fn drop(&mut self) {
        if let Some(worker) = self.worker.take() {
            self.pool.release_worker(worker);
        }
    }
}
