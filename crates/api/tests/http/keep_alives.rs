//! No protocol is silent for as long as common clients and proxies wait.

use crate::streams::advance_clock;
use crate::{CHAT_PATH, Fixture, MESSAGES_PATH, RESPONSES_PATH, TEXT_PATH, build_chat, read_json};
use layerpool_types::{GenerationError, GenerationEvent, PrefillProgress, WaitReason};
use reqwest::Response;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

const CALL: &str = r#"<tool_call>{"name": "f", "arguments": {"text": "a long argument"}}</tool_call>"#;
/// Less than the keep-alive interval, so that only an advance of the clock makes one due.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

fn list_bodies(is_streamed: bool) -> [(&'static str, Value); 4] {
    let mut bodies = [
        (CHAT_PATH, build_chat(json!({"tools": [{"type": "function", "function": {"name": "f"}}]}))),
        (TEXT_PATH, json!({"prompt": "Q", "max_tokens": 200})),
        (RESPONSES_PATH, json!({"input": "Q", "tools": [{"type": "function", "name": "f"}]})),
        (MESSAGES_PATH, build_chat(json!({"max_tokens": 200, "tools": [{"name": "f", "input_schema": {}}]}))),
    ];
    bodies.iter_mut().for_each(|(_, body)| body["stream"] = is_streamed.into());
    bodies
}

/// Returns what `response` sends until it is silent.
async fn read_available_text(response: &mut Response) -> String {
    let mut text = String::new();
    let get_timeout = |text: &str| if text.is_empty() { READ_TIMEOUT } else { Duration::from_millis(200) };
    while let Ok(chunk) = timeout(get_timeout(&text), response.chunk()).await
        && let Some(chunk) = chunk.unwrap()
    {
        text += str::from_utf8(&chunk).unwrap();
    }
    text
}

fn has_event_other_than_ping(text: &str) -> bool {
    text.lines().any(|line| line.starts_with("data: {") && !line.contains(r#""type":"ping""#))
}

#[tokio::test]
async fn every_stream_has_an_event_during_a_long_prefill_and_one_start() {
    let mut fixture = Fixture::start_server(None).await;
    let progress = PrefillProgress { processed_tokens: 1, prompt_tokens: 9, remaining_seconds: None };
    let start_markers = [r#""role":"assistant""#, "[DONE]", "event: response.created", "event: message_start"];
    for ((path, body), start_marker) in list_bodies(true).into_iter().zip(start_markers) {
        let (job, response) = fixture.start_job(path, body).await;
        job.send_events([GenerationEvent::Prefill(progress)]).await;
        let (mut response, mut text) = (response.await, String::new());
        assert!(!has_event_other_than_ping(&read_available_text(&mut response).await), "{path}");
        for _ in 0..2 {
            advance_clock(Duration::from_secs(100)).await;
            let new_text = read_available_text(&mut response).await;
            assert!(has_event_other_than_ping(&new_text), "{path}: {new_text}");
            text += &new_text;
        }
        job.send_events(job.build_answer("late")).await;
        let rest = response.text().await.unwrap();
        assert!(rest.contains("epoch-7"), "{path}: {rest}");
        assert_eq!((text + &rest).matches(start_marker).count(), 1, "{path}");
    }
}

#[tokio::test]
async fn every_chat_stream_has_an_event_during_a_long_call() {
    let mut fixture = Fixture::start_server(None).await;
    for (path, body) in list_bodies(true).into_iter().filter(|(path, _)| *path != TEXT_PATH) {
        for prefix in ["", "Text. ", CALL] {
            let (job, response) = fixture.start_job(path, body.clone()).await;
            let mut events = job.build_answer(&format!("{prefix}{CALL}"));
            let last_events = events.split_off(events.len() - 25);
            job.send_events(events).await;
            let mut response = response.await;
            read_available_text(&mut response).await;
            advance_clock(Duration::from_secs(10)).await;
            let text = read_available_text(&mut response).await;
            assert!(has_event_other_than_ping(&text), "{path} after {prefix:?}: {text}");
            job.send_events(last_events).await;
            assert!(response.text().await.unwrap().contains("a long argument"));
        }
    }
}

#[tokio::test]
async fn ollama_stream_has_empty_responses_instead_of_comments_and_keeps_the_digits_of_a_call() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"tools": [{"type": "function", "function": {"name": "f"}}]}));
    let (job, response) = fixture.start_job("/api/chat", body).await;
    job.send_events([GenerationEvent::Queued { position: 9 }]).await;
    advance_clock(Duration::from_secs(10)).await;
    let mut response = timeout(READ_TIMEOUT, response).await.unwrap();
    let heartbeat: Value = read_available_text(&mut response).await.parse().unwrap();
    assert_eq!((&heartbeat["message"]["content"], &heartbeat["done"]), (&json!(""), &json!(false)));
    job.send_events(
        job.build_answer(
            r#"<tool_call>{"name": "f", "arguments": {"id": 123456789012345678901234567890}}</tool_call>"#,
        ),
    )
    .await;
    let text = response.text().await.unwrap();
    assert!(text.contains(r#""arguments":{"id":123456789012345678901234567890}"#), "{text}");
    assert_eq!(text.lines().map(|line| line.parse::<Value>().unwrap()).next_back().unwrap()["done_reason"], "stop");
}

#[tokio::test]
async fn omitted_reasoning_does_not_postpone_the_keep_alive() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"stream": true, "thinking": {"type": "adaptive", "display": "omitted"}}));
    let (job, response) = fixture.start_job(MESSAGES_PATH, body).await;
    let mut events = job.build_answer(&format!("<think>{}</think>", "secret".repeat(10))).into_iter();
    job.send_events(events.by_ref().take(20)).await;
    let mut response = response.await;
    read_available_text(&mut response).await;
    for _ in 0..3 {
        job.send_events(events.next()).await;
        advance_clock(Duration::from_secs(4)).await;
    }
    let text = read_available_text(&mut response).await;
    assert!(text.contains(r#""thinking":"""#) && !text.contains("secret"), "{text}");
}

#[tokio::test]
async fn whole_response_that_progresses_has_its_status_line_within_a_minute() {
    let mut fixture = Fixture::start_server(None).await;
    for (path, body) in list_bodies(false) {
        let (job, response) = fixture.start_job(path, body).await;
        job.send_events([GenerationEvent::Queued { position: 9 }]).await;
        advance_clock(Duration::from_secs(50)).await;
        let response = timeout(READ_TIMEOUT, response).await.unwrap();
        assert_eq!(
            (response.status().as_u16(), &response.headers()["x-accel-buffering"]),
            (200, &"no".parse().unwrap())
        );
        job.send_events(job.build_answer("late")).await;
        assert!(read_json(response).await.to_string().contains("\"late\""), "{path}");
    }
}

#[tokio::test]
async fn whole_response_that_waits_for_an_absent_machine_keeps_its_error_status() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({}))).await;
    job.send_events([GenerationEvent::Queued { position: 0 }, GenerationEvent::Waiting(WaitReason::StageUnavailable)])
        .await;
    advance_clock(Duration::from_secs(200)).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    job.send_events([GenerationEvent::Failed(GenerationError::ChainFailed("lost".into()))]).await;
    assert_eq!(response.await.status(), 503);
}

