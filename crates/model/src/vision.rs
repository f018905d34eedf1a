//! Vision towers. Their tensors have the names of llama.cpp's `mmproj` files, and follow the table in the embedding shard.

use crate::assembly::StoredTensors;
use crate::bytes::Extent;
use crate::encoder::ShardBuilder;
use crate::error::{invalid, require};
use crate::properties::Properties;
use crate::{EncoderConfig, ModelConfig, ModelError, Result, TensorInfo};
use layerpool_types::{ImageLayout, MAX_TAGGED_VOCABULARY_SIZE, PIXEL_BYTES, ResampleFilter};
use serde::{Deserialize, Serialize};

pub(crate) const IDEFICS_PROJECTOR: &str = "idefics3";
/// The token around the tiles of an image.
pub const IDEFICS_BOUNDARY: &str = "<fake_token_around_image>";
pub(crate) const QWEN_PROJECTOR: &str = "qwen3vl_merger";
/// Of the towers that rotate their patches by position.
pub const TOWER_ROPE_BASE: f32 = 10_000.0;
/// Attention's time grows with the square of this. Qwen's processor allows 65,536, which take a CPU core three hours.
const MAX_TILE_PATCHES: usize = 4096;
/// In pixels, as in Transformers.
const MAX_LONGEST_EDGE: usize = 4096;
const MAX_PATCH_EDGE: usize = 64;

/// A tile's patches pass `v.patch_embd`, get `v.position_embd` interpolated to their grid, and pass the encoder and
/// `v.post_ln`. The patches of a token are concatenated, and pass `mm.0` and a GELU if there is one, and `mm.2`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VisionConfig {
    pub encoder: EncoderConfig,
    pub layout: ImageLayout,
    pub filter: ResampleFilter,
    /// Of values from 0 to 1.
    pub channel_means: [f32; PIXEL_BYTES],
    pub channel_deviations: [f32; PIXEL_BYTES],
    /// In pixels.
    pub patch_edge: usize,
    /// The edge of a token, in patches.
    pub merge_edge: usize,
    /// The edge of the grid of position embeddings.
    pub position_edge: usize,
    /// If present, the encoder rotates half of each head by the patch's row and half by its column, and the decoder
    /// rotates these numbers of interleaved pairs by a token's time, row and column.
    pub rope_sections: Option<[usize; 3]>,
}

impl VisionConfig {
    /// In pixels.
    pub fn get_token_edge(&self) -> usize {
        self.patch_edge * self.merge_edge
    }

    pub fn count_max_tile_pixels(&self) -> usize {
        match self.layout {
            ImageLayout::Tiled { tile_edge, .. } => tile_edge * tile_edge,
            ImageLayout::Whole { max_area, .. } => max_area,
        }
    }

    fn from_properties(projector: &str, properties: &Properties) -> Result<Self> {
        let (patch_edge, image_edge) = (properties.get_size("patch_size")?, properties.get_size("image_size")?);
        let merge_edge = properties.get_size("spatial_merge_size")?;
        require!(
            patch_edge <= MAX_PATCH_EDGE
                && [1, 2, 4].contains(&merge_edge)
                && (patch_edge..=MAX_LONGEST_EDGE).contains(&image_edge),
            "the vision tower has an unsupported patch_size {patch_edge}, spatial_merge_size {merge_edge} or image_size {image_edge}"
        );
        let edge_multiple = patch_edge * merge_edge;
        let (layout, rope_sections) = match projector {
            IDEFICS_PROJECTOR => {
                let longest_edge = properties.get_size("preproc_image_size")?.min(MAX_LONGEST_EDGE);
                require!(
                    image_edge.is_multiple_of(edge_multiple),
                    "image_size {image_edge} is not a multiple of {edge_multiple}"
                );
                (ImageLayout::Tiled { tile_edge: image_edge, longest_edge }, None)
            }
            QWEN_PROJECTOR => {
                let max_area = properties.get_optional("image_max_pixels")?.unwrap_or(usize::MAX);
                let max_area = max_area.clamp(edge_multiple.pow(2), MAX_TILE_PATCHES * patch_edge.pow(2));
                let min_area = properties.get_optional("image_min_pixels")?.unwrap_or(65_536).min(max_area);
                let sections = properties.get_optional::<Vec<i64>>("rope_sections")?.unwrap_or(vec![11, 11, 10]);
                let sections =
                    sections.first_chunk().ok_or_else(|| invalid!("the RoPE sections are {sections:?}; expected 3"))?;
                (ImageLayout::Whole { edge_multiple, min_area, max_area }, Some(sections.map(|count| count as usize)))
            }
            _ => return Err(ModelError::refuse_feature("vision projector", projector)),
        };
        let read_channels = |key| -> Result<_> {
            let values = <[f64; PIXEL_BYTES]>::try_from(properties.get_required::<Vec<f64>>(key)?);
            Ok(values.map_err(|values| invalid!("{key} is {values:?}; expected 3 values"))?.map(|value| value as f32))
        };
        let activation = properties.get_optional::<String>("activation")?;
        Ok(Self {
            encoder: EncoderConfig::from_properties(properties, activation.as_deref().unwrap_or("gelu_pytorch_tanh"))?,
            layout,
            // Pillow's constants.
            filter: match properties.get_optional::<usize>("resample")? {
                Some(1) => ResampleFilter::Lanczos,
                Some(3) | None => ResampleFilter::Bicubic,
                Some(code) => return Err(ModelError::refuse_feature("resample filter", code.to_string())),
            },
            channel_means: read_channels("image_mean")?,
            channel_deviations: read_channels("image_std")?,
            patch_edge,
            merge_edge,
            position_edge: image_edge / patch_edge,
            rope_sections,
        })
    }
}

/// What a format's reader produces.
pub struct StoredTower {
    pub projector: String,
    /// GGUF keys without `clip.vision.`.
    pub properties: Properties,
    pub tensors: StoredTensors,
}

impl StoredTower {
    /// Sets `config.vision`, and returns the tensors in the order of their bytes.
    pub(crate) fn assemble_tower(self, config: &mut ModelConfig) -> Result<(Vec<TensorInfo>, Vec<Extent>)> {
        require!(
            config.vocabulary_size <= MAX_TAGGED_VOCABULARY_SIZE,
            "a model with a vision tower has {} tokens; the limit is {MAX_TAGGED_VOCABULARY_SIZE}",
            config.vocabulary_size
        );
        let vision = config.vision.insert(VisionConfig::from_properties(&self.projector, &self.properties)?);
        let (hidden_size, mut shard) = (vision.encoder.hidden_size, ShardBuilder::new(self.tensors));
        let patch_shape = [PIXEL_BYTES * vision.patch_edge.pow(2), hidden_size];
        let merged_size = hidden_size * vision.merge_edge.pow(2);
        shard.add_affine("v.patch_embd", &patch_shape)?;
        shard.add_tensor("v.position_embd.weight", &[hidden_size * vision.position_edge.pow(2)])?;
        shard.add_layers(&vision.encoder, "v.")?;
        shard.add_affine("v.post_ln", &[hidden_size])?;
        if self.projector == QWEN_PROJECTOR {
            // An image is a video of two equal frames, and these are the weights of the second.
            shard.add_tensor("v.patch_embd.weight.1", &patch_shape)?;
            shard.add_affine("mm.0", &[merged_size, merged_size])?;
            shard.add_affine("mm.2", &[merged_size, config.hidden_size])?;
        } else {
            shard.add_tensor("mm.2.weight", &[merged_size, config.hidden_size])?;
        }
        shard.finish_shard()
    }
}
