//! Operations on JSON as text. A `Value` would round integers beyond 64 bits and decimals beyond 17 digits.

use regex::{Captures, Regex};
use serde::de::IgnoredAny;
use serde_json::{Number, Value};
use std::collections::HashSet;
use std::sync::LazyLock;

/// A string, a number or whitespace. The closing quote is optional, so that the search is linear in malformed text.
static JSON_TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)"(?:[^"\\]|\\.)*"?|-?[0-9][0-9.eE+-]*|[ \t\r\n]+"#).expect("the pattern is valid")
});
/// A string with any colon that follows it, a bracket or a comma.
static STRUCTURE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"(?s)"(?:[^"\\]|\\.)*"(?:\s*:)?|[\[\]{},]"#).expect("the pattern is valid"));
static PYTHON_TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|True|False|None"#).expect("the pattern is valid")
});
static PYTHON_ESCAPE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"(?s)\\(?:x([0-9a-f]{2})|U([0-9a-f]{8})|.)|""#).expect("the pattern is valid"));
static SCIENTIFIC_NUMBER_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)\b(0|[1-9][0-9]{0,16})(\.[0-9]{1,17})?[eE][+-]?[0-9]{1,3}\b").expect("the pattern is valid")
});
/// Stays finite when a `multipleOf` divides it.
const SATURATED_MAGNITUDE: f64 = 1e290;
/// Every decimal with this many digits survives a conversion to `f64`.
const EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// Replaces each string, number and run of whitespace for which `rewrite_token` returns a text.
pub fn rewrite_tokens(json: &str, mut rewrite_token: impl FnMut(&str) -> Option<String>) -> String {
    let replace_token = |token: &Captures| rewrite_token(&token[0]).unwrap_or_else(|| token[0].to_owned());
    JSON_TOKEN_PATTERN.replace_all(json, replace_token).into_owned()
}

/// `json` without whitespace and optional escapes, and with its numbers unchanged. `None` if it is malformed.
pub fn compact_json(json: &str) -> Option<String> {
    serde_json::from_str::<IgnoredAny>(json).ok()?;
    let mut has_lone_surrogate = false;
    let compact_text = rewrite_tokens(json, |token| match token.starts_with('"') {
        true => {
            let text = serde_json::from_str::<String>(token).inspect_err(|_| has_lone_surrogate = true);
            Some(Value::from(text.ok()?).to_string())
        }
        false => Some(token.trim().to_owned()),
    });
    (!has_lone_surrogate).then_some(compact_text)
}

/// As `str::parse`, but a number beyond the range of `f64` becomes a very large one instead of an error.
pub fn parse_saturating(json: &str) -> Option<Value> {
    let replace_number = |token: &str| {
        let number = token.parse::<f64>().ok().filter(|number| number.is_infinite())?;
        Some(format!("{:e}", SATURATED_MAGNITUDE.copysign(number)))
    };
    json.parse().or_else(|_| rewrite_tokens(json, replace_number).parse()).ok()
}

/// The addresses of the fields within `root` whose name occurs twice in one object of its text `json`.
pub fn list_repeated_fields(json: &str, root: &Value) -> HashSet<*const Value> {
    // Each open container, with the index of its current item and with its names.
    let (mut containers, mut next_value, mut fields) = (Vec::new(), root, HashSet::new());
    for token in STRUCTURE_PATTERN.find_iter(json).map(|token| token.as_str()) {
        let name = token.strip_suffix(':').and_then(|name| serde_json::from_str::<String>(name).ok());
        match (token, name, containers.last_mut()) {
            ("[" | "{", ..) => {
                containers.push((next_value, 0, HashSet::new()));
                next_value = &next_value[0];
            }
            ("]" | "}", ..) => _ = containers.pop(),
            (",", _, Some((container, index, _))) => {
                *index += 1;
                next_value = &container[*index];
            }
            (_, Some(name), Some((container, _, names))) => {
                next_value = &container[&name];
                fields.extend((!names.insert(name)).then_some(std::ptr::from_ref(next_value)));
            }
            _ => {}
        }
    }
    fields
}

/// Whether `token` is a number whose digits a `Value` would not keep.
pub fn is_inexact_number(token: &str) -> bool {
    let is_number = token.starts_with(|character: char| character == '-' || character.is_ascii_digit());
    is_number
        && match token.parse::<Number>() {
            Ok(number) => {
                token.bytes().filter(u8::is_ascii_digit).count() > EXACT_DIGIT_COUNT && number.to_string() != token
            }
            Err(_) => serde_json::from_str::<IgnoredAny>(token).is_ok(),
        }
}

/// Whether parsing `json` into a `Value` would change the digits of a number.
pub fn has_inexact_number(json: &str) -> bool {
    JSON_TOKEN_PATTERN.find_iter(json).any(|token| is_inexact_number(token.as_str()))
}

/// The numbers with an exponent in any `text`, without their signs.
pub fn list_scientific_numbers(text: &str) -> Vec<&str> {
    SCIENTIFIC_NUMBER_PATTERN.find_iter(text).map(|number| number.as_str()).collect()
}

/// The compact JSON for a constant, a list or a dictionary as Python prints it.
pub fn convert_python_literal(text: &str) -> Option<String> {
    let convert_escape = |escape: &Captures| {
        let code = escape.get(1).or(escape.get(2)).and_then(|digits| u32::from_str_radix(digits.as_str(), 16).ok());
        match (code.and_then(char::from_u32), &escape[0]) {
            (Some(character), _) => {
                character.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect()
            }
            (None, "\\'") => "'".to_owned(),
            (None, "\"") => "\\\"".to_owned(),
            (None, other) => other.to_owned(),
        }
    };
    let convert_token = |token: &Captures| match token.get(1).or(token.get(2)) {
        Some(content) => format!("\"{}\"", PYTHON_ESCAPE_PATTERN.replace_all(content.as_str(), convert_escape)),
        None => token[0].replace("None", "null").to_lowercase(),
    };
    compact_json(&PYTHON_TOKEN_PATTERN.replace_all(text, convert_token)).filter(|json| !json.starts_with('"'))
}
