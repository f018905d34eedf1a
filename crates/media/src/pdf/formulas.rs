//! Writes the parts of a formula that are not on its line as text: fractions, roots, and an index below an exponent.

use super::glyphs::Glyph;
use super::words::{MAX_BASELINE_SHIFT, MAX_SCRIPT_SIZE, MIN_SCRIPT_SIZE, measure_gap, write_words};
use hayro_interpret::kurbo::Rect;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const MAX_BAR_DISTANCE: f64 = 1.2;
const MAX_BAR_OVERHANG: f64 = 0.2;
const MAX_NEIGHBOR_GAP: f64 = 1.0;
const MAX_OPERAND_GAP: f64 = 1.0;
/// From the line of a fraction up to its bar.
const AXIS_HEIGHTS: RangeInclusive<f64> = 0.0..=0.4;
const USUAL_AXIS_HEIGHT: f64 = 0.25;
/// A fraction that is alone in its line differs from a name above a rule only by TeX's heights of its parts above the bar.
const DISPLAY_HEIGHTS: [f64; 2] = [0.427, -0.936];
const MAX_DISPLAY_ERROR: f64 = 0.02;
/// From such a fraction to other text.
const MIN_DISPLAY_DISTANCE: f64 = 1.5;
/// A nearer line below text underlines it.
const MAX_UNDERLINE_DEPTH: f64 = 0.25;
/// From a bar to that of a fraction or a root in its operand, and between their lengths.
const MAX_INNER_BAR_DISTANCE: f64 = 1.7;
const MIN_INNER_BAR_INSET: f64 = 0.05;
/// From a base's line up to the bar of a fraction that is its exponent, and from the base to that bar.
const EXPONENT_BAR_HEIGHTS: RangeInclusive<f64> = 0.45..=0.9;
const MAX_EXPONENT_BAR_GAP: f64 = 0.3;
/// From the origin of a root's sign up to its bar.
const MAX_SIGN_HEIGHT: f64 = 2.5;
/// A sign touches its own bar, so a horizontal offset counts this many times a vertical one.
const ROOT_BAR_GAP_WEIGHT: f64 = 10.0;
/// Of a root's index: its size, and its height above the line of the root.
const MAX_INDEX_SIZE: f64 = 0.8;
const MIN_INDEX_HEIGHT: f64 = 0.15;
/// The underline of the line above is higher.
const OVERLINE_HEIGHTS: RangeInclusive<f64> = 0.5..=0.93;
const MAX_OVERLINE_ERROR: f64 = 0.06;
const MAX_SPACE_WIDTH: f64 = 0.5;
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
/// Between the baselines of two rows of a matrix.
const MIN_ROW_DISTANCE: f64 = 0.7;
const MAX_MATRIX_GLYPH_COUNT: usize = 256;
const MAX_NESTING_DEPTH: usize = 8;
/// A line above more lowercase letters is an ornament.
const MAX_OVERLINE_LETTER_COUNT: usize = 3;
const OVERLINE_START: &str = "overline(";
/// Only formulas have these letters.
const MATHEMATICAL_LETTERS: RangeInclusive<char> = '\u{1d400}'..='\u{1d7ff}';

/// Glyphs that a fraction or a root replaces, and its own glyph.
type Formula = (Range<usize>, Glyph);

enum Fraction {
    Certain(Formula),
    /// The texts above and below a bar, which may also be that of a total or a signature.
    Uncertain([String; 2]),
}

/// Replaces each fraction and root with one glyph. `bars` are the page's thin horizontal lines. Returns a note for each uncertain fraction.
pub fn join_formulas(glyphs: &mut Vec<Glyph>, bars: &[Rect]) -> Vec<String> {
    let bars = &sort_bars(bars.to_vec());
    join_nested_formulas(glyphs, bars, 0);
    let write_note = |index| match find_fraction(glyphs, index, bars, 0)? {
        Fraction::Uncertain([above, below]) => {
            Some(format!("[The line between “{above}” and “{below}” may be a fraction bar]"))
        }
        Fraction::Certain(_) => None,
    };
    (1..glyphs.len()).filter_map(write_note).collect()
}

