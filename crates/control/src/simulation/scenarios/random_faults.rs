//! Random fleets under random faults. After the faults stop, the cluster must serve again.

use crate::commands::Request;
use crate::simulation::{
    machine::{FIRST_MIXTURE_INDEX, LAYER_COUNT, WIRED_LINK, WIRELESS_LINK},
    seeds::{assert_defect_caught, assert_faster_group_seeds_pass, assert_group_seeds_pass, assert_seeds_pass},
    world::{Defect, World},
};
use layerpool_types::Availability;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

const FAULT_COUNT: usize = 12;
/// Covers a cold start's grace period, a stall timeout and the exclusion that follows it.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
/// The largest penalty keeps a node from restoring slots for 879 s.
const PENALTY_TIMEOUT: Duration = Duration::from_secs(900);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(30);

struct Run {
    world: World,
    /// Commands select this model or the next.
    first_model_index: u8,
    budgets: Vec<u64>,
    /// A node's identity was destroyed, which can cost the quorum for good.
    has_lost_identity: bool,
    /// The machine that runs from an old disk, until the cluster has converged.
    restored_machine: Option<usize>,
    log: Vec<String>,
}

fn run_seed(seed: u64, defect: Option<Defect>) -> Result<(), String> {
    run_faults(seed, defect, false)
}

fn run_faults(seed: u64, defect: Option<Defect>, has_streams: bool) -> Result<(), String> {
    run_world(build_random_world(seed, defect), 0, has_streams).map(drop)
}

fn build_random_world(seed: u64, defect: Option<Defect>) -> World {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    // The larger fleets run several chains.
    let machine_count: u32 =
        if random.random_bool(0.1) { random.random_range(14..=18) } else { random.random_range(1..=8) };
    let wireless_probability = [0.0, 0.3, 1.0][random.random_range(0..3)];
    let least_layer_count = LAYER_COUNT.div_ceil(machine_count);
    let draw_machine = |_| {
        let link = if random.random_bool(wireless_probability) { WIRELESS_LINK } else { WIRED_LINK };
        (random.random_range(least_layer_count..=LAYER_COUNT.min(4 * least_layer_count.max(2))), link)
    };
    let fleet: Vec<_> = (0..machine_count).map(draw_machine).collect();
    let mut world = World::new(seed, &fleet, defect);
    // Slow transfers keep chains pending while further faults arrive.
    world.ticks_per_shard = [1, 1, 20][random.random_range(0..3)];
    // Spares that have every layer are used without a grace period.
    (1..fleet.len()).filter(|_| random.random_bool(0.4)).for_each(|index| world.install_model_files(index));
    world
}

/// A mixture of experts on machines that hold from 10 of its 12 layers to a few more than all.
fn run_short_pool(seed: u64) -> Result<(), String> {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let mut fleet = vec![(1, WIRED_LINK); random.random_range(1..=7)];
    for _ in fleet.len()..random.random_range(10..=15) {
        let index = random.random_range(0..fleet.len());
        fleet[index].0 = LAYER_COUNT.min(fleet[index].0 + 1);
    }
    fleet.iter_mut().filter(|_| random.random_bool(0.2)).for_each(|machine| machine.1 = WIRELESS_LINK);
    let mut world = World::new(seed, &fleet, None);
    world.select_mixture();
    world.run_until(RECOVERY_TIMEOUT * u32::from(random.random_bool(0.8)), World::has_recovered)?;
    world.ticks_per_shard = [1, 1, 20][random.random_range(0..3)];
    run_world(world, FIRST_MIXTURE_INDEX, random.random()).map(drop)
}

fn run_world(world: World, first_model_index: u8, has_streams: bool) -> Result<World, String> {
    let budgets = world.machines.iter().map(|machine| machine.budget_bytes).collect();
    let mut run =
        Run { world, first_model_index, budgets, has_lost_identity: false, restored_machine: None, log: Vec::new() };
    run.inject_and_heal(has_streams).map_err(|failure| format!("{failure}\n  faults: {}", run.log.join(", ")))?;
    Ok(run.world)
}

impl Run {
    fn inject_and_heal(&mut self, has_streams: bool) -> Result<(), String> {
        let formation_time = Duration::from_millis(self.world.random.random_range(0..8000));
        self.world.run_for(formation_time)?;
        if self.world.random.random() {
            self.world.set_model(0, self.first_model_index + 1);
        }
        // Faults that accumulate test the voters, and faults that are repaired test the plans.
        let repair_probability = self.world.random.random_range(0.0..1.0);
        for fault_index in 0..FAULT_COUNT {
            if has_streams && fault_index % 3 == 0 {
                self.world.stream_start_time = Some(self.world.now);
            }
            let index = self.choose_machine();
            let name = self.inject_fault(index)?;
            self.log.push(format!("{:?} {name} {index}", self.world.now));
            let limit_ms = if self.world.random.random_bool(0.4) { 14_000 } else { 1500 };
            let pause = Duration::from_millis(self.world.random.random_range(0..limit_ms));
            self.world.run_for(pause)?;
            if self.world.random.random_bool(repair_probability) {
                self.log.push(format!("{:?} repair", self.world.now));
                self.repair_machines();
                self.world.run_until(pause, World::has_recovered)?;
            }
            if self.world.has_converged()
                && self.world.machines.iter().all(|machine| machine.get_running_process().is_some())
            {
                self.restored_machine = None;
            }
        }
        self.heal_faults()?;
        if has_streams {
            self.require_condition("service", RECOVERY_TIMEOUT, |world| world.count_serving_slots() > 0)?;
            self.world.stream_start_time = None;
        }
        self.require_condition("recovery", RECOVERY_TIMEOUT, World::has_recovered)?;
        self.require_condition("return of all slots", PENALTY_TIMEOUT, World::has_all_slots)
    }

