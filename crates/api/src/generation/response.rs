//! Streamed and whole responses, with keep-alives. Neither can end cleanly without a stop reason or an error.

use super::choices::Choices;
use super::completion::{ChainUse, Completion, Output, Update};
use super::fragments::{Fragment, FragmentList};
use crate::error::{ApiError, convert_failure};
use axum::body::{Body, Bytes};
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// How long a whole response withholds its status line, so that a failure can still be an HTTP error. Node's `fetch`
/// waits 300 s for headers, and the OpenAI SDKs wait 600 s.
const STATUS_TIMEOUT: Duration = Duration::from_secs(240);
/// How long a stream that has not started sends only comments. Codex ignores those, and waits 300 s for an event.
const FIRST_EVENT_TIMEOUT: Duration = Duration::from_secs(240);
const LINE_FEED: Bytes = Bytes::from_static(b"\n");

/// Writes one response in a protocol's format. The `encode_` methods return server-sent events.
pub trait Encoder: Send + 'static {
    type WholeResponse: Serialize;

    /// Directly precedes the first output.
    fn encode_start(&mut self, completion: &Completion) -> String;

    /// Ends the stream if `output` has the last stop reason of the request's choices.
    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String;

    /// An event without output, for clients whose idle timeout ignores comments. It may precede `encode_start`.
    fn encode_heartbeat(&mut self, _: &Completion) -> String {
        String::new()
    }

    /// Ends the stream, in a way on which the protocol's clients raise an error.
    fn encode_error(&mut self, completion: &Completion, error: &ApiError) -> String;

    /// Precedes `build_whole_response` for each choice after the first, in their order.
    fn add_choice(&mut self, _: &Completion, _: &Output) {}

    fn build_whole_response(self, completion: &Completion, output: &Output) -> Self::WholeResponse;

    /// What the placeholders in the encoder's JSON stand for, by index.
    fn get_fragments(&self) -> &[Fragment] {
        &[]
    }

    /// The completions that the request asks for.
    fn count_choices(&self) -> usize {
        1
    }

    /// The size of what the encoder keeps of the request.
    fn count_retained_bytes(&self) -> usize {
        0
    }
}

pub async fn build_response(choices: Choices, encoder: impl Encoder) -> Result<Response, ApiError> {
    match choices.get_current().request.is_streamed {
        true => build_streamed_response(choices, encoder).await,
        false => build_whole_response(choices, encoder).await,
    }
}

