//! The routes that create and list the cluster's keys.

use crate::error::{ApiError, convert_rejection};
use crate::key_format::generate_key;
use crate::state::ApiState;
use crate::{KeyStatus, KeyUsage, SharingStatus};
use axum::Json;
use axum::extract::{State, rejection::JsonRejection};
use layerpool_types::KeyId;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The body of `POST /admin/keys`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateKeyRequest {
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub struct CreateKeyReply {
    pub name: String,
    /// No machine stores this.
    pub key: String,
    pub sharing: SharingStatus,
}

pub async fn create_key(
    State(state): State<Arc<ApiState>>,
    request: Result<Json<CreateKeyRequest>, JsonRejection>,
) -> Result<Json<CreateKeyReply>, ApiError> {
    let (name, key) = (request.map_err(convert_rejection)?.name.trim().to_owned(), generate_key());
    state.get_cluster()?.add_personal_key(&name, KeyId::hash_key(&key)).await?;
    Ok(Json(CreateKeyReply { name, key, sharing: state.policy.borrow().sharing.clone() }))
}

/// One entry of `GET /admin/keys`.
#[derive(Serialize, Deserialize)]
pub struct KeyListEntry {
    #[serde(flatten)]
    pub key: KeyStatus,
    #[serde(flatten)]
    pub usage: KeyUsage,
    /// `false` if `usage` lacks the requests that entered through a machine that does not answer.
    pub is_usage_complete: bool,
}

/// The valid keys, oldest first.
pub async fn list_keys(State(state): State<Arc<ApiState>>) -> Json<Vec<KeyListEntry>> {
    let (totals, is_usage_complete) = match &state.cluster {
        Some(cluster) => cluster.fetch_key_usage().await,
        None => (state.open_requests.key_usage.get_totals(), true),
    };
    let policy = state.policy.borrow();
    let describe_key = |(id, key): (&KeyId, &KeyStatus)| KeyListEntry {
        key: key.clone(),
        usage: totals.get(id).copied().unwrap_or_default(),
        is_usage_complete,
    };
    let mut entries = Vec::from_iter(policy.keys.iter().filter(|(_, key)| !key.is_revoked).map(describe_key));
    entries.sort_by_key(|entry| entry.key.created_unix_seconds);
    Json(entries)
}
