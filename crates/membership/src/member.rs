//! What every node knows about every other.

use layerpool_types::{LinkEstimate, NodeFacts, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

/// All members, this node and dead ones included.
pub type MemberMap = BTreeMap<NodeId, Member>;

/// Ordered by precedence among reports about one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Alive,
    /// It failed a probe, and has a few seconds to answer. Most suspects are alive.
    Suspect,
    Dead,
}

/// A node's measurement of its own connection to the LAN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessLink {
    /// `None` until measured, and in a cluster of one.
    pub uplink: Option<LinkEstimate>,
    pub downlink: Option<LinkEstimate>,
    /// The node can dial out, but its peers could not connect to it. It cannot be a stage or a voter.
    pub is_inbound_blocked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub state: MemberState,
    /// Differs for each start of the node's process.
    pub start_id: u64,
    pub facts: Arc<NodeFacts>,
    /// Fastest first.
    pub addresses: Arc<[SocketAddr]>,
    pub link: AccessLink,
}

/// A cluster-wide value on every gossip message. The highest wins, and it is not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Beacon(pub [u64; 4]);
