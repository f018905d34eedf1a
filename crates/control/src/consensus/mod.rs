//! Raft without a log: the leader replicates one whole state at a time.
//!
//! It has pre-vote, check-quorum, learners and joint consensus, and one addition: a restarted node does not trust its
//! disk, and takes no part until it has heard from enough voters (`confirmation.rs`).
//!
//! Writes are asynchronous. The caller takes a [`DurableState`] from `poll_write`, syncs it and calls
//! `handle_write_result`. Votes wait for that call, and acknowledgements name only the synced entry.

mod confirmation;
mod departure;
mod disk_failure;
mod election;
mod leader_check;
mod replication;
#[cfg(test)]
mod rule_tests;
mod second_copy;
#[cfg(test)]
mod tests;
mod write_delay;

use crate::{
    merge::UnmergedChanges,
    message::{Message, Outbox},
    state::{Delta, DeltaError, Entry, State, Version, VoterSet},
};
use confirmation::Confirmation;
use election::Campaign;
use layerpool_transport::ClusterSecret;
use layerpool_types::{KeyId, NodeId};
use leader_check::Heartbeat;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use replication::Leadership;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
/// The interval while nothing changes and every voter answers. See `leader_check.rs`.
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The election timeout is drawn from this range. Pre-vote makes a spurious timeout harmless, so it can be short.
const ELECTION_TIMEOUT: std::ops::Range<Duration> = Duration::from_millis(600)..Duration::from_millis(1000);
/// A leader that has not heard from a quorum for this long steps down.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(2500);
/// So does one whose entry has not reached a quorum for this long, although its heartbeats do.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A node whose write has been in progress for this long could not sync a vote in time.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(250);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// These bits of a generation order two recoveries of the same second.
const GENERATION_RANDOM_BIT_COUNT: u32 = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ConsensusMessage {
    VoteRequest {
        term: u64,
        is_pre_vote: bool,
        accepted: Version,
    },
    /// `term` is that of the request if the vote is granted, and otherwise the sender's.
    VoteReply {
        term: u64,
        is_pre_vote: bool,
        is_granted: bool,
        marker: u64,
        may_lack_plans: bool,
    },
    /// The leader's heartbeat. `entry`, if present, is the state `accepted`.
    Append {
        round: u64,
        /// How long no quorum has answered the leader's heartbeats.
        silence: Duration,
        accepted: Version,
        committed: Version,
        entry: Option<Box<Delta>>,
    },
    AppendReply {
        term: u64,
        round: u64,
        marker: u64,
        accepted: Version,
        synced: Version,
        base: Version,
    },
    Confirm {
        nonce: u64,
        accepted: Version,
        base: Version,
    },
    /// `entry` is present if the sender's log ranks higher than the requester's.
    ConfirmReply {
        nonce: u64,
        term: u64,
        entry: Option<Box<Delta>>,
    },
    /// Asks the leader for an `Append` at once.
    HeartbeatRequest,
    /// See `second_copy.rs`.
    SyncedVersionRequest,
    SyncedVersionReply(Version),
    /// See `departure.rs`.
    Departure,
    DepartureReply,
}

/// Everything that a node keeps on its disk.
#[derive(Clone, Debug, Default)]
pub struct DurableState {
    pub term: u64,
    pub voted_for: Option<NodeId>,
    /// The newest entry, which is `committed` or one of its descendants.
    pub accepted: Entry,
    pub committed: Entry,
    pub unmerged: UnmergedChanges,
    /// This node's id, once it has received the notice of its removal.
    pub removed_id: Option<NodeId>,
}

enum Role {
    Follower,
    Candidate(Campaign),
    Leader(Leadership),
}

/// The write in progress, and the messages that depend on it.
struct PendingWrite {
    start_time: Duration,
    accepted: Version,
    messages: Vec<(NodeId, ConsensusMessage)>,
}

pub struct Consensus {
    id: NodeId,
    random: ChaCha8Rng,
    durable: DurableState,
    role: Role,
    /// `None` once this node may vote and acknowledge.
    confirmation: Option<Confirmation>,
    /// Changes whenever this node answers a restarted one. See `confirmation.rs`.
    marker: u64,
    /// A delta failed its checksum, so this node asks for complete states.
    is_diverged: bool,
    /// This node has restarted or recovered, and has accepted no leader's entry since. See `election.rs`.
    may_lack_plans: bool,
    /// Set by `force_recovery`, until the leader of the new generation takes it.
    pub is_recovering: bool,
    unix_seconds: u64,
    election_deadline: Duration,
    /// The highest term for which this node has granted a pre-vote to another.
    deferred_term: u64,
    /// After leading without delivering its entries, this node starts no election until then, even if others fail.
    abstention_end: Duration,
    last_heartbeat: Option<Heartbeat>,
    synced: Version,
    /// The highest version that another member has reported as synced.
    peer_synced: Version,
    /// The members that have stored this node's uncommitted departure.
    departure_holders: BTreeSet<NodeId>,
    /// When the unwritten changes to `durable` are next offered to `poll_write`.
    write_due: Option<Duration>,
    pending_write: Option<PendingWrite>,
    /// All writes have failed since this time. `None` if the latest has succeeded.
    write_failure_time: Option<Duration>,
    /// Messages that wait for the write after `pending_write`.
    deferred_messages: Vec<(NodeId, ConsensusMessage)>,
    pub outbox: Outbox,
}

