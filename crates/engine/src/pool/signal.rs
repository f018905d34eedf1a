//! Waiting that spins first, then yields, then parks.

use super::lookahead::LookaheadCursor;
use parking_lot::{Condvar, Mutex};
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::time::{Duration, Instant};

/// After this long a spinning thread yields between polls, in case the thread that it waits for needs its core.
const YIELD_THRESHOLD: Duration = Duration::from_micros(20);

const POLLS_PER_CLOCK_READ: usize = 32;

/// A thread that loses its core for this long stops spinning, because another program needs that core.
const CONTENTION_THRESHOLD: Duration = Duration::from_micros(500);

/// Polls `condition` for at most `spin_duration`, and returns whether it became true.
pub(super) fn spin_until(
    spin_duration: Duration,
    cursor: &mut LookaheadCursor,
    mut condition: impl FnMut() -> bool,
) -> bool {
    let (mut start_time, mut elapsed) = (None, Duration::ZERO);
    loop {
        for _ in 0..POLLS_PER_CLOCK_READ {
            if condition() {
                return true;
            }
            cursor.prefetch_lines();
        }
        let previous_elapsed = std::mem::replace(&mut elapsed, start_time.get_or_insert_with(Instant::now).elapsed());
        if elapsed >= spin_duration || elapsed - previous_elapsed >= CONTENTION_THRESHOLD {
            return false;
        }
        if elapsed >= YIELD_THRESHOLD {
            std::thread::yield_now();
        }
    }
}

#[derive(Default)]
pub(super) struct Signal {
    has_parked_waiters: AtomicBool,
    mutex: Mutex<()>,
    condvar: Condvar,
}

impl Signal {
    /// Returns true once `condition` holds, and false after a notification that ended parking.
    pub fn wait_until(
        &self,
        spin_duration: Duration,
        cursor: &mut LookaheadCursor,
        mut condition: impl FnMut() -> bool,
    ) -> bool {
        if spin_until(spin_duration, cursor, &mut condition) {
            return true;
        }
        let mut guard = self.mutex.lock();
        self.has_parked_waiters.store(true, Ordering::Relaxed);
        // Pairs with the fence in `notify_waiters`: either the notifier sees the flag or this thread sees its update.
        fence(Ordering::SeqCst);
        if condition() {
            return true;
        }
        self.condvar.wait(&mut guard);
        false
    }

    /// Call after making a waiter's condition true. Makes no system call unless a thread has parked.
    pub fn notify_waiters(&self) {
        fence(Ordering::SeqCst);
        if self.has_parked_waiters.load(Ordering::Relaxed) {
            let guard = self.mutex.lock();
            self.has_parked_waiters.store(false, Ordering::Relaxed);
            drop(guard);
            self.condvar.notify_all();
        }
    }
}
