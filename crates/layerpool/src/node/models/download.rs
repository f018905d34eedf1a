//! Reads a source: downloads it if it is on a hub, and hashes it or compares it with a manifest.

use super::{
    ModelRequest, ShardSupply,
    selection::{HubAccess, SourceCondition, SourceKey},
};
use crate::node::defaults::resolve_cache_directory;
use anyhow::{bail, ensure};
use layerpool_hub::{ModelCache, ModelSource, inspect_model, open_model};
use layerpool_model::file_set::{LocalVariant, list_local_variants};
use layerpool_model::{Activity, MetadataEncoding, ModelFile, ModelHeader, ModelMetadata, ProgressCallback};
use layerpool_planner::Workload;
use layerpool_platform::IdleSleepBlock;
use layerpool_store::SourceHandle;
use layerpool_types::{Manifest, Progress, ShardKey, ShardSet, ShardSource, UpgradePhase};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// A download takes hours and is left unattended, so it outlasts a night without a connection.
pub(super) const HUB_OUTAGE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// After this long, status names the hub's error. The caller repeats the attempt.
const HEADER_OUTAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// An upgrade waits this long for a download that waits for its hub or for space.
const UPGRADE_STALL_SECONDS: u32 = 10;
/// And this long for a source whose reading makes no progress for another reason, or has yet to report any.
const UPGRADE_SILENCE_SECONDS: u32 = 30;
const HUB_WAIT_ACTIVITY: &str = "waiting for the hub";
const DISK_WAIT_ACTIVITY: &str = "waiting for free space on the model cache's full disk";

pub(super) type ProgressSlot = Mutex<Option<Progress>>;

/// How a source's weights are compared with a manifest. Whoever reads a shard verifies all of it in any case.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Comparison {
    /// Reads about 1%, and accepts all weights or none.
    Samples,
    /// Reads everything, unless the hashes of these files are cached.
    Hashes,
    /// Like `Hashes`. After a difference, a hub's files are verified again, which replaces the damaged ones.
    HashesWithRepair,
}

pub fn convert_progress(progress: layerpool_model::Progress) -> Progress {
    let activity = match progress.activity {
        Activity::Downloading => "downloading",
        Activity::Synthesizing => "synthesizing",
        Activity::Hashing => "hashing",
        Activity::Verifying => "verifying",
        Activity::WaitingForHub => HUB_WAIT_ACTIVITY,
        Activity::WaitingForDisk => DISK_WAIT_ACTIVITY,
    };
    Progress { activity: activity.to_owned(), done_bytes: progress.done_bytes, total_bytes: progress.total_bytes }
}

impl ShardSupply {
    /// The progress of the newest reading of a source.
    pub fn get_source_progress(&self) -> Option<Progress> {
        let mut slots = self.progress_slots.lock();
        slots.retain(|slot| slot.strong_count() > 0);
        slots.iter().rev().find_map(|slot| slot.upgrade()?.lock().clone())
    }

    /// Ends a command's `reading` of a source once that is stalled and delays an upgrade. Nobody may be waiting for the
    /// command, and nothing else ends it. An `up` delays no upgrade, and continues after it.
    pub async fn read_unless_stalled<T>(&self, reading: impl Future<Output = T>) -> anyhow::Result<T> {
        tokio::select! {
            output = reading => Ok(output),
            () = self.wait_for_stall() => {
                bail!("the source was stalled, so `layerpool upgrade` has ended the command; repeat it afterward")
            }
        }
    }

    async fn wait_for_stall(&self) {
        let (mut wait_seconds, mut silence_seconds, mut previous) = (0, 0, None);
        while wait_seconds < UPGRADE_STALL_SECONDS && silence_seconds < UPGRADE_SILENCE_SECONDS {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let phase = self.context.get_members().get(&self.context.get_id()).and_then(|own| own.facts.upgrade.phase);
            let is_awaited = phase == Some(UpgradePhase::Requested) && self.get_settings().unfinished_start.is_none();
            let progress = self.get_source_progress();
            let is_waiting = progress
                .as_ref()
                .is_some_and(|each| [HUB_WAIT_ACTIVITY, DISK_WAIT_ACTIVITY].contains(&&*each.activity));
            wait_seconds = if is_awaited && is_waiting { wait_seconds + 1 } else { 0 };
            silence_seconds = if is_awaited && progress == previous { silence_seconds + 1 } else { 0 };
            previous = progress;
        }
    }

    /// Like `ModelRequest::read_workload`, for a command that nobody waits for.
    pub(super) async fn inspect_request(&self, request: &ModelRequest) -> anyhow::Result<(Workload, bool)> {
        let (request, cache) = (request.clone(), self.build_cache(HUB_OUTAGE_TIMEOUT)?);
        layerpool_platform::release_mapped_code();
        tokio::task::spawn_blocking(move || request.inspect_through_cache(&cache)).await?
    }

