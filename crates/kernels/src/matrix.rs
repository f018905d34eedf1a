//! Packed weight matrices and their products.

use std::ops::Range;

use crate::{Isa, MatrixInput, OutputRows, ShapeError, TensorType};

/// Matrix rows (outputs) that are packed and computed together: the unit of loading and of work splitting.
pub const GROUP_ROWS: usize = 32;

/// The type and size of a matrix with one row per output. The caller owns the packed bytes: the groups in order,
/// with any alignment (64 bytes is fastest). The packed layout is the same for every instruction set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MatrixShape {
    tensor_type: TensorType,
    row_count: usize,
    column_count: usize,
}

impl MatrixShape {
    pub fn new(tensor_type: TensorType, row_count: usize, column_count: usize) -> Result<MatrixShape, ShapeError> {
        if column_count == 0 || !column_count.is_multiple_of(tensor_type.get_block_columns()) {
            return Err(ShapeError::ColumnCount { tensor_type, column_count });
        }
        Ok(MatrixShape { tensor_type, row_count, column_count })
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

    /// Bytes of one packed group, a multiple of 64.
    pub fn get_group_bytes(&self) -> usize {
        self.get_source_row_bytes() * GROUP_ROWS
    }

    pub fn get_packed_bytes(&self) -> usize {
        self.get_group_count() * self.get_group_bytes()
    }

    /// Packs 1 to `GROUP_ROWS` rows in the file format into `group`, which has `get_group_bytes` bytes.
    pub fn pack_group(&self, isa: Isa, source_rows: &[u8], group: &mut [u8]) {
        todo!()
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
    todo!()
}
