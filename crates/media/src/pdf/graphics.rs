//! Images and drawings whose content is not read. Each leaves a marker in the text, since it may have text or a state.

use super::glyphs::Glyph;
use super::labels::is_beside_text;
use super::marks::SEGMENT_SAMPLES;
use super::rows::Inset;
use super::shading::{Fill, list_shaded_cells};
use super::visibility::{PaintedAreas, is_colorless};
use hayro_interpret::hayro_syntax::object::{Dict, Name};
use hayro_interpret::kurbo::{BezPath, ParamCurve, PathEl, Point, Rect, Shape, segments};
use hayro_interpret::pattern::Pattern;
use hayro_interpret::{CacheKey, DrawMode, DrawProps, Image, Paint};
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

/// In the page's units.
const MAX_SYMBOL_SIZE: f64 = 48.0;
/// A larger box is the background or the border of something else.
const MAX_BOX_SIZE: f64 = 26.0;
const MIN_BOX_SIZE: f64 = 3.0;
const MAX_LINE_THICKNESS: f64 = 4.0;
const MIN_FIGURE_SIZE: f64 = 8.0;
const MAX_BAR_ERROR: f64 = 0.8;
/// Between the parts of one symbol, and of one figure.
const MAX_SYMBOL_GAP: f64 = 0.5;
const MAX_FIGURE_GAP: f64 = 24.0;
/// From the height of a symbol to that of its text, in font sizes. A cell may have two lines.
const MAX_SYMBOL_OFFSET: f64 = 0.75;
/// Between two bars of a chart, in their thickness.
const MAX_BAR_SPACING: f64 = 6.0;
/// The ratio of the shorter side to the longer one.
const MIN_BOX_ASPECT: f64 = 0.7;
/// How far the outline of a box or a circle is from its bounds, as a part of their shorter side.
const MAX_CORNER_DEPTH: f64 = 0.16;
/// A large image with fewer pixels is a fill.
const MIN_FIGURE_PIXEL_COUNT: u64 = 16;
/// A smaller part of the page that has transparency, and text above it, is a shadow or an ornament.
const MIN_BACKGROUND_AREA_FRACTION: f64 = 0.5;
/// Beyond this count, the graphics of a page are one. That bounds the time.
const MAX_GRAPHIC_COUNT: usize = 1024;
/// Shapes are equal if their points are, on a grid of this size. The offset keeps round coordinates off its lines.
const GRID_SIZE: f64 = 12.0;
const GRID_OFFSET: f64 = 0.37;
const DRAWN_ANNOTATIONS: [&str; 7] = ["Ink", "Line", "PolyLine", "Polygon", "Circle", "Square", "Stamp"];

/// The number of each symbol of a document, by its fingerprint.
pub type SymbolNumbers = HashMap<u64, usize>;

/// Of a group of graphics, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// A square or a circle, which has a meaning only as a symbol.
    Box,
    Drawing,
    MaskedImage,
    Image,
}

#[derive(Clone, Copy)]
struct Graphic {
    bounds: Rect,
    kind: Kind,
    /// Graphics with equal values look equal.
    fingerprint: u64,
}

#[derive(Default)]
pub struct Graphics {
    /// Each has the parts up to `MAX_SYMBOL_SIZE` that touch each other.
    small_groups: Vec<Graphic>,
    large_drawings: Vec<Graphic>,
    large_images: Vec<Graphic>,
    /// The filled rectangles, some of which may form a chart.
    fills: Vec<Fill>,
    field_bounds: Vec<Rect>,
}

