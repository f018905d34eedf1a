//! AVX2 with FMA and F16C, with or without AVX-VNNI: 8 lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{CodeRange, Compile, Simd, read_prefix};

#[derive(Clone, Copy)]
pub struct Avx256<const HAS_VNNI: bool>(());

pub type Avx2 = Avx256<false>;
pub type AvxVnni = Avx256<true>;

define_instruction_set!(Avx2, "avx2,fma,f16c");
define_instruction_set!(AvxVnni, "avx2,fma,f16c,avxvnni");

impl<const HAS_VNNI: bool> Simd for Avx256<HAS_VNNI>
where
    Self: Compile,
{
    const LANES: usize = 8;
    type Floats = __m256;
    type Words = __m256i;
    type PairSum = __m256i;
    const HAS_NARROW_PRODUCTS: bool = !HAS_VNNI;

    define_operations! {
        fn splat_floats(value: f32) -> __m256 { _mm256_set1_ps(value) }
        fn add_floats(a: __m256, b: __m256) -> __m256 { _mm256_add_ps(a, b) }
        fn subtract_floats(a: __m256, b: __m256) -> __m256 { _mm256_sub_ps(a, b) }
        fn multiply_floats(a: __m256, b: __m256) -> __m256 { _mm256_mul_ps(a, b) }
        fn divide_floats(a: __m256, b: __m256) -> __m256 { _mm256_div_ps(a, b) }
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
        fn force_evaluation(values: __m256) -> __m256 { order_value(values) }

        fn splat_word(word: u32) -> __m256i { _mm256_set1_epi32(word as i32) }
        fn load_splat_word(word: u32) -> __m256i { hide_value(_mm256_set1_epi32(word as i32)) }
        fn add_words(a: __m256i, b: __m256i) -> __m256i { _mm256_add_epi32(a, b) }
        fn subtract_words(a: __m256i, b: __m256i) -> __m256i { _mm256_sub_epi32(a, b) }
        fn mask_words(words: __m256i, mask: u32) -> __m256i { _mm256_and_si256(words, _mm256_set1_epi32(mask as i32)) }
        fn or_words(a: __m256i, b: __m256i) -> __m256i { _mm256_or_si256(a, b) }
        fn xor_words(a: __m256i, b: __m256i) -> __m256i { _mm256_xor_si256(a, b) }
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

        // `vpmaddubsw` adds two products into 16 bits. By the bounds of an `InputBlock` it does not saturate, and a
        // complete sum fits 16 bits, although partial sums wrap.
        fn start_code_sum(range: CodeRange, offset_term: __m256i, codes: __m256i, inputs: __m256i) -> __m256i {
            if HAS_VNNI {
                add_products_fused(offset_term, codes, inputs)
            } else if range.offset > 0 {
                start_products_narrow(offset_term, codes, inputs)
            } else {
                _mm256_maddubs_epi16(codes, inputs)
            }
        }
        fn add_code_products(_range: CodeRange, sum: __m256i, codes: __m256i, inputs: __m256i) -> __m256i {
            if HAS_VNNI { add_products_fused(sum, codes, inputs) } else { add_products_narrow(sum, codes, inputs) }
        }
        fn shift_code_sum(sum: __m256i, bit_count: u32) -> __m256i {
            let bit_count = _mm_cvtsi32_si128(bit_count as i32);
            if HAS_VNNI { _mm256_sra_epi32(sum, bit_count) } else { _mm256_sra_epi16(sum, bit_count) }
        }
        fn widen_code_sum(sum: __m256i) -> __m256i {
            if HAS_VNNI { sum } else { _mm256_madd_epi16(sum, _mm256_set1_epi16(1)) }
        }

        fn add_pair_products(sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
            if HAS_VNNI { add_pairs_fused(sum, a, b) } else { add_pairs(sum, a, b) }
        }
        fn split_pairs(words: [__m256i; 2]) -> [__m256i; 2] {
            let [low, high]: [__m256; 2] = cast(words);
            cast([_mm256_shuffle_ps::<0b10_00_10_00>(low, high), _mm256_shuffle_ps::<0b11_01_11_01>(low, high)])
        }
        fn interleave_words(a: __m256i, b: __m256i) -> [__m256i; 2] {
            let (low, high) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
            [_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high)]
        }
    }

    #[inline(always)]
    fn finish_pair_sum(self, sum: __m256i) -> __m256i {
        sum
    }
}

define_assembly! {
    fn add_products_narrow(sum, codes, inputs): __m256i, ymm_reg, "avx2",
    "vpmaddubsw {product}, {codes}, {inputs}; vpaddw {sum}, {sum}, {product}", product
}

/// Like `add_products_narrow`, but into a new register, because several sums start with the same `offset_term`.
#[target_feature(enable = "avx2")]
#[inline]
fn start_products_narrow(offset_term: __m256i, codes: __m256i, inputs: __m256i) -> __m256i {
    let sum;
    // SAFETY: the instructions use only these registers, and this function requires their target feature.
    unsafe {
        std::arch::asm!(
            "vpmaddubsw {sum}, {codes}, {inputs}; vpaddw {sum}, {sum}, {offset_term}",
            sum = out(ymm_reg) sum, offset_term = in(ymm_reg) offset_term, codes = in(ymm_reg) codes,
            inputs = in(ymm_reg) inputs, options(nomem, nostack, preserves_flags)
        );
    }
    sum
}

define_assembly! {
    fn add_pairs(sum, a, b): __m256i, ymm_reg, "avx2", "vpmaddwd {product}, {a}, {b}; vpaddd {sum}, {sum}, {product}", product
}

// `{vex}` selects the encoding that does not need AVX-512.
define_assembly! {
    fn add_products_fused(sum, codes, inputs): __m256i, ymm_reg, "avxvnni", "{{vex}} vpdpbusd {sum}, {codes}, {inputs}"
}

define_assembly! {
    fn add_pairs_fused(sum, a, b): __m256i, ymm_reg, "avxvnni", "{{vex}} vpdpwssd {sum}, {a}, {b}"
}

define_assembly! {
    fn hide_value(value): __m256i, ymm_reg, "avx2", "/* {value} */"; pure
}

define_assembly! {
    fn order_value(value): __m256, ymm_reg, "avx2", "/* {value} */"
}
