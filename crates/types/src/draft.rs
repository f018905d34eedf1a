//! Where drafts come from.

use crate::{ChainId, ContentHash, ModelProfile, StageMemory};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DrafterKind {
    Retry,
    Ngram,
    PredictionLayer,
    DraftModel,
}

impl DrafterKind {
    /// With the names that metrics use.
    pub const ALL: [(Self, &str); 4] = [
        (Self::Retry, "retry"),
        (Self::Ngram, "ngram"),
        (Self::PredictionLayer, "prediction_layer"),
        (Self::DraftModel, "draft_model"),
    ];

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PredictionCounts {
    /// Sampled tokens for which a drafter had a draft, whether or not the chain has computed it.
    pub predicted_tokens: u64,
    /// Those that equalled their draft.
    pub matched_tokens: u64,
}

impl PredictionCounts {
    /// `is_match` is `None` if there was no draft.
    pub fn record_outcome(&mut self, is_match: Option<bool>) {
        self.predicted_tokens += u64::from(is_match.is_some());
        self.matched_tokens += u64::from(is_match == Some(true));
    }
}

/// A value for each `DrafterKind`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByDrafter<T> {
    pub retry: T,
    pub ngram: T,
    pub prediction_layer: T,
    pub draft_model: T,
}

impl<T> ByDrafter<T> {
    pub fn get_value_mut(&mut self, kind: DrafterKind) -> &mut T {
        match kind {
            DrafterKind::Retry => &mut self.retry,
            DrafterKind::Ngram => &mut self.ngram,
            DrafterKind::PredictionLayer => &mut self.prediction_layer,
            DrafterKind::DraftModel => &mut self.draft_model,
        }
    }
}
