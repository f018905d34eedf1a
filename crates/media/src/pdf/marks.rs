//! Check boxes, radio buttons, check marks and crosses that are drawn as paths beside text.

use super::glyphs::Glyph;
use super::labels::{MAX_VERTICAL_OFFSET, has_stacked_label, is_beside_text};
use super::rows::Inset;
use hayro_interpret::hayro_syntax::object::{Dict, Name};
use hayro_interpret::kurbo::{Affine, BezPath, ParamCurve, PathSeg, Point, Rect, Shape as _, Vec2, segments};
use hayro_interpret::{DrawMode, Paint};
use std::ops::RangeInclusive;

/// The longer side of a shape, in the page's units.
const SHAPE_SIZES: RangeInclusive<f64> = 2.0..=48.0;
const MAX_ELEMENT_COUNT: usize = 128;
/// A page with more small shapes is a drawing, and has no marks.
const MAX_SHAPE_COUNT: usize = 2048;
pub const SEGMENT_SAMPLES: [f64; 5] = [0.0, 0.25, 0.5, 0.75, 1.0];
/// A line chart has more.
const MAX_CHECK_MARK_LINE_COUNT: usize = 2;
const EMPTY_SYMBOLS: [&str; 2] = ["☐", "○"];
/// Ratios of the shorter side to the longer one.
const MIN_BOX_ASPECT: f64 = 0.8;
const MIN_STROKE_ASPECT: f64 = 0.45;
/// The parts of its bounds that an outline encloses.
const SQUARE_FILLS: RangeInclusive<f64> = 0.88..=1.01;
const CIRCLE_FILLS: RangeInclusive<f64> = 0.73..=0.82;
const MAX_STROKE_FILL: f64 = 0.6;
/// As parts of the size of a box. A shape from this size on is its border or its background.
const MIN_CONCENTRIC_SIZE: f64 = 0.7;
const MAX_CONTENT_SIZE: f64 = 3.0;
const MAX_PEER_DIFFERENCE: f64 = 0.25;
const MAX_FRAME_WIDTH: f64 = 0.22;
const MIN_BOX_DISTANCE: f64 = 0.1;
/// Lightness runs from 0 to 1.
const MIN_CONTRAST: f64 = 0.05;
const MAX_DARK_LIGHTNESS: f64 = 0.3;
const MAX_DOT_LIGHTNESS: f64 = 0.65;
const MIN_EMPTY_LIGHTNESS: f64 = 0.9;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Frame { is_round: bool },
    Solid { is_round: bool },
    CheckMark,
    Cross,
    Diagonal { is_rising: bool },
    Other,
}

struct Shape {
    /// It includes the width of a stroke.
    bounds: Rect,
    path: BezPath,
    is_filled: bool,
    lightness: f64,
}

#[derive(Default)]
pub struct SmallShapes {
    /// In the order in which they were drawn.
    shapes: Vec<Shape>,
    /// Of the form fields, whose own value tells whether the box below them is checked.
    field_bounds: Vec<Rect>,
}

impl SmallShapes {
    /// `path` is in the page's units, and a stroke extends `half_width` beyond it.
    pub fn add_path(&mut self, path: &BezPath, paint: &Paint, mode: &DrawMode, half_width: f64) {
        let [red, green, blue, alpha] = match paint {
            Paint::Color(color) => color.to_rgba().to_rgba8().map(|value| f64::from(value) / 255.0),
            _ => [0.5, 0.5, 0.5, 1.0],
        };
        if alpha > 0.0 {
            let lightness = 1.0 - alpha * (1.0 - (red + green + blue) / 3.0);
            let bounds = path.bounding_box().inflate(half_width, half_width);
            self.add_shape(bounds, path, !matches!(mode, DrawMode::Stroke(_)), lightness);
        }
    }

    pub fn add_unknown_shape(&mut self, bounds: Rect) {
        self.add_shape(bounds, &BezPath::new(), true, 0.0);
    }

