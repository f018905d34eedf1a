//! Faults while a change of plan fetches or drains, with tight memory and slow transfers.

use super::demand::build_long_workload;
use crate::Workload;
use crate::simulation::{
    WIRED_LINK, World, build_workload,
    machine::{SESSION_COUNT, compute_budget_bytes, get_machine_index},
    seeds::assert_seeds_pass,
    steps::{build_other_workload, build_shorter_workload},
};
use crate::{chain_status::ChainState, simulation::streams::Stream};
use layerpool_planner::is_over_budget;
use layerpool_types::{Availability, ChainPhase, ChainReport, Stage};
use rand::{Rng, seq::IndexedRandom};
use std::time::Duration;

impl World {
    /// Returns once a stream of 25 minutes runs on a draining chain, for whose memory the pending one waits.
    fn start_blocking_drain(&mut self) {
        self.start_blocking_change(build_shorter_workload(1));
    }

    fn start_blocking_change(&mut self, workload: Workload) {
        (self.request_time, self.stream_start_time) = (Duration::from_secs(1500), Some(self.now));
        self.run_seconds(12);
        self.start_slow_change(workload);
        self.wait_until(10, |world| world.has_phase(ChainPhase::Draining));
    }

    /// No answer can move to the pending chain.
    fn start_blocking_model_change(&mut self) {
        (0..self.machines.len()).for_each(|index| self.install_model_files(index));
        self.start_blocking_change(build_other_workload());
    }

    fn is_first_chain_linked(&self) -> bool {
        self.checker.newest.get_default_placement().list_chains().any(|(id, chain, _)| {
            let report = self.find_process(chain.stages[0].node).and_then(|process| process.worker.report.get(&id));
            id.epoch == 1 && matches!(report, Some(ChainReport::Loaded { is_linked: true, .. }))
        })
    }

    fn complete_change(&mut self) {
        (self.ticks_per_shard, self.request_time) = (1, Duration::from_secs(1));
        self.wait_until(90, World::has_all_slots);
    }
}

#[test]
fn draining_chain_relinks_after_a_restart() {
    assert_seeds_pass(6, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        world.start_blocking_drain();
        // In half of the seeds, the leader has no age of a stream.
        world.stream_start_time.take_if(|_| seed % 2 == 0);
        world.run_seconds(1);
        world.start_process(world.list_phase_machines(ChainPhase::Draining)[seed as usize % 3]);
        world.run_seconds(1);
        world.wait_until(10, World::is_first_chain_linked);
        world.assert_throughout(70, World::is_first_chain_linked);
        Ok(())
    });
}

#[test]
fn draining_chain_that_cannot_reload_ends_within_ninety_seconds() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_drain();
    let target = world.list_phase_machines(ChainPhase::Draining)[1];
    world.machines[target].shards.clear();
    world.start_process(target);
    world.wait_until(70, |world| !world.has_phase(ChainPhase::Draining));
    world.complete_change();
}

#[test]
fn served_chain_returns_after_a_restart_during_a_fetch() {
    assert_seeds_pass(9, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        let target = world.list_stage_machines()[seed as usize % 3];
        world.install_model_files(target);
        world.stream_start_time = Some(world.now);
        world.run_seconds(12);
        world.start_slow_change(build_other_workload());
        world.kill_processes([target]);
        world.run_seconds([0, 2, 20][seed as usize / 3 % 3]);
        world.start_process(target);
        world.run_seconds(1);
        let is_replaced =
            |world: &World| world.list_views().flat_map(|view| &view.chains).any(|chain| chain.is_replaced);
        world.wait_until(10, |world| world.is_fully_serving() || is_replaced(world));
        world.assert_throughout(30, |world| world.is_first_chain_linked() && !is_replaced(world));
        world.complete_change();
        Ok(())
    });
}

#[test]
fn spare_replaces_a_lost_stage_during_a_fetch_and_the_change_completes_afterwards() {
    assert_seeds_pass(24, |seed| {
        let mut world = World::start_with_copies(seed, [4, 8][seed as usize / 3 % 2]);
        let target = world.list_stage_machines()[seed as usize % 3];
        world.start_slow_change(if seed / 6 % 2 == 0 { build_other_workload() } else { build_workload(1) });
        match seed / 12 % 2 {
            0 => world.kill_processes([target]),
            _ => world.set_availability(target, Availability::Paused),
        }
        world.wait_until(1, |world| !world.is_fully_serving());
        world.wait_until(3, World::is_fully_serving);
        world.assert_throughout(30, World::is_fully_serving);
        assert!(world.has_phase(ChainPhase::Pending), "seed {seed}: the change was not planned again");
        world.complete_change();
        Ok(())
    });
}

