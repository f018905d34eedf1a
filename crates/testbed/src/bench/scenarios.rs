//! The benchmark's workloads. They use only the OpenAI protocol, so they run against any server.

use super::{FAST_LINK_BITS_PER_SECOND, Measure, StageTimes};
use crate::Endpoint;
use crate::load::{
    ChatClient, ChatScript, ConversationLoad, Distribution, LoadSummary, Prose, RequestRecord, ScheduleOptions,
    TurnSchedule, create_message, create_single_turn_request,
};
use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use futures::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

const SHORT_PROMPT_BYTES: usize = 16;
/// What the template of the synthetic models adds to a prompt of one message, about.
const TEMPLATE_TOKENS: usize = 20;
/// Each decoding session delivers this many tokens before the long prefill starts.
const UNDISTURBED_TOKENS: usize = 32;
/// The share of the context that the first turn of the follow-up scenario fills.
const FOLLOW_UP_CONTEXT_SHARE: f64 = 0.92;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Multi-turn chat traffic with short messages, for scaled-down models
    Chat,
    /// Decode alone, one session
    DecodeOne,
    /// Decode alone, one session for each user
    DecodeAll,
    /// Prefill of one long prompt
    Prefill,
    /// Gaps of the other sessions while one prefills a long prompt
    Interference,
    /// Time to first token of a follow-up turn in a nearly full context
    FollowUp,
    /// Chat traffic of real lengths: the main number and its guards
    RealChat,
    /// Prefill of one long prompt, and then decode at that context
    LongContext,
}

impl Scenario {
    /// The scenarios that suit a scaled-down model.
    pub const SCALED: [Self; 6] =
        [Self::Chat, Self::DecodeOne, Self::DecodeAll, Self::Prefill, Self::Interference, Self::FollowUp];

    /// The generator of this scenario's requests.
    pub fn create_random(self, seed: u64) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(self as u64);
        random
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioOptions {
    /// The number of users, each with one request in flight
    #[arg(long = "users", value_name = "N", default_value_t = 6, value_parser = parse_count())]
    pub user_count: usize,
    /// The timed output tokens of the chat scenario, which the users share equally
    #[arg(long = "tokens", value_name = "N", default_value_t = 1200, value_parser = parse_count())]
    pub chat_tokens: usize,
    /// Fail after this time without an event on a stream
    #[arg(long = "event-timeout", value_name = "SECONDS", default_value_t = 900)]
    pub event_timeout_seconds: u64,
    /// The output length of each session in the decode scenarios
    #[arg(long, value_name = "TOKENS", default_value_t = 128)]
    pub decode_tokens: usize,
    /// The length of the long prompt
    #[arg(long, value_name = "TOKENS", default_value_t = 2048)]
    pub prefill_tokens: usize,
    /// Converts prompt lengths into text: 1 for synthetic models, about 5 for real ones
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    pub bytes_per_token: f64,
    /// Start timing at once, while a new cluster still makes its backup copies of shards
    #[arg(long = "during-backups")]
    pub overlaps_backups: bool,
    /// For a real model: real-chat sends English with excerpts of these files, and answers end at the stop token
    #[arg(long = "documents", value_name = "FILE", num_args = 1..)]
    pub document_paths: Vec<PathBuf>,
    /// The temperature of those answers
    #[arg(long, default_value_t = 0.6, requires = "document_paths")]
    pub temperature: f64,
    #[command(flatten)]
    pub schedule: ScheduleOptions,
}

fn parse_count() -> RangedU64ValueParser<usize> {
    (1..=1_000_000).into()
}

type Measurements = (Vec<(Measure, f64)>, Vec<RequestRecord>);

pub struct ScenarioResult {
    pub values: Vec<(Measure, f64)>,
    /// Every timed request.
    pub records: Vec<RequestRecord>,
    /// The requests that kept the load constant until the last timed one had ended.
    pub untimed_records: Vec<RequestRecord>,
    /// Where the stages spent their time, as indented lines.
    pub stage_description: String,
}

/// A server under test.
pub struct ScenarioTarget<'a> {
    /// Session `i` uses `endpoints[i % endpoints.len()]`.
    pub endpoints: &'a [Endpoint],
    /// Whether the endpoints are layerpool nodes, whose status has stage counters.
    pub has_stage_counters: bool,
    pub options: &'a ScenarioOptions,
    pub context_tokens: u32,
    /// Servers that get equal seeds get equal requests.
    pub seed: u64,
}

