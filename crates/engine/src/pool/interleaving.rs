//! The background task that a thread runs in slices, while its foreground products wait for memory.

use super::SharedState;
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};
use layerpool_kernels::{run_interleaved, run_suspendable};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering;

thread_local! {
    static SUSPENDED_TASK: Cell<Option<Coroutine<(), (), ()>>> = const { Cell::new(None) };
    static FREE_STACK: Cell<Option<DefaultStack>> = const { Cell::new(None) };
}

impl SharedState {
    pub(super) fn run_foreground_tasks(self: &Arc<Self>, worker_index: usize, run_tasks: impl FnOnce()) {
        if self.is_interleaving.load(Ordering::Relaxed) {
            run_interleaved(&|| self.run_background_slice(worker_index), run_tasks);
        } else {
            run_tasks();
        }
    }

    fn run_background_slice(self: &Arc<Self>, worker_index: usize) {
        if !resume_suspended_task() && self.background.has_unclaimed_tasks() {
            let shared = Arc::clone(self);
            SUSPENDED_TASK.set(Some(Coroutine::with_stack(
                FREE_STACK.take().unwrap_or_default(),
                move |yielder, ()| {
                    run_suspendable(&|| yielder.suspend(()), || shared.background.run_tasks(worker_index, || true));
                },
            )));
            resume_suspended_task();
        }
    }
}

/// Runs one slice of this thread's suspended task. Returns whether it had one.
pub(super) fn resume_suspended_task() -> bool {
    let Some(mut task) = SUSPENDED_TASK.take() else { return false };
    match task.resume(()) {
        CoroutineResult::Yield(()) => SUSPENDED_TASK.set(Some(task)),
        CoroutineResult::Return(()) => FREE_STACK.set(Some(task.into_stack())),
    }
    true
}
