//! Checks a value against a normalized schema, for the values that no mask has checked.

use super::json_text::{list_repeated_fields, parse_saturating};
use super::schema::{Alternative, FunctionSchema, parse_count};
use super::schema_limits::has_inexact_number;
use super::string_formats::find_format_pattern;
use fancy_regex::{Regex, RegexBuilder};
use serde_json::Value;
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The keywords that restrict values and that no mask enforces. Those before `uniqueItems` also apply to strings.
const UNMASKED_KEYWORDS: [&str; 13] = [
    "not",
    "if",
    "$dynamicRef",
    "$recursiveRef",
    "uniqueItems",
    "contains",
    "additionalItems",
    "unevaluatedItems",
    "propertyNames",
    "dependencies",
    "dependentRequired",
    "dependentSchemas",
    "unevaluatedProperties",
];
const UNMASKED_STRING_KEYWORD_COUNT: usize = 4;
/// Bounds the time of one match of a pattern with a lookaround or a backreference.
const MAX_BACKTRACK_COUNT: usize = 100_000;
/// Bounds the memory of `Validator::results`.
const MAX_RESULT_COUNT: usize = 16_384;
/// A comparison with a constant is this many times faster than checking a schema. More constants get an index.
const COMPARISONS_PER_STEP: usize = 64;
/// Twice the nesting that serde_json parses, since a keyword such as `not` is also a level.
const MAX_VALIDATION_DEPTH: usize = 256;
/// Relative. Most decimal divisors are no exact `f64`.
const QUOTIENT_TOLERANCE: f64 = 4.0 * f64::EPSILON;

pub struct Validator<'a> {
    function: &'a FunctionSchema<'a>,
    /// Whether a match must be certain. Otherwise only types, constants and required properties count.
    is_exact: bool,
    /// The result for a pattern that cannot be checked, or for a schema beyond the limits.
    matches_if_unknown: Cell<bool>,
    /// The value of `matches_if_unknown` under which a `oneOf` counts as `anyOf`. Below a negation it never does.
    overlap_mode: Option<bool>,
    /// By pattern. `None` if it does not compile.
    regexes: RefCell<HashMap<&'a str, Option<Regex>>>,
    /// The addresses of the value's fields whose name its text repeats.
    repeated_fields: HashSet<*const Value>,
    /// For the containers of one value, which `oneOf` and `unevaluatedProperties` check again at each level.
    results: RefCell<HashMap<ResultKey, bool>>,
    /// By the address of an `enum`'s first constant.
    constant_indexes: RefCell<HashMap<*const Value, ConstantIndex<'a>>>,
}

/// The constants of an `enum` by `hash_scalar`.
type ConstantIndex<'a> = HashMap<u64, Vec<&'a Value>>;

/// The addresses of a value and of a schema, and `matches_if_unknown`.
type ResultKey = (*const Value, *const Value, bool);

impl<'a> Validator<'a> {
    pub fn new(function: &'a FunctionSchema<'a>, is_exact: bool) -> Self {
        Self {
            function,
            is_exact,
            matches_if_unknown: false.into(),
            overlap_mode: Some(false),
            regexes: RefCell::default(),
            repeated_fields: HashSet::new(),
            results: RefCell::default(),
            constant_indexes: RefCell::default(),
        }
    }

    /// Whether `json` violates `schema`, whose text has `schema_bytes`, or repeats a property that it declares.
    /// If `allows_overlap`, it may match several members of a `oneOf`.
    pub fn is_certainly_invalid(json: &str, schema: &Value, schema_bytes: usize, allows_overlap: bool) -> bool {
        let Some(value) = parse_saturating(json) else { return false };
        let (mut function, repeated_fields) =
            (FunctionSchema::new(schema, schema_bytes + json.len()), list_repeated_fields(json, &value));
        function.counts_constants = false;
        let overlap_mode = allows_overlap.then_some(true);
        !Validator { matches_if_unknown: true.into(), overlap_mode, repeated_fields, ..Validator::new(&function, true) }
            .matches_schema(&value, schema, 0)
    }

