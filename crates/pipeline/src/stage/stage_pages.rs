//! Moves one stage's KV pages between its memory and the page store. The compute thread only copies bytes.
//!
//! The first stage never waits for a write, so it may reallocate a page that is still queued. Every allocation has a
//! version, which a stage records before the work that overwrites the page. A copy of any other version needs
//! a buffer of `queued_writes`.

mod queued_writes;
mod snapshots;
mod writer;

pub use writer::PageWriter;

use crate::{
    executor::compute::{Command, ComputeThread, ExecutorId},
    ring::frame::{
        Fence, KeyedPage, PageAllocation, RestoreRequest, RestoreResult, SnapshotRestoreRequest, SnapshotStoreRequest,
    },
    stage::protocol::PageOutcome,
};
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use layerpool_engine::{KvRowLayout, PageAccess, StageModel};
use layerpool_page_store::{PageKey, PageReader, PageService, PageStore, SegmentLocations, WriteStamp};
use layerpool_types::{Chain, ChainId, ModelProfile, PAGE_TOKENS, Stage, StateAccess};
use queued_writes::QueuedWrites;
use snapshots::StageSnapshots;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, MissedTickBehavior, interval, timeout, timeout_at},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

/// The buffers of pages take this fraction of the stage's memory, and so do those of reallocated writes, out of the 3% of a budget that no plan assigns.
const BUFFER_MEMORY_DIVISOR: u64 = 100;
const MAX_BUFFER_BYTES: u64 = 128 << 20;
/// For reallocated writes, however small the stage is.
const MIN_WRITE_BUFFER_BYTES: usize = 2 << 20;
/// Pages that a stage may buffer however small it is.
const MIN_BUFFERED_PAGE_COUNT: usize = 2;
const MAX_BATCH_COUNT: usize = 8;
/// Of one page at a time. A slow stream has one segment for each token.
const MAX_SEGMENT_READ_COUNT: usize = 4;
/// Above the pages and segments of one batch of rows.
const MAX_WRITE_BUFFER_COUNT: usize = 24;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the time that a restore may take, for connections and for a disk to spin up.
const RESTORE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The same for an interrupted stream. All streams read at once, and a new chain has not timed its prefill yet.
const RESUMPTION_GRACE_PERIOD: Duration = Duration::from_secs(8);
const RESTORE_TICK_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PAGE_TIMEOUT: Duration = Duration::from_millis(10);

pub struct StagePages {
    memory: Arc<PageMemory>,
    pub writer: PageWriter,
    snapshots: Arc<StageSnapshots>,
    /// As the page store numbers it.
    checkpoint_section: u32,
    /// One for each queued write. Behind a slow disk, further checkpoints are not stored.
    checkpoint_permits: Arc<Semaphore>,
    /// By slot, until the result of the previous stages arrives.
    restores: HashMap<u32, AbortOnDropHandle<RestoreResult>>,
    /// By slot, of its latest restore.
    cancellations: HashMap<u32, CancellationToken>,
    outcomes: FuturesUnordered<BoxFuture<'static, Option<PageOutcome>>>,
    _writer_guard: oneshot::Sender<()>,
}

struct PageMemory {
    service: Arc<PageService>,
    compute: ComputeThread,
    executor_id: ExecutorId,
    /// As the page store numbers them. Empty if the stage has no KV.
    sections: Vec<u32>,
    /// A chain without the prediction layer has not stored the sections from here on.
    first_prediction_section: u32,
    section_bytes: usize,
    row_layout: KvRowLayout,
    versions: Vec<AtomicU64>,
    /// Of the work that was submitted last.
    work_incarnation: AtomicU64,
    batch_page_count: usize,
    /// One permit for each batch that is being restored.
    batch_permits: Semaphore,
    pending_import_count: AtomicU64,
    queued_writes: QueuedWrites,
    /// See `QueuedWrites::buffer_permits`. Pages and snapshots share them.
    buffer_permits: Arc<Semaphore>,
}