    /// Opens `source`, which downloads it if it fits this node's disk budget, and calls `read` on a blocking thread.
    pub(super) async fn read_source<T: Send + 'static>(
        &self,
        source: ModelSource,
        omits_uncached_files: bool,
        local_variant: Option<LocalVariant>,
        read: impl FnOnce(ModelFile, ProgressCallback) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let slot = Arc::new(ProgressSlot::default());
        let cache = ModelCache { omits_uncached_files, local_variant, ..self.build_cache(HUB_OUTAGE_TIMEOUT)? };
        // The thread outlives a caller that is cancelled, and its progress must not.
        let weak_slot = Arc::downgrade(&slot);
        self.progress_slots.lock().push(weak_slot.clone());
        let data_directory = self.context.data_directory.clone();
        let open_and_read = move || {
            let report_progress =
                |progress| _ = weak_slot.upgrade().map(|slot| slot.lock().replace(convert_progress(progress)));
            let _sleep_block = matches!(source, ModelSource::Hub { .. }).then(|| {
                IdleSleepBlock::acquire_block().inspect_err(|error| tracing::info!("cannot block idle sleep: {error}"))
            });
            layerpool_platform::release_mapped_code();
            let file = open_model(&source, &cache, &report_progress)?.with_metadata_on_disk(data_directory.get_path());
            if file.is_remote() {
                tracing::info!("{source} does not fit this machine's disk, so its shards are read from the hub");
            }
            read(file, &report_progress)
        };
        let result = tokio::task::spawn_blocking(open_and_read).await?;
        layerpool_platform::release_free_heap();
        result
    }

    /// Adds the shards that the source shares with the model to the store. `None` if it has another shape.
    pub(super) async fn attach_source(
        &self,
        key: &SourceKey,
        comparison: Comparison,
    ) -> anyhow::Result<Option<SourceHandle>> {
        let rank_result = |result: &anyhow::Result<Option<SourceHandle>>| {
            let coverage = result.as_ref().ok()?.as_ref()?.get_coverage();
            let is_intact = SourceCondition::from(coverage) == SourceCondition::Intact;
            (coverage.missing_weight_count == 0).then_some(is_intact)
        };
        let mut best = self.attach_variant(key, comparison, None).await;
        // A new file or snapshot in a directory must not hide the one that was selected.
        if let Ok(ModelSource::Path(path)) = key.location.parse()
            && rank_result(&best) != Some(true)
        {
            let variants = tokio::task::spawn_blocking(move || list_local_variants(&path)).await?;
            for variant in variants {
                let result = self.attach_variant(key, comparison, Some(variant)).await;
                if rank_result(&result) > rank_result(&best) {
                    best = result;
                }
                if rank_result(&best) == Some(true) {
                    break;
                }
            }
        }
        best
    }

    async fn attach_variant(
        &self,
        key: &SourceKey,
        comparison: Comparison,
        variant: Option<LocalVariant>,
    ) -> anyhow::Result<Option<SourceHandle>> {
        let (source, manifest) = (key.location.parse::<ModelSource>()?, self.fetch_manifest(key.model).await?);
        let is_hub = matches!(source, ModelSource::Hub { .. });
        let mut omits_uncached_files = false;
        if is_hub {
            match self.check_hub_source(key, source.clone(), &manifest).await {
                Ok(true) => {}
                Ok(false) => return Ok(None),
                // The release that selected the model may have read fewer files, so the weights need no hub.
                Err(_) if self.has_cached_weights(source.clone(), &manifest).await? => omits_uncached_files = true,
                Err(error) => return Err(error),
            }
        }
        let mut may_repair = is_hub && !omits_uncached_files && comparison == Comparison::HashesWithRepair;
        loop {
            let (store, manifest) = (self.store.clone(), manifest.clone());
            let data_directory = self.context.data_directory.clone();
            let attach_file = move |file: ModelFile, report_progress: ProgressCallback| {
                let file = if has_prediction_layer(&manifest) { file } else { file.remove_prediction_layer()? };
                let file =
                    if lacks_vision_tower(file.get_header(), &manifest) { file.remove_vision_tower()? } else { file };
                let mut keys = list_matching_weights(&file, &manifest, comparison, report_progress)?;
                let encoding =
                    manifest.get_shard(ShardKey::Metadata).and_then(|shard| file.find_metadata_encoding(shard));
                if may_repair && keys.len() + usize::from(encoding.is_some()) < manifest.shards.len() {
                    file.report_corruption();
                    return Ok(None);
                }
                let Some(MetadataEncoding { bytes, is_incomplete }) = encoding else {
                    return Ok(Some(store.add_source(manifest, &keys, Arc::new(file))?));
                };
                let file = Arc::new(file.with_metadata_bytes(bytes).with_metadata_on_disk(data_directory.get_path()));
                if is_incomplete {
                    // The store keeps its copy, and status reports that the source has other metadata.
                    drop(store.add_source(manifest.clone(), &[ShardKey::Metadata].into(), file.clone())?);
                } else {
                    keys.insert(ShardKey::Metadata);
                }
                Ok(Some(store.add_source(manifest, &keys, file)?))
            };
            if let Some(handle) =
                self.read_source(source.clone(), omits_uncached_files, variant.clone(), attach_file).await?
            {
                return Ok(Some(handle));
            }
            may_repair = false;
        }
    }

    /// Returns whether `source` has the shape of `manifest`. Fails if opening it would start a download that
    /// `HubAccess` forbids.
    async fn check_hub_source(
        &self,
        key: &SourceKey,
        source: ModelSource,
        manifest: &Manifest,
    ) -> anyhow::Result<bool> {
        let cache = self.build_cache(HEADER_OUTAGE_TIMEOUT)?;
        let download_limit_bytes = cache.download_limit_bytes;
        let (ModelMetadata { header, .. }, is_remote) =
            tokio::task::spawn_blocking(move || inspect_model(&source, &cache)).await??;
        let has_shape = has_shard_sizes(&header, manifest);
        if has_shape && is_remote {
            // An outdated state may still select a model whose download the user has deleted.
            self.wait_for_confirmed_view().await?;
            let is_allowed = match self.list_assignments().get(key) {
                Some((_, HubAccess::Download)) => true,
                Some((_, HubAccess::Relay)) => header.count_weight_bytes() > download_limit_bytes,
                _ => false,
            };
            ensure!(is_allowed, "its download was deleted, and is not repeated while another model is requested");
        }
        Ok(has_shape)
    }

    /// Whether the files of `source` that are on this machine have the shape of `manifest`.
    async fn has_cached_weights(&self, source: ModelSource, manifest: &Manifest) -> anyhow::Result<bool> {
        let cache = ModelCache { omits_uncached_files: true, ..self.build_cache(Duration::ZERO)? };
        let result = tokio::task::spawn_blocking(move || inspect_model(&source, &cache)).await?;
        Ok(result.is_ok_and(|(metadata, _)| has_shard_sizes(&metadata.header, manifest)))
    }

    pub(super) fn build_cache(&self, hub_outage_timeout: Duration) -> anyhow::Result<ModelCache> {
        let download_limit_bytes =
            self.store.get_disk_budget().configured_bytes.saturating_sub(self.store.get_used_bytes());
        Ok(ModelCache { download_limit_bytes, hub_outage_timeout, ..ModelCache::new(resolve_cache_directory()?) })
    }
}

