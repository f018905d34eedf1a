//! The schemas that llguidance cannot compile within its limits, and the keywords that it accepts and then enforces
//! wrongly, or refuses even where a schema is not strict.

use super::ChatError;
use super::schema::{MAX_SCHEMA_DEPTH, find_target, resolve_reference};
use super::schema_validation::translate_pattern;
use super::string_formats::find_format_pattern;
use serde_json::{Map, Value, json};
use std::collections::HashSet;

/// Bounds the walk of a schema whose references form a cycle.
const MAX_VISITED_SCHEMA_COUNT: usize = 4096;
/// The time and memory to compile an object or a pattern are quadratic in its size.
const MAX_PROPERTY_COUNT: usize = 1000;
const MAX_PATTERN_BYTES: usize = 2048;
/// llguidance holds a schema's numbers as `f64`, which has every integer below this.
const MAX_EXACT_INTEGER: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// It converts bounds to `i64`.
const MAX_BOUND: f64 = i64::MAX as f64;
/// Its memory grows with the number of remainders.
const MAX_LENIENT_DIVISOR: f64 = 100_000.0;
/// Bounds the cost of many references to one long `required`.
const MAX_COUNTED_NAME_COUNT: usize = 1000;
/// Bounds the cost of a nested `allOf`, which can be cyclic.
const MAX_EXPANDED_MEMBER_COUNT: usize = 16;
/// Each bound, and the direction in which its valid values lie.
const BOUNDS: [(&str, f64); 4] =
    [("minimum", 1.0), ("exclusiveMinimum", 1.0), ("maximum", -1.0), ("exclusiveMaximum", -1.0)];
pub const SCHEMA_MAP_KEYWORDS: [&str; 6] =
    ["properties", "patternProperties", "dependencies", "dependentSchemas", "$defs", "definitions"];
pub const DATA_KEYWORDS: [&str; 6] = ["const", "enum", "default", "example", "examples", "dependentRequired"];

/// `schema` as an object whose keywords llguidance enforces correctly.
pub fn adapt_schema(schema: &Value, is_strict: bool) -> Result<Value, ChatError> {
    if is_infinite(schema) {
        return Err(ChatError::Schema("no finite value matches it, since a required part refers to itself".to_owned()));
    }
    let mut schema = if schema.is_object() { schema.clone() } else { json!({"allOf": [schema]}) };
    adapt_keywords(&mut schema, is_strict).map_err(ChatError::Schema)?;
    Ok(schema)
}

pub fn check_byte_count(byte_count: usize, max_bytes: usize) -> Result<(), ChatError> {
    match byte_count <= max_bytes {
        true => Ok(()),
        false => Err(ChatError::Schema(format!("the schemas need a grammar of more than {max_bytes} bytes"))),
    }
}

