//! Where this node's shards come from: peers, or a model source that it opens, serves and requests of the cluster.

mod download_check;
mod draining_sources;
mod durable_copies;
mod former_models;
mod local_copy;
mod metadata_change;
mod pending_sources;
mod preparation;
mod reattachment;
mod request_sources;
mod startup;
mod storage_facts;
mod stored_copy;
mod transient_sources;

use super::{
    context::NodeContext,
    data_directory::ModelRequest,
    defaults::{check_session_count, resolve_cache_directory, resolve_context_tokens},
};
use anyhow::{bail, ensure};
use download_check::DownloadShortfall;
use layerpool_api::Progress;
use layerpool_engine::build_profile;
use layerpool_hub::{ModelCache, ModelSource, inspect_model, open_model};
use layerpool_model::{Activity, ModelFile, ModelHeader, ModelMetadata, ProgressCallback};
use layerpool_planner::Workload;
use layerpool_platform::IdleSleepBlock;
use layerpool_store::{Holdings, Priority, ShardExchange, Store};
use layerpool_types::{ContentHash, NodeId, ShardKey};
use metadata_change::CommitEvidence;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{sync::watch, time::Instant};
use transient_sources::OpenSources;

/// How long after its start a node waits for its own source, before it fetches that source's shards from peers.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A download takes hours and is left unattended, so it outlasts a night without a connection.
const HUB_OUTAGE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

impl ModelRequest {
    /// Reads the model's header alone, and checks that the engine can run it as requested. Blocks.
    pub fn read_header_workload(&self) -> anyhow::Result<Workload> {
        Ok(self.inspect_source()?.0)
    }

    /// Like `read_header_workload`, and also returns whether the model's weights are still on a hub.
    pub fn inspect_source(&self) -> anyhow::Result<(Workload, bool)> {
        self.inspect_through_cache(&ModelCache::new(resolve_cache_directory()?))
    }

    fn inspect_through_cache(&self, cache: &ModelCache) -> anyhow::Result<(Workload, bool)> {
        let (header, is_remote) = inspect_model(&self.source.parse()?, cache)?;
        layerpool_platform::release_free_heap();
        Ok((self.build_workload(&header)?, is_remote))
    }

    /// The model hash is zero, since the weights have not been read.
    fn build_workload(&self, header: &ModelHeader) -> anyhow::Result<Workload> {
        let profile = build_profile(header)?;
        if let Some(stages) = &self.forced_placement {
            let (layer_count, expected_count) =
                (stages.iter().map(|stage| u64::from(stage.layer_count)).sum::<u64>(), profile.layers.len());
            ensure!(
                layer_count == expected_count as u64,
                "--placement has {layer_count} layers and the model has {expected_count}"
            );
            ensure!(stages.iter().all(|stage| stage.layer_count > 0), "--placement has a stage with layer_count 0");
        }
        Ok(Workload {
            model: ContentHash([0; 32]),
            context_tokens: resolve_context_tokens(self.context_tokens, profile.context_limit)?,
            profile: Arc::new(profile),
            session_count: check_session_count(self.session_count)?,
            forced_placement: self.forced_placement.clone(),
        })
    }

    async fn read_workload(self, cache: ModelCache) -> anyhow::Result<(Workload, bool)> {
        tokio::task::spawn_blocking(move || self.inspect_through_cache(&cache)).await?
    }
}

/// Gives `workload` the options that a command names, and otherwise those of `inherited`.
pub fn apply_options(
    workload: Workload,
    inherited: Option<&Workload>,
    session_count: Option<u32>,
    context_tokens: Option<u32>,
) -> anyhow::Result<Workload> {
    let context_limit = workload.profile.context_limit;
    let context_tokens = context_tokens.or(inherited.map(|other| other.context_tokens.min(context_limit)));
    Ok(Workload {
        session_count: check_session_count(session_count.unwrap_or(inherited.unwrap_or(&workload).session_count))?,
        context_tokens: resolve_context_tokens(context_tokens, context_limit)?,
        ..workload
    })
}

/// Only a command that names a source pins it without the hub. The cache of a stored source may have been cleared.
fn build_reopening_cache() -> anyhow::Result<ModelCache> {
    Ok(ModelCache { allows_offline_pin: false, ..ModelCache::new(resolve_cache_directory()?) })
}

fn build_unattended_cache() -> anyhow::Result<ModelCache> {
    Ok(ModelCache { hub_outage_timeout: HUB_OUTAGE_TIMEOUT, ..build_reopening_cache()? })
}

