//! Earlier releases did not record whether a member's source is the cluster's or a copy. The other members' sources decide.

use super::{REOPEN_TIMEOUT, ShardSupply};
use crate::node::data_directory::ModelRequest;
use layerpool_control::WorkloadRequest;
use layerpool_membership::{Member, MemberMap};
use layerpool_types::{ContentHash, SourceState};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SourceRole {
    Original,
    Copy,
    /// The cluster's request has changed meanwhile.
    Undecided,
}

impl ShardSupply {
    /// Treats `request` as a copy once another member's source, which is not known as a copy, supplies the same model.
    /// Until then it is the only source that the cluster could follow.
    pub(super) async fn detect_stored_copy(self: &Arc<Self>, request: &ModelRequest) -> anyhow::Result<()> {
        let has_other_source = |members: &Arc<MemberMap>| {
            let Some(workload) = self.context.get_view().requested_workload.clone() else { return false };
            let mut others = members.iter().filter(|(id, _)| **id != self.context.get_id());
            others.any(|(_, Member { facts, .. })| {
                facts.has_model_request && facts.storage.source_models.contains(&workload.model)
            })
        };
        self.context.membership.watch_members().wait_for(has_other_source).await?;
        // A `layerpool model set` on this node may have replaced the source.
        if !self.context.data_directory.get_settings().may_be_model_copy {
            return Ok(());
        }
        self.record_source(|settings| {
            (settings.is_model_copy, settings.may_be_model_copy, settings.source_models) = (true, false, Vec::new());
        });
        self.context.membership.update_facts(|facts| facts.has_model_request = false);
        self.supply_copy(request).await
    }

    pub(super) fn publish_source_state(&self, state: SourceState) {
        self.context.membership.update_facts(|facts| facts.source_state = state);
    }

    /// Decides whether the source of `request`, whose hash has changed to `changed_model`, may replace `replaced`.
    /// Waits until every other member has opened its own source, and while one of them would request another hash.
    pub(super) async fn resolve_source_role(
        &self,
        request: &ModelRequest,
        changed_model: ContentHash,
        replaced: &WorkloadRequest,
    ) -> anyhow::Result<SourceRole> {
        if !self.context.data_directory.get_settings().may_be_model_copy {
            return Ok(SourceRole::Original);
        }
        self.publish_source_state(SourceState::Changed(changed_model));
        let (mut views, mut members) = (self.context.control.watch_view(), self.context.membership.watch_members());
        let mut warning_delay = std::pin::pin!(tokio::time::sleep(REOPEN_TIMEOUT));
        let (source, mut has_warned) = (&request.source, false);
        loop {
            if let Some(role) = self.find_source_role(changed_model, replaced) {
                self.report_mismatch(None);
                return Ok(role);
            }
            tokio::select! {
                result = views.changed() => result?,
                result = members.changed() => result?,
                () = &mut warning_delay, if !has_warned => {
                    has_warned = true;
                    self.report_mismatch(Some(format!(
                        "{source} has changed and may be a copy, so the model stays as it is; start every member, or run `layerpool model set {source}`"
                    )));
                }
            }
        }
    }

    fn find_source_role(&self, changed_model: ContentHash, replaced: &WorkloadRequest) -> Option<SourceRole> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let Some(current) = replaced.workload.as_ref().filter(|_| view.request_revision == replaced.revision) else {
            return Some(SourceRole::Undecided);
        };
        let others = view.nodes.iter().filter(|(id, record)| **id != self.context.get_id() && !record.is_removed);
        let mut states =
            others.map(|(id, _)| members.get(id).map_or(SourceState::Opening, |member| member.facts.source_state));
        if states.clone().any(|state| state == SourceState::Settled(current.model)) {
            return Some(SourceRole::Copy);
        }
        let permits_change = |state| match state {
            SourceState::Absent | SourceState::Settled(_) => true,
            SourceState::Changed(model) => model == changed_model,
            SourceState::Opening => false,
        };
        states.all(permits_change).then_some(SourceRole::Original)
    }
}
