//! Adds plans to the draft, and keeps track of which chains take the place of which.

use super::{Step, hops::Hops, verdict::Verdicts};
use crate::{
    PlanRecord,
    chain_status::{ChainState, ChainStatus},
    state::State,
    view::is_chain_for,
};
use layerpool_planner::{ChainLayout, Workload};
use layerpool_types::{Chain, ChainId, ChainPhase, NodeId};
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

pub(super) fn list_target_chains(state: &State) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
    state.list_chains().filter(|(_, _, status)| status.is_target())
}

/// Returns `state` without the pending chains that neither repair the served workload nor have its streams, and the
/// ids of those chains.
pub(super) fn abort_planned_changes(state: &State) -> (State, Vec<ChainId>) {
    let served = state.get_served_workload();
    let changes = state.list_chains().filter(|(_, chain, status)| {
        let is_needed = status.is_pending_repair() || status.find_waiting_epoch().is_some();
        let is_served_repair = is_needed && served.is_some_and(|served| is_chain_for(chain, served));
        status.is_pending() && !is_served_repair
    });
    let (mut remainder, ids) = (state.clone(), Vec::from_iter(changes.map(|(id, _, _)| id)));
    ids.iter().for_each(|id| remove_pending_chain(&mut remainder, *id, &[]));
    (remainder, ids)
}

/// The listed chains for `workload` that are not in service, oldest first.
pub(super) fn list_reserve_chains(state: &State, workload: &Workload) -> Vec<Chain> {
    let listings = state.iter_open_listings().filter(|listing| is_chain_for(&listing.chain, workload));
    let mut chains = Vec::from_iter(listings.flat_map(|listing| listing.list_chains()));
    chains.retain(|chain| !state.is_in_service(chain));
    chains.sort_by_key(|chain| chain.epoch);
    chains
}

/// The first of `reserve_chains` that has `layout`. Putting it into service, as opposed to a new chain with that
/// layout, lets the streams of earlier plans continue.
pub(super) fn find_reserve_chain<'a>(reserve_chains: &'a [Chain], layout: &ChainLayout) -> Option<&'a Chain> {
    reserve_chains.iter().find(|chain| chain.slot_count == layout.slot_count && chain.stages == layout.stages)
}

/// Adds the next numbered plan to the draft, with its new chains pending. `replacements` is not empty.
pub(super) fn commit_plan(
    step: &mut Step,
    workload: &Workload,
    replacements: Vec<Replacement>,
    hops: &Hops,
    verdicts: &Verdicts,
) {
    let mut reason = replacements[0].reason.clone();
    match replacements.iter().filter(|replacement| replacement.reason != reason).count() {
        0 => {}
        other_count => reason += &format!("; and {other_count} more changes"),
    }
    // A break that has begun since the decision must not end streams that would have finished on their chain.
    for id in replacements.iter().flat_map(|replacement| &replacement.replaced) {
        if verdicts.get_verdict(id).is_some_and(|verdict| verdict.is_relinking(step.now)) {
            step.draft.statuses.update_row(*id, |status| status.outage_start_ms = None);
        }
    }
    let (reserve_chains, clock_ms) = (list_reserve_chains(&step.draft, workload), step.clock_ms);
    add_plan(step, verdicts, reason, |state, epoch| {
        let mut all_ids = Vec::new();
        for Replacement { replaced, added, standbys, .. } in replacements {
            if added.is_empty() {
                replaced.into_iter().for_each(|id| release_chain(state, id, clock_ms));
                continue;
            }
            let is_repair = state.list_chains().filter(|(id, _, _)| replaced.contains(id)).any(|(_, chain, status)| {
                status.is_broken() || status.is_pending_repair() && is_chain_for(chain, workload)
            });
            let find_predecessor = |id: &ChainId| {
                let status = state.statuses.get_row(id)?;
                if status.is_pending() { status.predecessor } else { Some(*id) }
            };
            let find_stream_epoch = |state: &State, chain: &Chain| {
                let broken = state.list_chains().filter(|(id, old, status)| {
                    // A draining chain has no stream whose plan lists a new chain.
                    let is_lost_drain = status.get_phase() == ChainPhase::Draining
                        && status.outage_start_ms.is_some()
                        && chain.epoch < epoch;
                    (replaced.contains(id) && status.is_broken() || is_lost_drain) && old.can_exchange_streams(chain)
                });
                Some(broken.filter_map(|(id, _, _)| verdicts.get_verdict(&id)?.stream_epoch).min()?.max(chain.epoch))
            };
            let (predecessor, mut ids) = (replaced.iter().find_map(find_predecessor), Vec::new());
            for (layout, standbys) in added.into_iter().zip(standbys) {
                let listed_chain = find_reserve_chain(&reserve_chains, &layout).cloned();
                let chain = listed_chain.unwrap_or_else(|| layout.into_chain(epoch, workload));
                let status = ChainStatus {
                    state: ChainState::Pending {
                        is_repair,
                        is_blocked: false,
                        stream_epoch: find_stream_epoch(state, &chain),
                    },
                    epoch,
                    outage_start_ms: None,
                    min_stream_epoch: chain.epoch,
                    predecessor,
                    successors: Vec::new(),
                    hops: hops.list_links(&chain),
                };
                let id = chain.compute_id();
                state.chains.insert_row(id, chain);
                state.statuses.insert_row(id, status);
                state.add_listing(id, &standbys);
                ids.push(id);
            }
            claim_superseded_nodes(state, &ids);
            for old_id in replaced {
                supersede_chain(state, old_id, &ids);
            }
            all_ids.extend(ids);
        }
        if all_ids.is_empty() {
            state.header.active_epoch = epoch;
            all_ids.extend(list_target_chains(state).map(|(id, _, _)| id).next());
        }
        all_ids
    });
}

