//! Causal attention of one KV head over a page table.
//!
//! Every product has 16-bit operands and exact integer sums. See `journal/attention-16-bits.md`.

mod block;
mod chunk;
mod index_scores;
mod latent;
mod lookahead;
mod memory;
mod merge;
mod operands;
mod page;
mod products;
mod quantization;
mod queries;
mod results;
mod scratch;
mod softmax;

use std::ops::Range;

use self::block::{Destination, attend_queries};
pub use self::index_scores::{MAX_INDEX_HEADS, MAX_INDEX_ROWS, MAX_POOLED_INDEX_WIDTH, compute_index_scores};
pub use self::memory::KvMemory;
use self::merge::{PARTIAL_FIELD_COUNT, Totals};
pub use self::page::{store_position, store_record};
use self::softmax::Softmaxes;
use crate::simd::{MAX_LANES, dispatch};
use crate::tiling::split_evenly;
use crate::{Isa, OutputRows, ShapeError};

pub const PAGE_POSITIONS: usize = 64;

/// Softmax is computed over chunks of this many absolute positions, which are merged in order.
pub const CHUNK_POSITIONS: usize = 256;

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

/// The most queries in a tile. Their scores take 1 KiB each of the first-level cache.
const TILE_QUERIES: usize = 12;

const MAX_HEAD_WIDTH: usize = 1024;

/// The most queries that share one pass over the pages.
const BLOCK_QUERIES: usize = 8 * TILE_QUERIES;

/// The widths of one KV head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    key_width: usize,
    value_width: usize,
    is_latent: bool,
    /// The positions that share one record, which is stored at the last of them.
    pool_size: usize,
}

impl KvShape {
    pub fn new(key_width: usize, value_width: usize) -> Result<KvShape, ShapeError> {
        for width in [key_width, value_width] {
            if !(1..=MAX_HEAD_WIDTH).contains(&width) || !width.is_multiple_of(MAX_LANES) {
                return Err(ShapeError::HeadWidth { width });
            }
        }
        Ok(KvShape { key_width, value_width, is_latent: false, pool_size: 1 })
    }

    /// A key is a normalized latent vector, which is also the value, followed by a rotary part. Their magnitudes
    /// differ, so each has its own scale.
    pub fn with_latent_keys(latent_width: usize, rotary_width: usize) -> Result<KvShape, ShapeError> {
        Self::new(rotary_width, latent_width)?;
        Ok(KvShape { is_latent: true, ..Self::new(latent_width + rotary_width, latent_width)? })
    }

    /// Each `pool_size` positions have one key, which is also their value. Kernels that read such pages count these keys
    /// instead of positions. `pool_size` is a power of two.
    pub fn with_pooled_keys(width: usize, pool_size: usize) -> Result<KvShape, ShapeError> {
        assert!(pool_size.is_power_of_two(), "pool_size {pool_size} is not a power of two");
        // A transposition takes one vector of pairs from each record.
        Self::new(width / 2, width).map_err(|_| ShapeError::PooledWidth { width })?;
        Ok(KvShape { is_latent: true, pool_size, ..Self::new(width, width)? })
    }

    /// For `compute_index_scores`.
    pub fn without_values(key_width: usize) -> Result<KvShape, ShapeError> {
        Ok(KvShape { value_width: 0, ..Self::new(key_width, key_width)? })
    }

    /// The dimensions of each part of a key that has its own scale.
    #[inline(always)]
    fn list_key_parts(&self) -> impl Iterator<Item = Range<usize>> {
        let boundary = if self.is_latent { self.value_width } else { self.key_width };
        [0..boundary, boundary..self.key_width].into_iter().filter(|part| !part.is_empty())
    }

    pub fn get_pool_size(&self) -> usize {
        self.pool_size
    }

    pub fn get_key_width(&self) -> usize {
        self.key_width
    }

    pub fn get_value_width(&self) -> usize {
        self.value_width
    }

