//! Check boxes, radio buttons, check marks and crosses that are drawn as paths beside text.

use super::glyphs::Glyph;
use hayro_interpret::hayro_syntax::object::{Dict, Name};
use hayro_interpret::kurbo::{Affine, BezPath, ParamCurve, Point, Rect, Shape as _, Vec2, segments};
use hayro_interpret::{DrawMode, Paint};
use std::ops::RangeInclusive;

/// The longer side of a shape, in the page's units.
const SHAPE_SIZES: RangeInclusive<f64> = 2.0..=48.0;
const MAX_ELEMENT_COUNT: usize = 128;
/// A page with more small shapes is a drawing, and has no marks.
const MAX_SHAPE_COUNT: usize = 2048;
const SEGMENT_SAMPLES: [f64; 5] = [0.0, 0.25, 0.5, 0.75, 1.0];
/// In the font size of the text beside a mark.
const MARK_SIZES: RangeInclusive<f64> = 0.45..=2.2;
const MAX_VERTICAL_OFFSET: f64 = 0.9;
const MAX_LABEL_GAP: f64 = 1.0;
/// Where marks precede their labels.
const MAX_LEADING_MARK_GAP: f64 = 4.0;
/// From the baseline to the center of a mark.
const USUAL_MARK_HEIGHT: f64 = 0.33;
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

    /// Puts each mark beside its label, which is the text that directly follows it, or else the nearest.
    pub fn insert_marks(&self, glyphs: &mut Vec<Glyph>) {
        let marks = self.list_marks(glyphs);
        let has_text_before = Vec::from_iter(marks.iter().map(|mark| has_level_text(mark.0, glyphs, true)));
        let has_trailing_mark = marks.iter().any(|mark| !has_level_text(mark.0, glyphs, false));
        let mut insertions = Vec::from_iter(marks.iter().filter_map(|&(bounds, symbol)| {
            let mut leading_marks = marks.iter().zip(&has_text_before).filter(|(_, has_text)| !**has_text);
            let is_leading = !has_trailing_mark
                || leading_marks.any(|(mark, _)| (mark.0.y0..mark.0.y1).contains(&bounds.center().y));
            locate_mark(bounds, symbol, glyphs, if is_leading { MAX_LEADING_MARK_GAP } else { MAX_LABEL_GAP })
        }));
        insertions.sort_by(|left, right| right.0.cmp(&left.0).then(right.1.left.total_cmp(&left.1.left)));
        insertions.into_iter().for_each(|(index, glyph)| glyphs.insert(index, glyph));
    }

    /// The bounds and the symbol of each mark that is level with some of `glyphs`, and covers none.
    fn list_marks(&self, glyphs: &[Glyph]) -> Vec<(Rect, &'static str)> {
        let Some(middle_glyph) = glyphs.get(glyphs.len() / 2).filter(|_| self.shapes.len() <= MAX_SHAPE_COUNT) else {
            return Vec::new();
        };
        let Vec2 { x, y } = middle_glyph.direction;
        let rotation = Affine::new([x, -y, y, x, 0.0, 0.0]);
        let mut shapes = Vec::from_iter(self.shapes.iter().map(|shape| (shape, classify_shape(shape, rotation))));
        join_diagonals(&mut shapes);
        let all_bounds = Vec::from_iter(shapes.iter().map(|(shape, _)| shape.bounds));
        let (mut marks, mut uncertain_marks) = (Vec::new(), Vec::new());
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
            let is_dot = parts.iter().any(|&(shape, kind)| {
                kind == Kind::Solid { is_round: true }
                    && shape.bounds.width() >= MIN_CONCENTRIC_SIZE * size
                    && shape.lightness < MAX_DOT_LIGHTNESS
            });
            match select_symbol(&parts, size) {
                _ if is_field => {}
                Some(symbol) if touches_other_shape => uncertain_marks.push((bounds, symbol)),
                Some(symbol) => marks.extend(is_beside_text(bounds, rotation, glyphs).then_some((bounds, symbol))),
                None => uncertain_marks.extend(is_dot.then_some((bounds, "●"))),
            }
        }
        // Beside empty boxes, an omitted mark would change the meaning, as the filled dots of a rating do.
        let empty_boxes =
            Vec::from_iter(marks.iter().filter(|mark| EMPTY_SYMBOLS.contains(&mark.1)).map(|mark| mark.0));
        for (bounds, symbol) in uncertain_marks {
            if empty_boxes.iter().any(|&empty_box| are_aligned_peers(empty_box, bounds))
                && !marks.iter().any(|mark| mark.0.contains(bounds.center()))
                && is_beside_text(bounds, rotation, glyphs)
            {
                marks.push((bounds, symbol));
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

/// How far the mark in `bounds` is above its usual height beside `glyph`, in font sizes.
fn measure_mark_rise(bounds: Rect, glyph: &Glyph) -> f64 {
    (glyph.convert_from_page_axes(bounds).center().y - glyph.baseline) / glyph.font_size - USUAL_MARK_HEIGHT
}

/// The gap between the mark in `bounds` and `glyph`, in font sizes. It is negative for a glyph before the mark.
fn measure_mark_gap(bounds: Rect, glyph: &Glyph) -> f64 {
    let Rect { x0, x1, .. } = glyph.convert_from_page_axes(bounds);
    (if glyph.left < x0 { (glyph.right - x0).min(-f64::EPSILON) } else { (glyph.left - x1).max(0.0) }) / glyph.font_size
}

fn has_level_text(bounds: Rect, glyphs: &[Glyph], is_before: bool) -> bool {
    glyphs.iter().any(|glyph| {
        !glyph.is_blank()
            && measure_mark_rise(bounds, glyph).abs() < MAX_VERTICAL_OFFSET
            && (measure_mark_gap(bounds, glyph) < 0.0) == is_before
    })
}

/// The index in `glyphs` for the mark in `bounds`, and its glyph. Text beyond `max_gap` after it is the last choice.
fn locate_mark(bounds: Rect, symbol: &str, glyphs: &[Glyph], max_gap: f64) -> Option<(usize, Glyph)> {
    let measure_rise = |glyph: &Glyph| measure_mark_rise(bounds, glyph);
    let is_level = |glyph: &Glyph| measure_rise(glyph).abs() < MAX_VERTICAL_OFFSET;
    let measure_offset = |glyph: &Glyph| measure_mark_gap(bounds, glyph);
    let candidates = glyphs.iter().enumerate().filter(|(_, glyph)| !glyph.is_blank() && is_level(glyph));
    let rank_label = |glyph: &Glyph| match measure_offset(glyph) {
        offset if (0.0..MAX_LABEL_GAP).contains(&offset) => {
            (0, offset + f64::from(measure_rise(glyph).abs() > USUAL_MARK_HEIGHT))
        }
        offset => (if offset < max_gap { 1 } else { 2 }, offset.abs()),
    };
    let (index, label) = candidates.min_by(|(_, left), (_, right)| {
        let (left, right) = (rank_label(left), rank_label(right));
        left.0.cmp(&right.0).then(left.1.total_cmp(&right.1))
    })?;
    let (offset, Rect { x0, x1, .. }) = (measure_offset(label), label.convert_from_page_axes(bounds));
    // A label before the mark may have a second line.
    let label_length =
        glyphs[index..].iter().take_while(|glyph| is_level(glyph) && measure_offset(glyph) < 0.0).count();
    let is_adjacent = (0.0..MAX_LABEL_GAP).contains(&offset);
    let rise = Some(measure_rise(label)).filter(|rise| !is_adjacent && rise.abs() > USUAL_MARK_HEIGHT).unwrap_or(0.0);
    let mark = Glyph {
        text: format!(" {symbol} "),
        is_actual_text: true,
        left: x0,
        right: if is_adjacent { label.left } else { x1 },
        baseline: label.baseline + rise * label.font_size,
        ..label.clone()
    };
    let is_leading_space = |glyph: &&Glyph| glyph.is_blank() && is_level(glyph) && measure_offset(glyph) >= 0.0;
    let space_count = glyphs[..index].iter().rev().take_while(is_leading_space).count();
    Some((index + label_length - space_count, mark))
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

/// `rotation` maps the page's axes to those of its text.
fn is_beside_text(bounds: Rect, rotation: Affine, glyphs: &[Glyph]) -> bool {
    let (glyphs, size) = (glyphs.iter().filter(|glyph| !glyph.is_blank()), bounds.size().max_side());
    let is_level = |glyph: &Glyph| {
        let offset = (rotation * bounds.center()).y - (rotation * glyph.get_bounds().center()).y;
        offset.abs() < MAX_VERTICAL_OFFSET * glyph.font_size && MARK_SIZES.contains(&(size / glyph.font_size))
    };
    let interior = bounds.inflate(-bounds.width() / 4.0, -bounds.height() / 4.0);
    glyphs.clone().any(is_level) && !glyphs.clone().any(|glyph| glyph.get_bounds().overlaps(interior))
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
    if shape.is_filled && area > MAX_STROKE_FILL { Kind::Other } else { classify_strokes(&points) }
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
