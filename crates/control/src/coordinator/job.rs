//! Calls of the planner. They can take a second, so they run outside the loop that sends heartbeats.

mod continuity;
mod other_models;
mod pool_report;
mod relocation;
mod served_repair;

pub(super) use pool_report::PoolReport;

use super::{
    preconditions::{ChainCondition, Preconditions},
    reservations::{Reservations, list_share_sizes},
    succession::Replacement,
};
use crate::{
    deployment::{Deployment, Placement},
    members::{Members, is_alive, is_reachable},
    state::State,
    view::is_chain_for,
};
use layerpool_planner::{
    ChainLayout, CurrentChain, Decision, GroupPolicy, Hop, HopMeasurement, Inputs, PlacementError, Planner,
    PolicyState, Pool, PoolNode, Workload,
};
use layerpool_types::{
    Availability, Chain, ChainId, ChainPhase, ContentHash, DeploymentId, NodeFacts, NodeId, ShardKey, StorageFacts,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    panic::AssertUnwindSafe,
    sync::Arc,
};

const MAX_LISTED_CAUSE_COUNT: usize = 3;

/// The planners of the requested workload, and of the served one while the requested one does not fit.
pub(super) type Planners = Box<[Planner; 2]>;

#[derive(Default)]
pub(super) enum Task {
    Decision(Planners),
    /// For the chains that the candidate with this id adds.
    Standbys(u64, Arc<Workload>, Vec<Replacement>),
    #[default]
    PoolReport,
}

pub struct PlanJob {
    pub(super) task: Task,
    pub(super) preconditions: Preconditions,
    pub(super) state: State,
    pub(super) deployment: Deployment,
    pub(super) reservations: Reservations,
    pub(super) members: Arc<Members>,
    pub(super) present_nodes: BTreeSet<NodeId>,
    /// Those of `present_nodes` that do not answer or are excluded, and are present only as stages of a working chain.
    pub(super) unusable_nodes: BTreeSet<NodeId>,
    /// Nodes that have only just become absent, so that their standby chains still count.
    pub(super) awaited_nodes: BTreeSet<NodeId>,
    /// Why each of these running nodes is not among `present_nodes`.
    pub(super) exclusions: BTreeMap<NodeId, String>,
    pub(super) hops: BTreeMap<Hop, HopMeasurement>,
    pub(super) clock_ms: u64,
    /// The cluster has just started, so absent and unmeasured nodes are no reason to move copies.
    pub(super) is_starting: bool,
    /// Replaces the policy of this process, in the simulator.
    pub(crate) group_policy: Option<GroupPolicy>,
}

pub struct PlanOutcome {
    pub(super) term: u64,
    pub(super) deployment_id: DeploymentId,
    pub(super) result: PlanResult,
}

pub(super) enum PlanResult {
    Proposal(Planners, Proposal),
    Standbys(u64, Vec<(ChainLayout, Vec<ChainLayout>)>),
    PoolReport(PoolReport),
    Panic(TaskKind),
}

#[derive(Clone, Copy)]
pub(super) enum TaskKind {
    Decision,
    /// With the id of the candidate.
    Standbys(u64),
    PoolReport,
}

pub(super) struct Proposal {
    pub preconditions: Preconditions,
    /// The workload that `decision` is for.
    pub workload: Arc<Workload>,
    pub decision: Decision,
    /// The chains to which the indexes in `decision` refer.
    pub chain_ids: Vec<ChainId>,
    /// Pending chains that must be aborted before a change of `decision` can commit.
    pub conflicting_chains: Vec<ChainId>,
    /// Why the requested workload is not fully placed, and the memory that it lacks.
    pub problem: String,
    pub shortfall_bytes: u64,
}

impl Proposal {
    /// Keeps the changes that `current` still allows. Returns `None` if nothing of the proposal holds.
    pub fn drop_outdated_changes(mut self, placement: &Placement, current: &Preconditions) -> Option<Self> {
        if self.preconditions == *current {
            return Some(self);
        }
        self.decision.changes.retain(|change| {
            let replaced = Vec::from_iter(change.replaced.iter().map(|index| self.chain_ids[*index]));
            self.preconditions.allows_change(current, placement, &replaced, &change.added)
        });
        (!self.decision.changes.is_empty() && self.conflicting_chains.is_empty()).then_some(self)
    }
}

