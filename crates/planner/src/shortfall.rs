//! Why a workload cannot be placed.

use crate::{
    Inputs, PlacementError, PoolNode,
    capacity::Capacity,
    compute_stage_overhead_bytes,
    context::{Context, Host},
    get_required_budget_bytes, get_usable_bytes, list_weight_shards,
    replicas::{divide_slots, list_chain_counts},
};
use layerpool_types::{Availability, ComputeSpeed, NodeId, ShardKey, Share};
use std::cmp::Reverse;

/// Checks that a present node has each shard, or that the slices of present nodes can be joined to it.
pub(crate) fn check_sources(inputs: Inputs) -> Result<(), PlacementError> {
    let nodes = &inputs.pool.nodes;
    let mut shards = list_weight_shards(&inputs.workload.profile);
    let list_shares = |node: &PoolNode, key| {
        Vec::from_iter(node.slices.iter().filter(|(other, _)| *other == key).map(|&(_, share)| ((), share)))
    };
    let is_supplied = |key: &ShardKey| {
        let present = nodes.values().filter(|node| node.is_present);
        present.clone().any(|node| node.shards.contains(key))
            || Share::select_cover(present.flat_map(|node| list_shares(node, *key))).is_some()
    };
    match shards.find(|key| !is_supplied(key)) {
        Some(shard) => {
            let holders = nodes.iter().filter(|(_, node)| {
                node.shards.contains(&shard) || !node.is_present && !list_shares(node, shard).is_empty()
            });
            Err(PlacementError::NoSource { shard, helpful_nodes: holders.map(|(&id, _)| id).collect() })
        }
        None => Ok(()),
    }
}

/// Explains why the search found no plan for the workload.
pub(crate) fn find_shortfall(context: &Context) -> PlacementError {
    let mut hosts = context.list_hosts(|_| true);
    let measured_count = hosts.len();
    hosts.extend(list_unmeasured_hosts(context));
    hosts.sort_by_key(|host| Reverse(host.memory_bytes));
    let unlimited: Vec<Host> = hosts.iter().map(|host| Host { disk_bytes: u64::MAX, ..host.clone() }).collect();
    match (pack_least(context, &unlimited), pack_least(context, &hosts)) {
        ((0, _), (0, _)) if hosts.len() > measured_count => PlacementError::Unmeasured,
        ((0, _), (0, _)) => PlacementError::Unreachable,
        ((0, _), (memory_bytes, disk_bytes)) => PlacementError::Disk {
            missing_bytes: disk_bytes + context.workload.profile.metadata_bytes,
            helpful_nodes: list_helpful_nodes(context, memory_bytes),
        },
        ((memory_bytes, _), _) => PlacementError::Memory {
            missing_bytes: get_required_budget_bytes(memory_bytes),
            helpful_nodes: list_helpful_nodes(context, memory_bytes),
        },
    }
}

/// The nodes that will take layers once they have measured their speed, which a packing does not need.
fn list_unmeasured_hosts<'a>(context: &Context<'a>) -> impl Iterator<Item = Host<'a>> {
    context.pool.nodes.iter().filter(|(_, node)| node.is_unmeasured()).map(|(&id, node)| Host {
        id,
        node,
        speed: ComputeSpeed::default(),
        memory_bytes: get_usable_bytes(node.budget_bytes),
        disk_bytes: context.get_free_disk_bytes(id),
        allowed_layers: None,
        current_layers: None,
        penalty: 0.0,
    })
}

/// The (memory, disk) bytes that `hosts` leave unplaced with the best chain count.
fn pack_least(context: &Context, hosts: &[Host]) -> (u64, u64) {
    let chain_counts = list_chain_counts(context.workload.session_count);
    chain_counts.map(|chain_count| pack_chains(context, hosts, chain_count)).min().unwrap_or_default()
}

fn pack_chains(context: &Context, hosts: &[Host], chain_count: u32) -> (u64, u64) {
    let mut hosts = hosts.iter();
    let (mut memory_bytes, mut disk_bytes) = (0, 0);
    let mut capacity = Capacity::new(context, 1);
    for slot_count in divide_slots(context.workload.session_count, chain_count) {
        if slot_count != capacity.get_slot_count() {
            capacity = Capacity::new(context, slot_count);
        }
        let mut layer = 0;
        while layer < context.layer_count
            && let Some(host) = hosts.next()
        {
            layer = capacity.list_range_ends(host)[layer];
        }
        if layer < context.layer_count {
            memory_bytes += capacity.get_stage_bytes(layer..context.layer_count);
            disk_bytes += (layer..context.layer_count).map(|l| context.sum_layer_disk_bytes(l, |_| false)).sum::<u64>();
        }
    }
    (memory_bytes, disk_bytes)
}

/// The largest nodes that are absent or withheld by their owners, until they cover `missing_bytes`.
/// A node whose drain needs that memory comes last.
fn list_helpful_nodes(context: &Context, mut missing_bytes: u64) -> Vec<NodeId> {
    let overhead_bytes = compute_stage_overhead_bytes(&context.workload.profile);
    let mut nodes: Vec<_> = context.pool.nodes.iter().collect();
    nodes.retain(|&(&id, node)| {
        (!node.is_present || node.availability != Availability::Available) && context.build_host(id).is_none()
    });
    nodes.sort_by_key(|&(&id, node)| (context.is_draining_member(id), Reverse(node.budget_bytes)));
    let mut helpful_nodes = Vec::new();
    missing_bytes -= overhead_bytes;
    for (&id, node) in nodes {
        let offered_bytes = get_usable_bytes(node.budget_bytes).saturating_sub(overhead_bytes);
        if missing_bytes > 0 && offered_bytes > 0 {
            helpful_nodes.push(id);
            missing_bytes = missing_bytes.saturating_sub(offered_bytes);
        }
    }
    helpful_nodes
}
