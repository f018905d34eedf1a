//! Divides a matrix product into tiles: one group of the matrix times a few input rows.

use std::ops::Range;

use bytemuck::Zeroable;

use super::terms::{RowTerms, TermProduct};
use super::{GROUP_ROWS, MatrixShape};
use crate::OutputRows;
use crate::input::InputRows;
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher, prefetch_for_writing};
use crate::simd::Simd;
use crate::tiling::{split_evenly, with_constant_rows};

/// How far ahead of a single pass over the weights they are prefetched.
pub const PREFETCH_DISTANCE_BYTES: usize = 8192;

/// The outputs of one input row in one group.
pub type RowSums = [f32; GROUP_ROWS];

/// The product of one tensor type.
pub trait TileKernel<S: Simd> {
    type Input;
    /// The columns in one `Input`.
    const INPUT_COLUMNS: usize;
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

pub enum Output<'a> {
    Floats(OutputRows<'a>),
    Terms(TermProduct<'a>),
}

/// The arguments of `multiply_matrix`, except for the input.
pub struct Product<'a, 'b> {
    pub shape: &'a MatrixShape,
    pub packed: &'a [u8],
    /// Those that have not been multiplied yet.
    pub groups: Range<usize>,
    pub output: Output<'b>,
    /// The size of a group's part in one term. A product without terms has the whole group as its only one.
    pub term_size: TermSize,
    /// The group of output column 0.
    first_group: usize,
}

#[derive(Clone, Copy)]
pub struct TermSize {
    pub column_count: usize,
    pub byte_count: usize,
}

impl<'a, 'b> Product<'a, 'b> {
    #[inline(always)]
    pub fn new(shape: &'a MatrixShape, packed: &'a [u8], groups: Range<usize>, output: Output<'b>) -> Self {
        let term_size = match &output {
            Output::Floats(_) => TermSize { column_count: shape.column_count, byte_count: shape.group_bytes },
            Output::Terms(terms) => {
                let column_count = terms.get_term_columns();
                TermSize { column_count, byte_count: shape.count_group_bytes(column_count) }
            }
        };
        Self { shape, packed, first_group: groups.start, groups, output, term_size }
    }

    #[inline(always)]
    pub fn compute_tiles<S: Simd, K: TileKernel<S>>(&mut self, simd: S, inputs: InputRows<K::Input>) {
        let tiles = split_evenly(inputs.get_row_count(), K::ROW_LIMIT);
        let reread_bytes = if tiles.len() > 1 { self.shape.get_group_bytes() } else { 0 };
        for mut group in self.list_groups(tiles.len(), reread_bytes) {
            for tile in tiles.clone() {
                with_constant_rows!(tile.len(), |ROWS| if const { ROWS <= K::ROW_LIMIT } {
                    // One function for each row count compiles much faster than one for all.
                    simd.call_compiled(
                        #[inline(always)]
                        || compute_tile::<S, K, ROWS>(simd, &mut group, &inputs, tile.start, self),
                    )
                });
            }
        }
    }

    /// Each group's prefetcher is shared by `tile_count` tiles. It runs ahead of the `reread_bytes` that all
    /// of them read before any continues.
    #[inline(always)]
    pub fn list_groups(&self, tile_count: usize, reread_bytes: usize) -> impl Iterator<Item = Group<'a>> + use<'a> {
        let (shape, packed, first_index, group_bytes) =
            (self.shape, self.packed, self.first_group, self.shape.get_group_bytes());
        let distance = reread_bytes.max(PREFETCH_DISTANCE_BYTES);
        let prefetcher = Prefetcher::new(packed.as_ptr().wrapping_add(distance), tile_count);
        self.groups.clone().map(move |index| Group {
            bytes: &packed[index * group_bytes..][..group_bytes],
            prefetcher: prefetcher.skip_bytes(index * group_bytes),
            index,
            output_index: index - first_index,
            column_count: GROUP_ROWS.min(shape.get_row_count() - index * GROUP_ROWS),
        })
    }
}

#[inline(always)]
fn compute_tile<S: Simd, K: TileKernel<S>, const ROWS: usize>(
    simd: S,
    group: &mut Group,
    inputs: &InputRows<K::Input>,
    first_row: usize,
    product: &mut Product,
) {
    let (output, term_size) = (&mut product.output, product.term_size);
    let mut rows: [&[K::Input]; ROWS] = [&[]; ROWS];
    for row in 0..ROWS {
        rows[row] = inputs.get_row(first_row + row);
        group.prefetch_output(output, first_row + row);
    }
    let (mut row_terms, mut prefetcher) = ([RowTerms::zeroed(); ROWS], group.prefetcher);
    for (index, bytes) in group.bytes.chunks(term_size.byte_count).enumerate() {
        let mut term_rows = rows;
        for row in &mut term_rows {
            *row = &row[index * (term_size.column_count / K::INPUT_COLUMNS)..];
        }
        let sums = K::multiply_tile(simd, bytes, term_rows, &mut prefetcher);
        match output {
            Output::Floats(output) => group.write_tile(output, first_row, sums),
            Output::Terms(terms) => terms.round_tile(simd, first_row, &sums, &mut row_terms),
        }
    }
    group.prefetcher = prefetcher;
    if let Output::Terms(terms) = output {
        terms.add_to_sums(simd, group, first_row, &row_terms);
    }
}

/// One packed group and its output columns.
pub struct Group<'a> {
    pub bytes: &'a [u8],
    pub prefetcher: Prefetcher,
    /// In the matrix, and among the product's groups.
    pub index: usize,
    output_index: usize,
    pub column_count: usize,
}

impl Group<'_> {
    #[inline(always)]
    pub fn prefetch_output(&self, output: &Output, row: usize) {
        match output {
            Output::Floats(output) => {
                for column in (0..GROUP_ROWS).step_by(CACHE_LINE_BYTES / size_of::<f32>()) {
                    prefetch_for_writing(output.get_address(row, self.locate_column(output) + column));
                }
            }
            Output::Terms(terms) => terms.prefetch_sums(self, row),
        }
    }

    #[inline(always)]
    fn locate_column(&self, output: &OutputRows) -> usize {
        output.group_columns.locate_group(self.output_index)
    }

    #[inline(never)]
    pub fn write_sums(&self, output: &mut OutputRows, first_row: usize, sums: &[RowSums]) {
        let first_column = self.locate_column(output);
        for (row, sums) in (first_row..).zip(sums) {
            output.get_columns(row, first_column, self.column_count).copy_from_slice(&sums[..self.column_count]);
        }
    }

    /// `write_sums` for sums in registers.
    #[inline(always)]
    pub fn write_tile<const ROWS: usize>(&self, output: &mut OutputRows, first_row: usize, sums: [RowSums; ROWS]) {
        if self.column_count < GROUP_ROWS {
            // The copy lets the sums stay in registers in the usual case.
            return self.write_sums(output, first_row, &{ sums });
        }
        let first_column = self.locate_column(output);
        for row in 0..ROWS {
            output.get_columns(first_row + row, first_column, GROUP_ROWS).copy_from_slice(&sums[row]);
        }
    }
}
