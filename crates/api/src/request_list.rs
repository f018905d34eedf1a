//! `GET /cluster/requests`: the whole cluster's running and waiting requests.

use crate::access::Permission;
use crate::caller::Caller;
use crate::state::ApiState;
use crate::{PromptProgress, RequestState, RequestSummary, SpeedReport};
use axum::extract::State;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestList {
    pub running_count: usize,
    pub waiting_count: usize,
    pub tokens_per_second: f32,
    /// `false` if only the answering node's requests are known.
    pub is_complete: bool,
    /// It reveals the lengths of prompts, so other users do not get it.
    pub cache: Option<CacheUsage>,
    /// Likewise.
    #[serde(default)]
    pub speed: Option<SpeedReport>,
    /// Running requests first, then by age.
    pub requests: Vec<RequestStatus>,
}

/// The KV cache of all loaded chains. Finished conversations stay in the part that is not in use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheUsage {
    pub used_tokens: u64,
    pub capacity_tokens: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestStatus {
    pub id: String,
    pub model: String,
    pub state: RequestState,
    pub queue_position: Option<u32>,
    pub elapsed_seconds: f32,
    pub output_tokens: u32,
    pub tokens_per_second: Option<f32>,
    /// Whether the caller sent it.
    pub is_own: bool,
    /// While the prompt is computed. Only its sender and administrators get it.
    #[serde(default)]
    pub prompt_progress: Option<PromptProgress>,
    /// This and the following fields are for administrators only.
    pub user: Option<String>,
    /// The node that the client is connected to.
    pub node: Option<String>,
    pub prompt_tokens: Option<u32>,
}

pub async fn list_requests(
    State(state): State<Arc<ApiState>>,
    Extension(permission): Extension<Permission>,
    Extension(caller): Extension<Caller>,
) -> Json<RequestList> {
    let peer_requests = match &state.cluster {
        Some(cluster) => cluster.list_peer_requests().await,
        None => Some(Vec::new()),
    };
    let (cache, speed) = match state.cluster.as_ref().filter(|_| permission.allows_prompt_totals()) {
        Some(cluster) => (cluster.fetch_cache_usage().await, cluster.fetch_speed_report().await),
        None => (None, None),
    };
    let (is_complete, is_administrator) = (peer_requests.is_some(), matches!(permission, Permission::Administer));
    let describe_request = |node: &String, summary: RequestSummary| RequestStatus {
        id: format!("{:016x}", summary.id),
        model: summary.model,
        state: summary.state,
        queue_position: summary.queue_position,
        elapsed_seconds: summary.elapsed_seconds,
        output_tokens: summary.output_tokens,
        // The rate of a request that waits is that of its earlier tokens.
        tokens_per_second: summary.tokens_per_second.filter(|_| summary.state == RequestState::Generating),
        is_own: summary.queue_key == caller.get_queue_key(),
        prompt_progress: summary
            .prompt_progress
            .filter(|_| is_administrator || summary.queue_key == caller.get_queue_key()),
        user: is_administrator.then_some(summary.user),
        node: is_administrator.then(|| node.clone()),
        prompt_tokens: is_administrator.then_some(summary.prompt_tokens),
    };
    let node_name = state.policy.borrow().node_name.clone();
    let mut requests = Vec::new();
    for (node, summaries) in
        peer_requests.into_iter().flatten().chain([(node_name, state.open_requests.list_summaries())])
    {
        requests.extend(summaries.into_iter().map(|summary| describe_request(&node, summary)));
    }
    let is_waiting = |request: &RequestStatus| request.state == RequestState::Waiting;
    requests.sort_by(|left, right| right.elapsed_seconds.total_cmp(&left.elapsed_seconds));
    requests.sort_by_key(is_waiting);
    let running_count = requests.partition_point(|request| !is_waiting(request));
    Json(RequestList {
        running_count,
        waiting_count: requests.len() - running_count,
        tokens_per_second: requests
            .iter()
            .filter_map(|request| request.tokens_per_second)
            .fold(0.0, |sum, each| sum + each),
        is_complete,
        cache,
        speed,
        requests,
    })
}
