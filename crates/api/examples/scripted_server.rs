//! Serves the API with answers that the prompt dictates, so that client tests can ask for any output or failure.
//!
//! The prompt's last `[[TEXT]]` is the answer, in which `{attempt}` is the number of requests so far with that seed.
//! These directives apply if they follow the previous answer's `]]`:
//!
//! - `[wait SECONDS]` queues the request first.
//! - `[prefill SECONDS]` is the time that the prompt takes.
//! - `[gap MILLISECONDS]` is the time before each token.
//! - `[fail]` breaks the chain after the last token, and `[fail once]` halfway through the first attempt.
//!
//! An argument replaces the model's context length. The only line of output is the server's URL.

#[path = "../tests/support/mod.rs"]
mod support;

use layerpool_types::{GenerationError, GenerationEvent, PrefillProgress};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use support::{Job, ScriptedBackend};
use tokio::time::sleep;

const QUEUE_POSITION: u32 = 3;

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let (backend, mut jobs) = ScriptedBackend::create_with_job_queue();
    if let Some(argument) = std::env::args().nth(1) {
        let context_tokens = argument.parse().map_err(std::io::Error::other)?;
        backend.model.send_modify(|model| {
            model.as_mut().and_then(Arc::get_mut).expect("nothing uses the model yet").context_tokens = context_tokens;
        });
    }
    let server = layerpool_api::start_api(([127, 0, 0, 1], 0).into(), None, backend).await?;
    println!("http://{}", server.get_address());
    let mut attempt_counts = HashMap::new();
    while let Some(job) = jobs.recv().await {
        let attempt_count = attempt_counts.entry(job.request.sampling.seed).or_default();
        *attempt_count += 1;
        tokio::spawn(answer_job(job, *attempt_count));
    }
    Ok(())
}

async fn answer_job(job: Job, attempt_count: u32) {
    let prompt = job.get_prompt_text();
    let script = &prompt[prompt.rmatch_indices("]]").nth(1).map_or(0, |(index, _)| index)..];
    let find_between = |start, end| Some(script.rsplit_once(start)?.1.split_once(end)?.0);
    let find_number = |start| find_between(start, "]")?.parse::<u64>().ok();
    if let Some(seconds) = find_number("[wait ") {
        job.send_events([GenerationEvent::Queued { position: QUEUE_POSITION }]).await;
        sleep(Duration::from_secs(seconds)).await;
    }
    let (prefill_seconds, prompt_tokens) =
        (find_number("[prefill ").unwrap_or(0) as u32, job.request.prompt.len() as u32);
    for second in 0..prefill_seconds {
        let processed_tokens = prompt_tokens * second / prefill_seconds;
        job.send_events([GenerationEvent::Prefill(PrefillProgress {
            processed_tokens,
            prompt_tokens,
            remaining_seconds: Some((prefill_seconds - second) as f32),
        })])
        .await;
        sleep(Duration::from_secs(1)).await;
    }
    let answer = find_between("[[", "]]").unwrap_or_default().replace("{attempt}", &attempt_count.to_string());
    let mut events = job.build_answer(&answer);
    let fails_halfway = script.contains("[fail once]") && attempt_count == 1;
    if fails_halfway || script.contains("[fail]") {
        events.truncate(if fails_halfway { events.len() / 2 } else { events.len() - 2 });
        events.push(GenerationEvent::Failed(GenerationError::ChainFailed("a stage was lost".to_owned())));
    }
    for event in events {
        if let (Some(milliseconds), GenerationEvent::Token(_)) = (find_number("[gap "), &event) {
            sleep(Duration::from_millis(milliseconds)).await;
        }
        job.send_events([event]).await;
    }
}
