//! Packing and products of the types with a [`CodebookFormat`] (`journal/kernels-codebooks.md`).
//!
//! A packed block keeps the indices, so it is as large as its file blocks. A product expands it into the first-level
//! cache, where it is an ordinary strip of codes and scales. A line has one word or byte for each row of the group.
//!
//! | Section | Lines | Contents |
//! | --- | --- | --- |
//! | indices | words, by segment and quartet of indices | the low byte of each index |
//! | high bits | words, by quartet and bit of the index | bit `s` of each byte belongs to segment `s` |
//! | signs | words, by segment | see [`get_sign_shift`]; with parity, the first subscale replaces the lowest four bits |
//! | or shared signs | bytes, by run of columns | bit `s` belongs to segment `s` |
//! | subscales | bytes, by part | one little-endian integer with a field for each segment |
//! | scales | one of F16 | |

use std::mem::MaybeUninit;

use super::GROUP_ROWS;
use super::batch::{StripFormat, multiply_strips};
use super::bit_fields::LINE_BYTES;
use super::segment::{Factor, UnpackedSegment};
use super::tiles::{PREFETCH_DISTANCE_BYTES, Product};
use crate::TensorType::{self, IQ1_M, IQ1_S, IQ2_XS, IQ2_XXS};
use crate::block_format::BlockFormat;
use crate::codebook_format::{BLOCK_SEGMENTS, CodebookFormat, SignEncoding, decode_scale, decode_segment};
use crate::input::InputRows;
use crate::prefetch::Prefetcher;
use crate::simd::{Simd, read_prefix, unroll_eight, write_prefix};
use crate::tiling::{Aligned, zero_prefix};
use crate::{INPUT_BLOCK_COLUMNS, InputBlock};

const EACH_BYTE: u32 = 0x0101_0101;

/// Scalar lookups run this many steps ahead of the vector loads of their results, so that their stores have completed.
const LOOKUP_LEAD_STEPS: usize = 2;

/// Byte offsets in a packed block, and the sizes that they follow from.
#[derive(Clone, Copy)]
struct Layout {
    /// Of one segment.
    quartet_count: usize,
    high_bit_count: usize,
    /// The parts below this have their subscale in the sign word.
    first_separate_part: usize,
    high_bit_start: usize,
    sign_start: usize,
    subscale_start: usize,
    scale_start: usize,
    byte_count: usize,
}

impl Layout {
    /// A step expands one segment of one vector of rows.
    #[inline(always)]
    const fn count_step_entries<S: Simd>(self) -> usize {
        4 * self.quartet_count * S::LANES
    }
}

const fn describe_type(id: u32) -> (CodebookFormat, Layout) {
    let format = CodebookFormat::from_ggml_id(id);
    let quartet_count = INPUT_BLOCK_COLUMNS / format.entry_columns / 4;
    let high_bit_count = format.entries.len().ilog2() as usize - 8;
    let first_separate_part = matches!(format.signs, SignEncoding::EvenParity) as usize;
    let high_bit_start = BLOCK_SEGMENTS * quartet_count * LINE_BYTES;
    let sign_start = high_bit_start + quartet_count * high_bit_count * LINE_BYTES;
    let subscale_start = match format.signs {
        SignEncoding::Shared(run_count) => sign_start + run_count * GROUP_ROWS,
        _ => sign_start + BLOCK_SEGMENTS * LINE_BYTES,
    };
    let scale_start = subscale_start + (format.part_count - first_separate_part) * format.subscale_bits * GROUP_ROWS;
    let byte_count = scale_start + 2 * GROUP_ROWS;
    assert!(byte_count == GROUP_ROWS * TensorType::from_ggml_id(id).unwrap().get_block_bytes());
    let layout = Layout {
        quartet_count,
        high_bit_count,
        first_separate_part,
        high_bit_start,
        sign_start,
        subscale_start,
        scale_start,
        byte_count,
    };
    (format, layout)
}

/// The sign of column `4 * step + i` is this bit of byte `i`. The signs of 8 columns are then 4 bits apart.
#[inline(always)]
const fn get_sign_shift(step: usize) -> usize {
    step / 2 + 4 * (step % 2)
}

