//! The calls of a reply are those that the model made, with the values that it wrote.

use super::*;

const JSON_CALL: &str = "<tool_call>\n{\"name\": \"find\", \"arguments\": {\"days\": 2}}\n</tool_call>";
const TAGGED_CALL: &str = "<tool_call>\n<function=find>\n<parameter=days>\n2\n</parameter>\n</function>\n</tool_call>";

fn build_raw_call(arguments: &str) -> OutputEvent {
    ToolCall { name: "find".to_owned(), arguments: arguments.to_owned() }
}

#[test]
fn no_prefix_of_a_call_is_a_different_call() {
    let input = build_find_input(json!({"code": {"type": "string"}, "days": {"type": "integer"}}), false);
    let expected = [build_call(json!({"code": "a", "days": 30}))];
    // A Qwen model may write GLM's syntax too.
    for (source, family) in TAGGED_FAMILIES.map(|family| (family, family)).into_iter().chain([(HERMES, GLM)]) {
        let output = write_tagged_call(family, &[("code", "a"), ("days", "30")]);
        assert_eq!(parse_output(source, &input, &output), expected);
        for prefix in (1..output.len()).map(|length| &output[..length]) {
            let events = parse_output(source, &input, prefix);
            assert!(events == [Text(prefix.into())] || events == expected, "{prefix:?} gave {events:?}");
        }
    }
}

#[test]
fn call_within_the_argument_of_an_unfinished_call_is_text() {
    for value in
        [TAGGED_CALL, "<parameter=a>1</parameter> b", "<parameter=a>\n</parameter>\n<parameter=code>\n</parameter>"]
    {
        let output = format!("<tool_call>\n<function=find>\n<parameter=code>\n{value}\n{TAGGED_CALL}\nand");
        assert_eq!(parse_output(QWEN_CODER, &build_input(), &output), [Text(output)]);
    }
}

