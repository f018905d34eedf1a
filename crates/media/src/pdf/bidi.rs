//! Converts a line with right-to-left text from the order in which it is shown to the order in which it is typed.
//!
//! Unicode's bidirectional algorithm is nearly its own inverse. No exact one exists: a number before a Latin word and
//! one after it can be shown alike.

use unicode_bidi::{BidiClass, Level, ParagraphBidiInfo, bidi_class};
use unicode_bidi_mirroring::get_mirrored;

const ARABIC_LETTER_MARK: char = '\u{61c}';

/// For each letter of `text`, whether its script runs from right to left.
pub fn list_directions(text: &str) -> impl DoubleEndedIterator<Item = bool> {
    text.chars().filter_map(|character| match bidi_class(character) {
        BidiClass::L => Some(false),
        BidiClass::R | BidiClass::AL => Some(true),
        _ => None,
    })
}

pub fn has_right_to_left_text(text: &str) -> bool {
    !text.is_ascii() && list_directions(text).any(|is_right_to_left| is_right_to_left)
}

/// `clusters` run from left to right, each with its `Glyph::is_actual_text`. The text within one keeps its order.
pub fn restore_logical_order(clusters: &[(&str, bool)], is_page_right_to_left: bool) -> String {
    // One character stands for each cluster. Brackets face either way here, so they must not be paired.
    let select_character = |text: &str| {
        text.chars().next().filter(|&first| get_mirrored(first).is_none() && !first.is_control()).unwrap_or('!')
    };
    let mut line = String::from_iter(clusters.iter().map(|(text, _)| select_character(text)));
    if !has_right_to_left_text(&line) {
        return clusters.iter().map(|(text, _)| *text).collect();
    }
    let (first, last) = (list_directions(&line).next(), list_directions(&line).next_back());
    let is_right_to_left = is_page_right_to_left || first == Some(true) && last == Some(true);
    // The letter before a number decides how its separators behave, and the leftmost number has none.
    let needs_mark = is_right_to_left && line.chars().any(|character| bidi_class(character) == BidiClass::AL);
    line.insert(0, if needs_mark { ARABIC_LETTER_MARK } else { ' ' });
    let paragraph = ParagraphBidiInfo::new(&line, Some(if is_right_to_left { Level::rtl() } else { Level::ltr() }));
    let levels = &paragraph.reordered_levels_per_char(0..line.len())[1..];
    let mut logical_text = String::new();
    for index in ParagraphBidiInfo::reorder_visual(levels) {
        let (text, is_actual_text) = clusters[index];
        let is_mirrored = levels[index].is_rtl() && !is_actual_text;
        logical_text.extend(text.chars().map(|shape| get_mirrored(shape).filter(|_| is_mirrored).unwrap_or(shape)));
    }
    logical_text
}
