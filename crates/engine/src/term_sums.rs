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

/// For each row of a segment, the sums of some of a block's terms. They stay packed, which takes a quarter of the
/// memory, and leaves most of the packing and unpacking to all threads of a pool.
#[derive(Clone, Debug, Default)]
pub struct TermSums {
    width: usize,
    rows: Vec<PackedRow>,
    /// For each row, the value of the integer 1. NaN if the row's residual or one of its own terms is invalid.
    units: Vec<f32>,
    /// For each row, the weights with which several residual streams receive the sums.
    gains: Vec<f32>,
}

/// Packed rows, one after another, whose total is the sums of one row.
#[derive(Clone, Debug, Default)]
struct PackedRow {
    bytes: Vec<u8>,
    addend_count: usize,
}

impl PackedRow {
    fn remove_addends(&mut self) {
        self.bytes.clear();
        self.addend_count = 0;
    }

    /// `None` if an addend is invalid.
    fn compute_total(&self, width: usize) -> Option<Vec<i64>> {
        let (packer, mut total, mut bytes) = (BitPacker4x::new(), vec![0; width], &self.bytes[..]);
        for _ in 0..self.addend_count {
            bytes.split_off_first().filter(|is_valid| **is_valid != 0)?;
            total.chunks_mut(RUN_LENGTH).for_each(|run| bytes = add_run(packer, bytes, run));
        }
        Some(total)
    }
}

impl TermSums {
    pub fn get_row_count(&self) -> usize {
        self.units.len()
    }

    /// Replaces the rows with `rows` of a batch's buffers. Only `width` columns of `values` are sums.
    pub(crate) fn store_rows(
        &mut self,
        pool: &mut ComputePool,
        (values, width): (&Rows<i64>, usize),
        [units, gains]: [&Rows<f32>; 2],
        rows: Range<usize>,
    ) {
        self.width = width;
        units.get_rows(rows.clone()).clone_into(&mut self.units);
        gains.get_rows(rows.clone()).clone_into(&mut self.gains);
        self.rows.resize_with(rows.len(), PackedRow::default);
        pool.map_rows(rows.len(), &mut Rows::new(&mut self.rows, rows.len(), 1), |row, packed| {
            let sums = &values.get_row(rows.start + row)[..width];
            packed[0].remove_addends();
            pack_row((!self.units[row].is_nan()).then_some(sums), &mut packed[0].bytes);
            packed[0].addend_count = 1;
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
            match self.rows[row].compute_total(self.width) {
                Some(total) => add_sums(isa, &mut activations[..width], gains, &total, self.units[row]),
                None => activations[..width].fill(f32::NAN),
            }
        });
        Ok(())
    }

    /// Appends `rows` to `bytes`, without loss. Panics unless `rows` exist.
    pub fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        let rows = &self.rows[..self.get_row_count()][rows];
        bytes.reserve(rows.iter().map(|row| row.bytes.len() / row.addend_count).sum());
        for row in rows {
            match row.addend_count {
                1 => bytes.extend_from_slice(&row.bytes),
                _ => pack_row(row.compute_total(self.width).as_deref(), bytes),
            }
        }
    }

    /// Adds the result of another member's `pack_rows` to the same `rows`. An error changes nothing.
    pub fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), EngineError> {
        self.append_addends(rows, bytes, |_| {})
    }

    /// Like `add_packed`, but replaces the sums with a total that includes them.
    pub fn set_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), EngineError> {
        self.append_addends(rows, bytes, PackedRow::remove_addends)
    }

    fn append_addends(
        &mut self,
        rows: Range<usize>,
        mut bytes: &[u8],
        prepare_row: fn(&mut PackedRow),
    ) -> Result<(), EngineError> {
        let (row_count, width, byte_count) = (self.get_row_count(), self.width, bytes.len());
        ensure_argument!(rows.end <= row_count, "rows {rows:?} exceed row_count {row_count} of the sums");
        let split_row = |_| bytes.split_off(..bytes.len() - skip_row(bytes, width)?.len());
        let addends = rows.clone().map(split_row).collect::<Option<Vec<_>>>();
        let addends = addends.filter(|_| bytes.is_empty()).ok_or_else(|| {
            EngineError::InvalidArgument(format!(
                "{byte_count} bytes are not the packed sums of rows {rows:?} of width {width}"
            ))
        })?;
        for (row, addend) in self.rows.iter_mut().skip(rows.start).zip(addends) {
            prepare_row(row);
            row.bytes.reserve_exact(addend.len());
            row.bytes.extend_from_slice(addend);
            row.addend_count += 1;
        }
        Ok(())
    }
}