impl StagePages {
    pub fn start_writer(
        service: Arc<PageService>,
        (compute, executor_id): (ComputeThread, ExecutorId),
        (chain, stage): (&Chain, &Stage),
        (model, profile): (&StageModel, &ModelProfile),
    ) -> Self {
        let (mut sections, prediction_sections) =
            (profile.list_page_sections(stage.get_layers(), stage.share), profile.locate_prediction_sections());
        sections.extend(prediction_sections.clone().filter(|_| stage.has_prediction_layer));
        let section_bytes = model.get_section_bytes();
        let buffer_bytes = (stage.memory.get_total_bytes() / BUFFER_MEMORY_DIVISOR).min(MAX_BUFFER_BYTES) as usize;
        let total_count = buffer_bytes / (sections.len().max(1) * section_bytes);
        let write_buffer_count = (total_count / 2).clamp(1, MAX_WRITE_BUFFER_COUNT);
        let buffered_count = total_count.saturating_sub(write_buffer_count).max(MIN_BUFFERED_PAGE_COUNT);
        let buffer_permits = Arc::new(Semaphore::new(buffer_bytes.max(MIN_WRITE_BUFFER_BYTES)));
        let memory = Arc::new(PageMemory {
            queued_writes: QueuedWrites::new(buffer_permits.clone()),
            buffer_permits,
            service,
            compute,
            executor_id,
            sections,
            first_prediction_section: prediction_sections.start,
            section_bytes,
            row_layout: model.build_row_layout(),
            work_incarnation: AtomicU64::new(0),
            versions: (0..chain.get_page_count()).map(|_| AtomicU64::new(0)).collect(),
            // The writer has a batch of its own.
            batch_page_count: (buffered_count / (MAX_BATCH_COUNT + 1)).max(1),
            pending_import_count: AtomicU64::new(0),
            batch_permits: Semaphore::new(buffered_count.min(MAX_BATCH_COUNT)),
        });
        let (writer, _writer_guard) = PageWriter::start_task(memory.clone(), write_buffer_count);
        let (sections, section_bytes) =
            (profile.list_snapshot_sections(stage.get_layers(), stage.share), model.get_snapshot_part_bytes());
        let checkpoint_section = memory.sections.iter().chain(&sections).next().copied().unwrap_or(0);
        let snapshots = Arc::new(StageSnapshots::new(memory.clone(), sections, section_bytes, chain.slot_count));
        Self {
            memory,
            writer,
            snapshots,
            checkpoint_section,
            checkpoint_permits: Arc::new(Semaphore::new(2 * chain.get_max_session_count() as usize)),
            restores: HashMap::new(),
            cancellations: HashMap::new(),
            outcomes: FuturesUnordered::new(),
            _writer_guard,
        }
    }

    /// Safe to cancel. Returns `None` if nothing is pending.
    pub async fn receive_outcome(&mut self) -> Option<PageOutcome> {
        self.outcomes.next().await?
    }

    /// Cancels the lookups and restores of an incarnation. Writes continue.
    pub fn cancel_reads(&mut self) {
        self.restores.clear();
        self.outcomes.clear();
    }

    /// Call this before the work with `allocations` is submitted. The pages are zeroed, because the unused part of a
    /// stored page must not hold the KV of another scope.
    pub fn prepare_pages(&self, fence: Option<Fence>, allocations: &[PageAllocation]) {
        self.memory.work_incarnation.store(fence.map_or(0, |fence| fence.incarnation), SeqCst);
        if !allocations.is_empty() {
            allocations.iter().for_each(|allocation| self.memory.record_allocation(allocation));
            let allocations = allocations.to_vec();
            self.memory.submit_access(move |model| {
                allocations.iter().for_each(|allocation| _ = model.access_page(allocation.page, PageAccess::Clear));
            });
        }
    }

    pub fn start_lookup(&mut self, slot: u32, parent: PageKey, tokens: Vec<u32>, chains: Vec<ChainId>) {
        let memory = self.memory.clone();
        // A first stage without KV learns what is stored only from the other stages' attempt to read it.
        let task = self.memory.service.spawn_task(async move {
            if memory.sections.is_empty() {
                return tokens.len();
            }
            let keys = tokens.chunks_exact(PAGE_TOKENS as usize).scan(parent, |key, tokens| {
                *key = key.derive_child(tokens);
                Some(*key)
            });
            memory.queued_writes.wait_for_writes(&Vec::from_iter(keys)).await;
            memory.service.count_stored_tokens(parent, &tokens, &chains).await
        });
        self.await_lookup(slot, task);
    }

