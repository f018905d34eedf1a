//! Failure detection: probes, suspicion and death.
//!
//! Only a node that has itself failed to reach a member for the whole of a timeout declares it dead, and it pings the
//! member throughout. A refutation therefore needs one datagram and no gossip, so the timeout can stay short. Other
//! nodes accept the death if they heard of the suspicion when it began, and otherwise ping the member first.

use super::message::MessageKind;
use super::{Output, Route, Swim};
use crate::MemberState;
use layerpool_types::NodeId;
use rand::{Rng, seq::IndexedRandom};
use std::collections::{BTreeMap, VecDeque};
use std::{net::SocketAddr, time::Duration};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An unanswered probe is repeated at this interval, directly and through helpers.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// The retries of a probe after which its target is suspect.
const SUSPICION_RETRY_COUNT: u32 = 2;
const HELPER_COUNT: usize = 2;
/// The retries of a probe that confirm a death that another node has declared.
const CONFIRMATION_RETRY_COUNT: u32 = 3;
const MAX_PROBE_COUNT: usize = 32;
const MAX_RELAY_COUNT: usize = 64;
/// A rumor of a death is accepted only this long after the rumor of the suspicion.
const MIN_SUSPICION_TIME: Duration = Duration::from_secs(2);
/// A timer that fires this late shows that the process was not running, so silence proves nothing.
const STALL_THRESHOLD: Duration = Duration::from_millis(250);
const MAX_IMPAIRMENT: u32 = 6;

/// 4.2 s at 14 members and 6.6 s at 1,000, where more members stall at any time.
fn compute_suspicion_timeout(live_count: usize) -> Duration {
    Duration::from_millis(3000 + 400 * u64::from(live_count.ilog2()))
}

struct Probe {
    sequence: u32,
    start_time: Duration,
    retry_time: Duration,
    retry_count: u32,
}

struct Suspicion {
    start_time: Duration,
    /// When this node probes the suspect itself, in case its accusers are gone.
    verify_time: Duration,
    /// Whether it arrived as a rumor or began here. State exchange can bring suspicions of any age.
    is_recent: bool,
    is_reported_dead: bool,
}

/// A ping sent for another node.
struct Relay {
    sequence: u32,
    requester: NodeId,
    requester_address: SocketAddr,
    requester_sequence: u32,
}

pub(super) struct Detector {
    next_probe_time: Duration,
    /// Even numbers, whose successors mark the retries of a probe.
    last_sequence: u32,
    probes: BTreeMap<NodeId, Probe>,
    suspicions: BTreeMap<NodeId, Suspicion>,
    relays: VecDeque<Relay>,
    last_receive_time: Duration,
    /// Evidence that the fault is local (Lifeguard's local health). It lengthens the suspicion timeout.
    impairment: u32,
}

impl Detector {
    pub fn new(now: Duration, rng: &mut impl Rng) -> Self {
        Self {
            next_probe_time: now + PROBE_INTERVAL.mul_f64(rng.random()),
            last_sequence: rng.random::<u32>() & !1,
            probes: BTreeMap::new(),
            suspicions: BTreeMap::new(),
            relays: VecDeque::new(),
            last_receive_time: now,
            impairment: 0,
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.probes.values().map(|probe| probe.retry_time).fold(self.next_probe_time, Duration::min)
    }

    pub fn has_heard_accusation(&self, now: Duration, node: NodeId) -> bool {
        self.suspicions
            .get(&node)
            .is_some_and(|suspicion| suspicion.is_recent && now >= suspicion.start_time + MIN_SUSPICION_TIME)
    }

    pub fn forget_member(&mut self, node: NodeId) {
        self.suspicions.remove(&node);
        self.probes.remove(&node);
    }

    fn raise_impairment(&mut self) {
        self.impairment = MAX_IMPAIRMENT.min(self.impairment + 1);
    }
}

impl Swim {
    /// Called for every new record of `node`.
    pub(super) fn track_suspicion(&mut self, now: Duration, node: NodeId, state: MemberState, is_recent: bool) {
        if state == MemberState::Suspect {
            let delay = compute_suspicion_timeout(self.count_live()).mul_f64(self.rng.random_range(2.0..4.0));
            self.detector.suspicions.insert(
                node,
                Suspicion { start_time: now, verify_time: now + delay, is_recent, is_reported_dead: false },
            );
        } else {
            self.detector.forget_member(node);
        }
    }

    /// Marks the suspect `node` dead unless it answers one of a few pings.
    pub(super) fn verify_death(&mut self, now: Duration, node: NodeId) {
        if let Some(suspicion) = self.detector.suspicions.get_mut(&node) {
            (suspicion.verify_time, suspicion.is_reported_dead) = (now, true);
            self.start_probe(now, node);
        }
    }

