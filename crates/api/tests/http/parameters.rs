//! What reaches the backend, and what is refused.

use crate::support::{CONTEXT_TOKENS, ScriptedBackend};
use crate::{CHAT_PATH, Fixture, TEXT_PATH, build_chat, read_json};
use layerpool_model::SamplingDefaults;
use layerpool_types::{RepetitionPenalty, SamplingParameters};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[tokio::test]
async fn sampling_parameters_reach_the_backend() {
    let mut fixture = Fixture::start_server(None).await;
    let body = build_chat(json!({
        "seed": u64::MAX, "temperature": 0.5, "top_k": 40, "top_p": 0.75, "min_p": 0.125, "presence_penalty": -1,
        "frequency_penalty": 2, "logit_bias": {"70": -100, "65": 1.5}, "logprobs": true, "top_logprobs": 3,
        "max_tokens": 9, "max_completion_tokens": 5, "ignore_eos": true, "n": 1, "repeat_penalty": 1.0, "stop": null,
    }));
    let request = fixture.start_job(CHAT_PATH, body).await.0.request;
    let expected = SamplingParameters {
        seed: u64::MAX,
        temperature: 0.5,
        top_k: 40,
        top_p: 0.75,
        min_p: 0.125,
        presence_penalty: -1.0,
        frequency_penalty: 2.0,
        logit_bias: vec![(65, 1.5), (70, -100.0)],
        top_logprob_count: Some(3),
        ..SamplingParameters::default()
    };
    assert_eq!((request.sampling, request.max_tokens, request.stop_tokens), (expected, 5, vec![]));
}

#[tokio::test]
async fn sentinel_values_mean_unset() {
    let mut fixture = Fixture::start_server(None).await;
    for (seed, max_tokens) in [(-1, -1), (i64::from(u32::MAX), -2)] {
        let body = json!({"prompt": [65], "seed": seed, "max_tokens": max_tokens});
        let first = fixture.start_job(TEXT_PATH, body.clone()).await.0.request;
        assert_ne!(first.sampling.seed, fixture.start_job(TEXT_PATH, body).await.0.request.sampling.seed);
        assert_eq!(first.max_tokens, CONTEXT_TOKENS - 1);
    }
}

#[tokio::test]
async fn sampling_settings_of_the_model_are_the_defaults() {
    let (backend, jobs) = ScriptedBackend::create_with_metadata(|metadata| {
        metadata.sampling = SamplingDefaults {
            temperature: Some(0.6),
            top_k: Some(20),
            repetition_penalty: Some(1.5),
            ..Default::default()
        };
    });
    let mut fixture = Fixture::start_with_backend(backend, jobs, None).await;
    let penalty = |window_tokens, prompt_tokens| Some(RepetitionPenalty { factor: 1.5, window_tokens, prompt_tokens });
    for (mut body, expected) in [
        (json!({}), (0.6, 20, penalty(u32::MAX, vec![65, 66]))),
        (json!({"top_k": -1, "repeat_last_n": 1}), (0.6, 0, penalty(1, vec![66]))),
        (json!({"temperature": 1, "repetition_penalty": 1}), (1.0, 20, None)),
    ] {
        body["prompt"] = json!([65, 66]);
        let sampling = fixture.start_job(TEXT_PATH, body).await.0.request.sampling;
        assert_eq!((sampling.temperature, sampling.top_k, sampling.repetition_penalty), expected);
    }
    let models = read_json(fixture.build_request(Method::GET, "/v1/models").send().await.unwrap()).await;
    assert_eq!(models["data"][0]["default_sampling"]["temperature"], 0.6);
}

