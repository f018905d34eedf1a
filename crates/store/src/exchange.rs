//! The interface for fetching shards.

use crate::{
    SliceRequest, Store, StoreError,
    download::{Downloader, run_unless_stalled},
    peer_history::PeerHistory,
    protocol::{IO_TIMEOUT, Request, Response, run_blocking, send_request},
    store::{Model, Shard},
    swarm::{ShardQueue, SwarmService},
    upload::Uploader,
};
use layerpool_transport::{Connection, Service, Transport};
use layerpool_types::{ContentHash, MAX_DOWNLOAD_COUNT, NodeId, ShardKey, ShardSet, Share};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::{Semaphore, watch},
    task::JoinSet,
    time::Instant,
};

/// A further connection, or a search for near peers, pays only with at least this much to fetch.
const MIN_CONNECTION_BYTES: u64 = 4 << 20;
/// A holder is passed over while another one is this many times faster.
pub(crate) const SLOW_HOLDER_RATIO: u64 = 4;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// A fetch asks and awaits parents for this long, so that a slow or absent one delays it only once.
const PARENT_TIMEOUT: Duration = Duration::from_secs(5);

/// What the store needs to know about other nodes. The answers may be stale.
pub trait PeerDirectory: Send + Sync {
    /// The other live nodes that announce the shard `key` of the model whose manifest hash is `model`.
    fn list_holders(&self, model: ContentHash, key: ShardKey) -> Vec<NodeId>;
    /// The live nodes, including this one, that announce a slice of that shard, each with its share.
    fn list_slice_holders(&self, model: ContentHash, key: ShardKey) -> Vec<(NodeId, Share)>;
    /// The estimated bits per second from `peer` to this node, or `None` if `peer` is not alive.
    fn estimate_download_rate(&self, peer: NodeId) -> Option<u64>;
    /// While several chains load `model`, the other nodes that are to hold any of `keys`.
    fn list_swarm_peers(&self, model: ContentHash, keys: &ShardSet) -> Vec<NodeId>;
    /// While far more nodes need the shard than have it, one that gets it before this node does. The parents form a
    /// tree, of which only the roots ask the holders.
    fn find_parent(&self, model: ContentHash, key: ShardKey) -> Option<NodeId>;
    /// Whether most nodes download several times as fast as this one.
    fn has_slow_link(&self) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// A chain waits for the shards.
    Foreground,
    /// Backup copies: one download at a fraction of the link's rate, while no foreground transfer runs.
    Background,
}

/// Moves shards between this node's store and its peers. Cheap to clone; it serves until the last clone is dropped.
#[derive(Clone)]
pub struct ShardExchange {
    pub(crate) store: Store,
    pub(crate) peers: Arc<dyn PeerDirectory>,
    pub(crate) download_permits: Arc<Semaphore>,
    pub(crate) history: Arc<Mutex<PeerHistory>>,
    pub(crate) transport: Transport,
    pub(crate) swarm: Arc<SwarmService>,
    /// Each running fetch holds a receiver.
    fetches: watch::Sender<()>,
    _server: Arc<JoinSet<()>>,
}

