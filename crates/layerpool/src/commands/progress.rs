//! Progress bars with the time remaining. Without a terminal, only changes of the summary are printed.

use super::client::ApiClient;
use super::status::format_summary;
use super::terminal::{sanitize_line, write_notice};
use crate::node::models::convert_progress;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use layerpool_api::{ClusterStatus, Progress};
use layerpool_model::ProgressCallback;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

const MAX_BAR_COUNT: usize = 16;
const BAR_TEMPLATE: &str = "  {msg:32!} {bar:24.cyan/blue} {decimal_bytes:>10} of {decimal_total_bytes}, {eta} left";

/// Shows one bar for the local model source and one for each stage that fetches or loads.
#[derive(Default)]
pub struct ProgressDisplay {
    bars: MultiProgress,
    bars_by_label: BTreeMap<String, ProgressBar>,
    printed_lines: Vec<String>,
}

impl ProgressDisplay {
    pub fn show_status(&mut self, status: &ClusterStatus) {
        let warnings = status.warnings.iter().map(|warning| format!("Warning: {}", sanitize_line(warning)));
        let pairing_requests = status
            .pairing_requests
            .iter()
            .map(|name| format!("{} asks to join. Admit it with `layerpool approve CODE`.", sanitize_line(name)));
        let lines: Vec<_> = std::iter::once(format_summary(status)).chain(warnings).chain(pairing_requests).collect();
        for line in lines.iter().filter(|line| !self.printed_lines.contains(line)) {
            self.print_line(line);
        }
        self.printed_lines = lines;

        let stages = status.chains.iter().chain(&status.pending_chains).flat_map(|chain| &chain.stages);
        let stage_progress = stages.filter_map(|stage| Some((stage.node.as_str(), stage.progress.as_ref()?)));
        let local_progress = status.local.progress.iter().map(|progress| ("model", progress));
        let mut old_bars = std::mem::take(&mut self.bars_by_label);
        for (subject, progress) in local_progress.chain(stage_progress).take(MAX_BAR_COUNT) {
            let label = sanitize_line(&format!("{subject}: {}", progress.activity));
            let bar = self.bars_by_label.entry(label.clone());
            let bar = bar.or_insert_with(|| old_bars.remove(&label).unwrap_or_else(|| self.bars.add(build_bar())));
            update_bar(bar, label, progress);
        }
    }

    /// Prints above the bars, on standard error.
    pub fn print_line(&self, line: &str) {
        self.bars.suspend(|| write_notice(format!("{line}\n")));
    }
}

/// Building a status takes time in proportion to the member count, so a large cluster is polled less often.
pub fn get_poll_interval(status: &ClusterStatus) -> Duration {
    Duration::from_millis(250 + 30 * status.members.len() as u64)
}

/// Shows the progress of the node behind `client` on a terminal, after a delay that quick commands never reach.
/// Otherwise it only prints the warnings with `notice_prefix`, which say why this command's committed change waits.
pub async fn follow_remote_progress(client: &ApiClient, notice_prefix: Option<&str>) -> Infallible {
    let (mut display, mut printed_notices) = (ProgressDisplay::default(), BTreeSet::new());
    let mut interval = Duration::from_secs(1);
    loop {
        tokio::time::sleep(interval).await;
        let Ok(mut status) = client.fetch_status().await else { continue };
        interval = get_poll_interval(&status);
        let is_own_notice = |warning: &mut String| notice_prefix.is_some_and(|prefix| warning.starts_with(prefix));
        for notice in status.warnings.extract_if(.., is_own_notice) {
            if printed_notices.insert(notice.clone()) {
                let notice = sanitize_line(&notice);
                display.print_line(&format!("Warning: {notice}. Ctrl-C ends the wait and keeps the change"));
            }
        }
        match console::user_attended_stderr() {
            true => display.show_status(&status),
            false => interval *= 4,
        }
    }
}

/// Runs a blocking operation of the model crate under a bar.
pub fn run_with_progress_bar<T>(operation: impl FnOnce(ProgressCallback) -> T) -> T {
    let bar = build_bar();
    operation(&|progress| {
        let progress = convert_progress(progress);
        update_bar(&bar, progress.activity.clone(), &progress);
    })
}

fn build_bar() -> ProgressBar {
    let style = ProgressStyle::with_template(BAR_TEMPLATE).expect("the template is valid").progress_chars("━╸─");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

fn update_bar(bar: &ProgressBar, label: String, progress: &Progress) {
    bar.update(|state| {
        state.set_len(progress.total_bytes);
        state.set_pos(progress.done_bytes);
    });
    bar.set_message(label);
}
