//! Serves manifests and shards.
//!
//! A node sends a shard to a few requesters and redirects the others to those. The holders of a shard thus form a
//! tree without any gossip, and the model file's node sends each shard twice however many nodes need it. While all of
//! its uploads are in use, it sends only shards that it has not sent yet, since no chain loads without those.

use crate::{
    Priority, Store,
    protocol::{IO_TIMEOUT, MAX_REQUEST_BYTES, Request, Response, get_confirmation_timeout, run_blocking},
    slice_source::{SelectionReader, SliceHasher, is_selection_of},
    store::{FileState, Shard, ShardData},
    swarm::{SwarmService, get_upload_limit},
};
use layerpool_transport::{Connection, read_message, write_message};
use layerpool_types::{ByteSelection, ContentHash, MAX_UPLOAD_COUNT, NodeId};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
    time::{Instant, timeout},
};

/// The recipients of one shard before redirects start: for a source, and for a cached copy.
const SOURCE_FANOUT: usize = 2;
const CACHE_FANOUT: usize = 4;
/// How long a request waits for a free upload or for the shard's own download.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Counts from the last byte sent. By then gossip has announced the recipient's copy, and requesters choose among all
/// holders by themselves.
const RECIPIENT_LIFETIME: Duration = Duration::from_secs(300);
/// Further connections wait in the transport's queue.
const MAX_CONNECTION_COUNT: usize = 512;
/// The allocator would keep the buffers of this many connections after they have closed.
const BURST_CONNECTION_COUNT: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A relay ends once its own download has stalled for this long, before the recipient takes this node for failed.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// Background uploads leave this many uploads to foreground ones.
const RESERVED_UPLOAD_COUNT: usize = MAX_UPLOAD_COUNT - 2;

pub(crate) struct Uploader {
    store: Store,
    swarm: Arc<SwarmService>,
    permits: Semaphore,
    slice_hasher: SliceHasher,
    /// For each shard hash, the nodes that it was or is being sent to, and when.
    recipients: Mutex<BTreeMap<ContentHash, Vec<(NodeId, Instant)>>>,
    /// For each model, the last read that has timed out. The entry has an owner until that read returns.
    overdue_reads: Mutex<BTreeMap<ContentHash, Weak<()>>>,
}

impl Uploader {
    pub fn new(store: Store, swarm: Arc<SwarmService>) -> Arc<Self> {
        let (recipients, overdue_reads) = Default::default();
        Arc::new(Self {
            store,
            swarm,
            permits: Semaphore::new(MAX_UPLOAD_COUNT),
            slice_hasher: SliceHasher::new(),
            recipients,
            overdue_reads,
        })
    }

    pub fn count_uploads(&self) -> usize {
        MAX_UPLOAD_COUNT - self.permits.available_permits()
    }

    pub async fn serve_connections(self: Arc<Self>, mut connections: mpsc::Receiver<Connection>) {
        let (mut tasks, mut has_burst) = (JoinSet::new(), false);
        loop {
            tokio::select! {
                Some(connection) = connections.recv(), if tasks.len() < MAX_CONNECTION_COUNT => {
                    tasks.spawn(self.clone().serve_connection(connection));
                    has_burst |= tasks.len() >= BURST_CONNECTION_COUNT;
                }
                Some(_) = tasks.join_next() => if tasks.is_empty() && std::mem::take(&mut has_burst) {
                    tokio::task::spawn_blocking(layerpool_platform::release_free_heap);
                },
                else => return,
            }
        }
    }

