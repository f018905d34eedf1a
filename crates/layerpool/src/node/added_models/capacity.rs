//! Refuses a `model add` that would replace a placed model by one for which the cluster has no room.

use crate::node::context::NodeContext;
use anyhow::ensure;
use layerpool_control::{AddedModelView, ChainView, ControlView, Workload};
use layerpool_membership::MemberState;
use layerpool_planner::{Vacancy, get_usable_bytes, place_added_model, sum_shard_disk_bytes};
use layerpool_types::{Availability, ChainPhase};
use std::collections::BTreeMap;

/// A name without a chain loses nothing, and its model waits for room.
pub fn check_replacement(
    context: &NodeContext,
    view: &ControlView,
    replaced: &AddedModelView,
    workload: &Workload,
) -> anyhow::Result<()> {
    let is_kept = |chain: &&ChainView| chain.phase != ChainPhase::Draining;
    if *replaced.workload == *workload || !replaced.chains.iter().any(|chain| is_kept(&chain)) {
        return Ok(());
    }
    let members = context.get_members();
    let available_members = members.iter().filter(|(id, member)| {
        view.nodes.get(id).is_some_and(|record| !record.is_removed)
            && member.state != MemberState::Dead
            && member.facts.availability == Availability::Available
    });
    let mut vacancies = BTreeMap::from_iter(available_members.map(|(&node, member)| {
        let drafter_bytes = view.drafters.get(&node).map_or(0, |drafter| drafter.memory.get_total_bytes());
        let memory_bytes = get_usable_bytes(member.facts.budget_bytes).saturating_sub(drafter_bytes);
        let disk_bytes = member.facts.disk_budget_bytes;
        (node, Vacancy { node, memory_bytes, disk_bytes, runs_default_model: false, bytes_per_second: 0 })
    }));
    let default_chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active);
    let default_chains = default_chains.filter_map(|chain| Some((view.find_workload(chain.chain.model)?, chain)));
    let other_models = view.added_models.iter().filter(|model| model.name != replaced.name);
    let added_chains =
        other_models.flat_map(|model| model.chains.iter().filter(is_kept).map(|chain| (&model.workload, chain)));
    for (other_workload, ChainView { chain, .. }) in default_chains.chain(added_chains) {
        for stage in &chain.stages {
            let Some(vacancy) = vacancies.get_mut(&stage.node) else { continue };
            vacancy.memory_bytes = vacancy.memory_bytes.saturating_sub(stage.memory.get_total_bytes());
            if !members[&stage.node].facts.storage.source_models.contains(&chain.model) {
                let disk_bytes =
                    sum_shard_disk_bytes(&other_workload.profile, stage.list_shards(chain.get_layer_count()));
                vacancy.disk_bytes = vacancy.disk_bytes.saturating_sub(disk_bytes);
            }
        }
    }
    let has_path = |left, right| !view.failed_paths.iter().any(|path| [(left, right), (right, left)].contains(path));
    ensure!(
        place_added_model(workload, &Vec::from_iter(vacancies.into_values()), has_path).is_some(),
        "nothing was changed, because {}",
        super::status::describe_shortfall(workload)
    );
    Ok(())
}
