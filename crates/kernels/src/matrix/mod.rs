//! Packed weight matrices and their products.

mod batch;
mod bit_fields;
mod codebook;
mod float;
mod layout;
mod quantized;
mod segment;
mod streams;
mod strips;
mod terms;
mod tiles;

use std::ops::Range;

pub(crate) use self::batch::MIN_UNPACKED_ROWS;
use self::float::FloatKernel;
use self::quantized::QuantizedKernel;
pub(crate) use self::streams::STREAM_COUNT;
use self::terms::TermProduct;
pub use self::terms::{SumLocks, SumRows, TERM_LIMIT, TermOutput, TermTarget, add_rounded_term};
use self::tiles::{Output, Product};
use crate::block_format::BlockFormat;
use crate::input::InputRows;
use crate::simd::{Simd, dispatch};
use crate::tensor_type::with_constant_type;
use crate::{InputBlock, Isa, MatrixInput, OutputRows, ShapeError, TensorType};

/// Matrix rows (outputs) that are packed and computed together: the unit of loading and of work splitting.
pub const GROUP_ROWS: usize = 32;

/// The type and size of a matrix with one row per output. The caller owns the packed bytes: the groups in order,
/// with any alignment (64 bytes is fastest). The packed layout is the same for every instruction set.
/// A group is also the sequence of the groups of any ranges of whole blocks of its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MatrixShape {
    tensor_type: TensorType,
    row_count: usize,
    column_count: usize,
    group_bytes: usize,
}

impl MatrixShape {
    pub fn new(tensor_type: TensorType, row_count: usize, column_count: usize) -> Result<MatrixShape, ShapeError> {
        if column_count == 0 || !column_count.is_multiple_of(tensor_type.get_block_columns()) {
            return Err(ShapeError::ColumnCount { tensor_type, column_count });
        }
        // No type takes more than 4 bytes for each value.
        let byte_bound = row_count.checked_next_multiple_of(GROUP_ROWS).and_then(|rows| rows.checked_mul(column_count));
        if row_count == 0 || byte_bound.and_then(|value_count| value_count.checked_mul(4)).is_none() {
            return Err(ShapeError::MatrixSize { row_count, column_count });
        }
        let packed_block_bytes = BlockFormat::from_tensor_type(tensor_type)
            .filter(|format| !format.has_codebook())
            .map_or(GROUP_ROWS * tensor_type.get_block_bytes(), BlockFormat::get_packed_bytes);
        let group_bytes = column_count / tensor_type.get_block_columns() * packed_block_bytes;
        Ok(MatrixShape { tensor_type, row_count, column_count, group_bytes })
    }

