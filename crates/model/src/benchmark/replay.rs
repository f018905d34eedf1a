//! A draft model for benchmarks, which computes a synthetic model and then drafts from recorded answers instead.

use crate::bytes::Extent;
use crate::error::invalid;
use crate::{ModelFile, PresetVariant, Result, SyntheticSpec};
use layerpool_types::DraftReplay;
use serde::{Deserialize, Serialize};

const MAX_FILE_BYTES: u64 = 16 << 20;

/// The JSON file that `bench-model replay` writes.
#[derive(Serialize, Deserialize)]
pub struct ReplayFile {
    /// The model whose time and memory each draft costs.
    pub model: PresetVariant,
    pub replay: DraftReplay,
}

impl ReplayFile {
    pub(super) fn open_model(name: &str, file: Extent) -> Result<ModelFile> {
        let Self { model, replay } = serde_json::from_slice(&file.read_all(name, MAX_FILE_BYTES)?)
            .map_err(|error| invalid!("{name} is not a file of `bench-model replay`: {error}"))?;
        let spec = SyntheticSpec { name: "benchmark-replay".to_owned(), ..model.get_spec() };
        Ok(spec.open_model()?.with_draft_replay(replay))
    }
}
