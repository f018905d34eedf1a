//! The errors of building a tokenizer.

#[derive(Debug, thiserror::Error)]
pub enum VocabularyError {
    /// The vocabulary violates its format.
    #[error("invalid vocabulary: {0}")]
    Invalid(String),
    /// The vocabulary is well-formed, and uses a feature that is not implemented.
    #[error("unsupported {feature} {name:?}")]
    Unsupported { feature: &'static str, name: String },
}

pub type Result<T> = std::result::Result<T, VocabularyError>;

/// Returns a [`VocabularyError::Invalid`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $($argument:tt)*) => {
        if !$condition {
            return Err($crate::VocabularyError::Invalid(format!($($argument)*)));
        }
    };
}

pub(crate) use require;
