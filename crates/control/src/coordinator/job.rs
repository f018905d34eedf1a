//! Calls of the planner. They can take a second, so they run outside the loop that sends heartbeats.

use super::lifecycle::is_chain_for;
use crate::{
    members::Members,
    state::{State, WorkloadRole},
};
use layerpool_planner::{
    CurrentChain, Decision, Hop, HopMeasurement, Inputs, PlacementError, Planner, PolicyState, Pool, PoolNode,
    Workload, assess_failure, assign_backups, explain_nodes, predict_tokens_per_second,
};
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, NodeId, ShardSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Each chain member costs one repair search, and in a larger pool no single node is indispensable in practice.
const MAX_ASSESSED_NODE_COUNT: usize = 32;

/// The facts on which a decision rests. A decision is discarded if they have changed by the time it would commit.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Basis {
    /// The requested workload, and then the served one if there is one.
    pub workloads: Vec<Arc<Workload>>,
    /// The target chains, and whether each is faulty.
    pub chains: BTreeMap<ChainId, bool>,
}

/// The planners of the requested workload, and of the served one while the requested one does not fit.
pub(super) type Planners = Box<[Planner; 2]>;

pub struct PlanJob {
    pub(super) term: u64,
    /// `None` asks for a survey instead of a decision.
    pub(super) planners: Option<Planners>,
    pub(super) basis: Basis,
    pub(super) state: State,
    pub(super) members: Arc<Members>,
    pub(super) present_nodes: BTreeSet<NodeId>,
    pub(super) hops: BTreeMap<Hop, HopMeasurement>,
    pub(super) clock_ms: u64,
    /// The cluster has just started, so absent and unmeasured nodes are no reason to move copies.
    pub(super) is_starting: bool,
}

pub struct PlanOutcome {
    pub(super) term: u64,
    pub(super) findings: Findings,
}

pub(super) enum Findings {
    Proposal(Planners, Proposal),
    Survey(Survey),
}

pub(super) struct Proposal {
    pub basis: Basis,
    /// The workload that `decision` is for.
    pub workload: Arc<Workload>,
    pub decision: Decision,
    /// Why the requested workload is not fully placed, and the memory that it lacks.
    pub problem: String,
    pub shortfall_bytes: u64,
    /// The predicted speed of a session on the newest chain, or 0 if there is none.
    pub tokens_per_second: f64,
}

/// Findings that only status and background copies need.
pub(super) struct Survey {
    reasons: BTreeMap<NodeId, String>,
    /// `None` while a chain is loading or faulty, since the copies would compete with its transfers.
    /// Also `None` if the key is unchanged, so that noise in link estimates moves no copies.
    backups: Option<(ContentHash, BTreeMap<NodeId, ShardSet>)>,
    indispensable_nodes: Vec<NodeId>,
}

impl PlanJob {
    pub fn run_planner(mut self) -> PlanOutcome {
        let policy = self.state.policy.get_row(&()).cloned().unwrap_or_default();
        let chains = self.state.list_chains().filter_map(|(id, chain, status)| {
            let is_broken = *self.basis.chains.get(&id)?;
            Some(CurrentChain { chain: Chain::clone(chain), phase: status.phase, is_broken })
        });
        let chains: Vec<CurrentChain> = chains.collect();
        let findings = match self.planners.take() {
            Some(mut planners) => {
                let proposal = self.build_proposal(&mut planners, &policy, &chains);
                Findings::Proposal(planners, proposal)
            }
            None => Findings::Survey(self.build_survey(&policy, &chains)),
        };
        PlanOutcome { term: self.term, findings }
    }

    /// The served workload while `chains` still belong to it, and otherwise the requested one.
    fn get_current_workload(&self, chains: &[CurrentChain]) -> &Arc<Workload> {
        let requested = &self.basis.workloads[0];
        let is_adopted = chains.iter().any(|current| is_chain_for(&current.chain, requested));
        self.state.workloads.get_row(&WorkloadRole::Served).filter(|_| !is_adopted).unwrap_or(requested)
    }

    fn build_proposal(&self, planners: &mut Planners, policy: &PolicyState, chains: &[CurrentChain]) -> Proposal {
        let decide = |planner: &mut Planner, workload: &Workload| {
            let pool = &self.build_pool(workload);
            let newest = chains.iter().map(|current| &current.chain).rfind(|chain| is_chain_for(chain, workload));
            let speed =
                newest.map_or(0.0, |chain| predict_tokens_per_second(workload, pool, &chain.stages, chain.slot_count));
            (planner.decide_changes(policy, self.clock_ms, Inputs { workload, pool, chains }), speed)
        };
        let mut workload = &self.basis.workloads[0];
        let (mut decision, mut tokens_per_second) = decide(&mut planners[0], workload);
        let mut problem = decision.error.as_ref().map(|error| self.describe_error(error)).unwrap_or_default();
        let shortfall_bytes = match decision.error {
            Some(PlacementError::Memory { missing_bytes, .. }) => missing_bytes,
            _ => 0,
        };
        let current_workload = self.get_current_workload(chains);
        if decision.changes.is_empty() && current_workload != workload {
            problem = format!("the change to {} waits, because {problem}", workload.profile.name);
            workload = current_workload;
            (decision, tokens_per_second) = decide(&mut planners[1], workload);
        }
        Proposal {
            basis: self.basis.clone(),
            workload: workload.clone(),
            decision,
            problem,
            shortfall_bytes,
            tokens_per_second,
        }
    }

