//! Carries out the effects of one attempt: it fetches, reserves, loads and starts this node's part of a chain.

use super::{
    Worker,
    loading::check_expert_caches,
    stages::{serve_drafts, serve_embeddings, serve_stages},
};
use crate::node::models::slices::list_required_parts;
use crate::node::{
    fetch_check::find_fetch_problem,
    ledger::{Reservation, ResidentShard, ShardPart, StageBytes},
};
use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt};
use layerpool_control::worker::{Assignment, AttemptId, Effect, Event, TaskId};
use layerpool_engine::{EngineError, LoadedShard, StageModel, TextEncoder, build_profile, select_share_bytes};
use layerpool_model::{ModelHeader, ModelMetadata};
use layerpool_pipeline::{LoadedEncoder, StageResources};
use layerpool_planner::{MemoryCheck, check_chain, compute_vocabulary_bytes, get_share_resident_bytes};
use layerpool_store::Priority;
use layerpool_types::{DraftReplay, ExpertCacheStatus, ModelProfile, ShardKey, Stage};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

const FILL_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) type Effects = mpsc::UnboundedReceiver<Effect>;

#[derive(Clone)]
pub(super) struct EventSender(AttemptId, mpsc::UnboundedSender<(AttemptId, Event)>);

impl EventSender {
    pub fn send_event(&self, event: Event) {
        _ = self.1.send((self.0, event));
    }
}

/// Whatever uses the attempt's memory holds this.
struct HeldMemory {
    reservation: Reservation,
    /// Dropped after `reservation`.
    _release_notice: ReleaseNotice,
}

struct ReleaseNotice(EventSender);

impl Drop for ReleaseNotice {
    fn drop(&mut self) {
        self.0.send_event(Event::Released);
    }
}

struct FetchedModel {
    header: Arc<ModelHeader>,
    /// As this release computes it. The committed one may be older, and lack fields.
    profile: Arc<ModelProfile>,
    /// Kept while a chain serves, so that the API and later chains share its vocabulary. A drafter needs none.
    metadata: Option<Arc<ModelMetadata>>,
    draft_replay: Option<DraftReplay>,
}

pub(super) struct Attempt {
    pub worker: Arc<Worker>,
    pub events: EventSender,
    pub assignment: Arc<Assignment>,
    /// Shards of an older chain, kept resident until this attempt has its own reservation.
    inherited_shards: Vec<Arc<ResidentShard>>,
    memory: Option<Arc<HeldMemory>>,
}

impl Attempt {
    pub fn new(
        worker: Arc<Worker>,
        (id, events): (AttemptId, mpsc::UnboundedSender<(AttemptId, Event)>),
        assignment: Arc<Assignment>,
        inherits_shards: bool,
    ) -> Self {
        let parts = inherits_shards.then(|| list_parts(&worker, &assignment, assignment.profile.as_deref()));
        let find_shard = |part| worker.ledger.find_resident_shard(assignment.chain.model, &part);
        let inherited_shards = parts.into_iter().flatten().filter_map(find_shard).collect();
        Self { worker, events: EventSender(id, events), assignment, inherited_shards, memory: None }
    }

    /// Runs until it fails or is dropped, which frees the attempt's memory.
    pub async fn run_effects(mut self, mut effects: Effects) {
        let Err(error) = self.load_and_serve(&mut effects).await;
        let is_corrupt_shard = is_corrupt_shard(&error);
        // An `EngineError` includes its cause.
        let reason = error.downcast_ref().map_or_else(|| format!("{error:#}"), EngineError::to_string);
        self.events.send_event(Event::Failed { reason, is_corrupt_shard });
    }

