//! Random changes between models of different depths and contexts under faults, while chains on demand, replicas, a draft
//! model and added models are in use.

use crate::{
    Workload,
    simulation::{
        World, build_workload,
        seeds::assert_seeds_pass,
        steps::{FAULTS, build_host_fleet},
    },
};
use layerpool_types::DraftModel;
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
