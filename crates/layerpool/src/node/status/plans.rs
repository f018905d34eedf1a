//! The plan history.

use super::{DisplayNames, StatusBuilder, describe_chain};
use layerpool_api as api;
use layerpool_control::PlanRecord;
use layerpool_types::Chain;

impl StatusBuilder {
    pub fn list_plans(&self) -> Vec<api::PlanRecord> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let names = DisplayNames::new(&view, &members);
        let describe_recorded = |plan: &PlanRecord, chain: &Chain| match view
            .chains
            .iter()
            .find(|current| *current.chain == *chain && current.epoch <= plan.epoch)
        {
            Some(current) => self.describe_current_chain(current, &members, &names),
            None => api::ChainStatus { epoch: plan.epoch, ..describe_chain(chain, api::ChainState::Retired, &names) },
        };
        let plans = view.plans.iter();
        plans.map(|plan| describe_plan(plan, plan.chains.iter().map(|chain| describe_recorded(plan, chain)))).collect()
    }

    pub fn find_plan(&self, epoch: u64) -> Option<api::PlanRecord> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let names = DisplayNames::new(&view, &members);
        let plan = view.plans.iter().find(|plan| plan.epoch == epoch)?;
        let newest_chains = view.list_plan_chains(view.plans.last()?)?;
        let chains = view.list_plan_chains(plan)?.into_iter().map(|(id, chain)| {
            match view.chains.iter().find(|current| current.id == id) {
                Some(current) => self.describe_current_chain(current, &members, &names),
                None if newest_chains.contains_key(&id) => describe_chain(&chain, api::ChainState::Standby, &names),
                None => describe_chain(&chain, api::ChainState::Retired, &names),
            }
        });
        Some(describe_plan(plan, chains))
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
