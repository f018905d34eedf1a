//! The fleets of the placement cases, and what the cases ask of a cluster.

use crate::bench::{FAST_LINK_BITS_PER_SECOND, wait_for_backups};
use crate::load::{ChatScript, LoadSummary, RequestRecord};
use crate::status::{ChainStatus, ClusterStatus};
use crate::{Cluster, ClusterOptions, Testbed, TestbedOptions, divide_cores};
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use std::process::Command;
use std::time::Duration;

pub const START_TIMEOUT: Duration = Duration::from_secs(900);
/// Nodes measure their compute speed when they start. Here they share a memory bus, so they start in turn.
const START_INTERVAL: Duration = Duration::from_millis(1200);

pub const CABLE: &str = r#"{ to = "core", rate = "1 Gbit/s" }"#;
pub const FAST_CABLE: &str = r#"{ to = "core", rate = "10 Gbit/s" }"#;
pub const SLOW_CABLE: &str = r#"{ to = "core", rate = "100 Mbit/s" }"#;
pub const WIFI: &str = r#"{ to = "cell", rate = "200 Mbit/s", delay_ms = 2, jitter_ms = 4, loss_percent = 0.5 }"#;

/// A name, a count, each machine's budget as a fraction of the whole workload's memory, its cores and its links.
pub type Group = (&'static str, usize, f64, u32, &'static str);

#[derive(Clone, clap::Args)]
pub struct PlacementOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub testbed: TestbedOptions,
    /// The output tokens of each speed measurement. A single session gets a third
    #[arg(long = "tokens", value_name = "N", default_value_t = 2400, value_parser = clap::value_parser!(u32).range(1..))]
    pub token_count: u32,
    /// The speed measurements of each kind, each with other requests. Their geometric mean counts
    #[arg(long = "rounds", value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=100))]
    pub round_count: u64,
    /// Divide the cores of the studio's machines by this number, rounding up
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub core_divisor: u32,
}

/// The output of `layerpool plan --json`.
#[derive(Deserialize)]
pub struct DryRun {
    pub problem: Option<String>,
    pub tokens_per_second: f64,
    pub chains: Vec<DryRunChain>,
    /// For the chains that serve now.
    pub serving: Option<Prediction>,
}

#[derive(Deserialize)]
pub struct Prediction {
    pub tokens_per_second: f64,
    pub single_session_tokens_per_second: f64,
}

#[derive(Deserialize)]
pub struct DryRunChain {
    pub stages: Vec<crate::status::StageStatus>,
}

impl PlacementOptions {
    /// Completes `command` to `layerpool plan` for this workload, and runs it.
    pub fn run_plan(&self, mut command: Command) -> Result<DryRun> {
        let ClusterOptions { model, session_count, context_tokens, .. } = &self.cluster;
        command.args([
            format!("--model={model}"),
            format!("--sessions={session_count}"),
            format!("--context={context_tokens}"),
        ]);
        let output = command.arg("--json").output()?;
        serde_json::from_slice(&output.stdout).with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }

    /// Plans for `groups` with budgets as fractions of `unit_bytes`.
    pub fn plan_groups(&self, groups: &[Group], unit_bytes: u64) -> Result<DryRun> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format_fleet(groups, unit_bytes))?;
        let mut command = Command::new(&self.cluster.binary);
        command.args(["plan", "--fleet"]).arg(file.path());
        self.run_plan(command)
    }

    /// The (weight, cache, scratch) bytes of the whole workload on one machine.
    pub fn measure_workload_bytes(&self) -> Result<(u64, u64, u64)> {
        let plan = self.plan_groups(&[("large", 1, 1.0, 1, CABLE)], 1 << 50)?;
        let stage = &plan.chains.first().context("the model does not fit one petabyte")?.stages[0];
        Ok((stage.weight_bytes, stage.cache_bytes, stage.scratch_bytes))
    }

    /// The fleet of `groups`, with each node's buffers on top of its budget.
    pub fn build_fleet(&self, groups: &[Group]) -> Result<Fleet> {
        let (weight_bytes, cache_bytes, scratch_bytes) = self.measure_workload_bytes()?;
        let mut fleet: Fleet = format_fleet(groups, weight_bytes + cache_bytes).parse()?;
        fleet.scale_budgets(0, scratch_bytes);
        Ok(fleet)
    }

    pub fn build_studio(&self) -> Result<Fleet> {
        let (weight_bytes, _, scratch_bytes) = self.measure_workload_bytes()?;
        let mut fleet = Fleet::load_studio();
        fleet.scale_budgets(weight_bytes, scratch_bytes);
        divide_cores(&mut fleet, self.core_divisor);
        Ok(fleet)
    }

    pub fn prepare_cluster(&self, fleet: Fleet) -> Result<Cluster> {
        let machine_count = fleet.machines.len();
        Cluster::prepare_nodes(&Testbed::create_for_fleet(fleet, &self.testbed)?, &self.cluster, 0..machine_count)
    }

    /// Starts all of `groups` and waits until they serve.
    pub async fn start_groups(&self, groups: &[Group]) -> Result<(Cluster, ChainStatus)> {
        let mut cluster = self.prepare_cluster(self.build_fleet(groups)?)?;
        let chain = start_nodes(&mut cluster, usize::MAX).await?;
        Ok((cluster, chain))
    }

    /// Runs the benchmark's chat scenario. Equal options and an equal `round_index` give equal requests.
    pub async fn measure_speed(
        &self,
        cluster: &Cluster,
        user_count: usize,
        round_index: u64,
    ) -> Result<(LoadSummary, Vec<RequestRecord>)> {
        let random = &mut ChaCha8Rng::seed_from_u64(self.testbed.seed);
        random.set_stream(round_index);
        let token_count = if user_count == 1 { self.token_count.div_ceil(3) } else { self.token_count };
        let script = ChatScript::draw_script(random, user_count, self.cluster.context_tokens, token_count as usize);
        let opened_script = script.open_conversations(&[cluster.nodes[0].endpoint.clone()], START_TIMEOUT).await?;
        let records = opened_script.run_timed_turns().await?;
        // The script keeps all users in flight, so every request-second counts.
        Ok((LoadSummary::from_records(&records, 1), records))
    }
}

