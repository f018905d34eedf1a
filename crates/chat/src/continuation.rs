//! The parts of a reply that `max_tokens` has cut, where a template cannot render them as the model wrote them. The client
//! has the start of a call as the end of a message's text.

use super::call_writer::write_calls;
use super::harmony::{CUT_COMMENTARY_MARKERS, ReplyStart};
use super::history::{self, CallEncoding, get_content};
use super::renderer::Renderer;
use super::{ChatInput, escape, harmony};
use layerpool_grammar::tool_format::{TOOL_FORMATS, ToolFormat, UnmarkedCall, is_name_character};
use layerpool_grammar::{THINK_END, THINK_START, is_format_marker};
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
        false => find_unfinished_block(text, renderer.tool_format).or_else(|| {
            let last_line = text.rsplit('\n').next().filter(|line| !line.is_empty())?;
            renderer.tool_format.start_marker.starts_with(last_line).then(|| text.len() - last_line.len())
        }),
    }
}

/// Appends the calls of the final message and its unfinished one to the text of its escaped copy `message`, as the model
/// wrote them. Returns whether that text ends with a whole call.
pub fn move_calls_to_text(
    message: &mut Value,
    original: &Value,
    renderer: &Renderer,
    tokenizer: &Tokenizer,
    may_close_block: bool,
) -> bool {
    let (parts, has_calls) =
        (split_unfinished_call(original, renderer, tokenizer), message["tool_calls"].get(0).is_some());
    if let Some([text, _]) = &parts {
        let text = if has_calls { text.trim_end() } else { text };
        let head = json!({"role": "assistant", "content": text, "reasoning_content": original["reasoning_content"]});
        message["content"] = escape::escape_message(tokenizer, &head, Some(may_close_block))["content"].take();
    }
    let separators = renderer.capabilities.block_separators.each_ref().map(|each| each.as_deref().unwrap_or("\n"));
    if has_calls {
        history::move_separated_calls(message, renderer.tool_format, separators);
    }
    if let Some([_, call]) = &parts {
        history::append_content(message, if has_calls { separators[1] } else { "" }, call);
    }
    has_calls && parts.is_none()
}

/// The messages of gpt-oss that follow the generation prompt.
pub struct HarmonyReply {
    pub text: String,
    pub start: ReplyStart,
    /// The unfinished call or the answer with which `text` ends, or else empty.
    pub continued_text: String,
}

/// The final message, of which `message` is the escaped copy, if it ends in commentary, in a call, after its only call,
/// or in an answer after reasoning. The template renders none of those completely.
pub fn write_harmony_reply(
    input: &ChatInput,
    [message, original]: [&Value; 2],
    renderer: &Renderer,
    tokenizer: &Tokenizer,
) -> Option<HarmonyReply> {
    let resolve_marks = |text: &Value| escape::resolve_marks(tokenizer, text.as_str().unwrap_or_default(), |_| false);
    let reasoning = resolve_marks(&message["reasoning_content"]);
    let (text, start, continued_text) = if message["tool_calls"].get(0).is_some() {
        let mut message = Some(message.clone()).filter(|message| message["tool_calls"].get(1).is_none())?;
        CallEncoding { has_text_arguments: true, has_null_content: false }.encode_calls(&mut message);
        let [name, arguments] =
            ["name", "arguments"].map(|key| resolve_marks(&message["tool_calls"][0]["function"][key]));
        let text = harmony::write_reply(&reasoning, get_content(&message), &harmony::write_call(&name, &arguments));
        (text, ReplyStart::AfterCall, String::new())
    } else if let Some([text, call]) = split_unfinished_call(original, renderer, tokenizer) {
        let call = resolve_marks(&call.into());
        (
            harmony::write_reply(&reasoning, &escape::escape_text(tokenizer, text.trim_end()), &call),
            ReplyStart::InCall,
            call,
        )
    } else if input.messages.last().is_some_and(ends_in_commentary) {
        let text = harmony::write_reply(&reasoning, "", &harmony::write_commentary(get_content(message)));
        (text, ReplyStart::InCommentary, String::new())
    } else {
        let answer = Some(get_content(message)).filter(|text| !text.trim().is_empty() && !reasoning.is_empty())?;
        (harmony::write_reply(&reasoning, "", &harmony::write_answer(answer)), ReplyStart::InAnswer, answer.to_owned())
    };
    Some(HarmonyReply { text, start, continued_text })
}

fn ends_in_commentary(message: &Value) -> bool {
    CUT_COMMENTARY_MARKERS.iter().any(|marker| get_content(message).ends_with(marker))
}

/// The finished reasoning of a continued answer, where the template would omit it or write a second block.
pub enum ClosedReasoning {
    /// The message's `reasoning_content`, without the whitespace around it.
    Field(String),
    /// The start of the message's text up to `THINK_END`, without a `THINK_START`.
    Block(String),
}

