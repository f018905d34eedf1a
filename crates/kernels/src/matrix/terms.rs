//! Products whose columns are divided into *terms*, each of which is rounded to an integer (`journal/exact-terms.md`).
//!
//! A term is the ordinary product with a range of the matrix's columns. Its exact product with the row's scale is
//! rounded to the nearest integer, with ties to even, and added to a 64-bit sum. Sums of terms therefore depend on
//! neither their order nor the machine that computes them.
//!
//! The kernels round with one fused multiply-add and accumulate in 32 bits, which covers terms below 2^22. The rare
//! row with a larger term in a group is computed again by the definition.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, Ordering};

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;

use super::tiles::{Group, RowSums};
use super::{GROUP_ROWS, MatrixShape, multiply_matrix};
use crate::math::round_products;
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_for_writing};
use crate::simd::{MAX_LANES, Simd, read_prefix, write_prefix};
use crate::tiling::Aligned;
use crate::{INPUT_BLOCK_COLUMNS, Isa, MatrixInput, OutputRows};

/// A term of this magnitude makes its row invalid. A sum of 2^17 smaller ones cannot overflow.
pub const TERM_LIMIT: f64 = (1_u64 << 46) as f64;

/// The most terms whose 23-bit fields have a 32-bit sum.
const MAX_TERM_COUNT: usize = 1 << (u32::BITS - FIELD_BITS);

/// The mantissa of a rounded term holds the term plus `FIELD_BIAS`, if its other bits are `FIELD_EXPONENT`.
const FIELD_BITS: u32 = f32::MANTISSA_DIGITS - 1;
const FIELD_BIAS: i64 = 1 << (FIELD_BITS - 1);
const FIELD_EXPONENT: u32 = ((1 << FIELD_BITS) as f32).to_bits();

/// The row of sums that receives the terms of one input row, and the factor of those terms.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct TermTarget {
    pub row: u32,
    pub scale: f32,
}

/// Groups that are this many apart share a lock.
const LOCK_COUNT: usize = 256;

/// The locks of sums that several threads update, one for each group of columns. A product holds one only while it
/// adds, so that a fast thread can overtake a slow one in the same columns. See `journal/short-passes.md`.
pub struct SumLocks(Aligned<[GroupLock; LOCK_COUNT]>);

/// Few share a cache line, since threads have adjacent ranges of groups.
#[repr(align(16))]
struct GroupLock(Mutex<()>);

impl Default for SumLocks {
    fn default() -> Self {
        Self(Aligned([const { GroupLock(Mutex::new(())) }; _]))
    }
}

/// Rows of integer sums, with one column for each row of a matrix.
pub struct SumRows<'a> {
    start: *mut i64,
    row_stride: usize,
    invalid_rows: &'a [AtomicBool],
    locks: Option<&'a SumLocks>,
    borrow: PhantomData<&'a mut [i64]>,
}

impl<'a> SumRows<'a> {
    /// `invalid_rows` has a flag for each row, which a term sets if it is NaN or reaches `TERM_LIMIT`.
    pub fn new(sums: &'a mut [i64], invalid_rows: &'a [AtomicBool]) -> Self {
        // SAFETY: `sums` is borrowed exclusively for `'a`, and has at least these rows.
        unsafe { Self::from_raw_parts(sums.as_mut_ptr(), sums.len() / invalid_rows.len(), invalid_rows, None) }
    }

    /// Sums that other threads update at the same time.
    ///
    /// # Safety
    /// `start` has a row of `row_stride` elements for each of `invalid_rows`, in one allocation that outlives `'a`.
    /// During `'a`, nothing else accesses the columns of the product's groups in the rows of its targets, except for
    /// other products with the same `locks`.
    pub unsafe fn from_raw_parts(
        start: *mut i64,
        row_stride: usize,
        invalid_rows: &'a [AtomicBool],
        locks: Option<&'a SumLocks>,
    ) -> Self {
        Self { start, row_stride, invalid_rows, locks, borrow: PhantomData }
    }

