//! Attention over a sliding window and over keys that summarize earlier positions. See [`CompressedAttentionConfig`].
//!
//! The pages hold the pooled keys. The window and the unfinished pools are in the session's state.

mod compressor;
mod rotation;

use super::LayerContext;
use super::key_pools::KeyPools;
use super::row_history::{HistoryView, RowHistory};
use super::selector::Selector;
use crate::EngineError;
use crate::arena::Arena;
use crate::kv_cache::KvGeometry;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::{Share, choose_part_count, divide_range};
use crate::product::{HeadRows, InputRows, locate_share, multiply_matrices};
use crate::rows::Rows;
use crate::state_cache::StateSize;
use compressor::Compressor;
use layerpool_kernels::{
    AttentionQueries, Isa, KvMemory, KvPages, OutputRows, compute_attention, compute_rms_factor, normalize_heads,
    store_record,
};
use layerpool_model::{CompressedAttentionConfig, INDEXED_POOL_SIZE, ModelConfig, RopeConfig};
use rotation::Rotation;

/// Each task converts all keys that it reads, which fewer heads would not repay.
const MIN_TASK_HEADS: usize = 4;

pub(super) struct CompressedAttention {
    query: Matrix,
    query_norm: Vector,
    query_expansion: Matrix,
    key: Matrix,
    key_norm: Vector,
    sinks: Vector,
    /// One matrix for each group of heads.
    output_groups: Matrix,
    rope: RopeConfig,
    window_positions: usize,
    window: RowHistory,
    pool_size: usize,
    compressor: Option<Compressor>,
    indexer: Option<(Compressor, Selector)>,
}

struct Buffers<'a> {
    projected_queries: Rows<'a, f32>,
    normalized_queries: InputRows<'a>,
    keys: Rows<'a, f32>,
    records: Rows<'a, u8>,
    selections: Rows<'a, u32>,
}

/// The histories of a layer's window, compressor and indexer, and their size.
fn create_histories(
    config: &CompressedAttentionConfig,
    geometry: &KvGeometry,
    layer: usize,
) -> (RowHistory, [Option<KeyPools>; 2], StateSize) {
    let (mut size, pool_size, earlier_count) =
        (StateSize::default(), config.get_pool_size(layer), config.window_positions - 1);
    let pools = [(pool_size > 0, geometry.key_width), (pool_size == INDEXED_POOL_SIZE, config.index_key_size)].map(
        |(is_present, width)| {
            is_present.then(|| KeyPools::new(&mut size, width, pool_size, pool_size == INDEXED_POOL_SIZE))
        },
    );
    (RowHistory::new(&mut size, geometry.shape.get_record_bytes(), earlier_count, earlier_count), pools, size)
}

pub(crate) fn measure_state(config: &CompressedAttentionConfig, geometry: &KvGeometry, layer: usize) -> StateSize {
    create_histories(config, geometry, layer).2
}

