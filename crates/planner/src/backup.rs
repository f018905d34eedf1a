//! Which shards each node keeps on disk beyond those of its own stages.

use crate::{
    ChainLayout, Inputs, PolicyState, Pool,
    context::Context,
    get_shard_disk_bytes, get_share_disk_bytes,
    spare_use::SpareUses,
    standby::{list_losses, list_usable_standbys, list_wireless_spares},
};
use layerpool_types::{Availability, Chain, NodeId, ShardKey, ShardSet, Share, ShareSet, Stage};
use std::collections::{BTreeMap, BTreeSet};

/// A node is well connected if its link has at least this fraction of the slowest rate among the members that stay.
const WELL_CONNECTED_FRACTION: f64 = 0.5;

/// What each node should fetch in the background.
#[derive(Debug, Default, PartialEq)]
pub struct Backups {
    pub shards: BTreeMap<NodeId, ShardSet>,
    /// For the members of standbys, which would otherwise read whole shards to load their shares.
    pub slices: BTreeMap<NodeId, ShareSet>,
}

impl Backups {
    fn has_share(&self, id: NodeId, key: ShardKey, share: Share) -> bool {
        self.shards.get(&id).is_some_and(|keys| keys.contains(&key))
            || self.slices.get(&id).is_some_and(|slices| slices.contains(&(key, share)))
    }
}

impl Pool {
    /// Gives each node its copies, as if it had fetched them.
    pub fn add_backups(&mut self, backups: &Backups) {
        for (id, node) in &mut self.nodes {
            node.shards.extend(backups.shards.get(id).into_iter().flatten());
            node.slices.extend(backups.slices.get(id).into_iter().flatten());
        }
    }
}

/// First a second copy of every shard, which replica chains
/// are for each other, and then the shards of the best standby for each loss.
pub fn assign_backups(inputs: Inputs) -> Backups {
    if inputs.chains.iter().any(|current| !inputs.workload.owns_chain(&current.chain)) {
        return Backups::default();
    }
    // A stage announces its shards only some time after it has loaded them.
    let pool = inputs.pool.include_chain_shards(inputs.chains);
    let (state, inputs) = (PolicyState::default(), Inputs { pool: &pool, ..inputs });
    let context = Context::new(&state, 0, inputs);
    let (members, wireless_spares) = (inputs.list_members(), list_wireless_spares(inputs));
    let receivers =
        inputs.pool.nodes.iter().filter(|(_, node)| node.is_present && node.availability == Availability::Available);
    let free_bytes = receivers.map(|(&id, _)| (id, context.get_free_disk_bytes(id))).collect();
    let mut assignment = Assignment { context: &context, free_bytes, backups: Backups::default() };
    let uses = (inputs.chains.len() > 1).then(|| SpareUses::new(&context, inputs));
    for current in inputs.chains {
        let mut usable = list_usable_standbys(&context, current, |id| !members.contains(&id), &BTreeSet::new());
        usable.retain(|standby| uses.as_ref().is_none_or(|uses| uses.fits_disks(&context, &standby.stages)));
        let usable = Vec::from_iter(usable.into_iter().map(ChainLayout::from));
        let losses = list_losses(inputs.pool, &current.chain, &wireless_spares);
        let standbys = Vec::from_iter(losses.iter().filter_map(|loss| loss.find_standby(&usable).cloned()));
        if inputs.chains.len() == 1 {
            assignment.add_second_copies(&current.chain, &standbys);
        }
        standbys.iter().for_each(|standby| assignment.add_standby(standby));
    }
    assignment.backups
}

struct Assignment<'a> {
    context: &'a Context<'a>,
    /// Of each node that accepts copies.
    free_bytes: BTreeMap<NodeId, u64>,
    backups: Backups,
}

