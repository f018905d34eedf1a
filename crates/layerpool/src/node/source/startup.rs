//! What `layerpool up` does with its `--model`, or with the stored one.

use super::{REOPEN_TIMEOUT, RETRY_DELAY, ShardSupply, apply_options, build_reopening_cache, build_unattended_cache};
use crate::node::data_directory::{ModelRequest, StartRequest};
use anyhow::{Context, anyhow};
use layerpool_control::{ControlError, ControlView, WorkloadRequest};
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, SourceState};
use std::sync::Arc;

impl ShardSupply {
    /// Serves the source that `layerpool up` was given, or else the stored one. Repeating the first command must not
    /// undo a later change of model, so `start` is `None` then. Fails only if the requested model cannot be opened.
    pub async fn resume_source(self: Arc<Self>, start: Option<StartRequest>) -> anyhow::Result<()> {
        self.resume_pending_sources();
        tokio::spawn(self.clone().reopen_draining_sources());
        let Some(start) = start else {
            if let Some((start, revision)) = self.context.data_directory.get_settings().unfinished_change {
                match self.run_change(&start, Some(revision)).await {
                    Ok(()) => return Ok(()),
                    Err(error) => tracing::warn!("the change to {} is abandoned: {error:#}", start.request.source),
                }
            }
            return match self.context.data_directory.get_settings().additional_copy {
                Some(copy) => tokio::try_join!(self.supply_stored_source(), self.supply_copy(&copy)).map(drop),
                None => self.supply_stored_source().await,
            };
        };
        if !start.is_copy {
            return self.run_change(&start, None).await;
        }
        match self.clone().reopen_used_source().await {
            Some(stored) => {
                self.record_source(|settings| settings.additional_copy = Some(start.request.clone()));
                tokio::try_join!(self.supply_source(&stored), self.supply_copy(&start.request)).map(drop)
            }
            None => {
                self.store_request(&start);
                self.publish_source_state(SourceState::Absent);
                self.supply_copy(&start.request).await
            }
        }
    }

    async fn supply_stored_source(self: &Arc<Self>) -> anyhow::Result<()> {
        let settings = self.context.data_directory.get_settings();
        match settings.model {
            Some(request) if settings.is_model_copy => self.supply_copy(&request).await,
            Some(request) if !self.is_superseded(&settings.source_models) || self.can_reopen_source(&request).await => {
                self.supply_source(&request).await?;
                if settings.may_be_model_copy { self.detect_stored_copy(&request).await } else { Ok(()) }
            }
            _ => {
                self.source_deadline.send_replace(None);
                self.publish_source_state(SourceState::Absent);
                Ok(())
            }
        }
    }

    /// Opens and returns the stored source if the cluster may depend on it, whatever becomes of a new one.
    async fn reopen_used_source(self: Arc<Self>) -> Option<ModelRequest> {
        let settings = self.context.data_directory.get_settings();
        let stored = settings.model.filter(|_| self.is_in_use(&settings.source_models))?;
        (self.can_reopen_source(&stored).await && self.reopen_or_warn(&stored).await).then_some(stored)
    }

    fn is_in_use(&self, models: &[ContentHash]) -> bool {
        let view = self.context.get_view();
        let has_chain = |model| view.chains.iter().any(|chain| chain.chain.model == model);
        models.iter().any(|&model| view.find_workload(model).is_some() || has_chain(model))
    }

    /// Whether the cluster has changed to another model since a source had the hashes `models`.
    fn is_superseded(&self, models: &[ContentHash]) -> bool {
        !models.is_empty() && self.context.get_view().requested_workload.is_some() && !self.is_in_use(models)
    }

    /// Whether the files of `request` are present or relayed. A download that the user has deleted is not repeated.
    pub(super) async fn can_reopen_source(&self, request: &ModelRequest) -> bool {
        let inspect_source = async { request.clone().read_workload(build_reopening_cache()?).await };
        let result =
            inspect_source.await.inspect_err(|error| tracing::warn!("cannot open {}: {error:#}", request.source));
        let Ok((workload, is_remote)) = result else { return false };
        let layer_bytes: u64 = workload.profile.layers.iter().map(|layer| layer.disk_bytes).sum();
        !is_remote || layer_bytes > self.disk_budget_bytes.saturating_sub(self.store.get_used_bytes())
    }