#[test]
fn closing_tag_within_a_value_is_part_of_it() {
    let properties = json!({"code": {"type": "string"}, "tags": {"type": "array", "items": {"type": "string"}}});
    let values = [
        "",
        "a\n",
        "<a>\n  <parameter name=\"port\">80</parameter>\n  <parameter name=\"host\">b</parameter>\n</a>",
        "<parameter>\n<name>a</name>\n</parameter>\n<b/>",
        "<parameter name=\"a\"/>",
        "<arg_value>1</arg_value>\n2",
    ];
    for (family, is_strict) in TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        for value in values {
            let output = write_tagged_call(family, &[("code", value), ("tags", r#"["</parameter></arg_value>"]"#)]);
            let events = parse_allowed_output(family, &build_find_input(properties.clone(), is_strict), &output);
            let expected = build_call(json!({"code": value, "tags": ["</parameter></arg_value>"]}));
            assert_eq!(events, [expected], "is_strict {is_strict}: {output}");
        }
    }
    for value in [TAGGED_CALL, "Write <parameter=a> first."] {
        let output = write_tagged_call(QWEN_CODER, &[("code", value)]);
        assert_eq!(parse_output(QWEN_CODER, &build_input(), &output), [build_call(json!({"code": value}))]);
    }
}

#[test]
fn unclosed_tag_within_a_value_is_part_of_it() {
    let properties = json!({"code": {"type": "string"}, "path": {"type": "string"}});
    let values = [
        "<config>\n<parameter name=\"timeout\">",
        "<parameter name=\"path\">",
        "run <parameter> now",
        "<parameter>",
        "a\n<parameter=b>\nc",
        "<arg_key>a</arg_key><arg_value>",
    ];
    for (family, is_strict) in TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let input = build_find_input(properties.clone(), is_strict);
        for (code, path) in values.into_iter().flat_map(|value| [(value, "a.xml"), ("a", value), (value, value)]) {
            let output = write_tagged_call(family, &[("code", code), ("path", path)]);
            let call = build_call(json!({"code": code, "path": path}));
            let events = parse_allowed_output(family, &input, &format!("{output}\n{output}"));
            assert_eq!(events, [call.clone(), call], "is_strict {is_strict}: {output}");
        }
    }
}

#[test]
fn constrained_value_ends_at_a_closing_tag_without_a_leading_line_feed() {
    let input = build_find_input(json!({"code": {"type": "string"}, "path": {"type": "string"}}), true);
    let output =
        write_tagged_call(QWEN_CODER, &[("code", "a"), ("path", "b")]).replace("\n</parameter>", "</parameter>");
    assert_eq!(parse_allowed_output(QWEN_CODER, &input, &output), [build_call(json!({"code": "a", "path": "b"}))]);
}

#[test]
fn constrained_value_can_have_consecutive_unindented_elements() {
    let string = json!({"type": "string"});
    let input = build_find_input(json!({"path": string, "code": string, "mode": string}), true);
    let value = ["a", "b", "path", "code"].map(|name| format!("<parameter name=\"{name}\">1</parameter>")).join("\n");
    let output = write_tagged_call(MINIMAX, &[("path", "a"), ("code", &value), ("mode", "b")]);
    let expected = build_call(json!({"path": "a", "code": value, "mode": "b"}));
    assert_eq!(parse_allowed_output(MINIMAX, &input, &output), [expected]);
}

#[test]
fn constrained_value_can_have_an_unmatched_delimiter() {
    let input = build_find_input(json!({"code": {"type": "string"}, "path": {"type": "string"}}), true);
    for family in TAGGED_FAMILIES {
        let closing_tag = if [GLM, GLM_4_7].contains(&family) { "</arg_value>" } else { "</parameter>" };
        for value in [
            "a\n#\nb",
            "#\n\nb\n#\né",
            "a\n#\n  <b/>",
            "a\n#\n<b/>",
            "a\n#\n</b>",
            "a\n#\n</function>\nb",
            "a\n#\n #\nb",
            "a\n#\n ",
        ] {
            let value = value.replace('#', closing_tag);
            let output = write_tagged_call(family, &[("code", &value), ("path", &value)]);
            let expected = build_call(json!({"code": value, "path": value}));
            assert_eq!(parse_allowed_output(family, &input, &output), [expected], "{output}");
        }
    }
}

#[test]
fn markup_of_an_invalid_call_does_not_become_part_of_a_constrained_value() {
    let mut input = build_find_input(json!({"code": {"type": "string"}, "path": {"type": "string"}}), true);
    input.tools[0]["function"]["parameters"]["required"] = json!(["code", "path"]);
    for family in TAGGED_FAMILIES {
        for arguments in
            [&[("code", "a"), ("other", "b"), ("path", "c")][..], &[("code", "a"), ("path", "b"), ("other", "c")]]
        {
            assert!(!is_output_allowed(family, &input, &write_tagged_call(family, arguments)), "{family}");
        }
        let output = write_tagged_call(family, &[("code", "a"), ("path", "b")]);
        let output = ["<parameter=path", "<parameter name=\"path", "<arg_key>path"]
            .iter()
            .fold(output, |output, head| output.replace(head, &format!("\n {head}")));
        assert_eq!(parse_allowed_output(family, &input, &output), [build_call(json!({"code": "a", "path": "b"}))]);
    }
}

#[test]
fn constrained_call_can_end_the_reasoning() {
    let input = build_find_input(json!({"days": {"type": "integer"}, "code": {"type": "string"}}), true);
    let call = || build_call(json!({"days": 2}));
    for tool_choice in [ToolChoice::Auto, ToolChoice::Required] {
        let input = ChatInput { enable_thinking: None, tool_choice, allows_parallel_tool_calls: true, ..input.clone() };
        let tagged_calls = TAGGED_FAMILIES.map(|family| (family, write_tagged_call(family, &[("days", "2")])));
        let json_calls = [JSON_CALL.to_owned(), JSON_CALL.replace('\n', "")].map(|block| (HERMES, block));
        for (family, block) in tagged_calls.into_iter().chain(json_calls) {
            let source = format!("{family}<think>");
            let parse_reasoning = |text: String| parse_allowed_output(&source, &input, &text);
            assert_eq!(parse_reasoning(format!("a\n{block}")), [Reasoning("a".into()), call()]);
            let mention = "Use <tool_call> or <minimax:tool_call>\ntags.";
            assert_eq!(
                parse_reasoning(format!("{mention}{block}\n{block}\n")),
                [Reasoning(mention.into()), call(), call()]
            );
            assert_eq!(parse_reasoning(format!("{block} b</think>{block}")), [Reasoning(format!("{block} b")), call()]);
            let invalid_block = block.replace('2', "true");
            assert!(!is_output_allowed(&source, &input, &invalid_block), "{family}");
            assert_eq!(parse_reasoning(format!("{invalid_block}</think>{block}")), [Reasoning(invalid_block), call()]);
        }
        let compact_block = r#"<tool_call>{"name":"find","arguments":{"days":true}}</tool_call>"#;
        let events = parse_allowed_output(HERMES, &input, &format!("<think>{compact_block}{JSON_CALL}"));
        assert_eq!(events, [Reasoning(compact_block.into()), call()]);
    }
}

#[test]
fn end_of_reasoning_within_a_string_abandons_a_constrained_draft() {
    let (string, list) = (json!({"type": "string"}), json!({"type": "array"}));
    let mut input = build_find_input(json!({"tags": list, "path": string, "days": list, "code": string}), true);
    input.tools[0]["function"]["parameters"]["required"] = json!(["path"]);
    (input.enable_thinking, input.allows_parallel_tool_calls) = (None, true);
    for family in TAGGED_FAMILIES {
        let (source, block) = (format!("{family}<think>"), write_tagged_call(family, &[("path", "</think>")]));
        let call = build_call(json!({"path": "</think>"}));
        let closing_tag = if [GLM, GLM_4_7].contains(&family) { "</arg_value>" } else { "</parameter>" };
        let nested_draft = write_tagged_call(family, &[("tags", "[\"a@")]);
        for value in ["@", "a\nno.\n@", &format!("a\n{closing_tag}\nb@"), &nested_draft] {
            for arguments in [&[("path", value)][..], &[("tags", "[\"a\"]"), ("path", "a"), ("code", value)]] {
                let draft = write_tagged_call(family, arguments);
                let draft = draft.split_once('@').unwrap().0;
                for (answer, expected) in [(block.as_str(), call.clone()), ("b", Text("b".into()))] {
                    let events = parse_allowed_output(&source, &input, &format!("{draft}</think>\n\n{answer}"));
                    assert_eq!(events, [Reasoning(draft.trim_end().into()), expected]);
                }
                let invalid_block = write_tagged_call(family, &[("tags", "1"), ("path", "a")]);
                assert!(!is_output_allowed(&source, &input, &format!("{draft}</think>{invalid_block}")), "{draft}");
            }
        }
    }
}

#[test]
fn constrained_call_in_a_related_format_is_validated() {
    let input = build_find_input(json!({"days": {"type": "integer"}}), true);
    let write_call = |days| write_tagged_call(QWEN_CODER, &[("days", days)]);
    assert_eq!(parse_allowed_output(HERMES, &input, &write_call("2")), [build_call(json!({"days": 2}))]);
    assert!(matches!(parse_allowed_output(HERMES, &input, &write_call("a"))[..], [InvalidCall(_)]));
}

#[test]
fn grammar_with_reasoning_fits_400_tools() {
    let properties: serde_json::Map<_, _> =
        (0..8).map(|index| (format!("parameter_{index}"), json!({"type": "string"}))).collect();
    let parameters = json!({"type": "object", "properties": properties, "required": ["parameter_0"]});
    let build_tool = |index| {
        let name = format!("mcp__github__create_issue_{index}");
        json!({"function": {"name": name, "parameters": parameters, "strict": true}})
    };
    let input = ChatInput { tools: (0..400).map(build_tool).collect(), ..build_history(&[("user", "")]) };
    for family in [HERMES, QWEN_CODER, GLM, MINIMAX] {
        assert!(is_output_allowed(&format!("{family}<think>"), &input, "a</think>b"), "{family}");
    }
}

#[test]
fn grammar_with_reasoning_fits_400_tools_with_distinct_parameter_names() {
    let build_tool = |tool_index| {
        let names = (0..8).map(|index| format!("parameter_{tool_index}_{index}"));
        let properties: Value = names.map(|name| (name, json!({"type": "string"}))).collect();
        let parameters = json!({"type": "object", "properties": properties});
        json!({"function": {"name": format!("tool_{tool_index}"), "parameters": parameters, "strict": true}})
    };
    let input = ChatInput { tools: (0..400).map(build_tool).collect(), ..build_history(&[("user", "")]) };
    for family in [QWEN_CODER, GLM, MINIMAX] {
        assert!(is_output_allowed(&format!("{family}<think>"), &input, "a</think>b"), "{family}");
    }
}

#[test]
fn every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let tools = vec![json!({"function": {"name": "find", "parameters": build_schema(), "strict": true}})];
    let fragments = [
        "<tool_call>\n{\"name\": \"find\", \"arguments\": ",
        "<tool_call>{\"name\":\"find\"}</tool_call>",
        "<tool_call>\n<function=find>\n",
        "<tool_call>find\n",
        "<minimax:tool_call>\n<invoke name=\"find\">\n",
        "<|tool_calls_section_begin|><|tool_call_begin|>functions.find:",
        "<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>find<｜tool▁sep｜>",
        "<|tool_call|>[{\"name\": \"find\", \"arguments\": ",
        "[TOOL_CALLS]find[ARGS]",
        "<parameter name=\"note\">",
        "<parameter name=\"flags\">",
        "<parameter=note>\n",
        "<arg_key>note",
        " ",
    ];
    for (family, allows_parallel_tool_calls) in
        FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)])
    {
        let (tools, tool_choice, source) = (tools.clone(), ToolChoice::Required, format!("{family}<think>"));
        let input = ChatInput { tools, tool_choice, allows_parallel_tool_calls, ..build_history(&[("user", "")]) };
        let prompt = ChatTemplate::new(&source, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap();
        let answer_input = ChatInput { enable_thinking: Some(false), ..input.clone() };
        let answer_prompt = ChatTemplate::new(&source, None).unwrap().encode_chat(&TOKENIZER, &answer_input).unwrap();
        let (answer_grammar, mut call_count) = (answer_prompt.grammar.unwrap(), 0);
        for _ in 0..8 {
            let output = generate_text(prompt.grammar.as_ref().unwrap(), &fragments, &mut random);
            let mut events = parse_output(&source, &input, &output);
            events.retain(|event| !matches!(event, Reasoning(_)));
            assert!(events.len() == 1 || (allows_parallel_tool_calls && events.len() > 1), "{source}: {output:?}");
            // The fragments can start an argument within a value without quotes.
            let answer = output.split_once("</think>").map_or("", |(_, answer)| answer.trim_start());
            events.retain(
                |event| !matches!(event, InvalidCall(reason) if is_ambiguous(family, &answer_grammar, answer, reason)),
            );
            call_count += events.len();
            for event in events {
                let ToolCall { arguments, .. } = event else { panic!("{source}: {output:?} gave {event:?}") };
                check_arguments(&arguments);
            }
        }
        assert!(call_count > 0, "{source} gave no valid call");
    }
}

