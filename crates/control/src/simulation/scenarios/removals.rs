//! What a node may believe about its own membership and state.

use crate::simulation::{
    build_workload,
    machine::{WIRED_LINK, get_machine_index},
    world::World,
};
use crate::{ControlError, commands::Request, node::ControlNode};
use layerpool_transport::ClusterSecret;
use std::time::Duration;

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
fn removal_outlasts_the_loss_of_the_only_disk_that_stored_it() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
    (0..3).for_each(|index| world.install_model_files(index));
    let leader = world.get_leader_index();
    let (survivor, removed) = ((leader + 1) % 3, (leader + 2) % 3);
    let id = world.machines[removed].id;
    world.blocked_pairs.extend([leader, removed].into_iter().flat_map(|other| [(survivor, other), (other, survivor)]));
    world.run_request(leader, Request::RemoveNode(id)).unwrap();
    world.wait_until(1, |world| !is_confirmed(world, removed));
    world.kill_processes([leader]);
    world.blocked_pairs.clear();
    world.run_seconds(10);
    world.run_request(survivor, Request::Recover).unwrap();
    world.wait_until(10, |world| world.checker.newest.is_removed(&id));
    let state = &world.checker.newest;
    assert!(state.version.generation > 0 && state.header.rotated_secret.is_some());
    world.kill_processes([removed]);
    world.wait_until(60, World::has_all_slots);
}

#[test]
fn removed_node_cannot_recover() {
    let (mut world, stage) = start_with_sole_stage();
    world.run_request(0, Request::RemoveNode(world.machines[stage].id)).unwrap();
    world.run_seconds(10);
    let result = world.run_request(stage, Request::Recover);
    assert!(matches!(&result, Err(ControlError::Refused(reason)) if reason.contains("was removed")), "{result:?}");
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
        followers
            .iter()
            .for_each(|index| world.machines[*index].write_delay = crate::simulation::world::TICK_INTERVAL * 2);
        world.submit_request(leaver, Request::RemoveNode(id));
        world.run_for(crate::simulation::world::TICK_INTERVAL * tick_count).unwrap();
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
        let key = world.get_process(index).view.removal_key;
        world.submit_request(index, Request::RemoveCheckedNode(id, key));
    }
    let count_removals = |world: &World| ids.iter().filter(|id| world.checker.newest.is_removed(id)).count();
    world.wait_until(25, |world| count_removals(world) > 0);
    world.run_seconds(25);
    assert_eq!(count_removals(&world), 1);
}

#[test]
fn node_that_has_slept_confirms_its_state_again_or_is_taken_for_cut_off() {
    for (is_leader, is_cut_off) in [(false, false), (false, true), (true, false)] {
        let (mut world, stage) = start_with_sole_stage();
        let sleeper = if is_leader { get_machine_index(world.checker.newest.header.leader.unwrap()) } else { stage };
        world.blocked_pairs = (0..4).flat_map(|other| [(sleeper, other), (other, sleeper)]).collect();
        let uptime = world.now - world.get_process(sleeper).start_time;
        world.get_process(sleeper).control.handle_wake(uptime);
        world.wait_until(1, |world| !is_confirmed(world, sleeper));
        assert_eq!(world.get_process(sleeper).view.leader, None);
        world.assert_throughout(5, |world| !is_confirmed(world, sleeper));
        world.blocked_pairs.retain(|_| is_cut_off);
        world.wait_until(if is_cut_off { 12 } else { 8 }, |world| is_confirmed(world, sleeper));
    }
}

#[test]
fn join_code_overrides_the_stored_secret_unless_it_is_known_to_be_replaced() {
    let (mut world, _) = start_with_sole_stage();
    let secrets = [3, 2].map(|index| {
        world.run_request(0, Request::RemoveNode(world.machines[index].id)).unwrap();
        world.checker.newest.header.rotated_secret.unwrap()
    });
    world.run_seconds(1);
    let unknown = ClusterSecret([1; 16]);
    for (secret, is_new, expected) in
        [(unknown, true, unknown), (unknown, false, secrets[1]), (secrets[0], true, secrets[1])]
    {
        let machine = &world.machines[0];
        let mut node = ControlNode::new(machine.id, machine.disks.last().unwrap().clone(), false, [0; 32]);
        node.set_join_secret(secret, is_new);
        node.advance_time(Duration::ZERO, 0);
        assert_eq!(node.build_enforced_state().build_admission(secret).secret, expected);
    }
}

#[test]
fn replaced_join_secret_is_stored_without_a_leader() {
    let (mut world, stage) = start_with_sole_stage();
    world.run_request(0, Request::RemoveNode(world.machines[2].id)).unwrap();
    world.run_seconds(1);
    let (machine, secret) = (&world.machines[stage], ClusterSecret([1; 16]));
    let mut node = ControlNode::new(machine.id, machine.disks.last().unwrap().clone(), false, [0; 32]);
    node.set_join_secret(secret, false);
    let stored = node.advance_time(Duration::ZERO, 0).write.expect("the replaced secret must be written");
    assert!(!stored.unmerged.is_unknown_secret(&secret, &stored.committed));
}

#[test]
#[should_panic(expected = "known bug dead-voter-and-restart-stop-planning")]
fn two_of_three_voters_elect_a_leader_after_one_has_restarted() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
    world.kill_processes(1..3);
    world.start_process(2);
    world.run_seconds(90);
    assert!(world.list_views().all(|view| view.leader.is_some()), "known bug dead-voter-and-restart-stop-planning");
}

#[test]
fn restarted_voter_elects_no_leader_until_the_third_voter_returns() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
    assert_eq!(world.list_voter_machines().len(), 3);
    world.kill_processes(1..3);
    world.start_process(2);
    world.run_seconds(90);
    assert!(world.list_views().all(|view| view.leader.is_none()));
    world.start_process(1);
    world.run_seconds(30);
    assert!(world.list_views().all(|view| view.leader.is_some()));
}

#[test]
fn checked_removal_and_an_addition_from_that_machine_do_not_both_apply() {
    for tick_count in 0..8 {
        let mut world = World::start_serving(5, &[(12, WIRED_LINK); 4], true);
        let (id, key) = (world.machines[0].id, world.get_process(1).view.removal_key);
        world.submit_request(1, Request::RemoveCheckedNode(id, key));
        world.run_for(Duration::from_millis(20) * tick_count * tick_count).unwrap();
        let request = world.build_addition("added", Some(build_workload(6)));
        world.submit_request(0, request);
        world.run_seconds(25);
        let state = &world.checker.newest;
        assert_ne!(state.is_removed(&id), state.added_models.iter_rows().len() == 1, "after {tick_count} ticks");
    }
}
