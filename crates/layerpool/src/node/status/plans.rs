//! The plan history, and the losses that standby chains cover.

use super::{DisplayNames, StatusBuilder, describe_chain};
use layerpool_api as api;
use layerpool_control::{ChainView, ControlView, PlanRecord};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{is_over_budget, sum_shard_disk_bytes};
use layerpool_types::{Availability, Chain, ChainPhase, NodeId, Stage};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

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

/// A ready standby counts before one with more slots that is still being copied.
pub(super) fn describe_coverage(
    view: &ControlView,
    members: &MemberMap,
    names: &DisplayNames,
) -> Vec<api::LossCoverage> {
    let list_nodes = |chain: &ChainView| BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node));
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    let used_nodes = BTreeSet::from_iter(chains.clone().flat_map(list_nodes));
    let mut coverage = BTreeMap::<NodeId, (u32, u64)>::new();
    for chain in chains {
        let Some(workload) = view.find_workload(chain.chain.model) else { continue };
        let own_nodes = list_nodes(chain);
        let sum_missing_bytes = |standby: &Chain, stage: &Stage| {
            let facts = &members.get(&stage.node).filter(|member| member.state != MemberState::Dead)?.facts;
            let is_spare = facts.availability == Availability::Available && !used_nodes.contains(&stage.node);
            let keys = stage.list_shards(standby.get_layer_count()).filter(|key| !facts.has_shard(standby.model, *key));
            ((is_spare || own_nodes.contains(&stage.node))
                && !is_over_budget(&standby.stages, stage.node, facts.budget_bytes))
            .then(|| if chain.chain.stages.contains(stage) { 0 } else { sum_shard_disk_bytes(&workload.profile, keys) })
        };
        let usable = Vec::from_iter(view.list_standbys(chain.id).filter_map(|standby| {
            Some((standby.stages.iter().map(|stage| sum_missing_bytes(&standby, stage)).sum::<Option<u64>>()?, standby))
        }));
        for node in &own_nodes {
            let covering = usable.iter().filter(|(_, standby)| standby.stages.iter().all(|stage| stage.node != *node));
            let counts = covering.map(|(missing_bytes, standby)| (standby.slot_count, *missing_bytes));
            let best = counts.max_by_key(|&(slot_count, missing_bytes)| (Reverse(missing_bytes), slot_count));
            coverage.insert(*node, best.unwrap_or_default());
        }
    }
    let describe_loss = |(node, (slot_count, missing_bytes))| api::LossCoverage {
        node: names.get_name(&node),
        slot_count,
        missing_bytes,
    };
    let mut losses = Vec::from_iter(coverage.into_iter().map(describe_loss));
    losses.sort_by(|a, b| a.node.cmp(&b.node));
    losses
}
