//! Places added models in what the default model and its drafters leave.

use crate::{
    coordinator::{
        Step, drafters::list_stored_shards, health::Health, pinned_disk::PinnedDisk, validation::INVALID_PROPOSAL_TEXT,
    },
    members::is_reachable,
    state::State,
};
use layerpool_planner::{
    Hop, IMPROVEMENT_PENALTY_LIMIT, MemoryCheck, Vacancy, Workload, compute_node_bytes, get_usable_bytes,
    list_weight_shards, place_added_model, sum_assigned_bytes, sum_shard_disk_bytes,
};
use layerpool_types::{Availability, Chain, NodeId, ShardKey, Stage};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What the nodes have left for added models during one step.
pub(super) struct Capacity<'a> {
    step: &'a Step<'a>,
    pub disk: PinnedDisk<'a>,
    /// Of every member, once the draining and the faulty chains have ended.
    vacancies: BTreeMap<NodeId, Vacancy>,
    /// What those chains hold until then.
    occupied_bytes: BTreeMap<NodeId, u64>,
    /// The members that may get a new stage.
    available_nodes: BTreeSet<NodeId>,
}

impl<'a> Capacity<'a> {
    /// `reserved_bytes` are for a standby of the default model that is about to enter service.
    pub fn new(step: &'a Step<'a>, health: &Health, reserved_bytes: &BTreeMap<NodeId, u64>) -> Self {
        let (state, mut stored_shards) = (&step.draft, list_stored_shards(&step.draft));
        let mut disk = PinnedDisk::new(state, step.members);
        state.drafters.iter_rows().for_each(|(node, drafter)| _ = disk.try_pin_drafter(node, drafter.model));
        let default_nodes =
            BTreeSet::from_iter(state.chains.iter_rows().flat_map(|(_, chain)| &chain.stages).map(|stage| stage.node));
        let vacancies = step.members.iter().map(|(&node, member)| {
            let (facts, usable_bytes) = (&member.facts, get_usable_bytes(member.facts.budget_bytes));
            let workload = state
                .get_requested_workload()
                .filter(|workload| !facts.storage.source_models.contains(&workload.model));
            let stored_bytes = workload
                .zip(stored_shards.remove(&node))
                .map_or(0, |(workload, keys)| sum_shard_disk_bytes(&workload.profile, keys));
            let chain_bytes = default_nodes.contains(&node).then(|| compute_default_bytes(state, node, usable_bytes));
            let drafter_bytes = state.drafters.get_row(&node).map_or(0, |drafter| drafter.memory.get_total_bytes());
            let standby_bytes = reserved_bytes.get(&node).copied().unwrap_or(0);
            let free_disk_bytes = disk.find_free_bytes(node).unwrap_or(u64::MAX);
            let vacancy = Vacancy {
                node,
                memory_bytes: usable_bytes.saturating_sub(chain_bytes.unwrap_or(0) + drafter_bytes + standby_bytes),
                disk_bytes: facts.disk_budget_bytes.saturating_sub(stored_bytes).min(free_disk_bytes),
                runs_default_model: chain_bytes.is_some() || drafter_bytes > 0,
                bytes_per_second: facts.compute_available_speed().map_or(0, |speed| speed.read_bytes_per_second),
            };
            (node, vacancy)
        });
        let vacancies = vacancies.collect();
        let available_members = step.members.iter().filter(|(id, member)| {
            state.is_admitted(id)
                && is_reachable(step.members, id)
                && !health.is_silent(step.now, id)
                && member.facts.availability == Availability::Available
                && member.facts.speed.is_some()
        });
        let available_nodes = available_members.map(|(id, _)| *id).collect();
        Self { step, disk, vacancies, occupied_bytes: BTreeMap::new(), available_nodes }
    }

