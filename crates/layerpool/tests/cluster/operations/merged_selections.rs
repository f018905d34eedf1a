//! After a merge of forked histories, the cluster serves the model of the later command, whatever became of the files.

use super::{
    SESSION_COUNT, TIMEOUT, check_answer,
    model_changes::{
        back_up_model, check_requested_model, prepare_file_cluster, restart_with_role, restore_leader, start_serving,
        wait_for_reference_answer, wait_for_warning, write_role,
    },
};
use anyhow::Result;
use layerpool_testbed::{
    Cluster, Node, Reference,
    load::{ChatClient, create_single_turn_request},
    wait_until,
};
use std::{fs, path::Path, time::Duration};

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

/// Stops every other node, and selects an edit of the file in a history that no other node has.
async fn select_edit_in_fork(cluster: &mut Cluster, path: &Path) -> Result<()> {
    start_with_copies(cluster, path).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    restart_with_role(&mut cluster.nodes[0], path, b"ASSISTANT")?;
    restore_leader(&cluster.nodes[0]).await?;
    cluster.nodes[0].run_cli(&["model", "set", &cluster.options.model])?;
    wait_for_reference_answer(cluster).await?;
    cluster.nodes[0].kill_process();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_of_a_discarded_history_outlasts_the_merge_and_a_further_edit() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    select_edit_in_fork(&mut cluster, &path).await?;
    back_up_model(&mut cluster, &path)?;
    cluster.nodes[1].start_process()?;
    recover_node(&cluster.nodes[1]).await?;
    restart_with_role(&mut cluster.nodes[0], &path, b"Assistant")?;
    wait_for_warning(&mut cluster, "forked the cluster's history").await?;
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merge_keeps_the_later_command_and_status_names_the_other() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    select_edit_in_fork(&mut cluster, &path).await?;
    cluster.nodes[1].start_process()?;
    recover_node(&cluster.nodes[1]).await?;
    cluster.options.model = path.with_file_name("copy.gguf").display().to_string();
    cluster.nodes[1].run_cli(&["model", "set", &cluster.options.model])?;
    cluster.nodes[0].start_process()?;
    wait_for_warning(&mut cluster, "discarded the `model set` of").await?;
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edit_of_a_former_source_changes_nothing() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_serving(&mut cluster).await?;
    let backup = back_up_model(&mut cluster, &path)?;
    cluster.nodes[1].run_cli(&["model", "set", &backup])?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    wait_until("the node answers", TIMEOUT, async || check_answer(&cluster.nodes[0]).await).await?;
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merged_command_outlasts_the_return_of_a_former_source() -> Result<()> {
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
    wait_until("the former source answers", TIMEOUT, async || check_answer(&cluster.nodes[0]).await).await?;
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        reference.verify_records(&[request_answer().await?]).await?;
    }
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_that_a_merge_gives_to_two_models_selects_neither() -> Result<()> {
    const NAME: &str = "synthetic-micro";
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_with_copies(&mut cluster, &path).await?;
    cluster.nodes[1].kill_process();
    restore_leader(&cluster.nodes[0]).await?;
    cluster.nodes[0].run_cli(&["model", "add", "synthetic:micro,layers=2", "--name", NAME])?;
    cluster.nodes[0].kill_process();
    cluster.nodes[1].start_process()?;
    recover_node(&cluster.nodes[1]).await?;
    cluster.nodes[1].run_cli(&["model", "set", "synthetic:micro"])?;
    cluster.nodes[0].start_process()?;
    wait_for_warning(&mut cluster, "both have the name synthetic-micro").await?;
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let request_answer = async |name: &str| {
        let mut request = create_single_turn_request(20, 8, 1);
        request["model"] = name.into();
        client.complete_request(request).await
    };
    wait_until("another name selects the default model", TIMEOUT, async || request_answer("any").await).await?;
    assert!(request_answer(NAME).await.is_err());
    cluster.nodes[1].run_cli(&["model", "remove", NAME])?;
    request_answer(NAME).await.map(drop)
}
