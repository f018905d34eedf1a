//! Builds `/cluster/status` and `/cluster/plans` from gossip and the committed state.

mod coverage;
mod paging;
mod plans;

pub use coverage::describe_coverage;
pub use paging::build_pool_node;

use super::{
    context::NodeContext,
    doctor::{describe_full_disks, describe_lost_sources, describe_slow_stages, list_network_warnings},
    models::ShardSupply,
    names::{DisplayNames, is_removed},
    owner::OwnerControls,
    page_cache::PageCache,
    progress::LoadProgress,
};
use layerpool_api as api;
use layerpool_control::{ChainView, ClusterCondition, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_pipeline::StageHost;
use layerpool_planner::{compute_node_bytes, sum_model_disk_bytes};
use layerpool_transport::Incompatibility;
use layerpool_types::{Availability, Chain, ChainPhase, DeploymentId, NodeId, Stage};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

pub struct StatusBuilder {
    pub context: NodeContext,
    pub shards: Arc<ShardSupply>,
    pub page_cache: Arc<PageCache>,
    pub progress: Arc<LoadProgress>,
    pub host: Arc<StageHost>,
    pub ledger: Arc<super::ledger::MemoryLedger>,
}

impl StatusBuilder {
    pub fn build_status(&self, owner: &OwnerControls) -> api::ClusterStatus {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let names = DisplayNames::new(&view, &members);
        self.progress.request_progress(&view, &members);
        let describe_chains = |is_pending| {
            let chains = view.chains.iter().filter(|chain| (chain.phase == ChainPhase::Pending) == is_pending);
            chains.map(|chain| self.describe_current_chain(chain, &members, &names)).collect()
        };
        let incompatible_peers = self.context.transport.list_incompatible_peers();
        let get_cluster = |(_, reason): &(_, Incompatibility)| match reason {
            Incompatibility::Cluster(id) => Some(id.to_string()),
            _ => None,
        };
        let counters = self.context.membership.get_counters();
        let download = self.shards.get_download_shortfall().filter(|_| view.requested_workload.is_none());
        let model_preparation = self.shards.find_model_preparation(&members, &names);
        let chains: Vec<_> = describe_chains(false);
        let (state, explanation) = describe_state(&view, &chains, model_preparation.as_ref());
        let (state, explanation) =
            describe_exit(&view, &members).map_or((state, explanation), |text| (api::ClusterState::Waiting, text));
        let explanation = explanation + &describe_memory_wait(&view, &members, &names).unwrap_or_default();
        let mut member_statuses = describe_members(&view, &members, &names);
        for (node, version) in self.context.transport.list_other_versions() {
            let id = node.to_string();
            if let Some(member) = member_statuses.iter_mut().find(|member| member.id == id) {
                member.reason = format!("not used: it runs {}", super::doctor::describe_release(version));
            }
        }
        let (coverage, wireless_coverage) = describe_coverage(&view, DeploymentId::Default, &members, &names);
        // The leader assesses these only once a minute. Gossip shows a last copy sooner, and a ready standby disproves both.
        let mut indispensable_ids = super::admin::list_sole_holders(&view, &members);
        indispensable_ids.extend(&view.indispensable_nodes);
        let mut indispensable_nodes = Vec::from_iter(indispensable_ids.iter().map(|id| names.get_name(id)));
        indispensable_nodes.retain(|name| !coverage.iter().any(|loss| loss.node == *name && loss.is_ready()));
        let expert_paging = paging::assess_active_chains(&view, &members);
        api::ClusterStatus {
            expert_paging,
            cluster_id: self.context.transport.get_cluster_id().to_string(),
            state,
            pooled_bytes: member_statuses.iter().map(get_pooled_bytes).sum(),
            shortfall_bytes: download.as_ref().map_or(view.shortfall_bytes, |download| download.memory_bytes),
            explanation: download.map_or(explanation, |download| download.explanation),
            epoch: view.active_epoch,
            plan_hash: view.find_plan_hash(view.active_epoch),
            leader: view.leader.map(|id| names.get_name(&id)),
            voters: view.voters.iter().map(|id| names.get_name(id)).collect(),
            model: view.workload.as_ref().map(|workload| api::ModelStatus {
                name: workload.profile.name.clone(),
                layer_count: workload.profile.layers.len() as u32,
                weight_bytes: sum_model_disk_bytes(&workload.profile),
                sessions: workload.session_count,
                context_tokens: workload.context_tokens,
            }),
            added_models: super::added_models::describe_added_models(&self.context, &view, &names),
            draft: super::draft_status::build_draft_status(&view, &members, &names),
            draft_acceptance: super::draft_status::compute_draft_acceptance(&members),
            model_preparation,
            members: member_statuses,
            chains,
            pending_chains: describe_chains(true),
            indispensable_nodes,
            coverage,
            wireless_coverage,
            foreign_clusters: incompatible_peers
                .iter()
                .filter_map(get_cluster)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            pairing_requests: self.context.membership.list_pairing_requests(),
            warnings: (list_network_warnings(&self.context, &members, &names).into_iter())
                .chain(super::doctor::describe_discarded_histories(&view))
                .chain(super::name_confirmation::describe_retired_chains(&self.context, &view))
                .chain(self.context.wait_notices.list_notices())
                .chain(expert_paging.map(|cost| cost.to_string()))
                .chain(describe_slow_stages(&view, &members, &names))
                .chain(super::upgrade::describe_upgrade(&self.context, &members))
                .chain(super::upgrade::describe_restart_problems(&members, &names))
                .chain(describe_full_disks(&members, &names))
                .chain(describe_lost_sources(&members, &names))
                .chain(self.shards.list_model_warnings(&view, &members))
                .collect(),
            local: api::LocalStatus {
                name: names.get_name(&self.context.get_id()),
                probe_count: counters.probe_count,
                probe_bytes_sent: counters.probe_bytes_sent,
                gossip_bytes_sent: counters.gossip_bytes_sent,
                shard_bytes_received: self.shards.store.get_received_bytes(),
                shard_bytes_sent: self.context.transport.get_traffic(layerpool_transport::Service::Shards).sent_bytes,
                control_bytes_received: self
                    .context
                    .transport
                    .get_traffic(layerpool_transport::Service::Control)
                    .received_bytes,
                progress: self.shards.get_source_progress(),
                cache: self.page_cache.pages.get_status(),
                pipeline: self.host.get_counters(),
                experts: self.ledger.get_expert_cache_status(),
                pause_end_unix_seconds: owner.get_pause_end(),
                handover_error: owner.get_handover_error(),
            },
        }
    }

    fn describe_current_chain(&self, view: &ChainView, members: &MemberMap, names: &DisplayNames) -> api::ChainStatus {
        let state = match view.phase {
            ChainPhase::Pending => api::ChainState::Loading,
            ChainPhase::Active if !is_chain_intact(view, members) => api::ChainState::Broken,
            ChainPhase::Active if find_exiting_node(view, members).is_some() => api::ChainState::Draining,
            ChainPhase::Active => api::ChainState::Serving,
            ChainPhase::Draining => api::ChainState::Draining,
        };
        let mut status = api::ChainStatus { epoch: view.epoch, ..describe_chain(&view.chain, state, names) };
        let may_be_loading = matches!(state, api::ChainState::Loading | api::ChainState::Broken);
        for (index, (stage_status, stage)) in status.stages.iter_mut().zip(&view.chain.stages).enumerate() {
            stage_status.link = view.hops.get(index).copied().flatten();
            stage_status.progress = may_be_loading.then(|| self.progress.find_progress(stage.node, view.id)).flatten();
            stage_status.state = describe_stage_state(
                state,
                members.get(&stage.node).map(|member| (member.state, member.facts.availability)),
                stage_status.progress.is_some(),
            );
        }
        status
    }
}

/// Whether the committed state and the facts of each stage's node agree that `chain` has all its layers.
pub fn is_chain_intact(chain: &ChainView, members: &MemberMap) -> bool {
    let is_loaded = |stage: &Stage| members.get(&stage.node).is_some_and(|member| !member.facts.has_unloaded_stage);
    !chain.is_broken && chain.chain.stages.iter().all(is_loaded)
}

/// The node that keeps the unbroken `chain` from admitting requests until it has exited.
pub fn find_exiting_node(chain: &ChainView, members: &MemberMap) -> Option<NodeId> {
    let is_exiting = |node: &NodeId| {
        members.get(node).is_some_and(|member| member.facts.is_exiting && member.state != MemberState::Dead)
    };
    chain.chain.stages.iter().map(|stage| stage.node).find(is_exiting).filter(|_| !chain.is_broken)
}

/// Returns the explanation if every active, unbroken chain has an exiting node.
pub fn describe_exit(view: &ControlView, members: &MemberMap) -> Option<String> {
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    let nodes: Vec<NodeId> = chains.map(|chain| find_exiting_node(chain, members)).collect::<Option<_>>()?;
    let node = nodes.first()?;
    let name = DisplayNames::new(view, members).get_name(node);
    Some(format!(
        "No chain takes new requests, because {name} exits once the running ones have ended: run `layerpool resume` on it, \
         or add a machine"
    ))
}

/// A further sentence of the explanation.
fn describe_memory_wait(view: &ControlView, members: &MemberMap, names: &DisplayNames) -> Option<String> {
    let chain = view.chains.iter().find(|chain| chain.phase == ChainPhase::Pending)?;
    let is_waiting = |node: &NodeId| members.get(node).is_some_and(|member| member.facts.is_waiting_for_memory);
    let nodes = BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node).filter(is_waiting));
    let list = super::doctor::format_names(&Vec::from_iter(nodes.iter().map(|node| names.get_name(node))));
    (!nodes.is_empty()).then(|| {
        format!(". Plan {} waits for running answers, which hold the memory that it needs on {list}", chain.epoch)
    })
}

