//! What the three chat protocols have in common. `tests/clients` checks their formats with the real SDKs.

use crate::support::CONTEXT_TOKENS;
use crate::{CHAT_PATH, Fixture, MESSAGES_PATH, RESPONSES_PATH, build_chat, read_json};
use layerpool_types::{GenerationEvent, PrefillProgress, SampledToken, WaitReason};
use reqwest::Method;
use serde_json::{Value, json};

/// Each path, a streamed request for it, and the text with which its stream ends cleanly.
fn list_streams() -> [(&'static str, Value, &'static str); 3] {
    let chat = build_chat(json!({"stream": true, "seed": 5}));
    [
        (CHAT_PATH, chat.clone(), "data: [DONE]"),
        (MESSAGES_PATH, chat, "event: message_stop"),
        (RESPONSES_PATH, json!({"input": "Hello", "stream": true, "seed": 5}), "event: response.completed"),
    ]
}

async fn post_json(fixture: &Fixture, path: &str, body: &Value) -> Value {
    read_json(fixture.build_request(Method::POST, path).json(body).send().await.unwrap()).await
}

#[tokio::test]
async fn one_conversation_gives_one_request_in_every_protocol() {
    let schema = json!({"type": "object", "properties": {"a": {"type": "integer"}}});
    let chat = json!({
        "seed": 1, "max_tokens": 9, "user": "ana", "reasoning_effort": "none", "parallel_tool_calls": false,
        "tools": [{"type": "function", "function": {"name": "f", "parameters": schema}}], "tool_choice": "required",
        "messages": [
            {"role": "system", "content": "S"},
            {"role": "user", "content": "Q"},
            {"role": "assistant", "content": "A", "tool_calls": [{"function": {"name": "f", "arguments": "{\"a\":1}"}}]},
            {"role": "tool", "content": "R"},
        ],
    });
    let responses = json!({
        "seed": 1, "max_output_tokens": 9, "user": "ana", "reasoning": {"effort": "none"}, "parallel_tool_calls": false,
        "tools": [{"type": "function", "name": "f", "parameters": schema}], "tool_choice": "required",
        "instructions": "S",
        "input": [
            {"role": "user", "content": [{"type": "input_text", "text": "Q"}]},
            {"type": "reasoning", "summary": [{"type": "summary_text", "text": "T"}]},
            {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "A"}]},
            {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{\"a\":1}"},
            {"type": "function_call_output", "call_id": "1", "output": "R"},
        ],
    });
    let messages = json!({
        "seed": 1, "max_tokens": 9, "metadata": {"user_id": "ana"},
        "tools": [{"name": "f", "input_schema": schema}],
        "tool_choice": {"type": "any", "disable_parallel_tool_use": true},
        "system": [{"type": "text", "text": "S", "cache_control": {"type": "ephemeral"}}],
        "messages": [
            {"role": "user", "content": "Q"},
            {"role": "assistant", "content": [
                {"type": "text", "text": "A"},
                {"type": "tool_use", "id": "1", "name": "f", "input": {"a": 1}},
            ]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", "content": "R"}]},
        ],
    });
    let mut fixture = Fixture::start_server(None).await;
    let expected = fixture.start_job(CHAT_PATH, chat).await.0.request;
    assert!(expected.sampling.grammar.is_some());
    for (path, mut body) in [(RESPONSES_PATH, responses), (MESSAGES_PATH, messages)] {
        assert_eq!(fixture.start_job(path, body.clone()).await.0.request, expected, "{path}");
        body["cache_salt"] = "x".into();
        assert_ne!(fixture.start_job(path, body).await.0.request.cache_scope, expected.cache_scope, "{path}");
    }
}

