//! JSON as Python's `json.dumps` writes it.

use super::escape::RESERVED_CHARACTERS;
use serde::Serialize;
use serde_json::Value;
use serde_json::ser::Formatter;
use std::io::{Result, Write};

/// One line, with a space after each comma and colon.
pub fn format_json(value: &Value) -> String {
    PythonFormatter::new(None, None, false).format_value(value)
}

pub struct PythonFormatter {
    indent: Option<String>,
    /// Between items, and between a key and its value.
    separators: [String; 2],
    ensures_ascii: bool,
    depth: usize,
    has_item: bool,
}

impl PythonFormatter {
    pub fn new(indent: Option<String>, separators: Option<[String; 2]>, ensures_ascii: bool) -> Self {
        let default_separators = [if indent.is_some() { "," } else { ", " }, ": "].map(str::to_owned);
        Self { indent, separators: separators.unwrap_or(default_separators), ensures_ascii, depth: 0, has_item: false }
    }

    pub fn format_value(self, value: &Value) -> String {
        let mut serializer = serde_json::Serializer::with_formatter(Vec::new(), self);
        value.serialize(&mut serializer).expect("a JSON value serializes to memory");
        String::from_utf8(serializer.into_inner()).expect("JSON is UTF-8")
    }

    fn start_line(&self, writer: &mut (impl Write + ?Sized)) -> Result<()> {
        self.indent.iter().try_for_each(|indent| write!(writer, "\n{}", indent.repeat(self.depth)))
    }

    fn open_container(&mut self, writer: &mut (impl Write + ?Sized), bracket: u8) -> Result<()> {
        (self.depth, self.has_item) = (self.depth + 1, false);
        writer.write_all(&[bracket])
    }

    fn close_container(&mut self, writer: &mut (impl Write + ?Sized), bracket: u8) -> Result<()> {
        self.depth -= 1;
        if std::mem::replace(&mut self.has_item, true) {
            self.start_line(writer)?;
        }
        writer.write_all(&[bracket])
    }
}

impl Formatter for PythonFormatter {
    fn begin_array<W: Write + ?Sized>(&mut self, writer: &mut W) -> Result<()> {
        self.open_container(writer, b'[')
    }

    fn end_array<W: Write + ?Sized>(&mut self, writer: &mut W) -> Result<()> {
        self.close_container(writer, b']')
    }

    fn begin_object<W: Write + ?Sized>(&mut self, writer: &mut W) -> Result<()> {
        self.open_container(writer, b'{')
    }

    fn end_object<W: Write + ?Sized>(&mut self, writer: &mut W) -> Result<()> {
        self.close_container(writer, b'}')
    }

    fn begin_array_value<W: Write + ?Sized>(&mut self, writer: &mut W, is_first: bool) -> Result<()> {
        self.has_item = true;
        writer.write_all(if is_first { b"" } else { self.separators[0].as_bytes() })?;
        self.start_line(writer)
    }

    fn begin_object_key<W: Write + ?Sized>(&mut self, writer: &mut W, is_first: bool) -> Result<()> {
        self.begin_array_value(writer, is_first)
    }

    fn begin_object_value<W: Write + ?Sized>(&mut self, writer: &mut W) -> Result<()> {
        writer.write_all(self.separators[1].as_bytes())
    }

    /// Rust's debug format changes to an exponent where Python does, but writes neither its sign nor a leading zero.
    fn write_f64<W: Write + ?Sized>(&mut self, writer: &mut W, value: f64) -> Result<()> {
        let text = format!("{value:?}");
        match text.split_once('e').and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse::<i32>().ok()?))) {
            Some((mantissa, exponent)) => write!(writer, "{mantissa}e{exponent:+03}"),
            None => writer.write_all(text.as_bytes()),
        }
    }

    fn write_string_fragment<W: Write + ?Sized>(&mut self, writer: &mut W, fragment: &str) -> Result<()> {
        if !self.ensures_ascii {
            return writer.write_all(fragment.as_bytes());
        }
        fragment.chars().try_for_each(|character| match character {
            _ if matches!(character, ' '..='~') || RESERVED_CHARACTERS.contains(&character) => {
                write!(writer, "{character}")
            }
            _ => character.encode_utf16(&mut [0; 2]).iter().try_for_each(|unit| write!(writer, "\\u{unit:04x}")),
        })
    }
}
