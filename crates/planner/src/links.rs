//! Estimates for any hop, from access links and the few hops that were measured.

use crate::{Hop, Pool, PoolNode, cost::WIRELESS_RATE_FRACTION};
use layerpool_types::{LinkEstimate, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

/// Assumed for an access link until it is measured: poor Wi-Fi.
const PRIOR: LinkEstimate = LinkEstimate {
    bits_per_second: 20_000_000,
    round_trip_microseconds: 20_000,
    spread_microseconds: 0,
    was_wired: false,
    loss_per_million: 5_000,
};
/// A hop that is this many times slower than both access links crosses a bottleneck between its ends.
const BOTTLENECK_RATIO: u64 = 3;
/// Bounds the nodes on each side of a bottleneck to which its measurement is extended.
const MAX_SIDE_NODE_COUNT: usize = 32;

/// A node whose access link is this many times slower than the best one may only be behind a thin uplink.
const SUSPECT_RATIO: u64 = 5;
/// In a larger pool every switch has well connected peers to measure against, and probes matter more.
const MAX_EXPLORED_NODE_COUNT: usize = 32;

impl PoolNode {
    pub fn get_uplink(&self) -> LinkEstimate {
        self.uplink.unwrap_or(PRIOR)
    }

    pub fn get_downlink(&self) -> LinkEstimate {
        self.downlink.unwrap_or(PRIOR)
    }

    pub fn is_wired(&self) -> bool {
        self.get_uplink().is_wired() && self.get_downlink().is_wired()
    }

    /// The bits per second at which the node fetches shards. A probe has the channel to itself, whereas the stations of
    /// one cell fetch at the same time.
    pub(crate) fn estimate_download_rate(&self) -> f64 {
        let link = self.get_downlink();
        link.bits_per_second.max(1) as f64 * if link.is_wired() { 1.0 } else { WIRELESS_RATE_FRACTION }
    }
}

impl Pool {
    /// Nodes measure their access links against well connected peers, so all nodes behind a thin uplink report that
    /// uplink's rate. A hop that is far faster than both of its ends' estimates replaces them. Call this after filling
    /// in `hops`.
    pub fn correct_access_links(&mut self) {
        let is_contradicting = |&((from, to), link): &(Hop, LinkEstimate)| {
            let ends = self.nodes.get(&from).zip(self.nodes.get(&to));
            let rate = ends.map(|(from, to)| from.get_uplink().bits_per_second.max(to.get_downlink().bits_per_second));
            rate.is_some_and(|rate| link.bits_per_second / SUSPECT_RATIO > rate)
        };
        let measured = self.hops.iter().filter_map(|(&hop, measurement)| Some((hop, measurement.link?)));
        for ((from, to), link) in measured.filter(is_contradicting).collect::<Vec<_>>() {
            self.nodes.entry(from).and_modify(|node| node.uplink = Some(link));
            self.nodes.entry(to).and_modify(|node| node.downlink = Some(link));
        }
    }

    /// Whether an access link of `hop` now looks far slower than the hop's measurement.
    pub(crate) fn is_hop_contradicted(&self, hop: Hop) -> bool {
        let measured = self.hops.get(&hop).and_then(|measurement| measurement.link);
        let links = measured.zip(Links::new(self, 0).predict_from_access_links(hop));
        links.is_some_and(|(measured, access)| access.bits_per_second < measured.bits_per_second / SUSPECT_RATIO)
    }

    /// The usable nodes whose access links may be underestimated, slowest first.
    pub(crate) fn list_suspect_nodes(&self) -> Vec<NodeId> {
        let usable =
            self.nodes.iter().filter(|(_, node)| node.can_hold_layers() && self.nodes.len() <= MAX_EXPLORED_NODE_COUNT);
        let rates = usable
            .filter_map(|(&id, node)| Some((node.uplink?.bits_per_second.max(node.downlink?.bits_per_second), id)));
        let rates: BTreeSet<(u64, NodeId)> = rates.collect();
        let max_rate = rates.last().map_or(0, |&(rate, _)| rate / SUSPECT_RATIO);
        rates.into_iter().take_while(|&(rate, _)| rate < max_rate).map(|(_, id)| id).collect()
    }

    /// For each suspect node that has no measured hop to another one yet, the two directions to its nearest in rate.
    /// No search would try these hops, because they look as slow as the estimates that they could disprove.
    pub(crate) fn list_exploratory_hops(&self) -> Vec<Hop> {
        let suspects = self.list_suspect_nodes();
        let mut hops = Vec::new();
        for (index, &node) in suspects.iter().enumerate().filter(|_| suspects.len() > 1) {
            let partner = suspects.get(index ^ 1).copied().unwrap_or(suspects[index.saturating_sub(1)]);
            if !suspects.iter().any(|&other| self.hops.contains_key(&(node, other))) {
                hops.push((node, partner));
            }
            if !suspects.iter().any(|&other| self.hops.contains_key(&(other, node))) {
                hops.push((partner, node));
            }
        }
        hops.sort();
        hops.dedup();
        hops
    }

    /// The hop's measurement, or else the slower of the two access links. `None` if its connection failed.
    pub fn estimate_hop(&self, hop: Hop) -> Option<LinkEstimate> {
        Links::new(self, 0).estimate_hop(hop)
    }

    /// What a measurement of the hop would probably give, in a pool whose access links were measured against peers.
    pub fn predict_measurement(&self, hop: Hop) -> Option<LinkEstimate> {
        Links::new(self, 0).estimate_member_hop(hop, u32::MAX)
    }
}

#[derive(Clone)]
pub(crate) struct Links<'a> {
    pub pool: &'a Pool,
    oldest_ms: u64,
    /// What slow measured hops have crossed, without their access links.
    bottlenecks: Vec<LinkEstimate>,
    /// For each node, the ascending indexes of the bottlenecks on whose sending side it is, and on whose receiving side.
    sides: Arc<BTreeMap<NodeId, [Vec<usize>; 2]>>,
    typical_values: Arc<OnceLock<TypicalValues>>,
    /// While a member is known to be slow, the others' exchanges show that and not their links.
    pub ignores_observed_exchanges: bool,
}

