//! Collects the visible glyphs that a content stream draws, and the drawings that change their meaning.

use super::annotations::decode_text_string;
use super::clusters::{join_accents, join_vertical_text};
use super::formulas::{join_formulas, join_scripts, list_stack_notes};
use super::glyphs::{Glyph, LETTER_HEIGHT};
use super::graphics::{Graphics, SymbolNumbers};
use super::layout::Overlay;
use super::marks::SmallShapes;
use super::rules::Rules;
use super::spacing::{
    SPACED_TEXT_TAG, UNCERTAIN_SPACING_TAG, list_spaced_digits, measure_median_spacing, separate_numbers,
};
use super::visibility::{PaintedAreas, is_colorless};
use hayro_interpret::font::{self, GlyphRun, PositionedGlyph};
use hayro_interpret::hayro_cmap::{BfString, WritingMode};
use hayro_interpret::hayro_syntax::object::{self, Dict};
use hayro_interpret::kurbo::{Affine, BezPath, Rect, Shape, Vec2};
use hayro_interpret::{BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, SoftMask};
use std::collections::HashMap;
use unicode_normalization::UnicodeNormalization;

const UNITS_PER_EM: f64 = 1000.0;
/// Distances in font sizes.
const MAX_LETTER_SPACING: f64 = 0.21;
/// Of capitals or other letters that are spaced for emphasis. TeX's space between words is wider.
const MAX_EMPHASIS_SPACING: f64 = 0.3;
const MIN_EMPHASIS_GLYPH_COUNT: usize = 3;
/// A longer run that starts with letters is one word also with this spacing, or with digits.
const MAX_TITLE_SPACING: f64 = 0.35;
const MIN_TITLE_GLYPH_COUNT: usize = 5;
/// How many earlier glyphs of the same text a glyph is compared with.
const OVERPRINT_SEARCH_COUNT: usize = 256;
/// In the page's units.
const MAX_BAR_THICKNESS: f64 = 1.5;
/// An image with fewer pixels in the height of a lowercase letter cannot show that letter.
const MIN_SCAN_LETTER_PIXELS: f64 = 2.0;
/// An image of this part of the page may be its scan.
const MIN_SCAN_AREA_FRACTION: f64 = 0.5;
const UNLIMITED_BOUNDS: Rect = Rect::new(-1e9, -1e9, 1e9, 1e9);
const TEXT_BELOW_IMAGE_NOTE: &str = "[An image covers text of this page. That text is its transcript, or is hidden]";
const UNKNOWN_OPACITY_NOTE: &str = "[An image may hide text of this page]";

struct DrawnGlyph {
    glyph: Glyph,
    bounds: Rect,
    /// It is clipped, covered or repeated.
    is_hidden: bool,
    is_colorless: bool,
    /// It is neither filled nor stroked, as a scan's transcript is.
    is_invisible: bool,
    /// It is below an image that may show it, as a scan shows its transcript.
    is_below_image: bool,
}

/// What a content stream shows.
pub struct VisibleContent {
    /// In the order in which they were drawn.
    pub glyphs: Vec<Glyph>,
    pub overlay: Overlay,
    /// Each states what is uncertain about `glyphs`.
    pub notes: Vec<String>,
}

/// A marked-content sequence.
enum Sequence {
    Replacement(Replacement),
    SpacedText { first_glyph_index: usize },
    UncertainSpacing { first_glyph_index: usize },
    Other,
}

/// A marked-content sequence that has an `ActualText`.
struct Replacement {
    text: String,
    first_glyph_index: usize,
    /// Of the paths and images in it.
    drawing_bounds: Option<Rect>,
}

pub struct GlyphCollector {
    glyphs: Vec<DrawnGlyph>,
    indices_by_text: HashMap<String, Vec<usize>>,
    open_sequences: Vec<Sequence>,
    areas: PaintedAreas,
    bars: Vec<Rect>,
    rules: Rules,
    shapes: SmallShapes,
    graphics: Graphics,
    /// The texts whose gaps may or may not separate numbers.
    spaced_digits: Vec<String>,
    has_page_sized_image: bool,
    /// An image is above text, and its opacity there is unknown.
    has_uncertain_cover: bool,
}

