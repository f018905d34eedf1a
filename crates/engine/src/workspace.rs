//! The working memory of one batch's pass through layers.

use crate::arena::{Arena, reserve_buffer};
use crate::batch::{Batch, BatchLimits, BatchRow, Segment};
use crate::error::ensure_argument;
use crate::kv_cache::LayerCache;
use crate::layer::attention_plan::{AttentionPlan, count_partial_values};
use crate::layer::rope::RopeTables;
use crate::layer::{Layer, LayerContext};
use crate::{Block, ComputePool, EngineError, LoadedShard, TermSums};
use layerpool_model::{CacheKind, ModelConfig};
use layerpool_platform::HugePageBuffer;
use layerpool_types::ShardKey;
use std::sync::Arc;

/// What all passes of a stage read.
pub(crate) struct StageLayers {
    pub config: ModelConfig,
    pub layers: Vec<(Layer, Arc<LoadedShard>)>,
    pub page_count: u32,
    /// `LayerContext::only_stores`.
    pub only_stores: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct WorkspaceSize {
    pub max_row_count: usize,
    pub arena_bytes: usize,
}

impl WorkspaceSize {
    pub fn count_row_table_bytes(&self, config: &ModelConfig) -> usize {
        RopeTables::count_bytes(&config.rope, self.max_row_count) + self.max_row_count * size_of::<BatchRow>()
    }
}

/// What a batch computes of a layer.
pub(crate) enum LayerPass<'a, 'b> {
    Whole,
    /// The held terms of one block, into the sums of each segment.
    Terms(Block, &'a mut [&'b mut TermSums]),
}

pub(crate) struct Workspace {
    pub max_row_count: usize,
    rope: RopeTables,
    batch_rows: Vec<BatchRow>,
    scratch: HugePageBuffer,
}

impl Workspace {
    pub fn new(config: &ModelConfig, size: WorkspaceSize) -> Result<Self, EngineError> {
        Ok(Self {
            max_row_count: size.max_row_count,
            rope: RopeTables::new(&config.rope, size.max_row_count),
            batch_rows: Vec::with_capacity(size.max_row_count),
            scratch: reserve_buffer(size.arena_bytes)?,
        })
    }

    pub fn reserve_arena(&mut self, byte_count: usize) -> Result<(), EngineError> {
        if byte_count > self.scratch.len() {
            self.scratch = reserve_buffer(byte_count)?;
        }
        Ok(())
    }

    pub fn open_arena(&mut self) -> Arena<'_> {
        Arena::new(&mut self.scratch)
    }

    /// `layer_index` counts from the stage's first layer, and `cache` is that layer's.
    pub fn run_layer(
        &mut self,
        pool: &mut ComputePool,
        stage: &StageLayers,
        (layer_index, cache): (usize, LayerCache),
        segments: &mut [Segment],
        mut pass: LayerPass,
    ) -> Result<(), EngineError> {
        let &StageLayers { ref config, ref layers, page_count, only_stores } = stage;
        let limits = BatchLimits { config, max_row_count: self.max_row_count, page_count };
        match &mut pass {
            LayerPass::Whole => {
                let share = layers[layer_index].1.layout.slices.share;
                ensure_argument!(share.is_whole(), "a stage with a share of {share} cannot run a layer alone");
            }
            LayerPass::Terms(_, outputs) => {
                let (output_count, segment_count) = (outputs.len(), segments.len());
                ensure_argument!(
                    output_count == segment_count,
                    "sums has {output_count} entries; expected {segment_count}"
                );
                outputs.iter_mut().for_each(|sums| sums.remove_rows());
            }
        }
        let mut batch = Batch::new(segments, &limits, &mut self.batch_rows)?;
        if batch.get_rows().is_empty() {
            return Ok(());
        }
        let mut attention_plan = AttentionPlan::new(cache.geometry);
        let has_attention = !matches!(pass, LayerPass::Terms(Block::FeedForward, _));
        if has_attention {
            let (layer, shard) = &layers[layer_index];
            if layer.cache_kind == CacheKind::Selected {
                batch.check_selections(&cache.geometry)?;
            }
            cache.states.check_batch(&batch)?;
            self.rope.update_rows(pool.get_isa(), config, &batch);
            attention_plan.skips_first_position = shard.get_key() == ShardKey::Prediction;
            let has_heads = !shard.layout.slices.query_heads.held.is_empty();
            if has_heads && matches!(layer.cache_kind, CacheKind::Full | CacheKind::Indexed | CacheKind::Selected) {
                let max_partial_length = count_partial_values(&cache.geometry, config.context_limit);
                attention_plan.add_spans(batch.list_spans(), pool.get_phase_thread_count(), max_partial_length);
            }
        }
        let ((layer, shard), (next_layer, next_shard)) =
            (&layers[layer_index], &layers[(layer_index + 1) % layers.len()]);
        let mut context = LayerContext {
            pool,
            config,
            weights: &shard.weights,
            shard,
            batch: &mut batch,
            cache,
            rope: &self.rope,
            attention_plan: &attention_plan,
            next_layer: (next_layer, &next_shard.weights),
            only_stores,
        };
        let arena = Arena::new(&mut self.scratch);
        match pass {
            LayerPass::Whole => layer.run_rows(&mut context, arena)?,
            LayerPass::Terms(block, outputs) => layer.compute_terms(&mut context, arena, block, outputs)?,
        }
        if has_attention {
            context.cache.states.record_batch(context.batch);
        }
        Ok(())
    }
}
