//! What a router knows of the committed chains.

use crate::stage::leases::ABSENCE_TIMEOUT;
use layerpool_types::{ChainId, ChainPhase, ContentHash, ModelKey, NodeId};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// How long a request waits for a broken chain while no node is absent. A restarted workstation needs minutes to load.
const RELINK_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// An active chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub chain: ChainId,
    pub model: ModelKey,
    pub first_node: NodeId,
    /// Broken chains are tried only when there is no other, since they may have relinked.
    pub is_broken: bool,
}

/// A chain that no repair replaces, so that streams may wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumableChain {
    pub chain: ChainId,
    pub model: ContentHash,
    pub context_tokens: u32,
    pub phase: ChainPhase,
    /// The chain whose place this one takes, and whose pages it has.
    pub predecessor: Option<ChainId>,
    pub first_node: NodeId,
    /// Present while new requests wait for the return of this broken chain.
    pub broken_since: Option<Instant>,
    pub has_absent_node: bool,
}

impl ResumableChain {
    /// Whether new requests for `model` still wait for this broken chain.
    pub(crate) fn may_return(&self, model: ContentHash) -> bool {
        self.model == model && self.broken_since.is_some_and(|start| start.elapsed() < ABSENCE_TIMEOUT)
    }

    pub(super) fn get_outage_timeout(&self) -> Duration {
        if self.has_absent_node { ABSENCE_TIMEOUT } else { RELINK_TIMEOUT }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoutingTable {
    pub routes: Vec<Route>,
    pub resumable_chains: Vec<ResumableChain>,
    /// Of the committed plans. A stream of another epoch is from a history that a merge has discarded.
    pub plan_epochs: Vec<u64>,
    /// The models of the committed chains that are still loading.
    pub loading_models: Vec<ModelKey>,
    /// The first stages that would get the retries of this node's clients after its loss, and lack their output.
    pub retry_nodes: BTreeSet<NodeId>,
    /// What the cluster is waiting for.
    pub explanation: String,
}

impl RoutingTable {
    pub fn find_resumable(&self, chain: ChainId) -> Option<&ResumableChain> {
        self.resumable_chains.iter().find(|resumable| resumable.chain == chain)
    }

    /// The intact routes of `model`, or else its broken ones.
    pub(super) fn list_routes(&self, model: ModelKey) -> Vec<Route> {
        let routes = self.routes.iter().copied().filter(|route| route.model == model);
        let (broken, intact): (Vec<Route>, Vec<Route>) = routes.partition(|route| route.is_broken);
        if intact.is_empty() { broken } else { intact }
    }

    /// Whether chains are active, and no active or loading one has `model`.
    pub(super) fn has_replaced_model(&self, model: ModelKey) -> bool {
        !self.routes.is_empty() && self.list_routes(model).is_empty() && !self.loading_models.contains(&model)
    }
}
