//! Feeds the parsers of model files and of generated text. Any panic, timeout or large allocation is a defect.
//!
//! ```sh
//! cd crates/model && cargo fuzz run --sanitizer none parsers -- -max_total_time=600 -max_len=16384 -timeout=10
//! ```
//!
//! The first byte selects the parser. Seed the corpus with the header of a small model in each format.
#![no_main]

use layerpool_chat::{ChatInput, ChatTemplate};
use layerpool_grammar::StreamDecoder;
use layerpool_hub::ModelSource;
use layerpool_model::*;
use layerpool_tokenizer::{Tokenizer, Vocabulary};
use std::io::Read;
use std::sync::LazyLock;

/// Separates the files of a safetensors directory, and a template from the output that follows it.
const SEPARATOR: u8 = 0xff;
/// Weights are not fuzzed: they are this many zeros after the header.
const WEIGHT_BYTES: u64 = 1 << 20;

static TOKENIZER: LazyLock<Tokenizer> = LazyLock::new(|| {
    Tokenizer::new(&Preset::Micro.get_spec().open_model().unwrap().get_metadata().vocabulary).unwrap()
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((selector, data)) = data.split_first() else { return };
    let mut parts = data.split(|&byte| byte == SEPARATOR);
    let mut take_part = || parts.next().unwrap_or_default();
    match selector % 4 {
        0 => open_files(&[("model.gguf", data)]),
        1 => {
            let header = take_part();
            let weights = [&(header.len() as u64).to_le_bytes(), header].concat();
            let texts = ["config.json", "tokenizer.json", "tokenizer_config.json"].map(|name| (name, take_part()));
            open_files(&[&[("model.safetensors", &weights[..])], &texts[..]].concat());
        }
        2 => drop(ModelMetadata::decode_bytes(data).map(|metadata| use_vocabulary(&metadata.vocabulary))),
        _ => parse_chat(&String::from_utf8_lossy(take_part()), &String::from_utf8_lossy(take_part())),
    }
});

/// The first file has the weights.
fn open_files(files: &[(&str, &[u8])]) {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| std::fs::write(directory.path().join(name), bytes).unwrap());
    let weight_file = std::fs::File::options().write(true).open(directory.path().join(files[0].0)).unwrap();
    weight_file.set_len(files[0].1.len() as u64 + WEIGHT_BYTES).unwrap();
    let Ok(model) = ModelFile::open_path(directory.path()) else { return };
    for &key in model.get_header().shards.keys() {
        let byte_count = model.open_shard(key).read_to_end(&mut Vec::new()).unwrap();
        assert_eq!(byte_count as u64, model.get_header().count_shard_bytes(key));
    }
    use_vocabulary(&model.get_metadata().vocabulary);
}

fn use_vocabulary(vocabulary: &Vocabulary) {
    let Ok(tokenizer) = Tokenizer::new(vocabulary) else { return };
    let mut decoder = StreamDecoder::default();
    for id in tokenizer.encode_prompt("ab  é\n<|im_end|>12😀") {
        decoder.push_token(&tokenizer, id);
    }
}

/// `style` is put in a comment, where it selects the output format without exercising the Jinja library.
fn parse_chat(style: &str, text: &str) {
    let Ok(template) =
        ChatTemplate::new(&format!("{{# {} #}}{{{{ tools }}}}{{{{ messages[0].content }}}}", style.replace('#', "")), None)
    else {
        return;
    };
    let messages = vec![serde_json::json!({"role": "user", "content": text})];
    let tools =
        vec![serde_json::json!({"function": {"name": "a", "parameters": {"properties": {"b": {"type": "array"}}}}})];
    let mut parser =
        template.encode_chat(&TOKENIZER, &ChatInput { messages, tools, ..Default::default() }).unwrap().output_parser;
    text.split_inclusive(|character| u32::from(character) % 3 == 0).for_each(|piece| drop(parser.push_text(piece)));
    parser.finish_output();
    drop(text.parse::<ModelSource>());
}
