//! The stages that run on this node, and the listeners through which peers reach them.

use crate::{
    executor::{
        BatchLimits, Executor, StageResources,
        compute::{Command, ComputeThread, ExecutorId},
    },
    ring::{
        datagram_relay::{DatagramRelay, HopEstimator, RelaySender},
        frame::CacheIdentity,
        heartbeat::{SILENCE_TIMEOUT, read_within},
        link::{FrameSender, LinkRequest, OutboundLink, StageAddress},
    },
    routing::{request_server::serve_request, retry_drafts::RetryDrafts},
    scheduler::SchedulerConfig,
    stage::{
        StageChannels, StageCommand, StageDriver, StageStatus,
        coordinator::{Coordinator, CoordinatorCommand},
        stage_pages::StagePages,
        statistics::Statistics,
    },
};
use layerpool_page_store::{PageFormat, PageService};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, HopFault, ModelProfile, NodeId, PipelineCounters};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

struct Registration {
    previous_node: NodeId,
    commands: mpsc::UnboundedSender<StageCommand>,
    status: watch::Receiver<StageStatus>,
}

pub struct StageHost {
    transport: Transport,
    compute: ComputeThread,
    relay: RelaySender,
    pub(crate) page_service: Arc<PageService>,
    pub(crate) retry_drafts: RetryDrafts,
    statistics: Arc<Statistics>,
    stages: Mutex<HashMap<StageAddress, Registration>>,
    /// The tasks that serve routers' connections.
    request_tasks: TaskTracker,
    next_id: AtomicU64,
    is_speculation_enabled: bool,
}

