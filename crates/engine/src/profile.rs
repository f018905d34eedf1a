//! The memory and the work of a model, computed from its header with the code that later allocates them.

use crate::arena::{ALIGNMENT_BYTES, count_resident_bytes};
use crate::encoder::{text::build_encoder_profile, vision::add_image_memory};
use crate::head::Head;
use crate::kv_cache::KvGeometry;
use crate::layer::Layer;
use crate::layout::{Matrix, ShardLayout, Storage};
use crate::shard::count_read_buffer_bytes;
use crate::stage::PredictionWeights;
use crate::state_cache::measure_state;
use crate::workspace::WorkspaceSize;
use crate::{EngineError, sampler};
use layerpool_grammar::count_grammar_worker_bytes;
use layerpool_kernels::GROUP_ROWS;
use layerpool_model::{CacheKind, INDEXED_POOL_SIZE, ModelConfig, ModelHeader};
use layerpool_types::{INTERLEAVED_ROWS, ModelProfile, PAGE_TOKENS, SelectionProfile, ShardKey, ShardProfile, Share};

/// `ModelProfile::scratch_bytes` covers this many calls of `load_shard` at a time.
pub const MAX_CONCURRENT_LOAD_COUNT: usize = 4;

/// The heap memory that describes one tensor: its name, shape and offset, and its share of a `Layer`.
const TENSOR_DESCRIPTOR_BYTES: usize = 256;

/// A merge takes at least 7 bytes of the metadata shard, and up to 28 bytes of memory with its index.
const TOKENIZER_BYTES_PER_METADATA_BYTE: u64 = 4;

/// An operation on float weights takes 2.6 times as long as one on Q8_0 weights with AVX-512, and 1.4 times with AVX2.
const FLOAT_OPERATION_COST: usize = 2;

/// For each element of a state: one multiplication and three multiply-adds.
const DELTA_RULE_OPERATIONS: usize = 7;

/// The rows of a prompt chunk, and of a long one.
const CHUNK_ROWS: usize = 256;
const LONG_CHUNK_ROWS: usize = 512;

/// A prompt chunk and the decode rows beside it.
pub(crate) const MAX_BATCH_ROWS: usize = LONG_CHUNK_ROWS + INTERLEAVED_ROWS;

/// The buffers for long chunks take about 32 times a chunk's activations, which must be small beside one layer.
const MIN_LAYER_TO_CHUNK_RATIO: usize = 128;

/// The workspaces of a stage: first that of its foreground batches, then those of its background layers.
pub(crate) struct WorkspaceSizes(pub Vec<WorkspaceSize>);

impl WorkspaceSizes {
    /// Narrow models get a smaller chunk, so that buffers scale with the model.
    pub fn new(header: &ModelHeader) -> Self {
        let ModelConfig { hidden_size, layer_count, .. } = header.config;
        let chunk_rows = CHUNK_ROWS.min(hidden_size.next_multiple_of(PAGE_TOKENS as usize));
        let layer_bytes = header.count_shard_bytes(ShardKey::Layer(layer_count as u32 - 1)) as usize;
        let row_counts: &[usize] = if header.config.experts.is_none() {
            &[chunk_rows + INTERLEAVED_ROWS]
        } else if layer_bytes < MIN_LAYER_TO_CHUNK_RATIO * LONG_CHUNK_ROWS * hidden_size * size_of::<f32>() {
            &[INTERLEAVED_ROWS, chunk_rows + INTERLEAVED_ROWS]
        } else {
            // A short prompt need not wait for a long chunk's layer.
            &[INTERLEAVED_ROWS, chunk_rows, MAX_BATCH_ROWS]
        };
        Self(row_counts.iter().map(|&max_row_count| WorkspaceSize { max_row_count, arena_bytes: 1 }).collect())
    }

    pub fn include_layer(&mut self, layer: &Layer, config: &ModelConfig, geometry: &KvGeometry) {
        for size in &mut self.0 {
            size.arena_bytes = size.arena_bytes.max(layer.count_scratch_bytes(config, geometry, size.max_row_count));
        }
    }

    pub fn include_head(&mut self, head: &Head) {
        self.0[0].arena_bytes = self.0[0].arena_bytes.max(head.count_scratch_bytes());
    }
}

/// The most rows of a stage's foreground batch, and then of each background layer that it can hold at a time.
pub fn list_workspace_rows(header: &ModelHeader) -> Vec<usize> {
    WorkspaceSizes::new(header).0.iter().map(|size| size.max_row_count).collect()
}

