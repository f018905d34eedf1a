//! What a worker tells the leader about the chains that it is part of.

use crate::{ChainId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub type WorkerReport = BTreeMap<ChainId, ChainReport>;

/// The state of all of one node's stages in one chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainReport {
    Fetching {
        done_bytes: u64,
        total_bytes: u64,
    },
    /// Shards are on disk, and an older chain still holds the memory.
    WaitingForMemory,
    Loading {
        done_bytes: u64,
        total_bytes: u64,
    },
    Loaded {
        /// Heartbeats travel around the whole chain.
        is_linked: bool,
        /// The next stage's node, while the hop to it does not work.
        hop_fault: Option<(NodeId, HopFault)>,
        /// Only the first stage's value counts. It is `false` only once that stage has seen the chain drain and is idle.
        has_requests: bool,
        /// Every stage knows this, also during an outage. `None` after a restart, until it has learnt it again.
        streams: Option<StreamSummary>,
        /// The layers' speed in the last seconds, relative to the planned one. `None` without enough work.
        speed_percent: Option<u16>,
        /// Zero except on the node of the first stage.
        load: ChainUsage,
    },
    /// This node cannot hold its part: a lower budget, a full disk, a paused node.
    Refused {
        reason: String,
    },
}

impl ChainReport {
    /// The report without what changes all the time while the chain serves.
    pub fn omit_samples(&self) -> Self {
        let mut report = self.clone();
        if let Self::Loaded { speed_percent, load, streams, .. } = &mut report {
            streams.iter_mut().for_each(|streams| streams.router_bits = 0);
            (*speed_percent, *load) = (None, ChainUsage::default());
        }
        report
    }
}

/// The requests that a first stage has, without those of the flex tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainUsage {
    pub running_count: u32,
    /// Includes preempted requests.
    pub queued_count: u32,
    /// The KV pages of the running sessions.
    pub used_page_count: u32,
    /// `--extra-sessions` limits the concurrency, so no chain is added for the queue.
    pub has_session_limit: bool,
}

/// The streams that have a lease on a chain: those that are queued, running, interrupted or not yet delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSummary {
    pub has_streams: bool,
    /// No stream belongs to an earlier plan, nor would a new one, as far as this stage knows.
    pub oldest_epoch: u64,
    /// A stream was there while the chain drained, or has come with earlier output.
    pub has_early_stream: bool,
    /// The union of `compute_router_bit` for the nodes that have the streams' clients.
    pub router_bits: u64,
}

impl StreamSummary {
    /// Several nodes share each bit.
    pub fn compute_router_bit(router: NodeId) -> u64 {
        1 << (router.0[0] % 64)
    }
}

/// A path below this rate counts as failed. TCP on Wi-Fi with 2% loss and a round trip of 80 ms reaches twice as much.
pub const MIN_PATH_BITS_PER_SECOND: u64 = 400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HopFault {
    /// The next machine refuses connections, so its process has exited.
    Closed,
    /// A message that needs full-size packets gets no answer.
    Silent,
    /// The link opens, but carries less than `MIN_PATH_BITS_PER_SECOND`.
    Degraded,
    /// The link is open, and has broken repeatedly. Streams advance between the breaks.
    Unstable,
}