/// The notes for matrices, binomial coefficients and operators with limits, whose rows become separate lines.
pub fn list_stack_notes(glyphs: &[Glyph]) -> BTreeSet<String> {
    let notes = (0..glyphs.len()).filter_map(|index| {
        let (glyph, following) = (&glyphs[index], &glyphs[index + 1..]);
        let kind = match glyph.text.as_str() {
            "(" | "[" | "⎝" | "⎣" if encloses_rows(glyph, following) => "a matrix or a binomial coefficient",
            "∑" | "∏" if following.first().is_some_and(|next| is_lower_limit(glyph, next)) => "limits",
            _ => return None,
        };
        Some(format!("[A formula with {kind} after “{}” is read line by line]", glyph.text))
    });
    notes.collect()
}

/// Whether the leading `glyphs` form several rows between `opening` and a bracket at its height.
fn encloses_rows(opening: &Glyph, glyphs: &[Glyph]) -> bool {
    let is_closing =
        |glyph: &Glyph| [")", "]", "⎠", "⎦"].contains(&glyph.text.as_str()) && glyph.baseline == opening.baseline;
    let Some(count) = glyphs.iter().take(MAX_MATRIX_GLYPH_COUNT).position(is_closing) else { return false };
    let starts_row =
        |pair: &[Glyph]| pair[1].left < pair[0].right && measure_gap(&pair[0], &pair[1]).y < -MIN_ROW_DISTANCE;
    glyphs[..count].iter().all(|glyph| (opening.left..=glyphs[count].right).contains(&glyph.left))
        && glyphs[..count].windows(2).any(starts_row)
}

fn is_lower_limit(operator: &Glyph, next: &Glyph) -> bool {
    let offset = measure_gap(operator, next);
    next.font_size < MAX_SCRIPT_SIZE * operator.font_size
        && next.left < operator.left.midpoint(operator.right)
        && (-MAX_SIGN_HEIGHT..0.0).contains(&offset.y)
}

fn sort_bars(mut bars: Vec<Rect>) -> Vec<Rect> {
    bars.sort_by(|left, right| left.center().y.total_cmp(&right.center().y));
    bars
}

/// Those of the sorted `bars` that are at one of `heights`.
fn select_bars(bars: &[Rect], heights: RangeInclusive<f64>) -> &[Rect] {
    let rest = &bars[bars.partition_point(|bar| bar.center().y < *heights.start())..];
    &rest[..rest.partition_point(|bar| bar.center().y <= *heights.end())]
}

/// `glyphs` are an operand of `depth` formulas, and `bars` are sorted. Returns whether they had any themselves.
fn join_nested_formulas(glyphs: &mut Vec<Glyph>, bars: &[Rect], depth: usize) -> bool {
    let (mut index, mut has_formula) = (0, false);
    while index < glyphs.len() && depth < MAX_NESTING_DEPTH {
        let formula = match find_fraction(glyphs, index, bars, depth) {
            Some(Fraction::Certain(formula)) => Some(formula),
            _ => find_root(glyphs, index, bars, depth),
        };
        if let Some((range, glyph)) = formula {
            (index, has_formula) = (range.start, true);
            glyphs.splice(range, [glyph]);
        }
        index += 1;
    }
    (0..glyphs.len()).for_each(|start| _ = add_overline(glyphs, start, bars, depth));
    has_formula
}

