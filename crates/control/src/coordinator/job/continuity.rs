//! Plans that keep a cluster serving through a change of workload, where a first plan with all slots would not.

use super::{PlanJob, is_chain_for};
use crate::state::WorkloadRole;
use layerpool_planner::{Change, CurrentChain, Inputs, Planner, PolicyState, Workload};
use layerpool_types::ChainPhase;
use std::sync::Arc;

impl PlanJob {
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
