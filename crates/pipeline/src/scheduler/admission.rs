//! Which requests hold the slots. Each reserves the pages of its worst case.
//!
//! `slot_count` sessions always fit. Beyond them, a request waits, unless another user holds at least two sessions more
//! than its own. It then runs in unreserved pages, or else one of that user's sessions is preempted. If that
//! frees too few pages for its worst case, it runs until it has filled them, and then counts as preempted itself.
//!
//! A stream that its router submits again gets its reservation back, from the sessions that were admitted meanwhile.

use super::{
    Output, QUEUE_CAPACITY, RequestId, Scheduler, SchedulerConfig,
    drafting::NgramDrafter,
    session::{EarlierOutput, ExitReason, Reservation, Session, WaitingRequest, count_reserved_pages, get_owner},
};
use crate::ring::frame::PageMessage;
use layerpool_types::{
    CacheScope, GenerationError, GenerationEvent, GenerationRequest, PAGE_TOKENS, WaitReason, count_pages,
};
use std::{cmp::Reverse, time::Instant};

/// Part of the process's fixed overhead. It holds `QUEUE_CAPACITY` prompts of 40,000 tokens.
const QUEUE_CAPACITY_BYTES: usize = 20 << 20;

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
        let reservation = earlier.reservation;
        let mut waiting = WaitingRequest::new(id, request, earlier, &self.calibration, now);
        if self.config.is_speculation_enabled {
            waiting.stream.drafts.add_drafter(Box::<NgramDrafter>::default(), &self.calibration);
        }
        if let Err(error) = self.check_request(&waiting) {
            return self.emit_event(id, GenerationEvent::Failed(error));
        }
        if waiting.has_output() {
            match reservation {
                Reservation::Held { deferred_token_count } if deferred_token_count < waiting.request.max_tokens => {
                    waiting.limit_output(waiting.request.max_tokens - deferred_token_count);
                    self.emit_wait_reason(id, WaitReason::Resuming);
                    self.urgent_requests.push_back(waiting);
                }
                Reservation::Held { .. } | Reservation::Released => self.enqueue_preempted_request(waiting),
            }
        } else {
            let owner = get_owner(&waiting.request);
            self.queue.push_item(owner, waiting);
            while let Some(evicted) = self.evict_excess_request(owner) {
                self.emit_event(evicted.stream.id, GenerationEvent::Failed(GenerationError::QueueFull));
            }
        }
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    fn emit_wait_reason(&mut self, id: RequestId, reason: WaitReason) {
        let reason = if self.is_linked { reason } else { WaitReason::StageUnavailable };
        self.emit_event(id, GenerationEvent::Waiting(reason));
    }

    fn enqueue_preempted_request(&mut self, mut waiting: WaitingRequest) {
        waiting.remove_output_limit();
        self.outputs.push_back(Output::Reservation(waiting.stream.id, Reservation::Released));
        self.emit_wait_reason(waiting.stream.id, WaitReason::Preempted);
        self.preempted_requests.push_back(waiting);
    }

    /// Removes a request of the user who has the most of what the queue has too much of.
    fn evict_excess_request(&mut self, newest_owner: (u64, CacheScope)) -> Option<WaitingRequest> {
        if self.queue.count_items() > QUEUE_CAPACITY {
            self.queue.evict_item(newest_owner, |_| 1)
        } else if self.queue.sum_weights(WaitingRequest::count_bytes) > QUEUE_CAPACITY_BYTES {
            self.queue.evict_item(newest_owner, WaitingRequest::count_bytes)
        } else {
            None
        }
    }

    pub fn handle_cancellation(&mut self, id: RequestId, now: Instant) {
        self.queue.retain_items(|waiting| waiting.stream.id != id);
        self.urgent_requests.retain(|waiting| waiting.stream.id != id);
        self.preempted_requests.retain(|waiting| waiting.stream.id != id);
        self.cancel_session(id);
        self.release_sessions(now);
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    /// Returns the queued requests to their routers. Those that were admitted continue.
    pub fn handle_drain(&mut self) {
        self.fail_queue(&GenerationError::Unavailable("the chain is being replaced".into()));
    }

    /// The stages have dropped all work. Requests without output return to their routers, which may find another
    /// chain, and the others wait for `handle_linked`.
    pub fn handle_broken(&mut self, reason: &str) {
        if !std::mem::take(&mut self.is_linked) {
            return;
        }
        self.window_row_count = 0;
        self.outputs.retain(|output| matches!(output, Output::Event(..) | Output::Reservation(..)));
        for mut session in self.slots.iter_mut().filter_map(Option::take) {
            self.cache.release_table(&mut session.table);
            match session.exit_reason {
                Some(ExitReason::Ended) => {}
                Some(ExitReason::Preempted) => {
                    self.outputs.push_back(Output::Reservation(session.stream.id, Reservation::Released));
                    self.preempted_requests.push_back(session.into_waiting());
                }
                Some(ExitReason::Diverged) | None => self.urgent_requests.push_front(session.into_waiting()),
            }
        }
        let error = GenerationError::ChainFailed(reason.into());
        for requests in [&mut self.urgent_requests, &mut self.preempted_requests] {
            requests.retain(|waiting| {
                let event = match waiting.has_output() {
                    true => GenerationEvent::Waiting(WaitReason::StageUnavailable),
                    false => GenerationEvent::Failed(error.clone()),
                };
                self.outputs.push_back(Output::Event(waiting.stream.id, event));
                waiting.has_output()
            });
        }
        self.fail_queue(&error);
    }

    /// `cache_digest` differs from the previous call's if any stage may have lost a confirmed page since then.
    pub fn handle_linked(&mut self, cache_digest: u64, now: Instant) {
        if std::mem::replace(&mut self.is_linked, true) {
            return;
        }
        if std::mem::replace(&mut self.cache_digest, cache_digest) != cache_digest {
            self.cache.evict_idle_pages();
        }
        for (requests, reason) in
            [(&self.urgent_requests, WaitReason::Resuming), (&self.preempted_requests, WaitReason::Preempted)]
        {
            self.outputs.extend(
                requests.iter().map(|waiting| Output::Event(waiting.stream.id, GenerationEvent::Waiting(reason))),
            );
        }
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    /// Returns whether a slot was freed.
    pub(super) fn release_sessions(&mut self, now: Instant) -> bool {
        let mut has_released = false;
        for slot in 0..self.slots.len() {
            let Some(mut session) = self.slots[slot].take_if(|session| session.can_release()) else { continue };
            let store_request = session.build_final_store_request(&self.cache, now);
            self.outputs.extend(store_request.map(PageMessage::Store).map(Output::Pages));
            self.recent_conversations.record_session(&session);
            self.cache.release_table(&mut session.table);
            match session.exit_reason {
                Some(ExitReason::Preempted) => self.enqueue_preempted_request(session.into_waiting()),
                Some(ExitReason::Diverged) => self.urgent_requests.push_front(session.into_waiting()),
                Some(ExitReason::Ended) | None => {}
            }
            has_released = true;
        }
        has_released
    }

    pub(super) fn admit_requests(&mut self, now: Instant) {
        while self.is_linked
            && let Some(waiting) = self.select_request()
        {
            let event = match waiting.has_output() {
                true => GenerationEvent::Waiting(WaitReason::Resuming),
                false => GenerationEvent::Queued { position: 0 },
            };
            self.outputs.push_back(Output::Reservation(waiting.stream.id, waiting.get_reservation()));
            self.emit_event(waiting.stream.id, event);
            let slot = self.slots.iter().position(Option::is_none).expect("a request that fits has a free slot");
            self.slots[slot] = Some(Session::new(waiting, &self.config, now));
            self.search_prefix(slot, now);
        }
        let unstarted = self.urgent_requests.iter().filter(|waiting| !waiting.has_output());
        for (waiting, position) in unstarted.chain(self.queue.list_items()).zip(1..) {
            self.outputs.push_back(Output::Event(waiting.stream.id, GenerationEvent::Queued { position }));
        }
    }

    /// Takes the next request if it fits, or else starts a preemption for it.
    fn select_request(&mut self) -> Option<WaitingRequest> {
        if self.urgent_requests.is_empty() {
            let mut candidates = self.preempted_requests.iter().chain(self.queue.list_oldest_items()).peekable();
            let next = candidates.peek().filter(|waiting| self.fits_request(waiting));
            let next = next.map(|waiting| (waiting.stream.id, waiting.request.max_tokens));
            let entitled =
                candidates.find_map(|waiting| Some((waiting.stream.id, self.find_entitled_tokens(waiting)?)));
            drop(candidates);
            let (id, max_tokens) =
                entitled.or(next.filter(|_| self.count_running() < self.config.slot_count as usize))?;
            let mut waiting = self.remove_waiting(id)?;
            waiting.limit_output(max_tokens);
            waiting.stream.admission_index = Some(self.admission_count);
            self.admission_count += 1;
            self.urgent_requests.push_back(waiting);
        }
        let waiting = self.urgent_requests.front()?;
        if self.fits_request(waiting) {
            return self.urgent_requests.pop_front();
        }
        if self.slots.iter().flatten().all(|session| session.exit_reason.is_none()) {
            let slot = match waiting.stream.admission_index {
                None => self.find_latest_admitted_slot(),
                Some(_) => self.find_preemptible_slot(waiting),
            };
            match slot {
                Some(slot) => self.slots[slot].as_mut()?.exit_reason = Some(ExitReason::Preempted),
                // Its router had not learnt of a preemption. It must not block the streams behind it.
                None if waiting.stream.admission_index.is_none() => {
                    let waiting = self.urgent_requests.pop_front()?;
                    self.enqueue_preempted_request(waiting);
                    return self.select_request();
                }
                None => {}
            }
        }
        None
    }

    /// The session that left a queue last. If a resubmitted stream no longer fits, that one has taken its pages.
    fn find_latest_admitted_slot(&self) -> Option<usize> {
        let sessions = self.slots.iter().enumerate();
        let indices = sessions.filter_map(|(slot, session)| Some((session.as_ref()?.stream.admission_index?, slot)));
        indices.max().map(|(_, slot)| slot)
    }

    fn remove_waiting(&mut self, id: RequestId) -> Option<WaitingRequest> {
        match self.preempted_requests.iter().position(|waiting| waiting.stream.id == id) {
            Some(index) => self.preempted_requests.remove(index),
            None => self.queue.take_item(|waiting| waiting.stream.id == id),
        }
    }

    fn fits_request(&self, waiting: &WaitingRequest) -> bool {
        self.count_running() < self.slots.len() && self.count_missing_pages(waiting, self.slots.iter().flatten()) == 0
    }

    /// The pages that `waiting` lacks beside `sessions`.
    fn count_missing_pages<'a>(&self, waiting: &WaitingRequest, sessions: impl Iterator<Item = &'a Session>) -> u32 {
        let reserved_count: u32 = sessions.map(|session| session.reserved_page_count).sum();
        (reserved_count + count_reserved_pages(&waiting.request, &self.config))
            .saturating_sub(count_pages(self.config.slot_count, self.config.context_tokens))
    }

    /// The first of the sessions that `waiting` may preempt one after another, if together they free enough pages.
    fn find_preemptible_slot(&self, waiting: &WaitingRequest) -> Option<usize> {
        self.plan_preemptions(waiting).filter(|&(_, missing_count)| missing_count == 0).map(|(slot, _)| slot)
    }

    /// The output tokens for which `waiting` can get pages by preemption, if those are all or at least one page's.
    fn find_entitled_tokens(&self, waiting: &WaitingRequest) -> Option<u32> {
        let (request, (_, missing_count)) = (&waiting.request, self.plan_preemptions(waiting)?);
        if missing_count == 0 {
            return Some(request.max_tokens);
        }
        // One page is for the source of a page copy.
        let page_count = count_reserved_pages(request, &self.config).checked_sub(missing_count + 1)?;
        (page_count * PAGE_TOKENS).checked_sub(request.prompt.len() as u32).filter(|&count| count >= PAGE_TOKENS)
    }

    /// The first of the sessions that `waiting` may preempt one after another, and the pages that it lacks after the last.
    fn plan_preemptions(&self, waiting: &WaitingRequest) -> Option<(usize, u32)> {
        let sessions = self.slots.iter().enumerate().filter_map(|(slot, session)| Some((slot, session.as_ref()?)));
        let mut sessions = Vec::from_iter(sessions.filter(|(_, session)| session.exit_reason.is_none()));
        let mut first_slot = None;
        loop {
            let missing_count = self.count_missing_pages(waiting, sessions.iter().map(|&(_, session)| session));
            let needs_slot = missing_count > 0 || first_slot.is_none();
            let Some(slot) = needs_slot.then(|| Self::select_excess_slot(&sessions, waiting, missing_count)).flatten()
            else {
                return Some((first_slot?, missing_count));
            };
            sessions.retain(|&(other_slot, _)| other_slot != slot);
            first_slot.get_or_insert(slot);
        }
    }

    /// Of the user with the most sessions, the one that frees most of `missing_count` pages, and then the one that frees
    /// its slot soonest. Within one user, scopes are compared.
    fn select_excess_slot(
        sessions: &[(usize, &Session)],
        waiting: &WaitingRequest,
        missing_count: u32,
    ) -> Option<usize> {
        let sessions = sessions.iter().copied();
        let count_sessions = |request: &GenerationRequest| {
            let of_user = sessions.clone().filter(|(_, session)| session.request.user_key == request.user_key);
            (
                of_user.clone().count(),
                of_user.filter(|(_, session)| session.request.cache_scope == request.cache_scope).count(),
            )
        };
        let (own_user_count, own_scope_count) = count_sessions(&waiting.request);
        let rank_session = |(slot, session): (usize, &Session)| {
            let (user_count, scope_count) = count_sessions(&session.request);
            let has_excess = match session.request.user_key == waiting.request.user_key {
                true => scope_count >= own_scope_count + 2,
                false => user_count >= own_user_count + 2,
            };
            let row_count: u32 = session.in_flight.iter().map(|work| work.window_row_count).sum();
            let page_count = session.reserved_page_count.min(missing_count);
            has_excess.then_some((
                user_count,
                scope_count,
                page_count,
                Reverse(row_count),
                session.stream.start_time,
                slot,
            ))
        };
        sessions.clone().filter_map(rank_session).max().map(|(.., slot)| slot)
    }

    fn fail_queue(&mut self, error: &GenerationError) {
        while let Some(waiting) = self.queue.pop_item() {
            self.emit_event(waiting.stream.id, GenerationEvent::Failed(error.clone()));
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
        if let Some(token) = request.prompt.iter().find(|&&token| token >= vocabulary_size) {
            return Err(GenerationError::Invalid(format!(
                "token {token} is outside the vocabulary of {vocabulary_size}"
            )));
        }
        Ok(())
    }
}
