//! Chat templates and the parsing of replies, with minimal templates in each family's style.

mod calls;
mod constraints;
mod deepseek_v4;
mod harmony;
mod histories;
mod prompts;
mod spellings;
mod syntax;
mod tagged_strings;
mod tokens;

use OutputEvent::{InvalidAnswer, InvalidCall, Reasoning, Text, ToolCall};
use layerpool_chat::*;
use layerpool_grammar::*;
use layerpool_model::*;
use layerpool_tokenizer::{Alphabet, MergeSource, SpacePrefix, TokenKind, Tokenizer, TokenizerOptions, Vocabulary};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};

const HERMES: &str = "{# <tool_call></think> #}";
const QWEN_CODER: &str = "{# <tool_call><parameter= #}";
const GLM: &str = "{# <tool_call><arg_key></think> #}";
const GLM_4_7: &str = "{# </arg_key><arg_value> #}<think>";
const MINIMAX: &str = "{# <minimax:tool_call> #}<think>";
const KIMI: &str = "{# <|tool_calls_section_begin|> #}";
const LLAMA: &str = "{# <|start_header_id|>ipython #}";
const GRANITE: &str = "{# <|tool_call|> #}";
const MISTRAL: &str = "{# [TOOL_CALLS] #}";
const MISTRAL_3: &str = "{# [TOOL_CALLS][ARGS] #}";
const DEEPSEEK_3: &str = "{# function<｜tool▁sep｜> #}<think>\n\n";
const DEEPSEEK_3_1: &str = "{# <｜tool▁calls▁begin｜> #}";
const DEEPSEEK_4: &str = "{# <｜DSML｜tool_calls> #}<think>";
const FAMILIES: [&str; 13] = [
    HERMES,
    QWEN_CODER,
    GLM,
    GLM_4_7,
    MINIMAX,
    KIMI,
    LLAMA,
    GRANITE,
    MISTRAL,
    MISTRAL_3,
    DEEPSEEK_3,
    DEEPSEEK_3_1,
    DEEPSEEK_4,
];
const TAGGED_FAMILIES: [&str; 4] = [QWEN_CODER, GLM, GLM_4_7, MINIMAX];
/// Renders neither tools nor calls.
const PLAIN: &str =
    "{% for m in messages %}[{{ m.role }}]{{ m.content }};{% endfor %}{{ '[assistant]' if add_generation_prompt }}";

static TOKENIZER: LazyLock<Arc<Tokenizer>> = LazyLock::new(|| {
    Arc::new(Tokenizer::new(&Preset::Micro.get_spec().open_model().unwrap().get_metadata().vocabulary).unwrap())
});

/// Its tokens are the bytes, `markers` of `kind`, and a stop token.
fn build_tokenizer(markers: &[&str], kind: TokenKind) -> Arc<Tokenizer> {
    let byte_texts = Vec::from_iter((0..=u8::MAX).map(|byte| format!("<0x{byte:02X}>")));
    let tokens =
        byte_texts.iter().map(|text| (text.as_str(), TokenKind::Byte)).chain(markers.iter().map(|&text| (text, kind)));
    let tokens = Vec::from_iter(tokens.chain([("<|im_end|>", TokenKind::Control)]));
    let options = TokenizerOptions { alphabet: Alphabet::Characters(SpacePrefix::Never), ..Default::default() };
    let vocabulary = Vocabulary::new(&tokens, MergeSource::Scores(vec![0.0; tokens.len()]), options).unwrap();
    Arc::new(Tokenizer::new(&vocabulary).unwrap())
}

fn build_input() -> ChatInput {
    let properties = json!({"code": {"type": "string"}, "days": {"type": "integer"}, "exact": {"type": "boolean"}});
    let call = json!({"type": "function", "function": {"name": "find", "arguments": "{\"days\":2}"}});
    ChatInput {
        messages: vec![json!({"role": "assistant", "content": "", "tool_calls": [call]})],
        tools: vec![
            json!({"type": "function", "function": {"name": "find", "parameters": {"properties": properties}}}),
        ],
        unix_seconds: 86_400 * 365,
        ..Default::default()
    }
}

fn render_template(source: &str, input: &ChatInput) -> Result<String, ChatError> {
    let tokens = ChatTemplate::new(source, None)?.encode_chat(&TOKENIZER, input)?.tokens;
    Ok(String::from_utf8(tokens.iter().flat_map(|&id| TOKENIZER.get_token_bytes(id)).copied().collect()).unwrap())
}

