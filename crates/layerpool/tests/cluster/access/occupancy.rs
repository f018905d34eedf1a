//! One client that occupies connections or memory with incomplete requests and large responses.

use super::limits::send_bytes;
use super::*;
use layerpool_model::SyntheticSpec;
use layerpool_platform::FIXED_OVERHEAD_BYTES;
use layerpool_testbed::load::{ChatClient, create_single_turn_request};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// More than a node with the budget of `start_small_cluster` accepts.
const CONNECTION_COUNT: usize = 480;
/// Shorter than the timeouts for a body and for an idle connection, after which the connections would close anyway.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

async fn start_small_cluster() -> Result<Cluster> {
    layerpool_platform::raise_descriptor_limit()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=2", 1, 8192);
    let testbed = Testbed::create_uniform(1, "20 MB", Isolation::Loopback)?;
    start_nodes(Cluster::prepare_nodes(&testbed, &options, [0])?).await
}

fn format_header(path: &str, key: &str, body_bytes: usize) -> String {
    format!(
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\n\
         Connection: close\r\nContent-Length: {body_bytes}\r\n\r\n"
    )
}

fn format_request(path: &str, body: &Value) -> String {
    let body = body.to_string();
    format_header(path, "none", body.len()) + &body
}

fn check_peak_memory(node: &Node, peak_bytes: u64) -> Result<()> {
    ensure!(peak_bytes < node.budget_bytes + FIXED_OVERHEAD_BYTES, "the node has used {peak_bytes} bytes");
    Ok(())
}

/// Returns the result of `work`, and the node's peak anonymous memory meanwhile.
async fn measure_peak_memory<T>(node: &mut Node, work: impl Future<Output = Result<T>>) -> Result<(T, u64)> {
    let (mut work, mut samples) = (std::pin::pin!(work), tokio::time::interval(Duration::from_millis(5)));
    let mut peak_bytes = 0;
    loop {
        tokio::select! {
            result = &mut work => return Ok((result?, peak_bytes)),
            _ = samples.tick() => peak_bytes = peak_bytes.max(node.measure_resources()?.anonymous_bytes),
        }
    }
}

