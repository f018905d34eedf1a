//! The operands of the two products of attention, each with 8-bit and with 16-bit codes.

use bytemuck::{Zeroable, cast_slice};

use super::lookahead::Lookahead;
use super::page::{KEY_OFFSET, Panel};
use super::products::{Operands, STEP_CODES, STEP_LINES, Tile, finish_coarse_sums, finish_precise_sums};
use super::queries::{CoarseStep, PreciseStep, Query};
use super::{CHUNK_PAGES, PAGE_POSITIONS, TILE_QUERIES};
use crate::simd::Simd;

const PAGE_STEPS: usize = PAGE_POSITIONS / STEP_CODES;

/// A tile of queries, and one part of the keys of a chunk. Each page is a separate product.
pub struct KeyOperands<'a, Step> {
    pub queries: &'a [Query],
    pub steps: &'a [[Step; TILE_QUERIES]],
    pub part: usize,
    pub panels: &'a [Panel<'a>],
}

impl<S: Simd> Operands<S> for KeyOperands<'_, CoarseStep> {
    const IS_PRECISE: bool = false;

    #[inline(always)]
    fn count_products(&self) -> usize {
        self.panels.len()
    }

    #[inline(always)]
    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS] {
        assert!(!self.steps.is_empty() && tile.first_row <= TILE_QUERIES - ROWS);
        let (queries, keys) = (&self.queries[tile.first_row..][..ROWS], self.panels[tile.product]);
        let mut sums = [[S::Words::zeroed(); VECTORS]; ROWS];
        for row in 0..if S::HAS_NARROW_PRODUCTS { 0 } else { ROWS } {
            let start = queries[row].coarse_code_sum * (S::UNSIGNED_BYTE_OFFSET - i32::from(KEY_OFFSET));
            sums[row] = [simd.splat_word(start as u32); VECTORS];
        }
        for (step, lines) in self.steps.iter().zip(tile.list_steps(keys.codes, self.steps.len())) {
            lookahead.prefetch_step();
            let rows = &step[tile.first_row..][..ROWS];
            let get_left = |row: usize| (&rows[row].words, rows[row].narrow_start);
            tile.add_coarse_step(simd, get_left, false, lines, &mut sums);
        }
        finish_coarse_sums(simd, &sums, [Zeroable::zeroed(); VECTORS])
    }
}

impl<S: Simd> Operands<S> for KeyOperands<'_, PreciseStep> {
    const IS_PRECISE: bool = true;

    #[inline(always)]
    fn count_products(&self) -> usize {
        self.panels.len()
    }

    #[inline(always)]
    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS] {
        assert!(!self.steps.is_empty() && tile.first_row <= TILE_QUERIES - ROWS);
        let (queries, keys) = (&self.queries[tile.first_row..][..ROWS], self.panels[tile.product]);
        let mut sums = [[Zeroable::zeroed(); VECTORS]; ROWS];
        let [codes, residuals] = [keys.codes, keys.residuals].map(|bytes| tile.list_steps(bytes, self.steps.len()));
        for (step, (codes, residuals)) in self.steps.iter().zip(codes.zip(residuals)) {
            lookahead.prefetch_step();
            let rows = &step[tile.first_row..][..ROWS];
            let get_left = |row: usize, line: usize| rows[row][line];
            tile.add_precise_step(simd, get_left, KEY_OFFSET, Panel { codes, residuals }, &mut sums);
        }
        finish_precise_sums(simd, sums, |row| queries[row].precise_offsets[self.part])
    }
}

/// The weights of a block, and the same value panel of each page of a chunk.
pub struct ValueOperands<'a, const IS_PRECISE: bool> {
    /// One code for each query and position of the chunk.
    pub weights: &'a [u64],
    /// What `RESIDUAL_OFFSET` adds to the precise products of each query.
    pub offsets: &'a [f32],
    pub panels: &'a [Panel<'a>],
    pub column_count: usize,
}

impl<S: Simd> Operands<S> for ValueOperands<'_, false> {
    const IS_PRECISE: bool = false;
    const HAS_NARROW_PANELS: bool = true;

    #[inline(always)]
    fn count_columns(&self) -> usize {
        self.column_count
    }

    #[inline(always)]
    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS] {
        let rows: &[[[[u32; STEP_LINES]; PAGE_STEPS]; CHUNK_PAGES]] =
            &cast_slice(self.weights)[tile.first_row..][..ROWS];
        let (mut sums, mut offsets) = ([[Zeroable::zeroed(); VECTORS]; ROWS], [[Zeroable::zeroed(); VECTORS]]);
        for (slot, panel) in (0..CHUNK_PAGES).zip(self.panels) {
            for (step, lines) in (0..PAGE_STEPS).zip(tile.list_steps(panel.codes, PAGE_STEPS)) {
                lookahead.prefetch_step();
                tile.add_coarse_step(simd, |row| (&rows[row][slot][step], 0), true, lines, &mut sums);
                if S::UNSIGNED_BYTE_OFFSET != 0 {
                    tile.add_coarse_step(simd, |_| (&[0; STEP_LINES], 0), true, lines, &mut offsets);
                }
            }
        }
        finish_coarse_sums(simd, &sums, offsets[0])
    }
}

impl<S: Simd> Operands<S> for ValueOperands<'_, true> {
    const IS_PRECISE: bool = true;
    const HAS_NARROW_PANELS: bool = true;

    #[inline(always)]
    fn count_columns(&self) -> usize {
        self.column_count
    }

    #[inline(always)]
    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS] {
        let rows: &[[[PreciseStep; PAGE_STEPS]; CHUNK_PAGES]] = &cast_slice(self.weights)[tile.first_row..][..ROWS];
        let mut sums = [[Zeroable::zeroed(); VECTORS]; ROWS];
        for (slot, panel) in (0..CHUNK_PAGES).zip(self.panels) {
            let steps = tile.list_steps(panel.codes, PAGE_STEPS).zip(tile.list_steps(panel.residuals, PAGE_STEPS));
            for (step, (codes, residuals)) in (0..PAGE_STEPS).zip(steps) {
                lookahead.prefetch_step();
                // These codes are in order of position, and the lines in that of `get_value_line`.
                let get_left = |row: usize, line: usize| rows[row][slot][line][step];
                tile.add_precise_step(simd, get_left, 0, Panel { codes, residuals }, &mut sums);
            }
        }
        let offsets = &self.offsets[tile.first_row..][..ROWS];
        finish_precise_sums(simd, sums, |row| offsets[row])
    }
}
