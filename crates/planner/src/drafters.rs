//! Where the draft model runs: in the memory that the chains leave, once for each chain if that is possible.

use crate::{
    ChainLayout, Pool, PoolNode, Workload, compute_stage_memory,
    context::{Context, Host, list_nodes},
    get_required_budget_bytes, get_shard_disk_bytes, get_usable_bytes, list_weight_shards,
    pass_time::Batch,
    sum_assigned_bytes,
};
use layerpool_types::{
    Availability, Chain, ComputeSpeed, DraftModel, DrafterAssignment, ModelProfile, NodeId, PAGE_TOKENS, Stage,
    StageMemory, count_pages,
};
use std::collections::{BTreeMap, BTreeSet};

/// A drafter beside a stage gets only that stage's idle time, and takes it from speculative works.
const SHARED_NODE_FACTOR: f64 = 4.0;
/// Measured round trips swing by more than `MOVE_FACTOR`, and each move copies the model.
const WIRELESS_ROUND_TRIP_SECONDS: f64 = 0.015;
/// A drafter moves only to a node that is this many times better.
const MOVE_FACTOR: f64 = 2.0;
/// The cache holds at least this part of one context. Streams that do not fit get no drafts.
const MIN_CONTEXT_DIVISOR: u32 = 4;

/// Drafts that are computed for each token, with the rejected ones and the equivalent of the prompt.
const DRAFTS_PER_TOKEN: f64 = 3.0;
/// Predictions omit the drafter's time, so a plan that makes room for it may seem this much slower.
const MAX_DRAFTER_SLOWDOWN: f64 = 1.1;

pub type DrafterAssignments = BTreeMap<NodeId, DrafterAssignment>;

pub struct DrafterInputs<'a> {
    pub workload: &'a Workload,
    /// Its shards are those of its `draft`, and its budgets are what the chains of all models and their standbys leave.
    pub pool: &'a Pool,
    /// All of the default model. Those of `workload` get drafts.
    pub chains: &'a [&'a Chain],
    /// The number of chains once the pending ones have activated.
    pub drafter_count: usize,
    pub current: &'a DrafterAssignments,
}

/// The tokenizer and the grammar workers are those of the served model.
pub fn compute_drafter_memory(profile: &ModelProfile, page_count: u32) -> StageMemory {
    let mut memory = compute_stage_memory(profile, 0..profile.layers.len() as u32, page_count, PAGE_TOKENS);
    memory.scratch_bytes -= profile.tokenizer_bytes + profile.grammar_worker_bytes;
    memory
}

pub fn count_min_drafter_pages(context_tokens: u32) -> u32 {
    count_pages(1, context_tokens).div_ceil(MIN_CONTEXT_DIVISOR)
}

/// The time of one draft in a context of `position` tokens.
fn estimate_draft_seconds(profile: &ModelProfile, speed: &ComputeSpeed, position: f64) -> f64 {
    let (batch, shards) = (Batch::new(profile, 1), profile.layers.iter().chain([&profile.head]));
    shards
        .map(|shard| {
            batch.compute_matrix_seconds(speed, shard) + batch.compute_attention_seconds(speed, shard, position)
        })
        .sum()
}

