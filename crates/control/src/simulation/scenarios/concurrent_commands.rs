//! An owner's command beside a `model set` or a fault, under a running stream.

use super::standbys::{start_stream, start_stream_with_two_spares};
use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        machine::{LAYER_COUNT, SESSION_COUNT},
        seeds::{assert_faster_group_seeds_pass, assert_seeds_pass},
        steps::{FAULTS, Fault, build_host_fleet, build_other_workload, build_shorter_workload},
    },
};
use layerpool_types::{Availability, ChainPhase, LinkEstimate};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Drain,
    Memory,
    Pause,
    SetModel,
    SetContext,
    SetSessions,
}

impl World {
    /// Returns before the command has taken effect. An owner's command runs on machine `index`.
    fn start_command(&mut self, command: Command, index: usize) {
        let workload = match command {
            Command::Drain => return self.set_availability(index, Availability::Draining),
            Command::Memory => return self.lower_budget(index),
            Command::Pause => return self.set_availability(index, Availability::Paused),
            Command::SetModel => build_other_workload(),
            Command::SetContext => build_shorter_workload(1),
            Command::SetSessions => Workload { session_count: SESSION_COUNT - 1, ..build_workload(0) },
        };
        let request = self.start_model_command(0, workload, true);
        self.submit_request(0, request);
    }
}

/// The number of hosts and the layers of each. Without any one host, they hold the model once, and not twice.
const SMALL_FLEETS: [(usize, u32); 4] = [(4, 4), (5, 4), (3, 6), (2, 12)];
/// These then hold it twice.
const LARGE_FLEETS: [(usize, u32); 2] = [(4, 12), (8, 4)];

