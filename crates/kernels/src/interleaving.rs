//! Lets one thread compute a prompt's tiles while a decode row's weights arrive from memory.
//!
//! Before a *waiting* product reads its weights, it resumes a *suspendable* task. That task's kernels prefetch those
//! weights between their own steps, and suspend it when all are requested. Only speed depends on this module. See
//! `journal/interleaving.md`.

use std::cell::Cell;
use std::ptr::NonNull;

use crate::prefetch::{CACHE_LINE_BYTES, prefetch_for_later};

type Callback = NonNull<dyn Fn()>;

struct ThreadState {
    /// The next address to prefetch, or zero.
    address: Cell<usize>,
    /// The `address` at the end of the previous waiting product.
    paused_address: Cell<usize>,
    /// The `address` at which the running task is suspended.
    suspension_address: Cell<usize>,
    suspend_task: Cell<Option<Callback>>,
    resume_task: Cell<Option<Callback>>,
}

thread_local! {
    static STATE: ThreadState = const {
        ThreadState {
            address: Cell::new(0),
            paused_address: Cell::new(0),
            suspension_address: Cell::new(0),
            suspend_task: Cell::new(None),
            resume_task: Cell::new(None),
        }
    };
}

/// Runs `task`, whose kernels call `suspend_task` after a tile unless a product waits for more weights.
pub fn run_suspendable(suspend_task: &dyn Fn(), task: impl FnOnce()) {
    run_with_callback(|state| &state.suspend_task, suspend_task, task);
}

/// Runs `compute_products`, in which each matrix product first calls `resume_task` until its weights are prefetched
/// or a call prefetches none.
pub fn run_interleaved(resume_task: &dyn Fn(), compute_products: impl FnOnce()) {
    run_with_callback(|state| &state.resume_task, resume_task, compute_products);
}

fn run_with_callback(
    select_cell: fn(&ThreadState) -> &Cell<Option<Callback>>,
    callback: &dyn Fn(),
    body: impl FnOnce(),
) {
    struct ClearOnDrop<'a>(&'a Cell<Option<Callback>>);
    impl Drop for ClearOnDrop<'_> {
        fn drop(&mut self) {
            self.0.set(None);
        }
    }
    STATE.with(|state| {
        let guard = ClearOnDrop(select_cell(state));
        // SAFETY: only the lifetime changes, and `guard` clears the cell before it ends.
        guard.0.set(Some(unsafe { std::mem::transmute::<&dyn Fn(), Callback>(callback) }));
        body();
    });
}

/// Calls the callback of `cell`, which is empty meanwhile.
#[cold]
fn invoke_callback(cell: &Cell<Option<Callback>>) {
    if let Some(callback) = cell.take() {
        // SAFETY: a cell holds a callback only during the `run_with_callback` that borrows it.
        unsafe { callback.as_ref()() };
        cell.set(Some(callback));
    }
}

/// Runs a matrix product that reads `weights`.
#[inline(always)]
pub(crate) fn wait_for_weights(weights: &[u8], compute_product: impl FnOnce()) {
    let is_waiting = STATE.with(|state| state.resume_task.get().is_some());
    if is_waiting {
        STATE.with(|state| {
            let addresses = weights.as_ptr().addr()..weights.as_ptr().addr() + weights.len();
            let paused_address = state.paused_address.get();
            state.address.set(if (addresses.start..addresses.end + (512 << 10)).contains(&paused_address) {
                paused_address
            } else {
                addresses.start
            });
            state.suspension_address.set(addresses.end);
            let mut previous_address = 0;
            while (previous_address + 1..state.suspension_address.get()).contains(&state.address.get()) {
                previous_address = state.address.get();
                invoke_callback(&state.resume_task);
            }
            state.suspension_address.set(0);
        });
    }
    compute_product();
    if is_waiting {
        STATE.with(|state| state.paused_address.set(state.address.take()));
    }
}

/// Call once in about 50 cycles of arithmetic.
#[inline(always)]
pub(crate) fn prefetch_awaited_weights() {
    STATE.with(
        #[inline(always)]
        |state| {
            let address = state.address.get();
            if address != 0 {
                let line_count = 6;
                (0..line_count).for_each(|line| prefetch_for_later(address + line * CACHE_LINE_BYTES));
                state.address.set(address + line_count * CACHE_LINE_BYTES);
            }
        },
    );
}

/// Call after each tile.
#[inline(always)]
pub(crate) fn poll_suspension() {
    STATE.with(
        #[inline(always)]
        |state| {
            if state.suspend_task.get().is_some() && state.address.get() >= state.suspension_address.get() {
                invoke_callback(&state.suspend_task);
            }
        },
    );
}
