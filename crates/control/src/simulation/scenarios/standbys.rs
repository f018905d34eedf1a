//! Streams that continue on other chains of their plan. The checker refuses a chain that the plan did not list.

use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        machine::{SESSION_COUNT, WIRELESS_LINK, get_machine_index},
        seeds::assert_seeds_pass,
        steps::{FAULTS, Fault, WIRED_FLEET, build_host_fleet, build_shorter_workload},
    },
};
use layerpool_planner::ForcedStage;
use layerpool_types::{Availability, ChainPhase, LinkEstimate};
use std::time::Duration;

/// Any two hold the model with fewer slots.
const TIGHT_FLEET: [(u32, LinkEstimate); 3] = [(5, WIRED_LINK); 3];
pub(super) const LOAD_SECONDS: u64 = 3;
const MAX_GAP_SECONDS: u64 = 8 + LOAD_SECONDS;

pub(super) fn start_stream(seed: u64, fleet: &[(u32, LinkEstimate)]) -> World {
    let mut world = World::start_serving(seed, fleet, true);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(10_000), Some(world.now));
    world.load_time = Duration::from_secs(LOAD_SECONDS);
    world.run_seconds(1);
    world
}

/// Returns a stream on four wired machines, one of those, and the only spare on which its plan covers that one's loss.
/// The spares are machines 4 and 5.
pub(super) fn start_stream_with_two_spares() -> (World, usize, usize) {
    let world = start_stream(1, &[vec![(3, WIRED_LINK); 4], vec![(4, WIRELESS_LINK); 2]].concat());
    let standby = world
        .checker
        .newest
        .get_default_placement()
        .iter_open_standby_sets()
        .flat_map(|set| set.list_standbys())
        .map(|chain| Vec::from_iter(chain.stages.iter().map(|stage| get_machine_index(stage.node))));
    let machines = standby.filter(|machines| machines.contains(&0)).min().unwrap();
    let target = (1..4).find(|index| !machines.contains(index)).unwrap();
    let spare = (4..6).find(|index| machines.contains(index)).unwrap();
    (world, target, spare)
}

/// Requires that the stream runs on another chain in time, while no transfer is possible.
#[track_caller]
pub(super) fn assert_takeover(world: &mut World) {
    let move_count = world.streams.move_count;
    world.ticks_per_shard = u32::MAX;
    world.wait_until(MAX_GAP_SECONDS, |world| world.streams.move_count > move_count && world.is_stream_running());
    world.ticks_per_shard = 1;
}

#[test]
fn stream_continues_within_eight_seconds_and_a_reload_of_the_loss_of_any_stage() {
    assert_seeds_pass(48, |seed| {
        let mut world = start_stream(seed, [&WIRED_FLEET[..], &TIGHT_FLEET][seed as usize / 12 % 2]);
        let target = world.list_stage_machines()[seed as usize % 3];
        world.start_fault(FAULTS[seed as usize % 4], target);
        assert_takeover(&mut world);
        world.end_fault(target);
        world.run_seconds(60);
        assert!(world.is_stream_running(), "seed {seed}");
        world.stream_start_time = None;
        world.wait_until(60, World::has_all_slots);
        Ok(())
    });
}

#[test]
fn stream_waits_only_for_the_transfer_if_its_standby_lacks_shards() {
    for fault in FAULTS {
        let mut world = World::start_serving(1, &WIRED_FLEET, false);
        world.stream_start_time = Some(world.now);
        world.run_seconds(1);
        let transfer_count = world.transfer_count;
        world.start_fault(fault, world.find_target());
        world.wait_until(8, |world| world.streams.move_count == 1 && world.is_stream_running());
        assert!(world.transfer_count > transfer_count);
    }
}

#[test]
fn stream_continues_after_a_pause() {
    for index in 0..3 {
        let mut world = start_stream(1, &TIGHT_FLEET);
        world.set_availability(index, Availability::Paused);
        assert_takeover(&mut world);
    }
}

#[test]
fn stream_continues_when_all_laptops_leave() {
    let mut world = start_stream(
        1,
        &[vec![(2, WIRED_LINK), (4, WIRED_LINK), (4, WIRED_LINK)], vec![(1, WIRELESS_LINK); 3]].concat(),
    );
    assert!(world.list_stage_machines().into_iter().filter(|index| *index >= 3).count() > 1);
    (3..6).for_each(|index| world.start_fault(Fault::Freeze, index));
    assert_takeover(&mut world);
}

