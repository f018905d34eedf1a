//! A joining machine's own copy of the cluster's model, from which it reads its shards instead of fetching them.

use super::{REOPEN_TIMEOUT, RETRY_DELAY, ShardSupply, build_unattended_cache};
use crate::node::{data_directory::ModelRequest, defaults::DEFAULT_SESSION_COUNT};
use layerpool_control::{ControlView, WorkloadRequest};
use layerpool_membership::MemberState;
use layerpool_planner::Workload;
use layerpool_store::Priority;
use layerpool_types::{ContentHash, ShardSet};
use std::sync::Arc;
use tokio::time::Instant;

impl ShardSupply {
    /// Supplies the weights of `request` to each model of the cluster that has them. It becomes the cluster's model only
    /// if there is none, and no other machine is about to request one.
    pub(super) async fn supply_copy(self: &Arc<Self>, request: &ModelRequest) -> anyhow::Result<()> {
        self.request_first_model(request).await?;
        let select_workloads = |view: &ControlView| Some((view.workload.clone()?, view.requested_workload.clone()?));
        let compare_copy = async |(served, requested): (Arc<Workload>, Arc<Workload>)| {
            self.source_deadline.send_replace(Some(Instant::now() + REOPEN_TIMEOUT));
            let result = self.match_workloads(request, &served, &requested).await;
            self.source_deadline.send_replace(None);
            let (source, name) = (&request.source, &requested.profile.name);
            let mismatch = match result {
                Ok(true) => None,
                Ok(false) => Some(format!(
                    "{source} is not used, since its weights differ from those of {name}; `layerpool model set` changes the model"
                )),
                Err(error) => Some(format!("{source} is not used: {error:#}")),
            };
            // A `layerpool model set` on this node may have replaced the copy.
            let is_copy = || self.context.data_directory.get_settings().is_model_copy;
            let is_used = mismatch.is_none();
            self.report_mismatch(mismatch.filter(|_| is_copy()));
            // Samples miss small differences, which show when a shard is read.
            let mut loss_counts = self.store.watch_loss_count();
            let is_supplied = |model: &ContentHash| self.store.list_source_models().contains(model);
            while is_used && (is_supplied(&served.model) || is_supplied(&requested.model)) {
                loss_counts.changed().await?;
            }
            if is_used && is_copy() {
                self.report_mismatch(Some(format!("a part of {source} is not used, since it differs from {name}")));
            }
            Ok(())
        };
        self.context.follow_view(select_workloads, compare_copy).await;
        Ok(())
    }

    async fn request_first_model(self: &Arc<Self>, request: &ModelRequest) -> anyhow::Result<()> {
        if self.context.get_view().requested_workload.is_none() && self.wait_for_other_requests().await? {
            let replaced = WorkloadRequest::default();
            let opened = self.open_at_start(request, Some(&replaced)).await;
            if self.wait_for_other_requests().await? {
                return self.request_at_start(request, opened, replaced).await;
            }
        }
        let has_options = request.session_count != DEFAULT_SESSION_COUNT
            || request.context_tokens.is_some()
            || request.forced_placement.is_some();
        if has_options {
            tracing::warn!("with --join, --sessions, --context and --placement are ignored; use `layerpool model set`");
        }
        Ok(())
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

    /// Returns whether the copy has the weights of either workload.
    async fn match_workloads(
        self: &Arc<Self>,
        request: &ModelRequest,
        served: &Workload,
        requested: &Workload,
    ) -> anyhow::Result<bool> {
        // Nobody may be left to send the served model's manifest, while the requested one has a source.
        let is_served_known =
            served.model != requested.model && self.store.list_manifests().contains_key(&served.model);
        let has_served = is_served_known && self.match_workload(request, served).await?;
        self.exchange.fetch_shards(requested.model, &ShardSet::new(), Priority::Foreground, |_, _| {}).await?;
        Ok(self.match_workload(request, requested).await? || has_served)
    }

    async fn match_workload(self: &Arc<Self>, request: &ModelRequest, workload: &Workload) -> anyhow::Result<bool> {
        let is_supplied = || self.store.list_source_models().contains(&workload.model);
        if is_supplied() {
            return Ok(true);
        }
        let (own, is_remote) = request.clone().read_workload(build_unattended_cache()?).await?;
        let list_sizes =
            |workload: &Workload| Vec::from_iter(workload.profile.layers.iter().map(|layer| layer.disk_bytes));
        if !is_remote {
            self.serve_local_copy(request, workload.model).await?;
        } else if list_sizes(&own) == list_sizes(workload) {
            self.source_deadline.send_replace(None);
            self.serve_source(request.clone()).await?;
        }
        if is_supplied() {
            tracing::info!("{} supplies the weights of {}", request.source, workload.profile.name);
        }
        Ok(is_supplied())
    }

    /// Serves the source of `request` if samples of it match the weights of `model`, and returns the hash that it has
    /// with its own metadata. This saves hashing the whole source: each shard is verified when it is read.
    pub(super) async fn serve_local_copy(
        self: &Arc<Self>,
        request: &ModelRequest,
        model: ContentHash,
    ) -> anyhow::Result<Option<ContentHash>> {
        let Some(manifest) = self.store.list_manifests().remove(&model) else { return Ok(None) };
        let request = request.clone();
        self.read_source(request.source.parse()?, move |supply, model, _| {
            let manifest = Arc::new(model.replace_metadata_shard(Arc::unwrap_or_clone(manifest))?);
            if !model.matches_manifest(&manifest)? {
                return Ok(None);
            }
            supply.add_source(&request, manifest.clone(), model)?;
            Ok(Some(manifest.compute_hash()))
        })
        .await
    }
}
