//! Activates a standby for streams that no repair helps: those of a draining chain that has lost a stage, those that keep
//! an owner waiting for memory, and those that wait for a transfer.
//!
//! A standby of the served workload replaces the chains in its way, and every later plan lists it too. Any other enters
//! service as a draining chain, without a plan: the streams' own plan lists it with its memory.

use super::{
    Step,
    chain_health::{ChainHealth, ChainMonitor},
    grace::{RepairCost, compute_remaining_grace},
    hops::Hops,
    succession::{Replacement, commit_plan, list_overlapping_chains},
    timer::Timer,
    transition::ends_streams,
};
use crate::{
    chain_status::{ChainState, ChainStatus},
    members::{has_stage_shards, is_reachable, lacks_shard_source},
};
use layerpool_planner::{MemoryCheck, is_over_budget, list_hops};
use layerpool_types::{Availability, Chain, ChainId, ChainPhase, NodeId, Stage};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The draining standbys that wait for the memory of other chains.
#[derive(Default)]
pub(super) struct Reclamations {
    /// By the draining chain whose streams wait: since when the planner could have freed the memory.
    start_times: BTreeMap<ChainId, Duration>,
    /// The planner moves other layers until these bytes are free.
    pub reserved_bytes: BTreeMap<NodeId, u64>,
    /// The nodes on which they are not free yet.
    pub full_nodes: BTreeSet<NodeId>,
    /// Deployments of lower priority drain to free these bytes, and only then do the streams of a working chain move.
    pub preempting_bytes: BTreeMap<NodeId, u64>,
    /// The draining chains that stay in service, since the memory may soon be free.
    pub waiting_chain_ids: BTreeSet<ChainId>,
}

/// A chain whose streams need a standby.
struct Source<'a> {
    id: ChainId,
    chain: &'a Chain,
    status: &'a ChainStatus,
    health: &'a ChainHealth,
    /// Otherwise the streams can still advance, and move only to a standby that has its shards and as many slots.
    is_lost: bool,
    replaces_targets: bool,
}

pub(super) fn activate_standbys(step: &mut Step, chain_monitor: &mut ChainMonitor, hops: &Hops) {
    let (deployment, mut reclamations) = (step.deployment.clone(), Reclamations::default());
    for (id, chain, status) in deployment.list_chains() {
        // An earlier activation of this step may have replaced the chain.
        let health = chain_monitor.get_health(&id).filter(|_| step.deployment.has_status(&id, |now| now == &**status));
        let Some(source) = health.and_then(|health| find_source(step, id, chain, status, health)) else { continue };
        let Some(standby) = select_standby(step, &source) else { continue };
        // The chain itself may recover sooner than a draining standby has fetched its shards.
        let ends_streams = !source.replaces_targets && !has_stage_shards(step.members, &standby);
        let cost = RepairCost { ends_streams, reload_seconds: f64::INFINITY, ..RepairCost::default() };
        if !compute_remaining_grace(step, status, source.health, cost).is_zero() {
            continue;
        } else if source.replaces_targets {
            replace_targets(step, &source, standby, chain_monitor, hops);
        } else if reclaim_memory(step, &source, &standby, chain_monitor, &mut reclamations) {
            replace_draining_chain(step, &source, standby);
        }
    }
    chain_monitor.reclamations = reclamations;
}

fn find_source<'a>(
    step: &Step,
    id: ChainId,
    chain: &'a Chain,
    status: &'a ChainStatus,
    health: &'a ChainHealth,
) -> Option<Source<'a>> {
    let (deployment, is_lost) = (&step.deployment, health.is_faulty() && health.observation.is_interrupted);
    let needs_standby = match status.state {
        ChainState::Draining { start_ms, .. } if is_lost => {
            health.has_stream_report() || step.get_age(start_ms) < Timer::DrainTimeout.get_duration()
        }
        ChainState::Pending { stream_epoch: Some(_), .. } => {
            !health.is_faulty() && deployment.is_served(chain) && !has_stage_shards(step.members, chain)
        }
        _ => is_overdue(step, chain, status, health),
    };
    let replaces_targets = deployment.is_served(chain) && (is_lost || status.get_phase() != ChainPhase::Draining);
    (needs_standby && (status.is_pending() || ends_streams(deployment, id, health, &[]))).then_some(Source {
        id,
        chain,
        status,
        health,
        is_lost,
        replaces_targets,
    })
}

