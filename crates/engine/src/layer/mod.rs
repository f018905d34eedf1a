//! One decoder layer: an attention block and a feed-forward block, each added to the residual stream.
//!
//! A block is a sequence of phases. A matrix phase splits output columns over the pool. A row phase (norms, rotation,
//! routing) splits rows, and for a few rows runs on the caller alone.

pub(crate) mod attention;
pub(crate) mod attention_plan;
pub(crate) mod compressed;
pub(crate) mod delta_net;
mod experts;
mod feed_forward;
mod grouped_query;
pub(crate) mod indexer;
mod key_pools;
mod latent;
pub(crate) mod rope;
mod routing;
mod row_history;
mod selector;
pub(crate) mod streams;
mod top_positions;
pub(crate) mod window;

use crate::arena::Arena;
use crate::batch::Batch;
use crate::kv_cache::{KvGeometry, LayerCache};
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{InputRows, locate_share, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use attention_plan::{AttentionPlan, count_partial_values};
use compressed::CompressedAttention;
use delta_net::DeltaNet;
use experts::RoutedExperts;
use feed_forward::FeedForward;
use grouped_query::GroupedQueryAttention;
use latent::LatentAttention;
use layerpool_kernels::{add_scaled, compute_dot_product, compute_sigmoid};
use layerpool_model::{CacheKind, ModelConfig};
use rope::RopeTables;
use streams::{StreamMixer, add_update};

/// What every step of a layer uses.
pub(crate) struct LayerContext<'a, 'b> {
    pub pool: &'a mut ComputePool,
    pub config: &'a ModelConfig,
    pub weights: &'a [u8],
    pub batch: &'a mut Batch<'b>,
    pub cache: LayerCache<'a>,
    pub rope: &'a RopeTables,
    pub attention_plan: &'a AttentionPlan<'a>,
    /// The layer that will probably run next, with its weights.
    pub next_layer: (&'a Layer, &'a [u8]),
    /// The layer ends once the cache has the rows.
    pub only_stores: bool,
}

/// Locates what a thread reads after the current block.
type LocateNext<'a> = &'a dyn Fn(Share) -> [&'a [u8]; 2];

/// The locations of a layer's tensors in its shard.
pub(crate) struct Layer {
    pub cache_kind: CacheKind,
    vector_bytes: usize,
    attention_norm: Vector,
    attention: Attention,
    attention_output: Matrix,
    attention_output_bias: Option<Vector>,
    feed_forward_norm: Vector,
    /// The whole network of a dense layer, or the shared experts.
    dense: Option<FeedForward>,
    dense_gate: Option<Vector>,
    experts: Option<RoutedExperts>,
    /// Those of the two blocks, if there are several residual streams.
    mixers: Option<Box<(StreamMixer, StreamMixer)>>,
}

/// What a block reads from the residual streams.
struct BlockInput<'a> {
    normalized: InputRows<'a>,
    /// The weights with which the streams receive the block's output.
    gains: Rows<'a, f32>,
}

enum Attention {
    GroupedQuery(Box<GroupedQueryAttention>),
    Latent(Box<LatentAttention>),
    DeltaNet(Box<DeltaNet>),
    Compressed(Box<CompressedAttention>),
}

impl Layer {
    pub fn new(config: &ModelConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        let layer = config.get_layer_index(layout.key).expect("the shard is a layer");
        let cache_kind = config.get_cache_kind(layer as usize);
        let indexer = config.indexer.as_ref().filter(|_| cache_kind == CacheKind::Indexed);
        let attention = match (config.get_delta_net(layer as usize), &config.compressed_attention) {
            (_, Some(attention)) => {
                Attention::Compressed(Box::new(CompressedAttention::new(config, attention, layer as usize, layout)?))
            }
            (Some(delta_net), _) => Attention::DeltaNet(Box::new(DeltaNet::new(delta_net, layout)?)),
            _ if config.latent_attention.is_some() => {
                Attention::Latent(Box::new(LatentAttention::new(indexer, layout)?))
            }
            _ => Attention::GroupedQuery(Box::new(GroupedQueryAttention::new(config, cache_kind, layout)?)),
        };
        let experts = match (&config.experts, layout.find_matrix("ffn_gate_inp.weight")) {
            (Some(expert_config), Some(router)) => Some(RoutedExperts::new(config, expert_config, layout, router)?),
            _ => None,
        };
        let dense = match experts {
            Some(_) => FeedForward::new(config, layout, "_shexp").ok(),
            None => Some(FeedForward::new(config, layout, "")?),
        };
        Ok(Self {
            cache_kind,
            vector_bytes: layout.count_vector_bytes(),
            attention_norm: layout.require_vector("attn_norm.weight")?,
            attention,
            attention_output: layout
                .require_matrix("ssm_out.weight")
                .or_else(|_| layout.require_matrix("attn_output_b.weight"))
                .or_else(|_| layout.require_matrix("attn_output.weight"))?,
            attention_output_bias: layout.find_vector("attn_output.bias"),
            feed_forward_norm: layout.require_vector("ffn_norm.weight")?,
            dense,
            dense_gate: layout.find_vector("ffn_gate_inp_shexp.weight"),
            experts,
            mixers: StreamMixer::new(config, layout, "hc_attn")?
                .zip(StreamMixer::new(config, layout, "hc_ffn")?)
                .map(Box::new),
        })
    }

    fn take_input<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> BlockInput<'a> {
        BlockInput {
            normalized: InputRows::take_from_arena(arena, row_count, self.attention_output.shape.get_row_count()),
            gains: arena.take_rows(row_count, self.mixers.as_ref().map_or(0, |mixers| mixers.0.projections.count)),
        }
    }

    fn take_attended<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> InputRows<'a> {
        InputRows::take_from_arena(arena, row_count, self.attention_output.shape.get_column_count())
    }

    fn take_update<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> Rows<'a, f32> {
        arena.take_rows(row_count, self.attention_output.shape.get_row_count())
    }

    /// The arena that `run_rows` needs for up to `row_count` rows.
    pub fn count_scratch_bytes(&self, config: &ModelConfig, geometry: &KvGeometry, row_count: usize) -> usize {
        let partial_bytes = Arena::measure_bytes(|arena| {
            arena.take_rows::<f32>(1, count_partial_values(geometry, config.context_limit))
        });
        let block_bytes = match &self.attention {
            Attention::Compressed(block) => block.count_scratch_bytes(geometry, row_count),
            Attention::DeltaNet(block) => Arena::measure_bytes(|arena| block.take_buffers(arena, row_count)),
            Attention::GroupedQuery(block) => {
                Arena::measure_bytes(|arena| block.take_buffers(arena, row_count)) + partial_bytes
            }
            Attention::Latent(block) => {
                Arena::measure_bytes(|arena| block.take_buffers(arena, geometry, row_count))
                    + partial_bytes.max(block.count_indexer_bytes(row_count))
            }
        };
        let attention_bytes = Arena::measure_bytes(|arena| self.take_attended(arena, row_count)) + block_bytes;
        let dense_bytes =
            Arena::measure_bytes(|arena| self.dense.as_ref().map(|dense| dense.take_hidden(arena, row_count)));
        let expert_bytes =
            Arena::measure_bytes(|arena| self.experts.as_ref().map(|experts| experts.take_buffers(arena, row_count)));
        let update_bytes = Arena::measure_bytes(|arena| self.take_update(arena, row_count));
        let mixer_bytes =
            Arena::measure_bytes(|arena| self.mixers.as_ref().map(|mixers| mixers.0.take_buffers(arena, row_count)));
        Arena::measure_bytes(|arena| self.take_input(arena, row_count))
            + expert_bytes.max(mixer_bytes).max(update_bytes + attention_bytes.max(dense_bytes))
    }

    /// What a thread reads first in this layer. The caller also reads the vectors, which precede the matrices.
    fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> [&'a [u8]; 2] {
        let matrix_share = match &self.attention {
            Attention::GroupedQuery(block) => block.locate_start(weights, share),
            Attention::Latent(block) => block.locate_start(weights, share),
            Attention::Compressed(block) => block.locate_start(weights, share),
            Attention::DeltaNet(block) => block.locate_start(weights, share),
        };
        [&weights[..if share.worker_index == 0 { self.vector_bytes } else { 0 }], matrix_share]
    }

    /// What a thread reads after attention: its shares of the output matrix and of the matrix that follows.
    fn locate_output<'a>(&self, weights: &'a [u8], share: Share) -> [&'a [u8]; 2] {
        let next_share = match (&self.dense, &self.experts) {
            (Some(dense), _) => dense.locate_dense_start(weights, share),
            (None, experts) => {
                experts.as_ref().map_or(&[][..], |experts| locate_share(weights, [&experts.router], share))
            }
        };
        [locate_share(weights, [&self.attention_output], share), next_share]
    }

    pub fn run_rows(&self, context: &mut LayerContext, mut arena: Arena) {
        let mut input = self.take_input(&mut arena, context.batch.get_rows().len());
        self.prepare_attention(context, arena.open_scope(), &mut input);
        self.run_attention(context, arena.open_scope(), &mut input);
        if context.only_stores {
            return;
        }
        if let Some(mixers) = &self.mixers {
            mixers.1.prepare_block(context, arena.open_scope(), self.feed_forward_norm, &mut input);
        }
        self.run_feed_forward(context, arena, &input);
    }

    fn prepare_attention(&self, context: &mut LayerContext, arena: Arena, input: &mut BlockInput) {
        if let Some(mixers) = &self.mixers {
            return mixers.0.prepare_block(context, arena, self.attention_norm, input);
        }
        let (isa, norm) = (context.pool.get_isa(), self.attention_norm.get_values(context.weights));
        let (row_count, epsilon) = (context.batch.get_rows().len(), context.config.norm_epsilon);
        let rows = (context.batch.get_residuals(), &mut input.normalized);
        context
            .pool
            .map_rows(row_count, rows, |_, (residual, mut row)| row.store_normalized(isa, residual, norm, epsilon));
    }

    /// With a single residual stream, replaces `input` with that of the feed-forward block.
    fn run_attention(&self, context: &mut LayerContext, mut arena: Arena, input: &mut BlockInput) {
        let BlockInput { normalized, gains } = input;
        let (isa, weights, row_count) = (context.pool.get_isa(), context.weights, context.batch.get_rows().len());
        let &ModelConfig { norm_epsilon, residual_scale, .. } = context.config;
        let mut attended = self.take_attended(&mut arena, row_count);
        let mut update = self.take_update(&mut arena, row_count);

        let (input, output) = (&*normalized, &mut attended.values);
        let locate_output = &|share| self.locate_output(weights, share);
        match &self.attention {
            Attention::GroupedQuery(block) => block.run_rows(context, arena, input, output, locate_output),
            Attention::Latent(block) => block.run_rows(context, arena, input, output),
            Attention::Compressed(block) => block.run_rows(context, arena, input, output),
            Attention::DeltaNet(block) => block.run_rows(context, arena, input, output, locate_output),
        }
        if context.only_stores {
            return;
        }
        attended.quantize_rows(context.pool);
        context.pool.set_lookahead(|share| [locate_output(share)[1]]);
        multiply_matrices(context.pool, weights, &attended, [(&self.attention_output, &mut update)]);

        let rows = (context.batch.get_residuals(), &mut update, normalized);
        context.pool.map_rows(row_count, rows, |row_index, (residual, update, mut row)| {
            if let Some(bias) = self.attention_output_bias {
                add_scaled(isa, update, bias.get_values(weights), 1.0);
            }
            add_update(isa, residual, gains.get_row(row_index), update, residual_scale);
            if self.mixers.is_none() {
                row.store_normalized(isa, residual, self.feed_forward_norm.get_values(weights), norm_epsilon);
            }
        });
    }

    fn run_feed_forward(&self, context: &mut LayerContext, mut arena: Arena, input: &BlockInput) {
        let (isa, weights, row_count) = (context.pool.get_isa(), context.weights, context.batch.get_rows().len());
        let (residual_scale, (next_layer, next_weights)) = (context.config.residual_scale, context.next_layer);
        let locate_next = &|share| next_layer.locate_start(next_weights, share);
        if let Some(dense) = &self.dense {
            let mut arena = arena.open_scope();
            let mut update = self.take_update(&mut arena, row_count);
            dense.run_rows(context.pool, weights, arena, &input.normalized, &mut update, locate_next);
            context.pool.map_rows(row_count, context.batch.get_residuals(), |row, residual| {
                let gate = self.dense_gate.map_or(1.0, |gate| {
                    compute_sigmoid(compute_dot_product(
                        isa,
                        gate.get_values(weights),
                        input.normalized.values.get_row(row),
                    ))
                });
                add_update(isa, residual, input.gains.get_row(row), update.get_row(row), gate * residual_scale);
            });
        }
        if let Some(experts) = &self.experts {
            experts.add_outputs(context, arena, input, locate_next);
        }
    }
}
