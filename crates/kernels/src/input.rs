//! The right-hand side of a matrix product, and its quantization to 8 bits.

use bytemuck::cast;

use crate::Isa;
use crate::math::{find_largest_magnitude, round_product};
use crate::simd::{Simd, dispatch, read_prefix, write_prefix};

pub const INPUT_BLOCK_COLUMNS: usize = 32;

/// 32 input values as 8-bit codes with one scale. Every quantized tensor type reads this one format.
///
/// The scale bounds the codes, so that AVX2 can sum their products with 8-bit weights in 16 bits:
///
/// - Each code is within 127 in magnitude, and the sum of codes `2i` and `2i + 1` within 128.
/// - The magnitudes of an *octet* sum to at most 255. Each half of the block has two octets: its even and its odd pairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct InputBlock {
    pub(crate) codes: [i8; INPUT_BLOCK_COLUMNS],
    pub(crate) scale: f32,
    /// `scale` times the sum of the codes, which multiplies the minimum of a weight block.
    pub(crate) scaled_sum: f32,
    /// The code sums of `list_stored_terms`, which remove the offset of unsigned weight codes.
    offset_terms: [u32; STORED_TERM_COUNT],
}

/// A longer block slows products with 8-bit weights.
const STORED_TERM_COUNT: usize = 4;

/// The code sum of `-offset * code` over the `part`-th 16 or 32 columns. `offset` is zero or a power of two.
#[derive(Clone, Copy)]
pub(crate) struct OffsetTerm {
    pub offset: u8,
    pub part_columns: usize,
    pub part: usize,
}

/// The terms of the most common types.
const fn list_stored_terms<S: Simd>() -> [OffsetTerm; STORED_TERM_COUNT] {
    let (half_offset, block_offset) = if S::HAS_NARROW_PRODUCTS { (128, 8) } else { (32, 128) };
    [
        OffsetTerm { offset: half_offset, part_columns: INPUT_BLOCK_COLUMNS / 2, part: 0 },
        OffsetTerm { offset: half_offset, part_columns: INPUT_BLOCK_COLUMNS / 2, part: 1 },
        OffsetTerm { offset: 16, part_columns: INPUT_BLOCK_COLUMNS, part: 0 },
        OffsetTerm { offset: block_offset, part_columns: INPUT_BLOCK_COLUMNS, part: 0 },
    ]
}

impl InputBlock {
    /// `term` is a constant after inlining. One that is not stored takes a shift.
    #[inline(always)]
    pub(crate) fn load_offset_term<S: Simd>(&self, simd: S, term: OffsetTerm) -> S::Words {
        let Some(exponent) = term.offset.checked_ilog2() else { return simd.splat_word(0) };
        let stored_terms = const { list_stored_terms::<S>() };
        let index = if term.part_columns < INPUT_BLOCK_COLUMNS {
            term.part
        } else {
            2 + usize::from(term.offset == stored_terms[3].offset)
        };
        let (sum, stored_exponent) =
            (simd.load_splat_word(self.offset_terms[index]), stored_terms[index].offset.ilog2());
        if exponent > stored_exponent {
            assert!(!S::HAS_NARROW_PRODUCTS, "a shift of words would mix the halves of a code sum");
            simd.shift_left(sum, (exponent - stored_exponent) as usize)
        } else {
            simd.shift_code_sum(sum, stored_exponent - exponent)
        }
    }

    #[inline(always)]
    fn store_sums<S: Simd>(&mut self, _simd: S) {
        let halves: [[u64; 2]; 2] = cast(self.codes);
        let octet_sums @ [[a, b], [c, d]] = [sum_octets(halves[0]), sum_octets(halves[1])];
        self.scaled_sum = self.scale * (a + b + c + d) as f32;
        for index in 0..STORED_TERM_COUNT {
            let OffsetTerm { offset, part_columns, part } = const { list_stored_terms::<S>() }[index];
            let [even, odd] = if part_columns < INPUT_BLOCK_COLUMNS { octet_sums[part] } else { [a + c, b + d] };
            let factor = -i32::from(offset);
            self.offset_terms[index] = if S::HAS_NARROW_PRODUCTS {
                cast([(factor * even) as i16, (factor * odd) as i16])
            } else {
                cast(factor * (even + odd))
            };
        }
    }
}

/// Blocks from one quantized input row to the next. Rows whose size is a multiple of a large power of two would all
/// compete for the same cache sets, so those are followed by one unused block.
pub const fn choose_block_stride(column_count: usize) -> usize {
    let block_count = column_count / INPUT_BLOCK_COLUMNS;
    block_count + block_count.is_multiple_of(32) as usize
}

/// Contiguous input rows of the matrix's column count. A quantized matrix reads only `blocks` and a floating-point
/// matrix only `values`, so the other may be empty.
#[derive(Clone, Copy)]
pub struct MatrixInput<'a> {
    pub values: &'a [f32],
    pub blocks: &'a [InputBlock],
    /// Elements of `blocks` for each row, of which the last may be unused. `choose_block_stride` is fastest.
    pub block_stride: usize,
    /// The input rows to multiply, such as the tokens routed to one expert. `None` selects all rows.
    pub row_indices: Option<&'a [u32]>,
}

/// The selected input rows of one element type.
#[derive(Clone, Copy)]
pub(crate) struct InputRows<'a, T> {
    elements: &'a [T],
    row_length: usize,
    row_count: usize,
    row_indices: Option<&'a [u32]>,
}

