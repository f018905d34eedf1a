//! Large clusters on the campus fleet. Each phase prints its figures, and fails only if a promise is broken or the
//! cluster does not recover.

mod costs;
mod death_log;
mod failures;
mod first_load;
mod fleet;
mod formation;
mod interfaces;
mod memory;
mod power_losses;
mod slow_machine;
mod steady;
mod traffic;

pub use first_load::run_first_load;
pub use fleet::build_campus_fleet;

use crate::load::{Outcome, RequestRecord};
use crate::status::ClusterStatus;
use crate::{Cluster, ClusterOptions, Endpoint, Reference, Testbed, TestbedOptions};
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

const CONTEXT_TOKENS: u32 = 512;
const TIMEOUT: Duration = Duration::from_secs(240);
/// The status of 1,000 members is large, so the observer polls slowly and few nodes at a time.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_CONCURRENCY: usize = 8;
const REFERENCE_PROCESS_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// The costs of a cluster without requests
    Idle,
    /// One session for every two nodes
    Load,
    /// One chain member dies
    OneDeath,
    /// A tenth of the nodes die at once, the leader among them, and return
    MassDeath,
    /// A switch is cut off and returns
    SwitchCut,
    /// One percent of the nodes are replaced each minute
    Churn,
    /// The response times of status and metrics
    Interfaces,
    /// Two users for each node, and a power loss every 10 s for 15 minutes
    PowerLosses,
    /// The same for 90 s
    FewPowerLosses,
}

fn create_options(binary: &Path, node_count: usize) -> ClusterOptions {
    ClusterOptions::new(binary, "synthetic:micro", (node_count as u32 / 2).max(1), CONTEXT_TOKENS)
}

/// Forms a cluster of `node_count` nodes, runs `phases` and checks all output against the reference.
pub async fn run_scale(binary: &Path, options: &TestbedOptions, node_count: usize, phases: &[Phase]) -> Result<()> {
    let testbed = Testbed::create_for_fleet(build_campus_fleet(node_count)?, options)?;
    let cluster_options = create_options(binary, node_count);
    let mut cluster = Cluster::prepare_nodes(&testbed, &cluster_options, 0..node_count)?;
    let mut death_log = death_log::DeathLog::enable_on_nodes(&mut cluster);
    formation::form_cluster(&mut cluster).await?;
    let (mut records, mut memory) = (Vec::new(), memory::MemoryMeter::default());
    for &phase in phases {
        death_log.check_new_lines(&cluster, &BTreeSet::new())?;
        let result = match phase {
            Phase::Idle => steady::measure_idle(&mut cluster).await.map(|()| Vec::new()),
            Phase::Interfaces => interfaces::time_interfaces(&cluster).await.map(|()| Vec::new()),
            Phase::Load => steady::measure_load(&cluster).await,
            _ => failures::run_failure_phase(&mut cluster, phase, &mut death_log, &mut memory).await,
        };
        // A node's exit and its log explain a failed request to it.
        cluster.check_processes()?;
        records.extend(result?);
        let leader = cluster.nodes[0].endpoint.fetch_status().await?.leader;
        memory.sample_nodes(&mut cluster, leader.as_ref())?;
        memory.print_peaks();
    }
    death_log.check_new_lines(&cluster, &BTreeSet::new())?;
    drop(cluster);
    verify_records(&testbed, &cluster_options, &records).await?;
    ensure!(death_log.evicted.is_empty(), "live nodes were reported dead: {:?}", death_log.evicted);
    memory.check_peaks()
}

/// Forms two clusters on alternate hosts of one fleet of `node_count` nodes, and checks that they stay apart.
pub async fn run_two_clusters(binary: &Path, options: &TestbedOptions, node_count: usize) -> Result<()> {
    let testbed = Testbed::create_for_fleet(build_campus_fleet(node_count)?, options)?;
    let cluster_options = create_options(binary, node_count / 2);
    let prepare =
        |first_index| Cluster::prepare_nodes(&testbed, &cluster_options, (first_index..node_count).step_by(2));
    let (mut first, mut second) = (prepare(0)?, prepare(1)?);
    tokio::try_join!(formation::form_cluster(&mut first), formation::form_cluster(&mut second))?;
    for (cluster, other) in [(&first, &second), (&second, &first)] {
        let other_id = other.nodes[0].endpoint.fetch_status().await?.cluster_id;
        let names: BTreeSet<_> = cluster.nodes.iter().map(|node| node.name.as_str()).collect();
        let check_status = |status: ClusterStatus| {
            let is_apart = status.members.iter().map(|member| member.name.as_str()).eq(names.iter().copied());
            (is_apart, status.foreign_clusters.contains(&other_id))
        };
        let results = map_statuses(cluster.list_endpoints(), check_status).await?;
        ensure!(results.iter().all(|result| result.0), "a node lists members that are not of its cluster");
        let naming_count = results.iter().filter(|result| result.1).count();
        println!("apart: all {} nodes list exactly their own cluster; {naming_count} name the other", results.len());
    }
    Ok(())
}

/// Fetches the status of every endpoint and keeps only what `extract` takes from it, in order.
async fn map_statuses<T>(endpoints: Vec<Endpoint>, extract: impl Fn(ClusterStatus) -> T) -> Result<Vec<T>> {
    let fetch = |endpoint: Endpoint| tokio::spawn(async move { endpoint.fetch_status().await });
    let statuses = futures::stream::iter(endpoints).map(fetch).buffered(POLL_CONCURRENCY);
    statuses.map(|status| Ok(extract(status??))).try_collect().await
}

fn is_fully_serving(status: &ClusterStatus, cluster: &Cluster) -> bool {
    status.count_serving_slots() >= cluster.options.session_count && status.pending_chains.is_empty()
}

async fn verify_records(testbed: &Testbed, options: &ClusterOptions, records: &[RequestRecord]) -> Result<()> {
    if records.is_empty() {
        return Ok(());
    }
    for record in records {
        let is_explicit = !matches!(record.outcome, Outcome::Truncated | Outcome::Malformed(_) | Outcome::TimedOut);
        ensure!(is_explicit, "the request to {} ended with {:?}", record.node, record.outcome);
        ensure!(record.fingerprints.len() <= 1, "the request to {} mixed {:?}", record.node, record.fingerprints);
    }
    let process_count = REFERENCE_PROCESS_COUNT.min(std::thread::available_parallelism()?.get());
    Reference::start_processes(testbed, options, process_count).await?.verify_records(records).await?;
    println!("exact: all {} requests equal the reference", records.len());
    Ok(())
}