impl DurableState {
    /// The state of a new cluster whose only voter is `creator`.
    pub fn create_cluster(creator: NodeId) -> Self {
        let mut next_state = State::default();
        next_state.header.voters.current.insert(creator);
        let entry = Entry::default().build_successor(next_state, 0);
        Self { accepted: entry.clone(), committed: entry, ..Self::default() }
    }

    /// The committed state with the changes of discarded histories, which a node enforces until they are merged.
    pub fn build_enforced_state(&self) -> State {
        let mut state = State::clone(&self.committed);
        if !self.unmerged.is_empty() {
            self.unmerged.apply_to_state(&mut state, 0, |secret| secret);
        }
        state
    }
}

impl Consensus {
    /// `is_new_cluster` states that `durable` was created by this process, and so needs no confirmation.
    pub fn new(id: NodeId, durable: DurableState, is_new_cluster: bool, mut random: ChaCha8Rng) -> Self {
        Self {
            id,
            role: Role::Follower,
            confirmation: (!is_new_cluster).then(|| Confirmation::new(random.random(), Duration::ZERO)),
            marker: random.random(),
            is_diverged: false,
            may_lack_plans: !is_new_cluster,
            is_recovering: false,
            unix_seconds: 0,
            election_deadline: Duration::ZERO,
            deferred_term: 0,
            abstention_end: Duration::ZERO,
            last_heartbeat: None,
            synced: durable.accepted.version,
            peer_synced: Version::default(),
            departure_holders: BTreeSet::new(),
            write_due: None,
            pending_write: None,
            write_failure_time: None,
            deferred_messages: Vec::new(),
            outbox: Outbox::default(),
            durable,
            random,
        }
    }

    pub fn get_committed(&self) -> &Entry {
        &self.durable.committed
    }

    pub fn get_accepted(&self) -> &Entry {
        &self.durable.accepted
    }

    pub fn get_unmerged(&self) -> &UnmergedChanges {
        &self.durable.unmerged
    }

    pub fn build_enforced_state(&self) -> State {
        self.durable.build_enforced_state()
    }

    pub fn add_join_secret(&mut self, secret: ClusterSecret) {
        if self.durable.unmerged.add_join_secret(secret, &self.durable.committed) {
            self.mark_dirty();
        }
    }

    pub fn add_revocations(&mut self, ids: &[KeyId]) {
        if self.durable.unmerged.add_revocations(ids, &self.durable.committed) {
            self.mark_dirty();
        }
    }

    pub fn store_own_removal(&mut self) {
        if self.durable.removed_id.replace(self.id) != Some(self.id) {
            self.mark_dirty();
        }
    }

    /// The time numbers the generations and epochs that follow a possible fork. Safety does not depend on it otherwise.
    pub fn set_unix_seconds(&mut self, unix_seconds: u64) {
        self.unix_seconds = unix_seconds;
    }

    /// The version against which other nodes should compute deltas for this one.
    pub fn get_delta_base(&self) -> Version {
        if self.is_diverged { Version::default() } else { self.durable.committed.version }
    }

    /// The term in which this node leads, once it has committed an entry in that term.
    pub fn get_leader_term(&self) -> Option<u64> {
        let term = self.durable.term;
        (matches!(self.role, Role::Leader(_)) && self.durable.committed.version.term == term).then_some(term)
    }

    /// The time at which `handle_tick` next has work.
    pub fn get_deadline(&self) -> Option<Duration> {
        let role_deadline = match (&self.confirmation, &self.role) {
            (Some(confirmation), _) => self.needs_confirmation().then_some(confirmation.retry_due),
            (None, Role::Leader(leadership)) => Some(leadership.get_heartbeat_due(&self.durable)),
            (None, _) => self
                .may_campaign()
                .then(|| self.get_request_deadline().unwrap_or(Duration::MAX).min(self.election_deadline)),
        };
        role_deadline.into_iter().chain(self.write_due.filter(|_| self.pending_write.is_none())).min()
    }

