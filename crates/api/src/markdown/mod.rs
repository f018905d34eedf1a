//! `POST /chat/markdown`: parses an answer for the chat page, which builds DOM nodes from the reply.
//!
//! The reply is a tree, never HTML, so markup in an answer stays text. An image becomes a link: fetching it would let a
//! prompt injection send the conversation to another host.

#[cfg(test)]
mod tests;
mod tree;

use crate::error::ApiError;
use crate::routes::convert_failure;
use axum::Json;
use axum::extract::DefaultBodyLimit;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use tokio::sync::Semaphore;

/// About 64,000 tokens. The page shows a longer answer as plain text.
const MAX_BODY_BYTES: usize = 256 << 10;

/// One tree exists at a time, since a tree can be many times the size of its text.
static PARSER_PERMITS: Semaphore = Semaphore::const_new(1);

#[derive(serde::Deserialize)]
struct MarkdownRequest {
    text: String,
}

pub fn build_route<S: Clone + Send + Sync + 'static>() -> MethodRouter<S> {
    post(parse_answer).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

async fn parse_answer(Json(request): Json<MarkdownRequest>) -> Result<Response, ApiError> {
    let permit = PARSER_PERMITS.acquire().await.map_err(convert_failure)?;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        Json(tree::parse_markdown(&request.text)).into_response()
    });
    task.await.map_err(convert_failure)
}
