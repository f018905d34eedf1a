//! gpt-oss's message format. The replies are those of its specification.

use super::*;

/// Like gpt-oss's template, it renders only a message's first call, and names a result after the latest call.
pub const HARMONY: &str = "{% set last = namespace(name=none) %}{{ tools[0].function.name if tools }}{% for m in messages %}\
    {% if m.tool_calls %}{% set call = m.tool_calls[0].function %}{% set last.name = call.name %}\
    [{{ m.thinking }}<|channel|>{{ call.name }}{{ call.arguments | tojson }}]\
    {% else %}[{{ last.name if m.role == 'tool' else m.role }}]{{ m.content }};{% endif %}{% endfor %}\
    {{ '<|start|>assistant' if add_generation_prompt }}";
pub const NEXT: &str = "<|end|><|start|>assistant";
pub const ANALYSIS: &str = "<|channel|>analysis<|message|>";
pub const FINAL: &str = "<|channel|>final<|message|>";
pub const CALL: &str = "<|channel|>commentary to=functions.find <|constrain|>json<|message|>";

fn build_tool_input(is_strict: bool) -> ChatInput {
    ChatInput { enable_thinking: None, ..build_find_input(json!({"code": {"type": "string"}}), is_strict) }
}

#[test]
fn channels_become_reasoning_text_and_calls() {
    let arguments = json!({"code": format!("{NEXT}{FINAL}")});
    for is_strict in [false, true] {
        let parse = |output: String| parse_allowed_output(HARMONY, &build_tool_input(is_strict), &output);
        assert_eq!(
            parse(format!("{ANALYSIS}a{NEXT}{ANALYSIS}b{NEXT}{FINAL} 1 <|end|> é <\n")),
            [Reasoning("a\n\nb".into()), Text(" 1 <|end|> é <\n".into())]
        );
        assert_eq!(
            parse(format!("{ANALYSIS}a{NEXT}<|channel|>commentary<|message|>Plan{NEXT}{CALL}{arguments}")),
            [Reasoning("a".into()), Text("Plan".into()), build_call(arguments.clone())]
        );
        for header in [
            " to=functions.find<|channel|>commentary json",
            "<|channel|>commentary to=functions.find<|constrain|>json",
            "<|channel|>commentary to=functions.find",
            "<|channel|>commentary to=find <|constrain|>json",
        ] {
            assert_eq!(parse(format!("{header}<|message|>{arguments}")), [build_call(arguments.clone())]);
        }
    }
}

#[test]
fn output_that_is_no_call_of_a_function_stays_text() {
    let input = build_tool_input(false);
    for output in [
        format!("{CALL}{{\"code\": "),
        format!("{CALL}[1]"),
        format!("{CALL}{{}} and more"),
        "<|channel|>analysis to=browser.search<|message|>{}".to_owned(),
        "<|channel|>final without a body".to_owned(),
        "no header".to_owned(),
    ] {
        assert_eq!(parse_output(HARMONY, &input, &output), [Text(output)]);
    }
    let output = format!("{CALL}{{}}");
    assert_eq!(parse_output(HARMONY, &build_history(&[("user", "")]), &output), [Text(output)]);
    let output = format!("{CALL}{{}}{NEXT}{FINAL}a<|end|>");
    assert_eq!(parse_output(HARMONY, &input, &output), [build_call(json!({})), Text("a".into())]);
}

#[test]
fn a_token_limit_between_two_bodies_adds_no_text() {
    let template = ChatTemplate::new(HARMONY, None).unwrap();
    for ending in ["<|end|>", "<|end|><|start|>", NEXT, &format!("{NEXT}<|channel|>final")] {
        let mut parser = template.encode_chat(&TOKENIZER, &build_tool_input(false)).unwrap().output_parser;
        let events = [parser.push_text(&format!("{ANALYSIS}a{ending}")), parser.finish_truncated_output()].concat();
        assert_eq!(events, [Reasoning("a".into())], "{ending}");
    }
}

#[test]
fn the_grammar_enforces_the_tool_choice_and_the_schemas() {
    let response_schema = Some(ResponseSchema { schema: json!({"type": "integer"}), is_strict: true });
    let required = ChatInput { tool_choice: ToolChoice::Required, ..build_tool_input(true) };
    let inputs = [
        build_tool_input(true),
        required.clone(),
        ChatInput { enable_thinking: Some(false), ..required },
        ChatInput { response_schema, ..build_tool_input(true) },
    ];
    for (output, expected) in [
        (format!("{CALL}{{\"code\": \"a\"}}"), [true; 4]),
        (format!("{ANALYSIS}a{NEXT}{CALL}{{}}"), [true, true, false, true]),
        (format!("{FINAL}12"), [true, false, false, true]),
        (format!("{FINAL}twelve"), [true, false, false, false]),
        (format!("{CALL}{{\"code\": 1}}"), [false; 4]),
        (format!("{}{{}}", CALL.replace("find", "other")), [true, false, false, false]),
        (format!("{FINAL}12{NEXT}{CALL}{{\"code\": 1}}"), [false; 4]),
        (format!("{ANALYSIS}a"), [true, false, false, false]),
    ] {
        assert_eq!(inputs.each_ref().map(|input| is_output_allowed(HARMONY, input, &output)), expected, "{output}");
    }
}

