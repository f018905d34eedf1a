//! What a page paints besides glyphs, as far as it decides whether a glyph can be seen.

use super::integrity::decode_stream;
use hayro_interpret::hayro_syntax::object::Stream;
use hayro_interpret::kurbo::{Affine, BezPath, ParamCurve, PathEl, PathSeg, Rect, Shape, Size};
use hayro_interpret::{BlendMode, DrawMode, DrawProps, FillRule, Image, LumaData, Paint, RasterImage};
use std::collections::HashMap;

/// A path whose area is this part of its bounding box is that rectangle.
const MIN_RECTANGLE_FILL: f64 = 0.999;
/// A more complex path, and an image with a larger mask, cover nothing. That bounds the time and the memory.
const MAX_COVER_ELEMENT_COUNT: usize = 64;
const MAX_MASK_PIXEL_COUNT: usize = 1 << 20;
const MAX_SUBDIVISION_COUNT: usize = 8;
/// In the page's units. A thinner fill is behind no whole glyph.
const MIN_BACKDROP_SIZE: f64 = 2.0;
const WHITE: Color = [u8::MAX; 3];

type Color = [u8; 3];

/// What an opaque path or image certainly covers.
pub struct Cover {
    pub bounds: Rect,
    outline: Outline,
}

enum Outline {
    Rectangle,
    Path(BezPath, FillRule),
    /// `transform` maps the page's units to the pixels of `opacities`.
    Mask {
        opacities: Vec<u8>,
        width: usize,
        transform: Affine,
    },
}

impl Cover {
    pub fn contains_area(&self, area: Rect) -> bool {
        self.bounds.contains_rect(area)
            && match &self.outline {
                Outline::Rectangle => true,
                Outline::Path(path, rule) => is_center_filled(path, *rule, area) && !may_cross_outline(path, area),
                Outline::Mask { opacities, width, transform } => {
                    let Rect { x0, y0, x1, y1 } = transform.transform_rect_bbox(area).expand();
                    let mut rows = opacities.chunks(*width).take(y1 as usize).skip(y0 as usize);
                    rows.all(|row| row.iter().take(x1 as usize).skip(x0 as usize).all(|&opacity| opacity == u8::MAX))
                }
            }
    }

    fn may_overlap_area(&self, area: Rect) -> bool {
        let Outline::Path(path, rule) = &self.outline else { return true };
        is_center_filled(path, *rule, area) || may_cross_outline(path, area)
    }
}

fn is_center_filled(path: &BezPath, rule: FillRule, area: Rect) -> bool {
    let winding = path.winding(area.center());
    if rule == FillRule::EvenOdd { winding % 2 != 0 } else { winding != 0 }
}

fn may_cross_outline(path: &BezPath, area: Rect) -> bool {
    path.segments().any(|segment| may_cross_area(segment, area, MAX_SUBDIVISION_COUNT))
}

fn may_cross_area(segment: PathSeg, area: Rect, subdivision_count: usize) -> bool {
    let may_cross = |range| may_cross_area(segment.subsegment(range), area, subdivision_count - 1);
    segment.bounding_box().overlaps(area) && (subdivision_count == 0 || may_cross(0.0..0.5) || may_cross(0.5..1.0))
}

/// A clip or a transparency group.
#[derive(Clone, Copy)]
struct Scope {
    bounds: Rect,
    /// An opaque fill covers all of itself that is inside `bounds`.
    is_opaque: bool,
}

struct Backdrop {
    bounds: Rect,
    is_white: bool,
    /// Of an opaque fill.
    fill: Option<Box<(Cover, Color)>>,
}

pub struct PaintedAreas {
    /// Innermost last. The first is the page.
    scopes: Vec<Scope>,
    /// Everything that was painted, in the order in which they were drawn.
    backdrops: Vec<Backdrop>,
    /// The bounds of the opaque fills that are not white.
    fill_bounds: HashMap<Color, Vec<Rect>>,
}

