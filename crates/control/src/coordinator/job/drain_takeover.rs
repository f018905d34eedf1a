//! Saves the streams of a draining chain that has lost a stage, where their plan lists no chain that works.
//!
//! A standby of their plan replaces that chain's successor. Every later plan lists it too, so all streams can use it. The
//! change that caused the drain is then planned again.

use super::{PlanJob, Proposal, is_chain_for};
use layerpool_planner::{CurrentChain, Decision, Inputs, PolicyState, plan_takeover};
use layerpool_types::{Availability, ChainId};

impl PlanJob {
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
        let workload = &self.preconditions.workloads[0];
        let chain = self.state.chains.get_row(&id).filter(|chain| is_chain_for(chain, workload))?;
        let chain_ids = Vec::from_iter(self.preconditions.chains.keys().copied());
        let is_successor =
            |other| self.state.statuses.get_row(other).is_some_and(|status| status.predecessor == Some(id));
        let index = chain_ids.iter().position(|other| chain_ids.len() == 1 || is_successor(other))?;

        let mut chains = chains.to_vec();
        let listed = self.state.iter_open_listings().flat_map(|listing| listing.list_chains());
        let standbys = listed.filter(|other| {
            other.epoch <= stream_epoch && other.can_exchange_streams(chain) && !self.state.is_in_service(other)
        });
        chains[index].standbys = standbys.collect();
        // A node that awaits these streams anyway may keep serving them.
        let mut pool = self.build_pool(workload);
        for stage in chain.stages.iter().filter(|stage| self.is_draining_stage(&stage.node)) {
            if !self.members[&stage.node].facts.is_exiting {
                pool.nodes.entry(stage.node).and_modify(|node| node.availability = Availability::Available);
            }
        }
        let reason = format!("the draining chain {id} has lost a stage, and its answers need a standby");
        let change =
            plan_takeover(policy, self.clock_ms, Inputs { workload, pool: &pool, chains: &chains }, index, reason)?;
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
