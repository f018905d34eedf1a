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

/// Stops every other node, and lets the source reload an edit in a history that no other node has.
async fn reload_in_fork(cluster: &mut Cluster, path: &Path) -> Result<()> {
    // With its own copy, each member can serve alone.
    cluster.start_creator().await?;
    let copy_path = path.with_file_name("copy.gguf");
    fs::copy(path, &copy_path)?;
    cluster.nodes[1..].iter_mut().for_each(|node| node.role_arguments.push(format!("--model={}", copy_path.display())));
    cluster.start_remaining_nodes()?;
    for node in &cluster.nodes {
        wait_until("the member answers", TIMEOUT, async || check_answer(node).await).await?;
    }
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
