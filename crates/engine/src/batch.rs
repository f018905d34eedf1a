//! The rows of one forward pass, which may belong to several sequences.

use crate::EngineError;
use crate::error::ensure_argument;
use crate::kv_cache::KvGeometry;
use crate::rows::RowSet;
use layerpool_kernels::PAGE_POSITIONS;
use layerpool_model::ModelConfig;
use layerpool_types::StateAccess;
use std::marker::PhantomData;
use std::ops::Range;

/// Consecutive positions of one sequence. A batch may hold several segments of a sequence that has no state.
pub struct Segment<'a> {
    /// One row of `ModelConfig::get_row_width` values for each position, updated in place. Not all are numbers, so
    /// their bits must reach the next layer unchanged.
    pub activations: &'a mut [f32],
    pub start_position: u32,
    /// The page of every `PAGE_TOKENS` positions, from position 0 through the last row. All earlier positions have
    /// been run through the same layers, in an earlier batch or in this one.
    pub page_table: &'a [u32],
    pub state: StateAccess,
}

/// Where one row is stored, and where its key and value go.
#[derive(Clone, Copy)]
pub(crate) struct BatchRow {
    activations: *mut f32,
    pub segment_index: usize,
    pub position: u32,
    pub page: u32,
}

// SAFETY: the pointer is dereferenced only through `Batch`, while the segments are borrowed exclusively.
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

pub(crate) struct BatchLimits<'a> {
    pub config: &'a ModelConfig,
    pub max_row_count: usize,
    pub page_count: u32,
}

pub(crate) struct Batch<'a> {
    segments: &'a [Segment<'a>],
    rows: &'a [BatchRow],
    residual_width: usize,
    selection_column: usize,
    row_width: usize,
}

impl<'a> Batch<'a> {
    /// Validates `segments` and indexes their rows in `rows`, whose capacity is `limits.max_row_count`.
    pub fn new(
        segments: &'a mut [Segment<'_>],
        limits: &BatchLimits,
        rows: &'a mut Vec<BatchRow>,
    ) -> Result<Self, EngineError> {
        let &BatchLimits { config, max_row_count, page_count } = limits;
        let row_width = config.get_row_width();
        rows.clear();
        for (segment_index, segment) in segments.iter_mut().enumerate() {
            let length = segment.activations.len();
            ensure_argument!(
                length.is_multiple_of(row_width),
                "a segment has {length} activations; expected a multiple of row_width {row_width}"
            );
            let row_count = length / row_width;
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
            rows.extend(segment.activations.chunks_exact_mut(row_width).zip(positions).map(|(row, position)| {
                let page = segment.page_table[position / PAGE_POSITIONS];
                BatchRow { activations: row.as_mut_ptr(), segment_index, position: position as u32, page }
            }));
        }
        let (residual_width, selection_column) = (config.get_residual_width(), config.get_selection_column());
        let batch = Self { segments, rows, residual_width, selection_column, row_width };
        if config.get_token_column().is_some() {
            check_tokens((0..batch.rows.len()).map(|row| batch.get_token(row)), config.vocabulary_size)?;
        }
        Ok(batch)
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

    pub fn get_page_table(&self, row: usize) -> &'a [u32] {
        self.segments[self.rows[row].segment_index].page_table
    }

    pub fn get_state_access(&self, row: usize) -> &'a StateAccess {
        &self.segments[self.rows[row].segment_index].state
    }

    /// The residual streams.
    pub fn get_residuals(&mut self) -> RowParts<'_> {
        RowParts { rows: self.rows, columns: 0..self.residual_width, borrow: PhantomData }
    }

    /// The bits of `get_selection`.
    pub fn get_selections_mut(&mut self) -> RowParts<'_> {
        RowParts { rows: self.rows, columns: self.selection_column..self.row_width, borrow: PhantomData }
    }

    /// The positions that sparse attention reads for `row`. Undefined if the row sees no more positions than these.
    pub fn get_selection(&self, row: usize) -> &[u32] {
        &self.get_bits(row)[self.selection_column..]
    }

    /// Requires a model whose rows have their token.
    pub fn get_token(&self, row: usize) -> u32 {
        self.get_bits(row)[self.residual_width]
    }

    pub fn get_bits(&self, row: usize) -> &[u32] {
        // SAFETY: as in `RowParts::take_row`. No `RowParts` exists while the batch is shared.
        bytemuck::cast_slice(unsafe { std::slice::from_raw_parts(self.rows[row].activations, self.row_width) })
    }

    /// Requires that an earlier layer has written each defined selection.
    pub fn check_selections(&self, geometry: &KvGeometry) -> Result<(), EngineError> {
        for (row, &BatchRow { position, .. }) in self.rows.iter().enumerate() {
            let selection = &self.get_selection(row)[..geometry.count_selected_positions(position as usize)];
            let is_valid = || selection.is_sorted_by(|left, right| left < right) && selection.last() <= Some(&position);
            ensure_argument!(
                (position as usize) < geometry.max_attended_count || is_valid(),
                "the selection of position {position} does not ascend to at most that position"
            );
        }
        Ok(())
    }
}

pub(crate) fn check_tokens(tokens: impl Iterator<Item = u32>, vocabulary_size: usize) -> Result<(), EngineError> {
    let last_token = tokens.max().unwrap_or(0) as usize;
    ensure_argument!(last_token < vocabulary_size, "token {last_token} is not below vocabulary_size {vocabulary_size}");
    Ok(())
}

/// The same columns of every row of a batch.
pub(crate) struct RowParts<'a> {
    rows: &'a [BatchRow],
    columns: Range<usize>,
    borrow: PhantomData<&'a mut [f32]>,
}

impl<'a> RowSet for RowParts<'a> {
    type Row = &'a mut [f32];

    unsafe fn take_row(&self, row: usize) -> Self::Row {
        // SAFETY: the pointer is a row of a segment that the batch borrows exclusively. The batch never touches the
        // activations through `segments`, `self` borrows the batch exclusively, and the caller takes each row once.
        unsafe {
            std::slice::from_raw_parts_mut(self.rows[row].activations.add(self.columns.start), self.columns.len())
        }
    }
}
