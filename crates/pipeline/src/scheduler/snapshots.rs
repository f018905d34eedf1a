//! At which page boundaries the stages copy a session's state, and which of those copies they store.
//! See `journal/session-state.md`.

use super::{
    Output, Scheduler,
    prefix_cache::PAGE_LENGTH,
    session::{Session, SessionState},
    snapshot_cache::SnapshotCache,
    storage::SEGMENT_INTERVAL,
};
use crate::ring::frame::{PageMessage, SnapshotStoreRequest, WorkId};
use layerpool_page_store::PageKey;
use layerpool_types::{MAX_SNAPSHOT_TARGETS, SnapshotAllocation, SnapshotTarget, StateAccess};
use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    time::Instant,
};

/// A text that differs anywhere in an earlier prompt or answer computes at most this many of its tokens again.
pub(super) const PROMPT_INTERVAL_TOKENS: usize = 1024;

#[derive(Default)]
pub(super) struct SessionSnapshots {
    /// The snapshot from which the session continues. It is referenced until the first completion.
    pub source: Option<SnapshotTarget>,
    /// The positions of stored snapshots that are still to be tried, best last.
    pub candidate_positions: Vec<usize>,
    /// Where other requests are expected to leave the prompt.
    branch_positions: BTreeSet<usize>,
    /// Each is referenced until its work, or a later one, has passed every stage.
    pending_targets: Vec<(WorkId, SnapshotTarget)>,
    /// The latest confirmed snapshot, unless that is at a branch.
    interim_snapshot: Option<SnapshotAllocation>,
    latest_store_time: Option<Instant>,
    /// The latest confirmed snapshot of the answer, unless that is stored.
    unstored_snapshot: Option<(SnapshotAllocation, PageKey)>,
}

impl SessionSnapshots {
    /// Asks for a snapshot at the last page boundary within `token_count`. Rows that were issued get none.
    pub fn add_branch(&mut self, token_count: usize) {
        self.branch_positions.insert(token_count - token_count % PAGE_LENGTH);
    }
}

impl Session {
    /// The last position in `positions` at which the session is still to confirm a snapshot for other requests.
    pub(super) fn find_pending_branch(&self, positions: RangeInclusive<usize>) -> Option<usize> {
        let is_pending = |position: &usize| positions.contains(position) && *position > self.table.confirmed_count;
        self.snapshots.branch_positions.iter().copied().rfind(is_pending).filter(|_| self.is_running())
    }

    /// Stores the answer's latest snapshot, in place of the one before the previous.
    pub(super) fn take_snapshot_store_request(&mut self) -> Option<SnapshotStoreRequest> {
        let (allocation, key) = self.snapshots.unstored_snapshot.take()?;
        let [obsolete_key, newer_key] = self.stream.snapshot_keys;
        self.stream.snapshot_keys = [newer_key, Some(key)];
        Some(SnapshotStoreRequest { obsolete_key, ..self.build_snapshot_store_request(allocation, key) })
    }

    pub(super) fn build_snapshot_store_request(
        &self,
        allocation: SnapshotAllocation,
        key: PageKey,
    ) -> SnapshotStoreRequest {
        let cache_generation = self.request.cache_generation;
        SnapshotStoreRequest { allocation, key, is_computed: true, obsolete_key: None, cache_generation }
    }

    /// No work or read of the session may be in flight.
    pub(super) fn release_snapshots(&mut self, cache: &mut SnapshotCache) {
        self.snapshots.interim_snapshot.into_iter().for_each(|allocation| cache.set_unstored(allocation, false));
        let read_target = if let SessionState::ReadingSnapshot(target) = self.state { Some(target) } else { None };
        let targets = self.snapshots.pending_targets.drain(..).map(|(_, target)| target);
        for target in targets.chain(self.snapshots.source.take()).chain(read_target) {
            cache.release_snapshot(target.allocation);
        }
    }

    /// Where the work with the rows of `positions` takes snapshots, last first.
    fn list_snapshot_positions(&self, positions: Range<usize>) -> impl Iterator<Item = usize> {
        let boundaries =
            (positions.start / PAGE_LENGTH..positions.end / PAGE_LENGTH).map(|index| (index + 1) * PAGE_LENGTH);
        let needs_snapshot = |position: &usize| {
            self.snapshots.branch_positions.contains(position)
                || position.is_multiple_of(PROMPT_INTERVAL_TOKENS)
                || position + PAGE_LENGTH > self.prompt_length
        };
        boundaries.rev().filter(needs_snapshot).take(MAX_SNAPSHOT_TARGETS)
    }

