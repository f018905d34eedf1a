//! The vector operations that every kernel is written over.
//!
//! Each lane is an independent output, and each operation is either exact or rounded as IEEE 754 prescribes. A kernel
//! therefore gives the same bits at every lane count. [`scalar::Scalar`], with one lane, is the definition.

use bytemuck::Pod;

/// Implements operations of a vector instruction set whose bodies call intrinsics.
macro_rules! define_operations {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name(self, $($parameter: $type),*) -> $result {
            // SAFETY: `self` exists only on a CPU with its instruction set, and no body dereferences a pointer.
            unsafe { $body }
        }
    )*};
}

/// Makes the values of the type `$isa` a proof that the CPU supports the instruction set of that name.
macro_rules! define_instruction_set {
    ($isa:ident, $features:literal) => {
        impl $isa {
            #[inline]
            pub fn detect_support() -> Option<$isa> {
                crate::Isa::$isa.is_supported().then_some(Self(()))
            }
        }

        impl super::Compile for $isa {
            #[inline(always)]
            fn call_compiled<R>(self, kernel: impl FnOnce() -> R) -> R {
                #[target_feature(enable = $features)]
                #[inline(never)]
                fn call_kernel<R>(kernel: impl FnOnce() -> R) -> R {
                    kernel()
                }
                // SAFETY: `detect_support`, the only constructor, has checked these target features.
                unsafe { call_kernel(kernel) }
            }
        }
    };
}