    pub fn start_checkpoint_lookup(&mut self, slot: u32, parent: PageKey, tokens: Vec<u32>, chains: Vec<ChainId>) {
        let service = self.memory.service.clone();
        let task =
            self.memory.service.spawn_task(async move { service.find_last_checkpoint(parent, &tokens, &chains).await });
        self.await_lookup(slot, task);
    }

    /// Writes a file whose name alone matters. It belongs to one of the stage's sections, so that backups copy it.
    pub fn store_checkpoint(&self, key: PageKey, generation: u64) {
        let (service, sections) = (self.memory.service.clone(), self.checkpoint_section..self.checkpoint_section + 1);
        let Ok(permit) = self.checkpoint_permits.clone().try_acquire_owned() else { return };
        let stamp = WriteStamp { generation, used_at: SystemTime::now() };
        let write_file = move |store: &PageStore| (store.write_page(&key, sections, &mut [0], stamp), permit).0;
        drop(self.memory.service.spawn_task(async move { service.run_blocking(write_file).await }).detach());
    }

    fn await_lookup(&mut self, slot: u32, task: AbortOnDropHandle<usize>) {
        self.outcomes.push(Box::pin(async move {
            Some(PageOutcome::Found { slot, token_count: timeout(LOOKUP_TIMEOUT, task).await.unwrap_or(Ok(0)).ok()? })
        }));
    }

    pub fn start_restore(&mut self, request: RestoreRequest) {
        request.pages.iter().for_each(|(allocation, _)| self.memory.record_allocation(allocation));
        self.spawn_restore(request.slot, self.memory.clone().restore_pages(request));
    }

    fn spawn_restore(&mut self, slot: u32, restore: impl Future<Output = RestoreResult> + Send + 'static) {
        let cancellation = CancellationToken::new();
        self.cancellations.insert(slot, cancellation.clone());
        let empty_result = RestoreResult { slot, ..RestoreResult::default() };
        let restore = cancellation.run_until_cancelled_owned(restore).map(move |result| result.unwrap_or(empty_result));
        self.restores.insert(slot, self.memory.service.spawn_task(restore));
    }

    /// Imports that are still queued precede the next use of their memory.
    pub fn cancel_restore(&mut self, slot: u32) {
        self.cancellations.remove(&slot).inspect(|cancellation| cancellation.cancel());
    }

    /// Call this before the work with `state` is submitted.
    pub fn prepare_snapshots(&self, state: &StateAccess) {
        state.snapshot_targets.iter().for_each(|target| self.snapshots.record_allocation(target.allocation));
    }

    pub fn store_snapshot(&self, request: SnapshotStoreRequest) {
        self.snapshots.start_write(request);
    }

    pub fn start_snapshot_lookup(&mut self, slot: u32, keys: Vec<PageKey>, chains: Vec<ChainId>) {
        let (service, snapshots) = (self.memory.service.clone(), self.snapshots.clone());
        let task = self.memory.service.spawn_task(async move {
            snapshots.queued_writes.wait_for_writes(&keys).await;
            service.find_pages(&keys, &chains).await
        });
        self.outcomes.push(Box::pin(async move {
            let is_stored = timeout(LOOKUP_TIMEOUT, task).await.unwrap_or(Ok(Vec::new())).ok()?;
            Some(PageOutcome::FoundSnapshots { slot, is_stored })
        }));
    }

    pub fn start_snapshot_restore(&mut self, request: SnapshotRestoreRequest) {
        self.snapshots.record_allocation(request.allocation);
        self.spawn_restore(request.slot, self.snapshots.clone().restore_snapshot(request));
    }

    /// The outcome has `previous`, the result of other stages, and follows once this stage's own is known.
    pub fn finish_restore(&mut self, previous: RestoreResult) {
        if let Some(task) = self.restores.remove(&previous.slot) {
            self.outcomes.push(task.map(move |own| Some(PageOutcome::Restored { own: own.ok()?, previous })).boxed());
        }
    }
}

