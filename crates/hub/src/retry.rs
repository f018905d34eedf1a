//! Which failed requests to a hub are repeated, and when.

use reqwest::StatusCode;
use reqwest::header::{HeaderMap, RETRY_AFTER};
use std::time::{Duration, Instant};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_BACKOFF_DELAY: Duration = Duration::from_secs(10);
/// The hub's rate limits have windows of five minutes.
const MAX_ANNOUNCED_DELAY: Duration = Duration::from_secs(301);
const MAX_REFUSAL_COUNT: u32 = 4;
/// A wait is reported once it reaches this duration, and logged again after each `LOG_INTERVAL`.
const REPORTED_WAIT: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(300);

/// Why one attempt failed.
pub struct Failure {
    pub message: String,
    pub kind: FailureKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FailureKind {
    /// Retried until the outage timeout, each time after `min_delay` or more.
    Outage {
        min_delay: Duration,
    },
    /// Most likely permanent. It is retried for under a second, because proxies and caches also refuse sporadically.
    Refusal,
    Permanent,
}

impl FailureKind {
    pub const OUTAGE: Self = Self::Outage { min_delay: Duration::ZERO };
}

impl Failure {
    pub fn from_error(error: impl std::error::Error + 'static, kind: FailureKind) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        Self { message: causes.map(ToString::to_string).collect::<Vec<_>>().join(": "), kind }
    }

    pub fn has_status(&self, status: StatusCode) -> bool {
        self.message.starts_with(&format!("HTTP {status}"))
    }

    pub fn from_status(status: StatusCode, headers: &HeaderMap) -> Self {
        let advice = match status.as_u16() {
            401 | 403 => "; check the name, and run `hf auth login` or set HF_TOKEN if the model is private or gated",
            404 => "; check the name and the revision",
            _ => "",
        };
        let kind = match status.as_u16() {
            408 | 429 | 500.. => FailureKind::Outage { min_delay: parse_announced_delay(headers) },
            _ => FailureKind::Refusal,
        };
        Self { message: format!("HTTP {status}{advice}"), kind }
    }
}

/// The longer of `Retry-After` and the reset time of each exhausted quota in `RateLimit: "resolvers";r=0;t=55`.
fn parse_announced_delay(headers: &HeaderMap) -> Duration {
    let parse_reset_seconds = |quota: &str| {
        let find_parameter = |key| quota.split(';').find_map(|part| part.trim().strip_prefix(key)?.parse::<u64>().ok());
        // `t` is a whole number, so the window may last up to a second longer.
        find_parameter("t=").filter(|_| find_parameter("r=").unwrap_or(0) == 0).map(|seconds| seconds.saturating_add(1))
    };
    let quotas = headers.get_all("ratelimit").iter().flat_map(|value| value.to_str().unwrap_or("").split(','));
    let retry_seconds = headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    let seconds = quotas.filter_map(parse_reset_seconds).chain(retry_seconds).max().unwrap_or(0);
    Duration::from_secs(seconds).min(MAX_ANNOUNCED_DELAY)
}

/// The consecutive failures of one operation.
#[derive(Default)]
struct Backoff {
    failure_count: u32,
    refusal_count: u32,
}

impl Backoff {
    /// The delay before the next attempt, or `None` if there is none. `elapsed` is the time since the first attempt.
    fn compute_delay(&mut self, kind: FailureKind, elapsed: Duration, outage_timeout: Duration) -> Option<Duration> {
        let delay = FIRST_RETRY_DELAY.saturating_mul(2u32.saturating_pow(self.failure_count)).min(MAX_BACKOFF_DELAY);
        self.failure_count += 1;
        self.refusal_count += u32::from(kind == FailureKind::Refusal);
        match kind {
            FailureKind::Outage { min_delay } => (elapsed < outage_timeout).then(|| delay.max(min_delay)),
            FailureKind::Refusal => (self.refusal_count < MAX_REFUSAL_COUNT).then_some(delay),
            FailureKind::Permanent => None,
        }
    }
}

/// Calls `report_wait` before each delay of a wait that a user would notice.
pub fn retry_request<T>(
    outage_timeout: Duration,
    report_wait: &dyn Fn(),
    mut attempt: impl FnMut() -> Result<T, Failure>,
) -> Result<T, String> {
    let (start_time, mut backoff, mut next_log_time) = (Instant::now(), Backoff::default(), Duration::ZERO);
    loop {
        let Failure { message, kind } = match attempt() {
            Ok(value) => return Ok(value),
            Err(failure) => failure,
        };
        let elapsed = start_time.elapsed();
        let Some(delay) = backoff.compute_delay(kind, elapsed, outage_timeout) else { return Err(message) };
        if elapsed + delay >= REPORTED_WAIT {
            report_wait();
            if elapsed >= next_log_time {
                tracing::warn!("waiting for the model hub: {message}; the next attempt is in {delay:.0?}");
                next_log_time = elapsed + LOG_INTERVAL;
            }
        }
        std::thread::sleep(delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announced_delay_is_that_of_the_exhausted_quota() {
        for (name, value, expected_seconds) in [
            ("ratelimit", r#""resolvers";r=0;t=55"#, 56),
            ("ratelimit", r#""api"; r=12; t=200, "resolvers"; t=7; r=0"#, 8),
            ("ratelimit", r#""resolvers";r=2999;t=280"#, 0),
            ("ratelimit", r#""resolvers";r=0;t=18446744073709551615"#, 301),
            ("ratelimit", "t=soon", 0),
            ("retry-after", "40", 40),
        ] {
            let headers = HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())]);
            assert_eq!(parse_announced_delay(&headers).as_secs(), expected_seconds, "{value}");
        }
    }

    /// Returns the attempt count and the elapsed time when retries end.
    fn exhaust_retries(kind: FailureKind, outage_timeout: Duration) -> (u32, Duration) {
        let (mut backoff, mut elapsed) = (Backoff::default(), Duration::ZERO);
        while let Some(delay) = backoff.compute_delay(kind, elapsed, outage_timeout) {
            elapsed += delay;
        }
        (backoff.failure_count, elapsed)
    }

    #[test]
    fn outage_is_retried_until_the_timeout_and_refusal_briefly() {
        let timeout = Duration::from_secs(3600);
        let (attempt_count, elapsed) = exhaust_retries(FailureKind::OUTAGE, timeout);
        assert!((timeout..=timeout + MAX_BACKOFF_DELAY).contains(&elapsed) && attempt_count < 400);
        assert_eq!(exhaust_retries(FailureKind::Refusal, timeout), (4, Duration::from_millis(700)));
    }
}
