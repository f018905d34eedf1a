//! The final norm and the output matrix.

use crate::arena::Arena;
use crate::layer::streams::{StreamMixer, average_streams};
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_model::ModelConfig;
use layerpool_types::MAX_LOGIT_ROWS;
use std::ops::Range;

pub(crate) struct Head {
    pub input: HeadInput,
    /// The held rows. `None` if there are none.
    output: Option<Matrix>,
    held_tokens: Range<usize>,
}

/// What precedes the output matrix. A prediction layer has its own.
pub(crate) struct HeadInput {
    streams: Streams,
    pub norm: Vector,
}

/// How the head combines the residual streams.
enum Streams {
    Single,
    Averaged { stream_count: usize },
    Weighted(StreamMixer),
}

impl HeadInput {
    pub fn new(config: &ModelConfig, layout: &ShardLayout, norm_name: &str) -> Result<Self, EngineError> {
        let streams = match (StreamMixer::new(config, layout, "output_hc")?, config.hyper_connections) {
            (Some(mixer), _) => Streams::Weighted(mixer),
            (None, Some(connections)) => Streams::Averaged { stream_count: connections.stream_count },
            (None, None) => Streams::Single,
        };
        Ok(Self { streams, norm: layout.require_vector(norm_name)? })
    }

    /// `None` if each of `rows` starts with its only stream.
    fn combine_streams<'a>(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        arena: &mut Arena<'a>,
        rows: &[&[f32]],
    ) -> Option<Rows<'a, f32>> {
        match self.streams {
            Streams::Single => None,
            Streams::Averaged { stream_count } => {
                let (isa, mut means) = (pool.get_isa(), arena.take_rows(rows.len(), self.norm.length));
                pool.map_rows(rows.len(), &mut means, |row, mean| average_streams(isa, rows[row], stream_count, mean));
                Some(means)
            }
            Streams::Weighted(ref mixer) => Some(mixer.sum_rows(pool, weights, arena, rows)),
        }
    }
}

impl Head {
    pub fn new(config: &ModelConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self {
            input: HeadInput::new(config, layout, "output_norm.weight")?,
            output: layout.find_matrix("output.weight"),
            held_tokens: layout.slices.vocabulary.held.clone(),
        })
    }

    fn take_buffers<'a>(
        &self,
        arena: &mut Arena<'a>,
        row_count: usize,
        token_count: usize,
    ) -> (InputRows<'a>, Rows<'a, f32>) {
        let input = InputRows::take_from_arena(arena, row_count, self.input.norm.length);
        (input, arena.take_rows(row_count, token_count))
    }

    pub fn count_scratch_bytes(&self) -> usize {
        let stream_bytes = Arena::measure_bytes(|arena| match &self.input.streams {
            Streams::Single => {}
            Streams::Averaged { .. } => _ = arena.take_rows::<f32>(MAX_LOGIT_ROWS, self.input.norm.length),
            Streams::Weighted(mixer) => _ = mixer.take_buffers(arena, MAX_LOGIT_ROWS),
        });
        stream_bytes + Arena::measure_bytes(|arena| self.take_buffers(arena, MAX_LOGIT_ROWS, self.held_tokens.len()))
    }

    /// `head_input` is that of `self` or of a prediction layer, and `input_weights` is its shard. The logits are
    /// those of `tokens`, which the head holds.
    pub fn compute_logits(
        &self,
        pool: &mut ComputePool,
        (config, tokens): (&ModelConfig, Range<usize>),
        (weights, head_input, input_weights): (&[u8], &HeadInput, &[u8]),
        mut arena: Arena,
        rows: &[&[f32]],
        mut receive_logits: impl FnMut(usize, &[f32]),
    ) {
        let matrix_rows = tokens.start - self.held_tokens.start..tokens.end - self.held_tokens.start;
        let Some(output) = self.output.and_then(|output| output.select_rows(matrix_rows)) else {
            return (0..rows.len()).for_each(|row| receive_logits(row, &[]));
        };
        let (isa, norm) = (pool.get_isa(), head_input.norm.get_values(input_weights));
        for (pass_index, rows) in rows.chunks(MAX_LOGIT_ROWS).enumerate() {
            let arena = &mut arena.open_scope();
            let (mut input, mut logits) = self.take_buffers(arena, rows.len(), tokens.len());
            let combined = head_input.combine_streams(pool, input_weights, arena, rows);
            pool.map_rows(rows.len(), &mut input, |row_index, mut row| {
                row.store_normalized(
                    isa,
                    combined.as_ref().map_or(&rows[row_index][..config.hidden_size], |rows| rows.get_row(row_index)),
                    norm,
                    config.norm_epsilon,
                );
            });
            multiply_matrices(pool, weights, &input, [(&output, &mut logits)]);
            if config.logit_scale != 1.0 {
                logits.as_mut_slice().iter_mut().for_each(|logit| *logit *= config.logit_scale);
            }
            (0..rows.len()).for_each(|row| receive_logits(pass_index * MAX_LOGIT_ROWS + row, logits.get_row(row)));
        }
    }
}
