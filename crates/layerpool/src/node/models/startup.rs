//! Selects the model that `layerpool up` has named. Unlike `model set`, it waits for a quorum and for enough machines.

use super::{ModelOptions, ModelRequest, ShardSupply, selection::UnfinishedStart};
use crate::node::names::DisplayNames;
use anyhow::{Context, bail};
use layerpool_control::{
    ControlError, ControlView, ModelSelection, Revision, SelectedSource, SelectionChange, Workload,
};
use layerpool_membership::MemberState;
use layerpool_types::ContentHash;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl ShardSupply {
    /// `request` is the `--model` of this start, which `ModelSettings::apply_start` has recorded. Fails only if a source
    /// that is to become the model cannot be opened.
    pub async fn run_start_request(self: Arc<Self>, request: Option<ModelRequest>) -> anyhow::Result<()> {
        let settings = self.get_settings();
        if let Some(start) = settings.unfinished_start {
            return self.finish_start(start).await;
        }
        let is_copy = |request: &ModelRequest| settings.copy.as_ref() == Some(&request.source);
        let Some(request) = request.or(settings.start_request.filter(is_copy)) else { return Ok(()) };
        if self.context.get_view().model.is_none() && self.wait_for_other_requests().await? {
            return self.finish_start(UnfinishedStart::new(request, Some(Revision::default()))).await;
        }
        if is_copy(&request) && request.options != ModelOptions::default() {
            tracing::warn!(
                "with --join, --sessions, --context, --draft and --placement are ignored; use `layerpool model set`"
            );
        }
        Ok(())
    }

    /// Changes the options of the cluster's first model, if it has none yet. Returns the resulting workload.
    pub async fn change_start_options(&self, options: &ModelOptions) -> anyhow::Result<Option<Workload>> {
        let _lock = self.start_lock.lock().await;
        let (view, members) = (self.context.get_view(), self.context.get_members());
        if view.model.is_some() {
            return Ok(None);
        }
        let Some(mut start) = self.get_settings().unfinished_start else {
            let requester = members.iter().find(|(_, member)| member.facts.has_model_request);
            let (id, _) = requester.context("the cluster has no model yet; name one")?;
            let name = DisplayNames::new(&view, &members).get_name(id);
            bail!("{name} has yet to download and select the cluster's first model; run this command on that machine");
        };
        start.options.session_count = options.session_count.or(start.options.session_count);
        start.options.context_tokens = options.context_tokens.or(start.options.context_tokens);
        start.options.draft = options.draft.clone().or(start.options.draft);
        let request = ModelRequest { source: start.request.source.clone(), options: start.options.clone() };
        let (workload, _) = request.read_workload().await?;
        self.context.data_directory.update_settings(|settings| settings.models.unfinished_start = Some(start))?;
        Ok(Some(workload))
    }

    /// Keeps `start` in the settings until it has an outcome.
    async fn finish_start(self: &Arc<Self>, start: UnfinishedStart) -> anyhow::Result<()> {
        let store_revision = |replaced| {
            self.update_settings(|settings| {
                settings.unfinished_start.get_or_insert(start.clone()).replaced = Some(replaced)
            });
            replaced
        };
        let start_time = SystemTime::now() - self.context.transport.get_clock().get_time();
        let mut replaced = store_revision(start.replaced.unwrap_or(self.context.get_view().get_latest_revision()));
        let view = self.wait_for_confirmed_view().await?;
        // This machine may have missed earlier commands while it was off, and later ones while it was cut off.
        if start.replaced.is_none() && view.get_latest_revision().get_time() < start_time {
            replaced = store_revision(view.get_latest_revision());
        }
        let (source, hash) = (&start.request.source, start.request.compute_hash());
        let may_be_forgotten = self.get_settings().committed_start != Some(hash);
        let result = match &view.model {
            Some(model) if may_be_forgotten && model.has_start_request(self.context.get_id(), hash) => Ok(true),
            _ => self.select_source(source, hash, replaced).await.with_context(|| format!("cannot open {source}")),
        };
        *self.download_shortfall.lock() = None;
        match result {
            Ok(is_selected) => {
                if !is_selected && start.replaced != Some(Revision::default()) {
                    tracing::warn!(
                        "{source} was not requested, since another command has set the model; `layerpool model set {source}` selects it"
                    );
                }
                let request = Some(start.request);
                self.update_settings(|settings| {
                    (settings.start_request, settings.unfinished_start) = (request, None);
                    settings.committed_start = is_selected.then_some(hash).or(settings.committed_start);
                });
                Ok(())
            }
            // The next start repeats the attempt, since there is no other model to serve.
            Err(error) if self.context.get_view().model.is_none() => Err(error),
            Err(error) => {
                self.update_settings(|settings| settings.unfinished_start = None);
                if start.replaced.is_none() && self.context.get_view().get_latest_revision() == replaced {
                    return Err(error);
                }
                tracing::warn!("the change to {source} is abandoned: {error:#}");
                Ok(())
            }
        }
    }

    /// Returns `false` if another command has replaced the revision `replaced`.
    async fn select_source(
        self: &Arc<Self>,
        source: &str,
        request_hash: ContentHash,
        replaced: Revision,
    ) -> anyhow::Result<bool> {
        let inherited = self.context.get_view().requested_workload.clone();
        let is_replaced = || self.context.get_view().get_latest_revision() != replaced;
        let get_options = || self.get_settings().unfinished_start.map(|start| start.options).unwrap_or_default();
        let apply_options = |Workload { model, profile, .. }: &Workload| {
            get_options().build_workload(*model, profile.clone(), inherited.as_deref())
        };
        if is_replaced() {
            return Ok(false);
        }
        let request = ModelRequest { source: source.to_owned(), options: get_options() };
        let (workload, is_remote) = self.inspect_request(&request).await?;
        while is_remote
            && !is_replaced()
            && let Some(shortfall) = self.find_download_shortfall(&apply_options(&workload)?).await
        {
            *self.download_shortfall.lock() = Some(shortfall);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        *self.download_shortfall.lock() = None;
        if is_replaced() {
            return Ok(false);
        }
        let opened = self.open_request(&request, None).await?;
        let _lock = self.start_lock.lock().await;
        let source = SelectedSource { start_request: Some(request_hash), ..opened.source.clone() };
        let mut selection = ModelSelection::new(replaced, apply_options(&opened.workload)?, Some(source));
        let _draft = self.select_draft(&mut selection, get_options().draft.as_deref()).await?;
        let change = SelectionChange::Select { selection, replaced, is_provisional: false };
        loop {
            match self.context.control.change_selection(change.clone()).await {
                Ok(()) => return Ok(true),
                Err(ControlError::Refused(_)) if is_replaced() => return Ok(false),
                Err(ControlError::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Waits while another member may be about to request the first model. Returns whether there still is none.
    async fn wait_for_other_requests(&self) -> anyhow::Result<bool> {
        loop {
            let (view, members) = (self.wait_for_confirmed_view().await?, self.context.get_members());
            let may_request = |id| {
                members.get(id).is_none_or(|member| {
                    let is_preparing = member.facts.model_preparation.is_some() && member.state != MemberState::Dead;
                    member.facts.has_model_request || is_preparing
                })
            };
            let is_admitted = view.nodes.contains_key(&self.context.get_id());
            let admitted = view.nodes.iter().filter(|(_, record)| !record.is_removed).map(|(id, _)| id);
            let mut others = admitted.chain(&view.voters).filter(|id| **id != self.context.get_id());
            if view.requested_workload.is_some() || is_admitted && !others.any(may_request) {
                return Ok(view.requested_workload.is_none());
            }
            _ = tokio::time::timeout(RETRY_DELAY, self.context.control.watch_view().wait_for(|other| *other != view))
                .await
                .is_ok();
        }
    }

    pub(super) async fn wait_for_confirmed_view(&self) -> anyhow::Result<Arc<ControlView>> {
        Ok(self.context.control.watch_view().wait_for(|view| view.is_confirmed).await?.clone())
    }
}
