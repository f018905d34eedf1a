//! Keeps the sessions within the chain's pages, by suspending those of the lowest rank.
//!
//! A preempted session delivers the tokens of its decode steps in flight. Its pages then stay cached like any conversation's,
//! and a later session continues its stream from them.

use super::{
    Scheduler,
    ranking::{Rank, Ranking},
    session::{ExitReason, RESERVED_TOKENS, Session, SessionState, WaitingRequest, get_owner},
};

/// Each session keeps the tokens of its shared pages. Those of this many take 8 MiB of the process's fixed overhead.
const MAX_SHARED_PAGE_COUNT: u32 = 32_768;

/// The references of `sessions` to pages, beyond one for each page. Only a session that has found its prefix counts, since
/// that one keeps its pages until it frees its slot.
fn count_shared_pages<'a>(sessions: impl Iterator<Item = &'a Session>) -> u32 {
    let sessions = sessions.filter(|session| session.state == SessionState::Running);
    let mut tables = Vec::from_iter(sessions.map(|session| &session.table.pages));
    // Pages form a tree, so a table shares the most with its neighbour in this order.
    tables.sort_unstable();
    let count_common =
        |pair: &[&Vec<u32>]| pair[0].iter().zip(pair[1]).take_while(|(left, right)| left == right).count();
    MAX_SHARED_PAGE_COUNT.min(tables.windows(2).map(count_common).sum::<usize>() as u32)
}

impl Scheduler {
    pub(super) fn count_free_pages(&self) -> u32 {
        let reserved_count: u32 = self.slots.iter().flatten().map(|session| session.reserved_page_count).sum();
        (self.config.count_pages() + self.shared_page_count).saturating_sub(reserved_count)
    }

    /// Call this after a session has freed its slot, before `count_free_pages`.
    pub(super) fn update_shared_pages(&mut self) {
        self.shared_page_count = count_shared_pages(self.slots.iter().flatten());
    }

    /// The distinct pages of `sessions` after `token_count` more tokens of each.
    pub(super) fn sum_needed_pages<'a>(
        &self,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        token_count: usize,
    ) -> u32 {
        let page_counts = sessions.clone().map(|session| session.count_needed_pages(token_count, &self.config));
        page_counts.sum::<u32>() - count_shared_pages(sessions)
    }

    /// Whether `waiting` can run beside `sessions` until each has generated `token_count` more tokens.
    pub(super) fn fits_request<'a>(
        &self,
        waiting: &WaitingRequest,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        token_count: usize,
    ) -> bool {
        let config = &self.config;
        let count_grammars = || sessions.clone().filter(|session| session.request.sampling.grammar.is_some()).count();
        sessions.clone().count() < self.session_limit.get_session_count()
            && (waiting.request.sampling.grammar.is_none() || count_grammars() < config.get_max_grammar_count())
            && self.sum_needed_pages(sessions.clone(), token_count) + waiting.count_needed_pages(token_count, config)
                <= config.count_pages()
    }

    /// Reserves pages for the next `RESERVED_TOKENS` of each session, so that it continues while a preemption frees more.
    pub(super) fn extend_reservations(&mut self) {
        self.update_shared_pages();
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
