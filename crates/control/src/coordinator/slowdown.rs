//! Finds the nodes that compute far below their planned speed. `journal/observed-speed.md` has the alternatives.
//!
//! A node is compared with the others that work at the same time. What slows all of them equally is an error of the
//! cost model, or hardware that they share, and no other placement would help.

use super::{Step, chain_health::ChainMonitor, timer::Timer};
use crate::{Slowdown, SlowdownState};
use layerpool_types::{ChainReport, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// A slow node has on average at most this fraction of the other nodes' percentage of the planned speed.
const MAX_SLOW_FRACTION: f64 = 0.4;
/// The same once status names it. Otherwise the evidence of a node near that limit would shrink as fast as it grows.
const MAX_NAMED_FRACTION: f64 = 0.55;
/// Each of its samples has at most this fraction of theirs, and of its own planned or usual speed, whichever is higher.
const MAX_SAMPLE_FRACTION: f64 = 0.65;
/// How fast evidence shrinks at normal speed, and while no node has work, relative to its growth while the node is slow.
const RECOVERY_RATE: f64 = 3.0;
const IDLE_RECOVERY_RATE: f64 = 0.1;
/// A smaller change of a node's speed is not committed.
const MIN_CHANGE_FACTOR: f64 = 1.5;

#[derive(Default)]
pub(super) struct Slowdowns {
    nodes: BTreeMap<NodeId, NodeSpeed>,
    /// The only node with layers, and its best percentage up to 100. That stands in for other nodes.
    sole_node: Option<(NodeId, u16)>,
    update_time: Option<Duration>,
}

#[derive(Default)]
struct NodeSpeed {
    /// The time for which the node was slow, less its recovery.
    evidence: Duration,
    /// A moving average of its fraction while it was slow.
    fraction: f64,
    /// A moving average of its percentage otherwise. Layers that fit the processor's cache exceed 100.
    usual_percent: f64,
    /// The confirmed slowdowns that have ended under this leader.
    ended_count: u32,
    /// The start id and `NodeFacts::resume_count` at the previous step.
    resume_id: Option<(u64, u64)>,
}

impl Slowdowns {
    pub fn update_nodes(&mut self, step: &mut Step, chain_monitor: &ChainMonitor) {
        let elapsed = step.now - self.update_time.replace(step.now).unwrap_or(step.now);
        // A leader that was frozen has observed nothing meanwhile.
        let elapsed = elapsed.min(Timer::MaxEntryInterval * 2);
        let percentages = list_percentages(step, chain_monitor);
        let reference = self.find_reference(&percentages);
        let has_samples = percentages.values().any(Option::is_some);
        let mut records =
            step.next_state.summary.get_row(&()).map(|summary| summary.slowdowns.clone()).unwrap_or_default();
        for (id, record) in &records {
            self.nodes.entry(*id).or_insert_with(|| NodeSpeed::from_record(record));
        }
        percentages.keys().for_each(|id| _ = self.nodes.entry(*id).or_default());
        for (id, node) in &mut self.nodes {
            match percentages.get(id) {
                // Routers avoid a slow replica, apart from one request that measures it again.
                Some(None) if has_samples => {}
                Some(percent) => node.record_sample(percent.zip(reference), elapsed),
                None => node.evidence = Duration::ZERO,
            }
            let resume_id = step.members.get(id).map(|member| (member.start_id, member.facts.resume_count));
            let is_resumed = std::mem::replace(&mut node.resume_id, resume_id)
                .zip(resume_id)
                .is_some_and(|(known, current)| known != current && current.1 > 0);
            let previous = records.remove(id).filter(|_| !is_resumed);
            if let Some(record) = node.update_record(previous, step.clock_ms) {
                if previous != Some(record) {
                    tracing::info!(?record, "{} has been slow", step.next_state.get_node_name(id));
                }
                records.insert(*id, record);
            }
        }
        step.next_state.update_summary(|summary| summary.slowdowns = records);
    }

    /// The median of the other nodes' percentages, for any node below it.
    fn find_reference(&mut self, percentages: &BTreeMap<NodeId, Option<u16>>) -> Option<u16> {
        let sole_node = percentages.first_key_value().filter(|_| percentages.len() == 1);
        self.sole_node = sole_node.map(|(&id, percent)| {
            let best_percent = self.sole_node.filter(|(known, _)| *known == id).map_or(0, |(_, percent)| percent);
            (id, percent.unwrap_or(0).min(100).max(best_percent))
        });
        let mut samples = Vec::from_iter(percentages.values().flatten().copied());
        samples.sort_unstable();
        samples.get(samples.len().div_ceil(2)).copied().or(self.sole_node.map(|(_, percent)| percent))
    }
}

/// Every node of a chain that has activated or is being repaired, with its latest sample.
fn list_percentages(step: &Step, chain_monitor: &ChainMonitor) -> BTreeMap<NodeId, Option<u16>> {
    let mut percentages = BTreeMap::<NodeId, Option<u16>>::new();
    let statuses =
        step.deployment.statuses.iter_rows().filter(|(_, status)| !status.is_pending() || status.is_pending_repair());
    for observation in statuses.filter_map(|(id, _)| Some(&chain_monitor.get_health(&id)?.observation)) {
        for node in &observation.nodes {
            let percent = percentages.entry(*node).or_default();
            if let Some(ChainReport::Loaded { speed_percent, .. }) = observation.reports.get(node) {
                *percent = speed_percent.filter(|_| observation.is_linked).max(*percent);
            }
        }
    }
    percentages
}

impl NodeSpeed {
    /// Continues from what an earlier leader has committed.
    fn from_record(record: &Slowdown) -> Self {
        let evidence = match record.state {
            SlowdownState::Observed => Timer::SlowdownNotice.get_duration(),
            SlowdownState::Confirmed => Timer::SlowdownConfirmation.get_duration(),
            SlowdownState::Ended { .. } => Duration::ZERO,
        };
        Self { evidence, fraction: f64::from(record.speed_percent) / 100.0, ..Self::default() }
    }

    /// `percentages` are this node's and the reference.
    fn record_sample(&mut self, percentages: Option<(u16, u16)>, elapsed: Duration) {
        let Some((percent, reference)) = percentages else {
            return self.evidence = self.evidence.saturating_sub(elapsed.mul_f64(IDLE_RECOVERY_RATE));
        };
        let compute_weight = |past: Duration| elapsed.div_duration_f64(past + elapsed.max(Duration::from_nanos(1)));
        let (percent, period) = (f64::from(percent), Timer::SlowdownNotice.get_duration());
        let fraction = percent / f64::from(reference.max(1));
        let mean_fraction = self.fraction + (fraction - self.fraction) * compute_weight(self.evidence.min(period));
        let own_fraction = percent / self.usual_percent.max(100.0);
        let max_mean_fraction = if self.evidence >= period { MAX_NAMED_FRACTION } else { MAX_SLOW_FRACTION };
        if fraction.max(own_fraction) <= MAX_SAMPLE_FRACTION && mean_fraction <= max_mean_fraction {
            self.fraction = mean_fraction;
            self.evidence = Timer::SlowdownConfirmation.get_duration().min(self.evidence + elapsed);
        } else {
            self.usual_percent += (percent - self.usual_percent) * compute_weight(period);
            self.evidence = self.evidence.saturating_sub(elapsed.mul_f64(RECOVERY_RATE));
        }
    }

    fn update_record(&mut self, record: Option<Slowdown>, clock_ms: u64) -> Option<Slowdown> {
        let has_lasted = |timer: Timer| self.evidence >= timer.get_duration();
        let state = match record.map(|record| record.state) {
            _ if has_lasted(Timer::SlowdownConfirmation) => SlowdownState::Confirmed,
            None if has_lasted(Timer::SlowdownNotice) => SlowdownState::Observed,
            Some(SlowdownState::Ended { .. }) if has_lasted(Timer::SlowdownNotice) => SlowdownState::Confirmed,
            Some(SlowdownState::Ended { expiry_ms }) if clock_ms >= expiry_ms => return None,
            Some(SlowdownState::Observed) if self.evidence.is_zero() => return None,
            Some(SlowdownState::Confirmed) if self.evidence.is_zero() => {
                let lifetime = Timer::MinSlowdownLifetime * 2u32.saturating_pow(self.ended_count);
                self.ended_count += 1;
                let lifetime = lifetime.min(Timer::MaxSlowdownLifetime.get_duration());
                SlowdownState::Ended { expiry_ms: clock_ms + lifetime.as_millis() as u64 }
            }
            state => state?,
        };
        let percent = (100.0 * self.fraction).ceil();
        let is_similar = |known: &u8| (f64::from(*known) / percent).ln().abs() < MIN_CHANGE_FACTOR.ln();
        let speed_percent = record.map(|record| record.speed_percent).filter(is_similar).unwrap_or(percent as u8);
        Some(Slowdown { speed_percent, state })
    }
}
