//! The draft model beside the chains. The checker counts its memory whenever a chain is committed.

use super::standbys::{assert_takeover, start_stream, start_stream_with_two_spares};
use crate::simulation::{
    WIRED_LINK, World, build_workload,
    machine::{WIRELESS_LINK, get_machine_index},
    steps::FAULTS,
};
use layerpool_types::{ContentHash, DraftModel, ModelProfile};

fn find_drafter(world: &World) -> Option<usize> {
    let mut drafters = world.checker.newest.drafters.iter_rows();
    drafters.find(|(_, drafter)| !drafter.chains.is_empty()).map(|(node, _)| get_machine_index(node))
}

#[test]
fn drafter_changes_no_plan_is_replaced_and_yields_to_a_standby() {
    for fault in FAULTS {
        let mut world = start_stream(
            1,
            &[WIRED_LINK, WIRED_LINK, WIRED_LINK, WIRED_LINK, WIRELESS_LINK, WIRELESS_LINK].map(|link| (4, link)),
        );
        let (epoch, stages) = (world.get_epoch(), world.list_stage_machines());
        let mut profile = ModelProfile::clone(&build_workload(0).profile);
        profile.layers.truncate(4);
        world.select_draft(DraftModel { hash: ContentHash([9; 32]), profile: profile.into() });
        world.wait_until(2, |world| find_drafter(world).is_some());
        let drafter = find_drafter(&world).unwrap();
        assert!(!stages.contains(&drafter) && world.get_epoch() == epoch);

        world.start_fault(fault, drafter);
        world.wait_until(30, |world| find_drafter(world).is_some_and(|other| other != drafter));
        assert!(world.is_stream_running() && world.streams.move_count == 0);
        world.run_seconds(120);
        let drafter = find_drafter(&world).unwrap();
        world.start_fault(fault, stages[1]);
        assert_takeover(&mut world);
        assert_eq!(find_drafter(&world), Some(drafter), "three machines hold the model");

        world.assert_throughout(600, |world| world.is_fully_serving() && world.is_stream_running());
        // The stream's plan must list a standby for this second loss.
        world.stream_start_time = Some(world.now);
        world.run_seconds(1);
        world.start_fault(fault, stages[2]);
        assert_takeover(&mut world);
        assert!(world.list_stage_machines().contains(&drafter) && world.is_fully_serving());
        assert_eq!(find_drafter(&world), None, "{fault:?}: {}", world.describe_plans());
    }
}

#[test]
fn stream_that_began_before_the_draft_model_moves_to_the_machine_of_its_drafter() {
    for fault in FAULTS {
        let (mut world, target, spare) = start_stream_with_two_spares();
        let (epoch, stages) = (world.get_epoch(), world.list_stage_machines());
        let mut profile = ModelProfile::clone(&build_workload(0).profile);
        profile.layers.truncate(4);
        world.select_draft(DraftModel { hash: ContentHash([9; 32]), profile: profile.into() });
        world.wait_until(2, |world| find_drafter(world).is_some());
        let drafter = find_drafter(&world).unwrap();
        assert!(!stages.contains(&drafter) && world.get_epoch() == epoch);

        // The drafter ends up on the spare of the standbys.
        world.start_fault(fault, 9 - spare);
        world.wait_until(30, |world| find_drafter(world) == Some(spare));
        assert!(world.is_stream_running() && world.streams.move_count == 0);
        world.run_seconds(120);
        world.start_fault(fault, target);
        assert_takeover(&mut world);
        assert!(world.list_stage_machines().contains(&spare) && world.is_fully_serving());
        assert_eq!(find_drafter(&world), None);
    }
}
