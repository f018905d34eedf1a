//! Copies the pages of this node's layers from other nodes in the background, most recently used first.

use crate::{
    MissingBytes, PageFormat, PageService, PageStore, WriteStamp,
    file::{FileId, compute_file_bytes},
    key::Authenticator,
    protocol::{
        ListedFile, Listing, MAX_LISTED_FILE_COUNT, MAX_SECTION_BYTES, PageBuffer, PeerClient, Request,
        count_sections_per_read,
    },
    segments::SegmentCopies,
};
use layerpool_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep, sleep_until},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// While segments arrive, which stages store at this interval.
const SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the last writes of a stopped stage, and the listing that follows them.
const LATE_WRITE_PERIOD: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Each attempt to copy skipped pages lists all pages again, so its delay doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
/// Pages count as missing once their write or copy has taken this long. A backup always lags by about a second.
const MAX_COPY_DELAY: Duration = Duration::from_secs(2);
/// Small files are requested together up to these limits, since a round trip for each could not keep up on Wi-Fi.
const MAX_BATCH_BYTES: u64 = 256 << 10;
const MAX_BATCH_FILE_COUNT: usize = 32;
/// Several sources are copied at once, since each copy waits for two disks and a round trip.
const COPY_PERMIT_COUNT: u32 = 4;
const COPY_PERMIT_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyPurpose {
    /// This node runs the layers, and the source may have pages from before. Requests read from it directly too.
    Serving,
    /// The source runs the layers, and this node may have to take them over. It copies the segments too.
    Backup,
}

/// The sections that are copied from each node.
pub type PageSources = BTreeMap<(NodeId, CopyPurpose), BTreeSet<u32>>;

/// Bounds the memory and the rate of the copies of one purpose.
pub(crate) struct CopyLimiter {
    permits: Semaphore,
    /// Until then, the copies that have started use up the rate.
    end_time: Mutex<Instant>,
}

impl CopyLimiter {
    pub fn new() -> Self {
        Self { permits: Semaphore::new(COPY_PERMIT_COUNT as usize), end_time: Instant::now().into() }
    }

    /// Returns when a copy that takes `duration` of the rate may release its permits.
    fn reserve_time(&self, duration: Duration) -> Instant {
        let mut end_time = self.end_time.lock();
        *end_time = Instant::now().max(*end_time) + duration;
        *end_time
    }
}

pub(crate) struct Follower {
    pub node: NodeId,
    pub purpose: CopyPurpose,
    pub sections: BTreeSet<u32>,
    format: PageFormat,
    pub state: Mutex<SourceState>,
    pub has_answered: AtomicBool,
    /// The bytes of the listed pages that the store has refused, or failed to write.
    skipped_bytes: AtomicU64,
    /// From when the source's new files count as missing, and the bytes that remain of them, or one if that is unknown.
    backlog: Mutex<Option<(Instant, u64)>>,
    /// Notified after each listing while `skipped_bytes` is not zero.
    skip: Notify,
    /// The source's segments when a request last needed them.
    pub segment_listing: tokio::sync::Mutex<Option<(Instant, Listing)>>,
}

impl Follower {
    pub fn new(node: NodeId, purpose: CopyPurpose, sections: BTreeSet<u32>, format: PageFormat) -> Self {
        Self {
            node,
            purpose,
            sections,
            format,
            state: SourceState::Ahead.into(),
            has_answered: false.into(),
            skipped_bytes: 0.into(),
            backlog: None.into(),
            skip: Notify::new(),
            segment_listing: None.into(),
        }
    }

