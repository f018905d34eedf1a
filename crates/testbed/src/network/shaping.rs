//! Translation of a fleet's link into `tc` commands or relay parameters.

use super::channel::ChannelParameters;
use layerpool_fleet::Link;
use std::time::Duration;

/// Whether `tc` alone cannot emulate `link`.
pub fn needs_relay(link: &Link) -> bool {
    link.min_bits_per_second.is_some()
        || link.delay_microseconds > 0
        || link.jitter_microseconds > 0
        || link.spread_microseconds > 0
        || link.loss_per_million > 0
}

/// The upload and the download direction.
pub fn list_channel_parameters(link: &Link) -> [ChannelParameters; 2] {
    [link.upload_bits_per_second, link.download_bits_per_second].map(|bits_per_second| ChannelParameters {
        bits_per_second,
        min_bits_per_second: link.min_bits_per_second,
        delay: Duration::from_micros(link.delay_microseconds.into()),
        jitter: Duration::from_micros(link.jitter_microseconds.into()),
        spread: Duration::from_micros(link.spread_microseconds.into()),
        loss_per_million: link.loss_per_million,
    })
}

/// Limits what `device` sends. A message smaller than the burst passes at once, and a small burst caps a fast link,
/// so the burst is 200 µs of the rate and at least two frames.
pub fn format_qdisc_command(device: &str, bits_per_second: u64) -> String {
    let burst_bytes = (bits_per_second / 8 / 5000).max(3100);
    format!("qdisc replace dev {device} root tbf rate {bits_per_second}bit burst {burst_bytes} latency 20ms\n")
}

/// Drops the queue first. A queued offload packet that exceeds the new burst would block the device for good.
pub fn format_rate_change(device: &str, bits_per_second: u64) -> String {
    format!("qdisc delete dev {device} root\n{}", format_qdisc_command(device, bits_per_second))
}

/// The largest number of frames in one segmentation-offload packet. Packets of half the burst pass the token bucket
/// unsplit, which is what lets it reach 1 Gbit/s.
pub fn get_max_offload_segments(link: &Link) -> u64 {
    (link.upload_bits_per_second / 8 / 10_000 / 1514).clamp(1, 44)
}
