//! DeepSeek V4's messages, and its calls, whose tags state whether an argument is a string.

use super::*;

pub const TEMPLATE: &str = include_str!("../../../model/src/safetensors/deepseek_v4_template.jinja");

/// Each argument has a name, whether it is a string, and a text.
fn write_block(arguments: &[(&str, bool, &str)]) -> String {
    let lines = Vec::from_iter(arguments.iter().map(|(name, is_string, text)| {
        format!("<｜DSML｜parameter name=\"{name}\" string=\"{is_string}\">{text}</｜DSML｜parameter>")
    }));
    format!(
        "<｜DSML｜tool_calls>\n<｜DSML｜invoke name=\"find\">\n{}\n</｜DSML｜invoke>\n</｜DSML｜tool_calls>",
        lines.join("\n")
    )
}

#[test]
fn the_stated_type_decides_between_types_that_the_schema_allows() {
    for is_strict in [false, true] {
        let properties = json!({"key": {"type": ["string", "integer", "null"]}, "days": {"type": "integer"}});
        let input = build_find_input(properties, is_strict);
        for (arguments, expected) in [
            (&[("key", true, "7"), ("days", false, "2")][..], json!({"key": "7", "days": 2})),
            (&[("key", false, "7")], json!({"key": 7})),
            (&[("key", true, "null")], json!({"key": "null"})),
            (&[("key", false, "null")], json!({"key": null})),
            (&[("key", true, "\"a\"\n<b>")], json!({"key": "\"a\"\n<b>"})),
            (&[], json!({})),
        ] {
            let output = format!("Now.\n\n{}", write_block(arguments));
            assert_eq!(parse_allowed_output(TEMPLATE, &input, &output), [Text("Now.".into()), build_call(expected)]);
        }
    }
}

#[test]
fn a_stated_type_that_the_schema_refuses_is_masked_or_corrected() {
    let properties = json!({"code": {"type": "string"}, "days": {"type": "integer"}});
    for (argument, expected) in
        [(("days", true, "2"), json!({"days": 2})), (("code", false, "2"), json!({"code": "2"}))]
    {
        let output = write_block(&[argument]);
        assert!(!is_output_allowed(TEMPLATE, &build_find_input(properties.clone(), true), &output));
        assert_eq!(
            parse_output(TEMPLATE, &build_find_input(properties.clone(), false), &output),
            [build_call(expected)]
        );
    }
}

#[test]
fn the_stated_type_applies_to_null_and_to_a_value_that_is_invalid_in_both_types() {
    let input = build_find_input(
        json!({"path": {"type": "string"}, "days": {"type": "integer"}, "version": {"enum": ["3.9"]}}),
        false,
    );
    let output =
        write_block(&[("path", false, "null"), ("days", true, "1.5"), ("version", true, "3.10"), ("a", false, "None")]);
    let expected = build_call(json!({"path": null, "days": "1.5", "version": "3.10", "a": null}));
    assert_eq!(parse_output(TEMPLATE, &input, &output), [expected]);
}

#[test]
fn history_joins_results_and_keeps_reasoning_only_with_tools() {
    let mut input = build_history(&[("system", "s"), ("user", "q"), ("assistant", "a"), ("tool", "r"), ("user", "u")]);
    input.messages[2]["tool_calls"] = build_input().messages[0]["tool_calls"].clone();
    (input.messages[2]["reasoning_content"], input.enable_thinking) = ("t".into(), Some(true));
    let block = write_block(&[("days", false, "2")]);
    let end =
        format!("</think>a\n\n{block}<|im_end|><｜User｜><tool_result>r</tool_result>\n\nu<｜Assistant｜><think>");
    assert_eq!(render_template(TEMPLATE, &input).unwrap(), format!("<|endoftext|>s<｜User｜>q<｜Assistant｜>{end}"));
    input.tools = build_input().tools;
    let prompt = render_template(TEMPLATE, &input).unwrap();
    assert!(
        prompt.contains("Schemas\n\n{\"name\": \"find\"") && prompt.ends_with(&format!("<think>t{end}")),
        "{prompt}"
    );
    let events = parse_output(TEMPLATE, &input, &format!("t</think>\n\n{block}"));
    assert_eq!(events, [Reasoning("t".into()), build_call(json!({"days": 2}))]);
    assert!(render_template(&format!("{DEEPSEEK_4}{PLAIN}"), &input).unwrap().contains(&block));
}

#[test]
fn reasoning_effort_changes_the_prompt_only_with_thinking() {
    for (enable_thinking, expected_count) in [(true, 3), (false, 1)] {
        let prompts = ["low", "high", "max"].map(|effort| {
            let mut input = ChatInput { enable_thinking: Some(enable_thinking), ..build_history(&[("user", "q")]) };
            input.variables.insert("reasoning_effort".to_owned(), effort.into());
            render_template(TEMPLATE, &input).unwrap()
        });
        assert_eq!(std::collections::HashSet::from(prompts).len(), expected_count);
    }
}
