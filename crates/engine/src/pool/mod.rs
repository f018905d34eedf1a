//! A fork-join thread pool for phases that last a few microseconds.
//!
//! Each phase is a number of tasks, split into one contiguous queue per thread so that every thread reads one
//! sequential stream of weights. A thread whose queue is empty steals from the end of another's. The caller waits
//! for tasks and never for threads, so a worker that is parked or preempted between tasks delays nothing.

mod lookahead;
mod queue;
mod share;
mod signal;

pub(crate) use share::{Share, divide_range};

use crate::EngineError;
use crossbeam_utils::CachePadded;
use layerpool_kernels::Isa;
use lookahead::{Lookahead, LookaheadCursor};
use queue::TaskQueue;
use signal::{Signal, spin_until};
use std::cell::UnsafeCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

/// The largest `thread_count`.
pub const MAX_THREAD_COUNT: usize = 256;

/// Longer than the serial sections between phases and layers, and short enough that an idle node costs nothing.
pub const DEFAULT_SPIN_DURATION: Duration = Duration::from_micros(500);

/// After this long, the thread that holds the last task has probably been preempted. The caller then blocks, which
/// lets the operating system move that thread to the caller's core.
const CALLER_SPIN_DURATION: Duration = Duration::from_micros(200);

/// Called with the task index.
type TaskFunction<'a> = dyn Fn(usize) + Sync + 'a;

/// The threads that run a stage's arithmetic. The thread that calls into the engine is worker 0.
pub struct ComputePool {
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
    isa: Isa,
    cursor: LookaheadCursor,
}

struct SharedState {
    queues: Box<[CachePadded<TaskQueue>]>,
    lookaheads: Box<[CachePadded<Lookahead>]>,
    /// Written only while no task is pending, and read only by a thread that holds a task.
    function: CachePadded<UnsafeCell<Option<&'static TaskFunction<'static>>>>,
    pending_task_count: CachePadded<AtomicUsize>,
    work_signal: CachePadded<Signal>,
    completion_signal: CachePadded<Signal>,
    spin_nanoseconds: AtomicU64,
    is_stopping: AtomicBool,
}

// SAFETY: `function` is the only field that is not `Sync`. Its write happens before the queues are filled, and every
// read happens before the reader's decrement of `pending_task_count`, for which the writer waits.
unsafe impl Sync for SharedState {}

impl ComputePool {
    /// Starts `thread_count - 1` threads at normal priority. `thread_count` is clamped to `1..=MAX_THREAD_COUNT`.
    pub fn new(thread_count: usize, isa: Isa) -> Result<Self, EngineError> {
        Self::start_threads(thread_count, isa, || {})
    }

    /// Like [`Self::new`], with the new threads and the calling thread at the lowest priority. The calling thread
    /// stays at that priority, so call this on a thread that is dedicated to computation.
    pub fn with_lowest_priority(thread_count: usize, isa: Isa) -> Result<Self, EngineError> {
        let lower_priority = || {
            if let Err(error) = layerpool_platform::lower_thread_priority() {
                tracing::warn!(%error, "a compute thread keeps its normal priority");
            }
        };
        lower_priority();
        Self::start_threads(thread_count, isa, lower_priority)
    }

    fn start_threads(thread_count: usize, isa: Isa, initialize_thread: fn()) -> Result<Self, EngineError> {
        let thread_count = thread_count.clamp(1, MAX_THREAD_COUNT);
        let shared = Arc::new(SharedState {
            queues: (0..thread_count).map(|_| CachePadded::default()).collect(),
            lookaheads: (0..thread_count).map(|_| CachePadded::default()).collect(),
            function: CachePadded::default(),
            pending_task_count: CachePadded::default(),
            work_signal: CachePadded::default(),
            completion_signal: CachePadded::default(),
            spin_nanoseconds: AtomicU64::new(DEFAULT_SPIN_DURATION.as_nanos() as u64),
            is_stopping: AtomicBool::new(false),
        });
        let mut pool = Self { shared, threads: Vec::new(), isa, cursor: LookaheadCursor::default() };
        for worker_index in 1..thread_count {
            let shared = Arc::clone(&pool.shared);
            let thread = std::thread::Builder::new().name(format!("compute-{worker_index}")).spawn(move || {
                initialize_thread();
                shared.run_worker(worker_index);
            });
            pool.threads.push(thread.map_err(EngineError::ThreadStart)?);
        }
        Ok(pool)
    }

    pub fn get_thread_count(&self) -> usize {
        self.shared.queues.len()
    }

    pub fn get_isa(&self) -> Isa {
        self.isa
    }

