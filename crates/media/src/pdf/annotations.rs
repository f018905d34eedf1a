//! Form fields and comments. Their text comes from their values, since a field need not have a current appearance,
//! and that of a check box is a drawing.

use super::integrity::Damage;
use hayro_interpret::hayro_syntax::object::{self, Array, Dict, Name, Object, Stream};
use hayro_interpret::{RectExt, kurbo::Rect};

/// `Hidden` and `NoView` in an annotation's `F`.
const INVISIBLE_FLAGS: u32 = 1 << 1 | 1 << 5;
/// In a field's `Ff`.
const PASSWORD_FLAG: u32 = 1 << 13;
const PUSH_BUTTON_FLAG: u32 = 1 << 16;
const MAX_FIELD_DEPTH: usize = 32;
/// The codes from 0x80 to 0xa0 of PDFDocEncoding, whose other letters are those of Latin-1.
const SPECIAL_CHARACTERS: &str = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž\u{fffd}€";

/// The visible annotations of `page` with their bounds, from top to bottom.
pub fn list_annotations<'a>(page: &Dict<'a>) -> Result<Vec<(Rect, Dict<'a>)>, Damage> {
    let Some(array) = page.get::<Array>("Annots") else { return Ok(Vec::new()) };
    // Programs that extract pages leave references to deleted links, so only beside a field is a missing object damage.
    let is_field = |each: Dict| each.get::<Name>("Subtype").is_some_and(|name| name.as_str() == "Widget");
    if array.iter::<Object>().count() < array.raw_iter().count() && array.filter_iter::<Dict>().any(is_field) {
        return Err(Damage::Annotation);
    }
    let visible = array.filter_iter::<Dict>().filter(|each| each.get::<u32>("F").unwrap_or(0) & INVISIBLE_FLAGS == 0);
    let annotations = visible.map(|each| Some((each.get::<object::Rect>("Rect")?.to_kurbo().abs(), each)));
    let mut annotations = annotations.collect::<Option<Vec<_>>>().ok_or(Damage::Annotation)?;
    annotations.sort_by(|(left, _), (right, _)| right.y1.total_cmp(&left.y1));
    Ok(annotations)
}

/// `None` if only its appearance can have text, as for a stamp, a signature or a push button. `read_appearance` returns
/// that text, and `read_area` the page's text in a rectangle.
pub fn describe_annotation(
    annotation: &Dict,
    read_appearance: impl FnOnce() -> Option<String>,
    read_area: impl Fn(Rect) -> String,
) -> Option<String> {
    let describe_comment = || {
        let plain_text = annotation.get("Contents").and_then(convert_value).filter(|text| !text.trim().is_empty());
        Some(format!("[Comment: {}]", plain_text.or_else(|| convert_rich_text(annotation.get("RC")?))?))
    };
    match annotation.get::<Name>("Subtype")?.as_str() {
        "Widget" => describe_field(annotation, read_appearance),
        "Link" | "Popup" => None,
        "StrikeOut" => {
            let text = Vec::from_iter(list_marked_areas(annotation).into_iter().map(read_area)).join(" ");
            Some(format!("[Struck out: {text}] {}", describe_comment().unwrap_or_default()))
        }
        _ => describe_comment(),
    }
}

/// A markup has four points for each line that it spans.
fn list_marked_areas(annotation: &Dict) -> Vec<Rect> {
    let numbers = Vec::from_iter(annotation.get::<Array>("QuadPoints").iter().flat_map(Array::iter::<f64>));
    let areas = Vec::from_iter(numbers.as_chunks().0.iter().map(|&[x0, y0, x1, y1, x2, y2, x3, y3]| {
        Rect::from_points((x0, y0), (x1, y1)).union_pt((x2, y2)).union_pt((x3, y3))
    }));
    let bounds = annotation.get::<object::Rect>("Rect").map(|bounds| bounds.to_kurbo().abs());
    if areas.is_empty() { Vec::from_iter(bounds) } else { areas }
}

/// The text of XHTML, with a line for each paragraph.
fn convert_rich_text(value: Object) -> Option<String> {
    let source = convert_value(value)?;
    let document = roxmltree::Document::parse(&source).ok()?;
    let text = String::from_iter(document.descendants().map(|node| match node.tag_name().name() {
        "p" | "br" => "\n",
        _ => node.text().filter(|_| node.is_text()).unwrap_or_default(),
    }));
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

pub fn find_appearance<'a>(annotation: &Dict<'a>) -> Option<Stream<'a>> {
    let appearances = annotation.get::<Dict>("AP")?;
    appearances.get("N").or_else(|| appearances.get::<Dict>("N")?.get(annotation.get::<Name>("AS")?))
}

