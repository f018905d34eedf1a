//! Writes the parts of a formula that are not on its line as text: fractions, roots, and an index below an exponent.

use super::glyphs::Glyph;
use super::lines::{MAX_SCRIPT_SIZE, MIN_SCRIPT_SIZE, measure_gap, write_words};
use hayro_interpret::kurbo::Rect;
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const MAX_BAR_DISTANCE: f64 = 1.2;
const MAX_BAR_OVERHANG: f64 = 0.2;
const MAX_NEIGHBOR_GAP: f64 = 1.0;
/// From the line of a fraction up to its bar.
const AXIS_HEIGHTS: RangeInclusive<f64> = 0.0..=0.4;
const USUAL_AXIS_HEIGHT: f64 = 0.25;
/// A fraction that is alone in its line differs from a name above a rule only by TeX's heights of its parts above the bar.
const DISPLAY_HEIGHTS: [f64; 2] = [0.427, -0.936];
const MAX_DISPLAY_ERROR: f64 = 0.02;
/// From such a fraction to other text.
const MIN_DISPLAY_DISTANCE: f64 = 1.5;
/// From a base to its scripts. An integral has the largest.
const SCRIPT_GAPS: RangeInclusive<f64> = -0.3..=0.5;
const MAX_SCRIPT_SHIFT: f64 = 1.3;
/// Between the baselines of an exponent and an index.
const SCRIPT_DISTANCES: RangeInclusive<f64> = 0.35..=1.2;
/// The part of that distance that is below the line.
const INDEX_DEPTH: f64 = 0.38;
/// Between the glyphs of one script.
const MAX_SCRIPT_SPACING: f64 = 0.3;
const MAX_SCRIPT_GLYPH_COUNT: usize = 16;

/// `bars` are the page's thin horizontal lines. A numerator is drawn directly before its denominator.
pub fn join_fractions(glyphs: &mut Vec<Glyph>, bars: &[Rect]) {
    let mut index = 1;
    while index < glyphs.len() {
        let (above, below) = (&glyphs[index - 1], &glyphs[index]);
        let is_stacked = above.direction.x == 1.0 && below.left < above.right && below.baseline < above.baseline;
        let mut candidates = bars.iter().take_while(|_| is_stacked);
        match candidates.find_map(|&bar| find_fraction(glyphs, index, bar)) {
            Some((range, fraction)) => {
                index = range.start + 1;
                glyphs.splice(range, [fraction]);
            }
            None => index += 1,
        }
    }
}

/// The fraction around `bar` whose denominator starts at `index`, and the glyphs that it replaces.
fn find_fraction(glyphs: &[Glyph], index: usize, bar: Rect) -> Option<(Range<usize>, Glyph)> {
    let is_part = |glyph: &Glyph, side: f64| {
        let (overhang, distance) = (MAX_BAR_OVERHANG * glyph.font_size, side * (glyph.baseline - bar.center().y));
        glyph.left > bar.x0 - overhang
            && glyph.right < bar.x1 + overhang
            && (0.0..MAX_BAR_DISTANCE * glyph.font_size).contains(&distance)
    };
    let start = index - glyphs[..index].iter().rev().take_while(|glyph| is_part(glyph, 1.0)).count();
    let end = index + glyphs[index..].iter().take_while(|glyph| is_part(glyph, -1.0)).count();
    let parts = [&glyphs[start..index], &glyphs[index..end]];
    let [numerator_width, denominator_width] = parts.map(|part| Some(part.last()?.right - part[0].left));
    let margin = (bar.width() - numerator_width?.max(denominator_width?)) / 2.0;
    let (top, bottom) = (&glyphs[index - 1], &glyphs[index]);
    let is_centered = |part: &&[Glyph]| {
        (part[0].left.midpoint(part[part.len() - 1].right) - bar.center().x).abs() < MAX_BAR_OVERHANG * bottom.font_size
    };
    // A table's border or an underline is no part of a line of text.
    let mut neighbors = glyphs[..start].last().into_iter().chain(glyphs.get(end));
    let is_distant = |glyph: &Glyph| {
        (glyph.baseline - top.baseline).max(bottom.baseline - glyph.baseline) > MIN_DISPLAY_DISTANCE * top.font_size
    };
    let is_displayed = [top, bottom].iter().zip(DISPLAY_HEIGHTS).all(|(glyph, height)| {
        ((glyph.baseline - bar.center().y) / glyph.font_size - height).abs() < MAX_DISPLAY_ERROR
    }) && margin.abs() < MAX_DISPLAY_ERROR * top.font_size
        && neighbors.clone().all(is_distant);
    let line_glyph = neighbors.find(|glyph| {
        glyph.baseline > bottom.baseline
            && AXIS_HEIGHTS.contains(&((bar.y0 - glyph.baseline) / glyph.font_size))
            && (bar.x0 - glyph.right).max(glyph.left - bar.x1) < MAX_NEIGHBOR_GAP * glyph.font_size
    });
    let displayed_glyph = || Glyph { baseline: bar.y0 - USUAL_AXIS_HEIGHT * top.font_size, ..top.clone() };
    let line_glyph = line_glyph.cloned().or_else(|| is_displayed.then(displayed_glyph))?;
    let [numerator, mut denominator] = parts.map(write_operand);
    if denominator.chars().count() > 1 && !denominator.starts_with('(') && !denominator.chars().all(char::is_numeric) {
        denominator = format!("({denominator})");
    }
    let text = format!(" {numerator}/{denominator} ");
    (margin < MAX_BAR_OVERHANG * line_glyph.font_size && parts.iter().all(is_centered))
        .then_some((start..end, Glyph { text, is_actual_text: true, left: bar.x0, right: bar.x1, ..line_glyph }))
}

