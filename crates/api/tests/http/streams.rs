//! How responses start, continue and end.

use crate::{CHAT_PATH, Fixture, TEXT_PATH, build_chat, read_json};
use layerpool_types::{FinishReason, GenerationError, GenerationEvent};
use reqwest::{Method, Response};
use serde_json::{Value, json};
use std::time::Duration;

/// The `data` of each event, with `[DONE]` as a JSON string.
async fn read_events(response: Response) -> Vec<Value> {
    let text = response.text().await.unwrap();
    let data = text.lines().filter_map(|line| line.strip_prefix("data: "));
    data.map(|data| if data == "[DONE]" { json!(data) } else { serde_json::from_str(data).unwrap() }).collect()
}

fn join_field(events: &[Value], pointer: &str) -> String {
    events.iter().filter_map(|event| event.pointer(pointer)?.as_str()).collect()
}

/// Advances the clock of timers. Real sockets work only while it runs, since a paused clock skips any wait.
pub async fn advance_clock(duration: Duration) {
    tokio::time::sleep(Duration::from_millis(50)).await;
    tokio::time::pause();
    tokio::time::advance(duration).await;
    tokio::time::resume();
}

#[tokio::test]
async fn stream_has_role_whole_characters_finish_reason_usage_and_done() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"stream": true, "seed": -5, "stream_options": {"include_usage": true}}));
    let events = read_events(fixture.request_answer(CHAT_PATH, body, "ø🙂").await).await;
    let [role, first, second, finish, usage, done] = &events[..] else { panic!("{events:?}") };
    assert_eq!(role["choices"][0]["delta"]["role"], "assistant");
    assert_eq!([first, second].map(|chunk| &chunk["choices"][0]["delta"]["content"]), ["ø", "🙂"]);
    assert_eq!(finish["choices"][0]["finish_reason"], "stop");
    assert_eq!(usage["usage"]["completion_tokens"], 7);
    assert_eq!(usage["usage"]["prompt_tokens_details"]["cached_tokens"], 3);
    assert_eq!(done, "[DONE]");
    assert!(events[..5].iter().all(|chunk| chunk["system_fingerprint"] == "epoch-7" && chunk["seed"] == -5));
}

#[tokio::test]
async fn every_incomplete_sequence_of_events_ends_in_an_error() {
    let mut fixture = Fixture::start_server(None).await;
    let failure = GenerationEvent::Failed(GenerationError::ChainFailed("lost".to_owned()));
    let endings = [
        None,
        Some(failure),
        Some(GenerationEvent::Finished(FinishReason::Length)),
        Some(GenerationEvent::Finished(FinishReason::StopToken)),
        Some(GenerationEvent::Started { epoch: 8, cached_tokens: 0 }),
    ];
    for (ending, is_streamed) in endings.iter().flat_map(|ending| [(ending, true), (ending, false)]) {
        for event_count in 1..=4 {
            let body = build_chat(json!({"stream": is_streamed, "seed": 11}));
            let (job, response) = fixture.start_job(CHAT_PATH, body).await;
            job.send_events(job.build_answer("abc").into_iter().take(event_count).chain(ending.clone())).await;
            drop(job);
            let response = response.await;
            let last_event = if is_streamed {
                let mut events = read_events(response).await;
                assert_eq!(join_field(&events, "/choices/0/finish_reason"), "");
                events.pop().unwrap()
            } else {
                assert_eq!(response.status(), 503);
                read_json(response).await
            };
            let error = &last_event["error"];
            assert_eq!((&error["code"], &error["retryable"]), (&json!("chain_failed"), &json!(true)), "{ending:?}");
            assert_eq!(error["seed"], 11);
        }
    }
}

