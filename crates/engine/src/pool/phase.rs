//! The tasks of one phase, which threads take from their own queues and steal from each other's.

use super::progress::TaskCounter;
use super::queue::TaskQueue;
use super::share::Share;
use super::signal::Signal;
use crossbeam_utils::CachePadded;
use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Called with the task index.
pub(super) type TaskFunction<'a> = dyn Fn(usize) + Sync + 'a;

#[derive(Default)]
struct WorkerQueues {
    assigned: TaskQueue,
    /// Filled by the worker alone, which may steal before its tasks of the same phase have been assigned.
    stolen: TaskQueue,
}

pub(super) struct Phase {
    queues: Box<[CachePadded<WorkerQueues>]>,
    /// Written only while no task is pending, and read only by a thread that holds a task.
    function: CachePadded<UnsafeCell<Option<&'static TaskFunction<'static>>>>,
    pending_task_count: CachePadded<AtomicUsize>,
    pub completion_signal: CachePadded<Signal>,
    task_counter: TaskCounter,
}

// SAFETY: `function` is the only field that is not `Sync`. Its write happens before the queues are filled, and every
// read happens before the reader's decrement of `pending_task_count`, for which the writer waits.
unsafe impl Sync for Phase {}

impl Phase {
    pub fn new(thread_count: usize, task_counter: TaskCounter) -> Self {
        Self {
            queues: (0..thread_count).map(|_| CachePadded::default()).collect(),
            function: CachePadded::default(),
            pending_task_count: CachePadded::default(),
            completion_signal: CachePadded::default(),
            task_counter,
        }
    }

    /// Divides `task_count` tasks among the first `thread_count` workers.
    ///
    /// # Safety
    /// The previous tasks are complete, no other thread assigns tasks, and `function` lives until these are complete.
    pub unsafe fn assign_tasks(&self, task_count: usize, thread_count: usize, function: &TaskFunction<'_>) {
        // SAFETY: no task is pending, so no thread reads the cell, and only the holder of a task uses the reference.
        unsafe {
            *self.function.get() = Some(std::mem::transmute::<&TaskFunction<'_>, &TaskFunction<'static>>(function));
        }
        self.pending_task_count.store(task_count, Ordering::Relaxed);
        for (worker_index, queues) in self.queues[..thread_count].iter().enumerate() {
            queues.assigned.assign_tasks(Share { worker_index, thread_count }.select_tasks(task_count));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pending_task_count.load(Ordering::Acquire) == 0
    }

    pub fn has_assigned_tasks(&self, worker_index: usize) -> bool {
        !self.queues[worker_index].assigned.is_empty()
    }

    pub fn has_unclaimed_tasks(&self) -> bool {
        !self.is_complete() && self.queues.iter().any(|queues| !queues.assigned.is_empty() || !queues.stolen.is_empty())
    }

    /// Runs tasks until none is unclaimed, or until `is_interrupted` returns true after one.
    pub fn run_tasks(&self, worker_index: usize, mut is_interrupted: impl FnMut() -> bool) {
        let abort_guard = AbortOnPanic;
        let own = &self.queues[worker_index];
        let mut is_finished = false;
        while !is_finished {
            let mut completed_count = 0;
            while !is_finished && let Some(task_index) = own.assigned.pop_front().or_else(|| own.stolen.pop_front()) {
                // SAFETY: this thread holds a task, so the cell is not written and its function is alive.
                let function = unsafe { *self.function.get() }.expect("a function is set before its tasks");
                function(task_index);
                self.task_counter.record_task(worker_index);
                completed_count += 1;
                is_finished = is_interrupted();
            }
            if completed_count > 0
                && self.pending_task_count.fetch_sub(completed_count, Ordering::AcqRel) == completed_count
            {
                self.completion_signal.notify_waiters();
                break;
            }
            is_finished = is_finished || !self.steal_tasks(worker_index);
        }
        std::mem::forget(abort_guard);
    }

    /// Takes half of another queue, so that both threads continue to read ascending addresses.
    fn steal_tasks(&self, worker_index: usize) -> bool {
        let others = self.queues[worker_index + 1..].iter().chain(&self.queues[..worker_index]);
        let tasks = others.flat_map(|queues| [&queues.assigned, &queues.stolen]).find_map(TaskQueue::pop_back_half);
        tasks.map(|tasks| self.queues[worker_index].stolen.assign_tasks(tasks)).is_some()
    }
}

/// Unwinding out of a task would free data that other threads still use, or leave the caller waiting forever.
struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        std::process::abort();
    }
}
