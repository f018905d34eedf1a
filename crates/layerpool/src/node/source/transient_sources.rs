//! A source that is open, but no longer in the settings, is gone after a restart. It must not count as a copy.

use super::ShardSupply;
use crate::node::data_directory::{ModelRequest, Settings};
use layerpool_model::ModelFile;
use layerpool_types::{ContentHash, Manifest};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub(super) struct OpenSources {
    /// The sources that were added to the store, by their hash.
    names: BTreeMap<ContentHash, BTreeSet<String>>,
    /// Each running `layerpool model set` has a clone.
    change_guard: Arc<()>,
}

/// The sources that the next start opens.
fn list_stored_sources(settings: &Settings) -> impl Iterator<Item = &ModelRequest> {
    let pending = settings.pending_sources.iter().map(|(request, _)| request);
    let unfinished = settings.unfinished_change.iter().map(|(start, _)| &start.request);
    settings.model.iter().chain(&settings.additional_copy).chain(pending).chain(unfinished)
}

impl ShardSupply {
    pub(super) fn add_source(
        &self,
        request: &ModelRequest,
        manifest: Arc<Manifest>,
        file: ModelFile,
    ) -> anyhow::Result<()> {
        self.open_sources.lock().names.entry(manifest.compute_hash()).or_default().insert(request.source.clone());
        Ok(self.store.add_source(manifest, Arc::new(file))?)
    }

    /// No source becomes transient until the result is dropped, since a change stores its source after opening it.
    pub fn retain_open_sources(&self) -> Arc<()> {
        self.open_sources.lock().change_guard.clone()
    }

    pub fn mark_transient_sources(&self) {
        let sources = self.open_sources.lock();
        if Arc::strong_count(&sources.change_guard) == 1 {
            let settings = self.context.data_directory.get_settings();
            let is_stored = |names: &BTreeSet<String>| {
                list_stored_sources(&settings).any(|request| names.contains(&request.source))
            };
            let transient = sources.names.iter().filter(|(_, names)| !is_stored(names));
            self.store.set_transient_sources(&transient.map(|(&model, _)| model).collect());
        }
    }
}
