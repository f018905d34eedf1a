//! Reads a BPE `tokenizer.json`, with the meaning that Hugging Face's `tokenizers` gives it.

use super::special_tokens::{get_class_name, get_token_text};
use crate::error::{invalid, require};
use crate::{ModelError, Result};
use layerpool_tokenizer::TextList;
use layerpool_tokenizer::*;
use rustc_hash::FxHashMap;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Large enough that the allocator returns a freed chunk to the system.
const MERGES_PER_CHUNK: usize = 1 << 16;

#[derive(Deserialize)]
pub struct TokenizerFile {
    #[serde(default)]
    added_tokens: Vec<AddedToken>,
    #[serde(default)]
    normalizer: Value,
    #[serde(default)]
    pre_tokenizer: Value,
    #[serde(default)]
    post_processor: Value,
    model: BpeModel,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct AddedToken {
    id: usize,
    content: Box<str>,
    special: bool,
    lstrip: bool,
    rstrip: bool,
    single_word: bool,
}

#[derive(Deserialize)]
struct BpeModel {
    vocab: LearnedTokens,
    merges: MergeList,
    #[serde(default)]
    byte_fallback: bool,
    #[serde(default)]
    ignore_merges: bool,
}

/// The text and the id of each token, in the order of the file unless a text or an id occurs twice.
#[derive(Default)]
struct LearnedTokens {
    texts: TextList,
    ids: Vec<usize>,
}

impl LearnedTokens {
    fn iter_tokens(&self) -> impl Iterator<Item = (&str, usize)> {
        self.texts.iter_texts().zip(self.ids.iter().copied())
    }

    fn has_duplicates<K: Ord>(&self, get_key: impl Fn(usize) -> K) -> bool {
        let mut indexes = Vec::from_iter(0..self.ids.len() as u32);
        indexes.sort_unstable_by_key(|&index| get_key(index as usize));
        indexes.windows(2).any(|pair| get_key(pair[0] as usize) == get_key(pair[1] as usize))
    }

    /// A repeated text keeps its last id, and the map's order selects the text of a repeated id. The model's hash
    /// depends on both. The map takes several times the memory of the lists, so only such a file gets one.
    fn resolve_duplicates(self) -> Self {
        if !self.has_duplicates(|index| self.texts.get_text(index)) && !self.has_duplicates(|index| self.ids[index]) {
            return self;
        }
        // `collect` would reserve a capacity, which changes the order.
        let mut ids_by_text = FxHashMap::default();
        self.iter_tokens().for_each(|(text, id)| _ = ids_by_text.insert(text, id));
        Self { texts: ids_by_text.keys().collect(), ids: ids_by_text.values().copied().collect() }
    }
}

impl<'de> Deserialize<'de> for LearnedTokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for LearnedTokens {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map from tokens to ids")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some((text, id)) = entries.next_entry::<String, usize>()? {
            self.texts.push_text(&text);
            self.ids.push(id);
        }
        Ok(self.resolve_duplicates())
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum MergeEntry {
    Joined(String),
    Pair(String, String),
}

/// The left and the right token of each merge, in chunks of `MERGES_PER_CHUNK`.
#[derive(Default)]
struct MergeList(Vec<[TextList; 2]>);

impl<'de> Deserialize<'de> for MergeList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for MergeList {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an array of merges")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_element()? {
            let (left, right) = match &entry {
                MergeEntry::Pair(left, right) => (left.as_str(), right.as_str()),
                MergeEntry::Joined(text) => split_merge(text).map_err(A::Error::custom)?,
            };
            if self.0.last().is_none_or(|[tokens, _]| tokens.iter_texts().len() == MERGES_PER_CHUNK) {
                self.0.push(Default::default());
            }
            let [left_tokens, right_tokens] = self.0.last_mut().expect("there is a chunk");
            left_tokens.push_text(left);
            right_tokens.push_text(right);
        }
        Ok(self)
    }
}

