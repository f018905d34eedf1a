//! Chains that are added while requests queue, and released later.

use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        seeds::assert_seeds_pass,
        steps::{FAULTS, Fault, build_host_fleet},
    },
};
use layerpool_planner::ForcedStage;
use layerpool_types::{Availability, ChainPhase};
use std::time::Duration;

/// One session fills a chain. It gains too little from more than three stages to replan for them.
pub fn build_long_workload(session_count: u32) -> Workload {
    let workload = build_workload(0);
    Workload { session_count, context_tokens: workload.session_count * workload.context_tokens, ..workload }
}

fn start_one_chain(seed: u64, host_count: usize) -> World {
    let mut world = World::new(seed, &build_host_fleet(host_count), None);
    (4..=host_count).for_each(|index| world.set_availability(index, Availability::Paused));
    world.wait_until(20, World::has_recovered);
    world.select_workload(0, build_long_workload(1));
    world.wait_until(30, |world| world.has_all_slots() && world.count_serving_slots() == 1);
    (4..=host_count).for_each(|index| world.set_availability(index, Availability::Available));
    world.run_seconds(15);
    world
}

/// Starts a stream on one chain, and then makes requests queue until there are `slot_count` chains.
pub fn start_expanded(seed: u64, host_count: usize, slot_count: u32) -> World {
    let mut world = start_one_chain(seed, host_count);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(100), Some(world.now));
    world.request_count = slot_count;
    world.wait_until(40, |world| world.count_serving_slots() == slot_count && world.has_recovered());
    world
}

#[test]
fn added_chains_outlast_pauses_and_a_leader_and_end_after_a_long_idle_time() {
    let mut world = start_expanded(1, 11, 3);
    world.run_seconds(10);
    let chain_ids = world.list_chain_ids();
    for (request_count, seconds) in [(0, 600), (3, 30), (0, 600)] {
        world.request_count = request_count;
        world.assert_throughout(seconds, |world| world.list_chain_ids() == chain_ids);
    }
    let leader = world.get_leader_index();
    world.start_fault(Fault::Freeze, leader);
    world.wait_until(10, |world| world.get_leader_index() != leader);
    world.end_fault(leader);
    world.wait_until(30, World::has_recovered);
    world.assert_throughout(1700, |world| world.count_serving_slots() == 3);
    world.wait_until(300, World::has_all_slots);
    assert_eq!(world.streams.failure_count, 0);
}

#[test]
fn short_bursts_add_no_chain_and_a_long_queue_leaves_spares() {
    let mut world = start_one_chain(1, 9);
    for request_count in [100, 0].repeat(5) {
        world.request_count = request_count;
        world.assert_throughout(9, |world| world.list_chain_ids().len() == 1);
    }
    world.request_count = 100;
    world.wait_until(45, |world| world.count_serving_slots() == 2);
    world.assert_throughout(60, |world| world.list_chain_ids().len() == 2);
    assert!(world.list_views().all(|view| view.explanation.ends_with("with 1 of 1 slots, and 1 more for the demand")));
}

#[test]
fn stream_from_before_an_added_chain_outlasts_the_loss_of_a_stage() {
    for (seed, fault) in (0..6).zip([Fault::Kill, Fault::Freeze].repeat(3)) {
        let mut world = start_expanded(seed, 6, 2);
        world.start_fault(fault, world.list_stage_machines()[seed as usize / 2]);
        world.wait_until(20, |world| world.streams.move_count == 1 && world.is_stream_running());
    }
}

#[test]
fn added_chain_without_a_repair_is_released() {
    let mut world = start_expanded(1, 6, 2);
    let first_id = world.list_chain_ids()[0];
    world.kill_processes([world.list_stage_machines()[5]]);
    world.wait_until(90, |world| world.list_chain_ids() == [first_id]);
    assert!(world.is_stream_running() && world.list_views().all(|view| view.placement_problem.is_none()));
}

#[test]
fn more_sessions_keep_the_added_chains_and_fewer_end_them() {
    let mut world = start_expanded(1, 11, 3);
    let chain_ids = world.list_chain_ids();
    (world.request_count, world.request_time, world.stream_start_time) = (0, Duration::ZERO, None);
    world.select_workload(0, build_long_workload(2));
    world.assert_throughout(40, |world| world.list_chain_ids() == chain_ids);
    world.select_workload(0, build_long_workload(1));
    world.wait_until(40, |world| world.has_all_slots() && world.count_serving_slots() == 1);
}

#[test]
fn machine_that_keeps_failing_returns_sooner_while_requests_queue() {
    let mut world = World::start_serving(8, &[(5, WIRED_LINK), (5, WIRED_LINK), (2, WIRED_LINK)], true);
    world.request_count = 6;
    for (min_seconds, max_seconds) in [(0, 15), (20, 50), (80, 120), (80, 120)] {
        world.kill_processes([2]);
        world.run_seconds(25);
        world.start_process(2);
        let seconds = world.wait_until(max_seconds, World::is_fully_serving).as_secs();
        assert!(seconds >= min_seconds, "the slots returned after {seconds} s, expected at least {min_seconds} s");
    }
}

#[test]
fn stream_on_an_added_chain_outlasts_a_loss_after_the_idle_first_chain_was_replaced() {
    assert_seeds_pass(45, |seed| {
        let mut world = start_expanded(seed, 6, 2);
        let [first_id, added_id] = world.list_chain_ids()[..] else { panic!("{}", world.describe_plans()) };
        let stages = world.list_stage_machines();
        (0..world.machines.len()).for_each(|index| world.install_model_files(index));
        (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
        world.run_seconds(1);
        world.streams.running.retain(|stream| stream.chain_id == added_id);
        (world.streams.idle_chain_ids, world.request_count) = (vec![first_id], 0);
        world.run_seconds(5);
        // The first chain is released, or both get a successor: on all machines, or on those of the first.
        if seed % 3 == 0 {
            world.set_availability(stages[0], Availability::Draining);
        } else {
            world.select_workload(0, build_long_workload(2));
            world.run_seconds(5);
            let build_stage = |index| ForcedStage::new(format!("node-{index}"), 4);
            let forced_placement = (seed % 3 == 2).then(|| stages[..3].iter().rev().map(build_stage).collect());
            world.select_workload(0, Workload { forced_placement, ..build_long_workload(1) });
        }
        world.wait_until(30, |world| !world.list_chain_ids().contains(&first_id));
        world.set_availability(stages[0], Availability::Available);
        world.run_seconds(15);
        assert_eq!(world.has_phase(ChainPhase::Draining), seed % 3 == 2);
        let target = stages[3 + seed as usize / 15 % 3];
        match FAULTS.get(seed as usize % 5) {
            Some(fault) => world.start_fault(*fault, target),
            None => world.set_availability(target, Availability::Paused),
        }
        world.wait_until(30, |world| world.streams.move_count > 0 && world.is_stream_running());
        Ok(())
    });
}
