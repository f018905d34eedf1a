//! Brings back the slots that a repair gave up. They return whenever they fit, as a first plan has them whatever its
//! speed; predictions rest on measurements, and a wrong one must not keep a slot away. The exception is a single chain
//! that would deliver fewer tokens with smaller nodes standing in for an absent one.

use crate::{
    ChainLayout, ChangeKind, Inputs, PlacementError, PolicyState,
    context::{Context, count_slots, list_nodes, list_slot_counts},
    list_hops,
    penalty::RESTORATION_PENALTY_LIMIT,
    policy::{Health, Proposal, sum_slots},
    repair::build_shifting_hosts,
    replicas::search_plan,
    shortfall::find_shortfall,
};
use layerpool_types::NodeId;
use std::collections::BTreeSet;

/// A restoration completes a repair, so it too avoids moving layers.
const MOVEMENT_SURCHARGE: f64 = 0.5;
/// From a machine's silence until its standby serves, without the reload.
const TAKEOVER_SECONDS: f64 = 15.0;

/// A plan that has been incomplete for this long no longer waits for the machines of its broken chains.
const MAX_ABSENCE_MS: u64 = 10 * 60_000;

/// Returns the plan with the most slots that the stable nodes and hops allow, or why no plan has more than `inputs`.
pub(crate) fn propose_restoration(
    state: &PolicyState,
    now_ms: u64,
    inputs: Inputs,
    healths: &[Health],
    incomplete_ms: u64,
) -> Result<Proposal, PlacementError> {
    let mut stable = Context::new(state, now_ms, inputs).with_penalty_limit(RESTORATION_PENALTY_LIMIT);
    stable.movement_surcharge = MOVEMENT_SURCHARGE;
    if let Some(proposal) = search_more_slots(&stable, inputs, healths) {
        return check_gain(&stable, inputs, proposal);
    }
    let unrestricted = Context::new(state, now_ms, inputs);
    if let Some(proposal) = search_more_slots(&unrestricted, inputs, healths) {
        let mut nodes = list_unstable_nodes(&stable, &proposal.added);
        let intact = partition_chains(inputs, healths).1.into_iter().map(|index| &inputs.chains[index]);
        let has_queue =
            state.find_demand(inputs.workload).is_some_and(|demand| demand.min_slot_count > sum_slots(intact));
        // This change reloads once, and so does the repair after the next failure.
        let outage_seconds = TAKEOVER_SECONDS + 2.0 * unrestricted.estimate_reload_seconds(&proposal.added);
        if nodes.is_empty() || has_queue && state.has_outlasted_penalties(&proposal.added, now_ms, outage_seconds) {
            return check_gain(&unrestricted, inputs, proposal);
        }
        // Other plans may need other excluded nodes, or only excluded hops.
        let is_excluded = |id: &NodeId| stable.build_host(*id).is_none() && unrestricted.build_host(*id).is_some();
        nodes.extend(inputs.pool.nodes.keys().copied().filter(is_excluded));
        let any_hops = Context::new(state, now_ms, inputs).with_node_penalty_limit(RESTORATION_PENALTY_LIMIT);
        if let Some(proposal) = search_more_slots(&any_hops, inputs, healths) {
            nodes.extend(list_unstable_nodes(&stable, &proposal.added));
        }
        return Err(PlacementError::RepeatedFailures { nodes: Vec::from_iter(nodes) });
    }
    let has_failed_hop = inputs.pool.hops.values().any(|measurement| measurement.link.is_none());
    match find_shortfall(&unrestricted) {
        PlacementError::Unreachable => rebuild_many_chains(&stable, inputs, healths, incomplete_ms)
            .ok_or(if has_failed_hop { PlacementError::Unreachable } else { PlacementError::Fragmented }),
        error => Err(error),
    }
}

fn check_gain(context: &Context, inputs: Inputs, proposal: Proposal) -> Result<Proposal, PlacementError> {
    match list_awaited_nodes(context, inputs, &proposal.added) {
        helpful_nodes if helpful_nodes.is_empty() || proposal.kind == ChangeKind::Repair => Ok(proposal),
        helpful_nodes => Err(PlacementError::SlowSubstitutes { helpful_nodes }),
    }
}

/// If new nodes make `added` worse than the only current chain, the unavailable nodes that have more memory than they.
/// One with the name of an available node is that machine's identity from before it lost its disk, and never returns.
fn list_awaited_nodes(context: &Context, inputs: Inputs, added: &[ChainLayout]) -> Vec<NodeId> {
    let ([current], [_]) = (inputs.chains, added) else { return Vec::new() };
    let (nodes, current) = (&inputs.pool.nodes, [ChainLayout::from(&current.chain)]);
    let estimate_rate = |layouts| context.estimate_token_rate(layouts, count_slots(added));
    let new_nodes = list_nodes(added).filter(|&id| list_nodes(&current).all(|member| member != id));
    let max_budget_bytes = new_nodes.map(|id| nodes[&id].budget_bytes).max();
    let is_slower = max_budget_bytes.is_some() && estimate_rate(added) < estimate_rate(&current);
    let is_available = |name: &String| nodes.values().any(|node| node.name == *name && node.can_hold_layers());
    let awaited = nodes
        .iter()
        .filter(|(_, node)| is_slower && Some(node.budget_bytes) > max_budget_bytes && !is_available(&node.name));
    awaited.map(|(&id, _)| id).collect()
}

