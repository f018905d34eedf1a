//! Moves wrapped cells that are drawn after their table, as LibreOffice Calc does, into their rows.

use super::layout::{MAX_ROW_SPACING, PageStyle, has_overlap};
use super::lines::{Line, MAX_BASELINE_SHIFT};
use super::wrapped_rows::{Block, Fragment, MAX_ALIGNMENT_ERROR, join_row, list_fragments};
use std::collections::BTreeMap;

/// `lines` are in the order in which they were drawn.
pub fn join_late_cells(lines: Vec<Line>, has_space_glyphs: bool) -> Vec<Line> {
    let page = PageStyle::new(&lines, has_space_glyphs);
    let fragments = list_fragments(&lines, &page);
    let continues_stack =
        |previous: &Fragment, next: &Fragment| Block::new(std::slice::from_ref(previous)).is_continued_by(next);
    // The fragments that stay, and the cells that join them, by line.
    let (mut own_fragments, mut late_cells) =
        (BTreeMap::<usize, Vec<&Fragment>>::new(), BTreeMap::<usize, Vec<Block>>::new());
    for stack in fragments.chunk_by(continues_stack) {
        let cells = (stack.len() > 1).then(|| assign_cells(stack, &own_fragments, !late_cells.is_empty())).flatten();
        match cells {
            Some(cells) => cells.into_iter().for_each(|(index, cell)| late_cells.entry(index).or_default().push(cell)),
            None => {
                stack.iter().for_each(|fragment| own_fragments.entry(fragment.line_index).or_default().push(fragment))
            }
        }
    }
    if late_cells.is_empty() {
        return lines;
    }
    let build_line = |(index, own): (usize, Vec<&Fragment>)| match late_cells.remove(&index) {
        Some(mut row) => {
            row.extend(own.into_iter().map(|fragment| Block::new(std::slice::from_ref(fragment))));
            join_row(&row, &page)
        }
        None if page.split_cells(&lines[index]).len() == own.len() => lines[index].clone(),
        None => own.iter().flat_map(|fragment| fragment.cell.glyphs).cloned().collect(),
    };
    own_fragments.into_iter().map(build_line).collect()
}

/// The cells of `stack`, each with the index of its row in `lines`. `None` unless it fills gaps in a column of a table.
fn assign_cells<'a>(
    stack: &'a [Fragment<'a>],
    lines: &BTreeMap<usize, Vec<&Fragment>>,
    follows_late_cell: bool,
) -> Option<Vec<(usize, Block<'a>)>> {
    let (block, direction) = (Block::new(stack), stack[0].main_glyph.direction);
    let (tolerance, margin) = (MAX_ALIGNMENT_ERROR * block.get_font_size(), MAX_BASELINE_SHIFT * block.get_font_size());
    let lines = lines.iter().filter(|(_, line)| line[0].main_glyph.direction == direction);
    let lines = lines.map(|(&index, line)| (index, line[0].main_glyph.baseline, line));
    let count_overlaps =
        |line: &[&Fragment]| line.iter().filter(|each| has_overlap(&each.cell.extent, &block.extent)).count();
    let rows = Vec::from_iter(lines.clone().filter(|row| (block.bottom - margin..block.top + margin).contains(&row.1)));
    let (&(first_index, ..), &(last_index, ..)) = (rows.first()?, rows.last()?);
    let has_heading = lines.clone().rfind(|row| row.0 < first_index && count_overlaps(row.2) > 0).is_some_and(
        |(_, baseline, line)| {
            // A page's header is further from most of its columns.
            let is_near = follows_late_cell || baseline - block.top < MAX_ROW_SPACING * block.get_font_size();
            is_near && baseline > block.top && line.len() > 1 && count_overlaps(line) == 1
        },
    );
    let is_late = follows_late_cell
        || lines.clone().any(|(index, baseline, _)| index > last_index && baseline < block.bottom - margin)
        || rows.iter().any(|row| row.2.iter().any(|each| each.cell.extent.start > block.extent.end));
    // Lines of prose beside it have one fragment each, and are about as many as its own.
    let has_gaps =
        rows.iter().all(|(_, _, line)| count_overlaps(line) == 0 && (line.len() > 1 || 2 * rows.len() <= stack.len()));
    (has_heading && is_late && has_gaps && rows.len() < stack.len() && !block.is_column()).then_some(())?;
    let is_level = |baseline: f64| rows.iter().any(|row| (row.1 - baseline).abs() < tolerance);
    let select_row = |fragment: &Fragment| {
        let baseline = fragment.main_glyph.baseline;
        let candidates = rows.iter().filter(|row| match (is_level(block.top), is_level(block.bottom)) {
            (true, false) => row.1 > baseline - tolerance,
            (false, true) => row.1 < baseline + tolerance,
            _ => true,
        });
        candidates
            .min_by(|left, right| (left.1 - baseline).abs().total_cmp(&(right.1 - baseline).abs()))
            .map(|row| row.0)
    };
    let cells = stack.chunk_by(|previous, next| select_row(previous) == select_row(next));
    cells.map(|cell| Some((select_row(&cell[0])?, Block::new(cell)))).collect()
}
