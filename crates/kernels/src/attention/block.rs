//! Divides queries into blocks, each of which makes one pass over the pages.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use bytemuck::Zeroable;

use super::chunk::{Chunk, count_chunk_scratch_bytes};
use super::lookahead::{Lookahead, PageStream};
use super::merge::{PARTIAL_FIELD_COUNT, Totals};
use super::queries::QueryBlock;
use super::results::SumWriter;
use super::scratch::{MAX_SCRATCH_BYTES, Scratch, call_with_scratch};
use super::softmax::Softmaxes;
use super::{AttentionQueries, BLOCK_QUERIES, CHUNK_PAGES, CHUNK_POSITIONS, KvPages, PAGE_POSITIONS, TILE_QUERIES};
use crate::simd::{Simd, dispatch};
use crate::tiling::split_evenly;
use crate::{Isa, OutputRows};

/// A call with this many chunks also prefetches the next, with which the same thread usually continues.
const MIN_CONTINUED_CHUNKS: usize = 4;

pub enum Destination {
    /// The results over all chunks.
    Results,
    /// One row for the partial result of each of these chunks.
    Partials(Range<usize>),
    /// One partial result, which covers the chunks before these and receives these.
    MergedPartial(Range<usize>),
}

pub fn attend_queries(
    isa: Isa,
    pages: &KvPages,
    queries: &AttentionQueries,
    destination: Destination,
    mut output: OutputRows,
) {
    assert!(
        matches!(destination, Destination::Results) || pages.window_positions == usize::MAX,
        "partial results are not defined for a window"
    );
    // Scores are in units of `ln 2`.
    let queries = &AttentionQueries { scale: queries.scale * LOG2_E, ..*queries };
    for block in split_queries(pages, queries) {
        call_with_scratch(count_scratch_bytes(pages, block.len().div_ceil(TILE_QUERIES)), &mut |scratch| {
            dispatch!(isa, |simd| attend_block(simd, pages, queries, block.clone(), &destination, &mut output, scratch))
        });
    }
}

/// Linear in `tile_count`.
fn count_scratch_bytes(pages: &KvPages, tile_count: usize) -> usize {
    let (shape, query_count) = (pages.shape, tile_count * TILE_QUERIES);
    query_count * size_of::<usize>()
        + Lookahead::count_scratch_bytes(pages)
        + QueryBlock::count_scratch_bytes(shape, query_count)
        + count_chunk_scratch_bytes(shape, query_count)
}

/// Splits the queries into blocks, in each of which all queries see the same chunks.
fn split_queries(pages: &KvPages, queries: &AttentionQueries) -> impl Iterator<Item = Range<usize>> {
    let fixed_bytes = count_scratch_bytes(pages, 0);
    let limit = BLOCK_QUERIES
        .min((MAX_SCRATCH_BYTES - fixed_bytes) / (count_scratch_bytes(pages, 1) - fixed_bytes) * TILE_QUERIES);
    let &AttentionQueries { first_position, row_count, head_count, .. } = queries;
    let get_chunks = move |row: usize| list_chunks(pages, first_position + row);
    let find_end = move |start: usize| (start..row_count).find(|&row| get_chunks(row) != get_chunks(start));
    let first_rows = std::iter::successors(Some(0), move |&row| find_end(row));
    first_rows.flat_map(move |row| {
        let (start, end) = (row * head_count, find_end(row).unwrap_or(row_count) * head_count);
        split_evenly(end - start, limit).map(move |block| start + block.start..start + block.end)
    })
}

/// The chunks that the query at `position` attends to.
#[inline(always)]
fn list_chunks(pages: &KvPages, position: usize) -> Range<usize> {
    pages.get_window_start(position) / CHUNK_POSITIONS..position / CHUNK_POSITIONS + 1
}

#[inline(always)]
fn attend_block<S: Simd>(
    simd: S,
    pages: &KvPages,
    queries: &AttentionQueries,
    block: Range<usize>,
    destination: &Destination,
    output: &mut OutputRows,
    mut scratch: Scratch,
) {
    let (shape, last_position) = (pages.shape, queries.get_position(block.end - 1));
    let chunks = match destination {
        Destination::Results => list_chunks(pages, last_position),
        Destination::Partials(chunks) | Destination::MergedPartial(chunks) => chunks.clone(),
    };
    let end_chunk = chunks.end + usize::from(chunks.len() >= MIN_CONTINUED_CHUNKS);
    let end_page = (last_position / PAGE_POSITIONS + 1).min(end_chunk * CHUNK_PAGES);
    let stream = PageStream { kv: pages, pages: chunks.start * CHUNK_PAGES..end_page, last_position };
    let is_continued = matches!(destination, Destination::MergedPartial(_)) && chunks.start > 0;
    let mut lookahead = Lookahead::start_stream(&stream, is_continued && end_chunk > chunks.end, &mut scratch);
    let starts = scratch.take_slice::<usize>(block.len());
    for (start, (row, head)) in starts.iter_mut().zip(queries.list_heads(block.clone())) {
        *start = match destination {
            Destination::Results => output.get_offset(row, head * shape.value_width),
            _ => (row * queries.head_count + head) * shape.value_width,
        };
    }
    let (mut totals, mut softmaxes) = (Totals::new(), Softmaxes::zeroed());
    let (first_field, field_count) = (
        queries.count_queries() * shape.value_width + block.start * PARTIAL_FIELD_COUNT,
        block.len() * PARTIAL_FIELD_COUNT,
    );
    match destination {
        Destination::Partials(_) => {}
        _ if is_continued => totals.softmaxes.read_fields(output.get_columns(0, first_field, field_count)),
        _ => starts.iter().for_each(|&start| output.get_columns(0, start, shape.value_width).fill(0.0)),
    }
    let quantized = simd.call_compiled(
        #[inline(always)]
        || QueryBlock::quantize_queries(simd, shape, queries, block.clone(), &mut scratch, &mut lookahead),
    );
    let mut chunk = Chunk::new(simd, &stream, lookahead, quantized, scratch);
    for (row, chunk_index) in chunks.enumerate() {
        chunk.compute_weights(chunk_index, &mut softmaxes);
        let (origin, totals) = if let Destination::Partials(_) = destination {
            softmaxes.write_fields(output.get_columns(row, first_field, field_count));
            (output.get_offset(row, 0), None)
        } else {
            totals.add_chunk(simd, &softmaxes, block.len());
            (0, Some(&totals))
        };
        chunk.sum_values(SumWriter { output, starts, origin, totals });
    }
    match destination {
        Destination::Partials(_) => {}
        Destination::MergedPartial(_) => totals.softmaxes.write_fields(output.get_columns(0, first_field, field_count)),
        Destination::Results => {
            for (query, (&start, (_, head))) in starts.iter().zip(queries.list_heads(block)).enumerate() {
                let sink = queries.sinks.get(head).copied();
                totals.normalize_sums(simd, query, sink, output.get_columns(0, start, shape.value_width));
            }
        }
    }
}
