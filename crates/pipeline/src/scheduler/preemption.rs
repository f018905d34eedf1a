//! Keeps the sessions within the chain's pages, by suspending those of the lowest rank.
//!
//! A preempted session delivers the tokens of its decode steps in flight. Its pages then stay cached like any conversation's,
//! and a later session continues its stream from them.

use super::{
    Scheduler,
    ranking::{Rank, Ranking},
    session::{ExitReason, RESERVED_TOKENS, Session, WaitingRequest, get_owner},
};

impl Scheduler {
    pub(super) fn count_free_pages(&self) -> u32 {
        self.config.count_pages() - self.slots.iter().flatten().map(|session| session.reserved_page_count).sum::<u32>()
    }

    /// Whether `waiting` can run beside `sessions` until each has generated `token_count` more tokens.
    pub(super) fn fits_request<'a>(
        &self,
        waiting: &WaitingRequest,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        token_count: usize,
    ) -> bool {
        let config = &self.config;
        let page_count: u32 = sessions.clone().map(|session| session.count_needed_pages(token_count, config)).sum();
        let grammar_count = sessions.clone().filter(|session| session.request.sampling.grammar.is_some()).count();
        sessions.count() < self.slots.len()
            && page_count + waiting.count_needed_pages(token_count, config) <= config.count_pages()
            && (waiting.request.sampling.grammar.is_none() || grammar_count < config.get_max_grammar_count())
    }

    /// Reserves pages for the next `RESERVED_TOKENS` of each session, so that it continues while a preemption frees more.
    pub(super) fn extend_reservations(&mut self) {
        let (mut free_count, mut lacks_pages) = (self.count_free_pages(), false);
        for session in self.slots.iter_mut().flatten().filter(|session| session.exit_reason.is_none()) {
            let missing_count = session.count_needed_pages(RESERVED_TOKENS, &self.config) - session.reserved_page_count;
            lacks_pages |= missing_count > free_count;
            session.reserved_page_count += missing_count.min(free_count);
            free_count = free_count.saturating_sub(missing_count);
        }
        if lacks_pages
            && self.slots.iter().flatten().all(|session| session.exit_reason.is_none())
            && let Some(&(_, slot, _)) = self.sort_sessions(&self.rank_streams()).last()
        {
            self.stop_session(slot, ExitReason::Preempted);
        }
    }

    /// The slots whose preemption lets `waiting` start. `None` if it outranks no stream, or too few.
    pub(super) fn plan_preemptions(
        &self,
        waiting: &WaitingRequest,
        rank: Rank,
        ranking: &Ranking,
    ) -> Option<Vec<usize>> {
        if !ranking.has_stream_below(rank) {
            return None;
        }
        let mut outranked = self.sort_sessions(ranking);
        let kept = outranked.extract_if(.., |(other, ..)| !rank.outranks(*other));
        let mut kept_sessions = Vec::from_iter(kept.map(|(.., session)| session));
        let fits_beside = |sessions: &[&Session]| self.fits_request(waiting, sessions.iter().copied(), RESERVED_TOKENS);
        if !fits_beside(&kept_sessions) {
            return None;
        }
        let mut preempted_slots = Vec::new();
        for (_, slot, session) in outranked {
            kept_sessions.push(session);
            if !fits_beside(&kept_sessions) {
                kept_sessions.pop();
                preempted_slots.push(slot);
            }
        }
        Some(preempted_slots)
    }

    /// Flex streams, and those of one scope beyond `slot_count`, run only while they slow down nobody else.
    pub(super) fn is_surplus(&self, rank: Rank) -> bool {
        (rank.is_flex || rank.scope_index >= self.config.slot_count as usize)
            && self.slots.iter().flatten().any(|session| {
                session.exit_reason.is_none() && !session.request.is_flex && get_owner(&session.request) != rank.owner
            })
    }

    pub(super) fn preempt_surplus_sessions(&mut self) {
        let sessions = self.sort_sessions(&self.rank_streams()).into_iter();
        let slots = Vec::from_iter(sessions.filter(|&(rank, ..)| self.is_surplus(rank)).map(|(_, slot, _)| slot));
        slots.into_iter().for_each(|slot| self.stop_session(slot, ExitReason::Preempted));
    }

    /// The rank and slot of each session that is not about to free its slot, best first.
    fn sort_sessions(&self, ranking: &Ranking) -> Vec<(Rank, usize, &Session)> {
        let sessions = self.list_sessions().filter(|(_, session)| session.exit_reason.is_none());
        let mut sessions = Vec::from_iter(
            sessions.map(|(slot, session)| (ranking.get_rank(&session.stream, &session.request), slot, session)),
        );
        sessions.sort_by_key(|&(rank, ..)| rank);
        sessions
    }
}
