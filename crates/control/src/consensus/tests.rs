//! Consensus alone, under a scheduler that delays any message or write for any time and restarts nodes far more often
//! than the whole-cluster simulation can.

use super::*;
use crate::simulation::seeds::{assert_defect_caught, assert_seeds_pass};
use layerpool_types::ContentHash;
use rand::{SeedableRng, seq::IndexedRandom};
use std::collections::BTreeMap;

const STEP_COUNT: usize = 6000;

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    /// Replies to a restarted node carry neither term nor entry, as if it had not asked.
    NoConfirmation,
    /// Every marker is zero.
    NoMarkers,
}

struct Machine {
    consensus: Consensus,
    /// Every state that was ever synced, oldest first.
    disks: Vec<DurableState>,
    write: Option<DurableState>,
}

struct Cluster {
    random: ChaCha8Rng,
    defect: Option<Defect>,
    now: Duration,
    machines: Vec<Machine>,
    messages: Vec<(usize, usize, ConsensusMessage)>,
    /// Messages to or from these nodes are delivered rarely.
    slow_nodes: Vec<usize>,
    /// The node that runs from an old disk and has not yet synced what it learned.
    restored_node: Option<usize>,
    checksums: BTreeMap<u64, ContentHash>,
    leaders: BTreeMap<u64, usize>,
    delivered_count: usize,
}

fn get_id(index: usize) -> NodeId {
    NodeId([index as u8; 32])
}

impl Cluster {
    fn new(seed: u64, node_count: usize, defect: Option<Defect>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut next_state = State::default();
        next_state.header.voters.current = (0..if node_count >= 5 { 5 } else { 3 }).map(get_id).collect();
        let entry = Entry::default().build_successor(next_state, 0);
        let disk = DurableState {
            term: 0,
            voted_for: None,
            accepted: entry.clone(),
            committed: entry,
            ..DurableState::default()
        };
        let build_machine = |index| {
            let consensus = Consensus::new(get_id(index), disk.clone(), false, ChaCha8Rng::from_rng(&mut random));
            Machine { consensus, disks: vec![disk.clone()], write: None }
        };
        let machines = (0..node_count).map(build_machine).collect();
        let (now, messages, slow_nodes, restored_node, checksums, leaders) = Default::default();
        Self {
            random,
            defect,
            now,
            machines,
            messages,
            slow_nodes,
            restored_node,
            checksums,
            leaders,
            delivered_count: 0,
        }
    }

    fn run_step(&mut self) -> Result<(), String> {
        let mut index = self.random.random_range(0..self.machines.len());
        match self.random.random_range(0..200) {
            0..2 => self.restart_node(index),
            2..4 => self.slow_nodes = (0..self.machines.len()).filter(|_| self.random.random_bool(0.3)).collect(),
            4..6 => self.copy_committed_state(index),
            6..10 => self.now += Duration::from_millis(self.random.random_range(0..300)),
            10..26 => self.propose_change(index),
            26 => self.complete_write(index, self.restored_node == Some(index)),
            27..60 => self.complete_write(index, true),
            _ => index = self.choose_message().map_or(index, |message| self.deliver_message(message)),
        }
        self.advance_node(index)
    }

