//! Places the added models in what the default model and its drafters leave. This follows every other change of a step,
//! so the entry that gives their memory to the default model also removes their chain.

use super::{
    Step, drafters::list_stored_shards, health::Health, pinned_disk::PinnedDisk, validation::INVALID_PROPOSAL_TEXT,
};
use crate::{
    added_models::{AddedChain, AddedPlacement, FIRST_ADDED_EPOCH},
    members::is_reachable,
};
use layerpool_planner::{
    MemoryCheck, Vacancy, Workload, check_chain, get_usable_bytes, list_weight_shards, place_added_model,
    sum_assigned_bytes, sum_shard_disk_bytes,
};
use layerpool_types::{AddedStage, Availability, Chain, ChainPhase, NodeId, Stage};
use std::{collections::BTreeMap, time::Duration};

/// A failure keeps a model off its node for this long.
const FAILURE_PERIOD: Duration = Duration::from_secs(60);
/// Each state has an epoch for each added model. A merge of histories can exceed their usual limit.
const EPOCHS_PER_STATE: u64 = 100;

/// Of the nodes that are present and have not freed their memory.
type Vacancies = BTreeMap<NodeId, Vacancy>;

pub(super) fn update_added_models(step: &mut Step, health: &Health) {
    let mut models = Vec::new();
    for (key, model) in step.draft.added_models.clone().iter_rows() {
        match &model.selection {
            Some((workload, _)) => {
                let placement = step.draft.added_placements.get_row(&key).map(|row| AddedPlacement::clone(row));
                models.push((model.first_revision, key, workload.clone(), placement.unwrap_or_default()));
            }
            None => step.draft.added_placements.remove_row(&key),
        }
    }
    if models.is_empty() {
        return;
    }
    // Existing chains go before new ones, and earlier models before later ones.
    models.sort_by_key(|(revision, ..)| *revision);
    let mut disk = PinnedDisk::new(&step.draft, step.members);
    step.draft.drafters.iter_rows().for_each(|(node, drafter)| _ = disk.try_pin_drafter(node, drafter.model));
    let mut vacancies = list_vacancies(step, health, &disk);
    for (_, _, workload, placement) in &mut models {
        advance_phases(step, placement);
        placement
            .chains
            .retain_mut(|added| disk.try_pin_chain(&added.chain) && keep_chain(&mut vacancies, workload, added));
    }
    let first_epoch = FIRST_ADDED_EPOCH + step.draft.header.epoch + step.draft.version.index * EPOCHS_PER_STATE;
    for ((_, key, workload, mut placement), epoch) in models.into_iter().zip(first_epoch..) {
        let chain = plan_chain(step, epoch, &workload, &placement, &vacancies);
        if let Some(chain) =
            chain.filter(|chain| is_valid_chain(&vacancies, &workload, chain) && disk.try_pin_chain(chain))
        {
            occupy_nodes(&mut vacancies, &workload, &chain);
            placement.chains.push(AddedChain {
                id: chain.compute_id(),
                chain: chain.into(),
                phase: ChainPhase::Pending,
            });
        }
        step.draft.added_placements.insert_row(key, placement);
    }
}

fn list_vacancies(step: &Step, health: &Health, disk: &PinnedDisk) -> Vacancies {
    let (state, mut stored_shards) = (&step.draft, list_stored_shards(&step.draft));
    let is_present = |id| state.is_admitted(id) && is_reachable(step.members, id) && !health.is_silent(step.now, id);
    let members =
        step.members.iter().filter(|(id, member)| is_present(id) && !member.facts.availability.has_freed_memory());
    let mut vacancies = Vacancies::from_iter(members.filter_map(|(&node, member)| {
        let facts = &member.facts;
        let workload =
            state.get_requested_workload().filter(|workload| !facts.storage.source_models.contains(&workload.model));
        let stored_bytes = workload
            .zip(stored_shards.remove(&node))
            .map(|(workload, keys)| sum_shard_disk_bytes(&workload.profile, keys));
        let vacancy = Vacancy {
            node,
            memory_bytes: get_usable_bytes(facts.budget_bytes),
            disk_bytes: facts
                .disk_budget_bytes
                .saturating_sub(stored_bytes.unwrap_or(0))
                .min(disk.find_free_bytes(node).unwrap_or(u64::MAX)),
            runs_default_model: false,
            bytes_per_second: facts.compute_available_speed()?.read_bytes_per_second,
        };
        Some((node, vacancy))
    }));
    let stages = state.chains.iter_rows().flat_map(|(_, chain)| &chain.stages).map(|stage| (stage.node, stage.memory));
    let drafters = state.drafters.iter_rows().filter(|(_, drafter)| drafter.page_count > 0);
    for (node, memory) in stages.chain(drafters.map(|(node, drafter)| (node, drafter.memory))) {
        if let Some(vacancy) = vacancies.get_mut(&node) {
            vacancy.memory_bytes = vacancy.memory_bytes.saturating_sub(memory.get_total_bytes());
            vacancy.runs_default_model = true;
        }
    }
    vacancies
}

