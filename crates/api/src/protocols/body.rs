//! From the bytes of a request body to its fields.

use super::exact_arguments::restore_exact_arguments;
use super::fields::Fields;
use crate::error::ApiError;
use crate::request::build_schema_error;
use axum::http::StatusCode;
use regex::bytes::{Captures, Regex};
use serde_json::Value;
use std::borrow::Cow;
use std::sync::LazyLock;

/// For tools, schemas and template variables, of which rendering makes several copies. They take over 100,000 tokens.
const MAX_DEFINITION_VALUE_COUNT: usize = 32_768;
/// Of these fields, only texts and call arguments reach the template.
const CONTENT_FIELD_NAMES: [&str; 5] = ["messages", "input", "system", "prompt", "metadata"];
/// The fields that hold a response's schema, each with the parameter that its errors name.
const SCHEMA_FIELDS: [(&str, &str); 3] =
    [("response_format", "response_format"), ("text", "text.format"), ("output_config", "output_config.format")];

/// Group 1 is an escaped backslash or a surrogate pair. Any other match is half of a pair.
static ESCAPE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)(\\\\|\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})|\\ud[89a-f][0-9a-f]{2}";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A JSON string, with the colon that follows a key.
static STRING_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"(?s-u)"(?:[^"\\]|\\.)*"\s*:?"#).expect("the pattern is valid"));

/// serde_json parses the string under this key as JSON, outside the limits on values and nesting.
const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Call this before a client's `json` becomes a `Value`.
pub fn refuse_reserved_key(json: &[u8]) -> Result<(), ApiError> {
    let strings = STRING_PATTERN.find_iter(json).map(|text| text.as_bytes());
    let mut keys = strings.filter_map(|text| text.strip_suffix(b":")).filter(|key| key.len() > RESERVED_KEY.len());
    if keys.any(|key| serde_json::from_slice::<String>(key).is_ok_and(|key| key == RESERVED_KEY)) {
        let message = format!("the JSON key {RESERVED_KEY:?} is reserved");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message));
    }
    Ok(())
}

/// Half of a surrogate pair becomes U+FFFD. JavaScript clients send one when they cut a text inside an emoji.
pub fn replace_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    let replace_escape =
        |captures: &Captures| captures.get(1).map_or(&br"\ufffd"[..], |valid| valid.as_bytes()).to_vec();
    ESCAPE_PATTERN.replace_all(json, replace_escape)
}

pub fn parse_body(bytes: &[u8]) -> Result<Fields, ApiError> {
    let json = replace_lone_surrogates(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes));
    refuse_reserved_key(&json)?;
    let mut body = serde_json::from_slice(&json).map_err(|error| {
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", format!("the request body is not valid JSON: {error}"))
    })?;
    restore_exact_arguments(&mut body, &String::from_utf8_lossy(&json));
    check_definition_size(&body)?;
    Fields::new(String::new(), body)
}

fn check_definition_size(body: &Value) -> Result<(), ApiError> {
    let fields =
        body.as_object().into_iter().flatten().filter(|(name, _)| !CONTENT_FIELD_NAMES.contains(&name.as_str()));
    let additional_tools = body["input"].as_array().into_iter().flatten().map(|item| &item["tools"]);
    let value_count: usize = fields.map(|(_, value)| value).chain(additional_tools).map(count_nested_values).sum();
    if value_count > MAX_DEFINITION_VALUE_COUNT {
        let message = format!(
            "tools, schemas and other parameters have {value_count} JSON values, and the limit is {MAX_DEFINITION_VALUE_COUNT}"
        );
        let schema_field =
            SCHEMA_FIELDS.iter().find(|(name, _)| count_nested_values(&body[name]) > MAX_DEFINITION_VALUE_COUNT);
        return Err(match schema_field {
            Some((_, parameter_name)) => build_schema_error(parameter_name, message),
            None => ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message),
        });
    }
    Ok(())
}

/// The members of all arrays and objects in `value`.
pub fn count_nested_values(value: &Value) -> usize {
    let members =
        value.as_array().into_iter().flatten().chain(value.as_object().into_iter().flat_map(|map| map.values()));
    members.map(|member| 1 + count_nested_values(member)).sum()
}
