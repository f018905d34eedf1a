//! BERT models in the directories of sentence-transformers: embedding models and cross-encoders.

use super::hyperparameters::require_supported;
use super::special_tokens::get_class_name;
use super::vision::convert_settings;
use super::{encodings, read_json, read_optional_json, read_weights};
use crate::bytes::Extent;
use crate::encoder::ShardBuilder;
use crate::error::{invalid, require};
use crate::file_set::FileOpener;
use crate::{
    EmbeddingSettings, EncoderConfig, ModelConfig, ModelError, ModelFile, ModelHeader, ModelMetadata, Result,
    TextEncoderConfig,
};
use layerpool_tokenizer::{
    Alphabet, CONTINUATION_PREFIX, MergeSource, SpacePrefix, TokenKind, TokenizerOptions, Vocabulary, WordPieceOptions,
    WordPieceTokenizer,
};
use layerpool_types::ShardKey;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

pub const POOLING_NAME: &str = "1_Pooling/config.json";

/// Applied in order.
const NAME_REPLACEMENTS: [(&str, &str); 16] = [
    ("bert.", ""),
    ("LayerNorm.gamma", "LayerNorm.weight"),
    ("LayerNorm.beta", "LayerNorm.bias"),
    ("embeddings.word_embeddings", "token_embd"),
    ("embeddings.position_embeddings", "position_embd"),
    ("embeddings.token_type_embeddings", "token_types"),
    ("embeddings.LayerNorm", "token_embd_norm"),
    ("encoder.layer", "blk"),
    ("attention.self.query", "attn_q"),
    ("attention.self.key", "attn_k"),
    ("attention.self.value", "attn_v"),
    ("attention.output.dense", "attn_out"),
    ("attention.output.LayerNorm", "ln1"),
    ("intermediate.dense", "ffn_up"),
    ("output.dense", "ffn_down"),
    ("output.LayerNorm", "ln2"),
];

/// The keys of `sentence_bert_config.json` whose entries override those of the other files.
const OVERRIDE_KEYS: [&str; 7] = [
    "model_args",
    "tokenizer_args",
    "config_args",
    "model_kwargs",
    "processor_kwargs",
    "config_kwargs",
    "processing_kwargs",
];

