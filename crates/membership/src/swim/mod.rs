//! SWIM as a state machine without I/O.
//!
//! Time is a `Duration` since any fixed instant. After every call of a `handle_*` or `set_*` method, drain
//! [`Swim::poll_output`], and call [`Swim::handle_timeout`] at [`Swim::poll_timeout`]. To join, run a state exchange
//! ([`Swim::start_sync`]) with any member.

mod detector;
mod message;
mod neighbors;
mod overload;
#[cfg(test)]
mod restart_tests;
mod sync;
mod table;

pub use message::Message;
pub use overload::SLOW_MEMBER_FACTOR;
pub use sync::SyncMessage;

use crate::{Beacon, Member, MemberMap, MemberState};
use detector::Detector;
use layerpool_types::NodeId;
use message::{AccusationId, MessageKind, Rumor, RumorQueue};
use neighbors::{FULL_MESH_SIZE, Neighbors};
use overload::Overload;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeSet, VecDeque};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use sync::SyncSchedule;
use table::{Record, Stamp, Table};

const GOSSIP_INTERVAL: Duration = Duration::from_millis(100);
/// In a burst most rumors are dropped anyway, and state exchange does the work at a fraction of the cost.
const CONGESTED_GOSSIP_INTERVAL: Duration = Duration::from_millis(800);
const GOSSIP_FANOUT: usize = 4;
/// Beyond this, dead members are forgotten.
const MAX_DEAD_COUNT: usize = 1024;
/// The low bits of a start id are random, and the others are the start time in milliseconds.
pub const START_ID_RANDOM_BIT_COUNT: u32 = 12;
/// A node whose clock was set back skips this many incarnations, to pass all versions of an earlier process that any
/// member may still hold. Only a running process then overtakes it again.
const RESTART_INCARNATION_GAP: u64 = 1 << 24;
/// Another process that overtakes this node's record this often is running, and not an earlier one.
const DUPLICATE_OVERTAKE_COUNT: u32 = 3;

#[derive(Clone, Debug)]
pub enum Output {
    Send {
        recipient: NodeId,
        route: Route,
        message: Message,
    },
    /// Run a state exchange with this member.
    Sync(NodeId),
    /// [`Swim::get_member`] returns something else for this node.
    MemberChanged(NodeId),
    /// A member that was alive or suspect is now dead.
    MemberDied(NodeId, DeathEvidence),
    BeaconChanged(Beacon),
    /// A member answered a probe. `round_trip` is `None` if the first ping or its answer was lost.
    ProbeAnswered {
        peer: NodeId,
        round_trip: Option<Duration>,
    },
    /// An older running process has this node's id. This one has stopped refuting it.
    DuplicateDetected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeathEvidence {
    /// This node's own pings failed for the whole suspicion timeout.
    Timeout,
    /// Rumors brought an accusation, and later the death that followed from it.
    Rumor,
    /// Another node reported the death, and this node's pings confirmed it.
    ConfirmedReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    BestPath,
    AllPaths,
    /// The source of the datagram that this one answers.
    Address(SocketAddr),
}

pub struct Swim {
    local: Arc<Record>,
    /// A change to `local` that waits for `next_publish_time`.
    pending_member: Option<Member>,
    next_publish_time: Duration,
    /// The start id of another process with this node's id, and how often it overtook `local`.
    rival: (u64, u32),
    table: Table,
    revoked: BTreeSet<NodeId>,
    neighbors: Neighbors,
    are_neighbors_stale: bool,
    rumors: RumorQueue,
    beacon: Beacon,
    remaining_beacon_sends: usize,
    next_gossip_time: Duration,
    detector: Detector,
    overload: Overload,
    sync_schedule: SyncSchedule,
    rng: ChaCha8Rng,
    outputs: VecDeque<Output>,
}

impl Swim {
    /// Of two running processes with one `node_id`, the one with the higher `member.start_id` gives way.
    pub fn new(now: Duration, node_id: NodeId, member: Member, seed: u64) -> Self {
        // A process publishes less than once a millisecond, so this outranks every record of its predecessors.
        let incarnation = member.start_id >> START_ID_RANDOM_BIT_COUNT;
        let local = Arc::new(Record { node: node_id, incarnation, member });
        let mut table = Table::new();
        table.insert_record(local.clone());
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            local,
            pending_member: None,
            next_publish_time: now,
            rival: (0, 0),
            table,
            revoked: BTreeSet::new(),
            neighbors: Neighbors::default(),
            are_neighbors_stale: false,
            rumors: RumorQueue::default(),
            beacon: Beacon::default(),
            remaining_beacon_sends: 0,
            next_gossip_time: now,
            detector: Detector::new(now, &mut rng),
            overload: Overload::default(),
            sync_schedule: SyncSchedule::default(),
            rng,
            outputs: VecDeque::new(),
        }
    }

