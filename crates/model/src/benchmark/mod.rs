//! Models for benchmarks, which are generated from a small file as they are read. See `journal/drafts-at-full-size.md`.

mod replay;
mod requantization;
mod widening;

pub use replay::ReplayFile;
pub use widening::Widening;

use crate::assembly::assemble_model;
use crate::bytes::open_file;
use crate::{ModelFile, Result, gguf};
use layerpool_types::ContentHash;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// Part of the key of cached manifests. Increment it when the same file gives other bytes.
const GENERATOR_VERSION: u32 = 1;

/// What a source `SCHEME:FILE` makes of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BenchmarkModel {
    /// From a `ReplayFile`.
    Replay,
    /// `Widening::STUDIO` of Granite 3.1 1B.
    Widened,
    /// The smallest model with the log-probabilities of `Widened`.
    WidenedReference,
    /// A drafter for a Q4_0 file, and for its widened copies.
    Requantized,
}

impl BenchmarkModel {
    pub fn from_scheme(scheme: &str) -> Option<Self> {
        let models = [Self::Replay, Self::Widened, Self::WidenedReference, Self::Requantized];
        models.into_iter().find(|model| model.get_scheme() == scheme)
    }

    pub fn get_scheme(self) -> &'static str {
        match self {
            Self::Replay => "replay",
            Self::Widened => "widened",
            Self::WidenedReference => "widened-reference",
            Self::Requantized => "requantized",
        }
    }

    /// Also returns a version, which changes whenever the model's bytes do.
    pub fn open_model(self, path: &Path) -> Result<(ModelFile, ContentHash)> {
        let (name, (file, version)) = (path.display().to_string(), open_file(path)?);
        let open_generated = |(mut properties, tensors): widening::Content| {
            properties.set_value("general.name", format!("benchmark-{}", self.get_scheme()));
            let content = gguf::build_file(&properties, &tensors);
            assemble_model(gguf::read_model(self.get_scheme(), &mut |_| Ok(content.clone()))?)
        };
        let model = match self {
            Self::Replay => ReplayFile::open_model(&name, file)?,
            Self::Widened => open_generated(Widening::STUDIO.widen_model(&name, file)?)?,
            Self::WidenedReference => open_generated(Widening::STUDIO_REFERENCE.widen_model(&name, file)?)?,
            Self::Requantized => open_generated(requantization::requantize_model(&name, file)?)?,
        };
        let hash =
            ContentHash::hash_value(&(GENERATOR_VERSION, crate::synthetic::GENERATOR_VERSION, self, &version.text));
        Ok((model.with_file_versions(vec![version]), hash))
    }
}
