//! The personal keys that were created on a machine, which its removal suspends.

use crate::node::context::NodeContext;
use futures::future::try_join_all;
use layerpool_control::{ControlError, ControlView};
use layerpool_types::{KeyId, KeyKind, KeyOrigin, KeyRecord, NodeId};
use std::collections::BTreeSet;

/// Makes this node the origin of the keys of `node`, which ends their suspension. A key whose name has a
/// successor is revoked instead. Returns the keys whose origin has changed.
pub async fn keep_keys(context: &NodeContext, node: NodeId) -> Result<Vec<KeyId>, ControlError> {
    let view = context.get_view();
    let valid_keys =
        view.access.keys.iter().filter(|(id, key)| !key.is_revoked && !view.access.suspended_keys.contains(id));
    let valid_names = BTreeSet::from_iter(valid_keys.filter_map(|(_, key)| Some(get_name(key)?.to_lowercase())));
    let has_successor = |(id, record): &(KeyId, &KeyRecord)| {
        view.access.suspended_keys.contains(id)
            && get_name(record).is_some_and(|name| valid_names.contains(&name.to_lowercase()))
    };
    let (replaced_keys, kept_keys): (Vec<_>, Vec<_>) = list_keys(&view, node).partition(has_successor);
    context.control.revoke_keys(replaced_keys.iter().map(|(id, _)| *id).collect()).await?;
    let kept_ids = Vec::from_iter(kept_keys.into_iter().map(|(id, _)| id));
    set_origin(context, &kept_ids, context.get_id()).await?;
    Ok(kept_ids)
}

/// Records `node` as the origin of the keys `ids`. A revoked key stays revoked.
pub async fn set_origin(context: &NodeContext, ids: &[KeyId], node: NodeId) -> Result<(), ControlError> {
    let view = context.get_view();
    let keys = ids.iter().filter_map(|id| Some((*id, &**view.access.keys.get(id)?)));
    let store_key = |(id, record): (KeyId, &KeyRecord)| {
        // Only a record with a later time replaces another.
        let (origin, created_unix_seconds) = (KeyOrigin::Node(node), record.created_unix_seconds + 1);
        context.control.store_key(id, KeyRecord { origin, created_unix_seconds, ..record.clone() })
    };
    try_join_all(Vec::from_iter(keys.map(store_key))).await.map(drop)
}

/// A line for the reply to `remove`. Empty if the removed `node` has no keys.
pub fn describe_suspended_keys(view: &ControlView, node: NodeId) -> String {
    let key_names = Vec::from_iter(list_keys(view, node).filter_map(|(_, record)| get_name(record)));
    if key_names.is_empty() {
        return String::new();
    }
    format!(
        "\nWarning: the keys that were created on it no longer work: {}. `layerpool remove {} --keep-keys` \
         restores them.",
        key_names.join(", "),
        super::format_id(node)
    )
}

fn list_keys(view: &ControlView, node: NodeId) -> impl Iterator<Item = (KeyId, &KeyRecord)> {
    let keys = view.access.keys.iter().map(|(id, record)| (*id, &**record));
    keys.filter(move |(_, record)| !record.is_revoked && record.origin == KeyOrigin::Node(node))
}

fn get_name(record: &KeyRecord) -> Option<&str> {
    match &record.kind {
        KeyKind::Personal { name } => Some(name),
        KeyKind::Link { .. } => None,
    }
}
