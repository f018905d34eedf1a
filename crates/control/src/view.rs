//! What the rest of a node may know about the cluster's committed state.

use crate::Workload;
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, NodeId, ShardSet};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The newest committed state that this node has seen.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ControlView {
    /// Whether this node has confirmed, since its start, that its stored state is current. Until then it must
    /// neither load nor serve a chain. It never reverts to `false`.
    pub is_confirmed: bool,
    /// `None` while no leader is alive.
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    /// The voters to switch on. Empty while a leader is alive.
    pub missing_voters: Vec<NodeId>,
    /// The newest epoch that has activated; zero before the first.
    pub active_epoch: u64,
    /// The workload of the active chains, or the requested one before any chain has activated.
    pub workload: Option<Arc<Workload>>,
    /// The argument of the latest `set_model`. It differs from `workload` during a change of model.
    pub requested_workload: Option<Arc<Workload>>,
    /// Ordered by epoch.
    pub chains: Vec<ChainView>,
    pub condition: ClusterCondition,
    /// One sentence on what the cluster is doing or waiting for.
    pub explanation: String,
    /// Memory that the pool lacks for `requested_workload`; zero when it fits.
    pub shortfall_bytes: u64,
    /// Chain members without which the remaining nodes could not hold the model.
    pub indispensable_nodes: Vec<NodeId>,
    /// Every node that was ever admitted, including absent and removed ones.
    pub nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    /// Shards of `workload` that this node should copy to its disk in the background.
    pub backup_shards: ShardSet,
    /// The most recent plans, oldest first.
    pub plans: Vec<Arc<PlanRecord>>,
}

impl ControlView {
    /// The workload, served or requested, whose manifest hash is `model`.
    pub fn find_workload(&self, model: ContentHash) -> Option<&Arc<Workload>> {
        self.workload.iter().chain(&self.requested_workload).find(|workload| workload.model == model)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ChainView {
    pub id: ChainId,
    pub chain: Arc<Chain>,
    pub phase: ChainPhase,
    /// The leader has seen a stage or a hop fail. The stages keep running, since the chain may relink.
    pub is_broken: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClusterCondition {
    /// There is no model, too little memory or no quorum.
    #[default]
    Waiting,
    Loading,
    /// At least one active chain is intact.
    Serving,
    /// A chain has served, and none is intact now.
    Repairing,
}

/// The durable record of an admitted node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: String,
    /// The declared budget that the latest plan naming this node was checked against.
    pub budget_bytes: u64,
    /// Why the node is or is not used.
    pub reason: String,
    pub is_removed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanRecord {
    pub epoch: u64,
    pub unix_seconds: u64,
    /// Why the plan was made.
    pub reason: String,
    /// The chains that the plan created.
    pub chains: Vec<Arc<Chain>>,
}
