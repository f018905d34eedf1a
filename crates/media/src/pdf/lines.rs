//! Groups glyphs into lines, and writes the text of a part of a line.

use super::bidi::{has_right_to_left_text, restore_logical_order};
use super::glyphs::Glyph;
use super::late_text::merge_lines;
use hayro_interpret::kurbo::{Affine, Rect, Vec2};
use std::ops::RangeInclusive;
use unicode_normalization::char::is_combining_mark;

/// Distances between consecutive glyphs, in font sizes.
pub const KERNING_RANGE: RangeInclusive<f64> = -1.0..=0.15;
const MIN_SCRIPT_SHIFT: f64 = 0.15;
pub const MAX_BASELINE_SHIFT: f64 = 0.7;
/// The font size of an exponent or an index, as a part of its base's.
const MAX_SCRIPT_SIZE: f64 = 0.9;
/// How far the origin of a combining mark can be to the left of its letter's.
const MAX_MARK_OVERHANG: f64 = 0.1;

/// At least one glyph. All have the same `direction`.
pub type Line = Vec<Glyph>;

/// From the end of `previous` to the start of `next`, in the font size of `previous`.
pub fn measure_gap(previous: &Glyph, next: &Glyph) -> Vec2 {
    Vec2::new(next.left - previous.right, next.baseline - previous.baseline) / previous.font_size
}

pub fn group_lines(glyphs: Vec<Glyph>) -> Vec<Line> {
    let (mut lines, mut previous) = (Vec::<Line>::new(), None::<Glyph>);
    for glyph in glyphs {
        let continuation = previous.replace(glyph.clone()).zip(lines.last_mut()).and_then(|(previous, line)| {
            let mut next = glyph.clone();
            next.rotate_axes(previous.direction);
            // This straightens text that follows a curve.
            let last = line.last()?;
            let (x_shift, y_shift) = (last.right - previous.right, last.baseline - previous.baseline);
            let (left, right, baseline) = (next.left + x_shift, next.right + x_shift, next.baseline + y_shift);
            let next = Glyph { direction: last.direction, left, right, baseline, ..next };
            let is_in_line = measure_gap(last, &next).y.abs() <= MAX_BASELINE_SHIFT && glyph.is_parallel_to(&previous);
            is_in_line.then_some((line, next))
        });
        match continuation {
            Some((line, next)) => line.push(next),
            None => lines.push(vec![glyph]),
        }
    }
    lines.retain(|line| !line.iter().all(Glyph::is_blank));
    let mut lines = merge_lines(lines);
    // Programs draw such a line from either end, or word by word.
    for line in lines.iter_mut().filter(|line| line.iter().any(|glyph| has_right_to_left_text(&glyph.text))) {
        sort_glyphs(line);
    }
    lines
}

/// Sorts from left to right, and joins combining marks to their letters.
fn sort_glyphs(line: &mut Line) {
    let is_mark = |glyph: &Glyph| glyph.text.starts_with(is_combining_mark);
    let get_position = |glyph: &Glyph| glyph.left + f64::from(is_mark(glyph)) * MAX_MARK_OVERHANG * glyph.font_size;
    line.sort_by(|left, right| get_position(left).total_cmp(&get_position(right)));
    line.dedup_by(|glyph, letter| is_mark(glyph).then(|| letter.text += &glyph.text).is_some());
}

/// Puts `text` into the nearest line that passes through `bounds`, or else after the nearest line above.
pub fn insert_annotation(lines: &mut Vec<Line>, bounds: Rect, text: String) {
    if text.is_empty() {
        return;
    }
    let rotate_bounds = |Vec2 { x, y }| Affine::new([x, -y, y, x, 0.0, 0.0]).transform_rect_bbox(bounds);
    let candidates = lines.iter().enumerate().filter_map(|(index, line)| {
        let (first, bounds) = (&line[0], rotate_bounds(line[0].direction));
        let x_distance = (first.left - bounds.x1).max(bounds.x0 - line[line.len() - 1].right).max(0.0);
        let y_distance = (first.baseline - bounds.y1).max(0.0);
        let is_below = first.baseline + first.font_size / 2.0 < bounds.y0;
        (!is_below).then_some((y_distance > 0.0, x_distance + y_distance + (bounds.y1 - first.baseline).abs(), index))
    });
    let nearest = candidates.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    let build_glyph = |direction, baseline: Option<f64>, font_size: f64| {
        let Rect { x0: left, x1: right, y0, y1 } = rotate_bounds(direction);
        let baseline = baseline.unwrap_or((y1 - font_size).max(y0));
        Glyph { text: format!(" {text} "), is_actual_text: true, direction, left, right, baseline, font_size }
    };
    let Some((is_above, _, index)) = nearest else {
        return lines.insert(0, vec![build_glyph(Vec2::new(1.0, 0.0), None, bounds.height().max(1.0))]);
    };
    let Glyph { direction, baseline, font_size, .. } = lines[index][0];
    let glyph = build_glyph(direction, (!is_above).then_some(baseline), font_size);
    if is_above {
        return lines.insert(index + 1, vec![glyph]);
    }
    let line = &mut lines[index];
    let is_word_start = |index: usize| {
        index == 0
            || line[index - 1].is_blank()
            || !KERNING_RANGE.contains(&measure_gap(&line[index - 1], &line[index]).x)
    };
    let next_index = (0..line.len()).find(|&index| line[index].left > glyph.left && is_word_start(index));
    line.insert(next_index.unwrap_or(line.len()), glyph);
}

/// The words of `glyphs` in logical order, with single spaces between them.
pub fn write_words(glyphs: &[Glyph], is_page_right_to_left: bool) -> String {
    let mut clusters = Vec::new();
    for (index, glyph) in glyphs.iter().enumerate() {
        let separator = glyphs[..index].last().and_then(|previous| select_separator(previous, glyph));
        clusters.extend(separator.map(|separator| (separator, true)));
        clusters.push((glyph.text.as_str(), glyph.is_actual_text));
    }
    let text = restore_logical_order(&clusters, is_page_right_to_left);
    Vec::from_iter(text.split([' ', '\t']).filter(|word| !word.is_empty())).join(" ")
}

fn select_separator(previous: &Glyph, next: &Glyph) -> Option<&'static str> {
    let gap = measure_gap(previous, next);
    if !KERNING_RANGE.contains(&gap.x) {
        return Some(" ");
    }
    if gap.y.abs() <= MIN_SCRIPT_SHIFT {
        return None;
    }
    // An exponent or an index must not join the number before or after it.
    let (is_after_digit, is_digit) =
        (previous.text.ends_with(char::is_numeric), next.text.starts_with(char::is_numeric));
    let are_digits = is_after_digit && is_digit;
    let (is_smaller, is_larger) =
        (next.font_size < MAX_SCRIPT_SIZE * previous.font_size, previous.font_size < MAX_SCRIPT_SIZE * next.font_size);
    let starts_exponent = is_digit
        || next.text.starts_with(['-', '−', '–', '+'])
        || is_after_digit && next.text.starts_with(char::is_alphabetic);
    if gap.y > 0.0 && (is_smaller && starts_exponent && !previous.is_blank() || are_digits && !is_larger) {
        return Some("^");
    }
    let ends_exponent = gap.y < 0.0 && is_larger && is_after_digit && next.text.starts_with(char::is_alphanumeric);
    (are_digits || ends_exponent).then_some(" ")
}
