//! One record for each of a sequence's latest positions, as a ring in the session's state.

use crate::batch::Batch;
use crate::state_cache::{LayerStates, SpanState, StateSize};
use arrayvec::ArrayVec;
use layerpool_types::MAX_TENTATIVE_ROWS;
use std::io::Write;
use std::ops::Range;

/// The sequences in one view.
const MAX_VIEW_SPANS: usize = 32;

pub(super) struct RowHistory {
    record_bytes: usize,
    ring_length: usize,
    snapshot_length: usize,
    /// The sizes of what precedes this history in a state and in a snapshot.
    offsets: StateSize,
}

/// The records of consecutive rows of a batch, and of the positions before them.
pub(super) struct HistoryView<'a> {
    history: &'a RowHistory,
    states: ArrayVec<SpanState<'a>, MAX_VIEW_SPANS>,
    new_records: &'a [u8],
}

impl RowHistory {
    /// Appends the history to a state of `size`. A row reads up to `earlier_count` positions before its own. The rows
    /// after a page boundary read up to `snapshot_length` positions before it, which is no more.
    pub fn new(size: &mut StateSize, record_bytes: usize, earlier_count: usize, snapshot_length: usize) -> Self {
        let (ring_length, offsets) = (earlier_count + MAX_TENTATIVE_ROWS as usize, *size);
        size.state_bytes += ring_length * record_bytes;
        size.snapshot_bytes += snapshot_length * record_bytes;
        Self { record_bytes, ring_length, snapshot_length, offsets }
    }

    /// Calls `read_records` with views that together cover `batch`, and keeps `new_records`, one for each of its rows.
    pub fn extend_sequences(
        &self,
        states: &mut LayerStates,
        batch: &Batch,
        new_records: &[u8],
        mut read_records: impl FnMut(&HistoryView),
    ) {
        let mut remaining_states = states.list_span_states(batch).peekable();
        while remaining_states.peek().is_some() {
            let states = remaining_states.by_ref().take(MAX_VIEW_SPANS).collect();
            let mut view = HistoryView { history: self, states, new_records };
            for SpanState { span, bytes, source, .. } in &mut view.states {
                if let Some(source) = source {
                    self.store_latest(bytes, span.start_position, &source[self.locate_snapshot()]);
                }
            }
            read_records(&view);
            view.states.into_iter().for_each(|state| self.store_span(state, new_records));
        }
    }

    fn store_span(&self, mut state: SpanState, new_records: &[u8]) {
        for (position, snapshot) in state.snapshots.take() {
            let missing_bytes = self.snapshot_length.saturating_sub(position) * self.record_bytes;
            let (missing, mut records) = snapshot[self.locate_snapshot()].split_at_mut(missing_bytes);
            missing.fill(0);
            for run in self.list_runs(&state, new_records, position.saturating_sub(self.snapshot_length)..position) {
                records.write_all(run).expect("the snapshot has room for its positions");
            }
        }
        let span = state.span;
        let records = &new_records[span.first_row * self.record_bytes..][..span.row_count * self.record_bytes];
        self.store_latest(state.bytes, span.start_position + span.row_count, records);
    }

    fn locate_snapshot(&self) -> Range<usize> {
        self.offsets.snapshot_bytes..self.offsets.snapshot_bytes + self.snapshot_length * self.record_bytes
    }

    /// `records` ends at `end_position`.
    fn store_latest(&self, state: &mut [u8], end_position: usize, records: &[u8]) {
        for (record, position) in records.rchunks(self.record_bytes).zip((0..end_position).rev()).take(self.ring_length)
        {
            let offset = self.offsets.state_bytes + position % self.ring_length * self.record_bytes;
            state[offset..][..self.record_bytes].copy_from_slice(record);
        }
    }

    fn list_runs<'a>(&self, state: &'a SpanState, new_records: &'a [u8], positions: Range<usize>) -> [&'a [u8]; 3] {
        let (span, ring) = (state.span, &state.bytes[self.offsets.state_bytes..]);
        let old_count = positions.len().min(span.start_position.saturating_sub(positions.start));
        let ring_start = positions.start % self.ring_length;
        let wrapped_count = (ring_start + old_count).saturating_sub(self.ring_length);
        let first_row = span.first_row + positions.start.saturating_sub(span.start_position);
        [
            (ring, ring_start, old_count - wrapped_count),
            (ring, 0, wrapped_count),
            (new_records, first_row, positions.len() - old_count),
        ]
        .map(|(records, start, count)| &records[start * self.record_bytes..][..count * self.record_bytes])
    }
}

impl HistoryView<'_> {
    pub fn get_rows(&self) -> Range<usize> {
        let last_span = self.states[self.states.len() - 1].span;
        self.states[0].span.first_row..last_span.first_row + last_span.row_count
    }

    /// The records at `positions` of the sequence of `row`, in order. A run may be empty.
    pub fn list_runs(&self, row: usize, positions: Range<usize>) -> [&[u8]; 3] {
        let state = &self.states[self.states.partition_point(|state| state.span.first_row <= row) - 1];
        self.history.list_runs(state, self.new_records, positions)
    }
}
