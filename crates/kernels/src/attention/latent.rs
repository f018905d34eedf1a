//! Converts the records of one chunk of latent keys to the lines that the products read.

use std::ops::Range;

use bytemuck::Zeroable;

use super::lookahead::{Lookahead, PageStream};
use super::page::{CODE_BYTES, PANEL_BYTES, SCALE_SECTION_COUNT, WORD_BYTES};
use super::scratch::Scratch;
use super::softmax::ChunkValues;
use super::{CHUNK_PAGES, CHUNK_POSITIONS, KvShape, PAGE_POSITIONS};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight, write_prefix};

pub struct LatentRecords<'a> {
    key_width: usize,
    records: [&'a [u8]; CHUNK_POSITIONS],
    /// The keys of one page, or one value panel of each page.
    lines: &'a mut [u8],
}

impl<'a> LatentRecords<'a> {
    pub fn count_scratch_bytes(shape: KvShape) -> usize {
        (CODE_BYTES * PAGE_POSITIONS * shape.key_width).max(CHUNK_PAGES * PANEL_BYTES)
    }

    #[inline(always)]
    pub fn new(shape: KvShape, scratch: &mut Scratch<'a>) -> Self {
        let lines = scratch.take_slice(Self::count_scratch_bytes(shape));
        LatentRecords { key_width: shape.key_width, records: [&[]; _], lines }
    }

    /// Moves to chunk `index`, and reads its `scales` by section.
    #[inline(always)]
    pub fn load_chunk(&mut self, stream: &PageStream<'a>, index: usize, scales: &mut [ChunkValues]) {
        for (position, record) in stream.list_records(index).enumerate() {
            self.records[position] = record;
            let record_scales: [u16; SCALE_SECTION_COUNT] = read_prefix(&record[CODE_BYTES * self.key_width..]);
            for (scales, bits) in scales.iter_mut().zip(record_scales) {
                scales.as_flattened_mut()[position] = f32::from_bits(u32::from(bits) << 16);
            }
        }
    }

    /// Returns the key lines of page `slot` of the chunk.
    #[inline(always)]
    pub fn transpose_keys<S: Simd>(&mut self, simd: S, slot: usize, lookahead: &mut Lookahead) -> &[u8] {
        const LINE_BYTES: usize = WORD_BYTES * PAGE_POSITIONS;
        let line_count = self.key_width / 2;
        let lines = &mut self.lines[..line_count * LINE_BYTES];
        let records = &self.records.as_chunks::<PAGE_POSITIONS>().0[slot];
        simd.call_compiled(
            #[inline(always)]
            || {
                for block in 0..line_count.div_ceil(S::LANES) {
                    // The last block may overlap the one before it.
                    let first_line = (block * S::LANES).min(line_count - S::LANES);
                    let lines = &mut lines[first_line * LINE_BYTES..][..S::LANES * LINE_BYTES];
                    lookahead.prefetch_step();
                    for group in 0..PAGE_POSITIONS / S::LANES {
                        let mut vectors = [S::Words::zeroed(); MAX_LANES];
                        for lane in 0..S::LANES {
                            let record = records[group * S::LANES + lane];
                            vectors[lane] = read_prefix(&record[first_line * WORD_BYTES..]);
                        }
                        let vectors = transpose_words(simd, vectors);
                        for lane in 0..S::LANES {
                            write_prefix(
                                vectors[lane],
                                &mut lines[lane * LINE_BYTES + group * size_of::<S::Words>()..],
                            );
                        }
                    }
                }
            },
        );
        lines
    }

    /// Fills `panels` with the value lines of `dimensions`, for as many pages of the chunk.
    #[inline(always)]
    pub fn interleave_values<'b, S: Simd>(&'b mut self, simd: S, dimensions: Range<usize>, panels: &mut [&'b [u8]]) {
        let (offset, byte_count) = (CODE_BYTES * dimensions.start, CODE_BYTES * dimensions.len());
        let pages = self.lines.chunks_exact_mut(PANEL_BYTES).zip(self.records.as_chunks::<PAGE_POSITIONS>().0);
        for (panel, (lines, records)) in panels.iter_mut().zip(pages) {
            for (pair, line) in records.as_chunks::<2>().0.iter().zip(lines.chunks_exact_mut(2 * byte_count)) {
                let (even, odd) = (&pair[0][offset..][..byte_count], &pair[1][offset..][..byte_count]);
                let codes = even.chunks_exact(CODE_BYTES * S::LANES).zip(odd.chunks_exact(CODE_BYTES * S::LANES));
                for (words, (even, odd)) in line.chunks_exact_mut(size_of::<S::Words>()).zip(codes) {
                    write_prefix(simd.or_words(simd.load_u16(even), simd.shift_left(simd.load_u16(odd), 16)), words);
                }
            }
            *panel = lines;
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
