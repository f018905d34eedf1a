//! The main number and its guards, computed from request records.

use super::{Outcome, RequestRecord, TurnKind};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub struct LoadSummary {
    /// Tokens delivered per request-second, over the time in which the given number of requests was in flight.
    /// Queueing and prefill count as request time.
    pub tokens_per_session_second: f64,
    /// The length of that time.
    pub measured_seconds: f64,
    pub gap_seconds: Distribution,
    pub first_token_seconds: Distribution,
    /// Of turns that add one ordinary message to a conversation.
    pub follow_up_first_token_seconds: Distribution,
    pub completed_count: usize,
    pub failed_count: usize,
    /// The three counts cover completed requests.
    pub output_tokens: u64,
    pub prompt_tokens: u64,
    pub cached_tokens: u64,
}

/// Nearest-rank quantiles, which are NaN without samples.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Distribution {
    pub count: usize,
    pub min: f64,
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(samples: I) -> Self {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_by(f64::total_cmp);
        let get_quantile = |fraction: f64| {
            let rank = (fraction * samples.len() as f64).ceil() as usize;
            samples.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
        };
        let [min, p50, p95, p99, max] = [0.0, 0.5, 0.95, 0.99, 1.0].map(get_quantile);
        Self { count: samples.len(), min, p50, p95, p99, max }
    }
}

impl LoadSummary {
    /// Summarizes `records`, measuring the main number while at least `concurrency` requests were in flight.
    pub fn from_records(records: &[RequestRecord], concurrency: usize) -> Self {
        let (token_count, request_seconds, measured_seconds) = integrate_loaded_time(records, concurrency);
        let sum_usage =
            |get_count: fn(super::Usage) -> u64| records.iter().filter_map(|each| each.usage).map(get_count).sum();
        let follow_ups = records.iter().filter(|record| record.kind == TurnKind::FollowUp);
        Self {
            tokens_per_session_second: token_count / request_seconds,
            measured_seconds,
            gap_seconds: records.iter().flat_map(RequestRecord::list_gaps).collect(),
            first_token_seconds: records.iter().filter_map(RequestRecord::get_time_to_first_token).collect(),
            follow_up_first_token_seconds: follow_ups.filter_map(RequestRecord::get_time_to_first_token).collect(),
            completed_count: records.iter().filter(|record| record.outcome == Outcome::Completed).count(),
            failed_count: records.iter().filter(|record| record.has_failed()).count(),
            output_tokens: sum_usage(|usage| usage.completion_tokens),
            prompt_tokens: sum_usage(|usage| usage.prompt_tokens),
            cached_tokens: sum_usage(|usage| usage.cached_tokens),
        }
    }

    pub fn get_uncached_tokens_per_output_token(&self) -> f64 {
        self.prompt_tokens.saturating_sub(self.cached_tokens) as f64 / self.output_tokens as f64
    }
}

/// Returns (tokens, request-seconds, seconds) over the time with at least `concurrency` requests in flight.
fn integrate_loaded_time(records: &[RequestRecord], concurrency: usize) -> (f64, f64, f64) {
    // (time, change of the number in flight, tokens). The stable sort keeps a record's last chunk before its end.
    let mut events = Vec::new();
    for record in records {
        events.push((record.start_time, 1, 0.0));
        events.extend(record.chunk_times.iter().map(|&time| (time, 0, record.get_tokens_per_chunk())));
        events.push((record.end_time, -1, 0.0));
    }
    events.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (mut token_count, mut request_seconds, mut seconds) = (0.0, 0.0, 0.0);
    let (mut in_flight_count, mut previous_time) = (0isize, 0.0);
    for (time, in_flight_change, tokens) in events {
        if in_flight_count >= concurrency.max(1) as isize {
            token_count += tokens;
            request_seconds += (time - previous_time) * in_flight_count as f64;
            seconds += time - previous_time;
        }
        in_flight_count += in_flight_change;
        previous_time = time;
    }
    (token_count, request_seconds, seconds)
}

impl fmt::Display for LoadSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gap_seconds: gaps, first_token_seconds: first, follow_up_first_token_seconds: follow_up, .. } = self;
        writeln!(
            formatter,
            "{:.2} tokens/s per session over {:.1} s",
            self.tokens_per_session_second, self.measured_seconds
        )?;
        let [p50, p99, max] = [gaps.p50, gaps.p99, gaps.max].map(|seconds| seconds * 1e3);
        writeln!(formatter, "gap between tokens: p50 {p50:.1} ms, p99 {p99:.1} ms, longest {max:.1} ms")?;
        writeln!(formatter, "time to first token: p50 {:.3} s, p95 {:.3} s", first.p50, first.p95)?;
        writeln!(formatter, "the same for follow-up turns: p50 {:.3} s, p95 {:.3} s", follow_up.p50, follow_up.p95)?;
        write!(
            formatter,
            "{} requests completed, {} failed; {:.0}% of prompt tokens cached; {:.2} uncached per output token",
            self.completed_count,
            self.failed_count,
            100.0 * self.cached_tokens as f64 / self.prompt_tokens as f64,
            self.get_uncached_tokens_per_output_token(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn main_number_counts_waiting_and_only_fully_loaded_time() {
        let create_record = |start_time, chunk_times: &[f64], end_time| RequestRecord {
            start_time,
            chunk_times: chunk_times.to_vec(),
            end_time,
            ..Default::default()
        };
        // Both are in flight from 2 to 6, which holds 3 tokens and 8 request-seconds.
        let records = [create_record(0.0, &[1.0, 3.0, 6.0], 6.0), create_record(2.0, &[5.0, 7.0, 8.0], 8.0)];
        let summary = LoadSummary::from_records(&records, 2);
        assert_eq!((summary.tokens_per_session_second, summary.measured_seconds), (3.0 / 8.0, 4.0));
        assert_eq!((summary.gap_seconds.p50, summary.gap_seconds.max), (2.0, 3.0));
        assert_eq!(summary.first_token_seconds.max, 3.0);
    }
}