#[test]
fn missing_closing_tag_does_not_merge_two_arguments() {
    for family in TAGGED_FAMILIES {
        let output = write_tagged_call(family, &[("code", "MISSING"), ("days", "2")]);
        let output = ["\n</parameter>", "</parameter>", "</arg_value>"]
            .iter()
            .fold(output, |output, tag| output.replace(&format!("MISSING{tag}"), "a"));
        assert_eq!(parse_output(family, &build_find_input(json!({}), false), &output), [Text(output)]);
    }
}

#[test]
fn call_that_ends_the_output_also_ends_the_reasoning() {
    let call = || build_call(json!({"days": 2}));
    let parse_reasoning = |text: String| parse_output(HERMES, &build_input(), &format!("<think>{text}"));
    assert_eq!(parse_reasoning(format!("a\n{JSON_CALL}\n{JSON_CALL}\n")), [Reasoning("a".into()), call(), call()]);
    let draft = format!("a {JSON_CALL}");
    assert_eq!(parse_reasoning(format!("{draft} b")), [Reasoning(format!("{draft} b"))]);
    assert_eq!(parse_reasoning(format!("{draft}</think>b")), [Reasoning(draft), Text("b".into())]);
    let fragment = "<tool_call>{\"name\": \"a";
    assert_eq!(parse_reasoning(format!("{fragment}</think>{JSON_CALL}")), [Reasoning(fragment.into()), call()]);
}

