//! Waiting for space on the disk of the model cache.

use layerpool_model::{Activity, ModelError, Progress, ProgressCallback, Result};
use std::io::ErrorKind;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Repeats `attempt` after a write that found the disk full, once `has_room` holds. Waits at most `timeout` each time.
pub fn retry_on_full_disk<T>(
    timeout: Duration,
    progress: ProgressCallback,
    has_room: impl Fn() -> bool,
    attempt: impl Fn() -> Result<T>,
) -> Result<T> {
    let mut deadline = None;
    loop {
        let attempt_time = Instant::now();
        let error = match attempt() {
            Err(error) if is_full_disk(&error) => error,
            result => return result,
        };
        // An attempt that lasted has made progress.
        if deadline.is_none() || attempt_time.elapsed() > POLL_INTERVAL {
            tracing::warn!("waiting for free disk space: {error}");
            deadline = Some(Instant::now() + timeout);
        }
        progress(Progress { activity: Activity::WaitingForDisk, done_bytes: 0, total_bytes: 0 });
        loop {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(error);
            }
            std::thread::sleep(POLL_INTERVAL);
            if has_room() {
                break;
            }
        }
    }
}

fn is_full_disk(error: &ModelError) -> bool {
    matches!(error, ModelError::Io { cause, .. } if [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&cause.kind()))
}
