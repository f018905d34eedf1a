//! A model file that was touched or replaced while in use counts as a copy again, if it still has the same weights.

use super::{ShardSupply, metadata_change::compare_weights};
use anyhow::Context;
use layerpool_hub::ModelSource;
use layerpool_types::ContentHash;
use std::{sync::Arc, time::Duration};

/// The delay doubles after each attempt, since the file may be missing or incomplete for a long time.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

impl ShardSupply {
    pub(super) async fn reattach_changed_source(self: Arc<Self>) {
        let mut loss_counts = self.store.watch_loss_count();
        while loss_counts.changed().await.is_ok() {
            let mut delay = MIN_RETRY_DELAY;
            while let Some(model) = self.find_detached_model() {
                tokio::time::sleep(delay).await;
                let Err(error) = self.reattach_source(model).await else { break };
                tracing::debug!("the model source stays detached: {error:#}");
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        }
    }

    fn find_detached_model(&self) -> Option<ContentHash> {
        let model = self.context.get_view().workload.as_ref()?.model;
        Some(model).filter(|&model| self.store.has_detached_source(model))
    }

    /// Hashes the whole source, since the file is known to have been written and samples miss small differences.
    async fn reattach_source(self: &Arc<Self>, model: ContentHash) -> anyhow::Result<()> {
        let request = self.context.data_directory.get_settings().model.context("the node has no source")?;
        let expected = self.store.list_manifests().remove(&model).context("the store has no manifest")?;
        // Opening a hub source would download the files that the user has deleted.
        let source @ ModelSource::Path(_) = request.source.parse()? else { return Ok(()) };
        self.read_source(source, move |supply, file, report_progress| {
            let manifest = file.compute_manifest(report_progress)?;
            anyhow::ensure!(compare_weights(&manifest, &expected), "{} has other weights", request.source);
            supply.add_source(&request, Arc::new(manifest), file)?;
            tracing::info!("{} has unchanged weights, and counts as a copy of the model again", request.source);
            Ok(())
        })
        .await
    }
}