impl CompressedAttention {
    pub fn new(
        model: &ModelConfig,
        config: &CompressedAttentionConfig,
        layer: usize,
        layout: &ShardLayout,
    ) -> Result<Self, EngineError> {
        let (window, [key_history, index_history], _) =
            create_histories(config, &KvGeometry::from_config(model)?, layer);
        let pool_size = config.get_pool_size(layer);
        let create_compressor = |stem, history| Compressor::new(layout, stem, history);
        let create_indexer = |history| {
            let selector = Selector::new(layout, config.selected_count, pool_size)?;
            create_compressor("indexer_compressor", history).map(|compressor| (compressor, selector))
        };
        Ok(Self {
            query: layout.require_matrix("attn_q_a.weight")?,
            query_norm: layout.require_vector("attn_q_a_norm.weight")?,
            query_expansion: layout.require_matrix("attn_q_b.weight")?,
            key: layout.require_matrix("attn_kv.weight")?,
            key_norm: layout.require_vector("attn_kv_a_norm.weight")?,
            sinks: layout.require_vector("attn_sinks.weight")?,
            output_groups: layout.require_matrix("attn_output_a.weight")?.split_rows(config.output_group_count)?,
            rope: if pool_size > 0 { &config.rope } else { &model.rope }.clone(),
            window_positions: config.window_positions,
            window,
            pool_size,
            compressor: key_history.map(|history| create_compressor("attn_compressor", history)).transpose()?,
            indexer: index_history.map(create_indexer).transpose()?,
        })
    }

    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, geometry: &KvGeometry, row_count: usize) -> Buffers<'a> {
        Buffers {
            projected_queries: arena.take_rows(row_count, self.query_norm.length),
            normalized_queries: InputRows::take_from_arena(arena, row_count, self.query_norm.length),
            keys: arena.take_rows(row_count, geometry.key_width),
            records: arena.take_rows(row_count, geometry.shape.get_record_bytes()),
            selections: arena
                .take_rows(row_count, self.indexer.as_ref().map_or(0, |(_, selector)| selector.selected_count)),
        }
    }

    /// The queries and the results of all heads.
    fn take_head_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (Rows<'a, f32>, HeadRows<'a>) {
        let (width, group_count) = (self.query_expansion.shape.get_row_count(), self.output_groups.count);
        (
            arena.take_rows(row_count, width),
            HeadRows::take_from_arena(arena, row_count, group_count, width / group_count),
        )
    }

    pub fn count_scratch_bytes(&self, geometry: &KvGeometry, row_count: usize) -> usize {
        let measure_compressor =
            |compressor: &Compressor| Arena::measure_bytes(|arena| compressor.take_buffers(arena, row_count));
        let indexer_bytes = self.indexer.as_ref().map_or(0, |(compressor, selector)| {
            measure_compressor(compressor).max(Arena::measure_bytes(|arena| selector.take_buffers(arena, row_count)))
        });
        let head_bytes = Arena::measure_bytes(|arena| self.take_head_buffers(arena, row_count));
        Arena::measure_bytes(|arena| self.take_buffers(arena, geometry, row_count))
            + head_bytes.max(indexer_bytes).max(self.compressor.as_ref().map_or(0, measure_compressor))
    }

    pub fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        locate_share(weights, [&self.query, &self.key], share)
    }

    pub fn run_rows(&self, context: &mut LayerContext, mut arena: Arena, input: &InputRows, output: &mut Rows<f32>) {
        let (isa, weights, rows) = (context.pool.get_isa(), context.weights, context.batch.get_rows());
        let (geometry, epsilon) = (context.cache.geometry, context.config.norm_epsilon);
        let mut buffers = self.take_buffers(&mut arena, &geometry, rows.len());
        let products = [(&self.query, &mut buffers.projected_queries), (&self.key, &mut buffers.keys)];
        multiply_matrices(context.pool, weights, input, products);
        let outputs = (&mut buffers.normalized_queries, &mut buffers.keys, &mut buffers.records);
        context.pool.map_rows(rows.len(), outputs, |row, (mut query, key, record)| {
            query.store_normalized(
                isa,
                buffers.projected_queries.get_row(row),
                self.query_norm.get_values(weights),
                epsilon,
            );
            normalize_heads(isa, key, self.key_norm.get_values(weights), epsilon);
            Rotation::new(isa, &self.rope, rows[row].position as usize).rotate_end(key);
            store_record(isa, geometry.shape, key, record);
        });
        if context.only_stores {
            let records = buffers.records.as_slice();
            return self.window.extend_sequences(&mut context.cache.states, context.batch, records, |_| {});
        }
        if let Some(compressor) = &self.compressor {
            let keys = compressor.compute_keys(context, arena.open_scope(), &self.rope, input);
            context.cache.attention.store_rows(context.pool, rows, &keys, &keys);
        }
        self.select_keys(context, arena.open_scope(), input, &mut buffers);
        let (mut queries, mut results) = self.take_head_buffers(&mut arena, rows.len());
        multiply_matrices(context.pool, weights, &buffers.normalized_queries, [(&self.query_expansion, &mut queries)]);
        self.attend_rows(context, &buffers, &mut queries, &mut results.rows.values);
        results.rows.quantize_rows(context.pool);
        results.multiply_heads(context.pool, weights, &self.output_groups, output);
    }

    fn select_keys(&self, context: &mut LayerContext, mut arena: Arena, input: &InputRows, buffers: &mut Buffers) {
        let Some((compressor, selector)) = &self.indexer else { return };
        let (isa, rows) = (context.pool.get_isa(), context.batch.get_rows());
        let keys = compressor.compute_keys(context, arena.open_scope(), &self.rope, input);
        let key_width = keys.get_width();
        context.cache.indexer.store_rows(context.pool, rows, &keys, &keys);
        let rotate_queries = |row: usize, queries: &mut [f32]| {
            let rotation = Rotation::new(isa, &self.rope, rows[row].position as usize);
            queries.chunks_exact_mut(key_width).for_each(|query| rotation.rotate_end(query));
        };
        if let Some(mut scores) =
            selector.score_keys(context, arena, input, &buffers.normalized_queries, rotate_queries)
        {
            scores.write_selections(context.pool, &mut buffers.selections);
        }
    }

    /// Each row has its own sequence of keys: the pooled ones, and then its window. A task has some heads of one row.
    fn attend_rows(
        &self,
        context: &mut LayerContext,
        buffers: &Buffers,
        queries: &mut Rows<f32>,
        results: &mut Rows<f32>,
    ) {
        let LayerContext { pool, config, weights, batch, cache, .. } = context;
        let (isa, rows, heads, shape) = (pool.get_isa(), batch.get_rows(), &cache.attention, cache.geometry.shape);
        let part_count =
            choose_part_count(rows.len(), config.head_count / MIN_TASK_HEADS, pool.get_phase_thread_count());
        let run_task = |view: &HistoryView, row: usize, part: usize| {
            let end = rows[row].position as usize + 1;
            let (window, mut key_count) =
                (end.saturating_sub(self.window_positions)..end, end.checked_div(self.pool_size).unwrap_or(0));
            let mut pages = KvPages::new(shape, KvMemory::new(&[]), &[]);
            if key_count > 0 {
                pages = heads.get_pages(0, batch.get_page_table(row));
            }
            if self.indexer.is_some() && key_count > buffers.selections.get_width() {
                (pages, key_count) =
                    (pages.select_positions(buffers.selections.get_row(row)), buffers.selections.get_width());
            }
            let (runs, heads) =
                (view.list_runs(row, window.clone()), divide_range(config.head_count, part_count, part));
            let columns = heads.start * config.key_size..heads.end * config.key_size;
            // SAFETY: both buffers are borrowed exclusively, and only this task has these heads of this row.
            let [queries, results] =
                unsafe { [queries.get_part(row, columns.clone()), results.get_part(row, columns)] };
            let task = HeadTask {
                pages: pages.append_records(key_count, &runs),
                key_count: key_count + window.len(),
                sinks: &self.sinks.get_values(weights)[heads],
                rotation: Rotation::new(isa, &self.rope, end - 1),
            };
            task.attend_heads(isa, config, queries, results);
        };
        self.window.extend_sequences(&mut cache.states, batch, buffers.records.as_slice(), |view| {
            let rows = view.get_rows();
            pool.run_tasks(rows.len() * part_count, &|index| {
                run_task(view, rows.start + index / part_count, index % part_count)
            });
        });
    }
}

struct HeadTask<'a> {
    pages: KvPages<'a>,
    key_count: usize,
    /// One for each head.
    sinks: &'a [f32],
    rotation: Rotation,
}

impl HeadTask<'_> {
    fn attend_heads(mut self, isa: Isa, config: &ModelConfig, queries: &mut [f32], results: &mut [f32]) {
        for query in queries.chunks_exact_mut(config.key_size) {
            let factor = compute_rms_factor(isa, query, config.norm_epsilon);
            query.iter_mut().for_each(|value| *value *= factor);
            self.rotation.rotate_end(query);
        }
        let queries = AttentionQueries {
            values: queries,
            row_stride: 0,
            row_count: 1,
            head_count: self.sinks.len(),
            first_position: self.key_count - 1,
            scale: config.attention_scale,
            sinks: self.sinks,
        };
        compute_attention(isa, &self.pages, &queries, OutputRows::new(results, 0));
        // The values are the rotated keys.
        self.rotation.negate_angles();
        results.chunks_exact_mut(config.key_size).for_each(|result| self.rotation.rotate_end(result));
    }
}
