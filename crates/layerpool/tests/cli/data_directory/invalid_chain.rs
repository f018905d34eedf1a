//! A cluster that the fourth release wrote, in `fixtures/data-directory-5-incomplete`.
//!
//! `model set` went from two layers to three while chains were added for the demand. Both chains of its last plan
//! have two layers. All three nodes were killed.

use super::{TIMEOUT, control_state::copy_directory};
use anyhow::Result;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    load::{ChatClient, create_single_turn_request},
    wait_until,
};
use std::{collections::BTreeSet, path::Path};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-5-incomplete");
const STORED_EPOCH: u64 = 7;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_incomplete_chain_serves_nothing_and_is_replaced() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=3", 1, 768);
    let testbed = Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..3)?;
    let addresses = cluster.nodes.iter().filter_map(|node| node.loopback_address);
    let peer_arguments = Vec::from_iter(addresses.map(|address| format!("--peer={address}")));
    for node in &mut cluster.nodes {
        node.role_arguments = peer_arguments.clone();
        copy_directory(&Path::new(FIXTURE_DIRECTORY).join(&node.name), &node.data_directory)?;
    }
    let reference = Reference::start_processes(&testbed, &options, 1).await?;
    cluster.start_remaining_nodes()?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let send_request = async || client.complete_request(create_single_turn_request(40, 8, 1)).await;
    reference.verify_records(&[wait_until("the first answer", TIMEOUT, send_request).await?]).await?;

    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let count_layers = |chain: &layerpool_testbed::status::ChainStatus| {
        chain.stages.iter().map(|stage| stage.layer_count).sum::<u32>()
    };
    assert_eq!(BTreeSet::from_iter(status.chains.iter().map(count_layers)), [3].into());
    let plans = cluster.nodes[0].endpoint.fetch_plans().await?;
    let stored_plan = plans.iter().find(|plan| plan.epoch == STORED_EPOCH).expect("the stored plan");
    assert_eq!(Vec::from_iter(stored_plan.chains.iter().map(count_layers)), [2]);
    Ok(())
}
