//! This node's part of one chain: fetch, reserve, load, run, and report each step to the leader.

use super::{
    fetch_check::{FETCH_CHECK_INTERVAL, find_fetch_problem},
    ledger::{Reservation, ResidentShard, ShardPart, StageBytes},
    owner::Limits,
    stall::wait_for_stall_state,
    worker::Worker,
};
use anyhow::Context;
use futures::{FutureExt, StreamExt, TryStreamExt, future::select_all};
use layerpool_control::ChainView;
use layerpool_engine::{
    EngineError, LoadedShard, StageModel, TextEncoder, build_profile, count_share_bytes, load_shard,
};
use layerpool_model::{ModelHeader, ModelMetadata};
use layerpool_pipeline::{LoadedEncoder, RunningStage, StageResources};
use layerpool_planner::{
    MemoryCheck, check_chain, compute_node_bytes, compute_vocabulary_bytes, estimate_layer_seconds,
    get_shard_disk_bytes, get_shard_resident_bytes, get_usable_bytes,
};
use layerpool_store::Priority;
use layerpool_tokenizer::Vocabulary;
use layerpool_types::{
    Availability, Chain, ChainId, ChainPhase, ChainReport, ChainUsage, ContentHash, MIN_PATH_BITS_PER_SECOND,
    ModelProfile, ShardKey, ShardSet, StreamSummary, format_size,
};
use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

/// How long a local failure, such as a full disk, is reported before the next attempt.
const RETRY_DELAY: Duration = Duration::from_secs(10);
const SPEED_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

pub struct ChainWorker {
    worker: Arc<Worker>,
    id: ChainId,
    chain: Arc<Chain>,
    /// The committed profile, which a draining chain of a replaced model may lack.
    profile: Option<Arc<ModelProfile>>,
    phases: watch::Receiver<ChainPhase>,
    keys: ShardSet,
    /// Shards of an older chain, kept resident until this chain has its own reservation.
    inherited_shards: Vec<Arc<ResidentShard>>,
    /// The last attempt failed. Its refusal stands during the start of the next, which usually fails in the same way.
    has_failed: bool,
}

impl ChainWorker {
    pub fn new(
        worker: Arc<Worker>,
        view: &ChainView,
        profile: Option<Arc<ModelProfile>>,
        phases: watch::Receiver<ChainPhase>,
    ) -> Self {
        let keys = worker.context.list_own_shards(&view.chain);
        let inherited_shards = worker
            .ledger
            .find_resident_shards(view.chain.model, worker.context.list_own_shares(&view.chain).into_iter());
        Self {
            worker,
            id: view.id,
            chain: view.chain.clone(),
            profile,
            phases,
            keys,
            inherited_shards,
            has_failed: false,
        }
    }

    /// Runs until dropped, which frees the chain's memory.
    pub async fn run_chain(mut self) {
        let (mut limits, worker) = (self.worker.limits.clone(), self.worker.clone());
        let is_stalled = || worker.host.is_stalled();
        loop {
            let refusal = self.find_refusal(&limits.borrow_and_update());
            if let Some(reason) = refusal {
                self.inherited_shards.clear();
                self.publish_report(ChainReport::Refused { reason });
                _ = tokio::time::timeout(RETRY_DELAY, limits.changed()).await;
                continue;
            }
            let error = tokio::select! {
                result = self.load_and_serve() => match result {
                    Ok(()) => continue,
                    Err(error) => error,
                },
                _ = limits.wait_for(|limits| describe_withdrawal(limits.availability).is_some()) => continue,
                () = wait_for_stall_state(true, is_stalled) => anyhow::anyhow!("its computation has made no progress for 60 s"),
            };
            tracing::warn!(epoch = self.chain.epoch, "cannot load this node's layers: {error:#}");
            self.has_failed = !is_corrupt_shard(&error);
            if self.has_failed {
                self.publish_report(ChainReport::Refused { reason: format!("{error:#}") });
                tokio::join!(tokio::time::sleep(RETRY_DELAY), wait_for_stall_state(false, is_stalled));
            }
        }
    }

