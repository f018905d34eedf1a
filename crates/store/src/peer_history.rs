//! What this node's recent downloads have shown about its peers. Gossip keeps a peer alive whose large packets are lost.

use layerpool_types::NodeId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// How long a peer that has failed a download is tried last.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct PeerHistory {
    failure_times: BTreeMap<NodeId, Instant>,
    /// When a peer last answered that a download has to wait.
    pub busy_time: Option<Instant>,
}

impl PeerHistory {
    pub fn record_failure(&mut self, peer: NodeId) {
        self.failure_times.insert(peer, Instant::now());
    }

    pub fn record_success(&mut self, peer: NodeId) {
        self.failure_times.remove(&peer);
    }

    pub fn list_failed_peers(&mut self) -> Vec<NodeId> {
        self.failure_times.retain(|_, time| time.elapsed() < FAILURE_LIFETIME);
        self.failure_times.keys().copied().collect()
    }
}