impl GlyphCollector {
    /// Without `page_bounds`, the content is an annotation's appearance, which has coordinates of its own and may
    /// be drawn over anything.
    pub fn new(page_bounds: Option<Rect>) -> Self {
        let mut areas = PaintedAreas::new(page_bounds.unwrap_or(UNLIMITED_BOUNDS));
        if page_bounds.is_none() {
            areas.add_backdrop(UNLIMITED_BOUNDS, false);
        }
        let (glyphs, indices_by_text, open_sequences, bars, rules, shapes, graphics) = Default::default();
        let (spaced_digits, has_page_sized_image, has_uncertain_cover) = Default::default();
        Self {
            glyphs,
            indices_by_text,
            open_sequences,
            areas,
            bars,
            rules,
            shapes,
            graphics,
            spaced_digits,
            has_page_sized_image,
            has_uncertain_cover,
        }
    }

    /// `annotations` are those above the content, with their bounds. Without `symbol_numbers`, no graphic gets a marker.
    pub fn into_visible_content(
        mut self,
        annotations: &[(Rect, Dict)],
        symbol_numbers: Option<&mut SymbolNumbers>,
    ) -> VisibleContent {
        let is_visible = |drawn: &DrawnGlyph| {
            !drawn.is_hidden && (!drawn.is_colorless || drawn.glyph.is_blank() || self.areas.has_backdrop(drawn.bounds))
        };
        self.glyphs.retain(is_visible);
        let is_scan =
            self.has_page_sized_image || self.glyphs.iter().all(|drawn| drawn.is_below_image || drawn.glyph.is_blank());
        self.glyphs.retain(|drawn| is_scan || !drawn.is_below_image);
        let mut notes = Vec::new();
        notes.extend(self.glyphs.iter().any(|drawn| drawn.is_below_image).then(|| TEXT_BELOW_IMAGE_NOTE.into()));
        notes.extend(self.has_uncertain_cover.then(|| UNKNOWN_OPACITY_NOTE.into()));
        if !self.spaced_digits.is_empty() {
            notes
                .push(format!("[These spaced digits may be one number or several: {}]", self.spaced_digits.join("; ")));
        }
        let transcript = self.glyphs.iter().filter(|drawn| drawn.is_below_image || drawn.is_invisible);
        self.graphics.remove_scans(transcript.map(|drawn| drawn.bounds));
        let mut glyphs = Vec::from_iter(self.glyphs.into_iter().map(|drawn| drawn.glyph));
        join_accents(&mut glyphs);
        join_vertical_text(&mut glyphs);
        separate_numbers(&mut glyphs);
        self.rules.mark_struck_text(&mut glyphs);
        notes.extend(join_formulas(&mut glyphs, &self.bars));
        join_scripts(&mut glyphs, &self.bars);
        notes.extend(list_stack_notes(&glyphs));
        for (bounds, annotation) in annotations {
            self.shapes.add_annotation(*bounds, annotation);
            self.graphics.add_annotation(*bounds, annotation);
        }
        let marks = self.shapes.list_marks(&glyphs);
        let (symbols, figures) = symbol_numbers
            .map(|numbers| self.graphics.list_unread(&glyphs, &marks, self.areas.get_page_area(), numbers))
            .unwrap_or_default();
        let insets = marks.into_iter().chain(symbols).collect();
        VisibleContent { glyphs, overlay: Overlay { insets, figures, rules: self.rules.into_bounds() }, notes }
    }

    pub fn has_bars(&self) -> bool {
        !self.bars.is_empty()
    }

