//! The first stage's decisions for a whole chain: admission, KV pages and which rows run next. Performs no I/O.
//!
//! Inputs are the `handle_*` methods. After each, call `poll_output` until it returns `None`.

mod chunking;
mod issue;
mod speculation;

use crate::{
    batch_sizing::{DecodeCost, RingTimes},
    fair_queue::FairQueue,
    frame::{Audit, Completion, SessionSetup, Timing, Work, WorkKind},
    prefix_cache::{PageTable, PrefixCache},
    statistics::DecodeStep,
};
use layerpool_types::{
    CacheScope, FinishReason, GenerationError, GenerationEvent, GenerationRequest, PAGE_TOKENS, SampledToken,
    count_pages,
};
use serde::{Deserialize, Serialize};
use speculation::{AcceptanceRates, Drafter};
use std::{collections::VecDeque, time::Instant};

/// Requests that may wait for a slot of one chain.
const QUEUE_CAPACITY: usize = 128;

pub type RequestId = u64;

#[derive(Clone, Copy, Debug)]
pub struct SchedulerConfig {
    pub epoch: u64,
    pub slot_count: u32,
    pub context_tokens: u32,
    pub vocabulary_size: u32,
    /// The most prompt rows in one work.
    pub chunk_rows: u32,
    /// The most prompt and draft rows in flight, which bounds every stage's buffers.
    pub window_rows: u32,
    /// The most chunks of one session in flight: enough to occupy every stage.
    pub session_chunk_count: usize,
    pub decode_cost: DecodeCost,
    pub is_speculation_enabled: bool,
}

#[derive(Debug)]
pub enum Output {
    /// Enters layer 0 with these tokens.
    Work(Work, Vec<u32>),
    Event(RequestId, GenerationEvent),
    DecodeStep(DecodeStep),
}

/// What a chain can do for one prompt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChainEstimate {
    pub uncached_tokens: u32,
    /// The cached prefix is an earlier turn of this conversation, not merely a system prompt that many share.
    pub holds_conversation: bool,
    pub slot_count: u32,
    /// Running plus queued.
    pub request_count: u32,
    /// Zero if unknown.
    pub token_seconds: f32,
}

/// The ring delivered a completion that matches no work in flight. The incarnation must end.
#[derive(Debug, thiserror::Error)]
#[error("unexpected completion of slot {slot} at position {end_position}")]
pub struct UnexpectedCompletion {
    slot: u32,
    end_position: u32,
}

struct WaitingRequest {
    id: RequestId,
    request: GenerationRequest,
}

struct WorkInFlight {
    end_position: usize,
    row_count: u32,
    draft_row_count: u32,
    issued_at: Instant,
}

struct Session {
    id: RequestId,
    /// Generated tokens are appended to `request.prompt`.
    request: GenerationRequest,
    prompt_length: usize,
    start_time: Instant,
    cached_tokens: usize,
    table: PageTable,
    /// Positions that were cached or sent into the chain, without drafts that are in flight or were rejected.
    issued_count: usize,
    /// Entries of `table` that were sent into the chain.
    announced_page_count: usize,
    /// Prompt rows that other sessions have issued since this one's admission or latest work.
    overtaking_row_count: u32,
    in_flight: VecDeque<WorkInFlight>,
    /// The session issues nothing more, and frees its slot once nothing is in flight.
    has_ended: bool,
    drafter: Option<Drafter>,
}

pub struct Scheduler {
    config: SchedulerConfig,
    cache: PrefixCache,
    queue: FairQueue<WaitingRequest>,
    slots: Vec<Option<Session>>,
    /// Prompt and draft rows in flight.
    window_row_count: u32,
    decode_step_count: u64,
    ring_times: RingTimes,
    acceptance_rates: AcceptanceRates,
    outputs: VecDeque<Output>,
}

