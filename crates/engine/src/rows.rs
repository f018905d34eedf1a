//! Row-major buffers, and parallel iteration over their rows.

use crate::ComputePool;
use layerpool_kernels::{OutputRows, SumLocks, SumRows};
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

/// Up to this many rows are processed by the caller alone, which is faster than a parallel phase.
const MAX_SERIAL_ROWS: usize = 4;

const MAX_TASK_ROWS: usize = 8;

/// An exclusively borrowed buffer of `row_count` rows. The tasks of one phase may write disjoint parts of it.
pub(crate) struct Rows<'a, T> {
    start: *mut T,
    row_count: usize,
    width: usize,
    borrow: PhantomData<&'a mut [T]>,
}

// SAFETY: safe methods on a shared reference only read, and the unsafe ones require exclusive access to a part.
unsafe impl<T: Send + Sync> Sync for Rows<'_, T> {}
// SAFETY: the buffer is borrowed exclusively, as a mutable slice is.
unsafe impl<T: Send> Send for Rows<'_, T> {}

impl<'a, T> Rows<'a, T> {
    pub fn new(values: &'a mut [T], row_count: usize, width: usize) -> Self {
        assert_eq!(values.len(), row_count * width);
        Self { start: values.as_mut_ptr(), row_count, width, borrow: PhantomData }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn as_slice(&self) -> &[T] {
        // SAFETY: this is the borrowed slice, and callers of the unsafe methods exclude concurrent reads.
        unsafe { std::slice::from_raw_parts(self.start, self.row_count * self.width) }
    }

    pub fn as_mut_slice(&mut self) -> &mut [T] {
        // SAFETY: this is the borrowed slice, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.row_count * self.width) }
    }

    pub fn get_row(&self, row: usize) -> &[T] {
        self.get_rows(row..row + 1)
    }

    pub fn get_rows(&self, rows: Range<usize>) -> &[T] {
        &self.as_slice()[rows.start * self.width..rows.end * self.width]
    }

    /// For prefetching only: the address may be outside the buffer.
    pub fn get_address(&self, row: usize, column: usize) -> *const T {
        self.start.wrapping_add(row * self.width + column)
    }

    /// # Safety
    /// Nothing else accesses these elements while the result is in use, which excludes the safe getters.
    pub unsafe fn get_part<'b>(&self, row: usize, columns: Range<usize>) -> &'b mut [T]
    where
        'a: 'b,
    {
        assert!(row < self.row_count && columns.start <= columns.end && columns.end <= self.width);
        // SAFETY: the range is inside the buffer, and the caller guarantees exclusive access to it.
        unsafe { std::slice::from_raw_parts_mut(self.start.add(row * self.width + columns.start), columns.len()) }
    }
}

impl Rows<'_, f32> {
    /// A kernel's destination that starts at `first_row` and `first_column`.
    ///
    /// # Safety
    /// Nothing else accesses the elements that the kernel writes while the result is in use.
    pub unsafe fn get_output(&self, first_row: usize, first_column: usize) -> OutputRows<'_> {
        let offset = first_row * self.width + first_column;
        let length = (self.row_count * self.width).checked_sub(offset).expect("the output starts inside the buffer");
        // SAFETY: `offset..offset + length` is the end of the buffer, and the caller guarantees exclusive access.
        unsafe { OutputRows::from_raw_parts(self.start.add(offset), length, self.width) }
    }
}

impl Rows<'_, i64> {
    /// A kernel's destination, with one of `invalid_rows` for each row.
    ///
    /// # Safety
    /// Nothing else accesses the elements that the kernel updates while the result is in use, except under `locks`.
    pub unsafe fn get_sums<'b>(&'b self, invalid_rows: &'b [AtomicBool], locks: Option<&'b SumLocks>) -> SumRows<'b> {
        assert_eq!(invalid_rows.len(), self.row_count);
        // SAFETY: these are the buffer's rows, and the caller guarantees exclusive access.
        unsafe { SumRows::from_raw_parts(self.start, self.width, invalid_rows, locks) }
    }
}

/// Exclusively borrowed buffers that are traversed together, row by row.
pub(crate) trait RowSet: Sync {
    type Row;

    /// # Safety
    /// Each `row` is taken at most once.
    unsafe fn take_row(&self, row: usize) -> Self::Row;
}

impl<'b, T: Send + Sync> RowSet for &'b mut Rows<'_, T> {
    type Row = &'b mut [T];

    unsafe fn take_row(&self, row: usize) -> Self::Row {
        // SAFETY: the buffer is borrowed exclusively for `'b`, and the caller takes each row once.
        unsafe { self.get_part(row, 0..self.width) }
    }
}

macro_rules! implement_row_set {
    ($($member:ident $index:tt),+) => {
        impl<$($member: RowSet),+> RowSet for ($($member,)+) {
            type Row = ($($member::Row,)+);

            unsafe fn take_row(&self, row: usize) -> Self::Row {
                // SAFETY: the caller takes each row of the tuple, and so of each member, once.
                unsafe { ($(self.$index.take_row(row),)+) }
            }
        }
    };
}

implement_row_set!(A 0, B 1);
implement_row_set!(A 0, B 1, C 2);

impl ComputePool {
    /// Calls `function(row, that row of each buffer)` for every row below `row_count`.
    pub(crate) fn map_rows<S: RowSet>(&mut self, row_count: usize, rows: S, function: impl Fn(usize, S::Row) + Sync) {
        let thread_count = if row_count > MAX_SERIAL_ROWS { self.get_phase_thread_count() } else { 1 };
        let task_rows = row_count.div_ceil(thread_count).clamp(1, MAX_TASK_ROWS);
        self.run_tasks(row_count.div_ceil(task_rows), &move |task_index| {
            for row in task_index * task_rows..row_count.min((task_index + 1) * task_rows) {
                // SAFETY: each row belongs to one task, and each task runs once.
                function(row, unsafe { rows.take_row(row) });
            }
        });
    }
}
