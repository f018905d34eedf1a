//! The compact, format-independent data of a tokenizer.

use super::byte_level::decode_byte_level;
use super::splitter::Splitter;
use crate::error::{Result, VocabularyError, require};
use crate::text_list::TextList;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;
use std::sync::Arc;

const MAX_TOKEN_COUNT: usize = 1 << 21;
/// Deriving merges from scores is quadratic in the length of a token.
const MAX_TOKEN_BYTES: usize = 2048;
/// SentencePiece writes a space as this character.
pub const SPACE_MARKER: char = '▁';
/// Many files do not declare all of their end-of-turn tokens.
const STOP_TEXTS: [&str; 7] =
    ["<|im_end|>", "<|endoftext|>", "<|end_of_text|>", "<|eot_id|>", "<|eom_id|>", "<|end|>", "<｜end▁of▁sentence｜>"];

/// The padding and the separators of files, with which llama.cpp ends a fill-in-the-middle.
const SEPARATOR_TEXTS: [&str; 11] = [
    "<|fim_pad|>",
    "<fim-pad>",
    "<fim_pad>",
    "<PAD>",
    "[PAD]",
    "<|fim_repo|>",
    "<|repo_name|>",
    "<fim-repo>",
    "<REPO>",
    "<reponame>",
    "<|file_sep|>",
];

/// A vocabulary with both is that of Harmony, gpt-oss's format. There they replace `<|end|>`, which ends only one
/// message of a reply.
pub const HARMONY_STOP_TEXTS: [&str; 2] = ["<|return|>", "<|call|>"];
/// The other control tokens in a reply of that format.
pub const HARMONY_MARKERS: [&str; 5] = ["<|start|>", "<|channel|>", "<|constrain|>", "<|message|>", "<|end|>"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenKind {
    Normal,
    /// `<0xAB>`: one byte of a character that has no token.
    Byte,
    /// Structures a chat. Users' text never encodes to it.
    Control,
    /// Matched in any text before the text is split.
    Added,
    /// Pads the vocabulary to the size of the output matrix.
    Unused,
}

/// The symbols from which merging starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Alphabet {
    #[default]
    Bytes,
    /// SentencePiece: characters, and byte tokens for those without a token.
    Characters(SpacePrefix),
}

/// Which runs of text between special tokens get a leading space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpacePrefix {
    Never,
    Always,
    /// Only the start of the input, unless it is a space already.
    AtStart,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenizerOptions {
    pub alphabet: Alphabet,
    /// Applied in order. Matches and the text between them are both words.
    pub split_patterns: Vec<String>,
    /// Whether text is converted to Unicode normalization form C.
    pub composes_characters: bool,
    /// Whether special-token text in a raw prompt stays text.
    #[serde(default)]
    pub splits_special_tokens: bool,
    /// The tokens before and after a raw prompt, where `adds_bos` cannot express them.
    pub prompt_affixes: Option<[Vec<u32>; 2]>,
    /// Whether a word that is a token is used without merging.
    pub prefers_whole_words: bool,
    pub adds_bos: bool,
    pub bos_token: Option<u32>,
    pub eos_token: Option<u32>,
    pub stop_tokens: Vec<u32>,
    /// Whether generation continues after those of `SEPARATOR_TEXTS` that `stop_tokens` lacks, as in Transformers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub continues_at_separators: bool,
}

pub enum MergeSource<'a> {
    /// The texts of the two tokens, highest priority first.
    Pairs(Box<dyn Iterator<Item = Result<(&'a str, &'a str)>> + 'a>),
    /// The same as lists of left and of right tokens. Each chunk is freed as soon as it is converted.
    Chunks(Vec<[TextList; 2]>),
    /// One per token. Any two tokens whose concatenation is a token merge, highest score first.
    Scores(Vec<f64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Merge {
    pub pair: (u32, u32),
    pub result: u32,
    /// The lowest rank merges first, and of equal ranks the leftmost.
    pub rank: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vocabulary {
    /// The metadata shard stores these separately.
    #[serde(skip)]
    pub tables: VocabularyTables,
    pub options: TokenizerOptions,
}

/// Tokenizers share these. Metadata shards store their entries without names, so the fields cannot change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VocabularyTables {
    pub(super) tokens: Arc<TokenTable>,
    pub(super) merges: Arc<Vec<Merge>>,
}

/// The decoded bytes of all tokens in one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TokenTable {
    bytes: Vec<u8>,
    /// For each token, the end of its bytes and its kind.
    entries: Vec<(u32, TokenKind)>,
}

impl TokenTable {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn count_heap_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.entries[..])
    }

    pub fn get_kind(&self, id: u32) -> Option<TokenKind> {
        self.entries.get(id as usize).map(|&(_, kind)| kind)
    }

    /// Empty for an unknown id.
    pub fn get_bytes(&self, id: u32) -> &[u8] {
        let get_end = |id: u32| self.entries.get(id as usize).map(|&(end, _)| end as usize);
        let start = id.checked_sub(1).and_then(get_end).unwrap_or(0);
        get_end(id).and_then(|end| self.bytes.get(start..end)).unwrap_or_default()
    }

    pub fn is_separator(&self, id: u32) -> bool {
        self.get_kind(id) == Some(TokenKind::Control)
            && SEPARATOR_TEXTS.iter().any(|text| text.as_bytes() == self.get_bytes(id))
    }

    /// The ids of `kind` that have text.
    pub fn list_ids(&self, kind: TokenKind) -> impl Iterator<Item = u32> {
        (0..self.get_count() as u32)
            .filter(move |&id| self.get_kind(id) == Some(kind) && !self.get_bytes(id).is_empty())
    }

    fn push_token(&mut self, text: &str, kind: TokenKind, alphabet: Alphabet) {
        match (kind, alphabet) {
            (TokenKind::Unused, _) => {}
            (TokenKind::Byte, _) => self.bytes.extend(parse_byte_token(text)),
            (TokenKind::Normal, Alphabet::Bytes) => decode_byte_level(text, &mut self.bytes),
            (TokenKind::Normal, Alphabet::Characters(_)) => self.bytes.extend(text.replace(SPACE_MARKER, " ").bytes()),
            (TokenKind::Control | TokenKind::Added, _) => self.bytes.extend(text.bytes()),
        }
        self.entries.push((self.bytes.len() as u32, kind));
    }
}

