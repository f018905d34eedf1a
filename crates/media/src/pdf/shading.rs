//! Cells that have a color and no text, as in a schedule.

use super::glyphs::Glyph;
use super::rows::Inset;
use hayro_interpret::kurbo::Rect;

/// In the page's units.
const MIN_CELL_WIDTH: f64 = 12.0;
const MAX_CELL_HEIGHT: f64 = 48.0;
const MAX_EDGE_ERROR: f64 = 1.5;

/// A filled rectangle.
#[derive(Clone, Copy)]
pub struct Fill {
    pub bounds: Rect,
    /// `None` for a pattern.
    pub color: Option<[u8; 4]>,
}

/// A marker at the start and one at the end of each of `fills` that is beside text and contains none. The empty cells of
/// a striped row have none, and neither has a fill that overlaps one of `other_bounds`.
pub fn list_shaded_cells(fills: &[Fill], glyphs: &[Glyph], other_bounds: &[Rect]) -> Vec<Inset> {
    let centers =
        Vec::from_iter(glyphs.iter().filter(|glyph| !glyph.is_blank()).map(|glyph| glyph.get_bounds().center()));
    let cells =
        fills.iter().filter(|fill| fill.bounds.width() >= MIN_CELL_WIDTH && fill.bounds.height() <= MAX_CELL_HEIGHT);
    let (backgrounds, empty_cells): (Vec<&Fill>, Vec<&Fill>) =
        cells.partition(|fill| centers.iter().any(|&center| fill.bounds.contains(center)));
    let build_markers = |&Fill { bounds, color }: &Fill| {
        let [red, green, blue, _] = color?;
        let is_stripe = |other: &&Fill| other.color == color && (other.bounds.y0 - bounds.y0).abs() < MAX_EDGE_ERROR;
        let is_shaded_cell = centers.iter().any(|center| (bounds.y0..bounds.y1).contains(&center.y))
            && !backgrounds.iter().any(is_stripe)
            && !other_bounds.iter().any(|other| other.intersect(bounds).size().min_side() > MAX_EDGE_ERROR);
        // The markers stay clear of the cell's rules.
        let Rect { x0, x1, .. } = bounds.inflate(-MIN_CELL_WIDTH / 4.0, 0.0);
        is_shaded_cell.then(|| {
            [(x0, format!("[Shaded #{red:02x}{green:02x}{blue:02x}")), (x1, "]".into())]
                .map(|(x, text)| Inset { bounds: Rect { x0: x, x1: x, ..bounds }, text })
        })
    };
    empty_cells.into_iter().filter_map(build_markers).flatten().collect()
}
