//! The losses that standby chains cover now.

use crate::node::{names::DisplayNames, peers::is_wireless};
use layerpool_api as api;
use layerpool_control::{ChainView, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{is_over_budget, sum_shard_disk_bytes};
use layerpool_types::{Availability, Chain, ChainPhase, NodeId, Stage};
use std::{cmp::Reverse, collections::BTreeSet};

/// For each machine with layers, and for all wireless machines together.
/// A ready standby counts before one with more slots that is still being copied.
pub(super) fn describe_coverage(
    view: &ControlView,
    members: &MemberMap,
    names: &DisplayNames,
) -> (Vec<api::LossCoverage>, Option<api::LossCoverage>) {
    let list_nodes = |chain: &ChainView| BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node));
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    let used_nodes = BTreeSet::from_iter(chains.clone().flat_map(list_nodes));
    let (mut losses, mut wireless_loss) = (Vec::new(), None::<api::LossCoverage>);
    for chain in chains {
        let Some(workload) = view.find_workload(chain.chain.model) else { continue };
        let own_nodes = list_nodes(chain);
        let sum_missing_bytes = |standby: &Chain, stage: &Stage| {
            let facts = &members.get(&stage.node).filter(|member| member.state != MemberState::Dead)?.facts;
            let is_spare = facts.availability == Availability::Available && !used_nodes.contains(&stage.node);
            let keys = stage.list_shards(standby.get_layer_count()).filter(|key| !facts.has_shard(standby.model, *key));
            ((is_spare || own_nodes.contains(&stage.node))
                && !is_over_budget(&standby.stages, stage.node, facts.budget_bytes))
            .then(|| if chain.chain.stages.contains(stage) { 0 } else { sum_shard_disk_bytes(&workload.profile, keys) })
        };
        let usable = Vec::from_iter(view.list_standbys(chain.id).filter_map(|standby| {
            let shard_bytes =
                standby.stages.iter().map(|stage| sum_missing_bytes(&standby, stage)).sum::<Option<u64>>()?;
            // A page that a stage has not stored is not copied either.
            let nodes = BTreeSet::from_iter(standby.stages.iter().map(|stage| &stage.node).chain(&own_nodes));
            let page_bytes: u64 =
                nodes.into_iter().filter_map(|node| Some(members.get(node)?.facts.skipped_page_bytes)).sum();
            Some((shard_bytes + page_bytes, standby))
        }));
        let describe_loss = |node: String, is_lost: &dyn Fn(&NodeId) -> bool| {
            // A takeover is a commit.
            let has_quorum = keeps_quorum(view, members, is_lost);
            let covering = usable
                .iter()
                .filter(|(_, standby)| has_quorum && !standby.stages.iter().any(|stage| is_lost(&stage.node)));
            let counts = covering.map(|(missing_bytes, standby)| (standby.slot_count, *missing_bytes));
            let best = counts.max_by_key(|&(slot_count, missing_bytes)| (Reverse(missing_bytes), slot_count));
            let (slot_count, missing_bytes) = best.unwrap_or_default();
            api::LossCoverage { node, slot_count, missing_bytes }
        };
        losses.extend(own_nodes.iter().map(|node| describe_loss(names.get_name(node), &|other| other == node)));
        if own_nodes.iter().any(|node| is_wireless(members, node)) {
            let mut loss = describe_loss("all wireless machines".into(), &|node| is_wireless(members, node));
            let other_chains = wireless_loss.unwrap_or_default();
            loss.slot_count += other_chains.slot_count;
            loss.missing_bytes += other_chains.missing_bytes;
            wireless_loss = Some(loss);
        }
    }
    losses.sort_by(|a, b| a.node.cmp(&b.node));
    (losses, wireless_loss)
}

fn keeps_quorum(view: &ControlView, members: &MemberMap, is_lost: &dyn Fn(&NodeId) -> bool) -> bool {
    let is_running = |node: &NodeId| members.get(node).is_some_and(|member| member.state != MemberState::Dead);
    2 * view.voters.iter().filter(|node| is_running(node) && !is_lost(node)).count() > view.voters.len()
}
