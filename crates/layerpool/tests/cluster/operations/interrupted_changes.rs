//! A long answer runs on a draining chain, and a stage restarts or freezes.

use super::{BUDGET, TIMEOUT, find_chain_member, model_changes};
use anyhow::{Context, Result, bail, ensure};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Testbed,
    load::{ChatClient, Outcome, RequestRecord, create_single_turn_request},
    status::ClusterStatus,
    wait_until,
};
use std::{process::Stdio, time::Duration};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

/// Shorter than every timeout after which the leader ends a drain.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(45);

struct DrainingCluster {
    cluster: Cluster,
    /// A stage of the draining chain other than the client's node.
    stage_index: usize,
    chunk_counts: watch::Receiver<usize>,
    answer: AbortOnDropHandle<RequestRecord>,
}

impl DrainingCluster {
    /// The model's chain fills all three nodes. `change` is the argument list of `model set`.
    async fn start_draining(change: &[&str]) -> Result<Self> {
        let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse,layers=12", 2, 32768);
        let testbed = Testbed::create_uniform(3, BUDGET, Isolation::Loopback)?;
        let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
        let status = cluster.wait_until_serving(TIMEOUT).await?;
        let stage_index = find_chain_member(&cluster, &status)?;
        Self::change_during_answer(cluster, stage_index, 0, change).await
    }

    /// The node with `command_index` runs `model set`.
    async fn change_during_answer(
        mut cluster: Cluster,
        stage_index: usize,
        command_index: usize,
        change: &[&str],
    ) -> Result<Self> {
        let (client, (sender, mut chunk_counts)) =
            (ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT), watch::channel(0));
        let mut request = create_single_turn_request(20, 30_000, 1);
        request["ignore_eos"] = true.into();
        let answer = AbortOnDropHandle::new(tokio::spawn(async move {
            client.observe_request(request, |record| _ = sender.send(record.chunk_times.len())).await
        }));
        chunk_counts.changed().await?;
        let mut command = cluster.nodes[command_index].create_cli_command(&[&["model", "set"], change].concat());
        let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        std::thread::spawn(move || process.wait());
        let is_draining = |status: &ClusterStatus| status.chains.iter().any(|chain| chain.state == "draining");
        cluster.wait_for_status("the chain drains", TIMEOUT, is_draining).await?;
        Ok(Self { cluster, stage_index, chunk_counts, answer })
    }

    /// Waits for more chunks than the buffers between the stages and the client can have held.
    async fn wait_for_resumption(&mut self) -> Result<()> {
        let expected_count = *self.chunk_counts.borrow() + 100;
        let has_resumed = async || {
            ensure!(*self.chunk_counts.borrow() >= expected_count, "it has too few chunks");
            Ok(())
        };
        tokio::select! {
            result = wait_until("the answer continues", RESUMPTION_TIMEOUT, has_resumed) => result,
            record = &mut self.answer => bail!("the answer ended with {:?}:\n{}", record?.outcome, self.cluster.nodes[0].read_log()?),
        }
    }

    async fn restart_stage(&mut self) -> Result<()> {
        self.cluster.nodes[self.stage_index].kill_process();
        self.cluster.nodes[self.stage_index].start_process()?;
        self.wait_for_resumption().await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pending_chain_yields_its_memory_to_the_draining_one() -> Result<()> {
    let mut draining = DrainingCluster::start_draining(&["--sessions=1", "--context=32704"]).await?;
    // The two chains race for the memory after each restart.
    for _ in 0..5 {
        draining.restart_stage().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_stage_reloads_the_chain_of_a_replaced_model() -> Result<()> {
    let mut draining =
        DrainingCluster::start_draining(&["synthetic:micro,layers=4", "--context=512", "--sessions=1"]).await?;
    draining.cluster.wait_for_status("plan 2 is active", TIMEOUT, |status| status.count_serving_slots() == 1).await?;
    draining.restart_stage().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_of_a_replaced_model_moves_to_its_standby() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse,layers=12", 2, 32768);
    let testbed = Testbed::create_uniform(4, BUDGET, Isolation::Loopback)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let is_covered = |status: &ClusterStatus| {
        !status.coverage.is_empty() && status.coverage.iter().all(|loss| loss.slot_count > 0 && loss.missing_bytes == 0)
    };
    let status = cluster.wait_for_status("each loss has a standby", TIMEOUT, is_covered).await?;
    let stage_index = find_chain_member(&cluster, &status)?;
    let change = ["synthetic:micro,layers=4", "--context=512", "--sessions=1"];
    let mut draining = DrainingCluster::change_during_answer(cluster, stage_index, 0, &change).await?;
    draining
        .cluster
        .wait_for_status("the new model serves", TIMEOUT, |status| status.count_serving_slots() == 1)
        .await?;
    draining.cluster.nodes[stage_index].kill_process();
    draining.wait_for_resumption().await?;
    draining.wait_for_resumption().await?;
    wait_until("the new model answers", TIMEOUT, async || super::check_answer(&draining.cluster.nodes[0]).await).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_outlasts_a_freeze_of_the_first_stage_that_drains_for_another_context() -> Result<()> {
    let mut draining = DrainingCluster::start_draining(&["--context=32704"]).await?;
    let status = draining.cluster.nodes[0].endpoint.fetch_status().await?;
    let index = draining.cluster.find_node(&status.chains[0].stages[0].node)?;
    draining.cluster.nodes[index].pause_process()?;
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    draining.cluster.nodes[index].resume_process()?;
    draining.wait_for_resumption().await?;
    draining.wait_for_resumption().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_stage_reopens_its_source_of_a_replaced_model() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
    // Only the second node has room for layers, and its source is their only copy.
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.nodes[0].extra_arguments.push("--disk=1MB".into());
    model_changes::start_serving(&mut cluster).await?;
    cluster.nodes[1].run_cli(&["model", "set", "synthetic:sparse,layers=12", "--context=32768"])?;
    let is_healthy = async || super::check_answer(&cluster.nodes[0]).await;
    wait_until("the first node answers", TIMEOUT, is_healthy).await?;
    let change = ["synthetic:micro,layers=4", "--context=512"];
    let mut draining = DrainingCluster::change_during_answer(cluster, 1, 1, &change).await?;
    model_changes::wait_for_served_source(&draining.cluster.nodes[1], change[0]).await?;
    draining.restart_stage().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_request_is_answered_by_the_new_model() -> Result<()> {
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse", 1, 32768);
    options.node_arguments.push("--extra-sessions=0".into());
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Loopback)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    // The answers that start on the old model outlast the test.
    let mut answers = tokio::task::JoinSet::new();
    for seed in 0..12 {
        let mut request = create_single_turn_request(20, 32_000, seed);
        request["ignore_eos"] = true.into();
        let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
        answers.spawn(async move { client.record_request(request).await });
    }
    let has_waiting_request = async || {
        let requests: serde_json::Value = cluster.nodes[1].endpoint.fetch_json("/cluster/requests").await?;
        ensure!(requests.to_string().contains(r#""queue_position":1"#), "{requests}");
        Ok(())
    };
    wait_until("a request waits", TIMEOUT, has_waiting_request).await?;
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro", "--context=256"])?;
    let outcome = answers.join_next().await.context("no request was sent")??.outcome;
    ensure!(outcome == Outcome::Completed, "{outcome:?}");
    Ok(())
}
