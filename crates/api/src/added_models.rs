//! The models beside the default one: how a request selects one, and their status.

use crate::{Backend, ClusterState, ServedModel, error::ApiError};
use axum::http::StatusCode;
use layerpool_types::{GenerationError, ModelNameHash, ModelUse, format_size};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedModelStatus {
    pub name: String,
    /// Also true for a reranker.
    pub is_embedding_model: bool,
    #[serde(default)]
    pub is_reranker: bool,
    /// `waiting`, `loading` or `serving`.
    pub state: ClusterState,
    pub weight_bytes: u64,
    /// The weights, cache and scratch of its chains; zero without one.
    #[serde(default)]
    pub memory_bytes: u64,
    pub context_tokens: u32,
    /// The id of its chain, which starts with the epoch that its responses report.
    pub chain: Option<String>,
    /// In the order of their stages.
    pub nodes: Vec<String>,
    /// The answering node has a stage of it, and the other machines lack the room for it.
    #[serde(default)]
    pub needs_local_node: bool,
    /// As `ClusterStatus::coverage`, for this model's chain.
    #[serde(default)]
    pub coverage: Vec<crate::LossCoverage>,
    /// Why it waits, and the remedy.
    pub problem: Option<String>,
}

impl fmt::Display for AddedModelStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match (self.is_embedding_model, self.is_reranker) {
            (_, true) => "reranking",
            (true, false) => "embeddings",
            (false, false) => "chat",
        };
        write!(
            formatter,
            "{} ({kind}, {}, {} tokens): ",
            self.name,
            format_size(self.weight_bytes),
            self.context_tokens
        )?;
        match (&self.problem, self.state) {
            (Some(problem), _) => write!(formatter, "waiting, because {problem}"),
            (None, ClusterState::Serving) => write!(formatter, "serving on {}", self.nodes.join(", ")),
            (None, _) => write!(formatter, "loading on {}", self.nodes.join(", ")),
        }
    }
}

/// An unknown `name` selects the default model, or else the first encoder that was added for `use_case`.
pub(crate) async fn select_model(
    backend: &dyn Backend,
    name: ModelNameHash,
    use_case: ModelUse,
) -> Result<Arc<ServedModel>, ApiError> {
    let kind = if use_case == ModelUse::Reranking { "reranking" } else { "embedding" };
    let model = match (backend.find_added_model(name, use_case).await, use_case) {
        (Some(model), _) => model,
        (None, ModelUse::Generation) => backend.wait_for_model().await,
        (None, _) => {
            let message = format!("no {kind} model is served; add one with `layerpool model add SOURCE`");
            return Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message));
        }
    };
    let model = model.map_err(GenerationError::Unavailable)?;
    let reason = match (use_case, model.use_case) {
        _ if use_case == model.use_case => return Ok(model),
        (_, ModelUse::Embedding) => "computes only embeddings",
        (_, ModelUse::Reranking) => "only reranks documents, at /v1/rerank",
        (ModelUse::Reranking, _) => "is not a reranking model",
        _ => "is not an embedding model",
    };
    Err(ApiError::from_parameter("model", format!("{} {reason}", model.name)))
}
