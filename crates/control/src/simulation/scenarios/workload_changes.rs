//! Commands that change the workload, in competition with each other and with faults.

use crate::simulation::{
    WIRED_LINK, World, build_workload,
    machine::{CONTEXT_TOKENS, SESSION_COUNT},
};
use crate::{ControlError, Revision, SelectionChange, Workload, commands::Request};
use layerpool_types::ChainPhase;

/// Commits a provisional selection, and returns its revision.
fn set_workload(world: &mut World, index: usize, workload: &Workload) -> Revision {
    let request = world.start_model_command(index, workload.clone(), true);
    world.run_request(index, request).unwrap();
    world.get_process(index).view.get_latest_revision()
}

fn withdraw_selection(world: &mut World, index: usize, revision: Revision) {
    world.run_request(index, Request::ChangeSelection(SelectionChange::Withdraw(revision))).unwrap();
}

fn is_requested(world: &World, workload: &Workload) -> bool {
    world.list_views().all(|view| view.requested_workload.as_deref() == Some(workload))
}

#[test]
fn earlier_command_is_refused_after_a_later_one_even_if_that_changed_nothing() {
    for later in [build_workload(0), Workload { session_count: 2, ..build_workload(0) }] {
        let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
        let request = world.start_model_command(1, build_workload(1), false);
        set_workload(&mut world, 2, &later);
        let result = world.run_request(1, request);
        assert!(matches!(result, Err(ControlError::Refused(_))), "{result:?}");
        world.run_seconds(5);
        assert!(is_requested(&world, &later));
    }
}

#[test]
fn profile_update_does_not_refuse_a_running_command() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
    let request = world.start_model_command(1, build_workload(1), false);
    let mut profile = build_workload(0).profile;
    std::sync::Arc::make_mut(&mut profile).scratch_bytes += 1;
    world
        .run_request(1, Request::ChangeSelection(SelectionChange::UpdateProfile(build_workload(0).model, profile)))
        .unwrap();
    world.run_request(1, request).unwrap();
}

#[test]
fn only_a_workload_that_is_requested_and_not_served_is_withdrawn() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
    let oversized = Workload { context_tokens: 1_000_000, ..build_workload(1) };
    let revision = set_workload(&mut world, 1, &oversized);
    for (withdrawn, expected) in [(revision.build_successor(0, 0), oversized), (revision, build_workload(0))] {
        withdraw_selection(&mut world, 1, withdrawn);
        world.run_seconds(2);
        assert!(is_requested(&world, &expected));
    }
    let revision = set_workload(&mut world, 1, &build_workload(1));
    world.wait_until(30, World::has_all_slots);
    withdraw_selection(&mut world, 1, revision);
    world.run_seconds(2);
    assert!(is_requested(&world, &build_workload(1)));
}

#[test]
fn old_model_serves_fewer_slots_if_a_machine_fails_after_its_chain_was_retired() {
    for is_withdrawn in [false, true] {
        let mut world = World::start_serving(1, &[(5, WIRED_LINK); 3], true);
        // One slot of this workload takes as much memory as all slots of the served one.
        let workload =
            Workload { session_count: 1, context_tokens: SESSION_COUNT * CONTEXT_TOKENS, ..build_workload(1) };
        let revision = set_workload(&mut world, 0, &workload);
        world.wait_until(30, |world| {
            world
                .checker
                .newest
                .get_default_placement()
                .statuses
                .iter_rows()
                .all(|(_, status)| status.get_phase() != ChainPhase::Active)
        });
        world.kill_processes([2]);
        if is_withdrawn {
            withdraw_selection(&mut world, 0, revision);
        }
        world.run_seconds(10);
        world.wait_until(80, |world| world.count_serving_slots() > 0);
        assert!(world.list_views().all(|view| view.workload.as_deref() == Some(&build_workload(0))));

        world.start_process(2);
        world.wait_until(90, World::has_all_slots);
        assert!(is_requested(&world, &if is_withdrawn { build_workload(0) } else { workload }));
    }
}

#[test]
fn node_that_has_waited_for_a_shard_without_a_source_takes_another_model_at_once() {
    for wait_seconds in [10, 150] {
        let mut world = World::start_serving(1, &[(12, WIRED_LINK)], true);
        world.machines[0].shards.remove(&build_workload(0).model);
        world.start_process(0);
        world.run_seconds(wait_seconds);
        assert!(world.list_views().all(|view| view.explanation.contains("no present node has")));
        set_workload(&mut world, 0, &build_workload(1));
        world.wait_until(10, World::has_all_slots);
    }
}
