//! Many people on one cluster: their keys, the shared address, and limits that keep one client from stopping others.

mod capacity;
mod departures;
mod durability;
mod finality;
mod keys;
mod limits;
mod occupancy;
mod safe_defaults;
mod schemas;
mod sharing;
mod tls;

pub use schemas::limit_total_memory;

use anyhow::{Context, Result, ensure};
use layerpool_api::RequestList;
use layerpool_testbed::load::{ChatClient, RequestRecord, create_single_turn_request};
use layerpool_testbed::{Cluster, ClusterOptions, Endpoint, Isolation, Node, Testbed, wait_until};
use serde_json::Value;
use std::time::Duration;
use tokio::task::JoinSet;

const TIMEOUT: Duration = Duration::from_secs(120);
const CONTEXT_TOKENS: u32 = 32_768;

/// Any one node holds the model, with one slot. Further requests queue.
fn prepare_cluster(node_count: usize, isolation: Isolation) -> Result<Cluster> {
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, CONTEXT_TOKENS);
    options.node_arguments.push("--extra-sessions=0".into());
    Cluster::prepare_nodes(&Testbed::create_uniform(node_count, "1 GB", isolation)?, &options, 0..node_count)
}

async fn start_nodes(mut cluster: Cluster) -> Result<Cluster> {
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    Ok(cluster)
}

async fn start_loopback_cluster(node_count: usize) -> Result<Cluster> {
    start_nodes(prepare_cluster(node_count, Isolation::Loopback)?).await
}

fn create_key(node: &Node, name: &str) -> Result<String> {
    Ok(node.run_cli(&["keys", "create", name])?.trim().to_owned())
}

fn attach_key(endpoint: &Endpoint, key: &str) -> Endpoint {
    Endpoint { api_key: Some(key.to_owned()), ..endpoint.clone() }
}

/// Returns the address and the key of the first link that `layerpool share` prints.
fn start_sharing(node: &Node, listen: &str) -> Result<(String, String)> {
    let output = node.run_cli(&["share", "--plain-http", "--listen", listen])?;
    let link = output.split_whitespace().find_map(|word| word.strip_prefix("http://")?.split_once("/chat#key="));
    link.map(|(address, key)| (address.to_owned(), key.to_owned())).context("the output has no link")
}

fn share_on_loopback(node: &Node) -> Result<Endpoint> {
    let (address, key) = start_sharing(node, &Testbed::allocate_loopback_address().to_string())?;
    Ok(Endpoint { address: address.parse()?, ..attach_key(&node.endpoint, &key) })
}

async fn request_answer(endpoint: &Endpoint) -> Result<RequestRecord> {
    ChatClient::new(endpoint, TIMEOUT).complete_request(create_single_turn_request(20, 4, 1)).await
}

/// Starts requests that run for minutes. Dropping the result cancels them.
fn start_long_requests(endpoint: &Endpoint, request_count: u32) -> JoinSet<RequestRecord> {
    let start_request = |seed| {
        let client = ChatClient::new(endpoint, TIMEOUT);
        async move { client.record_request(create_single_turn_request(20, CONTEXT_TOKENS as usize, seed)).await }
    };
    (0..request_count).map(start_request).collect()
}

async fn wait_for_requests(endpoint: &Endpoint, is_expected: impl Fn(&RequestList) -> bool) -> Result<RequestList> {
    wait_until("the request list is as expected", TIMEOUT, async || {
        let list: RequestList = endpoint.fetch_json("/cluster/requests").await?;
        ensure!(is_expected(&list), "{list:?}");
        Ok(list)
    })
    .await
}

/// `expected` is `None` for a key that is accepted.
async fn check_error_code(endpoint: &Endpoint, expected: Option<&str>) -> Result<()> {
    let body: Value = serde_json::from_slice(&endpoint.fetch_path("/v1/models").await?.1)?;
    ensure!(body["error"]["code"].as_str() == expected, "{} returned {body}", endpoint.name);
    Ok(())
}

async fn wait_for_error_code(endpoint: &Endpoint, expected: Option<&str>) -> Result<()> {
    wait_until("the key has the expected state", TIMEOUT, async || check_error_code(endpoint, expected).await).await
}
