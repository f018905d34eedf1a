//! A string between tags has no quotes, whatever its schema. It arrives unchanged and valid, or the reply fails.

use super::*;

/// Whether a forced call can have an unquoted string of `schema`, which must then be returned unchanged.
fn is_unquoted_string_allowed(schema: &Value, is_strict: bool) -> bool {
    let input = ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({"a": schema}), is_strict) };
    TAGGED_FAMILIES.into_iter().all(|family| {
        [r"C:\new\table.txt", "print(\"a\")\nb", r#""a\n""#].into_iter().all(|text| {
            let output = write_tagged_call(family, &[("a", text)]);
            let is_allowed = is_output_allowed(family, &input, &output);
            assert!(!is_allowed || parse_output(family, &input, &output) == [build_call(json!({"a": text}))], "{text}");
            is_allowed
        })
    })
}

#[test]
fn nonempty_or_annotated_tagged_string_needs_no_quotes() {
    let nonempty = json!({"type": "string", "minLength": 1});
    for (schema, is_strict) in [
        (nonempty.clone(), false),
        (json!({"anyOf": [nonempty, {"type": "null"}]}), false),
        (json!({"type": "string", "minLength": 0, "x-order": 1, "example": "a", "readOnly": false}), true),
    ] {
        assert!(is_unquoted_string_allowed(&schema, is_strict), "{schema}");
    }
    let input = build_find_input(json!({"a": nonempty}), true);
    assert!(matches!(parse_output(GLM, &input, &write_tagged_call(GLM, &[("a", "")]))[..], [InvalidCall(_)]));
    let events = parse_allowed_output(GLM, &input, &write_tagged_call(GLM, &[("a", "\"\"")]));
    assert_eq!(events, [build_call(json!({"a": "\"\""}))]);
}

#[test]
fn tagged_string_with_a_maximum_length_needs_no_quotes() {
    for schema in [
        json!({"type": "string", "maxLength": 100}),
        json!({"type": "string", "minLength": 1}),
        json!({"anyOf": [{"type": "string", "minLength": 1, "maxLength": 1_000_000}, {"type": "null"}]}),
        json!({"type": "string", "maxLength": 1_000_000}),
    ] {
        assert!(is_unquoted_string_allowed(&schema, true), "{schema}");
    }
}

#[test]
fn nonempty_tagged_string_may_start_with_another_closing_tag() {
    let input = build_find_input(json!({"a": {"type": "string", "minLength": 1}}), true);
    for family in TAGGED_FAMILIES {
        for text in ["</body></html>", "\n</p>"] {
            let events = parse_allowed_output(family, &input, &write_tagged_call(family, &[("a", text)]));
            assert_eq!(events, [build_call(json!({"a": text}))]);
        }
    }
}

fn build_bounded_string_input() -> ChatInput {
    let properties = json!({
        "a": {"$ref": "#/$defs/a"}, "b": {"type": ["string", "null"], "maxLength": 2}, "c": {"type": "string", "maxLength": 40},
    });
    let mut input =
        ChatInput { tool_choice: ToolChoice::Function("find".into()), ..build_find_input(properties, true) };
    input.tools[0]["function"]["parameters"]["$defs"] =
        json!({"a": {"type": "string", "minLength": 1, "maxLength": 3}});
    input
}

#[test]
fn end_of_reasoning_abandons_a_bounded_string_only_in_a_draft() {
    let input = ChatInput { enable_thinking: None, ..build_bounded_string_input() };
    for family in [QWEN_CODER, GLM, MINIMAX] {
        let call = write_tagged_call(family, &[("a", "1"), ("c", "a</think>b")]);
        let output = format!("{}</think>{call}", call.split_once("</think>").unwrap().0);
        let mut events = parse_allowed_output(&format!("{family}<think>"), &input, &output);
        events.retain(|event| !matches!(event, Reasoning(_)));
        assert_eq!(events, [build_call(json!({"a": "1", "c": "a</think>b"}))], "{family}");
    }
}