    /// Lets `nodes` talk to each other for `duration`. Messages to and from other nodes stay queued.
    fn run_among(&mut self, nodes: &[usize], duration: Duration) -> Result<(), String> {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += Duration::from_millis(1);
            let is_inside = |(from, to, _): &mut (usize, usize, _)| nodes.contains(from) && nodes.contains(to);
            for message in self.messages.extract_if(.., is_inside).collect::<Vec<_>>() {
                self.deliver_message(message);
            }
            for &index in nodes {
                self.complete_write(index, true);
                self.advance_node(index)?;
            }
        }
        Ok(())
    }

    fn advance_node(&mut self, index: usize) -> Result<(), String> {
        let machine = &mut self.machines[index];
        machine.consensus.handle_tick(self.now, std::iter::empty());
        machine.write = machine.write.take().or_else(|| machine.consensus.poll_write(self.now));
        for (to, message) in machine.consensus.outbox.take_messages() {
            if let Message::Consensus(message) = message {
                self.messages.push((index, usize::from(to.0[0]), message));
            }
        }
        self.check_node(index)
    }

    fn check_node(&mut self, index: usize) -> Result<(), String> {
        let Machine { consensus, write, .. } = &self.machines[index];
        if consensus.confirmation.is_none() && write.is_none() {
            self.restored_node.take_if(|node| *node == index);
        }
        let (committed, term) = (consensus.get_committed(), consensus.durable.term);
        if *self.checksums.entry(committed.version.index).or_insert(committed.get_checksum())
            != committed.get_checksum()
        {
            return Err(format!("two states are committed at index {}", committed.version.index));
        }
        if matches!(consensus.role, Role::Leader(_)) && *self.leaders.entry(term).or_insert(index) != index {
            return Err(format!("two leaders are elected in term {term}"));
        }
        Ok(())
    }

    fn restart_node(&mut self, index: usize) {
        let disks = &mut self.machines[index].disks;
        if *self.restored_node.get_or_insert(index) == index {
            let lost_count = if self.random.random_bool(0.8) { self.random.random_range(1..4) } else { disks.len() };
            disks.truncate(disks.len().saturating_sub(lost_count).max(1));
        }
        self.start_node(index);
    }

    fn start_node(&mut self, index: usize) {
        let disk = self.machines[index].disks.last().unwrap().clone();
        let consensus = Consensus::new(get_id(index), disk, false, ChaCha8Rng::from_rng(&mut self.random));
        (self.machines[index].consensus, self.machines[index].write) = (consensus, None);
    }

    fn copy_committed_state(&mut self, index: usize) {
        let source = &self.machines.choose(&mut self.random).unwrap().consensus;
        let delta = source.get_committed().compute_delta(self.machines[index].consensus.get_delta_base());
        self.machines[index].consensus.handle_committed_delta(self.now, *delta);
    }

    fn propose_change(&mut self, index: usize) {
        let nodes: Vec<NodeId> = (0..self.machines.len()).map(get_id).collect();
        let consensus = &mut self.machines[index].consensus;
        if consensus.can_propose() {
            let mut next_state = State::clone(consensus.get_committed());
            next_state.header.clock_milliseconds = self.random.random();
            let voters = &mut next_state.header.voters;
            if std::mem::take(&mut voters.outgoing).is_empty() && self.random.random_bool(0.1) {
                let voter_count = if nodes.len() >= 5 && self.random.random() { 5 } else { 3 };
                let chosen = nodes.choose_multiple(&mut self.random, voter_count).copied().collect();
                voters.outgoing = std::mem::replace(&mut voters.current, chosen);
            }
            consensus.propose_state(self.now, next_state);
        }
    }

    fn complete_write(&mut self, index: usize, is_synced: bool) {
        let machine = &mut self.machines[index];
        if let Some(write) = machine.write.take() {
            machine.disks.extend(is_synced.then_some(write));
            machine.consensus.handle_write_result(self.now, is_synced);
        }
    }

    fn choose_message(&mut self) -> Option<(usize, usize, ConsensusMessage)> {
        while self.messages.len() > 60 {
            self.messages.swap_remove(self.random.random_range(0..self.messages.len()));
        }
        let is_fast =
            |(from, to, _): &(usize, usize, _)| !self.slow_nodes.contains(from) && !self.slow_nodes.contains(to);
        let indexes: Vec<usize> = (0..self.messages.len()).collect();
        let get_weight = |index: &usize| if is_fast(&self.messages[*index]) { 50 } else { 1 };
        let index = *indexes.choose_weighted(&mut self.random, get_weight).ok()?;
        let is_duplicated = self.random.random_bool(0.02);
        Some(if is_duplicated { self.messages[index].clone() } else { self.messages.swap_remove(index) })
    }

    /// Returns the recipient.
    fn deliver_message(&mut self, (from, to, mut message): (usize, usize, ConsensusMessage)) -> usize {
        match (self.defect, &mut message) {
            (Some(Defect::NoConfirmation), ConsensusMessage::ConfirmReply { term, entry, .. }) => {
                (*term, *entry) = (0, None)
            }
            (
                Some(Defect::NoMarkers),
                ConsensusMessage::VoteReply { marker, .. } | ConsensusMessage::AppendReply { marker, .. },
            ) => *marker = 0,
            _ => {}
        }
        self.delivered_count += 1;
        self.machines[to].consensus.handle_message(self.now, get_id(from), message);
        to
    }
}

/// Returns the number of committed states.
fn run_cluster(seed: u64, defect: Option<Defect>) -> Result<usize, String> {
    let mut cluster = Cluster::new(seed, 3 + seed as usize % 4, defect);
    (0..STEP_COUNT).try_for_each(|_| cluster.run_step())?;
    Ok(cluster.checksums.len())
}

