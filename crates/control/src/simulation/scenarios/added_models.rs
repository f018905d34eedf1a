//! Added models under faults and beside the default model's changes.

use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        machine::{compute_budget_bytes, get_machine_index},
        steps::{FAULTS, Fault, build_other_workload, build_shorter_workload},
    },
};
use layerpool_planner::ForcedStage;
use layerpool_types::{Availability, ChainId, ChainPhase, DraftModel};
use std::{sync::Arc, time::Duration};

/// It needs the memory of three layers of model 0.
const ADDED_INDEX: u8 = 6;
const STREAM_SECONDS: u64 = 100;

/// Machine 0 has the files and no memory, and machine 1 serves the default model. The others become available afterwards,
/// and the added model starts a stream. `layer_counts` has the capacity of each machine from 1 on.
fn start_added_stream(layer_counts: &[u32]) -> World {
    let fleet = Vec::from_iter([0].iter().chain(layer_counts).map(|&count| (count.min(12), WIRED_LINK)));
    let mut world = World::new(1, &fleet, None);
    world.machines[1].budget_bytes = compute_budget_bytes(12) / 12 * u64::from(layer_counts[0]) + 12;
    world.install_models(0, 0..8);
    world.publish_facts(1);
    (2..fleet.len()).for_each(|index| world.set_availability(index, Availability::Paused));
    world.wait_until(10, World::has_recovered);
    (2..fleet.len()).for_each(|index| world.set_availability(index, Availability::Available));
    world.run_seconds(15);
    set_added_model(&mut world, Some(build_workload(ADDED_INDEX)));
    world.wait_until(10, |world| find_serving_chain(world).is_some());
    world.request_time = Duration::from_secs(STREAM_SECONDS);
    world.start_added_streams();
    world.run_seconds(2);
    world
}

fn set_added_model(world: &mut World, workload: Option<Workload>) {
    let request = world.build_addition("added", workload);
    world.run_request(0, request).unwrap();
}

fn find_serving_chain(world: &World) -> Option<ChainId> {
    world.list_serving_added_chains().first().copied()
}

/// Whether no stream has failed, and that of the added model is on a linked chain.
fn has_running_stream(world: &World) -> bool {
    world.streams.failure_count == 0 && world.streams.added.iter().any(|stream| world.is_chain_linked(stream.chain_id))
}

fn list_added_machines(world: &World) -> Vec<usize> {
    let stages = world.iter_added_chains().flat_map(|(_, chain, _)| &chain.stages);
    stages.map(|stage| get_machine_index(stage.node)).collect()
}

/// Requires that the default model serves until the added model's stream has completed, and its chain has ended.
fn assert_stream_completes(world: &mut World) {
    let id = world.streams.added[0].chain_id;
    world.assert_throughout(STREAM_SECONDS - 5, |world| world.streams.failure_count == 0 && world.is_fully_serving());
    world.wait_until(30, |world| world.iter_added_chains().all(|(other_id, ..)| other_id != id));
    world.run_seconds(1);
    assert_eq!(world.streams.failure_count, 0);
}

#[test]
fn stream_continues_on_a_standby_after_the_loss_of_each_stage() {
    for (fault, stage_index) in FAULTS.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
        let mut world = start_added_stream(&[12, 2, 2, 2]);
        let (default_ids, target) = (world.list_chain_ids(), list_added_machines(&world)[stage_index]);
        world.start_fault(fault, target);
        world.wait_until(10, |world| world.streams.move_count == 1 && has_running_stream(world));
        world.assert_throughout(60, |world| has_running_stream(world) && world.list_chain_ids() == default_ids);
    }
}

/// The spare joins after the stream has started, so the stream's plan lists no standby.
fn start_unprotected_stream() -> World {
    let mut world = start_added_stream(&[12, 2, 2, 0]);
    world.machines[4].budget_bytes = compute_budget_bytes(2);
    world.publish_facts(4);
    world.run_seconds(5);
    world
}

#[test]
fn stream_outlasts_a_short_outage_of_each_stage() {
    for (fault, stage_index) in FAULTS.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
        let mut world = start_unprotected_stream();
        let (id, target) = (find_serving_chain(&world), list_added_machines(&world)[stage_index]);
        world.start_fault(fault, target);
        world.run_seconds(25);
        assert!(world.get_process(0).view.added_models[0].chains.iter().any(|chain| chain.is_broken), "{fault:?}");
        world.end_fault(target);
        world.wait_until(8, |world| find_serving_chain(world) == id);
        world.assert_throughout(60, |world| find_serving_chain(world) == id && world.streams.failure_count == 0);
    }
}