    /// Sets how long a worker without a task spins before it parks.
    pub fn set_spin_duration(&self, duration: Duration) {
        self.shared.spin_nanoseconds.store(duration.as_nanos().try_into().unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    /// Spins on the calling thread as an idle worker does. Returns `None` where that worker would park.
    pub fn spin_for_value<T>(&mut self, mut poll_value: impl FnMut() -> Option<T>) -> Option<T> {
        let mut value = None;
        spin_until(self.shared.get_spin_duration(), &mut self.cursor, || {
            value = poll_value();
            value.is_some()
        });
        value
    }

    /// Makes parked workers spin again, so that their wake-up overlaps with the caller's preparation of a batch.
    pub fn wake_workers(&self) {
        self.shared.work_signal.notify_waiters();
    }

    /// Tells each thread what it will read after the next phase, most urgent first. It only affects speed.
    pub(crate) fn set_lookahead<'a, I: IntoIterator<Item = &'a [u8]>>(&self, locate_ranges: impl Fn(Share) -> I) {
        let thread_count = self.get_thread_count();
        if thread_count > 1 {
            for (worker_index, lookahead) in self.shared.lookaheads.iter().enumerate() {
                lookahead.store_ranges(locate_ranges(Share { worker_index, thread_count }));
            }
        }
    }

    /// Calls `function(task_index)` once for each task index below `task_count`, and returns when all
    /// calls have returned. A panic in a task aborts the process.
    pub(crate) fn run_tasks(&mut self, task_count: usize, function: &TaskFunction<'_>) {
        let shared = &*self.shared;
        let thread_count = shared.queues.len();
        if thread_count == 1 || task_count <= 1 {
            (0..task_count).for_each(function);
            return;
        }
        // SAFETY: no task is pending, so no thread reads the cell. The lifetime is erased, but the reference is used
        // only by the holder of a task, and this call neither returns nor unwinds while a task is pending.
        unsafe {
            *shared.function.get() = Some(std::mem::transmute::<&TaskFunction<'_>, &TaskFunction<'static>>(function));
        }
        shared.pending_task_count.store(task_count, Ordering::Relaxed);
        for (worker_index, queue) in shared.queues.iter().enumerate() {
            queue.assign_tasks(Share { worker_index, thread_count }.select_tasks(task_count));
        }
        shared.work_signal.notify_waiters();
        shared.drain_queues(0);
        self.cursor.load_ranges(&shared.lookaheads[0]);
        let is_complete = || shared.pending_task_count.load(Ordering::Acquire) == 0;
        while !shared.completion_signal.wait_until(CALLER_SPIN_DURATION, &mut self.cursor, is_complete) {}
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Release);
        self.shared.work_signal.notify_waiters();
        for thread in self.threads.drain(..) {
            thread.join().expect("a panic in a worker aborts the process");
        }
    }
}

impl SharedState {
    fn get_spin_duration(&self) -> Duration {
        Duration::from_nanos(self.spin_nanoseconds.load(Ordering::Relaxed))
    }

    fn run_worker(&self, worker_index: usize) {
        let is_stopping = || self.is_stopping.load(Ordering::Acquire);
        let mut cursor = LookaheadCursor::default();
        while !is_stopping() {
            let is_needed = || !self.queues[worker_index].is_empty() || is_stopping();
            if self.work_signal.wait_until(self.get_spin_duration(), &mut cursor, is_needed) {
                self.drain_queues(worker_index);
                cursor.load_ranges(&self.lookaheads[worker_index]);
            }
        }
    }

    /// Runs the tasks of this worker's queue from the front, then those of the other queues from the back.
    fn drain_queues(&self, worker_index: usize) {
        let abort_guard = AbortOnPanic;
        let thread_count = self.queues.len();
        for offset in 0..thread_count {
            let queue = &self.queues[(worker_index + offset) % thread_count];
            let mut completed_count = 0;
            while let Some(task_index) = if offset == 0 { queue.pop_front() } else { queue.pop_back() } {
                // SAFETY: this thread holds a task, so the cell is not written and its function is alive.
                let function = unsafe { *self.function.get() }.expect("a function is set before its tasks");
                function(task_index);
                completed_count += 1;
            }
            if completed_count > 0
                && self.pending_task_count.fetch_sub(completed_count, Ordering::AcqRel) == completed_count
            {
                self.completion_signal.notify_waiters();
                break;
            }
        }
        std::mem::forget(abort_guard);
    }
}

/// Unwinding out of a task would free data that other threads still use, or leave the caller waiting forever.
struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        std::process::abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_each_task_runs_once(pool: &mut ComputePool, task_count: usize) {
        let run_counts: Vec<AtomicUsize> = (0..task_count).map(|_| AtomicUsize::new(0)).collect();
        pool.run_tasks(task_count, &|task_index| {
            run_counts[task_index].fetch_add(1, Ordering::Relaxed);
        });
        assert!(run_counts.iter().all(|count| count.load(Ordering::Relaxed) == 1));
    }

    #[test]
    fn every_task_runs_once_with_any_thread_count_and_spin_duration() {
        for (thread_count, spin_microseconds) in [(1, 0), (2, 500), (3, 0), (48, 20)] {
            let mut pool = ComputePool::new(thread_count, Isa::Scalar).unwrap();
            pool.set_spin_duration(Duration::from_micros(spin_microseconds));
            (0..2000).for_each(|phase_index| assert_each_task_runs_once(&mut pool, phase_index % 97));
        }
    }

    #[test]
    fn parked_workers_wake_and_a_parked_caller_is_woken() {
        let mut pool = ComputePool::with_lowest_priority(3, Isa::Scalar).unwrap();
        std::thread::sleep(Duration::from_millis(20));
        let barrier = std::sync::Barrier::new(3);
        let completed_count = AtomicUsize::new(0);
        pool.run_tasks(3, &|task_index| {
            barrier.wait();
            std::thread::sleep(Duration::from_millis(10 * task_index as u64));
            completed_count.fetch_add(1, Ordering::Relaxed);
        });
        assert_eq!(completed_count.into_inner(), 3);
    }

    #[test]
    fn the_queue_of_a_blocked_worker_is_stolen() {
        let mut pool = ComputePool::new(2, Isa::Scalar).unwrap();
        let completed_count = AtomicUsize::new(0);
        pool.run_tasks(100, &|task_index| {
            while task_index == 0 && completed_count.load(Ordering::Relaxed) < 99 {
                std::thread::yield_now();
            }
            completed_count.fetch_add(1, Ordering::Relaxed);
        });
        assert_eq!(completed_count.into_inner(), 100);
    }
}
