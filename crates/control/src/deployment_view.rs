//! What the rest of a node may know about one deployment.

use crate::{
    ChainView, PlanRecord, StandbySetView,
    chain_status::ChainState,
    deployment::Deployment,
    members::{Members, is_alive},
    view::is_chain_for,
};
use layerpool_planner::Workload;
use layerpool_types::{Chain, ChainId, ChainPhase, DeploymentId, ModelKey};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeploymentView {
    pub id: DeploymentId,
    /// The workload for which new requests are tokenized. `None` before the first `model set`, and after `model remove`.
    pub workload: Option<Arc<Workload>>,
    /// The newest epoch that has activated; zero before the first.
    pub active_epoch: u64,
    /// The chains in service, ordered by `ChainView::epoch`. Draining ones may have an earlier model.
    pub chains: Vec<ChainView>,
    /// The standbys of `chains`, and what earlier plans have listed.
    pub standby_sets: Vec<StandbySetView>,
    /// The most recent plans, oldest first.
    pub plans: Vec<Arc<PlanRecord>>,
    /// `standby_sets` is complete for the plans from this epoch on.
    pub complete_epoch: u64,
}

impl DeploymentView {
    /// `gossip` is present while there is no leader. The committed flags are then stale, and it is the only evidence.
    pub(crate) fn new(deployment: &Deployment, gossip: Option<&Members>, is_confirmed: bool) -> Self {
        let has_absent_stage = |chain: &Chain| {
            gossip.is_some_and(|members| chain.stages.iter().any(|stage| !is_alive(members, &stage.node)))
        };
        // Without a leader no pending chain can activate, so draining chains serve unless an active one can.
        let suspends_drains = gossip.is_some()
            && (deployment.list_chains())
                .all(|(_, chain, status)| status.get_phase() != ChainPhase::Active || has_absent_stage(chain));
        // Once the last draining chain is gone, only the pending ones can serve. Their first stages admit when linked.
        let is_complete =
            |chain: &Chain, workload: &Workload| is_chain_for(chain, workload) && !has_absent_stage(chain);
        let pending_workload = deployment
            .iter_workloads()
            .filter(|_| gossip.is_some() && is_confirmed && deployment.has_only_pending_chains())
            .find(|workload| deployment.chains.iter_rows().any(|(_, chain)| is_complete(chain, workload)));
        let active_epoch = deployment.get_summary().active_epoch;
        let chains = deployment.list_chains().map(|(id, chain, status)| {
            let is_resumed =
                suspends_drains && status.get_phase() == ChainPhase::Draining && deployment.is_served(chain);
            let is_activated = pending_workload.is_some_and(|workload| is_complete(chain, workload));
            let mut active_plans = deployment.plans.iter_rows().rev().filter(|(epoch, _)| *epoch <= active_epoch);
            let is_awaited = |epoch: u64| deployment.has_any_status(|other| other.is_pending() && other.epoch == epoch);
            let newest_plan = active_plans.find(|(epoch, plan)| {
                plan.chains.first().is_some_and(|own| own.can_exchange_streams(chain))
                    || plan.has_same_model(chain) && is_awaited(*epoch)
            });
            ChainView {
                id,
                chain: chain.clone(),
                epoch: status.epoch,
                request_epoch: newest_plan.map_or(0, |(epoch, _)| epoch).max(status.epoch),
                predecessor: status.predecessor,
                phase: if is_resumed || is_activated { ChainPhase::Active } else { status.get_phase() },
                is_broken: gossip.is_none() && status.is_broken()
                    || has_absent_stage(chain)
                    || deployment.find_chain_error(chain).is_some(),
                is_replaced: status.state == ChainState::Replaced,
                hops: status.hops.clone(),
            }
        });
        let mut chains = Vec::from_iter(chains);
        chains.sort_by_key(|chain| chain.epoch);
        Self {
            id: deployment.id,
            workload: pending_workload.or(deployment.served.as_ref()).or(deployment.requested.as_ref()).cloned(),
            active_epoch,
            chains,
            standby_sets: deployment.iter_standby_sets().collect(),
            plans: deployment.plans.iter_rows().map(|(_, plan)| plan.clone()).collect(),
            complete_epoch: deployment.get_summary().complete_epoch,
        }
    }

    /// Shortens the context of `key` to that of each pending chain to which a new stream may have to move.
    pub fn limit_context(&self, key: ModelKey) -> ModelKey {
        let successors = self.chains.iter().filter(|other| {
            other.phase == ChainPhase::Pending && other.epoch <= self.active_epoch && other.chain.model == key.hash
        });
        let context_tokens = successors.map(|other| other.chain.context_tokens).fold(key.context_tokens, u32::min);
        ModelKey { context_tokens, ..key }
    }

    /// Every chain on which a request of `plan` may run, unless some have left the history.
    pub fn list_plan_chains(&self, plan: &PlanRecord) -> Option<BTreeMap<ChainId, Chain>> {
        (plan.epoch >= self.complete_epoch).then(|| plan.select_chains(&self.standby_sets))
    }

    /// The standbys that are meant for the chain `id`.
    pub fn list_standbys(&self, id: ChainId) -> impl Iterator<Item = Chain> {
        let standby_sets = self.standby_sets.iter().filter(move |set| set.chain_id == id && set.is_current());
        standby_sets.flat_map(StandbySetView::list_standbys)
    }
}
