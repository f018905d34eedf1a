//! The effect of steady-state link probes on the gap between tokens.

use super::setup::*;
use crate::Endpoint;
use crate::load::{Distribution, RequestRecord, get_unix_time};
use anyhow::{Result, ensure};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The first probes of all nodes have ended by then.
const WARM_UP_DURATION: Duration = Duration::from_secs(30);
/// A probe's bytes are counted when they are sent, and may be queued on a link for this long.
const QUEUE_SECONDS: f64 = 0.1;
const MAX_SHIFT_SECONDS: u32 = 20;
const MAX_P99_RATIO: f64 = 1.05;

/// Compares all gaps of one run with those during which no node sent a probe.
pub async fn check_probe_effect(options: &PlacementOptions, groups: &[Group]) -> Result<()> {
    let (cluster, _) = options.start_groups(groups).await?;
    tokio::time::sleep(WARM_UP_DURATION).await;
    let (endpoints, mut periods) = (cluster.list_endpoints(), Vec::new());
    let (summary, records) = tokio::select! {
        result = options.measure_speed(&cluster, options.cluster.session_count as usize, 0) => result?,
        Err(error) = record_probe_periods(&endpoints, &mut periods) => return Err(error),
    };
    let (probed, quiet) = divide_gaps(&records, &periods, 0.0);
    for (name, gaps) in [("all", summary.gap_seconds), ("without a probe", quiet), ("near a probe", probed)] {
        let [p50, p99, max] = [gaps.p50, gaps.p99, gaps.max].map(|seconds| seconds * 1e3);
        println!("  {} gaps {name}: median {p50:.1} ms, p99 {p99:.1} ms, longest {max:.1} ms", gaps.count);
    }
    ensure!(probed.count > 0, "no probe ran; increase --tokens");
    let ratio = summary.gap_seconds.p99 / quiet.p99;
    // The same periods at other times contain no more probes than any, and show how much of the ratio is chance.
    let compute_ratio = |seconds: u32| summary.gap_seconds.p99 / divide_gaps(&records, &periods, seconds.into()).1.p99;
    let shifted: Distribution = (1..=MAX_SHIFT_SECONDS).map(compute_ratio).collect();
    println!(
        "  ratio {ratio:.3}; with the periods shifted by 1 to {MAX_SHIFT_SECONDS} s, {:.3} to {:.3}",
        shifted.min, shifted.max
    );
    ensure!(ratio <= MAX_P99_RATIO, "probes raise the p99 gap {ratio:.2} times, expected at most {MAX_P99_RATIO}");
    Ok(())
}

/// The gaps that overlap one of `periods` when that is `shift_seconds` later, and the other gaps.
fn divide_gaps(records: &[RequestRecord], periods: &[Range<f64>], shift_seconds: f64) -> (Distribution, Distribution) {
    let is_probed = |times: &&[f64]| {
        periods.iter().any(|period| times[0] < period.end + shift_seconds && period.start + shift_seconds < times[1])
    };
    let (probed, quiet): (Vec<_>, Vec<_>) =
        records.iter().flat_map(|record| record.chunk_times.windows(2)).partition(is_probed);
    [probed, quiet].map(|gaps| gaps.iter().map(|times| times[1] - times[0]).collect()).into()
}

/// Appends the Unix times between which any node sent probe bytes.
async fn record_probe_periods(endpoints: &[Endpoint], periods: &mut Vec<Range<f64>>) -> Result<Infallible> {
    let mut previous = None;
    loop {
        let poll_time = get_unix_time();
        let statuses = futures::future::try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await?;
        let byte_count: u64 = statuses.iter().map(|status| status.local.probe_bytes_sent).sum();
        if let Some((previous_time, previous_count)) = previous.replace((poll_time, byte_count))
            && byte_count > previous_count
        {
            periods.push(previous_time..get_unix_time() + QUEUE_SECONDS);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