pub fn parse_byte_token(text: &str) -> Option<u8> {
    u8::from_str_radix(text.strip_prefix("<0x")?.strip_suffix('>')?, 16).ok()
}

/// The two tokens of a merge that is written as one string.
pub fn split_merge(text: &str) -> Result<(&str, &str)> {
    text.split_once(' ').ok_or_else(|| VocabularyError::Invalid(format!("the merge {text:?} has no space")))
}

impl Vocabulary {
    /// `tokens` has each token's text as model files spell it. The EOS token becomes a stop token.
    pub fn new(tokens: &[(&str, TokenKind)], merges: MergeSource, mut options: TokenizerOptions) -> Result<Self> {
        require!(
            tokens.len() <= MAX_TOKEN_COUNT,
            "the vocabulary has {} tokens; the limit is {MAX_TOKEN_COUNT}",
            tokens.len()
        );
        // A pattern that cannot be compiled is refused here, before any weights move.
        Splitter::new(&options.split_patterns)?;
        let mut kinds = Vec::with_capacity(tokens.len());
        let mut ids = TokenIndex { tokens, ids: HashTable::with_capacity(tokens.len()) };
        let is_harmony = HARMONY_STOP_TEXTS.iter().all(|stop_text| tokens.iter().any(|(text, _)| text == stop_text));
        for (id, &(text, mut kind)) in (0u32..).zip(tokens) {
            require!(
                text.len() <= MAX_TOKEN_BYTES,
                "token {id} has {} bytes; the limit is {MAX_TOKEN_BYTES}",
                text.len()
            );
            // DeepSeek's files do not mark their role tokens as special.
            let is_delimited = |(start, end)| text.starts_with(start) && text.ends_with(end);
            if kind == TokenKind::Added && [("<|", "|>"), ("<｜", "｜>")].into_iter().any(is_delimited) {
                kind = TokenKind::Control;
            }
            if is_harmony && HARMONY_MARKERS.contains(&text) {
                kind = TokenKind::Control;
            } else if STOP_TEXTS.contains(&text) || is_harmony && HARMONY_STOP_TEXTS.contains(&text) {
                kind = TokenKind::Control;
                options.stop_tokens.push(id);
            }
            if matches!(kind, TokenKind::Normal | TokenKind::Added) {
                ids.insert_id(id);
            }
            kinds.push(kind);
        }
        options.stop_tokens.extend(options.eos_token);
        options.stop_tokens.sort_unstable();
        options.stop_tokens.dedup();
        for &id in options.stop_tokens.iter().chain(&options.bos_token) {
            require!(
                (id as usize) < tokens.len(),
                "the special token {id} is outside the vocabulary of {}",
                tokens.len()
            );
        }
        let merges = match merges {
            MergeSource::Pairs(pairs) => resolve_pairs(pairs, 0, &ids)?,
            MergeSource::Chunks(chunks) => {
                let (mut merges, mut rank) = (Vec::new(), 0);
                for [left_tokens, right_tokens] in chunks {
                    let pairs = left_tokens.iter_texts().zip(right_tokens.iter_texts());
                    merges.extend(resolve_pairs(pairs.map(Ok), rank, &ids)?);
                    rank += left_tokens.iter_texts().len() as u32;
                }
                merges
            }
            MergeSource::Scores(scores) => {
                require!(scores.len() == tokens.len(), "there are {} scores for {} tokens", scores.len(), tokens.len());
                derive_merges(&scores, &ids)
            }
        };
        // Built last, which lowers the peak of memory.
        drop(ids);
        let mut table = TokenTable::default();
        tokens.iter().zip(kinds).for_each(|((text, _), kind)| table.push_token(text, kind, options.alphabet));
        Ok(Self { tables: VocabularyTables { tokens: table.into(), merges: merges.into() }, options })
    }

