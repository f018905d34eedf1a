//! Any schema ends in an answer or `invalid_schema`, within the limits of the grammar workers.

use super::{TIMEOUT, request_answer, start_nodes};
use anyhow::{Result, ensure};
use http_body_util::BodyExt;
use layerpool_testbed::load::{ChatClient, Outcome, RequestRecord, create_single_turn_request};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Node, Reference, Testbed, wait_until};
use serde_json::{Value, json, value::RawValue};
use std::{collections::HashMap, os::unix::fs::PermissionsExt, path::PathBuf, process::Command, time::Duration};

/// A worker's heap limit, stack and program.
const MAX_WORKER_BYTES: u64 = 120 << 20;
/// Bounds the damage of a node that compiles a schema itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

type ValueCheck<'a> = &'a (dyn Fn(&Value) -> bool + Sync);

async fn start_node() -> Result<Cluster> {
    start_node_with_slots(1, "25 MB").await
}

async fn start_node_with_slots(slot_count: u32, budget: &str) -> Result<Cluster> {
    let mut options =
        ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=2", slot_count, 32_768);
    options.node_arguments.push("--extra-sessions=0".into());
    let testbed = Testbed::create_uniform(1, budget, Isolation::Loopback)?;
    start_nodes(Cluster::prepare_nodes(&testbed, &options, 0..1)?).await
}

fn create_request(schema: Value, is_strict: bool, max_tokens: usize) -> Value {
    let mut request = create_single_turn_request(20, max_tokens, 1);
    request["ignore_eos"] = false.into();
    request["response_format"] = json!({"type": "json_schema", "json_schema": {"schema": schema, "strict": is_strict}});
    request
}

async fn send_schema(node: &Node, schema: Value, is_strict: bool) -> RequestRecord {
    ChatClient::new(&node.endpoint, REQUEST_TIMEOUT).record_request(create_request(schema, is_strict, 200)).await
}

/// A `Value` cannot hold every number. A scalar or an array with such a number becomes `f64::MAX`.
fn parse_saturating(json: &RawValue) -> Value {
    match serde_json::from_str::<HashMap<String, &RawValue>>(json.get()) {
        Ok(fields) => fields.into_iter().map(|(name, field)| (name, parse_saturating(field))).collect(),
        Err(_) => json.get().parse().unwrap_or(f64::MAX.into()),
    }
}

fn is_schema_error(record: &RequestRecord) -> bool {
    matches!(&record.outcome, Outcome::Refused { status: 400, message } | Outcome::ErrorEvent(message) if message.contains("schema"))
}

/// A string that matches `template` with each letter in place of `N`. Every letter doubles the cost.
fn intersect_patterns(template: &str) -> Value {
    let patterns = ('a'..='z').map(|letter| json!({"pattern": template.replace('N', &letter.to_string())}));
    json!({"type": "string", "allOf": Vec::from_iter(patterns)})
}

/// The value of `field` in `/proc/PID/status`, for each worker of the node `process_id` that has not exited.
fn read_worker_status(process_id: u32, field: &str) -> Vec<String> {
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten();
    let child_ids: String =
        threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok()).collect();
    let read_field = |child_id| {
        // Until `exec`, a child shares the node's memory and reports its size.
        std::fs::read_to_string(format!("/proc/{child_id}/cmdline")).ok()?.find("grammar-worker")?;
        let status = std::fs::read_to_string(format!("/proc/{child_id}/status")).ok()?;
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
        value.filter(|_| status.contains("RssAnon:")).map(str::to_owned)
    };
    child_ids.split_whitespace().filter_map(read_field).collect()
}

