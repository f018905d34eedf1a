//! What the rest of a node may know about the cluster's committed state.

use crate::{
    AccessView, DeploymentView, ModelState, Revision, StandbySetView,
    chain_status::ChainStatus,
    members::{Members, is_alive},
    state::State,
};
use layerpool_planner::Workload;
use layerpool_types::{
    Chain, ChainId, ChainPhase, ContentHash, DeploymentId, DrafterAssignment, LinkEstimate, ModelKey, ModelNameHash,
    NodeId, ShardSet, ShareSet,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The newest committed state that this node has seen.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ControlView {
    /// Whether this node has confirmed, since its start, that its stored state is current. Until then it must
    /// neither load nor serve a chain. It reverts to `false` when this node learns of its removal, and briefly after
    /// the machine has slept.
    pub is_confirmed: bool,
    /// A leader has confirmed it too. Other members' word suffices to serve, but not to delete what cannot be replaced.
    pub is_confirmed_by_leader: bool,
    /// A recovery or a sole voter may have started this history from an old state, so an absent member may have another.
    pub may_be_fork: bool,
    /// `None` while no leader is alive.
    pub leader: Option<NodeId>,
    /// The generation and the Raft term of the committed state, which `leader` leads.
    pub term: (u64, u64),
    pub voters: Vec<NodeId>,
    /// The voters to switch on. Empty while a leader is alive.
    pub missing_voters: Vec<NodeId>,
    /// The newest epoch that has activated; zero before the first.
    pub active_epoch: u64,
    /// The workload of the active chains, or the requested one before any chain has activated.
    pub workload: Option<Arc<Workload>>,
    /// The workload of the requested selection. It differs from `workload` during a change of model.
    pub requested_workload: Option<Arc<Workload>>,
    /// `None` until a command has selected a model.
    pub model: Option<Arc<ModelState>>,
    /// By descending priority: the default model, and then the added ones in the order of their addition. A removed one
    /// remains, without a workload.
    pub deployments: Vec<DeploymentView>,
    /// The chains in service, ordered by `ChainView::epoch`.
    pub chains: Vec<ChainView>,
    /// The standbys of those chains, and what earlier plans have listed.
    pub standby_sets: Vec<StandbySetView>,
    /// The nodes that have the draft model of `ModelState::get_current`.
    pub drafters: BTreeMap<NodeId, Arc<DrafterAssignment>>,
    pub added_models: Vec<crate::AddedModelView>,
    /// The models of a discarded history that the leader has yet to merge.
    pub unmerged_models: Vec<crate::RetainedModel>,
    /// That of the latest `model add` or `model remove` of each name, including removed ones.
    pub added_revisions: Vec<(ModelNameHash, Revision)>,
    /// Chains that have left the state, and of which no node has reported that it knows this.
    pub retired_chains: Vec<Arc<crate::ChainSummary>>,
    /// The chains in the state whose machines `layerpool recover` has declared as off.
    pub lost_chain_ids: BTreeSet<ChainId>,
    pub condition: ClusterCondition,
    /// One sentence on what the cluster is doing or waiting for.
    pub explanation: String,
    /// Why the planner cannot place `requested_workload`, or some of its slots. A new request clears it.
    pub placement_problem: Option<String>,
    /// Memory that the pool lacks for `requested_workload`; zero when it fits.
    pub shortfall_bytes: u64,
    /// The leader delays a repair, for a limited time, because a stage may return.
    pub is_awaiting_stage: bool,
    /// Chains may have been added for queued requests, so that more slots serve than `workload` has sessions.
    pub allows_extra_slots: bool,
    /// Chain members without which the remaining nodes could not hold the model.
    pub indispensable_nodes: Vec<NodeId>,
    /// The nodes that compute, or recently computed, far below their planned speed.
    pub slowdowns: BTreeMap<NodeId, Slowdown>,
    /// Every node that was ever admitted, including absent and removed ones.
    pub nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    /// Shards of `workload` that this node should copy to its disk in the background.
    pub backup_shards: ShardSet,
    /// The same for every node.
    pub backups: BTreeMap<NodeId, Arc<ShardSet>>,
    /// The slices that each node should copy for its standbys.
    pub backup_slices: BTreeMap<NodeId, Arc<ShareSet>>,
    /// Pairs of live nodes that cannot exchange the model's traffic.
    pub failed_paths: Vec<(NodeId, NodeId)>,
    /// The most recent plans, oldest first.
    pub plans: Vec<Arc<PlanRecord>>,
    pub access: AccessView,
    /// What merges of forked histories have discarded.
    pub discarded_histories: Vec<Arc<DiscardedHistory>>,
    /// The workloads of the commands that merges have replaced by a later command of the other history.
    pub discarded_selections: Vec<Arc<DiscardedHistory>>,
    /// The same for `model add` and `model remove`. Each description names its command.
    pub discarded_additions: Vec<Arc<DiscardedHistory>>,
    /// Changes with each removal and each command about a model.
    pub removal_key: u64,
    /// This node has left the cluster or was removed from it. It has no `chains` then.
    pub is_removed: bool,
}

impl ControlView {
    pub fn find_deployment(&self, id: DeploymentId) -> Option<&DeploymentView> {
        self.deployments.iter().find(|deployment| deployment.id == id)
    }

    /// The chains of all deployments, by descending priority.
    pub fn iter_chains(&self) -> impl Iterator<Item = (&DeploymentView, &ChainView)> {
        self.deployments.iter().flat_map(|deployment| deployment.chains.iter().map(move |chain| (deployment, chain)))
    }

    /// The workload, served or requested, whose manifest hash is `model`.
    pub fn find_workload(&self, model: ContentHash) -> Option<&Arc<Workload>> {
        self.workload.iter().chain(&self.requested_workload).find(|workload| workload.model == model)
    }

    /// `DeploymentView::limit_context` for the default model.
    pub fn limit_context(&self, key: ModelKey) -> ModelKey {
        self.find_deployment(DeploymentId::Default).map_or(key, |deployment| deployment.limit_context(key))
    }

    /// `None` once the plan has left the history.
    pub fn find_plan_hash(&self, epoch: u64) -> Option<String> {
        let mut plans = self.deployments.iter().flat_map(|deployment| &deployment.plans);
        plans.find(|plan| plan.epoch == epoch).map(|plan| plan.compute_hash())
    }

    /// The standbys that are meant for the chain `id`.
    pub fn list_standbys(&self, id: ChainId) -> impl Iterator<Item = Chain> {
        self.deployments.iter().flat_map(move |deployment| deployment.list_standbys(id))
    }

    /// The node that drafts for the chain `id`, and its model.
    pub fn find_drafter(&self, id: ChainId) -> Option<(NodeId, ContentHash)> {
        self.drafters
            .iter()
            .find(|(_, drafter)| drafter.chains.contains(&id))
            .map(|(&node, drafter)| (node, drafter.model))
    }

    pub fn find_added_model(&self, name: &str) -> Option<&crate::AddedModelView> {
        self.added_models.iter().find(|model| model.name.eq_ignore_ascii_case(name.trim()))
    }

    /// That of the latest `model add` or `model remove`.
    pub fn get_added_revision(&self) -> Revision {
        self.added_revisions.iter().map(|(_, revision)| *revision).max().unwrap_or_default()
    }

    pub fn count_serving_slots(&self) -> u32 {
        let chains = self.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
        chains.map(|chain| chain.chain.slot_count).sum()
    }

    /// The revision that the next selection replaces.
    pub fn get_latest_revision(&self) -> Revision {
        self.model.as_ref().map(|model| model.latest_revision).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ChainView {
    pub id: ChainId,
    pub chain: Arc<Chain>,
    /// The plan that put the chain into service. `id` has the first one that listed it.
    pub epoch: u64,
    /// The plan of a request that starts on this chain now.
    pub request_epoch: u64,
    /// The chain whose place this one took, and whose pages it has.
    pub predecessor: Option<ChainId>,
    /// The committed phase, except that a draining or pending chain is active while there is no leader and no other can serve.
    pub phase: ChainPhase,
    /// The leader has seen a stage or a hop fail. The stages keep running, since the chain may relink.
    /// A pending chain is broken while it cannot load, such as when a shard has no source.
    pub is_broken: bool,
    /// The chain is broken and its repair is committed, so its streams must stop waiting.
    pub is_replaced: bool,
    /// The hop after each stage, where it was measured. The last one returns to the first stage.
    pub hops: Vec<Option<LinkEstimate>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClusterCondition {
    /// There is no model, too little memory or no quorum, or an absent node may still return.
    #[default]
    Waiting,
    /// The first plan, or a requested change.
    Loading,
    /// At least one active chain is intact.
    Serving,
    /// No chain is intact, and a broken one is being replaced.
    Repairing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    /// Of the node's measured speed.
    pub speed_percent: u8,
    pub state: SlowdownState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlowdownState {
    /// It may be a short burst, so plans ignore it.
    Observed,
    /// The node's chain is replaced as soon as another would be faster.
    Confirmed,
    /// The node is fast again or has no layers. Plans keep its lower speed until this time on the cluster clock.
    Ended { expiry_ms: u64 },
}

/// The durable record of an admitted node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: String,
    /// The declared budget that the latest plan naming this node was checked against, or the one at admission.
    pub budget_bytes: u64,
    /// Why the node is or is not used.
    pub reason: String,
    pub is_removed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanRecord {
    pub epoch: u64,
    pub unix_seconds: u64,
    /// Why the plan was made.
    pub reason: String,
    /// The chains that the plan put into service, at most eight, or else one that it kept.
    pub chains: Vec<Arc<Chain>>,
}

impl PlanRecord {
    /// Distinguishes two plans of one epoch, which a clock that was set back together with a disk can produce.
    pub fn compute_hash(&self) -> String {
        let chains = Vec::from_iter(self.chains.iter().map(|chain| chain.build_hash_input()));
        format!("{:.16}", ContentHash::hash_value(&(self.epoch, self.unix_seconds, &self.reason, chains)))
    }

    pub(crate) fn select_chains(&self, standby_sets: &[StandbySetView]) -> BTreeMap<ChainId, Chain> {
        let own = standby_sets.iter().filter(|set| set.is_in_plan(self.epoch) && self.has_same_model(&set.chain));
        own.flat_map(StandbySetView::list_chains).map(|chain| (chain.compute_id(), chain)).collect()
    }

    pub(crate) fn has_same_model(&self, chain: &Chain) -> bool {
        self.chains.first().is_some_and(|own| own.model == chain.model)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedHistory {
    /// The time of the merge.
    pub unix_seconds: u64,
    /// Names the plans or the workload.
    pub description: String,
}

/// What a view depends on besides the committed state and gossip.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct LocalStatus {
    /// The leader that currently answers this node.
    pub leader: Option<NodeId>,
    pub is_confirmed: bool,
    pub is_confirmed_by_leader: bool,
    /// The process is too new to know which members are absent.
    pub is_starting: bool,
    /// The only voter, if it cannot write.
    pub blocked_voter: Option<NodeId>,
    pub exclusion: Option<Exclusion>,
}

/// Why this node may hear no leader although the voters have a quorum. A recovery would then split the cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Exclusion {
    OtherRelease,
    Removed,
}

pub(crate) fn is_chain_for(chain: &Chain, workload: &Workload) -> bool {
    chain.model == workload.model && chain.context_tokens == workload.context_tokens
}

pub(crate) fn build_view(
    id: NodeId,
    state: &State,
    members: &Members,
    LocalStatus { leader, is_confirmed, is_confirmed_by_leader, is_starting, blocked_voter, exclusion }: LocalStatus,
) -> ControlView {
    let list_absent = |nodes: &mut dyn Iterator<Item = NodeId>| -> Vec<NodeId> {
        nodes.filter(|node| leader.is_none() && !is_alive(members, node)).collect()
    };
    let is_removed = exclusion == Some(Exclusion::Removed);
    let deployments = state.list_deployments().into_iter().filter(|each| each.is_default() || !is_removed);
    let gossip = leader.is_none().then_some(members);
    let mut deployments = Vec::from_iter(deployments.map(|each| DeploymentView::new(&each, gossip, is_confirmed)));
    deployments[0].chains.retain(|_| !is_removed);
    let DeploymentView { workload, active_epoch, chains, standby_sets, plans, .. } = deployments[0].clone();
    let pool_summary = state.summary.get_row(&()).cloned().unwrap_or_default();
    let summary = state.get_default_placement().get_summary();
    let mut view = ControlView {
        is_confirmed,
        is_confirmed_by_leader,
        may_be_fork: state.version.generation > 0 || state.header.voters.iter_nodes().count() == 1,
        leader,
        term: (state.version.generation, state.version.term),
        voters: state.header.voters.iter_nodes().collect(),
        missing_voters: list_absent(&mut state.header.voters.iter_nodes()),
        active_epoch,
        workload,
        requested_workload: state.get_requested_workload().cloned(),
        model: state.get_model().cloned(),
        chains,
        standby_sets,
        added_revisions: (state.added_models.iter_rows())
            .map(|(_, model)| (ModelNameHash::new(&model.name), model.revision))
            .collect(),
        retired_chains: state.retired_chains.iter_rows().map(|(_, chain)| chain.clone()).collect(),
        added_models: deployments
            .iter()
            .filter_map(|each| crate::AddedModelView::from_deployment(state, each))
            .collect(),
        drafters: state.drafters.iter_rows().filter(|_| !is_removed).map(|(id, row)| (id, row.clone())).collect(),
        lost_chain_ids: pool_summary.lost_chain_ids.clone(),
        placement_problem: Some(summary.problem.clone()).filter(|problem| !problem.is_empty()),
        shortfall_bytes: summary.shortfall_bytes,
        is_awaiting_stage: leader.is_some() && !summary.awaited_nodes.is_empty(),
        allows_extra_slots: state.policy.get_row(&()).is_some_and(|policy| policy.demand.is_some()),
        indispensable_nodes: pool_summary.indispensable_nodes.clone(),
        slowdowns: pool_summary.slowdowns.clone(),
        nodes: state.nodes.iter_rows().map(|(id, record)| (id, record.clone())).collect(),
        backup_shards: state.backups.get_row(&id).map(|shards| ShardSet::clone(shards)).unwrap_or_default(),
        backup_slices: state.backup_slices.iter_rows().map(|(node, slices)| (node, slices.clone())).collect(),
        backups: state.backups.iter_rows().map(|(node, shards)| (node, shards.clone())).collect(),
        failed_paths: state.list_failed_paths().collect(),
        plans,
        access: state.into(),
        discarded_histories: state.discarded_histories.iter_rows().map(|(_, history)| history.clone()).collect(),
        discarded_selections: state.discarded_selections.iter_rows().map(|(_, record)| record.clone()).collect(),
        discarded_additions: state.discarded_additions.iter_rows().map(|(_, record)| record.clone()).collect(),
        removal_key: crate::commands::compute_removal_key(state),
        is_removed,
        ..ControlView::default()
    };
    view.deployments = deployments;
    let (condition, activity) = describe_activity(&view, state, members);
    let lacks_slots = condition == ClusterCondition::Serving
        && view.workload.as_ref().is_some_and(|workload| view.count_serving_slots() < workload.session_count)
        && view.chains.iter().all(|chain| chain.phase != ChainPhase::Pending);
    let problem = match leader {
        _ if blocked_voter.is_some() && view.missing_voters.is_empty() => format!(
            "{} is the only voter and cannot write `control.redb`, so the plan cannot change: free space on its disk, \
             or run `layerpool recover` on another machine",
            state.join_node_names(&blocked_voter)
        ),
        Some(_) if summary.awaited_nodes.is_empty() && summary.problem.is_empty() && lacks_slots => {
            "the leader is preparing a plan for the others".into()
        }
        Some(_) if summary.awaited_nodes.is_empty() => summary.problem.clone(),
        Some(_) => format!("waiting for {} to return", state.join_node_names(&summary.awaited_nodes)),
        None if is_removed => {
            "this machine was removed from the cluster: to return, delete its data directory and join again".into()
        }
        None if exclusion == Some(Exclusion::OtherRelease) => {
            "some machines run another release, and the voters may be among them: install the same one on all".into()
        }
        None if view.missing_voters.is_empty() || is_starting => {
            if lacks_slots {
                "the others need a new plan, which needs a leader".into()
            } else {
                String::new()
            }
        }
        None => format!(
            "the voters have no quorum, so the plan cannot change: switch on {}, or run `layerpool recover` if they \
             are gone for good",
            state.join_node_names(&view.missing_voters)
        ),
    };
    view.condition = condition;
    view.explanation = if problem.is_empty() { activity } else { format!("{activity}; {problem}") };
    view
}

fn describe_activity(view: &ControlView, state: &State, members: &Members) -> (ClusterCondition, String) {
    let slot_count = view.count_serving_slots();
    let pending_chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Pending);
    let pending_epoch = pending_chains.map(|chain| chain.epoch).max();
    let has_served = view.active_epoch > 0;
    let placement = state.get_default_placement();
    let is_repair = placement.has_any_status(ChainStatus::is_pending_repair);
    let is_blocked = view.placement_problem.is_some() || !placement.get_summary().awaited_nodes.is_empty();
    let can_load = |node: &NodeId| is_alive(members, node) && !members[node].facts.availability.has_freed_memory();
    let can_reconnect = view.chains.iter().any(|chain| chain.chain.stages.iter().all(|stage| can_load(&stage.node)));
    match (&view.workload, pending_epoch) {
        _ if state.version.index == 0 => (ClusterCondition::Waiting, "Looking for the cluster's other machines".into()),
        (Some(workload), _) if slot_count > 0 && view.is_confirmed => {
            let loading = pending_epoch.map(|epoch| format!(", and loading plan {epoch}")).unwrap_or_default();
            let (name, session_count) = (&workload.profile.name, workload.session_count);
            let slots = match slot_count.saturating_sub(session_count) {
                count @ 1.. if view.allows_extra_slots => {
                    format!("{session_count} of {session_count} slots, and {count} more for the demand")
                }
                _ => format!("{slot_count} of {session_count} slots"),
            };
            (ClusterCondition::Serving, format!("Serving {name} with {slots}{loading}"))
        }
        _ if view.leader.is_none() => (ClusterCondition::Waiting, "Waiting for a leader".into()),
        (None, _) => (ClusterCondition::Waiting, "Waiting for a model".into()),
        (_, Some(epoch)) if is_repair => (ClusterCondition::Repairing, format!("Loading plan {epoch}")),
        (_, Some(epoch)) => (ClusterCondition::Loading, format!("Loading plan {epoch}")),
        _ if can_reconnect && !is_blocked => {
            (ClusterCondition::Waiting, format!("Waiting for the machines of plan {} to reconnect", view.active_epoch))
        }
        _ if has_served && !is_blocked => (ClusterCondition::Repairing, "No chain is complete".into()),
        _ if has_served => (ClusterCondition::Waiting, "No chain is complete".into()),
        _ if view.placement_problem.is_some() => (ClusterCondition::Waiting, "Waiting for more machines".into()),
        _ => (ClusterCondition::Waiting, "Measuring the machines for a plan".into()),
    }
}