impl PaintedAreas {
    pub fn new(page_bounds: Rect) -> Self {
        Self {
            scopes: vec![Scope { bounds: page_bounds, is_opaque: true }],
            backdrops: Vec::new(),
            fill_bounds: HashMap::new(),
        }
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

    pub fn clip_bounds(&self, bounds: Rect) -> Rect {
        bounds.intersect(self.get_scope().bounds)
    }

    /// Whether drawing is free of masks, blending and clips other than rectangles.
    pub fn is_opaque(&self) -> bool {
        self.get_scope().is_opaque
    }

    pub fn add_backdrop(&mut self, bounds: Rect, is_white: bool) {
        if !self.is_clipped(bounds) {
            self.backdrops.push(Backdrop { bounds: self.clip_bounds(bounds), is_white, fill: None });
        }
    }

    /// `path` is in the page's units, a stroke extends `half_width` beyond it, and `cover` is that of `find_path_cover`.
    pub fn add_path(
        &mut self,
        path: &BezPath,
        properties: &DrawProps,
        mode: &DrawMode,
        half_width: f64,
        cover: Option<Cover>,
    ) {
        let cover = cover.filter(|cover| cover.bounds.size().min_side() >= MIN_BACKDROP_SIZE);
        let is_white = is_colorless(properties);
        match (cover.zip(get_color(properties)), mode) {
            (Some((cover, color)), DrawMode::Fill(_)) => {
                if color != WHITE {
                    self.fill_bounds.entry(color).or_default().push(cover.bounds);
                }
                self.backdrops.push(Backdrop {
                    bounds: cover.bounds,
                    is_white: color == WHITE,
                    fill: Some(Box::new((cover, color))),
                });
            }
            // A border is not behind the text within it.
            (_, DrawMode::Stroke(_)) if path.elements().len() <= MAX_COVER_ELEMENT_COUNT => {
                path.segments().for_each(|segment| {
                    self.add_backdrop(segment.bounding_box().inflate(half_width, half_width), is_white)
                });
            }
            _ => self.add_backdrop(path.bounding_box().inflate(half_width, half_width), is_white),
        }
    }

    /// The backdrops that may overlap `area`, from the top down: whether each is white, and its color if it covers `area`.
    fn iter_backdrops(&self, area: Rect) -> impl Iterator<Item = (bool, Option<Color>)> {
        let backdrops = self.backdrops.iter().rev().filter(move |backdrop| backdrop.bounds.overlaps(area));
        backdrops.filter_map(move |backdrop| match backdrop.fill.as_deref() {
            Some((cover, color)) if cover.contains_area(area) => Some((backdrop.is_white, Some(*color))),
            Some((cover, _)) if !cover.may_overlap_area(area) => None,
            _ => Some((backdrop.is_white, None)),
        })
    }

    /// White text is read from a backdrop, and invisible text transcribes one, such as a scan.
    pub fn has_backdrop(&self, bounds: Rect) -> bool {
        let mut backdrops = self.iter_backdrops(bounds);
        backdrops.find(|&(is_white, color)| !is_white || color.is_some()).is_some_and(|(is_white, _)| !is_white)
    }

    /// Whether `properties` paint `bounds` with the color that it has already, unless that is white.
    pub fn matches_backdrop(&self, bounds: Rect, properties: &DrawProps) -> bool {
        let Some(color) = get_color(properties).filter(|_| self.is_opaque()) else { return false };
        self.fill_bounds.get(&color).is_some_and(|fills| fills.iter().any(|fill| fill.contains_rect(bounds)))
            && self.iter_backdrops(bounds).next() == Some((false, Some(color)))
    }

    pub fn get_page_area(&self) -> f64 {
        self.scopes[0].bounds.area()
    }

    /// `path` is in the page's units.
    pub fn find_path_cover(&self, path: &BezPath, properties: &DrawProps, mode: &DrawMode) -> Option<Cover> {
        let (Paint::Color(color), DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _)) = (&properties.paint, mode)
        else {
            return None;
        };
        let is_opaque = color.to_rgba().to_rgba8()[3] == u8::MAX
            && properties.soft_mask.is_none()
            && properties.blend_mode == BlendMode::Normal;
        // A fill closes each subpath.
        let close_path = || path.subpaths().flat_map(|elements| [elements, &[PathEl::ClosePath]].concat()).collect();
        let outline = match is_rectangle(path) {
            true => Outline::Rectangle,
            false if path.elements().len() <= MAX_COVER_ELEMENT_COUNT => Outline::Path(close_path(), *rule),
            false => return None,
        };
        self.build_cover(path.bounding_box(), outline).filter(|_| is_opaque)
    }

