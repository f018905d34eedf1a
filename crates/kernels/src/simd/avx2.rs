//! AVX2 with FMA and F16C: 8 lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{CodeRange, Simd, read_prefix};

define_instruction_set!(Avx2, "avx2,fma,f16c");

/// AVX2 multiplies bytes into 16-bit lanes, which are widened only as often as overflow requires.
#[derive(Clone, Copy)]
pub struct CodeSum {
    wide: __m256i,
    narrow: __m256i,
}

impl Simd for Avx2 {
    const LANES: usize = 8;
    type Floats = __m256;
    type Words = __m256i;
    type CodeSum = CodeSum;
    type PairSum = __m256i;

    define_operations! {
        fn splat(value: f32) -> __m256 { _mm256_set1_ps(value) }
        fn add(a: __m256, b: __m256) -> __m256 { _mm256_add_ps(a, b) }
        fn subtract(a: __m256, b: __m256) -> __m256 { _mm256_sub_ps(a, b) }
        fn multiply(a: __m256, b: __m256) -> __m256 { _mm256_mul_ps(a, b) }
        fn divide(a: __m256, b: __m256) -> __m256 { _mm256_div_ps(a, b) }
        fn multiply_add(a: __m256, b: __m256, c: __m256) -> __m256 { _mm256_fmadd_ps(a, b, c) }
        fn select_maximum(a: __m256, b: __m256) -> __m256 { _mm256_max_ps(a, b) }
        fn select_minimum(a: __m256, b: __m256) -> __m256 { _mm256_min_ps(a, b) }
        fn swap_lanes(values: __m256, distance: usize) -> __m256 {
            match distance {
                1 => _mm256_permute_ps::<0b10_11_00_01>(values),
                2 => _mm256_permute_ps::<0b01_00_11_10>(values),
                _ => _mm256_permute2f128_ps::<1>(values, values),
            }
        }
        fn convert_integers(integers: __m256i) -> __m256 { _mm256_cvtepi32_ps(integers) }

        fn splat_word(word: u32) -> __m256i { _mm256_set1_epi32(word as i32) }
        fn subtract_words(a: __m256i, b: __m256i) -> __m256i { _mm256_sub_epi32(a, b) }
        fn mask_words(words: __m256i, mask: u32) -> __m256i { _mm256_and_si256(words, _mm256_set1_epi32(mask as i32)) }
        fn or_words(a: __m256i, b: __m256i) -> __m256i { _mm256_or_si256(a, b) }
        fn shift_left(words: __m256i, bit_count: usize) -> __m256i {
            _mm256_sllv_epi32(words, _mm256_set1_epi32(bit_count as i32))
        }
        fn shift_right(words: __m256i, bit_count: usize) -> __m256i {
            _mm256_srlv_epi32(words, _mm256_set1_epi32(bit_count as i32))
        }
        fn look_up_bytes(table: [u8; 16], indices: __m256i) -> __m256i {
            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(table)), indices)
        }

        fn load_f16(bytes: &[u8]) -> __m256 { _mm256_cvtph_ps(read_prefix(bytes)) }
        fn load_u16(bytes: &[u8]) -> __m256i { _mm256_cvtepu16_epi32(read_prefix(bytes)) }
        fn load_i8(bytes: &[u8]) -> __m256i { _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(read_prefix(bytes))) }

        // Unsigned 8-bit codes would saturate `vpmaddubsw`. They are made signed, and the sign moves to the input.
        fn prepare_codes(range: CodeRange, codes: __m256i) -> __m256i {
            if range.bits == 8 { _mm256_xor_si256(codes, _mm256_set1_epi8(i8::MIN)) } else { codes }
        }
        fn start_code_sum(range: CodeRange, negated_input_sum: __m256i) -> CodeSum {
            let offset = if range.bits == 8 { 0 } else { range.offset.into() };
            CodeSum {
                wide: _mm256_mullo_epi32(negated_input_sum, _mm256_set1_epi32(offset)),
                narrow: _mm256_setzero_si256(),
            }
        }
        fn add_code_products(range: CodeRange, step: usize, sum: CodeSum, codes: __m256i, inputs: __m256i) -> CodeSum {
            let products = if range.bits == 8 {
                _mm256_maddubs_epi16(_mm256_abs_epi8(codes), _mm256_sign_epi8(inputs, codes))
            } else {
                _mm256_maddubs_epi16(codes, inputs)
            };
            let sum = CodeSum { wide: sum.wide, narrow: _mm256_add_epi16(sum.narrow, products) };
            // One step adds less than 2^(bits + 8) to a 16-bit lane.
            let steps_before_overflow = (128 >> range.bits).max(1);
            if (step + 1).is_multiple_of(steps_before_overflow) {
                CodeSum { wide: widen_code_sum(sum), narrow: _mm256_setzero_si256() }
            } else {
                sum
            }
        }
        fn finish_code_sum(sum: CodeSum) -> __m256i { widen_code_sum(sum) }

        fn add_pair_products(sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
            _mm256_add_epi32(sum, _mm256_madd_epi16(a, b))
        }
    }

    #[inline(always)]
    fn finish_pair_sum(self, sum: __m256i) -> __m256i {
        sum
    }
}

#[target_feature(enable = "avx2")]
#[inline]
fn widen_code_sum(sum: CodeSum) -> __m256i {
    _mm256_add_epi32(sum.wide, _mm256_madd_epi16(sum.narrow, _mm256_set1_epi16(1)))
}
