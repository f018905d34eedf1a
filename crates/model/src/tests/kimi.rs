//! What Kimi's checkpoints may and may not contain.

use super::*;
use crate::safetensors::kimi::read_vocabulary;
use serde_json::{Value, json};

/// The tokens `a`, `b`, `c`, `bc`, `ab` and `cab`.
const RANKS: &str = "YQ== 0\r\nYg== 1\r\nYw== 2\r\nYmM= 3\r\nYWI= 4\r\nY2Fi 5\r\n";

fn build_tokenizer_config() -> Value {
    let added_tokens = json!({"7": {"content": "[EOS]", "special": true}, "9": {"content": "<think>"}});
    json!({"tokenizer_class": "TikTokenTokenizer", "eos_token": "[EOS]", "added_tokens_decoder": added_tokens})
}

#[test]
fn lowest_rank_merges_first_and_added_tokens_keep_their_ids() {
    let tokenizer = Tokenizer::new(&read_vocabulary(RANKS, &build_tokenizer_config(), &json!(8)).unwrap()).unwrap();
    assert_eq!(tokenizer.encode_prompt("abc<think>caba[EOS]"), [0, 3, 9, 5, 0, 7]);
    assert_eq!(tokenizer.get_stop_tokens(), [7, 8]);
}

#[test]
fn damaged_ranks_and_other_classes_are_named() {
    for line in ["YQ== 7", "YQ= 6", "YQ=="] {
        assert_error(read_vocabulary(&[RANKS, line].concat(), &build_tokenizer_config(), &Value::Null), line);
    }
    assert_error(read_vocabulary(RANKS, &json!({"tokenizer_class": "QWenTokenizer"}), &Value::Null), "QWenTokenizer");
}

#[test]
fn unsupported_settings_are_named() {
    let weights = json!({"type": "int", "num_bits": 4, "group_size": 32, "symmetric": true, "actorder": null});
    let quantization = json!({
        "quant_method": "compressed-tensors", "format": "pack-quantized", "transform_config": {},
        "config_groups": {"group_0": {"weights": weights, "input_activations": null}},
    });
    let text_config = json!({"model_type": "kimi_k2", "quantization_config": quantization});
    for (pointer, value) in [
        ("/model_type", json!("kimi_linear")),
        ("/quantization_config/format", json!("mxfp4-pack-quantized")),
        ("/quantization_config/transform_config", json!({"config_groups": {}})),
        ("/quantization_config/config_groups/group_0/input_activations", json!({"num_bits": 8})),
        ("/quantization_config/config_groups/group_0/weights/num_bits", json!(8)),
        ("/quantization_config/config_groups/group_0/weights/group_size", json!(128)),
        ("/quantization_config/config_groups/group_0/weights/symmetric", json!(false)),
        ("/quantization_config/config_groups/group_0/weights/actorder", json!("group")),
    ] {
        let (mut files, mut config) =
            (build_directory(), json!({"model_type": "kimi_k25", "text_config": text_config}));
        *config["text_config"].pointer_mut(pointer).unwrap() = value;
        files.insert("config.json".to_owned(), config.to_string().into_bytes());
        assert_error(open_files(&files), &format!("setting \"{} = ", pointer.rsplit('/').next().unwrap()));
    }
}
