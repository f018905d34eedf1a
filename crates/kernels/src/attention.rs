//! Causal attention of one KV head over a page table.

use std::ops::Range;

use crate::{Isa, OutputRows, ShapeError};

pub const PAGE_POSITIONS: usize = 64;

/// Softmax is computed over chunks of this many absolute positions, which are merged in order.
pub const CHUNK_POSITIONS: usize = 256;

/// The widths of one KV head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    key_width: usize,
    value_width: usize,
}

impl KvShape {
    pub fn new(key_width: usize, value_width: usize) -> Result<KvShape, ShapeError> {
        Ok(KvShape { key_width, value_width })
    }

    /// Bytes of one page of one KV head, a multiple of 64. The contents are opaque.
    pub fn get_page_bytes(&self) -> usize {
        (self.key_width + self.value_width) * 2 * PAGE_POSITIONS
    }

    /// Elements that `compute_attention_chunks` writes for each chunk.
    pub fn get_partial_length(&self, head_count: usize) -> usize {
        head_count * (self.value_width + 2)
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
    /// The factor applied to scores before the softmax.
    pub scale: f32,
}

/// Writes one key and value to `page` (`get_page_bytes` bytes), at `position % PAGE_POSITIONS`.
pub fn store_position(isa: Isa, shape: KvShape, page: &mut [u8], position: usize, key: &[f32], value: &[f32]) {
    todo!()
}

/// Writes head `h` of row `r` to output row `r`, columns `h * value_width..(h + 1) * value_width`.
pub fn compute_attention(isa: Isa, pages: &KvPages<'_>, queries: &AttentionQueries<'_>, output: OutputRows<'_>) {
    todo!()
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
    todo!()
}

/// Merges the partial results of all chunks, in order, into the bits that `compute_attention` gives. `output` has
/// `value_width` elements for each head.
pub fn merge_attention_chunks(isa: Isa, shape: KvShape, partials: &[f32], output: &mut [f32]) {
    todo!()
}
