//! When to change the plan: formation, repair and `restoration` of slots. `improvement` and `demand` have the
//! voluntary replans.

use crate::{
    ChainLayout, Change, ChangeKind, CurrentChain, Decision, Hop, Inputs, MemoryCheck, PlacementError, PolicyState,
    PoolNode, Workload, check_chain, compute_wait_seconds,
    context::{Context, Host, count_slots, list_measured_hops, list_nodes},
    demand::{DemandSearch, propose_release},
    forced::{build_forced_layout, check_budgets},
    improvement::ImprovementSearch,
    is_over_budget, list_hops,
    paging::{PagingPolicy, describe_paging, propose_paged_restoration, search_paged_chain},
    prediction::decide_prediction_layer,
    reclamation::propose_reclamation,
    repair::RepairGoal,
    replicas::{refine_replicas, search_plan},
    restoration::propose_restoration,
    shortfall::{check_sources, find_shortfall},
    standby::choose_replacement,
};
use layerpool_types::{Availability, Chain, ChainId, ChainPhase, NodeId, Stage};
use std::{
    collections::{BTreeMap, BTreeSet},
    slice::from_ref,
};

/// A proposal whose hops are measured, and a search that found nothing, are repeated after this time.
const CACHE_LIFETIME_MS: u64 = 10_000;
/// A proposed chain is searched again when measurements leave less than this of its predicted speed.
const MIN_CONFIRMED_FRACTION: f64 = 0.99;
/// The same for one of several chains, where every further round costs many probes.
const MIN_CONFIRMED_REPLICA_FRACTION: f64 = 0.9;
/// In a large pool some node is always changing, so proposals stand until one node in this many has.
const CHANGED_NODE_RATIO: usize = 20;

/// A first plan that loads for longer than this, or uses a slow node, waits for the exploratory hops too.
const MIN_EXPLORED_TRANSFER_SECONDS: f64 = 60.0;

/// The leader's working state: caches and the candidate improvements. A new leader starts with a new one.
#[derive(Clone, Debug, Default)]
pub struct Planner {
    /// The workload for which `cache`, `improvement` and `demand` have searched.
    workload: Option<Workload>,
    cache: Option<Cache>,
    improvement: ImprovementSearch,
    pub slowdown: crate::SlowdownSearch,
    pub paging: PagingPolicy,
    demand: DemandSearch,
    /// Since when the plan has been incomplete.
    incomplete_since_ms: Option<u64>,
}

/// A change before its hops and transfers are worked out.
#[derive(Clone, Debug)]
pub(crate) struct Proposal {
    pub kind: ChangeKind,
    pub replaced: Vec<usize>,
    pub added: Vec<ChainLayout>,
    pub reason: String,
}

/// The last necessary proposals. Keeping them stable is what lets the measurement of their hops finish.
#[derive(Clone, Debug)]
struct Cache {
    key: CacheKey,
    fingerprints: BTreeMap<NodeId, NodeFingerprint>,
    /// The time of the search, or the last time at which a proposed hop was unmeasured.
    renewed_ms: u64,
    /// With the throughput that was predicted for each added chain.
    proposals: Vec<(Proposal, Vec<f64>)>,
    error: Option<PlacementError>,
}

/// Each chain with its `stream_epoch`, its number of standbys and its health.
type CacheKey = Vec<((ChainId, Option<u64>, usize), Health)>;
/// A node's memory and disk budgets, its availability, and the magnitudes of its link's, memory's and disk's rates.
type NodeFingerprint = (u64, u64, Availability, [Option<u32>; 3]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Intact,
    /// Serves until its replacement is ready.
    Draining,
    Broken,
}