    pub(super) fn handle_probe_message(
        &mut self,
        now: Duration,
        sender: NodeId,
        source_address: SocketAddr,
        kind: MessageKind,
    ) {
        self.detector.last_receive_time = now;
        match kind {
            MessageKind::Ping { sequence } => {
                self.send_message(sender, Route::Address(source_address), MessageKind::Ack { sequence });
            }
            MessageKind::PingRequest { sequence: requester_sequence, target } => {
                let sequence = self.send_ping(target, Route::AllPaths);
                let relay =
                    Relay { sequence, requester: sender, requester_address: source_address, requester_sequence };
                self.detector.relays.truncate(MAX_RELAY_COUNT - 1);
                self.detector.relays.push_front(relay);
            }
            MessageKind::Ack { sequence } => self.handle_ack(now, sequence),
            MessageKind::Gossip => {}
        }
    }

    fn handle_ack(&mut self, now: Duration, sequence: u32) {
        let detector = &mut self.detector;
        if let Some((&peer, probe)) = detector.probes.iter().find(|(_, probe)| probe.sequence == sequence & !1) {
            let round_trip = (probe.sequence == sequence).then(|| now - probe.start_time);
            self.outputs.push_back(Output::ProbeAnswered { peer, round_trip });
            detector.probes.remove(&peer);
            detector.impairment = detector.impairment.saturating_sub(1);
        } else if let Some(index) = detector.relays.iter().position(|relay| relay.sequence == sequence)
            && let Some(relay) = detector.relays.remove(index)
        {
            let kind = MessageKind::Ack { sequence: relay.requester_sequence };
            self.send_message(relay.requester, Route::Address(relay.requester_address), kind);
        }
    }

    fn send_ping(&mut self, target: NodeId, route: Route) -> u32 {
        let sequence = self.detector.last_sequence.wrapping_add(2);
        self.detector.last_sequence = sequence;
        self.send_message(target, route, MessageKind::Ping { sequence });
        sequence
    }

    pub(super) fn run_detector(&mut self, now: Duration) {
        if now > self.detector.get_deadline() + STALL_THRESHOLD {
            self.detector.probes.clear();
            self.detector.raise_impairment();
        }
        let due_probes = self.detector.probes.iter().filter(|(_, probe)| now >= probe.retry_time);
        for target in due_probes.map(|(target, _)| *target).collect::<Vec<_>>() {
            self.retry_probe(now, target);
        }
        if now >= self.detector.next_probe_time {
            self.detector.next_probe_time = now + PROBE_INTERVAL;
            self.refresh_neighbors();
            let unverified = self.detector.suspicions.iter().filter(|(_, suspicion)| now >= suspicion.verify_time);
            let unverified: Vec<_> = unverified.map(|(node, _)| *node).collect();
            for target in self.neighbors.select_probe_target().into_iter().chain(unverified) {
                self.start_probe(now, target);
            }
            self.ping_dead_member();
        }
    }

    fn start_probe(&mut self, now: Duration, target: NodeId) {
        if self.detector.probes.len() < MAX_PROBE_COUNT && !self.detector.probes.contains_key(&target) {
            let sequence = self.send_ping(target, Route::BestPath);
            let probe = Probe { sequence, start_time: now, retry_time: now + RETRY_INTERVAL, retry_count: 0 };
            self.detector.probes.insert(target, probe);
        }
    }

    fn retry_probe(&mut self, now: Duration, target: NodeId) {
        let (Some(probe), Some(record)) = (self.detector.probes.get_mut(&target), self.table.get_record(target)) else {
            return;
        };
        let (start_time, sequence, retry_count) = (probe.start_time, probe.sequence + 1, probe.retry_count);
        probe.retry_count += 1;
        probe.retry_time = now + RETRY_INTERVAL;
        if retry_count == SUSPICION_RETRY_COUNT && self.detector.last_receive_time <= start_time {
            self.detector.raise_impairment();
        }
        let timeout = compute_suspicion_timeout(self.count_live()) * (4 + self.detector.impairment) / 4;
        match self.detector.suspicions.get(&target) {
            None if retry_count >= SUSPICION_RETRY_COUNT => {
                self.store_record(now, record.clone_with_state(MemberState::Suspect), true);
            }
            Some(suspicion) if now >= suspicion.start_time.max(start_time) + timeout => {
                return self.store_record(now, record.clone_with_state(MemberState::Dead), true);
            }
            Some(suspicion) if suspicion.is_reported_dead => {
                return match retry_count >= CONFIRMATION_RETRY_COUNT {
                    true => self.store_record(now, record.clone_with_state(MemberState::Dead), false),
                    false => self.send_message(target, Route::AllPaths, MessageKind::Ping { sequence }),
                };
            }
            _ => {}
        }
        self.send_message(target, Route::AllPaths, MessageKind::Ping { sequence });
        let is_helper = |node: &&NodeId| **node != target && !self.detector.suspicions.contains_key(node);
        let candidates: Vec<_> = self.neighbors.list_nodes().iter().filter(is_helper).copied().collect();
        for &helper in candidates.choose_multiple(&mut self.rng, HELPER_COUNT) {
            self.send_message(helper, Route::BestPath, MessageKind::PingRequest { sequence, target });
        }
    }

    /// Rejoins the sides of a healed partition. The whole cluster sends at most four such pings a second.
    fn ping_dead_member(&mut self) {
        if self.rng.random_range(0..2 * self.count_live()) < self.table.count_dead().min(8)
            && let Some(target) = self.select_dead_member()
        {
            self.send_ping(target, Route::AllPaths);
        }
    }
}