    /// Ends with the error that closes the connection.
    async fn serve_connection(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        let mut idle_timeout = IO_TIMEOUT;
        loop {
            let response = match timeout(idle_timeout, read_message(&mut connection, MAX_REQUEST_BYTES)).await?? {
                Request::Manifest(hash) => Some(
                    self.store
                        .find_model(hash)
                        .map_or(Response::Missing, |model| Response::Manifest(model.manifest.clone())),
                ),
                Request::Shard { model, key, offset, priority, rejected } => match self.store.find_shard(model, key) {
                    Some(shard) if offset <= shard.get_manifest().byte_count => {
                        self.serve_shard(&mut connection, &shard, offset, priority, &rejected).await?
                    }
                    _ => Some(Response::Missing),
                },
                Request::OfferedShard { model, key, offset } => match self.store.find_shard(model, key) {
                    Some(shard) if offset <= shard.get_manifest().byte_count => {
                        self.serve_offered_shard(&mut connection, &shard, offset).await?
                    }
                    _ => Some(Response::Missing),
                },
                Request::SliceManifest { model, key, selections, member_index } => {
                    Some(match self.store.find_shard(model, key) {
                        Some(shard) => {
                            self.slice_hasher
                                .answer_request((&self.store, shard), selections, member_index, QUEUE_TIMEOUT)
                                .await
                        }
                        None => Response::Missing,
                    })
                }
                Request::Slice { model, key, selection, offset } => match self.store.find_shard(model, key) {
                    Some(shard) => self.serve_slice(&mut connection, &shard, selection, offset).await?,
                    None => Some(Response::Missing),
                },
                Request::StoredSlice { model, key, share, offset } => {
                    match self
                        .store
                        .find_shard(model, key)
                        .and_then(|shard| self.store.find_stored_slice(&shard, share))
                    {
                        Some(slice) => self.serve_stored_slice(&mut connection, slice, offset).await?,
                        None => Some(Response::Missing),
                    }
                }
                Request::CancelDeparture(departure) => {
                    self.store.lock_index().departures.remove(&departure);
                    Some(Response::Confirmed)
                }
                Request::Confirm { model, key, departure } => {
                    let (_permit, store) = (self.permits.acquire().await, self.store.clone());
                    let shard_bytes = store.find_shard(model, key).map_or(0, |shard| shard.get_manifest().byte_count);
                    let confirm_shard = move || store.confirm_shard(model, key, departure);
                    let is_confirmed =
                        self.run_read(model, get_confirmation_timeout(shard_bytes), confirm_shard).await?;
                    Some(if is_confirmed { Response::Confirmed } else { Response::Missing })
                }
            };
            if let Some(response) = response {
                timeout(IO_TIMEOUT, write_message(&mut connection, &response)).await??;
            }
            idle_timeout = IDLE_TIMEOUT;
        }
    }

    /// Sends the shard, or returns the response that says why not.
    async fn serve_shard(
        &self,
        connection: &mut Connection,
        shard: &Shard,
        offset: u64,
        priority: Priority,
        rejected: &[NodeId],
    ) -> io::Result<Option<Response>> {
        let peer = connection.get_peer();
        let is_known = |store: &Store| {
            let index = store.lock_index();
            index.has_shard(shard)
                || index.files.get(&shard.get_hash()).is_some_and(|file| file.state == FileState::Writing)
        };
        if !is_known(&self.store) {
            return Ok(Some(Response::Missing));
        }
        if priority == Priority::Background && self.permits.available_permits() <= RESERVED_UPLOAD_COUNT {
            return Ok(Some(Response::Busy));
        }
        if let Err(response) = self.admit_recipient(shard, peer, priority, rejected) {
            return Ok(Some(response));
        }
        let wait_for_upload = async {
            let mut holdings = self.store.watch_holdings();
            while !self.store.lock_index().has_shard(shard) && holdings.changed().await.is_ok() {}
            self.permits.acquire().await
        };
        let Ok(_permit) = timeout(QUEUE_TIMEOUT, wait_for_upload).await else { return Ok(Some(Response::Busy)) };
        self.send_bytes(connection, shard, None, offset).await.map(|()| None)
    }

    /// Sends or relays the shard at once, or returns `Busy`.
    async fn serve_offered_shard(
        &self,
        connection: &mut Connection,
        shard: &Shard,
        offset: u64,
    ) -> io::Result<Option<Response>> {
        let is_source = self.store.lock_index().find_source(shard).is_some();
        let permit = self.permits.try_acquire().ok();
        let Some(_permit) = permit.filter(|_| self.count_uploads() <= get_upload_limit(shard, is_source)) else {
            return Ok(Some(Response::Busy));
        };
        if self.store.lock_index().has_shard(shard) {
            return self.send_bytes(connection, shard, None, offset).await.map(|()| None);
        }
        let Some(arrived_bytes) = self.swarm.start_relay(shard) else { return Ok(Some(Response::Busy)) };
        // The open file outlasts the renaming at the end of its download.
        let path = self.store.get_path(shard.get_hash(), FileState::Partial);
        let Ok(file) = run_blocking(|| File::open(path)).await? else { return Ok(Some(Response::Busy)) };
        self.relay_bytes(connection, shard, (ShardData::File(file), arrived_bytes), offset).await.map(|()| None)
    }