impl Graphics {
    /// `path` is in the page's units, and `areas` are those below it.
    pub fn add_path(&mut self, path: &BezPath, properties: &DrawProps, mode: &DrawMode, areas: &PaintedAreas) {
        let bounds = areas.clip_bounds(path.bounding_box());
        let size = bounds.size();
        let kind = match path.subpaths().all(is_line_or_box) {
            true if is_picture_fill(&properties.paint, mode, bounds) => Kind::MaskedImage,
            false => Kind::Drawing,
            true if (MIN_BOX_SIZE..=MAX_BOX_SIZE).contains(&size.max_side())
                && size.min_side() >= MIN_BOX_ASPECT * size.max_side() =>
            {
                Kind::Box
            }
            true => {
                let is_bar = matches!(mode, DrawMode::Fill(_) | DrawMode::FillAndStroke(..))
                    && size.min_side() > MAX_LINE_THICKNESS
                    && path.subpaths().nth(1).is_none();
                if is_bar && !is_colorless(properties) && self.fills.len() < MAX_GRAPHIC_COUNT {
                    let color = match &properties.paint {
                        Paint::Color(color) => Some(color.to_rgba().to_rgba8()),
                        Paint::Pattern(_) => None,
                    };
                    self.fills.push(Fill { bounds, color });
                }
                return;
            }
        };
        if is_colorless(properties) && !areas.has_backdrop(bounds) {
            return;
        }
        let mut hasher = DefaultHasher::new();
        (properties.paint.cache_key(), matches!(mode, DrawMode::Stroke(_))).hash(&mut hasher);
        // A mask or a clip gives it an unknown shape, so it equals no other graphic.
        if !areas.is_opaque() || properties.soft_mask.is_some() {
            bounds.cache_key().hash(&mut hasher);
        }
        for point in path.iter().filter_map(|element| element.end_point()) {
            let offset = (point - bounds.origin()) / size.max_side();
            [offset.x, offset.y].map(|value| (value * GRID_SIZE + GRID_OFFSET) as i64).hash(&mut hasher);
        }
        self.add_graphic(Graphic { bounds, kind, fingerprint: hasher.finish() });
    }

    /// `bounds` are those of its visible part.
    pub fn add_image(&mut self, image: &Image, bounds: Rect) {
        let stream = match image {
            Image::Raster(raster) => raster.stream(),
            Image::Stencil(stencil) => stencil.stream(),
        };
        let is_small = bounds.size().max_side() <= MAX_SYMBOL_SIZE;
        if bounds.is_zero_area()
            || !is_small && u64::from(image.width()) * u64::from(image.height()) < MIN_FIGURE_PIXEL_COUNT
        {
            return;
        }
        let mut hasher = DefaultHasher::new();
        if is_small {
            (image.cache_key(), stream.raw_data()).hash(&mut hasher);
        }
        let kind = if stream.dict().contains_key("SMask") { Kind::MaskedImage } else { Kind::Image };
        self.add_graphic(Graphic { bounds, kind, fingerprint: hasher.finish() });
    }

    pub fn add_annotation(&mut self, bounds: Rect, annotation: &Dict) {
        match annotation.get::<Name>("Subtype").as_ref().map(Name::as_str) {
            Some("Widget") => self.field_bounds.push(bounds),
            Some(name) if DRAWN_ANNOTATIONS.contains(&name) => {
                self.add_graphic(Graphic { bounds, kind: Kind::Drawing, fingerprint: bounds.cache_key() as u64 });
            }
            _ => {}
        }
    }

    fn add_graphic(&mut self, graphic: Graphic) {
        match graphic.kind {
            _ if graphic.bounds.size().max_side() <= MAX_SYMBOL_SIZE => {
                merge_graphic(&mut self.small_groups, graphic, MAX_SYMBOL_GAP)
            }
            Kind::Box | Kind::Drawing => merge_graphic(&mut self.large_drawings, graphic, 0.0),
            _ if self.large_images.len() < MAX_GRAPHIC_COUNT => self.large_images.push(graphic),
            _ => merge_graphic(&mut self.large_images, graphic, 0.0),
        }
    }

    pub fn remove_graphics(&mut self, is_removed: impl Fn(Rect) -> bool) {
        for graphics in [&mut self.small_groups, &mut self.large_drawings, &mut self.large_images] {
            graphics.retain(|graphic| !is_removed(graphic.bounds));
        }
        self.fills.retain(|fill| !is_removed(fill.bounds));
    }