/// The nodes of `layouts` that `stable` excludes, or else both ends of each hop that it excludes.
fn list_unstable_nodes(stable: &Context, layouts: &[ChainLayout]) -> BTreeSet<NodeId> {
    let mut nodes: BTreeSet<NodeId> = list_nodes(layouts).filter(|&id| stable.build_host(id).is_none()).collect();
    if nodes.is_empty() {
        let hops = layouts.iter().flat_map(|layout| list_hops(&layout.stages));
        nodes.extend(hops.filter(|&hop| stable.get_usable_hop(hop).is_none()).flat_map(<[NodeId; 2]>::from));
    }
    nodes
}

/// Places the missing slots on the spares and the nodes of the chains that cannot be repaired. If that gains nothing,
/// one intact chain is replaced too, those with few slots first; and then the first of them together with another.
fn search_more_slots(context: &Context, inputs: Inputs, healths: &[Health]) -> Option<Proposal> {
    let (broken, intact) = partition_chains(inputs, healths);
    let singles = intact.iter().map(|&index| vec![index]);
    let pairs = intact.iter().skip(1).map(|&index| vec![intact[0], index]);
    let mut scopes = (inputs.chains.len() > 1).then(Vec::new).into_iter().chain(singles).chain(pairs);
    scopes.find_map(|serving| replace_chains(context, inputs, &broken, &serving))
}

/// Replaces the 3, 6, 12, ... intact chains with the fewest slots, and at last all. Each loses its cached pages,
/// so the slots of a broken chain first get `MAX_ABSENCE_MS` to return with its machines.
fn rebuild_many_chains(context: &Context, inputs: Inputs, healths: &[Health], incomplete_ms: u64) -> Option<Proposal> {
    let (broken, intact) = partition_chains(inputs, healths);
    let first_count =
        Some(3).filter(|&count| count <= intact.len() && (broken.is_empty() || incomplete_ms >= MAX_ABSENCE_MS));
    std::iter::successors(first_count, |&count| (count < intact.len()).then(|| intact.len().min(2 * count)))
        .find_map(|count| replace_chains(context, inputs, &broken, &intact[..count]))
}

/// The indexes of the broken chains, and those of the intact ones in ascending order of their slots.
fn partition_chains(inputs: Inputs, healths: &[Health]) -> (Vec<usize>, Vec<usize>) {
    let list_indexes = |health| Vec::from_iter((0..healths.len()).filter(|&index| healths[index] == health));
    let (broken, mut intact) = (list_indexes(Health::Broken), list_indexes(Health::Intact));
    intact.sort_by_key(|&index| inputs.chains[index].chain.slot_count);
    (broken, intact)
}

/// Returns chains with more slots than those at the indexes `serving`, on their nodes, those of `broken` and the spares.
fn replace_chains(context: &Context, inputs: Inputs, broken: &[usize], serving: &[usize]) -> Option<Proposal> {
    let replaced = [broken, serving].concat();
    let kept = || (0..inputs.chains.len()).filter(|index| !replaced.contains(index)).map(|index| &inputs.chains[index]);
    let used: BTreeSet<NodeId> = kept().flat_map(|current| &current.chain.stages).map(|stage| stage.node).collect();
    let current = Vec::from_iter(serving.iter().map(|&index| ChainLayout::from(&inputs.chains[index].chain)));
    let (min_slot_count, max_slot_count) =
        (count_slots(&current) + 1, inputs.workload.session_count.saturating_sub(sum_slots(kept())));
    if min_slot_count > max_slot_count {
        return None;
    }
    // The nodes of a second chain count as spares, since two chains hold the same layers.
    let stages: Vec<_> = current.iter().take(1).flat_map(|layout| &layout.stages).collect();
    let spares = context.list_hosts(|id| !used.contains(&id) && stages.iter().all(|stage| stage.node != id));
    let hosts = build_shifting_hosts(context, &stages, &spares);
    // Trying the smallest gain first keeps a failure cheap.
    let smallest = search_plan(context, &hosts, min_slot_count)?;
    let slot_counts = list_slot_counts(max_slot_count).take_while(|&count| count > min_slot_count);
    let mut larger = slot_counts.filter_map(|slot_count| search_plan(context, &hosts, slot_count));
    let added = larger.find(|added| list_awaited_nodes(context, inputs, added).is_empty()).unwrap_or(smallest);
    let slot_count = sum_slots(kept()) + count_slots(&added);
    let reason = format!("the pool has room for {slot_count} of {} slots", inputs.workload.session_count);
    let kind = if broken.is_empty() { ChangeKind::Restoration } else { ChangeKind::Repair };
    Some(Proposal { kind, replaced, added, reason })
}
