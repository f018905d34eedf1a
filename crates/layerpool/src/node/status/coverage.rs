//! The losses that standby chains cover now.

use crate::node::{names::DisplayNames, peers::is_wireless};
use layerpool_api as api;
use layerpool_control::{ChainView, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{MAX_EXTRA_TRANSFER_SECONDS, get_share_disk_bytes, is_over_budget};
use layerpool_types::{Availability, Chain, ChainPhase, DeploymentId, NodeId, Stage};
use std::{cmp::Reverse, collections::BTreeSet};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Readiness {
    slot_count: u32,
    /// The missing bytes.
    shard_bytes: u64,
    page_bytes: u64,
    /// Of the shards, at the links' full rate.
    transfer_seconds: f64,
    on_disk_bytes: u64,
}

/// The standby that a takeover would use. The leader waits for a short transfer to get more slots, so a smaller one
/// that is ready counts only before a long transfer.
fn select_standby(standbys: impl Iterator<Item = Readiness>) -> Readiness {
    let get_rank = |standby: &Readiness| {
        let is_awaited = standby.transfer_seconds <= MAX_EXTRA_TRANSFER_SECONDS;
        (
            is_awaited.then_some(standby.slot_count),
            Reverse((standby.shard_bytes, standby.page_bytes)),
            standby.slot_count,
        )
    };
    standbys.max_by_key(get_rank).unwrap_or_default()
}

/// For each machine with layers, and for all wireless machines together.
pub fn describe_coverage(
    view: &ControlView,
    id: DeploymentId,
    members: &MemberMap,
    names: &DisplayNames,
) -> (Vec<api::LossCoverage>, Option<api::LossCoverage>) {
    let Some(deployment) = view.find_deployment(id) else { return Default::default() };
    let list_nodes = |chain: &ChainView| BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node));
    let chains = deployment.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    let used_nodes = BTreeSet::from_iter(chains.clone().flat_map(list_nodes));
    let (mut losses, mut wireless_loss) = (Vec::new(), None::<api::LossCoverage>);
    for chain in chains {
        let workload = deployment.workload.as_ref().filter(|workload| workload.model == chain.chain.model);
        let Some(workload) = workload.or(view.find_workload(chain.chain.model)) else { continue };
        let own_nodes = list_nodes(chain);
        let sum_missing_bytes = |standby: &Chain, stage: &Stage| {
            let facts = &members.get(&stage.node).filter(|member| member.state != MemberState::Dead)?.facts;
            let is_spare = facts.availability == Availability::Available && !used_nodes.contains(&stage.node);
            let parts = stage.list_shard_shares(standby.get_layer_count());
            let missing = parts.filter(|&(key, share)| !facts.has_share(standby.model, key, share));
            let sizes = missing.map(|(key, share)| get_share_disk_bytes(&workload.profile, key, share));
            ((is_spare || own_nodes.contains(&stage.node))
                && !is_over_budget(&standby.stages, stage.node, facts.budget_bytes))
            .then(|| if chain.chain.stages.contains(stage) { 0 } else { sizes.sum() })
        };
        let usable = Vec::from_iter(deployment.list_standbys(chain.id).filter_map(|standby| {
            let (mut shard_bytes, mut transfer_seconds) = (0, 0.0f64);
            for stage in &standby.stages {
                let (byte_count, link) = (sum_missing_bytes(&standby, stage)?, members.get(&stage.node)?.link);
                let rate = link.downlink.or(link.uplink).map_or(u64::MAX, |link| link.bits_per_second.max(1));
                shard_bytes += byte_count;
                transfer_seconds = transfer_seconds.max(8.0 * byte_count as f64 / rate as f64);
            }
            // A page that a stage has not stored is not copied either.
            let nodes = BTreeSet::from_iter(standby.stages.iter().map(|stage| &stage.node).chain(&own_nodes));
            let count_page_bytes = |node: &NodeId| {
                // Only the default model's pages have backups.
                let facts = &members.get(node).filter(|_| id == DeploymentId::Default)?.facts;
                let needs_copies =
                    standby.stages.iter().any(|stage| stage.node == *node && !chain.chain.stages.contains(stage));
                Some(facts.lost_page_bytes + if needs_copies { facts.skipped_page_bytes } else { 0 })
            };
            let page_bytes = nodes.into_iter().filter_map(count_page_bytes).sum();
            let (slot_count, on_disk_bytes) =
                (standby.slot_count, standby.stages.iter().map(Stage::get_on_disk_bytes).sum());
            Some((Readiness { slot_count, shard_bytes, page_bytes, transfer_seconds, on_disk_bytes }, standby))
        }));
        let describe_loss = |node: String, is_lost: &dyn Fn(&NodeId) -> bool| {
            // A takeover is a commit.
            let has_quorum = keeps_quorum(view, members, is_lost);
            let covering = usable
                .iter()
                .filter(|(_, standby)| has_quorum && !standby.stages.iter().any(|stage| is_lost(&stage.node)));
            let Readiness { slot_count, shard_bytes, page_bytes, on_disk_bytes, .. } =
                select_standby(covering.map(|(readiness, _)| *readiness));
            api::LossCoverage {
                node,
                slot_count,
                missing_bytes: shard_bytes + page_bytes,
                missing_page_bytes: page_bytes,
                on_disk_bytes,
            }
        };
        losses.extend(own_nodes.iter().map(|node| describe_loss(names.get_name(node), &|other| other == node)));
        if own_nodes.iter().any(|node| is_wireless(members, node)) {
            let mut loss = describe_loss("all wireless machines".into(), &|node| is_wireless(members, node));
            let other_chains = wireless_loss.unwrap_or_default();
            loss.slot_count += other_chains.slot_count;
            loss.missing_bytes += other_chains.missing_bytes;
            loss.missing_page_bytes += other_chains.missing_page_bytes;
            loss.on_disk_bytes += other_chains.on_disk_bytes;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smaller_standby_is_ready_only_if_a_takeover_would_not_await_a_larger_one() {
        let ready = Readiness { slot_count: 3, ..Readiness::default() };
        let [short, long] =
            [4.0, 600.0].map(|transfer_seconds| Readiness { slot_count: 6, shard_bytes: 1, transfer_seconds, ..ready });
        for (standbys, expected) in [(&[ready, short][..], short), (&[ready, long], ready), (&[long], long)] {
            assert_eq!(select_standby(standbys.iter().copied()), expected);
        }
    }
}
