//! The sizes to which Transformers' processors scale an image, and its division into tiles.

use crate::decoder::Bitmap;
use crate::resample::resample_bitmap;
use layerpool_types::{GridSize, ImageLayout, PIXEL_BYTES, ResampleFilter};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TilePlan {
    /// The image is scaled to this, and from there to the size of the grid.
    first_size: GridSize,
    filter: ResampleFilter,
    /// In pixels.
    pub tile_size: GridSize,
    /// In tiles, without the overview.
    pub grid_size: GridSize,
}

impl TilePlan {
    pub fn new(image_size: GridSize, layout: ImageLayout, filter: ResampleFilter) -> Self {
        match layout {
            ImageLayout::Tiled { tile_edge, longest_edge } => {
                let first_size = scale_longest_edge(image_size, longest_edge, 2);
                let covering_size = scale_longest_edge(first_size, longest_edge.next_multiple_of(tile_edge), tile_edge);
                let grid_size = covering_size.map_edges(|edge| edge.div_ceil(tile_edge));
                Self { first_size, filter, tile_size: GridSize::from_edge(tile_edge), grid_size }
            }
            ImageLayout::Whole { edge_multiple, min_area, max_area } => {
                let tile_size = fit_area(image_size, edge_multiple, min_area, max_area);
                Self { first_size: tile_size, filter, tile_size, grid_size: GridSize::from_edge(1) }
            }
        }
    }

    /// Whether a tile of the whole image follows those of the grid.
    pub fn has_overview(&self) -> bool {
        self.grid_size.get_area() > 1
    }

    pub fn count_tiles(&self) -> usize {
        self.grid_size.get_area() + usize::from(self.has_overview())
    }

    pub fn count_tile_bytes(&self) -> usize {
        self.tile_size.get_area() * PIXEL_BYTES
    }

    pub(crate) fn render_tiles(&self, image: Bitmap) -> Vec<u8> {
        let &Self { first_size, filter, tile_size, grid_size } = self;
        let size = GridSize { width: grid_size.width * tile_size.width, height: grid_size.height * tile_size.height };
        let image = resample_bitmap(resample_bitmap(image, first_size, filter), size, filter);
        let mut bytes = Vec::with_capacity(self.count_tiles() * self.count_tile_bytes());
        for band in image.bytes.chunks(grid_size.width * self.count_tile_bytes()) {
            for column_index in 0..grid_size.width {
                let rows = band.chunks(tile_size.width * PIXEL_BYTES).skip(column_index).step_by(grid_size.width);
                rows.for_each(|row| bytes.extend_from_slice(row));
            }
        }
        if self.has_overview() {
            bytes.extend(resample_bitmap(image, tile_size, filter).bytes);
        }
        bytes
    }
}

/// The shorter edge is truncated, and then rounded up to `edge_multiple`.
fn scale_longest_edge(size: GridSize, longest_edge: usize, edge_multiple: usize) -> GridSize {
    let aspect_ratio = size.width as f64 / size.height as f64;
    let round_edge = |edge: f64| (edge as usize).next_multiple_of(edge_multiple).max(1);
    match size.width >= size.height {
        true => GridSize { width: longest_edge, height: round_edge(longest_edge as f64 / aspect_ratio) },
        false => GridSize { width: round_edge(longest_edge as f64 * aspect_ratio), height: longest_edge },
    }
}

/// Qwen's `smart_resize`, except that the result never exceeds `max_area`.
fn fit_area(size: GridSize, edge_multiple: usize, min_area: usize, max_area: usize) -> GridSize {
    let (area, unit, unit_area) = (size.get_area() as f64, edge_multiple as f64, edge_multiple * edge_multiple);
    let mut units = size.map_edges(|edge| (edge as f64 / unit).round_ties_even() as usize);
    if units.get_area() * unit_area > max_area {
        units = size.map_edges(|edge| (edge as f64 / (area / max_area as f64).sqrt() / unit) as usize);
    } else if units.get_area() * unit_area < min_area {
        units = size.map_edges(|edge| (edge as f64 * (min_area as f64 / area).sqrt() / unit).ceil() as usize);
    }
    let height = units.height.clamp(1, max_area / unit_area);
    GridSize { width: units.width.clamp(1, max_area / unit_area / height), height }
        .map_edges(|edge| edge * edge_multiple)
}
