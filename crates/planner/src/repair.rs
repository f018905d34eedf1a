//! The replacement of one broken chain, moving as few bytes as possible.

pub(crate) mod groups;

use crate::{
    ChainLayout, CurrentChain, Inputs, PolicyState,
    capacity::Capacity,
    compute_stage_overhead_bytes,
    context::{Context, Host, count_slots, list_slot_counts},
    objective::Horizon,
    search::{SearchOptions, search_chain, shortlist_hosts},
    shortfall::check_sources,
    standby::choose_replacement,
    sum_model_disk_bytes,
};
use groups::{Fit, list_group_repairs};
use layerpool_types::{NodeId, ShardKey, Stage};
use serde::{Deserialize, Serialize};
use std::{cell::LazyCell, collections::BTreeSet, slice::from_ref};

/// Transferring as many bytes as were lost is worth this fraction of the chain's speed.
const MOVEMENT_SURCHARGE: f64 = 0.3;
/// For any transfer at all, since service then also waits for the grace period.
const TRANSFER_SURCHARGE: f64 = 0.25;
/// A repair that transfers more than this multiple of the lost bytes is chosen only if no other one fits its slots.
const MAX_MOVEMENT_RATIO: f64 = 1.25;
/// One that reassigns more, to nodes that have the shards, must have this multiple of a smaller repair's score.
const MIN_REASSIGNMENT_GAIN: f64 = 1.5;
/// A repair that both transfers and gives up slots must end the outage this much sooner than one with more slots.
const MIN_SAVED_OUTAGE_SECONDS: f64 = 120.0;
/// A repair that moves only the lost layers, keeps all slots, and meets these two limits ends the search.
const SUFFICIENT_TRANSFER_SECONDS: f64 = 2.0;
const SUFFICIENT_SPEED_FRACTION: f64 = 0.85;
/// One slot less can free enough memory to drop a slow node, so the search continues past a loss down to this.
const MIN_EXPLORED_SCORE_FRACTION: f64 = 0.7;
/// While the best repair transfers for longer than this, all slot counts are tried, since one may need no transfer.
const SHORT_TRANSFER_SECONDS: f64 = 20.0;
/// The local search of one attempt, which all broken chains share. Service is down meanwhile, and the seed order is
/// usually the best one.
const STEP_BUDGET: usize = 3_000_000;

/// What remains if one node fails.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureOutcome {
    /// Slots of all chains after the repair; zero if nothing serves.
    pub slot_count: u32,
    /// Per session, at the declared session count.
    pub tokens_per_second: f64,
    pub transfer_bytes: u64,
    pub transfer_seconds: f64,
    /// The experts that the remaining chains read from disk.
    pub on_disk_bytes: u64,
}

