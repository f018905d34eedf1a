//! Moves the added models' chains through their phases, by the default model's verdicts and timers. This follows every
//! other change of a step, so the entry that gives their memory to the default model also drains or removes their chain.

mod placement;

use super::{
    Step,
    grace::{RepairCost, compute_remaining_grace},
    health::Health,
    paths::Paths,
    timer::Timer,
    transition::{can_reactivate_any_chain, has_drain_ended, is_outage_final},
    verdict::{Verdict, Verdicts},
};
use crate::{
    added_models::{AddedChain, AddedModel, AddedPlacement},
    members::lacks_shard_source,
    state::State,
};
use layerpool_planner::{MemoryCheck, Workload, check_chain, is_over_budget};
use layerpool_types::{Chain, ChainPhase, ContentHash, NodeId};
use placement::Capacity;
use std::{collections::BTreeSet, sync::Arc};

pub(super) struct AddedModels {
    verdicts: Verdicts,
    /// The nodes on which a draining chain holds memory that is assigned to another.
    pub blocked_nodes: BTreeSet<NodeId>,
}

impl AddedModels {
    pub fn new() -> Self {
        Self { verdicts: Verdicts::for_added_models(), blocked_nodes: BTreeSet::new() }
    }

    pub fn update_models(&mut self, step: &mut Step, health: &mut Health, paths: &Paths, default_verdicts: &Verdicts) {
        self.verdicts.update_chains(step, health, paths);
        self.blocked_nodes.clear();
        let mut models = list_models(&step.draft);
        if models.is_empty() {
            return;
        }
        let mut capacity = Capacity::new(step, health, &default_verdicts.reclamations.added_model_bytes);
        // Existing chains go before new ones, and earlier models before later ones.
        for (_, model, placement) in &mut models {
            self.advance_phases(step, health, placement);
            self.reserve_chains(step, &mut capacity, model.find_workload(), placement);
        }
        let has_pending_chain =
            models.iter().flat_map(|(.., placement)| &placement.chains).any(|added| added.phase == ChainPhase::Pending);
        for (.., placement) in &mut models {
            placement.chains.retain(|added| {
                added.phase != ChainPhase::Draining
                    || self.continue_drain(step, &mut capacity, (default_verdicts, has_pending_chain), added)
            });
        }
        let mut records = Vec::new();
        for (_, model, placement) in &mut models {
            let Some(workload) = model.find_workload() else { continue };
            let epoch = step.draft.get_next_added_epoch() + records.len() as u64;
            let added = self.place_chain(step, &mut capacity, (epoch, workload), placement);
            records.extend(added.map(|added| (model.name.clone(), added.chain.clone())));
        }
        drop(capacity);
        for (key, model, placement) in models {
            match model.selection.is_none() && placement.chains.is_empty() {
                true => step.draft.added_placements.remove_row(&key),
                false => step.draft.added_placements.insert_row(key, placement),
            }
        }
        records.into_iter().for_each(|(name, chain)| step.draft.record_added_plan(&name, chain, step.unix_seconds));
    }

    fn get_verdict(&self, added: &AddedChain) -> &Verdict {
        self.verdicts.get_verdict(&added.id).expect("each committed chain has a verdict")
    }

