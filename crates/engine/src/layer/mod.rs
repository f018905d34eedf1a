//! One decoder layer: an attention block and a feed-forward block, each added to the residual stream.
//!
//! A block ends in integer sums of the terms that the stage's share holds. It is a sequence of phases. A matrix phase splits output columns over the pool. A row phase (norms, rotation,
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
mod sums;
mod top_positions;
pub(crate) mod window;

pub(crate) use feed_forward::ExpertRun;

use crate::arena::Arena;
use crate::batch::{Batch, Span};
use crate::kv_cache::{KvGeometry, LayerCache};
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{InputRows, locate_share};
use crate::rows::Rows;
use crate::slices::OUTPUT_MATRICES;
use crate::{Block, ComputePool, EngineError, LoadedShard, TermSums};
use attention_plan::{AttentionPlan, count_partial_values};
use compressed::CompressedAttention;
use delta_net::DeltaNet;
use experts::RoutedExperts;
use feed_forward::FeedForward;
use grouped_query::GroupedQueryAttention;
use latent::LatentAttention;
use layerpool_kernels::{compute_dot_product, compute_sigmoid};
use layerpool_model::{CacheKind, ModelConfig};
use rope::RopeTables;
use streams::{StreamMixer, add_sums};
use sums::{BlockSums, TermProduct, TermTasks};

