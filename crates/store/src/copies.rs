//! Decides which of this node's copies would survive a restart. Only those are announced as holdings and confirmed.
//!
//! A file is deleted only if a second read shows bytes that fail their hash. A file that cannot be read stays on disk,
//! until it can be read again or a verified download replaces it. So does one that is too short, has a block of zeros
//! or has returned after disappearing, since a user may still be copying it. Such files count against the budget, and
//! are evicted by the rules for intact ones. A source whose files have been deleted or changed is detached: its open
//! files still deliver shards, but these are volatile.

use crate::{
    ShardExchange, Store, StoreError,
    exchange::ConnectionCache,
    partial::{PartialShard, Reservation, ReservationOutcome},
    protocol::{Request, Response, get_confirmation_timeout, run_blocking},
    store::{FileState, Index, Model, Shard, ShardData},
    verify::ChunkVerifier,
};
use layerpool_transport::Clock;
use layerpool_types::{ContentHash, NodeId, ShardKey, ShardSet};
use std::{
    fs::File,
    io,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An unreadable file is read again after as long as it has been unreadable, but at least this often.
const MAX_REREAD_DELAY: Duration = Duration::from_secs(60);
/// The unwritten part of a preallocated file reads as zeros, in blocks of at least this size.
const SECTOR_BYTES: usize = 512;
/// Covers the confirmation of a removed node's other shards, and the commit of the removal.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(3600);

/// One attempt to remove `node`. A holder that has confirmed a shard for it no longer relies on that node's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Departure {
    pub node: NodeId,
    attempt_id: u64,
}

impl Departure {
    pub fn new(node: NodeId) -> Self {
        Self { node, attempt_id: rand::random() }
    }
}

/// A complete file whose last read failed. `Index::files` lists it as partial, so that it can be downloaded again.
pub(crate) struct UnreadableFile {
    shard: Shard,
    failure_time: Instant,
    reread_time: Instant,
}

/// The last verification of a file that had disappeared and exists again.
#[derive(Clone, Copy)]
pub(crate) struct ReturnCheck {
    modification_time: Option<SystemTime>,
    check_time: Instant,
}

impl Store {
    /// Blocks. A source keeps its shard after an error that may be temporary, since it may be a hub.
    pub(crate) fn handle_read_error(&self, shard: &Shard, data: &ShardData, error: &io::Error) {
        tracing::warn!("cannot read shard {:?}: {error}", shard.get_key());
        match data {
            ShardData::File(_) => self.reread_file(shard),
            ShardData::Source(source, _) if is_corruption(error) => {
                source.report_corruption();
                self.update_index(|index| {
                    for entry in index.sources.values_mut().filter(|entry| Arc::ptr_eq(&entry.reader, source)) {
                        entry.keys.remove(&shard.get_hash());
                    }
                    index.loss_count += 1;
                });
            }
            ShardData::Source(..) => {}
        }
    }

    /// Verifies the shard's file, and accordingly offers it, deletes it or marks it as unreadable. Blocks.
    fn reread_file(&self, shard: &Shard) {
        let (hash, manifest) = (shard.get_hash(), shard.get_manifest());
        let path = self.get_path(hash, FileState::Complete);
        let (mut verifier, mut zero_block_offset) = (ChunkVerifier::default(), None);
        let verify_file = |file| {
            let mut data = ShardData::File(file);
            let mut buffer = vec![0; shard.model.buffer_bytes];
            while verifier.get_offset() < manifest.byte_count {
                buffer.truncate((manifest.byte_count - verifier.get_offset()).min(buffer.len() as u64) as usize);
                data.read_at(verifier.get_offset(), &mut buffer)?;
                let is_zero = |block: &[u8]| block.iter().all(|&byte| byte == 0);
                if let Some(block_index) = buffer.chunks(SECTOR_BYTES).rposition(is_zero) {
                    zero_block_offset = Some(verifier.get_offset() + (block_index * SECTOR_BYTES) as u64);
                }
                verifier.verify_bytes(manifest, &buffer)?;
            }
            io::Result::Ok(())
        };
        // A download that replaces the file meanwhile must not get the verdict on the former one.
        let was_offered = self.lock_index().has_file(hash);
        // Read first, since a copy may finish during the verification.
        let file_bytes = path.metadata().ok().map(|metadata| metadata.len());
        let is_short = file_bytes.is_some_and(|byte_count| byte_count < manifest.byte_count);
        let result = File::open(&path).and_then(verify_file);
        let is_incomplete = is_short || zero_block_offset.is_some_and(|offset| offset >= verifier.get_verified_bytes());
        let removal = self.update_index(|index| match result {
            _ if index.has_file(hash) != was_offered => None,
            _ if !was_offered && self.is_removing(index, hash) => None,
            Ok(()) if was_offered => None,
            // The download that is running replaces the file, or else the next check offers it.
            _ if index.files.get(&hash).is_some_and(|file| file.state == FileState::Writing) => None,
            Ok(()) => {
                let partial_file = self.remove_file(index, hash);
                index.insert_complete_file(shard);
                partial_file
            }
            Err(error) if is_corruption(&error) || error.kind() == io::ErrorKind::NotFound => {
                index.unreadable_files.remove(&hash);
                if was_offered {
                    index.files.remove(&hash);
                }
                if index.missing_files.contains_key(&hash) && !was_offered {
                    return None;
                }
                index.loss_count += 1;
                if is_incomplete || !is_corruption(&error) {
                    index.missing_files.insert(hash, None);
                    index.unverified_files.extend(file_bytes.map(|byte_count| (hash, byte_count)));
                    return None;
                }
                self.begin_removal(index, hash, FileState::Complete)
            }
            Err(_) => {
                index.mark_unreadable(shard);
                None
            }
        });
        self.finish_removal(removal);
    }

