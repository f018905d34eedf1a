//! Chains in which the planner has formed groups.

use crate::simulation::{
    World, build_workload,
    machine::{FIRST_FASTER_GROUP_SEED, FIRST_GROUP_SEED, WIRED_LINK, get_machine_index},
    seeds::{assert_group_seeds_pass, assert_seeds_pass},
    steps::FAULTS,
};
use layerpool_types::{Availability, Chain, ChainPhase, Stage, list_groups};
use std::time::Duration;

impl World {
    fn get_active_chain(&self) -> Chain {
        let chains = self.checker.newest.get_default_placement().list_chains();
        Chain::clone(chains.filter(|(_, _, status)| status.get_phase() == ChainPhase::Active).last().unwrap().1)
    }

    /// The machines of the largest group.
    fn list_group_machines(&self) -> Vec<usize> {
        let chain = self.get_active_chain();
        let members = list_groups(&chain.stages).max_by_key(|members| members.len()).unwrap();
        members.iter().map(|member| get_machine_index(member.node)).collect()
    }
}

/// Machine 0 has the model files and no memory. The next four form a group, and `spare_count` more become available then.
fn start_group(seed: u64, spare_count: usize, has_backups: bool) -> World {
    let mut world = World::new(seed, &[vec![(0, WIRED_LINK)], vec![(5, WIRED_LINK); 4 + spare_count]].concat(), None);
    world.has_backups = has_backups;
    (5..5 + spare_count).for_each(|index| world.set_availability(index, Availability::Paused));
    world.wait_until(20, World::has_recovered);
    assert_eq!(world.list_group_machines().len(), 4, "{}", world.describe_plans());
    (5..5 + spare_count).for_each(|index| world.set_availability(index, Availability::Available));
    world.run_seconds(25);
    world
}

fn start_stream(world: &mut World) {
    world.stream_start_time = Some(world.now);
    world.run_seconds(2);
}

#[test]
fn spare_takes_the_share_of_any_lost_member_without_a_transfer() {
    assert_group_seeds_pass(16, |seed| {
        let mut world = start_group(seed, 1, true);
        start_stream(&mut world);
        let (former, target) = (world.get_active_chain(), world.list_group_machines()[seed as usize / 4 % 4]);
        let substitute = |stage: &Stage| match get_machine_index(stage.node) == target {
            true => Stage { node: world.machines[5].id, ..stage.clone() },
            false => stage.clone(),
        };
        let expected = Vec::from_iter(former.stages.iter().map(substitute));
        world.ticks_per_shard = u32::MAX;
        world.start_fault(FAULTS[seed as usize % 4], target);
        world.wait_until(15, |world| world.is_fully_serving() && world.is_stream_running() && world.has_new_chain());
        assert_eq!(world.get_active_chain().stages, expected);
        Ok(())
    });
}

#[test]
fn other_members_take_the_share_of_a_lost_one_without_a_spare() {
    assert_group_seeds_pass(16, |seed| {
        let mut world = start_group(seed, 0, true);
        start_stream(&mut world);
        let (former, target) = (world.get_active_chain(), world.list_group_machines()[seed as usize / 4 % 4]);
        world.ticks_per_shard = u32::MAX;
        world.start_fault(FAULTS[seed as usize % 4], target);
        world.wait_until(20, |world| {
            world.count_serving_slots() > 0 && world.is_stream_running() && world.get_active_chain() != former
        });
        assert_eq!(world.list_group_machines().len(), 3);
        Ok(())
    });
}

#[test]
fn failed_path_between_any_two_members_is_published_and_avoided() {
    assert_group_seeds_pass(12, |seed| {
        let mut world = start_group(seed, seed as usize % 2, true);
        start_stream(&mut world);
        let (members, (first, second)) =
            (world.list_group_machines(), [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)][seed as usize / 2 % 6]);
        let pair = [members[first], members[second]];
        world.blocked_pairs.extend([(pair[0], pair[1]), (pair[1], pair[0])]);
        world.wait_until(30, |world| world.count_serving_slots() > 0 && world.is_stream_running());
        world.wait_until(10, |world| {
            let mut paths = world.checker.newest.list_failed_paths();
            paths.any(|(from, to)| [from, to].iter().all(|node| pair.contains(&get_machine_index(*node))))
        });
        Ok(())
    });
}