#[test]
fn change_without_a_transfer_does_not_wait_for_a_slow_repair() {
    let mut world = World::start_serving(1, &[(4, WIRED_LINK); 4], false);
    let target = world.find_target();
    world.ticks_per_shard = u32::MAX;
    world.kill_processes([target]);
    world.wait_until(30, |world| world.has_phase(ChainPhase::Pending));
    let workload = build_other_workload();
    for index in 1..world.machines.len() {
        let shards = world.machines[0].shards[&workload.model].clone();
        world.machines[index].shards.insert(workload.model, shards);
        world.publish_facts(index);
    }
    world.start_slow_change(workload);
    world.wait_until(30, World::has_all_slots);
}

#[test]
fn draining_chain_takes_requests_while_the_voters_have_no_quorum() {
    for is_restarted in [false, true] {
        // The voters are the three machines without memory, since the stage's is on battery.
        let mut world =
            World::start_serving(1, &[(0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (12, WIRED_LINK)], false);
        world.set_availability(3, Availability::OnBattery);
        world.wait_until(60, |world| world.list_voter_machines() == [0, 1, 2].into());
        world.start_blocking_drain();
        world.run_seconds(1);
        world.kill_processes([1, 2]);
        if is_restarted {
            world.start_process(3);
        }
        world.wait_until(15, World::is_fully_serving);
        assert!(world.has_phase(ChainPhase::Draining));

        [1, 2].into_iter().for_each(|index| world.start_process(index));
        world.wait_until(15, |world| world.count_serving_slots() == 0);
        world.wait_until(1600, World::has_all_slots);
    }
}

/// Whether the first plan lists a chain with all slots on machines that run, are available and have room for it.
fn has_usable_standby(world: &World) -> bool {
    let mut listed =
        world.checker.newest.get_default_placement().iter_open_standby_sets().flat_map(|set| set.list_chains());
    listed.any(|chain| {
        let can_run = |stage: &Stage| {
            let machine = &world.machines[get_machine_index(stage.node)];
            machine.get_running_process().is_some()
                && machine.availability == Availability::Available
                && !is_over_budget(&chain.stages, stage.node, machine.budget_bytes)
        };
        chain.epoch == 1 && chain.slot_count == SESSION_COUNT && chain.stages.iter().all(can_run)
    })
}

/// Each seed draws a change and one fault of a stage. The transfer of a new model makes no progress until service is back.
fn interrupt_random_change(seed: u64) -> Result<(), String> {
    let mut world = World::start_with_copies(seed, 5 + seed as usize % 3);
    let stages = world.list_stage_machines();
    let [changed, target] = [(); 2].map(|()| *stages.choose(&mut world.random).unwrap());
    world.stream_start_time = world.random.random_bool(0.5).then_some(world.now);
    world.run_seconds(12);
    match world.random.random_range(0..4) {
        0 => world.start_slow_change(build_other_workload()),
        1 => world.start_slow_change(build_workload(1)),
        2 => world.set_availability(changed, Availability::Draining),
        _ => {
            world.machines[changed].budget_bytes = compute_budget_bytes(2);
            world.publish_facts(changed);
        }
    }
    let delay = Duration::from_millis(world.random.random_range(0..4000));
    world.run_for(delay)?;
    match world.random.random_range(0..4) {
        0 => world.kill_processes([target]),
        1 => world.start_process(target),
        2 => world.get_process(target).held_inputs = Some(Vec::new()),
        _ => world.set_availability(target, Availability::Paused),
    }
    world.run_seconds(1);
    world.run_until(Duration::from_secs(89), |world| world.count_serving_slots() > 0)?.ok_or("no service")?;
    world.ticks_per_shard = 1;
    if world.run_until(Duration::from_secs(90), World::has_all_slots)?.is_none() {
        // If no chain of the endless answer's plan fits the change, only the stream's end can complete it.
        let is_outgoing = |stream: &Stream| {
            let status = world.checker.newest.get_default_placement().statuses.get_row(&stream.chain_id);
            status.is_some_and(|status| matches!(status.state, ChainState::Outgoing { .. }))
        };
        let awaits_answer =
            world.is_stream_running() && world.streams.running.iter().all(is_outgoing) && !has_usable_standby(&world);
        world.stream_start_time.take_if(|_| awaits_answer).ok_or("the change is incomplete")?;
        world.run_until(Duration::from_secs(10), World::has_all_slots)?.ok_or("the change outlasts the stream")?;
    }
    Ok(())
}

#[test]
fn service_returns_within_ninety_seconds_of_a_fault_during_any_change() {
    assert_seeds_pass(48, interrupt_random_change);
}

#[test]
fn lower_budget_that_has_waited_a_minute_for_a_stream_moves_it_to_a_standby() {
    [900_207, 900_378].into_iter().for_each(|seed| interrupt_random_change(seed).unwrap());
}

#[test]
fn change_is_not_planned_again_while_streams_wait_for_a_reload() {
    let mut world = World::start_with_copies(1, 3);
    let target = world.find_target();
    world.stream_start_time = Some(world.now);
    world.run_seconds(12);
    world.start_slow_change(build_other_workload());
    world.kill_processes([target]);
    world.wait_until(20, |world| !world.has_phase(ChainPhase::Pending));
    world.load_time = Duration::from_secs(30);
    world.start_process(target);
    world.assert_throughout(30, |world| !world.has_phase(ChainPhase::Pending));
    world.wait_until(10, |world| world.is_fully_serving() && world.has_phase(ChainPhase::Pending));
}

#[test]
fn streams_outlast_a_freeze_during_which_the_planned_change_becomes_ready() {
    let mut world = World::start_serving(1, &[(4, WIRED_LINK); 4], false);
    let target = world.find_target();
    (world.request_time, world.stream_start_time) = (Duration::from_secs(1500), Some(world.now));
    world.ticks_per_shard = u32::MAX;
    world.set_availability(target, Availability::Draining);
    world.wait_until(30, |world| world.has_phase(ChainPhase::Pending));
    world.get_process(target).held_inputs = Some(Vec::new());
    world.run_seconds(10);
    world.ticks_per_shard = 1;
    world.run_seconds(15);
    world.resume_process(target);
    world.wait_until(5, World::is_stream_running);
}

#[test]
fn young_streams_of_a_draining_chain_outlast_repeated_restarts() {
    assert_seeds_pass(12, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        world.start_blocking_drain();
        let target = world.list_phase_machines(ChainPhase::Draining)[seed as usize % 3];
        for _ in 0..3 {
            world.stream_start_time = Some(world.now);
            world.run_seconds(4);
            world.kill_processes([target]);
            world.run_seconds(2);
            world.start_process(target);
            world.run_seconds(1);
            world.wait_until(10, World::is_first_chain_linked);
        }
        Ok(())
    });
}

