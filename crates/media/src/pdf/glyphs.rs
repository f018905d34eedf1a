//! The text and the position of a glyph.

use hayro_interpret::kurbo::{Affine, Rect, Vec2};

/// Distances in font sizes.
pub const LETTER_HEIGHT: f64 = 0.5;
const MAX_SHADOW_SHIFT: f64 = 0.35;
const MAX_BASELINE_ERROR: f64 = 0.06;

/// Lengths are in the page's units, on axes that are rotated to `direction`.
#[derive(Clone, Default)]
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
    /// Identifies the run of text that it belongs to, if the file's producer is known to write such runs.
    pub run_index: Option<usize>,
}

impl Glyph {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    pub fn is_parallel_to(&self, other: &Self) -> bool {
        self.direction.dot(other.direction) > 0.9
    }

    /// The box of its lowercase letters, on the page's axes.
    pub fn get_bounds(&self) -> Rect {
        let Vec2 { x, y } = self.direction;
        let bounds = Rect::new(self.left, self.baseline, self.right, self.baseline + LETTER_HEIGHT * self.font_size);
        Affine::new([x, y, -y, x, 0.0, 0.0]).transform_rect_bbox(bounds)
    }

    /// `bounds` are on the page's axes.
    pub fn convert_from_page_axes(&self, bounds: Rect) -> Rect {
        let Vec2 { x, y } = self.direction;
        Affine::new([x, -y, y, x, 0.0, 0.0]).transform_rect_bbox(bounds)
    }

    /// Whether `other`, which has the same text, repeats this glyph as its outline or shadow, or to look bold.
    pub fn is_repeated_by(&self, other: &Self) -> bool {
        let offset = other.get_origin() - self.get_origin();
        let shift = Vec2::new(self.direction.dot(offset).abs(), self.direction.cross(offset).abs()) / self.font_size;
        // On one baseline, a doubled letter is most of its width away.
        let half_width = (self.right - self.left) / self.font_size / 2.0;
        let max_shift = if shift.y > MAX_BASELINE_ERROR { MAX_SHADOW_SHIFT } else { half_width.min(MAX_SHADOW_SHIFT) };
        self.is_parallel_to(other)
            && (other.font_size / self.font_size - 1.0).abs() < MAX_BASELINE_ERROR
            && shift.x <= max_shift
            && shift.y < MAX_SHADOW_SHIFT
    }

    /// On the page's axes.
    fn get_origin(&self) -> Vec2 {
        self.direction * self.left + self.direction.turn_90() * self.baseline
    }

    /// Makes an upright glyph part of a line that runs downward, with one em for each glyph.
    pub fn turn_downward(&mut self) {
        self.rotate_axes(-self.direction.turn_90());
        (self.left, self.right) = (self.left - self.font_size, self.left);
    }

    /// Expresses the position on the axes of `direction`.
    pub fn rotate_axes(&mut self, direction: Vec2) {
        let origin = self.get_origin();
        let (left, width) = (direction.dot(origin), self.right - self.left);
        (self.direction, self.left, self.right, self.baseline) =
            (direction, left, left + width, direction.cross(origin));
    }
}
