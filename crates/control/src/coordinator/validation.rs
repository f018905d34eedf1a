//! The leader's own check of chains against their models and the budgets, which does not rely on the planner.

use super::{
    Step,
    succession::{find_reserve_chain, remove_pending_chain},
};
use crate::deployment::Deployment;
use layerpool_planner::{ChainError, ChainLayout, MemoryCheck, Workload, is_over_budget};
use layerpool_types::{Chain, Stage};

/// Starts the problem that status shows while the planner proposes invalid chains.
pub(crate) const INVALID_PROPOSAL_TEXT: &str = "the planner proposed an invalid chain";

/// Checks a layout that is about to enter service, either as a new chain or as one of `reserve_chains`.
pub(super) fn check_layout(
    workload: &Workload,
    reserve_chains: &[Chain],
    layout: &ChainLayout,
) -> Result<(), ChainError> {
    match find_reserve_chain(reserve_chains, layout) {
        Some(chain) => workload.check_chain(chain, MemoryCheck::Sufficient),
        None => workload.check_chain(&layout.clone().into_chain(0, workload), MemoryCheck::Exact),
    }
}

/// Keeps the `standbys` that are valid for `workload` and fit the declared budgets.
pub(super) fn retain_valid_standbys(step: &Step, workload: &Workload, standbys: &mut Vec<ChainLayout>) {
    standbys.retain(|layout| {
        let fits_budget = |stage: &Stage| {
            let member = step.members.get(&stage.node);
            member.is_some_and(|member| !is_over_budget(&layout.stages, stage.node, member.facts.budget_bytes))
        };
        let result = check_layout(workload, &[], layout);
        result.inspect_err(|error| tracing::error!("{INVALID_PROPOSAL_TEXT}: {error}")).is_ok()
            && layout.stages.iter().all(fits_budget)
    });
}

/// Takes the invalid chains that an earlier release has committed out of service. Their streams end with an error,
/// and the planner replaces their slots.
pub(super) fn remove_invalid_chains(deployment: &mut Deployment) {
    for (id, chain, status) in deployment.clone().list_chains() {
        if let Some(error) = deployment.find_chain_error(chain) {
            tracing::warn!("removing the chain {id} of plan {}: {error}", status.epoch);
            remove_pending_chain(deployment, id, &[]);
            deployment.remove_chain(&id, false);
        }
    }
}