    /// A budget that falls after loading is only a request, so this is checked before loading alone.
    fn find_refusal(&self, limits: &Limits) -> Option<String> {
        if let Some(reason) = describe_withdrawal(limits.availability) {
            return Some(reason.into());
        }
        let view = self.worker.context.get_view();
        let is_active = *self.phases.borrow() == ChainPhase::Active;
        let others = self
            .worker
            .context
            .list_own_chains(&view)
            .filter(|other| is_active && other.phase == ChainPhase::Active && other.id != self.id);
        let chains: Vec<&Chain> = others.map(|other| &*other.chain).chain([&*self.chain]).collect();
        let assigned_bytes = compute_node_bytes(self.profile.as_ref()?, &chains, self.worker.context.get_id());
        (assigned_bytes > get_usable_bytes(limits.budget_bytes)).then(|| {
            let (assigned, budget) = (format_size(assigned_bytes), format_size(limits.budget_bytes));
            format!("its assignment of {assigned} does not fit its budget of {budget}")
        })
    }

    /// Returns `Ok` after freeing its memory for a chain with a higher priority.
    async fn load_and_serve(&mut self) -> anyhow::Result<()> {
        // Kept while the chain serves, so that the API and later chains share its vocabulary.
        let (metadata, own_profile) = self.fetch_shards().await?;
        let (header, vocabulary) = (Arc::new(metadata.header.clone()), Arc::new(metadata.vocabulary.clone()));
        let profile = self.profile.get_or_insert_with(|| Arc::new(own_profile)).clone();
        let reservation = Arc::new(self.reserve_memory(&profile, &header).await?);
        self.inherited_shards.clear();
        let (worker, id) = (self.worker.clone(), self.id);
        tokio::select! {
            Err(error) = self.run_stages(&profile, header, vocabulary, reservation) => Err(error),
            result = worker.wait_for_preemption(id) => Ok(result?),
        }
    }

    async fn run_stages(
        &mut self,
        profile: &ModelProfile,
        header: Arc<ModelHeader>,
        vocabulary: Arc<Vocabulary>,
        reservation: Arc<Reservation>,
    ) -> anyhow::Result<Infallible> {
        let shards = self.load_shards(profile, &header, &reservation).await?;
        if header.config.text_encoder.is_some() {
            let encoder = Arc::new(TextEncoder::new(&header.config, &shards)?);
            return self.serve_embeddings(Arc::new(LoadedEncoder::new(encoder, reservation))).await;
        }
        let mut stages = Vec::new();
        for (stage_index, stage) in self.worker.context.list_own_stages(&self.chain) {
            let (header, shards, reservation) = (header.clone(), shards.clone(), reservation.clone());
            let (layers, page_count, slot_count) =
                (stage.get_layers(), self.chain.get_page_count(), self.chain.slot_count);
            let (vocabulary, share) = (vocabulary.clone(), stage.share);
            let (has_prediction_layer, session_count) =
                (stage.has_prediction_layer, self.chain.get_max_session_count());
            let resources = run_at_lowest_priority(move || {
                let mut model = StageModel::new(&header, layers, share, shards.clone(), page_count)?
                    .with_slots(slot_count)?
                    .with_vocabulary(&vocabulary)?;
                if has_prediction_layer {
                    model = model.with_prediction_layer(&shards, session_count)?;
                }
                Ok(StageResources { model, reservation })
            });
            let stage = self.worker.host.start_stage(self.chain.clone(), stage_index, resources.await?, profile);
            stages.push((stage_index, stage));
        }
        drop((shards, reservation, vocabulary));
        self.serve_stages(&stages).await
    }

