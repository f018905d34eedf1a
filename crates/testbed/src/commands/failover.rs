//! `testbed failover`: what users see while a stage is lost at peak load.

use super::DeploymentOptions;
use anyhow::{Context, Result};
use layerpool_testbed::bench::wait_for_backups;
use layerpool_testbed::load::{Distribution, LoadOptions, RequestRecord, RunningLoad, get_unix_time};
use layerpool_testbed::{Cluster, Reference};
use std::ops::Range;
use std::time::{Duration, Instant};

const BACKUP_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct FailoverOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// The machine whose node is killed
    #[arg(long = "node", value_name = "NAME")]
    node_name: String,
    /// Restart the node after this time [default: never]
    #[arg(long = "restart-after", value_name = "SECONDS")]
    restart_seconds: Option<u64>,
    /// Start the load only once all backup copies are made, those to laptops too
    #[arg(long = "after-backups")]
    waits_for_backups: bool,
    /// The length of each reported period. The node is killed at the end of the first
    #[arg(long = "period", value_name = "SECONDS", default_value_t = 20)]
    period_seconds: u64,
    /// The number of periods
    #[arg(long = "periods", value_name = "N", default_value_t = 6)]
    period_count: u64,
}

pub async fn run_failover(options: FailoverOptions) -> Result<()> {
    let cluster_options = &options.deployment.cluster;
    let testbed = options.deployment.create_testbed()?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, cluster_options).await?;
    options.deployment.wait_until_serving(&mut cluster).await?;
    if options.waits_for_backups {
        let start_time = Instant::now();
        wait_for_backups(&cluster.list_endpoints(), 0, BACKUP_TIMEOUT).await?;
        println!("the backup copies were complete after {:.0?}", start_time.elapsed());
    }
    let node_index = cluster.find_node(&options.node_name)?;
    let mut endpoints = cluster.list_endpoints();
    endpoints.remove(node_index);
    let observer = endpoints.first().context("the fleet must have a second machine")?;

    let load_options =
        LoadOptions::new(cluster_options.session_count as usize, options.period_seconds * options.period_count);
    let load = RunningLoad::start_users(&endpoints, &load_options, cluster_options.context_tokens, testbed.seed);
    tokio::time::sleep(Duration::from_secs(options.period_seconds)).await;
    let kill_time = get_unix_time();
    cluster.nodes[node_index].kill_process();
    if let Some(seconds) = options.restart_seconds {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        cluster.nodes[node_index].start_process()?;
    }
    let records = load.wait_for_limit().await;
    println!("killed {} at 0 s; at the end: {}", options.node_name, observer.fetch_status().await?.describe_state());
    print_recovery(&records, kill_time);
    println!("| Period, s | Tokens/s, all users | Requests sent | Of these, failed | Longest TTFT, s |");
    println!("| --- | --- | --- | --- | --- |");
    let period = options.period_seconds as f64;
    for start in (0..options.period_count).map(|index| (index as f64 - 1.0) * period) {
        print_period(&records, kill_time, start..start + period);
    }
    drop(cluster);
    Reference::start_processes(&testbed, cluster_options, 2).await?.verify_records(&records).await?;
    println!("all output equals the reference");
    Ok(())
}

fn print_recovery(records: &[RequestRecord], kill_time: f64) {
    let broken = records.iter().filter(|record| record.has_failed() && record.start_time < kill_time);
    let errors: Distribution = broken.map(|record| record.end_time - kill_time).collect();
    let later = records.iter().filter(|record| record.start_time > kill_time);
    let first_tokens: Distribution = later.filter_map(|record| Some(record.chunk_times.first()? - kill_time)).collect();
    match errors.count {
        0 => println!("no open request failed"),
        count => println!("{count} open requests failed after {:.2} to {:.2} s", errors.min, errors.max),
    }
    match first_tokens.count {
        0 => println!("no later request received a token"),
        _ => println!("a later request had its first token at {:.1} s", first_tokens.min),
    }
}

/// `period` is in seconds after `kill_time`.
fn print_period(records: &[RequestRecord], kill_time: f64, period: Range<f64>) {
    let is_inside = |time: f64| period.contains(&(time - kill_time));
    let token_count = records.iter().flat_map(|record| &record.chunk_times).filter(|&&time| is_inside(time)).count();
    let sent = records.iter().filter(|record| is_inside(record.start_time));
    let longest_seconds = sent.clone().filter_map(RequestRecord::get_time_to_first_token).reduce(f64::max);
    println!(
        "| {} to {} | {:.0} | {} | {} | {} |",
        period.start,
        period.end,
        token_count as f64 / (period.end - period.start),
        sent.clone().count(),
        sent.filter(|record| record.has_failed()).count(),
        longest_seconds.map_or_else(|| "no token".to_owned(), |seconds| format!("{seconds:.1}")),
    );
}
