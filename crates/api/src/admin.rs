//! Commands that need the administration key.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// The body of `POST /admin/command`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminCommand {
    /// Replies with the join code alone.
    Invite,
    /// Admits the machine that displays the pairing code `code`.
    Approve {
        code: String,
    },
    /// Changes the model, the session count, the context or the draft model. `None` keeps the current value.
    SetModel {
        source: Option<String>,
        sessions: Option<u32>,
        context_tokens: Option<u32>,
        draft: Option<String>,
    },
    /// Frees this node's memory at once, until `Resume` or for `duration_seconds`. With `handover`, it first
    /// drains, and is refused if the other nodes cannot take its layers.
    Pause {
        duration_seconds: Option<u64>,
        #[serde(default)]
        handover: bool,
    },
    /// Serves a further model, and replies once it serves or has to wait for room.
    AddModel {
        source: String,
        name: Option<String>,
        sessions: Option<u32>,
        context_tokens: Option<u32>,
    },
    /// Stops serving an added model.
    RemoveModel {
        name: String,
    },
    /// Ends a pause or a drain.
    Resume,
    /// Changes this node's memory budget.
    SetMemory {
        #[serde(deserialize_with = "deserialize_budget")]
        budget_bytes: u64,
    },
    /// Moves this node's layers to other nodes, and replies when it holds none.
    Drain,
    /// Drains this node, removes it from the cluster and ends its process.
    Leave,
    /// Revokes the node whose name or id prefix is `node`, and rotates the cluster's secrets. Unless `force`, it is
    /// refused if the model would lose the last copy of a shard.
    Remove {
        node: String,
        #[serde(default)]
        force: bool,
        /// The personal keys that were created on the node stay valid, or become valid again.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        keep_keys: bool,
    },
    /// Forms a new voter set after the permanent loss of a quorum.
    Recover,
    /// Restarts the nodes whose executables were replaced, together, once the open requests have ended.
    Upgrade,
    /// Replies with a diagnosis of this node's network and memory.
    Doctor,
    /// Revokes the key whose name or id prefix is `key`, and ends its requests.
    RevokeKey {
        key: String,
    },
    /// Ends the request that `/cluster/requests` lists under `id`.
    CancelRequest {
        id: String,
    },
    /// Replies with a JSON array of `MemberCache`.
    ShowCache,
    /// Deletes the cached KV of every node, and of absent nodes when they return.
    ClearCache,
    /// Publishes `text` to all keys as the system prompt `name`, or replaces that.
    AddPrompt {
        name: String,
        text: String,
    },
    /// Replies with a JSON array of `SharedPromptStatus`.
    ListPrompts,
    RemovePrompt {
        name: String,
    },
}

/// Accepts a number of bytes, or text as on the command line, such as `"500 MB"`.
fn deserialize_budget<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::String(text) => layerpool_types::parse_budget(&text).map_err(serde::de::Error::custom),
        value => u64::deserialize(value).map_err(serde::de::Error::custom),
    }
}

/// The body of `POST /admin/share`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShareRequest {
    /// `None` ends sharing on every node, and revokes the keys of all links.
    pub listen: Option<SocketAddr>,
    /// `None` keeps the files of this node's link, if it has any.
    pub tls: Option<layerpool_types::TlsFiles>,
    /// Allows a link that other machines reach without TLS. A cluster that has one needs no further consent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain_http: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareReply {
    /// The bound address of the shared listener, if there is one.
    pub address: Option<SocketAddr>,
    pub tls: Option<layerpool_types::LinkTls>,
    pub chat_key: String,
    pub sharing: crate::SharingStatus,
    /// Present if `chat_key` could not be stored.
    pub warning: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberCache {
    pub name: String,
    /// `None` if the node does not answer.
    pub cache: Option<layerpool_types::CacheStatus>,
}

/// The body of a successful reply to `POST /admin/command`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminReply {
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// Retrying the same command cannot help.
    #[error("{0}")]
    Refused(String),
    /// Retrying later can help.
    #[error("{0}")]
    Unavailable(String),
}
