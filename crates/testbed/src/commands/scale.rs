//! `testbed scale`: large clusters.

use anyhow::Result;
use layerpool_testbed::scale::{Phase, run_scale as run_phases, run_two_clusters};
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
    /// The layerpool executable [default: the one beside this program]
    #[arg(long, value_name = "FILE", default_value_os_t = find_sibling_binary(), hide_default_value = true)]
    binary: PathBuf,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_scale(options: ScaleOptions) -> Result<()> {
    let ScaleOptions { node_count, phases, two_clusters, binary, testbed } = options;
    match two_clusters {
        true => run_two_clusters(&binary, &testbed, node_count.into()).await,
        false => run_phases(&binary, &testbed, node_count.into(), &phases).await,
    }
}
