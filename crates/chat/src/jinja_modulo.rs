//! Jinja's `%`, which formats a string. minijinja's takes only numbers, and has no hook for operators.

use minijinja::value::{Rest, ValueOrKwargs};
use minijinja::{Environment, Error, ErrorKind, Expression, State, Value, context, filters, machinery};
use regex::Regex;
use serde_json::Value as JsonValue;
use std::sync::LazyLock;

const FILTER_NAME: &str = "python_modulo";

static EMPTY_ENVIRONMENT: LazyLock<Environment> = LazyLock::new(Environment::empty);
static REMAINDER: LazyLock<Expression> =
    LazyLock::new(|| EMPTY_ENVIRONMENT.compile_expression("left % right").expect("the expression is valid"));
/// A directive's key, flags, width, precision and conversion.
static DIRECTIVE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s)%(?:\(([^)]*)\))?([-#0 +]*)([0-9]*)(\.[0-9]*)?[hlL]?(.)").expect("the pattern is valid")
});

/// An offset in a template's source, the number of bytes to remove there, and the text to insert.
type Edit = (usize, usize, String);

pub fn add_modulo_filter(environment: &mut Environment) {
    environment.add_filter(FILTER_NAME, apply_modulo);
}

/// Replaces each `LEFT % RIGHT` with a call of the filter.
pub fn replace_modulo_operators(environment: &Environment, name: &str, mut source: String) -> Result<String, Error> {
    let tree = serde_json::to_value(machinery::parse(&source, name, environment.syntax().clone())?);
    let mut edits = Vec::new();
    collect_edits(&tree.unwrap_or_default(), &source, &mut edits);
    edits.sort();
    for (offset, byte_count, text) in edits.into_iter().rev() {
        source.replace_range(offset..offset + byte_count, &text);
    }
    Ok(source)
}

fn collect_edits(node: &JsonValue, source: &str, edits: &mut Vec<Edit>) {
    edits.extend(build_edits(node, source).into_iter().flatten());
    let fields = node.as_object().into_iter().flat_map(|fields| fields.values());
    fields.chain(node.as_array().into_iter().flatten()).for_each(|child| collect_edits(child, source, edits));
}

/// `None` unless `node` is a `%` expression. An expression's `inner` holds its fields and its span.
fn build_edits(node: &JsonValue, source: &str) -> Option<[Edit; 3]> {
    let get_offset = |node: &JsonValue, name: &str| node["inner"][1][name].as_u64().map(|offset| offset as usize);
    let operation = Some(&node["inner"][0]).filter(|fields| node["expr"] == "BinOp" && fields["op"] == "Rem")?;
    let left_end = get_offset(&operation["left"], "end_offset")?;
    Some([
        (get_offset(node, "start_offset")?, 0, "((".to_owned()),
        (left_end + source[left_end..].find('%')?, 1, format!(")|{FILTER_NAME}(")),
        (get_offset(node, "end_offset")?, 0, "))".to_owned()),
    ])
}

fn apply_modulo(state: &mut State, left: Value, right: Value) -> Result<Value, Error> {
    let Some(format) = left.as_str() else { return REMAINDER.eval(context! { left, right }) };
    let positional_values = if right.is_tuple() { right.try_iter()?.collect() } else { vec![right.clone()] };
    let mut positional_values = positional_values.into_iter();
    let (mut converted_format, mut arguments, mut offset) = (String::new(), Vec::new(), 0);
    // minijinja has no `%r`, refuses a fraction for `%d`, and measures the width of `%s` in bytes.
    for captures in DIRECTIVE_PATTERN.captures_iter(format).filter(|captures| &captures[5] != "%") {
        let [flags, width, precision, conversion] =
            [2, 3, 4, 5].map(|index| captures.get(index).map_or("", |group| group.as_str()));
        let value = match captures.get(1) {
            Some(key) => Some(right.get_attr(key.as_str())?).filter(|value| !value.is_undefined()),
            None => positional_values.next(),
        };
        let message = || format!("the directive {:?} has no argument", &captures[0]);
        let value = value.ok_or_else(|| Error::new(ErrorKind::MissingArgument, message()))?;
        let (value, conversion) = match conversion {
            "r" => {
                let list = filters::string(state, &Value::from(vec![value]))?.to_string();
                (list[1..list.len() - 1].into(), "s")
            }
            "d" | "i" if value.is_number() && !value.is_integer() => ((f64::try_from(value)? as i128).into(), "d"),
            _ => (value, conversion),
        };
        let width = match width.parse::<usize>() {
            Ok(width) if conversion == "s" => {
                let character_count = precision.trim_start_matches('.').parse().unwrap_or(usize::MAX);
                let extra_bytes =
                    value.to_string().chars().take(character_count).map(|character| character.len_utf8() - 1).sum();
                width.saturating_add(extra_bytes).to_string()
            }
            _ => width.to_owned(),
        };
        let directive = captures.get_match();
        converted_format += &format!("{}%{flags}{width}{precision}{conversion}", &format[offset..directive.start()]);
        arguments.push(ValueOrKwargs::from(value));
        offset = directive.end();
    }
    filters::format(state, &(converted_format + &format[offset..]).into(), Rest(arguments))
}
