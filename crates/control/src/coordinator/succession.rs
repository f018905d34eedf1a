//! Adds plans to the next state, and keeps track of which chains take the place of which.

use super::{Step, chain_health::ChainMonitor, hops::Hops};
use crate::{
    PlanRecord,
    chain_status::{ChainState, ChainStatus},
    deployment::{Deployment, Placement},
    view::is_chain_for,
};
use layerpool_planner::{ChainLayout, Workload};
use layerpool_types::{Chain, ChainId, ChainPhase, ModelKey, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const RECORDED_CHAIN_COUNT: usize = 8;

/// New chains, and the committed ones whose place they take.
#[derive(Clone, Default)]
pub(super) struct Replacement {
    pub replaced: Vec<ChainId>,
    pub added: Vec<ChainLayout>,
    /// For each of `added`.
    pub standbys: Vec<Vec<ChainLayout>>,
    pub required_disk_bytes: Arc<BTreeMap<NodeId, u64>>,
    pub reason: String,
    /// It repairs no broken chain.
    pub is_optional: bool,
}

/// Returns `deployment` without the pending chains that neither repair the served workload nor have its streams, and
/// the ids of those chains.
pub(super) fn abort_planned_changes(deployment: &Deployment) -> (Deployment, Vec<ChainId>) {
    let pending = deployment.list_chains().filter(|(_, _, status)| status.is_pending());
    let changes = pending.filter(|(_, chain, status)| !(status.is_awaited() && deployment.is_served(chain)));
    let (mut remainder, ids) = (deployment.clone(), Vec::from_iter(changes.map(|(id, _, _)| id)));
    ids.iter().for_each(|id| remove_pending_chain(&mut remainder, *id, &[]));
    (remainder, ids)
}

/// The listed chains for `workload` that are not in service, oldest first.
pub(super) fn list_reserve_chains(placement: &Placement, workload: &Workload) -> Vec<Chain> {
    let mut chains =
        placement.list_reserve_chains(ModelKey { hash: workload.model, context_tokens: workload.context_tokens });
    chains.sort_by_key(|chain| chain.epoch);
    chains
}

/// The first of `reserve_chains` that has `layout`. Putting it into service, as opposed to a new chain with that
/// layout, lets the streams of earlier plans continue.
pub(super) fn find_reserve_chain<'a>(reserve_chains: &'a [Chain], layout: &ChainLayout) -> Option<&'a Chain> {
    reserve_chains.iter().find(|chain| chain.slot_count == layout.slot_count && chain.stages == layout.stages)
}

/// Adds the next numbered plan to the next state, with its new chains pending. `replacements` is not empty.
pub(super) fn commit_plan(
    step: &mut Step,
    workload: &Workload,
    replacements: Vec<Replacement>,
    hops: &Hops,
    chain_monitor: &ChainMonitor,
) {
    let mut reason = replacements[0].reason.clone();
    match replacements.iter().filter(|replacement| replacement.reason != reason).count() {
        0 => {}
        other_count => reason += &format!("; and {other_count} more changes"),
    }
    // A break that has begun since the decision must not end streams that would have finished on their chain.
    for id in replacements.iter().flat_map(|replacement| &replacement.replaced) {
        if chain_monitor.get_health(id).is_some_and(|health| health.is_relinking(step.now)) {
            step.deployment.statuses.update_row(*id, |status| status.outage_start_ms = None);
        }
    }
    let (reserve_chains, clock_ms) = (list_reserve_chains(&step.deployment, workload), step.clock_ms);
    add_plan(step, chain_monitor, reason, |placement, epoch| {
        let mut all_ids = Vec::new();
        for Replacement { replaced, added, standbys, .. } in replacements {
            if added.is_empty() {
                replaced.into_iter().for_each(|id| release_chain(placement, id, clock_ms));
                continue;
            }
            let is_repair =
                placement.list_chains().filter(|(id, _, _)| replaced.contains(id)).any(|(_, chain, status)| {
                    status.is_broken() || status.is_pending_repair() && is_chain_for(chain, workload)
                });
            let find_predecessor = |id: &ChainId| {
                let status = placement.statuses.get_row(id)?;
                if status.is_pending() { status.predecessor } else { Some(*id) }
            };
            let find_stream_epoch = |placement: &Placement, chain: &Chain| {
                let broken = placement.list_chains().filter(|(id, old, status)| {
                    // A draining chain has no stream whose plan lists a new chain.
                    let is_lost_drain = status.get_phase() == ChainPhase::Draining
                        && status.outage_start_ms.is_some()
                        && chain.epoch < epoch;
                    (replaced.contains(id) && status.is_broken() || is_lost_drain) && old.can_exchange_streams(chain)
                });
                Some(
                    broken.filter_map(|(id, _, _)| chain_monitor.get_health(&id)?.stream_epoch).min()?.max(chain.epoch),
                )
            };
            let (predecessor, mut ids) = (replaced.iter().find_map(find_predecessor), Vec::new());
            for (layout, standbys) in added.into_iter().zip(standbys) {
                let listed_chain = find_reserve_chain(&reserve_chains, &layout).cloned();
                let chain = listed_chain.unwrap_or_else(|| layout.into_chain(epoch, workload));
                let status = ChainStatus {
                    state: ChainState::Pending {
                        is_repair,
                        is_blocked: false,
                        stream_epoch: find_stream_epoch(placement, &chain),
                    },
                    epoch,
                    outage_start_ms: None,
                    min_stream_epoch: chain.epoch,
                    predecessor,
                    successors: Vec::new(),
                    hops: hops.list_links(&chain),
                };
                let id = chain.compute_id();
                placement.chains.insert_row(id, chain);
                placement.statuses.insert_row(id, status);
                placement.add_standby_set(id, &standbys);
                ids.push(id);
            }
            claim_superseded_nodes(placement, &ids);
            for old_id in replaced {
                supersede_chain(placement, old_id, &ids);
            }
            all_ids.extend(ids);
        }
        if all_ids.is_empty() {
            placement.update_summary(|summary| summary.active_epoch = epoch);
            all_ids.extend(placement.list_chains().min_by_key(|(_, _, status)| !status.is_target()).map(|(id, ..)| id));
        }
        all_ids
    });
}

