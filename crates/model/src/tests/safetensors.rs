use super::*;
use crate::RopeLayout;
use layerpool_types::ShardKey;
use proptest::prelude::*;
use serde_json::{Value, json};

const EXPERT_BYTES: usize = 2 * 32 * 32;

fn open_with_setting(file_name: &str, key: &str, value: Value) -> Result<ModelFile> {
    let mut files = build_directory();
    let mut content: Value =
        serde_json::from_str(str::from_utf8(&files[file_name]).unwrap().trim_start_matches('\u{feff}')).unwrap();
    content[key] = value;
    files.insert(file_name.to_owned(), content.to_string().into_bytes());
    open_files(&files)
}

#[test]
fn sharded_directory_is_presented_like_gguf() {
    let model = open_files(&build_directory()).unwrap();
    let config = &model.get_header().config;
    assert_eq!(
        (config.architecture.as_str(), config.vocabulary_size, config.rope.layout),
        ("qwen3moe", 8, RopeLayout::Halves)
    );
    assert_eq!(config.rope.frequencies[8], 0.1);
    assert!(!config.experts.as_ref().unwrap().normalizes_weights);
    assert_eq!(model.get_metadata().chat_template.as_deref(), Some("T"));

    let last = model.get_header().get_tensors(ShardKey::Layer(0)).last().unwrap();
    assert_eq!((last.name.as_str(), &last.shape[..]), ("ffn_down_exps.weight", &[32, 32, 11][..]));
    let mut bytes = Vec::new();
    model.open_shard(ShardKey::Layer(0)).read_to_end(&mut bytes).unwrap();
    assert!(bytes.ends_with(&Vec::from_iter((0..11).flat_map(|expert| [expert; EXPERT_BYTES]))));

    let tokenizer = Tokenizer::new(&model.get_metadata().vocabulary).unwrap();
    assert_eq!(tokenizer.encode_prompt("b a<end>"), [3, 2, 4]);
    assert_eq!((tokenizer.get_stop_tokens(), tokenizer.get_token_count()), (&[3, 4][..], 8));
}

#[test]
fn index_selects_among_the_copies_of_a_tensor() {
    let (name, index_name) = ("model.norm.weight", "model.safetensors.index.json");
    let read_norm = |file_name: &str| {
        let mut files = build_directory();
        files.entry(file_name.to_owned()).or_insert(write_safetensors(&[(name.to_owned(), vec![32], 7)]));
        let mut index: Value = serde_json::from_slice(&files[index_name]).unwrap();
        index["weight_map"][name] = file_name.into();
        files.insert(index_name.to_owned(), index.to_string().into_bytes());
        let mut bytes = [0; 64];
        open_files(&files)?.open_shard(ShardKey::Head).read_exact(&mut bytes).unwrap();
        Ok(bytes)
    };
    for file_name in ["a.safetensors", "z.safetensors"] {
        assert_eq!(read_norm(file_name).unwrap(), [7; 64], "{file_name}");
    }
    assert_error(read_norm("model-2.safetensors"), "to model-2.safetensors, which lacks it");
}

#[test]
fn generation_config_gives_the_sampling_defaults() {
    let read_sampling =
        |key, value| open_with_setting("generation_config.json", key, value).unwrap().get_metadata().sampling;
    assert_eq!(read_sampling("top_p", json!(0.95)).top_p, Some(0.95));
    assert_eq!(read_sampling("top_k", json!(-1)).top_k, Some(0));
    assert_eq!(read_sampling("do_sample", json!(false)).temperature, Some(0.0));
    assert_eq!(read_sampling("temperature", json!("high")), Default::default());
}

#[test]
fn named_templates_are_read_from_their_subdirectory() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("additional_chat_templates")).unwrap();
    let template = ("additional_chat_templates/tool_use.jinja".to_owned(), b"U".to_vec());
    for (name, bytes) in build_directory().into_iter().chain([template]) {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    assert_eq!(ModelFile::open_path(directory.path()).unwrap().get_metadata().named_chat_templates["tool_use"], "U");
}

