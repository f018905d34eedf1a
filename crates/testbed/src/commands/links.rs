//! `testbed links`: the accuracy and the cost of link measurement.

use anyhow::{Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_testbed::{Cluster, ClusterOptions, Testbed, TestbedOptions, find_sibling_binary, wait_until};
use layerpool_types::format_bit_rate;
use serde_json::Value;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The access links, in chain order. Each rate is the limit of two hops.
const MEGABITS_PER_SECOND: [u64; 8] = [10_000, 10_000, 10_000, 2_500, 1_000, 300, 100, 20];
const LAYER_COUNT: usize = 96;
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct LinksOptions {
    /// How long to count the probes of the idle cluster
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 300)]
    duration_seconds: u64,
    /// The layerpool executable [default: the one beside this program]
    #[arg(long, value_name = "FILE", default_value_os_t = find_sibling_binary(), hide_default_value = true)]
    binary: PathBuf,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_links(options: LinksOptions) -> Result<()> {
    let mut fleet = "switch = [{ name = 'core' }]\n".to_owned();
    for (index, rate) in MEGABITS_PER_SECOND.iter().enumerate() {
        fleet += &format!("[[machine]]\nname = 'host-{index}'\nbudget = '100 MB'\ncores = 2\n");
        fleet += &format!("links = [{{ to = 'core', rate = '{rate} Mbit/s' }}]\n");
    }
    let testbed = Testbed::create_for_fleet(fleet.parse::<Fleet>()?, &options.testbed)?;
    let layer_count = LAYER_COUNT / MEGABITS_PER_SECOND.len();
    let stages = testbed.fleet.machines.iter().map(|machine| (&machine.name, layer_count));
    let mut cluster_options = ClusterOptions::new(&options.binary, "synthetic:micro", 1, 512);
    cluster_options.creator_arguments.push(testbed.write_placement(stages)?);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &cluster_options).await?;
    let start = Instant::now();
    let observer = cluster.nodes[0].endpoint.clone();
    wait_until("every access link is measured", START_TIMEOUT, async || {
        let status: Value = observer.fetch_json("/cluster/status").await?;
        ensure!(
            (0..MEGABITS_PER_SECOND.len()).all(|index| status["members"][index]["link"].is_object()),
            "a member has no link estimate"
        );
        Ok(())
    })
    .await?;
    println!("every access link is measured after {:.1} s", start.elapsed().as_secs_f64());
    cluster.wait_until_serving(START_TIMEOUT).await?;

    tokio::time::sleep(Duration::from_secs(10)).await;
    let endpoints = cluster.list_endpoints();
    let fetch_statuses = || {
        futures::future::try_join_all(endpoints.iter().map(|endpoint| endpoint.fetch_json::<Value>("/cluster/status")))
    };
    let before = fetch_statuses().await?;
    tokio::time::sleep(Duration::from_secs(options.duration_seconds)).await;
    let after = fetch_statuses().await?;
    for (index, megabits) in MEGABITS_PER_SECOND.iter().enumerate() {
        let rate = megabits * 1_000_000;
        let hop_rate = rate.min(MEGABITS_PER_SECOND[(index + 1) % MEGABITS_PER_SECOND.len()] * 1_000_000);
        let read_number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
        let compute_ratio = |owner: &Value, rate: u64| read_number(&owner["link"]["bits_per_second"]) / rate as f64;
        let read_probe_bytes = |statuses: &[Value]| read_number(&statuses[index]["local"]["probe_bytes_sent"]);
        println!(
            "{}: access link measured at {:.2} of it, later {:.2}; hop of {} at {:.2}; probes use {:.3}%",
            format_bit_rate(rate),
            compute_ratio(&before[0]["members"][index], rate),
            compute_ratio(&after[0]["members"][index], rate),
            format_bit_rate(hop_rate),
            compute_ratio(&before[0]["chains"][0]["stages"][index], hop_rate),
            800.0 * (read_probe_bytes(&after) - read_probe_bytes(&before)) / (rate * options.duration_seconds) as f64,
        );
    }
    Ok(())
}
