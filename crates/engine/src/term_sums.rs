//! The integer sums that the members of a group exchange after each block. See `journal/exact-terms.md`.
//!
//! A packed row is one byte that tells whether the row is valid, and then its runs of `RUN_LENGTH` sums. A run is
//! one byte with the bit count of its largest zigzag code, that many low bits of each code, and any bits above 32.

use crate::error::ensure_argument;
use crate::layer::streams::add_sums;
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use bitpacking::{BitPacker, BitPacker4x};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const RUN_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// The half of a layer after which its sums are added to the residual streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Block {
    Attention,
    FeedForward,
}

impl Block {
    /// In the order of their computation.
    pub const ALL: [Self; 2] = [Self::Attention, Self::FeedForward];
}

/// For each row of a segment, the sums of some of a block's terms. It keeps its memory for the next block.
#[derive(Clone, Debug, Default)]
pub struct TermSums {
    width: usize,
    /// May be longer than the rows.
    values: Vec<i64>,
    /// For each row, the value of the integer 1. NaN if a term of the row is NaN or too large.
    units: Vec<f32>,
    /// For each row, the weights with which several residual streams receive the sums.
    gains: Vec<f32>,
}

impl TermSums {
    /// The most bytes that `pack_rows` appends for each row.
    pub fn count_max_packed_bytes(hidden_size: usize) -> usize {
        1 + hidden_size.div_ceil(RUN_LENGTH) * (1 + count_run_bytes(u64::BITS as u8))
    }

    pub fn get_row_count(&self) -> usize {
        self.units.len()
    }

    /// Replaces the rows with `rows` of a batch's buffers. Only `width` columns of `values` are sums.
    pub(crate) fn copy_rows(
        &mut self,
        pool: &mut ComputePool,
        (values, width): (&Rows<i64>, usize),
        [units, gains]: [&Rows<f32>; 2],
        rows: Range<usize>,
    ) {
        self.width = width;
        units.get_rows(rows.clone()).clone_into(&mut self.units);
        gains.get_rows(rows.clone()).clone_into(&mut self.gains);
        let length = rows.len() * width;
        if self.values.len() < length {
            // Unlike `resize`, this leaves the first access to new pages to all threads.
            self.values = vec![0; length];
        }
        let mut copies = Rows::new(&mut self.values[..length], rows.len(), width);
        pool.map_rows(rows.len(), &mut copies, |row, copy| {
            copy.copy_from_slice(&values.get_row(rows.start + row)[..width]);
        });
    }

    pub(crate) fn remove_rows(&mut self) {
        self.units.clear();
    }

    /// Adds the sums to the first `residual_width` columns of `activations`.
    pub(crate) fn add_to_residuals(
        &self,
        pool: &mut ComputePool,
        activations: &mut Rows<f32>,
        residual_width: usize,
    ) -> Result<(), EngineError> {
        let (isa, row_count) = (pool.get_isa(), self.get_row_count());
        let Some(gain_count) = self.gains.len().checked_div(row_count) else { return Ok(()) };
        let width = self.width * gain_count.max(1);
        ensure_argument!(width == residual_width, "the sums update {width} columns; expected {residual_width}");
        pool.map_rows(row_count, activations, |row, activations| {
            let gains = &self.gains[row * gain_count..][..gain_count];
            add_sums(isa, &mut activations[..width], gains, self.get_row(row), self.units[row]);
        });
        Ok(())
    }

    fn get_row(&self, row: usize) -> &[i64] {
        &self.values[row * self.width..][..self.width]
    }

