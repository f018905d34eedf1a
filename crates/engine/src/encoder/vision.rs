//! A vision tower, which turns the pixels of a tile into the decoder's input rows.

use super::operations::{LayerNorm, Projection};
use super::{Encoder, EncoderInput, EncoderPass, Step};
use crate::arena::{Arena, count_resident_bytes};
use crate::error::ensure_argument;
use crate::layout::{ShardLayout, Vector};
use crate::product::InputRows;
use crate::rows::Rows;
use crate::{EngineError, LoadedShard};
use layerpool_kernels::{Isa, RopeStyle, add_scaled, apply_gelu, apply_rope, fill_rope_table};
use layerpool_model::{ModelConfig, ModelHeader, VisionConfig};
use layerpool_types::{
    GridSize, MAX_OPEN_TILE_COUNT, ModelProfile, PAGE_TOKENS, PIXEL_BYTES, ShardKey, Share, TILE_END_COUNT,
};
use std::sync::Arc;

/// A worker that decodes a photograph of 24 megapixels, and the pixels of the images that are being encoded.
const IMAGE_DECODER_BYTES: u64 = 176 << 20;

pub(crate) struct VisionTower {
    config: VisionConfig,
    encoder: Encoder,
    /// One for each frame.
    patch_projections: Vec<Projection>,
    position_table: Vector,
    output_norm: LayerNorm,
    hidden_projection: Option<Projection>,
    output_projection: Projection,
}

impl VisionTower {
    /// `None` unless the shard of `layout` has a tower.
    pub fn find_in_shard(config: &ModelConfig, layout: &ShardLayout) -> Result<Option<Self>, EngineError> {
        let Some(config) = config.vision.filter(|_| layout.key == ShardKey::Embedding) else { return Ok(None) };
        let second_frame = layout.find_matrix("v.patch_embd.weight.1").map(|matrix| Projection { matrix, bias: None });
        Ok(Some(Self {
            config,
            encoder: Encoder::new(
                config.encoder,
                layout,
                "v.",
                config.count_max_tile_pixels() / config.patch_edge.pow(2),
            )?,
            patch_projections: [Projection::new(layout, "v.patch_embd")?].into_iter().chain(second_frame).collect(),
            position_table: layout.require_vector("v.position_embd.weight")?,
            output_norm: LayerNorm::new(layout, "v.post_ln")?,
            hidden_projection: Projection::new(layout, "mm.0").ok(),
            output_projection: Projection::new(layout, "mm.2")?,
        }))
    }

    pub fn count_workspace_bytes(&self) -> usize {
        self.encoder.count_workspace_bytes(|row_count| {
            let patch_bytes = Arena::measure_bytes(|arena| self.take_patch_buffers(arena, row_count));
            patch_bytes.max(Arena::measure_bytes(|arena| self.take_token_buffers(arena, row_count)))
        })
    }

    fn take_patch_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
        let patches = InputRows::take_from_arena(arena, row_count, PIXEL_BYTES * self.config.patch_edge.pow(2));
        (patches, arena.take_rows(row_count, self.config.encoder.hidden_size))
    }

    fn take_token_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> [InputRows<'a>; 2] {
        let (patch_count, hidden_size) = (self.config.merge_edge.pow(2), self.config.encoder.hidden_size);
        [(); 2].map(|()| InputRows::take_from_arena(arena, row_count / patch_count, patch_count * hidden_size))
    }
}

