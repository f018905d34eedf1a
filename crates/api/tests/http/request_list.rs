//! `GET /cluster/requests`.

use crate::{CHAT_PATH, Fixture, build_chat, read_json};
use layerpool_types::{GenerationEvent, WaitReason};
use reqwest::Method;
use serde_json::{Value, json};
use std::time::Duration;

async fn wait_for_request(fixture: &Fixture, is_expected: impl Fn(&Value) -> bool) -> Value {
    let poll_list = async {
        loop {
            let list = read_json(fixture.build_request(Method::GET, "/cluster/requests").send().await.unwrap()).await;
            if is_expected(&list["requests"][0]) {
                return list;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll_list).await.unwrap()
}

#[tokio::test]
async fn waiting_request_has_no_speed() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, _response) = fixture.start_job(CHAT_PATH, build_chat(json!({"stream": true}))).await;
    job.send_events(job.build_answer("abcdef").into_iter().take(4)).await;
    wait_for_request(&fixture, |request| request["tokens_per_second"].as_f64() > Some(0.0)).await;
    job.send_events([GenerationEvent::Waiting(WaitReason::StageUnavailable)]).await;
    let list = wait_for_request(&fixture, |request| request["state"] == "waiting").await;
    assert_eq!((&list["tokens_per_second"], &list["requests"][0]["tokens_per_second"]), (&json!(0.0), &Value::Null));
}
