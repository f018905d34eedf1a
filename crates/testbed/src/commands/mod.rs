//! One module for each subcommand, and the options that they share.

pub mod bench;
pub mod chat;
pub mod durability;
pub mod exec;
pub mod failover;
pub mod faults;
pub mod links;
pub mod load;
pub mod measure;
pub mod placement;
pub mod record;
pub mod scale;
pub mod speculation;
pub mod takeover;
pub mod up;

use anyhow::{Context, Result};
use layerpool_fleet::Fleet;
use layerpool_testbed::{Cluster, ClusterOptions, Endpoint, Testbed, TestbedOptions, divide_cores};
use layerpool_types::parse_size;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[derive(clap::Args)]
pub struct FleetOptions {
    /// The fleet file [default: the studio]
    #[arg(long = "fleet", value_name = "FILE")]
    fleet_path: Option<PathBuf>,
    /// Divide each machine's cores by this number, rounding up
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    core_divisor: u32,
    #[command(flatten)]
    pub testbed: TestbedOptions,
}

impl FleetOptions {
    pub fn read_fleet(&self) -> Result<Fleet> {
        let mut fleet = match &self.fleet_path {
            Some(path) => {
                std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.parse()?
            }
            None => Fleet::load_studio(),
        };
        divide_cores(&mut fleet, self.core_divisor);
        Ok(fleet)
    }
}

/// The nodes of a cluster that runs on other machines.
#[derive(clap::Args)]
pub struct RemoteOptions {
    /// The API of each node. Users are spread over the nodes in this order
    #[arg(value_name = "HOST:PORT", required = true)]
    addresses: Vec<String>,
    /// The bearer key of the nodes' API
    #[arg(long, value_name = "KEY", env = "LAYERPOOL_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
}

impl RemoteOptions {
    pub fn resolve_endpoints(&self) -> Result<Vec<Endpoint>> {
        let resolve_endpoint = |text: &String| {
            let mut addresses = text.to_socket_addrs().with_context(|| format!("cannot resolve {text}"))?;
            let address = addresses.find(SocketAddr::is_ipv4).with_context(|| format!("{text} has no IPv4 address"))?;
            Ok(Endpoint { name: text.clone(), address, namespace: None, api_key: self.api_key.clone() })
        };
        self.addresses.iter().map(resolve_endpoint).collect()
    }
}

/// A fleet whose budgets are scaled to a model, and the cluster to start on it.
#[derive(clap::Args)]
pub struct DeploymentOptions {
    #[command(flatten)]
    pub fleet: FleetOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// Scale the fleet's budgets to a model of this size [default: the size of the --model file]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    model_size: Option<u64>,
    /// Add this to each scaled budget, for buffers that shrink less than the weights
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    extra_budget: u64,
    /// The longest wait until the cluster serves
    #[arg(long = "start-timeout", value_name = "SECONDS", default_value_t = 300)]
    start_timeout_seconds: u64,
}

impl DeploymentOptions {
    pub fn create_testbed(&self) -> Result<Arc<Testbed>> {
        let mut fleet = self.fleet.read_fleet()?;
        let model_bytes = match self.model_size {
            Some(model_bytes) => model_bytes,
            None if fleet.model_bytes.is_none() => 0,
            None => (std::fs::metadata(&self.cluster.model).map(|metadata| metadata.len())).with_context(|| {
                format!("cannot read the size of --model {}; pass --model-size", self.cluster.model)
            })?,
        };
        fleet.scale_budgets(model_bytes, self.extra_budget);
        Testbed::create_for_fleet(fleet, &self.fleet.testbed)
    }

    /// Waits until `cluster` serves, and prints its placement.
    pub async fn wait_until_serving(&self, cluster: &mut Cluster) -> Result<()> {
        let start = Instant::now();
        let status = cluster.wait_until_serving(Duration::from_secs(self.start_timeout_seconds)).await?;
        eprintln!("after {:.1} s: {}", start.elapsed().as_secs_f64(), status.describe_state());
        Ok(())
    }
}
