//! Chains whose stages keep some of their experts on disk. The search is the usual one, on hosts whose memory includes
//! a part of their disks. `journal/paged-plans.md` has the options.

use crate::{
    ChainLayout, Change, ChangeKind, CurrentChain, Inputs, PolicyState, Pool, PoolNode, Workload,
    capacity::Capacity,
    compute_stage_overhead_bytes,
    context::{Context, Host, list_nodes},
    cost::Load,
    forced::check_budgets,
    get_required_budget_bytes, get_usable_bytes, list_hops,
    objective::Horizon,
    page_stage,
    penalty::RESTORATION_PENALTY_LIMIT,
    policy::Proposal,
    predict_tokens_per_second,
    repair::build_shifting_hosts,
    replicas::search_plan,
    search::{SearchOptions, search_chain, shortlist_hosts},
    sum_assigned_bytes,
};
use layerpool_types::{ChainId, ChainPhase, NodeId, PagingCost, Share, Stage, format_size};
use std::{collections::BTreeSet, ops::Range, slice::from_ref};

/// Of the memory that a chain would need without its disks. It covers a pool that is 25% short, with the part of each
/// budget that no plan assigns.
const MAX_ON_DISK_FRACTION: f64 = 0.3;
/// A disk is too slow if it leaves less than this fraction of the speed that the chain has in memory.
const MIN_SPEED_FRACTION: f64 = 1.0 / 40.0;
/// The most layers of a host, as a multiple of those that its memory holds.
const MAX_MEMORY_FACTOR: f64 = 2.5;
/// Makes the search minimize the bytes on disk.
const LEAST_PAGING_COST_FACTOR: f64 = 1000.0;
const STEP_BUDGET: usize = 10_000_000;
/// A chain in memory replaces one with experts on disk unless it has less than this fraction of its tokens.
const MIN_RESIDENT_FRACTION: f64 = 0.8;
/// One that only has fewer experts on disk must have this multiple.
const MIN_PAGED_GAIN: f64 = 1.2;
/// Such a replacement completes a repair, so it too avoids moving layers.
const MOVEMENT_SURCHARGE: f64 = 0.5;
/// Also keeps a proposal stable while its hops are measured.
const SEARCH_INTERVAL_MS: u64 = 10_000;
/// No experts move to disk until this long after the first arrival of any machine.
const ARRIVAL_PERIOD_MS: u64 = 30_000;
/// Reading and verifying shards on a SATA disk.
const PRIOR_DISK_BYTES_PER_SECOND: u64 = 500_000_000;

impl PoolNode {
    pub(crate) fn get_disk_read_rate(&self) -> u64 {
        self.disk_read_bytes_per_second.unwrap_or(PRIOR_DISK_BYTES_PER_SECOND).max(1)
    }
}

/// What the search adds to the load of a host whose `memory_bytes` include a part of its disk.
#[derive(Debug)]
pub(crate) struct DiskCost {
    /// The memory of the layers before each one, and the real memory that the host has for layers.
    memory_sums: Vec<u64>,
    free_bytes: u64,
    byte_load: Load,
}

impl DiskCost {
    pub fn from_host(capacity: &Capacity, host: &Host) -> Option<Self> {
        let usable_bytes = Some(get_usable_bytes(host.node.budget_bytes)).filter(|&bytes| bytes < host.memory_bytes)?;
        Some(Self {
            memory_sums: (0..=capacity.context.layer_count).map(|end| capacity.get_stage_bytes(0..end)).collect(),
            free_bytes: usable_bytes.saturating_sub(capacity.get_stage_bytes(0..0)),
            byte_load: capacity.cost_model.compute_disk_load(host.node, 1).multiply_by(capacity.disk_cost_factor),
        })
    }

    pub fn compute_load(&self, layers: Range<usize>) -> Load {
        let byte_count = self.memory_sums[layers.end] - self.memory_sums[layers.start];
        self.byte_load.multiply_by(byte_count.saturating_sub(self.free_bytes) as f64)
    }
}

impl ChainLayout {
    pub fn sum_on_disk_bytes(&self) -> u64 {
        self.stages.iter().map(Stage::get_on_disk_bytes).sum()
    }
}

