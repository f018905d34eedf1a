//! `testbed record`: load and checks for a cluster that runs elsewhere, while something else injects the faults.

use super::RemoteOptions;
use anyhow::{Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_testbed::faults::{Checkpoint, History, Recorder, Verdict, observe_node, observe_reachability};
use layerpool_testbed::load::{LoadOptions, LoadSummary, RunningLoad, get_unix_time};
use layerpool_testbed::{ClusterOptions, Testbed, TestbedOptions};
use tokio::task::JoinSet;

#[derive(clap::Args)]
#[command(mut_arg("isolation", |argument| argument.default_value("loopback")))]
pub struct RecordOptions {
    #[command(flatten)]
    remote: RemoteOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_record(options: RecordOptions) -> Result<()> {
    let mut history = History { session_count: options.cluster.session_count, ..Default::default() };
    let mut endpoints = options.remote.resolve_endpoints()?;
    for endpoint in &mut endpoints {
        let status = endpoint.fetch_status().await?;
        history.budgets.extend(status.members.into_iter().map(|member| (member.name, member.budget_bytes)));
        endpoint.name = status.local.name;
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
    let verdict = Verdict::judge_history(&history, &testbed, &options.cluster).await?;
    println!("{verdict}");
    ensure!(verdict.completed_count > 0, "none of {} requests completed", verdict.request_count);
    ensure!(verdict.violations.is_empty(), "{} violations", verdict.violations.len());
    Ok(())
}