    pub fn get_tensor_type(&self) -> TensorType {
        self.tensor_type
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    pub fn get_group_count(&self) -> usize {
        self.row_count.div_ceil(GROUP_ROWS)
    }

    /// Bytes of one row in the file format.
    pub fn get_source_row_bytes(&self) -> usize {
        self.column_count / self.tensor_type.get_block_columns() * self.tensor_type.get_block_bytes()
    }

    /// Bytes of one packed group, a multiple of 32.
    pub fn get_group_bytes(&self) -> usize {
        self.group_bytes
    }

    /// Bytes of `column_count` columns of one packed group, which are whole blocks.
    fn count_group_bytes(&self, column_count: usize) -> usize {
        self.group_bytes * column_count / self.column_count
    }

    pub fn get_packed_bytes(&self) -> usize {
        self.get_group_count() * self.get_group_bytes()
    }

    /// A product with `input_row_count` rows is fastest on this CPU if each call has a multiple of this many groups.
    pub fn count_concurrent_groups(&self, input_row_count: usize) -> usize {
        if streams::is_faster(self, input_row_count) { STREAM_COUNT } else { 1 }
    }

    /// The index of an element among the packed values of a floating-point matrix.
    #[inline]
    pub fn locate_packed_value(&self, row: usize, column: usize) -> usize {
        (row / GROUP_ROWS * self.column_count + column) * GROUP_ROWS + row % GROUP_ROWS
    }

    /// Packs 1 to `GROUP_ROWS` rows in the file format into `group`, which has `get_group_bytes` bytes.
    pub fn pack_group(&self, isa: Isa, source_rows: &[u8], group: &mut [u8]) {
        let row_bytes = self.get_source_row_bytes();
        let row_count = source_rows.len() / row_bytes;
        assert!(
            (1..=GROUP_ROWS).contains(&row_count) && source_rows.len().is_multiple_of(row_bytes),
            "source_rows length {} is not 1 to {GROUP_ROWS} rows of {row_bytes} bytes",
            source_rows.len()
        );
        assert_eq!(group.len(), self.get_group_bytes(), "group has the wrong length");
        if row_count < GROUP_ROWS {
            group.fill(0);
        }
        with_constant_type!(self.tensor_type, |TYPE|
            float: float::pack_rows::<TYPE>(source_rows, row_bytes, group),
            quantized: dispatch!(isa, |simd| layout::pack_rows::<_, TYPE>(simd, source_rows, row_bytes, group)),
            codebook: codebook::pack_rows::<TYPE>(source_rows, row_bytes, group)
        )
    }
}

/// Multiplies the matrix rows in `groups` with every selected input row. `packed` is the whole matrix.
///
/// Output row `r` belongs to the `r`-th selected input row, and output column 0 to matrix row
/// `groups.start * GROUP_ROWS`. Columns beyond the matrix's row count are not written.
pub fn multiply_matrix(
    isa: Isa,
    shape: &MatrixShape,
    packed: &[u8],
    groups: Range<usize>,
    input: MatrixInput<'_>,
    output: OutputRows<'_>,
) {
    compute_product(isa, shape, packed, groups, input, Output::Floats(output));
}

/// Like `multiply_matrix`, but rounds the product with each range of `output.term_columns` columns to integers, as
/// [`add_rounded_term`] does, and adds those to the sums. Column `c` of the sums belongs to matrix row `c`.
pub fn add_matrix_terms(
    isa: Isa,
    shape: &MatrixShape,
    packed: &[u8],
    groups: Range<usize>,
    input: MatrixInput<'_>,
    output: TermOutput<'_>,
) {
    compute_product(isa, shape, packed, groups, input, Output::Terms(TermProduct::new(isa, shape, input, output)));
}

fn compute_product(
    isa: Isa,
    shape: &MatrixShape,
    packed: &[u8],
    groups: Range<usize>,
    input: MatrixInput<'_>,
    output: Output<'_>,
) {
    assert!(groups.end <= shape.get_group_count(), "groups {groups:?} exceed row_count {}", shape.row_count);
    let mut product = Product::new(shape, packed, groups, output);
    with_constant_type!(shape.tensor_type, |TYPE|
        float: {
            let rows = InputRows::new(input.values, shape.column_count, input.row_indices);
            dispatch!(isa, |simd| product.compute_tiles::<_, FloatKernel<TYPE>>(simd, rows))
        },
        quantized: {
            let rows = InputRows::new(input.blocks, input.block_stride, input.row_indices);
            dispatch!(isa, |simd| multiply_quantized::<_, TYPE>(simd, &mut product, rows))
        },
        codebook: {
            let rows = InputRows::new(input.blocks, input.block_stride, input.row_indices);
            dispatch!(isa, |simd| codebook::multiply_rows::<_, TYPE>(simd, &mut product, rows))
        }
    )
}

#[inline(always)]
fn multiply_quantized<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, rows: InputRows<InputBlock>) {
    if const { S::HAS_NARROW_PRODUCTS } && streams::is_faster(product.shape, rows.get_row_count()) {
        streams::multiply_rows::<S, TYPE>(simd, product, rows);
    }
    if const { batch::is_costly_to_unpack::<S, TYPE>() } && rows.get_row_count() >= MIN_UNPACKED_ROWS {
        batch::multiply_batch::<S, TYPE>(simd, product, rows)
    } else if const { strips::supports_type::<S, TYPE>() } && strips::supports_size(product.shape, rows.get_row_count())
    {
        strips::multiply_rows::<S, TYPE>(simd, product, rows)
    } else {
        product.compute_tiles::<S, QuantizedKernel<TYPE>>(simd, rows)
    }
}
