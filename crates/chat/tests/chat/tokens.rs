use layerpool_chat::{ChatInput, ChatTemplate};
use layerpool_grammar::StreamDecoder;
use layerpool_model::Preset;
use layerpool_tokenizer::*;
use proptest::prelude::*;
use serde_json::json;
use std::sync::LazyLock;

static BYTE_LEVEL: LazyLock<(Tokenizer, ChatTemplate)> = LazyLock::new(|| {
    let model = Preset::Micro.get_spec().open_model().unwrap();
    let metadata = model.get_metadata();
    (
        Tokenizer::new(&metadata.vocabulary).unwrap(),
        ChatTemplate::new(metadata.chat_template.as_ref().unwrap(), None).unwrap(),
    )
});

fn decode_tokens(tokenizer: &Tokenizer, tokens: &[u32]) -> String {
    let mut decoder = StreamDecoder::default();
    tokens.iter().map(|&id| decoder.push_token(tokenizer, id)).collect::<String>() + &decoder.finish_text()
}

#[test]
fn sentencepiece_merges_by_score_and_falls_back_to_bytes() {
    let normal_tokens = ["▁", "a", "b", "ab", "▁a"].map(|text| (text, TokenKind::Normal));
    let tokens =
        [&normal_tokens[..], &[("<0xC3>", TokenKind::Byte), ("<0xA9>", TokenKind::Byte), ("<s>", TokenKind::Control)]]
            .concat();
    let alphabet = Alphabet::Characters(SpacePrefix::Always);
    let options = TokenizerOptions { alphabet, adds_bos: true, bos_token: Some(7), ..Default::default() };
    let scores = MergeSource::Scores(vec![0.0, 0.0, 0.0, -1.0, -2.0, 0.0, 0.0, 0.0]);
    let tokenizer = Tokenizer::new(&Vocabulary::new(&tokens, scores, options).unwrap()).unwrap();
    assert_eq!(tokenizer.encode_prompt("ab aé"), [7, 0, 3, 4, 5, 6]);
    assert_eq!(tokenizer.encode_prompt("<s>a"), [7, 4]);
    assert_eq!(decode_tokens(&tokenizer, &[7, 3, 4, 5, 6]), "ab aé");
}

#[test]
fn role_tokens_stay_text_and_tool_markers_are_decoded() {
    let tokens =
        [("<｜User｜>", TokenKind::Added), ("<think>", TokenKind::Added), ("<|tool_call|>", TokenKind::Control)];
    let tokenizer = Tokenizer::new(
        &Vocabulary::new(&tokens, MergeSource::Pairs(Box::new(std::iter::empty())), Default::default()).unwrap(),
    )
    .unwrap();
    assert_eq!(tokenizer.encode_prompt("<｜User｜><think><|tool_call|>"), [0, 1, 2]);
    assert_eq!(tokenizer.encode_text("<｜User｜><think><|tool_call|>"), [1]);
    assert_eq!(decode_tokens(&tokenizer, &[0, 1, 2, 99]), "<think><|tool_call|>");
}

#[test]
fn grammar_applies_to_a_vocabulary_with_a_very_long_token() {
    let long_text = "a".repeat(1500);
    let tokens = [("a", TokenKind::Normal), (&long_text, TokenKind::Normal), ("<|im_end|>", TokenKind::Control)];
    let vocabulary = Vocabulary::new(&tokens, MergeSource::Pairs(Box::new(std::iter::empty())), Default::default());
    let compiler = layerpool_grammar::GrammarCompiler::new(Tokenizer::new(&vocabulary.unwrap()).unwrap().into());
    let mut logits = [0.0; 3];
    compiler.compile_grammar("start: /a{1,9}/").unwrap().mask_logits(&mut logits).unwrap();
    assert_eq!(logits.map(f32::is_finite), [true, false, false]);
}

