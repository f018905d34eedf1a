//! Causal attention of one KV head over a page table.

mod chunk;
mod page;
mod products;
mod softmax;

use std::f32::consts::LOG2_E;
use std::mem::MaybeUninit;
use std::ops::Range;

use self::chunk::Chunk;
pub use self::page::store_position;
use self::softmax::Softmax;
use crate::math::{approximate_exp2, get_first_lane};
use crate::simd::{MAX_LANES, Simd, dispatch};
use crate::tiling::{Aligned, split_evenly, zero_prefix};
use crate::{Isa, OutputRows, ShapeError};

pub const PAGE_POSITIONS: usize = 64;

/// Softmax is computed over chunks of this many absolute positions, which are merged in order.
pub const CHUNK_POSITIONS: usize = 256;

const MAX_HEAD_WIDTH: usize = 1024;

/// The most queries that share one pass over the pages, and the words that their codes may take on the stack.
const BLOCK_QUERIES: usize = 96;
const BLOCK_QUERY_WORDS: usize = 6 * 1024;

/// Elements before the sum of values in one head's partial result: the fields of its [`Softmax`].
const PARTIAL_HEADER_LENGTH: usize = 3;

/// The widths of one KV head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    key_width: usize,
    value_width: usize,
}

impl KvShape {
    pub fn new(key_width: usize, value_width: usize) -> Result<KvShape, ShapeError> {
        for width in [key_width, value_width] {
            if !(1..=MAX_HEAD_WIDTH).contains(&width) || !width.is_multiple_of(MAX_LANES) {
                return Err(ShapeError::HeadWidth { width });
            }
        }
        Ok(KvShape { key_width, value_width })
    }

    pub fn get_key_width(&self) -> usize {
        self.key_width
    }

    pub fn get_value_width(&self) -> usize {
        self.value_width
    }

    /// Elements that `compute_attention_chunks` writes for each chunk.
    pub fn get_partial_length(&self, head_count: usize) -> usize {
        head_count * (PARTIAL_HEADER_LENGTH + self.value_width)
    }
}

/// The cached positions of one sequence in one KV head. Unwritten positions of a page may hold any bytes.
#[derive(Clone, Copy)]
pub struct KvPages<'a> {
    pub shape: KvShape,
    /// Page `p` starts at byte `p * page_stride`. An alignment of 64 bytes is fastest.
    pub memory: &'a [u8],
    pub page_stride: usize,
    /// Position `t` is in page `page_table[t / PAGE_POSITIONS]`.
    pub page_table: &'a [u32],
}

impl<'a> KvPages<'a> {
    #[inline(always)]
    fn get_page(&self, index: usize) -> &'a [u8] {
        &self.memory[self.page_table[index] as usize * self.page_stride..][..self.shape.get_page_bytes()]
    }
}

/// Queries at consecutive positions, for any subset of the heads that share one KV head.
#[derive(Clone, Copy)]
pub struct AttentionQueries<'a> {
    /// Head `h` of row `r` starts at index `r * row_stride + h * key_width`.
    pub values: &'a [f32],
    pub row_stride: usize,
    pub row_count: usize,
    pub head_count: usize,
    /// Row `r` attends to positions `0..=first_position + r`, which must have been stored.
    pub first_position: usize,
    /// The positive factor applied to scores before the softmax.
    pub scale: f32,
}

/// Writes head `h` of row `r` to output row `r`, columns `h * value_width..(h + 1) * value_width`.
pub fn compute_attention(isa: Isa, pages: &KvPages<'_>, queries: &AttentionQueries<'_>, mut output: OutputRows<'_>) {
    let value_width = pages.shape.value_width;
    dispatch!(isa, |simd| {
        for block in split_queries(pages.shape, queries) {
            let mut totals = [Softmax::default(); BLOCK_QUERIES];
            let chunk_count = (queries.count_positions(block.end - 1)).div_ceil(CHUNK_POSITIONS);
            attend_block(
                simd,
                pages,
                queries,
                block.clone(),
                0..chunk_count,
                #[inline(always)]
                |chunk, query, softmax, sums| {
                    let (row, head) = (query / queries.head_count, query % queries.head_count);
                    let is_last = (chunk + 1) * CHUNK_POSITIONS >= queries.count_positions(query);
                    let total_sums = output.get_columns(row, head * value_width, value_width);
                    merge_chunk(simd, &mut totals[query - block.start], total_sums, softmax, sums, chunk == 0, is_last);
                },
            );
        }
    })
}

