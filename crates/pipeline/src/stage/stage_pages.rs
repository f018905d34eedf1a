//! Moves one stage's KV pages between its memory and the page store. The compute thread only copies bytes.
//!
//! The first stage never waits for a write, so it may reallocate a page that is still queued. Every allocation has a
//! version, which a stage records before the work that overwrites the page. A copy of any other version is skipped.

use crate::{
    executor::compute::{Command, ComputeThread, ExecutorId},
    ring::frame::{KeyedPage, PageAllocation, RestoreResult, StoreRequest},
};
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use layerpool_engine::{PageAccess, StageModel};
use layerpool_page_store::{PageKey, PageReader, PageService, WriteStamp};
use layerpool_types::{Chain, Stage};
use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{MissedTickBehavior, interval, timeout},
};
use tokio_util::task::AbortOnDropHandle;

/// Buffers take this fraction of the stage's memory, out of the 3% of a budget that no plan assigns.
const BUFFER_MEMORY_DIVISOR: u64 = 100;
const MAX_BUFFER_BYTES: u64 = 128 << 20;
/// Pages that a stage may buffer however small it is.
const MIN_BUFFERED_PAGE_COUNT: usize = 2;
const MAX_BATCH_COUNT: usize = 8;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the time that a restore may take, for connections and for a disk to spin up.
const RESTORE_GRACE_PERIOD: Duration = Duration::from_secs(2);
const RESTORE_TICK_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PAGE_TIMEOUT: Duration = Duration::from_millis(10);
/// Each page counts as used this much earlier than its parent, so that a conversation is evicted from its end.
const PAGE_AGE_STEP: Duration = Duration::from_millis(10);

pub enum PageOutcome {
    Found { slot: u32, token_count: usize },
    Restored(RestoreResult),
}

pub struct StagePages {
    memory: Arc<PageMemory>,
    writes: mpsc::UnboundedSender<(Vec<PageWrite>, OwnedSemaphorePermit)>,
    /// One permit for each queued page. Behind a slow disk, further pages are not stored.
    write_permits: Arc<Semaphore>,
    /// By slot, until the result of the previous stages arrives.
    restores: HashMap<u32, AbortOnDropHandle<RestoreResult>>,
    outcomes: FuturesUnordered<BoxFuture<'static, Option<PageOutcome>>>,
    _writer: AbortOnDropHandle<()>,
}

#[derive(Clone, Copy)]
struct PageWrite {
    page: KeyedPage,
    stamp: WriteStamp,
    /// A computed page replaces its file, which may be the damaged one that caused the computation.
    is_computed: bool,
}

struct PageMemory {
    service: Arc<PageService>,
    compute: ComputeThread,
    executor_id: ExecutorId,
    layers: Range<u32>,
    layer_bytes: usize,
    versions: Vec<AtomicU64>,
    batch_page_count: usize,
    /// One permit for each batch that is being restored.
    batch_permits: Semaphore,
    pending_import_count: AtomicU64,
}

impl StagePages {
    pub fn start_writer(
        service: Arc<PageService>,
        (compute, executor_id): (ComputeThread, ExecutorId),
        (chain, stage): (&Chain, &Stage),
        layer_bytes: usize,
    ) -> Self {
        let buffer_bytes = (stage.memory.get_total_bytes() / BUFFER_MEMORY_DIVISOR).min(MAX_BUFFER_BYTES) as usize;
        let buffered_count = (buffer_bytes / (stage.layer_count as usize * layer_bytes)).max(MIN_BUFFERED_PAGE_COUNT);
        let memory = Arc::new(PageMemory {
            service,
            compute,
            executor_id,
            layers: stage.get_layers(),
            layer_bytes,
            versions: (0..chain.get_page_count()).map(|_| AtomicU64::new(0)).collect(),
            // The writer has a batch of its own.
            batch_page_count: (buffered_count / (MAX_BATCH_COUNT + 1)).max(1),
            pending_import_count: AtomicU64::new(0),
            batch_permits: Semaphore::new(buffered_count.min(MAX_BATCH_COUNT)),
        });
        let (writes, mut queue) = mpsc::unbounded_channel();
        let writer = memory.clone();
        let _writer = memory.service.spawn_task(async move {
            while let Some((writes, _permit)) = queue.recv().await {
                writer.write_pages(writes).await;
            }
        });
        let write_permits = Arc::new(Semaphore::new(2 * memory.versions.len()));
        Self { memory, writes, write_permits, restores: HashMap::new(), outcomes: FuturesUnordered::new(), _writer }
    }

    pub fn get_service(&self) -> &PageService {
        &self.memory.service
    }

    /// Safe to cancel. Returns `None` if nothing is pending.
    pub async fn receive_outcome(&mut self) -> Option<PageOutcome> {
        self.outcomes.next().await?
    }

    /// Cancels the lookups and restores of an incarnation. Writes continue, since their pages are confirmed.
    pub fn cancel_reads(&mut self) {
        self.restores.clear();
        self.outcomes.clear();
    }

    /// Call this before the work with `allocations` is submitted. The pages are zeroed, because the unused part of a
    /// stored page must not hold the KV of another scope.
    pub fn prepare_pages(&self, allocations: &[PageAllocation]) {
        if !allocations.is_empty() {
            allocations.iter().for_each(|allocation| self.memory.record_allocation(allocation));
            let allocations = allocations.to_vec();
            self.memory.submit_access(move |model| {
                allocations.iter().for_each(|allocation| _ = model.access_page(allocation.page, PageAccess::Clear));
            });
        }
    }