impl Planner {
    /// Proposes changes. It is cheap while `inputs` are unchanged, and repeats a proposal until it is committed.
    pub fn decide_changes(&mut self, state: &PolicyState, now_ms: u64, inputs: Inputs) -> Decision {
        let Inputs { workload, chains, .. } = inputs;
        if self.workload.as_ref() != Some(workload) {
            (self.cache, self.improvement, self.demand) = Default::default();
            self.workload = Some(workload.clone());
        }
        let healths: Vec<Health> = chains.iter().map(|current| get_health(inputs, current)).collect();
        let is_outdated = is_outdated(state, inputs);
        let is_complete = healths.iter().all(|&health| health == Health::Intact)
            && !is_outdated
            && sum_slots(chains.iter()) >= workload.session_count;
        let mut decision = if is_complete && workload.forced_placement.is_none() {
            (self.cache, self.incomplete_since_ms) = (None, None);
            Decision { error: check_sources(inputs).err(), ..Decision::default() }
        } else {
            self.decide_necessary_changes(state, now_ms, (inputs, &healths), is_complete)
        };
        if is_complete && workload.forced_placement.is_none() && decision.error.is_none() {
            if let Some(change) = self.paging.decide_return(state, now_ms, inputs) {
                return Decision { changes: vec![change], ..decision };
            } else if let Some(decision) = decide_prediction_layer(state, now_ms, inputs) {
                return decision;
            }
        }
        if is_outdated || workload.forced_placement.is_some() || !is_complete && chains.len() == 1 {
            self.improvement.discard_candidates();
        } else if !matches!(decision.error, Some(PlacementError::NoSource { .. })) {
            self.demand.add_changes(state, now_ms, (inputs, &healths), &mut decision.changes);
            let improvement = self.improvement.decide_improvement(state, now_ms, (inputs, &healths), &decision.changes);
            decision.changes.extend(improvement.changes);
            decision.stale_hops = improvement.stale_hops;
        }
        decision
    }

    fn decide_necessary_changes(
        &mut self,
        state: &PolicyState,
        now_ms: u64,
        (inputs, healths): (Inputs, &[Health]),
        is_complete: bool,
    ) -> Decision {
        let context = Context::new(state, now_ms, inputs);
        let result = check_sources(inputs).and_then(|()| match &inputs.workload.forced_placement {
            Some(forced) => Ok((propose_forced(inputs, build_forced_layout(&context, forced)?, is_complete), None)),
            None => Ok(self.propose_cached(&context, state, now_ms, inputs, healths)),
        });
        let (proposals, error) = result.unwrap_or_else(|error| (Vec::new(), Some(error)));
        let waited_seconds = now_ms.saturating_sub(*self.incomplete_since_ms.get_or_insert(now_ms)) as f64 / 1e3;
        let is_due = |change: &Change| {
            change.kind != ChangeKind::Restoration || waited_seconds >= compute_wait_seconds(change.transfer_seconds)
        };
        let (mut changes, delayed): (Vec<_>, Vec<_>) =
            proposals.into_iter().map(|proposal| proposal.into_change(&context)).partition(is_due);
        let error = error.or((!delayed.is_empty()).then_some(PlacementError::TransferDelayed));
        let paged_count = changes.extract_if(.., |change| self.paging.is_delayed(now_ms, inputs, change)).count();
        let error = error.or((paged_count > 0).then_some(PlacementError::PagingDelayed));
        Decision { changes, stale_hops: Vec::new(), error }
    }

    fn propose_cached(
        &mut self,
        context: &Context,
        state: &PolicyState,
        now_ms: u64,
        inputs: Inputs,
        healths: &[Health],
    ) -> (Vec<Proposal>, Option<PlacementError>) {
        let chain_keys = inputs
            .chains
            .iter()
            .map(|current| (current.chain.compute_id(), current.stream_epoch, current.standbys.len()));
        let key: CacheKey = chain_keys.zip(healths.iter().copied()).collect();
        let usable = inputs.pool.nodes.iter().filter(|(_, node)| node.can_hold_layers() || node.is_unmeasured());
        let fingerprints: BTreeMap<NodeId, NodeFingerprint> =
            usable.map(|(&id, node)| (id, build_fingerprint(node))).collect();
        let cache = self.cache.take().filter(|cache| cache.key == key && cache.is_current(now_ms, &fingerprints));
        let cache = cache.and_then(|cache| cache.confirm_speeds(context, inputs)).unwrap_or_else(|| {
            let incomplete_ms = now_ms.saturating_sub(self.incomplete_since_ms.unwrap_or(now_ms));
            let result = propose_changes(context, state, now_ms, inputs, healths, incomplete_ms);
            let (error, proposals) = (result.as_ref().err().cloned(), result.unwrap_or_default());
            let attach_throughputs = |proposal: Proposal| {
                let throughputs = list_throughputs(context, &proposal.added);
                (proposal, throughputs)
            };
            Cache {
                key,
                fingerprints,
                renewed_ms: now_ms,
                proposals: proposals.into_iter().map(attach_throughputs).collect(),
                error,
            }
        });
        let cache = self.cache.insert(cache);
        if cache
            .list_layouts()
            .flat_map(|layout| list_measured_hops(&layout.stages))
            .any(|hop| !inputs.pool.hops.contains_key(&hop))
        {
            cache.renewed_ms = now_ms;
        }
        (cache.proposals.iter().map(|(proposal, _)| proposal.clone()).collect(), cache.error.clone())
    }
}

