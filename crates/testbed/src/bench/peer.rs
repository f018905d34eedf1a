//! llama.cpp as the benchmark's peer: split over RPC workers, or whole in one server.

use crate::{ClusterOptions, CoreList, Endpoint, Network, Process, Testbed, wait_until};
use anyhow::{Context, Result};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

const RPC_PORT: u16 = 50052;
const START_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, clap::Args)]
pub struct PeerOptions {
    /// The directory with llama-server and ggml-rpc-server. Without it, only layerpool runs
    #[arg(long, value_name = "DIR")]
    pub peer_directory: Option<PathBuf>,
    /// A further argument for llama-server, which overrides the defaults (repeatable)
    #[arg(long = "peer-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub peer_arguments: Vec<String>,
}

/// A running llama-server with its workers.
pub struct PeerServer {
    pub endpoint: Endpoint,
    _processes: Vec<Process>,
}

impl PeerServer {
    /// Runs the server on the first host of `split`, and an RPC worker on each other. `split` lists (host index,
    /// layer count) in layer order.
    pub async fn start_distributed(
        testbed: &Testbed,
        peer: &PeerOptions,
        options: &ClusterOptions,
        split: &[(usize, usize)],
    ) -> Result<Self> {
        testbed.get_network()?;
        let (server_index, workers) = (split[0].0, &split[1..]);
        let (mut processes, mut addresses) = (Vec::new(), Vec::new());
        for &(host_index, _) in workers {
            let machine = &testbed.fleet.machines[host_index];
            let address = SocketAddr::from((Network::get_address(host_index, 0), RPC_PORT));
            let mut command = testbed.create_command(host_index, peer.find_program("ggml-rpc-server")?);
            command.args(["--host", &address.ip().to_string(), "--threads", &machine.core_count.to_string()]);
            processes.push(testbed.spawn_process(&mut command, &format!("rpc-{}", machine.name))?);
            let worker = testbed.create_endpoint(server_index, address);
            wait_until("an RPC worker listens", Duration::from_secs(30), async || Ok(worker.open_connection().await?))
                .await?;
            addresses.push(address.to_string());
        }
        // llama.cpp offloads the last layers, and counts the output head as one more.
        let mut layer_counts: Vec<_> = workers.iter().map(|worker| worker.1).collect();
        *layer_counts.last_mut().context("one host holds the whole model, so RPC has nothing to do")? += 1;
        let arguments = [
            ["--rpc".to_owned(), addresses.join(",")],
            ["--gpu-layers".to_owned(), layer_counts.iter().sum::<usize>().to_string()],
            ["--tensor-split".to_owned(), layer_counts.iter().map(usize::to_string).collect::<Vec<_>>().join(",")],
            ["--threads".to_owned(), testbed.fleet.machines[server_index].core_count.to_string()],
        ];
        let mut server = Self::start_server(
            testbed,
            peer,
            options,
            server_index,
            testbed.get_cores(server_index),
            arguments.as_flattened(),
        )
        .await?;
        server._processes.extend(processes);
        Ok(server)
    }

    /// Runs one server with the whole model on the cores of all wired hosts, whatever their budgets.
    pub async fn start_single(testbed: &Testbed, peer: &PeerOptions, options: &ClusterOptions) -> Result<Self> {
        let cores = testbed.merge_wired_cores();
        Self::start_server(
            testbed,
            peer,
            options,
            0,
            &cores,
            &["--threads".to_owned(), cores.get_indices().len().to_string()],
        )
        .await
    }

    async fn start_server(
        testbed: &Testbed,
        peer: &PeerOptions,
        options: &ClusterOptions,
        host_index: usize,
        cores: &CoreList,
        arguments: &[String],
    ) -> Result<Self> {
        let address = Testbed::allocate_loopback_address();
        let mut command = testbed.create_pinned_command(host_index, peer.find_program("llama-server")?, cores);
        command.args([
            "--model",
            &options.model,
            "--host",
            &address.ip().to_string(),
            "--port",
            &address.port().to_string(),
        ]);
        command.args(["--parallel", &options.session_count.to_string()]);
        command.args(["--ctx-size", &(options.session_count * options.context_tokens).to_string()]);
        command.args(["--fit", "off", "--flash-attn", "on", "--reasoning-format", "none", "--offline"]);
        // The fastest of the settings in `journal/benchmark.md`. This similarity gave more cache hits than the default.
        command.args(["--ubatch-size", "2048", "--slot-prompt-similarity", "0.5"]);
        let mut process = testbed.spawn_process(command.args(arguments).args(&peer.peer_arguments), "llama-server")?;
        let endpoint = testbed.create_endpoint(host_index, address);
        endpoint.wait_until_healthy(&mut process, START_TIMEOUT).await?;
        Ok(Self { endpoint, _processes: vec![process] })
    }
}

impl PeerOptions {
    fn find_program(&self, name: &str) -> Result<PathBuf> {
        Ok(self.peer_directory.as_ref().context("running llama.cpp needs --peer-directory")?.join(name))
    }
}
