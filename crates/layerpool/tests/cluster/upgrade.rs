//! `layerpool upgrade`, on real processes over loopback.

use anyhow::{Context, Result, ensure};
use layerpool_testbed::load::{ChatClient, RequestRecord, create_single_turn_request};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Node, Reference, Testbed, status::ClusterStatus, wait_until,
};
use serde_json::Value;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};
use tokio::{sync::watch, task::JoinSet};

const TIMEOUT: Duration = Duration::from_secs(120);
const LONG_ANSWER_TOKENS: usize = 32_768;
const PROGRAM: &str = env!("CARGO_BIN_EXE_layerpool");

pub fn install_script(path: &Path, body: &str) -> Result<()> {
    let partial_path = path.with_extension("partial");
    fs::write(&partial_path, format!("#!/bin/sh\n{body}\n"))?;
    fs::set_permissions(&partial_path, fs::Permissions::from_mode(0o755))?;
    Ok(fs::rename(partial_path, path)?)
}

async fn wait_for_warning(cluster: &mut Cluster, suffix: &str) -> Result<ClusterStatus> {
    let has_warning = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.ends_with(suffix));
    cluster.wait_for_status(suffix, TIMEOUT, has_warning).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_restarts_each_node_once_after_the_running_stream() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let paths = [0, 1, 2].map(|index| directory.path().join(format!("layerpool-{index}")));
    let testbed = Testbed::create_uniform(3, "100 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(PROGRAM, "synthetic:micro", 1, 4096);
    options.creator_arguments.push(testbed.write_placement((0..3).map(|node| (format!("node-{node}"), 32)))?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..3)?;
    for (node, path) in cluster.nodes.iter_mut().zip(&paths) {
        fs::hard_link(PROGRAM, path)?;
        node.binary.clone_from(path);
    }
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let before = cluster.wait_for_status("all nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    assert!(format!("{:#}", cluster.nodes[0].run_cli(&["upgrade"]).unwrap_err()).contains("no machine has a new"));

    let release = format!("case \"$*\" in *--listen*) echo >>\"$0.starts\";; esac\nexec {PROGRAM} \"$@\"");
    for (path, body) in paths.iter().zip([&release, &release, "exit 1"]).rev() {
        install_script(path, body)?;
    }
    wait_for_warning(&mut cluster, "with the new executable on node-2").await?;
    assert!(format!("{:#}", cluster.nodes[0].run_cli(&["upgrade"]).unwrap_err()).contains("on node-2"));
    install_script(&paths[2], &release)?;
    wait_for_warning(&mut cluster, "restarts node-0, node-1, node-2").await?;

    let (client, mut reply) = (ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), None);
    let run_upgrade = |record: &layerpool_testbed::load::RequestRecord| {
        if !record.chunk_times.is_empty() {
            reply.get_or_insert_with(|| cluster.nodes[0].run_cli(&["upgrade"]));
        }
    };
    let first = client.observe_request(create_single_turn_request(20, 1500, 1), run_upgrade).await;
    reply.unwrap()?;
    assert!(!first.has_failed(), "{:?}", first.outcome);
    let count_starts =
        || paths.each_ref().map(|path| fs::read(path.with_extension("starts")).unwrap_or_default().len());
    let check_starts = async || {
        ensure!(count_starts() == [1; 3], "{:?} starts", count_starts());
        Ok(())
    };
    wait_until("each node has restarted", TIMEOUT, check_starts).await?;
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    assert_eq!((&after.voters, &after.chains[0].id), (&before.voters, &before.chains[0].id));
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let second = client.complete_request(create_single_turn_request(20, 20, 2)).await?;
    Reference::start_processes(&testbed, &options, 1).await?.verify_records(&[first, second]).await?;
    assert_eq!(count_starts(), [1; 3]);
    Ok(())
}

/// Each node is started through a symbolic link of its own, and any one of them holds the model.
pub fn prepare_linked_cluster(node_count: usize) -> Result<Cluster> {
    let testbed = Testbed::create_uniform(node_count, "1 GB", Isolation::Loopback)?;
    let options = ClusterOptions::new(PROGRAM, "synthetic:micro", 1, LONG_ANSWER_TOKENS as u32);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..node_count)?;
    for node in &mut cluster.nodes {
        node.binary = node.host_directory.join("layerpool");
        std::os::unix::fs::symlink(PROGRAM, &node.binary)?;
    }
    Ok(cluster)
}