/// Fails for a model that the engine cannot run.
pub fn build_profile(header: &ModelHeader) -> Result<ModelProfile, EngineError> {
    if let Some(profile) = build_encoder_profile(header)? {
        return Ok(profile);
    }
    let config = &header.config;
    let geometry = KvGeometry::from_config(config)?;
    let head_layout = ShardLayout::new(header, ShardKey::Head, Share::WHOLE)?;
    let (mut sizes, mut read_buffer_bytes) =
        (WorkspaceSizes::new(header), count_read_buffer_bytes(header, &head_layout));
    let mut layers = Vec::new();
    for layer_index in 0..config.layer_count as u32 {
        let layout = ShardLayout::new(header, ShardKey::Layer(layer_index), Share::WHOLE)?;
        let layer = Layer::new(config, &layout)?;
        sizes.include_layer(&layer, config, &geometry);
        read_buffer_bytes = read_buffer_bytes.max(count_read_buffer_bytes(header, &layout));
        let profile = add_state_costs(profile_weights(header, &layout), config, layer_index as usize);
        layers.push(add_attention_costs(profile, config, &geometry, layer.cache_kind));
    }
    let prediction = header
        .shards
        .contains_key(&ShardKey::Prediction)
        .then(|| ShardLayout::new(header, ShardKey::Prediction, Share::WHOLE));
    let prediction = prediction.transpose()?;
    read_buffer_bytes =
        read_buffer_bytes.max(prediction.as_ref().map_or(0, |layout| count_read_buffer_bytes(header, layout)));
    let row_table_bytes = sizes.0.iter().map(|size| size.count_row_table_bytes(config)).sum();
    let buffer_bytes = [row_table_bytes, MAX_CONCURRENT_LOAD_COUNT * read_buffer_bytes];
    let scratch_bytes = sizes.0.iter().map(|size| size.arena_bytes).chain(buffer_bytes).map(count_resident_bytes).sum();
    // The head and the prediction layer use the first workspace, and enlarge it if necessary.
    let arena_bytes = sizes.0[0].arena_bytes;
    sizes.include_head(&Head::new(config, &head_layout)?);
    let profile_prediction = |layout: ShardLayout| {
        let config = &PredictionWeights::build_layer_config(config, &layout);
        let (layer, size) = (Layer::new(config, &layout)?, &mut sizes.0[0]);
        size.arena_bytes =
            size.arena_bytes.max(PredictionWeights::new(config, &layout)?.count_arena_bytes(config, &layer)?)
                + PredictionWeights::count_row_values(config) * size_of::<f32>();
        let profile = add_state_costs(profile_weights(header, &layout), config, config.layer_count);
        Ok::<_, EngineError>(add_attention_costs(profile, config, &geometry, layer.cache_kind))
    };
    let prediction = prediction.map(profile_prediction).transpose()?;
    let head_arena_bytes = sizes.0[0].arena_bytes - arena_bytes;
    let profile = ModelProfile {
        name: header.name.clone(),
        embedding: profile_weights(header, &ShardLayout::new(header, ShardKey::Embedding, Share::WHOLE)?),
        layers,
        head: profile_weights(header, &head_layout),
        prediction,
        metadata_bytes: header.metadata_bytes,
        expert_count: config.experts.as_ref().map_or(0, |experts| experts.count as u32),
        active_expert_count: config.experts.as_ref().map_or(0, |experts| experts.active_count as u32),
        activation_bytes_per_token: (config.get_row_width() * size_of::<f32>()) as u64,
        max_batch_rows: sizes.0.iter().fold(0, |rows, size| rows.max(size.max_row_count as u32)),
        scratch_bytes,
        head_scratch_bytes: count_resident_bytes(
            head_arena_bytes + sampler::count_workspace_bytes(config.vocabulary_size),
        ),
        tokenizer_bytes: count_budgeted_bytes(TOKENIZER_BYTES_PER_METADATA_BYTE * header.metadata_bytes),
        is_reranker: false,
        grammar_worker_bytes: count_budgeted_bytes(count_grammar_worker_bytes(config.vocabulary_size)),
        context_limit: config.context_limit,
    };
    add_image_memory(header, profile)
}

/// The process's fixed overhead holds what a byte-level vocabulary needs.
fn count_budgeted_bytes(vocabulary_bytes: u64) -> u64 {
    if vocabulary_bytes < 1 << 20 { 0 } else { vocabulary_bytes }
}

