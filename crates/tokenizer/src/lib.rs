//! Byte-level BPE and SentencePiece BPE.
//!
//! Text is split at control tokens (unless it is a user's), then at added tokens, then into words, and each word's
//! symbols are merged.

mod byte_level;
mod error;
mod merger;
mod patterns;
mod splitter;
mod text_list;
mod vocabulary;
mod word_piece;

pub use byte_level::encode_byte_level;
pub use error::VocabularyError;
pub use patterns::*;
pub use splitter::WHITESPACE_SUFFIX;
pub use text_list::TextList;
pub use vocabulary::{
    Alphabet, HARMONY_MARKERS, HARMONY_STOP_TEXTS, MergeSource, SpacePrefix, TokenKind, TokenizerOptions, Vocabulary,
    VocabularyTables, parse_byte_token, split_merge,
};
pub use word_piece::{CONTINUATION_PREFIX, WordPieceOptions, WordPieceTokenizer};

use crate::error::{Result, require};
use aho_corasick::{AhoCorasick, MatchKind};
use hashbrown::HashTable;
use merger::{MergeTable, Merger};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use splitter::Splitter;
use std::borrow::Cow;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, Weak};
use unicode_normalization_alignments::{UnicodeNormalization, is_nfc};
use vocabulary::{SPACE_MARKER, TokenTable};

/// Control tokens at which llama.cpp also ends a generation: the ends of a turn or a sequence. They are not stored as stop
/// tokens, which would change the hashes of models.
const IMPLIED_STOP_TEXTS: [&str; 8] =
    ["<end_of_turn>", "<end_of_utterance>", "<EOT>", "_<EOT>", "[EOT]", "[EOS]", "</s>", "<eos>"];

static SHARED_INSTANCES: Mutex<Vec<Weak<Tokenizer>>> = Mutex::new(Vec::new());

pub struct Tokenizer {
    tokens: Arc<TokenTable>,
    options: TokenizerOptions,
    /// Those of `options`, then the implied ones.
    stop_tokens: Vec<u32>,
    merges: MergeTable,
    splitter: Splitter,
    /// The normal tokens, hashed by their bytes. Empty unless the options need a lookup by text.
    ids_by_text: HashTable<u32>,
    /// Some vocabularies lack bytes that their training text never had. Such bytes are dropped.
    byte_ids: [Option<u32>; 256],
    control_tokens: TokenMatcher,
    added_tokens: TokenMatcher,
}

impl Tokenizer {
    pub fn new(vocabulary: &Vocabulary) -> Result<Self> {
        let Vocabulary { tables: VocabularyTables { tokens, merges }, options } = vocabulary;
        let is_byte_level = options.alphabet == Alphabet::Bytes;
        let mut byte_ids = [None; 256];
        for id in tokens.list_ids(if is_byte_level { TokenKind::Normal } else { TokenKind::Byte }) {
            if let [byte] = *tokens.get_bytes(id) {
                byte_ids[usize::from(byte)] = Some(id);
            }
        }
        let mut ids_by_text = HashTable::new();
        if options.prefers_whole_words || !is_byte_level {
            let hash_token = |&id: &u32| FxBuildHasher.hash_one(tokens.get_bytes(id));
            for id in tokens.list_ids(TokenKind::Normal) {
                let is_equal = |&other: &u32| tokens.get_bytes(other) == tokens.get_bytes(id);
                ids_by_text.entry(hash_token(&id), is_equal, hash_token).insert(id);
            }
        }
        let implied_stop_tokens = tokens.list_ids(TokenKind::Control).filter(|id| {
            (IMPLIED_STOP_TEXTS.iter().any(|text| text.as_bytes() == tokens.get_bytes(*id))
                || tokens.is_separator(*id) && !options.continues_at_separators)
                && !options.stop_tokens.contains(id)
        });
        Ok(Self {
            tokens: tokens.clone(),
            options: options.clone(),
            stop_tokens: options.stop_tokens.iter().copied().chain(implied_stop_tokens).collect(),
            merges: MergeTable::new(merges.clone()),
            splitter: Splitter::new(&options.split_patterns)?,
            ids_by_text,
            byte_ids,
            control_tokens: TokenMatcher::new(tokens, TokenKind::Control)?,
            added_tokens: TokenMatcher::new(tokens, TokenKind::Added)?,
        })
    }

