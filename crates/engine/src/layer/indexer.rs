//! The indexer of sparse attention, which selects the positions that each row attends to.

use super::LayerContext;
use super::selector::Selector;
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use layerpool_kernels::apply_layer_norm;
use layerpool_model::IndexerConfig;

pub(super) struct Indexer {
    key: Matrix,
    key_norm: Vector,
    key_norm_bias: Vector,
    norm_epsilon: f32,
    selector: Selector,
}

impl Indexer {
    pub fn new(config: &IndexerConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self {
            key: layout.require_matrix("indexer.attn_k.weight")?,
            key_norm: layout.require_vector("indexer.k_norm.weight")?,
            key_norm_bias: layout.require_vector("indexer.k_norm.bias")?,
            norm_epsilon: config.norm_epsilon,
            selector: Selector::new(layout, config.selected_count, 1)?,
        })
    }

    fn take_keys<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> Rows<'a, f32> {
        arena.take_rows(row_count, self.key_norm.length)
    }

    pub fn count_scratch_bytes(&self, row_count: usize) -> usize {
        Arena::measure_bytes(|arena| (self.take_keys(arena, row_count), self.selector.take_buffers(arena, row_count)))
    }

    /// Stores each row's key, and replaces the selection of each row that sees more than `selected_count` positions.
    pub fn update_selections(
        &self,
        context: &mut LayerContext,
        mut arena: Arena,
        input: &InputRows,
        compressed_queries: &InputRows,
    ) {
        let (isa, weights, rope, rows) =
            (context.pool.get_isa(), context.weights, context.rope, context.batch.get_rows());
        let (mut keys, key_width) = (self.take_keys(&mut arena, rows.len()), self.key_norm.length);
        multiply_matrices(context.pool, weights, input, [(&self.key, &mut keys)]);
        context.pool.map_rows(rows.len(), &mut keys, |row, key| {
            let [norm, bias] = [self.key_norm, self.key_norm_bias].map(|vector| vector.get_values(weights));
            apply_layer_norm(isa, key, norm, bias, self.norm_epsilon);
            rope.rotate_heads(isa, row, key_width, key);
        });
        context.cache.indexer.store_rows(context.pool, rows, &keys, &keys);
        if context.only_stores {
            return;
        }
        let rotate_queries = |row, queries: &mut [f32]| rope.rotate_heads(isa, row, key_width, queries);
        if let Some(mut scores) =
            self.selector.score_keys(context, arena.open_scope(), input, compressed_queries, rotate_queries)
        {
            scores.write_selections(context.pool, context.batch.get_selections_mut());
        }
    }
}