fn add_state_costs(mut profile: ShardProfile, config: &ModelConfig, layer: usize) -> ShardProfile {
    if let Some(delta_net) = config.get_delta_net(layer) {
        let element_count = delta_net.value_head_count * delta_net.key_size * delta_net.value_size;
        let operations = (DELTA_RULE_OPERATIONS * FLOAT_OPERATION_COST * element_count) as u64;
        profile.matrix_operations += operations;
        profile.division.queries.matrix_operations += operations;
    }
    let size = measure_state(config, layer);
    ShardProfile { state_bytes: size.state_bytes as u64, snapshot_bytes: size.snapshot_bytes as u64, ..profile }
}

fn add_attention_costs(
    mut profile: ShardProfile,
    config: &ModelConfig,
    geometry: &KvGeometry,
    kind: CacheKind,
) -> ShardProfile {
    let count_token_bytes = |kind| geometry.count_page_bytes(kind) as u64 / u64::from(PAGE_TOKENS);
    profile.kv_bytes_per_token = count_token_bytes(kind);
    profile.attention_operations = (2 * geometry.count_heads() * (geometry.key_width + geometry.value_width)) as u64;
    let operations_per_position = profile.attention_operations;
    // `count_attention_bytes` counts a window as state.
    let select_window = |position_count: usize| SelectionProfile {
        max_position_count: position_count as u32,
        operations_per_position,
        bytes_per_position: 0,
    };
    let (attention_operations, selection) = match kind {
        CacheKind::Full => return profile,
        CacheKind::Recurrent => Default::default(),
        CacheKind::Windowed { position_count } => (0, select_window(position_count)),
        CacheKind::Indexed | CacheKind::Selected => {
            let indexer = config.indexer.as_ref().filter(|_| kind == CacheKind::Indexed);
            let bytes_per_position = count_token_bytes(CacheKind::Full);
            let selection = SelectionProfile { bytes_per_position, ..select_window(geometry.max_attended_count) };
            (indexer.map_or(0, |indexer| 2 * indexer.head_count * indexer.key_size), selection)
        }
        CacheKind::Pooled { pool_size } => {
            let attention = config.compressed_attention.as_ref().expect("only compressed attention has pools");
            if pool_size == INDEXED_POOL_SIZE {
                let (position_count, key_count) =
                    (attention.selected_count * pool_size, attention.selected_count + attention.window_positions);
                let selection = SelectionProfile {
                    max_position_count: position_count as u32,
                    operations_per_position: operations_per_position * key_count as u64 / position_count as u64,
                    bytes_per_position: count_token_bytes(CacheKind::Full),
                };
                (2 * attention.index_head_count * attention.index_key_size / pool_size, selection)
            } else {
                (operations_per_position as usize / pool_size, select_window(attention.window_positions))
            }
        }
    };
    ShardProfile { attention_operations: attention_operations as u64, selection, ..profile }
}