/// Moves each root sign, whose origin is at its bar, into the line of the glyphs below that bar, and brackets those.
pub fn join_roots(glyphs: &mut [Glyph], bars: &[Rect]) {
    for index in 0..glyphs.len() {
        let Some((sign, rest)) = glyphs[index..].split_first_mut().filter(|(sign, _)| sign.text == "√") else {
            continue;
        };
        let tolerance = MAX_BAR_OVERHANG * sign.font_size;
        let is_own_bar =
            |bar: &&Rect| (bar.x0 - sign.right).abs() < tolerance && (bar.y0 - sign.baseline).abs() < sign.font_size;
        let measure_offset = |bar: &Rect| (bar.y0 - sign.baseline).abs();
        let Some(bar) =
            bars.iter().filter(is_own_bar).min_by(|left, right| measure_offset(left).total_cmp(&measure_offset(right)))
        else {
            continue;
        };
        let is_below = |glyph: &&Glyph| {
            glyph.left > bar.x0 - tolerance
                && glyph.right < bar.x1 + tolerance
                && (0.0..MAX_BAR_DISTANCE * sign.font_size).contains(&(bar.y0 - glyph.baseline))
        };
        let glyph_count = rest.iter().take_while(is_below).count();
        sign.baseline = rest[..glyph_count].first().unwrap_or(sign).baseline;
        if glyph_count > 1 {
            sign.text.push('(');
            rest[glyph_count - 1].text.push(')');
        }
    }
}

fn write_operand(glyphs: &[Glyph]) -> String {
    let mut glyphs = glyphs.to_vec();
    join_scripts(&mut glyphs, &[]);
    match write_words(&glyphs, false) {
        text if text.chars().all(char::is_alphanumeric) => text,
        text => format!("({text})"),
    }
}

/// An index and the exponent above it become `_index^exponent`. With one of `bars` between them they are a fraction.
pub fn join_scripts(glyphs: &mut Vec<Glyph>, bars: &[Rect]) {
    let (mut joined, mut rest) = (Vec::with_capacity(glyphs.len()), &glyphs[..]);
    while let Some((base, following)) = rest.split_first() {
        let scripts = find_scripts(base, following, bars);
        joined.push(Glyph { baseline: scripts.as_ref().map_or(base, |(_, glyph)| glyph).baseline, ..base.clone() });
        rest = &following[scripts.as_ref().map_or(0, |&(glyph_count, _)| glyph_count)..];
        joined.extend(scripts.map(|(_, glyph)| glyph));
    }
    *glyphs = joined;
}

/// The two scripts of `base` that `glyphs` starts with, and their number of glyphs.
fn find_scripts(base: &Glyph, glyphs: &[Glyph], bars: &[Rect]) -> Option<(usize, Glyph)> {
    let first = find_script(base, glyphs)?;
    let second = find_script(base, &glyphs[first.len()..])?;
    let (upper, lower) = if first[0].baseline > second[0].baseline { (first, second) } else { (second, first) };
    let (top, bottom) = (upper[0].baseline, lower[0].baseline);
    let (left, right) = (base.right, first[first.len() - 1].right.max(second[second.len() - 1].right));
    let middle = upper[0].get_bounds().center().midpoint(lower[0].get_bounds().center());
    let separates_scripts =
        |bar: &Rect| (bottom..top).contains(&bar.center().y) && (bar.x0..bar.x1).contains(&middle.x);
    let is_pair = SCRIPT_DISTANCES.contains(&((top - bottom) / base.font_size))
        && bottom < base.baseline
        && !base.is_blank()
        && !base.text.starts_with(['(', '[', '{'])
        && !bars.iter().any(separates_scripts);
    is_pair.then(|| {
        let glyph_count = first.len() + second.len();
        let is_before_word = glyphs.get(glyph_count).is_some_and(|next| next.text.starts_with(char::is_alphanumeric));
        let separator = if is_before_word { " " } else { "" };
        let text = format!("_{}^{}{separator}", write_operand(lower), write_operand(upper));
        // The origin of a sum or an integral is at its top.
        let baseline = if base.baseline > top { bottom + INDEX_DEPTH * (top - bottom) } else { base.baseline };
        (glyph_count, Glyph { text, is_actual_text: true, left, right, baseline, ..base.clone() })
    })
}

/// The leading `glyphs`, if they are smaller than `base` and form a line that starts directly after it.
fn find_script<'a>(base: &Glyph, glyphs: &'a [Glyph]) -> Option<&'a [Glyph]> {
    let is_small = |glyph: &Glyph| {
        glyph.font_size < MAX_SCRIPT_SIZE * base.font_size && glyph.direction == base.direction && !glyph.is_blank()
    };
    let offset = measure_gap(
        base,
        glyphs.first().filter(|first| is_small(first) && first.font_size > MIN_SCRIPT_SIZE * base.font_size)?,
    );
    (SCRIPT_GAPS.contains(&offset.x) && offset.y.abs() < MAX_SCRIPT_SHIFT).then_some(())?;
    let continues_script = |previous: &Glyph, next: &Glyph| {
        let shift = (next.baseline - glyphs[0].baseline).abs() / base.font_size;
        is_small(next) && measure_gap(previous, next).x.abs() < MAX_SCRIPT_SPACING && shift < *SCRIPT_DISTANCES.start()
    };
    glyphs[..glyphs.len().min(MAX_SCRIPT_GLYPH_COUNT)].chunk_by(continues_script).next()
}