/// Adds what images need beside the tower's weights. Any node may have to decode one, as it may have to tokenize.
pub(crate) fn add_image_memory(header: &ModelHeader, mut profile: ModelProfile) -> Result<ModelProfile, EngineError> {
    if let Some(tower) =
        VisionTower::find_in_shard(&header.config, &ShardLayout::new(header, ShardKey::Embedding, Share::WHOLE)?)?
    {
        let (pixel_count, token_edge) = (tower.config.count_max_tile_pixels(), tower.config.get_token_edge());
        let row_count = MAX_OPEN_TILE_COUNT * pixel_count / token_edge.pow(2) + TILE_END_COUNT * PAGE_TOKENS as usize;
        let row_bytes = row_count * header.config.hidden_size * size_of::<f32>();
        profile.scratch_bytes += (MAX_OPEN_TILE_COUNT * pixel_count * PIXEL_BYTES + row_bytes) as u64;
        // A scaled-down model has scaled-down budgets.
        profile.tokenizer_bytes += IMAGE_DECODER_BYTES.min(profile.embedding.disk_bytes);
        profile.embedding.resident_bytes += count_resident_bytes(tower.count_workspace_bytes());
        // No token of text passes the tower.
        (profile.embedding.shared_read_bytes, profile.embedding.matrix_operations) = (0, 0);
    }
    Ok(profile)
}

/// Starts the passes of a loaded tower.
#[derive(Clone)]
pub struct ImageEncoder {
    pub(crate) shard: Arc<LoadedShard>,
    pub(crate) tower: Arc<VisionTower>,
}

impl ImageEncoder {
    /// The pass's output has one row of the decoder's hidden size for each token of `token_grid`.
    pub fn start_pass(&self, token_grid: GridSize, pixels: Vec<u8>) -> Result<EncoderPass, EngineError> {
        let (tower, config) = (self.tower.clone(), &self.tower.config);
        let patch_grid = token_grid.map_edges(|edge| edge * config.merge_edge);
        let pixel_count = patch_grid.get_area() * config.patch_edge.pow(2);
        ensure_argument!(
            (1..=config.count_max_tile_pixels()).contains(&pixel_count) && pixels.len() == pixel_count * PIXEL_BYTES,
            "a tile of {token_grid:?} tokens is too large for the model, or cannot have {} bytes",
            pixels.len()
        );
        let output_length = token_grid.get_area() * tower.output_projection.matrix.shape.get_row_count();
        let pair_count = config.rope_sections.map_or(0, |_| config.encoder.get_head_size() / 4);
        let frequencies = Vec::from_iter(
            (0..pair_count)
                .map(|pair| libm::powf(layerpool_model::TOWER_ROPE_BASE, -(pair as f32) / pair_count as f32)),
        );
        let build_table = |coordinate| {
            let mut table = vec![0.0; 2 * pair_count];
            fill_rope_table(Isa::Scalar, coordinate as u32, &frequencies, 1.0, &mut table);
            table
        };
        let rope_tables = (0..patch_grid.width.max(patch_grid.height)).map(build_table).collect();
        let input = Box::new(TileInput { tower, patch_grid, pixels, rope_tables });
        Ok(EncoderPass::new(self.shard.clone(), input, &[patch_grid.get_area()], output_length))
    }
}

/// Each row is a patch, and the patches of a token are consecutive.
struct TileInput {
    tower: Arc<VisionTower>,
    patch_grid: GridSize,
    pixels: Vec<u8>,
    /// By coordinate, for half of a head's pairs.
    rope_tables: Vec<Vec<f32>>,
}

impl TileInput {
    /// The patch's x and y in the grid.
    fn locate_patch(&self, row: usize) -> (usize, usize) {
        let edge = self.tower.config.merge_edge;
        let (token, token_columns) = (row / edge.pow(2), self.patch_grid.width / edge);
        (token % token_columns * edge + row % edge, token / token_columns * edge + row / edge % edge)
    }

    /// Writes the normalized values of one channel after another.
    fn read_patch(&self, row: usize, values: &mut [f32]) {
        let VisionConfig { patch_edge, channel_means, channel_deviations, .. } = self.tower.config;
        let ((x, y), pixels) = (self.locate_patch(row), self.pixels.as_chunks::<PIXEL_BYTES>().0);
        for (index, line) in values.chunks_mut(patch_edge).enumerate() {
            let (channel, pixel_y) = (index / patch_edge, y * patch_edge + index % patch_edge);
            for (value, pixel) in line.iter_mut().zip(&pixels[(pixel_y * self.patch_grid.width + x) * patch_edge..]) {
                *value = (f32::from(pixel[channel]) / 255.0 - channel_means[channel]) / channel_deviations[channel];
            }
        }
    }