/// The committed state knows nothing of a model until its source has been read, nor of a restarted node's reload.
fn describe_state(
    view: &ControlView,
    chains: &[api::ChainStatus],
    preparation: Option<&api::PreparationStatus>,
) -> (api::ClusterState, String) {
    let mut explanation = view.explanation.clone();
    let state = match view.condition {
        ClusterCondition::Serving if chains.iter().all(|chain| chain.state != api::ChainState::Serving) => {
            explanation = describe_unloaded_chains(view, chains);
            api::ClusterState::Waiting
        }
        ClusterCondition::Waiting => api::ClusterState::Waiting,
        ClusterCondition::Loading => api::ClusterState::Loading,
        ClusterCondition::Serving => api::ClusterState::Serving,
        ClusterCondition::Repairing => api::ClusterState::Repairing,
    };
    let is_reloading = |chain: &&api::ChainStatus| {
        let mut stages = chain.stages.iter().filter(|stage| stage.state != api::StageState::Idle).peekable();
        stages.peek().is_some() && stages.all(|stage| stage.state == api::StageState::Loading)
    };
    if let (api::ClusterState::Waiting, None, Some(chain)) =
        (state, &view.placement_problem, chains.iter().find(is_reloading))
    {
        return (api::ClusterState::Loading, format!("Reloading plan {}", chain.epoch));
    }
    match preparation.filter(|_| view.workload.is_none()) {
        Some(api::PreparationStatus { node, progress: Some(progress) }) => {
            (api::ClusterState::Loading, format!("{node} is getting the model ({})", progress.activity))
        }
        Some(api::PreparationStatus { node, progress: None }) => {
            (state, format!("Waiting for more machines; {node} downloads the model once the pool can hold it"))
        }
        None => (state, explanation),
    }
}