    fn require_condition(
        &mut self,
        name: &str,
        timeout: Duration,
        condition: fn(&World) -> bool,
    ) -> Result<(), String> {
        if self.world.run_until(timeout, condition)?.is_none() {
            let views = self.world.list_views().map(|view| format!("{} (leader {:?})", view.explanation, view.leader));
            return Err(format!("no {name}: {}", views.collect::<Vec<_>>().join(" | ")));
        }
        Ok(())
    }

    /// Prefers the leader.
    fn choose_machine(&mut self) -> usize {
        let leader = self.world.checker.newest.header.leader.filter(|_| self.world.random.random_bool(0.3));
        leader.map_or_else(
            || self.world.random.random_range(0..self.world.machines.len()),
            crate::simulation::machine::get_machine_index,
        )
    }

    fn inject_fault(&mut self, index: usize) -> Result<&'static str, String> {
        let world = &mut self.world;
        let machine_count = world.machines.len();
        let (kind, other) = (world.random.random_range(0..20), world.random.random_range(0..machine_count));
        let machine = &mut world.machines[index];
        Ok(match kind {
            0..2 => {
                machine.process = None;
                "kill"
            }
            2..4 => {
                world.start_process(index);
                "restart"
            }
            4..6 => return self.restore_old_disk(index),
            6 if index != 0 => {
                self.erase_disk(index);
                "empty disk"
            }
            7 => {
                machine.budget_bytes = self.budgets[index] / 2;
                world.start_process(index);
                "smaller memory"
            }
            8 => {
                machine.process.iter_mut().for_each(|process| _ = process.held_inputs.get_or_insert_default());
                "stop"
            }
            9..11 => {
                let side: Vec<bool> =
                    (0..machine_count).map(|other| other == index || world.random.random_bool(0.25)).collect();
                let is_one_way = world.random.random_bool(0.3);
                let pairs = (0..machine_count).flat_map(|from| (0..machine_count).map(move |to| (from, to)));
                world.blocked_pairs =
                    pairs.filter(|&(from, to)| side[from] != side[to] && (side[from] || !is_one_way)).collect();
                "partition"
            }
            11 if other != index => {
                world.blocked_pairs.extend([(index, other), (other, index)]);
                "cut a link of"
            }
            12 => {
                world.machines.iter_mut().for_each(|machine| machine.process = None);
                for index in 0..machine_count {
                    if world.random.random_bool(0.8) {
                        world.start_process(index);
                    }
                }
                "power cut"
            }
            13 => {
                machine.is_disk_full = true;
                "fill the disk of"
            }
            14 => {
                world.disturbance = 0.2;
                "disturb the network"
            }
            15 => {
                machine.availability = if other % 2 == 0 { Availability::Paused } else { Availability::Draining };
                world.publish_facts(index);
                "pause or drain"
            }
            16 => {
                world.set_model(index, self.first_model_index + (other % 2) as u8);
                "set the model at"
            }
            17 if other != 0 => {
                let node = world.machines[other].id;
                world.submit_request(index, Request::RemoveNode(node));
                self.has_lost_identity = true;
                "remove a node at"
            }
            18 => {
                machine.budget_bytes = self.budgets[index] / 2;
                world.publish_facts(index);
                "lower the budget of"
            }
            _ => {
                self.repair_machines();
                "repair"
            }
        })
    }

    /// Stays within the documented limits: one old disk at a time, and a sole voter, past or present, must find a
    /// member that is up to date at every start until it has stored what it learns.
    fn restore_old_disk(&mut self, index: usize) -> Result<&'static str, String> {
        let world = &mut self.world;
        let (id, disk_count) = (world.machines[index].id, world.machines[index].disks.len());
        if disk_count == 0 || self.restored_machine.is_some_and(|restored| restored != index) {
            return Ok("skip the old disk of");
        }
        let kept_count = if world.random.random_bool(0.3) { 1 } else { world.random.random_range(1..=disk_count) };
        let disks = &world.machines[index].disks;
        let was_sole_voter = disks[kept_count - 1..].iter().any(|disk| disk.accepted.header.voters.is_only_voter(id));
        let is_healthy = world.has_recovered()
            && world.disturbance == 0.0
            && (1..world.machines.len()).all(|other| world.can_connect(0, other))
            && world.blocked_pairs.is_empty();
        if was_sole_voter && (!is_healthy || world.machines.len() == 1) {
            return Ok("skip the old disk of");
        }
        world.machines[index].disks.truncate(kept_count);
        world.machines[index].is_disk_full |= was_sole_voter && world.random.random();
        world.start_process(index);
        self.restored_machine = Some(index);
        if was_sole_voter {
            world.run_for(Duration::from_secs(5))?;
        }
        if was_sole_voter && world.machines[index].is_disk_full {
            // The disk stays old while it is full, so this restart is from the old copy too.
            world.start_process(index);
            world.run_for(Duration::from_secs(10))?;
            world.machines[index].is_disk_full = false;
            world.run_for(Duration::from_secs(2))?;
        }
        Ok("old disk")
    }

    fn erase_disk(&mut self, index: usize) {
        self.world.erase_disk(index);
        self.has_lost_identity = true;
    }

    fn repair_machines(&mut self) {
        (self.world.blocked_pairs, self.world.disturbance) = Default::default();
        for index in 0..self.world.machines.len() {
            let machine = &mut self.world.machines[index];
            (machine.budget_bytes, machine.availability) = (self.budgets[index], Availability::Available);
            machine.is_disk_full = false;
            match machine.process {
                Some(_) => self.world.resume_process(index),
                None => self.world.start_process(index),
            }
        }
    }

    /// Does what an operator would: rejoins removed machines, and runs `recover` only if a lost voter requires it.
    fn heal_faults(&mut self) -> Result<(), String> {
        self.repair_machines();
        if self.has_lost_identity {
            // Outlasts a removal that is still being repeated.
            self.world.run_for(QUORUM_TIMEOUT)?;
            let has_leader = |world: &World| world.list_views().any(|view| view.leader.is_some());
            if self.world.run_until(QUORUM_TIMEOUT, has_leader)?.is_none() {
                self.log.push(format!("{:?} recover", self.world.now));
                self.world.submit_request(0, Request::Recover);
                // A recovery commits a removal that was only accepted.
                self.world.run_until(QUORUM_TIMEOUT, has_leader)?;
            }
            for index in 0..self.world.machines.len() {
                if self.world.checker.newest.is_removed(&self.world.machines[index].id) {
                    self.erase_disk(index);
                }
            }
        }
        self.world.run_until(QUORUM_TIMEOUT, World::has_converged)?;
        if self.world.list_views().any(|view| view.workload.is_none()) {
            self.world.set_model(0, self.first_model_index);
        }
        Ok(())
    }
}

