//! Causal attention of one KV head over a page table.
//!
//! The first chunk and the query's own hold the largest weights, and use 16-bit products. The *distant* chunks between
//! them use 8-bit products. See `journal/attention-precision.md`.

mod chunk;
mod lookahead;
mod merge;
mod operands;
mod page;
mod products;
mod quantization;
mod queries;
mod softmax;

use std::ops::Range;

use self::chunk::{Chunk, TileBuffers};
use self::lookahead::{Lookahead, PageStream};
use self::merge::Totals;
use self::page::PANEL_WIDTH;
pub use self::page::store_position;
use self::queries::{BLOCK_QUERY_WORDS, QueryBuffers};
use self::softmax::Softmaxes;
use crate::simd::{MAX_LANES, Simd, dispatch};
use crate::tiling::split_evenly;
use crate::{Isa, OutputRows, ShapeError};

pub const PAGE_POSITIONS: usize = 64;

/// Softmax is computed over chunks of this many absolute positions, which are merged in order.
pub const CHUNK_POSITIONS: usize = 256;

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

/// The most queries in a tile. Their scores take 1 KiB each of the first-level cache.
const TILE_QUERIES: usize = 24;

const MAX_HEAD_WIDTH: usize = 1024;

/// The most queries that share one pass over the pages.
const BLOCK_QUERIES: usize = 4 * TILE_QUERIES;

/// Elements before the sum of values in one head's partial result: its fields of [`Softmaxes`].
const PARTIAL_HEADER_LENGTH: usize = 3;

/// The widths of one KV head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    key_width: usize,
    value_width: usize,
    is_latent: bool,
}

impl KvShape {
    pub fn new(key_width: usize, value_width: usize) -> Result<KvShape, ShapeError> {
        for width in [key_width, value_width] {
            if !(1..=MAX_HEAD_WIDTH).contains(&width) || !width.is_multiple_of(MAX_LANES) {
                return Err(ShapeError::HeadWidth { width });
            }
        }
        Ok(KvShape { key_width, value_width, is_latent: false })
    }

    /// A key is a normalized latent vector, which is also the value, followed by a rotary part. Their magnitudes
    /// differ, so each has its own scale.
    pub fn with_latent_keys(latent_width: usize, rotary_width: usize) -> Result<KvShape, ShapeError> {
        Self::new(rotary_width, latent_width)?;
        Ok(KvShape { is_latent: true, ..Self::new(latent_width + rotary_width, latent_width)? })
    }

    /// The dimensions of each part of a key: those with a coarse form, then any rotary part.
    #[inline(always)]
    fn list_key_parts(&self) -> impl Iterator<Item = Range<usize>> {
        [0..self.get_coarse_width(), self.get_coarse_width()..self.key_width]
            .into_iter()
            .filter(|part| !part.is_empty())
    }

