//! Which node keeps the second disk copy of each shard.

use crate::{
    ChainLayout, Inputs, PolicyState,
    context::{Context, list_nodes},
    get_shard_disk_bytes,
    repair::{RepairGoal, repair_chain},
};
use layerpool_types::{Availability, NodeId, ShardKey, ShardSet, Stage};
use std::{
    collections::{BTreeMap, BTreeSet},
    slice::from_ref,
};

/// A node is well connected if its link has at least this fraction of the slowest rate among the members that stay.
const WELL_CONNECTED_FRACTION: f64 = 0.5;
/// Over all rounds. Six members with small disks took six rounds to reach a stable assignment.
const MAX_REPAIR_COUNT: usize = 48;

/// The shards that each node should fetch in the background, so that every shard is on two machines.
///
/// A copy goes to the node that would take the layer over. Only well connected nodes count,
/// since the others are usually laptops that leave at night. Those get a second copy if no other disk has room, and a
/// third one for a loss that would cost slots without them. Replica chains are each other's copies.
pub fn assign_backups(inputs: Inputs) -> BTreeMap<NodeId, ShardSet> {
    // The repair for one member can reuse the copies for another, so the choice is repeated as if they had arrived.
    let mut backups = choose_backups(inputs);
    if Context::new(&PolicyState::default(), 0, inputs).has_many_members() {
        return backups;
    }
    let members: BTreeSet<NodeId> =
        inputs.chains.iter().flat_map(|current| &current.chain.stages).map(|stage| stage.node).collect();
    for _ in 1..MAX_REPAIR_COUNT / members.len().max(1) {
        let mut pool = inputs.pool.clone();
        for (&id, keys) in &backups {
            pool.nodes.entry(id).and_modify(|node| node.shards.extend(keys));
        }
        let earlier = std::mem::replace(&mut backups, choose_backups(Inputs { pool: &pool, ..inputs }));
        if backups == earlier {
            break;
        }
    }
    backups
}

fn choose_backups(inputs: Inputs) -> BTreeMap<NodeId, ShardSet> {
    let mut backups: BTreeMap<NodeId, ShardSet> = BTreeMap::new();
    let layout = match inputs.chains {
        [current] if current.chain.model == inputs.workload.model => ChainLayout::from(&current.chain),
        _ => return backups,
    };
    let (state, nodes) = (PolicyState::default(), &inputs.pool.nodes);
    let context = Context::new(&state, 0, inputs);
    let members: BTreeSet<NodeId> = list_nodes(from_ref(&layout)).collect();
    let get_rate = |id: &NodeId| nodes.get(id).map_or(0.0, |node| node.get_uplink().bits_per_second as f64);
    let slowest_member = members.iter().min_by_key(|&id| (context.is_expected_to_leave(*id), get_rate(id) as u64));
    let min_rate = slowest_member.map_or(0.0, get_rate) * WELL_CONNECTED_FRACTION;
    let is_well_connected = |id: &NodeId| get_rate(id) >= min_rate;
    let receivers = nodes.iter().filter(|(_, node)| node.is_present && node.availability == Availability::Available);
    let mut free_bytes: BTreeMap<NodeId, u64> =
        receivers.map(|(&id, _)| (id, context.get_free_disk_bytes(id))).collect();

    let list_moved_shards = |successors: BTreeMap<ShardKey, NodeId>| {
        Vec::from_iter(successors.into_iter().filter(|&(key, id)| !context.is_assigned(id, key)))
    };
    let (mut shifted, mut slot_keeping) = (Vec::new(), Vec::new());
    for &member in &members {
        let is_spare = |id| !members.contains(&id);
        let is_fast_spare = |id| is_spare(id) && is_well_connected(&id);
        let wired_repair = find_successors(inputs, &layout, member, RepairGoal::EndOutage, is_fast_spare);
        let loses_slots = wired_repair.as_ref().is_some_and(|&(slot_count, _)| slot_count < layout.slot_count);
        if loses_slots
            && let Some((_, successors)) = find_successors(inputs, &layout, member, RepairGoal::KeepSlots, is_spare)
        {
            slot_keeping.push(list_moved_shards(successors));
        }
        let (_, successors) = wired_repair
            .or_else(|| find_successors(inputs, &layout, member, RepairGoal::PrepareCopies, is_spare))
            .unwrap_or_default();
        let stages = layout.stages.iter().filter(|stage| stage.node == member);
        for key in stages.flat_map(|stage| stage.list_shards(context.layer_count as u32)) {
            let byte_count = get_shard_disk_bytes(&inputs.workload.profile, key);
            let get_preference = |id: &NodeId| {
                let backup_count = backups.get(id).map_or(0, ShardSet::len);
                let is_holder = nodes[id].shards.contains(&key);
                (is_well_connected(id), successors.get(&key) == Some(id), is_holder, std::cmp::Reverse(backup_count))
            };
            let with_room = free_bytes.iter_mut().filter(|(id, free)| **id != member && **free >= byte_count);
            if let Some((&id, free)) = with_room.max_by_key(|(id, _)| get_preference(id)) {
                *free -= byte_count;
                backups.entry(id).or_default().insert(key);
            }
        }
        shifted.push(list_moved_shards(successors));
    }
    // A repair in tight memory also shifts layers between the survivors, or needs slow links. Those copies get the disk
    // space that is left, if all of one repair fit. A part avoids no transfer, and makes each round choose other repairs.
    for copies in shifted.into_iter().chain(slot_keeping) {
        let (mut extended, mut remaining_bytes) = (backups.clone(), free_bytes.clone());
        let reserve_copy = |(key, id): (ShardKey, NodeId)| {
            if extended.entry(id).or_default().insert(key) {
                let free = remaining_bytes.get_mut(&id)?;
                *free = free.checked_sub(get_shard_disk_bytes(&inputs.workload.profile, key))?;
            }
            Some(())
        };
        if copies.into_iter().try_for_each(reserve_copy).is_some() {
            (backups, free_bytes) = (extended, remaining_bytes);
        }
    }
    backups
}

/// The slot count and the node of each shard after the repair for the loss of `member`, if there is one.
fn find_successors(
    inputs: Inputs,
    layout: &ChainLayout,
    member: NodeId,
    goal: RepairGoal,
    is_spare: impl Fn(NodeId) -> bool,
) -> Option<(u32, BTreeMap<ShardKey, NodeId>)> {
    let (state, mut pool) = (PolicyState::default(), inputs.pool.clone());
    pool.nodes.entry(member).and_modify(|node| node.is_present = false);
    let context = Context::new(&state, 0, Inputs { pool: &pool, ..inputs }).with_hypothetical_failure();
    let ChainLayout { slot_count, stages } = repair_chain(&context, layout, &context.list_hosts(is_spare), goal)?;
    let list_shards = |stage: &Stage| stage.list_shards(context.layer_count as u32).zip(std::iter::repeat(stage.node));
    Some((slot_count, stages.iter().flat_map(list_shards).collect()))
}
