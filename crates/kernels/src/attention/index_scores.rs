//! The scores by which sparse attention selects positions.

use std::ops::Range;

use super::latent::LatentRecords;
use super::lookahead::{Lookahead, PageStream};
use super::operands::KeyOperands;
use super::page::{KEY_SCALES, SCALE_BYTES, SCALE_SECTION_COUNT, load_scales};
use super::products::{ResultWriter, Tile, compute_products, count_product_steps};
use super::queries::QueryBlock;
use super::scratch::{MAX_SCRATCH_BYTES, Scratch, call_with_scratch};
use super::softmax::ChunkValues;
use super::{AttentionQueries, CHUNK_PAGES, CHUNK_POSITIONS, KvPages, PAGE_POSITIONS, TILE_QUERIES};
use crate::Isa;
use crate::prefetch::CACHE_LINE_BYTES;
use crate::simd::{Simd, dispatch};
use crate::tiling::{Aligned, split_evenly};

/// The codes of this many of the widest heads fit the scratch memory.
pub const MAX_INDEX_HEADS: usize = 128;

/// Pooled keys also need scratch memory for a transposed page.
pub const MAX_POOLED_INDEX_WIDTH: usize = 512;

/// The most rows that share one pass over the keys.
pub const MAX_INDEX_ROWS: usize = 8;

/// Calls `receive_scores(row, first_position, scores)` for each of `chunks` and each row of `queries`. All rows see the
/// positions up to `queries.first_position`, and each has its own `head_weights`. A position's score is the sum of
/// `weight * max(0, scale * dot(query, key))` over the heads, in order.
pub fn compute_index_scores(
    isa: Isa,
    pages: &KvPages<'_>,
    queries: &AttentionQueries<'_>,
    head_weights: &[f32],
    chunks: Range<usize>,
    receive_scores: &mut dyn FnMut(usize, usize, &[f32]),
) {
    let &AttentionQueries { row_count, head_count, first_position: last_position, .. } = queries;
    assert_eq!(head_weights.len(), row_count * head_count, "expected a weight for each head of each row");
    assert!(pages.shape.list_key_parts().count() == 1 && head_count <= MAX_INDEX_HEADS);
    let end_page = (last_position / PAGE_POSITIONS + 1).min(chunks.end * CHUNK_PAGES);
    let stream = &PageStream { kv: pages, pages: chunks.start * CHUNK_PAGES..end_page, last_position };
    let record_bytes = usize::from(pages.shape.is_latent) * LatentRecords::count_scratch_bytes(pages.shape);
    let fixed_bytes = record_bytes + Lookahead::count_scratch_bytes(pages);
    let query_bytes = QueryBlock::count_scratch_bytes(pages.shape, head_count.next_multiple_of(TILE_QUERIES));
    // Each of a row's three slices starts a cache line.
    let row_bytes = query_bytes + head_count * size_of::<f32>() + 3 * CACHE_LINE_BYTES;
    for rows in split_evenly(row_count, MAX_INDEX_ROWS.min((MAX_SCRATCH_BYTES - fixed_bytes) / row_bytes)) {
        call_with_scratch(fixed_bytes + rows.len() * row_bytes, &mut |scratch| {
            let rows = rows.clone();
            dispatch!(isa, |simd| score_pages(simd, stream, queries, rows, head_weights, scratch, receive_scores))
        });
    }
}