pub fn pack_rows<const TYPE: u32>(source_rows: &[u8], row_bytes: usize, group: &mut [u8]) {
    let packed_bytes = const { describe_type(TYPE).1.byte_count };
    for (block_index, packed) in group.chunks_exact_mut(packed_bytes).enumerate() {
        for (row, source) in (0..GROUP_ROWS).zip(source_rows.chunks_exact(row_bytes)) {
            pack_block::<TYPE>(&source[block_index * packed_bytes / GROUP_ROWS..], row, packed);
        }
    }
}

#[inline(always)]
fn pack_block<const TYPE: u32>(block: &[u8], row: usize, packed: &mut [u8]) {
    let (format, layout) = const { describe_type(TYPE) };
    let mut write_word =
        |start: usize, line: usize, word: u32| write_prefix(word, &mut packed[start + line * LINE_BYTES + 4 * row..]);
    let (mut high_bits, mut shared_signs, mut subscales) = ([[0u32; 3]; 2], [0u8; 4], [0u32; 2]);
    for segment in 0..BLOCK_SEGMENTS {
        let decoded = decode_segment::<TYPE>(block, segment);
        for quartet in 0..layout.quartet_count {
            let indices: [u16; 4] = read_prefix(&decoded.indices[4 * quartet..]);
            let gather_bytes = |shift: usize| {
                (0..4).fold(0, |word, slot| word | u32::from(indices[slot] >> shift & 0xFF) << (8 * slot))
            };
            write_word(0, segment * layout.quartet_count + quartet, gather_bytes(0));
            for bit in 0..layout.high_bit_count {
                high_bits[quartet][bit] |= (gather_bytes(8) >> bit & EACH_BYTE) << segment;
            }
        }
        if let SignEncoding::Shared(run_count) = format.signs {
            (0..run_count).for_each(|run| shared_signs[run] |= decoded.signs[run] & 1 << segment);
        } else {
            let mut signs = 0;
            for step in 0..8 {
                // The product moves bit `i` of the nibble to the lowest bit of byte `i`.
                let nibble = u32::from_le_bytes(decoded.signs) >> (4 * step) & 15;
                signs |= ((nibble * 0x0020_4081) & EACH_BYTE) << get_sign_shift(step);
            }
            if layout.first_separate_part > 0 {
                signs = signs & !15 | u32::from(decoded.subscales[0]);
            }
            write_word(layout.sign_start, segment, signs);
        }
        for part in layout.first_separate_part..format.part_count {
            subscales[part] |= u32::from(decoded.subscales[part]) << (segment * format.subscale_bits);
        }
    }
    for quartet in 0..layout.quartet_count {
        for bit in 0..layout.high_bit_count {
            write_word(layout.high_bit_start, quartet * layout.high_bit_count + bit, high_bits[quartet][bit]);
        }
    }
    if let SignEncoding::Shared(run_count) = format.signs {
        (0..run_count).for_each(|run| packed[layout.sign_start + run * GROUP_ROWS + row] = shared_signs[run]);
    }
    for line in 0..(format.part_count - layout.first_separate_part) * format.subscale_bits {
        let bytes = subscales[layout.first_separate_part + line / format.subscale_bits].to_le_bytes();
        packed[layout.subscale_start + line * GROUP_ROWS + row] = bytes[line % format.subscale_bits];
    }
    write_prefix(decode_scale::<TYPE>(block), &mut packed[layout.scale_start + 2 * row..]);
}

#[inline(always)]
pub fn multiply_rows<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, rows: InputRows<InputBlock>) {
    let strips =
        StripFormat { byte_count: const { describe_type(TYPE).1.byte_count }, unpack: unpack_block::<S, TYPE> };
    // Types whose strips have the same form share their compiled tiles.
    match const { (BlockFormat::from_ggml_id(TYPE).codes.bits, CodebookFormat::from_ggml_id(TYPE).part_count) } {
        (8, 1) => multiply_strips::<S, { IQ2_XXS.get_ggml_id() }>(simd, product, rows, strips),
        (8, _) => multiply_strips::<S, { IQ2_XS.get_ggml_id() }>(simd, product, rows, strips),
        (_, 1) => multiply_strips::<S, { IQ1_S.get_ggml_id() }>(simd, product, rows, strips),
        _ => multiply_strips::<S, { IQ1_M.get_ggml_id() }>(simd, product, rows, strips),
    }
}

