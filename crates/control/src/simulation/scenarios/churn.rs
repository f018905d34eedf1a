//! Clusters of several chains, of which one or another is always being repaired.

use super::demand::{build_long_workload, start_expanded};
use crate::simulation::{World, machine::get_machine_index, steps::build_host_fleet};
use layerpool_types::{Availability, ChainPhase};
use rand::seq::IteratorRandom;
use std::{collections::BTreeSet, time::Duration};

/// Four chains of three machines with running streams, and `spare_count` spares.
fn start_replicas(seed: u64, spare_count: usize) -> World {
    let mut world = start_expanded(seed, 12 + spare_count, 4);
    world.select_workload(0, build_long_workload(4));
    world.request_time = Duration::from_secs(1);
    world.run_seconds(15);
    world.stream_start_time = Some(world.now);
    world.run_seconds(1);
    world
}

/// Kills a stage of the newest active chain without the machine `kept_index`, and restarts it after ten seconds.
fn fail_other_chain(world: &mut World, kept_index: usize) {
    let chains =
        world.checker.newest.get_default_placement().list_chains().filter(|(_, _, status)| status.is_serving());
    let indexes =
        chains.map(|(_, chain, _)| Vec::from_iter(chain.stages.iter().map(|stage| get_machine_index(stage.node))));
    let (stages, voters) =
        (indexes.filter(|indexes| !indexes.contains(&kept_index)).flatten(), world.list_voter_machines());
    let target = stages.filter(|index| !voters.contains(index)).last().unwrap();
    world.kill_processes([target]);
    world.run_seconds(10);
    world.start_process(target);
}

#[test]
fn slow_machine_is_replaced_while_other_chains_keep_failing() {
    let mut world = start_replicas(1, 24);
    let slow_index = world.find_target();
    world.set_cpu_share(slow_index, Some(10));
    let start_time = world.now;
    while world.list_stage_machines().contains(&slow_index) {
        assert!(world.now < start_time + Duration::from_secs(400), "{}", world.describe_plans());
        world.stream_start_time = Some(world.now);
        world.run_seconds(1);
        fail_other_chain(&mut world, slow_index);
    }
    assert_eq!(world.streams.failure_count, 0);
}

#[test]
fn long_load_of_a_drain_outlasts_the_repairs_of_other_chains() {
    let mut world = start_replicas(1, 6);
    let draining_index = world.find_target();
    world.load_time = Duration::from_secs(100);
    world.set_availability(draining_index, Availability::Draining);
    world.wait_until(20, |world| world.has_phase(ChainPhase::Pending));
    world.run_seconds(2);
    let (id, status) = world
        .checker
        .newest
        .get_default_placement()
        .statuses
        .iter_rows()
        .find(|(_, status)| status.is_pending())
        .unwrap();
    let epoch = status.epoch;
    world.load_time = Duration::from_secs(1);
    for _ in 0..3 {
        fail_other_chain(&mut world, draining_index);
        let status = world.checker.newest.get_default_placement().statuses.get_row(&id);
        assert_eq!(status.map(|status| status.epoch), Some(epoch), "{}", world.describe_plans());
        assert!(world.count_serving_slots() >= 3, "{}", world.describe_plans());
    }
    assert_eq!(world.streams.failure_count, 0);
}

#[test]
fn spares_that_die_with_the_leader_do_not_delay_a_repair() {
    let [delay, delay_with_spares] = [0, 12].map(|dead_spare_count| {
        let mut world = start_replicas(1, 20);
        let (stages, voters) = (world.list_stage_machines(), world.list_voter_machines());
        let spares = (1..world.machines.len()).filter(|index| !stages.contains(index) && !voters.contains(index));
        let (targets, epoch) = ([world.get_leader_index(), world.find_target()], world.get_epoch());
        world.kill_processes(spares.take(dead_spare_count).chain(targets));
        world.wait_until(30, |world| world.get_epoch() > epoch && world.has_phase(ChainPhase::Pending))
    });
    assert!(delay_with_spares < delay + Duration::from_secs(1), "{delay_with_spares:?} against {delay:?}");
}

/// `SIMULATED_NODES` changes the number of machines.
#[test]
fn all_slots_serve_soon_after_a_tenth_of_the_machines_die_with_the_leader() {
    let host_count: usize = std::env::var("SIMULATED_NODES").map_or(120, |text| text.parse().unwrap());
    for has_streams in [false, true] {
        let (mut world, slot_count) =
            (World::new(1, &build_host_fleet(host_count), None), host_count as u32 * 27 / 100);
        world.wait_until(60, World::has_recovered);
        world.select_workload(0, build_long_workload(slot_count));
        world.wait_until(60, |world| world.count_serving_slots() == slot_count && world.has_recovered());
        world.run_seconds(15);
        world.stream_start_time = has_streams.then_some(world.now);
        world.run_seconds(2);
        let voters = world.list_voter_machines();
        let mut targets = (1..=host_count)
            .filter(|index| !voters.contains(index))
            .choose_multiple(&mut world.random, host_count / 10);
        targets.push(world.get_leader_index());
        world.kill_processes(targets.clone());
        let delay = world.wait_until(15, |world| {
            let stages = world.list_phase_machines(ChainPhase::Active);
            world.count_serving_slots() == slot_count && stages.iter().all(|index| !targets.contains(index))
        });
        println!("all slots after {delay:?}; with streams: {has_streams}");
        assert_eq!(world.streams.failure_count, 0);
        world.wait_until(60, |world| {
            let placement = world.checker.newest.get_default_placement();
            let protected_sets =
                placement.iter_standby_sets().filter(|set| set.is_current() && !set.list_standbys().is_empty());
            BTreeSet::from_iter(protected_sets.map(|set| set.chain_id)).len() == world.list_chain_ids().len()
        });
    }
}