/// `None` for another kind of model.
pub fn read_text_encoder(name: &str, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<Option<ModelFile>> {
    let settings = read_optional_json("config.json", file_names, opener)?;
    let is_reranker = !file_names.contains(POOLING_NAME);
    if settings["model_type"] != "bert"
        || is_reranker && settings["architectures"][0] != "BertForSequenceClassification"
    {
        return Ok(None);
    }
    if let Some(labels) = settings["id2label"].as_object().filter(|labels| is_reranker && labels.len() != 1) {
        return Err(ModelError::refuse_feature("number of a cross-encoder's labels", labels.len().to_string()));
    }
    if let Some(position_type) = settings["position_embedding_type"].as_str().filter(|&name| name != "absolute") {
        return Err(ModelError::refuse_feature("position_embedding_type", position_type));
    }
    require_supported(&settings, "is_decoder", &[json!(false)])?;
    let properties = convert_settings([
        ("block_count", &settings["num_hidden_layers"], json!(12)),
        ("embedding_length", &settings["hidden_size"], json!(768)),
        ("attention.head_count", &settings["num_attention_heads"], json!(12)),
        ("feed_forward_length", &settings["intermediate_size"], json!(3072)),
        ("attention.layer_norm_epsilon", &settings["layer_norm_eps"], json!(1e-12)),
        ("context_length", &settings["max_position_embeddings"], json!(512)),
        ("vocab_size", &settings["vocab_size"], json!(30_522)),
        ("token_type_count", &settings["type_vocab_size"], json!(2)),
    ])?;
    let encoder = EncoderConfig::from_properties(&properties, settings["hidden_act"].as_str().unwrap_or("gelu"))?;
    let (position_count, vocabulary_size) =
        (properties.get_size("context_length")?, properties.get_size("vocab_size")?);
    let sentence_settings: Value = match is_reranker {
        true => read_optional_json("sentence_bert_config.json", file_names, opener)?,
        false => read_json("sentence_bert_config.json", opener)?,
    };
    let model_settings = read_optional_json("config_sentence_transformers.json", file_names, opener)?;
    refuse_unsupported_settings(
        &sentence_settings,
        if is_reranker { "sequence-classification" } else { "feature-extraction" },
    )?;
    let embedding_settings = read_embedding_settings(&model_settings, encoder.hidden_size)?;
    let tokenizer_config = read_optional_json("tokenizer_config.json", file_names, opener)?;
    let mut tokenizer: Value = read_json("tokenizer.json", opener)?;
    apply_tokenizer_class(&mut tokenizer, &tokenizer_config);
    let (vocabulary, mut word_piece) = read_vocabulary(&tokenizer, vocabulary_size)?;
    word_piece.is_lowercase |= sentence_settings["do_lower_case"] == true;
    let max_length = sentence_settings["max_seq_length"].as_u64().or(tokenizer_config["model_max_length"].as_u64());
    let (pools_first_token, pools_prompt) = if is_reranker { (true, true) } else { read_pooling(opener)? };
    let prompt = Some(&embedding_settings.prompt).filter(|prompt| !prompt.is_empty() && !pools_prompt);
    let count_tokens = |text: &String| {
        WordPieceTokenizer::new(&vocabulary, word_piece).map(|tokenizer| tokenizer.encode_text(text).len() - 1)
    };
    let text_encoder = TextEncoderConfig {
        encoder: EncoderConfig { normalizes_sums: true, ..encoder },
        word_piece,
        pools_first_token,
        is_reranker,
        unpooled_token_count: prompt.map(count_tokens).transpose()?,
        default_context: max_length.unwrap_or(u64::MAX).min(position_count as u64) as u32,
    };

    let mut tensors = read_weights(file_names, opener)?;
    tensors.retain(|name, _| !name.ends_with("position_ids") && (is_reranker || !name.contains("pooler.")));
    let translate_name = |name| NAME_REPLACEMENTS.iter().fold(name, |name: String, (old, new)| name.replace(old, new));
    let tensors = encodings::convert_tensors(tensors)?.into_iter().map(|(name, tensor)| (translate_name(name), tensor));
    let (table, others) = tensors.partition(|(name, _)| name == "token_embd.weight");
    let (mut embedding, mut head, hidden_size) =
        (ShardBuilder::new(table), ShardBuilder::new(others), encoder.hidden_size);
    embedding.add_tensor("token_embd.weight", &[hidden_size, vocabulary_size])?;
    head.add_tensor("position_embd.weight", &[hidden_size * position_count])?;
    let type_count = properties.get_size("token_type_count")?;
    require!(!is_reranker || type_count >= 2, "type_vocab_size is {type_count}; a cross-encoder needs at least 2");
    head.add_tensor("token_types.weight", &[hidden_size * type_count])?;
    head.add_affine("token_embd_norm", &[hidden_size])?;
    head.add_layers(&encoder, "")?;
    for (stem, row_count) in [("pooler.dense", hidden_size), ("classifier", 1)].into_iter().filter(|_| is_reranker) {
        head.add_tensor(&format!("{stem}.weight"), &[hidden_size * row_count])?;
        head.add_tensor(&format!("{stem}.bias"), &[row_count])?;
    }
    let (mut shards, mut extents) = (BTreeMap::new(), BTreeMap::new());
    for (key, shard) in [(ShardKey::Embedding, embedding), (ShardKey::Head, head)] {
        let (infos, parts) = shard.finish_shard()?;
        shards.insert(key, infos);
        extents.insert(key, Extent::concatenate_parts(parts));
    }
    let config = ModelConfig {
        architecture: "bert".into(),
        hidden_size,
        vocabulary_size,
        context_limit: position_count as u32,
        text_encoder: Some(text_encoder),
        ..ModelConfig::default()
    };
    let header = ModelHeader { name: name.into(), config, shards, metadata_bytes: 0 };
    let (chat_template, named_chat_templates, sampling) = Default::default();
    let mut metadata = ModelMetadata {
        header,
        vocabulary,
        chat_template,
        named_chat_templates,
        sampling,
        embedding_settings,
        draft_replay: None,
    };
    metadata.update_size();
    extents.insert(ShardKey::Metadata, Extent::from_bytes(metadata.encode_bytes()));
    Ok(Some(ModelFile::new(metadata, extents)))
}

fn read_embedding_settings(settings: &Value, hidden_size: usize) -> Result<EmbeddingSettings> {
    let read_prompt = |name: &str| {
        let prompt = settings["prompts"].get(name).map(|prompt| prompt.as_str().unwrap_or_default().to_owned());
        // sentence-transformers adds these two as empty prompts.
        let prompt = prompt.or(["query", "document"].contains(&name).then(String::new));
        prompt.ok_or_else(|| invalid!("default_prompt_name is {name:?}, which is no key of prompts"))
    };
    let length = &settings["truncate_dim"];
    require!(length.is_null() || length.as_u64() > Some(0), "truncate_dim is {length}; expected a positive integer");
    Ok(EmbeddingSettings {
        prompt: settings["default_prompt_name"].as_str().map(read_prompt).transpose()?.unwrap_or_default(),
        truncated_length: length.as_u64().map(|length| length as usize).filter(|&length| length < hidden_size),
    })
}

/// Refuses the entries of `sentence_bert_config.json` that would change a vector.
fn refuse_unsupported_settings(settings: &Value, expected_task: &str) -> Result<()> {
    let has_other_task = settings["transformer_task"].as_str().is_some_and(|task| task != expected_task);
    let has_entries = |key: &&str| settings[*key].as_object().is_some_and(|entries| !entries.is_empty());
    match has_other_task.then_some("transformer_task").or(OVERRIDE_KEYS.into_iter().find(has_entries)) {
        Some(key) => Err(ModelError::refuse_feature(
            "sentence-transformers setting",
            format!("{key} = {:.80}", settings[key].to_string()),
        )),
        None => Ok(()),
    }
}

/// Transformers builds the normalizer of `BertTokenizer` and its aliases from `config` alone.
fn apply_tokenizer_class(tokenizer: &mut Value, config: &Value) {
    let uses_file = ["PreTrainedTokenizer", "TokenizersBackend"].contains(&get_class_name(config));
    if let Some(normalizer) = tokenizer.get_mut("normalizer").and_then(Value::as_object_mut).filter(|_| !uses_file) {
        normalizer.insert("lowercase".into(), (config["do_lower_case"] != false).into());
        normalizer.insert("strip_accents".into(), config["strip_accents"].clone());
        normalizer.insert("handle_chinese_chars".into(), (config["tokenize_chinese_chars"] != false).into());
    }
}

/// Returns whether the first token's row is the result, and whether a prompt's tokens are pooled.
fn read_pooling(opener: FileOpener) -> Result<(bool, bool)> {
    for module in read_json::<Vec<Value>>("modules.json", opener)? {
        let class_name = module["type"].as_str().unwrap_or_default();
        if ![".Transformer", ".Pooling", ".Normalize"].iter().any(|suffix| class_name.ends_with(suffix)) {
            return Err(ModelError::refuse_feature("module", class_name));
        }
    }
    let settings: BTreeMap<String, Value> = read_json(POOLING_NAME, opener)?;
    let flags =
        settings.iter().filter(|(_, value)| **value == true).filter_map(|(key, _)| key.strip_prefix("pooling_mode_"));
    let pools_prompt = settings.get("include_prompt").is_none_or(|value| *value != false);
    match &Vec::from_iter(flags.chain(settings.get("pooling_mode").and_then(Value::as_str)))[..] {
        ["cls" | "cls_token"] => Ok((true, pools_prompt)),
        ["mean" | "mean_tokens"] => Ok((false, pools_prompt)),
        modes => Err(ModelError::refuse_feature("pooling mode", modes.join(" and "))),
    }
}

fn read_vocabulary(file: &Value, vocabulary_size: usize) -> Result<(Vocabulary, WordPieceOptions)> {
    let (model, normalizer) = (&file["model"], &file["normalizer"]);
    let steps = [model, normalizer, &file["pre_tokenizer"]].map(|step| step["type"].as_str().unwrap_or_default());
    if steps[1..] != ["BertNormalizer", "BertPreTokenizer"]
        || model["continuing_subword_prefix"] != CONTINUATION_PREFIX
        || ["clean_text", "handle_chinese_chars"].iter().any(|&key| normalizer[key] != true)
    {
        return Err(ModelError::refuse_feature("tokenizer of an embedding model", steps.join(", ")));
    }
    let learned =
        model["vocab"].as_object().into_iter().flatten().map(|(text, id)| (text.as_str(), id, TokenKind::Normal));
    let added = file["added_tokens"].as_array().into_iter().flatten();
    require!(added.clone().all(|token| token["normalized"] == false), "tokenizer.json has a normalized added token");
    let added = added.map(|token| (token["content"].as_str().unwrap_or_default(), &token["id"], TokenKind::Control));
    let mut tokens = vec![("", TokenKind::Unused); vocabulary_size];
    for (text, id, kind) in learned.chain(added) {
        let token = id.as_u64().and_then(|id| tokens.get_mut(id as usize));
        *token.ok_or_else(|| invalid!("the token {text:?} has the id {id}; expected less than {vocabulary_size}"))? =
            (text, kind);
    }
    let find_token = |text: &str| {
        let id = tokens.iter().position(|token| token.0 == text);
        id.map(|id| id as u32).ok_or_else(|| invalid!("tokenizer.json has no token {text:?}"))
    };
    let is_lowercase = normalizer["lowercase"] == true;
    let word_piece = WordPieceOptions {
        is_lowercase,
        strips_accents: normalizer["strip_accents"].as_bool().unwrap_or(is_lowercase),
        unknown_token: find_token(model["unk_token"].as_str().unwrap_or("[UNK]"))?,
        max_word_characters: model["max_input_chars_per_word"].as_u64().unwrap_or(100) as usize,
        boundary_tokens: [find_token("[CLS]")?, find_token("[SEP]")?],
    };
    let options = TokenizerOptions { alphabet: Alphabet::Characters(SpacePrefix::Never), ..Default::default() };
    Ok((Vocabulary::new(&tokens, MergeSource::Chunks(Vec::new()), options)?, word_piece))
}
