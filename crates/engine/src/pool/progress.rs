//! Counts completed tasks, so that another thread can tell a slow pass from one that hangs.

use crossbeam_utils::CachePadded;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// One count for each worker, which only that worker writes.
#[derive(Clone)]
pub struct TaskCounter(Arc<[CachePadded<AtomicU64>]>);

impl TaskCounter {
    pub(super) fn new(thread_count: usize) -> Self {
        Self((0..thread_count).map(|_| CachePadded::default()).collect())
    }

    /// The foreground and background tasks that the pool has completed, including those of unfinished phases.
    pub fn count_completed_tasks(&self) -> u64 {
        self.0.iter().map(|count| count.load(Ordering::Relaxed)).sum()
    }

    pub(super) fn record_task(&self, worker_index: usize) {
        let count = &self.0[worker_index];
        count.store(count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
    }
}
