//! Puts a mark, such as a check box or an icon, beside its label.

use super::glyphs::Glyph;
use super::lines::{KERNING_RANGE, MAX_BASELINE_SHIFT, measure_gap};
use hayro_interpret::kurbo::{Affine, Rect, Vec2};
use std::ops::RangeInclusive;

/// In the font size of the text beside a mark.
const MARK_SIZES: RangeInclusive<f64> = 0.45..=2.2;
pub const MAX_VERTICAL_OFFSET: f64 = 0.9;
const MAX_LABEL_GAP: f64 = 1.0;
/// Where marks precede their labels.
const MAX_LEADING_MARK_GAP: f64 = 4.0;
/// Of a mark that is above or below its label.
const STACKED_MARK_SIZES: RangeInclusive<f64> = 0.6..=2.2;
const MAX_STACKED_DISTANCE: f64 = 3.0;
const MAX_STACKED_GAP: f64 = 0.5;
/// From the baseline to the center of a mark.
const USUAL_MARK_HEIGHT: f64 = 0.33;
/// Between the distances from a mark to the first and the last line of a cell on which it is centered.
const MAX_CENTERING_ERROR: f64 = 0.45;

pub struct Mark {
    pub bounds: Rect,
    pub text: String,
    /// How many glyphs were drawn before it. `None` for an annotation.
    pub draw_index: Option<usize>,
}

/// Whether `bounds` have the size of a letter of `glyphs` whose height is within `max_offset` of theirs, and cover none.
pub fn is_beside_text(bounds: Rect, glyphs: &[Glyph], max_offset: f64) -> bool {
    let Some(Vec2 { x, y }) = glyphs.get(glyphs.len() / 2).map(|glyph| glyph.direction) else { return false };
    let rotation = Affine::new([x, -y, y, x, 0.0, 0.0]);
    let (glyphs, size) = (glyphs.iter().filter(|glyph| !glyph.is_blank()), bounds.size().max_side());
    let is_level = |glyph: &Glyph| {
        let offset = (rotation * bounds.center()).y - (rotation * glyph.get_bounds().center()).y;
        offset.abs() < max_offset * glyph.font_size && MARK_SIZES.contains(&(size / glyph.font_size))
    };
    let interior = bounds.inflate(-bounds.width() / 4.0, -bounds.height() / 4.0);
    glyphs.clone().any(is_level) && !glyphs.clone().any(|glyph| glyph.get_bounds().overlaps(interior))
}

/// A mark's label is the text that directly follows it, or else the nearest.
pub fn insert_marks(marks: &[Mark], glyphs: &mut Vec<Glyph>) {
    let has_text_before = Vec::from_iter(marks.iter().map(|mark| has_level_text(mark.bounds, glyphs, true)));
    let has_trailing_mark = marks.iter().any(|mark| !has_level_text(mark.bounds, glyphs, false));
    // At the right edge of a column, marks are drawn between their label and its next line, however near the next column is.
    let preceding_labels = Vec::from_iter(marks.iter().map(|mark| find_preceding_label(mark, glyphs)));
    let line_ends =
        marks.iter().zip(&preceding_labels).filter(|(_, label)| label.is_some_and(|(_, ends_line)| ends_line));
    let mut insertions = Vec::from_iter(marks.iter().zip(&preceding_labels).filter_map(|(mark, label)| {
        let is_at_edge =
            line_ends.clone().any(|(other, _)| (other.bounds.x0..other.bounds.x1).contains(&mark.bounds.center().x));
        let label_index = label.filter(|_| is_at_edge).map(|(index, _)| index);
        let mut leading_marks = marks.iter().zip(&has_text_before).filter(|(_, has_text)| !**has_text);
        let is_leading = !has_trailing_mark
            || leading_marks.any(|(other, _)| (other.bounds.y0..other.bounds.y1).contains(&mark.bounds.center().y));
        locate_mark(mark, glyphs, label_index, if is_leading { MAX_LEADING_MARK_GAP } else { MAX_LABEL_GAP })
            .or_else(|| locate_stacked_mark(mark, glyphs))
    }));
    // The marks after one label precede those before the next, which may be in another line.
    insertions
        .sort_by(|left, right| (right.0, right.1).cmp(&(left.0, left.1)).then(right.2.left.total_cmp(&left.2.left)));
    insertions.into_iter().for_each(|(index, _, glyph)| glyphs.insert(index, glyph));
}

/// How far the mark in `bounds` is above its usual height beside `glyph`, in font sizes.
fn measure_mark_rise(bounds: Rect, glyph: &Glyph) -> f64 {
    (glyph.convert_from_page_axes(bounds).center().y - glyph.baseline) / glyph.font_size - USUAL_MARK_HEIGHT
}

