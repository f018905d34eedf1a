//! The benchmark's results, as JSON and as a Markdown table.

use super::HardwareLimits;
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    ChatRate,
    ChatDecodeRate,
    ChatMedianGap,
    ChatP99Gap,
    ChatFollowUpFirstToken,
    ChatMedianFirstToken,
    ChatP95FirstToken,
    ChatLongestRequest,
    ChatLowestRate,
    ChatPrefillRatio,
    ChatNewTextRatio,
    ChatPromptLength,
    ChatContextLength,
    ChatAnswerLength,
    ChatStopShare,
    DecodeOneRate,
    DecodeAllRate,
    PrefillRate,
    PrefillBusyShare,
    InterferenceP99Gap,
    InterferenceGapRatio,
    InterferenceFirstToken,
    FollowUpFirstToken,
    FollowUpShare,
    LongFirstToken,
    LongDecodeRate,
    StrongAcceptance,
    WeakAcceptance,
    ServerAcceptance,
    DraftedShare,
    MeanUtilization,
    RooflineShare,
    StartTime,
}

impl Measure {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::ChatRate => "chat: tokens/s per session",
            Self::ChatMedianGap => "chat: median gap, s",
            Self::ChatP99Gap => "chat: p99 gap, s",
            Self::ChatFollowUpFirstToken => "chat: median follow-up TTFT, s",
            Self::ChatP95FirstToken => "chat: p95 TTFT, s",
            Self::ChatMedianFirstToken => "chat: median TTFT, s",
            Self::ChatLongestRequest => "chat: slowest request, s",
            Self::ChatLowestRate => "chat: lowest tokens/s of a request",
            Self::ChatContextLength => "chat: mean context of an output token",
            Self::ChatPrefillRatio => "chat: uncached prompt tokens per output token",
            Self::ChatNewTextRatio => "chat: bytes of new messages per output token",
            Self::ChatPromptLength => "chat: mean prompt, tokens",
            Self::DecodeOneRate => "decode, one session: tokens/s",
            Self::DecodeAllRate => "decode, all sessions: tokens/s each",
            Self::PrefillRate => "prefill: tokens/s",
            Self::PrefillBusyShare => "prefill: busiest stage, % of the time",
            Self::InterferenceP99Gap => "beside a prefill: p99 gap, s",
            Self::InterferenceGapRatio => "beside a prefill: p99 gap / usual median",
            Self::InterferenceFirstToken => "beside decoding: TTFT of the prefill, s",
            Self::FollowUpFirstToken => "full context: follow-up TTFT, s",
            Self::FollowUpShare => "full context: follow-up TTFT, % of cold",
            Self::LongFirstToken => "long context: TTFT, s",
            Self::LongDecodeRate => "long context: decode, tokens/s",
            Self::ChatDecodeRate => "chat: tokens/s after the first token",
            Self::ChatAnswerLength => "chat: mean answer, tokens",
            Self::ChatStopShare => "chat: answers that end at the stop token, %",
            Self::StrongAcceptance => "acceptance of the strong drafter",
            Self::WeakAcceptance => "acceptance of the weak drafter",
            Self::ServerAcceptance => "acceptance of the server's drafts",
            Self::DraftedShare => "output tokens from the server's drafts, %",
            Self::MeanUtilization => "mean stage utilization, %",
            Self::RooflineShare => "share of all machines' pooled roofline, %",
            Self::StartTime => "start until serving, s",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub server: String,
    pub round: u64,
    pub measure: Measure,
    pub value: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub samples: Vec<Sample>,
    /// One measurement for each sample of the roofline, in the same order.
    pub hardware: Vec<HardwareLimits>,
}

impl Report {
    /// Also prints the sample, since a benchmark takes long.
    pub fn add_sample(&mut self, server: &str, round: u64, measure: Measure, value: f64) {
        eprintln!("  {}: {value:.4}", measure.get_label());
        self.samples.push(Sample { server: server.to_owned(), round, measure, value });
    }

    /// The value of each round.
    pub fn list_values(&self, server: &str, measure: Measure) -> Vec<f64> {
        let is_selected = |sample: &&Sample| sample.server == server && sample.measure == measure;
        self.samples.iter().filter(is_selected).map(|sample| sample.value).collect()
    }

    /// Each cell lists the rounds. A ratio is the first server's value over the cell's, in the same round.
    pub fn format_table(&self, servers: &[String]) -> String {
        let mut table = format!("| | {} |\n|{}\n", servers.join(" | "), " --- |".repeat(servers.len() + 1));
        for measure in self.samples.iter().map(|sample| sample.measure).collect::<BTreeSet<_>>() {
            let first_values = self.list_values(&servers[0], measure);
            table += &format!("| {} |", measure.get_label());
            for (index, server) in servers.iter().enumerate() {
                let values = self.list_values(server, measure);
                table += &format!(" {}", format_values(values.iter().copied()));
                if index > 0 && !values.is_empty() && !first_values.is_empty() {
                    let ratios = first_values.iter().zip(&values).map(|(first_value, value)| first_value / value);
                    table += &format!("; ratio {}", format_values(ratios));
                }
                table += " |";
            }
            table += "\n";
        }
        table
    }
}

fn format_values(values: impl Iterator<Item = f64>) -> String {
    values.map(format_value).collect::<Vec<_>>().join(", ")
}

/// At least three significant digits.
fn format_value(value: f64) -> String {
    if !value.is_finite() {
        return "none".to_owned();
    }
    let decimal_count = (2.0 - value.abs().log10().floor()).clamp(0.0, 5.0) as usize;
    format!("{value:.decimal_count$}")
}
