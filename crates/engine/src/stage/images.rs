//! The input rows of a sequence that has images.

use super::StageModel;
use crate::error::ensure_argument;
use crate::{ComputePool, EngineError, ImageEncoder};
use layerpool_types::{ImageTile, PromptImages, get_token_id};
use std::ops::Range;
use std::sync::Arc;

/// What consecutive rows of a sequence need beside their tokens. They include rows of at most one tile.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ImageRows {
    /// All tiles of the sequence.
    pub tiles: Arc<[ImageTile]>,
    /// The index of that tile, and its encoder's output or the last rows of that.
    pub encoded_tile: Option<(usize, Arc<Vec<f32>>)>,
}

impl StageModel {
    /// `None` unless this is the first stage of a model that reads images.
    pub fn get_image_encoder(&self) -> Option<ImageEncoder> {
        let shard = self.embedding.clone()?;
        Some(ImageEncoder { tower: shard.tower.clone()?, shard })
    }

    /// Completes the `activations` that `embed_tokens` has written, of which the first is at `start_position`.
    pub fn embed_images(
        &self,
        images: &ImageRows,
        start_position: usize,
        activations: &mut [f32],
    ) -> Result<(), EngineError> {
        let (hidden_size, rope_columns) = (self.layers.config.hidden_size, self.layers.config.get_rope_columns());
        let (mut tiles, mut lag) = (images.tiles.iter().enumerate().peekable(), 0);
        for (row, position) in activations.chunks_exact_mut(self.get_row_width()).zip(start_position..) {
            // A tile advances the rotation by its longer edge.
            while let Some((_, ImageTile { size, .. })) =
                tiles.next_if(|(_, tile)| tile.get_positions().end <= position)
            {
                lag += size.get_area() - size.width.max(size.height);
            }
            let mut lags = [lag; 3];
            if let Some(&(tile_index, tile)) = tiles.peek().filter(|(_, tile)| tile.start_position <= position) {
                let index = position - tile.start_position;
                let remaining_length = (tile.size.get_area() - index) * hidden_size;
                let (encoded_index, values) =
                    images.encoded_tile.as_ref().map_or((usize::MAX, &[][..]), |(index, values)| (*index, values));
                ensure_argument!(
                    encoded_index == tile_index && remaining_length <= values.len(),
                    "tile {tile_index} at position {position} is not encoded"
                );
                row[..hidden_size].copy_from_slice(&values[values.len() - remaining_length..][..hidden_size]);
                lags = [0, index / tile.size.width, index % tile.size.width].map(|coordinate| lag + index - coordinate);
            }
            row[rope_columns.clone()].iter_mut().zip(lags).for_each(|(value, lag)| *value = f32::from_bits(lag as u32));
        }
        Ok(())
    }

    /// For the references: the input rows of `positions`. If a tile has any of those, the result ends with that tile instead.
    pub(crate) fn embed_span(
        &self,
        pool: &mut ComputePool,
        (tokens, images): (&[u32], &PromptImages),
        positions: Range<usize>,
    ) -> Result<Vec<f32>, EngineError> {
        let (mut rows, mut end_position) =
            (ImageRows { tiles: images.tiles.clone(), encoded_tile: None }, positions.end);
        match images.find_next_tile(positions.start).map(|index| (index, images.tiles[index])) {
            Some((index, tile)) if tile.start_position < positions.end => {
                let encoder = self
                    .get_image_encoder()
                    .ok_or_else(|| EngineError::InvalidArgument("the model reads only text".into()))?;
                let pixels = images
                    .read_tile(index, &|| false)
                    .map_err(|error| EngineError::InvalidArgument(error.to_string()))?;
                rows.encoded_tile = Some((index, Arc::new(encoder.start_pass(tile.size, pixels)?.run_all_steps(pool))));
                end_position = tile.get_positions().end;
            }
            _ => {}
        }
        let ids = Vec::from_iter(tokens[positions.start..end_position].iter().copied().map(get_token_id));
        let mut activations = vec![0.0; ids.len() * self.get_row_width()];
        self.embed_tokens(&ids, &mut activations)?;
        self.embed_images(&rows, positions.start, &mut activations).map(|()| activations)
    }
}