    /// It replaces an earlier glyph that it repeats.
    fn add_glyph(&mut self, mut glyph: Glyph, mut is_colorless: bool, is_invisible: bool) {
        glyph.run_index = self.open_sequences.iter().find_map(|sequence| match sequence {
            Sequence::SpacedText { first_glyph_index } => Some(*first_glyph_index),
            _ => None,
        });
        let (bounds, indices) = (glyph.get_bounds(), self.indices_by_text.entry(glyph.text.clone()).or_default());
        let is_hidden = self.areas.is_clipped(bounds);
        let is_repeated = |&&index: &&usize| {
            self.glyphs.get(index).is_some_and(|earlier| {
                !earlier.is_hidden && earlier.glyph.is_repeated_by(&glyph) && earlier.glyph.text == glyph.text
            })
        };
        let recent_indices = &indices[indices.len().saturating_sub(OVERPRINT_SEARCH_COUNT)..];
        if let Some(&index) = recent_indices.iter().find(is_repeated).filter(|_| !is_hidden) {
            self.glyphs[index].is_hidden = true;
            is_colorless &= self.glyphs[index].is_colorless;
        }
        if !is_colorless && !glyph.is_blank() {
            // Its edges touch its neighbors.
            self.areas.add_backdrop(bounds.inflate(-bounds.width() / 4.0, 0.0), false);
        }
        indices.push(self.glyphs.len());
        self.glyphs.push(DrawnGlyph { glyph, bounds, is_hidden, is_colorless, is_invisible, is_below_image: false });
    }

    /// A white glyph, such as a disc, may be between a fill and text of its color.
    fn matches_backdrop(&self, bounds: Rect, properties: &DrawProps) -> bool {
        let is_white_below = |drawn: &DrawnGlyph| {
            drawn.is_colorless && !drawn.glyph.is_blank() && drawn.bounds.contains(bounds.center())
        };
        self.areas.matches_backdrop(bounds, properties) && !self.glyphs.iter().any(is_white_below)
    }

    fn add_drawing(&mut self, bounds: Rect) {
        if bounds.height() < MAX_BAR_THICKNESS && bounds.width() > bounds.height() {
            self.bars.push(bounds);
        }
        for sequence in &mut self.open_sequences {
            if let Sequence::Replacement(Replacement { drawing_bounds, .. }) = sequence {
                *drawing_bounds = Some(drawing_bounds.map_or(bounds, |earlier| earlier.union(bounds)));
            }
        }
    }

    /// Extends each glyph from `first_index` on over the spacing that follows it.
    fn apply_letter_spacing(&mut self, first_index: usize) {
        let glyphs = self.glyphs.get_mut(first_index..).unwrap_or_default();
        let shown_glyphs = glyphs.iter().filter(|drawn| !drawn.is_hidden).map(|drawn| &drawn.glyph);
        if let Some(spacing) = measure_median_spacing(shown_glyphs) {
            glyphs.iter_mut().for_each(|DrawnGlyph { glyph, .. }| glyph.right += spacing * glyph.font_size);
        }
    }

    /// `ActualText` replaces glyphs that shaping has substituted or reordered, or text that is drawn as outlines.
    fn replace_glyphs(&mut self, Replacement { text, first_glyph_index, drawing_bounds }: Replacement) {
        let parts = Vec::from_iter(self.glyphs.drain(first_glyph_index..).filter(|drawn| !drawn.is_hidden));
        let is_colorless = !parts.is_empty() && parts.iter().all(|drawn| drawn.is_colorless);
        let is_invisible = is_colorless && parts.iter().all(|drawn| drawn.is_invisible);
        let cluster = parts.into_iter().map(|drawn| drawn.glyph).reduce(|first, glyph| Glyph {
            left: first.left.min(glyph.left),
            right: first.right.max(glyph.right),
            // A combining mark has no width, and is off the baseline.
            ..if first.right > first.left { first } else { glyph }
        });
        let convert_drawing = |Rect { x0: left, x1: right, y0: baseline, y1 }| {
            let (direction, font_size) = (Vec2::new(1.0, 0.0), (y1 - baseline).max(1.0));
            Glyph { direction, left, right, baseline, font_size, ..Glyph::default() }
        };
        if let Some(bounds) = drawing_bounds {
            self.shapes.remove_shapes(|shape_bounds| bounds.contains(shape_bounds.center()));
            self.graphics.remove_graphics(|graphic_bounds| bounds.inflate(1.0, 1.0).contains_rect(graphic_bounds));
        }
        if let Some(glyph) = cluster.or(drawing_bounds.map(convert_drawing)) {
            self.add_glyph(Glyph { text, is_actual_text: true, ..glyph }, is_colorless, is_invisible);
        }
    }
}

