//! Replaces a chain that has no fault by a standby that waiting streams need.

use super::{PlanJob, Proposal, is_chain_for};
use crate::{
    chain_status::ChainState, coordinator::preconditions::Preconditions, members::has_stage_shards, state::State,
};
use layerpool_planner::{
    Change, ChangeKind, CurrentChain, Decision, Inputs, Planner, PolicyState, Pool, Workload,
    estimate_transfer_seconds, get_required_budget_bytes, get_usable_bytes, is_over_budget, plan_reclamation,
    plan_takeover, sum_assigned_bytes,
};
use layerpool_types::{Availability, Chain, ChainId, ChainPhase, Stage};
use std::cell::LazyCell;

impl PlanJob {
    /// Replaces a pending chain whose transfer keeps streams waiting, once another chain of their plan has all its shards
    /// and as many slots, as after the lost machine's return.
    pub(super) fn plan_fetch_takeover(
        &self,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Option<Change> {
        let pool = LazyCell::new(|| self.build_pool(workload));
        self.preconditions.chains.keys().zip(chains).enumerate().find_map(|(index, (id, current))| {
            let ChainState::Pending { stream_epoch: Some(stream_epoch), .. } = self.state.statuses.get_row(id)?.state
            else {
                return None;
            };
            if current.is_broken || !is_chain_for(&current.chain, workload) || self.has_shards(&current.chain) {
                return None;
            }
            let mut standbys = self.list_stream_standbys(&current.chain, stream_epoch);
            standbys.retain(|standby| standby.slot_count >= current.chain.slot_count && self.has_shards(standby));
            let mut chains = standbys.first().map(|_| chains.to_vec())?;
            chains[index].standbys = standbys;
            let inputs = Inputs { workload, pool: &pool, chains: &chains };
            let reason = format!("answers wait for the shards of the chain {id}, and a standby has its own");
            let transfer_seconds = estimate_transfer_seconds(policy, self.clock_ms, inputs, &[(&current.chain).into()]);
            plan_takeover(policy, self.clock_ms, inputs, index, reason)
                .filter(|change| change.reload_seconds < transfer_seconds)
        })
    }

    /// Replaces a pending chain that has long waited for streams that cannot move to it, while an owner waits for memory,
    /// by a standby of their plan that has its shards and as many slots.
    pub(super) fn plan_overdue_takeover(
        &self,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Option<Change> {
        self.overdue_chains.iter().find_map(|(id, stream_epoch)| {
            let (chain, status) = self.state.chains.get_row(id).zip(self.state.statuses.get_row(id))?;
            let is_reclaimed = |stage: &Stage| {
                let budget_bytes = self.members.get(&stage.node).map_or(u64::MAX, |member| member.facts.budget_bytes);
                self.is_draining_stage(&stage.node) || is_over_budget(&chain.stages, stage.node, budget_bytes)
            };
            let index = self.preconditions.chains.keys().position(|other| status.successors == [*other])?;
            if !is_chain_for(chain, workload)
                || chains[index].chain.epoch <= *stream_epoch
                || !chain.stages.iter().any(is_reclaimed)
            {
                return None;
            }
            let mut standbys = self.list_stream_standbys(chain, *stream_epoch);
            standbys.retain(|standby| standby.slot_count == chains[index].chain.slot_count && self.has_shards(standby));
            let mut chains = standbys.first().map(|_| chains.to_vec())?;
            chains[index].standbys = standbys;
            let inputs = Inputs { workload, pool: &self.build_pool(workload), chains: &chains };
            let reason = format!("long answers keep the memory of the chain {id}, and a standby can continue them");
            plan_takeover(policy, self.clock_ms, inputs, index, reason)
        })
    }

    fn has_shards(&self, chain: &Chain) -> bool {
        has_stage_shards(&self.members, chain)
    }

    /// Moves layers, with all slots, out of the memory that the standby of a draining chain needs.
    pub(super) fn plan_memory_release(
        &self,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Vec<Change> {
        let Preconditions { reserved_bytes, full_nodes, .. } = &self.preconditions;
        if reserved_bytes.is_empty() {
            return Vec::new();
        }
        let mut pool = self.build_pool(workload);
        for (id, node) in pool.nodes.iter_mut() {
            let Some(byte_count) = reserved_bytes.get(id) else { continue };
            let stages = chains.iter().flat_map(|current| &current.chain.stages);
            // Stages that share weights with the standby may fit beside it, although the sum does not.
            let kept_bytes = if full_nodes.contains(id) { 0 } else { sum_assigned_bytes(stages, *id) };
            let free_bytes = get_usable_bytes(node.budget_bytes).saturating_sub(*byte_count);
            node.budget_bytes = get_required_budget_bytes(free_bytes.max(kept_bytes)).min(node.budget_bytes);
        }
        let inputs = Inputs { workload, pool: &pool, chains };
        let mut changes = Planner::default().decide_changes(policy, self.clock_ms, inputs).changes;
        changes.retain(|change| {
            let slot_count: u32 = change.replaced.iter().map(|index| chains[*index].chain.slot_count).sum();
            change.kind == ChangeKind::Drain
                && change.added.iter().map(|layout| layout.slot_count).sum::<u32>() >= slot_count
        });
        for change in &mut changes {
            change.reason = "the answers of a draining chain need the memory of their standby".into();
        }
        changes
    }

    /// Makes the draining nodes available whose chain in `state` has lost another stage and has streams. Such a node
    /// awaits those streams anyway, and their only standby may need it.
    pub(super) fn offer_draining_stages(&self, state: &State, pool: &mut Pool) {
        let Preconditions { chains, served_chains, faulty_drains, .. } = &self.preconditions;
        let conditions = chains.iter().chain(served_chains).filter(|(_, condition)| condition.stream_epoch.is_some());
        let ids = conditions.map(|(id, _)| id).chain(faulty_drains.keys());
        for stage in ids.filter_map(|id| state.chains.get_row(id)).flat_map(|chain| &chain.stages) {
            if self.is_draining_stage(&stage.node) && !self.members[&stage.node].facts.is_exiting {
                pool.nodes.entry(stage.node).and_modify(|node| node.availability = Availability::Available);
            }
        }
    }

    /// The chains that are not in service, and can continue the streams of the plan `stream_epoch` from `chain`.
    fn list_stream_standbys(&self, chain: &Chain, stream_epoch: u64) -> Vec<Chain> {
        let listed = self.state.iter_open_listings().flat_map(|listing| listing.list_chains());
        let standbys = listed.filter(|other| {
            other.epoch <= stream_epoch && other.can_exchange_streams(chain) && !self.state.is_in_service(other)
        });
        standbys.collect()
    }

    /// Saves the streams of a draining chain that has lost a stage, where their plan lists no chain that works.
    ///
    /// A standby of their plan replaces that chain's successor. Every later plan lists it too, so all streams can use it.
    /// The change that caused the drain is then planned again.
    pub(super) fn plan_drain_takeover(&self, policy: &PolicyState, chains: &[CurrentChain]) -> Option<Proposal> {
        let mut drains = self.preconditions.faulty_drains.iter();
        drains.find_map(|(id, stream_epoch)| self.plan_chain_takeover(policy, chains, *id, *stream_epoch))
    }

    fn plan_chain_takeover(
        &self,
        policy: &PolicyState,
        chains: &[CurrentChain],
        id: ChainId,
        stream_epoch: u64,
    ) -> Option<Proposal> {
        let workload = self.state.get_served_workload()?;
        let chain = self.state.chains.get_row(&id).filter(|chain| is_chain_for(chain, workload))?;
        let chain_ids = Vec::from_iter(self.preconditions.chains.keys().copied());
        let is_successor =
            |other| self.state.statuses.get_row(other).is_some_and(|status| status.predecessor == Some(id));
        let successor_index = chain_ids.iter().position(|other| chain_ids.len() == 1 || is_successor(other));
        let standbys = self.list_stream_standbys(chain, stream_epoch);
        let pool = self.build_pool(workload);
        let reason = format!("the draining chain {id} has lost a stage, and its answers need a standby");
        let replace_successor = |index: usize| {
            let mut chains = chains.to_vec();
            chains[index].standbys.clone_from(&standbys);
            plan_takeover(
                policy,
                self.clock_ms,
                Inputs { workload, pool: &pool, chains: &chains },
                index,
                reason.clone(),
            )
        };
        // After a change of sessions, the standbys may need the machines of several chains.
        let replace_overlapping_chains = || {
            let (standbys, stream_epoch) = (standbys.clone(), Some(stream_epoch));
            let draining =
                CurrentChain { standbys, stream_epoch, ..CurrentChain::new(Chain::clone(chain), ChainPhase::Draining) };
            let inputs = Inputs { workload, pool: &pool, chains: &[chains, &[draining]].concat() };
            plan_reclamation(policy, self.clock_ms, inputs, reason.clone()).filter(|_| chains.len() > 1)
        };
        let change = successor_index.and_then(replace_successor).or_else(replace_overlapping_chains)?;
        Some(Proposal {
            preconditions: self.preconditions.clone(),
            workload: workload.clone(),
            decision: Decision { changes: vec![change], ..Decision::default() },
            chain_ids,
            conflicting_chains: Vec::new(),
            problem: String::new(),
            shortfall_bytes: 0,
        })
    }
}
