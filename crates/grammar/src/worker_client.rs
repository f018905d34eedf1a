//! The node's side of grammar workers.
//!
//! Masks fill a cache of lexer states that llguidance never trims. A worker that reaches its heap limit is therefore
//! replaced by one that replays the text, and a grammar fails only if that worker reaches the highest possible limit. This
//! is also how a resumed stream starts, so neither an interruption nor an eviction changes the result.

use super::parser::TokenList;
use super::protocol::{
    CPU_LIMIT_EXIT_CODE, MAX_STEP_CPU_TIME, WorkerReply, WorkerRequest, read_message, write_message,
};
use super::token_mask::TokenMask;
use super::worker_memory::{MIN_STEP_BYTES, MemoryDemand};
use super::worker_table::{Grant, WorkerTable};
use super::{GrammarError, convert_error, encode_forced_text};
use layerpool_platform::{HEAP_LIMIT_EXIT_CODE, create_worker_command};
use layerpool_tokenizer::Tokenizer;
use std::io::{self, BufReader};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Of new workers, per mask. A grammar that crashes its worker cannot be told from a worker that something else has killed.
const MAX_CRASH_COUNT: usize = 2;

/// The workers of all vocabularies share the memory of this process.
pub(super) static WORKERS: WorkerTable<Worker> = WorkerTable::new();
/// Of pools and sessions.
static NEXT_ID: AtomicU64 = AtomicU64::new(0);

/// Lets another kind of worker process, or a parser, use the memory of grammar workers. Waits until `heap_bytes` are free, or until no
/// other worker runs, and calls `run_worker` with its heap limit. Returns `None` if `is_cancelled` ends the wait.
pub fn lend_worker_memory<T>(
    heap_bytes: usize,
    is_cancelled: &dyn Fn() -> bool,
    run_worker: impl FnOnce(usize) -> T,
) -> Option<T> {
    let id = NEXT_ID.fetch_add(1, Relaxed);
    let mut demand = MemoryDemand::new(id, id, 0, 0);
    demand.replay_bytes = heap_bytes;
    let (grant, _) = WORKERS.acquire_grant(&demand, is_cancelled)?;
    Some(run_worker(grant.heap_limit_bytes))
}

/// The workers of one vocabulary.
pub struct WorkerPool {
    id: u64,
    argument: &'static str,
    tokenizer: Arc<Tokenizer>,
}

impl WorkerPool {
    pub fn new(argument: &'static str, tokenizer: Arc<Tokenizer>) -> Self {
        let id = NEXT_ID.fetch_add(1, Relaxed);
        WORKERS.insert_pool(id, Arc::as_ptr(&tokenizer).addr(), tokenizer.count_heap_bytes());
        Self { id, argument, tokenizer }
    }

    fn start_worker(&self) -> io::Result<Worker> {
        let mut command = create_worker_command()?;
        let mut process =
            command.arg(self.argument).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both streams are piped");
        let mut worker = Worker { process, input, output: BufReader::new(output), token_count: None };
        write_message(&mut worker.input, &WorkerRequest::SetVocabulary(TokenList::new(&self.tokenizer)))?;
        loop {
            if let WorkerReply::Ready = read_message(&mut worker.output)? {
                return Ok(worker);
            }
        }
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        WORKERS.remove_pool(self.id);
    }
}

pub(super) struct Worker {
    process: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    /// The tokens that its parser has accepted. `None` without a parser.
    token_count: Option<usize>,
}

