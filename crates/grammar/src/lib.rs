//! Token masks for constrained decoding, computed by llguidance.
//!
//! A grammar describes the text that [`crate::StreamDecoder`] produces, so it does not depend on which markers are
//! single tokens. Control tokens that decode to no text are never allowed, except a stop token where the text may end.
//!
//! A small grammar can make llguidance use any amount of time, heap or stack. A program that accepts grammars from
//! clients therefore calls [`enable_grammar_workers`], and each grammar then runs in a child process that has limits.

mod escape_decoder;
mod number_override;
mod number_spellings;
mod output_text;
mod parser;
mod protocol;
mod reasoning_guard;
mod token_mask;
pub mod tool_format;
mod worker;
mod worker_client;
mod worker_memory;
mod worker_table;

pub use number_spellings::allow_number_spellings;
pub use output_text::{StreamDecoder, THINK_END, THINK_START, get_hidden_text, is_format_marker};
pub use reasoning_guard::guard_reasoning;
pub use worker::run_grammar_worker;
pub use worker_client::lend_worker_memory;
pub use worker_memory::{OVERHEAD_BYTES, count_grammar_worker_bytes};
pub use worker_table::{count_grammar_budget_bytes, set_grammar_budget};

use layerpool_tokenizer::Tokenizer;
use parking_lot::Mutex;
use parser::{GrammarParser, GrammarParserFactory, TokenList};
use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use worker_client::{WorkerPool, WorkerSession};

/// Of all schemas of a request.
pub const MAX_SCHEMA_BYTES: usize = 256 << 10;
/// A grammar travels with the first chunk of its prompt. The rules of a property are longer than its schema.
pub const MAX_GRAMMAR_BYTES: usize = 4 * MAX_SCHEMA_BYTES;
const MAX_VALID_HASH_COUNT: usize = 256;
/// Between the Lark text of a grammar, which has no such character, and the text that the output continues.
const CONTINUED_TEXT_SEPARATOR: char = '\0';

static WORKER_ARGUMENT: OnceLock<&str> = OnceLock::new();

/// When this program is started with `argument`, it must call [`run_grammar_worker`].
pub fn enable_grammar_workers(argument: &'static str) {
    WORKER_ARGUMENT.get_or_init(|| argument);
}

/// Changes `grammar` into that of the texts which can follow `text` in it.
pub fn append_continued_text(grammar: &mut String, text: &str) {
    grammar.push(CONTINUED_TEXT_SEPARATOR);
    grammar.push_str(text);
}

#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum GrammarError {
    /// The grammar is malformed, unsatisfiable or too complex.
    #[error("{0}")]
    Invalid(String),
    /// Retrying later can help.
    #[error("a grammar worker cannot start: {0}")]
    WorkerUnavailable(String),
    /// Retrying with a higher memory budget can help.
    #[error("the memory budget leaves a grammar worker only {} MiB of heap", heap_bytes >> 20)]
    InsufficientMemory { heap_bytes: usize },
}

/// Later lines of llguidance's messages quote the grammar.
fn convert_error(error: impl ToString) -> GrammarError {
    GrammarError::Invalid(error.to_string().lines().next().unwrap_or_default().to_owned())
}

fn encode_forced_text(tokenizer: &Tokenizer, bytes: &[u8]) -> Vec<u32> {
    tokenizer.encode_with_control_tokens(&String::from_utf8_lossy(bytes), |text| Cow::Borrowed(text))
}

pub struct GrammarCompiler {
    tokenizer: Arc<Tokenizer>,
    workers: Option<Arc<WorkerPool>>,
    /// Built for the first grammar that runs in this process.
    factory: OnceLock<Result<GrammarParserFactory, GrammarError>>,
    /// Of the grammars that have passed `check_grammar`, oldest first.
    valid_hashes: Mutex<VecDeque<blake3::Hash>>,
}

