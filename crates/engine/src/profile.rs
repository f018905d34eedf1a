//! The memory and the work of a model, computed from its header with the code that later allocates them.

use crate::arena::count_resident_bytes;
use crate::batch::BatchRow;
use crate::head::Head;
use crate::kv_cache::KvGeometry;
use crate::layer::Layer;
use crate::layer::rope::RopeTables;
use crate::layout::{ShardLayout, Storage};
use crate::{EngineError, sampler};
use layerpool_model::{ModelConfig, ModelHeader};
use layerpool_types::{INTERLEAVED_ROWS, ModelProfile, PAGE_TOKENS, ShardKey, ShardProfile};

/// `ModelProfile::scratch_bytes` covers this many calls of `load_shard` at a time.
pub const MAX_CONCURRENT_LOAD_COUNT: usize = 4;

/// The heap memory that describes one tensor: its name, shape and offset, and its share of a `Layer`.
const TENSOR_DESCRIPTOR_BYTES: usize = 256;

/// An operation on float weights takes 2.6 times as long as one on Q8_0 weights with AVX-512, and 1.4 times with AVX2.
const FLOAT_OPERATION_COST: usize = 2;

/// A prefill chunk and the decoding rows beside it.
pub(crate) const MAX_BATCH_ROWS: usize = 256 + INTERLEAVED_ROWS;

/// Narrow models get a smaller chunk, so that buffers scale with the model.
pub(crate) fn choose_max_batch_rows(config: &ModelConfig) -> usize {
    MAX_BATCH_ROWS.min(config.hidden_size.next_multiple_of(PAGE_TOKENS as usize) + INTERLEAVED_ROWS)
}

/// The largest needs of a stage's layers and head, which share one arena.
#[derive(Default)]
pub(crate) struct ArenaSize {
    full_batch_bytes: usize,
    retained_bytes: usize,
    /// Follows the retained bytes.
    interleaved_bytes: usize,
}

impl ArenaSize {
    pub fn include_layer(&mut self, layer: &Layer, config: &ModelConfig, geometry: &KvGeometry) {
        let max_row_count = choose_max_batch_rows(config);
        let count_bytes = |row_count| layer.count_scratch_bytes(config, geometry, row_count);
        self.full_batch_bytes = self.full_batch_bytes.max(count_bytes(max_row_count));
        self.retained_bytes = self.retained_bytes.max(layer.count_retained_bytes(max_row_count - INTERLEAVED_ROWS));
        self.interleaved_bytes = self.interleaved_bytes.max(count_bytes(INTERLEAVED_ROWS));
    }

    pub fn include_head(&mut self, head: &Head) {
        self.interleaved_bytes = self.interleaved_bytes.max(head.count_scratch_bytes());
    }

    pub fn count_bytes(&self) -> usize {
        self.full_batch_bytes.max(self.retained_bytes + self.interleaved_bytes)
    }
}

/// Fails for a model that the engine cannot run.
pub fn build_profile(header: &ModelHeader) -> Result<ModelProfile, EngineError> {
    let config = &header.config;
    let (geometry, max_row_count) = (KvGeometry::from_config(config)?, choose_max_batch_rows(config));
    let head_layout = ShardLayout::new(header, ShardKey::Head)?;
    let (mut arena, mut read_buffer_bytes) = (ArenaSize::default(), head_layout.count_read_buffer_bytes());
    let mut layers = Vec::new();
    for layer_index in 0..config.layer_count as u32 {
        let layout = ShardLayout::new(header, ShardKey::Layer(layer_index))?;
        arena.include_layer(&Layer::new(config, &layout)?, config, &geometry);
        read_buffer_bytes = read_buffer_bytes.max(layout.count_read_buffer_bytes());
        layers.push(ShardProfile {
            attention_operations: (2 * geometry.count_heads() * (geometry.key_width + geometry.value_width)) as u64,
            kv_bytes_per_token: geometry.count_page_bytes() as u64 / u64::from(PAGE_TOKENS),
            ..profile_weights(header, &layout)
        });
    }
    let row_table_bytes = RopeTables::count_bytes(&config.rope, max_row_count) + max_row_count * size_of::<BatchRow>();
    // The head uses the layers' arena, and enlarges it if necessary.
    let arena_bytes = arena.count_bytes();
    arena.include_head(&Head::new(&head_layout)?);
    let head_arena_bytes = arena.count_bytes() - arena_bytes;
    Ok(ModelProfile {
        name: header.name.clone(),
        embedding: profile_weights(header, &ShardLayout::new(header, ShardKey::Embedding)?),
        layers,
        head: profile_weights(header, &head_layout),
        metadata_bytes: header.metadata_bytes,
        expert_count: config.experts.as_ref().map_or(0, |experts| experts.count as u32),
        active_expert_count: config.experts.as_ref().map_or(0, |experts| experts.active_count as u32),
        activation_bytes_per_token: (config.hidden_size * size_of::<f32>()) as u64,
        max_batch_rows: max_row_count as u32,
        scratch_bytes: [arena_bytes, row_table_bytes, MAX_CONCURRENT_LOAD_COUNT * read_buffer_bytes]
            .map(count_resident_bytes)
            .iter()
            .sum(),
        head_scratch_bytes: count_resident_bytes(
            head_arena_bytes + sampler::count_workspace_bytes(config.vocabulary_size),
        ),
        context_limit: config.context_limit,
    })
}

fn profile_weights(header: &ModelHeader, layout: &ShardLayout) -> ShardProfile {
    let mut profile = ShardProfile {
        disk_bytes: header.count_shard_bytes(layout.key),
        resident_bytes: count_resident_bytes(layout.byte_count)
            + (layout.tensors.len() * TENSOR_DESCRIPTOR_BYTES) as u64,
        ..ShardProfile::default()
    };
    for (info, storage) in &layout.tensors {
        let Storage::Matrix(matrix) = storage else { continue };
        let (read_bytes, used_count) = match &header.config.experts {
            Some(experts) if info.name.ends_with("_exps.weight") => (&mut profile.expert_bytes, experts.active_count),
            _ => (&mut profile.shared_read_bytes, matrix.count),
        };
        *read_bytes += (matrix.count * matrix.shape.get_packed_bytes()) as u64;
        let cost = if info.tensor_type.is_quantized() { 1 } else { FLOAT_OPERATION_COST };
        profile.matrix_operations +=
            (2 * cost * used_count * matrix.shape.get_row_count() * matrix.shape.get_column_count()) as u64;
    }
    profile
}
