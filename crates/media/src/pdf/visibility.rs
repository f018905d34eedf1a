//! What a page paints besides glyphs, as far as it decides whether a glyph can be seen.

use hayro_interpret::kurbo::{BezPath, Rect, Shape};
use hayro_interpret::{BlendMode, DrawProps, Paint};

/// A path whose area is this part of its bounding box is that rectangle.
const MIN_RECTANGLE_FILL: f64 = 0.999;

/// A clip or a transparency group.
#[derive(Clone, Copy)]
struct Scope {
    bounds: Rect,
    /// An opaque fill covers all of itself that is inside `bounds`.
    is_opaque: bool,
}

pub struct PaintedAreas {
    /// Innermost last. The first is the page.
    scopes: Vec<Scope>,
    /// Of everything that is not white.
    backdrops: Vec<Rect>,
}

impl PaintedAreas {
    pub fn new(page_bounds: Rect) -> Self {
        Self { scopes: vec![Scope { bounds: page_bounds, is_opaque: true }], backdrops: Vec::new() }
    }

    fn get_scope(&self) -> Scope {
        self.scopes[self.scopes.len() - 1]
    }

    pub fn push_clip(&mut self, path: &BezPath) {
        let Scope { bounds, is_opaque } = self.get_scope();
        let bounds = bounds.intersect(path.bounding_box());
        self.scopes.push(Scope { bounds, is_opaque: is_opaque && is_rectangle(path) });
    }

    pub fn push_group(&mut self, is_opaque: bool) {
        let scope = self.get_scope();
        self.scopes.push(Scope { is_opaque: scope.is_opaque && is_opaque, ..scope });
    }

    pub fn pop_scope(&mut self) {
        self.scopes.truncate((self.scopes.len() - 1).max(1));
    }

    pub fn is_clipped(&self, bounds: Rect) -> bool {
        let clip = self.get_scope().bounds;
        clip.is_zero_area() || !clip.overlaps(bounds)
    }

    pub fn add_backdrop(&mut self, bounds: Rect) {
        if !self.is_clipped(bounds) {
            self.backdrops.push(bounds.intersect(self.get_scope().bounds));
        }
    }

    /// White text is read from a backdrop, and invisible text transcribes one, such as a scan.
    pub fn has_backdrop(&self, bounds: Rect) -> bool {
        self.backdrops.iter().any(|backdrop| backdrop.overlaps(bounds))
    }

    /// The area that filling `path`, which is in the page's units, certainly covers.
    pub fn find_covered_area(&self, path: &BezPath, properties: &DrawProps) -> Option<Rect> {
        let Paint::Color(color) = &properties.paint else { return None };
        let is_opaque = color.to_rgba().to_rgba8()[3] == u8::MAX
            && properties.soft_mask.is_none()
            && properties.blend_mode == BlendMode::Normal;
        let scope = self.get_scope();
        (is_opaque && scope.is_opaque && is_rectangle(path)).then(|| path.bounding_box().intersect(scope.bounds))
    }
}

/// Whether `properties` leave white paper unchanged.
pub fn is_colorless(properties: &DrawProps) -> bool {
    let Paint::Color(color) = &properties.paint else { return false };
    properties.blend_mode == BlendMode::Normal
        && matches!(color.to_rgba().to_rgba8(), [.., 0] | [u8::MAX, u8::MAX, u8::MAX, _])
}

fn is_rectangle(path: &BezPath) -> bool {
    let subpath_count =
        path.iter().filter(|element| matches!(element, hayro_interpret::kurbo::PathEl::MoveTo(_))).count();
    subpath_count == 1 && path.area().abs() >= MIN_RECTANGLE_FILL * path.bounding_box().area()
}
