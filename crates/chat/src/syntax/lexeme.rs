//! The leaves of a syntax tree, and how far each extends in a text that may still grow.

use crate::scanner::{
    JsonScanner, Mismatch, ScanResult, convert_to_option, split_before, strip_delimiter, strip_literal,
    strip_optional_delimiter,
};
use crate::tagged_arguments::{ArgumentTags, OpenTag};
use layerpool_grammar::tool_format::{ToolFormat, is_name_character};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Lexeme {
    Literal {
        text: String,
        is_lazy: bool,
    },
    /// Lazy. Any text that has `parts` in this order, and ends with the last one.
    Text {
        parts: Vec<String>,
        excluded_start: Option<&'static str>,
        /// The mask allows this many characters, and then only this padding and the last part.
        limit: Option<(u64, &'static str)>,
        excluded_part: Option<String>,
        /// The mask also restricts the text to this Lark expression.
        filter: Option<String>,
    },
    /// Lazy. A text up to the first `end`. The mask restricts it to the Lark `expression`, which matches no `end`.
    RestrictedText {
        expression: String,
        end: &'static str,
    },
    /// Whitespace and a JSON value, which the mask restricts to the Lark `expression`.
    Json {
        expression: String,
    },
    /// Lazy. The head of an argument whose name is not one of `declared_names`. It ends with `end`.
    UndeclaredHead {
        tags: Box<ArgumentTags>,
        declared_names: Vec<String>,
        end: &'static str,
    },
    Free(FreeLexeme),
}

/// Occurs only in the syntax that no grammar is written from, and so may look ahead.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FreeLexeme {
    /// This text, with any whitespace before its words and tags.
    Delimiter(&'static str),
    /// Whitespace, and an object or an array.
    JsonContainer,
    /// Whitespace, and a name.
    FunctionName,
    ArgumentName(Box<ArgumentTags>),
    /// A value in which tags are paired, with its padding and closing tag.
    BalancedValue(Box<ArgumentTags>),
    /// Lazy. Matches no text, where another block or the end of the output follows.
    BlockBoundary(&'static ToolFormat),
}

/// What earlier scans of a lexeme have found, so that a long one is read only once.
#[derive(Clone, Debug, Default)]
pub struct ScanState {
    /// Where the search continues.
    offset: usize,
    found_part_count: usize,
    json: JsonScanner,
    open_tags: Vec<OpenTag>,
}

impl Lexeme {
    pub fn is_lazy(&self) -> bool {
        match self {
            Self::Literal { is_lazy, .. } => *is_lazy,
            Self::Text { .. }
            | Self::RestrictedText { .. }
            | Self::UndeclaredHead { .. }
            | Self::Free(FreeLexeme::BlockBoundary(_)) => true,
            Self::Json { .. } | Self::Free(_) => false,
        }
    }

    pub fn count_heap_bytes(&self) -> usize {
        match self {
            Self::Text { filter: Some(filter), .. } => filter.len(),
            Self::Text { parts, .. } | Self::UndeclaredHead { declared_names: parts, .. } => {
                parts.iter().map(|text| size_of::<String>() + text.len()).sum()
            }
            Self::Literal { text, .. }
            | Self::RestrictedText { expression: text, .. }
            | Self::Json { expression: text } => text.len(),
            Self::Free(_) => size_of::<ArgumentTags>(),
        }
    }

    /// The rest of `text` after this lexeme. `text` extends that of all earlier calls with `state`.
    pub fn strip_from<'a>(&self, text: &'a str, state: &mut ScanState, is_final: bool) -> ScanResult<&'a str> {
        match self {
            Self::Literal { text: literal, .. } => strip_literal(text, literal),
            Self::Text { excluded_start: Some(start), .. }
                if convert_to_option(strip_literal(text, start))?.is_some() =>
            {
                Err(Mismatch::from_remaining_text(text))
            }
            Self::Text { parts, excluded_part, .. } => {
                let rest = state.skip_parts(text, parts)?;
                match excluded_part.as_ref().is_some_and(|part| text[..text.len() - rest.len()].contains(part)) {
                    true => Err(Mismatch::from_remaining_text(text)),
                    false => Ok(rest),
                }
            }
            Self::RestrictedText { end, .. } => state.skip_parts(text, &[end]),
            Self::Json { .. } => state.json.strip_value(text.trim_start(), is_final),
            Self::UndeclaredHead { tags, declared_names, end } => {
                let (name, rest) = tags.split_after_name(strip_literal(text, tags.name_start)?)?;
                match name.is_empty() || declared_names.iter().any(|declared_name| declared_name == name) {
                    true => Err(Mismatch::from_remaining_text(text)),
                    false => strip_literal(rest, end),
                }
            }
            Self::Free(lexeme) => lexeme.strip_from(text, state, is_final),
        }
    }
}

impl FreeLexeme {
    fn strip_from<'a>(&self, text: &'a str, state: &mut ScanState, is_final: bool) -> ScanResult<&'a str> {
        let mismatch = Mismatch::from_remaining_text(text);
        match self {
            Self::Delimiter(delimiter) => strip_delimiter(text, delimiter),
            Self::JsonContainer if text.trim_start().starts_with(|first| !matches!(first, '[' | '{')) => Err(mismatch),
            Self::JsonContainer => state.json.strip_value(text.trim_start(), is_final),
            Self::FunctionName => match split_before(text.trim_start(), |character| !is_name_character(character))? {
                ("", _) => Err(mismatch),
                (_, rest) => Ok(rest),
            },
            Self::ArgumentName(tags) => Ok(tags.split_after_name(text)?.1),
            Self::BalancedValue(tags) => {
                tags.strip_balanced_value(text, &mut state.offset, &mut state.open_tags, is_final)
            }
            Self::BlockBoundary(_) if is_final && text.trim_start().is_empty() => Ok(text),
            Self::BlockBoundary(format) => {
                let mut results = format.list_start_markers().map(|marker| strip_optional_delimiter(text, marker));
                results.find_map(Result::transpose).ok_or(mismatch)?.map(|_| text)
            }
        }
    }
}

impl ScanState {
    fn skip_parts<'a>(&mut self, text: &'a str, parts: &[impl AsRef<str>]) -> ScanResult<&'a str> {
        for part in parts[self.found_part_count..].iter().map(AsRef::as_ref) {
            let Some(index) = text[self.offset..].find(part) else {
                self.offset = text.floor_char_boundary(text.len().saturating_sub(part.len())).max(self.offset);
                return Err(Mismatch::Unfinished);
            };
            self.offset += index + part.len();
            self.found_part_count += 1;
        }
        Ok(&text[self.offset..])
    }
}