impl PlanJob {
    pub fn is_pool_report(&self) -> bool {
        matches!(self.task, Task::PoolReport)
    }

    /// A job only reads its own copy of the state, so a panic costs nothing but its result.
    pub fn run_and_catch_panic(self) -> PlanOutcome {
        let kind = match self.task {
            Task::Decision(_) => TaskKind::Decision,
            Task::Standbys(id, ..) => TaskKind::Standbys(id),
            Task::PoolReport => TaskKind::PoolReport,
        };
        let failure = self.build_outcome(PlanResult::Panic(kind));
        std::panic::catch_unwind(AssertUnwindSafe(|| self.run_planner())).unwrap_or(failure)
    }

    pub fn run_planner(mut self) -> PlanOutcome {
        let policy = self.state.policy.get_row(&()).cloned().unwrap_or_default();
        let chains = self.list_current_chains(&self.preconditions.chains);
        let result = match std::mem::take(&mut self.task) {
            Task::Decision(mut planners) => {
                let proposal = self.build_proposal(&mut planners, &policy, &chains);
                PlanResult::Proposal(planners, proposal)
            }
            Task::Standbys(id, workload, replacements) => {
                PlanResult::Standbys(id, self.plan_candidate_standbys(&workload, chains, replacements))
            }
            Task::PoolReport => PlanResult::PoolReport(self.build_pool_report(&policy, &chains)),
        };
        self.build_outcome(result)
    }

    fn build_outcome(&self, result: PlanResult) -> PlanOutcome {
        PlanOutcome { term: self.state.version.term, deployment_id: self.deployment.id, result }
    }

    fn list_current_chains(&self, conditions: &BTreeMap<ChainId, ChainCondition>) -> Vec<CurrentChain> {
        let serving = self.deployment.list_chains().filter(|(_, _, status)| status.is_serving());
        let successors: BTreeSet<&ChainId> = serving.flat_map(|(_, _, status)| &status.successors).collect();
        let standby_sets = Vec::from_iter(self.deployment.iter_open_standby_sets());
        let chains = self.deployment.list_chains().filter_map(|(id, chain, status)| {
            let ChainCondition { is_faulty: is_broken, stream_epoch } = *conditions.get(&id)?;
            // Streams that have moved before may return to a former chain, or use one of its standbys.
            let standby_sets = standby_sets.iter().filter(|set| match set.is_current() {
                true => set.chain_id == id,
                false => stream_epoch.is_some() && set.chain.can_exchange_streams(chain),
            });
            let mut standbys = Vec::from_iter(standby_sets.flat_map(|set| set.list_chains()));
            standbys.retain(|standby| !self.deployment.is_in_service(standby));
            // Backups go to the first standby that covers a loss.
            standbys.sort_by_cached_key(|standby| self.reservations.find_conflicts(&self.members, &standby.stages));
            let (chain, phase, has_serving_predecessor) =
                (Chain::clone(chain), status.get_phase(), successors.contains(&id));
            Some(CurrentChain { chain, phase, is_broken, has_serving_predecessor, standbys, stream_epoch })
        });
        chains.collect()
    }

