//! Keeps exactly those sources open that `selection.rs` assigns to this node, and those of running commands.

use super::{
    ModelRequest, ShardSupply,
    download::Comparison,
    selection::{HubAccess, SourceCondition, SourceKey, SourceRole, assign_sources},
};
use anyhow::Context;
use layerpool_control::{ControlView, SelectedSource, Workload};
use layerpool_engine::build_profile;
use layerpool_hub::{FileVerdict, ModelSource};
use layerpool_store::{Priority, SourceHandle};
use layerpool_types::{ContentHash, Manifest, ShardSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// How long a node waits for its own source, before it fetches that source's shards from peers.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The delay doubles after each attempt, since a file may be missing or incomplete for a long time.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub(super) struct Source {
    state: SourceState,
    /// Each running command that has opened the source holds a clone.
    command_guard: Arc<()>,
    _task: AbortOnDropHandle<()>,
}

enum SourceState {
    Opening {
        deadline: Instant,
    },
    Unreadable(String),
    /// The source is closed, since it supplies nothing.
    Unused,
    Attached(SourceHandle),
}

/// A source that a command has hashed. It stays open while this value exists, and afterwards if it was selected.
pub struct OpenedModel {
    pub workload: Workload,
    pub source: SelectedSource,
    _guard: Arc<()>,
    _replacement_guard: Option<Arc<()>>,
}

impl SourceState {
    fn get_condition(&self) -> SourceCondition {
        match self {
            Self::Opening { .. } => SourceCondition::Opening,
            Self::Unreadable(error) => SourceCondition::Unreadable(error.clone()),
            Self::Unused => SourceCondition::OtherWeights,
            Self::Attached(handle) => handle.get_coverage().into(),
        }
    }

    fn count_weight_shards(&self) -> usize {
        if let Self::Attached(handle) = self { handle.get_coverage().supplied_weight_count } else { 0 }
    }
}

impl ShardSupply {
    /// Downloads and hashes the source of `request`, and lets peers fetch its shards from this node.
    pub async fn open_request(
        self: &Arc<Self>,
        request: &ModelRequest,
        inherited: Option<&Workload>,
    ) -> anyhow::Result<OpenedModel> {
        let replacement_guard = self.verify_unverified_models(&request.source).await;
        let (store, location) = (self.store.clone(), request.source.clone());
        let hash_source = self.read_source(request.source.parse()?, false, None, move |file, report_progress| {
            let manifest = Arc::new(file.compute_manifest(report_progress)?);
            let location = file.get_exact_source().map_or(location, String::from);
            let key = SourceKey { location, model: manifest.compute_hash() };
            // Unlike the header that `inspect_model` reads from a hub, this one is verified.
            let profile = build_profile(file.get_header())?;
            let keys = manifest.shards.iter().map(|shard| shard.key).collect();
            Ok((key, profile, store.add_source(manifest, &keys, Arc::new(file))?))
        });
        let (key, profile, handle) = self.read_unless_stalled(hash_source).await??;
        let is_unverified = self.verify_hub_files(&key.location).await == Some(FileVerdict::Unverified);
        self.record_unverified_model(&key.location, is_unverified.then_some(key.model));
        let workload = request.options.build_workload(key.model, profile.into(), inherited)?;
        let source =
            SelectedSource { node: self.context.get_id(), location: key.location.clone(), start_request: None };
        let mut guard = Arc::default();
        self.sources.send_modify(|sources| {
            guard = sources.get(&key).map(|source| source.command_guard.clone()).unwrap_or_default();
            sources.insert(key.clone(), self.start_source(key, SourceState::Attached(handle), Arc::clone(&guard)));
        });
        Ok(OpenedModel { workload, source, _guard: guard, _replacement_guard: replacement_guard })
    }

    pub(super) fn list_assignments(&self) -> BTreeMap<SourceKey, (SourceRole, HubAccess)> {
        assign_sources(&self.context.get_view(), &self.get_settings(), self.context.get_id())
    }

    pub(super) fn list_conditions(&self) -> Vec<(SourceKey, SourceRole, SourceCondition)> {
        let add_condition = |(key, role)| {
            let condition = self.sources.borrow().get(&key).map(|source| source.state.get_condition());
            (key, role, condition.unwrap_or(SourceCondition::Opening))
        };
        let kept = self.get_settings().open_sources.into_iter().map(|key| (key, SourceRole::Other));
        let assigned = self.list_assignments().into_iter().map(|(key, (role, _))| (key, role));
        BTreeMap::from_iter(kept.chain(assigned)).into_iter().map(add_condition).collect()
    }

