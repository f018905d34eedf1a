//! Times the compilation of schemas and their token masks, with a model's vocabulary and random allowed tokens.
//!
//! Usage: `time_grammar MODEL_PATH`.

use layerpool_chat::{ChatInput, ChatTemplate, ResponseSchema};
use layerpool_grammar::GrammarCompiler;
use layerpool_model::ModelFile;
use layerpool_tokenizer::Tokenizer;
use rand::{SeedableRng, seq::IndexedRandom};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;

const MAX_TOKENS: usize = 4000;

fn list_schemas() -> Vec<(&'static str, Value)> {
    let build_object = |property_count, is_required| {
        let names = (0..property_count).map(|index| format!("p{index}"));
        let properties: Value = names.clone().map(|name| (name, json!({"type": "boolean"}))).collect();
        json!({"type": "object", "properties": properties, "required": names.filter(|_| is_required).collect::<Value>(), "additionalProperties": false})
    };
    let build_link = |index: usize| match index {
        4000 => json!({"type": "null"}),
        _ => json!({"type": "array", "items": {"$ref": format!("#/$defs/{}", index + 1)}}),
    };
    let links: Value = (0..=4000).map(|index| (index.to_string(), build_link(index))).collect();
    vec![
        ("first grammar", json!({"type": "null"})),
        ("string", json!({"type": "string"})),
        ("string with maxLength", json!({"type": "string", "maxLength": 100_000})),
        ("20 properties", build_object(20, true)),
        ("200 properties", build_object(200, true)),
        ("200 optional properties", build_object(200, false)),
        ("1,000 optional properties", build_object(1000, false)),
        ("5,000 optional properties", build_object(5000, false)),
        ("20,000 constants", json!({"enum": (0..20_000).map(|index| format!("c{index}")).collect::<Value>()})),
        ("4,000 chained references", json!({"$ref": "#/$defs/0", "$defs": links})),
        ("long pattern", json!({"type": "string", "pattern": format!("^{}$", "a?b?".repeat(500))})),
        ("long forced text", json!({"type": "string", "pattern": "^(a{1000}){1000}$"})),
    ]
}

fn time_schema(tokenizer: &Tokenizer, compiler: &GrammarCompiler, schema: Value) -> anyhow::Result<()> {
    let input = ChatInput { response_schema: Some(ResponseSchema { schema, is_strict: true }), ..Default::default() };
    let grammar = ChatTemplate::new("", None)?.encode_chat(tokenizer, &input)?.grammar.unwrap_or_default();
    let start = Instant::now();
    let matcher = compiler.compile_grammar(&grammar);
    print!("compilation {:.1?}", start.elapsed());
    let (mut matcher, mut times, mut random) = (matcher?, Vec::new(), rand_chacha::ChaCha8Rng::seed_from_u64(0));
    while times.len() < MAX_TOKENS {
        let mut logits = vec![0.0; tokenizer.get_token_count()];
        let start = Instant::now();
        matcher.mask_logits(&mut logits).map_err(|error| anyhow::anyhow!("token {}: {error}", times.len()))?;
        times.push(start.elapsed());
        let allowed: Vec<u32> = (0..logits.len() as u32).filter(|&id| logits[id as usize] == 0.0).collect();
        // Avoiding quotes makes strings long.
        let candidates = allowed.choose_multiple(&mut random, 4);
        let &id =
            candidates.min_by_key(|&&id| tokenizer.get_token_bytes(id).contains(&b'"')).expect("no mask is empty");
        if tokenizer.get_stop_tokens().contains(&id) {
            break;
        }
        matcher.accept_token(id)?;
    }
    times.sort();
    print!(", {} masks: median {:.1?}, maximum {:.1?}", times.len(), times[times.len() / 2], times[times.len() - 1]);
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let path = std::env::args_os().nth(1).ok_or_else(|| anyhow::anyhow!("usage: time_grammar MODEL_PATH"))?;
    let tokenizer = Arc::new(Tokenizer::new(&ModelFile::open_path(path.as_ref())?.get_metadata().vocabulary)?);
    let compiler = GrammarCompiler::new(tokenizer.clone());
    // A node's threads have this thread's stack size, which is smaller than the main thread's.
    let thread = std::thread::spawn(move || {
        for (name, schema) in list_schemas() {
            print!("{name}: ");
            time_schema(&tokenizer, &compiler, schema).unwrap_or_else(|error| print!(", error: {error}"));
            println!();
        }
    });
    thread.join().map_err(|_| anyhow::anyhow!("the thread panicked"))
}
