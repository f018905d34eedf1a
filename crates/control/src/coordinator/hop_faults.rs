//! Decides whether a fault that a stage reports belongs to the hop or to the next node.
//!
//! The hop has failed if the fault outlasts a sign of life from that node. A node behind a saturated link shows such
//! signs only now and then, so two are enough. A single one may come from a short return between two outages of the node.

use super::{Step, node_health::RunId, timer::Timer};
use layerpool_membership::{MemberState, SMALL_CLUSTER_SIZE, swim::SLOW_MEMBER_FACTOR};
use layerpool_planner::Hop;
use layerpool_types::HopFault;
use std::{collections::BTreeMap, time::Duration};

struct FaultRecord {
    /// Of the next node's latest report.
    run_id: Option<RunId>,
    start_time: Duration,
    report_time: Duration,
    /// The first sign of life from the next node since `start_time`.
    alive_time: Option<Duration>,
    /// When the fault last returned as a closed connection. The next node may have exited since `alive_time`.
    closure_time: Option<Duration>,
}

/// The hops of one chain.
#[derive(Default)]
pub(super) struct HopFaults {
    records: BTreeMap<Hop, FaultRecord>,
    update_time: Duration,
    /// The paths that had failed when this leader first saw the chain. It does not repeat its predecessor's wait for them.
    inherited_paths: Option<Vec<Hop>>,
}

impl HopFaults {
    /// Returns those of `faults` that have failed their hop, each with the time since which the hop is at fault.
    pub fn update_faults(
        &mut self,
        step: &Step,
        faults: &BTreeMap<Hop, HopFault>,
        is_loading: impl Fn(Hop) -> bool,
    ) -> BTreeMap<Hop, Duration> {
        let (now, factor) = (step.now, step.next_state.get_timeout_factor());
        // A firewall refuses connections too, but its node answers the leader.
        let has_exited = |hop: &Hop| faults.get(hop) == Some(&HopFault::Closed) && step.is_silent(&hop.1);
        // A restart can be too quick to leave a ping unanswered.
        let is_restarting = |hop: &Hop, record: &FaultRecord| {
            record.run_id.map(|(start_id, _)| start_id) != step.find_run_id(&hop.1).map(|(start_id, _)| start_id)
                || step.members.get(&hop.1).is_some_and(|member| member.facts.is_terminating)
        };
        self.records.retain(|hop, record| {
            now < record.report_time + Timer::FaultRecurrencePeriod && !has_exited(hop) && !is_restarting(hop, record)
        });
        let inherited_paths = self.inherited_paths.get_or_insert_with(|| step.next_state.list_failed_paths().collect());
        let gossip_factor = if step.members.len() > SMALL_CLUSTER_SIZE { SLOW_MEMBER_FACTOR } else { 1 };
        let mut failed_hops = BTreeMap::new();
        for (&hop, &fault) in faults {
            let is_open = matches!(fault, HopFault::Degraded | HopFault::Unstable);
            let record = self.records.entry(hop).or_insert(FaultRecord {
                run_id: step.find_run_id(&hop.1),
                start_time: now,
                report_time: now,
                alive_time: None,
                closure_time: None,
            });
            // Only the node can tell a suspension from a saturated link. Its earlier signs of life then prove nothing.
            if std::mem::replace(&mut record.run_id, step.find_run_id(&hop.1)) != record.run_id {
                record.alive_time = None;
            }
            let has_reported_since = |time| step.has_reported_since(&hop.1, time);
            let is_silent_for = |duration| !has_reported_since(now.saturating_sub(duration));
            let is_alive = step.members.get(&hop.1).is_some_and(|member| member.state == MemberState::Alive);
            let is_absent = !is_open && !is_alive && is_silent_for(Timer::GossipSuspicionDelay * factor);
            if is_absent && has_reported_since(record.start_time) {
                (record.start_time, record.alive_time) = (now, None);
            }
            let suspicion_delay = Timer::GossipSuspicionDelay * factor.max(gossip_factor);
            let is_unsuspected = is_alive && now >= record.start_time + suspicion_delay;
            if is_open || is_unsuspected || has_reported_since(record.start_time) {
                let is_inherited = inherited_paths.contains(&hop) || inherited_paths.contains(&(hop.1, hop.0));
                record.alive_time.get_or_insert(if is_inherited { Duration::ZERO } else { now });
            }
            if std::mem::replace(&mut record.report_time, now) < self.update_time && fault == HopFault::Closed {
                record.closure_time = Some(now);
            }
            let is_resolved =
                |time: &mut Duration| has_reported_since(*time) || now >= *time + Timer::GossipSuspicionDelay * factor;
            record.closure_time.take_if(is_resolved);
            let timeout = match fault {
                _ if is_open => Duration::ZERO,
                _ if is_loading(hop) => Timer::LoadingHopTimeout * factor,
                _ => Timer::HopTimeout.get_duration(),
            };
            // Without any report, `alive_time` rests on gossip, which has already had its time to suspect the node.
            let is_confirmed = |time: &Duration| {
                is_open
                    || has_reported_since(*time + timeout)
                    || !has_reported_since(record.start_time)
                    || is_alive && is_silent_for(suspicion_delay)
            };
            let alive_time = record.alive_time.filter(|time| record.closure_time.is_none() && is_confirmed(time));
            failed_hops.extend(alive_time.filter(|time| now >= *time + timeout).map(|time| (hop, time)));
        }
        self.update_time = now;
        failed_hops
    }
}
