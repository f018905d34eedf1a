//! The errors of reading a model.

use layerpool_tokenizer::VocabularyError;

/// Why a model cannot be read. Retrying can help only with `Io` and `Hub`.
#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    #[error("{path}: {cause}")]
    Io { path: String, cause: std::io::Error },
    #[error("model hub: {0}")]
    Hub(String),
    /// The input violates its format.
    #[error("invalid model: {0}")]
    Invalid(String),
    /// The input is well-formed, and uses a feature that is not implemented.
    #[error("unsupported {feature} {name:?}")]
    Unsupported { feature: &'static str, name: String },
}

pub type Result<T, E = ModelError> = std::result::Result<T, E>;

impl From<VocabularyError> for ModelError {
    fn from(error: VocabularyError) -> Self {
        match error {
            VocabularyError::Invalid(message) => Self::Invalid(message),
            VocabularyError::Unsupported { feature, name } => Self::Unsupported { feature, name },
        }
    }
}

impl ModelError {
    pub(crate) fn refuse_feature(feature: &'static str, name: impl Into<String>) -> Self {
        Self::Unsupported { feature, name: name.into() }
    }

    /// Returns a function for `map_err` that attaches `path` to an I/O error.
    pub fn attach_path(path: impl AsRef<std::path::Path>) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Io { path: path.as_ref().display().to_string(), cause }
    }
}

/// Formats a [`ModelError::Invalid`].
#[macro_export]
macro_rules! invalid {
    ($($argument:tt)*) => { $crate::ModelError::Invalid(format!($($argument)*)) };
}

/// Returns a [`ModelError::Invalid`] unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $($argument:tt)*) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::error::invalid!($($argument)*));
        }
    };
}

pub use {invalid, require};
