//! Where drafts come from.

use serde::{Deserialize, Serialize};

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
