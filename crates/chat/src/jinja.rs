//! The Jinja environment that Hugging Face's `apply_chat_template` provides.

use super::escape::is_marked_number;
use super::json::PythonFormatter;
use super::{jinja_filters, jinja_modulo};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::Kwargs;
use minijinja::{AutoEscape, Environment, Error, ErrorKind, State, Value};
use minijinja_contrib::pycompat::unknown_method_callback;
use regex::{Captures, Regex};
use std::fmt::Write;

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
    minijinja_contrib::add_to_environment(&mut environment);
    environment.set_unknown_method_callback(call_python_method);
    environment.add_function("raise_exception", |message: String| Err::<Value, _>(create_error(message)));
    environment.add_function("strftime_now", format_request_time);
    environment.add_filter("tojson", convert_to_json);
    jinja_filters::add_filters(&mut environment);
    jinja_modulo::add_modulo_filter(&mut environment);
    // minijinja can iterate over `none`. Qwen3-Coder's template uses this test to detect that there are no tools.
    environment.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
    // Jinja counts everything with a length and an index operator as a sequence.
    environment.add_test("sequence", |value: &Value| value.len().is_some() || value.is_undefined());
    // A long number passes through the template as a string.
    environment.add_test("string", |value: &Value| {
        minijinja::tests::is_string(value) && !value.as_str().is_some_and(is_marked_number)
    });
    environment.add_test("number", |value: &Value| {
        minijinja::tests::is_number(value) || value.as_str().is_some_and(is_marked_number)
    });
    Ok(environment)
}

/// Normalizes line ends as Jinja does, and replaces the `generation` block, which only marks text for training.
pub fn translate_source(source: &str) -> String {
    let pattern = Regex::new(r"(\{%[-+]?[ \t\n]*)(end)?generation([ \t\n]*[-+]?%\})").expect("the pattern is valid");
    let replace_tag = |tag: &Captures| [&tag[1], tag.get(2).map_or("if true", |_| "endif"), &tag[3]].concat();
    pattern.replace_all(&source.replace("\r\n", "\n"), replace_tag).into_owned()
}

/// Adds the string methods that `pycompat` lacks.
fn call_python_method(state: &mut State, value: &Value, method: &str, arguments: &[Value]) -> Result<Value, Error> {
    let Some((text, pattern)) = value.as_str().zip(arguments.first().and_then(Value::as_str)) else {
        return unknown_method_callback(state, value, method, arguments);
    };
    let include_pattern = |(head, tail)| [head, pattern, tail];
    Ok(match method {
        "removeprefix" => text.strip_prefix(pattern).unwrap_or(text).into(),
        "removesuffix" => text.strip_suffix(pattern).unwrap_or(text).into(),
        "partition" => Value::from_iter(text.split_once(pattern).map_or([text, "", ""], include_pattern)),
        "rpartition" => Value::from_iter(text.rsplit_once(pattern).map_or(["", "", text], include_pattern)),
        "index" => {
            text.split_once(pattern).ok_or_else(|| create_error("substring not found"))?.0.chars().count().into()
        }
        "rsplit" => {
            let split_count = arguments.get(1).and_then(Value::as_usize).unwrap_or(usize::MAX);
            text.rsplitn(split_count.saturating_add(1), pattern).collect::<Vec<_>>().into_iter().rev().collect()
        }
        _ => return unknown_method_callback(state, value, method, arguments),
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

/// Python's `json.dumps`, with `ensure_ascii=False` by default. The built-in filter escapes HTML characters.
fn convert_to_json(value: &Value, ensure_ascii: Option<Value>, options: Kwargs) -> Result<String, Error> {
    let mut value = serde_json::to_value(value).map_err(create_error)?;
    if options.get::<Option<bool>>("sort_keys")? == Some(true) {
        value.sort_all_objects();
    }
    let ensures_ascii = ensure_ascii.or(options.get("ensure_ascii")?).is_some_and(|value| value.is_true());
    let indent = options.get::<Option<Value>>("indent")?.map(|indent| match indent.as_usize() {
        Some(width) => " ".repeat(width.min(MAX_INDENT)),
        None => indent.to_string().chars().take(MAX_INDENT).collect(),
    });
    let separators = options.get::<Option<Vec<String>>>("separators")?.map(<[String; 2]>::try_from);
    let separators = separators.transpose().map_err(|_| create_error("separators must have two strings"))?;
    options.assert_all_used()?;
    Ok(PythonFormatter::new(indent, separators, ensures_ascii).format_value(&value))
}