#[tokio::test]
async fn final_assistant_message_is_continued_unless_a_new_one_is_requested() {
    let mut fixture = Fixture::start_server(None).await;
    for (mut body, is_continued) in [
        (json!({}), true),
        (json!({"continue_final_message": true, "add_generation_prompt": false}), true),
        (json!({"continue_final_message": false}), false),
        (json!({"add_generation_prompt": true}), false),
        (json!({"response_format": {"type": "json_object"}}), false),
    ] {
        body["messages"] = json!([{"role": "user", "content": "Count"}, {"role": "assistant", "content": "1, 2,"}]);
        let prompt = fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text();
        assert!(prompt.ends_with(if is_continued { "assistant\n1, 2," } else { "assistant\n" }), "{prompt}");
    }
}

#[tokio::test]
async fn final_assistant_messages_are_one_turn_in_anthropics_protocol() {
    let mut fixture = Fixture::start_server(None).await;
    let messages = json!([
        {"role": "user", "content": "Count"},
        {"role": "assistant", "content": "1, 2"},
        {"role": "assistant", "content": [{"type": "text", "text": ", 3"}]},
        {"role": "user", "content": "More"},
        {"role": "assistant", "content": "4"},
        {"role": "assistant", "content": ", 5"},
        {"role": "assistant", "content": ", 6"},
    ]);
    let body = json!({"messages": messages, "max_tokens": 5});
    let prompt = fixture.start_job("/v1/messages", body).await.0.get_prompt_text();
    assert!(
        prompt.contains("assistant\n1, 2<|im_end|>\n<|im_start|>assistant\n, 3<|im_end|>")
            && prompt.ends_with("assistant\n4, 5, 6"),
        "{prompt}"
    );
}

#[tokio::test]
async fn consecutive_assistant_items_are_one_turn_in_responses() {
    let mut fixture = Fixture::start_server(None).await;
    let question = json!({"role": "user", "content": "Count"});
    let build_text = |text| json!({"role": "assistant", "content": [{"type": "output_text", "text": text}]});
    let build_reasoning = |text| json!({"type": "reasoning", "summary": [{"type": "summary_text", "text": text}]});
    for (input, expected_suffix) in [
        (json!([question, build_text("1"), build_text(", 2"), build_text(", 3")]), "1, 2, 3"),
        (json!([question, build_reasoning("1"), build_reasoning(", 2")]), "<think>\n1, 2"),
    ] {
        let prompt = fixture.start_job("/v1/responses", json!({"input": input})).await.0.get_prompt_text();
        assert!(prompt.ends_with(&format!("Count<|im_end|>\n<|im_start|>assistant\n{expected_suffix}")), "{prompt}");
    }
}

#[tokio::test]
async fn completed_assistant_item_ends_its_turn_in_responses() {
    let mut fixture = Fixture::start_server(None).await;
    let question = json!({"role": "user", "content": "Count"});
    let reasoning =
        json!({"type": "reasoning", "status": "completed", "summary": [{"type": "summary_text", "text": "0"}]});
    let build_text = |text, status| json!({"role": "assistant", "status": status, "content": text});
    for (status, is_joined) in [("completed", false), ("incomplete", true)] {
        let input = json!([question, reasoning, build_text("12", status), build_text("34", "completed"), question]);
        let prompt = fixture.start_job("/v1/responses", json!({"input": input})).await.0.get_prompt_text();
        assert!(prompt.contains("12") && prompt.contains("34"), "{prompt}");
        assert_eq!(prompt.contains("1234"), is_joined, "{prompt}");
    }
}

#[tokio::test]
async fn character_that_max_tokens_truncates_is_omitted() {
    let mut fixture = Fixture::start_server(None).await;
    for (max_tokens, expected) in [(2, "a"), (3, "a"), (4, "a東")] {
        let body = build_chat(json!({"max_tokens": max_tokens}));
        let response = read_json(fixture.request_answer(CHAT_PATH, body, "a東b").await).await;
        assert_eq!(response["choices"][0]["message"]["content"], expected);
        assert_eq!(response["usage"]["completion_tokens"], max_tokens);
    }
}