#[test]
fn old_disks_never_cost_a_committed_state() {
    assert_seeds_pass(500, |seed| run_cluster(seed, None).map(drop));
}

#[test]
fn scheduler_lets_states_commit() {
    let commit_count: usize = (0..20).map(|seed| run_cluster(seed, None).unwrap()).sum();
    assert!(commit_count > 200, "20 seeds committed only {commit_count} states");
}

#[test]
fn missing_confirmation_is_caught() {
    assert_defect_caught(2000, "two", |seed| run_cluster(seed, Some(Defect::NoConfirmation)).map(drop));
}

/// A voter acknowledges an entry and forgets it, before the acknowledgement that completes the quorum is sent.
fn run_forgotten_acknowledgement(defect: Option<Defect>) -> Result<(), String> {
    const ROUND_TRIPS: Duration = Duration::from_millis(10);
    let mut cluster = Cluster::new(0, 5, defect);
    let mut nodes = [0, 1, 2, 3, 4];
    cluster.run_among(&nodes, Duration::from_secs(3))?;
    nodes.sort_by_key(|index| !cluster.machines[*index].consensus.can_propose());
    let [leader, restored, late, first, second] = nodes;
    let disk_count = cluster.machines[restored].disks.len();
    cluster.propose_change(leader);
    cluster.run_among(&[leader, restored], ROUND_TRIPS)?;
    cluster.machines[restored].disks.truncate(disk_count);
    cluster.start_node(restored);
    cluster.run_among(&[restored, late, first, second], ROUND_TRIPS)?;
    cluster.run_among(&[leader, late], ROUND_TRIPS)?;
    cluster.run_among(&[restored, first, second], Duration::from_secs(5))
}

/// Five voters that have been idle for seconds, and their indexes with the leader's first.
fn start_idle_cluster(seed: u64) -> (Cluster, [usize; 5]) {
    let (mut cluster, mut nodes) = (Cluster::new(seed, 5, None), [0, 1, 2, 3, 4]);
    cluster.run_among(&nodes, Duration::from_millis(4000 + seed * 100)).unwrap();
    nodes.sort_by_key(|index| !cluster.machines[*index].consensus.can_propose());
    (cluster, nodes)
}

#[test]
fn idle_leader_sends_one_heartbeat_a_second_and_survives_false_alerts() {
    let (mut cluster, nodes) = start_idle_cluster(0);
    let (leader_count, leader_id) = (cluster.leaders.len(), get_id(nodes[0]));
    cluster.delivered_count = 0;
    cluster.run_among(&nodes, Duration::from_secs(10)).unwrap();
    assert!((72..=80).contains(&cluster.delivered_count), "{} messages in 10 s", cluster.delivered_count);
    for _ in 0..20 {
        let (now, silence_time) = (cluster.now, cluster.now - Duration::from_millis(200));
        cluster.machines.iter_mut().for_each(|machine| machine.consensus.suspect_leader(now, leader_id, silence_time));
        cluster.run_among(&nodes, Duration::from_millis(900)).unwrap();
    }
    assert_eq!(cluster.leaders.len(), leader_count);
}

#[test]
fn silent_leader_is_replaced_within_two_seconds_or_one_with_an_alert() {
    for (seed, has_alert) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, [leader, others @ ..]) = start_idle_cluster(seed);
        cluster.run_among(&others, Duration::from_millis(2)).unwrap();
        let silence_time = cluster.now;
        cluster.run_among(&others, Duration::from_millis(200)).unwrap();
        for index in others.into_iter().filter(|_| has_alert) {
            cluster.machines[index].consensus.suspect_leader(cluster.now, get_id(leader), silence_time);
        }
        cluster.run_among(&others, Duration::from_millis(if has_alert { 800 } else { 1800 })).unwrap();
        let has_leader = others.iter().any(|index| cluster.machines[*index].consensus.can_propose());
        assert!(has_leader, "seed {seed}, has_alert {has_alert}");
    }
}

#[test]
fn forgotten_acknowledgement_is_not_counted() {
    assert_eq!(run_forgotten_acknowledgement(None), Ok(()));
    let failure = run_forgotten_acknowledgement(Some(Defect::NoMarkers)).unwrap_err();
    assert!(failure.contains("two states are committed"), "{failure}");
}