#[tokio::test]
async fn ollama_translates_to_the_same_request_as_chat_completions() {
    let mut fixture = Fixture::start_server(None).await;
    let options =
        json!({"seed": 1, "temperature": 0.5, "top_k": 3, "repeat_penalty": 1.2, "num_predict": 9, "num_ctx": 2048});
    let tools = json!(["f", "g"].map(|name| json!({"type": "function", "function": {"name": name}})));
    let (system, question) = (json!({"role": "system", "content": "S"}), json!({"role": "user", "content": "Q"}));
    let build_call = |id: Value, name| json!({"id": id, "function": {"name": name, "arguments": {"a": 1}}});
    let history = json!([
        question,
        {"role": "assistant", "reasoning_content": "T", "tool_calls": [build_call("1".into(), "f"), build_call("2".into(), "g")]},
        {"role": "tool", "tool_call_id": "2", "content": "G"},
        {"role": "tool", "tool_call_id": "1", "content": "F"},
    ]);
    let ollama_history = json!([
        question,
        {"role": "assistant", "thinking": "T", "tool_calls": [build_call(Value::Null, "f"), build_call(Value::Null, "g")]},
        {"role": "tool", "tool_name": "g", "content": "G"},
        {"role": "tool", "content": "F"},
    ]);
    for (path, mut body, openai_path, mut openai_body) in [
        (
            "/api/chat",
            json!({"messages": ollama_history, "tools": tools}),
            CHAT_PATH,
            json!({"messages": history, "tools": tools}),
        ),
        (
            "/api/generate",
            json!({"system": "S", "prompt": "Q", "think": false, "format": "json"}),
            CHAT_PATH,
            json!({"messages": [system, question], "enable_thinking": false, "response_format": {"type": "json_object"}}),
        ),
        ("/api/generate", json!({"prompt": "Q", "raw": true}), crate::TEXT_PATH, json!({"prompt": "Q"})),
    ] {
        body["options"] = options.clone();
        for name in ["seed", "temperature", "top_k", "repeat_penalty"] {
            openai_body[name] = options[name].clone();
        }
        openai_body["max_tokens"] = 9.into();
        let (request, expected) = (
            fixture.start_job(path, body).await.0.request,
            fixture.start_job(openai_path, openai_body).await.0.request,
        );
        assert_eq!(request, expected, "{path}");
    }
}

#[tokio::test]
async fn every_stream_has_progress_comments_and_ends_cleanly_only_if_complete() {
    let mut fixture = Fixture::start_server(None).await;
    let progress = PrefillProgress { processed_tokens: 1, prompt_tokens: 9, remaining_seconds: Some(2.5) };
    let failed_token = GenerationEvent::Token(SampledToken { has_grammar_failed: true, ..Default::default() });
    let nan_token = GenerationEvent::Token(SampledToken { has_invalid_logits: true, ..Default::default() });
    for (path, body, clean_end) in list_streams() {
        for (event_count, ending, expected_code) in [
            (9, None, None),
            (0, None, Some("chain_failed")),
            (3, None, Some("chain_failed")),
            (2, Some(&failed_token), Some("invalid_schema")),
            (2, Some(&nan_token), Some("invalid_logits")),
        ] {
            let (job, response) = fixture.start_job(path, body.clone()).await;
            job.send_events([
                GenerationEvent::Prefill(progress),
                GenerationEvent::Waiting(WaitReason::StageUnavailable),
            ])
            .await;
            job.send_events(job.build_answer("abc").into_iter().take(event_count).chain(ending.cloned())).await;
            drop(job);
            let text = response.await.text().await.unwrap();
            let comments = ": seed 5\n\n: prefill {\"done_tokens\":1,\"total_tokens\":9,\"remaining_seconds\":3}\n\n\
                            : waiting {\"reason\":\"stage-unavailable\"}\n\n";
            assert!(text.starts_with(comments), "{text}");
            let mut events = text.lines().filter_map(|line| line.strip_prefix("data: ")?.parse::<Value>().ok());
            let code = events.find_map(|event| event["error"]["code"].as_str().map(str::to_owned));
            assert_eq!((code.as_deref(), text.contains(clean_end)), (expected_code, expected_code.is_none()), "{text}");
        }
    }
}

#[tokio::test]
async fn token_count_equals_that_of_the_context_error() {
    let fixture = Fixture::start_server(None).await;
    let body = json!({"messages": [{"role": "user", "content": "x".repeat(40_000)}]});
    let count = post_json(&fixture, "/v1/messages/count_tokens", &body).await["input_tokens"].take();
    let error = post_json(&fixture, MESSAGES_PATH, &body).await["error"].take();
    assert!(count.as_u64().unwrap() > 40_000);
    assert_eq!([&error["prompt_tokens"], &error["context_tokens"]], [&count, &json!(CONTEXT_TOKENS)]);
}

