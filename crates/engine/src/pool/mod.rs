//! A fork-join thread pool for phases that last a few microseconds.
//!
//! Each phase is a number of tasks, split into one contiguous queue per thread so that every thread reads one
//! sequential stream of weights. A thread whose queue is empty steals from the end of another's. The caller waits
//! for tasks and never for threads, so a worker that is parked or preempted between tasks delays nothing.

mod background;
mod lookahead;
mod phase;
mod progress;
mod queue;
mod share;
mod signal;

pub use progress::TaskCounter;
pub(crate) use share::{Share, choose_part_count, divide_range};

use crate::EngineError;
use background::BackgroundState;
use crossbeam_utils::CachePadded;
use layerpool_kernels::Isa;
use lookahead::{Lookahead, LookaheadCursor};
use phase::{Phase, TaskFunction};
use signal::{Signal, spin_until};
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

/// The threads that run a stage's arithmetic. The thread that calls into the engine is worker 0.
pub struct ComputePool {
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
    isa: Isa,
    cursor: LookaheadCursor,
    /// The threads among which a phase is divided.
    phase_thread_count: usize,
    background: BackgroundState,
}

struct SharedState {
    foreground: Phase,
    background: Phase,
    /// Workers below this index start no background task.
    reserved_thread_count: CachePadded<AtomicUsize>,
    lookaheads: Box<[CachePadded<Lookahead>]>,
    work_signal: CachePadded<Signal>,
    spin_nanoseconds: AtomicU64,
    is_stopping: AtomicBool,
    task_counter: TaskCounter,
}

impl ComputePool {
    /// Starts `thread_count - 1` threads at normal priority. `thread_count` is clamped to `1..=MAX_THREAD_COUNT`.
    pub fn new(thread_count: usize, isa: Isa) -> Result<Self, EngineError> {
        Self::start_threads(thread_count, isa, || {})
    }

    /// Like [`Self::new`], with the new threads and the calling thread at a low priority. The calling thread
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
        let task_counter = TaskCounter::new(thread_count);
        let shared = Arc::new(SharedState {
            foreground: Phase::new(thread_count, task_counter.clone()),
            background: Phase::new(thread_count, task_counter.clone()),
            reserved_thread_count: CachePadded::default(),
            lookaheads: (0..thread_count).map(|_| CachePadded::default()).collect(),
            work_signal: CachePadded::default(),
            spin_nanoseconds: AtomicU64::new(DEFAULT_SPIN_DURATION.as_nanos() as u64),
            is_stopping: AtomicBool::new(false),
            task_counter,
        });
        let mut pool = Self::from_shared_state(shared, isa);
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

    fn from_shared_state(shared: Arc<SharedState>, isa: Isa) -> Self {
        let (phase_thread_count, (threads, cursor, background)) = (shared.lookaheads.len(), Default::default());
        Self { shared, threads, isa, cursor, phase_thread_count, background }
    }

    pub fn get_thread_count(&self) -> usize {
        self.shared.lookaheads.len()
    }

    pub(crate) fn get_phase_thread_count(&self) -> usize {
        self.phase_thread_count
    }

    pub fn get_task_counter(&self) -> TaskCounter {
        self.shared.task_counter.clone()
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
        let thread_count = self.phase_thread_count;
        if thread_count > 1 && !self.is_background() {
            for (worker_index, lookahead) in self.shared.lookaheads[..thread_count].iter().enumerate() {
                lookahead.store_ranges(locate_ranges(Share { worker_index, thread_count }));
            }
        }
    }

    /// Calls `function(task_index)` once for each task index below `task_count`, and returns when all
    /// calls have returned. A panic in a task aborts the process.
    pub(crate) fn run_tasks(&mut self, task_count: usize, function: &TaskFunction<'_>) {
        if self.is_background() {
            return self.run_background_phase(task_count, function);
        }
        self.run_exclusive_tasks(task_count, function);
        self.resume_background_pass();
    }

    /// Like `run_tasks`, but even in a background pass the caller's thread does nothing else meanwhile.
    pub(crate) fn run_exclusive_tasks(&mut self, task_count: usize, function: &TaskFunction<'_>) {
        if self.phase_thread_count == 1 || task_count <= 1 {
            return (0..task_count).for_each(|task_index| {
                function(task_index);
                self.shared.task_counter.record_task(0);
            });
        }
        let phase = &self.shared.foreground;
        // SAFETY: only the caller's thread gets here, and this call neither returns nor unwinds while a task is pending.
        unsafe { phase.assign_tasks(task_count, self.phase_thread_count, function) };
        self.wake_workers();
        phase.run_tasks(0, || false);
        self.cursor.load_ranges(&self.shared.lookaheads[0]);
        while !phase.completion_signal.wait_until(CALLER_SPIN_DURATION, &mut self.cursor, || phase.is_complete()) {}
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        self.finish_background_passes();
        if self.threads.is_empty() {
            return;
        }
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
        let has_foreground_tasks = || self.foreground.has_assigned_tasks(worker_index);
        let is_reserved = || worker_index < self.reserved_thread_count.load(Ordering::Relaxed);
        let has_background_tasks = || !is_reserved() && self.background.has_unclaimed_tasks();
        while !is_stopping() {
            if has_foreground_tasks() {
                self.foreground.run_tasks(worker_index, || false);
                cursor.load_ranges(&self.lookaheads[worker_index]);
            } else if has_background_tasks() {
                self.background.run_tasks(worker_index, || is_reserved() || has_foreground_tasks());
            }
            let is_needed = || has_foreground_tasks() || has_background_tasks() || is_stopping();
            self.work_signal.wait_until(self.get_spin_duration(), &mut cursor, is_needed);
        }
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
    fn tasks_are_counted_before_their_phase_ends() {
        for (thread_count, is_background) in [(1, false), (1, true), (3, false), (3, true)] {
            let mut pool = ComputePool::new(thread_count, Isa::Scalar).unwrap();
            let (counter, largest_count) = (pool.get_task_counter(), Arc::new(AtomicU64::new(0)));
            let observed_count = largest_count.clone();
            let run_phase = move |pool: &mut ComputePool| {
                pool.run_tasks(100, &|_| {
                    _ = observed_count.fetch_max(counter.count_completed_tasks(), Ordering::SeqCst)
                });
            };
            if is_background {
                pool.start_background_pass(run_phase).unwrap();
                pool.finish_background_passes();
            } else {
                run_phase(&mut pool);
            }
            assert!(largest_count.load(Ordering::SeqCst) >= 100 - thread_count as u64);
            assert_eq!(pool.get_task_counter().count_completed_tasks(), 100);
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
