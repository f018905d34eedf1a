//! A placement that the user dictates.

use crate::{
    ChainLayout, ForcedStage, PlacementError, context::Context, get_usable_bytes, sum_assigned_bytes,
    validation::check_group,
};
use layerpool_types::{NodeId, format_size, list_groups};

/// Resolves the node names of `forced` and checks the chain against the budgets. Letter case matters only between nodes
/// whose names differ in nothing else.
pub(crate) fn build_forced_layout(context: &Context, forced: &[ForcedStage]) -> Result<ChainLayout, PlacementError> {
    resolve_layout(context, forced).and_then(|layout| check_budgets(context, layout)).map_err(PlacementError::Forced)
}

fn resolve_layout(context: &Context, forced: &[ForcedStage]) -> Result<ChainLayout, String> {
    let total_count = ForcedStage::sum_layer_counts(forced);
    if total_count != context.layer_count as u64 {
        return Err(format!(
            "its layer counts add up to {total_count}, and the model has {} layers",
            context.layer_count
        ));
    }
    let (mut members, mut layer) = (Vec::new(), 0);
    for ForcedStage { node: name, layer_count, share } in forced {
        let has_exact_match = context.pool.nodes.values().any(|node| node.name == *name);
        let is_match = |other: &str| other == name || (!has_exact_match && other.to_lowercase() == name.to_lowercase());
        let named = context.pool.nodes.iter().filter(|(_, node)| is_match(&node.name) && node.can_hold_layers());
        match named.map(|(&id, _)| id).collect::<Vec<NodeId>>()[..] {
            _ if *layer_count == 0 => return Err(format!("the stage on {name:?} has no layer")),
            [] => return Err(format!("no node named {name:?} is available")),
            [id] => members.push((id, layer..layer + layer_count, *share)),
            _ => return Err(format!("several nodes are named {name:?}")),
        }
        if share.is_last() {
            layer += layer_count;
        }
    }
    let layout = context.build_group_layout(context.workload.session_count, members.into_iter());
    list_groups(&layout.stages).try_for_each(check_group).map_err(|error| error.to_string())?;
    Ok(context.page_layout(&layout).unwrap_or(layout))
}

pub(crate) fn check_budgets(context: &Context, layout: ChainLayout) -> Result<ChainLayout, String> {
    for id in layout.stages.iter().map(|stage| stage.node) {
        let node = &context.pool.nodes[&id];
        let limits = [
            ("memory", sum_assigned_bytes(&layout.stages, id), get_usable_bytes(node.budget_bytes)),
            ("disk", context.sum_added_disk_bytes(&layout.stages, id), context.get_free_disk_bytes(id)),
        ];
        if let Some((resource, needed, usable)) = limits.into_iter().find(|(_, needed, usable)| needed > usable) {
            let (needed, usable) = (format_size(needed), format_size(usable));
            return Err(format!("{:?} would need {needed} of {resource}, and its budget leaves {usable}", node.name));
        }
    }
    Ok(layout)
}
