//! Failure detection: probes, suspicion and death.
//!
//! Only a node that has itself failed to reach a member for the whole of a timeout declares it dead, and it pings the
//! member throughout. A refutation therefore needs one datagram and no gossip, so the timeout can stay short. Other
//! nodes accept the death if they heard the same accusation when it began, which shows that the accuser was not itself
//! cut off. Otherwise they ping the member first.

use super::message::{AccusationId, MessageKind};
use super::table::Record;
use super::{DeathEvidence, Output, Route, Swim};
use crate::MemberState;
use layerpool_transport::compute_next_tick;
use layerpool_types::NodeId;
use rand::{Rng, seq::IndexedRandom};
use std::collections::{BTreeMap, VecDeque};
use std::{net::SocketAddr, sync::Arc, time::Duration};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Several suspects at once suggest more failures, so a node then probes more neighbors in each interval.
const SUSPECTS_PER_EXTRA_PROBE: usize = 3;
const MAX_EXTRA_PROBE_COUNT: usize = 3;
/// A refutation suggests overload instead, which more probes would add to, so it suspends them for this time.
const EXTRA_PROBE_PAUSE: Duration = Duration::from_secs(10);
/// An unanswered probe is repeated at this interval, directly and through helpers.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// The retries of a probe after which its target is suspect.
const SUSPICION_RETRY_COUNT: u32 = 2;
/// More than one lost ping explains, also at the retry interval of a slow member.
const LATE_ANSWER_DELAY: Duration = Duration::from_millis(3600);
const HELPER_COUNT: usize = 2;
const MAX_PROBE_COUNT: usize = 96;
const MAX_RELAY_COUNT: usize = 64;
/// The retries of a probe that confirm a death that another node has declared. A partition that heals brings hundreds of
/// false reports, so the 3.6 s of these must outlast the stall of a busy member.
const CONFIRMATION_RETRY_COUNT: u32 = 8;
/// A rumor of a death is accepted only this long after the rumor of its accusation, for the same reason.
const MIN_SUSPICION_TIME: Duration = Duration::from_millis(3200);
/// A timer that fires this late shows that the process was not running, so silence proves nothing.
const STALL_THRESHOLD: Duration = Duration::from_millis(250);
const MAX_IMPAIRMENT: u32 = 6;
/// The suspicion timeout grows by this multiple of the delay with which other members' answers arrive.
const ANSWER_DELAY_FACTOR: u32 = 4;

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
    /// With the time at which it arrived as a rumor or began here. State exchange brings suspicions without one.
    accusation: Option<(AccusationId, Duration)>,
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
    earliest_extra_probe_time: Duration,
    /// Evidence that the fault is local (Lifeguard's local health). It lengthens the suspicion timeout.
    impairment: u32,
    /// How long the last two answered probes took. If both took long, this node probably receives late.
    answer_delays: [Duration; 2],
}

impl Detector {
    pub fn new(now: Duration, rng: &mut impl Rng) -> Self {
        Self {
            next_probe_time: compute_next_tick(now, PROBE_INTERVAL),
            last_sequence: rng.random::<u32>() & !1,
            probes: BTreeMap::new(),
            suspicions: BTreeMap::new(),
            relays: VecDeque::new(),
            last_receive_time: now,
            earliest_extra_probe_time: now,
            impairment: 0,
            answer_delays: Default::default(),
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.probes.values().map(|probe| probe.retry_time).fold(self.next_probe_time, Duration::min)
    }

    /// False during a stall, since a rumor may then have waited in the socket for any time.
    pub fn has_heard_accusation(
        &self,
        now: Duration,
        node: NodeId,
        accusation_id: AccusationId,
        timeout_factor: u32,
    ) -> bool {
        !self.has_stalled(now)
            && self
                .get_accusation(node)
                .is_some_and(|(id, time)| id == accusation_id && now >= time + MIN_SUSPICION_TIME * timeout_factor)
    }

    fn has_stalled(&self, now: Duration) -> bool {
        now > self.get_deadline() + STALL_THRESHOLD
    }

    fn get_accusation(&self, node: NodeId) -> Option<(AccusationId, Duration)> {
        self.suspicions.get(&node)?.accusation
    }

    pub fn forget_member(&mut self, node: NodeId) {
        self.suspicions.remove(&node);
        self.probes.remove(&node);
    }

    fn count_neighbor_probes(&self, now: Duration) -> usize {
        let max_extra_count = if now >= self.earliest_extra_probe_time { MAX_EXTRA_PROBE_COUNT } else { 0 };
        1 + max_extra_count.min(self.suspicions.len() / SUSPECTS_PER_EXTRA_PROBE)
    }

    fn raise_impairment(&mut self) {
        self.impairment = MAX_IMPAIRMENT.min(self.impairment + 1);
    }
}

impl Swim {
    pub(super) fn get_timeout_factor(&self, now: Duration, node: NodeId) -> u32 {
        self.overload.get_timeout_factor(now, node, self.count_live())
    }

