//! Where an added model runs: in memory that nothing else uses, and on machines that compute nothing else if possible.

use crate::{
    ChainLayout, ChangeKind, CurrentChain, Decision, IMPROVEMENT_PENALTY_LIMIT, Inputs, PolicyState, Workload,
    compute_stage_memory,
    context::Context,
    get_usable_bytes,
    policy::{Proposal, describe_repair_cause},
    repair::RepairGoal,
    standby::choose_replacement,
    sum_assigned_bytes, sum_shard_disk_bytes,
};
use layerpool_types::{Availability, Chain, ChainPhase, NodeId, Stage};
use std::{cmp::Reverse, collections::BTreeMap};

/// What the placement of an added model depends on besides `Inputs`, whose pool has only the budgets that other models leave.
pub struct AddedInputs {
    /// The number of other models on each node that has one.
    pub model_counts: BTreeMap<NodeId, u64>,
    /// Of this model's draining chains. A new chain waits for their memory only if it fits nowhere else.
    pub draining_stages: Vec<Stage>,
    /// Whether a reachable node can send each shard.
    pub has_sources: bool,
}

/// The change of an added model's only chain. One that cannot be repaired is released, since other models can use its memory.
pub fn decide_added_change(state: &PolicyState, now_ms: u64, inputs: Inputs, added: &AddedInputs) -> Decision {
    let context = Context::new(state, now_ms, inputs);
    let changes = propose_change(&context, inputs, added).map(|proposal| {
        let mut change = proposal.into_change(&context);
        // A release waits as long as the most expensive repair would, unless the chain has never served.
        if change.added.is_empty() && inputs.chains[0].phase == ChainPhase::Active {
            change.transfer_seconds = f64::INFINITY;
        }
        // The placement does not depend on the speed of hops, and the pool already has the free disk space.
        (change.unmeasured_hops, change.required_disk_bytes) = Default::default();
        change
    });
    Decision { changes: Vec::from_iter(changes), ..Decision::default() }
}

fn propose_change(context: &Context, inputs: Inputs, added: &AddedInputs) -> Option<Proposal> {
    let Inputs { workload, pool, chains } = inputs;
    let search_anywhere = || {
        let mut attempts = [(false, false), (false, true), (true, false), (true, true)].into_iter();
        attempts
            .find_map(|(awaits_memory, allows_penalty)| search_layout(context, added, awaits_memory, allows_penalty))
    };
    let build_proposal = |kind, layout: Option<ChainLayout>, cause: String| {
        let names = layout.iter().flat_map(|layout| &layout.stages).map(|stage| pool.nodes[&stage.node].name.as_str());
        let reason = match Vec::from_iter(names).join(", ") {
            names if names.is_empty() => {
                format!("{cause}released the chain of the added model {}", workload.profile.name)
            }
            names => format!("{cause}placed the added model {} on {names}", workload.profile.name),
        };
        Some(Proposal { kind, replaced: (0..chains.len()).collect(), added: Vec::from_iter(layout), reason })
    };
    let Some(current @ CurrentChain { chain, .. }) = chains.first() else {
        // Like a repair, it does not wait for arriving machines, whose disks the backups would fill meanwhile.
        return build_proposal(ChangeKind::Repair, Some(search_anywhere()?), String::new());
    };
    let describe_cause = || format!("{}; ", describe_repair_cause(context, chain));
    let is_draining = |id| pool.nodes.get(id).is_some_and(|node| node.availability == Availability::Draining);
    let is_shared = |stages: &[Stage]| stages.iter().any(|stage| added.model_counts.contains_key(&stage.node));
    let is_fetching = || current.phase == ChainPhase::Pending && context.sum_missing_bytes(&[chain.into()]) > 0;
    if current.is_broken {
        build_proposal(ChangeKind::Repair, find_standby(context, inputs).or_else(search_anywhere), describe_cause())
    } else if !added.has_sources && is_fetching() {
        build_proposal(ChangeKind::Repair, None, "no machine can send its shards; ".into())
    } else if chain.stages.iter().any(|stage| is_draining(&stage.node)) {
        build_proposal(ChangeKind::Drain, Some(search_anywhere()?), describe_cause())
    } else if chain.slot_count != workload.session_count {
        build_proposal(ChangeKind::Restoration, Some(search_anywhere()?), String::new())
    } else if is_shared(&chain.stages) {
        let layout = search_layout(context, added, false, false).filter(|layout| !is_shared(&layout.stages))?;
        build_proposal(ChangeKind::Improvement, Some(layout), String::new())
    } else {
        None
    }
}

/// The standby on which the streams of the broken chain can continue.
fn find_standby(context: &Context, inputs: Inputs) -> Option<ChainLayout> {
    let current = &inputs.chains[0];
    let is_listed = |standby: &&Chain| Some(standby.epoch) <= current.stream_epoch;
    let listed = Vec::from_iter(current.standbys.iter().filter(is_listed).map(ChainLayout::from));
    if listed.is_empty() || context.layer_count == 0 {
        return None;
    }
    let members = inputs.list_members();
    let spares = context.list_hosts(|id| !members.contains(&id));
    choose_replacement(context, (inputs, 0), &spares, RepairGoal::EndOutage).filter(|layout| listed.contains(layout))
}