    async fn load_and_serve(&mut self, effects: &mut Effects) -> anyhow::Result<Infallible> {
        let model = tokio::select! {
            result = self.fetch_shards() => result?,
            Err(error) = self.check_paths(effects) => return Err(error),
        };
        self.events.send_event(Event::Fetched { profile: model.profile.clone() });
        // The plan has sized the stages by the committed profile.
        let (planned_profile, mut shards) =
            (self.assignment.profile.clone().unwrap_or(model.profile.clone()), Vec::new());
        loop {
            let effect = tokio::select! {
                result = receive_effect(effects) => result?,
                Err(error) = self.report_fill(), if !shards.is_empty() => return Err(error),
            };
            match effect {
                Effect::Reserve { budget_bytes } => self.reserve_memory(&planned_profile, budget_bytes).await,
                Effect::Load => shards = self.load_shards(&model.header).await?,
                Effect::Start => {
                    return tokio::select! {
                        result = self.start_serving(&model, shards, effects) => result,
                        result = self.maintain_caches() => result,
                    };
                }
                // The fetch has overtaken it.
                Effect::CheckPaths => {}
                effect => bail!("the worker has sent {effect:?} before `Start`"),
            }
        }
    }

    /// Checks a chain against the profile of the model's own manifest, and then fetches the weights.
    async fn fetch_shards(&self) -> anyhow::Result<FetchedModel> {
        let (Assignment { id, chain, .. }, supply) = (&*self.assignment, &self.worker.shards);
        let is_chain = *id != TaskId::Drafter;
        if is_chain {
            self.worker.check_tokenizer_memory(chain.model).map_err(anyhow::Error::msg)?;
        }
        let metadata = supply.fetch_metadata(chain.model).await?;
        let (header, profile) = (Arc::new(metadata.header.clone()), build_profile(&metadata.header)?);
        let (draft_replay, metadata) = (metadata.draft_replay.clone(), is_chain.then_some(metadata));
        match is_chain {
            true => check_chain(&profile, chain, MemoryCheck::LayersOnly)?,
            false => layerpool_platform::release_free_heap(),
        }
        let priority = if self.assignment.is_backup() { Priority::Background } else { Priority::Foreground };
        let report_progress =
            |done_bytes, total_bytes| self.events.send_event(Event::FetchProgress { done_bytes, total_bytes });
        let (keys, slices) = list_required_parts(&header, chain, self.worker.context.get_id());
        supply.exchange.fetch_parts(chain.model, (&keys, &slices), priority, report_progress).await?;
        let parts = list_parts(&self.worker, &self.assignment, Some(&profile));
        for ShardPart { key, share, .. } in parts.into_iter().filter(|part| part.on_disk_bytes > 0) {
            // An expert never comes from a hub during a token.
            let (store, model) = (supply.store.clone(), chain.model);
            if store.open_share_ranges(model, key, (share, select_share_bytes(&header, key, share)))?.is_remote() {
                tokio::task::spawn_blocking(move || store.store_source_shard(model, key)).await??;
            }
        }
        Ok(FetchedModel { header, profile: profile.into(), metadata, draft_replay })
    }

    async fn check_paths(&self, effects: &mut Effects) -> anyhow::Result<Infallible> {
        let (Worker { context, shards, .. }, assignment) = (&*self.worker, &self.assignment);
        loop {
            let Effect::CheckPaths = receive_effect(effects).await? else {
                bail!("the worker has not awaited the fetch")
            };
            let problem =
                find_fetch_problem(context, &shards.exchange, assignment.chain.model, &assignment.shards).await;
            self.events.send_event(Event::PathsChecked { problem });
        }
    }

    async fn reserve_memory(&mut self, profile: &ModelProfile, budget_bytes: u64) {
        let (chain, mut stage_bytes) = (&self.assignment.chain, StageBytes::default());
        for (_, stage) in self.worker.context.list_own_stages(chain) {
            stage_bytes.total_bytes += stage.memory.cache_bytes + stage.memory.scratch_bytes;
            stage_bytes.vocabulary_bytes += compute_vocabulary_bytes(profile, chain, stage);
        }
        let parts = list_parts(&self.worker, &self.assignment, Some(profile));
        match self.worker.ledger.try_reserve(budget_bytes, chain.model, &parts, stage_bytes).await {
            Ok(reservation) => {
                self.events.send_event(Event::Reserved);
                let _release_notice = ReleaseNotice(self.events.clone());
                self.memory = Some(Arc::new(HeldMemory { reservation, _release_notice }));
                self.inherited_shards.clear();
            }
            Err(missing_bytes) => self.events.send_event(Event::Denied { missing_bytes }),
        }
    }