/// Joins consecutive events of one kind.
fn parse_pieces(parser: &OutputParser, pieces: Vec<&str>) -> Vec<OutputEvent> {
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
}

/// Checks that character-wise and whole input give the same result.
fn parse_output(source: &str, input: &ChatInput, output: &str) -> Vec<OutputEvent> {
    let parser = ChatTemplate::new(source, None).unwrap().encode_chat(&TOKENIZER, input).unwrap().output_parser;
    let [whole, streamed] =
        [vec![output], output.split_inclusive(|_| true).collect()].map(|pieces| parse_pieces(&parser, pieces));
    assert_eq!(whole, streamed);
    whole
}

fn build_find_input(properties: Value, is_strict: bool) -> ChatInput {
    let parameters = json!({"type": "object", "properties": properties});
    let tools = vec![json!({"function": {"name": "find", "parameters": parameters, "strict": is_strict}})];
    ChatInput { tools, enable_thinking: Some(false), ..build_history(&[("user", "")]) }
}

fn write_tagged_call(family: &str, arguments: &[(&str, &str)]) -> String {
    let (call, argument) = match family {
        QWEN_CODER => ("<tool_call>\n<function=find>\n@</function>\n</tool_call>", "<parameter=#>\n@\n</parameter>\n"),
        GLM => ("<tool_call>find\n@</tool_call>", "<arg_key>#</arg_key>\n<arg_value>@</arg_value>\n"),
        GLM_4_7 => ("<tool_call>find@</tool_call>", "<arg_key>#</arg_key><arg_value>@</arg_value>"),
        _ => (
            "<minimax:tool_call>\n<invoke name=\"find\">\n@</invoke>\n</minimax:tool_call>",
            "<parameter name=\"#\">@</parameter>\n",
        ),
    };
    let write_argument = |(name, value): &(&str, &str)| argument.replace('#', name).replace('@', value);
    call.replace('@', &arguments.iter().map(write_argument).collect::<String>())
}

fn is_output_allowed(source: &str, input: &ChatInput, output: &str) -> bool {
    let grammar = ChatTemplate::new(source, None).unwrap().encode_chat(&TOKENIZER, input).unwrap().grammar;
    grammar.is_none_or(|grammar| {
        let mut matcher = GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(&grammar).unwrap();
        let mut tokens = TOKENIZER.encode_text(output).into_iter().chain([TOKENIZER.get_stop_tokens()[0]]);
        tokens.all(|id| matcher.accept_token(id).is_ok())
    })
}

