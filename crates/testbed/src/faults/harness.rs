//! A cluster under load whose every failure and report is recorded.

use super::checker::{Promise, Violation};
use super::disk::{Disk, copy_directory, list_shard_files};
use super::fleets::{LAYER_COUNT, Topology};
use super::history::{Checkpoint, History, OutageKind, Recorder, get_host_name};
use super::observer::{observe_node, record_plans};
use super::slots::count_required_slots;
use super::verdict::Verdict;
use crate::cluster::find_sibling_binary;
use crate::load::{
    ChatClient, LoadOptions, Outcome, RequestRecord, RunningLoad, create_single_turn_request, get_unix_time,
};
use crate::status::ClusterStatus;
use crate::{Cluster, ClusterOptions, Endpoint, Node, Testbed, TestbedOptions, synthesize_model, wait_until};
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

pub const CONTEXT_TOKENS: u32 = 1024;
/// From the end of a fault until every session has a slot and every node answers a request.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// A request without any event for this long has hung.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(120);
const DISK_BYTES: u64 = 400_000_000;
const DISK_BUDGET_BYTES: u64 = 300_000_000;
const MAX_LOAD_SECONDS: u64 = 4 * 3600;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The layers, the embedding, the head and the metadata.
const SHARD_COUNT: usize = LAYER_COUNT as usize + 3;

#[derive(Clone, Debug, clap::Args)]
pub struct HarnessOptions {
    /// The layerpool executable [default: the one beside this program]
    #[arg(long, value_name = "FILE", default_value_os_t = find_sibling_binary(), hide_default_value = true)]
    pub binary: PathBuf,
    /// The synthetic model that the clusters serve [default with --groups: divisible]
    #[arg(long, default_value = "sparse", default_value_if("forms_groups", "true", "divisible"))]
    #[arg(value_parser = ["sparse", "divisible", "indexed", "windowed", "compressed", "recurrent", "hybrid"])]
    pub preset: String,
    /// The draft model of the clusters, such as synthetic:sparse,layers=4
    #[arg(long, value_name = "SOURCE")]
    pub draft: Option<String>,
    /// Shortens the wired links, and makes the planner form groups wherever they fit
    #[arg(long = "groups")]
    pub forms_groups: bool,
    #[command(flatten)]
    pub testbed: TestbedOptions,
}

/// Node `i` runs on host `i`, unless a case has reordered the nodes. The last host is spare.
pub struct Harness {
    pub cluster: Cluster,
    pub recorder: Recorder,
    pub join_code: String,
    pub random: ChaCha8Rng,
    /// By host index.
    pub(super) disks: Vec<Disk>,
    /// The run fails unless some chain has had a group.
    pub(super) expects_groups: bool,
    loads: Vec<RunningLoad>,
    /// Single requests, which add themselves to the history.
    pub(super) requests: JoinSet<()>,
    observers: JoinSet<()>,
    pub testbed: Arc<Testbed>,
}

impl Harness {
    /// Prepares the hosts and disks, and starts no node.
    pub fn prepare_hosts(options: &HarnessOptions, topology: Topology) -> Result<Self> {
        std::fs::create_dir_all(&options.testbed.work_directory)?;
        let staging_directory = tempfile::tempdir_in(&options.testbed.work_directory)?;
        let staged_model = synthesize_model(&options.binary, &options.preset, staging_directory.path())?;
        let session_count = topology.get_session_count();
        let mut cluster_options = ClusterOptions::new(&options.binary, &staged_model, session_count, CONTEXT_TOKENS);
        let fleet = topology.build_fleet(&cluster_options, &options.preset, options.forms_groups)?;
        let testbed = Testbed::create_for_fleet(fleet, &options.testbed)?;
        cluster_options.model = testbed.get_directory().join("model.gguf").display().to_string();
        cluster_options.node_arguments.push(format!("--disk={DISK_BUDGET_BYTES}"));
        cluster_options.creator_arguments.extend(options.draft.iter().map(|source| format!("--draft={source}")));
        std::fs::rename(staged_model, &cluster_options.model)?;
        let machines = &testbed.fleet.machines;
        let disks = machines.iter().map(|machine| {
            Disk::mount_new_image(&testbed.get_directory().join(&machine.name).join("disk"), DISK_BYTES)
        });
        let budgets = machines.iter().map(|machine| (machine.name.clone(), machine.budget_bytes)).collect();
        let history = History { preset: options.preset.clone(), session_count, budgets, ..Default::default() };
        let disks = disks.collect::<Result<_>>()?;
        let mut cluster = Cluster::prepare_nodes(&testbed, &cluster_options, 0..machines.len() - 1)?;
        for node in cluster.nodes.iter_mut().filter(|_| options.forms_groups) {
            node.environment.push(("LAYERPOOL_GROUPS".to_owned(), "always".to_owned()));
        }
        Ok(Self {
            disks,
            cluster,
            expects_groups: options.forms_groups && !matches!(topology, Topology::Single | Topology::Wireless),
            recorder: Arc::new(history.into()),
            join_code: String::new(),
            random: ChaCha8Rng::seed_from_u64(testbed.seed),
            loads: Vec::new(),
            requests: JoinSet::new(),
            observers: JoinSet::new(),
            testbed,
        })
    }

