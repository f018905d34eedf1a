//! A source whose hash has changed since the last start.
//!
//! A release that reads more of a model's files gives the same files another hash, and so does a corrected chat
//! template. The source then no longer provides the cluster's model, so the cluster must change to the new hash. Other
//! weights are followed only if a hub has just verified them: a file on disk may be damaged or half copied.

use super::{
    ShardSupply,
    former_models::{record_former_model, replace_source_models},
    stored_copy::SourceRole,
};
use crate::node::{data_directory::ModelRequest, defaults::resolve_cache_directory};
use layerpool_control::ControlView;
use layerpool_hub::{ModelCache, ModelSource};
use layerpool_model::ModelFile;
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, Manifest, ShardKey, ShardSource};
use std::{collections::BTreeMap, sync::Arc};

/// What shows whether an unpinned commit is the one that an earlier release served. Equal weights do not show it.
#[derive(Clone, Copy)]
pub(super) struct CommitEvidence {
    /// From `ModelFile::compute_former_hash`.
    former_model: ContentHash,
    /// From `ModelFile::has_earlier_records`.
    has_earlier_records: bool,
}

impl ShardSupply {
    /// The cluster's model, if this node's source seems to have supplied it. Earlier releases did not record that. A
    /// source's own metadata is not stored as a shard, and that of a model from another machine is. To be called before
    /// the source is opened.
    pub(super) fn infer_source_model(&self) -> Option<ContentHash> {
        let model = self.context.get_view().requested_workload.as_ref()?.model;
        let holdings = self.store.watch_holdings().borrow().durable.clone();
        let has_fetched = holdings.iter().any(|(hash, keys)| *hash == model && keys.contains(&ShardKey::Metadata));
        let manifests = self.store.list_manifests();
        let variant_count = manifests.keys().filter(|&&other| self.has_same_weights(model, other)).count();
        (variant_count == 1 || variant_count > 1 && !has_fetched).then_some(model)
    }

    /// Collects the input of `pin_earlier_source`. `manifest` is that of `file`. Blocks.
    pub(super) fn record_commit_evidence(&self, file: &ModelFile, manifest: &Manifest) -> anyhow::Result<()> {
        if file.has_unpinned_revision() && self.context.data_directory.get_settings().source_models.is_empty() {
            let (former_model, has_earlier_records) = (file.compute_former_hash(manifest)?, file.has_earlier_records());
            let evidence = CommitEvidence { former_model, has_earlier_records };
            self.commit_evidence.lock().entry(manifest.compute_hash()).or_insert(evidence);
        }
        Ok(())
    }

    /// Whether an earlier release read the unpinned commit whose hash is now `model` as `earlier_model`.
    fn is_earlier_commit(&self, model: ContentHash, earlier_model: ContentHash) -> bool {
        let evidence = self.commit_evidence.lock().get(&model).copied();
        model == earlier_model
            || evidence.is_some_and(|evidence| {
                evidence.former_model == earlier_model
                    || evidence.has_earlier_records && self.has_same_weights(earlier_model, model)
            })
    }

    /// An earlier release stored no pin when it used the Hugging Face cache without the hub, and no `source_models`.
    /// The cached commit, whose present hash is `model`, is pinned now if it is the one that supplied `earlier_model`.
    pub(super) async fn pin_earlier_source(
        &self,
        request: &ModelRequest,
        model: ContentHash,
        earlier_model: Option<ContentHash>,
    ) -> anyhow::Result<()> {
        if self.context.data_directory.get_settings().source_models.is_empty()
            && earlier_model.is_some_and(|earlier| self.is_earlier_commit(model, earlier))
            && self.unpinned_sources.lock().remove(&request.source.parse::<ModelSource>()?.to_string())
        {
            request.clone().read_workload(ModelCache::new(resolve_cache_directory()?)).await?;
        }
        Ok(())
    }

    /// Records that the source of `request` has the hash `model` now. The node may restart before a quorum exists.
    /// `earlier_model`, from `infer_source_model`, and `earlier_manifests` precede the opening of the source.
    pub(super) fn record_source_model(
        &self,
        request: &ModelRequest,
        model: ContentHash,
        earlier_model: Option<ContentHash>,
        earlier_manifests: &BTreeMap<ContentHash, Arc<Manifest>>,
    ) {
        self.record_source(|settings| {
            if settings.model.as_ref() != Some(request) {
                return;
            }
            // Earlier releases recorded no hash, but stored the manifest of each source that they opened.
            let has_changed =
                std::mem::take(&mut settings.has_changed_source) || !earlier_manifests.contains_key(&model);
            if settings.source_models.is_empty() && has_changed {
                settings.source_models.extend(earlier_model.filter(|&earlier| self.has_same_weights(earlier, model)));
            }
            settings.source_models.retain(|other| *other != model);
            settings.source_models.push(model);
        });
    }