/// A source with a prediction layer also supplies the model that lacks it.
fn has_prediction_layer(manifest: &Manifest) -> bool {
    manifest.get_shard(ShardKey::Prediction).is_some()
}

/// A source with a vision tower also supplies the model that lacks it.
fn lacks_vision_tower(header: &ModelHeader, manifest: &Manifest) -> bool {
    let shard_bytes = manifest.get_shard(ShardKey::Embedding).map(|shard| shard.byte_count);
    header.config.vision.is_some() && shard_bytes == Some(header.count_table_bytes())
}

fn has_shard_sizes(header: &ModelHeader, manifest: &Manifest) -> bool {
    let weights = manifest.shards.iter().filter(|shard| shard.key != ShardKey::Metadata);
    let keys = header.shards.keys().filter(|&&key| key != ShardKey::Prediction || has_prediction_layer(manifest));
    let sizes = keys.map(|&key| match key {
        ShardKey::Embedding if lacks_vision_tower(header, manifest) => (key, header.count_table_bytes()),
        _ => (key, header.count_shard_bytes(key)),
    });
    weights.map(|shard| (shard.key, shard.byte_count)).eq(sizes)
}

/// Blocks.
fn list_matching_weights(
    file: &ModelFile,
    manifest: &Manifest,
    comparison: Comparison,
    report_progress: ProgressCallback,
) -> anyhow::Result<ShardSet> {
    let own_manifest = match comparison {
        _ if !has_shard_sizes(file.get_header(), manifest) => return Ok(ShardSet::new()),
        Comparison::Samples if !file.is_remote() => {
            let assumed = file.replace_metadata_shard(manifest.clone())?;
            if !file.matches_manifest(&assumed)? {
                return Ok(ShardSet::new());
            }
            assumed
        }
        _ => file.compute_manifest(report_progress)?,
    };
    let shards = manifest.shards.iter().filter(|shard| own_manifest.get_shard(shard.key) == Some(shard));
    Ok(shards.map(|shard| shard.key).filter(|&key| key != ShardKey::Metadata).collect())
}