fn run_commands(seed: u64, owner_command: Command, fleets: &[(usize, u32)]) -> Result<(), String> {
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    // Machine 0 has the model files and no memory.
    let (host_count, layer_count) = *fleets.choose(random).unwrap();
    let mut fleet = vec![(layer_count, WIRED_LINK); host_count + 1];
    fleet[0].0 = 0;
    let mut world = World::start_serving(seed, &fleet, true);
    let index = *world.list_stage_machines().choose(random).unwrap();
    (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
    let mut draw_duration = |limits_ms: &[u64]| {
        let limit_ms = *limits_ms.choose(random).unwrap();
        Duration::from_millis(random.random_range(0..limit_ms))
    };
    world.load_time = draw_duration(&[300, 4000]);
    world.planning_time = draw_duration(&[1, 300]);
    world.streams.move_delay = draw_duration(&[300, 2000]);
    let delay = draw_duration(&[500, 2000, 8000]);
    world.run_seconds(2);

    let model_command = [Command::SetModel, Command::SetContext, Command::SetSessions][seed as usize % 3];
    let mut commands = [owner_command, model_command];
    commands.rotate_left(seed as usize / 3 % 2);
    world.start_command(commands[0], index);
    world.run_for(delay)?;
    // The remaining machines do not hold both chains. `stream_of_a_replaced_model_outlasts_a_pause_without_spare_memory` has this case.
    let has_replaced_model = commands == [Command::SetContext, Command::Pause]
        && (host_count as u32 - 1) * layer_count < 2 * LAYER_COUNT
        && world.streams.failure_count == 0
        && world.checker.newest.get_served_workload().is_some_and(|served| **served != build_workload(0));
    let is_still_stage = world.list_stage_machines().contains(&index);
    if commands[1] != Command::Memory || is_still_stage {
        world.start_command(commands[1], index);
    }
    let describe_failure = |world: &World, failure| {
        format!("{failure} after {commands:?} on machine {index}, {delay:?} apart\n{}", world.describe_plans())
    };
    let loss_time = world.run_until(Duration::from_secs(45), |world| world.streams.failure_count > 0)?;
    if (loss_time.is_some() || !world.is_stream_running()) && !has_replaced_model {
        return Err(describe_failure(&world, "the stream does not run"));
    }
    (world.request_time, world.stream_start_time) = (Duration::from_secs(1), None);
    let time = world.run_until(Duration::from_secs(700), World::has_all_slots)?;
    time.map(drop).ok_or_else(|| describe_failure(&world, "the change is incomplete"))
}

/// A drain, two model commands and a fault of under 30 s, in a random order.
fn run_commands_and_fault(seed: u64) -> Result<(), String> {
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let (host_count, layer_count) = *[(4, 4), (5, 4), (4, 8), (3, 12)].choose(random).unwrap();
    let mut world = start_stream(seed, &[vec![(0, WIRED_LINK)], vec![(layer_count, WIRED_LINK); host_count]].concat());
    world.load_time = Duration::from_millis(*[300, 8000].choose(random).unwrap());
    world.streams.move_delay = Duration::from_millis(200);
    let model_commands = [Command::SetModel, Command::SetContext, Command::SetSessions];
    let mut events = vec![None, Some(Command::Drain)];
    events.extend([(); 2].map(|()| model_commands.choose(random).copied()));
    events.shuffle(random);
    let (mut description, mut fault_end) = (String::new(), None);
    let run_for = |world: &mut World, duration: Duration, fault_end: &mut Option<(Duration, usize)>| {
        let end_time = world.now + duration;
        if let Some((time, target)) = fault_end.take_if(|(time, _)| *time <= end_time) {
            world.run_for(time.saturating_sub(world.now))?;
            world.end_fault(target);
        }
        world.run_for(end_time.saturating_sub(world.now))
    };
    for event in events {
        let index = *world.list_stage_machines().choose(random).unwrap();
        description += &format!("{event:?} on machine {index} at {:?}; ", world.now);
        if let Some(command) = event {
            world.start_command(command, index);
        } else {
            let (fault, duration) = (*FAULTS.choose(random).unwrap(), Duration::from_secs(random.random_range(1..25)));
            description += &format!("it is {fault:?} for {duration:?}; ");
            world.start_fault(fault, index);
            fault_end = Some((world.now + duration, index));
        }
        let max_delay_ms = *[500, 4000, 15_000].choose(random).unwrap();
        run_for(&mut world, Duration::from_millis(random.random_range(0..max_delay_ms)), &mut fault_end)?;
    }
    run_for(&mut world, Duration::from_secs(60), &mut fault_end)?;
    let time = world.run_until(Duration::from_secs(10), World::is_stream_running)?;
    time.map(drop).ok_or_else(|| format!("the stream does not run after {description}\n{}", world.describe_plans()))
}

#[test]
fn stream_outlasts_a_short_fault_among_three_commands() {
    assert_seeds_pass(100, run_commands_and_fault);
}

#[test]
fn stream_outlasts_a_short_fault_among_three_commands_with_the_default_group_policy() {
    assert_faster_group_seeds_pass(8, run_commands_and_fault);
}

#[test]
fn new_leader_awaits_a_stream_that_was_moving_to_a_group() {
    run_commands_and_fault(1_000_001_055).unwrap();
}

#[test]
fn change_of_sessions_awaits_a_stream_that_has_left_its_replaced_chain() {
    run_commands_and_fault(1_000_005_250).unwrap();
}

#[test]
fn stream_outlasts_a_drain_beside_a_model_command() {
    assert_seeds_pass(60, |seed| run_commands(seed, Command::Drain, &SMALL_FLEETS));
}

#[test]
fn stream_outlasts_a_lower_budget_beside_a_model_command() {
    assert_seeds_pass(60, |seed| run_commands(seed, Command::Memory, &SMALL_FLEETS));
}

#[test]
fn stream_outlasts_a_pause_beside_a_model_command() {
    assert_seeds_pass(60, |seed| run_commands(seed, Command::Pause, &SMALL_FLEETS));
}

#[test]
fn stream_outlasts_any_pause_beside_a_model_command_with_memory_for_both_chains() {
    assert_seeds_pass(60, |seed| run_commands(seed, Command::Pause, &LARGE_FLEETS));
}

/// The new model's chain spreads over the standby's machines, and has long streams too.
#[test]
#[should_panic(expected = "known bug replaced-model-has-no-standby")]
fn stream_of_a_replaced_model_outlasts_a_pause_beside_long_streams_of_the_new_one() {
    // These seeds run `SetModel` first.
    let result = (3..600).step_by(6).try_for_each(|seed| run_commands(seed, Command::Pause, &[(6, 6)]));
    let failure = result.err().unwrap_or_default();
    assert!(!failure.starts_with("the stream does not run"), "known bug replaced-model-has-no-standby: {failure}");
    assert_eq!(failure, "");
}

/// Returns once the model of `command` serves beside the chain of a running stream, with the machines of that chain.
fn replace_model_of_stream(seed: u64, command: Command, fleet: &[(u32, LinkEstimate)]) -> Option<(World, Vec<usize>)> {
    let mut world = start_stream(seed, fleet);
    let stages = world.list_stage_machines();
    world.start_command(command, 0);
    let is_replaced =
        |world: &World| world.list_views().all(|view| view.workload.as_deref() != Some(&build_workload(0)));
    world.run_until(Duration::from_secs(60), is_replaced).unwrap()?;
    assert!(world.is_stream_running());
    Some((world, stages))
}

#[test]
fn stream_of_a_replaced_model_outlasts_a_pause() {
    let (mut world, stages) = replace_model_of_stream(1, Command::SetModel, &[(12, WIRED_LINK); 4]).unwrap();
    world.start_command(Command::Pause, stages[0]);
    world.run_seconds(45);
    assert!(world.is_stream_running(), "{}", world.describe_plans());
}

#[test]
#[should_panic(expected = "known bug replaced-model-has-no-standby")]
fn stream_of_a_replaced_model_outlasts_a_pause_without_spare_memory() {
    // Any two of the machines hold one model, and not both.
    let fleet = [vec![(0, WIRED_LINK)], vec![(10, WIRED_LINK); 3]].concat();
    let (mut world, stages) = replace_model_of_stream(1, Command::SetModel, &fleet).unwrap();
    world.start_command(Command::Pause, stages[0]);
    world.run_seconds(45);
    assert!(world.is_fully_serving());
    assert!(world.is_stream_running(), "known bug replaced-model-has-no-standby");
}

#[test]
fn stream_of_a_replaced_model_outlasts_the_loss_of_any_stage() {
    let scenario_count = AtomicU32::new(0);
    assert_seeds_pass(120, |seed| {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let (host_count, layer_count) = *[(4, 12), (6, 6), (8, 4), (5, 9), (7, 8)].choose(random).unwrap();
        let fleet = [vec![(0, WIRED_LINK)], vec![(layer_count, WIRED_LINK); host_count]].concat();
        let command = *[Command::SetModel, Command::SetContext].choose(random).unwrap();
        // Otherwise the new chain waits for the memory of the stream's.
        let Some((mut world, stages)) = replace_model_of_stream(seed, command, &fleet) else { return Ok(()) };
        scenario_count.fetch_add(1, Ordering::Relaxed);
        world.streams.move_delay = Duration::from_millis(random.random_range(0..2000));
        world.run_seconds(random.random_range(0..20));
        let (target, fault) = (*stages.choose(random).unwrap(), FAULTS.get(random.random_range(0..5)));
        match fault {
            Some(fault) => world.start_fault(*fault, target),
            None => world.start_command(Command::Pause, target),
        }
        // The chains of the new model have only short requests.
        let (chain_id, request_time) = (world.streams.running[0].chain_id, world.request_time);
        world.request_time = Duration::from_secs(1);
        world.run_until(Duration::from_secs(80), |world| !world.list_chain_ids().contains(&chain_id))?;
        world.request_time = request_time;
        let has_moved = |world: &World| world.streams.move_count > 0 && world.is_stream_running();
        if world.run_until(Duration::from_secs(20), has_moved)?.is_none() {
            return Err(format!(
                "{fault:?} of {target} among {host_count} x {layer_count}\n{}",
                world.describe_plans()
            ));
        }
        world.assert_throughout(90, World::is_stream_running);
        assert!(world.is_fully_serving(), "{}", world.describe_plans());
        (world.request_time, world.stream_start_time) = (Duration::from_secs(1), None);
        world.run_seconds(5);
        assert!(world.checker.newest.get_served_workload().is_some_and(|served| **served != build_workload(0)));
        Ok(())
    });
    assert!(scenario_count.into_inner() > 0);
}

#[test]
fn stream_outlasts_a_freeze_of_its_first_stage_beside_a_change_of_context() {
    assert_seeds_pass(40, |seed| {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let (host_count, layer_count) = *[(4, 4), (5, 4), (3, 6), (6, 6), (3, 12)].choose(random).unwrap();
        let mut world =
            start_stream(seed, &[vec![(0, WIRED_LINK)], vec![(layer_count, WIRED_LINK); host_count]].concat());
        world.load_time = Duration::from_millis(*[300, 4000].choose(random).unwrap());
        world.streams.move_delay = Duration::from_millis(random.random_range(0..2000));
        let first_stage = world.list_stage_machines()[0];
        world.start_command(Command::SetContext, 0);
        world.wait_until(30, |world| world.has_phase(ChainPhase::Draining));
        world.run_for(Duration::from_millis(random.random_range(0..3000)))?;
        world.start_fault(Fault::Freeze, first_stage);
        world.run_seconds(random.random_range(1..30));
        world.end_fault(first_stage);
        world.run_seconds(30);
        world.is_stream_running().then_some(()).ok_or_else(|| world.describe_plans())
    });
}

#[test]
fn stream_whose_router_is_absent_outlasts_two_commands_however_new_the_router_or_the_leader() {
    assert_seeds_pass(24, |seed| {
        let fleet = [vec![(0, WIRED_LINK); 7], vec![(12, WIRED_LINK); 3]].concat();
        let mut world = start_stream(seed, &fleet);
        let router = (1..7).find(|index| !world.list_voter_machines().contains(index)).unwrap();
        (world.load_time, world.request_time) = (Duration::from_millis(300), Duration::from_secs(1));
        world.run_seconds(seed / 2 % 3);
        world.streams.router = Some(world.machines[router].id);
        let has_new_leader = seed % 2 == 1;
        world.run_for(Duration::from_millis(if has_new_leader { 4000 } else { 400 }))?;
        let target = world.find_target();
        assert_ne!(target, world.get_leader_index());
        world.start_fault(Fault::Freeze, router);
        world.start_fault(Fault::Kill, target);
        world.wait_until(20, |world| !world.list_stage_machines().contains(&target) && world.is_fully_serving());
        if has_new_leader {
            world.run_seconds(seed / 2 % 3);
            let leader = world.get_leader_index();
            world.start_fault(Fault::Freeze, leader);
            world.wait_until(10, |world| world.get_leader_index() != leader);
            world.end_fault(leader);
        }
        world.start_command(Command::SetModel, 0);
        world.run_seconds(25);
        world.request_time = Duration::from_secs(600);
        world.end_fault(router);
        world.wait_until(10, World::is_stream_running);
        world.assert_throughout(30, World::is_stream_running);
        Ok(())
    });
}

#[test]
fn stream_whose_router_is_absent_outlasts_the_loss_of_the_leader_that_ran_it_and_a_model_command() {
    let fleet = [(0, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK), (0, WIRED_LINK)];
    let start_cluster = |seed| {
        let mut world = World::start_unprotected_stream(seed, &fleet);
        world.start_fault(Fault::Freeze, 0);
        world.wait_until(10, |world| world.get_leader_index() != 0);
        world.end_fault(0);
        world.wait_until(10, World::has_converged);
        (world.get_leader_index() == 1 && world.list_voter_machines() == [0, 1, 2].into()).then_some(world)
    };
    let mut world = (0..100).find_map(start_cluster).unwrap();
    assert_eq!(world.list_stage_machines(), [1]);
    (world.stream_start_time, world.streams.router) = (Some(world.now), Some(world.machines[3].id));
    world.run_seconds(1);
    world.start_fault(Fault::Freeze, 3);
    world.start_fault(Fault::Kill, 1);
    world.wait_until(20, |world| world.list_stage_machines() == [2] && world.is_fully_serving());
    world.start_command(Command::SetModel, 0);
    world.run_seconds(25);
    world.request_time = Duration::from_secs(600);
    world.end_fault(3);
    world.wait_until(10, World::is_stream_running);
}

#[test]
fn stream_whose_router_is_absent_outlasts_a_drain_and_a_model_command() {
    assert_seeds_pass(12, |seed| {
        let mut world = start_stream(seed, &[build_host_fleet(4), vec![(0, WIRED_LINK)]].concat());
        world.streams.router = Some(world.machines[5].id);
        // Only periodic reports name the routers.
        world.run_seconds(4);
        world.start_fault([Fault::Freeze, Fault::Partition][seed as usize % 2], 5);
        world.start_command(Command::Drain, world.find_target());
        world.run_seconds(2);
        world.start_command([Command::SetContext, Command::SetModel][seed as usize / 2 % 2], 0);
        world.run_seconds([5, 15, 40][seed as usize / 4 % 3]);
        world.end_fault(5);
        world.wait_until(10, World::is_stream_running);
        world.assert_throughout(30, World::is_stream_running);
        Ok(())
    });
}

#[test]
fn stream_outlasts_the_loss_of_a_stage_at_the_start_of_a_drain_of_another() {
    assert_seeds_pass(24, |seed| {
        let mut world = start_stream(seed, &build_host_fleet(5));
        let stages = world.list_stage_machines();
        let (drained, target) = (stages[seed as usize % 3], stages[(seed as usize + 1) % 3]);
        match FAULTS.get(seed as usize / 3 % 5) {
            Some(fault) => world.start_fault(*fault, target),
            None => world.start_command(Command::Pause, target),
        }
        world.start_command(Command::Drain, drained);
        world.wait_until(20, |world| world.streams.move_count > 0 && world.is_stream_running());
        world.assert_throughout(60, |world| world.streams.failure_count == 0);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(1), None);
        world.wait_until(60, |world| !world.list_stage_machines().contains(&drained));
        Ok(())
    });
}