    /// Notices deleted and returned shard files, detached sources and files that are readable again. Blocks.
    pub fn check_copies(&self) {
        self.check_sources();
        self.restore_directories(Instant::now());
        self.scan_manifests();
        self.check_read_only_disk();
        self.scan_shards();
        self.restore_missing_files();
        let is_missing = |hash| matches!(self.get_path(hash, FileState::Complete).try_exists(), Ok(false));
        let index = self.lock_index();
        let hashes = Vec::from_iter(index.files.keys().copied().filter(|&hash| index.has_file(hash)));
        let due_files = index.unreadable_files.values().filter(|file| file.reread_time <= Instant::now());
        let due_shards = Vec::from_iter(due_files.map(|file| file.shard.clone()));
        let removal_count = index.removal_count;
        drop(index);
        for hash in hashes.into_iter().filter(|&hash| is_missing(hash)) {
            self.update_index(|index| {
                // After a deletion, a download may have replaced the file.
                if index.has_file(hash) && index.removal_count == removal_count {
                    index.files.remove(&hash);
                    index.missing_files.insert(hash, None);
                    index.loss_count += 1;
                }
            });
        }
        due_shards.iter().for_each(|shard| self.reread_file(shard));
    }

    /// Offers the returned files that pass verification. A copy may preallocate its file, so the length proves nothing.
    fn restore_missing_files(&self) {
        let missing_files = self.lock_index().missing_files.clone();
        for (hash, last_check) in missing_files {
            let Ok(metadata) = self.get_path(hash, FileState::Complete).metadata() else { continue };
            let check = ReturnCheck { modification_time: metadata.modified().ok(), check_time: Instant::now() };
            let is_due = last_check.is_none_or(|last| {
                last.modification_time != check.modification_time || last.check_time.elapsed() >= MAX_REREAD_DELAY
            });
            let mut index = self.lock_index();
            let slices = index.list_slices().map(|(_, slice)| slice);
            let shard =
                index.models.values().flat_map(Model::list_shards).chain(slices).find(|shard| shard.get_hash() == hash);
            if let Some(shard) = shard.filter(|shard| is_due && metadata.len() >= shard.get_manifest().byte_count) {
                index.missing_files.entry(hash).and_modify(|last_check| *last_check = Some(check));
                drop(index);
                self.reread_file(&shard);
                self.update_cache_budget();
            }
        }
    }

    pub(crate) async fn monitor_copies(self, clock: Clock) -> io::Result<()> {
        loop {
            clock.sleep_until_tick(CHECK_INTERVAL).await;
            let store = self.clone();
            run_blocking(move || store.check_copies()).await?;
        }
    }

    /// Whether this node's copy is intact, would survive a restart and is not being evicted. Reads all of it, and
    /// blocks. From then on, no copy is evicted on the strength of the departing node's.
    pub fn confirm_shard(&self, model: ContentHash, key: ShardKey, departure: Option<Departure>) -> bool {
        self.lock_index().departures.extend(departure.map(|departure| (departure, Instant::now() + DEPARTURE_TIMEOUT)));
        self.check_sources();
        let Some(shard) = self.find_shard(model, key) else { return false };
        let is_kept = || {
            let index = self.lock_index();
            index.has_durable_shard(&shard) && !index.evicting.contains(&shard.get_hash())
        };
        is_kept()
            && self.open_shard(model, key).is_ok_and(|mut reader| io::copy(&mut reader, &mut io::sink()).is_ok())
            && self.restore_manifest(&shard.model).is_ok()
            && is_kept()
    }

