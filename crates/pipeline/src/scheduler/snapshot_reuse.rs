//! A session with state continues from the last snapshot within its cached pages, which is in memory or on disk.

use super::{Output, Scheduler, prefix_cache::PAGE_LENGTH, session::SessionState, snapshots::PROMPT_INTERVAL_TOKENS};
use crate::ring::frame::{PageMessage, RestoreResult, SnapshotRestoreRequest, SnapshotStoreRequest};
use layerpool_page_store::PageKey;
use layerpool_types::{GenerationEvent, SnapshotTarget, WaitReason};
use std::time::Instant;

/// A follow-up lacks up to this many of the prompt's last tokens, such as those that open or close the reasoning.
const TEMPLATE_SUFFIX_TOKENS: usize = 8;
/// A shorter recomputation is not worth a further snapshot.
const MIN_BRANCH_DISTANCE: usize = 2 * PAGE_LENGTH;

impl Scheduler {
    /// Call this once all available pages of the session's prefix are in memory.
    pub(super) fn search_snapshot(&mut self, slot: usize, now: Instant) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let (reusable_count, limit) =
            (session.count_reusable_tokens(&self.cache), session.find_snapshot_limit(&self.cache));
        // Every prefill has its own snapshots at these positions.
        let interval_count = reusable_count - reusable_count % PROMPT_INTERVAL_TOKENS;
        let cached_count = reusable_count.min(limit).max(interval_count);
        let tokens = &session.request.prompt[..cached_count - cached_count % PAGE_LENGTH];
        self.cache.acquire_prefix(&mut session.table, tokens, false);
        let mut keys = Vec::new();
        for index in (0..session.table.pages.len()).rev() {
            let key = self.cache.derive_table_key(&session.table, index).derive_snapshot();
            if let Some(allocation) = self.snapshot_cache.acquire_snapshot(key) {
                session.snapshots.source =
                    Some(SnapshotTarget { position: ((index + 1) * PAGE_LENGTH) as u32, allocation });
                break;
            }
            keys.push(key);
        }
        if keys.is_empty() {
            return self.continue_from_source(slot, now);
        }
        session.state = SessionState::FindingSnapshots;
        let page_chains = self.slots[slot].as_ref().expect("the slot is occupied").stream.page_chains.clone();
        self.outputs.push_back(Output::FindSnapshots { slot: slot as u32, keys, page_chains });
    }

    /// Answers `Output::FindSnapshots`. Missing entries of `is_stored` are false.
    pub fn handle_found_snapshots(&mut self, slot: u32, is_stored: &[bool], now: Instant) {
        let session = self.slots[slot as usize].as_mut();
        let Some(session) = session.filter(|session| session.state == SessionState::FindingSnapshots) else { return };
        let page_counts = (1..=session.table.pages.len()).rev().zip(is_stored).filter(|(_, is_stored)| **is_stored);
        // Another stage may lack the latest few, so each further attempt goes twice as far back.
        let candidates = page_counts.zip(1usize..).filter(|(_, rank)| rank.is_power_of_two());
        session.snapshots.candidate_positions = candidates.map(|((count, _), _)| count * PAGE_LENGTH).collect();
        session.snapshots.candidate_positions.reverse();
        self.read_next_candidate(slot as usize, now);
        self.advance_sessions(now);
    }

    fn read_next_candidate(&mut self, slot: usize, now: Instant) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let position = session.snapshots.candidate_positions.pop().filter(|_| session.exit_reason.is_none());
        let allocation = position.and_then(|_| self.snapshot_cache.allocate_snapshot());
        let Some((position, allocation)) = position.zip(allocation) else {
            return self.continue_from_source(slot, now);
        };
        session.state = SessionState::ReadingSnapshot(SnapshotTarget { position: position as u32, allocation });
        let (id, start) = (session.stream.id, session.snapshots.source.map_or(0, |source| source.position as usize));
        let page_chains = session.stream.page_chains.clone();
        let timeout = self.compute_read_timeout(start..position);
        let key = self.derive_snapshot_key(slot, position as u32);
        let request = SnapshotRestoreRequest { slot: slot as u32, allocation, key, timeout, page_chains };
        self.emit_event(id, GenerationEvent::Waiting(WaitReason::ReadingPages));
        self.outputs.push_back(Output::Pages(PageMessage::RestoreSnapshot(request)));
    }

    /// The session of `result` is reading `target`.
    pub(super) fn finish_snapshot_restore(&mut self, result: RestoreResult, target: SnapshotTarget, now: Instant) {
        let slot = result.slot as usize;
        if result.page_count == 0 {
            self.snapshot_cache.release_snapshot(target.allocation);
            return self.read_next_candidate(slot, now);
        }
        self.snapshot_cache.confirm_snapshot(target.allocation, self.derive_snapshot_key(slot, target.position));
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let previous = session.snapshots.source.replace(target);
        previous.into_iter().for_each(|source| self.snapshot_cache.release_snapshot(source.allocation));
        let (disk_count, peer_count) = &mut session.restored_tokens;
        let count = if result.remote_page_count > 0 { peer_count } else { disk_count };
        *count = (*count).max((target.position - previous.map_or(0, |source| source.position)) as usize);
        self.continue_from_source(slot, now);
    }

    /// The wait for a session that is computing a snapshot within the cached pages of `slot`, after its own snapshot.
    fn find_snapshot_wait(&self, slot: usize) -> Option<SessionState> {
        let session = self.slots[slot].as_ref().filter(|session| session.exit_reason.is_none())?;
        let first_position = session.snapshots.source.map_or(0, |source| source.position as usize) + PAGE_LENGTH;
        let branches = self.slots.iter().flatten().filter_map(|other| {
            let last_position = session.count_shared_tokens(other).min(session.table.confirmed_count);
            Some((other.find_pending_branch(first_position..=last_position)?, other.stream.id))
        });
        branches.max().map(|(token_count, source)| SessionState::AwaitingPrefix { source, token_count })
    }

    fn continue_from_source(&mut self, slot: usize, now: Instant) {
        let wait_state = self.find_snapshot_wait(slot);
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        if let Some(state) = wait_state {
            session.state = state;
            return session.release_snapshots(&mut self.snapshot_cache);
        }
        let (source, shared_count) = (session.snapshots.source, session.table.confirmed_count);
        let position = source.map_or(0, |source| source.position as usize);
        // Where one request has left an earlier text, as after a system prompt, others probably will.
        if shared_count >= position + MIN_BRANCH_DISTANCE && !session.has_output() {
            session.snapshots.add_branch(shared_count);
        }
        session.snapshots.add_branch(session.request.get_page_scopes().count_public_tokens());
        let message_end = session.stream.output_start.saturating_sub(TEMPLATE_SUFFIX_TOKENS);
        session.snapshots.add_branch(session.get_checkpoint_position().unwrap_or(message_end));
        let peer_count = session.restored_tokens.1.min(position);
        session.restored_tokens = (session.restored_tokens.0.min(position - peer_count), peer_count);
        if let Some(SnapshotTarget { position, allocation }) =
            source.filter(|_| position <= session.stream.output_start)
        {
            let key = self.derive_snapshot_key(slot, position);
            let session = self.slots[slot].as_ref().expect("the slot is occupied");
            let request =
                SnapshotStoreRequest { is_computed: false, ..session.build_snapshot_store_request(allocation, key) };
            self.outputs.push_back(Output::Pages(PageMessage::StoreSnapshot(request)));
        }
        self.run_after_prefix(slot, position, now);
    }

    fn derive_snapshot_key(&self, slot: usize, position: u32) -> PageKey {
        let table = &self.slots[slot].as_ref().expect("the slot is occupied").table;
        self.cache.derive_table_key(table, position as usize / PAGE_LENGTH - 1).derive_snapshot()
    }
}
