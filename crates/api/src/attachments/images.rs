//! The images of one request: their tokens in the prompt, and their pixels on demand.

use super::reader::{EncodedFile, FileReader};
use layerpool_chat::{ChatError, ImageTexts};
use layerpool_media::{PIXEL_VERSION, TilePlan};
use layerpool_model::{IDEFICS_BOUNDARY, VisionConfig};
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{
    ContentHash, GenerationError, GridSize, ImageLayout, ImageTile, PixelSource, PromptImages, tag_image_tokens,
};
use std::sync::Arc;

/// As in OpenAI's API.
const LOW_DETAIL_AREA: usize = 512 * 512;

pub struct RequestImages {
    reader: Arc<FileReader>,
    queue_key: u64,
    delimiter: String,
    images: Vec<Image>,
}

#[derive(Clone)]
struct Image {
    file: EncodedFile,
    layout: ImageLayout,
    plan: TilePlan,
    /// Of one tile.
    token_grid: GridSize,
    /// Of everything that determines the pixels of its tiles.
    hash: ContentHash,
}

impl RequestImages {
    pub(super) fn new(reader: Arc<FileReader>, queue_key: u64) -> Self {
        Self { reader, queue_key, delimiter: format!("image{:032x}x", rand::random::<u128>()), images: Vec::new() }
    }

    /// Returns the text that stands for the image in a message.
    pub(super) fn add_image(
        &mut self,
        file: EncodedFile,
        size: GridSize,
        vision: &VisionConfig,
        is_low_detail: bool,
    ) -> String {
        let mut layout = vision.layout;
        match &mut layout {
            _ if !is_low_detail => {}
            ImageLayout::Tiled { tile_edge, longest_edge } => *longest_edge = *tile_edge,
            ImageLayout::Whole { max_area, .. } => *max_area = LOW_DETAIL_AREA.min(*max_area),
        }
        let plan = TilePlan::new(size, layout, vision.filter);
        let token_grid = plan.tile_size.map_edges(|edge| edge / vision.get_token_edge());
        let hash = ContentHash::hash_value(&(PIXEL_VERSION, file.hash, &plan));
        self.images.push(Image { file, layout, plan, token_grid, hash });
        format!("{0}{1}{0}", self.delimiter, self.images.len() - 1)
    }

    pub fn build_texts(&self) -> Option<ImageTexts> {
        let (placeholder, expansions) =
            (self.images.first()?.get_placeholder(), self.images.iter().map(Image::format_tokens));
        Some(ImageTexts { delimiter: self.delimiter.clone(), placeholder, expansions: expansions.collect() })
    }

    /// Makes `text`, which may refer to the images, equal in all requests of a conversation.
    pub fn replace_delimiter(&self, text: &str) -> Option<String> {
        Some(text.replace(&self.delimiter, &self.images.first()?.hash.to_string()))
    }

    /// Finds the tiles in `prompt`, which has the images of `image_indexes`, and adds the images' hashes to it.
    pub fn tag_prompt(
        &self,
        prompt: &mut [u32],
        image_indexes: &[usize],
        tokenizer: &Tokenizer,
    ) -> Result<PromptImages, ChatError> {
        let (mut tiles, mut origins, mut position) = (Vec::new(), Vec::new(), 0);
        for image in image_indexes.iter().map(|&index| Arc::new(self.images[index].clone())) {
            let image_token = tokenizer.find_control_token(image.get_placeholder()).map(|(_, id)| id);
            for index in 0..image.plan.count_tiles() {
                let offset = prompt[position..].iter().position(|&token| Some(token) == image_token);
                let tile = offset.map(|offset| ImageTile { start_position: position + offset, size: image.token_grid });
                let tile = tile.filter(|tile| tile.get_positions().end <= prompt.len()).ok_or_else(|| {
                    ChatError::Template(format!("{} is not a control token of the model", image.get_placeholder()))
                })?;
                if index == 0 {
                    tag_image_tokens(prompt, tile, image.hash);
                }
                position = tile.get_positions().end;
                tiles.push(tile);
                origins.push((image.clone(), index));
            }
        }
        Ok(PromptImages {
            tiles: tiles.into(),
            source: Some(Arc::new(FilePixels::new(self.reader.clone(), self.queue_key, origins))),
        })
    }
}

