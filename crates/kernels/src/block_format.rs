//! The quantized GGUF types as instances of one block format, and their decoding from file bytes.
//!
//! In every type, `weight = scale * subscale * (code - offset) + minimum * subminimum`. The types of
//! [`crate::codebook_format`] have this form once their indices are expanded.

use crate::TensorType::{self, *};
use crate::codebook_format;
use crate::simd::scalar::Scalar;
use crate::simd::{CodeRange, Simd, read_prefix, write_prefix};
use crate::tensor_type::with_constant_type;

pub const MAX_BLOCK_COLUMNS: usize = 256;
pub const MAX_SUBSCALES: usize = 32;

/// The values of the 4-bit indices of IQ4_NL and IQ4_XS, plus 128.
const IQ4_CODES: [u8; 16] = [1, 24, 45, 63, 79, 93, 106, 118, 129, 141, 153, 166, 181, 197, 217, 241];
/// Twice the values of the 4-bit floats of MXFP4, plus 16.
const MXFP4_CODES: [u8; 16] = [16, 17, 18, 19, 20, 22, 24, 28, 16, 15, 14, 13, 12, 10, 8, 4];

#[derive(Clone, Copy)]
pub struct BlockFormat {
    pub column_count: usize,
    /// Bits stored for each weight. Zero for a type with a codebook.
    pub stored_bits: usize,
    /// Wider than `stored_bits` if the stored values are indices into `code_table`.
    pub codes: CodeRange,
    pub code_table: [u8; 16],
    /// Two for an F16 scale, and one for the biased exponent of a power of two.
    pub scale_bytes: usize,
    pub has_minimum: bool,
    /// Columns that share a subscale and a subminimum: 16 or 32.
    pub part_columns: usize,
    /// Bits packed for each subscale and subminimum. Zero if the block has none, and both count as 1.
    pub subscale_bits: usize,
    /// Subtracted from each subscale, after reading it as a signed byte.
    pub subscale_offset: u8,
    /// Where a file block has its scale, which the minimum follows.
    pub scale_byte_offset: usize,
}

/// The fields of one block, each in a whole byte or word.
pub struct DecodedBlock {
    /// Of which the first `scale_bytes` count.
    pub scale: [u8; 2],
    /// F16 bits.
    pub minimum: [u8; 2],
    /// The subscales, followed by the subminimums.
    pub subscales: [u8; MAX_SUBSCALES],
    pub stored_values: [u8; MAX_BLOCK_COLUMNS],
}

impl BlockFormat {
    /// `None` for a floating-point type.
    pub const fn from_tensor_type(tensor_type: TensorType) -> Option<BlockFormat> {
        let (stored_bits, bits, offset, has_minimum, part_columns, subscale_bits, subscale_offset) = match tensor_type {
            F32 | F16 | BF16 => return None,
            Q8_0 => (8, 8, 128, false, 32, 0, 0),
            Q4_0 => (4, 4, 8, false, 32, 0, 0),
            Q4_1 => (4, 4, 0, true, 32, 0, 0),
            Q5_0 => (5, 5, 16, false, 32, 0, 0),
            Q5_1 => (5, 5, 0, true, 32, 0, 0),
            Q2_K => (2, 2, 0, true, 16, 4, 0),
            Q3_K => (3, 3, 4, false, 16, 6, 32),
            Q4_K => (4, 4, 0, true, 32, 6, 0),
            Q5_K => (5, 5, 0, true, 32, 6, 0),
            Q6_K => (6, 6, 32, false, 16, 8, 0),
            IQ4_NL => (4, 8, 128, false, 32, 0, 0),
            // The file has 6-bit subscales, but eight of them do not fill whole 32-bit words.
            IQ4_XS => (4, 8, 128, false, 32, 8, 32),
            MXFP4 => (4, 5, 16, false, 32, 0, 0),
            IQ1_S | IQ3_S => (0, 5, 16, false, 32, 0, 0),
            IQ1_M => (0, 5, 16, false, 16, 0, 0),
            IQ2_XXS | IQ3_XXS => (0, 8, 128, false, 32, 0, 0),
            IQ2_XS | IQ2_S => (0, 8, 128, false, 16, 0, 0),
        };
        Some(BlockFormat {
            column_count: tensor_type.get_block_columns(),
            stored_bits,
            codes: CodeRange { bits, offset },
            code_table: if matches!(tensor_type, MXFP4) { MXFP4_CODES } else { IQ4_CODES },
            scale_bytes: if matches!(tensor_type, MXFP4) { 1 } else { 2 },
            has_minimum,
            part_columns,
            subscale_bits,
            subscale_offset,
            scale_byte_offset: match tensor_type {
                Q2_K => 80,
                Q3_K => 108,
                Q6_K => 208,
                _ => 0,
            },
        })
    }