pub(crate) fn profile_weights(header: &ModelHeader, layout: &ShardLayout) -> ShardProfile {
    let mut profile = ShardProfile {
        disk_bytes: header.count_shard_bytes(layout.key),
        resident_bytes: count_resident_bytes(layout.byte_count)
            + (layout.tensors.len() * TENSOR_DESCRIPTOR_BYTES) as u64,
        division: layout.slices.create_division(),
        ..ShardProfile::default()
    };
    let mut padding_bytes = 0;
    for (info, storage) in &layout.tensors {
        let experts = header.config.experts.as_ref().filter(|_| info.name.ends_with("_exps.weight"));
        let (resident_bytes, read_bytes, operations) = match storage {
            Storage::Table => continue,
            Storage::Vector(vector) => (vector.length * size_of::<f32>(), 0, 0),
            Storage::Matrix(Matrix { shape, count, .. }) => {
                let cost = if info.tensor_type.is_quantized() { 1 } else { FLOAT_OPERATION_COST };
                let used_count = experts.map_or(*count, |experts| count / experts.count * experts.active_count);
                let packed_bytes = count * shape.get_packed_bytes();
                (packed_bytes, packed_bytes, 2 * cost * used_count * shape.get_row_count() * shape.get_column_count())
            }
        };
        *(if experts.is_some() { &mut profile.expert_bytes } else { &mut profile.shared_read_bytes }) +=
            read_bytes as u64;
        profile.matrix_operations += operations as u64;
        let Some(group) = layout.slices.find_group(&info.name, &mut profile.division) else { continue };
        group.disk_bytes += info.byte_count;
        group.resident_bytes += resident_bytes as u64;
        group.read_bytes += read_bytes as u64;
        group.matrix_operations += operations as u64;
        padding_bytes += ALIGNMENT_BYTES;
        // The heads of a share may end inside a group of rows.
        if let (Storage::Matrix(matrix), &[_, row_count]) = (storage, &info.shape[..])
            && !row_count.is_multiple_of(group.part_count as usize * GROUP_ROWS)
        {
            padding_bytes += matrix.shape.get_group_bytes();
        }
    }
    if padding_bytes > 0 {
        profile.division.padding_bytes = padding_bytes as u64 + count_resident_bytes(1);
    }
    profile
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_kernels::TensorType;
    use layerpool_model::SyntheticSpec;
    use rand::{Rng, SeedableRng};

    #[test]
    fn the_profile_of_a_share_equals_what_its_layout_and_cache_allocate() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let architectures =
            ["llama", "qwen2", "minimax-m2", "deepseek2", "glm-dsa", "gpt-oss", "qwen35moe", "deepseek4", "glm5-next"];
        for (architecture, tensor_type) in
            architectures.into_iter().flat_map(|name| [TensorType::Q8_0, TensorType::F16].map(|each| (name, each)))
        {
            let small =
                SyntheticSpec { tensor_type, vocabulary_size: 1000, ..SyntheticSpec::build_small(architecture) };
            let model = SyntheticSpec { head_count: 12, kv_head_count: 4, feed_forward_size: 160, ..small }
                .open_model()
                .unwrap();
            let (header, config) = (model.get_header(), &model.get_header().config);
            let (profile, geometry) = (build_profile(header).unwrap(), KvGeometry::from_config(config).unwrap());
            let weights =
                Vec::from_iter((0..6).map(|_| random.random_range(0.0..1.0) * random.random_range(0.0..1.0) + 0.001));
            for share in Share::divide_whole(&weights) {
                let layers = (0..config.layer_count as u32).map(|layer| {
                    (ShardKey::Layer(layer), profile.select_layer_share(layer, share), &profile.layers[layer as usize])
                });
                for (key, expected, whole) in
                    layers.chain([(ShardKey::Head, profile.select_head_share(share), &profile.head)])
                {
                    let (layout, case) =
                        (ShardLayout::new(header, key, share).unwrap(), format!("{architecture}, {key:?}, {share:?}"));
                    let disk_bytes = layout.slices.select_bytes(header.get_tensors(key)).count_selected_bytes();
                    // The profile counts the descriptors of tensors that a share may lack.
                    let descriptor_bytes = (header.get_tensors(key).len() * TENSOR_DESCRIPTOR_BYTES) as u64;
                    let resident_bytes = count_resident_bytes(layout.byte_count) + descriptor_bytes;
                    let max_slack = whole.division.padding_bytes + count_resident_bytes(1);
                    for (actual, bound) in
                        [(disk_bytes, expected.disk_bytes), (resident_bytes, expected.resident_bytes)]
                    {
                        assert!(
                            (actual..=actual + 2 * max_slack).contains(&bound),
                            "{case}: {actual} bytes, bound {bound}"
                        );
                    }
                    let ShardKey::Layer(layer) = key else { continue };
                    let held = geometry.select_heads(&layout.slices);
                    let whole_layout = ShardLayout::new(header, key, Share::WHOLE).unwrap();
                    for row_count in list_workspace_rows(header) {
                        let [actual, bound] =
                            [(&layout, &held), (&whole_layout, &geometry)].map(|(layout, geometry)| {
                                Layer::new(config, layout).unwrap().count_scratch_bytes(config, geometry, row_count)
                            });
                        assert!(actual <= bound, "{case}: {actual} bytes of scratch memory, bound {bound}");
                    }
                    let page_bytes = held.count_page_bytes(config.get_cache_kind(layer as usize)) as u64;
                    let state_bytes = held.kv_head_count.min(1) * measure_state(config, layer as usize).state_bytes;
                    assert_eq!(page_bytes, expected.kv_bytes_per_token * u64::from(PAGE_TOKENS), "{case}");
                    assert_eq!(state_bytes as u64, expected.state_bytes, "{case}");
                }
            }
        }
    }
}
