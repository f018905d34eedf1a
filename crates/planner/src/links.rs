//! Estimates for any hop, from access links and the few hops that were measured.

use crate::{Hop, Pool, PoolNode};
use layerpool_types::{LinkEstimate, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// Assumed for an access link until it is measured: poor Wi-Fi.
const PRIOR: LinkEstimate =
    LinkEstimate { bits_per_second: 20_000_000, round_trip_microseconds: 20_000, loss_per_million: 5_000 };
/// A hop that is this many times slower than both access links crosses a bottleneck between its ends.
const BOTTLENECK_RATIO: u64 = 3;
/// Bounds the nodes on each side of a bottleneck to which its measurement is extended.
const MAX_SIDE_NODE_COUNT: usize = 32;

impl PoolNode {
    pub fn get_uplink(&self) -> LinkEstimate {
        self.uplink.unwrap_or(PRIOR)
    }

    pub fn get_downlink(&self) -> LinkEstimate {
        self.downlink.unwrap_or(PRIOR)
    }
}

impl Pool {
    /// The hop's measurement, or else the slower of the two access links. `None` if its connection failed.
    pub fn estimate_hop(&self, hop: Hop) -> Option<LinkEstimate> {
        Links::new(self, 0).estimate_hop(hop)
    }
}

pub(crate) struct Links<'a> {
    pool: &'a Pool,
    oldest_ms: u64,
    /// Unmeasured hops that cross the same bottleneck as a measured one.
    inferred: BTreeMap<Hop, LinkEstimate>,
}

impl<'a> Links<'a> {
    /// Ignores measurements taken before `oldest_ms`.
    pub fn new(pool: &'a Pool, oldest_ms: u64) -> Self {
        Self { pool, oldest_ms, inferred: BTreeMap::new() }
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
            if self.predict_from_access_links((from, to)).is_none_or(|access| access.bits_per_second < fast_rate) {
                continue;
            }
            let [sources, destinations] = [from, to].map(|end| collect_side(&neighbors, end, fast_rate));
            if sources.is_disjoint(&destinations) {
                for &source in &sources {
                    self.inferred.extend(destinations.iter().map(|&destination| ((source, destination), link)));
                }
            }
        }
        self
    }

    /// `None` if the hop's connection failed or a node is unknown.
    pub fn estimate_hop(&self, hop: Hop) -> Option<LinkEstimate> {
        self.get_measurement(hop).unwrap_or_else(|| {
            let access = self.predict_from_access_links(hop)?;
            Some(self.inferred.get(&hop).map_or(access, |&bottleneck| select_worse(access, bottleneck)))
        })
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

fn select_worse(first: LinkEstimate, second: LinkEstimate) -> LinkEstimate {
    LinkEstimate {
        bits_per_second: first.bits_per_second.min(second.bits_per_second),
        round_trip_microseconds: first.round_trip_microseconds.max(second.round_trip_microseconds),
        loss_per_million: first.loss_per_million.max(second.loss_per_million),
    }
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
