//! The limits on the bodies of routes that generate nothing, whose handlers use axum's extractors.

use crate::body_queue::{discard_body, read_body};
use crate::caller::Caller;
use crate::error::ApiError;
use crate::listener::Connection;
use crate::open_requests::OutputCharge;
use crate::state::ApiState;
use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use std::sync::Arc;

/// The limit of axum's extractors, which a route can lower.
const MAX_BODY_BYTES: usize = 2 << 20;

/// Counts the request among its caller's open requests, and charges its response.
pub async fn admit_chat_body(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let body_bytes = request.body().size_hint().exact();
    let admission = async {
        let open_request = state.open_requests.open_request(&caller, state.capacity.request_count)?;
        connection.attach_request(open_request.clone());
        Ok((open_request, state.body_queues.acquire_permit(caller.get_queue_key(), body_bytes).await?))
    };
    let (open_request, _permit) = match admission.await {
        Ok(admission) => admission,
        Err(error) => {
            discard_body(request.into_body()).await;
            return Err(error);
        }
    };
    let response = next.run(buffer_body(request).await?).await;
    let charge = OutputCharge::new(state.open_requests.clone(), open_request, state.capacity.prompt_bytes);
    charge.add_bytes(response.body().size_hint().lower() as usize)?;
    Ok(response)
}

/// No limit that other callers can exhaust applies to an administrator.
pub async fn receive_admin_body(
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    connection.protect_response();
    Ok(next.run(buffer_body(request).await?).await)
}

async fn buffer_body(request: Request) -> Result<Request, ApiError> {
    let (parts, body) = request.into_parts();
    Ok(Request::from_parts(parts, read_body(body, MAX_BODY_BYTES).await?.into()))
}