#[tokio::test]
async fn item_reference_resolves_unless_the_response_was_not_to_be_stored() {
    let mut fixture = Fixture::start_server(None).await;
    for stores in [true, false] {
        let response = fixture.request_answer(RESPONSES_PATH, json!({"input": "Q", "store": stores}), "earlier").await;
        let reference = json!({"type": "item_reference", "id": read_json(response).await["output"][0]["id"]});
        let body = json!({"input": [reference, {"role": "user", "content": "Q"}]});
        match stores {
            true => assert!(fixture.start_job(RESPONSES_PATH, body).await.0.get_prompt_text().contains("earlier")),
            false => assert_eq!(post_json(&fixture, RESPONSES_PATH, &body).await["error"]["code"], "item_not_found"),
        }
    }
}

#[tokio::test]
async fn referenced_reasoning_reaches_the_prompt_or_is_refused() {
    let (backend, jobs) = crate::ScriptedBackend::create_with_metadata(|metadata| {
        metadata.chat_template = Some(
            "{# <think></think> #}{% for m in messages %}{{ m.reasoning_content }}{{ m.content }}{% endfor %}".into(),
        )
    });
    let mut fixture = Fixture::start_with_backend(backend, jobs, None).await;
    for stores in [true, false] {
        let body = json!({"input": "Q", "store": stores});
        let response = fixture.request_answer(RESPONSES_PATH, body, "<think>earlier</think>A").await;
        let item = read_json(response).await["output"][0].take();
        assert_eq!(item["type"], "reasoning");
        // Without it, Vercel's SDK does not send an item that is not stored.
        assert_eq!(item["encrypted_content"].is_string(), !stores);
        let mut body = json!({"input": [
            {"role": "user", "content": "Q"},
            {"type": "item_reference", "id": item["id"]},
            {"type": "function_call", "call_id": "a", "name": "find", "arguments": "{}"},
            {"type": "function_call_output", "call_id": "a", "output": "R"},
        ]});
        if stores {
            assert!(fixture.start_job(RESPONSES_PATH, body).await.0.get_prompt_text().contains("earlier"));
        } else {
            let mut whole_body = body.clone();
            whole_body["input"][1] = item;
            assert!(fixture.start_job(RESPONSES_PATH, whole_body).await.0.get_prompt_text().contains("earlier"));
            // The item is resolved first. This parameter makes the request fail even if that succeeds.
            body["max_output_tokens"] = "invalid".into();
            assert_eq!(post_json(&fixture, RESPONSES_PATH, &body).await["error"]["code"], "item_not_found");
        }
    }
}

#[tokio::test]
async fn item_reference_resolves_only_in_its_cache_scope() {
    let mut fixture = Fixture::start_server(None).await;
    for label in ["user", "safety_identifier", "cache_salt"] {
        let response = fixture.request_answer(RESPONSES_PATH, json!({"input": "Q", label: "ana"}), "earlier").await;
        let reference = json!({"type": "item_reference", "id": read_json(response).await["output"][0]["id"]});
        let build_body = |name| json!({"input": [reference, {"role": "user", "content": "Q"}], label: name});
        assert!(fixture.start_job(RESPONSES_PATH, build_body("ana")).await.0.get_prompt_text().contains("earlier"));
        let mut body = build_body("ben");
        // The item is resolved first. This parameter makes the request fail even if that succeeds.
        body["max_output_tokens"] = "invalid".into();
        assert_eq!(post_json(&fixture, RESPONSES_PATH, &body).await["error"]["code"], "item_not_found", "{label}");
    }
}

#[tokio::test]
async fn user_and_metadata_user_id_both_divide_the_cache_scope() {
    let (mut fixture, mut scopes) = (Fixture::start_server(None).await, std::collections::HashSet::new());
    let label_pairs = [("ana", "app"), ("ben", "app"), ("ana", "other"), ("an", "aapp")];
    for (user, user_id) in label_pairs {
        let body = build_chat(json!({"max_tokens": 1, "user": user, "metadata": {"user_id": user_id}}));
        scopes.insert(fixture.start_job(MESSAGES_PATH, body).await.0.request.cache_scope);
    }
    assert_eq!(scopes.len(), label_pairs.len());
}