pub async fn start_cluster(mut cluster: Cluster) -> Result<Cluster> {
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

/// Replaces the executables of all nodes at `indices`, and runs `upgrade` on the first.
pub async fn start_upgrade(cluster: &mut Cluster, indices: &[usize]) -> Result<()> {
    for index in indices {
        install_script(&cluster.nodes[*index].binary, &format!("exec {PROGRAM} \"$@\""))?;
    }
    let names = Vec::from_iter(indices.iter().map(|index| format!("node-{index}"))).join(", ");
    let node = &cluster.nodes[indices[0]];
    let is_ready = async || {
        let warnings = node.endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains(&format!("restarts {names}"))), "{warnings:?}");
        Ok(())
    };
    wait_until("the new executables are known", TIMEOUT, is_ready).await?;
    node.run_cli(&["upgrade"]).map(drop)
}

fn count_restarts(node: &Node) -> Result<usize> {
    Ok(node.read_log()?.matches("Restarting with the new executable").count())
}

pub async fn wait_for_restart(node: &Node) -> Result<()> {
    let has_restarted = async || {
        ensure!(count_restarts(node)? == 1, "{}", node.read_log()?);
        node.endpoint.check_health().await
    };
    wait_until("the node has restarted", TIMEOUT, has_restarted).await
}