fn describe_field(widget: &Dict, read_appearance: impl FnOnce() -> Option<String>) -> Option<String> {
    let (flags, value) = (find_inherited::<u32>(widget, "Ff").unwrap_or(0), find_inherited::<Object>(widget, "V"));
    let text = match find_inherited::<Name>(widget, "FT")?.as_str() {
        "Btn" if flags & PUSH_BUTTON_FLAG == 0 => {
            // The radio buttons of a group share `V`, which names an appearance of the selected one.
            let states = widget.get::<Dict>("AP").and_then(|appearances| appearances.get::<Dict>("N"));
            let state = value.or_else(|| widget.get("AS")).and_then(Object::into_name);
            let is_checked = state.is_some_and(|state| {
                state.as_str() != "Off" && states.is_none_or(|states| states.contains_key(&state))
            });
            let is_shown_checked = widget.get::<Name>("AS").map(|state| state.as_str() != "Off");
            if is_shown_checked.unwrap_or(is_checked) { "checked" } else { "not checked" }.to_owned()
        }
        "Tx" | "Ch" if flags & PASSWORD_FLAG == 0 => {
            let values = match value {
                Some(Object::Array(values)) => Vec::from_iter(values.iter::<Object>()),
                value => Vec::from_iter(value),
            };
            let texts = values.into_iter().filter_map(convert_value);
            let text = Vec::from_iter(texts.map(|text| find_option_label(widget, &text).unwrap_or(text))).join(", ");
            // A format action shows 0.15 as 15%. An empty list box shows its options.
            let has_format = find_inherited::<Dict>(widget, "AA").is_some_and(|actions| actions.contains_key("F"));
            let is_list = find_inherited::<Array>(widget, "Opt").is_some();
            // Otherwise the appearance differs if it is outdated, or if the value, which has no checksum, is damaged.
            let is_other_text = |shown: &String| {
                let [shown, text] = [shown, &text].map(|text| text.replace(char::is_whitespace, ""));
                !text.contains(&shown) && !shown.contains(char::REPLACEMENT_CHARACTER)
            };
            let shown = (has_format || !is_list).then(read_appearance).flatten();
            match shown.filter(|shown| {
                !shown.is_empty() && *shown != text && (has_format || text.is_empty() || is_other_text(shown))
            }) {
                Some(shown) if text.is_empty() => shown,
                Some(shown) => format!("{text}, shown as {shown}"),
                None => text,
            }
        }
        _ => return None,
    };
    let mut names = ["TU", "T"].into_iter().filter_map(|key| convert_value(find_inherited(widget, key)?));
    Some(format!("[{}: {text}]", names.find(|name| !name.is_empty()).as_deref().unwrap_or("Field")))
}

/// An option of a choice field can be a pair of the stored value and the shown text.
fn find_option_label(widget: &Dict, value: &str) -> Option<String> {
    find_inherited::<Array>(widget, "Opt")?.filter_iter::<Array>().find_map(|pair| {
        let mut texts = pair.iter::<Object>().filter_map(convert_value);
        texts.next().filter(|stored| stored == value).and(texts.next())
    })
}

fn find_inherited<'a, T: TryFrom<Object<'a>>>(widget: &Dict<'a>, key: &str) -> Option<T> {
    let ancestors = std::iter::successors(Some(widget.clone()), |field| field.get("Parent"));
    ancestors.take(MAX_FIELD_DEPTH).find_map(|field| field.get::<Object>(key)?.try_into().ok())
}

fn convert_value(value: Object) -> Option<String> {
    match value {
        Object::String(text) => Some(decode_text_string(text.as_bytes())),
        Object::Stream(stream) => Some(decode_text_string(&stream.decoded_data().ok()?)),
        Object::Name(name) => Some(name.as_str().to_owned()),
        Object::Number(number) => Some(number.as_f64().to_string()),
        _ => None,
    }
}

/// Decodes a text string of ISO 32000-2, section 7.9.2.2.
pub fn decode_text_string(bytes: &[u8]) -> String {
    let decode_byte = |&byte: &u8| match byte {
        0x80..=0xa0 => SPECIAL_CHARACTERS.chars().nth(usize::from(byte - 0x80)).expect("there are 33 characters"),
        _ => char::from(byte),
    };
    let decode_utf16 = |bytes: &[u8], read_unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&Vec::from_iter(bytes.as_chunks().0.iter().copied().map(read_unit)))
    };
    let text = match bytes {
        [0xfe, 0xff, rest @ ..] => decode_utf16(rest, u16::from_be_bytes),
        // The standard lacks this form, but programs write it.
        [0xff, 0xfe, rest @ ..] => decode_utf16(rest, u16::from_le_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] => String::from_utf8_lossy(rest).into_owned(),
        _ => bytes.iter().map(decode_byte).collect(),
    };
    text.replace("\r\n", "\n").replace('\r', "\n")
}
