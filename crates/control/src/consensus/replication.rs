//! Heartbeats, replication of the one uncommitted entry, and commitment.

use super::{
    Consensus, ConsensusMessage, DELIVERY_TIMEOUT, DurableState, HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVAL,
    QUORUM_TIMEOUT, Role,
};
use crate::state::{Delta, State, Version, VoterSet};
use layerpool_transport::compute_next_tick;
use layerpool_types::NodeId;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// An entry can be large, so it is resent less often than a heartbeat.
const RESEND_INTERVAL: Duration = Duration::from_millis(300);

pub(super) struct Leadership {
    broadcast_time: Duration,
    /// Only acknowledgements of the same round form a quorum.
    round: u64,
    /// The voter set to change to. Its new members are learners, which receive entries and are not counted.
    chosen_voters: BTreeSet<NodeId>,
    followers: BTreeMap<NodeId, Follower>,
    start_time: Duration,
}

#[derive(Default)]
struct Follower {
    marker: Option<u64>,
    /// The round and the entry of the newest acknowledgement.
    acknowledged: Option<(u64, Version)>,
    reply_time: Option<Duration>,
    /// When the first heartbeat after `reply_time` was sent.
    unanswered_time: Option<Duration>,
    /// The latest heartbeat has started its election timeout, so another must follow without the idle interval.
    is_alerted: bool,
    /// When the follower was last known to have received the newest entry.
    delivery_time: Option<Duration>,
    /// When the follower was last known to have synced the committed state.
    current_time: Option<Duration>,
    resend_due: Duration,
}

pub(super) struct Reply {
    pub round: u64,
    pub marker: u64,
    pub accepted: Version,
    pub synced: Version,
    pub base: Version,
}

impl Leadership {
    /// The shortest time for which a quorum of `voters` has left heartbeats unanswered.
    fn measure_silence(&self, now: Duration, voters: &VoterSet) -> Duration {
        let get_silence = |voter: &NodeId| {
            now - self.followers.get(voter).and_then(|follower| follower.unanswered_time).unwrap_or(now)
        };
        let silences = voters.iter_nodes().map(|voter| get_silence(&voter));
        silences.filter(|limit| voters.has_quorum(|voter| get_silence(voter) <= *limit)).min().unwrap_or_default()
    }

    pub(super) fn get_heartbeat_due(&self, durable: &DurableState) -> Duration {
        let is_settled = |follower: &Follower| {
            let is_absent = self.broadcast_time >= follower.reply_time.unwrap_or(self.start_time) + QUORUM_TIMEOUT;
            is_absent || follower.current_time >= Some(self.broadcast_time) && !follower.is_alerted
        };
        let is_idle = durable.accepted.version == durable.committed.version
            && self.chosen_voters == durable.accepted.header.voters.current
            && self.followers.values().all(is_settled);
        match is_idle {
            true => compute_next_tick(self.broadcast_time, IDLE_HEARTBEAT_INTERVAL),
            false => self.broadcast_time + HEARTBEAT_INTERVAL,
        }
    }
}

impl Consensus {
    /// Whether this node leads and has no uncommitted entry.
    pub fn can_propose(&self) -> bool {
        self.get_leader_term().is_some() && self.durable.accepted.version == self.durable.committed.version
    }

    /// Replicates `next_state`, an edited copy of the accepted state, as the next entry.
    pub fn propose_state(&mut self, now: Duration, mut next_state: State) {
        next_state.header.leader = Some(self.id);
        self.durable.accepted = self.durable.accepted.build_successor(next_state, self.durable.term);
        self.mark_dirty();
        let entry = self.durable.accepted.compute_delta(self.durable.committed.version);
        self.broadcast_append(now, Some(entry));
    }

    pub fn set_chosen_voters(&mut self, chosen_voters: BTreeSet<NodeId>) {
        if let Role::Leader(leadership) = &mut self.role {
            let voters = &self.durable.accepted.header.voters;
            leadership
                .followers
                .retain(|node, _| *node != self.id && (chosen_voters.contains(node) || voters.contains_node(node)));
            leadership.chosen_voters = chosen_voters;
        }
    }

    /// When `node` was last known to be confirmed and to have the committed state on its disk.
    pub fn get_current_time(&self, now: Duration, node: &NodeId) -> Option<Duration> {
        match &self.role {
            Role::Leader(_) if *node == self.id => (self.synced >= self.durable.committed.version).then_some(now),
            Role::Leader(leadership) => leadership.followers.get(node)?.current_time,
            _ => None,
        }
    }

    /// `next_state` becomes the first entry of the term.
    pub(super) fn become_leader(&mut self, now: Duration, markers: BTreeMap<NodeId, u64>, next_state: State) {
        let build_follower = |(node, marker)| (node, Follower { marker: Some(marker), ..Follower::default() });
        let followers = markers.into_iter().map(build_follower).collect();
        let chosen_voters = self.durable.accepted.header.voters.current.clone();
        self.role =
            Role::Leader(Leadership { broadcast_time: now, round: 0, chosen_voters, followers, start_time: now });
        self.propose_state(now, next_state);
    }

