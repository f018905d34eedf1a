//! Calls and control tokens between the sampled tokens and each protocol's response.

use crate::support::ScriptedBackend;
use crate::{CHAT_PATH, Fixture, TEXT_PATH, build_chat, read_json};
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{GenerationEvent, SampledToken};
use reqwest::Method;
use serde_json::{Value, json};

const PARCEL_NUMBER: &str = "9400111899223197428490";

async fn start_with_template_suffix(suffix: &str) -> (Fixture, Tokenizer) {
    let mut tokenizer = None;
    let (backend, jobs) = ScriptedBackend::create_with_metadata(|metadata| {
        metadata.chat_template.as_mut().unwrap().push_str(suffix);
        tokenizer = Tokenizer::new(&metadata.vocabulary).ok();
    });
    (Fixture::start_with_backend(backend, jobs, None).await, tokenizer.unwrap())
}

fn build_tools() -> Value {
    json!([{"type": "function", "function": {"name": "f"}}])
}

#[tokio::test]
async fn token_limit_creates_no_call() {
    let call = "<tool_call>f\n<arg_key>a</arg_key>\n<arg_value>1</arg_value>\n</tool_call>";
    let (mut fixture, _) = start_with_template_suffix("{# <arg_key></think> #}").await;
    for answer in [call.replace("</tool_call>", ""), format!("```\n{call}"), format!("<think>{call}")] {
        let body =
            build_chat(json!({"tools": build_tools(), "parallel_tool_calls": false, "max_tokens": answer.len()}));
        let choice = read_json(fixture.request_answer(CHAT_PATH, body, &answer).await).await["choices"][0].take();
        assert_eq!([&choice["finish_reason"], &choice["message"]["tool_calls"]], [&json!("length"), &Value::Null]);
    }
}

#[tokio::test]
async fn strict_call_with_an_invalid_string_is_an_error_in_every_protocol() {
    let answer = "<tool_call>f\n<arg_key>a</arg_key>\n<arg_value>long</arg_value>\n</tool_call>";
    let (mut fixture, _) = start_with_template_suffix("{# <arg_key> #}").await;
    let schema = json!({"properties": {"a": {"type": "string", "maxLength": 3}}});
    let function = json!({"name": "f", "parameters": schema, "input_schema": schema, "strict": true});
    for (path, mut body) in [
        (CHAT_PATH, build_chat(json!({"tools": [{"function": function}]}))),
        ("/v1/messages", build_chat(json!({"tools": [function]}))),
        ("/v1/responses", json!({"input": "Q", "tools": [function]})),
    ] {
        for (is_streamed, expected_status) in [(false, 500), (true, 200)] {
            body["stream"] = is_streamed.into();
            let response = fixture.request_answer(path, body.clone(), answer).await;
            assert_eq!(response.status(), expected_status);
            let text = response.text().await.unwrap();
            assert!(text.contains("invalid_tool_call") && !text.contains("\"call_"), "{text}");
        }
    }
}

#[tokio::test]
async fn answer_that_violates_its_schema_is_an_error() {
    let mut fixture = Fixture::start_server(None).await;
    let format = json!({"type": "json_schema", "json_schema": {"schema": {"uniqueItems": true}}});
    for (answer, is_streamed, expected_status) in [("[1,2]", false, 200), ("[1,1]", false, 500), ("[1,1]", true, 200)] {
        let body = build_chat(json!({"response_format": format, "stream": is_streamed}));
        let response = fixture.request_answer(CHAT_PATH, body, answer).await;
        assert_eq!(response.status(), expected_status);
        assert_eq!(response.text().await.unwrap().contains("invalid_answer"), answer == "[1,1]");
    }
}

#[tokio::test]
async fn whole_response_with_a_cut_second_call_is_continued() {
    let fragment = "<tool_call>\n{\"name\": \"f\", \"argu";
    let answer = format!("Ok.\n{fragment}ments\": {{}}}}\n</tool_call>\n{fragment}");
    let (mut fixture, question) = (Fixture::start_server(None).await, json!({"role": "user", "content": "Q"}));
    let tools = json!([{"type": "function", "name": "f", "input_schema": {}}]);
    for (path, input_name, limit_name) in
        [("/v1/responses", "input", "max_output_tokens"), ("/v1/messages", "messages", "max_tokens")]
    {
        let mut body = json!({input_name: [question], "tools": tools, limit_name: answer.len()});
        body["tools"][0].as_object_mut().unwrap().retain(|name, _| name != "type" || input_name == "input");
        let response = read_json(fixture.request_answer(path, body.clone(), &answer).await).await;
        let message = || vec![json!({"role": "assistant", "content": response["content"]})];
        body[input_name].as_array_mut().unwrap().extend(response["output"].as_array().cloned().unwrap_or_else(message));
        let prompt = fixture.start_job(path, body).await.0.get_prompt_text();
        // The template writes nothing before a call.
        assert!(prompt.ends_with(&answer.replace("\n<tool_call>", "<tool_call>")), "{response} gave {prompt}");
    }
}

