//! A range of layers with their cache and scratch memory.

use crate::arena::{Arena, reserve_buffer};
use crate::batch::{Batch, BatchLimits, BatchRow, Segment};
use crate::error::ensure_argument;
use crate::head::Head;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::attention_plan::{AttentionPlan, count_partial_values};
use crate::layer::rope::RopeTables;
use crate::layer::{Layer, LayerContext};
use crate::layout::ShardLayout;
use crate::profile::choose_max_batch_rows;
use crate::{ComputePool, EngineError, LoadedShard};
use layerpool_model::{ModelConfig, ModelHeader};
use layerpool_platform::HugePageBuffer;
use layerpool_types::ShardKey;
use std::ops::Range;
use std::sync::Arc;

/// Runs consecutive layers of a model. No method but `new` allocates.
pub struct StageModel {
    config: ModelConfig,
    limits: BatchLimits,
    layer_range: Range<u32>,
    embedding: Option<Arc<LoadedShard>>,
    layers: Vec<(Layer, Arc<LoadedShard>)>,
    head: Option<(Head, Arc<LoadedShard>)>,
    cache: KvCache,
    rope: RopeTables,
    batch_rows: Vec<BatchRow>,
    scratch: HugePageBuffer,
}

impl StageModel {
    /// Reserves `page_count` KV pages for each layer of `layer_range`. `shards` has those layers in any order, and
    /// the embedding and the head if `embed_tokens` and `compute_logits` will be called.
    pub fn new(
        header: &ModelHeader,
        layer_range: Range<u32>,
        shards: Vec<Arc<LoadedShard>>,
        page_count: u32,
    ) -> Result<Self, EngineError> {
        ensure_argument!(page_count > 0, "page_count is 0; expected at least 1");
        let config = header.config.clone();
        for shard in &shards {
            if shard.layout != ShardLayout::new(header, shard.get_key())? {
                return Err(EngineError::MissingShard(shard.get_key()));
            }
        }
        let find_shard = |key| shards.iter().find(|shard| shard.get_key() == key).cloned();
        let layers = layer_range.clone().map(ShardKey::Layer).map(|key| {
            let shard = find_shard(key).ok_or(EngineError::MissingShard(key))?;
            Ok((Layer::new(&config, &shard.layout)?, shard))
        });
        let layers = layers.collect::<Result<Vec<_>, EngineError>>()?;
        let head =
            find_shard(ShardKey::Head).map(|shard| Head::new(&shard.layout).map(|head| (head, shard))).transpose()?;

        let (geometry, max_row_count) = (KvGeometry::from_config(&config)?, choose_max_batch_rows(&config));
        let layer_bytes = layers.iter().map(|(layer, _)| layer.count_scratch_bytes(&config, &geometry, max_row_count));
        let scratch_bytes = layer_bytes.chain(head.iter().map(|(head, _)| head.count_scratch_bytes())).max();
        Ok(Self {
            limits: BatchLimits { hidden_size: config.hidden_size, max_row_count, page_count },
            embedding: find_shard(ShardKey::Embedding),
            cache: KvCache::new(geometry, layers.len(), page_count as usize)?,
            rope: RopeTables::new(&config.rope, max_row_count),
            batch_rows: Vec::with_capacity(max_row_count),
            scratch: reserve_buffer(scratch_bytes.unwrap_or(0))?,
            config,
            layer_range,
            layers,
            head,
        })
    }

    /// The values in one row of activations.
    pub fn get_hidden_size(&self) -> usize {
        self.config.hidden_size
    }

    pub fn get_vocabulary_size(&self) -> usize {
        self.config.vocabulary_size
    }

    /// Equals `ModelProfile::max_batch_rows`.
    pub fn get_max_batch_rows(&self) -> usize {
        self.limits.max_row_count
    }

    pub fn get_layer_range(&self) -> Range<u32> {
        self.layer_range.clone()
    }

