//! Measures what conversations and running answers lose to evictions, outages and replans.

mod conversation;
mod follow_ups;
mod interruptions;
mod sharing;
mod streams;
mod takeovers;

pub use conversation::{Conversation, wait_until_copied};
pub use streams::{
    OpenStream, complete_streams, convert_to_answers, create_checked_request, describe_resumption, start_streams,
};

use crate::faults::Disk;
use crate::load::{ChatClient, RequestRecord};
use crate::{Cluster, status::ClusterStatus};
use anyhow::{Context, Result};
use serde_json::Value;
use std::time::Duration;

/// Above a cold prefill or a load of real-size layers on one core.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// A follow-up after eviction, a restart of one stage and of all, a drain, and the loss of a stage. Needs a spare
    FollowUps,
    /// Simultaneous requests with one prefix
    SharedPrefix,
    /// Each stage in turn is frozen as soon as every slot streams
    Freeze,
    /// Each stage in turn is killed as soon as every slot streams
    Restart,
    /// A stage restarts in the middle of a prefill
    InterruptedPrefill,
    /// The chain is replaced in the middle of an answer, which is then retried. Needs a spare
    Retry,
    /// A stage is drained at the start of an answer. Needs a spare
    Drain,
    /// A stage loses power while every slot streams after a long prompt. Needs a spare, and namespaces
    Takeover,
    /// The same, and the spare's disk is full during the prefills
    TakeoverAfterFullDisk,
    /// One user holds every slot, and another asks one line
    Preemption,
    /// 40 people with long conversations, a few far busier than the rest
    WorkingDay,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioSizes {
    /// The length of a long prompt
    #[arg(long, value_name = "N", default_value_t = 3000)]
    pub prompt_tokens: usize,
    /// The length of a long answer
    #[arg(long, value_name = "N", default_value_t = 400)]
    pub answer_tokens: usize,
    /// How long a frozen or killed stage stays away
    #[arg(long = "outage", value_name = "SECONDS", default_value_t = 30)]
    pub outage_seconds: u64,
    /// The requests of the working day
    #[arg(long = "turns", value_name = "N", default_value_t = 400)]
    pub turn_count: usize,
}

/// Clients use the first node, unless that is the one to fail.
pub struct Experiment<'a> {
    cluster: &'a mut Cluster,
    /// By node. Only `Scenario::TakeoverAfterFullDisk` needs them.
    disks: Vec<Disk>,
    sizes: ScenarioSizes,
    last_seed: u32,
    records: Vec<RequestRecord>,
}

impl<'a> Experiment<'a> {
    pub fn new(cluster: &'a mut Cluster, disks: Vec<Disk>, sizes: ScenarioSizes) -> Self {
        Self { last_seed: (cluster.testbed.seed as u32) << 16, cluster, disks, sizes, records: Vec::new() }
    }

    /// Prints what it measures.
    pub async fn run_scenario(&mut self, scenario: Scenario) -> Result<()> {
        match scenario {
            Scenario::FollowUps => self.time_follow_ups().await,
            Scenario::SharedPrefix => self.time_shared_prefix().await,
            Scenario::Freeze | Scenario::Restart => self.time_outages(scenario).await,
            Scenario::InterruptedPrefill => self.time_interrupted_prefill().await,
            Scenario::Retry => self.time_retry().await,
            Scenario::Drain => self.time_drain().await,
            Scenario::Takeover => self.time_takeover(false).await,
            Scenario::TakeoverAfterFullDisk => self.time_takeover(true).await,
            Scenario::Preemption => self.time_preemption().await,
            Scenario::WorkingDay => self.run_working_day().await,
        }
    }

    pub fn into_answers(self) -> Vec<RequestRecord> {
        convert_to_answers(self.records)
    }

    fn create_client(&self) -> ChatClient {
        ChatClient::new(&self.cluster.nodes[0].endpoint, STEP_TIMEOUT)
    }

    fn draw_seed(&mut self) -> u32 {
        self.last_seed += 1;
        self.last_seed
    }

    fn create_request(&mut self, prompt_bytes: usize, max_tokens: usize) -> Value {
        create_checked_request(prompt_bytes, max_tokens, self.draw_seed())
    }

    /// Returns the time to the first token.
    async fn time_request(&mut self, request: Value) -> Result<f64> {
        let record = self.create_client().complete_request(request).await?;
        self.records.push(record.clone());
        record.get_time_to_first_token().context("the answer has no text")
    }

    fn open_stream(&self, request: Value) -> OpenStream {
        OpenStream::send_request(&self.cluster.nodes[0].endpoint, request)
    }

    fn draw_seeds(&mut self, count: u32) -> Vec<u32> {
        (0..count).map(|_| self.draw_seed()).collect()
    }

    async fn wait_until_serving(&mut self) -> Result<ClusterStatus> {
        self.cluster.wait_until_serving(STEP_TIMEOUT).await
    }

    async fn select_stage(&mut self) -> Result<usize> {
        let status = self.wait_until_serving().await?;
        let mut names = status.list_serving_chains().flat_map(|chain| &chain.stages).map(|stage| &stage.node);
        let name =
            names.find(|&name| *name != self.cluster.nodes[0].name).context("the first node is the only stage")?;
        self.cluster.find_node(name)
    }

    async fn restart_nodes(&mut self, node_indices: impl IntoIterator<Item = usize>) -> Result<ClusterStatus> {
        node_indices.into_iter().for_each(|index| self.cluster.nodes[index].kill_process());
        self.cluster.start_remaining_nodes()?;
        self.wait_until_serving().await
    }

    /// Kills a stage and waits until a new chain serves. Returns the time at which the first node saw its plan.
    async fn replace_stage(&mut self, node_index: usize) -> Result<f64> {
        let epoch = self.wait_until_serving().await?.epoch;
        self.cluster.nodes[node_index].kill_process();
        let is_decided = |status: &ClusterStatus| status.epoch > epoch || !status.pending_chains.is_empty();
        self.cluster.wait_for_status("a repair is committed", STEP_TIMEOUT, is_decided).await?;
        let decision_time = crate::load::get_unix_time();
        self.wait_until_serving().await.map(|_| decision_time)
    }
}
