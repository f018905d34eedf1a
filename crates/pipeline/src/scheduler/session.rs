//! A request while it waits for a slot, and while it holds one.

use super::{
    Output, RequestId, SchedulerConfig,
    checkpoints::hash_prompt,
    draft_wait::DraftWait,
    drafting::{Calibration, Draft, DraftCosts, RetryDrafter, StreamDrafts},
    overtaking::StepHold,
    ranking::Turn,
    replay::Replay,
    snapshots::SessionSnapshots,
    storage::StoredPrefix,
    tiles::OpenTile,
};
use crate::{
    ring::frame::{Work, WorkId, WorkKind},
    scheduler::prefix_cache::PageTable,
    stage::statistics::TokenOutcome,
};
use layerpool_page_store::PageKey;
use layerpool_types::{
    CacheScope, ChainId, FinishReason, GenerationEvent, GenerationRequest, SampledToken, SamplingParameters,
    SnapshotTarget, WaitReason, count_pages,
};
use serde::{Deserialize, Serialize};
use std::{
    cell::Cell,
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A session reserves pages for this many tokens beyond its known ones.
pub(super) const RESERVED_TOKENS: usize = 64;

/// What earlier attempts at a request have produced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EarlierOutput {
    /// Tokens of this chain that the client has received. The stream continues after them.
    pub delivered_tokens: Vec<u32>,
    /// The output of an equal, interrupted request from its first token. It is delivered only once verified.
    pub draft_tokens: Vec<u32>,
    /// The time since the submission that produced the first of `delivered_tokens`. The stream may preempt newer ones.
    /// Without such tokens, the time that the request has waited for this or other chains, which orders it in a queue.
    pub age: Duration,
    /// Other chains that may have the pages of the request's conversation. Each stage reads its own layers from them.
    pub page_chains: Vec<ChainId>,
}

/// The part of a request that outlasts its sessions.
pub(super) struct Stream {
    pub id: RequestId,
    /// The end of the client's prompt. Later tokens are output.
    pub output_start: usize,
    /// How many tokens before `output_start` belong in the repetition penalty, which keeps no copy of them meanwhile.
    penalized_token_count: usize,
    pub drafts: StreamDrafts,
    /// Of `EarlierOutput::draft_tokens`.
    draft_token_count: usize,
    pub start_time: Instant,
    /// The requests that the chain had at its arrival, without the flex tier.
    pub earlier_request_count: usize,
    /// See `EarlierOutput::page_chains`.
    pub page_chains: Vec<ChainId>,
    pub turn: Turn,
    /// The page index and key of each segment that the stages may have on disk.
    pub segments: Vec<(usize, PageKey)>,
    /// Of the last two stored snapshots of the output, older first. A backup may lack the newer.
    pub snapshot_keys: [Option<PageKey>; 2],
}

/// `request` continues the stream: its prompt includes the output so far, and `max_tokens` excludes it.
pub(super) struct WaitingRequest {
    pub stream: Stream,
    pub request: GenerationRequest,
    /// The latest that its client was told.
    pub wait_reason: Option<WaitReason>,
    /// The same for its position in the queue, or zero.
    pub reported_position: Cell<u32>,
}

impl WaitingRequest {
    pub fn new(
        id: RequestId,
        mut request: GenerationRequest,
        earlier: EarlierOutput,
        calibration: &Calibration,
        now: Instant,
    ) -> Self {
        let (output_start, delivered_count) = (request.prompt.len(), earlier.delivered_tokens.len());
        let (mut drafts, draft_token_count) = (StreamDrafts::default(), earlier.draft_tokens.len());
        let remaining_tokens = earlier.draft_tokens.into_iter().skip(delivered_count).collect();
        drafts.add_drafter(Box::new(RetryDrafter::new(remaining_tokens)), calibration);
        let penalty = request.sampling.repetition_penalty.as_mut();
        let penalized_token_count = (penalty.filter(|penalty| request.prompt.ends_with(&penalty.prompt_tokens)))
            .map_or(0, |penalty| std::mem::take(&mut penalty.prompt_tokens).len());
        request.prompt.extend(earlier.delivered_tokens);
        request.max_tokens = request.max_tokens.saturating_sub(delivered_count as u32);
        Self {
            stream: Stream {
                id,
                output_start,
                penalized_token_count,
                drafts,
                draft_token_count,
                start_time: now.checked_sub(earlier.age).unwrap_or(now),
                earlier_request_count: 0,
                page_chains: earlier.page_chains,
                turn: Turn::Queued,
                segments: Vec::new(),
                snapshot_keys: [None; 2],
            },
            request,
            wait_reason: None,
            reported_position: Cell::new(0),
        }
    }

