//! The event loop: it connects the simulated processes through a lossy network and slow disks.

use super::{
    checker::Checker,
    machine::{
        FIRST_FASTER_GROUP_SEED, FIRST_GROUP_SEED, Input, Machine, Process, WIRED_LINK, build_workload,
        get_machine_index,
    },
    streams::Streams,
    worker::LOAD_TIME,
};
use crate::{ControlError, commands::Request, node::Effects};
use layerpool_membership::{HopError, swim::Output};
use layerpool_planner::{GroupPolicy, list_weight_shards};
use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_types::{LinkEstimate, NodeId, ShardKey};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Stands in for mDNS and remembered peers: this often, a process that misses members contacts a random machine.
const DISCOVERY_TICK_COUNT: u32 = 3;
/// The capacity of a stopped process's socket buffer.
const MAX_HELD_DATAGRAM_COUNT: usize = 64;
const SOURCE_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Planted to show that the checker notices.
#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    /// Writes are reported as synced, and only the first reaches the disk.
    UnsyncedPlan,
    /// The planner's profile has no KV cache.
    UncountedCache,
    /// The planner's profile has experts where the model has pinned weights.
    UncountedPinnedWeights,
    /// Workers report every chain as loaded and linked.
    EarlyActivation,
    /// The machine with the model files selects their content whenever it starts.
    SelectionAtStart,
}

struct Event {
    /// A datagram is encrypted for this identity, so a machine whose disk was erased meanwhile cannot read it.
    node: NodeId,
    /// The process that the input belongs to; `None` for a datagram.
    start_id: Option<u64>,
    input: Input,
}

pub struct World {
    pub random: ChaCha8Rng,
    pub now: Duration,
    pub machines: Vec<Machine>,
    /// Directed pairs of machine indexes.
    pub blocked_pairs: BTreeSet<(usize, usize)>,
    /// The stage on this machine loses its outbound link for 0.4 s in every 2 s, while its next stage is on that one.
    pub unstable_hop: Option<(usize, usize)>,
    /// A datagram between two of these machines takes 5 ms longer.
    pub distant_machines: BTreeSet<usize>,
    /// Added to the links' own: the fraction of datagrams lost, which are also duplicated and delayed by up to a second.
    pub disturbance: f64,
    pub has_backups: bool,
    group_policy: GroupPolicy,
    /// How long one shard takes to fetch.
    pub ticks_per_shard: u32,
    /// How long a stage takes to load from disk.
    pub load_time: Duration,
    /// Added to each run of the planner.
    pub planning_time: Duration,
    /// How long the requests of a draining chain continue.
    pub request_time: Duration,
    /// When the oldest stream of every serving chain started; `None` while none runs.
    pub stream_start_time: Option<Duration>,
    pub streams: Streams,
    /// Open requests, which the serving chains share equally. Those beyond a chain's slots queue.
    pub request_count: u32,
    /// The wall clock of every machine.
    pub unix_seconds: u64,
    pub defect: Option<Defect>,
    pub checker: Checker,
    pub transfer_count: usize,
    pub last_result: Option<Result<(), ControlError>>,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    pub tick_count: u32,
}

impl World {
    /// Each element of `fleet` gives a machine's capacity in layers and its link. Machine 0 has the model files.
    pub fn new(seed: u64, fleet: &[(u32, LinkEstimate)], defect: Option<Defect>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let machines = fleet.iter().enumerate().map(|(index, spec)| Machine::new(index, spec.0, spec.1, &mut random));
        let mut world = Self {
            machines: machines.collect(),
            random,
            now: Duration::ZERO,
            blocked_pairs: BTreeSet::new(),
            unstable_hop: None,
            distant_machines: BTreeSet::new(),
            disturbance: 0.0,
            has_backups: true,
            group_policy: match seed {
                ..FIRST_GROUP_SEED => GroupPolicy::Never,
                FIRST_GROUP_SEED..FIRST_FASTER_GROUP_SEED => GroupPolicy::Always,
                _ => GroupPolicy::WhereFaster,
            },
            ticks_per_shard: 1,
            load_time: LOAD_TIME,
            planning_time: Duration::ZERO,
            request_time: Duration::from_secs(1),
            stream_start_time: None,
            streams: Streams::default(),
            request_count: 0,
            unix_seconds: 0,
            defect,
            checker: Checker::default(),
            transfer_count: 0,
            last_result: None,
            events: BTreeMap::new(),
            event_count: 0,
            tick_count: 0,
        };
        world.install_model_files(0);
        for (index, machine) in world.machines.iter_mut().enumerate() {
            machine.start_process(Duration::ZERO, index == 0, &mut world.random);
        }
        world.set_model(0, 0);
        world
    }