#[test]
fn invariants_hold_and_service_returns() {
    assert_seeds_pass(200, |seed| run_seed(seed, None));
}

#[test]
fn invariants_hold_and_service_returns_under_long_streams() {
    assert_seeds_pass(60, |seed| run_faults(seed, None, true));
}

#[test]
fn invariants_hold_and_all_slots_return_with_experts_on_disk() {
    assert_seeds_pass(60, run_short_pool);
}

#[test]
fn invariants_hold_and_service_returns_with_groups() {
    assert_group_seeds_pass(40, |seed| run_faults(seed, None, seed % 2 == 0));
}

#[test]
fn invariants_hold_and_service_returns_where_groups_are_faster() {
    let group_seed_count = AtomicU32::new(0);
    assert_faster_group_seeds_pass(42, |seed| {
        let mut world = build_random_world(seed, None);
        // At full CPU speed, none of the first 30 seeds forms a group.
        if seed % 100 >= 30 {
            (0..world.machines.len()).for_each(|index| world.set_cpu_share(index, Some(10)));
        }
        let world = run_world(world, 0, seed % 2 == 0)?;
        group_seed_count.fetch_add(u32::from(world.checker.has_committed_group()), Ordering::Relaxed);
        Ok(())
    });
    assert!(group_seed_count.into_inner() > 0, "no seed committed a plan with a group");
}

#[test]
fn invariants_hold_and_all_slots_return_with_groups_and_experts_on_disk() {
    assert_group_seeds_pass(20, run_short_pool);
}

#[test]
fn same_seed_gives_same_state() {
    let run_once = || {
        let mut world = World::new(5, &[(5, WIRELESS_LINK); 6], None);
        world.disturbance = 0.1;
        world.run_for(Duration::from_secs(30)).unwrap();
        (world.checker.newest.get_checksum(), world.random.random::<u64>())
    };
    assert_eq!(run_once(), run_once());
}

#[test]
fn unsynced_plan_is_caught() {
    assert_defect_caught(100, "two states are committed", |seed| run_seed(seed, Some(Defect::UnsyncedPlan)));
}

#[test]
fn uncounted_cache_is_caught() {
    assert_defect_caught(100, "over the budget", |seed| run_seed(seed, Some(Defect::UncountedCache)));
}

#[test]
fn activation_before_loading_is_caught() {
    assert_defect_caught(100, "before its stages have loaded", |seed| run_seed(seed, Some(Defect::EarlyActivation)));
}

#[test]
fn selection_without_a_command_is_caught() {
    assert_defect_caught(100, "without a command", |seed| run_seed(seed, Some(Defect::SelectionAtStart)));
}
