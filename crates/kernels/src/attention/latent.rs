//! Converts the records of one chunk of latent keys to the lines that the products read.

use std::ops::Range;

use bytemuck::Zeroable;

use super::lookahead::{Lookahead, PageStream};
use super::page::{CODE_BYTES, PANEL_BYTES, PANEL_WIDTH, SCALE_SECTION_COUNT, WORD_BYTES};
use super::products::count_product_steps;
use super::scratch::Scratch;
use super::softmax::ChunkValues;
use super::{CHUNK_PAGES, KvShape, PAGE_POSITIONS};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight, write_prefix};

pub struct LatentRecords<'a> {
    stream: &'a PageStream<'a>,
    /// By page of the current chunk.
    records: [[&'a [u8]; PAGE_POSITIONS]; CHUNK_PAGES],
    /// Of the page that is transposed next.
    next_records: [&'a [u8]; PAGE_POSITIONS],
    /// The keys of one page, or one value panel of each page.
    lines: &'a mut [u8],
}

impl<'a> LatentRecords<'a> {
    pub fn count_scratch_bytes(shape: KvShape) -> usize {
        (CODE_BYTES * PAGE_POSITIONS * shape.key_width).max(CHUNK_PAGES * PANEL_BYTES)
    }

    #[inline(always)]
    pub fn new(stream: &'a PageStream<'a>, scratch: &mut Scratch<'a>) -> Self {
        let (lines, mut next_records) = (scratch.take_slice(Self::count_scratch_bytes(stream.kv.shape)), [&[][..]; _]);
        stream.locate_records(stream.pages.start, &mut next_records);
        LatentRecords { stream, records: [[&[]; _]; _], next_records, lines }
    }

    /// Returns the key lines of `page`, which is the next of the stream, and writes its `scales` by section. `lookahead`
    /// then prefetches the following page while `query_count` queries are multiplied.
    #[inline(always)]
    pub fn transpose_keys<S: Simd>(
        &mut self,
        simd: S,
        page: usize,
        scales: &mut [ChunkValues],
        (lookahead, query_count): (&mut Lookahead, usize),
    ) -> &[u8] {
        let (KvShape { key_width, .. }, slot) = (self.stream.kv.shape, page % CHUNK_PAGES);
        self.records[slot] = self.next_records;
        let (records, lines) = (&self.records[slot], &mut self.lines[..CODE_BYTES * PAGE_POSITIONS * key_width]);
        simd.call_compiled(
            #[inline(always)]
            || transpose_records(simd, records, lines),
        );
        for (position, record) in records.iter().enumerate() {
            let record_scales: [u16; SCALE_SECTION_COUNT] = read_prefix(&record[CODE_BYTES * key_width..]);
            for (scales, bits) in scales.iter_mut().zip(record_scales) {
                scales[slot][position] = f32::from_bits(u32::from(bits) << 16);
            }
        }
        if page + 1 < self.stream.pages.end {
            self.stream.locate_records(page + 1, &mut self.next_records);
            let step_count = count_product_steps::<S>(query_count, PAGE_POSITIONS * key_width);
            lookahead.start_records(&self.next_records, step_count);
        }
        lines
    }

    /// Fills `panels` with the value lines of `dimensions`, for as many pages of the chunk.
    #[inline(always)]
    pub fn interleave_values<'b, S: Simd>(&'b mut self, simd: S, dimensions: Range<usize>, panels: &mut [&'b [u8]]) {
        for (panel, (lines, records)) in
            panels.iter_mut().zip(self.lines.chunks_exact_mut(PANEL_BYTES).zip(&self.records))
        {
            simd.call_compiled(
                #[inline(always)]
                || match dimensions.len() {
                    // A constant width unrolls the inner loop.
                    PANEL_WIDTH => interleave_records(simd, records, dimensions.start, PANEL_WIDTH, lines),
                    width => interleave_records(simd, records, dimensions.start, width, lines),
                },
            );
            *panel = lines;
        }
    }
}

#[inline(always)]
fn interleave_records<S: Simd>(simd: S, records: &[&[u8]], first_dimension: usize, width: usize, lines: &mut [u8]) {
    let (offset, byte_count) = (CODE_BYTES * first_dimension, CODE_BYTES * width);
    for (pair, line) in records.as_chunks::<2>().0.iter().zip(lines.chunks_exact_mut(2 * byte_count)) {
        let (even, odd) = (&pair[0][offset..offset + byte_count], &pair[1][offset..offset + byte_count]);
        let codes = even.chunks_exact(CODE_BYTES * S::LANES).zip(odd.chunks_exact(CODE_BYTES * S::LANES));
        for (words, (even, odd)) in line.chunks_exact_mut(size_of::<S::Words>()).zip(codes) {
            write_prefix(simd.or_words(simd.load_u16(even), simd.shift_left(simd.load_u16(odd), 16)), words);
        }
    }
}

#[inline(always)]
fn transpose_records<S: Simd>(simd: S, records: &[&[u8]; PAGE_POSITIONS], lines: &mut [u8]) {
    const LINE_BYTES: usize = WORD_BYTES * PAGE_POSITIONS;
    let line_count = lines.len() / LINE_BYTES;
    for group in 0..PAGE_POSITIONS / S::LANES {
        let mut keys = [&[][..]; MAX_LANES];
        for lane in 0..S::LANES {
            keys[lane] = &records[group * S::LANES + lane][..line_count * WORD_BYTES];
        }
        for block in 0..line_count.div_ceil(S::LANES) {
            // The last block may overlap the one before it.
            let first_line = (block * S::LANES).min(line_count - S::LANES);
            let lines = &mut lines[first_line * LINE_BYTES..][..S::LANES * LINE_BYTES];
            let mut vectors = [S::Words::zeroed(); MAX_LANES];
            for lane in 0..S::LANES {
                vectors[lane] = read_prefix(&keys[lane][first_line * WORD_BYTES..]);
            }
            let vectors = transpose_words(simd, vectors);
            for lane in 0..S::LANES {
                write_prefix(vectors[lane], &mut lines[lane * LINE_BYTES + group * size_of::<S::Words>()..]);
            }
        }
    }
}

/// Transposes the square matrix in the first `S::LANES` of `vectors`.
#[inline(always)]
fn transpose_words<S: Simd>(simd: S, mut vectors: [S::Words; MAX_LANES]) -> [S::Words; MAX_LANES] {
    unroll_eight!(|level| {
        if 1 << level < S::LANES {
            let inputs = vectors;
            for pair in 0..S::LANES / 2 {
                [vectors[2 * pair], vectors[2 * pair + 1]] =
                    simd.interleave_words(inputs[pair], inputs[pair + S::LANES / 2]);
            }
        }
    });
    vectors
}
