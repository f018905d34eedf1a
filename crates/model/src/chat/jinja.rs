//! The Jinja environment that Hugging Face's `apply_chat_template` provides.

use minijinja::syntax::SyntaxConfig;
use minijinja::value::Kwargs;
use minijinja::{AutoEscape, Environment, Error, ErrorKind, State, Value};
use serde::Serialize;
use serde_json::ser::{Formatter, PrettyFormatter};
use std::fmt::Write;
use std::io;

/// The variable from which `strftime_now` takes the time, in seconds since 1970.
pub const TIME_VARIABLE: &str = "request_unix_seconds";

/// Ends a template that does not terminate. Real templates use under 500 units per message.
const FUEL: u64 = 20_000_000;
const MAX_INDENT: usize = 16;

pub fn build_environment() -> Result<Environment<'static>, Error> {
    let mut environment = Environment::new();
    environment.set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
    environment.set_auto_escape_callback(|_| AutoEscape::None);
    environment.set_fuel(Some(FUEL));
    environment.set_debug(false);
    environment.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
    environment.add_function("raise_exception", |message: String| Err::<Value, _>(create_error(message)));
    environment.add_function("strftime_now", format_request_time);
    environment.add_filter("tojson", convert_to_json);
    // minijinja can iterate over `none`. Qwen3-Coder's template uses this test to detect that there are no tools.
    environment.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
    // Jinja counts everything with a length and an index operator as a sequence.
    environment.add_test("sequence", |value: &Value| value.len().is_some() || value.is_undefined());
    Ok(environment)
}

/// Replaces the `generation` block, a Hugging Face extension that only marks text for training.
pub fn translate_source(source: &str) -> String {
    let tags = [(" generation ", " if true "), (" endgeneration ", " endif ")];
    let replacements = tags.into_iter().flat_map(|tag| ["{%", "{%-"].map(|opening| (opening, tag)));
    replacements.fold(source.to_owned(), |text, (opening, (tag, replacement))| {
        text.replace(&format!("{opening}{tag}"), &format!("{opening}{replacement}"))
    })
}

fn create_error(message: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidOperation, message.to_string())
}

fn format_request_time(state: &State, format: &str) -> Result<String, Error> {
    let seconds = state.lookup(TIME_VARIABLE).and_then(|value| value.as_i64());
    let time = seconds.and_then(|seconds| chrono::DateTime::from_timestamp(seconds, 0));
    let time = time.ok_or_else(|| create_error(format!("the time {seconds:?} is out of range")))?;
    let mut text = String::new();
    write!(text, "{}", time.format(format)).map_err(|_| create_error(format!("invalid time format {format:?}")))?;
    Ok(text)
}

/// Python's `json.dumps` with `ensure_ascii=False`. The built-in filter escapes HTML characters.
fn convert_to_json(value: &Value, options: Kwargs) -> Result<String, Error> {
    let mut value = serde_json::to_value(value).map_err(create_error)?;
    if options.get::<Option<bool>>("sort_keys")? == Some(true) {
        value.sort_all_objects();
    }
    if options.get::<Option<bool>>("ensure_ascii")? == Some(true) {
        return Err(create_error("tojson(ensure_ascii=true) is not supported"));
    }
    let indent = options.get::<Option<usize>>("indent")?.map(|width| " ".repeat(width.min(MAX_INDENT)));
    options.assert_all_used()?;
    Ok(indent.map_or_else(
        || format_json(&value),
        |indent| write_json(&value, PrettyFormatter::with_indent(indent.as_bytes())),
    ))
}

/// One line, with a space after each comma and colon.
pub fn format_json(value: &serde_json::Value) -> String {
    write_json(value, SpacedFormatter)
}

fn write_json(value: &serde_json::Value, formatter: impl Formatter) -> String {
    let mut serializer = serde_json::Serializer::with_formatter(Vec::new(), formatter);
    value.serialize(&mut serializer).expect("a JSON value serializes to memory");
    String::from_utf8(serializer.into_inner()).expect("JSON is UTF-8")
}

struct SpacedFormatter;

impl Formatter for SpacedFormatter {
    fn begin_array_value<W: io::Write + ?Sized>(&mut self, writer: &mut W, is_first: bool) -> io::Result<()> {
        writer.write_all(if is_first { b"" } else { b", " })
    }

    fn begin_object_key<W: io::Write + ?Sized>(&mut self, writer: &mut W, is_first: bool) -> io::Result<()> {
        self.begin_array_value(writer, is_first)
    }

    fn begin_object_value<W: io::Write + ?Sized>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(b": ")
    }
}
