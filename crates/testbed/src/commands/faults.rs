//! `testbed faults` and `testbed cases`: several clusters at once, each with its own verdict.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use layerpool_testbed::faults::{CampaignOptions, Case, Harness, HarnessOptions, Topology, Verdict, run_campaign};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::runtime::Handle;

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    harness: HarnessOptions,
    /// The number of clusters that run at the same time
    #[arg(long = "parallel", value_name = "N", default_value_t = 1)]
    parallel_count: usize,
}

#[derive(clap::Args)]
pub struct FaultsOptions {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    campaign: CampaignOptions,
    /// The number of clusters. Cluster N uses the seed --seed + N
    #[arg(long = "clusters", value_name = "N", default_value_t = 1)]
    cluster_count: u64,
    /// The fleets that the clusters use in turn, separated by commas
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "mixed,tight,replicas,triple,mixed,wireless,spacious,pair,mixed,single,short"
    )]
    topologies: Vec<Topology>,
}

#[derive(clap::Args)]
pub struct CasesOptions {
    #[command(flatten)]
    run: RunOptions,
    /// [default: all but soak]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The length of the case `soak`
    #[arg(long, value_name = "MINUTES", default_value_t = 30)]
    soak_minutes: u64,
}

pub fn run_faults(options: FaultsOptions) -> Result<()> {
    let all_counts = Mutex::new(BTreeMap::<String, usize>::new());
    let first_seed = options.run.harness.testbed.seed;
    let jobs = (first_seed..).zip(options.topologies.iter().cycle()).take(options.cluster_count as usize);
    let jobs = jobs.map(|(seed, &topology)| Job { name: format!("{topology:?}-{seed}"), seed, topology, input: () });
    let result = run_jobs(&options.run, jobs.collect(), async |harness, ()| {
        let mut counts = BTreeMap::new();
        let result = run_campaign(harness, &options.campaign, &mut counts).await;
        counts.into_iter().for_each(|(label, count)| *all_counts.lock().entry(label).or_default() += count);
        result.map(|()| format!("{} faults", options.campaign.fault_count))
    });
    println!("faults: {:?}", all_counts.lock());
    result
}

pub fn run_cases(mut options: CasesOptions) -> Result<()> {
    if options.cases.is_empty() {
        options.cases = Case::value_variants().iter().copied().filter(|&case| case != Case::Soak).collect();
    }
    let (seed, soak_duration) = (options.run.harness.testbed.seed, Duration::from_secs(60 * options.soak_minutes));
    let jobs = options.cases.iter().map(|&case| Job {
        name: format!("{case:?}"),
        seed,
        topology: case.get_topology(),
        input: case,
    });
    run_jobs(&options.run, jobs.collect(), async |harness, case| case.run_script(harness, soak_duration).await)
}

struct Job<T> {
    name: String,
    seed: u64,
    topology: Topology,
    input: T,
}

/// Scripts make blocking calls, so each runs on a thread of its own while the runtime's workers record.
fn run_jobs<T: Send>(
    options: &RunOptions,
    jobs: Vec<Job<T>>,
    script: impl AsyncFn(&mut Harness, T) -> Result<String> + Sync,
) -> Result<()> {
    let (remaining, total, runtime) = (Mutex::new(jobs.into_iter()), Mutex::new(Verdict::default()), Handle::current());
    let run_job = async |job: Job<T>| {
        let mut harness_options = options.harness.clone();
        harness_options.testbed.seed = job.seed;
        harness_options.testbed.log_directory.iter_mut().for_each(|directory| directory.push(&job.name));
        let mut harness = Harness::prepare_hosts(&harness_options, job.topology)?;
        let result = script(&mut harness, job.input).await;
        let summary = result.as_ref().cloned().unwrap_or_default();
        let verdict = harness.finish_run(result.map(drop)).await?;
        println!(
            "{} {}: {summary}\n  {verdict}",
            if verdict.violations.is_empty() { "PASSED" } else { "FAILED" },
            job.name
        );
        total.lock().merge_verdict(verdict);
        anyhow::Ok(())
    };
    let run_remaining_jobs = || {
        while let Some(job) = { remaining.lock().next() } {
            runtime.block_on(run_job(job))?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..options.parallel_count.max(1)).map(|_| scope.spawn(run_remaining_jobs)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a script panicked"))
    })?;
    let total = total.into_inner();
    println!("total: {}", total.to_string().lines().next().unwrap_or_default());
    ensure!(total.violations.is_empty(), "{} violations", total.violations.len());
    Ok(())
}