    /// Returns the event for the client, if the reason has changed.
    pub fn set_wait_reason(&mut self, reason: WaitReason) -> Option<Output> {
        self.reported_position.set(0);
        (self.wait_reason.replace(reason) != Some(reason))
            .then_some(Output::Event(self.stream.id, GenerationEvent::Waiting(reason)))
    }

    /// The pages for its prompt and its next `token_count` tokens.
    pub fn count_needed_pages(&self, token_count: usize, config: &SchedulerConfig) -> u32 {
        count_session_pages(self.request.prompt.len() + token_count.min(self.request.max_tokens as usize), config)
    }

    /// The memory whose size the client controls.
    pub fn count_bytes(&self) -> usize {
        let GenerationRequest { prompt, sampling, .. } = &self.request;
        (prompt.len() + self.stream.draft_token_count) * size_of::<u32>()
            + sampling.grammar.as_ref().map_or(0, String::len)
            + size_of_val(&sampling.logit_bias[..])
    }

    pub fn has_output(&self) -> bool {
        self.request.prompt.len() > self.stream.output_start
    }
}

/// The user and the scope. A user's flex requests count as another user's, so that none of them blocks a later request.
pub(super) fn get_owner(request: &GenerationRequest) -> (u64, CacheScope) {
    (if request.is_flex { !request.user_key } else { request.user_key }, request.cache_scope)
}

/// The most pages that a session of `length` tokens references: those and the source of a page copy, within one context.
pub(super) fn count_session_pages(length: usize, config: &SchedulerConfig) -> u32 {
    (count_pages(1, length as u32) + 1).min(count_pages(1, config.context_tokens))
}

pub(super) struct WorkInFlight {
    pub id: WorkId,
    pub end_position: usize,
    /// Each slot has room for one decode row outside the window.
    pub window_row_count: u32,
    pub draft_row_count: u32,
    pub is_decode: bool,
    pub is_speculative: bool,
    pub surprisal: f32,
    pub issued_at: Instant,
}

