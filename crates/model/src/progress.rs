//! Progress reports and the parallel loop that produces them.

use crate::{ModelError, Result};
use parking_lot::Mutex;
use rayon::prelude::*;

/// Bounds the buffers of a parallel pass, and the connections that it opens to a hub.
const MAX_THREAD_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Downloading,
    Synthesizing,
    Hashing,
    /// Comparing files that are on disk already with the hub's checksums.
    Verifying,
    /// The hub is unavailable or limits the request rate.
    WaitingForHub,
    /// The disk of the model cache is full.
    WaitingForDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub activity: Activity,
    pub done_bytes: u64,
    pub total_bytes: u64,
}

/// Called from any thread. Pass `&|_| {}` to ignore progress.
pub type ProgressCallback<'a> = &'a (dyn Fn(Progress) + Sync);

/// Sums the work of several threads into reports whose `done_bytes` never decreases.
pub struct ProgressCounter<'a> {
    progress: Mutex<Progress>,
    callback: ProgressCallback<'a>,
}

impl<'a> ProgressCounter<'a> {
    pub fn new(activity: Activity, total_bytes: u64, callback: ProgressCallback<'a>) -> Self {
        Self { progress: Mutex::new(Progress { activity, done_bytes: 0, total_bytes }), callback }
    }

    pub fn add_bytes(&self, byte_count: u64) {
        let mut progress = self.progress.lock();
        progress.done_bytes = progress.total_bytes.min(progress.done_bytes + byte_count);
        (self.callback)(*progress);
    }

    /// The next `add_bytes` reports the counter's own activity again.
    pub fn report_hub_wait(&self) {
        let progress = self.progress.lock();
        (self.callback)(Progress { activity: Activity::WaitingForHub, ..*progress });
    }
}

/// Maps `items` on temporary threads and stops at the first error.
pub fn map_in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    job: impl Fn(&Item) -> Result<Output> + Send + Sync,
) -> Result<Vec<Output>> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    let pool = pool.map_err(std::io::Error::other).map_err(ModelError::attach_path("thread pool"))?;
    pool.install(|| items.par_iter().map(job).collect())
}
