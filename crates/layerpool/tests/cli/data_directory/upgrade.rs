//! A cluster that the third release wrote, in `fixtures/data-directory-4`.
//!
//! Its three voters each hold one layer. `node-3` was removed, `bob`'s key revoked, the cache cleared and `node-0`'s link
//! stopped. Then `node-1` shared a link, and `node-2` ran `layerpool memory 150MB`. All three were killed.

use super::{
    TIMEOUT,
    control_state::{check_key, copy_directory, get_credentials},
};
use anyhow::{Context, Result};
use layerpool_testbed::{
    Cluster, ClusterOptions, Endpoint, Isolation, Reference, Testbed,
    faults::Disk,
    load::{ChatClient, Outcome, create_single_turn_request},
    skip_unless_root,
    status::ClusterStatus,
    wait_until,
};
use layerpool_transport::JoinCode;
use layerpool_types::KeyId;
use serde_json::{Value, json};
use std::{fs, path::Path};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-4");
/// The index of the entry that requested the model.
const REQUEST_INDEX: u64 = 5;
const LINK_ADDRESS: &str = "127.57.4.11:21182";

fn read_fixture(name: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name))?.trim().to_owned())
}

pub fn prepare_three_nodes(fixture_directory: &str) -> Result<Cluster> {
    prepare_fixture_nodes(fixture_directory, 3)
}

