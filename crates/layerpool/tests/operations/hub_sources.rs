//! A model on a hub whose commit changes, or whose download is damaged.

use super::model_changes::{prepare_file_cluster, start_serving, wait_for_reference_answer, write_model};
use anyhow::Result;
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
