//! Builders of model files for the tests of this crate and of its dependents.

use crate::assembly::StoredTensor;
use crate::bytes::Extent;
pub use crate::properties::Properties;
use crate::{ModelFile, Result, SyntheticSpec};
use layerpool_kernels::TensorType;
use layerpool_tokenizer::Tokenizer;
use layerpool_types::Manifest;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::Read;

/// File contents by name.
pub type Files = BTreeMap<String, Vec<u8>>;
pub type NamedTensors = Vec<(String, StoredTensor)>;

pub fn write_gguf(properties: &Properties, tensors: &[(String, StoredTensor)]) -> Vec<u8> {
    crate::gguf::build_file(properties, tensors).read_all("model", u64::MAX).unwrap()
}

/// The same weights as F32, in memory. `None` if no tensor is quantized.
pub fn dequantize_model(model: &ModelFile) -> std::io::Result<Option<ModelFile>> {
    let (mut metadata, mut extents) = (model.get_metadata().clone(), BTreeMap::new());
    if !metadata.header.shards.values().flatten().any(|tensor| tensor.tensor_type.is_quantized()) {
        return Ok(None);
    }
    for (&key, tensors) in &mut metadata.header.shards {
        let (mut reader, mut shard_bytes) = (model.open_shard(key), Vec::new());
        for tensor in tensors {
            let (mut bytes, mut values) =
                (vec![0; tensor.byte_count as usize], vec![0.0; tensor.shape.iter().product()]);
            reader.read_exact(&mut bytes)?;
            tensor.tensor_type.dequantize_row(&bytes, &mut values);
            (tensor.tensor_type, tensor.byte_count) = (TensorType::F32, size_of_val(&values[..]) as u64);
            shard_bytes.extend(values.into_iter().flat_map(f32::to_le_bytes));
        }
        extents.insert(key, Extent::from_bytes(shard_bytes));
    }
    Ok(Some(ModelFile::new(metadata, extents)))
}

/// Splits a model as `llama-gguf-split` does: only the first file has the model's properties.
pub fn write_splits(spec: &SyntheticSpec, stem: &str, split_count: usize) -> Files {
    let (mut properties, tensors) = spec.build_content().unwrap();
    let write_split = |(index, tensors)| {
        let mut properties = std::mem::take(&mut properties);
        properties.set_value("split.no", index);
        properties.set_value("split.count", split_count);
        (format!("{stem}-{:05}-of-{split_count:05}.gguf", index + 1), write_gguf(&properties, tensors))
    };
    tensors.chunks(tensors.len().div_ceil(split_count)).enumerate().map(write_split).collect()
}

pub fn open_files(files: &Files) -> Result<ModelFile> {
    let mut opener = |name: &str| match files.get(name) {
        Some(bytes) => Ok(crate::bytes::Extent::from_bytes(bytes.clone())),
        None => Err(crate::ModelError::attach_path(name)(std::io::ErrorKind::NotFound.into())),
    };
    let file_names = files.keys().cloned().collect();
    crate::file_set::FileSet { name: "model".into(), source_prefix: String::new(), file_names, has_one_model: false }
        .read_model(None, &mut opener)
}

pub fn compute_manifest(model: &ModelFile) -> Manifest {
    model.compute_manifest(&|_| {}).unwrap()
}

#[track_caller]
pub fn assert_error<T>(result: Result<T>, expected_text: &str) {
    let message = result.err().expect("the operation should fail").to_string();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

/// Each tensor is BF16, and all its bytes have the given value.
pub fn write_safetensors(tensors: &[(String, Vec<usize>, u8)]) -> Vec<u8> {
    let (mut header, mut data) = (json!({"__metadata__": {"format": "pt"}}), Vec::new());
    for (name, shape, value) in tensors {
        let start = data.len();
        data.resize(start + 2 * shape.iter().product::<usize>(), *value);
        header[name] = json!({"dtype": "BF16", "shape": shape, "data_offsets": [start, data.len()]});
    }
    let header = header.to_string().into_bytes();
    [&(header.len() as u64).to_le_bytes()[..], &header, &data].concat()
}

/// A one-layer `qwen3_moe` model in two files. Its 11 experts sort differently by name and by index.
pub fn build_directory() -> Files {
    let config = json!({
        "model_type": "qwen3_moe", "num_hidden_layers": 1, "hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 1,
        "max_position_embeddings": 512, "rms_norm_eps": 1e-6, "rope_theta": 100, "rope_scaling": null, "num_experts": 11,
        "num_experts_per_tok": 2, "moe_intermediate_size": 32, "num_key_value_heads": 1, "tie_word_embeddings": true,
    });
    let tokenizer = json!({
        "added_tokens": [{"id": 4, "content": "<end>", "special": true}],
        "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false},
        "model": {"vocab": {"a": 0, "Ġ": 1, "Ġa": 2, "b": 3}, "merges": ["Ġ a"]},
    });
    let mut shared =
        vec![("model.embed_tokens.weight".to_owned(), vec![8, 32], 0), ("model.norm.weight".to_owned(), vec![32], 0)];
    let qualify = |stem: &str| format!("model.layers.0.{stem}.weight");
    shared.extend(
        ["input_layernorm", "post_attention_layernorm", "self_attn.q_norm", "self_attn.k_norm"]
            .map(|stem| (qualify(stem), vec![32], 0)),
    );
    shared.extend(["q", "k", "v", "o"].map(|role| (qualify(&format!("self_attn.{role}_proj")), vec![32, 32], 0)));
    shared.push((qualify("mlp.gate"), vec![11, 32], 0));
    let list_matrices = |expert| {
        ["gate", "up", "down"].map(|role| (qualify(&format!("mlp.experts.{expert}.{role}_proj")), vec![32, 32], expert))
    };
    let experts: Vec<_> = (0..11).flat_map(list_matrices).collect();
    let index = json!({"weight_map": {&shared[0].0: "model-1.safetensors", &experts[0].0: "model-2.safetensors"}});
    let files = [
        ("config.json", format!("\u{feff}{config:#}").replace('\n', "\r\n").into_bytes()),
        ("generation_config.json", json!({"eos_token_id": [3]}).to_string().into_bytes()),
        ("tokenizer.json", tokenizer.to_string().into_bytes()),
        (
            "tokenizer_config.json",
            json!({"eos_token": {"content": "<end>"}, "chat_template": "T"}).to_string().into_bytes(),
        ),
        ("model.safetensors.index.json", index.to_string().into_bytes()),
        ("model-1.safetensors", write_safetensors(&shared)),
        ("model-2.safetensors", write_safetensors(&experts)),
    ];
    files.map(|(name, bytes)| (name.to_owned(), bytes)).into()
}

/// What a model that was accepted must allow, however damaged its files are.
pub fn exercise_model(model: &ModelFile) {
    for &key in model.get_header().shards.keys() {
        let byte_count = model.open_shard(key).read_to_end(&mut Vec::new()).unwrap();
        assert_eq!(byte_count as u64, model.get_header().count_shard_bytes(key));
    }
    let tokenizer = Tokenizer::new(&model.get_metadata().vocabulary).unwrap();
    let vocabulary_size = model.get_header().config.vocabulary_size as u32;
    assert!(tokenizer.encode_prompt("é a<|im_end|>").iter().all(|&id| id < vocabulary_size));
}
