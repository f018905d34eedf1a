//! A validated, tokenized request and the events that answer it.

use crate::{ChainId, PAGE_TOKENS, PromptImages, ResolvedName};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SamplingParameters {
    pub seed: u64,
    /// Zero selects the largest logit.
    pub temperature: f32,
    /// Zero disables the filter.
    pub top_k: u32,
    pub top_p: f32,
    pub min_p: f32,
    /// These two penalties count generated tokens only.
    pub presence_penalty: f32,
    pub frequency_penalty: f32,
    pub repetition_penalty: Option<RepetitionPenalty>,
    pub logit_bias: Vec<(u32, f32)>,
    /// Restricts the generated text. The syntax is llguidance's variant of Lark.
    pub grammar: Option<String>,
    /// `Some(n)` reports each token's log-probability with the `n` most likely alternatives.
    pub top_logprob_count: Option<u8>,
}

/// Divides the positive logits of tokens that have occurred by `factor`, and multiplies their negative logits by it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepetitionPenalty {
    pub factor: f32,
    /// How many of the most recent tokens count.
    pub window_tokens: u32,
    /// The end of the prompt, as far as it is in the window.
    pub prompt_tokens: Vec<u32>,
}

impl Default for SamplingParameters {
    fn default() -> Self {
        Self {
            seed: 0,
            temperature: 1.0,
            top_k: 0,
            top_p: 1.0,
            min_p: 0.0,
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            repetition_penalty: None,
            logit_bias: Vec::new(),
            grammar: None,
            top_logprob_count: None,
        }
    }
}

/// A secret that identifies one person. Requests of different scopes share no cached KV but that of a `PublicPrefix`, in
/// memory or on disk, because both `cached_tokens` and the time to the first token would reveal the other's prompt.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CacheScope(pub [u8; 32]);

impl fmt::Debug for CacheScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CacheScope(..)")
    }
}

/// The first pages of a prompt, if they hold only the chat template and text that was published to all keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicPrefix {
    /// Replaces the request's own scope for these pages. It is no secret.
    pub scope: CacheScope,
    pub page_count: u32,
}

/// The scopes of all pages of one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageScopes {
    pub public_prefix: Option<PublicPrefix>,
    /// Of the pages after `public_prefix`.
    pub private_scope: CacheScope,
}

impl From<CacheScope> for PageScopes {
    fn from(private_scope: CacheScope) -> Self {
        Self { public_prefix: None, private_scope }
    }
}

impl PageScopes {
    pub fn count_public_tokens(&self) -> usize {
        self.public_prefix.map_or(0, |prefix| prefix.page_count as usize * PAGE_TOKENS as usize)
    }

