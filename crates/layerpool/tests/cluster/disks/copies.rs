//! The copies of a model's shards outlast deleted files, removals and changes of metadata.

use super::*;
use layerpool_testbed::{
    Node,
    load::{ChatClient, create_single_turn_request},
};

fn count_shard_files(node: &Node) -> Result<usize> {
    let paths = fs::read_dir(node.data_directory.join("shards/shards"))?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| path.extension().is_none()).count())
}

/// Waits until `node` has a file for each layer, the embedding, the head and the metadata.
async fn wait_for_all_shards(node: &Node) -> Result<()> {
    let check_files = async || {
        let layer_count = node.endpoint.fetch_status().await?.model.map_or(u32::MAX, |model| model.layer_count);
        let file_count = count_shard_files(node)?;
        ensure!(file_count == layer_count as usize + 3, "{} has {file_count} shard files", node.name);
        Ok(())
    };
    wait_until("the node has every shard", TIMEOUT, check_files).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_keeps_its_shards_when_the_model_file_is_deleted() -> Result<()> {
    let (mut cluster, model_path) = prepare_cluster(1, "200 MB", "1G")?;
    cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    fs::remove_file(&model_path)?;
    wait_for_all_shards(&cluster.nodes[0]).await?;
    let has_warning = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.contains("was deleted"));
    let check_warning = async || {
        ensure!(has_warning(&cluster.nodes[0].endpoint.fetch_status().await?), "status has no such warning");
        Ok(())
    };
    wait_until("status names the deleted file", TIMEOUT, check_warning).await?;
    cluster.nodes[0].kill_process();
    cluster.nodes[0].role_arguments.clear();
    cluster.nodes[0].start_process()?;
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changed_metadata_needs_no_transfer_and_no_further_disk_space() -> Result<()> {
    let (mut cluster, model_path) = prepare_cluster(2, "90 MB", "80M")?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let before = cluster.wait_until_serving(TIMEOUT).await?;
    let mut bytes = fs::read(&model_path)?;
    let offset = bytes.windows(9).position(|window| window == b"assistant").expect("the template names the role");
    bytes[offset] = b'A';
    let edited_path = model_path.with_file_name("edited.gguf").display().to_string();
    fs::write(&edited_path, bytes)?;
    assert!(cluster.nodes[0].run_cli(&["model", "set", &edited_path])?.starts_with("Serving"));
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    assert!(after.epoch > before.epoch);
    assert_eq!(after.chains[0].stages, before.chains[0].stages);
    let received_bytes = cluster.nodes[1].endpoint.fetch_status().await?.local.shard_bytes_received;
    assert!(received_bytes <= 80_000_000 && after.local.shard_bytes_received < 1_000_000, "{received_bytes}");
    Ok(())
}

/// Node 0 has the source, and node 1 a backup of every shard.
async fn start_cluster_with_two_copies() -> Result<Cluster> {
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro", 1, 512), 0..2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    wait_for_all_shards(&cluster.nodes[1]).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn corrupt_copy_does_not_justify_a_removal() -> Result<()> {
    let cluster = start_cluster_with_two_copies().await?;
    let mut files = Vec::new();
    for entry in fs::read_dir(cluster.nodes[1].data_directory.join("shards/shards"))? {
        let path = entry?.path();
        files.push((fs::read(&path)?, path));
    }
    // One file of each size: the metadata, a layer, the embedding and the head.
    files.sort_by_key(|(bytes, _)| bytes.len());
    files.dedup_by_key(|(bytes, _)| bytes.len());
    files.iter().try_for_each(|(bytes, path)| fs::write(path, vec![0; bytes.len()]))?;
    // The command is refused until the node has replaced its copy.
    wait_until("the removal succeeds", TIMEOUT, async || cluster.nodes[1].run_cli(&["remove", "node-0"]).map(drop))
        .await?;
    for (intact_bytes, path) in files {
        assert!(fs::read(&path)? == intact_bytes);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lowered_disk_budget_evicts_backup_shards() -> Result<()> {
    let mut cluster = start_cluster_with_two_copies().await?;
    cluster.nodes[1].kill_process();
    cluster.nodes[1].extra_arguments.push("--disk=1MB".to_owned());
    cluster.nodes[1].start_process()?;
    let check_size = async || {
        let entries = fs::read_dir(cluster.nodes[1].data_directory.join("shards/shards"))?.flatten();
        let byte_count: u64 = entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
        ensure!(byte_count <= 1_000_000, "the shards have {byte_count} bytes");
        Ok(())
    };
    wait_until("the shards fit the budget", TIMEOUT, check_size).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stage_whose_shards_exceed_a_lowered_disk_budget_is_reported_and_replaced() -> Result<()> {
    let testbed = Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro", 1, 512), 0..3)?;
    let mut spare = cluster.nodes.remove(2);
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let epoch = cluster.wait_until_serving(TIMEOUT).await?.chains[0].epoch;
    let stage = &mut cluster.nodes[1];
    stage.kill_process();
    stage.extra_arguments.push("--disk=1MB".to_owned());
    stage.start_process()?;
    let has_warning = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.contains("--disk"));
    cluster.wait_for_status("status names --disk", TIMEOUT, has_warning).await?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.chains[0].epoch, epoch);

    spare.role_arguments.clone_from(&cluster.nodes[1].role_arguments);
    spare.start_process()?;
    let is_moved = |status: &ClusterStatus| {
        let stages = status.chains.iter().flat_map(|chain| &chain.stages);
        stages.map(|stage| &stage.node).eq([&spare.name]) && !has_warning(status)
    };
    cluster.wait_for_status("the spare has every layer", TIMEOUT, is_moved).await?;
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_that_cannot_load_the_former_model_takes_the_new_one() -> Result<()> {
    let (mut cluster, model_path) = prepare_cluster(2, "200 MB", "1G")?;
    // Only node 0 has room for layers, and only node 1 for shards.
    cluster.nodes[0].extra_arguments.retain(|argument| !argument.starts_with("--disk"));
    cluster.nodes[0].extra_arguments.push("--disk=10M".into());
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    wait_for_all_shards(&cluster.nodes[1]).await?;
    cluster.nodes[0].kill_process();
    let source = model_path.display().to_string();
    fs::remove_file(&model_path)?;
    cluster.nodes[1].run_cli(&["model", "synth", "sparse", "--seed=2", "--output", &source])?;
    cluster.nodes[0].start_process()?;
    wait_for_explanation(&cluster, &["cannot take layers", "--disk"]).await?;
    let output = cluster.nodes[0].run_cli(&["model", "set", &source])?;
    assert!(output.starts_with("Serving"), "{output}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failing_backup_copies_are_named_in_status_and_logged_once() -> Result<()> {
    let mut cluster = start_cluster_with_two_copies().await?;
    let directory = cluster.nodes[1].data_directory.join("shards/shards");
    let paths = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    let path = paths.min_by_key(|path| path.metadata().map_or(0, |metadata| metadata.len())).expect("there are shards");
    // No download can write a directory.
    fs::create_dir(path.with_extension("part"))?;
    fs::remove_file(&path)?;
    let has_warning =
        |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.contains("on node-1, backup copies"));
    cluster.wait_for_status("status names the copies", TIMEOUT, has_warning).await?;
    // Exceeds the delay before the next attempt.
    tokio::time::sleep(Duration::from_secs(12)).await;
    fs::remove_dir(path.with_extension("part"))?;
    cluster.wait_for_status("the warning ends", TIMEOUT, |status| !has_warning(status)).await?;
    assert_eq!(
        cluster.nodes[1].read_log()?.lines().filter(|line| line.contains("WARN") && line.contains("backup")).count(),
        1
    );
    wait_for_all_shards(&cluster.nodes[1]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_is_not_ready_while_it_cannot_store_pages() -> Result<()> {
    check_coverage_without_pages(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_is_not_ready_while_the_stage_cannot_store_pages() -> Result<()> {
    check_coverage_without_pages(true).await
}

/// The writes fail on the stage if `is_stage_blocked`, and otherwise on the spares.
async fn check_coverage_without_pages(is_stage_blocked: bool) -> Result<()> {
    let testbed = Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?;
    let options = ClusterOptions::new(BINARY, "synthetic:micro", 1, 1024);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    let is_ready = |status: &ClusterStatus| {
        !status.coverage.is_empty() && status.coverage.iter().all(|loss| loss.slot_count > 0 && loss.missing_bytes == 0)
    };
    let status = cluster.wait_for_status("the standby is ready", TIMEOUT, is_ready).await?;
    // A file in the place of their directory makes each write of a page fail.
    let is_blocked = |node: &&Node| status.coverage.iter().any(|loss| loss.node == node.name) == is_stage_blocked;
    let blocked_paths =
        Vec::from_iter(cluster.nodes.iter().filter(is_blocked).map(|node| node.data_directory.join("pages")));
    blocked_paths.iter().try_for_each(|path| fs::write(path, ""))?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    client.complete_request(create_single_turn_request(300, 2, 1)).await?;
    let lacks_pages = |status: &ClusterStatus| status.coverage.iter().any(|loss| loss.missing_bytes > 0);
    cluster.wait_for_status("the standby lacks pages", TIMEOUT, lacks_pages).await?;
    blocked_paths.iter().try_for_each(fs::remove_file)?;
    if !is_stage_blocked {
        client.complete_request(create_single_turn_request(300, 2, 2)).await?;
        let check_copies = async || {
            let has_pages = |node: &Node| !layerpool_testbed::faults::list_page_files(&node.data_directory).is_empty();
            ensure!(cluster.nodes.iter().filter(is_blocked).any(has_pages), "no spare has a page file");
            Ok(())
        };
        wait_until("a spare copies pages again", TIMEOUT, check_copies).await?;
    }
    cluster.wait_for_status("no running answer lacks pages", 2 * TIMEOUT, is_ready).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stage_with_the_only_copy_is_indispensable_from_its_first_answer() -> Result<()> {
    let testbed = Testbed::create_uniform(1, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro", 1, 256), 0..1)?;
    cluster.start_creator().await?;
    let fetch_serving_status = async || {
        let status: serde_json::Value = cluster.nodes[0].endpoint.fetch_json("/cluster/status").await?;
        ensure!(status["state"] == "serving", "{}", status["explanation"]);
        Ok(status)
    };
    let status = wait_until("the cluster serves", TIMEOUT, fetch_serving_status).await?;
    assert_eq!(status["indispensable_nodes"], serde_json::json!(["node-0"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_and_leave_warn_only_if_the_successor_has_skipped_pages() -> Result<()> {
    for (first_command, is_writable) in [("drain", true), ("drain", false), ("pause", true), ("pause", false)] {
        let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback)?;
        let options = ClusterOptions::new(BINARY, "synthetic:micro,layers=4", 1, 512);
        let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
        cluster.start_creator().await?;
        let successor = cluster.nodes.remove(1);
        cluster.wait_until_serving(TIMEOUT).await?;
        let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
        client.complete_request(create_single_turn_request(200, 1, 1)).await?;
        if !is_writable {
            // A file in place of the generation's directory makes each write of a page fail.
            fs::create_dir_all(successor.data_directory.join("pages"))?;
            fs::write(successor.data_directory.join("pages/0"), "")?;
        }
        cluster.nodes.push(successor);
        cluster.start_remaining_nodes()?;
        wait_for_all_shards(&cluster.nodes[1]).await?;
        let output = cluster.nodes[0].run_cli(&[first_command])?;
        ensure!(first_command == "pause" || output.contains("have not stored all") != is_writable, "drain: {output}");
        let output = cluster.nodes[0].run_cli(&["leave"])?;
        ensure!(output.contains("have not stored all") != is_writable, "leave after {first_command}: {output}");
        let status: serde_json::Value = cluster.nodes[1].endpoint.fetch_json("/cluster/status").await?;
        let has_pages = status["local"]["cache"]["stored_bytes"].as_u64() > Some(0);
        ensure!(has_pages == is_writable, "leave after {first_command}: {}", status["local"]["cache"]);
    }
    Ok(())
}
