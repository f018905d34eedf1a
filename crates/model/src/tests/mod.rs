//! Tests of whole formats. They build their input files with the crate's private writer.

mod architectures;
mod gguf;
mod hub;
mod hub_faults;
mod local_files;
mod mock_hub;
mod safetensors;
mod tokenizer;

use crate::assembly::StoredTensor;
use crate::properties::Properties;
use crate::{ModelFile, Result, SyntheticSpec, Tokenizer};
use layerpool_types::Manifest;
use std::collections::BTreeMap;
use std::io::Read;

/// File contents by name.
type Files = BTreeMap<String, Vec<u8>>;
type NamedTensors = Vec<(String, StoredTensor)>;

fn write_gguf(properties: &Properties, tensors: &[(String, StoredTensor)]) -> Vec<u8> {
    crate::gguf::build_file(properties, tensors).read_all("model", u64::MAX).unwrap()
}

/// Splits a model as `llama-gguf-split` does: only the first file has the model's properties.
fn write_splits(spec: &SyntheticSpec, stem: &str, split_count: usize) -> Files {
    let (mut properties, tensors) = spec.build_content().unwrap();
    let write_split = |(index, tensors)| {
        let mut properties = std::mem::take(&mut properties);
        properties.set_value("split.no", index);
        properties.set_value("split.count", split_count);
        (format!("{stem}-{:05}-of-{split_count:05}.gguf", index + 1), write_gguf(&properties, tensors))
    };
    tensors.chunks(tensors.len().div_ceil(split_count)).enumerate().map(write_split).collect()
}

fn open_files(files: &Files) -> Result<ModelFile> {
    let mut opener = |name: &str| match files.get(name) {
        Some(bytes) => Ok(crate::bytes::Extent::from_bytes(bytes.clone())),
        None => Err(crate::ModelError::attach_path(name)(std::io::ErrorKind::NotFound.into())),
    };
    let file_names = files.keys().cloned().collect();
    crate::file_set::FileSet { name: "model".into(), source_prefix: String::new(), file_names }
        .read_model(None, &mut opener)
}

fn compute_manifest(model: &ModelFile) -> Manifest {
    model.compute_manifest(&|_| {}).unwrap()
}

#[track_caller]
fn assert_error<T>(result: Result<T>, expected_text: &str) {
    let message = result.err().expect("the operation should fail").to_string();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

/// What a model that was accepted must allow, however damaged its files are.
fn exercise_model(model: &ModelFile) {
    for &key in model.get_header().shards.keys() {
        let byte_count = model.open_shard(key).read_to_end(&mut Vec::new()).unwrap();
        assert_eq!(byte_count as u64, model.get_header().count_shard_bytes(key));
    }
    let tokenizer = Tokenizer::new(&model.get_metadata().vocabulary).unwrap();
    let vocabulary_size = model.get_header().config.vocabulary_size as u32;
    assert!(tokenizer.encode_prompt("é a<|im_end|>").iter().all(|&id| id < vocabulary_size));
}
