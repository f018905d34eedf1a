//! The routes that create and list the cluster's keys.

use crate::error::{ApiError, convert_rejection};
use crate::key_format::generate_key;
use crate::state::ApiState;
use crate::{KeyStatus, SharingStatus};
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

/// The valid keys, oldest first.
pub async fn list_keys(State(state): State<Arc<ApiState>>) -> Json<Vec<KeyStatus>> {
    let mut keys: Vec<_> = state.policy.borrow().keys.values().filter(|key| !key.is_revoked).cloned().collect();
    keys.sort_by_key(|key| key.created_unix_seconds);
    Json(keys)
}
