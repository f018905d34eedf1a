//! Members that run, and answer late.

use crate::{SECOND, form_cluster, world::World};
use rand::Rng;
use std::{collections::BTreeSet, time::Duration};

/// The first `starved_count` machines run for 0.1 s between stalls of up to 12 s.
fn run_starved(world: &mut World, starved_count: usize, duration: Duration) {
    let end_time = world.now + duration;
    while world.now < end_time {
        for machine in &mut world.machines[..starved_count] {
            if machine.stalled_until + SECOND / 10 <= world.now {
                machine.stalled_until = world.now + SECOND.mul_f64(world.rng.random_range(0.0..12.0));
            }
        }
        world.run_for(SECOND / 10);
    }
}

#[test]
fn starved_members_stop_causing_deaths_and_gossip_and_a_crash_is_still_detected() {
    for seed in 0..4 {
        let mut world = form_cluster(seed, 200);
        run_starved(&mut world, 20, 30 * SECOND);
        (world.sent_bytes, world.deaths) = (0, BTreeSet::new());
        run_starved(&mut world, 20, 400 * SECOND);
        assert_eq!(world.deaths.first(), None, "seed {seed}");
        let byte_rate = world.sent_bytes / 400 / 200;
        assert!(byte_rate < 2000, "each node sends {byte_rate} B/s with seed {seed}");
        // The second machine counts as slow.
        for (index, timeout) in [(199, 20 * SECOND), (19, 60 * SECOND)] {
            world.machines[index].swim = None;
            run_starved(&mut world, 20, timeout);
            assert!((20..199).all(|observer| world.deaths.contains(&(observer, index))), "seed {seed}: {index}");
        }
    }
}

#[test]
#[should_panic(expected = "known bug starved-members-cause-gossip-storm")]
fn first_long_stall_of_a_member_causes_no_death() {
    let mut world = form_cluster(0, 40);
    world.machines[0].stalled_until = world.now + 20 * SECOND;
    world.run_for(30 * SECOND);
    assert!(world.deaths.iter().all(|(_, subject)| *subject == 0), "{:?}", world.deaths);
    assert!(world.deaths.is_empty(), "known bug starved-members-cause-gossip-storm");
}

#[test]
fn member_that_receives_late_declares_no_death() {
    for (seed, node_count) in (0..8).zip([14, 100].into_iter().cycle()) {
        let mut world = form_cluster(seed, node_count);
        // The queue grows, so messages never stop arriving.
        for _ in 0..600 {
            world.machines[0].receive_delay += SECOND / 20;
            world.run_for(SECOND / 10);
        }
        let subjects = BTreeSet::from_iter(world.deaths.iter().map(|(_, subject)| *subject).filter(|index| *index > 0));
        assert_eq!(subjects, BTreeSet::new(), "seed {seed}");
    }
}