    /// As `new`, but callers get the same tokenizer for as long as one of them keeps it.
    pub fn get_shared_instance(vocabulary: &Vocabulary) -> Result<Arc<Self>> {
        let find_instance = |instances: &[Weak<Self>]| {
            instances.iter().filter_map(Weak::upgrade).find(|each| {
                each.options == vocabulary.options
                    && each.tokens == vocabulary.tables.tokens
                    && each.merges.merges == vocabulary.tables.merges
            })
        };
        if let Some(instance) = find_instance(&SHARED_INSTANCES.lock()) {
            return Ok(instance);
        }
        // Without the lock, since a stage builds its tokenizer at the lowest priority.
        let new_instance = Arc::new(Self::new(vocabulary)?);
        let mut instances = SHARED_INSTANCES.lock();
        instances.retain(|instance| instance.strong_count() > 0);
        instances.push(Arc::downgrade(&new_instance));
        Ok(find_instance(&instances).unwrap_or(new_instance))
    }

    /// Encodes text in which special-token text stays text. Adds no token.
    pub fn encode_text(&self, text: &str) -> Vec<u32> {
        let mut tokens = Vec::new();
        self.append_text(text, true, &mut Merger::default(), &mut tokens);
        tokens
    }

    /// Encodes a raw prompt: special-token text becomes special tokens unless `splits_special_tokens` is set, and BOS or
    /// the `prompt_affixes` are added if the model uses them.
    pub fn encode_prompt(&self, text: &str) -> Vec<u32> {
        let mut tokens = match self.options.splits_special_tokens {
            true => self.encode_text(text),
            false => self.encode_with_control_tokens(text, |text| Cow::Borrowed(text)),
        };
        let bos = self.options.bos_token.filter(|_| self.options.adds_bos);
        let [prefix, suffix] = self.options.prompt_affixes.clone().unwrap_or([Vec::from_iter(bos), Vec::new()]);
        if !tokens.starts_with(&prefix) {
            tokens.splice(..0, prefix);
        }
        tokens.extend(suffix);
        tokens
    }

    /// The bytes of a token, also of a special one. Empty for an unknown id.
    pub fn get_token_bytes(&self, id: u32) -> &[u8] {
        self.tokens.get_bytes(id)
    }

    pub fn is_control_token(&self, id: u32) -> bool {
        self.tokens.get_kind(id) == Some(TokenKind::Control)
    }

    /// Whether `id` is padding or separates files, and generation continues after it.
    pub fn is_continued_separator(&self, id: u32) -> bool {
        self.options.continues_at_separators && self.tokens.is_separator(id) && !self.stop_tokens.contains(&id)
    }

    pub fn get_stop_tokens(&self) -> &[u32] {
        &self.stop_tokens
    }

    pub fn has_harmony_tokens(&self) -> bool {
        let is_stop_text = |text: &str| self.stop_tokens.iter().any(|&id| self.get_token_bytes(id) == text.as_bytes());
        HARMONY_STOP_TEXTS.into_iter().all(is_stop_text)
    }

    pub fn get_token_count(&self) -> usize {
        self.tokens.get_count()
    }

    /// The size of the tables that grow with the vocabulary.
    pub fn count_heap_bytes(&self) -> usize {
        self.tokens.count_heap_bytes() + self.merges.count_heap_bytes() + self.ids_by_text.allocation_size()
    }

    /// Whether encoding puts a space before a text, which decoding must remove.
    pub fn adds_prefix_space(&self) -> bool {
        matches!(self.options.alphabet, Alphabet::Characters(SpacePrefix::Always | SpacePrefix::AtStart))
    }

    /// The texts of BOS and EOS, empty where the model has none.
    pub fn get_boundary_texts(&self) -> [Cow<'_, str>; 2] {
        [self.options.bos_token, self.options.eos_token]
            .map(|id| String::from_utf8_lossy(id.map_or(&[], |id| self.get_token_bytes(id))))
    }

    /// The range and the id of the first control token's text.
    pub fn find_control_token(&self, text: &str) -> Option<(Range<usize>, u32)> {
        self.control_tokens.find_tokens(text).next()
    }

