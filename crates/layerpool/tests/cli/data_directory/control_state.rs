//! A `control.redb` that is of the second release, of another cluster, missing or old.

use super::{TIMEOUT, prepare_cluster};
use anyhow::{Result, ensure};
use layerpool_testbed::{
    Cluster, ClusterOptions, Endpoint, Isolation, Node, Testbed,
    load::{ChatClient, create_single_turn_request},
    run_to_completion, wait_until,
};
use layerpool_transport::{ClusterCredentials, JoinCode};
use serde_json::Value;
use std::{fs, path::Path, process::Command};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-2");

fn read_fixture(name: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name))?.trim().to_owned())
}

/// Only the creator is started, and it serves.
async fn start_creator(node_count: usize) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 256);
    let testbed = Testbed::create_uniform(node_count, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..node_count)?;
    cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    run_to_completion(Command::new("cp").arg("-R").arg(source.join(".")).arg(destination)).map(drop)
}

pub async fn check_key(node: &Node, key: &str) -> Result<()> {
    let endpoint = Endpoint { api_key: Some(key.trim().to_owned()), ..node.endpoint.clone() };
    ChatClient::new(&endpoint, TIMEOUT).complete_request(create_single_turn_request(20, 4, 1)).await.map(drop)
}

pub fn get_credentials(node: &Node) -> Result<ClusterCredentials> {
    Ok(node.run_cli(&["invite"])?.parse::<JoinCode>()?.credentials)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plan_keys_and_removal_of_version_2_survive_the_migration() -> Result<()> {
    let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
    // The second start reads what the first one has migrated.
    for _ in 0..2 {
        cluster.start_remaining_nodes()?;
        let status = cluster.wait_until_serving(TIMEOUT).await?;
        assert_eq!((status.epoch, status.members.len()), (1, 1));
        let node = &mut cluster.nodes[0];
        check_key(node, &read_fixture("valid-key")?).await?;
        let error = check_key(node, &read_fixture("revoked-key")?).await.unwrap_err();
        assert!(format!("{error:#}").contains("revoked"), "{error:#}");
        assert_eq!(get_credentials(node)?, read_fixture("join-code")?.parse::<JoinCode>()?.credentials);
        node.kill_process();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joiner_with_the_state_of_another_cluster_changes_nothing() -> Result<()> {
    let mut cluster = start_creator(2).await?;
    let directory = cluster.nodes[1].data_directory.clone();
    copy_directory(&Path::new(FIXTURE_DIRECTORY).join("data"), &directory)?;
    ["cluster", "settings.json"].iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    cluster.start_remaining_nodes()?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.voters, ["node-0"]);
    for node in &cluster.nodes {
        assert!(!node.run_cli(&["keys", "list"])?.contains("alice"));
    }
    let is_renamed = |entry: fs::DirEntry| entry.file_name().to_string_lossy().starts_with("control.foreign-");
    assert!(directory.read_dir()?.flatten().any(is_renamed));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creator_that_has_lost_its_state_waits_for_the_members() -> Result<()> {
    let mut cluster = start_creator(2).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let key = cluster.nodes[1].run_cli(&["keys", "create", "alice"])?;
    cluster.nodes[1].pause_process()?;
    cluster.nodes[0].kill_process();
    let directory = cluster.nodes[0].data_directory.clone();
    ["control.redb", "peers"].iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    // The second start has a list of peers again, which names no other node.
    for _ in 0..2 {
        cluster.nodes[0].kill_process();
        cluster.nodes[0].start_process()?;
        let status = cluster.wait_for_status("the creator runs", TIMEOUT, |_| directory.join("peers").exists()).await?;
        assert!(status.voters.is_empty(), "{}", status.describe_state());
    }
    cluster.nodes[1].resume_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    check_key(&cluster.nodes[0], &key).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_member_that_has_lost_its_state_serves_under_a_new_epoch() -> Result<()> {
    let mut cluster = start_creator(1).await?;
    let directory = cluster.nodes[0].data_directory.clone();
    cluster.wait_for_status("the peers are stored", TIMEOUT, |_| directory.join("peers").exists()).await?;
    cluster.nodes[0].kill_process();
    fs::remove_file(directory.join("control.redb"))?;
    cluster.start_remaining_nodes()?;
    assert!(cluster.wait_until_serving(TIMEOUT).await?.epoch > 1);
    Ok(())
}

async fn change_model(cluster: &mut Cluster, layer_count: u32) -> Result<u64> {
    let epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    cluster.nodes[0].run_cli(&["model", "set", &format!("synthetic:micro,layers={layer_count}")])?;
    Ok(cluster.wait_for_status("the new plan serves", TIMEOUT, |status| status.epoch > epoch).await?.epoch)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwritten_state_of_every_voter_repeats_no_epoch() -> Result<()> {
    for node_count in [1, 3] {
        let mut cluster = start_creator(node_count).await?;
        cluster.start_remaining_nodes()?;
        cluster.wait_for_status("every node votes", TIMEOUT, |status| status.voters.len() == node_count).await?;
        cluster.nodes.iter_mut().for_each(Node::kill_process);
        let paths = cluster.nodes.iter().map(|node| (node.data_directory.clone(), node.host_directory.join("backup")));
        let paths = Vec::from_iter(paths);
        paths.iter().try_for_each(|(directory, backup)| copy_directory(directory, backup))?;
        let mut epochs = Vec::new();
        for layer_count in [3, 5] {
            // Like a snapshot, this keeps each file's creation time.
            paths.iter().try_for_each(|(directory, backup)| copy_directory(backup, directory))?;
            cluster.start_remaining_nodes()?;
            epochs.push(change_model(&mut cluster, layer_count).await?);
            cluster.nodes.iter_mut().for_each(Node::kill_process);
        }
        assert!(epochs[0] < epochs[1], "{node_count} nodes: {epochs:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_version_2_repeats_no_epoch() -> Result<()> {
    let mut epochs = Vec::new();
    for _ in 0..2 {
        let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
        cluster.start_remaining_nodes()?;
        epochs.push(change_model(&mut cluster, 3).await?);
    }
    assert!(epochs[0] < epochs[1], "{epochs:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_and_responses_have_the_hash_of_their_plan() -> Result<()> {
    let mut cluster = start_creator(1).await?;
    change_model(&mut cluster, 3).await?;
    let endpoint = &cluster.nodes[0].endpoint;
    let (status, plans): (Value, Value) =
        (endpoint.fetch_json("/cluster/status").await?, endpoint.fetch_json("/cluster/plans").await?);
    let mut request = Command::new("curl");
    request.args(["--silent", "--noproxy", "*", "--json", r#"{"prompt": "a", "max_tokens": 1}"#]);
    let response = run_to_completion(request.arg(format!("http://{}/v1/completions", endpoint.address)))?;
    assert!(plans[1]["hash"].is_string() && plans[0]["hash"] != plans[1]["hash"], "{plans}");
    assert_eq!(status["plan_hash"], plans[1]["hash"]);
    assert_eq!(serde_json::from_str::<Value>(&response)?["plan_hash"], plans[1]["hash"], "{response}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_with_the_first_memory_option_keeps_the_limit_of_the_memory_command() -> Result<()> {
    let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
    let path = cluster.nodes[0].data_directory.join("settings.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&path)?)?;
    // The second release stored `layerpool memory 150MB` in this way. Each start has `--memory 200MB`.
    settings["memory_bytes"] = 150_000_000.into();
    fs::write(path, settings.to_string())?;
    for _ in 0..2 {
        cluster.start_remaining_nodes()?;
        assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.members[0].budget_bytes, 150_000_000);
        assert!(cluster.nodes[0].read_log()?.contains("`layerpool memory 200 MB` selects the other"));
        cluster.nodes[0].kill_process();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_from_before_a_removal_rejoins_the_newer_members() -> Result<()> {
    let mut cluster = start_creator(3).await?;
    let key = cluster.nodes[0].run_cli(&["keys", "create", "alice"])?;
    let (directory, backup) = (cluster.nodes[0].data_directory.clone(), cluster.nodes[0].host_directory.join("backup"));
    cluster.nodes[0].kill_process();
    copy_directory(&directory, &backup)?;
    cluster.start_remaining_nodes()?;
    cluster.wait_for_status("all three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes[1].run_cli(&["keys", "revoke", "alice"])?;
    cluster.nodes[1].run_cli(&["remove", "--force", "node-2"])?;
    let has_learned = async || {
        ensure!(cluster.nodes[2].endpoint.fetch_status().await?.explanation.contains("was removed"));
        Ok(())
    };
    wait_until("the removed node knows of its removal", TIMEOUT, has_learned).await?;
    let error = cluster.nodes[2].run_cli(&["approve", "12345678"]).unwrap_err().to_string();
    assert!(error.contains("was removed"), "{error}");
    let credentials = get_credentials(&cluster.nodes[1])?;
    let is_stored = async || {
        ensure!(ClusterCredentials::load_from_directory(&cluster.nodes[1].data_directory)? == Some(credentials));
        Ok(())
    };
    wait_until("the new secret is stored beside the state", TIMEOUT, is_stored).await?;

    [0, 2].into_iter().for_each(|index| cluster.nodes[index].kill_process());
    fs::remove_dir_all(&directory)?;
    copy_directory(&backup, &directory)?;
    cluster.nodes[0].start_process()?;
    let has_rejoined = async || {
        ensure!(get_credentials(&cluster.nodes[0])? == credentials, "it has the replaced secret");
        Ok(())
    };
    wait_until("the restored node has the current state", TIMEOUT, has_rejoined).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    assert!(check_key(&cluster.nodes[0], &key).await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_with_a_replaced_join_code_neither_uses_nor_stores_it() -> Result<()> {
    let mut cluster = start_creator(3).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_for_status("all three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes[1].run_cli(&["remove", "--force", "node-2"])?;
    let (credentials, directory) = (get_credentials(&cluster.nodes[1])?, cluster.nodes[1].data_directory.clone());
    let is_stored = async || {
        ensure!(ClusterCredentials::load_from_directory(&directory)? == Some(credentials));
        Ok(())
    };
    wait_until("the new secret is stored beside the state", TIMEOUT, is_stored).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);

    // No state lists the original secret as replaced, as after an upgrade.
    fs::remove_file(directory.join("control.redb"))?;
    let get_write_time = || fs::metadata(directory.join("cluster"))?.modified();
    let (write_time, node) = (get_write_time()?, &mut cluster.nodes[1]);
    assert!(node.role_arguments.iter().any(|argument| argument.starts_with("--join=")));
    node.start_process()?;
    assert_eq!(wait_until("the node runs", TIMEOUT, async || get_credentials(node)).await?, credentials);
    assert_eq!(get_write_time()?, write_time);
    Ok(())
}
