//! `testbed bench`: the servers in turn, round after round, on the same hosts.

use super::DeploymentOptions;
use anyhow::{Context, Result};
use clap::ValueEnum;
use layerpool_roofline::ColdMemory;
use layerpool_testbed::bench::{
    HardwareLimits, Measure, PeerOptions, PeerServer, Report, Roofline, Scenario, ScenarioOptions, ScenarioTarget,
};
use layerpool_testbed::load::RequestRecord;
use layerpool_testbed::{Cluster, ClusterOptions, Endpoint, Reference, Testbed};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

const ROOFLINE_COLUMN: &str = "roofline";

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Server {
    Layerpool,
    /// The executable given by --baseline-binary
    Baseline,
    /// llama.cpp split over the wired hosts
    LlamaRpc,
    /// One llama-server with the whole model on the cores of all wired hosts
    LlamaSingle,
}

impl Server {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }
}

#[derive(clap::Args)]
pub struct BenchOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    #[command(flatten)]
    workload: ScenarioOptions,
    #[command(flatten)]
    peer: PeerOptions,
    /// Another layerpool executable to compare with
    #[arg(long, value_name = "FILE")]
    baseline_binary: Option<PathBuf>,
    /// The servers to run, separated by commas [default: all that the options provide]
    #[arg(long, value_enum, value_delimiter = ',')]
    servers: Vec<Server>,
    /// The scenarios to run, separated by commas [default: all but real-chat and long-context]
    #[arg(long, value_enum, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Run these of the scenarios on the first server only, since llama.cpp takes minutes for some
    #[arg(long = "first-server-only", value_name = "SCENARIOS", value_enum, value_delimiter = ',')]
    skipped_for_others: Vec<Scenario>,
    /// Each round restarts every server, with new traffic
    #[arg(long = "rounds", value_name = "N", default_value_t = 3)]
    round_count: u64,
    /// Write every sample to this file, as JSON
    #[arg(long = "output", value_name = "FILE")]
    output_path: Option<PathBuf>,
}

