//! Random changes between models of different depths and contexts under faults, while chains on demand, replicas, a draft
//! model and added models are in use.

use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        seeds::{assert_faster_group_seeds_pass, assert_group_seeds_pass, assert_seeds_pass},
        steps::{FAULTS, build_host_fleet},
    },
};
use layerpool_types::{Availability, DraftModel};
use rand::{Rng, seq::IndexedRandom};
use std::time::Duration;

const CHANGE_COUNT: usize = 6;
const ADDED_NAMES: [&str; 2] = ["first", "second"];
/// Covers the period for which requests must queue, and the interval between two searches.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(45);
/// Covers the largest penalty.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1200);

/// Model 1 runs as replicas. The others have one session, so that two requests form a queue.
fn draw_workload(world: &mut World) -> Workload {
    let (model_index, context_tokens) =
        (world.random.random_range(1..5), [3072, 6144][world.random.random_range(0..2)]);
    let workload = build_workload(model_index);
    if model_index == 1 { workload } else { Workload { session_count: 1, context_tokens, ..workload } }
}

fn run_changes(seed: u64) -> Result<(), String> {
    let mut world = World::new(seed, &build_host_fleet(15), None);
    world.install_models(0, 0..8);
    world.run_until(DEMAND_TIMEOUT, World::has_recovered)?;
    let Workload { model: hash, profile, .. } = build_workload(5);
    for _ in 0..CHANGE_COUNT {
        let (name, model_index) = (ADDED_NAMES[world.random.random_range(0..2)], world.random.random_range(5..8));
        let request = world.build_addition(name, (model_index > 5).then(|| build_workload(model_index)));
        world.submit_request(0, request);
        world.run_for(Duration::from_secs(1))?;

        let workload = draw_workload(&mut world);
        let request = match world.random.random() {
            true => world.start_draft_command(workload.clone(), DraftModel { hash, profile: profile.clone() }),
            false => world.start_model_command(0, workload.clone(), false),
        };
        world.submit_request(0, request);
        if world.random.random_bool(0.5) {
            let (fault, target) = (*FAULTS.choose(&mut world.random).unwrap(), world.random.random_range(1..16));
            let [delay, duration] =
                [5000, 20_000].map(|limit| Duration::from_millis(world.random.random_range(0..limit)));
            world.run_for(delay)?;
            world.start_fault(fault, target);
            world.run_for(duration)?;
            world.end_fault(target);
        }
        // The next change follows the first chain on demand at once.
        (world.request_count, world.stream_start_time) = (2, Some(world.now));
        world.run_until(DEMAND_TIMEOUT, |world| {
            let has_workload = world.checker.newest.get_served_workload().is_some_and(|served| **served == workload);
            has_workload && world.count_serving_slots() > 1
        })?;
    }
    (world.request_count, world.stream_start_time) = (0, None);
    let has_recovered = |world: &World| {
        let state = &world.checker.newest;
        let added_count = state.added_models.iter_rows().filter(|(_, model)| model.selection.is_some()).count();
        world.has_recovered()
            && state
                .get_requested_workload()
                .is_some_and(|workload| world.count_serving_slots() >= workload.session_count)
            && world.list_serving_added_chains().len() == added_count
            && world.iter_added_chains().count() == added_count
    };
    let request = world.start_model_command(0, Workload { session_count: 1, ..build_workload(0) }, false);
    world.submit_request(0, request);
    world.run_for(Duration::from_secs(5))?;
    world
        .run_until(RECOVERY_TIMEOUT, has_recovered)?
        .map(drop)
        .ok_or_else(|| format!("no recovery:\n{}", world.describe_plans()))
}

#[test]
fn every_chain_has_its_own_model_through_random_changes() {
    assert_seeds_pass(16, run_changes);
}

#[test]
fn every_chain_has_its_own_model_through_random_changes_with_the_default_group_policy() {
    assert_faster_group_seeds_pass(2, run_changes);
}

#[test]
fn every_group_has_its_own_model_through_random_changes() {
    assert_group_seeds_pass(4, run_changes);
}

/// Each round runs a stream on the default model and on two added ones, and then takes one machine away for a while.
fn run_losses(seed: u64) -> Result<(), String> {
    // Any three hosts hold all models.
    let fleet = [vec![(0, WIRED_LINK)], vec![(10, WIRED_LINK); 5]].concat();
    let mut world = World::new(seed, &fleet, None);
    world.install_models(0, 0..8);
    world.run_until(DEMAND_TIMEOUT, World::has_recovered)?;
    let Workload { model: hash, profile, .. } = build_workload(5);
    world.select_draft(DraftModel { hash, profile });
    for (name, model_index) in ADDED_NAMES.into_iter().zip(6..) {
        world.run_request(0, world.build_addition(name, Some(build_workload(model_index)))).unwrap();
    }
    let is_settled = |world: &World| {
        world.has_all_slots() && world.list_serving_added_chains().len() == 2 && world.iter_added_chains().count() == 2
    };
    for _ in 0..CHANGE_COUNT {
        // Plans list their substitute standbys within this time.
        world.run_for(Duration::from_secs(70))?;
        world
            .run_until(RECOVERY_TIMEOUT, is_settled)?
            .ok_or_else(|| format!("no recovery:\n{}", world.describe_plans()))?;
        (world.request_time, world.stream_start_time) = (Duration::from_secs(600), Some(world.now));
        world.start_added_streams();
        world.run_for(Duration::from_secs(2))?;
        let (target, fault) = (world.random.random_range(1..6), FAULTS.get(world.random.random_range(0..5)));
        match fault {
            Some(fault) => world.start_fault(*fault, target),
            None => world.set_availability(target, Availability::Paused),
        }
        world.run_for(Duration::from_secs(45))?;
        if !world.is_stream_running()
            || !world.streams.added.iter().all(|stream| world.is_chain_linked(stream.chain_id))
        {
            return Err(format!("a stream does not run after {fault:?} of {target}\n{}", world.describe_plans()));
        }
        world.end_fault(target);
        world.set_availability(target, Availability::Available);
        (world.request_time, world.stream_start_time, world.streams.added) = (Duration::from_secs(1), None, Vec::new());
    }
    Ok(())
}

#[test]
fn streams_of_all_models_outlast_the_loss_of_any_machine() {
    assert_seeds_pass(16, run_losses);
}

#[test]
fn streams_of_all_models_outlast_the_loss_of_any_member() {
    assert_group_seeds_pass(4, run_losses);
}
