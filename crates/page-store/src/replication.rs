//! Copies the pages of this node's layers from other nodes in the background, most recently used first.

use crate::{
    PageFormat, PageService, WriteStamp,
    file::{FileId, compute_file_bytes},
    protocol::{
        ListedFile, Listing, MAX_LAYER_BYTES, MAX_LISTED_FILE_COUNT, PageBuffer, PeerClient, Request,
        count_layers_per_read,
    },
    segments::SegmentCopies,
};
use layerpool_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, sleep, sleep_until};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// While segments arrive, which stages store at this interval.
const SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the last writes of a stopped stage, and the listing that follows them.
const LATE_WRITE_PERIOD: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyPurpose {
    /// This node runs the layers, and the source may have pages from before. Requests read from it directly too.
    Serving,
    /// The source runs the layers, and this node may have to take them over.
    Backup,
    /// The same with segments, which double the bytes of decoding and take a round trip each.
    BackupWithSegments,
}

/// The layers whose pages are copied from each node.
pub type PageSources = BTreeMap<(NodeId, CopyPurpose), BTreeSet<u32>>;

pub(crate) struct Follower {
    pub node: NodeId,
    pub purpose: CopyPurpose,
    pub layers: BTreeSet<u32>,
    format: PageFormat,
    pub state: Mutex<SourceState>,
    pub has_answered: AtomicBool,
    /// The source's segments when a request last needed them.
    pub segment_listing: tokio::sync::Mutex<Option<(Instant, Listing)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SourceState {
    /// The source may have pages that this node lacks.
    Ahead,
    Copied,
    Unreachable,
}

impl PageService {
    /// Replaces the previous sources. Copies from an unchanged source continue.
    pub fn set_sources(self: &Arc<Self>, format: PageFormat, mut sources: PageSources) {
        let mut followers = self.followers.lock();
        followers.retain(|(follower, _)| {
            let key = (follower.node, follower.purpose);
            follower.format == format && sources.get(&key) == Some(&follower.layers) && sources.remove(&key).is_some()
        });
        for ((node, purpose), layers) in sources {
            let follower = Arc::new(Follower {
                node,
                purpose,
                layers,
                format,
                state: SourceState::Ahead.into(),
                has_answered: false.into(),
                segment_listing: None.into(),
            });
            followers.push((follower.clone(), self.spawn_task(self.clone().follow_source(follower))));
        }
    }

    /// Names the nodes whose replaced stages still run. Those store pages that their last listing lacks.
    pub fn set_draining_nodes(&self, nodes: &BTreeSet<NodeId>) {
        let (mut end_times, now) = (self.drain_end_times.lock(), Instant::now());
        end_times.retain(|_, time| time.get_or_insert(now).elapsed() < LATE_WRITE_PERIOD);
        end_times.extend(nodes.iter().map(|&node| (node, None)));
    }

    pub(crate) fn may_have_uncopied_pages(&self, source: &Follower) -> bool {
        let end_time = self.drain_end_times.lock().get(&source.node).copied();
        *source.state.lock() == SourceState::Ahead
            || end_time.is_some_and(|time| time.is_none_or(|time| time.elapsed() < LATE_WRITE_PERIOD))
    }

    /// The reachable sources that have pages which this node has not copied.
    pub(crate) fn count_pending_sources(&self) -> usize {
        self.followers.lock().iter().filter(|(follower, _)| *follower.state.lock() == SourceState::Ahead).count()
    }

