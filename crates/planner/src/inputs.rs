//! What the planner is given: the workload, the pool of nodes and the committed chains.

use layerpool_types::{
    Availability, Chain, ChainPhase, ComputeSpeed, ContentHash, DraftModel, LinkEstimate, ModelProfile, NodeFacts,
    NodeId, ShardKey, ShardSet, Share, ShareSet, TrafficTotals,
};
use serde::{Deserialize, Serialize};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What the cluster is asked to serve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// The hash of the model's manifest.
    pub model: ContentHash,
    pub profile: Arc<ModelProfile>,
    pub session_count: u32,
    pub context_tokens: u32,
    /// One chain in layer order that replaces the search. It is still checked against the budgets.
    pub forced_placement: Option<Vec<ForcedStage>>,
}

impl std::fmt::Display for Workload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} for {} sessions of {} tokens", self.profile.name, self.session_count, self.context_tokens)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedStage {
    /// A node's name.
    pub node: String,
    pub layer_count: u32,
    /// The members of a group follow each other, and have equal `layer_count`.
    #[serde(default)]
    pub share: Share,
}

impl ForcedStage {
    /// A stage without a group.
    pub fn new(node: String, layer_count: u32) -> Self {
        Self { node, layer_count, share: Share::WHOLE }
    }

    /// Counts each group's layers once.
    pub fn sum_layer_counts(stages: &[Self]) -> u64 {
        stages.iter().filter(|stage| stage.share.is_first()).map(|stage| u64::from(stage.layer_count)).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolNode {
    pub name: String,
    /// An absent node gets no layers. Its last known facts tell which machine to switch on.
    pub is_present: bool,
    pub availability: Availability,
    pub budget_bytes: u64,
    pub disk_budget_bytes: u64,
    /// The part of the disk budget that another model's chains pin, until this workload's chains have replaced them.
    pub other_model_disk_bytes: u64,
    /// A node without it keeps no experts on disk.
    pub disk_read_bytes_per_second: Option<u64>,
    /// A node without a measured speed gets no layers.
    pub speed: Option<ComputeSpeed>,
    /// `NodeFacts::exchange_microseconds`.
    pub exchange_microseconds: Option<u32>,
    /// The access link away from the node. `None` selects a pessimistic prior.
    pub uplink: Option<LinkEstimate>,
    /// The access link towards the node. `None` selects a pessimistic prior.
    pub downlink: Option<LinkEstimate>,
    /// The shards of the workload's model that the node can serve.
    pub shards: ShardSet,
    /// The shares of which it stores slices.
    pub slices: ShareSet,
    pub traffic: TrafficTotals,
}

impl PoolNode {
    /// Whether the node has the whole shard or the slice of `share`.
    pub fn has_share(&self, key: ShardKey, share: Share) -> bool {
        self.shards.contains(&key) || self.slices.contains(&(key, share))
    }

    /// The planner's view of a member that declares `facts`, for the model whose manifest hash is `model`.
    pub fn from_facts(
        facts: &NodeFacts,
        model: ContentHash,
        is_present: bool,
        (uplink, downlink): (Option<LinkEstimate>, Option<LinkEstimate>),
    ) -> Self {
        let holdings = facts.holdings.iter().filter(|(hash, _)| *hash == model);
        let slices = facts.slice_holdings.iter().filter(|(hash, ..)| *hash == model);
        Self {
            name: facts.name.clone(),
            is_present,
            availability: facts.availability,
            budget_bytes: facts.budget_bytes,
            disk_budget_bytes: facts.disk_budget_bytes,
            other_model_disk_bytes: 0,
            disk_read_bytes_per_second: facts.disk_read_bytes_per_second,
            speed: facts.compute_available_speed(),
            exchange_microseconds: facts.exchange_microseconds,
            uplink,
            downlink,
            shards: holdings.flat_map(|(_, keys)| keys).copied().collect(),
            slices: slices.flat_map(|(_, share, keys)| keys.iter().map(|&key| (key, *share))).collect(),
            traffic: facts.traffic,
        }
    }
}

/// The latest direct measurement of one direction between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopMeasurement {
    /// `None` if the connection failed.
    pub link: Option<LinkEstimate>,
    /// On the clock that `Planner::decide_changes` is given.
    pub measured_at_ms: u64,
}

/// A direction between two nodes: `(from, to)`.
pub type Hop = (NodeId, NodeId);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pool {
    pub nodes: BTreeMap<NodeId, PoolNode>,
    pub hops: BTreeMap<Hop, HopMeasurement>,
    /// Why each of these nodes is not present although it runs, such as a pause that gossip has not delivered yet.
    pub exclusions: BTreeMap<NodeId, String>,
    /// Other models whose weight shards are those of the workload's model.
    pub equivalent_models: BTreeSet<ContentHash>,
    /// The draft model that is selected with the workload.
    pub draft: Option<DraftModel>,
    pub group_policy: GroupPolicy,
}

/// Whether the search forms groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GroupPolicy {
    /// For tests and benchmarks that compare groups with single machines.
    Never,
    #[default]
    WhereFaster,
    /// For tests, whose models are too small to gain: groups are predicted to be fast on any wired links.
    Always,
}

