//! Writes rows as lines in which spaces keep each cell at its horizontal position.

use std::ops::Range;

/// In characters.
const CELL_GAP: usize = 2;
const MAX_LINE_WIDTH: f64 = 400.0;
/// A cell's text moves the cells of other rows by at most this beyond twice its width. A comment can be far longer.
const MAX_EXCESS_LENGTH: usize = 40;

pub struct Cell {
    /// It increases in the direction of reading.
    pub extent: Range<f64>,
    pub text: String,
    /// It stands for a vertical rule.
    pub is_rule: bool,
}

/// Each of `rows` is sorted. A character stands for `pitch`, and one starts exactly at `aligned_position`.
///
/// Where a text needs more room than it has on the page, all cells that start after its end move with it, in every row.
/// So columns stay aligned.
pub fn write_rows(rows: &[Vec<Cell>], pitch: f64, aligned_position: Option<f64>) -> Vec<String> {
    let extents = rows.iter().flatten().map(|cell| &cell.extent);
    let margin = extents.clone().map(|extent| extent.start).fold(f64::MAX, f64::min);
    let pitch = pitch.max((extents.map(|extent| extent.end).fold(margin, f64::max) - margin) / MAX_LINE_WIDTH);
    let origin = aligned_position.map_or(margin, |x| x - ((x - margin) / pitch).round() * pitch);
    let mut edges = Vec::new();
    for (row_index, cells) in rows.iter().enumerate() {
        for (index, Cell { extent, .. }) in cells.iter().enumerate() {
            edges.push((extent.start, false, row_index, index));
            // Prose and code move nothing.
            edges.extend((cells.len() > 1).then_some((extent.end.max(extent.start), true, row_index, index)));
        }
    }
    edges.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    let mut offsets = Vec::from_iter(rows.iter().map(|cells| vec![0; cells.len()]));
    let mut min_offset = 0;
    for (x, is_end, row_index, index) in edges {
        let (cells, offset) = (&rows[row_index], &mut offsets[row_index][index]);
        if is_end {
            let max_length = (2.0 * (x - cells[index].extent.start) / pitch) as usize + MAX_EXCESS_LENGTH;
            let length = cells[index].text.chars().count().min(max_length);
            min_offset = min_offset.max(*offset + length + count_gap_spaces(cells, index));
        } else {
            *offset = min_offset.max(((x - origin) / pitch).round() as usize);
        }
    }
    rows.iter().zip(offsets).map(|(cells, offsets)| write_row(cells, &offsets)).collect()
}

/// The least number of spaces after the cell at `index`.
fn count_gap_spaces(cells: &[Cell], index: usize) -> usize {
    match &cells[index..] {
        [cell, next, ..] if !cell.is_rule && !next.is_rule => CELL_GAP,
        _ => 1,
    }
}

fn write_row(cells: &[Cell], offsets: &[usize]) -> String {
    let (mut line, mut length) = (String::new(), 0);
    for (index, (cell, offset)) in cells.iter().zip(offsets).enumerate() {
        let min_space_count = index.checked_sub(1).map_or(0, |previous| count_gap_spaces(cells, previous));
        let space_count = offset.saturating_sub(length).max(min_space_count);
        line.extend(std::iter::repeat_n(' ', space_count).chain(cell.text.chars()));
        length += space_count + cell.text.chars().count();
    }
    line
}