    pub fn start_lookup(&mut self, slot: u32, parent: PageKey, tokens: Vec<u32>) {
        let service = self.memory.service.clone();
        let task = self.memory.service.spawn_task(async move { service.count_stored_tokens(parent, &tokens).await });
        self.outcomes.push(Box::pin(async move {
            Some(PageOutcome::Found { slot, token_count: timeout(LOOKUP_TIMEOUT, task).await.unwrap_or(Ok(0)).ok()? })
        }));
    }

    pub fn store_pages(&self, request: &StoreRequest) {
        let Ok(permit) = self.write_permits.clone().try_acquire_many_owned(request.pages.len() as u32) else { return };
        let (generation, now) = (self.memory.service.get_store().get_generation(), SystemTime::now());
        let writes = request.pages.iter().zip(request.first_index..).map(|(&page, index)| {
            let used_at = now.checked_sub(request.session_age.saturating_add(PAGE_AGE_STEP * index)).unwrap_or(now);
            PageWrite {
                page,
                stamp: WriteStamp { generation, used_at },
                is_computed: index >= request.first_computed_index,
            }
        });
        _ = self.writes.send((writes.collect(), permit));
    }

    pub fn start_restore(&mut self, slot: u32, pages: Vec<KeyedPage>, page_timeout: Duration) {
        pages.iter().for_each(|(allocation, _)| self.memory.record_allocation(allocation));
        let task = self.memory.clone().restore_pages(slot, pages, page_timeout.max(MIN_PAGE_TIMEOUT));
        self.restores.insert(slot, self.memory.service.spawn_task(task));
    }

    /// Combines `previous`, the result of other stages, with this stage's own once that is known.
    pub fn finish_restore(&mut self, previous: RestoreResult) {
        if let Some(task) = self.restores.remove(&previous.slot) {
            self.outcomes
                .push(task.map(move |own| Some(PageOutcome::Restored(own.ok()?.combine_with(previous)))).boxed());
        }
    }
}

impl PageMemory {
    fn get_page_bytes(&self) -> usize {
        self.layers.len() * self.layer_bytes
    }

    fn record_allocation(&self, allocation: &PageAllocation) {
        if let Some(version) = self.versions.get(allocation.page as usize) {
            version.store(allocation.version, SeqCst);
        }
    }

    /// Runs on the compute thread, where no later work can start between the check and the copy.
    fn access_current_page(&self, model: &mut StageModel, allocation: &PageAllocation, access: PageAccess) -> bool {
        self.versions.get(allocation.page as usize).is_some_and(|version| version.load(SeqCst) == allocation.version)
            && model.access_page(allocation.page, access).is_ok()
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

    /// Returns `None` if the stage has stopped.
    async fn write_pages(self: &Arc<Self>, mut writes: Vec<PageWrite>) -> Option<()> {
        let (layers, page_bytes) = (self.layers.clone(), self.get_page_bytes());
        let select_writes = self.service.run_blocking(move |store| {
            writes.retain(|PageWrite { page: (_, key), stamp, is_computed }| {
                (*is_computed || !store.touch_page(key, layers.clone(), stamp.used_at))
                    && store.has_room(page_bytes as u64, stamp.used_at)
            });
            writes
        });
        let writes = select_writes.await?;
        // Not zeros, so that the page faults happen here and not on the compute thread.
        let mut bytes = vec![1; writes.len().min(self.batch_page_count) * page_bytes];
        for batch in writes.chunks(self.batch_page_count) {
            let (memory, batch, layers) = (self.clone(), batch.to_vec(), self.layers.clone());
            let export_pages = self.submit_access(move |model| {
                let pages = batch.into_iter().zip(bytes.chunks_exact_mut(page_bytes));
                let export_page = |(write, bytes): (PageWrite, _)| {
                    memory.access_current_page(model, &write.page.0, PageAccess::Export(bytes)).then_some(write)
                };
                (Vec::from_iter(pages.map(export_page)), bytes)
            });
            let (exported, mut exported_bytes) = export_pages.await.ok()?;
            let write_files = self.service.run_blocking(move |store| {
                for (write, bytes) in exported.into_iter().zip(exported_bytes.chunks_exact_mut(page_bytes)) {
                    if let Some(PageWrite { page: (_, key), stamp, .. }) = write {
                        store.write_page(&key, layers.clone(), bytes, stamp);
                    }
                }
                exported_bytes
            });
            bytes = write_files.await?;
        }
        Some(())
    }

    /// Stops at the first page that is missing or late. Imports that are still queued precede the pages' next use.
    async fn restore_pages(self: Arc<Self>, slot: u32, pages: Vec<KeyedPage>, page_timeout: Duration) -> RestoreResult {
        let reader = PageReader::new(self.service.clone(), self.layers.clone(), self.layer_bytes);
        let batches: Vec<Vec<KeyedPage>> = pages.chunks(self.batch_page_count).map(Vec::from).collect();
        // Permits are taken in page order, so that later batches cannot hold all of them.
        let permitted = stream::iter(batches).then(|batch| self.batch_permits.acquire().map(|permit| (batch, permit)));
        let restores = permitted.map(|(batch, permit)| self.restore_batch(&reader, batch).inspect(|_| drop(permit)));
        let mut results = restores.buffered(MAX_BATCH_COUNT).boxed();
        let mut result = RestoreResult { slot, page_count: 0, remote_page_count: 0 };
        let mut ticks = interval(RESTORE_TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut remaining_time = RESTORE_GRACE_PERIOD;
        for batch in pages.chunks(self.batch_page_count) {
            remaining_time += page_timeout * batch.len() as u32;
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
        result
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
