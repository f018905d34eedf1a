//! What each node declares about itself through gossip.

use crate::{ComputeSpeed, ContentHash, DrafterOutcome, KeyId, ShardKey, ShardSet, TrafficTotals};
use serde::{Deserialize, Serialize};

/// Every change reaches every member, so only slowly changing values belong here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeFacts {
    pub name: String,
    pub version: String,
    pub budget_bytes: u64,
    pub disk_budget_bytes: u64,
    /// `None` until measured, and on a node whose kernels failed their self-test.
    pub speed: Option<ComputeSpeed>,
    /// The part of `speed` that is left while the owner's programs keep the cores busy.
    pub cpu_share_percent: Option<u8>,
    /// The mean time of this node's latest exchanges as a member of a group, scaled to a group of two.
    pub exchange_microseconds: Option<u32>,
    pub availability: Availability,
    /// How often `layerpool resume` has run in this process. Each run clears the node's failure penalty.
    pub resume_count: u64,
    pub model_preparation: Option<ModelPreparation>,
    /// This node will request a model if the cluster has none, so other members do not request their copies.
    pub has_model_request: bool,
    /// An active chain has a stage on this node that is not in memory. The committed state shows that only after a
    /// delay, and not at all without a leader.
    pub has_unloaded_stage: bool,
    /// Its stage of a pending chain has its shards, and an older chain still holds the memory.
    pub is_waiting_for_memory: bool,
    /// Its disk has no room for the pages of one full context in its own layers.
    pub lacks_page_room: bool,
    /// This node keeps its chains from admitting requests, and exits once they are idle.
    pub is_exiting: bool,
    /// This process has received SIGTERM, which often precedes a restart.
    pub is_terminating: bool,
    pub upgrade: UpgradeFacts,
    /// Why this node could not start again with its new executable.
    pub restart_problem: Option<String>,
    /// Verified shards that this node would also have after a restart, by manifest hash.
    pub holdings: Vec<(ContentHash, ShardSet)>,
    /// Further shards that it still reads from a model file that was deleted or changed. They count as no copy.
    pub volatile_holdings: Vec<(ContentHash, ShardSet)>,
    /// The shards of which it stores only one share. They count as no copy, and it sends them to no other node.
    pub slice_holdings: Vec<(ContentHash, crate::Share, ShardSet)>,
    /// Groups of the models in `holdings` that differ in their metadata alone.
    pub equivalent_models: Vec<Vec<ContentHash>>,
    /// The port on which this node serves the cluster's share link.
    pub gateway_port: Option<u16>,
    /// The other gateways to whose `gateway_port` this gateway cannot connect.
    pub unreachable_gateways: Vec<crate::NodeId>,
    /// The uncommitted revocations that this node spreads. One live member spreads each.
    pub revoked_keys: Vec<KeyId>,
    pub storage: StorageFacts,
    /// The KV pages of running answers that this node, as a backup, could not store or is late to copy. Rounded up to a
    /// power of two.
    pub skipped_page_bytes: u64,
    /// Likewise those that it has evicted, or that its own stages could not store.
    pub lost_page_bytes: u64,
    /// With the hash of the draft model. A failure outlasts its assignment by some minutes.
    pub drafter_outcome: Option<(ContentHash, DrafterOutcome)>,
    /// The recent requests of the chains that begin on this node.
    pub traffic: TrafficTotals,
    /// This node stores jobs, or leads and has been asked for one.
    pub has_jobs: bool,
    /// Of parallel reads from the data directory that bypass the operating system's cache. `None` until measured.
    pub disk_read_bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageFacts {
    /// The models that this node reads whole from the user's file or a hub, which takes none of its disk budget.
    pub source_models: Vec<ContentHash>,
    /// This node has yet to compare the source of a selected model with that model, so it may hold all of it.
    pub is_opening_source: bool,
    /// Why a source that this node was given does not supply all of the cluster's model, and the remedy.
    pub source_problem: Option<String>,
    /// The models that this node has read from files that fail the hub's checksums. No request is routed to them.
    pub damaged_models: Vec<ContentHash>,
    /// Why this node cannot store the copies that are assigned to it.
    pub backup_problem: Option<String>,
    /// Why `disk_budget_bytes` is below `--disk`.
    pub disk_problem: Option<String>,
    /// Says that the shards of this node's stages exceed an explicit `--disk`, so the leader tries to move them.
    pub budget_problem: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeFacts {
    /// `None` unless the file from which this process was started has been replaced or deleted.
    pub phase: Option<UpgradePhase>,
    /// The new executable can talk to nodes that run the present one.
    pub keeps_wire_version: bool,
    /// The latest `layerpool upgrade` that this node has taken part in. Each has a higher id than the previous one.
    pub id: u64,
    /// Every upgrade up to this id is cancelled, unless all of its nodes have already reached `Restarting`.
    pub cancelled_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UpgradePhase {
    /// The file cannot be run, or the node has a `restart_problem`.
    Unusable,
    /// The node serves as before, until any member is in a later phase.
    Installed,
    /// It serves, and waits for its running commands.
    Requested,
    /// It serves, and refuses commands that need a plan.
    Prepared,
    /// It refuses new requests.
    Finishing,
    /// Its API has no open request.
    Idle,
    /// Its stages have no stream.
    Restarting,
}

/// What a node does with a model source before it asks the cluster to serve it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelPreparation {
    /// The download starts once the pool can hold the model.
    WaitingForCapacity,
    Reading(Progress),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// A present participle, such as `fetching`, `loading` or `downloading`.
    pub activity: String,
    pub done_bytes: u64,
    pub total_bytes: u64,
}

impl ComputeSpeed {
    /// A reduced speed has no hardware class, so that it is not averaged with other machines'.
    pub fn apply_cpu_share(self, cpu_share_percent: Option<u8>) -> Self {
        let Some(percent) = cpu_share_percent else { return self };
        let stretch_time = |times: Vec<f64>| times[0] * 100.0 / f64::from(percent.max(1));
        Self { hardware_class: None, ..Self::combine_speeds(&[self], stretch_time) }
    }
}

impl NodeFacts {
    /// The speed to plan with.
    pub fn compute_available_speed(&self) -> Option<ComputeSpeed> {
        Some(self.speed?.apply_cpu_share(self.cpu_share_percent))
    }

    pub fn find_drafter_outcome(&self, model: ContentHash) -> Option<&DrafterOutcome> {
        self.drafter_outcome.as_ref().filter(|(hash, _)| *hash == model).map(|(_, outcome)| outcome)
    }

    pub fn has_shard(&self, model: ContentHash, key: ShardKey) -> bool {
        contains_shard(&self.holdings, model, key)
    }

    /// Whether this node could load `share` of the shard after a restart.
    pub fn has_share(&self, model: ContentHash, key: ShardKey, share: crate::Share) -> bool {
        self.has_shard(model, key) || self.list_slice_shares(model, key).any(|own_share| own_share == share)
    }

    /// The shares of the shard of which this node stores slices.
    pub fn list_slice_shares(&self, model: ContentHash, key: ShardKey) -> impl Iterator<Item = crate::Share> {
        let holdings = self.slice_holdings.iter().filter(move |(hash, _, keys)| *hash == model && keys.contains(&key));
        holdings.map(|(_, share, _)| *share)
    }

    /// Whether one of `nodes` can send the shard, or their slices can be joined to it.
    pub fn can_supply_shard<'a>(
        nodes: impl Iterator<Item = &'a Self> + Clone,
        model: ContentHash,
        key: ShardKey,
    ) -> bool {
        let shares = nodes.clone().flat_map(|facts| facts.list_slice_shares(model, key)).map(|share| ((), share));
        nodes.clone().any(|facts| facts.can_send_shard(model, key)) || crate::Share::select_cover(shares).is_some()
    }

    pub fn can_send_shard(&self, model: ContentHash, key: ShardKey) -> bool {
        self.has_shard(model, key) || contains_shard(&self.volatile_holdings, model, key)
    }
}

fn contains_shard(holdings: &[(ContentHash, ShardSet)], model: ContentHash, key: ShardKey) -> bool {
    holdings.iter().any(|(hash, keys)| *hash == model && keys.contains(&key))
}

/// Whether the machine's owner lets the cluster use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    #[default]
    Available,
    /// Keeps its layers and takes no new ones.
    OnBattery,
    /// Serves until other nodes have taken its layers.
    Draining,
    /// Has freed its memory at the owner's request, which earns no penalty.
    Paused,
    /// Has freed its memory because the machine ran short, which earns a penalty.
    MemoryPressure,
}

impl Availability {
    pub fn has_freed_memory(self) -> bool {
        matches!(self, Self::Paused | Self::MemoryPressure)
    }
}
