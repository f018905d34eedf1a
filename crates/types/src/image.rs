//! The images of a prompt.
//!
//! An image becomes one or more **tiles**, each of which the vision tower turns into consecutive rows. The prompt has the
//! model's image token for each row. Everything that is cached is named by prompt tokens, so the tokens around an image's
//! first row also carry its hash, in the bits above their id.

use crate::{ContentHash, GenerationError};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range, sync::Arc};

const TAG_FLAG: u32 = 1 << 31;
const TOKEN_ID_BITS: u32 = 18;
/// Of a model that reads images.
pub const MAX_TAGGED_VOCABULARY_SIZE: usize = 1 << TOKEN_ID_BITS;
/// With these, a prefix that includes any row of an image includes at least 65 bits of its hash.
const TAGGED_LEADING_TOKENS: usize = 4;
/// Red, green and blue.
pub const PIXEL_BYTES: usize = 3;
/// The tiles that a first stage fetches, encodes or holds at a time.
pub const MAX_OPEN_TILE_COUNT: usize = 3;
/// The tiles of which a first stage keeps the last page of encoded rows.
pub const TILE_END_COUNT: usize = 16;

/// The vocabulary index of a token of `GenerationRequest::prompt`.
pub fn get_token_id(token: u32) -> u32 {
    if token < TAG_FLAG { token } else { token % MAX_TAGGED_VOCABULARY_SIZE as u32 }
}

/// Adds the hash of an image to `prompt`.
pub fn tag_image_tokens(prompt: &mut [u32], first_tile: ImageTile, hash: ContentHash) {
    let positions = first_tile.get_positions();
    let tokens = &mut prompt[positions.start.saturating_sub(TAGGED_LEADING_TOKENS)..positions.end];
    for (token, &bytes) in tokens.iter_mut().zip(hash.0.as_chunks().0) {
        *token = TAG_FLAG | (*token ^ (u32::from(u16::from_le_bytes(bytes)) << TOKEN_ID_BITS));
    }
}

/// The size of a grid of pixels, patches or tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridSize {
    pub width: usize,
    pub height: usize,
}

impl GridSize {
    pub fn from_edge(edge: usize) -> Self {
        Self { width: edge, height: edge }
    }

    pub fn get_area(self) -> usize {
        self.width * self.height
    }

    pub fn map_edges(self, convert_edge: impl Fn(usize) -> usize) -> Self {
        Self { width: convert_edge(self.width), height: convert_edge(self.height) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageTile {
    pub start_position: usize,
    /// In tokens, which follow each other in row-major order.
    pub size: GridSize,
}

impl ImageTile {
    pub fn get_positions(self) -> Range<usize> {
        self.start_position..self.start_position + self.size.get_area()
    }
}

/// Supplies pixels only for the tiles that are not cached.
pub trait PixelSource: Send + Sync {
    /// The pixels of `PromptImages::tiles[tile_index]` in row-major order. Blocks until they are ready, or until
    /// `is_cancelled` returns true.
    fn read_tile(&self, tile_index: usize, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>, GenerationError>;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PromptImages {
    /// In the order of their positions.
    pub tiles: Arc<[ImageTile]>,
    /// A node that receives a request sets this to the request's connection.
    #[serde(skip)]
    pub source: Option<Arc<dyn PixelSource>>,
}

impl PromptImages {
    /// See [`PixelSource::read_tile`].
    pub fn read_tile(&self, tile_index: usize, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>, GenerationError> {
        let source = self.source.as_ref().ok_or_else(|| GenerationError::Invalid("an image has no pixels".into()))?;
        source.read_tile(tile_index, is_cancelled)
    }

    /// The index of the first tile that has a row at or after `position`.
    pub fn find_next_tile(&self, position: usize) -> Option<usize> {
        Some(self.tiles.partition_point(|tile| tile.get_positions().end <= position))
            .filter(|&index| index < self.tiles.len())
    }
}

impl PartialEq for PromptImages {
    fn eq(&self, other: &Self) -> bool {
        self.tiles == other.tiles
    }
}

impl fmt::Debug for PromptImages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tiles.fmt(formatter)
    }
}

/// How a model's processor scales and divides an image. Sizes are in pixels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageLayout {
    /// Scaled to `longest_edge` and stretched to whole tiles. If there are several, one of the whole image follows.
    Tiled { tile_edge: usize, longest_edge: usize },
    /// One tile with about the image's proportions.
    Whole { edge_multiple: usize, min_area: usize, max_area: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResampleFilter {
    Bicubic,
    Lanczos,
}
