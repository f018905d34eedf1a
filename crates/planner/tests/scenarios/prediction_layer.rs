//! When a chain gets the model's prediction layer.

use crate::{placement::build_simulation, simulation::*};
use layerpool_planner::*;
use layerpool_types::*;

/// Two machines that each hold five of the ten layers, and `spare_bytes` more.
fn build_pair(spare_bytes: [u64; 2]) -> Simulation {
    let workload = build_workload("glm,layers=10", 6, 4096);
    let stage_bytes = compute_stage_memory(&workload.profile, 5..10, 6, 4096).get_total_bytes();
    let mut simulation = Simulation::new(build_simulation(&["fast 1 1 50 CABLE", "slow 1 1 45 CABLE"]).fleet, workload);
    for (node, spare_bytes) in simulation.pool.nodes.values_mut().zip(spare_bytes) {
        node.budget_bytes = get_required_budget_bytes(stage_bytes + spare_bytes);
    }
    simulation
}

#[test]
fn layer_is_planned_wherever_room_can_be_made_and_no_slot_is_given_up_for_it() {
    for (spare_gigabytes, expected) in [([1, 1], false), ([8, 1], true), ([1, 8], true)] {
        let mut simulation = build_pair(spare_gigabytes.map(|count| count << 30));
        simulation.run_until_active();
        let chain = &simulation.chains[0].chain;
        assert_eq!((chain.has_prediction_layer(), chain.slot_count), (expected, 6), "{spare_gigabytes:?}");
    }
}

#[test]
fn chain_does_without_the_layer_exactly_while_no_machine_has_it() {
    let mut simulation = build_pair([1 << 30, 8 << 30]);
    simulation.run_seconds(10);
    assert!(simulation.chains[0].chain.has_prediction_layer() && simulation.chains[0].phase == ChainPhase::Pending);
    simulation.pool.nodes.values_mut().for_each(|node| _ = node.shards.remove(&ShardKey::Prediction));
    simulation.run_until_active();
    assert!(!simulation.chains[0].chain.has_prediction_layer());
    simulation.get_node_mut("fast-0").shards.insert(ShardKey::Prediction);
    simulation.run_seconds(1000);
    assert!(simulation.chains[0].chain.has_prediction_layer());
    assert_eq!(simulation.history.len(), 3);
}
