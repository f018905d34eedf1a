//! Streaming conversion of tokens to text.

use crate::tool_format::{DSML_TOKEN, TOOL_FORMATS};
use layerpool_tokenizer::{HARMONY_MARKERS, Tokenizer};

pub const THINK_START: &str = "<think>";
pub const THINK_END: &str = "</think>";

/// Whether a control token with this text marks reasoning or tool calls.
fn is_output_marker(tokenizer: &Tokenizer, text: &str) -> bool {
    if HARMONY_MARKERS.contains(&text) {
        return tokenizer.has_harmony_tokens();
    }
    is_format_marker(text)
}

/// Whether a token with this text is a marker in some format of reasoning or tool calls.
pub fn is_format_marker(text: &str) -> bool {
    let is_bracketed = text.starts_with(['<', '[']) && text.ends_with(['>', ']']);
    (is_bracketed || text == DSML_TOKEN)
        && ([THINK_START, THINK_END].contains(&text)
            || HARMONY_MARKERS.contains(&text)
            || TOOL_FORMATS.iter().any(|format| format.contains_text(text)))
}

/// What a generated token adds to the text. A control token adds nothing, unless it marks reasoning or tool calls, or
/// separates two files.
pub fn get_output_bytes(tokenizer: &Tokenizer, id: u32) -> &[u8] {
    let bytes = tokenizer.get_token_bytes(id);
    if !tokenizer.is_control_token(id)
        || tokenizer.is_continued_separator(id)
        || str::from_utf8(bytes).is_ok_and(|text| is_output_marker(tokenizer, text))
    {
        bytes
    } else {
        &[]
    }
}

/// The text of a control token that adds nothing to the output.
pub fn get_hidden_text(tokenizer: &Tokenizer, id: u32) -> Option<&str> {
    let is_hidden = tokenizer.is_control_token(id) && get_output_bytes(tokenizer, id).is_empty();
    str::from_utf8(tokenizer.get_token_bytes(id)).ok().filter(|text| is_hidden && !text.is_empty())
}

/// Turns generated tokens into whole characters.
#[derive(Clone, Debug, Default)]
pub struct StreamDecoder {
    /// The start of a character whose remaining bytes have not arrived.
    pending_bytes: Vec<u8>,
}

impl StreamDecoder {
    /// Invalid UTF-8 becomes U+FFFD.
    pub fn push_token(&mut self, tokenizer: &Tokenizer, id: u32) -> String {
        self.pending_bytes.extend(get_output_bytes(tokenizer, id));
        let tail = self.pending_bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let is_incomplete = str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
        let incomplete =
            self.pending_bytes.split_off(self.pending_bytes.len() - if is_incomplete { tail.len() } else { 0 });
        let text = self.finish_text();
        self.pending_bytes = incomplete;
        text
    }

    /// Returns U+FFFD if a character is incomplete.
    pub fn finish_text(&mut self) -> String {
        String::from_utf8_lossy(&std::mem::take(&mut self.pending_bytes)).into_owned()
    }
}