impl Context<'_> {
    pub fn can_page(&self) -> bool {
        let has_disk = |node: &PoolNode| node.can_hold_layers() && node.disk_read_bytes_per_second.is_some();
        self.workload.profile.expert_count > 0 && self.pool.nodes.values().any(has_disk)
    }

    /// `page_layout` for a chain that the planner chooses. It must fit the disks and the hops, and be worth serving.
    pub fn complete_paged_layout(&self, resident: &ChainLayout) -> Option<ChainLayout> {
        let layout = check_budgets(self, self.page_layout(resident)?).ok()?;
        let total_bytes: u64 = resident.stages.iter().map(|stage| stage.memory.get_total_bytes()).sum();
        let predict_throughput = |layout| self.sum_throughput(from_ref(layout));
        (layout.sum_on_disk_bytes() as f64 <= MAX_ON_DISK_FRACTION * total_bytes as f64
            && list_hops(&layout.stages).into_iter().all(|hop| self.get_usable_hop(hop).is_some())
            && predict_throughput(&layout) >= MIN_SPEED_FRACTION * predict_throughput(resident))
        .then_some(layout)
    }

    /// `layout` with as many experts on disk as each node's budget requires. `None` if a node has no measured disk, or
    /// no memory for what is pinned.
    pub fn page_layout(&self, layout: &ChainLayout) -> Option<ChainLayout> {
        let profile = &self.workload.profile;
        let resident = layout.stages.iter().map(|stage| page_stage(profile, stage, None));
        let mut stages: Vec<_> = resident.collect::<Option<_>>()?;
        for id in BTreeSet::from_iter(list_nodes(from_ref(layout))) {
            let node = &self.pool.nodes[&id];
            let mut excess_bytes = sum_assigned_bytes(&stages, id).saturating_sub(get_usable_bytes(node.budget_bytes));
            if excess_bytes == 0 {
                continue;
            }
            let own_stages = Vec::from_iter(stages.iter_mut().filter(|stage| stage.node == id));
            let mut max_bytes: u64 = own_stages.iter().map(|stage| stage.count_pageable_bytes(profile)).sum();
            node.disk_read_bytes_per_second.filter(|_| excess_bytes <= max_bytes)?;
            // Each stage gets its proportion.
            for stage in own_stages {
                let own_bytes = stage.count_pageable_bytes(profile);
                let on_disk_bytes =
                    (u128::from(excess_bytes) * u128::from(own_bytes)).div_ceil(max_bytes.max(1).into());
                *stage = page_stage(profile, stage, Some(on_disk_bytes as u64).filter(|&bytes| bytes > 0))?;
                (excess_bytes, max_bytes) = (excess_bytes - on_disk_bytes as u64, max_bytes - own_bytes);
            }
        }
        Some(ChainLayout { slot_count: layout.slot_count, stages })
    }
}

/// `hosts`, and those of them that are not expected to leave if they are fewer.
pub(crate) fn list_host_sets<'a>(context: &Context, hosts: &[Host<'a>]) -> Vec<Vec<Host<'a>>> {
    let stable = Vec::from_iter(hosts.iter().filter(|host| !context.is_expected_to_leave(host.id)).cloned());
    let is_distinct = (1..hosts.len()).contains(&stable.len());
    is_distinct.then_some(stable).into_iter().chain([hosts.to_vec()]).collect()
}

