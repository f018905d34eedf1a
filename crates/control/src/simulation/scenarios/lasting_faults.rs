//! Progress while a fault lasts: a faulty minority of voters, failed paths, and a node that refuses every plan.

use crate::simulation::{
    machine::{WIRED_LINK, WIRELESS_LINK, build_workload, get_machine_index},
    seeds::assert_seeds_pass,
    steps::{Fault, WIRED_FLEET},
    world::World,
};
use layerpool_types::Availability;
use rand::seq::SliceRandom;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum VoterFault {
    FullDisk,
    SlowDisk { write_milliseconds: u64 },
    DroppedLargePackets,
    OutboundLoss,
    Frozen,
}

const VOTER_FAULTS: [VoterFault; 7] = [
    VoterFault::FullDisk,
    VoterFault::SlowDisk { write_milliseconds: 500 },
    VoterFault::SlowDisk { write_milliseconds: 3000 },
    VoterFault::SlowDisk { write_milliseconds: 3_600_000 },
    VoterFault::DroppedLargePackets,
    VoterFault::OutboundLoss,
    VoterFault::Frozen,
];

impl World {
    fn inject_voter_fault(&mut self, index: usize, fault: VoterFault) {
        let others = (0..self.machines.len()).filter(|other| *other != index);
        match fault {
            VoterFault::FullDisk => self.machines[index].is_disk_full = true,
            VoterFault::SlowDisk { write_milliseconds } => {
                self.machines[index].write_delay = Duration::from_millis(write_milliseconds);
            }
            VoterFault::DroppedLargePackets => self.machines[index].drops_large_packets = true,
            VoterFault::OutboundLoss => self.blocked_pairs.extend(others.map(|other| (index, other))),
            VoterFault::Frozen => self.get_process(index).held_inputs = Some(Vec::new()),
        }
    }

    /// Deposes the leader by a total partition, and then requires that a command at `index` commits.
    fn require_election_and_commit(&mut self, index: usize, timeout_seconds: u64) -> Result<(), String> {
        let indexes = 0..self.machines.len();
        let all_pairs = indexes.clone().flat_map(|from| indexes.clone().map(move |to| (from, to))).collect();
        let blocked_pairs = std::mem::replace(&mut self.blocked_pairs, all_pairs);
        self.run_for(Duration::from_secs(4))?;
        self.blocked_pairs = blocked_pairs;
        let is_committed = |world: &World| {
            let requested = world.checker.newest.get_requested_workload();
            requested.is_some_and(|workload| **workload == build_workload(1))
        };
        for _ in 0..timeout_seconds / 5 {
            self.set_model(index, 1);
            if self.run_until(Duration::from_secs(5), is_committed)?.is_some() {
                return Ok(());
            }
        }
        Err(format!("no command committed within {timeout_seconds} s"))
    }
}

/// The faulty voters have the fastest links, so their pre-votes arrive first.
#[test]
fn commands_commit_while_a_minority_of_voters_is_faulty() {
    assert_seeds_pass(140, |seed| {
        let voter_count = if seed / 7 % 2 == 0 { 3 } else { 5 };
        let mut world = World::start_serving(seed, &vec![(12, WIRED_LINK); voter_count], true);
        let mut indexes = Vec::from_iter(0..voter_count);
        indexes.shuffle(&mut world.random);
        let (faulty, healthy) = indexes.split_at(voter_count / 2);
        let faults = [seed, seed / 14].map(|number| VOTER_FAULTS[number as usize % VOTER_FAULTS.len()]);
        faulty.iter().zip(faults).for_each(|(index, fault)| world.inject_voter_fault(*index, fault));
        world.distant_machines.extend(healthy);
        world.require_election_and_commit(healthy[0], 15).map_err(|error| format!("{faults:?} on {faulty:?}: {error}"))
    });
}

#[test]
fn commands_commit_while_every_quorum_has_a_slow_disk() {
    assert_seeds_pass(40, commit_on_slow_disks);
}

