//! Every text of a history reaches the prompt apart from its neighbours, in every protocol.

use crate::{CHAT_PATH, Fixture, MESSAGES_PATH, RESPONSES_PATH, build_chat, read_json};
use reqwest::Method;
use serde_json::{Value, json};

async fn render_prompt(path: &str, body: Value) -> String {
    Fixture::start_server(None).await.start_job(path, body).await.0.get_prompt_text()
}

fn build_message(role: &str, content: impl Into<Value>) -> Value {
    json!({"role": role, "content": content.into()})
}

#[tokio::test]
async fn assistant_messages_are_joined_only_where_they_are_continued() {
    let (question, parts) = (build_message("user", "Q"), ["12", "3"].map(|text| build_message("assistant", text)));
    for (path, name) in [(RESPONSES_PATH, "input"), (MESSAGES_PATH, "messages")] {
        for (body, is_joined) in [
            (json!({name: [question, parts[0], parts[1], question]}), false),
            (json!({name: [question, parts[0], parts[1]], "continue_final_message": false}), false),
            (json!({name: [question, parts[0], parts[1]]}), true),
        ] {
            let prompt = render_prompt(path, body).await;
            assert!(prompt.contains("12") && prompt.contains('3') && prompt.contains("123") == is_joined, "{prompt}");
        }
    }
}

#[tokio::test]
async fn completed_final_message_is_not_continued_by_default() {
    for (status, switch, is_continued) in
        [("completed", None, false), ("completed", Some(true), true), ("incomplete", None, true)]
    {
        let answer = json!({"role": "assistant", "content": "A", "status": status});
        let body = json!({"input": [build_message("user", "Q"), answer], "continue_final_message": switch});
        assert_eq!(render_prompt(RESPONSES_PATH, body).await.ends_with('A'), is_continued, "{status}");
    }
}

#[tokio::test]
async fn message_with_a_call_and_the_start_of_another_is_continued() {
    let (fragment, question) = ("<tool_call>\n{\"name\": \"g", build_message("user", "Q"));
    let mut answer = build_message("assistant", fragment);
    answer["tool_calls"] = json!([{"function": {"name": "f", "arguments": "{}"}}]);
    let blocks = json!([{"type": "tool_use", "name": "f", "input": {}}, {"type": "text", "text": fragment}]);
    let call = json!({"type": "function_call", "name": "f", "arguments": "{}", "status": "completed"});
    let item = json!({"role": "assistant", "content": fragment, "status": "incomplete"});
    for (path, body) in [
        (CHAT_PATH, json!({"messages": [question, answer]})),
        (MESSAGES_PATH, json!({"messages": [question, build_message("assistant", blocks)]})),
        (RESPONSES_PATH, json!({"input": [question, call, item]})),
    ] {
        let prompt = render_prompt(path, body).await;
        assert!(prompt.ends_with(&format!("\"f\", \"arguments\": {{}}}}\n</tool_call>{fragment}")), "{prompt}");
    }
}

#[tokio::test]
async fn record_in_a_result_keeps_its_fields() {
    for record in [
        json!({"type": "image", "name": "KEPT", "image_url": "/hero.png"}),
        json!({"type": "image_url", "image_url": {"url": "https://example.com/KEPT.png"}}),
        json!({"type": "file", "file_id": "KEPT"}),
        json!({"type": "document", "source": {"url": "https://example.com"}, "text": "KEPT"}),
        json!({"type": "audio", "mimeType": "audio/wav", "data": "BINARY".repeat(50), "transcript": "KEPT"}),
        json!({"type": "resource", "resource": {"uri": "file:///KEPT", "blob": "BINARY".repeat(50)}}),
    ] {
        let prompt = render_prompt(CHAT_PATH, json!({"messages": [build_message("tool", json!([record]))]})).await;
        assert!(prompt.contains("KEPT") && !prompt.contains("BINARY"), "{prompt}");
    }
}

#[tokio::test]
async fn result_keeps_its_digits_and_the_url_of_a_file_that_is_read() {
    const NUMBER: &str = "123456789012345678901234567890";
    let (record, text) = (json!({"id": "NUMBER"}), json!({"type": "text", "text": "A"}));
    let file =
        json!({"type": "file", "filename": "a.txt", "file_data": "SGVsbG8=", "url": format!("https://a/{NUMBER}")});
    for result in [json!(["NUMBER"]), json!([text, record]), record, json!([file])] {
        let block = json!({"type": "tool_result", "tool_use_id": "a", "content": result});
        for (path, body) in [
            (CHAT_PATH, json!({"messages": [build_message("tool", result.clone())]})),
            (MESSAGES_PATH, json!({"messages": [build_message("user", json!([block]))]})),
            (RESPONSES_PATH, json!({"input": [{"type": "function_call_output", "output": result}]})),
        ] {
            let (mut fixture, body) =
                (Fixture::start_server(None).await, body.to_string().replace("\"NUMBER\"", NUMBER));
            let request = fixture.build_request(Method::POST, path).header("content-type", "application/json");
            let prompt = tokio::select! {
                job = fixture.jobs.recv() => job.unwrap().get_prompt_text(),
                response = request.body(body).send() => panic!("{path}: {:?}", response.unwrap().text().await),
            };
            assert!(
                prompt.contains(NUMBER) && !prompt.contains("SGVsbG8=") && !prompt.contains("\"text\""),
                "{prompt}"
            );
        }
    }
}