async fn build_streamed_response(mut choices: Choices, mut encoder: impl Encoder) -> Result<Response, ApiError> {
    // A refusal is the first event, and becomes an HTTP status on which SDKs retry.
    let first_update = receive_or_idle(&mut choices).await?;
    let completion = choices.get_current();
    let first_text =
        encode_comment("seed", &completion.request.seed) + &encode_update(&choices, &mut encoder, Ok(first_update)).0;
    let first_text = FragmentList::new(completion, first_text, encoder.get_fragments(), Vec::new());
    let later_texts = stream::unfold(Some((choices, encoder, Instant::now())), async |state| {
        let (mut choices, mut encoder, mut last_event_time) = state?;
        let update = receive_or_idle(&mut choices).await;
        let completion = choices.get_current();
        let is_event = matches!(update, Err(_) | Ok(Some(Update::Started | Update::Output(_))));
        let (mut text, is_last) = encode_update(&choices, &mut encoder, update);
        let max_silence =
            if completion.get_fingerprint().is_some() { KEEP_ALIVE_INTERVAL } else { FIRST_EVENT_TIMEOUT };
        if is_event || last_event_time.elapsed() >= max_silence {
            text.extend((!is_event).then(|| encoder.encode_heartbeat(completion)));
            last_event_time = Instant::now();
        }
        let text = FragmentList::new(completion, text, encoder.get_fragments(), Vec::new());
        Some((text, (!is_last).then_some((choices, encoder, last_event_time))))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    let texts = stream::iter([first_text]).chain(later_texts).flat_map(FragmentList::encode_chunks);
    Ok((headers, Body::from_stream(texts.map(Ok::<_, Infallible>))).into_response())
}

/// Returns the next update that has something to send, or `None` after `KEEP_ALIVE_INTERVAL`.
async fn receive_or_idle(choices: &mut Choices) -> Result<Option<Update>, ApiError> {
    let receive_visible_update = async {
        loop {
            match choices.receive_update().await? {
                Update::Output(output) if !output.has_content() && output.stop_reason.is_none() => {}
                // Comments describe the first choice.
                Update::Queued { .. } | Update::Prefill(_) | Update::Waiting(_) | Update::Chain(_)
                    if choices.get_current().choice_index > 0 => {}
                update => return Ok(update),
            }
        }
    };
    timeout(KEEP_ALIVE_INTERVAL, receive_visible_update).await.ok().transpose()
}

/// Returns server-sent events, and whether they end the stream.
fn encode_update(
    choices: &Choices,
    encoder: &mut impl Encoder,
    update: Result<Option<Update>, ApiError>,
) -> (String, bool) {
    let completion = choices.get_current();
    match update {
        Err(error) => (encoder.encode_error(completion, &error), true),
        Ok(None) => (": keep-alive\n\n".to_owned(), false),
        Ok(Some(Update::Queued { position })) => (encode_comment("queue-position", position), false),
        Ok(Some(Update::Prefill(progress))) => {
            let progress = json!({
                "done_tokens": progress.processed_tokens,
                "total_tokens": progress.prompt_tokens,
                "remaining_seconds": progress.remaining_seconds.map(|seconds| seconds.ceil() as u32),
            });
            (encode_comment("prefill", progress), false)
        }
        Ok(Some(Update::Waiting(reason))) => (encode_comment("waiting", json!({"reason": reason.get_code()})), false),
        Ok(Some(Update::Started)) => (encoder.encode_start(completion), false),
        Ok(Some(Update::Chain(chain))) => (encode_comment("chain", json!(chain)), false),
        Ok(Some(Update::Output(output))) => (encoder.encode_output(completion, &output), choices.has_ended()),
    }
}

/// SDKs skip comments, so every protocol can carry them. `value` is JSON.
fn encode_comment(name: &str, value: impl std::fmt::Display) -> String {
    format!(": {name} {value}\n\n")
}

async fn build_whole_response(choices: Choices, encoder: impl Encoder) -> Result<Response, ApiError> {
    let mut collection = Box::pin(collect_response(choices, encoder));
    if let Ok(result) = timeout(STATUS_TIMEOUT, &mut collection).await {
        let text = result?;
        let length = [(header::CONTENT_LENGTH, text.count_bytes().await)];
        let body = Body::from_stream(text.encode_chunks().map(Ok::<_, Infallible>));
        return Ok(([(header::CONTENT_TYPE, "application/json")], length, body).into_response());
    }
    // JSON allows leading whitespace. Under a status of 200 an SDK would take an error object for a completion, so a
    // failure aborts the chunked body instead.
    let later_texts = stream::unfold(Some(collection), async |collection| {
        let mut collection = collection?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut collection).await {
            Err(_) => (stream::iter([Ok(LINE_FEED)]).boxed(), Some(collection)),
            Ok(Ok(text)) => (text.encode_chunks().map(Ok).boxed(), None),
            Ok(Err(error)) => (stream::iter([Err(error.message)]).boxed(), None),
        })
    });
    let body = Body::from_stream(stream::iter([Ok(LINE_FEED)]).chain(later_texts.flatten()));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

#[derive(Serialize)]
struct WholeResponse<'a, Fields> {
    #[serde(flatten)]
    fields: Fields,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    chains: &'a [ChainUse],
}

async fn collect_response(mut choices: Choices, mut encoder: impl Encoder) -> Result<FragmentList, ApiError> {
    let mut outputs = Vec::from_iter(choices.get_completions().iter().map(|_| Output::default()));
    while !choices.has_ended() {
        if let Update::Output(output) = choices.receive_update().await? {
            outputs[choices.get_current().choice_index].append_output(output);
        }
    }
    let (completions, fragments) = (choices.get_completions(), encoder.get_fragments().to_vec());
    completions.iter().zip(&outputs).skip(1).for_each(|(completion, output)| encoder.add_choice(completion, output));
    let fields = encoder.build_whole_response(&completions[0], &outputs[0]);
    let text = serde_json::to_string(&WholeResponse { fields, chains: &completions[0].chains });
    let choice_tokens = outputs.into_iter().map(|output| output.tokens).collect();
    Ok(FragmentList::new(&completions[0], text.map_err(convert_failure)?, &fragments, choice_tokens))
}
