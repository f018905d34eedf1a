//! NEON with the dot-product extension: 4 lanes.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::{CodeRange, Simd, read_prefix};

#[derive(Clone, Copy)]
pub struct Neon(());

define_instruction_set!(Neon, "neon,dotprod");

impl Simd for Neon {
    const LANES: usize = 4;
    type Floats = float32x4_t;
    type Words = uint32x4_t;
    /// One sum for each of the eight 16-bit lanes.
    type PairSum = [int32x4_t; 2];

    define_operations! {
        fn splat_floats(value: f32) -> float32x4_t { vdupq_n_f32(value) }
        fn add_floats(a: float32x4_t, b: float32x4_t) -> float32x4_t { vaddq_f32(a, b) }
        fn subtract_floats(a: float32x4_t, b: float32x4_t) -> float32x4_t { vsubq_f32(a, b) }
        fn multiply_floats(a: float32x4_t, b: float32x4_t) -> float32x4_t { vmulq_f32(a, b) }
        fn divide_floats(a: float32x4_t, b: float32x4_t) -> float32x4_t { vdivq_f32(a, b) }
        fn multiply_add(a: float32x4_t, b: float32x4_t, c: float32x4_t) -> float32x4_t { vfmaq_f32(c, a, b) }
        // `fmax` and `fmin` treat NaN and signed zeros differently from the definition.
        fn select_maximum(a: float32x4_t, b: float32x4_t) -> float32x4_t { vbslq_f32(vcgtq_f32(a, b), a, b) }
        fn select_minimum(a: float32x4_t, b: float32x4_t) -> float32x4_t { vbslq_f32(vcltq_f32(a, b), a, b) }
        fn swap_lanes(values: float32x4_t, distance: usize) -> float32x4_t {
            if distance == 1 { vrev64q_f32(values) } else { vextq_f32::<2>(values, values) }
        }
        fn convert_integers(integers: uint32x4_t) -> float32x4_t { vcvtq_f32_s32(cast(integers)) }

        fn splat_word(word: u32) -> uint32x4_t { vdupq_n_u32(word) }
        fn add_words(a: uint32x4_t, b: uint32x4_t) -> uint32x4_t { vaddq_u32(a, b) }
        fn subtract_words(a: uint32x4_t, b: uint32x4_t) -> uint32x4_t { vsubq_u32(a, b) }
        fn mask_words(words: uint32x4_t, mask: u32) -> uint32x4_t { vandq_u32(words, vdupq_n_u32(mask)) }
        fn or_words(a: uint32x4_t, b: uint32x4_t) -> uint32x4_t { vorrq_u32(a, b) }
        fn xor_words(a: uint32x4_t, b: uint32x4_t) -> uint32x4_t { veorq_u32(a, b) }
        fn shift_left(words: uint32x4_t, bit_count: usize) -> uint32x4_t {
            vshlq_u32(words, vdupq_n_s32(bit_count as i32))
        }
        fn shift_right(words: uint32x4_t, bit_count: usize) -> uint32x4_t {
            vshlq_u32(words, vdupq_n_s32(-(bit_count as i32)))
        }
        fn look_up_bytes(table: [u8; 16], indices: uint32x4_t) -> uint32x4_t {
            cast(vqtbl1q_u8(cast(table), cast(indices)))
        }

        fn load_f16(bytes: &[u8]) -> float32x4_t { cast(convert_f16(cast(vdupq_n_u64(read_prefix(bytes))))) }
        fn load_u16(bytes: &[u8]) -> uint32x4_t { vmovl_u16(read_prefix(bytes)) }
        fn load_i8(bytes: &[u8]) -> uint32x4_t {
            cast(vmovl_s16(vget_low_s16(vmovl_s8(cast(vdup_n_u32(read_prefix(bytes)))))))
        }

        // `sdot` takes signed codes, so the offset is subtracted from the codes and not from the sum.
        fn prepare_codes(range: CodeRange, codes: uint32x4_t) -> uint32x4_t {
            cast(vsubq_u8(cast(codes), vdupq_n_u8(range.offset)))
        }
        fn shift_code_sum(sum: uint32x4_t, bit_count: u32) -> uint32x4_t {
            cast(vshlq_s32(cast(sum), vdupq_n_s32(-(bit_count as i32))))
        }
        fn add_code_products(_range: CodeRange, sum: uint32x4_t, codes: uint32x4_t, inputs: uint32x4_t) -> uint32x4_t {
            add_byte_products(sum, codes, inputs)
        }

        fn add_pair_products(sum: [int32x4_t; 2], a: uint32x4_t, b: uint32x4_t) -> [int32x4_t; 2] {
            let (a, b) = (vreinterpretq_s16_u32(a), vreinterpretq_s16_u32(b));
            [vmlal_s16(sum[0], vget_low_s16(a), vget_low_s16(b)), vmlal_high_s16(sum[1], a, b)]
        }
        fn finish_pair_sum(sum: [int32x4_t; 2]) -> uint32x4_t { cast(vpaddq_s32(sum[0], sum[1])) }
        fn split_pairs(words: [uint32x4_t; 2]) -> [uint32x4_t; 2] {
            [vuzp1q_u32(words[0], words[1]), vuzp2q_u32(words[0], words[1])]
        }
        fn interleave_words(a: uint32x4_t, b: uint32x4_t) -> [uint32x4_t; 2] { [vzip1q_u32(a, b), vzip2q_u32(a, b)] }
    }
}

// The intrinsics of these two instructions are not stable.
define_assembly! {
    fn add_byte_products(sum, a, b): uint32x4_t, vreg, "neon,dotprod", "sdot {sum:v}.4s, {a:v}.16b, {b:v}.16b"
}

define_assembly! {
    fn convert_f16(value): uint32x4_t, vreg, "neon", "fcvtl {value:v}.4s, {value:v}.4h"; pure
}