impl Cache {
    fn is_current(&self, now_ms: u64, fingerprints: &BTreeMap<NodeId, NodeFingerprint>) -> bool {
        let has_changed = |id: &NodeId| self.fingerprints.get(id) != fingerprints.get(id);
        let changed_count = fingerprints.keys().chain(self.fingerprints.keys()).filter(|id| has_changed(id)).count();
        changed_count * CHANGED_NODE_RATIO <= fingerprints.len()
            && now_ms.saturating_sub(self.renewed_ms) < CACHE_LIFETIME_MS
            && !self.list_layouts().flat_map(|layout| &layout.stages).any(|stage| has_changed(&stage.node))
    }

    fn list_layouts(&self) -> impl Iterator<Item = &ChainLayout> {
        self.proposals.iter().flat_map(|(proposal, _)| &proposal.added)
    }

    /// Reacts to hops that measured worse than expected. Of several chains only the affected ones are searched again;
    /// otherwise the result is `None`, for a new search.
    fn confirm_speeds(mut self, context: &Context, inputs: Inputs) -> Option<Self> {
        let min_fraction =
            if self.list_layouts().count() > 1 { MIN_CONFIRMED_REPLICA_FRACTION } else { MIN_CONFIRMED_FRACTION };
        for index in 0..self.proposals.len() {
            let (proposal, expected) = &self.proposals[index];
            let throughputs = list_throughputs(context, &proposal.added);
            let is_slower = |&index: &usize| throughputs[index] < expected[index] * min_fraction;
            let slower: Vec<usize> = (0..throughputs.len()).filter(is_slower).collect();
            if slower.is_empty() {
                continue;
            }
            let mut proposal = proposal.clone();
            if self.proposals.len() > 1 {
                let others = self.proposals.iter().filter(|(other, _)| other.replaced != proposal.replaced);
                let taken = others.flat_map(|(other, _)| list_nodes(&other.added));
                proposal = propose_repair(context, inputs, proposal.replaced[0], &list_spares(context, inputs, taken))?;
            } else if proposal.kind == ChangeKind::Formation && proposal.added.len() > 1 {
                refine_replicas(context, &context.list_hosts(|_| true), &mut proposal.added, &slower);
            } else {
                return None;
            }
            let expected = Some(list_throughputs(context, &proposal.added)).filter(|values| !values.contains(&0.0))?;
            self.proposals[index] = (proposal, expected);
        }
        Some(self)
    }
}

impl Proposal {
    pub fn into_change(self, context: &Context) -> Change {
        let Self { kind, replaced, added, reason } = self;
        let hops = added.iter().flat_map(|layout| list_measured_hops(&layout.stages));
        let mut unmeasured_hops: Vec<Hop> = hops.filter(|hop| !context.pool.hops.contains_key(hop)).collect();
        let transfer_seconds = context.estimate_transfer_seconds(&added);
        if kind == ChangeKind::Formation {
            let suspects = context.pool.list_suspect_nodes();
            if transfer_seconds > MIN_EXPLORED_TRANSFER_SECONDS || list_nodes(&added).any(|id| suspects.contains(&id)) {
                let exploratory = context.pool.list_exploratory_hops();
                unmeasured_hops.retain(|hop| !exploratory.contains(hop));
                unmeasured_hops.extend(exploratory);
            }
        }
        Change {
            kind,
            replaced,
            transfer_bytes: context.sum_missing_bytes(&added),
            transfer_seconds,
            reload_seconds: context.estimate_reload_seconds(&added),
            required_disk_bytes: context.compute_required_disk_bytes(&added),
            unmeasured_hops,
            reason: reason + &describe_paging(&added),
            added,
        }
    }
}

