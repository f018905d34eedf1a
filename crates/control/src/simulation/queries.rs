//! What scenarios ask about the newest committed state and the nodes' views.

use super::{
    World,
    machine::{LAYER_COUNT, SESSION_COUNT, get_machine_index},
};
use crate::chain_status::ChainStatus;
use layerpool_types::{Chain, ChainId, ChainPhase, ChainReport, DeploymentId, NodeId, ShardSet};
use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

impl World {
    pub fn is_fully_serving(&self) -> bool {
        self.count_serving_slots() == SESSION_COUNT
    }

    /// One line for each plan and each chain in service.
    pub fn describe_plans(&self) -> String {
        let state = &self.checker.newest;
        let plans = state.placements.values().flat_map(|placement| placement.plans.iter_rows());
        let chains = state.iter_all_chains().map(|(id, chain, status)| {
            let indexes = Vec::from_iter(chain.stages.iter().map(|stage| get_machine_index(stage.node)));
            format!("chain {id} of model {} on {indexes:?}: {:?}\n", chain.model.0[0], status.state)
        });
        plans.map(|(epoch, plan)| format!("plan {epoch}: {}\n", plan.reason)).chain(chains).collect()
    }

    /// With `LAYERPOOL_TRACE` set, prints `describe_plans` if it has changed.
    pub fn trace_plans(&self) {
        static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("LAYERPOOL_TRACE").is_some());
        thread_local!(static LAST_TEXT: Cell<String> = Cell::default());
        let text = IS_ENABLED.then(|| self.describe_plans());
        if let Some(text) = text.filter(|text| LAST_TEXT.replace(text.clone()) != *text) {
            println!("at {:.1?}:\n{text}", self.now);
        }
    }

    /// The chains of all added models.
    pub fn iter_added_chains(&self) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
        let placements = self.checker.newest.placements.iter().filter(|(id, _)| **id != DeploymentId::Default);
        placements.flat_map(|(_, placement)| placement.list_chains())
    }

    /// The active chain of each added model, if its first stage has linked.
    pub fn list_serving_added_chains(&self) -> Vec<ChainId> {
        let active = self.iter_added_chains().filter(|(_, _, status)| status.get_phase() == ChainPhase::Active);
        active.map(|(id, ..)| id).filter(|id| self.is_chain_linked(*id)).collect()
    }

    /// Starts a stream on each chain of `list_serving_added_chains`.
    pub fn start_added_streams(&mut self) {
        let ids = self.list_serving_added_chains();
        let streams = Vec::from_iter(ids.into_iter().filter_map(|id| self.build_stream(id)));
        self.streams.added = streams;
    }

    pub fn get_epoch(&self) -> u64 {
        self.checker.newest.header.epoch
    }

    /// Whether a plan has replaced a chain of the first one, as opposed to standby set more standbys.
    pub fn has_new_chain(&self) -> bool {
        self.checker.newest.get_default_placement().statuses.iter_rows().any(|(_, status)| status.epoch > 1)
    }

    /// Whether no stream has failed, and each is on a linked chain.
    pub fn is_stream_running(&self) -> bool {
        let running = &self.streams.running;
        self.streams.failure_count == 0
            && !running.is_empty()
            && running.iter().all(|stream| self.is_chain_linked(stream.chain_id))
    }

    pub fn list_chain_ids(&self) -> Vec<ChainId> {
        self.checker.newest.get_default_placement().chains.iter_rows().map(|(id, _)| id).collect()
    }

    pub fn list_stage_machines(&self) -> Vec<usize> {
        let stages =
            self.checker.newest.get_default_placement().chains.iter_rows().flat_map(|(_, chain)| &chain.stages);
        stages.map(|stage| get_machine_index(stage.node)).collect()
    }

    pub fn list_voter_machines(&self) -> BTreeSet<usize> {
        self.checker.newest.header.voters.iter_nodes().map(get_machine_index).collect()
    }

    /// A stage's machine other than the one with the model files.
    pub fn find_target(&self) -> usize {
        self.list_stage_machines().into_iter().find(|index| *index != 0).unwrap()
    }

    pub fn get_penalty(&self, node: NodeId) -> f64 {
        let state = &self.checker.newest;
        state.policy.get_row(&()).map_or(0.0, |policy| policy.get_node_penalty(node, state.header.clock_milliseconds))
    }

    pub fn list_phase_machines(&self, phase: ChainPhase) -> Vec<usize> {
        let chains = self
            .checker
            .newest
            .get_default_placement()
            .list_chains()
            .filter(|(_, _, status)| status.get_phase() == phase);
        chains.flat_map(|(_, chain, _)| &chain.stages).map(|stage| get_machine_index(stage.node)).collect()
    }

    pub fn has_phase(&self, phase: ChainPhase) -> bool {
        !self.list_phase_machines(phase).is_empty()
    }

    pub fn list_stage_shards(&self, index: usize) -> ShardSet {
        let stages =
            self.checker.newest.get_default_placement().chains.iter_rows().flat_map(|(_, chain)| &chain.stages);
        let own_stages = stages.filter(|stage| get_machine_index(stage.node) == index);
        own_stages.flat_map(|stage| stage.list_shards(LAYER_COUNT)).collect()
    }

    pub fn get_leader_index(&self) -> usize {
        get_machine_index(self.checker.newest.header.leader.unwrap())
    }

    pub fn is_chain_linked(&self, id: ChainId) -> bool {
        let chain = self.checker.newest.iter_all_chains().find(|(other_id, ..)| *other_id == id);
        let first_process = chain.and_then(|(_, chain, _)| self.find_process(chain.stages[0].node));
        let report = first_process.and_then(|process| process.worker.report.get(&id));
        matches!(report, Some(ChainReport::Loaded { is_linked: true, .. }))
    }

    /// Whether a router would end the waiting streams of the chain `id`.
    pub fn is_chain_lost(&self, id: ChainId) -> bool {
        let mut views = self.list_views().filter(|view| view.is_confirmed);
        views.any(|view| view.chains.iter().all(|chain| chain.id != id || chain.is_replaced))
    }
}
