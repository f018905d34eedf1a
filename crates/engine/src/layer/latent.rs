//! Multi-head latent attention. The cache holds one compressed vector per position, which all heads read as key and
//! as value: the key expansion is applied to the queries, and the value expansion to the results.

use super::indexer::Indexer;
use super::{LayerContext, attention};
use crate::EngineError;
use crate::arena::Arena;
use crate::kv_cache::KvGeometry;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{HeadRows, InputRows, locate_share, multiply_matrices};
use crate::rows::Rows;
use layerpool_kernels::apply_rms_norm;
use layerpool_model::IndexerConfig;

pub(super) struct LatentAttention {
    /// Compresses the queries, in a model that does so.
    query_compression: Option<(Matrix, Vector)>,
    compression: Matrix,
    compression_norm: Vector,
    /// `None` if the share has no head. It still keeps the cache, and selects positions for later layers.
    heads: Option<LatentHeads>,
    indexer: Option<Indexer>,
}

struct LatentHeads {
    /// Reads the compressed queries, or else the block's input.
    query: Matrix,
    key_expansion: Matrix,
    value_expansion: Matrix,
}

struct LatentBuffers<'a> {
    projected_queries: Rows<'a, f32>,
    normalized_queries: InputRows<'a>,
    queries: Rows<'a, f32>,
    compressed: Rows<'a, f32>,
    keys: Rows<'a, f32>,
}

struct HeadBuffers<'a> {
    /// The part of each head's query that is not rotated.
    plain_queries: HeadRows<'a>,
    latent_queries: Rows<'a, f32>,
    latent_results: HeadRows<'a>,
}

impl LatentAttention {
    pub fn new(indexer: Option<&IndexerConfig>, layout: &ShardLayout) -> Result<Self, EngineError> {
        let add_norm = |matrix| layout.require_vector("attn_q_a_norm.weight").map(|norm| (matrix, norm));
        let query_compression = layout.find_matrix("attn_q_a.weight").map(add_norm).transpose()?;
        let query_name = if query_compression.is_some() { "attn_q_b.weight" } else { "attn_q.weight" };
        let heads = match layout.slices.query_heads.held.is_empty() {
            true => None,
            false => Some(LatentHeads {
                query: layout.require_matrix(query_name)?,
                key_expansion: layout.require_matrix("attn_k_b.weight")?,
                value_expansion: layout.require_matrix("attn_v_b.weight")?,
            }),
        };
        Ok(Self {
            query_compression,
            compression: layout.require_matrix("attn_kv_a_mqa.weight")?,
            compression_norm: layout.require_vector("attn_kv_a_norm.weight")?,
            heads,
            indexer: indexer.map(|config| Indexer::new(config, layout)).transpose()?,
        })
    }

    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, geometry: &KvGeometry, row_count: usize) -> LatentBuffers<'a> {
        let query_rank = self.query_compression.map_or(0, |(_, norm)| norm.length);
        LatentBuffers {
            projected_queries: arena.take_rows(row_count, query_rank),
            normalized_queries: InputRows::take_from_arena(arena, row_count, query_rank),
            queries: arena
                .take_rows(row_count, self.heads.as_ref().map_or(0, |heads| heads.query.shape.get_row_count())),
            compressed: arena.take_rows(row_count, geometry.key_width),
            keys: arena.take_rows(row_count, geometry.key_width),
        }
    }

    /// Attention needs `partial_bytes` beside the buffers of the heads.
    pub fn count_scratch_bytes(&self, geometry: &KvGeometry, row_count: usize, partial_bytes: usize) -> usize {
        let indexer_bytes = self.indexer.as_ref().map_or(0, |indexer| indexer.count_scratch_bytes(row_count));
        let head_bytes = Arena::measure_bytes(|arena| {
            self.heads.as_ref().map(|heads| heads.take_buffers(arena, geometry, row_count))
        });
        Arena::measure_bytes(|arena| self.take_buffers(arena, geometry, row_count))
            + indexer_bytes.max(head_bytes + partial_bytes)
    }

    /// The matrix beside `compression` that reads the block's input.
    fn find_first_query(&self) -> Option<&Matrix> {
        self.query_compression.as_ref().map(|(matrix, _)| matrix).or(self.heads.as_ref().map(|heads| &heads.query))
    }

    pub fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        self.find_first_query().map_or(&[], |query| locate_share(weights, [query, &self.compression], share))
    }

    pub fn run_rows(&self, context: &mut LayerContext, mut arena: Arena, input: &InputRows, output: &mut Rows<f32>) {
        let (isa, weights, rope, rows) =
            (context.pool.get_isa(), context.weights, context.rope, context.batch.get_rows());
        let epsilon = context.config.latent_norm_epsilon.unwrap_or(context.config.norm_epsilon);
        let kv_rank = context.cache.geometry.value_width;
        let mut buffers = self.take_buffers(&mut arena, &context.cache.geometry, rows.len());

        let compression = (&self.compression, &mut buffers.compressed);
        let queries =
            if self.query_compression.is_some() { &mut buffers.projected_queries } else { &mut buffers.queries };
        match self.find_first_query() {
            Some(query) => multiply_matrices(context.pool, weights, input, [(query, queries), compression]),
            None => multiply_matrices(context.pool, weights, input, [compression]),
        }
        let outputs = (&mut buffers.keys, &mut buffers.normalized_queries);
        context.pool.map_rows(rows.len(), outputs, |row, (key, mut query)| {
            let (latent, rotary) = buffers.compressed.get_row(row).split_at(kv_rank);
            apply_rms_norm(isa, latent, self.compression_norm.get_values(weights), epsilon, &mut key[..kv_rank]);
            key[kv_rank..].copy_from_slice(rotary);
            rope.rotate_heads(isa, row, rotary.len(), &mut key[kv_rank..]);
            if let Some((_, norm)) = self.query_compression {
                query.store_normalized(isa, buffers.projected_queries.get_row(row), norm.get_values(weights), epsilon);
            }
        });
        context.cache.attention.store_rows(context.pool, rows, &buffers.keys, &buffers.keys);
        if let Some(indexer) = &self.indexer {
            indexer.update_selections(context, arena.open_scope(), input, &buffers.normalized_queries);
        }
        let Some(heads) = self.heads.as_ref().filter(|_| !context.only_stores) else { return };
        if self.query_compression.is_some() {
            multiply_matrices(
                context.pool,
                weights,
                &buffers.normalized_queries,
                [(&heads.query, &mut buffers.queries)],
            );
        }
        heads.attend_rows(context, arena, &buffers.queries, output);
    }
}

