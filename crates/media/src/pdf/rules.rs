//! Ruled lines, which separate the cells of a table however near their texts are, or strike text out.

use super::bidi::has_right_to_left_text;
use super::glyphs::Glyph;
use hayro_interpret::kurbo::{BezPath, PathSeg, Rect, Shape};
use hayro_interpret::{DrawMode, Paint};
use std::ops::RangeInclusive;

/// In the page's units.
const MAX_RULE_THICKNESS: f64 = 2.5;
const MAX_STRIKE_THICKNESS: f64 = 8.0;
const MIN_RULE_LENGTH: f64 = 6.0;
const MAX_RULE_SLANT: f64 = 0.1;
/// A page with more is a drawing, and has none.
const MAX_RULE_COUNT: usize = 8192;
/// Distances in font sizes.
const STRIKE_HEIGHTS: RangeInclusive<f64> = 0.15..=0.45;
/// That of a wavy line.
const MAX_STRIKE_HEIGHT: f64 = 0.35;
const MAX_STRIKE_OVERHANG: f64 = 0.6;
const MAX_EARLY_STRIKE_OVERHANG: f64 = 0.05;
/// Of each channel of a color.
const MAX_DARK_VALUE: u8 = 64;

#[derive(Default)]
pub struct Rules {
    bounds: Vec<Rect>,
    /// The lines that are no edge of a larger shape, each with the length by which it may exceed a text that it strikes out.
    separate_lines: Vec<(Rect, f64)>,
}

impl Rules {
    /// `path` is in the page's units. `has_text` tells whether an area has an earlier glyph.
    pub fn add_path(&mut self, path: &BezPath, paint: &Paint, mode: &DrawMode, has_text: impl Fn(Rect) -> bool) {
        let is_rule = |bounds: &Rect, max_thickness| {
            bounds.size().min_side() <= max_thickness && bounds.size().max_side() >= MIN_RULE_LENGTH
        };
        if self.bounds.len().max(self.separate_lines.len()) > MAX_RULE_COUNT {
            return;
        }
        let parts = path.subpaths().map(|elements| elements.bounding_box());
        let thin_parts = Vec::from_iter(parts.filter(|bounds| is_rule(bounds, MAX_STRIKE_THICKNESS)));
        // A line below its text may be a highlight, or belong to a diagram in which the text's background hides it.
        let is_dark = matches!(paint, Paint::Color(color) if color.to_rgba().to_rgba8()[..3].iter().all(|&value| value < MAX_DARK_VALUE));
        // The dashes of a line are subpaths.
        let bounds = path.bounding_box();
        if path.subpaths().nth(2).is_some() && is_rule(&bounds, MAX_RULE_THICKNESS) && has_text(bounds) {
            self.separate_lines.push((bounds, MAX_STRIKE_OVERHANG));
        }
        self.separate_lines.extend(thin_parts.iter().filter_map(|&bounds| match has_text(bounds) {
            true => Some((bounds, MAX_STRIKE_OVERHANG)),
            false => is_dark.then_some((bounds, MAX_EARLY_STRIKE_OVERHANG)),
        }));
        if matches!(mode, DrawMode::Fill(_)) {
            self.bounds.extend(thin_parts.into_iter().filter(|bounds| is_rule(bounds, MAX_RULE_THICKNESS)));
        } else {
            let lines = path.segments().filter(|segment| matches!(segment, PathSeg::Line(_)));
            self.bounds.extend(lines.map(|line| line.bounding_box()).filter(|bounds| is_rule(bounds, MAX_RULE_SLANT)));
        }
    }

    pub fn remove_rules(&mut self, is_removed: impl Fn(Rect) -> bool) {
        if self.bounds.len() <= MAX_RULE_COUNT {
            self.bounds.retain(|&rule| !is_removed(rule));
            self.separate_lines.retain(|&(rule, _)| !is_removed(rule));
        }
    }

    /// Brackets the glyphs that a rule of their own length crosses.
    pub fn mark_struck_text(&self, glyphs: &mut [Glyph]) {
        if self.bounds.len() > MAX_RULE_COUNT {
            return;
        }
        let is_struck_by = |glyph: &Glyph, rule: &Rect| {
            let rule = glyph.convert_from_page_axes(*rule);
            STRIKE_HEIGHTS.contains(&((rule.center().y - glyph.baseline) / glyph.font_size))
                && (rule.x0..rule.x1).contains(&glyph.left.midpoint(glyph.right))
                && rule.height() < rule.width().min(MAX_STRIKE_HEIGHT * glyph.font_size)
        };
        let mut rest = glyphs;
        while let Some(first) = rest.first() {
            let center = first.get_bounds().center();
            let mut near_rules = self
                .separate_lines
                .iter()
                .filter(|(rule, _)| rule.inflate(first.font_size, first.font_size).contains(center));
            let rule = near_rules.find(|(rule, _)| is_struck_by(first, rule));
            let count = rule.map_or(1, |(rule, _)| rest.iter().take_while(|glyph| is_struck_by(glyph, rule)).count());
            let run;
            (run, rest) = rest.split_at_mut(count);
            let Some(&(rule, max_overhang)) = rule else { continue };
            let rule = run[0].convert_from_page_axes(rule);
            let overhang = (run[0].left - rule.x0).max(rule.x1 - run[count - 1].right) / run[0].font_size;
            let is_right_to_left = run.iter().any(|glyph| has_right_to_left_text(&glyph.text));
            let has_word = run.iter().any(|glyph| glyph.text.starts_with(char::is_alphanumeric));
            let mut shown = Vec::from_iter(run.iter_mut().filter(|glyph| !glyph.is_blank()));
            if is_right_to_left {
                shown.reverse();
            }
            if overhang < max_overhang && has_word {
                shown[0].text.insert_str(0, "[Struck out: ");
                shown.last_mut().expect("a word has a glyph").text.push(']');
                shown.iter_mut().for_each(|glyph| glyph.is_actual_text = true);
            }
        }
    }

    pub fn into_bounds(self) -> Vec<Rect> {
        if self.bounds.len() > MAX_RULE_COUNT { Vec::new() } else { self.bounds }
    }
}