/// The embedding has `row_count` rows. `stop_ids` is one token id or a list.
pub fn read_vocabulary(
    mut file: TokenizerFile,
    model_type: &str,
    tokenizer_config: &Value,
    row_count: usize,
    stop_ids: &Value,
) -> Result<Vocabulary> {
    let class_name = get_class_name(tokenizer_config);
    add_configured_tokens(&mut file, tokenizer_config, row_count)?;
    let mut options = TokenizerOptions { prefers_whole_words: file.model.ignore_merges, ..Default::default() };
    configure_steps(&file, &mut options)?;
    options.splits_special_tokens = tokenizer_config["split_special_tokens"] == true;
    if let Some(pattern) = get_class_pattern(model_type, class_name).filter(|_| options.alphabet == Alphabet::Bytes) {
        options.split_patterns = vec![pattern.into()];
        (options.composes_characters, options.prefers_whole_words) = (true, false);
    }
    apply_prefix_space(&mut options, class_name, tokenizer_config)?;
    let MergeList(merge_chunks) = std::mem::take(&mut file.model.merges);
    let learned_ids = std::mem::take(&mut file.model.vocab.ids);
    let tokens = list_tokens(&file, learned_ids)?;
    let find_token = |token: &Value| {
        let text = get_token_text(token)?;
        tokens.iter().position(|(token_text, _)| *token_text == text).map(|id| id as u32)
    };
    options.bos_token = find_token(&tokenizer_config["bos_token"]);
    options.eos_token = find_token(&tokenizer_config["eos_token"]);
    // Transformers 5 ignores `add_bos_token`. Version 4 applies it for this class, and DeepSeek's models depend on that.
    options.adds_bos = class_name == "LlamaTokenizer" && tokenizer_config["add_bos_token"] == true
        || list_steps(&file.post_processor, "processors")
            .iter()
            .any(|step| step.pointer("/single/0/SpecialToken").is_some());
    options.prompt_affixes = read_prompt_affixes(&file.post_processor, tokens.len()).filter(|[prefix, suffix]| {
        !(suffix.is_empty() && (prefix.is_empty() || *prefix == options.bos_token.as_slice()))
    });
    options.stop_tokens.extend(list_token_ids(stop_ids));
    Ok(Vocabulary::new(&tokens, MergeSource::Chunks(merge_chunks), options)?)
}

/// The pattern of the class that Transformers selects, if that class takes only the tokens, the merges and the
/// post-processor from the file. For some values of `model_type`, Transformers overrides the declared `class_name`.
fn get_class_pattern(model_type: &str, class_name: &str) -> Option<&'static str> {
    match (model_type, class_name) {
        ("glm4_moe" | "granitemoe" | "minimax_m2", _) => None,
        ("qwen3_5" | "qwen3_5_text" | "qwen3_5_moe" | "qwen3_5_moe_text", _) | (_, "Qwen3_5Tokenizer") => {
            Some(QWEN35_PATTERN)
        }
        (_, "Qwen2Tokenizer") => Some(QWEN2_PATTERN),
        _ => None,
    }
}

/// Applies `add_prefix_space` for the classes in which it overrides the steps of the file, in Transformers 4 and 5.
fn apply_prefix_space(options: &mut TokenizerOptions, class_name: &str, config: &Value) -> Result<()> {
    match (&mut options.alphabet, class_name, config["add_prefix_space"].as_bool()) {
        (Alphabet::Bytes, "GPT2Tokenizer" | "Qwen2Tokenizer" | "Qwen3_5Tokenizer", Some(true)) => {
            return Err(ModelError::refuse_feature("setting", format!("add_prefix_space = true for {class_name}")));
        }
        (Alphabet::Characters(prefix), "LlamaTokenizer", Some(false)) => *prefix = SpacePrefix::Never,
        (Alphabet::Characters(prefix), "LlamaTokenizer", Some(true)) if config["legacy"] == false => {
            *prefix = SpacePrefix::AtStart
        }
        (Alphabet::Characters(prefix @ SpacePrefix::Never), "LlamaTokenizer", Some(true)) => {
            *prefix = SpacePrefix::Always
        }
        _ => {}
    }
    Ok(())
}

