//! From the bytes of a request body to its fields.

use super::exact_arguments::restore_exact_arguments;
use super::fields::Fields;
use crate::error::ApiError;
use axum::http::StatusCode;
use regex::bytes::{Captures, Regex};
use std::sync::LazyLock;

/// Group 1 is an escaped backslash or a surrogate pair. Any other match is half of a pair.
static ESCAPE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)(\\\\|\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})|\\ud[89a-f][0-9a-f]{2}";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Half of a surrogate pair becomes U+FFFD. JavaScript clients send one when they cut a text inside an emoji.
pub fn parse_body(bytes: &[u8]) -> Result<Fields, ApiError> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let replace_escape =
        |captures: &Captures| captures.get(1).map_or(&br"\ufffd"[..], |valid| valid.as_bytes()).to_vec();
    let json = ESCAPE_PATTERN.replace_all(bytes, replace_escape);
    let mut body = serde_json::from_slice(&json).map_err(|error| {
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", format!("the request body is not valid JSON: {error}"))
    })?;
    restore_exact_arguments(&mut body, &String::from_utf8_lossy(&json));
    Fields::new(String::new(), body)
}