    /// Starts all nodes and waits until they serve.
    pub async fn form_cluster(&mut self) -> Result<ClusterStatus> {
        self.start_creator().await?;
        self.cluster.start_remaining_nodes()?;
        self.wait_until_recovered().await
    }

    /// Starts the recording and the first node, whose snapshot predates every other node.
    pub async fn start_creator(&mut self) -> Result<()> {
        for node in &self.cluster.nodes {
            self.observers.spawn(observe_node(node.endpoint.clone(), self.recorder.clone()));
        }
        self.join_code = self.cluster.start_creator().await?;
        self.take_snapshot(0)
    }

    /// Starts one user for each session, spread over the nodes at `node_indices`.
    pub fn start_load(&mut self, node_indices: &[usize]) {
        let endpoints: Vec<_> = node_indices.iter().map(|&index| self.cluster.nodes[index].endpoint.clone()).collect();
        let options = LoadOptions {
            event_timeout_seconds: HANG_TIMEOUT.as_secs(),
            ..LoadOptions::new(self.get_session_count() as usize, MAX_LOAD_SECONDS)
        };
        self.loads.push(RunningLoad::start_users(&endpoints, &options, CONTEXT_TOKENS, self.random.random()));
    }

    /// Lets the users finish their requests, and adds those to the history.
    pub async fn stop_load(&mut self) {
        for load in std::mem::take(&mut self.loads) {
            let records = load.drain_requests().await;
            self.recorder.lock().requests.extend(records);
        }
        while self.requests.join_next().await.is_some() {}
    }

    /// Sends one request in the background. At each chunk of text, the receiver gets the id of its chain.
    pub fn send_request(
        &mut self,
        node_index: usize,
        prompt_bytes: usize,
        max_tokens: usize,
    ) -> tokio::sync::watch::Receiver<Option<String>> {
        let request = self.create_request(prompt_bytes, max_tokens);
        self.send_created_request(node_index, request)
    }

    /// As `send_request`.
    pub fn send_created_request(
        &mut self,
        node_index: usize,
        request: serde_json::Value,
    ) -> tokio::sync::watch::Receiver<Option<String>> {
        let client = ChatClient::new(&self.cluster.nodes[node_index].endpoint, HANG_TIMEOUT);
        let recorder = self.recorder.clone();
        let (progress, receiver) = tokio::sync::watch::channel(None);
        self.requests.spawn(async move {
            let send_chain_id =
                |record: &RequestRecord| _ = progress.send_replace(record.chains.last().map(|chain| chain.id.clone()));
            let record = client.observe_request(request, send_chain_id).await;
            recorder.lock().requests.push(record);
        });
        receiver
    }

    pub fn create_request(&mut self, prompt_bytes: usize, max_tokens: usize) -> serde_json::Value {
        let mut request = create_single_turn_request(prompt_bytes, max_tokens, self.random.random());
        request["logprobs"] = true.into();
        request
    }

    /// Sends a short request, and succeeds if it completes.
    pub async fn probe_node(&self, node_index: usize) -> Result<RequestRecord> {
        let client = ChatClient::new(&self.cluster.nodes[node_index].endpoint, HANG_TIMEOUT);
        let seed = self.recorder.lock().requests.len() + node_index;
        let record = client.record_request(create_single_turn_request(8, 2, seed as u32)).await;
        self.recorder.lock().requests.push(record.clone());
        ensure!(record.outcome == Outcome::Completed, "a request to {} ended with {:?}", record.node, record.outcome);
        Ok(record)
    }

