//! The invariants that every committed state must satisfy, and the definition of a recovered cluster.

use super::{
    machine::{PART_COUNT, build_workload},
    selections::SelectionRecord,
    stage_links::list_links,
    world::World,
};
use crate::{
    ControlView,
    coordinator::INVALID_PROPOSAL_TEXT,
    deployment::Placement,
    state::{Entry, State, Version},
};
use layerpool_planner::get_shard_disk_bytes;
use layerpool_types::{
    Chain, ChainId, ChainPhase, ChainReport, ContentHash, DeploymentId, ModelProfile, NodeId, Share, Stage,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub struct Checker {
    /// By generation and index.
    checksums: BTreeMap<(u64, u64), ContentHash>,
    /// The record of each epoch.
    plans: BTreeMap<u64, ContentHash>,
    /// The chains that each plan listed when it was committed.
    plan_chains: BTreeMap<u64, BTreeMap<ChainId, Chain>>,
    checked_standby_sets: BTreeSet<ContentHash>,
    known_chains: BTreeSet<ChainId>,
    loaded_stages: BTreeSet<(ChainId, NodeId)>,
    /// The highest committed state on any node.
    pub newest: Entry,
    /// A sole voter starts alone from an old disk, and so commits other states at the same indexes.
    pub expects_fork: bool,
    pub selections: SelectionRecord,
    #[cfg(test)]
    pub transcript: Option<super::transcript::Transcript>,
    violation: Option<String>,
}

impl Checker {
    pub fn record_load(&mut self, chain: ChainId, node: NodeId) {
        self.loaded_stages.insert((chain, node));
    }

    /// Whether any committed plan has listed a chain in which several stages share a layer.
    #[cfg(test)]
    pub fn has_committed_group(&self) -> bool {
        let mut chains = self.plan_chains.values().flat_map(BTreeMap::values);
        chains.any(|chain| layerpool_types::list_groups(&chain.stages).any(|members| members.len() > 1))
    }

    pub fn take_violation(&mut self) -> Result<(), String> {
        self.violation.take().map_or(Ok(()), Err)
    }

    pub fn check_committed(&mut self, entry: &Entry) {
        let Version { generation, index, .. } = entry.version;
        let result = match self.checksums.insert((generation, index), entry.get_checksum()) {
            Some(checksum) if checksum == entry.get_checksum() => Ok(()),
            Some(_) if !self.expects_fork => Err(format!("two states are committed at index {index}")),
            _ => self.check_new_state(entry),
        };
        self.violation = self.violation.take().or(result.err());
        if entry.version > self.newest.version {
            self.newest = entry.clone();
            #[cfg(test)]
            self.transcript.iter_mut().for_each(|transcript| transcript.record_state(entry));
        }
    }

    /// Requires that no plan's list changes, and that it has each chain that routers and stages would use for it.
    fn check_standby_sets(&mut self, placement: &Placement) -> Result<(), String> {
        let standby_sets = Vec::from_iter(placement.iter_standby_sets());
        for (epoch, plan) in
            placement.plans.iter_rows().filter(|(epoch, _)| *epoch >= placement.get_summary().complete_epoch)
        {
            let listed = plan.select_chains(&standby_sets);
            listed.values().try_for_each(check_layers)?;
            if *self.plan_chains.entry(epoch).or_insert_with(|| listed.clone()) != listed {
                return Err(format!("the chains of plan {epoch} have changed since its commit"));
            }
            let mut usable =
                placement.chains.iter_rows().filter(|(id, chain)| id.is_listed_by(epoch) && plan.has_same_model(chain));
            if let Some((id, _)) = usable.find(|(id, _)| !listed.contains_key(id)) {
                return Err(format!("streams of plan {epoch} could use the chain {id}, which it does not list"));
            }
        }
        Ok(())
    }

    fn check_new_state(&mut self, state: &State) -> Result<(), String> {
        let is_descendant = state.version.generation == self.newest.version.generation
            && state.version > self.newest.version
            && !self.expects_fork;
        self.selections.check_state(state, is_descendant.then_some(&*self.newest))?;
        state.placements.iter().try_for_each(|(id, placement)| self.check_placement(state, *id, placement))
    }

    fn check_placement(
        &mut self,
        state: &State,
        deployment_id: DeploymentId,
        placement: &Placement,
    ) -> Result<(), String> {
        let plan_count = if deployment_id == DeploymentId::Default { 2 } else { usize::MAX };
        for (epoch, plan) in placement.plans.iter_rows().rev().take(plan_count) {
            let hash = ContentHash::hash_value(plan);
            if *self.plans.entry(epoch).or_insert(hash) != hash {
                return Err(format!("epoch {epoch} names two plans"));
            }
        }
        if placement.get_summary().problem.contains(INVALID_PROPOSAL_TEXT) {
            return Err(placement.get_summary().problem.clone());
        }
        if self.checked_standby_sets.insert(ContentHash::hash_value(&(&placement.standby_sets, &placement.chains))) {
            self.check_standby_sets(placement)?;
        }
        let (mut active_models, mut target_chains) = (BTreeSet::new(), BTreeMap::new());
        for (id, chain, status) in placement.list_chains() {
            // Nothing would ever free the memory that one of the two waits for.
            if status.is_target()
                && chain.stages.iter().any(|stage| *target_chains.entry(stage.node).or_insert(id) != id)
            {
                return Err(format!("a chain of epoch {} shares a node with another that is to remain", id.epoch));
            }
            if self.known_chains.insert(id) {
                if !self.plan_chains.get(&id.epoch).is_some_and(|listed| listed.contains_key(&id)) {
                    return Err(format!("no plan lists the chain {id}"));
                }
                check_layers(chain)?;
                chain.stages.iter().try_for_each(|stage| check_budget(state, stage.node))?;
            }
            let is_active = status.get_phase() == ChainPhase::Active;
            active_models.extend(is_active.then_some(chain.model));
            // The standby of a draining chain loads during an outage.
            if (is_active || !status.is_pending() && status.outage_start_ms.is_none())
                && !chain.stages.iter().all(|stage| self.loaded_stages.contains(&(id, stage.node)))
            {
                return Err(format!("a chain of epoch {} is active before its stages have loaded", id.epoch));
            }
        }
        if active_models.len() > 1 { Err("chains of two models are active".into()) } else { Ok(()) }
    }
}

/// The true profile, as opposed to the committed one.
fn get_profile(chain: &Chain) -> Arc<ModelProfile> {
    build_workload(chain.model.0[0]).profile
}

fn check_layers(chain: &Chain) -> Result<(), String> {
    let layer_count = get_profile(chain).layers.len() as u32;
    let list_shares =
        |layer| chain.stages.iter().filter(move |stage| stage.get_layers().contains(&layer)).map(|stage| stage.share);
    let first_members = chain.stages.iter().filter(|stage| stage.share.is_first());
    let is_complete = first_members.flat_map(|stage| stage.get_layers()).eq(0..layer_count)
        && (0..layer_count).all(|layer| Share::is_partition(list_shares(layer)));
    match is_complete {
        true => Ok(()),
        false => Err(format!("a chain of epoch {} does not cover each of {layer_count} layers once", chain.epoch)),
    }
}

/// Counts weights and cache from each chain's model, without the planner's accounting.
fn check_budget(state: &State, node: NodeId) -> Result<(), String> {
    let count_chain_bytes = |chain: &Chain| {
        let profile = get_profile(chain);
        let count_stage_bytes = |stage: &Stage| {
            let select_bytes = |byte_count: u64, share: Share| {
                byte_count * share.select_range(PART_COUNT as usize).len() as u64 / u64::from(PART_COUNT)
            };
            // Nothing but experts can be on disk only.
            let expert_bytes = u64::from(stage.layer_count) * select_bytes(profile.layers[0].expert_bytes, stage.share);
            let parts = stage.list_shard_shares(profile.layers.len() as u32);
            parts.map(|(key, share)| select_bytes(get_shard_disk_bytes(&profile, key), share)).sum::<u64>()
                + u64::from(stage.layer_count * chain.slot_count * chain.context_tokens)
                    * select_bytes(profile.layers[0].kv_bytes_per_token, stage.share)
                - stage.get_on_disk_bytes().min(expert_bytes)
        };
        chain.stages.iter().filter(|stage| stage.node == node).map(count_stage_bytes).sum::<u64>()
    };
    let mut assigned_bytes = state.drafters.get_row(&node).map_or(0, |drafter| drafter.memory.get_total_bytes());
    for (id, placement) in &state.placements {
        let target_bytes: u64 = placement.list_target_chains().map(|(_, chain, _)| count_chain_bytes(chain)).sum();
        // A superseded chain of an added model keeps its memory from the other models for as long as it serves.
        let serving =
            placement.list_chains().filter(|(_, _, status)| *id != DeploymentId::Default && status.is_serving());
        assigned_bytes += target_bytes.max(serving.map(|(_, chain, _)| count_chain_bytes(chain)).sum());
    }
    match state.nodes.get_row(&node).map_or(0, |record| record.budget_bytes) {
        budget_bytes if assigned_bytes <= budget_bytes => Ok(()),
        budget_bytes => Err(format!("a plan assigns {assigned_bytes} bytes, over the budget of {budget_bytes}")),
    }
}

impl World {
    pub fn list_views(&self) -> impl Iterator<Item = &ControlView> {
        self.machines.iter().filter_map(|machine| Some(&*machine.get_running_process()?.view))
    }

    /// The slots of the chains that would answer a request: active at their first stage, with every hop working.
    pub fn count_serving_slots(&self) -> u32 {
        let is_serving = |id: &ChainId, chain: &Chain| {
            let is_working = |(from, to)| {
                let report = self.find_process(from).and_then(|process| process.worker.report.get(id));
                self.can_nodes_connect(from, to) && matches!(report, Some(ChainReport::Loaded { is_linked: true, .. }))
            };
            let first_view = self.find_process(chain.stages[0].node).map(|process| &process.view);
            list_links(chain).into_iter().all(is_working)
                && first_view.is_some_and(|view| {
                    view.chains.iter().any(|chain| chain.id == *id && chain.phase == ChainPhase::Active)
                })
        };
        self.checker
            .newest
            .get_default_placement()
            .chains
            .iter_rows()
            .filter(|(id, chain)| is_serving(id, chain))
            .map(|(_, chain)| chain.slot_count)
            .sum()
    }

    /// Whether every running node is confirmed, has a leader and has synced the newest state, whose voters all run.
    pub fn has_converged(&self) -> bool {
        let newest = &self.checker.newest;
        let mut running = self.machines.iter().filter(|machine| machine.get_running_process().is_some());
        self.list_views().all(|view| view.is_confirmed && view.leader.is_some())
            && running.all(|machine| machine.disks.last().is_some_and(|disk| disk.committed.version == newest.version))
            && newest.header.voters.outgoing.is_empty()
            && newest.header.voters.iter_nodes().all(|voter| self.find_process(voter).is_some())
    }

    /// Whether the requested model is served, and no chain is pending, draining or broken.
    pub fn has_recovered(&self) -> bool {
        let is_settled = |view: &ControlView| {
            view.workload == view.requested_workload
                && view.chains.iter().all(|chain| chain.phase == ChainPhase::Active && !chain.is_broken)
        };
        self.has_converged() && self.list_views().all(is_settled) && self.count_serving_slots() > 0
    }

    pub fn has_all_slots(&self) -> bool {
        let session_count = self.list_views().find_map(|view| Some(view.workload.as_ref()?.session_count));
        session_count == Some(self.count_serving_slots()) && self.has_recovered()
    }
}