impl Device<'_> for GlyphCollector {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, properties: DrawProps<'_>, mode: &DrawMode) {
        let convert = |glyph| convert_glyph(glyph, properties.transform, run.writing_mode());
        let glyphs = Vec::from_iter(run.glyphs().iter().filter_map(convert));
        // The glyphs of a Type 3 font can have colors of their own.
        let has_own_colors = run.glyphs().first().is_some_and(|glyph| matches!(**glyph, font::Glyph::Type3(_)));
        let is_invisible = matches!(mode, DrawMode::Invisible);
        let is_colorless = is_invisible || !has_own_colors && is_colorless(&properties);
        let may_match_backdrop = !has_own_colors && matches!(mode, DrawMode::Fill(_));
        let spacing = measure_letter_spacing(&glyphs);
        for glyph in glyphs {
            if glyph.is_blank() || !may_match_backdrop || !self.matches_backdrop(glyph.get_bounds(), &properties) {
                self.add_glyph(
                    Glyph { right: glyph.right + spacing * glyph.font_size, ..glyph },
                    is_colorless,
                    is_invisible,
                );
            }
        }
    }

    fn begin_marked_content(&mut self, tag: &[u8], properties: Option<&Dict<'_>>) {
        let first_glyph_index = self.glyphs.len();
        self.open_sequences.push(match properties.and_then(|entries| entries.get::<object::String>("ActualText")) {
            Some(text) => {
                let text = normalize_glyph(&decode_text_string(text.as_bytes()));
                Sequence::Replacement(Replacement { text, first_glyph_index, drawing_bounds: None })
            }
            None if tag == SPACED_TEXT_TAG.as_bytes() => Sequence::SpacedText { first_glyph_index },
            None if tag == UNCERTAIN_SPACING_TAG.as_bytes() => Sequence::UncertainSpacing { first_glyph_index },
            None => Sequence::Other,
        });
    }

    fn end_marked_content(&mut self) {
        match self.open_sequences.pop() {
            Some(Sequence::Replacement(replacement)) => self.replace_glyphs(replacement),
            Some(Sequence::SpacedText { first_glyph_index }) => self.apply_letter_spacing(first_glyph_index),
            Some(Sequence::UncertainSpacing { first_glyph_index }) => {
                let drawn = self.glyphs.iter().skip(first_glyph_index);
                let shown = drawn.filter(|drawn| !drawn.is_hidden && !drawn.is_invisible);
                self.spaced_digits.extend(list_spaced_digits(&Vec::from_iter(shown.map(|drawn| &drawn.glyph))));
            }
            Some(Sequence::Other) | None => {}
        }
    }

    fn draw_path(&mut self, path: &BezPath, properties: DrawProps<'_>, mode: &DrawMode) {
        let path = properties.transform * path;
        let bounds = path.bounding_box();
        let half_width = match mode {
            DrawMode::Stroke(stroke) => {
                f64::from(stroke.line_width) * properties.transform.determinant().abs().sqrt() / 2.0
            }
            _ => 0.0,
        };
        let cover = self.areas.find_path_cover(&path, &properties, mode);
        if let Some(cover) = cover.as_ref().filter(|cover| cover.bounds.size().min_side() > MAX_BAR_THICKNESS) {
            // A scanner may paint the paper over its transcript.
            let is_paper = is_colorless(&properties);
            let glyphs = self.glyphs.iter_mut().filter(|drawn| !(is_paper && drawn.is_colorless));
            glyphs.for_each(|drawn| drawn.is_hidden = drawn.is_hidden || cover.contains_area(drawn.bounds));
            self.shapes.remove_shapes(|shape_bounds| cover.contains_area(shape_bounds));
            self.graphics.remove_graphics(|graphic_bounds| cover.contains_area(graphic_bounds));
            self.rules.remove_rules(|rule| cover.contains_area(rule.inflate(MAX_BAR_THICKNESS, MAX_BAR_THICKNESS)));
        }
        let is_clipped = self.areas.is_clipped(bounds);
        if !is_clipped {
            self.shapes.add_path(&path, &properties.paint, mode, half_width);
            self.graphics.add_path(&path, &properties, mode, &self.areas);
        }
        self.areas.add_path(&path, &properties, mode, half_width, cover);
        if !is_colorless(&properties) {
            self.add_drawing(bounds);
            if !is_clipped {
                // A line also touches the glyph before its text.
                let has_text = |area| {
                    self.glyphs
                        .iter()
                        .any(|drawn| drawn.bounds.inflate(-drawn.bounds.width() / 4.0, 0.0).overlaps(area))
                };
                self.rules.add_path(&path, &properties.paint, mode, has_text);
            }
        }
    }

    fn draw_image(&mut self, image: Image<'_, '_>, properties: ImageDrawProps<'_>) {
        let pixel_bounds = Rect::new(0.0, 0.0, image.width().into(), image.height().into());
        let bounds = properties.transform.transform_rect_bbox(pixel_bounds);
        let is_candidate = |drawn: &DrawnGlyph| !drawn.is_hidden && !drawn.is_colorless;
        let shown_bounds = self.areas.clip_bounds(bounds);
        let has_glyph_below =
            self.glyphs.iter().any(|drawn| is_candidate(drawn) && shown_bounds.contains_rect(drawn.bounds));
        let find_cover = || self.areas.find_image_cover(&image, properties.transform);
        let cover = has_glyph_below.then(find_cover);
        self.has_uncertain_cover |= matches!(cover, Some(None));
        if let Some(cover) = cover.flatten() {
            let pixels_per_unit = (pixel_bounds.area() / bounds.area()).sqrt();
            for drawn in self.glyphs.iter_mut().filter(|drawn| is_candidate(drawn) && cover.contains_area(drawn.bounds))
            {
                drawn.is_below_image = true;
                drawn.is_hidden = LETTER_HEIGHT * drawn.glyph.font_size * pixels_per_unit < MIN_SCAN_LETTER_PIXELS;
            }
            self.has_page_sized_image |= cover.bounds.area() >= MIN_SCAN_AREA_FRACTION * self.areas.get_page_area();
        }
        self.shapes.add_unknown_shape(bounds);
        self.graphics.add_image(&image, shown_bounds);
        self.areas.add_backdrop(bounds, false);
        self.add_drawing(bounds);
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        self.areas.push_clip(&clip.path);
    }

    fn pop_clip(&mut self) {
        self.areas.pop_scope();
    }

    fn push_transparency_group(&mut self, opacity: f32, mask: Option<SoftMask<'_>>, mode: BlendMode, _: bool, _: bool) {
        self.areas.push_group(opacity == 1.0 && mask.is_none() && mode == BlendMode::Normal);
    }

    fn pop_transparency_group(&mut self) {
        self.areas.pop_scope();
    }
}

