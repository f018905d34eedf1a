//! The plan history.

use super::{DisplayNames, StatusBuilder, describe_chain};
use layerpool_api as api;
use layerpool_control::{ControlView, PlanRecord};
use layerpool_membership::MemberMap;
use layerpool_types::Chain;

impl StatusBuilder {
    /// The added models' plans come first, so that the last entry is the default model's newest.
    pub fn list_plans(&self) -> Vec<api::PlanRecord> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let names = DisplayNames::new(&view, &members);
        let mut plans = Vec::from_iter(view.deployments.iter().skip(1).flat_map(|deployment| &deployment.plans));
        plans.sort_by_key(|plan| plan.epoch);
        let plans = plans.into_iter().chain(&view.plans);
        plans.map(|plan| self.describe_record(&view, &members, &names, plan)).collect()
    }

    pub fn find_plan(&self, epoch: u64) -> Option<api::PlanRecord> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let names = DisplayNames::new(&view, &members);
        let (deployment, plan) = (view.deployments.iter())
            .find_map(|deployment| Some((deployment, deployment.plans.iter().find(|plan| plan.epoch == epoch)?)))?;
        let newest_chains = deployment.list_plan_chains(deployment.plans.last()?)?;
        let chains = deployment.list_plan_chains(plan)?.into_iter().map(|(id, chain)| {
            match deployment.chains.iter().find(|current| current.id == id) {
                Some(current) => {
                    api::ChainStatus { epoch: id.epoch, ..self.describe_current_chain(current, &members, &names) }
                }
                None if newest_chains.contains_key(&id) => describe_chain(&chain, api::ChainState::Standby, &names),
                None => describe_chain(&chain, api::ChainState::Retired, &names),
            }
        });
        Some(describe_plan(plan, chains))
    }

    /// Each chain has the epoch of `plan`, so that only its state changes after the commit.
    fn describe_record(
        &self,
        view: &ControlView,
        members: &MemberMap,
        names: &DisplayNames,
        plan: &PlanRecord,
    ) -> api::PlanRecord {
        let describe_recorded = |chain: &Chain| {
            let mut chains = view.iter_chains().map(|(_, chain)| chain);
            let status = match chains.find(|current| *current.chain == *chain && current.epoch <= plan.epoch) {
                Some(current) => self.describe_current_chain(current, members, names),
                None => describe_chain(chain, api::ChainState::Retired, names),
            };
            api::ChainStatus { epoch: plan.epoch, ..status }
        };
        describe_plan(plan, plan.chains.iter().map(|chain| describe_recorded(chain)))
    }
}

fn describe_plan(plan: &PlanRecord, chains: impl Iterator<Item = api::ChainStatus>) -> api::PlanRecord {
    let &PlanRecord { epoch, unix_seconds, .. } = plan;
    api::PlanRecord {
        epoch,
        hash: plan.compute_hash(),
        unix_seconds,
        reason: plan.reason.clone(),
        chains: chains.collect(),
    }
}
