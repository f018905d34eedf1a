//! Discovery, gossip and link probing. This crate knows nothing about models.

#![allow(unused_variables)]

mod member;

pub use member::*;

use layerpool_transport::Transport;
use layerpool_types::{LinkEstimate, NodeFacts, NodeId};
use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};
use tokio::sync::watch;

#[derive(Clone, Debug, Default)]
pub struct MembershipConfig {
    /// Whether to use mDNS. A node that listens on loopback never does.
    pub is_discovery_enabled: bool,
    /// Whether this process created the cluster.
    pub is_founder: bool,
    /// `HOST:PORT` of nodes to contact.
    pub peers: Vec<String>,
    /// The addresses in the join code.
    pub hints: Vec<SocketAddr>,
    /// Where peers are remembered across restarts.
    pub data_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MembershipCounters {
    pub probe_count: u64,
    pub probe_bytes_sent: u64,
    pub gossip_bytes_sent: u64,
}

/// A handle on the running membership tasks, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Membership {}

impl Membership {
    pub fn start(transport: Transport, config: MembershipConfig, facts: NodeFacts) -> io::Result<Self> {
        todo!()
    }

    /// Edits this node's facts. Changes are merged and published at a bounded rate, so frequent calls are cheap.
    pub fn update_facts(&self, update: impl FnOnce(&mut NodeFacts)) {
        todo!()
    }

    pub fn watch_members(&self) -> watch::Receiver<Arc<MemberMap>> {
        todo!()
    }

    /// Ignored unless `beacon` is the highest seen.
    pub fn set_beacon(&self, beacon: Beacon) {
        todo!()
    }

    pub fn watch_beacon(&self) -> watch::Receiver<Beacon> {
        todo!()
    }

    /// Has `from` connect to `to` and measures that direction.
    pub async fn measure_hop(&self, from: NodeId, to: NodeId) -> Result<LinkEstimate, HopError> {
        todo!()
    }

    pub fn get_counters(&self) -> MembershipCounters {
        todo!()
    }

    /// Returns once an older running process is found to have this node's identity. This process must then exit.
    pub async fn wait_for_duplicate(&self) -> DuplicateNodeError {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HopError {
    #[error("the first node of the hop cannot connect to the second: {0}")]
    Blocked(String),
    /// Says nothing about the hop. A retry can help.
    #[error("the hop was not measured: {0}")]
    NotMeasured(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node at {addresses:?} runs from a copy of this data directory; delete this copy and join again")]
pub struct DuplicateNodeError {
    pub addresses: Vec<SocketAddr>,
}
