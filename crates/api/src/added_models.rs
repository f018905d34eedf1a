//! The models beside the default one: how a request selects one, and their status.

use crate::{Backend, ClusterState, ServedModel, error::ApiError};
use axum::http::StatusCode;
use layerpool_types::{GenerationError, ModelNameHash, format_size};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ModelUse {
    Generation,
    Embedding,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedModelStatus {
    pub name: String,
    pub is_embedding_model: bool,
    /// `waiting`, `loading` or `serving`.
    pub state: ClusterState,
    pub weight_bytes: u64,
    pub context_tokens: u32,
    /// The id of its chain, which starts with the epoch that its responses report.
    pub chain: Option<String>,
    /// In the order of their stages.
    pub nodes: Vec<String>,
    /// Why it waits, and the remedy.
    pub problem: Option<String>,
}

impl fmt::Display for AddedModelStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_embedding_model { "embeddings" } else { "chat" };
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

/// Empty if the body has none. The protocol's parser reports a malformed body.
pub(crate) fn read_model_name(body: &[u8]) -> String {
    #[derive(Deserialize)]
    struct Request {
        model: String,
    }
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    serde_json::from_slice(json).map(|Request { model }| model).unwrap_or_default()
}

/// The name in `body`, unless it is that of the selected `model`.
pub(crate) fn find_unknown_name(body: &[u8], model: &ServedModel) -> Option<ModelNameHash> {
    Some(ModelNameHash::new(&read_model_name(body))).filter(|name| *name != ModelNameHash::new(&model.name))
}

/// An unknown `name` selects the default model, or for embeddings the one that was added first.
pub(crate) async fn select_model(
    backend: &dyn Backend,
    name: &str,
    use_case: ModelUse,
) -> Result<Arc<ServedModel>, ApiError> {
    let model = match (backend.find_added_model(name, use_case).await, use_case) {
        (Some(model), _) => model,
        (None, ModelUse::Generation) => backend.get_model(),
        (None, ModelUse::Embedding) => {
            let message = "no embedding model is served; add one with `layerpool model add SOURCE`";
            return Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message));
        }
    };
    let model = model.map_err(GenerationError::Unavailable)?;
    match (use_case, &model.embedding) {
        (ModelUse::Generation, Some(_)) => {
            Err(ApiError::from_parameter("model", format!("{} computes only embeddings", model.name)))
        }
        (ModelUse::Embedding, None) => {
            Err(ApiError::from_parameter("model", format!("{} is not an embedding model", model.name)))
        }
        _ => Ok(model),
    }
}
