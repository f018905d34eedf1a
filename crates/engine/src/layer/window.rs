//! Grouped-query attention over a sliding window. Each KV head keeps a ring of pages in the session's state.

use super::LayerContext;
use crate::batch::Span;
use crate::kv_cache::KvGeometry;
use crate::rows::Rows;
use crate::state_cache::{SpanState, StateSize};
use arrayvec::ArrayVec;
use layerpool_kernels::{
    AttentionQueries, CHUNK_POSITIONS, Isa, KvMemory, KvPages, PAGE_POSITIONS, compute_attention, store_position,
};
use layerpool_types::{MAX_SNAPSHOT_TARGETS, MAX_TENTATIVE_ROWS};
use parking_lot::Mutex;
use std::ops::Range;

// The page beyond the window also holds what a rewind needs.
const _: () = assert!(MAX_TENTATIVE_ROWS as usize <= PAGE_POSITIONS);

/// The pairs of a sequence and a KV head in one phase.
const MAX_PHASE_HEADS: usize = 64;

/// The pages before its own that a row can read.
fn count_earlier_pages(position_count: usize) -> usize {
    (position_count - 1).div_ceil(PAGE_POSITIONS).max(1)
}

pub(crate) fn measure_state(geometry: &KvGeometry, position_count: usize) -> StateSize {
    let page_bytes = geometry.kv_head_count * geometry.shape.get_page_bytes();
    let snapshot_bytes = count_earlier_pages(position_count) * page_bytes;
    StateSize { state_bytes: snapshot_bytes + page_bytes, snapshot_bytes }
}

pub(super) struct SlidingWindow {
    position_count: usize,
    /// The index in the ring of each of a sequence's first pages.
    page_table: Vec<u32>,
}

struct Operands<'a> {
    isa: Isa,
    geometry: KvGeometry,
    position_count: usize,
    ring_page_count: usize,
    page_table: &'a [u32],
    scale: f32,
    sinks: &'a [f32],
    /// Queries, keys and values.
    inputs: [&'a Rows<'a, f32>; 3],
    output: &'a Rows<'a, f32>,
}

/// The parts of a [`SpanState`] that belong to one KV head.
struct HeadState<'a> {
    span: Span<'a>,
    kv_head: usize,
    ring: &'a mut [u8],
    source: Option<&'a [u8]>,
    snapshots: ArrayVec<(usize, &'a mut [u8]), MAX_SNAPSHOT_TARGETS>,
}

impl SlidingWindow {
    pub fn new(position_count: usize) -> Self {
        let ring_page_count = count_earlier_pages(position_count) + 1;
        let table_length = 2 * ring_page_count + CHUNK_POSITIONS / PAGE_POSITIONS;
        Self { position_count, page_table: (0..ring_page_count as u32).cycle().take(table_length).collect() }
    }

    /// Stores the keys and values of `inputs`, and writes the results of their queries.
    pub fn attend_rows(
        &self,
        context: &mut LayerContext,
        sinks: &[f32],
        inputs: [&Rows<f32>; 3],
        output: &mut Rows<f32>,
    ) {
        let (isa, geometry, scale) = (context.pool.get_isa(), context.cache.geometry, context.config.attention_scale);
        let (&Self { position_count, ref page_table }, ring_page_count) =
            (self, count_earlier_pages(self.position_count) + 1);
        let operands =
            Operands { isa, geometry, position_count, ring_page_count, page_table, scale, sinks, inputs, output };
        let states = context.cache.states.list_span_states(context.batch);
        let mut remaining_heads = states.flat_map(|state| operands.split_heads(state)).map(Mutex::new).peekable();
        while remaining_heads.peek().is_some() {
            let heads: ArrayVec<_, MAX_PHASE_HEADS> = remaining_heads.by_ref().take(MAX_PHASE_HEADS).collect();
            context.pool.run_tasks(heads.len(), &|index| operands.run_head(&mut heads[index].lock()));
        }
    }
}