/// `sums` is `None` for an invalid row.
fn pack_row(sums: Option<&[i64]>, bytes: &mut Vec<u8>) {
    let (packer, values) = (BitPacker4x::new(), sums.unwrap_or_default());
    bytes.reserve(1 + values.len() * size_of::<u16>());
    bytes.push(sums.is_some().into());
    values.chunks(RUN_LENGTH).for_each(|run| pack_run(packer, run, bytes));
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

/// Adds the packed run with which `bytes` start, and returns the bytes after it.
fn add_run<'a>(packer: BitPacker4x, bytes: &'a [u8], run: &mut [i64]) -> &'a [u8] {
    let ([low_count, high_count], mut low_words) = (split_bit_count(bytes[0]), [0; RUN_LENGTH]);
    let low_bytes = packer.decompress(&bytes[1..], &mut low_words, low_count);
    if high_count == 0 {
        for (sum, &code) in run.iter_mut().zip(&low_words) {
            *sum = sum.wrapping_add(((code >> 1) ^ (code & 1).wrapping_neg()).cast_signed().into());
        }
    } else {
        let mut high_words = [0; RUN_LENGTH];
        packer.decompress(&bytes[1 + low_bytes..], &mut high_words, high_count);
        for (sum, (&low, &high)) in run.iter_mut().zip(low_words.iter().zip(&high_words)) {
            let code = u64::from(high) << u32::BITS | u64::from(low);
            *sum = sum.wrapping_add(((code >> 1) ^ (code & 1).wrapping_neg()).cast_signed());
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
        let create_row = |sums| {
            let mut row = PackedRow { bytes: Vec::new(), addend_count: 1 };
            pack_row(Some(sums), &mut row.bytes);
            row
        };
        let rows = Vec::from_iter(values.chunks(width).map(create_row));
        TermSums { width, units: vec![1.0; rows.len()], rows, gains: Vec::new() }
    }

    /// Omits invalid rows.
    fn list_totals(sums: &TermSums) -> Vec<i64> {
        sums.rows.iter().filter_map(|row| row.compute_total(sums.width)).flatten().collect()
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
            let mut sums = create_sums(width, vec![5; 3 * width]);
            sums.add_packed(1..3, &bytes).unwrap();
            values[..width].fill(0);
            assert_eq!(list_totals(&sums), Vec::from_iter(values.iter().map(|value| value.wrapping_add(5))));
            sums.set_packed(1..3, &bytes).unwrap();
            assert_eq!(list_totals(&sums)[width..], values[width..]);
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
        let (mut total, mut bytes) = (create_sums(2, vec![10; 4]), Vec::new());
        pack_row(None, &mut bytes);
        pack_row(Some(&[3, 4]), &mut bytes);
        total.add_packed(0..2, &bytes).unwrap();
        assert_eq!(list_totals(&total), [13, 14]);
        assert_eq!(pack_rows(&total, 0..1), [0]);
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
        assert_eq!(list_totals(&sums), Vec::from_iter(-200..200));
    }

    proptest! {
        #[test]
        fn corrupt_bytes_never_panic(changes in prop::collection::vec((0_usize..40, any::<u8>()), 1..4)) {
            let mut sums = create_sums(130, vec![-1; 130]);
            let mut bytes = pack_rows(&sums, 0..1);
            let length = bytes.len();
            changes.into_iter().for_each(|(index, byte)| bytes[index % length] = byte);
            let is_accepted = sums.add_packed(0..1, &bytes).is_ok();
            let totals = list_totals(&sums);
            prop_assert!(is_accepted || totals == [-1; 130]);
        }
    }
}
