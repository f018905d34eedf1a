//! The indexer of sparse attention, which selects the positions that each row attends to.

use super::LayerContext;
use super::key_pools::KeyPools;
use super::selector::Selector;
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_side_by_side};
use crate::rows::Rows;
use crate::state_cache::StateSize;
use layerpool_kernels::apply_layer_norm;
use layerpool_model::IndexerConfig;

pub(super) struct Indexer {
    key: Matrix,
    key_norm: Vector,
    key_norm_bias: Vector,
    norm_epsilon: f32,
    selector: Selector,
    /// With the matrix and the biases of their gates.
    pools: Option<(KeyPools, Matrix, Vector)>,
}

fn create_pools(config: &IndexerConfig) -> Option<(KeyPools, StateSize)> {
    let mut size = StateSize::default();
    Some((KeyPools::new(&mut size, config.key_size, config.pool_size?, false), size))
}

/// `None` without pools. A snapshot is empty, because no pool crosses a page boundary.
pub(crate) fn measure_state(config: &IndexerConfig) -> Option<StateSize> {
    create_pools(config).map(|(_, size)| size)
}

/// Replaces the pools at the start of `selection` with their positions, followed by those of the unfinished pool.
fn expand_pools(selection: &mut [u32], pool_size: usize, position: usize) {
    let pool_count = selection.len() / pool_size;
    selection[pool_count] = ((position + 1) / pool_size) as u32;
    for index in (0..selection.len()).rev() {
        selection[index] = selection[index / pool_size] * pool_size as u32 + (index % pool_size) as u32;
    }
}

impl Indexer {
    pub fn new(config: &IndexerConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        let pool_size = config.pool_size.unwrap_or(1);
        let add_gates = |(pools, _)| {
            let gates = layout.require_matrix("indexer_compressor_gate.weight")?;
            layout.require_vector("indexer_compressor_ape.weight").map(|biases| (pools, gates, biases))
        };
        Ok(Self {
            key: layout.require_matrix("indexer.attn_k.weight")?,
            key_norm: layout.require_vector("indexer.k_norm.weight")?,
            key_norm_bias: layout.require_vector("indexer.k_norm.bias")?,
            norm_epsilon: config.norm_epsilon,
            selector: Selector::new(layout, config.selected_count / pool_size, pool_size)?,
            pools: create_pools(config).map(add_gates).transpose()?,
        })
    }

    /// The key of each row, followed by its gates if there are pools, and the keys of those.
    fn take_keys<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> [Rows<'a, f32>; 2] {
        let pooled_width = if self.pools.is_some() { self.key_norm.length } else { 0 };
        [self.key_norm.length + pooled_width, pooled_width].map(|width| arena.take_rows(row_count, width))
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
        let ([mut keys, mut pooled_keys], key_width) = (self.take_keys(&mut arena, rows.len()), self.key_norm.length);
        match &self.pools {
            Some((_, gates, _)) => {
                multiply_side_by_side(context.pool, weights, input, [&self.key, gates], &mut keys, 0)
            }
            None => multiply_side_by_side(context.pool, weights, input, [&self.key], &mut keys, 0),
        }
        context.pool.map_rows(rows.len(), &mut keys, |row, key| {
            let [norm, bias] = [self.key_norm, self.key_norm_bias].map(|vector| vector.get_values(weights));
            apply_layer_norm(isa, &mut key[..key_width], norm, bias, self.norm_epsilon);
            rope.rotate_heads(isa, row, key_width, &mut key[..key_width]);
        });
        if let Some((pools, _, biases)) = &self.pools {
            pools.compute_keys(context, &keys, biases.get_values(weights), &mut pooled_keys, |_, _| {});
            keys = pooled_keys;
        }
        context.cache.indexer.store_rows(context.pool, rows, &keys, &keys);
        if context.only_stores {
            return;
        }
        let rotate_queries = |row, queries: &mut [f32]| rope.rotate_heads(isa, row, key_width, queries);
        if let Some(mut scores) =
            self.selector.score_keys(context, arena.open_scope(), input, compressed_queries, rotate_queries)
        {
            scores.write_selections(context.pool, context.batch.get_selections_mut());
            if self.pools.is_some() {
                context.pool.map_rows(rows.len(), context.batch.get_selections_mut(), |row, selection| {
                    let position = rows[row].position as usize;
                    if position >= selection.len() {
                        expand_pools(bytemuck::cast_slice_mut(selection), self.selector.pool_size, position);
                    }
                });
            }
        }
    }
}