/// The time in which the nodes of `layouts` fetch the shards that they lack. It is infinite if one has left the pool.
pub fn estimate_transfer_seconds(state: &PolicyState, now_ms: u64, inputs: Inputs, layouts: &[ChainLayout]) -> f64 {
    if list_nodes(layouts).any(|id| !inputs.pool.nodes.contains_key(&id)) {
        return f64::INFINITY;
    }
    Context::new(state, now_ms, inputs).estimate_transfer_seconds(layouts)
}

fn build_fingerprint(node: &PoolNode) -> NodeFingerprint {
    let link_magnitude = node.uplink.and_then(|link| link.bits_per_second.checked_ilog(8));
    let read_magnitude = node.speed.and_then(|speed| speed.read_bytes_per_second.checked_ilog2());
    let disk_magnitude = node.disk_read_bytes_per_second.and_then(u64::checked_ilog2);
    (node.budget_bytes, node.disk_budget_bytes, node.availability, [link_magnitude, read_magnitude, disk_magnitude])
}

fn get_health(inputs: Inputs, current: &CurrentChain) -> Health {
    let (stages, is_undercounted) = (&current.chain.stages, is_undercounted(inputs.workload, &current.chain));
    let get_stage_health = |stage: &Stage| match inputs.pool.nodes.get(&stage.node).filter(|node| node.is_present) {
        None => Health::Broken,
        Some(node) => match node.availability {
            Availability::Paused | Availability::MemoryPressure => Health::Broken,
            Availability::Draining => Health::Draining,
            _ if is_over_budget(stages, stage.node, node.budget_bytes) => Health::Draining,
            _ if is_undercounted => Health::Draining,
            _ if stage.has_prediction_layer && !inputs.pool.has_prediction_shard() => Health::Draining,
            Availability::Available | Availability::OnBattery => Health::Intact,
        },
    };
    stages.iter().map(get_stage_health).fold(if current.is_broken { Health::Broken } else { Health::Intact }, Ord::max)
}

/// Whether a stage needs more memory than `chain` assigns to it, as when an earlier release has planned it.
fn is_undercounted(workload: &Workload, chain: &Chain) -> bool {
    chain.model == workload.model && check_chain(&workload.profile, chain, MemoryCheck::Sufficient).is_err()
}

/// Whether the chains are missing or were made for another workload.
fn is_outdated(state: &PolicyState, Inputs { workload, chains, .. }: Inputs) -> bool {
    let differs = |current: &CurrentChain| !workload.owns_chain(&current.chain);
    let has_excess_slots = sum_slots(chains.iter()) > workload.session_count && state.find_demand(workload).is_none();
    chains.is_empty() || chains.iter().any(differs) || has_excess_slots
}

pub(crate) fn sum_slots<'a>(chains: impl Iterator<Item = &'a CurrentChain>) -> u32 {
    chains.map(|current| current.chain.slot_count).sum()
}

fn list_throughputs(context: &Context, layouts: &[ChainLayout]) -> Vec<f64> {
    layouts.iter().map(|layout| context.sum_throughput(from_ref(layout))).collect()
}

fn propose_forced(inputs: Inputs, layout: ChainLayout, is_complete: bool) -> Vec<Proposal> {
    let is_unchanged = matches!(inputs.chains, [current] if ChainLayout::from(&current.chain) == layout);
    let kind = if is_unchanged { ChangeKind::Repair } else { ChangeKind::Formation };
    let replaced = (0..inputs.chains.len()).collect();
    let proposal = Proposal { kind, replaced, added: vec![layout], reason: "forced placement".to_owned() };
    Vec::from_iter((!is_unchanged || !is_complete).then_some(proposal))
}

