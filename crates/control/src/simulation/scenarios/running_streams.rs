//! How long a chain is awaited, and how long it may drain, for streams that no standby could continue.

use crate::simulation::{
    machine::get_machine_index,
    seeds::assert_seeds_pass,
    steps::{UNPROTECTED_EPOCH, WIRED_FLEET, build_host_fleet, build_shorter_workload},
    world::World,
};
use layerpool_types::{Availability, ChainPhase};
use std::time::Duration;

impl World {
    fn has_draining_chain(&self) -> bool {
        self.checker
            .newest
            .get_default_placement()
            .statuses
            .iter_rows()
            .any(|(_, status)| status.get_phase() == ChainPhase::Draining)
    }
}

#[test]
fn stage_that_is_frozen_cut_off_or_down_for_up_to_thirty_seconds_keeps_its_plan() {
    assert_seeds_pass(72, |seed| {
        let fault_index = seed / 3 % 3;
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        let (chain_ids, target) = (world.list_chain_ids(), world.list_stage_machines()[seed as usize % 3]);
        let others = (0..WIRED_FLEET.len()).filter(|index| *index != target);
        match fault_index {
            0 => world.get_process(target).held_inputs = Some(Vec::new()),
            1 => world.blocked_pairs.extend(others.flat_map(|other| [(target, other), (other, target)])),
            _ => world.kill_processes([target]),
        }
        world.run_seconds([30, 16, 9, 6][seed as usize / 9 % 4]);
        world.blocked_pairs.clear();
        if fault_index == 2 {
            world.start_process(target)
        } else {
            world.resume_process(target)
        }
        world.run_seconds(40);
        assert_eq!(
            (world.list_chain_ids(), world.get_epoch()),
            (chain_ids, UNPROTECTED_EPOCH),
            "seed {seed}: {}",
            world.describe_plans()
        );
        assert!(world.has_recovered(), "seed {seed}");
        Ok(())
    });
}

#[test]
fn new_leader_knows_the_streams_of_a_first_stage_that_was_the_leader() {
    let is_leader_first = |world: &World| {
        world.list_stage_machines()[0] == get_machine_index(world.checker.newest.header.leader.unwrap())
    };
    let mut world =
        (0..50).map(|seed| World::start_unprotected_stream(seed, &WIRED_FLEET)).find(is_leader_first).unwrap();
    world.get_process(world.list_stage_machines()[0]).held_inputs = Some(Vec::new());
    let seconds = world.wait_until(45, World::has_new_chain).as_secs();
    assert!((35..42).contains(&seconds), "the repair committed after {seconds} s");
}

#[test]
fn new_leader_continues_the_wait_for_a_frozen_stage() {
    let get_leader = |world: &World| get_machine_index(world.checker.newest.header.leader.unwrap());
    assert_seeds_pass(8, |seed| {
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        world.get_process(world.list_stage_machines()[seed as usize % 2]).held_inputs = Some(Vec::new());
        world.run_seconds(15);
        let leader = get_leader(&world);
        world.get_process(leader).held_inputs = Some(Vec::new());
        world.run_seconds(4);
        world.resume_process(leader);
        assert_ne!(get_leader(&world), leader, "seed {seed}");
        let seconds = 19 + world.wait_until(60, World::has_new_chain).as_secs();
        assert!((35..42).contains(&seconds), "seed {seed}: the repair committed after {seconds} s");
        Ok(())
    });
}

#[test]
fn leader_on_battery_hands_over_only_after_the_wait_for_a_frozen_stage() {
    assert_seeds_pass(8, |seed| {
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        let leader = world.checker.newest.header.leader;
        let leader_index = get_machine_index(leader.unwrap());
        let target = world.list_stage_machines().into_iter().find(|index| *index != leader_index).unwrap();
        world.get_process(target).held_inputs = Some(Vec::new());
        world.run_seconds(32);
        world.set_availability(leader_index, Availability::OnBattery);
        let seconds = 32 + world.wait_until(60, World::has_new_chain).as_secs();
        assert!((35..42).contains(&seconds), "seed {seed}: the repair committed after {seconds} s");
        world.wait_until(60, |world| world.checker.newest.header.leader != leader);
        Ok(())
    });
}

#[test]
fn wait_for_an_exited_stage_follows_the_age_of_its_streams() {
    for (stream_seconds, expected_seconds) in [(0, 35..38), (100, 50..53), (130, 60..63)] {
        let mut world = World::start_unprotected_stream(1, &WIRED_FLEET);
        let run_second = |world: &mut World| {
            world.unix_seconds += 1;
            world.run_seconds(1);
        };
        (0..stream_seconds).for_each(|_| run_second(&mut world));
        world.kill_processes([world.find_target()]);
        let seconds = (1..90).find(|_| {
            run_second(&mut world);
            world.has_new_chain()
        });
        assert!(expected_seconds.contains(&seconds.unwrap()), "waited {seconds:?} s, expected {expected_seconds:?}");
    }
}

