//! The steps of which scenarios consist: starting a cluster, commands, faults and waits. A violated invariant panics.

use super::{
    WIRED_LINK, World, build_workload,
    machine::{LAYER_COUNT, compute_budget_bytes, generate_node_id, get_machine_index},
};
use crate::{ControlError, Workload, commands::Request};
use layerpool_types::{Availability, ChainPhase, LinkEstimate, ShardKey};
use std::{collections::BTreeSet, time::Duration};

/// Five machines of which any three hold the model.
pub const WIRED_FLEET: [(u32, LinkEstimate); 5] = [(4, WIRED_LINK); 5];

/// The plan after `start_unprotected_stream`, which lists the standbys on its spares.
pub const UNPROTECTED_EPOCH: u64 = 2;

/// Machine 0 has no memory, and any three of the others hold the model.
pub fn build_host_fleet(host_count: usize) -> Vec<(u32, LinkEstimate)> {
    [vec![(0, WIRED_LINK)], vec![(4, WIRED_LINK); host_count]].concat()
}

/// No stream can move to a chain with another context, so a change to this workload needs a drain.
pub fn build_shorter_workload(page_count: u32) -> Workload {
    Workload { context_tokens: build_workload(0).context_tokens - 64 * page_count, ..build_workload(0) }
}

/// Another model with the sessions and context of model 0.
pub fn build_other_workload() -> Workload {
    Workload { model: build_workload(1).model, ..build_workload(0) }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    Termination,
    Freeze,
    Partition,
}

pub const FAULTS: [Fault; 4] = [Fault::Kill, Fault::Termination, Fault::Freeze, Fault::Partition];

impl World {
    /// A cluster that serves, has its final voters and has finished its background copies.
    pub fn start_serving(seed: u64, fleet: &[(u32, LinkEstimate)], has_backups: bool) -> Self {
        let mut world = World::new(seed, fleet, None);
        world.has_backups = has_backups;
        world.wait_until(10, World::has_recovered);
        world.run_seconds(15);
        world
    }

    /// Machine 0 has the model files and no memory. The others have every layer of model 0, and three can serve it.
    pub fn start_with_copies(seed: u64, host_count: usize) -> Self {
        let fleet = build_host_fleet(host_count);
        let mut world = World::start_serving(seed, &fleet, false);
        let model = build_workload(0).model;
        for index in 1..fleet.len() {
            let shards = world.machines[0].shards[&model].clone();
            world.machines[index].shards.insert(model, shards);
            world.publish_facts(index);
        }
        world.run_seconds(2);
        world
    }

    /// Starts a stream whose plan lists no standby with a spare, since the spares become available only afterwards.
    /// The first machines of `fleet` that hold the model form the chain, and all machines have its files.
    pub fn start_unprotected_stream(seed: u64, fleet: &[(u32, LinkEstimate)]) -> Self {
        let mut world = World::new(seed, fleet, None);
        let holds_model = |count: &usize| fleet[..*count].iter().map(|machine| machine.0).sum::<u32>() >= LAYER_COUNT;
        let spares = (1..=fleet.len()).find(holds_model).expect("the fleet holds the model")..fleet.len();
        spares.clone().for_each(|index| world.set_availability(index, Availability::Paused));
        world.wait_until(10, World::has_recovered);
        world.run_seconds(15);
        world.stream_start_time = Some(world.now);
        world.run_seconds(1);
        (0..fleet.len()).for_each(|index| world.install_model_files(index));
        spares.for_each(|index| world.set_availability(index, Availability::Available));
        world.run_seconds(11);
        world
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_seconds: u64, condition: impl Fn(&World) -> bool) -> Duration {
        let elapsed = self.run_until(Duration::from_secs(timeout_seconds), condition).unwrap();
        let explanations: BTreeSet<&str> = self.list_views().map(|view| view.explanation.as_str()).collect();
        assert!(elapsed.is_some(), "timed out after {timeout_seconds} s: {explanations:?}\n{}", self.describe_plans());
        elapsed.unwrap_or_default()
    }

    #[track_caller]
    pub fn assert_throughout(&mut self, seconds: u64, condition: impl Fn(&World) -> bool) {
        let result = self.run_until(Duration::from_secs(seconds), |world| !condition(world));
        assert_eq!(result, Ok(None), "\n{}", self.describe_plans());
    }

    pub fn run_seconds(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds)).unwrap();
    }

    #[track_caller]
    pub fn run_request(&mut self, index: usize, request: Request) -> Result<(), ControlError> {
        self.submit_request(index, request);
        self.wait_until(25, |world| world.last_result.is_some());
        self.last_result.take().unwrap()
    }

    pub fn kill_processes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.machines[index].process = None);
    }

    /// Ends a process as SIGTERM does.
    pub fn terminate_process(&mut self, index: usize) {
        self.machines[index].is_terminating = true;
        self.publish_facts(index);
        self.run_for(Duration::from_millis(300)).unwrap();
        self.kill_processes([index]);
    }

    /// Starts the machine as a new node.
    pub fn erase_disk(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        (machine.id, machine.disks) = (generate_node_id(index, &mut self.random), Vec::new());
        (machine.shards, machine.slices) = Default::default();
        self.start_process(index);
    }

    pub fn start_fault(&mut self, fault: Fault, target: usize) {
        let others = (0..self.machines.len()).filter(|index| *index != target);
        match fault {
            Fault::Kill => self.kill_processes([target]),
            Fault::Termination => self.terminate_process(target),
            Fault::Freeze => self.get_process(target).held_inputs = Some(Vec::new()),
            Fault::Partition => self.blocked_pairs.extend(others.flat_map(|other| [(target, other), (other, target)])),
        }
    }

    pub fn end_fault(&mut self, target: usize) {
        self.blocked_pairs.clear();
        match self.machines[target].process {
            Some(_) => self.resume_process(target),
            None => self.start_process(target),
        }
    }

    pub fn set_availability(&mut self, index: usize, availability: Availability) {
        self.machines[index].availability = availability;
        self.publish_facts(index);
    }

    pub fn set_cpu_share(&mut self, index: usize, percent: Option<u8>) {
        self.machines[index].cpu_share_percent = percent;
        self.publish_facts(index);
    }

    /// Leaves a machine room for one layer less than it has, or a member of a group for three quarters of its share.
    pub fn lower_budget(&mut self, index: usize) {
        let layer_count = self.list_stage_shards(index).iter().filter(|key| matches!(key, ShardKey::Layer(_))).count();
        let chains = self.checker.newest.get_default_placement().chains.iter_rows();
        let member = chains
            .flat_map(|(_, chain)| &chain.stages)
            .find(|stage| get_machine_index(stage.node) == index && !stage.share.is_whole());
        self.machines[index].budget_bytes = member
            .map_or(compute_budget_bytes(layer_count as u32 - 1), |member| member.memory.get_total_bytes() * 3 / 4);
        self.publish_facts(index);
    }

    /// Requests `workload`, and returns once its chains are pending. No transfer makes progress.
    pub fn start_slow_change(&mut self, workload: Workload) {
        self.ticks_per_shard = u32::MAX;
        self.select_workload(0, workload);
        self.wait_until(30, |world| world.has_phase(ChainPhase::Pending));
        self.run_seconds(2);
    }
}
