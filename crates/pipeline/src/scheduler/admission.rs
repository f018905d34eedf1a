//! Which requests run, and in which order the others start. See `journal/admission.md`.
//!
//! `slot_count` sessions always fit. Further ones start while the pages suffice for all sessions to grow by
//! `HEADROOM_TOKENS`. A request that outranks another stream needs no such headroom, and may preempt.

use super::{
    Output, QUEUE_CAPACITY, RequestId, Scheduler, SchedulerConfig,
    ranking::{Rank, Turn},
    session::{
        EarlierOutput, ExitReason, RESERVED_TOKENS, Session, WaitingRequest, count_session_pages, find_finish_reason,
        get_owner,
    },
};
use crate::ring::frame::PageMessage;
use layerpool_types::{
    CacheScope, ChainUsage, GenerationError, GenerationEvent, GenerationRequest, WaitReason, get_token_id,
};
use std::time::{Duration, Instant};

/// Part of the process's fixed overhead. It holds `QUEUE_CAPACITY` prompts of 40,000 tokens.
const QUEUE_CAPACITY_BYTES: usize = 20 << 20;
/// About one answer. With less, a further session would probably be preempted before its end.
const HEADROOM_TOKENS: usize = 512;

impl Scheduler {
    pub fn handle_request(
        &mut self,
        id: RequestId,
        request: GenerationRequest,
        mut earlier: EarlierOutput,
        now: Instant,
    ) {
        // A draft is only a guess, and may be another model's.
        if earlier.draft_tokens.iter().any(|&token| token >= self.config.vocabulary_size) {
            earlier.draft_tokens.clear();
        }
        let mut waiting = WaitingRequest::new(id, request, earlier, &self.calibration, now);
        if let Err(error) = self.check_request(&waiting) {
            return self.emit_event(id, GenerationEvent::Failed(error));
        }
        self.calibration.record_request();
        for create_drafter in &self.drafter_factories {
            waiting.stream.drafts.add_drafter(create_drafter(&waiting.request), &self.calibration);
        }
        if waiting.has_output() {
            waiting.stream.turn = Turn::Taken(waiting.stream.start_time, 0);
            self.suspend_stream(waiting, WaitReason::Resuming);
        } else if !self.accept_arrival(&mut waiting) {
            return self.emit_event(id, GenerationEvent::Failed(GenerationError::QueueFull));
        } else {
            let (owner, arrival_time) = (get_owner(&waiting.request), waiting.stream.start_time);
            let was_accepted = waiting.request.was_accepted;
            self.queue.push_item(owner, waiting, arrival_time);
            // Its router tries again, whereas a request that it evicted would fail.
            if was_accepted && self.find_excess_weight().is_some() {
                self.refuse_queued_request(id);
            }
            while let Some(evicted) = self.evict_excess_request(owner) {
                self.emit_event(evicted.stream.id, GenerationEvent::Failed(GenerationError::QueueFull));
            }
        }
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    pub fn get_load(&self) -> ChainUsage {
        let count_request = |waiting: &WaitingRequest| usize::from(!waiting.request.is_flex);
        let suspended_count: usize = self.suspended_requests.iter().map(count_request).sum();
        ChainUsage {
            running_count: self.list_ordinary_sessions().count() as u32,
            queued_count: (suspended_count + self.queue.sum_weights(count_request)) as u32,
            used_page_count: self.cache.count_used_pages() as u32,
            has_session_limit: self.config.has_session_limit,
        }
    }

    /// Those that are not of the flex tier.
    fn list_ordinary_sessions(&self) -> impl Iterator<Item = &Session> + Clone {
        self.slots.iter().flatten().filter(|session| !session.request.is_flex)
    }

    /// Moves request `id` from the flex tier to the ordinary one, unless it is still in the queue.
    pub fn promote_request(&mut self, id: RequestId, now: Instant) {
        let sessions = self.slots.iter_mut().flatten().map(|session| (&session.stream, &mut session.request));
        let suspended = self.suspended_requests.iter_mut().map(|waiting| (&waiting.stream, &mut waiting.request));
        let request = sessions.chain(suspended).find(|(stream, _)| stream.id == id);
        if request.is_some_and(|(_, request)| std::mem::take(&mut request.is_flex)) {
            self.admit_requests(now);
            self.advance_sessions(now);
        }
    }

    /// Whether a request with `prompt_length` tokens would start without waiting, and preempt only flex requests.
    pub(super) fn has_room_for(&self, prompt_length: usize) -> bool {
        let load = self.get_load();
        load.queued_count == 0
            && (load.running_count as usize) < self.session_limit.get_session_count()
            && self.sum_needed_pages(self.list_ordinary_sessions(), HEADROOM_TOKENS)
                + count_session_pages(prompt_length + HEADROOM_TOKENS, &self.config)
                <= self.config.count_pages()
    }

    /// Returns whether the limit has risen.
    pub(super) fn update_session_limit(&mut self, now: Instant) -> bool {
        let (request_count, step_duration) =
            (self.count_running() + self.count_queued(), Duration::from_secs_f32(self.ring_times.round_trip));
        let has_risen = self.session_limit.update_limit(request_count, step_duration, now);
        self.slots.resize_with(self.slots.len().max(self.session_limit.get_session_count()), || None);
        has_risen
    }

    /// Removes a request of the user who has the most of what the queue has too much of.
    fn evict_excess_request(&mut self, newest_owner: (u64, CacheScope)) -> Option<WaitingRequest> {
        let get_weight = self.find_excess_weight()?;
        self.queue.evict_item(newest_owner, get_weight)
    }

    /// Measures what the queue has too much of.
    fn find_excess_weight(&self) -> Option<fn(&WaitingRequest) -> usize> {
        let unstarted = self.suspended_requests.iter().filter(|waiting| !waiting.has_output());
        let unstarted_bytes: usize = unstarted.clone().map(WaitingRequest::count_bytes).sum();
        let capacity = QUEUE_CAPACITY + self.session_limit.count_spare_sessions(self.count_running());
        if unstarted.count() + self.queue.count_items() > capacity {
            Some(|_| 1)
        } else if unstarted_bytes + self.queue.sum_weights(WaitingRequest::count_bytes) > QUEUE_CAPACITY_BYTES {
            Some(WaitingRequest::count_bytes)
        } else {
            None
        }
    }

    pub fn handle_cancellation(&mut self, id: RequestId, now: Instant) {
        self.queue.retain_items(|waiting| waiting.stream.id != id);
        self.suspended_requests.retain(|waiting| waiting.stream.id != id);
        let slot = self.list_sessions().find_map(|(slot, session)| (session.stream.id == id).then_some(slot));
        slot.into_iter().for_each(|slot| self.stop_session(slot, ExitReason::Ended));
        self.release_sessions(now);
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    pub(super) fn suspend_stream(&mut self, mut waiting: WaitingRequest, reason: WaitReason) {
        let reason = if self.is_linked { reason } else { WaitReason::StageUnavailable };
        self.outputs.extend(waiting.set_wait_reason(reason));
        self.suspended_requests.push(waiting);
    }

    /// Returns whether a slot was freed.
    pub(super) fn release_sessions(&mut self, now: Instant) -> bool {
        self.flush_slots();
        let mut has_released = false;
        for slot in 0..self.slots.len() {
            let Some(mut session) = self.slots[slot].take_if(|session| session.can_release()) else { continue };
            let output = &session.request.prompt[session.prompt_length..];
            if !session.request.is_flex && find_finish_reason(&session.request, output).is_some() {
                self.overload.record_completion();
            }
            let store_request = session.build_final_store_request(&self.cache, now);
            self.outputs.extend(store_request.map(PageMessage::Store).map(Output::Pages));
            self.outputs
                .extend(session.take_snapshot_store_request().map(PageMessage::StoreSnapshot).map(Output::Pages));
            self.recent_conversations.record_session(&session);
            self.cache.release_table(&mut session.table);
            session.release_snapshots(&mut self.snapshot_cache);
            if session.exit_reason == Some(ExitReason::Preempted) {
                self.suspend_stream(session.into_waiting(), WaitReason::Preempted);
            }
            has_released = true;
        }
        has_released
    }

    pub(super) fn admit_requests(&mut self, now: Instant) {
        self.extend_reservations();
        while self.is_linked
            && let Some(waiting) = self.select_request(now)
        {
            let event = match waiting.has_output() {
                true => GenerationEvent::Waiting(WaitReason::Resuming),
                false => GenerationEvent::Queued { position: 0 },
            };
            self.emit_event(waiting.stream.id, event);
            let slot = self.slots.iter().position(Option::is_none).expect("a request that fits has a free slot");
            self.slots[slot] = Some(Session::new(waiting, &self.config, now));
            self.search_prefix(slot, now);
            self.update_shared_pages();
        }
        self.preempt_surplus_sessions();
        self.report_waits();
    }

    fn report_waits(&mut self) {
        for waiting in self.suspended_requests.iter_mut().filter(|waiting| self.is_linked && waiting.has_output()) {
            self.outputs.extend(waiting.set_wait_reason(WaitReason::Preempted));
        }
        let unstarted = self.suspended_requests.iter().filter(|waiting| !waiting.has_output());
        let mut requests = Vec::from_iter(unstarted.chain(self.queue.list_items()));
        requests.sort_by_key(|waiting| waiting.request.is_flex);
        for (waiting, position) in requests.into_iter().zip(1..) {
            if waiting.reported_position.replace(position) != position {
                self.outputs.push_back(Output::Event(waiting.stream.id, GenerationEvent::Queued { position }));
            }
        }
    }

    /// Takes the next request if it fits, or else starts the preemptions for it.
    fn select_request(&mut self, now: Instant) -> Option<WaitingRequest> {
        let ranking = self.rank_streams();
        self.suspended_requests.sort_by_key(|waiting| ranking.get_rank(&waiting.stream, &waiting.request));
        let requests = self.suspended_requests.iter().chain(self.queue.list_oldest_items());
        let requests = requests.map(|waiting| (waiting, ranking.get_rank(&waiting.stream, &waiting.request)));
        let candidates = Vec::from_iter(requests.filter(|&(_, rank)| !self.is_surplus(rank)));
        let entitled = candidates
            .iter()
            .find_map(|&(waiting, rank)| Some((waiting, rank, self.plan_preemptions(waiting, rank, &ranking)?)));
        let (selected, rank, preempted_slots) = entitled.or_else(|| {
            let has_headroom = |waiting| self.fits_request(waiting, self.slots.iter().flatten(), HEADROOM_TOKENS);
            candidates
                .iter()
                .find(|(waiting, _)| has_headroom(waiting))
                .map(|&(waiting, rank)| (waiting, rank, Vec::new()))
        })?;
        // A request that is passed only for its size takes its turn first, so that it can later preempt this one.
        let id = selected.stream.id;
        let passed = candidates.iter().take_while(|(waiting, _)| waiting.stream.id != id);
        // One of the same user would lower this one's rank, on which its preemptions rest.
        let may_precede =
            |other: Rank| !rank.outranks(other) && (other.owner.0 != rank.owner.0 || preempted_slots.is_empty());
        let passed_ids = passed.filter(|&&(_, other)| may_precede(other)).map(|(waiting, _)| waiting.stream.id);
        for id in Vec::from_iter(passed_ids.chain([id])) {
            self.take_turn(id, now);
        }
        preempted_slots.into_iter().for_each(|slot| self.stop_session(slot, ExitReason::Preempted));
        let index = self.suspended_requests.iter().position(|waiting| waiting.stream.id == id)?;
        let fits = self.fits_request(&self.suspended_requests[index], self.slots.iter().flatten(), RESERVED_TOKENS);
        fits.then(|| self.suspended_requests.remove(index))
    }

    /// Moves request `id` from the queue, if it is there, to the suspended requests.
    fn take_turn(&mut self, id: RequestId, now: Instant) {
        if let Some(mut waiting) = self.queue.take_item(|waiting| waiting.stream.id == id) {
            self.turn_count += 1;
            waiting.stream.turn = Turn::Taken(now, self.turn_count);
            self.suspended_requests.push(waiting);
        }
    }

    fn check_request(&self, WaitingRequest { request, .. }: &WaitingRequest) -> Result<(), GenerationError> {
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
        if let Some(token) = request.prompt.iter().find(|&&token| get_token_id(token) >= vocabulary_size) {
            return Err(GenerationError::Invalid(format!(
                "token {token} is outside the vocabulary of {vocabulary_size}"
            )));
        }
        Ok(())
    }
}