impl GroupPolicy {
    /// `LAYERPOOL_GROUPS` selects the policy in tests of whole processes.
    pub(crate) fn from_environment() -> Self {
        match std::env::var("LAYERPOOL_GROUPS").as_deref() {
            Ok("never") => Self::Never,
            Ok("always") => Self::Always,
            _ => Self::default(),
        }
    }
}

impl Pool {
    /// A pool of measured nodes, with the known errors of their measurements corrected.
    pub fn from_measurements(nodes: BTreeMap<NodeId, PoolNode>, hops: BTreeMap<Hop, HopMeasurement>) -> Self {
        let mut pool = Self { nodes, hops, group_policy: GroupPolicy::from_environment(), ..Self::default() };
        pool.correct_access_links();
        pool.average_similar_speeds();
        pool
    }

    /// The pool after `add_chain_shards`. It is copied only if a shard is missing, since 1,000 nodes take 1 MB.
    pub(crate) fn include_chain_shards(&self, chains: &[CurrentChain]) -> Cow<'_, Self> {
        let has_shards = |CurrentChain { chain, .. }: &CurrentChain| {
            chain.stages.iter().all(|stage| {
                let mut parts = stage.list_shard_shares(chain.get_layer_count());
                self.nodes.get(&stage.node).is_none_or(|node| parts.all(|(key, share)| node.has_share(key, share)))
            })
        };
        let mut pool = Cow::Borrowed(self);
        if !chains.iter().all(has_shards) {
            pool.to_mut().add_chain_shards(chains);
        }
        pool
    }

    /// Gives each node the shards and slices of its stages in `chains`.
    pub fn add_chain_shards(&mut self, chains: &[CurrentChain]) {
        for CurrentChain { chain, .. } in chains {
            for stage in &chain.stages {
                let Some(node) = self.nodes.get_mut(&stage.node) else { continue };
                node.shards.extend(stage.list_whole_shards(chain.get_layer_count()));
                node.slices
                    .extend(stage.list_shard_shares(chain.get_layer_count()).filter(|(_, share)| !share.is_whole()));
            }
        }
    }
}

/// A committed chain that is pending or active.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrentChain {
    pub chain: Chain,
    pub phase: ChainPhase,
    /// Set for a failed hop or a refusal. A chain with an absent or paused node is broken in any case.
    pub is_broken: bool,
    /// A chain that this pending one replaces still serves, so its transfers delay nobody.
    pub has_serving_predecessor: bool,
    /// The listed chains that may take this one's place.
    pub standbys: Vec<Chain>,
    /// The oldest plan among the streams that wait for this chain's replacement. It lists the standbys up to its epoch.
    pub stream_epoch: Option<u64>,
}

impl CurrentChain {
    /// An intact chain without standbys.
    pub fn new(chain: Chain, phase: ChainPhase) -> Self {
        Self {
            chain,
            phase,
            is_broken: false,
            has_serving_predecessor: false,
            standbys: Vec::new(),
            stream_epoch: None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Inputs<'a> {
    pub workload: &'a Workload,
    pub pool: &'a Pool,
    /// Leave out draining chains, and chains whose replacement is already pending.
    pub chains: &'a [CurrentChain],
}

impl Inputs<'_> {
    /// The nodes of all chains.
    pub(crate) fn list_members(&self) -> BTreeSet<NodeId> {
        self.chains.iter().flat_map(|current| &current.chain.stages).map(|stage| stage.node).collect()
    }
}