    fn add_shape(&mut self, bounds: Rect, path: &BezPath, is_filled: bool, lightness: f64) {
        if SHAPE_SIZES.contains(&bounds.size().max_side()) && self.shapes.len() <= MAX_SHAPE_COUNT {
            let path = if path.elements().len() > MAX_ELEMENT_COUNT { BezPath::new() } else { path.clone() };
            self.shapes.push(Shape { bounds, path, is_filled, lightness });
        }
    }

    pub fn add_annotation(&mut self, bounds: Rect, annotation: &Dict) {
        match annotation.get::<Name>("Subtype").as_ref().map(Name::as_str) {
            Some("Widget") => self.field_bounds.push(bounds),
            Some("Link" | "Popup" | "Highlight") => {}
            _ => self.add_unknown_shape(bounds),
        }
    }

    pub fn remove_shapes(&mut self, is_removed: impl Fn(Rect) -> bool) {
        if self.shapes.len() <= MAX_SHAPE_COUNT {
            self.shapes.retain(|shape| !is_removed(shape.bounds));
        }
    }

    /// The marks that have a label among `glyphs`, and cover none of them.
    pub fn list_marks(&self, glyphs: &[Glyph]) -> Vec<Inset> {
        let Some(middle_glyph) = glyphs.get(glyphs.len() / 2).filter(|_| self.shapes.len() <= MAX_SHAPE_COUNT) else {
            return Vec::new();
        };
        let Vec2 { x, y } = middle_glyph.direction;
        let rotation = Affine::new([x, -y, y, x, 0.0, 0.0]);
        let mut shapes = Vec::from_iter(self.shapes.iter().map(|shape| (shape, classify_shape(shape, rotation))));
        join_diagonals(&mut shapes);
        let all_bounds = Vec::from_iter(shapes.iter().map(|(shape, _)| shape.bounds));
        let (mut marks, mut uncertain_marks) = (Vec::new(), Vec::new());
        let has_label =
            |bounds| is_beside_text(bounds, glyphs, MAX_VERTICAL_OFFSET) || has_stacked_label(bounds, glyphs);
        // The largest shape of a group is its box.
        while let Some((first, kind)) = select_next_shape(&shapes) {
            let (bounds, size) = (first.bounds, first.bounds.size().max_side());
            let is_part = |shape: &Shape| {
                std::ptr::eq(shape, first)
                    || is_box(kind)
                        && bounds.contains(shape.bounds.center())
                        && shape.bounds.size().max_side() < MAX_CONTENT_SIZE * size
            };
            let parts = Vec::from_iter(shapes.extract_if(.., |(shape, _)| is_part(shape)));
            let margin = MIN_BOX_DISTANCE * size;
            // Such as a cell of a grid, or a part of a picture.
            let touches_other_shape =
                all_bounds.iter().filter(|other| other.overlaps(bounds.inflate(margin, margin))).count() > parts.len();
            let is_field = self.field_bounds.iter().any(|field| field.contains(bounds.center()));
            let filled_symbol = parts.iter().find_map(|&(shape, kind)| {
                let Kind::Solid { is_round } = kind else { return None };
                (shape.bounds.width() >= MIN_CONCENTRIC_SIZE * size && shape.lightness < MAX_DOT_LIGHTNESS)
                    .then_some(if is_round { "●" } else { "■" })
            });
            let build_mark = |symbol: &str| Inset { bounds, text: symbol.into() };
            match select_symbol(&parts, size) {
                _ if is_field => {}
                Some(symbol) if touches_other_shape => uncertain_marks.push(build_mark(symbol)),
                Some(symbol) => marks.extend(has_label(bounds).then(|| build_mark(symbol))),
                // A square with other content is an icon.
                None => uncertain_marks
                    .extend(filled_symbol.filter(|&symbol| symbol == "●" || parts.len() == 1).map(build_mark)),
            }
        }
        // Beside empty boxes, an omitted mark would change the meaning, as the filled dots of a rating do.
        let empty_marks = marks.iter().filter(|mark| EMPTY_SYMBOLS.contains(&mark.text.as_str()));
        let empty_boxes = Vec::from_iter(empty_marks.map(|mark| mark.bounds));
        for mark in uncertain_marks {
            if empty_boxes.iter().any(|&empty_box| are_aligned_peers(empty_box, mark.bounds))
                && !marks.iter().any(|other| other.bounds.contains(mark.bounds.center()))
                && has_label(mark.bounds)
            {
                marks.push(mark);
            }
        }
        marks
    }
}