/// `oversize_mode` is Anthropic's `transformations.oversized_image`.
pub(super) fn check_image_size(size: GridSize, layout: ImageLayout, oversize_mode: Option<&str>) -> Result<(), String> {
    let max_size = match layout {
        ImageLayout::Tiled { longest_edge, .. } => {
            size.map_edges(|edge| edge * longest_edge / size.width.max(size.height))
        }
        ImageLayout::Whole { max_area, .. } => {
            size.map_edges(|edge| (edge * edge * max_area / size.get_area()).isqrt())
        }
    };
    match oversize_mode {
        Some("error") if max_size.get_area() < size.get_area() => Err(format!(
            "the image has {} x {} pixels; the largest size that this model reads with those proportions is {} x {}",
            size.width, size.height, max_size.width, max_size.height
        )),
        None | Some("downsize" | "error") => Ok(()),
        Some(mode) => Err(format!("expected \"downsize\" or \"error\", got {mode:?}")),
    }
}

impl Image {
    fn get_placeholder(&self) -> &'static str {
        match self.layout {
            ImageLayout::Tiled { .. } => "<image>",
            ImageLayout::Whole { .. } => "<|image_pad|>",
        }
    }

    /// The text by which the model's processor replaces the placeholder.
    fn format_tokens(&self) -> String {
        let (tile, mut text) = (self.get_placeholder().repeat(self.token_grid.get_area()), String::new());
        let ImageLayout::Tiled { .. } = self.layout else { return tile };
        if self.plan.has_overview() {
            for row in 1..=self.plan.grid_size.height {
                let columns = 1..=self.plan.grid_size.width;
                text.extend(columns.map(|column| format!("{IDEFICS_BOUNDARY}<row_{row}_col_{column}>{tile}")));
                text.push('\n');
            }
            text.push('\n');
        }
        format!("{text}{IDEFICS_BOUNDARY}<global-img>{tile}{IDEFICS_BOUNDARY}")
    }
}

/// Decodes an image when one of its tiles is read, and keeps the pixels until the last is read.
struct FilePixels {
    reader: Arc<FileReader>,
    queue_key: u64,
    /// Keeps the pixels from all other requests, whose response time would reveal the image.
    cache_salt: u128,
    /// For each tile of the prompt, its image and its index in that.
    origins: Vec<(Arc<Image>, usize)>,
}

impl FilePixels {
    fn new(reader: Arc<FileReader>, queue_key: u64, origins: Vec<(Arc<Image>, usize)>) -> Self {
        Self { reader, queue_key, cache_salt: rand::random(), origins }
    }

    fn derive_cache_key(&self, image: &Image) -> ContentHash {
        ContentHash::hash_value(&(self.cache_salt, image.hash))
    }
}

impl PixelSource for FilePixels {
    fn read_tile(&self, tile_index: usize, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>, GenerationError> {
        let origin = self.origins.get(tile_index);
        let (image, index) =
            origin.ok_or_else(|| GenerationError::Invalid(format!("there is no tile {tile_index}")))?;
        let key = self.derive_cache_key(image);
        let render_tiles = || self.reader.render_tiles(&image.file, &image.plan, self.queue_key, is_cancelled);
        let pixels = self.reader.pixels.find_value(key).map_or_else(render_tiles, Ok);
        // The file has been decoded once, so it is valid.
        let pixels = pixels.map_err(|error| GenerationError::Unavailable(error.to_string()))?;
        self.reader.pixels.remove_value(key);
        if index + 1 < image.plan.count_tiles() {
            self.reader.pixels.insert_value(self.queue_key, key, pixels.clone());
        }
        Ok(pixels.chunks(image.plan.count_tile_bytes()).nth(*index).unwrap_or_default().to_vec())
    }
}

impl Drop for FilePixels {
    fn drop(&mut self) {
        self.origins.iter().for_each(|(image, _)| self.reader.pixels.remove_value(self.derive_cache_key(image)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::ResampleFilter;

    const ONE_PIXEL_PNG: &str =
        "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==";

    #[test]
    fn pixels_are_cached_only_for_their_own_request() {
        let (reader, size) = (Arc::new(FileReader::default()), GridSize::from_edge(1));
        let layout = ImageLayout::Tiled { tile_edge: 2, longest_edge: 4 };
        let plan = TilePlan::new(size, layout, ResampleFilter::Bicubic);
        let file = EncodedFile::new(ONE_PIXEL_PNG.into());
        let image = Arc::new(Image { hash: file.hash, file, layout, plan, token_grid: size });
        let [first, second] = [(); 2].map(|()| FilePixels::new(reader.clone(), 1, vec![(image.clone(), 0)]));
        first.read_tile(0, &|| false).unwrap();
        // A cancelled read starts no worker.
        assert_eq!([&first, &second].map(|source| source.read_tile(0, &|| true).is_ok()), [true, false]);
    }
}
