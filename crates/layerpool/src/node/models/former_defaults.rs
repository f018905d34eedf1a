//! A model for which the first release stored a wrong default. Its files correct it like a damaged one (`damage.rs`).

use super::{ShardSupply, selection::SourceKey};
use layerpool_control::{ControlView, ModelSelection};
use layerpool_types::{ContentHash, ShardKey};
use std::{sync::Arc, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The requested selection, if it is one of `model` by a release that recorded no source.
pub(super) fn find_former_selection(view: &ControlView, model: ContentHash) -> Option<&ModelSelection> {
    let selection = view.model.as_ref()?.get_requested();
    (selection.workload.model == model && selection.source.is_none()).then_some(selection)
}

impl ShardSupply {
    /// The source of `key` has the weights of its model, and other metadata.
    pub(super) async fn check_former_defaults(self: &Arc<Self>, key: &SourceKey) {
        while find_former_selection(&self.context.get_view(), key.model).is_some() {
            match self.has_former_default(key).await {
                Ok(false) => return,
                Ok(true) => {
                    tracing::warn!("an earlier release has stored a wrong default for {}", key.location);
                    self.correcting_sources.lock().insert(key.model, key.location.clone());
                    return self.stop_answers(key.model);
                }
                // The machines that hold the stored metadata may be off.
                Err(error) => tracing::debug!("cannot compare the settings of {}: {error:#}", key.location),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn has_former_default(self: &Arc<Self>, key: &SourceKey) -> anyhow::Result<bool> {
        // A machine that read the model from its files stored no metadata shard, so there may be none.
        let manifest = self.fetch_manifest(key.model).await?;
        let matches_hashes = move |file: layerpool_model::ModelFile, _: layerpool_model::ProgressCallback| {
            Ok(manifest.get_shard(ShardKey::Metadata).is_some_and(|shard| file.has_former_metadata(shard)))
        };
        if self.read_source(key.location.parse()?, true, None, matches_hashes).await? {
            return Ok(true);
        }
        let stored = self.fetch_metadata(key.model).await?.header.config.clone();
        self.read_source(key.location.parse()?, true, None, move |file, _| Ok(file.corrects_former_default(&stored)))
            .await
    }
}
