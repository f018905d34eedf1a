//! Traffic as the kernel counts it.

use crate::{Namespace, Testbed};
use anyhow::{Context, Result};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

const WINDOW_SECONDS: usize = 10;

/// The multicast packets that a host has received.
pub fn count_multicast_packets(namespace: &Namespace) -> Result<u64> {
    let table = namespace.run_inside(|| std::fs::read_to_string("/proc/thread-self/net/netstat"))?;
    let mut lines = table.lines().filter(|line| line.starts_with("IpExt:")).map(str::split_whitespace);
    let mut columns = lines.next().into_iter().flatten().zip(lines.next().into_iter().flatten());
    Ok(columns.find(|(name, _)| *name == "InMcastPkts").context("netstat has no InMcastPkts")?.1.parse()?)
}

/// For each direction of each uplink and for each Wi-Fi cell, the seconds that its bytes so far take at its full rate.
pub fn read_busy_seconds(testbed: &Testbed) -> Result<Vec<(bool, f64)>> {
    let counts: HashMap<_, _> = testbed.get_network()?.get_fabric().read_device_byte_counts()?.into_iter().collect();
    let mut links = Vec::new();
    for (index, segment) in testbed.fleet.segments.iter().enumerate() {
        if let Some(uplink) = segment.uplink {
            let (received, sent) = counts[&format!("uplink{index}")];
            links.push((false, 8.0 * received as f64 / uplink.download_bits_per_second as f64));
            links.push((false, 8.0 * sent as f64 / uplink.upload_bits_per_second as f64));
        }
        if let Some(rate) = segment.airtime_bits_per_second {
            let stations =
                testbed.fleet.machines.iter().enumerate().filter(|(_, each)| each.links[0].segment_index == index);
            let station_counts = stations.map(|(host_index, _)| counts[&format!("port{host_index}-0")]);
            links.push((
                true,
                8.0 * station_counts.map(|(received, sent)| received + sent).sum::<u64>() as f64 / rate as f64,
            ));
        }
    }
    Ok(links)
}

/// Samples each second until `stop`. Returns the highest share of any 10 s for which all traffic together filled an
/// uplink, and the same for a Wi-Fi cell.
pub async fn measure_peak_utilization(testbed: Arc<Testbed>, stop: CancellationToken) -> Result<[f64; 2]> {
    let mut samples = Vec::new();
    let mut peaks = [0.0_f64; 2];
    let mut ticks = tokio::time::interval(Duration::from_secs(1));
    while stop.run_until_cancelled(ticks.tick()).await.is_some() {
        samples.push(read_busy_seconds(&testbed)?);
        let (first, last) = (&samples[samples.len().saturating_sub(WINDOW_SECONDS + 1)], &samples[samples.len() - 1]);
        for (&(is_cell, start), &(_, end)) in first.iter().zip(last) {
            let peak = &mut peaks[usize::from(is_cell)];
            *peak = peak.max((end - start) / WINDOW_SECONDS as f64);
        }
    }
    Ok(peaks)
}
