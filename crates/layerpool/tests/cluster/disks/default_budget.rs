//! The disk budget of a node without `--disk`.

use super::*;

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