impl ScenarioTarget<'_> {
    /// Waits until the nodes on fast links have made their backup copies.
    pub async fn wait_for_backups(&self) -> Result<()> {
        if !self.has_stage_counters || self.options.overlaps_backups {
            return Ok(());
        }
        super::wait_for_backups(self.endpoints, FAST_LINK_BITS_PER_SECOND, self.get_event_timeout()).await
    }

    /// Fails if a request failed.
    pub async fn run_scenario(&self, scenario: Scenario) -> Result<ScenarioResult> {
        let random = scenario.create_random(self.seed);
        let start_times = self.fetch_stage_times().await?;
        let mut runner = ScenarioRunner { target: self, random, start_times, untimed_records: Vec::new() };
        let (mut values, records) = match scenario {
            Scenario::Chat => runner.measure_chat().await?,
            Scenario::DecodeOne => runner.measure_decode(Measure::DecodeOneRate, 1).await,
            Scenario::DecodeAll => runner.measure_decode(Measure::DecodeAllRate, self.options.user_count).await,
            Scenario::Prefill => runner.measure_prefill().await?,
            Scenario::Interference => runner.measure_interference().await?,
            Scenario::FollowUp => runner.measure_follow_up().await?,
            Scenario::RealChat => runner.measure_real_chat().await?,
            Scenario::LongContext => runner.measure_long_context().await?,
        };
        let failure = records.iter().find(|record| record.has_failed()).map(|record| &record.outcome);
        ensure!(failure.is_none(), "a request of the scenario {scenario:?} ended with {failure:?}");
        let end_times = self.fetch_stage_times().await?;
        if scenario == Scenario::Prefill {
            // Fetching the counters takes time too, so the request's own duration is the denominator.
            let seconds = records[0].end_time - records[0].start_time;
            let busy_seconds = end_times.find_longest_busy_seconds(&runner.start_times);
            values.extend(busy_seconds.map(|busy_seconds| (Measure::PrefillBusyShare, 100.0 * busy_seconds / seconds)));
        }
        if matches!(scenario, Scenario::RealChat | Scenario::DecodeAll) {
            values.extend(end_times.summarize_interval(&runner.start_times));
        }
        let stage_description = end_times.describe_interval(&runner.start_times);
        Ok(ScenarioResult { values, records, untimed_records: runner.untimed_records, stage_description })
    }

    async fn fetch_stage_times(&self) -> Result<StageTimes> {
        StageTimes::fetch_from_endpoints(if self.has_stage_counters { self.endpoints } else { &[] }).await
    }

    fn get_event_timeout(&self) -> Duration {
        Duration::from_secs(self.options.event_timeout_seconds)
    }
}

struct ScenarioRunner<'a> {
    target: &'a ScenarioTarget<'a>,
    random: ChaCha8Rng,
    /// The counters at the start of the timed part.
    start_times: StageTimes,
    untimed_records: Vec<RequestRecord>,
}