/// With `awaits_memory`, the layout may need the memory of draining stages. With `allows_penalty`, it may use nodes that
/// have failed recently.
fn search_layout(
    context: &Context,
    added: &AddedInputs,
    awaits_memory: bool,
    allows_penalty: bool,
) -> Option<ChainLayout> {
    let nodes = context.pool.nodes.iter().filter(|(id, node)| {
        added.has_sources
            && node.is_present
            && node.availability == Availability::Available
            && (allows_penalty || context.get_node_penalty(**id) < IMPROVEMENT_PENALTY_LIMIT)
    });
    let capacities = nodes.filter_map(|(&id, node)| {
        let draining_bytes = sum_assigned_bytes(&added.draining_stages, id) * u64::from(!awaits_memory);
        let used_disk_bytes = node.other_model_disk_bytes + context.workload.profile.metadata_bytes;
        Some(FreeCapacity {
            node: id,
            memory_bytes: get_usable_bytes(node.budget_bytes).saturating_sub(draining_bytes),
            disk_bytes: node.disk_budget_bytes.saturating_sub(used_disk_bytes),
            is_shared: added.model_counts.contains_key(&id),
            bytes_per_second: node.speed?.read_bytes_per_second / (1 + added.model_counts.get(&id).unwrap_or(&0)),
        })
    });
    let has_path = |left, right| context.get_usable_hop((left, right)).is_some();
    let stages = place_added_model(context.workload, &Vec::from_iter(capacities), has_path)?;
    Some(ChainLayout { slot_count: context.workload.session_count, stages })
}

/// What a node can give to an added model.
#[derive(Clone, Copy, Debug)]
pub struct FreeCapacity {
    pub node: NodeId,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub is_shared: bool,
    /// Of a decode step's reads, as far as other models leave it.
    pub bytes_per_second: u64,
}

/// One machine if any can hold the model, and otherwise the fewest. `has_path` says whether two nodes can be linked.
pub fn place_added_model(
    workload: &Workload,
    capacities: &[FreeCapacity],
    has_path: impl Fn(NodeId, NodeId) -> bool,
) -> Option<Vec<Stage>> {
    let layer_count = workload.profile.layers.len() as u32;
    [false, true].into_iter().find_map(|may_share| {
        let mut capacities = Vec::from_iter(capacities.iter().filter(|capacity| may_share || !capacity.is_shared));
        capacities.sort_by_key(|capacity| Reverse(capacity.bytes_per_second));
        let mut whole_stages = capacities.iter().filter_map(|capacity| fit_stage(workload, capacity, 0, layer_count));
        if let Some(stage) = whole_stages.next() {
            return Some(vec![stage]);
        }
        capacities.sort_by_key(|capacity| (capacity.is_shared, Reverse(capacity.memory_bytes)));
        let (mut stages, mut first_layer) = (Vec::<Stage>::new(), 0);
        for capacity in capacities {
            if stages.iter().all(|stage| has_path(stage.node, capacity.node)) {
                let mut counts = (1..=layer_count - first_layer).rev();
                stages.extend(counts.find_map(|count| fit_stage(workload, capacity, first_layer, count)));
                first_layer = stages.last().map_or(0, |stage| stage.get_layers().end);
            }
        }
        Some(stages).filter(|stages| !stages.is_empty() && first_layer == layer_count)
    })
}

fn fit_stage(workload: &Workload, capacity: &FreeCapacity, first_layer: u32, layer_count: u32) -> Option<Stage> {
    let (profile, layers) = (&workload.profile, first_layer..first_layer + layer_count);
    let memory = compute_stage_memory(profile, layers, workload.session_count, workload.context_tokens);
    let stage = Stage::new(capacity.node, first_layer, layer_count, memory);
    let fits = memory.get_total_bytes() <= capacity.memory_bytes
        && sum_shard_disk_bytes(profile, stage.list_shards(profile.layers.len() as u32)) <= capacity.disk_bytes;
    fits.then_some(stage)
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::{ContentHash, ModelProfile, ShardProfile};

    /// Each machine has its free memory in layers, and whether it runs the default model. Later ones are faster.
    fn place_ten_layers(machines: &[(u64, bool)], isolated_index: u8) -> Option<Vec<(u8, u32)>> {
        let layer = ShardProfile { resident_bytes: 1 << 30, ..ShardProfile::default() };
        let profile = ModelProfile { layers: vec![layer; 10], ..ModelProfile::default() }.into();
        let workload = Workload {
            model: ContentHash([0; 32]),
            profile,
            session_count: 1,
            context_tokens: 64,
            forced_placement: None,
        };
        let capacities = machines.iter().zip(0..).map(|(&(layer_count, is_shared), index)| FreeCapacity {
            node: NodeId([index; 32]),
            memory_bytes: (layer_count << 30) + (1 << 20),
            disk_bytes: 0,
            is_shared,
            bytes_per_second: index.into(),
        });
        let has_path = |left, right| ![left, right].contains(&NodeId([isolated_index; 32]));
        let stages = place_added_model(&workload, &Vec::from_iter(capacities), has_path)?;
        Some(stages.iter().map(|stage| (stage.node.0[0], stage.layer_count)).collect())
    }

    #[test]
    fn other_machines_go_first_then_fewer_and_then_faster_ones() {
        assert_eq!(place_ten_layers(&[(20, false), (10, false), (9, false), (20, true)], 9), Some(vec![(1, 10)]));
        assert_eq!(place_ten_layers(&[(4, false), (7, false), (5, false), (20, true)], 9), Some(vec![(1, 7), (2, 3)]));
        assert_eq!(place_ten_layers(&[(4, false), (7, false), (5, false), (20, true)], 2), Some(vec![(1, 7), (0, 3)]));
        assert_eq!(place_ten_layers(&[(4, false), (8, true)], 9), Some(vec![(0, 4), (1, 6)]));
        assert_eq!(place_ten_layers(&[(4, false), (5, true)], 9), None);
    }
}
