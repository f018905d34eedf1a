//! Divides queries into blocks, each of which makes one pass over the pages.

use std::ops::Range;

use bytemuck::Zeroable;

use super::chunk::Chunk;
use super::lookahead::{Lookahead, PageStream};
use super::merge::Totals;
use super::quantization::{get_mixing_gain, mix_dimensions};
use super::queries::QueryBlock;
use super::results::SumWriter;
use super::scratch::{MAX_SCRATCH_BYTES, Scratch, call_with_scratch};
use super::softmax::Softmaxes;
use super::{
    AttentionQueries, BLOCK_QUERIES, CHUNK_PAGES, CHUNK_POSITIONS, KvPages, KvShape, PAGE_POSITIONS,
    PARTIAL_FIELD_COUNT, TILE_QUERIES,
};
use crate::simd::{Simd, dispatch};
use crate::tiling::split_evenly;
use crate::{Isa, OutputRows};

pub struct Destination<'a> {
    pub output: OutputRows<'a>,
    /// Each of these chunks has its partial result in a row of `output`. With `None`, all chunks are merged.
    pub partial_chunks: Option<Range<usize>>,
}

pub fn attend_queries(isa: Isa, pages: &KvPages, queries: &AttentionQueries, mut destination: Destination) {
    for block in split_queries(pages.shape, queries) {
        call_with_scratch(count_scratch_bytes(pages.shape, block.len().div_ceil(TILE_QUERIES)), &mut |scratch| {
            dispatch!(isa, |simd| attend_block(simd, pages, queries, block.clone(), &mut destination, scratch))
        });
    }
}

/// Linear in `tile_count`.
fn count_scratch_bytes(shape: KvShape, tile_count: usize) -> usize {
    let query_count = tile_count * TILE_QUERIES;
    query_count * size_of::<usize>()
        + QueryBlock::count_scratch_bytes(shape, query_count)
        + Chunk::count_scratch_bytes(shape, query_count)
}

/// Splits the queries into blocks, in each of which all queries see the same chunks.
fn split_queries(shape: KvShape, queries: &AttentionQueries) -> impl Iterator<Item = Range<usize>> {
    let fixed_bytes = count_scratch_bytes(shape, 0);
    let limit = BLOCK_QUERIES
        .min((MAX_SCRATCH_BYTES - fixed_bytes) / (count_scratch_bytes(shape, 1) - fixed_bytes) * TILE_QUERIES);
    let &AttentionQueries { first_position, row_count, head_count, .. } = queries;
    let get_first_query =
        move |chunk: usize| (chunk * CHUNK_POSITIONS).saturating_sub(first_position).min(row_count) * head_count;
    (first_position / CHUNK_POSITIONS..(first_position + row_count).div_ceil(CHUNK_POSITIONS)).flat_map(move |chunk| {
        let (start, end) = (get_first_query(chunk), get_first_query(chunk + 1));
        split_evenly(end - start, limit).map(move |block| start + block.start..start + block.end)
    })
}

#[inline(always)]
fn attend_block<S: Simd>(
    simd: S,
    pages: &KvPages,
    queries: &AttentionQueries,
    block: Range<usize>,
    Destination { output, partial_chunks }: &mut Destination,
    mut scratch: Scratch,
) {
    let (shape, last_position) = (pages.shape, queries.get_position(block.end - 1));
    let distant_chunks = 1..last_position / CHUNK_POSITIONS;
    let chunks = partial_chunks.clone().unwrap_or(0..distant_chunks.end + 1);
    let end_page = (last_position / PAGE_POSITIONS + 1).min(chunks.end * CHUNK_PAGES);
    let needs_coarse_codes = !distant_chunks.is_empty();
    let stream = PageStream {
        kv: pages,
        memory_page_count: pages.memory.len() / shape.get_page_bytes(),
        pages: chunks.start * CHUNK_PAGES..end_page,
        distant_chunks,
    };
    let mut lookahead = Lookahead::start_stream(&stream);
    let starts = scratch.take_slice::<usize>(block.len());
    for (start, (row, head)) in starts.iter_mut().zip(queries.list_heads(block.clone())) {
        *start = output.get_offset(row, head * shape.value_width);
    }
    let merged_starts = if partial_chunks.is_none() { &*starts } else { &[] };
    for &start in merged_starts {
        output.get_columns(0, start, shape.value_width).fill(0.0);
    }
    let quantized = simd.call_compiled(
        #[inline(always)]
        || {
            QueryBlock::quantize_queries(
                simd,
                shape,
                queries,
                block.clone(),
                needs_coarse_codes,
                &mut scratch,
                &mut lookahead,
            )
        },
    );
    let mut chunk = Chunk::new(&stream, &mut lookahead, quantized, scratch);
    let (mut totals, mut softmaxes) = (Totals::EMPTY, Softmaxes::zeroed());
    for chunk_index in chunks.clone() {
        chunk.compute_weights(simd, chunk_index, &mut softmaxes);
        let (row, factors) = if partial_chunks.is_some() {
            let (row, column) = (
                chunk_index - chunks.start,
                queries.head_count * shape.value_width + block.start * PARTIAL_FIELD_COUNT,
            );
            let fields = output.get_columns(row, column, block.len() * PARTIAL_FIELD_COUNT).as_chunks_mut().0;
            for (query, fields) in fields.iter_mut().enumerate() {
                *fields = [softmaxes.maximums[query], softmaxes.weight_sums[query], softmaxes.value_scales[query]];
            }
            (row, None)
        } else {
            (0, Some(totals.add_chunk(simd, &softmaxes, block.len(), chunk_index + 1 == chunks.end)))
        };
        chunk.sum_values(simd, SumWriter { origin: output.get_offset(row, 0), output, starts, factors });
    }
    for &start in merged_starts {
        restore_values(simd, shape, output.get_columns(0, start, shape.value_width));
    }
}

/// Inverts the transform that latent values have as keys, in one head's merged `result`.
#[inline(always)]
pub fn restore_values<S: Simd>(simd: S, shape: KvShape, result: &mut [f32]) {
    if shape.is_latent {
        mix_dimensions(simd, result);
        let factor = 1.0 / get_mixing_gain(result.len()) as f32;
        result.iter_mut().for_each(|value| *value *= factor);
    }
}