    /// Opens a hub source without its records of verification, if `opened` has another hash than the source had. That
    /// replaces damaged files. Otherwise it returns `opened`.
    pub(super) async fn verify_changed_weights(
        self: &Arc<Self>,
        request: &ModelRequest,
        opened: Workload,
    ) -> anyhow::Result<Workload> {
        let (source, settings) = (request.source.parse()?, self.context.data_directory.get_settings());
        let is_unchanged = settings.source_models.iter().all(|&model| model == opened.model);
        if is_unchanged
            || !matches!(source, ModelSource::Hub { .. })
            || self.is_source_verified(&source)
            || self.is_source_unpinned(&source)
        {
            return Ok(opened);
        }
        tracing::warn!("the hash of {source} has changed, so its files are verified again");
        self.read_source(source, |_, model, _| {
            model.report_corruption();
            Ok(())
        })
        .await?;
        self.serve_source(request.clone()).await
    }

    pub(super) fn is_source_unpinned(&self, source: &ModelSource) -> bool {
        self.unpinned_sources.lock().contains(&source.to_string())
    }

    pub(super) fn is_source_verified(&self, source: &ModelSource) -> bool {
        self.verified_sources.lock().contains(&source.to_string())
    }

    /// Requests `reopened`, the present content of the source of `request`, if the cluster's model is an earlier content
    /// of that source. The cluster keeps its sessions, context and placement.
    pub(super) async fn follow_changed_source(
        &self,
        request: &ModelRequest,
        reopened: &Workload,
    ) -> anyhow::Result<()> {
        let is_earlier_content = |workload: &Workload| {
            let settings = self.context.data_directory.get_settings();
            settings.model.as_ref() == Some(request)
                && workload.model != reopened.model
                && settings.source_models.contains(&workload.model)
        };
        // A pending change to another model may yet be withdrawn.
        let is_decided = |view: &Arc<ControlView>| {
            let is_followed = |workload: &Workload| is_earlier_content(workload) || workload.model == reopened.model;
            view.requested_workload.as_deref().is_some_and(is_followed)
                || !view.workload.as_deref().is_some_and(is_earlier_content)
        };
        loop {
            let view = self.context.control.watch_view().wait_for(is_decided).await?.clone();
            let replaced = view.get_request();
            let Some(current) = replaced.workload.clone().filter(|current| is_earlier_content(current)) else { break };
            if self.is_source_unpinned(&request.source.parse()?) {
                let source = &request.source;
                self.report_mismatch(Some(format!(
                    "{source} is not used, since the Hugging Face cache has another commit; restart this node when the hub is reachable, or run `layerpool model set {source}`"
                )));
                return Ok(());
            }
            if !self.is_source_verified(&request.source.parse()?)
                && !self.has_same_weights(current.model, reopened.model)
            {
                let source = &request.source;
                self.report_mismatch(Some(format!(
                    "{source} is not used, since its weights have changed; restore it, or run `layerpool model set {source}`"
                )));
                return Ok(());
            }
            match self.resolve_source_role(request, reopened.model, &replaced).await? {
                SourceRole::Original => {}
                SourceRole::Copy => return Ok(()),
                SourceRole::Undecided => continue,
            }
            let workload = current.replace_model(reopened);
            if self.commit_workload(|| self.context.control.reload_model(workload.clone(), replaced.clone())).await? {
                tracing::info!("{} has changed, so the cluster reloads it", request.source);
                self.record_source(|settings| {
                    if settings.model.as_ref() == Some(request) {
                        record_former_model(settings, current.model, view.model_revision);
                    }
                });
                break;
            }
        }
        self.record_source(|settings| {
            if settings.model.as_ref() == Some(request) {
                replace_source_models(settings, reopened.model);
            }
        });
        Ok(())
    }

    pub fn has_same_weights(&self, first: ContentHash, second: ContentHash) -> bool {
        let manifests = self.store.list_manifests();
        manifests.get(&first).zip(manifests.get(&second)).is_some_and(|(first, second)| compare_weights(first, second))
    }
}

/// Returns whether the manifests are equal apart from their metadata.
pub(super) fn compare_weights(first: &Manifest, second: &Manifest) -> bool {
    let [first, second] =
        [first, second].map(|manifest| manifest.shards.iter().filter(|shard| shard.key != ShardKey::Metadata));
    first.eq(second)
}