#[test]
fn voters_with_slow_disks_do_not_split_one_term_after_another() {
    [298, 414, 900_330].into_iter().try_for_each(commit_on_slow_disks).unwrap();
}

fn commit_on_slow_disks(seed: u64) -> Result<(), String> {
    let mut world = World::start_serving(seed, &[(12, WIRED_LINK); 3], true);
    let (write_milliseconds, timeout_seconds) = if seed.is_multiple_of(2) { (500, 15) } else { (2000, 60) };
    let slow_disk = VoterFault::SlowDisk { write_milliseconds };
    world.inject_voter_fault(1, slow_disk);
    match seed / 2 % 2 {
        0 => world.inject_voter_fault(2, VoterFault::Frozen),
        _ => [0, 2].into_iter().for_each(|index| world.inject_voter_fault(index, slow_disk)),
    }
    world.require_election_and_commit(0, timeout_seconds)
}

#[test]
fn stage_that_drops_large_packets_is_replaced_by_one_plan_within_thirty_seconds() {
    assert_seeds_pass(30, |seed| {
        let fleet = [&WIRED_FLEET[..], &[(3, WIRED_LINK); 14]][seed as usize % 2];
        let mut world = World::start_serving(seed, fleet, true);
        (0..fleet.len()).for_each(|index| world.install_model_files(index));
        world.stream_start_time = Some(Duration::ZERO);
        world.run_seconds(2);
        let target = world.list_stage_machines()[seed as usize % 3];
        world.machines[target].drops_large_packets = true;
        world.wait_until(30, |world| world.get_epoch() == 2);
        world.wait_until(5, |world| world.is_fully_serving() && world.is_stream_running());
        let chain_ids = world.list_chain_ids();
        let is_undisturbed = |world: &World| world.list_chain_ids() == chain_ids && world.is_stream_running();
        world.assert_throughout(100, is_undisturbed);
        let epoch = world.get_epoch();
        world.assert_throughout(100, |world| is_undisturbed(world) && world.get_epoch() == epoch);
        let list_failed_paths = |world: &World| Vec::from_iter(world.checker.newest.list_failed_paths());
        let (paths, id) = (list_failed_paths(&world), world.machines[target].id);
        assert!(!paths.is_empty() && paths.iter().all(|path| path.0 == id || path.1 == id), "seed {seed}");
        world.machines[target].drops_large_packets = false;
        world.wait_until(15, |world| list_failed_paths(world).is_empty());
        Ok(())
    });
}

/// Returns the world and the index of the stage whose paths have just failed.
fn fail_paths_of_fetching_stage(seed: u64) -> (World, usize) {
    let mut world = World::new(seed, &WIRED_FLEET, None);
    world.ticks_per_shard = u32::MAX;
    world.wait_until(10, |world| world.get_epoch() == 1);
    world.run_seconds(1 + seed % 10);
    let targets = Vec::from_iter(world.list_stage_machines().into_iter().filter(|index| *index != 0));
    let index = targets[seed as usize % targets.len()];
    // The simulated worker refuses a fetch only for a full disk, and the real one also for a failed path.
    (world.machines[index].drops_large_packets, world.machines[index].is_disk_full) = (true, true);
    (world, index)
}

fn has_all_failed_paths(world: &World) -> bool {
    world.checker.newest.list_failed_paths().count() == WIRED_FLEET.len() - 1
}

#[test]
fn every_path_of_a_stage_that_cannot_fetch_is_published() {
    assert_seeds_pass(10, |seed| {
        fail_paths_of_fetching_stage(seed).0.wait_until(30, has_all_failed_paths);
        Ok(())
    });
}