    pub fn get_session_count(&self) -> u32 {
        self.cluster.options.session_count
    }

    pub fn add_note(&self, text: impl Into<String>) {
        self.recorder.lock().add_note(text);
    }

    pub fn get_host_name(&self, node_index: usize) -> &str {
        &self.cluster.nodes[node_index].endpoint.name
    }

    /// The index of the node on the host of the node that status calls `display_name`.
    pub fn find_node(&self, display_name: &str) -> Result<usize> {
        let is_match = |node: &Node| node.endpoint.name == get_host_name(display_name);
        self.cluster
            .nodes
            .iter()
            .position(is_match)
            .with_context(|| format!("status names an unknown node {display_name:?}"))
    }

    pub fn list_started_nodes(&self) -> Vec<usize> {
        (0..self.cluster.nodes.len()).filter(|&index| self.cluster.nodes[index].is_started()).collect()
    }

    pub fn kill_node(&mut self, node_index: usize) {
        self.recorder.lock().begin_outage(self.get_host_name(node_index), OutageKind::ApiDown);
        self.cluster.nodes[node_index].kill_process();
        self.recorder.lock().begin_outage(self.get_host_name(node_index), OutageKind::Halted);
    }

    /// Kills the nodes at the same moment, and discards their unsynced writes.
    pub fn cut_power(&mut self, node_indices: &[usize]) -> Result<()> {
        node_indices.iter().try_for_each(|&index| self.cluster.nodes[index].pause_process())?;
        node_indices.iter().try_for_each(|&index| self.get_disk(index).cut_power())?;
        node_indices.iter().for_each(|&index| self.kill_node(index));
        node_indices.iter().try_for_each(|&index| self.get_disk(index).restore_power())
    }

    /// Starts the nodes at the same moment, and waits until they answer HTTP.
    pub async fn start_nodes(&mut self, node_indices: &[usize]) -> Result<()> {
        for &index in node_indices {
            self.recorder.lock().end_outage(self.get_host_name(index), OutageKind::Halted);
            self.cluster.nodes[index].start_process()?;
        }
        for &index in node_indices {
            let node = &mut self.cluster.nodes[index];
            let check = async || {
                node.get_process()?.check_running()?;
                node.endpoint.fetch_status().await
            };
            wait_until("a restarted node answers", RECOVERY_TIMEOUT, check).await?;
            self.recorder.lock().end_outage(self.get_host_name(index), OutageKind::ApiDown);
        }
        Ok(())
    }

    pub fn pause_node(&mut self, node_index: usize) -> Result<()> {
        self.cluster.nodes[node_index].pause_process()?;
        self.recorder.lock().begin_outage(self.get_host_name(node_index), OutageKind::Halted);
        Ok(())
    }

    pub fn resume_node(&mut self, node_index: usize) -> Result<()> {
        self.recorder.lock().end_outage(self.get_host_name(node_index), OutageKind::Halted);
        self.cluster.nodes[node_index].resume_process()
    }

    pub(super) fn get_disk(&self, node_index: usize) -> &Disk {
        &self.disks[self.cluster.nodes[node_index].host_index]
    }

    pub(super) fn get_snapshot_path(&self, node_index: usize) -> PathBuf {
        self.cluster.nodes[node_index].host_directory.join("snapshot")
    }

    /// Copies a running node's data directory, as a file system snapshot would.
    pub fn take_snapshot(&mut self, node_index: usize) -> Result<()> {
        let snapshot_path = self.get_snapshot_path(node_index);
        let node = &mut self.cluster.nodes[node_index];
        node.pause_process()?;
        copy_directory(&node.data_directory, &snapshot_path)?;
        node.resume_process()
    }

    /// Sleeps while it samples memory. Fails if a node exits.
    pub async fn monitor_nodes(&mut self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        loop {
            self.cluster.check_processes()?;
            for node in self.cluster.nodes.iter_mut().filter(|node| node.is_started()) {
                let anonymous_bytes = node.measure_resources()?.anonymous_bytes;
                let mut history = self.recorder.lock();
                let peak_bytes = history.peak_memory_bytes.entry(node.endpoint.name.clone()).or_default();
                *peak_bytes = anonymous_bytes.max(*peak_bytes);
            }
            let Some(remaining) = deadline.checked_duration_since(Instant::now()) else { return Ok(()) };
            tokio::time::sleep(remaining.min(SAMPLE_INTERVAL)).await;
        }
    }