impl ClosedReasoning {
    /// Removes a block from `answer`, which is the text of the escaped `message`. `is_block_open` is whether the
    /// generation prompt opens the reasoning.
    pub fn take_from_answer(
        answer: &mut String,
        message: &Value,
        renderer: &Renderer,
        is_block_open: bool,
    ) -> Option<Self> {
        let capabilities = Some(&renderer.capabilities).filter(|_| renderer.has_reasoning && !renderer.uses_harmony)?;
        let Some(index) = answer.find(THINK_END) else {
            let reasoning = message["reasoning_content"].as_str()?.trim();
            return (!reasoning.is_empty() && !capabilities.renders_final_reasoning)
                .then(|| Self::Field(reasoning.into()));
        };
        let block = &answer[..index + THINK_END.len()];
        let block = match block.trim_start().strip_prefix(THINK_START) {
            Some(block) => (!capabilities.renders_final_block).then_some(block),
            None => is_block_open.then_some(block),
        };
        let reasoning = Self::Block(block?.to_owned());
        answer.drain(..index + THINK_END.len());
        Some(reasoning)
    }

    /// Appends it to `prompt`, which ends with the generation prompt. With thinking off, it replaces the empty block.
    pub fn append_to_prompt(&self, prompt: &mut String) {
        if let Some(head) = prompt.trim_end().strip_suffix(THINK_END) {
            let line_feed = if head.ends_with('\n') { "\n" } else { "" };
            *prompt = [head.trim_end().strip_suffix(THINK_START).unwrap_or(head), THINK_START, line_feed].concat();
        }
        let is_open = prompt.trim_end().ends_with(THINK_START);
        let start = if is_open { "" } else { THINK_START };
        *prompt += &match self {
            Self::Block(block) if is_open && prompt.ends_with('\n') => block.strip_prefix('\n').unwrap_or(block).into(),
            Self::Block(block) => format!("{start}{block}"),
            // A family whose prompt has no line feed after the start marker has none around the end marker.
            Self::Field(reasoning) if prompt.ends_with(THINK_START) => format!("{reasoning}{THINK_END}"),
            Self::Field(reasoning) if is_open => format!("{reasoning}\n{THINK_END}\n\n"),
            Self::Field(reasoning) => format!("{start}\n{reasoning}\n{THINK_END}\n\n"),
        };
    }
}

/// Splits the text of `message` before its unfinished call. The call is escaped, except for its markers, which the model
/// wrote as control tokens.
fn split_unfinished_call(message: &Value, renderer: &Renderer, tokenizer: &Tokenizer) -> Option<[String; 2]> {
    let (text, call) = get_content(message).split_at(find_unfinished_call(get_content(message), renderer)?);
    let is_marker = |token: &str| match renderer.uses_harmony {
        true => harmony::HEADER_MARKERS.contains(&token),
        false => is_format_marker(token) && renderer.tool_format.contains_text(token),
    };
    Some([text.to_owned(), escape::escape_text_except(tokenizer, call, is_marker)])
}

/// Removes the `CUT_COMMENTARY_MARKERS`, and each unfinished call whose continuation has returned the whole call. That
/// call is in the same message or the next one.
pub fn remove_continued_calls<'a>(input: &'a ChatInput, renderer: &Renderer) -> Cow<'a, [Value]> {
    let has_marker = |message: &Value| {
        renderer.uses_harmony
            && message["role"] == "assistant"
            && CUT_COMMENTARY_MARKERS.iter().any(|marker| get_content(message).contains(marker))
    };
    let find_fragment = |message: &Value| {
        let text = Some(get_content(message)).filter(|_| message["role"] == "assistant")?;
        let may_be_call =
            renderer.tool_format.unmarked_call == UnmarkedCall::WholeAnswer && text.trim_start().starts_with('{');
        find_unfinished_call(text, renderer).or(may_be_call.then_some(0))
    };
    if !input.messages.iter().any(|message| has_marker(message) || find_fragment(message).is_some()) {
        return Cow::Borrowed(&input.messages);
    }
    let remove_fragment = |message: &mut Value, calls: &Value| {
        let (text, fragment) = get_content(message).split_at(find_fragment(message)?);
        // A lone bracket is more likely text.
        let is_fragment = !matches!(fragment, "<" | "[") && is_start_of_calls(fragment, calls, renderer);
        let text = is_fragment.then(|| text.trim_end().to_owned())?;
        message["content"] = text.into();
        Some(())
    };
    let mut messages = input.messages.clone();
    for message in messages.iter_mut().filter(|message| has_marker(message)) {
        for marker in CUT_COMMENTARY_MARKERS {
            message["content"] = get_content(message).replace(marker, "").into();
        }
    }
    messages.dedup_by(|message, previous| {
        let is_continuation = (get_content(message).is_empty() || message["reasoning_content"].is_null())
            && remove_fragment(previous, &message["tool_calls"]).is_some();
        if is_continuation {
            let calls = [previous["tool_calls"].take(), message["tool_calls"].take()];
            previous["tool_calls"] = calls.iter().filter_map(Value::as_array).flatten().cloned().collect();
            history::append_content(previous, "\n\n", get_content(message));
        }
        is_continuation
    });
    // Beside whole calls, the fragment of a continued message starts a further one. gpt-oss makes only one.
    let has_further_call = |message: &Value| {
        input.continues_final_message
            && !renderer.uses_harmony
            && find_unfinished_call(get_content(message), renderer).is_some()
    };
    let finished_count = messages.len() - usize::from(messages.last().is_some_and(has_further_call));
    for message in &mut messages[..finished_count] {
        if find_fragment(message).is_some() {
            remove_fragment(message, &message["tool_calls"].clone());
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