/// Whether every value of `root` would have to contain itself. llguidance accepts such a schema, whose text never ends.
fn is_infinite(root: &Value) -> bool {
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

/// Removes each unenforceable keyword unless `is_strict`. Otherwise narrows it, or explains why that is impossible.
fn adapt_keywords(schema: &mut Value, is_strict: bool) -> Result<(), String> {
    // A reference to a member of an `allOf` applies that member without the others.
    let is_member_referenced = schema.to_string().contains("/allOf/");
    adapt_subschema(schema, &Context { root: schema.clone(), is_strict, is_member_referenced }, 0)
}

struct Context {
    root: Value,
    is_strict: bool,
    is_member_referenced: bool,
}

/// The `allOf` of which `schema` is a member requires `outer_required_count` properties.
fn adapt_subschema(schema: &mut Value, context: &Context, outer_required_count: usize) -> Result<(), String> {
    let is_strict = context.is_strict;
    let required_count = count_required_names(schema, &context.root).max(outer_required_count);
    let keywords = match schema {
        Value::Object(keywords) => keywords,
        Value::Array(members) => {
            return members.iter_mut().try_for_each(|member| adapt_subschema(member, context, outer_required_count));
        }
        _ => return Ok(()),
    };
    for (keyword, reason) in list_unenforceable_keywords(keywords, is_strict, required_count) {
        if is_strict {
            return Err(format!("{keyword:?} {reason}"));
        }
        keywords.shift_remove(keyword);
        if keyword == "patternProperties" {
            // It would otherwise apply to the properties that the patterns matched.
            keywords.shift_remove("additionalProperties");
        }
    }
    for (keyword, direction) in BOUNDS {
        if let Some(bound) = keywords.get(keyword).and_then(get_inexact_number) {
            // The conversion has moved the bound by half a step at most.
            let bound = bound.clamp(-MAX_BOUND, MAX_BOUND);
            keywords[keyword] = if direction > 0.0 { bound.next_up() } else { bound.next_down() }.into();
        }
    }
    for (keyword, value) in keywords.iter_mut().filter(|(keyword, _)| !DATA_KEYWORDS.contains(&keyword.as_str())) {
        match value {
            Value::Object(schemas) if SCHEMA_MAP_KEYWORDS.contains(&keyword.as_str()) => {
                schemas.values_mut().try_for_each(|schema| adapt_subschema(schema, context, 0))?;
            }
            _ if keyword == "allOf" && !context.is_member_referenced => {
                adapt_subschema(value, context, required_count)?
            }
            _ => adapt_subschema(value, context, 0)?,
        }
    }
    correct_keywords(keywords);
    Ok(())
}

/// Restates the keywords that llguidance applies differently from the validator.
fn correct_keywords(keywords: &mut Map<String, Value>) {
    if let Some(Value::String(type_name)) = keywords.get_mut("type") {
        type_name.make_ascii_lowercase();
    }
    let mut members = Vec::new();
    // Its `date` has February 29 in every year.
    if let Some(pattern) = keywords.get("format").and_then(Value::as_str).and_then(find_format_pattern) {
        keywords.shift_remove("format");
        members.push(json!({"pattern": pattern}));
    }
    let divisors = keywords.get("multipleOf").and_then(Value::as_f64).and_then(list_divisors_by_scale);
    if let Some(divisors) = divisors.filter(|divisors| divisors.len() > 1) {
        keywords.shift_remove("multipleOf");
        members.push(
            json!({"anyOf": Value::from_iter(divisors.into_iter().map(|divisor| json!({"multipleOf": divisor})))}),
        );
    }
    if !members.is_empty()
        && let Value::Array(all_members) = keywords.entry("allOf").or_insert(json!([]))
    {
        all_members.extend(members);
    }
    if keywords.get("nullable") == Some(&Value::Bool(true)) {
        keywords.shift_remove("nullable");
        allow_null(keywords);
    }
}

/// It moves only the keywords that can exclude null, since a reference may point into the others.
fn allow_null(keywords: &mut Map<String, Value>) {
    let take_keyword = |keyword: &str| keywords.shift_remove_entry(keyword);
    let restrictions: Value =
        ["type", "enum", "const", "$ref", "allOf", "anyOf", "oneOf"].into_iter().filter_map(take_keyword).collect();
    keywords.insert("anyOf".to_owned(), json!([restrictions, {"type": "null"}]));
}

/// `divisor`, and its least multiple with each smaller number of decimals except none: 0.125, 0.25 and 0.5. llguidance's
/// multiples of 0.25 have two decimals or none, and its ranges have no trailing zeros, so neither would have 7.5.
fn list_divisors_by_scale(divisor: f64) -> Option<Vec<f64>> {
    let text = divisor.to_string();
    let (integer, fraction) = text.split_once('.')?;
    let (mut digits, mut divisors) = ([integer, fraction].concat().parse::<u32>().ok()?, vec![divisor]);
    for decimal_count in (1..fraction.len()).rev() {
        digits /= [10, 5, 2].into_iter().find(|&factor| digits.is_multiple_of(factor)).unwrap_or(1);
        divisors.push(format!("{digits}e-{decimal_count}").parse().ok()?);
    }
    Some(divisors)
}

/// The distinct names that `schema` and the members of its `allOf` require, including those of a nested `allOf`.
fn count_required_names(schema: &Value, root: &Value) -> usize {
    let (mut objects, mut index) = (vec![schema], 0);
    while let Some(object) = objects.get(index).copied().filter(|_| objects.len() <= MAX_EXPANDED_MEMBER_COUNT) {
        let members = object["allOf"].as_array().into_iter().flatten();
        objects.extend(members.map(|member| resolve_reference(member, root)));
        index += 1;
    }
    let lists = objects.into_iter().filter_map(|object| object["required"].as_array());
    let names = lists.flat_map(|names| names.iter().take(MAX_COUNTED_NAME_COUNT)).filter_map(Value::as_str);
    names.collect::<HashSet<_>>().len()
}

fn list_unenforceable_keywords(
    keywords: &Map<String, Value>,
    is_strict: bool,
    required_count: usize,
) -> Vec<(&'static str, &'static str)> {
    let get_value = |keyword: &str| keywords.get(keyword).unwrap_or(&Value::Null);
    let mut found = Vec::new();
    for keyword in ["const", "enum"].into_iter().filter(|keyword| has_inexact_number(get_value(keyword))) {
        found.push((keyword, "has a number that is no exact 64-bit float below 2^63; use a string"));
    }
    for (keyword, direction) in BOUNDS {
        if get_inexact_number(get_value(keyword)).is_some_and(|bound| !is_strict || bound * direction >= MAX_BOUND) {
            found.push((keyword, "allows only numbers beyond the range of a signed 64-bit integer"));
        }
    }
    if is_strict {
        // A grammar cannot keep a text from repeating a key, and a repeated key counts once.
        if get_value("minProperties").as_f64() > Some(required_count as f64 + 1.0) {
            found.push(("minProperties", "exceeds the number of required properties by more than one"));
        }
        return found;
    }
    if get_value("multipleOf").as_f64() > Some(MAX_LENIENT_DIVISOR) {
        found.push(("multipleOf", "is too large"));
    }
    if get_value("pattern").as_str().is_some_and(|pattern| !is_supported_pattern(pattern)) {
        found.push(("pattern", "is not a regular expression without assertions"));
    }
    if get_value("patternProperties").as_object().is_some_and(|map| !map.keys().all(|key| is_supported_pattern(key))) {
        found.push(("patternProperties", "has a key that is not a regular expression without assertions"));
    }
    found
}

fn get_inexact_number(value: &Value) -> Option<f64> {
    value.as_f64().filter(|number| number.abs() >= MAX_EXACT_INTEGER)
}

pub fn has_inexact_number(value: &Value) -> bool {
    match value {
        Value::Array(members) => members.iter().any(has_inexact_number),
        Value::Object(fields) => fields.values().any(has_inexact_number),
        _ => get_inexact_number(value).is_some_and(|number| {
            number.abs() >= MAX_BOUND || value.as_i64().is_some_and(|integer| integer != number as i64)
        }),
    }
}

/// The syntax has no lookaround and no backreference, and llguidance has no word boundary.
pub fn is_supported_pattern(pattern: &str) -> bool {
    let expression = regex_syntax::parse(&translate_pattern(pattern));
    expression.is_ok_and(|expression| !expression.properties().look_set().contains_word())
}