/// Medians that stand in for what was not measured between the members of a group.
struct TypicalValues {
    /// The round trip and its spread over each node's measured hops to wired nodes, and over all of those.
    node_latencies: BTreeMap<NodeId, [u32; 2]>,
    pool_latency: Option<[u32; 2]>,
    exchange_microseconds: u32,
}

impl<'a> Links<'a> {
    /// Ignores measurements taken before `oldest_ms`.
    pub fn new(pool: &'a Pool, oldest_ms: u64) -> Self {
        Self {
            pool,
            oldest_ms,
            bottlenecks: Vec::new(),
            sides: Arc::default(),
            typical_values: Arc::default(),
            ignores_observed_exchanges: false,
        }
    }

    /// Extends each slow measurement to all pairs across the same bottleneck, such as a thin uplink between two
    /// switches. Without this, the search would try every one of these pairs in turn. A side is the nodes that
    /// fast measured hops connect to one end.
    pub fn infer_bottlenecks(mut self) -> Self {
        let measured = self.pool.hops.keys().filter_map(|&hop| Some((hop, self.get_measurement(hop)??)));
        let measured: Vec<_> = measured.collect();
        let mut neighbors: BTreeMap<NodeId, Vec<(NodeId, u64)>> = BTreeMap::new();
        for &((from, to), link) in &measured {
            neighbors.entry(from).or_default().push((to, link.bits_per_second));
            neighbors.entry(to).or_default().push((from, link.bits_per_second));
        }
        for &((from, to), link) in &measured {
            let fast_rate = link.bits_per_second.saturating_mul(BOTTLENECK_RATIO);
            let access = self.predict_from_access_links((from, to));
            let Some(access) = access.filter(|access| access.bits_per_second >= fast_rate) else { continue };
            let bottleneck = LinkEstimate {
                bits_per_second: link.bits_per_second,
                round_trip_microseconds: link.round_trip_microseconds.saturating_sub(access.round_trip_microseconds),
                spread_microseconds: link.spread_microseconds.saturating_sub(access.spread_microseconds),
                loss_per_million: link.loss_per_million.saturating_sub(access.loss_per_million),
                was_wired: link.was_wired,
            };
            let [sources, destinations] = [from, to].map(|end| collect_side(&neighbors, end, fast_rate));
            if sources.is_disjoint(&destinations) {
                for (side_index, nodes) in [sources, destinations].into_iter().enumerate() {
                    for node in nodes {
                        Arc::make_mut(&mut self.sides).entry(node).or_default()[side_index]
                            .push(self.bottlenecks.len());
                    }
                }
                self.bottlenecks.push(bottleneck);
            }
        }
        self
    }

    /// `None` if the hop's connection failed or a node is unknown.
    pub fn estimate_hop(&self, hop: Hop) -> Option<LinkEstimate> {
        self.get_measurement(hop).unwrap_or_else(|| {
            let access = self.predict_from_access_links(hop)?;
            Some(self.find_bottleneck(hop).map_or(access, |bottleneck| access.join_in_series(bottleneck)))
        })
    }

