//! What a new leader knows of running streams.

use crate::simulation::{
    WIRED_LINK, World,
    seeds::assert_seeds_pass,
    steps::{Fault, UNPROTECTED_EPOCH, build_host_fleet, build_shorter_workload},
};
use layerpool_types::ChainPhase;
use std::{collections::BTreeSet, time::Duration};

const OUTAGE_DURATION: Duration = Duration::from_secs(30);

impl World {
    fn start_with_stream(seed: u64, host_count: usize) -> Self {
        World::start_unprotected_stream(seed, &build_host_fleet(host_count))
    }

    /// Freezes the leader until another voter leads.
    fn replace_leader(&mut self) {
        let leader = self.get_leader_index();
        self.get_process(leader).held_inputs = Some(Vec::new());
        self.wait_until(10, |world| world.get_leader_index() != leader);
        self.resume_process(leader);
    }

    /// Restarts the leader, and waits for the next term.
    fn restart_leader(&mut self) {
        let term = self.checker.newest.version.term;
        self.start_process(self.get_leader_index());
        self.wait_until(15, |world| world.checker.newest.version.term > term);
    }

    /// Freezes the oldest chain's first stage for `OUTAGE_DURATION`, or kills it if `seed` is a multiple of 3.
    /// Calls `change_leader` after `delay_seconds`.
    fn check_first_stage_outage(
        &mut self,
        seed: u64,
        delay_seconds: u64,
        change_leader: fn(&mut Self),
    ) -> Result<(), String> {
        let target = self.list_stage_machines()[0];
        let end_time = self.now + OUTAGE_DURATION;
        let is_killed = seed.is_multiple_of(3);
        self.get_process(target).held_inputs = Some(Vec::new());
        self.kill_processes(is_killed.then_some(target));
        self.run_seconds(delay_seconds);
        change_leader(self);
        self.run_for(end_time - self.now)?;
        if is_killed {
            self.start_process(target)
        } else {
            self.resume_process(target)
        }
        self.run_seconds(10);
        self.is_stream_running().then_some(()).ok_or("the stream does not run".into())
    }
}

#[test]
fn voter_added_during_an_outage_awaits_the_first_stage() {
    assert_seeds_pass(24, |seed| {
        World::start_with_stream(seed, 6).check_first_stage_outage(seed, 10, World::replace_leader)
    });
}

#[test]
fn leader_restarted_during_an_outage_awaits_the_first_stage() {
    assert_seeds_pass(24, |seed| {
        World::start_with_stream(seed, 6).check_first_stage_outage(seed, 3, World::restart_leader)
    });
}

#[test]
fn follower_restarted_during_an_outage_awaits_the_first_stage() {
    assert_seeds_pass(24, |seed| {
        World::start_with_stream(seed, 4).check_first_stage_outage(seed, 3, |world| {
            let excluded = [world.get_leader_index(), world.list_stage_machines()[0]];
            for follower in world.list_voter_machines().into_iter().filter(|index| !excluded.contains(index)) {
                world.start_process(follower);
                world.run_seconds(3);
            }
            world.replace_leader();
        })
    });
}

#[test]
fn new_leader_awaits_the_first_stage_of_a_draining_chain() {
    assert_seeds_pass(24, |seed| {
        let mut world = World::start_with_stream(seed, [4, 6][seed as usize % 2]);
        world.request_time = Duration::from_secs(1500);
        world.start_slow_change(build_shorter_workload(1));
        world.wait_until(30, |world| world.has_phase(ChainPhase::Draining));
        world.check_first_stage_outage(seed, 22, World::replace_leader)
    });
}

#[test]
fn leader_elected_after_a_quorum_loss_awaits_the_first_stage() {
    assert_seeds_pass(12, |seed| {
        World::start_with_stream(seed, 4).check_first_stage_outage(seed, 0, |world| {
            let indexes = 0..world.machines.len();
            let pairs = indexes.clone().flat_map(|from| indexes.clone().map(move |to| (from, to)));
            world.blocked_pairs.extend(pairs.filter(|(from, to)| from != to));
            world.run_seconds(20);
            world.blocked_pairs.clear();
        })
    });
}