/// Plans the replacement for the failure of `node` while streams run. Takes milliseconds, so call it only after the plan
/// or the pool changed.
pub fn assess_failure(inputs: Inputs, node: NodeId) -> FailureOutcome {
    let mut pool = inputs.pool.clone();
    pool.nodes.entry(node).and_modify(|node| node.is_present = false);
    let state = PolicyState::default();
    let context = Context::new(&state, 0, Inputs { pool: &pool, ..inputs }).with_hypothetical_failure();
    let mut chains = inputs.chains.to_vec();
    chains.retain(|current| inputs.workload.owns_chain(&current.chain));
    chains.iter_mut().for_each(|current| current.stream_epoch = Some(u64::MAX));
    let inputs = Inputs { pool: &pool, chains: &chains, ..inputs };
    let members = inputs.list_members();
    let spares = context.list_hosts(|id| !members.contains(&id));
    let has_node = |current: &CurrentChain| current.chain.stages.iter().any(|stage| stage.node == node);
    let intact = chains.iter().filter(|current| !has_node(current));
    let mut remaining = Vec::from_iter(intact.map(|current| ChainLayout::from(&current.chain)));
    let broken_index = chains.iter().position(has_node).filter(|_| check_sources(inputs).is_ok());
    let replace_chain = |index| choose_replacement(&context, (inputs, index), &spares, RepairGoal::EndOutage);
    let repaired = Vec::from_iter(broken_index.and_then(replace_chain));
    remaining.extend(repaired.iter().cloned());
    FailureOutcome {
        slot_count: count_slots(&remaining),
        tokens_per_second: context.sum_throughput(&remaining) / f64::from(inputs.workload.session_count),
        transfer_bytes: context.sum_missing_bytes(&repaired),
        transfer_seconds: context.estimate_transfer_seconds(&repaired),
        on_disk_bytes: remaining.iter().map(ChainLayout::sum_on_disk_bytes).sum(),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RepairGoal {
    EndOutage,
    /// The chain or a replica still serves, so transfers delay nobody, and it gets as many slots as fit.
    KeepSlots,
    /// The same for a standby. Its shards are copied before the failure, so that time counts little, and
    /// `MAX_MOVEMENT_RATIO` does not apply.
    PrepareCopies {
        min_slot_count: u32,
    },
}

impl RepairGoal {
    fn get_horizon(self) -> Horizon {
        if matches!(self, Self::PrepareCopies { .. }) { Horizon::PLAN } else { Horizon::REPAIR }
    }
}

/// Replaces `broken` with a chain on its surviving nodes and `spares`, with fewer slots where that is better.
pub(crate) fn repair_chain<'a>(
    context: &Context<'a>,
    broken: &ChainLayout,
    spares: &[Host<'a>],
    goal: RepairGoal,
) -> Option<ChainLayout> {
    let broken_chain = BrokenChain::new(context, broken);
    let former_throughput = LazyCell::new(|| context.sum_throughput(from_ref(broken)));
    let is_approximate = context.is_failure_hypothetical && context.has_many_members();
    let step_budget = if is_approximate { 0 } else { STEP_BUDGET / context.broken_chain_count.max(1) };
    let is_sufficient = |repair: &Repair| {
        repair.is_small
            && repair.layout.slot_count == broken.slot_count
            && repair.transfer_seconds <= SUFFICIENT_TRANSFER_SECONDS
            && *former_throughput > 0.0
            && context.sum_throughput(from_ref(&repair.layout)) >= *former_throughput * SUFFICIENT_SPEED_FRACTION
    };
    let (mut best, mut restorable_rate): (Option<Repair>, f64) = (None, 0.0);
    let is_standby = matches!(goal, RepairGoal::PrepareCopies { .. });
    let min_slot_count = if let RepairGoal::PrepareCopies { min_slot_count } = goal { min_slot_count } else { 1 };
    for slot_count in list_slot_counts(broken.slot_count).take_while(|&count| count >= min_slot_count) {
        let capacity = Capacity::new(context, slot_count);
        let mut repairs = Vec::new();
        for layout in list_group_repairs(&capacity, (broken, &broken_chain.kept), spares, Fit::ShiftLayers) {
            match broken_chain.evaluate_repair(context, layout, goal) {
                repair if is_sufficient(&repair) || is_approximate && repair.is_small => return Some(repair.layout),
                repair => repairs.push(repair),
            }
        }
        let filling = build_filling_hosts(&capacity, &broken_chain.kept, &broken_chain.is_lost, spares);
        let shifting = build_shifting_hosts(context, &broken_chain.kept, spares);
        let mut substituting = filling.clone();
        substituting
            .retain(|host| host.current_layers.is_some() || broken.stages.iter().all(|stage| stage.node != host.id));
        let attempts = match is_standby {
            // The search has only single stages, so every member would fetch again unless it has whole shards.
            _ if broken.has_groups() && repairs.is_empty() => vec![(&shifting, true), (&shifting, false)],
            _ if broken.has_groups() => vec![(&shifting, true); usize::from(!is_standby)],
            // The search favors a survivor that has the model's file, so spares get an attempt of their own.
            true => vec![(&substituting, false), (&filling, false), (&shifting, false)],
            // Confined to the shards on disk, the search decides exactly whether a repair without a transfer exists.
            false => vec![(&filling, true), (&filling, false), (&shifting, true), (&shifting, false)],
        };
        for (hosts, is_confined) in attempts {
            let hosts = if is_confined { confine_to_disk(context, hosts) } else { hosts.clone() };
            match broken_chain.search_repair(&capacity, hosts, step_budget, goal) {
                Some(repair) if is_sufficient(&repair) || is_approximate && repair.is_small => {
                    return Some(repair.layout);
                }
                repair => repairs.extend(repair),
            }
        }
        let select_better = |a: Repair, b: Repair| if b.compute_rank(goal) > a.compute_rank(goal) { b } else { a };
        let max_rate = repairs.iter().map(|repair| repair.token_rate).fold(restorable_rate, f64::max);
        let Some(repair) = repairs.into_iter().reduce(select_better) else { continue };
        let is_restorable = std::mem::replace(&mut restorable_rate, max_rate) >= repair.token_rate;
        match &best {
            _ if goal != RepairGoal::EndOutage => return Some(repair.layout),
            Some(best)
                if repair.score < best.score * MIN_EXPLORED_SCORE_FRACTION
                    && best.transfer_seconds <= SHORT_TRANSFER_SECONDS =>
            {
                break;
            }
            Some(best) if repair.score <= best.score || is_restorable && repair.adds_needless_transfer(best) => {}
            _ => best = Some(repair),
        }
    }
    best.map(|repair| repair.layout)
}

struct Repair {
    layout: ChainLayout,
    /// Whether it needs no transfer, or reassigns at most `MAX_MOVEMENT_RATIO` times the lost bytes.
    is_small: bool,
    /// The transferred bytes over the lost bytes.
    movement_ratio: f64,
    transfer_seconds: f64,
    /// The expected tokens until a better plan has loaded, less for moved bytes.
    score: f64,
    token_rate: f64,
}

impl Repair {
    /// Orders repairs with equal slot counts.
    fn compute_rank(&self, goal: RepairGoal) -> (bool, f64) {
        match self.is_small {
            true => (true, self.score * MIN_REASSIGNMENT_GAIN),
            false => (
                matches!(goal, RepairGoal::PrepareCopies { .. }) || self.movement_ratio <= MAX_MOVEMENT_RATIO,
                self.score,
            ),
        }
    }

    /// A restoration of the slots would move layers a second time.
    fn adds_needless_transfer(&self, with_more_slots: &Self) -> bool {
        with_more_slots.is_small
            && self.transfer_seconds > 0.0
            && with_more_slots.transfer_seconds < self.transfer_seconds + MIN_SAVED_OUTAGE_SECONDS
    }
}

struct BrokenChain<'a> {
    slot_count: u32,
    /// The stages whose nodes can still hold layers.
    kept: Vec<&'a Stage>,
    /// For each layer.
    is_lost: Vec<bool>,
    lost_bytes: f64,
}

impl<'a> BrokenChain<'a> {
    fn new(context: &Context, broken: &'a ChainLayout) -> Self {
        let (kept, lost): (Vec<&Stage>, Vec<&Stage>) = broken
            .stages
            .iter()
            .partition(|stage| context.build_host(stage.node).is_some() && !context.is_contested(stage.node));
        let (mut is_lost, mut lost_bytes) = (vec![false; context.layer_count], 0);
        for stage in &lost {
            stage.get_layers().for_each(|layer| is_lost[layer as usize] = true);
            lost_bytes += context.sum_stage_disk_bytes(stage, |_, _| false);
        }
        if lost.is_empty() {
            // A failed hop or a lower budget loses no node, and then a mean stage sets the scale.
            lost_bytes = sum_model_disk_bytes(&context.workload.profile) / kept.len() as u64;
        }
        Self { slot_count: broken.slot_count, kept, is_lost, lost_bytes: lost_bytes.max(1) as f64 }
    }

    fn search_repair<'b>(
        &self,
        capacity: &Capacity<'b, '_>,
        hosts: Vec<Host<'b>>,
        step_budget: usize,
        goal: RepairGoal,
    ) -> Option<Repair> {
        let context = capacity.context;
        let is_lost =
            |key: &ShardKey| matches!(*key, ShardKey::Layer(layer) if self.is_lost.get(layer as usize) == Some(&true));
        let mut hosts = capacity.rank_hosts(hosts);
        hosts.sort_by_cached_key(|host| !host.node.shards.iter().any(is_lost));
        let options = SearchOptions {
            movement_surcharge: MOVEMENT_SURCHARGE * capacity.model_disk_bytes as f64 / self.lost_bytes,
            download_surcharge: 1.0 / goal.get_horizon().seconds,
            step_budget,
        };
        let layout = search_chain(capacity, &shortlist_hosts(capacity, hosts), options)?;
        Some(self.evaluate_repair(context, layout, goal))
    }

    fn evaluate_repair(&self, context: &Context, layout: ChainLayout, goal: RepairGoal) -> Repair {
        let movement_ratio = context.sum_missing_bytes(from_ref(&layout)) as f64 / self.lost_bytes;
        let transfer_seconds = context.estimate_transfer_seconds(from_ref(&layout));
        let token_rate = context.estimate_token_rate(from_ref(&layout), self.slot_count);
        let sum_reassigned_bytes = |stage: &Stage| {
            context.sum_stage_disk_bytes(stage, |key, share| context.is_share_assigned(stage.node, key, share))
        };
        let reassigned_bytes: u64 = layout.stages.iter().map(sum_reassigned_bytes).sum();
        let reassignment_ratio = reassigned_bytes as f64 / self.lost_bytes;
        let (is_small, surcharge) = match goal {
            // What delays a standby is the loading, also on a node that has the shards.
            RepairGoal::PrepareCopies { .. } => {
                (reassignment_ratio <= MAX_MOVEMENT_RATIO, MOVEMENT_SURCHARGE * reassignment_ratio)
            }
            _ if movement_ratio == 0.0 => (true, 0.0),
            _ => (reassignment_ratio <= MAX_MOVEMENT_RATIO, TRANSFER_SURCHARGE + MOVEMENT_SURCHARGE * movement_ratio),
        };
        let score = context.estimate_tokens(from_ref(&layout), self.slot_count, goal.get_horizon()) / (1.0 + surcharge);
        Repair { layout, is_small, movement_ratio, transfer_seconds, score, token_rate }
    }
}

