//! The bytes of a recurrent layer's state and of its snapshots.
//!
//! The matrices stay at the start of the tentative rows. A log keeps the projections of those rows, and of the earlier
//! ones that their convolution reads, so the next segment can replay as many of them as were accepted.

use super::Columns;
use crate::arena::Arena;
use crate::batch::Span;
use crate::rows::Rows;
use crate::state_cache::{SpanState, StateSize};
use arrayvec::ArrayVec;
use layerpool_kernels::CONVOLUTION_LENGTH;
use layerpool_model::DeltaNetConfig;
use layerpool_types::{MAX_SNAPSHOT_TARGETS, MAX_TENTATIVE_ROWS};
use std::ops::Range;

const HISTORY_ROWS: usize = CONVOLUTION_LENGTH - 1;
const LOG_ROWS: usize = HISTORY_ROWS + MAX_TENTATIVE_ROWS as usize;

pub(super) struct StateRows<'a> {
    /// One row for each value head.
    pub matrices: Rows<'a, f32>,
    /// A ring buffer by position, of projected rows without their gates.
    log: Rows<'a, f32>,
}

impl<'a> StateRows<'a> {
    fn take_from_arena(arena: &mut Arena<'a>, columns: &Columns, log_rows: usize) -> Self {
        Self {
            matrices: arena.take_rows(columns.value_head_count, columns.key_size * columns.value_size),
            log: arena.take_rows(log_rows, columns.locate_gates(0).start),
        }
    }

    /// # Safety
    /// Nothing else accesses these `columns` of the log while the result is in use.
    pub unsafe fn get_logged(&self, position: usize, columns: Range<usize>) -> &'a mut [f32] {
        // SAFETY: the caller guarantees exclusive access.
        unsafe { self.log.get_part(position % self.log.get_row_count(), columns) }
    }
}

pub(crate) fn measure_state(config: &DeltaNetConfig) -> StateSize {
    let [state_bytes, snapshot_bytes] = [LOG_ROWS, HISTORY_ROWS].map(|log_rows| {
        Arena::measure_bytes(|arena| StateRows::take_from_arena(arena, &Columns::new(config), log_rows))
    });
    StateSize { state_bytes, snapshot_bytes }
}

/// The earlier positions that the convolution of `position` reads.
pub(super) fn list_history(position: usize) -> Range<usize> {
    position.saturating_sub(HISTORY_ROWS)..position
}

/// A [`SpanState`] whose heads several threads can use.
pub(super) struct SequenceState<'a> {
    pub span: Span<'a>,
    pub settled_positions: Range<usize>,
    pub rows: StateRows<'a>,
    source: Option<&'a [f32]>,
    pub snapshots: ArrayVec<(usize, StateRows<'a>), MAX_SNAPSHOT_TARGETS>,
}

impl<'a> SequenceState<'a> {
    pub fn new(columns: &Columns, state: SpanState<'a>) -> Self {
        let SpanState { span, bytes, source, settled_positions, snapshots } = state;
        let divide_bytes = |bytes, log_rows| StateRows::take_from_arena(&mut Arena::new(bytes), columns, log_rows);
        let snapshots = snapshots.into_iter().map(|(position, bytes)| (position, divide_bytes(bytes, HISTORY_ROWS)));
        Self {
            span,
            settled_positions,
            rows: divide_bytes(bytes, LOG_ROWS),
            source: source.map(bytemuck::cast_slice),
            snapshots: snapshots.collect(),
        }
    }

    /// Initializes the part of `key_head` if the span starts a sequence or continues a snapshot.
    ///
    /// # Safety
    /// Nothing else accesses that part.
    pub unsafe fn initialize_head(&self, columns: &Columns, key_head: usize) {
        let (matrices, matrix_length) = (&self.rows.matrices, self.rows.matrices.get_width());
        // SAFETY: the caller guarantees exclusive access.
        let get_matrix = |head| unsafe { matrices.get_part(head, 0..matrix_length) };
        if let Some(source) = self.source {
            let (source_matrices, source_log) = source.split_at(matrices.get_row_count() * matrix_length);
            for head in columns.list_value_heads(key_head) {
                get_matrix(head).copy_from_slice(&source_matrices[head * matrix_length..][..matrix_length]);
            }
            for position in list_history(self.span.start_position) {
                let source_row = &source_log[position % HISTORY_ROWS * self.rows.log.get_width()..];
                for range in columns.list_state_inputs(key_head) {
                    // SAFETY: the caller guarantees exclusive access.
                    unsafe { self.rows.get_logged(position, range.clone()) }.copy_from_slice(&source_row[range]);
                }
            }
        } else if self.span.start_position == 0 {
            columns.list_value_heads(key_head).for_each(|head| get_matrix(head).fill(0.0));
        }
    }
}
