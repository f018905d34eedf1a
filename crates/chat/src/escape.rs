//! Keeps control-token text in a request from becoming control tokens.
//!
//! A template mixes its own control tokens with the request's strings. So the first character of each control-token
//! text in those strings is replaced by an escape sequence before rendering, and is restored after the rendered text
//! has been split at the remaining control tokens.
//!
//! A template can also turn other text into that of a control token, by removing a part or adding brackets. So the
//! control tokens in its source get a mark, which no request can contain, and those without one are examined.

use super::json_text::{is_inexact_number, rewrite_tokens};
use layerpool_grammar::tool_format::DSML_TOKEN;
use layerpool_grammar::{THINK_END, THINK_START};
use layerpool_tokenizer::Tokenizer;
use regex::Regex;
use serde::de::IgnoredAny;
use serde_json::Value;
use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

/// A Unicode noncharacter. It is followed by a code point in `DIGIT_COUNT` hexadecimal digits.
const ESCAPE: char = '\u{fdd0}';
const DIGIT_COUNT: usize = 6;
/// Precedes a control token that the template or the node wrote.
pub const TOKEN_MARK: char = '\u{fdd1}';
/// Encloses a number that passes through the template as a string, to keep its digits.
const NUMBER_MARK: char = '\u{fdd2}';
/// Encloses the index of an image.
pub const IMAGE_MARK: char = '\u{fdd3}';
/// Encloses the index of the text that precedes a call.
pub const CALL_MARK: char = '\u{fdd4}';
pub const RESERVED_CHARACTERS: [char; 5] = [ESCAPE, TOKEN_MARK, NUMBER_MARK, IMAGE_MARK, CALL_MARK];
/// serde_json decodes the string under a key with this prefix a second time.
const PRIVATE_KEY_PREFIX: &str = "$serde_json::";

static MARKED_NUMBER_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let number = format!("{NUMBER_MARK}([0-9.eE+-]+){NUMBER_MARK}");
    Regex::new(&format!("\"{number}\"|'{number}'|{number}")).expect("the pattern is valid")
});

/// As `escape_value`, but a call's arguments in JSON text are escaped by what they decode to.
/// `may_close_block` is `None` unless the output continues `message`, and then whether its text can start with reasoning.
pub fn escape_message(tokenizer: &Tokenizer, message: &Value, may_close_block: Option<bool>) -> Value {
    let mut escaped = escape_value(tokenizer, message.clone());
    if let Some(Value::String(content)) = escaped.get_mut("content").filter(|_| message["role"] == "assistant") {
        escape_reasoning_markers(content, may_close_block.filter(|_| message["reasoning_content"].is_null()));
    }
    for (index, call) in message["tool_calls"].as_array().into_iter().flatten().enumerate() {
        if let Some(json) = call["function"]["arguments"].as_str() {
            // The history has malformed arguments as a text.
            if serde_json::from_str::<IgnoredAny>(json).is_err() {
                continue;
            }
            let escape_token = |token: &str| match is_inexact_number(token) {
                true => Some(format!("\"{NUMBER_MARK}{token}{NUMBER_MARK}\"")),
                false => Some(escape_value(tokenizer, Value::String(serde_json::from_str(token).ok()?)).to_string()),
            };
            escaped["tool_calls"][index]["function"]["arguments"] = rewrite_tokens(json, escape_token).into();
        }
    }
    escaped
}

/// Templates take all text before an assistant's last `THINK_END` for reasoning, and omit it. Only a leading block is.
/// In a continued message, so is a leading `THINK_END`, and if `may_close_block` the text up to one that ends a line.
fn escape_reasoning_markers(content: &mut String, may_close_block: Option<bool>) {
    let block_end = content.find(THINK_END).map_or(content.len(), |index| index + THINK_END.len());
    let (block, rest) = content.split_at(block_end);
    let ends_line = block.ends_with(THINK_END) && (rest.is_empty() || rest.starts_with(['\r', '\n']));
    let closes_prompt = may_close_block
        .is_some_and(|may_close| block.trim() == THINK_END || may_close && ends_line && !block.contains(THINK_START));
    let has_block = closes_prompt || content.trim_start().starts_with(THINK_START);
    let answer = content.split_off(if has_block { block_end } else { 0 });
    let escape_marker = |text: String, marker: &str| text.replace(marker, &marker.replace('<', &format_escape('<')));
    *content += &[THINK_START, THINK_END].into_iter().fold(answer, escape_marker);
}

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

