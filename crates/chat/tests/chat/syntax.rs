//! The grammar and the parser agree on every text, in every format, however the output is divided or continued.

use super::*;
use layerpool_grammar::tool_format::ToolFormat;
use rand::seq::IndexedRandom;
use regex::{Captures, Regex};
use std::borrow::Cow;

fn build_strict_input(tool_choice: ToolChoice) -> ChatInput {
    let (string, mut parameters) = (json!({"type": "string"}), build_schema());
    parameters["properties"]["path"] = string.clone();
    parameters["properties"]["any"] = json!({"type": ["string", "array"], "items": {"enum": [1, "a"]}});
    parameters["required"] = json!(["unit", "path"]);
    let other_parameters =
        json!({"properties": {"note": string, "area": {"type": "object", "additionalProperties": string}}});
    let tools = [("find", parameters), ("find_all", other_parameters)]
        .map(|(name, parameters)| json!({"function": {"name": name, "parameters": parameters, "strict": true}}));
    let (tools, enable_thinking) = (tools.into(), Some(false));
    ChatInput {
        tools,
        tool_choice,
        enable_thinking,
        allows_parallel_tool_calls: true,
        ..build_history(&[("user", "")])
    }
}

/// Whole and partial delimiters of `format`.
fn list_fragments(format: &ToolFormat) -> Vec<String> {
    let [start, middle, end] = format.argument_delimiters.unwrap_or(["\"", "\": ", "\", "]);
    let call_end =
        format!("{}{}{}", format.call_delimiters[2], format.list_delimiters[1], format.end_marker.unwrap_or(""));
    let heads = ["note", "path", "any", "other"].map(|name| format!("{end}{start}{name}{middle}"));
    let others = [format!("{end}{call_end}"), format!("{start}a{middle}"), format!("{end} \t"), format!("{end}<b/>")];
    heads.into_iter().chain(others).chain(["é", "\\", "null", "[1]"].map(String::from)).collect()
}

fn split_randomly<'a>(mut text: &'a str, random: &mut impl Rng) -> Vec<&'a str> {
    let split_next = || {
        let piece;
        (piece, text) = text.split_at(text.floor_char_boundary(random.random_range(0..24)));
        (!piece.is_empty() || !text.is_empty()).then_some(piece)
    };
    std::iter::from_fn(split_next).collect()
}

fn escape_raw_whitespace(json: &str) -> Cow<'_, str> {
    static STRING_PATTERN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*""#).unwrap());
    // The caller tries every prefix of an output.
    if !json.trim_end().ends_with(['}', ']', '"']) {
        return json.into();
    }
    STRING_PATTERN
        .replace_all(json, |string: &Captures| string[0].replace('\n', r"\n").replace('\t', r"\t").replace('\r', r"\r"))
}

/// Reads an output with the knowledge of its calls, and so has no rule for where a value ends.
struct Reader<'a>(&'a str);

