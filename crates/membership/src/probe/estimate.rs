//! Turns samples into the access link that a node publishes. No I/O.

use crate::AccessLink;
use layerpool_types::LinkEstimate;
use std::collections::VecDeque;
use std::time::Duration;

const RATE_SAMPLE_COUNT: usize = 8;
const PING_SAMPLE_COUNT: usize = 128;
/// With fewer samples, two lost pings would read as a very lossy link.
const MIN_LOSS_SAMPLE_COUNT: usize = 32;

/// The element at `get_index(length)` of the sorted `values`.
fn select_rank<T: Ord + Copy>(values: impl Iterator<Item = T>, get_index: fn(usize) -> usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(get_index(values.len())).copied()
}

/// The mean time by which `round_trips` exceed `typical`. The longest is left out, since a busy CPU can spoil any one.
pub(super) fn compute_spread(round_trips: impl Iterator<Item = Duration>, typical: Duration) -> Duration {
    let excesses = Vec::from_iter(round_trips.map(|round_trip| round_trip.saturating_sub(typical)));
    let sum = excesses.iter().sum::<Duration>() - excesses.iter().copied().max().unwrap_or_default();
    sum / (excesses.len() as u32).saturating_sub(1).max(1)
}

pub(super) fn count_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Rates in bits per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Rates {
    pub uplink: u64,
    pub downlink: u64,
}

impl Rates {
    pub fn get_slower(&self) -> u64 {
        self.uplink.min(self.downlink)
    }

    pub fn get_faster(&self) -> u64 {
        self.uplink.max(self.downlink)
    }

    pub fn combine_best(self, other: Self) -> Self {
        Self { uplink: self.uplink.max(other.uplink), downlink: self.downlink.max(other.downlink) }
    }
}

/// The slower direction of an access link, or zero while it is unmeasured.
pub(super) fn get_link_rate(link: &AccessLink) -> u64 {
    link.uplink.zip(link.downlink).map_or(0, |(up, down)| up.bits_per_second.min(down.bits_per_second))
}

/// The rate that another peer must exceed to improve on `estimate`, which was measured against peers with `peer_links`.
/// `None` if those peers were not the bottleneck. Only a wired peer shows that, because a wireless one can have been at
/// a tenth of its published rate during the probe.
pub(super) fn compute_rate_to_exceed(estimate: Rates, peer_links: &[AccessLink]) -> Option<u64> {
    let is_conclusive = |link: &AccessLink| {
        link.uplink.is_some_and(LinkEstimate::is_wired) && get_link_rate(link) >= 2 * estimate.get_slower()
    };
    let peer_rate = peer_links.iter().map(get_link_rate).max()?;
    (!peer_links.iter().any(is_conclusive)).then_some(peer_rate.max(estimate.get_slower()))
}

/// The recent samples of one local interface.
#[derive(Default)]
pub(super) struct RateHistory {
    samples: VecDeque<Rates>,
}

impl RateHistory {
    pub fn record_sample(&mut self, rates: Rates) {
        self.samples.truncate(RATE_SAMPLE_COUNT - 1);
        self.samples.push_front(rates);
    }

    /// For when slow peers limited the earlier samples, which are then only lower bounds.
    pub fn replace_samples(&mut self, rates: Rates) {
        self.samples = [self.compute_estimate().unwrap_or_default().combine_best(rates)].into();
    }

    pub fn count_samples(&self) -> usize {
        self.samples.len()
    }

    /// About the lower quartile, but never the lowest of several samples: a busy CPU can spoil any one.
    pub fn compute_estimate(&self) -> Option<Rates> {
        let compute =
            |get_rate: fn(&Rates) -> u64| select_rank(self.samples.iter().map(get_rate), |length| (length + 2) / 4);
        Some(Rates { uplink: compute(|rates| rates.uplink)?, downlink: compute(|rates| rates.downlink)? })
    }
}

/// Recent round trips to well-connected peers. `None` is a lost ping.
#[derive(Default)]
pub(super) struct PingHistory(VecDeque<Option<Duration>>);

impl PingHistory {
    pub fn record_sample(&mut self, round_trip: Option<Duration>) {
        self.0.truncate(PING_SAMPLE_COUNT - 1);
        self.0.push_front(round_trip);
    }

    pub fn build_estimate(&self, bits_per_second: u64) -> LinkEstimate {
        let round_trip = select_rank(self.0.iter().flatten(), |length| length.saturating_sub(1) * 3 / 4)
            .copied()
            .unwrap_or_default();
        let lost_count = self.0.iter().filter(|sample| sample.is_none()).count();
        // One lost ping is more often a peer that stalled or stopped than a lossy link.
        let lost_count = if lost_count > 1 { lost_count } else { 0 };
        LinkEstimate {
            bits_per_second,
            round_trip_microseconds: count_microseconds(round_trip),
            spread_microseconds: count_microseconds(compute_spread(self.0.iter().flatten().copied(), round_trip)),
            // A ping crosses the link twice.
            loss_per_million: (lost_count * 500_000 / self.0.len().max(MIN_LOSS_SAMPLE_COUNT)) as u32,
            was_wired: false,
        }
    }