/// Ends the chain `id` without a successor, once its streams have finished.
fn release_chain(placement: &mut Placement, id: ChainId, clock_ms: u64) {
    remove_pending_chain(placement, id, &[]);
    placement
        .statuses
        .update_row(id, |status| status.state = ChainState::Draining { start_ms: clock_ms, is_final: true });
}

/// Adds a plan that keeps every chain and lists more standbys. It needs no loading, so it is active at once.
pub(super) fn commit_standbys(
    step: &mut Step,
    standbys: BTreeMap<ChainId, Vec<ChainLayout>>,
    chain_monitor: &ChainMonitor,
) {
    let count: usize = standbys.values().map(Vec::len).sum();
    let reason = format!("listed {count} more standby chain{}; no layer moves", if count == 1 { "" } else { "s" });
    add_plan(step, chain_monitor, reason, |placement, epoch| {
        placement.update_summary(|summary| summary.active_epoch = epoch);
        standbys.iter().for_each(|(id, layouts)| placement.add_standby_set(*id, layouts));
        standbys.into_keys().take(1).collect()
    });
}

/// `change_chains` is given the new epoch, and returns the chains to record.
fn add_plan(
    step: &mut Step,
    chain_monitor: &ChainMonitor,
    reason: String,
    change_chains: impl FnOnce(&mut Placement, u64) -> Vec<ChainId>,
) {
    let (placement, epoch) = (&mut step.deployment.placement, step.next_state.header.get_next_epoch());
    // A stream of the active plan may have started since the last reports.
    let oldest_stream_epoch =
        chain_monitor.find_oldest_stream_epoch().unwrap_or(u64::MAX).min(placement.get_summary().active_epoch);
    step.next_state.header.epoch = epoch;
    placement.update_summary(|summary| summary.epoch = epoch);
    tracing::info!("committing plan {epoch}: {reason}");
    let ids = change_chains(placement, epoch);
    let chains = ids.iter().filter_map(|id| placement.chains.get_row(id).cloned()).take(RECORDED_CHAIN_COUNT).collect();
    placement.plans.insert_row(epoch, PlanRecord { epoch, unix_seconds: step.unix_seconds, reason, chains });
    placement.prune_plans(oldest_stream_epoch);
}

/// The planner does not see superseded chains, and may give their nodes away. Such a chain gains the new owners as
/// successors, so that the abort of its own replacement cannot bring it back to compete for their memory.
fn claim_superseded_nodes(placement: &mut Placement, added: &[ChainId]) {
    for (id, chain, _) in placement.clone().list_chains().filter(|(_, _, status)| !status.successors.is_empty()) {
        let new_owners = list_overlapping_chains(placement, chain, added);
        placement.statuses.update_row(id, |status| status.successors.extend(new_owners));
    }
}

pub(super) fn list_overlapping_chains(placement: &Placement, old_chain: &Chain, added: &[ChainId]) -> Vec<ChainId> {
    let old_nodes: BTreeSet<NodeId> = old_chain.stages.iter().map(|stage| stage.node).collect();
    let shares_node = |id: &&ChainId| {
        placement
            .chains
            .get_row(id)
            .is_some_and(|chain| chain.stages.iter().any(|stage| old_nodes.contains(&stage.node)))
    };
    added.iter().filter(shares_node).copied().collect()
}

