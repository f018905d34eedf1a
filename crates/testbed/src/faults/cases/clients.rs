//! Cases in which clients misbehave.

use crate::faults::Harness;
use crate::faults::harness::{CONTEXT_TOKENS, HANG_TIMEOUT};
use crate::load::{ChatClient, Distribution, RequestRecord, get_unix_time};
use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::Method;
use layerpool_fleet::Link;
use std::time::Duration;
use tokio::task::JoinSet;

const LONGEST_OUTPUT_TOKENS: usize = CONTEXT_TOKENS as usize - 64;
const DISCONNECT_LIMIT_SECONDS: f64 = 2.0;
/// The documented time for which a client may read nothing, once the server's buffers are full.
const STALL_TIMEOUT_SECONDS: f64 = 30.0;
/// With this delay in each direction, [`COMPANION_OUTPUT_TOKENS`] take well over [`STALL_TIMEOUT_SECONDS`].
const SLOW_LINK_DELAY_MICROSECONDS: u32 = 40_000;
const COMPANION_OUTPUT_TOKENS: usize = 600;
const STALL_MAX_GAP_SECONDS: f64 = 1.0;

/// Fills every slot, lets a seventh request wait, and closes one connection: once on each node.
pub async fn disconnect_clients(harness: &mut Harness) -> Result<String> {
    harness.form_cluster().await?;
    let mut longest_seconds = 0.0f64;
    for node_index in harness.list_started_nodes() {
        let start_time = get_unix_time();
        let client = ChatClient::new(&harness.cluster.nodes[node_index].endpoint, HANG_TIMEOUT);
        let (cancellation, request) = (client.cancellation.clone(), harness.create_request(20, LONGEST_OUTPUT_TOKENS));
        let mut leaving = JoinSet::new();
        leaving.spawn(async move { client.record_request(request).await });
        for _ in 1..harness.get_session_count() {
            harness.send_request(node_index, 20, LONGEST_OUTPUT_TOKENS).changed().await?;
        }
        let mut waiting = harness.send_request(node_index, 20, LONGEST_OUTPUT_TOKENS);
        harness.monitor_nodes(Duration::from_millis(500)).await?;
        ensure!(!waiting.has_changed()?, "a seventh request got a slot");
        let disconnect_time = get_unix_time();
        cancellation.cancel();
        waiting.changed().await?;
        let free_time = get_unix_time();
        let seconds = free_time - disconnect_time;
        ensure!(seconds <= DISCONNECT_LIMIT_SECONDS, "the slot was free after {seconds:.2} s");
        longest_seconds = longest_seconds.max(seconds);
        harness.check_no_request_failed(start_time).await?;
        let ended_early = harness.collect_requests(start_time).await.iter().any(|record| record.end_time < free_time);
        ensure!(!ended_early, "the case needs streams that outlast the disconnect");
        let records = leaving.join_all().await;
        harness.recorder.lock().requests.extend(records);
    }
    Ok(format!("a waiting request had its first token {longest_seconds:.3} s after a disconnect"))
}

/// The stalled client asks for the most verbose output, and has a small receive buffer that it never empties.
/// Other streams fill the remaining slots, and a seventh request shows when its slot is free.
pub async fn stall_client(harness: &mut Harness) -> Result<String> {
    harness.form_cluster().await?;
    let network = harness.testbed.get_network()?;
    let link = Link { delay_microseconds: SLOW_LINK_DELAY_MICROSECONDS, ..harness.testbed.fleet.machines[0].links[0] };
    network.set_link_conditions(0, 0, &link)?;
    network.get_namespace(0).set_sysctl("ipv4/tcp_wmem", "4096 16384 32768")?;
    let endpoint = harness.cluster.nodes[0].endpoint.clone();
    let socket = endpoint.create_socket()?;
    socket.set_recv_buffer_size(4096)?;
    let mut request = harness.create_request(20, LONGEST_OUTPUT_TOKENS);
    request["top_logprobs"] = 20.into();
    let stream = socket.connect(endpoint.address).await?;
    let response = endpoint.send_request(stream, Method::POST, "/v1/chat/completions", request.to_string()).await?;
    let start_time = get_unix_time();
    for _ in 1..harness.get_session_count() {
        harness.send_request(0, 20, COMPANION_OUTPUT_TOKENS).changed().await?;
    }
    harness.send_request(0, 20, 30).changed().await?;
    let free_time = get_unix_time();
    let body = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
    let (buffered_text, _) = body.split_once(": waiting").context("the stalled stream was not resumed")?;
    let (token_count, last_event) =
        (body.matches("top_logprobs").count(), body.trim_end().lines().last().unwrap_or_default());
    ensure!(
        token_count == LONGEST_OUTPUT_TOKENS && last_event == "data: [DONE]",
        "the stalled stream has {token_count} tokens, and ends with {last_event:.200}"
    );
    let request_count = harness.check_no_request_failed(start_time).await?;
    let records = harness.collect_requests(start_time).await;
    ensure!(records.iter().all(|record| record.end_time > free_time), "the case needs streams that outlast the stall");
    // The buffers were full when the stream that started with the stalled one had as many tokens as they held.
    let buffered_count = buffered_text.matches("top_logprobs").count();
    let companion = records.iter().min_by(|a, b| a.start_time.total_cmp(&b.start_time)).context("no stream ended")?;
    let full_time = companion.chunk_times.get(buffered_count).context("the buffers held the whole output")?;
    let seconds = free_time - full_time;
    ensure!(
        (seconds - STALL_TIMEOUT_SECONDS).abs() <= DISCONNECT_LIMIT_SECONDS,
        "the slot was free {seconds:.1} s after {buffered_count} tokens filled the buffers, expected {STALL_TIMEOUT_SECONDS} s"
    );
    let gaps: Distribution = records.iter().flat_map(RequestRecord::list_gaps).collect();
    ensure!(gaps.max <= STALL_MAX_GAP_SECONDS, "another stream had a gap of {:.2} s", gaps.max);
    Ok(format!(
        "the slot was free {seconds:.1} s after {buffered_count} tokens filled the buffers; {request_count} other streams had gaps of at most {:.3} s",
        gaps.max
    ))
}