#[test]
fn young_stream_keeps_its_plan_through_a_restart_by_sigterm_beside_a_spare() {
    assert_seeds_pass(27, |seed| {
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        let target = world.list_stage_machines()[seed as usize % 3];
        world.terminate_process(target);
        world.run_seconds([1, 5, 30][seed as usize / 3 % 3]);
        world.start_process(target);
        world.wait_until(30, World::has_recovered);
        assert_eq!(world.get_epoch(), UNPROTECTED_EPOCH, "seed {seed}");
        Ok(())
    });
}

#[test]
fn spare_replaces_a_terminated_stage_at_once_if_no_stream_runs() {
    let mut world = World::start_unprotected_stream(1, &WIRED_FLEET);
    world.stream_start_time = None;
    world.run_seconds(1);
    world.terminate_process(world.find_target());
    world.wait_until(3, |world| world.has_new_chain() && world.is_fully_serving());
}

#[test]
fn young_stream_keeps_its_plan_through_a_quick_restart_beside_a_spare() {
    let mut world = World::start_unprotected_stream(1, &WIRED_FLEET);
    let target = world.find_target();
    world.kill_processes([target]);
    world.run_seconds(2);
    world.start_process(target);
    world.wait_until(30, World::has_recovered);
    assert_eq!(world.get_epoch(), UNPROTECTED_EPOCH);
}

#[test]
fn short_silence_during_a_long_reload_keeps_the_plan() {
    let mut world = World::start_unprotected_stream(1, &WIRED_FLEET);
    let stages = Vec::from_iter(world.list_stage_machines().into_iter().filter(|index| *index != 0));
    world.ticks_per_shard = u32::MAX;
    world.machines[stages[0]].shards.clear();
    world.start_process(stages[0]);
    world.run_seconds(65);
    assert!(!world.is_fully_serving());
    world.get_process(stages[1]).held_inputs = Some(Vec::new());
    world.run_seconds(4);
    world.resume_process(stages[1]);
    world.ticks_per_shard = 1;
    world.wait_until(10, World::is_fully_serving);
    assert_eq!(world.get_epoch(), UNPROTECTED_EPOCH);
}

#[test]
fn every_node_learns_within_a_second_that_a_chain_is_replaced() {
    let mut world = World::start_serving(2, &WIRED_FLEET, false);
    let (old_id, target) = (world.list_chain_ids()[0], world.find_target());
    let count_waiting_nodes = |world: &World| {
        world
            .list_views()
            .flat_map(|view| &view.chains)
            .filter(|chain| chain.id == old_id && !chain.is_replaced)
            .count()
    };
    world.ticks_per_shard = 100;
    world.kill_processes([target]);
    world.assert_throughout(9, |world| count_waiting_nodes(world) == 4);
    world.wait_until(5, World::has_new_chain);
    world.wait_until(1, |world| count_waiting_nodes(world) == 0);
    assert!(world.list_chain_ids().contains(&old_id));
}

#[test]
fn drain_lets_a_request_of_25_minutes_complete_and_is_bounded() {
    // Five machines hold the old and the new chain of a drain together. Three hold only one chain.
    for (machine_count, request_seconds, expected_seconds) in
        [(3, 1500, 1500), (3, 2400, 1800), (5, 2400, 2400), (5, 9000, 7200)]
    {
        let mut world = World::start_serving(13, &WIRED_FLEET[..machine_count], false);
        world.request_time = Duration::from_secs(request_seconds);
        (0..machine_count).for_each(|index| world.set_cpu_share(index, Some(1)));
        world.run_seconds(5);
        match machine_count {
            3 => world.start_slow_change(build_shorter_workload(1)),
            _ => world.set_availability(world.find_target(), Availability::Draining),
        }
        world.ticks_per_shard = 1;
        world.wait_until(30, World::has_draining_chain);
        let seconds = world.wait_until(8000, |world| !world.has_draining_chain()).as_secs();
        assert!(seconds.abs_diff(expected_seconds) < 5, "the drain took {seconds} s, expected {expected_seconds}");
    }
}

