//! A layerpool cluster on the hosts of a testbed.

use crate::status::ClusterStatus;
use crate::{Endpoint, Node, Testbed, wait_until};
use anyhow::{Context, Result, ensure};
use layerpool_types::parse_size;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

const INVITE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterOptions {
    /// The layerpool executable [default: the one beside this program]
    #[arg(long, value_name = "FILE", default_value_os_t = find_sibling_binary(), hide_default_value = true)]
    pub binary: PathBuf,
    /// The model, as `layerpool up --model` takes it
    #[arg(long, value_name = "SOURCE")]
    pub model: String,
    /// The number of concurrent sessions to plan for
    #[arg(long = "sessions", value_name = "N", default_value_t = 6)]
    pub session_count: u32,
    /// The context of each session
    #[arg(long = "context", value_name = "TOKENS", default_value_t = 4096)]
    pub context_tokens: u32,
    /// Limit each node with a cgroup to its budget plus this size
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory_overhead_limit: Option<u64>,
    /// A further argument for the `up` command that creates the cluster (repeatable)
    #[arg(long = "creator-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub creator_arguments: Vec<String>,
    /// A further argument for every `up` command (repeatable)
    #[arg(long = "node-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub node_arguments: Vec<String>,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, model: impl Into<String>, session_count: u32, context_tokens: u32) -> Self {
        Self {
            binary: binary.into(),
            model: model.into(),
            session_count,
            context_tokens,
            memory_overhead_limit: None,
            creator_arguments: Vec::new(),
            node_arguments: Vec::new(),
        }
    }
}

pub fn find_sibling_binary() -> PathBuf {
    std::env::current_exe().unwrap_or_default().with_file_name("layerpool")
}

pub struct Cluster {
    /// The first node creates the cluster.
    pub nodes: Vec<Node>,
    pub options: ClusterOptions,
    pub testbed: Arc<Testbed>,
}

impl Cluster {
    /// Starts a node on every host of `testbed`. They may not be serving yet.
    pub async fn start_on_all_hosts(testbed: &Arc<Testbed>, options: &ClusterOptions) -> Result<Self> {
        let mut cluster = Self::prepare_nodes(testbed, options, 0..testbed.fleet.machines.len())?;
        cluster.start_creator().await?;
        cluster.start_remaining_nodes()?;
        Ok(cluster)
    }

    /// Prepares nodes on the hosts `host_indices`, so that the caller can adjust them before it starts them.
    pub fn prepare_nodes(
        testbed: &Arc<Testbed>,
        options: &ClusterOptions,
        host_indices: impl IntoIterator<Item = usize>,
    ) -> Result<Self> {
        let nodes = host_indices.into_iter().map(|host_index| Node::prepare_on_host(testbed, host_index, options));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        let creator = nodes.first_mut().context("a cluster needs at least one host")?;
        creator.role_arguments = vec![
            "--new".to_owned(),
            format!("--model={}", options.model),
            format!("--sessions={}", options.session_count),
            format!("--context={}", options.context_tokens),
        ];
        creator.role_arguments.extend(options.creator_arguments.clone());
        Ok(Self { nodes, options: options.clone(), testbed: testbed.clone() })
    }

    /// Makes the nodes report disks that are too slow to read experts from. Call it before they start.
    pub fn prevent_paging(&mut self) {
        for node in &mut self.nodes {
            node.environment.push(("LAYERPOOL_DISK_READ_RATE".to_owned(), "1000".to_owned()));
        }
    }

    /// Starts the first node, gives its join code to the other nodes, and returns that code.
    pub async fn start_creator(&mut self) -> Result<String> {
        let creator = &mut self.nodes[0];
        creator.start_process()?;
        let fetch_code = async || creator.get_process()?.check_running().and_then(|()| creator.run_cli(&["invite"]));
        let join_code = wait_until("the first node prints a join code", INVITE_TIMEOUT, fetch_code).await?;
        self.set_join_code(1.., join_code.trim());
        Ok(join_code.trim().to_owned())
    }

    /// Makes the nodes at `node_indices` start with `--join join_code`.
    pub fn set_join_code(&mut self, node_indices: std::ops::RangeFrom<usize>, join_code: &str) {
        for node in &mut self.nodes[node_indices] {
            node.role_arguments = vec![format!("--join={join_code}")];
        }
    }

    /// Starts every node that is not started.
    pub fn start_remaining_nodes(&mut self) -> Result<()> {
        self.nodes.iter_mut().filter(|node| !node.is_started()).try_for_each(Node::start_process)
    }

    pub fn find_node(&self, name: &str) -> Result<usize> {
        self.nodes.iter().position(|node| node.name == name).with_context(|| format!("no node is named {name:?}"))
    }

    /// The endpoints of the started nodes.
    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        self.nodes.iter().filter(|node| node.is_started()).map(|node| node.endpoint.clone()).collect()
    }

    /// Fails if the process of a started node has exited.
    pub fn check_processes(&mut self) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.is_started()) {
            node.get_process()?.check_running().with_context(|| format!("node {} is not running", node.name))?;
        }
        Ok(())
    }

    /// Polls the status of the first started node until `is_expected` holds. Fails at once if a node exits.
    pub async fn wait_for_status(
        &mut self,
        description: &str,
        timeout: Duration,
        is_expected: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let check = async || {
            self.check_processes()?;
            let observer = self.nodes.iter().find(|node| node.is_started()).context("no node is started")?;
            let status = observer.endpoint.fetch_status().await?;
            ensure!(is_expected(&status), "{} reports {}", observer.name, status.describe_state());
            Ok(status)
        };
        wait_until(description, timeout, check).await
    }

    /// Waits until all started nodes are alive and healthy, every session has a slot, and no chain is pending.
    pub async fn wait_until_serving(&mut self, timeout: Duration) -> Result<ClusterStatus> {
        let deadline = Instant::now() + timeout;
        let (endpoints, session_count) = (self.list_endpoints(), self.options.session_count);
        let is_serving = |status: &ClusterStatus| {
            status.count_alive_members() >= endpoints.len()
                && status.count_serving_slots() >= session_count
                && status.pending_chains.is_empty()
        };
        let status = self.wait_for_status("the cluster serves every session", timeout, is_serving).await?;
        for endpoint in &endpoints {
            let remaining = deadline.saturating_duration_since(Instant::now());
            wait_until("every node is healthy", remaining, async || endpoint.check_health().await).await?;
        }
        Ok(status)
    }
}