#[test]
fn restarted_voter_replaces_the_first_stage_of_an_idle_chain_at_once() {
    let mut worlds = (0..100).map(|seed| World::start_with_copies(seed, 4));
    let elect_first_stage = |mut world: World| {
        world.replace_leader();
        (world.get_leader_index() == world.list_stage_machines()[0]).then_some(world)
    };
    let mut world = worlds.find_map(elect_first_stage).unwrap();
    let leader = world.get_leader_index();
    for follower in world.list_voter_machines().into_iter().filter(|index| *index != leader) {
        world.terminate_process(follower);
        world.start_process(follower);
        world.run_seconds(2);
    }
    world.wait_until(5, World::is_fully_serving);
    assert_eq!(world.list_stage_machines()[0], leader);
    let epoch = world.get_epoch();
    world.kill_processes([leader]);
    world.wait_until(3, |world| world.get_epoch() > epoch && world.is_fully_serving());
}

#[test]
fn restarted_leader_on_the_first_stage_awaits_another_stage() {
    let worlds = (0..100).map(|seed| World::start_unprotected_stream(seed, &[(4, WIRED_LINK); 5]));
    let mut checked_count = 0;
    for mut world in worlds.filter(|world| world.get_leader_index() == world.list_stage_machines()[0]).take(8) {
        let (stages, end_time) = (world.list_stage_machines(), world.now + OUTAGE_DURATION);
        world.get_process(stages[1]).held_inputs = Some(Vec::new());
        world.restart_leader();
        checked_count += usize::from(world.get_leader_index() == stages[0]);
        world.run_for(end_time - world.now).unwrap();
        assert_eq!(world.get_epoch(), UNPROTECTED_EPOCH);
    }
    assert!(checked_count > 0, "no restarted leader was elected again");
}

#[test]
fn leader_restarted_during_an_outage_awaits_the_only_stage() {
    assert_seeds_pass(4, |seed| {
        let mut world = World::start_serving(seed, &[(0, WIRED_LINK), (12, WIRED_LINK)], true);
        world.machines[0].budget_bytes = world.machines[1].budget_bytes;
        world.stream_start_time = Some(world.now);
        world.run_seconds(12);
        world.check_first_stage_outage(seed, 1, World::restart_leader)
    });
}

#[test]
fn spare_replaces_an_idle_leader_at_once_after_a_restart_of_all_nodes() {
    for seed in 0..100 {
        let mut world = World::start_serving(seed, &[(4, WIRED_LINK); 5], true);
        (0..5).for_each(|index| world.install_model_files(index));
        (0..5).for_each(|index| world.start_process(index));
        world.wait_until(60, World::is_fully_serving);
        let (leader, epoch) = (world.get_leader_index(), world.get_epoch());
        if leader == world.list_stage_machines()[0] {
            world.kill_processes([leader]);
            world.run_seconds(25);
            assert!(world.get_epoch() > epoch, "seed {seed}");
        }
    }
}

#[test]
fn quorum_outlasts_three_of_five_voters_that_sleep_fourteen_seconds_apart() {
    for (seed, leader_position) in (0..12).zip((0..4).cycle()) {
        let mut world = World::start_serving(seed, &[(12, WIRED_LINK); 5], true);
        assert_eq!(world.list_voter_machines().len(), 5);
        let mut awake = BTreeSet::from_iter(0..5);
        for position in 0..3 {
            let leader = world.get_leader_index();
            let follower = *awake.iter().find(|index| **index != leader).unwrap();
            let target = if position == leader_position { leader } else { follower };
            world.start_fault(Fault::Freeze, target);
            awake.remove(&target);
            world.run_seconds(14);
        }
        world.wait_until(30, |world| world.list_views().all(|view| view.leader.is_some()) && world.is_fully_serving());
        world.wait_until(30, |world| world.list_voter_machines().is_subset(&awake));
    }
}
