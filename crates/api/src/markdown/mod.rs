//! `POST /chat/markdown`: parses an answer for the chat page, which builds DOM nodes from the reply.
//!
//! The reply is a tree, never HTML, so markup in an answer stays text. An image becomes a link: fetching it would let a
//! prompt injection send the conversation to another host.

mod literal;
mod size;
#[cfg(test)]
mod tests;
mod tree;

use crate::error::{ApiError, convert_failure};
use axum::Json;
use axum::extract::DefaultBodyLimit;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use futures::{executor::ThreadPool, task::SpawnExt};
use tokio::sync::{OnceCell, Semaphore};

/// About 64,000 tokens. The page shows a longer answer as plain text.
const MAX_BODY_BYTES: usize = 256 << 10;

/// One tree exists at a time, since a tree can be many times the size of its text.
static PARSER_PERMITS: Semaphore = Semaphore::const_new(1);
/// Not tokio's blocking threads, since the allocator keeps the peak memory of each thread that has built a tree.
static PARSER_THREAD: OnceCell<ThreadPool> = OnceCell::const_new();

#[derive(serde::Deserialize)]
struct MarkdownRequest {
    text: String,
}

pub fn build_route<S: Clone + Send + Sync + 'static>() -> MethodRouter<S> {
    post(parse_answer).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

async fn parse_answer(Json(request): Json<MarkdownRequest>) -> Result<Response, ApiError> {
    let start_thread = async || ThreadPool::builder().pool_size(1).name_prefix("markdown-").create();
    let thread = PARSER_THREAD.get_or_try_init(start_thread).await.map_err(convert_failure)?;
    let permit = PARSER_PERMITS.acquire().await.map_err(convert_failure)?;
    let job = async move {
        let _permit = permit;
        size::check_markup_count(&request.text)?;
        Ok(Json(tree::parse_markdown(&request.text)).into_response())
    };
    thread.spawn_with_handle(job).map_err(convert_failure)?.await
}
