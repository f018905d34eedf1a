//! `layerpool reference --check`: compares recorded chat answers with the reference, one layer at a time.
//!
//! Each request passes through the HTTP API twice: first to be tokenized, and then to have the reference's tokens
//! turned into a response. The check therefore covers the template, stop strings and the finish reason too.

use super::Job;
use crate::commands::client::ApiClient;
use crate::commands::terminal::{sanitize_line, write_notice, write_output};
use anyhow::{Context, ensure};
use layerpool_engine::{RecordedAnswer, StreamingReference, build_profile, divide_answers};
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{FinishReason, GenerationEvent, GenerationRequest, SampledToken};
use serde_json::{Map, Value};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use tokio::sync::mpsc;

const MAX_PART_COUNT: usize = 1000;

/// The value of `--part`.
#[derive(Clone, Copy)]
pub struct Part {
    index: usize,
    count: usize,
}

pub fn parse_part(text: &str) -> Result<Part, String> {
    let numbers =
        text.split_once('/').and_then(|(left, right)| left.trim().parse().ok().zip(right.trim().parse().ok()));
    match numbers {
        Some((number, count)) if (1..=count).contains(&number) && count <= MAX_PART_COUNT => {
            Ok(Part { index: number - 1, count })
        }
        _ => Err(format!("expected K/N with 1 <= K <= N <= {MAX_PART_COUNT}, such as 2/6")),
    }
}

/// One line of a file: the body of a chat request, and what the client received.
#[derive(serde::Deserialize)]
pub struct Record {
    request: Map<String, Value>,
    text: String,
    /// The entries of `logprobs.content`.
    #[serde(default)]
    logprobs: Vec<Value>,
    finish_reason: String,
    /// `FILE:LINE`.
    #[serde(skip)]
    location: String,
}

pub fn read_records(paths: &[PathBuf]) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for path in paths {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let lines = text.trim_start_matches('\u{feff}').lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
        ensure!(lines.clone().next().is_some(), "{} has no record", path.display());
        for (line, line_number) in lines {
            records.push(parse_record(line, path, line_number)?);
        }
    }
    Ok(records)
}

fn parse_record(line: &str, path: &Path, line_number: usize) -> anyhow::Result<Record> {
    let location = format!("{}:{line_number}", path.display());
    let mut record: Record =
        serde_json::from_str(line).with_context(|| format!("{location} is not a finished answer"))?;
    ensure!(record.request.get("seed").is_some_and(Value::is_number), "the request at {location} has no seed");
    record.request.retain(|name, _| !matches!(name.as_str(), "stream" | "stream_options"));
    Ok(Record { location, ..record })
}

pub struct AnswerChecker<'a> {
    pub reference: StreamingReference<'a>,
    pub tokenizer: Tokenizer,
    /// Its requests arrive in `jobs`.
    pub client: ApiClient,
    pub jobs: mpsc::Receiver<Job>,
}