    /// Waits until all started nodes agree on the epoch and the leader, know each other as alive, report a slot for
    /// every session, and have each answered a request. Then records a checkpoint.
    pub async fn wait_until_recovered(&mut self) -> Result<ClusterStatus> {
        let check = async || {
            self.monitor_nodes(Duration::ZERO).await?;
            self.check_recovered().await
        };
        let checkpoint = wait_until("the cluster has recovered", RECOVERY_TIMEOUT, check).await?;
        self.add_note("recovered");
        self.recorder.lock().checkpoints.push(checkpoint.clone());
        Ok(checkpoint.status)
    }

    async fn check_recovered(&self) -> Result<Checkpoint> {
        let (time, indices) = (get_unix_time(), self.list_started_nodes());
        let endpoints = self.cluster.list_endpoints();
        let statuses = futures::future::try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await?;
        let first = statuses.first().context("no node is started")?.clone();
        for (&index, status) in indices.iter().zip(&statuses) {
            let is_recovered = status.leader.is_some()
                && (&status.leader, status.epoch) == (&first.leader, first.epoch)
                && status.count_alive_members() == indices.len()
                && status.count_serving_slots() >= count_required_slots(status, self.get_session_count())
                && status.pending_chains.is_empty();
            ensure!(is_recovered, "{} reports {}", self.get_host_name(index), status.describe_state());
        }
        let probes = futures::future::join_all(indices.iter().map(|&index| self.probe_node(index))).await;
        probes.into_iter().try_for_each(|result| result.map(drop))?;
        let budgets = self.cluster.nodes.iter().map(|node| (node.endpoint.name.clone(), node.budget_bytes)).collect();
        Ok(Checkpoint { time, status: first, budgets })
    }

    /// Waits until the disks of the nodes at `node_indices` together hold every shard.
    pub async fn wait_until_stored(&self, node_indices: &[usize]) -> Result<()> {
        let count_shards = async || {
            let paths =
                node_indices.iter().flat_map(|&index| list_shard_files(&self.cluster.nodes[index].data_directory));
            let count = paths.filter_map(|path| Some(path.file_name()?.to_owned())).collect::<BTreeSet<_>>().len();
            ensure!(count >= SHARD_COUNT, "nodes {node_indices:?} hold {count} of {SHARD_COUNT} shards");
            Ok(())
        };
        wait_until("background copying has finished", 2 * RECOVERY_TIMEOUT, count_shards).await
    }

    /// Ends the run, whose script returned `result`, checks the history, and writes it beside the logs.
    pub async fn finish_run(mut self, result: Result<()>) -> Result<Verdict> {
        let mut violations = Vec::new();
        if let Err(error) = result {
            self.add_note(format!("FAILED: {error:#}"));
            violations.push(Violation { promise: Promise::Recovery, detail: format!("{error:#}") });
        }
        self.stop_load().await;
        self.observers.shutdown().await;
        // A plan can commit and serve after the observers' last poll.
        let endpoints = self.cluster.list_endpoints();
        futures::future::join_all(endpoints.iter().map(|endpoint| record_plans(endpoint, &self.recorder))).await;
        self.cluster.nodes.iter_mut().for_each(Node::kill_process);
        let history = std::mem::take(&mut *self.recorder.lock());
        let mut chains = history.observations.iter().flat_map(|observation| &observation.status.chains);
        if self.expects_groups && chains.all(|chain| chain.stages.iter().all(|stage| stage.share.is_whole())) {
            violations.push(Violation { promise: Promise::Recovery, detail: "no chain has had a group".to_owned() });
        }
        let timeline_path = self.testbed.get_log_path("timeline");
        std::fs::write(&timeline_path, history.format_timeline())?;
        let mut verdict = Verdict::judge_history(&history, &self.testbed, &self.cluster.options).await?;
        verdict.violations.extend(violations);
        if !verdict.violations.is_empty() {
            std::fs::write(timeline_path.with_file_name("history.json"), serde_json::to_vec(&history)?)?;
        }
        Ok(verdict)
    }
}
