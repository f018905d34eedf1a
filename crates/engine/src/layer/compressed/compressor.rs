//! Reduces each pool of consecutive positions to one key.

use super::rotation::Rotation;
use crate::EngineError;
use crate::arena::Arena;
use crate::layer::LayerContext;
use crate::layer::row_history::RowHistory;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_side_by_side};
use crate::rows::Rows;
use crate::state_cache::StateSize;
use arrayvec::ArrayVec;
use bytemuck::cast_slice;
use layerpool_kernels::{PAGE_POSITIONS, PoolInput, normalize_heads, pool_rows};
use layerpool_model::{INDEXED_POOL_SIZE, MAX_POOL_SIZE, RopeConfig};

pub(super) struct Compressor {
    values: Matrix,
    gates: Matrix,
    /// One row for each position of a pool.
    gate_biases: Vector,
    norm: Vector,
    pool_size: usize,
    /// Of the values and then the gates.
    history: RowHistory,
}

/// The positions that a key summarizes: its pool, and with small pools also the one before.
fn count_summarized_positions(pool_size: usize) -> usize {
    if pool_size == INDEXED_POOL_SIZE { 2 * pool_size } else { pool_size }
}

impl Compressor {
    /// Appends the history for keys of `width` to a state of `size`.
    pub fn create_history(size: &mut StateSize, width: usize, pool_size: usize) -> RowHistory {
        let position_count = count_summarized_positions(pool_size);
        let record_bytes = 2 * position_count / pool_size * width * size_of::<f32>();
        RowHistory::new(size, record_bytes, position_count - 1, position_count - pool_size.min(PAGE_POSITIONS))
    }

    pub fn new(layout: &ShardLayout, stem: &str, pool_size: usize, history: RowHistory) -> Result<Self, EngineError> {
        Ok(Self {
            values: layout.require_matrix(&format!("{stem}_kv.weight"))?,
            gates: layout.require_matrix(&format!("{stem}_gate.weight"))?,
            gate_biases: layout.require_vector(&format!("{stem}_ape.weight"))?,
            norm: layout.require_vector(&format!("{stem}_norm.weight"))?,
            pool_size,
            history,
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
        self.history.extend_sequences(
            &mut context.cache.states,
            context.batch,
            cast_slice(records.as_slice()),
            |view| {
                context.pool.map_rows(rows.len(), &mut keys, |row, key| {
                    if !view.get_rows().contains(&row) {
                        return;
                    }
                    let end = rows[row].position as usize + 1;
                    if !end.is_multiple_of(self.pool_size) {
                        return key.fill(0.0);
                    }
                    let runs = view.list_runs(row, end.saturating_sub(count_summarized_positions(self.pool_size))..end);
                    pool_rows(isa, &self.list_pool_inputs(weights, runs), key);
                    normalize_heads(isa, key, self.norm.get_values(weights), epsilon);
                    Rotation::new(isa, rope, end - self.pool_size).rotate_end(key);
                });
            },
        );
        keys
    }

    /// `runs` ends with a pool. Where a position is in two keys, its own pool's has the second half of its record.
    fn list_pool_inputs<'a>(&self, weights: &'a [u8], runs: [&'a [u8]; 3]) -> ArrayVec<PoolInput<'a>, MAX_POOL_SIZE> {
        let (biases, width) = (self.gate_biases.get_values(weights), self.values.shape.get_row_count());
        let records = runs.into_iter().flat_map(|run| cast_slice(run).chunks_exact(2 * width)).rev();
        let inputs = records.zip(biases.rchunks(width).cycle()).enumerate().map(|(age, (record, biases))| {
            let start = width - (age / self.pool_size + 1) * self.norm.length;
            PoolInput { values: &record[start..], gates: &record[width + start..], biases: &biases[start..] }
        });
        inputs.collect()
    }
}
