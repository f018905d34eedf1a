//! `/chat/document`, through which the chat page reads a PDF when it is attached. The page then stores only the text.

use crate::ModelUse;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::intake::{RequestSize, receive_request};
use crate::listener::Connection;
use crate::state::ApiState;
use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, State};
use serde_json::{Value, json};
use std::sync::Arc;

/// The body is that of `/v1/responses`, with the file as its first part.
pub async fn extract_document_text(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let (response, mut tracker) = receive_request(
        &state,
        &caller,
        Some(&connection),
        (body, ModelUse::Generation, crate::attachments::AttachmentSyntax::Parts),
        |body, _, _| {
            let fields = super::body::parse_body(&body.json)?;
            let part_text = fields.get_value("input")[0]["content"][0]["text"].as_str();
            let (text, _) = (part_text.and_then(|text| text.split_once('\n')?.1.rsplit_once('\n')))
                .ok_or_else(|| fields.build_error("input", "expected a message with a document"))?;
            Ok((json!({"text": text}), RequestSize { prompt_tokens: 0, byte_count: text.len() as u64 }))
        },
    )
    .await?;
    tracker.outcome = "extracted";
    Ok(Json(response))
}