    fn matches_schema(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let key: ResultKey = (value, schema, self.matches_if_unknown.get());
        if let Some(is_match) = schema.is_null().then_some(true).or_else(|| self.results.borrow().get(&key).copied()) {
            return is_match;
        }
        let is_match = (self.function.list_alternatives(&[schema]))
            .map_or(self.matches_if_unknown.get(), |alternatives| self.matches_at_depth(value, &alternatives, depth));
        let mut results = self.results.borrow_mut();
        if (value.is_object() || value.is_array()) && results.len() < MAX_RESULT_COUNT {
            results.insert(key, is_match);
        }
        is_match
    }

    /// Whether `value` does not match `schema`. An unknown result is also `matches_if_unknown` here.
    fn differs_from_schema(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        self.matches_if_unknown.update(|matches| !matches);
        let is_match = self.matches_schema(value, schema, depth);
        self.matches_if_unknown.update(|matches| !matches);
        !is_match
    }

    /// `None` if `pattern` does not compile, or needs too many steps.
    pub fn matches_pattern(&self, text: &str, pattern: &'a str) -> Option<bool> {
        let mut regexes = self.regexes.borrow_mut();
        let build_regex = || {
            RegexBuilder::new(&translate_pattern(&translate_assertions(pattern)))
                .backtrack_limit(MAX_BACKTRACK_COUNT)
                .build()
                .ok()
        };
        regexes.entry(pattern).or_insert_with(build_regex).as_ref()?.is_match(text).ok()
    }