/// A chain that a lowered budget or new options have outdated finishes its streams, unless the default model may
/// need its memory.
fn keep_chain(
    vacancies: &mut Vacancies,
    workload: &Workload,
    AddedChain { chain, phase, .. }: &mut AddedChain,
) -> bool {
    let fits = |stage: &Stage| {
        vacancies.get(&stage.node).is_some_and(|vacancy| stage.memory.get_total_bytes() <= vacancy.memory_bytes)
    };
    let is_on_spare = |stage: &Stage| vacancies.get(&stage.node).is_some_and(|vacancy| !vacancy.runs_default_model);
    let is_current = (chain.slot_count, chain.context_tokens) == (workload.session_count, workload.context_tokens)
        && chain.stages.iter().all(fits);
    let may_drain = *phase != ChainPhase::Pending && chain.stages.iter().all(|stage| fits(stage) || is_on_spare(stage));
    let is_kept = chain.model == workload.model
        && check_chain(&workload.profile, chain, MemoryCheck::LayersOnly).is_ok()
        && (is_current || may_drain);
    if is_kept {
        *phase = if is_current { *phase } else { ChainPhase::Draining };
        occupy_nodes(vacancies, workload, chain);
    }
    is_kept
}

fn is_valid_chain(vacancies: &Vacancies, workload: &Workload, chain: &Chain) -> bool {
    let fits = |stage: &Stage| {
        let vacancy = vacancies.get(&stage.node);
        vacancy.is_some_and(|vacancy| sum_assigned_bytes(&chain.stages, stage.node) <= vacancy.memory_bytes)
    };
    let result = workload.check_chain(chain, MemoryCheck::Exact);
    result.inspect_err(|error| tracing::error!("{INVALID_PROPOSAL_TEXT}: {error}")).is_ok()
        && chain.stages.iter().all(fits)
}

fn occupy_nodes(vacancies: &mut Vacancies, workload: &Workload, chain: &Chain) {
    for stage in &chain.stages {
        let vacancy = vacancies.get_mut(&stage.node).expect("the stage's node is present");
        let disk_bytes = sum_shard_disk_bytes(&workload.profile, stage.list_shards(chain.get_layer_count()));
        vacancy.memory_bytes = vacancy.memory_bytes.saturating_sub(stage.memory.get_total_bytes());
        vacancy.disk_bytes = vacancy.disk_bytes.saturating_sub(disk_bytes);
        vacancy.bytes_per_second /= 2;
    }
}

/// Applies what the stages report through gossip.
fn advance_phases(step: &Step, AddedPlacement { chains, failures }: &mut AddedPlacement) {
    failures.retain(|_, (time_ms, _)| step.get_age(*time_ms) < FAILURE_PERIOD);
    chains.retain_mut(|AddedChain { id, chain, phase }| {
        let find_report = |stage: &Stage| {
            let facts =
                Some(&step.members.get(&stage.node)?.facts).filter(|facts| !facts.availability.has_freed_memory())?;
            facts.added_stages.iter().find(|(chain_id, _)| chain_id == id).map(|(_, report)| report)
        };
        for stage in &chain.stages {
            if let Some(AddedStage::Failed(reason)) = find_report(stage) {
                failures.insert(stage.node, (step.clock_ms, reason.clone()));
                return false;
            }
        }
        match (*phase, find_report(&chain.stages[0])) {
            (ChainPhase::Pending, Some(AddedStage::Linked { .. })) => *phase = ChainPhase::Active,
            (ChainPhase::Draining, Some(AddedStage::Linked { has_requests: false })) => return false,
            _ => {}
        }
        true
    });
    let newest_index = chains.iter().rposition(|added| added.phase == ChainPhase::Active).unwrap_or(0);
    chains[..newest_index].iter_mut().for_each(|added| added.phase = ChainPhase::Draining);
}

/// The chain for a model that has none, or whose newest should leave a draining machine or those of the default model.
fn plan_chain(
    step: &Step,
    epoch: u64,
    workload: &Workload,
    placement: &AddedPlacement,
    vacancies: &Vacancies,
) -> Option<Chain> {
    let get_availability = |node| step.members[&node].facts.availability;
    let rank_stages = |stages: &[Stage]| {
        let is_draining = stages.iter().any(|stage| get_availability(stage.node) == Availability::Draining);
        (is_draining, stages.iter().any(|stage| vacancies[&stage.node].runs_default_model))
    };
    let current_chain = placement.chains.last().filter(|added| added.phase != ChainPhase::Draining);
    let current_rank = current_chain.map(|added| rank_stages(&added.chain.stages));
    let holders = step.members.iter().filter(|(id, _)| is_reachable(step.members, id));
    let has_source = |key| holders.clone().any(|(_, member)| member.facts.can_send_shard(workload.model, key));
    if current_rank == Some((false, false)) || !list_weight_shards(&workload.profile).all(has_source) {
        return None;
    }
    let is_candidate = |vacancy: &Vacancy| {
        get_availability(vacancy.node) == Availability::Available && !placement.failures.contains_key(&vacancy.node)
    };
    let candidates = Vec::from_iter(vacancies.values().copied().filter(is_candidate));
    let has_path =
        |left, right| step.draft.list_failed_paths().all(|path| path != (left, right) && path != (right, left));
    let stages = place_added_model(workload, &candidates, has_path)?;
    current_rank.is_none_or(|rank| rank_stages(&stages) < rank).then_some(Chain {
        epoch,
        model: workload.model,
        slot_count: workload.session_count,
        context_tokens: workload.context_tokens,
        stages,
    })
}
