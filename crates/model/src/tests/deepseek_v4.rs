//! What DeepSeek V4's files may and may not contain.

use super::gguf::open_edited;
use super::*;
use crate::bytes::Extent;
use serde_json::json;

#[test]
fn unsupported_hyperparameters_are_named() {
    for (key, value, expected) in [
        ("hyper_connection.count", 5, "hyper_connection.count is 5"),
        ("attention.head_count_kv", 2, "2 KV heads"),
        ("attention.output_lora_rank", 48, "output_lora_rank 48"),
        ("attention.indexer.key_length", 1024, "key_length is 1024"),
        ("hash_layer_count", 1, "blk.1.exp_probs_b.bias\" is missing"),
    ] {
        assert_error(open_edited("deepseek4", |keys, _| keys.set_value(&format!("deepseek4.{key}"), value)), expected);
    }
    let edit_ratios =
        |keys: &mut Properties, _: &mut _| keys.set_value("deepseek4.attention.compress_ratios", vec![0, 4, 2, 4]);
    assert_error(open_edited("deepseek4", edit_ratios), "compression ratio \"2\"");
    let edit_limits = |keys: &mut Properties, _: &mut _| keys.set_value("deepseek4.swiglu_clamp_shexp", vec![3.0; 4]);
    assert_error(open_edited("deepseek4", edit_limits), "unequal limits");
}

#[test]
fn unsupported_settings_are_named() {
    for (key, value) in [
        ("scoring_func", json!("softmax")),
        ("norm_topk_prob", json!(false)),
        ("compress_rate_csa", json!(8)),
        ("layer_types", json!(["full_attention"])),
        ("mlp_layer_types", json!(["moe", "hash_moe"])),
        ("quantization_config", json!({"quant_method": "fp8", "weight_block_size": [32, 32]})),
    ] {
        let (mut files, config) = (build_directory(), json!({"model_type": "deepseek_v4", key: value}));
        files.insert("config.json".to_owned(), config.to_string().into_bytes());
        assert_error(open_files(&files), &format!("setting \"{key} = "));
    }
}

#[test]
fn only_the_flat_rope_parameters_default_to_an_attention_factor_of_one() {
    let yarn = json!({"rope_type": "yarn", "factor": 16});
    for (parameters, expected) in [(yarn.clone(), Some(1.0)), (json!({"main": {}, "compress": yarn}), None)] {
        let mut config = json!({"rope_parameters": parameters});
        crate::safetensors::deepseek_v4::normalize_config(&mut config).unwrap();
        assert_eq!(config["rope_scaling"]["attention_factor"].as_f64(), expected, "{parameters}");
    }
}

#[test]
fn table_with_a_missing_expert_cannot_be_hashed() {
    let model = open_edited("deepseek4", |_, tensors| {
        let (_, table) = tensors.iter_mut().find(|(name, _)| name.contains("tid2eid")).unwrap();
        table.data = Extent::from_bytes(8u32.to_le_bytes().repeat(table.shape.iter().product()));
    });
    let message = model.unwrap().compute_manifest(&|_| {}).unwrap_err().to_string();
    assert!(message.contains("missing expert 8"), "{message}");
}

#[test]
fn file_with_a_prediction_layer_has_the_same_main_layers() {
    let model = open_edited("deepseek4", |keys, tensors| {
        keys.set_value("deepseek4.block_count", 5);
        keys.set_value("deepseek4.nextn_predict_layers", 1);
        tensors.push(("blk.4.nextn.eh_proj.weight".to_owned(), tensors[0].1.clone()));
    });
    assert_eq!(compute_manifest(&model.unwrap()), compute_manifest(&open_edited("deepseek4", |_, _| {}).unwrap()));
}

#[test]
fn template_has_the_instructions_of_the_checkpoint() {
    let tools =
        "\r\nTOOLS_TEMPLATE = \"\"\"Use \"<{dsml_token}tool_calls>\"\r\n{tool_schemas}\r\n{thinking_end_token}\"\"\"";
    for (efforts, expected_texts) in [
        ("\nREASONING_EFFORT_MAX = (\n  \"M\\n\"\n  \"m.\"\n)\n\"\"\"Comment\"\"\"", ["", "", "M\nm."]),
        (
            "\nREASONING_EFFORT_PROMPTS: dict = {\"low\": \"\", \"high\": (\"H\" \"h\"), \"max\": \"M\"}",
            ["", "Hh", "M"],
        ),
    ] {
        let (names, source) = ([crate::safetensors::ENCODER_NAME.to_owned()].into(), [efforts, tools].concat());
        let mut opener = |_: &str| Ok(Extent::from_bytes(source.clone().into_bytes()));
        let template = crate::safetensors::read_encoder_template(&names, &mut opener).unwrap();
        let mut metadata = open_edited("deepseek4", |_, _| {}).unwrap().get_metadata().clone();
        let tokenizer = layerpool_tokenizer::Tokenizer::new(&metadata.vocabulary).unwrap();
        for (effort, expected) in ["low", "high", "max"].into_iter().zip(expected_texts) {
            let input = layerpool_chat::ChatInput {
                messages: vec![json!({"role": "system", "content": "S"}), json!({"role": "user", "content": "Q"})],
                tools: ["a", "b"].map(|name| json!({"function": {"name": name}})).into(),
                enable_thinking: Some(true),
                variables: [("reasoning_effort".to_owned(), effort.into())].into_iter().collect(),
                ..Default::default()
            };
            let prompt = layerpool_chat::ChatTemplate::new(&template, None).unwrap().encode_chat(&tokenizer, &input);
            let bytes =
                prompt.unwrap().tokens.into_iter().skip(1).flat_map(|id| tokenizer.get_token_bytes(id).to_vec());
            let tools = "Use \"<｜DSML｜tool_calls>\"\n{\"name\": \"a\"}\n{\"name\": \"b\"}\n</think>";
            let expected = format!("{expected}S\n\n{tools}<｜User｜>Q<｜Assistant｜><think>");
            assert_eq!(String::from_utf8(bytes.collect()).unwrap(), expected);
        }
        metadata.chat_template = Some(crate::safetensors::deepseek_v4::CHAT_TEMPLATE.into());
        metadata.update_size();
        let former_bytes = metadata.encode_bytes();
        metadata.chat_template = Some(template);
        assert!(metadata.list_encodings().any(|encoding| encoding.bytes == former_bytes && encoding.is_incomplete));
    }
}

#[test]
fn checkpoint_without_its_instructions_names_the_missing_file() {
    let mut metadata = open_edited("deepseek4", |_, _| {}).unwrap().get_metadata().clone();
    assert_eq!(metadata.describe_missing_file(), None);
    let template = crate::safetensors::read_encoder_template(&[].into(), &mut |_| unreachable!("there is no file"));
    metadata.chat_template = template.ok();
    assert!(metadata.describe_missing_file().unwrap().contains(crate::safetensors::ENCODER_NAME));
}

#[test]
#[should_panic(expected = "known bug publisher-wording-differs")]
fn checkpoint_without_its_instructions_does_not_get_other_words() {
    let template = crate::safetensors::read_encoder_template(&[].into(), &mut |_| unreachable!("there is no file"));
    assert!(!template.is_ok_and(|source| source.contains("To call tools")), "known bug publisher-wording-differs");
}
