//! Chat templates and the parsing of replies, with minimal templates in each family's style.

use OutputEvent::{Reasoning, Text, ToolCall};
use layerpool_model::*;
use proptest::prelude::*;
use serde_json::{Value, json};
use std::sync::LazyLock;

const QWEN: &str = "{% if tools %}<tool_call></think>{% endif %}";
const LLAMA: &str = "{% if tools %}<|start_header_id|>ipython{% endif %}";
const GRANITE: &str = "{% if tools %}<|tool_call|>{% endif %}{{ messages[0].content }}";
const DEEPSEEK: &str = "{# <｜tool▁calls▁begin｜> #}{% for message in messages %}\
    {{ message.tool_calls[0].function.arguments + ';' if message.content is none else message.content }}{% endfor %}<think>\n\n";

static TOKENIZER: LazyLock<Tokenizer> = LazyLock::new(|| {
    Tokenizer::new(&Preset::Micro.get_spec().open_model().unwrap().get_metadata().vocabulary).unwrap()
});

fn build_input() -> ChatInput {
    let properties = json!({"code": {"type": "string"}, "days": {"type": "integer"}, "exact": {"type": "boolean"}});
    let call = json!({"type": "function", "function": {"name": "find", "arguments": "{\"days\":2}"}});
    ChatInput {
        messages: vec![json!({"role": "assistant", "content": null, "tool_calls": [call]})],
        tools: vec![
            json!({"type": "function", "function": {"name": "find", "parameters": {"properties": properties}}}),
        ],
        unix_seconds: 86_400 * 365,
        ..Default::default()
    }
}

fn render_template(source: &str, input: &ChatInput) -> Result<String, ChatError> {
    let tokens = ChatTemplate::new(source)?.encode_chat(&TOKENIZER, input)?.tokens;
    Ok(String::from_utf8(tokens.iter().flat_map(|&id| TOKENIZER.get_token_bytes(id)).copied().collect()).unwrap())
}

/// Joins consecutive events of one kind. Checks that character-wise and whole input give the same result.
fn parse_output(source: &str, input: &ChatInput, output: &str) -> Vec<OutputEvent> {
    let parser = ChatTemplate::new(source).unwrap().encode_chat(&TOKENIZER, input).unwrap().output_parser;
    let [whole, streamed] = [vec![output], output.split_inclusive(|_| true).collect()].map(|pieces| {
        let mut parser = parser.clone();
        let mut events: Vec<OutputEvent> = pieces.into_iter().flat_map(|piece| parser.push_text(piece)).collect();
        events.extend(parser.finish_output());
        events.dedup_by(|next, previous| match (previous, next) {
            (Text(head), Text(tail)) | (Reasoning(head), Reasoning(tail)) => {
                *head += tail;
                true
            }
            _ => false,
        });
        events
    });
    assert_eq!(whole, streamed);
    whole
}

fn build_call(arguments: Value) -> OutputEvent {
    ToolCall { name: "find".to_owned(), arguments: arguments.to_string() }
}

