//! The indexer of sparse attention, which selects the positions that each row attends to.

use super::LayerContext;
use super::top_positions::{Candidate, TopPositions, select_positions};
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::divide_range;
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use layerpool_kernels::{AttentionQueries, CHUNK_POSITIONS, apply_layer_norm, compute_index_scores};
use layerpool_model::IndexerConfig;

/// Threads divide the contexts of a few rows into up to this many parts in all.
const MAX_PART_COUNT: usize = 16;

pub(super) struct Indexer {
    query: Matrix,
    key: Matrix,
    key_norm: Vector,
    key_norm_bias: Vector,
    head_weights: Matrix,
    norm_epsilon: f32,
    selected_count: usize,
}

pub(super) struct IndexerBuffers<'a> {
    queries: Rows<'a, f32>,
    keys: Rows<'a, f32>,
    head_weights: Rows<'a, f32>,
    /// One row, with a buffer of `TopPositions` for each part of each context.
    candidates: Rows<'a, Candidate>,
}

impl Indexer {
    pub fn new(config: &IndexerConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self {
            query: layout.require_matrix("indexer.attn_q_b.weight")?,
            key: layout.require_matrix("indexer.attn_k.weight")?,
            key_norm: layout.require_vector("indexer.k_norm.weight")?,
            key_norm_bias: layout.require_vector("indexer.k_norm.bias")?,
            head_weights: layout.require_matrix("indexer.proj.weight")?,
            norm_epsilon: config.norm_epsilon,
            selected_count: config.selected_count,
        })
    }

    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> IndexerBuffers<'a> {
        let [queries, keys, head_weights] = [&self.query, &self.key, &self.head_weights]
            .map(|matrix| arena.take_rows(row_count, matrix.shape.get_row_count()));
        let candidates = arena.take_rows(1, row_count.max(MAX_PART_COUNT) * 2 * self.selected_count);
        IndexerBuffers { queries, keys, head_weights, candidates }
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
        let (mut buffers, key_width) = (self.take_buffers(&mut arena, rows.len()), self.key_norm.length);
        let products = [(&self.key, &mut buffers.keys), (&self.head_weights, &mut buffers.head_weights)];
        multiply_matrices(context.pool, weights, input, products);
        context.pool.map_rows(rows.len(), &mut buffers.keys, |row, key| {
            let [norm, bias] = [self.key_norm, self.key_norm_bias].map(|vector| vector.get_values(weights));
            apply_layer_norm(isa, key, norm, bias, self.norm_epsilon);
            rope.rotate_heads(isa, row, key_width, key);
        });
        context.cache.indexer.store_rows(context.pool, rows, &buffers.keys, &buffers.keys);
        if !context.only_stores && rows.iter().any(|row| row.position as usize >= self.selected_count) {
            multiply_matrices(context.pool, weights, compressed_queries, [(&self.query, &mut buffers.queries)]);
            let rotate_queries = |row, queries| rope.rotate_heads(isa, row, key_width, queries);
            context.pool.map_rows(rows.len(), &mut buffers.queries, rotate_queries);
            self.select_by_score(context, buffers);
        }
    }

    fn select_by_score(&self, context: &mut LayerContext, buffers: IndexerBuffers) {
        let IndexerBuffers { queries, head_weights, mut candidates, .. } = buffers;
        let (isa, rows, buffer_length) = (context.pool.get_isa(), context.batch.get_rows(), 2 * self.selected_count);
        let thread_count = context.pool.get_phase_thread_count();
        // The fewest parts of a row with which all threads end soonest.
        let count_rounds = |part_count: usize| (rows.len() * part_count).div_ceil(thread_count);
        let part_count = (1..=MAX_PART_COUNT / rows.len())
            .min_by(|&left, &right| (count_rounds(left) * right).cmp(&(count_rounds(right) * left)))
            .unwrap_or(1);
        let first_position = usize::from(context.attention_plan.skips_first_position);
        let (batch, cache) = (&*context.batch, &context.cache.indexer);
        context.pool.run_tasks(rows.len() * part_count, &|task_index| {
            let (row, part) = (task_index / part_count, task_index % part_count);
            let position = rows[row].position as usize;
            if position < self.selected_count {
                return;
            }
            // A common positive factor, such as the model's own, changes no selection.
            let (values, head_count) = (queries.get_row(row), head_weights.get_width());
            let queries = AttentionQueries {
                values,
                row_stride: 0,
                row_count: 1,
                head_count,
                first_position: position,
                scale: 1.0,
                sinks: &[],
            };
            let (pages, weights) = (cache.get_pages(0, batch.get_page_table(row)), head_weights.get_row(row));
            let chunks = divide_range(position / CHUNK_POSITIONS + 1, part_count, part);
            // SAFETY: each task has its own range.
            let buffer =
                unsafe { candidates.get_part(0, task_index * buffer_length..(task_index + 1) * buffer_length) };
            let mut top = TopPositions::new(buffer);
            compute_index_scores(isa, &pages, &queries, weights, chunks, &mut |start, scores| {
                top.add_scores(start.max(first_position), &scores[first_position.saturating_sub(start)..])
            });
            top.finish_candidates();
        });
        let width = part_count * buffer_length;
        let row_candidates = &mut Rows::new(&mut candidates.as_mut_slice()[..rows.len() * width], rows.len(), width);
        let outputs = (row_candidates, context.batch.get_selections_mut());
        context.pool.map_rows(rows.len(), outputs, |row, (candidates, selection)| {
            if rows[row].position as usize >= self.selected_count {
                select_positions(candidates, bytemuck::cast_slice_mut(selection));
            }
        });
    }
}
