//! Ctrl-C and `leave` finish the open requests and refuse new ones before the process exits.

use super::{TIMEOUT, check_answer};
use anyhow::{Context, Result, ensure};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Node, Process, Testbed,
    load::{ChatClient, LoadOptions, Outcome, RequestRecord, RunningLoad, create_single_turn_request},
    wait_until,
};
use std::{
    process::{ExitStatus, Stdio},
    time::Duration,
};
use tokio::{sync::watch, task::JoinHandle};

const CONTEXT_TOKENS: u32 = 2048;

/// The model and its cache take 230 MB.
fn prepare_cluster(budgets: &[u64]) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse", 2, CONTEXT_TOKENS);
    let testbed = Testbed::create_uniform(budgets.len(), "1 GB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..budgets.len())?;
    cluster.nodes.iter_mut().zip(budgets).for_each(|(node, budget_bytes)| node.budget_bytes = *budget_bytes);
    // One node of a pair would otherwise replace the chain.
    cluster.prevent_paging();
    Ok(cluster)
}

async fn start_nodes(mut cluster: Cluster) -> Result<Cluster> {
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

async fn start_pair(budgets: [u64; 2]) -> Result<Cluster> {
    start_nodes(prepare_cluster(&budgets)?).await
}

/// Node 1 holds no layers.
async fn start_with_gateway() -> Result<Cluster> {
    start_pair([400_000_000, 5_000_000]).await
}

/// Returns once the stream, which takes many seconds, has its first text.
async fn start_long_stream(node: &Node) -> Result<JoinHandle<RequestRecord>> {
    let (client, (sender, mut has_text)) = (ChatClient::new(&node.endpoint, TIMEOUT), watch::channel(false));
    let request = create_single_turn_request(20, 1900, 1);
    let task = tokio::spawn(async move { client.observe_request(request, |_| _ = sender.send(true)).await });
    has_text.wait_for(|has_text| *has_text).await?;
    Ok(task)
}

async fn wait_for_refusal(node: &Node) -> Result<()> {
    let is_refused = async || {
        let outcome =
            ChatClient::new(&node.endpoint, TIMEOUT).record_request(create_single_turn_request(20, 1, 2)).await.outcome;
        let is_refused =
            matches!(&outcome, Outcome::Refused { status: 503, message } if message.contains("shutting down"));
        is_refused.then_some(()).with_context(|| format!("the outcome is {outcome:?}"))
    };
    wait_until("the node refuses new requests", TIMEOUT / 6, is_refused).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leave_finishes_the_streams_of_its_clients() -> Result<()> {
    let mut cluster = start_with_gateway().await?;
    let stream = start_long_stream(&cluster.nodes[1]).await?;
    cluster.nodes[1].run_cli(&["leave"])?;
    assert_eq!(stream.await?.outcome, Outcome::Completed);
    cluster.nodes[1].wait_for_clean_exit(TIMEOUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_cancels_an_interrupt_or_leave_that_waits_for_a_stream() -> Result<()> {
    let mut cluster = start_with_gateway().await?;
    let node = &mut cluster.nodes[1];
    let stream = start_long_stream(node).await?;
    node.interrupt_process()?;
    wait_for_refusal(node).await?;
    ensure!(node.endpoint.check_health().await.is_err(), "a node that refuses requests is healthy");
    node.run_cli(&["resume"])?;
    wait_until("the node answers again", TIMEOUT, async || check_answer(node).await).await?;
    stream.abort();

    let stream = start_long_stream(node).await?;
    let mut leave = node.create_cli_command(&["leave"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    wait_for_refusal(node).await?;
    node.run_cli(&["resume"])?;
    assert!(!leave.wait()?.success());
    stream.abort();
    check_answer(node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupt_of_a_needed_stage_finishes_other_streams_and_exits_under_load() -> Result<()> {
    let mut cluster = start_pair([160_000_000; 2]).await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let index = cluster.find_node(&status.chains[0].stages[1].node)?;
    let gateway = &cluster.nodes[1 - index];
    let stream = start_long_stream(gateway).await?;
    let load_options = LoadOptions::new(2, 2 * TIMEOUT.as_secs());
    let load = RunningLoad::start_users(std::slice::from_ref(&gateway.endpoint), &load_options, 512, 1);
    cluster.nodes[index].interrupt_process()?;
    cluster.nodes[index].wait_for_clean_exit(TIMEOUT).await?;
    assert_eq!(stream.await?.outcome, Outcome::Completed);
    // The refused requests then end without their timeout.
    cluster.nodes[index].start_process()?;
    for record in load.drain_requests().await.iter().filter(|record| !record.text.is_empty()) {
        assert!(record.outcome == Outcome::Completed && record.outage_notice_time.is_none(), "{:?}", record.outcome);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_node_leaves_while_the_only_voter_is_off() -> Result<()> {
    let mut cluster = start_with_gateway().await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    assert_eq!(status.voters, ["node-0"]);
    let member = status.members.iter().find(|member| member.name == "node-1").context("node-1 is no member")?;
    let expected = format!("Run `layerpool remove {:.12} --keep-keys`", member.id);
    cluster.nodes[0].kill_process();
    let node = &mut cluster.nodes[1];
    node.run_cli(&["pause"])?;
    assert!(format!("{:#}", node.run_cli(&["leave"]).unwrap_err()).contains(&expected));
    node.wait_for_clean_exit(TIMEOUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_member_refuses_to_leave_and_names_the_remedy() -> Result<()> {
    let cluster = start_nodes(prepare_cluster(&[400_000_000])?).await?;
    let message = format!("{:#}", cluster.nodes[0].run_cli(&["leave"]).unwrap_err());
    assert!(message.contains("stop the node and delete") && !message.contains("pause first"), "{message}");
    check_answer(&cluster.nodes[0]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_member_reports_no_contact_error() -> Result<()> {
    let mut cluster = start_pair([5_000_000, 400_000_000]).await?;
    cluster.nodes[0].run_cli(&["leave"])?;
    cluster.nodes[0].wait_for_clean_exit(TIMEOUT).await?;
    let node = &mut cluster.nodes[1];
    node.kill_process();
    node.start_process()?;
    wait_until("the node answers again", TIMEOUT, async || check_answer(node).await).await?;
    let warnings = node.endpoint.fetch_status().await?.warnings;
    assert!(!warnings.concat().contains("no other member has been reached"), "{warnings:?}");
    Ok(())
}

/// Sends Ctrl-C to the last of two needed stages during a stream. Returns the indexes of both stages' nodes.
async fn interrupt_last_stage() -> Result<(Cluster, [usize; 2], JoinHandle<RequestRecord>)> {
    let mut cluster = start_pair([160_000_000; 2]).await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let index = cluster.find_node(&status.chains[0].stages[1].node)?;
    let stream = start_long_stream(&cluster.nodes[1 - index]).await?;
    cluster.nodes[index].interrupt_process()?;
    Ok((cluster, [1 - index, index], stream))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_stage_waits_for_a_stream_whose_first_stage_is_frozen() {
    let (mut cluster, [first_index, last_index], _stream) = interrupt_last_stage().await.unwrap();
    cluster.nodes[first_index].pause_process().unwrap();
    // A stream waits for an absent stage for a minute.
    let has_exited = cluster.nodes[last_index].wait_for_clean_exit(Duration::from_secs(55)).await.is_ok();
    assert!(!has_exited);
    cluster.nodes[last_index].wait_for_clean_exit(TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_nodes_are_unhealthy_while_an_interrupted_stage_refuses_requests() {
    let (mut cluster, [first_index, last_index], stream) = interrupt_last_stage().await.unwrap();
    let is_unhealthy = async || {
        ensure!(cluster.nodes[first_index].endpoint.check_health().await.is_err() && !stream.is_finished());
        Ok(())
    };
    let result = wait_until("the first node is unhealthy", Duration::from_secs(12), is_unhealthy).await;
    result.unwrap();
    let name = cluster.nodes[last_index].name.clone();
    let status = cluster.nodes[first_index].endpoint.fetch_status().await.unwrap();
    assert!(status.explanation.contains(&format!("{name} exits")), "{}", status.explanation);
    cluster.nodes[last_index].run_cli(&["resume"]).unwrap();
    cluster.wait_until_serving(TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_stage_finishes_a_stream_whose_first_stage_restarts() -> Result<()> {
    let mut cluster = start_nodes(prepare_cluster(&[160_000_000, 160_000_000, 5_000_000])?).await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let [first_index, last_index] = [0, 1].map(|index| cluster.find_node(&status.chains[0].stages[index].node));
    let (first_index, last_index) = (first_index?, last_index?);
    let stream = start_long_stream(&cluster.nodes[2]).await?;
    cluster.nodes[last_index].interrupt_process()?;
    wait_for_refusal(&cluster.nodes[last_index]).await?;
    cluster.nodes[first_index].kill_process();
    cluster.nodes[first_index].start_process()?;
    assert_eq!(stream.await?.outcome, Outcome::Completed);
    cluster.nodes[last_index].wait_for_clean_exit(TIMEOUT).await
}

/// Restarts the first of two needed stages while the node of a stream's client is frozen, and resumes that node 22 s
/// after the restart. The last stage gets Ctrl-C before the freeze, or else after the restart. Returns whether
/// it exited during the freeze.
async fn restart_first_stage_during_client_freeze(is_interrupted_first: bool) -> Result<bool> {
    let mut cluster = start_nodes(prepare_cluster(&[160_000_000, 160_000_000, 1_000_000])?).await?;
    let status = cluster.wait_for_status("every node votes", TIMEOUT, |status| status.voters.len() == 3).await?;
    assert_eq!(status.chains[0].stages.len(), 2);
    let [first_index, last_index] = [0, 1].map(|index| cluster.find_node(&status.chains[0].stages[index].node));
    let (first_index, last_index) = (first_index?, last_index?);
    let stream = start_long_stream(&cluster.nodes[2]).await?;
    if is_interrupted_first {
        cluster.nodes[last_index].interrupt_process()?;
        wait_for_refusal(&cluster.nodes[last_index]).await?;
    }
    cluster.nodes[2].pause_process()?;
    if !is_interrupted_first {
        let is_client_dead = async || {
            let status = cluster.nodes[last_index].endpoint.fetch_status().await?;
            ensure!(status.members.iter().any(|member| member.state == "dead"));
            Ok(())
        };
        wait_until("the client's node is dead", TIMEOUT, is_client_dead).await?;
    }
    cluster.nodes[first_index].kill_process();
    cluster.nodes[first_index].start_process()?;
    if !is_interrupted_first {
        wait_until("the first stage answers", TIMEOUT, async || check_answer(&cluster.nodes[first_index]).await)
            .await?;
        cluster.nodes[last_index].interrupt_process()?;
    }
    if cluster.nodes[last_index].wait_for_clean_exit(Duration::from_secs(22)).await.is_ok() {
        return Ok(true);
    }
    cluster.nodes[2].resume_process()?;
    assert_eq!(stream.await?.outcome, Outcome::Completed);
    cluster.nodes[last_index].wait_for_clean_exit(TIMEOUT).await.map(|()| false)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_stage_finishes_the_stream_of_a_frozen_node_after_a_restart_of_the_first_stage() {
    assert!(!restart_first_stage_during_client_freeze(true).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupt_after_a_restart_of_the_first_stage_finishes_the_stream_of_a_node_that_was_already_dead() {
    assert!(!restart_first_stage_during_client_freeze(false).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn young_stream_outlasts_a_restart_by_sigterm_beside_a_spare() -> Result<()> {
    let mut cluster = prepare_cluster(&[5_000_000, 160_000_000, 160_000_000, 160_000_000])?;
    // Every node is a source of the model, so a repair transfers nothing.
    let model_argument = format!("--model={}", cluster.options.model);
    cluster.nodes[1..].iter_mut().for_each(|node| node.extra_arguments.push(model_argument.clone()));
    let mut cluster = start_nodes(cluster).await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let index = cluster.find_node(&status.chains[0].stages[1].node)?;
    let stream = start_long_stream(&cluster.nodes[0]).await?;
    cluster.nodes[index].terminate_process(TIMEOUT).await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.nodes[index].start_process()?;
    assert_eq!(stream.await?.outcome, Outcome::Completed);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_starts_while_its_terminated_predecessor_still_runs() -> Result<()> {
    let mut cluster = start_nodes(prepare_cluster(&[400_000_000])?).await?;
    let mut predecessor = cluster.nodes[0].begin_termination()?;
    cluster.nodes[0].start_process()?;
    wait_for_exit(&mut predecessor).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    check_answer(&cluster.nodes[0]).await
}

async fn wait_for_exit(process: &mut Process) -> Result<ExitStatus> {
    wait_until("the process has exited", TIMEOUT, async || process.poll_exit_status()?.context("it is running")).await
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_process_of_a_container_exits_with_status_143_at_sigterm() -> Result<()> {
    use nix::{sys::signal, unistd::Pid};
    if layerpool_testbed::skip_unless_root("first_process_of_a_container_exits_with_status_143_at_sigterm") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(1, "1 GB", Isolation::Loopback)?;
    let mut command = testbed.create_command(0, "unshare");
    command.args(["--pid", "--kill-child", env!("CARGO_BIN_EXE_layerpool"), "up", "--new", "--no-discovery"]);
    command.args(["--memory=100MB", "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--data-dir"]);
    let mut parent = testbed.spawn_process(command.arg(testbed.get_directory().join("data")), "container")?;
    let check_log = async || {
        ensure!(std::fs::read_to_string(testbed.get_log_path("container"))?.contains("Dashboard:"));
        Ok(())
    };
    wait_until("the node runs", TIMEOUT, check_log).await?;
    let child_id = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.get_id()))?;
    signal::kill(Pid::from_raw(child_id.trim().parse()?), signal::SIGTERM)?;
    assert_eq!(wait_for_exit(&mut parent).await?.code(), Some(143));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_stage_does_not_wait_for_a_stream_that_ended_with_the_first_stage() -> Result<()> {
    // The first stage stays off, or returns with a budget that its layers do not fit.
    for is_restarted in [false, true] {
        let mut cluster = start_pair([160_000_000; 2]).await?;
        let status = cluster.nodes[0].endpoint.fetch_status().await?;
        let first_index = cluster.find_node(&status.chains[0].stages[0].node)?;
        let stream = start_long_stream(&cluster.nodes[first_index]).await?;
        cluster.nodes[first_index].terminate_process(TIMEOUT).await?;
        assert_ne!(stream.await?.outcome, Outcome::Completed);
        if is_restarted {
            cluster.nodes[first_index].budget_bytes = 20_000_000;
            cluster.nodes[first_index].start_process()?;
        }
        cluster.nodes[1 - first_index].interrupt_process()?;
        // A stream would be awaited for 70 s.
        cluster.nodes[1 - first_index].wait_for_clean_exit(Duration::from_secs(50)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_stage_does_not_wait_for_a_stream_that_ended_with_a_killed_first_stage() {
    let mut cluster = start_pair([160_000_000; 2]).await.unwrap();
    let status = cluster.nodes[0].endpoint.fetch_status().await.unwrap();
    let first_index = cluster.find_node(&status.chains[0].stages[0].node).unwrap();
    let stream = start_long_stream(&cluster.nodes[first_index]).await.unwrap();
    cluster.nodes[first_index].kill_process();
    assert_ne!(stream.await.unwrap().outcome, Outcome::Completed);
    cluster.nodes[1 - first_index].interrupt_process().unwrap();
    let result = cluster.nodes[1 - first_index].wait_for_clean_exit(Duration::from_secs(40)).await;
    assert!(result.is_ok(), "{result:?}");
}
