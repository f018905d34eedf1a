//! Where a chain spends its time, from the counters in each node's status.

use super::Measure;
use crate::Endpoint;
use crate::status::{LocalStatus, PipelineCounters};
use anyhow::Result;
use std::time::Instant;

/// The counters of all nodes at one time.
pub struct StageTimes {
    nodes: Vec<LocalStatus>,
    time: Instant,
}

impl StageTimes {
    pub async fn fetch_from_endpoints(endpoints: &[Endpoint]) -> Result<Self> {
        let statuses = futures::future::try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await?;
        Ok(Self { nodes: statuses.into_iter().map(|status| status.local).collect(), time: Instant::now() })
    }

    /// The computation time of the busiest node since `earlier`.
    pub fn find_longest_busy_seconds(&self, earlier: &Self) -> Option<f64> {
        Some(self.list_increases(earlier, |counters| counters.busy_nanoseconds).reduce(f64::max)? / 1e9)
    }

    /// The utilization of the nodes that computed since `earlier`, and the results of their drafts.
    pub fn summarize_interval(&self, earlier: &Self) -> Vec<(Measure, f64)> {
        let sum_increases = |get_counter| self.list_increases(earlier, get_counter).sum::<f64>();
        let busy_times = self.list_increases(earlier, |counters| counters.busy_nanoseconds);
        let stage_count = busy_times.filter(|&nanoseconds| nanoseconds > 0.0).count();
        let stage_nanoseconds = stage_count as f64 * (self.time - earlier.time).as_nanos() as f64;
        let accepted_count = sum_increases(|counters| counters.accepted_draft_token_count);
        let output_count = sum_increases(|counters| counters.traffic.output_tokens);
        let values = [
            (Measure::MeanUtilization, 100.0 * sum_increases(|counters| counters.busy_nanoseconds) / stage_nanoseconds),
            (Measure::ServerAcceptance, accepted_count / sum_increases(|counters| counters.draft_token_count)),
            (Measure::DraftedShare, 100.0 * accepted_count / output_count),
        ];
        values.into_iter().filter(|(_, value)| value.is_finite()).collect()
    }

    /// The share of the time since `earlier` that each node was busy, and the parts of a decoded token's time.
    pub fn describe_interval(&self, earlier: &Self) -> String {
        let list_increases = |get_counter: fn(&PipelineCounters) -> u64| self.list_increases(earlier, get_counter);
        let elapsed_nanoseconds = (self.time - earlier.time).as_nanos() as f64;
        let busy_shares: Vec<_> = (self.nodes.iter().zip(list_increases(|counters| counters.busy_nanoseconds)))
            .filter(|entry| entry.1 > 0.0)
            .map(|(node, nanoseconds)| format!("{} {:.0}%", node.name, 100.0 * nanoseconds / elapsed_nanoseconds))
            .collect();
        let mut text = String::new();
        if !busy_shares.is_empty() {
            text += &format!("    busy: {}\n", busy_shares.join(", "));
            let busy_nanoseconds: f64 = list_increases(|counters| counters.busy_nanoseconds).sum();
            let get_percent = |get_counter| 100.0 * list_increases(get_counter).sum::<f64>() / busy_nanoseconds;
            text += &format!(
                "    of that time: accepted speculative works {:.0}%, dropped ones {:.0}%, the draft model {:.0}%\n",
                get_percent(|counters| counters.accepted_work_nanoseconds),
                get_percent(|counters| counters.dropped_work_nanoseconds),
                get_percent(|counters| counters.draft_model_nanoseconds),
            );
        }
        let token_count: f64 = list_increases(|counters| counters.decode_token_count).sum();
        if token_count > 0.0 {
            let get_milliseconds = |get_counter| list_increases(get_counter).sum::<f64>() / token_count / 1e6;
            text += &format!(
                "    ms per decoded token: compute {:.2}, exchanges {:.2}, queueing {:.2}, wake-up {:.2}, wire {:.2}\n",
                get_milliseconds(|counters| counters.decode_compute_nanoseconds),
                get_milliseconds(|counters| counters.decode_exchange_nanoseconds),
                get_milliseconds(|counters| counters.decode_queue_nanoseconds),
                get_milliseconds(|counters| counters.decode_wake_nanoseconds),
                get_milliseconds(|counters| counters.decode_wire_nanoseconds),
            );
        }
        text
    }

    fn list_increases(&self, earlier: &Self, get_counter: fn(&PipelineCounters) -> u64) -> impl Iterator<Item = f64> {
        let subtract = move |(now, before): (&LocalStatus, &LocalStatus)| {
            get_counter(&now.pipeline).saturating_sub(get_counter(&before.pipeline)) as f64
        };
        self.nodes.iter().zip(&earlier.nodes).map(subtract)
    }
}
