//! Jinja's `%`, which formats a string. minijinja's takes only numbers, and has no hook for operators.

use minijinja::value::{Rest, ValueOrKwargs};
use minijinja::{Environment, Error, Expression, State, Value, context, filters, machinery};
use serde_json::Value as JsonValue;
use std::sync::LazyLock;

const FILTER_NAME: &str = "python_modulo";

static EMPTY_ENVIRONMENT: LazyLock<Environment> = LazyLock::new(Environment::empty);
static REMAINDER: LazyLock<Expression> =
    LazyLock::new(|| EMPTY_ENVIRONMENT.compile_expression("left % right").expect("the expression is valid"));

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
    if left.as_str().is_none() {
        return REMAINDER.eval(context! { left, right });
    }
    let arguments = if right.is_tuple() { right.try_iter()?.collect() } else { vec![right] };
    filters::format(state, &left, Rest(arguments.into_iter().map(ValueOrKwargs::from).collect()))
}