#[tokio::test]
async fn message_between_codex_agents_reaches_the_prompt() {
    let parts =
        json!([{"type": "input_text", "text": "Task:"}, {"type": "encrypted_content", "encrypted_content": "Count."}]);
    let prompt = render_prompt(RESPONSES_PATH, json!({"input": [{"type": "agent_message", "content": parts}]})).await;
    assert!(prompt.contains("user\nTask:\nCount."), "{prompt}");
}

#[tokio::test]
async fn item_of_a_stopped_stream_can_be_referenced() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, response) = fixture.start_job(RESPONSES_PATH, json!({"input": "Q", "stream": true})).await;
    job.send_events(job.build_answer("PARTIAL.").into_iter().take(8)).await;
    let (mut response, mut events) = (response.await, String::new());
    while !events.contains("\"delta\":\"L\"") {
        events += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    drop(response);
    job.events.closed().await;
    let id = events.split_once("\"item_id\":\"").unwrap().1.split('"').next().unwrap();
    let body = json!({"input": [{"type": "item_reference", "id": id}, build_message("user", "R")]});
    let build_probe =
        || fixture.build_request(Method::POST, RESPONSES_PATH).json(&json!({"input": body["input"], "n": 2}));
    // The encoder is dropped after the job. A request with `n` is refused for that parameter once the item is there.
    let wait_for_item = async {
        while read_json(build_probe().send().await.unwrap()).await["error"]["code"] == "item_not_found" {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(20), wait_for_item).await.unwrap();
    assert!(fixture.start_job(RESPONSES_PATH, body).await.0.get_prompt_text().contains("assistant\nPARTIAL<"));
}

#[tokio::test]
async fn omitted_reasoning_is_not_returned_and_reaches_the_next_prompt() {
    let suffix = "{# </think> #}{% for m in messages %}{{ m.reasoning_content }}{% endfor %}";
    let (backend, jobs) = crate::ScriptedBackend::create_with_metadata(|metadata| {
        metadata.chat_template.as_mut().unwrap().push_str(suffix)
    });
    let mut fixture = Fixture::start_with_backend(backend, jobs, None).await;
    let mut body = build_chat(json!({"thinking": {"type": "adaptive", "display": "omitted"}, "stream": true}));
    let events = fixture.request_answer(MESSAGES_PATH, body.clone(), "<think>Ü</think>A").await.text().await.unwrap();
    assert!(events.contains("signature_delta") && !events.contains('Ü'), "{events}");
    body["stream"] = false.into();
    let blocks =
        read_json(fixture.request_answer(MESSAGES_PATH, body, "<think>Ü</think>A").await).await["content"].take();
    assert_eq!(blocks[0]["thinking"], "");
    let body = json!({"messages": [build_message("assistant", blocks), build_message("user", "R")]});
    assert!(fixture.start_job(MESSAGES_PATH, body).await.0.get_prompt_text().contains('Ü'));
}

#[tokio::test]
async fn response_schema_is_strict_only_on_request() {
    let mut fixture = Fixture::start_server(None).await;
    let format = json!({"type": "json_schema", "schema": {"type": "array", "uniqueItems": true}});
    for (path, body) in [
        (CHAT_PATH, build_chat(json!({"response_format": format}))),
        (RESPONSES_PATH, json!({"input": "Q", "text": {"format": format}})),
    ] {
        assert!(fixture.start_job(path, body).await.0.request.sampling.grammar.is_some());
    }
}

#[tokio::test]
async fn half_of_an_emoji_in_a_text_document_becomes_a_replacement_character() {
    let mut fixture = Fixture::start_server(None).await;
    let part = r#"{"type": "document", "title": "b\ud83d", "source": {"type": "text", "data": "a\ud83d"}}"#;
    let body = format!(r#"{{"messages": [{{"role": "user", "content": [{part}]}}]}}"#);
    let mut response = tokio::spawn(fixture.build_request(Method::POST, MESSAGES_PATH).body(body).send());
    let prompt = tokio::select! {
        job = fixture.jobs.recv() => job.unwrap().get_prompt_text(),
        response = &mut response => panic!("refused: {response:?}"),
    };
    assert!(prompt.contains("a\u{fffd}") && prompt.contains("b\u{fffd}"), "{prompt}");
}

#[tokio::test]
async fn document_in_a_result_keeps_the_other_fields_of_its_source() {
    let text = json!({"type": "text", "data": "Oak"});
    for record in [
        json!({"type": "document", "source": {"type": "text", "data": "Oak", "author": "KEPT"}}),
        json!({"type": "document", "source": {"type": "text", "data": "Oak", "content": "KEPT"}}),
        json!({"type": "document", "source": {"type": "base64", "data": "T2Fr", "url": "s3://KEPT"}}),
        json!({"type": "document", "source": {"type": "content", "content": [{"text": "Oak", "page": "KEPT"}]}}),
        json!({"type": "document", "source": text, "filename": "KEPT"}),
        json!({"type": "document", "source": text, "context": {"page": "KEPT"}}),
        json!({"type": "file", "file": {"file_data": "T2Fr", "filename": "a"}, "title": "KEPT"}),
        json!({"type": "file", "file_data": "T2Fr", "filename": "KEPT", "data": "Pine"}),
        json!({"type": "audio", "source": {"data": "T2Fr".repeat(99), "type": "base64", "text": "Oak KEPT"}}),
    ] {
        let prompt = render_prompt(CHAT_PATH, json!({"messages": [build_message("tool", json!([record]))]})).await;
        assert_eq!(["KEPT", "Oak", "T2Fr"].map(|text| prompt.matches(text).count()), [1, 1, 0], "{prompt}");
    }
}

#[tokio::test]
async fn reply_that_is_cut_directly_after_a_call_is_continued() {
    let (question, fragment) = (build_message("user", "Q"), "<tool_call>\n{\"name\": \"f");
    let message = json!({"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": "{}"}}]});
    let blocks = build_message("assistant", json!([{"type": "tool_use", "name": "f", "input": {}}]));
    let item = json!({"type": "function_call", "name": "f", "arguments": "{}", "status": "completed"});
    let first_part = json!({"role": "assistant", "content": fragment, "status": "incomplete"});
    for (path, name, answer) in
        [(CHAT_PATH, "messages", message), (MESSAGES_PATH, "messages", blocks), (RESPONSES_PATH, "input", item)]
    {
        for messages in [json!([question, answer]), json!([question, first_part, answer])] {
            let prompt = render_prompt(path, json!({name: messages})).await;
            assert!(
                prompt.ends_with(&format!("assistant\n{fragment}\", \"arguments\": {{}}}}\n</tool_call>")),
                "{prompt}"
            );
        }
    }
}

