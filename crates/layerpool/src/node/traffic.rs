//! Tells the planner what traffic the chains that begin on this node have had recently.

use super::{context::NodeContext, exchanges::ExchangeHistory};
use layerpool_control::ControlView;
use layerpool_pipeline::StageHost;
use layerpool_types::TrafficTotals;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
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

    /// The predictions in `totals` no longer count.
    fn forget_predictions(&mut self, totals: TrafficTotals) {
        for (_, snapshot) in &mut self.snapshots {
            (snapshot.predicted_tokens, snapshot.matched_tokens) = (totals.predicted_tokens, totals.matched_tokens);
        }
    }
}

pub async fn publish_traffic(context: NodeContext, host: Arc<StageHost>) {
    let mut window = TrafficWindow::new(Instant::now());
    let mut exchanges = ExchangeHistory::load_history(context.data_directory.get_path()).await;
    context
        .membership
        .update_facts(|facts| facts.exchange_microseconds = exchanges.get_microseconds(SystemTime::now()));
    let get_models = |view: &ControlView| {
        let selection = view.model.as_ref()?.get_current();
        Some((selection.workload.model, selection.draft.as_ref().map(|draft| draft.model.hash)))
    };
    let mut views = context.control.watch_view();
    let mut models = get_models(&views.borrow());
    loop {
        let interval = MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_MEMBER * context.get_members().len() as u32);
        let change = views.wait_for(|view| get_models(view) != models);
        match tokio::time::timeout(interval, change).await.map(|result| result.map(|view| get_models(&view))) {
            Ok(Ok(new_models)) => {
                models = new_models;
                window.forget_predictions(host.get_counters().traffic);
            }
            Ok(Err(_)) => return,
            Err(_) => {}
        }
        let traffic = window.record_totals(Instant::now(), host.get_counters().traffic);
        exchanges.record_counters(SystemTime::now(), &host.get_counters());
        let exchange_microseconds = exchanges.get_microseconds(SystemTime::now());
        context
            .membership
            .update_facts(|facts| (facts.traffic, facts.exchange_microseconds) = (traffic, exchange_microseconds));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn predictions_of_a_former_draft_model_do_not_count() {
        let now = Instant::now();
        let mut window = TrafficWindow::new(now);
        let build_totals =
            |count| TrafficTotals { request_count: count, predicted_tokens: count, ..Default::default() };
        window.forget_predictions(build_totals(7));
        let totals = window.record_totals(now, build_totals(10));
        assert_eq!((totals.request_count, totals.predicted_tokens), (10, 3));
    }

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
