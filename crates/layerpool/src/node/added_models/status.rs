//! What status and the commands say about the added models.

use crate::node::{context::NodeContext, names::DisplayNames, routes::has_absent_stage, status::describe_coverage};
use layerpool_api::{AddedModelStatus, ClusterState};
use layerpool_control::{AddedModelView, ControlView, Workload};
use layerpool_membership::MemberState;
use layerpool_planner::{compute_stage_memory, get_required_budget_bytes, list_weight_shards, sum_model_disk_bytes};
use layerpool_types::{ChainPhase, DeploymentId, ModelNameHash, NodeId, ShardKey, format_size};

const MISSING_WEIGHTS_PROBLEM: &str = "no running machine has its weights: run `layerpool model add` again";

pub fn describe_added_models(context: &NodeContext, view: &ControlView, names: &DisplayNames) -> Vec<AddedModelStatus> {
    view.added_models.iter().map(|model| describe_model(context, model, names)).collect()
}

pub(super) fn describe_model(context: &NodeContext, model: &AddedModelView, names: &DisplayNames) -> AddedModelStatus {
    let chains = model.chains.iter().filter(|chain| chain.phase != ChainPhase::Draining);
    // A replaced chain remains until its streams have moved to its successor.
    let (chain, view) = (chains.min_by_key(|chain| chain.is_replaced), context.get_view());
    // A chain stays committed while a restarted stage looks for its shards.
    let lacks_weights = chain.is_some_and(|chain| chain.is_broken) && !has_weights(context, &model.workload);
    let is_serving = chain.is_some_and(|chain| {
        chain.phase == ChainPhase::Active && !chain.is_broken && !has_absent_stage(&chain.chain, &context.get_members())
    });
    // Without a leader, no chain activates or is replaced.
    let quorum_problem = describe_missing_quorum(context, names).filter(|_| !is_serving);
    let chain = chain.filter(|_| !lacks_weights && quorum_problem.is_none());
    let stages = chain.iter().flat_map(|chain| &chain.chain.stages);
    let deployment_id = DeploymentId::Added(ModelNameHash::new(&model.name));
    AddedModelStatus {
        name: model.name.clone(),
        is_reranker: model.workload.profile.is_reranker,
        is_embedding_model: model.workload.profile.layers.is_empty(),
        state: match chain {
            Some(_) if is_serving => ClusterState::Serving,
            Some(_) => ClusterState::Loading,
            None => ClusterState::Waiting,
        },
        weight_bytes: sum_model_disk_bytes(&model.workload.profile),
        memory_bytes: (model.chains.iter().flat_map(|chain| &chain.chain.stages))
            .map(|stage| stage.memory.get_total_bytes())
            .sum(),
        needs_local_node: stages.clone().any(|stage| stage.node == context.get_id())
            && !super::capacity::has_room(context, &view, model, &model.workload, Some(context.get_id())),
        coverage: describe_coverage(&view, deployment_id, &context.get_members(), names).0,
        context_tokens: model.workload.context_tokens,
        chain: chain.map(|chain| chain.id.to_string()),
        nodes: stages.map(|stage| names.get_name(&stage.node)).collect(),
        problem: if lacks_weights {
            Some(MISSING_WEIGHTS_PROBLEM.into())
        } else {
            quorum_problem.or_else(|| describe_problem(context, model))
        },
    }
}

fn describe_missing_quorum(context: &NodeContext, names: &DisplayNames) -> Option<String> {
    let voters = Vec::from_iter(context.get_view().missing_voters.iter().map(|voter| names.get_name(voter)));
    (!voters.is_empty()).then(|| format!("the voters have no quorum: switch on {}", voters.join(", ")))
}

fn has_weights(context: &NodeContext, workload: &Workload) -> bool {
    let members = context.get_members();
    let live_members = members.values().filter(|member| member.state != MemberState::Dead);
    let has_source = |key| live_members.clone().any(|member| member.facts.can_send_shard(workload.model, key));
    list_weight_shards(&workload.profile).all(has_source)
}

/// `None` if `model` serves or is loading.
pub(super) fn describe_problem(context: &NodeContext, model: &AddedModelView) -> Option<String> {
    if model.chains.iter().any(|chain| chain.phase != ChainPhase::Draining) {
        return None;
    }
    let (members, workload) = (context.get_members(), &model.workload);
    if let Some((node, reason)) = &model.failure {
        return Some(format!(
            "{} cannot run it: {reason}",
            DisplayNames::new(&context.get_view(), &members).get_name(node)
        ));
    }
    if !has_weights(context, workload) {
        return Some(MISSING_WEIGHTS_PROBLEM.into());
    }
    describe_blocked_source(context, workload, None).or_else(|| Some(describe_shortfall(workload)))
}

/// Names a machine behind a firewall if only such machines have a shard of `workload`. `source_node` has all shards,
/// which its gossip may not show yet.
pub(super) fn describe_blocked_source(
    context: &NodeContext,
    workload: &Workload,
    source_node: Option<NodeId>,
) -> Option<String> {
    let members = context.get_members();
    let node = list_weight_shards(&workload.profile).chain([ShardKey::Metadata]).find_map(|key| {
        let mut holders = members.iter().filter(|(id, member)| {
            member.state != MemberState::Dead
                && (source_node == Some(**id) || member.facts.can_send_shard(workload.model, key))
        });
        let (node, _) = holders.clone().next()?;
        holders.all(|(_, member)| member.link.is_inbound_blocked).then_some(node)
    })?;
    let name = DisplayNames::new(&context.get_view(), &members).get_name(node);
    Some(format!(
        "no machine can fetch it from {name}, whose inbound connections are blocked: check the firewall there, or run \
         `layerpool model add` on another machine"
    ))
}

pub(super) fn describe_shortfall(Workload { profile, session_count, context_tokens, .. }: &Workload) -> String {
    let memory = compute_stage_memory(profile, 0..profile.layers.len() as u32, *session_count, *context_tokens);
    let [memory, disk] =
        [get_required_budget_bytes(memory.get_total_bytes()), sum_model_disk_bytes(profile)].map(format_size);
    format!(
        "the other models do not leave {memory} of memory and {disk} of disk for it: add a machine, raise --disk, or lower --context"
    )
}