#[test]
fn lasting_outage_moves_the_model_and_excludes_no_healthy_machine() {
    for fault in FAULTS {
        let mut world = start_unprotected_stream();
        let (id, machines) = (find_serving_chain(&world), list_added_machines(&world));
        world.start_fault(fault, machines[1]);
        world.wait_until(50, |world| find_serving_chain(world).is_some_and(|other| Some(other) != id));
        assert!(list_added_machines(&world).contains(&machines[0]) && world.streams.failure_count == 1);
    }
}

#[test]
fn model_does_not_move_to_a_machine_that_keeps_failing() {
    let mut world = start_added_stream(&[16, 4]);
    world.kill_processes([2]);
    world.wait_until(50, |world| list_added_machines(world) == [1]);
    for _ in 0..4 {
        world.start_process(2);
        world.assert_throughout(20, |world| list_added_machines(world) == [1]);
        world.kill_processes([2]);
        world.run_seconds(10);
    }
    world.start_process(2);
    world.wait_until(1300, |world| list_added_machines(world) == [2]);
}

#[test]
fn planned_change_waits_for_the_stream_and_keeps_the_default_model_serving() {
    let changes: [fn(&mut World); 2] = [
        |world| world.set_availability(1, Availability::Draining),
        // The new chain needs the old one's machine too.
        |world| world.select_workload(0, Workload { context_tokens: 4096, ..build_other_workload() }),
    ];
    for start_change in changes {
        let mut world = start_added_stream(&[12, 12]);
        start_change(&mut world);
        world.wait_until(10, |world| {
            world.iter_added_chains().any(|(_, _, status)| status.get_phase() == ChainPhase::Draining)
        });
        world.run_seconds(1);
        world.request_time = Duration::ZERO;
        assert_stream_completes(&mut world);
        world.wait_until(30, |world| world.has_all_slots() && world.list_stage_machines().contains(&2));
    }
}

#[test]
fn repair_of_the_default_model_does_not_wait_for_the_stream() {
    for is_draining in [false, true] {
        let mut world = start_added_stream(&[12, 12]);
        if is_draining {
            world.set_availability(1, Availability::Draining);
            world.run_seconds(10);
        }
        world.start_fault(Fault::Kill, 1);
        world.wait_until(25, |world| world.list_stage_machines() == [2] && world.is_fully_serving());
    }
}

#[test]
fn stream_outlasts_each_command_that_ends_its_chain() {
    let commands: [fn(&mut World); 4] = [
        |world| set_added_model(world, None),
        |world| set_added_model(world, Some(build_workload(ADDED_INDEX + 1))),
        |world| set_added_model(world, Some(Workload { context_tokens: 512, ..build_workload(ADDED_INDEX) })),
        |world| {
            world.machines[1].budget_bytes = compute_budget_bytes(12);
            world.publish_facts(1);
        },
    ];
    for (run_command, has_successor) in commands.into_iter().zip([false, true, true, false]) {
        let mut world = start_added_stream(&[16]);
        run_command(&mut world);
        world.run_seconds(2);
        let chains = world.iter_added_chains();
        assert_eq!(
            chains.filter(|(_, _, status)| status.get_phase() != ChainPhase::Draining).count(),
            usize::from(has_successor)
        );
        assert_stream_completes(&mut world);
        world.run_seconds(5);
        assert_eq!(find_serving_chain(&world).is_some(), has_successor);
    }
}

