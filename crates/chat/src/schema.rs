//! What the parser and the grammar need to know about a tool's JSON schema.

use serde_json::{Map, Value, json};
use std::collections::{HashMap, HashSet};

/// Bounds the walk of a schema whose references form a cycle.
const MAX_VISITED_SCHEMA_COUNT: usize = 4096;
const MAX_SCHEMA_DEPTH: usize = 64;
/// The time and memory to compile an object or a pattern are quadratic in its size.
const MAX_PROPERTY_COUNT: usize = 1000;
const MAX_PATTERN_BYTES: usize = 2048;
/// Of a `BoundedString`. With a larger `minLength`, the closing tag after a short value would count as its text.
const MAX_UNQUOTED_MIN_LENGTH: u64 = 1;
const MAX_UNQUOTED_MAX_LENGTH: u64 = i32::MAX as u64;
/// The lexeme of a nonempty string is an intersection, which exceeds the worker's limits at a `maxLength` of 32,768.
const MAX_UNQUOTED_NONEMPTY_MAX_LENGTH: u64 = 4096;
/// Keywords that restrict no value.
const ANNOTATIONS: [&str; 10] =
    ["title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$id", "$defs", "definitions"];

/// The first keyword of `schema` that restricts values and is not one of `known_keywords`.
pub fn find_other_keyword<'a>(schema: &'a Value, known_keywords: &[&str]) -> Option<&'a str> {
    let mut keywords = schema.as_object()?.keys().map(String::as_str);
    keywords.find(|keyword| !ANNOTATIONS.contains(keyword) && !known_keywords.contains(keyword))
}

/// The target of `schema` if that is only a reference into `root`, and otherwise `schema`.
pub fn resolve_reference<'a>(schema: &'a Value, root: &'a Value) -> &'a Value {
    let target = find_target(schema, root);
    target.filter(|_| find_other_keyword(schema, &["$ref"]).is_none()).unwrap_or(schema)
}

pub fn find_target<'a>(schema: &Value, root: &'a Value) -> Option<&'a Value> {
    root.pointer(schema["$ref"].as_str()?.strip_prefix('#')?)
}

/// Whether every value of `root` would have to contain itself. llguidance accepts such a schema, whose text never ends.
pub fn is_infinite(root: &Value) -> bool {
    has_only_cyclic_paths(root, root, &mut Vec::new(), &mut 0)
}

/// A schema beyond the limits of depth and count is taken to be finite.
fn has_only_cyclic_paths<'a>(
    schema: &'a Value,
    root: &'a Value,
    ancestors: &mut Vec<&'a Value>,
    visited_count: &mut usize,
) -> bool {
    let is_cycle = ancestors.iter().any(|&ancestor| std::ptr::eq(ancestor, schema));
    *visited_count += 1;
    if is_cycle || ancestors.len() == MAX_SCHEMA_DEPTH || *visited_count > MAX_VISITED_SCHEMA_COUNT {
        return is_cycle;
    }
    let list_members = |keyword| schema[keyword].as_array().map_or(&[][..], Vec::as_slice);
    let names = list_members("required").iter().filter_map(Value::as_str).filter(|_| schema["type"] == "object");
    let items = (schema["type"] == "array" && schema["minItems"].as_u64() > Some(0)).then_some(&schema["items"]);
    let properties = names.map(|name| &schema["properties"][name]);
    let mut required_parts = properties.chain(items).chain(list_members("allOf")).chain(find_target(schema, root));
    let mut unions = ["anyOf", "oneOf"].map(list_members).into_iter().filter(|members| !members.is_empty());
    ancestors.push(schema);
    let mut is_cyclic = |part| has_only_cyclic_paths(part, root, ancestors, visited_count);
    let result = required_parts.any(&mut is_cyclic) || unions.any(|members| members.iter().all(&mut is_cyclic));
    ancestors.pop();
    result
}

/// Explains why some part of `schema` is too large to compile.
pub fn find_oversized_part(schema: &Value) -> Option<String> {
    let property_count = schema["properties"].as_object().map_or(0, Map::len);
    if property_count > MAX_PROPERTY_COUNT {
        return Some(format!("an object has {property_count} properties; the limit is {MAX_PROPERTY_COUNT}"));
    }
    let name_patterns = schema["patternProperties"].as_object().into_iter().flat_map(Map::keys);
    let pattern_bytes: usize = name_patterns.map(String::len).chain(schema["pattern"].as_str().map(str::len)).sum();
    if pattern_bytes > MAX_PATTERN_BYTES {
        return Some(format!("a pattern has {pattern_bytes} bytes; the limit is {MAX_PATTERN_BYTES}"));
    }
    let fields = schema.as_object().into_iter().flat_map(Map::values);
    fields.chain(schema.as_array().into_iter().flatten()).find_map(find_oversized_part)
}