/// Brackets the glyphs from `start` on that one of `bars` spans exactly, as in a repeating decimal.
fn add_overline(glyphs: &mut [Glyph], start: usize, bars: &[Rect], depth: usize) -> Option<()> {
    let Glyph { left, baseline, font_size, .. } = glyphs[start];
    let heights = baseline + OVERLINE_HEIGHTS.start() * font_size..=baseline + OVERLINE_HEIGHTS.end() * font_size;
    let is_at_end = |offset: f64| offset.abs() < MAX_OVERLINE_ERROR * font_size;
    let bar = select_bars(bars, heights).iter().find(|bar| is_at_end(left - bar.x0))?;
    let count = 1 + glyphs[start..]
        .iter()
        .take(MAX_SCRIPT_GLYPH_COUNT)
        .position(|glyph| glyph.baseline == baseline && is_at_end(glyph.right - bar.x1))?;
    let is_adjacent = |pair: &[Glyph]| {
        pair[0].baseline == pair[1].baseline && measure_gap(&pair[0], &pair[1]).x.abs() < MAX_SPACE_WIDTH
    };
    // Otherwise it is the border of a cell.
    let is_in_line = [start.checked_sub(1), Some(start + count - 1)]
        .into_iter()
        .flatten()
        .any(|index| glyphs.get(index..index + 2).is_some_and(is_adjacent));
    // A line above a whole number is that of a total, unlike one above a part of a decimal or of a Miller index.
    let is_digit = |glyph: &Glyph| glyph.text.trim_start_matches(OVERLINE_START).starts_with(char::is_numeric);
    let continues_number = glyphs[..start].last().is_some_and(|previous| {
        (is_digit(previous) || previous.text.starts_with(['.', ',']))
            && measure_gap(previous, &glyphs[start]).x.abs() < MAX_OVERLINE_ERROR
    });
    let precedes_digit = glyphs.get(start + count).is_some_and(|next| {
        is_digit(next)
            && next.baseline == baseline
            && measure_gap(&glyphs[start + count - 1], next).x.abs() < MAX_OVERLINE_ERROR
    });
    (continues_number || precedes_digit || depth > 0 || !glyphs[start..start + count].iter().any(is_digit))
        .then_some(())?;
    let is_underlined = |glyph: &Glyph| {
        (0.0..MAX_UNDERLINE_DEPTH * glyph.font_size).contains(&(glyph.baseline - bar.y0))
            && glyph.left < bar.x1
            && bar.x0 < glyph.right
    };
    (!glyphs.iter().any(is_underlined)).then_some(())?;
    let run = &mut glyphs[start..start + count];
    let is_plain = run.iter().all(|glyph| glyph.direction.x == 1.0 && glyph.text.chars().count() == 1);
    let letter_count = run.iter().filter(|glyph| glyph.text.starts_with(char::is_lowercase)).count();
    (is_plain && letter_count <= MAX_OVERLINE_LETTER_COUNT && (is_in_line || depth > 0)).then(|| {
        run[0].text.insert_str(0, OVERLINE_START);
        run[count - 1].text.push(')');
    })
}

/// The glyphs above or below a bar.
struct Operand {
    glyph_count: usize,
    /// Of its glyphs and `bars`.
    extent: Range<f64>,
    /// Those of its own fractions and roots.
    bars: Vec<Rect>,
}

/// The leading `glyphs` that are above `bar`, or with a `side` of -1 below it.
fn find_operand<'a>(
    glyphs: impl Iterator<Item = &'a Glyph> + Clone,
    bar: Rect,
    side: f64,
    bars: &[Rect],
) -> Option<Operand> {
    let measure_distance = |y: f64| side * (y - bar.center().y);
    let glyphs = glyphs.take_while(|glyph| {
        let overhang = MAX_BAR_OVERHANG * glyph.font_size;
        glyph.left > bar.x0 - overhang && glyph.right < bar.x1 + overhang && measure_distance(glyph.baseline) >= 0.0
    });
    // A script is measured in the size of its base.
    let font_size = glyphs.clone().take(MAX_SCRIPT_GLYPH_COUNT).map(|glyph| glyph.font_size).reduce(f64::max)?;
    let overhang = MAX_BAR_OVERHANG * font_size;
    let mut inner_bars = Vec::from_iter(bars.iter().copied().filter(|inner| {
        inner.x0 > bar.x0 - overhang
            && inner.x1 < bar.x1 + overhang
            && inner.width() < bar.width() - MIN_INNER_BAR_INSET * font_size
            && measure_distance(inner.center().y) > 0.0
    }));
    inner_bars.sort_by(|left, right| measure_distance(left.y0).total_cmp(&measure_distance(right.y0)));
    let mut reach = 0.0;
    inner_bars.retain(|inner| {
        let distance = measure_distance(inner.center().y);
        (distance < reach + MAX_INNER_BAR_DISTANCE * font_size).then(|| reach = distance).is_some()
    });
    let glyphs = glyphs.take_while(|glyph| measure_distance(glyph.baseline) < reach + MAX_BAR_DISTANCE * font_size);
    let (glyph_count, farthest) =
        (glyphs.clone().count(), glyphs.clone().map(|glyph| measure_distance(glyph.baseline)).reduce(f64::max)?);
    let extents = Vec::from_iter(glyphs.map(|glyph| glyph.left..glyph.right));
    inner_bars.retain(|inner| measure_distance(inner.center().y) < farthest + font_size);
    let extents = extents.into_iter().chain(inner_bars.iter().map(|inner| inner.x0..inner.x1));
    let extent = extents.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))?;
    Some(Operand { glyph_count, extent, bars: sort_bars(inner_bars) })
}

