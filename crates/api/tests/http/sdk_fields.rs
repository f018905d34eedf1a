//! The fields of OpenAI's and Anthropic's SDKs have the effect that their types document.

use crate::support::CONTEXT_TOKENS;
use crate::{CHAT_PATH, Fixture, MESSAGES_PATH, RESPONSES_PATH, build_chat, read_json};
use reqwest::Method;
use serde_json::{Value, json};

async fn render_prompt(path: &str, body: Value) -> String {
    Fixture::start_server(None).await.start_job(path, body).await.0.get_prompt_text()
}

async fn request_json(path: &str, body: Value, answer: &str) -> Value {
    let mut fixture = Fixture::start_server(None).await;
    read_json(fixture.request_answer(path, body, answer).await).await
}

fn build_message(role: &str, content: impl Into<Value>) -> Value {
    json!({"role": role, "content": content.into()})
}

fn write_call(name: &str, arguments: &str) -> String {
    format!(r#"<tool_call>{{"name": "{name}", "arguments": {arguments}}}</tool_call>"#)
}

#[tokio::test]
async fn model_sees_the_status_of_a_result() {
    for (status, expected) in
        [("completed", "tool\nR<"), ("failed", "tool\nError: R<"), ("running", "tool\nStill running: R<")]
    {
        let result = json!([{"type": "tool_result", "tool_use_id": "a", "content": "R", "status": status}]);
        let prompt = render_prompt(MESSAGES_PATH, json!({"messages": [build_message("user", result)]})).await;
        assert!(prompt.contains(expected), "{prompt}");
    }
    for (status, expected) in
        [("completed", "tool\nR<"), ("incomplete", "tool\nIncomplete: R<"), ("in_progress", "tool\nStill running: R<")]
    {
        let body = json!({"input": [{"type": "function_call_output", "output": "R", "status": status}]});
        let prompt = render_prompt(RESPONSES_PATH, body).await;
        assert!(prompt.contains(expected), "{prompt}");
    }
}

#[tokio::test]
async fn messages_with_a_phase_are_not_joined_unless_one_is_incomplete() {
    let build_item =
        |text, phase, status| json!({"role": "assistant", "content": text, "phase": phase, "status": status});
    let call = json!({"type": "function_call", "name": "f", "arguments": "{}"});
    let (step, answer) = (build_item("Step 1", "commentary", None), build_item("42", "final_answer", None));
    for (items, is_joined) in [
        (json!([step, answer]), false),
        (json!([step, call, answer]), false),
        (json!([step, build_item("42", "commentary", None)]), false),
        (json!([build_message("assistant", "Step 1"), answer]), false),
        (json!([build_item("Step 1", "final_answer", Some("incomplete")), answer]), true),
    ] {
        let prompt = render_prompt(RESPONSES_PATH, json!({"input": items})).await;
        assert!(prompt.contains("Step 1") && prompt.contains("42") && prompt.contains("142") == is_joined, "{prompt}");
    }
}

#[tokio::test]
async fn system_message_is_cleared_by_the_next_user_message() {
    let build_reminder = |text| json!({"role": "system", "content": text, "clear_at": "next_user_message"});
    let (question, effort) =
        (build_message("user", "Q"), json!({"role": "system", "output_config": {"effort": "low"}}));
    let messages = json!([effort, question, build_reminder("OLD"), question, build_reminder("NEW")]);
    let expected_messages = json!([question, question, build_message("system", "NEW")]);
    let [actual, expected] = [messages, expected_messages].map(|messages| json!({"messages": messages}));
    assert_eq!(render_prompt(MESSAGES_PATH, actual).await, render_prompt(MESSAGES_PATH, expected).await);
}

#[tokio::test]
async fn attribution_line_of_claude_code_is_not_in_the_prompt() {
    let line = "x-anthropic-billing-header: cc_version=1; cch=2;";
    let expected = render_prompt(MESSAGES_PATH, build_chat(json!({"system": "S"}))).await;
    for system in [json!(format!("{line}\nS")), json!([{"type": "text", "text": line}, {"type": "text", "text": "S"}])]
    {
        assert_eq!(render_prompt(MESSAGES_PATH, build_chat(json!({"system": system}))).await, expected);
    }
}

#[tokio::test]
async fn model_sees_only_the_tools_that_it_can_call() {
    let tools = json!([
        {"name": "a", "description": "HIDDEN", "defer_loading": true},
        {"name": "b", "description": "LOADED", "defer_loading": true},
        {"name": "c", "description": "HIDDEN", "allowed_callers": ["code_execution_20260120"]},
        {"name": "d", "description": "DIRECT", "allowed_callers": ["direct"]},
    ]);
    let result =
        json!([{"type": "tool_result", "tool_use_id": "1", "content": [{"type": "tool_reference", "tool_name": "b"}]}]);
    let prompt =
        render_prompt(MESSAGES_PATH, json!({"messages": [build_message("user", result)], "tools": tools})).await;
    assert!(prompt.contains("LOADED") && prompt.contains("DIRECT") && !prompt.contains("HIDDEN"), "{prompt}");
    let tools = json!([
        {"type": "function", "name": "HIDDEN", "allowed_callers": ["programmatic"]},
        {"type": "function", "name": "a", "output_schema": {"title": "OUTPUT"}},
    ]);
    let prompt = render_prompt(RESPONSES_PATH, json!({"input": "Q", "tools": tools})).await;
    assert!(prompt.contains("OUTPUT") && !prompt.contains("HIDDEN"), "{prompt}");
}

#[tokio::test]
async fn model_sees_a_refusal_and_the_names_of_several_users() {
    let build_question = |name| json!({"role": "user", "content": "Q", "name": name});
    let refusal = json!({"role": "assistant", "content": null, "refusal": "No."});
    let prompt =
        render_prompt(CHAT_PATH, json!({"messages": [build_question("ana"), refusal, build_question("ben")]})).await;
    assert!(["user\nana: Q", "assistant\nNo.", "user\nben: Q"].iter().all(|part| prompt.contains(part)), "{prompt}");
    assert!(render_prompt(CHAT_PATH, json!({"messages": [build_question("ana")]})).await.contains("user\nQ"));
}

#[tokio::test]
async fn no_kind_of_media_in_a_result_reaches_the_prompt() {
    let data = "BINARY".repeat(50);
    for part in [
        json!({"type": "input_audio", "audio_url": format!("data:audio/wav;base64,{data}")}),
        json!({"type": "video_url", "video_url": {"url": format!("data:video/mp4;base64,{data}")}}),
        json!({"type": "video", "base64": data, "mime_type": "video/mp4"}),
        json!({"type": "video", "source": {"type": "base64", "media_type": "video/mp4", "data": data}}),
        json!({"type": "input_file", "file_data": data}),
        json!({"type": "resource", "resource": {"uri": "file:///a", "blob": data}}),
        json!({"inlineData": {"mimeType": "audio/wav", "data": data}}),
    ] {
        let parts = json!([{"type": "text", "text": "KEPT".repeat(80)}, part]);
        let (result, indented) = (json!({"content": parts}), serde_json::to_string_pretty(&parts).unwrap());
        for content in [parts.to_string().into(), indented.into(), result.to_string().into(), parts, result] {
            let prompt = render_prompt(CHAT_PATH, json!({"messages": [build_message("tool", content)]})).await;
            assert!(prompt.contains("KEPT") && prompt.contains("omitted") && !prompt.contains("BINARY"), "{prompt}");
        }
    }
}

#[tokio::test]
async fn allowed_tools_restrict_the_grammar_and_not_the_prompt() {
    let mut fixture = Fixture::start_server(None).await;
    let [first, second] = ["first", "second"].map(|name| json!({"type": "function", "name": name}));
    let chat_tools = ["first", "second"].map(|name| json!({"type": "function", "function": {"name": name}}));
    let chat_choice = json!({"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": [chat_tools[1]]}});
    let choice = json!({"type": "allowed_tools", "mode": "required", "tools": [second]});
    for (path, body) in [
        (CHAT_PATH, build_chat(json!({"tools": chat_tools, "tool_choice": chat_choice}))),
        (RESPONSES_PATH, json!({"input": "Q", "tools": [first, second], "tool_choice": choice})),
    ] {
        let job = fixture.start_job(path, body).await.0;
        let grammar = job.request.sampling.grammar.as_ref().unwrap();
        assert!(job.get_prompt_text().contains("first") && grammar.contains("second") && !grammar.contains("first"));
    }
    let body = json!({"input": "Q", "tools": [first], "tool_choice": choice});
    let response = fixture.build_request(Method::POST, RESPONSES_PATH).json(&body).send().await.unwrap();
    assert_eq!(read_json(response).await["error"]["param"], "tool_choice");
}