    /// A node that gossip has not listed yet keeps its stage.
    pub fn fits_chain(&self, chain: &Chain) -> bool {
        chain.stages.iter().all(|stage| {
            let vacancy = self.vacancies.get(&stage.node);
            vacancy.is_none_or(|vacancy| sum_assigned_bytes(&chain.stages, stage.node) <= vacancy.memory_bytes)
        })
    }

    /// The nodes on which `chain` does not fit beside all others that hold or await memory.
    pub fn list_overflowing_nodes(&self, chain: &Chain) -> BTreeSet<NodeId> {
        let overflows = |stage: &&Stage| {
            let vacancy = self.vacancies.get(&stage.node);
            vacancy.is_some_and(|vacancy| stage.memory.get_total_bytes() > self.count_free_bytes(vacancy))
        };
        chain.stages.iter().filter(overflows).map(|stage| stage.node).collect()
    }

    fn count_free_bytes(&self, vacancy: &Vacancy) -> u64 {
        vacancy.memory_bytes.saturating_sub(self.occupied_bytes.get(&vacancy.node).copied().unwrap_or(0))
    }

    /// Whether `node` reads the shards of `workload` from its source, and so needs no disk space for them.
    fn is_source(&self, node: &NodeId, workload: &Workload) -> bool {
        self.step.members.get(node).is_some_and(|member| member.facts.storage.source_models.contains(&workload.model))
    }

    /// For a chain that remains.
    pub fn reserve_nodes(&mut self, chain: &Chain, workload: &Workload) {
        for stage in &chain.stages {
            let is_stored = !self.is_source(&stage.node, workload);
            let Some(vacancy) = self.vacancies.get_mut(&stage.node) else { continue };
            let keys = stage.list_shards(chain.get_layer_count()).filter(|_| is_stored);
            let disk_bytes = sum_shard_disk_bytes(&workload.profile, keys);
            vacancy.memory_bytes = vacancy.memory_bytes.saturating_sub(stage.memory.get_total_bytes());
            vacancy.disk_bytes = vacancy.disk_bytes.saturating_sub(disk_bytes);
            vacancy.bytes_per_second /= 2;
        }
    }

    /// For a chain that is going to end. A new chain may wait for its memory.
    pub fn occupy_nodes(&mut self, chain: &Chain) {
        for stage in &chain.stages {
            *self.occupied_bytes.entry(stage.node).or_default() += stage.memory.get_total_bytes();
        }
    }