    /// Writes one row of `activations` for each token.
    pub fn embed_tokens(&self, tokens: &[u32], activations: &mut [f32]) -> Result<(), EngineError> {
        let shard = self.embedding.as_ref().ok_or(EngineError::MissingShard(ShardKey::Embedding))?;
        let ModelConfig { hidden_size, vocabulary_size, embedding_scale, .. } = self.config;
        let (length, token_count) = (activations.len(), tokens.len());
        ensure_argument!(
            length == token_count * hidden_size,
            "activations has {length} values; expected {token_count} rows of hidden_size {hidden_size}"
        );
        let last_token = tokens.iter().max().map_or(0, |&token| token as usize);
        ensure_argument!(
            last_token < vocabulary_size,
            "token {last_token} is not below vocabulary_size {vocabulary_size}"
        );
        let (table, _) = &shard.layout.tensors[0];
        let row_bytes = table.byte_count as usize / vocabulary_size;
        for (&token, row) in tokens.iter().zip(activations.chunks_exact_mut(hidden_size)) {
            table.tensor_type.dequantize_row(&shard.weights[token as usize * row_bytes..][..row_bytes], row);
            row.iter_mut().for_each(|value| *value *= embedding_scale);
        }
        Ok(())
    }

    /// Runs `layers`, which are absolute indexes inside the stage's range, on up to `get_max_batch_rows` rows. Each
    /// layer stores the keys and values of all rows before any row attends. Calling it per layer costs no more.
    pub fn run_layers(
        &mut self,
        pool: &mut ComputePool,
        layers: Range<u32>,
        segments: &mut [Segment],
    ) -> Result<(), EngineError> {
        let stage_range = &self.layer_range;
        ensure_argument!(
            stage_range.start <= layers.start && layers.end <= stage_range.end,
            "layers {layers:?} are not inside the stage's layers {stage_range:?}"
        );
        let mut batch = Batch::new(segments, &self.limits, &mut self.batch_rows)?;
        if batch.get_rows().is_empty() {
            return Ok(());
        }
        self.rope.update_rows(pool.get_isa(), batch.get_rows());
        let mut attention_plan = AttentionPlan::new(self.cache.geometry);
        let max_partial_length = count_partial_values(&self.cache.geometry, self.config.context_limit);
        attention_plan.add_spans(batch.list_spans(), pool.get_thread_count(), max_partial_length);
        for layer_index in layers.map(|layer| (layer - stage_range.start) as usize) {
            let (layer, shard) = &self.layers[layer_index];
            let (next_layer, next_shard) = &self.layers[(layer_index + 1) % self.layers.len()];
            let mut context = LayerContext {
                pool,
                config: &self.config,
                weights: &shard.weights,
                batch: &mut batch,
                cache: self.cache.get_layer(layer_index),
                rope: &self.rope,
                attention_plan: &attention_plan,
                next_layer: (next_layer, &next_shard.weights),
            };
            layer.run_rows(&mut context, Arena::new(&mut self.scratch));
        }
        Ok(())
    }

    /// Calls `receive_logits(row_index, logits)` for each of any number of `rows`, in order. A row is the output of
    /// the model's last layer.
    pub fn compute_logits(
        &mut self,
        pool: &mut ComputePool,
        rows: &[&[f32]],
        receive_logits: impl FnMut(usize, &[f32]),
    ) -> Result<(), EngineError> {
        let (head, shard) = self.head.as_ref().ok_or(EngineError::MissingShard(ShardKey::Head))?;
        let hidden_size = self.config.hidden_size;
        for row in rows {
            ensure_argument!(
                row.len() == hidden_size,
                "a row has {} values; expected hidden_size {hidden_size}",
                row.len()
            );
        }
        head.compute_logits(pool, &self.config, &shard.weights, Arena::new(&mut self.scratch), rows, receive_logits);
        Ok(())
    }

    /// Copies a KV page in all of the stage's layers.
    pub fn copy_page(&mut self, source_page: u32, destination_page: u32) -> Result<(), EngineError> {
        let page_count = self.limits.page_count;
        ensure_argument!(
            source_page.max(destination_page) < page_count,
            "source_page {source_page} or destination_page {destination_page} is not below page_count {page_count}"
        );
        self.cache.copy_page(source_page as usize, destination_page as usize);
        Ok(())
    }
}