/// The partial results of one query row for `chunks`, a subrange of `0..=first_position / CHUNK_POSITIONS`, so that
/// threads can split a long context. `partials` has `get_partial_length` elements for each of `chunks`.
pub fn compute_attention_chunks(
    isa: Isa,
    pages: &KvPages<'_>,
    queries: &AttentionQueries<'_>,
    chunks: Range<usize>,
    partials: &mut [f32],
) {
    let head_length = pages.shape.get_partial_length(1);
    assert_eq!(queries.row_count, 1, "partial results are defined for one query row");
    assert!(chunks.end <= queries.first_position / CHUNK_POSITIONS + 1, "chunks {chunks:?} exceed the query position");
    assert_eq!(partials.len(), chunks.len() * queries.head_count * head_length, "partials has the wrong length");
    dispatch!(isa, |simd| {
        for block in split_queries(pages.shape, queries) {
            attend_block(
                simd,
                pages,
                queries,
                block,
                chunks.clone(),
                #[inline(always)]
                |chunk, head, softmax, sums| {
                    let partial = &mut partials[((chunk - chunks.start) * queries.head_count + head) * head_length..];
                    let (header, partial_sums) = partial[..head_length].split_at_mut(PARTIAL_HEADER_LENGTH);
                    header.copy_from_slice(&[softmax.maximum, softmax.weight_sum, softmax.value_scale]);
                    partial_sums.copy_from_slice(sums);
                },
            );
        }
    })
}

/// Merges the partial results of all chunks, in order, into the bits that `compute_attention` gives. `output` has
/// `value_width` elements for each head.
pub fn merge_attention_chunks(isa: Isa, shape: KvShape, partials: &[f32], output: &mut [f32]) {
    let (head_length, chunk_length) =
        (shape.get_partial_length(1), shape.get_partial_length(output.len() / shape.value_width));
    let chunk_count = partials.len() / chunk_length;
    assert!(chunk_count > 0 && partials.len().is_multiple_of(chunk_length), "partials has the wrong length");
    dispatch!(isa, |simd| {
        for (head, total_sums) in output.chunks_exact_mut(shape.value_width).enumerate() {
            let mut total = Softmax::default();
            for chunk in 0..chunk_count {
                let partial = &partials[chunk * chunk_length + head * head_length..][..head_length];
                let softmax = Softmax { maximum: partial[0], weight_sum: partial[1], value_scale: partial[2] };
                let sums = &partial[PARTIAL_HEADER_LENGTH..];
                merge_chunk(simd, &mut total, total_sums, softmax, sums, chunk == 0, chunk + 1 == chunk_count);
            }
        }
    })
}

impl AttentionQueries<'_> {
    /// The positions visible to `query`, which counts the heads of all rows in order.
    #[inline(always)]
    fn count_positions(&self, query: usize) -> usize {
        self.first_position + query / self.head_count + 1
    }
}

/// Quantized queries in order of position.
struct QueryBlock<'a> {
    pairs: &'a [u32],
    /// From the product of a key with the query's codes to a score in units of `ln 2`.
    scales: &'a [f32],
    position_counts: &'a [usize],
}

#[inline(always)]
fn split_queries(shape: KvShape, queries: &AttentionQueries) -> impl Iterator<Item = Range<usize>> {
    let limit = BLOCK_QUERIES.min(BLOCK_QUERY_WORDS / (shape.key_width / 2));
    split_evenly(queries.row_count * queries.head_count, limit)
}

