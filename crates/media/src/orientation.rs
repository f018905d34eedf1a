//! The orientation that an image's metadata states, from the same places as in Pillow. Damaged metadata states none.

use image::metadata::Orientation;
use std::io::Cursor;

const EXIF_PREFIX: &[u8] = b"Exif\0\0";
const XMP_PROPERTY: &str = "tiff:Orientation";
const PNG_XMP_KEYWORD: &str = "XML:com.adobe.xmp";
/// ImageMagick's text chunk, which has hexadecimal digits after `PROFILE_HEADER_LINE_COUNT` lines.
const PNG_PROFILE_KEYWORD: &str = "Raw profile type exif";
const PROFILE_HEADER_LINE_COUNT: usize = 3;

pub fn read_orientation(exif: Option<&[u8]>, xmp: Option<&[u8]>) -> Orientation {
    let code = exif.and_then(read_exif_code).or_else(|| read_xmp_code(&String::from_utf8_lossy(xmp?)));
    code.and_then(|code| Orientation::from_exif(code.try_into().ok()?)).unwrap_or(Orientation::NoTransforms)
}

/// The metadata can follow the pixels, where `image` does not look.
pub fn read_png_orientation(file: &[u8]) -> Orientation {
    let Ok(mut reader) = png::Decoder::new(Cursor::new(file)).read_info() else { return Orientation::NoTransforms };
    // The chunks before an error still count.
    _ = reader.finish();
    let info = reader.info();
    let find_text = |keyword: &str| {
        let plain = info.uncompressed_latin1_text.iter().find(|chunk| chunk.keyword == keyword);
        let compressed = info.compressed_latin1_text.iter().find(|chunk| chunk.keyword == keyword);
        let international = info.utf8_text.iter().find(|chunk| chunk.keyword == keyword);
        let text = plain.map(|chunk| chunk.text.clone());
        text.or_else(|| compressed?.get_text().ok()).or_else(|| international?.get_text().ok())
    };
    let exif = info.exif_metadata.as_deref().map(Vec::from).or_else(|| {
        let digits = String::from_iter(find_text(PNG_PROFILE_KEYWORD)?.lines().skip(PROFILE_HEADER_LINE_COUNT));
        data_encoding::HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok()
    });
    read_orientation(exif.as_deref(), find_text(PNG_XMP_KEYWORD).as_ref().map(String::as_bytes))
}

fn read_exif_code(bytes: &[u8]) -> Option<u32> {
    let result =
        exif::Reader::new().continue_on_error(true).read_raw(bytes.strip_prefix(EXIF_PREFIX).unwrap_or(bytes).into());
    let fields = result.or_else(|error| error.distill_partial_result(drop)).ok()?;
    fields.get_field(exif::Tag::Orientation, exif::In::PRIMARY)?.value.get_uint(0)
}

fn read_xmp_code(text: &str) -> Option<u32> {
    let (_, rest) = text.split_once(XMP_PROPERTY)?;
    rest.strip_prefix("=\"").or(rest.strip_prefix('>'))?.chars().next()?.to_digit(10)
}