fn unpack_block<S: Simd, const TYPE: u32>(
    simd: S,
    block: &[u8],
    segments: &mut [UnpackedSegment; BLOCK_SEGMENTS],
) -> usize {
    simd.call_compiled(
        #[inline(always)]
        move || {
            let (format, layout) = const { describe_type(TYPE) };
            let block = &block[..layout.byte_count];
            let mut buffer = Aligned([MaybeUninit::uninit(); 8 * BLOCK_SEGMENTS * GROUP_ROWS]);
            let entries = zero_prefix(&mut buffer.0, 4 * layout.quartet_count * BLOCK_SEGMENTS * GROUP_ROWS);
            unpack_indices::<S, TYPE>(simd, block, entries);
            simd.look_up_entries(format.entries, &mut entries[..LOOKUP_LEAD_STEPS * layout.count_step_entries::<S>()]);
            let prefetcher = &mut Prefetcher::new(block.as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES), 1);
            for vector in 0..GROUP_ROWS / S::LANES {
                let entries = &mut entries[vector * BLOCK_SEGMENTS * layout.count_step_entries::<S>()..];
                expand_entries::<S, TYPE>(simd, block, entries, vector * S::LANES, segments, prefetcher);
            }
        },
    );
    BLOCK_SEGMENTS
}

/// Writes the steps in order. A quartet has two vectors: its first and third indices, and its second and fourth.
#[inline(always)]
fn unpack_indices<S: Simd, const TYPE: u32>(simd: S, block: &[u8], indices: &mut [u16]) {
    let (_, layout) = const { describe_type(TYPE) };
    for (vector, indices) in indices.chunks_exact_mut(BLOCK_SEGMENTS * layout.count_step_entries::<S>()).enumerate() {
        for (line, indices) in indices.chunks_exact_mut(4 * S::LANES).enumerate() {
            let (segment, quartet) = (line / layout.quartet_count, line % layout.quartet_count);
            let (lane, (even, odd)) = (vector * S::LANES, indices.split_at_mut(2 * S::LANES));
            let (low, mut high) = (load_words::<S>(block, 0, line, lane), simd.splat_word(0));
            for bit in 0..layout.high_bit_count {
                let bits = load_words::<S>(block, layout.high_bit_start, quartet * layout.high_bit_count + bit, lane);
                high = simd
                    .or_words(high, simd.shift_left(simd.mask_words(simd.shift_right(bits, segment), EACH_BYTE), bit));
            }
            write_prefix(select_bits(simd, 0x00FF_00FF, low, simd.shift_left(high, 8)), even);
            write_prefix(select_bits(simd, 0x00FF_00FF, simd.shift_right(low, 8), high), odd);
        }
    }
}