    /// `live_members` are the other nodes that gossip reports alive.
    pub fn handle_tick(&mut self, now: Duration, live_members: impl Iterator<Item = NodeId>) {
        self.detect_stalled_write(now);
        if self.confirmation.is_some() {
            return self.advance_confirmation(now, live_members);
        }
        self.resign_if_blocked(now, live_members);
        if matches!(self.role, Role::Leader(_)) {
            self.advance_leadership(now);
        } else if self.may_campaign() && now >= self.election_deadline {
            self.start_pre_vote(now);
        } else if self.may_campaign() {
            self.request_heartbeat(now);
        }
    }

    pub fn handle_message(&mut self, now: Duration, from: NodeId, message: ConsensusMessage) {
        use ConsensusMessage::*;
        match message {
            // The sender is stale or has forked from an old disk. Its term must not disturb this node.
            VoteRequest { accepted, .. } | Append { accepted, .. } if accepted < self.durable.committed.version => {
                self.outbox.send_message(from, Message::Announce { version: self.durable.committed.version });
            }
            Confirm { nonce, accepted, base } => self.handle_confirm(from, nonce, accepted, base),
            ConfirmReply { nonce, term, entry } => self.handle_confirm_reply(now, from, nonce, term, entry),
            HeartbeatRequest => self.send_append(now, from, None),
            SyncedVersionRequest => self.send_message(from, SyncedVersionReply(self.synced)),
            SyncedVersionReply(version) => self.peer_synced = self.peer_synced.max(version),
            Departure => self.handle_departure(from),
            DepartureReply => _ = self.departure_holders.insert(from),
            _ if self.confirmation.is_some() => self.request_confirmation(),
            VoteRequest { term, is_pre_vote, accepted } => {
                self.handle_vote_request(now, from, term, is_pre_vote, accepted);
            }
            VoteReply { term, is_granted: false, .. } => self.observe_term(now, term),
            VoteReply { term, is_pre_vote, marker, may_lack_plans, .. } => {
                self.handle_vote(now, from, term, is_pre_vote, marker, may_lack_plans);
            }
            Append { round, silence, accepted, committed, entry } => {
                self.handle_append(now, from, round, accepted, committed, entry);
                self.handle_leader_silence(now, from, silence);
            }
            AppendReply { term, .. } if term != self.durable.term => self.observe_term(now, term),
            AppendReply { round, marker, accepted, synced, base, .. } => {
                self.handle_append_reply(now, from, replication::Reply { round, marker, accepted, synced, base });
            }
        }
    }

    /// Adopts a committed state that another node sent, if it is newer.
    pub fn handle_committed_delta(&mut self, now: Duration, delta: Delta) {
        if delta.version <= self.durable.committed.version {
            return;
        }
        let Some(entry) = self.apply_delta(delta) else { return };
        if self.depends_on_removed_node(&entry) {
            // This history must outrank that one.
            if self.get_leader_term().is_some() {
                self.start_generation(now, entry.version.generation);
            }
            return;
        }
        let (accepted, earlier_write_due) = (self.durable.accepted.version, self.write_due);
        let write_delay = write_delay::compute_write_delay(self.id, &self.durable.committed, &entry);
        if accepted < entry.version || accepted.get_log_rank() < entry.version.get_log_rank() {
            // Only a sole voter that started from an old disk can learn of an entry that it did not propose.
            if self.confirmation.is_none() && self.durable.accepted.header.voters.is_only_voter(self.id) {
                self.confirmation = Some(Confirmation::new(self.random.random(), now));
            }
            self.observe_term(now, entry.version.term);
            self.become_follower(now);
            self.set_accepted(entry.clone());
        }
        self.set_committed(entry);
        if !write_delay.is_zero() {
            self.write_due = earlier_write_due.or(Some(now + write_delay));
        }
    }

    /// Whether `entry` is of a later recovery whose history can commit nothing without a node that this one has removed.
    fn depends_on_removed_node(&self, entry: &Entry) -> bool {
        let committed = &self.durable.committed;
        entry.version.generation > committed.version.generation
            && !entry.header.voters.has_quorum(|voter| !committed.is_removed(voter))
    }

    /// Starts a new generation whose only voter is this node, from the newest entry that it knows.
    pub fn force_recovery(&mut self, now: Duration) {
        self.start_generation(now, self.durable.accepted.version.generation);
        self.is_recovering = true;
    }

    fn start_generation(&mut self, now: Duration, replaced_generation: u64) {
        let mut next_state = State::clone(&self.durable.accepted);
        let random_value = u64::from(self.random.random::<u32>() >> (u32::BITS - GENERATION_RANDOM_BIT_COUNT));
        // Of two recoveries that know nothing of each other, the later one wins.
        let time = self.unix_seconds.max((replaced_generation >> GENERATION_RANDOM_BIT_COUNT) + 1);
        next_state.version.generation = time << GENERATION_RANDOM_BIT_COUNT | random_value;
        next_state.header.voters = VoterSet { current: [self.id].into(), outgoing: Default::default() };
        next_state.header.leader = None;
        self.may_lack_plans = true;
        let entry = self.durable.accepted.build_successor(next_state, self.durable.term);
        self.durable.accepted = entry.clone();
        self.set_committed(entry);
        (self.confirmation, self.role, self.election_deadline) = (None, Role::Follower, now);
    }