/// The part of the gap between all `glyphs` of a run that separates no words, in font sizes.
fn measure_letter_spacing(glyphs: &[Glyph]) -> f64 {
    let gaps = glyphs.windows(2).map(|pair| (pair[1].left - pair[0].right) / pair[0].font_size);
    let spacing = gaps.reduce(f64::min).unwrap_or(0.0);
    let is_letter = |glyph: &Glyph| glyph.text.starts_with(char::is_alphabetic);
    let is_emphasis = spacing < MAX_EMPHASIS_SPACING
        && glyphs.len() >= MIN_EMPHASIS_GLYPH_COUNT
        && glyphs.iter().all(is_letter)
        || spacing < MAX_TITLE_SPACING && glyphs.len() >= MIN_TITLE_GLYPH_COUNT && glyphs[..2].iter().all(is_letter);
    // A run without space glyphs separates its words by gaps, also if each word has one character.
    let is_letter_spacing = spacing < MAX_LETTER_SPACING || is_emphasis || glyphs.iter().any(Glyph::is_blank);
    if is_letter_spacing { spacing.clamp(0.0, MAX_LETTER_SPACING) } else { 0.0 }
}

/// `None` for a glyph without an area.
fn convert_glyph(glyph: &PositionedGlyph, page_transform: Affine, mode: WritingMode) -> Option<Glyph> {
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
    let mut glyph = Glyph { text, direction, left, right, baseline, font_size, ..Glyph::default() };
    if mode == WritingMode::Vertical {
        glyph.turn_downward();
    }
    font_size.is_normal().then_some(glyph)
}

/// Replaces ligatures and the contextual forms of Arabic letters with the letters that a user types.
fn normalize_glyph(text: &str) -> String {
    match text.contains(|character| matches!(character, '\u{fb00}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}')) {
        true => text.nfkc().collect(),
        false => text.to_owned(),
    }
}
