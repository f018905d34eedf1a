//! A reply that is valid without a constraint, and that satisfies the schemas, is unchanged with the constraint.

use super::harmony::{ANALYSIS, FINAL, HARMONY, NEXT};
use super::*;
use layerpool_grammar::tool_format::ToolFormat;
use rand::seq::{IndexedRandom, SliceRandom};

const PROSE: [&str; 9] = [
    "Shall I delete the drafts?",
    "#include <functional>",
    "Python prints <function export_logo at 0x7f10>.",
    "{\"name\": \"Ada\", \"age\": 36}",
    "{ is a brace",
    "I use the <tool_call> and <minimax:tool_call> tags.",
    "[TOOL_CALLS] and <|python_tag|> and <|tool_call|> are markers.",
    "Write to=functions.find there.",
    "```sh\nls\n```",
];
const STRINGS: [&str; 6] = ["red", "a b\nc", "<b>é</b>", "C:\\new \"x\"", "<parameter>a</parameter> b", "7 days"];

/// A schema, and some of its valid values.
fn generate_property(depth: usize, random: &mut impl Rng) -> (Value, Vec<Value>) {
    match random.random_range(0..if depth < 2 { 11 } else { 8 }) {
        0 | 1 => (json!({"type": "string", "maxLength": 60}), STRINGS.map(Value::from).into()),
        2 => (json!({"type": "string"}), STRINGS.map(Value::from).into()),
        3 => (json!({"type": "integer", "minimum": -3, "nullable": true}), vec![json!(-3), json!(120), Value::Null]),
        4 => (json!({"type": "boolean"}), vec![json!(true), json!(false)]),
        5 => (json!({"enum": ["png", "svg", 3]}), vec![json!("png"), json!(3)]),
        6 => (json!({"type": "string", "format": "date"}), vec![json!("2028-02-29"), json!("2027-12-31")]),
        7 => (
            json!({"type": "number", "multipleOf": 0.25, "minimum": -2, "maximum": 7.5}),
            vec![json!(7.5), json!(-0.5)],
        ),
        8 => {
            let (schema, values) = generate_property(depth + 1, random);
            (json!({"type": "array", "items": schema, "maxItems": 6}), vec![json!([]), values.into()])
        }
        9 => {
            let (schema, values) = generate_object(depth + 1, random);
            (json!({"anyOf": [schema, {"type": "null"}]}), [values, vec![Value::Null]].concat())
        }
        _ => generate_object(depth + 1, random),
    }
}

/// The values have their properties in random order.
fn generate_object(depth: usize, random: &mut impl Rng) -> (Value, Vec<Value>) {
    let (mut schema, mut members) = (json!({"type": "object", "properties": {}}), Vec::new());
    let mut required_names = Vec::new();
    for name in &["path", "path_list", "días", "mode"][..random.random_range(0..=4)] {
        let ((property, values), is_required) = (generate_property(depth, random), random.random_bool(0.4));
        schema["properties"][name] = property;
        required_names.extend(is_required.then_some(*name));
        members.push((*name, values, is_required));
    }
    schema["required"] = required_names.into();
    if random.random_bool(0.4) {
        let (property, values) = generate_property(2, random);
        schema["additionalProperties"] = property;
        members.extend(["accent", "pat"].map(|name| (name, values.clone(), false)));
    }
    let generate_value = |_| {
        members.shuffle(random);
        let select_member = |(name, values, is_required): &(&str, Vec<Value>, bool)| {
            (*is_required || random.random_bool(0.6))
                .then(|| (name.to_string(), values.choose(random).unwrap().clone()))
        };
        members.iter().filter_map(select_member).collect()
    };
    (schema, (0..3).map(generate_value).collect())
}

fn write_json(value: &Value, random: &mut impl Rng) -> String {
    if random.random_bool(0.3) { format!("{value:#}") } else { value.to_string() }
}

