//! Plans that keep a cluster serving where the usual rules would not.

use super::{PlanJob, is_chain_for};
use crate::{chain_status::ChainStatus, deployment::Placement};
use layerpool_planner::{Change, CurrentChain, Inputs, Planner, PolicyState, Pool, Workload};
use layerpool_types::{Availability, Chain, ChainPhase};
use std::sync::Arc;

impl PlanJob {
    /// Makes the draining nodes available whose chain in `placement` has lost another stage and has streams. Such a node
    /// awaits those streams anyway, and their only standby may need it.
    pub(super) fn offer_draining_stages(&self, placement: &Placement, pool: &mut Pool) {
        let conditions = self.preconditions.chains.iter().chain(&self.preconditions.served_chains);
        let ids = conditions.filter(|(_, condition)| condition.stream_epoch.is_some()).map(|(id, _)| id);
        self.offer_nodes(ids.filter_map(|id| placement.chains.get_row(id)), pool);
    }

    fn offer_nodes<'a>(&self, chains: impl Iterator<Item = &'a Arc<Chain>>, pool: &mut Pool) {
        for id in chains.flat_map(|chain| &chain.stages).map(|stage| stage.node) {
            if self.is_draining_stage(&id) && !self.members[&id].facts.is_exiting {
                pool.nodes.entry(id).and_modify(|node| node.availability = Availability::Available);
            }
        }
    }

    /// The changes that end an outage for which the planner has found no repair of `workload`, and their workload.
    ///
    /// A draining node that still has layers then counts as available, as it does while no other has room for them. If a
    /// change of workload has retired the served one's chains, it gets new ones, with as many slots as fit.
    pub(super) fn plan_restart(
        &self,
        policy: &PolicyState,
        workload: &Arc<Workload>,
        chains: &[CurrentChain],
    ) -> Option<(Arc<Workload>, Vec<Change>)> {
        if chains.iter().any(|current| !current.is_broken) || self.deployment.has_any_status(ChainStatus::is_serving) {
            return None;
        }
        let plan_changes = |workload: &Workload, pool: &Pool| {
            let changes =
                Planner::default().decide_changes(policy, self.clock_ms, Inputs { workload, pool, chains }).changes;
            Some(changes).filter(|changes| !changes.is_empty())
        };
        let (pool, mut extended_pool) = (self.build_pool(workload), self.build_pool(workload));
        self.offer_nodes(self.deployment.chains.iter_rows().map(|(_, chain)| chain), &mut extended_pool);
        if let Some(changes) = (extended_pool != pool).then(|| plan_changes(workload, &extended_pool)).flatten() {
            return Some((workload.clone(), changes));
        }
        let served = self.deployment.served.as_ref().filter(|served| {
            !self.deployment.has_any_status(|status| status.get_phase() == ChainPhase::Active)
                && !chains.iter().any(|current| is_chain_for(&current.chain, served))
        })?;
        let pool = self.build_pool(served);
        let plan_slots = |session_count| plan_changes(&Workload { session_count, ..Workload::clone(served) }, &pool);
        let session_counts = Vec::from_iter(1..=served.session_count);
        let fitting_count = session_counts.partition_point(|count| plan_slots(*count).is_some());
        Some((served.clone(), plan_slots(*session_counts[..fitting_count].last()?)?))
    }
}