fn propose_changes(
    context: &Context,
    state: &PolicyState,
    now_ms: u64,
    inputs: Inputs,
    healths: &[Health],
    incomplete_ms: u64,
) -> Result<Vec<Proposal>, PlacementError> {
    if is_outdated(state, inputs) {
        let proposal = propose_reload(context, state, inputs).or_else(|| propose_formation(context, inputs));
        return proposal.map(|plan| vec![plan]).ok_or_else(|| find_shortfall(context));
    }
    let (intact, faulty): (Vec<_>, Vec<_>) = (0..healths.len()).partition(|&index| healths[index] == Health::Intact);
    let has_all_slots = sum_slots(intact.iter().map(|&index| &inputs.chains[index])) >= inputs.workload.session_count;
    let release_chain = |index: usize| {
        let cause = describe_repair_cause(context, &inputs.chains[index].chain);
        propose_release(index, format!("{cause}; released its chain, since the others have all slots"))
    };
    match propose_repairs(context, inputs, healths) {
        repairs if repairs.is_empty() && has_all_slots => Ok(faulty.into_iter().map(release_chain).collect()),
        repairs if repairs.is_empty() => {
            let resident = propose_restoration(state, now_ms, inputs, healths, incomplete_ms);
            let is_complete =
                resident.as_ref().is_ok_and(|plan| count_slots(&plan.added) >= inputs.workload.session_count);
            let paged = (!is_complete && faulty.is_empty()).then(|| propose_paged_restoration(state, now_ms, inputs));
            paged.flatten().map_or(resident, Ok).map(|plan| vec![plan])
        }
        repairs => Ok(repairs),
    }
}

/// Keeps the placement if only the model's metadata has changed and the stages still fit, so that no weights move.
/// Missing slots stay missing until a restoration.
fn propose_reload(
    context: &Context,
    state: &PolicyState,
    Inputs { workload, pool, chains }: Inputs,
) -> Option<Proposal> {
    let rebuild_layout = |CurrentChain { chain, .. }: &CurrentChain| {
        if !pool.equivalent_models.contains(&chain.model)
            || !workload.owns_chain(&Chain { model: workload.model, ..chain.clone() })
        {
            return None;
        }
        let has_hosts = chain.stages.iter().all(|stage| context.build_host(stage.node).is_some());
        let layout = has_hosts.then(|| context.rebuild_layout(chain.slot_count, &chain.stages))?;
        let has_paths = list_hops(&layout.stages).into_iter().all(|hop| context.get_usable_hop(hop).is_some());
        let is_paged = chain.stages.iter().any(|stage| stage.get_on_disk_bytes() > 0);
        let layout = if is_paged { context.page_layout(&layout)? } else { layout };
        check_budgets(context, layout).ok().filter(|_| has_paths)
    };
    let added: Vec<ChainLayout> = chains.iter().map(rebuild_layout).collect::<Option<_>>()?;
    let reason = format!("reloaded {} with changed metadata", workload.profile.name);
    let max_slot_count = state.find_demand(workload).map_or(workload.session_count, |_| u32::MAX);
    ((1..=max_slot_count).contains(&sum_slots(chains.iter())) && !list_nodes(&added).any(|id| context.is_contested(id)))
        .then(|| Proposal { kind: ChangeKind::Formation, replaced: (0..chains.len()).collect(), added, reason })
}

/// The best chains for `slot_count` slots on any nodes: in memory, or else with experts on disk.
pub(crate) fn search_formation(context: &Context, slot_count: u32) -> Option<Vec<ChainLayout>> {
    let hosts = context.list_hosts(|_| true);
    let search_paged = || {
        // A pool with enough memory names its missing disk space instead.
        let lacks_only_disk = context.can_page() && matches!(find_shortfall(context), PlacementError::Disk { .. });
        let objective = (context.horizon, context.movement_surcharge);
        (!lacks_only_disk).then(|| search_paged_chain(context, &hosts, slot_count, objective)).flatten()
    };
    search_plan(context, &hosts, slot_count).or_else(|| Some(vec![search_paged()?]))
}