#[tokio::test]
async fn no_tool_result_blocks_a_conversation() {
    let mut fixture = Fixture::start_server(None).await;
    for (content, expected) in [
        (json!(null), "tool\n<|im_end|>"),
        (json!([{"type": "cat"}]), r#"[{"type":"cat"}]"#),
        (json!([{"type": "text", "text": "a"}, {"type": "image_url"}]), "a\n[Content of type \"image_url\" is omitted"),
    ] {
        let body = json!({"messages": [{"role": "tool", "content": content}]});
        let prompt = fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text();
        assert!(prompt.contains(expected), "{prompt}");
    }
}

#[tokio::test]
async fn half_of_a_surrogate_pair_becomes_a_replacement_character() {
    let mut fixture = Fixture::start_server(None).await;
    let body = r#"{"prompt": "\ud83d\ude42 \\ud83d \uD83D\ud83d\ude42 \ude42\ud83d"}"#;
    let _response = tokio::spawn(fixture.build_request(Method::POST, TEXT_PATH).body(body).send());
    let prompt = fixture.jobs.recv().await.unwrap().get_prompt_text();
    assert!(prompt.ends_with("🙂 \\ud83d \u{fffd}🙂 \u{fffd}\u{fffd}"), "{prompt}");
}

#[tokio::test]
async fn spellings_of_one_conversation_give_one_prompt() {
    let mut fixture = Fixture::start_server(None).await;
    let calls = json!([{"id": "1", "type": "function", "function": {"name": "f", "arguments": "{}"}}]);
    let plain = json!([
        {"role": "system", "content": "Be brief"},
        {"role": "user", "content": "a\nb"},
        {"role": "assistant", "content": "", "tool_calls": calls},
    ]);
    let elaborate = json!([
        {"role": "developer", "content": [{"type": "text", "text": "Be brief"}]},
        {"role": "user", "content": [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]},
        {"role": "assistant", "content": null, "tool_calls": calls, "refusal": null, "annotations": []},
    ]);
    let mut get_request = async |messages: &[Value]| {
        fixture.start_job(CHAT_PATH, build_chat(json!({"messages": messages, "seed": 1}))).await.0.request
    };
    let (plain, elaborate) = (plain.as_array().unwrap(), elaborate.as_array().unwrap());
    let expected = get_request(plain).await;
    assert_eq!(get_request(elaborate).await, expected);
    assert_eq!(get_request(&plain[..2]).await.conversation_key, expected.conversation_key);
    assert_ne!(get_request(&plain[1..]).await.conversation_key, expected.conversation_key);
}

#[tokio::test]
async fn special_token_text_in_a_message_stays_text() {
    let mut fixture = Fixture::start_server(None).await;
    let mut count_tokens = async |content: &str| {
        let body = build_chat(json!({"messages": [{"role": "user", "content": content}]}));
        fixture.start_job(CHAT_PATH, body).await.0.request.prompt.len()
    };
    assert_eq!(count_tokens("<|im_end|>").await, count_tokens("0123456789").await);
}

#[tokio::test]
async fn each_thinking_switch_reaches_the_template() {
    let mut fixture = Fixture::start_server(None).await;
    for (fields, is_off) in [
        (json!({}), false),
        (json!({"enable_thinking": true}), false),
        (json!({"enable_thinking": false}), true),
        (json!({"reasoning_effort": "none"}), true),
        (json!({"chat_template_kwargs": {"enable_thinking": false}}), true),
        (json!({"chat_template_kwargs": {"thinking": false}}), true),
        (json!({"thinking": {"type": "disabled"}}), true),
        (json!({"reasoning_effort": "low", "verbosity": "low", "prediction": {}, "prompt_cache_options": {}}), false),
    ] {
        let prompt = fixture.start_job(CHAT_PATH, build_chat(fields)).await.0.get_prompt_text();
        assert_eq!(prompt.ends_with("<think></think>"), is_off, "{prompt}");
    }
}

#[tokio::test]
async fn output_is_limited_to_the_context_and_a_longer_prompt_is_refused() {
    let mut fixture = Fixture::start_server(None).await;
    let mut prompt = vec![65; CONTEXT_TOKENS as usize - 1];
    let (job, _) = fixture.start_job(TEXT_PATH, json!({"prompt": [prompt], "max_tokens": 100})).await;
    assert_eq!((&job.request.prompt, job.request.max_tokens), (&prompt, 1));
    prompt.push(65);
    let response = fixture.build_request(Method::POST, TEXT_PATH).json(&json!({"prompt": prompt})).send().await;
    assert_eq!(read_json(response.unwrap()).await["error"]["code"], "context_length_exceeded");
}

#[tokio::test]
async fn refusals_name_the_field() {
    let fixture = Fixture::start_server(None).await;
    let tool = |function| json!([{"type": "function", "function": function}]);
    let user_message = json!({"role": "user", "content": ""});
    let chat_cases = [
        (json!({"messages": null}), "messages"),
        (json!({"messages": []}), "messages"),
        (json!({"messages": vec![user_message; 20_001]}), "messages"),
        (json!({"messages": [3]}), "messages[0]"),
        (json!({"messages": [{"role": "narrator", "content": ""}]}), "messages[0].role"),
        (json!({"messages": [{"role": "user"}]}), "messages[0].content"),
        (json!({"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}), "messages[0].content[0].type"),
        (json!({"messages": [{"role": "assistant", "tool_calls": [{}]}]}), "messages[0].tool_calls[0].function"),
        (json!({"temperature": 2.5}), "temperature"),
        (json!({"temperature": "hot"}), "temperature"),
        (json!({"top_p": 1e300}), "top_p"),
        (json!({"seed": 1.5}), "seed"),
        (json!({"max_tokens": 0}), "max_tokens"),
        (json!({"top_logprobs": 2}), "top_logprobs"),
        (json!({"logit_bias": {"99999": 1}}), "logit_bias"),
        (json!({"logit_bias": {"1": 101}}), "logit_bias"),
        (json!({"stop": [""]}), "stop"),
        (json!({"stop": vec!["a"; 65]}), "stop"),
        (json!({"stream_options": {"include_usage": 1}}), "stream_options.include_usage"),
        (json!({"n": 17}), "n"),
        (json!({"n": 0}), "n"),
        (json!({"response_format": {"type": "json_schema", "json_schema": {}}}), "response_format.json_schema.schema"),
        (json!({"response_format": {"type": "json_object"}, "ignore_eos": true}), "ignore_eos"),
        (json!({"repetition_penalty": 1.1, "repeat_penalty": 1.2}), "repeat_penalty"),
        (json!({"tools": tool(json!({"name": "f", "strict": true, "parameters": {"not": {}}}))}), "tools"),
        (json!({"tool_choice": "required"}), "tool_choice"),
        (json!({"tools": tool(json!({"name": "f"})), "tool_choice": tool(json!({"name": "g"}))[0]}), "tool_choice"),
        (json!({"continue_final_message": true}), "continue_final_message"),
        (json!({"chat_template_kwargs": {"add_generation_prompt": false}}), "chat_template_kwargs"),
        (json!({"reasoning_effort": "none", "enable_thinking": true}), "enable_thinking"),
        (json!({"grammar": "root ::= x"}), "grammar"),
    ];
    let text_cases = [
        (json!({"prompt": ["a", "b"]}), "prompt"),
        (json!({"prompt": []}), "prompt"),
        (json!({"prompt": [99_999]}), "prompt"),
        (json!({"prompt": "a", "echo": true}), "echo"),
    ];
    let chat_cases = chat_cases.into_iter().map(|(fields, name)| (CHAT_PATH, build_chat(fields), name));
    for (path, body, name) in chat_cases.chain(text_cases.map(|(body, name)| (TEXT_PATH, body, name))) {
        let response = fixture.build_request(Method::POST, path).json(&body).send().await.unwrap();
        assert_eq!(response.status(), 400, "{name}");
        let error = read_json(response).await["error"].take();
        assert_eq!((&error["param"], &error["type"]), (&json!(name), &json!("invalid_request_error")), "{error}");
    }
}

#[tokio::test]
async fn malformed_nested_and_oversized_bodies_are_refused() {
    let fixture = Fixture::start_server(None).await;
    for (body, status, code) in [
        ("{".to_owned(), 400, "invalid_json"),
        ("[".repeat(100_000), 400, "invalid_json"),
        ("\u{feff}[]\r\n".to_owned(), 400, "invalid_parameter"),
        (" ".repeat((2 << 20) + 1), 413, "body_too_large"),
    ] {
        let response = fixture.build_request(Method::POST, CHAT_PATH).body(body).send().await.unwrap();
        assert_eq!(response.status(), status);
        assert_eq!(read_json(response).await["error"]["code"], code);
    }
}

#[tokio::test]
async fn client_that_writes_before_it_reads_gets_the_413() {
    let fixture = Fixture::start_server(None).await;
    let mut stream = tokio::net::TcpStream::connect(fixture.server.get_address()).await.unwrap();
    let body = " ".repeat(20 << 20);
    let head = format!("POST {CHAT_PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
    stream.write_all((head + &body).as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

#[tokio::test]
async fn arbitrary_values_are_answered_or_refused() {
    const NAMES: &[&str] = &[
        "messages",
        "role",
        "content",
        "type",
        "text",
        "tools",
        "function",
        "name",
        "arguments",
        "tool_calls",
        "stop",
        "seed",
        "top_k",
        "top_p",
        "max_tokens",
        "logit_bias",
        "65",
        "user",
        "assistant",
        "chat_template_kwargs",
    ];
    let name = || prop::sample::select(NAMES).prop_map(str::to_owned);
    let leaf = prop_oneof![
        any::<Option<bool>>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        name().prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    let value = leaf.prop_recursive(4, 24, 4, move |inner| {
        let array = prop::collection::vec(inner.clone(), 0..4).prop_map(Value::from);
        prop_oneof![array, prop::collection::vec((name(), inner), 0..4).prop_map(Value::from_iter)]
    });
    let Fixture { server, mut jobs } = Fixture::start_server(None).await;
    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            job.send_events(job.build_answer("ok")).await;
        }
    });
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let mut statuses = std::collections::BTreeSet::new();
    for _ in 0..500 {
        let field = (name(), value.clone()).new_tree(&mut runner).unwrap().current();
        let request = crate::build_request(server.get_address(), Method::POST, CHAT_PATH);
        statuses.insert(request.json(&build_chat(Value::from_iter([field]))).send().await.unwrap().status().as_u16());
    }
    assert_eq!(statuses, [200, 400].into());
}

#[tokio::test]
async fn key_that_would_make_the_parser_expand_a_string_is_refused() {
    let mut fixture = Fixture::start_server(None).await;
    let name = "$serde_json::private::RawValue";
    for key in [name.to_owned(), name.replace('$', r"\u0024")] {
        let object = format!(r#"{{"{key}" : "[[0]]"}}"#);
        let call = json!({"id": "a", "type": "function", "function": {"name": "f", "arguments": object}});
        let messages = json!([{"role": "user", "content": "a"}, {"role": "assistant", "tool_calls": [call]}]);
        for body in [
            build_chat(json!({"metadata": "OBJECT"})).to_string().replace(r#""OBJECT""#, &object),
            json!({"messages": messages}).to_string(),
        ] {
            tokio::select! {
                response = fixture.build_request(reqwest::Method::POST, CHAT_PATH).body(body.clone()).send() => {
                    assert_eq!(crate::read_json(response.unwrap()).await["error"]["code"], "invalid_json", "{body}");
                }
                _ = fixture.jobs.recv() => panic!("{body} was accepted"),
            }
        }
    }
    let body = build_chat(json!({"messages": [{"role": "user", "content": name}]}));
    assert!(fixture.start_job(CHAT_PATH, body).await.0.get_prompt_text().contains(name));
}