/// The gap between the mark in `bounds` and `glyph`, in font sizes. It is negative for a glyph before the mark.
fn measure_mark_gap(bounds: Rect, glyph: &Glyph) -> f64 {
    let Rect { x0, x1, .. } = glyph.convert_from_page_axes(bounds);
    (if glyph.left < x0 { (glyph.right - x0).min(-f64::EPSILON) } else { (glyph.left - x1).max(0.0) }) / glyph.font_size
}

fn has_level_text(bounds: Rect, glyphs: &[Glyph], is_before: bool) -> bool {
    glyphs.iter().any(|glyph| {
        !glyph.is_blank()
            && measure_mark_rise(bounds, glyph).abs() < MAX_VERTICAL_OFFSET
            && (measure_mark_gap(bounds, glyph) < 0.0) == is_before
    })
}

/// The index in `glyphs` for `mark`, whether it precedes its label, and its glyph.
type Insertion = (usize, bool, Glyph);

/// Without a `label_index`, text beyond `max_gap` after `mark` is the last choice.
fn locate_mark(mark: &Mark, glyphs: &[Glyph], label_index: Option<usize>, max_gap: f64) -> Option<Insertion> {
    let bounds = mark.bounds;
    let measure_rise = |glyph: &Glyph| measure_mark_rise(bounds, glyph);
    let is_level = |glyph: &Glyph| measure_rise(glyph).abs() < MAX_VERTICAL_OFFSET;
    let measure_offset = |glyph: &Glyph| measure_mark_gap(bounds, glyph);
    let candidates = glyphs.iter().enumerate().filter(|(_, glyph)| !glyph.is_blank() && is_level(glyph));
    let rank_label = |glyph: &Glyph| match measure_offset(glyph) {
        offset if (0.0..MAX_LABEL_GAP).contains(&offset) => {
            (0, offset + f64::from(measure_rise(glyph).abs() > USUAL_MARK_HEIGHT))
        }
        offset => (if offset < max_gap { 1 } else { 2 }, offset.abs()),
    };
    let own_label = label_index.map(|index| (index, &glyphs[index]));
    let nearest_label = candidates.min_by(|(_, left), (_, right)| {
        let (left, right) = (rank_label(left), rank_label(right));
        left.0.cmp(&right.0).then(left.1.total_cmp(&right.1))
    });
    let (index, label) = own_label.or(nearest_label)?;
    let (offset, Rect { x0, x1, .. }) = (measure_offset(label), label.convert_from_page_axes(bounds));
    // A label before the mark may have a second line.
    let label_length =
        glyphs[index..].iter().take_while(|glyph| is_level(glyph) && measure_offset(glyph) < 0.0).count();
    // A mark never splits a word.
    let is_same_word = |pair: &&[Glyph]| {
        label_length > 0
            && !pair[1].is_blank()
            && KERNING_RANGE.contains(&measure_gap(&pair[0], &pair[1]).x)
            && measure_gap(&pair[0], &pair[1]).y.abs() < MAX_BASELINE_SHIFT
    };
    let label_length =
        label_length + glyphs[index + label_length.saturating_sub(1)..].windows(2).take_while(is_same_word).count();
    let edge_index = find_cell_edge(mark, glyphs, index);
    let is_adjacent = (0.0..MAX_LABEL_GAP).contains(&offset) && edge_index.is_none();
    let rise = Some(measure_rise(label)).filter(|rise| !is_adjacent && rise.abs() > USUAL_MARK_HEIGHT).unwrap_or(0.0);
    let mark = Glyph {
        text: format!(" {} ", mark.text),
        is_actual_text: true,
        left: x0,
        right: if is_adjacent { label.left } else { x1 },
        baseline: label.baseline + rise * label.font_size,
        ..label.clone()
    };
    let is_leading_space = |glyph: &&Glyph| glyph.is_blank() && is_level(glyph) && measure_offset(glyph) >= 0.0;
    let space_count = glyphs[..index].iter().rev().take_while(is_leading_space).count();
    Some((edge_index.unwrap_or(index + label_length - space_count), offset >= 0.0, mark))
}

