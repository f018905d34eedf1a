//! Pools whose memory is short of a mixture of experts.

use super::standbys::{LOAD_SECONDS, assert_takeover};
use crate::simulation::{
    WIRED_LINK, World, build_workload,
    machine::FIRST_MIXTURE_INDEX,
    seeds::assert_seeds_pass,
    steps::{FAULTS, Fault},
    world::Defect,
};
use layerpool_types::Availability;
use std::time::Duration;

/// Each element of `layer_counts` is the capacity of a machine. The model has 12 layers.
fn start_mixture(seed: u64, layer_counts: &[u32]) -> World {
    let mut world = World::new(seed, &Vec::from_iter(layer_counts.iter().map(|&count| (count, WIRED_LINK))), None);
    world.select_mixture();
    world
}

impl World {
    /// Replaces the selection of a new world.
    pub(super) fn select_mixture(&mut self) {
        self.install_models(0, FIRST_MIXTURE_INDEX..FIRST_MIXTURE_INDEX + 2);
        self.wait_until(10, |world| world.last_result.is_some());
        self.select_workload(0, build_workload(FIRST_MIXTURE_INDEX));
    }

    pub(super) fn sum_on_disk_bytes(&self) -> u64 {
        let chains = self.checker.newest.get_default_placement().chains.iter_rows();
        chains.flat_map(|(_, chain)| &chain.stages).map(|stage| stage.get_on_disk_bytes()).sum()
    }
}

#[test]
fn short_pool_serves_all_slots_once_no_machine_arrives() {
    assert_seeds_pass(8, |seed| {
        let mut world = start_mixture(seed, &[3, 3, 3]);
        world.assert_throughout(25, |world| world.list_chain_ids().is_empty());
        world.wait_until(20, World::has_all_slots);
        assert!(world.sum_on_disk_bytes() > 0);
        let ids = world.list_chain_ids();
        world.assert_throughout(300, |world| world.list_chain_ids() == ids && world.is_fully_serving());
        Ok(())
    });
}

#[test]
fn machines_that_arrive_in_turn_never_page() {
    let mut world = start_mixture(1, &[5, 4, 1, 1, 1]);
    world.kill_processes(2..5);
    for index in 2..5 {
        world.assert_throughout(20, |world| world.list_chain_ids().is_empty());
        world.erase_disk(index);
    }
    world.wait_until(20, World::has_all_slots);
    assert_eq!(world.sum_on_disk_bytes(), 0);
}

#[test]
fn machine_that_boots_late_after_a_power_cut_causes_no_paging() {
    let mut world = start_mixture(1, &[3; 4]);
    world.wait_until(20, World::has_all_slots);
    world.run_seconds(60);
    let ids = world.list_chain_ids();
    world.kill_processes(0..4);
    (0..3).for_each(|index| world.start_process(index));
    world.assert_throughout(90, |world| world.list_chain_ids() == ids);
    world.start_process(3);
    world.wait_until(30, World::has_all_slots);
    assert_eq!(world.list_chain_ids(), ids);
}

#[test]
fn stream_continues_from_disk_after_any_loss_and_returns_to_memory_with_the_machine() {
    assert_seeds_pass(32, |seed| {
        let mut world = start_mixture(seed, &[3; 4]);
        world.wait_until(20, World::has_all_slots);
        world.run_seconds(15);
        (world.request_time, world.stream_start_time) = (Duration::from_secs(10_000), Some(world.now));
        world.load_time = Duration::from_secs(LOAD_SECONDS);
        world.run_seconds(1);
        let target = world.list_stage_machines()[seed as usize / 4 % 4];
        world.start_fault(FAULTS[seed as usize % 4], target);
        assert_takeover(&mut world);
        world.wait_until(5, |world| world.is_fully_serving() && world.sum_on_disk_bytes() > 0);
        world.end_fault(target);
        world.run_seconds(60);
        assert!(world.is_stream_running(), "seed {seed}");
        assert_eq!(world.sum_on_disk_bytes(), 0, "seed {seed}: the stream has not returned to its former chain");
        world.stream_start_time = None;
        world.wait_until(60, |world| world.has_all_slots() && world.sum_on_disk_bytes() == 0);
        Ok(())
    });
}

#[test]
fn former_chain_serves_again_with_a_running_stream_after_its_machine_restarts_with_a_larger_budget() {
    let mut world = start_mixture(1, &[3; 4]);
    world.wait_until(20, World::has_all_slots);
    world.run_seconds(15);
    (world.request_time, world.stream_start_time) = (Duration::from_secs(10_000), Some(world.now));
    world.run_seconds(1);
    let ids = world.list_chain_ids();
    world.start_fault(Fault::Kill, 3);
    world.wait_until(20, |world| world.is_fully_serving() && world.sum_on_disk_bytes() > 0);
    world.machines[3].budget_bytes *= 4;
    world.end_fault(3);
    world.wait_until(30, |world| world.is_fully_serving() && world.list_chain_ids() == ids);
    assert!(world.is_stream_running());
}

#[test]
fn chain_with_experts_on_disk_has_standbys_too() {
    let mut world = start_mixture(1, &[5, 4, 1, 1]);
    world.wait_until(50, World::has_all_slots);
    world.run_seconds(15);
    world.stream_start_time = Some(world.now);
    world.run_seconds(1);
    let on_disk_bytes = world.sum_on_disk_bytes();
    world.start_fault(Fault::Kill, 3);
    assert_takeover(&mut world);
    world.wait_until(5, |world| world.is_fully_serving() && world.sum_on_disk_bytes() > on_disk_bytes);
}

#[test]
fn drain_and_lower_budget_keep_all_slots() {
    let changes: [fn(&mut World); 2] =
        [|world| world.set_availability(2, Availability::Draining), |world| world.lower_budget(2)];
    for change_machine in changes {
        let mut world = start_mixture(1, &[3; 4]);
        world.wait_until(20, World::has_all_slots);
        world.run_seconds(30);
        change_machine(&mut world);
        world.wait_until(30, |world| world.has_all_slots() && world.sum_on_disk_bytes() > 0);
    }
}

#[test]
fn pinned_weights_beyond_the_budget_are_caught() {
    let mut world = World::new(1, &[(3, WIRED_LINK); 3], Some(Defect::UncountedPinnedWeights));
    let result = world.run_for(Duration::from_secs(60));
    assert!(result.as_ref().is_err_and(|error| error.contains("over the budget")), "{result:?}");
}