fn are_aligned_peers(first: Rect, second: Rect) -> bool {
    let (offset, tolerance) = (first.center() - second.center(), MAX_PEER_DIFFERENCE * first.width());
    offset.x.abs().min(offset.y.abs()) < tolerance
        && (first.width() - second.width()).abs().max((first.height() - second.height()).abs()) < tolerance
}

fn is_box(kind: Kind) -> bool {
    matches!(kind, Kind::Frame { .. } | Kind::Solid { .. })
}

/// The largest box, or else any other shape.
fn select_next_shape<'a>(shapes: &[(&'a Shape, Kind)]) -> Option<(&'a Shape, Kind)> {
    let get_rank = |(shape, kind): &(&Shape, Kind)| if is_box(*kind) { shape.bounds.area() } else { 0.0 };
    shapes.iter().copied().max_by(|left, right| get_rank(left).total_cmp(&get_rank(right)))
}

/// A cross may be drawn as two paths.
fn join_diagonals(shapes: &mut Vec<(&Shape, Kind)>) {
    shapes.dedup_by(|(next, next_kind), (previous, kind)| {
        let is_cross = matches!((*kind, *next_kind), (Kind::Diagonal { .. }, Kind::Diagonal { .. }))
            && kind != next_kind
            && previous.bounds.intersect(next.bounds).area() > MIN_CONCENTRIC_SIZE * previous.bounds.area();
        is_cross.then(|| *kind = Kind::Cross).is_some()
    });
}

/// `parts` are a box of `size` with the shapes in it, or one other shape.
fn select_symbol(parts: &[(&Shape, Kind)], size: f64) -> Option<&'static str> {
    let (mut background, mut frame, mut content) = (1.0, None, None);
    for &(shape, kind) in parts {
        let is_visible = (shape.lightness - background).abs() > MIN_CONTRAST;
        match kind {
            Kind::Frame { is_round } if shape.bounds.size().max_side() >= MIN_CONCENTRIC_SIZE * size => {
                frame = frame.or((shape.lightness < 1.0 - MIN_CONTRAST).then_some(is_round));
                // A selected radio button is often a thick ring.
                if shape.bounds.width() - shape.path.bounding_box().width() > MAX_FRAME_WIDTH * size && is_visible {
                    content = Some(Kind::Solid { is_round });
                }
            }
            Kind::Solid { is_round } if shape.bounds.size().max_side() >= MIN_CONCENTRIC_SIZE * size => {
                // A light fill inside a darker one leaves a frame.
                frame = frame.or((shape.lightness > background + MIN_CONTRAST).then_some(is_round));
                (background, content) = (shape.lightness, None);
            }
            _ if is_visible => {
                content = Some(if content.is_some_and(|other| other != kind) { Kind::Other } else { kind })
            }
            _ => {}
        }
    }
    let is_square = frame == Some(false) || parts.iter().any(|(_, kind)| *kind == Kind::Solid { is_round: false });
    match (frame, content) {
        (_, Some(Kind::CheckMark)) => Some(if is_square { "☑" } else { "✓" }),
        (_, Some(Kind::Cross)) => Some(if is_square { "☒" } else { "✗" }),
        (Some(true), Some(Kind::Solid { is_round: true })) => Some("◉"),
        (Some(false), Some(_)) => Some("▣"),
        (Some(is_round), None) if background < MAX_DARK_LIGHTNESS => Some(if is_round { "●" } else { "■" }),
        (Some(is_round), None) if background > MIN_EMPTY_LIGHTNESS => Some(if is_round { "○" } else { "☐" }),
        _ => None,
    }
}

