//! `simulate-chain` runs the product's planner, scheduler and job queues in virtual time, with calculated costs in
//! place of the engine and the network. See `journal/chain-simulation.md`.
#![cfg(target_os = "linux")]

mod cost;
mod drafter;
mod drift;
mod exchange;
mod layout;
mod loads;
mod ring;
mod stage;
#[cfg(test)]
mod tests;
mod traffic;

use anyhow::Result;
use clap::Parser;
use layerpool_testbed::load::{LoadSummary, RequestRecord, ScheduleOptions};
use layerpool_types::TrafficTotals;
use layout::{Layout, LayoutOptions};
use loads::{simulate_crowd, simulate_overload};
use rayon::prelude::*;
use ring::StepTimes;
use stage::BusyTimes;
use traffic::{RunResult, simulate_burst, simulate_chat, simulate_histories};

/// (prompt tokens, answer tokens) of the requests that measure decode alone.
const DECODE_LENGTHS: (usize, usize) = (32, 200);
/// The same for `--burst`.
const BURST_LENGTHS: (usize, usize) = (120, 100);

/// Predicts a chain's speed on a fleet. A figure without a seed is the mean over the seeds
#[derive(Parser)]
pub struct Options {
    #[command(flatten)]
    layout: LayoutOptions,
    #[command(flatten)]
    schedule: ScheduleOptions,
    /// The first seed. It gives the same turns as in `testbed measure`
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long = "seeds", value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// The lengths of prompts that run alone
    #[arg(long, value_name = "TOKENS,...", value_delimiter = ',', default_value = "50,4096")]
    prefill_tokens: Vec<usize>,
    /// Skip decode alone and prompts alone
    #[arg(long = "chat-only")]
    is_chat_only: bool,
    /// Simulate this many short chats, in place of all other loads
    #[arg(long = "short-chats", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    short_chat_count: Option<u16>,
    /// Prompts of 4,000 tokens that arrive beside them
    #[arg(long = "pastes", value_name = "N", requires = "short_chat_count", default_value_t = 0)]
    paste_count: u16,
    /// Simulate this many short chats that start together, in place of all other loads
    #[arg(long = "burst", value_name = "N", conflicts_with_all = ["short_chat_count", "load_percent"], value_parser = clap::value_parser!(u16).range(1..))]
    burst_count: Option<u16>,
    /// Simulate short chats that arrive at this percentage of the capacity, in place of all other loads
    #[arg(long = "overload", value_name = "PERCENT", conflicts_with = "short_chat_count", value_parser = clap::value_parser!(u16).range(1..))]
    load_percent: Option<u16>,
    /// Their clients cancel after this multiple of the latency at the capacity
    #[arg(long, value_name = "N", requires = "load_percent", default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..))]
    timeout_factor: u16,
}

impl Options {
    fn print_seeds(&self, describe_run: impl Fn(u64) -> Result<String> + Sync) -> Result<()> {
        let seeds = (self.seed..self.seed + self.seed_count).into_par_iter();
        let lines = seeds.map(|seed| Ok(format!("seed {seed}: {}\n", describe_run(seed)?)));
        print!("{}", lines.collect::<Result<String>>()?);
        Ok(())
    }

    fn run_seeds(&self, simulate_run: impl Fn(u64) -> Result<RunResult> + Sync) -> Result<Runs> {
        let summarize_run = |run: RunResult| (LoadSummary::from_records(&run.records, 1), run);
        let seeds = (self.seed..self.seed + self.seed_count).into_par_iter();
        Ok(Runs(seeds.map(|seed| simulate_run(seed).map(summarize_run)).collect::<Result<_>>()?))
    }
}

struct Runs(Vec<(LoadSummary, RunResult)>);

impl Runs {
    fn sum_traffic(&self) -> TrafficTotals {
        self.0
            .iter()
            .fold(TrafficTotals::default(), |sum, (_, run)| sum.combine_fields(run.traffic, u64::saturating_add))
    }

    fn compute_mean(&self, get_value: impl Fn(&LoadSummary, &RunResult) -> f64) -> f64 {
        self.0.iter().map(|(summary, run)| get_value(summary, run)).sum::<f64>() / self.0.len() as f64
    }
}

