//! How often a drafter samples the token that the model samples, given the same text, seed and position.

use anyhow::{Context, Result, ensure};
use layerpool_chat::{ChatInput, ChatTemplate};
use layerpool_engine::{ComputePool, Isa, RecordedAnswer, Sampler, StreamingReference};
use layerpool_model::ModelFile;
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{DraftOutcome, GenerationRequest, SamplingParameters};
use serde::Deserialize;
use std::path::Path;

const MAX_ACTIVATION_BYTES: usize = 1 << 30;

#[derive(Deserialize)]
struct Record {
    request: Request,
    text: String,
}

#[derive(Deserialize)]
struct Request {
    messages: Vec<serde_json::Value>,
    max_tokens: u32,
    seed: u64,
    temperature: f32,
    top_k: u32,
    top_p: f32,
}

/// Tokenizes the chat requests and answers in the JSON lines of `path`.
pub fn read_answers(path: &Path, model: &ModelFile) -> Result<Vec<RecordedAnswer>> {
    let metadata = model.get_metadata();
    let tokenizer = Tokenizer::new(&metadata.vocabulary)?;
    let template = ChatTemplate::new(metadata.chat_template.as_ref().context("the model has no chat template")?, None)?;
    let parse_answer = |line: &str| {
        let Record { request, text } = serde_json::from_str(line)?;
        let Request { messages, max_tokens, seed, temperature, top_k, top_p } = request;
        let prompt = template.encode_chat(&tokenizer, &ChatInput { messages, ..ChatInput::default() })?.tokens;
        let sampling = SamplingParameters { seed, temperature, top_k, top_p, ..SamplingParameters::default() };
        let request = GenerationRequest { sampling, ..GenerationRequest::new(prompt, max_tokens) };
        Ok(RecordedAnswer { request, tokens: tokenizer.encode_text(&text) })
    };
    let read_lines = || std::fs::read_to_string(path)?.lines().map(parse_answer).collect::<Result<_>>();
    read_lines().with_context(|| format!("cannot read the answers in {}", path.display()))
}

pub fn compute_acceptance(outcomes: &[DraftOutcome]) -> f64 {
    outcomes.iter().filter(|outcome| outcome.is_match).count() as f64 / outcomes.len() as f64
}

/// Returns the outcomes of each of `drafters`. At each position of `answers`, all models see only the earlier tokens.
pub fn measure_outcomes(
    model: &ModelFile,
    drafters: &[ModelFile],
    answers: &[RecordedAnswer],
) -> Result<Vec<Vec<DraftOutcome>>> {
    ensure!(!answers.is_empty(), "there is no recorded answer");
    let thread_count = (std::thread::available_parallelism()?.get() / (drafters.len() + 1)).max(1);
    let sample_tokens = |model| {
        let pool = ComputePool::new(thread_count, Isa::detect_best())?;
        let mut reference = StreamingReference { model, pool, max_activation_bytes: MAX_ACTIVATION_BYTES };
        let draft_token = |sampler: &mut Sampler, logits: &[f32], position| sampler.draft_token(logits, position, &[]);
        anyhow::Ok(reference.sample_all_positions(&Vec::from_iter(answers), |_| {}, draft_token)?.concat())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(drafters.iter().map(|drafter| scope.spawn(move || sample_tokens(drafter))));
        let expected = sample_tokens(model)?;
        let compare_drafts = |drafts: Vec<(u32, f32)>| {
            let pairs = drafts.into_iter().zip(&expected);
            pairs
                .map(|((draft, confidence), &(token, _))| DraftOutcome { confidence, is_match: draft == token })
                .collect()
        };
        threads.into_iter().map(|thread| thread.join().expect("sampling does not panic").map(compare_drafts)).collect()
    })
}
