//! Gives the streams of a draining chain a standby: when the chain of a replaced model loses a stage, and when an owner
//! has waited too long for memory.
//!
//! The planner has no workload for a replaced model, and needs none: the streams' plan lists the standby with its memory. It
//! enters service as a draining chain, so it takes no request, and no plan is added.

use super::{
    Step,
    grace::{RepairCost, compute_remaining_grace},
    health::Health,
    succession::list_target_chains,
    timer::Timer,
    transition::ends_streams,
    verdict::{Verdict, Verdicts},
};
use crate::{
    chain_status::{ChainState, ChainStatus},
    members::{has_stage_shards, is_reachable, lacks_shard_source},
    view::is_chain_for,
};
use layerpool_planner::{compute_node_bytes, get_usable_bytes, is_over_budget, list_hops, sum_assigned_bytes};
use layerpool_types::{Availability, Chain, ChainId, NodeId, Stage};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The standbys that wait for the memory of later chains.
#[derive(Default)]
pub(super) struct Reclamations {
    /// By the draining chain whose streams wait: since when the planner could have freed the memory.
    start_times: BTreeMap<ChainId, Duration>,
    /// The planner moves other layers until these bytes are free.
    pub reserved_bytes: BTreeMap<NodeId, u64>,
    /// The nodes on which they are not free yet.
    pub full_nodes: BTreeSet<NodeId>,
    /// Added models drain to free these bytes, and only then do the streams of a working chain move.
    pub added_model_bytes: BTreeMap<NodeId, u64>,
    /// The draining chains that stay in service, since the memory may soon be free.
    pub waiting_chain_ids: BTreeSet<ChainId>,
}

pub(super) fn take_over_drains(step: &mut Step, health: &Health, verdicts: &mut Verdicts) {
    let (state, mut reclamations) = (step.draft.clone(), Reclamations::default());
    for (id, chain, status) in state.list_chains() {
        let (ChainState::Draining { start_ms, .. }, Some(verdict)) = (status.state, verdicts.get_verdict(&id)) else {
            continue;
        };
        let is_lost = verdict.is_faulty()
            && verdict.observation.is_interrupted
            && state.get_served_workload().is_some_and(|served| !is_chain_for(chain, served))
            && (verdict.has_stream_report() || step.get_age(start_ms) < Timer::DrainTimeout.get_duration());
        let needs_standby =
            (is_lost || is_overdue(step, chain, status, verdict)) && ends_streams(&state, id, verdict, &[]);
        let Some(standby) = needs_standby.then(|| select_standby(step, health, (id, chain), verdict)).flatten() else {
            continue;
        };
        // The chain itself may recover sooner than a standby has fetched its shards.
        let ends_streams = !has_stage_shards(step.members, &standby);
        let cost = RepairCost { ends_streams, reload_seconds: f64::INFINITY, ..RepairCost::default() };
        if !compute_remaining_grace(step, status, verdict, cost).is_zero() {
            continue;
        }
        // The repair of the served model goes first, and takes any memory that it needs.
        let targets = Vec::from_iter(list_target_chains(&state));
        let has_faulty_target = targets.iter().any(|(id, ..)| verdicts.get_verdict(id).is_some_and(Verdict::is_faulty));
        let is_repairing = has_faulty_target || targets.iter().any(|(_, _, status)| status.is_pending_repair());
        let fault_age = step.now - verdict.fault_time.unwrap_or(step.now);
        let awaits_repair = has_faulty_target && fault_age < Timer::StandbyCommitTimeout.get_duration();
        let full_nodes = list_full_nodes(step, id, &standby, &[]);
        if verdict.observation.is_linked && displaces_added_model(step, id, &standby) {
            for stage in standby.stages.iter().filter(|_| full_nodes.is_empty() && !has_faulty_target) {
                *reclamations.added_model_bytes.entry(stage.node).or_default() += stage.memory.get_total_bytes();
            }
            continue;
        } else if full_nodes.is_empty() && !awaits_repair {
            replace_chain(step, (id, status), standby, verdict);
            continue;
        }
        let start_time = verdicts.reclamations.start_times.get(&id).copied().filter(|_| !is_repairing);
        let start_time = *reclamations.start_times.entry(id).or_insert(start_time.unwrap_or(step.now));
        let target_chains = Vec::from_iter(targets.iter().map(|(_, chain, _)| &***chain).chain([&standby]));
        let is_planned = full_nodes.iter().all(|node| fits_node(step, &target_chains, &[], *node));
        let may_wait = match has_faulty_target {
            true => awaits_repair,
            false => is_planned || step.now < start_time + Timer::ReclamationTimeout,
        };
        if may_wait && fault_age < Timer::MaxReclamationDuration.get_duration() {
            reclamations.waiting_chain_ids.insert(id);
            for stage in standby.stages.iter().filter(|_| !is_repairing) {
                *reclamations.reserved_bytes.entry(stage.node).or_default() += stage.memory.get_total_bytes();
            }
            reclamations.full_nodes.extend(full_nodes);
        }
    }
    verdicts.reclamations = reclamations;
}

/// Whether the streams of a working, draining chain have kept an owner waiting for `Timer::OutgoingTimeout`.
pub(super) fn is_overdue(step: &Step, chain: &Chain, status: &ChainStatus, verdict: &Verdict) -> bool {
    let is_reclaimed = |stage: &Stage| {
        step.members.get(&stage.node).is_some_and(|member| {
            member.facts.availability == Availability::Draining
                || is_over_budget(&chain.stages, stage.node, member.facts.budget_bytes)
        })
    };
    let has_lasted = |start_ms| step.get_age(start_ms) >= Timer::OutgoingTimeout.get_duration();
    matches!(status.state, ChainState::Draining { start_ms, .. } if has_lasted(start_ms))
        && verdict.observation.is_linked
        && verdict.observation.streams.is_some_and(|streams| streams.has_streams)
        && chain.stages.iter().any(is_reclaimed)
        // Otherwise the chain may still be reactivated.
        && list_target_chains(&step.draft).any(|(_, _, status)| status.is_serving())
}