    /// The chain for a model that has no `current` one, or whose current one should leave a draining machine or those of
    /// the default model. Like the default model, it gives no optional work to a machine that has failed recently.
    pub fn plan_chain(
        &self,
        (epoch, workload): (u64, &Arc<Workload>),
        current: Option<&Chain>,
        failures: &BTreeMap<NodeId, (u64, String)>,
        failed_hops: &[&Hop],
    ) -> Option<Chain> {
        let (state, members) = (&self.step.draft, self.step.members);
        let rank_stages = |stages: &[Stage]| {
            let is_draining =
                |node| members.get(node).is_some_and(|member| member.facts.availability == Availability::Draining);
            let is_shared = |node| self.vacancies.get(node).is_some_and(|vacancy| vacancy.runs_default_model);
            (stages.iter().any(|stage| is_draining(&stage.node)), stages.iter().any(|stage| is_shared(&stage.node)))
        };
        let current_rank = current.map(|chain| rank_stages(&chain.stages));
        let holders = members.iter().filter(|(id, _)| is_reachable(members, id));
        let has_source = |key| holders.clone().any(|(_, member)| member.facts.can_send_shard(workload.model, key));
        let mut keys = list_weight_shards(&workload.profile).chain([ShardKey::Metadata]);
        if current_rank == Some((false, false)) || !keys.all(has_source) {
            return None;
        }
        let has_path = |left, right| {
            let mut paths = state.list_failed_paths().chain(failed_hops.iter().map(|hop| **hop));
            paths.all(|path| path != (left, right) && path != (right, left))
        };
        let policy = state.policy.get_row(&()).cloned().unwrap_or_default();
        let search_stages = |(awaits_memory, allows_penalty): (bool, bool)| {
            let is_candidate = |node: &NodeId| {
                self.available_nodes.contains(node)
                    && !failures.contains_key(node)
                    && (allows_penalty
                        || policy.get_node_penalty(*node, self.step.clock_ms) < IMPROVEMENT_PENALTY_LIMIT)
            };
            let candidates = self.vacancies.values().filter(|vacancy| is_candidate(&vacancy.node)).map(|vacancy| {
                let memory_bytes = if awaits_memory { vacancy.memory_bytes } else { self.count_free_bytes(vacancy) };
                let disk_bytes = if self.is_source(&vacancy.node, workload) { u64::MAX } else { vacancy.disk_bytes };
                Vacancy { memory_bytes, disk_bytes, ..*vacancy }
            });
            place_added_model(workload, &Vec::from_iter(candidates), has_path)
        };
        let is_optional = current_rank.is_some_and(|(is_draining, _)| !is_draining);
        let attempts = [(false, false), (false, true), (true, false), (true, true)];
        let stages = attempts.into_iter().take(if is_optional { 1 } else { attempts.len() }).find_map(search_stages)?;
        let Workload { model, session_count: slot_count, context_tokens, .. } = **workload;
        let chain = Chain { epoch, model, slot_count, context_tokens, stages };
        let result = workload.check_chain(&chain, MemoryCheck::Exact);
        let is_valid = result.inspect_err(|error| tracing::error!("{INVALID_PROPOSAL_TEXT}: {error}")).is_ok();
        let is_better = current_rank.is_none_or(|rank| rank_stages(&chain.stages) < rank);
        (is_valid && is_better && self.fits_chain(&chain)).then_some(chain)
    }

    /// Of the slowest stage. It is infinite for an unmeasured link.
    pub fn estimate_transfer_seconds(&self, workload: &Workload, chain: &Chain) -> f64 {
        let estimate_stage_seconds = |stage: &Stage| {
            let member = self.step.members.get(&stage.node)?;
            let keys =
                stage.list_shards(chain.get_layer_count()).filter(|key| !member.facts.has_shard(chain.model, *key));
            let byte_count = Some(sum_shard_disk_bytes(&workload.profile, keys)).filter(|&count| count > 0)?;
            Some(8.0 * byte_count as f64 / member.link.downlink.map_or(0, |link| link.bits_per_second) as f64)
        };
        chain.stages.iter().filter_map(estimate_stage_seconds).fold(0.0, f64::max)
    }
}

/// The most memory that the default model's chains take on `node`. Chains of one model share their weights, and if the
/// old and the new ones do not fit together, they hold the memory in turn.
fn compute_default_bytes(state: &State, node: NodeId, usable_bytes: u64) -> u64 {
    let sum_bytes = |target_values: &[bool]| -> u64 {
        let mut chains_by_model = BTreeMap::<_, Vec<&Chain>>::new();
        for (_, chain, _) in state.list_chains().filter(|(_, _, status)| target_values.contains(&status.is_target())) {
            chains_by_model.entry(chain.model).or_default().push(chain);
        }
        let compute_model_bytes = |(model, chains): (_, Vec<&Chain>)| match state
            .iter_current_workloads()
            .find(|workload| workload.model == model)
        {
            Some(workload) => compute_node_bytes(&workload.profile, &chains, node),
            None => sum_assigned_bytes(chains.iter().flat_map(|chain| &chain.stages), node),
        };
        chains_by_model.into_iter().map(compute_model_bytes).sum()
    };
    Some(sum_bytes(&[true, false]))
        .filter(|&byte_count| byte_count <= usable_bytes)
        .unwrap_or_else(|| sum_bytes(&[true]).max(sum_bytes(&[false])))
}
