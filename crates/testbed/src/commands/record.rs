//! `testbed record`: load and checks for a cluster that runs elsewhere, while something else injects the faults.

use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_testbed::faults::{Checkpoint, History, Recorder, Verdict, observe_node, observe_reachability};
use layerpool_testbed::load::{LoadOptions, LoadSummary, RunningLoad, get_unix_time};
use layerpool_testbed::{ClusterOptions, Endpoint, Reference, Testbed, TestbedOptions};
use std::net::ToSocketAddrs;
use tokio::task::JoinSet;

#[derive(clap::Args)]
#[command(mut_arg("isolation", |argument| argument.default_value("loopback")))]
pub struct RecordOptions {
    /// The API of each node. Users are spread over the nodes in this order
    #[arg(value_name = "HOST:PORT", required = true)]
    addresses: Vec<String>,
    /// The bearer key of the nodes' API
    #[arg(long, value_name = "KEY", env = "LAYERPOOL_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_record(options: RecordOptions) -> Result<()> {
    let mut history = History { session_count: options.cluster.session_count, ..Default::default() };
    let mut endpoints = Vec::new();
    for text in &options.addresses {
        let address = text
            .to_socket_addrs()?
            .find(|address| address.is_ipv4())
            .with_context(|| format!("{text} has no IPv4 address"))?;
        let mut endpoint = Endpoint { name: text.clone(), address, namespace: None, api_key: options.api_key.clone() };
        let status = endpoint.fetch_status().await?;
        history.budgets.extend(status.members.into_iter().map(|member| (member.name, member.budget_bytes)));
        endpoint.name = status.local.name;
        endpoints.push(endpoint);
    }
    let recorder = Recorder::new(history.into());
    let mut observers = JoinSet::new();
    for endpoint in &endpoints {
        observers.spawn(observe_node(endpoint.clone(), recorder.clone()));
        observers.spawn(observe_reachability(endpoint.clone(), recorder.clone()));
    }
    let load =
        RunningLoad::start_users(&endpoints, &options.load, options.cluster.context_tokens, options.testbed.seed);
    let requests = load.wait_for_limit().await;
    observers.shutdown().await;
    println!("{}", LoadSummary::from_records(&requests, options.load.get_measured_concurrency()));
    let mut history = History { requests, ..std::mem::take(&mut *recorder.lock()) };
    let (time, budgets) = (get_unix_time(), history.budgets.clone());
    history.checkpoints.push(Checkpoint { time, status: endpoints[0].fetch_status().await?, budgets });
    // The testbed only runs the reference and keeps the logs.
    let testbed = Testbed::create_for_fleet(Fleet::load_studio(), &options.testbed)?;
    std::fs::write(testbed.get_log_path("timeline"), history.format_timeline())?;
    let verdict =
        Verdict::judge_history(&history, &Reference::start_processes(&testbed, &options.cluster, 2).await?).await?;
    println!("{verdict}");
    ensure!(verdict.violations.is_empty(), "{} violations", verdict.violations.len());
    Ok(())
}