fn print_chat(layout: &Layout, runs: &Runs) {
    for (index, (host, stage)) in layout.hosts.iter().zip(&layout.chain.stages).enumerate() {
        let busy_percent = runs.compute_mean(|_, run| 100.0 * run.busy_fractions[index]);
        let share = if stage.share.is_whole() { String::new() } else { format!("{} of ", stage.share) };
        println!("stage {}: {share}{} layers, {busy_percent:.0}% busy in chat", host.name, stage.layer_count);
    }
    if let Some(draft) = &layout.draft {
        let busy_percent = runs.compute_mean(|_, run| 100.0 * run.busy_fractions[draft.stage_index]);
        println!("drafter {}: {} pages, {busy_percent:.0}% busy in chat", draft.host.name, draft.page_count);
    }
    let compute_percent = |get_seconds: fn(&BusyTimes) -> f64| {
        let stage_count = layout.hosts.len();
        let sum_fractions =
            |run: &RunResult| run.busy_times[..stage_count].iter().map(get_seconds).sum::<f64>() / run.seconds;
        100.0 * runs.compute_mean(|_, run| sum_fractions(run)) / stage_count as f64
    };
    println!(
        "mean stage: needed works {:.0}%, accepted {:.0}%, dropped {:.0}%, background {:.0}%, in all {:.0}%",
        compute_percent(|times| times.foreground - times.accepted - times.dropped),
        compute_percent(|times| times.accepted),
        compute_percent(|times| times.dropped),
        compute_percent(|times| times.background),
        compute_percent(BusyTimes::compute_total),
    );
    let compute_seconds = |get_seconds: fn(&RequestRecord) -> f64| {
        runs.compute_mean(|_, run| run.records.iter().map(get_seconds).sum::<f64>() / run.records.len() as f64)
    };
    println!(
        "mean request: {:.2} s until the first token, {:.2} s after it",
        compute_seconds(|record| record.get_time_to_first_token().unwrap_or(0.0)),
        compute_seconds(|record| record.list_gaps().sum()),
    );
    let compute_milliseconds = |get_seconds: fn(&StepTimes) -> f64| {
        runs.compute_mean(|_, run| 1e3 * get_seconds(&run.step_times) / f64::from(run.step_times.step_count))
    };
    println!(
        "mean step: {:.0} ms computing, {:.0} ms queueing, {:.0} ms on links and in exchanges",
        compute_milliseconds(|times| times.compute),
        compute_milliseconds(|times| times.queue),
        compute_milliseconds(|times| times.round_trip - times.compute - times.queue),
    );
    let get_seconds = |record: &RequestRecord| record.end_time - record.start_time;
    println!(
        "chat: {:.3} tokens/s per session; gap p50 {:.0} ms, p99 {:.0} ms; first token p50 {:.2} s, p95 {:.2} s; \
         slowest request {:.1} s",
        runs.compute_mean(|summary, _| summary.tokens_per_session_second),
        runs.compute_mean(|summary, _| 1e3 * summary.gap_seconds.p50),
        runs.compute_mean(|summary, _| 1e3 * summary.gap_seconds.p99),
        runs.compute_mean(|summary, _| summary.first_token_seconds.p50),
        runs.compute_mean(|summary, _| summary.first_token_seconds.p95),
        runs.compute_mean(|_, run| run.records.iter().map(get_seconds).fold(0.0, f64::max)),
    );
    let traffic = runs.sum_traffic();
    println!("planner: {:.3} tokens/s per session for {traffic:?}", layout.predict_tokens_per_second(traffic));
}

pub fn print_predictions(options: &Options) -> Result<()> {
    let layout = options.layout.plan_layout()?;
    if let Some(chat_count) = options.short_chat_count {
        return options.print_seeds(|seed| {
            let run = simulate_crowd(&layout, chat_count.into(), options.paste_count.into(), seed)?;
            let [median, tail] = [50, 95].map(|percent| run.chat_seconds[run.chat_seconds.len() * percent / 100]);
            Ok(format!(
                "{:.1} tokens/s; {} refused; first token p50 {median:.2} s, p95 {tail:.2} s; of the pastes {:.1?} s",
                run.tokens_per_second, run.refusal_count, run.paste_seconds
            ))
        });
    }
    if let Some(chat_count) = options.burst_count {
        return options.print_seeds(|seed| {
            let run = simulate_burst(&layout, chat_count.into(), BURST_LENGTHS, seed)?;
            let LoadSummary { gap_seconds, first_token_seconds, .. } = LoadSummary::from_records(&run.records, 1);
            Ok(format!(
                "{:.1} tokens/s at the median gap; first token p50 {:.2} s, p95 {:.2} s; all ended after {:.1} s",
                f64::from(chat_count) / gap_seconds.p50,
                first_token_seconds.p50,
                first_token_seconds.p95,
                run.seconds
            ))
        });
    }
    if let Some(percent) = options.load_percent {
        return options.print_seeds(|seed| {
            let run = simulate_overload(&layout, f64::from(percent) / 100.0, options.timeout_factor.into(), seed)?;
            let [goodput, refused, abandoned] = [run.goodput, run.refused, run.abandoned].map(|part| 100.0 * part);
            Ok(format!("of the capacity, {goodput:.0}% completed, {refused:.0}% refused, {abandoned:.0}% cancelled"))
        });
    }
    print_chat(&layout, &options.run_seeds(|seed| simulate_chat(&layout, &options.schedule, seed))?);
    if options.is_chat_only {
        return Ok(());
    }
    let runs = options.run_seeds(|seed| simulate_histories(&layout, &options.schedule, seed))?;
    println!(
        "histories: {:.1} s, first token p50 {:.1} s; mean stage {:.0}% busy; at most {:.0} prompt rows in a stage",
        runs.compute_mean(|_, run| run.seconds),
        runs.compute_mean(|summary, _| summary.first_token_seconds.p50),
        runs.compute_mean(|_, run| 100.0 * run.busy_fractions.iter().sum::<f64>() / run.busy_fractions.len() as f64),
        runs.compute_mean(|_, run| run.peak_buffered_rows as f64),
    );
    for session_count in [1, layout.chain.slot_count] {
        let runs = options.run_seeds(|seed| simulate_burst(&layout, session_count, DECODE_LENGTHS, seed))?;
        let rate = runs.compute_mean(|summary, run| {
            summary.gap_seconds.count as f64 / run.records.iter().flat_map(RequestRecord::list_gaps).sum::<f64>()
        });
        println!("decode, {session_count} in flight: {rate:.2} tokens/s per session");
    }
    for &token_count in &options.prefill_tokens {
        let runs = options.run_seeds(|seed| simulate_burst(&layout, 1, (token_count, 1), seed))?;
        let seconds = runs.compute_mean(|summary, _| summary.first_token_seconds.max);
        println!(
            "prefill of {token_count} tokens: {seconds:.2} s (planner: {:.2})",
            layout.predict_first_token_seconds(token_count)
        );
    }
    Ok(())
}
