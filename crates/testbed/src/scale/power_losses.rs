//! One power loss after another, with four users for each slot.

use super::TIMEOUT;
use super::costs::CostMeter;
use super::failures::FailureRun;
use super::slow_machine::SlowMachine;
use crate::load::{Distribution, LoadOptions, RequestRecord, RunningLoad, get_unix_time};
use anyhow::{Context, Result};
use futures::future::join_all;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::time::{Duration, Instant};

const LOSS_INTERVAL_SECONDS: f64 = 10.0;
/// Longer than any wait for a stage, so that each loss needs a repair.
const OUTAGE_SECONDS: f64 = 60.0;
/// The load first runs without faults for this long.
const CALM_TIME: Duration = Duration::from_secs(60);
/// (users for every ten nodes, mean think time in seconds).
const USER_GROUPS: [(usize, f64); 3] = [(2, 20.0), (6, 90.0), (12, 300.0)];
/// The most that fits the context beside the longest prompt.
const EXTRA_ANSWER_TOKENS: usize = 90;

/// Times are seconds since the Unix epoch.
struct Outage {
    node_index: usize,
    start_time: f64,
    /// When the node answered again.
    end_time: Option<f64>,
}

impl FailureRun<'_> {
    /// Returns the requests. The nodes of the last outages are still down afterwards.
    pub async fn repeat_power_losses(&mut self, loss_count: usize) -> Result<Vec<RequestRecord>> {
        let loads = USER_GROUPS.map(|group| self.start_user_group(group, loss_count));
        self.observe_until(Instant::now() + CALM_TIME).await?;
        let mut status = self.observe_cluster().await?;
        let mut costs = CostMeter::start_measurement(self.cluster, &status).await?;
        let mut slow_machine = SlowMachine::start_throttling(self.cluster, &status)?;
        let (start_time, mut outages, mut slot_counts) = (get_unix_time(), Vec::<Outage>::new(), Vec::new());
        loop {
            status = self.observe_cluster().await?;
            costs.sample_nodes(self.cluster, &status)?;
            slow_machine.record_status(&status);
            slot_counts.push(self.count_intact_slots(&status).min(self.cluster.options.session_count));
            let is_due = |outage: &&mut Outage| {
                outage.end_time.is_none() && get_unix_time() >= outage.start_time + OUTAGE_SECONDS
            };
            if let Some(outage) = outages.iter_mut().find(is_due) {
                self.set_cables(outage.node_index, true)?;
                self.restart_nodes(&[outage.node_index]).await?;
                outage.end_time = Some(get_unix_time());
            }
            if get_unix_time() >= start_time + outages.len() as f64 * LOSS_INTERVAL_SECONDS {
                if outages.len() == loss_count {
                    break;
                }
                outages.push(self.cut_power(&status.voters, &slow_machine.name)?);
            }
        }
        let slow_machine_result = slow_machine.end_throttling();
        let records = join_all(loads.map(RunningLoad::drain_requests)).await.concat();
        let mean_slot_count = slot_counts.iter().copied().map(f64::from).sum::<f64>() / slot_counts.len() as f64;
        self.print_results(&records, &outages, start_time, mean_slot_count);
        println!("  {slow_machine_result}");
        costs
            .print_costs(self.cluster, status.epoch, &outages.iter().map(|outage| outage.node_index).collect())
            .await?;
        outages.iter().try_for_each(|outage| self.set_cables(outage.node_index, true))?;
        Ok(records)
    }

    fn start_user_group(
        &mut self,
        (users_per_ten_nodes, think_seconds): (usize, f64),
        loss_count: usize,
    ) -> RunningLoad {
        let mut endpoints = self.cluster.list_endpoints();
        endpoints.shuffle(&mut self.random);
        let max_seconds = (CALM_TIME + TIMEOUT).as_secs() + loss_count as u64 * LOSS_INTERVAL_SECONDS as u64;
        let options = LoadOptions {
            think_seconds,
            extra_answer_tokens: EXTRA_ANSWER_TOKENS,
            ..LoadOptions::new(endpoints.len() * users_per_ten_nodes / 10, max_seconds)
        };
        RunningLoad::start_users(&endpoints, &options, self.cluster.options.context_tokens, self.random.random())
    }

    /// Ends a random node without a packet that tells its peers. Its unsynced writes survive.
    fn cut_power(&mut self, voters: &[String], slow_name: &str) -> Result<Outage> {
        let (nodes, start_time) = (&self.cluster.nodes, get_unix_time());
        let present_voter_count = voters.iter().filter(|name| !self.absent.contains(*name)).count();
        let is_needed =
            |name: &String| name == slow_name || voters.contains(name) && present_voter_count <= voters.len() / 2 + 1;
        // The last node remains as an observer.
        let candidates =
            (0..nodes.len() - 1).filter(|&index| nodes[index].is_started() && !is_needed(&nodes[index].name));
        let node_index = candidates.choose(&mut self.random).context("no node is left")?;
        self.set_cables(node_index, false)?;
        self.kill_node(node_index);
        Ok(Outage { node_index, start_time, end_time: None })
    }

    fn set_cables(&self, node_index: usize, is_connected: bool) -> Result<()> {
        let (testbed, host_index) = (&self.cluster.testbed, self.cluster.nodes[node_index].host_index);
        (0..testbed.fleet.machines[host_index].links.len())
            .try_for_each(|link_index| testbed.get_network()?.set_link_connected(host_index, link_index, is_connected))
    }

    fn print_results(&self, records: &[RequestRecord], outages: &[Outage], start_time: f64, mean_slot_count: f64) {
        let has_lost_gateway = |record: &RequestRecord| {
            outages.iter().any(|outage| {
                self.cluster.nodes[outage.node_index].name == record.node
                    && outage.start_time <= record.end_time
                    && outage.end_time.is_none_or(|end_time| record.start_time <= end_time)
            })
        };
        let (calm, disturbed): (Vec<_>, Vec<_>) =
            records.iter().filter(|record| !has_lost_gateway(record)).partition(|record| record.end_time < start_time);
        let [calm_first_token, first_token] = [&calm, &disturbed].map(|records| {
            records.iter().filter_map(|record| record.get_time_to_first_token()).collect::<Distribution>()
        });
        let longest_gaps: Distribution =
            disturbed.iter().filter_map(|record| record.list_gaps().reduce(f64::max)).collect();
        println!(
            "{} power losses: {} of {} requests to live gateways failed or were refused (target 0); {:.1}% of the slots served (target 97)",
            outages.len(),
            disturbed.iter().filter(|record| record.has_failed()).count(),
            disturbed.len(),
            100.0 * mean_slot_count / f64::from(self.cluster.options.session_count),
        );
        println!(
            "  p95 first token {:.2} s, and {:.2} s without faults (target: twice that); a stream's longest gap: p99 {:.1} s (target 15), at most {:.1} s",
            first_token.p95, calm_first_token.p95, longest_gaps.p99, longest_gaps.max,
        );
        for record in disturbed.iter().filter(|record| record.has_failed()).take(10) {
            println!(
                "  after {:.0} s, a request to {} ended with {:?}",
                record.end_time - start_time,
                record.node,
                record.outcome
            );
        }
    }
}