    /// After a sleep, the other voters may have another leader, although no timeout of this one has expired.
    pub fn resign_leadership(&mut self, now: Duration) {
        if matches!(self.role, Role::Leader(_)) && !self.durable.accepted.header.voters.is_only_voter(self.id) {
            self.become_follower(now);
        }
    }

    /// Returns the state to sync. At most one write is in progress.
    pub fn poll_write(&mut self, now: Duration) -> Option<DurableState> {
        if self.pending_write.is_some() || self.write_due.is_none_or(|due| now < due) {
            return None;
        }
        self.write_due = None;
        let messages = std::mem::take(&mut self.deferred_messages);
        self.pending_write = Some(PendingWrite { start_time: now, accepted: self.durable.accepted.version, messages });
        Some(self.durable.clone())
    }

    /// A node whose writes fail keeps learning committed states, but neither votes nor acknowledges.
    pub fn handle_write_result(&mut self, now: Duration, is_synced: bool) {
        let Some(write) = self.pending_write.take() else { return };
        if !is_synced {
            self.write_failure_time.get_or_insert(now);
            self.deferred_messages.clear();
            self.write_due = Some(now + WRITE_RETRY_INTERVAL);
            return;
        }
        self.write_failure_time = None;
        for (to, message) in write.messages {
            self.send_message(to, message);
        }
        if std::mem::replace(&mut self.synced, write.accepted) != write.accepted {
            self.acknowledge_synced_entry(now);
        }
    }

    /// Replaces the accepted entry by one from another node.
    fn set_accepted(&mut self, entry: Entry) {
        let replaced = std::mem::replace(&mut self.durable.accepted, entry);
        // A disk records a commit only after the command has succeeded. Within one history that loses nothing, since
        // the next leader has the entry.
        let is_other_history = replaced.version.generation != self.durable.accepted.version.generation
            || replaced.header.voters.is_only_voter(self.id);
        if is_other_history && replaced.version != self.durable.committed.version {
            self.durable.unmerged.collect_changes(&replaced, &self.durable.accepted);
        }
        self.mark_dirty();
    }

    fn set_committed(&mut self, entry: Entry) {
        let replaced = std::mem::replace(&mut self.durable.committed, entry);
        self.durable.unmerged.collect_changes(&replaced, &self.durable.committed);
        self.durable.unmerged.drop_merged_changes(&self.durable.committed);
        self.mark_dirty();
    }

    fn apply_delta(&mut self, delta: Delta) -> Option<Entry> {
        let result = self.durable.committed.apply_delta(delta);
        self.is_diverged = matches!(result, Err(DeltaError::Diverged));
        result.ok()
    }

    /// A node that only an uncommitted entry removes must still campaign, since its log can outrank all others.
    fn may_campaign(&self) -> bool {
        [&self.durable.accepted, &self.durable.committed]
            .iter()
            .any(|entry| entry.header.voters.contains_node(&self.id))
    }

    /// A candidate counts only the votes of the first quorum of pre-votes, so a node that cannot sync must not be in it.
    pub fn can_sync_promptly(&self, now: Duration) -> bool {
        self.write_failure_time.is_none()
            && self.pending_write.as_ref().is_none_or(|write| now < write.start_time + SLOW_WRITE_DURATION)
    }

    fn observe_term(&mut self, now: Duration, term: u64) {
        if term > self.durable.term {
            (self.durable.term, self.durable.voted_for) = (term, None);
            self.last_heartbeat = None;
            self.mark_dirty();
            self.become_follower(now);
        }
    }

    /// The election timeout counts from `start_time`.
    fn become_follower(&mut self, start_time: Duration) {
        self.role = Role::Follower;
        self.election_deadline = start_time.max(self.abstention_end)
            + self.random.random_range(ELECTION_TIMEOUT) * self.durable.committed.get_timeout_factor();
    }

    /// Makes a write due at once, unless a failed one awaits its retry.
    fn mark_dirty(&mut self) {
        self.write_due = self.write_due.filter(|_| self.write_failure_time.is_some()).or(Some(Duration::ZERO));
    }

    fn send_message(&mut self, to: NodeId, message: ConsensusMessage) {
        self.outbox.send_message(to, Message::Consensus(message));
    }

    fn send_after_write(&mut self, to: NodeId, message: ConsensusMessage) {
        self.mark_dirty();
        self.deferred_messages.push((to, message));
    }
}