    /// Sends the bytes of a running download from `offset` on, as they arrive. The recipient verifies them.
    async fn relay_bytes(
        &self,
        connection: &mut Connection,
        shard: &Shard,
        (mut data, mut arrived_bytes): (ShardData, watch::Receiver<u64>),
        mut offset: u64,
    ) -> io::Result<()> {
        timeout(IO_TIMEOUT, write_message(connection, &Response::Bytes)).await??;
        let mut buffer = Vec::new();
        while offset < shard.get_manifest().byte_count {
            let end = timeout(RELAY_TIMEOUT, arrived_bytes.wait_for(|&end| end > offset)).await?.map(|end| *end);
            buffer.resize((end.map_err(io::Error::other)? - offset).min(shard.model.buffer_bytes as u64) as usize, 0);
            let read_buffer = move || (data.read_at(offset, &mut buffer), data, buffer);
            let result;
            (result, data, buffer) = self.run_read(shard.model.hash, IO_TIMEOUT, read_buffer).await?;
            result?;
            timeout(IO_TIMEOUT, connection.write_all(&buffer)).await??;
            timeout(IO_TIMEOUT, connection.flush()).await??;
            offset += buffer.len() as u64;
        }
        Ok(())
    }

    /// Sends the bytes of `selection`, or returns the response that says why not.
    async fn serve_slice(
        &self,
        connection: &mut Connection,
        shard: &Shard,
        selection: ByteSelection,
        offset: u64,
    ) -> io::Result<Option<Response>> {
        if !is_selection_of(&selection, shard) || !self.store.lock_index().has_shard(shard) {
            return Ok(Some(Response::Missing));
        }
        let Ok(_permit) = timeout(QUEUE_TIMEOUT, self.permits.acquire()).await else { return Ok(Some(Response::Busy)) };
        self.send_bytes(connection, shard, Some(selection), offset).await.map(|()| None)
    }

    /// Sends the bytes from `offset` of the whole shard on. It verifies them, since the recipient cannot tell which of
    /// the joined slices is corrupt.
    async fn serve_stored_slice(
        &self,
        connection: &mut Connection,
        (slice, selection): (Shard, ByteSelection),
        offset: u64,
    ) -> io::Result<Option<Response>> {
        let Ok(_permit) = timeout(QUEUE_TIMEOUT, self.permits.acquire()).await else { return Ok(Some(Response::Busy)) };
        let (store, model, chunk_bytes) = (self.store.clone(), slice.model.hash, slice.get_manifest().chunk_bytes);
        let start = selection.count_selected_bytes_before(offset);
        let mut skipped_bytes = start % u64::from(chunk_bytes.max(1));
        let open_reader = move || store.open_verified_at(&slice, start - skipped_bytes);
        let mut reader = self.run_read(model, IO_TIMEOUT, open_reader).await?.map_err(io::Error::other)?;
        timeout(IO_TIMEOUT, write_message(connection, &Response::StoredSlice(selection))).await??;
        loop {
            let byte_count;
            (byte_count, reader) =
                self.run_read(model, IO_TIMEOUT, move || (reader.fill_buf().map(<[u8]>::len), reader)).await?;
            let byte_count @ 1.. = byte_count? else { break };
            let bytes = &reader.buffer()[byte_count.min(skipped_bytes as usize)..];
            timeout(IO_TIMEOUT, connection.write_all(bytes)).await??;
            skipped_bytes = skipped_bytes.saturating_sub(byte_count as u64);
            reader.consume(byte_count);
        }
        timeout(IO_TIMEOUT, connection.flush()).await?.map(|()| None)
    }