    pub(super) async fn fetch_manifest(&self, model: ContentHash) -> anyhow::Result<Arc<Manifest>> {
        self.exchange.fetch_shards(model, &ShardSet::new(), Priority::Foreground, |_, _| {}).await?;
        self.store.find_manifest(model).context("the store has no manifest")
    }

    /// Waits until each source has been compared with `model`, or is overdue.
    pub(super) async fn wait_for_sources(self: &Arc<Self>, model: ContentHash) -> anyhow::Result<()> {
        self.reconcile_sources();
        let find_deadline = |sources: &BTreeMap<SourceKey, Source>| {
            let deadlines = sources.iter().filter_map(|(key, source)| match source.state {
                SourceState::Opening { deadline } if key.model == model => Some(deadline),
                _ => None,
            });
            deadlines.max()
        };
        // No comparison starts without the manifest.
        let start_time = Instant::now();
        self.fetch_manifest(model).await?;
        let mut sources = self.sources.subscribe();
        let Some(deadline) = find_deadline(&sources.borrow()) else { return Ok(()) };
        let wait_for_comparisons = sources.wait_for(|sources| find_deadline(sources).is_none());
        _ = tokio::time::timeout_at(deadline + start_time.elapsed(), wait_for_comparisons).await.is_ok();
        Ok(())
    }

    pub(super) async fn maintain_sources(self: Arc<Self>) {
        let (mut views, clock) = (self.context.control.watch_view(), self.context.transport.get_clock());
        loop {
            tokio::select! {
                Ok(()) = views.changed() => {}
                () = clock.sleep_until_tick(CHECK_INTERVAL) => {}
            }
            self.reconcile_sources();
            self.update_retention();
        }
    }

    pub fn reconcile_sources(self: &Arc<Self>) {
        self.sources.send_if_modified(|sources| {
            let previous_keys = Vec::from_iter(sources.keys().cloned());
            // A command ends after the view shows its commit, so the guards are read first.
            let guarded = sources.iter().filter(|(_, source)| Arc::strong_count(&source.command_guard) > 1);
            let guarded_keys = Vec::from_iter(guarded.map(|(key, _)| key.clone()));
            let assignments = self.list_assignments();
            let kept_keys =
                self.close_sources(sources, |key| assignments.contains_key(key) || guarded_keys.contains(key));
            for key in assignments.into_keys().chain(kept_keys) {
                let state = SourceState::Opening { deadline: Instant::now() + OPEN_TIMEOUT };
                sources.entry(key.clone()).or_insert_with(|| self.start_source(key, state, Arc::default()));
            }
            sources.keys().ne(&previous_keys)
        });
    }

    /// Closes the sources that are not `is_assigned`, except those that have this node's only copy of a shard of a
    /// retained model. Returns the keys of the sources that may have weights, which the next start examines again.
    fn close_sources(
        &self,
        sources: &mut BTreeMap<SourceKey, Source>,
        is_assigned: impl Fn(&SourceKey) -> bool,
    ) -> BTreeSet<SourceKey> {
        let (view, stored_keys) = (self.context.get_view(), self.get_settings().open_sources);
        if !view.is_confirmed {
            return BTreeSet::new();
        }
        let models = Vec::from_iter(view.iter_retained_selections().map(|model| model.hash));
        let mut keys = BTreeSet::from_iter(sources.keys().chain(&stored_keys).cloned());
        keys.retain(|key| {
            let state = sources.get(key).map(|source| &source.state);
            let handle = if let Some(SourceState::Attached(handle)) = state { Some(handle) } else { None };
            let may_have_weights =
                state.is_some_and(|state| state.count_weight_shards() > 0) || stored_keys.contains(key);
            if is_assigned(key) {
                return may_have_weights;
            }
            let mut shards = self.store.list_dependent_shards(key.model, handle, &models);
            // An open file that was deleted keeps its disk space.
            if handle.is_some_and(|handle| handle.get_coverage().is_detached) {
                shards.retain(|&(model, key)| !self.has_other_holder(model, key));
            }
            let is_needed = may_have_weights && (!shards.is_empty() || !view.is_confirmed_by_leader);
            if !is_needed {
                sources.remove(key);
            }
            is_needed
        });
        if keys != stored_keys {
            // A stalled disk must not block the readers of `sources`.
            let directory = self.context.data_directory.clone();
            directory.apply_settings(|settings| settings.models.open_sources.clone_from(&keys));
            tokio::spawn(async move {
                directory
                    .store_settings()
                    .await
                    .inspect_err(|error| tracing::warn!("cannot store the open sources: {error:#}"))
            });
        }
        keys
    }

