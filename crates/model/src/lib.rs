//! Model files and synthetic models.
//!
//! Every format is presented in one way: a [`ModelHeader`] lists the tensors of each shard under their GGUF names,
//! and a [`ModelFile`] reads the shards' bytes. Nothing here knows the cluster.

mod architecture;
mod assembly;
mod benchmark;
pub mod bytes;
pub mod cache_file;
mod compressed_attention;
mod config;
mod delta_net;
mod encoder;
pub mod error;
mod expert_groups;
mod expert_table;
pub mod file_set;
mod former_defaults;
mod fused_tensors;
pub mod gguf;
mod header;
mod indexer;
pub mod manifest;
mod metadata;
mod model_file;
pub mod progress;
pub mod properties;
mod rope;
pub mod safetensors;
mod sampling;
pub mod snapshot;
mod synthetic;
mod tensor_list;
pub mod testing;
#[cfg(test)]
mod tests;
mod vision;

pub use assembly::StoredTensor;
pub use benchmark::{BenchmarkModel, ReplayFile, Widening};
pub use config::*;
pub use encoder::{EmbeddingSettings, EncoderConfig, TextEncoderConfig};
pub use error::{ModelError, Result};
pub use former_defaults::FormerDefaults;
pub use header::*;
pub use metadata::{MetadataEncoding, ModelMetadata};
pub use model_file::ModelFile;
pub use progress::{Activity, Progress, ProgressCallback};
pub use sampling::SamplingDefaults;
pub use synthetic::{LatentShape, Preset, PresetVariant, SyntheticSpec, write_generated_file};
pub use vision::{IDEFICS_BOUNDARY, TOWER_ROPE_BASE, VisionConfig};
