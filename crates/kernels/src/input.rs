//! The right-hand side of a matrix product, and its quantization to 8 bits.

use crate::Isa;

pub const INPUT_BLOCK_COLUMNS: usize = 32;

/// 32 input values as 8-bit codes with one scale. Every quantized tensor type reads this one format.
#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct InputBlock {
    pub(crate) codes: [i8; INPUT_BLOCK_COLUMNS],
    pub(crate) scale: f32,
    pub(crate) scaled_sum: f32,
    pub(crate) sums: [i32; 2],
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

/// Quantizes `values` (any number of rows), which has `INPUT_BLOCK_COLUMNS` elements for each of `blocks`.
pub fn quantize_input(isa: Isa, values: &[f32], blocks: &mut [InputBlock]) {
    todo!()
}