#[test]
fn each_result_follows_its_own_call() {
    let calls = ["f", "g"].map(|name| json!({"id": name, "function": {"name": name, "arguments": "{\"a\":1}"}}));
    let messages = vec![
        json!({"role": "assistant", "content": "text", "reasoning_content": "plan", "tool_calls": calls}),
        json!({"role": "tool", "tool_call_id": "g", "content": "G"}),
        json!({"role": "user", "content": "wait"}),
        json!({"role": "tool", "tool_call_id": "f", "content": "F"}),
        json!({"role": "tool", "tool_call_id": "h", "content": "H"}),
    ];
    assert_eq!(
        render_template(HARMONY, &ChatInput { messages, ..build_tool_input(false) }).unwrap(),
        "find[plan\n\ntext<|channel|>g{\"a\": 1}][g]G;[<|channel|>f{\"a\": 1}][f]F;[user]wait;\
         [user]<tool_response>\nH\n</tool_response>;<|start|>assistant"
    );
}

#[test]
fn a_prompt_can_end_in_the_reasoning_after_it_or_in_the_answer() {
    let schema = json!({"type": "array", "items": {"type": "integer"}});
    let input = ChatInput {
        response_schema: Some(ResponseSchema { schema, is_strict: true }),
        ..build_history(&[("user", "")])
    };
    let continue_message = |message: Value| ChatInput {
        messages: vec![input.messages[0].clone(), message],
        continues_final_message: true,
        ..input.clone()
    };
    for (input, prompt_end, output, expected) in [
        (
            continue_message(json!({"role": "assistant", "content": "", "reasoning_content": "So "})),
            format!("<|start|>assistant{ANALYSIS}So "),
            format!("on{NEXT}{FINAL}[]"),
            vec![Reasoning("on".into()), Text("[]".into())],
        ),
        (
            ChatInput { enable_thinking: Some(false), ..input.clone() },
            format!("<|start|>assistant{ANALYSIS}{NEXT}"),
            format!("{FINAL}[]"),
            vec![Text("[]".into())],
        ),
        (
            continue_message(json!({"role": "assistant", "content": "[1, "})),
            "[assistant][1, ".to_owned(),
            "2]".to_owned(),
            vec![Text("2]".into())],
        ),
    ] {
        let prompt = render_template(HARMONY, &input).unwrap();
        assert!(prompt.ends_with(&prompt_end), "{prompt}");
        assert_eq!(parse_allowed_output(HARMONY, &input, &output), expected);
    }
}

#[test]
fn markers_are_output_text_and_only_return_and_call_end_a_reply() {
    let model = SyntheticSpec::build_small("gpt-oss").open_model().unwrap();
    let tokenizer = Arc::new(Tokenizer::new(&model.get_metadata().vocabulary).unwrap());
    let template = ChatTemplate::new(model.get_metadata().chat_template.as_ref().unwrap(), None).unwrap();
    assert_eq!(template.thinks_by_default(), Some(true));
    let grammar = template.encode_chat(&tokenizer, &build_tool_input(true)).unwrap().grammar.unwrap();
    for (text, stop_text) in [(format!("{ANALYSIS}a{NEXT}{CALL}{{}}"), "<|call|>"), (format!("{FINAL}a"), "<|return|>")]
    {
        let (tokens, mut decoder) = (tokenizer.encode_prompt(&format!("{text}{stop_text}")), StreamDecoder::default());
        assert_eq!(tokens.iter().position(|id| tokenizer.get_stop_tokens().contains(id)), Some(tokens.len() - 1));
        assert_eq!(tokens.iter().map(|&id| decoder.push_token(&tokenizer, id)).collect::<String>(), text);
        let mut matcher = GrammarCompiler::new(tokenizer.clone()).compile_grammar(&grammar).unwrap();
        for id in tokens {
            let mut logits = vec![0.0; tokenizer.get_token_count()];
            matcher.mask_logits(&mut logits).unwrap();
            assert_eq!(logits[id as usize], 0.0, "token {id} of {text}");
            matcher.accept_token(id).unwrap();
        }
    }
}
