//! Streamed and whole responses, with keep-alives. Neither can end cleanly without a finish reason or an error.

use super::completion::{Completion, Output, Update};
use super::format;
use crate::error::ApiError;
use axum::Json;
use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde_json::Value;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::timeout;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// How long a whole response withholds its status line, so that a failure can still be an HTTP error. Node's `fetch`
/// waits 300 s for headers, and the OpenAI SDKs wait 600 s.
const STATUS_TIMEOUT: Duration = Duration::from_secs(240);

pub async fn build_response(completion: Completion) -> Result<Response, ApiError> {
    match completion.request.is_streamed {
        true => build_streamed_response(completion).await,
        false => build_whole_response(completion).await,
    }
}

async fn build_streamed_response(mut completion: Completion) -> Result<Response, ApiError> {
    // A refusal is the first event, and becomes an HTTP status on which SDKs retry.
    let first_update = receive_or_idle(&mut completion).await?;
    let (first_text, _) = encode_update(&completion, Ok(first_update));
    let later_texts = stream::unfold(Some(completion), async |completion| {
        let mut completion = completion?;
        let update = receive_or_idle(&mut completion).await;
        let (text, is_last) = encode_update(&completion, update);
        Some((text, (!is_last).then_some(completion)))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    let texts = stream::iter([first_text]).chain(later_texts);
    Ok((headers, Body::from_stream(texts.map(Ok::<_, Infallible>))).into_response())
}

/// Returns the next update that has something to send, or `None` after `KEEP_ALIVE_INTERVAL`.
async fn receive_or_idle(completion: &mut Completion) -> Result<Option<Update>, ApiError> {
    let receive_visible_update = async {
        loop {
            match completion.receive_update().await? {
                Update::Output(output) if !output.has_content() && output.finish_reason.is_none() => {}
                update => return Ok(update),
            }
        }
    };
    timeout(KEEP_ALIVE_INTERVAL, receive_visible_update).await.ok().transpose()
}

/// Returns server-sent events, and whether they end the stream.
fn encode_update(completion: &Completion, update: Result<Option<Update>, ApiError>) -> (String, bool) {
    let encode_event = |data: Value| format!("data: {data}\n\n");
    let keep_alive = || ": keep-alive\n\n".to_owned();
    match update {
        Err(error) => (encode_event(error.build_body()), true),
        Ok(None) => (keep_alive(), false),
        Ok(Some(Update::Queued { position })) => (format!(": queue-position {position}\n\n"), false),
        Ok(Some(Update::Prefill(progress))) => {
            (format!(": prefill {} {}\n\n", progress.processed_tokens, progress.prompt_tokens), false)
        }
        Ok(Some(Update::Waiting(reason))) => (format!(": waiting {}\n\n", reason.get_code()), false),
        Ok(Some(Update::Started)) => {
            (format::build_first_chunk(completion).map_or_else(keep_alive, encode_event), false)
        }
        Ok(Some(Update::Output(output))) => {
            let mut text = String::new();
            if output.has_content() {
                text += &encode_event(format::build_content_chunk(completion, &output));
            }
            if let Some(finish_reason) = output.finish_reason {
                text += &encode_event(format::build_finish_chunk(completion, finish_reason));
                if completion.request.includes_usage {
                    text += &encode_event(format::build_usage_chunk(completion));
                }
                text += "data: [DONE]\n\n";
            }
            (text, output.finish_reason.is_some())
        }
    }
}

async fn build_whole_response(completion: Completion) -> Result<Response, ApiError> {
    let mut collection = Box::pin(collect_response(completion));
    if let Ok(result) = timeout(STATUS_TIMEOUT, &mut collection).await {
        return Ok(Json(result?).into_response());
    }
    // JSON allows leading whitespace. Under a status of 200 an SDK would take an error object for a completion, so a
    // failure aborts the chunked body instead.
    let later_texts = stream::unfold(Some(collection), async |collection| {
        let mut collection = collection?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut collection).await {
            Err(_) => (Ok("\n".to_owned()), Some(collection)),
            Ok(result) => (result.map(|response| response.to_string()).map_err(|error| error.message), None),
        })
    });
    let body = Body::from_stream(stream::iter([Ok("\n".to_owned())]).chain(later_texts));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

async fn collect_response(mut completion: Completion) -> Result<Value, ApiError> {
    let mut whole_output = Output::default();
    while whole_output.finish_reason.is_none() {
        if let Update::Output(output) = completion.receive_update().await? {
            whole_output.append_output(output);
        }
    }
    Ok(format::build_whole_response(&completion, &whole_output))
}