#[test]
fn stream_outlasts_any_number_of_losses_if_each_machine_returns() {
    assert_seeds_pass(12, |seed| {
        let mut world = start_stream(seed, &WIRED_FLEET);
        for round in 0..5 {
            let target = world.list_phase_machines(ChainPhase::Active)[(seed as usize + round) % 3];
            world.start_fault(FAULTS[(seed as usize + round) % 4], target);
            world.run_seconds(30);
            world.end_fault(target);
            world.run_seconds(30);
            assert!(world.is_stream_running(), "seed {seed}, round {round}");
        }
        assert!(world.streams.move_count >= 3, "seed {seed}");
        Ok(())
    });
}

#[test]
fn stream_fails_once_its_plan_has_no_chain_left_and_the_wait_has_ended() {
    let mut world = start_stream(1, &WIRED_FLEET);
    for target in world.list_stage_machines().into_iter().take(2) {
        world.run_seconds(20);
        assert!(world.is_stream_running());
        world.kill_processes([target]);
    }
    let seconds = world.wait_until(60, |world| world.streams.failure_count == 1).as_secs();
    assert!((35..38).contains(&seconds), "it failed after {seconds} s");
    world.wait_until(LOAD_SECONDS + 2, World::is_fully_serving);
}

#[test]
fn spare_that_arrives_later_protects_later_streams_without_moving_layers() {
    let mut world = World::start_unprotected_stream(1, &WIRED_FLEET[..4]);
    world.assert_throughout(100, |world| world.get_epoch() == 2 && !world.has_new_chain());
    world.stream_start_time = Some(world.now);
    world.run_seconds(1);
    world.kill_processes([world.find_target()]);
    assert_takeover(&mut world);
}

#[test]
fn spare_that_stays_absent_gets_a_substitute() {
    let mut world = World::start_unprotected_stream(1, &WIRED_FLEET);
    let (id, stages) = (world.list_chain_ids()[0], world.list_stage_machines());
    let standby = world.get_process(0).view.list_standbys(id).next().unwrap();
    let spare = standby.stages.iter().map(|stage| get_machine_index(stage.node)).find(|index| !stages.contains(index));
    world.kill_processes(spare);
    world.assert_throughout(25, |world| world.get_epoch() == 2);
    world.wait_until(30, |world| world.get_epoch() == 3);
    assert!(!world.has_new_chain());
}

#[test]
fn planned_change_blocks_requests_only_for_a_reload_while_long_streams_keep_starting() {
    let mut world = start_stream(1, &WIRED_FLEET[..3]);
    world.start_slow_change(Workload { session_count: SESSION_COUNT - 1, ..build_workload(0) });
    world.assert_throughout(2400, |world| world.is_fully_serving() && world.is_stream_running());
    world.stream_start_time = Some(world.now);
    world.wait_until(LOAD_SECONDS + 2, |world| world.has_all_slots() && world.is_stream_running());
    assert_eq!(world.streams.move_count, 1);
}

#[test]
fn stream_of_a_draining_chain_outlasts_the_loss_of_a_stage() {
    assert_seeds_pass(24, |seed| {
        let mut world = start_stream(seed, &[(8, WIRED_LINK); 4]);
        let stages = world.list_stage_machines();
        let drained = stages[seed as usize / 8 % stages.len()];
        world.set_availability(drained, Availability::Draining);
        world.wait_until(30, |world| world.has_phase(ChainPhase::Draining));
        world.run_seconds(5);
        let target = stages[(seed as usize / 8 + seed as usize / 4 % 2) % stages.len()];
        world.start_fault(FAULTS[seed as usize % 4], target);
        assert_takeover(&mut world);
        world.end_fault(target);
        world.run_seconds(60);
        assert!(world.is_stream_running(), "seed {seed}: {}", world.describe_plans());
        Ok(())
    });
}

#[test]
fn idle_successor_is_not_awaited_while_the_stream_of_a_draining_chain_needs_a_standby() {
    let mut world = World::start_serving(1, &[(8, WIRED_LINK); 4], false);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(10_000), Some(world.now));
    world.run_seconds(1);
    world.set_availability(1, Availability::Draining);
    world.wait_until(30, |world| world.has_phase(ChainPhase::Draining));
    world.kill_processes([2]);
    world.wait_until(8, |world| world.streams.move_count == 1 && world.is_stream_running());
}

