//! Marks the parts of a content stream in which a regular gap between glyphs is letter spacing.
//!
//! Positions cannot tell `120` with spaced digits from the list `1 2 0`, and the interpreter reports only positions.

use super::glyphs::Glyph;
use super::words::{KERNING_RANGE, measure_gap};
use hayro_interpret::hayro_syntax::content::UntypedIter;
use hayro_interpret::hayro_syntax::object::Object;
use std::ops::RangeInclusive;

/// Of the marked-content sequences that `mark_spaced_text` adds.
pub const SPACED_TEXT_TAG: &str = "LayerpoolSpacedText";
/// Of those in which a regular gap may be either.
pub const UNCERTAIN_SPACING_TAG: &str = "LayerpoolUncertainSpacing";
const MIN_SPACED_DIGIT_COUNT: usize = 3;
/// How many glyphs on each side of a gap may show that it is letter spacing.
const SPACING_SEARCH_COUNT: usize = 8;
/// In font sizes.
const MAX_GAP_DIFFERENCE: f64 = 0.08;
/// Between two runs of one word, which only rounding separates.
const MAX_RUN_GAP: f64 = 0.04;
const LETTER_SPACINGS: RangeInclusive<f64> = 0.1..=1.05;
/// A larger `Tc` may be the distance between the columns of a table.
const CHARACTER_SPACINGS: RangeInclusive<f64> = 0.15..=0.6;
/// Programs also use `Tc` for the one gap of a string of two bytes.
const MIN_STRING_BYTES: usize = 3;
/// They write a text object for each run of text, with a glyph for each of its spaces.
const RUN_PRODUCERS: [&str; 3] = ["Skia/PDF", "LibreOffice", "OpenOffice"];
/// They lay out text themselves. Other programs convert or merge output that may set equal gaps between words as `Tc`.
const LAYOUT_PRODUCERS: [&str; 7] = ["Microsoft", "ReportLab", "FPDF", "TCPDF", "jsPDF", "PDFKit", "pdfTeX"];
/// A page of Ghostscript starts so, also after a merge that has removed the producer's name.
const GHOSTSCRIPT_PROLOGUE: &[u8] = b"q 0.1 0 0 0.1 0 0 cm";

/// How a file's producer expresses letter spacing.
#[derive(Clone, Copy, PartialEq)]
pub enum SpacingStyle {
    TextObjects,
    CharacterSpacing,
    Ambiguous,
}

impl SpacingStyle {
    pub fn from_producer(producer: &str) -> Self {
        let is_listed = |names: &[&str]| names.iter().any(|name| producer.contains(name));
        if is_listed(&RUN_PRODUCERS) {
            Self::TextObjects
        } else if is_listed(&LAYOUT_PRODUCERS) || producer.is_empty() {
            Self::CharacterSpacing
        } else {
            Self::Ambiguous
        }
    }
}

/// Returns `content` with a sequence around each text object or string whose gaps separate no words, or may not.
pub fn mark_spaced_text(content: &[u8], style: SpacingStyle) -> Vec<u8> {
    let style =
        if content.trim_ascii_start().starts_with(GHOSTSCRIPT_PROLOGUE) { SpacingStyle::Ambiguous } else { style };
    let [start_marker, uncertain_marker] = [SPACED_TEXT_TAG, UNCERTAIN_SPACING_TAG].map(|tag| format!(" /{tag} BMC "));
    let end_marker = " EMC ";
    let (mut instructions, mut output) = (UntypedIter::new(content), Vec::with_capacity(content.len()));
    let (mut character_spacing, mut font_size, mut saved_states) = (0.0, 1.0, Vec::new());
    let (mut start, mut is_in_text_object, mut follows_inline_image) = (0, false, false);
    while let Some(instruction) = instructions.next() {
        let operator: &[u8] = instruction.operator;
        // Only an operator with an escape is no slice of `content`.
        let Some(offset) = operator.first().and_then(|byte| content.element_offset(byte)) else { continue };
        let last_operand = instruction.operands().last();
        let last_number = || last_operand?.clone().into_number().map(|number| number.as_f64());
        let (mut prefix, mut suffix) = ("", "");
        match (style, operator) {
            (SpacingStyle::TextObjects, b"BT") if !is_in_text_object => suffix = &start_marker,
            (SpacingStyle::TextObjects, b"ET") if is_in_text_object => suffix = end_marker,
            (_, b"q") => saved_states.push((character_spacing, font_size)),
            (_, b"Q") => (character_spacing, font_size) = saved_states.pop().unwrap_or((character_spacing, font_size)),
            (_, b"Tc") => character_spacing = last_number().unwrap_or(character_spacing),
            (_, b"Tf") => font_size = last_number().unwrap_or(font_size),
            // The content of a form XObject cannot be marked.
            (_, b"Do") if !follows_inline_image => (prefix, suffix) = (&uncertain_marker, end_marker),
            (SpacingStyle::CharacterSpacing | SpacingStyle::Ambiguous, b"Tj" | b"TJ" | b"'")
                if is_in_text_object
                    && CHARACTER_SPACINGS.contains(&(character_spacing / font_size))
                    && last_operand.is_some_and(|text| count_string_bytes(text) >= MIN_STRING_BYTES) =>
            {
                prefix = if style == SpacingStyle::Ambiguous { &uncertain_marker } else { &start_marker };
                suffix = end_marker;
            }
            _ => {}
        }
        // The data of an inline image follows `BI`, so no marker may.
        is_in_text_object = operator == b"BT" || is_in_text_object && !matches!(operator, b"ET" | b"BI");
        follows_inline_image = operator == b"BI";
        let end = offset + operator.len();
        output.extend([prefix.as_bytes(), &content[start..end], suffix.as_bytes()].into_iter().flatten());
        start = end;
    }
    output.extend(&content[start..]);
    output
}

