//! The gated delta rule, a recurrence over one matrix for each head, and the short convolution of its inputs.
//!
//! For each row in order, with all sums over the key index `i` in order:
//!
//! ```text
//! state[i][j] *= decays[i]
//! update[j] = (values[j] - sum(state[i][j] * key[i])) * update_rate
//! state[i][j] += key[i] * update[j]
//! output[j] = sum(state[i][j] * query[i])
//! ```
//!
//! Value columns are the lanes. The state is stored as tiles of `DELTA_TILE_COLUMNS` columns, each of which stays in
//! the first-level cache for all rows of a call.

use crate::Isa;
use crate::elementwise::apply_silu;
use crate::simd::{Simd, dispatch};

/// A head's value size is a multiple of this.
pub const DELTA_TILE_COLUMNS: usize = 32;
pub const MAX_DELTA_HEAD_SIZE: usize = 128;
/// The positions that the convolution reads, including the row's own.
pub const CONVOLUTION_LENGTH: usize = 4;

type TileRow = [f32; DELTA_TILE_COLUMNS];
/// The first `DELTA_TILE_COLUMNS / S::LANES` are used.
type TileVectors<S> = [<S as Simd>::Floats; DELTA_TILE_COLUMNS];

/// One position of one head. Elements beyond the head's sizes are ignored.
#[derive(Clone, Copy, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub struct DeltaRow {
    pub query: [f32; MAX_DELTA_HEAD_SIZE],
    pub key: [f32; MAX_DELTA_HEAD_SIZE],
    /// One for each element of the key.
    pub decays: [f32; MAX_DELTA_HEAD_SIZE],
    /// Replaced by the output.
    pub values: [f32; MAX_DELTA_HEAD_SIZE],
    pub update_rate: f32,
}

/// Advances `state`, which has `key_size` times the value size elements and starts as zeros, over `rows`.
pub fn apply_delta_rule(isa: Isa, key_size: usize, state: &mut [f32], rows: &mut [DeltaRow]) {
    assert!(state.len().is_multiple_of(key_size * DELTA_TILE_COLUMNS), "state is not a whole number of tiles");
    for (index, tile) in state.as_chunks_mut().0.chunks_exact_mut(key_size).enumerate() {
        advance_tile(isa, tile, index * DELTA_TILE_COLUMNS, rows);
    }
}

/// The outputs of `apply_delta_rule`, without a change of `state`.
pub fn compute_delta_outputs(isa: Isa, key_size: usize, state: &[f32], rows: &mut [DeltaRow]) {
    #[repr(align(64))]
    struct Tile([TileRow; MAX_DELTA_HEAD_SIZE]);
    assert!(state.len().is_multiple_of(key_size * DELTA_TILE_COLUMNS), "state is not a whole number of tiles");
    let copy = &mut Tile([[0.0; _]; _]).0[..key_size];
    for (index, tile) in state.as_chunks().0.chunks_exact(key_size).enumerate() {
        copy.copy_from_slice(tile);
        advance_tile(isa, copy, index * DELTA_TILE_COLUMNS, rows);
    }
}

fn advance_tile(isa: Isa, tile: &mut [TileRow], first_column: usize, rows: &mut [DeltaRow]) {
    assert!(tile.len() <= MAX_DELTA_HEAD_SIZE && !rows.is_empty(), "key_size is too large, or rows is empty");
    dispatch!(isa, |simd| run_passes(simd, tile, first_column, rows))
}

/// One pass over the tile finishes a row and starts the next.
#[inline(always)]
fn run_passes<S: Simd>(simd: S, tile: &mut [TileRow], first_column: usize, rows: &mut [DeltaRow]) {
    let mut updates = [simd.splat_floats(0.0); DELTA_TILE_COLUMNS];
    let mut predictions = run_pass::<S, false, true>(simd, tile, &updates, &rows[0], &rows[0]).1;
    for index in 0..rows.len() {
        let row = &rows[index];
        for vector in 0..DELTA_TILE_COLUMNS / S::LANES {
            let values = simd.load_floats(&row.values[first_column + vector * S::LANES..]);
            let errors = simd.subtract_floats(values, predictions[vector]);
            updates[vector] = simd.multiply_floats(errors, simd.splat_floats(row.update_rate));
        }
        let outputs;
        (outputs, predictions) = match rows.get(index + 1) {
            Some(next_row) => run_pass::<S, true, true>(simd, tile, &updates, row, next_row),
            None => run_pass::<S, true, false>(simd, tile, &updates, row, row),
        };
        for vector in 0..DELTA_TILE_COLUMNS / S::LANES {
            simd.store_floats(outputs[vector], &mut rows[index].values[first_column + vector * S::LANES..]);
        }
    }
}

/// Returns the outputs of `row`, and the decayed state's products with the key of `next_row`.
#[inline(always)]
fn run_pass<S: Simd, const FINISHES_ROW: bool, const STARTS_NEXT_ROW: bool>(
    simd: S,
    tile: &mut [TileRow],
    updates: &TileVectors<S>,
    row: &DeltaRow,
    next_row: &DeltaRow,
) -> (TileVectors<S>, TileVectors<S>) {
    let [mut outputs, mut predictions] = [[simd.splat_floats(0.0); DELTA_TILE_COLUMNS]; 2];
    for index in 0..tile.len().min(MAX_DELTA_HEAD_SIZE) {
        let (key, query) = (simd.splat_floats(row.key[index]), simd.splat_floats(row.query[index]));
        let (decay, next_key) = (simd.splat_floats(next_row.decays[index]), simd.splat_floats(next_row.key[index]));
        for vector in 0..DELTA_TILE_COLUMNS / S::LANES {
            let elements = &mut tile[index][vector * S::LANES..];
            let mut state = simd.load_floats(elements);
            if FINISHES_ROW {
                state = simd.multiply_add(key, updates[vector], state);
                outputs[vector] = simd.multiply_add(state, query, outputs[vector]);
            }
            if STARTS_NEXT_ROW {
                state = simd.multiply_floats(state, decay);
                predictions[vector] = simd.multiply_add(state, next_key, predictions[vector]);
            }
            simd.store_floats(state, elements);
        }
    }
    (outputs, predictions)
}

/// `output[c] = silu(sum(inputs[t][c] * weights[c][t]))`, where `inputs` are consecutive positions, oldest first.
pub fn convolve_channels(
    isa: Isa,
    inputs: [&[f32]; CONVOLUTION_LENGTH],
    weights: &[[f32; CONVOLUTION_LENGTH]],
    output: &mut [f32],
) {
    dispatch!(isa, |simd| {
        let length = output.len();
        let [a, b, c, d] = inputs;
        let (a, b, c, d, weights) = (&a[..length], &b[..length], &c[..length], &d[..length], &weights[..length]);
        for index in 0..length {
            let taps = weights[index];
            let sum = simd.multiply_add_lane(b[index], taps[1], a[index] * taps[0]);
            output[index] = simd.multiply_add_lane(d[index], taps[3], simd.multiply_add_lane(c[index], taps[2], sum));
        }
        apply_silu(simd, output);
    })
}
