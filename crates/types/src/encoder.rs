//! What a node asks of a text encoder.

use crate::ResolvedName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EncoderRequest {
    pub name: ResolvedName,
    /// See `GenerationRequest::user_key`.
    pub user_key: u64,
    /// It runs only while the stages of the encoder's node have no work.
    pub is_flex: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncoderSequence {
    pub tokens: Vec<u32>,
    /// In a pair of texts, the tokens from this index on have the second token type.
    pub second_text_index: Option<usize>,
}