/// Writes the codes and scales of the rows from `lane`.
#[inline(always)]
fn expand_entries<S: Simd, const TYPE: u32>(
    simd: S,
    block: &[u8],
    entries: &mut [u16],
    lane: usize,
    segments: &mut [UnpackedSegment; BLOCK_SEGMENTS],
    prefetcher: &mut Prefetcher,
) {
    let (format, layout) = const { describe_type(TYPE) };
    let scale =
        simd.multiply_floats(simd.load_f16(&block[layout.scale_start + 2 * lane..]), simd.splat_floats(format.unit));
    let (mut subscales, mut shared_signs) = ([simd.splat_word(0); 2], [simd.splat_word(0); 4]);
    for line in 0..(format.part_count - layout.first_separate_part) * format.subscale_bits {
        let bytes = load_bytes(simd, block, layout.subscale_start, line, lane);
        let fields = &mut subscales[layout.first_separate_part + line / format.subscale_bits];
        *fields = simd.or_words(*fields, simd.shift_left(bytes, 8 * (line % format.subscale_bits)));
    }
    if let SignEncoding::Shared(run_count) = format.signs {
        for run in 0..run_count {
            let bytes = load_bytes(simd, block, layout.sign_start, run, lane);
            let halves = simd.or_words(bytes, simd.shift_left(bytes, 8));
            shared_signs[run] = simd.or_words(halves, simd.shift_left(halves, 16));
        }
    }
    let step_length = layout.count_step_entries::<S>();
    for (index, segment) in segments.iter_mut().enumerate() {
        let lead_start = (index + LOOKUP_LEAD_STEPS) * step_length;
        if let Some(indices) = entries.get_mut(lead_start..lead_start + step_length) {
            simd.look_up_entries(format.entries, indices);
        }
        prefetcher.prefetch_bytes((layout.byte_count * S::LANES).div_ceil(BLOCK_SEGMENTS * GROUP_ROWS));
        let stored_signs = match format.signs {
            SignEncoding::Shared(_) => simd.splat_word(0),
            _ => load_words::<S>(block, layout.sign_start, index, lane),
        };
        let signs = if layout.first_separate_part > 0 { restore_parity(simd, stored_signs) } else { stored_signs };
        let mut levels = [simd.splat_word(0); 4];
        for word in 0..2 * layout.quartet_count {
            levels[word] = interleave_nibbles(simd, read_prefix(&entries[index * step_length + 2 * word * S::LANES..]));
        }
        unroll_eight!(|step| {
            let (entry, first_column) = (4 * step / format.entry_columns, 4 * step % format.entry_columns);
            let level = simd.shift_right(levels[entry / 4 * 2 + entry % 2], 4 * (entry / 2 % 2) + first_column / 2);
            let sign = match (format.signs, get_sign_shift(step)) {
                (SignEncoding::Shared(run_count), _) => {
                    simd.shift_left(simd.shift_right(shared_signs[step * run_count / 8], index), 3)
                }
                (_, shift @ 0..3) => simd.shift_left(signs, 3 - shift),
                (_, shift) => simd.shift_right(signs, shift - 3),
            };
            let level_mask = if format.entry_columns == 4 { 7 * EACH_BYTE } else { 3 * EACH_BYTE };
            let selectors = simd.or_words(simd.mask_words(level, level_mask), simd.mask_words(sign, 8 * EACH_BYTE));
            let codes = simd.look_up_bytes(const { list_codes(TYPE) }, selectors);
            let codes = simd.prepare_codes(const { BlockFormat::from_ggml_id(TYPE).codes }, codes);
            write_prefix(codes, &mut segment.codes[step][lane..]);
        });
        for part in 0..format.part_count {
            let separate = simd.shift_right(subscales[part], index * format.subscale_bits);
            let field = if part < layout.first_separate_part { stored_signs } else { separate };
            let subscale = simd.convert_integers(simd.mask_words(field, (1 << format.subscale_bits) - 1));
            // The result has at most 16 significant bits, so it is exact.
            let factor = simd.multiply_add(subscale, simd.add_floats(scale, scale), scale);
            simd.store_floats(factor, &mut segment.factors[Factor::Scale as usize][part][lane..]);
        }
    }
}

/// The unsigned code of each level, with the sign as bit 3 of the index.
const fn list_codes(id: u32) -> [u8; 16] {
    let (values, offset) = (CodebookFormat::from_ggml_id(id).values, BlockFormat::from_ggml_id(id).codes.offset);
    let (mut codes, mut index) = ([0; 16], 0);
    while index < codes.len() {
        codes[index] = offset.wrapping_add_signed(values[index / 8][index % 8]);
        index += 1;
    }
    codes
}

/// Moves the nibbles of each word's first entry to the low halves of its bytes, and the second's to the high halves.
#[inline(always)]
fn interleave_nibbles<S: Simd>(simd: S, entries: S::Words) -> S::Words {
    let lowered = select_bits(simd, 0x0000_F0F0, simd.shift_right(entries, 12), entries);
    select_bits(simd, 0x0F0F_0000, simd.shift_left(entries, 12), lowered)
}

/// Replaces the lowest nibble with the parity of the others.
#[inline(always)]
fn restore_parity<S: Simd>(simd: S, signs: S::Words) -> S::Words {
    let mut parity = signs;
    for distance in [16, 8, 4] {
        parity = simd.xor_words(parity, simd.shift_right(parity, distance));
    }
    simd.xor_words(signs, simd.mask_words(parity, 15))
}

#[inline(always)]
fn select_bits<S: Simd>(simd: S, mask: u32, if_set: S::Words, if_clear: S::Words) -> S::Words {
    simd.or_words(simd.mask_words(if_set, mask), simd.mask_words(if_clear, !mask))
}

#[inline(always)]
fn load_words<S: Simd>(block: &[u8], start: usize, line: usize, lane: usize) -> S::Words {
    read_prefix(&block[start + line * LINE_BYTES + 4 * lane..])
}

/// Zero-extends one byte into each lane.
#[inline(always)]
fn load_bytes<S: Simd>(simd: S, block: &[u8], start: usize, line: usize, lane: usize) -> S::Words {
    simd.mask_words(simd.load_i8(&block[start + line * GROUP_ROWS + lane..]), 0xFF)
}