    pub fn get_member(&self, node: NodeId) -> Option<&Member> {
        self.table.get_record(node).map(|record| &record.member)
    }

    pub fn build_member_map(&self) -> MemberMap {
        self.table.list_records().map(|record| (record.node, record.member.clone())).collect()
    }

    /// Alive and suspect members, this node included.
    pub fn count_live(&self) -> usize {
        self.table.count_live()
    }

    pub fn get_beacon(&self) -> Beacon {
        self.beacon
    }

    /// Edits this node's facts, addresses or link. Since every member receives each change, the interval between two
    /// publications grows with the cluster: 0.15 s at 14 members, 4 s at 1,000.
    pub fn update_local_member(&mut self, now: Duration, update: impl FnOnce(&mut Member)) {
        let mut member = self.pending_member.take().unwrap_or_else(|| self.local.member.clone());
        update(&mut member);
        if member.addresses != self.local.member.addresses
            || member.facts.availability != self.local.member.facts.availability
            || member.facts.is_exiting != self.local.member.facts.is_exiting
            || member.facts.upgrade != self.local.member.facts.upgrade
            || member.facts.is_terminating != self.local.member.facts.is_terminating
        {
            self.next_publish_time = now;
        }
        self.pending_member = Some(member).filter(|member| *member != self.local.member);
        if self.pending_member.is_some() && now >= self.next_publish_time {
            self.publish_local(now, self.local.incarnation.saturating_add(1));
        }
    }

    /// Ignored unless `beacon` is the highest seen.
    pub fn set_beacon(&mut self, beacon: Beacon) {
        if beacon > self.beacon {
            self.beacon = beacon;
            self.remaining_beacon_sends = self.neighbors.list_nodes().len();
            self.outputs.push_back(Output::BeaconChanged(beacon));
        }
    }

    /// Removes these nodes from the member list and ignores reports about them.
    pub fn set_revoked(&mut self, revoked: BTreeSet<NodeId>) {
        for &node in &revoked {
            if node != self.local.node && self.table.get_record(node).is_some() {
                self.remove_member(node);
            }
        }
        self.revoked = revoked;
    }

