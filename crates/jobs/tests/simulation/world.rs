//! Machines, their disks and their sessions. An oracle stands for Raft: a connected majority of the voters can elect a leader,
//! and the others learn of it late or never.

use crate::clients::{Action, History, Operation, is_successor};
use layerpool_jobs::{Command, Leadership, MemberFacts, Primary, Record, ReplicaSet};
use layerpool_types::{JobId, NodeId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const STEP_TIME: Duration = Duration::from_millis(10);
/// A disk is lost only after this time without another fault, and none follows for as long: the loss of any one machine.
const RECOVERY_TIME: Duration = Duration::from_secs(25);
const STARTUP_PERIOD: Duration = Duration::from_secs(10);
/// Operations go to this many of the newest records, so that they conflict.
const HOT_RECORD_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    ReadWithoutRound,
    UnsyncedWrite,
}

type Files = BTreeMap<JobId, Arc<Record>>;

#[derive(Default)]
struct Machine {
    is_off: bool,
    side: bool,
    is_disk_full: bool,
    start_time: Duration,
    files: Files,
    /// An earlier state of `files`.
    backup: Files,
    leadership: Option<Leadership>,
    /// Its gossip's view, which lags.
    members: BTreeMap<NodeId, MemberFacts>,
    primary: Option<Primary>,
    operations: Vec<Operation>,
    /// The ends of the sessions that its primary has, by replica.
    sessions: BTreeMap<usize, Session>,
    /// That of the session for which its disk writes.
    session_number: u32,
}

#[derive(Default)]
struct Session {
    number: u32,
    commands: Vec<Command>,
    /// Executed commands, with what the disk then held, or `None` after a failure.
    replies: Vec<(Command, Option<Option<Arc<Record>>>)>,
}

pub struct World {
    random: ChaCha8Rng,
    defect: Option<Defect>,
    now: Duration,
    step_count: u32,
    machines: Vec<Machine>,
    voter_count: usize,
    leadership: Option<Leadership>,
    ids: Vec<JobId>,
    history: History,
    reply_count: usize,
}

fn get_node(index: usize) -> NodeId {
    NodeId([index as u8; 32])
}

fn get_index(node: NodeId) -> usize {
    node.0[0].into()
}

impl World {
    pub fn new(seed: u64, (machine_count, voter_count): (usize, usize), defect: Option<Defect>) -> Self {
        let machines = Vec::from_iter((0..machine_count).map(|_| Machine::default()));
        let (now, step_count, leadership, ids, history, reply_count) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self { random, defect, now, step_count, machines, voter_count, leadership, ids, history, reply_count }
    }

    /// Returns the number of operations that got a reply.
    pub fn run_steps(mut self, step_count: u32) -> Result<usize, String> {
        while self.step_count < step_count {
            let fault_interval = *[30, 100, 400].choose(&mut self.random).unwrap();
            for _ in 0..4000 {
                if self.random.random_ratio(1, fault_interval) {
                    self.inject_fault();
                }
                self.run_step(true)?;
            }
            if self.random.random() && self.machines.len() > 1 {
                self.heal_cluster(true)?;
                self.lose_disk();
                self.heal_cluster(true)?;
            }
        }
        self.heal_cluster(false)?;
        self.heal_cluster(false)?;
        self.check_copies().map(|()| self.reply_count)
    }

    fn inject_fault(&mut self) {
        let index = self.random.random_range(0..self.machines.len());
        match self.random.random_range(0..16) {
            0..2 => self.stop_machine(index),
            2 => (0..self.machines.len()).for_each(|index| self.stop_machine(index)),
            3..8 => {
                let stopped_indexes =
                    Vec::from_iter((0..self.machines.len()).filter(|&index| self.machines[index].is_off));
                stopped_indexes
                    .into_iter()
                    .take(self.random.random_range(1..5))
                    .for_each(|index| self.start_machine(index));
            }
            8..10 => self.machines.iter_mut().for_each(|machine| machine.side = self.random.random()),
            10..12 => self.machines.iter_mut().for_each(|machine| machine.side = false),
            12 => self.machines[index].is_disk_full = self.random.random(),
            13 => self.machines[index].backup = self.machines[index].files.clone(),
            _ => self.elect_leader(index),
        }
    }

    fn heal_cluster(&mut self, has_clients: bool) -> Result<(), String> {
        for index in 0..self.machines.len() {
            (self.machines[index].side, self.machines[index].is_disk_full) = (false, false);
            self.start_machine(index);
        }
        (0..RECOVERY_TIME.div_duration_f64(STEP_TIME) as u32).try_for_each(|_| self.run_step(has_clients))
    }

    /// The machine returns with an old or an empty disk, possibly while all others restart too.
    fn lose_disk(&mut self) {
        let index = self.random.random_range(0..self.machines.len());
        let restarts_all = self.random.random();
        (0..self.machines.len()).filter(|&each| restarts_all || each == index).for_each(|each| self.stop_machine(each));
        let machine = &mut self.machines[index];
        machine.files = if self.random.random() { machine.backup.clone() } else { Files::new() };
    }