    /// Returns each chain that `replacements` add to `chains`, with its standbys.
    fn plan_candidate_standbys(
        &self,
        workload: &Workload,
        mut chains: Vec<CurrentChain>,
        replacements: Vec<Replacement>,
    ) -> Vec<(ChainLayout, Vec<ChainLayout>)> {
        let replaced = BTreeSet::from_iter(replacements.iter().flat_map(|replacement| &replacement.replaced).copied());
        chains.retain(|current| !replaced.contains(&current.chain.compute_id()));
        let added = Vec::from_iter(replacements.into_iter().flat_map(|replacement| replacement.added));
        let indexes = Vec::from_iter(chains.len()..chains.len() + added.len());
        chains.extend(
            added.iter().map(|layout| CurrentChain::new(layout.clone().into_chain(0, workload), ChainPhase::Pending)),
        );
        // By the time of a loss, the replaced chains have released their disk space.
        let mut placement = self.deployment.placement.clone();
        replaced.iter().for_each(|id| placement.remove_chain(id, false));
        let inputs = Inputs { workload, pool: &self.build_pool_for_placement(&placement, workload), chains: &chains };
        added.into_iter().zip(self.plan_standbys(inputs, &indexes)).collect()
    }

    /// The served workload while `chains` still belong to it, and otherwise the requested one.
    fn get_current_workload(&self, chains: &[CurrentChain]) -> &Arc<Workload> {
        let requested = &self.preconditions.workloads[0];
        let is_adopted = chains.iter().any(|current| is_chain_for(&current.chain, requested));
        self.deployment.served.as_ref().filter(|_| !is_adopted).unwrap_or(requested)
    }

    fn build_proposal(&self, planners: &mut Planners, policy: &PolicyState, chains: &[CurrentChain]) -> Proposal {
        let mut proposal = Proposal {
            preconditions: self.preconditions.clone(),
            workload: self.preconditions.workloads[0].clone(),
            decision: Decision::default(),
            chain_ids: self.preconditions.chains.keys().copied().collect(),
            conflicting_chains: Vec::new(),
            problem: String::new(),
            shortfall_bytes: 0,
        };
        let Proposal { workload, decision, problem, shortfall_bytes, .. } = &mut proposal;
        let mut pool = self.build_pool(workload);
        if !self.deployment.is_default() {
            *decision = self.decide_added_change(policy, Inputs { workload, pool: &pool, chains });
            return proposal;
        }
        planners[0].paging.record_arrivals(self.clock_ms, Inputs { workload, pool: &pool, chains });
        *decision = planners[0].decide_changes(policy, self.clock_ms, Inputs { workload, pool: &pool, chains });
        if let Some(proposal) = self.plan_served_repair(&mut planners[1], policy, decision) {
            return proposal;
        }
        (*problem, *shortfall_bytes) =
            decision.error.as_ref().map(|error| self.describe_error(error)).unwrap_or_default();
        if decision.changes.is_empty() && self.get_current_workload(chains) != workload {
            *problem = format!("the change to {} waits, because {problem}", workload.profile.name);
            *workload = self.get_current_workload(chains).clone();
            pool = self.build_pool(workload);
            *decision = planners[1].decide_changes(policy, self.clock_ms, Inputs { workload, pool: &pool, chains });
        }
        let inputs = Inputs { workload, pool: &pool, chains };
        if !decision.changes.is_empty() {
            self.avoid_preemption(policy, inputs, &mut decision.changes);
        } else if let Some(restart) = decision.error.as_ref().and_then(|_| self.plan_restart(policy, workload, chains))
        {
            (*workload, decision.changes) = restart;
        } else {
            self.plan_relocations(planners, policy, inputs, (decision, problem.is_empty()));
        }
        proposal
    }

    fn build_pool(&self, workload: &Workload) -> Pool {
        self.build_pool_for_placement(&self.deployment, workload)
    }