    /// Starts a backlog of unknown size that counts after `delay`, unless there is one.
    fn expect_copy(&self, delay: Duration) {
        self.backlog.lock().get_or_insert((Instant::now() + delay, 1));
    }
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
            follower.format == format && sources.get(&key) == Some(&follower.sections) && sources.remove(&key).is_some()
        });
        for ((node, purpose), sections) in sources {
            let follower = Arc::new(Follower::new(node, purpose, sections, format));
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

    /// The bytes of the pages that this node, as a backup, has listed and could not store.
    pub fn sum_skipped_bytes(&self) -> u64 {
        let followers = self.followers.lock();
        let backups = followers.iter().filter(|(follower, _)| follower.purpose == CopyPurpose::Backup);
        backups.map(|(follower, _)| follower.skipped_bytes.load(Relaxed)).sum()
    }

    pub(crate) fn count_missing_bytes(&self) -> MissingBytes {
        let (skipped_bytes, followers) = (self.sum_skipped_bytes(), self.followers.lock());
        let backups = followers.iter().filter(|(follower, _)| follower.purpose == CopyPurpose::Backup);
        let backlogs = backups.filter_map(|(follower, _)| *follower.backlog.lock());
        let late_bytes =
            backlogs.filter(|(deadline, _)| *deadline <= Instant::now()).map(|(_, byte_count)| byte_count).sum();
        // A repeated listing includes the skipped pages.
        let missing = self.store.losses.lock().count_missing_bytes(skipped_bytes, Instant::now().into_std());
        let writes = Vec::from_iter(self.queued_writes.lock().iter().filter_map(Weak::upgrade));
        let late_writes = writes.iter().filter(|write| write.start_time.elapsed() >= MAX_COPY_DELAY);
        MissingBytes {
            lost_bytes: missing.lost_bytes + late_writes.map(|write| write.byte_count).sum::<u64>(),
            skipped_bytes: missing.skipped_bytes.max(late_bytes),
        }
    }

    /// `listing` has the files that a source has just stored or used.
    fn record_computed_pages(&self, listing: &Listing) {
        let (mut losses, now) = (self.store.losses.lock(), SystemTime::now());
        let oldest_time = listing.iter().filter_map(|file| now.checked_sub(file.age)).min();
        oldest_time.into_iter().for_each(|used_at| losses.record_computed_page(used_at, Instant::now().into_std()));
    }

    async fn follow_source(self: Arc<Self>, follower: Arc<Follower>) {
        let mut segments = SegmentCopies::default();
        loop {
            let Err(error) = self.copy_over_best_path(&follower, &mut segments).await;
            tracing::trace!(node = ?follower.node, "cannot copy KV pages: {error}");
            *follower.state.lock() = SourceState::Unreachable;
            // An absent source computes no pages.
            match (self.estimate_link)(follower.node) {
                Some(_) => follower.expect_copy(MAX_COPY_DELAY),
                None => *follower.backlog.lock() = None,
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Copies are paced by the rate of the best path, so they would saturate any other.
    async fn copy_over_best_path(&self, follower: &Follower, segments: &mut SegmentCopies) -> io::Result<Infallible> {
        let mut limit_increases = self.store.limit_increases.subscribe();
        let (mut client, mut retry_delay) = (self.connect_peer(follower.node).await?, RETRY_DELAY);
        loop {
            let replacement = self.connect_better_path(&client);
            let await_retry = async {
                follower.skip.notified().await;
                sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            };
            client = tokio::select! {
                Err(error) = self.copy_changes(client, follower, segments) => return Err(error),
                result = replacement => result?,
                // The first listing of a connection includes the files that this node skipped or evicted.
                _ = limit_increases.changed(), if follower.purpose == CopyPurpose::Backup => {
                    self.connect_peer(follower.node).await?
                }
                () = await_retry, if follower.purpose == CopyPurpose::Backup => self.connect_peer(follower.node).await?,
            };
        }
    }

    async fn copy_changes(
        &self,
        mut client: PeerClient,
        follower: &Follower,
        segments: &mut SegmentCopies,
    ) -> io::Result<Infallible> {
        let Follower { format, sections, purpose, .. } = follower;
        let request =
            Request::ListChanges { format_tag: format.compute_tag(), sections: sections.clone(), purpose: *purpose };
        let (mut is_complete, mut skipped_bytes, mut is_first_listing) = (true, 0, true);
        let mut batches = VecDeque::new();
        segments.restart_listing();
        loop {
            follower.expect_copy(MAX_COPY_DELAY);
            let listing: Listing = client.send_request(&request).await?;
            follower.has_answered.store(true, Relaxed);
            is_complete &= listing.len() < MAX_LISTED_FILE_COUNT;
            if !is_first_listing && *purpose == CopyPurpose::Backup {
                self.record_computed_pages(&listing);
            }
            let mut has_new_files = !listing.is_empty();
            let new_batches = split_into_batches(self.find_missing_files(listing, sections).await?);
            batches = new_batches.chain(batches).collect();
            let mut remaining_bytes: u64 = batches.iter().flatten().map(MissingFile::count_bytes).sum();
            // A backup lists again meanwhile, so that the pages of running sessions precede those of ended ones.
            let listing_due = Instant::now() + POLL_INTERVAL;
            while let Some(files) = batches.pop_front() {
                *follower.state.lock() = SourceState::Ahead;
                if let Some((deadline, byte_count)) = &mut *follower.backlog.lock() {
                    *deadline = if is_first_listing { Instant::now().min(*deadline) } else { *deadline };
                    *byte_count = remaining_bytes;
                }
                remaining_bytes -= files.iter().map(MissingFile::count_bytes).sum::<u64>();
                skipped_bytes += self.copy_files(&mut client, follower, files).await?;
                if *purpose == CopyPurpose::Backup && Instant::now() >= listing_due {
                    break;
                }
            }
            if !batches.is_empty() {
                is_first_listing = false;
                continue;
            }
            follower.skipped_bytes.store(skipped_bytes, Relaxed);
            *follower.backlog.lock() = None;
            if skipped_bytes > 0 {
                is_complete = false;
                follower.skip.notify_one();
            }
            *follower.state.lock() = if is_complete { SourceState::Copied } else { SourceState::Ahead };
            let mut poll_time = Instant::now() + POLL_INTERVAL;
            if *purpose == CopyPurpose::Backup {
                follower.expect_copy(POLL_INTERVAL + MAX_COPY_DELAY);
                let listing = segments.fetch_changes(self, &mut client, (*format, sections)).await?;
                if !listing.is_empty() {
                    has_new_files = true;
                    poll_time = Instant::now() + SEGMENT_POLL_INTERVAL;
                }
                if !is_first_listing {
                    self.record_computed_pages(&listing);
                }
                // On a link that cannot carry both, pages come first.
                let deadline = Instant::now() + POLL_INTERVAL;
                let mut batches = split_into_batches(self.find_missing_files(listing, sections).await?).peekable();
                while let Some(files) = batches.next_if(|_| Instant::now() < deadline) {
                    self.copy_files(&mut client, follower, files).await?;
                }
                *follower.backlog.lock() = None;
                // One missing segment would make all later ones of its page useless.
                if batches.peek().is_some() {
                    segments.restart_listing();
                    is_first_listing = false;
                    sleep_until(poll_time).await;
                    continue;
                }
            }
            is_first_listing = false;
            sleep_until(poll_time).await;
            let wait_for_change = async {
                while !client.send_request::<bool>(&Request::AwaitChange { is_complete }).await? {}
                io::Result::Ok(())
            };
            // A source that falls silent has either no answer left, or no path to this node.
            let check_path = async {
                sleep(MAX_COPY_DELAY).await;
                self.connect_peer(follower.node).await
            };
            tokio::select! {
                result = wait_for_change => result?,
                Err(error) = check_path, if has_new_files && *purpose == CopyPurpose::Backup => return Err(error),
            }
        }
    }

    /// The parts of `listing` within `sections` that this node lacks. Records a use of the others.
    async fn find_missing_files(&self, listing: Listing, sections: &BTreeSet<u32>) -> io::Result<Vec<MissingFile>> {
        if listing.is_empty() {
            return Ok(Vec::new());
        }
        let (listed_at, sections) = (SystemTime::now(), sections.clone());
        let find_missing = move |store: &PageStore| {
            let mut missing_files = Vec::new();
            for ListedFile { id, byte_count, age } in listing {
                let section_bytes = id.compute_section_bytes(byte_count).filter(|&bytes| bytes <= MAX_SECTION_BYTES)?;
                let (sections, used_at) = (Vec::from_iter(id.select_sections(&sections)), listed_at.checked_sub(age)?);
                for id in FileId::divide_sections(id.name, &store.touch_sections(id.name, &sections, used_at, false)) {
                    missing_files.push(MissingFile { id, section_bytes, used_at });
                }
            }
            Some(missing_files)
        };
        self.run_blocking(find_missing).await.flatten().ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Returns the bytes of those of `files` that this node's disk has not stored.
    async fn copy_files(
        &self,
        client: &mut PeerClient,
        follower: &Follower,
        mut files: Vec<MissingFile>,
    ) -> io::Result<u64> {
        let limiter = &self.copy_limiters[usize::from(follower.purpose != CopyPurpose::Serving)];
        let permit_count = files.iter().map(MissingFile::count_bytes).sum::<u64>().div_ceil(COPY_PERMIT_BYTES);
        let _permits = limiter.permits.acquire_many(permit_count.clamp(1, COPY_PERMIT_COUNT.into()) as u32).await;
        // A request or another source may have supplied a page since the listing.
        files.retain(|MissingFile { id, .. }| {
            id.list_sections().any(|section| self.store.lock_index().find_file(id.name, section).is_none())
        });
        let missing_bytes: u64 = files.iter().map(MissingFile::count_bytes).sum();
        let select_files = move |store: &PageStore| {
            let skipped_files = files.extract_if(.., |file| !store.has_room(file.count_bytes(), file.used_at));
            skipped_files.for_each(|file| store.losses.lock().record_skipped_page(file.used_at));
            files
        };
        let files = self.run_blocking(select_files).await.unwrap_or_default();
        let (selected_bytes, generation) = (files.iter().map(MissingFile::count_bytes).sum(), client.generation);
        let paced_until = limiter.reserve_time(self.compute_copy_duration(follower, selected_bytes)?);
        let received = fetch_files(client, files).await?;
        let write_files = move |store: &PageStore| {
            let failures = received.iter().filter(|(file, bytes, authenticators)| {
                !store.write_file(file.id, bytes, authenticators, WriteStamp { generation, used_at: file.used_at })
            });
            let failures = failures.inspect(|(file, ..)| store.losses.lock().record_skipped_page(file.used_at));
            failures.map(|(file, ..)| file.count_bytes()).sum()
        };
        let failed_bytes = self.run_blocking(write_files).await.unwrap_or(selected_bytes);
        sleep_until(paced_until).await;
        Ok(missing_bytes - selected_bytes + failed_bytes)
    }

    /// Copies take a share of the link. A backup that lags behind its source makes a takeover compute the rest again.
    fn compute_copy_duration(&self, follower: &Follower, byte_count: u64) -> io::Result<Duration> {
        let link = (self.estimate_link)(follower.node).ok_or(io::ErrorKind::HostUnreachable)?;
        let share = if link.is_wired() && follower.purpose == CopyPurpose::Serving { 0.5 } else { 0.25 };
        Ok(Duration::from_secs_f64(8.0 * byte_count as f64 / (share * link.bits_per_second.max(1_000_000) as f64)))
    }
}

struct MissingFile {
    id: FileId,
    section_bytes: usize,
    used_at: SystemTime,
}

impl MissingFile {
    fn count_bytes(&self) -> u64 {
        compute_file_bytes(self.id.count_sections(), self.section_bytes)
    }

    /// The sections of each request.
    fn list_reads(&self) -> Vec<Vec<u32>> {
        Vec::from_iter(self.id.list_sections())
            .chunks(count_sections_per_read(self.section_bytes))
            .map(Vec::from)
            .collect()
    }
}

fn split_into_batches(files: Vec<MissingFile>) -> impl Iterator<Item = Vec<MissingFile>> {
    let mut files = files.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut batch = vec![files.next()?];
        let mut byte_count = batch[0].count_bytes();
        while batch.len() < MAX_BATCH_FILE_COUNT
            && let Some(file) = files.next_if(|file| byte_count + file.count_bytes() <= MAX_BATCH_BYTES)
        {
            byte_count += file.count_bytes();
            batch.push(file);
        }
        Some(batch)
    })
}

/// Returns the ciphertext of those of `files` that the source still has, after one round trip.
async fn fetch_files(
    client: &mut PeerClient,
    files: Vec<MissingFile>,
) -> io::Result<Vec<(MissingFile, Vec<u8>, Vec<Authenticator>)>> {
    for file in &files {
        for sections in file.list_reads() {
            client
                .write_request(&Request::Read { name: file.id.name, sections, section_bytes: file.section_bytes })
                .await?;
        }
    }
    let mut received = Vec::new();
    for file in files {
        let sections = Vec::from_iter(file.id.list_sections());
        let section_count = sections.len();
        let (mut bytes, mut authenticators) = (vec![0; section_count * file.section_bytes], Vec::new());
        let mut page = PageBuffer { bytes: &mut bytes, sections: &sections, section_bytes: file.section_bytes };
        for sections in file.list_reads() {
            authenticators
                .extend(client.receive_sections(&sections, &mut page).await?.into_iter().map(|(_, found)| found));
        }
        if authenticators.len() == section_count {
            received.push((file, bytes, authenticators));
        }
    }
    Ok(received)
}