    /// Checks the chain against the profile of the model's own manifest, which it returns, and then fetches the weights.
    /// While failed paths block the fetch, it continues and is reported as refused, so that the leader can plan around it.
    async fn fetch_shards(&self) -> anyhow::Result<(Arc<ModelMetadata>, ModelProfile)> {
        let (fetched_bytes, is_blocked) = (AtomicU64::new(0), AtomicBool::new(self.has_failed));
        let report_progress = |done_bytes, total_bytes| {
            fetched_bytes.store(done_bytes, Ordering::Relaxed);
            if !is_blocked.load(Ordering::Relaxed) {
                self.publish_report(ChainReport::Fetching { done_bytes, total_bytes });
            }
        };
        let fetch = async {
            report_progress(0, 0);
            self.worker.check_tokenizer_memory(self.chain.model).map_err(anyhow::Error::msg)?;
            let metadata = self.worker.shards.fetch_metadata(self.chain.model).await?;
            let profile = build_profile(&metadata.header)?;
            check_chain(&profile, &self.chain, MemoryCheck::LayersOnly)?;
            self.worker
                .shards
                .exchange
                .fetch_shards(self.chain.model, &self.keys, Priority::Foreground, report_progress)
                .await?;
            Ok((metadata, profile))
        };
        let check_paths = async {
            let mut had_problem = false;
            loop {
                let expected_bytes = fetched_bytes.load(Ordering::Relaxed)
                    + MIN_PATH_BITS_PER_SECOND / 8 * FETCH_CHECK_INTERVAL.as_secs();
                tokio::time::sleep(FETCH_CHECK_INTERVAL).await;
                let problem = match fetched_bytes.load(Ordering::Relaxed) < expected_bytes {
                    true => {
                        find_fetch_problem(
                            &self.worker.context,
                            &self.worker.shards.exchange,
                            self.chain.model,
                            &self.keys,
                        )
                        .await
                    }
                    false => None,
                };
                // By the second check, gossip has shown whether the holder itself has failed.
                let is_repeated = std::mem::replace(&mut had_problem, problem.is_some());
                is_blocked.store(is_repeated && had_problem, Ordering::Relaxed);
                if let Some(reason) = problem.filter(|_| is_repeated) {
                    self.publish_report(ChainReport::Refused { reason });
                }
            }
        };
        tokio::select! {
            result = fetch => result,
            result = check_paths => result,
        }
    }

    async fn reserve_memory(&mut self, profile: &ModelProfile, header: &ModelHeader) -> anyhow::Result<Reservation> {
        let mut parts = Vec::new();
        for (key, share) in self.worker.context.list_own_shares(&self.chain) {
            let resident_bytes = match share.is_whole() {
                true => get_shard_resident_bytes(profile, key),
                false => count_share_bytes(header, key, share)?,
            };
            parts.push(ShardPart { key, share, resident_bytes });
        }
        let mut stage_bytes = StageBytes::default();
        for (_, stage) in self.worker.context.list_own_stages(&self.chain) {
            stage_bytes.total_bytes += stage.memory.cache_bytes + stage.memory.scratch_bytes;
            stage_bytes.vocabulary_bytes += compute_vocabulary_bytes(profile, &self.chain, stage);
        }
        let (mut charged_bytes, mut limits) = (self.worker.ledger.watch_charged_bytes(), self.worker.limits.clone());
        let (mut views, mut reports) = (self.worker.context.control.watch_view(), self.worker.reports.subscribe());
        loop {
            let limits_now = *limits.borrow_and_update();
            if let Some(reason) = self.find_refusal(&limits_now) {
                anyhow::bail!(reason);
            }
            if self.worker.is_preempted(self.id) {
                self.inherited_shards.clear();
            } else if let Some(reservation) =
                self.worker.ledger.try_reserve(limits_now.budget_bytes, self.chain.model, &parts, stage_bytes).await
            {
                return Ok(reservation);
            }
            self.publish_report(ChainReport::WaitingForMemory);
            tokio::select! {
                result = charged_bytes.changed() => result?,
                result = limits.changed() => result?,
                result = views.changed() => result?,
                result = reports.changed() => result?,
            }
        }
    }

    async fn load_shards(
        &self,
        profile: &ModelProfile,
        header: &Arc<ModelHeader>,
        reservation: &Arc<Reservation>,
    ) -> anyhow::Result<Vec<Arc<LoadedShard>>> {
        let total_bytes = self.keys.iter().map(|&key| get_shard_disk_bytes(profile, key)).sum();
        let mut done_bytes = 0;
        self.publish_report(ChainReport::Loading { done_bytes, total_bytes });
        let report_shard = |key| {
            done_bytes += get_shard_disk_bytes(profile, key);
            self.publish_report(ChainReport::Loading { done_bytes, total_bytes });
        };
        self.worker.load_shards(self.chain.model, header, reservation, report_shard).await
    }