impl WorkInFlight {
    pub fn new(work: &Work, issued_at: Instant) -> Self {
        let (draft_row_count, is_decode) = (work.draft_tokens.len() as u32, work.is_decode());
        let window_row_count = if is_decode { draft_row_count } else { work.row_count };
        let surprisal = if let WorkKind::Decode { surprisal, .. } = work.kind { surprisal } else { 0.0 };
        Self {
            id: work.id,
            end_position: work.get_end_position() as usize,
            window_row_count,
            draft_row_count,
            is_decode,
            is_speculative: work.is_speculative(),
            surprisal,
            issued_at,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    /// The session `source` is computing the first `token_count` tokens.
    AwaitingPrefix {
        source: RequestId,
        token_count: usize,
    },
    FindingPages,
    ReadingPages {
        token_count: usize,
    },
    FindingSnapshots,
    ReadingSnapshot(SnapshotTarget),
    Running,
}

/// Why a session issues nothing more. It frees its slot once nothing is in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExitReason {
    Ended,
    Preempted,
}

pub(super) struct Session {
    pub stream: Stream,
    /// Generated tokens are appended to `request.prompt`.
    pub request: GenerationRequest,
    /// At admission.
    pub prompt_length: usize,
    /// At least the pages of `table`. The sum over all sessions, without `count_shared_pages`, is at most the page count.
    pub reserved_page_count: u32,
    pub state: SessionState,
    pub exit_reason: Option<ExitReason>,
    /// The window rows of dropped works. `None` once no stage can have one.
    pub dropped_row_count: Option<u32>,
    pub is_flushing: bool,
    pub next_work_id: WorkId,
    /// Of all drafts of that branch together.
    pub surprisal: f32,
    pub draft_wait: DraftWait,
    pub step_hold: StepHold,
    pub cached_tokens: usize,
    /// Of `cached_tokens`, those read from the stages' own disks and those read from other nodes.
    pub restored_tokens: (usize, usize),
    /// The position of the last stored checkpoint within the prompt, or zero.
    pub stored_checkpoint_position: usize,
    pub replay: Option<Replay>,
    pub table: PageTable,
    pub snapshots: SessionSnapshots,
    /// Positions that were cached or sent into the chain, without those from a rejected draft on.
    pub issued_count: usize,
    /// Entries of `table` that were sent into the chain.
    pub announced_page_count: usize,
    pub stored: StoredPrefix,
    /// A session with state cannot continue inside a page.
    pub stores_segments: bool,
    /// Those last taken from `stream.segments`. An outage may lose the work that deletes them.
    pub deleted_segments: Vec<(usize, PageKey)>,
    /// Prompt rows that other sessions have issued since this one's admission.
    pub overtaking_row_count: u32,
    pub open_tile: Option<OpenTile>,
    pub in_flight: VecDeque<WorkInFlight>,
    pub running_since: Instant,
    pub progress_reported_at: Instant,
}

impl Session {
    pub fn new(waiting: WaitingRequest, config: &SchedulerConfig, now: Instant) -> Self {
        let root_key = config.page_format.derive_request_root(waiting.request.get_page_scopes());
        let prompt = &waiting.request.prompt[..waiting.stream.output_start];
        let prompt_hash = waiting.request.checkpoint_position.map(|_| hash_prompt(prompt));
        Self {
            reserved_page_count: waiting.count_needed_pages(RESERVED_TOKENS, config),
            stream: waiting.stream,
            prompt_length: waiting.request.prompt.len(),
            table: PageTable { prompt_hash, ..PageTable::new(root_key) },
            snapshots: SessionSnapshots::default(),
            request: waiting.request,
            state: SessionState::Running,
            exit_reason: None,
            dropped_row_count: None,
            is_flushing: false,
            next_work_id: WorkId::default(),
            surprisal: 0.0,
            draft_wait: DraftWait::default(),
            step_hold: StepHold::default(),
            cached_tokens: 0,
            restored_tokens: (0, 0),
            stored_checkpoint_position: 0,
            replay: None,
            issued_count: 0,
            announced_page_count: 0,
            stored: StoredPrefix::new(root_key, now),
            stores_segments: !config.has_state(),
            deleted_segments: Vec::new(),
            overtaking_row_count: 0,
            open_tile: None,
            in_flight: VecDeque::new(),
            running_since: now,
            progress_reported_at: now,
        }
    }

    /// The sampling parameters as the request had them.
    pub fn restore_sampling(&self) -> SamplingParameters {
        let (mut sampling, end_index) = (self.request.sampling.clone(), self.stream.output_start);
        if let Some(penalty) = &mut sampling.repetition_penalty {
            penalty
                .prompt_tokens
                .extend(&self.request.prompt[end_index - self.stream.penalized_token_count..end_index]);
        }
        sampling
    }

    pub fn is_running(&self) -> bool {
        self.state == SessionState::Running && self.exit_reason.is_none()
    }

    pub fn has_issued_prompt(&self) -> bool {
        self.issued_count >= self.prompt_length
    }

    /// Whether this session has sampled a token.
    pub fn is_generating(&self) -> bool {
        self.request.prompt.len() > self.prompt_length
    }

    /// The length of `request.prompt` once `max_tokens` are generated.
    pub fn get_final_length(&self) -> usize {
        self.prompt_length + self.request.max_tokens as usize
    }

    /// Its reservation after `token_count` more tokens.
    pub fn count_needed_pages(&self, token_count: usize, config: &SchedulerConfig) -> u32 {
        let length = self.get_final_length().min(self.request.prompt.len() + token_count);
        count_session_pages(length, config).max(self.reserved_page_count)
    }