pub fn write_blocks(format: &ToolFormat, calls: &[(&str, Value)], random: &mut impl Rng) -> String {
    let write_call = |(name, arguments): &(&str, Value)| {
        let arguments = match format.argument_delimiters {
            None => write_json(arguments, random),
            Some([start, middle, end]) => {
                String::from_iter(arguments.as_object().unwrap().iter().map(|(name, value)| {
                    let text = match value {
                        Value::String(text) => text.clone(),
                        Value::Bool(true) if format.json_name_end.is_none() && random.random() => "True".to_owned(),
                        value => write_json(value, random),
                    };
                    [start, name, format.json_name_end.filter(|_| !value.is_string()).unwrap_or(middle), &text, end]
                        .concat()
                }))
            }
        };
        let [start, middle, end] = format.call_delimiters;
        [start, name, if format.has_call_index { ":0" } else { "" }, middle, &arguments, end].concat()
    };
    let calls = Vec::from_iter(calls.iter().map(write_call));
    let blocks = format.call_separator.map_or(calls.clone(), |separator| vec![calls.join(separator)]);
    let [start, end] = format.list_delimiters;
    let write_block =
        |block: &String| [format.start_marker, start, block, end, format.end_marker.unwrap_or("")].concat();
    Vec::from_iter(blocks.iter().map(write_block)).join("\n")
}

/// Reasoning, perhaps with an invalid draft, and then text if `has_text`, and `calls`.
fn write_reply(family: &str, calls: &[(&str, Value)], has_text: bool, random: &mut impl Rng) -> String {
    let [thought, first_text, last_text] = [(); 3].map(|()| *PROSE.choose(random).unwrap());
    if family == HARMONY {
        let mut messages =
            vec![format!("{ANALYSIS}{thought}"), format!("<|channel|>commentary<|message|>{first_text}")];
        messages.push(format!("{ANALYSIS}{thought}"));
        messages.truncate(random.random_range(0..=3));
        messages.push(calls.first().map_or(format!("{FINAL}{last_text}"), |(name, arguments)| {
            let recipient = format!(" to={}{name}", ["functions.", ""].choose(random).unwrap());
            let headers = [
                format!("<|channel|>commentary{recipient} <|constrain|>json"),
                format!("{recipient}<|channel|>analysis"),
            ];
            format!("{}<|message|>{}", headers.choose(random).unwrap(), write_json(arguments, random))
        }));
        return messages.join(NEXT);
    }
    let format = ToolFormat::detect_format(family).unwrap();
    let draft = write_blocks(format, &[("find", json!({"unknown": "PLACEHOLDER", "path": [[["a"]]]}))], random);
    let mut reply = format!("{thought}{}</think>\n\n", if random.random() { &draft } else { "" });
    if has_text {
        let example = format!("```xml\n{draft}\n```");
        reply += &format!("{first_text}\n{}\n", if random.random() { &example } else { last_text });
    }
    if calls.is_empty() { reply } else { reply + &write_blocks(format, calls, random) }
}

#[test]
fn valid_reply_is_unchanged_by_a_constraint() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(46);
    for (family, case_index) in
        FAMILIES.into_iter().chain([HARMONY]).flat_map(|family| (0..60).map(move |index| (family, index)))
    {
        let [(schema, values), (other_schema, other_values)] = [(); 2].map(|()| generate_object(0, &mut random));
        let tools = [("find", schema), ("find_all", other_schema)]
            .map(|(name, parameters)| json!({"function": {"name": name, "parameters": parameters}}));
        let free_input =
            ChatInput { tools: tools.into(), allows_parallel_tool_calls: true, ..build_history(&[("user", "")]) };
        let (mut input, is_forced) = (free_input.clone(), case_index % 3 == 0);
        input.tools[0]["function"]["strict"] = true.into();
        input.tool_choice = if is_forced { ToolChoice::Required } else { ToolChoice::Auto };
        // A function that the client has not constrained takes any arguments.
        let other_values = if is_forced { other_values } else { vec![json!({"undeclared": [1], "path": "a"})] };
        let max_call_count = if [LLAMA, HARMONY].contains(&family) { 1 } else { 3 };
        let calls = Vec::from_iter((0..random.random_range(usize::from(is_forced)..=max_call_count)).map(|_| {
            let (name, values) = if random.random_bool(0.7) { ("find", &values) } else { ("find_all", &other_values) };
            (name, values.choose(&mut random).unwrap().clone())
        }));
        let source = if family == HARMONY { family.to_owned() } else { format!("{family}<think>") };
        let reply = write_reply(family, &calls, !is_forced, &mut random);
        let events = parse_output(&source, &free_input, &reply);
        let returned_calls = events.iter().filter(|event| matches!(event, ToolCall { .. }));
        assert_eq!(returned_calls.count(), calls.len(), "{reply:?} gave {events:?}");
        assert_eq!(parse_allowed_output(&source, &input, &reply), events, "{reply:?} with {:?}", input.tools);
    }
}