#[test]
fn llama3_scaling_keeps_fast_pairs_and_divides_slow_ones() {
    let scaling = json!({"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0, "original_max_position_embeddings": 128});
    let model = open_with_setting("config.json", "rope_scaling", scaling).unwrap();
    let frequencies = &model.get_header().config.rope.frequencies;
    // Pair 8 makes 12.8 / 2π = 2.037 rotations, so it keeps a share of 1.037 / 3 of its frequency.
    for (pair, expected) in [(0, 1.0), (8, 0.1 * (0.345_728 + 0.654_272 / 8.0)), (12, 0.031_622_8 / 8.0)] {
        assert!((frequencies[pair] - expected).abs() < 1e-6, "pair {pair}: {} against {expected}", frequencies[pair]);
    }
}

#[test]
fn unsupported_and_damaged_directories_are_named() {
    for (file_name, key, value, expected_text) in [
        ("config.json", "model_type", json!("gemma"), "unsupported architecture \"gemma\""),
        ("config.json", "quantization_config", json!({"quant_method": "fp8"}), "quant_method:fp8"),
        ("config.json", "hidden_act", json!("gelu"), "hidden_act = gelu"),
        ("config.json", "is_causal", json!(false), "is_causal = false"),
        ("config.json", "layer_types", json!(["sliding_attention"]), "layer_types = sliding_attention"),
        ("tokenizer_config.json", "added_tokens_decoder", json!({"4": {"content": "<end>", "rstrip": true}}), "rstrip"),
        ("config.json", "tie_word_embeddings", json!(false), "\"lm_head.weight\" is missing"),
        ("tokenizer.json", "pre_tokenizer", json!({"type": "Whitespace"}), "Whitespace"),
        ("tokenizer.json", "normalizer", json!({"type": "Lowercase"}), "Lowercase"),
        (
            "model.safetensors.index.json",
            "weight_map",
            json!({"x": "../other"}),
            "lists \"../other\", which is missing",
        ),
    ] {
        assert_error(open_with_setting(file_name, key, value), expected_text);
    }
    let mut files = build_directory();
    files.get_mut("model-2.safetensors").unwrap().pop();
    assert_error(open_files(&files), "model-2.safetensors is truncated");
}

#[test]
fn unsupported_settings_of_sparse_attention_are_named() {
    for (key, value) in [
        ("indexer_rope_interleave", json!(false)),
        ("indexer_types", json!(["full", "pooled"])),
        ("index_topk_pattern", json!("FX")),
        ("index_topk_pattern", json!(4)),
        ("mlp_layer_types", json!(["sparse", "dense"])),
        ("layer_types", json!(["indexed_attention", "linear_attention"])),
    ] {
        let (mut files, config) =
            (build_directory(), json!({"model_type": "glm_moe_dsa", "num_hidden_layers": 2, key: value}));
        files.insert("config.json".to_owned(), config.to_string().into_bytes());
        assert_error(open_files(&files), &format!("setting \"{key} = "));
    }
}

#[test]
fn settings_of_other_model_types_are_ignored() {
    let expected = open_files(&build_directory()).unwrap();
    for key in ["attention_multiplier", "routed_scaling_factor", "n_group", "qk_rope_head_dim", "n_shared_experts"] {
        let model = open_with_setting("config.json", key, json!(2)).unwrap();
        assert_eq!(model.get_header().config, expected.get_header().config, "{key}");
    }
}

#[test]
fn bias_tensor_that_the_configuration_omits_is_refused() {
    let mut files = build_directory();
    let bias = write_safetensors(&[("model.layers.0.self_attn.q_proj.bias".to_owned(), vec![32], 0)]);
    let index =
        json!({"weight_map": {"a": "model-1.safetensors", "b": "model-2.safetensors", "c": "bias.safetensors"}});
    files.insert("bias.safetensors".to_owned(), bias);
    files.insert("model.safetensors.index.json".to_owned(), index.to_string().into_bytes());
    assert_error(open_files(&files), "attention_bias");
}

#[test]
fn tokens_of_the_tokenizer_configuration_are_added() {
    let tokens =
        json!({"4": {"content": "<end>", "special": true}, "10": {"content": "</t>"}, "5": {"content": "<t>"}});
    for (key, value, text, expected_ids) in
        [("added_tokens_decoder", tokens, "<t>a</t>", &[5, 0, 6][..]), ("bos_token", json!("<s>"), "<s>b", &[5, 3])]
    {
        let model = open_with_setting("tokenizer_config.json", key, value).unwrap();
        assert_eq!(Tokenizer::new(&model.get_metadata().vocabulary).unwrap().encode_prompt(text), expected_ids);
    }
}

#[test]
fn tokenizer_configuration_gives_the_ids_of_transformers() {
    let open_configured = |config: Value| {
        let mut files = build_directory();
        files.insert("tokenizer_config.json".to_owned(), config.to_string().into_bytes());
        open_files(&files)
    };
    let lists = json!({"extra_special_tokens": ["<x>"], "additional_special_tokens": ["ab"]});
    let named = json!({"extra_special_tokens": {"boi_token": "<x>"}, "image_token": "<y>", "pad_token": "<z>"});
    let build_bos_config = |class| json!({"tokenizer_class": class, "bos_token": "<end>", "add_bos_token": true});
    for (config, text, expected_ids) in [
        (named, "<x>a<y><z>", &[7, 0, 6, 5][..]),
        (lists, "<x>ab", &[5, 0, 3]),
        (json!({"tokenizer_class": "Qwen2Tokenizer"}), "a<|endoftext|>", &[0, 5]),
        (build_bos_config("PreTrainedTokenizerFast"), "a", &[0]),
        (build_bos_config("LlamaTokenizerFast"), "a", &[4, 0]),
    ] {
        let model = open_configured(config).unwrap();
        assert_eq!(Tokenizer::new(&model.get_metadata().vocabulary).unwrap().encode_prompt(text), expected_ids);
    }
    for (splits_special_tokens, expected_ids) in [(true, &[0, 3][..]), (false, &[5])] {
        let token = json!({"content": "ab", "special": true});
        let config = json!({"split_special_tokens": splits_special_tokens, "added_tokens_decoder": {"5": token}});
        let bytes = open_configured(config).unwrap().get_metadata().encode_bytes();
        let vocabulary = crate::ModelMetadata::decode_bytes(&bytes).unwrap().vocabulary;
        assert_eq!(Tokenizer::new(&vocabulary).unwrap().encode_prompt("ab"), expected_ids);
    }
}

/// Returns the metadata as its shard stores it, for a tokenizer that also has `<s>` (5), `</s>` (6) and `<sop>` (7).
fn open_special_tokens(config: Value, token_map: Value, pieces: &[&str]) -> crate::ModelMetadata {
    let mut files = build_directory();
    let mut tokenizer: Value = serde_json::from_slice(&files["tokenizer.json"]).unwrap();
    for (text, id) in ["<s>", "</s>", "<sop>"].into_iter().zip(5..) {
        tokenizer["added_tokens"].as_array_mut().unwrap().push(json!({"id": id, "content": text, "special": true}));
        tokenizer["post_processor"]["special_tokens"][text] = json!({"ids": [id]});
    }
    let build_piece = |&name| json!({if name == "A" { "Sequence" } else { "SpecialToken" }: {"id": name}});
    tokenizer["post_processor"]["single"] = pieces.iter().map(build_piece).collect();
    let model_config = String::from_utf8(files["config.json"].clone()).unwrap();
    files.insert("config.json".to_owned(), model_config.replacen('{', r#"{"vocab_size": 8,"#, 1).into_bytes());
    let values =
        [("tokenizer.json", tokenizer), ("tokenizer_config.json", config), ("special_tokens_map.json", token_map)];
    files.extend(values.map(|(name, value)| (name.to_owned(), value.to_string().into_bytes())));
    crate::ModelMetadata::decode_bytes(&open_files(&files).unwrap().get_metadata().encode_bytes()).unwrap()
}

#[test]
fn template_gets_the_tokens_of_the_token_map_of_the_class_and_of_other_roles() {
    let (source, empty) = ("{{ bos_token }}{{ messages[0].content }}{{ eos_token }}", json!({}));
    let token_map = json!({"bos_token": {"content": "<s>"}, "eos_token": "</s>"});
    let other_roles = json!({"pad_token": "<sop>", "extra_special_tokens": {"eot_token": "</s>"}});
    // `1_token` is no identifier.
    let specific_roles = json!({"1_token": "<s>", "model_specific_special_tokens": {"eot_token": "</s>"}});
    for (mut config, token_map, source, expected_ids) in [
        (specific_roles, &empty, "{# 1_token #}{{ messages[0].content + eot_token }}", &[0, 6][..]),
        (json!({"eos_token": "<end>"}), &token_map, source, &[5, 0, 6]),
        (json!({"eos_token": "<end>", "added_tokens_decoder": {}}), &token_map, source, &[0, 4]),
        (json!({"tokenizer_class": "LlamaTokenizerFast"}), &empty, source, &[5, 0, 6]),
        (json!({"tokenizer_class": "LlamaTokenizer", "bos_token": null}), &empty, source, &[0, 6]),
        (other_roles, &empty, "{% for m in messages %}{{ pad_token + m.content + eot_token }}{% endfor %}", &[7, 0, 6]),
    ] {
        config["chat_template"] = source.into();
        let metadata = open_special_tokens(config.clone(), token_map.clone(), &["A"]);
        let template = layerpool_chat::ChatTemplate::new(&metadata.chat_template.unwrap(), None).unwrap();
        let input =
            layerpool_chat::ChatInput { messages: vec![json!({"role": "user", "content": "a"})], ..Default::default() };
        let prompt = template.encode_chat(&Tokenizer::new(&metadata.vocabulary).unwrap(), &input).unwrap();
        assert_eq!(prompt.tokens, expected_ids, "{config}");
    }
}

#[test]
fn raw_prompt_gets_the_tokens_of_the_post_processor() {
    // A model whose tokens `adds_bos` can express keeps its hash.
    for (config, pieces, expected_ids, has_affixes) in [
        (json!({"bos_token": "<s>"}), &["<sop>", "<s>", "A", "</s>"][..], &[7, 5, 0, 6][..], true),
        (json!({"bos_token": "<s>"}), &["<sop>", "A"], &[7, 0], true),
        (json!({}), &["<s>", "A"], &[5, 0], true),
        (json!({"bos_token": "<s>"}), &["<s>", "A"], &[5, 0], false),
        (json!({"bos_token": "<s>"}), &["A"], &[0], false),
    ] {
        let vocabulary = open_special_tokens(config, json!({}), pieces).vocabulary;
        assert_eq!(Tokenizer::new(&vocabulary).unwrap().encode_prompt("a"), expected_ids, "{pieces:?}");
        assert_eq!(vocabulary.options.prompt_affixes.is_some(), has_affixes, "{pieces:?}");
    }
}

#[test]
fn qwen_tokenizer_class_replaces_the_normalizer_and_the_pre_tokenizer() {
    let model = open_with_setting("tokenizer_config.json", "tokenizer_class", json!("Qwen2TokenizerFast")).unwrap();
    let mut files = build_directory();
    let mut tokenizer: Value = serde_json::from_slice(&files["tokenizer.json"]).unwrap();
    let default_token = json!({"id": 5, "content": "<|endoftext|>", "special": true});
    tokenizer["added_tokens"].as_array_mut().unwrap().push(default_token);
    tokenizer["normalizer"] = json!({"type": "NFC"});
    tokenizer["pre_tokenizer"] = json!({"type": "Sequence", "pretokenizers": [
        {"type": "Split", "pattern": {"Regex": layerpool_tokenizer::QWEN2_PATTERN}, "behavior": "Isolated"},
        {"type": "ByteLevel", "add_prefix_space": false, "use_regex": false},
    ]});
    files.insert("tokenizer.json".to_owned(), tokenizer.to_string().into_bytes());
    assert!(compute_manifest(&model) == compute_manifest(&open_files(&files).unwrap()));
}

#[test]
fn qwen35_keeps_combining_marks_in_a_word_whatever_class_it_declares() {
    // The tokens are "b" and the bytes of U+0301, which have no composed form together.
    let tokenizer = json!({
        "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false},
        "model": {"vocab": {"b": 0, "Ì": 1, "ģ": 2, "bÌ": 3, "bÌģ": 4}, "merges": ["b Ì", "bÌ ģ"]},
    });
    for (model_type, class_name, expected_ids) in [
        ("qwen3_5", "Qwen2Tokenizer", &[4][..]),
        ("qwen3_5_moe", "Qwen2TokenizerFast", &[4]),
        ("qwen3", "Qwen3_5Tokenizer", &[4]),
        ("qwen3", "Qwen2Tokenizer", &[0, 1, 2]),
    ] {
        let (file, config) =
            (serde_json::from_value(tokenizer.clone()).unwrap(), json!({"tokenizer_class": class_name}));
        let vocabulary =
            crate::safetensors::vocabulary::read_vocabulary(file, model_type, &config, 8, &Value::Null).unwrap();
        assert_eq!(
            Tokenizer::new(&vocabulary).unwrap().encode_prompt("b\u{301}"),
            expected_ids,
            "{model_type}, {class_name}"
        );
    }
}

fn read_configured_vocabulary(tokenizer: &Value, config: Value) -> Result<layerpool_tokenizer::Vocabulary> {
    let file = serde_json::from_value(tokenizer.clone()).unwrap();
    crate::safetensors::vocabulary::read_vocabulary(file, "llama", &config, 8, &Value::Null)
}

#[test]
fn add_prefix_space_is_applied_or_refused() {
    let tokenizer = json!({
        "added_tokens": [{"id": 2, "content": "<s>", "special": true}],
        "normalizer": {"normalizers": [
            {"type": "Prepend", "prepend": "▁"}, {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        ]},
        "model": {"vocab": {"▁": 0, "a": 1}, "merges": [], "byte_fallback": true},
    });
    let mut former_bytes = None;
    for (adds_space, is_legacy, expected_ids) in
        [(true, true, &[0, 1, 2, 0, 1][..]), (true, false, &[0, 1, 2, 1]), (false, true, &[1, 2, 1])]
    {
        let config = json!({"tokenizer_class": "LlamaTokenizer", "add_prefix_space": adds_space, "legacy": is_legacy});
        let mut metadata = open_files(&build_directory()).unwrap().get_metadata().clone();
        metadata.vocabulary = read_configured_vocabulary(&tokenizer, config).unwrap();
        metadata.update_size();
        assert_eq!(Tokenizer::new(&metadata.vocabulary).unwrap().encode_prompt("a<s>a"), expected_ids);
        let former_bytes = former_bytes.get_or_insert(metadata.encode_bytes());
        let encoding = metadata.list_encodings().find(|encoding| encoding.bytes == *former_bytes).unwrap();
        assert_eq!(encoding.is_incomplete, !(adds_space && is_legacy));
    }
    let mut files = build_directory();
    let config = json!({"tokenizer_class": "GPT2Tokenizer", "add_prefix_space": true});
    files.insert("tokenizer_config.json".to_owned(), config.to_string().into_bytes());
    assert_error(open_files(&files), "add_prefix_space");
}

#[test]
#[should_panic(expected = "known bug tokenizer-settings-ignored")]
fn gpt2_tokenizer_class_drops_the_steps_of_its_file_as_in_transformers_5() {
    let tokenizer = json!({
        "pre_tokenizer": {"pretokenizers": [
            {"type": "Digits", "individual_digits": true}, {"type": "ByteLevel", "add_prefix_space": false},
        ]},
        "model": {"vocab": {"Ġ": 0, "1": 1, "ĠĠ": 2}, "merges": ["Ġ Ġ"]},
    });
    let vocabulary = read_configured_vocabulary(&tokenizer, json!({"tokenizer_class": "GPT2Tokenizer"})).unwrap();
    assert_eq!(
        Tokenizer::new(&vocabulary).unwrap().encode_prompt("  1"),
        [0, 0, 1],
        "known bug tokenizer-settings-ignored"
    );
}

#[test]
#[should_panic(expected = "known bug tokenizer-settings-ignored")]
fn llama_tokenizer_class_drops_the_steps_of_its_file_as_in_transformers_5() {
    let tokenizer = json!({
        "added_tokens": [{"id": 2, "content": "<s>", "special": true}],
        "normalizer": {"normalizers": [
            {"type": "Prepend", "prepend": "▁"}, {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        ]},
        "model": {"vocab": {"▁": 0, "a": 1}, "merges": [], "byte_fallback": true},
    });
    let vocabulary = read_configured_vocabulary(&tokenizer, json!({"tokenizer_class": "LlamaTokenizer"})).unwrap();
    let ids = Tokenizer::new(&vocabulary).unwrap().encode_prompt("a<s>a");
    assert_eq!(ids, [0, 1, 2, 1], "known bug tokenizer-settings-ignored");
}

#[test]
#[should_panic(expected = "known bug tokenizer-settings-ignored")]
fn add_bos_token_is_ignored_as_in_transformers_5() {
    let config = json!({"tokenizer_class": "LlamaTokenizerFast", "add_bos_token": true});
    let vocabulary = open_special_tokens(config, json!({}), &["A"]).vocabulary;
    assert_eq!(Tokenizer::new(&vocabulary).unwrap().encode_prompt("a"), [0], "known bug tokenizer-settings-ignored");
}

#[test]
#[should_panic(expected = "known bug hidden-end-tokens-do-not-stop")]
fn checkpoint_continues_after_an_undeclared_end_of_a_sequence() {
    let vocabulary = open_special_tokens(json!({"eos_token": "<end>"}), json!({}), &["A"]).vocabulary;
    let tokenizer = Tokenizer::new(&vocabulary).unwrap();
    let end_token = tokenizer.encode_prompt("</s>")[0];
    assert!(!tokenizer.get_stop_tokens().contains(&end_token), "known bug hidden-end-tokens-do-not-stop");
}

#[test]
fn shard_with_the_pattern_of_qwen2_is_an_incomplete_encoding_of_qwen35() {
    let [former_model, model] = ["Qwen2Tokenizer", "Qwen3_5Tokenizer"]
        .map(|name| open_with_setting("tokenizer_config.json", "tokenizer_class", json!(name)).unwrap());
    let former_manifest = compute_manifest(&former_model);
    assert!(
        model.find_metadata_encoding(former_manifest.get_shard(ShardKey::Metadata).unwrap()).unwrap().is_incomplete
    );
}

#[test]
fn other_rope_base_of_a_vision_tower_is_refused() {
    let mut files = build_directory();
    let config = json!({"model_type": "qwen3_5", "vision_config": {"rope_parameters": {"rope_theta": 100}}});
    files.insert("config.json".into(), config.to_string().into_bytes());
    let processor = json!({"image_mean": [0, 0, 0], "image_std": [1, 1, 1]});
    files.insert("preprocessor_config.json".into(), processor.to_string().into_bytes());
    assert_error(open_files(&files), "rope_theta = 100");
}

/// Converts one row of 32 codes for each of `matrices`, which are names and scales, and returns the first one's weights.
fn convert_scaled_codes(is_fp8: bool, matrices: &[(&str, f32)]) -> std::io::Result<[f32; 32]> {
    let (suffixes, type_name, codes) = match is_fp8 {
        true => (["weight", "weight_scale_inv"], "F8_E4M3", Vec::from_iter(0x5f..0x7f_u8)),
        false => (["weight_packed", "weight_scale"], "I32", vec![0xff; 16]),
    };
    let (mut header, mut data) = (json!({}), Vec::new());
    for (name, scale) in matrices {
        let tensors = [(type_name, if is_fp8 { 32 } else { 4 }, &codes[..]), ("F32", 1, &scale.to_le_bytes())];
        for (suffix, (type_name, column_count, bytes)) in suffixes.into_iter().zip(tensors) {
            let offsets = [data.len(), data.len() + bytes.len()];
            header[format!("{name}.{suffix}")] =
                json!({"dtype": type_name, "shape": [1, column_count], "data_offsets": offsets});
            data.extend(bytes);
        }
    }
    let header = header.to_string().into_bytes();
    let file = [&(header.len() as u64).to_le_bytes()[..], &header, &data].concat();
    let mut opener = |_: &str| Ok(crate::bytes::Extent::from_bytes(file.clone()));
    let tensors = crate::safetensors::read_weights(&["model.safetensors".to_owned()].into(), &mut opener).unwrap();
    let mut tensors = crate::safetensors::encodings::convert_tensors(tensors).unwrap();
    let (mut matrix, mut bytes) = (tensors.remove(&format!("{}.weight", matrices[0].0)).unwrap(), Vec::new());
    matrix.data.read_to_end(&mut bytes)?;
    let mut weights = [0.0; 32];
    matrix.tensor_type.dequantize_row(&bytes, &mut weights);
    Ok(weights)
}

#[test]
fn small_fp8_weights_keep_their_values() {
    let expected = convert_scaled_codes(true, &[("mlp.up_proj", 1.0)]).unwrap();
    for largest in [3.1e-6, 1e-5, 1e-4, 1e-3] {
        let scale = largest / 448.0;
        let expert = [("mlp.experts.1.up_proj", scale), ("mlp.experts.1.down_proj", 1.0)];
        for matrices in [&[("mlp.up_proj", scale)][..], &expert] {
            let weights = convert_scaled_codes(true, matrices).unwrap();
            let is_close = |(weight, expected): (f32, f32)| (weight - expected * scale).abs() < 0.02 * largest;
            assert!(weights.into_iter().zip(expected).all(is_close), "{matrices:?}: {weights:?}");
        }
    }
}

#[test]
fn weights_below_every_scale_are_refused_except_in_an_unused_expert() {
    for is_fp8 in [true, false] {
        let message = convert_scaled_codes(is_fp8, &[("mlp.up_proj", 1e-9)]).unwrap_err().to_string();
        assert!(message.contains("\"mlp.up_proj\" are unsupported"), "{message}");
        let experts = [("a.experts.1.up_proj", 1e-9), ("a.experts.1.down_proj", 1e-3), ("a.experts.10.up_proj", 9.0)];
        assert_eq!(convert_scaled_codes(is_fp8, &experts).unwrap(), [0.0; 32]);
    }
}

proptest! {
    #[test]
    fn mutated_directory_is_refused_or_usable(file_index in 0..7usize, index: prop::sample::Index, byte in prop_oneof![b'0'..=b'9', any::<u8>()]) {
        let mut files = build_directory();
        let bytes = files.values_mut().nth(file_index).unwrap();
        let offset = index.index(bytes.len().min(3000));
        bytes[offset] = byte;
        open_files(&files).iter().for_each(exercise_model);
    }
}

#[test]
fn repeated_text_or_id_in_the_vocabulary_gives_the_manifest_of_its_map() {
    let compute_with_entries = |entries: &str| {
        let mut files = build_directory();
        let text = str::from_utf8(&files["tokenizer.json"]).unwrap().replace(r#""b":3"#, entries);
        assert!(text.contains(entries));
        files.insert("tokenizer.json".into(), text.into_bytes());
        compute_manifest(&open_files(&files).unwrap())
    };
    assert_eq!(compute_with_entries(r#""b":3,"c":5,"c":6"#), compute_with_entries(r#""b":3,"c":6"#));
    assert_eq!(compute_with_entries(r#""b":3,"c":5,"d":5"#), compute_with_entries(r#""b":3,"d":5,"c":5"#));
}

#[test]
fn hidden_end_of_generation_token_stops_and_is_not_stored_as_a_stop_token() {
    for (text, is_special, expected) in [
        ("<end_of_turn>", true, &[3, 4, 5][..]),
        ("<EOT>", true, &[3, 4, 5]),
        ("<EOT>", false, &[3, 4]),
        ("<|fim_middle|>", true, &[3, 4]),
    ] {
        let tokens =
            json!([{"id": 4, "content": "<end>", "special": true}, {"id": 5, "content": text, "special": is_special}]);
        let model = open_with_setting("tokenizer.json", "added_tokens", tokens).unwrap();
        let vocabulary = &model.get_metadata().vocabulary;
        assert_eq!(layerpool_tokenizer::Tokenizer::new(vocabulary).unwrap().get_stop_tokens(), expected, "{text}");
        // The model's hash covers the stored list.
        assert_eq!(serde_json::to_value(vocabulary).unwrap()["options"]["stop_tokens"], json!([3, 4]));
    }
}

#[test]
fn checkpoint_continues_after_a_separator_at_which_a_former_shard_stops() {
    for (text, is_special) in
        [("<reponame>", true), ("<|fim_pad|>", true), ("<|repo_name|>", false), ("<|file_sep|>", false)]
    {
        let tokens =
            json!([{"id": 4, "content": "<end>", "special": true}, {"id": 5, "content": text, "special": is_special}]);
        let model = open_with_setting("tokenizer.json", "added_tokens", tokens).unwrap();
        // The former shards have the options of a GGUF file.
        for (index, encoding) in model.get_metadata().list_encodings().enumerate() {
            let vocabulary = crate::ModelMetadata::decode_bytes(&encoding.bytes).unwrap().vocabulary;
            let (tokenizer, is_former) = (Tokenizer::new(&vocabulary).unwrap(), index > 0);
            assert_eq!(tokenizer.get_stop_tokens(), if is_former { &[3, 4, 5][..] } else { &[3, 4] }, "{text}");
            assert_eq!([encoding.is_incomplete, !tokenizer.is_continued_separator(5)], [is_former; 2], "{text}");
        }
    }
}

#[test]
fn token_map_overrides_a_configuration_without_added_tokens() {
    let mut files = build_directory();
    files.insert(
        "tokenizer_config.json".into(),
        json!({"bos_token": "a", "eos_token": "<end>"}).to_string().into_bytes(),
    );
    files.insert("special_tokens_map.json".into(), json!({"bos_token": "b"}).to_string().into_bytes());
    let bos_token = open_files(&files).unwrap().get_metadata().vocabulary.options.bos_token;
    assert_eq!(bos_token, Some(3));
}

#[test]
fn dense_layer_with_expert_tensors_is_refused() {
    for (key, dense_value, sparse_value) in
        [("mlp_only_layers", json!([0]), json!([])), ("decoder_sparse_step", json!(2), json!(1))]
    {
        assert_error(open_with_setting("config.json", key, dense_value), key);
        open_with_setting("config.json", key, sparse_value).unwrap();
    }
}

#[test]
fn setting_that_would_be_read_as_omitted_is_refused_where_transformers_uses_it() {
    let linear_scaling = json!({"rope_type": "linear", "factor": 2, "mscale_all_dim": 1});
    for (model_type, key, value, expected_text) in [
        ("deepseek_v2", "rope_scaling", linear_scaling, "mscale_all_dim = 1"),
        ("deepseek_v3", "rope_interleave", Value::Null, "rope_interleave = null"),
        ("deepseek_v3", "routed_scaling_factor", json!(0.0), "routed_scaling_factor = 0"),
        ("granitemoe", "attention_multiplier", json!(0.0), "attention_multiplier = 0"),
        ("granitemoe", "embedding_multiplier", json!(0), "embedding_multiplier = 0"),
        ("granitemoe", "residual_multiplier", json!(0.0), "residual_multiplier = 0"),
        ("granitemoe", "logits_scaling", json!(0), "logits_scaling = 0"),
    ] {
        let mut files = build_directory();
        files.insert("config.json".to_owned(), json!({"model_type": model_type, key: value}).to_string().into_bytes());
        assert_error(open_files(&files), expected_text);
        // `qwen3_moe` reads none of them.
        open_with_setting("config.json", key, value).unwrap();
    }
    let scaling = json!({"rope_type": "yarn", "factor": 2, "attention_factor": 0});
    assert_error(open_with_setting("config.json", "rope_scaling", scaling), "attention_factor = 0");
}