    pub fn matches_alternatives(&self, value: &Value, alternatives: &[Alternative<'a>]) -> bool {
        self.results.take();
        self.matches_at_depth(value, alternatives, 0)
    }

    fn matches_at_depth(&self, value: &Value, alternatives: &[Alternative<'a>], depth: usize) -> bool {
        if depth >= MAX_VALIDATION_DEPTH {
            return self.matches_if_unknown.get();
        }
        let matches_combination = |member: &&'a Value| {
            self.matches_one_member(value, member, depth + 1)
                && self.matches_unevaluated_parts(value, member, depth + 1)
        };
        alternatives.iter().any(|members| {
            members.iter().all(|member| self.matches_member(value, member, depth))
                && (!self.is_exact || members.iter().all(matches_combination))
        })
    }

    /// Whether at most one member of the `oneOf` of `schema` matches. The normal form requires at least one.
    fn matches_one_member(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let members = schema["oneOf"].as_array().into_iter().flatten();
        self.overlap_mode == Some(self.matches_if_unknown.get())
            || members.filter(|member| !self.differs_from_schema(value, member, depth)).nth(1).is_none()
    }

    /// Applies the `unevaluatedItems` or the `unevaluatedProperties` of `schema`.
    fn matches_unevaluated_parts(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let keyword = if value.is_array() { "unevaluatedItems" } else { "unevaluatedProperties" };
        let Some(other_schema) = schema.get(keyword).filter(|_| value.is_array() || value.is_object()) else {
            return true;
        };
        let Some(schemas) = self.list_applied_schemas(value, schema, depth) else {
            return self.matches_if_unknown.get();
        };
        let matches_item = |(index, item): (usize, &Value)| {
            let evaluates_item = |schema: &&'a Value| {
                find_item_schema(schema, index).is_some()
                    || schema.get("contains").is_some_and(|contains| self.matches_schema(item, contains, depth))
            };
            schemas.iter().any(evaluates_item) || self.matches_schema(item, other_schema, depth)
        };
        let matches_field = |(name, field): (&String, &Value)| {
            let evaluates_field = |schema: &&'a Value| {
                let mut patterns = schema["patternProperties"].as_object().into_iter().flat_map(|map| map.keys());
                schema["properties"].get(name).or(schema.get("additionalProperties")).is_some()
                    || patterns.any(|each| self.matches_pattern(name, each).unwrap_or(self.matches_if_unknown.get()))
            };
            schemas.iter().any(evaluates_field) || self.matches_schema(field, other_schema, depth)
        };
        schemas[1..].iter().any(|nested| nested.get(keyword).is_some())
            || value.as_array().into_iter().flatten().enumerate().all(matches_item)
                && value.as_object().into_iter().flatten().all(matches_field)
    }

    /// `schema`, and then the subschemas that apply to `value` itself and match it. `None` beyond the limits.
    fn list_applied_schemas(&self, value: &Value, schema: &'a Value, depth: usize) -> Option<Vec<&'a Value>> {
        let (mut schemas, mut addresses, mut index) = (vec![schema], HashSet::from([std::ptr::from_ref(schema)]), 0);
        while let Some(&schema) = schemas.get(index) {
            let members = ["allOf", "anyOf", "oneOf"].into_iter().filter_map(|keyword| schema[keyword].as_array());
            let dependencies = schema["dependentSchemas"].as_object().into_iter().flatten();
            let dependents = dependencies.filter(|(name, _)| value.get(name).is_some()).map(|(_, dependent)| dependent);
            let mut candidates = Vec::from_iter(members.flatten().chain(dependents));
            candidates.extend(self.function.find_target(schema));
            if let Some(condition) = schema.get("if") {
                candidates.push(condition);
                candidates.extend(schema.get("then").filter(|_| self.matches_schema(value, condition, depth)));
                candidates.extend(schema.get("else").filter(|_| self.differs_from_schema(value, condition, depth)));
            }
            self.function.count_steps(candidates.len())?;
            candidates.retain(|&candidate| addresses.insert(candidate) && self.matches_schema(value, candidate, depth));
            schemas.extend(candidates);
            index += 1;
        }
        Some(schemas)
    }

    fn matches_member(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let matches_part = |part: &Value, schema: &'a Value| self.matches_schema(part, schema, depth + 1);
        let matches_item = |(index, item): (usize, &Value)| {
            find_item_schema(schema, index).is_none_or(|schema| matches_part(item, schema))
        };
        let matches_field = |(name, field): (&String, &Value)| {
            let mut schemas = Vec::from_iter(schema["properties"].get(name));
            // The mask records only the first 64 optional properties of an object.
            if !schemas.is_empty() && self.repeated_fields.contains(&std::ptr::from_ref(field)) {
                return false;
            }
            for (pattern, pattern_schema) in schema["patternProperties"].as_object().into_iter().flatten() {
                let Some(is_match) = self.matches_pattern(name, pattern) else { return self.matches_if_unknown.get() };
                schemas.extend(is_match.then_some(pattern_schema));
            }
            schemas.extend(schemas.is_empty().then_some(&schema["additionalProperties"]));
            schemas.into_iter().all(|schema| matches_part(field, schema))
        };
        let mut required_names = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
        matches_type(value, schema)
            && list_constant_sets(schema).all(|constants| self.has_constant(constants, value))
            && (!self.is_exact
                || self.matches_restrictions(value, schema) && self.matches_unmasked_keywords(value, schema, depth + 1))
            && value.as_array().into_iter().flatten().enumerate().all(matches_item)
            && value.as_object().is_none_or(|fields| {
                required_names.all(|name| fields.contains_key(name)) && fields.iter().all(matches_field)
            })
    }

    fn has_constant(&self, constants: &'a [Value], value: &Value) -> bool {
        // Comparing addresses first keeps the check of all constants of one `enum` linear.
        if constants.as_ptr_range().contains(&std::ptr::from_ref(value)) {
            return true;
        }
        if constants.len() <= COMPARISONS_PER_STEP {
            return constants.iter().any(|constant| is_equal(constant, value));
        }
        let mut indexes = self.constant_indexes.borrow_mut();
        let index = indexes.entry(constants.as_ptr()).or_insert_with(|| {
            let mut index = ConstantIndex::new();
            constants.iter().for_each(|constant| index.entry(hash_scalar(constant)).or_default().push(constant));
            index
        });
        let candidates = index.get(&hash_scalar(value)).map_or(&[][..], Vec::as_slice);
        match self.function.count_steps(candidates.len() / COMPARISONS_PER_STEP) {
            Some(()) => candidates.iter().any(|constant| is_equal(constant, value)),
            None => self.matches_if_unknown.get(),
        }
    }

    fn matches_restrictions(&self, value: &Value, schema: &'a Value) -> bool {
        let quotient = value.as_f64().zip(schema["multipleOf"].as_f64()).map(|(number, divisor)| number / divisor);
        let matches_if_unknown = self.matches_if_unknown.get();
        matches_bounds(value, schema, matches_if_unknown)
            && quotient
                .is_none_or(|quotient| (quotient - quotient.round()).abs() <= quotient.abs() * QUOTIENT_TOLERANCE)
            && value.as_str().is_none_or(|text| {
                list_patterns(schema).all(|pattern| self.matches_pattern(text, pattern).unwrap_or(matches_if_unknown))
            })
    }

    fn matches_unmasked_keywords(&self, value: &Value, schema: &'a Value, depth: usize) -> bool {
        let matches_keyword = |value: &Value, keyword: &str| self.matches_schema(value, &schema[keyword], depth);
        let matches_items = |items: &Vec<Value>| {
            let is_first = |(index, item)| {
                !items[..index].iter().any(|earlier| is_equal(earlier, item))
                    || self.matches_if_unknown.get() && has_inexact_number(item)
            };
            let matches_counts = |contains| {
                let matching_items = items.iter().filter(|item| self.matches_schema(item, contains, depth));
                let certain_items = items.iter().filter(|item| !self.differs_from_schema(item, contains, depth));
                matching_items.count() as u64 >= parse_count(&schema["minContains"]).unwrap_or(1)
                    && parse_count(&schema["maxContains"]).is_none_or(|maximum| certain_items.count() as u64 <= maximum)
            };
            (schema["uniqueItems"] != true || items.iter().enumerate().all(is_first))
                && schema.get("contains").is_none_or(matches_counts)
        };
        let matches_fields = |fields: &serde_json::Map<String, Value>| {
            let maps = ["dependencies", "dependentRequired", "dependentSchemas"].map(|name| schema[name].as_object());
            let matches_dependency = |(name, dependency): (&String, &'a Value)| match dependency.as_array() {
                _ if !fields.contains_key(name) => true,
                Some(names) => names.iter().filter_map(Value::as_str).all(|name| fields.contains_key(name)),
                None => self.matches_schema(value, dependency, depth),
            };
            maps.into_iter().flatten().flatten().all(matches_dependency)
                && fields.keys().all(|name| matches_keyword(&name.as_str().into(), "propertyNames"))
        };
        let matches_branch = |condition| {
            matches_keyword(value, "if") && matches_keyword(value, "then")
                || self.differs_from_schema(value, condition, depth) && matches_keyword(value, "else")
        };
        schema.get("not").is_none_or(|negated| self.differs_from_schema(value, negated, depth))
            && schema.get("if").is_none_or(matches_branch)
            && value.as_array().is_none_or(matches_items)
            && value.as_object().is_none_or(matches_fields)
    }
}

