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

pub const CHANNEL_MARKER: &str = "<|channel|>";
const BODY_MARKER: &str = "<|message|>";
const RECIPIENT_MARKER: &str = " to=";
const FUNCTION_PREFIX: &str = "functions.";
const END_MARKER: &str = "<|end|>";
/// Between a body and the next header. `END_MARKER` alone may be part of a text.
const SEPARATOR: &str = "<|end|><|start|>assistant";

const REASONING_HEADER: &str = "<|channel|>analysis";
/// Of calls, and of a text that announces one.
const COMMENTARY_HEADER: &str = "<|channel|>commentary";
const ANSWER_HEADER: &str = "<|channel|>final";

/// Where in a reply the prompt ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyStart {
    FirstHeader,
    InReasoning,
    HeaderAfterReasoning,
    InAnswer,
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