    /// `sender` must be authenticated.
    pub fn handle_message(&mut self, now: Duration, sender: NodeId, source_address: SocketAddr, message: Message) {
        self.set_beacon(message.beacon);
        for rumor in message.rumors {
            match rumor {
                Rumor::Record(record) => drop(self.merge_record(now, record, true)),
                Rumor::State(node, stamp, accusation_id) => self.merge_state(now, node, stamp, accusation_id),
            }
        }
        if let Some(stamp) = message.accusation {
            self.refute_stamp(now, stamp);
            // Also after an earlier refutation, which the sender has missed.
            self.spread_record(&self.local.clone(), None);
        }
        if matches!(message.kind, MessageKind::Ack { .. }) {
            self.compare_checksum(now, sender, message.checksum);
        }
        self.handle_probe_message(now, sender, source_address, message.kind);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if self.pending_member.is_some() && now >= self.next_publish_time {
            self.publish_local(now, self.local.incarnation.saturating_add(1));
        }
        self.run_detector(now);
        self.run_sync_schedule(now);
        if self.has_gossip() && now >= self.next_gossip_time {
            self.next_gossip_time =
                now + if self.rumors.is_congested() { CONGESTED_GOSSIP_INTERVAL } else { GOSSIP_INTERVAL };
            for _ in 0..GOSSIP_FANOUT.min(self.neighbors.list_nodes().len()) {
                if self.has_gossip()
                    && let Some(recipient) = self.neighbors.select_gossip_target()
                {
                    self.remaining_beacon_sends = self.remaining_beacon_sends.saturating_sub(1);
                    self.send_message(recipient, Route::BestPath, MessageKind::Gossip);
                }
            }
        }
    }

