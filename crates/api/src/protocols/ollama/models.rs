//! Ollama's routes that describe the server and its models.

use crate::ModelDescription;
use crate::error::ApiError;
use crate::intake::admit_chat_body;
use crate::model_name::read_model_name;
use crate::protocols::models::describe_served_models;
use crate::state::ApiState;
use axum::body::Bytes;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use axum::{Json, Router};
use layerpool_types::{GenerationError, ModelNameHash};
use serde_json::{Value, json};
use std::sync::Arc;

/// The release of Ollama whose parameters are covered. Clients enable features by it.
const OLLAMA_VERSION: &str = "0.12.11";
/// A model has no date, and is never unloaded for lack of requests.
const MODIFICATION_TIME: &str = "1970-01-01T00:00:00Z";
const EXPIRY_TIME: &str = "2200-01-01T00:00:00Z";

pub fn build_model_router(state: &Arc<ApiState>) -> Router<Arc<ApiState>> {
    let get_version = async || Json(json!({"version": OLLAMA_VERSION, "layerpool_version": env!("CARGO_PKG_VERSION")}));
    Router::new()
        .route("/api/version", get(get_version))
        .route("/api/tags", get(list_models))
        .route("/api/ps", get(list_models))
        .route("/api/show", post(show_model).route_layer(from_fn_with_state(state.clone(), admit_chat_body)))
}

async fn list_models(State(state): State<Arc<ApiState>>) -> Json<Value> {
    let build_entry = |model: ModelDescription| {
        json!({
            "name": model.id,
            "model": model.id,
            "digest": hex::encode(model.weights.hash.0),
            "size": model.weights.byte_count,
            "size_vram": 0,
            "context_length": model.context_length,
            "modified_at": MODIFICATION_TIME,
            "expires_at": EXPIRY_TIME,
            "details": build_details(&model),
        })
    };
    Json(json!({"models": describe_served_models(&state).map(build_entry).collect::<Value>()}))
}

/// An unknown name describes the default model, which would answer for it.
async fn show_model(State(state): State<Arc<ApiState>>, body: Bytes) -> Result<Json<Value>, ApiError> {
    let name = read_model_name(&body);
    let model = match describe_served_models(&state).find(|model| ModelNameHash::new(&model.id) == name) {
        Some(model) => model,
        None => state.backend.wait_for_model().await.map_err(GenerationError::Unavailable)?.build_description(),
    };
    let capabilities = [
        ("completion", !model.is_embedding_model),
        ("tools", model.supports_chat),
        ("vision", model.supports_images),
        ("thinking", model.supports_thinking == Some(true)),
        ("embedding", model.is_embedding_model && !model.is_reranker),
    ];
    let architecture = &model.weights.architecture;
    Ok(Json(json!({
        "modified_at": MODIFICATION_TIME,
        "details": build_details(&model),
        "capabilities": capabilities.iter().filter(|(_, is_present)| *is_present).map(|(name, _)| *name).collect::<Value>(),
        "model_info": {
            "general.architecture": architecture,
            "general.basename": model.id,
            "general.parameter_count": model.weights.parameter_count,
            format!("{architecture}.context_length"): model.context_length,
            format!("{architecture}.embedding_length"): model.weights.embedding_length,
        },
    })))
}

fn build_details(ModelDescription { weights, .. }: &ModelDescription) -> Value {
    let parameter_size = match weights.parameter_count as f64 / 1e6 {
        millions @ ..1000.0 => format!("{millions:.0}M"),
        millions => format!("{:.1}B", millions / 1000.0),
    };
    json!({
        "parent_model": "",
        "format": "gguf",
        "family": weights.architecture,
        "families": [weights.architecture],
        "parameter_size": parameter_size,
        "quantization_level": weights.tensor_type,
    })
}
