//! Direct measurements between the nodes of proposed and committed chains.

use super::{Step, diagnosis::Diagnoses};
use layerpool_membership::HopError;
use layerpool_planner::{Hop, HopMeasurement};
use layerpool_types::{Chain, LinkEstimate, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// One more measurement runs at a time for each this many members. A small cluster may share one Wi-Fi channel.
const MEMBERS_PER_MEASUREMENT: usize = 40;
/// A hop that failed is tried again after this long; its penalty remains.
const FAILURE_LIFETIME_MS: u64 = 30_000;
/// Measurements of hops that no chain uses any more are dropped after this long.
const MEASUREMENT_LIFETIME_MS: u64 = 3_600_000;

#[derive(Default)]
pub(super) struct Hops {
    measurements: BTreeMap<Hop, HopMeasurement>,
    /// Replaced by each decision of the planner.
    pub queue: Vec<Hop>,
    running: BTreeSet<Hop>,
}

/// The hop after each stage, including those within one node.
pub fn list_hops(chain: &Chain) -> impl Iterator<Item = Hop> {
    let nodes = chain.stages.iter().map(|stage| stage.node);
    nodes.clone().zip(nodes.cycle().skip(1))
}

impl Hops {
    /// Returns whether this result completes the queue.
    pub fn handle_result(&mut self, clock_ms: u64, hop: Hop, result: Result<LinkEstimate, HopError>) -> bool {
        let was_running = self.running.remove(&hop);
        if matches!(result, Err(HopError::NotMeasured(_))) {
            return false;
        }
        self.measurements.insert(hop, HopMeasurement { link: result.ok(), measured_at_ms: clock_ms });
        was_running && self.running.is_empty() && self.queue.is_empty()
    }

    /// The measured link after each stage of `chain`.
    pub fn list_links(&self, chain: &Chain) -> Vec<Option<LinkEstimate>> {
        list_hops(chain).map(|hop| self.measurements.get(&hop)?.link).collect()
    }

    /// The measurements for the planner, corrected by what the committed chains show.
    pub fn collect_measurements(&mut self, step: &Step, diagnoses: &Diagnoses) -> BTreeMap<Hop, HopMeasurement> {
        self.measurements.retain(|_, measurement| {
            let lifetime_ms = if measurement.link.is_some() { MEASUREMENT_LIFETIME_MS } else { FAILURE_LIFETIME_MS };
            step.clock_ms < measurement.measured_at_ms + lifetime_ms
        });
        for (id, chain) in step.draft.chains.iter_rows() {
            let Some(diagnosis) = diagnoses.get_diagnosis(&id) else { continue };
            let failure = HopMeasurement { link: None, measured_at_ms: step.clock_ms };
            // A link needs packets in both directions, so the reversed chain would fail too.
            let failed_hops = diagnosis.failed_hops.iter().flat_map(|&(from, to)| [(from, to), (to, from)]);
            self.measurements.extend(failed_hops.map(|hop| (hop, failure)));
            for hop in list_hops(chain).filter(|_| diagnosis.is_linked) {
                if self.measurements.get(&hop).is_some_and(|measurement| measurement.link.is_none()) {
                    self.measurements.remove(&hop);
                }
            }
        }
        self.measurements.clone()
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