#[test]
fn chain_stays_beside_a_change_that_shares_its_weights_and_beside_a_draft_model() {
    let mut world = start_added_stream(&[19]);
    let id = find_serving_chain(&world);
    world.request_time = Duration::from_secs(5);
    world.select_workload(0, Workload { session_count: 5, ..build_workload(0) });
    world.assert_throughout(30, |world| find_serving_chain(world) == id);
    assert!(world.has_all_slots());

    for (larger_index, layer_counts) in [(2, [12, 5, 3]), (3, [12, 3, 5])] {
        let mut world = start_added_stream(&layer_counts);
        world.request_time = Duration::ZERO;
        set_added_model(&mut world, None);
        world.run_seconds(2);
        set_added_model(&mut world, Some(Workload { context_tokens: 2048, ..build_workload(ADDED_INDEX) }));
        world.run_seconds(5);
        assert_eq!(list_added_machines(&world), [larger_index]);
        let (id, Workload { model: hash, profile, .. }) = (find_serving_chain(&world), build_workload(5));
        world.select_draft(DraftModel { hash, profile });
        world.assert_throughout(10, |world| id.is_some() && find_serving_chain(world) == id);
        assert!(world.checker.newest.drafters.iter_rows().any(|(_, drafter)| drafter.page_count > 0));
    }
}

#[test]
fn transfer_that_stalls_or_loses_its_source_is_aborted_and_excludes_no_machine_for_the_default_model() {
    for is_source_lost in [false, true] {
        let mut world = start_added_stream(&[12, 12]);
        world.request_time = Duration::ZERO;
        world.ticks_per_shard = u32::MAX;
        let workload = build_workload(ADDED_INDEX + 1);
        set_added_model(&mut world, Some(workload.clone()));
        world.run_seconds(5);
        assert_eq!(list_added_machines(&world), [2]);
        if is_source_lost {
            world.machines[0].shards.remove(&workload.model);
            world.publish_facts(0);
        }
        world.wait_until(if is_source_lost { 5 } else { 125 }, |world| list_added_machines(world).is_empty());
        world.ticks_per_shard = 1;
        world.set_availability(1, Availability::Draining);
        world.wait_until(15, |world| world.list_stage_machines() == [2]);
    }
}

#[test]
fn epochs_do_not_repeat_after_a_restore_of_the_only_voter() {
    let mut world = World::new(1, &[(12, WIRED_LINK)], None);
    world.machines[0].budget_bytes *= 2;
    world.install_models(0, 0..8);
    world.wait_until(10, World::has_recovered);
    let disk_count = world.machines[0].disks.len();
    world.checker.expects_fork = true;
    let epochs = [ADDED_INDEX, ADDED_INDEX + 1].map(|model_index| {
        world.unix_seconds += 1000;
        world.machines[0].disks.truncate(disk_count);
        world.start_process(0);
        world.run_seconds(15);
        set_added_model(&mut world, Some(build_workload(model_index)));
        world.run_seconds(5);
        world.get_process(0).view.added_models[0].chains[0].epoch
    });
    assert!(epochs[0] < epochs[1], "{epochs:?}");
}

#[test]
fn default_model_and_added_model_never_get_one_name() {
    // The later command starts after the earlier one, or together with it.
    for (is_addition_first, delay_seconds) in [(true, 2), (false, 2), (true, 0), (false, 0)] {
        let mut world = World::start_serving(1, &[(12, WIRED_LINK); 3], true);
        let workload = build_workload(1);
        let mut requests = [
            world.start_model_command(1, workload.clone(), false),
            world.build_addition(&workload.profile.name.to_uppercase(), Some(build_workload(ADDED_INDEX))),
        ];
        requests.rotate_left(is_addition_first.into());
        let [earlier, later] = requests;
        world.submit_request(1, earlier);
        world.run_seconds(delay_seconds);
        world.submit_request(2, later);
        world.run_seconds(5);
        let view = world.get_process(0).view.clone();
        assert_ne!(view.requested_workload.as_deref() == Some(&workload), view.added_models.len() == 1);
        assert!(delay_seconds == 0 || matches!(world.last_result, Some(Err(crate::ControlError::Refused(_)))));
    }
}

#[test]
fn stream_outlasts_a_lack_of_disk_space_for_its_shards() {
    for has_model_change in [false, true] {
        // Both models run on machine 1.
        let mut world = start_added_stream(&[30]);
        let chain_id = find_serving_chain(&world);
        let [default_bytes, added_bytes] = [0, ADDED_INDEX].map(|index| {
            let profile = build_workload(index).profile;
            layerpool_planner::sum_model_disk_bytes(&profile) + profile.metadata_bytes
        });
        // The disk holds both default models, or the added model has lost the source that it served from.
        world.machines[1].disk_budget_bytes = default_bytes * (1 + u64::from(has_model_change)) + added_bytes / 2;
        world.publish_facts(1);
        if has_model_change {
            world.select_workload(0, build_other_workload());
        }
        world.assert_throughout(STREAM_SECONDS - 10, |world| world.streams.failure_count == 0);
        assert!(has_model_change || find_serving_chain(&world) == chain_id);
        assert!(
            !has_model_change
                || world.checker.newest.get_served_workload().is_some_and(|served| **served == build_other_workload())
        );
    }
}