fn count_string_bytes(text: &Object) -> usize {
    match text {
        Object::String(string) => string.as_bytes().len(),
        Object::Array(parts) => {
            parts.iter::<Object>().filter_map(Object::into_string).map(|part| part.as_bytes().len()).sum()
        }
        _ => 0,
    }
}

/// The letter spacing of the `glyphs` of one sequence, in font sizes. Kerning changes only some of their gaps.
pub fn measure_median_spacing<'a>(glyphs: impl Iterator<Item = &'a Glyph> + Clone) -> Option<f64> {
    let pairs = glyphs.clone().zip(glyphs.skip(1));
    let mut gaps = Vec::from_iter(pairs.map(|(previous, next)| (next.left - previous.right) / previous.font_size));
    gaps.sort_by(f64::total_cmp);
    gaps.get(gaps.len().checked_sub(1)? / 2).copied().filter(|gap| LETTER_SPACINGS.contains(gap))
}

/// The text of each run of digits among `glyphs` whose equal gaps could be spaces or letter spacing.
pub fn list_spaced_digits(glyphs: &[&Glyph]) -> Vec<String> {
    let is_digit = |glyph: &Glyph| glyph.text.starts_with(char::is_numeric);
    let is_spaced = |previous: &&Glyph, next: &&Glyph| {
        let gap = measure_gap(previous, next);
        (*KERNING_RANGE.end()..=*CHARACTER_SPACINGS.end()).contains(&gap.x)
            && gap.y.abs() < MAX_GAP_DIFFERENCE
            && [previous, next].iter().all(|glyph| is_digit(glyph) || matches!(glyph.text.as_str(), "." | ","))
    };
    let is_uncertain = |run: &&[&Glyph]| {
        let get_gap = |pair: &[&Glyph]| measure_gap(pair[0], pair[1]).x;
        run.iter().filter(|glyph| is_digit(glyph)).count() >= MIN_SPACED_DIGIT_COUNT
            && run.windows(2).all(|pair| (get_gap(pair) - get_gap(run)).abs() < MAX_GAP_DIFFERENCE)
    };
    let write_run = |run: &[&Glyph]| Vec::from_iter(run.iter().map(|glyph| glyph.text.as_str())).join(" ");
    glyphs.chunk_by(is_spaced).filter(is_uncertain).map(write_run).collect()
}

/// Adds a space before a number that starts a run slightly after the previous one, as in cells without padding.
pub fn separate_numbers(glyphs: &mut Vec<Glyph>) {
    let get_gap = |index: usize| measure_gap(&glyphs[index - 1], &glyphs[index]);
    let is_in_run =
        |index: usize| (1..glyphs.len()).contains(&index) && glyphs[index - 1].run_index == glyphs[index].run_index;
    let starts_number = |&index: &usize| {
        let (previous, next, gap) = (&glyphs[index - 1], &glyphs[index], get_gap(index));
        let is_letter_spacing = |other: usize| is_in_run(other) && (get_gap(other).x - gap.x).abs() < MAX_RUN_GAP / 2.0;
        previous.run_index.zip(next.run_index).is_some_and(|(left, right)| left != right)
            && (MAX_RUN_GAP..=*KERNING_RANGE.end()).contains(&gap.x)
            && gap.y.abs() < MAX_RUN_GAP
            && previous.text.ends_with(|last: char| last.is_ascii_alphanumeric())
            && next.text.starts_with(char::is_numeric)
            && !(index.saturating_sub(SPACING_SEARCH_COUNT)..=index + SPACING_SEARCH_COUNT).any(is_letter_spacing)
    };
    for index in Vec::from_iter((1..glyphs.len()).rev().filter(starts_number)) {
        let space = Glyph {
            text: " ".into(),
            left: glyphs[index - 1].right,
            right: glyphs[index].left,
            ..glyphs[index].clone()
        };
        glyphs.insert(index, space);
    }
}
