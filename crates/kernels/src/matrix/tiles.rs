//! Divides a matrix product into tiles: one group of the matrix times a few input rows.

use std::ops::Range;

use super::{GROUP_ROWS, MatrixShape};
use crate::OutputRows;
use crate::input::InputRows;
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher, prefetch_for_writing};
use crate::simd::Simd;
use crate::tiling::{split_evenly, with_constant_rows};

/// How far ahead of a single pass over the weights they are prefetched.
const PREFETCH_DISTANCE_BYTES: usize = 8192;

/// The outputs of one input row in one group.
pub type RowSums = [f32; GROUP_ROWS];

/// The product of one tensor type.
pub trait TileKernel<S: Simd> {
    type Input;
    /// The most input rows in a tile.
    const ROW_LIMIT: usize;

    /// Reads `group` once, and advances `prefetcher` by that much.
    fn multiply_tile<const ROWS: usize>(
        simd: S,
        group: &[u8],
        rows: [&[Self::Input]; ROWS],
        prefetcher: &mut Prefetcher,
    ) -> [RowSums; ROWS];
}

/// The matrix side of `multiply_matrix`.
pub struct Product<'a, 'b> {
    pub shape: &'a MatrixShape,
    pub packed: &'a [u8],
    pub groups: Range<usize>,
    pub output: OutputRows<'b>,
}

/// One packed group and its output columns.
struct Group<'a> {
    bytes: &'a [u8],
    first_column: usize,
    column_count: usize,
    prefetcher: Prefetcher,
}

impl Product<'_, '_> {
    #[inline(always)]
    pub fn compute_products<S: Simd, K: TileKernel<S>>(&mut self, simd: S, inputs: InputRows<K::Input>) {
        let (tiles, group_bytes) = (split_evenly(inputs.get_row_count(), K::ROW_LIMIT), self.shape.get_group_bytes());
        // One pass prefetches just ahead of itself. Several passes prefetch the next group between them.
        let distance = if tiles.len() > 1 { group_bytes } else { 0 }.max(PREFETCH_DISTANCE_BYTES);
        let first_prefetcher = Prefetcher::new(self.packed.as_ptr().wrapping_add(distance), tiles.len());
        for index in self.groups.clone() {
            let bytes = &self.packed[index * group_bytes..][..group_bytes];
            let mut group = Group {
                bytes,
                first_column: (index - self.groups.start) * GROUP_ROWS,
                column_count: GROUP_ROWS.min(self.shape.get_row_count() - index * GROUP_ROWS),
                prefetcher: first_prefetcher.skip_bytes(index * group_bytes),
            };
            for tile in tiles.clone() {
                with_constant_rows!(tile.len(), |ROWS| if const { ROWS <= K::ROW_LIMIT } {
                    // One function for each row count compiles much faster than one for all.
                    simd.call_compiled(
                        #[inline(always)]
                        || compute_tile::<S, K, ROWS>(simd, &mut group, &inputs, tile.start, &mut self.output),
                    )
                });
            }
        }
    }
}

#[inline(always)]
fn compute_tile<S: Simd, K: TileKernel<S>, const ROWS: usize>(
    simd: S,
    group: &mut Group,
    inputs: &InputRows<K::Input>,
    first_row: usize,
    output: &mut OutputRows,
) {
    let mut rows: [&[K::Input]; ROWS] = [&[]; ROWS];
    for row in 0..ROWS {
        rows[row] = inputs.get_row(first_row + row);
        for column in (0..GROUP_ROWS).step_by(CACHE_LINE_BYTES / size_of::<f32>()) {
            prefetch_for_writing(output.get_address(first_row + row, group.first_column + column));
        }
    }
    let sums = K::multiply_tile(simd, group.bytes, rows, &mut group.prefetcher);
    if group.column_count == GROUP_ROWS {
        for row in 0..ROWS {
            output.get_columns(first_row + row, group.first_column, GROUP_ROWS).copy_from_slice(&sums[row]);
        }
    } else {
        write_partial_group(&{ sums }, group, first_row, output);
    }
}

#[cold]
#[inline(never)]
fn write_partial_group(sums: &[RowSums], group: &Group, first_row: usize, output: &mut OutputRows) {
    for (row, sums) in (first_row..).zip(sums) {
        output.get_columns(row, group.first_column, group.column_count).copy_from_slice(&sums[..group.column_count]);
    }
}