impl GrammarCompiler {
    pub fn new(tokenizer: Arc<Tokenizer>) -> Self {
        let workers = WORKER_ARGUMENT.get().map(|argument| Arc::new(WorkerPool::new(argument, tokenizer.clone())));
        Self { tokenizer, workers, factory: OnceLock::new(), valid_hashes: Mutex::default() }
    }

    /// `grammar` is in llguidance's variant of Lark.
    pub fn compile_grammar(&self, grammar: &str) -> Result<GrammarMatcher, GrammarError> {
        self.compile_grammar_until(grammar, &|| false)
    }

    /// Compiles `grammar` unless it has passed recently, so that a repeated grammar evicts no session's worker.
    /// Fails soon after `is_cancelled` returns true. A result is reused only within its `scope`, since the response time
    /// would reveal the grammar to others.
    pub fn check_grammar(
        &self,
        grammar: &str,
        scope: &[u8; 32],
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<(), GrammarError> {
        if self.has_passed_check(grammar, scope) {
            return Ok(());
        }
        match self.compile_grammar_until(grammar, is_cancelled) {
            // Only the last stage has a worker in its plan, and it compiles the grammar in any case.
            Err(GrammarError::InsufficientMemory { .. }) => return Ok(()),
            result => drop(result?),
        }
        let mut hashes = self.valid_hashes.lock();
        if hashes.len() == MAX_VALID_HASH_COUNT {
            hashes.pop_front();
        }
        hashes.push_back(blake3::keyed_hash(scope, grammar.as_bytes()));
        Ok(())
    }

    /// Whether `grammar` has passed `check_grammar` recently.
    pub fn has_passed_check(&self, grammar: &str, scope: &[u8; 32]) -> bool {
        let hash = blake3::keyed_hash(scope, grammar.as_bytes());
        self.valid_hashes.lock().contains(&hash)
    }

    fn compile_grammar_until(
        &self,
        grammar: &str,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<GrammarMatcher, GrammarError> {
        if grammar.len() > MAX_GRAMMAR_BYTES {
            return Err(GrammarError::Invalid(format!(
                "the grammar has {} bytes; the limit is {MAX_GRAMMAR_BYTES}",
                grammar.len()
            )));
        }
        if let Some(workers) = &self.workers {
            let mut session = WorkerSession::new(workers.clone(), grammar);
            session.compute_mask(is_cancelled)?;
            return Ok(GrammarMatcher(Location::Worker(session)));
        }
        let build_factory = || {
            let tokenizer = self.tokenizer.clone();
            let tokens = TokenList::new(&tokenizer);
            GrammarParserFactory::new(tokens, Box::new(move |bytes| encode_forced_text(&tokenizer, bytes)))
        };
        let factory = self.factory.get_or_init(build_factory).as_ref().map_err(Clone::clone)?;
        let parser = parser::run_on_large_stack(|| {
            let mut parser = factory.create_parser(grammar.to_owned());
            parser.compute_mask().map(|_| parser)
        })?;
        Ok(GrammarMatcher(Location::Inline(Box::new(parser))))
    }
}

/// The state of one text in a grammar. It depends on the accepted tokens alone.
pub struct GrammarMatcher(Location);

enum Location {
    Inline(Box<GrammarParser>),
    Worker(WorkerSession),
}

impl GrammarMatcher {
    /// Sets the logit of every token that cannot follow to negative infinity.
    pub fn mask_logits(&mut self, logits: &mut [f32]) -> Result<(), GrammarError> {
        let mask = match &mut self.0 {
            Location::Inline(parser) => &parser.compute_mask()?,
            Location::Worker(session) => session.compute_mask(&|| false)?,
        };
        mask.apply_to_logits(logits);
        Ok(())
    }

    /// Fails if the token cannot follow. Without a mask for this position, the next mask may fail instead.
    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        match &mut self.0 {
            Location::Inline(parser) => parser.accept_token(id),
            Location::Worker(session) => session.accept_token(id),
        }
    }
}
