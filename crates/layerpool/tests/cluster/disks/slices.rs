//! The members of a group, whose disks cannot hold their layers whole.

use super::*;
use layerpool_testbed::{
    Reference,
    load::{ChatClient, create_single_turn_request},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_fetch_and_store_only_their_shares_and_restart_without_the_source() -> Result<()> {
    const SHARES: [u64; 3] = [1, 1, 2];
    let testbed = Testbed::create_uniform(1 + SHARES.len(), "300 MB", Isolation::Loopback)?;
    let (model_path, placement_path) =
        (testbed.get_directory().join("model.gguf"), testbed.get_directory().join("group.toml"));
    let spec = layerpool_model::SyntheticSpec {
        hidden_size: 512,
        head_count: 8,
        kv_head_count: 4,
        feed_forward_size: 768,
        ..layerpool_model::SyntheticSpec::build_small("qwen3moe")
    };
    spec.write_file(&model_path, &|_| {})?;
    let (model_bytes, layer_count) = (fs::metadata(&model_path)?.len(), spec.layer_count);
    let nodes = "['node-1', 'node-2', 'node-3']";
    fs::write(
        &placement_path,
        format!("[[stage]]\nnodes = {nodes}\nshares = {SHARES:?}\nlayer_count = {layer_count}\n"),
    )?;
    let mut options = ClusterOptions::new(BINARY, model_path.display().to_string(), 2, 512);
    options.creator_arguments.push(format!("--placement={}", placement_path.display()));
    options.node_arguments.push(format!("--disk={}kB", model_bytes * 6 / 10_000));
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..1 + SHARES.len())?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    for (node, share) in cluster.nodes[1..].iter().zip(SHARES) {
        let received_bytes = node.endpoint.fetch_status().await?.local.shard_bytes_received;
        let ratio = received_bytes as f64 / (model_bytes * share / SHARES.iter().sum::<u64>()) as f64;
        assert!((0.9..1.25).contains(&ratio), "a member received {ratio} times its share");
    }

    let reference = Reference::start_processes(&testbed, &options, 1).await?;
    let is_voter_set_complete = async || {
        ensure!(cluster.nodes[0].endpoint.fetch_status().await?.voters.len() >= 3, "the cluster has few voters");
        Ok(())
    };
    wait_until("the cluster has three voters", TIMEOUT, is_voter_set_complete).await?;
    cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    cluster.nodes.remove(0);
    for node in &mut cluster.nodes {
        node.start_process()?;
    }
    cluster.wait_until_serving(TIMEOUT).await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    reference.verify_records(&[client.complete_request(create_single_turn_request(100, 16, 1)).await?]).await?;
    for node in &cluster.nodes {
        assert_eq!(node.endpoint.fetch_status().await?.local.shard_bytes_received, 0);
    }
    Ok(())
}
