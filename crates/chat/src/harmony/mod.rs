//! Harmony, the message format of gpt-oss.
//!
//! A reply is a sequence of messages, each a header, `<|message|>` and a body. The header names a channel, and for a
//! call a recipient. A stop token ends the last message, so a reply has at most one call.

mod grammar;
mod history;
mod parser;

pub use grammar::build_grammar;
pub use history::separate_calls;
pub use parser::HarmonyParser;

use crate::scanner::{JsonScanner, Mismatch};
use regex::Regex;
use std::sync::LazyLock;

static CALL_HEADER_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(<\|channel\|>[a-z]+)? to=[^\s<]+(<\|channel\|>[a-z]+)? ?(<\|constrain\|>)?[a-z]*<\|message\|>")
        .expect("the pattern is valid")
});

pub const CHANNEL_MARKER: &str = "<|channel|>";
const BODY_MARKER: &str = "<|message|>";
pub const HEADER_MARKERS: [&str; 3] = [CHANNEL_MARKER, "<|constrain|>", BODY_MARKER];
const RECIPIENT_MARKER: &str = " to=";
const FUNCTION_PREFIX: &str = "functions.";
const END_MARKER: &str = "<|end|>";
/// Between a body and the next header. `END_MARKER` alone may be part of a text.
const SEPARATOR: &str = "<|end|><|start|>assistant";

const REASONING_HEADER: &str = "<|channel|>analysis";
/// Of calls, and of a text that announces one.
const COMMENTARY_HEADER: &str = "<|channel|>commentary";
const ANSWER_HEADER: &str = "<|channel|>final";

/// Ends a text that `max_tokens` has cut in commentary or after it. Only the client's copy of the text can carry the
/// channel to a continuation. Its characters are invisible, and no whitespace that a client would trim.
const CUT_COMMENTARY_MARKER: &str = "\u{2063}\u{2060}";
/// Clients' stored messages can have the second.
pub const CUT_COMMENTARY_MARKERS: [&str; 2] = [CUT_COMMENTARY_MARKER, "<|cut_commentary|>"];

/// Where in a reply the prompt ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyStart {
    FirstHeader,
    InReasoning,
    HeaderAfterReasoning,
    InAnswer,
    InCommentary,
    /// In the arguments of a call.
    InCall,
    /// After the arguments of a call that the client has.
    AfterCall,
}

impl ReplyStart {
    /// Whether the prompt ends in a message whose remainder is free text.
    fn is_in_body(self) -> bool {
        matches!(self, Self::InReasoning | Self::InAnswer | Self::InCommentary | Self::AfterCall)
    }
}

/// The offset in `text` of a call's header that no further message follows. The parser returns such a call as text if
/// `max_tokens` has cut it.
pub fn find_unfinished_call(text: &str) -> Option<usize> {
    let header = CALL_HEADER_PATTERN.find(text)?;
    let body = text[header.end()..].trim_start();
    matches!(JsonScanner::default().strip_value(body, true), Err(Mismatch::Unfinished)).then_some(header.start())
}

pub fn strip_header(message: &str) -> &str {
    message.split_once(BODY_MARKER).map_or(message, |(_, body)| body)
}

/// The messages of a reply that ends with the open message `last_message`.
pub fn write_reply(reasoning: &str, commentary: &str, last_message: &str) -> String {
    let bodies = [(REASONING_HEADER, reasoning), (COMMENTARY_HEADER, commentary)];
    let messages = bodies.into_iter().filter(|(_, body)| !body.is_empty());
    messages.flat_map(|(header, body)| [header, BODY_MARKER, body, SEPARATOR]).chain([last_message]).collect()
}

pub fn write_commentary(text: &str) -> String {
    [COMMENTARY_HEADER, BODY_MARKER, text].concat()
}

pub fn write_answer(text: &str) -> String {
    [ANSWER_HEADER, BODY_MARKER, text].concat()
}

pub fn write_call(name: &str, arguments: &str) -> String {
    format!("{COMMENTARY_HEADER}{RECIPIENT_MARKER}{FUNCTION_PREFIX}{name} <|constrain|>json{BODY_MARKER}{arguments}")
}

/// Extends `prompt`, which ends before the first header, by reasoning to continue or by an empty reasoning message.
pub fn start_reply(prompt: &mut String, reasoning_prefix: Option<&str>, enable_thinking: Option<bool>) -> ReplyStart {
    let (text, start) = match (reasoning_prefix, enable_thinking) {
        (Some(reasoning), _) => (reasoning, ReplyStart::InReasoning),
        (None, Some(false)) => (SEPARATOR, ReplyStart::HeaderAfterReasoning),
        (None, _) => return ReplyStart::FirstHeader,
    };
    prompt.extend([REASONING_HEADER, BODY_MARKER, text]);
    start
}
