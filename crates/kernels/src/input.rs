//! The right-hand side of a matrix product, and its quantization to 8 bits.

use crate::Isa;
use crate::math::{find_largest_magnitude, round_product};
use crate::simd::dispatch;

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

/// Contiguous input rows of the matrix's column count. A quantized matrix reads only `blocks` and a floating-point
/// matrix only `values`, so the other may be empty.
#[derive(Clone, Copy)]
pub struct MatrixInput<'a> {
    pub values: &'a [f32],
    pub blocks: &'a [InputBlock],
    /// The input rows to multiply, such as the tokens routed to one expert. `None` selects all rows.
    pub row_indices: Option<&'a [u32]>,
}

/// The selected input rows of one element type.
#[derive(Clone, Copy)]
pub(crate) struct InputRows<'a, T> {
    elements: &'a [T],
    row_length: usize,
    row_indices: Option<&'a [u32]>,
}

impl<'a, T> InputRows<'a, T> {
    pub fn new(elements: &'a [T], row_length: usize, row_indices: Option<&'a [u32]>) -> InputRows<'a, T> {
        let length = elements.len();
        assert!(
            length.is_multiple_of(row_length),
            "input length {length} is not a multiple of row_length {row_length}"
        );
        InputRows { elements, row_length, row_indices }
    }

    #[inline(always)]
    pub fn count_rows(&self) -> usize {
        self.row_indices.map_or(self.elements.len() / self.row_length, <[u32]>::len)
    }

    #[inline(always)]
    pub fn get_row(&self, index: usize) -> &'a [T] {
        let row = self.row_indices.map_or(index, |indices| indices[index] as usize);
        &self.elements[row * self.row_length..][..self.row_length]
    }
}

/// Quantizes `values` (any number of rows), which has `INPUT_BLOCK_COLUMNS` elements for each of `blocks`.
pub fn quantize_input(isa: Isa, values: &[f32], blocks: &mut [InputBlock]) {
    assert_eq!(values.len(), blocks.len() * INPUT_BLOCK_COLUMNS, "values and blocks differ in length");
    dispatch!(isa, |_simd| {
        for (block, values) in blocks.iter_mut().zip(values.as_chunks().0) {
            *block = quantize_block(values);
        }
    })
}

#[inline(always)]
fn quantize_block(values: &[f32; INPUT_BLOCK_COLUMNS]) -> InputBlock {
    let mut pair_sums = [0.0; INPUT_BLOCK_COLUMNS / 2];
    for (sum, [first, second]) in pair_sums.iter_mut().zip(values.as_chunks().0) {
        *sum = first + second;
    }
    // The lower bound keeps the reciprocal finite.
    let largest = find_largest_magnitude(&[find_largest_magnitude(values), find_largest_magnitude(&pair_sums), 1e-30]);
    let (scale, factor) = (largest / 127.0, 127.0 / largest);
    let mut codes = [0; INPUT_BLOCK_COLUMNS];
    for index in 0..INPUT_BLOCK_COLUMNS {
        codes[index] = round_product(values[index], factor) as i8;
    }
    let (mut first_sum, mut second_sum) = (0, 0);
    for index in 0..INPUT_BLOCK_COLUMNS / 2 {
        first_sum += i32::from(codes[index]);
        second_sum += i32::from(codes[index + INPUT_BLOCK_COLUMNS / 2]);
    }
    let sum = first_sum + second_sum;
    InputBlock { codes, scale, scaled_sum: scale * sum as f32, negated_sum: -sum, negated_half_sum: -first_sum }
}