    /// The chains of `placement` determine which shards of other models the disks must keep.
    fn build_pool_for_placement(&self, placement: &Placement, workload: &Workload) -> Pool {
        // A node announces its shards for a model only once it has that model's manifest.
        let groups = self.members.values().flat_map(|member| &member.facts.equivalent_models);
        let models = groups.filter(|models| models.contains(&workload.model)).flatten().copied();
        let equivalent_models = BTreeSet::from_iter(models.filter(|&model| model != workload.model));
        let records = self.state.nodes.iter_rows().filter(|(_, record)| !record.is_removed);
        let nodes = records.map(|(id, record)| {
            let is_present = self.present_nodes.contains(&id);
            let convert_facts = |facts: &NodeFacts, links| {
                let mut node = PoolNode::from_facts(facts, workload.model, is_present, links);
                let holdings = facts.holdings.iter().filter(|(model, _)| equivalent_models.contains(model));
                let keys = holdings.flat_map(|(_, keys)| keys);
                node.shards.extend(keys.filter(|key| !matches!(key, ShardKey::Metadata | ShardKey::Prediction)));
                node
            };
            let Some(member) = self.members.get(&id) else {
                let (name, budget_bytes) = (record.name.clone(), record.budget_bytes);
                let facts = NodeFacts { name, budget_bytes, disk_budget_bytes: budget_bytes, ..NodeFacts::default() };
                return (id, convert_facts(&facts, (None, None)));
            };
            (id, convert_facts(&member.facts, (member.link.uplink, member.link.downlink)))
        });
        let mut pool = Pool::from_measurements(nodes.collect(), self.hops.clone());
        pool.group_policy = self.group_policy.unwrap_or(pool.group_policy);
        self.apply_slowdowns(&mut pool);
        self.offer_draining_stages(placement, &mut pool);
        pool.exclusions.clone_from(&self.exclusions);
        pool.equivalent_models = equivalent_models;
        if !self.deployment.is_default() {
            self.limit_added_pool(&mut pool, workload);
            return pool;
        }
        let mut selections = self.state.get_model().into_iter().flat_map(|model| model.iter_selections());
        let selection = selections.find(|selection| selection.workload.model == workload.model);
        pool.draft = selection.and_then(|selection| Some(selection.draft.as_ref()?.model.clone()));
        for other in self.preconditions.workloads.iter().filter(|other| other.model != workload.model) {
            self.charge_pinned_shards(placement, &mut pool, other);
        }
        let other_model_bytes = self.sum_other_model_bytes(&pool, other_models::DiskUse::Stage);
        other_models::charge_disks(&mut pool, &other_model_bytes);
        pool
    }

    /// Counts the shards that the chains of `other` keep on each node's disk.
    fn charge_pinned_shards(&self, placement: &Placement, pool: &mut Pool, other: &Workload) {
        let mut pinned = BTreeMap::<NodeId, Vec<_>>::new();
        // The planner itself counts the weights that both models have.
        let has_other_weights = !pool.equivalent_models.contains(&other.model);
        for (_, chain) in
            placement.chains.iter_rows().filter(|(_, chain)| has_other_weights && chain.model == other.model)
        {
            for stage in &chain.stages {
                pinned.entry(stage.node).or_default().extend(stage.list_shard_shares(chain.get_layer_count()));
            }
        }
        for (id, node) in &mut pool.nodes {
            let parts = pinned.remove(id).into_iter().flatten();
            let sizes = list_share_sizes(&self.members, *id, (other.model, &other.profile), parts);
            node.other_model_disk_bytes += sizes.values().sum::<u64>();
        }
    }

    /// Whether the node `id` reads `model` from its source, and so needs no disk space for it.
    fn is_source(&self, id: &NodeId, model: ContentHash) -> bool {
        self.members.get(id).is_some_and(|member| member.facts.storage.source_models.contains(&model))
    }

    /// Whether a node runs and still has layers that its owner wants moved.
    fn is_draining_stage(&self, id: &NodeId) -> bool {
        is_alive(&self.members, id)
            && self.members[id].facts.availability == Availability::Draining
            && self.deployment.chains.iter_rows().flat_map(|(_, chain)| &chain.stages).any(|stage| stage.node == *id)
    }