    /// Removes the images that a glyph with one of `transcript_bounds` transcribes.
    pub fn remove_scans(&mut self, transcript_bounds: impl Iterator<Item = Rect>) {
        transcript_bounds.for_each(|bounds| self.large_images.retain(|image| !image.bounds.contains(bounds.center())));
    }

    /// Unlike the backgrounds of cells, bars have no text, start at one axis with one thickness, and differ in length.
    fn list_chart_bars(&self, glyphs: &[Glyph]) -> Vec<Rect> {
        let is_near = |left: f64, right: f64| (left - right).abs() < MAX_BAR_ERROR;
        let are_peers = |first: &Rect, second: &Rect| {
            let (has_width, has_height) =
                (is_near(first.width(), second.width()), is_near(first.height(), second.height()));
            let offset = first.center() - second.center();
            has_height
                && !has_width
                && is_near(first.x0, second.x0)
                && offset.y.abs() < MAX_BAR_SPACING * first.height()
                || has_width
                    && !has_height
                    && is_near(first.y0, second.y0)
                    && offset.x.abs() < MAX_BAR_SPACING * first.width()
        };
        let select_peers = |bars: &[Rect]| {
            Vec::from_iter(bars.iter().copied().filter(|bar| bars.iter().any(|other| are_peers(bar, other))))
        };
        let mut bars = select_peers(&Vec::from_iter(self.fills.iter().map(|fill| fill.bounds)));
        bars.retain(|bar| !glyphs.iter().any(|glyph| !glyph.is_blank() && bar.contains(glyph.get_bounds().center())));
        select_peers(&bars)
    }

    /// The symbols among `glyphs` and the figures between their lines, without the graphics that were read as `marks`.
    pub fn list_unread(
        &self,
        glyphs: &[Glyph],
        marks: &[Inset],
        page_area: f64,
        numbers: &mut SymbolNumbers,
    ) -> (Vec<Inset>, Vec<Inset>) {
        let (mut symbols, mut figures) = (Vec::new(), Vec::new());
        let is_read = |graphic: &&Graphic| {
            let mut read_bounds = marks.iter().map(|mark| &mark.bounds).chain(&self.field_bounds);
            read_bounds
                .any(|bounds| bounds.contains(graphic.bounds.center()) && graphic.bounds.area() < 4.0 * bounds.area())
        };
        let is_ornament = |graphic: &Graphic| {
            graphic.kind == Kind::MaskedImage
                && graphic.bounds.area() < MIN_BACKGROUND_AREA_FRACTION * page_area
                && glyphs.iter().any(|glyph| !glyph.is_blank() && graphic.bounds.contains(glyph.get_bounds().center()))
        };
        let is_symbol = |&Graphic { bounds, .. }: &Graphic| {
            bounds.size().max_side() <= MAX_SYMBOL_SIZE
                && !self.large_drawings.iter().any(|drawing| drawing.bounds.overlaps(bounds))
                && is_beside_text(bounds, glyphs, MAX_SYMBOL_OFFSET)
        };
        let has_text = has_readable_text(glyphs.iter().map(|glyph| glyph.text.as_str()));
        let small_groups = self.small_groups.iter().filter(|graphic| !is_read(graphic));
        for graphic in small_groups.chain(&self.large_drawings).chain(&self.large_images) {
            if has_text && is_symbol(graphic) {
                let next_number = numbers.len() + 1;
                let text = format!("[Unread symbol {}]", numbers.entry(graphic.fingerprint).or_insert(next_number));
                symbols.push(Inset { bounds: graphic.bounds, text });
            } else if graphic.kind != Kind::Box && !is_ornament(graphic) {
                // A background must not absorb the figures above it.
                let is_background = graphic.bounds.area() >= MIN_BACKGROUND_AREA_FRACTION * page_area;
                figures.push((is_background, *graphic));
            }
        }
        figures.extend(
            self.list_chart_bars(glyphs)
                .into_iter()
                .map(|bounds| (false, Graphic { bounds, kind: Kind::Drawing, fingerprint: 0 })),
        );
        let mut groups = [Vec::new(), Vec::new()];
        for (is_background, graphic) in figures {
            let max_gap = if graphic.kind == Kind::Drawing { MAX_FIGURE_GAP } else { MAX_SYMBOL_GAP };
            merge_graphic(&mut groups[usize::from(is_background)], graphic, max_gap);
        }
        let is_large = |graphic: &Graphic| {
            graphic.bounds.size().min_side() > MAX_LINE_THICKNESS && graphic.bounds.size().max_side() >= MIN_FIGURE_SIZE
        };
        let build_figure = |Graphic { bounds, kind, .. }| Inset {
            bounds,
            text: if kind == Kind::Drawing { "[Unread drawing]" } else { "[Unread image]" }.into(),
        };
        let figures = Vec::from_iter(groups.into_iter().flatten().filter(is_large).map(build_figure));
        if has_text {
            let bounds = marks.iter().chain(&symbols).chain(&figures).map(|inset| inset.bounds);
            let other_bounds = Vec::from_iter(bounds.chain(self.field_bounds.iter().copied()));
            symbols.extend(list_shaded_cells(&self.fills, glyphs, &other_bounds));
        }
        (symbols, figures)
    }
}

