//! This release opens the data directory that the first one wrote, and refuses files of an unknown version.
//!
//! `fixtures/data-directory-1` holds a cluster of one node whose keys protect nothing, and `data-directory-1-shared`
//! one that has also removed a machine and printed a share link. `data-directory-1-experts` serves `synthetic:sparse`
//! with a smaller scratch size than this release needs. The second release wrote `data-directory-2`, which has a valid
//! key, a revoked key and a removed machine, and was killed. They must never be regenerated: a release that
//! changes a format migrates them, and adds a fixture of its own.

mod control_state;
mod former_default;
mod invalid_chain;
mod upgrade;
mod version_5;

use anyhow::Result;
use layerpool_testbed::{
    Cluster, ClusterOptions, Endpoint, Isolation, Reference, Testbed,
    load::{ChatClient, Outcome, create_single_turn_request},
    run_to_completion, wait_until,
};
use serde_json::Value;
use std::{fs, path::Path, process::Command, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(120);
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-1");

/// The node is not started, and resumes from a copy of the fixture.
fn prepare_cluster(fixture_directory: &str) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 256);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(1, "200 MB", Isolation::Loopback)?, &options, [0])?;
    let node = &mut cluster.nodes[0];
    node.role_arguments.clear();
    fs::create_dir_all(&node.data_directory)?;
    run_to_completion(
        Command::new("cp").arg("-R").arg(format!("{fixture_directory}/data/.")).arg(&node.data_directory),
    )?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_succeeds_once_the_api_answers_although_the_address_file_is_slow() -> Result<()> {
    let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
    let node = &mut cluster.nodes[0];
    // The node reads the file before it writes it, and reading a named pipe blocks until a writer has closed it.
    let path = node.data_directory.join(layerpool_api::ADDRESS_FILE_NAME);
    _ = fs::remove_file(&path);
    run_to_completion(Command::new("mkfifo").arg(&path))?;
    node.start_process()?;
    let open_pipe = async || Ok(tokio::net::unix::pipe::OpenOptions::new().open_sender(&path)?);
    let pipe = wait_until("the node reads the file", TIMEOUT, open_pipe).await?;
    fs::remove_file(&path)?;
    let close_pipe = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        drop(pipe);
    };
    let run_command = async {
        node.wait_for_api(TIMEOUT).await?;
        node.run_cli(&["invite"])
    };
    tokio::join!(close_pipe, run_command).1?.parse::<layerpool_transport::JoinCode>()?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug late-refusal-keeps-options")]
async fn start_whose_model_has_an_added_name_keeps_no_option() {
    let fetch_budget_after_refusal = async || {
        let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
        cluster.start_remaining_nodes()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        let node = &mut cluster.nodes[0];
        node.run_cli(&["model", "add", "synthetic:micro,layers=2", "--name=synthetic-sparse"])?;
        node.kill_process();
        let error = node.run_cli(&["up", "--model=synthetic:sparse,layers=2", "--memory=300MB"]).unwrap_err();
        assert!(error.to_string().contains("an added model has the name"), "{error}");
        let settings: Value = serde_json::from_slice(&fs::read(node.data_directory.join("settings.json"))?)?;
        anyhow::Ok(settings["memory_bytes"].as_u64().expect("the settings have a budget"))
    };
    assert_eq!(fetch_budget_after_refusal().await.unwrap(), 200_000_000, "known bug late-refusal-keeps-options");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_release_directory_serves_its_plan() -> Result<()> {
    let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
    cluster.start_remaining_nodes()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let endpoint = &cluster.nodes[0].endpoint;
    let expected_plans: Value = serde_json::from_slice(&fs::read(Path::new(FIXTURE_DIRECTORY).join("plans.json"))?)?;
    let plans: Vec<Value> = endpoint.fetch_json("/cluster/plans").await?;
    assert_eq!((status.epoch, plans.len()), (1, 1));
    for field in ["epoch", "unix_seconds", "reason"] {
        assert_eq!(plans[0].get(field).expect(field), &expected_plans[0][field]);
    }

    let record = ChatClient::new(endpoint, TIMEOUT).record_request(create_single_turn_request(40, 8, 1)).await;
    assert_eq!(record.outcome, Outcome::Completed);
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&[record]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_of_an_unknown_version_stops_the_node_and_is_kept() -> Result<()> {
    for file_name in ["cluster", "identity"] {
        let mut cluster = prepare_cluster(FIXTURE_DIRECTORY)?;
        let path = cluster.nodes[0].data_directory.join(file_name);
        let mut bytes = fs::read(&path)?;
        bytes[0] = 200;
        fs::write(&path, &bytes)?;
        cluster.start_remaining_nodes()?;
        let check_exited = async || cluster.check_processes().err().ok_or(anyhow::anyhow!("it is running"));
        wait_until("the node exits", TIMEOUT, check_exited).await?;
        let log = cluster.nodes[0].read_log()?;
        assert!(log.contains(&format!("{file_name}: format version 200 is not supported")), "{log}");
        assert_eq!(fs::read(&path)?, bytes);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn share_link_and_rotated_secret_of_version_1_survive_the_migration() -> Result<()> {
    let fixture_directory = format!("{FIXTURE_DIRECTORY}-shared");
    let read_fixture = |name| fs::read_to_string(format!("{fixture_directory}/{name}"));
    let parse_credentials = |code: String| code.parse::<layerpool_transport::JoinCode>().map(|code| code.credentials);
    let mut cluster = prepare_cluster(&fixture_directory)?;
    let (address, link_key) = (Testbed::allocate_loopback_address(), read_fixture("data/api-key")?.trim().to_owned());
    fs::write(cluster.nodes[0].data_directory.join("share-address"), format!("{address}\n"))?;
    let link = Endpoint { address, api_key: Some(link_key), ..cluster.nodes[0].endpoint.clone() };
    // The second start reads what the first one has migrated.
    for key_name in ["first", "second"] {
        cluster.start_remaining_nodes()?;
        assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.members.len(), 1);
        let node = &mut cluster.nodes[0];
        ChatClient::new(&link, TIMEOUT).complete_request(create_single_turn_request(40, 8, 1)).await?;
        assert_eq!(parse_credentials(node.run_cli(&["invite"])?)?, parse_credentials(read_fixture("join-code")?)?);
        node.run_cli(&["keys", "create", key_name])?;
        let keys = node.run_cli(&["keys", "list"])?;
        assert!(keys.contains("link of node-0") && keys.contains("first"), "{keys}");
        node.kill_process();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plan_with_an_outdated_scratch_size_is_replaced_once() -> Result<()> {
    let mut cluster = prepare_cluster(&format!("{FIXTURE_DIRECTORY}-experts"))?;
    for _ in 0..2 {
        cluster.start_remaining_nodes()?;
        cluster.wait_for_status("the second plan is active", TIMEOUT, |status| status.epoch > 1).await?;
        cluster.wait_until_serving(TIMEOUT).await?;
        let node = &mut cluster.nodes[0];
        ChatClient::new(&node.endpoint, TIMEOUT).complete_request(create_single_turn_request(40, 8, 1)).await?;
        let plans: Vec<Value> = node.endpoint.fetch_json("/cluster/plans").await?;
        let get_scratch_bytes = |plan: &Value| plan["chains"][0]["stages"][0]["scratch_bytes"].as_u64();
        let sizes = Vec::from_iter(plans.iter().map(get_scratch_bytes));
        assert!(matches!(sizes[..], [Some(earlier), Some(current)] if earlier < current), "{plans:?}");
        node.kill_process();
    }
    Ok(())
}
