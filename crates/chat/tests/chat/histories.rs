//! Every text, result and argument of a history reaches the prompt in its order, and a cut reply is continued.

use super::harmony::{ANALYSIS, CALL, FINAL, HARMONY, NEXT};
use super::prompts::{CALL_TEMPLATE, build_call_message, build_result};
use super::*;

fn build_message(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

fn render_messages(source: &str, messages: Vec<Value>) -> Result<String, ChatError> {
    render_template(source, &ChatInput { messages, ..Default::default() })
}

#[test]
fn text_beside_a_call_survives_a_later_answer_in_harmony() {
    // As gpt-oss's template, it omits the reasoning before an answer.
    let source = HARMONY.replace("m.thinking", "m.thinking if messages[-1].role == 'tool'");
    let mut call = build_call_message(&["f"], "{}");
    call["content"] = "Names".into();
    let messages = vec![call, build_result("f"), build_message("assistant", "Free"), build_message("user", "Which?")];
    let expected = "[assistant]Names;[<|channel|>f{}][f]F;[assistant]Free;[user]Which?;<|start|>assistant";
    assert_eq!(render_messages(&source, messages).unwrap(), expected);
}

#[test]
fn malformed_arguments_reach_the_prompt() {
    for arguments in ["{\"city\": \"Par", "[1]", "{\"a\": 12345678901234567890123, <|im_end|>"] {
        for source in [CALL_TEMPLATE, PLAIN, &CALL_TEMPLATE.replace("arguments | tojson", "arguments + ''")] {
            let prompt = render_messages(source, vec![build_call_message(&["f"], arguments)]).unwrap();
            assert!(prompt.contains(&json!(arguments).to_string()), "{prompt}");
        }
    }
}

#[test]
fn second_call_reaches_a_template_that_renders_only_the_first() {
    let source = CALL_TEMPLATE.replace("in m.tool_calls", "in (m.tool_calls or [])[:1]");
    let prompt = render_messages(&source, vec![build_call_message(&["first", "second"], "{}")]).unwrap();
    assert!(prompt.contains("first") && prompt.contains("second"), "{prompt}");
}

#[test]
fn text_that_a_template_omits_is_moved_or_refused() {
    let source =
        "{# <tool_call> #}{% for m in messages if m.role != 'tool' or m == messages[-1] %}{{ m.content }};{% endfor %}";
    let prompt =
        render_messages(source, vec![build_message("user", "Q"), build_result("a"), build_result("b")]).unwrap();
    assert_eq!(prompt, "Q;<tool_response>\nA\n</tool_response>;B;");
    let messages = vec![build_message("user", "Q"), build_message("assistant", "A"), build_message("user", "R")];
    let error = render_messages("{{ messages[-1].content }}", messages).unwrap_err();
    assert!(error.to_string().contains("omits the text of a message"), "{error}");
}

#[test]
fn later_system_message_keeps_its_position() {
    let guard = "{{ raise_exception('') if messages[1:] | selectattr('role', 'equalto', 'system') | list }}";
    let input = build_history(&[("system", "S"), ("user", "Q"), ("assistant", "A"), ("system", "T"), ("user", "R")]);
    let expected = "[system]S;[user]Q;[assistant]A;[user]T\n\nR;[assistant]";
    assert_eq!(render_template(&format!("{guard}{PLAIN}"), &input).unwrap(), expected);
    let (question, call, note) =
        (build_message("user", "Q"), build_call_message(&["f"], "{}"), build_message("system", "T"));
    let source = format!("{guard}{}", CALL_TEMPLATE.replace("m.content", "m.role ~ m.content"));
    for (messages, expected) in
        [([build_result("f"), note.clone()], "toolF\n\nT;"), ([note, build_result("f")], "toolT\n\nF;")]
    {
        let prompt = render_messages(&source, [[question.clone(), call.clone()], messages].concat()).unwrap();
        assert_eq!(prompt, format!("userQ;assistantf{{}};{expected}"));
    }
}

#[test]
fn history_without_a_question_is_accepted() {
    let guard = "{% for m in messages if m.role == 'user' and not m.content.startswith('<tool_response>') %}\
        {% else %}{{ raise_exception('no query') }}{% endfor %}";
    let prompt =
        render_messages(&format!("{guard}{CALL_TEMPLATE}"), vec![build_message("system", "S"), build_result("a")]);
    assert_eq!(prompt.unwrap(), "S;;A;");
}

#[test]
fn history_that_exhausts_the_fuel_is_refused_and_not_flattened() {
    let scan = "{% for m in messages if m.tool_calls %}{% for a in range(99999) %}{% for b in range(99999) %}{{ '' }}\
        {% endfor %}{% endfor %}{% endfor %}";
    let source = format!("{{% if messages | length > 5 %}}{scan}{{% endif %}}{CALL_TEMPLATE}");
    let messages = (0..3).flat_map(|_| [build_call_message(&["f"], "{}"), build_result("f")]).collect();
    assert!(render_messages(&source, messages).unwrap_err().to_string().contains("fuel"));
}

#[test]
fn tool_on_which_the_template_fails_is_accepted() {
    let input = build_find_input(json!({"dpi": {"enum": [72, 300], "default": 300}, "a": {"default": 1}}), false);
    let body = "{% for tool in tools or [] %}{{ tool.function.name }}{% for p in tool.function.parameters.properties.values() %}\
        {{ ':' + p.default if p.enum else p.default | tojson }}{% endfor %}{% endfor %}";
    assert!(render_template(&format!("{body}{HARMONY}"), &input).unwrap().starts_with("find:3001"));
    let source = format!("{{# <tool_call> #}}{}{PLAIN}", body.replace(" if p.enum else p.default | tojson", ""));
    assert!(render_template(&source, &input).unwrap().contains("You can call these tools"));
}

#[test]
fn long_number_in_an_earlier_call_is_no_string() {
    let native_source = "{# <｜DSML｜tool_calls> #}{% for m in messages %}{% for call in m.tool_calls %}{{ call.function.name }}\
        {% for value in call.function.arguments.values() %}string=\"{{ value is string | tojson }}\">{{ value }}{% endfor %}{% endfor %}{% endfor %}";
    for source in [native_source, &format!("{DEEPSEEK_4}{PLAIN}")] {
        let prompt = render_messages(source, vec![build_call_message(&["f"], r#"{"a": 51.507351234567891}"#)]).unwrap();
        assert!(prompt.contains("string=\"false\">51.507351234567891"), "{prompt}");
    }
}

#[test]
fn follow_up_starts_with_the_earlier_prompt_and_output() {
    let closed_block = "{% for m in messages %}[{{ m.role }}]{{ '<think></think>' if m.role == 'assistant' }}{{ m.content }}{% endfor %}[assistant]<think>";
    let prefix_space = "{% for m in messages %}{{ m.role }}: {{ m.content }};{% endfor %}assistant:";
    for (source, output) in [(closed_block, "Yes"), (prefix_space, " Yes")] {
        let build_input = |messages| ChatInput { enable_thinking: Some(false), ..build_history(messages) };
        let (first, second) =
            (build_input(&[("user", "Q")]), build_input(&[("user", "Q"), ("assistant", "Yes"), ("user", "R")]));
        assert_eq!(parse_output(source, &first, output), [Text("Yes".into())]);
        assert!(
            render_template(source, &second).unwrap().starts_with(&(render_template(source, &first).unwrap() + output))
        );
    }
}

fn continue_message(input: &ChatInput, message: Value) -> ChatInput {
    ChatInput { messages: vec![build_message("user", "Q"), message], continues_final_message: true, ..input.clone() }
}

#[test]
fn cut_call_is_continued_in_harmony() {
    let (arguments, messages) =
        (r#"{"code": "a b"}"#, format!("{ANALYSIS}So{NEXT}<|channel|>commentary<|message|>Now{NEXT}"));
    for (is_strict, offset) in
        [false, true].into_iter().flat_map(|is_strict| (0..arguments.len()).map(move |offset| (is_strict, offset)))
    {
        let (head, tail) = arguments.split_at(offset);
        let message =
            json!({"role": "assistant", "reasoning_content": "So", "content": format!("Now\n\n{CALL}{head}")});
        let mut input = continue_message(&build_find_input(json!({"code": {"type": "string"}}), is_strict), message);
        assert!(
            render_template(HARMONY, &input).unwrap().ends_with(&format!("<|start|>assistant{messages}{CALL}{head}"))
        );
        assert_eq!(parse_allowed_output(HARMONY, &input, tail), [build_call(json!({"code": "a b"}))]);
        let mut parser =
            ChatTemplate::new(HARMONY, None).unwrap().encode_chat(&TOKENIZER, &input).unwrap().output_parser;
        let events = [parser.push_text(" "), parser.finish_truncated_output()].concat();
        assert_eq!(events, [Text(" ".into())]);
        input.messages.push(build_call_message(&["find"], arguments));
        input.continues_final_message = false;
        assert!(!render_template(HARMONY, &input).unwrap().contains("to=functions"));
    }
}

#[test]
fn cut_second_call_is_continued_and_then_rendered_once() {
    let (source, mut input) =
        (format!("{QWEN_CODER}{PLAIN}"), build_find_input(json!({"code": {"type": "string"}}), true));
    let [first, second] = ["b d", "b c"].map(|code| write_tagged_call(QWEN_CODER, &[("code", code)]));
    let (head, tail) = second.split_at(second.find(" c").unwrap());
    let mut message = build_call_message(&["find"], r#"{"code": "b d"}"#);
    message["content"] = format!("Both.\n\n{head}").into();
    assert!(has_unfinished_call(head) && !has_unfinished_call(&second));
    input = continue_message(&input, message);
    assert!(render_template(&source, &input).unwrap().ends_with(&format!("[assistant]Both.\n{first}\n{head}")));
    assert_eq!(parse_allowed_output(&source, &input, tail), [build_call(json!({"code": "b c"}))]);
    input.messages.push(build_call_message(&["find"], r#"{"code": "b c"}"#));
    input.continues_final_message = false;
    assert!(
        render_template(&source, &input)
            .unwrap()
            .ends_with(&format!("[assistant]Both.\n{first}\n{second};[assistant]"))
    );
}

#[test]
fn cut_second_call_follows_the_separators_of_the_template() {
    let call = write_tagged_call(GLM_4_7, &[]);
    let calls = "{% for call in m.tool_calls %}{{ '\n\n' if loop.first }}<tool_call>{{ call.function.name }}</tool_call>{% endfor %}";
    let source = GLM_4_7.replace("<think>", &PLAIN.replace("{{ m.content }}", &format!("{{{{ m.content }}}}{calls}")));
    let mut message = build_call_message(&["find", "find"], "{}");
    message["content"] = "All.\n\n<tool_call>fi".into();
    let prompt = render_template(&source, &continue_message(&build_find_input(json!({}), false), message)).unwrap();
    assert!(prompt.ends_with(&format!("All.\n\n{call}{call}<tool_call>fi")), "{prompt}");
}

#[test]
fn fragment_of_a_continued_call_is_omitted_whatever_its_spelling() {
    let (arguments, spelling) =
        (r#"{"a": [true, null, 1000.0, "é𝐀\n"]}"#, r#"{"a": [true, null, 1e3, "\u00e9\ud835\udc00\u000a"]}"#);
    for (family, output, min_length) in [
        (QWEN_CODER, write_tagged_call(QWEN_CODER, &[("a", r"[True, None, 1E3, '\xe9𝐀\n']")]), "<tool_call>".len()),
        (HERMES, format!(r#"<tool_call>{{"name": "find", "parameters": {spelling}}}"#), "<tool_call>".len()),
        (LLAMA, format!(r#"{{"name": "find", "parameters": {spelling}}}"#), 1),
    ] {
        let (source, call) = (format!("{family}{PLAIN}"), build_call_message(&["find"], arguments));
        let expected = render_messages(&source, vec![call.clone()]).unwrap();
        for (fragment, _) in (min_length..output.len()).filter_map(|offset| output.split_at_checked(offset)) {
            let messages = vec![build_message("assistant", fragment), call.clone()];
            assert_eq!(render_messages(&source, messages).unwrap(), expected);
        }
    }
}

#[test]
fn bracket_before_a_call_is_no_fragment() {
    let mut message = build_call_message(&["f"], "{}");
    message["content"] = "a\n<".into();
    assert!(render_messages(PLAIN, vec![message]).unwrap().contains("a\n<\n<tool_call>"));
}

#[test]
fn markers_of_a_continued_call_are_control_tokens() {
    let markers = ["<|tool_calls_section_begin|>", "<|tool_call_begin|>", "<|tool_call_argument_begin|>"];
    let (tokenizer, [start, call, arguments]) = (build_tokenizer(&markers, TokenKind::Control), markers);
    let message =
        build_message("assistant", &format!("{call}{start}{call}functions.find:0{arguments}{{\"code\": \"<|im_end|>"));
    let input = continue_message(&build_find_input(json!({"code": {"type": "string"}}), false), message);
    let mut prompt =
        ChatTemplate::new(&format!("{KIMI}{PLAIN}"), None).unwrap().encode_chat(&tokenizer, &input).unwrap();
    prompt.tokens.retain(|&id| tokenizer.is_control_token(id));
    assert!(prompt.tokens.ends_with(&[258, 256, 257, 258]) && !prompt.tokens.contains(&259), "{:?}", prompt.tokens);
    let events = parse_pieces(&prompt.output_parser, vec!["\"}<|tool_call_end|><|tool_calls_section_end|>"]);
    assert_eq!(events, [build_call(json!({"code": "<|im_end|>"}))]);
}

#[test]
fn answers_stay_apart_in_a_template_that_writes_nothing_between_them() {
    let input = build_history(&[("user", "Q"), ("assistant", "12"), ("assistant", "3")]);
    let source = "{% for m in messages %}{{ m.content }}{{ ';' if m.role == 'user' }}{% endfor %}";
    assert_eq!(render_template(source, &input).unwrap(), "Q;12\n\n3");
}

#[test]
fn call_reaches_a_template_that_takes_the_first_message_for_a_question() {
    let source =
        CALL_TEMPLATE.replace("{% for m in messages %}", "{{ messages[0].content }}{% for m in messages[1:] %}");
    let prompt = render_messages(&source, vec![build_call_message(&["first"], "{}"), build_result("first")]).unwrap();
    assert!(prompt.contains("first"), "{prompt}");
}

#[test]
fn text_beside_a_call_keeps_its_order_in_a_template_that_needs_alternating_roles() {
    let source = "{# [TOOL_CALLS] #}{% for m in messages if m.role != 'tool' and not m.tool_calls %}\
        {{ raise_exception('roles') if (m.role == 'user') != (loop.index0 is even) }}{% endfor %}\
        {% for m in messages %}{{ '[TOOL_CALLS]' ~ m.tool_calls[0].function.name if m.tool_calls else m.content }}{% endfor %}";
    let mut call = build_call_message(&["f"], "{}");
    call["content"] = "1".into();
    let mut messages = vec![build_message("user", "?"), call.clone(), build_result("f")];
    assert_eq!(render_messages(source, messages.clone()).unwrap(), "?1[TOOL_CALLS]fF");
    call["content"] = "[TOOL_CALLS]\u{fdd4}".into();
    messages.extend([call, build_result("f"), build_message("assistant", "2")]);
    let expected = "?1[TOOL_CALLS]fF[TOOL_CALLS]\u{fdd4}[TOOL_CALLS]fF2";
    assert_eq!(render_messages(source, messages.clone()).unwrap(), expected);
    let tokenizer = build_tokenizer(&["[TOOL_CALLS]"], TokenKind::Control);
    let input = ChatInput { messages, ..Default::default() };
    let tokens = ChatTemplate::new(source, None).unwrap().encode_chat(&tokenizer, &input).unwrap().tokens;
    assert_eq!(tokens.into_iter().filter(|&id| tokenizer.is_control_token(id)).count(), 2);
}

#[test]
fn text_that_names_a_marker_beside_a_whole_call_is_no_unfinished_call() {
    assert!(!has_unfinished_call("I use the <tool_call> tag."));
    let mut message = build_call_message(&["f"], "{}");
    message["content"] = "Qwen writes <tool_call>{".into();
    let prompt = render_template(HARMONY, &continue_message(&ChatInput::default(), message)).unwrap();
    assert!(prompt.ends_with(&format!("Qwen writes <tool_call>{{{NEXT}{}{{}}", CALL.replace("find", "f"))), "{prompt}");
}

#[test]
fn later_system_message_keeps_its_position_in_a_template_that_moves_it() {
    let source = "{% for m in messages if m.role == 'system' %}[system]{{ m.content }};{% endfor %}".to_owned()
        + &PLAIN.replace("in messages", "in messages if m.role != 'system'");
    let input = build_history(&[("system", "S"), ("user", "Q"), ("assistant", "A"), ("system", "T"), ("user", "R")]);
    let prompt = render_template(&source, &input).unwrap();
    assert_eq!(prompt, "[system]S;[user]Q;[assistant]A;[user]T\n\nR;[assistant]");
}

#[test]
fn answer_keeps_its_text_before_an_end_of_reasoning() {
    let source = PLAIN.replace("m.content", "m.content.split('</think>')[-1] if m.role == 'assistant' else m.content");
    for (content, expected) in [
        ("Write </think> last.", "Write </think> last."),
        ("Write <think>a</think> first.", "Write <think>a</think> first."),
        ("\n<think>a</think>Write </think> last.", "Write </think> last."),
    ] {
        let mut input = build_history(&[("user", "Q"), ("assistant", content)]);
        assert_eq!(render_template(&source, &input).unwrap(), format!("[user]Q;[assistant]{expected};[assistant]"));
        input.continues_final_message = true;
        assert_eq!(render_template(&source, &input).unwrap(), format!("[user]Q;[assistant]{}", content.trim_start()));
    }
}

/// The assistant message that a client builds from `output`, which the token limit has ended.
fn build_cut_message(source: &str, input: &ChatInput, output: &str) -> Value {
    let mut parser = ChatTemplate::new(source, None).unwrap().encode_chat(&TOKENIZER, input).unwrap().output_parser;
    let mut message = build_message("assistant", "");
    for event in [parser.push_text(output), parser.finish_truncated_output()].concat() {
        let (key, text) = match event {
            Text(text) => ("content", text),
            Reasoning(text) => ("reasoning_content", text),
            ToolCall { name, arguments } => {
                let call = json!({"function": {"name": name, "arguments": arguments}});
                message["tool_calls"] =
                    message["tool_calls"].as_array().into_iter().flatten().chain([&call]).cloned().collect();
                continue;
            }
            event => panic!("{output:?} gave {event:?}"),
        };
        message[key] = (message[key].as_str().unwrap_or_default().to_owned() + &text).into();
    }
    message
}

#[test]
fn cut_commentary_is_continued_in_its_channel() {
    let (head, call) = (format!("{ANALYSIS}So{NEXT}<|channel|>commentary<|message|>"), format!("{NEXT}{CALL}{{}}"));
    for is_strict in [false, true] {
        let input = ChatInput {
            enable_thinking: None,
            messages: vec![build_message("user", "Q")],
            ..build_find_input(json!({}), is_strict)
        };
        let start = render_template(HARMONY, &input).unwrap();
        // The last cut is in the header of the call.
        for (text, header, rest) in [("Now", "", " I do."), ("Now I do.", "", ""), ("Now I do.", &call[..40], "")] {
            let mut message = build_cut_message(HARMONY, &input, &format!("{head}{text}{header}"));
            let continuation = continue_message(&input, message.clone());
            assert_eq!(render_template(HARMONY, &continuation).unwrap(), format!("{start}{head}{text}"));
            let expected = (!rest.is_empty()).then(|| Text(rest.into())).into_iter().chain([build_call(json!({}))]);
            assert_eq!(
                parse_allowed_output(HARMONY, &continuation, &format!("{rest}{call}")),
                Vec::from_iter(expected)
            );
            let second_part = build_cut_message(HARMONY, &continuation, rest);
            message["content"] = [&message, &second_part].map(|part| part["content"].as_str().unwrap()).concat().into();
            let prompt = render_template(HARMONY, &continue_message(&input, message.clone())).unwrap();
            assert_eq!(prompt, format!("{start}{head}Now I do."));
            assert!(render_messages(HARMONY, vec![message]).unwrap().contains("Now I do.;"));
        }
        for output in [format!("{FINAL}Now"), format!("{ANALYSIS}So{NEXT}{FINAL}Now"), format!("{head}Now{call}")] {
            assert_eq!(build_cut_message(HARMONY, &input, &output)["content"], "Now");
        }
        let output = format!("{head}Now{call}");
        let continuation = continue_message(&input, build_cut_message(HARMONY, &input, &output));
        assert_eq!(render_template(HARMONY, &continuation).unwrap(), start + &output);
        assert_eq!(parse_allowed_output(HARMONY, &continuation, ""), []);
    }
}

#[test]
fn reply_that_is_cut_anywhere_after_its_first_call_is_continued_with_the_second() {
    let calls = [("find", json!({"days": 1})), ("find", json!({"days": 2}))];
    for (family, is_strict) in FAMILIES.into_iter().flat_map(|family| [(family, false), (family, true)]) {
        let format = tool_format::ToolFormat::detect_format(family).unwrap();
        let source = format!("{}{PLAIN}", family.trim_end().trim_end_matches("<think>"));
        let input = ChatInput {
            allows_parallel_tool_calls: true,
            ..build_find_input(json!({"days": {"type": "integer"}}), is_strict)
        };
        let calls = &calls[..if family == LLAMA { 1 } else { 2 }];
        let output = super::constraints::write_blocks(format, calls, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let expected = Vec::from_iter(calls.iter().map(|(_, arguments)| build_call(arguments.clone())));
        let first_offset = output.find('1').unwrap();
        for (head, _) in (first_offset..=output.len()).filter_map(|offset| output.split_at_checked(offset)) {
            let message = build_cut_message(&source, &input, head);
            let known_count = message["tool_calls"].as_array().map_or(0, Vec::len);
            let continuation = continue_message(&input, message);
            // The model continues its reply after the part that the prompt has, whose whitespace can differ.
            let prompt = render_template(&source, &continuation).unwrap();
            let is_visible = |character: &char| !character.is_whitespace();
            let reply = String::from_iter(prompt.rsplit_once("[assistant]").unwrap().1.chars().filter(is_visible));
            let mut ends = output.char_indices().filter(|(_, character)| is_visible(character));
            let (offset, character) = ends.nth(reply.chars().count().checked_sub(1).expect(&prompt)).expect(&prompt);
            let (known_text, rest) = output.split_at((offset + character.len_utf8()).max(head.len()));
            assert_eq!(
                reply.replace(":1<", ":0<"),
                String::from_iter(known_text.chars().filter(is_visible)),
                "{head:?}"
            );
            assert_eq!(parse_allowed_output(&source, &continuation, rest), expected[known_count..], "{head:?}");
        }
    }
}

#[test]
fn continued_message_can_close_the_reasoning_of_the_prompt() {
    let source = PLAIN.replace("m.content", "m.content.split('</think>')[-1] if m.role == 'assistant' else m.content");
    let open_source = format!("{source}{{{{ '<think>\n' if add_generation_prompt }}}}");
    let example = "Like:\n<think>\nplan\n</think>\nA";
    for (source, content, expected) in [
        (&source, "</think>", ""),
        (&source, "</think>A", "A"),
        (&source, "So\n</think>\nA", "So\n</think>\nA"),
        (&open_source, "</think>", "<think>\n</think>"),
        (&open_source, "So\n</think>\nA", "<think>\nSo\n</think>\nA"),
        (&open_source, "<think>\nSo</think>A", "<think>\nSo</think>A"),
        (&open_source, example, example),
    ] {
        let input = continue_message(&ChatInput::default(), build_message("assistant", content));
        assert_eq!(render_template(source, &input).unwrap(), format!("[user]Q;[assistant]{expected}"));
        assert_eq!(parse_output(source, &input, "B"), [Text("B".into())]);
    }
    let input = ChatInput { enable_thinking: Some(false), ..Default::default() };
    let prompt =
        render_template(&open_source, &continue_message(&input, build_message("assistant", "So\n</think>\nA")));
    assert_eq!(prompt.unwrap(), "[user]Q;[assistant]So\n</think>\nA");
}

#[test]
fn closed_block_of_a_continued_message_does_not_turn_thinking_on() {
    let source = "{{ 'Think.' if enable_thinking }}{% for m in messages %}{{ '<think></think>' if m.role == 'assistant' }}{{ m.content }}\
        {% endfor %}{{ ('<think>\n' if enable_thinking else '<think>\n\n</think>\n\n') if add_generation_prompt }}";
    let input = ChatInput { enable_thinking: Some(false), ..Default::default() };
    for content in ["<think>\n\n</think>\n\n", "<think>\nSo\n</think>\n\nA"] {
        let prompt = render_template(source, &continue_message(&input, build_message("assistant", content)));
        assert_eq!(prompt.unwrap(), format!("Q{content}"));
    }
}

#[test]
fn template_that_opens_no_block_renders_the_reasoning_that_a_continued_message_closes() {
    let content = "('<think>' ~ m.content.split('<think>')[-1] if '</think>' in m.content else m.content)";
    let input = continue_message(&ChatInput::default(), build_message("assistant", "So\n</think>\nA"));
    let prompt = render_template(&PLAIN.replace("m.content", content), &input).unwrap();
    assert_eq!(prompt, "[user]Q;[assistant]<think>So\n</think>\nA");
}

#[test]
fn continued_answer_keeps_its_reasoning() {
    let input = ChatInput { enable_thinking: Some(true), ..build_history(&[("user", "Q")]) };
    let own_block = PLAIN
        .replace("m.content", "('<think>' ~ m.reasoning_content ~ ' </think>' if m.reasoning_content) ~ m.content");
    for (source, head) in [
        (super::deepseek_v4::TEMPLATE.to_owned(), "So</think>".to_owned()),
        (format!("{PLAIN}{{{{ '<think>\n' if add_generation_prompt }}}}"), "So\n</think>\n\n".to_owned()),
        (format!("{HERMES}{PLAIN}"), "<think>\nSo\n</think>\n\n".to_owned()),
        (own_block, "<think>So </think>".to_owned()),
        (HARMONY.to_owned(), format!("{ANALYSIS}So{NEXT}{FINAL}")),
    ] {
        let continuation = continue_message(&input, build_cut_message(&source, &input, &format!("{head}It is")));
        let expected = format!("{}{head}It is", render_template(&source, &input).unwrap());
        assert_eq!(render_template(&source, &continuation).unwrap(), expected);
        assert_eq!(parse_output(&source, &continuation, " 3"), [Text(" 3".into())]);
    }
}

#[test]
#[should_panic(expected = "known bug cut-call-not-continued")]
fn fragment_that_is_joined_with_its_whole_call_is_not_continued_again() {
    let mut message = build_call_message(&["find"], "{}");
    message["content"] = "<tool_call>\n{\"name\": \"fi".into();
    let prompt = render_template(PLAIN, &continue_message(&build_find_input(json!({}), false), message)).unwrap();
    assert!(prompt.ends_with("</tool_call>"), "known bug cut-call-not-continued: {prompt}");
}

#[test]
fn cut_commentary_shows_only_the_text_of_the_model() {
    let input = ChatInput { enable_thinking: None, ..build_find_input(json!({}), false) };
    let output = format!("{ANALYSIS}So{NEXT}<|channel|>commentary<|message|>Now");
    let mut message = build_cut_message(HARMONY, &input, &output);
    let text = message["content"].as_str().unwrap().trim();
    assert!(regex::Regex::new(r"^Now\p{Default_Ignorable_Code_Point}*$").unwrap().is_match(text), "{text}");
    for content in [text.to_owned(), "Now<|cut_commentary|>".to_owned()] {
        message["content"] = content.into();
        assert!(render_template(HARMONY, &continue_message(&input, message.clone())).unwrap().ends_with(&output));
    }
}
