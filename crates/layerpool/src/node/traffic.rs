//! Tells the planner what traffic the chains that begin on this node have had recently.

use super::context::NodeContext;
use layerpool_pipeline::StageHost;
use layerpool_types::TrafficTotals;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// Each change is gossiped to every member, so a large cluster samples less often.
const SAMPLE_INTERVAL_PER_MEMBER: Duration = Duration::from_secs(2);
/// Long enough that a plan does not follow the time of day or a weekend.
const WINDOW_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3600);

struct TrafficWindow {
    /// Totals since the node started, oldest first. Never empty.
    snapshots: VecDeque<(Instant, TrafficTotals)>,
}

impl TrafficWindow {
    fn new(now: Instant) -> Self {
        Self { snapshots: [(now, TrafficTotals::default())].into() }
    }

    /// Returns the part of `totals` that is within `WINDOW_DURATION`.
    fn record_totals(&mut self, now: Instant, totals: TrafficTotals) -> TrafficTotals {
        if self.snapshots.back().is_none_or(|&(time, _)| now - time >= SNAPSHOT_INTERVAL) {
            self.snapshots.push_back((now, totals));
        }
        self.snapshots.retain(|&(time, _)| now - time <= WINDOW_DURATION);
        totals.combine_fields(self.snapshots[0].1, u64::saturating_sub)
    }
}

pub async fn publish_traffic(context: NodeContext, host: Arc<StageHost>) {
    let mut window = TrafficWindow::new(Instant::now());
    loop {
        let member_count = context.get_members().len() as u32;
        tokio::time::sleep(MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_MEMBER * member_count)).await;
        let traffic = window.record_totals(Instant::now(), host.get_counters().traffic);
        context.membership.update_facts(|facts| facts.traffic = traffic);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_count_for_one_week() {
        let start = Instant::now();
        let mut window = TrafficWindow::new(start);
        let count_recent_requests = |(day, request_count)| {
            let totals = TrafficTotals { request_count, ..TrafficTotals::default() };
            window.record_totals(start + WINDOW_DURATION / 7 * day, totals).request_count
        };
        assert_eq!([(0, 5), (1, 10), (7, 30), (8, 30), (30, 30)].map(count_recent_requests), [5, 10, 30, 20, 0]);
    }
}
