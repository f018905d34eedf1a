//! Terminal output, in which text from other machines and from models stays text.

use std::io::{ErrorKind, Write};
use std::sync::OnceLock;

/// The first failure of `write_output`.
static OUTPUT_ERROR: OnceLock<std::io::Error> = OnceLock::new();

/// Replaces control characters other than line feeds and tabs, so that no text can carry an escape sequence.
pub fn sanitize_text(text: &str) -> String {
    let is_unsafe = |character: char| character.is_control() && !matches!(character, '\n' | '\t');
    text.replace('\r', "").replace(is_unsafe, "\u{fffd}")
}

/// As `sanitize_text`, on one line.
pub fn sanitize_line(text: &str) -> String {
    sanitize_text(text).replace(['\n', '\t'], " ")
}

/// Writes to standard output at once. A reader that has exited, as `head` does, is not an error.
/// `check_output` reports any other failure.
pub fn write_output(text: &str) {
    record_output_result(std::io::stdout().write_all(text.as_bytes()));
}

/// Flushes standard output after a write that returned `result`, and keeps a failure for `check_output`.
pub fn record_output_result(result: std::io::Result<()>) {
    if let Err(error) = result.and_then(|()| std::io::stdout().flush())
        && error.kind() != ErrorKind::BrokenPipe
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Fails if `write_output` has lost any text.
pub fn check_output() -> anyhow::Result<()> {
    OUTPUT_ERROR.get().map_or(Ok(()), |error| Err(anyhow::anyhow!("cannot write to standard output: {error}")))
}

/// Writes to standard error. Unlike `eprint!`, it does not end the process when the log's disk is full.
pub fn write_notice(text: impl std::fmt::Display) {
    let _ = write!(std::io::stderr(), "{text}");
}

pub fn format_layers(
    first_layer: u32,
    layer_count: u32,
    share: layerpool_types::Share,
    has_prediction_layer: bool,
) -> String {
    let suffix = if has_prediction_layer { "+prediction" } else { "" };
    let prefix = if share.is_whole() { String::new() } else { format!("{share} of ") };
    format!("{prefix}{first_layer}-{}{suffix}", (first_layer + layer_count).saturating_sub(1))
}

/// Aligns `rows` in columns, under the first row as a heading.
pub fn format_table<const COLUMN_COUNT: usize>(rows: &[[String; COLUMN_COUNT]]) -> String {
    let rows: Vec<_> = rows.iter().map(|row| row.each_ref().map(|cell| sanitize_line(cell))).collect();
    let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|column_index| {
        rows.iter().map(|row| console::measure_text_width(&row[column_index])).max().unwrap_or(0)
    });
    let format_row = |(row_index, row): (usize, &[String; COLUMN_COUNT])| {
        let pad_cell = |(cell, width)| console::pad_str(cell, width, console::Alignment::Left, None);
        let line = row.iter().map(String::as_str).zip(widths).map(pad_cell).collect::<Vec<_>>().join("  ");
        let style = if row_index == 0 { console::Style::new().dim() } else { console::Style::new() };
        format!("{}\n", style.apply_to(line.trim_end()))
    };
    rows.iter().enumerate().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_sequences_lose_their_introducer() {
        assert_eq!(sanitize_text("a\u{1b}[2J\u{9b}é\r\n\tb"), "a\u{fffd}[2J\u{fffd}é\n\tb");
    }

    #[test]
    fn columns_align_by_display_width() {
        let rows = [["NAME", "X"], ["東京", "1"], ["a\nb", "2"]].map(|row| row.map(str::to_owned));
        assert_eq!(console::strip_ansi_codes(&format_table(&rows)), "NAME  X\n東京  1\na b   2\n");
    }
}