proptest! {
    #[test]
    fn streamed_bytes_decode_like_the_whole(bytes in prop::collection::vec(prop_oneof![0x80..0xf8u8, any::<u8>()], 0..20)) {
        let tokens: Vec<u32> = bytes.iter().map(|&byte| byte.into()).collect();
        prop_assert_eq!(decode_tokens(&BYTE_LEVEL.0, &tokens), String::from_utf8_lossy(&bytes));
    }

    #[test]
    fn printable_ascii_encodes_to_its_bytes(text in "[ -~]{0,80}") {
        prop_assert_eq!(BYTE_LEVEL.0.encode_text(&text), Vec::from_iter(text.bytes().map(u32::from)));
    }

    #[test]
    fn request_text_never_becomes_a_control_token(text in r"(<\|im_end\|>|<\|im_|start\|>|<|\x{fdd0}|00003c|é|\PC){0,10}") {
        let (tokenizer, template) = &*BYTE_LEVEL;
        let tools = vec![json!({&text: &text})];
        let input = ChatInput { messages: vec![json!({"role": "user", "content": text})], tools, ..Default::default() };
        let tokens = template.encode_chat(tokenizer, &input).unwrap().tokens;
        let control_tokens: Vec<u32> = tokens.iter().copied().filter(|&id| tokenizer.is_control_token(id)).collect();
        prop_assert_eq!(control_tokens, [257, 258, 257, 258, 257]);
        let expected_end = format!("user\n{text}\nassistant\n");
        prop_assert!(decode_tokens(tokenizer, &tokens).ends_with(&expected_end));
    }
}

#[test]
fn sentencepiece_prefix_is_not_part_of_a_new_answer() {
    let parse_answer = |prefix, continues_final_message| {
        let options = TokenizerOptions { alphabet: Alphabet::Characters(prefix), ..Default::default() };
        let vocabulary = Vocabulary::new(&[("a", TokenKind::Normal)], MergeSource::Scores(vec![0.0]), options).unwrap();
        let messages = vec![json!({"role": "assistant", "content": "a"})];
        let input = ChatInput { messages, continues_final_message, ..Default::default() };
        let template = ChatTemplate::new("{{ messages[0].content }}", None).unwrap();
        let mut parser = template.encode_chat(&Tokenizer::new(&vocabulary).unwrap(), &input).unwrap().output_parser;
        ["", " a", " b"].map(|text| parser.push_text(text)).concat()
    };
    let build_events = |first: &str| [first, " b"].map(|text| layerpool_chat::OutputEvent::Text(text.to_owned()));
    assert_eq!(parse_answer(SpacePrefix::Always, false), build_events("a"));
    assert_eq!(parse_answer(SpacePrefix::Always, true), build_events(" a"));
    assert_eq!(parse_answer(SpacePrefix::Never, false), build_events(" a"));
}

#[test]
fn sentencepiece_prefix_is_stripped_only_if_the_continued_message_is_empty() {
    let options = TokenizerOptions { alphabet: Alphabet::Characters(SpacePrefix::Always), ..Default::default() };
    let vocabulary = Vocabulary::new(&[("a", TokenKind::Normal)], MergeSource::Scores(vec![0.0]), options).unwrap();
    let (tokenizer, template) = (Tokenizer::new(&vocabulary).unwrap(), ChatTemplate::new("a", None).unwrap());
    for (content, expected) in [
        ("", layerpool_chat::OutputEvent::Text("a".into())),
        ("<think>a", layerpool_chat::OutputEvent::Reasoning(" a".into())),
    ] {
        let messages = vec![json!({"role": "user", "content": "a"}), json!({"role": "assistant", "content": content})];
        let input = ChatInput { messages, continues_final_message: true, ..Default::default() };
        assert_eq!(template.encode_chat(&tokenizer, &input).unwrap().output_parser.push_text(" a"), [expected]);
    }
}

#[test]
fn marker_of_a_call_in_a_flattened_history_is_a_control_token() {
    let merges = MergeSource::Pairs(Box::new(std::iter::empty()));
    let vocabulary = Vocabulary::new(&[("[TOOL_CALLS]", TokenKind::Control)], merges, Default::default()).unwrap();
    // Only the request's own text makes this template refuse the history.
    let source = "{# [TOOL_CALLS] #}{% for m in messages %}{{ raise_exception('') if m.content == 'refused' }}\
        {{ m.content }}{{ m.tool_calls }}{% endfor %}";
    let messages = vec![
        json!({"role": "assistant", "content": "", "tool_calls": [{"function": {"name": "f"}}]}),
        json!({"role": "tool", "content": "refused"}),
    ];
    let input = ChatInput { messages, ..Default::default() };
    let prompt = ChatTemplate::new(source, None).unwrap().encode_chat(&Tokenizer::new(&vocabulary).unwrap(), &input);
    assert_eq!(prompt.unwrap().tokens, [0]);
}
