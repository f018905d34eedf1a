//! A draft model for benchmarks, which computes a synthetic model and then drafts from recorded answers instead.

use super::PresetVariant;
use crate::bytes::open_file;
use crate::error::invalid;
use crate::{ModelFile, Result};
use layerpool_types::{ContentHash, DraftReplay};
use serde::{Deserialize, Serialize};
use std::path::Path;

const MAX_FILE_BYTES: u64 = 16 << 20;

/// The JSON file that `bench-model replay` writes.
#[derive(Serialize, Deserialize)]
pub struct ReplayFile {
    /// The model whose time and memory each draft costs.
    pub model: PresetVariant,
    pub replay: DraftReplay,
}

impl ReplayFile {
    /// Also returns a version, which changes whenever the model's bytes do.
    pub fn open_model(path: &Path) -> Result<(ModelFile, ContentHash)> {
        let name = path.display().to_string();
        let bytes = open_file(path)?.0.read_all(&name, MAX_FILE_BYTES)?;
        let Self { model, replay } = serde_json::from_slice(&bytes)
            .map_err(|error| invalid!("{name} is not a file of `bench-model replay`: {error}"))?;
        let mut spec = model.get_spec();
        spec.name = "benchmark-replay".to_owned();
        let version = ContentHash::hash_value(&(spec.compute_version(), bytes));
        Ok((spec.open_model()?.with_draft_replay(replay), version))
    }
}
