//! `testbed scale`: large clusters.

use anyhow::Result;
use layerpool_testbed::scale::{Phase, run_first_load, run_scale as run_phases, run_two_clusters};
use layerpool_testbed::{TestbedOptions, find_sibling_binary};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct ScaleOptions {
    /// The number of nodes
    #[arg(long = "nodes", value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u16).range(14..=4000))]
    node_count: u16,
    /// What to do once the cluster has formed
    #[arg(long, value_enum, value_delimiter = ',', num_args = 0.., default_value = "idle,interfaces,load,one-death,mass-death,switch-cut,churn")]
    phases: Vec<Phase>,
    /// Instead, divide the nodes between two clusters and check that they stay apart
    #[arg(long, conflicts_with = "phases")]
    two_clusters: bool,
    /// Instead, time the first load of 422 MB on links of 100 Mbit/s, behind three uplinks of this rate
    #[arg(long = "first-load", value_name = "MBIT_PER_SECOND", conflicts_with_all = ["phases", "two_clusters"])]
    uplink_megabits: Option<u32>,
    /// The layerpool executable [default: the one beside this program]
    #[arg(long, value_name = "FILE", default_value_os_t = find_sibling_binary(), hide_default_value = true)]
    binary: PathBuf,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_scale(options: ScaleOptions) -> Result<()> {
    let ScaleOptions { node_count, phases, two_clusters, uplink_megabits, binary, testbed } = options;
    match uplink_megabits {
        Some(rate) => run_first_load(&binary, &testbed, node_count.into(), rate).await,
        None if two_clusters => run_two_clusters(&binary, &testbed, node_count.into()).await,
        None => run_phases(&binary, &testbed, node_count.into(), &phases).await,
    }
}
