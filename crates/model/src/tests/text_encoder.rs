//! The settings of embedding models.

use super::*;
use crate::TextEncoderConfig;
use serde_json::{Value, json};

/// A one-layer BERT model, in which `changed_files` replace the defaults.
fn open_encoder(changed_files: Value, norm_suffixes: [&str; 2]) -> Result<ModelFile> {
    let mut tensors = Vec::from_iter(
        [("word", 8), ("position", 512), ("token_type", 2)]
            .map(|(name, row_count)| (format!("embeddings.{name}_embeddings.weight"), vec![row_count, 32], 0)),
    );
    for name in ["embeddings", "encoder.layer.0.attention.output", "encoder.layer.0.output"] {
        tensors.extend(norm_suffixes.map(|suffix| (format!("{name}.LayerNorm.{suffix}"), vec![32], 0)));
    }
    let attention_names =
        ["self.query", "self.key", "self.value", "output.dense"].map(|name| format!("attention.{name}"));
    for name in attention_names.into_iter().chain(["intermediate.dense".into(), "output.dense".into()]) {
        tensors.push((format!("encoder.layer.0.{name}.weight"), vec![32, 32], 0));
        tensors.push((format!("encoder.layer.0.{name}.bias"), vec![32], 0));
    }
    let default_files = json!({
        "config.json": {
            "model_type": "bert", "num_hidden_layers": 1, "hidden_size": 32, "num_attention_heads": 1,
            "intermediate_size": 32, "vocab_size": 8,
        },
        "modules.json": [],
        "1_Pooling/config.json": {"pooling_mode": "mean"},
        "sentence_bert_config.json": {},
        "tokenizer.json": {
            "normalizer": {"type": "BertNormalizer", "clean_text": true, "handle_chinese_chars": true, "lowercase": false},
            "pre_tokenizer": {"type": "BertPreTokenizer"},
            "model": {"continuing_subword_prefix": "##", "vocab": {"[UNK]": 0, "[CLS]": 1, "[SEP]": 2}},
        },
    });
    let entries = [default_files, changed_files].into_iter().flat_map(|files| files.as_object().unwrap().clone());
    let mut files = Files::new();
    files.extend(entries.map(|(name, content)| (name, content.to_string().into_bytes())));
    files.insert("model.safetensors".into(), write_safetensors(&tensors));
    open_files(&files)
}

fn read_config(changed_files: Value) -> Result<TextEncoderConfig> {
    Ok(open_encoder(changed_files, ["weight", "bias"])?.get_header().config.text_encoder.unwrap())
}

#[test]
fn norms_may_be_named_gamma_and_beta() {
    let manifests =
        [["weight", "bias"], ["gamma", "beta"]].map(|names| compute_manifest(&open_encoder(json!({}), names).unwrap()));
    assert!(manifests[0] == manifests[1]);
}

#[test]
fn length_is_that_of_sentence_transformers() {
    for (sentence_length, tokenizer_length, expected) in
        [(json!(64), json!(128), 64), (Value::Null, json!(128), 128), (Value::Null, json!(1e30), 512)]
    {
        let files = json!({
            "sentence_bert_config.json": {"max_seq_length": sentence_length},
            "tokenizer_config.json": {"model_max_length": tokenizer_length},
        });
        assert_eq!(read_config(files).unwrap().default_context, expected);
    }
}

#[test]
fn tokenizer_config_decides_on_letter_case_and_accents() {
    for (config, expected) in [
        (json!({"tokenizer_class": "BertTokenizer", "do_lower_case": true}), (true, true)),
        (json!({"do_lower_case": true, "strip_accents": false}), (true, false)),
        (json!({"do_lower_case": false}), (false, false)),
        (json!({"tokenizer_class": "PreTrainedTokenizerFast", "do_lower_case": true}), (false, false)),
    ] {
        let options = read_config(json!({"tokenizer_config.json": config})).unwrap().word_piece;
        assert_eq!((options.is_lowercase, options.strips_accents), expected, "{config}");
    }
}

#[test]
fn settings_that_would_change_a_vector_are_refused_by_name() {
    let file_name = "config_sentence_transformers.json";
    for (files, expected_text) in [
        (json!({file_name: {"prompts": {"query": "query: "}, "default_prompt_name": "other"}}), "default_prompt_name"),
        (json!({file_name: {"truncate_dim": 0}}), "truncate_dim is 0"),
        (json!({"sentence_bert_config.json": {"tokenizer_args": {"do_lower_case": true}}}), "tokenizer_args"),
        (json!({"tokenizer_config.json": {"tokenize_chinese_chars": false}}), "tokenizer of an embedding model"),
        (json!({"config.json": {"model_type": "bert", "is_decoder": true}}), "is_decoder"),
    ] {
        assert_error(read_config(files), expected_text);
    }
    read_config(json!({file_name: {"prompts": {"query": ""}, "default_prompt_name": "query", "truncate_dim": 32}}))
        .unwrap();
}

#[test]
fn characters_have_the_categories_that_transformers_knows() {
    let mut tokenizer = json!({
        "normalizer": {"type": "BertNormalizer", "clean_text": true, "handle_chinese_chars": true, "lowercase": true},
        "pre_tokenizer": {"type": "BertPreTokenizer"},
    });
    tokenizer["model"] =
        json!({"continuing_subword_prefix": "##", "vocab": {"[UNK]": 0, "[CLS]": 1, "[SEP]": 2, "a": 3, "##a": 4}});
    let model = open_encoder(json!({"tokenizer.json": tokenizer}), ["weight", "bias"]).unwrap();
    let options = model.get_header().config.text_encoder.as_ref().unwrap().word_piece;
    let tokenizer = layerpool_tokenizer::WordPieceTokenizer::new(&model.get_metadata().vocabulary, options).unwrap();
    // A mark, a format character and punctuation of Unicode 8, and then of later versions.
    for (characters, expected) in [
        ("\u{301}\u{1734}\u{200d}", &[1, 3, 4, 2][..]),
        ("!\u{166d}東", &[1, 3, 0, 3, 2]),
        ("\u{1abf}\u{8e2}\u{2e43}", &[1, 0, 2]),
    ] {
        for character in characters.chars() {
            assert_eq!(tokenizer.encode_text(&format!("a{character}a")), expected, "{character:?}");
        }
    }
}

#[test]
fn shard_without_the_prompt_and_the_length_is_an_incomplete_encoding() {
    let files = json!({
        "config_sentence_transformers.json": {"prompts": {"q": "a: "}, "default_prompt_name": "q", "truncate_dim": 16},
        "1_Pooling/config.json": {"pooling_mode": "mean", "include_prompt": false},
    });
    let [former_model, model] = [json!({}), files].map(|files| open_encoder(files, ["weight", "bias"]).unwrap());
    let settings = &model.get_metadata().embedding_settings;
    assert_eq!((settings.prompt.as_str(), settings.truncated_length), ("a: ", Some(16)));
    assert_eq!(model.get_header().config.text_encoder.unwrap().unpooled_token_count, Some(3));
    let former_manifest = compute_manifest(&former_model);
    let shard = former_manifest.get_shard(layerpool_types::ShardKey::Metadata).unwrap();
    assert!(model.find_metadata_encoding(shard).unwrap().is_incomplete);
}