#[test]
fn model_returns_after_a_pause_whose_report_precedes_its_gossip() {
    // After a short pause, gossip may only show the resume.
    for is_pause_published in [true, false] {
        let mut world = start_added_stream(&[12, 4]);
        world.machines[2].availability = Availability::Paused;
        world.wait_until(2, |world| list_added_machines(world).is_empty());
        if is_pause_published {
            world.publish_facts(2);
            world.run_seconds(2);
            world.set_availability(2, Availability::Available);
        } else {
            world.machines[2].availability = Availability::Available;
            world.call_process(2, |process, now| {
                process.swim.update_local_member(now, |member| Arc::make_mut(&mut member.facts).resume_count += 1)
            });
        }
        world.wait_until(5, |world| find_serving_chain(world).is_some());
    }
}

/// Starts a change of context on machine 1, whose chain then drains for `drain_seconds`.
fn start_default_drain(drain_seconds: u64) -> World {
    let mut world = start_added_stream(&[12, 12]);
    world.set_cpu_share(2, Some(1));
    (world.request_time, world.stream_start_time) = (Duration::from_secs(drain_seconds), Some(world.now));
    world.run_seconds(2);
    world.select_workload(0, build_shorter_workload(1));
    world.wait_until(10, |world| world.has_phase(ChainPhase::Draining));
    world.run_seconds(1);
    assert_eq!(world.list_phase_machines(ChainPhase::Pending), [1]);
    world.request_time = Duration::from_secs(STREAM_SECONDS);
    world
}

#[test]
fn draining_default_chain_serves_again_while_a_second_command_waits_for_the_stream() {
    let mut world = start_default_drain(40);
    world.set_availability(1, Availability::Draining);
    world.wait_until(10, |world| world.list_phase_machines(ChainPhase::Pending) == [2]);
    world.wait_until(2, World::is_fully_serving);
    assert_eq!(world.streams.failure_count, 0);
    world.stream_start_time = None;
    assert_stream_completes(&mut world);
    world.wait_until(30, |world| world.has_all_slots() && world.list_stage_machines() == [2]);
}

#[test]
#[should_panic(expected = "known bug second-command-ends-added-stream")]
fn stream_outlasts_a_second_command_after_the_former_default_chain_has_ended() {
    let mut world = start_default_drain(5);
    world.load_time = Duration::from_secs(30);
    world.wait_until(10, |world| !world.has_phase(ChainPhase::Draining));
    world.set_availability(1, Availability::Draining);
    world.wait_until(10, |world| world.list_phase_machines(ChainPhase::Pending) == [2]);
    world.run_seconds(5);
    assert!(!world.streams.added.is_empty(), "known bug second-command-ends-added-stream");
}

/// Returns once `workload` serves on machine 3, while a stream finishes on machine 1. Its standby needs the memory that
/// the added model has on machine 2.
fn replace_default_chain(workload: Workload) -> World {
    let mut world = start_added_stream(&[12, 12, 0]);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
    world.run_seconds(2);
    world.machines[3].budget_bytes = compute_budget_bytes(12);
    world.install_model_files(3);
    let forced_placement = Some(vec![ForcedStage::new("node-3".into(), 12)]);
    world.select_workload(0, Workload { forced_placement, ..workload });
    world.wait_until(30, |world| world.list_phase_machines(ChainPhase::Draining) == [1]);
    world.wait_until(5, |world| world.list_phase_machines(ChainPhase::Active) == [3]);
    assert_eq!(list_added_machines(&world), [2]);
    world
}

#[test]
fn drain_moves_no_working_stream_to_a_standby_that_needs_the_memory_of_an_added_model() {
    let mut world = replace_default_chain(build_other_workload());
    world.set_availability(1, Availability::Draining);
    world.assert_throughout(200, World::is_stream_running);
}