#[test]
fn marker_in_prose_does_not_hide_a_later_call() {
    let glm_call = write_tagged_call(GLM, &[("days", "2")]);
    for (source, prose, call) in [
        (HERMES, "I use the <tool_call> tag.", JSON_CALL),
        (QWEN_CODER, "I use <tool_call> and <function=NAME> tags.", TAGGED_CALL),
        (GLM, "It is between <tool_call> and </tool_call>.", &glm_call),
        (MISTRAL_3, "I use the [TOOL_CALLS] tag.", r#"[TOOL_CALLS]find[ARGS]{"days": 2}"#),
    ] {
        let events = parse_output(source, &build_input(), &format!("{prose}\n{call}"));
        assert_eq!(events, [Text(prose.into()), build_call(json!({"days": 2}))]);
    }
}

#[test]
fn example_in_markdown_code_is_text() {
    for (source, call) in [(HERMES, JSON_CALL), (QWEN_CODER, TAGGED_CALL), (QWEN_CODER, &TAGGED_CALL[12..])] {
        let fragment = &call[..call.len() - 30];
        for text in [
            format!("Like this:\n\n```xml\n{call}\n```"),
            format!("1. ~~~~\n   ~~~\n{call}\n{call}\n   ~~~~\nDone."),
            format!("Write `{}`.", call.replace('\n', "")),
            format!("```\n{fragment}\n```"),
        ] {
            assert_eq!(parse_output(source, &build_input(), &text), [Text(text.clone())]);
            let events = parse_output(source, &build_input(), &format!("{text}\n{call}"));
            assert_eq!(events, [Text(text), build_call(json!({"days": 2}))]);
        }
        // Models often nest fences of one length, which leaves the last one open.
        let text = "```markdown\n```sh\nls\n```\n```";
        let events = parse_output(source, &build_input(), &format!("{text}\n{call}"));
        assert_eq!(events, [Text(text.into()), build_call(json!({"days": 2}))]);
        assert_eq!(parse_output(source, &build_input(), &format!("It`s\n{call} b"))[1], build_call(json!({"days": 2})));
    }
}

#[test]
fn text_after_a_fence_delimiter_does_not_make_an_example_a_call() {
    let closed_examples = ["这是格式。", "Done.", "Done", " done", "Or this\n```sh\nls\n```"]
        .map(|suffix| format!("```xml\n{JSON_CALL}\n```{suffix}"));
    let nested_examples = ["xml title=\"a\"", " xml", "{xml}", "xml a.xml", "`xml"]
        .map(|language| format!("```md\n```{language}\n{JSON_CALL}\n```\n```"));
    for text in closed_examples.into_iter().chain(nested_examples) {
        assert_eq!(parse_output(HERMES, &build_input(), &text), [Text(text.clone())]);
        let events = parse_output(HERMES, &build_input(), &format!("{text}\n{JSON_CALL}\nb"));
        assert_eq!(events, [Text(text), build_call(json!({"days": 2})), Text("\n\nb".into())]);
    }
}

#[test]
fn call_after_a_delimiter_that_starts_no_code_is_a_call() {
    let call = || build_call(json!({"days": 2}));
    for (before, after) in [
        ("It`s here: ", "\nRun `ls`."),
        ("It`s here: ", " Done."),
        ("```py\nx=1```\n", "\n```\ny\n```"),
        ("~~~ Plan ~~~\n", "\n~~~ End ~~~"),
        ("Code: ```py\nx=1\n```\n", "\nDone."),
    ] {
        let events = parse_output(HERMES, &build_input(), &format!("{before}{JSON_CALL}\n{JSON_CALL}{after}"));
        assert!(events.len() == 4 && events[1..3] == [call(), call()], "{before:?} gave {events:?}");
    }
    let text = format!("Write `{JSON_CALL}{JSON_CALL}`.").replace('\n', "");
    assert_eq!(parse_output(HERMES, &build_input(), &text), [Text(text)]);
}

#[test]
fn fences_around_calls_do_not_make_them_examples() {
    let readme = "# Tool\n```sh\nmake\n```\n";
    let json_call = JSON_CALL.replace(r#""days": 2"#, &format!(r#""code": {readme:?}"#));
    let tagged_call = write_tagged_call(QWEN_CODER, &[("code", readme)]);
    for (source, first, second) in [(HERMES, JSON_CALL, json_call), (QWEN_CODER, TAGGED_CALL, tagged_call)] {
        for before in [&format!("```markdown\n{readme}```"), "```sh\nls\n``` done", "```sh\nls", "```a\n```b\n```"] {
            for after in ["", "\nRun:\n```sh\nls\n```"] {
                let output = format!("{before}\nFirst.\n{first}\nSecond.\n{second}{after}");
                let mut events = parse_output(source, &build_input(), &output);
                events.retain(|event| matches!(event, ToolCall { .. }));
                assert_eq!(events, [json!({"days": 2}), json!({"code": readme})].map(build_call), "{output}");
            }
        }
        let output = format!("```sh\nls\n``` Now I run it\n{first}\n```sh\nls");
        assert!(parse_output(source, &build_input(), &output).contains(&build_call(json!({"days": 2}))), "{output}");
        for text in [format!("```markdown\n{readme}{first}\n```"), format!("```\n{first}\nor\n{second}\n```\nDone.")] {
            assert_eq!(parse_output(source, &build_input(), &text), [Text(text)]);
        }
    }
}

#[test]
fn call_syntax_in_a_json_answer_is_text() {
    let response_schema = Some(ResponseSchema { schema: json!({"type": "array"}), is_strict: true });
    let (input, output) =
        (ChatInput { response_schema, ..build_input() }, r#"["<function=find></function></tool_call>"]"#);
    assert_eq!(parse_allowed_output(QWEN_CODER, &input, output), [Text(output.into())]);
}

#[test]
fn texts_around_a_call_keep_a_separator() {
    for (before, after, expected) in [("\n", "\n", "\n\nb"), (" ", "", " b"), ("", "\n", "\nb")] {
        let events = parse_output(HERMES, &build_input(), &format!("a{before}{JSON_CALL}{after}b"));
        assert_eq!(events, [Text("a".into()), build_call(json!({"days": 2})), Text(expected.into())]);
    }
}

#[test]
fn numbers_keep_their_digits() {
    let input = build_find_input(json!({"a": {"type": "integer"}, "b": {"type": "array"}}), false);
    let (integer, list) = ("9400111899223197428490", "[0.12345678901234567890,1.50,1e999]");
    let arguments = format!(r#"{{"a":{integer},"b":{list}}}"#);
    let json_outputs = [
        (HERMES, format!(r#"<tool_call>{{"name": "find", "arguments": {arguments}}}</tool_call>"#)),
        (GRANITE, format!(r#"<|tool_call|>[{{"name": "find", "arguments": {arguments:?}}}]"#)),
        (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{arguments}")),
    ];
    let tagged_outputs =
        TAGGED_FAMILIES.map(|family| (family, write_tagged_call(family, &[("a", integer), ("b", list)])));
    for (source, output) in json_outputs.into_iter().chain(tagged_outputs) {
        assert_eq!(parse_output(source, &input, &output), [build_raw_call(&arguments)]);
    }
}

#[test]
fn tagged_argument_has_a_type_of_its_schema() {
    let (string, integer) = (json!({"type": "string"}), json!({"type": "integer"}));
    let list = json!({"type": "array", "items": string});
    for (schema, text, expected, is_strict) in [
        (json!({"anyOf": [list, string]}), r#"["a", "b"]"#, json!(["a", "b"]), false),
        (json!({"anyOf": [list, string]}), r#"["a", "b"]"#, json!(["a", "b"]), true),
        (json!({"anyOf": [list, string]}), "[1]", json!("[1]"), false),
        (json!({"anyOf": [{"type": "array", "minItems": 2}, string]}), "[1]", json!("[1]"), true),
        (json!({"anyOf": [{"type": "array", "minItems": 1}, string]}), "[1]", json!([1]), true),
        (json!({"anyOf": [{"type": "integer", "minimum": 1}, string]}), "1", json!(1), true),
        (json!({"anyOf": [{"type": "integer", "exclusiveMinimum": 1}, string]}), "1", json!("1"), true),
        (json!({"anyOf": [string, {"type": "null"}], "example": "1"}), "90210", json!("90210"), false),
        (json!({"allOf": [string]}), "3.10", json!("3.10"), false),
        (json!({"$ref": "#/properties/text", "minLength": 1}), "true", json!("true"), false),
        (json!({"type": ["string", "number"]}), "3.10", json!("3.10"), false),
        (json!({"oneOf": [string, integer]}), "3", json!(3), false),
        (json!({"oneOf": [string, integer]}), "3.5", json!("3.5"), false),
        (json!({"allOf": [{"enum": ["1", 2]}]}), "1", json!("1"), false),
        (json!({"type": ["integer", "null"]}), "None", Value::Null, false),
        (json!({"type": "string", "enum": ["3.9"]}), "3.10", json!("3.10"), false),
        (json!({"anyOf": [list, string]}), "['a']", json!(["a"]), false),
        (json!({"anyOf": [list, {"enum": ["all"]}]}), "[1]", json!([1]), false),
        (json!({"type": "STRING"}), "10115", json!("10115"), false),
        (json!({"type": "INTEGER"}), "10115", json!(10115), true),
        (string.clone(), "\"a\"", json!("\"a\""), false),
        (json!({"$ref": "#/properties/a"}), "b", json!("b"), false),
    ] {
        let input = build_find_input(json!({"a": schema, "text": string}), is_strict);
        for family in TAGGED_FAMILIES {
            let events = parse_allowed_output(family, &input, &write_tagged_call(family, &[("a", text)]));
            assert_eq!(events, [build_call(json!({"a": expected}))], "{schema}");
        }
    }
}

#[test]
fn constant_can_have_quotes_in_a_call_that_no_mask_has_divided() {
    let input = build_find_input(json!({"a": {"enum": ["b"]}}), true);
    let events = parse_allowed_output(HERMES, &input, &write_tagged_call(QWEN_CODER, &[("a", "\"b\"")]));
    assert_eq!(events, [build_call(json!({"a": "b"}))]);
}

#[test]
fn none_is_a_string_unless_the_template_writes_null_as_python_does() {
    for (family, is_strict) in TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let input = build_find_input(json!({"a": {"type": ["string", "null"]}}), is_strict);
        let expected = build_call(json!({"a": (family != QWEN_CODER).then_some("None")}));
        assert_eq!(parse_allowed_output(family, &input, &write_tagged_call(family, &[("a", "None")])), [expected]);
    }
}

#[test]
fn tagged_argument_has_the_type_that_another_argument_selects() {
    let build_branch = |name, type_name| json!({"properties": {"by": {"const": name}, "value": {"type": type_name}}});
    let condition = json!({
        "properties": {"by": {"type": "string"}, "value": {"type": ["string", "integer"]}},
        "if": {"properties": {"by": {"const": "zip"}}}, "then": build_branch("zip", "string"),
    });
    for schema in [json!({"anyOf": [build_branch("zip", "string"), build_branch("id", "integer")]}), condition] {
        for (family, tool_choice) in
            TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, ToolChoice::Auto), (family, ToolChoice::Required)])
        {
            let mut input = ChatInput { tool_choice, ..build_find_input(json!({}), false) };
            input.tools[0]["function"]["parameters"] = schema.clone();
            for (name, expected) in [("zip", json!("10115")), ("id", json!(10115))] {
                let output = write_tagged_call(family, &[("value", "10115"), ("by", name)]);
                assert_eq!(
                    parse_allowed_output(family, &input, &output),
                    [build_call(json!({"value": expected, "by": name}))]
                );
            }
        }
    }
}

#[test]
fn grammar_allows_no_constant_that_another_keyword_excludes() {
    for schema in [
        json!({"enum": ["a", "bb"], "maxLength": 1}),
        json!({"enum": [1, "bb"], "type": "integer"}),
        json!({"enum": ["a", "bb"], "pattern": "^a$"}),
        json!({"enum": ["a", "bb"], "const": "a"}),
    ] {
        let input = build_find_input(json!({"a": schema}), true);
        assert!(!is_output_allowed(GLM, &input, &write_tagged_call(GLM, &[("a", "bb")])), "{schema}");
    }
}

#[test]
fn min_properties_counts_the_required_names_of_a_whole_all_of() {
    let build_input = |schema: &Value| {
        let mut schema = schema.clone();
        schema["$defs"] = json!({"base": {"type": "object", "required": ["a"]}});
        ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() }
    };
    let (minimum, required) = (json!({"minProperties": 2}), json!({"type": "object", "required": ["a"]}));
    for schema in [
        json!({"allOf": [required, minimum]}),
        json!({"allOf": [minimum, {"$ref": "#/$defs/base"}]}),
        json!({"allOf": [required], "minProperties": 2}),
        json!({"allOf": [{"allOf": [{"$ref": "#/$defs/base"}]}, minimum]}),
        json!({"allOf": [{"allOf": [minimum]}], "type": "object", "required": ["a"]}),
    ] {
        assert!(is_output_allowed("", &build_input(&schema), r#"{"a":1,"b":2}"#), "{schema}");
        assert!(!is_output_allowed("", &build_input(&schema), r#"{"a":1,"a":2}"#), "{schema}");
        assert!(!is_output_allowed("", &build_input(&schema), r#"{"a":1}"#), "{schema}");
    }
    for schema in [
        json!({"anyOf": [required, minimum]}),
        json!({"allOf": [required, required], "minProperties": 3}),
        json!({"required": ["a", "a"], "minProperties": 3}),
        json!({"allOf": [required, {"properties": {"a": minimum}}]}),
        json!({"allOf": [required, minimum], "properties": {"a": {"$ref": "#/allOf/1"}}}),
    ] {
        let result = ChatTemplate::new("", None).unwrap().encode_chat(&TOKENIZER, &build_input(&schema));
        assert!(matches!(result, Err(ChatError::Schema(_))), "{schema}");
    }
}

#[test]
fn list_in_python_syntax_is_a_list() {
    let input = build_find_input(json!({"a": {"type": "array"}, "b": {"type": "string"}}), false);
    let text = r#"['None', None, {'a"\'': True}, "it's\xa0\n\U0001f642"]"#;
    let expected = json!({"a": ["None", null, {"a\"'": true}, "it's\u{a0}\n🙂"], "b": text});
    let output = write_tagged_call(QWEN_CODER, &[("a", text), ("b", text)]);
    assert_eq!(parse_output(QWEN_CODER, &input, &output), [build_call(expected)]);
}

const MUTATED_OUTPUT_PATTERN: &str = r#"(<think>|</think>|<tool_call>|</tool_call>|<function=find>|</function>|<parameter=a>|</parameter>|find|<arg_key>a</arg_key><arg_value>|</arg_value>|\{"name":"find"|,"a":-?1\.?|\[TOOL_CALLS\]|\[ARGS\]|```|[ \n`"\[\]{}é]){1,16}"#;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]
    #[test]
    fn output_without_a_call_loses_no_text(source in prop::sample::select(&FAMILIES[..]), output in MUTATED_OUTPUT_PATTERN) {
        parse_output(source, &build_input(), &output);
        let events = parse_output(source, &ChatInput { enable_thinking: Some(false), ..build_input() }, &output);
        if !events.iter().any(|event| matches!(event, ToolCall { .. })) {
            prop_assert_eq!(events, [Text(output)]);
        }
    }
}

#[test]
fn call_with_misplaced_arguments_is_text() {
    let write_call = |fields| format!("<tool_call>\n{{\"name\": \"find\"{fields}}}\n</tool_call>");
    for fields in [
        r#", "days": 2"#,
        r#", "args": {"days": 2}"#,
        r#", "arguments": {}, "days": 2"#,
        r#", "arguments": {"days": 2}, "exact": true"#,
    ] {
        assert_eq!(parse_output(HERMES, &build_input(), &write_call(fields)), [Text(write_call(fields))]);
    }
    for (fields, expected) in [
        ("", "{}"),
        (r#", "type": "function", "id": "a", "parameters": {}"#, "{}"),
        (r#", "arguments": {"days": 2}, "reason": "a""#, r#"{"days":2}"#),
        (r#", "arguments": {"days": 2}, "days": 2"#, r#"{"days":2}"#),
    ] {
        assert_eq!(parse_output(HERMES, &build_input(), &write_call(fields)), [build_raw_call(expected)]);
    }
}

#[test]
fn call_with_any_misplaced_parameter_is_text() {
    let write_call =
        |member: &str| format!(r#"<tool_call>{{"name": "find", "arguments": {{"days": 2}}, {member}}}</tool_call>"#);
    for name in ["index", "id", "type", "exact"] {
        let object = json!({"properties": {"days": {"type": "integer"}, name: {}}});
        for parameters in [json!({"$ref": "#/$defs/a", "$defs": {"a": object}}), json!({"allOf": [object]}), object] {
            let mut input = build_find_input(json!({}), false);
            input.tools[0]["function"]["parameters"] = parameters;
            let call = write_call(&format!("\"{name}\": 1"));
            assert_eq!(parse_output(HERMES, &input, &call), [Text(call)]);
            let events = parse_output(HERMES, &input, &write_call(r#""type": "function""#));
            assert_eq!(events, [build_call(json!({"days": 2}))]);
        }
    }
}

fn is_response_allowed(schema: Value, output: &str) -> bool {
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    is_output_allowed("", &input, output)
}

#[test]
fn constrained_string_can_escape_any_character() {
    assert!(is_response_allowed(json!({"type": "object"}), r#"{"caf\u00e9": "M\u00fcnchen \u003c \u6771"}"#));
    let schema = json!({"type": "string", "maxLength": 2});
    assert!(is_response_allowed(schema.clone(), r#""\u00fc\ud83d\ude00""#));
    for output in [r#""\u00fc\u00fca""#, r#""\ud83d""#] {
        assert!(!is_response_allowed(schema.clone(), output), "{output}");
    }
    let input = build_find_input(json!({"city": {"type": "string"}}), true);
    let output = JSON_CALL.replace(r#""days": 2"#, r#""city": "M\u00fcnchen""#);
    assert_eq!(parse_allowed_output(HERMES, &input, &output), [build_call(json!({"city": "München"}))]);
}

#[test]
fn constrained_string_can_escape_a_slash() {
    assert!(is_response_allowed(json!({"type": "string"}), r#""a/b""#));
    assert!(is_response_allowed(json!({"type": "string"}), r#""a\/b""#));
}

#[test]
fn string_with_a_pattern_can_escape_any_character() {
    let schema = json!({"type": "string", "pattern": "^M.+$"});
    assert!(is_response_allowed(schema.clone(), r#""München""#));
    assert!(is_response_allowed(schema, r#""M\u00fcnchen""#));
}

#[test]
fn bounded_number_can_have_an_exponent() {
    let schema = json!({"type": "number", "minimum": 0});
    assert!(is_response_allowed(schema.clone(), "0.00001") && is_response_allowed(json!({"type": "number"}), "1e-05"));
    assert!(is_response_allowed(schema, "1e-05"));
}

#[test]
fn required_properties_of_a_response_have_the_order_of_the_schema() {
    let schema =
        json!({"type": "object", "properties": {"city": {}, "age": {}, "name": {}}, "required": ["city", "name"]});
    for (output, expected) in [
        (r#"{"city": 1, "age": 3, "name": 2}"#, true),
        (r#"{"city": 1, "name": 2, "age": 3, "other": 4}"#, true),
        (r#"{"age": 3, "city": 1, "name": 2}"#, true),
        (r#"{"name": 2, "city": 1}"#, false),
        (r#"{"name": 2}"#, false),
        (r#"{"city": 1, "age": 3, "name": 2, "age": 3}"#, false),
    ] {
        assert_eq!(is_response_allowed(schema.clone(), output), expected, "{output}");
    }
}

#[test]
fn model_can_indent_a_response_that_arrives_on_one_line() {
    let output = "{\n  \"a\": [\n\t-1.5,\n    0\n  ],\n  \"b\": { \"c\": \" \\n \" }\n}";
    let properties = json!({"a": {"items": {"type": "number"}}, "b": {"type": "object"}});
    for schema in [
        json!({"type": "object"}),
        json!({"properties": properties}),
        json!({"properties": properties, "required": ["a", "b"]}),
    ] {
        let input =
            ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
        assert_eq!(parse_allowed_output("", &input, output), [Text(r#"{"a": [-1.5,0],"b": { "c": " \n " }}"#.into())]);
        // A model cannot loop.
        assert!(!is_output_allowed("", &input, &output.replacen('\n', &"\n".repeat(9), 1)));
    }
}

#[test]
fn optional_property_can_follow_a_later_one() {
    let schema = json!({"type": "object", "properties": {"city": {}, "name": {}}});
    assert!(is_response_allowed(schema, r#"{"name": 2, "city": 1}"#));
}

#[test]
#[should_panic(expected = "known bug calls-lost-or-invented")]
fn example_in_a_fence_that_is_never_closed_is_text() {
    let output = format!("A call looks like this:\n```xml\n{JSON_CALL}");
    assert_eq!(parse_output(HERMES, &build_input(), &output), [Text(output)], "known bug calls-lost-or-invented");
}

#[test]
#[should_panic(expected = "known bug calls-lost-or-invented")]
fn real_call_in_a_closed_fence_is_a_call() {
    let events = parse_output(HERMES, &build_input(), &format!("I look it up now.\n```xml\n{JSON_CALL}\n```"));
    assert!(events.contains(&build_call(json!({"days": 2}))), "known bug calls-lost-or-invented");
}

#[test]
fn properties_have_any_order_beside_patterns_and_counts_and_in_tuples() {
    let (properties, integer) = (json!({"city": {}, "name": {}}), json!({"type": "integer"}));
    let object = json!({"properties": properties});
    for (schema, valid_texts, invalid_texts) in [
        (
            json!({"properties": properties, "additionalProperties": false,
                "patternProperties": {"^x|y$": integer, "a": {"enum": [2, 5, "b", []]}, "^\\s\"$": {}}}),
            r#"{"name":2,"city":1} {"x":9,"name":"b","y\ny":9,"city":1} {"xa":5,"\n\"":[]} {"a":[]}"#,
            r#"{"name":6} {"city":"b"} {"xa":6} {"xa":[]} {"b":1} {"\ny":[]} {"n\"":1} {"name":1,"name":1}"#,
        ),
        (
            json!({"properties": properties, "minProperties": 1, "maxProperties": 2}),
            r#"{"name":2,"city":1} {"b":1} {"b":1,"city":1}"#,
            r#"{} {"name":2,"city":1,"b":1} {"a":1,"b":1,"c":1}"#,
        ),
        (
            json!({"properties": {"a": {}, "city": {}, "name": {}}, "required": ["a"], "maxProperties": 2}),
            r#"{"name":2,"a":1} {"a":1} {"a":1,"b":1}"#,
            r#"{"name":2,"city":1} {"name":2,"a":1,"city":1}"#,
        ),
        (
            json!({"prefixItems": [integer, object, integer], "items": {"type": "null"}, "minItems": 2, "maxItems": 4}),
            r#"[1,{"name":2,"city":1}] [1,{},2] [1,{},2,null]"#,
            r#"[1] [{},1] [1,{},null] [1,{},2,3] [1,{},2,null,null]"#,
        ),
        (json!({"prefixItems": [object], "items": false}), r#"[] [{"name":2,"city":1}]"#, "[{},{}]"),
    ] {
        let input = build_find_input(json!({"a": schema}), true);
        for (texts, expected) in [(valid_texts, true), (invalid_texts, false)] {
            for text in texts.split(' ') {
                assert_eq!(is_response_allowed(schema.clone(), text), expected, "{schema} {text}");
                let output = format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}");
                assert_eq!(is_output_allowed(MISTRAL_3, &input, &output), expected, "{schema} {text}");
            }
        }
    }
}

#[test]
fn reference_can_be_percent_encoded_and_a_count_can_have_a_fraction() {
    let mut input = build_find_input(json!({"a": {"$ref": "#/$defs/Id%3CT%3E"}}), true);
    input.tools[0]["function"]["parameters"]["$defs"] = json!({"Id<T>": {"type": "string"}});
    let events = parse_allowed_output(QWEN_CODER, &input, &write_tagged_call(QWEN_CODER, &[("a", "12")]));
    assert_eq!(events, [build_call(json!({"a": "12"}))]);
    let object = json!({"properties": {"city": {}, "name": {}}});
    let schema = json!({"items": {"$ref": "#/$defs/%C3%A9%20"}, "minItems": 1.0, "$defs": {"é ": object}});
    assert!(is_response_allowed(schema.clone(), r#"[{"name": 2, "city": 1}]"#) && !is_response_allowed(schema, "[]"));
}

#[test]
fn optional_property_can_follow_a_later_one_behind_an_anchor_or_an_id() {
    let build_object = |keyword: &str, name: &str| json!({keyword: name, "properties": {"city": {"$ref": "#/$defs/text"}, "name": {}}, "$defs": {"text": {"type": "string"}}});
    let text = json!({"type": "string"});
    for schema in [
        json!({"$ref": "#a", "$defs": {"b": build_object("$anchor", "a"), "text": text}}),
        json!({"$dynamicRef": "#a", "$defs": {"b": build_object("$dynamicAnchor", "a"), "text": text}}),
        json!({"$ref": "a.json", "$defs": {"b": build_object("$id", "a.json"), "text": false}}),
        json!({"$ref": "#/$defs/b", "$defs": {"b": build_object("$id", "a.json"), "text": false}}),
        json!({"$id": "https://a.example/r", "$ref": "a", "$defs": {"b": build_object("$id", "https://a.example/a")}}),
        json!({"$schema": "http://json-schema.org/draft-07/schema#", "allOf": [{"$ref": "#a"}],
            "definitions": {"b": build_object("$id", "#a")}, "$defs": {"text": text}}),
    ] {
        assert!(is_response_allowed(schema.clone(), r#"{"name": 2, "city": "1"}"#), "{schema}");
        assert!(!is_response_allowed(schema.clone(), r#"{"name": 2, "city": 1}"#), "{schema}");
        for is_strict in [false, true] {
            let mut input = build_find_input(json!({}), is_strict);
            input.tools[0]["function"]["parameters"] = schema.clone();
            let events = parse_allowed_output(GLM, &input, &write_tagged_call(GLM, &[("name", "2"), ("city", "1")]));
            assert_eq!(events, [build_call(json!({"name": 2, "city": "1"}))], "{schema}");
        }
    }
}

#[test]
fn object_that_is_a_constant_has_its_names_in_any_order() {
    let constants =
        json!([{"a": 1, "b": [{"c": "é", "d": null}, 2]}, {"b": 3, "a": 12}, {"a": 4, "b": 0, "e": {}}, "a"]);
    let schema = json!({"enum": constants, "maxProperties": 2});
    let input = build_find_input(json!({"a": schema}), true);
    for (text, expected) in [
        (r#"{"b": [{"d": null, "c": "é"}, 2], "a": 1}"#, true),
        (r#"{"a": 12, "b": 3}"#, true),
        (r#""a""#, true),
        (r#"{"b": 3, "a": 1}"#, false),
        (r#"{"b": 3}"#, false),
        (r#"{"b": 3, "b": 3, "a": 12}"#, false),
        (r#"{"a": 1, "b": [2, {"c": "é", "d": null}]}"#, false),
        (r#"{"a": 4, "b": 0, "e": {}}"#, false),
    ] {
        assert_eq!(is_response_allowed(schema.clone(), text), expected, "{text}");
        let output = format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}");
        assert_eq!(is_output_allowed(MISTRAL_3, &input, &output), expected, "{text}");
    }
    let constants: Value = (0..512).map(|index| json!({"a": index, "b": "b", "c": [index], "d": true})).collect();
    assert!(is_response_allowed(json!({"enum": constants}), r#"{"d": true, "c": [511], "b": "b", "a": 511}"#));
}

#[test]
#[should_panic(expected = "known bug optional-property-cannot-follow")]
fn very_large_enum_has_the_names_of_its_objects_in_any_order() {
    let constants: Value = (0..1025).map(|index| json!({"a": format!("a{index}"), "b": true})).collect();
    let is_allowed = is_response_allowed(json!({"enum": constants}), r#"{"b": true, "a": "a1"}"#);
    assert!(is_allowed, "known bug optional-property-cannot-follow");
}

#[test]
fn undeclared_name_can_match_several_of_many_patterns() {
    let patterns: Value =
        ["a", "b", "c", "d", "e"].into_iter().zip(1..).map(|(name, bound)| (name, json!({"minimum": bound}))).collect();
    let schema = json!({"properties": {"x": {}}, "patternProperties": patterns, "additionalProperties": false});
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    assert_eq!(parse_allowed_output("", &input, r#"{"ae":5}"#), [Text(r#"{"ae":5}"#.into())]);
    assert!(matches!(parse_output("", &input, r#"{"ae":4}"#)[..], [_, InvalidAnswer(_)]));
    assert!(!is_output_allowed("", &input, r#"{"e":4}"#) && !is_output_allowed("", &input, r#"{"f":9}"#));
}

#[test]
fn nullable_allows_null_beside_any_keyword() {
    for mut schema in
        [json!({"type": "number"}), json!({"type": "string", "enum": ["a"]}), json!({"allOf": [{"const": 1}]})]
    {
        schema["nullable"] = true.into();
        assert!(
            is_response_allowed(schema.clone(), "null") && !is_response_allowed(schema.clone(), "true"),
            "{schema}"
        );
        let events = parse_allowed_output(
            GLM,
            &build_find_input(json!({"a": schema}), true),
            &write_tagged_call(GLM, &[("a", "null")]),
        );
        assert_eq!(events, [build_call(json!({"a": null}))]);
    }
}

#[test]
fn argument_name_can_contain_the_end_of_its_tag() {
    for is_strict in [false, true] {
        let input = build_find_input(json!({"a>b": {"type": "integer"}}), is_strict);
        let events = parse_allowed_output(QWEN_CODER, &input, &write_tagged_call(QWEN_CODER, &[("a>b", "1")]));
        assert_eq!(events, [build_call(json!({"a>b": 1}))]);
    }
}

#[test]
fn first_line_after_the_reasoning_keeps_its_indentation() {
    for (whitespace, expected) in [("\n\n    ", "    x"), (" ", "x"), (" \n", "x")] {
        let events = parse_output(HERMES, &build_input(), &format!("<think>a</think>{whitespace}x"));
        assert_eq!(events, [Reasoning("a".into()), Text(expected.into())]);
    }
}

#[test]
fn schema_can_have_a_delete_character() {
    let (name, value) = ("a\u{7f}", json!({"a\u{7f}": "b"}));
    for schema in [
        json!({"properties": {name: {}, "b": {}}}),
        json!({"properties": {name: {}}, "required": [name], "additionalProperties": false}),
        json!({"properties": {name: {"type": "string", "description": name, "pattern": "^[^\u{7f}]$"}}}),
        json!({"properties": {name: {"enum": [name, "b"]}}}),
    ] {
        assert!(is_response_allowed(schema.clone(), &value.to_string()), "{schema}");
        let mut input = ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({}), true) };
        input.tools[0]["function"]["parameters"] = schema;
        let outputs =
            [(GLM, write_tagged_call(GLM, &[(name, "b")])), (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{value}"))];
        for (family, output) in outputs {
            assert_eq!(parse_allowed_output(family, &input, &output), [build_call(value.clone())]);
        }
    }
}

fn build_reasoning_input(is_strict: bool) -> ChatInput {
    let properties = json!({"tags": {"type": "array"}, "days": {"type": "integer"}, "code": {"type": "string"}});
    ChatInput { enable_thinking: None, allows_parallel_tool_calls: true, ..build_find_input(properties, is_strict) }
}

#[test]
fn model_that_stops_after_an_invalid_call_in_its_reasoning_closes_it_instead() {
    let tokenizer = build_tokenizer(&["<think>", "</think>"], TokenKind::Added);
    let (stop_token, end_token) = (tokenizer.get_stop_tokens()[0], tokenizer.encode_text("</think>")[0]);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (family, tool_choice) in
        FAMILIES.into_iter().flat_map(|family| [(family, ToolChoice::Auto), (family, ToolChoice::Required)])
    {
        let input = ChatInput { tool_choice, ..build_reasoning_input(true) };
        let format = tool_format::ToolFormat::detect_format(family).unwrap();
        let [block, invalid_block] = [json!(2), json!([])]
            .map(|days| super::constraints::write_blocks(format, &[("find", json!({"days": days}))], &mut random));
        let opened_source = format!("{family}<think>");
        for (source, start) in [(opened_source.clone(), "a\n"), (format!("{opened_source}."), "\n<think>a\n")] {
            let prompt = ChatTemplate::new(&source, None).unwrap().encode_chat(&tokenizer, &input).unwrap();
            let (compiler, grammar) = (GrammarCompiler::new(tokenizer.clone()), prompt.grammar.unwrap());
            for (text, expected) in [(&block, stop_token), (&invalid_block, end_token)] {
                let mut matcher = compiler.compile_grammar(&grammar).unwrap();
                format!("{start}{text}").bytes().for_each(|byte| matcher.accept_token(byte.into()).unwrap());
                let mut logits = vec![0.0; tokenizer.get_token_count()];
                logits[stop_token as usize] = 1.0;
                matcher.mask_logits(&mut logits).unwrap();
                assert_eq!(logits.iter().position(|&logit| logit == 1.0), Some(expected as usize), "{source} {text}");
            }
            let events = parse_allowed_output(&source, &input, &format!("{start}{invalid_block}</think>{block}"));
            assert_eq!(events, [Reasoning(format!("a\n{invalid_block}")), build_call(json!({"days": 2}))]);
            // The call is not dropped silently.
            for end in ["", "</think>\n"] {
                let events = parse_output(&source, &input, &format!("{start}{invalid_block}{end}"));
                assert!(matches!(events[..], [Reasoning(_), InvalidCall(_)]), "{source} gave {events:?}");
            }
        }
    }
}

#[test]
fn call_that_ends_the_reasoning_can_have_its_end_marker_in_a_json_string() {
    let (block, call) = (JSON_CALL.replace(r#""days": 2"#, r#""code": "</think>""#), json!({"code": "</think>"}));
    for input in [false, true].map(build_reasoning_input) {
        let events = parse_allowed_output(HERMES, &input, &format!("<think>{block} b{block}"));
        assert_eq!(events, [Reasoning(format!("{block} b")), build_call(call.clone())]);
        let events = parse_allowed_output(HERMES, &input, &format!("<think>{JSON_CALL}{block}"));
        assert_eq!(events, [json!({"days": 2}), call.clone()].map(build_call));
    }
}

#[test]
#[should_panic(expected = "known bug call-in-reasoning-not-steered")]
fn mask_refuses_an_invalid_call_after_an_unclosed_fence() {
    let output = format!("```\n{}", JSON_CALL.replace('2', "true"));
    assert!(
        !is_output_allowed(HERMES, &build_reasoning_input(true), &output),
        "known bug call-in-reasoning-not-steered"
    );
}

#[test]
fn end_of_reasoning_within_an_array_ends_a_draft_with_and_without_a_constraint() {
    for (family, is_strict) in TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let draft = write_tagged_call(family, &[("tags", "[\"</think>\"]"), ("code", "@")]);
        let output = format!("{}</think>\n\nb", draft.split_once('@').unwrap().0);
        let (reasoning, answer) = output.split_once("</think>").unwrap();
        let events = parse_allowed_output(&format!("{family}<think>"), &build_reasoning_input(is_strict), &output);
        assert_eq!(events, [Reasoning(reasoning.into()), Text(answer.into())]);
    }
}

#[test]
fn call_without_its_last_line_feed_is_the_same_with_a_constraint() {
    let output = "<tool_call>find\n<arg_key>code</arg_key>\n<arg_value>a</arg_value></tool_call> b";
    for is_strict in [false, true] {
        let events =
            parse_allowed_output(GLM, &build_find_input(json!({"code": {"type": "string"}}), is_strict), output);
        assert_eq!(events, [build_call(json!({"code": "a"})), Text("b".into())]);
    }
}