#[test]
fn stream_that_delays_a_change_of_context_outlasts_the_loss_of_a_stage() {
    assert_seeds_pass(12, |seed| {
        let mut world = start_stream(seed, &[(5, WIRED_LINK), (5, WIRED_LINK), (1, WIRED_LINK), (1, WIRED_LINK)]);
        world.select_workload(0, build_shorter_workload(1));
        world.wait_until(30, |world| world.has_phase(ChainPhase::Draining) && world.has_phase(ChainPhase::Pending));
        let target = 2 + seed as usize / 4 % 2;
        world.start_fault(FAULTS[seed as usize % 4], target);
        assert_takeover(&mut world);
        world.end_fault(target);
        world.assert_throughout(60, |world| world.streams.failure_count == 0);
        Ok(())
    });
}

#[test]
fn plan_stays_retrievable_for_its_stream_beyond_the_history() {
    let mut world = start_stream(1, &WIRED_FLEET);
    world.load_time = Duration::ZERO;
    let replace_stages = |world: &mut World, count| {
        for _ in 0..count {
            let target = world.find_target();
            world.set_availability(target, Availability::Paused);
            world.wait_until(10, |world| !world.list_stage_machines().contains(&target) && world.is_fully_serving());
            world.set_availability(target, Availability::Available);
            world.run_seconds(2);
        }
    };
    let is_retrievable = |world: &mut World| {
        let view = &world.get_process(0).view;
        view.plans[0].epoch == 1 && view.deployments[0].list_plan_chains(&view.plans[0]).is_some()
    };
    replace_stages(&mut world, 70);
    assert!(world.is_stream_running() && is_retrievable(&mut world));
    world.stream_start_time = None;
    world.run_seconds(1);
    replace_stages(&mut world, 3);
    assert!(
        !is_retrievable(&mut world) && world.checker.newest.get_default_placement().standby_sets.iter_rows().len() < 40
    );
}

#[test]
fn repair_does_not_wait_for_that_of_another_chain() {
    let mut world = World::start_serving(17, &[(12, WIRED_LINK); 30], true);
    world.set_model(0, 1);
    world.wait_until(20, |world| world.count_serving_slots() == build_workload(1).session_count);
    world.run_seconds(20);
    let chains = Vec::from_iter(
        world.checker.newest.get_default_placement().chains.iter_rows().map(|(id, chain)| (id, chain.clone())),
    );
    let voters = world.list_voter_machines();
    let mut targets = chains.iter().filter_map(|(id, chain)| {
        let mut indexes = chain.stages.iter().map(|stage| get_machine_index(stage.node));
        Some((*id, indexes.find(|index| !voters.contains(index))?))
    });
    let ((id, target), (_, flapping)) = targets.next().zip(targets.next()).unwrap();
    // The other chain changes its condition during each run of the planner.
    world.planning_time = Duration::from_millis(700);
    world.set_availability(target, Availability::Paused);
    for availability in [Availability::Paused, Availability::Available].repeat(6) {
        world.set_availability(flapping, availability);
        world.run_for(Duration::from_millis(500)).unwrap();
    }
    assert!(!world.list_chain_ids().contains(&id));
}

#[test]
fn stream_continues_on_its_standby_after_a_change_of_sessions() {
    for (session_count, host_count) in [(2, 4), (2, 6), (2 * SESSION_COUNT, 6)] {
        for (fault, stage_index) in FAULTS.into_iter().zip([0, 1, 2, 1]) {
            let mut world = start_stream(1, &build_host_fleet(host_count));
            let machines = world.list_stage_machines();
            world.select_workload(0, Workload { session_count, ..build_workload(0) });
            world.run_seconds(40);
            assert_eq!(world.streams.move_count, 0);
            world.start_fault(fault, machines[stage_index]);
            assert_takeover(&mut world);
            world.end_fault(machines[stage_index]);
            world.assert_throughout(60, |world| world.streams.failure_count == 0);
            world.stream_start_time = None;
            world.request_time = Duration::ZERO;
            world.wait_until(300, |world| world.count_serving_slots() == session_count);
        }
    }
}

#[test]
fn chain_with_a_stream_is_not_replaced_by_an_equal_one() {
    let forced_stages = ["node-1", "node-2"].map(|node| ForcedStage::new(node.into(), 6));
    let mut world = World::start_serving(1, &[(0, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK)], true);
    world.select_workload(0, Workload { forced_placement: Some(forced_stages.into()), ..build_workload(0) });
    world.run_seconds(30);
    world.stream_start_time = Some(world.now);
    world.run_seconds(2);
    let chain_ids = world.list_chain_ids();
    world.blocked_pairs.extend([(1, 2), (2, 1)]);
    world.assert_throughout(30, |world| world.list_chain_ids() == chain_ids);
    world.blocked_pairs.clear();
    world.wait_until(10, World::is_stream_running);
}

