//! Whether the cluster has room for an added model: before a `model add` replaces a placed one, and before a pause.

use crate::node::context::NodeContext;
use anyhow::{bail, ensure};
use layerpool_control::{AddedModelView, ChainView, ControlView, RetainedModel, Workload};
use layerpool_membership::MemberState;
use layerpool_planner::{FreeCapacity, get_share_disk_bytes, get_usable_bytes, place_added_model};
use layerpool_types::{Availability, Chain, ChainPhase, ContentHash, NodeFacts, NodeId, Share, ShareSet};
use std::collections::BTreeMap;

/// A name without a chain loses nothing, and its model waits for room.
pub fn check_replacement(
    context: &NodeContext,
    view: &ControlView,
    replaced: &AddedModelView,
    workload: &Workload,
) -> anyhow::Result<()> {
    if *replaced.workload == *workload || !replaced.chains.iter().any(is_kept) {
        return Ok(());
    }
    if let Some(problem) = super::status::describe_blocked_source(context, workload, Some(context.get_id())) {
        bail!("nothing was changed, because {problem}");
    }
    ensure!(
        has_room(context, view, replaced, workload, None),
        "nothing was changed, because {}",
        super::status::describe_shortfall(workload)
    );
    Ok(())
}

/// Whether `workload` fits in place of `replaced`, once standbys have taken the default model's layers from `absent_node`.
pub fn has_room(
    context: &NodeContext,
    view: &ControlView,
    replaced: &AddedModelView,
    workload: &Workload,
    absent_node: Option<NodeId>,
) -> bool {
    let members = context.get_members();
    let available_members = members.iter().filter(|(id, member)| {
        view.nodes.get(id).is_some_and(|record| !record.is_removed)
            && absent_node != Some(**id)
            && member.state != MemberState::Dead
            && !member.link.is_inbound_blocked
            && member.facts.availability == Availability::Available
    });
    let mut capacities = BTreeMap::from_iter(available_members.map(|(&node, member)| {
        let memory_bytes = get_usable_bytes(member.facts.budget_bytes);
        let disk_bytes = compute_free_disk_bytes(view, (node, &member.facts), replaced);
        // This machine has opened the source, which its gossip may not show yet.
        let is_source = node == context.get_id() || member.facts.storage.source_models.contains(&workload.model);
        let disk_bytes = if is_source { u64::MAX } else { disk_bytes };
        (node, FreeCapacity { node, memory_bytes, disk_bytes, is_shared: false, bytes_per_second: 0 })
    }));
    let is_complete = |chain: &Chain| chain.stages.iter().all(|stage| absent_node != Some(stage.node));
    let default_chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active).map(|own| {
        let mut candidates = std::iter::once(Chain::clone(&own.chain)).chain(view.list_standbys(own.id));
        candidates.find(is_complete).unwrap_or_else(|| Chain::clone(&own.chain))
    });
    let added_chains = list_other_chains(view, replaced).map(|(_, chain)| Chain::clone(&chain.chain));
    for stage in default_chains.chain(added_chains).flat_map(|chain| chain.stages) {
        let Some(capacity) = capacities.get_mut(&stage.node) else { continue };
        capacity.memory_bytes = capacity.memory_bytes.saturating_sub(stage.memory.get_total_bytes());
    }
    let has_path = |left, right| !view.failed_paths.iter().any(|path| [(left, right), (right, left)].contains(path));
    place_added_model(workload, &Vec::from_iter(capacities.into_values()), has_path).is_some()
}

fn is_kept(chain: &ChainView) -> bool {
    chain.phase != ChainPhase::Draining
}

/// The chains of the added models other than `replaced`.
fn list_other_chains<'a>(
    view: &'a ControlView,
    replaced: &AddedModelView,
) -> impl Iterator<Item = (&'a AddedModelView, &'a ChainView)> {
    let models = view.added_models.iter().filter(|model| model.name != replaced.name);
    models.flat_map(|model| model.chains.iter().filter(|chain| is_kept(chain)).map(move |chain| (model, chain)))
}

/// What the default model's stages and copies and the other added models leave of a node's disk budget.
fn compute_free_disk_bytes(view: &ControlView, (node, facts): (NodeId, &NodeFacts), replaced: &AddedModelView) -> u64 {
    let mut shards = BTreeMap::<ContentHash, ShareSet>::new();
    let chains = view.chains.iter().chain(list_other_chains(view, replaced).map(|(_, chain)| chain));
    for ChainView { chain, .. } in chains {
        let stages = chain.stages.iter().filter(|stage| stage.node == node);
        shards
            .entry(chain.model)
            .or_default()
            .extend(stages.flat_map(|stage| stage.list_shard_shares(chain.get_layer_count())));
    }
    if let Some(workload) = &view.workload {
        let parts = shards.entry(workload.model).or_default();
        parts.extend(view.backups.get(&node).into_iter().flat_map(|keys| keys.iter()).map(|&key| (key, Share::WHOLE)));
        parts.extend(view.backup_slices.get(&node).into_iter().flat_map(|slices| slices.iter()));
    }
    let sum_model_bytes = |model: RetainedModel| {
        let parts = shards.remove(&model.hash).into_iter().flatten();
        let is_source = facts.storage.source_models.contains(&model.hash);
        if is_source { 0 } else { parts.map(|(key, share)| get_share_disk_bytes(&model.profile, key, share)).sum() }
    };
    facts.disk_budget_bytes.saturating_sub(view.list_retained_models().into_iter().map(sum_model_bytes).sum())
}
