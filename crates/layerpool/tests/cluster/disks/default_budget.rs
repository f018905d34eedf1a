//! The disk budget of a node without `--disk`.

use super::*;
use anyhow::Context;
use layerpool_testbed::load::{ChatClient, create_single_turn_request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_started_on_a_full_disk_uses_the_space_that_is_freed() -> Result<()> {
    if skip_unless_root("node_that_started_on_a_full_disk_uses_the_space_that_is_freed") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback)?;
    let mut cluster =
        Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro,layers=1", 1, 256), 0..2)?;
    let disk = Disk::mount_new_image(cluster.nodes[1].data_directory.parent().unwrap(), 64 << 20)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let node = &mut cluster.nodes[1];
    node.kill_process();
    disk.fill_space()?;
    node.start_process()?;
    node.wait_for_api(TIMEOUT).await?;
    disk.free_space()?;
    let has_budget = async || {
        let status: serde_json::Value = node.endpoint.fetch_json("/cluster/status").await?;
        let member = status["members"].as_array().into_iter().flatten().find(|member| member["name"] == "node-1");
        ensure!(member.and_then(|member| member["disk_budget_bytes"].as_u64()) > Some(30_000_000), "{member:?}");
        Ok(())
    };
    wait_until("the node declares the free space", TIMEOUT, has_budget).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn budget_follows_a_small_gain_and_counts_no_unwritten_bytes() -> Result<()> {
    const FREED_BYTES: u64 = 3_000_000;
    if skip_unless_root("budget_follows_a_small_gain_and_counts_no_unwritten_bytes") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Namespaces)?;
    let mut options = ClusterOptions::new(BINARY, "synthetic:moe,layers=1,experts=32", 1, 256);
    options.creator_arguments.push(testbed.write_placement([("node-1", 1)])?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
    let disk_path = cluster.nodes[1].data_directory.parent().unwrap().to_owned();
    let _disk = Disk::mount_new_image(&disk_path, 64 << 20)?;
    std::fs::write(disk_path.join("other"), vec![1; FREED_BYTES as usize])?;
    let mut link = testbed.fleet.machines[1].links[0];
    link.download_bits_per_second = 8_000_000;
    testbed.get_network()?.set_link_conditions(1, 0, &link)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.nodes[1].wait_for_api(TIMEOUT).await?;
    let endpoint = &cluster.nodes[1].endpoint;
    let fetch_budget = async || {
        let status: serde_json::Value = endpoint.fetch_json("/cluster/status").await?;
        let member = status["members"].as_array().into_iter().flatten().find(|member| member["name"] == "node-1");
        let budget_bytes = member.and_then(|member| member["disk_budget_bytes"].as_u64()).context("no budget")?;
        anyhow::Ok((budget_bytes, status["local"]["shard_bytes_received"].as_u64().unwrap_or(0)))
    };
    let is_fetching = async || Some(fetch_budget().await?).filter(|(_, bytes)| *bytes > 500_000).context("no download");
    let (initial_bytes, _) = wait_until("a layer is being fetched", TIMEOUT, is_fetching).await?;
    std::fs::remove_file(disk_path.join("other"))?;
    let has_risen = async || fetch_budget().await?.0.checked_sub(initial_bytes + 1).context("it has not risen");
    let growth_bytes = wait_until("the budget follows", TIMEOUT, has_risen).await?;
    assert!(growth_bytes <= FREED_BYTES, "{growth_bytes}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_on_a_full_disk_deletes_no_second_copy() -> Result<()> {
    if skip_unless_root("restart_on_a_full_disk_deletes_no_second_copy") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(BINARY, "synthetic:micro", 1, 256);
    options.creator_arguments.push(testbed.write_placement([("node-0", 96)])?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
    let directory = cluster.nodes[1].data_directory.clone();
    let disk = Disk::mount_new_image(directory.parent().unwrap(), 64 << 20)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    // The layers, the embedding, the output and the metadata.
    let count_files = || {
        fs::read_dir(directory.join("shards/shards"))
            .into_iter()
            .flatten()
            .flatten()
            .filter(|entry| entry.path().extension().is_none())
            .count()
    };
    let has_copies = async || Some(count_files()).filter(|count| *count >= 99).context("shards are missing");
    let expected = wait_until("the node has every shard", TIMEOUT, has_copies).await?;
    cluster.nodes[1].kill_process();
    disk.fill_space()?;
    cluster.nodes[1].start_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(count_files(), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn budget_counts_no_pages_of_another_disk_and_no_space_that_is_gone_again() -> Result<()> {
    if skip_unless_root("budget_counts_no_pages_of_another_disk_and_no_space_that_is_gone_again") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(1, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro", 1, 2048), 0..1)?;
    let disk_path = cluster.nodes[0].host_directory.join("drive");
    let _disk = Disk::mount_new_image(&disk_path, 64 << 20)?;
    fs::create_dir_all(&cluster.nodes[0].data_directory)?;
    std::os::unix::fs::symlink(&disk_path, cluster.nodes[0].data_directory.join("shards"))?;
    let write_other_file = || fs::write(disk_path.join("other"), vec![1; 8_000_000]);
    write_other_file()?;
    cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let endpoint = &cluster.nodes[0].endpoint;
    let wait_for_budget = async |range: std::ops::Range<u64>| {
        let fetch_budget = async || {
            let status: serde_json::Value = endpoint.fetch_json("/cluster/status").await?;
            let budget_bytes = status["members"][0]["disk_budget_bytes"].as_u64().context("no budget")?;
            ensure!(range.contains(&budget_bytes), "{budget_bytes} is not in {range:?}");
            Ok(budget_bytes)
        };
        wait_until("the budget is as expected", TIMEOUT, fetch_budget).await
    };
    let initial_bytes = wait_for_budget(0..u64::MAX).await?;
    ChatClient::new(endpoint, TIMEOUT).complete_request(create_single_turn_request(1000, 1, 1)).await?;
    fs::remove_file(disk_path.join("other"))?;
    wait_for_budget(initial_bytes + 6_000_000..initial_bytes + 8_000_000).await?;
    write_other_file()?;
    wait_for_budget(0..initial_bytes + 500_000).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_model_serves_again_after_a_restart_on_a_full_disk() -> Result<()> {
    if skip_unless_root("added_model_serves_again_after_a_restart_on_a_full_disk") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "60 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, "synthetic:micro", 1, 256), 0..2)?;
    cluster.nodes[0].budget_bytes = 1_000_000;
    let disk = Disk::mount_new_image(cluster.nodes[1].data_directory.parent().unwrap(), 64 << 20)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes[0].run_cli(&["model", "add", "synthetic:sparse,layers=2", "--name=added", "--context=256"])?;
    cluster.nodes[1].kill_process();
    disk.fill_space()?;
    cluster.nodes[1].start_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let (client, mut request) =
        (ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT), create_single_turn_request(20, 4, 1));
    request["model"] = "added".into();
    wait_until("the added model answers", TIMEOUT, async || client.complete_request(request.clone()).await)
        .await
        .map(drop)
}