#[test]
fn draining_chain_outlasts_a_short_freeze_only() {
    let mut world = World::start_unprotected_stream(13, &WIRED_FLEET);
    let target = world.find_target();
    world.request_time = Duration::from_secs(1500);
    world.start_slow_change(build_shorter_workload(1));
    world.wait_until(30, World::has_draining_chain);
    world.get_process(target).held_inputs = Some(Vec::new());
    world.assert_throughout(30, |world| world.streams.failure_count == 0);
    world.resume_process(target);
    world.assert_throughout(30, |world| world.streams.failure_count == 0);
    world.get_process(target).held_inputs = Some(Vec::new());
    world.wait_until(70, |world| world.list_chain_ids().iter().all(|id| id.epoch > 1));
}

/// Freezes one stage for each of `freeze_seconds`, with a short return after all but the last.
fn freeze_stage(world: &mut World, seed: u64, freeze_seconds: &[u64]) -> Result<(), String> {
    let target = world.list_stage_machines()[seed as usize % 3];
    for (index, seconds) in freeze_seconds.iter().enumerate() {
        world.get_process(target).held_inputs = Some(Vec::new());
        world.run_seconds(*seconds);
        world.resume_process(target);
        let is_last = index + 1 == freeze_seconds.len();
        world.run_for(Duration::from_millis(if is_last { 10_000 } else { [50, 200, 400][seed as usize / 3 % 3] }))?;
    }
    Ok(())
}

fn sum_hop_penalties(world: &World) -> f64 {
    let state = &world.checker.newest;
    let policy = state.policy.get_row(&()).cloned().unwrap_or_default();
    let hops = state
        .get_default_placement()
        .chains
        .iter_rows()
        .flat_map(|(_, chain)| layerpool_planner::list_ring_hops(&chain.stages));
    hops.map(|hop| policy.get_hop_penalty(hop, state.header.clock_milliseconds)).sum()
}

fn check_freezes(seed: u64, freeze_seconds: &[u64]) -> Result<bool, String> {
    let mut world = World::start_unprotected_stream(seed, &build_host_fleet(7));
    freeze_stage(&mut world, seed, freeze_seconds)?;
    Ok(world.get_epoch() == UNPROTECTED_EPOCH && world.is_fully_serving())
}

#[test]
fn streams_outlast_two_freezes_with_a_short_return_between_them() {
    assert_seeds_pass(18, |seed| check_freezes(seed, &[7, 18])?.then_some(()).ok_or("the chain was replaced".into()));
}

#[test]
fn streams_outlast_three_freezes_with_short_returns_between_them() {
    for seconds in [[5, 5, 15], [9, 9, 9], [5, 15, 5]] {
        assert_seeds_pass(18, |seed| {
            check_freezes(seed, &seconds)?.then_some(()).ok_or(format!("replaced after {seconds:?}"))
        });
    }
}

#[test]
fn quick_restarts_of_a_stage_fail_no_hop() {
    assert_seeds_pass(6, |seed| {
        let mut world = World::start_unprotected_stream(seed, &WIRED_FLEET);
        let leader = world.checker.newest.header.leader.map(get_machine_index);
        let target = world.list_stage_machines().into_iter().find(|index| Some(*index) != leader).unwrap();
        for _ in 0..10 {
            match seed % 2 {
                0 => world.terminate_process(target),
                _ => world.kill_processes([target]),
            }
            world.run_for(Duration::from_millis(300))?;
            world.start_process(target);
            world.run_seconds(2);
        }
        let penalty = sum_hop_penalties(&world);
        let epoch = world.get_epoch();
        (epoch == UNPROTECTED_EPOCH && penalty == 0.0)
            .then_some(())
            .ok_or(format!("epoch {epoch}, hop penalty {penalty}"))
    });
}

#[test]
fn drain_lets_a_stream_of_three_hours_continue_on_other_machines() {
    // Five machines hold the old and the new chain together, and four do not.
    for machine_count in [4, 5] {
        let mut world = World::start_serving(13, &WIRED_FLEET[..machine_count], false);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(11_000), Some(world.now));
        (0..machine_count).for_each(|index| world.set_cpu_share(index, Some(1)));
        world.run_seconds(5);
        let target = world.find_target();
        world.set_availability(target, Availability::Draining);
        world.wait_until(90, |world| !world.list_stage_machines().contains(&target) && world.is_stream_running());
        world.assert_throughout(10_700, |world| {
            world.is_stream_running() && world.is_fully_serving() && world.get_epoch() == 2
        });
    }
}

#[test]
fn three_freezes_with_short_returns_between_them_give_no_hop_a_penalty() {
    for seed in 0..9 {
        let mut world = World::start_unprotected_stream(seed, &build_host_fleet(7));
        freeze_stage(&mut world, seed, &[5, 5, 15]).unwrap();
        assert_eq!(sum_hop_penalties(&world), 0.0, "seed {seed}");
    }
}