    /// Reads the pinned weights of those shards of the reservation that are not in memory yet.
    async fn load_shards(&self, header: &Arc<ModelHeader>) -> anyhow::Result<Vec<Arc<LoadedShard>>> {
        let (memory, model) = (self.get_memory()?, self.assignment.chain.model);
        let cancellation = CancellationToken::new();
        let _guards = (cancellation.drop_guard_ref(), self.worker.experts.reader.pause_fills());
        let load_resident = |index: usize| {
            let (worker, header, memory) = (self.worker.clone(), header.clone(), memory.clone());
            let (cancellation, may_page) = (cancellation.clone(), self.assignment.id != TaskId::Drafter);
            run_at_lowest_priority(move || {
                worker.load_shard((model, &header), &memory.reservation.shards[index], may_page, cancellation)
            })
        };
        let report_shard = |shard: &Arc<LoadedShard>| {
            let caches = memory.reservation.shards.iter().filter_map(|shard| shard.get_expert_cache());
            self.report_unfilled_bytes(caches.map(|cache| cache.get_status()).sum());
            self.events.send_event(Event::ShardLoaded(shard.get_key()));
        };
        let loads = futures::stream::iter(0..memory.reservation.shards.len()).map(load_resident);
        let mut results = loads.buffer_unordered(self.worker.load_thread_count).inspect_ok(report_shard);
        let (mut shards, mut corruption) = (Vec::new(), None);
        while let Some(result) = results.next().await {
            match result {
                // Pinned weights load quickly, so the next attempt fetches all corrupt shards instead of one.
                Err(error) if header.config.experts.is_some() && is_corrupt_shard(&error) => corruption = Some(error),
                result => shards.push(result?),
            }
        }
        corruption.map_or(Ok(shards), Err)
    }

    fn report_unfilled_bytes(&self, status: ExpertCacheStatus) {
        self.events.send_event(Event::FillProgress { unfilled_bytes: status.capacity_bytes - status.resident_bytes });
    }

    /// Ends with the failure of a cache of experts.
    async fn report_fill(&self) -> anyhow::Result<Infallible> {
        let (memory, mut changes) = (self.get_memory()?, self.worker.experts.watch_changes());
        loop {
            self.report_unfilled_bytes(check_expert_caches(&memory.reservation.shards)?);
            _ = tokio::time::timeout(FILL_REPORT_INTERVAL, changes.changed()).await;
        }
    }

    /// Ends with the failure of a cache of experts.
    async fn maintain_caches(&self) -> anyhow::Result<Infallible> {
        let (Worker { context, experts, ledger, limits, .. }, memory) = (&*self.worker, self.get_memory()?);
        let (mut changes, reservation) = (experts.watch_changes(), &memory.reservation);
        while check_expert_caches(&reservation.shards)?.layer_count > 0 {
            tokio::select! {
                result = changes.changed() => result?,
                () = context.transport.get_clock().sleep_until_tick(SIZE_CHECK_INTERVAL) => {}
            }
            let budget_bytes = limits.borrow().budget_bytes;
            ledger.restore_cache_sizes(budget_bytes, reservation).await;
        }
        std::future::pending().await
    }

    /// How long this attempt's layers have waited for experts.
    pub fn measure_expert_wait(&self) -> Duration {
        let status = self.memory.as_ref().and_then(|memory| check_expert_caches(&memory.reservation.shards).ok());
        Duration::from_nanos(status.unwrap_or_default().wait_nanoseconds)
    }