    /// Elements that `compute_attention_chunks` writes for each chunk. `query_count` is rows times heads.
    pub fn get_partial_length(&self, query_count: usize) -> usize {
        query_count * self.value_width + (query_count * PARTIAL_FIELD_COUNT).next_multiple_of(MAX_LANES)
    }
}

/// The cached positions of one sequence in one KV head. Unwritten positions of a page may hold any bytes.
#[derive(Clone, Copy)]
pub struct KvPages<'a> {
    pub shape: KvShape,
    /// Whole pages, as `store_position` writes them. An alignment of 64 bytes is fastest.
    pub memory: KvMemory<'a>,
    /// Position `t` is in page `page_table[t / PAGE_POSITIONS]`.
    pub page_table: &'a [u32],
    selection: Option<&'a [u32]>,
    window_positions: usize,
    /// The positions from this one are those of `tail_runs`.
    tail_start: usize,
    tail_runs: &'a [&'a [u8]],
    first_position: usize,
}

impl<'a> KvPages<'a> {
    pub fn new(shape: KvShape, memory: KvMemory<'a>, page_table: &'a [u32]) -> Self {
        KvPages {
            shape,
            memory,
            page_table,
            selection: None,
            window_positions: usize::MAX,
            tail_start: usize::MAX,
            tail_runs: &[],
            first_position: 0,
        }
    }

    /// Each query of `compute_attention` then attends only to its latest `position_count` positions, at least one.
    pub fn limit_to_window(self, position_count: usize) -> Self {
        KvPages { window_positions: position_count, ..self }
    }

    /// With `is_skipped`, no query attends to position 0, and none may be at that position.
    pub fn skip_first_position(self, is_skipped: bool) -> Self {
        KvPages { first_position: is_skipped.into(), ..self }
    }

    /// The first position that the query at `position` attends to.
    #[inline(always)]
    fn get_window_start(&self, position: usize) -> usize {
        position.saturating_sub(self.window_positions - 1).max(self.first_position)
    }

    /// The sequence whose position `t` is position `positions[t]` of this one. No other position is read.
    pub fn select_positions(self, positions: &'a [u32]) -> Self {
        assert!(self.shape.is_latent, "only latent keys are stored by position");
        KvPages { selection: Some(positions), ..self }
    }

    /// The first `position_count` positions of this sequence, and then the records of `store_record` in `runs`, of
    /// which there is at least one.
    pub fn append_records(self, position_count: usize, runs: &'a [&'a [u8]]) -> Self {
        assert!(self.shape.is_latent, "only latent keys are stored by position");
        KvPages { tail_start: position_count, tail_runs: runs, ..self }
    }

    /// The latent record of position `index`.
    #[inline(always)]
    fn get_record(&self, index: usize) -> &'a [u8] {
        let (record_bytes, pool_bits) = (self.shape.get_record_bytes(), self.shape.pool_size.trailing_zeros());
        if let Some(tail_index) = index.checked_sub(self.tail_start) {
            let (mut offset, mut runs) = (tail_index * record_bytes, self.tail_runs);
            while offset >= runs[0].len() {
                (offset, runs) = (offset - runs[0].len(), &runs[1..]);
            }
            return &runs[0][offset..][..record_bytes];
        }
        let position = ((self.selection.map_or(index, |positions| positions[index] as usize) + 1) << pool_bits) - 1;
        let page = self.memory.get_page(self.shape, self.page_table[position / PAGE_POSITIONS] as usize);
        &page[((position % PAGE_POSITIONS) >> pool_bits) * record_bytes..][..record_bytes]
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
    /// Empty, or for each head the score of an extra position whose value is zero.
    pub sinks: &'a [f32],
}

/// Writes head `h` of row `r` to output row `r`, columns `h * value_width..(h + 1) * value_width`.
pub fn compute_attention(isa: Isa, pages: &KvPages<'_>, queries: &AttentionQueries<'_>, output: OutputRows<'_>) {
    attend_queries(isa, pages, queries, Destination::Results, output);
}

