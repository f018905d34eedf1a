//! A model on a hub whose commit changes, or whose download is damaged.

use super::model_changes::{
    back_up_model, check_requested_model, prepare_file_cluster, start_serving, wait_for_reference_answer,
    wait_for_served_source, wait_for_setting, wait_for_warning, write_model, write_role,
};
use super::{TIMEOUT, check_answer, expect_error};
use anyhow::{Context, Result};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use layerpool_platform::format_change_time;
use layerpool_testbed::{
    Cluster, Node,
    faults::Disk,
    load::{ChatClient, create_single_turn_request},
    skip_unless_root,
    status::ClusterStatus,
    wait_until,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const SOURCE: &str = "hf:studio/model";

fn compute_checksum(content: &[u8]) -> String {
    hex::encode(Sha256::digest(content))
}

fn build_response(content: &[u8], uri: &Uri, headers: &HeaderMap) -> Response {
    if uri.path().starts_with("/api/") {
        let checksum = compute_checksum(content);
        let file = serde_json::json!({"rfilename": "model.gguf", "size": content.len(), "lfs": {"sha256": checksum}});
        return axum::Json(serde_json::json!({"sha": checksum[..40], "siblings": [file]})).into_response();
    }
    let range =
        headers.get(header::RANGE).and_then(|range| range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-'));
    let (first, last) = range.unwrap_or(("0", ""));
    let (first, last) = (first.parse().unwrap_or(0), last.parse().unwrap_or(usize::MAX).min(content.len() - 1));
    let content_range = format!("bytes {first}-{last}/{}", content.len());
    (StatusCode::PARTIAL_CONTENT, [(header::CONTENT_RANGE, content_range)], content[first..=last].to_vec())
        .into_response()
}

/// Gives the nodes a hub whose newest commit has the present content of `path`. It keeps the commits that it has served.
async fn start_hub(cluster: &mut Cluster, path: &Path) -> Result<()> {
    let (listener, path) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, path.to_owned());
    for node in &mut cluster.nodes {
        node.environment.push(("HF_ENDPOINT".into(), format!("http://{}", listener.local_addr()?)));
        node.environment.push(("HF_HOME".into(), node.host_directory.join("empty").display().to_string()));
    }
    let commits = Arc::new(Mutex::new(BTreeMap::new()));
    let handle_request = async move |uri: Uri, headers: HeaderMap| {
        let (mut commits, newest) = (commits.lock(), fs::read(&path).expect("the model file exists"));
        commits.insert(compute_checksum(&newest)[..40].to_owned(), newest.clone());
        let named = commits.iter().find(|(commit, _)| uri.path().contains(*commit));
        build_response(named.map_or(&newest, |(_, content)| content), &uri, &headers)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    Ok(())
}

fn get_repository_directory(cluster: &Cluster, node_index: usize) -> PathBuf {
    cluster.nodes[node_index].host_directory.join("cache/hub/studio/model")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_commit_serves_only_after_model_set_even_if_the_cache_is_deleted() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    back_up_model(&mut cluster, &path)?;
    write_model(&path, 2)?;
    fs::remove_dir_all(get_repository_directory(&cluster, 0))?;
    cluster.nodes[0].start_process()?;
    check_requested_model(&cluster).await?;
    cluster.nodes[0].run_cli(&["model", "set", SOURCE])?;
    cluster.options.model = path.display().to_string();
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_commit_is_downloaded_only_once_the_pool_can_hold_it() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    layerpool_model::SyntheticSpec { layer_count: 6, ..layerpool_model::Preset::Tiny.get_spec() }
        .write_file(&path, &|_| {})?;
    let directory = get_repository_directory(&cluster, 0);
    fs::remove_dir_all(&directory)?;
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.nodes[0].start_process()?;
    cluster.wait_for_status("the node leads", TIMEOUT, |status| status.leader.is_some()).await?;
    expect_error(&cluster.nodes[0], &["model", "set", SOURCE], "is not downloaded");
    assert!(!directory.join(&compute_checksum(&fs::read(&path)?)[..40]).exists());
    cluster.nodes[0].run_cli(&["memory", "100MB"])?;
    wait_until("the new commit is selected", TIMEOUT, async || cluster.nodes[0].run_cli(&["model", "set", SOURCE]))
        .await?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_start_without_the_hub_waits_for_space_in_the_cache() -> Result<()> {
    if skip_unless_root("first_start_without_the_hub_waits_for_space_in_the_cache") {
        return Ok(());
    }
    let (mut cluster, path) = prepare_file_cluster(1)?;
    let node = &mut cluster.nodes[0];
    let (home, commit) = (node.host_directory.join("huggingface"), "a".repeat(40));
    let repository = home.join("hub/models--studio--model");
    for (name, content) in
        [("refs/main", commit.clone().into_bytes()), (&format!("snapshots/{commit}/model.gguf"), fs::read(path)?)]
    {
        fs::create_dir_all(repository.join(name).parent().context("no parent")?)?;
        fs::write(repository.join(name), content)?;
    }
    // This hub answers every request with 404.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    node.environment.push(("HF_ENDPOINT".into(), format!("http://{}", listener.local_addr()?)));
    tokio::spawn(axum::serve(listener, axum::Router::new()).into_future());
    node.environment.push(("HF_HOME".into(), home.display().to_string()));
    node.role_arguments[1] = format!("--model={SOURCE}");
    let disk = Disk::mount_new_image(&node.host_directory.join("cache"), 32 << 20)?;
    disk.fill_space()?;
    node.start_process()?;
    let is_waiting = async || {
        anyhow::ensure!(node.read_log()?.contains("waiting for free disk space"), "the log has no such line");
        Ok(())
    };
    wait_until("the node waits for space", TIMEOUT, is_waiting).await?;
    disk.free_space()?;
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_replaces_its_damaged_download() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = "--model=synthetic:micro".into();
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.nodes[0].extra_arguments.push("--disk=1MB".into());
    start_serving(&mut cluster).await?;
    cluster.nodes[1].run_cli(&["model", "set", SOURCE])?;
    cluster.nodes[1].kill_process();

    let expected = fs::read(&path)?;
    let download_path =
        get_repository_directory(&cluster, 1).join(&compute_checksum(&expected)[..40]).join("model.gguf");
    let mut damaged = expected.clone();
    damaged[expected.len() / 2..][..4096].fill(0);
    fs::write(&download_path, damaged)?;
    cluster.nodes[1].start_process()?;
    wait_for_reference_answer(&cluster).await?;
    assert!(fs::read(download_path)? == expected, "the download is still damaged");
    Ok(())
}

/// Serves the hub's model on one node, and kills that. Also returns the model's content and the path of its download.
async fn prepare_downloaded_model() -> Result<(Cluster, Vec<u8>, PathBuf)> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    let content = fs::read(&path)?;
    let download_path =
        get_repository_directory(&cluster, 0).join(&compute_checksum(&content)[..40]).join("model.gguf");
    Ok((cluster, content, download_path))
}

/// Runs `edit_file` so that the record of the file's verification stays valid.
fn damage_download(path: &Path, edit_file: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let (modification_time, change_time) = (path.metadata()?.modified()?, format_change_time(&path.metadata()?));
    edit_file(path)?;
    fs::File::options().write(true).open(path)?.set_modified(modification_time)?;
    let record_path = path.parent().context("no parent")?.with_extension("state").join("model.gguf.verified");
    let record = fs::read_to_string(&record_path)?;
    anyhow::ensure!(record.contains(&change_time), "the record {record:?} lacks {change_time:?}");
    Ok(fs::write(
        record_path,
        record.replace(&format!("\n{change_time}"), &format!("\n{}", format_change_time(&path.metadata()?))),
    )?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_download_with_a_valid_record_does_not_become_the_model() -> Result<()> {
    let (mut cluster, expected, download_path) = prepare_downloaded_model().await?;
    let mut damaged = expected.clone();
    damaged[expected.len() / 2..][..65536].fill(0);
    damage_download(&download_path, |path| Ok(fs::write(path, damaged)?))?;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await?;
    assert!(fs::read(download_path)? == expected, "the download is still damaged");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_of_model_does_not_download_the_deleted_former_one() -> Result<()> {
    let (mut cluster, _, download_path) = prepare_downloaded_model().await?;
    fs::remove_file(&download_path)?;
    let node = &mut cluster.nodes[0];
    node.role_arguments[1] = "--model=synthetic:micro".into();
    node.start_process()?;
    wait_for_served_source(node, "synthetic:micro").await?;
    assert!(!download_path.exists(), "the former model was downloaded");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_change_is_resumed_unless_the_former_model_is_named() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = "--model=synthetic:micro".into();
    start_serving(&mut cluster).await?;
    let node = &mut cluster.nodes[0];
    let (first_arguments, budget_bytes) = (node.role_arguments.clone(), node.budget_bytes);
    for arguments in [first_arguments, Vec::new()] {
        // The download waits for memory.
        node.kill_process();
        (node.role_arguments, node.budget_bytes) = (vec![format!("--model={SOURCE}")], 1_000_000);
        node.start_process()?;
        let is_waiting = async || {
            let status: serde_json::Value = node.endpoint.fetch_json("/cluster/status").await?;
            anyhow::ensure!(status["model_preparation"].is_object(), "no model is being prepared");
            Ok(())
        };
        wait_until("the download waits", TIMEOUT / 3, is_waiting).await?;
        node.kill_process();
        let is_withdrawn = !arguments.is_empty();
        (node.role_arguments, node.budget_bytes) = (arguments, budget_bytes);
        node.start_process()?;
        wait_for_setting(node, "/models/unfinished_start", serde_json::Value::Null).await?;
        wait_for_served_source(node, if is_withdrawn { "synthetic:micro" } else { SOURCE }).await?;
    }
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_header_with_a_valid_record_does_not_become_the_model() -> Result<()> {
    let (mut cluster, expected, download_path) = prepare_downloaded_model().await?;
    damage_download(&download_path, |path| write_role(path, b"ASSISTANT"))?;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await?;
    assert!(fs::read(download_path)? == expected, "the download is still damaged");
    Ok(())
}

/// Stores `content` as the commit of `main` in a Hugging Face cache without symbolic links, and makes the hub
/// unreachable for that node. Returns the node's earlier environment.
fn start_offline_use(node: &mut Node, commit: &str, content: &[u8]) -> Result<Vec<(String, String)>> {
    let directory = node.host_directory.join("empty/hub/models--studio--model");
    for (name, bytes) in [("refs/main".into(), commit.as_bytes()), (format!("snapshots/{commit}/model.gguf"), content)]
    {
        let path = directory.join(name);
        fs::create_dir_all(path.parent().context("no parent")?)?;
        fs::write(path, bytes)?;
    }
    let environment = node.environment.clone();
    let closed_address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    node.environment.push(("HF_ENDPOINT".into(), format!("http://{closed_address}")));
    Ok(environment)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cleared_cache_does_not_restore_an_older_commit_without_the_hub() -> Result<()> {
    let (mut cluster, _, _) = prepare_downloaded_model().await?;
    let older_path = cluster.testbed.get_directory().join("older.gguf");
    write_model(&older_path, 2)?;
    fs::remove_dir_all(get_repository_directory(&cluster, 0))?;
    let (node, content) = (&mut cluster.nodes[0], fs::read(&older_path)?);
    let environment = start_offline_use(node, &compute_checksum(&content)[..40], &content)?;
    node.start_process()?;
    wait_for_warning(&mut cluster, &format!("cannot open {SOURCE}@")).await?;
    cluster.nodes[0].kill_process();
    cluster.nodes[0].environment = environment;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await
}

/// The second node runs `command` offline on a damaged file, and is stopped. Its next start reaches the hub.
async fn select_damaged_file(command: &[&str]) -> Result<Cluster> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = "--model=synthetic:micro".into();
    cluster.nodes[1].budget_bytes = 1_000_000;
    // The comparison of samples does not read this byte.
    let mut content = fs::read(&path)?;
    let (commit, index) = (compute_checksum(&content), content.len() - 100);
    content[index] ^= 1;
    let environment = start_offline_use(&mut cluster.nodes[1], &commit[..40], &content)?;
    start_serving(&mut cluster).await?;
    cluster.nodes[1].run_cli(command)?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes[1].kill_process();
    cluster.nodes[1].environment = environment;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_follows_a_member_whose_unverified_weights_the_hub_has_replaced() -> Result<()> {
    let mut cluster = select_damaged_file(&["model", "set", SOURCE]).await?;
    let epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    // An earlier release did not record that the files were unverified.
    let path = cluster.nodes[1].data_directory.join("settings.json");
    fs::write(&path, fs::read_to_string(&path)?.replace("unverified_models", "unknown_key"))?;
    cluster.nodes[1].start_process()?;
    cluster.wait_for_status("the intact weights serve", TIMEOUT, |status| status.epoch > epoch).await?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_weights_answer_no_request_while_the_intact_file_is_unavailable() -> Result<()> {
    for command in [&["model", "set", SOURCE][..], &["model", "add", SOURCE, "--name=added"]] {
        let mut cluster = select_damaged_file(command).await?;
        let (client, mut request) =
            (ChatClient::new(&cluster.nodes[0].endpoint, Duration::from_secs(3)), create_single_turn_request(20, 8, 1));
        request["model"] = "added".into();
        let request_answer = async || client.complete_request(request.clone()).await.map(drop);
        wait_until("the damaged weights answer", TIMEOUT, request_answer).await?;
        // No download can write a directory.
        let commit = compute_checksum(&fs::read(&cluster.options.model)?);
        let partial_path = get_repository_directory(&cluster, 1).join(&commit[..40]).join("model.gguf.partial");
        fs::create_dir_all(&partial_path)?;
        cluster.nodes[1].start_process()?;
        wait_for_warning(&mut cluster, "fails the hub's checksum").await?;
        let result = tokio::time::timeout(Duration::from_secs(3), request_answer()).await;
        assert!(!matches!(result, Ok(Ok(()))), "the damaged weights have answered");
        fs::remove_dir(partial_path)?;
        wait_until("the intact weights answer", TIMEOUT, request_answer).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_a_repeated_command_finds_stops_the_answers() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    let content = fs::read(&path)?;
    let (commit, mut damaged) = (compute_checksum(&content), content.clone());
    damaged[content.len() - 100] ^= 1;
    start_hub(&mut cluster, &path).await?;
    let node = &mut cluster.nodes[0];
    start_offline_use(node, &commit[..40], &damaged)?;
    node.role_arguments[1] = format!("--model={SOURCE}");
    start_serving(&mut cluster).await?;
    // The file list that the command would fetch from a hub that has returned. The download fails.
    let file = serde_json::json!({"rfilename": "model.gguf", "size": content.len(), "lfs": {"sha256": commit}});
    let directory = get_repository_directory(&cluster, 0);
    fs::write(directory.join("main.json"), serde_json::json!({"sha": commit[..40], "siblings": [file]}).to_string())?;
    fs::create_dir_all(directory.join(&commit[..40]).join("model.gguf.partial"))?;
    expect_error(&cluster.nodes[0], &["model", "set", SOURCE], "cannot open");
    wait_for_warning(&mut cluster, "fails the hub's checksum").await?;
    let result = tokio::time::timeout(Duration::from_secs(3), check_answer(&cluster.nodes[0])).await;
    assert!(!matches!(result, Ok(Ok(_))), "the damaged weights have answered");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cached_weights_serve_without_the_hub_although_an_optional_file_is_not_cached() -> Result<()> {
    let mut cluster = prepare_file_cluster(1)?.0;
    let node = &mut cluster.nodes[0];
    let (commit, files) = ("a".repeat(40), layerpool_model::testing::build_directory());
    let directory = node.host_directory.join("cache/hub/studio/model");
    fs::create_dir_all(directory.join(&commit))?;
    files.iter().try_for_each(|(name, bytes)| fs::write(directory.join(&commit).join(name), bytes))?;
    let mut siblings = Vec::from_iter(files.iter().map(|(name, bytes)| {
        serde_json::json!({"rfilename": name, "size": bytes.len(), "lfs": {"sha256": compute_checksum(bytes)}})
    }));
    let write_listing = |siblings: &[serde_json::Value]| {
        fs::write(directory.join("main.json"), serde_json::json!({"sha": commit, "siblings": siblings}).to_string())
    };
    write_listing(&siblings)?;
    node.environment.push(("HF_HUB_OFFLINE".into(), "1".into()));
    node.role_arguments = vec!["--new".into(), format!("--model={SOURCE}"), "--context=64".into()];
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    // This stands for a file that the release that selected the model did not read.
    assert!(!files.contains_key("chat_template.jinja"));
    siblings.push(
        serde_json::json!({"rfilename": "chat_template.jinja", "size": 2, "lfs": {"sha256": compute_checksum(b"{}")}}),
    );
    write_listing(&siblings)?;
    cluster.nodes[0].start_process()?;
    wait_until("the node serves", TIMEOUT, async || cluster.nodes[0].endpoint.check_health().await).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn superseded_model_is_not_downloaded_again() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    cluster.nodes[1].budget_bytes = 1_000_000;
    start_serving(&mut cluster).await?;
    cluster.nodes[1].run_cli(&["model", "set", "synthetic:micro"])?;
    cluster.wait_for_status("the old chain ends", TIMEOUT, |status| status.chains.len() == 1).await?;
    cluster.nodes[0].kill_process();
    let directory = get_repository_directory(&cluster, 0).join(&compute_checksum(&fs::read(&path)?)[..40]);
    fs::remove_dir_all(&directory)?;
    cluster.nodes[0].start_process()?;
    // The node loads its stage only after it has dealt with its source.
    wait_until("the node answers", TIMEOUT, async || check_answer(&cluster.nodes[0]).await).await?;
    assert!(!directory.exists(), "the former model was downloaded");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_start_without_the_hub_waits_while_the_disk_of_the_cache_is_full() -> Result<()> {
    if layerpool_testbed::skip_unless_root("first_start_without_the_hub_waits_while_the_disk_of_the_cache_is_full") {
        return Ok(());
    }
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    let node = &mut cluster.nodes[0];
    node.role_arguments[1] = format!("--model={SOURCE}");
    start_offline_use(node, "aa", &fs::read(&path)?)?;
    let disk = layerpool_testbed::faults::Disk::mount_new_image(&node.host_directory.join("cache"), 64 << 20)?;
    disk.fill_space()?;
    node.start_process()?;
    let is_waiting = async || {
        anyhow::ensure!(node.read_log()?.contains("waiting for free disk space"), "{}", node.read_log()?);
        Ok(())
    };
    wait_until("the node waits for disk space", TIMEOUT / 6, is_waiting).await?;
    disk.free_space()?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn options_of_a_first_model_that_waits_for_memory_can_be_lowered() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(2)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments = vec!["--new".into(), format!("--model={SOURCE}"), "--sessions=2".into()];
    (cluster.nodes[0].budget_bytes, cluster.nodes[1].budget_bytes) = (50_000_000, 1_000_000);
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let is_waiting =
        |status: &ClusterStatus| status.explanation.contains("not downloaded") && status.members.len() == 2;
    cluster.wait_for_status("the download waits", TIMEOUT, is_waiting).await?;
    expect_error(&cluster.nodes[1], &["model", "set", "--context=1"], "expected 2 to");
    expect_error(&cluster.nodes[0], &["model", "set", "--context=1"], "expected 2 to");
    cluster.nodes[0].run_cli(&["model", "set", "--context=512"])?;
    // The second start repeats the first command.
    for _ in 0..2 {
        assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.chains[0].context_tokens, 512);
        cluster.nodes[0].kill_process();
        cluster.nodes[0].start_process()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_without_its_hub_names_the_hub_and_accepts_another_model() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    cluster.nodes[0].extra_arguments.push("--disk=10MB".into());
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    let closed_address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
    cluster.nodes[0].environment.push(("HF_ENDPOINT".into(), format!("http://{closed_address}")));
    cluster.nodes[0].start_process()?;
    cluster
        .wait_for_status("status names the hub", TIMEOUT / 3, |status| status.explanation.contains(&closed_address))
        .await?;
    assert!(cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro"])?.starts_with("Serving"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_ends_a_command_whose_hub_is_down() -> Result<()> {
    use crate::upgrade::{prepare_linked_cluster, start_cluster, start_upgrade, wait_for_restart};
    let mut cluster = prepare_linked_cluster(1)?;
    let path = cluster.testbed.get_directory().join("model.gguf");
    write_model(&path, 1)?;
    let (listener, content) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::new(fs::read(&path)?));
    let node = &mut cluster.nodes[0];
    node.environment.push(("HF_ENDPOINT".into(), format!("http://{}", listener.local_addr()?)));
    node.environment.push(("HF_HOME".into(), node.host_directory.join("empty").display().to_string()));
    // It serves the listing and the header, but not the end of the file.
    let handle_request = async move |uri: Uri, headers: HeaderMap| {
        let response = build_response(&content, &uri, &headers);
        let suffix = format!("-{}/{}", content.len() - 1, content.len());
        match response
            .headers()
            .get(header::CONTENT_RANGE)
            .is_some_and(|range| range.as_bytes().ends_with(suffix.as_bytes()))
        {
            true => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            false => response,
        }
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    let mut cluster = start_cluster(cluster).await?;
    let mut command = cluster.nodes[0].create_cli_command(&["model", "add", SOURCE, "--name=added"]);
    let addition = tokio::task::spawn_blocking(move || layerpool_testbed::run_to_completion(&mut command));
    let is_waiting = async || {
        let status: serde_json::Value = cluster.nodes[0].endpoint.fetch_json("/cluster/status").await?;
        (status["local"]["progress"]["activity"] == "waiting for the hub").then_some(()).context("it does not wait")
    };
    wait_until("the download waits", TIMEOUT, is_waiting).await?;
    start_upgrade(&mut cluster, &[0]).await?;
    let result = wait_for_restart(&cluster.nodes[0]).await;
    cluster.nodes[0].kill_process();
    let error = addition.await?.expect_err("the hub is down").to_string();
    assert!(error.contains("`layerpool upgrade` has ended the command"), "{error}");
    result
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn options_of_a_first_model_can_be_lowered_on_any_member() {
    let (mut cluster, path) = prepare_file_cluster(2).unwrap();
    start_hub(&mut cluster, &path).await.unwrap();
    cluster.nodes[0].role_arguments = vec!["--new".into(), format!("--model={SOURCE}"), "--sessions=2".into()];
    (cluster.nodes[0].budget_bytes, cluster.nodes[1].budget_bytes) = (50_000_000, 1_000_000);
    cluster.start_creator().await.unwrap();
    cluster.start_remaining_nodes().unwrap();
    let is_waiting =
        |status: &ClusterStatus| status.explanation.contains("not downloaded") && status.members.len() == 2;
    cluster.wait_for_status("the download waits", TIMEOUT, is_waiting).await.unwrap();
    let output = cluster.nodes[1].run_cli(&["model", "set", "--context=512"]).unwrap();
    assert!(output.contains("512"), "{output}");
    let settings = std::fs::read_to_string(cluster.nodes[0].data_directory.join("settings.json")).unwrap();
    assert!(settings.contains("\"context_tokens\": 512"), "{settings}");
}