/// A running stage. Dropping it ends its streams, and the compute thread then frees its memory.
pub struct RunningStage {
    host: Arc<StageHost>,
    address: StageAddress,
    executor_id: ExecutorId,
    commands: mpsc::UnboundedSender<StageCommand>,
    status: watch::Receiver<StageStatus>,
    hop_fault: watch::Receiver<Option<HopFault>>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl StageHost {
    /// Starts to accept chain links and requests. `is_speculation_enabled` applies to the chains that begin on this node.
    pub fn start_service(
        transport: Transport,
        compute: ComputeThread,
        page_service: Arc<PageService>,
        estimate_hop: HopEstimator,
        is_speculation_enabled: bool,
    ) -> Arc<Self> {
        let (datagram_relay, relay) = DatagramRelay::create_with_sender(transport.clone(), estimate_hop);
        let (mut links, mut requests) =
            (transport.listen_for_service(Service::ChainLink), transport.listen_for_service(Service::Requests));
        let host = Arc::new(Self {
            transport,
            compute,
            relay,
            page_service,
            retry_drafts: RetryDrafts::default(),
            statistics: Arc::default(),
            stages: Mutex::default(),
            request_tasks: TaskTracker::new(),
            next_id: AtomicU64::new(0),
            is_speculation_enabled,
        });
        let receiver = host.clone();
        tokio::spawn(datagram_relay.relay_frames(move |sender, address, frame, acknowledgement| {
            if let Some(stage) = receiver.find_next_stage(sender, address) {
                _ = stage.send(StageCommand::AcceptFrame(frame, Instant::now(), acknowledgement));
            }
        }));
        let listener = host.clone();
        tokio::spawn(async move {
            loop {
                let host = listener.clone();
                tokio::select! {
                    Some(connection) = links.recv() => tokio::spawn(async move { host.accept_link(connection).await }),
                    Some(connection) = requests.recv() => {
                        listener.request_tasks.spawn(async move { serve_request(&host, connection).await })
                    }
                    else => return,
                };
            }
        });
        host
    }

    pub fn get_counters(&self) -> PipelineCounters {
        self.statistics.get_counters()
    }

    /// Whether the compute thread has completed no task of its step for a minute.
    pub fn is_stalled(&self) -> bool {
        self.compute.is_stalled()
    }

    /// Forgets the idle pages of the chains that begin on this node, and the output of interrupted requests.
    pub fn clear_cache(&self) {
        self.retry_drafts.clear_entries();
        for stage in self.stages.lock().values() {
            _ = stage.commands.send(StageCommand::Coordinate(CoordinatorCommand::ClearCache));
        }
    }

    /// Makes `chain`, which begins on this node, refuse new requests for a few seconds. Returns its request count, or
    /// `None` if its first stage is not loaded or has only just started.
    pub async fn suspend_admission(&self, chain: ChainId) -> Option<usize> {
        let (reply, request_count) = oneshot::channel();
        let stage = self.find_stage(StageAddress { chain, stage_index: 0 })?;
        _ = stage.send(StageCommand::Coordinate(CoordinatorCommand::SuspendAdmission(reply)));
        request_count.await.ok()?
    }

    /// Whether `chain` had requests when this node's stages last heard from its first stage.
    pub fn has_requests(&self, chain: ChainId) -> bool {
        self.stages.lock().iter().any(|(address, stage)| address.chain == chain && stage.status.borrow().has_requests)
    }

    /// Since when none of this node's stages of `chain` has heard of the first stage's requests, if that is so.
    pub fn find_outage_start_time(&self, chain: ChainId) -> Option<Instant> {
        let stages = self.stages.lock();
        let own_stages = stages.iter().filter(|(address, _)| address.chain == chain);
        let start_times: Option<Vec<_>> =
            own_stages.map(|(_, stage)| stage.status.borrow().outage_start_time).collect();
        start_times?.into_iter().max()
    }

    /// Returns once every router has read its last event and closed its connection.
    pub async fn wait_for_routers(&self) {
        self.request_tasks.close();
        self.request_tasks.wait().await;
    }

    /// Runs stage `stage_index` of `chain`, which starts as `ChainPhase::Pending`.
    pub fn start_stage(
        self: &Arc<Self>,
        chain: Arc<Chain>,
        stage_index: usize,
        resources: StageResources,
        profile: &ModelProfile,
    ) -> RunningStage {
        let stage_count = chain.stages.len();
        let address = StageAddress { chain: chain.compute_id(), stage_index };
        let next_address = StageAddress { stage_index: (stage_index + 1) % stage_count, ..address };
        let limits = BatchLimits::from_profile(profile, chain.slot_count, self.compute.thread_count);
        let coordinator = (stage_index == 0).then(|| {
            let config = SchedulerConfig::new(&chain, profile, resources.model.get_vocabulary_size() as u32);
            Coordinator::new(SchedulerConfig { is_speculation_enabled: self.is_speculation_enabled, ..config })
        });

        let next_node = chain.stages[next_address.stage_index].node;
        let (outbound, queues) = FrameSender::create_with_queues(next_node, next_address, self.relay.clone());
        let (event_sender, outbound_events) = mpsc::unbounded_channel();
        let (violation_sender, violations) = mpsc::unbounded_channel();
        let (command_sender, commands) = mpsc::unbounded_channel();
        let (status_sender, status) = watch::channel(StageStatus::default());
        let executor_id = self.allocate_id();
        let statistics = self.statistics.clone();
        let pages = StagePages::start_writer(
            self.page_service.clone(),
            (self.compute.clone(), executor_id),
            (&chain, &chain.stages[stage_index]),
            &resources.model,
        );
        let executor = Executor::new(
            resources,
            chain.clone(),
            stage_index,
            limits,
            (outbound.clone(), pages.writer.clone()),
            violation_sender,
            statistics.clone(),
        );
        self.compute.send_command(Command::Add(executor_id, Box::new(executor)));
        let previous_node = chain.stages[(stage_index + stage_count - 1) % stage_count].node;
        let registration = Registration { previous_node, commands: command_sender.clone(), status: status.clone() };
        self.stages.lock().insert(address, registration);
        let (fault, hop_fault) = watch::channel(None);
        let link = OutboundLink {
            transport: self.transport.clone(),
            compute: self.compute.clone(),
            node: next_node,
            address: next_address,
            queues,
            events: event_sender,
            fault,
        };
        let driver = StageDriver {
            chain,
            address,
            max_activation_bytes: (u64::from(limits.prompt_rows) * profile.activation_bytes_per_token) as usize,
            compute: self.compute.clone(),
            executor_id,
            outbound,
            coordinator,
            statistics,
            status: status_sender,
            fence: None,
            pages,
            cache_identity: CacheIdentity { scheduler_id: rand::random(), digest: rand::random() },
            decode_serials: Vec::new(),
            request_state: None,
            outage_start_time: None,
        };
        let channels = StageChannels { commands, outbound_events, violations };
        let tasks = [tokio::spawn(link.maintain_connection()), tokio::spawn(driver.run_protocol(channels))];
        let _tasks = tasks.map(AbortOnDropHandle::new);
        RunningStage { host: self.clone(), address, executor_id, commands: command_sender, status, hop_fault, _tasks }
    }

    pub(crate) fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn find_stage(&self, address: StageAddress) -> Option<mpsc::UnboundedSender<StageCommand>> {
        self.stages.lock().get(&address).map(|stage| stage.commands.clone())
    }

    /// The stage at `address`, if `node` runs the stage before it.
    fn find_next_stage(&self, node: NodeId, address: StageAddress) -> Option<mpsc::UnboundedSender<StageCommand>> {
        self.stages.lock().get(&address).filter(|stage| stage.previous_node == node).map(|stage| stage.commands.clone())
    }

    async fn accept_link(&self, mut connection: Connection) -> io::Result<()> {
        let LinkRequest { address, .. } = read_within(&mut connection, SILENCE_TIMEOUT).await?;
        if self.compute.is_stalled() {
            return Ok(());
        }
        if let Some(stage) = self.find_next_stage(connection.get_peer(), address) {
            _ = stage.send(StageCommand::AcceptLink(connection));
            return Ok(());
        }
        write_message(&mut connection, &false).await
    }
}

impl RunningStage {
    pub fn set_phase(&self, phase: ChainPhase) {
        _ = self.commands.send(StageCommand::Coordinate(CoordinatorCommand::SetPhase(phase)));
    }

    /// See `CoordinatorCommand::ExtendResumptionPeriod`. Only a first stage reacts.
    pub fn extend_resumption_period(&self) {
        _ = self.commands.send(StageCommand::Coordinate(CoordinatorCommand::ExtendResumptionPeriod));
    }

    pub fn watch_status(&self) -> watch::Receiver<StageStatus> {
        self.status.clone()
    }

    /// The fault of the hop to the next stage.
    pub fn watch_hop_fault(&self) -> watch::Receiver<Option<HopFault>> {
        self.hop_fault.clone()
    }
}

impl Drop for RunningStage {
    fn drop(&mut self) {
        self.host.stages.lock().remove(&self.address);
        self.host.compute.send_command(Command::Remove(self.executor_id));
    }
}

pub fn get_page_format(model: ContentHash) -> PageFormat {
    PageFormat { model, numerics_fingerprint: layerpool_kernels::compute_numerics_fingerprint() }
}