/// The schema that the array `schema` has for its item at `index`.
pub fn find_item_schema(schema: &Value, index: usize) -> Option<&Value> {
    match &schema["items"] {
        Value::Array(positional_schemas) => positional_schemas.get(index).or(schema.get("additionalItems")),
        _ => schema["prefixItems"].get(index).or(schema.get("items")),
    }
}

/// Values for which `is_equal` holds have one hash, and so have all containers.
fn hash_scalar(value: &Value) -> u64 {
    // The addition turns -0.0 into 0.0.
    let key = (value.as_str(), value.as_f64().map(|number| (number + 0.0).to_bits()));
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key)
}

/// As in JSON Schema, 1 equals 1.0.
fn is_equal(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Number(left), Value::Number(right)) if left.is_f64() || right.is_f64() => {
            left.as_f64() == right.as_f64()
        }
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(left, right)| is_equal(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.len() == right.len()
                && left.iter().all(|(name, left)| right.get(name).is_some_and(|right| is_equal(left, right)))
        }
        _ => left == right,
    }
}

pub fn has_unmasked_keyword(schema: &Value) -> bool {
    UNMASKED_KEYWORDS.iter().any(|keyword| schema.get(keyword).is_some())
}

/// A keyword of `schema` that restricts strings and that no mask enforces.
pub fn find_unmasked_string_keyword(schema: &Value) -> Option<&'static str> {
    let mut keywords = UNMASKED_KEYWORDS.into_iter().take(UNMASKED_STRING_KEYWORD_COUNT);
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