    /// Records outages and failures, activates the chains that have linked, and removes those that cannot.
    fn advance_phases(&self, step: &Step, health: &Health, AddedPlacement { chains, failures }: &mut AddedPlacement) {
        let find_facts = |node: &NodeId| step.members.get(node).map(|member| &member.facts);
        let has_freed_memory =
            |node: &NodeId| find_facts(node).is_some_and(|facts| facts.availability.has_freed_memory());
        // An attempt can outlast the exclusion, and the next one must not return to a machine that has failed before it.
        let is_loading = chains.iter().any(|added| added.phase == ChainPhase::Pending);
        // A node's report of a pause can precede its gossip.
        failures.retain(|node, (time_ms, _)| {
            (is_loading || step.get_age(*time_ms) < Timer::AddedModelExclusion.get_duration())
                && !has_freed_memory(node)
                && !health.has_resumed(node)
        });
        chains.retain_mut(|added| {
            let verdict = self.get_verdict(added);
            let (observation, is_pending) = (&verdict.observation, added.phase == ChainPhase::Pending);
            // A declaration already keeps the model off its node, and only for as long as it lasts.
            let is_declared = |node| {
                has_freed_memory(node)
                    || find_facts(node)
                        .is_some_and(|facts| is_over_budget(&added.chain.stages, *node, facts.budget_bytes))
            };
            let refusals = verdict.refusals.iter().filter(|(node, _)| !is_declared(node));
            failures.extend(refusals.map(|(node, reason)| (*node, (step.clock_ms, reason.clone()))));
            if is_pending {
                for (from, to) in verdict.failed_hops.keys() {
                    let reason = format!("its path to {} failed", step.draft.get_node_name(to));
                    failures.insert(*from, (step.clock_ms, reason));
                }
                let lacks_source = |node: &NodeId| lacks_shard_source(step.members, &added.chain, *node);
                added.phase = if observation.is_linked { ChainPhase::Active } else { added.phase };
                return !verdict.is_faulty()
                    && (observation.is_fetched() || !observation.nodes.iter().any(lacks_source));
            }
            verdict.record_outage(&mut added.outage_start_ms, step.clock_ms);
            // After a lowered budget, the streams continue on their chain.
            verdict.refusals.is_empty() || observation.is_linked && !verdict.refusals.keys().any(has_freed_memory)
        });
        let newest_index = chains.iter().rposition(|added| added.phase == ChainPhase::Active).unwrap_or(0);
        chains[..newest_index].iter_mut().for_each(|added| added.start_drain(step.clock_ms));
    }

    /// Reserves the memory of the chains that `workload` keeps, and drains the others. It is `None` after a removal.
    fn reserve_chains(
        &self,
        step: &Step,
        capacity: &mut Capacity,
        workload: Option<&Arc<Workload>>,
        placement: &mut AddedPlacement,
    ) {
        let newest_id = placement.chains.last().map(|added| added.id);
        placement.chains.retain_mut(|added| {
            let workload = workload.filter(|workload| workload.model == added.chain.model);
            let is_invalid = |workload: &Arc<Workload>| {
                check_chain(&workload.profile, &added.chain, MemoryCheck::LayersOnly).is_err()
            };
            // A loaded chain needs no disk. It drains, which releases its shards, once the default model may need the space.
            let is_loaded = added.phase != ChainPhase::Pending && self.get_verdict(added).observation.is_linked;
            let has_disk = capacity.disk.try_pin_chain(&added.chain)
                || is_loaded && added.phase == ChainPhase::Active && !shares_loading_node(&step.draft, &added.chain);
            if workload.is_some_and(is_invalid) || !has_disk && !is_loaded {
                return false;
            }
            let options = workload.map(|workload| (workload.session_count, workload.context_tokens));
            let is_current = options == Some((added.chain.slot_count, added.chain.context_tokens))
                && (added.phase != ChainPhase::Draining || Some(added.id) == newest_id)
                && has_disk
                && capacity.fits_chain(&added.chain);
            match added.phase {
                ChainPhase::Pending if !is_current => return false,
                ChainPhase::Draining if is_current => (added.phase, added.drain_start_ms) = (ChainPhase::Active, 0),
                _ if !is_current => added.start_drain(step.clock_ms),
                _ => {}
            }
            if is_current && self.is_replaceable(step, added, 0.0) {
                capacity.occupy_nodes(&added.chain);
                return step.get_age(added.outage_start_ms.unwrap_or(step.clock_ms)) < Timer::MaxGrace.get_duration();
            } else if let Some(workload) = workload.filter(|_| is_current) {
                capacity.reserve_nodes(&added.chain, workload);
            }
            true
        });
    }