/// `node` is what gossip says about the stage's node. Without a leader, that is newer than `chain_state`.
/// The committed state has not yet recorded that none of `chains` serves, which takes a leader.
fn describe_unloaded_chains(view: &ControlView, chains: &[api::ChainStatus]) -> String {
    let describe_stage = |stage: &api::StageStatus| match stage.state {
        api::StageState::Paused => Some(format!("{} is paused: run `layerpool resume` on it", stage.node)),
        api::StageState::MemoryPressure => Some(format!("{} is short of memory", stage.node)),
        _ => None,
    };
    let causes: Option<Vec<_>> = chains.iter().map(|chain| chain.stages.iter().find_map(describe_stage)).collect();
    match causes.as_deref() {
        Some([cause, ..]) if view.leader.is_none() => format!("Waiting for a leader to make a new plan, since {cause}"),
        Some([cause, ..]) => format!("No chain is complete, since {cause}"),
        _ => format!("Waiting for the machines of plan {} to load their layers", view.active_epoch),
    }
}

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
        has_prediction_layer: stage.has_prediction_layer,
        layer_count: stage.layer_count,
        share: stage.share,
        weight_bytes: stage.memory.weight_bytes,
        on_disk_bytes: stage.get_on_disk_bytes(),
        cache_bytes: stage.memory.cache_bytes,
        scratch_bytes: stage.memory.scratch_bytes,
        link: None,
        progress: None,
    });
    api::ChainStatus {
        id: chain.compute_id().to_string(),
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
            observed_speed_percent: view.slowdowns.get(id).map(|slowdown| slowdown.speed_percent),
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
            status.disk_read_bytes_per_second = member.facts.disk_read_bytes_per_second;
            status.compute_speed = member.facts.speed;
            status.cpu_share_percent = member.facts.cpu_share_percent;
            status.exchange_microseconds = member.facts.exchange_microseconds;
            status.traffic = Some(member.facts.traffic).filter(|traffic| traffic.request_count > 0);
            status.downlink = member.link.downlink;
            status.link = member.link.uplink;
        }
        let drafter = view.drafters.get(id).filter(|drafter| drafter.page_count > 0);
        let added_stages = view.added_models.iter().flat_map(|model| {
            let stages = model.chains.iter().flat_map(|chain| &chain.chain.stages).filter(|stage| stage.node == *id);
            stages.map(|stage| (model.name.as_str(), stage.memory))
        });
        status.added_model_bytes = added_stages.clone().map(|(_, memory)| memory.get_total_bytes()).sum();
        for (index, (name, memory)) in
            drafter.map(|drafter| ("the draft model", drafter.memory)).into_iter().chain(added_stages).enumerate()
        {
            status.reason = match index > 0 || chains_by_node.contains_key(id) {
                true => format!("{}; runs {name}", status.reason),
                false => format!("runs {name}"),
            };
            status.assigned_bytes += memory.get_total_bytes();
        }
        if status.availability.has_freed_memory() {
            (status.assigned_bytes, status.added_model_bytes) = (0, 0);
        }
        correct_reason(&mut status, view.leader.is_some());
        status
    };
    let ids: BTreeSet<&NodeId> = view.nodes.keys().chain(members.keys()).filter(|id| !is_removed(view, id)).collect();
    let mut statuses: Vec<_> = ids.into_iter().map(describe_member).collect();
    statuses.sort_by(|a, b| a.name.cmp(&b.name));
    statuses
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paused_stage_is_named_while_no_leader_records_it() {
        let view = ControlView { condition: ClusterCondition::Serving, ..ControlView::default() };
        for (state, expected) in [(api::StageState::Paused, "laptop is paused"), (api::StageState::Idle, "to load")] {
            let stages = vec![api::StageStatus { node: "laptop".into(), state, ..Default::default() }];
            let chain = api::ChainStatus { state: api::ChainState::Broken, stages, ..Default::default() };
            let (_, explanation) = describe_state(&view, &[chain], None);
            assert!(explanation.contains(expected), "{explanation}");
        }
    }
}
