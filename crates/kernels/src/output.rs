//! A strided destination, so that threads can write disjoint columns of one row-major buffer.

use std::marker::PhantomData;

use crate::GROUP_ROWS;

/// Rows of `f32` results. Row `r`, column `c` is at index `r * row_stride + c`.
pub struct OutputRows<'a> {
    start: *mut f32,
    length: usize,
    row_stride: usize,
    pub(crate) group_columns: GroupColumns,
    borrow: PhantomData<&'a mut [f32]>,
}

/// Where a matrix product writes each pair of groups.
#[derive(Clone, Copy)]
pub(crate) struct GroupColumns {
    pair_stride: usize,
    odd_offset: usize,
}

impl GroupColumns {
    /// The first column of the `index`-th group of the product.
    #[inline(always)]
    pub fn locate_group(self, index: usize) -> usize {
        index / 2 * self.pair_stride + index % 2 * self.odd_offset
    }
}

impl<'a> OutputRows<'a> {
    pub fn new(values: &'a mut [f32], row_stride: usize) -> OutputRows<'a> {
        // SAFETY: `values` is borrowed exclusively for `'a`.
        unsafe { Self::from_raw_parts(values.as_mut_ptr(), values.len(), row_stride) }
    }

    /// A destination inside a buffer that other threads write at the same time.
    ///
    /// # Safety
    /// `start..start + length` is one allocation that outlives `'a`, and during `'a` nothing else accesses the
    /// elements that the kernel is documented to write. The kernel touches no other element.
    pub unsafe fn from_raw_parts(start: *mut f32, length: usize, row_stride: usize) -> OutputRows<'a> {
        let group_columns = GroupColumns { pair_stride: 2 * GROUP_ROWS, odd_offset: GROUP_ROWS };
        OutputRows { start, length, row_stride, group_columns, borrow: PhantomData }
    }

    /// For a product with two matrices whose groups alternate. The outputs of the second start `odd_offset` elements
    /// after those of the first.
    pub fn separate_odd_groups(self, odd_offset: usize) -> Self {
        Self { group_columns: GroupColumns { pair_stride: GROUP_ROWS, odd_offset }, ..self }
    }

    /// The `first_column` in row 0 that addresses `column` of `row`.
    #[inline(always)]
    pub(crate) fn get_offset(&self, row: usize, column: usize) -> usize {
        row * self.row_stride + column
    }

    /// For prefetching only: the address may be outside the buffer.
    #[inline(always)]
    pub(crate) fn get_address(&self, row: usize, column: usize) -> *const f32 {
        self.start.wrapping_add(self.get_offset(row, column))
    }

    #[inline(always)]
    pub(crate) fn get_columns(&mut self, row: usize, first_column: usize, column_count: usize) -> &mut [f32] {
        let offset = self.get_offset(row, first_column);
        assert!(offset + column_count <= self.length, "output row {row} exceeds the output length {}", self.length);
        // SAFETY: the range is in bounds, and both constructors grant exclusive access to what a kernel writes.
        unsafe { std::slice::from_raw_parts_mut(self.start.add(offset), column_count) }
    }
}
