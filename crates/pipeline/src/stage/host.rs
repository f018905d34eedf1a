//! The stages that run on this node, and the listeners through which peers reach them.

use crate::{
    draft_model::{
        executor::DraftTask,
        link::{DraftHost, DrafterAddress, maintain_drafter_link},
    },
    embeddings::EmbeddingHost,
    executor::{
        BatchLimits, Executor, StageResources,
        compute::{Command, ComputeThread, ExecutorId},
        speed_meter::{LayerEstimator, SpeedMeter},
    },
    ring::{
        datagram_relay::{DatagramRelay, HopEstimator, RelaySender},
        flow_control::BufferLimits,
        heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, read_within},
        link::{FrameSender, LinkRequest, OutboundLink, StageAddress},
        member_link::{MemberReaders, MemberSender},
    },
    routing::{
        name_resolver::NameResolver, open_streams::fetch_stream_numbers, request_server::serve_request,
        retry_drafts::RetryDrafts,
    },
    scheduler::{SchedulerConfig, SchedulerOptions},
    stage::{
        driver::{ExecutorDriver, StageCommand, StageDriver},
        lease_file::LeaseFile,
        leases::LeaseTable,
        protocol::{StageConfig, StageProtocol, StageStatus},
        retained_rows::RetainedRows,
        stage_pages::StagePages,
        statistics::Statistics,
        tile_encoder::TileEncoder,
    },
};
use futures::future::join_all;
use layerpool_page_store::{PageFormat, PageService};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{
    Chain, ChainId, ChainPhase, ComputeSpeed, ContentHash, HopFault, ModelProfile, NodeId, PipelineCounters,
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

struct Registration {
    chain: Arc<Chain>,
    commands: mpsc::UnboundedSender<StageCommand>,
    status: watch::Receiver<StageStatus>,
}

pub struct StageHost {
    pub(super) transport: Transport,
    pub(super) compute: ComputeThread,
    relay: RelaySender,
    pub embeddings: Arc<EmbeddingHost>,
    pub drafts: DraftHost,
    pub name_resolver: NameResolver,
    pub(crate) page_service: Arc<PageService>,
    pub(crate) retry_drafts: RetryDrafts,
    pub(super) statistics: Arc<Statistics>,
    pub(super) lease_file: LeaseFile,
    stages: Mutex<HashMap<StageAddress, Registration>>,
    stage_start: Notify,
    retained_rows: RetainedRows,
    next_id: AtomicU64,
    scheduler_options: SchedulerOptions,
}

/// A running stage. Dropping it ends its streams, and the compute thread then frees its memory.
pub struct RunningStage {
    host: Arc<StageHost>,
    address: StageAddress,
    executor_id: ExecutorId,
    commands: mpsc::UnboundedSender<StageCommand>,
    status: watch::Receiver<StageStatus>,
    hop_faults: Vec<(NodeId, watch::Receiver<Option<HopFault>>)>,
    speed_meter: Arc<Mutex<SpeedMeter>>,
    drafter: watch::Sender<Option<DrafterAddress>>,
    _tasks: Vec<AbortOnDropHandle<()>>,
}

impl StageHost {
    /// Starts to accept chain links and requests. `scheduler_options` apply to the chains that begin on this node.
    pub fn start_service(
        transport: Transport,
        compute: ComputeThread,
        page_service: Arc<PageService>,
        lease_path: PathBuf,
        estimate_hop: HopEstimator,
        scheduler_options: SchedulerOptions,
    ) -> Arc<Self> {
        let (datagram_relay, relay) = DatagramRelay::create_with_sender(transport.clone(), estimate_hop);
        let (mut links, mut requests) =
            (transport.listen_for_service(Service::ChainLink), transport.listen_for_service(Service::Requests));
        let statistics = Arc::<Statistics>::default();
        let name_resolver = NameResolver::default();
        let host = Arc::new(Self {
            embeddings: EmbeddingHost::start_service(&transport, compute.clone(), name_resolver.clone()),
            name_resolver,
            drafts: DraftHost::start_service(&transport, compute.clone(), statistics.clone()),
            transport,
            compute,
            relay,
            page_service,
            retry_drafts: RetryDrafts::default(),
            statistics,
            stages: Mutex::default(),
            stage_start: Notify::new(),
            retained_rows: RetainedRows::default(),
            lease_file: LeaseFile::start_writer(lease_path),
            next_id: AtomicU64::new(0),
            scheduler_options,
        });
        let receiver = host.clone();
        tokio::spawn(datagram_relay.relay_frames(move |sender, address, frame, acknowledgement| {
            if let Some(stage) = receiver.find_receiver(sender, address, None) {
                _ = stage.send(StageCommand::AcceptFrame(Box::new(frame), acknowledgement));
            }
        }));
        let listener = host.clone();
        tokio::spawn(async move {
            loop {
                let host = listener.clone();
                tokio::select! {
                    Some(connection) = links.recv() => tokio::spawn(async move { host.accept_link(connection).await }),
                    Some(connection) = requests.recv() => {
                        tokio::spawn(async move { serve_request(&host, connection).await })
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

    /// What the stages have measured since the previous call, by chain and stage index.
    pub fn take_stage_times(&self) -> Vec<((ChainId, usize), layerpool_types::StageTimes)> {
        self.statistics.take_stage_times()
    }

    /// Whether the compute thread has completed no task of its step for a minute.
    pub fn is_stalled(&self) -> bool {
        self.compute.is_stalled()
    }

    /// Forgets the idle pages of the chains that begin on this node, and the output of interrupted requests.
    pub fn clear_cache(&self) {
        self.retry_drafts.clear_entries();
        self.retained_rows.clear_rows();
        self.compute.send_command(Command::Draft(DraftTask::ClearCache));
        for stage in self.stages.lock().values() {
            _ = stage.commands.send(StageCommand::ClearCache);
        }
    }

    /// Makes `chain`, which has a stage on this node, refuse new requests for a few seconds. Returns whether it
    /// already refuses them, and no stream has a lease on it.
    pub async fn suspend_admission(&self, chain: ChainId) -> bool {
        let is_idle = self
            .stages
            .lock()
            .iter()
            .filter(|(address, _)| address.chain == chain)
            .map(|(_, stage)| {
                _ = stage.commands.send(StageCommand::SuspendAdmission);
                stage.status.borrow().is_idle
            })
            .min();
        match is_idle.or_else(|| self.embeddings.suspend_admission(chain)) {
            Some(is_idle) => is_idle,
            None => self.count_stored_leases(chain).await == 0,
        }
    }

    /// Frees the output rows that stopped stages have retained for their successors.
    pub fn release_retained_rows(&self) {
        self.retained_rows.clear_rows();
    }

    /// Forgets the leases of the chains that have left the plan.
    pub fn retain_leases(&self, is_planned: impl Fn(ChainId) -> bool) {
        self.lease_file.retain_chains(is_planned);
    }

    /// The leases of a stage that is not loaded which have not expired, and which their routers do not deny.
    async fn count_stored_leases(&self, chain: ChainId) -> usize {
        let Some(stored) = self.lease_file.get_leases(chain) else { return 0 };
        let mut leases = LeaseTable::default();
        leases.adopt_leases(stored.leases, stored.update_time);
        let queries = leases.list_queries(Instant::now());
        let replies = join_all(queries.iter().map(|query| self.query_router(query.router, chain))).await;
        for (query, reply) in queries.into_iter().zip(replies) {
            reply.iter().for_each(|numbers| leases.handle_reply(query, numbers));
        }
        leases.remove_expired_leases(Instant::now());
        leases.get_leases().len()
    }

    pub(super) async fn query_router(&self, router: NodeId, chain: ChainId) -> io::Result<Vec<u64>> {
        fetch_stream_numbers(&self.transport, router, chain, || self.page_service.is_live_peer(router)).await
    }

    /// Runs stage `stage_index` of `chain`. It takes no request before `RunningStage::set_phase`.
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
        let limits = BatchLimits::from_profile(profile, &chain, self.compute.thread_count);
        let scheduler = SchedulerConfig::new(&chain, profile, resources.model.get_vocabulary_size() as u32);
        self.retained_rows.set_capacity(chain.stages[stage_index].memory.get_total_bytes());
        let config = StageConfig {
            address,
            stage_count,
            layers: chain.stages[stage_index].get_layers(),
            share: chain.stages[stage_index].share,
            retained_rows: self.retained_rows.clone(),
            peer_members: chain.list_peer_members(stage_index).collect(),
            scheduler: if stage_index == 0 { scheduler.apply_options(self.scheduler_options) } else { scheduler },
            stored_leases: self.lease_file.get_leases(address.chain).map(|stored| stored.leases).unwrap_or_default(),
            seed: rand::random(),
        };
        let protocol = StageProtocol::new(config, Instant::now());

        let next_node = chain.stages[next_address.stage_index].node;
        let buffer_limits = BufferLimits::from_profile(profile, &chain);
        let (outbound, queues) =
            FrameSender::create_with_queues(next_node, next_address, self.relay.clone(), buffer_limits);
        let (event_sender, outbound_events) = mpsc::unbounded_channel();
        let (command_sender, commands) = mpsc::unbounded_channel();
        let (status_sender, status) = watch::channel(protocol.get_status());
        let executor_id = self.allocate_id();
        let pages = StagePages::start_writer(
            self.page_service.clone(),
            (self.compute.clone(), executor_id),
            (&chain, &chain.stages[stage_index]),
            (&resources.model, profile),
        );
        let tile_encoder = TileEncoder::from_resources(&resources, &self.compute);
        let (mut members, member_readers) = (MemberSender::default(), MemberReaders::default());
        let member_links = Vec::from_iter(chain.list_peer_members(stage_index).map(|peer_index| {
            let (queues, task) = members.add_member(peer_index);
            let link = OutboundLink {
                transport: self.transport.clone(),
                compute: self.compute.clone(),
                node: chain.stages[peer_index].node,
                address: StageAddress { stage_index: peer_index, ..address },
                member_index: Some(stage_index),
                queues,
                events: event_sender.clone(),
                fault: watch::Sender::new(None),
            };
            (link, task)
        }));
        let context = ExecutorDriver {
            outbound: outbound.clone(),
            members: members.clone(),
            member_readers: member_readers.clone(),
            page_writer: pages.writer.clone(),
            retained_rows: self.retained_rows.clone(),
            commands: command_sender.clone(),
            statistics: self.statistics.clone(),
            address,
        };
        let executor = Executor::new(resources, chain.clone(), stage_index, limits, Arc::new(context));
        let speed_meter = executor.speed_meter.clone();
        self.compute.send_command(Command::Add(executor_id, Box::new(executor)));
        let registration = Registration { chain, commands: command_sender.clone(), status: status.clone() };
        self.stages.lock().insert(address, registration);
        self.stage_start.notify_waiters();
        let (fault, hop_fault) = watch::channel(None);
        let member_faults = member_links.iter().map(|(link, _)| (link.node, link.fault.subscribe()));
        let hop_faults = std::iter::once((next_node, hop_fault)).chain(member_faults).collect();
        let link = OutboundLink {
            transport: self.transport.clone(),
            compute: self.compute.clone(),
            node: next_node,
            address: next_address,
            member_index: None,
            queues,
            events: event_sender,
            fault,
        };
        let driver = StageDriver {
            protocol,
            host: self.clone(),
            address,
            round_trip_end: Instant::now(),
            page_format: scheduler.page_format,
            max_activation_bytes: (u64::from(limits.prompt_rows) * profile.activation_bytes_per_token) as usize,
            executor_id,
            outbound,
            inbound: None,
            issued_chunks: Default::default(),
            members,
            member_links: Default::default(),
            member_readers,
            pages,
            drafter: None,
            tile_encoder,
            clients: HashMap::new(),
            commands: command_sender.clone(),
            status: status_sender,
        };
        let (drafter, addresses) = watch::channel(None);
        let drafter_link = maintain_drafter_link(self.transport.clone(), addresses, command_sender.clone());
        let tasks = [
            tokio::spawn(link.maintain_connection()),
            tokio::spawn(driver.run_protocol(commands, outbound_events)),
            tokio::spawn(drafter_link),
        ];
        let member_tasks =
            member_links.into_iter().map(|(link, task)| tokio::spawn(task.run_future(link.maintain_connection())));
        let _tasks = tasks.into_iter().chain(member_tasks).map(AbortOnDropHandle::new).collect();
        RunningStage {
            host: self.clone(),
            address,
            executor_id,
            commands: command_sender,
            status,
            hop_faults,
            speed_meter,
            drafter,
            _tasks,
        }
    }

    pub(crate) fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn find_stage(&self, address: StageAddress) -> Option<mpsc::UnboundedSender<StageCommand>> {
        self.stages.lock().get(&address).map(|stage| stage.commands.clone())
    }

    /// The stage at `address`, if `node` runs the member `member_index` of its group, or without one the stage before it.
    fn find_receiver(
        &self,
        node: NodeId,
        address: StageAddress,
        member_index: Option<usize>,
    ) -> Option<mpsc::UnboundedSender<StageCommand>> {
        let stages = self.stages.lock();
        let Registration { chain, commands, .. } = stages.get(&address)?;
        let sender_index = match member_index {
            Some(member_index) => chain.list_peer_members(address.stage_index).find(|&index| index == member_index)?,
            None => (address.stage_index + chain.stages.len() - 1) % chain.stages.len(),
        };
        (chain.stages[sender_index].node == node).then(|| commands.clone())
    }

    async fn accept_link(&self, mut connection: Connection) -> io::Result<()> {
        let LinkRequest { address, member_index, .. } = read_within(&mut connection, SILENCE_TIMEOUT).await?;
        if member_index.is_some() {
            connection.enable_eager_reads();
        }
        while !self.compute.is_stalled() {
            let stage_start = self.stage_start.notified();
            if let Some(stage) = self.find_receiver(connection.get_peer(), address, member_index) {
                _ = stage.send(StageCommand::AcceptLink(connection, member_index));
                break;
            }
            write_message(&mut connection, &false).await?;
            tokio::select! {
                biased;
                _ = connection.read_u8() => break,
                _ = tokio::time::timeout(HEARTBEAT_INTERVAL, stage_start) => {}
            }
        }
        Ok(())
    }
}

impl RunningStage {
    pub fn set_phase(&self, phase: ChainPhase) {
        _ = self.commands.send(StageCommand::SetPhase(phase));
    }

    /// New requests belong to the plan `epoch`, or to the chain's first plan if that is later.
    pub fn set_plan_epoch(&self, epoch: u64) {
        _ = self.commands.send(StageCommand::SetPlanEpoch(epoch));
    }

    /// Refuses the requests without output that may grow beyond `context_tokens`. Call this before `set_plan_epoch`.
    pub fn set_context_limit(&self, context_tokens: u32) {
        _ = self.commands.send(StageCommand::SetContextLimit(context_tokens));
    }

    /// `stages` is the result of `list_group_speeds` for the whole chain.
    pub fn set_stage_speeds(&self, stages: Vec<(u32, ComputeSpeed)>) {
        _ = self.commands.send(StageCommand::SetStageSpeeds(stages));
    }

    /// Only the first stage connects to it.
    pub fn set_drafter(&self, address: Option<DrafterAddress>) {
        let address = address.filter(|_| self.address.stage_index == 0);
        self.drafter.send_if_modified(|current| std::mem::replace(current, address) != address);
    }

    pub fn watch_status(&self) -> watch::Receiver<StageStatus> {
        self.status.clone()
    }

    /// The speed since the previous call as a percentage of the planned one, or `None` if the stage was nearly idle.
    /// `estimator` gives the planned speed until the next call.
    pub fn sample_speed(&self, estimator: LayerEstimator) -> Option<u16> {
        self.speed_meter.lock().sample_speed(Instant::now(), estimator)
    }

    /// The faults of the hops to the next stage and then to the other members of the group, each with its receiver.
    pub fn watch_hop_faults(&self) -> Vec<(NodeId, watch::Receiver<Option<HopFault>>)> {
        self.hop_faults.clone()
    }
}

impl Drop for RunningStage {
    fn drop(&mut self) {
        self.host.lease_file.renew_leases(self.address.chain);
        self.host.stages.lock().remove(&self.address);
        self.host.compute.send_command(Command::Remove(self.executor_id));
    }
}

pub fn get_page_format(model: ContentHash) -> PageFormat {
    PageFormat { model, numerics_fingerprint: layerpool_kernels::compute_numerics_fingerprint() }
}
