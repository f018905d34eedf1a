//! The right-hand side of a matrix product, and its quantization to 8 bits.

use bytemuck::cast;

use crate::Isa;
use crate::math::{find_largest_magnitude, round_product};
use crate::simd::{Simd, dispatch};

pub const INPUT_BLOCK_COLUMNS: usize = 32;

/// 32 input values as 8-bit codes with one scale. Every quantized tensor type reads this one format.
///
/// The scale keeps each code within 127 in magnitude, and also the sum of codes `2i` and `2i + 1` within 128. AVX2 then
/// multiplies them with unsigned 8-bit weights without saturation.
#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct InputBlock {
    pub(crate) codes: [i8; INPUT_BLOCK_COLUMNS],
    pub(crate) scale: f32,
    /// `scale` times the sum of the codes, which multiplies the minimum of a weight block.
    pub(crate) scaled_sum: f32,
    /// Minus the sum of the codes, which removes the offset of unsigned weight codes.
    pub(crate) negated_sum: i32,
    /// The same for the first 16 codes.
    pub(crate) negated_half_sum: i32,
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

/// Quantizes `values`, which are whole blocks of one row, into the start of `blocks`.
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
            block.codes = round_codes(values, factor);
        }
        for block in blocks.iter_mut() {
            let [first_sum, second_sum] = cast::<_, [[u64; 2]; 2]>(block.codes).map(sum_codes);
            block.scaled_sum = block.scale * (first_sum + second_sum) as f32;
            (block.negated_sum, block.negated_half_sum) = (-first_sum - second_sum, -first_sum);
        }
    })
}

/// The magnitude that becomes code 127.
#[inline(always)]
fn find_code_bound<S: Simd>(simd: S, values: &[f32; INPUT_BLOCK_COLUMNS]) -> f32 {
    let mut magnitudes = [0.0; INPUT_BLOCK_COLUMNS];
    for vector in 0..INPUT_BLOCK_COLUMNS / S::LANES {
        let offset = vector * S::LANES;
        let own = simd.load_floats(&values[offset..]);
        let adjacent = if S::LANES == 1 { simd.load_floats(&values[offset ^ 1..]) } else { simd.swap_lanes(own, 1) };
        let pair = simd.add_floats(own, adjacent);
        let (own, pair) = (simd.mask_words(cast(own), u32::MAX >> 1), simd.mask_words(cast(pair), u32::MAX >> 1));
        // The lower bound keeps the reciprocal finite. The order of the operands preserves NaN.
        let own = simd.select_maximum(simd.splat_floats(1e-30), cast(own));
        simd.store_floats(simd.select_maximum(own, cast(pair)), &mut magnitudes[offset..]);
    }
    find_largest_magnitude(&magnitudes)
}

#[inline(always)]
fn round_codes(values: &[f32; INPUT_BLOCK_COLUMNS], factor: f32) -> [i8; INPUT_BLOCK_COLUMNS] {
    let mut codes = [0; INPUT_BLOCK_COLUMNS];
    for index in 0..INPUT_BLOCK_COLUMNS {
        codes[index] = round_product(values[index], factor) as i8;
    }
    codes
}

/// Sums 16 codes, as unsigned bytes in four 16-bit fields of one word.
#[inline(always)]
fn sum_codes(words: [u64; 2]) -> i32 {
    const LOW_BYTES: u64 = 0x00FF_00FF_00FF_00FF;
    let mut fields = 0;
    for word in words {
        let unsigned = word ^ u64::from_le_bytes([0x80; 8]);
        fields += (unsigned & LOW_BYTES) + ((unsigned >> 8) & LOW_BYTES);
    }
    (fields.wrapping_mul(0x0001_0001_0001_0001) >> 48) as i32 - 16 * 128
}
