//! The definition of every vector operation, on one lane.

use bytemuck::cast;

use super::{CodeRange, Compile, Simd, read_prefix};

#[derive(Clone, Copy)]
pub struct Scalar;

impl Compile for Scalar {
    #[inline(never)]
    fn call_compiled<R>(self, kernel: impl FnOnce() -> R) -> R {
        kernel()
    }
}

impl Simd for Scalar {
    const LANES: usize = 1;
    type Floats = f32;
    type Words = u32;
    type PairSum = i32;

    fn splat_floats(self, value: f32) -> f32 {
        value
    }

    fn add_floats(self, a: f32, b: f32) -> f32 {
        a + b
    }

    fn subtract_floats(self, a: f32, b: f32) -> f32 {
        a - b
    }

    fn multiply_floats(self, a: f32, b: f32) -> f32 {
        a * b
    }

    fn divide_floats(self, a: f32, b: f32) -> f32 {
        a / b
    }

    fn multiply_add(self, a: f32, b: f32, c: f32) -> f32 {
        self.multiply_add_lane(a, b, c)
    }

    /// Without the instruction, `mul_add` calls the C library's `fmaf`, which in MinGW rounds twice.
    #[cfg(not(target_arch = "aarch64"))]
    fn multiply_add_lane(self, a: f32, b: f32, c: f32) -> f32 {
        libm::fmaf(a, b, c)
    }

    fn select_maximum(self, a: f32, b: f32) -> f32 {
        if a > b { a } else { b }
    }

    fn select_minimum(self, a: f32, b: f32) -> f32 {
        if a < b { a } else { b }
    }

    fn swap_lanes(self, values: f32, _distance: usize) -> f32 {
        values
    }

    fn convert_integers(self, integers: u32) -> f32 {
        integers as i32 as f32
    }

    fn splat_word(self, word: u32) -> u32 {
        word
    }

    fn add_words(self, a: u32, b: u32) -> u32 {
        a.wrapping_add(b)
    }

    fn subtract_words(self, a: u32, b: u32) -> u32 {
        a.wrapping_sub(b)
    }

    fn mask_words(self, words: u32, mask: u32) -> u32 {
        words & mask
    }

    fn or_words(self, a: u32, b: u32) -> u32 {
        a | b
    }

    fn xor_words(self, a: u32, b: u32) -> u32 {
        a ^ b
    }

    fn shift_left(self, words: u32, bit_count: usize) -> u32 {
        words << bit_count
    }

    fn shift_right(self, words: u32, bit_count: usize) -> u32 {
        words >> bit_count
    }

    fn look_up_bytes(self, table: [u8; 16], indices: u32) -> u32 {
        u32::from_le_bytes(indices.to_le_bytes().map(|index| table[usize::from(index)]))
    }

    fn load_f16(self, bytes: &[u8]) -> f32 {
        half::f16::from_bits(read_prefix(bytes)).to_f32_const()
    }

    fn load_u16(self, bytes: &[u8]) -> u32 {
        read_prefix::<u16, u8>(bytes).into()
    }

    fn load_i8(self, bytes: &[u8]) -> u32 {
        bytes[0] as i8 as u32
    }

    #[inline]
    fn add_code_products(self, range: CodeRange, sum: u32, codes: u32, inputs: u32) -> u32 {
        let (codes, inputs): ([u8; 4], [i8; 4]) = (cast(codes), cast(inputs));
        let multiply = |index: usize| (i32::from(codes[index]) - i32::from(range.offset)) * i32::from(inputs[index]);
        sum.wrapping_add_signed((0..4).map(multiply).sum())
    }

    fn shift_code_sum(self, sum: u32, bit_count: u32) -> u32 {
        (sum as i32 >> bit_count) as u32
    }

    #[inline]
    fn add_pair_products(self, sum: i32, a: u32, b: u32) -> i32 {
        let (a, b): ([i16; 2], [i16; 2]) = (cast(a), cast(b));
        (0..2).fold(sum, |sum, i| sum.wrapping_add(i32::from(a[i]) * i32::from(b[i])))
    }

    fn finish_pair_sum(self, sum: i32) -> u32 {
        sum as u32
    }

    fn split_pairs(self, words: [u32; 2]) -> [u32; 2] {
        words
    }

    fn interleave_words(self, a: u32, b: u32) -> [u32; 2] {
        [a, b]
    }
}