#[test]
fn every_allowed_call_of_a_random_schema_is_returned() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for _ in 0..60 {
        let mut input = ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({}), true) };
        let (schema, _) = generate_object(0, &mut random);
        input.tools[0]["function"]["parameters"] = schema.clone();
        let grammar =
            ChatTemplate::new(MISTRAL_3, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().grammar.unwrap();
        let output = generate_text(&grammar, &["\"path\"", "\"path_list\"", "\"días\"", "\"mode\""], &mut random);
        assert!(matches!(parse_output(MISTRAL_3, &input, &output)[..], [ToolCall { .. }]), "{schema} gave {output:?}");
    }
}

#[test]
fn tagged_call_has_the_undeclared_arguments_that_its_schema_allows() {
    for (parameters, is_text_allowed) in [
        (json!({"type": "object"}), true),
        (json!({"additionalProperties": {"type": "integer"}}), false),
        (json!({"properties": {"a": {}}, "required": ["b"], "additionalProperties": {"type": "integer"}}), false),
    ] {
        let mut input = ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({}), true) };
        input.tools[0]["function"]["parameters"] = parameters;
        for family in TAGGED_FAMILIES {
            let events = parse_allowed_output(family, &input, &write_tagged_call(family, &[("c", "1"), ("b", "2")]));
            assert_eq!(events, [build_call(json!({"c": 1, "b": 2}))]);
            assert_eq!(is_output_allowed(family, &input, &write_tagged_call(family, &[("b", "x")])), is_text_allowed);
        }
    }
}

