//! Which tokens of a request are public.

use crate::memory_cluster::MemoryCluster;
use crate::support::{CONTEXT_TOKENS, ScriptedBackend};
use crate::{CHAT_PATH, Fixture, MESSAGES_PATH, RESPONSES_PATH, build_chat, read_json};
use layerpool_api::{Backend, PromptRequests, SharedPrompt, SharedPrompts, start_cluster_api};
use layerpool_model::ModelMetadata;
use layerpool_types::{GenerationRequest, SharedPromptRecord};
use reqwest::Method;
use serde_json::{Value, json};
use std::sync::Arc;

/// Only a template that has a call syntax is given the tools.
const MESSAGES_TEMPLATE: &str = "{# <tool_call> #}\
    {% for m in messages %}[{{ m.role }}]{{ m.content }};{% endfor %}\
    {{ tools | tojson if tools }}{{ '[assistant]' if add_generation_prompt }}";

struct PromptFixture {
    api: Fixture,
    backend: Arc<ScriptedBackend>,
    cluster: Arc<MemoryCluster>,
    _directory: tempfile::TempDir,
}

impl PromptFixture {
    /// `header` is the part of the chat template before the messages.
    async fn start_server(header: &str, texts: &[&str]) -> Self {
        let set_template =
            |metadata: &mut ModelMetadata| metadata.chat_template = Some(format!("{header}{MESSAGES_TEMPLATE}"));
        let (backend, jobs) = ScriptedBackend::create_with_metadata(set_template);
        let (cluster, directory) = (Arc::<MemoryCluster>::default(), tempfile::tempdir().unwrap());
        let address = ([127, 0, 0, 1], 0).into();
        let server =
            start_cluster_api(address, directory.path(), backend.clone(), cluster.clone(), false).await.unwrap();
        let fixture = Self { api: Fixture { server, jobs }, backend, cluster, _directory: directory };
        fixture.publish_texts(texts);
        fixture
    }

    fn publish_texts(&self, texts: &[&str]) {
        let records = Vec::from_iter(texts.iter().enumerate().map(|(index, text)| {
            let name = format!("Guide/{index}");
            let compressed_text = Some(SharedPrompt::compress_text(&name, text).unwrap().into());
            Arc::new(SharedPromptRecord { revision: 1, name, compressed_text })
        }));
        self.cluster.policy.send_modify(|policy| policy.shared_prompts = SharedPrompts::from_records(&records));
    }

    fn build_idle_requests(&self) -> PromptRequests {
        let policy = self.cluster.policy.borrow();
        self.backend.get_model().unwrap().build_prompt_requests(&policy.shared_prompts[0], policy.cache_generation)
    }

    async fn submit_chat(&mut self, system: &str, mut fields: Value) -> GenerationRequest {
        fields["messages"] = json!([{"role": "system", "content": system}, {"role": "user", "content": "Hello"}]);
        self.api.start_job(CHAT_PATH, build_chat(fields)).await.0.request
    }

    /// Whether the idle-time requests compute the public pages of `request`.
    fn is_precomputed(&self, request: &GenerationRequest) -> bool {
        let is_source = |idle: &GenerationRequest| {
            idle.is_flex && idle.public_prefix == request.public_prefix && request.prompt.starts_with(&idle.prompt)
        };
        self.build_idle_requests().requests.unwrap().iter().any(is_source)
    }
}

/// The tokenizer has one token for each byte.
fn create_text(byte_count: usize) -> String {
    let lines = (0..).flat_map(|index| format!("Rule {index}.\n").into_bytes());
    String::from_utf8(lines.take(byte_count - 1).chain([b'.']).collect()).unwrap()
}

fn count_public_tokens(request: &GenerationRequest) -> usize {
    request.get_page_scopes().count_public_tokens()
}

#[tokio::test]
async fn every_protocol_finds_the_pages_that_are_computed_in_idle_time() {
    let text = create_text(1000);
    let mut fixture = PromptFixture::start_server("{{ 'think' if enable_thinking is not false }}", &[&text]).await;
    let blocks = json!([{"type": "text", "text": text}, {"type": "text", "text": "Be brief."}]);
    let question = json!({"role": "user", "content": "Hello"});
    for (path, body) in [
        (CHAT_PATH, json!({"messages": [{"role": "developer", "content": blocks}, question]})),
        (CHAT_PATH, json!({"messages": [{"role": "system", "content": text}, question], "enable_thinking": true})),
        (RESPONSES_PATH, json!({"instructions": text, "input": "Hello"})),
        (RESPONSES_PATH, json!({"input": [{"role": "system", "content": text}, question]})),
        (MESSAGES_PATH, json!({"system": blocks, "messages": [question], "max_tokens": 1})),
    ] {
        let request = fixture.api.start_job(path, body).await.0.request;
        assert!(count_public_tokens(&request) == 960 && fixture.is_precomputed(&request), "{path}");
    }
    assert_eq!(fixture.build_idle_requests().requests.unwrap().len(), 2);
}

#[tokio::test]
async fn public_tokens_end_within_the_published_text() {
    for byte_count in 110..200 {
        let text = create_text(byte_count);
        let mut fixture = PromptFixture::start_server("", &[&text]).await;
        // These continuations equal the placeholders with which the public tokens are found.
        for suffix in ["", "a", ";[user]?a"] {
            let request = fixture.submit_chat(&format!("{text}{suffix}{}", "a".repeat(200)), json!({})).await;
            let text_end = "[system]".len() + byte_count;
            assert!((text_end - 73..text_end).contains(&count_public_tokens(&request)), "{byte_count} bytes");
            assert!(fixture.is_precomputed(&request));
        }
    }
}

