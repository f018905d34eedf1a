//! The threads on which pages are encrypted, stored and transferred, at the priority of compute threads.

use crate::{
    MissingBytes, PageFormat, PageStore,
    protocol::{PeerClient, Request},
    replication::{CopyLimiter, Follower},
    server::CopyProgress,
};
use layerpool_transport::{Service, Transport};
use layerpool_types::{CacheHits, CacheStatus, ChainId, LinkEstimate, NodeId};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, SystemTime},
};
use tokio::{
    runtime::{Builder, Handle},
    sync::{Semaphore, watch},
    time::Instant,
};
use tokio_util::task::AbortOnDropHandle;

const MAX_DISK_THREAD_COUNT: usize = 12;
/// Each idle thread keeps freed memory in its allocator arena. This exceeds `SYNC_INTERVAL`, so one thread remains.
const DISK_THREAD_IDLE_TIMEOUT: Duration = Duration::from_millis(1200);
/// Reads that are answered at once, each with one buffer.
const MAX_UPLOAD_COUNT: usize = 4;
/// A power cut loses the pages of at most this long, plus `SYNC_TIMEOUT`.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// The path from a peer to this node, or `None` if the peer is absent or suspected.
pub type LinkEstimator = Box<dyn Fn(NodeId) -> Option<LinkEstimate> + Send + Sync>;

/// The other nodes that store the pages of a chain, each with its sections, in the order of their first sections.
pub type ChainLocation = (PageFormat, Vec<(NodeId, BTreeSet<u32>)>);
pub type ChainLocator = Box<dyn Fn(ChainId) -> Option<ChainLocation> + Send + Sync>;

/// Computed pages that a stage has yet to store. They count as missing if that takes long, until this is dropped.
pub struct QueuedWrite {
    pub(crate) start_time: Instant,
    pub(crate) byte_count: u64,
}

pub struct PageService {
    pub(crate) store: Arc<PageStore>,
    transport: Transport,
    hits: Mutex<CacheHits>,
    missing_bytes: watch::Sender<MissingBytes>,
    pub(crate) queued_writes: Mutex<Vec<Weak<QueuedWrite>>>,
    /// The runtime that owns the sockets.
    network_runtime: Handle,
    page_runtime: Handle,
    pub(crate) estimate_link: LinkEstimator,
    pub(crate) locate_chain: OnceLock<ChainLocator>,
    pub(crate) upload_permits: Arc<Semaphore>,
    /// For serving and for backups.
    pub(crate) copy_limiters: [CopyLimiter; 2],
    pub(crate) followers: Mutex<Vec<(Arc<Follower>, AbortOnDropHandle<()>)>>,
    /// When the replaced stages of each node stopped; `None` while they run.
    pub(crate) drain_end_times: Mutex<BTreeMap<NodeId, Option<Instant>>>,
    /// For each node that has served sections of this store. An open connection holds a second reference.
    pub(crate) successors: Mutex<BTreeMap<NodeId, Arc<Mutex<CopyProgress>>>>,
}

impl PageService {
    /// Serves `store` to other nodes, and syncs and expires its files, until the current runtime ends.
    pub fn start_service(
        store: Arc<PageStore>,
        transport: Transport,
        estimate_link: LinkEstimator,
    ) -> io::Result<Arc<Self>> {
        let lower_priority = || _ = layerpool_platform::lower_thread_priority();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .thread_name("page-disk")
            .max_blocking_threads(MAX_DISK_THREAD_COUNT)
            .thread_keep_alive(DISK_THREAD_IDLE_TIMEOUT)
            .on_thread_start(lower_priority)
            .build()?;
        let mut connections = transport.listen_for_service(Service::Pages);
        let service = Arc::new(Self {
            store,
            transport,
            hits: Mutex::default(),
            missing_bytes: watch::Sender::default(),
            queued_writes: Mutex::default(),
            network_runtime: Handle::current(),
            page_runtime: runtime.handle().clone(),
            estimate_link,
            locate_chain: OnceLock::new(),
            upload_permits: Arc::new(Semaphore::new(MAX_UPLOAD_COUNT)),
            copy_limiters: [CopyLimiter::new(), CopyLimiter::new()],
            followers: Mutex::default(),
            drain_end_times: Mutex::default(),
            successors: Mutex::default(),
        });
        runtime.spawn(service.clone().maintain_store());
        let server = service.clone();
        let listener = tokio::spawn(async move {
            while let Some(connection) = connections.recv().await {
                server.page_runtime.spawn(server.clone().serve_connection(connection));
            }
        });
        std::thread::Builder::new().name("pages".into()).spawn(move || {
            lower_priority();
            _ = runtime.block_on(listener);
        })?;
        Ok(service)
    }

