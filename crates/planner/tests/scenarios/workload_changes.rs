//! Chains and cached searches of one workload, given to the planner of another.

use crate::simulation::{Simulation, build_workload};
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use layerpool_types::*;
use std::collections::BTreeSet;

/// They differ in depth, context and width.
fn list_workloads() -> [Workload; 4] {
    [("micro,layers=24", 768), ("micro,layers=40", 768), ("micro,layers=24", 4096), ("sparse,layers=24", 768)]
        .map(|(preset, context_tokens)| build_workload(preset, 2, context_tokens))
}

/// Any one machine holds each of the workloads.
fn start_simulation(workload: &Workload) -> Simulation {
    let mut simulation = Simulation::new(Fleet::load_studio(), workload.clone());
    simulation.run_until_active();
    simulation.add_standbys();
    simulation
}

fn assert_layouts_valid<'a>(workload: &Workload, layouts: impl IntoIterator<Item = &'a ChainLayout>) {
    for layout in layouts {
        assert!(layout.stages.iter().flat_map(Stage::get_layers).eq(0..workload.profile.layers.len() as u32));
        assert_eq!(workload.check_chain(&layout.clone().into_chain(0, workload), MemoryCheck::Exact), Ok(()));
    }
}

#[test]
fn chains_on_demand_are_searched_again_for_each_workload() {
    let (mut planner, mut state) = (Planner::default(), PolicyState::default());
    state.demand = Some(SlotDemand { session_count: 2, min_slot_count: 6, retained_slot_count: u32::MAX });
    let workloads = list_workloads();
    for index in [0, 1, 0, 2, 0, 3] {
        let simulation = start_simulation(&workloads[index]);
        let changes = planner.decide_changes(&state, 0, simulation.get_inputs()).changes;
        assert!(changes.iter().any(|change| change.kind == ChangeKind::Expansion));
        assert_layouts_valid(&workloads[index], changes.iter().flat_map(|change| &change.added));
    }
}

#[test]
fn every_entry_point_accepts_foreign_and_invalid_chains() {
    let (simulations, state) = (list_workloads().each_ref().map(start_simulation), PolicyState::default());
    for (own, other) in simulations.iter().flat_map(|own| simulations.iter().map(move |other| (own, other))) {
        let workload = &own.workload;
        let relabel_chain = |chain: &Chain| ChainLayout::from(chain).into_chain(1, workload);
        let foreign = &other.chains[0];
        let standbys = Vec::from_iter(foreign.standbys.iter().map(relabel_chain));
        let relabeled = CurrentChain { chain: relabel_chain(&foreign.chain), ..foreign.clone() };
        for current in [foreign.clone(), relabeled, CurrentChain { standbys, ..own.chains[0].clone() }] {
            for chains in [vec![current.clone()], vec![own.chains[0].clone(), current.clone()]] {
                let node = current.chain.stages[0].node;
                let mut degraded_pool = own.pool.clone();
                degraded_pool.nodes.get_mut(&node).unwrap().is_present = false;
                for pool in [&own.pool, &degraded_pool] {
                    let inputs = Inputs { workload, pool, chains: &chains };
                    let mut planner = Planner::default();
                    let mut changes = planner.decide_changes(&state, 0, inputs).changes;
                    changes.extend(planner.slowdown.decide_changes(&state, 0, inputs, [node].into()).changes);
                    for layout in changes.iter().flat_map(|change| &change.added) {
                        let chain = layout.clone().into_chain(0, workload);
                        assert_eq!(workload.check_chain(&chain, MemoryCheck::Sufficient), Ok(()));
                    }
                    let standbys = plan_standbys(inputs, &Vec::from_iter(0..chains.len()), &BTreeSet::new());
                    assert_layouts_valid(workload, standbys.iter().flatten());
                    let keys = ShardSet::from_iter(list_weight_shards(&workload.profile));
                    assert!(assign_backups(inputs).shards.values().all(|backups| backups.is_subset(&keys)));
                    assert_eq!(explain_nodes(&state, 0, inputs).len(), pool.nodes.len());
                    assert!(assess_failure(inputs, node).tokens_per_second.is_finite());
                }
            }
        }
    }
}

#[test]
fn check_refuses_each_kind_of_invalid_chain() {
    let workload = build_workload("micro,layers=24", 2, 768);
    let build_chain = |ranges: &[(u32, u32)]| {
        let build_stage = |&(first_layer, end): &(u32, u32)| {
            Stage::new(
                build_node_id(0),
                first_layer,
                end - first_layer,
                compute_stage_memory(&workload.profile, first_layer..end.min(24), 2, 768),
            )
        };
        ChainLayout { slot_count: 2, stages: ranges.iter().map(build_stage).collect() }.into_chain(1, &workload)
    };
    let check_chain = |chain: &Chain, memory_check| check_chain(&workload.profile, chain, memory_check);
    let invalid_ranges: [&[(u32, u32)]; 7] =
        [&[], &[(0, 23)], &[(0, 25)], &[(1, 24)], &[(0, 9), (10, 24)], &[(0, 11), (10, 24)], &[(0, 24), (24, 24)]];
    for ranges in invalid_ranges {
        let result = check_chain(&build_chain(ranges), MemoryCheck::LayersOnly);
        assert!(matches!(result, Err(ChainError::Layers { .. })), "{ranges:?}: {result:?}");
    }
    let changes: [(fn(&mut Chain), _); 8] = [
        (|_| {}, [true, true, true]),
        (|chain| chain.context_tokens /= 2, [false, true, true]),
        (|chain| chain.stages[0].memory.scratch_bytes -= 1, [false, false, true]),
        (|chain| chain.context_tokens *= 2, [false; 3]),
        (|chain| chain.slot_count += 1, [false; 3]),
        (|chain| chain.slot_count = 0, [false; 3]),
        (|chain| chain.stages[0].memory.weight_bytes /= 2, [false; 3]),
        (|chain| chain.stages[1].has_prediction_layer = true, [false; 3]),
    ];
    for (index, (change_chain, expected)) in changes.into_iter().enumerate() {
        let mut chain = build_chain(&[(0, 10), (10, 24)]);
        change_chain(&mut chain);
        let memory_checks = [MemoryCheck::Exact, MemoryCheck::Sufficient, MemoryCheck::LayersOnly];
        assert_eq!(memory_checks.map(|memory_check| check_chain(&chain, memory_check).is_ok()), expected, "{index}");
    }
}
