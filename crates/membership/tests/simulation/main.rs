//! Gossip in simulated time.

mod overload;
mod world;

use layerpool_membership::Beacon;
use rand::Rng;
use std::sync::Arc;
use std::time::Duration;
use world::{Load, World};

const SECOND: Duration = Duration::from_secs(1);

fn read_number(variable_name: &str, default: usize) -> usize {
    std::env::var(variable_name).map_or(default, |text| text.parse().unwrap())
}

fn form_cluster(seed: u64, node_count: usize) -> World {
    let mut world = World::start_cluster(seed, node_count, 2 * SECOND);
    world.run_until(World::is_converged);
    world.run_for(10 * SECOND);
    world
}

fn measure_bytes_per_node_second(world: &mut World, duration: Duration) -> f64 {
    world.sent_bytes = 0;
    world.run_for(duration);
    world.sent_bytes as f64 / duration.as_secs_f64() / world.machines.len() as f64
}

fn spread_beacon(world: &mut World, beacon: Beacon) -> Duration {
    world.call_swim(0, |swim, _| swim.set_beacon(beacon));
    world.run_until(|world| {
        world.machines.iter().flat_map(|machine| &machine.swim).all(|swim| swim.get_beacon() == beacon)
    })
}

fn spread_budget(world: &mut World, budget_bytes: u64) -> Duration {
    world.call_swim(0, |swim, now| {
        swim.update_local_member(now, |member| Arc::make_mut(&mut member.facts).budget_bytes = budget_bytes)
    });
    let has_budget = |world: &World, observer| {
        world.get_member(observer, 0).is_none_or(|member| member.facts.budget_bytes == budget_bytes)
    };
    world.run_until(|world| (0..world.machines.len()).all(|observer| has_budget(world, observer)))
}

/// Cuts off the machines from `first_index` on for `duration`. Returns the time from the healing to convergence.
fn run_partition(world: &mut World, first_index: usize, duration: Duration) -> Duration {
    world.deaths.clear();
    world.machines[first_index..].iter_mut().for_each(|machine| machine.side = 1);
    world.run_for(duration);
    world.machines.iter_mut().for_each(|machine| machine.side = 0);
    let healing_time = world.run_until(World::is_converged);
    world.run_for(30 * SECOND);
    let false_death = world
        .deaths
        .iter()
        .find(|(observer, subject)| (*observer < first_index) == (*subject < first_index) && *observer < first_index);
    assert_eq!(false_death, None, "a node of the majority was evicted there");
    healing_time
}

#[test]
fn idle_traffic_does_not_grow_with_the_cluster() {
    for node_count in [2, 14, 300] {
        let byte_rate = measure_bytes_per_node_second(&mut form_cluster(1, node_count), 30 * SECOND);
        assert!(byte_rate < 400.0, "{node_count} nodes send {byte_rate} B/s each");
    }
}

#[test]
fn crashes_are_detected_and_restarts_replace_the_old_record() {
    for (seed, node_count) in (0..30).zip([2, 3, 14, 14, 60].into_iter().cycle()) {
        let mut world = form_cluster(seed, node_count);
        let first_target = world.rng.random_range(1..node_count);
        world.machines[first_target..].iter_mut().for_each(|machine| machine.swim = None);
        world.run_until(World::is_converged);
        assert!(world.deaths.iter().all(|(_, subject)| *subject >= first_target), "seed {seed}");
        for _ in 0..5 {
            (first_target..node_count).for_each(|index| world.start_node(index, 0));
            world.run_for(SECOND / 4);
        }
        world.run_until(|world| {
            (0..node_count).all(|subject| {
                (0..node_count)
                    .all(|observer| world.get_member(observer, subject) == world.get_member(subject, subject))
            })
        });
        spread_budget(&mut world, 7);
        spread_beacon(&mut world, Beacon([1, 2, 3, 4]));
    }
}

#[test]
fn loss_and_stalls_cause_no_death() {
    for seed in 0..10 {
        let mut world = form_cluster(seed, 14);
        world.loss_probability = 0.2;
        for _ in 0..600 {
            let (index, stall) = (world.rng.random_range(0..14), SECOND.mul_f64(world.rng.random_range(0.0..3.0)));
            if world.machines[index].stalled_until + SECOND < world.now {
                world.machines[index].stalled_until = world.now + stall;
            }
            world.run_for(SECOND / 2);
        }
        assert_eq!(world.deaths.first(), None, "seed {seed}");
    }
}

#[test]
fn node_that_was_stalled_for_minutes_accuses_nobody() {
    for seed in 0..20 {
        let mut world = form_cluster(seed, 5);
        world.machines[4].stalled_until = world.now + 300 * SECOND;
        world.run_for(301 * SECOND);
        assert!(world.run_until(World::is_converged) < 10 * SECOND);
        assert_eq!(world.deaths, (0..4).map(|observer| (observer, 4)).collect(), "seed {seed}");
    }
}

#[test]
fn partition_heals_without_evicting_the_majority() {
    for seed in 0..24 {
        let (node_count, first_index) = [(3, 2), (14, 7), (14, 13), (100, 90), (300, 270)][seed as usize % 5];
        let mut world = form_cluster(seed, node_count);
        let duration = SECOND.mul_f64(world.rng.random_range(3.0..90.0));
        run_partition(&mut world, first_index, duration);
        assert!(world.is_converged(), "seed {seed}");
    }
}

#[test]
fn partition_of_busy_machines_heals_without_evicting_the_majority() {
    let node_count = read_number("SIMULATED_NODES", 60);
    let first_seed = read_number("SEED", 0);
    for seed in first_seed..first_seed + read_number("SEED_COUNT", 16) {
        println!("seed {seed}");
        let mut world = form_cluster(seed as u64, node_count);
        world.load = Load { max_delay: SECOND / 10, sync_pause: 3 * SECOND, stall_probability: 0.02 };
        let duration = SECOND.mul_f64(world.rng.random_range(5.0..40.0));
        run_partition(&mut world, node_count - node_count / [10, 3][seed % 2], duration);
    }
}

#[test]
#[ignore = "a measurement: set SIMULATED_NODES and SEED; 10,000 nodes take 17 GB and 45 minutes"]
fn measure_large_cluster() {
    let node_count = read_number("SIMULATED_NODES", 1000);
    let mut world = World::start_cluster(read_number("SEED", 1) as u64, node_count, 10 * SECOND);
    let formation_time = world.run_until(World::is_converged);
    println!(
        "{node_count} nodes: complete {formation_time:?} after the last start, {} kB sent per node",
        world.sent_bytes / node_count / 1000
    );
    world.run_for(20 * SECOND);
    println!("idle: {:.0} B/s per node", measure_bytes_per_node_second(&mut world, 20 * SECOND));
    println!("a beacon reaches all in {:?}", spread_beacon(&mut world, Beacon([1; 4])));
    world.run_for(5 * SECOND);
    world.sent_bytes = 0;
    println!(
        "a changed fact reaches all in {:?}, for {} B per node",
        spread_budget(&mut world, 7),
        world.sent_bytes / node_count
    );
    println!(
        "a switch with 5% returns after 30 s: complete in {:?}",
        run_partition(&mut world, node_count - node_count / 20, 30 * SECOND)
    );
    for death_count in [1, node_count / 10] {
        world.deaths.clear();
        world.machines[1..=death_count].iter_mut().for_each(|machine| machine.swim = None);
        println!("{death_count} deaths are known to all in {:?}", world.run_until(World::is_converged));
        assert!(world.deaths.iter().all(|(_, subject)| *subject <= death_count));
    }
}
