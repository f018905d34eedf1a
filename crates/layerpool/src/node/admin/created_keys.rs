//! The personal keys that were created on a machine, which its removal suspends.

use crate::node::{context::NodeContext, doctor::format_names};
use futures::future::try_join_all;
use layerpool_control::{ControlError, ControlView};
use layerpool_types::{KeyId, KeyKind, KeyOrigin, KeyRecord, NodeId};

/// Makes this node the origin of the keys of `node`, which ends their suspension.
pub async fn keep_keys(context: &NodeContext, node: NodeId) -> Result<(), ControlError> {
    let view = context.get_view();
    let store_key = |(id, record): (KeyId, &KeyRecord)| {
        // Only a record with a later time replaces another.
        let (origin, created_unix_seconds) = (KeyOrigin::Node(context.get_id()), record.created_unix_seconds + 1);
        context.control.store_key(id, KeyRecord { origin, created_unix_seconds, ..record.clone() })
    };
    try_join_all(Vec::from_iter(list_keys(&view, node).map(store_key))).await.map(drop)
}

/// A line for the reply to `remove`. Empty if the removed `node` has no keys.
pub fn describe_suspended_keys(view: &ControlView, node: NodeId) -> String {
    let key_names = Vec::from_iter(list_keys(view, node).filter_map(|(_, record)| match &record.kind {
        KeyKind::Personal { name } => Some(name.clone()),
        KeyKind::Link { .. } => None,
    }));
    if key_names.is_empty() {
        return String::new();
    }
    format!(
        "\nWarning: the keys that were created on it no longer work: {}. `layerpool remove {} --keep-keys` \
         restores them.",
        format_names(&key_names),
        super::format_id(node)
    )
}

fn list_keys(view: &ControlView, node: NodeId) -> impl Iterator<Item = (KeyId, &KeyRecord)> {
    let keys = view.access.keys.iter().map(|(id, record)| (*id, &**record));
    keys.filter(move |(_, record)| !record.is_revoked && record.origin == KeyOrigin::Node(node))
}
