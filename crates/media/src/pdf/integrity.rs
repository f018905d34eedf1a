//! Finds the damage that would remove or change a page's text. The interpreter, like a viewer, skips it silently.

use hayro_interpret::hayro_syntax::content::{TypedIter, ops::TypedInstruction};
use hayro_interpret::hayro_syntax::object::{Array, Dict, Name, Object, ObjectIdentifier, Stream};
use hayro_interpret::hayro_syntax::page::Resources;
use hayro_interpret::hayro_syntax::{Filter, Pdf};
use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec, decompress_to_vec_zlib};
use std::borrow::Cow;
use std::collections::HashSet;

/// The parser ends at a syntax error as it does at the end of its input, so this operator is appended to the input.
const END_OPERATOR: &[u8] = b"EOS";
const TEXT_OPERATORS: [&[u8]; 5] = [b"Tj", b"TJ", b"'", b"\"", b"Tf"];
const ZLIB_HEADER_BYTES: usize = 2;

/// Each message continues "page N".
#[derive(Debug, thiserror::Error)]
pub enum Damage {
    #[error("refers to an object that is missing")]
    MissingObject,
    #[error("has a stream that cannot be decompressed")]
    Compression,
    #[error("has invalid drawing instructions")]
    Syntax,
    #[error("has a font that cannot be read")]
    Font,
    #[error("has a form field or a comment that cannot be read")]
    Annotation,
}

#[derive(Default)]
pub struct IntegrityChecker {
    checked_objects: HashSet<ObjectIdentifier>,
}

impl IntegrityChecker {
    /// Checks the instructions in `content`, and the fonts and form XObjects that they use.
    pub fn check_content(&mut self, content: &[u8], resources: &Resources) -> Result<(), Damage> {
        let content = [content, b"\n", END_OPERATOR].concat();
        let mut instructions = TypedIter::new(&content);
        loop {
            match instructions.next().ok_or(Damage::Syntax)? {
                TypedInstruction::Fallback(operator) if **operator == *END_OPERATOR => return Ok(()),
                // Unknown operators are legal, and invalid operands of other ones change no text.
                TypedInstruction::Fallback(operator)
                    if !operator.is_ascii() || TEXT_OPERATORS.contains(&&**operator) =>
                {
                    return Err(Damage::Syntax);
                }
                TypedInstruction::TextFont(selection) => {
                    self.check_font(&resources.get_font(selection.0).ok_or(Damage::Font)?)?;
                }
                TypedInstruction::XObject(name) => {
                    let stream = resources.get_x_object(name.0).ok_or(Damage::MissingObject)?;
                    let is_form = stream.dict().get::<Name>("Subtype").is_some_and(|name| name.as_str() == "Form");
                    if is_form && self.checked_objects.insert(stream.obj_id()) {
                        self.check_content(&decode_stream(&stream)?, &select_resources(&stream, resources))?;
                    }
                }
                _ => {}
            }
        }
    }

    /// The characters of a font come from its `ToUnicode` map and from its program, and their positions from its widths.
    fn check_font(&mut self, font: &Dict) -> Result<(), Damage> {
        let find_program = || {
            let descriptor = font.get::<Dict>("FontDescriptor")?;
            ["FontFile", "FontFile2", "FontFile3"].into_iter().find_map(|key| descriptor.get(key))
        };
        if font.obj_id().is_some_and(|id| !self.checked_objects.insert(id)) {
            return Ok(());
        }
        let descendant = font.get::<Array>("DescendantFonts").and_then(|fonts| fonts.iter::<Dict>().next());
        let widths = font.get::<Array>("Widths").or_else(|| descendant?.get("W"));
        if widths.is_some_and(|widths| !has_only_numbers(&widths)) {
            return Err(Damage::Font);
        }
        let mut streams =
            resolve_entry(font, "ToUnicode")?.and_then(Object::into_stream).into_iter().chain(find_program());
        streams.try_for_each(|stream| decode_stream(&stream).map(drop).map_err(|_| Damage::Font))
    }
}

/// The parser ends an array at a byte that is no part of a number, a reference, `null` or an inner array.
fn has_only_numbers(array: &Array) -> bool {
    let lines = array.data().split(|byte| b"\r\n".contains(byte));
    let mut bytes = lines.flat_map(|line| line.iter().take_while(|&&byte| byte != b'%'));
    bytes.all(|byte| byte.is_ascii_digit() || b" \t\x0c\0.+-[]Rnul".contains(byte))
}

pub fn select_resources<'a>(form: &Stream<'a>, parent: &Resources<'a>) -> Resources<'a> {
    form.dict().get("Resources").map_or_else(|| parent.clone(), Resources::new)
}

/// An object stream holds dictionaries, such as those of fonts and fields.
pub fn has_damaged_object_stream(pdf: &Pdf) -> bool {
    let is_object_stream =
        |stream: &Stream| stream.dict().get::<Name>("Type").is_some_and(|name| name.as_str() == "ObjStm");
    let streams = pdf.objects().into_iter().filter_map(Object::into_stream);
    streams.filter(is_object_stream).any(|stream| decode_stream(&stream).is_err())
}

pub fn check_page_streams(page: &Dict) -> Result<(), Damage> {
    match resolve_entry(page, "Contents")? {
        None | Some(Object::Null(_)) => Ok(()),
        Some(Object::Stream(stream)) => decode_stream(&stream).map(drop),
        Some(Object::Array(array)) if array.iter::<Stream>().count() == array.raw_iter().count() => {
            array.iter::<Stream>().try_for_each(|stream| decode_stream(&stream).map(drop))
        }
        Some(_) => Err(Damage::MissingObject),
    }
}

fn resolve_entry<'a>(dictionary: &Dict<'a>, key: &str) -> Result<Option<Object<'a>>, Damage> {
    dictionary.contains_key(key).then(|| dictionary.get(key).ok_or(Damage::MissingObject)).transpose()
}

/// The parser's own decoder ignores zlib's checksum, and returns the part before an error.
pub fn decode_stream<'a>(stream: &Stream<'a>) -> Result<Cow<'a, [u8]>, Damage> {
    let is_intact = match stream.filters()[..] {
        [Filter::FlateDecode, ..] => is_zlib_intact(&stream.raw_data()),
        [Filter::Ascii85Decode, Filter::FlateDecode, ..] => {
            decode_ascii85(&stream.raw_data()).is_some_and(|data| is_zlib_intact(&data))
        }
        _ => true,
    };
    is_intact.then(|| stream.decoded_data().ok()).flatten().ok_or(Damage::Compression)
}

fn is_zlib_intact(data: &[u8]) -> bool {
    match decompress_to_vec_zlib(data).map(drop).map_err(|error| error.status) {
        // Some programs omit the checksum, or write no bytes for an empty stream.
        Err(TINFLStatus::FailedCannotMakeProgress) => {
            data.get(ZLIB_HEADER_BYTES..).is_none_or(|body| decompress_to_vec(body).is_ok())
        }
        result => result.is_ok(),
    }
}

fn decode_ascii85(data: &[u8]) -> Option<Vec<u8>> {
    let literal = [b"<~", data].concat();
    hayro_postscript::Scanner::new(&literal).parse_string().ok()?.decode().ok()
}