    /// A command that was on its way may or may not have reached the disk, as after a power loss.
    fn stop_machine(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if self.defect == Some(Defect::UnsyncedWrite) {
            machine.files = machine.backup.clone();
        }
        (machine.is_off, machine.session_number) = (true, 0);
        self.replace_primary(index, None);
    }

    fn start_machine(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if std::mem::take(&mut machine.is_off) {
            (machine.start_time, machine.members) = (self.now, BTreeMap::new());
        }
    }

    fn replace_primary(&mut self, index: usize, primary: Option<Primary>) {
        let machine = &mut self.machines[index];
        (machine.primary, machine.operations, machine.sessions) = (primary, Vec::new(), BTreeMap::new());
    }

    fn is_connected(&self, first: usize, second: usize) -> bool {
        let [first, second] = [first, second].map(|index| &self.machines[index]);
        !first.is_off && !second.is_off && first.side == second.side
    }

    fn has_majority(&self, index: usize) -> bool {
        2 * (0..self.voter_count).filter(|&voter| self.is_connected(index, voter)).count() > self.voter_count
    }

    fn elect_leader(&mut self, index: usize) {
        if index < self.voter_count && self.has_majority(index) {
            let term = (0, self.leadership.map_or(1, |earlier| earlier.term.1 + 1));
            self.leadership = Some(Leadership { node: get_node(index), term });
            (self.machines[index].leadership, self.machines[index].session_number) = (self.leadership, 0);
            let primary = Primary::new(term, self.random.random());
            self.replace_primary(index, Some(primary));
            self.update_members(index);
        }
    }

    fn run_step(&mut self, has_clients: bool) -> Result<(), String> {
        (self.now, self.step_count) = (self.now + STEP_TIME, self.step_count + 1);
        let [index, other] = [(); 2].map(|()| self.random.random_range(0..self.machines.len()));
        let leader = self.leadership.map(|leadership| get_index(leadership.node));
        match self.random.random_range(0..20) {
            _ if self.machines[index].is_off => {}
            0 if leader.is_none_or(|leader| self.machines[leader].primary.is_none() || !self.has_majority(leader)) => {
                self.elect_leader(index);
            }
            1..4 => self.follow_leader(index),
            4 => self.update_members(index),
            5..7 if has_clients => self.start_operation(index),
            7..9 => self.close_broken_session(index, other),
            9 => self.check_departure(index, other)?,
            _ => {}
        }
        for index in 0..self.machines.len() {
            for replica in Vec::from_iter(self.machines[index].sessions.keys().copied()) {
                self.exchange_message(index, replica);
            }
            self.poll_operations(index)?;
        }
        Ok(())
    }

    /// The machine learns of the leader if it can reach it, and opens a session with the latest one that it knows.
    fn follow_leader(&mut self, index: usize) {
        if self.leadership.is_some_and(|latest| self.is_connected(index, get_index(latest.node)))
            && self.machines[index].leadership != self.leadership
        {
            (self.machines[index].leadership, self.machines[index].session_number) = (self.leadership, 0);
            self.replace_primary(index, None);
        }
        let Some(leadership) = self.machines[index].leadership else { return };
        let (leader, records) = (get_index(leadership.node), self.machines[index].files.values().cloned().collect());
        let is_open = self.is_session_open(leader, index);
        if !is_open && self.is_connected(index, leader) && self.machines[leader].leadership == Some(leadership) {
            let Some(primary) = &mut self.machines[leader].primary else { return };
            primary.handle_session(self.now, get_node(index), records);
            self.machines[leader].sessions.insert(index, Session { number: self.step_count, ..Session::default() });
            self.machines[index].session_number = self.step_count;
        }
    }

    fn is_session_open(&self, leader: usize, replica: usize) -> bool {
        self.machines[leader]
            .sessions
            .get(&replica)
            .is_some_and(|session| session.number == self.machines[replica].session_number)
    }

    fn close_broken_session(&mut self, leader: usize, replica: usize) {
        let is_broken = !self.is_connected(leader, replica) || !self.is_session_open(leader, replica);
        let Machine { primary, sessions, .. } = &mut self.machines[leader];
        if is_broken && sessions.remove(&replica).is_some() {
            primary.iter_mut().for_each(|primary| primary.handle_disconnection(self.now, get_node(replica)));
        }
    }

    fn update_members(&mut self, index: usize) {
        let describe_member = |other: usize| MemberFacts {
            is_voter: other < self.voter_count,
            is_running: self.is_connected(index, other),
            is_suspected: false,
            has_jobs: !self.machines[other].files.is_empty(),
        };
        self.machines[index].members =
            (0..self.machines.len()).map(|other| (get_node(other), describe_member(other))).collect();
        let Machine { primary, members, start_time, .. } = &mut self.machines[index];
        if let Some(primary) = primary {
            primary.handle_replica_set(
                self.now,
                ReplicaSet::new(get_node(index), members, self.now < *start_time + STARTUP_PERIOD),
            );
            primary.handle_tick(self.now);
        }
    }

