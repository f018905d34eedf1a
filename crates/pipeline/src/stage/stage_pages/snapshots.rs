//! Moves one stage's snapshots between its memory and the page store, a few layers at a time.
//!
//! Only confirmed snapshots are stored.

use super::{
    PageMemory, RESTORE_GRACE_PERIOD,
    queued_writes::{QueuedWrite, QueuedWrites},
};
use crate::ring::frame::{RestoreResult, SnapshotRestoreRequest, SnapshotStoreRequest};
use layerpool_engine::{EngineError, StageModel};
use layerpool_page_store::{PageReader, PageStore, WriteStamp};
use layerpool_types::{SnapshotAllocation, StateCapacity};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Instant, SystemTime},
};
use tokio::{
    sync::{Mutex, Semaphore},
    time::timeout,
};

/// A file has at most this many bytes, or else one section. The stage buffers one file for writing and two for reading.
const MAX_FILE_BYTES: usize = 4 << 20;
const MAX_READ_COUNT: usize = 2;

pub(super) struct StageSnapshots {
    memory: Arc<PageMemory>,
    /// As the page store numbers them: one for each layer.
    sections: Vec<u32>,
    section_bytes: usize,
    /// Only the compute thread uses them.
    versions: Vec<AtomicU64>,
    pub queued_writes: QueuedWrites,
    /// One for each queued write. Behind a slow disk, further snapshots are not stored.
    write_permits: Arc<Semaphore>,
    write_lock: Mutex<()>,
    read_permits: Semaphore,
}

impl StageSnapshots {
    pub fn new(memory: Arc<PageMemory>, sections: Vec<u32>, section_bytes: usize, slot_count: u32) -> Self {
        let snapshot_count = StateCapacity::from_slot_count(slot_count).snapshot_count as usize;
        Self {
            queued_writes: QueuedWrites::new(memory.buffer_permits.clone()),
            memory,
            sections,
            section_bytes,
            versions: (0..snapshot_count).map(|_| AtomicU64::new(0)).collect(),
            write_permits: Arc::new(Semaphore::new(2 * snapshot_count)),
            write_lock: Mutex::new(()),
            read_permits: Semaphore::new(MAX_READ_COUNT),
        }
    }

    /// Call this before the work or the read that overwrites the snapshot is submitted.
    pub fn record_allocation(self: &Arc<Self>, SnapshotAllocation { index, version }: SnapshotAllocation) {
        let snapshots = self.clone();
        self.memory.submit_access(move |model| {
            let Some(current_version) = snapshots.versions.get(index as usize) else { return };
            for write in snapshots.queued_writes.list_writes((index, current_version.swap(version, SeqCst))) {
                let export = |bytes: &mut [u8]| model.export_snapshot(index, 0, bytes).is_ok();
                snapshots.queued_writes.buffer_write(
                    &write,
                    snapshots.sections.len() * snapshots.section_bytes,
                    export,
                );
            }
        });
    }

    pub fn start_write(self: &Arc<Self>, request: SnapshotStoreRequest) {
        let Ok(permit) = self.write_permits.clone().try_acquire_owned() else { return };
        let (snapshots, service) = (self.clone(), &self.memory.service);
        let stamp = WriteStamp { generation: request.cache_generation, used_at: SystemTime::now() };
        let SnapshotAllocation { index, version } = request.allocation;
        let write = request.is_computed.then(|| self.queued_writes.add_write(request.key, (index, version), None));
        let byte_count = usize::from(request.is_computed) * self.sections.len() * self.section_bytes;
        let guards = (permit, service.track_write(byte_count as u64));
        drop(
            service
                .spawn_task(async move { (snapshots.write_snapshot(request, write, stamp).await, guards).0 })
                .detach(),
        );
    }

