//! Scores a layer's cached index keys, and selects those that each row attends to.

use super::LayerContext;
use super::top_positions::{Candidate, TopPositions, select_positions};
use crate::arena::Arena;
use crate::batch::BatchRow;
use crate::layout::{Matrix, ShardLayout};
use crate::pool::{choose_part_count, divide_range};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::{RowSet, Rows};
use crate::{ComputePool, EngineError};
use arrayvec::ArrayVec;
use bytemuck::Pod;
use layerpool_kernels::{AttentionQueries, CHUNK_POSITIONS, MAX_INDEX_ROWS, compute_index_scores};

/// Threads divide the contexts of a few rows into up to this many parts in all.
const MAX_PART_COUNT: usize = 16;

/// Rows share a pass over the keys only if that leaves this many tasks.
const TASKS_PER_THREAD: usize = 4;

pub(super) struct Selector {
    query: Matrix,
    head_weights: Matrix,
    pub selected_count: usize,
    /// The positions that share an index key.
    pub pool_size: usize,
}

pub(super) struct SelectorBuffers<'a> {
    queries: Rows<'a, f32>,
    head_weights: Rows<'a, f32>,
    /// One row, with a buffer of `TopPositions` for each part of each context.
    candidates: Rows<'a, Candidate>,
}

/// The best keys in each part of each row's context.
pub(super) struct Scores<'a> {
    selector: &'a Selector,
    rows: &'a [BatchRow],
    part_count: usize,
    candidates: Rows<'a, Candidate>,
}

impl Selector {
    pub fn new(layout: &ShardLayout, selected_count: usize, pool_size: usize) -> Result<Self, EngineError> {
        let query = layout.require_matrix("indexer.attn_q_b.weight")?;
        Ok(Self { query, head_weights: layout.require_matrix("indexer.proj.weight")?, selected_count, pool_size })
    }

    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> SelectorBuffers<'a> {
        let [queries, head_weights] =
            [&self.query, &self.head_weights].map(|matrix| arena.take_rows(row_count, matrix.shape.get_row_count()));
        let candidates = arena.take_rows(1, row_count.max(MAX_PART_COUNT) * 2 * self.selected_count);
        SelectorBuffers { queries, head_weights, candidates }
    }

    /// The keys that `row` sees. `None` if it attends to all of them.
    fn count_competing_keys(&self, row: &BatchRow) -> Option<usize> {
        Some((row.position as usize + 1) / self.pool_size).filter(|&count| count > self.selected_count)
    }

    /// `None` if no row needs a selection. `rotate_queries` receives the index of a row, and its queries.
    pub fn score_keys<'a, 'b: 'a>(
        &'a self,
        context: &mut LayerContext<'_, 'b>,
        mut arena: Arena<'a>,
        input: &InputRows,
        compressed_queries: &InputRows,
        rotate_queries: impl Fn(usize, &mut [f32]) + Sync,
    ) -> Option<Scores<'a>> {
        let (isa, rows, buffer_length) = (context.pool.get_isa(), context.batch.get_rows(), 2 * self.selected_count);
        rows.iter().find_map(|row| self.count_competing_keys(row))?;
        let SelectorBuffers { mut queries, mut head_weights, candidates } = self.take_buffers(&mut arena, rows.len());
        multiply_matrices(context.pool, context.weights, input, [(&self.head_weights, &mut head_weights)]);
        multiply_matrices(context.pool, context.weights, compressed_queries, [(&self.query, &mut queries)]);
        context.pool.map_rows(rows.len(), &mut queries, rotate_queries);
        let thread_count = context.pool.get_phase_thread_count();
        let part_count = choose_part_count(rows.len(), MAX_PART_COUNT / rows.len(), thread_count);
        let task_rows = (rows.len() / (TASKS_PER_THREAD * thread_count)).clamp(1, MAX_INDEX_ROWS);
        // Attention masks that position within a selected pool.
        let first_position = usize::from(context.attention_plan.skips_first_position && self.pool_size == 1);
        let (batch, cache) = (&*context.batch, &context.cache.indexer);
        // Takes consecutive rows of one sequence, each with its number of keys.
        let score_rows = |run: &[(usize, usize)], part: usize| {
            let ((first_row, _), (_, key_count)) = (run[0], run[run.len() - 1]);
            // A common positive factor, such as the model's own, changes no selection.
            let queries = AttentionQueries {
                values: queries.get_rows(first_row..first_row + run.len()),
                row_stride: queries.get_width(),
                row_count: run.len(),
                head_count: head_weights.get_width(),
                first_position: key_count - 1,
                scale: 1.0,
                sinks: &[],
            };
            let pages = cache.get_pages(0, batch.get_page_table(first_row));
            let weights = head_weights.get_rows(first_row..first_row + run.len());
            let chunks = divide_range(key_count.div_ceil(CHUNK_POSITIONS), part_count, part);
            let mut tops = ArrayVec::<_, MAX_INDEX_ROWS>::from_iter(run.iter().map(|(row, _)| {
                let start = (row * part_count + part) * buffer_length;
                // SAFETY: each part of each row has its own range.
                TopPositions::new(unsafe { candidates.get_part(0, start..start + buffer_length) })
            }));
            compute_index_scores(isa, &pages, &queries, weights, chunks, &mut |index, start, scores| {
                let scores = &scores[..run[index].1.saturating_sub(start).min(scores.len())];
                tops[index].add_scores(start.max(first_position), &scores[first_position.saturating_sub(start)..])
            });
            tops.into_iter().for_each(TopPositions::finish_candidates);
        };
        context.pool.run_tasks(rows.len().div_ceil(task_rows) * part_count, &|task_index| {
            let indexes = (task_index / part_count * task_rows..rows.len()).take(task_rows);
            let scored_rows: ArrayVec<_, MAX_INDEX_ROWS> =
                indexes.filter_map(|row| Some((row, self.count_competing_keys(&rows[row])?))).collect();
            for run in scored_rows.chunk_by(|left, right| rows[left.0].segment_index == rows[right.0].segment_index) {
                score_rows(run, task_index % part_count);
            }
        });
        Some(Scores { selector: self, rows, part_count, candidates })
    }
}

impl Scores<'_> {
    /// Writes the bits of the ascending indexes of the selected keys, for each row that sees more keys than those.
    pub fn write_selections<'a, T: Pod>(&mut self, pool: &mut ComputePool, selections: impl RowSet<Row = &'a mut [T]>) {
        let (row_count, width) = (self.rows.len(), self.part_count * 2 * self.selector.selected_count);
        let candidates = &mut Rows::new(&mut self.candidates.as_mut_slice()[..row_count * width], row_count, width);
        pool.map_rows(row_count, (candidates, selections), |row, (candidates, selection)| {
            if self.selector.count_competing_keys(&self.rows[row]).is_some() {
                select_positions(candidates, bytemuck::cast_slice_mut(&mut selection[..self.selector.selected_count]));
            }
        });
    }
}
