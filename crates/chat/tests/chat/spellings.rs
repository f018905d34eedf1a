//! A grammar allows the spellings of a valid JSON value that models copy, and none of an invalid value.

use super::*;

fn create_matcher(schema: &Value) -> GrammarMatcher {
    let schema = json!({"type": "array", "items": schema, "minItems": 1, "maxItems": 1});
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    let grammar = ChatTemplate::new("", None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().grammar.unwrap();
    GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(&grammar).unwrap()
}

fn list_allowed_tokens(matcher: &mut GrammarMatcher) -> Vec<u32> {
    let mut logits = vec![0.0; TOKENIZER.get_token_count()];
    matcher.mask_logits(&mut logits).unwrap();
    (0..logits.len() as u32).filter(|&id| logits[id as usize] == 0.0).collect()
}

/// Follows the masks with the longest tokens of `value`, and checks that a replay without masks agrees.
fn is_value_allowed(schema: &Value, value: &str) -> bool {
    let (mut matcher, mut replay, text) = (create_matcher(schema), create_matcher(schema), format!("[{value}]"));
    let mut rest = text.as_bytes();
    while !rest.is_empty() {
        let tokens = list_allowed_tokens(&mut matcher).into_iter().map(|id| (id, TOKENIZER.get_token_bytes(id)));
        let tokens = tokens.filter(|(_, bytes)| rest.starts_with(bytes));
        let Some((id, bytes)) = tokens.max_by_key(|(_, bytes)| bytes.len()) else { return false };
        matcher.accept_token(id).unwrap();
        replay.accept_token(id).unwrap();
        rest = &rest[bytes.len()..];
    }
    [matcher, replay].iter_mut().all(|matcher| list_allowed_tokens(matcher) == TOKENIZER.get_stop_tokens())
}

/// Samples among the tokens that consist of `alphabet`, wherever the mask has one.
fn generate_value(schema: &Value, alphabet: &str, random: &mut impl Rng) -> Value {
    let (mut matcher, mut text) = (create_matcher(schema), Vec::new());
    while !text.ends_with(b"]") || serde_json::from_slice::<Value>(&text).is_err() {
        let allowed = list_allowed_tokens(&mut matcher);
        assert!(!allowed.is_empty() && allowed != TOKENIZER.get_stop_tokens(), "{}", text.escape_ascii());
        let is_preferred =
            |&id: &u32| TOKENIZER.get_token_bytes(id).iter().all(|byte| alphabet.as_bytes().contains(byte));
        let preferred: Vec<u32> = allowed.iter().copied().filter(is_preferred).collect();
        let candidates = if preferred.is_empty() { allowed } else { preferred };
        let id = candidates[random.random_range(0..candidates.len())];
        matcher.accept_token(id).unwrap();
        text.extend(TOKENIZER.get_token_bytes(id));
    }
    serde_json::from_slice::<Value>(&text).unwrap()[0].take()
}

#[test]
fn string_may_have_any_escape_of_a_valid_character() {
    let text = r#""M\u00fcnchen \u6771\u4EAC \ud83d\ude00 \u0026 a\/b \u0022\u005c\u000a\\u\n""#;
    let length = serde_json::from_str::<String>(text).unwrap().chars().count();
    for (schema, text, expected) in [
        (json!({}), text, true),
        (json!({"minLength": length, "maxLength": length}), text, true),
        (json!({"maxLength": length - 1}), text, false),
        (json!({"minLength": length + 1}), text, false),
        (json!({"pattern": "München"}), text, true),
        (json!({"pattern": "^[^<>]*$"}), text, true),
        (json!({"pattern": "^[^&]*$"}), text, false),
        (json!({"pattern": "^[^/]*$"}), text, false),
        (json!({}), r#""\ud83d""#, false),
        (json!({}), r#""\ude00""#, false),
        (json!({}), r#""\u00g0""#, false),
        (json!({}), r#"{"gr\u00f6\u00dfe":1}"#, true),
        (json!({"properties": {"a": {"type": "string"}}}), r#"{"\u0062":1}"#, true),
        (json!({"properties": {"a": {"type": "string"}}}), r#"{"\u0061":1}"#, false),
    ] {
        assert_eq!(is_value_allowed(&schema, text), expected, "{schema} {text}");
    }
}

#[test]
fn every_allowed_escape_leads_to_a_valid_string() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for pattern in ["^[^/a]{3}$", "^[\\nü東😀/]{4}$", "^[\\x00-\\x7f]{3}$", "^[\\\\u0-9a-fA-F]{8}$"] {
        for _ in 0..20 {
            let value = generate_value(&json!({"type": "string", "pattern": pattern}), "\\u/0d8c", &mut random);
            assert!(regex::Regex::new(pattern).unwrap().is_match(value.as_str().unwrap()), "{pattern} {value}");
        }
    }
}

fn list_unusual_spellings() -> [(Value, &'static str, &'static str); 4] {
    [
        (json!({"enum": ["München", "Mainz"]}), r#""M\u00fcnchen""#, r#""München""#),
        (json!({"type": "number", "maximum": 1}), "3e-4", "0.0003"),
        (json!({"type": "number", "minimum": 0}), "25e3", "25000"),
        (json!({"type": "integer"}), "1e3", "1000"),
    ]
}

#[test]
fn value_with_a_masked_spelling_has_a_plain_one() {
    for (schema, _, plain) in list_unusual_spellings() {
        assert!(is_value_allowed(&schema, plain), "{schema}");
    }
}

/// The reply of a model whose logit for the next byte of `output` is `margin`, and 0 for all other tokens. `None` if
/// the mask refuses one.
fn parse_preferred_output(source: &str, input: &ChatInput, output: &str, margin: f32) -> Option<Vec<OutputEvent>> {
    let tokenizer = build_tokenizer(&[], TokenKind::Added);
    let prompt = ChatTemplate::new(source, None).unwrap().encode_chat(&tokenizer, input).unwrap();
    let mut matcher = GrammarCompiler::new(tokenizer.clone()).compile_grammar(&prompt.grammar.unwrap()).unwrap();
    for id in output.bytes().map(u32::from).chain([tokenizer.get_stop_tokens()[0]]) {
        let mut logits = vec![0.0; tokenizer.get_token_count()];
        logits[id as usize] = margin;
        matcher.mask_logits(&mut logits).unwrap();
        (logits[id as usize] == margin).then(|| matcher.accept_token(id).unwrap())?;
    }
    Some(parse_pieces(&prompt.output_parser, vec![output]))
}

#[test]
fn valid_value_can_have_a_spelling_that_the_prompt_lacks() {
    let other_spellings = [
        (json!({"type": "number", "minimum": -1, "maximum": 1}), "-1.5E-04", ""),
        (json!({"type": "number", "minimum": 100}), "1.5e2", ""),
        (json!({"multipleOf": 0.25}), "2.5e-1", ""),
        (json!({"enum": [1e-5, 1]}), "1e-05", ""),
        (json!({"properties": {"größe": {"enum": ["a/b", "a😀"]}}}), r#"{"gr\u00f6\u00dfe":"a\/b"}"#, ""),
        (json!({"items": {"enum": ["a/b", "a😀"]}}), r#"["a\ud83d\ude00"]"#, ""),
    ];
    for (schema, spelling, _) in list_unusual_spellings().into_iter().chain(other_spellings) {
        for (schema, text) in
            [(json!({"items": schema}), format!("[{spelling}, {spelling}]")), (schema, spelling.into())]
        {
            let response_schema = Some(ResponseSchema { schema: schema.clone(), is_strict: true });
            let input = ChatInput { response_schema, ..Default::default() };
            assert_eq!(parse_preferred_output("", &input, &text, 7.0), Some(vec![Text(text.clone())]), "{schema}");
            assert!(is_output_allowed("", &input, &text), "{schema}");
            let input = build_find_input(json!({"a": schema}), true);
            let tagged_call =
                (!text.starts_with('"')).then(|| (QWEN_CODER, write_tagged_call(QWEN_CODER, &[("a", &text)])));
            let json_call = (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}"));
            for (family, output) in tagged_call.into_iter().chain([json_call]) {
                let events = parse_preferred_output(family, &input, &output, 7.0).expect(&output);
                let [ToolCall { arguments, .. }] = &events[..] else { panic!("{output} gave {events:?}") };
                assert_eq!(arguments.parse::<Value>().unwrap()["a"], text.parse::<Value>().unwrap());
            }
        }
    }
}

#[test]
fn number_loses_only_its_leading_zeros() {
    let (text, expected) = (r#"[09, -005, 0, 100, 00.50, 1e-05, "\"09"]"#, r#"[9, -5, 0, 100, 0.50, 1e-05, "\"09"]"#);
    let response_schema = Some(ResponseSchema { schema: json!({}), is_strict: true });
    let input = ChatInput { response_schema, ..Default::default() };
    for (text, expected) in [(text, expected), ("0", "0")] {
        assert_eq!(parse_allowed_output("", &input, text), [Text(expected.into())]);
    }
    let call = ToolCall { name: "find".into(), arguments: format!(r#"{{"a":{}}}"#, expected.replace(' ', "")) };
    let [input, free_input] =
        [true, false].map(|is_strict| build_find_input(json!({"a": {"type": "array"}}), is_strict));
    for (family, output) in [
        (HERMES, format!(r#"<tool_call>{{"name": "find", "arguments": {{"a": {text}}}}}</tool_call>"#)),
        (MISTRAL_3, format!(r#"[TOOL_CALLS]find[ARGS]{{"a": {text}}}"#)),
        (harmony::HARMONY, format!(r#"{}{{"a": {text}}}"#, harmony::CALL)),
        (GLM, write_tagged_call(GLM, &[("a", text)])),
    ] {
        assert_eq!(parse_allowed_output(family, &input, &output), std::slice::from_ref(&call));
        assert!(!parse_output(family, &free_input, &output).contains(&call), "{output}");
    }
}

#[test]
fn number_can_have_a_leading_zero_where_zero_is_invalid() {
    for (schema, text, expected) in [
        (json!({"type": "integer", "minimum": 1, "maximum": 12}), "09", "9"),
        (json!({"enum": [3, 7]}), "07", "7"),
        (json!({"type": "number", "minimum": 1}), "05.50", "5.50"),
    ] {
        let input =
            ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
        assert_eq!(parse_preferred_output("", &input, text, 7.0), Some(vec![Text(expected.into())]));
    }
}

#[test]
fn escape_gets_the_logit_of_a_line_feed_or_a_tab_in_a_string() {
    let tokenizer = build_tokenizer(&[r"\n"], TokenKind::Added);
    let response_schema = Some(ResponseSchema { schema: json!({"type": "array"}), is_strict: true });
    let input = ChatInput { response_schema, ..Default::default() };
    let grammar = ChatTemplate::new("", None).unwrap().encode_chat(&tokenizer, &input).unwrap().grammar.unwrap();
    for (text, byte, expected) in [
        ("[\"a", b'\n', Some(256)),
        ("[\"<a", b'\n', Some(256)),
        // The model could continue a lone backslash with any escape, so the tab itself is allowed.
        ("[\"a", b'\t', Some(b'\t'.into())),
        ("[\"a\\", b'\n', None),
        ("[\"a\"", b'\n', Some(b'\n'.into())),
    ] {
        let mut matcher = GrammarCompiler::new(tokenizer.clone()).compile_grammar(&grammar).unwrap();
        text.bytes().for_each(|byte| matcher.accept_token(byte.into()).unwrap());
        let mut logits = vec![0.0; tokenizer.get_token_count()];
        logits[usize::from(byte)] = 1.0;
        matcher.mask_logits(&mut logits).unwrap();
        assert_eq!(logits.iter().position(|&logit| logit == 1.0), expected, "{text}");
    }
}

#[test]
fn raw_whitespace_on_which_a_model_insists_is_escaped_in_a_response() {
    let schema = json!({"type": "array", "items": {"type": "string", "maxLength": 7}});
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    let events = parse_preferred_output("", &input, "[\n  \"a\tb\r\n c\"]", 7.0);
    assert_eq!(events, Some(vec![Text(r#"["a\tb\r\n c"]"#.into())]));
    assert_eq!(parse_preferred_output("", &input, "[\"abcdefg\n\"]", 7.0), None);
}

#[test]
fn invalid_number_is_masked_or_fails_the_reply() {
    let (integer, fraction) = (json!({"type": "integer", "maximum": 12}), json!({"type": "number", "maximum": 1}));
    for (schema, text, can_override) in [
        (&integer, "013", true),
        (&integer, "2e3", true),
        (&fraction, "8.5", true),
        (&fraction, "3e4", true),
        (&integer, "13", true),
        (&json!({"type": "integer", "minimum": 1}), "0", true),
        (&json!({"const": 24}), "25", false),
        (&integer, "1.5", false),
        (&fraction, "3e", false),
        (&fraction, "3e999", false),
        (&json!({"type": "number", "multipleOf": 0.01}), "3.141", false),
    ] {
        let response_schema = Some(ResponseSchema { schema: schema.clone(), is_strict: true });
        let call_input =
            ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({"a": schema}), true) };
        for (source, input, output) in [
            ("", ChatInput { response_schema, ..Default::default() }, text.to_owned()),
            (GLM, call_input.clone(), write_tagged_call(GLM, &[("a", text)])),
            (MISTRAL_3, call_input, format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}")),
        ] {
            assert_eq!(parse_preferred_output(source, &input, &output, 6.0), None, "{output}");
            let events = parse_preferred_output(source, &input, &output, 7.0);
            assert_eq!(events.is_some(), can_override, "{output}");
            assert!(
                events.is_none_or(|events| matches!(events[..], [.., InvalidAnswer(_) | InvalidCall(_)])),
                "{output}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known bug json-spelling-masked")]
fn integer_can_have_an_exponent_whatever_its_logit() {
    assert!(is_value_allowed(&json!({"type": "integer"}), "1e3"), "known bug json-spelling-masked");
}

#[test]
#[should_panic(expected = "known bug json-spelling-masked")]
fn number_can_have_a_leading_zero_whatever_its_logit() {
    assert!(is_value_allowed(&json!({"type": "integer", "minimum": 1}), "09"), "known bug json-spelling-masked");
}

#[test]
fn raw_tab_in_a_response_is_escaped_whatever_its_logit() {
    let response_schema = Some(ResponseSchema { schema: json!({"type": "string"}), is_strict: true });
    let input = ChatInput { response_schema, ..Default::default() };
    let with_tools = ChatInput { tools: build_find_input(json!({}), true).tools, ..input.clone() };
    for input in [&input, &with_tools] {
        assert_eq!(parse_preferred_output("", input, "\"a\tb\"", 1.0), Some(vec![Text(r#""a\tb""#.into())]));
    }
}

#[test]
fn raw_whitespace_in_a_continued_response_is_escaped_only_in_its_strings() {
    let input = ChatInput {
        response_schema: Some(ResponseSchema { schema: json!({"type": "array"}), is_strict: true }),
        messages: vec![
            json!({"role": "user", "content": "Q"}),
            json!({"role": "assistant", "content": "[\"a", "reasoning_content": "So"}),
        ],
        continues_final_message: true,
        ..Default::default()
    };
    let events = parse_preferred_output(harmony::HARMONY, &input, "\tb\",\n\t0,\"\n\"]", 1.0);
    assert_eq!(events, Some(vec![Text("\\tb\",\n\t0,\"\\n\"]".into())]));
}

#[test]
fn raw_whitespace_in_a_call_is_escaped_without_a_token_for_its_escape() {
    let (text, value) = ("[\"b\tc\r\n  d\"]", json!(["b\tc\r\n  d"]));
    for tool_choice in [ToolChoice::Auto, ToolChoice::Required] {
        let schema = json!({"a": {"type": "array", "items": {"type": "string"}}});
        let input = ChatInput { tool_choice, enable_thinking: None, ..build_find_input(schema, true) };
        for (source, output) in [
            (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}")),
            (HERMES, format!("<tool_call>\n{{\"name\": \"find\", \"arguments\": {{\"a\": {text}}}}}\n</tool_call>")),
            (GLM, write_tagged_call(GLM, &[("a", text)])),
            (harmony::HARMONY, format!("{}{{\"a\": {text}}}", harmony::CALL)),
        ] {
            let expected = Some(vec![build_call(json!({"a": value}))]);
            assert_eq!(parse_preferred_output(source, &input, &output, 1.0), expected, "{output}");
            let prompt = ChatTemplate::new(source, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap();
            let characters = output.split_inclusive(|_| true).collect();
            assert_eq!(Some(parse_pieces(&prompt.output_parser, characters)), expected, "{output}");
        }
    }
}

#[test]
#[should_panic(expected = "known bug json-spelling-masked")]
fn valid_spelling_is_allowed_whatever_its_logit() {
    for (schema, spelling, _) in list_unusual_spellings() {
        assert!(is_value_allowed(&schema, spelling), "known bug json-spelling-masked: {schema} masks {spelling}");
    }
}

type NumberCase = (Value, fn(f64) -> bool);

fn list_number_cases() -> [NumberCase; 9] {
    let build_schema = |mut keywords: Value| {
        keywords["type"] = json!(["number", "null"]);
        keywords
    };
    [
        (build_schema(json!({"minimum": 0})), |number| number >= 0.0),
        (build_schema(json!({"exclusiveMinimum": 0})), |number| number > 0.0),
        (build_schema(json!({"exclusiveMaximum": 0})), |number| number < 0.0),
        (build_schema(json!({"minimum": 1500.5})), |number| number >= 1500.5),
        (build_schema(json!({"minimum": 0, "maximum": 1})), |number| (0.0..=1.0).contains(&number)),
        (build_schema(json!({"minimum": 0.0025, "maximum": 0.9})), |number| (0.0025..=0.9).contains(&number)),
        (build_schema(json!({"exclusiveMinimum": 1e-5, "exclusiveMaximum": 150})), |number| {
            number > 1e-5 && number < 150.0
        }),
        (build_schema(json!({"minimum": -90, "maximum": 1e6})), |number| (-90.0..=1e6).contains(&number)),
        (json!({"allOf": [{"type": "number", "minimum": 0.5}, {"maximum": 150}]}), |number| {
            (0.5..=150.0).contains(&number)
        }),
    ]
}

#[test]
fn restricted_number_may_have_an_exponent_and_trailing_zeros() {
    let numbers = "0.50 0.900 1.0 150.00 1e-05 1.0e-5 1.01E-5 9.9e-6 3e-4 2.5e-3 2.49e-3 5e-1 9.0e-1 9.01e-1 1e0 1.5e2 1.5E+02 \
        1.501e2 1.5005e3 1.5004e3 1e6 1.000001e6 6.02e23 1e300 1e-300 -1e-7 -9e1 -9.01e1 -2e30 -0.50";
    for (schema, is_valid) in list_number_cases() {
        for number in numbers.split(' ') {
            let mantissa = number.split(['e', 'E']).next().unwrap();
            let suffixes = if mantissa.contains('.') { &[""][..] } else { &["", "0000"] };
            let is_mantissa_allowed =
                suffixes.iter().any(|suffix| is_valid(format!("{mantissa}{suffix}").parse().unwrap()));
            let expected = is_mantissa_allowed && is_valid(number.parse().unwrap());
            assert_eq!(is_value_allowed(&schema, number), expected, "{schema} {number}");
            // Rust displays a float without an exponent.
            let value: f64 = number.parse().unwrap();
            assert_eq!(expected || is_value_allowed(&schema, &value.to_string()), is_valid(value), "{schema} {value}");
        }
    }
    for (schema, number, expected) in [
        (json!({"type": "integer", "minimum": 0}), "1.0", false),
        (json!({"type": "integer", "minimum": 0}), "1e2", false),
        (json!({"enum": [0.5, 1]}), "0.50", true),
        (json!({"enum": [0.5, 1]}), "1.0", true),
        (json!({"multipleOf": 0.1}), "1.50", true),
        (json!({"multipleOf": 0.01}), "3.14159e3", false),
    ] {
        assert_eq!(is_value_allowed(&schema, number), expected, "{schema} {number}");
    }
}

#[test]
fn valid_number_of_a_range_can_have_any_valid_exponent_whatever_its_logit() {
    let schema = json!({"type": "number", "minimum": 0.001, "maximum": 50_000});
    let numbers =
        [("25e3", true), ("12.5E+03", true), ("0.5e-2", true), ("25e4", false), ("0.5e-3", false), ("25e", false)];
    let (call_input, response_schema) = (
        build_find_input(json!({"a": schema}), true),
        Some(ResponseSchema { schema: schema.clone(), is_strict: true }),
    );
    let input = ChatInput { response_schema, ..Default::default() };
    for (number, expected) in numbers {
        assert_eq!(is_value_allowed(&schema, number), expected, "{number}");
        assert_eq!(parse_preferred_output("", &input, number, 0.0), expected.then(|| vec![Text(number.into())]));
        let calls = [QWEN_CODER, GLM].map(|family| (family, write_tagged_call(family, &[("a", number)])));
        for (family, output) in calls {
            let call = ToolCall { name: "find".into(), arguments: format!(r#"{{"a":{number}}}"#) };
            assert_eq!(parse_preferred_output(family, &call_input, &output, 0.0), expected.then(|| vec![call]));
        }
    }
}

#[test]
fn prefix_that_only_an_exponent_can_complete_is_masked() {
    // The last byte of each prefix is the first that no plain number in the range has.
    for (mut schema, prefix) in [
        (json!({"maximum": 5}), "8"),
        (json!({"maximum": 5}), "5.5"),
        (json!({"exclusiveMaximum": 5}), "5"),
        (json!({"minimum": 0, "maximum": 1}), "1.5"),
        (json!({"exclusiveMinimum": 0, "exclusiveMaximum": 1}), "1"),
        (json!({"minimum": 10}), "8."),
        (json!({"minimum": 100, "maximum": 200}), "1."),
        (json!({"minimum": -5}), "-8"),
        (json!({"maximum": -10}), "-8."),
    ] {
        schema["type"] = json!("number");
        let mut matcher = create_matcher(&schema);
        for (index, byte) in format!("[{prefix}").bytes().enumerate() {
            let id = list_allowed_tokens(&mut matcher).into_iter().find(|&id| TOKENIZER.get_token_bytes(id) == [byte]);
            assert_eq!(id.is_some(), index < prefix.len(), "{schema} {prefix} at byte {index}");
            id.into_iter().for_each(|id| matcher.accept_token(id).unwrap());
        }
    }
}

#[test]
fn every_allowed_number_is_valid() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (schema, is_valid) in list_number_cases() {
        for _ in 0..50 {
            let value = generate_value(&schema, "[]0159.eE+-", &mut random);
            assert!(is_valid(value.as_f64().unwrap()), "{schema} {value}");
        }
    }
}

#[test]
fn every_valid_multiple_can_be_written() {
    for (divisor, step_count) in [(0.25, 250), (0.125, 125), (0.04, 40), (0.15, 150), (0.5, 500)] {
        let schema = json!({"type": "number", "multipleOf": divisor, "minimum": -1.2, "maximum": 1.5});
        for thousandths in (-1300..=1600).step_by(25).chain((-1200..=1500).step_by(40)) {
            let expected = thousandths % step_count == 0 && (-1200..=1500).contains(&thousandths);
            let text = (f64::from(thousandths) / 1000.0).to_string();
            assert_eq!(is_value_allowed(&schema, &text), expected, "{text} as a multiple of {divisor}");
        }
    }
}

#[test]
fn february_29_needs_a_leap_year() {
    for (year, expected) in [(2027, false), (2028, true), (2000, true), (2100, false), (1996, true)] {
        for (name, time) in [("date", ""), ("date-time", "T10:00:00Z")] {
            let (schema, text) = (json!({"type": "string", "format": name}), format!("{year}-02-29{time}"));
            assert_eq!(is_value_allowed(&schema, &format!("\"{text}\"")), expected, "{text}");
            let input = build_find_input(json!({"a": schema}), true);
            assert_eq!(is_output_allowed(GLM, &input, &write_tagged_call(GLM, &[("a", &text)])), expected, "{text}");
        }
    }
}

#[test]
fn model_cannot_repeat_the_digits_of_a_time_without_end() {
    for (name, pattern, max_count) in
        [("time", "08:15:00.@Z", 24), ("date-time", "2027-02-08T08:15:00.@+01:00", 24), ("duration", "P1DT@S", 20)]
    {
        for digit_count in [1, max_count, max_count + 1] {
            let text = json!(pattern.replace('@', &"1".repeat(digit_count))).to_string();
            let schema = json!({"type": "string", "format": name});
            assert_eq!(is_value_allowed(&schema, &text), digit_count <= max_count, "{text}");
        }
    }
}

#[test]
fn number_of_the_prompt_can_be_copied_wherever_its_value_is_valid() {
    for (schema, number, expected) in [
        (json!({"type": "number", "maximum": 1}), "3e-4", true),
        (json!({"type": "number", "minimum": -1}), "-3e-4", true),
        (json!({"type": "number", "minimum": 100}), "1.5e2", true),
        (json!({"type": "number", "minimum": 0}), "25e3", true),
        (json!({"type": "integer"}), "1e3", true),
        (json!({"enum": [1e-5, 1]}), "1e-05", true),
        (json!({"type": "integer"}), "3e-4", false),
        (json!({"type": "number", "maximum": 1}), "25e3", false),
    ] {
        let response_schema = Some(ResponseSchema { schema: schema.clone(), is_strict: true });
        let input = ChatInput { response_schema, ..build_history(&[("user", "Try 3e-4, 1.5e2, 25e3 or 1e3.")]) };
        assert_eq!(parse_preferred_output(PLAIN, &input, number, 0.0).is_some(), expected, "{schema} {number}");
    }
}

#[test]
#[should_panic(expected = "known bug json-spelling-masked")]
fn constant_can_have_an_escape_after_an_angle_bracket() {
    assert!(is_value_allowed(&json!({"enum": ["<ü", "<a"]}), r#""<\u00fc""#), "known bug json-spelling-masked");
}

#[test]
#[should_panic(expected = "known bug json-spelling-masked")]
fn fraction_beyond_a_bound_on_which_a_model_insists_fails_the_reply() {
    let schema = json!({"type": "number", "maximum": 100});
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    let events = parse_preferred_output("", &input, "100.5", 20.0).unwrap_or_default();
    assert!(matches!(events[..], [_, InvalidAnswer(_)]), "known bug json-spelling-masked");
}