    fn has_snapshot_in_flight(&self) -> bool {
        let is_in_flight = |id: WorkId| self.in_flight.iter().any(|work| work.id == id);
        self.snapshots.pending_targets.iter().any(|&(id, _)| is_in_flight(id))
    }

    /// For the work `next_work_id`, which has the issued rows from `start_position`.
    pub(super) fn build_state_access(
        &mut self,
        slot: usize,
        start_position: usize,
        cache: &mut SnapshotCache,
    ) -> StateAccess {
        let positions = self.list_snapshot_positions(start_position..self.issued_count);
        let allocate_target =
            |position| Some(SnapshotTarget { position: position as u32, allocation: cache.allocate_snapshot()? });
        let mut snapshot_targets = Vec::from_iter(positions.map_while(allocate_target));
        snapshot_targets.reverse();
        self.snapshots.pending_targets.extend(snapshot_targets.iter().map(|&target| (self.next_work_id, target)));
        let source = self.snapshots.source.filter(|source| source.position as usize == start_position);
        StateAccess {
            state_index: slot as u32,
            tentative_count: (self.issued_count - self.count_valid_rows()) as u32,
            source_snapshot: source.map(|source| source.allocation.index),
            snapshot_targets,
        }
    }
}

impl Scheduler {
    /// Whether the next `row_count` rows of `session` wait until a work in flight has released a snapshot. Each session
    /// that may start keeps one for its restore.
    pub(super) fn awaits_free_snapshot(&self, session: &Session, row_count: usize) -> bool {
        let target_count =
            session.list_snapshot_positions(session.issued_count..session.issued_count + row_count).count();
        let sessions = self.slots.iter().flatten();
        let count_reserved =
            || self.slots.len() - sessions.clone().filter(|other| other.state == SessionState::Running).count();
        target_count > 0
            && self.snapshot_cache.count_idle_snapshots() < target_count + count_reserved()
            && sessions.clone().any(Session::has_snapshot_in_flight)
    }

    /// Call this once the tokens of the completed work `id` are confirmed.
    pub(super) fn confirm_snapshots(&mut self, slot: usize, id: WorkId, now: Instant) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let snapshots = &mut session.snapshots;
        snapshots.source.take().into_iter().for_each(|source| self.snapshot_cache.release_snapshot(source.allocation));
        for (work_id, target) in Vec::from_iter(snapshots.pending_targets.extract_if(.., |(work_id, _)| *work_id <= id))
        {
            let snapshots = &mut session.snapshots;
            let (position, allocation) = (target.position as usize, target.allocation);
            // Otherwise the snapshot includes a rejected draft, and a later work writes another.
            if work_id == id && position <= session.table.confirmed_count {
                let key = self.cache.derive_table_key(&session.table, position / PAGE_LENGTH - 1).derive_snapshot();
                self.snapshot_cache.confirm_snapshot(allocation, key);
                let is_interim = !snapshots.branch_positions.contains(&position);
                let previous = std::mem::replace(&mut snapshots.interim_snapshot, is_interim.then_some(allocation));
                previous
                    .into_iter()
                    .filter(|_| is_interim)
                    .for_each(|other| self.snapshot_cache.supersede_snapshot(other));
                let is_permanent = !is_interim && position <= session.stream.output_start
                    || position.is_multiple_of(PROMPT_INTERVAL_TOKENS);
                let is_due = now >= snapshots.latest_store_time.unwrap_or(session.running_since) + SEGMENT_INTERVAL;
                snapshots.unstored_snapshot = (!is_permanent).then_some((allocation, key));
                let request = match is_permanent {
                    true => Some(session.build_snapshot_store_request(allocation, key)),
                    false => is_due.then(|| session.take_snapshot_store_request()).flatten(),
                };
                self.snapshot_cache.set_unstored(allocation, request.is_none());
                if let Some(request) = request {
                    session.snapshots.latest_store_time = Some(now);
                    self.outputs.push_back(Output::Pages(PageMessage::StoreSnapshot(request)));
                }
            }
            self.snapshot_cache.release_snapshot(allocation);
        }
    }
}