/// Defines a function of vectors as assembly that updates the first, so that LLVM neither rewrites nor
/// reorders it. Reordering raises the register pressure. The option `pure` allows it, and the removal of unused calls.
macro_rules! define_assembly {
    ($(#[$attribute:meta])* fn $name:ident($sum:ident $(, $operand:ident)*): $type:ty, $class:ident, $features:literal,
        $template:literal $(, $temporary:ident)? $(; $option:ident)?) => {
        $(#[$attribute])*
        #[target_feature(enable = $features)]
        #[inline]
        fn $name(mut $sum: $type $(, $operand: $type)*) -> $type {
            // SAFETY: the instructions use only these registers, and this function requires their target features.
            unsafe {
                std::arch::asm!(
                    $template, $sum = inout($class) $sum, $($operand = in($class) $operand,)*
                    $($temporary = out($class) _,)? options($($option,)? nomem, nostack, preserves_flags)
                );
            }
            $sum
        }
    };
}

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod avx512;
#[cfg(target_arch = "aarch64")]
pub mod neon;
pub mod scalar;

/// Evaluates `$body` with `$simd` bound to the implementation of `$isa`, and compiled for its target features.
macro_rules! dispatch {
    ($isa:expr, |$simd:ident| $body:expr) => {
        match $isa {
            crate::Isa::Scalar => dispatch!(@call Some(crate::simd::scalar::Scalar), $simd, $body),
            #[cfg(target_arch = "x86_64")]
            crate::Isa::Avx2 => dispatch!(@call crate::simd::avx2::Avx2::detect_support(), $simd, $body),
            #[cfg(target_arch = "x86_64")]
            crate::Isa::AvxVnni => dispatch!(@call crate::simd::avx2::AvxVnni::detect_support(), $simd, $body),
            #[cfg(target_arch = "x86_64")]
            crate::Isa::Avx512 => dispatch!(@call crate::simd::avx512::Avx512::detect_support(), $simd, $body),
            #[cfg(target_arch = "aarch64")]
            crate::Isa::Neon => dispatch!(@call crate::simd::neon::Neon::detect_support(), $simd, $body),
            _ => None,
        }
        .unwrap_or_else(|| panic!("{}", crate::IsaError::Unsupported($isa)))
    };
    (@call $detected:expr, $simd:ident, $body:expr) => {
        $detected.map(|$simd| crate::simd::Compile::call_compiled($simd, #[inline(always)] || $body))
    };
}
pub(crate) use dispatch;

/// Repeats `$body` for `$index` in `0..8`, so that the index is a constant whatever the size of the body.
macro_rules! unroll_eight {
    (|$index:ident| $body:block) => {
        unroll_eight!(@each $index, $body, 0 1 2 3 4 5 6 7)
    };
    (@each $index:ident, $body:block, $($value:literal)*) => {{
        $({ let $index: usize = $value; $body })*
    }};
}
pub(crate) use unroll_eight;

/// The most 32-bit lanes of any instruction set, and the number of partial sums in a floating-point reduction.
pub const MAX_LANES: usize = 16;

/// Adding this to a value below 2^22 in magnitude rounds it to an integer, held in the low bits of the sum.
pub const ROUNDING_BIAS: f32 = 12_582_912.0;

/// Unsigned weight codes of `bits` bits that stand for `code - offset`.
#[derive(Clone, Copy)]
pub struct CodeRange {
    pub bits: usize,
    pub offset: u8,
}

pub trait Compile: Copy {
    /// Calls `kernel`, an `#[inline(always)]` closure, in a separate function with this instruction set enabled.
    fn call_compiled<R>(self, kernel: impl FnOnce() -> R) -> R;
}

pub trait Simd: Compile {
    const LANES: usize;
    /// Whether products of bytes are summed in 16 bits, because widening them takes a second multiplication.
    const HAS_NARROW_PRODUCTS: bool = false;
    type Floats: Pod;
    /// 32-bit lanes, which some operations read as four bytes or two 16-bit integers.
    type Words: Pod;
    /// A running sum of products of 16-bit integers.
    type PairSum: Pod;

    fn splat_floats(self, value: f32) -> Self::Floats;
    fn add_floats(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn subtract_floats(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn multiply_floats(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn divide_floats(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// `a * b + c` with one rounding.
    fn multiply_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    /// The same for one lane, in loops that the compiler vectorizes.
    #[inline(always)]
    #[expect(clippy::disallowed_methods, reason = "with the features of a vector instruction set it is an instruction")]
    fn multiply_add_lane(self, a: f32, b: f32, c: f32) -> f32 {
        a.mul_add(b, c)
    }
    /// `if a > b { a } else { b }`.
    fn select_maximum(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// `if a < b { a } else { b }`.
    fn select_minimum(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// Exchanges lane `i` with lane `i ^ distance`, where `distance` is a power of two below `LANES`.
    fn swap_lanes(self, values: Self::Floats, distance: usize) -> Self::Floats;
    /// Converts signed 32-bit integers.
    fn convert_integers(self, integers: Self::Words) -> Self::Floats;

    fn splat_word(self, word: u32) -> Self::Words;
    fn add_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn subtract_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn mask_words(self, words: Self::Words, mask: u32) -> Self::Words;
    fn or_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn xor_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn shift_left(self, words: Self::Words, bit_count: usize) -> Self::Words;
    fn shift_right(self, words: Self::Words, bit_count: usize) -> Self::Words;
    /// Replaces each byte, which is below 16, with that entry of `table`.
    fn look_up_bytes(self, table: [u8; 16], indices: Self::Words) -> Self::Words;

    fn load_f16(self, bytes: &[u8]) -> Self::Floats;
    /// Zero-extends one 16-bit integer into each lane.
    fn load_u16(self, bytes: &[u8]) -> Self::Words;
    /// Sign-extends one byte into each lane.
    fn load_i8(self, bytes: &[u8]) -> Self::Words;

    /// `splat_word` for a word in memory, as one broadcast load that the compiler does not move past later operations.
    #[inline(always)]
    fn load_splat_word(self, word: u32) -> Self::Words {
        self.splat_word(word)
    }

    /// `splat_word` for four of an input block's `codes`. `step` is a constant after inlining.
    #[inline(always)]
    fn load_splat_codes(self, codes: &[i8; 32], step: usize) -> Self::Words {
        self.splat_word(read_prefix(&codes[4 * step..]))
    }

    /// Returns `values`, which the compiler must compute before any later product. It would otherwise keep their
    /// operands in registers until their first use.
    #[inline(always)]
    fn force_evaluation(self, values: Self::Floats) -> Self::Floats {
        values
    }

    /// Replaces each of `indices` with that entry of `table`. The length of `table` is a power of two from 256, and
    /// that of `indices` a multiple of `2 * LANES`.
    #[inline(always)]
    fn look_up_entries(self, table: &[u16], indices: &mut [u16]) {
        for indices in indices.chunks_exact_mut(2 * Self::LANES) {
            for index in indices {
                *index = table[usize::from(*index)];
            }
        }
    }

    /// Converts four codes in each lane to the form that `add_code_products` takes.
    #[inline(always)]
    fn prepare_codes(self, _range: CodeRange, codes: Self::Words) -> Self::Words {
        codes
    }

    /// The first `add_code_products` of a *code sum*, which has two 16-bit integers in each lane with
    /// `HAS_NARROW_PRODUCTS`, and otherwise one of 32 bits. `offset_term` is the code sum of `-offset * input` over all
    /// inputs that the sum will include.
    #[inline(always)]
    fn start_code_sum(
        self,
        range: CodeRange,
        _offset_term: Self::Words,
        codes: Self::Words,
        inputs: Self::Words,
    ) -> Self::Words {
        self.add_code_products(range, self.splat_word(0), codes, inputs)
    }

    /// Adds the four products `(code - offset) * input` of each lane, where `inputs` come from one `InputBlock`. With
    /// `HAS_NARROW_PRODUCTS`, a sum of 8-bit codes takes only half of the block.
    fn add_code_products(
        self,
        range: CodeRange,
        sum: Self::Words,
        codes: Self::Words,
        inputs: Self::Words,
    ) -> Self::Words;

    /// Divides a code sum by `2^bit_count`.
    fn shift_code_sum(self, sum: Self::Words, bit_count: u32) -> Self::Words;

    /// Converts a code sum to signed 32-bit integers.
    #[inline(always)]
    fn widen_code_sum(self, sum: Self::Words) -> Self::Words {
        sum
    }

    /// Adds the two products of signed 16-bit integers in each lane, wrapping on overflow.
    fn add_pair_products(self, sum: Self::PairSum, a: Self::Words, b: Self::Words) -> Self::PairSum;
    fn finish_pair_sum(self, sum: Self::PairSum) -> Self::Words;

    /// The even and the odd lanes of `words`. Each four lanes of a result have two from the same four of either operand.
    fn split_pairs(self, words: [Self::Words; 2]) -> [Self::Words; 2];
    /// The lanes of `a` and `b` in alternation.
    fn interleave_words(self, a: Self::Words, b: Self::Words) -> [Self::Words; 2];

    #[inline(always)]
    fn load_floats(self, values: &[f32]) -> Self::Floats {
        read_prefix(values)
    }

    #[inline(always)]
    fn store_floats(self, vector: Self::Floats, values: &mut [f32]) {
        write_prefix(vector, values);
    }

    #[inline(always)]
    fn load_bf16(self, bytes: &[u8]) -> Self::Floats {
        bytemuck::cast(self.shift_left(self.load_u16(bytes), 16))
    }
}

/// Reads a `T` from the start of `elements`, at any alignment.
#[inline(always)]
pub fn read_prefix<T: Pod, E: Pod>(elements: &[E]) -> T {
    bytemuck::pod_read_unaligned(bytemuck::cast_slice(&elements[..size_of::<T>() / size_of::<E>()]))
}

/// Writes `value` to the start of `elements`, at any alignment.
#[inline(always)]
pub fn write_prefix<T: Pod, E: Pod>(value: T, elements: &mut [E]) {
    bytemuck::cast_slice_mut(&mut elements[..size_of::<T>() / size_of::<E>()])
        .copy_from_slice(bytemuck::bytes_of(&value));
}