fn propose_formation(context: &Context, inputs: Inputs) -> Option<Proposal> {
    let workload = inputs.workload;
    let added = search_formation(context, workload.session_count)?;
    let reason = format!(
        "placed {} for {} sessions of {} tokens on {} of {} nodes, predicted {:.1} tokens/s per session",
        workload.profile.name,
        workload.session_count,
        workload.context_tokens,
        list_nodes(&added).count(),
        context.list_hosts(|_| true).len(),
        context.sum_throughput(&added) / f64::from(workload.session_count),
    );
    Some(Proposal { kind: ChangeKind::Formation, replaced: (0..inputs.chains.len()).collect(), added, reason })
}

/// The hosts that are in no current chain and not `taken`.
fn list_spares<'a>(context: &Context<'a>, inputs: Inputs, taken: impl Iterator<Item = NodeId>) -> Vec<Host<'a>> {
    let mut used = inputs.list_members();
    used.extend(taken);
    context.list_hosts(|id| !used.contains(&id))
}

fn propose_repairs(context: &Context, inputs: Inputs, healths: &[Health]) -> Vec<Proposal> {
    if let Some(proposal) = (0..healths.len()).find_map(|index| propose_reclamation(context, inputs, healths, index)) {
        return vec![proposal];
    }
    let mut spares = list_spares(context, inputs, std::iter::empty());
    let repair_and_reserve = |index: usize| {
        let proposal = propose_repair(context, inputs, index, &spares)?;
        spares.retain(|host| list_nodes(&proposal.added).all(|id| id != host.id));
        Some(proposal)
    };
    (0..healths.len()).filter(|&index| healths[index] != Health::Intact).filter_map(repair_and_reserve).collect()
}

fn propose_repair<'a>(context: &Context<'a>, inputs: Inputs, index: usize, spares: &[Host<'a>]) -> Option<Proposal> {
    let layout = ChainLayout::from(&inputs.chains[index].chain);

    let is_draining = get_health(inputs, &inputs.chains[index]) == Health::Draining;
    // Requests use the other chains meanwhile, and a restoration would interrupt this one a second time.
    let is_serving =
        |other: &CurrentChain| other.phase == ChainPhase::Active && get_health(inputs, other) != Health::Broken;
    let goal =
        if is_draining || inputs.chains.iter().any(is_serving) { RepairGoal::KeepSlots } else { RepairGoal::EndOutage };
    let repaired = choose_replacement(context, (inputs, index), spares, goal)?;
    let mut reason = describe_repair_cause(context, &inputs.chains[index].chain);
    if repaired.slot_count < layout.slot_count {
        reason += &format!("; continuing with {} of {} slots", repaired.slot_count, layout.slot_count);
    }
    let kind = if is_draining { ChangeKind::Drain } else { ChangeKind::Repair };
    Some(Proposal { kind, replaced: vec![index], added: vec![repaired], reason })
}

pub(crate) fn describe_repair_cause(context: &Context, chain: &Chain) -> String {
    let describe_node = |id: NodeId| match context.pool.nodes.get(&id) {
        None => Some(format!("{id:?} left the cluster")),
        Some(node) if node.is_present && is_over_budget(&chain.stages, id, node.budget_bytes) => {
            Some(format!("{} lowered its budget", node.name))
        }
        Some(node) => Some(match context.pool.exclusions.get(&id) {
            Some(reason) => format!("{} gave up its layers, because {reason}", node.name),
            None => format!("{} {}", node.name, node.describe_unavailability()?),
        }),
    };
    let causes: BTreeSet<String> = chain.stages.iter().filter_map(|stage| describe_node(stage.node)).collect();
    match causes.is_empty() {
        true if is_undercounted(context.workload, chain) => "this release needs more memory for each stage".to_owned(),
        true if chain.has_prediction_layer() && !context.pool.has_prediction_shard() => {
            "no machine has the prediction layer".to_owned()
        }
        true => "a hop failed or a node refused its stage".to_owned(),
        false => Vec::from_iter(causes).join(", "),
    }
}