/// The best chain of the streams' plan that does without the faulty nodes and hops of `lost`.
fn select_standby(step: &Step, health: &Health, (id, lost): (ChainId, &Chain), verdict: &Verdict) -> Option<Chain> {
    let (state, is_working) = (&step.draft, verdict.observation.is_linked);
    let can_host = |chain: &Chain, node: &NodeId| {
        let is_willing = step.members.get(node).is_some_and(|member| {
            let keeps_layers = !is_working && verdict.observation.nodes.contains(node) && !member.facts.is_exiting;
            !member.facts.availability.has_freed_memory()
                && (member.facts.availability != Availability::Draining || keeps_layers)
                && !is_over_budget(&chain.stages, *node, member.facts.budget_bytes)
        });
        is_willing
            && state.is_admitted(node)
            && is_reachable(step.members, node)
            && !(health.is_silent(step.now, node) || health.is_excluded(node) || verdict.refusals.contains_key(node))
            && !lacks_shard_source(step.members, chain, *node)
    };
    let failed_paths = BTreeSet::from_iter(state.list_failed_paths().chain(verdict.failed_hops.keys().copied()));
    let listed = state.iter_open_listings().filter(|listing| listing.chain.can_exchange_streams(lost));
    let standbys = listed.flat_map(|listing| listing.list_chains()).filter(|chain| {
        Some(chain.epoch) <= verdict.stream_epoch
            && !state.is_in_service(chain)
            // Streams that can still advance take no risk.
            && (!is_working
                || chain.slot_count >= lost.slot_count
                    && has_stage_shards(step.members, chain))
            && chain.stages.iter().all(|stage| can_host(chain, &stage.node))
            && list_hops(&chain.stages)
                .all(|(from, to)| !failed_paths.contains(&(from, to)) && !failed_paths.contains(&(to, from)))
    });
    standbys.min_by_key(|chain| {
        let full_node_count = list_full_nodes(step, id, chain, &[]).len();
        let lacks_shards = !has_stage_shards(step.members, chain);
        let is_displacing = displaces_added_model(step, id, chain);
        (is_working && is_displacing, full_node_count, lacks_shards, Reverse(chain.slot_count), is_displacing)
    })
}

/// Whether `standby` does not fit beside the stage of an added model, in place of the chain `lost_id`.
fn displaces_added_model(step: &Step, lost_id: ChainId, standby: &Chain) -> bool {
    let added_stages = Vec::from_iter(step.draft.iter_added_chains().flat_map(|added| &added.chain.stages));
    let full_nodes = list_full_nodes(step, lost_id, standby, &added_stages);
    added_stages.iter().any(|stage| full_nodes.contains(&stage.node))
}

/// The nodes on which `standby` does not fit in place of the chain `lost_id`, now or once the pending chains have loaded.
fn list_full_nodes(step: &Step, lost_id: ChainId, standby: &Chain, added_stages: &[&Stage]) -> BTreeSet<NodeId> {
    let list_chains = |is_included: fn(&ChainStatus) -> bool| {
        let others = step.draft.list_chains().filter(|(id, _, status)| *id != lost_id && is_included(status));
        Vec::from_iter(others.map(|(_, chain, _)| &**chain).chain([standby]))
    };
    let loaded = list_chains(|status| !status.is_pending() && status.state != ChainState::Replaced);
    // Any other pending chain waits for the standby, as it did for the lost chain.
    let awaited = list_chains(|status| {
        status.is_target()
            && (!status.is_pending() || status.is_pending_repair() || status.find_waiting_epoch().is_some())
    });
    let is_full =
        |node: &NodeId| [&loaded, &awaited].iter().any(|chains| !fits_node(step, chains, added_stages, *node));
    standby.stages.iter().map(|stage| stage.node).filter(is_full).collect()
}

/// Whether the member `node` can run `chains` and `added_stages`. After a change of context, the former share their weights.
fn fits_node(step: &Step, chains: &[&Chain], added_stages: &[&Stage], node: NodeId) -> bool {
    let workload =
        step.draft.get_served_workload().filter(|served| chains.last().is_some_and(|last| last.model == served.model));
    let byte_count = match workload {
        Some(workload) => compute_node_bytes(&workload.profile, chains, node),
        None => sum_assigned_bytes(chains.iter().flat_map(|chain| &chain.stages), node),
    };
    byte_count + sum_assigned_bytes(added_stages.iter().copied(), node)
        <= get_usable_bytes(step.members[&node].facts.budget_bytes)
}

fn replace_chain(step: &mut Step, (lost_id, lost): (ChainId, &ChainStatus), standby: Chain, verdict: &Verdict) {
    let id = standby.compute_id();
    tracing::info!("the standby {id} finishes the answers of the draining chain {lost_id}");
    let status = ChainStatus {
        state: lost.state,
        epoch: lost.epoch.max(id.epoch),
        outage_start_ms: Some(step.clock_ms),
        min_stream_epoch: verdict.stream_epoch.unwrap_or(id.epoch),
        predecessor: Some(lost_id),
        successors: Vec::new(),
        hops: vec![None; standby.stages.len()],
    };
    step.draft.remove_chain(&lost_id, true);
    step.draft.add_listed_chain(standby, status);
}
