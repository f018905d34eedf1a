//! Repairs that also replace an intact chain, or that overlap a planned change.

use crate::chain_status::ChainState;
use crate::simulation::{WIRED_LINK, World, build_workload, machine::get_machine_index, steps::build_other_workload};
use layerpool_types::{Availability, ChainId, ChainPhase};
use std::time::Duration;

/// Returns a cluster with two chains that run long streams, and the id and the first machine of each.
fn start_two_chains() -> (World, [(ChainId, usize); 2]) {
    let mut world =
        World::start_serving(1, &[0, 3, 3, 3, 3, 3, 3, 3, 3].map(|layer_count| (layer_count, WIRED_LINK)), false);
    world.set_model(0, 1);
    world.wait_until(60, |world| {
        world.has_recovered() && world.count_serving_slots() == build_workload(1).session_count
    });
    (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
    world.run_seconds(12);
    let chains = world.checker.newest.get_default_placement().chains.iter_rows();
    let chains = Vec::from_iter(chains.map(|(id, chain)| (id, get_machine_index(chain.stages[0].node))));
    (world, chains.try_into().expect("the plan has two chains"))
}

/// Stops the machine `index` for 2 s, and requires that the streams of its chain `id` wait for it.
#[track_caller]
fn assert_chain_survives_restart(world: &mut World, (id, index): (ChainId, usize)) {
    world.kill_processes([index]);
    world.assert_throughout(2, |world| !world.is_chain_lost(id));
    world.start_process(index);
    world.assert_throughout(20, |world| !world.is_chain_lost(id));
    assert!(world.is_chain_linked(id));
}

#[test]
fn streams_outlast_a_restart_while_the_repair_of_another_chain_fetches() {
    let (mut world, [intact, (_, paused_index)]) = start_two_chains();
    world.ticks_per_shard = u32::MAX;
    world.set_availability(paused_index, Availability::Paused);
    world.run_seconds(20);
    assert!(world.has_phase(ChainPhase::Pending) && world.count_serving_slots() > 0);
    assert_chain_survives_restart(&mut world, intact);
    (world.ticks_per_shard, world.stream_start_time) = (1, None);
    world.wait_until(700, World::has_all_slots);
}

#[test]
fn reactivated_chain_neither_cancels_the_repair_of_another_nor_loses_its_streams() {
    let (mut world, [intact, (_, paused_index)]) = start_two_chains();
    world.set_availability(paused_index, Availability::Paused);
    world.wait_until(10, |world| {
        world
            .checker
            .newest
            .get_default_placement()
            .statuses
            .iter_rows()
            .any(|(_, status)| matches!(status.state, ChainState::Outgoing { .. }))
    });
    let repair_epoch = world.get_epoch();
    world.run_seconds(90);
    assert!(world.count_serving_slots() > 0);
    assert_eq!(world.get_epoch(), repair_epoch);
    assert_chain_survives_restart(&mut world, intact);
    world.stream_start_time = None;
    world.wait_until(700, World::has_all_slots);
}

#[test]
fn repair_of_a_pending_repair_also_precedes_a_change_of_model() {
    let mut world = World::start_with_copies(1, 6);
    let target = world.find_target();
    world.start_slow_change(build_other_workload());
    world.load_time = Duration::from_secs(20);
    world.set_availability(target, Availability::Paused);
    world.wait_until(10, |world| {
        world.checker.newest.get_default_placement().statuses.iter_rows().any(|(_, status)| status.is_pending_repair())
    });
    world.run_seconds(1);
    world.set_availability(world.list_phase_machines(ChainPhase::Pending)[0], Availability::Paused);
    world.run_seconds(2);
    world.wait_until(88, World::is_fully_serving);
    world.ticks_per_shard = 1;
    world.wait_until(90, World::has_all_slots);
}