/// The letters of a marker must not make a page without text, or with unknown characters, pass as readable.
pub fn has_readable_text<'a>(texts: impl Iterator<Item = &'a str>) -> bool {
    let score_character =
        |character: char| i64::from(character.is_alphanumeric()) - i64::from(character == char::REPLACEMENT_CHARACTER);
    texts.flat_map(str::chars).map(score_character).sum::<i64>() > 0
}

/// Joins `graphic` with those of `groups` that are within `max_gap` of it.
fn merge_graphic(groups: &mut Vec<Graphic>, mut graphic: Graphic, max_gap: f64) {
    let (area, is_full) = (graphic.bounds.inflate(max_gap, max_gap), groups.len() >= MAX_GRAPHIC_COUNT);
    for other in groups.extract_if(.., |other| is_full || other.bounds.overlaps(area)) {
        let mut hasher = DefaultHasher::new();
        (other.fingerprint, graphic.fingerprint).hash(&mut hasher);
        let (bounds, kind) = (graphic.bounds.union(other.bounds), graphic.kind.max(other.kind));
        graphic = Graphic { bounds, kind, fingerprint: hasher.finish() };
    }
    groups.push(graphic);
}

/// Whether `bounds` are filled with a tile that is larger than a symbol, unlike that of a texture or a hatching.
fn is_picture_fill(paint: &Paint, mode: &DrawMode, bounds: Rect) -> bool {
    let (Paint::Pattern(pattern), DrawMode::Fill(_) | DrawMode::FillAndStroke(..)) = (paint, mode) else {
        return false;
    };
    let Pattern::Tiling(tile) = &**pattern else { return false };
    [bounds, tile.matrix.transform_rect_bbox(tile.bbox)].iter().all(|area| area.size().min_side() > MAX_SYMBOL_SIZE)
}

/// Whether the subpath `elements` is thin, or follows the edges of its bounds, as rules and backgrounds do.
fn is_line_or_box(elements: &[PathEl]) -> bool {
    let bounds = elements.bounding_box();
    let max_depth = MAX_CORNER_DEPTH * bounds.size().min_side();
    let is_at_edge =
        |Point { x, y }| (x - bounds.x0).min(bounds.x1 - x).min(y - bounds.y0).min(bounds.y1 - y) <= max_depth;
    bounds.size().min_side() <= MAX_LINE_THICKNESS
        || segments(elements.iter().copied())
            .all(|segment| SEGMENT_SAMPLES.iter().all(|&t| is_at_edge(segment.eval(t))))
}