#[tokio::test]
async fn late_failure_of_a_whole_response_sends_its_error_and_breaks_the_body() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({"seed": 11}))).await;
    job.send_events([GenerationEvent::Queued { position: 0 }]).await;
    advance_clock(Duration::from_secs(50)).await;
    let (mut response, mut bytes) = (response.await, Vec::new());
    job.send_events([GenerationEvent::Failed(GenerationError::ChainFailed("lost".into()))]).await;
    while let Ok(chunk) = response.chunk().await {
        bytes.extend(chunk.expect("the body must not end cleanly"));
    }
    let error = &serde_json::from_slice::<Value>(&bytes).unwrap()["error"];
    assert_eq!((&error["code"], &error["seed"]), (&json!("chain_failed"), &json!(11)));
}

#[tokio::test]
async fn python_sdk_without_a_proxy_gets_interim_responses_and_the_status_of_a_late_failure() {
    let mut fixture = Fixture::start_server(None).await;
    for (headers, expected_statuses) in [
        ("connection: keep-alive\r\n", &["102", "102", "503"][..]),
        ("connection: keep-alive\r\nvia: 1.1 proxy\r\n", &["200"]),
        ("", &["200"]),
    ] {
        let (address, body) = (fixture.server.get_address(), build_chat(json!({})).to_string());
        let head = format!("POST {CHAT_PATH} HTTP/1.1\r\nhost: {address}\r\nx-stainless-lang: python\r\n{headers}");
        let request = format!("{head}content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut socket = BufReader::new(TcpStream::connect(address).await.unwrap());
        socket.write_all(request.as_bytes()).await.unwrap();
        let (job, mut lines) = (timeout(READ_TIMEOUT, fixture.jobs.recv()).await.unwrap().unwrap(), socket.lines());
        job.send_events([GenerationEvent::Queued { position: 0 }]).await;
        for (index, expected_status) in expected_statuses.iter().enumerate() {
            match index {
                0 => advance_clock(Duration::from_secs(50)).await,
                1 => advance_clock(Duration::from_secs(10)).await,
                _ => job.send_events([GenerationEvent::Failed(GenerationError::ChainFailed("lost".into()))]).await,
            }
            let line = timeout(READ_TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
            assert!(line.starts_with(&format!("HTTP/1.1 {expected_status} ")), "{headers}: {line}");
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        }
    }
}
