//! Cases in which clients misbehave.

use crate::faults::Harness;
use crate::faults::harness::{CONTEXT_TOKENS, HANG_TIMEOUT};
use crate::load::{ChatClient, Distribution, get_unix_time};
use crate::wait_until;
use anyhow::{Result, ensure};
use http_body_util::BodyExt;
use hyper::Method;
use layerpool_fleet::Link;
use std::time::Duration;
use tokio::task::JoinSet;

const LONGEST_OUTPUT_TOKENS: usize = CONTEXT_TOKENS as usize - 64;
const DISCONNECT_LIMIT_SECONDS: f64 = 2.0;
/// The documented 30 s for which a client may read nothing, and as long again for the server's buffers to fill.
const STALL_TIMEOUT_SECONDS: f64 = 60.0;
/// With this delay in each direction, the stalled request would need well over [`STALL_TIMEOUT_SECONDS`] to finish.
const SLOW_LINK_DELAY_MICROSECONDS: u32 = 40_000;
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
        harness.monitor_for(Duration::from_millis(500)).await?;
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
    let run_full_set = async || {
        let set_time = get_unix_time();
        for _ in 0..harness.get_session_count() {
            harness.send_request(0, 20, 30);
        }
        let records = harness.collect_requests(set_time).await;
        let last_start = records.iter().filter_map(|record| record.chunk_times.first().copied()).fold(0.0, f64::max);
        ensure!(records.iter().all(|record| record.end_time > last_start), "a request waited for a slot");
        Ok(last_start - start_time)
    };
    let seconds =
        wait_until("all slots are free", Duration::from_secs_f64(STALL_TIMEOUT_SECONDS), run_full_set).await?;
    let body = response.into_body().collect().await?.to_bytes();
    let last_event = String::from_utf8_lossy(&body).trim_end().lines().last().unwrap_or_default().to_owned();
    ensure!(last_event.contains("client_stalled"), "the stalled stream ends with {last_event:.200}");
    let request_count = harness.check_no_request_failed(start_time).await?;
    let records = harness.collect_requests(start_time).await;
    let gaps: Distribution =
        records.iter().flat_map(|record| record.chunk_times.windows(2)).map(|pair| pair[1] - pair[0]).collect();
    ensure!(gaps.max <= STALL_MAX_GAP_SECONDS, "another stream had a gap of {:.2} s", gaps.max);
    Ok(format!(
        "all slots were free after {seconds:.1} s; {request_count} other streams had gaps of at most {:.3} s",
        gaps.max
    ))
}
