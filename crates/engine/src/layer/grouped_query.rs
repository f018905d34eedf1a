//! Grouped-query attention, with optional biases, norms, rotation and output gates.

use super::window::SlidingWindow;
use super::{LayerContext, LocateNext, attention};
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{InputRows, locate_share, multiply_matrices};
use crate::rows::Rows;
use layerpool_kernels::{Isa, add_scaled, apply_sigmoid_gate, normalize_heads};
use layerpool_model::{CacheKind, ModelConfig};
use layerpool_types::ShardKey;

pub(super) struct GroupedQueryAttention {
    query: Projection,
    key: Projection,
    value: Projection,
    sinks: Option<Vector>,
    is_rotated: bool,
    window: Option<SlidingWindow>,
    /// Of all queries, if each is followed by the gates of its head. Otherwise zero.
    gated_query_width: usize,
}

struct Projection {
    matrix: Matrix,
    bias: Option<Vector>,
    /// As long as one head, or as all heads if they are normalized together.
    head_norm: Option<Vector>,
}

impl Projection {
    fn new(layout: &ShardLayout, name: &str) -> Result<Self, EngineError> {
        Ok(Self {
            matrix: layout.require_matrix(&format!("{name}.weight"))?,
            bias: layout.find_vector(&format!("{name}.bias")),
            head_norm: layout.find_vector(&format!("{name}_norm.weight")),
        })
    }

    fn add_bias(&self, isa: Isa, weights: &[u8], row: &mut [f32]) {
        if let Some(bias) = self.bias {
            add_scaled(isa, row, bias.get_values(weights), 1.0);
        }
    }

    fn normalize_row(&self, isa: Isa, weights: &[u8], epsilon: f32, row: &mut [f32]) {
        if let Some(norm) = self.head_norm {
            normalize_heads(isa, row, norm.get_values(weights), epsilon);
        }
    }
}

impl GroupedQueryAttention {
    pub fn new(config: &ModelConfig, cache_kind: CacheKind, layout: &ShardLayout) -> Result<Self, EngineError> {
        let (query, query_width) =
            (Projection::new(layout, "attn_q")?, layout.slices.query_heads.held.len() * config.key_size);
        Ok(Self {
            gated_query_width: if query.matrix.shape.get_row_count() > query_width { query_width } else { 0 },
            query,
            key: Projection::new(layout, "attn_k")?,
            value: Projection::new(layout, "attn_v")?,
            window: match cache_kind {
                CacheKind::Windowed { position_count } => Some(SlidingWindow::new(position_count)),
                _ => None,
            },
            sinks: layout.find_vector("attn_sinks.weight"),
            is_rotated: config.unrotated_layers.iter().all(|&layer| layout.key != ShardKey::Layer(layer as u32)),
        })
    }

    /// The products for queries, keys and values, and then the queries without their gates.
    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> [Rows<'a, f32>; 4] {
        let [query, key, value] = [&self.query, &self.key, &self.value].map(|part| part.matrix.shape.get_row_count());
        [query, key, value, self.gated_query_width].map(|width| arena.take_rows(row_count, width))
    }

    pub fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        locate_share(weights, [&self.query.matrix, &self.key.matrix, &self.value.matrix], share)
    }

    pub fn run_rows(
        &self,
        context: &mut LayerContext,
        mut arena: Arena,
        input: &InputRows,
        output: &mut Rows<f32>,
        locate_next: LocateNext,
    ) {
        let (isa, weights, rope, rows) =
            (context.pool.get_isa(), context.weights, context.rope, context.batch.get_rows());
        let (epsilon, head_width) = (context.config.norm_epsilon, context.config.key_size);
        let (is_gated, value_size) = (self.gated_query_width > 0, context.config.value_size);
        let [mut queries, mut keys, mut values, mut gated_queries] = self.take_buffers(&mut arena, rows.len());
        let products =
            [(&self.query.matrix, &mut queries), (&self.key.matrix, &mut keys), (&self.value.matrix, &mut values)];
        context.pool.set_lookahead(|share| {
            attention::locate_pages(context.attention_plan, &context.cache, share).into_iter().chain(locate_next(share))
        });
        multiply_matrices(context.pool, weights, input, products);
        let buffers = ((&mut queries, &mut gated_queries), &mut keys, &mut values);
        context.pool.map_rows(rows.len(), buffers, |row, ((product, gated_query), key, value)| {
            self.query.add_bias(isa, weights, product);
            self.key.add_bias(isa, weights, key);
            self.value.add_bias(isa, weights, value);
            for (head, source) in gated_query.chunks_mut(head_width).zip(product.chunks(head_width + value_size)) {
                head.copy_from_slice(&source[..head_width]);
            }
            let query = if is_gated { gated_query } else { product };
            self.query.normalize_row(isa, weights, epsilon, query);
            self.key.normalize_row(isa, weights, epsilon, key);
            if self.is_rotated {
                rope.rotate_heads(isa, row, head_width, query);
                rope.rotate_heads(isa, row, head_width, key);
            }
        });
        context.pool.set_lookahead(locate_next);
        let sinks = self.sinks.map_or(&[][..], |sinks| sinks.get_values(weights));
        let plain_queries = if is_gated { &gated_queries } else { &queries };
        if let Some(window) = &self.window {
            window.attend_rows(context, sinks, [plain_queries, &keys, &values], output);
        } else {
            context.cache.attention.store_rows(context.pool, rows, &keys, &values);
            if context.only_stores {
                return;
            }
            attention::attend_rows(context, arena, sinks, plain_queries, output);
        }
        if is_gated {
            context.pool.map_rows(rows.len(), output, |row, output| {
                let products = queries.get_row(row).chunks(head_width + value_size);
                for (head, product) in output.chunks_mut(value_size).zip(products) {
                    apply_sigmoid_gate(isa, head, &product[head_width..]);
                }
            });
        }
    }
}
