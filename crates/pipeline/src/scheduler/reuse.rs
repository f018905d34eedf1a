//! Where a session's prefix comes from: memory, another session that is computing it, or stored pages.

use super::{
    Output, Scheduler,
    checkpoints::hash_prompt,
    replay::plan_replay,
    session::{Session, SessionState},
};
use crate::{
    ring::frame::{PageMessage, RestoreRequest, RestoreResult},
    scheduler::prefix_cache::PAGE_LENGTH,
};
use layerpool_types::{CacheHits, CacheScope, ContentHash, GenerationEvent, WaitReason};
use std::{collections::VecDeque, time::Instant};

const MAX_CONVERSATION_COUNT: usize = 1024;
/// The last pages of an interrupted stream that a stage may have only as segments. Accepted drafts can fill a page
/// that is stored only with the next work.
const SEGMENTED_PAGE_COUNT: usize = 2;

impl Scheduler {
    /// Answers `Output::FindPages` or `FindCheckpoint`.
    pub fn handle_found_pages(&mut self, slot: u32, stored_count: usize, now: Instant) {
        let Some(session) =
            self.slots[slot as usize].as_mut().filter(|session| session.state == SessionState::FindingPages)
        else {
            return;
        };
        let token_count = session.table.confirmed_count + stored_count;
        if stored_count > 0 && session.request.checkpoint_position.is_some() {
            session.stored_checkpoint_position = token_count;
        }
        let cached_count = session.count_reusable_tokens(&self.cache);
        if token_count.min(session.prompt_length - 1) <= cached_count || session.exit_reason.is_some() {
            self.start_running(slot as usize, now);
        } else {
            self.start_reading(slot, token_count);
        }
        self.advance_sessions(now);
    }

    /// Those that may read pages at the same time.
    pub(super) fn count_preparing_requests(&self) -> usize {
        self.slots.iter().flatten().filter(|session| session.state != SessionState::Running).count()
            + self
                .suspended_requests
                .iter()
                .filter(|waiting| waiting.wait_reason != Some(WaitReason::Preempted))
                .count()
    }

    /// Asks the stages for the pages between the session's table and `token_count`.
    fn start_reading(&mut self, slot: u32, token_count: usize) {
        let start = self.slots[slot as usize].as_ref().expect("the slot is occupied").table.confirmed_count;
        let timeout = self.compute_read_timeout(start..token_count);
        let session = self.slots[slot as usize].as_mut().expect("the slot is occupied");
        session.state = SessionState::ReadingPages { token_count };
        let mut key = self.cache.get_last_key(&session.table);
        self.cache.extend_table(&mut session.table, token_count);
        let allocations = std::mem::take(&mut session.table.allocations);
        let page_timeout = timeout / allocations.len() as u32;
        let row_keys = self.config.can_replay().then(|| session.build_restore_keys(key, start..token_count));
        let mut request = RestoreRequest {
            slot,
            pages: Vec::new(),
            segment_keys: Vec::new(),
            page_timeout,
            row_keys: row_keys.unwrap_or_default(),
            page_chains: session.stream.page_chains.clone(),
        };
        for (index, tokens) in session.request.prompt[start..token_count].chunks(PAGE_LENGTH).enumerate() {
            if session.has_output() && index + SEGMENTED_PAGE_COUNT >= allocations.len() {
                let lengths = 1..=tokens.len().min(PAGE_LENGTH - 1);
                let keys = Vec::from_iter(lengths.map(|length| key.derive_segment(&tokens[..length])));
                // A restarted first stage does not know which of them exist.
                let page_index = start / PAGE_LENGTH + index;
                session.stream.segments.retain(|(_, key)| !keys.contains(key));
                session.stream.segments.extend(keys.iter().map(|&key| (page_index, key)));
                request.segment_keys.push((index as u32, keys));
            }
            key = key.derive_child(tokens);
            request.pages.push((allocations[index], key));
        }
        self.outputs.extend([
            Output::Event(session.stream.id, GenerationEvent::Waiting(WaitReason::ReadingPages)),
            Output::Pages(PageMessage::Restore(request)),
        ]);
    }

