//! Marks the parts of a content stream in which a regular gap between glyphs is letter spacing.
//!
//! Positions cannot tell `120` with spaced digits from the list `1 2 0`, and the interpreter reports only positions.

use super::glyphs::Glyph;
use hayro_interpret::hayro_syntax::content::UntypedIter;
use hayro_interpret::hayro_syntax::object::Object;
use std::ops::RangeInclusive;

/// Of the marked-content sequences that `mark_spaced_text` adds.
pub const SPACED_TEXT_TAG: &str = "LayerpoolSpacedText";
/// In font sizes.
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

/// Returns `content` with a sequence around each text object or string whose gaps separate no words.
pub fn mark_spaced_text(content: &[u8], style: SpacingStyle) -> Vec<u8> {
    if style == SpacingStyle::Ambiguous || content.trim_ascii_start().starts_with(GHOSTSCRIPT_PROLOGUE) {
        return content.to_vec();
    }
    let (start_marker, end_marker) = (format!(" /{SPACED_TEXT_TAG} BMC "), " EMC ");
    let (mut instructions, mut output) = (UntypedIter::new(content), Vec::with_capacity(content.len()));
    let (mut character_spacing, mut font_size, mut saved_states) = (0.0, 1.0, Vec::new());
    let (mut start, mut is_in_text_object) = (0, false);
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
            (SpacingStyle::CharacterSpacing, b"Tj" | b"TJ" | b"'")
                if is_in_text_object
                    && CHARACTER_SPACINGS.contains(&(character_spacing / font_size))
                    && last_operand.is_some_and(|text| count_string_bytes(text) >= MIN_STRING_BYTES) =>
            {
                (prefix, suffix) = (&start_marker, end_marker);
            }
            _ => {}
        }
        // The data of an inline image follows `BI`, so no marker may.
        is_in_text_object = operator == b"BT" || is_in_text_object && !matches!(operator, b"ET" | b"BI");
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
