//! API keys as the cluster records them. A key itself is never part of the record.

use crate::{KeyId, NodeId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub kind: KeyKind,
    pub created_unix_seconds: u64,
    pub is_revoked: bool,
    #[serde(default)]
    pub origin: KeyOrigin,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOrigin {
    /// A link from `layerpool share`, or a key of a release that recorded no origin.
    #[default]
    Unrecorded,
    /// A personal key that this node has created or kept. It is invalid once the node is expelled.
    Node(NodeId),
    /// A link that the first release served without a commit, with the number of revoked links that its node knew. A
    /// history with more that lacks the link has a `share --stop` that could not name it.
    Import { revoked_link_count: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    /// Held by one person or script.
    Personal { name: String },
    /// The key in the link that `layerpool share` printed on `node`. Many people hold it.
    Link { node: NodeId, listener: LinkListener },
}

/// How the node of a link accepts its clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkListener {
    pub address: SocketAddr,
    pub tls: Option<LinkTls>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkTls {
    pub files: TlsFiles,
    /// A name for which the certificate is valid.
    pub host_name: Option<String>,
}

/// Absolute paths of PEM files on the link's node. The private key never leaves that node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TlsFiles {
    pub certificate_path: String,
    pub key_path: String,
}

impl KeyId {
    pub fn hash_key(key: &str) -> Self {
        let hash = blake3::derive_key("layerpool key id 1", key.as_bytes());
        Self(std::array::from_fn(|index| hash[index]))
    }
}