#[tokio::test]
async fn refusal_before_the_first_event_is_a_status_with_retry_after() {
    let mut fixture = Fixture::start_server(None).await;
    for (error, status) in [(GenerationError::QueueFull, 429), (GenerationError::Unavailable("x".to_owned()), 503)] {
        let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({"stream": true}))).await;
        job.send_events([GenerationEvent::Failed(error)]).await;
        let response = response.await;
        assert_eq!(response.status(), status);
        assert!(response.headers().contains_key("retry-after"));
    }
    fixture.jobs.close();
    for (method, path) in [(Method::GET, "/health"), (Method::POST, CHAT_PATH)] {
        assert_eq!(fixture.build_request(method, path).send().await.unwrap().status(), 503);
    }
}

#[tokio::test]
async fn queued_stream_gets_only_comments_and_disconnecting_cancels_it() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({"stream": true, "seed": 3}))).await;
    job.send_events([GenerationEvent::Queued { position: 4 }]).await;
    let mut response = response.await;
    assert_eq!(response.chunk().await.unwrap().unwrap(), ": seed 3\n\n: queue-position 4\n\n");
    advance_clock(Duration::from_secs(10)).await;
    assert_eq!(response.chunk().await.unwrap().unwrap(), ": keep-alive\n\n");
    assert_eq!(fixture.server.count_open_requests(), 1);
    drop(response);
    // Less than the keep-alive interval: the disconnect itself is noticed, not a failed write.
    tokio::time::timeout(Duration::from_secs(9), job.events.closed()).await.unwrap();
    assert_eq!(fixture.server.count_open_requests(), 0);
}

#[tokio::test]
async fn responses_stream_has_events_during_a_long_wait_and_a_long_call() {
    let mut fixture = Fixture::start_server(None).await;
    let body = json!({"input": "Q", "tools": [{"type": "function", "name": "f"}], "stream": true});
    let (job, response) = fixture.start_job(crate::RESPONSES_PATH, body).await;
    job.send_events([GenerationEvent::Queued { position: 1 }]).await;
    let (mut response, mut text) = (response.await, String::new());
    let mut read_until = async |marker: &str, count: usize| {
        while text.matches(marker).count() < count {
            let chunk = tokio::time::timeout(Duration::from_secs(30), response.chunk()).await.unwrap();
            text += str::from_utf8(&chunk.unwrap().unwrap()).unwrap();
            assert!(text.matches("keep-alive").count() < 4, "{marker} is missing in {text}");
        }
    };
    read_until("queue-position", 1).await;
    advance_clock(Duration::from_secs(240)).await;
    read_until("event: response.in_progress", 1).await;
    let mut events = job.build_answer(r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#).into_iter();
    job.send_events(events.by_ref().take(30)).await;
    read_until("event: response.in_progress", 2).await;
    advance_clock(Duration::from_secs(10)).await;
    read_until("event: response.in_progress", 3).await;
    job.send_events(events).await;
    read_until("event: response.completed", 1).await;
    assert_eq!(text.matches("event: response.created").count(), 1, "{text}");
}

#[tokio::test]
async fn disconnecting_cancels_a_whole_response() {
    let mut fixture = Fixture::start_server(None).await;
    let request = tokio::spawn(fixture.build_request(Method::POST, CHAT_PATH).json(&build_chat(json!({}))).send());
    let job = fixture.jobs.recv().await.unwrap();
    request.abort();
    tokio::time::timeout(Duration::from_secs(9), job.events.closed()).await.unwrap();
}

#[tokio::test]
async fn client_that_stops_reading_is_cancelled_and_finds_an_error() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"stream": true, "logprobs": true, "top_logprobs": 20}));
    let (job, response) = fixture.start_job(CHAT_PATH, body).await;
    job.send_events(job.build_answer(&"x".repeat(10_000)).into_iter().take(9_000)).await;
    let response = response.await;
    while !job.events.is_closed() {
        advance_clock(Duration::from_secs(30)).await;
    }
    assert_eq!(read_events(response).await.last().unwrap()["error"]["code"], "client_stalled");
}

