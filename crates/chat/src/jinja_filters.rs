//! Filters that minijinja lacks, or that behave differently in Jinja.

use super::escape::RESERVED_CHARACTERS;
use super::json::format_json;
use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Environment, Error, State, Value, filters};
use regex::{Captures, Regex};
use std::sync::LazyLock;

const DEFAULT_CENTER_WIDTH: usize = 80;
const MAX_CENTER_WIDTH: usize = 1 << 16;

static WORD_PATTERN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"[\pL\pN_]+").expect("the pattern is valid"));
/// What Python's `repr` escapes, besides the control characters that minijinja has escaped already.
static UNPRINTABLE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\pZ\p{Cf}\p{Co}\p{Cn}--[ ]]").expect("the pattern is valid"));

/// A string or a float in a printed list or dictionary. Group 1 is the float.
static LITERAL_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|([0-9]+[.e][0-9e+-]+)"#).expect("the pattern is valid")
});

pub fn add_filters(environment: &mut Environment) {
    environment.add_filter("center", center_text);
    environment.add_filter("wordcount", |text: String| WORD_PATTERN.find_iter(&text).count());
    environment.add_filter("int", convert_to_integer);
    environment.add_filter("string", |state: &State, value: &Value| {
        Ok::<_, Error>(correct_spelling(value, filters::string(state, value)?))
    });
    environment.set_formatter(|output, state, value| match value.kind() {
        ValueKind::Map | ValueKind::Seq | ValueKind::Number => {
            let text = correct_spelling(value, filters::string(state, value)?);
            minijinja::escape_formatter(output, state, &text)
        }
        _ => minijinja::escape_formatter(output, state, value),
    });
}

/// Converts `text`, which is `value` as minijinja prints it, to Python's spelling.
fn correct_spelling(value: &Value, text: Value) -> Value {
    let escape_character = |captures: &Captures| match captures[0].chars().next().map_or(0, u32::from) {
        _ if captures[0].starts_with(RESERVED_CHARACTERS) => captures[0].to_owned(),
        code @ ..=0xff => format!("\\x{code:02x}"),
        code @ ..=0xffff => format!("\\u{code:04x}"),
        code => format!("\\U{code:08x}"),
    };
    match (value.kind(), text.as_str()) {
        (ValueKind::Map | ValueKind::Seq, Some(text)) => {
            let correct_float = |literal: &Captures| {
                let number = literal.get(1).and_then(|number| number.as_str().parse::<f64>().ok());
                number.map_or_else(|| literal[0].to_owned(), |number| format_json(&number.into()))
            };
            UNPRINTABLE_PATTERN
                .replace_all(&LITERAL_PATTERN.replace_all(text, correct_float), escape_character)
                .into_owned()
                .into()
        }
        (ValueKind::Number, _) if !value.is_integer() => {
            let number = f64::try_from(value.clone()).ok().filter(|number| number.is_finite());
            number.map_or(text, |number| format_json(&number.into()).into())
        }
        _ => text,
    }
}

/// Python's `str.center`, which puts an odd space on the left only if `width` is odd.
fn center_text(text: String, width: Option<usize>) -> String {
    let width = width.unwrap_or(DEFAULT_CENTER_WIDTH).min(MAX_CENTER_WIDTH);
    let space_count = width.saturating_sub(text.chars().count());
    let left_count = space_count / 2 + (space_count & width & 1);
    format!("{}{text}{}", " ".repeat(left_count), " ".repeat(space_count - left_count))
}

/// Jinja returns `default`, or 0, for a value that is not a number.
fn convert_to_integer(
    state: &State,
    value: &Value,
    default: Option<Value>,
    base: Option<u32>,
    options: Kwargs,
) -> Result<Value, Error> {
    let default = default.or(options.get("default")?).unwrap_or(0.into());
    Ok(filters::int(state, value, Some(default.clone()), base, options).unwrap_or(default))
}