/// The fraction whose denominator starts at `index`. Its numerator is drawn directly before.
fn find_fraction(glyphs: &[Glyph], index: usize, bars: &[Rect], depth: usize) -> Option<Fraction> {
    let (above, below) = (glyphs[..index].last()?, &glyphs[index]);
    (above.direction.x == 1.0 && below.left < above.right && below.baseline < above.baseline).then_some(())?;
    select_bars(bars, below.baseline..=above.baseline)
        .iter()
        .find_map(|&bar| read_fraction(glyphs, index, bar, bars, depth))
}

fn read_fraction(glyphs: &[Glyph], index: usize, bar: Rect, bars: &[Rect], depth: usize) -> Option<Fraction> {
    let (top, bottom, height) = (&glyphs[index - 1], &glyphs[index], bar.center().y);
    let operands = [
        find_operand(glyphs[..index].iter().rev(), bar, 1.0, bars)?,
        find_operand(glyphs[index..].iter(), bar, -1.0, bars)?,
    ];
    let (start, end) = (index - operands[0].glyph_count, index + operands[1].glyph_count);
    let font_size = glyphs[start..end].iter().map(|glyph| glyph.font_size).reduce(f64::max)?;
    let margin = (bar.width()
        - operands.iter().map(|operand| operand.extent.end - operand.extent.start).reduce(f64::max)?)
        / 2.0;
    let is_centered = |Operand { extent, .. }: &Operand| {
        (extent.start.midpoint(extent.end) - bar.center().x).abs() < MAX_BAR_OVERHANG * font_size
    };
    // A table's border or an underline is no part of a line of text.
    let (previous, next) = (glyphs[..start].last(), glyphs.get(end));
    let mut neighbors = previous.into_iter().chain(next);
    let line_glyph = neighbors.clone().find(|glyph| {
        glyph.baseline > bottom.baseline
            && AXIS_HEIGHTS.contains(&((bar.y0 - glyph.baseline) / glyph.font_size))
            && (bar.x0 - glyph.right).max(glyph.left - bar.x1) < MAX_NEIGHBOR_GAP * glyph.font_size
    });
    let base = previous.filter(|base| {
        line_glyph.is_none()
            && EXPONENT_BAR_HEIGHTS.contains(&((height - base.baseline) / base.font_size))
            && (0.0..MAX_EXPONENT_BAR_GAP).contains(&((bar.x0 - base.right) / base.font_size))
            && (MIN_SCRIPT_SIZE..MAX_INDEX_SIZE).contains(&(font_size / base.font_size))
            && !base.is_blank()
    });
    let line_glyph = line_glyph.or(base);
    (margin < MAX_BAR_OVERHANG * line_glyph.map_or(font_size, |glyph| glyph.font_size)
        && operands.iter().all(is_centered))
    .then_some(())?;
    // Such as the rows of a table, or a page's header.
    let has_columns = |part: &[Glyph]| {
        part.windows(2)
            .any(|pair| pair[1].baseline == pair[0].baseline && measure_gap(&pair[0], &pair[1]).x > MAX_OPERAND_GAP)
    };
    (line_glyph.is_some() || !has_columns(&glyphs[start..end])).then_some(())?;
    let (numerator, has_upper_formula) = write_nested_operand(&glyphs[start..index], &operands[0].bars, depth);
    let (mut denominator, has_lower_formula) = write_nested_operand(&glyphs[index..end], &operands[1].bars, depth);
    let is_distant = |glyph: &Glyph| {
        (glyph.baseline - top.baseline).max(bottom.baseline - glyph.baseline) > MIN_DISPLAY_DISTANCE * top.font_size
    };
    let is_displayed = [top, bottom].iter().zip(DISPLAY_HEIGHTS).all(|(glyph, expected_height)| {
        ((glyph.baseline - height) / glyph.font_size - expected_height).abs() < MAX_DISPLAY_ERROR
    }) && margin.abs() < MAX_DISPLAY_ERROR * top.font_size
        && neighbors.all(is_distant);
    let is_bracket = |glyph: Option<&Glyph>, brackets: [&str; 2]| {
        glyph.is_some_and(|glyph| {
            brackets.contains(&glyph.text.as_str())
                && (bar.x0 - glyph.right).max(glyph.left - bar.x1).abs() < MAX_SCRIPT_SPACING * glyph.font_size
                && (glyph.baseline - height).abs() < MAX_SIGN_HEIGHT * glyph.font_size
        })
    };
    let is_bracketed = is_bracket(previous, ["(", "["]) && is_bracket(next, [")", "]"]);
    let is_formula = depth > 0
        || is_bracketed
        || has_upper_formula
        || has_lower_formula
        || numerator.chars().chain(denominator.chars()).any(|letter| MATHEMATICAL_LETTERS.contains(&letter));
    if line_glyph.is_none() && !is_displayed && !is_formula {
        let is_underlined = top.baseline - height < MAX_UNDERLINE_DEPTH * top.font_size;
        return (!is_underlined)
            .then(|| Fraction::Uncertain([start..index, index..end].map(|range| write_words(&glyphs[range], false))));
    }
    if denominator.chars().count() > 1 && !denominator.starts_with('(') && !denominator.chars().all(char::is_numeric) {
        denominator = format!("({denominator})");
    }
    let text =
        if base.is_some() { format!("^({numerator}/{denominator})") } else { format!(" {numerator}/{denominator} ") };
    let (left, baseline) = (base.map_or(bar.x0, |base| base.right), bar.y0 - USUAL_AXIS_HEIGHT * font_size);
    let line_glyph = line_glyph.cloned().unwrap_or(Glyph { baseline, font_size, ..top.clone() });
    let glyph = Glyph { text, is_actual_text: true, left, right: bar.x1, ..line_glyph };
    Some(Fraction::Certain(if is_bracketed { add_brackets(glyphs, (start..end, glyph)) } else { (start..end, glyph) }))
}

