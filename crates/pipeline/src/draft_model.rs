//! A small model that drafts for the streams of any number of chains. See `journal/draft-models.md`.
//!
//! `scheduler` decides and performs no I/O, `executor` runs its steps in the compute thread's idle time, and `link`
//! connects it to first stages. No chain waits for any of them.

pub mod executor;
pub mod link;
pub mod scheduler;

use crate::scheduler::DraftDemand;
use layerpool_types::{PageScopes, SamplingParameters};
use serde::{Deserialize, Serialize};

/// What a first stage tells the drafter about one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DraftCommand {
    Open(Box<DraftStream>),
    /// The tokens that were sampled since the previous command.
    Advance(Vec<u32>, DraftDemand),
    Close,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftStream {
    pub scopes: PageScopes,
    /// In a shared scope, the tokens that the chain may reuse. Earlier drafts would reveal a longer cached prefix.
    pub max_cached_count: Option<usize>,
    /// The prompt, and from `output_start` on the output so far.
    pub tokens: Vec<u32>,
    pub output_start: usize,
    /// Of the drafts that the chain can use.
    pub end_position: usize,
    pub stop_tokens: Vec<u32>,
    pub sampling: SamplingParameters,
    pub demand: DraftDemand,
}