/// Whether the streams of a working chain have kept an owner waiting for `Timer::OutgoingTimeout`.
pub(super) fn is_overdue(step: &Step, chain: &Chain, status: &ChainStatus, health: &ChainHealth) -> bool {
    let wait = match (status.state, health.outgoing_time) {
        // Without a serving successor, the chain may still be reactivated.
        (ChainState::Draining { start_ms, .. }, _)
            if step.deployment.has_any_status(|other| other.is_target() && other.is_serving()) =>
        {
            step.get_age(start_ms)
        }
        (_, Some(time)) if step.deployment.is_requested(chain) => step.now - time,
        _ => Duration::ZERO,
    };
    let is_reclaimed = |stage: &Stage| {
        step.find_facts(&stage.node).is_some_and(|facts| {
            facts.availability == Availability::Draining
                || is_over_budget(&chain.stages, stage.node, facts.budget_bytes)
        })
    };
    wait >= Timer::OutgoingTimeout.get_duration()
        && health.observation.is_linked
        && health.observation.streams.is_some_and(|streams| streams.has_streams)
        && chain.stages.iter().any(is_reclaimed)
}

/// The best chain of the streams' plan that does without the faulty nodes and hops of `source`.
fn select_standby(step: &Step, source: &Source) -> Option<Chain> {
    let Source { health, is_lost, .. } = *source;
    let can_host = |chain: &Chain, node: &NodeId| {
        let is_willing = step.find_facts(node).is_some_and(|facts| {
            let keeps_layers = is_lost && health.observation.nodes.contains(node) && !facts.is_exiting;
            !facts.availability.has_freed_memory() && (facts.availability != Availability::Draining || keeps_layers)
        });
        is_willing
            && step.next_state.is_admitted(node)
            && is_reachable(step.members, node)
            && !(step.is_silent(node) || step.is_excluded(node) || health.refusals.contains_key(node))
            && !lacks_shard_source(step.members, chain, *node)
    };
    let failed_paths =
        BTreeSet::from_iter(step.next_state.list_failed_paths().chain(health.failed_hops.keys().copied()));
    let find_conflicts = |chain: &Chain| step.reservations.find_conflicts(step.members, &chain.stages);
    let workload = step.deployment.served.as_ref().filter(|_| source.replaces_targets);
    let standbys = step.deployment.list_reserve_chains(source.chain.get_model_key()).into_iter().filter(|chain| {
        Some(chain.epoch) <= health.stream_epoch
            && (is_lost || chain.slot_count >= source.chain.slot_count && has_stage_shards(step.members, chain))
            && (is_lost || !source.replaces_targets || list_bystanders(step, source, chain).is_empty())
            && (!source.status.is_pending() || find_conflicts(chain) <= find_conflicts(source.chain))
            && workload.is_none_or(|workload| workload.check_chain(chain, MemoryCheck::Sufficient).is_ok())
            && step.fits_reservations(chain)
            && chain.stages.iter().all(|stage| can_host(chain, &stage.node))
            && list_hops(&chain.stages)
                .all(|(from, to)| !failed_paths.contains(&(from, to)) && !failed_paths.contains(&(to, from)))
    });
    standbys.min_by_key(|chain| {
        let conflict_count = match source.replaces_targets {
            true => list_bystanders(step, source, chain).len(),
            false => list_full_nodes(step, source.id, chain, false).len(),
        };
        let (lacks_shards, preempts) =
            (!has_stage_shards(step.members, chain), preempts_others(step, source.id, chain));
        (!is_lost && preempts, conflict_count, lacks_shards, Reverse(chain.slot_count), preempts)
    })
}

/// The target chains that continue `source`, or that belong to a change of workload, which is then planned again.
fn list_successors(step: &Step, source: &Source) -> Vec<ChainId> {
    let is_only_target = step.deployment.list_target_chains().count() == 1;
    let successors = step.deployment.list_target_chains().filter(|(id, chain, status)| {
        is_only_target || *id == source.id || status.predecessor == Some(source.id) || !step.deployment.is_served(chain)
    });
    successors.map(|(id, ..)| id).collect()
}

/// The other target chains whose nodes `standby` needs.
fn list_bystanders(step: &Step, source: &Source, standby: &Chain) -> Vec<ChainId> {
    let (successors, targets) = (list_successors(step, source), step.deployment.list_target_chains());
    let others = Vec::from_iter(targets.map(|(id, ..)| id).filter(|id| !successors.contains(id)));
    list_overlapping_chains(&step.deployment, standby, &others)
}

fn replace_targets(step: &mut Step, source: &Source, standby: Chain, chain_monitor: &ChainMonitor, hops: &Hops) {
    for Stage { node, .. } in &standby.stages {
        step.next_state.nodes.update_row(*node, |record| record.budget_bytes = step.members[node].facts.budget_bytes);
    }
    let replacement = Replacement {
        replaced: [list_successors(step, source), list_bystanders(step, source, &standby)].concat(),
        added: vec![(&standby).into()],
        standbys: vec![Vec::new()],
        reason: match source.status.get_phase() {
            ChainPhase::Pending => {
                format!("streams wait for the shards of the chain {}, and a standby has its own", source.id)
            }
            ChainPhase::Active => {
                format!("long streams keep the memory of the chain {}, and a standby can continue them", source.id)
            }
            ChainPhase::Draining => {
                format!("the draining chain {} has lost a stage, and its streams need a standby", source.id)
            }
        },
        ..Replacement::default()
    };
    let workload = step.deployment.served.clone().expect("the standby has the served workload");
    commit_plan(step, &workload, vec![replacement], hops, chain_monitor);
}