    /// Returns the cause and remedy of `error`, and the memory that the pool lacks if that is the cause.
    fn describe_error(&self, error: &PlacementError) -> (String, u64) {
        let is_shortfall = matches!(error, PlacementError::Memory { .. } | PlacementError::Disk { .. });
        let (draining_nodes, helpful_nodes): (Vec<NodeId>, Vec<NodeId>) =
            error.get_helpful_nodes().iter().partition(|id| is_shortfall && self.is_draining_stage(id));
        let format_causes = |causes: &mut dyn Iterator<Item = (&NodeId, &String)>, predicate: &str| {
            let format_cause = |(id, cause)| format!("{} {predicate}: {cause}", self.state.get_node_name(id));
            Some(Vec::from_iter(causes.take(MAX_LISTED_CAUSE_COUNT).map(format_cause)).join("; "))
                .filter(|text| !text.is_empty())
        };
        let format_storage_problems = |select_problem: fn(&StorageFacts) -> &Option<String>, predicate| {
            let members = self.members.iter().filter(|(id, _)| is_alive(&self.members, id));
            let mut causes =
                members.filter_map(|(id, member)| Some((id, select_problem(&member.facts.storage).as_ref()?)));
            format_causes(&mut causes, predicate)
        };
        let storage_cause = match error {
            PlacementError::NoSource { .. } => {
                format_storage_problems(|storage| &storage.source_problem, "has lost its source")
            }
            PlacementError::Disk { .. } | PlacementError::Forced(_) => {
                format_storage_problems(|storage| &storage.disk_problem, "has no room")
            }
            _ => None,
        };
        if let Some(cause) = storage_cause {
            let absent_nodes = helpful_nodes.iter().filter(|id| !self.exclusions.contains_key(id));
            return match self.state.join_node_names(absent_nodes) {
                names if names.is_empty() => (format!("{error}, and {cause}"), 0),
                names => (format!("{error}, and {cause}; or else switch on or resume {names}"), 0),
            };
        }
        let mut exclusions = self.exclusions.iter().filter(|(id, _)| helpful_nodes.contains(id));
        if let Some(cause) = format_causes(&mut exclusions, "is needed and cannot take layers") {
            return (cause, 0);
        }
        let workloads = &self.preconditions.workloads;
        let text = match error {
            PlacementError::RepeatedFailures { nodes } => format!("{error}: {}", self.state.join_node_names(nodes)),
            PlacementError::Unreachable => {
                let nodes =
                    BTreeSet::from_iter(self.state.list_failed_paths().flat_map(|(first, second)| [first, second]));
                match nodes.is_empty() {
                    true => error.to_string(),
                    false => format!("{error}, among {}: run `layerpool doctor`", self.state.join_node_names(&nodes)),
                }
            }
            PlacementError::Disk { .. } if workloads.iter().any(|other| other.model != workloads[0].model) => format!(
                "{error} while they hold the old model too: raise --disk, or run `layerpool model set synthetic:micro` \
                 first, which releases the old model"
            ),
            _ if !draining_nodes.is_empty() => {
                let remedy = match (self.state.join_node_names(&helpful_nodes), error) {
                    (names, _) if !names.is_empty() => format!("switch on or resume {names}"),
                    (_, PlacementError::Disk { .. }) => "add a machine, or raise --disk on another".to_owned(),
                    _ => "add a machine, raise `layerpool memory` on another, or lower `model set --context` or \
                          `--sessions`"
                        .to_owned(),
                };
                let names = self.state.join_node_names(&draining_nodes);
                format!("{error} without the draining {names}: {remedy} (`layerpool resume` cancels a drain)")
            }
            _ if !helpful_nodes.is_empty() => {
                let is_blocked = |id: &&NodeId| is_alive(&self.members, id) && !is_reachable(&self.members, id);
                let (blocked_nodes, absent_nodes): (Vec<NodeId>, Vec<_>) = helpful_nodes.iter().partition(is_blocked);
                let remedies = [("switch on or resume", absent_nodes), ("check the firewall of", blocked_nodes)]
                    .into_iter()
                    .filter(|(_, nodes)| !nodes.is_empty())
                    .map(|(action, nodes)| format!("{action} {}", self.state.join_node_names(&nodes)));
                format!("{error}: {}", Vec::from_iter(remedies).join(", or "))
            }
            PlacementError::Disk { .. } => format!("{error}: raise --disk"),
            _ => error.to_string(),
        };
        (text, if let PlacementError::Memory { missing_bytes, .. } = error { *missing_bytes } else { 0 })
    }
}