/// The best nodes run the model. With a single drafter, the next best keeps a backup.
pub fn plan_drafters(inputs: &DrafterInputs) -> DrafterAssignments {
    let DrafterInputs { workload, pool, current, .. } = *inputs;
    let Some(draft) = &pool.draft else { return DrafterAssignments::new() };
    let mut candidates = inputs.list_candidates();
    candidates.sort_by(|a, b| a.cost.total_cmp(&b.cost));
    let drafter_count = inputs.drafter_count.min(candidates.partition_point(|candidate| candidate.page_count > 0));
    let backup = candidates.get(drafter_count).filter(|_| drafter_count == 1).map(|candidate| (candidate.node, 0));
    let page_counts = candidates[..drafter_count].iter().map(|candidate| (candidate.node, candidate.page_count));
    let mut assignments = DrafterAssignments::from_iter(page_counts.chain(backup).map(|(node, page_count)| {
        let memory =
            if page_count > 0 { compute_drafter_memory(&draft.profile, page_count) } else { StageMemory::default() };
        (node, DrafterAssignment { model: draft.hash, page_count, memory, chains: Vec::new() })
    }));
    let chains = inputs.chains.iter().filter(|chain| chain.model == workload.model);
    let mut chain_ids = Vec::from_iter(chains.map(|chain| chain.compute_id()));
    // A chain keeps the drafter that has cached its conversations.
    let chain_limit = chain_ids.len().div_ceil(drafter_count.max(1));
    let mut drafters = Vec::from_iter(assignments.iter_mut().filter(|(_, assignment)| assignment.page_count > 0));
    for (node, assignment) in &mut drafters {
        let is_kept = |id: &mut _| current.get(node).is_some_and(|previous| previous.chains.contains(id));
        assignment.chains.extend(chain_ids.extract_if(.., is_kept).take(chain_limit));
    }
    for id in chain_ids {
        if let Some((_, assignment)) = drafters.iter_mut().min_by_key(|(_, assignment)| assignment.chains.len()) {
            assignment.chains.push(id);
            assignment.chains.sort();
        }
    }
    assignments
}

/// The drafters of a new plan of `layouts`, without a backup. The disks are not checked.
pub fn predict_drafters(workload: &Workload, pool: &Pool, layouts: &[ChainLayout]) -> DrafterAssignments {
    let chains = Vec::from_iter(layouts.iter().map(|layout| layout.clone().into_chain(0, workload)));
    let pool = &mut pool.clone();
    for stage in layouts.iter().flat_map(|layout| &layout.stages) {
        pool.nodes.entry(stage.node).and_modify(|node| node.reserve_memory(stage.memory.get_total_bytes()));
    }
    let (chains, current) = (&Vec::from_iter(&chains), &DrafterAssignments::new());
    let mut assignments =
        plan_drafters(&DrafterInputs { workload, pool, chains, drafter_count: layouts.len(), current });
    assignments.retain(|_, assignment| assignment.page_count > 0);
    assignments
}

impl<'a> Context<'a> {
    pub fn has_drafter_room(&self, stages: &[Stage]) -> bool {
        let Some(DraftModel { profile, .. }) = &self.pool.draft else { return false };
        let memory = compute_drafter_memory(profile, count_min_drafter_pages(self.workload.context_tokens));
        self.pool.nodes.iter().any(|(&id, node)| {
            node.can_draft()
                && sum_assigned_bytes(stages, id) + memory.get_total_bytes() <= get_usable_bytes(node.budget_bytes)
        })
    }

