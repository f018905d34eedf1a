//! Validates the tensors of any format against the configuration and groups them into shards.

use crate::architecture::Architecture;
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::expert_groups::restore_expert_groups;
use crate::expert_table::{is_expert_table, restrict_entries};
use crate::fused_tensors::split_fused_tensors;
use crate::properties::Properties;
use crate::tensor_list::{ExpectedTensor, list_tensors, list_weight_shards, qualify_name};
use crate::vision::StoredTower;
use crate::{
    ModelConfig, ModelError, ModelFile, ModelHeader, ModelMetadata, Result, RopeLayout, SamplingDefaults, TensorInfo,
};
use layerpool_kernels::TensorType;
use layerpool_tokenizer::Vocabulary;
use layerpool_types::ShardKey;
use std::collections::BTreeMap;

pub const DEFAULT_TEMPLATE_NAME: &str = "default";

#[derive(Clone)]
pub struct StoredTensor {
    pub tensor_type: TensorType,
    /// Innermost dimension first.
    pub shape: Vec<usize>,
    pub data: Extent,
}

/// Tensors by their qualified GGUF names.
pub type StoredTensors = BTreeMap<String, StoredTensor>;

/// What a format's reader produces.
pub struct StoredModel {
    pub name: String,
    pub architecture: &'static Architecture,
    /// GGUF keys without the architecture prefix.
    pub hyperparameters: Properties,
    pub rope_layout: RopeLayout,
    pub tensors: StoredTensors,
    pub vocabulary: Vocabulary,
    /// By name. The usual one is [`DEFAULT_TEMPLATE_NAME`].
    pub chat_templates: BTreeMap<String, String>,
    pub sampling: SamplingDefaults,
    pub tower: Option<StoredTower>,
    pub former_defaults: crate::FormerDefaults,
}

/// The size of the tensor `name`. Fails for an empty or oversized shape, and for a partial block.
pub fn count_tensor_bytes(name: &str, tensor_type: TensorType, shape: &[usize]) -> Result<u64> {
    let count_bytes = || {
        let (&column_count, outer_shape) = shape.split_first()?;
        let row_bytes = tensor_type.get_row_bytes(column_count)? as u64;
        outer_shape.iter().try_fold(row_bytes, |byte_count, &size| byte_count.checked_mul(size as u64))
    };
    let byte_count = count_bytes().filter(|&byte_count| byte_count > 0);
    byte_count.ok_or_else(|| invalid!("tensor {name:?} of type {tensor_type} cannot have the shape {shape:?}"))
}

pub fn assemble_model(model: StoredModel) -> Result<ModelFile> {
    let StoredModel {
        former_defaults,
        name,
        architecture,
        hyperparameters,
        rope_layout,
        mut tensors,
        mut vocabulary,
        mut chat_templates,
        sampling,
        mut tower,
    } = model;
    let embedding =
        tensors.get("token_embd.weight").ok_or_else(|| invalid!("tensor \"token_embd.weight\" is missing"))?.clone();
    let vocabulary_size = embedding.shape.get(1).copied().unwrap_or(1);
    vocabulary.pad_tokens(vocabulary_size)?;
    tensors.entry("output.weight".to_owned()).or_insert(embedding);
    let rope_divisors = tensors.remove("rope_freqs.weight").map(read_rope_divisors).transpose()?;
    let mut config =
        architecture.read_config(&hyperparameters, vocabulary_size, rope_layout, rope_divisors.as_deref())?;
    if !hyperparameters.0.contains_key("expert_group_count") {
        restore_expert_groups(&mut config, &vocabulary);
    }

    let (mut shards, mut extents) = (BTreeMap::new(), BTreeMap::new());
    for key in Vec::from_iter(list_weight_shards(&config)) {
        let (mut infos, mut extent) = take_shard(&config, key, list_tensors(architecture, &config, key), &mut tensors)?;
        if let Some(tower) = tower.take_if(|_| key == ShardKey::Embedding) {
            let (tower_infos, tower_parts) = tower.assemble_tower(&mut config)?;
            infos.extend(tower_infos);
            extent = Extent::concatenate_parts([extent].into_iter().chain(tower_parts));
        }
        shards.insert(key, infos);
        extents.insert(key, extent);
    }
    if let Some((infos, extent)) = take_prediction_layer(architecture, &config, &mut tensors) {
        shards.insert(ShardKey::Prediction, infos);
        extents.insert(ShardKey::Prediction, extent);
    }
    refuse_remaining_tensors(tensors)?;

    let header = ModelHeader { name, config, shards, metadata_bytes: 0 };
    let chat_template = chat_templates.remove(DEFAULT_TEMPLATE_NAME);
    let (named_chat_templates, embedding_settings) = (chat_templates, Default::default());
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
    Ok(ModelFile::new(metadata, extents).with_former_defaults(former_defaults))
}