    async fn start_serving(
        &self,
        model: &FetchedModel,
        shards: Vec<Arc<LoadedShard>>,
        effects: &mut Effects,
    ) -> anyhow::Result<Infallible> {
        let (Worker { context, host, .. }, chain) = (&*self.worker, &self.assignment.chain);
        let TaskId::Chain(id) = self.assignment.id else {
            let resources = self.build_resources(model, &chain.stages[0], shards).await?;
            let replay = model.draft_replay.clone();
            let drafter = host.drafts.start_drafter((chain.model, &model.profile), chain.slot_count, resources, replay);
            return serve_drafts(self, || drafter.has_link()).await;
        };
        if model.header.config.text_encoder.is_some() {
            let encoder = Arc::new(TextEncoder::new(&model.header.config, &shards)?);
            drop(shards);
            return serve_embeddings(self, id, Arc::new(LoadedEncoder::new(encoder, self.get_memory()?)), effects)
                .await;
        }
        let mut stages = Vec::new();
        for (index, stage) in context.list_own_stages(chain) {
            let resources = self.build_resources(model, stage, shards.clone()).await?;
            stages.push((index, host.start_stage(chain.clone(), index, resources, &model.profile)));
        }
        drop(shards);
        serve_stages(self, (id, &model.profile), &stages, effects).await
    }

    async fn build_resources(
        &self,
        model: &FetchedModel,
        stage: &Stage,
        shards: Vec<Arc<LoadedShard>>,
    ) -> anyhow::Result<StageResources> {
        let (header, metadata, reservation) = (model.header.clone(), model.metadata.clone(), self.get_memory()?);
        let (chain, stage) = (self.assignment.chain.clone(), stage.clone());
        run_at_lowest_priority(move || {
            let page_count = if metadata.is_some() { chain.get_page_count() } else { chain.slot_count };
            let lender = (stage.get_on_disk_bytes() > 0).then(|| reservation.clone() as Arc<dyn Send + Sync>);
            let mut model =
                StageModel::with_kv_loan(&header, stage.get_layers(), stage.share, shards.clone(), page_count, lender)?;
            if let Some(metadata) = metadata {
                model = model.with_slots(chain.slot_count)?.with_vocabulary(&metadata.vocabulary)?;
            }
            if stage.has_prediction_layer {
                model = model.with_prediction_layer(&shards, chain.get_max_session_count())?;
            }
            Ok(StageResources { model, reservation })
        })
        .await
    }

    fn get_memory(&self) -> anyhow::Result<Arc<HeldMemory>> {
        self.memory.clone().context("the worker has reserved no memory")
    }
}

fn is_corrupt_shard(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(EngineError::ShardRead { source, .. }) if source.kind() == io::ErrorKind::InvalidData)
}

/// The shards that this node loads for `assignment`. Without `profile`, only their keys and shares are valid.
fn list_parts(worker: &Worker, assignment: &Assignment, profile: Option<&ModelProfile>) -> Vec<ShardPart> {
    let build_part = |(key, share)| {
        let stages = worker.context.list_own_stages(&assignment.chain);
        let stages =
            stages.filter(|(_, stage)| matches!(key, ShardKey::Layer(layer) if stage.get_layers().contains(&layer)));
        let (resident_bytes, on_disk_bytes) = profile.map_or((0, 0), |profile| {
            let on_disk_bytes = stages.map(|(_, stage)| stage.count_on_disk_bytes(profile, key)).max();
            (get_share_resident_bytes(profile, key, share), on_disk_bytes.unwrap_or(0))
        });
        ShardPart { key, share, resident_bytes, on_disk_bytes }
    };
    worker.context.list_own_shares(&assignment.chain).into_iter().map(build_part).collect()
}

pub(super) async fn receive_effect(effects: &mut Effects) -> anyhow::Result<Effect> {
    effects.recv().await.context("the worker has stopped")
}

/// Runs `task` on a new thread, since a thread cannot raise its priority again.
async fn run_at_lowest_priority<T: Send + 'static>(
    task: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, result) = oneshot::channel();
    let run_task =
        move || sender.send(layerpool_platform::lower_thread_priority().map_err(Into::into).and_then(|()| task()));
    std::thread::Builder::new().name("load".into()).spawn(move || drop(run_task()))?;
    result.await?
}
