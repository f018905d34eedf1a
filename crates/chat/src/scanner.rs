//! Reads the elements of a call from the start of a text that may still grow.

use serde::de::IgnoredAny;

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

/// Skips whitespace before each word of `delimiter`, and none after it.
pub fn strip_delimiter<'a>(text: &'a str, delimiter: &str) -> ScanResult<&'a str> {
    let mut words = delimiter.split_whitespace().flat_map(|word| word.split_inclusive('>'));
    words.try_fold(text, |text, word| match text.trim_start().strip_prefix(word) {
        Some(rest) => Ok(rest),
        None if word.starts_with(text.trim_start()) => Err(Mismatch::Unfinished),
        None => Err(Mismatch::from_remaining_text(text)),
    })
}

pub fn strip_optional_delimiter<'a>(text: &'a str, delimiter: &str) -> ScanResult<Option<&'a str>> {
    convert_to_option(strip_delimiter(text, delimiter))
}

/// Splits `text` before the first character for which `is_end` holds.
pub fn split_before(text: &str, is_end: impl Fn(char) -> bool) -> ScanResult<(&str, &str)> {
    Ok(text.split_at(text.find(is_end).ok_or(Mismatch::Unfinished)?))
}

/// Splits `text` after its leading JSON object or array.
pub fn split_after_json(text: &str) -> ScanResult<(&str, &str)> {
    if strip_optional_delimiter(text, "[")?.is_none() {
        strip_delimiter(text, "{")?;
    }
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    let Some(Err(error)) = values.next() else { return Ok(text.split_at(values.byte_offset())) };
    let line_offset: usize = text.split_inclusive('\n').take(error.line() - 1).map(str::len).sum();
    // serde_json reports a number that is cut after its sign or its point as invalid.
    match line_offset + error.column() {
        offset if error.is_eof() || offset >= text.len() => Err(Mismatch::Unfinished),
        offset => Err(Mismatch::from_remaining_text(&text[text.floor_char_boundary(offset.saturating_sub(1))..])),
    }
}