pub async fn run_bench(mut options: BenchOptions) -> Result<()> {
    if options.servers.is_empty() {
        options.servers.push(Server::Layerpool);
        options.servers.extend(options.baseline_binary.iter().map(|_| Server::Baseline));
        options
            .servers
            .extend(options.peer.peer_directory.iter().flat_map(|_| [Server::LlamaRpc, Server::LlamaSingle]));
    }
    if options.scenarios.is_empty() {
        options.scenarios = Scenario::SCALED.to_vec();
    }
    let testbed = options.deployment.create_testbed()?;
    let mut columns: Vec<_> = options.servers.iter().map(|server| server.get_name()).collect();
    columns.push(ROOFLINE_COLUMN.to_owned());
    let mut report = Report::default();
    let memory = ColdMemory::allocate_memory()?;
    let limits = HardwareLimits::measure_hosts(&testbed, &memory)?;
    let roofline = Roofline::from_plan_output(&testbed.fleet, limits, &options.deployment.cluster)?;
    let mut benchmark =
        Benchmark { options: &options, testbed: &testbed, memory, roofline, round: 0, report: &mut report };
    for round in 0..options.round_count {
        benchmark.round = round;
        for &server in &options.servers {
            eprintln!("round {round}: {}", server.get_name());
            benchmark.run_server(server).await?;
        }
    }
    print!("{}", report.format_table(&columns));
    if let Some(path) = &options.output_path {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

struct Benchmark<'a> {
    options: &'a BenchOptions,
    testbed: &'a Arc<Testbed>,
    memory: ColdMemory,
    roofline: Roofline<'a>,
    round: u64,
    report: &'a mut Report,
}

impl Benchmark<'_> {
    async fn run_server(&mut self, server: Server) -> Result<()> {
        let BenchOptions { deployment: DeploymentOptions { cluster, .. }, peer, baseline_binary, .. } = self.options;
        let start = Instant::now();
        let peer_server = match server {
            Server::Layerpool => return self.run_layerpool(server, cluster).await,
            Server::Baseline => {
                let binary = baseline_binary.clone().context("the server `baseline` needs --baseline-binary")?;
                return self.run_layerpool(server, &ClusterOptions { binary, ..cluster.clone() }).await;
            }
            Server::LlamaRpc => {
                let split = self.roofline.split_for_serial_execution();
                eprintln!("layers on each host: {:?}", split.iter().map(|entry| entry.1).collect::<Vec<_>>());
                PeerServer::start_distributed(self.testbed, peer, cluster, &split).await?
            }
            Server::LlamaSingle => PeerServer::start_single(self.testbed, peer, cluster).await?,
        };
        self.add_sample(&server.get_name(), Measure::StartTime, start.elapsed().as_secs_f64());
        self.run_scenarios(server, std::slice::from_ref(&peer_server.endpoint)).await.map(drop)
    }

    async fn run_layerpool(&mut self, server: Server, options: &ClusterOptions) -> Result<()> {
        let start = Instant::now();
        let mut cluster = Cluster::prepare_nodes(self.testbed, options, 0..self.testbed.fleet.machines.len())?;
        for node in &mut cluster.nodes {
            // Generated traffic says nothing about speculation. Unlike an option, a variable suits an older baseline.
            node.environment.push(("LAYERPOOL_SPECULATION".into(), "off".into()));
            // Later rounds resume from this directory, with the plan, the shards and their backup copies.
            node.data_directory.set_file_name(server.get_name());
        }
        cluster.start_creator().await?;
        cluster.start_remaining_nodes()?;
        self.options.deployment.wait_until_serving(&mut cluster).await?;
        self.add_sample(&server.get_name(), Measure::StartTime, start.elapsed().as_secs_f64());
        let endpoints = cluster.list_endpoints();
        let records = self.run_scenarios(server, &endpoints).await?;
        cluster.check_processes()?;
        drop(cluster);
        // Threads of one process synchronize at every layer, so several small processes finish sooner.
        let process_count = self.testbed.merge_wired_cores().get_indices().len().div_ceil(4);
        Reference::start_processes(self.testbed, options, process_count).await?.verify_records(&records).await?;
        eprintln!("  all {} requests equal the reference", records.len());
        Ok(())
    }

    async fn run_scenarios(&mut self, server: Server, endpoints: &[Endpoint]) -> Result<Vec<RequestRecord>> {
        let target = ScenarioTarget {
            endpoints,
            has_stage_counters: matches!(server, Server::Layerpool | Server::Baseline),
            options: &self.options.workload,
            context_tokens: self.options.deployment.cluster.context_tokens,
            seed: self.testbed.seed.wrapping_add(self.round),
        };
        target.wait_for_backups().await?;
        let mut all_records = Vec::new();
        for &scenario in &self.options.scenarios {
            let is_first_server = server == self.options.servers[0];
            if self.options.skipped_for_others.contains(&scenario) && !is_first_server {
                continue;
            }
            // A shared machine's bandwidth drifts, so the limits are measured before and after each scenario.
            let has_roofline = is_first_server && !matches!(scenario, Scenario::Interference | Scenario::FollowUp);
            let earlier_limits = has_roofline.then(|| self.measure_limits()).transpose()?;
            let result = target.run_scenario(scenario).await?;
            result.values.iter().for_each(|&(measure, value)| self.add_sample(&server.get_name(), measure, value));
            eprint!("{}", result.stage_description);
            if let Some(earlier_limits) = earlier_limits {
                self.roofline.limits = self.measure_limits()?;
                self.roofline.limits.raise_limits(&earlier_limits);
                self.add_roofline(&result.values);
            }
            all_records.extend(result.records);
        }
        Ok(all_records)
    }

    fn add_sample(&mut self, column: &str, measure: Measure, value: f64) {
        if column == ROOFLINE_COLUMN {
            eprint!("  roofline of");
        }
        self.report.add_sample(column, self.round, measure, value);
    }

    fn measure_limits(&self) -> Result<HardwareLimits> {
        HardwareLimits::measure_hosts(self.testbed, &self.memory)
    }

    /// Adds the bound of each rate among one scenario's `values`.
    fn add_roofline(&mut self, values: &[(Measure, f64)]) {
        let ScenarioOptions { user_count, decode_tokens, prefill_tokens, .. } = self.options.workload;
        let get_value = |measure| values.iter().find(|entry| entry.0 == measure).map(|entry| entry.1);
        let decode_depth = decode_tokens as f64 / 2.0;
        let bound_rate = |roofline: &Roofline, measure| match measure {
            Measure::ChatRate => Some(roofline.bound_decode_rate(
                user_count,
                get_value(Measure::ChatPromptLength)?,
                get_value(Measure::ChatPrefillRatio)?,
            )),
            Measure::DecodeOneRate => Some(roofline.bound_decode_rate(1, decode_depth, 0.0)),
            Measure::DecodeAllRate => Some(roofline.bound_decode_rate(user_count, decode_depth, 0.0)),
            Measure::PrefillRate => Some(roofline.bound_prefill_rate(prefill_tokens as f64)),
            _ => None,
        };
        for &(measure, _) in values {
            if let Some(bound) = bound_rate(&self.roofline, measure) {
                eprint!("{}", self.roofline.limits.describe_hosts(&self.testbed.fleet));
                self.add_sample(ROOFLINE_COLUMN, measure, bound);
                self.report.hardware.push(self.roofline.limits.clone());
            }
        }
    }
}
