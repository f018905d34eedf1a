//! Why a connection could not be made.

use crate::WIRE_VERSION;
use layerpool_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use std::{io, net::SocketAddr};

/// Why a reachable layerpool node and this one do not talk, from this node's point of view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Incompatibility {
    #[error("it belongs to another cluster, {0}")]
    Cluster(ClusterId),
    #[error("it has wire version {0} and this node has {WIRE_VERSION}; install the same release on both")]
    WireVersion(u8),
    #[error("one of the two nodes has a join code that was replaced; `layerpool invite` prints the current one")]
    Secret,
    #[error("it was removed from the cluster")]
    PeerRevoked,
    #[error("this node was removed from the cluster")]
    LocalRevoked,
}

/// Retrying can help with every variant, since addresses and admission change.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("no address is known for node {0:?}")]
    NoAddress(NodeId),
    #[error("cannot connect to {address}: {error}")]
    Io { address: SocketAddr, error: io::Error },
    #[error("{address} is node {actual:?}, expected {expected:?}")]
    WrongNode { address: SocketAddr, expected: NodeId, actual: NodeId },
    #[error("cannot use the node at {address}: {reason}")]
    Incompatible { address: SocketAddr, reason: Incompatibility },
}

impl ConnectError {
    /// Whether the machine answered that nothing listens at the address.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

impl From<ConnectError> for io::Error {
    fn from(error: ConnectError) -> Self {
        io::Error::other(error)
    }
}
