//! Moves text that is drawn apart from its line, such as a printed form's values, into that line.

use super::bidi::has_right_to_left_text;
use super::glyphs::Glyph;
use super::lines::{KERNING_RANGE, Line, MAX_BASELINE_SHIFT, measure_gap};

/// Distances in font sizes. Columns of prose are further apart than `MAX_ADJACENT_GAP`.
const MAX_ADJACENT_GAP: f64 = 0.6;
const MAX_OVERLAP: f64 = 0.15;
const MAX_PARAGRAPH_LINE_SPACING: f64 = 2.5;
const MAX_WRAPPED_LINE_SPACING: f64 = 1.5;
const MAX_SPACE_WIDTH: f64 = 0.4;
const MIN_SENTENCE_WIDTH: f64 = 4.0;
const MIN_PROSE_WIDTH: f64 = 6.0;
const MAX_FORMULA_HEIGHT: f64 = 3.0;
const MAX_SCRIPT_WIDTH: f64 = 1.5;
const MIN_TEXT_BLOCK_LINE_COUNT: usize = 3;
/// The last characters of a line that asks for a value.
pub const LABEL_ENDINGS: [char; 3] = [':', '?', '_'];
/// Those of them that no line of prose is likely to have.
const FIELD_ENDINGS: [char; 2] = [':', '_'];
const SENTENCE_ENDINGS: [char; 3] = ['.', '!', '?'];

/// Of consecutive lines, one below the other.
#[derive(Clone, Copy, PartialEq)]
enum BlockKind {
    /// Most lines ask for a value.
    Labels,
    Prose,
    /// Short lines of words, such as an address.
    List,
    /// Numbers, or one or two short lines.
    Values,
}

/// A line joins an earlier one on its baseline if it fills a gap or touches it. From further away only a value joins
/// a label, so that columns of text stay apart.
pub fn merge_lines(lines: Vec<Line>) -> Vec<Line> {
    let lines = Vec::from_iter(lines.into_iter().flat_map(split_at_backward_jumps));
    let blocks = lines.chunk_by(is_same_paragraph);
    let kinds = Vec::from_iter(blocks.flat_map(|block| std::iter::repeat_n(classify_block(block), block.len())));
    let (mut merged, mut is_previous_moved) = (Vec::<(Line, BlockKind)>::new(), false);
    for (mut line, kind) in lines.into_iter().zip(kinds) {
        // It must not pass the line that it continues.
        let must_stay = !is_previous_moved && merged.last().is_some_and(|(previous, _)| is_next_line(previous, &line));
        let candidates =
            merged.iter().enumerate().filter(|_| !must_stay).filter_map(|(index, (target, target_kind))| {
                let distance = measure_distance(target, &line)?;
                let is_value = *target_kind == BlockKind::Labels && (kind != BlockKind::Prose || is_label(target))
                    || kind == BlockKind::Values
                        && (*target_kind != BlockKind::Prose || is_label(target))
                        && (!is_sentence(&line) || ends_with(target, &FIELD_ENDINGS));
                let skips_formula = || merged[index + 1..].iter().any(|(other, _)| is_between(target, other, &line));
                let is_table_row = line[0].row_depth > 0.0;
                ((distance < MAX_ADJACENT_GAP || is_value && !is_table_row) && !skips_formula())
                    .then_some((distance, index))
            });
        let nearest = candidates.min_by(|left, right| left.0.total_cmp(&right.0));
        is_previous_moved = nearest.is_some();
        match nearest {
            Some((distance, index)) => {
                let target = &mut merged[index].0;
                let follows_number = target.iter().rfind(|glyph| !glyph.is_blank()).is_some_and(is_digit);
                let is_other_column = match measure_letter_width(&line) > 0.0 {
                    true => !ends_with(target, &FIELD_ENDINGS),
                    false => follows_number,
                };
                line[0].starts_cell = distance >= MAX_SPACE_WIDTH && is_other_column;
                insert_glyphs(target, line);
            }
            None => merged.push((line, kind)),
        }
    }
    merged.into_iter().map(|(line, _)| line).collect()
}

fn classify_block(lines: &[Line]) -> BlockKind {
    let count_wider_lines = |width: f64| lines.iter().filter(|line| measure_letter_width(line) > width).count();
    if lines.len() > 1 && 2 * lines.iter().filter(|line| is_label(line)).count() > lines.len() {
        BlockKind::Labels
    } else if count_wider_lines(MIN_PROSE_WIDTH) > 1 {
        BlockKind::Prose
    } else if count_wider_lines(0.0) >= MIN_TEXT_BLOCK_LINE_COUNT {
        BlockKind::List
    } else {
        BlockKind::Values
    }
}

fn is_label(line: &Line) -> bool {
    ends_with(line, &LABEL_ENDINGS)
}

pub fn ends_with(glyphs: &[Glyph], endings: &[char]) -> bool {
    glyphs.iter().rfind(|glyph| !glyph.is_blank()).is_some_and(|glyph| glyph.text.ends_with(endings))
}

fn is_digit(glyph: &Glyph) -> bool {
    glyph.text.ends_with(char::is_numeric)
}

