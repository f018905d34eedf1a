//! Projects, pools, normalizes and rotates the keys that summarize earlier positions.

use super::rotation::Rotation;
use crate::EngineError;
use crate::arena::Arena;
use crate::layer::LayerContext;
use crate::layer::key_pools::KeyPools;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_side_by_side};
use crate::rows::Rows;
use layerpool_kernels::normalize_heads;
use layerpool_model::RopeConfig;

pub(super) struct Compressor {
    values: Matrix,
    gates: Matrix,
    /// One row for each position of a pool.
    gate_biases: Vector,
    norm: Vector,
    pools: KeyPools,
}

impl Compressor {
    pub fn new(layout: &ShardLayout, stem: &str, pools: KeyPools) -> Result<Self, EngineError> {
        Ok(Self {
            values: layout.require_matrix(&format!("{stem}_kv.weight"))?,
            gates: layout.require_matrix(&format!("{stem}_gate.weight"))?,
            gate_biases: layout.require_vector(&format!("{stem}_ape.weight"))?,
            norm: layout.require_vector(&format!("{stem}_norm.weight"))?,
            pools,
        })
    }

    /// The records of the history, and the keys.
    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> [Rows<'a, f32>; 2] {
        [2 * self.values.shape.get_row_count(), self.norm.length].map(|width| arena.take_rows(row_count, width))
    }

    /// Returns the key of each row that ends a pool, and zeros for the other rows.
    pub fn compute_keys<'a>(
        &self,
        context: &mut LayerContext,
        mut arena: Arena<'a>,
        rope: &RopeConfig,
        input: &InputRows,
    ) -> Rows<'a, f32> {
        let (isa, weights, rows) = (context.pool.get_isa(), context.weights, context.batch.get_rows());
        let ([mut records, mut keys], epsilon) =
            (self.take_buffers(&mut arena, rows.len()), context.config.norm_epsilon);
        multiply_side_by_side(context.pool, weights, input, [&self.values, &self.gates], &mut records, 0);
        self.pools.compute_keys(context, &records, self.gate_biases.get_values(weights), &mut keys, |position, key| {
            normalize_heads(isa, key, self.norm.get_values(weights), epsilon);
            Rotation::new(isa, rope, position).rotate_end(key);
        });
        keys
    }
}
