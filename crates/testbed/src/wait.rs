//! Polling with a timeout.

use anyhow::{Context, Result};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls `check` until it succeeds. After `timeout`, returns its last error with `description` as context.
pub async fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut check: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = check().await;
        if result.is_ok() || Instant::now() >= deadline {
            return result.with_context(|| format!("timed out after {timeout:?} waiting until {description}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
