//! The rows of one forward pass, which may belong to several sequences.

use crate::EngineError;
use crate::error::ensure_argument;
use crate::rows::RowSet;
use layerpool_kernels::PAGE_POSITIONS;
use std::marker::PhantomData;

/// Consecutive positions of one sequence. A batch may hold several segments of the same sequence.
pub struct Segment<'a> {
    /// One row of `hidden_size` values for each position, updated in place.
    pub activations: &'a mut [f32],
    pub start_position: u32,
    /// The page of every `PAGE_TOKENS` positions, from position 0 through the last row. All earlier positions have
    /// been run through the same layers, in an earlier batch or in this one.
    pub page_table: &'a [u32],
}

/// Where one row is stored, and where its key and value go.
#[derive(Clone, Copy)]
pub(crate) struct BatchRow {
    activations: *mut f32,
    segment_index: usize,
    pub position: u32,
    pub page: u32,
}

// SAFETY: the pointer is dereferenced only through `Residuals`, while the segments are borrowed exclusively.
unsafe impl Send for BatchRow {}
// SAFETY: as for `Send`.
unsafe impl Sync for BatchRow {}

/// Consecutive rows of one segment.
#[derive(Clone, Copy)]
pub(crate) struct Span<'a> {
    pub first_row: usize,
    pub row_count: usize,
    pub start_position: usize,
    pub page_table: &'a [u32],
}

pub(crate) struct BatchLimits {
    pub hidden_size: usize,
    pub max_row_count: usize,
    pub page_count: u32,
}

pub(crate) struct Batch<'a> {
    segments: &'a [Segment<'a>],
    rows: &'a [BatchRow],
    hidden_size: usize,
}

impl<'a> Batch<'a> {
    /// Validates `segments` and indexes their rows in `rows`, whose capacity is `limits.max_row_count`.
    pub fn new(
        segments: &'a mut [Segment<'_>],
        limits: &BatchLimits,
        rows: &'a mut Vec<BatchRow>,
    ) -> Result<Self, EngineError> {
        let &BatchLimits { hidden_size, max_row_count, page_count } = limits;
        rows.clear();
        for (segment_index, segment) in segments.iter_mut().enumerate() {
            let length = segment.activations.len();
            ensure_argument!(
                length.is_multiple_of(hidden_size),
                "a segment has {length} activations; expected a multiple of hidden_size {hidden_size}"
            );
            let row_count = length / hidden_size;
            ensure_argument!(rows.len() + row_count <= max_row_count, "a batch exceeds max_batch_rows {max_row_count}");
            let start_position = segment.start_position as usize;
            let positions = start_position..start_position + row_count;
            let used_page_count = positions.end.div_ceil(PAGE_POSITIONS);
            ensure_argument!(
                used_page_count <= segment.page_table.len(),
                "page_table has {} pages; positions {positions:?} need {used_page_count}",
                segment.page_table.len()
            );
            let last_page = segment.page_table[..used_page_count].iter().fold(0, |last, &page| page.max(last));
            ensure_argument!(last_page < page_count, "page {last_page} is not below page_count {page_count}");
            rows.extend(segment.activations.chunks_exact_mut(hidden_size).zip(positions).map(|(row, position)| {
                let page = segment.page_table[position / PAGE_POSITIONS];
                BatchRow { activations: row.as_mut_ptr(), segment_index, position: position as u32, page }
            }));
        }
        Ok(Self { segments, rows, hidden_size })
    }

    pub fn get_rows(&self) -> &'a [BatchRow] {
        self.rows
    }

    /// One for each segment that has rows.
    pub fn list_spans(&self) -> impl Iterator<Item = Span<'a>> + Clone + use<'a> {
        let segments = self.segments;
        self.rows.chunk_by(|left, right| left.segment_index == right.segment_index).scan(0, move |next_row, rows| {
            let first_row = std::mem::replace(next_row, *next_row + rows.len());
            let page_table = segments[rows[0].segment_index].page_table;
            Some(Span { first_row, row_count: rows.len(), start_position: rows[0].position as usize, page_table })
        })
    }

    /// The residual stream.
    pub fn get_residuals(&mut self) -> Residuals<'_> {
        Residuals { rows: self.rows, hidden_size: self.hidden_size, borrow: PhantomData }
    }
}

pub(crate) struct Residuals<'a> {
    rows: &'a [BatchRow],
    hidden_size: usize,
    borrow: PhantomData<&'a mut [f32]>,
}

impl<'a> RowSet for Residuals<'a> {
    type Row = &'a mut [f32];

    unsafe fn take_row(&self, row: usize) -> Self::Row {
        // SAFETY: the pointer is a row of a segment that the batch borrows exclusively. The batch never touches the
        // activations through `segments`, `self` borrows the batch exclusively, and the caller takes each row once.
        unsafe { std::slice::from_raw_parts_mut(self.rows[row].activations, self.hidden_size) }
    }
}