impl Scheduler {
    pub fn new(config: SchedulerConfig) -> Self {
        Self {
            config,
            cache: PrefixCache::new(count_pages(config.slot_count, config.context_tokens)),
            queue: FairQueue::default(),
            slots: (0..config.slot_count).map(|_| None).collect(),
            window_row_count: 0,
            decode_step_count: 0,
            ring_times: RingTimes::default(),
            acceptance_rates: AcceptanceRates::default(),
            outputs: VecDeque::new(),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn count_running(&self) -> usize {
        self.slots.iter().flatten().count()
    }

    pub fn find_oldest_start_time(&self) -> Option<Instant> {
        self.slots.iter().flatten().map(|session| session.start_time).min()
    }

    pub fn count_queued(&self) -> usize {
        self.queue.count_items()
    }

    /// The work that has been in flight longest: when it was issued, and an audit that looks for it.
    pub fn find_oldest_work(&self) -> Option<(Instant, Audit)> {
        let fronts =
            self.slots.iter().zip(0..).filter_map(|(session, slot)| Some((session.as_ref()?.in_flight.front()?, slot)));
        let (work, slot) = fronts.min_by_key(|(work, _)| work.issued_at)?;
        Some((work.issued_at, Audit { slot, end_position: work.end_position as u32, is_found: false }))
    }

    pub fn build_estimate(&self, scope: CacheScope, prompt: &[u32], conversation_key: u64) -> ChainEstimate {
        let (cached_tokens, cached_conversation) = self.cache.find_prefix(scope, prompt);
        ChainEstimate {
            uncached_tokens: (prompt.len() - cached_tokens) as u32,
            holds_conversation: cached_conversation == Some(conversation_key),
            slot_count: self.config.slot_count,
            request_count: (self.count_running() + self.count_queued()) as u32,
            // An idle chain's average may be stale, and only being chosen would refresh it.
            token_seconds: if self.count_running() == 0 { 0.0 } else { self.ring_times.round_trip },
        }
    }

    pub fn handle_request(&mut self, id: RequestId, request: GenerationRequest, now: Instant) {
        if let Err(error) = self.check_request(&request) {
            return self.outputs.push_back(Output::Event(id, GenerationEvent::Failed(error)));
        }
        let owner = (request.user_key, request.cache_scope);
        self.queue.push_item(owner, WaitingRequest { id, request });
        if self.count_queued() > QUEUE_CAPACITY
            && let Some(evicted) = self.queue.evict_item(owner)
        {
            self.outputs.push_back(Output::Event(evicted.id, GenerationEvent::Failed(GenerationError::QueueFull)));
        }
        self.advance_sessions(now);
        self.report_queue_positions();
    }

    pub fn handle_cancellation(&mut self, id: RequestId, now: Instant) {
        self.queue.retain_items(|waiting| waiting.id != id);
        self.slots.iter_mut().flatten().filter(|session| session.id == id).for_each(|session| session.has_ended = true);
        self.advance_sessions(now);
    }

    /// Returns the queued requests to their routers. Running ones continue.
    pub fn handle_drain(&mut self) {
        while let Some(waiting) = self.queue.pop_item() {
            let error = GenerationError::Unavailable("the chain is being replaced".into());
            self.outputs.push_back(Output::Event(waiting.id, GenerationEvent::Failed(error)));
        }
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Instant) -> Result<(), UnexpectedCompletion> {
        let Completion { slot, end_position, tokens, timing, .. } = completion;
        let error = || UnexpectedCompletion { slot, end_position };
        let session = self.slots.get_mut(slot as usize).and_then(Option::as_mut).ok_or_else(error)?;
        let work = session.in_flight.pop_front().ok_or_else(error)?;
        let WorkInFlight { draft_row_count, .. } = work;
        let token_counts =
            if work.end_position < session.prompt_length { 0..=0 } else { 1..=1 + draft_row_count as usize };
        if work.end_position != end_position as usize || !token_counts.contains(&tokens.len()) {
            return Err(error());
        }
        if work.end_position <= session.prompt_length {
            self.window_row_count -= work.row_count;
        } else {
            self.window_row_count -= draft_row_count;
            let round_trip_nanoseconds = (now - work.issued_at).as_nanos() as u64;
            let step = DecodeStep { round_trip_nanoseconds, timing, draft_row_count, token_count: tokens.len() as u32 };
            self.ring_times.record_step(&step);
            self.outputs.push_back(Output::DecodeStep(step));
        }
        let mut confirmed_count = work.end_position - draft_row_count as usize;
        for (index, token) in tokens.into_iter().enumerate() {
            if session.has_ended {
                break;
            }
            if index > 0 {
                // The previous token equalled its draft, so that row's KV is valid.
                confirmed_count += 1;
                session.issued_count += 1;
            }
            session.deliver_token(token, self.config.epoch, &mut self.outputs);
            if let Some(drafter) = &mut session.drafter {
                drafter.record_token(&session.request.prompt, &mut self.acceptance_rates);
            }
        }
        let GenerationRequest { prompt, conversation_key, .. } = &session.request;
        self.cache.confirm_tokens(&mut session.table, &prompt[..confirmed_count], *conversation_key);
        self.advance_sessions(now);
        Ok(())
    }

    fn check_request(&self, request: &GenerationRequest) -> Result<(), GenerationError> {
        let SchedulerConfig { context_tokens, vocabulary_size, .. } = self.config;
        let (prompt_length, max_tokens) = (request.prompt.len() as u64, u64::from(request.max_tokens));
        if prompt_length == 0 || max_tokens == 0 {
            return Err(GenerationError::Invalid(format!(
                "{prompt_length} prompt tokens and max_tokens {max_tokens} must both be positive"
            )));
        }
        // The API fitted the request to the context length that was served when it arrived.
        if prompt_length + max_tokens > u64::from(context_tokens) {
            return Err(GenerationError::ModelChanged);
        }
        if let Some(token) = request.prompt.iter().find(|&&token| token >= vocabulary_size) {
            return Err(GenerationError::Invalid(format!(
                "token {token} is outside the vocabulary of {vocabulary_size}"
            )));
        }
        Ok(())
    }

    fn advance_sessions(&mut self, now: Instant) {
        let mut has_admitted = false;
        for slot in 0..self.slots.len() {
            if let Some(session) = self.slots[slot].take_if(|session| session.has_ended && session.in_flight.is_empty())
            {
                self.cache.release_table(session.table);
            }
            if self.slots[slot].is_none()
                && let Some(waiting) = self.queue.pop_item()
            {
                self.slots[slot] = Some(self.admit_request(waiting, now));
                has_admitted = true;
            }
        }
        if has_admitted {
            self.report_queue_positions();
        }
        self.issue_rows(now);
    }

    fn admit_request(&mut self, WaitingRequest { id, request }: WaitingRequest, now: Instant) -> Session {
        let prompt_length = request.prompt.len();
        // A page copy references its source too, which must fit the slot's reservation.
        let may_copy = (prompt_length as u32).div_ceil(PAGE_TOKENS) < count_pages(1, self.config.context_tokens);
        // The last prompt token always runs, because sampling needs its logits.
        let table = self.cache.acquire_prefix(request.cache_scope, &request.prompt[..prompt_length - 1], may_copy);
        self.outputs.push_back(Output::Event(id, GenerationEvent::Queued { position: 0 }));
        Session {
            id,
            request,
            prompt_length,
            start_time: now,
            cached_tokens: table.confirmed_count,
            issued_count: table.confirmed_count,
            table,
            announced_page_count: 0,
            overtaking_row_count: 0,
            in_flight: VecDeque::new(),
            has_ended: false,
            drafter: self.config.is_speculation_enabled.then(|| Drafter::new(self.acceptance_rates)),
        }
    }

    fn report_queue_positions(&mut self) {
        for (waiting, position) in self.queue.list_items().zip(1..) {
            self.outputs.push_back(Output::Event(waiting.id, GenerationEvent::Queued { position }));
        }
    }

    /// Issues the next `token_count` tokens of the session, followed by `draft_tokens`.
    fn issue_work(&mut self, slot: usize, token_count: u32, kind: WorkKind, draft_tokens: Vec<u32>, now: Instant) {
        let session = self.slots[slot].as_mut().expect("work is issued for occupied slots only");
        let start_position = session.issued_count;
        session.issued_count += token_count as usize;
        let tokens = [&session.request.prompt[start_position..session.issued_count], &draft_tokens].concat();
        let (end_position, row_count) = (start_position + tokens.len(), tokens.len() as u32);
        self.cache.extend_table(&mut session.table, end_position);
        let session_setup = (session.announced_page_count == 0).then(|| {
            Box::new(SessionSetup {
                sampling: session.request.sampling.clone(),
                generated_tokens: Vec::new(),
                page_copy: session.table.page_copy,
            })
        });
        let work = Work {
            slot: slot as u32,
            start_position: start_position as u32,
            row_count,
            kind,
            draft_tokens,
            session_setup,
            new_pages: session.table.pages[session.announced_page_count..].to_vec(),
            next_layer: 0,
            timing: Timing::default(),
        };
        session.announced_page_count = session.table.pages.len();
        session.overtaking_row_count = 0;
        let draft_row_count = row_count - token_count;
        session.in_flight.push_back(WorkInFlight { end_position, row_count, draft_row_count, issued_at: now });
        self.outputs.push_back(Output::Work(work, tokens));
    }
}

impl Session {
    fn can_decode(&self) -> bool {
        !self.has_ended && self.issued_count >= self.prompt_length && self.in_flight.is_empty()
    }

    fn deliver_token(&mut self, token: SampledToken, epoch: u64, outputs: &mut VecDeque<Output>) {
        let mut emit_event = |event| outputs.push_back(Output::Event(self.id, event));
        self.request.prompt.push(token.id);
        let generated_count = self.request.prompt.len() - self.prompt_length;
        if generated_count == 1 {
            emit_event(GenerationEvent::Started { epoch, cached_tokens: self.cached_tokens as u32 });
        }
        let finish_reason = if self.request.stop_tokens.contains(&token.id) {
            Some(FinishReason::StopToken)
        } else {
            (generated_count == self.request.max_tokens as usize).then_some(FinishReason::Length)
        };
        emit_event(GenerationEvent::Token(token));
        if let Some(reason) = finish_reason {
            emit_event(GenerationEvent::Finished(reason));
            self.has_ended = true;
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
