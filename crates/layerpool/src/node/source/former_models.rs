//! A merge of forked histories can request content that this node's source no longer has. The source reloads it then.
//!
//! Every command or reload that changes the model raises `ControlView::model_revision` of the new model, and a reload
//! also that of the replaced one. So a later `layerpool model set` or another source's reload never matches a
//! `FormerModel`, and one reload is not repeated within a history.

use super::ShardSupply;
use crate::node::{
    data_directory::{FormerModel, Settings},
    names::is_removed,
};
use layerpool_control::{ControlView, WorkloadRequest};
use layerpool_membership::MemberState;
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, SourceState};
use std::{sync::Arc, time::Duration};

const MAX_FORMER_MODEL_COUNT: usize = 64;
/// A reload would cancel the request of a merge that is in progress, which may have other options.
const MERGE_DELAY: Duration = Duration::from_secs(3);

/// Records that the source of `settings.model` had the hash `model`, whose revision was `model_revision`.
pub(super) fn record_former_model(settings: &mut Settings, model: ContentHash, model_revision: u64) {
    let Some(request) = &settings.model else { return };
    let (former, records) =
        (FormerModel { source: request.source.clone(), model, model_revision }, &mut settings.former_models);
    records.retain(|other| *other != former);
    records.push(former);
    records.drain(..records.len().saturating_sub(MAX_FORMER_MODEL_COUNT));
}

/// Makes `model` the only element of `settings.source_models`, and records the others as former ones.
pub(super) fn replace_source_models(settings: &mut Settings, model: ContentHash) {
    for former_model in std::mem::replace(&mut settings.source_models, vec![model]) {
        if former_model != model {
            record_former_model(settings, former_model, 0);
        }
    }
}

impl ShardSupply {
    pub(super) async fn reload_former_models(self: Arc<Self>) {
        let select_request = |view: &ControlView| {
            let leader = view.leader.filter(|_| view.is_confirmed)?;
            Some((leader, view.requested_workload.clone()?, view.request_revision, view.model_revision))
        };
        let reload_request = async |(_, workload, revision, model_revision): (_, Arc<Workload>, u64, u64)| {
            let model = workload.model;
            while let Some(source) = self.find_former_source(model, model_revision) {
                tokio::time::sleep(MERGE_DELAY).await;
                if let Some(current) = self.find_current_workload(&source, model) {
                    let replaced = WorkloadRequest { revision, workload: Some(workload.clone()) };
                    let reloaded = workload.replace_model(&current);
                    tracing::info!("{source} no longer has the requested content, so the cluster reloads it");
                    let submit_request = || self.context.control.reload_model(reloaded.clone(), replaced.clone());
                    return self.commit_workload(submit_request).await.map(drop);
                }
            }
            Ok(())
        };
        self.context.follow_view(select_request, reload_request).await;
    }

    /// This node's source, if `model` is a former content of it, and nothing has selected `model` again.
    fn find_former_source(&self, model: ContentHash, model_revision: u64) -> Option<String> {
        let settings = self.context.data_directory.get_settings();
        let source = settings.model?.source;
        let is_record = |former: &FormerModel| former.source == source && former.model == model;
        if settings.source_models.last() == Some(&model) || !settings.former_models.iter().any(is_record) {
            return None;
        }
        let mut records = settings.former_models.iter().filter(|former| is_record(former));
        if model_revision == 0 || records.any(|former| former.model_revision == model_revision) {
            return Some(source);
        }
        // The history that has selected `model` may itself be discarded.
        self.record_source(|settings| settings.former_models.retain(|former| !is_record(former)));
        None
    }

    /// The present content of `source`, if it may replace `former_model` now.
    fn find_current_workload(&self, source: &str, former_model: ContentHash) -> Option<Workload> {
        let settings = self.context.data_directory.get_settings();
        let (model, parsed_source) = (*settings.source_models.last()?, source.parse().ok()?);
        let is_original = settings.model?.source == source && !settings.is_model_copy && !settings.may_be_model_copy;
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let has_other_source = members.iter().any(|(id, member)| {
            let may_have_model = match member.facts.source_state {
                SourceState::Opening => member.state != MemberState::Dead,
                state => state == SourceState::Settled(former_model),
            };
            may_have_model && *id != self.context.get_id() && !is_removed(&view, id)
        });
        let is_usable = is_original
            && model != former_model
            && !has_other_source
            && self.store.list_source_models().contains(&model)
            && !self.is_source_unpinned(&parsed_source)
            && (self.is_source_verified(&parsed_source) || self.has_same_weights(former_model, model));
        self.opened_workloads.lock().get(&model).filter(|_| is_usable).cloned()
    }
}
