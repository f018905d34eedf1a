//! The model, sessions and context are those of the last successful command.

use super::{CONTEXT_TOKENS, SESSION_COUNT, TIMEOUT, check_answer, expect_error};
use anyhow::{Context, Result, ensure};
use layerpool_model::{ModelFile, SyntheticSpec};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Node, Reference, Testbed,
    load::{ChatClient, create_single_turn_request},
    status::ClusterStatus,
    wait_until,
};
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

fn prepare_cluster(testbed: &std::sync::Arc<Testbed>, source: &str) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), source, SESSION_COUNT, CONTEXT_TOKENS);
    let mut cluster = Cluster::prepare_nodes(testbed, &options, 0..testbed.fleet.machines.len())?;
    for node in &mut cluster.nodes {
        node.environment.push(("LAYERPOOL_CACHE_DIR".into(), node.host_directory.join("cache").display().to_string()));
    }
    Ok(cluster)
}

/// Also returns the path of the creator's model file.
pub(super) fn prepare_file_cluster(node_count: usize) -> Result<(Cluster, PathBuf)> {
    let testbed = Testbed::create_uniform(node_count, "100 MB", Isolation::Loopback)?;
    let path = testbed.get_directory().join("model.gguf");
    write_model(&path, 1)?;
    Ok((prepare_cluster(&testbed, &path.display().to_string())?, path))
}

pub(super) fn write_model(path: &Path, seed: u64) -> Result<()> {
    let spec = SyntheticSpec { seed, layer_count: 4, ..layerpool_model::Preset::Tiny.get_spec() };
    Ok(spec.write_file(path, &|_| {})?)
}

/// Overwrites the assistant's role in the chat template of the file at `path` with `role`, which is as long.
pub(super) fn write_role(path: &Path, role: &[u8; 9]) -> Result<()> {
    let mut bytes = fs::read(path)?;
    let find_text = |start: usize, text: &[u8]| {
        let index = bytes[start..].windows(text.len()).position(|window| window.eq_ignore_ascii_case(text));
        index.map(|index| start + index).context("the file has no such text")
    };
    let index = find_text(find_text(0, b"tokenizer.chat_template")?, role)?;
    bytes[index..][..role.len()].copy_from_slice(role);
    Ok(fs::write(path, bytes)?)
}

pub(super) async fn start_serving(cluster: &mut Cluster) -> Result<ClusterStatus> {
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await
}

/// The name, sessions and context of the cluster's model.
async fn fetch_workload(node: &Node) -> Result<(String, u64, u64)> {
    let model = &node.endpoint.fetch_json::<Value>("/cluster/status").await?["model"];
    let read_fields =
        || Some((model["name"].as_str()?.into(), model["sessions"].as_u64()?, model["context_tokens"].as_u64()?));
    read_fields().context("the cluster has no model")
}

/// Waits until the cluster answers as `reference` does on the creator's source.
pub(super) async fn wait_for_reference_answer(cluster: &Cluster) -> Result<()> {
    let reference = Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let compare_answer = async || {
        reference.verify_records(&[client.complete_request(create_single_turn_request(20, 8, 1)).await?]).await
    };
    wait_until("the cluster answers as the reference", TIMEOUT / 3, compare_answer).await
}

/// Copies the creator's file, and makes that copy the reference. Returns its path.
pub(super) fn back_up_model(cluster: &mut Cluster, path: &Path) -> Result<String> {
    cluster.options.model = path.with_file_name("backup.gguf").display().to_string();
    fs::copy(path, &cluster.options.model)?;
    Ok(cluster.options.model.clone())
}

/// Waits until the requested model serves, whichever it is, and then for the reference's answer.
pub(super) async fn check_requested_model(cluster: &Cluster) -> Result<()> {
    let option = format!("--sessions={SESSION_COUNT}");
    wait_until("the request serves", TIMEOUT, async || cluster.nodes[0].run_cli(&["model", "set", &option])).await?;
    wait_for_reference_answer(cluster).await
}

pub(super) fn restart_with_role(node: &mut Node, path: &Path, role: &[u8; 9]) -> Result<()> {
    node.kill_process();
    write_role(path, role)?;
    node.start_process()
}