    /// `estimate_hop` for two members of a group, to whom latency matters most. Unless the hop is measured, it has the
    /// latency of its ends' other hops. If the pool has none, it has that of their access links, up to `max_prior_microseconds`.
    pub fn estimate_member_hop(&self, hop: Hop, max_prior_microseconds: u32) -> Option<LinkEstimate> {
        let link = self.estimate_hop(hop)?;
        if self.get_measurement(hop).is_some() || !self.has_wired_ends(hop) || self.find_bottleneck(hop).is_some() {
            return Some(link);
        }
        let typical = self.get_typical_values();
        let [from, to] = [hop.0, hop.1].map(|id| {
            let prior = [self.pool.nodes[&id].get_uplink().round_trip_microseconds.min(max_prior_microseconds), 0];
            typical.node_latencies.get(&id).copied().or(typical.pool_latency).unwrap_or(prior)
        });
        Some(LinkEstimate {
            round_trip_microseconds: from[0].max(to[0]),
            spread_microseconds: from[1].midpoint(to[1]),
            ..link
        })
    }

    /// For a node that has been in no group, the median of the others.
    pub fn get_observed_exchange_seconds(&self, id: NodeId) -> f64 {
        let own = self.pool.nodes.get(&id).and_then(|node| node.exchange_microseconds);
        let microseconds = own.unwrap_or(self.get_typical_values().exchange_microseconds);
        if self.ignores_observed_exchanges { 0.0 } else { 1e-6 * f64::from(microseconds) }
    }

    fn has_wired_ends(&self, (from, to): Hop) -> bool {
        [from, to].iter().all(|id| self.pool.nodes.get(id).is_some_and(PoolNode::is_wired))
    }

    fn get_typical_values(&self) -> &TypicalValues {
        self.typical_values.get_or_init(|| {
            let mut samples = BTreeMap::<NodeId, Vec<LinkEstimate>>::new();
            for (&hop, measurement) in self.pool.hops.iter().filter(|(hop, _)| self.has_wired_ends(**hop)) {
                [hop.0, hop.1].into_iter().for_each(|id| samples.entry(id).or_default().extend(measurement.link));
            }
            let find_latency = |links: &[LinkEstimate]| {
                let round_trip = find_median(links.iter().map(|link| link.round_trip_microseconds))?;
                Some([round_trip, find_median(links.iter().map(|link| link.spread_microseconds))?])
            };
            let exchanges = self.pool.nodes.values().filter_map(|node| node.exchange_microseconds);
            TypicalValues {
                node_latencies: samples.iter().filter_map(|(&id, links)| Some((id, find_latency(links)?))).collect(),
                pool_latency: find_latency(&Vec::from_iter(samples.into_values().flatten())),
                exchange_microseconds: find_median(exchanges).unwrap_or(0),
            }
        })
    }

    fn find_bottleneck(&self, (from, to): Hop) -> Option<LinkEstimate> {
        let ([sending, _], [_, receiving]) = (self.sides.get(&from)?, self.sides.get(&to)?);
        sending.iter().rfind(|index| receiving.binary_search(index).is_ok()).map(|&index| self.bottlenecks[index])
    }

    fn get_measurement(&self, hop: Hop) -> Option<Option<LinkEstimate>> {
        let measurement = self.pool.hops.get(&hop)?;
        (measurement.measured_at_ms >= self.oldest_ms).then_some(measurement.link)
    }

    fn predict_from_access_links(&self, (from, to): Hop) -> Option<LinkEstimate> {
        let (uplink, downlink) = (self.pool.nodes.get(&from)?.get_uplink(), self.pool.nodes.get(&to)?.get_downlink());
        Some(uplink.join_in_series(downlink))
    }
}

/// Of an even count, the lower one.
fn find_median(values: impl Iterator<Item = u32>) -> Option<u32> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

fn collect_side(neighbors: &BTreeMap<NodeId, Vec<(NodeId, u64)>>, end: NodeId, min_rate: u64) -> BTreeSet<NodeId> {
    let mut side = BTreeSet::from([end]);
    let mut frontier = vec![end];
    while let Some(node) = frontier.pop() {
        for &(neighbor, rate) in &neighbors[&node] {
            if rate >= min_rate && side.len() < MAX_SIDE_NODE_COUNT && side.insert(neighbor) {
                frontier.push(neighbor);
            }
        }
    }
    side
}