    /// For the ggml id of a quantized type, at compile time.
    pub const fn from_ggml_id(id: u32) -> BlockFormat {
        BlockFormat::from_tensor_type(TensorType::from_ggml_id(id).unwrap()).unwrap()
    }

    #[inline(always)]
    pub const fn has_lookup(self) -> bool {
        self.codes.bits != self.stored_bits
    }

    #[inline(always)]
    pub const fn has_codebook(self) -> bool {
        self.stored_bits == 0
    }

    /// Loads one scale or minimum into each lane.
    #[inline(always)]
    pub fn load_scales<S: Simd>(self, simd: S, bytes: &[u8]) -> S::Floats {
        if self.scale_bytes == 2 {
            return simd.load_f16(bytes);
        }
        bytemuck::cast(simd.mask_words(simd.shift_left(simd.load_i8(bytes), 23), f32::INFINITY.to_bits()))
    }

    /// The input blocks that one block is multiplied with.
    #[inline(always)]
    pub const fn count_segments(self) -> usize {
        self.column_count / crate::INPUT_BLOCK_COLUMNS
    }

    #[inline(always)]
    pub const fn count_parts(self) -> usize {
        self.column_count / self.part_columns
    }
}

/// Decodes one block of the quantized type with ggml id `TYPE`.
#[inline(always)]
pub fn decode_block<const TYPE: u32>(bytes: &[u8]) -> DecodedBlock {
    let (tensor_type, format) = const { (TensorType::from_ggml_id(TYPE).unwrap(), BlockFormat::from_ggml_id(TYPE)) };
    let bytes = &bytes[..tensor_type.get_block_bytes()];
    let (mut subscales, mut values) = ([0; MAX_SUBSCALES], [0; MAX_BLOCK_COLUMNS]);
    match tensor_type {
        Q8_0 => {
            // By words: with single bytes, LLVM assembles each word that packing stores from four loads.
            for index in 0..8 {
                let codes: u32 = read_prefix(&bytes[2 + 4 * index..]);
                write_prefix(codes ^ 0x8080_8080, &mut values[4 * index..]);
            }
        }
        Q4_0 | Q4_1 | IQ4_NL | MXFP4 => merge_fields::<16, 4>(&bytes[bytes.len() - 16..], 0, &mut values),
        Q5_0 | Q5_1 => {
            merge_fields::<16, 4>(&bytes[bytes.len() - 16..], 0, &mut values);
            let (high_bits, words) = (&bytes[bytes.len() - 20..], values.as_chunks_mut::<4>().0);
            for index in 0..8 {
                // The product moves bit `i` of the nibble to bit 4 of byte `i`.
                let nibble = u32::from(high_bits[index / 2] >> (4 * (index % 2))) & 15;
                words[index] =
                    (u32::from_le_bytes(words[index]) | ((nibble * 0x0204_0810) & 0x1010_1010)).to_le_bytes();
            }
        }
        Q2_K => {
            merge_fields::<16, 4>(&bytes[..16], 0, &mut subscales);
            merge_fields::<32, 2>(&bytes[16..80], 0, &mut values);
        }
        Q3_K => {
            merge_fields::<32, 1>(&bytes[..32], 2, &mut values);
            merge_fields::<32, 2>(&bytes[32..96], 0, &mut values);
            merge_fields::<8, 4>(&bytes[96..104], 0, &mut subscales);
            merge_fields::<4, 2>(&bytes[104..108], 4, &mut subscales);
        }
        Q4_K | Q5_K => {
            for index in 0..4 {
                let [scale, minimum, low_bits] = [bytes[4 + index], bytes[8 + index], bytes[12 + index]];
                subscales[index] = scale & 63;
                subscales[4 + index] = (scale >> 6 << 4) | (low_bits & 15);
                subscales[8 + index] = minimum & 63;
                subscales[12 + index] = (minimum >> 6 << 4) | (low_bits >> 4);
            }
            merge_fields::<32, 1>(&bytes[16..bytes.len() - 128], 4, &mut values);
            merge_fields::<32, 4>(&bytes[bytes.len() - 128..], 0, &mut values);
        }
        Q6_K => {
            merge_fields::<64, 4>(&bytes[..128], 0, &mut values);
            merge_fields::<32, 2>(&bytes[128..192], 4, &mut values);
            subscales[..16].copy_from_slice(&bytes[192..208]);
        }
        IQ4_XS => {
            merge_fields::<1, 2>(&bytes[2..4], 4, &mut subscales);
            merge_fields::<1, 4>(&bytes[4..8], 0, &mut subscales);
            merge_fields::<16, 4>(&bytes[8..], 0, &mut values);
        }
        _ => unreachable!("{tensor_type} does not store codes"),
    }
    let scales = &bytes[format.scale_byte_offset..];
    let mut minimum: [u8; 2] = if format.has_minimum { read_prefix(&scales[2..]) } else { [0; 2] };
    if format.has_minimum && format.subscale_bits > 0 {
        // The K types subtract their minimum.
        minimum[1] ^= 0x80;
    }
    // Halves the scale of MXFP4. Scales below 2^-126 become zero.
    let scale = if format.scale_bytes == 1 { [scales[0].saturating_sub(1), 0] } else { read_prefix(scales) };
    DecodedBlock { scale, minimum, subscales, stored_values: values }
}