/// `withdraw_spare` is given the only spare on which the stream's plan covers the lost stage.
fn lose_stage_after_its_spare(withdraw_spare: fn(&mut World, usize)) {
    let (mut world, target, spare) = start_stream_with_two_spares();
    withdraw_spare(&mut world, spare);
    world.run_seconds(60);
    world.kill_processes([target]);
    world.run_seconds(90);
    assert!(world.is_fully_serving());
    assert!(world.is_stream_running(), "known bug streams-fail-beside-two-commands");
}

#[test]
#[should_panic(expected = "known bug streams-fail-beside-two-commands")]
fn stream_outlasts_the_loss_of_a_stage_after_the_drain_of_its_spare() {
    lose_stage_after_its_spare(|world, spare| world.start_command(Command::Drain, spare));
}

#[test]
#[should_panic(expected = "known bug streams-fail-beside-two-commands")]
fn stream_outlasts_the_loss_of_a_stage_after_its_spare_has_lowered_its_budget() {
    lose_stage_after_its_spare(|world, spare| {
        world.machines[spare].budget_bytes /= 4;
        world.publish_facts(spare);
    });
}

#[test]
fn stream_outlasts_a_restart_of_the_stage_that_has_lowered_its_budget() {
    assert_seeds_pass(18, |seed| {
        let mut world = start_stream(seed, &build_host_fleet([4, 7][seed as usize / 3 % 2]));
        let stages = world.list_stage_machines();
        let index = stages[seed as usize % stages.len()];
        world.start_command(Command::Memory, index);
        world.run_seconds(10);
        world.kill_processes([index]);
        world.run_seconds([0, 2, 5][seed as usize / 6 % 3]);
        world.start_process(index);
        world.run_seconds(20);
        world.is_stream_running().then_some(()).ok_or_else(|| world.describe_plans())
    });
}