/// Allows each host only the layers that it has on disk. Returns no host if some layer is then allowed to none.
fn confine_to_disk<'a>(context: &Context, hosts: &[Host<'a>]) -> Vec<Host<'a>> {
    let mut is_covered = vec![false; context.layer_count];
    let confine_host = |host: &Host<'a>| {
        let is_allowed = |layer: usize| {
            host.allowed_layers.as_ref().is_none_or(|is_allowed| is_allowed[layer])
                && context.sum_layer_disk_bytes(layer, |key| host.node.shards.contains(&key)) == 0
        };
        let allowed_layers: Vec<bool> = (0..context.layer_count).map(is_allowed).collect();
        is_covered.iter_mut().zip(&allowed_layers).for_each(|(is_covered, is_allowed)| *is_covered |= is_allowed);
        allowed_layers.contains(&true).then(|| Host { allowed_layers: Some(allowed_layers), ..host.clone() })
    };
    let hosts = hosts.iter().filter(|host| host.node.shards.iter().any(|key| *key != ShardKey::Metadata));
    let confined: Vec<Host> = hosts.filter_map(confine_host).collect();
    if is_covered.contains(&false) { Vec::new() } else { confined }
}

/// Every surviving stage keeps exactly its layers. Spares, and the memory that survivors have left, take the lost ones.
fn build_filling_hosts<'a>(
    capacity: &Capacity<'a, '_>,
    kept: &[&Stage],
    is_lost: &[bool],
    spares: &[Host<'a>],
) -> Vec<Host<'a>> {
    let context = capacity.context;
    let survivors: BTreeSet<NodeId> = kept.iter().map(|stage| stage.node).collect();
    let mut fillers: Vec<Host> = survivors.iter().filter_map(|&id| context.build_host(id)).collect();
    let mut hosts = Vec::new();
    for stage in kept {
        let filler = fillers.iter_mut().find(|host| host.id == stage.node).expect("every kept stage has a host");
        let layers = stage.get_layers();
        let memory_bytes =
            capacity.get_stage_bytes(layers.start as usize..layers.end as usize).min(filler.memory_bytes);
        let allowed_layers = Some((0..context.layer_count as u32).map(|layer| layers.contains(&layer)).collect());
        hosts.push(Host { memory_bytes, allowed_layers, current_layers: Some(layers), ..filler.clone() });
        filler.memory_bytes -= memory_bytes;
    }
    let overhead_bytes = compute_stage_overhead_bytes(&context.workload.profile);
    fillers.retain(|host| host.allowed_layers.is_none() && host.memory_bytes > overhead_bytes);
    let fillers = fillers.into_iter().chain(spares.iter().cloned());
    hosts.extend(fillers.map(|host| Host { allowed_layers: Some(is_lost.to_vec()), ..host }));
    hosts
}

/// Every survivor holds one range, whose cuts may shift.
pub(crate) fn build_shifting_hosts<'a>(context: &Context<'a>, kept: &[&Stage], spares: &[Host<'a>]) -> Vec<Host<'a>> {
    let mut largest_first = kept.to_vec();
    largest_first.sort_by_key(|stage| std::cmp::Reverse(stage.layer_count));
    let mut seen = BTreeSet::new();
    let survivors = largest_first.into_iter().filter(|stage| seen.insert(stage.node));
    let build_host =
        |stage: &Stage| Some(Host { current_layers: Some(stage.get_layers()), ..context.build_host(stage.node)? });
    survivors.filter_map(build_host).chain(spares.iter().cloned()).collect()
}