/// Returns once the answer has begun. It runs for minutes, unless the result is dropped.
async fn start_long_answer(node: &Node) -> Result<JoinSet<RequestRecord>> {
    let (client, (sender, mut has_text)) = (ChatClient::new(&node.endpoint, TIMEOUT), watch::channel(false));
    let request = create_single_turn_request(20, LONG_ANSWER_TOKENS, 1);
    let task = async move { client.observe_request(request, |_| _ = sender.send(true)).await };
    let tasks = JoinSet::from_iter([task]);
    has_text.changed().await?;
    Ok(tasks)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_of_one_machine_after_another_undoes_no_command() -> Result<()> {
    let mut cluster = prepare_linked_cluster(2)?;
    let placement_argument = cluster.testbed.write_placement([("node-0".to_owned(), 96)])?;
    cluster.nodes[0].role_arguments.push(placement_argument.clone());
    let mut cluster = start_cluster(cluster).await?;
    cluster.nodes[1].run_cli(&["drain"])?;
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro,layers=3"])?;
    cluster.nodes[0].run_cli(&["memory", "900MB"])?;
    fs::remove_file(placement_argument.trim_start_matches("--placement="))?;
    for index in [0, 1] {
        start_upgrade(&mut cluster, &[index]).await?;
        wait_for_restart(&cluster.nodes[index]).await?;
        cluster.wait_until_serving(TIMEOUT).await?;
    }
    let status: Value = cluster.nodes[1].endpoint.fetch_json("/cluster/status").await?;
    let find_member = |name: &str| status["members"].as_array().unwrap().iter().find(|member| member["name"] == name);
    assert_eq!(status["model"]["layer_count"], 3);
    assert_eq!(find_member("node-0").unwrap()["budget_bytes"], 900_000_000);
    assert_eq!(find_member("node-1").unwrap()["availability"], "draining");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_or_a_deleted_executable_cancels_the_upgrade_on_every_machine() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(2)?).await?;
    let long_answer = start_long_answer(&cluster.nodes[1]).await?;
    for is_deleted in [false, true] {
        start_upgrade(&mut cluster, &[0, 1]).await?;
        wait_for_warning(&mut cluster, "the open requests on node-1; `layerpool resume` cancels it").await?;
        let error = cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro,layers=3"]).unwrap_err();
        assert!(error.to_string().contains("an upgrade is in progress"), "{error}");
        if is_deleted {
            fs::remove_file(&cluster.nodes[1].binary)?;
        } else {
            assert!(cluster.nodes[0].run_cli(&["resume"])?.contains("The upgrade is cancelled"));
        }
        cluster.wait_until_serving(TIMEOUT).await?;
    }
    drop(long_answer);
    for node in &cluster.nodes {
        ChatClient::new(&node.endpoint, TIMEOUT).complete_request(create_single_turn_request(20, 4, 1)).await?;
        assert_eq!(count_restarts(node)?, 0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_waits_for_ctrl_c_and_does_not_restart_that_node() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(1)?).await?;
    let long_answer = start_long_answer(&cluster.nodes[0]).await?;
    cluster.nodes[0].interrupt_process()?;
    start_upgrade(&mut cluster, &[0]).await?;
    wait_for_warning(&mut cluster, "a running command or Ctrl-C on node-0; `layerpool resume` cancels it").await?;
    drop(long_answer);
    cluster.nodes[0].wait_for_clean_exit(TIMEOUT).await?;
    assert_eq!(count_restarts(&cluster.nodes[0])?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_waits_for_a_running_model_change() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(1)?).await?;
    // The command ends only after the former model's answers.
    let long_answer = start_long_answer(&cluster.nodes[0]).await?;
    let mut command = cluster.nodes[0].create_cli_command(&["model", "set", "synthetic:micro,layers=3"]);
    let change = tokio::task::spawn_blocking(move || layerpool_testbed::run_to_completion(&mut command));
    cluster.wait_for_status("the change has a plan", TIMEOUT, |status| status.epoch > 1).await?;
    start_upgrade(&mut cluster, &[0]).await?;
    wait_for_warning(&mut cluster, "a running command or Ctrl-C on node-0; `layerpool resume` cancels it").await?;
    drop(long_answer);
    change.await??;
    wait_for_restart(&cluster.nodes[0]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_whose_output_is_blocked_serves_and_restarts() -> Result<()> {
    let mut cluster = prepare_linked_cluster(1)?;
    let node = &mut cluster.nodes[0];
    // The node itself holds the other end of the pipe, which is full.
    let pipe_path = node.host_directory.join("output").display().to_string();
    let fill_pipe = format!("mkfifo {pipe_path}; exec 3<>{pipe_path}; timeout 1 cat /dev/zero >&3");
    let program_path = std::mem::replace(&mut node.binary, node.host_directory.join("launcher"));
    install_script(&node.binary, &format!("{fill_pipe}\nexec {} \"$@\" >&3 2>&3", program_path.display()))?;
    node.environment.push(("LAYERPOOL_LOG".into(), "info".into()));
    node.start_process()?;
    node.binary = program_path;
    cluster.wait_until_serving(TIMEOUT).await?;
    start_upgrade(&mut cluster, &[0]).await?;
    cluster.wait_for_status("no upgrade is pending", TIMEOUT, |status| status.warnings.is_empty()).await?;
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_could_not_start_again_is_not_restarted() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(2)?).await?;
    let voter = cluster.wait_until_serving(TIMEOUT).await?.voters.remove(0);
    let voter_index = cluster.find_node(&voter)?;
    install_script(&cluster.nodes[voter_index].binary, "echo layerpool 0.1.0")?;
    install_script(&cluster.nodes[1 - voter_index].binary, &format!("exec {PROGRAM} \"$@\""))?;
    wait_for_warning(&mut cluster, &format!("with the new executable on {voter}")).await?;
    // As on a read-only disk, the lock cannot be opened for writing.
    let lock_path = cluster.nodes[voter_index].data_directory.join("lock");
    fs::remove_file(&lock_path).and_then(|()| fs::create_dir(&lock_path))?;
    install_script(&cluster.nodes[voter_index].binary, &format!("exec {PROGRAM} \"$@\""))?;
    let (expected, other) = (format!("omits {voter}: the node could not start again"), &cluster.nodes[1 - voter_index]);
    let is_named = async || {
        let warnings = other.endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains(&expected)), "{warnings:?}");
        Ok(())
    };
    wait_until("status names the machine", TIMEOUT, is_named).await?;
    let error = other.run_cli(&["upgrade"]).expect_err("the voter cannot restart").to_string();
    assert!(error.contains(&expected), "{error}");
    assert_eq!([count_restarts(&cluster.nodes[0])?, count_restarts(&cluster.nodes[1])?], [0, 0]);
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_on_a_machine_that_is_ready_to_restart_cancels_the_upgrade_while_another_is_not() -> Result<()> {
    let mut cluster = prepare_linked_cluster(3)?;
    let placement_argument = cluster.testbed.write_placement([("node-0".to_owned(), 96)])?;
    cluster.nodes[0].role_arguments.push(placement_argument);
    let mut cluster = start_cluster(cluster).await?;
    // It enters through a machine that does not restart, so only the stage waits for it.
    let long_answer = start_long_answer(&cluster.nodes[2]).await?;
    start_upgrade(&mut cluster, &[0, 1]).await?;
    let is_stage_awaited = async || {
        let warnings = cluster.nodes[1].endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains("the running answers on node-0;")), "{warnings:?}");
        Ok(())
    };
    wait_until("only the stage is not ready", TIMEOUT, is_stage_awaited).await?;
    let reply = cluster.nodes[1].run_cli(&["resume"])?;
    drop(long_answer);
    assert!(reply.contains("The upgrade is cancelled"), "{reply}");
    for node in &cluster.nodes[..2] {
        let has_stopped = async || node.read_log()?.find("The upgrade has stopped").context("it is running");
        wait_until("the upgrade has stopped", TIMEOUT, has_stopped).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_needs_the_machine_of_an_added_model() -> Result<()> {
    let mut cluster = prepare_linked_cluster(2)?;
    // Only the second node has room for the added model.
    cluster.nodes[0].budget_bytes = 50_000_000;
    cluster.nodes[0].role_arguments.retain(|argument| !argument.starts_with("--context"));
    let placement_argument = cluster.testbed.write_placement([("node-0".to_owned(), 96)])?;
    cluster.nodes[0].role_arguments.extend(["--context=256".into(), placement_argument]);
    let mut cluster = start_cluster(cluster).await?;
    cluster.nodes[0].run_cli(&["model", "add", "synthetic:micro,layers=95", "--name=added", "--context=4096"])?;
    install_script(&cluster.nodes[0].binary, "echo 'layerpool 9.0.0 (wire version 255)'")?;
    wait_for_warning(&mut cluster, "with the new executable on node-1").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_omits_a_machine_whose_disk_is_frozen() -> Result<()> {
    if layerpool_testbed::skip_unless_root("upgrade_omits_a_machine_whose_disk_is_frozen") {
        return Ok(());
    }
    let cluster = prepare_linked_cluster(1)?;
    let disk_path = cluster.nodes[0].data_directory.parent().unwrap();
    let disk = layerpool_testbed::faults::Disk::mount_new_image(disk_path, 64 << 20)?;
    let mut cluster = start_cluster(cluster).await?;
    let stall = disk.stall_writes()?;
    install_script(&cluster.nodes[0].binary, &format!("exec {PROGRAM} \"$@\""))?;
    let is_upgrade_warning = |warning: &&String| warning.contains("`layerpool upgrade`");
    let is_inspected = |status: &ClusterStatus| status.warnings.iter().any(|warning| is_upgrade_warning(&warning));
    let warnings = cluster.wait_for_status("the executable is known", TIMEOUT, is_inspected).await?.warnings;
    assert!(warnings.iter().filter(is_upgrade_warning).any(|warning| warning.contains("omits node-0")), "{warnings:?}");
    drop(stall);
    wait_for_warning(&mut cluster, "restarts node-0").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_stops_if_a_disk_turns_read_only_while_it_waits() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(2)?).await?;
    let long_answer = start_long_answer(&cluster.nodes[0]).await?;
    start_upgrade(&mut cluster, &[0, 1]).await?;
    wait_for_warning(&mut cluster, "the open requests on node-0; `layerpool resume` cancels it").await?;
    let lock_path = cluster.nodes[0].data_directory.join("lock");
    fs::remove_file(&lock_path).and_then(|()| fs::create_dir(&lock_path))?;
    drop(long_answer);
    for node in &cluster.nodes {
        let has_stopped = async || node.read_log()?.find("The upgrade has stopped").context("it is running");
        wait_until("the upgrade has stopped", TIMEOUT, has_stopped).await?;
        assert_eq!(count_restarts(node)?, 0);
    }
    assert!(cluster.nodes[0].read_log()?.contains("could not start again"));
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_is_refused_if_it_would_end_the_quorum() -> Result<()> {
    let mut cluster = prepare_linked_cluster(3)?;
    let placement_argument = cluster.testbed.write_placement([("node-0".to_owned(), 96)])?;
    cluster.nodes[0].role_arguments.push(placement_argument);
    let mut cluster = start_cluster(cluster).await?;
    cluster.wait_for_status("all nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes[2].terminate_process(TIMEOUT).await?;
    cluster.wait_for_status("the absence is known", TIMEOUT, |status| status.count_alive_members() == 2).await?;
    for node in &cluster.nodes[..2] {
        install_script(&node.binary, &format!("exec {PROGRAM} \"$@\""))?;
    }
    wait_for_warning(&mut cluster, "with the new executable on node-2").await?;
    let error = cluster.nodes[0].run_cli(&["upgrade"]).expect_err("the voters could not confirm their state");
    assert!(error.to_string().contains("with the new executable on node-2"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_omits_a_machine_that_has_lost_its_listen_address() -> Result<()> {
    if layerpool_testbed::skip_unless_root("upgrade_omits_a_machine_that_has_lost_its_listen_address") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(1, "1 GB", Isolation::Namespaces)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(PROGRAM, "synthetic:micro", 1, 256), 0..1)?;
    let change_address = |verb| {
        let mut command = testbed.create_command(0, "ip");
        layerpool_testbed::run_to_completion(command.args(["address", verb, "192.0.2.9/32", "dev", "lo"]))
    };
    change_address("add")?;
    let node = &mut cluster.nodes[0];
    node.binary = node.host_directory.join("layerpool");
    std::os::unix::fs::symlink(PROGRAM, &node.binary)?;
    node.extra_arguments.push("--listen=192.0.2.9:7181".into());
    let mut cluster = start_cluster(cluster).await?;
    change_address("delete")?;
    install_script(&cluster.nodes[0].binary, &format!("exec {PROGRAM} \"$@\""))?;
    let is_inspected = |status: &ClusterStatus| status.warnings.iter().any(|line| line.contains("`layerpool upgrade`"));
    let warnings = cluster.wait_for_status("the executable is known", TIMEOUT, is_inspected).await?.warnings;
    assert!(warnings.iter().any(|line| line.contains("cannot listen on 192.0.2.9:7181")), "{warnings:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_ends_model_commands_whose_source_hangs() -> Result<()> {
    let mut cluster = start_cluster(prepare_linked_cluster(1)?).await?;
    // Opening a FIFO blocks, like a file on a dead network mount.
    let path = cluster.nodes[0].host_directory.join("model.gguf").display().to_string();
    layerpool_testbed::run_to_completion(std::process::Command::new("mkfifo").arg(&path))?;
    let commands = [&["set", &path][..], &["add", &path], &["set", "--draft", &path]].map(|arguments| {
        let mut command = cluster.nodes[0].create_cli_command(&[&["model"], arguments].concat());
        tokio::task::spawn_blocking(move || layerpool_testbed::run_to_completion(&mut command))
    });
    let are_blocked = async || {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.nodes[0].get_process()?.get_id()))?.flatten();
        let channels = threads.filter_map(|thread| fs::read_to_string(thread.path().join("wchan")).ok());
        let blocked_count = channels.filter(|name| name == "wait_for_partner" || name == "fifo_open").count();
        ensure!(blocked_count == commands.len(), "{blocked_count} threads wait for the FIFO");
        Ok(())
    };
    wait_until("the commands open the source", TIMEOUT, are_blocked).await?;
    start_upgrade(&mut cluster, &[0]).await?;
    let result = wait_for_restart(&cluster.nodes[0]).await;
    cluster.nodes[0].kill_process();
    for command in commands {
        let error = command.await?.expect_err("the source hangs").to_string();
        assert!(error.contains("`layerpool upgrade` has ended the command"), "{error}");
    }
    result
}