/// `supports_thinking` and `thinks_by_default` of a model with the first template of Qwen3-Instruct-2507.
async fn fetch_thinking_flags(model_name: &str) -> [Option<Value>; 2] {
    let (backend, jobs) = crate::ScriptedBackend::create_with_metadata(|metadata| {
        metadata.header.name = model_name.into();
        metadata.chat_template = Some("{% set last_query_index = 0 %}{# <think></think> #}a".into())
    });
    let fixture = Fixture::start_with_backend(backend, jobs, None).await;
    let models = read_json(fixture.build_request(Method::GET, "/v1/models").send().await.unwrap()).await;
    ["supports_thinking", "thinks_by_default"].map(|key| models["data"][0].get(key).cloned())
}

#[tokio::test]
async fn model_with_the_first_instruct_template_of_qwen3_has_unknown_thinking() {
    assert_eq!(fetch_thinking_flags("fine-tune").await, [Some(Value::Null), Some(Value::Null)]);
}

#[tokio::test]
#[should_panic(expected = "known bug instruct-template-counted-as-reasoning")]
async fn published_instruct_model_of_qwen3_reports_that_it_does_not_think() {
    let flags = fetch_thinking_flags("Qwen/Qwen3-235B-A22B-Instruct-2507").await;
    assert_eq!(flags, [Some(json!(false)), Some(json!(false))], "known bug instruct-template-counted-as-reasoning");
}

#[tokio::test]
async fn reasoning_effort_turns_thinking_on_in_openais_protocols() {
    let (backend, jobs) = crate::ScriptedBackend::create_with_metadata(|metadata| {
        metadata.chat_template = Some("{{ messages[0].content }}{{ '<think>' if thinking else '</think>' }}".into())
    });
    let mut fixture = Fixture::start_with_backend(backend, jobs, None).await;
    for (path, body, expected) in [
        (CHAT_PATH, build_chat(json!({})), false),
        (CHAT_PATH, build_chat(json!({"reasoning_effort": "high"})), true),
        (CHAT_PATH, build_chat(json!({"reasoning_effort": "high", "enable_thinking": false})), false),
        (RESPONSES_PATH, json!({"input": "Q", "reasoning": {"effort": "low"}}), true),
        (MESSAGES_PATH, build_chat(json!({"output_config": {"effort": "high"}})), false),
    ] {
        let prompt = fixture.start_job(path, body.clone()).await.0.get_prompt_text();
        assert_eq!(prompt.ends_with("<think>"), expected, "{body} gave {prompt}");
    }
}
