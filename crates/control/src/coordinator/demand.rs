//! Turns the first stages' request counts into the `SlotDemand` that the planner follows.

use super::{Step, chain_health::ChainMonitor, timer::Timer};
use layerpool_planner::SlotDemand;
use layerpool_types::{ChainReport, ChainUsage};
use std::time::Duration;

/// Sessions share a chain's speed, so this many for each slot count as a queue.
const MAX_SESSIONS_PER_SLOT: u32 = 2;
/// Requests must queue for this fraction of `Timer::DemandPeriod`.
const MIN_QUEUE_FRACTION: f64 = 0.75;
/// A release leaves this many slots for each request of the busiest moment, far from what would add a chain again.
const RETAINED_SLOTS_PER_REQUEST: u32 = 2;

pub(super) struct DemandMeter {
    update_time: Duration,
    /// It starts when requests queue.
    period: Option<Period>,
    /// The most requests at once since `peak_start_time`.
    peak_request_count: u32,
    peak_start_time: Duration,
}

#[derive(Default)]
struct Period {
    duration: Duration,
    queue_duration: Duration,
    /// The integral of the request count over `queue_duration`.
    request_seconds: f64,
}

impl DemandMeter {
    pub fn new(now: Duration) -> Self {
        Self { update_time: now, period: None, peak_request_count: 0, peak_start_time: now }
    }

    pub fn update_demand(&mut self, step: &mut Step, chain_monitor: &ChainMonitor) {
        // A leader that was frozen has observed nothing meanwhile.
        let elapsed = (step.now - std::mem::replace(&mut self.update_time, step.now)).min(Timer::MaxEntryInterval * 2);
        let Some(session_count) = step.next_state.get_served_workload().map(|workload| workload.session_count) else {
            return;
        };
        let slot_count: u32 = step.deployment.list_target_chains().map(|(_, chain, _)| chain.slot_count).sum();
        let loads = list_loads(step, chain_monitor);
        let request_count: u32 = loads.iter().map(|load| load.running_count + load.queued_count).sum();
        let has_queue = request_count > slot_count && loads.iter().any(|load| load.queued_count > 0)
            || request_count > MAX_SESSIONS_PER_SLOT * slot_count;
        let lasting_count = self.record_sample(elapsed, has_queue.then_some(request_count));
        self.peak_request_count = self.peak_request_count.max(request_count);

        let committed = step.next_state.policy.get_row(&()).and_then(|policy| policy.demand);
        // A command that lowers the sessions also ends the added chains, and no demand counts until it has done so.
        let mut demand = committed.filter(|demand| demand.session_count <= session_count);
        match lasting_count.filter(|_| demand.is_some() || slot_count <= session_count) {
            Some(0) => demand.iter_mut().for_each(|demand| demand.min_slot_count = 0),
            Some(count) => {
                let limit = if loads.iter().any(|load| load.has_session_limit) { session_count } else { u32::MAX };
                demand =
                    Some(SlotDemand { session_count, min_slot_count: count.min(limit), retained_slot_count: u32::MAX });
                (self.peak_request_count, self.peak_start_time) = (0, step.now);
            }
            None => {}
        }
        if demand.is_some_and(|demand| demand.min_slot_count > 0) {
            self.period.get_or_insert_default();
            self.peak_request_count = 0;
        } else if step.now >= self.peak_start_time + Timer::ReleaseDelay {
            let retained_count = RETAINED_SLOTS_PER_REQUEST * std::mem::take(&mut self.peak_request_count);
            demand.iter_mut().for_each(|demand| demand.retained_slot_count = retained_count.max(session_count));
            self.peak_start_time = step.now;
        }
        let demand = demand.map(|demand| SlotDemand { session_count, ..demand });
        if demand != committed {
            step.update_policy(|policy, _| policy.demand = demand);
        }
    }

    /// `request_count` is present while requests queue. At the end of a period, returns its mean if they did for long
    /// enough, and otherwise zero.
    fn record_sample(&mut self, elapsed: Duration, request_count: Option<u32>) -> Option<u32> {
        if let Some(count) = request_count {
            let period = self.period.get_or_insert_default();
            period.queue_duration += elapsed;
            period.request_seconds += f64::from(count) * elapsed.as_secs_f64();
        }
        self.period.as_mut()?.duration += elapsed;
        let period = self.period.take_if(|period| period.duration >= Timer::DemandPeriod.get_duration())?;
        let has_lasted = period.queue_duration >= period.duration.mul_f64(MIN_QUEUE_FRACTION);
        Some(if has_lasted { (period.request_seconds / period.queue_duration.as_secs_f64()).round() as u32 } else { 0 })
    }
}

/// Of the linked chains. Requests that wait for a broken one call for its repair.
fn list_loads(step: &Step, chain_monitor: &ChainMonitor) -> Vec<ChainUsage> {
    let loads = step.deployment.chains.iter_rows().filter_map(|(id, chain)| {
        let observation = &chain_monitor.get_health(&id)?.observation;
        match observation.reports.get(&chain.stages.first()?.node)? {
            ChainReport::Loaded { load, .. } => observation.is_linked.then_some(*load),
            _ => None,
        }
    });
    loads.collect()
}