impl Worker {
    /// Returns the mask and the size of the worker's heap, or `None` after a cancellation or a revocation. The outer error means that
    /// the process has ended.
    fn request_mask(
        &mut self,
        session: &WorkerSession,
        grant: &Grant<Worker>,
        is_cancelled: &dyn Fn() -> bool,
    ) -> io::Result<Option<(Result<TokenMask, GrammarError>, usize)>> {
        let tokenizer = &session.pool.tokenizer;
        let token_count = self.token_count.replace(session.tokens.len());
        let request = WorkerRequest::ComputeMask {
            grammar: token_count.is_none().then(|| session.grammar.clone()),
            tokens: session.tokens[token_count.unwrap_or(0)..].to_vec(),
            heap_limit_bytes: grant.heap_limit_bytes,
        };
        write_message(&mut self.input, &request)?;
        while !is_cancelled() {
            match read_message(&mut self.output)? {
                WorkerReply::Mask { mask, heap_bytes } => return Ok(Some((mask, heap_bytes))),
                WorkerReply::EncodeText(bytes) => {
                    write_message(&mut self.input, &WorkerRequest::EncodedText(encode_forced_text(tokenizer, &bytes)))?;
                }
                WorkerReply::Busy if grant.is_revoked() => break,
                WorkerReply::Busy | WorkerReply::Ready => {}
            }
        }
        Ok(None)
    }

    /// Returns whether the process is still running.
    fn release_grammar(&mut self) -> bool {
        self.token_count = None;
        write_message(&mut self.input, &WorkerRequest::ReleaseGrammar).is_ok()
    }

    pub(super) fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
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
    demand: MemoryDemand,
    /// Of the token after `tokens`.
    mask: Option<TokenMask>,
}

impl WorkerSession {
    pub fn new(pool: Arc<WorkerPool>, grammar: &str) -> Self {
        let token_count = pool.tokenizer.get_token_count();
        let demand = MemoryDemand::new(pool.id, NEXT_ID.fetch_add(1, Relaxed), token_count, grammar.len());
        Self { pool, grammar: grammar.to_owned(), tokens: Vec::new(), demand, mask: None }
    }

    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        if self.mask.take().is_some_and(|mask| !mask.allows_token(id)) {
            return Err(GrammarError::Invalid(format!("token {id} cannot follow")));
        }
        self.tokens.push(id);
        Ok(())
    }

    pub fn compute_mask(&mut self, is_cancelled: &dyn Fn() -> bool) -> Result<&TokenMask, GrammarError> {
        let mask = self.mask.take().map_or_else(|| self.request_mask(is_cancelled), Ok)?;
        Ok(self.mask.insert(mask))
    }

    fn request_mask(&mut self, is_cancelled: &dyn Fn() -> bool) -> Result<TokenMask, GrammarError> {
        let build_cancellation = || convert_error("the request was cancelled");
        let mut crash_count = 0;
        while crash_count < MAX_CRASH_COUNT {
            let (grant, worker) = WORKERS.acquire_grant(&self.demand, is_cancelled).ok_or_else(build_cancellation)?;
            if grant.heap_limit_bytes < MIN_STEP_BYTES {
                return Err(GrammarError::InsufficientMemory { heap_bytes: grant.heap_limit_bytes });
            }
            let is_new = worker.is_none();
            let mut worker = worker.map_or_else(|| self.pool.start_worker(), Ok).map_err(|error| {
                tracing::warn!(%error, "a grammar worker cannot start");
                GrammarError::WorkerUnavailable(error.to_string())
            })?;
            let has_cached_states = worker.token_count.is_some();
            if let Ok(reply) = worker.request_mask(self, &grant, is_cancelled) {
                let Some((mask, heap_bytes)) = reply else {
                    if is_cancelled() {
                        return Err(build_cancellation());
                    }
                    continue;
                };
                grant.suspend_worker(worker, heap_bytes);
                return mask;
            }
            match worker.stop_process() {
                Some(HEAP_LIMIT_EXIT_CODE) if !has_cached_states => {
                    self.demand.raise_replay_bytes(grant.heap_limit_bytes, self.tokens.len())?
                }
                Some(CPU_LIMIT_EXIT_CODE) => {
                    let message = format!("one step needs more than {MAX_STEP_CPU_TIME:?} of CPU time");
                    return Err(GrammarError::Invalid(message));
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
        WORKERS.release_session(self.demand.session_id, Worker::release_grammar);
    }
}