impl Operands<'_> {
    fn split_heads<'a>(&self, state: SpanState<'a>) -> impl Iterator<Item = HeadState<'a>> {
        let SpanState { span, bytes, source, snapshots, .. } = state;
        let page_bytes = self.geometry.shape.get_page_bytes();
        let snapshot_bytes = (self.ring_page_count - 1) * page_bytes;
        let mut snapshots: ArrayVec<_, MAX_SNAPSHOT_TARGETS> =
            snapshots.into_iter().map(|(position, bytes)| (position, bytes.chunks_mut(snapshot_bytes))).collect();
        bytes.chunks_exact_mut(snapshot_bytes + page_bytes).enumerate().map(move |(kv_head, ring)| HeadState {
            span,
            kv_head,
            ring,
            source: source.map(|bytes| &bytes[kv_head * snapshot_bytes..][..snapshot_bytes]),
            snapshots: snapshots.iter_mut().flat_map(|(position, heads)| Some((*position, heads.next()?))).collect(),
        })
    }

    /// Rows run one page at a time, since a later page replaces one that they read.
    fn run_head(&self, HeadState { span, kv_head, ring, source, snapshots }: &mut HeadState) {
        let page_bytes = self.geometry.shape.get_page_bytes();
        // A snapshot has the pages before its position, latest first.
        let locate_earlier_pages = |position: usize| {
            let starts = (0..position / PAGE_POSITIONS).rev().map(|page| page % self.ring_page_count * page_bytes);
            starts.map(|start| start..start + page_bytes)
        };
        let (mut start, span_end) = (span.start_position, span.start_position + span.row_count);
        for (page, range) in source.unwrap_or_default().chunks(page_bytes).zip(locate_earlier_pages(start)) {
            ring[range].copy_from_slice(page);
        }
        while start < span_end {
            let end = span_end.min((start + 1).next_multiple_of(PAGE_POSITIONS));
            self.run_page(*kv_head, ring, span.first_row + start - span.start_position, start..end);
            if let Some((_, snapshot)) = snapshots.iter_mut().find(|(position, _)| *position == end) {
                snapshot.fill(0);
                for (page, range) in snapshot.chunks_mut(page_bytes).zip(locate_earlier_pages(end)) {
                    page.copy_from_slice(&ring[range]);
                }
            }
            start = end;
        }
    }

    fn run_page(&self, kv_head: usize, ring: &mut [u8], first_row: usize, positions: Range<usize>) {
        let KvGeometry { shape, key_width, value_width, heads_per_kv_head: head_count, .. } = self.geometry;
        let ([queries, keys, values], first_head) = (self.inputs, kv_head * head_count);
        for (row, position) in (first_row..).zip(positions.clone()) {
            let key = &keys.get_row(row)[kv_head * key_width..][..key_width];
            let value = &values.get_row(row)[kv_head * value_width..][..value_width];
            store_position(self.isa, shape, ring, position % (self.ring_page_count * PAGE_POSITIONS), key, value);
        }
        // Omitting whole chunks changes no bit.
        let origin = (positions.start + 1).saturating_sub(self.position_count) / CHUNK_POSITIONS * CHUNK_POSITIONS;
        let page_table = &self.page_table[origin / PAGE_POSITIONS % self.ring_page_count..];
        let pages = KvPages::new(shape, KvMemory::new(ring), page_table).limit_to_window(self.position_count);
        let queries = AttentionQueries {
            values: &queries.as_slice()[first_row * queries.get_width() + first_head * key_width..],
            row_stride: queries.get_width(),
            row_count: positions.len(),
            head_count,
            first_position: positions.start - origin,
            scale: self.scale,
            sinks: self.sinks.get(first_head..first_head + head_count).unwrap_or_default(),
        };
        // SAFETY: the output is borrowed exclusively, and only this task has these rows and heads.
        let output = unsafe { self.output.get_output(first_row, first_head * value_width) };
        compute_attention(self.isa, &pages, &queries, output);
    }
}
