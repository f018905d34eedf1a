//! BERT's tokenizer: text is normalized, split at spaces and punctuation, and covered with the longest pieces first.

use crate::error::Result;
use crate::{TokenKind, TokenMatcher, Vocabulary};
use regex_automata::meta::Regex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use unicode_normalization::UnicodeNormalization;

/// Starts a piece that continues a word.
pub const CONTINUATION_PREFIX: &str = "##";
/// Punctuation and CJK ideographs, each of which is a word.
const SINGLE_CLASS: &str = r"[:punct:]\p{P}\u{4E00}-\u{9FFF}\u{3400}-\u{4DBF}\u{F900}-\u{FAFF}\u{20000}-\u{2A6DF}\u{2A700}-\u{2B81F}\u{2B920}-\u{2CEAF}\u{2F800}-\u{2FA1F}";

static WORDS: LazyLock<Regex> = LazyLock::new(|| compile_pattern(&format!(r"[{SINGLE_CLASS}]|[^\s{SINGLE_CLASS}]+")));
static CONTROLS: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"[\p{Cc}\p{Cf}\p{Co}\u{FFFD}--\t\n\r]"));
static ACCENTS: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\p{Mn}"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WordPieceOptions {
    pub is_lowercase: bool,
    pub strips_accents: bool,
    /// Replaces a word that no pieces cover, or that is longer than `max_word_characters`.
    pub unknown_token: u32,
    pub max_word_characters: usize,
    /// These surround each text.
    pub boundary_tokens: [u32; 2],
}

pub struct WordPieceTokenizer {
    options: WordPieceOptions,
    /// The pieces that start a word, and those that continue one.
    pieces: [FxHashMap<Box<[u8]>, u32>; 2],
    control_tokens: TokenMatcher,
}

impl WordPieceTokenizer {
    pub fn new(vocabulary: &Vocabulary, options: WordPieceOptions) -> Result<Self> {
        let (tokens, mut pieces) = (&vocabulary.tables.tokens, <[FxHashMap<_, _>; 2]>::default());
        for id in tokens.list_ids(TokenKind::Normal) {
            let continuation = tokens.get_bytes(id).strip_prefix(CONTINUATION_PREFIX.as_bytes());
            pieces[usize::from(continuation.is_some())].insert(continuation.unwrap_or(tokens.get_bytes(id)).into(), id);
        }
        Ok(Self { options, pieces, control_tokens: TokenMatcher::new(tokens, TokenKind::Control)? })
    }

    /// As in Transformers, the text of a special token becomes that token.
    pub fn encode_text(&self, text: &str) -> Vec<u32> {
        let mut tokens = vec![self.options.boundary_tokens[0]];
        self.control_tokens.split_text(text, &mut tokens, |run, _, tokens| {
            let run = self.normalize_text(run);
            for word in WORDS.find_iter(&run) {
                let token_count = tokens.len();
                if self.append_pieces(&run[word.range()], tokens).is_none() {
                    tokens.splice(token_count.., [self.options.unknown_token]);
                }
            }
        });
        tokens.push(self.options.boundary_tokens[1]);
        tokens
    }

    fn normalize_text(&self, text: &str) -> String {
        let remove_matches =
            |pattern: &Regex, text: &str| String::from_iter(pattern.split(text).map(|span| &text[span]));
        let mut text = remove_matches(&CONTROLS, text);
        if self.options.strips_accents && !text.is_ascii() {
            text = remove_matches(&ACCENTS, &String::from_iter(text.nfd()));
        }
        if self.options.is_lowercase { text.chars().flat_map(char::to_lowercase).collect() } else { text }
    }

    fn append_pieces(&self, word: &str, tokens: &mut Vec<u32>) -> Option<()> {
        let mut rest = (word.chars().count() <= self.options.max_word_characters).then_some(word.as_bytes())?;
        while !rest.is_empty() {
            let pieces = &self.pieces[usize::from(rest.len() < word.len())];
            let (length, &id) =
                (1..=rest.len()).rev().find_map(|length| Some((length, pieces.get(&rest[..length])?)))?;
            tokens.push(id);
            rest = &rest[length..];
        }
        Some(())
    }
}