    #[inline(always)]
    fn get_lock(&self, group: &Group) -> Option<&'a Mutex<()>> {
        self.locks.map(|SumLocks(Aligned(locks))| &locks[group.index % LOCK_COUNT].0)
    }

    #[inline(always)]
    fn get_address(&self, row: u32, group: &Group) -> *mut i64 {
        self.start.wrapping_add(row as usize * self.row_stride + group.index * GROUP_ROWS)
    }

    /// The caller holds the lock of `group`, if there is one.
    #[inline(always)]
    fn get_columns(&mut self, row: u32, group: &Group) -> &mut [i64] {
        assert!((row as usize) < self.invalid_rows.len(), "the sums have no row {row}");
        // SAFETY: `TermProduct::new` has checked the row length, and both constructors grant access to these columns.
        unsafe { std::slice::from_raw_parts_mut(self.get_address(row, group), group.column_count) }
    }
}

/// The destination of `add_matrix_terms`.
pub struct TermOutput<'a> {
    pub sums: SumRows<'a>,
    /// One for each selected input row.
    pub targets: &'a [TermTarget],
    /// A multiple of the type's block size. The last term may have fewer columns.
    pub term_columns: usize,
}

/// The terms of one input row in one group, so far.
#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
pub struct RowTerms {
    field_sums: [u32; GROUP_ROWS],
    /// The union of all fields, which has a bit above `FIELD_BITS` if a term is too large for one.
    field_union: [u32; MAX_LANES],
}

impl RowTerms {
    #[inline(always)]
    fn add_term<S: Simd>(&mut self, simd: S, term: &RowSums, scale: f32) {
        let mut field_union = read_prefix(&self.field_union);
        for vector in 0..GROUP_ROWS / S::LANES {
            let lane = vector * S::LANES;
            let rounded = round_products(simd, simd.load_floats(&term[lane..]), simd.splat_floats(scale));
            let fields = simd.xor_words(rounded, simd.splat_word(FIELD_EXPONENT));
            field_union = simd.or_words(field_union, fields);
            write_prefix(simd.add_words(read_prefix(&self.field_sums[lane..]), fields), &mut self.field_sums[lane..]);
        }
        write_prefix(field_union, &mut self.field_union);
    }
}

/// A `TermOutput`, with the operands from which a row can be computed again.
pub struct TermProduct<'a> {
    output: TermOutput<'a>,
    isa: Isa,
    shape: &'a MatrixShape,
    input: MatrixInput<'a>,
    term_count: usize,
}

impl<'a> TermProduct<'a> {
    pub fn new(isa: Isa, shape: &'a MatrixShape, input: MatrixInput<'a>, output: TermOutput<'a>) -> Self {
        let (term_columns, term_count) = (output.term_columns, shape.column_count.div_ceil(output.term_columns));
        assert!(
            term_columns.is_multiple_of(shape.tensor_type.get_block_columns()),
            "term_columns {term_columns} is not a multiple of the {} block size",
            shape.tensor_type
        );
        assert!(shape.row_count <= output.sums.row_stride, "a row of sums is shorter than {}", shape.row_count);
        Self { output, isa, shape, input, term_count }
    }

    #[inline(always)]
    pub fn get_term_columns(&self) -> usize {
        self.output.term_columns
    }

    /// Adds one term to each of `terms`. `first_row` counts the selected input rows.
    #[inline(always)]
    pub fn round_tile<S: Simd, const ROWS: usize>(
        &self,
        simd: S,
        first_row: usize,
        sums: &[RowSums; ROWS],
        terms: &mut [RowTerms],
    ) {
        let (targets, terms) = (&self.output.targets[first_row..][..ROWS], &mut terms[..ROWS]);
        for row in 0..ROWS {
            terms[row].add_term(simd, &sums[row], targets[row].scale);
        }
    }

    #[inline(always)]
    pub fn prefetch_sums(&self, group: &Group, row: usize) {
        let start = self.output.sums.get_address(self.output.targets[row].row, group);
        for column in (0..GROUP_ROWS).step_by(CACHE_LINE_BYTES / size_of::<i64>()) {
            prefetch_for_writing(start.wrapping_add(column).cast());
        }
    }

