//! Requests that wait or arrive while the model changes.

use crate::support::{Job, ScriptedBackend};
use crate::{CHAT_PATH, Fixture, TEXT_PATH, build_chat, read_json};
use layerpool_api::ServedModel;
use layerpool_model::{ModelMetadata, SyntheticSpec};
use layerpool_types::{ContentHash, GenerationError, GenerationEvent};
use serde_json::json;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CONTEXT_TOKENS: u32 = 100;

async fn start_fixture() -> (Fixture, Arc<ScriptedBackend>) {
    let (backend, jobs) = ScriptedBackend::create_with_job_queue();
    (Fixture::start_with_backend(backend.clone(), jobs, None).await, backend)
}

/// The backend's first model has `hash_byte` 0.
fn replace_model(backend: &ScriptedBackend, hash_byte: u8, edit_metadata: impl FnOnce(&mut ModelMetadata)) {
    let mut metadata = SyntheticSpec::build_small("llama").open_model().unwrap().get_metadata().clone();
    metadata.header.name = "second".into();
    metadata.chat_template = Some("New: {{ messages[0].content }}".into());
    edit_metadata(&mut metadata);
    let model = ServedModel::new(ContentHash([hash_byte; 32]), &metadata, CONTEXT_TOKENS).unwrap();
    backend.model.send_replace(Some(Arc::new(model)));
}

async fn report_model_change(job: &Job) {
    let events = [GenerationEvent::Queued { position: 1 }, GenerationEvent::Failed(GenerationError::ModelChanged)];
    job.send_events(events).await;
}

#[tokio::test]
async fn waiting_request_is_submitted_again_after_a_change_of_model() {
    for is_streamed in [false, true] {
        let (mut fixture, backend) = start_fixture().await;
        let (earlier_job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({"stream": is_streamed}))).await;
        report_model_change(&earlier_job).await;
        replace_model(&backend, 1, |_| {});
        let mut text = tokio::spawn(async { response.await.text().await.unwrap() });
        let job = tokio::select! {
            job = fixture.jobs.recv() => job.unwrap(),
            text = &mut text => panic!("{text:?}"),
        };
        assert!(job.get_prompt_text().ends_with("New: Hello"), "{}", job.get_prompt_text());
        assert_eq!(job.request.sampling.seed, earlier_job.request.sampling.seed);
        assert_eq!(job.request.prompt.len() as u32 + job.request.max_tokens, CONTEXT_TOKENS);
        job.send_events(job.build_answer("Z")).await;
        let text = text.await.unwrap();
        assert!(text.contains(r#""content":"Z""#) && text.contains(r#""model":"second""#), "{text}");
    }
}

#[tokio::test]
async fn request_that_is_invalid_for_the_new_model_fails() {
    for (body, expected_code) in [
        (json!({"prompt": [1, 2]}), "model_changed"),
        (json!({"prompt": "a", "logit_bias": {"1": 5}}), "model_changed"),
        (json!({"prompt": "a1".repeat(CONTEXT_TOKENS as usize)}), "context_length_exceeded"),
    ] {
        let (mut fixture, backend) = start_fixture().await;
        let (job, response) = fixture.start_job(TEXT_PATH, body).await;
        replace_model(&backend, 1, |_| {});
        report_model_change(&job).await;
        assert_eq!(read_json(response.await).await["error"]["code"], expected_code);
    }
}

#[tokio::test]
async fn started_request_is_not_submitted_again() {
    let (mut fixture, _backend) = start_fixture().await;
    let (job, response) = fixture.start_job(CHAT_PATH, build_chat(json!({}))).await;
    job.send_events(job.build_answer("ab").into_iter().take(2)).await;
    job.send_events([GenerationEvent::Failed(GenerationError::ModelChanged)]).await;
    assert_eq!(read_json(response.await).await["error"]["code"], "model_changed");
}

#[tokio::test]
async fn new_request_waits_for_the_tokenizer() {
    let (mut fixture, backend) = start_fixture().await;
    backend.model.send_replace(None);
    tokio::spawn(async move {
        while backend.model.receiver_count() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        replace_model(&backend, 1, |_| {});
    });
    let response = fixture.request_answer(CHAT_PATH, build_chat(json!({})), "Z").await;
    assert_eq!(read_json(response).await["model"], "second");
}

#[tokio::test]
async fn request_waits_for_a_tokenizer_that_changes_during_its_upload() {
    let (mut fixture, backend) = start_fixture().await;
    let (mut stream, body) = (TcpStream::connect(fixture.server.get_address()).await.unwrap(), r#"{"prompt": "a"}"#);
    let head = format!(
        "POST {TEXT_PATH} HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    backend.model.send_replace(None);
    stream.write_all(body.as_bytes()).await.unwrap();
    let receive_job = async {
        while backend.model.receiver_count() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        replace_model(&backend, 1, |_| {});
        fixture.jobs.recv().await.unwrap()
    };
    let job = tokio::select! {
        job = receive_job => job,
        _ = stream.read_u8() => panic!("the request was refused"),
    };
    assert_eq!(job.request.resolved_name.unwrap().binding.key.hash, ContentHash([1; 32]));
}
