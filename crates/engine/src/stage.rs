//! A range of layers with their cache and scratch memory.

use crate::arena::{Arena, reserve_buffer};
use crate::batch::{Batch, BatchLimits, BatchRow, Segment};
use crate::error::ensure_argument;
use crate::head::Head;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::attention_plan::{AttentionPlan, count_partial_values};
use crate::layer::rope::RopeTables;
use crate::layer::step::Step;
use crate::layer::{Layer, LayerContext};
use crate::layout::ShardLayout;
use crate::profile::{ArenaSize, choose_max_batch_rows};
use crate::{ComputePool, EngineError, LoadedShard, Sampler};
use layerpool_model::{GrammarCompiler, ModelConfig, ModelHeader, Tokenizer, Vocabulary};
use layerpool_platform::HugePageBuffer;
use layerpool_types::{INTERLEAVED_ROWS, SamplingParameters, ShardKey};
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
    grammar_compiler: Option<GrammarCompiler>,
    cache: KvCache,
    rope: RopeTables,
    batch_rows: Vec<BatchRow>,
    scratch: HugePageBuffer,
    suspended: Option<SuspendedLayer>,
}

/// A layer of which `run_layer_step` has run some steps.
#[derive(Clone, Copy)]
struct SuspendedLayer {
    layer: u32,
    row_count: usize,
    next_step_index: usize,
    /// The start of `scratch`, which other batches leave alone.
    retained_bytes: usize,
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
        let mut arena = ArenaSize::default();
        layers.iter().for_each(|(layer, _)| arena.include_layer(layer, &config, &geometry));
        head.iter().for_each(|(head, _)| arena.include_head(head));
        Ok(Self {
            limits: BatchLimits { hidden_size: config.hidden_size, max_row_count, page_count },
            embedding: find_shard(ShardKey::Embedding),
            cache: KvCache::new(geometry, layers.len(), page_count as usize)?,
            rope: RopeTables::new(&config.rope, max_row_count),
            batch_rows: Vec::with_capacity(max_row_count),
            scratch: reserve_buffer(arena.count_bytes())?,
            suspended: None,
            grammar_compiler: None,
            config,
            layer_range,
            layers,
            head,
        })
    }

    /// Lets the samplers of a stage that has the head apply grammars.
    pub fn with_vocabulary(mut self, vocabulary: &Vocabulary) -> Result<Self, EngineError> {
        if self.head.is_some() {
            self.grammar_compiler = Some(GrammarCompiler::new(Arc::new(Tokenizer::new(vocabulary)?)));
        }
        Ok(self)
    }

    pub fn create_sampler(&self, parameters: SamplingParameters) -> Sampler {
        Sampler::new(parameters, self.grammar_compiler.as_ref())
    }

    /// The values in one row of activations.
    pub fn get_hidden_size(&self) -> usize {
        self.config.hidden_size
    }

    pub fn get_vocabulary_size(&self) -> usize {
        self.config.vocabulary_size
    }

    /// Equals `ModelProfile::max_batch_rows`.
    /// The limit of `run_layers`, which is lower between two steps of a layer.
    pub fn get_max_batch_rows(&self) -> usize {
        if self.suspended.is_some() { INTERLEAVED_ROWS } else { self.limits.max_row_count }
    }

    pub fn get_layer_range(&self) -> Range<u32> {
        self.layer_range.clone()
    }

    /// Bytes of one KV page in one layer.
    pub fn get_layer_page_bytes(&self) -> usize {
        self.cache.geometry.count_page_bytes()
    }

    pub fn access_page(&mut self, page: u32, access: crate::PageAccess) -> Result<(), EngineError> {
        self.cache.access_page(page as usize, access)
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
        self.check_layers(&layers)?;
        self.run_batch(pool, layers, segments, None)
    }

    /// Runs the next step of `layer`, and returns whether it was the last. Until then, each call gets the same
    /// `segments`, of at most `INTERLEAVED_ROWS` fewer rows than a full batch. Other sequences may run in between.
    pub fn run_layer_step(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        segments: &mut [Segment],
    ) -> Result<bool, EngineError> {
        let layers = layer..layer.saturating_add(1);
        self.check_layers(&layers)?;
        let (weights, _) = &self.layers[(layer - self.layer_range.start) as usize];
        let row_count =
            segments.iter().map(|segment| segment.activations.len()).sum::<usize>() / self.config.hidden_size;
        let state = self.suspended.unwrap_or_else(|| SuspendedLayer {
            layer,
            row_count,
            next_step_index: 0,
            retained_bytes: weights.count_retained_bytes(row_count),
        });
        ensure_argument!(
            (state.layer, state.row_count) == (layer, row_count),
            "a step has {row_count} rows at layer {layer}; expected {} rows at layer {}",
            state.row_count,
            state.layer
        );
        let step = Step::select_by_index(state.next_step_index, row_count, weights.has_experts());
        self.run_batch(pool, layers, segments, Some(&step))?;
        let is_last = matches!(step, Step::FeedForward(part) if part.is_last());
        self.suspended = (!is_last).then_some(SuspendedLayer { next_step_index: state.next_step_index + 1, ..state });
        Ok(is_last)
    }

    /// Forgets the steps of an unfinished layer. Its rows have no defined values.
    pub fn abandon_layer(&mut self) {
        self.suspended = None;
    }

    fn count_retained_bytes(&self) -> usize {
        self.suspended.map_or(0, |suspended| suspended.retained_bytes)
    }

    fn check_layers(&self, layers: &Range<u32>) -> Result<(), EngineError> {
        let stage_range = &self.layer_range;
        ensure_argument!(
            stage_range.start <= layers.start && layers.end <= stage_range.end,
            "layers {layers:?} are not inside the stage's layers {stage_range:?}"
        );
        Ok(())
    }

    /// Runs one step of `layers`, or all of them.
    fn run_batch(
        &mut self,
        pool: &mut ComputePool,
        layers: Range<u32>,
        segments: &mut [Segment],
        step: Option<&Step>,
    ) -> Result<(), EngineError> {
        let (max_row_count, arena_start) = match step {
            Some(_) => (self.limits.max_row_count - INTERLEAVED_ROWS, 0),
            None => (self.get_max_batch_rows(), self.count_retained_bytes()),
        };
        let mut batch = Batch::new(segments, &BatchLimits { max_row_count, ..self.limits }, &mut self.batch_rows)?;
        let row_count = batch.get_rows().len();
        if row_count == 0 {
            return Ok(());
        }
        let rows = if let Some(Step::Attention(rows)) = step { rows.clone() } else { 0..row_count };
        batch.retain_rows(rows.clone());
        self.rope.update_rows(pool.get_isa(), rows.start, batch.get_rows());
        let mut attention_plan = AttentionPlan::new(self.cache.geometry);
        let max_partial_length = count_partial_values(&self.cache.geometry, self.config.context_limit);
        attention_plan.add_spans(batch.list_spans(), pool.get_thread_count(), max_partial_length);
        for layer_index in layers.map(|layer| (layer - self.layer_range.start) as usize) {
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
            let arena = Arena::new(&mut self.scratch[arena_start..]);
            match step {
                Some(step) => layer.run_step(&mut context, arena, row_count, step),
                None => layer.run_rows(&mut context, arena),
            }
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
        let retained_bytes = self.count_retained_bytes();
        let arena = Arena::new(&mut self.scratch[retained_bytes..]);
        head.compute_logits(pool, &self.config, &shard.weights, arena, rows, receive_logits);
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