/// Ends the chain `id` without a successor, once its streams have finished.
fn release_chain(state: &mut State, id: ChainId, clock_ms: u64) {
    remove_pending_chain(state, id, &[]);
    state.statuses.update_row(id, |status| status.state = ChainState::Draining { start_ms: clock_ms, is_final: true });
}

/// Adds a plan that keeps every chain and lists more standbys. It needs no loading, so it is active at once.
pub(super) fn commit_standbys(step: &mut Step, standbys: BTreeMap<ChainId, Vec<ChainLayout>>, verdicts: &Verdicts) {
    let count: usize = standbys.values().map(Vec::len).sum();
    let reason = format!("listed {count} more standby chain{}; no layer moves", if count == 1 { "" } else { "s" });
    add_plan(step, verdicts, reason, |state, epoch| {
        state.header.active_epoch = epoch;
        standbys.iter().for_each(|(id, layouts)| state.add_listing(*id, layouts));
        standbys.into_keys().take(1).collect()
    });
}

/// `change_chains` is given the new epoch, and returns the chains to record.
fn add_plan(
    step: &mut Step,
    verdicts: &Verdicts,
    reason: String,
    change_chains: impl FnOnce(&mut State, u64) -> Vec<ChainId>,
) {
    let state = &mut step.draft;
    // A stream of the active plan may have started since the last reports.
    let oldest_stream_epoch = verdicts.find_oldest_stream_epoch().unwrap_or(u64::MAX).min(state.header.active_epoch);
    state.header.epoch = state.header.get_next_epoch();
    let epoch = state.header.epoch;
    tracing::info!("committing plan {epoch}: {reason}");
    let ids = change_chains(state, epoch);
    let chains = ids.iter().filter_map(|id| state.chains.get_row(id).cloned()).take(RECORDED_CHAIN_COUNT).collect();
    state.plans.insert_row(epoch, PlanRecord { epoch, unix_seconds: step.unix_seconds, reason, chains });
    state.prune_plans(oldest_stream_epoch);
}

/// The planner does not see superseded chains, and may give their nodes away. Such a chain gains the new owners as
/// successors, so that the abort of its own replacement cannot bring it back to compete for their memory.
fn claim_superseded_nodes(state: &mut State, added: &[ChainId]) {
    for (id, chain, _) in state.clone().list_chains().filter(|(_, _, status)| !status.successors.is_empty()) {
        let new_owners = list_overlapping_chains(state, chain, added);
        state.statuses.update_row(id, |status| status.successors.extend(new_owners));
    }
}

pub(super) fn list_overlapping_chains(state: &State, old_chain: &Chain, added: &[ChainId]) -> Vec<ChainId> {
    let old_nodes: BTreeSet<NodeId> = old_chain.stages.iter().map(|stage| stage.node).collect();
    let shares_node = |id: &&ChainId| {
        state.chains.get_row(id).is_some_and(|chain| chain.stages.iter().any(|stage| old_nodes.contains(&stage.node)))
    };
    added.iter().filter(shares_node).copied().collect()
}

