//! AVX-512 with VNNI: 16 lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{CodeRange, Simd, read_prefix};

#[derive(Clone, Copy)]
pub struct Avx512(());

define_instruction_set!(Avx512, "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni");

impl Simd for Avx512 {
    const LANES: usize = 16;
    type Floats = __m512;
    type Words = __m512i;
    type PairSum = __m512i;

    define_operations! {
        fn splat_floats(value: f32) -> __m512 { _mm512_set1_ps(value) }
        fn add_floats(a: __m512, b: __m512) -> __m512 { _mm512_add_ps(a, b) }
        fn subtract_floats(a: __m512, b: __m512) -> __m512 { _mm512_sub_ps(a, b) }
        fn multiply_floats(a: __m512, b: __m512) -> __m512 { _mm512_mul_ps(a, b) }
        fn divide_floats(a: __m512, b: __m512) -> __m512 { _mm512_div_ps(a, b) }
        fn multiply_add(a: __m512, b: __m512, c: __m512) -> __m512 { _mm512_fmadd_ps(a, b, c) }
        fn select_maximum(a: __m512, b: __m512) -> __m512 { _mm512_max_ps(a, b) }
        fn select_minimum(a: __m512, b: __m512) -> __m512 { _mm512_min_ps(a, b) }
        fn swap_lanes(values: __m512, distance: usize) -> __m512 {
            match distance {
                1 => _mm512_permute_ps::<0b10_11_00_01>(values),
                2 => _mm512_permute_ps::<0b01_00_11_10>(values),
                4 => _mm512_shuffle_f32x4::<0b10_11_00_01>(values, values),
                _ => _mm512_shuffle_f32x4::<0b01_00_11_10>(values, values),
            }
        }
        fn convert_integers(integers: __m512i) -> __m512 { _mm512_cvtepi32_ps(integers) }

        fn splat_word(word: u32) -> __m512i { _mm512_set1_epi32(word as i32) }
        fn load_splat_word(word: u32) -> __m512i { hide_value(_mm512_set1_epi32(word as i32)) }
        fn subtract_words(a: __m512i, b: __m512i) -> __m512i { _mm512_sub_epi32(a, b) }
        fn mask_words(words: __m512i, mask: u32) -> __m512i { _mm512_and_si512(words, _mm512_set1_epi32(mask as i32)) }
        fn or_words(a: __m512i, b: __m512i) -> __m512i { _mm512_or_si512(a, b) }
        fn shift_left(words: __m512i, bit_count: usize) -> __m512i {
            _mm512_sllv_epi32(words, _mm512_set1_epi32(bit_count as i32))
        }
        fn shift_right(words: __m512i, bit_count: usize) -> __m512i {
            _mm512_srlv_epi32(words, _mm512_set1_epi32(bit_count as i32))
        }
        fn look_up_bytes(table: [u8; 16], indices: __m512i) -> __m512i {
            _mm512_shuffle_epi8(_mm512_broadcast_i32x4(cast(table)), indices)
        }

        fn load_f16(bytes: &[u8]) -> __m512 { _mm512_cvtph_ps(read_prefix(bytes)) }
        fn load_u16(bytes: &[u8]) -> __m512i { _mm512_cvtepu16_epi32(read_prefix(bytes)) }
        fn load_i8(bytes: &[u8]) -> __m512i { _mm512_cvtepi8_epi32(read_prefix(bytes)) }

        fn start_code_sum(range: CodeRange, negated_input_sum: __m512i, codes: __m512i, inputs: __m512i) -> __m512i {
            add_byte_products(_mm512_mullo_epi32(negated_input_sum, _mm512_set1_epi32(range.offset.into())), codes, inputs)
        }
        fn add_code_products(_range: CodeRange, sum: __m512i, codes: __m512i, inputs: __m512i) -> __m512i {
            add_byte_products(sum, codes, inputs)
        }
        fn add_pair_products(sum: __m512i, a: __m512i, b: __m512i) -> __m512i { add_pair_products_fused(sum, a, b) }
    }

    #[inline(always)]
    fn finish_pair_sum(self, sum: __m512i) -> __m512i {
        sum
    }
}

define_assembly! {
    fn add_byte_products(sum, codes, inputs): __m512i, zmm_reg, "avx512f,avx512vnni", "vpdpbusd {sum}, {codes}, {inputs}"
}

define_assembly! {
    /// LLVM splits the intrinsic into a multiplication and an addition.
    fn add_pair_products_fused(sum, a, b): __m512i, zmm_reg, "avx512f,avx512vnni", "vpdpwssd {sum}, {a}, {b}"
}

define_assembly! {
    fn hide_value(value): __m512i, zmm_reg, "avx512f", "/* {value} */"; pure
}