    async fn follow_source(self: Arc<Self>, follower: Arc<Follower>) {
        let mut segments = SegmentCopies::default();
        loop {
            let Err(error) = self.copy_over_best_path(&follower, &mut segments).await;
            tracing::trace!(node = ?follower.node, "cannot copy KV pages: {error}");
            *follower.state.lock() = SourceState::Unreachable;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Copies are paced by the rate of the best path, so they would saturate any other.
    async fn copy_over_best_path(&self, follower: &Follower, segments: &mut SegmentCopies) -> io::Result<Infallible> {
        let mut client = self.connect_peer(follower.node).await?;
        loop {
            let replacement = self.connect_better_path(&client);
            client = tokio::select! {
                Err(error) = self.copy_changes(client, follower, segments) => return Err(error),
                result = replacement => result?,
            };
        }
    }

    async fn copy_changes(
        &self,
        mut client: PeerClient,
        follower: &Follower,
        segments: &mut SegmentCopies,
    ) -> io::Result<Infallible> {
        let Follower { format, layers, purpose, .. } = follower;
        let request =
            Request::ListChanges { format_tag: format.compute_tag(), layers: layers.clone(), purpose: *purpose };
        let mut is_complete = true;
        loop {
            let listing: Listing = client.send_request(&request).await?;
            follower.has_answered.store(true, Relaxed);
            is_complete &= listing.len() < MAX_LISTED_FILE_COUNT;
            for file in self.find_missing_files(listing, layers).await? {
                *follower.state.lock() = SourceState::Ahead;
                is_complete &= self.copy_file(&mut client, follower, file).await?;
            }
            *follower.state.lock() = if is_complete { SourceState::Copied } else { SourceState::Ahead };
            let mut poll_time = Instant::now() + POLL_INTERVAL;
            if *purpose == CopyPurpose::BackupWithSegments {
                let listing = segments.fetch_changes(self, &mut client, (*format, layers)).await?;
                if !listing.is_empty() {
                    poll_time = Instant::now() + SEGMENT_POLL_INTERVAL;
                }
                // On a link that cannot carry both, pages come first.
                let deadline = Instant::now() + POLL_INTERVAL;
                let files = self.find_missing_files(listing, layers).await?;
                for file in files.into_iter().take_while(|_| Instant::now() < deadline) {
                    self.copy_file(&mut client, follower, file).await?;
                }
            }
            sleep_until(poll_time).await;
            while !client.send_request::<bool>(&Request::AwaitChange).await? {}
        }
    }

    /// The parts of `listing` within `layers` that this node lacks. Records a use of the others.
    async fn find_missing_files(&self, listing: Listing, layers: &BTreeSet<u32>) -> io::Result<Vec<MissingFile>> {
        if listing.is_empty() {
            return Ok(Vec::new());
        }
        let (listed_at, layers) = (SystemTime::now(), layers.clone());
        let find_missing = move |store: &crate::PageStore| {
            let mut missing_files = Vec::new();
            for ListedFile { id, byte_count, age } in listing {
                let layer_bytes = id.compute_layer_bytes(byte_count).filter(|&bytes| bytes <= MAX_LAYER_BYTES)?;
                let (layers, used_at) =
                    (Vec::from_iter(layers.range(id.get_layers()).copied()), listed_at.checked_sub(age)?);
                for run in
                    store.touch_layers(id.name, &layers, used_at, false).chunk_by(|layer, next| layer + 1 == *next)
                {
                    let id = FileId::new(id.name, run[0]..run[0] + run.len() as u32);
                    missing_files.push(MissingFile { id, layer_bytes, used_at });
                }
            }
            Some(missing_files)
        };
        self.run_blocking(find_missing).await.flatten().ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Returns `false` if the source has the file and this node's disk has no room for it.
    async fn copy_file(&self, client: &mut PeerClient, follower: &Follower, file: MissingFile) -> io::Result<bool> {
        let MissingFile { id, layer_bytes, used_at } = file;
        let _permit = self.copy_permits[usize::from(follower.purpose != CopyPurpose::Serving)].acquire().await;
        let layers = Vec::from_iter(id.get_layers());
        // A request or another source may have supplied the page since the listing.
        if layers.iter().all(|&layer| self.store.lock_index().find_file(id.name, layer).is_some()) {
            return Ok(true);
        }
        let byte_count = compute_file_bytes(layers.len(), layer_bytes);
        if self.run_blocking(move |store| store.has_room(byte_count, used_at)).await != Some(true) {
            return Ok(false);
        }
        let (mut bytes, mut authenticators) = (vec![0; layers.len() * layer_bytes], Vec::new());
        let mut page = PageBuffer { bytes: &mut bytes, first_layer: id.first_layer, layer_bytes };
        for layers in layers.chunks(count_layers_per_read(layer_bytes)) {
            let paced_until = Instant::now() + self.compute_copy_duration(follower, layers.len() * layer_bytes)?;
            let received = client.read_layers(id.name, layers, &mut page).await?;
            if received.len() < layers.len() {
                return Ok(true);
            }
            authenticators.extend(received.into_iter().map(|(_, authenticator)| authenticator));
            sleep_until(paced_until).await;
        }
        let stamp = WriteStamp { generation: client.generation, used_at };
        Ok(self.run_blocking(move |store| store.write_file(id, &bytes, &authenticators, stamp)).await == Some(true))
    }

    /// Copies take a share of the link. It is small on Wi-Fi, where all stations share one channel.
    fn compute_copy_duration(&self, follower: &Follower, byte_count: usize) -> io::Result<Duration> {
        let link = (self.estimate_link)(follower.node).ok_or(io::ErrorKind::HostUnreachable)?;
        let share = match (link.is_wired(), follower.purpose) {
            (true, CopyPurpose::Serving) => 0.5,
            (true, _) => 0.2,
            (false, _) => 0.05,
        };
        Ok(Duration::from_secs_f64(8.0 * byte_count as f64 / (share * link.bits_per_second.max(1_000_000) as f64)))
    }
}

struct MissingFile {
    id: FileId,
    layer_bytes: usize,
    used_at: SystemTime,
}