/// Each run of `RUN` bytes of `source` holds `8 / BITS` consecutive runs of `BITS`-bit fields, the first in the
/// lowest bits. Merges the fields into `values` at bit `shift`.
#[inline(always)]
fn merge_fields<const RUN: usize, const BITS: usize>(source: &[u8], shift: usize, values: &mut [u8]) {
    // Up to eight bytes are shifted and masked as one word.
    let (word_bytes, mask) = (RUN.min(8), u64::from_le_bytes([(1 << BITS) - 1; 8]));
    let load_word = |bytes: &[u8]| {
        let mut word = [0; 8];
        word[..word_bytes].copy_from_slice(&bytes[..word_bytes]);
        u64::from_le_bytes(word)
    };
    for (source, values) in source.as_chunks::<RUN>().0.iter().zip(values.chunks_exact_mut(RUN * 8 / BITS)) {
        for field in 0..8 / BITS {
            for word in 0..RUN / word_bytes {
                let fields = (load_word(&source[word * word_bytes..]) >> (field * BITS)) & mask;
                let values = &mut values[field * RUN + word * word_bytes..][..word_bytes];
                let merged = load_word(values) | (fields << shift);
                values.copy_from_slice(&merged.to_le_bytes()[..word_bytes]);
            }
        }
    }
}

/// Loads one value of the floating-point type with ggml id `TYPE` into each lane.
#[inline(always)]
pub fn load_floats<S: Simd, const TYPE: u32>(simd: S, bytes: &[u8]) -> S::Floats {
    match const { TensorType::from_ggml_id(TYPE).unwrap() } {
        F16 => simd.load_f16(bytes),
        BF16 => simd.load_bf16(bytes),
        _ => read_prefix(bytes),
    }
}

impl TensorType {
    /// Converts whole blocks in the file format (any alignment) to `output.len()` values.
    pub fn dequantize_row(self, source: &[u8], output: &mut [f32]) {
        assert_eq!(self.get_row_bytes(output.len()), Some(source.len()), "source and output differ in length");
        let blocks = source.chunks_exact(self.get_block_bytes()).zip(output.chunks_exact_mut(self.get_block_columns()));
        with_constant_type!(self, |TYPE|
            float: blocks.for_each(|(bytes, value)| value[0] = load_floats::<_, TYPE>(Scalar, bytes)),
            quantized: blocks.for_each(|(bytes, values)| dequantize_block::<TYPE>(bytes, values)),
            codebook: blocks.for_each(|(bytes, values)| codebook_format::dequantize_block::<TYPE>(bytes, values))
        )
    }
}

fn dequantize_block<const TYPE: u32>(bytes: &[u8], output: &mut [f32]) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let block = decode_block::<TYPE>(bytes);
    for (part, output) in output.chunks_exact_mut(format.part_columns).enumerate() {
        let (mut scale, mut minimum) = (format.load_scales(Scalar, &block.scale), Scalar.load_f16(&block.minimum));
        if format.subscale_bits > 0 {
            scale *= f32::from(block.subscales[part] as i8) - f32::from(format.subscale_offset);
            minimum *= f32::from(block.subscales[format.count_parts() + part]);
        }
        for (value, &stored) in output.iter_mut().zip(&block.stored_values[part * format.part_columns..]) {
            let code = if format.has_lookup() { format.code_table[usize::from(stored)] } else { stored };
            *value = scale * (f32::from(code) - f32::from(format.codes.offset)) + minimum;
        }
    }
}