fn is_sentence(line: &Line) -> bool {
    ends_with(line, &SENTENCE_ENDINGS) && measure_letter_width(line) > MIN_SENTENCE_WIDTH
}

/// Whether both have words, and `next` is directly below `previous`.
fn is_next_line(previous: &Line, next: &Line) -> bool {
    is_same_paragraph(previous, next)
        && -measure_gap(&previous[0], &next[0]).y < MAX_WRAPPED_LINE_SPACING
        && (next[0].left - previous[0].left).abs() < MAX_OVERLAP * previous[0].font_size
        && measure_letter_width(previous).min(measure_letter_width(next)) > 0.0
}

/// Whether `other` is a raised or lowered part of a formula, which starts after `target` and before `line`.
fn is_between(target: &Line, other: &Line, line: &Line) -> bool {
    let (font_size, (left, right)) = (target[0].font_size.max(line[0].font_size), measure_extent(target));
    (other[0].baseline - target[0].baseline).abs() < MAX_FORMULA_HEIGHT * font_size
        && other[0].left > left.max(right - MAX_SCRIPT_WIDTH * font_size)
        && other[0].left < line[0].left
}

fn split_at_backward_jumps(line: Line) -> Vec<Line> {
    // Such a line is sorted as a whole.
    if line.iter().any(|glyph| has_right_to_left_text(&glyph.text)) {
        return vec![line];
    }
    let parts = line.chunk_by(|previous, next| measure_gap(previous, next).x >= *KERNING_RANGE.start());
    parts.filter(|part| !part.iter().all(Glyph::is_blank)).map(Vec::from).collect()
}

fn is_same_paragraph(previous: &Line, next: &Line) -> bool {
    let ((left, right), (next_left, next_right)) = (measure_extent(previous), measure_extent(next));
    let spacing = -measure_gap(&previous[0], &next[0]).y;
    (0.0..MAX_PARAGRAPH_LINE_SPACING).contains(&spacing) && next_left < right && left < next_right
}

/// In font sizes.
fn measure_letter_width(line: &Line) -> f64 {
    let letters = line.iter().filter(|glyph| glyph.text.starts_with(char::is_alphabetic));
    letters.map(|glyph| (glyph.right - glyph.left) / glyph.font_size).sum()
}

fn measure_extent(line: &Line) -> (f64, f64) {
    line.iter().fold((f64::MAX, f64::MIN), |(left, right), glyph| (left.min(glyph.left), right.max(glyph.right)))
}

/// The horizontal gap in font sizes. `None` if `line` has another baseline than `target`, or overlaps its text.
fn measure_distance(target: &Line, line: &Line) -> Option<f64> {
    let font_size = target[0].font_size.max(line[0].font_size);
    let smaller_size = target[0].font_size.min(line[0].font_size);
    let shift = (line[0].baseline - target[0].baseline).abs();
    if line[0].direction != target[0].direction || shift > MAX_BASELINE_SHIFT * smaller_size.max(font_size / 2.0) {
        return None;
    }
    let mut text_glyphs = (0..target.len()).filter(|&index| !is_filler(target, index));
    let has_overlap = text_glyphs.any(|index| line.iter().any(|glyph| are_overlapping(&target[index], glyph)));
    let ((left, right), (line_left, line_right)) = (measure_extent(target), measure_extent(line));
    (!has_overlap).then(|| (line_left - right).max(left - line_right).max(0.0) / font_size)
}

/// Whether the glyph only marks where a value is written.
fn is_filler(line: &Line, index: usize) -> bool {
    let neighbors = &line[index.saturating_sub(1)..line.len().min(index + 2)];
    let is_dot = |glyph: &&Glyph| glyph.text == ".";
    match line[index].text.trim() {
        "" | "_" | "…" => true,
        "." => neighbors.iter().filter(is_dot).count() > 1,
        _ => false,
    }
}

fn are_overlapping(first: &Glyph, second: &Glyph) -> bool {
    let overlap = first.right.min(second.right) - first.left.max(second.left);
    !second.is_blank() && overlap > MAX_OVERLAP * first.font_size.min(second.font_size)
}

/// Each glyph of `line` precedes the first of `target` to its right, and replaces the filler below it.
fn insert_glyphs(target: &mut Line, line: Line) {
    let mut previous_glyphs = std::mem::take(target).into_iter().peekable();
    for word in line.chunk_by(|previous, next| KERNING_RANGE.contains(&measure_gap(previous, next).x)) {
        let (left, right) = (word[0].left, word[word.len() - 1].right);
        let get_center = |glyph: &Glyph| glyph.left.midpoint(glyph.right);
        target.extend(std::iter::from_fn(|| previous_glyphs.next_if(|glyph| get_center(glyph) < left)));
        let is_covered =
            |glyph: &Glyph| get_center(glyph) < right && glyph.text.trim_matches(['_', '…', '.', ' ']).is_empty();
        while previous_glyphs.next_if(is_covered).is_some() {}
        target.extend_from_slice(word);
    }
    target.extend(previous_glyphs);
}
