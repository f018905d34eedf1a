//! OpenAI's `/v1/embeddings`, and Ollama's `/api/embed` and `/api/embeddings`.

use super::body::parse_body;
use super::fields::Fields;
use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::intake::{RequestSize, receive_request};
use crate::keep_alive::send_line_feeds_until;
use crate::listener::Connection;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use futures::future::OptionFuture;
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// OpenAI's limits.
const MAX_INPUT_COUNT: usize = 2048;
const MAX_TOKEN_COUNT: usize = 300_000;
/// A value takes 4 bytes, and then this many in the response.
const JSON_VALUE_BYTES: usize = 13;
const BASE64_VALUE_BYTES: usize = 11;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EmbeddingFormat {
    OpenAi,
    Ollama,
    /// Ollama's earlier route, for one text.
    OllamaSingle,
}

struct EmbeddingRequest {
    format: EmbeddingFormat,
    model: Arc<ServedModel>,
    sequences: Vec<Vec<u32>>,
    token_count: usize,
    vector_length: usize,
    uses_base64: bool,
}

#[derive(Serialize)]
#[serde(tag = "object", rename = "list")]
struct EmbeddingList {
    data: Vec<Embedding>,
    model: String,
    usage: Value,
}

#[derive(Serialize)]
#[serde(tag = "object", rename = "embedding")]
struct Embedding {
    index: usize,
    embedding: Vector,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Vector {
    Values(Vec<f32>),
    Base64(String),
}

#[derive(Serialize)]
struct OllamaEmbeddings {
    model: String,
    embeddings: Vec<Vec<f32>>,
    prompt_eval_count: usize,
}

pub fn build_route(format: EmbeddingFormat) -> MethodRouter<Arc<ApiState>> {
    post(move |State(state), Extension(caller), Extension(connection), body| {
        create_embeddings(format, state, caller, Some(connection), body)
    })
}

pub async fn create_embeddings(
    format: EmbeddingFormat,
    state: Arc<ApiState>,
    caller: Caller,
    connection: Option<Arc<Connection>>,
    body: Body,
) -> Result<Response, ApiError> {
    let ((request, name), mut tracker) = receive_request(
        &state,
        &caller,
        connection.as_deref(),
        (body, ModelUse::Embedding, AttachmentSyntax::Parts),
        move |body, model, _| {
            let name = model.build_resolved_name(&body.json);
            let (request, size) = parse_request(format, parse_body(&body.json)?, model)?;
            Ok(((request, name), size))
        },
    )
    .await?;
    tracker.set_running(true);
    tracker.request.record_encoding_start();
    let open_request = tracker.request.clone();
    let response = async move {
        let compute_vectors = async {
            let acquisition =
                tracker.request.is_overflow.then(|| state.overflow_permits.acquire_permits(caller.get_queue_key()));
            let _permits = OptionFuture::from(acquisition).await;
            state.backend.compute_embeddings(name, caller.get_queue_key(), &request.sequences).await
        };
        let result = tokio::select! {
            result = compute_vectors => result.map_err(ApiError::from),
            error = tracker.request.wait_for_cancellation() => Err(error),
        };
        tracker.outcome = result.as_ref().map_or_else(|error| error.code, |_| "embedded");
        let vectors = result?;
        tracker.request.record_prompt_usage();
        tokio::task::spawn_blocking(move || request.build_response(vectors)).await.map_err(convert_failure)
    };
    send_line_feeds_until(&open_request, response).await
}

fn parse_request(
    format: EmbeddingFormat,
    mut fields: Fields,
    model: Arc<ServedModel>,
) -> Result<(EmbeddingRequest, RequestSize), ApiError> {
    let (tokenizer, prompt, vector_length) =
        model.embedding.as_ref().expect("the request has selected an embedding model");
    let input = match format {
        EmbeddingFormat::OllamaSingle => Value::String(fields.take_required("prompt")?),
        _ => fields.take_required("input")?,
    };
    let inputs = match input {
        Value::Array(inputs) => inputs,
        input => vec![input],
    };
    // Clients send the ids of OpenAI's own tokenizer.
    let reason =
        "expected a string or an array of strings, and no token ids; in LangChain set check_embedding_ctx_length=False";
    let texts: Vec<&str> =
        inputs.iter().map(Value::as_str).collect::<Option<_>>().ok_or_else(|| fields.build_error("input", reason))?;
    if !(1..=MAX_INPUT_COUNT).contains(&texts.len()) {
        return Err(
            fields.build_error("input", format!("expected 1 to {MAX_INPUT_COUNT} strings, got {}", texts.len()))
        );
    }
    fields.require_neutral("dimensions", &json!(vector_length))?;
    let (mut uses_base64, mut truncates) = (false, false);
    if format == EmbeddingFormat::OpenAi {
        uses_base64 = !fields.get_value("encoding_format").is_null()
            && fields.take_choice("encoding_format", &["float", "base64"])? == "base64";
        fields.refuse_remaining(&["model", "user"])?;
    } else {
        truncates = fields.take_optional("truncate")? == Some(true);
        // No option of Ollama changes a vector.
        fields.refuse_remaining(&["model", "options", "keep_alive"])?;
    }
    let (mut sequences, mut token_count) = (Vec::new(), 0);
    for (index, text) in texts.into_iter().enumerate() {
        let mut tokens = tokenizer.encode_text(&[prompt, text].concat());
        if truncates && tokens.len() > model.context_tokens as usize {
            // The last token is the separator.
            tokens.drain(model.context_tokens as usize - 1..tokens.len() - 1);
            tokens.shrink_to_fit();
        }
        if tokens.len() > model.context_tokens as usize {
            let reason = format!(
                "it has {} tokens, and the maximum context length of {} is {} tokens; use smaller chunks",
                tokens.len(),
                model.name,
                model.context_tokens
            );
            return Err(ApiError {
                code: "context_length_exceeded",
                ..fields.build_error(&format!("input[{index}]"), reason)
            });
        }
        token_count += tokens.len();
        if token_count > MAX_TOKEN_COUNT {
            return Err(fields.build_error("input", format!("expected at most {MAX_TOKEN_COUNT} tokens in all")));
        }
        sequences.push(tokens);
    }
    let value_bytes = size_of::<f32>() + if uses_base64 { BASE64_VALUE_BYTES } else { JSON_VALUE_BYTES };
    let byte_count = token_count * size_of::<u32>() + sequences.len() * vector_length * value_bytes;
    let size = RequestSize { prompt_tokens: token_count as u32, byte_count: byte_count as u64 };
    Ok((EmbeddingRequest { format, vector_length: *vector_length, model, sequences, token_count, uses_base64 }, size))
}

/// A shortened vector is normalized again.
fn truncate_vector(mut values: Vec<f32>, length: usize) -> Vec<f32> {
    if length < values.len() {
        values.truncate(length);
        let norm = values.iter().map(|value| value * value).sum::<f32>().sqrt().max(f32::MIN_POSITIVE);
        values.iter_mut().for_each(|value| *value /= norm);
    }
    values
}

impl EmbeddingRequest {
    fn build_response(self, vectors: Vec<Vec<f32>>) -> Response {
        let encode_vector = |values: Vec<f32>| match self.uses_base64 {
            true => Vector::Base64(
                data_encoding::BASE64.encode(&Vec::from_iter(values.into_iter().flat_map(f32::to_le_bytes))),
            ),
            false => Vector::Values(values),
        };
        let mut vectors = vectors.into_iter().map(|values| truncate_vector(values, self.vector_length));
        let model = self.model.name.clone();
        match self.format {
            EmbeddingFormat::OpenAi => {
                let data =
                    vectors.map(encode_vector).enumerate().map(|(index, embedding)| Embedding { index, embedding });
                let usage = json!({"prompt_tokens": self.token_count, "total_tokens": self.token_count});
                Json(EmbeddingList { data: data.collect(), model, usage }).into_response()
            }
            EmbeddingFormat::Ollama => {
                Json(OllamaEmbeddings { model, embeddings: vectors.collect(), prompt_eval_count: self.token_count })
                    .into_response()
            }
            EmbeddingFormat::OllamaSingle => Json(BTreeMap::from([("embedding", vectors.next())])).into_response(),
        }
    }
}
