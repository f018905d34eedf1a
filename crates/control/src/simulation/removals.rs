//! What a node may believe about its own membership and state.

use super::{
    machine::{WIRED_LINK, get_machine_index},
    world::World,
};
use crate::commands::Request;

/// Three voters that hold no layers, and a fourth machine that holds the whole chain.
fn start_with_sole_stage() -> (World, usize) {
    let world = World::start_serving(1, &[(0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (12, WIRED_LINK)], true);
    assert_eq!(world.list_stage_machines(), [3]);
    (world, 3)
}

fn is_confirmed(world: &World, index: usize) -> bool {
    world.machines[index].get_running_process().unwrap().view.is_confirmed
}

#[test]
fn restarted_sole_stage_serves_only_after_another_member_has_answered() {
    let (mut world, stage) = start_with_sole_stage();
    world.kill_processes(0..4);
    world.start_process(stage);
    world.assert_throughout(30, |world| !is_confirmed(world, stage));
    world.start_process(1);
    world.wait_until(10, World::is_fully_serving);
    assert!(world.list_views().all(|view| view.leader.is_none()));
}

#[test]
fn removed_node_stops_serving() {
    let (mut world, stage) = start_with_sole_stage();
    world.run_request(0, Request::RemoveNode(world.machines[stage].id)).unwrap();
    world.wait_until(1, |world| !is_confirmed(world, stage));
    assert!(world.get_process(stage).view.chains.is_empty());
}

#[test]
fn leave_succeeds_only_once_it_is_committed() {
    // The leader loses its quorum at each step of the command.
    for tick_count in 0..12 {
        let mut world = World::start_serving(2, &[(12, WIRED_LINK); 4], true);
        let voters = world.list_voter_machines();
        let leaver = (0..4).find(|index| !voters.contains(index)).unwrap();
        let (leader, id) = (get_machine_index(world.checker.newest.header.leader.unwrap()), world.machines[leaver].id);
        let followers: Vec<usize> = voters.into_iter().filter(|index| *index != leader).collect();
        followers.iter().for_each(|index| world.machines[*index].write_delay = super::world::TICK_INTERVAL * 2);
        world.submit_request(leaver, Request::RemoveNode(id));
        world.run_for(super::world::TICK_INTERVAL * tick_count).unwrap();
        world.kill_processes(followers);
        world.wait_until(25, |world| world.last_result.is_some());
        let has_succeeded = world.last_result.as_ref().is_some_and(Result::is_ok);
        assert_eq!(has_succeeded, world.checker.newest.is_removed(&id), "after {tick_count} ticks");
    }
}

#[test]
fn only_one_of_two_removals_that_were_checked_together_applies() {
    let mut world = World::start_serving(5, &[(12, WIRED_LINK); 8], true);
    let voters = world.list_voter_machines();
    let others = (0..8).filter(|index| !voters.contains(index));
    let ids = Vec::from_iter(others.take(2).map(|index| world.machines[index].id));
    for (&index, &id) in voters.iter().zip(&ids) {
        world.submit_request(index, Request::RemoveCheckedNode(id, 0));
    }
    let count_removals = |world: &World| ids.iter().filter(|id| world.checker.newest.is_removed(id)).count();
    world.wait_until(25, |world| count_removals(world) > 0);
    world.run_seconds(25);
    assert_eq!(count_removals(&world), 1);
}
