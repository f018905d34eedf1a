//! Joins glyphs that are drawn apart and read together: a letter with its accent, and the parts of a fraction.

use super::glyphs::Glyph;
use super::lines::write_words;
use hayro_interpret::kurbo::Rect;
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
/// Distances in font sizes.
const MAX_ACCENT_SHIFT: f64 = 0.5;
const MAX_BAR_DISTANCE: f64 = 1.2;
const MAX_BAR_OVERHANG: f64 = 0.2;
const MAX_NEIGHBOR_GAP: f64 = 1.0;

/// An accent is drawn directly before or after its letter.
pub fn join_accents(glyphs: &mut Vec<Glyph>) {
    let add_accent = |letter: &Glyph, accent: &Glyph| {
        let &(_, mark) = ACCENTS.iter().find(|(text, _)| *text == accent.text)?;
        let is_over_letter = (letter.left..letter.right).contains(&accent.left.midpoint(accent.right))
            && (accent.baseline - letter.baseline).abs() < MAX_ACCENT_SHIFT * letter.font_size;
        // An accent replaces the dot of an i.
        let text = letter.text.replace('ı', "i").chars().chain([mark]).nfc().collect();
        (is_over_letter && letter.text.starts_with(char::is_alphabetic)).then(|| Glyph { text, ..letter.clone() })
    };
    glyphs.dedup_by(|next, previous| {
        add_accent(next, previous).or_else(|| add_accent(previous, next)).map(|joined| *previous = joined).is_some()
    });
}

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
fn find_fraction(glyphs: &[Glyph], index: usize, bar: Rect) -> Option<(std::ops::Range<usize>, Glyph)> {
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
    // A table's border or an underline is no part of a line of text.
    let neighbor = glyphs[..start].last().into_iter().chain(glyphs.get(end)).find(|glyph| {
        (glyphs[index].baseline..bar.y0).contains(&glyph.baseline)
            && glyph.baseline > glyphs[index].baseline
            && (bar.x0 - glyph.right).max(glyph.left - bar.x1) < MAX_NEIGHBOR_GAP * glyph.font_size
    })?;
    let [numerator, denominator] = parts.map(|part| match write_words(part, false) {
        text if text.chars().all(char::is_alphanumeric) => text,
        text => format!("({text})"),
    });
    let text = format!(" {numerator}/{denominator} ");
    (margin < MAX_BAR_OVERHANG * neighbor.font_size)
        .then(|| (start..end, Glyph { text, is_actual_text: true, left: bar.x0, right: bar.x1, ..neighbor.clone() }))
}
