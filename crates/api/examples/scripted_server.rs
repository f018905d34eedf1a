//! Serves the API with answers that the prompt dictates, so that client tests can ask for any output or failure.
//!
//! The prompt's last `[[TEXT]]` is the answer. `[wait SECONDS]` queues the request first, and `[fail]` breaks the
//! chain after the answer's last token. The only line of output is the server's URL.

#[path = "../tests/support/mod.rs"]
mod support;

use layerpool_types::{GenerationError, GenerationEvent};
use std::time::Duration;
use support::{Job, ScriptedBackend};

const QUEUE_POSITION: u32 = 2;

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let (backend, mut jobs) = ScriptedBackend::create_with_job_queue();
    let server = layerpool_api::start_api(([127, 0, 0, 1], 0).into(), None, backend).await?;
    println!("http://{}", server.get_address());
    while let Some(job) = jobs.recv().await {
        tokio::spawn(answer_job(job));
    }
    Ok(())
}

async fn answer_job(job: Job) {
    let prompt = job.get_prompt_text();
    let find_between = |start, end| Some(prompt.rsplit_once(start)?.1.split_once(end)?.0);
    if let Some(seconds) = find_between("[wait ", "]").and_then(|text| text.parse().ok()) {
        job.send_events([GenerationEvent::Queued { position: QUEUE_POSITION }]).await;
        tokio::time::sleep(Duration::from_secs(seconds)).await;
    }
    let mut events = job.build_answer(find_between("[[", "]]").unwrap_or_default());
    if prompt.contains("[fail]") {
        events.truncate(events.len() - 2);
        events.push(GenerationEvent::Failed(GenerationError::ChainFailed("a stage was lost".to_owned())));
    }
    job.send_events(events).await;
}
