//! `testbed takeover`: what many chats see when a running cluster loses a machine.

use super::{RemoteOptions, durability::wait_until_healthy};
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use layerpool_testbed::durability::{OpenStream, STEP_TIMEOUT, convert_to_answers, create_checked_request};
use layerpool_testbed::load::{RequestRecord, get_unix_time, write_json_lines};
use layerpool_testbed::status::ClusterStatus;
use layerpool_testbed::{Endpoint, wait_until};
use std::{ops::Range, path::PathBuf, time::Duration};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const RATE_WINDOW_SECONDS: f64 = 10.0;
/// No answer ends during a run.
const MAX_ANSWER_TOKENS: usize = 3000;

#[derive(clap::Args)]
pub struct TakeoverOptions {
    /// None of these nodes may be the one that is lost
    #[command(flatten)]
    remote: RemoteOptions,
    /// A shell command that kills a node. Without it, another program must cause the loss once the run says so
    #[arg(long, value_name = "COMMAND")]
    fault_command: Option<String>,
    /// The answers, for `layerpool reference --check`
    #[arg(long = "record", value_name = "FILE")]
    record_path: Option<PathBuf>,
    /// The number of simultaneous answers
    #[arg(long = "streams", value_name = "N", default_value_t = 40)]
    stream_count: usize,
    #[arg(long, value_name = "N", default_value_t = 100)]
    prompt_bytes: usize,
    /// How long all chats run before the loss
    #[arg(long = "before", value_name = "SECONDS", default_value_t = 30.0)]
    before_seconds: f64,
    /// How long they run after it
    #[arg(long = "after", value_name = "SECONDS", default_value_t = 90.0)]
    after_seconds: f64,
}

pub async fn run_takeover(options: TakeoverOptions) -> Result<()> {
    let endpoints = options.remote.resolve_endpoints()?;
    wait_until_healthy(&endpoints).await?;
    let check_standbys = async || {
        let status = endpoints[0].fetch_status().await?;
        ensure!(are_standbys_ready(&status), "{:?}", status.coverage);
        Ok(())
    };
    wait_until("every standby is ready", STEP_TIMEOUT, check_standbys).await?;
    let open_stream = |index: usize| {
        let mut request = create_checked_request(options.prompt_bytes, MAX_ANSWER_TOKENS, rand::random::<u32>() / 2);
        request["user"] = format!("user-{index}").into();
        OpenStream::send_request(&endpoints[index % endpoints.len()], request)
    };
    let mut streams = Vec::from_iter((0..options.stream_count).map(open_stream));
    try_join_all(streams.iter_mut().map(|stream| stream.wait_for_chunks(1))).await?;

    let start_time = get_unix_time();
    let statuses = observe_cluster(&endpoints[0], start_time, options.before_seconds).await;
    let ready_count = statuses.iter().filter(|status| are_standbys_ready(status)).count();
    println!("every standby was ready at {ready_count} of {} readings under load", statuses.len());
    let earlier_counts = fetch_computed_counts(&endpoints).await?;
    match &options.fault_command {
        Some(command) => {
            let status = std::process::Command::new("sh").args(["-c", command]).status()?;
            ensure!(status.success(), "--fault-command ended with {status}");
        }
        None => println!("kill a node now"),
    }
    let loss_time = get_unix_time();
    observe_cluster(&endpoints[0], loss_time, options.after_seconds).await;
    let (counts, end_time) = (fetch_computed_counts(&endpoints).await?, get_unix_time());
    streams.iter().for_each(|stream| stream.client.cancellation.cancel());
    let records = try_join_all(streams.into_iter().map(|stream| stream.record)).await?;

    for (name, period) in [("before", start_time..loss_time), ("after", loss_time..end_time)] {
        let mut gaps = Vec::from_iter(records.iter().map(|record| find_longest_gap(record, &period)));
        gaps.sort_by(f64::total_cmp);
        let (median, longest) = (gaps[gaps.len() / 2], gaps[gaps.len() - 1]);
        println!("{name} the loss, a stream's longest gap was {median:.1} s (median) and at most {longest:.1} s");
        println!("  tokens/s in each {RATE_WINDOW_SECONDS} s: {:.1?}", list_rates(&records, &period));
    }
    println!("{} tokens were computed again, if a given node is the first stage", counts - earlier_counts);
    let failures = Vec::from_iter(records.iter().filter(|record| record.has_failed()).map(|record| &record.outcome));
    ensure!(failures.is_empty(), "{} streams failed: {failures:?}", failures.len());
    ensure!(records.iter().all(|record| record.chains.len() > 1), "a stream did not continue on another chain");
    options.record_path.map_or(Ok(()), |path| write_json_lines(&path, &convert_to_answers(records)))
}

fn are_standbys_ready(status: &ClusterStatus) -> bool {
    !status.coverage.is_empty() && status.coverage.iter().all(|loss| loss.slot_count > 0 && loss.missing_bytes == 0)
}

/// Returns the readings until `seconds` after `start_time`, and prints each change of the chains.
async fn observe_cluster(endpoint: &Endpoint, start_time: f64, seconds: f64) -> Vec<ClusterStatus> {
    let (mut statuses, mut last_text) = (Vec::new(), String::new());
    while get_unix_time() < start_time + seconds {
        if let Ok(status) = endpoint.fetch_status().await {
            let chains = status.chains.iter().chain(&status.pending_chains).map(|chain| {
                let stages = chain.stages.iter().map(|stage| format!("{}={}", stage.node, stage.layer_count));
                format!("{} {}", chain.state, Vec::from_iter(stages).join(","))
            });
            let text = Vec::from_iter(chains).join("; ");
            if text != last_text {
                println!("{:6.1} s: {text}", get_unix_time() - start_time);
            }
            last_text = text;
            statuses.push(status);
        }
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
    statuses
}

async fn fetch_computed_counts(endpoints: &[Endpoint]) -> Result<u64> {
    let statuses = try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await?;
    Ok(statuses.iter().map(|status| status.local.cache.hits.computed_tokens).sum())
}

/// The longest time without a token that ends in `period`, or with it.
fn find_longest_gap(record: &RequestRecord, period: &Range<f64>) -> f64 {
    let times =
        Vec::from_iter(record.chunk_times.iter().copied().filter(|&time| time < period.end).chain([period.end]));
    times.windows(2).filter(|pair| pair[1] >= period.start).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
}

fn list_rates(records: &[RequestRecord], period: &Range<f64>) -> Vec<f64> {
    let compute_rate = |index: u32| {
        let start_time = period.start + f64::from(index) * RATE_WINDOW_SECONDS;
        let window = start_time..start_time + RATE_WINDOW_SECONDS;
        let count_tokens = |record: &RequestRecord| {
            let tokens_per_chunk = record.logprobs.len() as f64 / record.chunk_times.len() as f64;
            tokens_per_chunk * record.chunk_times.iter().filter(|time| window.contains(time)).count() as f64
        };
        records.iter().map(count_tokens).sum::<f64>() / RATE_WINDOW_SECONDS
    };
    (0..((period.end - period.start) / RATE_WINDOW_SECONDS) as u32).map(compute_rate).collect()
}