#[test]
fn new_requests_are_served_within_two_minutes_of_the_start_of_a_drain() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_drain();
    world.ticks_per_shard = 1;
    world.run_seconds(120);
    assert!(world.count_serving_slots() > 0);
}

#[test]
fn stream_of_three_hours_outlasts_a_change_and_later_streams_do_not_postpone_it_again() {
    // Five machines hold the chains of two contexts together. Three hold only one chain.
    for (machine_count, is_other_model) in [(3, true), (3, false), (5, false)] {
        let mut world = World::start_serving(13, &vec![(4, WIRED_LINK); machine_count], false);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(11_000), Some(world.now));
        (0..machine_count).for_each(|index| world.set_cpu_share(index, Some(1)));
        world.run_seconds(5);
        match machine_count {
            3 if !is_other_model => world.start_slow_change(build_shorter_workload(1)),
            3 => {
                (0..machine_count).for_each(|index| world.install_model_files(index));
                world.start_slow_change(build_other_workload());
            }
            _ => world.select_workload(0, build_shorter_workload(1)),
        }
        world.ticks_per_shard = 1;
        world.run_seconds(90);
        world.assert_throughout(10_700, |world| world.is_first_chain_linked() && world.is_fully_serving());
        world.stream_start_time = Some(world.now);
        if !is_other_model && machine_count == 3 {
            world.wait_until(30, |world| {
                world.streams.move_count > 0 && world.is_stream_running() && world.has_all_slots()
            });
            continue;
        }
        world.wait_until(5, |world| world.has_phase(ChainPhase::Draining));
        world.assert_throughout(150, |world| world.has_phase(ChainPhase::Draining));
        world.wait_until(100, World::has_all_slots);
    }
}