    pub fn install_model_files(&mut self, index: usize) {
        self.install_models(index, 0..2);
    }

    pub fn install_models(&mut self, index: usize, model_indexes: std::ops::Range<u8>) {
        for workload in model_indexes.map(build_workload) {
            let shards = list_weight_shards(&workload.profile).chain([ShardKey::Metadata]);
            self.machines[index].shards.insert(workload.model, shards.collect());
        }
        self.publish_facts(index);
    }

    pub fn set_model(&mut self, index: usize, model_index: u8) {
        let mut workload = build_workload(model_index);
        if self.defect == Some(Defect::UncountedCache) {
            Arc::make_mut(&mut workload.profile).layers.iter_mut().for_each(|layer| layer.kv_bytes_per_token = 0);
        }
        if self.defect == Some(Defect::UncountedPinnedWeights) {
            super::machine::add_experts(&mut workload);
        }
        let request = self.start_model_command(index, workload, false);
        self.submit_request(index, request);
    }

    pub fn submit_request(&mut self, index: usize, request: Request) {
        self.last_result = None;
        self.call_process(index, |process, now| process.control.submit_request(now, 0, request));
    }

    pub fn publish_facts(&mut self, index: usize) {
        let facts = self.machines[index].build_facts();
        self.call_process(index, |process, now| process.swim.update_local_member(now, |member| member.facts = facts));
    }

    pub fn start_process(&mut self, index: usize) {
        self.machines[index].start_process(self.now, false, &mut self.random);
        self.call_process(index, |_, _| {});
        if self.defect == Some(Defect::SelectionAtStart) && index == 0 {
            self.submit_request(index, self.build_selection(index, build_workload(0), false).1);
        }
    }

    pub fn resume_process(&mut self, index: usize) {
        let held_inputs = self.machines[index].process.as_mut().and_then(|process| process.held_inputs.take());
        for input in held_inputs.unwrap_or_default() {
            self.handle_input(index, input);
        }
        self.publish_facts(index);
    }