impl<'a, T> InputRows<'a, T> {
    pub fn new(elements: &'a [T], row_length: usize, row_indices: Option<&'a [u32]>) -> InputRows<'a, T> {
        let length = elements.len();
        let row_count = row_indices.map_or_else(|| length / row_length, <[u32]>::len);
        let is_whole = row_indices.is_some() || row_count * row_length == length;
        assert!(is_whole, "input length {length} is not a multiple of row_length {row_length}");
        InputRows { elements, row_length, row_count, row_indices }
    }

    #[inline(always)]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline(always)]
    pub fn get_row(&self, index: usize) -> &'a [T] {
        let row = self.row_indices.map_or(index, |indices| indices[index] as usize);
        &self.elements[row * self.row_length..][..self.row_length]
    }
}

/// Quantizes `values`, which are whole blocks of one row, into the start of `blocks`, for products with the same `isa`.
pub fn quantize_input(isa: Isa, values: &[f32], blocks: &mut [InputBlock]) {
    let (values, tail) = values.as_chunks::<INPUT_BLOCK_COLUMNS>();
    assert!(tail.is_empty(), "values has {} elements after its last whole block", tail.len());
    let blocks = &mut blocks[..values.len()];
    // One loop for each step, so that the CPU overlaps the reductions and divisions of different blocks.
    dispatch!(isa, |simd| {
        for (block, values) in blocks.iter_mut().zip(values) {
            block.scale = find_code_bound(simd, values);
        }
        for (block, values) in blocks.iter_mut().zip(values) {
            let factor = 127.0 / block.scale;
            block.scale /= 127.0;
            block.codes = round_codes(simd, values, factor);
        }
        for block in blocks.iter_mut() {
            block.store_sums(simd);
        }
    })
}

/// The magnitude that becomes code 127.
#[inline(always)]
fn find_code_bound<S: Simd>(simd: S, values: &[f32; INPUT_BLOCK_COLUMNS]) -> f32 {
    /// Rounding adds at most 4 to this.
    const OCTET_BOUND: f32 = 248.0;
    let (mut bounds, pair_sums) =
        (take_magnitudes(simd, values), take_magnitudes(simd, &add_partners(simd, values, 1)));
    let octet_sums = add_partners(simd, &add_partners(simd, &add_partners(simd, &bounds, 1), 4), 8);
    for vector in 0..INPUT_BLOCK_COLUMNS / S::LANES {
        let offset = vector * S::LANES;
        let octet =
            simd.multiply_floats(simd.load_floats(&octet_sums[offset..]), simd.splat_floats(127.0 / OCTET_BOUND));
        // The lower bound keeps the reciprocal finite. The order of the operands preserves NaN.
        let own = simd.select_maximum(simd.splat_floats(1e-30), simd.load_floats(&bounds[offset..]));
        let pair = simd.select_maximum(own, simd.load_floats(&pair_sums[offset..]));
        simd.store_floats(simd.select_maximum(pair, octet), &mut bounds[offset..]);
    }
    find_largest_magnitude(&bounds)
}

#[inline(always)]
fn take_magnitudes<S: Simd>(simd: S, values: &[f32; INPUT_BLOCK_COLUMNS]) -> [f32; INPUT_BLOCK_COLUMNS] {
    let mut magnitudes = [0.0; INPUT_BLOCK_COLUMNS];
    for vector in 0..INPUT_BLOCK_COLUMNS / S::LANES {
        let offset = vector * S::LANES;
        write_prefix(simd.mask_words(read_prefix(&values[offset..]), u32::MAX >> 1), &mut magnitudes[offset..]);
    }
    magnitudes
}

/// Adds element `i ^ distance` to element `i`.
#[inline(always)]
fn add_partners<S: Simd>(simd: S, values: &[f32; INPUT_BLOCK_COLUMNS], distance: usize) -> [f32; INPUT_BLOCK_COLUMNS] {
    let mut sums = [0.0; INPUT_BLOCK_COLUMNS];
    for vector in 0..INPUT_BLOCK_COLUMNS / S::LANES {
        let offset = vector * S::LANES;
        let own = simd.load_floats(&values[offset..]);
        let partner = if distance < S::LANES {
            simd.swap_lanes(own, distance)
        } else {
            simd.load_floats(&values[offset ^ distance..])
        };
        simd.store_floats(simd.add_floats(own, partner), &mut sums[offset..]);
    }
    sums
}

#[inline(always)]
fn round_codes<S: Simd>(simd: S, values: &[f32; INPUT_BLOCK_COLUMNS], factor: f32) -> [i8; INPUT_BLOCK_COLUMNS] {
    let mut codes = [0; INPUT_BLOCK_COLUMNS];
    for index in 0..INPUT_BLOCK_COLUMNS {
        codes[index] = round_product(simd, values[index], factor) as i8;
    }
    codes
}

/// Sums each octet of 16 codes, as unsigned bytes in four 16-bit fields of one word.
#[inline(always)]
fn sum_octets(words: [u64; 2]) -> [i32; 2] {
    const LOW_BYTES: u64 = 0x00FF_00FF_00FF_00FF;
    let mut fields = 0;
    for word in words {
        let unsigned = word ^ u64::from_le_bytes([0x80; 8]);
        fields += (unsigned & LOW_BYTES) + ((unsigned >> 8) & LOW_BYTES);
    }
    let sums = (fields + (fields >> 32)) as i32;
    [(sums & 0xFFFF) - 8 * 128, (sums >> 16) - 8 * 128]
}