#[inline(always)]
fn score_pages<'a, S: Simd>(
    simd: S,
    stream: &'a PageStream,
    queries: &AttentionQueries,
    rows: Range<usize>,
    head_weights: &[f32],
    mut scratch: Scratch<'a>,
    receive_scores: &mut dyn FnMut(usize, usize, &[f32]),
) {
    let (shape, head_count) = (stream.kv.shape, queries.head_count);
    let lookahead = &mut Lookahead::start_stream(stream, false, &mut scratch);
    let mut blocks = [const { None }; MAX_INDEX_ROWS];
    for (entry, row) in blocks.iter_mut().zip(rows.clone()) {
        let heads = row * head_count..(row + 1) * head_count;
        let block = QueryBlock::quantize_queries(simd, shape, queries, heads.clone(), &mut scratch, lookahead);
        let factors = scratch.take_slice::<f32>(head_count);
        for ((factor, weight), query) in factors.iter_mut().zip(&head_weights[heads]).zip(block.queries) {
            *factor = weight * query.scales[0];
        }
        *entry = Some((block, &*factors));
    }
    let (mut records, query_count) =
        (shape.is_latent.then(|| LatentRecords::new(stream, &mut scratch)), rows.len() * head_count);
    let mut scales = Aligned([[[0.0; PAGE_POSITIONS]; CHUNK_PAGES]; SCALE_SECTION_COUNT]);
    let sums = &mut Aligned([scales.0[0]; MAX_INDEX_ROWS]).0[..rows.len()];
    for chunk in stream.pages.start / CHUNK_PAGES..stream.pages.end.div_ceil(CHUNK_PAGES) {
        let (page_count, mut panels) = (stream.count_pages(chunk), [&[][..]; CHUNK_PAGES]);
        if records.is_none() {
            let step_count = page_count * count_product_steps::<S>(query_count, PAGE_POSITIONS * shape.key_width);
            lookahead.start_chunk(stream, chunk, step_count);
            for (slot, page) in stream.list_pages(chunk).enumerate() {
                load_scales(simd, page, KEY_SCALES, &mut scales.0[KEY_SCALES][slot]);
                panels[slot] = &page[SCALE_BYTES..];
            }
        }
        // All heads of all rows read a page while it is in the first-level cache.
        for first_slot in 0..page_count {
            let page = chunk * CHUNK_PAGES + first_slot;
            let panel = match &mut records {
                Some(records) => records.transpose_keys(simd, page, &mut scales.0, (lookahead, query_count)),
                None => panels[first_slot],
            };
            for ((block, factors), sums) in blocks.iter().flatten().zip(&mut *sums) {
                for (tile, steps) in block.list_tiles() {
                    let operands = KeyOperands { steps, run_length: steps.len(), first_slot, panels: &[panel] };
                    let mut writer = HeadSumWriter { factors: &factors[tile.clone()], sums };
                    compute_products(simd, tile.len(), &operands, &mut writer, lookahead);
                }
            }
        }
        let first_position = chunk * CHUNK_POSITIONS;
        for (row, scores) in rows.clone().zip(sums.iter_mut().map(|sums| sums.as_flattened_mut())) {
            scores.iter_mut().zip(scales.0[KEY_SCALES].as_flattened()).for_each(|(score, scale)| *score *= scale);
            receive_scores(
                row,
                first_position,
                &scores[..CHUNK_POSITIONS.min(stream.last_position + 1 - first_position)],
            );
            scores.fill(0.0);
        }
    }
}

/// Adds the positive products of each head, times its factor, to `sums`.
struct HeadSumWriter<'a> {
    factors: &'a [f32],
    sums: &'a mut ChunkValues,
}

impl<S: Simd> ResultWriter<S> for HeadSumWriter<'_> {
    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        Tile { product: slot, first_row, first_column, .. }: Tile,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (factors, sums) =
            (&self.factors[first_row..][..ROWS], &mut self.sums[slot][first_column..][..VECTORS * S::LANES]);
        for vector in 0..VECTORS {
            let mut sum = simd.load_floats(&sums[vector * S::LANES..]);
            for row in 0..ROWS {
                let product = simd.select_maximum(results[row][vector], simd.splat_floats(0.0));
                sum = simd.multiply_add(product, simd.splat_floats(factors[row]), sum);
            }
            simd.store_floats(sum, &mut sums[vector * S::LANES..]);
        }
    }
}
