//! Direct measurements between the nodes of proposed and committed chains.

use super::{Step, paths::Paths};
use crate::deployment::Placement;
use layerpool_planner::{Hop, HopMeasurement, list_ring_hops};
use layerpool_types::{Chain, LinkEstimate, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// One more measurement runs at a time for each this many members. A small cluster may share one Wi-Fi channel.
const MEMBERS_PER_MEASUREMENT: usize = 40;
/// Measurements of hops that no chain uses any more are dropped after this long.
const MEASUREMENT_LIFETIME_MS: u64 = 3_600_000;

/// A hop's published rate is replaced once a measurement differs by this factor, so that noise causes few commits.
const REPUBLICATION_RATIO: u64 = 4;

#[derive(Default)]
pub(super) struct Hops {
    measurements: BTreeMap<Hop, HopMeasurement>,
    /// Replaced by each decision of the planner.
    pub queue: Vec<Hop>,
    running: BTreeSet<Hop>,
}

impl Hops {
    /// Returns whether this result completes the queue. `link` is `None` if the hop was not measured.
    pub fn handle_result(&mut self, clock_ms: u64, hop: Hop, link: Option<LinkEstimate>) -> bool {
        let was_running = self.running.remove(&hop);
        if link.is_none() {
            return false;
        }
        self.measurements.insert(hop, HopMeasurement { link, measured_at_ms: clock_ms });
        was_running && self.running.is_empty() && self.queue.is_empty()
    }

    /// The measured link after each stage of `chain`.
    pub fn list_links(&self, chain: &Chain) -> Vec<Option<LinkEstimate>> {
        list_ring_hops(&chain.stages).map(|hop| self.measurements.get(&hop)?.link).collect()
    }

    /// Corrects the links that status and `plan` show, which one disturbed probe may have set at the commit.
    pub fn publish_links(&self, placement: &mut Placement) {
        let chains = placement.list_chains().map(|(id, chain, status)| (id, self.correct_links(chain, &status.hops)));
        for (id, links) in Vec::from_iter(chains) {
            placement.statuses.update_row(id, |status| status.hops = links);
        }
    }

    fn correct_links(&self, chain: &Chain, published: &[Option<LinkEstimate>]) -> Vec<Option<LinkEstimate>> {
        published
            .iter()
            .zip(self.list_links(chain))
            .map(|(&published, measured)| select_link(published, measured))
            .collect()
    }

    /// The measurements for the planner, overridden by the failures in `paths`.
    pub fn collect_measurements(&mut self, step: &Step, paths: &Paths) -> BTreeMap<Hop, HopMeasurement> {
        self.measurements.retain(|_, measurement| step.clock_ms < measurement.measured_at_ms + MEASUREMENT_LIFETIME_MS);
        let mut measurements = self.measurements.clone();
        let failure = HopMeasurement { link: None, measured_at_ms: step.clock_ms };
        measurements.extend(paths.list_failed_hops().map(|hop| (hop, failure)));
        measurements
    }

    /// A node takes part in one measurement at a time, so that measurements do not distort each other.
    pub fn start_measurements(&mut self, member_count: usize, started: &mut Vec<Hop>) {
        let mut busy_nodes: BTreeSet<NodeId> = self.running.iter().flat_map(|(from, to)| [*from, *to]).collect();
        self.queue.retain(|&(from, to)| {
            let is_full = self.running.len() > member_count / MEMBERS_PER_MEASUREMENT;
            if !is_full && !busy_nodes.contains(&from) && !busy_nodes.contains(&to) {
                busy_nodes.extend([from, to]);
                self.running.insert((from, to));
                started.push((from, to));
            }
            !self.running.contains(&(from, to))
        });
    }
}

fn select_link(published: Option<LinkEstimate>, measured: Option<LinkEstimate>) -> Option<LinkEstimate> {
    let rates = published.zip(measured).map(|(old, new)| (old.bits_per_second, new.bits_per_second));
    if rates.is_some_and(|(old, new)| old.max(new) / REPUBLICATION_RATIO > old.min(new)) { measured } else { published }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_very_different_measurement_replaces_a_published_link() {
        let create_link = |bits_per_second| LinkEstimate { bits_per_second, ..Default::default() };
        for (measured_rate, expected_rate) in [(None, 100), (Some(300), 100), (Some(900), 900), (Some(10), 10)] {
            assert_eq!(
                select_link(Some(create_link(100)), measured_rate.map(create_link)),
                Some(create_link(expected_rate))
            );
        }
    }
}
