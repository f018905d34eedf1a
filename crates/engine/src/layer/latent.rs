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
    /// Gives the queries, or their compressed form if there is a `query_expansion`.
    query: Matrix,
    query_expansion: Option<(Vector, Matrix)>,
    compression: Matrix,
    compression_norm: Vector,
    key_expansion: Matrix,
    value_expansion: Matrix,
    indexer: Option<Indexer>,
}

pub(super) struct LatentBuffers<'a> {
    projected_queries: Rows<'a, f32>,
    normalized_queries: InputRows<'a>,
    expanded_queries: Rows<'a, f32>,
    /// The part of each head's query that is not rotated.
    plain_queries: HeadRows<'a>,
    latent_queries: Rows<'a, f32>,
    compressed: Rows<'a, f32>,
    keys: Rows<'a, f32>,
    latent_results: HeadRows<'a>,
}

impl LatentAttention {
    pub fn new(indexer: Option<&IndexerConfig>, layout: &ShardLayout) -> Result<Self, EngineError> {
        let (query, query_expansion) = match layout.find_matrix("attn_q_a.weight") {
            Some(query) => (
                query,
                Some((layout.require_vector("attn_q_a_norm.weight")?, layout.require_matrix("attn_q_b.weight")?)),
            ),
            None => (layout.require_matrix("attn_q.weight")?, None),
        };
        Ok(Self {
            query,
            query_expansion,
            compression: layout.require_matrix("attn_kv_a_mqa.weight")?,
            compression_norm: layout.require_vector("attn_kv_a_norm.weight")?,
            key_expansion: layout.require_matrix("attn_k_b.weight")?,
            value_expansion: layout.require_matrix("attn_v_b.weight")?,
            indexer: indexer.map(|config| Indexer::new(config, layout)).transpose()?,
        })
    }

    pub fn take_buffers<'a>(
        &self,
        arena: &mut Arena<'a>,
        geometry: &KvGeometry,
        row_count: usize,
    ) -> LatentBuffers<'a> {
        let head_count = geometry.count_heads();
        let (query_rank, expanded_width) =
            self.query_expansion.map_or((0, 0), |(norm, matrix)| (norm.length, matrix.shape.get_row_count()));
        LatentBuffers {
            projected_queries: arena.take_rows(row_count, self.query.shape.get_row_count()),
            normalized_queries: InputRows::take_from_arena(arena, row_count, query_rank),
            expanded_queries: arena.take_rows(row_count, expanded_width),
            plain_queries: HeadRows::take_from_arena(
                arena,
                row_count,
                head_count,
                self.key_expansion.shape.get_column_count(),
            ),
            latent_queries: arena.take_rows(row_count, head_count * geometry.key_width),
            compressed: arena.take_rows(row_count, geometry.key_width),
            keys: arena.take_rows(row_count, geometry.key_width),
            latent_results: HeadRows::take_from_arena(arena, row_count, head_count, geometry.value_width),
        }
    }

    /// Released before attention runs.
    pub fn count_indexer_bytes(&self, row_count: usize) -> usize {
        self.indexer.as_ref().map_or(0, |indexer| indexer.count_scratch_bytes(row_count))
    }

    pub fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        locate_share(weights, [&self.query, &self.compression], share)
    }

    pub fn run_rows(&self, context: &mut LayerContext, mut arena: Arena, input: &InputRows, output: &mut Rows<f32>) {
        let (isa, weights, rope, rows) =
            (context.pool.get_isa(), context.weights, context.rope, context.batch.get_rows());
        let epsilon = context.config.latent_norm_epsilon.unwrap_or(context.config.norm_epsilon);
        let geometry = context.cache.geometry;
        let (kv_rank, plain_width) = (geometry.value_width, self.key_expansion.shape.get_column_count());
        let mut buffers = self.take_buffers(&mut arena, &geometry, rows.len());

        let products = [(&self.query, &mut buffers.projected_queries), (&self.compression, &mut buffers.compressed)];
        multiply_matrices(context.pool, weights, input, products);
        let outputs = (&mut buffers.keys, &mut buffers.normalized_queries);
        context.pool.map_rows(rows.len(), outputs, |row, (key, mut query)| {
            let (latent, rotary) = buffers.compressed.get_row(row).split_at(kv_rank);
            apply_rms_norm(isa, latent, self.compression_norm.get_values(weights), epsilon, &mut key[..kv_rank]);
            key[kv_rank..].copy_from_slice(rotary);
            rope.rotate_heads(isa, row, rotary.len(), &mut key[kv_rank..]);
            if let Some((norm, _)) = self.query_expansion {
                query.store_normalized(isa, buffers.projected_queries.get_row(row), norm.get_values(weights), epsilon);
            }
        });
        context.cache.attention.store_rows(context.pool, rows, &buffers.keys, &buffers.keys);
        if let Some(indexer) = &self.indexer {
            indexer.update_selections(context, arena.open_scope(), input, &buffers.normalized_queries);
        }
        if context.only_stores {
            return;
        }

        let queries = match &self.query_expansion {
            Some((_, expansion)) => {
                let input = &buffers.normalized_queries;
                multiply_matrices(context.pool, weights, input, [(expansion, &mut buffers.expanded_queries)]);
                &buffers.expanded_queries
            }
            None => &buffers.projected_queries,
        };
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

        let LatentBuffers { mut plain_queries, mut latent_queries, mut latent_results, .. } = buffers;
        plain_queries.multiply_heads(context.pool, weights, &self.key_expansion, &mut latent_queries);
        attention::attend_rows(context, arena, &[], &latent_queries, &mut latent_results.rows.values);
        latent_results.rows.quantize_rows(context.pool);
        latent_results.multiply_heads(context.pool, weights, &self.value_expansion, output);
    }
}