fn classify_shape(shape: &Shape, rotation: Affine) -> Kind {
    let path = rotation * &shape.path;
    let bounds = path.bounding_box();
    let aspect = bounds.size().min_side() / bounds.size().max_side();
    if aspect.is_nan() || aspect < MIN_STROKE_ASPECT {
        return Kind::Other;
    }
    // In the unit square, with y upward.
    let normalize = |Point { x, y }| Point::new((x - bounds.x0) / bounds.width(), (y - bounds.y0) / bounds.height());
    let list_points = |elements: &[_]| {
        let samples = segments(elements.iter().copied()).flat_map(|segment| SEGMENT_SAMPLES.map(|t| segment.eval(t)));
        Vec::from_iter(samples.map(normalize))
    };
    let outlines = Vec::from_iter(path.subpaths().map(list_points).filter(|points| !points.is_empty()));
    let mut areas = Vec::from_iter(outlines.iter().map(|points| measure_area(points)));
    areas.sort_by(|left, right| right.total_cmp(left));
    let (points, area) = (outlines.concat(), areas.first().copied().unwrap_or(0.0));
    let is_closed =
        shape.is_filled || points.first().zip(points.last()).is_some_and(|(a, b)| (*a - *b).length_squared() < 0.01);
    let is_round = CIRCLE_FILLS.contains(&area);
    if aspect >= MIN_BOX_ASPECT && is_closed && (is_round || SQUARE_FILLS.contains(&area)) {
        return match areas[1..] {
            [] if shape.is_filled => Kind::Solid { is_round },
            [] => Kind::Frame { is_round },
            [inner_area] if inner_area > area / 2.0 => Kind::Frame { is_round },
            _ => Kind::Other,
        };
    }
    let line_count =
        path.segments().filter(|segment| matches!(segment, PathSeg::Line(line) if line.p0 != line.p1)).count();
    match classify_strokes(&points) {
        _ if shape.is_filled && area > MAX_STROKE_FILL => Kind::Other,
        Kind::CheckMark if !is_closed && line_count > MAX_CHECK_MARK_LINE_COUNT => Kind::Other,
        kind => kind,
    }
}

fn measure_area(points: &[Point]) -> f64 {
    let edges = points.iter().zip(points.iter().cycle().skip(1));
    edges.map(|(start, end)| start.to_vec2().cross(end.to_vec2())).sum::<f64>().abs() / 2.0
}

/// `points` are those of a path that spans the unit square.
fn classify_strokes(points: &[Point]) -> Kind {
    let has_point = |xs: RangeInclusive<f64>, ys: RangeInclusive<f64>| {
        points.iter().any(|point| xs.contains(&point.x) && ys.contains(&point.y))
    };
    let (low, high) = (-0.1..=0.25, 0.75..=1.1);
    let rises = has_point(low.clone(), low.clone()) && has_point(high.clone(), high.clone());
    let falls = has_point(low.clone(), high.clone()) && has_point(high.clone(), low.clone());
    let is_on_diagonal =
        |point: &Point| rises && (point.x - point.y).abs() < 0.25 || falls && (point.x + point.y - 1.0).abs() < 0.25;
    if (rises || falls) && points.iter().all(is_on_diagonal) {
        return if rises && falls { Kind::Cross } else { Kind::Diagonal { is_rising: rises } };
    }
    // A short arm from the left descends to a vertex, from which a long arm rises to the top right.
    let is_check_mark = has_point(0.15..=0.55, -0.1..=0.05)
        && has_point(-0.1..=0.05, 0.2..=0.75)
        && has_point(high.clone(), 0.95..=1.1)
        && !has_point(-0.1..=0.55, 0.85..=1.1)
        && !has_point(0.7..=1.1, -0.1..=0.25);
    if is_check_mark { Kind::CheckMark } else { Kind::Other }
}