/// As `parse_output`, for an output that the grammar must allow if there is one.
fn parse_allowed_output(source: &str, input: &ChatInput, output: &str) -> Vec<OutputEvent> {
    assert!(is_output_allowed(source, input, output), "the grammar refuses {output:?}");
    parse_output(source, input, output)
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
        ("{%+ generation %}a\r\nb{%-endgeneration%}", "a\nb"),
        ("{{ 'a,b,c'.rsplit(',', 1) }}{{ 'a,b'.partition(',')[2] }}", "['a,b', 'c']b"),
        ("{{ {'a': [], 'b': [{}, 1e-7]} | tojson(separators=(',', ':')) }}", r#"{"a":[],"b":[{},1e-07]}"#),
        ("{{ ['é🙂'] | tojson(ensure_ascii=true) }}", r#"["\u00e9\ud83d\ude42"]"#),
        ("{{ [1e-7, '0.00001', {'a': -1e16}, 2.50, 3] }}", "[1e-07, '0.00001', {'a': -1e+16}, 2.5, 3]"),
        ("{{ {'a': [true, none, 'b']} | string }}", "{'a': [True, None, 'b']}"),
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

fn build_history(messages: &[(&str, &str)]) -> ChatInput {
    let messages = messages.iter().map(|(role, content)| json!({"role": role, "content": content})).collect();
    ChatInput { messages, ..Default::default() }
}

#[test]
fn template_without_tools_gets_them_in_the_format_of_its_family() {
    for (family, expected_call) in [
        ("", "<tool_call>\n{\"name\": \"find\", \"arguments\": {\"days\": 2}}\n</tool_call>"),
        (GRANITE, r#"<|tool_call|>[{"name": "find", "arguments": {"days": 2}}]"#),
        (DEEPSEEK_3, "<｜tool▁call▁begin｜>function<｜tool▁sep｜>find\n```json\n{\"days\": 2}\n```<｜tool▁call▁end｜>"),
        (DEEPSEEK_3_1, "<｜tool▁call▁begin｜>find<｜tool▁sep｜>{\"days\": 2}<｜tool▁call▁end｜>"),
    ] {
        let prompt = render_template(&format!("{PLAIN}{family}"), &build_input()).unwrap();
        let expected_example = expected_call.replace("find", "NAME").replace("\"days\": 2", r#""PARAMETER": "VALUE""#);
        assert!(prompt.starts_with("[system]You can call these tools:\n[{\"type\": \"function\""), "{prompt}");
        assert!(prompt.contains(expected_call) && prompt.contains(&expected_example), "{prompt}");
    }
}

#[test]
fn conversation_with_tools_selects_the_tool_template() {
    let template = ChatTemplate::new("a", Some("b")).unwrap();
    for (input, expected) in [(build_history(&[("user", "")]), "a"), (build_input(), "b")] {
        assert_eq!(template.encode_chat(&TOKENIZER, &input).unwrap().tokens, TOKENIZER.encode_text(expected));
    }
}

#[test]
fn calls_are_encoded_as_the_template_needs_them_whatever_their_arguments() {
    for (expression, expected, expected_if_empty) in [
        ("f.name ~ f.arguments | items | list | length", "find1", "find0"),
        ("m.content.strip() + f.name + f.arguments", r#"find{"days":2}"#, "find{}"),
        ("f.name + f.arguments if m.content is none", r#"find{"days":2}"#, "find{}"),
    ] {
        let head = "{% for m in messages if m.tool_calls %}{% set f = m.tool_calls[0].function %}{{ ";
        let source = [QWEN_CODER, head, expression, " }}{% endfor %}"].concat();
        let mut input = build_input();
        assert_eq!(render_template(&source, &input).unwrap(), expected);
        for arguments in [json!(""), json!("null"), Value::Null] {
            input.messages[0]["tool_calls"][0]["function"]["arguments"] = arguments;
            assert_eq!(render_template(&source, &input).unwrap(), expected_if_empty);
        }
    }
}

#[test]
fn call_ids_have_the_form_that_the_family_expects() {
    let mut input = build_input();
    input.messages[0]["tool_calls"][0]["id"] = "call_x".into();
    input.messages.push(json!({"role": "tool", "content": "!", "tool_call_id": "call_x"}));
    let body = "{% for m in messages[1:] %}{% for call in m.tool_calls %}{{ call.function.name }} {{ call.id }} {% else %}{{ m.tool_call_id }}{{ m.content }}{% endfor %}{% endfor %}";
    for (family, id) in [(KIMI, "functions.find:0"), (MISTRAL, "000000000"), (GRANITE, "call_x")] {
        assert_eq!(render_template(&format!("{family}{body}"), &input).unwrap(), format!("find {id} {id}!"));
    }
}

#[test]
fn history_that_a_template_refuses_is_flattened() {
    let source = format!(
        "{{% for m in messages %}}{{{{ raise_exception('') if m.role != loop.cycle('user', 'assistant') }}}}{{% endfor %}}{PLAIN}"
    );
    let input = build_history(&[("system", "a"), ("assistant", "b"), ("tool", "c"), ("user", "d"), ("system", "e")]);
    let expected = "[user]a;[assistant]b;[user]<tool_response>\nc\n</tool_response>\n\nd\n\ne;[assistant]";
    assert_eq!(render_template(&source, &input).unwrap(), expected);
}

#[test]
fn thinking_is_turned_off_with_or_without_a_switch_in_the_template() {
    let input = ChatInput { enable_thinking: Some(false), ..build_history(&[("user", "")]) };
    for (source, expected) in [
        ("<think>\n\n", "<think>\n\n</think>\n\n"),
        ("{# R1-0528 only strips </think> from earlier answers. #}", "<think>\n\n</think>\n\n"),
        ("{{ '<think>' if thinking else '</think>' }}", "</think>"),
        ("{# <think> #}{{ '/nothink' if enable_thinking is false }}", "/nothink"),
        ("plain", "plain"),
    ] {
        assert_eq!(render_template(source, &input).unwrap(), expected);
        assert_eq!(parse_output(source, &input, "Yes."), [Text("Yes.".into())]);
    }
}

#[test]
fn final_message_is_continued_in_its_answer_or_its_reasoning() {
    let source = format!("{PLAIN}{{{{ '<think>\n' if add_generation_prompt }}}}");
    for (content, expected_end, expected_event) in [
        ("1, 2,", "1, 2,", Text(" 3".into())),
        ("<think>a</think>1, ", "<think>a</think>1, ", Text(" 3".into())),
        ("<think>1, 2,", "<think>\n1, 2,", Reasoning(" 3".into())),
        ("", "<think>\n", Reasoning("3".into())),
    ] {
        let input =
            ChatInput { continues_final_message: true, ..build_history(&[("user", "q"), ("assistant", content)]) };
        assert_eq!(render_template(&source, &input).unwrap(), format!("[user]q;[assistant]{expected_end}"));
        assert_eq!(parse_output(&source, &input, " 3"), [expected_event]);
    }
}

#[test]
fn every_family_yields_reasoning_text_and_calls() {
    let call = || build_call(json!({"days": 2}));
    let json_call = r#"{"name": "find", "arguments": {"days": 2}}"#;
    let deepseek_calls = "<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>function<｜tool▁sep｜>find\n```json\n{\"days\": 2}\n```<｜tool▁call▁end｜>\n\
        <｜tool▁calls▁end｜><｜tool▁calls▁begin｜><｜tool▁call▁begin｜>find<｜tool▁sep｜>{\"days\": 2}<｜tool▁call▁end｜><｜tool▁calls▁end｜>";
    let tagged_call = "<tool_call>\n<function=find>\n<parameter=code>\n007\n\n</parameter>\n<parameter=days>\n2\n</parameter>\n\
        <parameter=exact>\nTrue\n</parameter>\n</function>\n</tool_call>";
    let cases = [
        (
            HERMES,
            format!(
                "<think>\na < b\n</think>\n\nOK.\n<tool_call>\n{json_call}\n</tool_call>\n<tool_call>{json_call}</tool_call>\n"
            ),
            vec![Reasoning("a < b".into()), Text("OK.".into()), call(), call()],
        ),
        (HERMES, tagged_call.to_owned(), vec![build_call(json!({"code": "007\n", "days": 2, "exact": true}))]),
        (HERMES, "<think>unfinished".to_owned(), vec![Reasoning("unfinished".into())]),
        (
            QWEN_CODER,
            "Wait.\n<function=find>\n<parameter=days>\n2\n</parameter>\n</function>\n</tool_call>".to_owned(),
            vec![Text("Wait.".into()), call()],
        ),
        (
            HERMES,
            r#"<tool_call>{"name": "find", "arguments": {"code": "</tool_call>"}}</tool_call>"#.to_owned(),
            vec![build_call(json!({"code": "</tool_call>"}))],
        ),
        (
            GLM,
            "\n<think>a</think>\n<tool_call>find\n<arg_key>days</arg_key>\n<arg_value>2</arg_value>\n</tool_call>"
                .to_owned(),
            vec![Reasoning("a".into()), call()],
        ),
        (GLM_4_7, "</think><tool_call>find</tool_call>".to_owned(), vec![build_call(json!({}))]),
        (
            MINIMAX,
            format!(
                "</think><minimax:tool_call>{}</minimax:tool_call>",
                "<invoke name=\"find\">\n<parameter name=\"days\">2</parameter>\n</invoke>\n".repeat(2)
            ),
            vec![call(), call()],
        ),
        (
            KIMI,
            "<|tool_calls_section_begin|><|tool_call_begin|>functions.find:3<|tool_call_argument_begin|>\
             {\"days\": 2}<|tool_call_end|><|tool_calls_section_end|>"
                .to_owned(),
            vec![call()],
        ),
        (MISTRAL_3, r#"[TOOL_CALLS]find[ARGS]{"days": 2}"#.repeat(2), vec![call(), call()]),
        (GRANITE, format!("<|tool_call|>[{json_call}, {json_call}]"), vec![call(), call()]),
        (LLAMA, r#" {"name": "find", "parameters": {"days": 2}}"#.to_owned(), vec![call()]),
        (GRANITE, format!("<tool_call>[{json_call}]"), vec![call()]),
        (LLAMA, format!("<|python_tag|>{json_call}"), vec![call()]),
        (DEEPSEEK_3, format!("Hm.\n</think>\n\n{deepseek_calls}"), vec![Reasoning("Hm.".into()), call(), call()]),
    ];
    for (source, output, expected) in cases {
        assert_eq!(parse_output(source, &build_input(), &output), expected, "{output}");
    }
}

#[test]
fn malformed_calls_and_late_markers_stay_text() {
    for (source, output) in [
        (HERMES, "a <tool_call>{\"name\": 1}</tool_call> b "),
        (HERMES, "<tool_call>{\"name\": \"find\", \"argu"),
        (HERMES, " Write <think> first. <tool"),
        (LLAMA, r#"{"name": "Ada", "age": 36}"#),
        (GRANITE, "<|tool_call|>[]"),
        (QWEN_CODER, "Write <function=other></function>"),
        (GLM, "<tool_call>is a marker</tool_call>"),
    ] {
        assert_eq!(parse_output(source, &build_input(), output), [Text(output.into())]);
    }
}

/// What `build_schema` describes.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Arguments {
    days: u8,
    unit: String,
    code: String,
    #[serde(rename = "note")]
    _note: Option<String>,
    flags: Option<Vec<bool>>,
}

fn build_schema() -> Value {
    json!({
        "type": "object",
        "properties": {
            "days": {"type": "integer", "minimum": 3, "maximum": 14},
            "unit": {"$ref": "#/$defs/Unit"},
            "code": {"type": "string", "pattern": "^[0-9]{3}$"},
            "note": {"anyOf": [{"type": "string"}, {"type": "null"}]},
            "flags": {"type": "array", "items": {"type": "boolean"}, "maxItems": 2},
        },
        "required": ["days", "unit", "code"],
        "additionalProperties": false,
        "$defs": {"Unit": {"enum": ["°C", "1"]}},
    })
}

fn check_arguments(text: &str) {
    let Arguments { days, unit, code, flags, .. } = serde_json::from_str(text).expect(text);
    let is_code = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_digit());
    assert!(
        (3..=14).contains(&days) && ["°C", "1"].contains(&&*unit) && is_code && flags.unwrap_or_default().len() <= 2,
        "{text}"
    );
}

/// Samples as a model that writes markers in random order wherever the mask allows them, and otherwise any token.
fn generate_text(grammar: &str, extra_fragments: &[&str], random: &mut impl Rng) -> String {
    const FRAGMENTS: &str = "<think> </think> <tool_call> </tool_call> <function= </parameter> </arg_value> \" { } a \n \
        <minimax:tool_call> <|tool_calls_section_begin|> <|tool_call|> <|python_tag|> [TOOL_CALLS] <｜tool▁calls▁begin｜> \
        \n</parameter>\n </arg_value>\n \n<parameter> <arg_value>";
    // Nothing is masked within a tagged value, so only the model ends one.
    const VALUE_ENDS: [&str; 6] = [
        "\n</parameter>\n<parameter=",
        "\n</parameter>\n</function>\n</tool_call>",
        "</parameter>\n<parameter name=\"",
        "</parameter>\n</invoke>",
        "</arg_value>\n<arg_key>",
        "</arg_value>\n</tool_call>",
    ];
    const DSML_FRAGMENTS: [&str; 3] = [
        "<｜DSML｜tool_calls>",
        "</｜DSML｜parameter>\n<｜DSML｜parameter name=\"",
        "</｜DSML｜parameter>\n</｜DSML｜invoke>",
    ];
    let mut fragments: Vec<Vec<u32>> = FRAGMENTS
        .split(' ')
        .chain(VALUE_ENDS)
        .chain(DSML_FRAGMENTS.into_iter().filter(|_| grammar.contains(tool_format::DSML_TOKEN)))
        .chain(extra_fragments.iter().copied())
        .map(|text| TOKENIZER.encode_text(text))
        .collect();
    fragments.push(TOKENIZER.get_stop_tokens().to_vec());
    let mut matcher = GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(grammar).expect(grammar);
    let (mut text, mut decoder, mut fragment) = (String::new(), StreamDecoder::default(), &[][..]);
    loop {
        let mut logits = vec![0.0; TOKENIZER.get_token_count()];
        matcher.mask_logits(&mut logits).unwrap_or_else(|error| panic!("{error} after {text:?} in\n{grammar}"));
        let allowed: Vec<u32> = (0..logits.len() as u32).filter(|&id| logits[id as usize] == 0.0).collect();
        if fragment.is_empty() {
            fragment = &fragments[random.random_range(0..fragments.len())];
        }
        let id;
        (id, fragment) = if allowed.contains(&fragment[0]) {
            (fragment[0], &fragment[1..])
        } else {
            (allowed[random.random_range(0..allowed.len())], &[][..])
        };
        matcher.accept_token(id).unwrap();
        if TOKENIZER.get_stop_tokens().contains(&id) {
            return text;
        }
        text += &decoder.push_token(&TOKENIZER, id);
        assert!(text.len() < 100_000, "the text does not end in\n{grammar}");
    }
}

/// Whether `reason` is an ambiguous end of a value, and `output` does open an argument within a value, where `grammar`
/// allows any name. A model that has omitted a closing tag, or that quotes a call, writes the same text.
fn is_ambiguous(family: &str, grammar: &str, output: &str, reason: &str) -> bool {
    let Some([name_start, ..]) = tool_format::ToolFormat::detect_format(family).unwrap().argument_delimiters else {
        return false;
    };
    let mut matcher = GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(grammar).unwrap();
    let unknown_name = TOKENIZER.encode_text("?")[0];
    let is_within_value = |part: &str| {
        TOKENIZER.encode_text(part).into_iter().for_each(|id| matcher.accept_token(id).unwrap());
        let mut logits = vec![0.0; TOKENIZER.get_token_count()];
        matcher.mask_logits(&mut logits).unwrap();
        part.ends_with(name_start) && logits[unknown_name as usize] == 0.0
    };
    reason.contains("unclosed tag") && output.split_inclusive(name_start).any(is_within_value)
}

/// Whether two arguments of a call of `find_all` in `output` have one name.
fn has_repeated_head(format: &tool_format::ToolFormat, output: &str) -> bool {
    let Some([name_start, name_end, _]) = format.argument_delimiters else { return false };
    output.split("find_all").skip(1).any(|call| {
        let names = call.split(name_start).skip(1).filter_map(|head| Some(head.split_once(&name_end[..1])?.0));
        names.clone().count() > std::collections::HashSet::<_>::from_iter(names).len()
    })
}

#[test]
fn every_text_that_a_grammar_allows_parses_to_what_was_requested() {
    check_sampled_texts(true);
}

#[test]
fn every_text_that_a_grammar_of_strict_and_lenient_tools_allows_parses_to_what_was_requested() {
    check_sampled_texts(false);
}

fn check_sampled_texts(is_second_tool_strict: bool) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let tools = vec![
        json!({"function": {"name": "find", "parameters": build_schema(), "strict": true}}),
        json!({"function": {"name": "find_all", "strict": is_second_tool_strict}}),
    ];
    let response_schema = Some(ResponseSchema { schema: build_schema(), is_strict: true });
    let base = ChatInput { tools, allows_parallel_tool_calls: true, ..build_history(&[("user", "")]) };
    let cases = [
        (ChatInput { tool_choice: ToolChoice::Function("find".into()), ..base.clone() }, 1..=1),
        (ChatInput { tool_choice: ToolChoice::Required, ..base.clone() }, 1..=usize::MAX),
        (ChatInput { tools: Vec::new(), response_schema: response_schema.clone(), ..base.clone() }, 0..=0),
        (ChatInput { response_schema, ..base.clone() }, 0..=usize::MAX),
        (base, 0..=usize::MAX),
    ];
    for (source, (input, call_counts)) in
        FAMILIES.iter().flat_map(|source| cases.iter().map(move |case| (source, case)))
    {
        let grammar = ChatTemplate::new(source, None).unwrap().encode_chat(&TOKENIZER, input).unwrap().grammar.unwrap();
        let (format, mut total_call_count) = (tool_format::ToolFormat::detect_format(source).unwrap(), 0);
        // No mask applies to free text before the whole head of a call.
        let [start, middle, _] = format.call_delimiters;
        let name = if format.has_call_index { "find:0" } else { "find" };
        let tag = if middle.is_empty() { "<arg_key>" } else { middle };
        let head = ["</think>", format.start_marker, format.list_delimiters[0], start, name, tag].concat();
        let fragments = Vec::from_iter((!input.has_forced_format()).then_some(head.as_str()));
        let (mut text_block_count, mut repeated_name_count) = (0, 0);
        for _ in 0..30 {
            let output = generate_text(&grammar, &fragments, &mut random);
            let (mut answer, mut call_count) = (String::new(), 0);
            for event in parse_output(source, input, &output) {
                call_count += usize::from(matches!(event, ToolCall { .. }));
                match event {
                    Text(text) => answer += &text,
                    ToolCall { name, arguments } if name == "find" => check_arguments(&arguments),
                    ToolCall { name, arguments } if !is_second_tool_strict && input.tool_choice == ToolChoice::Auto => {
                        // A `Value` cannot hold every JSON number.
                        let is_json = serde_json::from_str::<serde::de::IgnoredAny>(&arguments).is_ok();
                        assert!(name == "find_all" && is_json && arguments.starts_with('{'), "{output:?}")
                    }
                    ToolCall { name, arguments } => assert_eq!([name, arguments], ["find_all", "{}"], "{output:?}"),
                    Reasoning(_) => {}
                    InvalidAnswer(reason) => panic!("{output:?}: {reason}"),
                    // No grammar can record the names of undeclared arguments.
                    InvalidCall(reason) if reason == r#"a call of "find_all" repeats an argument"# => {
                        assert!(!is_second_tool_strict && input.tool_choice == ToolChoice::Auto, "{output:?}");
                        assert!(has_repeated_head(format, &output), "{output:?}");
                        repeated_name_count += 1;
                    }
                    // Only free text can repeat the end of a call.
                    InvalidCall(reason) => {
                        assert!(TAGGED_FAMILIES.contains(source) || *source == DEEPSEEK_4, "{output:?}");
                        assert!(!input.has_forced_format() && reason.contains("occurs again"), "{reason}: {output:?}")
                    }
                }
            }
            // In free text, a malformed call of another name makes its whole block text.
            let can_be_text = !input.has_forced_format() && format.call_separator.is_some();
            assert!(
                call_counts.contains(&call_count) && (can_be_text || !answer.contains("find")),
                "{source}: {output:?}"
            );
            match call_count {
                _ if !input.has_forced_format() => {}
                0 => check_arguments(&answer),
                _ => assert_eq!(answer, "", "{source}: {output:?}"),
            }
            total_call_count += call_count;
            text_block_count += usize::from(answer.contains("find"));
        }
        assert!(repeated_name_count <= 2, "{source}: {repeated_name_count} calls repeat an argument");
        assert!(text_block_count < 15, "{source}: {text_block_count} of 30 outputs have a block as text");
        assert_eq!(total_call_count > 0, !input.tools.is_empty(), "{grammar}");
    }
}

#[test]
fn long_chain_of_references_does_not_overflow_the_stack() {
    let links = (0..4000)
        .map(|index| (index.to_string(), json!({"type": "array", "items": {"$ref": format!("#/d/{}", index + 1)}})));
    let links: Value = links.chain([("4000".to_owned(), json!({}))]).collect();
    let response_schema = Some(ResponseSchema { schema: json!({"$ref": "#/d/0", "d": links}), is_strict: true });
    let input = ChatInput { response_schema, ..Default::default() };
    let grammar = ChatTemplate::new("", None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().grammar.unwrap();
    let mut matcher = GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(&grammar).unwrap();
    assert!(TOKENIZER.encode_text("[[]]").into_iter().all(|id| matcher.accept_token(id).is_ok()));
}

const OUTPUT_PATTERN: &str = r#"(<think>|</think>|<tool_call>|</tool_call>|<\|python_tag\|>|<\|tool_call\|>|<｜tool▁calls▁(begin|end)｜>|<function=a>|</function>|\{"name":"find"\}|[ \n<{é]){1,10}"#;

proptest! {
    #[test]
    fn parsing_does_not_depend_on_token_boundaries(source in prop::sample::select(&FAMILIES[..]), output in OUTPUT_PATTERN) {
        let events = parse_output(source, &build_input(), &output);
        prop_assert!(!events.contains(&Text(String::new())));
    }

    #[test]
    fn output_is_unchanged_without_tools_and_reasoning(output in OUTPUT_PATTERN) {
        let input = ChatInput { tools: Vec::new(), ..build_input() };
        prop_assert_eq!(parse_output(GRANITE, &input, &output), [Text(output)]);
    }
}
