//! OpenAI's `/v1/embeddings`, and Ollama's `/api/embed` and `/api/embeddings`.

use super::encoder_request::{EncoderReply, run_encoder_request};
use super::fields::Fields;
use super::windows::{WindowBuilder, WindowList};
use crate::caller::Caller;
use crate::error::ApiError;
use crate::listener::Connection;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use layerpool_types::EncoderSequence;
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The size of a value in the response.
const JSON_VALUE_BYTES: usize = 13;
const BASE64_VALUE_BYTES: usize = 11;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EmbeddingFormat {
    OpenAi,
    Ollama,
    /// Ollama's earlier route, for one text.
    OllamaSingle,
}

struct EmbeddingReply {
    format: EmbeddingFormat,
    model_name: String,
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
    let parse_fields = move |fields, model: &ServedModel| parse_request(format, fields, model);
    run_encoder_request(state, caller, connection, (body, ModelUse::Embedding), parse_fields).await
}

fn parse_request(
    format: EmbeddingFormat,
    mut fields: Fields,
    model: &ServedModel,
) -> Result<(WindowList, EmbeddingReply), ApiError> {
    let &(.., vector_length) = model.embedding.as_ref().expect("the request has selected an embedding model");
    let texts: Vec<String> = match format {
        EmbeddingFormat::OllamaSingle => vec![fields.take_required("prompt")?],
        _ if fields.get_value("input").is_array() => fields.take_required("input")?,
        _ => vec![fields.take_required("input")?],
    };
    let mut windows = WindowBuilder::new(&mut fields, model, "input", texts.len())?;
    fields.require_neutral("dimensions", &json!(vector_length))?;
    let mut uses_base64 = false;
    if format == EmbeddingFormat::OpenAi {
        uses_base64 = !fields.get_value("encoding_format").is_null()
            && fields.take_choice("encoding_format", &["float", "base64"])? == "base64";
        fields.refuse_remaining(&["model", "user"])?;
    } else {
        // No option of Ollama changes a vector.
        fields.refuse_remaining(&["model", "options", "keep_alive"])?;
    }
    texts.iter().try_for_each(|text| windows.add_text(text))?;
    Ok((windows.list, EmbeddingReply { format, model_name: model.name.clone(), vector_length, uses_base64 }))
}

/// The first `length` values of the mean of `vectors`, each weighted by the tokens of its window. The result is normalized.
fn combine_vectors(windows: &[EncoderSequence], vectors: &mut [Vec<f32>], length: usize) -> Vec<f32> {
    let mut values = match vectors {
        [vector] if vector.len() == length => return std::mem::take(vector),
        [vector] => vector[..length].to_vec(),
        _ => {
            let terms = vectors.iter().zip(windows.iter().map(|window| window.tokens.len() as f32));
            Vec::from_iter((0..length).map(|index| terms.clone().map(|(vector, weight)| weight * vector[index]).sum()))
        }
    };
    let norm = values.iter().map(|value| value * value).sum::<f32>().sqrt().max(f32::MIN_POSITIVE);
    values.iter_mut().for_each(|value| *value /= norm);
    values
}

impl EncoderReply for EmbeddingReply {
    fn count_bytes(&self, windows: &WindowList) -> usize {
        let text_bytes = if self.uses_base64 { BASE64_VALUE_BYTES } else { JSON_VALUE_BYTES };
        self.vector_length * (windows.sequences.len() * size_of::<f32>() + windows.input_ranges.len() * text_bytes)
    }

    fn build_response(self, windows: &WindowList, mut results: Vec<Vec<f32>>) -> Response {
        let encode_vector = |values: Vec<f32>| match self.uses_base64 {
            true => Vector::Base64(
                data_encoding::BASE64.encode(&Vec::from_iter(values.into_iter().flat_map(f32::to_le_bytes))),
            ),
            false => Vector::Values(values),
        };
        let mut vectors = windows.input_ranges.iter().map(|range| {
            combine_vectors(&windows.sequences[range.clone()], &mut results[range.clone()], self.vector_length)
        });
        let model = self.model_name.clone();
        match self.format {
            EmbeddingFormat::OpenAi => {
                let data =
                    vectors.map(encode_vector).enumerate().map(|(index, embedding)| Embedding { index, embedding });
                let usage = json!({"prompt_tokens": windows.token_count, "total_tokens": windows.token_count});
                Json(EmbeddingList { data: data.collect(), model, usage }).into_response()
            }
            EmbeddingFormat::Ollama => {
                Json(OllamaEmbeddings { model, embeddings: vectors.collect(), prompt_eval_count: windows.token_count })
                    .into_response()
            }
            EmbeddingFormat::OllamaSingle => Json(BTreeMap::from([("embedding", vectors.next())])).into_response(),
        }
    }
}
