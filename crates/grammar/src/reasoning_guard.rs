//! Keeps an output from ending with an invalid call in its reasoning.
//!
//! No mask applies to a call there, since it may be a draft. Instead a copy of the matcher reads each block as if the
//! reasoning had ended before it. If the output ends with a block that no copy accepts, the stop tokens are masked.
//! A model that wants to stop then closes its reasoning, and makes its call under the mask.

use super::escape_decoder::EscapeDecoder;
use super::tool_format::{TOOL_FORMATS, ToolFormat};
use super::{GrammarError, THINK_END, THINK_START};

/// Starts the Lark comment that enables the guard, as the last line of a grammar.
const COMMENT_PREFIX: &str = "// reasoning: ";
/// The newest candidate replaces the last of these. The earlier ones are calls whose arguments have markers.
const MAX_CANDIDATE_COUNT: usize = 4;
/// At least the length of every marker.
const RECENT_BYTES: usize = 64;

/// Adds the guard to `grammar`, whose calls have `format`. Unless `is_open`, the output may open its reasoning.
pub fn guard_reasoning(grammar: &mut String, format: &ToolFormat, is_open: bool) {
    let format_index = TOOL_FORMATS.iter().position(|&other| other == format).expect("every format is listed");
    *grammar += &format!("{COMMENT_PREFIX}{format_index} {is_open}\n");
}

/// The arguments of `guard_reasoning`, if it has changed `grammar`.
pub fn parse_guard_comment(grammar: &str) -> Option<(&'static ToolFormat, bool)> {
    let (format_index, is_open) = grammar.lines().next_back()?.strip_prefix(COMMENT_PREFIX)?.split_once(' ')?;
    Some((TOOL_FORMATS.get(format_index.parse::<usize>().ok()?)?, is_open.parse().ok()?))
}

pub struct ReasoningGuard {
    format: &'static ToolFormat,
    is_open: bool,
    /// The matcher at the start of the answer.
    answer_start: EscapeDecoder,
    /// Copies of `answer_start`, each of which has accepted the text since one start marker. Oldest first.
    candidates: Vec<EscapeDecoder>,
    /// The end of the text.
    recent_bytes: Vec<u8>,
    has_block: bool,
    /// Whether only whitespace follows the end of a block.
    ends_with_block: bool,
}

impl ReasoningGuard {
    /// `start` has accepted no token.
    pub fn new(start: &EscapeDecoder, format: &'static ToolFormat, is_open: bool) -> Result<Self, GrammarError> {
        let mut answer_start = start.clone();
        answer_start.accept_text([if is_open { "" } else { THINK_START }, THINK_END].concat().as_bytes())?;
        let (candidates, recent_bytes) = (Vec::new(), Vec::new());
        Ok(Self { format, is_open, answer_start, candidates, recent_bytes, has_block: false, ends_with_block: false })
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn allows_stop(&mut self) -> bool {
        !self.ends_with_block || self.candidates.iter_mut().any(EscapeDecoder::is_complete)
    }

    /// Follows the token `id`, which has `bytes`. Returns whether the output is still before its answer.
    pub fn accept_token(&mut self, id: u32, bytes: &[u8]) -> bool {
        self.candidates.retain_mut(|candidate| candidate.accept_token(id).is_ok());
        for (index, &byte) in bytes.iter().enumerate() {
            self.recent_bytes.push(byte);
            if !self.is_open {
                let text = self.recent_bytes.trim_ascii_start();
                self.is_open = text == THINK_START.as_bytes();
                if !THINK_START.as_bytes().starts_with(text) {
                    return false;
                }
            } else if self.ends_with(THINK_END) {
                return false;
            } else if let Some(marker) = self.format.list_block_starts().find(|marker| self.ends_with(marker)) {
                self.add_candidate(&[marker.as_bytes(), &bytes[index + 1..]].concat());
            }
            if !byte.is_ascii_whitespace() {
                self.ends_with_block = self.has_block && self.format.list_block_ends().any(|end| self.ends_with(end));
            }
        }
        self.recent_bytes.drain(..self.recent_bytes.len().saturating_sub(RECENT_BYTES));
        true
    }

    fn ends_with(&self, text: &str) -> bool {
        self.recent_bytes.ends_with(text.as_bytes())
    }

    fn add_candidate(&mut self, text: &[u8]) {
        self.has_block = true;
        let mut candidate = self.answer_start.clone();
        if candidate.accept_text(text).is_ok() {
            self.candidates.truncate(MAX_CANDIDATE_COUNT - 1);
            self.candidates.push(candidate);
        }
    }
}