/// Removes `expected_tensors`, which have the names of the shard `key`, from `tensors`.
fn take_shard(
    config: &ModelConfig,
    key: ShardKey,
    expected_tensors: Vec<ExpectedTensor>,
    tensors: &mut StoredTensors,
) -> Result<(Vec<TensorInfo>, Extent)> {
    split_fused_tensors(config, key, &expected_tensors, tensors)?;
    let (mut infos, mut parts) = (Vec::new(), Vec::new());
    for expected in expected_tensors {
        let full_name = qualify_name(key, &expected.name);
        let Some(mut tensor) = tensors.remove(&full_name) else {
            require!(!expected.is_required, "tensor {full_name:?} is missing");
            continue;
        };
        require_shape(&full_name, &tensor, &expected.shape)?;
        if let Some(experts) = config.experts.as_ref().filter(|_| is_expert_table(&full_name)) {
            restrict_entries(&mut tensor, experts.count);
        }
        let byte_count = tensor.data.get_length();
        infos.push(TensorInfo {
            name: expected.name,
            tensor_type: tensor.tensor_type,
            shape: expected.shape,
            byte_count,
        });
        parts.push(tensor.data);
    }
    Ok((infos, Extent::concatenate_parts(parts)))
}

/// The layer changes no output, so a model with an unsupported one runs without it.
fn take_prediction_layer(
    architecture: &Architecture,
    config: &ModelConfig,
    tensors: &mut StoredTensors,
) -> Option<(Vec<TensorInfo>, Extent)> {
    let key = ShardKey::Layer(config.layer_count as u32);
    let prefix = qualify_name(key, "");
    let mut tensors = StoredTensors::from_iter(tensors.extract_if(.., |name, _| name.starts_with(&prefix)));
    tensors.first_key_value()?;
    let shard = take_shard(config, key, list_tensors(architecture, config, ShardKey::Prediction), &mut tensors);
    shard
        .and_then(|shard| refuse_remaining_tensors(tensors).map(|()| shard))
        .inspect_err(report_unused_prediction_layer)
        .ok()
}

pub fn report_unused_prediction_layer(error: &ModelError) {
    tracing::warn!("the model's prediction layer is not used: {error}");
}

/// Ignoring a tensor would compute a different model.
fn refuse_remaining_tensors(tensors: StoredTensors) -> Result<()> {
    tensors.into_keys().next().map_or(Ok(()), |name| Err(ModelError::refuse_feature("tensor", name)))
}

/// Writers omit outer dimensions of size one.
pub fn require_shape(name: &str, tensor: &StoredTensor, expected: &[usize]) -> Result<()> {
    let is_equal = expected.strip_prefix(&tensor.shape[..]).is_some_and(|outer| outer.iter().all(|&size| size == 1));
    require!(is_equal, "tensor {name:?} has the shape {:?}; expected {expected:?}", tensor.shape);
    Ok(())
}

fn read_rope_divisors(tensor: StoredTensor) -> Result<Vec<f32>> {
    require_shape("rope_freqs.weight", &tensor, &tensor.shape[..1])?;
    let bytes = tensor.data.read_all("rope_freqs.weight", 4096)?;
    let mut divisors = vec![0.0; tensor.shape[0]];
    tensor.tensor_type.dequantize_row(&bytes, &mut divisors);
    Ok(divisors)
}