    /// Returns `None` if the stage has stopped, or has reused the snapshot's memory without a buffer for it.
    async fn write_snapshot(
        self: &Arc<Self>,
        request: SnapshotStoreRequest,
        write: Option<Arc<QueuedWrite>>,
        stamp: WriteStamp,
    ) -> Option<()> {
        let SnapshotStoreRequest { allocation, key, is_computed, obsolete_key, .. } = request;
        let (service, _guard) = (&self.memory.service, self.write_lock.lock().await);
        for (first_part, sections) in self.list_files() {
            let (byte_count, touched_sections) = (sections.len() * self.section_bytes, sections.clone());
            // A computed snapshot replaces its files, one of which may be the damaged one that caused the computation.
            let is_due = move |store: &PageStore| {
                (is_computed || !store.touch_page(&key, touched_sections, stamp.used_at))
                    && store.admit_page(byte_count as u64, stamp)
            };
            if service.run_blocking(is_due).await? {
                // Not zeros, so that the page faults happen here and not on the compute thread.
                let mut bytes = vec![1; byte_count];
                let export_parts = move |model: &mut StageModel| {
                    model.export_snapshot(allocation.index, first_part, &mut bytes).map(|()| bytes)
                };
                let read_buffer =
                    || Some(write.as_ref()?.get_buffer()?[first_part * self.section_bytes..][..byte_count].to_vec());
                let mut bytes = self.access_current_snapshot(allocation, export_parts).await.or_else(read_buffer)?;
                service.run_blocking(move |store| store.write_page(&key, sections, &mut bytes, stamp)).await?;
            }
        }
        let (keys, files) = (Vec::from_iter(obsolete_key), self.list_files());
        service.run_blocking(move |store| files.for_each(|(_, sections)| store.delete_segments(&keys, sections))).await
    }

    /// The result has a `page_count` of 1 if the whole snapshot is in memory.
    pub async fn restore_snapshot(self: Arc<Self>, request: SnapshotRestoreRequest) -> RestoreResult {
        let is_remote = self.read_snapshot(&request).await;
        RestoreResult {
            slot: request.slot,
            page_count: is_remote.is_some().into(),
            remote_page_count: is_remote.unwrap_or(false).into(),
            ..RestoreResult::default()
        }
    }

    /// Returns whether a section came from another node. As with pages, the wait for the compute thread is not timed.
    async fn read_snapshot(self: &Arc<Self>, request: &SnapshotRestoreRequest) -> Option<bool> {
        let (mut remaining_time, mut is_remote) = (request.timeout.saturating_add(RESTORE_GRACE_PERIOD), false);
        self.queued_writes.wait_for_writes(&[request.key]).await;
        let _permit = self.read_permits.acquire().await;
        for (first_part, sections) in self.list_files() {
            let reader = PageReader::new(self.memory.service.clone(), sections, self.section_bytes);
            let (reader, start_time, allocation) =
                (reader.with_chains(&request.page_chains), Instant::now(), request.allocation);
            let batch = timeout(remaining_time, reader.read_pages(&[request.key])).await.ok()?;
            remaining_time = remaining_time.saturating_sub(start_time.elapsed());
            is_remote |= batch.is_remote.first()?;
            let import_parts =
                move |model: &mut StageModel| model.import_snapshot(allocation.index, first_part, &batch.bytes);
            self.access_current_snapshot(allocation, import_parts).await?;
        }
        Some(is_remote)
    }

    /// Runs `access` on the compute thread, where no later work can start between the check and the copy.
    async fn access_current_snapshot<T: Send + 'static>(
        self: &Arc<Self>,
        SnapshotAllocation { index, version }: SnapshotAllocation,
        access: impl FnOnce(&mut StageModel) -> Result<T, EngineError> + Send + 'static,
    ) -> Option<T> {
        let snapshots = self.clone();
        let is_current =
            move || snapshots.versions.get(index as usize).is_some_and(|other| other.load(SeqCst) == version);
        self.memory.submit_access(move |model| is_current().then(|| access(model).ok())).await.ok()??
    }

    /// The first part and the sections of each file.
    fn list_files(&self) -> impl Iterator<Item = (usize, Vec<u32>)> + use<> {
        let section_count = (MAX_FILE_BYTES / self.section_bytes.max(1)).max(1);
        (0..).step_by(section_count).zip(Vec::from_iter(self.sections.chunks(section_count).map(Vec::from)))
    }
}