async fn check_other_clients(node: &Node, person: &Endpoint) -> Result<()> {
    tokio::time::timeout(PROBE_TIMEOUT, node.endpoint.check_health()).await.context("the owner is locked out")??;
    tokio::time::timeout(PROBE_TIMEOUT, request_answer(person)).await.context("another person is locked out")??;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn incomplete_bodies_of_one_caller_stop_nobody() -> Result<()> {
    let cluster = start_small_cluster().await?;
    let node = &cluster.nodes[0];
    let (person, key) = (share_on_loopback(node)?, create_key(node, "script")?);
    for path in ["/chat/markdown", "/v1/chat/completions"] {
        let mut streams = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            streams.push(person.open_connection().await?);
            streams.last_mut().unwrap().write_all(format_header(path, &key, 1000).as_bytes()).await?;
        }
        let send_slowly = async {
            loop {
                for stream in &streams {
                    _ = stream.try_write(b" ");
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            result = check_other_clients(node, &person) => result.context(path)?,
            _ = send_slowly => {}
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frequently_reused_connections_without_a_key_stop_nobody() -> Result<()> {
    let cluster = start_small_cluster().await?;
    let (person, mut clients) = (share_on_loopback(&cluster.nodes[0])?, JoinSet::<Result<()>>::new());
    for _ in 0..CONNECTION_COUNT {
        let mut stream = person.open_connection().await?;
        clients.spawn(async move {
            loop {
                stream.write_all(b"GET /health HTTP/1.1\r\nHost: a\r\n\r\n").await?;
                ensure!(stream.read(&mut [0; 1024]).await? > 0);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    check_other_clients(&cluster.nodes[0], &person).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_response_with_log_probabilities_fits_the_fixed_overhead() -> Result<()> {
    let mut cluster = start_small_cluster().await?;
    let node = &mut cluster.nodes[0];
    let mut stream = node.endpoint.open_connection().await?;
    let body = json!({
        "messages": [{"role": "user", "content": "a"}],
        "max_tokens": 5000, "ignore_eos": true, "logprobs": true, "top_logprobs": 20,
    });
    let exchange = async {
        let mut text = String::new();
        stream.write_all(format_request("/v1/chat/completions", &body).as_bytes()).await?;
        stream.read_to_string(&mut text).await?;
        Ok(text)
    };
    let (text, peak_bytes) = measure_peak_memory(node, exchange).await?;
    let response: Value = serde_json::from_str(text.split_once("\r\n\r\n").context("no header")?.1)?;
    assert_eq!(response["choices"][0]["logprobs"]["content"].as_array().map(Vec::len), Some(5000));
    check_peak_memory(node, peak_bytes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_responses_stay_charged_to_their_caller() -> Result<()> {
    let mut cluster = start_small_cluster().await?;
    let node = &mut cluster.nodes[0];
    let body = json!({"input": "a", "max_output_tokens": 1, "metadata": {"note": "a".repeat(2_000_000)}});
    let (request, mut responses) = (format_request("/v1/responses", &body), Vec::new());
    for _ in 0..50 {
        responses.push(send_bytes(&node.endpoint, &request).await?);
    }
    let peak_bytes = node.measure_resources()?.anonymous_bytes;
    check_peak_memory(node, peak_bytes)?;
    assert_eq!([&responses[0].0, &responses[49].0], ["200", "429"]);
    request_answer(&attach_key(&node.endpoint, &create_key(node, "Ana")?)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deeply_nested_json_fits_the_fixed_overhead() -> Result<()> {
    let mut cluster = start_small_cluster().await?;
    let node = &mut cluster.nodes[0];
    let (endpoint, nested_value) = (node.endpoint.clone(), (1..100).fold(json!(0), |value, _| json!({"": value})));
    for (repeat_count, expected_status) in [(320, "400"), (1290, "413")] {
        let value = vec![nested_value.clone(); repeat_count];
        let function = json!({"name": "f", "parameters": {"default": value}});
        let call = json!({"id": "a", "type": "function", "function": {"name": "f", "arguments": {"a": value}}});
        let question = json!({"role": "user", "content": "a"});
        for body in [
            json!({"messages": [question], "tools": [{"type": "function", "function": function}]}),
            json!({"messages": [question, {"role": "assistant", "tool_calls": [call]}, question]}),
        ] {
            let request = format_request("/v1/chat/completions", &body);
            let uploads = futures::future::try_join_all([(); 4].map(|()| send_bytes(&endpoint, &request)));
            let (responses, peak_bytes) = measure_peak_memory(node, uploads).await?;
            check_peak_memory(node, peak_bytes)?;
            assert!(responses.iter().all(|(status, _)| status == expected_status), "{responses:?}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_pages_stay_within_the_ordinary_overhead() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=256", 6, 256);
    let testbed = Testbed::create_uniform(1, "130 MB", Isolation::Loopback)?;
    let mut cluster = start_nodes(Cluster::prepare_nodes(&testbed, &options, [0])?).await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    // The prompts exceed the cache, so that each round reads the pages that the previous one wrote.
    let send_rounds = async {
        for _ in 0..3 {
            let requests = (0..18).map(|seed| client.complete_request(create_single_turn_request(200, 2, seed)));
            futures::future::try_join_all(requests).await?;
        }
        Ok(())
    };
    let ((), peak_bytes) = measure_peak_memory(&mut cluster.nodes[0], send_rounds).await?;
    assert!(peak_bytes <= cluster.nodes[0].budget_bytes + 30_000_000, "the node has used {peak_bytes} bytes");
    Ok(())
}

/// Events are encoded on the network threads, so their cost must not depend on the structure of `metadata`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_do_not_parse_the_parameters_that_they_repeat() -> Result<()> {
    let mut cluster = start_small_cluster().await?;
    let node = &mut cluster.nodes[0];
    let value = json!({"a": vec![(1..100).fold(json!(0), |value, _| json!({"": value})); 320]});
    let mut cpu_seconds = [0.0; 2];
    // A request for too many tokens is parsed and then refused, so it has no events.
    for _ in 0..40 {
        for (index, input_bytes) in [10_000, 1].into_iter().enumerate() {
            let body =
                json!({"input": "a".repeat(input_bytes), "stream": true, "max_output_tokens": 1, "metadata": value});
            let start_seconds = node.measure_resources()?.cpu_seconds;
            let (status, mut stream) = send_bytes(&node.endpoint, &format_request("/v1/responses", &body)).await?;
            stream.read_to_end(&mut Vec::new()).await?;
            assert_eq!(status, ["400", "200"][index]);
            cpu_seconds[index] += node.measure_resources()?.cpu_seconds - start_seconds;
        }
    }
    assert!(cpu_seconds[1] < 2.0 * cpu_seconds[0], "refused and answered requests took {cpu_seconds:?} s");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn largest_bodies_of_a_long_context_fit_the_fixed_overhead() -> Result<()> {
    const LONG_CONTEXT_TOKENS: usize = 327_680;
    let testbed = Testbed::create_uniform(1, "40 MB", Isolation::Loopback)?;
    let (program, path) = (env!("CARGO_BIN_EXE_layerpool"), testbed.get_directory().join("model.gguf"));
    let spec = SyntheticSpec::build_small("llama");
    SyntheticSpec { context_limit: LONG_CONTEXT_TOKENS as u32, ..spec }.write_file(&path, &|_| {})?;
    let options = ClusterOptions::new(program, path.display().to_string(), 1, LONG_CONTEXT_TOKENS as u32);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, [0])?;
    cluster.start_creator().await?;
    let node = &mut cluster.nodes[0];
    let endpoint = node.endpoint.clone();
    let send_message = async |message: &Value| {
        let request = format_request("/v1/messages/count_tokens", &json!({"messages": [message]}));
        let (mut stream, mut response) = (endpoint.open_connection().await?, String::new());
        stream.write_all(request.as_bytes()).await?;
        stream.read_to_string(&mut response).await?;
        anyhow::Ok(response)
    };
    let ordinary_message = json!({"role": "user", "content": "word ".repeat(LONG_CONTEXT_TOKENS)});
    let is_accepted = async || send_message(&ordinary_message).await?.find("200 OK").context("it is refused");
    wait_until("an ordinary long prompt is accepted", TIMEOUT, is_accepted).await?;
    let nested_values = vec![json!({"a": {"a": {"a": {"a": 1}}}}); LONG_CONTEXT_TOKENS / 5];
    for message in [
        json!({"role": "user", "content": "a".repeat(15 << 20)}),
        json!({"role": "user", "content": "a", "unknown": nested_values}),
    ] {
        let (_, peak_bytes) = measure_peak_memory(node, send_message(&message)).await?;
        check_peak_memory(node, peak_bytes)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn list_of_a_new_collector_is_not_complete_without_the_running_request() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes.sort_by_key(|node| status.voters.iter().position(|voter| *voter == node.name));
    let [collector, successor, entry] = &mut cluster.nodes[..] else { unreachable!("there are three nodes") };
    let _requests = start_long_requests(&entry.endpoint, 1);
    wait_for_requests(&collector.endpoint, |list| !list.requests.is_empty()).await?;
    collector.terminate_process(TIMEOUT).await?;
    let list = wait_for_requests(&successor.endpoint, |list| list.is_complete).await?;
    assert_eq!(list.requests.len(), 1);
    Ok(())
}