#[test]
fn streams_outlast_a_restart_of_another_stage_after_a_lowered_budget() {
    assert_seeds_pass(8, |seed| {
        let mut world = World::start_with_copies(seed, 7);
        let stages = world.list_stage_machines();
        (world.request_time, world.stream_start_time) = (Duration::from_secs(1500), Some(world.now));
        world.run_seconds(12);
        // In half of the seeds, the chain is still active, since its successor cannot fetch.
        if seed % 2 == 0 {
            world.ticks_per_shard = u32::MAX;
            for index in 1..8 {
                let own_shards = world.list_stage_shards(index);
                world.machines[index].shards = [(build_workload(0).model, own_shards)].into();
                world.publish_facts(index);
            }
        }
        world.lower_budget(stages[1]);
        world.run_seconds(10);
        assert_eq!(world.has_phase(ChainPhase::Draining), seed % 2 == 1, "seed {seed}");
        let target = stages[seed as usize / 2 % 2 * 2];
        world.kill_processes([target]);
        world.run_seconds([2, 20][seed as usize / 4 % 2]);
        world.start_process(target);
        world.run_seconds(1);
        world.wait_until(10, World::is_first_chain_linked);
        Ok(())
    });
}

#[test]
fn service_returns_if_the_quorum_is_lost_between_a_drain_and_the_activation() {
    for (is_model_changed, is_restarted) in [(false, false), (false, true), (true, false)] {
        // The voters are the three machines without memory, since the stage's is on battery.
        let mut world =
            World::start_serving(1, &[(0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (12, WIRED_LINK)], false);
        world.set_availability(3, Availability::OnBattery);
        world.wait_until(60, |world| world.list_voter_machines() == [0, 1, 2].into());
        world.set_availability(3, Availability::Available);
        world.load_time = Duration::from_secs(10);
        world.start_slow_change(match is_model_changed {
            true => build_other_workload(),
            false => Workload { session_count: SESSION_COUNT - 1, ..build_workload(0) },
        });
        world.ticks_per_shard = 1;
        world.wait_until(60, |world| world.list_chain_ids().iter().all(|id| id.epoch == 2));
        world.run_seconds(1);
        assert!(world.has_phase(ChainPhase::Pending) && world.list_voter_machines() == [0, 1, 2].into());
        world.kill_processes([1, 2]);
        if is_restarted {
            world.start_process(3);
        }
        world.wait_until(30, |world| world.count_serving_slots() > 0);
        world.assert_throughout(60, |world| world.count_serving_slots() > 0);
        assert!(world.list_views().all(|view| view.workload == view.requested_workload));

        [1, 2].into_iter().for_each(|index| world.start_process(index));
        world.wait_until(30, World::has_all_slots);
        assert_eq!(world.get_epoch(), 2);
    }
}

#[test]
fn draining_chain_takes_requests_while_the_replacement_of_its_successor_fetches() {
    let mut world = World::start_serving(1, &[(4, WIRED_LINK); 3], false);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(1500), Some(world.now));
    world.start_slow_change(build_shorter_workload(1));
    world.wait_until(10, |world| world.has_phase(ChainPhase::Draining));
    world.start_slow_change(build_other_workload());
    world.wait_until(20, World::is_fully_serving);
    world.assert_throughout(120, World::is_fully_serving);
    (world.ticks_per_shard, world.stream_start_time) = (1, None);
    world.wait_until(1600, World::has_all_slots);
}

#[test]
fn new_leader_continues_the_delay_before_a_reactivation() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_drain();
    world.run_seconds(40);
    let leader = world.checker.newest.header.leader;
    let leader_index = get_machine_index(leader.unwrap());
    world.get_process(leader_index).held_inputs = Some(Vec::new());
    world.run_seconds(3);
    world.resume_process(leader_index);
    assert_ne!(world.checker.newest.header.leader, leader);
    world.wait_until(25, World::is_fully_serving);
}

