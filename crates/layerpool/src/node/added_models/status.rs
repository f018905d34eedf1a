//! What status and the commands say about the added models.

use crate::node::{context::NodeContext, names::DisplayNames};
use layerpool_api::{AddedModelStatus, ClusterState};
use layerpool_control::{AddedModelView, ControlView};
use layerpool_membership::MemberState;
use layerpool_planner::{compute_stage_memory, get_required_budget_bytes, list_weight_shards, sum_model_disk_bytes};
use layerpool_types::{ChainPhase, format_size};

pub fn describe_added_models(context: &NodeContext, view: &ControlView, names: &DisplayNames) -> Vec<AddedModelStatus> {
    view.added_models.iter().map(|model| describe_model(context, model, names)).collect()
}

pub(super) fn describe_model(context: &NodeContext, model: &AddedModelView, names: &DisplayNames) -> AddedModelStatus {
    let chain = model.chains.iter().find(|chain| chain.phase != ChainPhase::Draining);
    let stages = chain.iter().flat_map(|chain| &chain.chain.stages);
    AddedModelStatus {
        name: model.name.clone(),
        is_embedding_model: model.workload.profile.layers.is_empty(),
        state: match chain.map(|chain| chain.phase) {
            Some(ChainPhase::Active) => ClusterState::Serving,
            Some(_) => ClusterState::Loading,
            None => ClusterState::Waiting,
        },
        weight_bytes: sum_model_disk_bytes(&model.workload.profile),
        context_tokens: model.workload.context_tokens,
        chain: chain.map(|chain| chain.id.to_string()),
        nodes: stages.map(|stage| names.get_name(&stage.node)).collect(),
        problem: describe_problem(context, model),
    }
}

/// `None` if `model` serves or is loading.
pub(super) fn describe_problem(context: &NodeContext, model: &AddedModelView) -> Option<String> {
    if model.chains.iter().any(|chain| chain.phase != ChainPhase::Draining) {
        return None;
    }
    let (members, workload, profile) = (context.get_members(), &model.workload, &model.workload.profile);
    if let Some((node, reason)) = &model.failure {
        return Some(format!(
            "{} cannot run it: {reason}",
            DisplayNames::new(&context.get_view(), &members).get_name(node)
        ));
    }
    let live_members = members.values().filter(|member| member.state != MemberState::Dead);
    let has_source = |key| live_members.clone().any(|member| member.facts.can_send_shard(workload.model, key));
    if !list_weight_shards(profile).all(has_source) {
        return Some("no running machine has its weights: run `layerpool model add` again".into());
    }
    let memory =
        compute_stage_memory(profile, 0..profile.layers.len() as u32, workload.session_count, workload.context_tokens);
    let [memory, disk] =
        [get_required_budget_bytes(memory.get_total_bytes()), sum_model_disk_bytes(profile)].map(format_size);
    Some(format!(
        "the other models do not leave {memory} of memory and {disk} of disk for it: add a machine, or lower --context"
    ))
}