/// The text under which `source` is found again from any working directory.
pub fn format_absolute_source(source: &ModelSource) -> anyhow::Result<String> {
    Ok(match source {
        ModelSource::Path(path) => ModelSource::Path(std::path::absolute(path)?).to_string(),
        _ => source.to_string(),
    })
}

pub fn convert_progress(progress: layerpool_model::Progress) -> Progress {
    let activity = match progress.activity {
        Activity::Downloading => "downloading",
        Activity::Synthesizing => "synthesizing",
        Activity::Hashing => "hashing",
        Activity::Verifying => "verifying",
        Activity::WaitingForHub => "waiting for the hub",
        Activity::WaitingForDisk => "waiting for free space on the model cache's full disk",
    };
    Progress { activity: activity.to_owned(), done_bytes: progress.done_bytes, total_bytes: progress.total_bytes }
}

pub struct ShardSupply {
    context: NodeContext,
    pub store: Store,
    pub exchange: ShardExchange,
    disk_budget_bytes: u64,
    source_progress: Mutex<Option<Progress>>,
    /// Until then, or until it is `None`, the source of an earlier run may still appear in the store.
    source_deadline: watch::Sender<Option<Instant>>,
    download_shortfall: Mutex<Option<DownloadShortfall>>,
    /// Why the source that this node was given is not used.
    source_mismatch: Mutex<Option<String>>,
    /// The sources for which `ModelFile::is_verified` was true when they were last opened.
    verified_sources: Mutex<BTreeSet<String>>,
    /// The same for `ModelFile::has_unpinned_revision`.
    unpinned_sources: Mutex<BTreeSet<String>>,
    /// By the hash of an unpinned source, as of its first opening.
    commit_evidence: Mutex<BTreeMap<ContentHash, CommitEvidence>>,
    open_sources: Mutex<OpenSources>,
    /// The results of `serve_source`, by their hash.
    opened_workloads: Mutex<BTreeMap<ContentHash, Workload>>,
    /// The latest model that was requested and not served, and the members that had a source of it.
    request_sources: Mutex<Option<(ContentHash, BTreeSet<NodeId>)>>,
    /// Locked while a shard is decoded.
    decoded_metadata: tokio::sync::Mutex<BTreeMap<ContentHash, Weak<ModelMetadata>>>,
}

impl ShardSupply {
    pub fn start_service(
        context: NodeContext,
        store: Store,
        exchange: ShardExchange,
        disk_budget_bytes: u64,
    ) -> Arc<Self> {
        let supply = Arc::new(Self {
            context,
            store,
            exchange,
            disk_budget_bytes,
            source_progress: Mutex::default(),
            source_deadline: watch::Sender::new(Some(Instant::now() + REOPEN_TIMEOUT)),
            download_shortfall: Mutex::default(),
            source_mismatch: Mutex::default(),
            verified_sources: Mutex::default(),
            unpinned_sources: Mutex::default(),
            commit_evidence: Mutex::default(),
            open_sources: Mutex::default(),
            opened_workloads: Mutex::default(),
            request_sources: Mutex::default(),
            decoded_metadata: tokio::sync::Mutex::default(),
        });
        tokio::spawn(supply.clone().publish_holdings());
        tokio::spawn(supply.clone().publish_storage_facts());
        tokio::spawn(supply.clone().publish_model_preparation());
        tokio::spawn(supply.clone().maintain_copies());
        tokio::spawn(supply.clone().reattach_changed_source());
        tokio::spawn(supply.clone().reload_former_models());
        tokio::spawn(supply.clone().record_request_sources());
        supply
    }

    pub fn get_source_progress(&self) -> Option<Progress> {
        self.source_progress.lock().clone()
    }

    pub fn get_download_shortfall(&self) -> Option<DownloadShortfall> {
        self.download_shortfall.lock().clone()
    }