impl PageMemory {
    fn get_page_bytes(&self) -> usize {
        self.sections.len() * self.section_bytes
    }

    /// Not zeros, so that the page faults happen here and not on the compute thread.
    fn allocate_buffer(&self, page_count: usize) -> Vec<u8> {
        vec![1; page_count * self.get_page_bytes()]
    }

    fn record_allocation(self: &Arc<Self>, &PageAllocation { page, version }: &PageAllocation) {
        let Some(current_version) = self.versions.get(page as usize) else { return };
        // This comes first, so that a writer which sees the new version finds the buffer after one further access.
        for write in self.queued_writes.list_writes((page, current_version.load(SeqCst))) {
            let (memory, is_intact) = (self.clone(), self.has_incarnation(write.incarnation));
            self.submit_access(move |model| {
                let export = |bytes: &mut [u8]| is_intact && model.access_page(page, PageAccess::Export(bytes)).is_ok();
                memory.queued_writes.buffer_write(&write, memory.get_page_bytes(), export);
            });
        }
        current_version.store(version, SeqCst);
    }

    /// Whether no work of a later incarnation has been submitted.
    fn has_incarnation(&self, incarnation: Option<u64>) -> bool {
        incarnation.is_none_or(|incarnation| incarnation == self.work_incarnation.load(SeqCst))
    }

    /// Runs on the compute thread, where no later work can start between the check and the copy.
    fn access_current_page(&self, model: &mut StageModel, allocation: &PageAllocation, access: PageAccess) -> bool {
        self.is_current(allocation) && model.access_page(allocation.page, access).is_ok()
    }

    fn is_current(&self, allocation: &PageAllocation) -> bool {
        self.versions.get(allocation.page as usize).is_some_and(|version| version.load(SeqCst) == allocation.version)
    }

