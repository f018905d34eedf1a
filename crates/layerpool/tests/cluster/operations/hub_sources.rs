//! A model on a hub whose commit changes, or whose download is damaged.

use super::model_changes::{
    prepare_file_cluster, start_serving, wait_for_reference_answer, wait_for_setting, wait_for_warning, write_model,
    write_role,
};
use super::{TIMEOUT, check_answer};
use anyhow::{Context, Result};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use layerpool_testbed::{Cluster, Node, faults::Disk, skip_unless_root, wait_until};
use sha2::{Digest, Sha256};
use std::{
    fs,
    path::{Path, PathBuf},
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

/// Gives the nodes a hub whose only file has the present content of `path`.
async fn start_hub(cluster: &mut Cluster, path: &Path) -> Result<()> {
    let (listener, path) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, path.to_owned());
    for node in &mut cluster.nodes {
        node.environment.push(("HF_ENDPOINT".into(), format!("http://{}", listener.local_addr()?)));
        node.environment.push(("HF_HOME".into(), node.host_directory.join("empty").display().to_string()));
    }
    let handle_request = async move |uri: Uri, headers: HeaderMap| {
        build_response(&fs::read(&path).expect("the model file exists"), &uri, &headers)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    Ok(())
}

fn get_repository_directory(cluster: &Cluster, node_index: usize) -> PathBuf {
    cluster.nodes[node_index].host_directory.join("cache/hub/studio/model")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_follows_the_new_commit_once_the_cached_repository_is_deleted() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();
    write_model(&path, 2)?;
    fs::remove_dir_all(get_repository_directory(&cluster, 0))?;
    cluster.nodes[0].start_process()?;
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
    wait_for_warning(&mut cluster, "is not downloaded").await?;
    assert!(!directory.join(&compute_checksum(&fs::read(&path)?)[..40]).exists());
    cluster.nodes[0].run_cli(&["memory", "100MB"])?;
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
    let modification_time = path.metadata()?.modified()?;
    edit_file(path)?;
    fs::File::options().write(true).open(path)?.set_modified(modification_time)?;
    write_earlier_record(path.parent().context("no parent")?)
}

/// The record of an earlier release has only the first line.
fn write_earlier_record(commit_directory: &Path) -> Result<()> {
    let record_path = commit_directory.with_extension("state").join("model.gguf.verified");
    Ok(fs::write(&record_path, fs::read_to_string(&record_path)?.lines().next().context("the record is empty")?)?)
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
    wait_for_setting(node, "/model/source", "synthetic:micro".into()).await?;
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
        wait_for_setting(node, "/unfinished_change/0/request/source", SOURCE.into()).await?;
        node.kill_process();
        let is_withdrawn = !arguments.is_empty();
        (node.role_arguments, node.budget_bytes) = (arguments, budget_bytes);
        node.start_process()?;
        wait_for_setting(node, "/unfinished_change", serde_json::Value::Null).await?;
        wait_for_setting(node, "/model/source", if is_withdrawn { "synthetic:micro" } else { SOURCE }.into()).await?;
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

/// Gives the stopped `node` the settings of a release that recorded no hash of its source.
fn remove_source_models(node: &Node) -> Result<()> {
    let settings_path = node.data_directory.join("settings.json");
    let mut settings: serde_json::Value = serde_json::from_slice(&fs::read(&settings_path)?)?;
    settings.as_object_mut().context("the settings are no object")?.remove("source_models");
    Ok(fs::write(&settings_path, settings.to_string())?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_with_a_cleared_cache_does_not_pin_an_older_commit_with_the_same_weights() -> Result<()> {
    let (mut cluster, _, download_path) = prepare_downloaded_model().await?;
    write_role(&download_path, b"ASSISTANT")?;
    let (older_content, directory) = (fs::read(download_path)?, get_repository_directory(&cluster, 0));
    fs::remove_dir_all(&directory)?;
    let node = &mut cluster.nodes[0];
    remove_source_models(node)?;
    let environment = start_offline_use(node, &compute_checksum(&older_content)[..40], &older_content)?;
    node.start_process()?;
    wait_for_warning(&mut cluster, "has another commit").await?;
    assert!(!directory.join("main.commit").exists(), "the older commit is pinned");
    cluster.nodes[0].kill_process();
    cluster.nodes[0].environment = environment;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_without_the_hub_follows_the_new_hash_of_an_unpinned_source() -> Result<()> {
    let (mut cluster, path) = prepare_file_cluster(1)?;
    start_hub(&mut cluster, &path).await?;
    cluster.nodes[0].role_arguments[1] = format!("--model={SOURCE}");
    let commit = "a".repeat(40);
    start_offline_use(&mut cluster.nodes[0], &commit, &fs::read(&path)?)?;
    start_serving(&mut cluster).await?;
    cluster.nodes[0].kill_process();

    // An upgrade finds neither a pin nor a recorded hash, and may give the same file another one.
    let pin_path = get_repository_directory(&cluster, 0).join("main.commit");
    fs::remove_file(&pin_path)?;
    write_earlier_record(&pin_path.with_file_name(&commit))?;
    remove_source_models(&cluster.nodes[0])?;
    write_role(&path, b"ASSISTANT")?;
    start_offline_use(&mut cluster.nodes[0], &commit, &fs::read(&path)?)?;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await?;
    assert_eq!(fs::read_to_string(pin_path)?, commit);
    Ok(())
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
    wait_for_warning(&mut cluster, "has another commit").await?;
    cluster.nodes[0].kill_process();
    cluster.nodes[0].environment = environment;
    cluster.nodes[0].start_process()?;
    wait_for_reference_answer(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_follows_a_member_whose_unverified_weights_the_hub_has_replaced() -> Result<()> {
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
    cluster.nodes[1].run_cli(&["model", "set", SOURCE])?;
    let epoch = cluster.wait_until_serving(TIMEOUT).await?.epoch;
    cluster.nodes[1].kill_process();
    cluster.nodes[1].environment = environment;
    cluster.nodes[1].start_process()?;
    cluster.wait_for_status("the model changes", TIMEOUT / 3, |status| status.epoch > epoch).await.map(drop)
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