#[test]
fn model_outlasts_its_only_source_before_any_copy_and_then_a_member() {
    assert_group_seeds_pass(8, |seed| {
        let mut world = start_group(seed, 1, false);
        world.kill_processes([0]);
        world.has_backups = true;
        world.run_seconds(90);
        world.kill_processes([world.list_group_machines()[seed as usize % 4]]);
        world.wait_until(30, |world| world.is_fully_serving() && world.has_new_chain());
        Ok(())
    });
}

#[test]
fn standby_with_all_slots_takes_over_at_once_although_a_group_with_fewer_is_faster() {
    let mut world = World::start_serving(FIRST_GROUP_SEED, &[(6, WIRED_LINK); 3], true);
    assert_eq!(world.list_group_machines().len(), 3);
    (0..3).for_each(|index| world.install_model_files(index));
    world.run_seconds(2);
    world.kill_processes([world.get_leader_index()]);
    world.wait_until(3, World::is_fully_serving);
}

#[test]
fn drain_of_a_member_needs_no_whole_copy() {
    assert_group_seeds_pass(8, |seed| {
        let mut world = start_group(seed, 1, false);
        world.kill_processes([0]);
        start_stream(&mut world);
        let target = world.list_group_machines()[seed as usize % 4];
        world.request_time = Duration::from_secs(600);
        world.set_availability(target, Availability::Draining);
        // The stream may stay on the draining chain for 60 s.
        world.wait_until(70, |world| !world.list_stage_machines().contains(&target) && world.is_fully_serving());
        assert!(world.is_stream_running());
        Ok(())
    });
}

#[test]
fn slow_member_is_named_and_its_stream_moves_within_a_minute() {
    assert_group_seeds_pass(8, |seed| {
        let mut world = start_group(seed, seed as usize % 2, true);
        start_stream(&mut world);
        let target = world.list_group_machines()[seed as usize / 2 % 4];
        let id = world.machines[target].id;
        let find_share = |world: &World| {
            let stages = world.get_active_chain().stages;
            stages.iter().find(|stage| stage.node == id).map_or(0, |stage| stage.share.end - stage.share.start)
        };
        let former_share = find_share(&world);
        world.machines[target].speed_percent = 20;
        let seconds = world.wait_until(20, |world| world.list_views().all(|view| view.slowdowns.contains_key(&id)));
        world.wait_until(60 - seconds.as_secs(), |world| {
            world.streams.move_count == 1 && world.is_stream_running() && find_share(world) < former_share / 2
        });
        Ok(())
    });
}

#[test]
fn member_whose_link_becomes_slow_leaves_its_group_within_five_minutes() {
    assert_seeds_pass(4, |seed| {
        let mut world = World::new(FIRST_FASTER_GROUP_SEED + seed, &[(6, WIRED_LINK); 16], None);
        (0..16).for_each(|index| world.set_cpu_share(index, Some(20)));
        world.run_seconds(40);
        world.request_time = Duration::from_secs(600);
        start_stream(&mut world);
        let members = world.list_group_machines();
        assert!(members.len() > 1, "{}", world.describe_plans());
        // Only measurements of hops show the new rate.
        let target = members[seed as usize % members.len()];
        world.machines[target].link.bits_per_second = 500_000;
        world.wait_until(300, |world| {
            let stages = world.get_active_chain().stages;
            stages.iter().all(|stage| stage.share.is_whole() || get_machine_index(stage.node) != target)
        });
        world.wait_until(5, World::is_stream_running);
        Ok(())
    });
}

#[test]
fn members_and_their_spare_store_slices_beside_two_whole_copies() {
    let (world, model) = (start_group(FIRST_GROUP_SEED, 1, true), build_workload(0).model);
    let whole_count: usize =
        world.machines[1..].iter().filter_map(|machine| machine.shards.get(&model)).map(|keys| keys.len()).sum();
    // The source has one copy of the 12 layers and the head. The embedding is on the first member and on its substitutes.
    // All five have the metadata.
    assert_eq!(whole_count, 13 + 3 + 5);
    assert_eq!(world.machines[5].slices.len(), 4);
}