#[test]
fn stream_outlasts_the_replacement_of_a_chain_whose_hop_keeps_breaking() {
    assert_seeds_pass(12, |seed| {
        // Four hosts can only change their order. A fifth holds a standby, or has joined after the stream's plan.
        let mut world = match seed % 3 {
            0 => World::start_serving(seed, &[(3, WIRED_LINK); 4], true),
            1 => World::start_serving(seed, &[(3, WIRED_LINK); 5], true),
            _ => World::start_unprotected_stream(seed, &[(3, WIRED_LINK); 5]),
        };
        world.request_time = Duration::from_secs(200);
        world.stream_start_time.get_or_insert(world.now);
        world.run_seconds(2);
        let (stages, chain_ids) = (world.list_stage_machines(), world.list_chain_ids());
        world.unstable_hop = Some((stages[1], stages[2]));
        world.wait_until(30, |world| world.list_chain_ids() != chain_ids);
        world.assert_throughout(90, |world| world.streams.failure_count == 0);
        (world.stream_start_time, world.request_time) = (None, Duration::ZERO);
        world.wait_until(150, |world| world.has_all_slots() && !world.list_chain_ids().contains(&chain_ids[0]));
        Ok(())
    });
}

#[test]
fn standby_awaits_the_stream_of_the_machine_that_is_cut_off() {
    for (fault, seconds) in [(Fault::Partition, 20), (Fault::Freeze, 45)] {
        // The spare arrives after the stream's plan, whose standbys therefore have fewer slots.
        let mut world =
            World::start_unprotected_stream(1, &[&[(0, WIRED_LINK)], &TIGHT_FLEET[..], &[(5, WIRED_LINK)]].concat());
        let target = world.list_stage_machines()[1];
        world.streams.router = Some(world.machines[target].id);
        world.run_seconds(1);
        world.start_fault(fault, target);
        world.run_seconds(seconds);
        assert!(world.count_serving_slots() > 0);
        world.end_fault(target);
        world.wait_until(10, |world| world.streams.move_count > 0 && world.is_stream_running());
        world.stream_start_time = None;
        world.wait_until(60, World::has_all_slots);
    }
}

#[test]
fn standby_takes_over_within_a_second_of_the_kill_of_the_only_stage() {
    assert_seeds_pass(6, |seed| {
        let mut world = World::start_unprotected_stream(seed, &[(0, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK)]);
        world.stream_start_time = Some(world.now);
        world.run_seconds(1);
        let [target] = world.list_stage_machines()[..] else { return Err(world.describe_plans()) };
        world.run_for(Duration::from_millis(500 * (seed % 6)))?;
        world.kill_processes([target]);
        world.wait_until(1, World::has_new_chain);
        assert_takeover(&mut world);
        Ok(())
    });
}

#[test]
fn owner_gets_the_memory_of_a_long_stream_whose_successor_is_on_another_machine() {
    for (is_drain, is_successor_listed) in [(false, false), (true, false), (true, true)] {
        let fleet = [(0, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK)];
        let mut world = World::new(1, &fleet, None);
        (2..4).for_each(|index| world.set_availability(index, Availability::Paused));
        (1..4).for_each(|index| world.install_model_files(index));
        world.wait_until(10, World::has_recovered);
        // The standby's machine is slow, so that the planner prefers one that joins later.
        world.set_cpu_share(2, Some(10));
        world.set_availability(2, Availability::Available);
        world.run_seconds(15);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(10_000), Some(world.now));
        world.run_seconds(1);
        if !is_successor_listed {
            world.set_availability(3, Availability::Available);
        }
        match is_drain {
            true => world.set_availability(1, Availability::Draining),
            false => world.machines[1].budget_bytes = 1,
        }
        world.publish_facts(1);
        world.wait_until(75, |world| !world.list_stage_machines().contains(&1) && world.is_stream_running());
        world.assert_throughout(120, |world| world.is_stream_running() && world.is_fully_serving());
        assert_eq!(world.streams.move_count, 1, "{}", world.describe_plans());
    }
}

#[test]
fn restarted_stage_keeps_its_chain_although_it_listens_before_it_reports() {
    for stage_index in 0..3 {
        let mut world = start_stream(1, &TIGHT_FLEET);
        let (ids, target) = (world.list_chain_ids(), world.list_stage_machines()[stage_index]);
        world.kill_processes([target]);
        world.run_seconds(4);
        // The other stages' connections are no longer refused, and the leader still hears nothing.
        world.start_fault(Fault::Partition, target);
        world.start_process(target);
        world.run_seconds(1);
        world.end_fault(target);
        world.assert_throughout(30, |world| world.list_chain_ids() == ids);
        assert!(world.is_stream_running());
    }
}
