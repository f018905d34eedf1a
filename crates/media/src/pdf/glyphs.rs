//! Collects the text and the position of each glyph that a content stream draws.

use super::annotations::decode_text_string;
use hayro_interpret::font::{self, GlyphRun, PositionedGlyph};
use hayro_interpret::hayro_cmap::BfString;
use hayro_interpret::hayro_syntax::object::{self, Dict};
use hayro_interpret::kurbo::{Affine, BezPath, Vec2};
use hayro_interpret::{BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, SoftMask};
use unicode_normalization::UnicodeNormalization;

const UNITS_PER_EM: f64 = 1000.0;
/// Distances in font sizes.
const MAX_LETTER_SPACING: f64 = 0.2;
const MAX_OVERPRINT_SHIFT: f64 = 0.15;

/// Lengths are in the page's units, on axes that are rotated to `direction`.
#[derive(Clone)]
pub struct Glyph {
    /// In logical order.
    pub text: String,
    /// Whether the file states `text`. Otherwise it names the glyph's shape, which right-to-left text mirrors.
    pub is_actual_text: bool,
    /// The unit vector of the baseline.
    pub direction: Vec2,
    pub left: f64,
    pub right: f64,
    pub baseline: f64,
    pub font_size: f64,
}

impl Glyph {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    pub fn is_parallel_to(&self, other: &Self) -> bool {
        self.direction.dot(other.direction) > 0.9
    }

    /// Expresses the position on the axes of `direction`.
    pub fn rotate_axes(&mut self, direction: Vec2) {
        let origin = self.direction * self.left + self.direction.turn_90() * self.baseline;
        let (left, width) = (direction.dot(origin), self.right - self.left);
        (self.direction, self.left, self.right, self.baseline) =
            (direction, left, left + width, direction.cross(origin));
    }
}

#[derive(Default)]
pub struct GlyphCollector {
    pub glyphs: Vec<Glyph>,
    /// The transform and the code of the first glyph of the previous run.
    previous_run: Option<(Affine, u32)>,
    /// For each open marked-content sequence, its `ActualText` and the index of its first glyph.
    open_sequences: Vec<Option<(String, usize)>>,
}

impl Device<'_> for GlyphCollector {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, properties: DrawProps<'_>, _: &DrawMode) {
        // A run is drawn twice to be both filled and stroked, or slightly shifted to look bold.
        let identity = run.glyphs().first().map(|glyph| (properties.transform * glyph.transform(), glyph.char_code()));
        let runs = std::mem::replace(&mut self.previous_run, identity).zip(identity);
        if runs.is_some_and(|((previous, previous_code), (current, code))| {
            let shift = (previous.inverse() * current).translation().length() / UNITS_PER_EM;
            code == previous_code && shift < MAX_OVERPRINT_SHIFT
        }) {
            return;
        }
        let glyphs = Vec::from_iter(run.glyphs().iter().filter_map(|glyph| convert_glyph(glyph, properties.transform)));
        // A gap between all glyphs of a run separates no words.
        let spacing = glyphs.windows(2).map(|pair| pair[1].left - pair[0].right).reduce(f64::min).unwrap_or(0.0);
        self.glyphs.extend(glyphs.into_iter().map(|glyph| Glyph {
            right: glyph.right + spacing.clamp(0.0, MAX_LETTER_SPACING * glyph.font_size),
            ..glyph
        }));
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        let text = properties.and_then(|properties| properties.get::<object::String>("ActualText"));
        self.open_sequences.push(text.map(|text| (decode_text_string(text.as_bytes()), self.glyphs.len())));
    }

    /// `ActualText` replaces glyphs that shaping has substituted or reordered.
    fn end_marked_content(&mut self) {
        let Some((text, first_index)) = self.open_sequences.pop().flatten() else { return };
        let cluster = self.glyphs.drain(first_index..).reduce(|first, glyph| Glyph {
            left: first.left.min(glyph.left),
            right: first.right.max(glyph.right),
            // A combining mark has no width, and is off the baseline.
            ..if first.right > first.left { first } else { glyph }
        });
        self.glyphs.extend(cluster.map(|glyph| Glyph { text: normalize_glyph(&text), is_actual_text: true, ..glyph }));
    }

    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'_>, _: &DrawMode) {}
    fn draw_image(&mut self, _: Image<'_, '_>, _: ImageDrawProps<'_>) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(&mut self, _: f32, _: Option<SoftMask<'_>>, _: BlendMode, _: bool, _: bool) {}
    fn pop_transparency_group(&mut self) {}
}

/// `None` for a glyph without an area.
fn convert_glyph(glyph: &PositionedGlyph, page_transform: Affine) -> Option<Glyph> {
    let [a, b, c, d, x, y] = (page_transform * glyph.transform()).as_coeffs();
    let (x_axis, origin) = (Vec2::new(a, b), Vec2::new(x, y));
    // Unlike `hypot`, a square root is equal on every platform.
    let scale = x_axis.length_squared().sqrt();
    let direction = x_axis / scale;
    let (left, font_size) = (direction.dot(origin), direction.cross(Vec2::new(c, d)).abs() * UNITS_PER_EM);
    let advance_width = match &**glyph {
        font::Glyph::Outline(glyph) => glyph.advance_width(),
        font::Glyph::Type3(glyph) => glyph.advance_width(),
    };
    let text = match glyph.as_unicode().unwrap_or(BfString::Char(char::REPLACEMENT_CHARACTER)) {
        BfString::Char(character) => normalize_glyph(character.encode_utf8(&mut [0; 4])),
        BfString::String(text) => normalize_glyph(&text),
    };
    let (right, baseline) = (left + scale * f64::from(advance_width.unwrap_or(0.0)), direction.cross(origin));
    font_size.is_normal().then_some(Glyph { text, is_actual_text: false, direction, left, right, baseline, font_size })
}

/// Replaces ligatures and the contextual forms of Arabic letters with the letters that a user types.
fn normalize_glyph(text: &str) -> String {
    match text.contains(|character| matches!(character, '\u{fb00}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}')) {
        true => text.nfkc().collect(),
        false => text.to_owned(),
    }
}
