//! The IQ1, IQ2 and IQ3 types, whose blocks index a fixed codebook, and their decoding from file bytes.
//!
//! An entry of the codebook gives a level for each of 4 or 8 columns. With a sign bit, the level selects a value:
//! `weight = scale * unit * (2 * subscale + 1) * values[sign][level]`.

use onnx_runtime_quantization::{IQ1S_GRID, IQ2S_GRID, IQ2XS_GRID, IQ2XXS_GRID, IQ3S_GRID, IQ3XXS_GRID};

use crate::INPUT_BLOCK_COLUMNS;
use crate::TensorType::{self, *};
use crate::block_format::{BlockFormat, MAX_BLOCK_COLUMNS};
use crate::simd::scalar::Scalar;
use crate::simd::{Simd, read_prefix};
use crate::tiling::Aligned;

pub const BLOCK_SEGMENTS: usize = MAX_BLOCK_COLUMNS / INPUT_BLOCK_COLUMNS;

#[derive(Clone, Copy)]
pub struct CodebookFormat {
    /// Nibbles 0, 2, 1 and 3 hold the levels of columns 0 to 3, and their upper two bits those of columns 4 to 7.
    pub entries: &'static [u16],
    pub entry_columns: usize,
    pub values: [[i8; 8]; 2],
    pub signs: SignEncoding,
    /// The subscales of a segment.
    pub part_count: usize,
    pub subscale_bits: usize,
    /// A power of two.
    pub unit: f32,
}

#[derive(Clone, Copy)]
pub enum SignEncoding {
    EachColumn,
    /// Every 8 columns have an even number of set bits, so 7 are stored.
    EvenParity,
    /// A segment has this many bits, each for an equal run of its columns.
    Shared(usize),
}

/// The fields of 32 columns.
#[derive(Default)]
pub struct DecodedSegment {
    pub indices: [u16; 8],
    /// One bit for each column.
    pub signs: [u8; 4],
    pub subscales: [u8; 2],
}

/// Converts ggml's `$grid`, which has one byte for each column, to entries that have the byte's index in `$levels`.
macro_rules! build_entries {
    ($grid:ident, $levels:expr) => {{
        static ENTRIES: Aligned<[u16; $grid.len()]> = {
            let (grid, mut entries, mut index) = ($grid, [0; $grid.len()], 0);
            while index < grid.len() {
                entries[index] = encode_entry(&grid[index].to_le_bytes(), &$levels);
                index += 1;
            }
            Aligned(entries)
        };
        ENTRIES.0.as_slice()
    }};
}

const fn encode_entry(bytes: &[u8], levels: &[i8; 8]) -> u16 {
    let (mut entry, mut column) = (0, 0);
    while column < bytes.len() {
        let mut level = 0;
        while levels[level] != bytes[column] as i8 {
            level += 1;
        }
        entry |= (level as u16) << get_level_shift(column);
        column += 1;
    }
    entry
}

const fn get_level_shift(column: usize) -> usize {
    [0, 8, 4, 12][column % 4] + 2 * (column / 4)
}

const fn append_negated([a, b, c, d, e, f, g, h]: [i8; 8]) -> [[i8; 8]; 2] {
    [[a, b, c, d, e, f, g, h], [-a, -b, -c, -d, -e, -f, -g, -h]]
}

const IQ1_LEVELS: [i8; 8] = [-1, 0, 1, 0, 0, 0, 0, 0];
/// In eighths. The sign bit is that of an offset of one eighth.
const IQ1_VALUES: [[i8; 8]; 2] = [[-7, 1, 9, 0, 0, 0, 0, 0], [-9, -1, 7, 0, 0, 0, 0, 0]];
const IQ2_LEVELS: [i8; 8] = [8, 25, 43, 0, 0, 0, 0, 0];
const IQ3_XXS_LEVELS: [i8; 8] = [4, 12, 20, 28, 36, 44, 52, 62];
const IQ3_S_LEVELS: [i8; 8] = [1, 3, 5, 7, 9, 11, 13, 15];

impl CodebookFormat {
    /// `None` for a type without a codebook.
    pub const fn from_tensor_type(tensor_type: TensorType) -> Option<CodebookFormat> {
        use SignEncoding::*;
        let iq1_entries = build_entries!(IQ1S_GRID, IQ1_LEVELS);
        let (entries, signs) = match tensor_type {
            IQ1_S => (iq1_entries, Shared(1)),
            IQ1_M => (iq1_entries, Shared(4)),
            IQ2_XXS => (build_entries!(IQ2XXS_GRID, IQ2_LEVELS), EvenParity),
            IQ2_XS => (build_entries!(IQ2XS_GRID, IQ2_LEVELS), EvenParity),
            IQ2_S => (build_entries!(IQ2S_GRID, IQ2_LEVELS), EachColumn),
            IQ3_XXS => (build_entries!(IQ3XXS_GRID, IQ3_XXS_LEVELS), EvenParity),
            IQ3_S => (build_entries!(IQ3S_GRID, IQ3_S_LEVELS), EachColumn),
            _ => return None,
        };
        let (entry_columns, values, subscale_bits, unit) = match tensor_type {
            IQ1_S | IQ1_M => (8, IQ1_VALUES, 3, 0.125),
            IQ3_XXS => (4, append_negated(IQ3_XXS_LEVELS), 4, 0.25),
            IQ3_S => (4, append_negated(IQ3_S_LEVELS), 4, 1.0),
            _ => (8, append_negated(IQ2_LEVELS), 4, 0.125),
        };
        let part_count = INPUT_BLOCK_COLUMNS / BlockFormat::from_ggml_id(tensor_type.get_ggml_id()).part_columns;
        Some(CodebookFormat { entries, entry_columns, values, signs, part_count, subscale_bits, unit })
    }