    /// `transform` maps the image's pixels to the page's units. `None` if the image's opacity is unknown.
    pub fn find_image_cover(&self, image: &Image, transform: Affine) -> Option<Cover> {
        let Image::Raster(raster) = image else { return None };
        let (entries, size) = (raster.stream().dict(), Size::new(image.width().into(), image.height().into()));
        if entries.contains_key("SMaskInData") {
            return None;
        }
        let path = transform * size.to_rect().to_path(0.0);
        let cover = self.build_cover(path.bounding_box(), Outline::Rectangle).filter(|_| is_rectangle(&path))?;
        let (opacities, width) = match entries.get::<Stream>("SMask") {
            Some(mask) => decode_soft_mask(&mask)?,
            None if entries.contains_key("Mask") => decode_binary_mask(raster)?,
            None => return Some(cover),
        };
        let height = opacities.len().checked_div(width)?;
        let scale = Affine::scale_non_uniform(width as f64 / size.width, height as f64 / size.height);
        Some(Cover { outline: Outline::Mask { opacities, width, transform: scale * transform.inverse() }, ..cover })
    }

    fn build_cover(&self, bounds: Rect, outline: Outline) -> Option<Cover> {
        let scope = self.get_scope();
        scope.is_opaque.then(|| Cover { bounds: bounds.intersect(scope.bounds), outline })
    }
}

/// The width and the pixel count of `image`, unless it is empty or exceeds `MAX_MASK_PIXEL_COUNT`.
fn measure_small_image(image: &Stream) -> Option<(usize, usize)> {
    let get_size = |key, inline_key| image.dict().get::<usize>(key).or_else(|| image.dict().get(inline_key));
    let (width, height) = (get_size("Width", "W")?, get_size("Height", "H")?);
    Some((width, width.checked_mul(height).filter(|count| (1..=MAX_MASK_PIXEL_COUNT).contains(count))?))
}

/// Its opacities and its width.
fn decode_soft_mask(mask: &Stream) -> Option<(Vec<u8>, usize)> {
    let (width, pixel_count) = measure_small_image(mask)?;
    let is_plain = mask.dict().get("BitsPerComponent") == Some(8)
        && mask.dict().get::<[f64; 2]>("Decode").is_none_or(|range| range == [0.0, 1.0]);
    Some((is_plain.then(|| decode_stream(mask).ok())??.get(..pixel_count)?.to_vec(), width))
}

/// The same for the color key or the stencil of `image`.
fn decode_binary_mask(image: &RasterImage) -> Option<(Vec<u8>, usize)> {
    measure_small_image(image.stream())?;
    measure_small_image(&image.stream().dict().get("Mask").unwrap_or_else(|| image.stream().clone()))?;
    let mut mask = None;
    image.with_rgba(|_, alpha| mask = alpha.map(|LumaData { data, width, .. }| (data, width as usize)), None);
    mask
}

/// `None` for a pattern, or for a color that is blended.
fn get_color(properties: &DrawProps) -> Option<Color> {
    let Paint::Color(color) = &properties.paint else { return None };
    let [red, green, blue, _] = color.to_rgba().to_rgba8();
    (properties.blend_mode == BlendMode::Normal).then_some([red, green, blue])
}

/// Whether `properties` leave white paper unchanged.
pub fn is_colorless(properties: &DrawProps) -> bool {
    let Paint::Color(color) = &properties.paint else { return false };
    properties.blend_mode == BlendMode::Normal
        && matches!(color.to_rgba().to_rgba8(), [.., 0] | [u8::MAX, u8::MAX, u8::MAX, _])
}

fn is_rectangle(path: &BezPath) -> bool {
    let subpath_count = path.iter().filter(|element| matches!(element, PathEl::MoveTo(_))).count();
    subpath_count == 1 && path.area().abs() >= MIN_RECTANGLE_FILL * path.bounding_box().area()
}
