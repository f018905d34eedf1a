//! Stages whose shards exceed a lowered `--disk`. A simulated machine evicts nothing.

use crate::simulation::{
    machine::{LAYER_COUNT, WIRED_LINK, build_workload, get_machine_index},
    world::World,
};
use layerpool_planner::sum_shard_disk_bytes;
use layerpool_types::Availability;

/// Less than one layer.
const LOW_DISK_BYTES: u64 = 1_000_000;

impl World {
    /// Machine 0 has the model files and no layers. The last of `layer_counts` is resumed after the first plan, as a spare.
    fn start_with_spare(layer_counts: &[u32]) -> Self {
        let fleet = Vec::from_iter([0].iter().chain(layer_counts).map(|&layer_count| (layer_count, WIRED_LINK)));
        let mut world = World::new(3, &fleet, None);
        world.has_backups = false;
        world.set_availability(layer_counts.len(), Availability::Paused);
        world.wait_until(20, World::has_all_slots);
        world.set_availability(layer_counts.len(), Availability::Available);
        world
    }

    fn exceeds_disk_budget(&self, index: usize) -> bool {
        let machine = &self.machines[index];
        let stages =
            self.checker.newest.get_default_placement().chains.iter_rows().flat_map(|(_, chain)| &chain.stages);
        let keys = stages.filter(|stage| stage.node == machine.id).flat_map(|stage| stage.list_shards(LAYER_COUNT));
        sum_shard_disk_bytes(&build_workload(0).profile, keys) > machine.disk_budget_bytes
    }

    /// Runs for a minute, in which each machine declares whether its stages exceed its disk budget.
    fn run_with_budget_problems(&mut self) {
        for _ in 0..60 {
            for index in 0..self.machines.len() {
                self.machines[index].storage.budget_problem = self.exceeds_disk_budget(index).then(String::new);
                self.publish_facts(index);
            }
            self.run_seconds(1);
        }
    }
}

#[test]
fn layers_do_not_alternate_between_two_machines_that_exceed_their_disk_budgets() {
    for is_source in [false, true] {
        let mut world = World::start_with_spare(&[12, 12]);
        for index in [1, 2] {
            world.install_model_files(index);
            world.machines[index].disk_budget_bytes = LOW_DISK_BYTES;
            world.machines[index].storage.source_models.extend(is_source.then(|| build_workload(0).model));
        }
        world.run_with_budget_problems();
        assert_eq!((world.has_new_chain(), world.list_stage_machines().len()), (false, 1), "is_source: {is_source}");
        assert!(world.is_fully_serving() && world.get_epoch() <= 2);
    }
}

#[test]
fn source_takes_the_layers_of_a_stage_that_exceeds_its_disk_budget_without_needing_disk_space() {
    let mut world = World::start_with_spare(&[12, 12]);
    let (stage, source) = (1, 2);
    world.install_model_files(source);
    world.machines[source].storage.source_models.push(build_workload(0).model);
    [stage, source].into_iter().for_each(|index| world.machines[index].disk_budget_bytes = LOW_DISK_BYTES);
    world.run_with_budget_problems();
    assert_eq!((world.get_epoch(), world.list_stage_machines()), (2, vec![source]));
}

#[test]
fn one_of_two_stages_that_exceed_their_disk_budgets_moves_to_the_only_spare() {
    let mut world = World::start_with_spare(&[4; 4]);
    let stages = world.list_stage_machines();
    stages[..2].iter().for_each(|&index| world.machines[index].disk_budget_bytes = LOW_DISK_BYTES);
    world.run_with_budget_problems();
    assert_eq!(stages.iter().filter(|&&index| world.exceeds_disk_budget(index)).count(), 1);
    assert_eq!(world.get_epoch(), 2);
    assert!(world.is_fully_serving());
}

#[test]
fn needed_stage_gives_up_the_layers_that_exceed_its_disk_budget() {
    let mut world = World::start_with_spare(&[9, 9, 0]);
    let stages = world.checker.newest.get_default_placement().chains.iter_rows().flat_map(|(_, chain)| &chain.stages);
    let node = stages.max_by_key(|stage| stage.layer_count).unwrap().node;
    let index = get_machine_index(node);
    // Four layers fit, and the other machine could take eight.
    world.machines[index].disk_budget_bytes = 45_000_000;
    assert!(world.exceeds_disk_budget(index));
    world.run_with_budget_problems();
    assert!(!world.exceeds_disk_budget(index) && world.is_fully_serving(), "{}", world.describe_plans());
    let epoch = world.get_epoch();
    world.assert_throughout(400, |world| world.get_epoch() == epoch);
}

#[test]
fn stage_that_is_unmeasured_after_a_restart_moves_no_backup() {
    let mut world = World::start_serving(4, &[(12, WIRED_LINK); 5], true);
    let get_backup_key = |world: &World| world.checker.newest.summary.get_row(&()).unwrap().backup_key;
    let (expected, index) = (get_backup_key(&world), world.find_target());
    world.call_process(index, |process, now| {
        process.swim.update_local_member(now, |member| member.link = Default::default())
    });
    world.assert_throughout(60, |world| get_backup_key(world) == expected);
}