pub(super) fn supersede_chain(placement: &mut Placement, old_id: ChainId, added: &[ChainId]) {
    let Some((old_chain, old_status)) = placement.find_chain(&old_id) else {
        return;
    };
    let mut successors = list_overlapping_chains(placement, old_chain, added);
    if successors.is_empty() {
        successors.extend(added.first());
    }
    if old_status.is_pending() {
        return remove_pending_chain(placement, old_id, &successors);
    }
    placement.statuses.update_row(old_id, |status| {
        status.successors = successors;
        if status.is_broken() {
            status.state = ChainState::Replaced;
        }
    });
}

/// Removes the chain `id`, and gives its predecessors `successors` in its place.
pub(super) fn remove_pending_chain(placement: &mut Placement, id: ChainId, successors: &[ChainId]) {
    let Some(ChainState::Pending { stream_epoch, .. }) = placement.statuses.get_row(&id).map(|status| status.state)
    else {
        return;
    };
    hand_over_chain(placement, id, stream_epoch, successors);
    for (predecessor, _) in placement.statuses.clone().iter_rows().filter(|(_, status)| status.successors.contains(&id))
    {
        placement.statuses.update_row(predecessor, |status| {
            status.successors.retain(|successor| *successor != id);
            status.successors.extend(successors);
            if status.successors.is_empty() {
                status.state = ChainState::Active;
            }
        });
    }
}

/// Removes the chain `id`. Its streams, of `oldest_epoch` and later plans, then wait for the pending `successors`.
pub(super) fn hand_over_chain(
    placement: &mut Placement,
    id: ChainId,
    oldest_epoch: Option<u64>,
    successors: &[ChainId],
) {
    for successor in successors {
        let move_epoch = placement.chains.get_row(&id).and_then(|chain| placement.find_move_epoch(chain, successor));
        let oldest_epoch = oldest_epoch.zip(move_epoch).map(|(epoch, move_epoch)| epoch.max(move_epoch));
        placement.statuses.update_row(*successor, |status| {
            if let (ChainState::Pending { stream_epoch, .. }, Some(epoch)) = (&mut status.state, oldest_epoch) {
                *stream_epoch = Some(epoch.min(stream_epoch.unwrap_or(u64::MAX)));
            }
        });
    }
    // Streams that already wait for a successor have no lease on a replaced chain.
    let is_replaced = placement.has_status(&id, |status| status.state == ChainState::Replaced);
    placement.remove_chain(&id, is_replaced || oldest_epoch.is_some() || has_replica(placement, id));
}

/// Whether the chain `id` has served beside another, whose streams may need it or its standbys.
fn has_replica(placement: &Placement, id: ChainId) -> bool {
    let Some((chain, status)) = placement.find_chain(&id) else { return false };
    let is_replica = |(other_id, other, other_status): (ChainId, &Arc<Chain>, &Arc<ChainStatus>)| {
        other_id != id
            && !other_status.is_pending()
            && other_status.predecessor != Some(id)
            && other.can_exchange_streams(chain)
    };
    !status.is_pending() && placement.list_chains().any(is_replica)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{message::Outbox, simulation::build_workload};
    use layerpool_types::{Stage, StageMemory};
    use std::time::Duration;

    /// Commits one chain on `nodes` in place of `replaced`.
    fn commit_chain(step: &mut Step, nodes: [u8; 2], replaced: &[ChainId]) -> ChainId {
        let build_stage = |(node, first_layer)| Stage::new(NodeId([node; 32]), first_layer, 1, StageMemory::default());
        let added = vec![ChainLayout { slot_count: 1, stages: nodes.into_iter().zip(0..).map(build_stage).collect() }];
        let replacement =
            Replacement { replaced: replaced.to_vec(), added, standbys: vec![Vec::new()], ..Replacement::default() };
        commit_plan(step, &build_workload(0), vec![replacement], &Hops::default(), &ChainMonitor::default());
        step.deployment.chains.iter_rows().next_back().unwrap().0
    }

    #[test]
    fn abort_does_not_revive_a_chain_whose_node_was_given_away() {
        let (members, outbox) = (&Arc::default(), &mut Outbox::default());
        let (next_state, deployment, reservations, node_monitor) = Default::default();
        let mut step = Step {
            now: Duration::ZERO,
            clock_ms: 0,
            unix_seconds: 0,
            members,
            next_state,
            deployment,
            reservations,
            node_monitor,
            outbox,
        };
        let list_targets = |step: &Step| step.deployment.list_target_chains().map(|(id, _, _)| id).collect::<Vec<_>>();
        let old = commit_chain(&mut step, [0, 1], &[]);
        step.deployment.statuses.update_row(old, |status| status.state = ChainState::Active);
        let repair = commit_chain(&mut step, [2, 1], &[old]);
        let other = commit_chain(&mut step, [0, 3], &[]);
        remove_pending_chain(&mut step.deployment, repair, &[]);
        assert_eq!(list_targets(&step), [other]);
        remove_pending_chain(&mut step.deployment, other, &[]);
        assert_eq!(list_targets(&step), [old]);
    }
}
