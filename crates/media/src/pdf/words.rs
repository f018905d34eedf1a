//! Writes the text of glyphs on one line, with its spaces, exponents and indexes.

use super::bidi::restore_logical_order;
use super::glyphs::Glyph;
use hayro_interpret::kurbo::Vec2;
use std::ops::RangeInclusive;
use unicode_normalization::char::is_combining_mark;

/// Distances between consecutive glyphs, in font sizes.
pub const KERNING_RANGE: RangeInclusive<f64> = -1.0..=0.15;
const MIN_SCRIPT_SHIFT: f64 = 0.15;
const MIN_INDEX_SHIFT: f64 = 0.1;
const MAX_INDEX_SHIFT: f64 = 0.45;
/// A letter that overlaps more, as in the logo of LaTeX, is no exponent.
const MIN_EXPONENT_GAP: f64 = -0.1;
const MAX_EXPONENT_SPACING: f64 = 0.5;
pub const MAX_BASELINE_SHIFT: f64 = 0.7;
/// The font size of an exponent or an index, as a part of its base's.
pub const MAX_SCRIPT_SIZE: f64 = 0.9;
/// Text beside a drop cap is smaller.
pub const MIN_SCRIPT_SIZE: f64 = 0.49;
const MAX_CAPTION_SIZE: f64 = 0.55;
const MIN_CAPTION_LETTER_COUNT: usize = 3;
/// How far the origin of a combining mark can be to the left of its letter's.
const MAX_MARK_OVERHANG: f64 = 0.1;

const EXPONENT_OPERATORS: [char; 9] = ['+', '-', '−', '/', '*', '×', '·', '⋅', '='];

/// From the end of `previous` to the start of `next`, in the font size of `previous`.
pub fn measure_gap(previous: &Glyph, next: &Glyph) -> Vec2 {
    Vec2::new(next.left - previous.right, next.baseline - previous.baseline) / previous.font_size
}

/// Sorts from left to right, and joins combining marks to their letters.
pub fn sort_glyphs(line: &mut Vec<Glyph>) {
    let is_mark = |glyph: &Glyph| glyph.text.starts_with(is_combining_mark);
    let get_position = |glyph: &Glyph| glyph.left + f64::from(is_mark(glyph)) * MAX_MARK_OVERHANG * glyph.font_size;
    line.sort_by(|left, right| get_position(left).total_cmp(&get_position(right)));
    line.dedup_by(|glyph, letter| is_mark(glyph).then(|| letter.text += &glyph.text).is_some());
}

/// The words of `glyphs` in logical order, with single spaces between them.
pub fn write_words(glyphs: &[Glyph], is_page_right_to_left: bool) -> String {
    let (mut clusters, mut script_end) = (Vec::new(), None);
    for (index, glyph) in glyphs.iter().enumerate() {
        let mut separator = glyphs[..index].last().and_then(|previous| select_separator(previous, glyph));
        if separator == Some("^") && script_end.is_none() {
            let (exponent, rest) = split_script(&glyphs[index - 1], &glyphs[index..], 1.0);
            if is_numerator(exponent, rest) || is_caption(&glyphs[index - 1], exponent) {
                separator = Some(" ");
            } else if needs_brackets(exponent)
                || is_letter(&exponent[exponent.len() - 1])
                    && rest.first().is_some_and(|next| {
                        is_letter(next) && select_separator(&exponent[exponent.len() - 1], next).is_none()
                    })
            {
                (separator, script_end) = (Some("^("), Some(index + exponent.len() - 1));
            }
        }
        if separator.is_none()
            && script_end.is_none()
            && glyphs[..index].last().is_some_and(|base| starts_index(base, glyph))
        {
            let (script, rest) = split_script(&glyphs[index - 1], &glyphs[index..], -1.0);
            let last = &script[script.len() - 1];
            let is_before_word = rest.first().is_some_and(|next| {
                next.text.starts_with(char::is_alphanumeric) && select_separator(last, next).is_none()
            });
            // Digits alone, as in H2O, are clear without a sign.
            if needs_brackets(script) || is_letter(glyph) && is_before_word {
                (separator, script_end) = (Some("_("), Some(index + script.len() - 1));
            } else if is_letter(glyph) {
                separator = Some("_");
            }
        }
        clusters.extend(separator.map(|separator| (separator, true)));
        clusters.push((glyph.text.as_str(), glyph.is_actual_text));
        clusters.extend(script_end.take_if(|end| *end == index).map(|_| (")", true)));
    }
    let text = restore_logical_order(&clusters, is_page_right_to_left);
    Vec::from_iter(text.split([' ', '\t']).filter(|word| !word.is_empty())).join(" ")
}

