//! Keeps clients and proxies waiting for a JSON response that takes long.

use crate::error::ApiError;
use crate::open_requests::OpenRequest;
use axum::body::{Body, Bytes};
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use std::time::Duration;
use tokio::time::timeout;

pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Otherwise nginx withholds the keep-alives from its client.
pub const UNBUFFERED_HEADER: (HeaderName, &str) = (HeaderName::from_static("x-accel-buffering"), "no");
/// How long a request that makes progress withholds its status line, so that a failure can still be an HTTP error.
/// nginx and LlamaIndex wait 60 s.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(50);
/// The same for a request that waits for an absent machine, and so may well fail. Node's `fetch` waits 300 s.
const OUTAGE_STATUS_TIMEOUT: Duration = Duration::from_secs(240);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LINE_FEED: Bytes = Bytes::from_static(b"\n");

tokio::task_local! {
    /// Set while the listener keeps the client waiting by itself.
    pub static HAS_INTERIM_RESPONSES: ();
}

/// Returns the result of `response` if it is ready in time. Otherwise its body follows a status of 200 and line feeds,
/// which JSON allows.
pub async fn send_line_feeds_until(
    request: &OpenRequest,
    response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
) -> Result<Response, ApiError> {
    if HAS_INTERIM_RESPONSES.try_get().is_ok() {
        return response.await;
    }
    let mut response = Box::pin(response);
    loop {
        if let Ok(result) = timeout(POLL_INTERVAL, &mut response).await {
            return result;
        }
        if request.get_age() >= if request.is_progressing() { STATUS_TIMEOUT } else { OUTAGE_STATUS_TIMEOUT } {
            break;
        }
    }
    let later_texts = stream::unfold(Some(response), async |response| {
        let mut response = response?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut response).await {
            Err(_) => (stream::iter([Ok(LINE_FEED)]).boxed(), Some(response)),
            Ok(Ok(response)) => (response.into_body().into_data_stream().boxed(), None),
            // Under a status of 200 an SDK would take the error object for a result, so the chunked body is aborted after it.
            Ok(Err(error)) => {
                let text = Bytes::from(error.build_body().to_string());
                let abort_body = async {
                    // hyper writes its buffer only while the body is pending.
                    tokio::task::yield_now().await;
                    Err(axum::Error::new(error.message))
                };
                (stream::iter([Ok(text)]).chain(stream::once(abort_body)).boxed(), None)
            }
        })
    });
    let body = Body::from_stream(stream::iter([Ok(LINE_FEED)]).chain(later_texts.flatten()));
    Ok(([(header::CONTENT_TYPE, "application/json"), UNBUFFERED_HEADER], body).into_response())
}