    /// Admits `peer` to the queue of uploads, or returns the response that refuses it.
    fn admit_recipient(
        &self,
        shard: &Shard,
        peer: NodeId,
        priority: Priority,
        rejected: &[NodeId],
    ) -> Result<(), Response> {
        let is_saturated = self.permits.available_permits() == 0;
        let fanout = match self.store.lock_index().find_source(shard) {
            _ if is_saturated => 1,
            Some(_) => SOURCE_FANOUT,
            None => CACHE_FANOUT,
        };
        let mut recipients = self.recipients.lock();
        let recipients = recipients.entry(shard.get_hash()).or_default();
        recipients.retain(|(node, admitted_at)| *node != peer && admitted_at.elapsed() < RECIPIENT_LIFETIME);
        if recipients.len() >= fanout {
            let nodes = recipients.iter().map(|&(node, _)| node);
            let targets: Vec<NodeId> = nodes.filter(|node| !rejected.contains(node)).collect();
            if !targets.is_empty() {
                return Err(Response::Redirect(targets));
            } else if is_saturated {
                return Err(Response::Busy);
            }
            recipients.remove(0);
        }
        // A background download is paced and yields to others, so nobody should wait for it.
        recipients.extend((priority == Priority::Foreground).then(|| (peer, Instant::now())));
        Ok(())
    }

    fn renew_recipient(&self, shard: &Shard, peer: NodeId) {
        let mut recipients = self.recipients.lock();
        for (_, time) in recipients.get_mut(&shard.get_hash()).into_iter().flatten().filter(|(node, _)| *node == peer) {
            *time = Instant::now();
        }
    }

    /// Runs `read` on a blocking thread, and gives up when the peer does, so that a file or hub that hangs keeps no
    /// upload. Until that thread returns, reads of `model` fail at once.
    async fn run_read<T: Send + 'static>(
        &self,
        model: ContentHash,
        read_timeout: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        if self.overdue_reads.lock().get(&model).is_some_and(|guard| guard.strong_count() > 0) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let guard = Arc::new(());
        let weak_guard = Arc::downgrade(&guard);
        let result = timeout(read_timeout, run_blocking(move || (read(), guard).0)).await;
        result.inspect_err(|_| _ = self.overdue_reads.lock().insert(model, weak_guard))?
    }

    async fn send_bytes(
        &self,
        connection: &mut Connection,
        shard: &Shard,
        selection: Option<ByteSelection>,
        mut offset: u64,
    ) -> io::Result<()> {
        let (store, opened_shard) = (self.store.clone(), shard.clone());
        let model = shard.model.hash;
        let mut data = self
            .run_read(model, IO_TIMEOUT, move || store.open_data(&opened_shard))
            .await?
            .map_err(io::Error::other)?;
        timeout(IO_TIMEOUT, write_message(connection, &Response::Bytes)).await??;
        let end = selection.as_ref().map_or(shard.get_manifest().byte_count, ByteSelection::count_selected_bytes);
        // A selection needs a second buffer.
        let buffer_bytes = shard.model.buffer_bytes / if selection.is_some() { 2 } else { 1 };
        let (mut reader, mut buffer) =
            (selection.map(|selection| SelectionReader::new(selection, buffer_bytes)), vec![0; buffer_bytes]);
        while offset < end {
            buffer.truncate((end - offset).min(buffer.len() as u64) as usize);
            let read_buffer = move || {
                let result = match &mut reader {
                    Some(reader) => reader.read_at(&mut data, offset, &mut buffer),
                    None => data.read_at(offset, &mut buffer),
                };
                (result, data, reader, buffer)
            };
            let result;
            (result, data, reader, buffer) = self.run_read(model, IO_TIMEOUT, read_buffer).await?;
            if let Err(error) = result {
                // Closing a file that has been removed frees its blocks.
                let (store, shard) = (self.store.clone(), shard.clone());
                return run_blocking(move || {
                    Err(error).inspect_err(|error| store.handle_read_error(&shard, &data, error))
                })
                .await?;
            }
            timeout(IO_TIMEOUT, connection.write_all(&buffer)).await??;
            offset += buffer.len() as u64;
            self.renew_recipient(shard, connection.get_peer());
        }
        timeout(IO_TIMEOUT, connection.flush()).await?
    }
}