    /// Called for every new record of `node`.
    pub(super) fn track_suspicion(&mut self, now: Duration, node: NodeId, state: MemberState) {
        if state == MemberState::Suspect {
            let timeout = compute_suspicion_timeout(self.count_live()) * self.get_timeout_factor(now, node);
            let delay = timeout.mul_f64(self.rng.random_range(2.0..4.0));
            self.detector.suspicions.insert(
                node,
                Suspicion { start_time: now, verify_time: now + delay, accusation: None, is_reported_dead: false },
            );
        } else {
            if state == MemberState::Alive && self.detector.suspicions.contains_key(&node) {
                self.detector.earliest_extra_probe_time = now + EXTRA_PROBE_PAUSE;
            }
            self.detector.forget_member(node);
        }
    }

    /// `record` is the held one with the state `Suspect`. Of simultaneous accusations, all nodes keep the lowest id.
    pub(super) fn merge_accusation(&mut self, now: Duration, record: Arc<Record>, accusation_id: AccusationId) {
        if !self.detector.suspicions.contains_key(&record.node) {
            self.store_record(now, record.clone());
        }
        if let Some(suspicion) = self.detector.suspicions.get_mut(&record.node)
            && suspicion.accusation.is_none_or(|(held_id, _)| accusation_id < held_id)
        {
            suspicion.accusation = Some((accusation_id, now));
            self.spread_record(&record, Some(accusation_id));
        }
    }

    /// `record` is the held one with the state `Dead`.
    pub(super) fn store_death(&mut self, now: Duration, record: Arc<Record>, evidence: DeathEvidence) {
        self.outputs.push_back(Output::MemberDied(record.node, evidence));
        if evidence != DeathEvidence::ConfirmedReport {
            self.spread_record(&record, self.detector.get_accusation(record.node).map(|(id, _)| id));
        }
        self.store_record(now, record);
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
            if now > probe.start_time + LATE_ANSWER_DELAY {
                self.overload.record_late_answer(now, peer);
            }
            detector.answer_delays = [now - probe.start_time, detector.answer_delays[0]];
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
        if self.detector.has_stalled(now) {
            self.detector.probes.clear();
            let accusations = self.detector.suspicions.values_mut().flat_map(|suspicion| &mut suspicion.accusation);
            accusations.for_each(|(_, time)| *time = now);
            self.detector.raise_impairment();
        }
        let due_probes = self.detector.probes.iter().filter(|(_, probe)| now >= probe.retry_time);
        for target in due_probes.map(|(target, _)| *target).collect::<Vec<_>>() {
            self.retry_probe(now, target);
        }
        if now >= self.detector.next_probe_time {
            self.detector.next_probe_time = compute_next_tick(now, PROBE_INTERVAL);
            self.refresh_neighbors();
            let unverified = self.detector.suspicions.iter().filter(|(_, suspicion)| now >= suspicion.verify_time);
            let unverified: Vec<_> = unverified.map(|(node, _)| *node).collect();
            let probe_count = self.detector.count_neighbor_probes(now);
            let neighbors: Vec<_> = (0..probe_count).filter_map(|_| self.neighbors.select_probe_target()).collect();
            for target in neighbors.into_iter().chain(unverified) {
                self.start_probe(now, target);
            }
            self.ping_dead_member();
        }
    }

    fn start_probe(&mut self, now: Duration, target: NodeId) {
        if self.detector.probes.len() < MAX_PROBE_COUNT && !self.detector.probes.contains_key(&target) {
            let sequence = self.send_ping(target, Route::BestPath);
            let retry_time = now + RETRY_INTERVAL * self.get_timeout_factor(now, target);
            let probe = Probe { sequence, start_time: now, retry_time, retry_count: 0 };
            self.detector.probes.insert(target, probe);
        }
    }