    /// Splits `text` at control tokens, and encodes `transform` of each run between them as plain text.
    pub fn encode_with_control_tokens(&self, text: &str, transform: impl Fn(&str) -> Cow<str>) -> Vec<u32> {
        let (mut tokens, mut merger) = (Vec::new(), Merger::default());
        self.control_tokens.split_text(text, &mut tokens, |run, is_start, tokens| {
            self.append_text(&transform(run), is_start, &mut merger, tokens);
        });
        tokens
    }

    fn append_text(&self, text: &str, is_input_start: bool, merger: &mut Merger, tokens: &mut Vec<u32>) {
        self.added_tokens.split_text(text, tokens, |run, is_start, tokens| {
            let run = self.normalize_text(run, is_input_start && is_start);
            self.splitter.visit_words(&run, &mut |word| self.append_word(word, merger, tokens));
        });
    }

    fn normalize_text<'a>(&self, text: &'a str, is_input_start: bool) -> Cow<'a, str> {
        let needs_composing = self.options.composes_characters && !is_nfc(text);
        let text = if needs_composing {
            Cow::Owned(text.nfc().map(|(character, _)| character).collect())
        } else {
            Cow::Borrowed(text)
        };
        let Alphabet::Characters(prefix) = self.options.alphabet else { return text };
        let text = text.replace(SPACE_MARKER, " ");
        let has_prefix = match prefix {
            SpacePrefix::Never => false,
            SpacePrefix::Always => true,
            SpacePrefix::AtStart => is_input_start && !text.starts_with(' '),
        };
        Cow::Owned(if has_prefix { format!(" {text}") } else { text })
    }

    fn append_word(&self, word: &str, merger: &mut Merger, tokens: &mut Vec<u32>) {
        if let Some(id) = self.options.prefers_whole_words.then(|| self.find_token(word)).flatten() {
            return tokens.push(id);
        }
        let start = tokens.len();
        let append_bytes = |text: &str, tokens: &mut Vec<u32>| {
            tokens.extend(text.bytes().filter_map(|byte| self.byte_ids[usize::from(byte)]))
        };
        if self.options.alphabet == Alphabet::Bytes {
            append_bytes(word, tokens);
        } else {
            for character in word.split_inclusive(|_| true) {
                match self.find_token(character) {
                    Some(id) => tokens.push(id),
                    None => append_bytes(character, tokens),
                }
            }
        }
        merger.merge_tail(&self.merges, tokens, start);
    }

    fn find_token(&self, text: &str) -> Option<u32> {
        let is_equal = |&id: &u32| self.tokens.get_bytes(id) == text.as_bytes();
        self.ids_by_text.find(FxBuildHasher.hash_one(text.as_bytes()), is_equal).copied()
    }
}

/// Finds the tokens of one kind by their text, leftmost and then longest first.
struct TokenMatcher {
    automaton: AhoCorasick,
    ids: Vec<u32>,
}

impl TokenMatcher {
    fn new(tokens: &TokenTable, kind: TokenKind) -> Result<Self> {
        let ids: Vec<u32> = tokens.list_ids(kind).collect();
        for &id in &ids {
            require!(str::from_utf8(tokens.get_bytes(id)).is_ok(), "the special token {id} is not UTF-8");
        }
        let automaton = AhoCorasick::builder()
            .match_kind(MatchKind::LeftmostLongest)
            .build(ids.iter().map(|&id| tokens.get_bytes(id)));
        Ok(Self {
            automaton: automaton.map_err(|error| VocabularyError::Invalid(format!("special tokens: {error}")))?,
            ids,
        })
    }

    fn find_tokens(&self, text: &str) -> impl Iterator<Item = (Range<usize>, u32)> {
        self.automaton.find_iter(text).map(|found| (found.range(), self.ids[found.pattern()]))
    }

    /// Appends the matched tokens. `append_run` gets each run between them, and whether it starts `text`.
    fn split_text(&self, text: &str, tokens: &mut Vec<u32>, mut append_run: impl FnMut(&str, bool, &mut Vec<u32>)) {
        let mut position = 0;
        let matches = self.find_tokens(text).map(|(range, id)| (range, Some(id)));
        for (range, id) in matches.chain([(text.len()..text.len(), None)]) {
            if position < range.start {
                append_run(&text[position..range.start], position == 0, tokens);
            }
            tokens.extend(id);
            position = range.end;
        }
    }
}
