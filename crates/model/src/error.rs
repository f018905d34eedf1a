//! The errors of reading a model.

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
