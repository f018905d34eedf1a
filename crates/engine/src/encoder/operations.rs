//! Projections and layer norms, with their biases.

use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_kernels::{Isa, add_scaled, apply_layer_norm};

pub(super) struct Projection {
    pub matrix: Matrix,
    pub bias: Option<Vector>,
}

impl Projection {
    pub fn new(layout: &ShardLayout, stem: &str) -> Result<Self, EngineError> {
        Ok(Self {
            matrix: layout.require_matrix(&format!("{stem}.weight"))?,
            bias: layout.find_vector(&format!("{stem}.bias")),
        })
    }

    /// Omits the bias.
    pub fn multiply_rows(&self, pool: &mut ComputePool, weights: &[u8], input: &mut InputRows, output: &mut Rows<f32>) {
        if self.matrix.shape.get_tensor_type().is_quantized() {
            input.quantize_rows(pool);
        }
        multiply_matrices(pool, weights, input, [(&self.matrix, output)]);
    }

    pub fn add_bias(&self, isa: Isa, weights: &[u8], row: &mut [f32]) {
        self.bias.iter().for_each(|bias| add_scaled(isa, row, bias.get_values(weights), 1.0));
    }

    /// Calls `finish_row` with the index and the values of each output row.
    pub fn project_rows(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        input: &mut InputRows,
        output: &mut Rows<f32>,
        finish_row: impl Fn(usize, &mut [f32]) + Sync,
    ) {
        self.multiply_rows(pool, weights, input, output);
        let isa = pool.get_isa();
        pool.map_rows(output.get_row_count(), output, |index, row| {
            self.add_bias(isa, weights, row);
            finish_row(index, row);
        });
    }
}

pub(super) struct LayerNorm {
    weight: Vector,
    bias: Vector,
}

impl LayerNorm {
    pub fn new(layout: &ShardLayout, stem: &str) -> Result<Self, EngineError> {
        let require_vector = |suffix| layout.require_vector(&format!("{stem}.{suffix}"));
        Ok(Self { weight: require_vector("weight")?, bias: require_vector("bias")? })
    }

    pub fn normalize_row(&self, isa: Isa, weights: &[u8], epsilon: f32, row: &mut [f32]) {
        apply_layer_norm(isa, row, self.weight.get_values(weights), self.bias.get_values(weights), epsilon);
    }
}
