//! AVX-512 with VNNI: 16 lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::scalar::Scalar;
use super::{CodeRange, Simd, read_prefix, unroll_eight};

/// A larger table is faster with one load for each index.
const MAX_PERMUTED_ENTRIES: usize = 1024;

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
        fn force_evaluation(values: __m512) -> __m512 { order_value(values) }

        fn splat_word(word: u32) -> __m512i { _mm512_set1_epi32(word as i32) }
        fn load_splat_word(word: u32) -> __m512i { hide_value(_mm512_set1_epi32(word as i32)) }
        fn add_words(a: __m512i, b: __m512i) -> __m512i { _mm512_add_epi32(a, b) }
        fn subtract_words(a: __m512i, b: __m512i) -> __m512i { _mm512_sub_epi32(a, b) }
        fn mask_words(words: __m512i, mask: u32) -> __m512i { _mm512_and_si512(words, _mm512_set1_epi32(mask as i32)) }
        fn or_words(a: __m512i, b: __m512i) -> __m512i { _mm512_or_si512(a, b) }
        fn xor_words(a: __m512i, b: __m512i) -> __m512i { _mm512_xor_si512(a, b) }
        fn shift_left(words: __m512i, bit_count: usize) -> __m512i {
            _mm512_sllv_epi32(words, _mm512_set1_epi32(bit_count as i32))
        }
        fn shift_right(words: __m512i, bit_count: usize) -> __m512i {
            _mm512_srlv_epi32(words, _mm512_set1_epi32(bit_count as i32))
        }
        fn look_up_bytes(table: [u8; 16], indices: __m512i) -> __m512i {
            _mm512_shuffle_epi8(_mm512_broadcast_i32x4(cast(table)), indices)
        }
        // One permutation covers 64 entries, and the higher bits of the index select among the results.
        fn look_up_entries(table: &[u16], indices: &mut [u16]) -> () {
            if table.len() > MAX_PERMUTED_ENTRIES {
                return Scalar.look_up_entries(table, indices);
            }
            for lanes in indices.as_chunks_mut::<32>().0 {
                let (indices, mut results) = (cast(*lanes), [_mm512_setzero_si512(); MAX_PERMUTED_ENTRIES / 64]);
                for (result, entries) in results.iter_mut().zip(table.chunks_exact(64)) {
                    *result = _mm512_permutex2var_epi16(read_prefix(entries), indices, read_prefix(&entries[32..]));
                }
                unroll_eight!(|level| {
                    let is_upper = _mm512_test_epi16_mask(indices, _mm512_set1_epi16(64 << level));
                    for pair in 0..table.len() / (128 << level) {
                        results[pair] = _mm512_mask_blend_epi16(is_upper, results[2 * pair], results[2 * pair + 1]);
                    }
                });
                *lanes = cast(results[0]);
            }
        }

        fn load_f16(bytes: &[u8]) -> __m512 { _mm512_cvtph_ps(read_prefix(bytes)) }
        fn load_u16(bytes: &[u8]) -> __m512i { _mm512_cvtepu16_epi32(read_prefix(bytes)) }
        fn load_i8(bytes: &[u8]) -> __m512i { _mm512_cvtepi8_epi32(read_prefix(bytes)) }

        fn shift_code_sum(sum: __m512i, bit_count: u32) -> __m512i {
            _mm512_srav_epi32(sum, _mm512_set1_epi32(bit_count as i32))
        }
        fn start_code_sum(_range: CodeRange, offset_term: __m512i, codes: __m512i, inputs: __m512i) -> __m512i {
            add_byte_products(offset_term, codes, inputs)
        }
        fn add_code_products(_range: CodeRange, sum: __m512i, codes: __m512i, inputs: __m512i) -> __m512i {
            add_byte_products(sum, codes, inputs)
        }
        fn add_pair_products(sum: __m512i, a: __m512i, b: __m512i) -> __m512i { add_pair_products_fused(sum, a, b) }
        fn split_pairs(words: [__m512i; 2]) -> [__m512i; 2] {
            let [low, high]: [__m512; 2] = cast(words);
            cast([_mm512_shuffle_ps::<0b10_00_10_00>(low, high), _mm512_shuffle_ps::<0b11_01_11_01>(low, high)])
        }
        fn interleave_words(a: __m512i, b: __m512i) -> [__m512i; 2] {
            let indices: [u32; 32] = std::array::from_fn(|lane| (lane / 2 + lane % 2 * 16) as u32);
            let [low, high]: [__m512i; 2] = cast(indices);
            [_mm512_permutex2var_epi32(a, low, b), _mm512_permutex2var_epi32(a, high, b)]
        }
    }

    #[inline(always)]
    fn load_splat_codes(self, codes: &[i8; 32], step: usize) -> __m512i {
        macro_rules! select_step {
            ($($step:literal)*) => {
                match step {
                    // SAFETY: `self` exists only on a CPU with this instruction set.
                    $($step => unsafe { broadcast_codes::<$step>(codes) },)*
                    _ => unreachable!("step {step} is not below 8"),
                }
            };
        }
        select_step!(0 1 2 3 4 5 6 7)
    }

    #[inline(always)]
    fn finish_pair_sum(self, sum: __m512i) -> __m512i {
        sum
    }
}

/// LLVM would select `vbroadcastss`, with which the products of Zen 4 take 5 to 7% longer.
#[target_feature(enable = "avx512f")]
#[inline]
fn broadcast_codes<const STEP: usize>(codes: &[i8; 32]) -> __m512i {
    const { assert!(STEP < 8) };
    let words;
    // SAFETY: the instruction reads four elements of `codes`, and this function requires its target feature.
    unsafe {
        std::arch::asm!(
            "vpbroadcastd {words}, dword ptr [{codes} + 4 * {step}]",
            words = out(zmm_reg) words, codes = in(reg) codes, step = const STEP,
            options(pure, readonly, nostack, preserves_flags)
        );
    }
    words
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

define_assembly! {
    fn order_value(value): __m512, zmm_reg, "avx512f", "/* {value} */"
}
