//! At which page boundaries the stages copy a session's state, and which of those copies they store.
//! See `journal/session-state.md`.

use super::{
    Output, Scheduler,
    prefix_cache::PAGE_LENGTH,
    session::{Session, SessionState},
    snapshot_cache::SnapshotCache,
};
use crate::ring::frame::{PageMessage, SnapshotStoreRequest, WorkId};
use layerpool_types::{MAX_SNAPSHOT_TARGETS, SnapshotAllocation, SnapshotTarget, StateAccess};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

/// A text that differs anywhere in an earlier prompt computes at most this many of its tokens again.
pub(super) const PROMPT_INTERVAL_TOKENS: usize = 1024;
/// The stored snapshots of an answer are at least this far apart, in tokens and in time.
pub(super) const OUTPUT_INTERVAL_TOKENS: usize = 256;
const OUTPUT_INTERVAL: Duration = Duration::from_secs(2);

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
    /// The position and the time of the latest stored snapshot.
    latest_store: Option<(usize, Instant)>,
}

impl SessionSnapshots {
    /// Asks for a snapshot at the last page boundary within `token_count`. Rows that were issued get none.
    pub fn add_branch(&mut self, token_count: usize) {
        self.branch_positions.insert(token_count - token_count % PAGE_LENGTH);
    }
}

impl Session {
    /// No work or read of the session may be in flight.
    pub(super) fn release_snapshots(&mut self, cache: &mut SnapshotCache) {
        let read_target = if let SessionState::ReadingSnapshot(target) = self.state { Some(target) } else { None };
        let targets = self.snapshots.pending_targets.drain(..).map(|(_, target)| target);
        for target in targets.chain(self.snapshots.source.take()).chain(read_target) {
            cache.release_snapshot(target.allocation);
        }
    }

    /// For the work `next_work_id`, which has the issued rows from `start_position`.
    pub(super) fn build_state_access(
        &mut self,
        slot: usize,
        start_position: usize,
        cache: &mut SnapshotCache,
    ) -> StateAccess {
        let boundaries =
            (start_position / PAGE_LENGTH..self.issued_count / PAGE_LENGTH).map(|index| (index + 1) * PAGE_LENGTH);
        let positions = boundaries.rev().filter(|position| {
            self.snapshots.branch_positions.contains(position)
                || position.is_multiple_of(PROMPT_INTERVAL_TOKENS)
                || (*position > self.stream.output_start && position + PAGE_LENGTH > self.prompt_length)
        });
        let allocate_target =
            |position| Some(SnapshotTarget { position: position as u32, allocation: cache.allocate_snapshot()? });
        let mut snapshot_targets = Vec::from_iter(positions.take(MAX_SNAPSHOT_TARGETS).map_while(allocate_target));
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
    /// Call this once the tokens of the completed work `id` are confirmed.
    pub(super) fn confirm_snapshots(&mut self, slot: usize, id: WorkId, now: Instant) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let snapshots = &mut session.snapshots;
        snapshots.source.take().into_iter().for_each(|source| self.snapshot_cache.release_snapshot(source.allocation));
        for (work_id, target) in snapshots.pending_targets.extract_if(.., |(work_id, _)| *work_id <= id) {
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
                let is_output = position > session.stream.output_start;
                let (stored_position, stored_at) =
                    snapshots.latest_store.unwrap_or((session.cached_tokens, session.running_since));
                if !is_output
                    || (position >= stored_position + OUTPUT_INTERVAL_TOKENS && now >= stored_at + OUTPUT_INTERVAL)
                {
                    let [obsolete_key, newer_key] = session.stream.snapshot_keys;
                    session.stream.snapshot_keys = [newer_key, is_output.then_some(key)];
                    snapshots.latest_store = Some((position, now));
                    let request = SnapshotStoreRequest { allocation, key, is_computed: true, obsolete_key };
                    self.outputs.push_back(Output::Pages(PageMessage::StoreSnapshot(request)));
                }
            }
            self.snapshot_cache.release_snapshot(allocation);
        }
    }
}
