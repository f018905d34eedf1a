//! Keeps control-token text in a request from becoming control tokens.
//!
//! A template mixes its own control tokens with the request's strings. So the first character of each control-token
//! text in those strings is replaced by an escape sequence before rendering, and is restored after the rendered text
//! has been split at the remaining control tokens.

use crate::Tokenizer;
use serde_json::Value;
use std::borrow::Cow;

/// A Unicode noncharacter. It is followed by a code point in `DIGIT_COUNT` hexadecimal digits.
pub const ESCAPE: char = '\u{fdd0}';
const DIGIT_COUNT: usize = 6;

/// Escapes every string and object key.
pub fn escape_value(tokenizer: &Tokenizer, value: Value) -> Value {
    match value {
        Value::String(text) => escape_text(tokenizer, &text).into(),
        Value::Array(elements) => elements.into_iter().map(|element| escape_value(tokenizer, element)).collect(),
        Value::Object(fields) => fields
            .into_iter()
            .map(|(key, field)| (escape_text(tokenizer, &key), escape_value(tokenizer, field)))
            .collect(),
        other => other,
    }
}

fn escape_text(tokenizer: &Tokenizer, text: &str) -> String {
    let format_escape = |character: char| format!("{ESCAPE}{:0DIGIT_COUNT$x}", u32::from(character));
    let text = text.replace(ESCAPE, &format_escape(ESCAPE));
    let (mut escaped, mut rest) = (String::with_capacity(text.len()), text.as_str());
    while let Some(start) = tokenizer.find_control_text(rest) {
        let mut characters = rest[start..].chars();
        escaped += &rest[..start];
        escaped.extend(characters.next().map(format_escape));
        rest = characters.as_str();
    }
    escaped + rest
}

pub fn unescape_text(text: &str) -> Cow<'_, str> {
    let Some((head, tail)) = text.split_once(ESCAPE) else { return Cow::Borrowed(text) };
    let mut unescaped = head.to_owned();
    for part in tail.split(ESCAPE) {
        let code = part.get(..DIGIT_COUNT).and_then(|digits| u32::from_str_radix(digits, 16).ok());
        let (character, rest) =
            code.and_then(char::from_u32).map_or((ESCAPE, part), |character| (character, &part[DIGIT_COUNT..]));
        unescaped.push(character);
        unescaped += rest;
    }
    Cow::Owned(unescaped)
}