impl ScenarioRunner<'_> {
    async fn measure_chat(&mut self) -> Result<Measurements> {
        let ScenarioTarget { endpoints, options, context_tokens, .. } = *self.target;
        let script = ChatScript::draw_script(&mut self.random, options.user_count, context_tokens, options.chat_tokens);
        let opened_script = script.open_conversations(endpoints, self.target.get_event_timeout()).await?;
        self.start_times = self.target.fetch_stage_times().await?;
        let records = opened_script.run_timed_turns().await?;
        let mut values = summarize_chat(&records);
        values.push((Measure::ChatNewTextRatio, script.compute_prefill_ratio()));
        Ok((values, records))
    }

    async fn measure_real_chat(&mut self) -> Result<Measurements> {
        let ScenarioTarget { endpoints, options, context_tokens, .. } = *self.target;
        let (random, event_timeout) = (&mut self.random, self.target.get_event_timeout());
        let schedule = TurnSchedule::draw_schedule(random, &options.schedule, options.user_count, context_tokens);
        let mut load = ConversationLoad::new(random, schedule, &options.schedule, endpoints, event_timeout);
        if !options.document_paths.is_empty() {
            load.set_prose(Prose::read_documents(&options.document_paths)?, options.temperature);
        }
        let start = Instant::now();
        load.send_histories().await?;
        eprintln!("  the histories took {:.1} s", start.elapsed().as_secs_f64());
        self.start_times = self.target.fetch_stage_times().await?;
        let (records, untimed_records) = load.run_timed_turns().await?;
        self.untimed_records = untimed_records;
        Ok((summarize_chat(&records), records))
    }

    async fn measure_long_context(&mut self) -> Result<Measurements> {
        let mut request =
            self.create_long_request(self.target.options.prefill_tokens, self.target.options.decode_tokens);
        request["logprobs"] = true.into();
        let (record, seconds) = self.time_first_token(0, request).await?;
        let rate = record.list_gaps().count() as f64 * record.get_tokens_per_chunk() / record.list_gaps().sum::<f64>();
        Ok((vec![(Measure::LongFirstToken, seconds), (Measure::LongDecodeRate, rate)], vec![record]))
    }

    /// Measures over the time in which every session has its first token and none has its last.
    async fn measure_decode(&mut self, measure: Measure, session_count: usize) -> Measurements {
        let requests: Vec<_> =
            (0..session_count).map(|_| self.create_short_request(self.target.options.decode_tokens)).collect();
        let run_session = async |(index, request)| self.create_client(index).record_request(request).await;
        let records = join_all(requests.into_iter().enumerate().map(run_session)).await;
        let start = records.iter().filter_map(|record| record.chunk_times.first().copied()).fold(0.0, f64::max);
        let end = records.iter().filter_map(|record| record.chunk_times.last().copied()).fold(f64::INFINITY, f64::min);
        let count_tokens = |record: &RequestRecord| {
            record.chunk_times.iter().filter(|&&time| start < time && time <= end).count() as f64
                * record.get_tokens_per_chunk()
        };
        let rate = records.iter().map(count_tokens).sum::<f64>() / (end - start) / session_count as f64;
        (vec![(measure, rate)], records)
    }

    async fn measure_prefill(&mut self) -> Result<Measurements> {
        let request = self.create_long_request(self.target.options.prefill_tokens, 1);
        let (record, seconds) = self.time_first_token(0, request).await?;
        let usage = record.usage.context("the response has no usage")?;
        Ok((vec![(Measure::PrefillRate, (usage.prompt_tokens - usage.cached_tokens) as f64 / seconds)], vec![record]))
    }

    async fn measure_interference(&mut self) -> Result<Measurements> {
        let decoder_count = self.target.options.user_count.saturating_sub(1);
        let max_tokens = (self.target.context_tokens as usize).saturating_sub(SHORT_PROMPT_BYTES + 8 * TEMPLATE_TOKENS);
        let decoders: Vec<_> = (0..decoder_count)
            .map(|index| (self.create_client(index), self.create_short_request(max_tokens)))
            .collect();
        let long_request = self.create_long_request(self.target.options.prefill_tokens, 1);
        // Each decoder adds a permit when it has its undisturbed tokens, or has ended.
        let ready_decoders = Semaphore::new(0);
        let run_decoder = async |(client, request): &(ChatClient, Value)| {
            let count_token = |record: &RequestRecord| {
                ready_decoders.add_permits((record.chunk_times.len() == UNDISTURBED_TOKENS).into())
            };
            let record = client.observe_request(request.clone(), count_token).await;
            ready_decoders.add_permits(1);
            record
        };
        let run_prefill = async {
            let _permits = ready_decoders.acquire_many(decoder_count as u32).await;
            let result = self.time_first_token(decoder_count, long_request).await;
            decoders.iter().for_each(|(client, _)| client.cancellation.cancel());
            result
        };
        let (mut records, prefill) = tokio::join!(join_all(decoders.iter().map(run_decoder)), run_prefill);
        let (prefill, prefill_seconds) = prefill?;
        // The gap that was still open at the cancellation counts too, or a complete stall would go unseen.
        let list_gaps = |record: &RequestRecord| {
            let ends = record.chunk_times.iter().skip(1).chain([&record.end_time]);
            record.chunk_times.iter().zip(ends).map(|(start, end)| (*end, end - start)).collect::<Vec<_>>()
        };
        let (usual, disturbed): (Vec<_>, Vec<_>) =
            records.iter().flat_map(list_gaps).partition(|gap| gap.0 < prefill.start_time);
        let [usual, disturbed] = [usual, disturbed].map(|gaps| gaps.iter().map(|gap| gap.1).collect::<Distribution>());
        records.push(prefill);
        let values = vec![
            (Measure::InterferenceP99Gap, disturbed.p99),
            (Measure::InterferenceGapRatio, disturbed.p99 / usual.p50),
            (Measure::InterferenceFirstToken, prefill_seconds),
        ];
        Ok((values, records))
    }

    async fn measure_follow_up(&mut self) -> Result<Measurements> {
        let usable_tokens = f64::from(self.target.context_tokens) - (4 * TEMPLATE_TOKENS) as f64;
        let mut request = self.create_long_request((usable_tokens * FOLLOW_UP_CONTEXT_SHARE) as usize, 8);
        let (cold, cold_seconds) = self.time_first_token(0, request.clone()).await?;
        let turn = [create_message("assistant", &cold.text), create_message("user", "please make that shorter.")];
        request["messages"].as_array_mut().expect("a request has messages").extend(turn);
        let (warm, warm_seconds) = self.time_first_token(0, request).await?;
        let values = vec![
            (Measure::FollowUpFirstToken, warm_seconds),
            (Measure::FollowUpShare, 100.0 * warm_seconds / cold_seconds),
        ];
        Ok((values, vec![cold, warm]))
    }

    async fn time_first_token(&self, session_index: usize, request: Value) -> Result<(RequestRecord, f64)> {
        let record = self.create_client(session_index).complete_request(request).await?;
        // A token need not produce text.
        let seconds = record.get_time_to_first_token().unwrap_or(record.end_time - record.start_time);
        Ok((record, seconds))
    }

    fn create_client(&self, session_index: usize) -> ChatClient {
        let endpoint = &self.target.endpoints[session_index % self.target.endpoints.len()];
        ChatClient::new(endpoint, self.target.get_event_timeout())
    }

    fn create_short_request(&mut self, max_tokens: usize) -> Value {
        create_single_turn_request(SHORT_PROMPT_BYTES, max_tokens, self.random.random::<u32>() >> 1)
    }

    fn create_long_request(&mut self, prompt_tokens: usize, max_tokens: usize) -> Value {
        let byte_count = prompt_tokens.saturating_sub(TEMPLATE_TOKENS) as f64 * self.target.options.bytes_per_token;
        create_single_turn_request(byte_count as usize, max_tokens, self.random.random::<u32>() >> 1)
    }
}

