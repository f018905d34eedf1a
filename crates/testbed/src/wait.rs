//! Polling with a timeout.

use anyhow::{Context, Result};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The error of a process that should be running, which no further waiting can cure.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnexpectedExit(pub String);

/// Calls `check` until it succeeds or fails with [`UnexpectedExit`]. After `timeout`, returns its last error with
/// `description` as context.
pub async fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut check: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = check().await;
        if result.as_ref().err().is_none_or(|error| error.is::<UnexpectedExit>()) {
            return result;
        }
        if Instant::now() >= deadline {
            return result.with_context(|| format!("timed out after {timeout:?} waiting until {description}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_unexpected_exit_ends_the_wait_early() {
        let mut errors =
            vec![anyhow::Error::new(UnexpectedExit("exited".into())).context("node"), anyhow::anyhow!("busy")];
        let result =
            wait_until("it succeeds", Duration::from_secs(60), async || errors.pop().map_or(Ok(()), Err)).await;
        assert_eq!(format!("{:#}", result.unwrap_err()), "node: exited");
    }
}