/// What every step of a layer uses.
pub(crate) struct LayerContext<'a, 'b> {
    pub pool: &'a mut ComputePool,
    pub config: &'a ModelConfig,
    /// Those of `shard`, without the routed experts.
    pub weights: &'a [u8],
    pub shard: &'a LoadedShard,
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
    /// `None` if the share has no head, and needs no cache.
    attention: Option<Attention>,
    /// The held terms.
    attention_output: Option<Matrix>,
    attention_term_columns: usize,
    /// Only a group's first member has it here.
    attention_output_bias: Option<Vector>,
    feed_forward_norm: Vector,
    /// The whole network of a dense layer, or the shared experts.
    dense: Option<FeedForward>,
    dense_gate: Option<Vector>,
    experts: Option<RoutedExperts>,
    /// For each block, whether any of its terms, held or not, comes from a quantized matrix.
    is_quantized: [bool; 2],
    /// Those of the two blocks, if there are several residual streams.
    mixers: Option<Box<[StreamMixer; 2]>>,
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
        let slices = &layout.slices;
        let attention = match (config.get_delta_net(layer as usize), &config.compressed_attention) {
            _ if slices.kv_heads.held.is_empty() => None,
            (_, Some(attention)) => Some(Attention::Compressed(Box::new(CompressedAttention::new(
                config,
                attention,
                layer as usize,
                layout,
            )?))),
            (Some(delta_net), _) => Some(Attention::DeltaNet(Box::new(DeltaNet::new(delta_net, layout)?))),
            _ if config.latent_attention.is_some() => {
                Some(Attention::Latent(Box::new(LatentAttention::new(indexer, layout)?)))
            }
            _ => Some(Attention::GroupedQuery(Box::new(GroupedQueryAttention::new(config, cache_kind, layout)?))),
        };
        let experts = match (&config.experts, layout.find_matrix("ffn_gate_inp.weight")) {
            (Some(expert_config), Some(router)) => Some(RoutedExperts::new(config, expert_config, layout, router)?),
            _ => None,
        };
        let dense = FeedForward::new(config, layout, &slices.dense, if experts.is_some() { "_shexp" } else { "" })?;
        let attention_output = OUTPUT_MATRICES.iter().find_map(|name| layout.find_matrix(name));
        Ok(Self {
            cache_kind,
            vector_bytes: layout.count_vector_bytes(),
            attention_norm: layout.require_vector("attn_norm.weight")?,
            attention,
            attention_output: attention_output.and_then(|stack| stack.join_terms(0..stack.count)),
            attention_term_columns: slices.attention.term_columns,
            attention_output_bias: layout.find_vector("attn_output.bias").filter(|_| slices.share.is_first()),
            feed_forward_norm: layout.require_vector("ffn_norm.weight")?,
            dense,
            dense_gate: layout.find_vector("ffn_gate_inp_shexp.weight"),
            experts,
            is_quantized: [slices.attention.is_quantized, slices.dense.is_quantized || slices.experts.is_quantized],
            mixers: StreamMixer::new(config, layout, "hc_attn")?
                .zip(StreamMixer::new(config, layout, "hc_ffn")?)
                .map(|mixers| Box::new(mixers.into())),
        })
    }

    fn take_input<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> BlockInput<'a> {
        BlockInput {
            normalized: InputRows::take_from_arena(arena, row_count, self.attention_norm.length),
            gains: arena.take_rows(row_count, self.mixers.as_ref().map_or(0, |mixers| mixers[0].projections.count)),
        }
    }

    fn take_attended<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> InputRows<'a> {
        let width = self.attention_output.map_or(0, |output| output.shape.get_column_count());
        InputRows::take_from_arena(arena, row_count, width)
    }

    /// The arena that `run_rows` needs for up to `row_count` rows.
    pub fn count_scratch_bytes(&self, config: &ModelConfig, geometry: &KvGeometry, row_count: usize) -> usize {
        let partial_bytes = Arena::measure_bytes(|arena| {
            arena.take_rows::<f32>(1, count_partial_values(geometry, config.context_limit))
        });
        let block_bytes = self.attention.as_ref().map_or(0, |attention| match attention {
            Attention::Compressed(block) => block.count_scratch_bytes(geometry, row_count),
            Attention::DeltaNet(block) => Arena::measure_bytes(|arena| block.take_buffers(arena, row_count)),
            Attention::GroupedQuery(block) => {
                Arena::measure_bytes(|arena| block.take_buffers(arena, row_count)) + partial_bytes
            }
            Attention::Latent(block) => block.count_scratch_bytes(geometry, row_count, partial_bytes),
        });
        let sum_bytes = Arena::measure_bytes(|arena| BlockSums::take_from_arena(arena, row_count, config.hidden_size));
        let attention_bytes =
            Arena::measure_bytes(|arena| self.take_attended(arena, row_count)) + block_bytes.max(sum_bytes);
        let dense_bytes =
            Arena::measure_bytes(|arena| self.dense.as_ref().map(|dense| dense.take_hidden(arena, row_count)));
        let expert_bytes =
            Arena::measure_bytes(|arena| self.experts.as_ref().map(|experts| experts.take_buffers(arena, row_count)));
        let mixer_bytes =
            Arena::measure_bytes(|arena| self.mixers.as_ref().map(|mixers| mixers[0].take_buffers(arena, row_count)));
        Arena::measure_bytes(|arena| self.take_input(arena, row_count))
            + mixer_bytes.max(attention_bytes).max(sum_bytes + dense_bytes.max(expert_bytes))
    }

    /// What a thread reads first in this layer. The caller also reads the vectors, which precede the matrices.
    fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> [&'a [u8]; 2] {
        let matrix_share = match &self.attention {
            Some(Attention::GroupedQuery(block)) => block.locate_start(weights, share),
            Some(Attention::Latent(block)) => block.locate_start(weights, share),
            Some(Attention::Compressed(block)) => block.locate_start(weights, share),
            Some(Attention::DeltaNet(block)) => block.locate_start(weights, share),
            None => self.locate_output(weights, share)[1],
        };
        [&weights[..if share.worker_index == 0 { self.vector_bytes } else { 0 }], matrix_share]
    }

    /// What a thread reads after attention: its shares of the output matrix and of the matrix that follows.
    fn locate_output<'a>(&self, weights: &'a [u8], share: Share) -> [&'a [u8]; 2] {
        let locate_matrix =
            |matrix: Option<&Matrix>| matrix.map_or(&[][..], |matrix| locate_share(weights, [matrix], share));
        let next_share = match &self.dense {
            Some(dense) => dense.locate_dense_start(weights, share),
            None => locate_matrix(self.experts.as_ref().map(|experts| &experts.router)),
        };
        [locate_matrix(self.attention_output.as_ref()), next_share]
    }

    /// Runs both blocks of a layer whose share is whole.
    pub fn run_rows(&self, context: &mut LayerContext, mut arena: Arena) -> Result<(), EngineError> {
        for block in Block::ALL {
            let Some((gains, sums)) = self.sum_terms(context, arena.open_scope(), block)? else { break };
            let (isa, width) = (context.pool.get_isa(), context.config.hidden_size);
            context.pool.map_rows(gains.get_row_count(), context.batch.get_residuals(), |row, residual| {
                add_sums(
                    isa,
                    residual,
                    gains.get_row(row),
                    &sums.values.get_row(row)[..width],
                    sums.units.get_row(row)[0],
                );
            });
        }
        Ok(())
    }

    /// Writes the sums of the held terms of `block` to `outputs`, of which each segment has one.
    pub fn compute_terms(
        &self,
        context: &mut LayerContext,
        arena: Arena,
        block: Block,
        outputs: &mut [&mut TermSums],
    ) -> Result<(), EngineError> {
        let Some((gains, sums)) = self.sum_terms(context, arena, block)? else { return Ok(()) };
        let values = (&sums.values, context.config.hidden_size);
        for Span { first_row, row_count, .. } in context.batch.list_spans() {
            let output = &mut outputs[context.batch.get_rows()[first_row].segment_index];
            output.store_rows(context.pool, values, [&sums.units, &gains], first_row..first_row + row_count);
        }
        Ok(())
    }

    /// Returns the gains of the block's input, and its sums. `None` if the layer `only_stores`.
    fn sum_terms<'a>(
        &self,
        context: &mut LayerContext,
        mut arena: Arena<'a>,
        block: Block,
    ) -> Result<Option<(Rows<'a, f32>, BlockSums<'a>)>, EngineError> {
        let mut input = self.take_input(&mut arena, context.batch.get_rows().len());
        self.prepare_input(context, arena.open_scope(), block, &mut input);
        let mut sums = match block {
            Block::Attention => self.sum_attention_terms(context, arena, &input.normalized),
            Block::FeedForward => Some(self.sum_feed_forward_terms(context, arena, &input.normalized)?),
        };
        sums.iter_mut().for_each(BlockSums::record_invalid_rows);
        Ok(sums.map(|sums| (input.gains, sums)))
    }

    fn prepare_input(&self, context: &mut LayerContext, arena: Arena, block: Block, input: &mut BlockInput) {
        let norm = [self.attention_norm, self.feed_forward_norm][block as usize];
        if let Some(mixers) = &self.mixers {
            return mixers[block as usize].prepare_block(context, arena, norm, input);
        }
        let (isa, norm) = (context.pool.get_isa(), norm.get_values(context.weights));
        let (row_count, epsilon) = (context.batch.get_rows().len(), context.config.norm_epsilon);
        let rows = (context.batch.get_residuals(), &mut input.normalized);
        context
            .pool
            .map_rows(row_count, rows, |_, (residual, mut row)| row.store_normalized(isa, residual, norm, epsilon));
    }

    fn sum_attention_terms<'a>(
        &self,
        context: &mut LayerContext,
        mut arena: Arena<'a>,
        input: &InputRows,
    ) -> Option<BlockSums<'a>> {
        let (weights, row_count) = (context.weights, context.batch.get_rows().len());
        let (mut attended, residual_scale) = (self.take_attended(&mut arena, row_count), context.config.residual_scale);
        let (scope, output) = (arena.open_scope(), &mut attended.values);
        let locate_output = &|share| self.locate_output(weights, share);
        match &self.attention {
            Some(Attention::GroupedQuery(block)) => block.run_rows(context, scope, input, output, locate_output),
            Some(Attention::Latent(block)) => block.run_rows(context, scope, input, output),
            Some(Attention::Compressed(block)) => block.run_rows(context, scope, input, output),
            Some(Attention::DeltaNet(block)) => block.run_rows(context, scope, input, output, locate_output),
            None => {}
        }
        if context.only_stores {
            return None;
        }
        let mut sums = BlockSums::start_block(context, &mut arena, self.is_quantized[0], |_| residual_scale);
        if let Some(bias) = self.attention_output_bias {
            sums.add_biases(context.pool, |_| [(bias.get_values(weights), residual_scale)]);
        }
        if let Some(matrix) = self.attention_output {
            attended.quantize_rows(context.pool);
            context.pool.set_lookahead(|share| [locate_output(share)[1]]);
            let tasks = TermTasks::new(&matrix.shape, row_count, 1, context.pool.get_phase_thread_count());
            sums.add_products(context.pool, self.attention_term_columns, &tasks, |_| {
                Some(TermProduct {
                    shape: matrix.shape,
                    packed: matrix.get_packed(weights, 0),
                    input: attended.select_all(),
                    targets: None,
                })
            });
        }
        Some(sums)
    }

    fn sum_feed_forward_terms<'a>(
        &self,
        context: &mut LayerContext,
        mut arena: Arena<'a>,
        input: &InputRows,
    ) -> Result<BlockSums<'a>, EngineError> {
        let (isa, weights) = (context.pool.get_isa(), context.weights);
        let (residual_scale, (next_layer, next_weights)) = (context.config.residual_scale, context.next_layer);
        let locate_next = &|share| next_layer.locate_start(next_weights, share);
        let mut sums = BlockSums::start_block(context, &mut arena, self.is_quantized[1], |row| {
            let compute_logit =
                |gate: Vector| compute_dot_product(isa, gate.get_values(weights), input.values.get_row(row));
            self.dense_gate.map_or(1.0, |gate| compute_sigmoid(compute_logit(gate))) * residual_scale
        });
        if let Some(dense) = &self.dense {
            dense.add_dense_terms(context.pool, weights, arena.open_scope(), input, &mut sums, locate_next);
        }
        if let Some(experts) = &self.experts {
            experts.add_terms(context, arena, input, &mut sums, locate_next)?;
        }
        Ok(sums)
    }
}
