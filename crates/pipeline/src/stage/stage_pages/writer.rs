//! Stores a stage's pages and segments as soon as it has computed them, and never waits for the disk.

use super::{PageMemory, queued_writes};
use crate::ring::frame::{Fence, KeyedPage, StoreRequest, Work};
use layerpool_engine::{PageAccess, StageModel};
use layerpool_page_store::{PageKey, PageStore, QueuedWrite, WriteStamp};
use layerpool_types::PAGE_TOKENS;
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// Each page counts as used this much earlier than its parent, so that a conversation is evicted from its end.
const PAGE_AGE_STEP: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct PageWriter {
    memory: Arc<PageMemory>,
    queue: mpsc::UnboundedSender<WriteBatch>,
    /// One permit for each queued page. Behind a slow disk, further pages are not stored.
    permits: Arc<Semaphore>,
    /// Of one page each. With one of these, a write does not wait for the compute thread's next step.
    free_buffers: Arc<Mutex<Vec<Vec<u8>>>>,
}

struct WriteBatch {
    writes: Vec<PageWrite>,
    obsolete_segments: Vec<PageKey>,
    _guards: (OwnedSemaphorePermit, Arc<QueuedWrite>),
}

struct PageWrite {
    page: KeyedPage,
    /// Present if only this segment of the page is stored.
    rows: Option<Range<usize>>,
    stamp: WriteStamp,
    /// A computed page replaces its file, which may be the damaged one that caused the computation.
    is_computed: bool,
    /// Present if rows are unconfirmed. Work of a later incarnation may overwrite those without a new allocation.
    incarnation: Option<u64>,
    /// One of `free_buffers` that holds the page.
    buffer: Option<Vec<u8>>,
    /// Present for a computed page.
    queued: Option<Arc<queued_writes::QueuedWrite>>,
}

impl PageWriter {
    /// Once the returned sender is dropped, the task stores the pages that are already in buffers, and ends.
    pub(super) fn start_task(memory: Arc<PageMemory>, buffer_count: usize) -> (Self, oneshot::Sender<()>) {
        let (queue, mut batches) = mpsc::unbounded_channel();
        let writer = Self {
            queue,
            permits: Arc::new(Semaphore::new(2 * memory.versions.len() + buffer_count)),
            free_buffers: Arc::new(Mutex::new(vec![memory.allocate_buffer(1); buffer_count.max(2)])),
            memory: memory.clone(),
        };
        let (task_writer, (stop_sender, mut stop_receiver)) = (writer.clone(), oneshot::channel());
        let write_batches = async move {
            while let Some(batch) = tokio::select! { batch = batches.recv() => batch, _ = &mut stop_receiver => None } {
                task_writer.write_batch(batch).await;
            }
            // The compute thread queues the batches of earlier calls of `store_pages` before it answers.
            _ = task_writer.memory.submit_access(|_| ()).await;
            batches.close();
            while let Some(batch) = batches.recv().await {
                task_writer.write_batch(batch).await;
            }
        };
        drop(memory.service.spawn_task(write_batches).detach());
        (writer, stop_sender)
    }

    /// Call this on the compute thread, once `work` has passed all layers of the stage.
    /// It leaves one buffer for `store_pages`.
    pub fn store_work(&self, model: &mut StageModel, fence: Fence, work: &Work) {
        let Some(mut batch) =
            work.store_request.as_deref().and_then(|request| self.build_batch(request, Some(fence.incarnation)))
        else {
            return;
        };
        let is_enabled = self.memory.service.get_store().has_budget(self.memory.get_page_bytes() as u64);
        for write in &mut batch.writes {
            let mut free_buffers = self.free_buffers.lock();
            let is_due = is_enabled && write.is_computed && free_buffers.len() > 1;
            write.buffer = free_buffers.pop_if(|buffer| is_due && self.export_page(model, write, buffer));
        }
        _ = self.queue.send(batch);
    }