    /// Appends `rows` to `bytes`, without loss. Panics unless `rows` exist.
    pub fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        let packer = BitPacker4x::new();
        bytes.reserve(rows.len() * self.width * size_of::<u16>());
        for row in rows {
            let is_valid = !self.units[row].is_nan();
            bytes.push(is_valid.into());
            self.get_row(row).chunks(RUN_LENGTH).filter(|_| is_valid).for_each(|run| pack_run(packer, run, bytes));
        }
    }

    /// Adds the result of another member's `pack_rows` to the same `rows`. An error changes nothing.
    pub fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), EngineError> {
        self.combine_packed(rows, bytes, i64::wrapping_add)
    }

    /// Like `add_packed`, but replaces the sums with a total that includes them.
    pub fn set_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), EngineError> {
        self.combine_packed(rows, bytes, |_, total| total)
    }

    fn combine_packed(
        &mut self,
        rows: Range<usize>,
        mut bytes: &[u8],
        combine: impl Fn(i64, i64) -> i64,
    ) -> Result<(), EngineError> {
        let (row_count, width, byte_count) = (self.get_row_count(), self.width, bytes.len());
        ensure_argument!(rows.end <= row_count, "rows {rows:?} exceed row_count {row_count} of the sums");
        ensure_argument!(
            rows.clone().try_fold(bytes, |bytes, _| skip_row(bytes, width)).is_some_and(<[u8]>::is_empty),
            "{byte_count} bytes are not the packed sums of rows {rows:?} of width {width}"
        );
        let packer = BitPacker4x::new();
        for row in rows {
            if bytes.split_off_first() == Some(&0) {
                self.units[row] = f32::NAN;
                continue;
            }
            for run in self.values[row * width..][..width].chunks_mut(RUN_LENGTH) {
                bytes = combine_run(packer, bytes, run, &combine);
            }
        }
        Ok(())
    }
}

fn count_run_bytes(bit_count: u8) -> usize {
    usize::from(bit_count) * RUN_LENGTH / 8
}

/// The bit counts of the low and the high words of a run's codes.
fn split_bit_count(bit_count: u8) -> [u8; 2] {
    [bit_count.min(u32::BITS as u8), bit_count.saturating_sub(u32::BITS as u8)]
}

fn pack_run(packer: BitPacker4x, run: &[i64], bytes: &mut Vec<u8>) {
    let encode_zigzag = |sum: i64| ((sum << 1) ^ (sum >> 63)) as u64;
    let (mut words, mut union) = ([0; RUN_LENGTH], 0);
    for (word, &sum) in words.iter_mut().zip(run) {
        union |= encode_zigzag(sum);
        *word = encode_zigzag(sum) as u32;
    }
    let bit_count = (u64::BITS - union.leading_zeros()) as u8;
    let ([low_count, high_count], start) = (split_bit_count(bit_count), bytes.len() + 1);
    bytes.push(bit_count);
    bytes.resize(start + count_run_bytes(bit_count), 0);
    let low_bytes = packer.compress(&words, &mut bytes[start..], low_count);
    if high_count > 0 {
        words.iter_mut().zip(run).for_each(|(word, &sum)| *word = (encode_zigzag(sum) >> u32::BITS) as u32);
        packer.compress(&words, &mut bytes[start + low_bytes..], high_count);
    }
}

/// Returns the bytes after the run, with which `bytes` must start.
fn combine_run<'a>(
    packer: BitPacker4x,
    bytes: &'a [u8],
    run: &mut [i64],
    combine: impl Fn(i64, i64) -> i64,
) -> &'a [u8] {
    let decode_zigzag = |code: u64| (code >> 1) as i64 ^ -((code & 1) as i64);
    let ([low_count, high_count], mut low_words) = (split_bit_count(bytes[0]), [0; RUN_LENGTH]);
    let low_bytes = packer.decompress(&bytes[1..], &mut low_words, low_count);
    if high_count == 0 {
        run.iter_mut().zip(&low_words).for_each(|(sum, &low)| *sum = combine(*sum, decode_zigzag(low.into())));
    } else {
        let mut high_words = [0; RUN_LENGTH];
        packer.decompress(&bytes[1 + low_bytes..], &mut high_words, high_count);
        for (sum, (&low, &high)) in run.iter_mut().zip(low_words.iter().zip(&high_words)) {
            *sum = combine(*sum, decode_zigzag(u64::from(high) << u32::BITS | u64::from(low)));
        }
    }
    &bytes[1 + count_run_bytes(bytes[0])..]
}

