//! A joining machine's own copy of the cluster's model, from which it reads its shards instead of fetching them.

use super::{REOPEN_TIMEOUT, ShardSupply};
use crate::node::{
    data_directory::ModelRequest,
    defaults::{DEFAULT_SESSION_COUNT, resolve_cache_directory},
};
use layerpool_model::{ModelCache, ModelSource, open_model};
use layerpool_store::Priority;
use layerpool_types::{ContentHash, ShardSet};
use std::sync::Arc;
use tokio::time::{Instant, timeout};

impl ShardSupply {
    /// Serves the source of `request` under a manifest that the cluster has already, if one matches, and returns that
    /// model's hash. This saves hashing the whole source: each shard is verified when it is read.
    pub(super) async fn serve_local_copy(
        self: &Arc<Self>,
        request: &ModelRequest,
        is_new: bool,
    ) -> anyhow::Result<Option<ContentHash>> {
        if self.context.data_directory.get_settings().is_creator {
            return Ok(None);
        }
        if is_new {
            self.fetch_requested_manifest().await?;
        }
        let (supply, source) = (self.clone(), request.source.parse::<ModelSource>()?);
        let open_blocking = move || {
            let cache = ModelCache { download_limit_bytes: 0, ..ModelCache::new(resolve_cache_directory()?) };
            let model = open_model(&source, &cache, &|_| {})?;
            for (hash, manifest) in supply.store.list_manifests() {
                if model.matches_manifest(&manifest)? {
                    supply.store.add_source(manifest, Arc::new(model))?;
                    return Ok(Some(hash));
                }
            }
            Ok(None)
        };
        let result = tokio::task::spawn_blocking(open_blocking).await?;
        layerpool_platform::release_free_heap();
        result
    }

    /// Does nothing if the cluster has no model, or if no holder of the manifest answers within `REOPEN_TIMEOUT`.
    async fn fetch_requested_manifest(&self) -> anyhow::Result<()> {
        self.context.control.watch_view().wait_for(|view| view.is_confirmed).await?;
        let Some(model) = self.get_requested_model() else { return Ok(()) };
        self.source_deadline.send_replace(Some(Instant::now() + REOPEN_TIMEOUT));
        let no_shards = ShardSet::new();
        let fetch = self.exchange.fetch_shards(model, &no_shards, Priority::Foreground, |_, _| {});
        Ok(timeout(REOPEN_TIMEOUT, fetch).await.unwrap_or(Ok(()))?)
    }

    /// Whether `request`, whose source has the hash `model`, only names a copy of the cluster's model. Such a request
    /// leaves the cluster's sessions, context and placement as they are.
    pub(super) fn is_local_copy(&self, request: &ModelRequest, model: ContentHash) -> bool {
        let has_default_options = request.session_count == DEFAULT_SESSION_COUNT
            && request.context_tokens.is_none()
            && request.forced_placement.is_none();
        has_default_options && self.get_requested_model() == Some(model)
    }

    fn get_requested_model(&self) -> Option<ContentHash> {
        self.context.get_view().requested_workload.as_ref().map(|workload| workload.model)
    }
}