pub(super) async fn wait_for_warning(cluster: &mut Cluster, text: &str) -> Result<ClusterStatus> {
    let has_warning = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.contains(text));
    cluster.wait_for_status(text, TIMEOUT / 3, has_warning).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_that_still_reads_its_source_yields_to_a_later_one() -> Result<()> {
    let mut cluster = prepare_cluster(&Testbed::create_uniform(2, "100 MB", Isolation::Loopback)?, "synthetic:micro")?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    start_serving(&mut cluster).await?;
    let mut command = cluster.nodes[1].create_cli_command(&["model", "set", "synthetic:dense"]);
    let earlier = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let is_hashing = async || {
        let status: Value = cluster.nodes[1].endpoint.fetch_json("/cluster/status").await?;
        ensure!(!status["local"]["progress"].is_null(), "it has no progress");
        Ok(())
    };
    wait_until("the node hashes the source", TIMEOUT, is_hashing).await?;
    cluster.nodes[1].pause_process()?;
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro,layers=4", "--sessions=3"])?;
    let expected = fetch_workload(&cluster.nodes[0]).await?;
    cluster.nodes[1].resume_process()?;

    let message = String::from_utf8(earlier.wait_with_output()?.stderr)?;
    assert!(message.contains("another command has set the model"), "{message}");
    assert_eq!(fetch_workload(&cluster.nodes[0]).await?, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joiner_waits_for_the_request_of_a_creator_that_still_hashes() -> Result<()> {
    let mut cluster = prepare_cluster(&Testbed::create_uniform(2, "100 MB", Isolation::Loopback)?, "synthetic:dense")?;
    cluster.start_creator().await?;
    cluster.nodes[1].role_arguments.push("--model=synthetic:micro".into());
    cluster.start_remaining_nodes()?;
    let workload = wait_until("there is a model", TIMEOUT, async || fetch_workload(&cluster.nodes[0]).await).await?;
    assert_eq!(workload, ("synthetic-dense".into(), SESSION_COUNT.into(), CONTEXT_TOKENS.into()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_without_a_model_takes_that_of_a_joiner_and_keeps_it_after_an_edit() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    let model_arguments = cluster.nodes[0].role_arguments.split_off(1);
    cluster.start_creator().await?;
    cluster.nodes[1].role_arguments.extend(model_arguments);
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    back_up_model(&mut cluster, &path)?;
    restart_with_role(&mut cluster.nodes[1], &path, b"ASSISTANT")?;
    wait_for_warning(&mut cluster, "template or settings").await?;
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_with_other_weights_is_named_and_a_moved_copy_changes_nothing() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.nodes[1].extra_arguments.push("--disk=1MB".into());
    let join_code = cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let expected = fetch_workload(&cluster.nodes[0]).await?;
    let [other_path, moved_path] = ["other.gguf", "moved.gguf"].map(|name| path.with_file_name(name));
    write_model(&other_path, 2)?;
    cluster.nodes[1].role_arguments.push(format!("--model={}", other_path.display()));
    cluster.start_remaining_nodes()?;
    wait_for_warning(&mut cluster, "other.gguf is not used").await?;

    // The copy supplies its weights whatever its metadata.
    cluster.nodes[1].kill_process();
    fs::copy(&path, &moved_path)?;
    write_role(&moved_path, b"ASSISTANT")?;
    cluster.nodes[1].role_arguments =
        vec![format!("--join={join_code}"), format!("--model={}", moved_path.display()), "--sessions=5".into()];
    cluster.nodes[1].start_process()?;
    wait_until("the member raises its limit", TIMEOUT, async || cluster.nodes[1].run_cli(&["memory", "100MB"])).await?;
    wait_until("the member takes the layers", TIMEOUT, async || cluster.nodes[0].run_cli(&["drain"])).await?;
    cluster.wait_for_status("the warning ends", TIMEOUT, |status| status.warnings.is_empty()).await?;
    assert_eq!(fetch_workload(&cluster.nodes[0]).await?, expected);
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creator_that_moves_its_file_keeps_the_sessions_and_context() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_serving(&mut cluster).await?;
    let expected = fetch_workload(&cluster.nodes[0]).await?;
    cluster.nodes[0].kill_process();
    let moved_path = path.with_file_name("moved.gguf");
    fs::rename(&path, &moved_path)?;
    for arguments in [vec![format!("--model={}", moved_path.display())], Vec::new()] {
        cluster.nodes[0].role_arguments = arguments;
        cluster.nodes[0].start_process()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        wait_for_served_source(&cluster.nodes[0], &moved_path.display().to_string()).await?;
        // This inherits the context of the requested workload, even if that is not served.
        cluster.nodes[0].run_cli(&["model", "set", &format!("--sessions={SESSION_COUNT}")])?;
        assert_eq!(fetch_workload(&cluster.nodes[0]).await?, expected);
        cluster.nodes[0].kill_process();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edited_file_serves_only_after_model_set() -> Result<()> {
    // No other node has the metadata.
    let (mut cluster, path) = prepare_file_cluster(1)?;
    let (source, epoch) = (cluster.options.model.clone(), start_serving(&mut cluster).await?.epoch);
    back_up_model(&mut cluster, &path)?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    wait_for_warning(&mut cluster, &format!("`layerpool model set {source}`")).await?;
    check_requested_model(&cluster).await?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.epoch, epoch);

    cluster.nodes[0].run_cli(&["model", "set", &source])?;
    cluster.options.model = source;
    wait_for_reference_answer(&cluster).await?;
    cluster.wait_for_status("the warning ends", TIMEOUT, |status| status.warnings.is_empty()).await?;
    cluster.nodes[0].kill_process();
    write_model(&path, 2)?;
    cluster.nodes[0].start_process()?;
    wait_for_warning(&mut cluster, "no longer has the weights").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_with_one_changed_layer_supplies_the_others() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    let weight_bytes = start_serving(&mut cluster).await?.model.context("there is no model")?.weight_bytes;
    let fetch_received_bytes =
        async |node: &Node| anyhow::Ok(node.endpoint.fetch_status().await?.local.shard_bytes_received);
    wait_until("the member has a backup", TIMEOUT, async || {
        ensure!(fetch_received_bytes(&cluster.nodes[1]).await? >= weight_bytes, "it is incomplete");
        Ok(())
    })
    .await?;
    back_up_model(&mut cluster, &path)?;
    cluster.nodes[0].kill_process();
    let mut bytes = fs::read(&path)?;
    bytes[weight_bytes as usize / 3] ^= 1;
    fs::write(&path, bytes)?;
    cluster.nodes[0].start_process()?;
    wait_for_warning(&mut cluster, "model.gguf has changed").await?;
    check_requested_model(&cluster).await?;
    assert!((1..weight_bytes / 3).contains(&fetch_received_bytes(&cluster.nodes[0]).await?));
    Ok(())
}

/// Restarts `node` with `role_arguments`, and without its shard files.
fn restart_member(node: &mut Node, role_arguments: Vec<String>) -> Result<()> {
    node.kill_process();
    fs::remove_dir_all(node.data_directory.join("shards/shards"))?;
    node.role_arguments = role_arguments;
    node.start_process()
}

/// The manifests differ only in a chunk that the comparison of samples does not read.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_copy_is_matched_with_the_current_manifest() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    let variant_path = path.with_file_name("variant.gguf");
    let mut bytes = fs::read(&path)?;
    let index = bytes.len() - 100;
    bytes[index] ^= 1;
    fs::write(&variant_path, bytes)?;
    let compute_manifest = |path: &Path| ModelFile::open_path(path)?.compute_manifest(&|_| {});
    assert!(ModelFile::open_path(&path)?.matches_manifest(&compute_manifest(&variant_path)?)?);
    // The store lists its manifests in the order of their hashes.
    if compute_manifest(&path)?.compute_hash() > compute_manifest(&variant_path)?.compute_hash() {
        let bytes = fs::read(&path)?;
        fs::copy(&variant_path, &path)?;
        fs::write(&variant_path, bytes)?;
    }
    // Only the member has room for layers, and only in memory.
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes[0].run_cli(&["model", "set", &variant_path.display().to_string()])?;
    cluster.nodes[1].role_arguments.push(format!("--model={}", variant_path.display()));
    for _ in 0..2 {
        let arguments = cluster.nodes[1].role_arguments.clone();
        restart_member(&mut cluster.nodes[1], arguments)?;
        wait_until("the member answers", TIMEOUT, async || check_answer(&cluster.nodes[1]).await).await?;
        assert_eq!(cluster.nodes[1].endpoint.fetch_status().await?.local.shard_bytes_received, 0);
    }

    // As a copy, the earlier file passes the samples and fails when it is read.
    let join_argument = cluster.nodes[1].role_arguments[0].clone();
    restart_member(&mut cluster.nodes[1], vec![join_argument, format!("--model={}", path.display())])?;
    wait_for_warning(&mut cluster, "model.gguf is not used").await?;
    // With an option of the workload and without --join, it is requested under its own hash.
    let epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    restart_member(&mut cluster.nodes[1], vec![format!("--model={}", path.display()), "--context=512".into()])?;
    cluster.wait_for_status("the model changes", TIMEOUT / 3, |status| status.epoch > epoch).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_session_count_commits_no_plan() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(2)?;
    start_serving(&mut cluster).await?;
    let node = &cluster.nodes[0];
    // If the second machine joins after the first plan, a further plan lists the standby on it.
    let check_standby = async || {
        let path = format!("/cluster/plans/{}", node.endpoint.fetch_status().await?.epoch);
        let plan = node.endpoint.fetch_json::<Value>(&path).await?;
        ensure!(plan["chains"].as_array().is_some_and(|chains| chains.len() > 1), "the plan is {plan}");
        Ok(())
    };
    wait_until("the plan lists a second chain", TIMEOUT, check_standby).await?;
    let (plans, expected) = (node.endpoint.fetch_json::<Value>("/cluster/plans").await?, fetch_workload(node).await?);
    std::thread::scope(|scope| {
        for option in ["--sessions=6000", "--sessions=5000"] {
            scope.spawn(move || expect_error(node, &["model", "set", option], "nothing was changed"));
        }
    });
    assert_eq!(
        node.endpoint.fetch_json::<Value>("/cluster/plans").await?.as_array().map(Vec::len),
        plans.as_array().map(Vec::len)
    );
    assert_eq!(fetch_workload(node).await?, expected);
    Ok(())
}

/// Starts one node, and lowers its memory until it has one of two slots.
async fn start_with_a_missing_slot() -> Result<(Cluster, PathBuf)> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    let assigned_bytes = start_serving(&mut cluster).await?.members[0].assigned_bytes;
    let budget_bytes = layerpool_planner::get_required_budget_bytes(assigned_bytes) - 1000;
    cluster.nodes[0].run_cli(&["memory", &budget_bytes.to_string()])?;
    let has_one_slot = |status: &ClusterStatus| status.count_serving_slots() == 1 && status.chains.len() == 1;
    cluster.wait_for_status("one slot is left", TIMEOUT, has_one_slot).await?;
    Ok((cluster, path))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_that_is_supplied_while_slots_are_missing_outlasts_a_restart() -> Result<()> {
    let (mut cluster, path) = start_with_a_missing_slot().await?;
    // The second file has another hash, as a renamed directory has.
    for (name, role) in [("moved.gguf", b"assistant"), ("edited.gguf", b"ASSISTANT")] {
        let moved_path = path.with_file_name(name);
        fs::rename(&cluster.options.model, &moved_path)?;
        if role != b"assistant" {
            write_role(&moved_path, role)?;
        }
        cluster.options.model = moved_path.display().to_string();
        let node = &mut cluster.nodes[0];
        node.run_cli(&["model", "set", &cluster.options.model])?;
        restart_member(node, node.role_arguments.clone())?;
        wait_for_reference_answer(&cluster).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edit_of_the_metadata_is_selected_while_slots_are_missing() -> Result<()> {
    let (mut cluster, path) = start_with_a_missing_slot().await?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    let select_edit = async || cluster.nodes[0].run_cli(&["model", "set", &cluster.options.model]);
    wait_until("the edit is selected", TIMEOUT / 3, select_edit).await?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edit_of_the_metadata_keeps_the_placement_and_moves_no_weights() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(3)?;
    let copy_path = path.with_file_name("copy.gguf");
    fs::copy(&path, &copy_path)?;
    // Only the member with the copy has room for layers, and no member has room for shards.
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.nodes.iter_mut().for_each(|node| node.extra_arguments.push("--disk=1MB".into()));
    cluster.start_creator().await?;
    cluster.nodes[1].role_arguments.push(format!("--model={}", copy_path.display()));
    cluster.start_remaining_nodes()?;
    let before = cluster.wait_until_serving(TIMEOUT).await?;
    restart_with_role(&mut cluster.nodes[0], &path, b"ASSISTANT")?;
    let select_edit = async || cluster.nodes[0].run_cli(&["model", "set", &cluster.options.model]);
    wait_until("the edit is selected", TIMEOUT / 3, select_edit).await?;
    wait_for_reference_answer(&cluster).await?;
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    let list_nodes = |status: &ClusterStatus| {
        Vec::from_iter(status.list_serving_chains().flat_map(|chain| &chain.stages).map(|stage| stage.node.clone()))
    };
    assert_eq!(list_nodes(&after), list_nodes(&before));
    assert!(cluster.nodes[1].endpoint.fetch_status().await?.local.shard_bytes_received < 100_000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_set_reports_that_a_source_ends_a_forced_placement() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(1)?;
    let placement = cluster.testbed.write_placement([("node-0", 4)])?;
    cluster.nodes[0].role_arguments.push(placement);
    start_serving(&mut cluster).await?;
    let source = cluster.options.model.as_str();
    for (argument, is_reported) in [("--sessions=1", false), (source, true), (source, false)] {
        let output = cluster.nodes[0].run_cli(&["model", "set", argument])?;
        assert_eq!(output.contains("--placement no longer applies"), is_reported, "{argument}: {output}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn superseded_source_does_not_return_when_its_hash_changes() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_serving(&mut cluster).await?;
    let fixed_path = path.with_file_name("fixed.gguf");
    fs::copy(&path, &fixed_path)?;
    write_role(&fixed_path, b"ASSISTANT")?;
    cluster.options.model = fixed_path.display().to_string();
    cluster.nodes[1].run_cli(&["model", "set", &cluster.options.model])?;
    wait_for_reference_answer(&cluster).await?;

    restart_with_role(&mut cluster.nodes[0], &path, b"Assistant")?;
    wait_until("the node answers", TIMEOUT, async || check_answer(&cluster.nodes[0]).await).await?;
    check_requested_model(&cluster).await
}

/// Waits until the stored settings of `node` have `expected` at the JSON pointer `pointer`.
pub(super) async fn wait_for_setting(node: &Node, pointer: &str, expected: Value) -> Result<()> {
    let compare_setting = async || {
        let settings: Value = serde_json::from_slice(&fs::read(node.data_directory.join("settings.json"))?)?;
        ensure!(settings.pointer(pointer) == Some(&expected), "{settings}");
        Ok(())
    };
    wait_until(pointer, TIMEOUT / 3, compare_setting).await
}

/// Waits until `node` has stored that a selection of `source` serves.
pub(super) async fn wait_for_served_source(node: &Node, source: &str) -> Result<()> {
    let compare_source = async || {
        let settings: Value = serde_json::from_slice(&fs::read(node.data_directory.join("settings.json"))?)?;
        let location = settings["models"]["sources"].as_array().and_then(|sources| sources.last()?.as_str());
        ensure!(location.and_then(|text| text.split('@').next()) == Some(source), "{settings}");
        Ok(())
    };
    wait_until("the source serves", TIMEOUT / 3, compare_source).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn explicit_default_session_count_replaces_an_inherited_one() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(1)?;
    start_serving(&mut cluster).await?;
    let node = &mut cluster.nodes[0];
    node.role_arguments = vec!["--model=synthetic:micro".into()];
    for expected_count in [u64::from(SESSION_COUNT), 6] {
        node.kill_process();
        node.start_process()?;
        let has_changed = async || {
            let (name, session_count, _) = fetch_workload(node).await?;
            ensure!(name == "synthetic-micro" && session_count == expected_count, "{name}, {session_count} sessions");
            Ok(())
        };
        wait_until("the workload changes", TIMEOUT / 3, has_changed).await?;
        wait_for_setting(node, "/models/start_request/source", "synthetic:micro".into()).await?;
        node.role_arguments.push("--sessions=6".into());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edited_copy_does_not_change_the_model_even_as_its_only_source() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    let copy_path = path.with_file_name("copy.gguf");
    fs::copy(&path, &copy_path)?;
    cluster.start_creator().await?;
    cluster.nodes[1].role_arguments.push(format!("--model={}", copy_path.display()));
    cluster.start_remaining_nodes()?;
    wait_until("the member answers", TIMEOUT, async || check_answer(&cluster.nodes[1]).await).await?;
    back_up_model(&mut cluster, &path)?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    write_model(&path, 2)?;
    write_role(&copy_path, b"ASSISTANT")?;
    cluster.nodes.iter_mut().try_for_each(Node::start_process)?;
    wait_for_warning(&mut cluster, "model.gguf has changed").await?;
    check_requested_model(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rewritten_model_file_counts_as_a_copy_again() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_serving(&mut cluster).await?;
    let content = fs::read(&path)?;
    fs::remove_file(&path)?;
    wait_for_warning(&mut cluster, "no longer counts as a copy").await?;
    fs::write(&path, content)?;
    cluster.wait_for_status("the warning ends", TIMEOUT, |status| status.warnings.is_empty()).await?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_source_of_a_requested_model_is_not_removed() -> Result<()> {
    let cluster = start_with_pending_request(2).await?;
    expect_error(&cluster.nodes[0], &["remove", "node-1"], "of the shards of synthetic-sparse");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_source_of_a_requested_model_does_not_block_other_removals() -> Result<()> {
    let mut cluster = start_with_pending_request(4).await?;
    cluster.nodes[0].run_cli(&["remove", "node-1", "--force"])?;
    cluster.nodes[1].kill_process();
    cluster.nodes[0].run_cli(&["remove", "node-2"])?;
    let explanation = cluster.wait_for_status("the cluster has a status", TIMEOUT, |_| true).await?.explanation;
    assert!(!explanation.contains("holds another model"), "{explanation}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn session_count_applies_to_the_served_model_if_the_requested_one_has_lost_its_source() -> Result<()> {
    let mut cluster = start_with_pending_request(2).await?;
    expect_error(&cluster.nodes[0], &["model", "set", "--sessions=1"], "cannot serve synthetic-sparse");
    cluster.nodes[0].run_cli(&["remove", "node-1", "--force"])?;
    cluster.nodes[1].kill_process();
    cluster.nodes[0].run_cli(&["model", "set", "--sessions=1"])?;
    let has_no_request = |status: &ClusterStatus| !status.explanation.contains("synthetic-sparse");
    cluster.wait_for_status("the request has ended", TIMEOUT, has_no_request).await?;
    Ok(())
}

/// Removes the only source of the requested model, and stops the last of four nodes.
async fn start_with_removed_source_and_absent_member() -> Result<Cluster> {
    let mut cluster = start_with_pending_request(4).await?;
    // This waits for the source's announcement.
    expect_error(&cluster.nodes[0], &["remove", "node-1"], "of the shards of synthetic-sparse");
    cluster.nodes[0].run_cli(&["remove", "node-1", "--force"])?;
    [1, 3].into_iter().for_each(|index| cluster.nodes[index].kill_process());
    cluster.wait_for_status("the member is dead", TIMEOUT, |status| status.count_alive_members() == 2).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absent_member_does_not_count_as_a_source_once_the_source_is_removed() -> Result<()> {
    let mut cluster = start_with_removed_source_and_absent_member().await?;
    cluster.nodes[0].run_cli(&["model", "set", "--sessions=1"])?;
    let has_no_request = |status: &ClusterStatus| !status.explanation.contains("synthetic-sparse");
    cluster.wait_for_status("the request has ended", TIMEOUT, has_no_request).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn session_count_applies_to_a_requested_model_whose_source_is_off() -> Result<()> {
    let mut cluster = start_with_pending_request(2).await?;
    cluster.nodes[1].kill_process();
    cluster.wait_for_status("the source is dead", TIMEOUT, |status| status.count_alive_members() == 1).await?;
    expect_error(&cluster.nodes[0], &["model", "set", "--sessions=1"], "cannot serve synthetic-sparse");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_node_knows_that_the_source_of_a_requested_model_was_removed() -> Result<()> {
    let mut cluster = start_with_pending_request(3).await?;
    cluster.nodes[0].run_cli(&["remove", "node-1", "--force"])?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    let node = &mut cluster.nodes[0];
    node.start_process()?;
    restore_leader(node).await?;
    let output = node.run_cli(&["model", "set", "--sessions=1"])?;
    assert!(!output.contains("synthetic-sparse"), "{output}");
    Ok(())
}

/// Runs `recover`, unless `node` has a leader without it.
pub(super) async fn restore_leader(node: &Node) -> Result<()> {
    let has_leader = async || match node.run_cli(&["recover"]) {
        Err(error) if !error.to_string().contains("no recovery is needed") => Err(error),
        _ => Ok(()),
    };
    wait_until("the node has a leader", TIMEOUT, has_leader).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_changed_file_of_a_requested_model() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    start_serving(&mut cluster).await?;
    let source = path.with_file_name("requested.gguf").display().to_string();
    cluster.nodes[0].run_cli(&["model", "synth", "sparse", "--output", &source])?;
    // This model exceeds the pool's memory, so it stays requested.
    cluster.nodes[0].kill_process();
    cluster.nodes[0].role_arguments = vec![format!("--model={source}"), "--context=512".into()];
    cluster.nodes[0].start_process()?;
    let is_requested = |status: &ClusterStatus| status.explanation.contains("the change to synthetic-sparse waits");
    cluster.wait_for_status("the model is requested", TIMEOUT, is_requested).await?;
    fs::File::options().write(true).open(&source)?.set_len(4096)?;
    cluster.nodes[1].run_cli(&["memory", "400MB"])?;
    let names_file = |status: &ClusterStatus| status.explanation.contains("requested.gguf has changed");
    cluster.wait_for_status("status names the file", TIMEOUT, names_file).await.map(drop)
}

/// The creator serves its file, and the second node is the only source of a requested model.
async fn start_with_pending_request(node_count: usize) -> Result<Cluster> {
    let (mut cluster, _) = prepare_file_cluster(node_count)?;
    cluster.nodes[1..].iter_mut().for_each(|node| node.budget_bytes = 1_000_000);
    start_serving(&mut cluster).await?;
    // This model exceeds the pool's memory, so it stays requested.
    cluster.nodes[1].kill_process();
    cluster.nodes[1].role_arguments = vec!["--model=synthetic:sparse".into(), "--context=512".into()];
    cluster.nodes[1].start_process()?;
    let is_requested = |status: &ClusterStatus| status.explanation.contains("the change to synthetic-sparse waits");
    cluster.wait_for_status("the model is requested", TIMEOUT, is_requested).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_command_creates_the_cluster_again_after_its_files_are_deleted() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(1)?;
    start_serving(&mut cluster).await?;
    let node = &mut cluster.nodes[0];
    node.kill_process();
    ["cluster", "control.redb"].iter().try_for_each(|name| fs::remove_file(node.data_directory.join(name)))?;
    node.start_process()?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_that_a_restart_would_forget_counts_as_no_copy() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    start_serving(&mut cluster).await?;
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro"])?;
    cluster.nodes[1].run_cli(&["model", "set", &path.display().to_string()])?;
    let remove_member = async || cluster.nodes[0].run_cli(&["remove", "node-1"]);
    wait_until("the first node has its own copies", TIMEOUT, remove_member).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await
}

/// Waits until the creator's `up --model=synthetic:micro` has an outcome, and checks that the reference's model remains.
async fn check_start_is_ignored(cluster: &Cluster) -> Result<()> {
    wait_for_setting(&cluster.nodes[0], "/models/start_request/source", "synthetic:micro".into()).await?;
    check_requested_model(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn up_that_a_restored_disk_has_forgotten_undoes_no_later_command() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(1)?;
    start_serving(&mut cluster).await?;
    let node = &mut cluster.nodes[0];
    node.kill_process();
    let settings_path = node.data_directory.join("settings.json");
    let backup = fs::read(&settings_path)?;
    node.role_arguments = vec!["--model=synthetic:micro".into()];
    node.start_process()?;
    wait_for_served_source(node, "synthetic:micro").await?;
    node.run_cli(&["model", "set", &cluster.options.model])?;
    node.kill_process();
    fs::write(settings_path, backup)?;
    node.start_process()?;
    check_start_is_ignored(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn up_of_a_disconnected_machine_replaces_only_earlier_commands() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(3)?;
    cluster.nodes[0].budget_bytes = 1_000_000;
    start_serving(&mut cluster).await?;
    cluster.wait_for_status("all nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    let backup = back_up_model(&mut cluster, &path)?;
    let select_backup = async |node: &Node| {
        wait_until("the backup is selected", TIMEOUT, async || node.run_cli(&["model", "set", &backup])).await
    };
    select_backup(&cluster.nodes[1]).await?;
    let (creator, members) = cluster.nodes.split_first_mut().context("the cluster has no node")?;
    creator.kill_process();
    members.iter_mut().try_for_each(|node| node.pause_process())?;
    creator.role_arguments = vec!["--model=synthetic:micro".into()];
    creator.start_process()?;
    wait_until("the creator runs", TIMEOUT, async || creator.endpoint.fetch_status().await).await?;
    creator.pause_process()?;
    members.iter_mut().try_for_each(|node| node.resume_process())?;
    select_backup(&members[0]).await?;
    creator.resume_process()?;
    check_start_is_ignored(&cluster).await?;

    cluster.nodes[0].kill_process();
    select_backup(&cluster.nodes[1]).await?;
    cluster.nodes[0].role_arguments = vec!["--model=synthetic:micro,layers=4".into()];
    cluster.nodes[0].start_process()?;
    wait_for_served_source(&cluster.nodes[0], "synthetic:micro,layers=4").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn up_selects_its_model_again_after_a_start_with_other_arguments() -> Result<()> {
    let (mut cluster, _) = prepare_file_cluster(2)?;
    start_serving(&mut cluster).await?;
    let (node, source) = (&mut cluster.nodes[1], &cluster.options.model);
    let restart_node = |node: &mut Node, role_arguments| {
        node.kill_process();
        node.role_arguments = role_arguments;
        node.start_process()
    };
    for _ in 0..2 {
        restart_node(node, vec!["--model=synthetic:micro".into(), "--sessions=1".into()])?;
        wait_for_served_source(node, "synthetic:micro").await?;
        node.run_cli(&["model", "set", source])?;
        wait_for_served_source(node, source).await?;
        restart_node(node, vec![format!("--model={source}")])?;
        wait_for_setting(node, "/models/start_request/source", source.as_str().into()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_file_or_snapshot_in_the_selected_directory_changes_nothing() -> Result<()> {
    let testbed = Testbed::create_uniform(1, "100 MB", Isolation::Loopback)?;
    let directory = testbed.get_directory().join("models--studio--model");
    ["refs", "snapshots/aa", "snapshots/bb"].iter().try_for_each(|name| fs::create_dir_all(directory.join(name)))?;
    fs::write(directory.join("refs/main"), "aa")?;
    let path = directory.join("snapshots/aa/m-Q8_0.gguf");
    write_model(&path, 1)?;
    let mut cluster = prepare_cluster(&testbed, &directory.display().to_string())?;
    start_serving(&mut cluster).await?;
    cluster.options.model = path.display().to_string();
    for (commit, name) in [("aa", "m-Q6_K.gguf"), ("aa", "m-Q4_K_M.gguf"), ("bb", "m-Q8_0.gguf")] {
        cluster.nodes[0].kill_process();
        write_model(&directory.join("snapshots").join(commit).join(name), 2)?;
        fs::write(directory.join("refs/main"), commit)?;
        cluster.nodes[0].start_process()?;
        wait_for_reference_answer(&cluster).await?;
    }
    Ok(())
}
