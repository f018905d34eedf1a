//! Whether a small drawing has a label, as a check box or an icon does.

use super::glyphs::Glyph;
use hayro_interpret::kurbo::{Affine, Rect, Vec2};
use std::ops::RangeInclusive;

/// In the font size of the text beside a mark.
const MARK_SIZES: RangeInclusive<f64> = 0.45..=2.2;
pub const MAX_VERTICAL_OFFSET: f64 = 0.9;
/// Of a mark that is above or below its label.
const STACKED_MARK_SIZES: RangeInclusive<f64> = 0.6..=2.2;
const MAX_STACKED_DISTANCE: f64 = 3.0;
const MAX_STACKED_GAP: f64 = 0.5;
/// From the baseline to the center of a mark.
pub const USUAL_MARK_HEIGHT: f64 = 0.33;

/// Whether `bounds` have the size of a letter of `glyphs` whose height is within `max_offset` of theirs, and cover none.
pub fn is_beside_text(bounds: Rect, glyphs: &[Glyph], max_offset: f64) -> bool {
    let Some(Vec2 { x, y }) = glyphs.get(glyphs.len() / 2).map(|glyph| glyph.direction) else { return false };
    let rotation = Affine::new([x, -y, y, x, 0.0, 0.0]);
    let (glyphs, size) = (glyphs.iter().filter(|glyph| !glyph.is_blank()), bounds.size().max_side());
    let is_level = |glyph: &Glyph| {
        let offset = (rotation * bounds.center()).y - (rotation * glyph.get_bounds().center()).y;
        offset.abs() < max_offset * glyph.font_size && MARK_SIZES.contains(&(size / glyph.font_size))
    };
    let interior = bounds.inflate(-bounds.width() / 4.0, -bounds.height() / 4.0);
    glyphs.clone().any(is_level) && !glyphs.clone().any(|glyph| glyph.get_bounds().overlaps(interior))
}

/// How far the mark in `bounds` is above its usual height beside `glyph`, in font sizes.
fn measure_mark_rise(bounds: Rect, glyph: &Glyph) -> f64 {
    (glyph.convert_from_page_axes(bounds).center().y - glyph.baseline) / glyph.font_size - USUAL_MARK_HEIGHT
}

/// The gap between the mark in `bounds` and `glyph`, in font sizes. It is negative for a glyph before the mark.
fn measure_mark_gap(bounds: Rect, glyph: &Glyph) -> f64 {
    let Rect { x0, x1, .. } = glyph.convert_from_page_axes(bounds);
    (if glyph.left < x0 { (glyph.right - x0).min(-f64::EPSILON) } else { (glyph.left - x1).max(0.0) }) / glyph.font_size
}

/// Whether a letter of `glyphs` that has the size of `bounds` is directly above or below them, and none is beside them.
pub fn has_stacked_label(bounds: Rect, glyphs: &[Glyph]) -> bool {
    let measure_distance = |glyph: &Glyph| measure_mark_rise(bounds, glyph).abs();
    let mut glyphs = glyphs.iter().filter(|glyph| !glyph.is_blank());
    let candidates = glyphs.clone().filter(|glyph| measure_mark_gap(bounds, glyph).abs() < MAX_STACKED_GAP);
    let nearest = candidates.min_by(|left, right| measure_distance(left).total_cmp(&measure_distance(right)));
    nearest.is_some_and(|label| {
        measure_distance(label) < MAX_STACKED_DISTANCE
            && STACKED_MARK_SIZES.contains(&(bounds.size().max_side() / label.font_size))
            && glyphs.all(|glyph| measure_distance(glyph) >= MAX_VERTICAL_OFFSET)
    })
}