    /// Answers `PageMessage::Restore` or `RestoreSnapshot`, for all stages together.
    pub fn handle_restored_pages(&mut self, result: RestoreResult, now: Instant) {
        let Some(Some(session)) = self.slots.get_mut(result.slot as usize) else { return };
        if let SessionState::ReadingSnapshot(target) = session.state {
            self.finish_snapshot_restore(result, target, now);
            return self.advance_sessions(now);
        }
        let SessionState::ReadingPages { token_count } = session.state else { return };
        let restored_count = result.page_count as usize * PAGE_LENGTH + result.segment_row_count as usize;
        let read_position = session.table.confirmed_count;
        let end = token_count.min(read_position + restored_count);
        let read_count = end.min(session.prompt_length - 1).saturating_sub(session.count_reusable_tokens(&self.cache));
        let remote_count = read_count.min(result.remote_page_count as usize * PAGE_LENGTH);
        session.restored_tokens = (read_count - remote_count, remote_count);
        self.cache.confirm_tokens(&mut session.table, &session.request.prompt[..end], session.request.conversation_key);
        // Memory may have more rows, in other pages than those that the stages have just read into.
        if self.config.can_replay() && session.count_reusable_tokens(&self.cache) == end {
            let missing_positions = end..token_count.min(session.prompt_length - 1);
            session.replay = plan_replay(&result.stages, read_position, missing_positions);
        }
        tracing::debug!(result.slot, end, token_count, ?session.replay, "restored a session");
        self.start_running(result.slot as usize, now);
        self.advance_sessions(now);
    }

    /// Forgets every conversation that is not running.
    pub fn clear_cache(&mut self) {
        self.tile_ends.clear();
        self.cache.evict_idle_pages();
        self.snapshot_cache.evict_idle_snapshots();
        self.recent_conversations = RecentConversations::default();
    }

    pub(super) fn search_prefix(&mut self, slot: usize, now: Instant) {
        let mut session = self.slots[slot].take().expect("the slot is occupied");
        let tokens = &session.request.prompt[..session.prompt_length - 1];
        let cached_count = session.count_reusable_tokens(&self.cache);
        let sources =
            self.slots.iter().flatten().filter(|other| {
                other.exit_reason.is_none() && !matches!(other.state, SessionState::AwaitingPrefix { .. })
            });
        session.state = match sources.map(|other| (session.count_shared_tokens(other), other.stream.id)).max() {
            Some((token_count, source)) if token_count >= cached_count + PAGE_LENGTH => {
                SessionState::AwaitingPrefix { source, token_count }
            }
            _ if cached_count < tokens.len() && (tokens.len() >= PAGE_LENGTH || session.has_output()) => {
                SessionState::FindingPages
            }
            _ => SessionState::Running,
        };
        let start = cached_count - cached_count % PAGE_LENGTH;
        self.cache.acquire_prefix(&mut session.table, &tokens[..start], false);
        let session = self.slots[slot].insert(session);
        let (token_count, page_chains) = (session.get_cacheable_tokens().len(), session.stream.page_chains.clone());
        match session.state {
            // All rows of an interrupted stream were stored, and a lookup would not find the segments.
            SessionState::FindingPages if session.has_output() => self.start_reading(slot as u32, token_count),
            SessionState::FindingPages if session.request.checkpoint_position.is_some() => {
                let (parent, tokens) =
                    (self.cache.get_last_key(&session.table), session.request.prompt[start..].into());
                self.outputs.push_back(Output::FindCheckpoint { slot: slot as u32, parent, tokens, page_chains });
            }
            SessionState::FindingPages => {
                let (parent, tokens) =
                    (self.cache.get_last_key(&session.table), session.get_cacheable_tokens()[start..].to_vec());
                self.outputs.push_back(Output::FindPages { slot: slot as u32, parent, tokens, page_chains });
            }
            SessionState::Running => self.start_running(slot, now),
            SessionState::AwaitingPrefix { source, token_count } => {
                let sources = self.slots.iter_mut().flatten().filter(|other| other.stream.id == source);
                sources.for_each(|source| source.snapshots.add_branch(token_count));
            }
            _ => {}
        }
    }

