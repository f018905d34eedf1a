//! The sources of requested changes. The earlier source stays in the settings until the cluster serves a new one, so a
//! node that restarts during a change supplies both models.

use super::{ShardSupply, draining_sources::retain_draining_source, former_models::replace_source_models};
use crate::node::data_directory::{ModelRequest, Settings};
use layerpool_control::{ControlView, WorkloadRequest};
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, SourceState};
use std::sync::Arc;

/// Changes that were replaced, or whose outcome is unknown, leave their sources behind.
const MAX_PENDING_SOURCE_COUNT: usize = 3;

impl ShardSupply {
    /// `model` is the hash of the source of `request`.
    pub fn add_pending_source(&self, request: &ModelRequest, model: ContentHash) -> anyhow::Result<()> {
        self.context.data_directory.update_settings(|settings| {
            let sources = &mut settings.pending_sources;
            sources.retain(|(_, other)| *other != model);
            sources.push((request.clone(), model));
            sources.drain(..sources.len().saturating_sub(MAX_PENDING_SOURCE_COUNT));
        })
    }

    pub fn remove_pending_source(&self, request: &ModelRequest) {
        self.record_source(|settings| settings.pending_sources.retain(|(other, _)| other != request));
    }

    /// To be called once `workload` has replaced `replaced`. The state has no record of a command that keeps the hash, so
    /// a merge would replace the content of the new source `request` with an edit of the earlier one. A reload is recorded.
    pub async fn commit_source_change(&self, request: &ModelRequest, workload: &Workload, replaced: &WorkloadRequest) {
        let (settings, current) = (self.context.data_directory.get_settings(), self.context.get_view().get_request());
        let is_own_source = !settings.is_model_copy && settings.model.is_some_and(|own| own.source == request.source);
        if !is_own_source
            && replaced.workload.as_ref().is_some_and(|earlier| earlier.model == workload.model)
            && current.workload.as_deref() == Some(workload)
            && let Err(error) = self.context.control.reload_model(workload.clone(), current).await
        {
            tracing::warn!("cannot record the change to {}: {error:#}", request.source);
        }
    }

    /// Makes a pending source this node's model if the cluster serves it.
    pub fn adopt_served_source(&self) {
        let view = self.context.get_view();
        let Some(model) = get_settled_model(&view) else { return };
        self.record_source(|settings| {
            let Some(index) = settings.pending_sources.iter().position(|(_, other)| *other == model) else { return };
            let request = settings.pending_sources.drain(..=index).next_back().map(|(request, _)| request);
            replace_source_models(settings, model);
            let earlier_request = std::mem::replace(&mut settings.model, request);
            retain_draining_source(settings, &view, earlier_request.as_ref());
            settings.replaced_model = settings.replaced_model.take().or(earlier_request);
            (settings.is_model_copy, settings.may_be_model_copy) = (false, false);
            *self.source_mismatch.lock() = None;
            self.publish_source_state(SourceState::Settled(model));
        });
    }

    /// Opens the pending sources of an earlier run once the cluster needs them, and adopts each that gets served.
    pub(super) fn resume_pending_sources(self: &Arc<Self>) {
        self.adopt_served_source();
        for (request, model) in self.context.data_directory.get_settings().pending_sources {
            let supply = self.clone();
            tokio::spawn(async move {
                if supply
                    .context
                    .control
                    .watch_view()
                    .wait_for(|view| view.find_workload(model).is_some())
                    .await
                    .is_ok()
                {
                    supply.reopen_or_warn(&request).await;
                }
            });
        }
        let supply = self.clone();
        tokio::spawn(async move {
            let adopt_source = async |_| {
                supply.adopt_served_source();
                Ok(())
            };
            supply.context.follow_view(get_settled_model, adopt_source).await;
        });
    }

    /// A full disk does not stop the node: `update` takes effect, and is stored with the next write that succeeds.
    pub(super) fn record_source(&self, update: impl FnOnce(&mut Settings)) {
        if let Err(error) = self.context.data_directory.update_settings(update) {
            tracing::warn!("cannot store the model source: {error:#}");
        }
    }
}

/// The model that is both served and requested.
fn get_settled_model(view: &ControlView) -> Option<ContentHash> {
    let requested = view.requested_workload.as_ref()?;
    view.workload.as_ref().map(|served| served.model).filter(|model| *model == requested.model)
}
