//! Where drafts come from.

use crate::{ChainId, ContentHash, ModelProfile, StageMemory};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrafterKind {
    Retry,
    Ngram,
    PredictionLayer,
    DraftModel,
}

impl DrafterKind {
    /// Whether it computes outside the scheduler, so that its drafts arrive later than the token that they follow.
    pub fn is_remote(self) -> bool {
        matches!(self, Self::PredictionLayer | Self::DraftModel)
    }
}

/// A small model with the served model's vocabulary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftModel {
    /// The hash of its manifest.
    pub hash: ContentHash,
    pub profile: Arc<ModelProfile>,
}

/// One node's copy of the draft model. It is part of no chain, so it changes without a new plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrafterAssignment {
    pub model: ContentHash,
    /// Zero for a backup, which stays on the node's disk.
    pub page_count: u32,
    pub memory: StageMemory,
    /// Those for which it drafts.
    pub chains: Vec<ChainId>,
}

/// What a node has made of its `DrafterAssignment`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrafterOutcome {
    Loaded,
    Failed(String),
}
