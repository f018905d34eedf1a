//! Streaming conversion of tokens to text.

use super::Tokenizer;
use crate::chat::is_output_marker;

/// Turns generated tokens into whole characters. Control tokens give no text, unless they mark reasoning or tool calls.
#[derive(Clone, Debug, Default)]
pub struct StreamDecoder {
    /// The start of a character whose remaining bytes have not arrived.
    pending_bytes: Vec<u8>,
}

impl StreamDecoder {
    /// Invalid UTF-8 becomes U+FFFD.
    pub fn push_token(&mut self, tokenizer: &Tokenizer, id: u32) -> String {
        let bytes = tokenizer.get_token_bytes(id);
        if !tokenizer.is_control_token(id) || str::from_utf8(bytes).is_ok_and(is_output_marker) {
            self.pending_bytes.extend(bytes);
        }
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
