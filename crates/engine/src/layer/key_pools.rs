//! Reduces each pool of consecutive positions to the gated mean of their keys.

use super::LayerContext;
use super::row_history::RowHistory;
use crate::rows::Rows;
use crate::state_cache::StateSize;
use arrayvec::ArrayVec;
use bytemuck::cast_slice;
use layerpool_kernels::{PAGE_POSITIONS, PoolInput, pool_rows};
use layerpool_model::MAX_POOL_SIZE;

pub(super) struct KeyPools {
    pool_size: usize,
    /// The positions that a key summarizes: its pool, and possibly the one before.
    position_count: usize,
    history: RowHistory,
}

impl KeyPools {
    /// Appends the unfinished pools, for keys of `width`, to a state of `size`.
    pub fn new(size: &mut StateSize, width: usize, pool_size: usize, has_overlap: bool) -> Self {
        let position_count = if has_overlap { 2 * pool_size } else { pool_size };
        let record_bytes = 2 * position_count / pool_size * width * size_of::<f32>();
        let snapshot_length = position_count - pool_size.min(PAGE_POSITIONS);
        Self {
            pool_size,
            position_count,
            history: RowHistory::new(size, record_bytes, position_count - 1, snapshot_length),
        }
    }

    /// Writes the key of each row that ends a pool, and zeros for the other rows. A record has values and then gates.
    /// `gate_biases` has one row for each position of a pool. `finish_key` receives the pool's first position.
    pub fn compute_keys(
        &self,
        context: &mut LayerContext,
        records: &Rows<f32>,
        gate_biases: &[f32],
        keys: &mut Rows<f32>,
        finish_key: impl Fn(usize, &mut [f32]) + Sync,
    ) {
        let LayerContext { pool, batch, cache, .. } = context;
        let (isa, rows, width) = (pool.get_isa(), batch.get_rows(), records.get_width() / 2);
        self.history.extend_sequences(&mut cache.states, batch, cast_slice(records.as_slice()), |view| {
            pool.map_rows(rows.len(), &mut *keys, |row, key| {
                if !view.get_rows().contains(&row) {
                    return;
                }
                let end = rows[row].position as usize + 1;
                if !end.is_multiple_of(self.pool_size) {
                    return key.fill(0.0);
                }
                let runs = view.list_runs(row, end.saturating_sub(self.position_count)..end);
                let records = runs.into_iter().flat_map(|run| cast_slice(run).chunks_exact(2 * width)).rev();
                let inputs =
                    records.zip(gate_biases.rchunks(width).cycle()).enumerate().map(|(age, (record, biases))| {
                        // Where a position is in two keys, its own pool's has the second half of its record.
                        let start = width - (age / self.pool_size + 1) * key.len();
                        PoolInput {
                            values: &record[start..],
                            gates: &record[width + start..],
                            biases: &biases[start..],
                        }
                    });
                pool_rows(isa, &inputs.collect::<ArrayVec<_, MAX_POOL_SIZE>>(), key);
                finish_key(end - self.pool_size, key);
            });
        });
    }
}