    /// Commands are executed and answered in any order.
    fn exchange_message(&mut self, leader: usize, replica: usize) {
        let (is_connected, is_open) = (self.is_connected(leader, replica), self.is_session_open(leader, replica));
        let mut session = self.machines[leader].sessions.remove(&replica).unwrap();
        let (primary, node) = (self.machines[leader].primary.as_mut().unwrap(), get_node(replica));
        session.commands.extend(std::iter::from_fn(|| primary.poll_command(node)));
        let is_turn = is_connected && self.random.random_ratio(1, 3);
        if let Some(index) = (0..session.replies.len()).choose(&mut self.random).filter(|_| is_turn) {
            match session.replies.swap_remove(index) {
                (Command::Ping(round), _) => primary.handle_pong(node, round),
                (command, Some(record)) => primary.handle_holding(node, get_record_id(&command), record),
                (command, None) => primary.handle_failure(self.now, node, get_record_id(&command), String::new()),
            }
        }
        if let Some(index) = (0..session.commands.len()).choose(&mut self.random).filter(|_| is_turn && is_open) {
            let command = session.commands.swap_remove(index);
            let result = self.machines[replica].execute_command(&command);
            session.replies.push((command, result));
        }
        self.machines[leader].sessions.insert(replica, session);
    }

    fn start_operation(&mut self, index: usize) {
        let Machine { primary: Some(primary), operations, .. } = &mut self.machines[index] else { return };
        let actions =
            [(Action::Create, 3), (Action::Read, 8), (Action::Advance, 5), (Action::Finish, 4), (Action::Delete, 1)];
        let action = actions.choose_weighted(&mut self.random, |(_, weight)| *weight).unwrap().0;
        if matches!(action, Action::Create) {
            self.ids.push(JobId(self.random.random()));
        }
        let candidate_count = match action {
            Action::Create => 1,
            _ if self.random.random_ratio(1, 4) => usize::MAX,
            _ => HOT_RECORD_COUNT,
        };
        if let Some(&id) = self.ids.iter().rev().take(candidate_count).choose(&mut self.random) {
            let round = (self.defect != Some(Defect::ReadWithoutRound)).then(|| primary.start_round());
            operations.push(self.history.start_operation(id, action, self.step_count, round));
        }
    }

    fn poll_operations(&mut self, index: usize) -> Result<(), String> {
        for mut operation in std::mem::take(&mut self.machines[index].operations) {
            match operation.poll_reply(self.machines[index].primary.as_mut().unwrap()) {
                Some(reply) => {
                    self.reply_count += usize::from(reply.is_some() && operation.is_write());
                    self.history.check_reply(&operation, reply)?;
                }
                None if self.random.random_ratio(1, 500) => {}
                None => self.machines[index].operations.push(operation),
            }
        }
        Ok(())
    }

    /// If the leader would let the running machine `index` leave, another disk has each result that its disk has.
    fn check_departure(&self, leader: usize, index: usize) -> Result<(), String> {
        let machine = &self.machines[leader];
        let is_current = machine.leadership == self.leadership
            && machine.members.get(&get_node(index)).is_some_and(|facts| facts.is_running && facts.has_jobs)
            && machine.sessions.keys().all(|&replica| self.is_session_open(leader, replica));
        let primary = machine.primary.as_ref().filter(|primary| is_current && primary.is_ready());
        if primary.is_none_or(|primary| primary.count_dependent_records(get_node(index)) != Some(0)) {
            return Ok(());
        }
        for (id, reply) in &self.history.0 {
            let has_reply =
                |each: &usize| self.machines[*each].files.get(id).is_some_and(|held| is_successor(held, reply));
            if (0..self.machines.len()).filter(has_reply).eq([index]) {
                return Err(format!("machine {index} may leave with the last copy of {reply:?}"));
            }
        }
        Ok(())
    }

    /// After the faults, exactly the targets have each record that a client was told of.
    fn check_copies(&self) -> Result<(), String> {
        let leader = self.leadership.ok_or("no leader was elected")?.node;
        let targets = ReplicaSet::new(leader, &self.machines[get_index(leader)].members, false).targets;
        for (index, machine) in self.machines.iter().enumerate() {
            for (id, reply) in &self.history.0 {
                let record = machine.files.get(id);
                if record.map(|record| is_successor(record, reply))
                    != targets.contains(&get_node(index)).then_some(true)
                {
                    return Err(format!("machine {index} has {record:?} in the end, and a client was told {reply:?}"));
                }
            }
        }
        Ok(())
    }
}

impl Machine {
    fn execute_command(&mut self, command: &Command) -> Option<Option<Arc<Record>>> {
        let id = get_record_id(command);
        let held_version = self.files.get(&id).map(|record| record.version);
        match command {
            Command::Store(_) if self.is_disk_full => return None,
            Command::Store(record) if held_version <= Some(record.version) => _ = self.files.insert(id, record.clone()),
            Command::Remove(_, version) if held_version == Some(*version) => _ = self.files.remove(&id),
            _ => {}
        }
        Some(self.files.get(&id).cloned())
    }
}

fn get_record_id(command: &Command) -> JobId {
    match command {
        Command::Ping(_) => JobId([0; 16]),
        Command::Store(record) => record.id,
        Command::Remove(id, _) => *id,
    }
}