    /// It reports no streams, since any chain of the model can continue its requests. A drain still waits for them.
    async fn serve_embeddings(&mut self, encoder: Arc<LoadedEncoder>) -> anyhow::Result<Infallible> {
        self.worker.host.embeddings.add_encoder(self.id, &encoder);
        let streams = Some(StreamSummary {
            has_streams: false,
            oldest_epoch: self.id.epoch,
            has_early_stream: false,
            router_bits: 0,
        });
        let build_report = |has_requests| {
            let (hop_fault, speed_percent, load) = Default::default();
            ChainReport::Loaded { is_linked: true, has_requests, load, hop_fault, streams, speed_percent }
        };
        loop {
            self.publish_report(build_report(true));
            self.phases.wait_for(|phase| *phase == ChainPhase::Draining).await?;
            encoder.wait_until_idle().await;
            self.publish_report(build_report(false));
            self.phases.wait_for(|phase| *phase != ChainPhase::Draining).await?;
        }
    }

    async fn serve_stages(&mut self, stages: &[(usize, RunningStage)]) -> anyhow::Result<Infallible> {
        let mut statuses: Vec<_> = stages.iter().map(|(_, stage)| stage.watch_status()).collect();
        let mut faults: Vec<_> = stages.iter().map(|(_, stage)| stage.watch_hop_fault()).collect();
        let mut views = self.worker.context.control.watch_view();
        let (mut speed_ticks, mut speed_percent) =
            (self.worker.context.transport.get_clock().create_interval(SPEED_SAMPLE_INTERVAL), None);
        let (mut load, mut stage_phase, mut next_phase) = (ChainUsage::default(), None, None);
        self.phases.mark_changed();
        views.mark_changed();
        loop {
            tokio::select! {
                biased;
                result = views.changed() => {
                    result?;
                    let members = self.worker.context.get_members();
                    let speeds = self.chain.stages.iter().filter_map(|stage| Some((stage.layer_count, members.get(&stage.node)?.facts.speed?)));
                    let speeds = Vec::from_iter(speeds);
                    for (_, stage) in stages {
                        stage.set_drafter(views.borrow().find_drafter(self.id));
                        stage.set_stage_speeds(speeds.clone());
                    }
                    let view = views.borrow().clone();
                    if let Some(chain) = view.chains.iter().find(|chain| chain.id == self.id) {
                        for (_, stage) in stages {
                            stage.set_context_limit(view.limit_context(self.chain.get_model_key()).context_tokens);
                            stage.set_plan_epoch(chain.request_epoch);
                        }
                    }
                }
                result = self.phases.changed() => {
                    result?;
                    next_phase = Some(*self.phases.borrow());
                }
                _ = speed_ticks.tick() => (speed_percent, load) = (self.sample_speed(stages), stages[0].1.watch_status().borrow().load),
                (result, ..) = select_all(statuses.iter_mut().map(|status| status.changed().boxed())) => result?,
                (result, ..) = select_all(faults.iter_mut().map(|fault| fault.changed().boxed())) => result?,
            }
            let current: Vec<_> =
                stages.iter().zip(&statuses).map(|((index, _), status)| (*index, *status.borrow())).collect();
            // A draining stage returns its queue to the routers, which would find no other chain.
            let keeps_queue = (stage_phase, next_phase) == (Some(ChainPhase::Active), Some(ChainPhase::Draining))
                && current
                    .iter()
                    .any(|(index, status)| *index == 0 && status.streams.is_some_and(|each| each.has_streams))
                && self.is_displaced();
            if let Some(phase) = next_phase.take_if(|_| !keeps_queue) {
                stage_phase = Some(phase);
                stages.iter().for_each(|(_, stage)| stage.set_phase(phase));
            }
            let get_next_node = |index: usize| self.chain.stages[(index + 1) % self.chain.stages.len()].node;
            self.publish_report(ChainReport::Loaded {
                is_linked: current.iter().all(|(_, status)| status.is_linked),
                hop_fault: (stages.iter().zip(&faults))
                    .find_map(|((index, _), fault)| Some((get_next_node(*index), (*fault.borrow())?))),
                has_requests: current.iter().any(|(index, status)| *index == 0 && !status.is_drained),
                streams: current.first().and_then(|(_, status)| status.streams),
                speed_percent,
                load,
            });
        }
    }