    /// Every row of `request` must be confirmed. The next request may take its last page at once, so that page is
    /// copied ahead of any later command to the compute thread.
    pub fn store_pages(&self, request: &StoreRequest) {
        let Some(mut batch) = self.build_batch(request, None) else { return };
        let is_enabled = self.memory.service.get_store().has_budget(self.memory.get_page_bytes() as u64);
        let is_due = |write: &PageWrite| is_enabled && write.is_computed && self.memory.is_current(&write.page.0);
        let (copies_last_page, writer) = (batch.writes.last().is_some_and(is_due), self.clone());
        self.memory.submit_access(move |model| {
            if let Some(write) = batch.writes.last_mut().filter(|_| copies_last_page) {
                let mut buffers = writer.free_buffers.lock();
                write.buffer =
                    buffers.pop_if(|buffer| model.access_page(write.page.0.page, PageAccess::Export(buffer)).is_ok());
            }
            _ = writer.queue.send(batch);
        });
    }

    fn build_batch(&self, request: &StoreRequest, incarnation: Option<u64>) -> Option<WriteBatch> {
        if self.memory.sections.is_empty() {
            return None;
        }
        let (generation, now) = (request.cache_generation, SystemTime::now());
        let segment = request.segment.iter().filter(|(_, rows)| !rows.is_empty() && rows.end < PAGE_TOKENS);
        let segment = segment.map(|(page, rows)| (*page, Some(rows.start as usize..rows.end as usize)));
        let pages = request.pages.iter().map(|&page| (page, None)).chain(segment);
        let writes = pages.zip(request.first_index..).map(|((page, rows), index)| {
            let used_at = now.checked_sub(request.session_age.saturating_add(PAGE_AGE_STEP * index)).unwrap_or(now);
            let ((allocation, key), is_computed) = (page, index >= request.first_computed_index);
            let add_write =
                || self.memory.queued_writes.add_write(key, (allocation.page, allocation.version), incarnation);
            let queued = (is_computed && rows.is_none()).then(add_write);
            PageWrite {
                page,
                rows,
                stamp: WriteStamp { generation, used_at },
                is_computed,
                incarnation,
                buffer: None,
                queued,
            }
        });
        let (writes, service, page_bytes) =
            (Vec::from_iter(writes), &self.memory.service, self.memory.get_page_bytes() as u64);
        let computed = writes.iter().filter(|write| write.is_computed);
        let Ok(permit) = self.permits.clone().try_acquire_many_owned(request.pages.len().max(1) as u32) else {
            computed.for_each(|write| service.get_store().record_computed_page(page_bytes, write.stamp, false));
            return None;
        };
        let _guards = (permit, service.track_write(computed.count() as u64 * page_bytes));
        Some(WriteBatch { writes, obsolete_segments: request.obsolete_segments.clone(), _guards })
    }

    fn export_page(&self, model: &mut StageModel, write: &PageWrite, bytes: &mut [u8]) -> bool {
        self.memory.has_incarnation(write.incarnation)
            && self.memory.access_current_page(model, &write.page.0, PageAccess::Export(bytes))
    }

    fn write_file(&self, store: &PageStore, write: &PageWrite, page_bytes: &mut [u8]) {
        let mut packed = write.rows.clone().map(|rows| self.memory.row_layout.pack_rows(page_bytes, rows));
        let bytes = packed.as_deref_mut().unwrap_or(page_bytes);
        store.write_page(&write.page.1, self.memory.sections.clone(), bytes, write.stamp);
    }

    /// Stores the writes that have a buffer, and returns those that need an export.
    fn write_buffered_pages(&self, store: &PageStore, mut writes: Vec<PageWrite>) -> Vec<PageWrite> {
        for mut write in writes.extract_if(.., |write| write.buffer.is_some()) {
            let mut buffer = write.buffer.take().expect("the write has a buffer");
            self.write_file(store, &write, &mut buffer);
            self.free_buffers.lock().push(buffer);
        }
        writes.retain(|PageWrite { page: (_, key), stamp, is_computed, .. }| {
            (*is_computed || !store.touch_page(key, self.memory.sections.clone(), stamp.used_at))
                && store.admit_page(self.memory.get_page_bytes() as u64, *stamp)
        });
        writes
    }