/// Returns whether the draining `standby` can load. Otherwise it adds the memory that is to be freed to `reclamations`.
fn reclaim_memory(
    step: &Step,
    source: &Source,
    standby: &Chain,
    chain_monitor: &ChainMonitor,
    reclamations: &mut Reclamations,
) -> bool {
    let add_bytes = |byte_counts: &mut BTreeMap<NodeId, u64>| {
        standby
            .stages
            .iter()
            .for_each(|stage| *byte_counts.entry(stage.node).or_default() += stage.memory.get_total_bytes());
    };
    // The repair of the served model goes first, and takes any memory that it needs.
    let targets = Vec::from_iter(step.deployment.list_target_chains());
    let has_faulty_target =
        targets.iter().any(|(id, ..)| chain_monitor.get_health(id).is_some_and(ChainHealth::is_faulty));
    let is_repairing = has_faulty_target || targets.iter().any(|(_, _, status)| status.is_pending_repair());
    let fault_age = step.now - source.health.fault_time.unwrap_or(step.now);
    let awaits_repair = has_faulty_target && fault_age < Timer::StandbyCommitTimeout.get_duration();
    let full_nodes = list_full_nodes(step, source.id, standby, false);
    if !source.is_lost && preempts_others(step, source.id, standby) {
        if full_nodes.is_empty() && !has_faulty_target {
            add_bytes(&mut reclamations.preempting_bytes);
        }
        return false;
    } else if full_nodes.is_empty() && !awaits_repair {
        return true;
    }
    let start_time = chain_monitor.reclamations.start_times.get(&source.id).copied().filter(|_| !is_repairing);
    let start_time = *reclamations.start_times.entry(source.id).or_insert(start_time.unwrap_or(step.now));
    let target_chains = Vec::from_iter(targets.iter().map(|(_, chain, _)| &***chain).chain([standby]));
    let is_planned = full_nodes.iter().all(|node| fits_node(step, &target_chains, *node, false));
    let may_wait =
        if has_faulty_target { awaits_repair } else { is_planned || step.now < start_time + Timer::ReclamationTimeout };
    if may_wait && fault_age < Timer::MaxReclamationDuration.get_duration() {
        reclamations.waiting_chain_ids.insert(source.id);
        if !is_repairing {
            add_bytes(&mut reclamations.reserved_bytes);
        }
        reclamations.full_nodes.extend(full_nodes);
    }
    false
}

/// Whether `standby`, in place of the chain `source_id`, needs the memory of another deployment.
fn preempts_others(step: &Step, source_id: ChainId, standby: &Chain) -> bool {
    list_full_nodes(step, source_id, standby, true).into_iter().any(|node| step.reservations.sum_other_bytes(node) > 0)
}

/// The nodes on which `standby` does not fit in place of the chain `source_id`, now or once the pending chains have loaded.
fn list_full_nodes(step: &Step, source_id: ChainId, standby: &Chain, avoids_preemption: bool) -> BTreeSet<NodeId> {
    let list_chains = |is_included: fn(&ChainStatus) -> bool| {
        let others = step.deployment.list_chains().filter(|(id, _, status)| *id != source_id && is_included(status));
        Vec::from_iter(others.map(|(_, chain, _)| &**chain).chain([standby]))
    };
    let loaded = list_chains(|status| !status.is_pending() && status.state != ChainState::Replaced);
    // Any other pending chain waits for the standby, as it did for the lost chain.
    let awaited = list_chains(|status| status.is_target() && (!status.is_pending() || status.is_awaited()));
    let is_full =
        |node: &NodeId| [&loaded, &awaited].iter().any(|chains| !fits_node(step, chains, *node, avoids_preemption));
    standby.stages.iter().map(|stage| stage.node).filter(is_full).collect()
}

fn fits_node(step: &Step, chains: &[&Chain], node: NodeId, avoids_preemption: bool) -> bool {
    let other_bytes = if avoids_preemption {
        step.reservations.sum_other_bytes(node)
    } else {
        step.reservations.sum_fixed_bytes(node)
    };
    step.deployment.sum_memory_bytes(chains.iter().copied(), node) + other_bytes <= step.get_usable_bytes(node)
}

fn replace_draining_chain(step: &mut Step, source: &Source, standby: Chain) {
    let id = standby.compute_id();
    tracing::info!("the standby {id} finishes the streams of the draining chain {}", source.id);
    let status = ChainStatus {
        epoch: source.status.epoch.max(id.epoch),
        outage_start_ms: Some(step.clock_ms),
        min_stream_epoch: source.health.stream_epoch.unwrap_or(id.epoch),
        predecessor: Some(source.id),
        hops: vec![None; standby.stages.len()],
        ..source.status.clone()
    };
    step.deployment.remove_chain(&source.id, true);
    step.deployment.add_listed_chain(standby, status);
}