/// The single chain on `hosts` and their disks with the most expected tokens over `horizon`.
pub(crate) fn search_paged_chain<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    slot_count: u32,
    (horizon, movement_surcharge): (Horizon, f64),
) -> Option<ChainLayout> {
    let capacity = context.can_page().then(|| Capacity::new(context, slot_count))?;
    let profile = &context.workload.profile;
    let overhead_bytes = compute_stage_overhead_bytes(profile);
    let total_bytes = capacity.get_stage_bytes(0..context.layer_count) as f64;
    // No layer has a smaller pageable fraction, except one without experts.
    let compute_pageable_fraction = |layer: usize| {
        let layer_bytes = capacity.get_stage_bytes(layer..layer + 1) - overhead_bytes;
        profile.count_pageable_bytes(layer as u32, Share::WHOLE) as f64 / layer_bytes as f64
    };
    let fractions = (0..context.layer_count).map(compute_pageable_fraction).filter(|&fraction| fraction > 0.0);
    let memory_factor = (1.0 - fractions.reduce(f64::min)?).recip().min(MAX_MEMORY_FACTOR);
    let add_disk = |host: Host<'a>| {
        let factor = if host.node.disk_read_bytes_per_second.is_some() { memory_factor - 1.0 } else { 0.0 };
        let added_bytes = (host.memory_bytes.saturating_sub(overhead_bytes) as f64 * factor) as u64;
        Host { memory_bytes: host.memory_bytes + added_bytes, ..host }
    };
    let step_budget = if context.is_failure_hypothetical { 0 } else { STEP_BUDGET };
    let options = SearchOptions { movement_surcharge, download_surcharge: 1.0 / horizon.seconds, step_budget };
    let search_hosts = |mut hosts: Vec<Host<'a>>| {
        let memory_bytes: f64 = hosts.iter().map(|host| host.memory_bytes as f64).sum();
        if memory_bytes < (1.0 - MAX_ON_DISK_FRACTION) * total_bytes {
            return None;
        }
        // A host that holds no whole layer may still hold a layer's pinned part.
        let small =
            Vec::from_iter(hosts.extract_if(.., |host| host.memory_bytes < capacity.get_smallest_stage_bytes()));
        let mut hosts = shortlist_hosts(&capacity, capacity.rank_hosts(hosts));
        hosts.extend(small.into_iter().take(context.layer_count.saturating_sub(hosts.len())));
        let hosts = Vec::from_iter(hosts.into_iter().map(add_disk));
        // The best chain may leave out so many slow or unstable machines that it exceeds `MAX_ON_DISK_FRACTION`.
        let search_least_paging = || {
            let mut capacity = Capacity::new(context, slot_count);
            capacity.disk_cost_factor = LEAST_PAGING_COST_FACTOR;
            let hosts = Vec::from_iter(hosts.iter().map(|host| Host { penalty: 0.0, ..host.clone() }));
            let options = SearchOptions { movement_surcharge: 0.0, download_surcharge: 0.0, step_budget };
            context.complete_paged_layout(&search_chain(&capacity, &hosts, options)?)
        };
        let layout =
            context.complete_paged_layout(&search_chain(&capacity, &hosts, options)?).or_else(search_least_paging)?;
        Some((context.estimate_tokens(from_ref(&layout), slot_count, horizon), layout))
    };
    let candidates = list_host_sets(context, hosts).into_iter().filter_map(search_hosts);
    candidates.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, layout)| layout)
}

/// The hosts of the nodes of `current`, which keep their layers if they can, and of all other nodes.
fn list_shifting_hosts<'a>(context: &Context<'a>, current: &CurrentChain) -> Vec<Host<'a>> {
    let stages = Vec::from_iter(&current.chain.stages);
    build_shifting_hosts(context, &stages, &context.list_hosts(|id| stages.iter().all(|stage| stage.node != id)))
}

/// Gives all slots to a single intact chain for which no memory has them.
pub(crate) fn propose_paged_restoration(state: &PolicyState, now_ms: u64, inputs: Inputs) -> Option<Proposal> {
    let ([current], slot_count) = (inputs.chains, inputs.workload.session_count) else { return None };
    let context = Context::new(state, now_ms, inputs).with_penalty_limit(RESTORATION_PENALTY_LIMIT);
    let hosts = list_shifting_hosts(&context, current);
    let layout = search_paged_chain(&context, &hosts, slot_count, (Horizon::PLAN, MOVEMENT_SURCHARGE))?;
    let reason = format!("the pool has room for all {slot_count} slots");
    Some(Proposal { kind: ChangeKind::Restoration, replaced: vec![0], added: vec![layout], reason })
}

/// `None` if `layouts` have no experts on disk.
pub fn assess_paging(workload: &Workload, pool: &Pool, layouts: &[ChainLayout]) -> Option<PagingCost> {
    let on_disk_bytes = Some(layouts.iter().map(ChainLayout::sum_on_disk_bytes).sum()).filter(|&bytes| bytes > 0)?;
    let (mut paged_rate, mut resident_rate) = (0.0, 0.0);
    for ChainLayout { slot_count, stages } in layouts {
        let resident = Vec::from_iter(stages.iter().map(|stage| Stage { expert_paging: None, ..stage.clone() }));
        paged_rate += predict_tokens_per_second(workload, pool, stages, *slot_count);
        resident_rate += predict_tokens_per_second(workload, pool, &resident, *slot_count);
    }
    Some(PagingCost {
        on_disk_bytes,
        missing_memory_bytes: get_required_budget_bytes(on_disk_bytes),
        speed_fraction: Some(paged_rate / resident_rate).filter(|fraction| fraction.is_finite()),
    })
}

/// What a change's reason says about the experts of `layouts`.
pub(crate) fn describe_paging(layouts: &[ChainLayout]) -> String {
    match layouts.iter().map(ChainLayout::sum_on_disk_bytes).sum() {
        0 => String::new(),
        on_disk_bytes => format!("; {} of experts are read from disk", format_size(on_disk_bytes)),
    }
}

