//! The benchmark's results, as JSON and as a Markdown table.

use super::HardwareLimits;
use crate::load::Distribution;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    ChatRate,
    ChatMedianGap,
    ChatP99Gap,
    ChatFollowUpFirstToken,
    ChatP95FirstToken,
    ChatPrefillRatio,
    ChatPromptLength,
    DecodeOneRate,
    DecodeAllRate,
    PrefillRate,
    InterferenceP99Gap,
    InterferenceGapRatio,
    InterferenceFirstToken,
    FollowUpFirstToken,
    FollowUpShare,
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
            Self::ChatPrefillRatio => "chat: uncached prompt tokens per output token",
            Self::ChatPromptLength => "chat: mean prompt, tokens",
            Self::DecodeOneRate => "decode, one session: tokens/s",
            Self::DecodeAllRate => "decode, all sessions: tokens/s each",
            Self::PrefillRate => "prefill: tokens/s",
            Self::InterferenceP99Gap => "beside a prefill: p99 gap, s",
            Self::InterferenceGapRatio => "beside a prefill: p99 gap / usual median",
            Self::InterferenceFirstToken => "beside decoding: TTFT of the prefill, s",
            Self::FollowUpFirstToken => "full context: follow-up TTFT, s",
            Self::FollowUpShare => "full context: follow-up TTFT, % of cold",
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
    pub hardware: Option<HardwareLimits>,
    pub roofline: BTreeMap<Measure, f64>,
}

impl Report {
    pub fn summarize_samples(&self, server: &str, measure: Measure) -> Distribution {
        let is_selected = |sample: &&Sample| sample.server == server && sample.measure == measure;
        self.samples.iter().filter(is_selected).map(|sample| sample.value).collect()
    }

    /// Each cell is the median and the range over the rounds. Ratios are the first server's median over the cell's.
    pub fn format_table(&self, servers: &[String]) -> String {
        let mut table = format!("| | {} | roofline |\n|{}\n", servers.join(" | "), " --- |".repeat(servers.len() + 2));
        for measure in self.samples.iter().map(|sample| sample.measure).collect::<BTreeSet<_>>() {
            let first_median = self.summarize_samples(&servers[0], measure).p50;
            table += &format!("| {} |", measure.get_label());
            for (index, server) in servers.iter().enumerate() {
                let values = self.summarize_samples(server, measure);
                table += &format!(" {}", format_value(values.p50));
                if values.count > 1 {
                    table += &format!(" ({} to {})", format_value(values.min), format_value(values.max));
                }
                if index > 0 {
                    table += &format!("; ratio {}", format_value(first_median / values.p50));
                }
                table += " |";
            }
            if let Some(&bound) = self.roofline.get(&measure) {
                table += &format!(" {}; {:.0}% reached", format_value(bound), 100.0 * first_median / bound);
            }
            table += " |\n";
        }
        table
    }
}

/// At least three significant digits.
fn format_value(value: f64) -> String {
    let decimal_count = (2.0 - value.abs().log10().floor()).clamp(0.0, 5.0) as usize;
    format!("{value:.decimal_count$}")
}
