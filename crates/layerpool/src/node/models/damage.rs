//! Models that were selected offline from a hub's files, which later failed the hub's checksums.
//!
//! The node that has the source gossips the model's hash, so that no node routes a request to it. It then selects the
//! verified files of the same commit, which are what the command named.

use super::{ModelOptions, ModelRequest, ShardSupply, former_defaults::find_former_selection, selection::SourceKey};
use crate::node::context::NodeContext;
use anyhow::{Context, ensure};
use layerpool_control::{AddedModel, ControlView, ModelSelection, RetainedModel, SelectedSource, SelectionChange};
use layerpool_hub::{FileVerdict, ModelSource, verify_cached_files};
use layerpool_membership::MemberMap;
use layerpool_types::{ContentHash, NodeId};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Each damaged model, and the node that found the damage. The settings stand in for a node without gossip.
pub fn list_damaged_models(context: &NodeContext, members: &MemberMap) -> BTreeMap<ContentHash, NodeId> {
    let mut models = context.data_directory.get_settings().models.damaged_models;
    models.retain(|(_, finder)| *finder == context.get_id() || !members.contains_key(finder));
    let others = members.iter().filter(|(id, _)| **id != context.get_id());
    let announced =
        others.flat_map(|(&id, member)| member.facts.storage.damaged_models.iter().map(move |&hash| (hash, id)));
    announced.chain(models).collect()
}

impl ShardSupply {
    pub(super) fn describe_damaged_models(&self, view: &ControlView, members: &MemberMap) -> Vec<String> {
        let damaged = list_damaged_models(&self.context, members);
        let models = view.list_retained_models().into_iter().filter(|model| damaged.contains_key(&model.hash));
        let describe_model = |RetainedModel { hash, profile, .. }| {
            if find_former_selection(view, hash).is_some() {
                return format!(
                    "an earlier release stored a wrong default for {}, so it answers no request until its files are read \
                     again; if they are gone, run `layerpool model set SOURCE`",
                    profile.name
                );
            }
            format!(
                "{} was read from a file that fails the hub's checksum, so it answers no request until the intact file \
                 is downloaded and loaded",
                profile.name
            )
        };
        models.map(describe_model).collect()
    }

    /// Compares the unverified files of a hub source with the checksums that are known now. `None` after an error.
    pub(super) async fn verify_hub_files(&self, location: &str) -> Option<FileVerdict> {
        let (source, cache) = (location.parse().ok()?, self.build_cache(Duration::ZERO).ok()?);
        let result = tokio::task::spawn_blocking(move || verify_cached_files(&source, &cache)).await;
        layerpool_platform::release_free_heap();
        result.ok()?.ok()?
    }

    /// A command that reads `source` may have fetched the checksums of its repository, and is about to replace the
    /// damaged files. Returns a guard if there are any.
    pub(super) async fn verify_unverified_models(&self, source: &str) -> Option<Arc<()>> {
        let find_repository = |source: &str| match source.parse() {
            Ok(ModelSource::Hub { repository, .. }) => Some(repository),
            _ => None,
        };
        let (repository, mut guard) = (find_repository(source)?, None);
        for (location, model) in self.get_settings().unverified_models {
            if find_repository(&location).as_ref() == Some(&repository)
                && self.verify_hub_files(&location).await == Some(FileVerdict::Damaged)
            {
                guard = Some(self.replacement_guard.clone());
                self.report_damage(&SourceKey { location, model });
            }
        }
        guard
    }

    /// Records which model, if any, the unverified files of `location` hold.
    pub(super) fn record_unverified_model(&self, location: &str, model: Option<ContentHash>) {
        if self.get_settings().unverified_models.get(location) == model.as_ref() {
            return;
        }
        self.update_settings(|settings| match model {
            Some(model) => _ = settings.unverified_models.insert(location.to_owned(), model),
            None => _ = settings.unverified_models.remove(location),
        });
    }

    pub(super) fn report_damage(&self, key: &SourceKey) {
        tracing::warn!("the selected content of {} fails the hub's checksum", key.location);
        self.stop_answers(key.model);
    }

    /// No node routes a request to `model` until this one has replaced it.
    pub(super) fn stop_answers(&self, model: ContentHash) {
        self.update_settings(|settings| _ = settings.damaged_models.insert((model, self.context.get_id())));
        let models = self.get_settings().list_own_damaged_models(self.context.get_id());
        self.context.membership.update_facts(|facts| facts.storage.damaged_models = models);
    }