    pub(super) fn advance_leadership(&mut self, now: Duration) {
        let Role::Leader(leadership) = &self.role else { return };
        let factor = self.durable.committed.get_timeout_factor();
        let has_recent_quorum = |get_time: fn(&Follower) -> Option<Duration>, timeout: Duration| {
            self.durable.accepted.header.voters.has_quorum(|voter| {
                let time = leadership.followers.get(voter).and_then(get_time);
                *voter == self.id || now < time.unwrap_or(leadership.start_time) + timeout * factor
            })
        };
        if !has_recent_quorum(|follower| follower.reply_time, QUORUM_TIMEOUT) {
            self.become_follower(now);
        } else if !has_recent_quorum(|follower| follower.delivery_time, DELIVERY_TIMEOUT) {
            // This node's log outranks the others, so it would win an election that it joined.
            self.abstention_end = now + DELIVERY_TIMEOUT * factor;
            self.become_follower(now);
        } else if now >= leadership.get_heartbeat_due(&self.durable) {
            self.broadcast_append(now, None);
        }
    }

    fn broadcast_append(&mut self, now: Duration, entry: Option<Box<Delta>>) {
        let Role::Leader(leadership) = &mut self.role else { return };
        leadership.broadcast_time = now;
        let voters = self.durable.accepted.header.voters.iter_nodes();
        let mut targets: BTreeSet<NodeId> = voters.chain(leadership.chosen_voters.iter().copied()).collect();
        targets.remove(&self.id);
        for target in targets {
            self.send_append(now, target, entry.clone());
        }
    }

    pub(super) fn send_append(&mut self, now: Duration, to: NodeId, entry: Option<Box<Delta>>) {
        let Role::Leader(leadership) = &mut self.role else { return };
        if entry.is_some() {
            leadership.followers.entry(to).or_default().resend_due =
                now + RESEND_INTERVAL * self.durable.committed.get_timeout_factor();
        }
        let silence = leadership.measure_silence(now, &self.durable.accepted.header.voters);
        if let Some(follower) = leadership.followers.get_mut(&to) {
            follower.unanswered_time.get_or_insert(now);
            follower.is_alerted = silence > HEARTBEAT_INTERVAL;
        }
        let (accepted, committed) = (self.durable.accepted.version, self.durable.committed.version);
        let message = ConsensusMessage::Append { round: leadership.round, silence, accepted, committed, entry };
        self.send_message(to, message);
    }

    pub(super) fn handle_append(
        &mut self,
        now: Duration,
        leader: NodeId,
        round: u64,
        accepted: Version,
        committed: Version,
        entry: Option<Box<Delta>>,
    ) {
        self.observe_term(now, accepted.term);
        if accepted.term == self.durable.term {
            self.record_heartbeat(now, leader, round);
            self.commit_accepted_entry(committed);
            if accepted.get_log_rank() > self.durable.accepted.version.get_log_rank()
                && let Some(entry) = entry.and_then(|delta| self.apply_delta(*delta))
                && !self.depends_on_removed_node(&entry)
            {
                self.set_accepted(entry);
                self.commit_accepted_entry(committed);
            }
            self.may_lack_plans &= self.durable.accepted.version != accepted;
        }
        // A learner may have postponed a write, and becomes a voter only once it has synced.
        if self.write_due.is_some() {
            self.mark_dirty();
        }
        self.send_append_reply(leader, round);
    }

    fn commit_accepted_entry(&mut self, committed: Version) {
        if self.durable.accepted.version == committed && self.durable.committed.version != committed {
            self.set_committed(self.durable.accepted.clone());
        }
    }

    fn send_append_reply(&mut self, leader: NodeId, round: u64) {
        let reply = ConsensusMessage::AppendReply {
            term: self.durable.term,
            round,
            marker: self.marker,
            accepted: self.durable.accepted.version,
            synced: self.synced,
            base: self.get_delta_base(),
        };
        self.send_message(leader, reply);
    }

    pub(super) fn acknowledge_synced_entry(&mut self, now: Duration) {
        match (&self.role, &self.last_heartbeat) {
            (Role::Leader(_), _) => self.commit_if_replicated(now),
            (_, Some(heartbeat)) if self.confirmation.is_none() => {
                self.send_append_reply(heartbeat.leader, heartbeat.round)
            }
            _ => {}
        }
    }

    pub(super) fn handle_append_reply(&mut self, now: Duration, from: NodeId, reply: Reply) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let follower = leadership.followers.entry(from).or_default();
        (follower.reply_time, follower.unanswered_time) = (Some(now), None);
        follower.acknowledged = follower.acknowledged.max(Some((reply.round, reply.synced)));
        if reply.synced >= self.durable.committed.version {
            follower.current_time = Some(now);
        }
        if reply.accepted == self.durable.accepted.version {
            follower.delivery_time = Some(now);
        }
        let needs_entry = reply.accepted != self.durable.accepted.version && now >= follower.resend_due;
        if follower.marker.replace(reply.marker) != Some(reply.marker) {
            leadership.round += 1;
            self.broadcast_append(now, None);
        }
        if needs_entry {
            self.send_append(now, from, Some(self.durable.accepted.compute_delta(reply.base)));
        }
        self.commit_if_replicated(now);
    }

    fn commit_if_replicated(&mut self, now: Duration) {
        let Role::Leader(leadership) = &self.role else { return };
        let version = self.durable.accepted.version;
        let has_synced = |voter: &NodeId| match leadership.followers.get(voter) {
            _ if *voter == self.id => self.synced == version,
            follower => follower.is_some_and(|follower| follower.acknowledged == Some((leadership.round, version))),
        };
        let voters = &self.durable.accepted.header.voters;
        if version != self.durable.committed.version && voters.has_quorum(has_synced) {
            let is_voter = voters.contains_node(&self.id);
            self.commit_accepted_entry(version);
            self.broadcast_append(now, None);
            if !is_voter {
                self.become_follower(now);
            }
        }
    }
}