    /// When to call [`Self::handle_timeout`]. It may be in the past.
    pub fn poll_timeout(&self) -> Duration {
        let publish_time = self.pending_member.as_ref().map(|_| self.next_publish_time);
        let gossip_time = self.has_gossip().then_some(self.next_gossip_time);
        let times = [publish_time, gossip_time, self.sync_schedule.get_deadline()];
        times.into_iter().flatten().fold(self.detector.get_deadline(), Duration::min)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn has_gossip(&self) -> bool {
        (!self.rumors.is_empty() || self.remaining_beacon_sends > 0) && !self.neighbors.list_nodes().is_empty()
    }

    fn send_message(&mut self, recipient: NodeId, route: Route, kind: MessageKind) {
        let stamp = self.table.get_record(recipient).map(|record| record.get_stamp());
        let accusation = stamp.filter(|stamp| stamp.state != MemberState::Alive);
        // A rumor's few sends are not spent on a recipient that is probably gone.
        let is_reachable = accusation.is_none() || matches!(route, Route::Address(_));
        let rumors = if is_reachable { self.rumors.take_batch() } else { Vec::new() };
        let message =
            Message { kind, checksum: self.table.compute_checksum(), beacon: self.beacon, accusation, rumors };
        self.outputs.push_back(Output::Send { recipient, route, message });
    }

    /// Each node sends a rumor 4 times at 14 members and 7 times at 1,000. State exchange reaches those it misses.
    fn spread_record(&mut self, record: &Arc<Record>, accusation_id: Option<AccusationId>) {
        let send_count = 3 + self.count_live().ilog2() as usize / 2;
        self.rumors.push_rumor(Rumor::from_record(record, accusation_id), send_count);
    }

    fn publish_local(&mut self, now: Duration, incarnation: u64) {
        let member = self.pending_member.take().unwrap_or_else(|| self.local.member.clone());
        self.local = Arc::new(Record { node: self.local.node, incarnation, member });
        self.next_publish_time = now + Duration::from_millis(100 + 4 * self.count_live() as u64);
        self.spread_record(&self.local.clone(), None);
        self.store_record(now, self.local.clone());
    }

    /// Overtakes `stamp`, which is about this node, unless the local record already wins.
    fn refute_stamp(&mut self, now: Duration, stamp: Stamp) {
        if stamp <= self.local.get_stamp() {
            return;
        }
        let mut gap = 1;
        if stamp.start_id != self.local.member.start_id {
            gap = RESTART_INCARNATION_GAP;
            self.rival = (stamp.start_id, if self.rival.0 == stamp.start_id { self.rival.1 + 1 } else { 1 });
            if self.rival.1 >= DUPLICATE_OVERTAKE_COUNT && stamp.start_id < self.local.member.start_id {
                return self.outputs.push_back(Output::DuplicateDetected);
            }
        }
        self.publish_local(now, stamp.incarnation.saturating_add(gap));
    }

    fn merge_state(&mut self, now: Duration, node: NodeId, stamp: Stamp, accusation_id: Option<AccusationId>) {
        if node == self.local.node {
            return self.refute_stamp(now, stamp);
        }
        let is_subject =
            |held: &&Arc<Record>| held.is_live() && (Stamp { state: stamp.state, ..held.get_stamp() }) == stamp;
        let Some(held) = self.table.get_record(node).filter(is_subject) else { return };
        let record = held.clone_with_state(stamp.state);
        match (stamp.state, accusation_id) {
            (MemberState::Suspect, Some(accusation_id)) => self.merge_accusation(now, record, accusation_id),
            (MemberState::Dead, Some(accusation_id))
                if self.detector.has_heard_accusation(now, node, accusation_id, self.get_timeout_factor(now, node)) =>
            {
                self.store_death(now, record, DeathEvidence::Rumor);
            }
            _ => drop(self.merge_record(now, record, true)),
        }
    }

    /// Applies another node's report. Returns whether the member list changed.
    fn merge_record(&mut self, now: Duration, record: Arc<Record>, is_rumor: bool) -> bool {
        let node = record.node;
        if node == self.local.node {
            self.refute_stamp(now, record.get_stamp());
            return false;
        }
        let held = self.table.get_record(node).map(|held| held.get_stamp());
        if self.revoked.contains(&node) || held >= Some(record.get_stamp()) {
            return false;
        }
        let was_live = held.is_some_and(|held| held.state != MemberState::Dead);
        if record.is_live() || !was_live {
            if is_rumor {
                self.spread_record(&record, None);
            }
            self.store_record(now, record);
            return true;
        }
        // The report of this death may stem from nodes that were themselves cut off, so this node checks it.
        let suspect = record.clone_with_state(MemberState::Suspect);
        let is_new = held < Some(suspect.get_stamp());
        if is_new {
            self.store_record(now, suspect);
        }
        self.verify_death(now, node);
        is_new
    }

    fn store_record(&mut self, now: Duration, record: Arc<Record>) {
        let (node, live_count) = (record.node, self.count_live());
        match self.table.get_record(node).map(|held| &held.member) {
            Some(held) if held.start_id != record.member.start_id => self.overload.forget_process(node),
            Some(held) if held.state != MemberState::Alive && record.member.state == MemberState::Alive => {
                self.overload.record_refutation(now, node);
            }
            _ => {}
        }
        self.track_suspicion(now, node, record.member.state);
        self.table.insert_record(record);
        self.outputs.push_back(Output::MemberChanged(node));
        if self.count_live() != live_count {
            self.invalidate_neighbors();
        }
        if self.table.count_dead() > MAX_DEAD_COUNT
            && let Some(forgotten) = self.select_dead_member()
        {
            self.remove_member(forgotten);
        }
    }

    fn remove_member(&mut self, node: NodeId) {
        self.table.remove_record(node);
        self.detector.forget_member(node);
        self.overload.forget_process(node);
        self.invalidate_neighbors();
        self.outputs.push_back(Output::MemberChanged(node));
    }

    fn select_dead_member(&mut self) -> Option<NodeId> {
        let dead = self.table.list_records().filter(|record| !record.is_live());
        rand::seq::IteratorRandom::choose(dead, &mut self.rng).map(|record| record.node)
    }

    /// A rebuild takes time linear in the cluster size, so in a large cluster it waits for the next probe.
    fn invalidate_neighbors(&mut self) {
        self.are_neighbors_stale = true;
        if self.count_live() <= 2 * FULL_MESH_SIZE {
            self.refresh_neighbors();
        }
    }

    fn refresh_neighbors(&mut self) {
        if std::mem::take(&mut self.are_neighbors_stale) {
            let live = self.table.list_records().filter(|record| record.is_live());
            let ring: Vec<_> = live.map(|record| record.node).collect();
            self.neighbors.rebuild_from_ring(&ring, self.local.node, &mut self.rng);
        }
    }
}
