//! Where the draft model runs.

use crate::{placement::build_simulation, simulation::*};
use layerpool_planner::*;
use layerpool_types::*;

/// Each machine holds `layer_count` of twelve layers, and the draft model takes about as much memory as two.
fn build_pool(machines: &[&str], layer_count: u32, session_count: u32) -> (Simulation, DraftModel) {
    let workload = build_workload("studio,layers=12", session_count, 4096);
    let memory = compute_stage_memory(&workload.profile, 12 - layer_count..12, session_count, 4096);
    let mut simulation = Simulation::new(build_simulation(machines).fleet, workload);
    for node in simulation.pool.nodes.values_mut() {
        node.budget_bytes = get_required_budget_bytes(memory.get_total_bytes());
    }
    let profile = build_workload("studio,layers=1", 1, 4096).profile;
    (simulation, DraftModel { hash: ContentHash([9; 32]), profile })
}

fn build_stage(simulation: &Simulation, node_index: usize, first_layer: u32, layer_count: u32) -> Stage {
    let memory = compute_stage_memory(&simulation.workload.profile, first_layer..first_layer + layer_count, 2, 4096);
    Stage::new(build_node_id(node_index), first_layer, layer_count, memory)
}

fn assign_drafters(simulation: &Simulation, current: &DrafterAssignments) -> DrafterAssignments {
    let Simulation { workload, pool, .. } = simulation;
    let chains = &Vec::from_iter(simulation.chains.iter().map(|current| &current.chain));
    let mut leftover = pool.clone();
    leftover
        .nodes
        .iter_mut()
        .for_each(|(id, node)| node.reserve_memory(compute_node_bytes(&workload.profile, chains, *id)));
    let assignments =
        plan_drafters(&DrafterInputs { workload, pool: &leftover, chains, drafter_count: chains.len(), current });
    for (&node, assignment) in &assignments {
        let byte_count = compute_node_bytes(&workload.profile, chains, node) + assignment.memory.get_total_bytes();
        assert!(byte_count <= get_usable_bytes(pool.nodes[&node].budget_bytes));
    }
    assignments
}

#[test]
fn chain_is_replaced_for_a_draft_model_only_if_it_leaves_no_room() {
    let cases = [GroupPolicy::Never, GroupPolicy::WhereFaster].map(|policy| [(policy, 5, false), (policy, 7, true)]);
    for (policy, layer_count, has_room) in cases.concat() {
        let (mut simulation, draft) = build_pool(&["equal 3 1 50 CABLE"], layer_count, 2);
        simulation.pool.group_policy = policy;
        simulation.run_until_active();
        let stages = Vec::from_iter([0, 1, 2].map(|index| build_stage(&simulation, index, 4 * index as u32, 4)));
        let chain = ChainLayout { slot_count: 2, stages }.into_chain(1, &simulation.workload);
        simulation.chains[0].chain = chain.clone();
        simulation.pool.add_chain_shards(&simulation.chains);
        simulation.pool.draft = Some(draft);
        assert_eq!(!assign_drafters(&simulation, &Default::default()).is_empty(), has_room);
        simulation.run_seconds(900);
        // With `WhereFaster`, groups replace the chain for their own gain.
        if policy == GroupPolicy::Never {
            assert_eq!(simulation.chains[0].chain == chain, has_room);
        }
        assert!(!assign_drafters(&simulation, &Default::default()).is_empty(), "{policy:?}, {layer_count} layers");
    }
}

#[test]
fn drafter_takes_a_spare_and_yields_it_to_a_repair() {
    let (mut simulation, draft) = build_pool(&["fast 3 1 50 CABLE", "spare 1 1 5 CABLE"], 4, 2);
    simulation.pool.draft = Some(draft);
    simulation.run_until_active();
    let before = assign_drafters(&simulation, &Default::default());
    assert_eq!((before.len(), before[&build_node_id(3)].chains.len()), (2, 1), "a drafter and its backup");
    simulation.pool.nodes.get_mut(&build_node_id(1)).unwrap().is_present = false;
    simulation.run_seconds(3600);
    let chain = &simulation.chains[0].chain;
    assert!(chain.slot_count == 2 && chain.stages.iter().any(|stage| stage.node == build_node_id(3)));
    assert_eq!(assign_drafters(&simulation, &before), DrafterAssignments::new());
}

#[test]
fn every_chain_has_one_drafter_and_keeps_it() {
    let (mut simulation, draft) = build_pool(&["large 2 1 50 CABLE", "spare 2 1 50 CABLE"], 12, 2);
    for index in 0..2 {
        let layout = ChainLayout { slot_count: 2, stages: vec![build_stage(&simulation, index, 0, 12)] };
        simulation.chains.push(CurrentChain::new(layout.into_chain(1, &simulation.workload), ChainPhase::Active));
    }
    simulation.pool.draft = Some(draft);
    let before = assign_drafters(&simulation, &Default::default());
    assert_eq!([2, 3].map(|index| before[&build_node_id(index)].chains.len()), [1, 1]);
    assert_eq!(assign_drafters(&simulation, &before), before);
    simulation.pool.nodes.get_mut(&build_node_id(3)).unwrap().availability = Availability::Paused;
    assert_eq!(assign_drafters(&simulation, &before)[&build_node_id(2)].chains.len(), 2);
}

#[test]
fn drafted_chain_spreads_over_more_machines_than_its_memory_needs() {
    let mut simulation = build_simulation(&["equal 25 200 50 CABLE"]);
    let draft = DraftModel { hash: ContentHash([9; 32]), profile: build_workload("micro", 1, 4096).profile };
    simulation.pool.draft = Some(draft);
    simulation.run_until_active();
    assert_eq!(simulation.chains[0].chain.stages.len(), 24);
}
