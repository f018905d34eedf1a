//! Puts the repair of a broken chain before a planned change, whose transfer may take hours.

use super::{PlanJob, Proposal, is_chain_for};
use crate::{
    coordinator::{preconditions::Preconditions, succession::abort_planned_changes},
    deployment::Placement,
};
use layerpool_planner::{
    ChainLayout, ChangeKind, Decision, Inputs, PlacementError, Planner, PolicyState, Workload,
    estimate_transfer_seconds,
};
use layerpool_types::{ChainId, ChainPhase};
use std::{collections::BTreeSet, sync::Arc};

/// A repair with a transfer of at most this duration precedes any transfer of another model, whose estimate may rest
/// on an outdated link measurement.
const SHORT_TRANSFER_SECONDS: f64 = 30.0;

impl PlanJob {
    /// Returns the repairs of the served workload if they save streams, or restore service sooner than the planned
    /// change, which is pending or in `requested_decision`. While they load, the proposal is empty, so the change waits.
    pub(super) fn plan_served_repair(
        &self,
        planner: &mut Planner,
        policy: &PolicyState,
        requested_decision: &Decision,
    ) -> Option<Proposal> {
        let conditions = Some(&self.preconditions.served_chains).filter(|conditions| !conditions.is_empty())?;
        let (deployment, conflicting_chains) = abort_planned_changes(&self.deployment);
        let formation = requested_decision.changes.iter().find(|change| change.kind == ChangeKind::Formation);
        let requested = &self.preconditions.workloads[0];
        let change_seconds = match formation {
            Some(formation) => formation.transfer_seconds,
            None if conflicting_chains.is_empty() || self.has_independent_repairs(&deployment, requested_decision) => {
                return None;
            }
            None if conflicting_chains
                .iter()
                .any(|id| self.preconditions.chains.get(id).is_some_and(|chain| chain.is_faulty)) =>
            {
                f64::INFINITY
            }
            None => self.estimate_fetch_seconds(policy, &conflicting_chains),
        };

        let (served, chains) = (deployment.served.as_ref()?, self.list_current_chains(conditions));
        let has_streams = chains.iter().any(|current| current.stream_epoch.is_some());
        if change_seconds == 0.0 && !has_streams || !chains.iter().all(|current| is_chain_for(&current.chain, served)) {
            return None;
        }
        // A lower session count becomes the served one before its chains are active.
        let session_count = served.session_count.max(chains.iter().map(|current| current.chain.slot_count).sum());
        let workload = Arc::new(Workload { session_count, ..Workload::clone(served) });
        let mut pool = self.build_pool_for_placement(&deployment, &workload);
        let working_stages =
            chains.iter().filter(|current| !current.is_broken).flat_map(|current| &current.chain.stages);
        let working_nodes = BTreeSet::from_iter(working_stages.map(|stage| stage.node));
        for id in self.unusable_nodes.difference(&working_nodes) {
            pool.nodes.entry(*id).and_modify(|node| node.is_present = false);
        }
        let inputs = Inputs { workload: &workload, pool: &pool, chains: &chains };
        let Decision { mut changes, error, .. } = planner.decide_changes(policy, self.clock_ms, inputs);
        changes.retain(|change| change.kind == ChangeKind::Repair);

        let loading = chains.iter().filter(|current| current.phase == ChainPhase::Pending && !current.is_broken);
        let added = changes.iter().flat_map(|change| change.added.clone());
        let layouts = Vec::from_iter(loading.map(|current| ChainLayout::from(&current.chain)).chain(added));
        let repair_seconds = estimate_transfer_seconds(policy, self.clock_ms, inputs, &layouts);
        let saves_streams = changes.iter().any(|change| change.saves_streams(&chains));
        let is_sooner = repair_seconds < change_seconds
            || served.model != requested.model && repair_seconds <= SHORT_TRANSFER_SECONDS;
        let is_possible = !layouts.is_empty() && !matches!(error, Some(PlacementError::NoSource { .. }));
        (is_possible && (is_sooner || saves_streams)).then(|| Proposal {
            preconditions: self.preconditions.clone(),
            workload,
            decision: Decision { changes, ..Decision::default() },
            chain_ids: conditions.keys().copied().collect(),
            conflicting_chains,
            problem: String::new(),
            shortfall_bytes: 0,
        })
    }

    /// Whether `decision` repairs every faulty chain of `served_placement` beside the planned changes of other chains.
    fn has_independent_repairs(&self, served_placement: &Placement, decision: &Decision) -> bool {
        let Preconditions { chains, served_chains, .. } = &self.preconditions;
        let repairs = decision.changes.iter().filter(|change| change.kind == ChangeKind::Repair);
        let ids = Vec::from_iter(chains.keys());
        let repaired = BTreeSet::from_iter(repairs.flat_map(|change| &change.replaced).map(|index| ids[*index]));
        served_chains.iter().all(|(id, condition)| match condition.is_faulty {
            true => repaired.contains(id),
            false => chains.contains_key(id) || served_placement.has_status(id, |status| !status.is_pending()),
        })
    }

    /// The remaining transfer time of the pending chains `ids`, each of which may be for either workload.
    fn estimate_fetch_seconds(&self, policy: &PolicyState, ids: &[ChainId]) -> f64 {
        let estimate_seconds = |workload: &Arc<Workload>| {
            let chains = ids
                .iter()
                .filter_map(|id| self.deployment.chains.get_row(id))
                .filter(|chain| is_chain_for(chain, workload));
            let layouts = Vec::from_iter(chains.map(|chain| ChainLayout::from(&**chain)));
            let inputs = Inputs { workload, pool: &self.build_pool(workload), chains: &[] };
            estimate_transfer_seconds(policy, self.clock_ms, inputs, &layouts)
        };
        self.preconditions.workloads.iter().map(estimate_seconds).fold(0.0, f64::max)
    }
}
