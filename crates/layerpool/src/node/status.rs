//! Builds `/cluster/status` and `/cluster/plans` from gossip and the committed state.

use super::{
    Node,
    doctor::{describe_cpu_shortages, describe_full_disks},
};
use layerpool_api as api;
use layerpool_control::{ChainView, ClusterCondition, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{compute_node_bytes, sum_model_disk_bytes};
use layerpool_transport::Incompatibility;
use layerpool_types::{Availability, Chain, ChainPhase, NodeId};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Each node's name, followed by the start of its id where several nodes have that name.
pub struct DisplayNames(BTreeMap<NodeId, String>);

impl DisplayNames {
    pub fn new(view: &ControlView, members: &MemberMap) -> Self {
        let records = view.nodes.iter().map(|(&id, record)| (id, record.name.as_str()));
        let names: BTreeMap<NodeId, &str> =
            records.chain(members.iter().map(|(&id, member)| (id, member.facts.name.as_str()))).collect();
        let mut name_counts: HashMap<&str, usize> = HashMap::new();
        names
            .iter()
            .filter(|(id, _)| !is_removed(view, id))
            .for_each(|(_, name)| *name_counts.entry(name).or_default() += 1);
        let format_name = |id: NodeId, name: &str| match name_counts.get(name) {
            Some(2..) => format!("{name}-{id:.6}"),
            _ => name.to_owned(),
        };
        Self(names.iter().map(|(&id, name)| (id, format_name(id, name))).collect())
    }

    pub fn get_name(&self, id: &NodeId) -> String {
        self.0.get(id).cloned().unwrap_or_else(|| format!("{id:.8}"))
    }
}

pub(super) fn is_removed(view: &ControlView, id: &NodeId) -> bool {
    view.nodes.get(id).is_some_and(|record| record.is_removed)
}

impl Node {
    pub(super) fn build_status(&self) -> api::ClusterStatus {
        let (view, members) = (self.get_view(), self.membership.watch_members().borrow().clone());
        let names = DisplayNames::new(&view, &members);
        self.request_progress(&view);
        let describe_chains = |is_pending| {
            let chains = view.chains.iter().filter(|chain| (chain.phase == ChainPhase::Pending) == is_pending);
            chains.map(|chain| self.describe_current_chain(chain, &members, &names)).collect()
        };
        let incompatible_peers = self.transport.list_incompatible_peers();
        let get_cluster = |(_, reason): &(_, Incompatibility)| match reason {
            Incompatibility::Cluster(id) => Some(id.to_string()),
            _ => None,
        };
        let counters = self.membership.get_counters();
        let download = self.download_shortfall.lock().clone().filter(|_| view.requested_workload.is_none());
        let model_preparation = self.find_model_preparation(&members, &names);
        let (state, explanation) = describe_state(&view, model_preparation.as_ref());
        let member_statuses = describe_members(&view, &members, &names);
        api::ClusterStatus {
            cluster_id: self.transport.get_cluster_id().to_string(),
            state,
            pooled_bytes: member_statuses.iter().map(get_pooled_bytes).sum(),
            shortfall_bytes: download.as_ref().map_or(view.shortfall_bytes, |download| download.memory_bytes),
            explanation: download.map_or(explanation, |download| download.explanation),
            epoch: view.active_epoch,
            leader: view.leader.map(|id| names.get_name(&id)),
            voters: view.voters.iter().map(|id| names.get_name(id)).collect(),
            model: view.workload.as_ref().map(|workload| api::ModelStatus {
                name: workload.profile.name.clone(),
                layer_count: workload.profile.layers.len() as u32,
                weight_bytes: sum_model_disk_bytes(&workload.profile),
                sessions: workload.session_count,
                context_tokens: workload.context_tokens,
            }),
            model_preparation,
            members: member_statuses,
            chains: describe_chains(false),
            pending_chains: describe_chains(true),
            indispensable_nodes: view.indispensable_nodes.iter().map(|id| names.get_name(id)).collect(),
            foreign_clusters: incompatible_peers
                .iter()
                .filter_map(get_cluster)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            pairing_requests: self.membership.list_pairing_requests(),
            warnings: (self.list_network_warnings(&members, &names).into_iter())
                .chain(describe_cpu_shortages(&view, &members, &names))
                .chain(describe_full_disks(&members, &names))
                .collect(),
            local: api::LocalStatus {
                name: names.get_name(&self.get_id()),
                probe_count: counters.probe_count,
                probe_bytes_sent: counters.probe_bytes_sent,
                gossip_bytes_sent: counters.gossip_bytes_sent,
                shard_bytes_received: self.store.get_received_bytes(),
                shard_bytes_sent: self.transport.get_traffic(layerpool_transport::Service::Shards).sent_bytes,
                progress: self.source_progress.lock().clone(),
                cache: self.pages.get_status(),
                pipeline: self.host.get_counters(),
            },
        }
    }

    pub(super) fn list_plans(&self) -> Vec<api::PlanRecord> {
        let (view, members) = (self.get_view(), self.membership.watch_members().borrow().clone());
        let names = DisplayNames::new(&view, &members);
        let describe_created = |chain: &Chain| match view.chains.iter().find(|current| *current.chain == *chain) {
            Some(current) => self.describe_current_chain(current, &members, &names),
            None => describe_chain(chain, api::ChainState::Retired, &names),
        };
        let plans = view.plans.iter().map(|plan| api::PlanRecord {
            epoch: plan.epoch,
            unix_seconds: plan.unix_seconds,
            reason: plan.reason.clone(),
            chains: plan.chains.iter().map(|chain| describe_created(chain)).collect(),
        });
        plans.collect()
    }

    fn describe_current_chain(&self, view: &ChainView, members: &MemberMap, names: &DisplayNames) -> api::ChainStatus {
        let state = match view.phase {
            ChainPhase::Pending => api::ChainState::Loading,
            ChainPhase::Active if view.is_broken => api::ChainState::Broken,
            ChainPhase::Active => api::ChainState::Serving,
            ChainPhase::Draining => api::ChainState::Draining,
        };
        let mut status = describe_chain(&view.chain, state, names);
        let may_be_loading = matches!(state, api::ChainState::Loading | api::ChainState::Broken);
        for (index, (stage_status, stage)) in status.stages.iter_mut().zip(&view.chain.stages).enumerate() {
            stage_status.link = view.hops.get(index).copied().flatten();
            stage_status.progress = may_be_loading.then(|| self.find_progress(stage.node, view.id)).flatten();
            stage_status.state = describe_stage_state(
                state,
                members.get(&stage.node).map(|member| (member.state, member.facts.availability)),
                stage_status.progress.is_some(),
            );
        }
        status
    }
}

/// The committed state knows nothing of a model until its source has been read.
fn describe_state(view: &ControlView, preparation: Option<&api::PreparationStatus>) -> (api::ClusterState, String) {
    let state = match view.condition {
        ClusterCondition::Waiting => api::ClusterState::Waiting,
        ClusterCondition::Loading => api::ClusterState::Loading,
        ClusterCondition::Serving => api::ClusterState::Serving,
        ClusterCondition::Repairing => api::ClusterState::Repairing,
    };
    match preparation.filter(|_| view.workload.is_none()) {
        Some(api::PreparationStatus { node, progress: Some(progress) }) => {
            (api::ClusterState::Loading, format!("{node} is getting the model ({})", progress.activity))
        }
        Some(api::PreparationStatus { node, progress: None }) => {
            (state, format!("Waiting for more machines; {node} downloads the model once the pool can hold it"))
        }
        None => (state, view.explanation.clone()),
    }
}

/// `node` is what gossip says about the stage's node. Without a leader, that is newer than `chain_state`.
fn describe_stage_state(
    chain_state: api::ChainState,
    node: Option<(MemberState, Availability)>,
    is_loading: bool,
) -> api::StageState {
    match node {
        None | Some((MemberState::Dead, _)) => api::StageState::Dead,
        Some((_, Availability::Paused)) => api::StageState::Paused,
        Some((_, Availability::MemoryPressure)) => api::StageState::MemoryPressure,
        Some((MemberState::Suspect, _)) => api::StageState::Suspect,
        _ if is_loading => api::StageState::Loading,
        _ if matches!(chain_state, api::ChainState::Serving | api::ChainState::Draining) => api::StageState::Serving,
        _ => api::StageState::Idle,
    }
}

fn get_pooled_bytes(member: &api::MemberStatus) -> u64 {
    match member.availability {
        availability if availability.has_freed_memory() || member.state == api::MemberState::Dead => 0,
        Availability::Draining => member.assigned_bytes,
        _ => member.budget_bytes,
    }
}

/// The committed reason follows gossip only after seconds, and not at all without a leader.
fn correct_reason(member: &mut api::MemberStatus, has_leader: bool) {
    let reason = match member.availability {
        _ if member.state == api::MemberState::Dead => "not used: it is absent",
        Availability::Paused => "not used: it is paused by its owner",
        Availability::MemoryPressure => "not used: it is short of memory",
        _ if !has_leader => "",
        _ => return,
    };
    member.reason = reason.to_owned();
}

fn describe_chain(chain: &Chain, state: api::ChainState, names: &DisplayNames) -> api::ChainStatus {
    let stages = chain.stages.iter().map(|stage| api::StageStatus {
        node: names.get_name(&stage.node),
        state: api::StageState::Idle,
        first_layer: stage.first_layer,
        layer_count: stage.layer_count,
        weight_bytes: stage.memory.weight_bytes,
        cache_bytes: stage.memory.cache_bytes,
        scratch_bytes: stage.memory.scratch_bytes,
        link: None,
        progress: None,
    });
    api::ChainStatus {
        epoch: chain.epoch,
        state,
        slot_count: chain.slot_count,
        context_tokens: chain.context_tokens,
        stages: stages.collect(),
    }
}

/// Nodes that the committed state knows and gossip does not are dead.
fn describe_members(view: &ControlView, members: &MemberMap, names: &DisplayNames) -> Vec<api::MemberStatus> {
    let mut chains_by_node: HashMap<NodeId, Vec<&Chain>> = HashMap::new();
    for chain in view.chains.iter().filter(|chain| chain.phase != ChainPhase::Pending) {
        let nodes: BTreeSet<NodeId> = chain.chain.stages.iter().map(|stage| stage.node).collect();
        nodes.into_iter().for_each(|node| chains_by_node.entry(node).or_default().push(&chain.chain));
    }
    let count_assigned_bytes = |id: &NodeId| {
        let chains = chains_by_node.get(id)?;
        Some(compute_node_bytes(&view.find_workload(chains.last()?.model)?.profile, chains, *id))
    };
    let describe_member = |id: &NodeId| {
        let record = view.nodes.get(id);
        let mut status = api::MemberStatus {
            id: id.to_string(),
            name: names.get_name(id),
            state: api::MemberState::Dead,
            budget_bytes: record.map_or(0, |record| record.budget_bytes),
            assigned_bytes: count_assigned_bytes(id).unwrap_or(0),
            reason: record.map(|record| record.reason.clone()).unwrap_or_default(),
            ..api::MemberStatus::default()
        };
        if let Some(member) = members.get(id) {
            status.state = match member.state {
                MemberState::Alive => api::MemberState::Alive,
                MemberState::Suspect => api::MemberState::Suspect,
                MemberState::Dead => api::MemberState::Dead,
            };
            status.budget_bytes = member.facts.budget_bytes;
            status.version = member.facts.version.clone();
            status.availability = member.facts.availability;
            status.disk_budget_bytes = member.facts.disk_budget_bytes;
            status.compute_speed = member.facts.speed;
            status.cpu_share_percent = member.facts.cpu_share_percent;
            status.downlink = member.link.downlink;
            status.link = member.link.uplink;
        }
        if status.availability.has_freed_memory() {
            status.assigned_bytes = 0;
        }
        correct_reason(&mut status, view.leader.is_some());
        status
    };
    let ids: BTreeSet<&NodeId> = view.nodes.keys().chain(members.keys()).filter(|id| !is_removed(view, id)).collect();
    let mut statuses: Vec<_> = ids.into_iter().map(describe_member).collect();
    statuses.sort_by(|a, b| a.name.cmp(&b.name));
    statuses
}
