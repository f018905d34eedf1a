//! The supported GGUF tensor types and their block sizes.

use std::fmt;

/// A tensor's storage type. The discriminant is its ggml type id.
#[allow(non_camel_case_types)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TensorType {
    F32 = 0,
    F16 = 1,
    Q4_0 = 2,
    Q4_1 = 3,
    Q5_0 = 6,
    Q5_1 = 7,
    Q8_0 = 8,
    Q2_K = 10,
    Q3_K = 11,
    Q4_K = 12,
    Q5_K = 13,
    Q6_K = 14,
    IQ2_XXS = 16,
    IQ2_XS = 17,
    IQ3_XXS = 18,
    IQ1_S = 19,
    IQ4_NL = 20,
    IQ3_S = 21,
    IQ2_S = 22,
    IQ4_XS = 23,
    IQ1_M = 29,
    BF16 = 30,
    MXFP4 = 39,
}

use TensorType::*;

impl TensorType {
    pub const ALL: [TensorType; 23] = [
        F32, F16, BF16, Q8_0, Q4_0, Q4_1, Q5_0, Q5_1, Q2_K, Q3_K, Q4_K, Q5_K, Q6_K, IQ4_NL, IQ4_XS, MXFP4, IQ1_S,
        IQ1_M, IQ2_XXS, IQ2_XS, IQ2_S, IQ3_XXS, IQ3_S,
    ];

    pub const fn from_ggml_id(id: u32) -> Option<TensorType> {
        let mut candidates = TensorType::ALL.as_slice();
        while let [candidate, rest @ ..] = candidates {
            if candidate.get_ggml_id() == id {
                return Some(*candidate);
            }
            candidates = rest;
        }
        None
    }

    pub const fn get_ggml_id(self) -> u32 {
        self as u32
    }

    /// Whether products with this type read quantized input blocks instead of `f32` values.
    pub const fn is_quantized(self) -> bool {
        !matches!(self, F32 | F16 | BF16)
    }

    /// Values in one block of the file format.
    pub const fn get_block_columns(self) -> usize {
        match self {
            F32 | F16 | BF16 => 1,
            Q4_0 | Q4_1 | Q5_0 | Q5_1 | Q8_0 | IQ4_NL | MXFP4 => 32,
            Q2_K | Q3_K | Q4_K | Q5_K | Q6_K | IQ4_XS => 256,
            IQ1_S | IQ1_M | IQ2_XXS | IQ2_XS | IQ2_S | IQ3_XXS | IQ3_S => 256,
        }
    }

    /// Bytes in one block of the file format.
    pub const fn get_block_bytes(self) -> usize {
        match self {
            F32 => 4,
            F16 | BF16 => 2,
            Q4_0 | IQ4_NL => 18,
            Q4_1 => 20,
            Q5_0 => 22,
            Q5_1 => 24,
            Q8_0 => 34,
            Q2_K => 84,
            Q3_K | IQ3_S => 110,
            Q4_K => 144,
            Q5_K => 176,
            Q6_K => 210,
            IQ4_XS => 136,
            MXFP4 => 17,
            IQ1_S => 50,
            IQ1_M => 56,
            IQ2_XXS => 66,
            IQ2_XS => 74,
            IQ2_S => 82,
            IQ3_XXS => 98,
        }
    }

    /// File bytes of a row, or `None` if `column_count` is not a whole number of blocks or the size overflows.
    pub fn get_row_bytes(self, column_count: usize) -> Option<usize> {
        let is_whole = column_count.is_multiple_of(self.get_block_columns());
        (column_count / self.get_block_columns()).checked_mul(self.get_block_bytes()).filter(|_| is_whole)
    }
}

/// Evaluates `$quantized` with the constant `$id` equal to the ggml id of `$tensor_type`, or likewise `$float` or
/// `$codebook` for a type of that kind, so that each type gets its own compiled kernel.
macro_rules! with_constant_type {
    ($tensor_type:expr, |$id:ident| float: $float:expr, quantized: $quantized:expr, codebook: $codebook:expr) => {
        with_constant_type!(@each $tensor_type, $id, $float, [F32 F16 BF16], $quantized,
            [Q8_0 Q4_0 Q4_1 Q5_0 Q5_1 Q2_K Q3_K Q4_K Q5_K Q6_K IQ4_NL IQ4_XS MXFP4], $codebook,
            [IQ1_S IQ1_M IQ2_XXS IQ2_XS IQ2_S IQ3_XXS IQ3_S])
    };
    (@each $tensor_type:expr, $id:ident, $($body:expr, [$($variant:ident)*]),*) => {
        match $tensor_type {
            $($(TensorType::$variant => { const $id: u32 = TensorType::$variant.get_ggml_id(); $body })*)*
        }
    };
}
pub(crate) use with_constant_type;

impl fmt::Display for TensorType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}"))
    }
}
