//! `testbed load`: the main number and its guards.

use super::DeploymentOptions;
use anyhow::{Result, bail};
use layerpool_testbed::load::{LoadOptions, LoadSummary, run_warm_load, write_json_lines};
use layerpool_testbed::{Cluster, Reference};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct LoadCommandOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    #[command(flatten)]
    load: LoadOptions,
    /// Write every request and response to this file, as JSON lines
    #[arg(long = "record", value_name = "FILE")]
    record_path: Option<PathBuf>,
}

pub async fn run_load(options: LoadCommandOptions) -> Result<()> {
    let cluster_options = &options.deployment.cluster;
    let testbed = options.deployment.create_testbed()?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, cluster_options).await?;
    options.deployment.wait_until_serving(&mut cluster).await?;
    let records =
        run_warm_load(&cluster.list_endpoints(), &options.load, cluster_options.context_tokens, testbed.seed).await?;
    if let Some(path) = &options.record_path {
        write_json_lines(path, &records)?;
    }
    println!("{}", LoadSummary::from_records(&records, options.load.get_measured_concurrency()));
    cluster.check_processes()?;
    drop(cluster);
    Reference::start_processes(&testbed, cluster_options, 1).await?.verify_records(&records).await?;
    println!("all output equals the reference");
    match records.iter().find(|record| record.has_failed()) {
        Some(record) => bail!("a request to {} ended with {:?}", record.node, record.outcome),
        None => Ok(()),
    }
}