impl ShardExchange {
    /// Starts serving `store` to peers. Requires a tokio runtime.
    pub fn start_service(store: Store, transport: Transport, peers: Arc<dyn PeerDirectory>) -> Self {
        let download_permits = Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT));
        let mut server = JoinSet::new();
        let swarm = SwarmService::new();
        let uploader = Uploader::new(store.clone(), swarm.clone());
        server.spawn(swarm.clone().serve_datagrams(transport.clone(), store.clone(), uploader.clone()));
        server.spawn(uploader.serve_connections(transport.listen_for_service(Service::Shards)));
        let monitor = store.clone().monitor_copies(transport.get_clock());
        server.spawn(async { _ = monitor.await });
        let (history, fetches) = Default::default();
        Self { store, peers, download_permits, history, transport, swarm, fetches, _server: Arc::new(server) }
    }

    /// Returns once no call of [`Self::fetch_shards`] is running.
    pub async fn wait_for_fetches(&self) {
        self.fetches.closed().await;
    }

    /// Fetches the manifest and those of `keys` that the store lacks, calling `progress(done_bytes, total_bytes)`.
    /// Retries until it succeeds or is dropped; only a local problem, such as a full disk, is an error.
    pub async fn fetch_shards(
        &self,
        model: ContentHash,
        keys: &ShardSet,
        priority: Priority,
        progress: impl Fn(u64, u64) + Send + Sync,
    ) -> Result<(), StoreError> {
        self.fetch_parts(model, (keys, &[]), priority, progress).await
    }

    /// Like `fetch_shards`, and also fetches those of `slices` whose whole shard the store lacks.
    pub async fn fetch_parts(
        &self,
        model: ContentHash,
        (keys, slices): (&ShardSet, &[SliceRequest]),
        priority: Priority,
        progress: impl Fn(u64, u64) + Send + Sync,
    ) -> Result<(), StoreError> {
        let _fetch = self.fetches.subscribe();
        loop {
            let Err(error) = self.attempt_fetch(model, (keys, slices), priority, &progress).await else {
                return Ok(());
            };
            // The space for a shard may be that of its damaged file, which the budget does not add to the download.
            if error.is_storage_full() {
                let requested = Vec::from_iter(keys.iter().filter_map(|&key| self.store.find_shard(model, key)));
                if self.evict_unverified_file(&requested, &mut ConnectionCache::default(), true).await?
                    || self.resume_damaged_file(&requested).await?
                {
                    continue;
                }
            }
            let store = self.store.clone();
            // Under the lower budget of a full disk, the cache and backup copies make room.
            run_blocking(move || if store.handle_write_error(&error) { Ok(()) } else { Err(error) }).await??;
        }
    }

    async fn attempt_fetch(
        &self,
        model: ContentHash,
        (keys, slices): (&ShardSet, &[SliceRequest]),
        priority: Priority,
        progress: impl Fn(u64, u64),
    ) -> Result<(), StoreError> {
        let mut first_connections = ConnectionCache::default();
        let model = self.fetch_model(model, &mut first_connections).await?;
        let find_shard = |&key: &ShardKey| model.find_shard(key).ok_or(StoreError::Missing { model: model.hash, key });
        let shards: Arc<[Shard]> = keys.iter().map(find_shard).collect::<Result<_, _>>()?;
        let mut missing: Vec<Shard> =
            shards.iter().filter(|shard| !self.store.lock_index().is_fetched(shard, priority)).cloned().collect();
        if !missing.is_empty() {
            tracing::debug!(
                "fetching {:?} of {keys:?}, {priority:?}",
                Vec::from_iter(missing.iter().map(Shard::get_key))
            );
        }
        // Nodes that need the same shards take them in different orders, and so can serve each other sooner.
        missing.shuffle(&mut rand::rng());
        let pair_slice = |request: &SliceRequest| Ok::<_, StoreError>((find_shard(&request.key)?, request.clone()));
        let mut slices: Vec<_> = slices.iter().map(pair_slice).collect::<Result<_, _>>()?;
        let sum_slice_bytes = |slices: &[(Shard, SliceRequest)]| -> u64 {
            slices.iter().map(|(_, request)| request.get_selection().count_selected_bytes()).sum()
        };
        let total_bytes =
            shards.iter().map(|shard| shard.get_manifest().byte_count).sum::<u64>() + sum_slice_bytes(&slices);
        slices.retain(|(shard, _)| !self.store.lock_index().is_fetched(shard, priority));
        let missing_bytes: u64 = missing.iter().map(|shard| shard.get_manifest().byte_count).sum();
        let done_bytes = Arc::new(AtomicU64::new(total_bytes - missing_bytes - sum_slice_bytes(&slices)));

        let downloader_count = match priority {
            Priority::Foreground => (missing_bytes / MIN_CONNECTION_BYTES).clamp(1, MAX_DOWNLOAD_COUNT as u64),
            Priority::Background => 1,
        };
        let peers = match priority == Priority::Foreground && missing_bytes >= MIN_CONNECTION_BYTES {
            true => self.peers.list_swarm_peers(model.hash, &missing.iter().map(Shard::get_key).collect()),
            false => Vec::new(),
        };
        let queue = Arc::new(ShardQueue::new(missing, peers));
        // Separate tasks let several threads decrypt.
        let mut downloads = JoinSet::new();
        let mut create_downloader = || Downloader {
            exchange: self.clone(),
            requested: shards.clone(),
            priority,
            done_bytes: done_bytes.clone(),
            connections: std::mem::take(&mut first_connections),
            slow_peers: Vec::new(),
            parent_deadline: Instant::now() + PARENT_TIMEOUT,
            burst: Default::default(),
            selection: None,
        };
        for _ in 0..downloader_count {
            downloads.spawn(create_downloader().fetch_queue(queue.clone()));
        }
        let (slice_count, slices) = (slices.len(), Arc::new(Mutex::new(slices.into_iter())));
        for _ in 0..slice_count.min(if priority == Priority::Foreground { MAX_DOWNLOAD_COUNT } else { 1 }) {
            downloads.spawn(create_downloader().fetch_slices(slices.clone()));
        }
        loop {
            progress(done_bytes.load(Ordering::Relaxed).min(total_bytes), total_bytes);
            if downloads.is_empty() {
                return Ok(());
            }
            tokio::select! {
                Some(result) = downloads.join_next() => result.map_err(io::Error::from)??,
                () = tokio::time::sleep(PROGRESS_INTERVAL) => {}
            }
        }
    }

    async fn fetch_model(
        &self,
        hash: ContentHash,
        connections: &mut ConnectionCache,
    ) -> Result<Arc<Model>, StoreError> {
        let (mut rejected, mut is_first_attempt) = (self.history.lock().list_failed_peers(), true);
        let parent_deadline = Instant::now() + PARENT_TIMEOUT;
        loop {
            if let Some(model) = self.store.find_model(hash) {
                return Ok(model);
            }
            let parent = (Instant::now() < parent_deadline).then(|| self.peers.find_parent(hash, ShardKey::Metadata));
            let parent = parent.flatten().filter(|parent| !rejected.contains(parent));
            let Some(peer) = parent.or_else(|| self.select_holder(hash, ShardKey::Metadata, &rejected)) else {
                rejected.clear();
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            };
            let request = Request::Manifest(hash);
            let answer = connections.ask_peer(self, peer, &request, IO_TIMEOUT);
            // A large manifest looks like a stall on a slow link, so only the first attempt is cut short.
            let result = match parent.is_some() || std::mem::take(&mut is_first_attempt) {
                true => run_unless_stalled(self, peer, (hash, ShardKey::Metadata), answer).await,
                false => answer.await,
            };
            match result {
                Ok((Response::Manifest(manifest), connection)) if manifest.compute_hash() == hash => {
                    connections.keep_connection(connection);
                    let store = self.store.clone();
                    return run_blocking(move || store.add_manifest(manifest)).await?;
                }
                Ok((Response::Missing, connection)) if parent.is_some() => {
                    connections.keep_connection(connection);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                _ => rejected.push(peer),
            }
        }
    }

    /// Whether a download has had to wait for other nodes' downloads within `period`, and one of `holders` has not failed.
    pub fn is_queued(&self, holders: &[NodeId], period: Duration) -> bool {
        let mut history = self.history.lock();
        let failed_peers = history.list_failed_peers();
        history.busy_time.is_some_and(|time| time.elapsed() < period)
            && holders.iter().any(|holder| !failed_peers.contains(holder))
    }

    /// A random one of the fast holders.
    pub(crate) fn select_holder(&self, model: ContentHash, key: ShardKey, rejected: &[NodeId]) -> Option<NodeId> {
        let holders = self.peers.list_holders(model, key).into_iter().filter(|peer| !rejected.contains(peer));
        let mut rated: Vec<_> =
            holders.filter_map(|peer| Some((peer, self.peers.estimate_download_rate(peer)?))).collect();
        let best_rate = rated.iter().map(|&(_, rate)| rate).max()?;
        rated.shuffle(&mut rand::rng());
        rated.into_iter().find(|&(_, rate)| rate >= best_rate / SLOW_HOLDER_RATIO).map(|(peer, _)| peer)
    }
}

/// The idle connections of one downloader, oldest first.
#[derive(Default)]
pub(crate) struct ConnectionCache(Vec<Connection>);

impl ConnectionCache {
    const CAPACITY: usize = 4;

    /// Sends `request` on a cached connection, or on a new one if there is none or the peer has closed it.
    pub async fn ask_peer(
        &mut self,
        exchange: &ShardExchange,
        peer: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> io::Result<(Response, Connection)> {
        if let Some(index) = self.0.iter().position(|connection| connection.get_peer() == peer) {
            let mut connection = self.0.remove(index);
            match send_request(&mut connection, request, timeout).await {
                Ok(response) => return Ok((response, connection)),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                Err(_) => {}
            }
        }
        let mut connection = exchange.transport.connect_to_node(peer, Service::Shards).await?;
        Ok((send_request(&mut connection, request, timeout).await?, connection))
    }

    pub fn keep_connection(&mut self, connection: Connection) {
        if self.0.len() == Self::CAPACITY {
            self.0.remove(0);
        }
        self.0.push(connection);
    }
}
