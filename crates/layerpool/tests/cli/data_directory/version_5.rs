//! A cluster that the release with wire version 9 wrote, in `fixtures/data-directory-5`.
//!
//! Its three voters each hold one layer, and it has a draft model. `node-3` was removed, `bob`'s key revoked, the cache
//! cleared and `node-0`'s link stopped. Then `node-1` shared a link, the models `small` and `gone` were added, `gone` was
//! removed, and `node-2` ran `layerpool memory 150MB`. All three were killed.

use super::{
    TIMEOUT,
    control_state::{check_key, get_credentials},
    upgrade::prepare_three_nodes,
};
use anyhow::{Result, ensure};
use layerpool_planner::ForcedStage;
use layerpool_testbed::{
    Endpoint, Reference,
    load::{ChatClient, create_single_turn_request},
    run_to_completion, wait_until,
};
use layerpool_transport::JoinCode;
use serde_json::{Value, json};
use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-5");
const LINK_ADDRESS: &str = "127.57.5.11:21182";
/// Held while `node-1` runs.
static LINK_ADDRESS_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

fn read_fixture(name: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name))?.trim().to_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_version_5_keeps_its_plan_its_models_and_the_effect_of_every_command() -> Result<()> {
    let _guard = LINK_ADDRESS_LOCK.lock().await;
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
    let reference = Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?;
    let expected_plans: Value = serde_json::from_str(&read_fixture("plans.json")?)?;
    // The second start reads what this release has written.
    for _ in 0..2 {
        cluster.start_remaining_nodes()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        let status =
            cluster.wait_for_status("it drafts", TIMEOUT, |each| each.find_serving_drafter().is_some()).await?;
        let mut budgets = Vec::from_iter(status.members.iter().map(|member| (&*member.name, member.budget_bytes)));
        budgets.sort();
        assert_eq!(budgets, [("node-0", 200_000_000), ("node-1", 200_000_000), ("node-2", 150_000_000)]);
        assert_eq!(status.chains[0].id, expected_plans[0]["chains"][0]["id"]);
        let plans: Value = cluster.nodes[2].endpoint.fetch_json("/cluster/plans").await?;
        // The plans of the added model precede it.
        let plan = plans.as_array().into_iter().flatten().find(|plan| plan["epoch"] == expected_plans[0]["epoch"]);
        for field in ["hash", "unix_seconds", "reason"] {
            assert_eq!(plan.expect("the plan is listed").get(field).expect(field), &expected_plans[0][field]);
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
        let endpoint = &cluster.nodes[1].endpoint;
        let check_added_model = async || {
            let status: Value = endpoint.fetch_json("/cluster/status").await?;
            let models = status["added_models"].as_array().cloned().unwrap_or_default();
            ensure!(
                matches!(&models[..], [model] if model["name"] == "small" && model["state"] == "serving"),
                "{status}"
            );
            Ok(())
        };
        wait_until("the added model serves", TIMEOUT, check_added_model).await?;
        let body = json!({"model": "small", "prompt": "hello", "max_tokens": 8, "seed": 1});
        let mut request = Command::new("curl");
        request.args(["--silent", "--noproxy", "*", "--json", &body.to_string()]);
        let response = run_to_completion(request.arg(format!("http://{}/v1/completions", endpoint.address)))?;
        let text = &serde_json::from_str::<Value>(&response)?["choices"][0]["text"];
        assert_eq!(*text, read_fixture("added-model-text")?, "{response}");

        let link =
            Endpoint { address: LINK_ADDRESS.parse()?, api_key: Some(read_fixture("link-key")?), ..endpoint.clone() };
        let record = ChatClient::new(&link, TIMEOUT).complete_request(create_single_turn_request(40, 8, 1)).await?;
        reference.verify_records(&[record]).await?;
        cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    }
    Ok(())
}

/// The script stands for that release's node, which writes to its directory and then calls `exec` with its first arguments.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_option_is_no_command_only_in_the_restart_by_that_release() -> Result<()> {
    let mut cluster = prepare_three_nodes(FIXTURE_DIRECTORY)?;
    let node = &mut cluster.nodes[0];
    node.role_arguments = vec!["--model=deleted.gguf".into(), "--placement=deleted.toml".into()];
    let (program, script_path) = (node.binary.clone(), node.host_directory.join("earlier-release"));
    let wrapper_path = node.host_directory.join("wrapper");
    let wrapper =
        format!("#!/bin/sh\ntouch \"$LAYERPOOL_DATA_DIR/peers\"\nsleep 3\nexec {} \"$@\"\n", program.display());
    // Like a node, it has a second thread.
    let script = format!(
        "#!/usr/bin/python3\nimport os, sys, threading, time\n\
         threading.Thread(target=lambda: [time.sleep(0.001) for _ in range(100)]).start()\n\
         time.sleep(1)\nos.execv({wrapper_path:?}, sys.argv)\n"
    );
    for (path, text) in [(&wrapper_path, wrapper), (&script_path, script)] {
        fs::write(path, text)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o755))?;
    }
    let read_models = |directory: &Path| {
        let mut models = serde_json::from_slice::<Value>(&fs::read(directory.join("settings.json"))?)?["models"].take();
        // This release stores the default `share` of each stage.
        let stages = &mut models["start_request"]["options"]["forced_placement"];
        *stages = json!(serde_json::from_value::<Vec<ForcedStage>>(stages.take())?);
        anyhow::Ok(models)
    };
    let expected = read_models(&node.data_directory)?;
    for (binary, is_restart) in [(&program, false), (&wrapper_path, false), (&script_path, true), (&script_path, false)]
    {
        node.binary.clone_from(binary);
        node.start_process()?;
        let result = node.wait_for_api(TIMEOUT).await;
        assert_eq!(result.is_ok(), is_restart, "{}: {result:?}", binary.display());
        assert_eq!(read_models(&node.data_directory)?["start_request"], expected["start_request"]);
        node.kill_process();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_file_that_is_replaced_before_the_upgrade_revokes_the_former_key() -> Result<()> {
    let _guard = LINK_ADDRESS_LOCK.lock().await;
    let (mut cluster, new_key) = (prepare_three_nodes(FIXTURE_DIRECTORY)?, "a-key-that-the-owner-has-chosen");
    fs::write(cluster.nodes[1].data_directory.join("api-key"), new_key)?;
    cluster.start_remaining_nodes()?;
    let (node, former_key) = (&cluster.nodes[0], read_fixture("link-key")?);
    let is_revoked = async || {
        let endpoint = Endpoint { api_key: Some(former_key.clone()), ..node.endpoint.clone() };
        ensure!(endpoint.fetch_path("/v1/models").await?.0 == 401, "the former key works");
        Ok(())
    };
    wait_until("the former key is revoked", TIMEOUT, is_revoked).await?;
    ensure!(node.run_cli(&["keys", "list"])?.contains("link of node-1"), "the link has ended");
    Ok(())
}