/// `ids` is one token id or a list.
pub fn list_token_ids(ids: &Value) -> impl Iterator<Item = u32> {
    let ids = ids.as_array().map_or(std::slice::from_ref(ids), Vec::as_slice);
    ids.iter().filter_map(|id| u32::try_from(id.as_u64()?).ok())
}

/// The tokens that the post-processor puts before and after a text. `None` if it has no valid template.
fn read_prompt_affixes(post_processor: &Value, token_count: usize) -> Option<[Vec<u32>; 2]> {
    let step = list_steps(post_processor, "processors").iter().find(|step| step["single"].is_array())?;
    let (mut affixes, mut index) = ([Vec::new(), Vec::new()], 0);
    for piece in step["single"].as_array()? {
        match piece["SpecialToken"]["id"].as_str() {
            Some(name) => affixes[index].extend(Vec::<u32>::deserialize(&step["special_tokens"][name]["ids"]).ok()?),
            None => index = 1,
        }
    }
    affixes.iter().flatten().all(|&id| (id as usize) < token_count).then_some(affixes)
}

/// Adds the tokens that only `tokenizer_config.json` has. As in Transformers, each gets the next free id.
fn add_configured_tokens(file: &mut TokenizerFile, config: &Value, row_count: usize) -> Result<()> {
    let parse_token = |token: &Value| match token.as_str() {
        Some(text) => Ok(AddedToken { content: text.into(), ..AddedToken::default() }),
        None => AddedToken::deserialize(token).map_err(|error| invalid!("tokenizer_config.json: {error}")),
    };
    let mut listed = Vec::from_iter(config["added_tokens_decoder"].as_object().into_iter().flatten());
    listed.sort_by_key(|(id, _)| id.parse::<u64>().ok());
    let roles = ["bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token"];
    let entries = config.as_object().into_iter().flatten();
    let other_roles = entries.filter(|(key, _)| key.ends_with("_token") && !roles.contains(&key.as_str()));
    let other_roles = other_roles.map(|(_, token)| token);
    let lists = ["extra_special_tokens", "additional_special_tokens"].map(|key| config[key].as_array());
    let named = (roles.map(|role| &config[role]).into_iter())
        .chain(other_roles.clone().filter(|token| token["__type"] == "AddedToken"))
        .chain(other_roles.filter(|token| token.is_string()))
        .chain(config["extra_special_tokens"].as_object().into_iter().flatten().map(|(_, token)| token))
        .chain(lists.into_iter().flatten().find(|list| !list.is_empty()).into_iter().flatten());
    let tokens = listed.into_iter().map(|(_, token)| (token, true)).chain(named.map(|token| (token, false)));

    let mut indexes: FxHashMap<_, _> = file.added_tokens.iter().map(|token| token.content.clone()).zip(0..).collect();
    let ids = file.model.vocab.ids.iter().chain(file.added_tokens.iter().map(|token| &token.id));
    let mut next_id = ids.max().map_or(0, |id| id.saturating_add(1));
    for (token, is_listed) in tokens.filter(|(token, _)| token.is_string() || token.is_object()) {
        let mut token = parse_token(token)?;
        if let Some(&index) = indexes.get(&token.content) {
            // A listed token's options replace those in `tokenizer.json`.
            let known: &mut AddedToken = &mut file.added_tokens[index];
            known.lstrip |= is_listed && (token.lstrip || token.rstrip || token.single_word);
            continue;
        }
        let learned_id =
            file.model.vocab.iter_tokens().filter(|&(text, _)| text == &*token.content).last().map(|(_, id)| id);
        // Users' text must still encode to an ordinary word that also pads batches.
        token.special |=
            !is_listed && (learned_id.is_none() || token.content.len() > 2 && token.content.starts_with(['<', '[']));
        token.id = learned_id.unwrap_or(next_id);
        // The model can neither read nor write a token without a row.
        if !token.content.is_empty() && token.id < row_count {
            next_id = next_id.max(token.id.saturating_add(1));
            indexes.insert(token.content.clone(), file.added_tokens.len());
            file.added_tokens.push(token);
        }
    }
    Ok(())
}