#[tokio::test]
async fn call_has_the_sampled_digits_in_every_protocol() {
    let answer = format!(r#"<tool_call>{{"name": "f", "arguments": {{"a": {PARCEL_NUMBER}}}}}</tool_call>"#);
    let mut fixture = Fixture::start_server(None).await;
    for (path, mut body) in [
        (CHAT_PATH, build_chat(json!({"tools": build_tools()}))),
        ("/v1/messages", build_chat(json!({"tools": [{"name": "f"}]}))),
        ("/v1/responses", json!({"input": "Q", "tools": [{"type": "function", "name": "f"}]})),
    ] {
        for is_streamed in [false, true] {
            body["stream"] = is_streamed.into();
            let text = fixture.request_answer(path, body.clone(), &answer).await.text().await.unwrap();
            assert!(text.contains(&format!("\":{PARCEL_NUMBER}}}")), "{text}");
        }
    }
}

#[tokio::test]
async fn arguments_that_are_an_object_reach_the_model_with_their_digits() {
    let mut fixture = Fixture::start_server(None).await;
    let arguments = json!({"a": "NUMBER"});
    let build_history = |name: &str, content| json!({"messages": [{"role": "assistant", name: [content]}]});
    for (path, body) in [
        (CHAT_PATH, build_history("tool_calls", json!({"function": {"name": "f", "arguments": arguments}}))),
        ("/v1/messages", build_history("content", json!({"type": "tool_use", "name": "f", "input": arguments}))),
        ("/v1/responses", json!({"input": [{"type": "function_call", "name": "f", "arguments": arguments}]})),
    ] {
        let request = fixture.build_request(Method::POST, path).header("content-type", "application/json");
        let response = tokio::spawn(request.body(body.to_string().replace("\"NUMBER\"", PARCEL_NUMBER)).send());
        let prompt = tokio::select! {
            job = fixture.jobs.recv() => job.unwrap().get_prompt_text(),
            response = response => panic!("refused: {response:?}"),
        };
        assert!(prompt.contains(&format!("{{\"a\": {PARCEL_NUMBER}}}")), "{prompt}");
    }
}

#[tokio::test]
async fn stop_string_matches_a_control_token() {
    let (mut fixture, tokenizer) = start_with_template_suffix("{# </think> #}").await;
    for (stop, answer, expected) in [
        ("<|im_start|>", "a <<|im_start|>b", "a <"),
        ("<|im_", "a<|im_start|>b", "a"),
        ("\n<|im_start|>user", "a\n<|im_start|>us\n<|im_start|>user b", "a\nus"),
        ("<|im_start|>user", "a<|im_start|>us", "aus"),
        ("start", "a<|im_start|>b", "ab"),
    ] {
        for (path, mut body, prefix) in [
            (TEXT_PATH, json!({"prompt": "Q", "max_tokens": 99}), ""),
            (CHAT_PATH, build_chat(json!({"tools": build_tools()})), "<think><|im_start|>user</think>"),
        ] {
            body["stop"] = stop.into();
            let (job, response) = fixture.start_job(path, body).await;
            let tokens = tokenizer.encode_prompt(&format!("{prefix}{answer}")).into_iter();
            let mut events = job.build_answer("");
            events.splice(1..1, tokens.map(|id| GenerationEvent::Token(SampledToken { id, ..Default::default() })));
            job.send_events(events).await;
            let choice = read_json(response.await).await["choices"][0].take();
            assert_eq!(choice.get("text").unwrap_or(&choice["message"]["content"]), expected, "{stop:?} on {path}");
        }
    }
}

#[tokio::test]
async fn values_in_the_text_of_arguments_are_limited() {
    let fixture = Fixture::start_server(None).await;
    let call = json!({"function": {"name": "f", "arguments": json!({"a": vec![0; 20_000]}).to_string()}});
    let body = json!({"messages": [{"role": "assistant", "tool_calls": [call, call]}]});
    let response = fixture.build_request(Method::POST, CHAT_PATH).json(&body).send().await.unwrap();
    assert_eq!(read_json(response).await["error"]["code"], "body_too_large");
}

#[tokio::test]
async fn result_that_is_json_text_loses_only_base64_parts() {
    let mut fixture = Fixture::start_server(None).await;
    let (data, record) = ("BINARY".repeat(50), json!({"type": "note", "mimeType": "text/plain", "data": "KEPT"}));
    for part in [
        json!({"type": "image-data", "data": data, "mediaType": "image/png"}),
        json!({"type": "file", "data": {"type": "data", "data": data}, "mediaType": "image/png"}),
    ] {
        let body = json!({"messages": [{"role": "tool", "content": json!([record, part]).to_string()}]});
        let prompt = fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text();
        assert!(prompt.contains(&record.to_string()) && !prompt.contains("BINARY"), "{prompt}");
    }
    let text = r#"[{"type": "file", "file_id": 1.50}]"#;
    let body = json!({"messages": [{"role": "tool", "content": text}]});
    assert!(fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text().contains(text));
}

#[tokio::test]
async fn result_loses_only_binary_content() {
    let mut fixture = Fixture::start_server(None).await;
    let text_part = json!({"type": "text", "text": "a"});
    let image_part = json!({"type": "image", "source": {"type": "base64", "data": "BINARY"}});
    for content in [
        json!([{"type": "document", "source": {"type": "text", "media_type": "text/plain", "data": "KEPT"}}]),
        json!([{"type": "document", "source": {"type": "content", "content": [{"type": "text", "text": "KEPT"}]}}]),
        json!([text_part, {"type": "search_result", "source": "b", "content": [{"type": "text", "text": "KEPT"}]}]),
        json!([text_part, "KEPT"]),
        json!([{"type": "file", "name": "KEPT"}, {"type": "image", "name": "b"}]),
        json!([{"type": "text", "text": "a", "author": "KEPT"}]),
        json!([{"type": "text", "text": "KEPT"}, {"type": "image", "source": {"type": "base64", "data": "BINARY"}}]),
        json!([{"type": "image_url", "image_url": {"url": "BINARY"}}, {"type": "json", "json": "KEPT"}]),
        json!([{"type": "audio", "mimeType": "audio/wav", "data": "BINARY"}, {"type": "file", "data": "KEPT"}]),
        json!([{"type": "image", "mime_type": "image/png", "data": "BINARY"}, {"type": "file", "url": "https://KEPT"}]),
        json!([{"type": "image", "base64": "BINARY"}, {"type": "image", "url": "data:image/png;base64,BINARY"}, "KEPT"]),
        json!([{"type": "image", "data": "BINARY"}, {"type": "file", "mime_type": "text/plain", "name": "KEPT"}]),
        json!([{"type": "document", "title": "KEPT", "source": {"type": "content", "content": [image_part]}}]),
        json!([{"type": "file", "mime_type": "text/csv", "data": "a,b\nKEPT,1"}]),
        json!([{"type": "attachment", "mime_type": "application/json; charset=utf-8", "data": {"rows": "KEPT"}}]),
        json!([{"type": "file", "mimeType": "text/plain", "data": "BINARY".repeat(50)}, "KEPT"]),
        json!([{"type": "file", "mediaType": "application/pdf", "data": {"data": "BINARY"}}, "KEPT"]),
        json!([{"type": "tool_result", "content": [image_part, {"type": "text", "text": "KEPT"}]}]),
    ] {
        let body = json!({"messages": [{"role": "tool", "content": content}]});
        let prompt = fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text();
        assert!(prompt.contains("KEPT") && !prompt.contains("BINARY"), "{prompt}");
    }
}

#[tokio::test]
async fn descriptions_of_formats_and_tools_reach_the_model() {
    let mut fixture = Fixture::start_server(None).await;
    let schema = json!({"type": "object", "description": "INNER"});
    let format = json!({"type": "json_schema", "json_schema": {"description": "OUTER", "schema": schema}});
    let build_body = |role| json!({"messages": [{"role": role, "content": "a"}], "response_format": format});
    let tools = json!([{"name": "f", "description": "OUTER", "input_examples": [{"a": "INNER"}]}]);
    let bodies = ["user", "system", "assistant"].map(|role| (CHAT_PATH, build_body(role)));
    for (path, body) in bodies.into_iter().chain([("/v1/messages", build_chat(json!({"tools": tools})))]) {
        let prompt = fixture.start_job(path, body).await.0.get_prompt_text();
        assert!(prompt.contains("OUTER") && prompt.contains("INNER"), "{prompt}");
    }
    let body = json!({"input": "a", "reasoning": {"enabled": false}});
    assert!(fixture.start_job("/v1/responses", body).await.0.get_prompt_text().ends_with("</think>"));
}

#[tokio::test]
async fn texts_around_a_call_are_sent_back_as_one_turn() {
    let mut fixture = Fixture::start_server(None).await;
    let build_answer = |text| json!({"role": "assistant", "content": text});
    let call = json!({"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"});
    let result = json!({"type": "function_call_output", "call_id": "1", "output": "R"});
    let streamed_items = json!({"input": [build_answer("A"), call, build_answer("\nB"), result]});
    let whole_items = json!({"input": [build_answer("A\nB"), call, result]});
    let expected = fixture.start_job("/v1/responses", whole_items).await.0.get_prompt_text();
    assert_eq!(fixture.start_job("/v1/responses", streamed_items).await.0.get_prompt_text(), expected);
}

#[tokio::test]
async fn calls_without_arguments_count_against_the_limit_on_values() {
    let fixture = Fixture::start_server(None).await;
    let calls = vec![json!({"function": {"name": "f"}}); 20_000];
    let body = json!({"messages": [{"role": "user", "content": "a"}, {"role": "assistant", "tool_calls": calls}]});
    let response = fixture.build_request(Method::POST, CHAT_PATH).json(&body).send().await.unwrap();
    assert_eq!(response.status(), 413);
}