    /// Repeats `search` if its plan leaves the draft model no idle node, without the memory and the time that the drafter
    /// takes from one host. No slot is given up for that.
    pub fn search_with_drafter(
        &self,
        hosts: &[Host<'a>],
        search: impl Fn(&[Host<'a>]) -> Option<Vec<ChainLayout>>,
    ) -> Option<Vec<ChainLayout>> {
        let layouts = search(hosts)?;
        let Some(DraftModel { profile, .. }) = self.pool.draft.as_ref().filter(|_| !self.is_failure_hypothetical)
        else {
            return Some(layouts);
        };
        let drafters = predict_drafters(self.workload, self.pool, &layouts);
        if drafters.keys().any(|&drafter| list_nodes(&layouts).all(|node| node != drafter)) {
            return Some(layouts);
        }
        let context_tokens = self.workload.context_tokens;
        let search_with_pages = |page_count: u32| {
            let (memory_bytes, mut hosts) =
                (compute_drafter_memory(profile, page_count).get_total_bytes(), hosts.to_vec());
            let candidates = hosts.iter_mut().filter(|host| host.memory_bytes >= memory_bytes && host.node.can_draft());
            let host = candidates.max_by_key(|host| {
                (drafters.contains_key(&host.id), host.node.get_downlink().is_wired(), host.speed.read_bytes_per_second)
            })?;
            let draft_seconds = estimate_draft_seconds(profile, &host.speed, self.traffic.mean_context_tokens);
            let busy_fraction = DRAFTS_PER_TOKEN * draft_seconds * self.sum_throughput(&layouts);
            host.speed = host.speed.apply_cpu_share(Some((100.0 * (1.0 - busy_fraction)) as u8));
            host.memory_bytes -= memory_bytes;
            search(&hosts)
        };
        // Few conversations fill their context.
        let page_counts =
            [count_pages(layouts[0].slot_count, context_tokens / 2), count_min_drafter_pages(context_tokens)];
        let context = self.clone().with_drafter_room_check();
        let min_throughput = context.sum_throughput(&layouts) / MAX_DRAFTER_SLOWDOWN;
        let mut results = page_counts.into_iter().filter_map(search_with_pages);
        results.find(|result| context.sum_throughput(result) >= min_throughput).or(Some(layouts.clone()))
    }
}

impl PoolNode {
    /// Lowers the budget so that its usable part shrinks by `byte_count`.
    pub fn reserve_memory(&mut self, byte_count: u64) {
        let free_bytes = get_usable_bytes(self.budget_bytes).saturating_sub(byte_count);
        self.budget_bytes = get_required_budget_bytes(free_bytes).min(self.budget_bytes);
    }

    fn can_draft(&self) -> bool {
        self.can_hold_layers() && self.availability == Availability::Available
    }
}

struct Candidate {
    node: NodeId,
    /// Zero if the model does not fit the node's free memory. The cost is infinite then.
    page_count: u32,
    cost: f64,
}

impl DrafterInputs<'_> {
    fn list_candidates(&self) -> Vec<Candidate> {
        let stage_nodes =
            BTreeSet::from_iter(self.chains.iter().flat_map(|chain| &chain.stages).map(|stage| stage.node));
        let max_page_count = self.chains.iter().map(|chain| chain.get_page_count()).max().unwrap_or(0);
        let build_candidate = |(&id, node)| self.build_candidate((id, node), stage_nodes.contains(&id), max_page_count);
        self.pool.nodes.iter().filter_map(build_candidate).collect()
    }

    fn build_candidate(
        &self,
        (id, node): (NodeId, &PoolNode),
        has_stage: bool,
        max_page_count: u32,
    ) -> Option<Candidate> {
        let (DraftModel { hash, profile }, workload) = (self.pool.draft.as_ref()?, self.workload);
        let speed = node.speed.filter(|_| node.can_draft())?;
        let missing_keys = list_weight_shards(profile).filter(|key| !node.shards.contains(key));
        let missing_bytes: u64 = missing_keys.map(|key| get_shard_disk_bytes(profile, key)).sum();
        if missing_bytes > node.disk_budget_bytes.saturating_sub(node.other_model_disk_bytes) {
            return None;
        }
        let used_bytes = compute_drafter_memory(profile, 0).get_total_bytes();
        let free_bytes = get_usable_bytes(node.budget_bytes).saturating_sub(used_bytes);
        let fitting_count =
            (free_bytes / compute_drafter_memory(profile, 1).cache_bytes.max(1)).min(max_page_count.into()) as u32;
        if fitting_count < count_min_drafter_pages(workload.context_tokens) {
            return Some(Candidate { node: id, page_count: 0, cost: f64::INFINITY });
        }
        let current = self.current.get(&id).filter(|current| current.model == *hash);
        let current_count = current.map(|current| current.page_count);
        // Another page count empties the cache.
        let page_count =
            current_count.filter(|&count| count <= fitting_count && count > fitting_count / 2).unwrap_or(fitting_count);
        let seconds = estimate_draft_seconds(profile, &speed, f64::from(workload.context_tokens) / 4.0)
            * if has_stage { SHARED_NODE_FACTOR } else { 1.0 }
            + if node.get_downlink().is_wired() { 0.0 } else { WIRELESS_ROUND_TRIP_SECONDS };
        let move_factor = match current_count {
            Some(1..) => 1.0,
            Some(0) => MOVE_FACTOR,
            None => 1.25 * MOVE_FACTOR,
        };
        // Few conversations fill their context.
        let cache_factor = (f64::from(max_page_count) / f64::from(page_count)).sqrt();
        Some(Candidate { node: id, page_count, cost: seconds * move_factor * cache_factor })
    }
}