/// Freezes the leader, or else a third machine, for 3 s from `delay` after the paths of a stage have failed.
fn check_paths_beside_freeze(freezes_leader: bool, delay: Duration) {
    for seed in 0..20 {
        let (mut world, target) = fail_paths_of_fetching_stage(seed);
        world.run_for(delay).unwrap();
        let leader = world.get_leader_index();
        let is_selected = |index: &usize| *index != target && (*index == leader) == freezes_leader;
        let frozen = (0..WIRED_FLEET.len()).find(is_selected).unwrap();
        world.start_fault(Fault::Freeze, frozen);
        world.run_seconds(3);
        world.end_fault(frozen);
        let time = world.run_until(Duration::from_secs(30), has_all_failed_paths).unwrap();
        assert!(time.is_some(), "known bug failures-on-overloaded-cores: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug failures-on-overloaded-cores")]
fn paths_of_a_stage_that_cannot_fetch_are_published_after_a_change_of_leader() {
    check_paths_beside_freeze(true, Duration::from_secs(2));
}

#[test]
#[should_panic(expected = "known bug failures-on-overloaded-cores")]
fn path_of_a_stage_that_cannot_fetch_is_published_although_its_other_end_was_frozen() {
    check_paths_beside_freeze(false, Duration::ZERO);
}

#[test]
fn failed_paths_stay_published_while_their_node_is_briefly_dead_in_gossip() {
    let mut world = World::start_serving(1, &WIRED_FLEET, true);
    let (target, count_paths) = (world.find_target(), |world: &World| world.checker.newest.list_failed_paths().count());
    world.machines[target].drops_large_packets = true;
    world.wait_until(40, |world| count_paths(world) == WIRED_FLEET.len() - 1);
    world.blocked_pairs.extend((0..WIRED_FLEET.len()).flat_map(|index| [(index, target), (target, index)]));
    world.assert_throughout(25, |world| count_paths(world) == WIRED_FLEET.len() - 1);
    world.wait_until(25, |world| count_paths(world) == 0);
}

#[test]
fn cut_between_the_leader_and_an_adjacent_stage_is_a_failed_path() {
    assert_seeds_pass(20, |seed| {
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        let has_standby = seed >= 10;
        world.stream_start_time = has_standby.then_some(world.now).or(world.stream_start_time);
        world.run_seconds(2);
        assert_eq!(world.checker.newest.header.leader, Some(world.machines[0].id));
        let mut stages = world.list_stage_machines();
        let leader_position = stages.iter().position(|index| *index == 0).unwrap();
        stages.rotate_left(leader_position);
        let target = if seed % 2 == 0 { stages[1] } else { stages[stages.len() - 1] };
        world.blocked_pairs.extend([(0, target), (target, 0)]);
        world.wait_until(30, World::has_new_chain);
        // A standby takes over before the cause is known.
        world.run_seconds(if has_standby { 20 } else { 0 });
        assert_eq!(world.checker.newest.list_failed_paths().count(), 1, "seed {seed}");
        Ok(())
    });
}

#[test]
fn chain_alternates_between_wired_machines_and_isolated_wireless_clients() {
    assert_seeds_pass(20, |seed| {
        let mut world =
            World::start_serving(seed, &[vec![(3, WIRED_LINK); 2], vec![(3, WIRELESS_LINK); 5]].concat(), true);
        world
            .blocked_pairs
            .extend((2..7).flat_map(|from| (2..7).map(move |to| (from, to))).filter(|(from, to)| from != to));
        world.wait_until(40, World::is_fully_serving);
        world.assert_throughout(120, |world| world.get_epoch() <= 3);
        Ok(())
    });
}

#[test]
fn plans_back_off_while_a_serving_node_refuses_the_next_model() {
    let mut world = World::start_serving(1, &[(6, WIRED_LINK); 2], true);
    world.machines[1].is_disk_full = true;
    world.set_model(0, 1);
    world.assert_throughout(600, World::is_fully_serving);
    assert!(world.get_epoch() <= 12, "{} plans committed in 600 s", world.get_epoch());
    let explanation = &world.get_process(0).view.explanation;
    assert!(
        explanation.contains("in a row failed on node-1") && explanation.ends_with("the disk is full"),
        "{explanation}"
    );
    world.machines[1].is_disk_full = false;
    world.wait_until(270, World::has_recovered);
}

#[test]
fn failed_path_is_checked_again_when_one_of_its_ends_restarts() {
    assert_seeds_pass(8, |seed| {
        let mut world = World::start_serving(1, &WIRED_FLEET, true);
        let leader = world.checker.newest.header.leader.map(get_machine_index);
        let stages = Vec::from_iter(world.list_stage_machines().into_iter().filter(|index| Some(*index) != leader));
        let has_failed_path = |world: &World| world.checker.newest.list_failed_paths().next().is_some();
        world.blocked_pairs.extend([(stages[0], stages[1]), (stages[1], stages[0])]);
        world.wait_until(30, has_failed_path);
        // The seed selects the time within the interval of the checks.
        world.run_seconds(20 + seed % 8);
        world.blocked_pairs.clear();
        world.start_process(stages[0]);
        // A check that is running takes up to 3 s to fail.
        world.run_until(Duration::from_secs(4), |world| !has_failed_path(world))?.ok_or("the path is still failed")?;
        Ok(())
    });
}

#[test]
fn node_that_drops_the_link_to_itself_is_not_blamed_for_a_failed_hop() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK)], false);
    world.blocked_pairs.insert((0, 0));
    world.wait_until(10, |world| !world.is_fully_serving());
    let id = world.machines[0].id;
    world.assert_throughout(20, |world| {
        let state = &world.checker.newest;
        let time = state.header.clock_milliseconds;
        let penalty = state.policy.get_row(&()).map_or(0.0, |policy| policy.get_hop_penalty((id, id), time));
        state.list_failed_paths().next().is_none() && penalty == 0.0
    });
}

