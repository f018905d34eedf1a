//! The operands of the two products of attention.

use std::ops::Range;

use bytemuck::Zeroable;

use super::lookahead::Lookahead;
use super::page::CODE_BYTES;
use super::products::{Operands, STEP_CODES, Step, Tile, count_step_lines, finish_sums};
use super::queries::TileStep;
use super::{CHUNK_PAGES, PAGE_POSITIONS, TILE_QUERIES};
use crate::simd::Simd;

const PAGE_STEPS: usize = PAGE_POSITIONS / STEP_CODES;

/// The weight codes of one query, for each position of a chunk.
pub type ChunkSteps = [[Step; PAGE_STEPS]; CHUNK_PAGES];

/// A tile of queries, and one part of the keys of some pages of a chunk. Each page is a separate product.
pub struct KeyOperands<'a> {
    pub steps: &'a [TileStep],
    /// The consecutive steps that prefetch from one region of the lookahead.
    pub run_length: usize,
    /// The index in its chunk of the first page of `panels`.
    pub first_slot: usize,
    pub panels: &'a [&'a [u8]],
}

impl<S: Simd> Operands<S> for KeyOperands<'_> {
    #[inline(always)]
    fn list_products(&self) -> Range<usize> {
        self.first_slot..self.first_slot + self.panels.len()
    }

    #[inline(always)]
    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS] {
        assert!(!self.steps.is_empty() && tile.first_row <= TILE_QUERIES - ROWS);
        let (keys, mut sums) = (self.panels[tile.product - self.first_slot], [[Zeroable::zeroed(); VECTORS]; ROWS]);
        let run_bytes = self.run_length * CODE_BYTES * STEP_CODES * PAGE_POSITIONS;
        for (steps, keys) in self.steps.chunks(self.run_length).zip(keys.chunks(run_bytes)) {
            lookahead.take_steps(steps.len(), count_step_lines::<S, VECTORS>()).run_at_fastest_level(
                #[inline(always)]
                |prefetcher| {
                    for (step, lines) in steps.iter().zip(tile.list_steps(keys, steps.len())) {
                        let rows = &step[tile.first_row..][..ROWS];
                        tile.add_step(simd, |row| &rows[row], lines, prefetcher, &mut sums);
                    }
                },
            );
        }
        finish_sums(simd, sums)
    }
}

/// The weights of a block, and the same value panel of each page of a chunk.
pub struct ValueOperands<'a> {
    pub weights: &'a [ChunkSteps],
    pub panels: &'a [&'a [u8]],
    pub column_count: usize,
}

impl<S: Simd> Operands<S> for ValueOperands<'_> {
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
        let (rows, mut sums) = (&self.weights[tile.first_row..][..ROWS], [[Zeroable::zeroed(); VECTORS]; ROWS]);
        for (slot, panel) in (0..CHUNK_PAGES).zip(self.panels) {
            lookahead.take_steps(PAGE_STEPS, count_step_lines::<S, VECTORS>()).run_at_fastest_level(
                #[inline(always)]
                |prefetcher| {
                    for (step, lines) in (0..PAGE_STEPS).zip(tile.list_steps(panel, PAGE_STEPS)) {
                        tile.add_step(simd, |row| &rows[row][slot][step], lines, prefetcher, &mut sums);
                    }
                },
            );
        }
        finish_sums(simd, sums)
    }
}
