//! The text of a PDF, in the order in which it is drawn. Spaces and line breaks follow from the glyphs' positions.

use hayro_interpret::font::{Glyph, GlyphRun, PositionedGlyph};
use hayro_interpret::hayro_cmap::BfString;
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::kurbo::{Affine, BezPath, Point};
use hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps, InterpreterCache,
    InterpreterSettings, RectExt, SoftMask, interpret_page,
};
use std::ops::RangeInclusive;
use unicode_normalization::char::decompose_compatible;

/// Distances from the end of the previous glyph, in thousandths of its font size.
const KERNING_RANGE: RangeInclusive<f64> = -1000.0..=150.0;
const MAX_LETTER_SPACING: f64 = 200.0;
const MAX_OVERPRINT_SHIFT: f64 = 150.0;
const MIN_SCRIPT_SHIFT: f64 = 150.0;
const MAX_BASELINE_SHIFT: f64 = 700.0;
const MAX_LINE_SPACING: f64 = 2000.0;
const END_MARKER: &[u8] = b"%%EOF";
const END_MARKER_SEARCH_BYTES: usize = 4096;
const LIGATURES: RangeInclusive<char> = '\u{fb00}'..='\u{fb06}';

/// Stops at the page that exceeds `max_text_bytes`.
pub fn extract_pdf_text(file: Vec<u8>, max_text_bytes: usize) -> Result<String, String> {
    let is_truncated =
        !file.windows(END_MARKER.len()).rev().take(END_MARKER_SEARCH_BYTES).any(|bytes| bytes == END_MARKER);
    let pdf = Pdf::new(file).map_err(|error| match error {
        LoadPdfError::Decryption(_) => "the PDF is protected by a password",
        LoadPdfError::Invalid => "the PDF is damaged",
    })?;
    let (cache, mut text, mut text_page_count) = (InterpreterCache::new(), String::new(), 0);
    for (page, page_number) in pdf.pages().iter().zip(1..) {
        let (bounds, mut device) = (page.media_box().to_kurbo(), TextDevice::default());
        let mut context = Context::new(Affine::IDENTITY, bounds, &cache, pdf.xref(), InterpreterSettings::default());
        interpret_page(page, &mut context, &mut device);
        if device.text.contains(char::is_alphanumeric) {
            text += &format!("[Page {page_number}]\n{}\n\n", device.text.trim());
            text_page_count += 1;
        } else {
            text += &format!("[Page {page_number} has no text]\n\n");
        }
        if text.len() > max_text_bytes {
            return Ok(text);
        }
    }
    match text_page_count {
        1.. if is_truncated && text_page_count < pdf.pages().len() => Err("the PDF is truncated".into()),
        1.. => Ok(text.trim_end().to_owned()),
        0 => Err("the PDF has no text; if it is scanned or its text is outlined, send its pages as images".into()),
    }
}

#[derive(Default)]
struct TextDevice {
    text: String,
    /// From the page to the space of the previous glyph, with the origin at the end of that glyph.
    previous_space: Option<Affine>,
    /// The transform and the code of the first glyph of the previous run.
    previous_run: Option<(Affine, u32)>,
}

impl TextDevice {
    fn append_separator(&mut self, Point { x, y }: Point) {
        if y.abs() > MAX_BASELINE_SHIFT {
            self.text.truncate(self.text.trim_end().len());
            self.text += if y.abs() > MAX_LINE_SPACING { "\n\n" } else { "\n" };
        } else if !KERNING_RANGE.contains(&x) {
            self.append_character(' ');
        }
    }

    /// A raised or lowered digit must not join the number before it.
    fn append_glyph(&mut self, text: &str, baseline_shift: f64) {
        if baseline_shift.abs() > MIN_SCRIPT_SHIFT
            && self.text.ends_with(char::is_numeric)
            && text.starts_with(char::is_numeric)
        {
            self.text.push(if baseline_shift > 0.0 { '^' } else { ' ' });
        }
        text.chars().for_each(|character| self.append_character(character));
    }

    fn append_character(&mut self, character: char) {
        if LIGATURES.contains(&character) {
            decompose_compatible(character, |letter| self.text.push(letter));
        } else if character != ' ' || !self.text.ends_with(char::is_whitespace) {
            self.text.push(character);
        }
    }
}

impl Device<'_> for TextDevice {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, properties: DrawProps<'_>, _: &DrawMode) {
        // A run is drawn twice to be both filled and stroked, or slightly shifted to look bold.
        let identity = run.glyphs().first().map(|glyph| (properties.transform * glyph.transform(), glyph.char_code()));
        let runs = std::mem::replace(&mut self.previous_run, identity).zip(identity);
        if runs.is_some_and(|((previous, previous_code), (current, code))| {
            code == previous_code && (previous.inverse() * current).translation().length() < MAX_OVERPRINT_SHIFT
        }) {
            return;
        }
        let measure_gap = |glyph: &PositionedGlyph| {
            let transform = properties.transform * glyph.transform();
            let advance_width = match &**glyph {
                Glyph::Outline(glyph) => glyph.advance_width(),
                Glyph::Type3(glyph) => glyph.advance_width(),
            };
            let end = transform * Affine::translate((f64::from(advance_width.unwrap_or(0.0)), 0.0));
            self.previous_space.replace(end.inverse()).map_or(Point::ZERO, |space| space * transform * Point::ZERO)
        };
        let gaps = Vec::from_iter(run.glyphs().iter().map(measure_gap));
        // A gap between all glyphs of a run separates no words.
        let letter_spacing = gaps.iter().skip(1).map(|gap| gap.x).reduce(f64::min).unwrap_or(0.0);
        for (glyph, gap) in run.glyphs().iter().zip(gaps) {
            self.append_separator(gap - (letter_spacing.clamp(0.0, MAX_LETTER_SPACING), 0.0));
            match glyph.as_unicode().unwrap_or(BfString::Char(char::REPLACEMENT_CHARACTER)) {
                BfString::Char(character) => self.append_glyph(character.encode_utf8(&mut [0; 4]), gap.y),
                BfString::String(text) => self.append_glyph(&text, gap.y),
            }
        }
    }

    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'_>, _: &DrawMode) {}
    fn draw_image(&mut self, _: Image<'_, '_>, _: ImageDrawProps<'_>) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(&mut self, _: f32, _: Option<SoftMask<'_>>, _: BlendMode, _: bool, _: bool) {}
    fn pop_transparency_group(&mut self) {}
}