#[tokio::test]
async fn calls_of_namespaced_and_custom_tools_return_to_the_model_as_it_wrote_them() {
    let members = json!([{"type": "function", "name": "f"}, {"type": "custom", "name": "patch"}]);
    let namespace = json!({"type": "namespace", "name": "files", "description": "GROUP", "tools": members});
    let mut body = json!({
        "input": [{"type": "additional_tools", "role": "developer", "tools": [namespace]}, build_message("user", "Q")],
        "tools": [{"type": "function", "name": "f"}, {"type": "web_search", "external_web_access": false}],
    });
    let answer =
        write_call("f", "{}") + &write_call("files.f", "{}") + &write_call("files.patch", r#"{"input": "a\nb"}"#);
    let output = request_json(RESPONSES_PATH, body.clone(), &answer).await["output"].take();
    let items = output.as_array().unwrap();
    let summary: Value =
        items.iter().map(|item| json!([item["type"], item["namespace"], item["name"], item["input"]])).collect();
    let expected = json!([
        ["function_call", null, "f", null],
        ["function_call", "files", "f", null],
        ["custom_tool_call", "files", "patch", "a\nb"]
    ]);
    assert_eq!(summary, expected);
    let result = json!({"type": "custom_tool_call_output", "call_id": items[0]["call_id"], "output": "RESULT"});
    body["input"].as_array_mut().unwrap().extend(items.iter().cloned().chain([result]));
    let prompt = render_prompt(RESPONSES_PATH, body).await;
    assert!([&answer, "GROUP", "RESULT"].iter().all(|part| prompt.contains(part)), "{prompt}");
}

#[tokio::test]
async fn request_that_only_fills_the_cache_has_no_output() {
    let message = request_json(MESSAGES_PATH, build_chat(json!({"max_tokens": 0})), "abc").await;
    assert_eq!(
        json!([message["content"], message["stop_reason"], message["usage"]["output_tokens"]]),
        json!([[], "max_tokens", 0])
    );
    let response =
        request_json(RESPONSES_PATH, json!({"input": "Q", "prompt_cache_options": {"prewarm": true}}), "").await;
    assert_eq!(
        json!([response["output"], response["status"], response["usage"]["output_tokens"]]),
        json!([[], "completed", 0])
    );
}

#[tokio::test]
async fn stop_reason_distinguishes_a_full_context_from_max_tokens() {
    let question = build_message("user", "x".repeat(CONTEXT_TOKENS as usize - 100));
    for (max_tokens, expected) in [(5, "max_tokens"), (500, "model_context_window_exceeded")] {
        let body = json!({"messages": [question], "max_tokens": max_tokens});
        assert_eq!(request_json(MESSAGES_PATH, body, &"y".repeat(200)).await["stop_reason"], expected);
    }
}

#[tokio::test]
async fn thinking_between_tools_is_off_and_a_reference_needs_no_type() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({"thinking": {"type": "between_tools"}, "diagnostics": {"previous_message_id": null}}));
    assert!(render_prompt(MESSAGES_PATH, body).await.ends_with("</think>"));
    let response = read_json(fixture.request_answer(RESPONSES_PATH, json!({"input": "Q"}), "EARLIER").await).await;
    let body = json!({"input": [{"id": response["output"][0]["id"]}]});
    assert!(fixture.start_job(RESPONSES_PATH, body).await.0.get_prompt_text().contains("EARLIER"));
}
