//! The errors of this crate.

use layerpool_kernels::ShapeError;
use layerpool_types::ShardKey;
use std::io;

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error("unsupported model: {0}")]
    UnsupportedModel(String),
    #[error("unsupported model: {0}")]
    UnsupportedShape(#[from] ShapeError),
    #[error(transparent)]
    InvalidVocabulary(#[from] layerpool_tokenizer::VocabularyError),
    /// The reader failed, or its length differs from the header's. Fetching the shard again can help.
    #[error("cannot read shard {key:?}: {source}")]
    ShardRead { key: ShardKey, source: io::Error },
    #[error("the stage has no shard {0:?} of this model")]
    MissingShard(ShardKey),
    #[error("cannot allocate {byte_count} bytes: {source}")]
    Allocation { byte_count: usize, source: io::Error },
    #[error("cannot start a compute thread: {0}")]
    ThreadStart(io::Error),
    /// Nothing was computed or changed.
    #[error("{0}")]
    InvalidArgument(String),
}

/// Returns `EngineError::InvalidArgument` with the formatted message unless the condition holds.
macro_rules! ensure_argument {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::EngineError::InvalidArgument(format!($($message)+)));
        }
    };
}

pub(crate) use ensure_argument;