pub(super) fn supersede_chain(state: &mut State, old_id: ChainId, added: &[ChainId]) {
    let Some((old_chain, old_status)) = state.chains.get_row(&old_id).zip(state.statuses.get_row(&old_id)) else {
        return;
    };
    let mut successors = list_overlapping_chains(state, old_chain, added);
    if successors.is_empty() {
        successors.extend(added.first());
    }
    if old_status.is_pending() {
        return remove_pending_chain(state, old_id, &successors);
    }
    state.statuses.update_row(old_id, |status| {
        status.successors = successors;
        if status.is_broken() {
            status.state = ChainState::Replaced;
        }
    });
}

/// Removes the chain `id`, and gives its predecessors `successors` in its place.
pub(super) fn remove_pending_chain(state: &mut State, id: ChainId, successors: &[ChainId]) {
    let Some(ChainState::Pending { stream_epoch, .. }) = state.statuses.get_row(&id).map(|status| status.state) else {
        return;
    };
    hand_over_chain(state, id, stream_epoch, successors);
    for (predecessor, _) in state.statuses.clone().iter_rows().filter(|(_, status)| status.successors.contains(&id)) {
        state.statuses.update_row(predecessor, |status| {
            status.successors.retain(|successor| *successor != id);
            status.successors.extend(successors);
            if status.successors.is_empty() {
                status.state = ChainState::Active;
            }
        });
    }
}

/// Removes the chain `id`. Its streams, of `oldest_epoch` and later plans, then wait for the pending `successors`.
pub(super) fn hand_over_chain(state: &mut State, id: ChainId, oldest_epoch: Option<u64>, successors: &[ChainId]) {
    for successor in successors {
        let move_epoch = state.chains.get_row(&id).and_then(|chain| state.find_move_epoch(chain, successor));
        let oldest_epoch = oldest_epoch.zip(move_epoch).map(|(epoch, move_epoch)| epoch.max(move_epoch));
        state.statuses.update_row(*successor, |status| {
            if let (ChainState::Pending { stream_epoch, .. }, Some(epoch)) = (&mut status.state, oldest_epoch) {
                *stream_epoch = Some(epoch.min(stream_epoch.unwrap_or(u64::MAX)));
            }
        });
    }
    // Streams that already wait for a successor have no lease on a replaced chain.
    let is_replaced = state.statuses.get_row(&id).is_some_and(|status| status.state == ChainState::Replaced);
    state.remove_chain(&id, is_replaced || oldest_epoch.is_some() || has_replica(state, id));
}

/// Whether the chain `id` has served beside another, whose streams may need it or its standbys.
fn has_replica(state: &State, id: ChainId) -> bool {
    let Some((chain, status)) = state.chains.get_row(&id).zip(state.statuses.get_row(&id)) else { return false };
    let is_replica = |(other_id, other, other_status): (ChainId, &Arc<Chain>, &Arc<ChainStatus>)| {
        other_id != id
            && !other_status.is_pending()
            && other_status.predecessor != Some(id)
            && other.can_exchange_streams(chain)
    };
    !status.is_pending() && state.list_chains().any(is_replica)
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
        commit_plan(step, &build_workload(0), vec![replacement], &Hops::default(), &Verdicts::default());
        step.draft.chains.iter_rows().next_back().unwrap().0
    }

    #[test]
    fn abort_does_not_revive_a_chain_whose_node_was_given_away() {
        let (members, outbox) = (&Arc::default(), &mut Outbox::default());
        let mut step =
            Step { now: Duration::ZERO, clock_ms: 0, unix_seconds: 0, members, draft: State::default(), outbox };
        let list_targets = |step: &Step| list_target_chains(&step.draft).map(|(id, _, _)| id).collect::<Vec<_>>();
        let old = commit_chain(&mut step, [0, 1], &[]);
        step.draft.statuses.update_row(old, |status| status.state = ChainState::Active);
        let repair = commit_chain(&mut step, [2, 1], &[old]);
        let other = commit_chain(&mut step, [0, 3], &[]);
        remove_pending_chain(&mut step.draft, repair, &[]);
        assert_eq!(list_targets(&step), [other]);
        remove_pending_chain(&mut step.draft, other, &[]);
        assert_eq!(list_targets(&step), [old]);
    }
}