#[tokio::test]
async fn conversations_of_one_claude_code_device_have_one_cache_scope() {
    let mut fixture = Fixture::start_server(None).await;
    type UserIdFormat = fn(String, &str) -> String;
    let formats: [(UserIdFormat, bool); 4] = [
        (|device, session| json!({"device_id": device, "account_uuid": "", "session_id": session}).to_string(), true),
        (|device, session| format!("user_{device}_account__session_{session}"), true),
        // Without a device, the session may be all that identifies a person.
        (|device, session| json!({"device_id": "", "app": device, "session_id": session}).to_string(), false),
        (|device, session| format!("user_{device}_session_{session}"), false),
    ];
    for (format_user_id, ignores_session) in formats {
        let mut scopes = Vec::new();
        for (device, session) in [("a", "1"), ("a", "2"), ("b", "1")] {
            let metadata = json!({"user_id": format_user_id(device.repeat(64), session)});
            let body = build_chat(json!({"max_tokens": 1, "metadata": metadata}));
            scopes.push(fixture.start_job(MESSAGES_PATH, body).await.0.request.cache_scope);
        }
        assert_eq!((scopes[0] == scopes[1], scopes[0] == scopes[2]), (ignores_session, false));
    }
}

#[tokio::test]
async fn impossible_unsupported_and_huge_schemas_are_refused() {
    let fixture = Fixture::start_server(None).await;
    for schema in [
        json!({"type": "integer", "minimum": 5, "maximum": 4}),
        json!({"type": "object", "properties": {"a": false}, "required": ["a"]}),
        json!({"enum": []}),
        json!({"type": "array", "uniqueItems": true}),
        json!({"type": "string", "pattern": "("}),
        json!({"type": "string", "pattern": "a?".repeat(2000)}),
        json!({"properties": (0..1001).map(|index| (index.to_string(), true)).collect::<Value>()}),
        json!({"$ref": "#"}),
        json!({"type": "object", "properties": {"next": {"$ref": "#"}}, "required": ["next"]}),
        json!({"$ref": "#/$defs/absent"}),
        // llguidance panics while it shortens this value for its message.
        json!({"type": "integer", "minimum": "é".repeat(99)}),
        json!({"enum": (0..100_000).collect::<Value>()}),
    ] {
        // Without `strict`, an unsupported keyword is ignored.
        let is_ignorable = schema["uniqueItems"] == true || schema["pattern"] == "(";
        for is_strict in [Some(true), None].into_iter().filter(|is_strict| is_strict.is_some() || !is_ignorable) {
            let body = build_chat(
                json!({"response_format": {"type": "json_schema", "json_schema": {"schema": schema, "strict": is_strict}}}),
            );
            let response =
                tokio::time::timeout(std::time::Duration::from_secs(20), post_json(&fixture, CHAT_PATH, &body));
            let error = response.await.unwrap_or_else(|_| panic!("{schema} was accepted"))["error"].take();
            assert_eq!([&error["code"], &error["param"]], ["invalid_schema", "response_format"], "{error}");
        }
    }
}

#[tokio::test]
async fn errors_have_their_protocols_shape_and_every_response_a_request_id() {
    let fixture = Fixture::start_server(None).await;
    let mut request_ids = std::collections::HashSet::new();
    for (path, header_name, expected_types) in [
        ("/v1/messages/batches", "accept", json!(["error", "not_found_error"])),
        ("/v1/models/other", "anthropic-version", json!(["error", "not_found_error"])),
        ("/v1/models/other", "accept", json!([null, "invalid_request_error"])),
    ] {
        let response =
            fixture.build_request(reqwest::Method::GET, path).header(header_name, "*/*").send().await.unwrap();
        assert_eq!(response.headers()["request-id"], response.headers()["x-request-id"]);
        assert!(request_ids.insert(response.headers()["request-id"].clone()));
        let body = read_json(response).await;
        assert_eq!(json!([body["type"], body["error"]["type"]]), expected_types, "{path}");
    }
}
