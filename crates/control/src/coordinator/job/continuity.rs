//! Plans that keep a cluster serving through a change of workload, where a first plan with all slots would not.

use super::{PlanJob, is_chain_for};
use layerpool_planner::{Change, CurrentChain, Inputs, Planner, PolicyState, Workload};
use layerpool_types::{Availability, ChainPhase, NodeId};
use std::sync::Arc;

impl PlanJob {
    /// If a change of workload has retired the served workload's chains and its own cannot load, returns the served
    /// workload and new chains for it, with as many slots as fit. A repair would need one of its chains as a base.
    pub(super) fn plan_fallback(
        &self,
        policy: &PolicyState,
        chains: &[CurrentChain],
    ) -> Option<(&Arc<Workload>, Vec<Change>)> {
        let served = self.state.get_served_workload()?;
        let has_active_chain =
            self.state.statuses.iter_rows().any(|(_, status)| status.get_phase() == ChainPhase::Active);
        if has_active_chain || chains.iter().any(|current| !current.is_broken || is_chain_for(&current.chain, served)) {
            return None;
        }
        let pool = self.build_pool(served);
        let plan_slots = |session_count| {
            let workload = Workload { session_count, ..Workload::clone(served) };
            let inputs = Inputs { workload: &workload, pool: &pool, chains };
            Some(Planner::default().decide_changes(policy, self.clock_ms, inputs).changes).filter(|all| !all.is_empty())
        };
        let (mut changes, mut min_count, mut max_count) = (plan_slots(1)?, 1, served.session_count);
        while min_count < max_count {
            let count = (min_count + max_count).div_ceil(2);
            match plan_slots(count) {
                Some(larger) => (changes, min_count) = (larger, count),
                None => max_count = count - 1,
            }
        }
        Some((served, changes))
    }

    /// While every chain is broken, a draining node that still has layers counts as available, as it does while no other
    /// has room for them. Its drain continues once one has.
    pub(super) fn plan_repair_with_draining_nodes(
        &self,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Vec<Change> {
        let is_draining = |id: &NodeId| {
            let facts = self.members.get(id).map(|member| &member.facts);
            facts.is_some_and(|facts| facts.availability == Availability::Draining && !facts.is_exiting)
        };
        let stages = self.state.chains.iter_rows().flat_map(|(_, chain)| &chain.stages);
        let nodes = Vec::from_iter(stages.map(|stage| stage.node).filter(is_draining));
        if nodes.is_empty()
            || chains.iter().any(|current| !current.is_broken)
            || self.state.statuses.iter_rows().any(|(_, status)| status.is_serving())
        {
            return Vec::new();
        }
        let mut pool = self.build_pool(workload);
        for id in nodes {
            pool.nodes.entry(id).and_modify(|node| node.availability = Availability::Available);
        }
        Planner::default().decide_changes(policy, self.clock_ms, Inputs { workload, pool: &pool, chains }).changes
    }
}