/// The bytes after a packed row of `width` sums, or `None` if `bytes` does not start with one.
fn skip_row(bytes: &[u8], width: usize) -> Option<&[u8]> {
    match bytes.split_first()? {
        (0, bytes) => Some(bytes),
        (1, bytes) => (0..width.div_ceil(RUN_LENGTH)).try_fold(bytes, |bytes, _| {
            let (&bit_count, bytes) = bytes.split_first().filter(|(bit_count, _)| **bit_count <= u64::BITS as u8)?;
            bytes.get(count_run_bytes(bit_count)..)
        }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};

    fn create_sums(width: usize, values: Vec<i64>) -> TermSums {
        TermSums { width, units: vec![1.0; values.len() / width], values, gains: Vec::new() }
    }

    fn pack_rows(sums: &TermSums, rows: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::new();
        sums.pack_rows(rows, &mut bytes);
        bytes
    }

    #[test]
    fn sums_of_every_bit_count_are_packed_without_loss_or_waste() {
        let (mut generator, width) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 2 * RUN_LENGTH + 16);
        for bit_count in 1..=64 {
            let mut values = Vec::from_iter((0..3 * width).map(|_| generator.random::<i64>() >> (64 - bit_count)));
            (values[width], values[width + 1]) = (i64::MIN >> (64 - bit_count), i64::MAX >> (64 - bit_count));
            let bytes = pack_rows(&create_sums(width, values.clone()), 1..3);
            assert!(bytes.len() <= 2 * (4 + 3 * RUN_LENGTH * bit_count / 8), "bit_count {bit_count}");
            assert!(bytes.len() <= 2 * TermSums::count_max_packed_bytes(width));
            let mut sums = create_sums(width, vec![5; 3 * width]);
            sums.add_packed(1..3, &bytes).unwrap();
            values[..width].fill(0);
            assert_eq!(sums.values, Vec::from_iter(values.iter().map(|value| value.wrapping_add(5))));
            sums.set_packed(1..3, &bytes).unwrap();
            assert_eq!(sums.values[width..], values[width..]);
        }
    }

    /// Members on different CPUs exchange these bytes.
    #[test]
    fn the_packed_format_has_four_interleaved_lanes() {
        let mut values = vec![0; 2 * RUN_LENGTH];
        (values[0], values[1], values[4], values[RUN_LENGTH - 1]) = (1, -1, -2, -2);
        let mut expected = [&[1, 2][..], &[0; 32], &[0]].concat();
        (expected[2], expected[6], expected[33]) = (0b1110, 0b01, 0b1100_0000);
        assert_eq!(pack_rows(&create_sums(2 * RUN_LENGTH, values), 0..1), expected);
    }

    #[test]
    fn an_invalid_row_invalidates_only_that_row_of_the_total() {
        let (mut contribution, mut total) = (create_sums(2, vec![1, 2, 3, 4]), create_sums(2, vec![10; 4]));
        contribution.units[0] = f32::NAN;
        total.add_packed(0..2, &pack_rows(&contribution, 0..2)).unwrap();
        assert!(total.units[0].is_nan());
        assert_eq!((total.units[1], total.get_row(1)), (1.0, &[13, 14][..]));
    }

    #[test]
    fn bytes_of_another_length_or_of_missing_rows_are_refused_and_change_nothing() {
        let mut sums = create_sums(200, Vec::from_iter(-200..200));
        let bytes = pack_rows(&sums, 0..2);
        (0..bytes.len()).for_each(|length| assert!(sums.add_packed(0..2, &bytes[..length]).is_err()));
        assert!(sums.add_packed(0..2, &[&bytes[..], &[0]].concat()).is_err());
        assert!(sums.add_packed(1..3, &bytes).is_err());
        assert!(sums.add_packed(0..1, &[2]).is_err());
        assert!(sums.add_packed(0..1, &[&[1, 65][..], &[0; 65 * 16 + 1]].concat()).is_err());
        assert_eq!(sums.values, Vec::from_iter(-200..200));
    }

    proptest! {
        #[test]
        fn corrupt_bytes_never_panic(changes in prop::collection::vec((0_usize..40, any::<u8>()), 1..4)) {
            let mut sums = create_sums(130, vec![-1; 130]);
            let mut bytes = pack_rows(&sums, 0..1);
            let length = bytes.len();
            changes.into_iter().for_each(|(index, byte)| bytes[index % length] = byte);
            if sums.add_packed(0..1, &bytes).is_err() {
                prop_assert_eq!(sums.values, vec![-1; 130]);
            }
        }
    }
}
