//! The demo's concurrent conversations, and their comparison with the reference.

use crate::commands::client::{ApiClient, ChatEvent};
use crate::commands::terminal::{format_table, sanitize_line, write_output};
use anyhow::{Context, ensure};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

/// One for each session.
pub const QUESTIONS: [&str; 6] = [
    "Suggest three names for a ceramics brand.",
    "Which typefaces pair well with Garamond?",
    "Draft a short note to a client whose invoice is late.",
    "Describe a colour palette for a seaside hotel.",
    "What should a packaging brief contain?",
    "Explain kerning to a new colleague.",
];
const FOLLOW_UP_QUESTION: &str = "Thanks. Can you say more?";
const ANSWER_TOKEN_COUNT: u32 = 48;
const PREVIEW_COLUMN_COUNT: usize = 40;

/// One request and its answer.
pub struct Turn {
    body: Value,
    text: String,
    logprobs: Vec<Value>,
    usage: Value,
    first_token_time: Duration,
    total_time: Duration,
}

/// Holds a conversation of two turns for each question, all at once and each through a different node.
pub async fn run_chats(clients: &[ApiClient]) -> anyhow::Result<Vec<Turn>> {
    write_output(&format!("Streaming {} chats of two turns at once, through different nodes.\n", QUESTIONS.len()));
    let lines = MultiProgress::new();
    let style = ProgressStyle::with_template("  {prefix} {wide_msg}")?;
    let chats =
        QUESTIONS.iter().zip(clients.iter().step_by(2).cycle()).enumerate().map(|(index, (question, client))| {
            let line = ProgressBar::no_length().with_style(style.clone()).with_finish(ProgressFinish::AndClear);
            let line = lines.add(line.with_prefix(format!("chat {}", index + 1)));
            async move { run_chat(client, question, &line).await.with_context(|| format!("chat {} failed", index + 1)) }
        });
    let chats = futures::future::try_join_all(chats).await?;

    let heading = ["CHAT", "FIRST TOKEN", "FOLLOW-UP", "CACHED", "TOKENS/S", "ANSWER"].map(str::to_owned);
    let rows = chats.iter().enumerate().map(|(index, [first, second])| {
        let token_count = first.logprobs.len() + second.logprobs.len();
        [
            (index + 1).to_string(),
            format!("{:.2} s", first.first_token_time.as_secs_f64()),
            format!("{:.2} s", second.first_token_time.as_secs_f64()),
            format!("{} of {}", second.usage["prompt_tokens_details"]["cached_tokens"], second.usage["prompt_tokens"]),
            format!("{:.1}", token_count as f64 / (first.total_time + second.total_time).as_secs_f64()),
            console::truncate_str(&sanitize_line(&first.text), PREVIEW_COLUMN_COUNT, "…").into_owned(),
        ]
    });
    write_output(&format_table(&std::iter::once(heading).chain(rows).collect::<Vec<_>>()));
    Ok(chats.into_iter().flatten().collect())
}

async fn run_chat(client: &ApiClient, question: &str, line: &ProgressBar) -> anyhow::Result<[Turn; 2]> {
    let build_body = |messages: &[Value]| {
        json!({
            "messages": messages,
            "temperature": 0.8,
            "max_tokens": ANSWER_TOKEN_COUNT,
            "logprobs": true,
            "stream_options": {"include_usage": true},
        })
    };
    let mut messages = vec![json!({"role": "user", "content": question})];
    let first = stream_turn(client, build_body(&messages), line).await?;
    messages.push(json!({"role": "assistant", "content": first.text}));
    messages.push(json!({"role": "user", "content": FOLLOW_UP_QUESTION}));
    Ok([first, stream_turn(client, build_body(&messages), line).await?])
}

/// The returned turn's body has the seed that the node reported, so that it can be repeated.
async fn stream_turn(client: &ApiClient, body: Value, line: &ProgressBar) -> anyhow::Result<Turn> {
    let start_time = Instant::now();
    let (mut text, mut logprobs, mut last_chunk, mut first_token_time) = (String::new(), Vec::new(), Value::Null, None);
    let stream = client.stream_chat(body.clone(), |event| {
        if let ChatEvent::Chunk(chunk) = event {
            first_token_time.get_or_insert(start_time.elapsed());
            let choice = &chunk["choices"][0];
            text += choice["delta"]["content"].as_str().unwrap_or_default();
            logprobs.extend(choice["logprobs"]["content"].as_array().into_iter().flatten().cloned());
            line.set_message(sanitize_line(&text));
            last_chunk = chunk.clone();
        }
    });
    stream.await?;
    let mut body = body;
    body["seed"] = last_chunk["seed"].take();
    Ok(Turn {
        body,
        text,
        logprobs,
        usage: last_chunk["usage"].take(),
        first_token_time: first_token_time.context("the stream had no chunk")?,
        total_time: start_time.elapsed(),
    })
}

pub async fn compare_with_reference(turns: &[Turn], reference: &ApiClient) -> anyhow::Result<()> {
    for turn in turns {
        let expected = stream_turn(reference, turn.body.clone(), &ProgressBar::hidden()).await?;
        ensure!(
            turn.text == expected.text && turn.logprobs == expected.logprobs,
            "text or log-probabilities differ for the request {}: the cluster answered {:?}, the reference {:?}",
            turn.body,
            turn.text,
            expected.text,
        );
    }
    let token_count: usize = turns.iter().map(|turn| turn.logprobs.len()).sum();
    ensure!(token_count > 0, "the answers have no tokens to compare");
    write_output(&format!(
        "All {} answers equal the reference: {token_count} tokens and their log-probabilities.\n",
        turns.len()
    ));
    Ok(())
}
