//! Reads the elements of a call from the start of a text that may still grow.

use super::json_repair::{RepairMode, find_raw_line_feed, repair_json};
use serde::de::IgnoredAny;

/// Unfinished JSON is checked again when it has grown by this part of its length, which keeps the total time linear.
const JSON_GROWTH_DIVISOR: usize = 8;

/// Why a text does not start with the expected element.
#[derive(Clone, Copy, Debug)]
pub enum Mismatch {
    /// More text could complete it.
    Unfinished,
    /// The last `remaining_bytes` of the text are not part of it.
    Malformed { remaining_bytes: usize },
}

pub type ScanResult<T> = Result<T, Mismatch>;

impl Mismatch {
    pub fn from_remaining_text(text: &str) -> Self {
        Self::Malformed { remaining_bytes: text.len() }
    }
}

/// Turns `Malformed` into `None`, for an optional element.
pub fn convert_to_option<T>(result: ScanResult<T>) -> ScanResult<Option<T>> {
    match result {
        Err(Mismatch::Malformed { .. }) => Ok(None),
        result => result.map(Some),
    }
}

pub fn strip_literal<'a>(text: &'a str, literal: &str) -> ScanResult<&'a str> {
    match text.strip_prefix(literal) {
        Some(rest) => Ok(rest),
        None if literal.starts_with(text) => Err(Mismatch::Unfinished),
        None => Err(Mismatch::from_remaining_text(text)),
    }
}

/// Skips whitespace before each word of `delimiter`, and none after it.
pub fn strip_delimiter<'a>(text: &'a str, delimiter: &str) -> ScanResult<&'a str> {
    let mut words = delimiter.split_whitespace().flat_map(|word| word.split_inclusive('>'));
    words.try_fold(text, |text, word| {
        convert_to_option(strip_literal(text.trim_start(), word))?.ok_or(Mismatch::from_remaining_text(text))
    })
}

pub fn strip_optional_delimiter<'a>(text: &'a str, delimiter: &str) -> ScanResult<Option<&'a str>> {
    convert_to_option(strip_delimiter(text, delimiter))
}

/// Splits `text` before the first character for which `is_end` holds.
pub fn split_before(text: &str, is_end: impl Fn(char) -> bool) -> ScanResult<(&str, &str)> {
    Ok(text.split_at(text.find(is_end).ok_or(Mismatch::Unfinished)?))
}

/// Finds the end of one JSON value. It follows only brackets and strings, and leaves the syntax to serde_json.
#[derive(Clone, Debug, Default)]
pub struct JsonScanner {
    /// Of the next byte to read.
    offset: usize,
    depth: usize,
    is_in_string: bool,
    /// The length at which an unfinished value is checked again.
    next_check_bytes: usize,
}

impl JsonScanner {
    /// The rest of `text` after its leading value. `text` extends that of all earlier calls.
    pub fn strip_value<'a>(&mut self, text: &'a str, is_final: bool) -> ScanResult<&'a str> {
        if !text.starts_with(['[', '{', '"']) {
            let is_end = |character: char| !character.is_ascii_alphanumeric() && !"+-.".contains(character);
            let (scalar, rest) = split_before(text, is_end)?;
            return if scalar.is_empty() { Err(Mismatch::from_remaining_text(text)) } else { Ok(rest) };
        }
        while let Some(byte) = text.as_bytes().get(self.offset).filter(|_| !self.is_closed()) {
            self.offset += 1;
            match (byte, self.is_in_string) {
                (b'"', _) => self.is_in_string ^= true,
                (b'\\', true) => self.offset += 1,
                (b'[' | b'{', false) => self.depth += 1,
                (b']' | b'}', false) => self.depth -= 1,
                _ => {}
            }
        }
        if !self.is_closed() && !is_final && text.len() < self.next_check_bytes {
            return Err(Mismatch::Unfinished);
        }
        self.next_check_bytes = text.len() + text.len() / JSON_GROWTH_DIVISOR;
        let result = strip_checked_json(text);
        let checked_bytes = match result {
            Err(Mismatch::Malformed { remaining_bytes }) => text.len() - remaining_bytes,
            Err(Mismatch::Unfinished) if is_final => text.len(),
            _ => return result,
        };
        // Its string was never closed, so the next call may follow that line feed.
        find_raw_line_feed(&text[..checked_bytes])
            .map_or(result, |offset| Err(Mismatch::from_remaining_text(&text[offset..])))
    }

    fn is_closed(&self) -> bool {
        self.offset > 0 && self.depth == 0 && !self.is_in_string
    }
}

fn strip_checked_json(text: &str) -> ScanResult<&str> {
    // The parser decides on the repairs.
    let checked_text = repair_json(text, RepairMode::Placeholders);
    let mut values = serde_json::Deserializer::from_str(&checked_text).into_iter::<IgnoredAny>();
    let Some(Err(error)) = values.next() else { return Ok(&text[values.byte_offset()..]) };
    let line_offset: usize = checked_text.split_inclusive('\n').take(error.line() - 1).map(str::len).sum();
    // serde_json reports a number that is cut after its sign or its point as invalid.
    match line_offset + error.column() {
        offset if error.is_eof() || offset >= text.len() => Err(Mismatch::Unfinished),
        offset => Err(Mismatch::from_remaining_text(&text[text.floor_char_boundary(offset.saturating_sub(1))..])),
    }
}