impl LatentHeads {
    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, geometry: &KvGeometry, row_count: usize) -> HeadBuffers<'a> {
        let (head_count, plain_width) = (self.key_expansion.count, self.key_expansion.shape.get_column_count());
        HeadBuffers {
            plain_queries: HeadRows::take_from_arena(arena, row_count, head_count, plain_width),
            latent_queries: arena.take_rows(row_count, head_count * geometry.key_width),
            latent_results: HeadRows::take_from_arena(arena, row_count, head_count, geometry.value_width),
        }
    }

    fn attend_rows(&self, context: &mut LayerContext, mut arena: Arena, queries: &Rows<f32>, output: &mut Rows<f32>) {
        let (isa, weights, rope, rows) =
            (context.pool.get_isa(), context.weights, context.rope, context.batch.get_rows());
        let geometry = context.cache.geometry;
        let (kv_rank, plain_width) = (geometry.value_width, self.key_expansion.shape.get_column_count());
        let mut buffers = self.take_buffers(&mut arena, &geometry, rows.len());
        let outputs = (&mut buffers.plain_queries.rows, &mut buffers.latent_queries);
        context.pool.map_rows(rows.len(), outputs, |row, (mut plain_row, latent_row)| {
            let heads = queries.get_row(row).chunks_exact(plain_width + rope.get_width());
            let plain_heads = plain_row.values.chunks_exact_mut(plain_width);
            for ((head, plain), latent) in heads.zip(plain_heads).zip(latent_row.chunks_exact_mut(geometry.key_width)) {
                plain.copy_from_slice(&head[..plain_width]);
                latent[kv_rank..].copy_from_slice(&head[plain_width..]);
                rope.rotate_heads(isa, row, rope.get_width(), &mut latent[kv_rank..]);
            }
            plain_row.quantize_values(isa);
        });

        let HeadBuffers { mut plain_queries, mut latent_queries, mut latent_results } = buffers;
        plain_queries.multiply_heads(context.pool, weights, &self.key_expansion, &mut latent_queries);
        attention::attend_rows(context, arena, &[], &latent_queries, &mut latent_results.rows.values);
        latent_results.rows.quantize_rows(context.pool);
        latent_results.multiply_heads(context.pool, weights, &self.value_expansion, output);
    }
}
