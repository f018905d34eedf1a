//! BERT's tokenizer: text is normalized, split at spaces and punctuation, and covered with the longest pieces first.

use crate::error::Result;
use crate::{TokenKind, TokenMatcher, Vocabulary};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use unicode_categories::UnicodeCategories;
use unicode_normalization_alignments::UnicodeNormalization;

/// Starts a piece that continues a word.
pub const CONTINUATION_PREFIX: &str = "##";

/// Whether `character` is punctuation or a CJK ideograph, each of which is a word.
fn is_single_word(character: char) -> bool {
    character.is_ascii_punctuation()
        || character.is_punctuation()
        || matches!(u32::from(character), 0x3400..=0x4DBF | 0x4E00..=0x9FFF | 0xF900..=0xFAFF | 0x20000..=0x2A6DF
            | 0x2A700..=0x2B81F | 0x2B920..=0x2CEAF | 0x2F800..=0x2FA1F)
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    let parts = text.split_whitespace().flat_map(|run| run.split_inclusive(is_single_word));
    let words = parts.flat_map(|part| <[&str; 2]>::from(part.split_at(part.trim_end_matches(is_single_word).len())));
    words.filter(|word| !word.is_empty())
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
    continuation_ids: FxHashSet<u32>,
    control_tokens: TokenMatcher,
}

impl WordPieceTokenizer {
    pub fn new(vocabulary: &Vocabulary, options: WordPieceOptions) -> Result<Self> {
        let (tokens, mut pieces) = (&vocabulary.tables.tokens, <[FxHashMap<_, _>; 2]>::default());
        for id in tokens.list_ids(TokenKind::Normal) {
            let continuation = tokens.get_bytes(id).strip_prefix(CONTINUATION_PREFIX.as_bytes());
            pieces[usize::from(continuation.is_some())].insert(continuation.unwrap_or(tokens.get_bytes(id)).into(), id);
        }
        let continuation_ids = pieces[1].values().copied().collect();
        Ok(Self { options, pieces, continuation_ids, control_tokens: TokenMatcher::new(tokens, TokenKind::Control)? })
    }

    pub fn is_word_start(&self, id: u32) -> bool {
        !self.continuation_ids.contains(&id)
    }

    /// The tokens that `encode_text` puts first and last.
    pub fn get_boundary_tokens(&self) -> [u32; 2] {
        self.options.boundary_tokens
    }

    /// As in Transformers, the text of a special token becomes that token.
    pub fn encode_text(&self, text: &str) -> Vec<u32> {
        let mut tokens = vec![self.options.boundary_tokens[0]];
        self.control_tokens.split_text(text, &mut tokens, |run, _, tokens| {
            let run = self.normalize_text(run);
            for word in split_words(&run) {
                let token_count = tokens.len();
                if self.append_pieces(word, tokens).is_none() {
                    tokens.splice(token_count.., [self.options.unknown_token]);
                }
            }
        });
        tokens.push(self.options.boundary_tokens[1]);
        tokens
    }

    fn normalize_text(&self, text: &str) -> String {
        let is_control = |character: char| character.is_other() && !matches!(character, '\t' | '\n' | '\r');
        let mut text = text.replace(|character| is_control(character) || character == char::REPLACEMENT_CHARACTER, "");
        if self.options.strips_accents && !text.is_ascii() {
            text = text
                .nfd()
                .map(|(character, _)| character)
                .filter(|character| !character.is_mark_nonspacing())
                .collect();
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