    /// Adds `terms`, which hold every term of `group` for the input rows from `first_row`, to the sums.
    pub fn add_to_sums<S: Simd>(&mut self, simd: S, group: &Group, first_row: usize, terms: &[RowTerms]) {
        simd.call_compiled(
            #[inline(always)]
            move || {
                let (bias, is_supported) = (self.term_count as i64 * FIELD_BIAS, self.term_count <= MAX_TERM_COUNT);
                let _guard = self.output.sums.get_lock(group).map(Mutex::lock);
                for (row, RowTerms { field_sums, field_union }) in (first_row..).zip(terms) {
                    let large_bits = simd.mask_words(read_prefix(field_union), u32::MAX << FIELD_BITS);
                    if !is_supported || bytemuck::bytes_of(&large_bits) != bytemuck::bytes_of(&S::Words::zeroed()) {
                        self.add_large_terms(group, row);
                        continue;
                    }
                    let (sums, field_sums) =
                        (self.output.sums.get_columns(self.output.targets[row].row, group), *field_sums);
                    let add_fields = |(sum, fields): (&mut i64, u32)| *sum = sum.wrapping_add(i64::from(fields) - bias);
                    // The usual length is a constant, so that its loop is unrolled.
                    match <&mut [i64; GROUP_ROWS]>::try_from(&mut *sums) {
                        Ok(sums) => {
                            (0..GROUP_ROWS).for_each(|column| add_fields((&mut sums[column], field_sums[column])))
                        }
                        Err(_) => sums.iter_mut().zip(field_sums).for_each(add_fields),
                    }
                }
            },
        )
    }

    /// Computes the terms of one input row in `group` by their definition.
    #[cold]
    fn add_large_terms(&mut self, group: &Group, row: usize) {
        let (&MatrixShape { tensor_type, column_count, .. }, input) = (self.shape, self.input);
        let (target, term_columns) = (self.output.targets[row], self.output.term_columns);
        let is_invalid = &self.output.sums.invalid_rows[target.row as usize];
        let input_row = input.row_indices.map_or(row, |indices| indices[row] as usize);
        let term_groups = group.bytes.chunks(self.shape.count_group_bytes(term_columns));
        for (packed, first_column) in term_groups.zip((0..).step_by(term_columns)) {
            if is_invalid.load(Ordering::Relaxed) {
                return;
            }
            let shape = MatrixShape::new(tensor_type, GROUP_ROWS, term_columns.min(column_count - first_column))
                .expect("a term has whole blocks");
            let (first_block, mut term) = (first_column / INPUT_BLOCK_COLUMNS, [0.0; GROUP_ROWS]);
            let input = MatrixInput {
                values: input.values.get(input_row * column_count + first_column..).unwrap_or_default(),
                blocks: input.blocks.get(input_row * input.block_stride + first_block..).unwrap_or_default(),
                block_stride: shape.column_count / INPUT_BLOCK_COLUMNS,
                row_indices: Some(&[0]),
            };
            multiply_matrix(self.isa, &shape, packed, 0..1, input, OutputRows::new(&mut term, GROUP_ROWS));
            if !add_rounded_term(self.output.sums.get_columns(target.row, group), &term, target.scale) {
                is_invalid.store(true, Ordering::Relaxed);
            }
        }
    }
}

/// Rounds each exact product of `term` and `scale` to the nearest integer, with ties to even, and adds it to `sums`.
/// Returns false if one is NaN or reaches `TERM_LIMIT`. The sums are then unspecified.
pub fn add_rounded_term(sums: &mut [i64], term: &[f32], scale: f32) -> bool {
    /// Adding this to a value below 2^51 in magnitude rounds it to an integer, held in the low bits of the sum.
    const ROUNDING_BIAS: f64 = (3_u64 << 51) as f64;
    let mut is_valid = true;
    for (sum, &value) in sums.iter_mut().zip(term) {
        let product = f64::from(value) * f64::from(scale);
        is_valid &= product.abs() < TERM_LIMIT;
        *sum = sum.wrapping_add((product + ROUNDING_BIAS).to_bits().wrapping_sub(ROUNDING_BIAS.to_bits()) as i64);
    }
    is_valid
}