#[tokio::test]
async fn most_likely_of_the_alternatives_with_one_text_gives_its_log_probability() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(TEXT_PATH, json!({"prompt": "a", "logprobs": 2, "max_tokens": 1})).await;
    let mut events = job.build_answer("A");
    let GenerationEvent::Token(token) = &mut events[1] else { panic!("the second event is not a token") };
    // An id without a token has no text, like a padding row.
    token.top_logprobs = vec![(99_998, -1.0), (99_999, -9.0)];
    job.send_events(events).await;
    assert_eq!(read_json(response.await).await["choices"][0]["logprobs"]["top_logprobs"], json!([{"": -1.0}]));
}

#[tokio::test]
async fn late_whole_response_is_valid_json_or_a_broken_body() {
    let mut fixture = Fixture::start_server(None).await;
    for is_complete in [true, false] {
        let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({}))).await;
        advance_clock(Duration::from_secs(240)).await;
        let response = response.await;
        assert_eq!(response.status(), 200);
        job.send_events(job.build_answer("late").into_iter().take(if is_complete { usize::MAX } else { 2 })).await;
        drop(job);
        match is_complete {
            true => assert_eq!(read_json(response).await["choices"][0]["message"]["content"], "late"),
            false => assert!(response.bytes().await.is_err()),
        }
    }
}

#[tokio::test]
async fn stop_string_is_cut_and_cancels_the_rest() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(TEXT_PATH, json!({"prompt": "a", "stop": "EN", "logprobs": 1})).await;
    job.send_events(job.build_answer("E ø END").into_iter().take(8)).await;
    let response = read_json(response.await).await;
    let choice = &response["choices"][0];
    assert_eq!((&choice["text"], &choice["finish_reason"]), (&json!("E ø "), &json!("stop")));
    assert_eq!(choice["logprobs"]["tokens"], json!(["E", " ", "bytes:\\xc3", "bytes:\\xb8", " ", "E", "N"]));
    assert_eq!(choice["logprobs"]["text_offset"], json!([0, 1, 2, 2, 3, 4, 5]));
    job.events.closed().await;
}

#[tokio::test]
async fn backend_stores_the_tokens_before_a_stop_string() {
    let (backend, jobs) = crate::ScriptedBackend::create_with_job_queue();
    let mut fixture = Fixture::start_with_backend(backend.clone(), jobs, None).await;
    for (stop, expected_counts) in [("none", &[][..]), ("END", &[5])] {
        let (job, response) = fixture.start_job(TEXT_PATH, json!({"prompt": "a", "stop": stop})).await;
        job.send_events(job.build_answer("E ø END b")).await;
        read_json(response.await).await;
        let prefixes = backend.stored_prefixes.lock().unwrap();
        let output_counts = prefixes.iter().map(|tokens| tokens.strip_prefix(&job.request.prompt[..]).unwrap().len());
        assert_eq!(Vec::from_iter(output_counts), expected_counts);
    }
}

#[tokio::test]
async fn token_limit_releases_held_text() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"max_completion_tokens": 3, "stop": ["END"]}));
    let response = read_json(fixture.request_answer(CHAT_PATH, body, "aEND").await).await;
    assert_eq!(response["choices"][0]["message"]["content"], "aEN");
    assert_eq!(response["choices"][0]["finish_reason"], "length");
}