/// Extends a fraction over the tall brackets around it and their exponent, which are not on its line.
fn add_brackets(glyphs: &[Glyph], (range, fraction): Formula) -> Formula {
    let (opening, closing, rest) = (&glyphs[range.start - 1], &glyphs[range.end], &glyphs[range.end + 1..]);
    let is_exponent = |script: &&[Glyph]| {
        script[0].font_size < MAX_SCRIPT_SIZE * closing.font_size
            && SCRIPT_GAPS.contains(&measure_gap(closing, &script[0]).x)
            && (MIN_INDEX_HEIGHT..MAX_SIGN_HEIGHT)
                .contains(&((script[0].baseline - fraction.baseline) / closing.font_size))
    };
    let exponent = rest.chunk_by(is_same_script).next().filter(is_exponent).unwrap_or_default();
    let mut text = format!("{}{}{}", opening.text, fraction.text.trim(), closing.text);
    if !exponent.is_empty() {
        text += &format!("^{} ", write_operand(exponent));
    }
    let glyph = Glyph { text, left: opening.left, right: exponent.last().unwrap_or(closing).right, ..fraction };
    (range.start - 1..range.end + 1 + exponent.len(), glyph)
}

/// The root whose sign is at `index`. The origin of a sign may be at its bar.
fn find_root(glyphs: &[Glyph], index: usize, bars: &[Rect], depth: usize) -> Option<Formula> {
    let sign = Some(&glyphs[index]).filter(|sign| sign.text == "√")?;
    let own_bars = bars.iter().filter(|bar| {
        (bar.x0 - sign.right).abs() < MAX_BAR_OVERHANG * sign.font_size
            && glyphs.get(index + 1).is_some_and(|first| first.baseline <= bar.center().y)
            && (-1.0..MAX_SIGN_HEIGHT).contains(&((bar.y0 - sign.baseline) / sign.font_size))
    });
    let measure_offset =
        |bar: &&Rect| (bar.y0 - sign.baseline).abs() + (bar.x0 - sign.right).abs() * ROOT_BAR_GAP_WEIGHT;
    let bar = *own_bars.min_by(|left, right| measure_offset(left).total_cmp(&measure_offset(right)))?;
    let operand = find_operand(glyphs[index + 1..].iter(), bar, -1.0, bars)?;
    // A radicand is as long as its bar, also if a part of it, such as the limit of a sum, is far below.
    let tolerance = MAX_SCRIPT_SPACING * sign.font_size;
    let mut rest = glyphs[index + 1 + operand.glyph_count..].iter().take_while(|glyph| {
        operand.extent.end < bar.x1 - tolerance
            && glyph.left > bar.x0
            && glyph.right < bar.x1 + tolerance
            && glyph.baseline < bar.y0
    });
    let rest_count = rest.position(|glyph| glyph.right >= bar.x1 - tolerance).map_or(0, |position| position + 1);
    let end = index + 1 + operand.glyph_count + rest_count;
    let mut radicand = glyphs[index + 1..end].to_vec();
    join_nested_formulas(&mut radicand, &operand.bars, depth + 1);
    let (first, text) = (&radicand[0], write_line(&radicand));
    // TeX draws the index before the sign, and Chromium after the radicand.
    let is_index = |glyph: &&Glyph| {
        glyph.font_size < MAX_INDEX_SIZE * sign.font_size
            && (first.baseline + MIN_INDEX_HEIGHT * sign.font_size..bar.y0 + sign.font_size).contains(&glyph.baseline)
            && (sign.left - MAX_NEIGHBOR_GAP * sign.font_size..sign.right).contains(&glyph.left)
    };
    let overlaps_sign =
        |part: &&[Glyph]| part.last().is_some_and(|last| last.right > sign.left + MAX_BAR_OVERHANG * sign.font_size);
    let preceding = glyphs[index - glyphs[..index].iter().rev().take_while(is_index).count()..index]
        .chunk_by(is_same_script)
        .last();
    let preceding = preceding.filter(overlaps_sign).unwrap_or_default();
    let following = Some(&glyphs[end..end + glyphs[end..].iter().take_while(is_index).count()])
        .filter(overlaps_sign)
        .unwrap_or_default();
    let is_before_word = glyphs.get(end).is_some_and(|next| {
        next.text.starts_with(char::is_alphanumeric) && (bar.x1 - tolerance..bar.x1 + tolerance).contains(&next.left)
    });
    let text = match write_line(&[preceding, following].concat()) {
        degree if !degree.is_empty() => format!(" root({degree}, {text})"),
        _ if text.chars().count() > 1 || is_before_word => format!("√({text})"),
        _ => format!("√{text}"),
    };
    let left = preceding.iter().chain(following).fold(sign.left, |left, glyph| left.min(glyph.left));
    let glyph = Glyph { text, is_actual_text: true, left, right: bar.x1, baseline: first.baseline, ..sign.clone() };
    Some((index - preceding.len()..end + following.len(), glyph))
}

