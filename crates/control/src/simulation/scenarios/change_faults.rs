//! A fault at a random moment of a random change of plan, with tight memory, slow transfers and a long stream.

use crate::Workload;
use crate::simulation::{
    WIRED_LINK, World, build_workload,
    machine::{SESSION_COUNT, get_machine_index},
    seeds::{assert_faster_group_seeds_pass, assert_group_seeds_pass, assert_seeds_pass},
    steps::{FAULTS, Fault, build_other_workload},
};
use layerpool_types::{Availability, ChainPhase};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, time::Duration};

const CHANGES: [Change; 5] = [Change::Model, Change::Sessions, Change::Drain, Change::Memory, Change::Restoration];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Model,
    Sessions,
    Drain,
    Memory,
    Restoration,
}

impl World {
    fn start_change(&mut self, change: Change, index: usize) {
        let workload = match change {
            Change::Model => build_other_workload(),
            Change::Sessions => Workload { session_count: SESSION_COUNT - 1, ..build_workload(0) },
            Change::Drain => return self.set_availability(index, Availability::Draining),
            Change::Restoration => return self.set_availability(index, Availability::Available),
            Change::Memory => return self.lower_budget(index),
        };
        self.select_workload(0, workload);
    }
}

/// Returns a cluster with one chain, and the machine at which `change` starts.
fn prepare_cluster(seed: u64, change: Change, min_host_count: usize, random: &mut ChaCha8Rng) -> (World, usize) {
    // Machine 0 has the model files and no memory. Three of the others hold all slots, and two of them fewer.
    let (host_count, layer_count) =
        if change == Change::Restoration { (3, 5) } else { (random.random_range(min_host_count..=6), 4) };
    let mut fleet = vec![(layer_count, WIRED_LINK); host_count + 1];
    fleet[0].0 = 0;
    let mut world = World::start_serving(seed, &fleet, random.random());
    let index = *world.list_stage_machines().choose(random).unwrap();
    if change == Change::Restoration {
        world.set_availability(index, Availability::Paused);
        world.wait_until(60, |world| world.get_epoch() > 1 && world.has_recovered());
        assert!(!world.is_fully_serving(), "seed {seed}: no slot is missing");
    }
    (world, index)
}

/// A cluster at the moment of a fault of `target`.
struct Scenario {
    world: World,
    changed_index: usize,
    target: usize,
    duration: Duration,
    description: String,
}