    /// The number of leading positions whose pages have the same scope in `self` and in `other`.
    pub fn count_common_positions(&self, other: &Self) -> usize {
        let [scope, other_scope] = [self, other].map(|scopes| scopes.public_prefix.map(|prefix| prefix.scope));
        if self == other {
            usize::MAX
        } else if scope == other_scope {
            self.count_public_tokens().min(other.count_public_tokens())
        } else {
            0
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GenerationRequest {
    /// Not empty. Apply `get_token_id` to a token before it enters a model.
    pub prompt: Vec<u32>,
    pub images: PromptImages,
    /// At least one, and `prompt.len() + max_tokens` is within the context.
    pub max_tokens: u32,
    /// Sampling one of these ends the stream. That token is delivered and counted.
    pub stop_tokens: Vec<u32>,
    pub sampling: SamplingParameters,
    /// Requests with equal keys share one turn in the queue.
    pub user_key: u64,
    pub cache_scope: CacheScope,
    /// Shorter than `prompt`.
    pub public_prefix: Option<PublicPrefix>,
    /// The cluster's cache generation when the request arrived. No stage stores its KV after a later `cache clear`.
    pub cache_generation: u64,
    /// Present if several people may share `cache_scope`: the end of the client's own text in `prompt`. Such a request
    /// reuses cached KV only up to an earlier request's `checkpoint_position`, or up to the end of its output.
    pub checkpoint_position: Option<u32>,
    /// Equal for all turns of one conversation, so that routing can send them to the chain that caches their prefix.
    pub conversation_key: u64,
    /// Whether the prompt shows an earlier turn, whose chain is then worth a longer search.
    pub is_follow_up: bool,
    /// It runs only while its chain has no session of another tier.
    pub is_flex: bool,
    /// The request has lost its place in a queue to a change or an outage. If the next queue is full, it waits in its router.
    pub was_accepted: bool,
    /// Its node may cancel it at a stop string or after a tool call, which then is no sign of a client's timeout.
    pub may_end_early: bool,
    /// `None` for a request that did not come through the API.
    pub resolved_name: Option<ResolvedName>,
}

impl GenerationRequest {
    /// The first turn of an anonymous conversation, with default sampling and no stop token.
    pub fn new(prompt: Vec<u32>, max_tokens: u32) -> Self {
        Self {
            prompt,
            images: PromptImages::default(),
            max_tokens,
            stop_tokens: Vec::new(),
            sampling: SamplingParameters::default(),
            user_key: 0,
            cache_scope: CacheScope::default(),
            public_prefix: None,
            cache_generation: 0,
            checkpoint_position: None,
            conversation_key: 0,
            is_follow_up: false,
            is_flex: false,
            was_accepted: false,
            may_end_early: false,
            resolved_name: None,
        }
    }

    pub fn get_page_scopes(&self) -> PageScopes {
        PageScopes { public_prefix: self.public_prefix, private_scope: self.cache_scope }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SampledToken {
    pub id: u32,
    pub logprob: Option<f32>,
    pub top_logprobs: Vec<(u32, f32)>,
    /// The request's grammar could not be applied to this token, so the request must end with an error.
    pub has_grammar_failed: bool,
    /// The cause of that failure is not the grammar, so a retry can succeed.
    pub is_grammar_failure_transient: bool,
    /// The model's arithmetic overflowed or gave NaN, so the request must end with an error.
    pub has_invalid_logits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinishReason {
    StopToken,
    Length,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrefillProgress {
    /// Includes cached tokens. It can decrease after an outage.
    pub processed_tokens: u32,
    pub prompt_tokens: u32,
    /// `None` until a rate has been measured.
    pub remaining_seconds: Option<f32>,
}

/// Why an accepted request makes no progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitReason {
    /// No chain serves yet, and one is loading.
    ModelLoading,
    /// A machine of the request's chain is unreachable or restarting.
    StageUnavailable,
    /// The request's KV pages are being read from disk or from another machine.
    ReadingPages,
    /// The request has yielded its slot to another user's.
    Preempted,
    /// The chain is rebuilding the stream's state after an outage or a preemption.
    Resuming,
}

impl WaitReason {
    /// The stable identifier that clients see.
    pub fn get_code(self) -> &'static str {
        match self {
            Self::ModelLoading => "model-loading",
            Self::StageUnavailable => "stage-unavailable",
            Self::ReadingPages => "reading-pages",
            Self::Preempted => "preempted",
            Self::Resuming => "resuming",
        }
    }
}

/// A stream is `(Queued | Prefill | Waiting)* Started Chain? Token (Chain? Token | Prefill | Waiting)* Finished`, and
/// `Failed` may end it at any point. A stream that closes without either has failed. Dropping the receiver cancels it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GenerationEvent {
    /// The request was accepted. `position` is 1 for the first in the queue, and 0 if it does not queue.
    Queued {
        position: u32,
    },
    /// The prompt is being computed. Sent at most once a second.
    Prefill(PrefillProgress),
    /// Holds until the next event.
    Waiting(WaitReason),
    /// Precedes the first token. From here on, the request runs only on chains that the plan `epoch` lists.
    Started {
        epoch: u64,
        cached_tokens: u32,
    },
    /// This chain computes the following tokens. The reference has none.
    Chain(ChainId),
    Token(SampledToken),
    Finished(FinishReason),
    Failed(GenerationError),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum GenerationError {
    /// Retrying later can help.
    #[error("the request queue is full")]
    QueueFull,
    /// Retrying later can help.
    #[error("no complete chain is serving: {0}")]
    Unavailable(String),
    /// Retrying with the same seed reproduces the text.
    #[error("the chain failed: {0}")]
    ChainFailed(String),
    /// Retrying cannot help.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// A retry is tokenized and validated for the new model.
    #[error("the cluster's model or context length changed while the request waited")]
    ModelChanged,
}

impl GenerationEvent {
    /// Whether this event ends its stream.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Finished(_) | Self::Failed(_))
    }
}
