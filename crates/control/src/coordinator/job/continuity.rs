//! Plans that keep a cluster serving through a change of workload, where a first plan with all slots would not.

use super::{PlanJob, is_chain_for};
use crate::state::WorkloadRole;
use layerpool_planner::{
    ChainLayout, Change, ChangeKind, CurrentChain, Decision, Inputs, Planner, PolicyState, Workload,
    compute_stage_memory, is_over_budget, list_hops,
};
use layerpool_types::{ChainPhase, Stage};
use std::sync::Arc;

impl PlanJob {
    /// If `requested` differs from the served workload in the model's metadata alone, returns the change to chains with
    /// the layouts of `chains`. It moves no weights, and is possible while slots are missing.
    pub(super) fn plan_reload(&self, requested: &Workload, chains: &[CurrentChain]) -> Option<Decision> {
        let served =
            self.state.workloads.get_row(&WorkloadRole::Served).filter(|served| served.model != requested.model)?;
        let has_same_options = served.is_same_request(&Workload { model: served.model, ..requested.clone() });
        let pool = self.build_pool(requested);
        if !has_same_options || !pool.equivalent_models.contains(&served.model) || chains.is_empty() {
            return None;
        }
        // A chain may be faulty merely because its source no longer has the old metadata, so its parts are checked.
        let copy_layout = |current: &CurrentChain| {
            let (chain, mut layout) = (&current.chain, ChainLayout::from(&current.chain));
            for stage in &mut layout.stages {
                stage.memory = compute_stage_memory(
                    &requested.profile,
                    stage.get_layers(),
                    chain.slot_count,
                    chain.context_tokens,
                );
            }
            let can_load = |stage: &Stage| {
                pool.nodes.get(&stage.node).is_some_and(|node| {
                    node.is_present
                        && !node.availability.has_freed_memory()
                        && !is_over_budget(&layout.stages, stage.node, node.budget_bytes)
                        && stage.list_shards(chain.get_layer_count()).all(|key| node.shards.contains(&key))
                })
            };
            let has_failed_hop = list_hops(&layout.stages)
                .any(|hop| pool.hops.get(&hop).is_some_and(|measurement| measurement.link.is_none()));
            (is_chain_for(chain, served) && !has_failed_hop && layout.stages.iter().all(can_load)).then_some(layout)
        };
        let change = Change {
            kind: ChangeKind::Formation,
            replaced: (0..chains.len()).collect(),
            added: chains.iter().map(copy_layout).collect::<Option<_>>()?,
            transfer_bytes: 0,
            transfer_seconds: 0.0,
            reload_seconds: 0.0,
            required_disk_bytes: Default::default(),
            unmeasured_hops: Vec::new(),
            reason: format!("the metadata of {} has changed", requested.profile.name),
        };
        Some(Decision { changes: vec![change], ..Decision::default() })
    }

    /// If a change of workload has retired the served workload's chains and its own cannot load, returns the served
    /// workload and new chains for it, with as many slots as fit. A repair would need one of its chains as a base.
    pub(super) fn plan_fallback(
        &self,
        policy: &PolicyState,
        chains: &[CurrentChain],
    ) -> Option<(&Arc<Workload>, Vec<Change>)> {
        let served = self.state.workloads.get_row(&WorkloadRole::Served)?;
        let has_active_chain = self.state.statuses.iter_rows().any(|(_, status)| status.phase == ChainPhase::Active);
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
}