    /// For the ggml id of a type with a codebook, at compile time.
    pub const fn from_ggml_id(id: u32) -> CodebookFormat {
        CodebookFormat::from_tensor_type(TensorType::from_ggml_id(id).unwrap()).unwrap()
    }
}

/// The F16 bits of the scale of a file block.
#[inline(always)]
pub fn decode_scale<const TYPE: u32>(block: &[u8]) -> [u8; 2] {
    if TYPE != IQ1_M.get_ggml_id() {
        return read_prefix(block);
    }
    // The top nibbles of the four words of subscales.
    [block[49] >> 4 | block[51] & 0xF0, block[53] >> 4 | block[55] & 0xF0]
}

#[inline(always)]
pub fn decode_segment<const TYPE: u32>(block: &[u8], segment: usize) -> DecodedSegment {
    let (tensor_type, format) = const { (TensorType::from_ggml_id(TYPE).unwrap(), CodebookFormat::from_ggml_id(TYPE)) };
    let block = &block[..tensor_type.get_block_bytes()];
    // Reads `bit_count` bits from bit `first_bit` of the section at byte `start`.
    let read_bits = |start: usize, first_bit: usize, bit_count: usize| {
        let bytes = [block[start + first_bit / 8], block[start + (first_bit + bit_count - 1) / 8]];
        u16::from_le_bytes(bytes) >> (first_bit % 8) & ((1 << bit_count) - 1)
    };
    let mut decoded = DecodedSegment::default();
    let index_count = INPUT_BLOCK_COLUMNS / format.entry_columns;
    for slot in 0..index_count {
        let entry = segment * index_count + slot;
        decoded.indices[slot] = match tensor_type {
            IQ1_S => read_bits(2, 8 * entry, 8) | read_bits(34, 16 * segment + 3 * slot, 3) << 8,
            IQ1_M => read_bits(0, 8 * entry, 8) | read_bits(32, 4 * entry, 3) << 8,
            IQ2_XXS => read_bits(2, 64 * segment + 8 * slot, 8),
            IQ2_XS => read_bits(2, 16 * entry, 9),
            IQ2_S => read_bits(2, 8 * entry, 8) | read_bits(66, 2 * entry, 2) << 8,
            IQ3_XXS => read_bits(2, 8 * entry, 8),
            _ => read_bits(2, 8 * entry, 8) | read_bits(66, entry, 1) << 8,
        };
    }
    let append_parity = |bits: u16| bits | (bits.count_ones() as u16 & 1) << 7;
    for slot in 0..4 {
        let octet = 4 * segment + slot;
        decoded.signs[slot] = match tensor_type {
            IQ1_S => 0xFF * read_bits(34, 16 * segment + 15, 1),
            IQ1_M => 0xFF * read_bits(32, 4 * octet + 3, 1),
            IQ2_XXS => append_parity(read_bits(6, 64 * segment + 7 * slot, 7)),
            IQ2_XS => append_parity(read_bits(2, 16 * octet + 9, 7)),
            IQ2_S => read_bits(34, 8 * octet, 8),
            IQ3_XXS => append_parity(read_bits(66, 32 * segment + 7 * slot, 7)),
            _ => read_bits(74, 8 * octet, 8),
        } as u8;
    }
    for slot in 0..format.part_count {
        let part = segment * format.part_count + slot;
        decoded.subscales[slot] = match tensor_type {
            IQ1_S => read_bits(34, 16 * part + 12, 3),
            IQ1_M => read_bits(48, 16 * (part / 4) + 3 * (part % 4), 3),
            IQ2_XXS => read_bits(6, 64 * part + 28, 4),
            IQ2_XS => read_bits(66, 4 * part, 4),
            IQ2_S => read_bits(74, 4 * part, 4),
            IQ3_XXS => read_bits(66, 32 * part + 28, 4),
            _ => read_bits(106, 4 * part, 4),
        } as u8;
    }
    decoded
}

pub fn dequantize_block<const TYPE: u32>(block: &[u8], output: &mut [f32]) {
    let format = const { CodebookFormat::from_ggml_id(TYPE) };
    let scale = Scalar.load_f16(&decode_scale::<TYPE>(block)) * format.unit;
    for (segment, output) in output.chunks_exact_mut(INPUT_BLOCK_COLUMNS).enumerate() {
        let DecodedSegment { indices, signs, subscales } = decode_segment::<TYPE>(block, segment);
        for (column, weight) in output.iter_mut().enumerate() {
            let entry = format.entries[usize::from(indices[column / format.entry_columns])];
            let level =
                entry >> get_level_shift(column % format.entry_columns) & ((1 << (16 / format.entry_columns)) - 1);
            let value = format.values[usize::from(signs[column / 8] >> (column % 8) & 1)][usize::from(level)];
            let subscale = subscales[column * format.part_count / INPUT_BLOCK_COLUMNS];
            *weight = scale * f32::from(2 * subscale + 1) * f32::from(value);
        }
    }
}
