//! What owners do to a running cluster, through the command line: pause, drain, leave, remove, change the model.

mod absent_chains;
mod coverage;
mod exits;
mod hub_sources;
mod interrupted_changes;
mod merged_selections;
mod model_changes;
mod owner_commands;

use anyhow::{Context, Result, ensure};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Node, Reference, Testbed,
    load::{ChatClient, LoadOptions, Outcome, RunningLoad, create_single_turn_request},
    skip_unless_root,
    status::ClusterStatus,
    wait_until,
};
use std::{fs, io::Write, os::unix::fs::PermissionsExt, process::Stdio, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(180);
const SESSION_COUNT: u32 = 2;
const CONTEXT_TOKENS: u32 = 512;
/// The model takes 125 MB and its cache 26 MB, so a chain needs two such nodes.
const BUDGET: &str = "110 MB";

async fn start_cluster(node_count: usize) -> Result<(Cluster, ClusterStatus)> {
    let options =
        ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse", SESSION_COUNT, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::start_on_all_hosts(&Testbed::create_uniform(node_count, BUDGET, Isolation::Loopback)?, &options)
            .await?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    Ok((cluster, status))
}

/// The index of a chain member other than the first node, which observes.
fn find_chain_member(cluster: &Cluster, status: &ClusterStatus) -> Result<usize> {
    let mut stages = status.list_serving_chains().flat_map(|chain| &chain.stages);
    cluster.find_node(&stages.find(|stage| stage.node != "node-0").context("only node-0 has layers")?.node)
}

fn get_assigned_bytes(status: &ClusterStatus, name: &str) -> u64 {
    status.members.iter().find(|member| member.name == name).map_or(0, |member| member.assigned_bytes)
}

fn expect_error(node: &Node, arguments: &[&str], expected: &str) {
    let message = node.run_cli(arguments).unwrap_err().to_string();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

async fn check_answer(node: &Node) -> Result<()> {
    let record = ChatClient::new(&node.endpoint, TIMEOUT).record_request(create_single_turn_request(20, 4, 1)).await;
    ensure!(record.outcome == Outcome::Completed, "{:?}", record.outcome);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pause_frees_memory_outlasts_a_restart_and_keeps_the_placement() -> Result<()> {
    let (mut cluster, before) = start_cluster(2).await?;
    let node = &mut cluster.nodes[1];
    let weight_bytes: u64 = (before.chains.iter().flat_map(|chain| &chain.stages))
        .filter_map(|stage| (stage.node == node.name).then_some(stage.weight_bytes))
        .sum();
    let loaded_bytes = node.measure_resources()?.anonymous_bytes;
    assert!(node.run_cli(&["pause"])?.contains("Freed"));
    assert!(node.measure_resources()?.anonymous_bytes < loaded_bytes - weight_bytes * 9 / 10);

    node.kill_process();
    node.start_process()?;
    let is_paused = async || {
        let status = node.run_cli(&["status"])?;
        ensure!(status.contains("paused") && status.contains("2 machines") && !status.starts_with("serving"));
        Ok(())
    };
    wait_until("the restarted node is paused", TIMEOUT, is_paused).await?;
    node.run_cli(&["pause", "1s"])?;
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    assert_eq!(after.chains[0].stages, before.chains[0].stages);
    check_answer(&cluster.nodes[1]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_interrupt_lower_limit_and_leave_fail_no_stream() -> Result<()> {
    let (mut cluster, status) = start_cluster(5).await?;
    let load_options = LoadOptions::new(SESSION_COUNT as usize, TIMEOUT.as_secs());
    let load = RunningLoad::start_users(&cluster.list_endpoints()[..1], &load_options, CONTEXT_TOKENS, 1);

    let node = &cluster.nodes[find_chain_member(&cluster, &status)?];
    node.run_cli(&["drain"])?;
    assert_eq!(get_assigned_bytes(&node.endpoint.fetch_status().await?, &node.name), 0);
    node.run_cli(&["resume"])?;

    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let node = &cluster.nodes[find_chain_member(&cluster, &status)?];
    let (name, limit_bytes) = (node.name.clone(), get_assigned_bytes(&status, &node.name) / 2);
    node.run_cli(&["memory", &limit_bytes.to_string()])?;
    let fits_limit = |status: &ClusterStatus| get_assigned_bytes(status, &name) <= limit_bytes;
    cluster.wait_for_status("the plan adopts the lower limit", TIMEOUT, fits_limit).await?;

    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let index = find_chain_member(&cluster, &status)?;
    cluster.nodes[index].interrupt_process()?;
    cluster.nodes[index].wait_for_clean_exit(TIMEOUT).await?;

    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let index = find_chain_member(&cluster, &status)?;
    cluster.nodes[index].run_cli(&["leave"])?;
    cluster.nodes[index].wait_for_clean_exit(TIMEOUT).await?;
    cluster.wait_for_status("the node is no member", TIMEOUT, |status| status.members.len() == 4).await?;
    expect_error(&cluster.nodes[index], &["up"], "has left");

    let records = load.drain_requests().await;
    assert!(records.iter().any(|record| record.get_epoch() > records[0].get_epoch()));
    records.iter().for_each(|record| assert_eq!(record.outcome, Outcome::Completed));
    let last_records = &records[records.len().saturating_sub(8)..];
    Reference::start_processes(&cluster.testbed, &cluster.options, 2).await?.verify_records(last_records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn indispensable_node_refuses_to_leave_and_keeps_serving() -> Result<()> {
    let (mut cluster, _) = start_cluster(2).await?;
    expect_error(&cluster.nodes[1], &["leave"], "short");
    check_answer(&cluster.nodes[0]).await?;
    cluster.nodes[1].run_cli(&["pause"])?;
    cluster.nodes[1].run_cli(&["leave"])?;
    cluster.nodes[1].wait_for_clean_exit(TIMEOUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_change_takes_effect_or_leaves_the_old_model_serving() -> Result<()> {
    let (mut cluster, before) = start_cluster(2).await?;
    let node = &cluster.nodes[1];
    expect_error(node, &["model", "set", "missing.gguf"], "missing.gguf");
    expect_error(node, &["model", "set", "--context=32768"], "short");
    let is_unchanged = |status: &ClusterStatus| status.shortfall_bytes == 0 && status.chains == before.chains;
    cluster.wait_for_status("the refused change is withdrawn", TIMEOUT, is_unchanged).await?;
    check_answer(&cluster.nodes[0]).await?;

    let creator = &mut cluster.nodes[0];
    assert!(creator.run_cli(&["model", "set", "synthetic:micro"])?.contains("micro for 2 sessions of 512 tokens"));
    assert!(creator.run_cli(&["model", "set", "--sessions=3"])?.contains("micro for 3 sessions of 512 tokens"));
    // Repeating the first command does not bring its model back.
    creator.kill_process();
    creator.start_process()?;
    cluster.options.session_count = 3;
    cluster.wait_until_serving(TIMEOUT).await?;
    check_answer(&cluster.nodes[0]).await?;
    assert!(cluster.nodes[0].run_cli(&["status"])?.contains("synthetic-micro"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_node_and_the_old_join_code_are_refused() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(4, BUDGET, Isolation::Loopback)?, &options, 0..4)?;
    let old_code = cluster.start_creator().await?;
    cluster.nodes[1..3].iter_mut().try_for_each(Node::start_process)?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let has_voters = |status: &ClusterStatus| status.voters.len() == 3;
    cluster.wait_for_status("all three nodes vote", TIMEOUT, has_voters).await?;
    cluster.nodes[2].kill_process();
    expect_error(&cluster.nodes[0], &["remove", "node-9"], "no member");
    assert!(!cluster.nodes[0].run_cli(&["remove", " NODE-2 "])?.contains("Warning"));
    let new_code = cluster.nodes[0].run_cli(&["invite"])?;
    assert_ne!(new_code.trim(), old_code);

    cluster.start_remaining_nodes()?;
    for node in &cluster.nodes[2..] {
        let is_refused = async || {
            ensure!(!node.endpoint.fetch_status().await?.warnings.is_empty(), "{} has no warning", node.name);
            Ok(())
        };
        wait_until("the node reports its refusal", TIMEOUT, is_refused).await?;
    }
    let explains_removal = async || {
        let explanation = cluster.nodes[2].endpoint.fetch_status().await?.explanation;
        ensure!(explanation.contains("was removed") && !explanation.contains("recover"), "it says {explanation:?}");
        Ok(())
    };
    wait_until("the removed node explains its removal", TIMEOUT, explains_removal).await?;
    expect_error(&cluster.nodes[2], &["invite"], "was removed");
    expect_error(&cluster.nodes[2], &["share", "--listen=127.0.0.1:0"], "was removed");
    assert_eq!(cluster.nodes[0].endpoint.fetch_status().await?.members.len(), 2);

    cluster.nodes[3].kill_process();
    cluster.set_join_code(3.., new_code.trim());
    cluster.nodes[3].start_process()?;
    cluster.wait_for_status("the new code admits", TIMEOUT, |status| status.count_alive_members() == 3).await?;
    Ok(())
}

/// Node 0 has the source, and the other nodes have no room on their disks for a copy of every shard.
async fn start_cluster_with_one_copy() -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(3, BUDGET, Isolation::Loopback)?, &options, 0..3)?;
    cluster.nodes[1..].iter_mut().for_each(|node| node.extra_arguments.push("--disk=1MB".to_owned()));
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holder_of_the_last_copy_is_removed_only_by_force() -> Result<()> {
    let cluster = start_cluster_with_one_copy().await?;
    expect_error(&cluster.nodes[1], &["remove", "node-0"], "no other running machine has");
    check_answer(&cluster.nodes[0]).await?;
    assert!(cluster.nodes[1].run_cli(&["remove", "node-0", "--force"])?.contains("Warning: no other running machine"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_holder_of_the_last_copy_leaves_with_a_warning() -> Result<()> {
    let cluster = start_cluster_with_one_copy().await?;
    cluster.nodes[0].run_cli(&["pause"])?;
    assert!(cluster.nodes[0].run_cli(&["leave"])?.contains("Warning: no other running machine"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_in_a_read_only_directory_with_spaces_and_accents_serves_a_terminal_chat() -> Result<()> {
    let testbed = Testbed::create_uniform(2, BUDGET, Isolation::Loopback)?;
    let directory = testbed.get_directory().join("Modèles de l'atelier");
    let path = directory.join("modèle 1.gguf").display().to_string();
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), &path, 1, CONTEXT_TOKENS);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
    fs::create_dir(&directory)?;
    cluster.nodes[0].run_cli(&["model", "synth", "micro", "--output", &path])?;
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o555))?;
    // Root ignores the mode, so the time shows that nothing was written.
    let modification_time = directory.metadata()?.modified()?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;

    let chat_arguments = ["chat", "--seed=1", "--max-tokens=12"];
    let expected = cluster.nodes[0].run_cli(&[&chat_arguments[..], &["Hello"]].concat())?;
    let mut command = cluster.nodes[1].create_cli_command(&chat_arguments);
    let mut chat = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    chat.stdin
        .take()
        .context("no input")?
        .write_all("\u{feff}Hello\r\nHello\n/trim\nMore\n/new\nHello\n".as_bytes())?;
    let output = String::from_utf8(chat.wait_with_output()?.stdout)?;
    let is_first_turn: Vec<_> = output.split_inclusive('\n').map(|answer| answer == expected).collect();
    assert_eq!(is_first_turn, [true, false, false, true], "{output}");
    assert_eq!(directory.metadata()?.modified()?, modification_time);
    Ok(fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_interrupt_exits_and_restarting_each_node_in_turn_keeps_the_plan() -> Result<()> {
    let (mut cluster, before) = start_cluster(2).await?;
    for index in 0..2 {
        let node = &mut cluster.nodes[index];
        node.interrupt_process()?;
        let is_draining = async || node.read_log()?.contains("Ctrl-C again").then_some(()).context("not draining");
        wait_until("the first interrupt starts a drain", TIMEOUT, is_draining).await?;
        node.interrupt_process()?;
        node.wait_for_clean_exit(TIMEOUT).await?;
        assert!(!node.read_log()?.contains("cannot take"), "the drain ran to its end");

        node.role_arguments.clear();
        node.start_process()?;
        let answers = async || check_answer(&cluster.nodes[index]).await;
        wait_until("the restarted node answers", TIMEOUT, answers).await?;
        let after = cluster.wait_until_serving(TIMEOUT).await?;
        assert_eq!((after.members.len(), after.epoch, &after.chains), (2, before.epoch, &before.chains));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chain_member_blocks_idle_sleep_until_it_is_paused() -> Result<()> {
    if skip_unless_root("chain_member_blocks_idle_sleep_until_it_is_paused") {
        return Ok(());
    }
    check_idle_sleep_block(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stage_of_an_added_model_blocks_idle_sleep_until_it_is_paused() -> Result<()> {
    if skip_unless_root("stage_of_an_added_model_blocks_idle_sleep_until_it_is_paused") {
        return Ok(());
    }
    check_idle_sleep_block(true).await
}

/// With `has_added_model`, the default model does not fit.
async fn check_idle_sleep_block(has_added_model: bool) -> Result<()> {
    let session_count = if has_added_model { 1000 } else { 1 };
    let options =
        ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", session_count, CONTEXT_TOKENS);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(1, BUDGET, Isolation::Namespaces)?, &options, 0..1)?;
    let directory = cluster.nodes[0].host_directory.clone();
    let (program_path, record_path) = (directory.join("systemd-inhibit"), directory.join("inhibitor"));
    fs::write(&program_path, format!("#!/bin/sh\necho $$ \"$1\" >'{}'\nread -r line\n", record_path.display()))?;
    fs::set_permissions(program_path, fs::Permissions::from_mode(0o755))?;
    cluster.nodes[0].environment.push(("PATH".to_owned(), directory.display().to_string()));
    cluster.start_creator().await?;
    if has_added_model {
        cluster.wait_for_status("the model does not fit", TIMEOUT, |status| status.shortfall_bytes > 0).await?;
        cluster.nodes[0].run_cli(&["model", "add", "synthetic:micro,layers=2", "--name=small"])?;
    } else {
        cluster.wait_until_serving(TIMEOUT).await?;
    }

    let read_id =
        async || Ok(fs::read_to_string(&record_path)?.strip_suffix(" --what=idle\n").context("empty")?.to_owned());
    let process_path = format!("/proc/{}", wait_until("the inhibitor starts", TIMEOUT, read_id).await?);
    assert!(fs::exists(&process_path)?);
    cluster.nodes[0].run_cli(&["pause"])?;
    let has_ended = async || (!fs::exists(&process_path)?).then_some(()).context("it is running");
    wait_until("the inhibitor ends", TIMEOUT, has_ended).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_freezes_of_a_stage_fail_no_path() -> Result<()> {
    let (mut cluster, before) = start_cluster(2).await?;
    // A stage reports its hop as unstable from the third break within 20 s.
    for _ in 0..4 {
        cluster.nodes[1].pause_process()?;
        tokio::time::sleep(Duration::from_secs(7)).await;
        cluster.nodes[1].resume_process()?;
        tokio::time::sleep(Duration::from_millis(400)).await;
        let warnings = cluster.nodes[0].endpoint.fetch_status().await?.warnings.concat();
        assert!(!warnings.contains("the path between"), "{warnings}");
    }
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.epoch, before.epoch);
    Ok(())
}