    /// Continues the sessions whose source has confirmed their shared prefix, or never will.
    pub(super) fn wake_prefix_waiters(&mut self, now: Instant) {
        for slot in 0..self.slots.len() {
            let Some(Session {
                state: SessionState::AwaitingPrefix { source, token_count }, exit_reason: None, ..
            }) = self.slots[slot]
            else {
                continue;
            };
            let source = self.slots.iter().flatten().find(|session| session.stream.id == source);
            let is_pending = |source: &Session| {
                source.table.confirmed_count < token_count
                    && !matches!(source.state, SessionState::AwaitingPrefix { .. })
            };
            if !source.is_some_and(is_pending) {
                self.search_prefix(slot, now);
            }
        }
    }

    fn start_running(&mut self, slot: usize, now: Instant) {
        match self.config.has_state() {
            true => self.search_snapshot(slot, now),
            false => self.run_after_prefix(slot, usize::MAX, now),
        }
    }

    /// Starts the session after its cached tokens, or after `max_cached_count` of them.
    pub(super) fn run_after_prefix(&mut self, slot: usize, max_cached_count: usize, now: Instant) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        // A page copy references its source too, which must fit the reservation.
        let may_copy = session.prompt_length.div_ceil(PAGE_LENGTH) < session.reserved_page_count as usize;
        let tokens = &session.request.prompt[..max_cached_count.min(session.count_reusable_tokens(&self.cache))];
        // The table of a replay also has the pages that only some stages have restored.
        if session.replay.is_none() {
            self.cache.acquire_prefix(&mut session.table, tokens, may_copy);
        }
        (session.cached_tokens, session.issued_count) = (session.table.confirmed_count, session.table.confirmed_count);
        (session.state, session.running_since, session.progress_reported_at) = (SessionState::Running, now, now);
        let (disk_count, peer_count) = session.restored_tokens;
        self.outputs.push_back(Output::CacheHits(CacheHits {
            memory_tokens: session.cached_tokens.saturating_sub(disk_count + peer_count) as u64,
            disk_tokens: disk_count as u64,
            peer_tokens: peer_count as u64,
            computed_tokens: (session.prompt_length - session.cached_tokens) as u64,
            replayed_tokens: session.replay.as_ref().map_or(0, |replay| replay.end_position - session.cached_tokens)
                as u64,
        }));
    }
}

/// The lengths of the conversations that this chain has stored, so that routing finds them after their eviction.
#[derive(Default)]
pub(super) struct RecentConversations(VecDeque<RecentConversation>);

struct RecentConversation {
    key: (CacheScope, u64),
    token_count: usize,
    /// In a shared scope, the position and the hash of the prefix that a follow-up must have.
    checkpoint: Option<(usize, ContentHash)>,
}

impl RecentConversations {
    pub fn record_session(&mut self, session: &Session) {
        let key = (session.request.cache_scope, session.request.conversation_key);
        if session.table.confirmed_count >= PAGE_LENGTH {
            let hash_prefix = |position| (position, hash_prompt(&session.request.prompt[..position]));
            let checkpoint = session.get_checkpoint_position().map(hash_prefix);
            self.0.retain(|other| other.key != key);
            self.0.truncate(MAX_CONVERSATION_COUNT - 1);
            self.0.push_front(RecentConversation { key, token_count: session.table.confirmed_count, checkpoint });
        }
    }

    /// The stored tokens of the conversation, if `prompt` can be its follow-up.
    pub fn find_length(&self, scope: CacheScope, conversation_key: u64, prompt: &[u32]) -> Option<usize> {
        let conversation = self.0.iter().find(|conversation| conversation.key == (scope, conversation_key))?;
        let has_prefix = |(position, hash)| prompt.get(..position).map(hash_prompt) == Some(hash);
        (conversation.token_count < prompt.len() && conversation.checkpoint.is_none_or(has_prefix))
            .then_some(conversation.token_count)
    }
}
