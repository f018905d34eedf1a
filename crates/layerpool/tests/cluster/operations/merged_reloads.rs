//! After a merge of forked histories, the cluster serves the content that its source has now.

use super::{
    SESSION_COUNT, TIMEOUT, check_answer,
    model_changes::{
        prepare_file_cluster, restore_leader, start_serving, wait_for_reference_answer, wait_for_warning, write_role,
    },
};
use anyhow::Result;
use layerpool_testbed::{
    Cluster, Node, Reference,
    load::{ChatClient, create_single_turn_request},
    wait_until,
};
use std::{fs, path::Path, time::Duration};

/// Exceeds the delay after which a source reloads a former content.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(6);

fn restart_with_role(node: &mut Node, path: &Path, role: &[u8; 9]) -> Result<()> {
    node.kill_process();
    write_role(path, role)?;
    node.start_process()
}

async fn recover_node(node: &Node) -> Result<()> {
    wait_until("the node recovers", TIMEOUT, async || node.run_cli(&["recover"])).await.map(drop)
}

async fn start_with_copies(cluster: &mut Cluster, path: &Path) -> Result<()> {
    // With its own copy, each member can serve alone.
    cluster.start_creator().await?;
    let copy_path = path.with_file_name("copy.gguf");
    fs::copy(path, &copy_path)?;
    cluster.nodes[1..].iter_mut().for_each(|node| node.role_arguments.push(format!("--model={}", copy_path.display())));
    cluster.start_remaining_nodes()?;
    for node in &cluster.nodes {
        wait_until("the member answers", TIMEOUT, async || check_answer(node).await).await?;
    }
    Ok(())
}

/// Stops every other node, and lets the source reload an edit in a history that no other node has.
async fn reload_in_fork(cluster: &mut Cluster, path: &Path) -> Result<()> {
    start_with_copies(cluster, path).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    restart_with_role(&mut cluster.nodes[0], path, b"ASSISTANT")?;
    restore_leader(&cluster.nodes[0]).await?;
    wait_for_reference_answer(cluster).await?;
    cluster.nodes[0].kill_process();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_that_is_edited_again_before_a_merge_is_reloaded() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    reload_in_fork(&mut cluster, &path).await?;
    cluster.nodes[1].start_process()?;
    recover_node(&cluster.nodes[1]).await?;
    restart_with_role(&mut cluster.nodes[0], &path, b"Assistant")?;
    wait_for_warning(&mut cluster, "forked the cluster's history").await?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reload_outlasts_the_merge_of_two_other_recoveries() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(3)?;
    reload_in_fork(&mut cluster, &path).await?;
    for (node, option) in cluster.nodes[1..].iter_mut().zip(["--sessions=3", "--sessions=1"]) {
        node.start_process()?;
        recover_node(node).await?;
        node.run_cli(&["model", "set", option])?;
        node.kill_process();
    }
    cluster.nodes[1..].iter_mut().try_for_each(Node::start_process)?;
    wait_for_warning(&mut cluster, "forked the cluster's history").await?;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_content_that_another_node_selects_is_not_reloaded() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    let backup_path = path.with_file_name("backup.gguf");
    fs::copy(&path, &backup_path)?;
    start_serving(&mut cluster).await?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    wait_for_reference_answer(&cluster).await?;
    cluster.options.model = backup_path.display().to_string();
    cluster.nodes[1].run_cli(&["model", "set", &cluster.options.model])?;
    // Without its file, the second node does not announce that it has this content.
    cluster.nodes[1].kill_process();
    cluster.options.model = path.with_file_name("moved.gguf").display().to_string();
    fs::rename(&backup_path, &cluster.options.model)?;
    cluster.nodes[1].start_process()?;
    tokio::time::sleep(RELOAD_TIMEOUT).await;
    // This waits for the requested workload, whichever it is.
    cluster.nodes[0].run_cli(&["model", "set", &format!("--sessions={SESSION_COUNT}")])?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_that_a_recovered_node_selects_outlasts_the_merge() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    reload_in_fork(&mut cluster, &path).await?;
    cluster.nodes[1].start_process()?;
    recover_node(&cluster.nodes[1]).await?;
    cluster.options.model = path.with_file_name("copy.gguf").display().to_string();
    cluster.nodes[1].run_cli(&["model", "set", &cluster.options.model])?;
    cluster.nodes[0].start_process()?;
    wait_for_warning(&mut cluster, "forked the cluster's history").await?;
    // This waits for the requested workload, whichever it is.
    let option = format!("--sessions={SESSION_COUNT}");
    wait_until("the request serves", TIMEOUT, async || cluster.nodes[1].run_cli(&["model", "set", &option])).await?;
    let reference = Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?;
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let record = client.complete_request(create_single_turn_request(20, 8, 1)).await?;
    reference.verify_records(&[record]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug former-source-replaces-backup")]
async fn edit_of_a_former_source_is_not_followed() {
    let is_reloaded = select_backup_and_edit_source().await.unwrap();
    assert!(!is_reloaded, "known bug former-source-replaces-backup");
}

/// Returns whether the edit serves.
async fn select_backup_and_edit_source() -> Result<bool> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    let backup_path = path.with_file_name("backup.gguf");
    fs::copy(&path, &backup_path)?;
    start_serving(&mut cluster).await?;
    cluster.nodes[1].run_cli(&["model", "set", &backup_path.display().to_string()])?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    Ok(wait_for_reference_answer(&cluster).await.is_ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug former-source-undoes-merged-command")]
async fn merged_command_outlasts_the_return_of_a_former_source() {
    let is_reloaded = merge_command_and_restart_source().await.unwrap();
    assert!(!is_reloaded, "known bug former-source-undoes-merged-command");
}

/// Returns whether the source replaces the backup that a discarded history has selected.
async fn merge_command_and_restart_source() -> Result<bool> {
    let (mut cluster, path) = prepare_file_cluster(3)?;
    start_with_copies(&mut cluster, &path).await?;
    write_role(&path, b"ASSISTANT")?;
    cluster.nodes[0].run_cli(&["model", "set", &cluster.options.model])?;
    let option = format!("--sessions={SESSION_COUNT}");
    cluster.nodes.iter().try_for_each(|node| node.run_cli(&["model", "set", &option]).map(drop))?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    cluster.options.model = path.with_file_name("copy.gguf").display().to_string();
    cluster.nodes[1].start_process()?;
    restore_leader(&cluster.nodes[1]).await?;
    cluster.nodes[1].run_cli(&["model", "set", &cluster.options.model])?;
    cluster.nodes[1].kill_process();
    cluster.nodes[2].start_process()?;
    restore_leader(&cluster.nodes[2]).await?;
    cluster.nodes[1].start_process()?;
    let reference = Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?;
    let client = ChatClient::new(&cluster.nodes[2].endpoint, TIMEOUT);
    let request_answer = async || client.complete_request(create_single_turn_request(20, 8, 1)).await;
    wait_until("the backup serves", TIMEOUT, async || reference.verify_records(&[request_answer().await?]).await)
        .await?;
    cluster.nodes[1..].iter_mut().for_each(Node::kill_process);
    cluster.nodes[2].start_process()?;
    restore_leader(&cluster.nodes[2]).await?;
    cluster.nodes[0].start_process()?;
    let detect_change = async || {
        let result = reference.verify_records(&[request_answer().await?]).await;
        anyhow::ensure!(result.is_err(), "the backup serves");
        Ok(())
    };
    Ok(wait_until("the answer changes", TIMEOUT, detect_change).await.is_ok())
}