    fn build_survey(&self, policy: &PolicyState, chains: &[CurrentChain]) -> Survey {
        let workload = self.get_current_workload(chains);
        let inputs = Inputs { workload, pool: &self.build_pool(workload), chains };
        let is_stable = chains.iter().all(|current| current.phase == ChainPhase::Active && !current.is_broken)
            && self.state.statuses.iter_rows().all(|(_, status)| !status.is_broken);
        let present_nodes = inputs.pool.nodes.iter().filter(|(_, node)| node.is_present);
        // Default budgets differ a little between starts, so only their magnitude counts.
        let declarations: Vec<_> = present_nodes
            .map(|(id, node)| {
                (
                    id,
                    node.availability,
                    [node.budget_bytes, node.disk_budget_bytes].map(u64::checked_ilog2),
                    node.speed.and(node.uplink).is_some(),
                )
            })
            .collect();
        let backup_key = ContentHash::hash_value(&(&self.basis.chains, declarations));
        let old_key = self.state.summary.get_row(&()).and_then(|summary| summary.backup_key);
        let is_outdated = old_key.is_none_or(|key| key != backup_key && !self.is_starting);
        let is_assessed = is_stable && inputs.pool.nodes.len() <= MAX_ASSESSED_NODE_COUNT;
        let stages = chains.iter().filter(|_| is_assessed).flat_map(|current| &current.chain.stages);
        let nodes: BTreeSet<NodeId> = stages.map(|stage| stage.node).collect();
        Survey {
            reasons: explain_nodes(policy, self.clock_ms, inputs),
            backups: (is_stable && is_outdated).then(|| (backup_key, assign_backups(inputs))),
            indispensable_nodes: nodes
                .into_iter()
                .filter(|node| assess_failure(inputs, *node).slot_count == 0)
                .collect(),
        }
    }

    fn build_pool(&self, workload: &Workload) -> Pool {
        let records = self.state.nodes.iter_rows().filter(|(_, record)| !record.is_removed);
        let nodes = records.map(|(id, record)| {
            let member = self.members.get(&id);
            let facts = member.map(|member| &member.facts);
            let holdings = facts.into_iter().flat_map(|facts| &facts.holdings);
            let shards = holdings.filter(|(model, _)| *model == workload.model).flat_map(|(_, shards)| shards);
            let node = PoolNode {
                name: record.name.clone(),
                is_present: self.present_nodes.contains(&id),
                availability: facts.map(|facts| facts.availability).unwrap_or_default(),
                budget_bytes: facts.map_or(record.budget_bytes, |facts| facts.budget_bytes),
                disk_budget_bytes: facts.map_or(record.budget_bytes, |facts| facts.disk_budget_bytes),
                speed: facts.and_then(|facts| facts.compute_available_speed()),
                uplink: member.and_then(|member| member.link.uplink),
                downlink: member.and_then(|member| member.link.downlink),
                shards: shards.copied().collect(),
            };
            (id, node)
        });
        let mut pool = Pool { nodes: nodes.collect(), hops: self.hops.clone() };
        pool.correct_access_links();
        pool.average_similar_speeds();
        pool
    }

    fn describe_error(&self, error: &PlacementError) -> String {
        match (error, error.get_helpful_nodes()) {
            (PlacementError::RepeatedFailures { nodes }, _) => {
                format!("{error}: {}", self.state.join_node_names(nodes))
            }
            (_, []) => error.to_string(),
            (_, nodes) => format!("{error}: switch on or resume {}", self.state.join_node_names(nodes)),
        }
    }
}

impl Survey {
    pub fn record_findings(self, state: &mut State) {
        state.update_summary(|summary| summary.indispensable_nodes = self.indispensable_nodes);
        for (node, reason) in self.reasons {
            if state.is_admitted(&node) {
                state.nodes.update_row(node, |record| record.reason = reason);
            }
        }
        let Some((key, backups)) = self.backups else { return };
        state.update_summary(|summary| summary.backup_key = Some(key));
        for (node, _) in state.backups.clone().iter_rows().filter(|(node, _)| !backups.contains_key(node)) {
            state.backups.remove_row(&node);
        }
        for (node, shards) in backups {
            state.backups.insert_row(node, shards);
        }
    }
}
