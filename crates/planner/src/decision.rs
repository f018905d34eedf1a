//! What the planner answers.

use crate::{CurrentChain, Hop, Workload};
use layerpool_types::{Chain, NodeId, ShardKey, Stage, format_size};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A chain that has no epoch yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainLayout {
    pub slot_count: u32,
    pub stages: Vec<Stage>,
}

impl ChainLayout {
    pub fn has_groups(&self) -> bool {
        self.stages.iter().any(|stage| !stage.share.is_whole())
    }

    pub fn into_chain(self, epoch: u64, workload: &Workload) -> Chain {
        let Self { slot_count, stages } = self;
        Chain { epoch, model: workload.model, slot_count, context_tokens: workload.context_tokens, stages }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// The first chains of a workload.
    Formation,
    /// Replaces a broken chain.
    Repair,
    /// Moves layers off a node that drains or has lowered its budget, while their chain still serves.
    Drain,
    /// Brings back slots that a repair gave up.
    Restoration,
    /// A voluntary replan for speed.
    Improvement,
    /// Adds chains on spares, since requests queue.
    Expansion,
    /// Ends a chain that the workload's slots do not need.
    Release,
}

/// A proposal. The changes of one decision use different nodes, so any subset of them can be committed.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub kind: ChangeKind,
    /// Indexes into `Inputs::chains`.
    pub replaced: Vec<usize>,
    pub added: Vec<ChainLayout>,
    /// Shard bytes that the added chains' nodes do not have on disk.
    pub transfer_bytes: u64,
    pub transfer_seconds: f64,
    /// The time after the transfers in which the slowest stage loads its new layers and their cached pages.
    pub reload_seconds: f64,
    /// The disk budget that each node which adds shards needs for them and those that it keeps meanwhile.
    pub required_disk_bytes: BTreeMap<NodeId, u64>,
    /// Hops of the added chains that were never measured. Measure them and decide again before committing.
    pub unmeasured_hops: Vec<Hop>,
    pub reason: String,
}

impl Change {
    pub fn count_added_slots(&self) -> u32 {
        self.added.iter().map(|layout| layout.slot_count).sum()
    }

    /// Whether the added chains have as many slots as the replaced ones among `chains`.
    pub fn keeps_slots(&self, chains: &[CurrentChain]) -> bool {
        self.count_added_slots() >= self.replaced.iter().map(|index| chains[*index].chain.slot_count).sum()
    }

    /// Whether an added chain is a standby on which the streams of a replaced one among `chains` can continue.
    pub fn saves_streams(&self, chains: &[CurrentChain]) -> bool {
        self.replaced.iter().map(|index| &chains[*index]).any(|current| {
            let mut standbys = current.standbys.iter().filter(|standby| Some(standby.epoch) <= current.stream_epoch);
            standbys.any(|standby| self.added.contains(&standby.into()))
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decision {
    /// Empty to keep the plan.
    pub changes: Vec<Change>,
    /// Hops to measure again, because a possible improvement depends on them.
    pub stale_hops: Vec<Hop>,
    /// Why the workload, or some of its slots, cannot be placed.
    pub error: Option<PlacementError>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PlacementError {
    #[error("the pool's memory is {} short (one more machine with that budget suffices)", format_size(*missing_bytes))]
    Memory {
        /// One more node with this budget makes the workload fit.
        missing_bytes: u64,
        /// Absent or paused nodes that would close the gap, or all of them if they only narrow it.
        helpful_nodes: Vec<NodeId>,
    },
    #[error("the pool's disks are {} short", format_size(*missing_bytes))]
    Disk { missing_bytes: u64, helpful_nodes: Vec<NodeId> },
    #[error("no present node has the model's shard {shard:?}")]
    NoSource { shard: ShardKey, helpful_nodes: Vec<NodeId> },
    #[error("the pool has enough memory, but every chain needs a connection that failed")]
    Unreachable,
    #[error("the pool has enough memory once its new machines have measured their speed")]
    Unmeasured,
    #[error("the pool has enough memory, but no chain with more slots was found on its stable machines")]
    Fragmented,
    /// The nodes that keep failing, or the ends of the hops that do.
    #[error("more slots need machines or links that failed repeatedly, and return once these have been stable")]
    RepeatedFailures { nodes: Vec<NodeId> },
    #[error("more slots need a long transfer, which first waits for the lost machine to return")]
    TransferDelayed,
    #[error("the pool's memory is short, and experts are read from disk unless further machines arrive")]
    PagingDelayed,
    #[error("more slots need machines on Wi-Fi or slow ones, which would lower the total speed")]
    SlowSubstitutes { helpful_nodes: Vec<NodeId> },
    #[error("the forced placement is not possible: {0}")]
    Forced(String),
}

impl PlacementError {
    /// The machines to switch on or resume.
    pub fn get_helpful_nodes(&self) -> &[NodeId] {
        match self {
            Self::Memory { helpful_nodes, .. }
            | Self::Disk { helpful_nodes, .. }
            | Self::SlowSubstitutes { helpful_nodes }
            | Self::NoSource { helpful_nodes, .. } => helpful_nodes,
            _ => &[],
        }
    }
}
