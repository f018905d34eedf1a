//! Which model a request's `model` parameter selects.

use crate::{Chain, ContentHash, DeploymentId};
use serde::{Deserialize, Serialize};

/// Equal for names that differ only in letter case or in the whitespace around them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ModelNameHash(pub ContentHash);

impl ModelNameHash {
    pub fn new(name: &str) -> Self {
        Self(ContentHash::hash_value(&name.trim().to_ascii_lowercase()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModelUse {
    Generation,
    Embedding,
    Reranking,
}

impl ModelUse {
    pub const ALL: [Self; 3] = [Self::Generation, Self::Embedding, Self::Reranking];
}

/// What a request is tokenized and validated for. Only a chain with the same key may admit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelKey {
    /// The manifest hash.
    pub hash: ContentHash,
    pub context_tokens: u32,
}

impl Chain {
    pub fn get_model_key(&self) -> ModelKey {
        ModelKey { hash: self.model, context_tokens: self.context_tokens }
    }
}

/// The model that a name selects in one node's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelBinding {
    pub key: ModelKey,
    /// Two deployments can have one key.
    pub deployment: DeploymentId,
}

/// The name that a client gave, and what it selected on the client's node. That node's state may be outdated, so the
/// first stage refuses a request whose name has another binding in its own state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedName {
    pub name: ModelNameHash,
    pub binding: ModelBinding,
}