    pub(super) async fn replace_damaged_models(self: Arc<Self>) {
        loop {
            self.context.transport.get_clock().sleep_until_tick(CHECK_INTERVAL).await;
            let view = self.context.get_view();
            let mut models = list_damaged_models(&self.context, &self.context.get_members());
            if models.is_empty() && self.get_settings().damaged_models.is_empty() || !view.is_confirmed {
                continue;
            }
            let (retained, chains) = (view.list_retained_models(), view.iter_chains());
            let hashes = Vec::from_iter(
                retained.iter().map(|model| model.hash).chain(chains.map(|(_, chain)| chain.chain.model)),
            );
            models.retain(|hash, _| hashes.contains(hash));
            let (stored, id) = (self.get_settings().damaged_models, self.context.get_id());
            // Own entries may have been added since `models` was read.
            self.update_settings(|settings| {
                settings
                    .damaged_models
                    .retain(|entry| entry.1 == id && (hashes.contains(&entry.0) || !stored.contains(entry)));
                settings.damaged_models.extend(models.iter().map(|(&hash, &finder)| (hash, finder)));
            });
            for (hash, _) in models.into_iter().filter(|(_, finder)| *finder == id) {
                if let Err(error) = self.replace_model(hash).await {
                    tracing::warn!("cannot replace a damaged model: {error:#}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Replaces the selections of `damaged` that were made on this node, and keeps their options.
    async fn replace_model(self: &Arc<Self>, damaged: ContentHash) -> anyhow::Result<()> {
        let is_own = |source: &SelectedSource| source.node == self.context.get_id();
        let correcting_location = self.correcting_sources.lock().get(&damaged).cloned();
        let find_default = |view: &ControlView| {
            let selection = view.model.as_ref()?.get_requested().clone();
            Some(selection).filter(|old| {
                old.workload.model == damaged && old.source.as_ref().map_or(correcting_location.is_some(), is_own)
            })
        };
        let find_added = |view: &ControlView| {
            view.added_models.iter().find(|old| old.workload.model == damaged && is_own(&old.source)).cloned()
        };
        let view = self.context.get_view();
        let source = find_default(&view).map(|old| old.source).or(find_added(&view).map(|old| Some(old.source)));
        let is_left_to_command = Arc::strong_count(&self.replacement_guard) > 1;
        let location = match source.filter(|_| !is_left_to_command) {
            None => return Ok(()),
            Some(None) => correcting_location.clone().context("the model has no source")?,
            Some(Some(SelectedSource { location, .. })) => {
                let verdict = self.verify_hub_files(&location).await;
                ensure!(
                    verdict.is_some_and(|verdict| verdict != FileVerdict::Unverified),
                    "{location} has no known checksum"
                );
                location
            }
        };
        let request = ModelRequest { source: location, options: ModelOptions::default() };
        let opened = self.open_request(&request, None).await?;
        if opened.workload.model == damaged {
            // The damaged bytes are no part of the model.
            self.update_settings(|settings| settings.damaged_models.retain(|(hash, _)| *hash != damaged));
            return Ok(());
        }
        self.context.control.synchronize_view().await?;
        let view = self.context.get_view();
        let build_workload = |old: &layerpool_control::Workload| {
            let options = ModelOptions { forced_placement: old.forced_placement.clone(), ..ModelOptions::default() };
            options.build_workload(opened.workload.model, opened.workload.profile.clone(), Some(old)).map(Arc::new)
        };
        // The revisions directly follow their predecessors, so that a merge prefers any later command.
        let change = if let Some(old) = find_default(&view) {
            let replaced = view.get_latest_revision();
            let is_provisional = view.model.as_ref().is_some_and(|model| *model.get_confirmed() != old);
            let (revision, workload) = (replaced.build_successor(0, rand::random()), build_workload(&old.workload)?);
            let source = old.source.or(Some(opened.source.clone()));
            SelectionChange::Select {
                selection: ModelSelection { revision, workload, source, draft: old.draft },
                replaced,
                is_provisional,
            }
        } else if let Some(old) = find_added(&view) {
            SelectionChange::SetAddedModel(Arc::new(AddedModel {
                selection: Some((build_workload(&old.workload)?, old.source)),
                name: old.name,
                revision: view.get_added_revision().build_successor(0, rand::random()),
                first_revision: old.first_revision,
                known_revisions: [].into(),
            }))
        } else {
            return Ok(());
        };
        Ok(self.context.control.change_selection(change).await?)
    }
}