#[test]
fn reactivated_chain_serves_again_right_after_a_restart_or_a_change_of_leader() {
    assert_seeds_pass(16, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        world.start_blocking_drain();
        world.wait_until(70, World::is_fully_serving);
        world.run_seconds(5);
        let leader_index = get_machine_index(world.checker.newest.header.leader.unwrap());
        let stages = world.list_phase_machines(ChainPhase::Active);
        let target = stages.get(seed as usize % 4).copied().unwrap_or(leader_index);
        world.kill_processes([target]);
        world.run_seconds(3);
        world.start_process(target);
        world.run_seconds(15);
        world.assert_throughout(90, World::is_fully_serving);
        Ok(())
    });
}

#[test]
fn chain_is_reactivated_again_in_a_change_that_follows_a_withdrawn_one() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_drain();
    world.start_slow_change(build_shorter_workload(2));
    world.run_seconds(70);
    assert!(world.is_first_chain_linked() && world.has_phase(ChainPhase::Active));
    world.select_workload(0, build_workload(0));
    world.wait_until(10, |world| !world.has_phase(ChainPhase::Pending));
    world.start_blocking_drain();
    world.wait_until(70, World::is_fully_serving);
    assert!(world.is_first_chain_linked());
}

#[test]
fn change_is_not_planned_again_while_streams_wait_for_a_returned_stage_that_fetches() {
    let mut world = World::start_with_copies(1, 3);
    let target = world.find_target();
    world.stream_start_time = Some(world.now);
    world.run_seconds(12);
    world.start_slow_change(build_other_workload());
    world.kill_processes([target]);
    world.wait_until(20, |world| !world.has_phase(ChainPhase::Pending));
    world.machines[target].shards.clear();
    world.start_process(target);
    world.assert_throughout(30, |world| !world.has_phase(ChainPhase::Pending));
    world.ticks_per_shard = 1;
    world.wait_until(10, World::is_first_chain_linked);
}

#[test]
fn stream_that_starts_during_a_reactivation_blocks_requests_for_thirty_minutes_at_most() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_model_change();
    world.wait_until(70, World::is_fully_serving);
    world.run_seconds(5);
    world.stream_start_time = Some(world.now);
    world.wait_until(5, |world| world.has_phase(ChainPhase::Draining));
    world.assert_throughout(120, World::is_stream_running);
    world.wait_until(1685, World::has_all_slots);
}

#[test]
fn reactivated_chain_serves_again_right_after_a_restart_of_all_voters() {
    for (host_count, is_other_model) in [(1, true), (3, true), (1, false), (3, false)] {
        let fleet = Vec::from_iter(
            [(0, WIRED_LINK)].into_iter().chain(vec![(12 / host_count, WIRED_LINK); host_count as usize]),
        );
        let mut world = World::start_serving(1, &fleet, false);
        if is_other_model {
            world.start_blocking_model_change()
        } else {
            world.start_blocking_drain()
        }
        world.wait_until(70, World::is_fully_serving);
        world.run_seconds(5);
        world.list_voter_machines().into_iter().for_each(|index| world.start_process(index));
        world.run_seconds(15);
        world.assert_throughout(90, |world| world.is_first_chain_linked() && world.is_fully_serving());

        // A stream that starts after the restart does not postpone the change again.
        world.stream_start_time = Some(world.now);
        if !is_other_model {
            world.wait_until(30, |world| {
                world.streams.move_count > 0 && world.is_stream_running() && world.has_all_slots()
            });
            continue;
        }
        world.wait_until(5, |world| world.has_phase(ChainPhase::Draining));
        world.assert_throughout(90, |world| world.has_phase(ChainPhase::Draining));
    }
}

#[test]
#[should_panic(expected = "known bug drain-blocks-new-requests")]
fn stream_that_starts_during_a_reactivation_blocks_no_request_for_two_minutes() {
    let mut world = World::start_with_copies(1, 3);
    world.start_blocking_model_change();
    world.wait_until(70, World::is_fully_serving);
    world.run_seconds(5);
    world.stream_start_time = Some(world.now);
    world.wait_until(5, |world| world.has_phase(ChainPhase::Draining));
    let delay = world.run_until(Duration::from_secs(120), |world| world.count_serving_slots() > 0).unwrap();
    assert!(delay.is_some(), "known bug drain-blocks-new-requests");
}