#[test]
fn environment_behaves_like_transformers() {
    for (source, expected) in [
        ("{{ {'b': '<é>', 'a': [1, none]} | tojson }}", r#"{"b": "<é>", "a": [1, null]}"#),
        ("{{ {'a': [1]} | tojson(indent=1) }}", "{\n \"a\": [\n  1\n ]\n}"),
        ("{{ strftime_now('%d %b %Y') }}{{ eos_token }}", "01 Jan 1971<|im_end|>"),
        ("  {% if none is not iterable %}\n{{ ' a,b'.strip().split(',')[-1] }}{% endif %}", "b"),
        ("{% generation %}a{%- endgeneration %}", "a"),
        ("{{ messages[0].content + 'x' }}{{ messages[0].tool_calls[0].function.arguments.days }}", "x2"),
    ] {
        assert_eq!(render_template(source, &build_input()).unwrap(), expected);
    }
}

#[test]
fn failing_templates_give_errors() {
    for (source, expected_text) in [
        ("{{ raise_exception('roles must alternate') }}", "roles must alternate"),
        ("{% if %}", "syntax error"),
        ("{% for a in range(99999) %}{% for b in range(99999) %}{{ '' }}{% endfor %}{% endfor %}", "fuel"),
    ] {
        let message = render_template(source, &build_input()).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn features_that_a_template_lacks_are_supplied() {
    let granite_prompt = render_template(GRANITE, &build_input()).unwrap();
    assert!(
        granite_prompt.ends_with(r#"<|tool_call|>[{"name": "find", "arguments": {"days": 2}}]"#),
        "{granite_prompt}"
    );

    let input = ChatInput { enable_thinking: Some(false), ..build_input() };
    let prompt = render_template(DEEPSEEK, &input).unwrap();
    assert!(prompt.starts_with("{\"days\":2};You can call these tools:\n[{\"type\": \"function\""), "{prompt}");
    assert!(prompt.ends_with("<think>\n\n</think>\n\n"), "{prompt}");
    assert_eq!(parse_output(DEEPSEEK, &input, "Yes."), [Text("Yes.".into())]);
    assert!(!ChatTemplate::new("{{ messages }}").unwrap().supports_tools());
}

#[test]
fn every_family_yields_reasoning_text_and_calls() {
    let call = || build_call(json!({"days": 2}));
    let json_call = r#"{"name": "find", "arguments": {"days": 2}}"#;
    let deepseek_calls = "<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>function<｜tool▁sep｜>find\n```json\n{\"days\": 2}\n```<｜tool▁call▁end｜>\n\
        <｜tool▁call▁begin｜>find<｜tool▁sep｜>{\"days\": 2}<｜tool▁call▁end｜><｜tool▁calls▁end｜>";
    let tagged_call = "<tool_call>\n<function=find>\n<parameter=code>\n007\n\n</parameter>\n<parameter=days>\n2\n</parameter>\n\
        <parameter=exact>\nTrue\n</parameter>\n</function>\n</tool_call>";
    let cases = [
        (
            QWEN,
            format!(
                "<think>\na < b\n</think>\n\nOK.\n<tool_call>\n{json_call}\n</tool_call>\n<tool_call>{json_call}</tool_call>\n"
            ),
            vec![Reasoning("a < b".into()), Text("OK.".into()), call(), call()],
        ),
        (QWEN, tagged_call.to_owned(), vec![build_call(json!({"code": "007\n", "days": 2, "exact": true}))]),
        (QWEN, "<think>unfinished".to_owned(), vec![Reasoning("unfinished".into())]),
        (GRANITE, format!("<|tool_call|>[{json_call}, {json_call}]"), vec![call(), call()]),
        (LLAMA, r#" {"name": "find", "parameters": {"days": 2}}"#.to_owned(), vec![call()]),
        (GRANITE, format!("<tool_call>[{json_call}]"), vec![call()]),
        (LLAMA, format!("<|python_tag|>{json_call}"), vec![call()]),
        (DEEPSEEK, format!("Hm.\n</think>\n\n{deepseek_calls}"), vec![Reasoning("Hm.".into()), call(), call()]),
    ];
    for (source, output, expected) in cases {
        assert_eq!(parse_output(source, &build_input(), &output), expected, "{output}");
    }
}

#[test]
fn malformed_calls_and_late_markers_stay_text() {
    for (source, output) in [
        (QWEN, "a <tool_call>{\"name\": 1}</tool_call> b "),
        (QWEN, "<tool_call>{\"name\": \"find\", \"argu"),
        (QWEN, " Write <think> first. <tool"),
        (LLAMA, r#"{"name": "Ada", "age": 36}"#),
        (GRANITE, "<|tool_call|>[]"),
    ] {
        assert_eq!(parse_output(source, &build_input(), output), [Text(output.into())]);
    }
}

const OUTPUT_PATTERN: &str = r#"(<think>|</think>|<tool_call>|</tool_call>|<\|python_tag\|>|<\|tool_call\|>|<｜tool▁calls▁(begin|end)｜>|<function=a>|</function>|\{"name":"find"\}|[ \n<{é]){1,10}"#;

proptest! {
    #[test]
    fn parsing_does_not_depend_on_token_boundaries(source in prop::sample::select(&[QWEN, LLAMA, GRANITE, DEEPSEEK][..]), output in OUTPUT_PATTERN) {
        let events = parse_output(source, &build_input(), &output);
        prop_assert!(!events.contains(&Text(String::new())));
    }

    #[test]
    fn output_is_unchanged_without_tools_and_reasoning(output in OUTPUT_PATTERN) {
        let input = ChatInput { tools: Vec::new(), ..build_input() };
        prop_assert_eq!(parse_output(GRANITE, &input, &output), [Text(output)]);
    }
}
