//! `/v1/rerank`, in the shape that Cohere, Jina and vLLM share.

use super::encoder_request::{EncoderReply, run_encoder_request};
use super::fields::Fields;
use super::windows::{WindowBuilder, WindowList};
use crate::error::ApiError;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::Json;
use axum::extract::{Extension, State};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;

/// A result as a `Value`, and as text.
const RESULT_BYTES: usize = 1024;

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a string, or an object with only a `text`")]
enum Document {
    Text(String),
    Object { text: String },
}

struct RerankReply {
    model_name: String,
    result_count: usize,
    has_raw_scores: bool,
    /// Empty unless the response repeats them.
    documents: Vec<String>,
}

pub fn build_route() -> MethodRouter<Arc<ApiState>> {
    post(|State(state), Extension(caller), Extension(connection), body| {
        run_encoder_request(state, caller, Some(connection), (body, ModelUse::Reranking), parse_request)
    })
}

fn parse_request(mut fields: Fields, model: &ServedModel) -> Result<(WindowList, RerankReply), ApiError> {
    let (query, documents): (String, Vec<Document>) =
        (fields.take_required("query")?, fields.take_required("documents")?);
    let mut documents =
        Vec::from_iter(documents.into_iter().map(|(Document::Text(text) | Document::Object { text })| text));
    let mut windows = WindowBuilder::new(&mut fields, model, "documents", documents.len())?;
    let result_count = fields.take_in_range("top_n", 1..=usize::MAX)?.unwrap_or(usize::MAX);
    let max_document_tokens = fields.take_in_range("max_tokens_per_doc", 1..=usize::MAX)?.unwrap_or(usize::MAX);
    let has_raw_scores = fields.take_optional("raw_scores")? == Some(true);
    let returns_documents = fields.take_optional("return_documents")? == Some(true);
    fields.refuse_remaining(&["model", "user"])?;
    let query = windows.encode_query(&query);
    for document in &documents {
        let tokens = windows.encode_words(document);
        windows.add_pair(&query, &tokens[..tokens.len().min(max_document_tokens)])?;
    }
    documents.retain(|_| returns_documents);
    Ok((windows.list, RerankReply { model_name: model.name.clone(), result_count, has_raw_scores, documents }))
}

impl EncoderReply for RerankReply {
    fn count_bytes(&self, windows: &WindowList) -> usize {
        windows.sequences.len() * RESULT_BYTES + 3 * self.documents.iter().map(String::len).sum::<usize>()
    }

    /// A document has the score of its best window.
    fn build_response(self, windows: &WindowList, results: Vec<Vec<f32>>) -> Response {
        let logits = windows
            .input_ranges
            .iter()
            .map(|range| results[range.clone()].iter().map(|result| result[0]).fold(f32::MIN, f32::max));
        let mut logits = Vec::from_iter(logits.map(f64::from).enumerate());
        logits.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let build_result = |(index, logit): (usize, f64)| {
            let score = if self.has_raw_scores { logit } else { 1.0 / (1.0 + libm::exp(-logit)) };
            let mut result = json!({"index": index, "relevance_score": score});
            self.documents.get(index).inspect(|text| result["document"] = json!({"text": text}));
            result
        };
        let results = Value::from_iter(logits.into_iter().take(self.result_count).map(build_result));
        let usage = json!({"prompt_tokens": windows.token_count, "total_tokens": windows.token_count});
        Json(json!({"model": self.model_name, "results": results, "usage": usage})).into_response()
    }
}
