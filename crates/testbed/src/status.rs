//! The documented JSON of `/cluster/status` and `/cluster/plans`, declared here independently of the server's types.

use crate::Endpoint;
use anyhow::Result;
pub use layerpool_types::PipelineCounters;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster_id: String,
    /// `waiting`, `loading`, `serving` or `repairing`.
    pub state: String,
    pub explanation: String,
    pub shortfall_bytes: u64,
    pub epoch: u64,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    pub model: Option<ModelStatus>,
    pub draft: Option<DraftStatus>,
    pub members: Vec<MemberStatus>,
    pub chains: Vec<ChainStatus>,
    pub pending_chains: Vec<ChainStatus>,
    /// Benchmarks also run releases without it.
    #[serde(default)]
    pub coverage: Vec<LossCoverage>,
    pub wireless_coverage: Option<LossCoverage>,
    pub foreign_clusters: Vec<String>,
    pub warnings: Vec<String>,
    pub local: LocalStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossCoverage {
    pub node: String,
    pub slot_count: u32,
    pub missing_bytes: u64,
    #[serde(default)]
    pub missing_page_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ModelStatus {
    pub layer_count: u32,
    pub weight_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DraftStatus {
    pub drafters: Vec<DrafterStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DrafterStatus {
    pub node: String,
    /// `loading`, `serving`, `backup` or `dead`.
    pub state: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: String,
    pub name: String,
    /// `alive`, `suspect` or `dead`.
    pub state: String,
    pub budget_bytes: u64,
    pub assigned_bytes: u64,
    pub reason: String,
    pub compute_speed: Option<layerpool_types::ComputeSpeed>,
    /// The measured access link, away from the node.
    pub link: Option<LinkStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub bits_per_second: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainStatus {
    /// `EPOCH-HASH`, with the epoch of the first plan that listed the chain. Benchmarks also run releases without it.
    #[serde(default)]
    pub id: String,
    pub epoch: u64,
    /// `loading`, `serving`, `draining` or `broken`.
    pub state: String,
    pub slot_count: u32,
    pub context_tokens: u32,
    pub stages: Vec<StageStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageStatus {
    pub node: String,
    pub first_layer: u32,
    pub layer_count: u32,
    /// The default is the whole layer, for releases without groups.
    #[serde(default)]
    pub share: layerpool_types::Share,
    pub weight_bytes: u64,
    /// The further weights, which are experts without memory.
    #[serde(default)]
    pub on_disk_bytes: u64,
    pub cache_bytes: u64,
    pub scratch_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LocalStatus {
    pub name: String,
    pub probe_count: u64,
    pub probe_bytes_sent: u64,
    pub gossip_bytes_sent: u64,
    pub shard_bytes_received: u64,
    pub shard_bytes_sent: u64,
    #[serde(default)]
    pub control_bytes_received: u64,
    #[serde(default)]
    pub cache: layerpool_types::CacheStatus,
    pub pipeline: PipelineCounters,
    #[serde(default)]
    pub experts: layerpool_types::ExpertCacheStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanRecord {
    pub epoch: u64,
    pub unix_seconds: u64,
    pub reason: String,
    pub chains: Vec<ChainStatus>,
}

impl ClusterStatus {
    pub fn list_serving_chains(&self) -> impl Iterator<Item = &ChainStatus> {
        self.chains.iter().filter(|chain| chain.state == "serving")
    }

    pub fn count_serving_slots(&self) -> u32 {
        self.list_serving_chains().map(|chain| chain.slot_count).sum()
    }

    pub fn sum_on_disk_bytes(&self) -> u64 {
        self.list_serving_chains().flat_map(|chain| &chain.stages).map(|stage| stage.on_disk_bytes).sum()
    }

    pub fn find_serving_drafter(&self) -> Option<&DrafterStatus> {
        self.draft.as_ref()?.drafters.iter().find(|drafter| drafter.state == "serving")
    }

    pub fn count_alive_members(&self) -> usize {
        self.members.iter().filter(|member| member.state == "alive").count()
    }

    /// One line for logs and error messages.
    pub fn describe_state(&self) -> String {
        let describe_chain = |chain: &ChainStatus| format!("; {} {}", chain.state, chain.describe_placement());
        let chains: String = self.chains.iter().chain(&self.pending_chains).take(4).map(describe_chain).collect();
        let (alive_count, leader) = (self.count_alive_members(), self.leader.as_deref().unwrap_or("none"));
        format!("{} ({}), {alive_count} alive, leader {leader}{chains}", self.state, self.explanation)
    }
}

impl StageStatus {
    pub fn get_layers(&self) -> std::ops::Range<u32> {
        self.first_layer..self.first_layer + self.layer_count
    }
}

impl ChainStatus {
    pub fn sum_assigned_bytes(&self, node_name: &str) -> u64 {
        let stages = self.stages.iter().filter(|stage| stage.node == node_name);
        stages.map(|stage| stage.weight_bytes + stage.cache_bytes + stage.scratch_bytes).sum()
    }

    /// Consecutive stages with equal layers. A stage that has its layers alone is a group of one.
    pub fn list_groups(&self) -> impl Iterator<Item = &[StageStatus]> {
        self.stages.chunk_by(|stage, next| stage.get_layers() == next.get_layers())
    }

    /// The layers whose nodes or shares differ from those in `earlier`.
    pub fn count_moved_layers(&self, earlier: &Self) -> usize {
        self.list_layer_nodes()
            .zip(earlier.list_layer_nodes())
            .filter(|(node, earlier_node)| node != earlier_node)
            .count()
    }

    fn list_layer_nodes(&self) -> impl Iterator<Item = Vec<(&str, layerpool_types::Share)>> {
        self.list_groups().flat_map(|group| {
            let members = Vec::from_iter(group.iter().map(|stage| (stage.node.as_str(), stage.share)));
            std::iter::repeat_n(members, group[0].layer_count as usize)
        })
    }

    /// For example `epoch 3, 6 slots: desktop-0[0..40] desktop-1[40..96]`.
    pub fn describe_placement(&self) -> String {
        let describe_stage = |stage: &StageStatus| {
            let units = format!("(share {}..{})", stage.share.start, stage.share.end);
            format!("{}[{:?}]{}", stage.node, stage.get_layers(), if stage.share.is_whole() { "" } else { &units })
        };
        let stages: Vec<_> = self.stages.iter().map(describe_stage).collect();
        format!("epoch {}, {} slots: {}", self.epoch, self.slot_count, stages.join(" "))
    }
}

impl Endpoint {
    pub async fn fetch_status(&self) -> Result<ClusterStatus> {
        self.fetch_json("/cluster/status").await
    }

    pub async fn fetch_plans(&self) -> Result<Vec<PlanRecord>> {
        self.fetch_json("/cluster/plans").await
    }
}

/// The shard bytes that the nodes have received since they started.
pub async fn sum_received_bytes(endpoints: impl IntoIterator<Item = &Endpoint>) -> Result<u64> {
    let statuses = futures::future::try_join_all(endpoints.into_iter().map(Endpoint::fetch_status)).await?;
    Ok(statuses.iter().map(|status| status.local.shard_bytes_received).sum())
}
