//! A model on a hub whose commit changes, or whose download is damaged.

use super::model_changes::{
    prepare_file_cluster, start_serving, wait_for_reference_answer, wait_for_setting, write_model,
};
use anyhow::{Context, Result};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use layerpool_testbed::Cluster;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_download_with_a_valid_record_does_not_become_the_model() -> Result<()> {
    let (mut cluster, expected, download_path) = prepare_downloaded_model().await?;
    let (mut damaged, modification_time) = (expected.clone(), download_path.metadata()?.modified()?);
    damaged[expected.len() / 2..][..65536].fill(0);
    fs::write(&download_path, damaged)?;
    fs::File::options().write(true).open(&download_path)?.set_modified(modification_time)?;
    // The record of an earlier release has only the first line.
    let record_path = download_path.parent().context("no parent")?.with_extension("state").join("model.gguf.verified");
    fs::write(&record_path, fs::read_to_string(&record_path)?.lines().next().context("the record is empty")?)?;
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
