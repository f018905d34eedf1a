//! The scores by which sparse attention selects positions.

use std::ops::Range;

use super::latent::LatentRecords;
use super::lookahead::{Lookahead, PageStream};
use super::operands::KeyOperands;
use super::page::{KEY_SCALES, SCALE_BYTES, SCALE_SECTION_COUNT, load_scales};
use super::products::{ResultWriter, Tile, compute_products, count_product_steps};
use super::queries::QueryBlock;
use super::scratch::{Scratch, call_with_scratch};
use super::softmax::ChunkValues;
use super::{AttentionQueries, CHUNK_PAGES, CHUNK_POSITIONS, KvPages, PAGE_POSITIONS, TILE_QUERIES};
use crate::Isa;
use crate::simd::{Simd, dispatch};
use crate::tiling::Aligned;

/// The codes of this many of the widest heads fit the scratch memory.
pub const MAX_INDEX_HEADS: usize = 128;

/// Pooled keys also need scratch memory for a transposed page.
pub const MAX_POOLED_INDEX_WIDTH: usize = 512;

/// Calls `receive_scores(first_position, scores)` for each of `chunks`, up to the position of the one row of `queries`.
/// A position's score is the sum of `head_weights[head] * max(0, scale * dot(query, key))` over the heads, in order.
pub fn compute_index_scores(
    isa: Isa,
    pages: &KvPages<'_>,
    queries: &AttentionQueries<'_>,
    head_weights: &[f32],
    chunks: Range<usize>,
    receive_scores: &mut dyn FnMut(usize, &[f32]),
) {
    assert_eq!((queries.row_count, queries.head_count), (1, head_weights.len()), "expected one row of weighted heads");
    assert!(pages.shape.list_key_parts().count() == 1 && queries.head_count <= MAX_INDEX_HEADS);
    let end_page = (queries.first_position / PAGE_POSITIONS + 1).min(chunks.end * CHUNK_PAGES);
    let stream =
        &PageStream { kv: pages, pages: chunks.start * CHUNK_PAGES..end_page, last_position: queries.first_position };
    let query_bytes = QueryBlock::count_scratch_bytes(pages.shape, queries.head_count.next_multiple_of(TILE_QUERIES));
    let record_bytes = usize::from(pages.shape.is_latent) * LatentRecords::count_scratch_bytes(pages.shape);
    let byte_count = query_bytes + record_bytes + size_of_val(head_weights) + Lookahead::count_scratch_bytes(pages);
    call_with_scratch(byte_count, &mut |scratch| {
        dispatch!(isa, |simd| score_pages(simd, stream, queries, head_weights, scratch, receive_scores))
    });
}

#[inline(always)]
fn score_pages<S: Simd>(
    simd: S,
    stream: &PageStream,
    queries: &AttentionQueries,
    head_weights: &[f32],
    mut scratch: Scratch,
    receive_scores: &mut dyn FnMut(usize, &[f32]),
) {
    let (shape, head_count) = (stream.kv.shape, queries.head_count);
    let lookahead = &mut Lookahead::start_stream(stream, false, &mut scratch);
    let block = QueryBlock::quantize_queries(simd, shape, queries, 0..head_count, &mut scratch, lookahead);
    let factors = scratch.take_slice::<f32>(head_count);
    for head in 0..head_count {
        factors[head] = head_weights[head] * block.queries[head].scales[0];
    }
    let mut records = shape.is_latent.then(|| LatentRecords::new(shape, &mut scratch));
    for chunk in stream.pages.start / CHUNK_PAGES..stream.pages.end.div_ceil(CHUNK_PAGES) {
        let (mut sums, page_count) = (Aligned([[0.0; PAGE_POSITIONS]; CHUNK_PAGES]), stream.count_pages(chunk));
        let mut scales = Aligned([sums.0; SCALE_SECTION_COUNT]);
        let step_count = page_count * count_product_steps::<S>(head_count, PAGE_POSITIONS * shape.key_width);
        lookahead.start_chunk(stream, chunk, step_count);
        let mut panels = [&[][..]; CHUNK_PAGES];
        if let Some(records) = &mut records {
            records.load_chunk(stream, chunk, &mut scales.0);
        } else {
            for (slot, page) in stream.list_pages(chunk).enumerate() {
                load_scales(simd, page, KEY_SCALES, &mut scales.0[KEY_SCALES][slot]);
                panels[slot] = &page[SCALE_BYTES..];
            }
        }
        // All heads read a page while it is in the first-level cache.
        for first_slot in 0..page_count {
            let panel = match &mut records {
                Some(records) => records.transpose_keys(simd, first_slot, lookahead),
                None => panels[first_slot],
            };
            for (tile, steps) in block.list_tiles() {
                let operands = KeyOperands { steps, first_slot, panels: &[panel] };
                let mut writer = HeadSumWriter { factors: &factors[tile.clone()], sums: &mut sums.0 };
                compute_products(simd, tile.len(), &operands, &mut writer, lookahead);
            }
        }
        let (first_position, scores) = (chunk * CHUNK_POSITIONS, sums.0.as_flattened_mut());
        scores.iter_mut().zip(scales.0[KEY_SCALES].as_flattened()).for_each(|(score, scale)| *score *= scale);
        receive_scores(first_position, &scores[..CHUNK_POSITIONS.min(queries.first_position + 1 - first_position)]);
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
