//! From a Granite checkpoint to a GGUF file that llama.cpp can quantize.

use anyhow::{Context, Result, ensure};
use layerpool_kernels::TensorType;
use layerpool_model::bytes::{Extent, open_file};
use layerpool_model::properties::{Properties, Property};
use layerpool_model::{ModelFile, StoredTensor, file_set, gguf, safetensors};
use layerpool_types::ShardKey;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

const ARCHITECTURE: &str = "granitemoe";
const NORMAL_TOKEN_TYPE: i64 = 1;
const CONTROL_TOKEN_TYPE: i64 = 3;

#[derive(Deserialize)]
struct TokenizerFile {
    added_tokens: Vec<AddedToken>,
    model: BpeModel,
}

#[derive(Deserialize)]
struct AddedToken {
    id: usize,
    content: String,
}

#[derive(Deserialize)]
struct BpeModel {
    vocab: BTreeMap<String, usize>,
    merges: Vec<[String; 2]>,
}

#[derive(Deserialize)]
struct ConfigFile {
    bos_token_id: usize,
    eos_token_id: usize,
}

pub fn convert_checkpoint(directory: &Path) -> Result<Extent> {
    let model = ModelFile::open_path(directory)?;
    let mut open_part = |name: &str| Ok(open_file(&directory.join(name))?.0);
    let stored = safetensors::read_model(ARCHITECTURE, &file_set::list_file_names(directory)?, &mut open_part)?;
    let architecture = stored.architecture.name;
    ensure!(architecture == ARCHITECTURE, "the architecture is {architecture}; expected {ARCHITECTURE}");

    let mut properties = convert_tokenizer(directory)?;
    properties.set_value("general.architecture", ARCHITECTURE.to_owned());
    properties.set_value("general.name", "granite".to_owned());
    let template = model.get_metadata().chat_template.clone().context("the checkpoint has no chat template")?;
    properties.set_value("tokenizer.chat_template", template);
    let qualify_key = |(key, value)| (format!("{ARCHITECTURE}.{key}"), value);
    properties.0.extend(stored.hyperparameters.0.into_iter().map(qualify_key));
    Ok(gguf::build_file(&properties, &convert_tensors(&model, stored.tensors.contains_key("output.weight"))?))
}

fn convert_tokenizer(directory: &Path) -> Result<Properties> {
    let tokenizer: TokenizerFile = serde_json::from_slice(&std::fs::read(directory.join("tokenizer.json"))?)?;
    let config: ConfigFile = serde_json::from_slice(&std::fs::read(directory.join("config.json"))?)?;
    let learned = tokenizer.model.vocab.into_iter().map(|(text, id)| (id, (text, NORMAL_TOKEN_TYPE)));
    let added = tokenizer.added_tokens.into_iter().map(|token| (token.id, (token.content, CONTROL_TOKEN_TYPE)));
    let (texts, type_ids): (Vec<_>, Vec<_>) = BTreeMap::from_iter(learned.chain(added)).into_values().unzip();
    let merges = Vec::from_iter(tokenizer.model.merges.iter().map(|pair| pair.join(" ")));

    let mut properties = Properties::default();
    properties.0.insert("tokenizer.ggml.tokens".to_owned(), Property::Texts(texts.iter().collect()));
    properties.0.insert("tokenizer.ggml.merges".to_owned(), Property::Texts(merges.iter().collect()));
    properties.set_value("tokenizer.ggml.token_type", type_ids);
    properties.set_value("tokenizer.ggml.model", "gpt2".to_owned());
    properties.set_value("tokenizer.ggml.pre", "gpt-2".to_owned());
    properties.set_value("tokenizer.ggml.bos_token_id", config.bos_token_id);
    properties.set_value("tokenizer.ggml.eos_token_id", config.eos_token_id);
    properties.set_value("tokenizer.ggml.add_bos_token", false);
    Ok(properties)
}

/// Without `has_output_matrix`, the head is tied to the embedding.
fn convert_tensors(model: &ModelFile, has_output_matrix: bool) -> Result<Vec<(String, StoredTensor)>> {
    let (header, mut tensors) = (model.get_header(), Vec::new());
    for (&key, infos) in &header.shards {
        let prefix = if let ShardKey::Layer(layer) = key { format!("blk.{layer}.") } else { String::new() };
        let mut shard = model.open_shard(key);
        for info in infos {
            let mut bytes = vec![0; info.byte_count as usize];
            shard.read_exact(&mut bytes)?;
            let data = Extent::from_bytes(bytes);
            let tensor = StoredTensor { tensor_type: info.tensor_type, shape: info.shape.clone(), data };
            let tensor = match info.name.trim_end_matches(".weight") {
                "output" if !has_output_matrix => continue,
                "attn_q" | "attn_k" => interleave_rotary_rows(tensor, header.config.key_size),
                "attn_norm" | "ffn_norm" | "output_norm" | "ffn_gate_inp" => convert_to_f32(&tensor)?,
                _ => tensor,
            };
            tensors.push((format!("{prefix}{}", info.name), tensor));
        }
    }
    Ok(tensors)
}

/// A checkpoint pairs row `i` of a head with row `i + head_size / 2`, and a GGUF file pairs adjacent rows.
fn interleave_rotary_rows(tensor: StoredTensor, head_size: usize) -> StoredTensor {
    let row_count = tensor.shape[1];
    let get_source_row = move |row: usize| row - row % head_size + row % 2 * head_size / 2 + row % head_size / 2;
    let (source, row_bytes) = (tensor.data.clone(), tensor.data.get_length() as usize / row_count);
    let read_row = move |row, bytes: &mut [u8]| source.read_at((get_source_row(row) * row_bytes) as u64, bytes);
    let data = Extent::from_records(row_bytes, row_count, read_row);
    StoredTensor { data, ..tensor }
}

fn convert_to_f32(tensor: &StoredTensor) -> Result<StoredTensor> {
    let mut values = vec![0.0; tensor.shape.iter().product()];
    tensor.tensor_type.dequantize_row(&tensor.data.read_all("a tensor", u64::MAX)?, &mut values);
    let data = Extent::from_bytes(values.iter().flat_map(|value| value.to_le_bytes()).collect());
    Ok(StoredTensor { tensor_type: TensorType::F32, shape: tensor.shape.clone(), data })
}
