//! Checks a value against a normalized schema, for the values that no mask has checked.

use super::schema::{Alternative, FunctionSchema, MAX_SCHEMA_DEPTH};
use super::string_formats::find_format_pattern;
use regex::Regex;
use serde_json::Value;
use std::cell::RefCell;
use std::collections::HashMap;

/// The keywords that restrict values and are not checked. Those before `uniqueItems` also apply to strings.
const UNCHECKED_KEYWORDS: [&str; 14] = [
    "not",
    "if",
    "$dynamicRef",
    "$recursiveRef",
    "uniqueItems",
    "contains",
    "additionalItems",
    "unevaluatedItems",
    "patternProperties",
    "propertyNames",
    "dependencies",
    "dependentRequired",
    "dependentSchemas",
    "unevaluatedProperties",
];
const UNCHECKED_STRING_KEYWORD_COUNT: usize = 4;
/// Relative. Most decimal divisors are no exact `f64`.
const QUOTIENT_TOLERANCE: f64 = 4.0 * f64::EPSILON;

pub struct Validator<'a> {
    function: &'a FunctionSchema<'a>,
    /// Whether a match must be certain. Otherwise only types, constants and required properties count.
    is_exact: bool,
    /// By pattern. `None` if it does not compile.
    regexes: RefCell<HashMap<&'a str, Option<Regex>>>,
}

impl<'a> Validator<'a> {
    pub fn new(function: &'a FunctionSchema<'a>, is_exact: bool) -> Self {
        Self { function, is_exact, regexes: RefCell::default() }
    }

    pub fn matches_alternatives(&self, value: &Value, alternatives: &[Alternative<'a>]) -> bool {
        self.matches_at_depth(value, alternatives, 0)
    }

    fn matches_at_depth(&self, value: &Value, alternatives: &[Alternative<'a>], depth: usize) -> bool {
        depth < MAX_SCHEMA_DEPTH
            && alternatives.iter().any(|members| members.iter().all(|member| self.matches_member(value, member, depth)))
    }

    fn matches_member(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let matches_part = |part: &Value, schema: &'a Value| {
            schema.is_null()
                || (self.function.list_alternatives(&[schema]))
                    .is_some_and(|alternatives| self.matches_at_depth(part, &alternatives, depth + 1))
        };
        let matches_item = |(index, item): (usize, &Value)| {
            let positional_schema = schema["prefixItems"].get(index).or(schema["items"].get(index));
            matches_part(item, positional_schema.unwrap_or(&schema["items"]))
        };
        let matches_field = |(name, field): (&String, &Value)| {
            matches_part(field, schema["properties"].get(name).unwrap_or(&schema["additionalProperties"]))
        };
        // Comparing addresses first keeps the check of all constants of one `enum` linear.
        let has_value = |constants: &[Value]| {
            constants.as_ptr_range().contains(&std::ptr::from_ref(value)) || constants.contains(value)
        };
        let mut required_names = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
        matches_type(value, schema)
            && list_constant_sets(schema).all(has_value)
            && (!self.is_exact || self.matches_restrictions(value, schema))
            && value.as_array().into_iter().flatten().enumerate().all(matches_item)
            && value.as_object().is_none_or(|fields| {
                required_names.all(|name| fields.contains_key(name)) && fields.iter().all(matches_field)
            })
    }

    fn matches_restrictions(&self, value: &Value, schema: &'a Value) -> bool {
        let matches_pattern = |text: &str, pattern: &'a str| {
            let mut regexes = self.regexes.borrow_mut();
            let regex = regexes.entry(pattern).or_insert_with(|| Regex::new(&translate_pattern(pattern)).ok());
            regex.as_ref().is_some_and(|regex| regex.is_match(text))
        };
        let quotient = value.as_f64().zip(schema["multipleOf"].as_f64()).map(|(number, divisor)| number / divisor);
        UNCHECKED_KEYWORDS.iter().all(|keyword| schema.get(keyword).is_none())
            && matches_bounds(value, schema)
            && quotient
                .is_none_or(|quotient| (quotient - quotient.round()).abs() <= quotient.abs() * QUOTIENT_TOLERANCE)
            && value.as_str().is_none_or(|text| list_patterns(schema).all(|pattern| matches_pattern(text, pattern)))
    }
}

/// A keyword of `schema` that restricts strings and is not checked.
pub fn find_unchecked_string_keyword(schema: &Value) -> Option<&'static str> {
    let mut keywords = UNCHECKED_KEYWORDS.into_iter().take(UNCHECKED_STRING_KEYWORD_COUNT);
    let has_unknown_format = schema["format"].as_str().is_some_and(|name| find_format_pattern(name).is_none());
    keywords.find(|keyword| schema.get(keyword).is_some()).or(has_unknown_format.then_some("format"))
}

/// The `pattern` of `schema`, and that of its `format`.
pub fn list_patterns(schema: &Value) -> impl Iterator<Item = &str> {
    schema["pattern"].as_str().into_iter().chain(schema["format"].as_str().and_then(find_format_pattern))
}

/// `pattern` in the syntax of Lark and of the `regex` crate. As in JavaScript, `\d` and `\w` match only ASCII.
pub fn translate_pattern(pattern: &str) -> String {
    llguidance::regex_to_lark(pattern, "dw").replace('\0', r"\x00")
}

/// The `enum` and the `const` of `schema`.
pub fn list_constant_sets(schema: &Value) -> impl Iterator<Item = &[Value]> {
    schema["enum"].as_array().map(Vec::as_slice).into_iter().chain(schema.get("const").map(std::slice::from_ref))
}

pub fn matches_type(value: &Value, schema: &Value) -> bool {
    let type_names = schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
    let has_type = |type_name: &str| schema["type"].is_null() || type_names.iter().any(|name| name == type_name);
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

fn matches_bounds(value: &Value, schema: &Value) -> bool {
    let (size, [minimum, maximum]) = match value {
        Value::Array(items) => (Some(items.len() as f64), ["minItems", "maxItems"]),
        Value::Object(fields) => (Some(fields.len() as f64), ["minProperties", "maxProperties"]),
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
