//! The disk budget of a node without `--disk`.

use super::*;
use anyhow::Context;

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