    /// Interpolates the table bilinearly, with its corners on those of the tile.
    fn write_position(&self, isa: Isa, weights: &[u8], row: usize, values: &mut [f32]) {
        let (table, edge) = (self.tower.position_table.get_values(weights), self.tower.config.position_edge);
        let list_neighbors = |coordinate: usize, length: usize| {
            let (numerator, denominator) = (coordinate * (edge - 1), (length - 1).max(1));
            let (index, fraction) = (numerator / denominator, (numerator % denominator) as f32 / denominator as f32);
            [(index, 1.0 - fraction), ((index + 1).min(edge - 1), fraction)]
        };
        let (x, y) = self.locate_patch(row);
        values.fill(0.0);
        for (y, y_weight) in list_neighbors(y, self.patch_grid.height) {
            for (x, x_weight) in list_neighbors(x, self.patch_grid.width) {
                add_scaled(isa, values, &table[(y * edge + x) * values.len()..][..values.len()], y_weight * x_weight);
            }
        }
    }
}

impl EncoderInput for TileInput {
    fn get_encoder(&self) -> &Encoder {
        &self.tower.encoder
    }

    fn embed_rows(&self, step: &mut Step) {
        let (isa, weights, first_row, row_count) =
            (step.pool.get_isa(), step.weights, step.rows.start, step.rows.len());
        let (mut patches, mut products) = self.tower.take_patch_buffers(&mut step.arena, row_count);
        step.pool.map_rows(row_count, (&mut patches.values, &mut step.residuals), |index, (patch, residual)| {
            self.read_patch(first_row + index, patch);
            self.write_position(isa, weights, first_row + index, residual);
        });
        for projection in &self.tower.patch_projections {
            projection.multiply_rows(step.pool, weights, &mut patches, &mut products);
            step.pool.map_rows(row_count, &mut step.residuals, |index, residual| {
                projection.add_bias(isa, weights, residual);
                add_scaled(isa, residual, products.get_row(index), 1.0);
            });
        }
    }

    fn rotate_heads(&self, isa: Isa, row: usize, heads: &mut [f32]) {
        let (x, y) = self.locate_patch(row);
        let [(y_cosines, y_sines), (x_cosines, x_sines)] =
            [y, x].map(|coordinate| self.rope_tables[coordinate].split_at(self.rope_tables[coordinate].len() / 2));
        let table = [y_cosines, x_cosines, y_sines, x_sines].concat();
        apply_rope(isa, RopeStyle::Halves, &table, self.tower.config.encoder.get_head_size(), heads);
    }

    fn finish_rows(&self, step: &mut Step, output: &mut [f32]) {
        let (isa, weights, tower) = (step.pool.get_isa(), step.weights, &*self.tower);
        let (config, patch_count) = (tower.config.encoder, tower.config.merge_edge.pow(2));
        let [mut merged, mut hidden] = tower.take_token_buffers(&mut step.arena, step.rows.len());
        let mut patches = Rows::new(merged.values.as_mut_slice(), step.rows.len(), config.hidden_size);
        step.pool.map_rows(step.rows.len(), &mut patches, |index, row| {
            row.copy_from_slice(step.residuals.get_row(index));
            tower.output_norm.normalize_row(isa, weights, config.norm_epsilon, row);
        });
        if let Some(projection) = &tower.hidden_projection {
            projection.project_rows(step.pool, weights, &mut merged, &mut hidden.values, |_, row| apply_gelu(isa, row));
            merged = hidden;
        }
        let (token_count, width) =
            (step.rows.len() / patch_count, tower.output_projection.matrix.shape.get_row_count());
        let mut output =
            Rows::new(&mut output[step.rows.start / patch_count * width..][..token_count * width], token_count, width);
        tower.output_projection.project_rows(step.pool, weights, &mut merged, &mut output, |_, _| {});
    }
}
