//! The start of a call that `max_tokens` has cut. The client has it as the end of a message's text.

use super::call_writer::write_calls;
use super::history::{CallEncoding, get_content};
use super::renderer::Renderer;
use super::{ChatInput, escape, harmony};
use layerpool_grammar::is_format_marker;
use layerpool_grammar::tool_format::{TOOL_FORMATS, ToolFormat, is_name_character};
use layerpool_tokenizer::Tokenizer;
use serde_json::{Value, json};
use std::borrow::Cow;

/// Whether `text` ends within a block of calls, in any format with markers.
pub fn has_unfinished_call(text: &str) -> bool {
    TOOL_FORMATS
        .into_iter()
        .any(|format| text.contains(format.start_marker) && find_unfinished_block(text, format).is_some())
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
        find_unfinished_call(get_content(message), renderer).filter(|_| message["role"] == "assistant")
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

/// Whether `fragment` starts the text of `calls`, or of their last ones. Only letters are compared, since whitespace and
/// indexes can differ.
fn is_start_of_calls(fragment: &str, calls: &Value, renderer: &Renderer) -> bool {
    let mut message = json!({"tool_calls": calls});
    CallEncoding::default().encode_calls(&mut message);
    let Some(calls) = message["tool_calls"].as_array() else { return false };
    let list_letters = |text: &str| text.chars().filter(|character| character.is_alphabetic()).collect::<String>();
    if renderer.uses_harmony {
        let arguments = list_letters(harmony::strip_header(fragment));
        return calls
            .iter()
            .any(|call| list_letters(&call["function"]["arguments"].to_string()).starts_with(&arguments));
    }
    let (format, fragment) = (renderer.tool_format, list_letters(fragment));
    // A block of several calls is cut as a whole, unless each of its calls has a start marker.
    let mut blocks = calls.chunks(1).chain([&calls[..]]);
    blocks.any(|calls| list_letters(&write_calls(format, calls)).starts_with(&fragment))
}