    /// Returns `None` if the stage has stopped.
    async fn write_batch(&self, batch: WriteBatch) -> Option<()> {
        let (WriteBatch { writes, obsolete_segments, _guards }, writer) = (batch, self.clone());
        let (PageMemory { service, batch_page_count, .. }, page_bytes) = (&*self.memory, self.memory.get_page_bytes());
        let mut writes = service.run_blocking(move |store| writer.write_buffered_pages(store, writes)).await?;
        let mut bytes = self.memory.allocate_buffer(writes.len().min(*batch_page_count));
        while !writes.is_empty() {
            let (part, writer) = (Vec::from_iter(writes.drain(..writes.len().min(*batch_page_count))), self.clone());
            let export_pages = self.memory.submit_access(move |model| {
                let pages = part.into_iter().zip(bytes.chunks_exact_mut(page_bytes));
                let export_page = |(write, bytes)| (writer.export_page(model, &write, bytes), write);
                (Vec::from_iter(pages.map(export_page)), bytes, writer)
            });
            let (exported, mut exported_bytes, writer) = export_pages.await.ok()?;
            if exported.iter().any(|(is_exported, write)| !is_exported && write.queued.is_some()) {
                // The buffer of a reallocated page is filled before this access.
                self.memory.submit_access(|_| ()).await.ok()?;
            }
            let write_files = service.run_blocking(move |store| {
                for ((is_exported, write), bytes) in exported.iter().zip(exported_bytes.chunks_exact_mut(page_bytes)) {
                    let buffer = write.queued.as_ref().and_then(|queued| queued.get_buffer()).filter(|_| !is_exported);
                    if buffer.inspect(|buffer| bytes.copy_from_slice(buffer)).is_some() || *is_exported {
                        writer.write_file(store, write, bytes);
                    }
                }
                exported_bytes
            });
            bytes = write_files.await?;
        }
        if !obsolete_segments.is_empty() {
            let sections = self.memory.sections.clone();
            service.run_blocking(move |store| store.delete_segments(&obsolete_segments, sections)).await?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ComputeThread, get_page_format, ring::frame::PageAllocation, stage::stage_pages::StagePages};
    use layerpool_engine::{ComputePool, Isa, load_all_shards};
    use layerpool_model::SyntheticSpec;
    use layerpool_page_store::{PageReader, PageService};
    use layerpool_transport::testing::create_loopback_cluster;
    use layerpool_types::{CacheScope, Chain, ChainId, ContentHash, Stage, StageMemory};

    const ALLOCATION: PageAllocation = PageAllocation { page: 0, version: 1 };
    const MODEL_HASH: ContentHash = ContentHash([1; 32]);

    async fn start_pages(directory: &std::path::Path) -> (StagePages, StageModel) {
        let file = SyntheticSpec::build_small("llama").open_model().unwrap();
        let shards = load_all_shards(&file, &mut ComputePool::new(1, Isa::detect_best()).unwrap()).unwrap();
        let model = StageModel::new(file.get_header(), 0..2, layerpool_types::Share::WHOLE, shards, 1).unwrap();
        let (store, transport) = (PageStore::open_directory(directory), create_loopback_cluster(1).await.remove(0));
        store.set_budget(u64::MAX);
        let stage = Stage::new(transport.get_node_id(), 0, 2, StageMemory::default());
        let chain = Chain { epoch: 1, model: MODEL_HASH, slot_count: 1, context_tokens: 64, stages: vec![stage] };
        let service = PageService::start_service(Arc::new(store), transport, Box::new(|_| None)).unwrap();
        let profile = layerpool_engine::build_profile(file.get_header()).unwrap();
        let compute = ComputeThread::start_threads(1, Isa::detect_best()).unwrap();
        (StagePages::start_writer(service, (compute, 0), (&chain, &chain.stages[0]), (&model, &profile)), model)
    }

    async fn read_segments(memory: &PageMemory, keys: &[PageKey]) -> (Vec<u8>, usize) {
        let reader = PageReader::new(memory.service.clone(), memory.sections.clone(), memory.section_bytes);
        memory.read_segments(&reader, &reader.locate_segments(keys).await, keys).await
    }

    fn create_write(rows: Range<usize>, incarnation: Option<u64>) -> PageWrite {
        let key = get_page_format(MODEL_HASH).derive_root_key(CacheScope::default()).derive_segment(&vec![0; rows.end]);
        let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
        PageWrite {
            page: (ALLOCATION, key),
            rows: Some(rows),
            stamp,
            is_computed: true,
            incarnation,
            buffer: None,
            queued: None,
        }
    }

    #[tokio::test]
    async fn late_export_is_skipped_once_later_work_may_have_overwritten_its_rows() {
        let directory = tempfile::tempdir().unwrap();
        let (pages, mut model) = start_pages(directory.path()).await;
        let mut bytes = pages.memory.allocate_buffer(1);
        for (incarnation, allocations, expected) in [
            (7, vec![ALLOCATION], [true, true]),
            (8, vec![], [true, false]),
            (8, vec![PageAllocation { version: 2, ..ALLOCATION }], [false, false]),
        ] {
            pages.prepare_pages(
                Some(Fence { chain: ChainId { epoch: 1, hash: MODEL_HASH }, incarnation }),
                &allocations,
            );
            let writes = [create_write(0..1, None), create_write(0..1, Some(7))];
            assert_eq!(writes.map(|write| pages.writer.export_page(&mut model, &write, &mut bytes)), expected);
        }
    }

    #[tokio::test]
    async fn buffered_pages_are_stored_after_the_stage_stops() {
        let directory = tempfile::tempdir().unwrap();
        let (pages, _) = start_pages(directory.path()).await;
        let (memory, batch_count) = (pages.memory.clone(), 20);
        for end in 1..=batch_count {
            let write = PageWrite { buffer: Some(memory.allocate_buffer(1)), ..create_write(end - 1..end, None) };
            let _permit = pages.writer.permits.clone().try_acquire_many_owned(0).unwrap();
            _ = pages.writer.queue.send(WriteBatch {
                writes: vec![write],
                obsolete_segments: Vec::new(),
                _guards: (_permit, pages.memory.service.track_write(0)),
            });
        }
        drop(pages);
        let wait_for_writer = async {
            while Arc::strong_count(&memory) > 1 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), wait_for_writer).await.unwrap();
        let keys = Vec::from_iter((1..=batch_count).map(|end| create_write(0..end, None).page.1));
        assert_eq!(read_segments(&memory, &keys).await.1, batch_count);
    }

    #[tokio::test]
    async fn segments_may_overlap_and_count_up_to_the_first_gap() {
        let directory = tempfile::tempdir().unwrap();
        let (StagePages { memory, writer, .. }, _) = start_pages(directory.path()).await;
        let (store, mut page) = (memory.service.get_store(), memory.allocate_buffer(1));
        rand::fill(&mut page[..]);
        for rows in [0..10, 10..11, 4..20, 21..30] {
            writer.write_file(store, &create_write(rows, None), &mut page);
        }
        let keys = Vec::from_iter((1..40).map(|end| create_write(0..end, None).page.1));
        let (restored, row_count) = read_segments(&memory, &keys).await;
        assert_eq!(row_count, 20);
        assert!(memory.row_layout.pack_rows(&restored, 0..20) == memory.row_layout.pack_rows(&page, 0..20));
        assert_eq!(read_segments(&memory, &keys[..19]).await.1, 11);
        store.delete_segments(&keys, memory.sections.clone());
        assert_eq!((read_segments(&memory, &keys).await.1, store.get_status().stored_bytes), (0, 0));
    }
}