impl Scenario {
    fn start_fault(seed: u64, min_host_count: usize) -> Result<Self, String> {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let change = CHANGES[seed as usize % CHANGES.len()];
        let fault = FAULTS[seed as usize / CHANGES.len() % 4];
        let (mut world, changed_index) = prepare_cluster(seed, change, min_host_count, random);
        let mut candidates = world.list_stage_machines();
        (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
        world.ticks_per_shard = *[1, 50, 1000].choose(random).unwrap();
        world.load_time = Duration::from_millis(*[300, 8000].choose(random).unwrap());
        world.run_seconds(12);
        world.start_change(change, changed_index);
        let max_delay_ms = *[4000, 20_000, 90_000].choose(random).unwrap();
        let delay = Duration::from_millis(random.random_range(0..max_delay_ms));
        world.run_for(delay)?;

        candidates.extend(world.list_phase_machines(ChainPhase::Pending));
        candidates.extend(world.checker.newest.header.leader.map(get_machine_index));
        // A restarted node cannot load layers that exceed its new budget.
        let is_restart = matches!(fault, Fault::Kill | Fault::Termination);
        candidates.retain(|index| !(change == Change::Memory && is_restart && *index == changed_index));
        let target = *candidates.choose(random).unwrap();
        let duration = Duration::from_millis(random.random_range(500..30_000));
        world.start_fault(fault, target);
        let description =
            format!("{fault:?} of machine {target}, {delay:?} into {change:?} of machine {changed_index}");
        Ok(Self { world, changed_index, target, duration, description })
    }

    fn require_condition(&mut self, name: &str, seconds: u64, condition: fn(&World) -> bool) -> Result<(), String> {
        let time = self.world.run_until(Duration::from_secs(seconds), condition)?;
        let explanations = BTreeSet::from_iter(self.world.list_views().map(|view| &view.explanation));
        time.map(drop).ok_or_else(|| format!("no {name} after {}: {explanations:?}", self.description))
    }

    fn complete_change(&mut self) -> Result<(), String> {
        let world = &mut self.world;
        (world.ticks_per_shard, world.request_time, world.stream_start_time) = (1, Duration::from_secs(1), None);
        // Covers the stream, and the penalty of a node that restores slots.
        self.require_condition("completion", 900, World::has_all_slots)
    }
}

fn run_short_fault(seed: u64) -> Result<(), String> {
    let mut scenario = Scenario::start_fault(seed, 4)?;
    let Scenario { world, target, duration, description, .. } = &mut scenario;
    let is_lost = |world: &World| world.streams.failure_count > 0;
    let loss_time = world.run_until(*duration, is_lost)?;
    world.end_fault(*target);
    let end_time = world.now + Duration::from_secs(30);
    let resume_time = world.run_until(Duration::from_secs(30), World::is_stream_running)?;
    let loss_time = loss_time.or(world.run_until(end_time - world.now, is_lost)?);
    // The change itself may be moving the resumed answer by now, which takes one load.
    let mut statuses = world.checker.newest.get_default_placement().statuses.iter_rows().map(|(_, status)| status);
    let is_moving = statuses.all(|status| status.find_waiting_epoch().is_some() && !status.is_pending_repair());
    drop(statuses);
    if is_moving {
        world.run_until(world.load_time + Duration::from_secs(1), World::is_stream_running)?;
    }
    if loss_time.is_some() || resume_time.is_none() || !world.is_stream_running() {
        return Err(format!("the stream failed after {duration:?} of {description}"));
    }
    scenario.require_condition("service", 60, |world| world.count_serving_slots() > 0)?;
    scenario.complete_change()
}

#[test]
fn long_stream_and_service_outlast_a_short_fault_during_any_change() {
    assert_seeds_pass(60, run_short_fault);
}

#[test]
fn long_stream_and_service_outlast_a_short_fault_during_any_change_of_groups() {
    assert_group_seeds_pass(20, run_short_fault);
}

#[test]
fn long_stream_and_service_outlast_a_short_fault_during_any_change_with_the_default_group_policy() {
    assert_faster_group_seeds_pass(20, run_short_fault);
}

#[test]
fn stream_leaves_a_slowly_fetching_standby_once_the_lost_machine_returns() {
    run_short_fault(730_199).unwrap();
}

#[test]
fn stream_outlasts_the_loss_of_a_stage_that_its_draining_chain_shares_with_the_successor() {
    run_short_fault(900_197).unwrap();
}

#[test]
fn one_of_two_draining_chains_that_share_machines_is_reactivated() {
    run_short_fault(1_000_375).unwrap();
}

/// Shows why `run_short_fault` cannot require a running stream at a fixed instant.
#[test]
fn drain_without_any_fault_suspends_its_stream_for_one_load_whenever_the_transfer_ends() {
    for transfer_seconds in [5, 26] {
        let mut world = World::start_serving(1, &[(4, WIRED_LINK); 4], false);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
        (world.ticks_per_shard, world.load_time) = (u32::MAX, Duration::from_secs(8));
        world.start_change(Change::Drain, world.find_target());
        world.run_seconds(1);
        world.assert_throughout(transfer_seconds, World::is_stream_running);
        world.ticks_per_shard = 1;
        world.wait_until(2, |world| !world.is_stream_running());
        assert_eq!(world.wait_until(10, World::is_stream_running).as_secs(), 8);
    }
}

#[test]
fn stream_resumes_after_a_fault_and_again_after_the_handover_of_a_drain() {
    run_short_fault(1422).unwrap();
}

#[test]
fn stream_that_leaves_a_draining_chain_is_awaited_on_a_successor_that_has_just_frozen() {
    run_short_fault(1092).unwrap();
}

#[test]
fn fetching_standby_is_aborted_once_the_draining_chain_and_its_successor_have_recovered() {
    run_short_fault(1_000_003_026).unwrap();
}

#[test]
fn service_returns_within_ninety_seconds_of_a_lasting_fault_during_any_change() {
    assert_seeds_pass(40, |seed| {
        let mut scenario = Scenario::start_fault(seed, 4)?;
        // Machine 0 may have the only copy of a shard.
        (0..scenario.world.machines.len()).for_each(|index| scenario.world.install_model_files(index));
        // The fault has been detected by then.
        scenario.world.run_seconds(6);
        // A drain whose streams have moved is complete. If only two machines remain, its owner follows the status.
        let Scenario { world, changed_index, .. } = &mut scenario;
        let is_draining = world.machines[*changed_index].availability == Availability::Draining;
        if is_draining && world.machines.len() == 5 && !world.list_stage_machines().contains(changed_index) {
            world.set_availability(*changed_index, Availability::Available);
        }
        scenario.require_condition("service", 84, |world| world.count_serving_slots() > 0)?;
        scenario.world.end_fault(scenario.target);
        scenario.complete_change()
    });
}