/// The first of `glyphs` with those after it that are above `base`, or with a `side` of -1 below it, and the others.
fn split_script<'a>(base: &Glyph, glyphs: &'a [Glyph], side: f64) -> (&'a [Glyph], &'a [Glyph]) {
    let is_shifted = |pair: &&[Glyph]| {
        side * measure_gap(base, &pair[1]).y > if side > 0.0 { MIN_SCRIPT_SHIFT } else { MIN_INDEX_SHIFT }
            && measure_gap(&pair[0], &pair[1]).x < MAX_EXPONENT_SPACING
    };
    let script = &glyphs[..1 + glyphs.windows(2).take_while(is_shifted).count()];
    glyphs.split_at(script.iter().rposition(|glyph| !glyph.is_blank()).map_or(1, |index| index + 1))
}

fn starts_index(base: &Glyph, next: &Glyph) -> bool {
    // A small word after a number is its unit.
    base.text.ends_with(char::is_alphabetic)
        && next.text.starts_with(char::is_alphanumeric)
        && (MIN_SCRIPT_SIZE..MAX_SCRIPT_SIZE).contains(&(next.font_size / base.font_size))
        && measure_gap(base, next).x > MIN_EXPONENT_GAP
        && (MIN_INDEX_SHIFT..MAX_INDEX_SHIFT).contains(&-measure_gap(base, next).y)
}

/// Whether `raised` are the digits before the slash of a small fraction, with which `rest` then starts.
fn is_numerator(raised: &[Glyph], rest: &[Glyph]) -> bool {
    let [slash, denominator, ..] = rest else { return false };
    let is_digit = |glyph: &Glyph| glyph.text.starts_with(char::is_numeric);
    raised.iter().all(is_digit)
        && matches!(slash.text.as_str(), "/" | "⁄")
        && is_digit(denominator)
        && denominator.font_size * MAX_SCRIPT_SIZE < raised[0].font_size
}

/// Whether `raised` are a word beside the large number `base`, such as the month beside a day.
fn is_caption(base: &Glyph, raised: &[Glyph]) -> bool {
    let is_name = raised[0].text.starts_with(char::is_uppercase)
        && raised.get(1).is_some_and(|next| next.text.starts_with(char::is_lowercase));
    base.text.ends_with(char::is_numeric)
        && raised.iter().take_while(|glyph| is_letter(glyph)).count() >= MIN_CAPTION_LETTER_COUNT
        && (is_name || raised[0].font_size <= MAX_CAPTION_SIZE * base.font_size)
}

fn is_letter(glyph: &Glyph) -> bool {
    glyph.text.starts_with(char::is_alphabetic)
}

fn needs_brackets(exponent: &[Glyph]) -> bool {
    let has_own_brackets =
        exponent[0].text == "(" && exponent.iter().position(|glyph| glyph.text == ")") == Some(exponent.len() - 1);
    !has_own_brackets
        && exponent[1..].iter().any(|glyph| glyph.text.starts_with(EXPONENT_OPERATORS))
        && !exponent[exponent.len() - 1].text.starts_with(EXPONENT_OPERATORS)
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
        || next.text.starts_with(char::is_alphabetic)
            && (is_after_digit || gap.x > MIN_EXPONENT_GAP && next.font_size > MIN_SCRIPT_SIZE * previous.font_size)
        || next.text.starts_with(['-', '−', '–', '+', '(']);
    if gap.y > 0.0 && (is_smaller && starts_exponent && !previous.is_blank() || are_digits && !is_larger) {
        return Some("^");
    }
    let ends_exponent = gap.y < 0.0 && is_larger && is_after_digit && next.text.starts_with(char::is_alphanumeric);
    (are_digits || ends_exponent).then_some(" ")
}