#[test]
fn object_with_more_properties_than_state_bits_has_all_required_ones() {
    let names = Vec::from_iter((0..150).map(|index| format!("p{index}")));
    let mut input = build_find_input(names.iter().map(|name| (name, json!({"type": "integer"}))).collect(), true);
    input.tools[0]["function"]["parameters"]["required"] = names[..70].into();
    let arguments = Vec::from_iter(names[70..].iter().rev().chain(&names[..70]).map(|name| (name.as_str(), "1")));
    let write_calls = |arguments: &[(&str, &str)]| {
        let object: Value = arguments.iter().map(|&(name, _)| (name, 1)).collect();
        [(GLM, write_tagged_call(GLM, arguments)), (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{object}"))]
    };
    for ((family, output), (_, partial_output)) in
        write_calls(&arguments).into_iter().zip(write_calls(&arguments[..149]))
    {
        assert_eq!(
            parse_allowed_output(family, &input, &output),
            [build_call(arguments.iter().map(|&(name, _)| (name, 1)).collect())]
        );
        assert!(!is_output_allowed(family, &input, &partial_output));
    }
}

#[test]
fn required_arguments_have_any_order_beside_many_optional_ones() {
    let names = Vec::from_iter((0..70).map(|index| format!("p{index}")));
    let mut input = build_find_input(names.iter().map(|name| (name, json!({"type": "integer"}))).collect(), true);
    for required_count in [2, 64] {
        input.tools[0]["function"]["parameters"]["required"] = names[..required_count].into();
        let arguments = Vec::from_iter(names.iter().rev().map(|name| (name.as_str(), "1")));
        let object: Value = arguments.iter().map(|&(name, _)| (name, 1)).collect();
        for (family, output) in
            [(GLM, write_tagged_call(GLM, &arguments)), (MISTRAL_3, format!("[TOOL_CALLS]find[ARGS]{object}"))]
        {
            assert_eq!(parse_allowed_output(family, &input, &output), [build_call(object.clone())]);
        }
        assert!(!is_output_allowed(GLM, &input, &write_tagged_call(GLM, &arguments[..69])));
        let repeating_output = write_tagged_call(GLM, &[&arguments[..1], &arguments].concat());
        assert!(matches!(parse_output(GLM, &input, &repeating_output)[..], [InvalidCall(_)]));
    }
}

#[test]
fn recursive_and_combined_schemas_allow_any_order_and_no_invalid_value() {
    let mut input = build_find_input(json!({}), true);
    input.tools[0]["function"]["parameters"] = json!({"$ref": "#/$defs/node", "$defs": {
        "node": {"allOf": [{"properties": {"size": {"type": "integer"}, "never": false}}, {"$ref": "#/$defs/base"}]},
        "base": {"type": "object", "required": ["size"], "properties": {
            "size": {"maximum": 5},
            "children": {"type": "array", "items": {"$ref": "#/$defs/node"}, "minItems": 1, "maxItems": 2},
        }},
    }});
    for (arguments, expected) in [
        (r#"{"children": [{"size": 1}, {"children": [{"size": 2}], "size": 3}], "size": 4}"#, true),
        (r#"{"children": [], "size": 4}"#, false),
        (r#"{"children": [{"size": 1}, {"size": 1}, {"size": 1}], "size": 4}"#, false),
        (r#"{"children": [{}], "size": 4}"#, false),
        (r#"{"size": 6}"#, false),
        (r#"{"size": 1, "size": 2}"#, false),
        (r#"{"size": 1, "never": 2}"#, false),
    ] {
        assert_eq!(
            is_output_allowed(MISTRAL_3, &input, &format!("[TOOL_CALLS]find[ARGS]{arguments}")),
            expected,
            "{arguments}"
        );
    }
}

#[test]
fn overlapping_one_of_is_refused_in_a_strict_schema() {
    let build_member =
        |kind| json!({"type": "object", "properties": {"kind": {"const": kind}, "b": {}}, "required": ["kind"]});
    for (kinds, is_valid) in [(["a", "b"], true), (["a", "a"], false)] {
        let input = build_find_input(json!({"a": {"oneOf": kinds.map(build_member)}, "c": {}}), true);
        let grammar =
            ChatTemplate::new(HERMES, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().grammar.unwrap();
        let error = GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(&grammar).err();
        assert_eq!(error.is_none(), is_valid, "{error:?}");
    }
}

#[test]
fn allowed_tools_exclude_every_other_name() {
    let mut input = build_find_input(json!({}), false);
    input.allowed_function_names = Some(["find".to_owned()].into());
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for family in FAMILIES {
        let format = ToolFormat::detect_format(family).unwrap();
        let [allowed, other] = ["find", "other"].map(|name| write_blocks(format, &[(name, json!({}))], &mut random));
        assert_eq!(parse_allowed_output(family, &input, &allowed), [build_call(json!({}))]);
        assert!(!is_output_allowed(family, &input, &other), "{other}");
        let events = parse_allowed_output(family, &input, &format!("```\n{other}"));
        assert!(!events.iter().any(|event| matches!(event, ToolCall { .. })), "{events:?}");
    }
}

#[test]
fn json_answer_is_not_forced_into_a_call() {
    let schema = json!({"type": "object", "properties": {"name": {"type": "string"}}, "required": ["name"]});
    let response_schema = Some(ResponseSchema { schema, is_strict: true });
    let (input, answer) = (ChatInput { response_schema, ..build_find_input(json!({}), false) }, r#"{"name": "Ada"}"#);
    assert_eq!(parse_allowed_output(LLAMA, &input, answer), [Text(answer.into())]);
    let output = format!("<|channel|>commentary<|message|>Here.{NEXT}{FINAL}{answer}");
    assert_eq!(parse_allowed_output(HARMONY, &input, &output), [Reasoning("Here.".into()), Text(answer.into())]);
}

#[test]
fn marker_token_is_allowed_where_two_markers_share_a_long_prefix() {
    let markers =
        ["calls▁begin", "calls▁end", "call▁begin", "call▁end", "sep"].map(|name| format!("<｜tool▁{name}｜>"));
    let tokenizer = build_tokenizer(&markers.each_ref().map(String::as_str), TokenKind::Control);
    let input = ChatInput {
        tool_choice: ToolChoice::Required,
        allows_parallel_tool_calls: true,
        ..build_find_input(json!({}), true)
    };
    let grammar =
        ChatTemplate::new(DEEPSEEK_3_1, None).unwrap().encode_chat(&tokenizer, &input).unwrap().grammar.unwrap();
    let mut matcher = GrammarCompiler::new(tokenizer.clone()).compile_grammar(&grammar).unwrap();
    let calls = [("find", json!({})), ("find", json!({}))];
    let output = write_blocks(
        ToolFormat::detect_format(DEEPSEEK_3_1).unwrap(),
        &calls,
        &mut rand_chacha::ChaCha8Rng::seed_from_u64(0),
    );
    for id in tokenizer.encode_prompt(&output) {
        let mut logits = vec![0.0; tokenizer.get_token_count()];
        matcher.mask_logits(&mut logits).unwrap();
        assert_eq!(logits[id as usize], 0.0, "token {id}");
        matcher.accept_token(id).unwrap();
    }
}

#[test]
fn violation_of_a_keyword_that_no_mask_enforces_fails_the_reply() {
    for (schema, valid_text, invalid_text) in [
        (json!({"type": "array", "uniqueItems": true}), "[1,2]", "[1,2,1.0]"),
        (json!({"type": "array", "contains": {"const": 1}, "maxContains": 1}), "[2,1]", "[1,1]"),
        (json!({"type": "array", "contains": {"const": 1}, "minContains": 2.0}), "[1,1]", "[1]"),
        (json!({"type": "array", "contains": {"const": 1}}), "[2,1]", "[2]"),
        (json!({"type": "array", "items": {"pattern": r"^(?!-)\w*(.)\1$"}}), r#"["abb"]"#, r#"["--"]"#),
        (json!({"type": "array", "items": {"pattern": r"\bcaf\b"}}), r#"["café"]"#, r#"["é cafe"]"#),
        (json!({"type": "array", "items": {"pattern": r"^(?!x)\<\d\B"}}), r#"["<12"]"#, r#"["<1é"]"#),
        (json!({"type": "integer", "not": {"enum": [3]}}), "2", "3"),
        (json!({"type": "integer", "if": {"minimum": 5}, "then": {"const": 7}, "else": {"const": 2}}), "2", "6"),
        (json!({"type": "object", "minProperties": 2}), r#"{"a":1,"b":1}"#, r#"{"a":1,"a":1}"#),
        (json!({"type": "object", "propertyNames": {"maxLength": 1}}), r#"{"a":1}"#, r#"{"ab":1}"#),
        (json!({"type": "object", "dependentRequired": {"a": ["b"]}}), r#"{"b":1}"#, r#"{"a":1}"#),
        (json!({"type": "integer", "maximum": 5, "not": {"const": 3}}), "2", "2e1"),
        (
            json!({"type": "object", "anyOf": [{"properties": {"a": {"const": 1}}}, {"patternProperties": {"^b": {}}}],
                "if": {"required": ["b"]}, "then": {"properties": {"c": {}}}, "unevaluatedProperties": {"type": "null"}}),
            r#"{"a":1,"b":1,"c":1,"d":null}"#,
            r#"{"a":2,"b":1}"#,
        ),
        (
            json!({"type": "array", "allOf": [{"prefixItems": [{}]}], "contains": {"const": 2}, "unevaluatedItems": false}),
            "[1,2,2]",
            "[1,2,1]",
        ),
    ] {
        let response_schema = Some(ResponseSchema { schema: schema.clone(), is_strict: false });
        let input = ChatInput { response_schema, ..build_history(&[("user", "")]) };
        for (source, start) in [("", ""), (HARMONY, FINAL)] {
            let parse_answer = |text| parse_allowed_output(source, &input, &format!("{start}{text}"));
            assert_eq!(parse_answer(valid_text), [Text(valid_text.into())]);
            assert!(matches!(parse_answer(invalid_text)[..], [Text(_), InvalidAnswer(_)]), "{schema}");
        }
        let mut input = build_find_input(json!({"a": schema}), false);
        // Some clients name the type as Python does.
        input.tools[0]["function"]["parameters"]["type"] = "dict".into();
        let parse_call = |input, text| parse_allowed_output(GLM, input, &write_tagged_call(GLM, &[("a", text)]));
        assert!(matches!(parse_call(&input, invalid_text)[..], [ToolCall { .. }]), "{schema}");
        let input = ChatInput { tool_choice: ToolChoice::Required, ..input.clone() };
        assert!(matches!(parse_call(&input, valid_text)[..], [ToolCall { .. }]), "{schema}");
        assert!(matches!(parse_call(&input, invalid_text)[..], [InvalidCall(_)]), "{schema}");
    }
}

#[test]
fn valid_reply_passes_the_validation() {
    for (schema, text) in [
        (json!({"pattern": r"\bcaf\b"}), r#""café""#),
        (json!({"pattern": r"^(?!x)\<a\>$"}), r#""<a>""#),
        (json!({"not": {"oneOf": [{"type": "integer"}, {"type": "number"}]}}), "1"),
        (json!({"uniqueItems": true}), "[100000000000000000001,100000000000000000002]"),
    ] {
        let input =
            ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: false }), ..Default::default() };
        assert_eq!(parse_allowed_output("", &input, text), [Text(text.into())]);
    }
    let mut input = ChatInput { tool_choice: ToolChoice::Required, ..build_find_input(json!({}), false) };
    input.tools[0]["function"]["parameters"]["patternProperties"] = json!({"^a": {"type": "string"}});
    let events = parse_allowed_output(GLM, &input, &write_tagged_call(GLM, &[("a", "12"), ("b", "12")]));
    assert_eq!(events, [build_call(json!({"a": "12", "b": 12}))]);
}

fn build_lenient_input(schema: Value) -> ChatInput {
    ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: false }), ..Default::default() }
}

#[test]
fn answer_that_matches_two_members_of_a_one_of_fails_the_reply() {
    let tree = json!({"type": "array", "items": {"$ref": "#"}});
    let input = build_lenient_input(json!({"oneOf": [tree, {"type": "integer"}, {"type": "number"}]}));
    for depth in [0, 20] {
        let [valid_text, invalid_text] = ["0.5", "1"].map(|leaf| ["[".repeat(depth), "]".repeat(depth)].join(leaf));
        assert_eq!(parse_allowed_output("", &input, &valid_text), [Text(valid_text)]);
        assert!(matches!(parse_allowed_output("", &input, &invalid_text)[..], [_, InvalidAnswer(_)]), "{depth}");
    }
}

#[test]
fn forced_call_can_match_two_members_of_a_one_of_unless_its_tool_is_strict() {
    let schemas = [
        (json!({"oneOf": [{"type": "integer"}, {"type": "number"}]}), "5", json!(5)),
        (json!({"oneOf": [{"enum": ["auto"]}, {"type": "string"}]}), "auto", json!("auto")),
    ];
    for (schema, text, value) in schemas {
        let json_call = format!("[TOOL_CALLS]find[ARGS]{{\"a\": {value}}}");
        for (family, output) in [(GLM, write_tagged_call(GLM, &[("a", text)])), (MISTRAL_3, json_call)] {
            let [input, strict_input] = [false, true].map(|is_strict| ChatInput {
                tool_choice: ToolChoice::Required,
                ..build_find_input(json!({"a": schema}), is_strict)
            });
            assert_eq!(parse_allowed_output(family, &input, &output), [build_call(json!({"a": value}))]);
            assert!(matches!(parse_output(family, &strict_input, &output)[..], [InvalidCall(_)]), "{output}");
        }
    }
}

#[test]
fn number_beyond_the_range_of_a_float_does_not_disable_the_validation() {
    let input = build_lenient_input(json!({"type": "array", "uniqueItems": true, "items": {"not": {"maximum": 0}}}));
    for (text, is_valid) in [("[1e999,1]", true), ("[1e999,1,1]", false), ("[-1e999]", false)] {
        assert_eq!(parse_allowed_output("", &input, text) == [Text(text.into())], is_valid, "{text}");
    }
}

#[test]
fn dynamic_reference_has_the_target_of_its_outermost_scope() {
    let list = json!({"$id": "list", "type": "array", "items": {"$dynamicRef": "#item"}, "$defs": {"a": {"$dynamicAnchor": "item"}}});
    let build_list =
        |name| json!({"$id": name, "$ref": "list", "$defs": {"a": {"$dynamicAnchor": "item", "type": name}}});
    let lists = json!({"prefixItems": [build_list("integer"), build_list("string")], "$defs": {"list": list}});
    let tree = json!({"$id": "tree", "$recursiveAnchor": true, "items": {"$recursiveRef": "#"}});
    let trees = json!({"$schema": "https://json-schema.org/draft/2019-09/schema", "$id": "https://a.example/short",
        "$recursiveAnchor": true, "$ref": "tree", "maxItems": 1, "$defs": {"tree": tree}});
    for (schema, valid_text, invalid_text) in [(lists, r#"[[1],["a"]]"#, "[[1],[1]]"), (trees, "[[1]]", "[[1,2]]")] {
        let input = build_lenient_input(schema);
        assert_eq!(parse_allowed_output("", &input, valid_text), [Text(valid_text.into())]);
        assert!(!is_output_allowed("", &input, invalid_text), "{invalid_text}");
    }
    let result = render_template("", &build_lenient_input(json!({"$dynamicRef": "#missing"})));
    assert!(matches!(result, Err(ChatError::Schema(_))), "{result:?}");
}

#[test]
fn declared_property_that_the_mask_cannot_record_is_not_returned_twice() {
    let properties: Value = (0..70).map(|index| (format!("p{index}"), json!({"type": "integer"}))).collect();
    let schema = json!({"type": "array", "items": {"properties": properties}});
    let (input, call_input) = (build_lenient_input(schema.clone()), build_find_input(json!({"a": schema}), true));
    for (text, is_valid) in
        [(r#"[{"p69":1},{"p69":1,"q":1,"q":2}]"#, true), (r#"[{},{"p69":1,"p68":1,"p69":2}]"#, false)]
    {
        assert_eq!(parse_allowed_output("", &input, text) == [Text(text.into())], is_valid, "{text}");
        let events = parse_allowed_output(MISTRAL_3, &call_input, &format!("[TOOL_CALLS]find[ARGS]{{\"a\": {text}}}"));
        assert_eq!(matches!(events[..], [ToolCall { .. }]), is_valid, "{events:?}");
    }
}

/// Whether two items at `depth` fail under `uniqueItems`. It has half of the stack of a node's network threads.
fn is_deep_array_invalid(depth: usize, items: &'static str) -> bool {
    let input = build_lenient_input(json!({"uniqueItems": true, "items": {"$ref": "#"}}));
    let parse = move || parse_output("", &input, &["[".repeat(depth), "]".repeat(depth)].join(items));
    let events = std::thread::Builder::new().stack_size(1 << 20).spawn(parse).unwrap().join().unwrap();
    matches!(events[..], [_, InvalidAnswer(_)])
}

#[test]
fn violation_below_64_levels_fails_the_reply() {
    for depth in [70, 127] {
        assert!(is_deep_array_invalid(depth, "1,1") && !is_deep_array_invalid(depth, "1,2"), "{depth}");
    }
}

#[test]
#[should_panic(expected = "known bug lenient-schema-keyword-ignored")]
fn violation_below_128_levels_fails_the_reply() {
    assert!(is_deep_array_invalid(130, "1,1"), "known bug lenient-schema-keyword-ignored");
}

#[test]
fn endless_negation_does_not_overflow_the_stack() {
    let input =
        build_lenient_input(json!({"oneOf": [{"not": {"$ref": "#"}}, {"type": "null"}], "unevaluatedItems": false}));
    let parse = move || parse_output("", &input, &format!("[\"{}\"]", "a".repeat(1000)));
    assert!(matches!(
        std::thread::Builder::new().stack_size(1 << 20).spawn(parse).unwrap().join().unwrap()[0],
        Text(_)
    ));
}

/// Whether an array of `item_count` zeros and `last_item` fails under an `enum` of `constant_count` integers and a `not` of 1.
fn is_long_array_invalid(constant_count: usize, item_count: usize, last_item: usize) -> bool {
    let items = json!({"enum": Vec::from_iter(0..constant_count), "not": {"const": 1}});
    let input = build_lenient_input(json!({"items": items}));
    let events = parse_output("", &input, &format!("[{}{last_item}]", "0,".repeat(item_count)));
    matches!(events[..], [_, InvalidAnswer(_)])
}

#[test]
fn long_array_of_values_from_a_large_enum_is_validated() {
    for (constant_count, item_count) in [(500, 1000), (1000, 10_000), (10_000, 1000), (10_000, 10_000)] {
        assert!(is_long_array_invalid(constant_count, item_count, 1), "{constant_count} constants");
        assert!(!is_long_array_invalid(constant_count, item_count, constant_count - 1), "{constant_count} constants");
    }
}

#[test]
#[should_panic(expected = "known bug lenient-schema-keyword-ignored")]
fn violation_beyond_the_step_limit_fails_the_reply() {
    let members = Vec::from_iter((0..500).map(|value| json!({"const": value})));
    let input = build_lenient_input(json!({"items": {"anyOf": members, "not": {"const": 1}}}));
    let events = parse_output("", &input, &format!("[{}1]", "0,".repeat(1000)));
    assert!(matches!(events[..], [_, InvalidAnswer(_)]), "known bug lenient-schema-keyword-ignored");
}
