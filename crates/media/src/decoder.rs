//! PNG, JPEG and WebP files as upright rows of 8-bit RGB.

use crate::orientation::{read_orientation, read_png_orientation};
use image::metadata::Orientation;
use image::{ColorType, ImageDecoder, ImageFormat, ImageReader};
use layerpool_types::{GridSize, PIXEL_BYTES};
use std::io::Cursor;
use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::{colorspace::ColorSpace, options::DecoderOptions};

/// Part of an image's hash. Increment it whenever the tiles of any file change, since stored pages depend on them.
pub const PIXEL_VERSION: u32 = 2;
const MAX_PIXEL_COUNT: usize = 64_000_000;
const MAX_ASPECT_RATIO: usize = 200;

pub struct Bitmap {
    /// Of the upright image.
    pub size: GridSize,
    pub bytes: Vec<u8>,
    color_type: ColorType,
    orientation: Orientation,
}

impl Bitmap {
    pub fn from_rgb(size: GridSize, bytes: Vec<u8>) -> Self {
        Self { size, bytes, color_type: ColorType::Rgb8, orientation: Orientation::NoTransforms }
    }

    /// Allocates the pixels of a file that stores an image of `stored_size`.
    fn allocate_pixels(stored_size: GridSize, color_type: ColorType, orientation: Orientation) -> Result<Self, String> {
        let GridSize { width, height } = stored_size;
        if !(1..=MAX_PIXEL_COUNT).contains(&stored_size.get_area()) {
            return Err(format!("the image has {width} x {height} pixels; expected 1 to {MAX_PIXEL_COUNT} in all"));
        }
        if width.max(height) > MAX_ASPECT_RATIO * width.min(height) {
            return Err(format!(
                "the image has {width} x {height} pixels; expected an aspect ratio of at most {MAX_ASPECT_RATIO}"
            ));
        }
        let size = if is_transposed(orientation) { GridSize { width: height, height: width } } else { stored_size };
        let bytes = vec![0; size.get_area() * usize::from(color_type.bytes_per_pixel())];
        Ok(Self { size, bytes, color_type, orientation })
    }

    /// Transparent pixels are composited over white, since their own color is arbitrary.
    pub fn read_row(&self, row_index: usize, pixels: &mut [[u8; PIXEL_BYTES]]) {
        let (GridSize { width, height }, exif_code) = (self.size, self.orientation.to_exif());
        let (pixel_bytes, has_alpha) = (usize::from(self.color_type.bytes_per_pixel()), self.color_type.has_alpha());
        let sample_bytes = pixel_bytes / usize::from(self.color_type.channel_count());
        // The last byte of a little-endian sample is its most significant.
        let offsets =
            [0, 1, 2].map(|channel| (channel * usize::from(self.color_type.has_color()) + 1) * sample_bytes - 1);
        let (column_stride, row_stride) = if is_transposed(self.orientation) { (height, 1) } else { (1, width) };
        let y = if matches!(exif_code, 3 | 4 | 7 | 8) { height - 1 - row_index } else { row_index };
        for (x, pixel) in pixels.iter_mut().enumerate() {
            let samples = &self.bytes[(x * column_stride + y * row_stride) * pixel_bytes..][..pixel_bytes];
            *pixel = offsets.map(|offset| samples[offset]);
            if has_alpha {
                let alpha = u32::from(samples[pixel_bytes - 1]);
                *pixel = pixel.map(|value| 255 - ((u32::from(255 - value) * alpha + 127) / 255) as u8);
            }
        }
        if matches!(exif_code, 2 | 3 | 6 | 7) {
            pixels.reverse();
        }
    }
}

fn is_transposed(orientation: Orientation) -> bool {
    orientation.to_exif() >= 5
}

/// The file's content decides its format.
pub fn decode_image(file: Vec<u8>) -> Result<Bitmap, String> {
    match image::guess_format(&file) {
        Ok(ImageFormat::Jpeg) => decode_jpeg(file),
        Ok(format @ (ImageFormat::Png | ImageFormat::WebP)) => {
            let png_orientation = (format == ImageFormat::Png).then(|| read_png_orientation(&file));
            let reader = ImageReader::with_format(Cursor::new(file), format);
            let mut decoder = reader.into_decoder().map_err(describe_damage)?;
            let orientation = png_orientation.unwrap_or_else(|| {
                let (exif, xmp) = (decoder.exif_metadata().ok().flatten(), decoder.xmp_metadata().ok().flatten());
                read_orientation(exif.as_deref(), xmp.as_deref())
            });
            let (width, height) = decoder.dimensions();
            let size = GridSize { width: width as usize, height: height as usize };
            let mut bitmap = Bitmap::allocate_pixels(size, decoder.color_type(), orientation)?;
            decoder.read_image(&mut bitmap.bytes).map_err(describe_damage)?;
            Ok(bitmap)
        }
        _ => Err("the image is not a PNG, JPEG or WebP file".into()),
    }
}

/// `image` would select the decoder's SIMD code by CPU, and would fill in what a damaged file lacks.
fn decode_jpeg(file: Vec<u8>) -> Result<Bitmap, String> {
    let options = DecoderOptions::default().set_use_unsafe(false).set_strict_mode(false);
    let options = options.set_max_width(usize::MAX).set_max_height(usize::MAX).jpeg_set_out_colorspace(ColorSpace::RGB);
    let mut decoder = JpegDecoder::new_with_options(Cursor::new(file), options);
    decoder.decode_headers().map_err(describe_damage)?;
    // In the headers, this mode would also refuse padding.
    decoder.set_options(options.set_strict_mode(true));
    let (width, height) = decoder.output_dimensions().ok_or("the image has no frame")?;
    let orientation = read_orientation(decoder.exif().map(Vec::as_slice), decoder.xmp().map(Vec::as_slice));
    let mut bitmap = Bitmap::allocate_pixels(GridSize { width, height }, ColorType::Rgb8, orientation)?;
    decoder.decode_into(&mut bitmap.bytes).map_err(describe_damage)?;
    Ok(bitmap)
}

fn describe_damage(error: impl std::error::Error) -> String {
    format!("the image is damaged: {}", error.to_string().trim_end())
}