    fn retry_probe(&mut self, now: Duration, target: NodeId) {
        let timeout_factor = self.get_timeout_factor(now, target);
        let (Some(probe), Some(record)) = (self.detector.probes.get_mut(&target), self.table.get_record(target)) else {
            return;
        };
        let (start_time, sequence, retry_count) = (probe.start_time, probe.sequence + 1, probe.retry_count);
        probe.retry_count += 1;
        probe.retry_time = now + RETRY_INTERVAL * timeout_factor;
        if retry_count == SUSPICION_RETRY_COUNT && self.detector.last_receive_time <= start_time {
            self.detector.raise_impairment();
        }
        let answer_delay = self.detector.answer_delays[0].min(self.detector.answer_delays[1]);
        let timeout = compute_suspicion_timeout(self.count_live()) * timeout_factor * (4 + self.detector.impairment)
            / 4
            + answer_delay * ANSWER_DELAY_FACTOR;
        match self.detector.suspicions.get(&target) {
            None if retry_count >= SUSPICION_RETRY_COUNT * timeout_factor => {
                let accusation_id = self.rng.random();
                self.merge_accusation(now, record.clone_with_state(MemberState::Suspect), accusation_id);
            }
            Some(suspicion) if now >= suspicion.start_time.max(start_time) + timeout => {
                return self.store_death(now, record.clone_with_state(MemberState::Dead), DeathEvidence::Timeout);
            }
            Some(suspicion) if suspicion.is_reported_dead => {
                return match retry_count >= CONFIRMATION_RETRY_COUNT {
                    true => self.store_death(
                        now,
                        record.clone_with_state(MemberState::Dead),
                        DeathEvidence::ConfirmedReport,
                    ),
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

#[cfg(test)]
mod tests {
    use super::super::message::{Message, Rumor};
    use super::*;
    use crate::{AccessLink, Beacon, Member};

    /// The subject's state after the rumor of accusation 1 and, `delay` later, the rumor of a death. The node's timers
    /// fire at `timeout_times` in between.
    fn merge_death_rumor(
        delay: Duration,
        accusation_id: Option<AccusationId>,
        timeout_times: &[Duration],
    ) -> MemberState {
        let (facts, addresses) = (Arc::default(), [].into());
        let member = Member { state: MemberState::Alive, start_id: 1, facts, addresses, link: AccessLink::default() };
        let mut swim = Swim::new(Duration::ZERO, NodeId([0; 32]), member.clone(), 0);
        let record = Arc::new(Record { node: NodeId([1; 32]), incarnation: 0, member });
        let build_rumor = |state, accusation_id| Rumor::from_record(&record.clone_with_state(state), accusation_id);
        for (now, rumor) in [
            (Duration::ZERO, build_rumor(MemberState::Alive, None)),
            (Duration::ZERO, build_rumor(MemberState::Suspect, Some(1))),
            (delay, build_rumor(MemberState::Dead, accusation_id)),
        ] {
            timeout_times.iter().filter(|time| **time <= now).for_each(|time| swim.handle_timeout(*time));
            let (kind, beacon) = (MessageKind::Gossip, Beacon::default());
            let message = Message { kind, checksum: 0, beacon, accusation: None, rumors: vec![rumor] };
            swim.handle_message(now, NodeId([2; 32]), ([127, 0, 0, 1], 1).into(), message);
        }
        swim.get_member(record.node).unwrap().state
    }

    #[test]
    fn rumor_of_a_death_counts_only_long_after_its_own_accusation() {
        let timeout = compute_suspicion_timeout(2);
        let times: Vec<_> = (1..40).map(|index| Duration::from_millis(100 * index)).collect();
        assert_eq!(merge_death_rumor(timeout, Some(1), &times), MemberState::Dead);
        assert_eq!(merge_death_rumor(timeout, Some(2), &times), MemberState::Suspect);
        assert_eq!(merge_death_rumor(timeout, None, &times), MemberState::Suspect);
        assert_eq!(merge_death_rumor(Duration::from_secs(3), Some(1), &times), MemberState::Suspect);
    }

    #[test]
    fn time_in_a_local_stall_does_not_count_toward_a_death() {
        let timeout = compute_suspicion_timeout(2);
        assert_eq!(merge_death_rumor(timeout, Some(1), &[]), MemberState::Suspect);
        assert_eq!(merge_death_rumor(timeout, Some(1), &[timeout]), MemberState::Suspect);
    }
}
