//! The part of `layerpool status` that shows where a token's time goes.

use super::terminal::{format_table, sanitize_line};
use console::style;
use layerpool_api::{ChainSpeed, FirstTokenTimes, SpeedReport, StageSpeed};

const BAR_LENGTH: f32 = 24.0;
/// Each part's heading, with the character of its bar.
const PARTS: [(&str, char); 4] = [("COMPUTING", '#'), ("QUEUEING", '.'), ("LINKS", '~'), ("DISK", 'o')];

pub fn format_speed(report: &SpeedReport) -> String {
    let mut text = String::from_iter(report.chains.iter().map(format_chain));
    if let Some(FirstTokenTimes { request_count, median_seconds, max_seconds }) = report.first_tokens {
        let [median, slowest] = [median_seconds, max_seconds].map(format_time);
        text += &format!("\nFirst token: median {median}, slowest {slowest} (requests: {request_count})\n");
    }
    text.extend(report.advice.iter().map(|advice| format!("Best change: {}\n", sanitize_line(advice))));
    text
}

fn format_chain(chain: &ChainSpeed) -> String {
    let list_parts =
        |stage: &StageSpeed| [stage.compute_seconds, stage.queue_seconds, stage.link_seconds, stage.disk_seconds];
    let max_seconds = chain.stages.iter().map(|stage| list_parts(stage).iter().sum()).fold(f32::EPSILON, f32::max);
    let build_row = |stage: &StageSpeed| {
        let draw_part = |(seconds, (_, character)): (f32, (&str, char))| {
            std::iter::repeat_n(character, (BAR_LENGTH * seconds / max_seconds).round() as usize)
        };
        let [compute, queue, link, disk] = list_parts(stage).map(format_time);
        [
            stage.node.clone(),
            compute,
            queue,
            link,
            disk,
            list_parts(stage).into_iter().zip(PARTS).flat_map(draw_part).collect(),
        ]
    };
    let [compute, queue, link, disk] = PARTS.map(|(name, character)| format!("{name} {character}"));
    let heading = ["MACHINE".to_owned(), compute, queue, link, disk, String::new()];
    let rows = Vec::from_iter(std::iter::once(heading).chain(chain.stages.iter().map(build_row)));
    let limit = chain.compute_limit_percent().map(|percent| format!(", {percent:.0}% of the hardware's limit"));
    let title = format!(
        "A token takes {}: {:.1} tokens/s in all{}",
        format_time(chain.token_seconds),
        chain.tokens_per_second,
        limit.unwrap_or_default()
    );
    format!("\n{}\n{}", style(title).bold(), format_table(&rows))
}

fn format_time(seconds: f32) -> String {
    if seconds < 1.0 { format!("{:.1} ms", seconds * 1e3) } else { format!("{seconds:.1} s") }
}
