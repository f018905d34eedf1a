//! The JSON of `/cluster/status` and `/cluster/plans`. Nodes are referred to by their unique display names.

pub use layerpool_types::Progress;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster_id: String,
    pub state: ClusterState,
    /// One sentence on what the cluster is doing or waiting for.
    pub explanation: String,
    /// Memory that the pool lacks for the model; zero when it fits.
    pub shortfall_bytes: u64,
    /// Present while an active chain reads experts from disk.
    #[serde(default)]
    pub expert_paging: Option<layerpool_types::PagingCost>,
    /// The budgets of the running nodes, without the memory that their owners have taken back.
    #[serde(default)]
    pub pooled_bytes: u64,
    /// The newest plan that has activated; zero before the first.
    pub epoch: u64,
    /// The `PlanRecord::hash` of that plan.
    pub plan_hash: Option<String>,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    pub model: Option<ModelStatus>,
    pub draft: Option<crate::DraftStatus>,
    /// The share of the last week's predictions, by a draft model or a prediction layer, that were right.
    pub draft_acceptance: Option<f64>,
    /// Present while some node downloads or hashes a model source.
    pub model_preparation: Option<PreparationStatus>,
    #[serde(default)]
    pub added_models: Vec<crate::AddedModelStatus>,
    pub members: Vec<MemberStatus>,
    /// Chains that have activated.
    pub chains: Vec<ChainStatus>,
    /// Committed chains that are still fetching or loading.
    pub pending_chains: Vec<ChainStatus>,
    /// Chain members without which the remaining machines could not hold the model, or would lack some of its shards.
    pub indispensable_nodes: Vec<String>,
    /// One element for each member of a serving chain.
    #[serde(default)]
    pub coverage: Vec<LossCoverage>,
    /// The same for the loss of all wireless machines together. Absent unless one of them has layers.
    #[serde(default)]
    pub wireless_coverage: Option<LossCoverage>,
    /// Other clusters heard on the LAN.
    pub foreign_clusters: Vec<String>,
    /// Names of machines that are waiting for `approve`.
    pub pairing_requests: Vec<String>,
    /// Problems that need a person: a blocked port, an incompatible version, a busy machine.
    pub warnings: Vec<String>,
    pub local: LocalStatus,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClusterState {
    #[default]
    Waiting,
    Loading,
    Serving,
    Repairing,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ModelStatus {
    pub name: String,
    pub layer_count: u32,
    pub weight_bytes: u64,
    /// The requested number of concurrent sessions; chains may offer fewer slots after a failure.
    pub sessions: u32,
    pub context_tokens: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: String,
    /// Unique in the cluster.
    pub name: String,
    pub state: MemberState,
    pub budget_bytes: u64,
    /// Weights, cache and scratch of all stages on this node; zero while it has freed its memory.
    pub assigned_bytes: u64,
    /// The part of `assigned_bytes` that added models have.
    #[serde(default)]
    pub added_model_bytes: u64,
    /// Why the node is or is not used.
    pub reason: String,
    pub version: String,
    pub availability: layerpool_types::Availability,
    pub disk_budget_bytes: u64,
    #[serde(default)]
    pub disk_read_bytes_per_second: Option<u64>,
    pub compute_speed: Option<layerpool_types::ComputeSpeed>,
    /// The part of `compute_speed` that is left while the owner's programs keep the cores busy.
    pub cpu_share_percent: Option<u8>,
    /// The part of `compute_speed` that the machine reached, if it has recently been far slower than planned.
    #[serde(default)]
    pub observed_speed_percent: Option<u8>,
    /// The mean time of its latest exchanges in a group, scaled to a group of two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exchange_microseconds: Option<u32>,
    /// The recent requests of the chains that begin on this node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub traffic: Option<layerpool_types::TrafficTotals>,
    /// The measured access link, away from the node and towards it.
    pub link: Option<LinkStatus>,
    pub downlink: Option<LinkStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    #[default]
    Alive,
    Suspect,
    Dead,
}

pub type LinkStatus = layerpool_types::LinkEstimate;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainStatus {
    /// As responses name the chain.
    #[serde(default)]
    pub id: String,
    pub epoch: u64,
    pub state: ChainState,
    pub slot_count: u32,
    pub context_tokens: u32,
    pub stages: Vec<StageStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainState {
    #[default]
    Loading,
    Serving,
    Draining,
    Broken,
    /// Only in a plan's full list: not in service, and available to take over.
    Standby,
    /// Only in the plan history.
    Retired,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageStatus {
    pub node: String,
    #[serde(default)]
    pub state: StageState,
    pub first_layer: u32,
    pub layer_count: u32,
    /// The part of each of these layers that the node computes. Consecutive stages with equal layers are a group.
    #[serde(default)]
    pub share: layerpool_types::Share,
    #[serde(default)]
    pub has_prediction_layer: bool,
    pub weight_bytes: u64,
    /// The further weights, all of them experts, that the stage reads from disk.
    #[serde(default)]
    pub on_disk_bytes: u64,
    pub cache_bytes: u64,
    pub scratch_bytes: u64,
    /// The hop to the next stage; for the last stage, back to the first.
    pub link: Option<LinkStatus>,
    /// Present while the stage's node fetches or loads, where the answering node knows it.
    pub progress: Option<Progress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StageState {
    /// Nothing is known to be wrong with the stage, but its chain does not serve.
    #[default]
    Idle,
    Loading,
    Serving,
    Paused,
    MemoryPressure,
    Suspect,
    Dead,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparationStatus {
    pub node: String,
    /// Absent while the download waits for a pool that can hold the model.
    pub progress: Option<Progress>,
}

/// What would continue the running answers if one machine were lost now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossCoverage {
    pub node: String,
    /// Of the best standby chain without `node`; zero if there is none.
    pub slot_count: u32,
    /// The shards that this chain's machines have not copied yet, and the pages that they lack.
    pub missing_bytes: u64,
    /// The pages among `missing_bytes`.
    #[serde(default)]
    pub missing_page_bytes: u64,
    /// The experts that this chain would read from disk.
    #[serde(default)]
    pub on_disk_bytes: u64,
}

impl LossCoverage {
    pub fn is_ready(&self) -> bool {
        self.slot_count > 0 && self.missing_bytes == 0
    }
}

/// The node that answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LocalStatus {
    pub name: String,
    pub probe_count: u64,
    pub probe_bytes_sent: u64,
    pub gossip_bytes_sent: u64,
    pub shard_bytes_received: u64,
    pub shard_bytes_sent: u64,
    /// Committed states, and the messages between the leader and the members.
    #[serde(default)]
    pub control_bytes_received: u64,
    #[serde(default)]
    pub cache: layerpool_types::CacheStatus,
    pub pipeline: layerpool_types::PipelineCounters,
    #[serde(default)]
    pub experts: layerpool_types::ExpertCacheStatus,
    /// Present during a pause that ends by itself.
    pub pause_end_unix_seconds: Option<u64>,
    /// Why the latest handover failed, until the next pause, handover or resume.
    pub handover_error: Option<String>,
    /// Present while this node downloads or hashes a model source.
    pub progress: Option<Progress>,
}

/// One entry of `/cluster/plans`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanRecord {
    pub epoch: u64,
    #[serde(default)]
    pub hash: String,
    pub unix_seconds: u64,
    /// Why this plan was made.
    pub reason: String,
    /// Up to eight chains that this plan put into service or gave standbys. `/cluster/plans/EPOCH` has all that it lists.
    pub chains: Vec<ChainStatus>,
}
