//! `testbed up`: a serving cluster, and a command that uses it.

use super::DeploymentOptions;
use super::exec::HostCommand;
use anyhow::Result;
use layerpool_testbed::{Cluster, Network};

#[derive(clap::Args)]
pub struct UpOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// Change the first node's address after it has printed the join code, so that only discovery can find it
    #[arg(long)]
    stale_hint: bool,
    #[command(flatten)]
    command: HostCommand,
}

pub async fn run_up(options: UpOptions) -> Result<()> {
    let testbed = options.deployment.create_testbed()?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options.deployment.cluster, 0..testbed.fleet.machines.len())?;
    cluster.start_creator().await?;
    if options.stale_hint {
        testbed.get_network()?.change_address(0, Network::get_spare_address(0))?;
    }
    cluster.start_remaining_nodes()?;
    options.deployment.wait_until_serving(&mut cluster).await?;
    let node = &cluster.nodes[options.command.find_host(&testbed)?];
    options.command.run_on_host(&testbed, |command| {
        command.env("OPENAI_BASE_URL", format!("http://{}/v1", node.endpoint.address));
        command.env("LAYERPOOL_DATA_DIR", &node.data_directory);
    })?;
    cluster.check_processes()
}
