//! One layer of an encoder.

use super::attention::take_score_buffers;
use super::operations::{LayerNorm, Projection};
use super::{Encoder, Step};
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::ShardLayout;
use crate::product::InputRows;
use crate::rows::Rows;
use layerpool_kernels::{add_scaled, apply_gelu, apply_tanh_gelu};

/// Each runs on all rows before the next starts.
pub(super) const LAYER_PHASES: [fn(&EncoderLayer, &mut Step); 3] =
    [EncoderLayer::store_keys_and_values, EncoderLayer::run_attention, EncoderLayer::run_feed_forward];

pub(super) struct EncoderLayer {
    attention: Block,
    key: Projection,
    value: Projection,
    feed_forward: Block,
}

/// A residual block: two projections with attention or an activation between them.
struct Block {
    norm: LayerNorm,
    input: Projection,
    output: Projection,
}

impl EncoderLayer {
    pub fn new(layout: &ShardLayout, prefix: &str) -> Result<Self, EngineError> {
        let find_projection = |name: &str| Projection::new(layout, &format!("{prefix}.{name}"));
        let find_block = |[norm, input, output]: [&str; 3]| {
            let norm = LayerNorm::new(layout, &format!("{prefix}.{norm}"))?;
            Ok::<_, EngineError>(Block { norm, input: find_projection(input)?, output: find_projection(output)? })
        };
        Ok(Self {
            attention: find_block(["ln1", "attn_q", "attn_out"])?,
            key: find_projection("attn_k")?,
            value: find_projection("attn_v")?,
            feed_forward: find_block(["ln2", "ffn_up", "ffn_down"])?,
        })
    }

    fn store_keys_and_values(&self, step: &mut Step) {
        let mut input = self.attention.read_residuals(step);
        let [mut keys, mut values] = [(); 2].map(|()| step.arena.take_rows(step.rows.len(), input.values.get_width()));
        project_rotated_rows(step, &self.key, &mut input, &mut keys);
        self.value.project_rows(step.pool, step.weights, &mut input, &mut values, |_, _| {});
        step.store_head_matrices(&keys, &values);
    }

    fn run_attention(&self, step: &mut Step) {
        let mut input = self.attention.read_residuals(step);
        let mut queries = step.arena.take_rows(step.rows.len(), input.values.get_width());
        project_rotated_rows(step, &self.attention.input, &mut input, &mut queries);
        step.attend_rows(&queries, &mut input.values);
        self.attention.update_residuals(step, &mut input, &mut queries);
    }

    fn run_feed_forward(&self, step: &mut Step) {
        let (isa, config) = (step.pool.get_isa(), step.input.get_encoder().config);
        let mut input = self.feed_forward.read_residuals(step);
        let mut hidden = InputRows::take_from_arena(&mut step.arena, step.rows.len(), config.feed_forward_size);
        let activate_row = if config.has_tanh_gelu { apply_tanh_gelu } else { apply_gelu };
        let up = &self.feed_forward.input;
        up.project_rows(step.pool, step.weights, &mut input, &mut hidden.values, |_, row| activate_row(isa, row));
        self.feed_forward.update_residuals(step, &mut hidden, &mut input.values);
    }
}

fn project_rotated_rows(step: &mut Step, projection: &Projection, input: &mut InputRows, output: &mut Rows<f32>) {
    let (isa, encoder_input, first_row) = (step.pool.get_isa(), step.input, step.rows.start);
    projection.project_rows(step.pool, step.weights, input, output, |index, heads| {
        encoder_input.rotate_heads(isa, first_row + index, heads);
    });
}

impl Block {
    fn read_residuals<'a>(&self, step: &mut Step<'a>) -> InputRows<'a> {
        let (isa, config) = (step.pool.get_isa(), step.input.get_encoder().config);
        let mut input = InputRows::take_from_arena(&mut step.arena, step.rows.len(), config.hidden_size);
        step.pool.map_rows(step.rows.len(), &mut input.values, |index, row| {
            row.copy_from_slice(step.residuals.get_row(index));
            if !config.normalizes_sums {
                self.norm.normalize_row(isa, step.weights, config.norm_epsilon, row);
            }
        });
        input
    }

    fn update_residuals(&self, step: &mut Step, input: &mut InputRows, updates: &mut Rows<f32>) {
        let (isa, config) = (step.pool.get_isa(), step.input.get_encoder().config);
        self.output.multiply_rows(step.pool, step.weights, input, updates);
        step.pool.map_rows(step.rows.len(), (&mut step.residuals, updates), |_, (residual, update)| {
            self.output.add_bias(isa, step.weights, update);
            add_scaled(isa, residual, update, 1.0);
            if config.normalizes_sums {
                self.norm.normalize_row(isa, step.weights, config.norm_epsilon, residual);
            }
        });
    }
}

/// The arena that the largest phase needs for `row_count` rows.
pub(super) fn count_scratch_bytes(encoder: &Encoder, row_count: usize) -> usize {
    let count_bytes = |width| Arena::measure_bytes(|arena| InputRows::take_from_arena(arena, row_count, width));
    let row_bytes = count_bytes(encoder.config.hidden_size);
    let score_bytes = Arena::measure_bytes(|arena| take_score_buffers(arena, encoder));
    row_bytes + count_bytes(encoder.config.feed_forward_size).max(row_bytes + row_bytes.max(score_bytes))
}
