//! The memory of one grammar worker: what a plan reserves for it, and what a session asks for.

use super::parser::STACK_BYTES;
use super::protocol::MAX_HEAP_BYTES;
use super::{GrammarError, MAX_SCHEMA_BYTES};

/// The part of the process's fixed overhead that tokenizers and workers may use. It holds a worker's stack, or all of
/// a worker for a byte-level vocabulary.
pub const OVERHEAD_BYTES: usize = STACK_BYTES;
/// A step starts only if its worker's heap may grow by this.
pub const MIN_STEP_BYTES: usize = 1 << 20;

/// Measured: a worker without a grammar has this, plus `TRIE_BYTES_PER_TOKEN`.
const PROCESS_BYTES: usize = 3 << 20;
const TRIE_BYTES_PER_TOKEN: usize = 160;
/// Trained models have at least this many tokens. A smaller vocabulary is that of a scaled-down model, whose budgets
/// are scaled down too.
const FULL_TOKEN_COUNT: usize = 32_000;
/// The heap that `OVERHEAD_BYTES` holds beside a worker's process and an ordinary stack.
const OVERHEAD_HEAP_BYTES: usize = 24 << 20;
/// The heap includes the parser's history, which takes about 10 bytes for each token and optional property. A long text
/// may therefore have this for each token instead of `MAX_HEAP_BYTES`, if the budget allows.
const MAX_HEAP_BYTES_PER_TOKEN: usize = 32 << 10;

/// What a plan reserves for one worker of a vocabulary of `token_count` tokens.
pub fn count_grammar_worker_bytes(token_count: usize) -> u64 {
    (TRIE_BYTES_PER_TOKEN * token_count + scale_bytes(PROCESS_BYTES + MAX_HEAP_BYTES, token_count)) as u64
}

fn scale_bytes(byte_count: usize, token_count: usize) -> usize {
    byte_count * token_count.min(FULL_TOKEN_COUNT) / FULL_TOKEN_COUNT
}

/// What the worker of one session needs.
pub struct MemoryDemand {
    pub pool_id: u64,
    pub session_id: u64,
    /// The process, its token tries and its stack.
    pub fixed_bytes: usize,
    /// The heap that the only worker of a last stage gets, however full the budget is.
    guaranteed_heap_bytes: usize,
    /// The lowest heap limit for a worker that has to replay the session's text.
    pub replay_bytes: usize,
}

impl MemoryDemand {
    pub fn new(pool_id: u64, session_id: u64, token_count: usize, grammar_bytes: usize) -> Self {
        // The depth of llguidance's recursion grows with the grammar's length.
        let stack_bytes = STACK_BYTES / MAX_SCHEMA_BYTES * grammar_bytes.min(MAX_SCHEMA_BYTES);
        Self {
            pool_id,
            session_id,
            fixed_bytes: PROCESS_BYTES + TRIE_BYTES_PER_TOKEN * token_count + stack_bytes,
            guaranteed_heap_bytes: scale_bytes(MAX_HEAP_BYTES, token_count).max(OVERHEAD_HEAP_BYTES),
            replay_bytes: MIN_STEP_BYTES,
        }
    }

    /// Call this after a replay of `token_count` tokens has reached `limit_bytes`. Fails if no higher limit is possible.
    pub fn raise_replay_bytes(&mut self, limit_bytes: usize, token_count: usize) -> Result<(), GrammarError> {
        // A grant is below the demand only if its worker is alone, and has all that the budget leaves.
        let has_all_memory = limit_bytes < self.replay_bytes;
        let max_bytes = if has_all_memory { self.guaranteed_heap_bytes } else { MAX_HEAP_BYTES };
        let max_bytes = max_bytes.max(MAX_HEAP_BYTES_PER_TOKEN * token_count);
        if limit_bytes >= max_bytes {
            return Err(GrammarError::Invalid(format!("it needs more than {} MiB of memory", limit_bytes >> 20)));
        }
        if has_all_memory {
            return Err(GrammarError::InsufficientMemory { heap_bytes: limit_bytes });
        }
        self.replay_bytes = max_bytes.min(2 * limit_bytes);
        Ok(())
    }
}
