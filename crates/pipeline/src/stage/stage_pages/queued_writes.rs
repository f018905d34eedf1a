//! The computed pages or snapshots that a stage has yet to store.
//!
//! The first stage never waits for a write, so it may reallocate the memory of one that is still queued. The stage then
//! moves the bytes to a buffer first, and skips the write only if it has none left.

use layerpool_page_store::PageKey;
use parking_lot::Mutex;
use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A lookup or a read waits this long for the writes of its keys.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The index of a page or a snapshot in memory, and its version.
pub(super) type Allocation = (u32, u64);

/// The write has ended once this is dropped.
pub(super) struct QueuedWrite {
    key: PageKey,
    allocation: Allocation,
    /// See `PageWrite::incarnation`.
    pub incarnation: Option<u64>,
    buffer: OnceLock<(Vec<u8>, OwnedSemaphorePermit)>,
    end: CancellationToken,
    _end_guard: DropGuard,
}

impl QueuedWrite {
    /// Present if its memory was reallocated.
    pub fn get_buffer(&self) -> Option<&[u8]> {
        self.buffer.get().map(|(bytes, _)| &bytes[..])
    }
}

pub(super) struct QueuedWrites {
    writes: Mutex<Vec<Weak<QueuedWrite>>>,
    /// One permit for each byte of the buffers.
    buffer_permits: Arc<Semaphore>,
}

impl QueuedWrites {
    pub fn new(buffer_permits: Arc<Semaphore>) -> Self {
        Self { writes: Mutex::default(), buffer_permits }
    }

    pub fn add_write(&self, key: PageKey, allocation: Allocation, incarnation: Option<u64>) -> Arc<QueuedWrite> {
        let end = CancellationToken::new();
        let _end_guard = end.clone().drop_guard();
        let write = Arc::new(QueuedWrite { key, allocation, incarnation, buffer: OnceLock::new(), end, _end_guard });
        let mut writes = self.writes.lock();
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&write));
        write
    }

    pub fn list_writes(&self, allocation: Allocation) -> Vec<Arc<QueuedWrite>> {
        self.writes.lock().iter().filter_map(Weak::upgrade).filter(|write| write.allocation == allocation).collect()
    }

    /// Gives `write` a buffer of `byte_count`, if there is room and `export` succeeds in filling it.
    pub fn buffer_write(&self, write: &QueuedWrite, byte_count: usize, export: impl FnOnce(&mut [u8]) -> bool) {
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        let Ok(permit) = self.buffer_permits.clone().try_acquire_many_owned(permit_count) else { return };
        let mut bytes = vec![0; byte_count];
        if export(&mut bytes) {
            _ = write.buffer.set((bytes, permit));
        }
    }

    /// Returns after `WRITE_TIMEOUT` at the latest.
    pub async fn wait_for_writes(&self, keys: &[PageKey]) {
        let writes = Vec::from_iter(self.writes.lock().iter().filter_map(Weak::upgrade));
        let writes = writes.into_iter().filter(|write| keys.contains(&write.key));
        let ends = Vec::from_iter(writes.map(|write| write.end.clone().cancelled_owned()));
        _ = tokio::time::timeout(WRITE_TIMEOUT, futures::future::join_all(ends)).await;
    }
}