impl Reader<'_> {
    /// Skips all of `delimiters` with any whitespace before each, or none of them.
    fn skip_delimiters(&mut self, delimiters: &[&str]) -> Option<()> {
        self.0 =
            delimiters.iter().try_fold(self.0, |text, delimiter| text.trim_start().strip_prefix(delimiter.trim()))?;
        Some(())
    }

    fn skip_json(&mut self, expected: &Value, end: &str) -> Option<()> {
        let is_end = |&offset: &usize| {
            self.0.split_at_checked(offset).is_some_and(|(json, rest)| {
                rest.starts_with(end)
                    && escape_raw_whitespace(json).parse::<Value>().is_ok_and(|value| value == *expected)
            })
        };
        self.0 = &self.0[(1..=self.0.len()).find(is_end)? + end.len()..];
        Some(())
    }

    fn skip_call(&mut self, format: &ToolFormat, name: &str, arguments: &Value) -> Option<()> {
        let ([start, middle, call_end], [list_start, list_end]) = (format.call_delimiters, format.list_delimiters);
        let end_marker = format.end_marker.unwrap_or_default();
        (format.list_start_markers().find_map(|marker| self.skip_delimiters(&[marker, list_start])))
            .or_else(|| self.skip_delimiters(&[format.call_separator?]));
        if start.starts_with('{') {
            let keys = ["arguments", "parameters"];
            keys.into_iter().find_map(|key| self.skip_json(&json!({"name": name, key: arguments}), ""))?;
            self.skip_delimiters(&[list_end, end_marker]);
            return Some(());
        }
        self.skip_delimiters(&[start, name])?;
        self.0 = self.0.trim_start_matches(|character: char| character == ':' || character.is_ascii_digit());
        self.skip_delimiters(&[middle])?;
        if let Some([name_start, name_end, value_end]) = format.argument_delimiters {
            let end_tags = [call_end, if format.call_separator.is_none() { end_marker } else { "" }];
            for (name, value) in arguments.as_object()? {
                // The grammar discards the end of a call that lacks a required argument.
                self.skip_delimiters(&end_tags);
                self.0 = self.0.trim_start().strip_prefix(&format!("{name_start}{name}"))?;
                self.0 = self.0.strip_prefix(name_end).or_else(|| self.0.strip_prefix(format.json_name_end?))?;
                [value_end.trim_end(), value_end.trim()].into_iter().find_map(|end| {
                    let rest = value.as_str().and_then(|text| self.0.strip_prefix(text)?.strip_prefix(end));
                    rest.map(|rest| self.0 = rest).or_else(|| self.skip_json(value, end))
                })?;
            }
            self.skip_delimiters(&[name_start]);
            self.skip_delimiters(&end_tags)?;
        } else {
            self.skip_json(arguments, call_end.trim())?;
        }
        self.skip_delimiters(&[list_end, end_marker]);
        Some(())
    }
}

#[test]
fn every_text_that_the_grammar_admits_parses_to_exactly_its_calls() {
    let (mut random, input) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), build_strict_input(ToolChoice::Required));
    const TEXT_COUNT: usize = 150;
    for family in FAMILIES {
        let format = ToolFormat::detect_format(family).unwrap();
        let prompt = ChatTemplate::new(family, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap();
        let (fragments, mut error_count) = (list_fragments(format), 0);
        let fragments: Vec<&str> = fragments.iter().map(String::as_str).collect();
        let mut parsed_count = 0;
        while parsed_count < TEXT_COUNT {
            let output = generate_text(prompt.grammar.as_ref().unwrap(), &fragments, &mut random);
            let events = parse_output(family, &input, &output);
            assert_eq!(parse_pieces(&prompt.output_parser, split_randomly(&output, &mut random)), events, "{output:?}");
            if let Some(InvalidCall(reason)) = events.iter().find(|event| matches!(event, InvalidCall(_))) {
                assert!(
                    is_ambiguous(family, prompt.grammar.as_ref().unwrap(), &output, reason),
                    "{reason}: {output:?}"
                );
                error_count += 1;
                let max_count = (parsed_count + error_count).max(TEXT_COUNT) / 3;
                assert!(error_count < max_count, "{family}: {error_count} outputs are ambiguous");
                continue;
            }
            let mut reader = Reader(&output);
            for event in &events {
                let ToolCall { name, arguments } = event else { panic!("{output:?} gave {events:?}") };
                let result = reader.skip_call(format, name, &arguments.parse().unwrap());
                assert!(result.is_some(), "{output:?} differs from {event:?} at {:?}", reader.0);
            }
            assert_eq!(reader.0.trim(), "", "{output:?} gave {events:?}");
            parsed_count += 1;
        }
    }
}

