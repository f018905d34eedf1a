//! The final norm and the output matrix.

use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_model::ModelConfig;

/// One pass over the output matrix serves this many rows, which bounds the memory for logits.
const MAX_LOGIT_ROWS: usize = 12;

pub(crate) struct Head {
    norm: Vector,
    output: Matrix,
}

impl Head {
    pub fn new(layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self { norm: layout.require_vector("output_norm.weight")?, output: layout.require_matrix("output.weight")? })
    }

    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
        let input = InputRows::take_from_arena(arena, row_count, self.norm.length);
        (input, arena.take_rows(row_count, self.output.shape.get_row_count()))
    }

    pub fn count_scratch_bytes(&self) -> usize {
        Arena::measure_bytes(|arena| self.take_buffers(arena, MAX_LOGIT_ROWS))
    }

    pub fn compute_logits(
        &self,
        pool: &mut ComputePool,
        config: &ModelConfig,
        weights: &[u8],
        mut arena: Arena,
        rows: &[&[f32]],
        mut receive_logits: impl FnMut(usize, &[f32]),
    ) {
        let isa = pool.get_isa();
        for (pass_index, rows) in rows.chunks(MAX_LOGIT_ROWS).enumerate() {
            let (mut input, mut logits) = self.take_buffers(&mut arena.open_scope(), rows.len());
            pool.map_rows(rows.len(), &mut input, |row_index, mut row| {
                row.store_normalized(
                    isa,
                    &rows[row_index][..config.hidden_size],
                    self.norm.get_values(weights),
                    config.norm_epsilon,
                );
            });
            multiply_matrices(pool, weights, &input, [(&self.output, &mut logits)]);
            if config.logit_scale != 1.0 {
                logits.as_mut_slice().iter_mut().for_each(|logit| *logit *= config.logit_scale);
            }
            (0..rows.len()).for_each(|row| receive_logits(pass_index * MAX_LOGIT_ROWS + row, logits.get_row(row)));
        }
    }
}
