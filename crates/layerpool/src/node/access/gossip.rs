//! Spreads the revocations that are not committed yet, so that they take effect without a quorum.

use crate::node::context::NodeContext;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::{KeyId, NodeId};
use std::collections::BTreeSet;

/// Enforces the revocations in the members' facts, and puts this node's into its own.
pub async fn exchange_revocations(context: NodeContext) -> anyhow::Result<()> {
    let (mut views, mut member_maps) = (context.control.watch_view(), context.membership.watch_members());
    let mut gossiped_ids = Vec::new();
    loop {
        let (view, members) = (views.borrow_and_update().clone(), member_maps.borrow_and_update().clone());
        let heard_ids = members.values().flat_map(|member| member.facts.revoked_keys.iter().copied());
        let new_ids = Vec::from_iter(heard_ids.filter(|id| view.access.keys.get(id).is_none_or(|key| !key.is_revoked)));
        if !new_ids.is_empty() {
            context.control.enforce_revocations(new_ids).await?;
        }
        let ids = select_gossip(&view.access.uncommitted_revocations, context.get_id(), &gossiped_ids, &members);
        if ids != gossiped_ids {
            gossiped_ids = ids.clone();
            context.membership.update_facts(|facts| facts.revoked_keys = ids);
        }
        tokio::select! {
            result = views.changed() => result?,
            result = member_maps.changed(), if !view.access.keys.is_empty() => result?,
        }
    }
}

/// The `uncommitted_ids` that `node` must spread: those that no other live member spreads, and those of `current_ids`
/// that no member with a lower id does.
fn select_gossip(
    uncommitted_ids: &BTreeSet<KeyId>,
    node: NodeId,
    current_ids: &[KeyId],
    members: &MemberMap,
) -> Vec<KeyId> {
    let mut ids = uncommitted_ids.clone();
    for (other, member) in members.iter().filter(|(id, each)| **id != node && each.state != MemberState::Dead) {
        for id in member.facts.revoked_keys.iter().filter(|id| *other < node || !current_ids.contains(id)) {
            ids.remove(id);
        }
    }
    ids.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_membership::Member;
    use layerpool_types::NodeFacts;

    const ID: KeyId = KeyId([1; 16]);

    #[test]
    fn one_live_member_gossips_each_revocation() {
        for (other, state, current_ids, expected) in [
            (9, MemberState::Alive, &[][..], &[][..]),
            (9, MemberState::Alive, &[ID], &[ID]),
            (1, MemberState::Alive, &[ID], &[]),
            (1, MemberState::Dead, &[], &[ID]),
        ] {
            let (start_id, addresses, link) = Default::default();
            let facts = NodeFacts { revoked_keys: vec![ID], ..NodeFacts::default() }.into();
            let mut members = MemberMap::new();
            members.insert(NodeId([other; 32]), Member { state, start_id, facts, addresses, link });
            assert_eq!(select_gossip(&[ID].into(), NodeId([5; 32]), current_ids, &members), expected);
        }
    }
}
