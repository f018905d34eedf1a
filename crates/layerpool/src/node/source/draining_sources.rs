//! A replaced model's chains finish their answers, so a node that restarts meanwhile supplies that model too.

use super::ShardSupply;
use crate::node::data_directory::{ModelRequest, Settings};
use layerpool_control::ControlView;
use layerpool_types::ContentHash;
use std::{collections::BTreeSet, sync::Arc};

const MAX_DRAINING_SOURCE_COUNT: usize = 3;

/// The models that have a chain, and are neither served nor requested.
fn list_draining_models(view: &ControlView) -> BTreeSet<ContentHash> {
    view.chains.iter().map(|chain| chain.chain.model).filter(|&model| view.find_workload(model).is_none()).collect()
}

/// To be called when another source replaces `replaced` as `settings.model`.
pub(super) fn retain_draining_source(settings: &mut Settings, view: &ControlView, replaced: Option<&ModelRequest>) {
    let sources = &mut settings.draining_sources;
    sources.retain(|other| Some(other) != replaced);
    sources.extend(replaced.cloned());
    let max_count = if list_draining_models(view).is_empty() { 0 } else { MAX_DRAINING_SOURCE_COUNT };
    sources.drain(..sources.len().saturating_sub(max_count));
}

impl ShardSupply {
    /// Opens the earlier sources, and this node's copy, that have the weights of a draining chain.
    pub(super) async fn reopen_draining_sources(self: Arc<Self>) -> anyhow::Result<()> {
        let Settings { draining_sources, model, is_model_copy, .. } = self.context.data_directory.get_settings();
        let requests = Vec::from_iter(draining_sources.into_iter().chain(model.filter(|_| is_model_copy)));
        for model in list_draining_models(&*self.wait_for_confirmed_view().await?) {
            for request in requests.iter().rev() {
                if !self.store.list_source_models().contains(&model)
                    && self.can_reopen_source(request).await
                    && let Err(error) = self.serve_local_copy(request, model).await
                {
                    tracing::warn!("cannot open {}: {error:#}", request.source);
                }
            }
        }
        Ok(())
    }
}