#[tokio::test]
async fn other_system_message_has_no_public_tokens() {
    let text = create_text(1000);
    let mut fixture = PromptFixture::start_server("", &[&text]).await;
    for system in [&text[..999], &format!("Hi. {text}"), &text.replace("Rule 90", "Rule 91"), ""] {
        assert_eq!(fixture.submit_chat(system, json!({})).await.public_prefix, None);
    }
    fixture.publish_texts(&[]);
    assert_eq!(fixture.submit_chat(&text, json!({})).await.public_prefix, None);
}

#[tokio::test]
async fn longest_of_nested_prompts_applies() {
    let (short_text, long_text) = (create_text(500), create_text(500) + &create_text(500));
    let mut fixture = PromptFixture::start_server("", &[&short_text, &long_text]).await;
    for (system, expected_count) in [(&long_text[..900], 448), (&long_text, 960)] {
        assert_eq!(count_public_tokens(&fixture.submit_chat(system, json!({})).await), expected_count);
    }
}

#[tokio::test]
async fn byte_order_mark_line_endings_and_trimming_keep_the_text_shared() {
    let text = create_text(1000);
    let file_text = format!("\u{feff}\r\n{}\r\n\r\n", text.replace('\n', "\r\n"));
    let mut fixture = PromptFixture::start_server("", &[&file_text]).await;
    for (system, is_precomputed) in [
        (&file_text[..], true),
        (file_text.trim_end(), true),
        (&text, true),
        (&file_text[3..], false),
        (&file_text.replace('\r', ""), false),
    ] {
        let request = fixture.submit_chat(system, json!({})).await;
        assert!(count_public_tokens(&request) >= 960);
        assert_eq!(fixture.is_precomputed(&request), is_precomputed);
    }
    let fetch_json = async |path| read_json(fixture.api.build_request(Method::GET, path).send().await.unwrap()).await;
    assert_eq!(fetch_json("/cluster/prompts").await, json!([{"name": "Guide/0"}]));
    assert_eq!(fetch_json("/cluster/prompts/guide%2F0").await, json!({"name": "Guide/0", "text": text}));
    assert_eq!(fetch_json("/cluster/prompts/other").await["error"]["code"], "not_found");
}

#[tokio::test]
async fn date_and_reasoning_level_before_the_text_are_public() {
    let (header, text) =
        ("{{ strftime_now('%Y-%m-%d') }} {{ reasoning_effort }} {{ 'tools' if tools }}", create_text(1000));
    let mut fixture = PromptFixture::start_server(header, &[&text]).await;
    let tools = json!([{"type": "function", "function": {"name": "secret"}}]);
    for fields in [
        json!({}),
        json!({"template_unix_seconds": 100_000}),
        json!({"reasoning_effort": "high"}),
        json!({"tools": tools}),
    ] {
        let request = fixture.submit_chat(&text, fields.clone()).await;
        assert!(count_public_tokens(&request) >= 960, "{fields}");
        assert_eq!(fixture.is_precomputed(&request), fields == json!({}), "{fields}");
    }
}

#[tokio::test]
async fn text_of_the_client_before_the_published_text_is_never_public() {
    let (header, text) = ("{{ persona }}{{ reasoning_effort }}{{ tools | tojson if tools }}", create_text(1000));
    let mut fixture = PromptFixture::start_server(header, &[&text]).await;
    for fields in [
        json!({"chat_template_kwargs": {"persona": "secret"}}),
        json!({"chat_template_kwargs": {"reasoning_effort": "secret"}}),
        json!({"tools": [{"type": "function", "function": {"name": "secret"}}]}),
    ] {
        assert_eq!(fixture.submit_chat(&text, fields.clone()).await.public_prefix, None, "{fields}");
    }
}

#[tokio::test]
async fn publication_changes_no_token_and_cache_clear_changes_the_public_scope() {
    let text = create_text(1000);
    let mut fixture = PromptFixture::start_server("", &[]).await;
    let private_request = fixture.submit_chat(&text, json!({"seed": 1})).await;
    fixture.publish_texts(&[&text]);
    let request = fixture.submit_chat(&text, json!({"seed": 1})).await;
    assert_eq!(GenerationRequest { public_prefix: None, ..request.clone() }, private_request);
    fixture.cluster.policy.send_modify(|policy| policy.cache_generation = 1);
    let later_request = fixture.submit_chat(&text, json!({})).await;
    assert!(fixture.is_precomputed(&later_request) && !fixture.is_precomputed(&request));
}

#[tokio::test]
async fn text_that_cannot_be_cached_has_a_reason() {
    for (byte_count, expected_reason) in [(20, "less than one page"), (CONTEXT_TOKENS as usize, "exceeds the context")]
    {
        let fixture = PromptFixture::start_server("", &[&create_text(byte_count)]).await;
        let PromptRequests { token_count, requests } = fixture.build_idle_requests();
        assert!(token_count > byte_count && requests.unwrap_err().contains(expected_reason));
    }
    for (name, text) in [("", "a"), ("a\n", "a"), ("a", "\u{feff} \r\n"), ("a", &"a".repeat((1 << 20) + 1))] {
        assert!(SharedPrompt::compress_text(name, text).is_err(), "{name:?}");
    }
}
