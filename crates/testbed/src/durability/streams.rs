//! Streams that run while a scenario disturbs the cluster.

use super::STEP_TIMEOUT;
use crate::Endpoint;
use crate::load::{ChatClient, Outcome, RequestRecord, create_single_turn_request};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::{sync::watch, task::JoinHandle};

pub struct OpenStream {
    pub client: ChatClient,
    pub record: JoinHandle<RequestRecord>,
    chunk_count: watch::Receiver<usize>,
}

impl OpenStream {
    pub fn send_request(endpoint: &Endpoint, request: Value) -> Self {
        let (client, (sender, chunk_count)) = (ChatClient::new(endpoint, STEP_TIMEOUT), watch::channel(0));
        let task_client = client.clone();
        let record = tokio::spawn(async move {
            task_client.observe_request(request, |record| _ = sender.send_replace(record.chunk_times.len())).await
        });
        Self { client, chunk_count, record }
    }

    pub async fn wait_for_chunks(&mut self, count: usize) -> Result<()> {
        self.chunk_count.wait_for(|&received| received >= count).await.map(drop).context("a stream ended early")
    }
}

/// The answer has the log probabilities that `layerpool reference --check` compares.
pub fn create_checked_request(prompt_bytes: usize, max_tokens: usize, seed: u32) -> Value {
    let mut request = create_single_turn_request(prompt_bytes, max_tokens, seed);
    request["logprobs"] = true.into();
    request
}

/// Opens a stream for each of `seeds`, and returns as soon as all have delivered a token.
pub async fn start_streams(endpoint: &Endpoint, seeds: &[u32], max_tokens: usize) -> Result<Vec<OpenStream>> {
    let open_stream =
        |(index, &seed)| OpenStream::send_request(endpoint, create_checked_request(100 + 11 * index, max_tokens, seed));
    let mut streams = Vec::from_iter(seeds.iter().enumerate().map(open_stream));
    futures::future::try_join_all(streams.iter_mut().map(|stream| stream.wait_for_chunks(1))).await?;
    Ok(streams)
}

/// Fails unless every stream completes, and was still open at `open_time`.
pub async fn complete_streams(streams: Vec<OpenStream>, open_time: f64) -> Result<Vec<RequestRecord>> {
    let records = futures::future::try_join_all(streams.into_iter().map(|stream| stream.record)).await?;
    for record in &records {
        ensure!(record.outcome == Outcome::Completed, "a stream ended with {:?}", record.outcome);
        ensure!(record.end_time > open_time, "a stream ended too early; raise --answer-tokens");
    }
    Ok(records)
}

pub fn describe_resumption(records: &[RequestRecord], return_time: f64) -> String {
    let delays = Vec::from_iter(records.iter().filter_map(|record| record.measure_resumption(return_time)));
    format!("{} of {} streams continued, {delays:.2?} s after the stage was back", delays.len(), records.len())
}

/// The output of an unfinished stream becomes the answer to the same request with a lower `max_tokens`.
pub fn convert_to_answers(mut records: Vec<RequestRecord>) -> Vec<RequestRecord> {
    records.retain(|record| !record.logprobs.is_empty());
    for record in records.iter_mut().filter(|record| record.finish_reason.is_none()) {
        (record.request["max_tokens"], record.finish_reason) = (record.logprobs.len().into(), Some("length".into()));
    }
    records
}
