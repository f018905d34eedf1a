//! The start of a call that `max_tokens` has cut. The client has it as the end of a message's text.

use super::call_writer::write_calls;
use super::history::{CallEncoding, get_content};
use super::renderer::Renderer;
use super::{ChatInput, escape, harmony};
use layerpool_grammar::is_format_marker;
use layerpool_grammar::tool_format::{TOOL_FORMATS, ToolFormat, UnmarkedCall, is_name_character};
use layerpool_tokenizer::Tokenizer;
use regex::{Captures, Regex};
use serde_json::{Value, json};
use std::borrow::Cow;
use std::sync::LazyLock;

/// An escape, which the end of the text may cut, or the start of an exponent.
static SPELLING_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\\(?:u([0-9a-fA-F]{0,4})|x([0-9a-f]{0,2})|[\\bfnrt])|[0-9][eE]").expect("the pattern is valid")
});
/// A model's words, and those with which `write_calls` replaces them.
const SYNONYMS: [(&str, &str); 2] = [("none", "null"), ("parameters", "arguments")];

/// Whether `text` ends within a block of calls, in any format with markers.
pub fn has_unfinished_call(text: &str) -> bool {
    find_unfinished_call_start(text).is_some()
}

/// The offset of the block that `has_unfinished_call` finds.
pub fn find_unfinished_call_start(text: &str) -> Option<usize> {
    let formats = TOOL_FORMATS.into_iter().filter(|format| text.contains(format.start_marker));
    formats.filter_map(|format| find_unfinished_block(text, format)).min()
}

fn find_unfinished_block(text: &str, format: &ToolFormat) -> Option<usize> {
    let offset = format.list_start_markers().filter_map(|marker| text.rfind(marker)).max()?;
    let rest = format.list_start_markers().find_map(|marker| text[offset..].strip_prefix(marker))?;
    // Prose that names the marker is no block.
    let starts_call = match [format.list_delimiters[0].trim(), format.call_delimiters[0]].concat().chars().next() {
        Some(first) => rest.trim_start().chars().next().is_none_or(|character| character == first),
        None => rest.chars().next().is_none_or(is_name_character),
    };
    (starts_call && format.end_marker.is_none_or(|marker| !rest.contains(marker))).then_some(offset)
}

fn find_unfinished_call(text: &str, renderer: &Renderer) -> Option<usize> {
    match renderer.uses_harmony {
        true => harmony::find_unfinished_call(text),
        false => find_unfinished_block(text, renderer.tool_format),
    }
}

/// Splits the text of `message` before its unfinished call. Both parts are escaped, except for the call's markers, which
/// the model wrote as control tokens.
pub fn split_unfinished_call(message: &Value, renderer: &Renderer, tokenizer: &Tokenizer) -> Option<[String; 2]> {
    let (text, call) = get_content(message).split_at(find_unfinished_call(get_content(message), renderer)?);
    let is_marker = |token: &str| match renderer.uses_harmony {
        true => harmony::HEADER_MARKERS.contains(&token),
        false => is_format_marker(token) && renderer.tool_format.contains_text(token),
    };
    Some([escape::escape_text(tokenizer, text), escape::escape_text_except(tokenizer, call, is_marker)])
}

/// Removes each unfinished call whose continuation has returned the whole call. That call is in the same message or the
/// next one.
pub fn remove_continued_calls<'a>(input: &'a ChatInput, renderer: &Renderer) -> Cow<'a, [Value]> {
    let messages = &input.messages;
    let find_fragment = |message: &Value| {
        let text = Some(get_content(message)).filter(|_| message["role"] == "assistant")?;
        let may_be_call =
            renderer.tool_format.unmarked_call == UnmarkedCall::WholeAnswer && text.trim_start().starts_with('{');
        find_unfinished_call(text, renderer).or(may_be_call.then_some(0))
    };
    if !messages.iter().any(|message| find_fragment(message).is_some()) {
        return Cow::Borrowed(messages);
    }
    let find_continued_fragment = |message: &Value, calls: &Value| {
        let (text, fragment) = get_content(message).split_at(find_fragment(message)?);
        is_start_of_calls(fragment, calls, renderer).then(|| text.trim_end().len())
    };
    let mut messages = messages.to_vec();
    messages.dedup_by(|message, previous| {
        let is_continuation =
            get_content(message).is_empty() && find_continued_fragment(previous, &message["tool_calls"]).is_some();
        if is_continuation {
            let calls = [previous["tool_calls"].take(), message["tool_calls"].take()];
            previous["tool_calls"] = calls.iter().filter_map(Value::as_array).flatten().cloned().collect();
        }
        is_continuation
    });
    let finished_count = messages.len() - usize::from(input.continues_final_message);
    for message in &mut messages[..finished_count] {
        if let Some(length) = find_continued_fragment(message, &message["tool_calls"]) {
            message["content"] = get_content(message)[..length].into();
        }
    }
    Cow::Owned(messages)
}

/// Whether `fragment` starts the text of `calls`, or of their last ones.
fn is_start_of_calls(fragment: &str, calls: &Value, renderer: &Renderer) -> bool {
    let mut message = json!({"tool_calls": calls});
    CallEncoding::default().encode_calls(&mut message);
    let Some(calls) = message["tool_calls"].as_array() else { return false };
    if renderer.uses_harmony {
        let arguments = list_fragment_letters(harmony::strip_header(fragment));
        return calls
            .iter()
            .any(|call| list_letters(&call["function"]["arguments"].to_string()).starts_with(&arguments));
    }
    let format = renderer.tool_format;
    let marker = if fragment.trim_start().starts_with('{') { format.start_marker } else { "" };
    let fragment = list_fragment_letters(&[marker, fragment].concat());
    // A block of several calls is cut as a whole, unless each of its calls has a start marker.
    let mut blocks = calls.chunks(1).chain([&calls[..]]);
    blocks.any(|calls| list_letters(&write_calls(format, calls)).starts_with(&fragment))
}

/// The letters that all spellings of a call share. Its whitespace, indexes, escapes, numbers and constants can differ.
fn list_letters(text: &str) -> String {
    let decode_escape = |escape: &Captures| {
        let digits =
            escape.get(1).filter(|digits| digits.len() == 4).or(escape.get(2).filter(|digits| digits.len() == 2));
        String::from_iter(digits.and_then(|digits| char::from_u32(u32::from_str_radix(digits.as_str(), 16).ok()?)))
    };
    let text = SPELLING_PATTERN.replace_all(text, decode_escape);
    // The halves of a surrogate pair decode to nothing.
    let letters = text.chars().filter(|character| character.is_alphabetic() && character.len_utf16() == 1);
    let letters = String::from_iter(letters.flat_map(char::to_lowercase));
    SYNONYMS.into_iter().fold(letters, |letters, (word, synonym)| letters.replace(word, synonym))
}

/// As `list_letters`, without a final part of one of `SYNONYMS`.
fn list_fragment_letters(fragment: &str) -> String {
    let letters = list_letters(fragment);
    let prefixes = SYNONYMS.into_iter().flat_map(|(word, _)| (1..word.len()).map(move |length| &word[..length]));
    prefixes.filter_map(|prefix| letters.strip_suffix(prefix)).min().unwrap_or(&letters).to_owned()
}
