//! API keys as the cluster records them. A key itself is never part of the record.

use crate::{KeyId, NodeId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub kind: KeyKind,
    pub created_unix_seconds: u64,
    pub is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    /// Held by one person or script.
    Personal { name: String },
    /// The key in the link that `layerpool share --listen LISTEN` printed on `node`. Many people hold it.
    Link { node: NodeId, listen: SocketAddr },
}

impl KeyId {
    pub fn hash_key(key: &str) -> Self {
        let hash = blake3::derive_key("layerpool key id 1", key.as_bytes());
        Self(std::array::from_fn(|index| hash[index]))
    }
}