#[test]
fn stream_that_starts_during_a_reactivation_moves_to_the_chain_of_another_context() {
    assert_seeds_pass(8, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        let mut workload = build_shorter_workload(1);
        if seed % 2 == 0 {
            world.select_workload(0, std::mem::replace(&mut workload, build_workload(0)));
            world.run_seconds(30);
        }
        world.start_blocking_change(workload);
        world.wait_until(70, World::is_fully_serving);
        world.run_seconds(5);
        world.stream_start_time = Some(world.now);
        world.wait_until(5, |world| !world.has_phase(ChainPhase::Active));
        // The stream waits for a chain that a later command must not abort.
        if seed % 4 >= 2 {
            world.select_workload(0, build_shorter_workload(2));
        }
        world.wait_until(30, |world| world.streams.move_count > 0 && world.count_serving_slots() > 0);
        assert_eq!(world.streams.failure_count, 0);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known bug moved-answers-confirm-context")]
fn former_context_serves_after_a_loss_while_moved_streams_wait_for_a_longer_one() {
    // Two of the machines hold one session of the former context, and none of the longer one.
    let mut world =
        World::start_serving(1, &[(0, WIRED_LINK), (5, WIRED_LINK), (5, WIRED_LINK), (5, WIRED_LINK)], true);
    (0..world.machines.len()).for_each(|index| world.install_model_files(index));
    (world.request_time, world.stream_start_time) = (Duration::from_secs(1500), Some(world.now));
    world.load_time = Duration::from_secs(8);
    world.run_seconds(12);
    let request = world.start_model_command(0, build_long_workload(1), true);
    world.run_request(0, request).unwrap();
    world.wait_until(10, |world| world.has_phase(ChainPhase::Draining));
    world.wait_until(70, World::is_fully_serving);
    world.run_seconds(5);
    world.stream_start_time = Some(world.now);
    world.wait_until(5, |world| !world.has_phase(ChainPhase::Active));
    world.kill_processes([world.find_target()]);
    let delay = world.run_until(Duration::from_secs(150), |world| world.count_serving_slots() > 0).unwrap();
    world.select_workload(0, Workload { session_count: 1, ..build_workload(0) });
    world.wait_until(90, World::has_all_slots);
    assert!(delay.is_some(), "known bug moved-answers-confirm-context");
}

#[test]
#[should_panic(expected = "known bug drain-awaits-answers-during-model-set")]
fn drain_moves_long_streams_to_a_standby_during_a_change_of_model() {
    let mut world = World::start_with_copies(1, 4);
    let target = world.find_target();
    world.start_blocking_model_change();
    world.wait_until(70, World::is_fully_serving);
    world.set_availability(target, Availability::Draining);
    assert!(has_usable_standby(&world));
    let is_drained = |world: &World| !world.list_stage_machines().contains(&target);
    let delay = world.run_until(Duration::from_secs(150), is_drained).unwrap();
    assert!(world.is_stream_running());
    assert!(delay.is_some(), "known bug drain-awaits-answers-during-model-set");
}

#[test]
fn stream_of_25_minutes_outlasts_a_change_of_sessions_and_a_restart_with_one_plan() {
    assert_seeds_pass(12, |seed| {
        let mut world = World::start_with_copies(seed, 3);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(1500), Some(world.now));
        world.run_seconds(12);
        let epoch = world.get_epoch();
        world.start_slow_change(Workload { session_count: SESSION_COUNT - 1, ..build_workload(0) });
        world.run_seconds([0, 10, 70, 600][seed as usize % 4]);
        world.start_process(world.list_stage_machines()[seed as usize % 3]);
        world.run_seconds(1);
        world.wait_until(10, World::is_stream_running);
        world.wait_until(70, |world| world.count_serving_slots() > 0);
        world.assert_throughout(800, |world| world.is_stream_running() && world.count_serving_slots() > 0);
        world.stream_start_time = None;
        world.complete_change();
        assert_eq!((world.get_epoch(), world.streams.failure_count), (epoch + 1, 0), "{}", world.describe_plans());
        Ok(())
    });
}
