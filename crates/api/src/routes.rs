//! The route table, and the handlers that only pass data through.

use crate::access::{
    Permission, allow_cross_origin, authenticate_request, require_admin_permission, require_chat_permission,
    require_confirmed_key,
};
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure, convert_rejection};
use crate::exposure::Exposure;
use crate::intake::{admit_chat_body, receive_admin_body};
use crate::state::ApiState;
use crate::{
    AdminCommand, AdminReply, ClusterStatus, KeyType, PlanRecord, SharingStatus, dashboard, keys, metrics, protocols,
    request_list,
};
use axum::extract::rejection::JsonRejection;
use axum::extract::{Path, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use layerpool_types::GenerationError;
use serde_json::json;
use std::sync::Arc;

type SharedState = State<Arc<ApiState>>;

/// Without `share_router`, the result has no administration routes.
pub fn build_router(state: &Arc<ApiState>, exposure: Exposure, share_router: Option<Router<Arc<ApiState>>>) -> Router {
    let mut router = protocols::build_model_router(state)
        .route("/cluster/status", get(get_status))
        .route("/cluster/plans", get(async |State(state): SharedState| Json(state.backend.list_plans())))
        .route("/cluster/plans/{epoch}", get(get_plan))
        .route("/cluster/activity", get(async |State(state): SharedState| Json(state.activity.list_samples())))
        .route(
            "/chat/markdown",
            crate::markdown::build_route().route_layer(from_fn_with_state(state.clone(), admit_chat_body)),
        )
        .merge(crate::shared_prompts::build_router(state))
        .merge(crate::jobs::build_router())
        .route("/cluster/requests", get(request_list::list_requests))
        .route("/cluster/sharing", get(get_sharing))
        .route("/metrics", get(metrics::get_metrics))
        .route_layer(from_fn_with_state(state.clone(), require_confirmed_key))
        // A generation request waits longer for the confirmation, as an open request.
        .merge(protocols::build_router())
        .route_layer(from_fn(require_chat_permission));
    if let Some(share_router) = share_router {
        let admin_router = share_router
            .route("/admin/access", get(async || StatusCode::NO_CONTENT))
            .route("/admin/command", post(run_command))
            .route("/admin/keys", get(keys::list_keys).post(keys::create_key))
            .route_layer(from_fn(receive_admin_body))
            .route_layer(from_fn(require_admin_permission));
        router = router.merge(admin_router);
    }
    router
        .route("/health", get(get_health))
        .merge(dashboard::build_router())
        .fallback(async |method: Method, uri: Uri| refuse_route(StatusCode::NOT_FOUND, &method, &uri))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            refuse_route(StatusCode::METHOD_NOT_ALLOWED, &method, &uri)
        })
        .layer(from_fn_with_state((state.clone(), exposure), authenticate_request))
        .layer(from_fn(protocols::convert_errors))
        .layer(from_fn(allow_cross_origin))
        .with_state(state.clone())
}

fn refuse_route(status: StatusCode, method: &Method, uri: &Uri) -> ApiError {
    ApiError::new(status, "unknown_route", format!("this server has no route {method} {}", uri.path()))
}

/// Needs no key, so it reveals nothing else.
async fn get_health(State(state): SharedState) -> Result<impl IntoResponse, ApiError> {
    match state.backend.is_serving() {
        true => Ok(Json(json!({"status": "ok"}))),
        false => Err(GenerationError::Unavailable("see /cluster/status".to_owned()).into()),
    }
}

async fn get_plan(State(state): SharedState, Path(epoch): Path<String>) -> Result<Json<PlanRecord>, ApiError> {
    let plan = epoch.parse().ok().and_then(|epoch| state.backend.find_plan(epoch));
    let reason = "no plan has this epoch, or its chains have left the history";
    plan.map(Json).ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "not_found", reason))
}

async fn get_status(State(state): SharedState, Extension(permission): Extension<Permission>) -> Json<ClusterStatus> {
    let mut status = state.backend.get_status();
    if !permission.allows_prompt_totals() {
        status.members.iter_mut().for_each(|member| member.traffic = None);
        let local = &mut status.local;
        (local.pipeline.traffic, local.cache.hits, local.cache.stored_bytes, local.cache.written_bytes) =
            Default::default();
    }
    Json(status)
}

async fn run_command(
    State(state): SharedState,
    command: Result<Json<AdminCommand>, JsonRejection>,
) -> Result<Json<AdminReply>, ApiError> {
    let Json(command) = command.map_err(convert_rejection)?;
    // A separate task, so that a caller who disconnects does not leave the command half done.
    let task = tokio::spawn(async move { state.backend.run_command(command).await });
    Ok(Json(AdminReply { message: task.await.map_err(convert_failure)?? }))
}

async fn get_sharing(State(state): SharedState, Extension(caller): Extension<Caller>) -> Json<SharingStatus> {
    let policy = state.policy.borrow();
    let key = caller.key_id.and_then(|id| policy.keys.get(&id)).filter(|key| key.kind == KeyType::Personal);
    Json(SharingStatus { key_name: key.map(|key| key.name.clone()), ..policy.sharing.clone() })
}