    /// The committed state forgets a source with its selection, while its chains drain or its weights serve on.
    pub(super) async fn record_served_sources(self: Arc<Self>) {
        let select_source = |view: &ControlView| {
            let source = view.model.as_ref().filter(|_| view.is_confirmed)?.get_served()?.source.clone()?;
            (source.node == self.context.get_id()).then_some(source.location)
        };
        let is_used = |location: &String| {
            let is_open = |source: &Source| !matches!(source.state, SourceState::Unused);
            self.sources.borrow().iter().any(|(key, source)| key.location == *location && is_open(source))
        };
        let record_source = async |location| {
            let mut recorded = self.get_settings();
            recorded.add_served_source(location, is_used);
            self.update_settings(|settings| (settings.copy, settings.sources) = (recorded.copy, recorded.sources));
            Ok(())
        };
        self.context.follow_view(select_source, record_source).await;
    }

    fn start_source(self: &Arc<Self>, key: SourceKey, state: SourceState, command_guard: Arc<()>) -> Source {
        Source { state, command_guard, _task: AbortOnDropHandle::new(tokio::spawn(self.clone().maintain_source(key))) }
    }

    /// Compares the source with its model, and again after an error or a change of its files.
    async fn maintain_source(self: Arc<Self>, key: SourceKey) {
        // Opening a hub source again would download the files that the user has just deleted.
        let is_path = matches!(key.location.parse(), Ok(ModelSource::Path(_)));
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let (is_first_attempt, has_changed, has_failed) =
                match self.sources.borrow().get(&key).map(|source| &source.state) {
                    Some(SourceState::Opening { .. }) => (true, false, false),
                    Some(SourceState::Attached(handle)) => (false, is_path && handle.get_coverage().is_detached, false),
                    Some(SourceState::Unreadable(_)) => (false, false, true),
                    Some(SourceState::Unused) | None => return,
                };
            if has_changed || has_failed {
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            } else if !is_first_attempt {
                retry_delay = MIN_RETRY_DELAY;
                self.context.transport.get_clock().sleep_until_tick(CHECK_INTERVAL).await;
                continue;
            }
            let state = self.compare_source(&key, has_changed).await;
            let has_other_metadata = state.get_condition() == SourceCondition::OtherMetadata;
            self.sources.send_modify(|sources| {
                // The open file of a path that was deleted or replaced may be the last copy.
                let is_improved =
                    |source: &&mut Source| state.count_weight_shards() >= source.state.count_weight_shards();
                if let Some(source) = sources.get_mut(&key).filter(is_improved) {
                    source.state = state;
                }
            });
            if has_other_metadata {
                self.check_former_defaults(&key).await;
            }
        }
    }

    /// With `has_changed`, the files are known to have been written, and samples would miss small differences.
    async fn compare_source(&self, key: &SourceKey, has_changed: bool) -> SourceState {
        let role = self.list_assignments().get(key).map_or(SourceRole::Other, |(role, _)| *role);
        let is_copy = self.get_settings().copy.as_ref() == Some(&key.location);
        let comparison = match role {
            SourceRole::Selected => Comparison::HashesWithRepair,
            _ if is_copy && !has_changed => Comparison::Samples,
            _ => Comparison::Hashes,
        };
        let view = self.context.get_view();
        // A draft model changes no answer.
        let can_answer = view.find_workload(key.model).is_some()
            || view.added_models.iter().any(|model| model.workload.model == key.model);
        let is_checked = role == SourceRole::Selected && can_answer;
        let verdict = if is_checked { self.verify_hub_files(&key.location).await } else { None };
        // The download of the intact file may take hours.
        if verdict == Some(FileVerdict::Damaged)
            && self.get_settings().unverified_models.get(&key.location) == Some(&key.model)
        {
            self.report_damage(key);
        }
        let state = match self.attach_source(key, comparison).await {
            Ok(handle) => handle.map_or(SourceState::Unused, SourceState::Attached),
            Err(error) => SourceState::Unreadable(format!("{error:#}")),
        };
        if let (Some(verdict), SourceState::Attached(handle)) = (verdict, &state) {
            let coverage = handle.get_coverage();
            let is_unverified = verdict == FileVerdict::Unverified;
            let has_model = SourceCondition::from(coverage) == SourceCondition::Intact;
            self.record_unverified_model(&key.location, (is_unverified && has_model).then_some(key.model));
            // The location names a commit, whose verified files cannot have changed.
            if !is_unverified && coverage.missing_weight_count > 0 {
                self.report_damage(key);
            }
        }
        if state.count_weight_shards() == 0 {
            return if role == SourceRole::Other { SourceState::Unused } else { state };
        }
        let is_requested =
            self.context.get_view().requested_workload.as_ref().is_some_and(|other| other.model == key.model);
        if is_copy && (is_requested || role == SourceRole::Copy) {
            self.update_settings(|settings| settings.copied_model = Some(key.model));
        }
        state
    }
}