    fn store_request(&self, StartRequest { request, session_count, is_copy }: &StartRequest) {
        self.record_source(|settings| {
            (settings.model, settings.replaced_model) = (Some(request.clone()), None);
            (settings.is_model_copy, settings.may_be_model_copy) = (*is_copy, false);
            (settings.source_models, settings.unfinished_change) = (Vec::new(), None);
            (settings.is_session_count_omitted, settings.additional_copy) = (session_count.is_none(), None);
        });
        self.context.membership.update_facts(|facts| facts.has_model_request = !is_copy);
    }

    /// Keeps `start` in the settings until it has an outcome, so that `layerpool up` alone resumes it.
    /// `stored_revision` is that of the request which an interrupted change was to replace.
    async fn run_change(self: &Arc<Self>, start: &StartRequest, stored_revision: Option<u64>) -> anyhow::Result<()> {
        let store_change = |revision: Option<u64>| {
            self.record_source(|settings| settings.unfinished_change = revision.map(|value| (start.clone(), value)));
        };
        store_change(stored_revision.or(Some(self.context.get_view().get_request().revision)));
        // The stored source continues to open in the background if its hub is slow.
        _ = tokio::time::timeout(REOPEN_TIMEOUT, tokio::spawn(self.clone().reopen_used_source())).await;
        let replaced = self.wait_for_confirmed_view().await?.get_request();
        let result = if stored_revision.is_some_and(|revision| revision != replaced.revision) {
            Err(anyhow!("the cluster's model was set after the change began"))
        } else {
            store_change(Some(replaced.revision));
            self.change_source(start, replaced).await
        };
        store_change(None);
        result
    }

    /// Requests another model or other options, as `layerpool model set` does. A change that does not fit waits, since
    /// the other machines may be starting too.
    async fn change_source(self: &Arc<Self>, start: &StartRequest, replaced: WorkloadRequest) -> anyhow::Result<()> {
        let (request, session_count) = (&start.request, start.session_count);
        let Some(current) = replaced.workload.clone() else {
            // `layerpool up` alone, as the service runs it, then resumes an interrupted download.
            self.store_request(start);
            return self.supply_source(request).await;
        };
        let resolved =
            ModelRequest { session_count: session_count.unwrap_or(current.session_count), ..request.clone() };
        let opened = self.open_at_start(&resolved, Some(&replaced)).await;
        self.source_deadline.send_replace(None);
        let workload =
            opened.and_then(|opened| apply_options(opened, Some(&current), session_count, request.context_tokens));
        self.request_at_start(request, workload, replaced).await?;
        self.record_source(|settings| {
            settings.replaced_model = Some(request.clone());
            settings.is_session_count_omitted = session_count.is_none();
        });
        Ok(())
    }

    /// Opens the stored source. It is requested if the cluster has no model, and followed if it has changed.
    async fn supply_source(self: &Arc<Self>, request: &ModelRequest) -> anyhow::Result<()> {
        let (earlier_model, earlier_manifests) = (self.infer_source_model(), self.store.list_manifests());
        let first_request = self.context.get_view().requested_workload.is_none().then(WorkloadRequest::default);
        let open_source = async {
            self.verify_changed_weights(request, self.open_at_start(request, first_request.as_ref()).await?).await
        };
        let opened = open_source.await;
        self.source_deadline.send_replace(None);
        if let Ok(workload) = &opened {
            if let Err(error) = self.pin_earlier_source(request, workload.model, earlier_model).await {
                tracing::warn!("cannot pin the commit of {}: {error:#}", request.source);
            }
            self.record_source_model(request, workload.model, earlier_model, &earlier_manifests);
        }
        let state = opened.as_ref().map_or(SourceState::Absent, |workload| SourceState::Settled(workload.model));
        match (self.wait_for_confirmed_view().await?.requested_workload.is_some(), opened) {
            (false, opened) => self.request_at_start(request, opened, WorkloadRequest::default()).await?,
            (true, Ok(workload)) => self.follow_changed_source(request, &workload).await?,
            (true, Err(error)) => tracing::warn!("{error:#}; continuing with the shards that the cluster has"),
        }
        self.publish_source_state(state);
        Ok(())
    }