fn prepare_fixture_nodes(fixture_directory: &str, node_count: usize) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=3", 1, 256);
    let mut cluster = Cluster::prepare_nodes(
        &Testbed::create_uniform(node_count, "200 MB", Isolation::Loopback)?,
        &options,
        0..node_count,
    )?;
    let addresses = cluster.nodes.iter().filter_map(|node| node.loopback_address);
    let peer_arguments = Vec::from_iter(addresses.map(|address| format!("--peer={address}")));
    for node in &mut cluster.nodes {
        node.role_arguments = peer_arguments.clone();
        copy_directory(&Path::new(fixture_directory).join(&node.name), &node.data_directory)?;
    }
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_version_4_keeps_its_plan_and_the_effect_of_every_command() -> Result<()> {
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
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

/// `node-1` is left out, since its link has a fixed address.
fn prepare_first_node() -> Result<Cluster> {
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
    cluster.nodes.truncate(1);
    Ok(cluster)
}

/// A node that reaches no voter answers 401 only for a key that it has stored as revoked.
async fn check_stored_revocation(cluster: &mut Cluster, key_name: &str) -> Result<()> {
    cluster.start_remaining_nodes()?;
    let status = cluster.wait_for_status("the node runs", TIMEOUT, |_| true).await?;
    assert_eq!((status.epoch, status.voters.len()), (1, 3));
    let endpoint = Endpoint { api_key: Some(read_fixture(key_name)?), ..cluster.nodes[0].endpoint.clone() };
    assert_eq!(endpoint.fetch_path("/v1/models").await?.0, 401, "{key_name}");
    cluster.nodes[0].kill_process();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uncommitted_revocation_is_migrated_from_each_file_that_held_one() -> Result<()> {
    let id = KeyId::hash_key(&read_fixture("valid-key")?);
    let mut settings: Value = serde_json::from_str(&read_fixture("node-0/settings.json")?)?;
    settings["pending_revocations"] = serde_json::to_value([id])?;
    for (file_name, content) in [
        ("settings.json".into(), settings.to_string().into_bytes()),
        ("revoked-keys".into(), [&[1, 1], &id.0[..], &[0, 0]].concat()),
        (format!("revoked-key-{id}"), Vec::new()),
    ] {
        let mut cluster = prepare_first_node()?;
        fs::write(cluster.nodes[0].data_directory.join(&file_name), content)?;
        for _ in 0..2 {
            check_stored_revocation(&mut cluster, "valid-key").await.context(file_name.clone())?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_migration_is_completed_and_an_old_file_is_converted_again() -> Result<()> {
    let mut cluster = prepare_first_node()?;
    let directory = cluster.nodes[0].data_directory.clone();
    fs::write(directory.join("control.new"), "an interrupted write")?;
    for old_names in [&[][..], &["revoked-keys", "settings.json"], &["settings.json"], &["control.redb"]] {
        for name in old_names {
            fs::copy(Path::new(FIXTURE_DIRECTORY).join("node-0").join(name), directory.join(name))?;
        }
        check_stored_revocation(&mut cluster, "revoked-key").await?;
        assert!(!directory.join("revoked-keys").exists());
    }
    Ok(())
}

/// Starts the first node on a full disk. With `has_spares`, it has the files in which its release reserved space.
async fn start_on_full_disk(has_spares: bool) -> Result<(Cluster, Disk)> {
    let mut cluster = prepare_first_node()?;
    let directory = cluster.nodes[0].data_directory.clone();
    let disk = Disk::mount_new_image(directory.parent().unwrap(), 64 << 20)?;
    copy_directory(&Path::new(FIXTURE_DIRECTORY).join("node-0"), &directory)?;
    let spares = [("revoked-keys", 64 << 10), ("settings.json", 4096), ("share-address", 4096), ("api-address", 4096)];
    for (name, byte_count) in spares.into_iter().filter(|_| has_spares) {
        fs::write(directory.join(format!(".{name}.layerpool-spare")), vec![0; byte_count])?;
    }
    disk.fill_space()?;
    cluster.start_remaining_nodes()?;
    Ok((cluster, disk))
}

/// Whether the first node answers, or else has exited.
async fn wait_for_start(cluster: &mut Cluster) -> Result<bool> {
    let check_node = async || match cluster.check_processes() {
        Ok(()) => cluster.nodes[0].endpoint.fetch_status().await.map(|_| true),
        Err(_) => Ok(false),
    };
    wait_until("the node answers or exits", TIMEOUT, check_node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn migration_on_a_full_disk_uses_the_space_that_the_earlier_release_reserved() -> Result<()> {
    if skip_unless_root("migration_on_a_full_disk_uses_the_space_that_the_earlier_release_reserved") {
        return Ok(());
    }
    let (mut cluster, _disk) = start_on_full_disk(true).await?;
    assert!(wait_for_start(&mut cluster).await?, "{}", cluster.nodes[0].read_log()?);
    cluster.nodes[0].kill_process();
    check_stored_revocation(&mut cluster, "revoked-key").await
}

/// `node-1` stays off, since its link has a fixed address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uncommitted_link_and_change_of_model_take_effect_after_the_migration() -> Result<()> {
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
    cluster.nodes.remove(1);
    let (directory, address) = (cluster.nodes[0].data_directory.clone(), Testbed::allocate_loopback_address());
    let mut settings: Value = serde_json::from_str(&read_fixture("node-0/settings.json")?)?;
    let request = json!({"source": "synthetic:micro,layers=2", "session_count": 6});
    settings["unfinished_change"] = json!([{"request": request, "session_count": null}, REQUEST_INDEX]);
    fs::write(directory.join("settings.json"), settings.to_string())?;
    fs::write(directory.join("share-address"), address.to_string())?;
    cluster.start_remaining_nodes()?;
    wait_until("a node leads", TIMEOUT, async || cluster.nodes[0].run_cli(&["recover"])).await?;
    let has_model = |status: &ClusterStatus| status.model.as_ref().is_some_and(|model| model.layer_count == 2);
    cluster.wait_for_status("the change has taken effect", TIMEOUT, has_model).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let link =
        Endpoint { address, api_key: Some(read_fixture("node-0/api-key")?), ..cluster.nodes[0].endpoint.clone() };
    ChatClient::new(&link, TIMEOUT).complete_request(create_single_turn_request(20, 4, 1)).await.map(drop)
}

/// `node-1` stays off, since its link has a fixed address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uncommitted_link_outlasts_a_key_creation_that_finds_no_leader() -> Result<()> {
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
    let [owner, _, member] = &mut cluster.nodes[..] else { unreachable!("there are three nodes") };
    let address = Testbed::allocate_loopback_address();
    fs::write(owner.data_directory.join("share-address"), address.to_string())?;
    member.start_process()?;
    member.wait_for_api(TIMEOUT).await?;
    let message = member.run_cli(&["keys", "create", "Dana"]).expect_err("no quorum runs").to_string();
    assert!(message.contains("no key was created"), "{message}");
    wait_until("a node leads", TIMEOUT, async || member.run_cli(&["recover"])).await?;
    member.run_cli(&["keys", "create", "Dana"])?;
    owner.start_process()?;
    let link = Endpoint { address, api_key: Some(read_fixture("node-0/api-key")?), ..owner.endpoint.clone() };
    wait_until("the link serves", TIMEOUT, async || link.fetch_status().await.map(drop)).await
}

/// In `data-directory-1-pair`, the first release's `node-0` is the only voter, and `node-1` has shared a link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_of_the_first_release_does_not_outlast_a_stop_that_its_machine_has_missed() -> Result<()> {
    let fixture_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-1-pair");
    for (is_stopped, expected) in [(false, 200), (true, 401)] {
        let mut cluster = prepare_fixture_nodes(fixture_directory, 2)?;
        let directory = cluster.nodes[1].data_directory.clone();
        fs::write(directory.join("share-address"), Testbed::allocate_loopback_address().to_string())?;
        let api_key = Some(fs::read_to_string(directory.join("api-key"))?.trim().to_owned());
        cluster.nodes[0].start_process()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        if is_stopped {
            cluster.nodes[0].run_cli(&["share", "--stop"])?;
        }
        cluster.nodes[1].start_process()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        // Until the link is merged, the voter does not know its key, which loopback then ignores.
        let endpoint = Endpoint { api_key, ..cluster.nodes[0].endpoint.clone() };
        let has_outcome = async || {
            let is_listed = cluster.nodes[0].run_cli(&["keys", "list"])?.contains("link of node-1");
            let status_code = endpoint.fetch_path("/v1/models").await?.0;
            anyhow::ensure!(is_listed || status_code == 401, "the link is not merged");
            Ok(status_code)
        };
        assert_eq!(wait_until("the link is merged", TIMEOUT, has_outcome).await?, expected);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_without_reserved_space_starts_after_an_upgrade_on_a_full_disk() -> Result<()> {
    if skip_unless_root("node_without_reserved_space_starts_after_an_upgrade_on_a_full_disk") {
        return Ok(());
    }
    let (mut cluster, disk) = start_on_full_disk(false).await?;
    assert!(wait_for_start(&mut cluster).await?, "{}", cluster.nodes[0].read_log()?);
    cluster.nodes[0].kill_process();
    check_stored_revocation(&mut cluster, "revoked-key").await?;
    disk.free_space()?;
    for _ in 0..2 {
        check_stored_revocation(&mut cluster, "revoked-key").await?;
    }
    assert!(!cluster.nodes[0].data_directory.join("revoked-keys").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_in_the_settings_outlasts_a_start_that_can_write_only_those() -> Result<()> {
    let mut cluster = prepare_first_node()?;
    let directory = cluster.nodes[0].data_directory.clone();
    let mut settings: Value = serde_json::from_str(&read_fixture("node-0/settings.json")?)?;
    settings["pending_revocations"] = serde_json::to_value([KeyId::hash_key(&read_fixture("valid-key")?)])?;
    fs::write(directory.join("settings.json"), settings.to_string())?;
    // A linked file is not overwritten, and the directory prevents its replacement.
    fs::hard_link(directory.join("control.redb"), directory.join("backup"))?;
    fs::create_dir(directory.join("control.new"))?;
    check_stored_revocation(&mut cluster, "valid-key").await?;
    fs::remove_dir(directory.join("control.new"))?;
    for _ in 0..2 {
        check_stored_revocation(&mut cluster, "valid-key").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_that_the_only_voter_imports_alone_does_not_outlast_a_stop() {
    let fixture_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-1-pair");
    let mut cluster = prepare_fixture_nodes(fixture_directory, 2).unwrap();
    let [voter, other] = cluster.nodes.get_disjoint_mut([0, 1]).unwrap();
    fs::write(voter.data_directory.join("share-address"), Testbed::allocate_loopback_address().to_string()).unwrap();
    let api_key = "the-link-key-of-the-first-release";
    fs::write(voter.data_directory.join("api-key"), api_key).unwrap();
    let check_link = |node: &layerpool_testbed::Node| {
        node.run_cli(&["keys", "list"])?.find("link of node-0").context("it is not listed")
    };
    other.start_process().unwrap();
    wait_until("the other machine leads", TIMEOUT, async || other.run_cli(&["recover"])).await.unwrap();
    other.run_cli(&["share", "--stop"]).unwrap();
    other.kill_process();
    voter.start_process().unwrap();
    wait_until("the link is imported", TIMEOUT, async || check_link(voter)).await.unwrap();
    voter.run_cli(&["keys", "create", "Ana"]).unwrap();
    other.start_process().unwrap();
    let is_merged = async || other.run_cli(&["keys", "list"])?.find("Ana").context("the key is not listed");
    wait_until("the histories are merged", TIMEOUT, is_merged).await.unwrap();
    assert!(check_link(other).is_err(), "the link is valid");
}

#[test]
fn refused_start_does_not_migrate_the_directory() -> Result<()> {
    let cluster = prepare_first_node()?;
    let directory = &cluster.nodes[0].data_directory;
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let used_address = format!("--api-listen={}", listener.local_addr()?);
    for (argument, expected) in
        [(&*used_address, "pass another --api-listen"), ("--model=missing.gguf", "missing.gguf")]
    {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_layerpool"));
        command.args(["up", "--no-discovery", "--listen=127.0.0.1:0", "--memory=10MB", argument]);
        let output = command.env_remove("LAYERPOOL_JOIN").env("LAYERPOOL_DATA_DIR", directory).output()?;
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
        for name in ["settings.json", "control.redb"] {
            let original = fs::read(Path::new(FIXTURE_DIRECTORY).join("node-0").join(name))?;
            assert!(fs::read(directory.join(name))? == original, "{argument} has changed {name}");
        }
    }
    Ok(())
}