fn list_tokens(file: &TokenizerFile, learned_ids: Vec<usize>) -> Result<Vec<(&str, TokenKind)>> {
    if let Some(token) = file.added_tokens.iter().find(|token| token.lstrip || token.rstrip || token.single_word) {
        return Err(ModelError::refuse_feature(
            "lstrip, rstrip or single_word option of the added token",
            &*token.content,
        ));
    }
    let id_limit = 2 * (learned_ids.len() + file.added_tokens.len());
    let is_byte = |text: &str| file.model.byte_fallback && parse_byte_token(text).is_some();
    let learned = file
        .model
        .vocab
        .texts
        .iter_texts()
        .zip(learned_ids)
        .map(|(text, id)| (id, text, if is_byte(text) { TokenKind::Byte } else { TokenKind::Normal }));
    let added = file
        .added_tokens
        .iter()
        .map(|token| (token.id, &*token.content, if token.special { TokenKind::Control } else { TokenKind::Added }));
    let mut tokens = Vec::new();
    for (id, text, kind) in learned.chain(added) {
        require!(id < id_limit, "tokenizer.json: the token {text:?} has the id {id}; expected less than {id_limit}");
        tokens.resize(tokens.len().max(id + 1), ("", TokenKind::Unused));
        tokens[id] = (text, kind);
    }
    Ok(tokens)
}

/// A component is null, one step, or a sequence of steps under `list_key`.
fn list_steps<'a>(component: &'a Value, list_key: &str) -> &'a [Value] {
    match component[list_key].as_array() {
        Some(steps) => steps,
        None if component.is_null() => &[],
        None => std::slice::from_ref(component),
    }
}

fn configure_steps(file: &TokenizerFile, options: &mut TokenizerOptions) -> Result<()> {
    let (mut alphabet, mut prefix) = (None, SpacePrefix::Never);
    for step in list_steps(&file.normalizer, "normalizers") {
        match step["type"].as_str() {
            Some("NFC") => options.composes_characters = true,
            Some("Prepend") if step["prepend"] == "▁" => prefix = SpacePrefix::Always,
            Some("Replace") if step["pattern"]["String"] == " " && step["content"] == "▁" => {
                alphabet = Some(Alphabet::Characters(prefix))
            }
            _ => return Err(ModelError::refuse_feature("normalizer", step.to_string())),
        }
    }
    for step in list_steps(&file.pre_tokenizer, "pretokenizers") {
        let pattern = match (step["type"].as_str(), step["pattern"]["Regex"].as_str()) {
            (Some("Split"), Some(pattern)) if step["behavior"] == "Isolated" && step["invert"] != true => Some(pattern),
            // This form keeps only the matches. Patterns that were converted from tiktoken match all text.
            (Some("Split"), Some(pattern))
                if step["behavior"] == "Removed" && step["invert"] == true && pattern.ends_with(WHITESPACE_SUFFIX) =>
            {
                Some(pattern)
            }
            (Some("Digits"), _) => Some(if step["individual_digits"] == true { r"\p{N}" } else { r"\p{N}+" }),
            (Some("ByteLevel"), _) if step["add_prefix_space"] == false => {
                alphabet = Some(Alphabet::Bytes);
                (step["use_regex"] != false).then_some(GPT2_PATTERN)
            }
            (Some("Metaspace"), _) if step["prepend_scheme"] == "first" && step["split"] == false => {
                alphabet = Some(Alphabet::Characters(SpacePrefix::AtStart));
                None
            }
            _ => return Err(ModelError::refuse_feature("pre-tokenizer", step.to_string())),
        };
        options.split_patterns.extend(pattern.map(String::from));
    }
    let alphabet = alphabet.filter(|&alphabet| alphabet == Alphabet::Bytes || file.model.byte_fallback);
    options.alphabet =
        alphabet.ok_or_else(|| ModelError::refuse_feature("tokenizer model", "BPE that cannot encode every byte"))?;
    Ok(())
}
