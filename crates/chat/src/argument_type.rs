//! The type of a tagged argument. Its strings have no quotes, so the schema decides whether its text is JSON.

use super::json_text::{compact_json, convert_python_literal};
use super::schema;
use serde_json::Value;
use std::cell::Cell;

/// Bound the walk of a schema whose references form a cycle.
const MAX_VISITED_SCHEMA_COUNT: usize = 1 << 18;
const MAX_SCHEMA_DEPTH: usize = 64;
const CHECKED_KEYWORDS: [&str; 19] = [
    "type",
    "enum",
    "const",
    "$ref",
    "allOf",
    "anyOf",
    "oneOf",
    "items",
    "properties",
    "required",
    "additionalProperties",
    "minimum",
    "maximum",
    "exclusiveMinimum",
    "exclusiveMaximum",
    "minItems",
    "maxItems",
    "minLength",
    "maxLength",
];

/// The schema of one argument of a function.
pub struct ArgumentSchema<'a> {
    parameters: &'a Value,
    name: &'a str,
    /// Whether a grammar applies, which puts quotes around strings that have a pattern or a length.
    is_constrained: bool,
    visited_count: Cell<usize>,
}

impl<'a> ArgumentSchema<'a> {
    pub fn new(parameters: &'a Value, name: &'a str, is_constrained: bool) -> Self {
        Self { parameters, name, is_constrained, visited_count: Cell::new(0) }
    }

    /// The alternatives from which the grammar is built.
    fn list_alternatives(&self) -> Vec<&'a Value> {
        let object = schema::resolve_reference(self.parameters, self.parameters);
        schema::list_alternatives(&object["properties"][self.name], self.parameters)
    }

    /// The arguments that the grammar allows directly after this one: those up to the next required one.
    pub fn list_next_names(&self) -> impl Iterator<Item = &'a str> {
        let object = schema::resolve_reference(self.parameters, self.parameters);
        let is_required =
            |name: &str| object["required"].as_array().is_some_and(|names| names.iter().any(|other| other == name));
        let names = object["properties"].as_object().into_iter().flat_map(|properties| properties.keys());
        let later_names: Vec<&str> = names.map(String::as_str).skip_while(|&name| name != self.name).skip(1).collect();
        let count = later_names.iter().position(|name| is_required(name)).map_or(usize::MAX, |index| index + 1);
        later_names.into_iter().take(count)
    }

    /// Whether the grammar allows any text as the value.
    pub fn accepts_any_text(&self) -> bool {
        self.list_alternatives().into_iter().any(schema::accepts_any_string)
    }

    pub fn is_string_constant(&self, text: &str) -> bool {
        self.list_alternatives().into_iter().flat_map(list_unquoted_constants).any(|constant| constant == text)
    }

    /// The compact JSON that `text` stands for.
    pub fn convert_text(&self, text: &str) -> String {
        // The model may write as Python does, since some templates render earlier calls in that way.
        let json = compact_json(text).or_else(|| convert_python_literal(text));
        let is_json = |json: &String| match self.is_constrained && !self.accepts_any_text() {
            true => true,
            false => self.prefers_json(json, text),
        };
        json.filter(|json| !self.is_string_constant(text) && is_json(json))
            .unwrap_or_else(|| Value::from(text).to_string())
    }

    /// Chooses between the value `json` and the string `text`.
    fn prefers_json(&self, json: &str, text: &str) -> bool {
        let Ok(value) = json.parse::<Value>() else { return !self.accepts_value(&text.into()) };
        if !self.is_constrained {
            let is_untyped = [Value::Null, true.into(), 0.5.into()].iter().all(|value| self.accepts_value(value));
            if is_untyped || !self.accepts_value(&text.into()) {
                return true;
            }
        }
        // A client would read the number 3.10 as 3.1.
        let changes_digits = value.as_number().is_some_and(|number| number.is_f64() && number.to_string() != text);
        !value.is_string() && !changes_digits && self.accepts_value(&value)
    }

    fn accepts_value(&self, value: &Value) -> bool {
        let mut declarations = Vec::new();
        self.visited_count.set(0);
        self.collect_declarations(self.parameters, 0, &mut declarations);
        match declarations.is_empty() {
            true => {
                let additional_schema = &self.parameters["additionalProperties"];
                !additional_schema.is_object() || self.matches_schema(value, additional_schema, 0)
            }
            false => declarations.into_iter().any(|schema| self.matches_schema(value, schema, 0)),
        }
    }

    /// Finds the argument in `object`, in its reference and in the members of its combinations.
    fn collect_declarations(&self, object: &'a Value, depth: usize, declarations: &mut Vec<&'a Value>) {
        if self.visit_schema(depth) {
            declarations.extend(object["properties"].get(self.name));
            let members = ["allOf", "anyOf", "oneOf"].into_iter().filter_map(|keyword| object[keyword].as_array());
            for member in members.flatten().chain(schema::find_target(object, self.parameters)) {
                self.collect_declarations(member, depth + 1, declarations);
            }
        }
    }

    /// Counts a visit, and returns whether it is within the limits.
    fn visit_schema(&self, depth: usize) -> bool {
        self.visited_count.set(self.visited_count.get() + 1);
        depth < MAX_SCHEMA_DEPTH && self.visited_count.get() <= MAX_VISITED_SCHEMA_COUNT
    }

    /// Checks `CHECKED_KEYWORDS`. Under a grammar the result must be valid, so any other keyword is a mismatch.
    fn matches_schema(&self, value: &Value, schema: &Value, depth: usize) -> bool {
        let has_unchecked_keyword = || schema::find_other_keyword(schema, &CHECKED_KEYWORDS).is_some();
        if !self.visit_schema(depth) || *schema == false || (self.is_constrained && has_unchecked_keyword()) {
            return false;
        }
        let matches_part = |part: &Value, schema: &Value| self.matches_schema(part, schema, depth + 1);
        let matches_member = |member: &Value| matches_part(value, member);
        let matches_any =
            |keyword: &str| schema[keyword].as_array().is_none_or(|members| members.iter().any(matches_member));
        let matches_field = |(name, field): (&String, &Value)| {
            matches_part(field, schema["properties"].get(name).unwrap_or(&schema["additionalProperties"]))
        };
        let mut required_names = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
        matches_type_and_constants(value, schema)
            && (!self.is_constrained || matches_bounds(value, schema))
            && schema::find_target(schema, self.parameters).is_none_or(matches_member)
            && schema["allOf"].as_array().into_iter().flatten().all(matches_member)
            && matches_any("anyOf")
            && matches_any("oneOf")
            && value.as_array().into_iter().flatten().all(|item| matches_part(item, &schema["items"]))
            && value.as_object().is_none_or(|fields| {
                required_names.all(|name| fields.contains_key(name)) && fields.iter().all(matches_field)
            })
    }
}

