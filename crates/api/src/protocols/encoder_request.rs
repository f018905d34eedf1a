//! The path that requests for embeddings and for reranking share.

use super::body::parse_body;
use super::fields::Fields;
use super::windows::WindowList;
use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::intake::{RequestSize, receive_request};
use crate::keep_alive::send_line_feeds_until;
use crate::listener::Connection;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::body::Body;
use axum::response::Response;
use futures::future::OptionFuture;
use layerpool_types::{EncoderRequest, EncoderSequence};
use std::sync::Arc;

pub trait EncoderReply: Send + 'static {
    /// The memory of the results and the response.
    fn count_bytes(&self, windows: &WindowList) -> usize;

    /// `results` has one vector for each window.
    fn build_response(self, windows: &WindowList, results: Vec<Vec<f32>>) -> Response;
}

/// A request without a `connection` belongs to a batch.
pub async fn run_encoder_request<Reply: EncoderReply>(
    state: Arc<ApiState>,
    caller: Caller,
    connection: Option<Arc<Connection>>,
    (body, use_case): (Body, ModelUse),
    parse_request: impl FnOnce(Fields, &ServedModel) -> Result<(WindowList, Reply), ApiError> + Send + 'static,
) -> Result<Response, ApiError> {
    let ((windows, reply, name), mut tracker) = receive_request(
        &state,
        &caller,
        connection.as_deref(),
        (body, use_case, AttachmentSyntax::Parts),
        move |body, model, _| {
            let (windows, reply) = parse_request(parse_body(&body.json)?, &model)?;
            let window_bytes =
                windows.token_count * size_of::<u32>() + windows.sequences.len() * size_of::<EncoderSequence>();
            let byte_count = (window_bytes + reply.count_bytes(&windows)) as u64;
            let size = RequestSize { prompt_tokens: windows.token_count as u32, byte_count };
            Ok(((windows, reply, model.build_resolved_name(&body.json)), size))
        },
    )
    .await?;
    tracker.set_running(true);
    tracker.request.record_encoding_start();
    let request = EncoderRequest { name, user_key: caller.get_queue_key(), is_flex: connection.is_none() };
    let open_request = tracker.request.clone();
    let response = async move {
        let compute_results = async {
            let acquisition =
                tracker.request.is_overflow.then(|| state.overflow_permits.acquire_permits(request.user_key));
            let _permits = OptionFuture::from(acquisition).await;
            state.backend.compute_embeddings(request, &windows.sequences).await
        };
        let result = tokio::select! {
            result = compute_results => result.map_err(ApiError::from),
            error = tracker.request.wait_for_cancellation() => Err(error),
        };
        tracker.outcome = result.as_ref().map_or_else(|error| error.code, |_| "embedded");
        let results = result?;
        tracker.request.record_prompt_usage();
        tokio::task::spawn_blocking(move || reply.build_response(&windows, results)).await.map_err(convert_failure)
    };
    send_line_feeds_until(&open_request, response).await
}
