//! In `fixtures/data-directory-1-former-default`, the first release has selected `model`, a `qwen3_moe` with random
//! weights whose `config.json` omits `norm_topk_prob`. It stored `true`, and Transformers assumes `false`.

use super::{TIMEOUT, control_state::copy_directory};
use anyhow::Result;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    load::{ChatClient, create_single_turn_request},
    wait_until,
};
use std::{fs, path::Path};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-1-former-default");

/// `node-0` finds the files under `source_name` in the fixture.
async fn start_cluster(source_name: &str, has_stored_shards: bool) -> Result<(Cluster, Reference)> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), format!("{FIXTURE_DIRECTORY}/model"), 1, 256);
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2)?;
    let addresses = cluster.nodes.iter().filter_map(|node| node.loopback_address);
    let peer_arguments = Vec::from_iter(addresses.map(|address| format!("--peer={address}")));
    for node in &mut cluster.nodes {
        node.role_arguments = peer_arguments.clone();
        copy_directory(&Path::new(FIXTURE_DIRECTORY).join(&node.name), &node.data_directory)?;
        let (path, source) = (node.data_directory.join("settings.json"), format!("{FIXTURE_DIRECTORY}/{source_name}"));
        fs::write(&path, fs::read_to_string(&path)?.replace("MODEL_DIRECTORY", &source))?;
    }
    if !has_stored_shards {
        fs::remove_dir_all(cluster.nodes[1].data_directory.join("shards/shards"))?;
    }
    cluster.start_remaining_nodes()?;
    Ok((cluster, Reference::start_processes(&testbed, &options, 1).await?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_default_is_corrected_from_the_files() -> Result<()> {
    tokio::try_join!(check_correction(true), check_correction(false)).map(drop)
}

async fn check_correction(has_stored_shards: bool) -> Result<()> {
    let (mut cluster, reference) = start_cluster("model", has_stored_shards).await?;
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    // Until `node-0` has compared its files, the cluster is that of the next test.
    let verify_answer = async || {
        reference.verify_records(&[client.complete_request(create_single_turn_request(10, 40, 1)).await?]).await
    };
    wait_until("the answer equals the reference", TIMEOUT, verify_answer).await?;
    cluster
        .wait_for_status("no warning remains", TIMEOUT, |status| !status.warnings.concat().contains("model set"))
        .await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug former-defaults")]
async fn former_default_gives_no_wrong_answer_without_the_files() {
    let (cluster, reference) = start_cluster("deleted", true).await.unwrap();
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let send_request = async || client.complete_request(create_single_turn_request(10, 40, 1)).await;
    if let Ok(record) = wait_until("the first answer", TIMEOUT, send_request).await {
        assert!(reference.verify_records(&[record]).await.is_ok(), "known bug former-defaults");
    }
}

/// One machine has selected the same weights with YaRN and without its `factor`, and has stored no shard.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug former-defaults")]
async fn former_default_of_yarn_is_corrected_on_a_single_machine() {
    let fixture_directory = format!("{FIXTURE_DIRECTORY}-yarn");
    let mut cluster = super::prepare_cluster(&fixture_directory).unwrap();
    let source = cluster.testbed.get_directory().join("model");
    copy_directory(&Path::new(FIXTURE_DIRECTORY).join("model"), &source).unwrap();
    fs::copy(format!("{fixture_directory}/config.json"), source.join("config.json")).unwrap();
    let path = cluster.nodes[0].data_directory.join("settings.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("MODEL_DIRECTORY", source.to_str().unwrap())).unwrap();
    cluster.start_remaining_nodes().unwrap();
    let endpoint = &cluster.nodes[0].endpoint;
    wait_until("the node has started", TIMEOUT, async || endpoint.fetch_status().await).await.unwrap();
    let client = ChatClient::new(endpoint, TIMEOUT / 8);
    let send_request = async || client.complete_request(create_single_turn_request(10, 8, 1)).await;
    assert!(wait_until("the first answer", TIMEOUT / 8, send_request).await.is_ok(), "known bug former-defaults");
}