    /// Whether this chain belongs to an added model that is still selected, and whose chains all drain.
    fn is_displaced(&self) -> bool {
        self.worker.context.get_view().added_models.iter().any(|model| {
            (model.workload.model, model.workload.context_tokens) == (self.chain.model, self.chain.context_tokens)
                && model.chains.iter().any(|chain| chain.id == self.id)
                && model.chains.iter().all(|chain| chain.phase == ChainPhase::Draining)
        })
    }

    fn sample_speed(&self, stages: &[(usize, RunningStage)]) -> Option<u16> {
        let speed = self.worker.context.get_members().get(&self.worker.context.get_id())?.facts.speed?;
        let sample_stage = |(_, stage): &(usize, RunningStage)| {
            let profile = self.profile.clone()?;
            stage.sample_speed(Box::new(move |layer, rows| estimate_layer_seconds(&profile, &speed, layer, rows)))
        };
        stages.iter().filter_map(sample_stage).max().inspect(|percent| tracing::trace!(percent, "observed the speed"))
    }

    /// Does nothing once the chain has left the plan.
    fn publish_report(&self, report: ChainReport) {
        self.worker.reports.send_if_modified(|reports| {
            reports.get_mut(&self.id).is_some_and(|current| std::mem::replace(current, report.clone()) != report)
        });
    }
}

impl Worker {
    /// Loads those shards of `reservation` that are not in memory yet.
    pub async fn load_shards(
        self: &Arc<Self>,
        model: ContentHash,
        header: &Arc<ModelHeader>,
        reservation: &Arc<Reservation>,
        mut report_shard: impl FnMut(ShardKey),
    ) -> anyhow::Result<Vec<Arc<LoadedShard>>> {
        let cancellation = CancellationToken::new();
        let _cancellation_guard = cancellation.drop_guard_ref();
        let load_resident = |index: usize| {
            let cancellation = cancellation.clone();
            let (worker, header, shard) = (self.clone(), header.clone(), reservation.shards[index].clone());
            run_at_lowest_priority(move || {
                let mut weights = shard.weights.lock();
                if weights.is_none() {
                    let mut reader = worker.shards.open_shard_for_load(model, shard.key, cancellation)?;
                    *weights = Some(Arc::new(load_shard(&header, shard.key, shard.share, worker.isa, &mut reader)?));
                }
                weights.clone().context("the shard was loaded")
            })
        };
        futures::stream::iter(0..reservation.shards.len())
            .map(load_resident)
            .buffer_unordered(self.load_thread_count)
            .inspect_ok(|shard| report_shard(shard.get_key()))
            .try_collect()
            .await
    }
}

/// Why a node in this state holds no weights in memory.
fn describe_withdrawal(availability: Availability) -> Option<&'static str> {
    match availability {
        Availability::Paused => Some("its owner paused it"),
        Availability::MemoryPressure => Some("its machine is short of memory"),
        Availability::Available | Availability::OnBattery | Availability::Draining => None,
    }
}

/// The store has dropped such a shard, so the next attempt fetches it again.
pub fn is_corrupt_shard(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(EngineError::ShardRead { source, .. }) if source.kind() == io::ErrorKind::InvalidData)
}

/// Runs `task` on a new thread, since a thread cannot raise its priority again.
pub async fn run_at_lowest_priority<T: Send + 'static>(
    task: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, result) = oneshot::channel();
    let run_task =
        move || sender.send(layerpool_platform::lower_thread_priority().map_err(Into::into).and_then(|()| task()));
    std::thread::Builder::new().name("load".into()).spawn(move || drop(run_task()))?;
    result.await?
}