    /// The leading dimensions of a key that distant chunks read without residuals.
    #[inline(always)]
    fn get_coarse_width(&self) -> usize {
        if self.is_latent { self.value_width } else { self.key_width }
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
            // The output row and first column of each query.
            let mut head_starts = [(0, 0); BLOCK_QUERIES];
            for (start, (row, head)) in head_starts.iter_mut().zip(queries.list_heads(block.clone())) {
                *start = (row, head * value_width);
                output.get_columns(row, head * value_width, value_width).fill(0.0);
            }
            let mut totals = [Totals::EMPTY; BLOCK_QUERIES / TILE_QUERIES];
            let chunk_count = queries.get_position(block.start) / CHUNK_POSITIONS + 1;
            attend_block(
                simd,
                pages,
                queries,
                block,
                0..chunk_count,
                #[inline(always)]
                |chunk, Tile { chunk_index, index, queries: tile, softmaxes }| {
                    let factors = totals[index].add_chunk(simd, &softmaxes, tile.len(), chunk_index + 1 == chunk_count);
                    for first_column in (0..value_width).step_by(PANEL_WIDTH) {
                        let width = PANEL_WIDTH.min(value_width - first_column);
                        let sums = chunk.sum_values(simd, tile.len(), first_column);
                        for (query, &(row, column)) in head_starts[tile.clone()].iter().enumerate() {
                            let total_sums = output.get_columns(row, column + first_column, width);
                            // A constant width unrolls the loop.
                            match total_sums.first_chunk_mut::<PANEL_WIDTH>() {
                                Some(panel) => factors.merge_sums(simd, query, panel, &sums[query]),
                                None => factors.merge_sums(simd, query, total_sums, &sums[query]),
                            }
                        }
                    }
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
                block.clone(),
                chunks.clone(),
                #[inline(always)]
                |chunk, Tile { chunk_index, queries: tile, softmaxes, .. }| {
                    let first_head = (chunk_index - chunks.start) * queries.head_count + block.start + tile.start;
                    let partials = &mut partials[first_head * head_length..][..tile.len() * head_length];
                    for (row, partial) in partials.chunks_exact_mut(head_length).enumerate() {
                        let header = [softmaxes.maximums[row], softmaxes.weight_sums[row], softmaxes.value_scales[row]];
                        partial[..PARTIAL_HEADER_LENGTH].copy_from_slice(&header);
                    }
                    for first_column in (0..pages.shape.value_width).step_by(PANEL_WIDTH) {
                        let sums = chunk.sum_values(simd, tile.len(), first_column);
                        for (partial, sums) in partials.chunks_exact_mut(head_length).zip(sums) {
                            let columns = partial[PARTIAL_HEADER_LENGTH + first_column..].as_chunks_mut().0;
                            for (columns, sums) in columns.iter_mut().zip(sums.as_chunks::<MAX_LANES>().0) {
                                *columns = *sums;
                            }
                        }
                    }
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
        output.fill(0.0);
        for (tile_index, output) in output.chunks_mut(TILE_QUERIES * shape.value_width).enumerate() {
            let (mut totals, head_count) = (Totals::EMPTY, output.len() / shape.value_width);
            for (chunk_index, partials) in partials.chunks_exact(chunk_length).enumerate() {
                let partials = partials[tile_index * TILE_QUERIES * head_length..].chunks_exact(head_length);
                let mut softmaxes = Softmaxes::default();
                for (row, partial) in (0..head_count).zip(partials.clone()) {
                    (softmaxes.maximums[row], softmaxes.weight_sums[row], softmaxes.value_scales[row]) =
                        (partial[0], partial[1], partial[2]);
                }
                let factors = totals.add_chunk(simd, &softmaxes, head_count, chunk_index + 1 == chunk_count);
                for (row, (total_sums, partial)) in output.chunks_exact_mut(shape.value_width).zip(partials).enumerate()
                {
                    factors.merge_sums(simd, row, total_sums, &partial[PARTIAL_HEADER_LENGTH..]);
                }
            }
        }
    })
}

impl AttentionQueries<'_> {
    /// `query` counts the heads of all rows in order.
    #[inline(always)]
    fn get_position(&self, query: usize) -> usize {
        self.first_position + query / self.head_count
    }

    /// The row and the head of each of `queries`.
    #[inline(always)]
    fn list_heads(&self, queries: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        let (head_count, first) = (self.head_count, (queries.start / self.head_count, queries.start % self.head_count));
        let get_next = move |&(row, head): &_| Some(if head + 1 < head_count { (row, head + 1) } else { (row + 1, 0) });
        std::iter::successors(Some(first), get_next).take(queries.len())
    }
}

/// The weights of some queries of a block over one chunk.
struct Tile {
    chunk_index: usize,
    /// Among the tiles of the block, which are the same for every chunk.
    index: usize,
    /// Counted from the start of the block.
    queries: Range<usize>,
    softmaxes: Softmaxes,
}

/// Splits the queries into blocks, in each of which all queries see the same chunks.
#[inline(always)]
fn split_queries(shape: KvShape, queries: &AttentionQueries) -> impl Iterator<Item = Range<usize>> {
    let limit = BLOCK_QUERIES.min(BLOCK_QUERY_WORDS / shape.count_query_words().iter().sum::<usize>());
    let &AttentionQueries { first_position, row_count, head_count, .. } = queries;
    let get_first_query =
        move |chunk: usize| (chunk * CHUNK_POSITIONS).saturating_sub(first_position).min(row_count) * head_count;
    (first_position / CHUNK_POSITIONS..(first_position + row_count).div_ceil(CHUNK_POSITIONS)).flat_map(move |chunk| {
        let (start, end) = (get_first_query(chunk), get_first_query(chunk + 1));
        split_evenly(end - start, limit).map(move |block| start + block.start..start + block.end)
    })
}

/// Calls `consume` for each of `chunks` in order, and each tile of `block`. It takes the sums of values from the chunk.
#[inline(always)]
fn attend_block<S: Simd>(
    simd: S,
    pages: &KvPages,
    queries: &AttentionQueries,
    block: Range<usize>,
    chunks: Range<usize>,
    mut consume: impl FnMut(&mut Chunk, Tile),
) {
    let end_page = (queries.get_position(block.end - 1) / PAGE_POSITIONS + 1).min(chunks.end * CHUNK_PAGES);
    let distant_chunks = 1..queries.get_position(block.start) / CHUNK_POSITIONS;
    let needs_coarse_codes = !distant_chunks.is_empty();
    let stream = PageStream { kv: pages, pages: chunks.start * CHUNK_PAGES..end_page, distant_chunks };
    let lookahead = Lookahead::start_stream(&stream);
    let mut query_buffers = QueryBuffers::new();
    let quantized = query_buffers.quantize_block(simd, pages.shape, queries, block.clone(), needs_coarse_codes);
    let mut buffers = TileBuffers::new();
    let mut chunk = Chunk::new(&stream, lookahead, block.len(), &mut buffers);
    for chunk_index in chunks {
        chunk.load_scales(simd, chunk_index);
        for (index, tile) in split_evenly(block.len(), TILE_QUERIES).enumerate() {
            let softmaxes = chunk.compute_softmax(simd, &quantized, tile.clone());
            consume(&mut chunk, Tile { chunk_index, index, queries: tile, softmaxes });
        }
    }
}