#[test]
fn output_that_is_cut_anywhere_and_continued_has_the_calls_of_the_whole_one() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (family, is_strict) in FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let source = format!("{}{PLAIN}", family.trim_end().trim_end_matches("<think>"));
        let (template, mut input) = (ChatTemplate::new(&source, None).unwrap(), build_strict_input(ToolChoice::Auto));
        input.tools.truncate(1);
        let text = json!({"type": "string", "pattern": "^[aé \n]{6}$"});
        input.tools[0]["function"]["parameters"]["properties"] = json!({"unit": {"type": "boolean"}, "path": text});
        let forced_input = ChatInput { tool_choice: ToolChoice::Function("find".into()), ..input.clone() };
        let grammar = template.encode_chat(&TOKENIZER, &forced_input).unwrap().grammar.unwrap();
        input.tools[0]["function"]["strict"] = is_strict.into();
        let output = generate_text(&grammar, &[], &mut random).trim_end().to_owned();
        let expected = parse_output(&source, &input, &output);
        assert!(matches!(expected[..], [ToolCall { .. }]), "{output:?} gave {expected:?}");
        for (content, rest) in (1..output.len()).filter_map(|offset| output.split_at_checked(offset)) {
            let mut input = ChatInput { continues_final_message: true, ..input.clone() };
            let prose = if family == LLAMA { "" } else { ["", "One <tool_call> tag. "].choose(&mut random).unwrap() };
            input.messages.push(json!({"role": "assistant", "content": format!("{prose}{content}")}));
            assert_eq!(parse_allowed_output(&source, &input, rest), expected, "{prose}{content}|{rest}");
        }
    }
}

fn build_continuation(content: &str) -> ChatInput {
    let tools = build_find_input(json!({"days": {"type": "integer"}}), true).tools;
    ChatInput { tools, continues_final_message: true, ..build_history(&[("user", ""), ("assistant", content)]) }
}

#[test]
fn grammar_constrains_the_rest_of_a_continued_call() {
    let (source, head) = (format!("{HERMES}{PLAIN}"), "<tool_call>\n{\"name\": \"find\", \"arguments\": {\"days\":");
    for content in [head.to_owned(), format!("<think>Now. {head}")] {
        let input = build_continuation(&content);
        assert_eq!(parse_allowed_output(&source, &input, " 2}}\n</tool_call>"), [build_call(json!({"days": 2}))]);
        let invalid_rest = " true}}\n</tool_call>";
        assert!(matches!(parse_output(&source, &input, invalid_rest)[..], [.., InvalidCall(_)]), "{content}");
        assert!(!is_output_allowed(&source, &input, invalid_rest), "{content}");
    }
    let prompt =
        ChatTemplate::new(&source, None).unwrap().encode_chat(&TOKENIZER, &build_continuation(&format!("{head} t")));
    let error =
        GrammarCompiler::new(TOKENIZER.clone()).compile_grammar(&prompt.unwrap().grammar.unwrap()).err().unwrap();
    assert!(error.to_string().contains("unfinished call in the final message"), "{error}");
    let (source, input) = (format!("{LLAMA}{PLAIN}"), build_continuation("Example:"));
    assert_eq!(parse_allowed_output(&source, &input, " {\"a\": 1}"), [Text(" {\"a\": 1}".into())]);
}

#[test]
fn continuation_that_is_no_call_does_not_repeat_the_message() {
    let source = format!("{HERMES}{}", PLAIN.replace("m.content", "m.content | trim"));
    for (content, output, expected) in [("a <tool", "box>", "box>"), ("<tool_call>{\"name\": ", " \"fi", "\"fi")] {
        assert_eq!(parse_output(&source, &build_continuation(content), output), [Text(expected.into())]);
    }
}

#[test]
fn history_has_a_continued_call_once() {
    let render_history = |messages| render_template(PLAIN, &ChatInput { messages, ..Default::default() }).unwrap();
    let build_message = |content: &str| json!({"role": "assistant", "content": content, "tool_calls": build_input().messages[0]["tool_calls"]});
    let (expected, fragment) =
        (render_history(vec![build_message("A")]), "A\n<tool_call>\n{\"name\": \"find\", \"argu");
    assert_eq!(render_history(vec![build_message(fragment)]), expected);
    assert_eq!(render_history(vec![json!({"role": "assistant", "content": fragment}), build_message("")]), expected);
    assert!(render_history(vec![build_message(&fragment.replace("find", "other"))]).contains("other"));
}