#[tokio::test]
async fn reasoning_and_tool_calls_have_their_own_fields() {
    let mut fixture = Fixture::start_server(None).await;
    let call = |city| format!(r#"<tool_call>{{"name": "f", "arguments": {{"city": "{city}"}}}}</tool_call>"#);
    let answer = format!("<think>Oslo first</think>{}\n{}", call("Oslo"), call("Bern"));
    let tools = json!([{"type": "function", "function": {"name": "f"}}]);

    let body = build_chat(json!({"tools": tools, "stop": "Oslo", "stream": true}));
    let events = read_events(fixture.request_answer(CHAT_PATH, body, &answer).await).await;
    assert_eq!(join_field(&events, "/choices/0/delta/reasoning_content"), "Oslo first");
    assert_eq!(join_field(&events, "/choices/0/delta/content"), "");
    let arguments = join_field(&events, "/choices/0/delta/tool_calls/0/function/arguments");
    assert_eq!(arguments, r#"{"city":"Oslo"}{"city":"Bern"}"#);
    assert_eq!(join_field(&events, "/choices/0/finish_reason"), "tool_calls");

    let body = build_chat(json!({"tools": tools, "parallel_tool_calls": false}));
    let response = read_json(fixture.request_answer(CHAT_PATH, body, &answer).await).await;
    let message = &response["choices"][0]["message"];
    assert_eq!((&message["content"], message["tool_calls"].as_array().unwrap().len()), (&Value::Null, 1));
}

#[tokio::test]
async fn metrics_count_tokens_and_outcomes() {
    let mut fixture = Fixture::start_server(None).await;
    read_json(fixture.request_answer(CHAT_PATH, build_chat(json!({})), "abc").await).await;
    let metrics = fixture.build_request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    for line in [
        "layerpool_requests_total{outcome=\"completed\"} 1",
        "layerpool_output_tokens_total 4",
        "layerpool_first_token_seconds_count 1",
        "layerpool_token_gap_seconds_count 3",
        "layerpool_running_requests 0",
        "layerpool_epoch 7",
    ] {
        assert!(metrics.lines().any(|actual| actual == line), "{line} is missing from {metrics}");
    }
}

#[tokio::test]
async fn choices_have_consecutive_seeds_their_own_tokens_and_one_usage() {
    let mut fixture = Fixture::start_server(None).await;
    for is_streamed in [false, true] {
        let fields = json!({"n": 3, "seed": 5, "logprobs": true, "stream": is_streamed, "stream_options": {"include_usage": true}});
        let (job, response) = fixture.start_job(CHAT_PATH, build_chat(fields)).await;
        let mut jobs = [job, fixture.jobs.recv().await.unwrap(), fixture.jobs.recv().await.unwrap()];
        jobs.sort_by_key(|job| job.request.sampling.seed);
        assert_eq!(jobs.each_ref().map(|job| job.request.sampling.seed), [5, 6, 7]);
        let answers = ["a", "bcd", "ef"];
        for index in [1, 2, 0] {
            jobs[index].send_events(jobs[index].build_answer(answers[index])).await;
        }
        let response = response.await;
        let mut events = if is_streamed { read_events(response).await } else { vec![read_json(response).await] };
        assert_eq!(events.pop_if(|event| event == "[DONE]").is_some(), is_streamed);
        let choices = Vec::from_iter(events.iter().flat_map(|event| event["choices"].as_array().unwrap().clone()));
        for (index, answer) in answers.into_iter().enumerate() {
            let parts = Vec::from_iter(choices.iter().filter(|choice| choice["index"] == index).cloned());
            let entries = parts.iter().filter_map(|part| part["logprobs"]["content"].as_array()).flatten().cloned();
            assert_eq!(join_field(&Vec::from_iter(entries), "/token"), answer);
            assert_eq!(join_field(&parts, if is_streamed { "/delta/content" } else { "/message/content" }), answer);
            assert_eq!(join_field(&parts, "/finish_reason"), "stop");
        }
        let usage = &events.last().unwrap()["usage"];
        assert_eq!([&usage["prompt_tokens"], &usage["completion_tokens"]], [jobs[0].request.prompt.len(), 9]);
        assert!(events.iter().all(|event| event["id"] == events[0]["id"] && event["seed"] == 5));
    }
}

#[tokio::test]
async fn error_of_one_choice_ends_the_stream_without_done() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({"n": 2, "stream": true}))).await;
    let other_job = fixture.jobs.recv().await.unwrap();
    job.send_events(job.build_answer("abc")).await;
    let response = response.await;
    other_job.send_events([GenerationEvent::Failed(GenerationError::ChainFailed("lost".to_owned()))]).await;
    let events = read_events(response).await;
    assert!(!events.contains(&json!("[DONE]")) && events.last().unwrap()["error"]["code"] == "chain_failed");
}