impl Assignment<'_> {
    /// The shares of `standby` that its nodes do not store for a current chain.
    fn list_new_holdings(&self, standby: &ChainLayout) -> Vec<(NodeId, ShardKey, Share)> {
        let context = self.context;
        let parts = standby.stages.iter().flat_map(|stage| {
            stage.list_shard_shares(context.layer_count as u32).map(|(key, share)| (stage.node, key, share))
        });
        let is_stored = |&(id, key, share): &_| context.is_pinned(id, key) || context.is_share_assigned(id, key, share);
        parts.filter(|part| !is_stored(part)).collect()
    }

    /// A copy goes to a node that has the shard in one of `standbys`. Well connected nodes come first, since the others
    /// are usually laptops that leave at night.
    fn add_second_copies<'a>(&mut self, chain: &'a Chain, standbys: &[ChainLayout]) {
        let (context, nodes) = (self.context, &self.context.pool.nodes);
        let get_rate = |id: &NodeId| nodes.get(id).map_or(0.0, |node| node.get_uplink().bits_per_second as f64);
        let members = chain.stages.iter().map(|stage| &stage.node);
        let slowest_member = members.min_by_key(|&id| (context.is_expected_to_leave(*id), get_rate(id) as u64));
        let min_rate = slowest_member.map_or(0.0, get_rate) * WELL_CONNECTED_FRACTION;
        let mut successors = BTreeSet::new();
        standbys.iter().for_each(|standby| successors.extend(self.list_new_holdings(standby)));
        // A group's slices are lost with any member, so its shards get two whole copies. All first copies precede those.
        let list_parts =
            |stage: &'a Stage| stage.list_shard_shares(context.layer_count as u32).map(|part| (stage.node, part));
        let parts = Vec::from_iter(chain.stages.iter().flat_map(list_parts));
        let first_copies = parts.iter().filter(|(_, (_, share))| share.is_first());
        let second_copies = parts.iter().filter(|(_, (_, share))| share.is_last() && !share.is_whole());
        for &(member, (key, share)) in first_copies.chain(second_copies) {
            let byte_count = get_shard_disk_bytes(&context.workload.profile, key);
            let get_preference = |id: &NodeId| {
                let backup_count = self.backups.shards.get(id).map_or(0, ShardSet::len);
                let is_holder = nodes[id].shards.contains(&key);
                (
                    get_rate(id) >= min_rate,
                    successors.contains(&(*id, key, Share::WHOLE)),
                    is_holder,
                    std::cmp::Reverse(backup_count),
                )
            };
            let has_copy =
                |id: &NodeId| *id == member && share.is_whole() || self.backups.has_share(*id, key, Share::WHOLE);
            let with_room = self.free_bytes.iter_mut().filter(|(id, free)| !has_copy(id) && **free >= byte_count);
            if let Some((&id, free)) = with_room.max_by_key(|(id, _)| get_preference(id)) {
                *free -= byte_count;
                self.backups.shards.entry(id).or_default().insert(key);
            }
        }
    }

    /// Adds the shards of `standby` if all of them fit, since a part avoids no wait for a transfer.
    fn add_standby(&mut self, standby: &ChainLayout) {
        let (mut missing, mut remainders) = (self.list_new_holdings(standby), BTreeMap::new());
        missing.retain(|&(id, key, share)| !self.backups.has_share(id, key, share));
        for (id, key, share) in &mut missing {
            // A node fetches no slice of a shard that it has.
            *share = if self.context.pool.nodes[id].shards.contains(key) { Share::WHOLE } else { *share };
            let byte_count = get_share_disk_bytes(&self.context.workload.profile, *key, *share);
            let free_bytes = remainders.get(id).or(self.free_bytes.get(id));
            let Some(remainder) = free_bytes.and_then(|free: &u64| free.checked_sub(byte_count)) else { return };
            remainders.insert(*id, remainder);
        }
        self.free_bytes.extend(remainders);
        for (id, key, share) in missing {
            match share.is_whole() {
                true => self.backups.shards.entry(id).or_default().insert(key),
                false => self.backups.slices.entry(id).or_default().insert((key, share)),
            };
        }
    }
}