    /// The known tokens that have no row yet.
    pub fn count_unissued_rows(&self) -> u32 {
        self.request.prompt.len().saturating_sub(self.issued_count) as u32
    }

    /// Whether a known token follows the issued rows, or a draft that may repay a work of its own.
    pub fn may_have_next_row(&self, costs: DraftCosts) -> bool {
        let (drafts, tokens) = (&self.stream.drafts, &self.request.prompt);
        // Calibration lowers the `confidence` of certain drafts too, after any mismatch on the chain.
        let is_useful = |Draft { confidence, .. }| {
            drafts.has_certain_drafts(tokens, 1)
                || costs.is_work_profitable(drafts.compute_issued_probability() * confidence)
        };
        self.count_unissued_rows() > 0 || drafts.list_drafts(tokens).next().is_some_and(is_useful)
    }

    /// At least the drafts of its decode steps that a stage may still hold.
    pub fn count_draft_rows(&self) -> u32 {
        let steps = self.in_flight.iter().filter(|work| work.is_decode);
        steps.map(|work| work.draft_row_count).chain(self.dropped_row_count).sum()
    }

    /// The issued positions whose tokens are known, so that no later row replaces their KV.
    pub fn count_valid_rows(&self) -> usize {
        self.issued_count.min(self.request.prompt.len())
    }

    pub fn can_release(&self) -> bool {
        let awaits_pages = !matches!(self.state, SessionState::Running | SessionState::AwaitingPrefix { .. });
        self.exit_reason.is_some() && self.in_flight.is_empty() && !awaits_pages && self.dropped_row_count.is_none()
    }

    pub fn accepts_tokens(&self) -> bool {
        matches!(self.exit_reason, None | Some(ExitReason::Preempted))
    }

    pub fn has_output(&self) -> bool {
        self.request.prompt.len() > self.stream.output_start
    }

    /// The last prompt token always runs, because sampling needs its logits.
    pub fn get_cacheable_tokens(&self) -> &[u32] {
        &self.request.prompt[..self.prompt_length - 1]
    }

    pub fn deliver_token(
        &mut self,
        token: SampledToken,
        epoch: u64,
        calibration: &mut Calibration,
        outputs: &mut VecDeque<Output>,
    ) {
        if self.is_generating() {
            let matches = self.stream.drafts.compare_predictions(&self.request.prompt, token.id);
            outputs.push_back(Output::TokenOutcome(TokenOutcome { position: self.request.prompt.len() - 1, matches }));
        }
        let mut emit_event = |event| outputs.push_back(Output::Event(self.stream.id, event));
        if !self.has_output() {
            emit_event(GenerationEvent::Started { epoch, cached_tokens: self.cached_tokens as u32 });
        }
        self.request.prompt.push(token.id);
        emit_event(GenerationEvent::Token(token));
        if let Some(reason) = find_finish_reason(&self.request, &self.request.prompt[self.prompt_length..]) {
            emit_event(GenerationEvent::Finished(reason));
            self.exit_reason = Some(ExitReason::Ended);
        }
        if !self.stream.drafts.record_token(&self.request.prompt, calibration) || !self.accepts_tokens() {
            self.issued_count = self.request.prompt.len() - 1;
            self.stream.drafts.clear_issued_drafts();
        }
    }

    pub fn into_waiting(mut self) -> WaitingRequest {
        self.request.max_tokens -= (self.request.prompt.len() - self.prompt_length) as u32;
        self.stream.segments.extend(self.deleted_segments);
        self.stream.drafts.clear_issued_drafts();
        WaitingRequest {
            stream: self.stream,
            request: self.request,
            wait_reason: None,
            reported_position: Cell::new(0),
        }
    }
}

pub fn find_finish_reason(request: &GenerationRequest, output: &[u32]) -> Option<FinishReason> {
    if request.stop_tokens.contains(output.last()?) {
        Some(FinishReason::StopToken)
    } else {
        (output.len() == request.max_tokens as usize).then_some(FinishReason::Length)
    }
}
