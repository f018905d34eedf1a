//! Moves columns of numbers below their headings.
//!
//! A spreadsheet aligns numbers to the right and their heading to the left, so without rules a number is often nearer
//! to the next heading than to its own. Only their order pairs them.

use super::grid::Cell;
use std::ops::Range;

const MIN_VALUE_ROW_COUNT: usize = 2;
const MAX_UNIT_LETTER_COUNT: usize = 3;

/// It changes only the tables that have as many columns as headings.
pub fn align_numbers(mut rows: &mut [Vec<Cell>]) {
    while let [headings, later_rows @ ..] = rows {
        let (columns, row_count) = find_columns(headings, later_rows);
        let table;
        (table, rows) = later_rows.split_at_mut(row_count);
        if columns.len() != headings.len() || row_count < MIN_VALUE_ROW_COUNT {
            continue;
        }
        for (index, (heading, column)) in headings.iter().zip(&columns).enumerate() {
            let is_between = heading.extent.end < column.start
                && headings.get(index + 1).is_none_or(|next| column.end < next.extent.start)
                && columns[..index].last().is_none_or(|previous| previous.end < heading.extent.start);
            let mut cells = Vec::from_iter(table.iter_mut().flatten().filter(|cell| has_overlap(&cell.extent, column)));
            if is_between && cells.iter().all(|cell| is_number(cell)) {
                let shift = column.start - heading.extent.start;
                cells.iter_mut().for_each(|Cell { extent, .. }| *extent = extent.start - shift..extent.end - shift);
            }
        }
    }
}

/// The sorted columns of the leading `rows` that can be below `headings`, and how many rows those are.
fn find_columns(headings: &[Cell], rows: &[Vec<Cell>]) -> (Vec<Range<f64>>, usize) {
    let (mut columns, mut row_count) = (Vec::<Range<f64>>::new(), 0);
    let are_headings = headings.len() > 1 && !headings.iter().any(|cell| cell.is_rule || is_number(cell));
    for cells in rows.iter().filter(|_| are_headings) {
        let mut merged = Vec::from_iter(columns.iter().chain(cells.iter().map(|cell| &cell.extent)).cloned());
        merged.sort_by(|left, right| left.start.total_cmp(&right.start));
        merged.dedup_by(|next, column| {
            has_overlap(next, column).then(|| column.end = column.end.max(next.end)).is_some()
        });
        let is_next_heading_row = row_count > 0 && cells.len() == headings.len() && !cells.iter().any(is_number);
        if is_next_heading_row || !(columns.len().max(cells.len())..=headings.len()).contains(&merged.len()) {
            break;
        }
        (columns, row_count) = (merged, row_count + 1);
    }
    (columns, row_count)
}

/// It may have a unit, or be a dash that stands for zero.
fn is_number(cell: &Cell) -> bool {
    let max_letter_count = if cell.text.contains(char::is_numeric) { MAX_UNIT_LETTER_COUNT } else { 0 };
    !cell.is_rule && cell.text.matches(char::is_alphabetic).count() <= max_letter_count
}

fn has_overlap(left: &Range<f64>, right: &Range<f64>) -> bool {
    left.start <= right.end && right.start <= left.end
}