    /// Callers get the same copy for as long as one of them keeps it.
    pub async fn fetch_metadata(&self, model: ContentHash) -> anyhow::Result<Arc<ModelMetadata>> {
        self.wait_for_source().await;
        loop {
            self.exchange.fetch_shards(model, &[ShardKey::Metadata].into(), Priority::Foreground, |_, _| {}).await?;
            let mut reader = self.store.open_shard(model, ShardKey::Metadata)?;
            let verify_shard = move || std::io::copy(&mut reader, &mut std::io::sink());
            let byte_count = match tokio::task::spawn_blocking(verify_shard).await? {
                // The store has dropped the corrupt shard.
                Err(error) if error.kind() == std::io::ErrorKind::InvalidData => continue,
                byte_count => byte_count? as usize,
            };
            let mut decoded_metadata = self.decoded_metadata.lock().await;
            if let Some(metadata) = decoded_metadata.get(&model).and_then(Weak::upgrade) {
                return Ok(metadata);
            }
            let reader = self.store.open_shard(model, ShardKey::Metadata)?;
            let decode_shard = move || ModelMetadata::decode_stream(reader, byte_count).map(Arc::new);
            let metadata = tokio::task::spawn_blocking(decode_shard).await??;
            decoded_metadata.retain(|_, metadata| metadata.strong_count() > 0);
            decoded_metadata.insert(model, Arc::downgrade(&metadata));
            return Ok(metadata);
        }
    }

    async fn publish_holdings(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let mut holdings = self.store.watch_holdings();
        loop {
            let Holdings { durable, volatile, equivalent_models } = holdings.borrow_and_update().clone();
            self.context.membership.update_facts(|facts| {
                (facts.holdings, facts.volatile_holdings) = (durable, volatile);
                facts.equivalent_models = equivalent_models;
            });
            holdings.changed().await?;
        }
    }

    /// Opens a source for a change of model. A hub model that the pool cannot hold is refused before its download.
    pub async fn open_source(
        self: &Arc<Self>,
        request: ModelRequest,
        inherited: Option<&Workload>,
    ) -> anyhow::Result<Workload> {
        let (workload, is_remote) = request.clone().read_workload(ModelCache::new(resolve_cache_directory()?)).await?;
        let workload = apply_options(workload, inherited, Some(request.session_count), request.context_tokens)?;
        if is_remote && let Some(shortfall) = self.find_download_shortfall(&workload).await {
            bail!("{}", shortfall.explanation);
        }
        self.serve_source(request).await
    }

    /// Waits until the source is open again, has failed to open, or is overdue.
    async fn wait_for_source(&self) {
        let mut deadlines = self.source_deadline.subscribe();
        let Some(deadline) = *deadlines.borrow() else { return };
        _ = tokio::time::timeout_at(deadline, deadlines.wait_for(Option::is_none)).await.is_ok();
    }

    /// Downloads the model if it fits this node's disk budget, hashes it, and lets peers fetch its shards from this node.
    async fn serve_source(self: &Arc<Self>, request: ModelRequest) -> anyhow::Result<Workload> {
        self.read_source(request.source.parse()?, move |supply, model, report_progress| {
            let source = &request.source;
            if model.is_remote() {
                tracing::info!("{source} does not fit this machine's disk, so its shards are read from the hub");
            }
            let manifest = Arc::new(model.compute_manifest(report_progress)?);
            // Unlike the header that `inspect_model` read from a hub, this one is verified.
            let workload = Workload { model: manifest.compute_hash(), ..request.build_workload(model.get_header())? };
            supply.record_commit_evidence(&model, &manifest)?;
            supply.add_source(&request, manifest, model)?;
            supply.opened_workloads.lock().insert(workload.model, workload.clone());
            Ok(workload)
        })
        .await
    }

    /// Opens `source`, which downloads it if it fits this node's disk budget, and calls `read` on a blocking thread.
    async fn read_source<T: Send + 'static>(
        self: &Arc<Self>,
        source: ModelSource,
        read: impl FnOnce(&Self, ModelFile, ProgressCallback) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let supply = self.clone();
        let open_blocking = move || {
            let report_progress = |progress| *supply.source_progress.lock() = Some(convert_progress(progress));
            let download_limit_bytes = supply.disk_budget_bytes.saturating_sub(supply.store.get_used_bytes());
            let cache = ModelCache { download_limit_bytes, ..build_unattended_cache()? };
            let _sleep_block = matches!(source, ModelSource::Hub { .. }).then(|| {
                IdleSleepBlock::acquire_block().inspect_err(|error| tracing::info!("cannot block idle sleep: {error}"))
            });
            let model = open_model(&source, &cache, &report_progress)?;
            for (sources, is_member) in [
                (&supply.verified_sources, model.is_verified()),
                (&supply.unpinned_sources, model.has_unpinned_revision()),
            ] {
                match is_member {
                    true => sources.lock().insert(source.to_string()),
                    false => sources.lock().remove(&source.to_string()),
                };
            }
            read(&supply, model, &report_progress)
        };
        let result = tokio::task::spawn_blocking(open_blocking).await?;
        *self.source_progress.lock() = None;
        layerpool_platform::release_free_heap();
        result
    }
}
