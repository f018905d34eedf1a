//! Bounds the memory of a parse before it starts: `pulldown-cmark` builds its whole tree before the first event.

use crate::error::ApiError;
use axum::http::StatusCode;

const MAX_MARKUP_COUNT: usize = 1 << 16;

/// Every node of the tree needs a punctuation character or a line end, but for the cells that pad a table's short rows.
pub fn check_markup_count(source: &str) -> Result<(), ApiError> {
    let delimiter_count = source.bytes().filter(|byte| byte.is_ascii_punctuation() || b"\r\n".contains(byte)).count();
    let markup_count = delimiter_count.saturating_add(count_table_cells(source));
    if markup_count > MAX_MARKUP_COUNT {
        let message = format!(
            "the text has {markup_count} punctuation characters, lines and table cells, and the limit is {MAX_MARKUP_COUNT}"
        );
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(())
}

/// An upper bound: every line from a possible delimiter row to the next blank line counts as a row of that width.
fn count_table_cells(source: &str) -> usize {
    let (mut column_count, mut cell_count) = (0, 0_usize);
    for line in source.lines() {
        if line.trim_matches([' ', '\t']).is_empty() {
            column_count = 0;
        }
        for row in line.split('\r') {
            if row.contains('-') && row.contains('|') && !row.contains(char::is_alphanumeric) {
                column_count = column_count.max(row.matches('|').count() + 1);
            }
            cell_count = cell_count.saturating_add(column_count);
        }
    }
    cell_count
}