    pub fn get_process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect("the machine has a process")
    }

    /// The process that has the id `node`, even if it is stopped.
    pub fn find_process(&self, node: NodeId) -> Option<&Process> {
        let machine = &self.machines[get_machine_index(node)];
        machine.process.as_ref().filter(|_| machine.id == node)
    }

    pub fn can_connect(&self, from: usize, to: usize) -> bool {
        (from == to || [from, to].iter().all(|index| !self.machines[*index].drops_large_packets))
            && [(from, to), (to, from)]
                .iter()
                .all(|pair| self.machines[pair.0].get_running_process().is_some() && !self.blocked_pairs.contains(pair))
    }

    pub fn can_nodes_connect(&self, from: NodeId, to: NodeId) -> bool {
        [from, to].iter().all(|node| self.find_process(*node).is_some())
            && self.can_connect(get_machine_index(from), get_machine_index(to))
    }

    /// Returns the time that `condition` took to hold, or `None` after `timeout`. An error is a violated invariant.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&World) -> bool,
    ) -> Result<Option<Duration>, String> {
        let start_time = self.now;
        while !condition(self) {
            if self.now >= start_time + timeout {
                return Ok(None);
            }
            self.run_tick();
            self.checker.take_violation().map_err(|violation| format!("at {:?}: {violation}", self.now))?;
        }
        Ok(Some(self.now - start_time))
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), String> {
        self.run_until(duration, |_| false).map(drop)
    }

    fn run_tick(&mut self) {
        self.tick_count += 1;
        let tick_time = TICK_INTERVAL * self.tick_count;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= tick_time) {
            let ((time, _), Event { node, start_id, input }) = entry.remove_entry();
            self.now = time;
            let index = get_machine_index(node);
            let machine = &mut self.machines[index];
            let Some(process) = machine.process.as_mut().filter(|_| machine.id == node) else { continue };
            match &mut process.held_inputs {
                _ if start_id.is_some_and(|start_id| start_id != process.start_id) => {}
                Some(inputs) if start_id.is_none() && inputs.len() >= MAX_HELD_DATAGRAM_COUNT => {}
                Some(inputs) => inputs.push(input),
                None => self.handle_input(index, input),
            }
        }
        self.now = tick_time;
        self.advance_streams();
        for index in 0..self.machines.len() {
            let Some(process) = self.machines[index].get_running_process() else { continue };
            if self.tick_count.is_multiple_of(DISCOVERY_TICK_COUNT) && process.swim.count_live() < self.machines.len() {
                let peer = self.random.random_range(0..self.machines.len());
                self.exchange_members(index, peer);
            }
            let mut report = self.advance_worker(index);
            if self.defect == Some(Defect::EarlyActivation) {
                let loaded = layerpool_types::ChainReport::Loaded {
                    is_linked: true,
                    hop_fault: None,
                    has_requests: true,
                    streams: None,
                    load: Default::default(),
                    speed_percent: None,
                };
                report.values_mut().for_each(|state| *state = loaded.clone());
            }
            if report != self.get_process(index).worker.report {
                self.get_process(index).worker.report = report.clone();
                self.call_process(index, |process, now| process.control.set_report(now, report));
            }
        }
    }

    fn handle_input(&mut self, index: usize, input: Input) {
        let (machine, world_time) = (&mut self.machines[index], self.now);
        let is_synced = !machine.is_disk_full;
        match &input {
            Input::Write(_) if self.defect == Some(Defect::UnsyncedPlan) && !machine.disks.is_empty() => {}
            Input::Write(state) if is_synced => machine.disks.push(state.clone()),
            Input::Timeout if machine.process.as_ref().is_some_and(|process| process.wake_time > Some(world_time)) => {
                return;
            }
            _ => {}
        }
        self.call_process(index, |process, now| match input {
            Input::Timeout => {
                process.wake_time = None;
                if now >= process.swim.poll_timeout() {
                    process.swim.handle_timeout(now);
                }
            }
            Input::Control(from, message) => process.control.handle_message(now, from, message),
            Input::Gossip(from, message) => process.swim.handle_message(now, from, SOURCE_ADDRESS, message),
            Input::Write(_) => process.control.handle_write_result(now, is_synced),
            Input::PathCheck(hop, result) => process.control.handle_path_check(hop, result),
            Input::Plan(outcome) => process.control.handle_plan_outcome(now, outcome),
            Input::Hop(hop, result) => process.control.handle_hop_result(now, hop, result),
        });
    }

    /// Calls a running process with its own clock, and carries out the effects.
    pub fn call_process<T>(&mut self, index: usize, call: impl FnOnce(&mut Process, Duration) -> T) -> Option<T> {
        let now = self.now - self.machines[index].get_running_process()?.start_time;
        let unix_seconds = self.unix_seconds;
        let process = self.get_process(index);
        let result = call(process, now);
        let outputs: Vec<Output> = std::iter::from_fn(|| process.swim.poll_output()).collect();
        if outputs.iter().any(|output| matches!(output, Output::MemberChanged(_))) {
            process.control.set_members(process.swim.build_member_map().into());
        }
        process.control.handle_beacon(now, process.swim.get_beacon().into());
        let effects = process.control.advance_time(now, unix_seconds);
        let deadline = effects.deadline;
        self.apply_effects(index, effects);
        let process = self.get_process(index);
        let wake_time =
            process.start_time + deadline.min(process.swim.poll_timeout()).max(now + Duration::from_micros(100));
        if process.wake_time.is_none_or(|time| wake_time < time) {
            process.wake_time = Some(wake_time);
            self.queue_input(index, wake_time - self.now, Input::Timeout);
        }
        let id = self.machines[index].id;
        for output in outputs {
            match output {
                Output::Send { recipient, message, .. } => {
                    self.send_datagram(index, recipient, || Input::Gossip(id, message.clone()))
                }
                Output::Sync(peer) => self.exchange_members(index, get_machine_index(peer)),
                _ => {}
            }
        }
        Some(result)
    }

    fn apply_effects(&mut self, index: usize, effects: Effects) {
        let id = self.machines[index].id;
        for (to, message) in effects.messages {
            let is_limited = [index, get_machine_index(to)].iter().any(|end| self.machines[*end].drops_large_packets);
            // A real plan has eight times the layers, and longer names.
            let is_large = || postcard::to_stdvec(&message).unwrap().len() > MAX_DATAGRAM_PAYLOAD_BYTES * 3 / 4;
            if !(is_limited && is_large()) {
                self.send_datagram(index, to, || Input::Control(id, message.clone()));
            }
        }
        if let Some(state) = effects.write {
            let delay = self.draw_delay(Duration::from_millis(10)) + self.machines[index].write_delay;
            self.queue_input(index, delay, Input::Write(state));
        }
        for mut job in effects.plan_jobs {
            job.group_policy = Some(self.group_policy);
            let delay = self.draw_delay(Duration::from_millis(20)) + self.planning_time;
            self.queue_input(index, delay, Input::Plan(job.run_planner()));
        }
        for hop in effects.hops {
            self.queue_input(index, Duration::from_millis(200), Input::Hop(hop, self.measure_hop(id, hop)));
        }
        for hop in effects.path_checks {
            let result = self.measure_hop(id, hop).map(drop);
            let delay = Duration::from_millis(if result.is_ok() { 20 } else { 3000 });
            self.queue_input(index, delay, Input::PathCheck(hop, result));
        }
        if let Some(entry) = effects.committed {
            self.checker.check_committed(&entry);
            #[cfg(test)]
            self.trace_plans();
            let revoked = entry.nodes.iter_rows().filter(|(_, record)| record.is_removed).map(|(id, _)| id).collect();
            let swim = &mut self.get_process(index).swim;
            swim.set_beacon(entry.version.into());
            swim.set_revoked(revoked);
        }
        if let Some(view) = effects.view {
            self.get_process(index).view = Arc::new(view);
        }
        for (_, result) in effects.results {
            self.last_result = Some(result);
        }
    }

    fn measure_hop(&self, requester: NodeId, (from, to): (NodeId, NodeId)) -> Result<LinkEstimate, HopError> {
        match (self.can_nodes_connect(requester, from), self.can_nodes_connect(from, to)) {
            (false, _) => Err(HopError::NotMeasured(String::new())),
            (true, false) => Err(HopError::Blocked(String::new())),
            (true, true) => Ok(self.get_link(get_machine_index(from), get_machine_index(to))),
        }
    }

    /// Runs a whole state exchange at one instant.
    fn exchange_members(&mut self, from: usize, to: usize) {
        if from == to || !self.can_connect(from, to) {
            return;
        }
        let mut message = Some(self.get_process(from).swim.start_sync());
        let (mut sender, mut recipient) = (from, to);
        while let Some(current) = message {
            let peer = self.machines[sender].id;
            message =
                self.call_process(recipient, |process, now| process.swim.handle_sync(now, peer, current)).flatten();
            (sender, recipient) = (recipient, sender);
        }
    }

    fn get_link(&self, from: usize, to: usize) -> LinkEstimate {
        if self.machines[from].link == WIRED_LINK { self.machines[to].link } else { self.machines[from].link }
    }

    fn send_datagram(&mut self, from: usize, to: NodeId, build_input: impl Fn() -> Input) {
        let index = get_machine_index(to);
        let link = self.get_link(from, index);
        let is_lost = self.random.random_bool(self.disturbance + f64::from(link.loss_per_million) * 1e-6);
        if is_lost || self.machines[index].id != to || self.blocked_pairs.contains(&(from, index)) {
            return;
        }
        for _ in 0..=u32::from(self.random.random_bool(self.disturbance)) {
            let delay = self.draw_delay(Duration::from_micros(link.round_trip_microseconds.into()));
            let is_distant = [from, index].iter().all(|end| self.distant_machines.contains(end));
            let delay = delay + Duration::from_millis(5) * u32::from(is_distant);
            self.queue_event(delay, Event { node: to, start_id: None, input: build_input() });
        }
    }

    fn draw_delay(&mut self, usual_limit: Duration) -> Duration {
        let limit = if self.random.random_bool(self.disturbance) { Duration::from_secs(1) } else { usual_limit };
        Duration::from_micros(self.random.random_range(1..limit.as_micros() as u64))
    }

    fn queue_input(&mut self, index: usize, delay: Duration, input: Input) {
        let start_id = Some(self.get_process(index).start_id);
        self.queue_event(delay, Event { node: self.machines[index].id, start_id, input });
    }

    fn queue_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), event);
    }
}