/// Besides the switch `core` there is a switch `annex` behind 3 Mbit/s and a Wi-Fi `cell`.
pub fn format_fleet(groups: &[Group], unit_bytes: u64) -> String {
    let format_group = |&(name, count, fraction, core_count, links): &Group| {
        let budget_bytes = (fraction * unit_bytes as f64) as u64;
        format!(
            "[[machine]]\nname = '{name}'\ncount = {count}\nbudget = '{budget_bytes}'\ncores = {core_count}\nlinks = [{links}]\n"
        )
    };
    let segments = r#"
        switch = [{ name = "core" }, { name = "annex", uplink = { to = "core", rate = "3 Mbit/s" } }]
        wifi_cell = [{ name = "cell", rate = "600 Mbit/s", uplink = { to = "core", rate = "1 Gbit/s" } }]
    "#;
    segments.to_owned() + &groups.iter().map(format_group).collect::<String>()
}

/// Starts the first `node_count` nodes in turn, and returns the chain that serves.
pub async fn start_nodes(cluster: &mut Cluster, node_count: usize) -> Result<ChainStatus> {
    cluster.start_creator().await?;
    for node in cluster.nodes.iter_mut().take(node_count).skip(1) {
        tokio::time::sleep(START_INTERVAL).await;
        node.start_process()?;
    }
    let chain = get_chain(cluster.wait_until_serving(START_TIMEOUT).await?)?;
    println!("  serving {}", chain.describe_placement());
    Ok(chain)
}

pub async fn wait_for_wired_backups(cluster: &Cluster) -> Result<()> {
    wait_for_backups(&cluster.list_endpoints(), FAST_LINK_BITS_PER_SECOND, START_TIMEOUT).await
}

/// Waits until one chain newer than `epoch` serves alone.
pub async fn wait_for_new_chain(cluster: &mut Cluster, epoch: u64, timeout: Duration) -> Result<ChainStatus> {
    let is_replaced = |status: &ClusterStatus| matches!(&status.chains[..], [chain] if chain.epoch > epoch && chain.state == "serving");
    let chain = get_chain(cluster.wait_for_status("a new chain serves", timeout, is_replaced).await?)?;
    println!("  serving {}", chain.describe_placement());
    Ok(chain)
}

pub fn get_chain(status: ClusterStatus) -> Result<ChainStatus> {
    status
        .list_serving_chains()
        .last()
        .cloned()
        .with_context(|| format!("no chain serves: {}", status.describe_state()))
}

/// Prints and counts the plans that created a chain after `epoch`.
pub async fn count_replans(cluster: &Cluster, epoch: u64) -> Result<usize> {
    let mut plans = cluster.nodes[0].endpoint.fetch_plans().await?;
    plans.retain(|plan| plan.epoch > epoch && !plan.chains.is_empty());
    plans.iter().for_each(|plan| println!("  plan {}: {}", plan.epoch, plan.reason));
    Ok(plans.len())
}

pub fn check_no_failure(records: &[RequestRecord]) -> Result<()> {
    let failure = records.iter().find(|record| record.has_failed()).map(|record| &record.outcome);
    ensure!(failure.is_none(), "a request ended with {failure:?}");
    ensure!(records.iter().any(|record| !record.text.is_empty()), "no request got a token");
    Ok(())
}