fn format_escape(character: char) -> String {
    format!("{ESCAPE}{:0DIGIT_COUNT$x}", u32::from(character))
}

pub fn escape_text(tokenizer: &Tokenizer, text: &str) -> String {
    let escape_character = |text: String, character| text.replace(character, &format_escape(character));
    let mut text = RESERVED_CHARACTERS.into_iter().fold(text.to_owned(), escape_character);
    if text.starts_with(PRIVATE_KEY_PREFIX) {
        text.replace_range(..1, &format_escape('$'));
    }
    escape_control_tokens(tokenizer, &text, |_, _| false)
}

/// As `escape_text`, but marks the control tokens for whose text `is_marker` holds.
pub fn escape_text_except(tokenizer: &Tokenizer, text: &str, is_marker: impl Fn(&str) -> bool) -> String {
    let (mut escaped, mut offset, mut search_offset) = (String::new(), 0, 0);
    while let Some((range, _)) = tokenizer.find_control_token(&text[search_offset..]) {
        let (start, end) = (search_offset + range.start, search_offset + range.end);
        if is_marker(&text[start..end]) {
            escaped += &format!("{}{TOKEN_MARK}{}", escape_text(tokenizer, &text[offset..start]), &text[start..end]);
            offset = end;
        }
        search_offset = end;
    }
    escaped + &escape_text(tokenizer, &text[offset..])
}

/// Whether `text` stands for a number whose digits a `Value` would not keep.
pub fn is_marked_number(text: &str) -> bool {
    text.starts_with(NUMBER_MARK) && text.ends_with(NUMBER_MARK)
}

/// Escapes each control token, unless `is_genuine` holds for its offset and its id.
fn escape_control_tokens(tokenizer: &Tokenizer, text: &str, mut is_genuine: impl FnMut(usize, u32) -> bool) -> String {
    let (mut escaped, mut rest) = (String::with_capacity(text.len()), text);
    while let Some((range, id)) = tokenizer.find_control_token(rest) {
        if is_genuine(text.len() - rest.len() + range.start, id) {
            escaped += &rest[..range.end];
            rest = &rest[range.end..];
        } else {
            let mut characters = rest[range.start..].chars();
            escaped += &rest[..range.start];
            escaped.extend(characters.next().map(format_escape));
            rest = characters.as_str();
        }
    }
    escaped + rest
}

/// Marks the control tokens in a template's source or in a text that the model's file supplies.
pub fn mark_control_tokens(tokenizer: &Tokenizer, mut text: &str) -> String {
    let mut marked = String::with_capacity(text.len());
    while let Some((range, _)) = tokenizer.find_control_token(text) {
        marked += &format!("{}{TOKEN_MARK}{}", &text[..range.start], &text[range.clone()]);
        text = &text[range.end..];
    }
    marked + text
}

/// Marks each offset at which a control token may start in a delimiter that the node writes.
pub fn mark_delimiter(delimiter: &str) -> String {
    ["<", "[", DSML_TOKEN]
        .into_iter()
        .fold(delimiter.to_owned(), |text, start| text.replace(start, &format!("{TOKEN_MARK}{start}")))
}

/// Removes the marks from a rendered text. Escapes each control token without one, unless `is_genuine` holds for its id.
pub fn resolve_marks(tokenizer: &Tokenizer, text: &str, mut is_genuine: impl FnMut(u32) -> bool) -> String {
    let (mut unmarked, mut marked_offsets) = (String::with_capacity(text.len()), HashSet::new());
    for part in MARKED_NUMBER_PATTERN.replace_all(text, "$1$2$3").split(TOKEN_MARK) {
        unmarked += part;
        marked_offsets.insert(unmarked.len());
    }
    escape_control_tokens(tokenizer, &unmarked, |offset, id| marked_offsets.contains(&offset) || is_genuine(id))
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