    /// If the source is to replace the request `replaced`, a download waits until enough machines have joined.
    pub(super) async fn open_at_start(
        self: &Arc<Self>,
        request: &ModelRequest,
        replaced: Option<&WorkloadRequest>,
    ) -> anyhow::Result<Workload> {
        let open_source = async {
            let (workload, is_remote) = request.clone().read_workload(build_unattended_cache()?).await?;
            if let Some(replaced) = replaced.filter(|_| is_remote) {
                let (inherited, session_count) = (replaced.workload.as_deref(), Some(request.session_count));
                let workload = apply_options(workload.clone(), inherited, session_count, request.context_tokens)?;
                self.wait_for_capacity(&workload, replaced).await?;
            } else if is_remote {
                self.wait_for_update_capacity(request, &workload).await?;
            }
            if !is_remote
                && let Some(model) = self.find_member_model(request).filter(|_| replaced.is_none())
                && let Some(model) = self.serve_local_copy(request, model).await?
                // The hub may just have replaced damaged bytes that the samples do not read.
                && !self.is_source_verified(&request.source.parse()?)
            {
                return Ok(Workload { model, ..workload });
            }
            self.serve_source(request.clone()).await
        };
        open_source.await.with_context(|| format!("cannot open {}", request.source))
    }

    /// The hash that `request` last had, if it is the stored source and may be a copy, which must not be hashed whole.
    fn find_member_model(&self, request: &ModelRequest) -> Option<ContentHash> {
        let settings = self.context.data_directory.get_settings();
        let requested_model = self.context.get_view().requested_workload.as_ref().map(|workload| workload.model);
        let is_stored = settings.may_be_model_copy && settings.model.as_ref() == Some(request);
        settings.source_models.last().copied().or(requested_model).filter(|_| is_stored)
    }

    /// Commits the workload that was opened for `request`, unless another command has replaced `replaced` meanwhile.
    pub(super) async fn request_at_start(
        &self,
        request: &ModelRequest,
        opened: anyhow::Result<Workload>,
        replaced: WorkloadRequest,
    ) -> anyhow::Result<()> {
        if !self.context.get_view().get_request().is_later_than(&replaced) {
            let workload = opened?;
            if let Err(error) = self.add_pending_source(request, workload.model) {
                tracing::warn!("a restart forgets {}, since it cannot be stored: {error:#}", request.source);
            }
            let model = workload.model;
            if self.commit_workload(|| self.context.control.set_model(workload.clone(), replaced.clone())).await? {
                self.commit_source_change(request, &workload, &replaced).await;
                self.publish_source_state(SourceState::Settled(model));
                self.adopt_served_source();
                return Ok(());
            }
            self.remove_pending_source(request);
        }
        tracing::warn!("{} was not requested, since another command has set the model", request.source);
        self.publish_source_state(SourceState::Absent);
        Ok(())
    }

    /// Repeats `submit_request` until a quorum exists. Returns `false` if another command has set the model.
    pub(super) async fn commit_workload<F: Future<Output = Result<(), ControlError>>>(
        &self,
        submit_request: impl Fn() -> F,
    ) -> anyhow::Result<bool> {
        loop {
            match submit_request().await {
                Ok(()) => return Ok(true),
                Err(ControlError::Refused(_)) => return Ok(false),
                Err(ControlError::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Returns whether the source could be opened.
    pub(super) async fn reopen_or_warn(self: &Arc<Self>, request: &ModelRequest) -> bool {
        let result = self.open_at_start(request, None).await;
        result.inspect_err(|error| tracing::warn!("{error:#}")).is_ok()
    }

    pub(super) async fn wait_for_confirmed_view(&self) -> anyhow::Result<Arc<ControlView>> {
        Ok(self.context.control.watch_view().wait_for(|view| view.is_confirmed).await?.clone())
    }

    /// Logs `mismatch`, and shows it in every node's status.
    pub(super) fn report_mismatch(&self, mismatch: Option<String>) {
        if std::mem::replace(&mut *self.source_mismatch.lock(), mismatch.clone()) != mismatch {
            mismatch.inspect(|text| tracing::warn!("{text}"));
        }
    }
}