    /// Only the first call has an effect. Until then, no request reads the pages of another chain.
    pub fn set_chain_locator(&self, locate_chain: ChainLocator) {
        _ = self.locate_chain.set(locate_chain);
    }

    pub fn get_store(&self) -> &Arc<PageStore> {
        &self.store
    }

    /// Rounded up to powers of two, and updated every `SYNC_INTERVAL`.
    pub fn watch_missing_bytes(&self) -> watch::Receiver<MissingBytes> {
        self.missing_bytes.subscribe()
    }

    pub fn track_write(&self, byte_count: u64) -> Arc<QueuedWrite> {
        let (write, mut writes) =
            (Arc::new(QueuedWrite { start_time: Instant::now(), byte_count }), self.queued_writes.lock());
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&write));
        write
    }

    /// Whether gossip lists `node` as alive.
    pub fn is_live_peer(&self, node: NodeId) -> bool {
        (self.estimate_link)(node).is_some()
    }

    pub fn record_hits(&self, hits: CacheHits) {
        *self.hits.lock() += hits;
    }

    pub fn get_status(&self) -> CacheStatus {
        CacheStatus {
            hits: *self.hits.lock(),
            pending_source_count: self.count_pending_sources() as u32,
            ..self.store.get_status()
        }
    }

    pub async fn fetch_status(&self, node: NodeId) -> io::Result<CacheStatus> {
        if node == self.transport.get_node_id() {
            return Ok(self.get_status());
        }
        self.connect_peer(node).await?.send_request(&Request::GetStatus).await
    }

    /// Whether `node` answers in this node's cache generation. It refuses a lookup from another one.
    pub async fn has_same_generation(&self, node: NodeId) -> bool {
        let Ok(mut client) = self.connect_peer(node).await else { return false };
        client.send_request::<Vec<bool>>(&Request::Find(Vec::new())).await.is_ok()
    }

    /// Runs `task` away from the network threads. Dropping the handle cancels it.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.page_runtime.spawn(task))
    }

    /// Runs `operation` on a disk thread, unless the future is dropped first. Returns `None` at shutdown.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&PageStore) -> T + Send + 'static,
    ) -> Option<T> {
        let store = self.store.clone();
        AbortOnDropHandle::new(self.page_runtime.spawn_blocking(move || operation(&store))).await.ok()
    }

    pub(crate) async fn connect_peer(&self, node: NodeId) -> io::Result<PeerClient> {
        (self.estimate_link)(node).ok_or(io::ErrorKind::HostUnreachable)?;
        let transport = self.transport.clone();
        let task = self.network_runtime.spawn(async move { transport.connect_to_node(node, Service::Pages).await });
        let connection = tokio::time::timeout(CONNECT_TIMEOUT, AbortOnDropHandle::new(task)).await???;
        Ok(PeerClient { connection, generation: self.store.get_generation() })
    }

    /// Waits for a better path to the peer of `client`, and returns a client on that path.
    pub(crate) fn connect_better_path(&self, client: &PeerClient) -> AbortOnDropHandle<PeerClient> {
        let (connection, store) = (self.transport.connect_better_path(&client.connection), self.store.clone());
        let connect = async move { PeerClient { connection: connection.await, generation: store.get_generation() } };
        AbortOnDropHandle::new(self.network_runtime.spawn(connect))
    }

    async fn maintain_store(self: Arc<Self>) {
        loop {
            // This precedes a raised limit, whose listing takes a moment to show the evicted pages again.
            self.publish_missing_bytes();
            let mut maintenance = std::pin::pin!(self.run_blocking(|store| {
                store.sync_files(SYNC_TIMEOUT);
                store.delete_expired(SystemTime::now());
                store.detect_limit_increase();
            }));
            // A stalled disk blocks the maintenance.
            while tokio::time::timeout(SYNC_INTERVAL, &mut maintenance).await.is_err() {
                self.publish_missing_bytes();
            }
            tokio::time::sleep(SYNC_INTERVAL).await;
        }
    }

    fn publish_missing_bytes(&self) {
        let missing = self.count_missing_bytes().round_up();
        self.missing_bytes.send_if_modified(|current| std::mem::replace(current, missing) != missing);
    }
}
