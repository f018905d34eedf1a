//! A cluster that the third release wrote, in `fixtures/data-directory-4`.
//!
//! Its three voters each hold one layer. `node-3` was removed, `bob`'s key revoked, the cache cleared and `node-0`'s link
//! stopped. Then `node-1` shared a link, and `node-2` ran `layerpool memory 150MB`. All three were killed.

use super::{
    TIMEOUT,
    control_state::{check_key, copy_directory, get_credentials},
};
use anyhow::Result;
use layerpool_testbed::{
    Cluster, ClusterOptions, Endpoint, Isolation, Reference, Testbed,
    load::{ChatClient, Outcome, create_single_turn_request},
};
use layerpool_transport::JoinCode;
use serde_json::Value;
use std::{fs, path::Path};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-4");
const LINK_ADDRESS: &str = "127.57.4.11:21182";

fn read_fixture(name: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name))?.trim().to_owned())
}

fn prepare_cluster() -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=3", 1, 256);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?, &options, 0..3)?;
    let addresses = cluster.nodes.iter().filter_map(|node| node.loopback_address);
    let peer_arguments = Vec::from_iter(addresses.map(|address| format!("--peer={address}")));
    for node in &mut cluster.nodes {
        node.role_arguments = peer_arguments.clone();
        copy_directory(&Path::new(FIXTURE_DIRECTORY).join(&node.name), &node.data_directory)?;
    }
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_version_4_keeps_its_plan_and_the_effect_of_every_command() -> Result<()> {
    let mut cluster = prepare_cluster()?;
    let reference = Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?;
    let expected_plans: Value = serde_json::from_str(&read_fixture("plans.json")?)?;
    // The second start reads what the first one has migrated.
    for _ in 0..2 {
        cluster.start_remaining_nodes()?;
        let status = cluster.wait_until_serving(TIMEOUT).await?;
        let mut budgets = Vec::from_iter(status.members.iter().map(|member| (&*member.name, member.budget_bytes)));
        budgets.sort();
        assert_eq!(budgets, [("node-0", 200_000_000), ("node-1", 200_000_000), ("node-2", 150_000_000)]);
        let plans: Value = cluster.nodes[2].endpoint.fetch_json("/cluster/plans").await?;
        for pointer in ["/0/epoch", "/0/unix_seconds", "/0/reason", "/0/chains/0/stages/2/weight_bytes"] {
            assert_eq!(plans.pointer(pointer).expect(pointer), expected_plans.pointer(pointer).expect(pointer));
        }
        for node in &cluster.nodes {
            for name in ["valid-key", "link-key"] {
                check_key(node, &read_fixture(name)?).await?;
            }
            for name in ["revoked-key", "stopped-link-key"] {
                let error = check_key(node, &read_fixture(name)?).await.unwrap_err();
                assert!(format!("{error:#}").contains("401"), "{name}: {error:#}");
            }
            assert_eq!(get_credentials(node)?, read_fixture("join-code")?.parse::<JoinCode>()?.credentials);
        }
        let (address, api_key) = (LINK_ADDRESS.parse()?, Some(read_fixture("link-key")?));
        let link = Endpoint { address, api_key, ..cluster.nodes[1].endpoint.clone() };
        let record = ChatClient::new(&link, TIMEOUT).record_request(create_single_turn_request(40, 8, 1)).await;
        assert_eq!(record.outcome, Outcome::Completed);
        reference.verify_records(&[record]).await?;
        cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    }
    Ok(())
}