    /// The first id that is an ordinary token in one vocabulary and has other bytes in the other, with the bytes in each.
    /// Related models differ only in their special tokens and their padding.
    pub fn find_different_token<'a>(&'a self, other: &'a Self) -> Option<(u32, [&'a [u8]; 2])> {
        let tables = [self, other].map(|vocabulary| &vocabulary.tables.tokens);
        let is_ordinary = |id: &u32| {
            tables.iter().any(|table| matches!(table.get_kind(*id), Some(TokenKind::Normal | TokenKind::Byte)))
        };
        let ids = (0..tables[0].get_count().max(tables[1].get_count()) as u32).filter(is_ordinary);
        ids.map(|id| (id, tables.map(|table| table.get_bytes(id)))).find(|(_, [own, other])| own != other)
    }

    /// Whether `TokenizerOptions::continues_at_separators` has an effect.
    pub fn has_undeclared_separator(&self) -> bool {
        let tokens = &self.tables.tokens;
        tokens.list_ids(TokenKind::Control).any(|id| tokens.is_separator(id) && !self.options.stop_tokens.contains(&id))
    }

    pub fn contains_token(&self, text: &str) -> bool {
        (0..self.tables.tokens.get_count() as u32).any(|id| self.tables.tokens.get_bytes(id) == text.as_bytes())
    }

    pub fn get_split_patterns(&self) -> &[String] {
        &self.options.split_patterns
    }

    /// The text of BOS, if prompts start with it.
    pub fn get_added_bos_text(&self) -> Option<&str> {
        str::from_utf8(self.tables.tokens.get_bytes(self.options.bos_token.filter(|_| self.options.adds_bos)?)).ok()
    }

    /// Adds unused tokens until every row of the embedding has one.
    pub fn pad_tokens(&mut self, row_count: usize) -> Result<()> {
        let token_count = self.tables.tokens.get_count();
        require!(
            (token_count..=MAX_TOKEN_COUNT).contains(&row_count),
            "the embedding has {row_count} rows for {token_count} tokens"
        );
        (token_count..row_count)
            .for_each(|_| Arc::make_mut(&mut self.tables.tokens).push_token("", TokenKind::Unused, Alphabet::Bytes));
        Ok(())
    }
}

/// Finds ids by their text, in a fifth of the memory of a map whose keys are texts.
struct TokenIndex<'a> {
    tokens: &'a [(&'a str, TokenKind)],
    ids: HashTable<u32>,
}

impl TokenIndex<'_> {
    /// Replaces an id with the same text.
    fn insert_id(&mut self, id: u32) {
        let get_text = |id: u32| self.tokens[id as usize].0;
        let hash_text = |&id: &u32| FxBuildHasher.hash_one(get_text(id));
        self.ids.entry(hash_text(&id), |&other| get_text(other) == get_text(id), hash_text).insert(id);
    }

    fn find_id(&self, text: &str) -> Option<u32> {
        self.ids.find(FxBuildHasher.hash_one(text), |&id| self.tokens[id as usize].0 == text).copied()
    }
}

/// Omits merges that name no token, since they can never apply.
fn resolve_pairs<'a>(
    pairs: impl Iterator<Item = Result<(&'a str, &'a str)>>,
    first_rank: u32,
    ids: &TokenIndex,
) -> Result<Vec<Merge>> {
    let resolve_pair = |rank, (left, right): (&str, &str)| {
        Some(Merge {
            pair: (ids.find_id(left)?, ids.find_id(right)?),
            result: ids.find_id(&[left, right].concat())?,
            rank,
        })
    };
    (first_rank..).zip(pairs).filter_map(|(rank, pair)| pair.map(|pair| resolve_pair(rank, pair)).transpose()).collect()
}

fn derive_merges(scores: &[f64], ids: &TokenIndex) -> Vec<Merge> {
    let mut descending_scores = scores.to_vec();
    descending_scores.sort_unstable_by(|left, right| right.total_cmp(left));
    let mut merges = Vec::new();
    for &result in &ids.ids {
        let (text, _) = ids.tokens[result as usize];
        let rank = descending_scores.partition_point(|&score| score > scores[result as usize]) as u32;
        let pairs = text
            .char_indices()
            .filter_map(|(index, _)| Some((ids.find_id(&text[..index])?, ids.find_id(&text[index..])?)));
        merges.extend(pairs.map(|pair| Merge { pair, result, rank }));
    }
    // The manifest hashes this list, so it must not depend on the order of a hash map.
    merges.sort_unstable_by_key(|merge| merge.pair);
    merges
}
