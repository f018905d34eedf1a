//! Passes that run beside the caller's own, on the threads and in the time that those leave.
//!
//! A pass is ordinary code that calls `run_tasks`. It runs as a coroutine of the calling thread, which is suspended
//! while the tasks of a phase are pending. See `journal/background-prefill.md`.

use super::lookahead::LookaheadCursor;
use super::phase::TaskFunction;
use super::{CALLER_SPIN_DURATION, ComputePool};
use crate::EngineError;
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

const STACK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct BackgroundState {
    /// Present in the pool that a pass is given.
    yielder: Option<NonNull<Yielder<(), ()>>>,
    /// Only the last advances.
    passes: Vec<Coroutine<(), (), ()>>,
    free_stacks: Vec<DefaultStack>,
}

// SAFETY: a pass captures only `Send` values, and the engine's passes hold no thread-local state across a phase.
unsafe impl Send for BackgroundState {}
// SAFETY: a shared reference gives no access to a coroutine or a yielder.
unsafe impl Sync for BackgroundState {}

impl ComputePool {
    /// Starts `run_pass` in the background. Passes that were started earlier wait for it at the end of their phase.
    pub(crate) fn start_background_pass(
        &mut self,
        run_pass: impl FnOnce(&mut ComputePool) + Send + 'static,
    ) -> Result<(), EngineError> {
        let stack = self.background.free_stacks.pop().map_or_else(|| DefaultStack::new(STACK_BYTES), Ok);
        let stack = stack.map_err(|source| EngineError::Allocation { byte_count: STACK_BYTES, source })?;
        let mut pool = Self::from_shared_state(Arc::clone(&self.shared), self.isa);
        self.background.passes.push(Coroutine::with_stack(stack, move |yielder, ()| {
            pool.background.yielder = Some(NonNull::from(yielder));
            run_pass(&mut pool);
        }));
        self.resume_background_pass();
        Ok(())
    }

    pub fn count_background_passes(&self) -> usize {
        self.background.passes.len()
    }

    /// Gives all threads to the background, and runs its tasks on the calling thread for about `duration`, or until a
    /// pass ends. The other threads continue until the next `reserve_threads`.
    pub fn run_background_tasks(&mut self, duration: Duration) {
        let (start_time, pass_count) = (Instant::now(), self.count_background_passes());
        self.store_reserved_count(0);
        while pass_count > 0 && self.count_background_passes() == pass_count {
            let phase = &self.shared.background;
            phase.run_tasks(0, || start_time.elapsed() >= duration);
            let is_ready = || phase.is_complete() || phase.has_unclaimed_tasks();
            while !phase.completion_signal.wait_until(CALLER_SPIN_DURATION, &mut LookaheadCursor::default(), is_ready) {
            }
            self.resume_background_pass();
            if start_time.elapsed() >= duration {
                return;
            }
        }
    }

    /// Runs every background pass to its end.
    pub fn finish_background_passes(&mut self) {
        while self.count_background_passes() > 0 {
            self.run_background_tasks(Duration::MAX);
        }
    }

    /// Runs the caller's phases on `thread_count` threads, which start no further background task.
    pub fn reserve_threads(&mut self, thread_count: usize) {
        self.phase_thread_count = thread_count.clamp(1, self.get_thread_count());
        self.store_reserved_count(self.phase_thread_count);
    }

    fn store_reserved_count(&self, thread_count: usize) {
        if self.shared.reserved_thread_count.load(Ordering::Relaxed) != thread_count {
            self.shared.reserved_thread_count.store(thread_count, Ordering::Relaxed);
            self.wake_workers();
        }
    }

    pub(crate) fn is_background(&self) -> bool {
        self.background.yielder.is_some()
    }

    /// Lets the newest pass run up to its next phase, unless a background phase is pending.
    pub(super) fn resume_background_pass(&mut self) {
        let BackgroundState { passes, free_stacks, .. } = &mut self.background;
        let phase = &self.shared.background;
        let ended_pass = passes.pop_if(|pass| phase.is_complete() && pass.resume(()) == CoroutineResult::Return(()));
        free_stacks.extend(ended_pass.map(Coroutine::into_stack));
    }

    /// `run_tasks` for the pool that a pass is given.
    pub(super) fn run_background_phase(&mut self, task_count: usize, function: &TaskFunction<'_>) {
        let yielder = self.background.yielder.expect("only a pass runs background phases");
        // SAFETY: passes run on the caller's thread, and are resumed only while no background task is pending. None
        // is dropped before its end, so `function` outlives its tasks. The yielder outlives this pool.
        unsafe {
            self.shared.background.assign_tasks(task_count, self.phase_thread_count, function);
            self.wake_workers();
            yielder.as_ref().suspend(());
        }
    }
}