    fn submit_access<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut StageModel) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        self.compute
            .send_command(Command::AccessPages(self.executor_id, Box::new(|model| _ = sender.send(access(model)))));
        result
    }

    /// The pages that it could not read are zeroed, since a replay writes to them without a further allocation.
    async fn restore_pages(self: Arc<Self>, request: RestoreRequest) -> RestoreResult {
        let mut pages = request.pages.clone();
        let (result, memory) = (self.import_pages(request).await, self.clone());
        pages.drain(..result.page_count as usize + usize::from(result.segment_row_count > 0));
        self.submit_access(move |model| {
            pages
                .iter()
                .for_each(|(allocation, _)| _ = memory.access_current_page(model, allocation, PageAccess::Clear))
        });
        result
    }

    /// Stops at the first page that is missing or late. Imports that are still queued precede the pages' next use.
    async fn import_pages(self: &Arc<Self>, request: RestoreRequest) -> RestoreResult {
        let RestoreRequest { slot, pages, segment_keys, page_timeout, page_chains, .. } = request;
        if self.sections.is_empty() {
            return RestoreResult { slot, page_count: pages.len() as u32, ..RestoreResult::default() };
        }
        self.queued_writes.wait_for_writes(&Vec::from_iter(pages.iter().map(|page| page.1))).await;
        let reader = PageReader::new(self.service.clone(), self.sections.clone(), self.section_bytes)
            .with_chains(&page_chains)
            .with_optional_sections(self.first_prediction_section);
        let batches: Vec<Vec<KeyedPage>> = pages.chunks(self.batch_page_count).map(Vec::from).collect();
        // Permits are taken in page order, so that later batches cannot hold all of them.
        let permitted = stream::iter(batches).then(|batch| self.batch_permits.acquire().map(|permit| (batch, permit)));
        let restores = permitted.map(|(batch, permit)| self.restore_batch(&reader, batch).inspect(|_| drop(permit)));
        let mut results = restores.buffered(MAX_BATCH_COUNT).boxed();
        let mut result = RestoreResult { slot, ..RestoreResult::default() };
        let mut ticks = interval(RESTORE_TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut remaining_time = if segment_keys.is_empty() { RESTORE_GRACE_PERIOD } else { RESUMPTION_GRACE_PERIOD };
        for batch in pages.chunks(self.batch_page_count) {
            remaining_time += page_timeout.max(MIN_PAGE_TIMEOUT) * batch.len() as u32;
            let is_remote = loop {
                tokio::select! {
                    biased;
                    is_remote = results.next() => break is_remote.unwrap_or_default(),
                    _ = ticks.tick() => {}
                }
                // A compute thread that is slow to import would be as slow to compute, so that wait does not count.
                if self.pending_import_count.load(SeqCst) == 0 {
                    let Some(time) = remaining_time.checked_sub(RESTORE_TICK_INTERVAL) else { return result };
                    remaining_time = time;
                }
            };
            result.page_count += is_remote.len() as u32;
            result.remote_page_count += is_remote.iter().filter(|&&is_remote| is_remote).count() as u32;
            if is_remote.len() < batch.len() {
                break;
            }
        }
        drop(results);
        let keys = segment_keys.into_iter().find(|(index, _)| *index == result.page_count);
        if let Some((&(allocation, _), (_, keys))) = pages.get(result.page_count as usize).zip(keys) {
            result.segment_row_count = self.restore_segments(&reader, allocation, &keys).await.unwrap_or(0) as u32;
            tracing::debug!(?result, key_count = keys.len(), "read the segments of a session");
        }
        result
    }

    /// Returns the number of leading rows that were imported.
    async fn restore_segments(
        self: &Arc<Self>,
        reader: &PageReader,
        allocation: PageAllocation,
        keys: &[PageKey],
    ) -> Option<usize> {
        let locations = reader.locate_segments(keys).await;
        let (_permit, memory) = (self.batch_permits.acquire().await, self.clone());
        let (bytes, row_count) = self.read_segments(reader, &locations, keys).await;
        let import_page =
            move |model: &mut _| memory.access_current_page(model, &allocation, PageAccess::Import(&bytes));
        (row_count > 0 && self.submit_access(import_page).await.ok()?).then_some(row_count)
    }

    /// Returns a page, and its leading rows that segments cover. The size of a segment determines its first row.
    async fn read_segments(
        &self,
        reader: &PageReader,
        locations: &SegmentLocations,
        keys: &[PageKey],
    ) -> (Vec<u8>, usize) {
        let (mut page, mut row_count) = (vec![0; self.get_page_bytes()], 0);
        let (row_bytes, deadline) =
            (self.row_layout.get_row_bytes(page.len()), Instant::now() + RESUMPTION_GRACE_PERIOD);
        let read_segment = |(key, end): (PageKey, usize)| {
            reader.read_segment(locations, key, end * row_bytes).map(move |packed| (packed, end))
        };
        let reads = keys.iter().copied().zip(1..PAGE_TOKENS as usize).map(read_segment);
        let mut segments = stream::iter(Vec::from_iter(reads)).buffered(MAX_SEGMENT_READ_COUNT);
        while let Ok(Some((packed, end))) = timeout_at(deadline, segments.next()).await {
            let Some(packed) = packed else { continue };
            let start = end - packed.len() / row_bytes;
            if start <= row_count {
                self.row_layout.unpack_rows(&packed, start..end, &mut page);
                row_count = end;
            }
        }
        (page, row_count)
    }

    /// Returns `PageBatch::is_remote` of the pages that were imported.
    async fn restore_batch(self: &Arc<Self>, reader: &PageReader, pages: Vec<KeyedPage>) -> Vec<bool> {
        let (mut batch, memory) =
            (reader.read_pages(&Vec::from_iter(pages.iter().map(|page| page.1))).await, self.clone());
        self.pending_import_count.fetch_add(1, SeqCst);
        let import_pages = self.submit_access(move |model| {
            let imported = pages
                .iter()
                .zip(batch.bytes.chunks_exact(memory.get_page_bytes()))
                .take_while(|(page, bytes)| memory.access_current_page(model, &page.0, PageAccess::Import(bytes)));
            batch.is_remote.truncate(imported.count());
            memory.pending_import_count.fetch_sub(1, SeqCst);
            batch
        });
        import_pages.await.unwrap_or_default().is_remote
    }
}
