//! The memory that parsing, rendering and tokenizing one body needs beyond the fixed overhead.

use crate::error::ApiError;
use axum::http::StatusCode;
use layerpool_types::format_size;

/// Up to this context, the fixed overhead holds any body within the limits.
pub const COVERED_CONTEXT_TOKENS: u32 = 32_768;
pub const COVERED_BYTES: u64 = 48 << 20;
/// Holds any body that the parsers of small bodies get.
const MAX_UNSHARED_BYTES: u64 = 8 << 20;
/// Measured for the worst text, for objects in a call's arguments, and for token ids.
const BYTES_PER_TEXT_BYTE: u64 = 20;
const BYTES_PER_CONTAINER: u64 = 1100;
const BYTES_PER_VALUE: u64 = 200;

/// Returns the bytes to charge while `json` is parsed. Fails if they exceed `max_bytes`.
pub fn compute_parse_charge(json: &[u8], max_bytes: u64) -> Result<u64, ApiError> {
    let byte_count = estimate_parse_bytes(json).saturating_sub(COVERED_BYTES);
    if byte_count > max_bytes {
        let message = format!(
            "parsing the request body needs up to {} of this node's budget, and the limit is {}; use a node with a higher \
             `--memory`",
            format_size(byte_count),
            format_size(max_bytes)
        );
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(byte_count)
}

/// Runs `parse_body` for `json`. A large body and worker processes use the same part of the fixed overhead, so on a
/// full budget they take turns. `parse_body` must not wait for a worker. Blocks.
pub fn run_with_parse_memory<T>(json: &[u8], parse_body: impl FnOnce() -> T) -> T {
    let byte_count = estimate_parse_bytes(json).min(COVERED_BYTES);
    if byte_count <= MAX_UNSHARED_BYTES {
        return parse_body();
    }
    let result = layerpool_grammar::lend_worker_memory(byte_count as usize, &|| false, |_| {
        let result = parse_body();
        layerpool_platform::release_free_heap();
        result
    });
    result.expect("the wait is never cancelled")
}

/// Includes the JSON text in a call's `arguments`, or under an escaped key, which may spell that.
fn estimate_parse_bytes(json: &[u8]) -> u64 {
    let mut byte_count = json.len() as u64 * BYTES_PER_TEXT_BYTE;
    let (mut bytes, mut string_start, mut last_string, mut is_arguments) =
        (json.iter().enumerate(), None, &json[..0], false);
    while let Some((index, byte)) = bytes.next() {
        match (byte, string_start) {
            (b'\\', _) => _ = bytes.next(),
            (b'"', None) => string_start = Some(index + 1),
            (b'"', Some(start)) => (last_string, string_start, is_arguments) = (&json[start..index], None, false),
            (b':', None) => is_arguments = last_string == b"arguments" || last_string.contains(&b'\\'),
            (_, Some(_)) if !is_arguments => {}
            (b'[' | b'{', _) => byte_count += BYTES_PER_CONTAINER,
            (b',', _) => byte_count += BYTES_PER_VALUE,
            _ => {}
        }
    }
    byte_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brackets_in_a_string_count_only_as_arguments() {
        let count_containers = |json: &str| {
            (estimate_parse_bytes(json.as_bytes()) - json.len() as u64 * BYTES_PER_TEXT_BYTE) / BYTES_PER_CONTAINER
        };
        let bodies = [r#"{"content": "[\"["}"#, r#"{"arguments": "[\"["}"#, r#"{"\u0061rguments": "[["}"#];
        assert_eq!(bodies.map(count_containers), [1, 3, 3]);
    }
}
