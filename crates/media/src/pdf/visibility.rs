//! What a page paints besides glyphs, as far as it decides whether a glyph can be seen.

use super::integrity::decode_stream;
use hayro_interpret::hayro_syntax::object::Stream;
use hayro_interpret::kurbo::{Affine, BezPath, ParamCurve, PathEl, PathSeg, Rect, Shape, Size};
use hayro_interpret::{BlendMode, DrawMode, DrawProps, FillRule, Image, Paint};

/// A path whose area is this part of its bounding box is that rectangle.
const MIN_RECTANGLE_FILL: f64 = 0.999;
/// A more complex path, and an image with a larger mask, cover nothing. That bounds the time and the memory.
const MAX_COVER_ELEMENT_COUNT: usize = 64;
const MAX_MASK_PIXEL_COUNT: usize = 1 << 20;
const MAX_SUBDIVISION_COUNT: usize = 8;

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
                Outline::Path(path, rule) => {
                    let winding = path.winding(area.center());
                    (if *rule == FillRule::EvenOdd { winding % 2 != 0 } else { winding != 0 })
                        && !path.segments().any(|segment| may_cross_area(segment, area, MAX_SUBDIVISION_COUNT))
                }
                Outline::Mask { opacities, width, transform } => {
                    let Rect { x0, y0, x1, y1 } = transform.transform_rect_bbox(area).expand();
                    let mut rows = opacities.chunks(*width).take(y1 as usize).skip(y0 as usize);
                    rows.all(|row| row.iter().take(x1 as usize).skip(x0 as usize).all(|&opacity| opacity == u8::MAX))
                }
            }
    }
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

    /// `transform` maps the image's pixels to the page's units.
    pub fn find_image_cover(&self, image: &Image, transform: Affine) -> Option<Cover> {
        let Image::Raster(raster) = image else { return None };
        let (entries, size) = (raster.stream().dict(), Size::new(image.width().into(), image.height().into()));
        if entries.contains_key("Mask") || entries.contains_key("SMaskInData") {
            return None;
        }
        let path = transform * size.to_rect().to_path(0.0);
        let cover = self.build_cover(path.bounding_box(), Outline::Rectangle).filter(|_| is_rectangle(&path))?;
        let Some(mask) = entries.get::<Stream>("SMask") else { return Some(cover) };
        let (width, height) = (mask.dict().get::<usize>("Width")?, mask.dict().get::<usize>("Height")?);
        let pixel_count = width.checked_mul(height).filter(|count| (1..=MAX_MASK_PIXEL_COUNT).contains(count))?;
        let is_plain = mask.dict().get("BitsPerComponent") == Some(8)
            && mask.dict().get::<[f64; 2]>("Decode").is_none_or(|range| range == [0.0, 1.0]);
        let opacities = is_plain.then(|| decode_stream(&mask).ok())??.get(..pixel_count)?.to_vec();
        let scale = Affine::scale_non_uniform(width as f64 / size.width, height as f64 / size.height);
        Some(Cover { outline: Outline::Mask { opacities, width, transform: scale * transform.inverse() }, ..cover })
    }

    fn build_cover(&self, bounds: Rect, outline: Outline) -> Option<Cover> {
        let scope = self.get_scope();
        scope.is_opaque.then(|| Cover { bounds: bounds.intersect(scope.bounds), outline })
    }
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