/// Calls `consume(chunk, query, softmax, sums)` for each of `chunks` in order, and each query of `block` that sees it.
#[inline(always)]
fn attend_block<S: Simd>(
    simd: S,
    pages: &KvPages,
    queries: &AttentionQueries,
    block: Range<usize>,
    chunks: Range<usize>,
    mut consume: impl FnMut(usize, usize, Softmax, &[f32]),
) {
    let key_width = pages.shape.key_width;
    let mut pair_buffer = [MaybeUninit::uninit(); BLOCK_QUERY_WORDS];
    let pairs = zero_prefix(&mut pair_buffer, block.len() * key_width / 2);
    let (mut scales, mut position_counts) = ([0.0; BLOCK_QUERIES], [0; BLOCK_QUERIES]);
    // Two loops, so that the CPU overlaps the square roots and divisions of different queries.
    let mut starts = [0; BLOCK_QUERIES];
    for (index, query) in block.clone().enumerate() {
        starts[index] = query / queries.head_count * queries.row_stride + query % queries.head_count * key_width;
        scales[index] = page::choose_norm_scale(simd, &queries.values[starts[index]..][..key_width]);
        position_counts[index] = queries.count_positions(query);
    }
    for (index, pairs) in pairs.chunks_exact_mut(key_width / 2).enumerate() {
        page::quantize_pairs(&queries.values[starts[index]..][..key_width], scales[index], pairs);
        scales[index] *= queries.scale * LOG2_E;
    }
    let quantized =
        QueryBlock { pairs, scales: &scales[..block.len()], position_counts: &position_counts[..block.len()] };

    let mut buffers = [const { Aligned([MaybeUninit::uninit(); _]) }; 2];
    let mut chunk = Chunk::new(pages, &quantized, &chunks, &mut buffers);
    for chunk_index in chunks {
        let first_query = quantized.position_counts.partition_point(|&count| count <= chunk_index * CHUNK_POSITIONS);
        chunk.load_scales(simd, chunk_index);
        for tile in split_evenly(block.len() - first_query, Chunk::get_tile_limit(pages.shape)) {
            let tile = first_query + tile.start..first_query + tile.end;
            chunk.attend_tile(simd, &quantized, tile.clone());
            for (row, query) in tile.enumerate() {
                let (softmax, sums) = chunk.get_results(row);
                consume(chunk_index, block.start + query, softmax, sums);
            }
        }
    }
}

/// Adds one chunk to the totals of the chunks before it, and normalizes them after the last.
#[inline(always)]
fn merge_chunk<S: Simd>(
    simd: S,
    total: &mut Softmax,
    total_sums: &mut [f32],
    softmax: Softmax,
    sums: &[f32],
    is_first: bool,
    is_last: bool,
) {
    if is_first {
        *total = Softmax { weight_sum: 0.0, ..softmax };
        total_sums.fill(0.0);
    }
    let difference = softmax.maximum - total.maximum;
    let ratio = get_first_lane::<S>(approximate_exp2(simd, [simd.splat_floats(-difference.abs())])[0]);
    let (maximum, mut total_factor, factor) =
        if difference > 0.0 { (softmax.maximum, ratio, 1.0) } else { (total.maximum, 1.0, ratio) };
    total.maximum = maximum;
    total.weight_sum = total.weight_sum * total_factor + softmax.weight_sum * factor;
    let mut factor = factor * softmax.value_scale;
    if is_last {
        (total_factor, factor) = (total_factor / total.weight_sum, factor / total.weight_sum);
    }
    for (total_lanes, lanes) in total_sums.chunks_exact_mut(S::LANES).zip(sums.chunks_exact(S::LANES)) {
        let previous = simd.multiply_floats(simd.load_floats(total_lanes), simd.splat_floats(total_factor));
        simd.store_floats(simd.multiply_add(simd.load_floats(lanes), simd.splat_floats(factor), previous), total_lanes);
    }
}
