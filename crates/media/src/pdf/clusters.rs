//! Joins glyphs that are drawn apart and read together: a letter with its accent, and a column of vertical text.

use super::glyphs::Glyph;
use super::words::measure_gap;
use std::ops::RangeInclusive;
use unicode_normalization::UnicodeNormalization;

/// The spacing and the combining form of each accent.
const ACCENTS: [(&str, char); 15] = [
    ("`", '\u{300}'),
    ("´", '\u{301}'),
    ("ˆ", '\u{302}'),
    ("^", '\u{302}'),
    ("˜", '\u{303}'),
    ("~", '\u{303}'),
    ("¯", '\u{304}'),
    ("˘", '\u{306}'),
    ("˙", '\u{307}'),
    ("¨", '\u{308}'),
    ("˚", '\u{30a}'),
    ("˝", '\u{30b}'),
    ("ˇ", '\u{30c}'),
    ("¸", '\u{327}'),
    ("˛", '\u{328}'),
];
/// TeX draws it before the relation that it negates.
const NEGATING_SLASH: &str = "\u{338}";
/// The scripts from this character on may be written vertically.
const FIRST_VERTICAL_CHARACTER: char = '\u{2e80}';
/// Distances in font sizes. Lines of horizontal text are further apart than `VERTICAL_ADVANCES`.
const MAX_ACCENT_SHIFT: f64 = 0.5;
const VERTICAL_ADVANCES: RangeInclusive<f64> = 0.9..=1.12;
const MAX_VERTICAL_MISALIGNMENT: f64 = 0.1;
const MAX_PUNCTUATION_SHIFT: f64 = 0.6;
/// Columns follow each other from right to left.
const COLUMN_SPACINGS: RangeInclusive<f64> = 0.9..=3.0;
/// Of a column that nothing else identifies as vertical text.
const MIN_COLUMN_GLYPH_COUNT: usize = 3;

/// An accent is drawn directly before or after its letter.
pub fn join_accents(glyphs: &mut Vec<Glyph>) {
    let negate_relation = |slash: &Glyph, relation: &Glyph| {
        let text = || relation.text.chars().chain(NEGATING_SLASH.chars()).nfc().collect();
        (slash.text == NEGATING_SLASH
            && relation.left <= slash.right + MAX_ACCENT_SHIFT * slash.font_size
            && relation.right > slash.right)
            .then(|| Glyph { text: text(), ..relation.clone() })
    };
    let add_accent = |letter: &Glyph, accent: &Glyph| {
        let &(_, mark) = ACCENTS.iter().find(|(text, _)| *text == accent.text)?;
        let is_over_letter = (letter.left..letter.right).contains(&accent.left.midpoint(accent.right))
            && (accent.baseline - letter.baseline).abs() < MAX_ACCENT_SHIFT * letter.font_size;
        // An accent replaces the dot of an i.
        let text = letter.text.replace('ı', "i").chars().chain([mark]).nfc().collect();
        (is_over_letter && letter.text.starts_with(char::is_alphabetic)).then(|| Glyph { text, ..letter.clone() })
    };
    glyphs.dedup_by(|next, previous| {
        let joined = add_accent(next, previous).or_else(|| add_accent(previous, next));
        joined.or_else(|| negate_relation(previous, next)).map(|joined| *previous = joined).is_some()
    });
}

/// Chromium draws vertical text as upright glyphs, one below the other.
pub fn join_vertical_text(glyphs: &mut [Glyph]) {
    let is_wide = |glyph: &Glyph| glyph.text.starts_with(|first| first >= FIRST_VERTICAL_CHARACTER);
    let is_below = |previous: &Glyph, next: &Glyph| {
        // A font without vertical forms has its punctuation moved to the other corner.
        let is_moved = [previous, next].iter().any(|glyph| !glyph.text.starts_with(char::is_alphanumeric));
        let shift = if is_moved { MAX_PUNCTUATION_SHIFT } else { 0.0 };
        let advances = VERTICAL_ADVANCES.start() - shift..=VERTICAL_ADVANCES.end() + shift;
        is_wide(previous)
            && is_wide(next)
            && next.direction == previous.direction
            && advances.contains(&-measure_gap(previous, next).y)
            && (next.left - previous.left).abs() < (MAX_VERTICAL_MISALIGNMENT + shift) * previous.font_size
    };
    let mut columns = Vec::from_iter(glyphs.chunk_by_mut(is_below));
    let is_next_column = |index: usize| {
        let Some([previous, next]) = columns.get(index..).and_then(<[_]>::first_chunk) else { return false };
        [previous, next].iter().all(|column| is_wide(&column[0]))
            && COLUMN_SPACINGS.contains(&((previous[0].left - next[0].left) / previous[0].font_size))
            && next[0].baseline >= previous[previous.len() - 1].baseline
    };
    // Horizontal lines of one character have the same positions if they touch, but each is a run of its own.
    let is_vertical = |(index, column): (usize, &&mut [Glyph])| {
        let is_one_run = |pair: &[Glyph]| match pair[0].run_index {
            Some(_) => pair[0].run_index == pair[1].run_index,
            None => column.len() >= MIN_COLUMN_GLYPH_COUNT,
        };
        column.len() > 1
            && (column.windows(2).any(is_one_run)
                || is_next_column(index)
                || index.checked_sub(1).is_some_and(is_next_column))
    };
    let verdicts = Vec::from_iter(columns.iter().enumerate().map(is_vertical));
    let vertical_columns = columns.iter_mut().zip(verdicts).filter(|(_, is_vertical)| *is_vertical);
    vertical_columns.for_each(|(column, _)| column.iter_mut().for_each(Glyph::turn_downward));
}
