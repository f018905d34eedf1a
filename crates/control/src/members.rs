//! Questions about the member list that gossip maintains.

use layerpool_membership::{Member, MemberState};
use layerpool_types::{Chain, NodeFacts, NodeId, ShardKey, Share};

pub use layerpool_membership::MemberMap as Members;

/// A suspect counts as alive.
pub fn is_alive(members: &Members, node: &NodeId) -> bool {
    members.get(node).is_some_and(|member| member.state != MemberState::Dead)
}

/// Whether `node` is alive and accepts connections, as a stage or a voter must.
pub fn is_reachable(members: &Members, node: &NodeId) -> bool {
    members.get(node).is_some_and(|member| member.state != MemberState::Dead && !member.link.is_inbound_blocked)
}

pub fn list_live_peers(members: &Members, own_id: NodeId) -> impl Iterator<Item = NodeId> {
    members.iter().filter(move |(id, member)| **id != own_id && member.state == MemberState::Alive).map(|(id, _)| *id)
}

pub fn has_same_live_members(first: &Members, second: &Members) -> bool {
    let select_live = |(id, member): (&NodeId, &Member)| (member.state != MemberState::Dead).then_some(*id);
    first.iter().filter_map(select_live).eq(second.iter().filter_map(select_live))
}

/// Whether no live member can send one of the shards that `node` needs for `chain`.
pub fn lacks_shard_source(members: &Members, chain: &Chain, node: NodeId) -> bool {
    let stages = chain.stages.iter().filter(|stage| stage.node == node);
    let parts = stages.flat_map(|stage| stage.list_shard_shares(chain.get_layer_count()));
    parts.chain([(ShardKey::Metadata, Share::WHOLE)]).any(|(key, share)| {
        let live_members = members.values().filter(|member| member.state != MemberState::Dead);
        !(is_alive(members, &node) && members[&node].facts.has_share(chain.model, key, share)
            || NodeFacts::can_supply_shard(live_members.map(|member| &*member.facts), chain.model, key))
    })
}

/// Whether every node of `chain` has the shards of its stages.
pub fn has_stage_shards(members: &Members, chain: &Chain) -> bool {
    chain.stages.iter().all(|stage| {
        let mut parts = stage.list_shard_shares(chain.get_layer_count());
        members
            .get(&stage.node)
            .is_some_and(|member| parts.all(|(key, share)| member.facts.has_share(chain.model, key, share)))
    })
}