/// As in JavaScript, a word boundary considers only ASCII, and `\<` and `\>` are no assertions.
fn translate_assertions(pattern: &str) -> String {
    let (mut translation, mut characters, mut is_in_class) = (String::new(), pattern.chars(), false);
    while let Some(character) = characters.next() {
        match (character, (character == '\\').then(|| characters.next()).flatten()) {
            (_, Some('b')) if is_in_class => translation += r"\x08",
            (_, Some('b')) => translation += "(?:(?<=[[:word:]])(?![[:word:]])|(?<![[:word:]])(?=[[:word:]]))",
            (_, Some('B')) => translation += "(?:(?<=[[:word:]])(?=[[:word:]])|(?<![[:word:]])(?![[:word:]]))",
            (_, Some(escaped @ ('<' | '>'))) => translation.push(escaped),
            (_, escaped) => {
                is_in_class = character == '[' || is_in_class && character != ']';
                translation.extend([character].into_iter().chain(escaped));
            }
        }
    }
    translation
}

/// The `enum` and the `const` of `schema`.
pub fn list_constant_sets(schema: &Value) -> impl Iterator<Item = &[Value]> {
    schema["enum"].as_array().map(Vec::as_slice).into_iter().chain(schema.get("const").map(std::slice::from_ref))
}

pub fn matches_type(value: &Value, schema: &Value) -> bool {
    let type_names = schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
    // Gemini's schemas name their types in capitals.
    let has_type = |type_name: &str| {
        schema["type"].is_null()
            || type_names.iter().filter_map(Value::as_str).any(|name| name.eq_ignore_ascii_case(type_name))
    };
    match value {
        Value::Null => has_type("null"),
        Value::Bool(_) => has_type("boolean"),
        Value::Number(number) => {
            has_type("number") || (has_type("integer") && number.as_f64().is_some_and(|number| number.fract() == 0.0))
        }
        Value::String(_) => has_type("string"),
        Value::Array(_) => has_type("array"),
        Value::Object(_) => has_type("object"),
    }
}

fn matches_bounds(value: &Value, schema: &Value, matches_if_unknown: bool) -> bool {
    let (size, [minimum, maximum]) = match value {
        Value::Array(items) => (Some(items.len() as f64), ["minItems", "maxItems"]),
        Value::Object(fields) => (Some(fields.len() as f64), ["minProperties", "maxProperties"]),
        Value::String(text) => (Some(text.chars().count() as f64), ["minLength", "maxLength"]),
        _ => (value.as_f64(), ["minimum", "maximum"]),
    };
    let check_bound = |keyword: &str, size: Option<f64>, compare: fn(&f64, &f64) -> bool| {
        size.zip(schema.get(keyword))
            .is_none_or(|(size, bound)| bound.as_f64().map_or(matches_if_unknown, |bound| compare(&size, &bound)))
    };
    check_bound(minimum, size, f64::ge)
        && check_bound(maximum, size, f64::le)
        && check_bound("exclusiveMinimum", value.as_f64(), f64::gt)
        && check_bound("exclusiveMaximum", value.as_f64(), f64::lt)
}