#[test]
fn drain_moves_streams_to_a_standby_once_the_added_model_has_finished_its_own() {
    for added_seconds in [0, 100] {
        let mut world = replace_default_chain(build_other_workload());
        world.request_time = Duration::from_secs(added_seconds);
        world.set_availability(1, Availability::Draining);
        world.assert_throughout(55 + added_seconds, World::is_stream_running);
        world.wait_until(10, |world| !world.list_stage_machines().contains(&1));
        world.request_time = Duration::from_secs(600);
        world.wait_until(5, |world| world.streams.move_count == 1 && world.is_stream_running());
    }
}

#[test]
fn standby_of_a_lost_draining_chain_takes_the_memory_of_an_added_model() {
    for workload in [build_other_workload(), build_workload(0)] {
        let mut world = replace_default_chain(workload);
        world.start_fault(Fault::Kill, 1);
        world.wait_until(20, |world| {
            world
                .streams
                .running
                .iter()
                .any(|stream| world.streams.move_count > 0 && world.is_chain_linked(stream.chain_id))
        });
    }
}

#[test]
fn stalled_transfers_try_each_machine_before_any_again() {
    let mut world = start_added_stream(&[12, 4, 4, 4]);
    // The default model then gains nothing from these machines.
    (2..5).for_each(|index| world.set_cpu_share(index, Some(1)));
    (world.request_time, world.ticks_per_shard) = (Duration::ZERO, u32::MAX);
    set_added_model(&mut world, Some(build_workload(ADDED_INDEX + 1)));
    world.run_seconds(10);
    let mut machines = Vec::new();
    for _ in 0..3 {
        machines.extend(list_added_machines(&world));
        world.run_seconds(122);
    }
    machines.sort();
    assert_eq!(machines, [2, 3, 4]);
}

#[test]
fn draft_model_never_keeps_the_memory_of_an_added_model() {
    // Machine 2 holds either of the two, and no other machine has room for one.
    let mut world = start_added_stream(&[12, 3]);
    let (id, Workload { model: hash, profile, .. }) = (find_serving_chain(&world), build_workload(5));
    let has_drafter = |world: &World| world.checker.newest.drafters.iter_rows().any(|(_, each)| each.page_count > 0);
    world.select_draft(DraftModel { hash, profile });
    world.assert_throughout(10, |world| find_serving_chain(world) == id && !has_drafter(world));
    world.set_availability(2, Availability::Paused);
    world.run_seconds(10);
    world.set_availability(2, Availability::Available);
    world.wait_until(5, |world| find_serving_chain(world).is_some() && !has_drafter(world));
    set_added_model(&mut world, None);
    world.wait_until(STREAM_SECONDS + 5, has_drafter);
}

#[test]
fn takeover_preempts_no_added_model_if_another_standby_has_all_slots() {
    for (fault, has_default_stream) in FAULTS.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        // The added model takes the fastest spare, which the default model's first standby names too.
        let mut world = start_added_stream(&[12, 12, 0, 0]);
        for index in [3, 4] {
            world.machines[index].budget_bytes = compute_budget_bytes(6);
            world.set_cpu_share(index, Some(10));
        }
        world.run_seconds(15);
        world.stream_start_time = has_default_stream.then_some(world.now);
        world.run_seconds(1);
        let id = find_serving_chain(&world);
        assert_eq!((world.list_stage_machines(), list_added_machines(&world)), (vec![1], vec![2]));
        world.start_fault(fault, 1);
        world.assert_throughout(30, |world| find_serving_chain(world) == id && world.streams.failure_count == 0);
        assert!(world.is_fully_serving() && world.streams.move_count == usize::from(has_default_stream));
    }
}

#[test]
fn stream_continues_on_its_standby_when_a_takeover_preempts_its_chain() {
    for fault in FAULTS {
        // The default model needs machine 2, and machine 3 holds the added model.
        let mut world = start_added_stream(&[12, 12, 0]);
        world.machines[3].budget_bytes = compute_budget_bytes(3);
        world.publish_facts(3);
        world.run_seconds(10);
        world.stream_start_time = Some(world.now);
        world.start_added_streams();
        world.run_seconds(1);
        assert_eq!((world.list_stage_machines(), list_added_machines(&world)), (vec![1], vec![2]));
        world.start_fault(fault, 1);
        world.wait_until(15, |world| {
            world.streams.move_count == 2 && world.is_stream_running() && has_running_stream(world)
        });
        assert_eq!((world.list_stage_machines(), list_added_machines(&world)), (vec![2], vec![3]));
    }
}