    /// Whether the link is wired beyond the chance of a few fast pings.
    pub fn proves_wired(&self, bits_per_second: u64) -> bool {
        let mut link = self.build_estimate(bits_per_second);
        if self.0.len() < MIN_LOSS_SAMPLE_COUNT {
            link.round_trip_microseconds = u32::MAX;
        }
        link.is_wired()
    }
}

/// Whether `new` differs enough from `old` to be sent to every member.
pub(super) fn is_significant_change(old: &AccessLink, new: &AccessLink, includes_latency: bool) -> bool {
    let differs = |old: Option<LinkEstimate>, new: Option<LinkEstimate>| match (old, new) {
        (Some(old), Some(new)) => {
            let exceeds =
                |old: u64, new: u64, divisor: u64, floor: u64| old.abs_diff(new) > floor.max(old.min(new) / divisor);
            let has_latency_changed =
                exceeds(old.round_trip_microseconds.into(), new.round_trip_microseconds.into(), 1, 2_000)
                    || exceeds(old.loss_per_million.into(), new.loss_per_million.into(), 1, 16_000);
            old.was_wired && !new.was_wired
                || new.was_wired && !old.is_wired()
                || exceeds(old.bits_per_second, new.bits_per_second, 6, 0)
                || includes_latency && has_latency_changed
        }
        _ => old != new,
    };
    old.is_inbound_blocked != new.is_inbound_blocked
        || differs(old.uplink, new.uplink)
        || differs(old.downlink, new.downlink)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_low_sample_is_ignored_and_two_are_not() {
        let build_rates = |rate| Rates { uplink: rate, downlink: rate };
        let mut history = RateHistory::default();
        (0..3).for_each(|_| history.record_sample(build_rates(1000)));
        history.record_sample(build_rates(100));
        assert_eq!(history.compute_estimate(), Some(build_rates(1000)));
        history.record_sample(build_rates(100));
        assert_eq!(history.compute_estimate(), Some(build_rates(100)));
    }

    #[test]
    fn only_a_faster_wired_peer_makes_an_estimate_final() {
        let compute_rate = |bits_per_second, round_trip_microseconds| {
            let link = Some(LinkEstimate { bits_per_second, round_trip_microseconds, ..Default::default() });
            let peer_link = AccessLink { uplink: link, downlink: link, is_inbound_blocked: false };
            compute_rate_to_exceed(Rates { uplink: 18_000_000, downlink: 25_000_000 }, &[peer_link])
        };
        assert_eq!(compute_rate(50_000_000, 200), None);
        assert_eq!(compute_rate(50_000_000, 9000), Some(50_000_000));
        assert_eq!(compute_rate(20_000_000, 200), Some(20_000_000));
    }

    #[test]
    fn one_lost_ping_is_no_loss_and_two_are() {
        let mut pings = PingHistory::default();
        pings.record_sample(None);
        assert_eq!(pings.build_estimate(1).loss_per_million, 0);
        pings.record_sample(None);
        assert_eq!(pings.build_estimate(1).loss_per_million, 31_250);
    }

    #[test]
    fn a_tail_of_round_trips_is_a_spread_and_one_long_round_trip_is_not() {
        let mut pings = PingHistory::default();
        let mut record_samples = |milliseconds, count| {
            (0..count).for_each(|_| pings.record_sample(Some(Duration::from_millis(milliseconds))));
            let estimate = pings.build_estimate(1);
            (estimate.round_trip_microseconds, estimate.spread_microseconds)
        };
        let estimates = [record_samples(2, 18), record_samples(50, 1), record_samples(12, 2)];
        assert_eq!(estimates, [(2000, 0), (2000, 0), (2000, 1000)]);
    }

    #[test]
    fn congestion_leaves_a_proven_link_wired() {
        let mut pings = PingHistory::default();
        pings.record_sample(Some(Duration::from_micros(900)));
        assert!(!pings.proves_wired(100_000_000) && pings.proves_wired(1_800_000_000));
        (0..PING_SAMPLE_COUNT).for_each(|index| pings.record_sample((index > 2).then_some(Duration::from_millis(9))));
        let congested = pings.build_estimate(250_000_000);
        assert!(!congested.is_wired() && LinkEstimate { was_wired: true, ..congested }.is_wired());
        (0..8).for_each(|_| pings.record_sample(None));
        assert!(!LinkEstimate { was_wired: true, ..pings.build_estimate(250_000_000) }.is_wired());
    }

    #[test]
    fn noise_is_not_published() {
        let build_link = |rate, round_trip_microseconds| {
            let mut pings = PingHistory::default();
            pings.record_sample(Some(Duration::from_micros(round_trip_microseconds)));
            AccessLink { uplink: Some(pings.build_estimate(rate)), ..AccessLink::default() }
        };
        assert!(!is_significant_change(&build_link(1000, 200), &build_link(900, 1500), true));
        assert!(is_significant_change(&build_link(1000, 200), &build_link(700, 200), true));
        assert!(is_significant_change(&build_link(1000, 200), &build_link(1000, 9000), true));
        assert!(is_significant_change(&AccessLink::default(), &build_link(1000, 200), true));
    }
}