/// The partial results for `chunks`, a subrange of `0..=first_position / CHUNK_POSITIONS`, so that threads can split a
/// long context. All rows are in the same chunk. `partials` has `get_partial_length` elements for each of `chunks`.
pub fn compute_attention_chunks(
    isa: Isa,
    pages: &KvPages<'_>,
    queries: &AttentionQueries<'_>,
    chunks: Range<usize>,
    partials: &mut [f32],
) {
    let output = select_partials(pages.shape, queries, &chunks, partials, chunks.len());
    attend_queries(isa, pages, queries, Destination::Partials(chunks), output);
}

/// `compute_attention_chunks` with less memory traffic: merges `chunks` into one `partial`, in which earlier calls
/// have merged all earlier chunks.
pub fn accumulate_attention_chunks(
    isa: Isa,
    pages: &KvPages<'_>,
    queries: &AttentionQueries<'_>,
    chunks: Range<usize>,
    partial: &mut [f32],
) {
    let output = select_partials(pages.shape, queries, &chunks, partial, 1);
    attend_queries(isa, pages, queries, Destination::MergedPartial(chunks), output);
}

fn select_partials<'a>(
    shape: KvShape,
    queries: &AttentionQueries,
    chunks: &Range<usize>,
    partials: &'a mut [f32],
    partial_count: usize,
) -> OutputRows<'a> {
    let partial_length = shape.get_partial_length(queries.count_queries());
    let [first_chunk, last_chunk] =
        [0, queries.row_count - 1].map(|row| (queries.first_position + row) / CHUNK_POSITIONS);
    assert_eq!(first_chunk, last_chunk, "partial results are defined for query rows in one chunk");
    assert!(chunks.end <= last_chunk + 1, "chunks {chunks:?} exceed the query position");
    assert_eq!(partials.len(), partial_count * partial_length, "partials has the wrong length");
    OutputRows::new(partials, partial_length)
}

/// Merges the partial results of `queries` in `partials`, which cover all chunks in order, into the output that
/// `compute_attention` gives.
pub fn merge_attention_chunks(
    isa: Isa,
    shape: KvShape,
    queries: &AttentionQueries<'_>,
    partials: &[&[f32]],
    mut output: OutputRows<'_>,
) {
    let (query_count, width) = (queries.count_queries(), shape.value_width);
    let partial_length = shape.get_partial_length(query_count);
    assert!(partials.iter().all(|run| run.len().is_multiple_of(partial_length)), "partials has the wrong length");
    dispatch!(isa, |simd| {
        for block in split_evenly(query_count, BLOCK_QUERIES) {
            let (mut totals, mut softmaxes): (_, Softmaxes) = (Totals::new(), bytemuck::Zeroable::zeroed());
            for (row, head) in queries.list_heads(block.clone()) {
                output.get_columns(row, head * width, width).fill(0.0);
            }
            for partial in partials.iter().flat_map(|run| run.chunks_exact(partial_length)) {
                let (sums, fields) = partial.split_at(query_count * width);
                softmaxes.read_fields(&fields[block.start * PARTIAL_FIELD_COUNT..block.end * PARTIAL_FIELD_COUNT]);
                totals.add_chunk(simd, &softmaxes, block.len());
                for (query, (row, head)) in queries.list_heads(block.clone()).enumerate() {
                    let total_sums = output.get_columns(row, head * width, width);
                    totals.merge_sums(simd, query, total_sums, &sums[(block.start + query) * width..][..width]);
                }
            }
            for (query, (row, head)) in queries.list_heads(block).enumerate() {
                let sink = queries.sinks.get(head).copied();
                totals.normalize_sums(simd, query, sink, output.get_columns(row, head * width, width));
            }
        }
    })
}

impl AttentionQueries<'_> {
    #[inline(always)]
    fn count_queries(&self) -> usize {
        self.row_count * self.head_count
    }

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
