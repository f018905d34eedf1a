//! The threads that read, verify and pack experts for all caches of a node.

use super::{ExpertCache, ExpertRead, ReadJob};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A thread without a job exits after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Who waits for a read. Earlier variants are served first.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadPriority {
    ForegroundPass,
    BackgroundPass,
    Fill,
}

pub struct ExpertReader {
    max_thread_count: usize,
    pub(super) stall_timeout: Duration,
    pub(super) notify_change: Box<dyn Fn() + Send + Sync>,
    /// Grows with each group of rows that any thread has read.
    pub(super) progress_count: AtomicU64,
    queues: Mutex<Queues>,
    job_signal: Condvar,
}

#[derive(Default)]
struct Queues {
    /// By `ReadPriority`.
    jobs: [VecDeque<ReadJob>; 3],
    /// Those that may have free slots.
    filling_caches: VecDeque<Weak<ExpertCache>>,
    thread_count: usize,
    /// The running jobs that a pass waits for, with the pauses of fills, and the other running jobs.
    running_counts: [usize; 2],
}

impl ExpertReader {
    /// Each of up to `max_thread_count` threads has one read pending, or hashes and packs it. A pass fails once it has
    /// waited for `stall_timeout` while no read advanced. `notify_change` is called when a cache has failed or is full.
    pub fn new(
        max_thread_count: usize,
        stall_timeout: Duration,
        notify_change: impl Fn() + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (progress_count, queues, job_signal) = Default::default();
        let (max_thread_count, notify_change) = (max_thread_count.max(2), Box::new(notify_change));
        Arc::new(Self { max_thread_count, stall_timeout, notify_change, progress_count, queues, job_signal })
    }

    /// Starts no read that only fills a cache until the result is dropped, so that pinned weights get the whole disk.
    pub fn pause_fills(self: &Arc<Self>) -> impl Send + use<> {
        struct FillPause(Arc<ExpertReader>);
        impl Drop for FillPause {
            fn drop(&mut self) {
                self.0.end_urgent_read(self.0.queues.lock());
            }
        }
        self.queues.lock().running_counts[0] += 1;
        FillPause(self.clone())
    }

    fn end_urgent_read(self: &Arc<Self>, mut queues: MutexGuard<Queues>) {
        queues.running_counts[0] -= 1;
        if queues.running_counts[0] == 0 && queues.has_fill_work() {
            self.wake_threads(queues, self.max_thread_count / 2);
        }
    }

    pub(super) fn get_progress_count(&self) -> u64 {
        self.progress_count.load(Ordering::Relaxed)
    }

    pub(super) fn submit_jobs(self: &Arc<Self>, jobs: Vec<ReadJob>, priority: ReadPriority) {
        let (mut queues, job_count) = (self.queues.lock(), jobs.len());
        queues.jobs[priority as usize].extend(jobs);
        self.wake_threads(queues, job_count);
    }

    /// Gives `priority` to the queued jobs of the reads that `is_awaited` selects.
    pub(super) fn promote_jobs(self: &Arc<Self>, priority: ReadPriority, is_awaited: impl Fn(&ExpertRead) -> bool) {
        let (mut queues, mut job_count) = (self.queues.lock(), 0);
        for index in priority as usize + 1..queues.jobs.len() {
            let (awaited, others): (VecDeque<_>, _) =
                queues.jobs[index].drain(..).partition(|job| is_awaited(&job.read));
            (queues.jobs[index], job_count) = (others, job_count + awaited.len());
            queues.jobs[priority as usize].extend(awaited);
        }
        self.wake_threads(queues, job_count);
    }

    pub(super) fn start_fill(self: &Arc<Self>, cache: Weak<ExpertCache>) {
        let mut queues = self.queues.lock();
        queues.filling_caches.push_back(cache);
        self.wake_threads(queues, self.max_thread_count / 2);
    }

    fn wake_threads(self: &Arc<Self>, mut queues: MutexGuard<Queues>, job_count: usize) {
        let woken_count = (0..job_count).take_while(|_| self.job_signal.notify_one()).count();
        let new_count = (job_count - woken_count).min(self.max_thread_count - queues.thread_count);
        queues.thread_count += new_count;
        drop(queues);
        for reader in std::iter::repeat_n(self.clone(), new_count) {
            // Without any thread, a pass fails after `stall_timeout`.
            if let Err(error) = std::thread::Builder::new().name("experts".into()).spawn(move || reader.run_jobs()) {
                tracing::warn!(%error, "cannot start a thread that reads experts");
                self.queues.lock().thread_count -= 1;
            }
        }
    }

    fn run_jobs(self: Arc<Self>) {
        _ = layerpool_platform::lower_thread_priority();
        let (mut queues, mut buffer) = (self.queues.lock(), Vec::new());
        loop {
            // A miss gets the whole disk, and always finds a thread.
            let may_fill = queues.running_counts[0] == 0 && queues.running_counts[1] < self.max_thread_count / 2;
            let mut jobs = queues.jobs[..2 + usize::from(may_fill)].iter_mut().enumerate();
            if let Some((index, job)) = jobs.find_map(|(index, jobs)| Some((index, jobs.pop_front()?))) {
                let index = usize::from(index == ReadPriority::Fill as usize);
                queues.running_counts[index] += 1;
                MutexGuard::unlocked(&mut queues, || job.run_read(&self, &mut buffer));
                if index == 0 {
                    self.end_urgent_read(queues);
                    queues = self.queues.lock();
                } else {
                    queues.running_counts[1] -= 1;
                }
            } else if let Some(cache) = may_fill.then(|| queues.filling_caches.pop_front()).flatten() {
                let list_jobs = || cache.upgrade().map(|cache| cache.start_fill_read()).unwrap_or_default();
                let jobs = MutexGuard::unlocked(&mut queues, list_jobs);
                if !jobs.is_empty() {
                    queues.filling_caches.push_front(cache);
                    queues.jobs[ReadPriority::Fill as usize].extend(jobs);
                    let free_count = (self.max_thread_count / 2).saturating_sub(queues.running_counts[1] + 1);
                    self.wake_threads(queues, free_count);
                    queues = self.queues.lock();
                }
            } else if self.job_signal.wait_for(&mut queues, IDLE_TIMEOUT).timed_out()
                && queues.jobs[..2].iter().all(VecDeque::is_empty)
                && !queues.has_fill_work()
            {
                return queues.thread_count -= 1;
            }
        }
    }
}

impl Queues {
    fn has_fill_work(&self) -> bool {
        !self.jobs[ReadPriority::Fill as usize].is_empty() || !self.filling_caches.is_empty()
    }
}