/// The index of the nearest glyph that is directly above or below `bounds`, if those have the size of its letters.
pub fn find_stacked_label(bounds: Rect, glyphs: &[Glyph]) -> Option<usize> {
    let measure_distance = |glyph: &Glyph| measure_mark_rise(bounds, glyph).abs();
    let candidates = glyphs
        .iter()
        .enumerate()
        .filter(|(_, glyph)| !glyph.is_blank() && measure_mark_gap(bounds, glyph).abs() < MAX_STACKED_GAP);
    let (index, label) =
        candidates.min_by(|left, right| measure_distance(left.1).total_cmp(&measure_distance(right.1)))?;
    ((MAX_VERTICAL_OFFSET..MAX_STACKED_DISTANCE).contains(&measure_distance(label))
        && STACKED_MARK_SIZES.contains(&(bounds.size().max_side() / label.font_size))
        && !has_level_text(bounds, glyphs, true)
        && !has_level_text(bounds, glyphs, false))
    .then_some(index)
}

/// A mark above or below its label, as in a rating scale, gets a line before or after the label's line.
fn locate_stacked_mark(mark: &Mark, glyphs: &[Glyph]) -> Option<Insertion> {
    let index = find_stacked_label(mark.bounds, glyphs)?;
    let (label, is_in_line) =
        (&glyphs[index], |glyph: &&Glyph| measure_gap(&glyphs[index], glyph).y.abs() < MAX_BASELINE_SHIFT);
    let (rise, Rect { x0: left, x1: right, .. }) =
        (measure_mark_rise(mark.bounds, label), label.convert_from_page_axes(mark.bounds));
    let index = match rise > 0.0 {
        true => index - glyphs[..index].iter().rev().take_while(is_in_line).count(),
        false => index + glyphs[index..].iter().take_while(is_in_line).count(),
    };
    let (text, baseline) = (format!(" {} ", mark.text), label.baseline + rise * label.font_size);
    Some((index, rise > 0.0, Glyph { text, is_actual_text: true, left, right, baseline, ..label.clone() }))
}

/// The index of the first of `glyphs` that was drawn after `mark`.
fn find_draw_position(mark: &Mark, glyphs: &[Glyph]) -> Option<usize> {
    let draw_index = mark.draw_index?;
    Some(glyphs.iter().position(|glyph| glyph.draw_index >= draw_index).unwrap_or(glyphs.len()))
}

/// The index of the glyph that is drawn before `mark`, if it is to the left of it, and whether a new line follows `mark`.
fn find_preceding_label(mark: &Mark, glyphs: &[Glyph]) -> Option<(usize, bool)> {
    let (earlier, later) = glyphs.split_at(find_draw_position(mark, glyphs)?);
    let index = earlier.iter().rposition(|glyph| !glyph.is_blank())?;
    let next = later.iter().find(|glyph| !glyph.is_blank());
    let is_before = |glyph: &Glyph| measure_mark_gap(mark.bounds, glyph) < 0.0;
    let measure_rise = |glyph: &Glyph| measure_mark_rise(mark.bounds, glyph);
    (is_before(&earlier[index])
        && measure_rise(&earlier[index]).abs() <= USUAL_MARK_HEIGHT
        && next.is_none_or(|next| measure_rise(next).abs() > MAX_VERTICAL_OFFSET))
    .then(|| (index, next.is_some_and(|next| measure_rise(next) > 0.0 && is_before(next))))
}

/// If `mark` is drawn directly before or after several lines on which it is centered, and which include the glyph at
/// `label_index`, its index in `glyphs`. A mark that belongs to one line of a list is drawn with that line.
fn find_cell_edge(mark: &Mark, glyphs: &[Glyph], label_index: usize) -> Option<usize> {
    let edge_index = find_draw_position(mark, glyphs)?;
    let is_leading = label_index >= edge_index;
    let get_glyph = |distance: usize| {
        glyphs.get(if is_leading { edge_index + distance } else { edge_index.checked_sub(distance + 1)? })
    };
    // Positive for the lines that are drawn first, as seen from the mark.
    let measure_height = |glyph: &Glyph| measure_mark_rise(mark.bounds, glyph) * if is_leading { -1.0 } else { 1.0 };
    let height = measure_height((0..).map_while(get_glyph).find(|glyph| !glyph.is_blank())?);
    let is_in_cell = |glyph: &&Glyph| {
        glyph.is_blank()
            || (measure_mark_gap(mark.bounds, glyph) >= 0.0) == is_leading
                && measure_height(glyph).abs() < height + MAX_CENTERING_ERROR
    };
    let mut cell = (0..).map_while(get_glyph).take_while(is_in_cell);
    (height > MAX_VERTICAL_OFFSET
        && cell.clone().count() >= label_index.abs_diff(edge_index) + usize::from(is_leading)
        && cell.any(|glyph| (measure_height(glyph) + height).abs() < MAX_CENTERING_ERROR))
    .then_some(edge_index)
}