/// Runs `task`, and fails as soon as the node or one of its workers exceeds its memory.
async fn limit_memory<T>(node: &mut Node, task: impl Future<Output = T>) -> Result<T> {
    let process_id = node.get_process()?.get_id();
    // An idle node uses the free part of its budget to measure its speed, so the budget has hardly any.
    let max_node_bytes = node.budget_bytes + 25_000_000;
    let mut task = std::pin::pin!(task);
    loop {
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(10), &mut task).await {
            return Ok(output);
        }
        let node_bytes = node.measure_resources()?.anonymous_bytes;
        ensure!(node_bytes <= max_node_bytes, "the node has {node_bytes} bytes; the limit is {max_node_bytes}");
        for kibibytes in read_worker_status(process_id, "RssAnon:") {
            ensure!(kibibytes.parse::<u64>()? << 10 <= MAX_WORKER_BYTES, "a worker has {kibibytes} KiB");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expensive_schemas_end_with_an_error_and_free_the_only_slot() -> Result<()> {
    let mut cluster = start_node().await?;
    let node = &mut cluster.nodes[0];
    let client = ChatClient::new(&node.endpoint, REQUEST_TIMEOUT);
    let links = ('a'..='z').enumerate().map(|(index, letter)| {
        (index.to_string(), json!({"pattern": format!("a{letter}"), "$ref": format!("#/$defs/{}", index + 1)}))
    });
    let links: Value = links.chain([("26".to_owned(), json!({"type": "string"}))]).collect();
    for schema in [
        intersect_patterns("aN"),
        // This one compiles, and its cost arises in a later mask.
        json!({"type": "array", "minItems": 1, "items": intersect_patterns("^(y|x.*aN.*)$")}),
        json!({"$ref": "#/$defs/0", "$defs": links}),
        json!({"type": "integer", "multipleOf": 1_u64 << 31}),
        json!({"type": "string", "pattern": "^a{100000000}$"}),
        json!({"enum": [i64::MIN, 0]}),
    ] {
        let record = limit_memory(node, client.record_request(create_request(schema.clone(), true, 200))).await?;
        ensure!(is_schema_error(&record), "{schema} ended with {:?}", record.outcome);
        request_answer(&node.endpoint).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_bounded_string_completes_within_the_memory_limit() -> Result<()> {
    let mut cluster = start_node().await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let request = create_request(json!({"type": "string", "minLength": 9000, "maxLength": 9100}), true, 32_000);
    let record = limit_memory(&mut cluster.nodes[0], client.complete_request(request)).await??;
    assert!((9000..=9100).contains(&serde_json::from_str::<String>(&record.text)?.chars().count()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn constrained_stream_equals_the_reference_after_its_workers_are_killed() -> Result<()> {
    let mut cluster = start_node().await?;
    let process_id = cluster.nodes[0].get_process()?.get_id();
    let request = create_request(json!({"type": "string", "pattern": "^([A-Za-z]+ ?){600,700}[.]$"}), true, 2000);
    // Leaves idle workers on the stage, which are killed too.
    let send_short_request = || send_schema(&cluster.nodes[0], json!({"type": "null"}), true);
    futures::future::join_all((0..3).map(|_| send_short_request())).await;
    let mut kill_count = 0;
    let kill_workers = |record: &RequestRecord| {
        if record.chunk_times.len() == 400 {
            for worker_id in read_worker_status(process_id, "Pid:") {
                let status = Command::new("kill").args(["-KILL", &worker_id]).status();
                kill_count += usize::from(status.unwrap().success());
            }
        }
    };
    let record = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT).observe_request(request, kill_workers).await;
    assert_eq!((&record.outcome, kill_count > 0), (&Outcome::Completed, true));
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&[record]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_have_normal_priority_and_end_with_their_node() -> Result<()> {
    let mut cluster = start_node().await?;
    let node = &mut cluster.nodes[0];
    assert_eq!(send_schema(node, json!({"type": "null"}), true).await.text, "null");
    let worker_ids = read_worker_status(node.get_process()?.get_id(), "Pid:");
    assert!(!worker_ids.is_empty());
    // The worker that checks a request's schema must not wait behind the owner's programs.
    let read_nice_value = |directory: PathBuf| {
        let line = std::fs::read_to_string(directory.join("stat")).unwrap();
        line.rsplit(')').next().unwrap().split(' ').nth(17).unwrap().to_owned()
    };
    let has_own_priority = |id: &String| {
        let mut threads = std::fs::read_dir(format!("/proc/{id}/task")).unwrap();
        threads.all(|thread| read_nice_value(thread.unwrap().path()) == read_nice_value("/proc/thread-self".into()))
    };
    assert!(worker_ids.iter().any(has_own_priority));
    node.kill_process();
    // An idle worker exits by itself only after 30 s.
    wait_until("the workers have exited", Duration::from_secs(20), async || {
        let mut statuses =
            worker_ids.iter().filter_map(|id| std::fs::read_to_string(format!("/proc/{id}/status")).ok());
        ensure!(!statuses.any(|status| status.contains("RssAnon:")));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keyword_that_cannot_be_enforced_is_refused_only_if_strict() -> Result<()> {
    let cluster = start_node().await?;
    let has_word = |value: &Value| {
        let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
        value.as_str().is_some_and(|text| text.split(is_separator).any(|word| word == "word"))
    };
    let is_name = |text: &str| {
        text.starts_with(|first: char| first.is_ascii_lowercase())
            && text.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'-')
    };
    let ids = [1_234_567_890_123_456_789_u64, 1_098_765_432_109_876_543_u64];
    let cases: [(Value, ValueCheck); 9] = [
        (json!({"type": "integer", "enum": ids}), &|value| ids.iter().any(|&id| *value == id)),
        (json!({"type": "integer", "const": 9_007_199_254_740_993_u64}), &|value| *value == 9_007_199_254_740_993_u64),
        (json!({"const": [{"id": i64::MIN}]}), &|value| *value == json!([{"id": i64::MIN}])),
        (json!({"type": "integer", "minimum": u64::MAX}), &|value| value.as_f64() >= Some(u64::MAX as f64)),
        (json!({"type": "integer", "multipleOf": 1_u64 << 40}), &|value| {
            value.as_f64().is_some_and(|number| number % (1_u64 << 40) as f64 == 0.0)
        }),
        (json!({"type": "string", "pattern": "^(?!-)[a-z-]+$"}), &|value| value.as_str().is_some_and(is_name)),
        (
            json!({"type": "object", "patternProperties": {"^(?!-)a": {"type": "null"}}, "additionalProperties": false}),
            &|value| {
                value
                    .as_object()
                    .is_some_and(|fields| fields.iter().all(|(name, field)| name.starts_with('a') && field.is_null()))
            },
        ),
        (json!({"type": "string", "pattern": r"\bword\b"}), &has_word),
        (json!({"type": "object", "patternProperties": {"^[ab]$": {"type": "null"}}, "minProperties": 2}), &|value| {
            value.as_object().is_some_and(|fields| fields.len() >= 2) && value["a"].is_null() && value["b"].is_null()
        }),
    ];
    for (schema, is_valid) in cases {
        // A property may have the name of a keyword.
        let schema = json!({"type": "object", "properties": {"enum": schema}, "required": ["enum"]});
        let record = send_schema(&cluster.nodes[0], schema.clone(), true).await;
        assert!(is_schema_error(&record) && record.text.is_empty(), "{schema} gave {:?}", record.text);
        // The synthetic model does not read its schema. Its whole answer fails exactly if it is invalid.
        let RequestRecord { outcome, text, .. } = send_schema(&cluster.nodes[0], schema.clone(), false).await;
        let is_violated =
            matches!(&outcome, Outcome::ErrorEvent(message) if message.contains("does not match the response"));
        let is_expected = match serde_json::from_str::<HashMap<String, &RawValue>>(&text) {
            Ok(answer) if is_valid(&parse_saturating(answer["enum"])) => outcome == Outcome::Completed,
            Ok(_) => is_violated,
            Err(error) => error.is_eof() && outcome == Outcome::Completed,
        };
        assert!(is_expected, "{schema} gave {outcome:?} after {text:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn integers_stay_within_bounds_beyond_2_to_the_53() -> Result<()> {
    let cluster = start_node().await?;
    let id = 1_234_567_890_123_456_789_i64;
    for (minimum, maximum) in [(i64::MIN, i64::MAX), (id, id + 1000), (-id - 1000, -id), (i64::MAX - 5000, i64::MAX)] {
        let items = json!({"type": "integer", "exclusiveMinimum": minimum, "maximum": maximum});
        let schema = json!({"type": "array", "items": items, "minItems": 8, "maxItems": 8});
        let record = send_schema(&cluster.nodes[0], schema, true).await;
        assert_eq!(record.outcome, Outcome::Completed, "{items}");
        let values: Vec<i64> = serde_json::from_str(&record.text)?;
        assert!(values.iter().all(|value| (minimum + 1..=maximum).contains(value)), "{items} gave {values:?}");
    }
    Ok(())
}

/// Runs `task`, and fails as soon as the node and its workers together exceed the budget and the fixed overhead.
pub async fn limit_total_memory<T>(node: &mut Node, task: impl Future<Output = T>) -> Result<T> {
    let max_bytes = node.budget_bytes + layerpool_platform::FIXED_OVERHEAD_BYTES;
    let mut task = std::pin::pin!(task);
    loop {
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(10), &mut task).await {
            return Ok(output);
        }
        let worker_sizes = read_worker_status(node.get_process()?.get_id(), "RssAnon:");
        let worker_bytes: u64 = worker_sizes.iter().map(|kibibytes| kibibytes.parse::<u64>().unwrap() << 10).sum();
        let total_bytes = node.measure_resources()?.anonymous_bytes + worker_bytes;
        ensure!(
            total_bytes <= max_bytes,
            "the node and its workers have {total_bytes} bytes; the limit is {max_bytes}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_of_concurrent_sessions_stay_within_the_fixed_overhead() -> Result<()> {
    // The cache takes 100 MB of this budget.
    let mut cluster = start_node_with_slots(6, "110 MB").await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let request = create_request(json!({"type": "string", "minLength": 4000, "maxLength": 4100}), true, 32_000);
    let answers = futures::future::try_join_all((0..6).map(|_| client.complete_request(request.clone())));
    let records = limit_total_memory(&mut cluster.nodes[0], answers).await??;
    assert!(records.iter().all(|record| record.text == records[0].text));
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&records[..1]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn worker_that_cannot_start_gives_a_retryable_error() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let binary = directory.path().join("layerpool");
    // A descriptor for writing in this process could leak into another test's child, and make the file busy.
    ensure!(Command::new("cp").arg(env!("CARGO_BIN_EXE_layerpool")).arg(&binary).status()?.success());
    let options = ClusterOptions::new(&binary, "synthetic:micro,layers=2", 1, 32_768);
    let testbed = Testbed::create_uniform(1, "25 MB", Isolation::Loopback)?;
    let mut cluster = start_nodes(Cluster::prepare_nodes(&testbed, &options, 0..1)?).await?;
    let (node, permissions) = (&cluster.nodes[0], binary.metadata()?.permissions());
    let prevent_starts = || std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o600));

    prevent_starts()?;
    let outcome = send_schema(node, json!({"type": "null"}), true).await.outcome;
    assert!(matches!(outcome, Outcome::Refused { status: 503, .. }), "{outcome:?}");

    // The schema's check has passed, and the last stage has to replace its worker.
    std::fs::set_permissions(&binary, permissions.clone())?;
    let process_id = cluster.nodes[0].get_process()?.get_id();
    let kill_workers = |record: &RequestRecord| {
        if record.chunk_times.len() == 10 {
            prevent_starts().unwrap();
            Command::new("kill").arg("-KILL").args(read_worker_status(process_id, "Pid:")).status().unwrap();
        }
    };
    let request = create_request(json!({"type": "string", "minLength": 30_000}), true, 32_000);
    let record = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT).observe_request(request, kill_workers).await;
    let outcome = &record.outcome;
    assert!(matches!(outcome, Outcome::ErrorEvent(message) if message.contains("the chain failed")), "{outcome:?}");

    std::fs::set_permissions(&binary, permissions)?;
    assert_eq!(send_schema(&cluster.nodes[0], json!({"type": "null"}), true).await.text, "null");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_constant_that_a_float_holds_exactly_is_generated() -> Result<()> {
    let cluster = start_node().await?;
    for (constant, expected) in [(json!(1e16), "10000000000000000"), (json!(1_i64 << 60), "1152921504606846976")] {
        let record = send_schema(&cluster.nodes[0], json!({"enum": [constant]}), true).await;
        // The prompt spells the first constant with an exponent, which the model may copy.
        let text = record.text.replace("1e+16", "10000000000000000");
        assert_eq!(text.split('.').next(), Some(expected), "{:?}", record.outcome);
    }
    Ok(())
}

async fn kill_all_workers(process_id: u32) -> Result<()> {
    Command::new("kill").arg("-KILL").args(read_worker_status(process_id, "Pid:")).status()?;
    wait_until("the workers have exited", TIMEOUT, async || {
        ensure!(read_worker_status(process_id, "Pid:").is_empty());
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_check_sends_keep_alives_and_delays_no_repeated_schema() -> Result<()> {
    let mut cluster = start_node().await?;
    let process_id = cluster.nodes[0].get_process()?.get_id();
    let (node, endpoint) = (&cluster.nodes[0], &cluster.nodes[0].endpoint);
    assert_eq!(send_schema(node, json!({"type": "null"}), true).await.text, "null");
    kill_all_workers(process_id).await?;
    // A schema that fails its check leaves an idle worker for checks, and none on the stage.
    assert!(is_schema_error(&send_schema(node, json!({"type": "string", "pattern": "("}), true).await));
    let worker_ids = read_worker_status(process_id, "Pid:");
    assert_eq!(worker_ids.len(), 1);

    Command::new("kill").arg("-STOP").args(&worker_ids).status()?;
    let send_requests = async {
        // The worker's other threads run until its main thread has been scheduled to take the signal.
        wait_until("the worker has stopped", TIMEOUT, async || {
            ensure!(read_worker_status(process_id, "State:") == ["T"]);
            Ok(())
        })
        .await?;
        let mut body = create_request(json!({"const": 7}), true, 200);
        body["stream"] = true.into();
        let (stream, path) = (endpoint.open_connection().await?, "/v1/chat/completions");
        let response = endpoint.send_request(stream, "POST".parse()?, path, body.to_string()).await?;
        anyhow::Ok((response, send_schema(node, json!({"type": "null"}), true).await))
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, send_requests).await;
    Command::new("kill").arg("-CONT").args(&worker_ids).status()?;

    let (response, repeated_record) = result??;
    assert_eq!(repeated_record.text, "null");
    let text = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
    assert!([": keep-alive\n", r#""content":"7""#, "data: [DONE]"].iter().all(|part| text.contains(part)), "{text}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_schema_starts_no_worker_for_its_check() -> Result<()> {
    let mut cluster = start_node().await?;
    let process_id = cluster.nodes[0].get_process()?.get_id();
    assert_eq!(send_schema(&cluster.nodes[0], json!({"type": "null"}), true).await.text, "null");
    kill_all_workers(process_id).await?;
    assert_eq!(send_schema(&cluster.nodes[0], json!({"type": "null"}), true).await.text, "null");
    let worker_ids = read_worker_status(process_id, "Pid:");
    assert!(worker_ids.len() <= 1, "only the last stage needs a worker, but the node has {worker_ids:?}");
    Ok(())
}