/// The string constants of `schema` that certainly satisfy its other keywords. The grammar allows them without quotes.
pub fn list_unquoted_constants(schema: &Value) -> impl Iterator<Item = &str> {
    const UNCHECKED_KEYWORDS: [&str; 8] = ["pattern", "format", "$ref", "allOf", "anyOf", "oneOf", "not", "if"];
    let is_checked = UNCHECKED_KEYWORDS.iter().all(|keyword| schema.get(keyword).is_none());
    let lengths = schema["minLength"].as_f64().unwrap_or(0.0)..=schema["maxLength"].as_f64().unwrap_or(f64::MAX);
    schema::list_string_constants(schema).filter(move |&text| {
        is_checked
            && lengths.contains(&(text.chars().count() as f64))
            && matches_type_and_constants(&text.into(), schema)
    })
}

fn matches_bounds(value: &Value, schema: &Value) -> bool {
    let (size, [minimum, maximum]) = match value {
        Value::Array(items) => (Some(items.len() as f64), ["minItems", "maxItems"]),
        Value::String(text) => (Some(text.chars().count() as f64), ["minLength", "maxLength"]),
        _ => (value.as_f64(), ["minimum", "maximum"]),
    };
    let check_bound = |keyword: &str, size: Option<f64>, compare: fn(&f64, &f64) -> bool| {
        size.zip(schema.get(keyword))
            .is_none_or(|(size, bound)| bound.as_f64().is_some_and(|bound| compare(&size, &bound)))
    };
    check_bound(minimum, size, f64::ge)
        && check_bound(maximum, size, f64::le)
        && check_bound("exclusiveMinimum", value.as_f64(), f64::gt)
        && check_bound("exclusiveMaximum", value.as_f64(), f64::lt)
}

fn matches_type_and_constants(value: &Value, schema: &Value) -> bool {
    (schema["type"].is_null() || matches_type(value, schema))
        && schema["enum"].as_array().is_none_or(|constants| constants.contains(value))
        && schema.get("const").is_none_or(|constant| constant == value)
}

fn matches_type(value: &Value, schema: &Value) -> bool {
    let has_type = |type_name| schema::has_type(schema, type_name);
    match value {
        // `nullable` is OpenAPI's spelling.
        Value::Null => has_type("null") || schema["nullable"] == true,
        Value::Bool(_) => has_type("boolean"),
        Value::Number(number) => {
            has_type("number") || (has_type("integer") && number.as_f64().is_some_and(|number| number.fract() == 0.0))
        }
        Value::String(_) => has_type("string"),
        Value::Array(_) => has_type("array"),
        Value::Object(_) => has_type("object"),
    }
}