/// The chat scenarios keep all users in flight, so every request-second counts.
/// An answer that misses its stop token repeats itself, and is fast with drafts. Each rate and latency is therefore the
/// worse of those with and without such answers.
fn summarize_chat(all_records: &[RequestRecord]) -> Vec<(Measure, f64)> {
    let records = Vec::from_iter(all_records.iter().filter(|record| !record.has_missed_stop_token()).cloned());
    let select_value = |((measure, value), (_, value_of_all)): ((Measure, f64), (Measure, f64))| match measure {
        Measure::ChatRate | Measure::ChatDecodeRate | Measure::ChatLowestRate => (measure, value.min(value_of_all)),
        Measure::ChatAnswerLength
        | Measure::ChatPrefillRatio
        | Measure::ChatPromptLength
        | Measure::ChatContextLength => (measure, value),
        Measure::ChatStopShare => (measure, value_of_all),
        _ => (measure, value.max(value_of_all)),
    };
    measure_chat(&records).into_iter().zip(measure_chat(all_records)).map(select_value).collect()
}

fn measure_chat(records: &[RequestRecord]) -> Vec<(Measure, f64)> {
    let summary = LoadSummary::from_records(records, 1);
    let requests = records.iter().filter_map(|record| Some((record.usage?, record.end_time - record.start_time)));
    let rates = requests.clone().map(|(usage, seconds)| usage.completion_tokens as f64 / seconds);
    let contexts = requests
        .clone()
        .map(|(usage, _)| usage.completion_tokens * (usage.prompt_tokens + usage.completion_tokens / 2));
    let (output_tokens, answer_count) = (summary.output_tokens as f64, records.len() as f64);
    let decode_seconds = records.iter().filter_map(|record| Some(record.end_time - record.chunk_times.first()?));
    let stop_count = records.iter().filter(|record| record.finish_reason.as_deref() == Some("stop")).count();
    vec![
        (Measure::ChatRate, summary.tokens_per_session_second),
        (Measure::ChatDecodeRate, (output_tokens - answer_count) / decode_seconds.sum::<f64>()),
        (Measure::ChatAnswerLength, output_tokens / answer_count),
        (Measure::ChatStopShare, 100.0 * stop_count as f64 / answer_count),
        (Measure::ChatMedianGap, summary.gap_seconds.p50),
        (Measure::ChatP99Gap, summary.gap_seconds.p99),
        (Measure::ChatFollowUpFirstToken, summary.follow_up_first_token_seconds.p50),
        (Measure::ChatMedianFirstToken, summary.first_token_seconds.p50),
        (Measure::ChatP95FirstToken, summary.first_token_seconds.p95),
        (Measure::ChatLongestRequest, requests.map(|(_, seconds)| seconds).fold(0.0, f64::max)),
        (Measure::ChatLowestRate, rates.fold(f64::INFINITY, f64::min)),
        (Measure::ChatPrefillRatio, summary.get_uncached_tokens_per_output_token()),
        (Measure::ChatPromptLength, summary.prompt_tokens as f64 / summary.completed_count as f64),
        (Measure::ChatContextLength, contexts.sum::<u64>() as f64 / summary.output_tokens as f64),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Outcome, Usage};

    #[test]
    fn answer_without_a_stop_token_counts_only_where_it_is_slow() {
        let build_record = |finish_reason: &str, gap_seconds: f64| RequestRecord {
            request: serde_json::json!({"ignore_eos": false}),
            end_time: 10.0 * gap_seconds,
            outcome: Outcome::Completed,
            chunk_times: (1..=10).map(|index| f64::from(index) * gap_seconds).collect(),
            finish_reason: Some(finish_reason.into()),
            usage: Some(Usage { prompt_tokens: 10, completion_tokens: 10, cached_tokens: 0 }),
            ..Default::default()
        };
        for (gap_seconds, expected) in [(0.25, [1.0, 1.0]), (3.0, [0.5, 3.0])] {
            let values = summarize_chat(&[build_record("stop", 1.0), build_record("length", gap_seconds)]);
            let find_value = |measure| values.iter().find(|(other, _)| *other == measure).unwrap().1;
            assert_eq!([Measure::ChatDecodeRate, Measure::ChatP99Gap].map(find_value), expected);
        }
    }
}