impl AnswerChecker<'_> {
    /// Prints each difference, and fails if there is one. Computes on the calling thread.
    pub async fn check_records(mut self, records: &[Record], part: Part) -> anyhow::Result<()> {
        let mut answers = Vec::new();
        for (record, tokens) in records.iter().zip(self.recover_tokens(records)?) {
            let request = self.tokenize_request(record).await.with_context(|| record.location.clone())?;
            answers.push(RecordedAnswer { request, tokens });
        }
        let profile = build_profile(self.reference.model.get_header())?;
        let mut indices = divide_answers(&Vec::from_iter(&answers), &profile, part.count).swap_remove(part.index);
        let (answer_count, mut token_count, mut difference_count) = (indices.len(), 0, 0);
        while !indices.is_empty() {
            let selected: Vec<_> = indices.iter().map(|&index| &answers[index]).collect();
            let report_progress = |share: f64| write_notice(format!("Computed {:.0}%.\n", 100.0 * share));
            let all_samples = self.reference.resample_answers(&selected, report_progress)?;
            for (index, samples) in std::mem::take(&mut indices).into_iter().zip(all_samples) {
                if self.replace_equivalent_token(&mut answers[index].tokens, &samples) {
                    indices.push(index);
                    continue;
                }
                token_count += samples.len();
                if let Err(error) = self.compare_answer(&records[index], &answers[index].tokens, samples).await {
                    write_output(&(sanitize_line(&format!("{}: {error:#}", records[index].location)) + "\n"));
                    difference_count += 1;
                }
            }
        }
        ensure!(difference_count == 0, "{difference_count} of {answer_count} answers differ from the reference");
        write_output(&format!(
            "Checked {answer_count} of {} answers, with {token_count} tokens: all equal the reference.\n",
            records.len()
        ));
        Ok(())
    }

    /// Log-probabilities name the tokens. Text alone has the tokens that were generated only if they are its usual
    /// encoding.
    fn recover_tokens(&self, records: &[Record]) -> anyhow::Result<Vec<Vec<u32>>> {
        let ids = 0..self.tokenizer.get_token_count() as u32;
        let ids_by_bytes: HashMap<&[u8], u32> = ids.map(|id| (self.tokenizer.get_token_bytes(id), id)).collect();
        let find_token = |entry: &Value| {
            ids_by_bytes.get(&serde_json::from_value::<Vec<u8>>(entry["bytes"].clone()).ok()?[..]).copied()
        };
        let recover_record = |record: &Record| {
            if record.logprobs.is_empty() {
                return Ok(self.tokenizer.encode_text(&record.text));
            }
            let tokens: Option<_> = record.logprobs.iter().map(find_token).collect();
            tokens.with_context(|| format!("{} has a token that is not in the model's vocabulary", record.location))
        };
        records.iter().map(recover_record).collect()
    }

    /// A vocabulary can have two tokens with equal bytes. Returns whether `tokens` had the wrong one of such a pair.
    fn replace_equivalent_token(&self, tokens: &mut [u32], samples: &[SampledToken]) -> bool {
        let get_bytes = |id| self.tokenizer.get_token_bytes(id);
        let difference = tokens.iter_mut().zip(samples).find(|(id, sample)| **id != sample.id);
        difference
            .filter(|(id, sample)| get_bytes(**id) == get_bytes(sample.id))
            .map(|(id, sample)| *id = sample.id)
            .is_some()
    }

    async fn compare_answer(
        &mut self,
        record: &Record,
        tokens: &[u32],
        samples: Vec<SampledToken>,
    ) -> anyhow::Result<()> {
        for (index, (&id, sample)) in tokens.iter().zip(&samples).enumerate() {
            let [actual, expected] =
                [id, sample.id].map(|id| String::from_utf8_lossy(self.tokenizer.get_token_bytes(id)));
            ensure!(id == sample.id, "token {index} is {actual:?}, expected {expected:?}");
        }
        let response = self.format_response(record, samples).await;
        let response = response.with_context(|| format!("the reference does not end after {} tokens", tokens.len()))?;
        let choice = &response["choices"][0];
        let expected_logprobs = choice["logprobs"]["content"].as_array().map_or(&[][..], Vec::as_slice);
        for index in 0..record.logprobs.len().max(expected_logprobs.len()) {
            let [actual, expected] =
                [&record.logprobs[..], expected_logprobs].map(|entries| entries.get(index).unwrap_or_default());
            ensure!(actual == expected, "log-probability {index} is {actual}, expected {expected}");
        }
        for (name, actual, expected) in [
            ("text", &record.text, &choice["message"]["content"]),
            ("finish_reason", &record.finish_reason, &choice["finish_reason"]),
        ] {
            ensure!(actual == expected.as_str().unwrap_or_default(), "{name} is {actual:?}, expected {expected}");
        }
        Ok(())
    }

    async fn tokenize_request(&mut self, record: &Record) -> anyhow::Result<GenerationRequest> {
        tokio::select! {
            Some((request, _)) = self.jobs.recv() => Ok(request),
            Err(error) = post_request(&self.client, record) => Err(error),
        }
    }

    async fn format_response(&mut self, record: &Record, samples: Vec<SampledToken>) -> anyhow::Result<Value> {
        let send_events = async {
            let (request, sender) = self.jobs.recv().await?;
            let has_stop_token = samples.last().is_some_and(|token| request.stop_tokens.contains(&token.id));
            let reason = if has_stop_token { FinishReason::StopToken } else { FinishReason::Length };
            sender.send(GenerationEvent::Started { epoch: 0, cached_tokens: 0 }).await.ok()?;
            for event in samples.into_iter().map(GenerationEvent::Token).chain([GenerationEvent::Finished(reason)]) {
                sender.send(event).await.ok()?;
            }
            Some(())
        };
        // The API closes the channel early at a stop string, so only the response ends the wait.
        let send_and_wait = async {
            send_events.await;
            std::future::pending().await
        };
        tokio::select! {
            response = post_request(&self.client, record) => response,
            response = send_and_wait => response,
        }
    }
}

async fn post_request(client: &ApiClient, record: &Record) -> anyhow::Result<Value> {
    client.post_json("/v1/chat/completions", &record.request).await
}