/// Expands references and unions. A value that matches one of the results matches `schema`.
pub fn list_alternatives<'a>(schema: &'a Value, root: &'a Value) -> Vec<&'a Value> {
    let (mut pending, mut visited, mut alternatives) = (vec![schema], HashSet::new(), Vec::new());
    while let Some(schema) = pending.pop().map(|schema| resolve_reference(schema, root)) {
        if !visited.insert(std::ptr::from_ref(schema)) {
            continue;
        }
        let find_members =
            |keyword| schema[keyword].as_array().filter(|_| find_other_keyword(schema, &[keyword]).is_none());
        match find_members("anyOf").or(find_members("oneOf")) {
            Some(members) => pending.extend(members),
            None => alternatives.push(schema),
        }
    }
    alternatives
}

pub fn has_type(schema: &Value, type_name: &str) -> bool {
    schema["type"] == type_name
        || schema["type"].as_array().is_some_and(|names| names.iter().any(|name| name == type_name))
}

pub fn accepts_any_string(schema: &Value) -> bool {
    has_type(schema, "string") && find_other_keyword(schema, &["type"]).is_none()
}

/// Removes from the string arguments of `tool` the keywords that would only keep `accepts_any_string` from holding:
/// further annotations, a `minLength` of 0, and one of 1 unless the tool is strict.
pub fn simplify_string_arguments(tool: &mut Value) {
    let max_ignored_length = if tool["function"]["strict"] == true { 0.0 } else { 1.0 };
    let is_ignored = |keyword: &str, value: &Value| match keyword {
        "minLength" => value.as_f64().is_some_and(|length| length <= max_ignored_length),
        _ => keyword.starts_with("x-") || ["example", "readOnly", "writeOnly"].contains(&keyword),
    };
    let simplify_schema = |schema: &mut Value| {
        let mut simplified = schema.clone();
        if let Some(keywords) = simplified.as_object_mut() {
            keywords.retain(|keyword, value| !is_ignored(keyword, value));
        }
        if accepts_any_string(&simplified) {
            *schema = simplified;
        }
    };
    let properties = tool.pointer_mut("/function/parameters/properties").and_then(Value::as_object_mut);
    for property in properties.into_iter().flat_map(Map::values_mut) {
        simplify_schema(property);
        property.get_mut("anyOf").and_then(Value::as_array_mut).into_iter().flatten().for_each(simplify_schema);
    }
}

/// A string argument that only its length restricts, and that the grammar allows without quotes.
pub struct BoundedString {
    pub min_length: u64,
    pub max_length: Option<u64>,
    pub is_nullable: bool,
}

/// By argument name. Empty if a reference can lead to an argument, since `remove_string_bounds` would change its target.
pub fn find_bounded_strings(parameters: &Value) -> HashMap<String, BoundedString> {
    let is_definition = |target: &str| ["\"#/$defs/", "\"#/definitions/"].iter().any(|path| target.starts_with(path));
    let is_supported =
        parameters.get("$ref").is_none() && parameters.to_string().split("\"$ref\":").skip(1).all(is_definition);
    let properties = parameters["properties"].as_object().filter(|_| is_supported).into_iter().flatten();
    properties.filter_map(|(name, schema)| Some((name.clone(), parse_bounded_string(schema, parameters)?))).collect()
}

fn parse_bounded_string(schema: &Value, root: &Value) -> Option<BoundedString> {
    let is_null = |schema: &&Value| schema["type"] == "null" && find_other_keyword(schema, &["type"]).is_none();
    let (nulls, others): (Vec<_>, Vec<_>) = list_alternatives(schema, root).into_iter().partition(is_null);
    let [string] = others[..] else { return None };
    let has_null_type = [json!(["string", "null"]), json!(["null", "string"])].contains(&string["type"]);
    let parse_length = |keyword| string.get(keyword).map_or(Some(None), |length| length.as_u64().map(Some));
    let (min_length, max_length) = (parse_length("minLength")?.unwrap_or(0), parse_length("maxLength")?);
    let length_limit = if min_length == 0 { MAX_UNQUOTED_MAX_LENGTH } else { MAX_UNQUOTED_NONEMPTY_MAX_LENGTH };
    let is_bounded = (string["type"] == "string" || has_null_type)
        && !accepts_any_string(string)
        && find_other_keyword(string, &["type", "minLength", "maxLength"]).is_none()
        && min_length <= MAX_UNQUOTED_MIN_LENGTH
        && max_length.is_none_or(|length| (1..=length_limit).contains(&length));
    is_bounded.then_some(BoundedString { min_length, max_length, is_nullable: has_null_type || !nulls.is_empty() })
}

/// Makes the parser read each `BoundedString` of `tool` as unquoted text. The grammar enforces its length.
pub fn remove_string_bounds(tool: &mut Value) {
    for (name, string) in find_bounded_strings(&tool["function"]["parameters"]) {
        let type_names = if string.is_nullable { json!(["string", "null"]) } else { json!("string") };
        tool["function"]["parameters"]["properties"][name] = json!({"type": type_names});
    }
}

pub fn list_string_constants(schema: &Value) -> impl Iterator<Item = &str> {
    schema["enum"].as_array().into_iter().flatten().chain([&schema["const"]]).filter_map(Value::as_str)
}
