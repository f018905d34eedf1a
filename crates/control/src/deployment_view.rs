//! What the rest of a node may know about one deployment.

use crate::{ChainView, ListingView, PlanRecord};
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
    pub listings: Vec<ListingView>,
    /// The most recent plans, oldest first.
    pub plans: Vec<Arc<PlanRecord>>,
    /// `listings` is complete for the plans from this epoch on.
    pub complete_epoch: u64,
}

impl DeploymentView {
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
        (plan.epoch >= self.complete_epoch).then(|| plan.select_chains(&self.listings))
    }

    /// The standbys that are meant for the chain `id`.
    pub fn list_standbys(&self, id: ChainId) -> impl Iterator<Item = Chain> {
        let listings = self.listings.iter().filter(move |listing| listing.chain_id == id && listing.is_current());
        listings.flat_map(ListingView::list_standbys)
    }
}