    /// Whether the draining chain `added` may keep its memory. Only a planned change of a serving model waits for it.
    fn continue_drain(
        &mut self,
        step: &Step,
        capacity: &mut Capacity,
        (default_verdicts, has_pending_chain): (&Verdicts, bool),
        added: &AddedChain,
    ) -> bool {
        let (verdict, state) = (self.get_verdict(added), &step.draft);
        let blocked_nodes = capacity.list_overflowing_nodes(&added.chain);
        let can_serve = state.statuses.iter_rows().any(|(_, status)| status.is_serving())
            || can_reactivate_any_chain(state, default_verdicts);
        let delays_service = state.list_chains().any(|(id, chain, status)| {
            let is_loaded =
                |node| default_verdicts.get_verdict(&id).is_some_and(|verdict| verdict.observation.is_loaded(node));
            let is_urgent = match status.is_pending() {
                true => status.is_pending_repair() || status.find_waiting_epoch().is_some() || !can_serve,
                // The standby of a draining chain starts in an outage.
                false => status.outage_start_ms.is_some(),
            };
            is_urgent && chain.stages.iter().any(|stage| blocked_nodes.contains(&stage.node) && !is_loaded(&stage.node))
        });
        let is_awaited = has_pending_chain || state.statuses.iter_rows().any(|(_, status)| status.is_pending());
        let has_ended = delays_service
            || has_drain_ended(step, verdict, added.drain_start_ms, is_awaited && !blocked_nodes.is_empty())
            || is_outage_final(step, &added.build_status(), verdict, || verdict.stream_epoch.is_some());
        if !has_ended {
            capacity.occupy_nodes(&added.chain);
            self.blocked_nodes.extend(blocked_nodes);
        }
        !has_ended
    }

    /// Whether `added` is faulty, and has had the time to recover that a replacement with this transfer allows.
    fn is_replaceable(&self, step: &Step, added: &AddedChain, transfer_seconds: f64) -> bool {
        let verdict = self.get_verdict(added);
        let cost =
            RepairCost { ends_streams: verdict.stream_epoch.is_some(), transfer_seconds, ..RepairCost::default() };
        verdict.is_faulty() && compute_remaining_grace(step, &added.build_status(), verdict, cost).is_zero()
    }

    /// Adds a chain if `placement` needs or gains from one. A faulty chain that it replaces ends with its streams.
    fn place_chain<'a>(
        &self,
        step: &Step,
        capacity: &mut Capacity,
        (epoch, workload): (u64, &Arc<Workload>),
        placement: &'a mut AddedPlacement,
    ) -> Option<&'a AddedChain> {
        let newest = placement.chains.last().filter(|added| added.phase != ChainPhase::Draining);
        let faulty = newest.filter(|added| self.is_replaceable(step, added, 0.0));
        let current = newest.filter(|_| faulty.is_none());
        if current.is_some_and(|added| added.outage_start_ms.is_some()) {
            return None;
        }
        let failed_hops = Vec::from_iter(faulty.iter().flat_map(|added| self.get_verdict(added).failed_hops.keys()));
        let current_chain = current.map(|added| &*added.chain);
        let chain = capacity.plan_chain((epoch, workload), current_chain, &placement.failures, &failed_hops)?;
        let transfer_seconds = capacity.estimate_transfer_seconds(workload, &chain);
        if faulty.is_some_and(|added| !self.is_replaceable(step, added, transfer_seconds))
            || !capacity.disk.try_pin_chain(&chain)
        {
            return None;
        }
        if newest.is_some_and(|added| faulty.is_some() || added.phase == ChainPhase::Pending) {
            placement.chains.pop();
        }
        capacity.reserve_nodes(&chain, workload);
        placement.chains.push(AddedChain::new(chain));
        placement.chains.last()
    }
}

/// Whether a node of `chain` is also in a chain of the default model that has yet to load.
fn shares_loading_node(state: &State, chain: &Chain) -> bool {
    let loading = state.list_chains().filter(|(_, _, status)| status.is_pending() || status.is_broken());
    let mut stages = loading.flat_map(|(_, other, _)| &other.stages);
    stages.any(|stage| chain.stages.iter().any(|own| own.node == stage.node))
}

/// The models that are selected or still have a chain, in the order of their addition.
fn list_models(state: &State) -> Vec<(ContentHash, Arc<AddedModel>, AddedPlacement)> {
    let models = state.added_models.iter_rows().filter_map(|(key, model)| {
        let placement = state.added_placements.get_row(&key).map(|row| AddedPlacement::clone(row));
        (model.selection.is_some() || placement.is_some()).then(|| (key, model.clone(), placement.unwrap_or_default()))
    });
    let mut models = Vec::from_iter(models);
    models.sort_by_key(|(_, model, _)| model.first_revision);
    models
}