#[test]
fn every_allowed_unquoted_string_has_a_valid_length() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let input = build_bounded_string_input();
    for family in TAGGED_FAMILIES {
        let grammar =
            ChatTemplate::new(family, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().grammar.unwrap();
        let mut call_count = 0;
        for output in std::iter::repeat_with(|| generate_text(&grammar, &[], &mut random)).take(100) {
            let events = parse_output(family, &input, &output);
            // The mask counts a value only up to the first closing tag within it, for which only `c` has room.
            let closing_tag = if [GLM, GLM_4_7].contains(&family) { "</arg_value>" } else { "</parameter>" };
            let is_uncounted = |reason: &str| reason.starts_with("the argument \"c\"") && reason.contains(closing_tag);
            let arguments = match &events[..] {
                [ToolCall { arguments, .. }] => arguments,
                [InvalidCall(reason)] if is_uncounted(reason) || is_ambiguous(family, &grammar, &output, reason) => {
                    continue;
                }
                _ => panic!("{output:?} gave {events:?}"),
            };
            call_count += 1;
            let arguments: Value = arguments.parse().unwrap();
            for (name, lengths) in [("a", 1..=3), ("b", 0..=2), ("c", 0..=40)] {
                let value = arguments.get(name).filter(|value| name != "b" || !value.is_null());
                let length = value.map(|value| value.as_str().unwrap().chars().count());
                assert!(length.is_none_or(|length| lengths.contains(&length)), "{output:?}");
            }
        }
        assert!(call_count >= 50, "{family}: {call_count} calls");
    }
}

#[test]
fn tagged_string_with_a_pattern_or_without_a_type_needs_no_quotes() {
    for schema in [
        json!({"type": "string", "pattern": "a"}),
        json!({"type": "string", "minLength": 2}),
        json!({"anyOf": [{"type": "string", "maxLength": 40}, {"type": "integer"}]}),
        json!({"allOf": [{"type": "string", "x-order": 1}, {"maxLength": 40}]}),
        json!({}),
    ] {
        assert!(is_unquoted_string_allowed(&schema, true), "{schema}");
    }
}

#[test]
fn unquoted_string_with_an_invalid_length_or_pattern_fails_a_strict_call() {
    let mut input = build_bounded_string_input();
    input.tools[0]["function"]["parameters"]["properties"]["a"]["pattern"] = "^[^x]*$".into();
    let mut lenient_input = input.clone();
    lenient_input.tools[0]["function"]["strict"] = false.into();
    for family in TAGGED_FAMILIES {
        for text in ["1", "\n", "ü東😀", "\"\"", "<a>"] {
            let output = write_tagged_call(family, &[("a", text), ("b", "null"), ("c", "null")]);
            let expected = build_call(json!({"a": text, "b": null, "c": "null"}));
            assert_eq!(parse_allowed_output(family, &input, &output), [expected]);
        }
        for output in ["abcd", "abc\n", "\"ab\""].map(|text| write_tagged_call(family, &[("a", text)])) {
            assert!(!is_output_allowed(family, &input, &output) && !is_output_allowed(family, &lenient_input, &output));
        }
        for text in ["", "x"] {
            let output = write_tagged_call(family, &[("a", text)]);
            assert!(!is_output_allowed(family, &input, &output) && !is_output_allowed(family, &lenient_input, &output));
            let reason = format!("the argument \"a\" of a call of \"find\" does not match its schema: {}", json!(text));
            assert_eq!(parse_output(family, &input, &output), [InvalidCall(reason)]);
            assert!(matches!(parse_output(family, &lenient_input, &output)[..], [InvalidCall(_)]), "{output}");
        }
    }
}

