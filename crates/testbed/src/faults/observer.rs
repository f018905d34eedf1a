//! Records what one node reports.

use super::history::{Observation, Outage, OutageKind, Recorder};
use crate::Endpoint;
use crate::load::get_unix_time;
use crate::status::{ClusterStatus, LocalStatus, PlanRecord};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The newest plans whose full lists are read again after each change.
const LISTED_PLAN_COUNT: usize = 3;

/// Adds each change in the status and the plans of `endpoint` to the history, until the future is dropped.
pub async fn observe_node(endpoint: Endpoint, recorder: Recorder) {
    let mut previous = ClusterStatus::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Ok(status) = endpoint.fetch_status().await else { continue };
        // The counters change all the time.
        let status = ClusterStatus { local: LocalStatus::default(), ..status };
        if status == previous {
            continue;
        }
        previous = status.clone();
        recorder.lock().observations.push(Observation { time: get_unix_time(), host: endpoint.name.clone(), status });
        record_plans(&endpoint, &recorder).await;
    }
}

/// Adds the plans that `endpoint` lists to the history.
pub async fn record_plans(endpoint: &Endpoint, recorder: &Recorder) {
    let plans = endpoint.fetch_plans().await.unwrap_or_default();
    let is_known = |epoch: u64| recorder.lock().listings.iter().any(|(known, _)| *known == epoch);
    let epochs = plans.iter().rev().map(|plan| plan.epoch).enumerate();
    let epochs = epochs.filter(|&(index, epoch)| index < LISTED_PLAN_COUNT || !is_known(epoch));
    for (_, epoch) in Vec::from_iter(epochs) {
        if let Ok(plan) = endpoint.fetch_json::<PlanRecord>(&format!("/cluster/plans/{epoch}")).await {
            recorder.lock().listings.insert((epoch, plan.chains.into_iter().map(|chain| chain.id).collect()));
        }
    }
    for mut plan in plans {
        plan.chains.iter_mut().for_each(|chain| chain.state.clear());
        let known_plans = &mut recorder.lock().plans;
        if !known_plans.contains(&plan) {
            known_plans.push(plan);
        }
    }
}

/// Records an outage from the last answer of `endpoint` until its next one, whenever a poll fails in between. This
/// stands in for the harness's own knowledge when the faults come from outside.
pub async fn observe_reachability(endpoint: Endpoint, recorder: Recorder) {
    let mut last_success_time = Some(get_unix_time());
    loop {
        let poll_time = get_unix_time();
        if endpoint.fetch_path("/health").await.is_ok() {
            recorder.lock().end_outage(&endpoint.name, OutageKind::ApiDown);
            last_success_time = Some(poll_time);
        } else if let Some(start_time) = last_success_time.take() {
            let host = endpoint.name.clone();
            recorder.lock().outages.push(Outage { host, kind: OutageKind::ApiDown, start_time, end_time: None });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
