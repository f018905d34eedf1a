//! Stages that compute far below their planned speed while a stream runs.

use super::standbys::{LOAD_SECONDS, start_stream};
use crate::simulation::{
    WIRED_LINK, World,
    machine::{WIRELESS_LINK, compute_budget_bytes, get_machine_index},
    seeds::assert_seeds_pass,
    steps::{Fault, WIRED_FLEET},
};
use layerpool_types::ShardKey;

impl World {
    /// The slow machines that every running node's status names.
    fn names_slow_machines(&self, indexes: &[usize]) -> bool {
        self.list_views().all(|view| view.slowdowns.keys().copied().map(get_machine_index).eq(indexes.iter().copied()))
    }

    fn has_replaced_machine(&self, index: usize) -> bool {
        !self.list_stage_machines().contains(&index) && self.is_stream_running() && self.is_fully_serving()
    }
}

#[test]
fn slow_stage_is_named_within_twenty_seconds_and_its_stream_moves_within_a_minute() {
    assert_seeds_pass(12, |seed| {
        // Three stages whose memory holds one chain or two, and a single stage.
        let fleets = [&WIRED_FLEET[..], &[(5, WIRED_LINK); 4], &[(12, WIRED_LINK), (12, WIRELESS_LINK)]];
        let mut world = start_stream(seed, fleets[seed as usize % 3]);
        let stages = world.list_stage_machines();
        let target = stages[seed as usize / 3 % stages.len()];
        world.run_seconds(5);
        world.machines[target].speed_percent = 20;
        let seconds = world.wait_until(20, |world| world.names_slow_machines(&[target])).as_secs();
        world.wait_until(60 + LOAD_SECONDS - seconds, |world| world.has_replaced_machine(target));
        assert_eq!(world.streams.move_count, 1, "seed {seed}");
        Ok(())
    });
}

#[test]
fn stream_moves_to_its_standby_although_a_chain_that_needs_its_memory_is_faster() {
    // The standby needs the busy wireless machine, and the first one holds the model alone once its budget is raised.
    let mut world = start_stream(1, &[(6, WIRED_LINK), (6, WIRED_LINK), (6, WIRELESS_LINK)]);
    world.set_cpu_share(2, Some(15));
    world.machines[1].speed_percent = 2;
    world.wait_until(20, |world| world.names_slow_machines(&[1]));
    world.run_seconds(25);
    world.machines[0].budget_bytes = compute_budget_bytes(12);
    world.publish_facts(0);
    world.wait_until(20, |world| world.has_replaced_machine(1));
}

#[test]
fn named_stage_whose_speed_varies_around_the_threshold_is_replaced_within_a_minute() {
    let mut world = start_stream(1, &WIRED_FLEET);
    let target = world.find_target();
    for (speed_percent, seconds) in [(30, 10), (50, 10)].repeat(3) {
        world.machines[target].speed_percent = speed_percent;
        world.run_seconds(seconds);
    }
    assert!(world.has_replaced_machine(target), "{}", world.describe_plans());
}

#[test]
fn varying_slowdown_is_found_among_stages_that_exceed_their_planned_speed() {
    let mut world = start_stream(1, &WIRED_FLEET);
    let target = world.find_target();
    world.machines.iter_mut().for_each(|machine| machine.speed_percent = 300);
    world.run_seconds(30);
    for speed_percent in [45, 70, 45, 150].repeat(4) {
        world.machines[target].speed_percent = speed_percent;
        world.run_seconds(3);
    }
    world.wait_until(5 + LOAD_SECONDS, |world| world.has_replaced_machine(target));
}

#[test]
fn slow_stage_that_rarely_gets_work_is_replaced() {
    let mut world = start_stream(1, &WIRED_FLEET);
    let target = world.find_target();
    for (speed_percent, seconds) in [(0, 30), (20, 3)].repeat(16) {
        (world.machines[target].speed_percent, world.stream_start_time) = (speed_percent, Some(world.now));
        world.run_seconds(seconds);
    }
    world.wait_until(5 + LOAD_SECONDS, |world| world.has_replaced_machine(target));
}

#[test]
fn stage_with_its_planned_speed_is_not_slow_beside_underestimated_ones() {
    let mut world = start_stream(1, &WIRED_FLEET);
    world.machines[1..].iter_mut().for_each(|machine| machine.speed_percent = 500);
    world.assert_throughout(100, |world| world.names_slow_machines(&[]));
}

#[test]
fn bursts_of_thirty_seconds_move_no_layers() {
    let mut world = start_stream(1, &WIRED_FLEET);
    let target = world.find_target();
    for speed_percent in [5, 100].repeat(8) {
        world.machines[target].speed_percent = speed_percent;
        world.assert_throughout(if speed_percent == 100 { 15 } else { 30 }, |world| world.get_epoch() == 1);
        assert_eq!(world.names_slow_machines(&[target]), speed_percent < 100);
    }
}

#[test]
fn equally_slow_stages_are_not_replaced() {
    let mut world = start_stream(1, &WIRED_FLEET);
    world.run_seconds(10);
    for (index, speed_percent) in world.list_stage_machines().into_iter().zip([15, 20, 30].repeat(2)) {
        world.machines[index].speed_percent = speed_percent;
    }
    world.assert_throughout(300, |world| world.get_epoch() == 1 && world.names_slow_machines(&[]));
}

#[test]
fn new_leader_continues_the_observation() {
    let mut world = start_stream(1, &WIRED_FLEET);
    let leader = world.get_leader_index();
    let target = world.list_stage_machines().into_iter().find(|index| *index != leader).unwrap();
    world.machines[target].speed_percent = 20;
    world.run_seconds(14);
    world.start_fault(Fault::Freeze, leader);
    world.run_seconds(4);
    world.end_fault(leader);
    assert_ne!(world.get_leader_index(), leader);
    world.wait_until(42 + LOAD_SECONDS, |world| world.has_replaced_machine(target));
}

#[test]
fn needed_machine_gets_fewer_layers_until_its_slowdown_expires_or_it_is_resumed() {
    let count_layers =
        |world: &World| world.list_stage_shards(1).iter().filter(|key| matches!(key, ShardKey::Layer(_))).count();
    let mut world = start_stream(1, &[(10, WIRED_LINK); 2]);
    world.request_time = Default::default();
    for lifetime_minutes in [Some(15), Some(30), None] {
        world.machines[1].speed_percent = 20;
        world.stream_start_time = Some(world.now);
        world.run_seconds(55);
        world.stream_start_time = None;
        world.wait_until(5 + LOAD_SECONDS, |world| count_layers(world) == 2 && world.is_fully_serving());
        (world.machines[1].speed_percent, world.stream_start_time) = (100, Some(world.now));
        world.assert_throughout(60 * lifetime_minutes.unwrap_or(1) - 10, |world| world.names_slow_machines(&[1]));
        world.machines[1].resume_count += u64::from(lifetime_minutes.is_none());
        world.publish_facts(1);
        world.stream_start_time = None;
        world.wait_until(240, |world| {
            count_layers(world) > 4 && world.list_chain_ids().len() == 1 && world.is_fully_serving()
        });
    }
}