#[test]
fn mask_enforces_a_format_or_a_pattern_that_excludes_tags() {
    let build_format = |name| json!({"type": "string", "format": name});
    for (schema, valid_texts, invalid_texts) in [
        (
            json!({"type": "string", "pattern": r#"^[a-z\\"/]+$|^\d$"#, "maxLength": 5}),
            r#""a\n" a/b 1"#,
            "abcdef A 12 ٣",
        ),
        (build_format("date"), "2024-02-29 1999-12-31", "2024-02-30 2024-04-31 \"2024-01-01\""),
        (build_format("time"), "23:59:60Z 00:00:00.5+01:00", "24:00:00Z 12:00:00"),
        (build_format("date-time"), "2024-11-30T10:00:00Z", "2024-11-30"),
        (build_format("duration"), "P1Y2M3DT4H PT5M6S P2W", "P PT P1Y2W"),
        (build_format("email"), "a.b+c@d.example a@[10.0.0.1]", "a..b@c a@"),
        (build_format("hostname"), "a-b.example", "-a a_b"),
        (build_format("ipv4"), "10.0.255.99", "10.0.256.1 1.2.3 01.2.3.4"),
        (build_format("ipv6"), ":: ::1 1:2:3:4:5:6:7:: 1:2:3:4:5:6:7:8 ::ffff:1.2.3.4", "1::2::3 1:2:3:4::5:6:7:8 1:2"),
        (build_format("uuid"), "123e4567-e89b-12d3-a456-426614174000", "123e4567"),
        (build_format("uri"), "https://u@[::1]:80/a%20b?c=d#e urn:a:b file:///a", "/a http://a/%2 http://a:b"),
    ] {
        // Beside an array, the same keywords are validated after the call.
        let [masked, validated] = [json!({"type": "null"}), json!({"type": "array"})]
            .map(|other| build_find_input(json!({"a": {"anyOf": [schema, other]}}), true));
        for family in [QWEN_CODER, GLM_4_7] {
            let write_call = |text| write_tagged_call(family, &[("a", text)]);
            assert_eq!(parse_allowed_output(family, &masked, &write_call("null")), [build_call(json!({"a": null}))]);
            for (text, input) in valid_texts.split(' ').flat_map(|text| [(text, &masked), (text, &validated)]) {
                assert_eq!(parse_allowed_output(family, input, &write_call(text)), [build_call(json!({"a": text}))]);
            }
            for output in invalid_texts.split(' ').map(write_call) {
                assert!(!is_output_allowed(family, &masked, &output), "{output}");
                assert!(matches!(parse_allowed_output(family, &validated, &output)[..], [InvalidCall(_)]), "{output}");
            }
        }
    }
}

#[test]
fn strict_string_with_a_keyword_that_nothing_checks_is_refused() {
    for mut schema in [json!({"pattern": "(?=a)"}), json!({"format": "color"}), json!({"not": {"const": "a"}})] {
        schema["type"] = "string".into();
        let result = render_template(GLM, &build_find_input(json!({"a": schema}), true));
        assert!(matches!(result, Err(ChatError::Schema(_))) && is_unquoted_string_allowed(&schema, false), "{schema}");
    }
}

#[test]
fn parameters_behind_references_and_all_of_are_constrained_and_typed() {
    let mut input = build_find_input(json!({}), true);
    input.tools[0]["function"]["parameters"] = json!({
        "allOf": [{"$ref": "#/$defs/alias"}, {"properties": {"days": {"maximum": 5}}, "required": ["days"]}],
        "$defs": {
            "alias": {"$ref": "#/$defs/base"},
            "base": {"properties": {"code": {"type": "string"}, "days": {"type": "integer"}}},
        },
    });
    for family in TAGGED_FAMILIES {
        let write_call = |days| write_tagged_call(family, &[("code", "7"), ("days", days)]);
        assert_eq!(
            parse_allowed_output(family, &input, &write_call("5")),
            [build_call(json!({"code": "7", "days": 5}))]
        );
        assert!(!is_output_allowed(family, &input, &write_call("6")), "{family}");
        assert!(!is_output_allowed(family, &input, &write_tagged_call(family, &[("code", "7")])), "{family}");
    }
}

#[test]
fn model_that_ends_a_call_early_or_adds_an_argument_is_steered_without_a_change_of_its_value() {
    let mut input = build_find_input(json!({"code": {"type": "string"}, "path": {"type": "string"}}), true);
    input.tools[0]["function"]["parameters"]["required"] = json!(["code", "path"]);
    let early_end = write_tagged_call(QWEN_CODER, &[("code", "a")]);
    let output = format!("{early_end}\n<parameter=path>\nb\n</parameter>\n<parameter=</function>\n</tool_call>");
    assert_eq!(parse_allowed_output(QWEN_CODER, &input, &output), [build_call(json!({"code": "a", "path": "b"}))]);
    assert!(!is_output_allowed(
        QWEN_CODER,
        &input,
        &output.replace("\n<parameter=path", " c\n</parameter>\n<parameter=path")
    ));
}

#[test]
fn value_that_contains_the_end_of_its_call_fails_the_reply() {
    for (family, is_strict) in TAGGED_FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let input = build_find_input(json!({"code": {"type": "string"}}), is_strict);
        let call = write_tagged_call(family, &[("code", "@")]);
        let output = call.replace('@', &format!("a{} b", call.split_once('@').unwrap().1));
        let events = parse_allowed_output(family, &input, &output);
        assert!(events.iter().any(|event| matches!(event, InvalidCall(_))), "{output:?} gave {events:?}");
        // A grammar ends the output at the end of a quoted call, which leaves that call's tags open.
        let output = format!("{}{call}", call.split_once('@').unwrap().0);
        let events = parse_allowed_output(family, &input, &output);
        assert!(
            if is_strict { matches!(events[..], [InvalidCall(_)]) } else { events == [Text(output)] },
            "{events:?}"
        );
    }
}

#[test]
fn call_that_ends_the_reply_waits_for_the_text_that_shows_its_cut() {
    let input = build_find_input(json!({"code": {"type": "string"}}), false);
    for family in TAGGED_FAMILIES {
        let call = write_tagged_call(family, &[("code", "@")]);
        let events =
            parse_output(family, &input, &call.replace('@', &format!("a{} b", call.split_once('@').unwrap().1)));
        assert!(!input.allows_parallel_tool_calls && matches!(events[0], InvalidCall(_)), "{events:?}");
        let mut parser =
            ChatTemplate::new(family, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().output_parser;
        assert_eq!(parser.push_text(&format!("{call}\n{}", &call[..20])), [build_call(json!({"code": "@"}))]);
    }
}

#[test]
#[should_panic(expected = "known bug closing-tag-in-argument")]
fn value_can_contain_a_delimiter_and_the_next_argument() {
    for is_strict in [false, true] {
        let input = build_find_input(json!({"code": {"type": "string"}, "path": {"type": "string"}}), is_strict);
        let value = "a\n</parameter>\n<parameter=path>\nb";
        let events = parse_allowed_output(QWEN_CODER, &input, &write_tagged_call(QWEN_CODER, &[("code", value)]));
        let is_correct = events == [build_call(json!({"code": value}))] || matches!(events[..], [InvalidCall(_)]);
        assert!(is_correct, "known bug closing-tag-in-argument: {events:?}");
    }
}

#[test]
fn model_writes_a_string_again_that_is_too_short_or_lacks_its_pattern() {
    for schema in [
        json!({"type": "string", "minLength": 3}),
        json!({"type": "string", "minLength": 3, "maxLength": 4000}),
        json!({"type": ["string", "null"], "pattern": "c|^d$"}),
    ] {
        let input = build_find_input(json!({"a": schema, "b": {"type": "string"}}), true);
        for family in TAGGED_FAMILIES {
            let write_call = |texts: &[&str]| {
                let arguments = Vec::from_iter(texts.iter().map(|&text| ("a", text)).chain([("b", "1")]));
                write_tagged_call(family, &arguments)
            };
            for texts in [&["<bc"][..], &["", "b\nc"], &["db", "bcb"]] {
                let expected = build_call(json!({"a": texts.last(), "b": "1"}));
                assert_eq!(parse_allowed_output(family, &input, &write_call(texts)), [expected]);
            }
            for texts in [&["b"][..], &["b\n"], &["b", "b"], &["b", "bc</"], &["abc", "abc"]] {
                assert!(!is_output_allowed(family, &input, &write_call(texts)), "{family} {schema} {texts:?}");
            }
        }
    }
}

#[test]
fn model_writes_a_string_again_that_lacks_a_long_length_or_a_long_pattern_with_few_branches() {
    for (mut schema, valid_text) in [
        (json!({"minLength": 500, "maxLength": 2000}), "a".repeat(500)),
        (json!({"pattern": "^https?://"}), "https://a".to_owned()),
        (json!({"pattern": r"^[A-Z]{3}-\d{4}: .+"}), "ABC-1234: a".to_owned()),
        (json!({"pattern": r"\.(png|jpeg)$"}), "a.jpeg".to_owned()),
    ] {
        schema["type"] = "string".into();
        let input = build_find_input(json!({"a": schema}), true);
        for family in TAGGED_FAMILIES {
            assert!(!is_output_allowed(family, &input, &write_tagged_call(family, &[("a", "b")])), "{schema}");
            let events =
                parse_allowed_output(family, &input, &write_tagged_call(family, &[("a", "b"), ("a", &valid_text)]));
            assert_eq!(events, [build_call(json!({"a": valid_text}))]);
        }
    }
}

#[test]
#[should_panic(expected = "known bug tagged-string-not-masked")]
fn mask_enforces_a_pattern_with_many_branches() {
    let input = build_find_input(json!({"a": {"type": "string", "pattern": "[A-Z].{20}[0-9]"}}), true);
    assert!(
        !is_output_allowed(GLM, &input, &write_tagged_call(GLM, &[("a", "b")])),
        "known bug tagged-string-not-masked"
    );
}

#[test]
#[should_panic(expected = "known bug tagged-string-not-masked")]
fn mask_enforces_a_very_large_length() {
    let input = build_find_input(json!({"a": {"type": "string", "minLength": 2000}}), true);
    assert!(
        !is_output_allowed(GLM, &input, &write_tagged_call(GLM, &[("a", "b")])),
        "known bug tagged-string-not-masked"
    );
}

#[test]
#[should_panic(expected = "known bug tagged-string-not-masked")]
fn mask_enforces_the_length_of_a_string_with_a_closing_tag() {
    let input = build_find_input(json!({"a": {"type": "string", "maxLength": 20}}), true);
    let output = write_tagged_call(GLM, &[("a", "a</arg_value> and more text")]);
    assert!(!is_output_allowed(GLM, &input, &output), "known bug tagged-string-not-masked");
}
