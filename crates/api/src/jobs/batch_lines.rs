//! The lines of a batch's input, and those of its output and error files.

use crate::error::ApiError;
use crate::protocols::{BatchEndpoint, replace_lone_surrogates};
use axum::body::Bytes;
use axum::http::StatusCode;
use futures::{TryStreamExt, stream::BoxStream};
use layerpool_jobs::StoreError;
use serde::Deserialize;
use serde_json::{json, value::RawValue};

pub const MAX_LINE_BYTES: usize = 16 << 20;
const MAX_CUSTOM_ID_BYTES: usize = 1024;
const UTF_16_MARKS: [[u8; 2]; 2] = [[0xff, 0xfe], [0xfe, 0xff]];

pub struct LineReader {
    parts: BoxStream<'static, Result<Bytes, StoreError>>,
    remainder: Bytes,
    line_count: u64,
}

/// A line that is not blank.
pub struct Line {
    /// As an editor counts them.
    pub number: u64,
    /// Longer than `MAX_LINE_BYTES` only if the rest was cut off.
    pub bytes: Vec<u8>,
}

#[derive(Deserialize)]
struct RequestLine<'a> {
    custom_id: String,
    method: Option<String>,
    url: Option<String>,
    #[serde(borrow)]
    body: Option<&'a RawValue>,
}

impl LineReader {
    pub fn new(parts: BoxStream<'static, Result<Bytes, StoreError>>) -> Self {
        Self { parts, remainder: Bytes::new(), line_count: 0 }
    }

    pub async fn read_line(&mut self) -> Result<Option<Line>, ApiError> {
        let mut bytes = Vec::new();
        loop {
            let is_last =
                self.remainder.is_empty() && self.parts.try_next().await?.map(|part| self.remainder = part).is_none();
            let end = self.remainder.iter().position(|&byte| byte == b'\n');
            let piece = self.remainder.split_to(end.map_or(self.remainder.len(), |index| index + 1));
            bytes.extend_from_slice(&piece[..piece.len().min(MAX_LINE_BYTES + 1 - bytes.len())]);
            if end.is_none() && !is_last {
                continue;
            }
            if self.line_count == 0 && UTF_16_MARKS.iter().any(|mark| bytes.starts_with(mark)) {
                return Err(ApiError::from_parameter("input_file_id", "the file is UTF-16; save it as UTF-8"));
            }
            self.line_count += 1;
            if !trim_line(&bytes).is_empty() {
                return Ok(Some(Line { number: self.line_count, bytes }));
            }
            if is_last {
                return Ok(None);
            }
            bytes.clear();
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// Files that were joined have a byte-order mark on later lines too.
fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii()
}

impl Line {
    /// Returns the `custom_id`, if it has a valid one, and the request's body.
    pub fn parse_request(&self, endpoint: BatchEndpoint) -> (Option<String>, Result<Bytes, ApiError>) {
        if self.bytes.len() > MAX_LINE_BYTES {
            let message = format!("the line is longer than {MAX_LINE_BYTES} bytes");
            return (None, Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message)));
        }
        let json = replace_lone_surrogates(trim_line(&self.bytes));
        let RequestLine { custom_id, method, url, body } = match serde_json::from_slice(&json) {
            Ok(line) => line,
            Err(error) => {
                let message = format!("the line is not a JSON object with a `custom_id`: {error}");
                return (None, Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)));
            }
        };
        if custom_id.len() > MAX_CUSTOM_ID_BYTES {
            return (
                None,
                Err(ApiError::from_parameter("custom_id", format!("expected at most {MAX_CUSTOM_ID_BYTES} bytes"))),
            );
        }
        let body = match (method, url, body) {
            (Some(method), ..) if !method.eq_ignore_ascii_case("POST") => {
                Err(ApiError::from_parameter("method", format!("expected \"POST\", got {method:?}")))
            }
            (_, Some(url), _) if url != endpoint.get_path() => Err(ApiError::from_parameter(
                "url",
                format!("expected the batch's endpoint {:?}, got {url:?}", endpoint.get_path()),
            )),
            (.., None) => Err(ApiError::from_parameter("body", "this field is required")),
            (.., Some(body)) => Ok(Bytes::copy_from_slice(body.get().as_bytes())),
        };
        (Some(custom_id), body)
    }
}

/// `result` has the JSON of a response, without a line break.
pub fn encode_result(
    id: &str,
    custom_id: Option<&str>,
    line_number: u64,
    result: &Result<Vec<u8>, ApiError>,
) -> Vec<u8> {
    let (id, custom_id) = (json!(id), json!(custom_id));
    let error = match result {
        Ok(body) => {
            let head = format!(
                r#"{{"id":{id},"custom_id":{custom_id},"error":null,"response":{{"status_code":200,"request_id":{id},"body":"#
            );
            return [head.as_bytes(), body, b"}}\n"].concat();
        }
        Err(error) => error,
    };
    let response = json!({"status_code": error.status.as_u16(), "request_id": id, "body": error.build_body()});
    let error = json!({"code": error.code, "message": error.message, "param": error.parameter, "line": line_number});
    format!("{}\n", json!({"id": id, "custom_id": custom_id, "error": error, "response": response})).into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{StreamExt, stream};

    #[tokio::test]
    async fn lines_do_not_depend_on_the_boundaries_of_parts() {
        let text = "\u{feff}a\r\n\r\n  \nbc\n\u{feff}\n\u{feff}d";
        for part_bytes in 1..text.len() {
            let parts = Vec::from_iter(text.as_bytes().chunks(part_bytes).map(|part| Ok(Bytes::from_static(part))));
            let (mut reader, mut lines) = (LineReader::new(stream::iter(parts).boxed()), Vec::new());
            while let Some(line) = reader.read_line().await.unwrap() {
                lines.push((line.number, trim_line(&line.bytes).to_vec()));
            }
            assert_eq!(lines, [(1, b"a".to_vec()), (4, b"bc".to_vec()), (6, b"d".to_vec())], "{part_bytes}");
        }
    }
}
