//! Answers JSON requests about one model, a line each, for `tools/compare_with_peers.py`.
//!
//! Usage: `evaluate MODEL_PATH`. Each answer has the result, or `error`, and the `seconds` that it took.

use layerpool_engine::{Isa, Reference};
use layerpool_model::{ChatInput, ChatTemplate, ModelFile, Tokenizer};
use serde_json::{Value, json};
use std::time::Instant;

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Request {
    Prompt { text: String },
    Chat { template: String, messages: Vec<Value>, tools: Vec<Value>, enable_thinking: Option<bool>, unix_seconds: i64 },
    Logits { tokens: Vec<u32> },
}

fn answer_request(model: &ModelFile, tokenizer: &Tokenizer, request: Request) -> anyhow::Result<Value> {
    Ok(match request {
        Request::Prompt { text } => json!({"tokens": tokenizer.encode_prompt(&text)}),
        Request::Chat { template, messages, tools, enable_thinking, unix_seconds } => {
            let input = ChatInput { messages, tools, enable_thinking, unix_seconds, ..Default::default() };
            json!({"tokens": ChatTemplate::new(&template)?.encode_chat(tokenizer, &input)?.tokens})
        }
        Request::Logits { tokens } => {
            let mut rows = vec![Vec::new(); tokens.len()];
            let mut reference = Reference::load_model(model, tokens.len() as u32, 1, Isa::detect_best())?;
            reference.evaluate_tokens(&tokens, |position, logits| rows[position] = logits.to_vec())?;
            json!({"logits": rows})
        }
    })
}

fn main() -> anyhow::Result<()> {
    let path = std::env::args_os().nth(1).ok_or_else(|| anyhow::anyhow!("usage: evaluate MODEL_PATH"))?;
    let model = ModelFile::open_path(path.as_ref())?;
    let tokenizer = Tokenizer::new(&model.get_metadata().vocabulary)?;
    for line in std::io::stdin().lines() {
        let request = serde_json::from_str(&line?)?;
        let start = Instant::now();
        let mut answer =
            answer_request(&model, &tokenizer, request).unwrap_or_else(|error| json!({"error": error.to_string()}));
        answer["seconds"] = start.elapsed().as_secs_f64().into();
        println!("{answer}");
    }
    Ok(())
}
