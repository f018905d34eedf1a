//! One client with too many connections, requests or bytes.

use super::*;
use futures::future::{try_join, try_join_all};
use layerpool_platform::FIXED_OVERHEAD_BYTES;
use layerpool_testbed::load::Outcome;
use std::{fs, os::unix::fs::PermissionsExt, sync::Arc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Returns the status code, and leaves the connection open.
pub async fn send_bytes(endpoint: &Endpoint, request: &str) -> Result<(String, TcpStream)> {
    let exchange = async {
        let (mut stream, mut status_line) = (endpoint.open_connection().await?, [0; 12]);
        stream.write_all(request.as_bytes()).await?;
        stream.read_exact(&mut status_line).await?;
        Ok((String::from_utf8(status_line[9..].to_vec())?, stream))
    };
    tokio::time::timeout(TIMEOUT, exchange).await?
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_beyond_the_descriptor_limit_stop_nobody() -> Result<()> {
    layerpool_platform::raise_descriptor_limit()?;
    let mut cluster = prepare_cluster(2, Isolation::Loopback)?;
    let placement = cluster.testbed.write_placement([("node-0", 48), ("node-1", 48)])?;
    cluster.nodes[0].role_arguments.push(placement);
    for (node, option) in cluster.nodes.iter_mut().zip(["-n", "-Sn"]) {
        let wrapper = node.host_directory.join("limited");
        fs::write(&wrapper, format!("#!/bin/sh\nulimit {option} 256\nexec '{}' \"$@\"\n", node.binary.display()))?;
        fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755))?;
        node.binary = wrapper;
    }
    let mut cluster = start_nodes(cluster).await?;
    let mut connections = Vec::new();
    for (node, expected_range) in cluster.nodes.iter_mut().zip([0..128, 400..512]) {
        for _ in 0..300 {
            connections.push(send_bytes(&node.endpoint, "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n").await?.1);
        }
        for partial_header in ["", "GET /"].repeat(50) {
            connections.push(node.endpoint.open_connection().await?);
            connections.last_mut().unwrap().write_all(partial_header.as_bytes()).await?;
        }
        node.endpoint.check_health().await?;
        let descriptor_count = node.measure_resources()?.descriptor_count;
        assert!(expected_range.contains(&descriptor_count), "{} has {descriptor_count} descriptors", node.name);
    }
    for node in &cluster.nodes {
        request_answer(&node.endpoint).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn script_that_fills_the_queue_loses_its_excess_to_others() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let node = &cluster.nodes[0];
    let [script, person] =
        [create_key(node, "script")?, create_key(node, "Ana")?].map(|key| attach_key(&node.endpoint, &key));
    let mut script_requests = start_long_requests(&script, 140);
    for _ in 0..140 - 129 {
        let outcome = script_requests.join_next().await.unwrap()?.outcome;
        assert!(matches!(outcome, Outcome::Refused { status: 429, .. }), "{outcome:?}");
    }
    let _own_request = start_long_requests(&person, 1);
    let is_next = |list: &RequestList| {
        list.requests.iter().any(|each| each.is_own && each.queue_position.is_some_and(|position| position <= 2))
    };
    wait_for_requests(&person, is_next).await?;
    let outcome = script_requests.join_next().await.unwrap()?.outcome;
    assert!(matches!(&outcome, Outcome::ErrorEvent(message) if message.contains("queue is full")), "{outcome:?}");
    Ok(())
}

/// `LAYERPOOL_TEST_BODY_COUNT=1000` checks the promise of docs/limits.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_large_bodies_fit_the_fixed_overhead() -> Result<()> {
    layerpool_platform::raise_descriptor_limit()?;
    let body_count = std::env::var("LAYERPOOL_TEST_BODY_COUNT").map_or(Ok(100), |text| text.parse())?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    // The model and its cache fill this budget.
    let testbed = Testbed::create_uniform(1, "20 MB", Isolation::Loopback)?;
    let mut cluster = start_nodes(Cluster::prepare_nodes(&testbed, &options, [0])?).await?;
    let node = &mut cluster.nodes[0];
    request_answer(&node.endpoint).await?;
    let initial_bytes = node.measure_resources()?.anonymous_bytes;
    let body = create_single_turn_request(1_900_000, 1, 1).to_string();
    let request = format!(
        "POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let (endpoint, person) = (node.endpoint.clone(), attach_key(&node.endpoint, &create_key(node, "Ana")?));
    // Each client has its own task, so that it sends its request as soon as it has connected.
    let upload = Arc::new((endpoint, request));
    let start_upload =
        |upload: Arc<(Endpoint, String)>| tokio::spawn(async move { send_bytes(&upload.0, &upload.1).await });
    let uploads = try_join_all(std::iter::repeat_n(upload, body_count).map(async |upload| start_upload(upload).await?));
    let answer = async { tokio::spawn(async move { request_answer(&person).await }).await? };
    let mut requests = std::pin::pin!(try_join(uploads, answer));
    let (mut samples, mut peak_bytes) = (tokio::time::interval(Duration::from_millis(5)), initial_bytes);
    let (responses, answer) = loop {
        tokio::select! {
            result = &mut requests => break result?,
            _ = samples.tick() => peak_bytes = peak_bytes.max(node.measure_resources()?.anonymous_bytes),
        }
    };
    assert!(responses.iter().all(|(status, _)| ["400", "429"].contains(&status.as_str())));
    let seconds = answer.end_time - answer.start_time;
    println!("resident bytes grew from {initial_bytes} to {peak_bytes}, and a short chat took {seconds:.2} s");
    assert!(peak_bytes < node.budget_bytes + FIXED_OVERHEAD_BYTES);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expensive_schemas_beside_large_bodies_fit_the_fixed_overhead() -> Result<()> {
    layerpool_platform::raise_descriptor_limit()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=1", 1, 1024);
    let testbed = Testbed::create_uniform(1, "3 MB", Isolation::Loopback)?;
    let mut cluster = start_nodes(Cluster::prepare_nodes(&testbed, &options, [0])?).await?;
    let node = &mut cluster.nodes[0];
    let (endpoint, person) = (node.endpoint.clone(), attach_key(&node.endpoint, &create_key(node, "Ana")?));
    let idle_request = format!("GET /health HTTP/1.1\r\nHost: localhost\r\nX-Padding: {}\r\n\r\n", "a".repeat(15_000));
    let mut connections = Vec::new();
    for _ in 0..200 {
        connections.push(send_bytes(&endpoint, &idle_request).await?.1);
    }
    // One word is the most expensive text for a tokenizer.
    let body = serde_json::json!({"messages": [{"role": "user", "content": "a".repeat(1_900_000)}]}).to_string();
    let request = format!(
        "POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let send_bodies = |upload: Arc<(Endpoint, String)>| async move {
        for _ in 0..1000 {
            _ = send_bytes(&upload.0, &upload.1).await;
        }
    };
    let _uploads = JoinSet::from_iter(std::iter::repeat_n(Arc::new((endpoint, request)), 4).map(send_bodies));
    // Every letter doubles the worker's heap, up to its limit.
    let patterns = Vec::from_iter(('a'..='z').map(|letter| serde_json::json!({"pattern": format!("a{letter}")})));
    let mut request = create_single_turn_request(20, 10, 1);
    request["ignore_eos"] = false.into();
    let schema = serde_json::json!({"schema": {"type": "string", "allOf": patterns}, "strict": true});
    request["response_format"] = serde_json::json!({"type": "json_schema", "json_schema": schema});
    for _ in 0..5 {
        let client = ChatClient::new(&person, TIMEOUT);
        let outcome = limit_total_memory(node, client.record_request(request.clone())).await?.outcome;
        assert!(format!("{outcome:?}").contains("memory"), "{outcome:?}");
    }
    Ok(())
}