/// When experts may move to disk, and when they return to memory.
#[derive(Clone, Debug, Default)]
pub struct PagingPolicy {
    /// A machine that leaves and returns counts once, so that it cannot delay a change forever.
    arrived_nodes: BTreeSet<NodeId>,
    arrival_end_ms: u64,
    /// The chain and the usable memory of the last search.
    search_key: Option<(ChainId, u64)>,
    next_search_ms: u64,
    replacement: Option<Vec<ChainLayout>>,
}

impl PagingPolicy {
    /// The leader calls this before each decision. A new leader takes the machines of a running cluster as known.
    pub fn record_arrivals(&mut self, now_ms: u64, inputs: Inputs) {
        let (known_count, nodes) = (self.arrived_nodes.len(), inputs.pool.nodes.iter());
        self.arrived_nodes.extend(nodes.filter(|(_, node)| node.can_hold_layers()).map(|(id, _)| id));
        if self.arrived_nodes.len() > known_count && (known_count > 0 || inputs.chains.is_empty()) {
            self.arrival_end_ms = now_ms + ARRIVAL_PERIOD_MS;
        }
    }

    /// Whether `change` waits for further machines. It never does while streams wait for it.
    pub(crate) fn is_delayed(&self, now_ms: u64, inputs: Inputs, change: &Change) -> bool {
        let has_streams = |index: &usize| inputs.chains[*index].stream_epoch.is_some();
        now_ms < self.arrival_end_ms
            && change.added.iter().any(|layout| layout.sum_on_disk_bytes() > 0)
            && inputs.workload.forced_placement.is_none()
            && !(change.kind == ChangeKind::Repair && change.replaced.iter().any(has_streams))
    }

    /// Replaces an intact single chain that has experts on disk, once the pool has more memory.
    pub(crate) fn decide_return(&mut self, state: &PolicyState, now_ms: u64, inputs: Inputs) -> Option<Change> {
        let [current] = inputs.chains else { return None };
        let layout = Some(ChainLayout::from(&current.chain)).filter(|layout| layout.sum_on_disk_bytes() > 0)?;
        let mut context = Context::new(state, now_ms, inputs).with_penalty_limit(RESTORATION_PENALTY_LIMIT);
        context.movement_surcharge = MOVEMENT_SURCHARGE;
        let (hosts, slot_count) = (list_shifting_hosts(&context, current), layout.slot_count);
        let current_rate = context.estimate_token_rate(from_ref(&layout), slot_count);
        let is_better = |added: &Vec<ChainLayout>| {
            let is_resident = added.iter().all(|layout| layout.sum_on_disk_bytes() == 0);
            let min_gain = if is_resident { MIN_RESIDENT_FRACTION } else { MIN_PAGED_GAIN };
            list_nodes(added).all(|id| hosts.iter().any(|host| host.id == id))
                && context.estimate_token_rate(added, slot_count) >= min_gain * current_rate
        };
        let key = Some((current.chain.compute_id(), hosts.iter().map(|host| host.memory_bytes).sum()));
        if key != self.search_key || now_ms >= self.next_search_ms {
            (self.search_key, self.next_search_ms) = (key, now_ms + SEARCH_INTERVAL_MS);
            // Without a gain in memory, a difference in speed is that of noisy links.
            let has_less_on_disk = |added: &Vec<ChainLayout>| {
                MIN_PAGED_GAIN * (added[0].sum_on_disk_bytes() as f64) < layout.sum_on_disk_bytes() as f64
            };
            let search_paged = || {
                let paged = search_paged_chain(&context, &hosts, slot_count, (Horizon::PLAN, MOVEMENT_SURCHARGE));
                paged
                    .map(|layout| vec![layout])
                    .filter(has_less_on_disk)
                    .filter(|_| current.phase == ChainPhase::Active)
            };
            self.replacement = search_plan(&context, &hosts, slot_count).filter(is_better).or_else(search_paged);
        }
        let added = self.replacement.clone().filter(is_better)?;
        let reason = format!(
            "the pool has more memory than the chain with {} of experts on disk",
            format_size(layout.sum_on_disk_bytes())
        );
        let change = Proposal { kind: ChangeKind::Improvement, replaced: vec![0], added, reason }.into_change(&context);
        (!self.is_delayed(now_ms, inputs, &change)).then_some(change)
    }
}