#[test]
fn stream_outlasts_a_lower_budget_of_the_machine_that_loads_its_next_chain() {
    let mut world = start_stream(1, &[(0, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK)]);
    world.load_time = Duration::from_secs(20);
    world.start_command(Command::Drain, world.find_target());
    world.wait_until(10, |world| !world.is_stream_running());
    world.run_seconds(5);
    world.start_command(Command::Memory, world.find_target());
    world.wait_until(25, World::is_stream_running);
    world.assert_throughout(60, World::is_stream_running);
}

#[test]
fn stream_leaves_a_standby_that_fails_to_load_while_a_model_command_waits() {
    let mut world = start_stream(1, &build_host_fleet(4));
    let drained = world.find_target();
    world.load_time = Duration::from_secs(20);
    world.start_command(Command::Drain, drained);
    world.wait_until(10, |world| !world.is_stream_running());
    world.start_command(Command::SetContext, 0);
    world.set_availability(drained, Availability::Available);
    world.run_seconds(3);
    world.start_command(Command::Pause, world.find_target());
    world.wait_until(30, World::is_stream_running);
}

#[test]
fn standby_of_a_stream_is_not_given_up_for_a_chain_that_its_plan_does_not_list() {
    [326, 1003, 1454].into_iter().for_each(|seed| run_commands_and_fault(seed).unwrap());
}

#[test]
fn change_that_awaits_an_absent_router_names_it_and_keeps_its_stream() {
    for command in [Command::SetContext, Command::Memory] {
        let mut world =
            start_stream(1, &[(0, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK), (0, WIRED_LINK)]);
        world.streams.router = Some(world.machines[4].id);
        world.run_seconds(4);
        world.start_fault(Fault::Freeze, 4);
        world.start_command(Command::Drain, world.find_target());
        world.run_seconds(10);
        world.start_command(command, world.find_target());
        world.run_seconds(10);
        let view = &world.get_process(0).view;
        assert!(view.is_awaiting_stage && view.explanation.contains("node-4"), "{command:?}: {}", view.explanation);
        world.end_fault(4);
        world.wait_until(10, World::is_stream_running);
        world.assert_throughout(30, World::is_stream_running);
    }
}