    /// Copies a shard from a source. Only a failure to write is an error. Blocks.
    pub(crate) fn copy_source_shard(&self, shard: &Shard, reservation: Reservation) -> Result<(), StoreError> {
        let mut partial = PartialShard::open_reservation(reservation)?;
        let Ok(mut data) = self.open_data(shard) else { return Ok(()) };
        while partial.get_missing_bytes() > 0 {
            let byte_count = partial.get_missing_bytes().min(partial.buffer.len() as u64) as usize;
            let result = match data.read_at(partial.get_offset(), &mut partial.buffer[..byte_count]) {
                Ok(()) => partial.append_buffer(byte_count)?,
                error => error,
            };
            if let Err(error) = result {
                self.handle_read_error(shard, &data, &error);
                return Ok(());
            }
        }
        partial.finish_download()
    }
}

impl Index {
    pub fn mark_unreadable(&mut self, shard: &Shard) {
        let (hash, now) = (shard.get_hash(), Instant::now());
        if let Some(file) = self.files.get_mut(&hash).filter(|file| file.state == FileState::Complete) {
            file.state = FileState::Partial;
            self.loss_count += 1;
        }
        let failure_time = self.unreadable_files.get(&hash).map_or(now, |file| file.failure_time);
        let reread_time = now + (now - failure_time).min(MAX_REREAD_DELAY);
        self.unreadable_files.insert(hash, UnreadableFile { shard: shard.clone(), failure_time, reread_time });
    }

    pub fn is_departing(&self, node: NodeId) -> bool {
        self.departures.iter().any(|(departure, &end_time)| departure.node == node && Instant::now() < end_time)
    }
}

impl ShardExchange {
    /// Copies those of `keys` that only a detached source supplies into the store, in their order. A shard that the
    /// source no longer delivers is skipped.
    pub async fn preserve_shards(&self, model: ContentHash, keys: &[ShardKey]) -> Result<(), StoreError> {
        let shards: Arc<[Shard]> = keys.iter().filter_map(|&key| self.store.find_shard(model, key)).collect();
        let mut connections = ConnectionCache::default();
        for shard in shards.iter() {
            while self.store.lock_index().is_volatile(shard) {
                match Reservation::reserve_space(&self.store, shard) {
                    ReservationOutcome::Reserved(reservation) => {
                        let (store, shard) = (self.store.clone(), shard.clone());
                        run_blocking(move || store.copy_source_shard(&shard, reservation)).await??;
                        break;
                    }
                    ReservationOutcome::Taken => tokio::time::sleep(crate::exchange::RETRY_INTERVAL).await,
                    ReservationOutcome::OverBudget { missing_bytes } => {
                        self.evict_shard(&shards, &mut connections, missing_bytes).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns those of `keys` for which `holder`, which may be this node, has confirmed its copy. It stops relying on
    /// the copies of the departing node, until `cancel_departure`.
    pub async fn confirm_shards(
        &self,
        holder: NodeId,
        model: ContentHash,
        keys: impl IntoIterator<Item = (ShardKey, u64)>,
        departure: Departure,
    ) -> ShardSet {
        let (mut confirmed_keys, mut connections) = (ShardSet::new(), ConnectionCache::default());
        let departure = Some(departure);
        for (key, byte_count) in keys {
            let result = if holder == self.transport.get_node_id() {
                let store = self.store.clone();
                run_blocking(move || store.confirm_shard(model, key, departure)).await
            } else {
                let request = Request::Confirm { model, key, departure };
                self.request_confirmation(holder, &request, byte_count, &mut connections).await
            };
            // A holder that does not answer would cost each further shard a timeout.
            let Ok(is_confirmed) = result else { break };
            confirmed_keys.extend(is_confirmed.then_some(key));
        }
        confirmed_keys
    }

    /// Lets `holder`, which may be this node, rely on the departing node's copies again.
    pub async fn cancel_departure(&self, holder: NodeId, departure: Departure) {
        if holder == self.transport.get_node_id() {
            self.store.lock_index().departures.remove(&departure);
        } else {
            let request = Request::CancelDeparture(departure);
            _ = self.request_confirmation(holder, &request, 0, &mut ConnectionCache::default()).await;
        }
    }

    /// Whether `peer` has just verified its copy of `shard` and is not evicting it.
    pub(crate) async fn confirm_copy(&self, shard: &Shard, peer: NodeId, connections: &mut ConnectionCache) -> bool {
        let request = Request::Confirm { model: shard.model.hash, key: shard.get_key(), departure: None };
        matches!(
            self.request_confirmation(peer, &request, shard.get_whole_manifest().byte_count, connections).await,
            Ok(true)
        )
    }

    async fn request_confirmation(
        &self,
        peer: NodeId,
        request: &Request,
        shard_bytes: u64,
        connections: &mut ConnectionCache,
    ) -> io::Result<bool> {
        let answer = connections.ask_peer(self, peer, request, get_confirmation_timeout(shard_bytes));
        let (response, connection) = crate::download::run_while_alive(self, peer, answer).await?;
        connections.keep_connection(connection);
        Ok(matches!(response, Response::Confirmed))
    }
}

/// Whether `error` says that the bytes are wrong or missing, and not that they could not be read.
fn is_corruption(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}