fn is_same_script(previous: &Glyph, next: &Glyph) -> bool {
    previous.baseline == next.baseline && measure_gap(previous, next).x < MAX_SCRIPT_SPACING
}

/// The text of an operand with its own `bars`, and whether it has a fraction or a root.
fn write_nested_operand(glyphs: &[Glyph], bars: &[Rect], depth: usize) -> (String, bool) {
    let mut glyphs = glyphs.to_vec();
    let has_formula =
        join_nested_formulas(&mut glyphs, bars, depth + 1) || glyphs.iter().any(|glyph| glyph.text.contains('√'));
    (write_operand(&glyphs), has_formula)
}

fn write_operand(glyphs: &[Glyph]) -> String {
    match write_line(glyphs) {
        text if text.chars().all(char::is_alphanumeric) => text,
        text => format!("({text})"),
    }
}

/// The text has a marker if some of `glyphs` are above others, as in a binomial coefficient.
fn write_line(glyphs: &[Glyph]) -> String {
    let mut glyphs = glyphs.to_vec();
    join_scripts(&mut glyphs, &[]);
    let is_stacked = |pair: &[Glyph]| {
        pair[1].left < pair[0].left.midpoint(pair[0].right)
            && measure_gap(&pair[0], &pair[1]).y.abs() > MAX_BASELINE_SHIFT
    };
    match write_words(&glyphs, false) {
        text if glyphs.windows(2).any(is_stacked) => format!("[Formula with unread structure: {text}]"),
        text => text,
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