#[test]
fn spare_replaces_a_node_that_cannot_connect_to_itself() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 2], false);
    world.install_model_files(1);
    world.set_availability(1, Availability::Paused);
    world.wait_until(60, |world| world.is_fully_serving() && world.list_stage_machines() == [0]);
    world.blocked_pairs.insert((0, 0));
    world.wait_until(10, |world| !world.is_fully_serving());
    world.set_availability(1, Availability::Available);
    world.wait_until(80, World::is_fully_serving);
}

#[test]
fn full_disk_of_a_sole_voter_leaves_no_commit_to_the_other_members_disk() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 2], true);
    world.machines[0].is_disk_full = true;
    world.start_process(0);
    world.run_seconds(40);
    world.kill_processes(0..2);
    world.erase_disk(1);
    world.machines[0].is_disk_full = false;
    world.start_process(0);
    world.wait_until(150, World::has_all_slots);
}

/// The machines 1 and 2 each hold the model, and their fetches stall. Returns during the second plan, which has only
/// machine 2, since the first has stalled on machine 1. The further machines are small and slow.
fn start_second_stalled_plan(seed: u64, small_machine_count: usize) -> World {
    let layer_counts = [0, 12, 12].into_iter().chain(std::iter::repeat_n(5, small_machine_count));
    let mut world = World::new(seed, &Vec::from_iter(layer_counts.map(|count| (count, WIRED_LINK))), None);
    let machine_count = world.machines.len();
    (1..3).for_each(|index| world.machines[index].is_fetch_stalled = true);
    (2..machine_count).for_each(|index| world.set_availability(index, Availability::Paused));
    world.run_seconds(100);
    assert_eq!(world.list_stage_machines(), [1]);
    world.set_availability(2, Availability::Available);
    world.wait_until(40, |world| world.list_stage_machines() == [2]);
    for index in 3..machine_count {
        world.set_cpu_share(index, Some(10));
        world.set_availability(index, Availability::Available);
    }
    world
}

#[test]
fn plan_after_two_stalls_avoids_both_machines() {
    assert_seeds_pass(5, |seed| {
        start_second_stalled_plan(seed, 3).wait_until(135, World::is_fully_serving);
        Ok(())
    });
}

#[test]
fn plan_after_two_stalls_returns_to_the_first_machine_without_another() {
    assert_seeds_pass(5, |seed| {
        let mut world = start_second_stalled_plan(seed, 0);
        world.machines[1].is_fetch_stalled = false;
        world.wait_until(150, World::is_fully_serving);
        Ok(())
    });
}
