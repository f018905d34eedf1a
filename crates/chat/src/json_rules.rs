//! The Lark rules for JSON values. llguidance's `%json` has a fixed order of properties, so a model that starts with a
//! later one could not write an earlier optional one. Objects and arrays therefore get rules from this file, and `%json`
//! is left with the scalars, and with the constants that have only one order.

use super::ChatError;
use super::schema::{Alternative, FunctionSchema, is_annotation, list_required_names, parse_count};
use super::schema_limits::{adapt_schema, check_byte_count};
use super::schema_validation::{Validator, find_item_schema, has_unmasked_keyword, list_constant_sets, matches_type};
use super::search_patterns::{TextEncoding, write_search_terminal};
use super::syntax::{MemberOrder, Occurrence, quote_alternatives, quote_text};
use indexmap::IndexSet;
use layerpool_grammar::MAX_GRAMMAR_BYTES;
use serde_json::{Value, json};
use std::collections::{HashMap, HashSet};

/// One space, or a line break with its indentation. A longer run would let a model loop.
const WHITESPACE_PATTERN: &str = r" |\n{1,2}[ \t]{0,24}";
/// The separators end where those of `%json` do, since the lexer does not backtrack. A string has llguidance's escapes.
const TERMINALS: &str = r#"COMMA: /, ?/
COLON: /: ?/
STRING: /"([^"\\\x00-\x1F\x7F]|\\["\\bfnrt]|\\u00([01][0-9a-fA-F]|7[fF]))*"/
"#;
const DELEGATED_KEYWORDS: [&str; 2] = ["const", "enum"];
/// The normal form has applied them.
const COMBINING_KEYWORDS: [&str; 4] = ["$ref", "allOf", "anyOf", "oneOf"];
const OBJECT_KEYWORDS: [&str; 4] = ["properties", "required", "additionalProperties", "patternProperties"];
const ARRAY_KEYWORDS: [&str; 2] = ["items", "prefixItems"];
/// Of the state of an object with `minProperties` or `maxProperties`. They count its members that are not required.
const COUNTER_BITS: std::ops::Range<u32> = 48..64;
const MAX_COUNTED_MEMBERS: u64 = (1 << (COUNTER_BITS.end - COUNTER_BITS.start)) - 1;
/// With more patterns, the mask applies the schema of only one that an undeclared name matches.
const MAX_COMBINED_PATTERN_COUNT: usize = 4;
/// The parser has an item for each name that can start one of the constants of an `enum`.
const MAX_CONSTANT_NAME_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JsonStyle {
    /// The client gets the text without its line breaks, and required properties have the schema's order.
    Response,
    /// The client gets it without its whitespace.
    Arguments,
}

/// The expressions for a name and for its value.
type Property = (String, String, Occurrence);

/// The rules for all JSON values of one grammar. They define the terminals `WS`, `COMMA` and `COLON`.
pub struct JsonRules {
    pub rules: String,
    rule_count: usize,
    /// By definition.
    names: HashMap<String, String>,
    /// The expression for each schema that has been added.
    expressions: HashMap<(String, bool, JsonStyle), String>,
}

impl JsonRules {
    pub fn new() -> Self {
        let rules = format!("WS: /{WHITESPACE_PATTERN}/\n{TERMINALS}");
        Self { rules, rule_count: 0, names: HashMap::new(), expressions: HashMap::new() }
    }

    /// Returns the expression for the values of `schema`.
    pub fn add_schema(&mut self, schema: &Value, is_strict: bool, style: JsonStyle) -> Result<String, ChatError> {
        let schema = adapt_schema(schema, is_strict)?;
        let key = (schema.to_string(), is_strict, style);
        if let Some(expression) = self.expressions.get(&key) {
            return Ok(expression.clone());
        }
        let function = FunctionSchema::new(&schema, key.0.len());
        let (names, pending_values, rules) = (HashMap::new(), Vec::new(), String::new());
        let mut writer =
            ValueWriter { output: self, function: &function, is_strict, style, names, pending_values, rules };
        let expression = has_unordered_object(&schema, style).then(|| writer.write_root(&schema)).flatten();
        let expression = match expression {
            // llguidance refuses a `oneOf` whose members can overlap. It checks this alternative, which never matches.
            Some(expression) if is_strict && key.0.contains("\"oneOf\"") => {
                let (name, check) = (self.create_name(), self.add_delegated_value(schema.clone(), is_strict));
                self.rules += &format!("{name}::_: {expression} | {check} %if bit_set(0)\n");
                format!("{name}::0")
            }
            Some(expression) => expression,
            None => self.add_delegated_value(schema.clone(), is_strict),
        };
        check_byte_count(self.rules.len(), MAX_GRAMMAR_BYTES)?;
        self.expressions.insert(key, expression.clone());
        Ok(expression)
    }

    fn add_delegated_value(&mut self, mut schema: Value, is_strict: bool) -> String {
        schema["x-guidance"] = json!({"whitespace_flexible": false, "lenient": !is_strict});
        // A grammar can have thousands of scalars, which need no further options.
        if !matches!(schema["type"].as_str(), Some("string" | "integer" | "number" | "boolean")) {
            let options = &mut schema["x-guidance"];
            (options["item_separator"], options["key_separator"]) = (", ?".into(), ": ?".into());
            options["whitespace_pattern"] = WHITESPACE_PATTERN.into();
        }
        let definition = format!("%json {schema}");
        if !self.names.contains_key(&definition) {
            let name = self.create_name();
            self.rules += &format!("{name}: {definition}\n");
            self.names.insert(definition.clone(), name);
        }
        self.names[&definition].clone()
    }

    fn create_name(&mut self) -> String {
        self.rule_count += 1;
        format!("j{}", self.rule_count)
    }
}

/// Whether `schema` has an object whose properties `style` allows in another order than `%json` does.
fn has_unordered_object(schema: &Value, style: JsonStyle) -> bool {
    let is_unordered = schema["properties"].as_object().is_some_and(|properties| {
        let required_names: HashSet<&str> = list_required_names(&[schema]).collect();
        let has_other_names = schema["additionalProperties"] != false || schema.get("patternProperties").is_some();
        properties.len() + usize::from(has_other_names) > 1
            && (style == JsonStyle::Arguments || properties.keys().any(|name| !required_names.contains(name.as_str())))
    });
    let fields = schema.as_object().into_iter().flat_map(|fields| fields.values());
    is_unordered
        || find_unordered_constants(&[schema]).is_some()
        || fields.chain(schema.as_array().into_iter().flatten()).any(|part| has_unordered_object(part, style))
}

/// The first `enum` or `const` of `members`, if an object in it has several names.
fn find_unordered_constants<'a>(members: &[&'a Value]) -> Option<&'a [Value]> {
    let constants = members.iter().copied().flat_map(list_constant_sets).next()?;
    (1..=MAX_CONSTANT_NAME_COUNT).contains(&constants.iter().map(count_unordered_names).sum()).then_some(constants)
}

/// The names of those objects within `constant` that have several.
fn count_unordered_names(constant: &Value) -> usize {
    let name_count = constant.as_object().map(|fields| fields.len()).filter(|&count| count > 1).unwrap_or(0);
    let fields = constant.as_object().into_iter().flat_map(|fields| fields.values());
    name_count + fields.chain(constant.as_array().into_iter().flatten()).map(count_unordered_names).sum::<usize>()
}

/// Writes the rules of one schema. A method returns `None` if the schema must be left to `%json` as a whole.
struct ValueWriter<'a> {
    output: &'a mut JsonRules,
    function: &'a FunctionSchema<'a>,
    is_strict: bool,
    style: JsonStyle,
    /// By the addresses of a value's alternatives. That ends the cycles of references.
    names: HashMap<Vec<Vec<*const Value>>, String>,
    /// The names and alternatives of the values that have no rule yet.
    pending_values: Vec<(String, Vec<Alternative<'a>>)>,
    /// They join `output` only if all can be written.
    rules: String,
}

impl<'a> ValueWriter<'a> {
    fn write_root(&mut self, root: &'a Value) -> Option<String> {
        let expression = self.add_value(&[root])??;
        while let Some((name, alternatives)) = self.pending_values.pop() {
            let definition = self.write_alternatives(&alternatives)?;
            self.rules += &format!("{name}: {definition}\n");
            (self.rules.len() + self.output.rules.len() <= MAX_GRAMMAR_BYTES).then_some(())?;
        }
        self.output.rules += &self.rules;
        Some(expression)
    }

    /// The expression for the values that match all of `schemas`. The inner `None` means that there are none.
    fn add_value(&mut self, schemas: &[&'a Value]) -> Option<Option<String>> {
        let (mut alternatives, validator) =
            (self.function.list_alternatives(schemas)?, Validator::new(self.function, false));
        alternatives.retain(|members| match members.iter().copied().flat_map(list_constant_sets).next() {
            Some(constants) => {
                constants.iter().any(|constant| validator.matches_alternatives(constant, std::slice::from_ref(members)))
            }
            None => !list_type_names(members).is_empty(),
        });
        for members in &mut alternatives {
            members.retain(|member| list_restrictions(member).next().is_some());
        }
        if alternatives.is_empty() {
            return Some(None);
        }
        let has_rules = |members: &Alternative| {
            !self.list_container_types(members).is_empty() || self.list_unordered_constants(members).is_some()
        };
        if !alternatives.iter().any(has_rules) {
            return self.write_alternatives(&alternatives).map(Some);
        }
        let addresses = alternatives.iter().map(|members| members.iter().copied().map(std::ptr::from_ref).collect());
        let name = self.names.entry(addresses.collect()).or_insert_with(|| {
            let name = self.output.create_name();
            self.pending_values.push((name.clone(), alternatives));
            name
        });
        Some(Some(name.clone()))
    }

    /// The types of `members` that get their rules from this file.
    fn list_container_types(&self, members: &Alternative) -> Vec<&'static str> {
        let has_keyword = |keywords: &[&str]| {
            members.iter().any(|member| keywords.iter().any(|&keyword| member.get(keyword).is_some()))
        };
        let is_delegated =
            has_keyword(&DELEGATED_KEYWORDS) || self.is_strict && members.iter().copied().any(has_unmasked_keyword);
        let mut type_names = list_type_names(members);
        type_names.retain(|&name| match name {
            "object" => !is_delegated && has_keyword(&OBJECT_KEYWORDS),
            "array" => !is_delegated && has_keyword(&ARRAY_KEYWORDS),
            _ => false,
        });
        type_names
    }

    /// The constants that match `members`, if they get their rules from this file.
    fn list_unordered_constants(&self, members: &Alternative<'a>) -> Option<Vec<&'a Value>> {
        let (constants, validator) = (find_unordered_constants(members)?, Validator::new(self.function, true));
        let is_valid = |constant: &&Value| validator.matches_alternatives(constant, std::slice::from_ref(members));
        let constants = Vec::from_iter(constants.iter().filter(is_valid));
        // Beyond its limit, the validator has also refused valid constants.
        self.function.count_steps(1).and(Some(constants)).filter(|constants| !constants.is_empty())
    }

    /// The expression for `constant`, with the names of each object in any order.
    fn add_constant(&mut self, constant: &Value) -> String {
        let definition = match constant {
            Value::Object(fields) => {
                let build_property = |(name, field): (&String, &Value)| {
                    (quote_text(&quote_name(name)), self.add_constant(field), Occurrence::Required)
                };
                let properties = Vec::from_iter(fields.iter().map(build_property));
                self.write_properties(&properties, 0, None, false)
            }
            Value::Array(items) => {
                let items = Vec::from_iter(items.iter().map(|item| format!("{} WS?", self.add_constant(item))));
                format!("\"[\" WS? {} \"]\"", items.join(" COMMA WS? "))
            }
            // A number has several spellings.
            Value::Number(_) => {
                let schema = json!({"type": "number", "const": constant});
                return self.output.add_delegated_value(schema, self.is_strict);
            }
            _ => return quote_text(&constant.to_string()),
        };
        let name = self.output.create_name();
        self.rules += &format!("{name}: {definition}\n");
        name
    }

    fn write_alternatives(&mut self, alternatives: &[Alternative<'a>]) -> Option<String> {
        let (mut expressions, mut delegated_schemas) = (Vec::new(), Vec::new());
        for members in alternatives {
            if let Some(constants) = self.list_unordered_constants(members) {
                expressions.extend(constants.into_iter().map(|constant| self.add_constant(constant)));
                continue;
            }
            let (container_types, mut other_types) = (self.list_container_types(members), list_type_names(members));
            for &name in &container_types {
                expressions.push(if name == "object" {
                    self.write_object(members)?
                } else {
                    self.write_array(members)?
                });
            }
            other_types.retain(|name| !container_types.contains(name));
            let is_applied = |keyword: &str| {
                container_types.contains(&if OBJECT_KEYWORDS.contains(&keyword) {
                    "object"
                } else if ARRAY_KEYWORDS.contains(&keyword) {
                    "array"
                } else {
                    ""
                })
            };
            let copy_member = |member: &&Value| {
                let keywords = list_restrictions(member).filter(|(keyword, _)| !is_applied(keyword));
                keywords.map(|(keyword, value)| (keyword.clone(), value.clone())).collect::<Value>()
            };
            let type_restriction = (!container_types.is_empty()).then(|| json!({"type": other_types}));
            if !other_types.is_empty() {
                delegated_schemas
                    .push(join_schemas("allOf", members.iter().map(copy_member).chain(type_restriction).collect()));
            }
        }
        if !delegated_schemas.is_empty() {
            let schema = self.function.detach_schema(join_schemas("anyOf", delegated_schemas));
            expressions.push(self.output.add_delegated_value(schema, self.is_strict));
        }
        Some(expressions.join(" | "))
    }

    fn write_object(&mut self, members: &Alternative<'a>) -> Option<String> {
        let declared_names =
            members.iter().filter_map(|member| member["properties"].as_object()).flat_map(|map| map.keys());
        let names: IndexSet<&str> = declared_names.map(String::as_str).chain(list_required_names(members)).collect();
        let required_names: HashSet<&str> = list_required_names(members).collect();
        let patterns = members.iter().filter_map(|member| member["patternProperties"].as_object()).flatten();
        let patterns: IndexSet<&'a str> = patterns.map(|(pattern, _)| pattern.as_str()).collect();
        let (mut properties, validator) = (Vec::new(), Validator::new(self.function, false));
        for &name in &names {
            let mut matched_patterns = Vec::new();
            for &pattern in &patterns {
                matched_patterns.extend(validator.matches_pattern(name, pattern)?.then_some(pattern));
            }
            let is_required = required_names.contains(name);
            let occurrence = if is_required { Occurrence::Required } else { Occurrence::Optional };
            match self.add_value(&list_property_schemas(members, Some(name), &matched_patterns))? {
                Some(value) => properties.push((quote_text(&quote_name(name)), value, occurrence)),
                None if is_required => return None,
                None => {}
            }
        }
        properties.extend(self.add_undeclared_properties(members, &names, &patterns)?);
        let list_counts = |keyword: &str| {
            let counts = members.iter().filter_map(|member| member.get(keyword));
            counts.map(parse_count).collect::<Option<Vec<u64>>>()
        };
        let required_count = required_names.len() as u64;
        let minimum = list_counts("minProperties")?.into_iter().max().unwrap_or(0).saturating_sub(required_count);
        let maximum =
            list_counts("maxProperties")?.into_iter().min().unwrap_or(u64::MAX).checked_sub(required_count)?;
        let is_repeated =
            |(.., occurrence): &Property| matches!(occurrence, Occurrence::Repeated | Occurrence::Trailing);
        let capacity =
            if properties.iter().any(is_repeated) { u64::MAX } else { properties.len() as u64 - required_count };
        (minimum <= maximum.min(capacity).min(MAX_COUNTED_MEMBERS)).then_some(())?;
        let maximum = Some(maximum).filter(|&count| count < MAX_COUNTED_MEMBERS);
        Some(self.write_properties(&properties, minimum, maximum, self.style == JsonStyle::Response))
    }

    /// A property for the names other than `names` that match the same ones of `patterns`, if they can have a value.
    fn add_undeclared_properties(
        &mut self,
        members: &Alternative<'a>,
        names: &IndexSet<&str>,
        patterns: &IndexSet<&'a str>,
    ) -> Option<Vec<Property>> {
        let terminals = patterns.iter().map(|pattern| write_search_terminal(pattern, TextEncoding::Json));
        let (terminals, mut subsets) = (terminals.collect::<Option<Vec<_>>>()?, vec![Vec::new()]);
        for &pattern in patterns {
            let count = if patterns.len() <= MAX_COMBINED_PATTERN_COUNT { subsets.len() } else { 1 };
            subsets.extend(Vec::from_iter(subsets[..count].iter().map(|subset| [&subset[..], &[pattern]].concat())));
        }
        let mut properties = Vec::new();
        for subset in subsets {
            let schemas = list_property_schemas(members, None, &subset);
            let Some(value) = self.add_value(&schemas)? else { continue };
            let write_condition = |(pattern, terminal)| {
                format!(r#" & {}("\"" {terminal} "\"")"#, if subset.contains(pattern) { "" } else { "~" })
            };
            let is_exact = patterns.len() <= MAX_COMBINED_PATTERN_COUNT || subset.is_empty();
            let conditions =
                patterns.iter().zip(&terminals).filter(|(pattern, _)| is_exact || subset.contains(pattern));
            let mut conditions = String::from_iter(conditions.map(write_condition));
            if !names.is_empty() {
                conditions += &format!(" & ~{}", quote_alternatives(names.iter().copied().map(quote_name)));
            }
            let mut key = "STRING".to_owned();
            if !conditions.is_empty() {
                key = self.output.create_name().to_uppercase();
                self.rules += &format!("{key}: STRING{conditions}\n");
            }
            (self.rules.len() <= MAX_GRAMMAR_BYTES).then_some(())?;
            // Where the schema merely does not forbid other names, a model that misspells a required one is steered.
            let is_expected = self.style == JsonStyle::Arguments && !schemas.is_empty();
            properties.push((key, value, if is_expected { Occurrence::Repeated } else { Occurrence::Trailing }));
        }
        Some(properties)
    }

    /// The object has from `minimum` to `maximum` of the properties that are not required.
    fn write_properties(
        &mut self,
        properties: &[Property],
        minimum: u64,
        maximum: Option<u64>,
        keeps_required_order: bool,
    ) -> String {
        let name = self.output.create_name();
        let has_required = properties.iter().any(|(.., occurrence)| *occurrence == Occurrence::Required);
        if properties.is_empty() || (maximum == Some(0) && !has_required) {
            return r#""{" WS? "}""#.to_owned();
        }
        let is_counted = minimum > 0 || maximum.is_some();
        let occurrences = Vec::from_iter(properties.iter().map(|(.., occurrence)| *occurrence));
        let bit_count = if is_counted { COUNTER_BITS.start } else { u64::BITS };
        let order = MemberOrder::from_low_bits(&occurrences, keeps_required_order, bit_count);
        let (complete, exhausted) = (order.write_complete_condition(), order.write_exhausted_condition());
        let (mut can_end, mut can_continue) = (complete.clone(), format!("not({exhausted})"));
        let counter = format!("[{}:{}]", COUNTER_BITS.start, COUNTER_BITS.end);
        let has_room = maximum.map_or("ge(_, 0)".to_owned(), |count| format!("lt({counter}, {count})"));
        let mut alternatives = Vec::new();
        for (index, (key, value, occurrence)) in properties.iter().enumerate() {
            let key_space = if key == "STRING" { "WS?" } else { "" };
            let (member, transition) = (format!("{key} {key_space} COLON WS? {value}"), order.write_transition(index));
            if is_counted && *occurrence != Occurrence::Required {
                self.rules += &format!("{name}p{index}::_: {member} {name}n{transition}\n");
                alternatives.push(format!("{name}p{index}::incr({counter}) %if {has_room}"));
            } else {
                alternatives.push(format!("{member} {name}n{transition}"));
            }
        }
        if is_counted {
            can_end = format!("and({can_end}, ge({counter}, {minimum}))");
            can_continue = format!("and({can_continue}, or(not({complete}), {has_room}))");
        }
        self.rules += &format!(
            "{name}::_: {}\n{name}n::_: WS? \"}}\" %if {can_end} | WS? COMMA WS? {name}::_ %if {can_continue}\n",
            alternatives.join(" | ")
        );
        format!("\"{{\" WS? ({name}::0{})", if !has_required && minimum == 0 { " | \"}\"" } else { "" })
    }

    fn write_array(&mut self, members: &Alternative<'a>) -> Option<String> {
        let list_counts = |keyword: &str| {
            let counts = members.iter().filter_map(|member| member.get(keyword));
            counts
                .map(|count| usize::try_from(i32::try_from(parse_count(count)?).ok()?).ok())
                .collect::<Option<Vec<_>>>()
        };
        let minimum = list_counts("minItems")?.into_iter().max().unwrap_or(0);
        let mut maximum = list_counts("maxItems")?.into_iter().min();
        let tuples = members.iter().flat_map(|member| ARRAY_KEYWORDS.map(|keyword| member[keyword].as_array()));
        // The last of `items` repeats, and is not the first item.
        let (last_index, mut items) = (tuples.flatten().map(Vec::len).max().unwrap_or(0).max(1), Vec::new());
        while items.len() <= last_index && maximum != Some(items.len()) {
            let schemas = Vec::from_iter(members.iter().filter_map(|member| find_item_schema(member, items.len())));
            match self.add_value(&schemas)? {
                Some(item) => items.push(item),
                None => maximum = Some(items.len()),
            }
        }
        maximum.is_none_or(|maximum| maximum >= minimum).then_some(())?;
        let mut rest = String::new();
        for (index, item) in items.iter().enumerate().rev() {
            let repetition = if index == last_index {
                let maximum = maximum.map_or(String::new(), |maximum| (maximum - index).to_string());
                format!("{{{},{maximum}}}", minimum.saturating_sub(index))
            } else {
                if index < minimum { "" } else { "?" }.to_owned()
            };
            // Lark limits the depth of parentheses.
            if index > 0 && !rest.is_empty() {
                let name = self.output.create_name();
                self.rules += &format!("{name}: {rest}\n");
                rest = name;
            }
            let separator = if index > 0 { "COMMA WS?" } else { "" };
            rest = format!("({separator} {item} WS? {rest}){repetition}");
        }
        Some(format!("\"[\" WS? {rest} \"]\""))
    }
}

fn quote_name(name: &str) -> String {
    Value::from(name).to_string()
}

/// The schemas that `members` have for a property whose name matches `patterns`, and is `name` if it is declared.
fn list_property_schemas<'a>(members: &Alternative<'a>, name: Option<&str>, patterns: &[&str]) -> Vec<&'a Value> {
    let list_member_schemas = |member: &&'a Value| {
        let pattern_schemas = patterns.iter().filter_map(|pattern| member["patternProperties"].get(pattern));
        let declaration = name.and_then(|name| member["properties"].get(name));
        let mut schemas = Vec::from_iter(declaration.into_iter().chain(pattern_schemas));
        schemas.extend(member.get("additionalProperties").filter(|_| schemas.is_empty()));
        schemas
    };
    members.iter().flat_map(list_member_schemas).collect()
}

fn list_restrictions(member: &Value) -> impl Iterator<Item = (&String, &Value)> {
    let keywords = member.as_object().into_iter().flatten();
    keywords.filter(|(keyword, _)| !is_annotation(keyword) && !COMBINING_KEYWORDS.contains(&keyword.as_str()))
}

/// The types that all of `members` allow. `number` also stands for `integer`.
fn list_type_names(members: &Alternative) -> Vec<&'static str> {
    let examples = [
        ("null", Value::Null),
        ("boolean", json!(true)),
        ("number", json!(0)),
        ("string", json!("")),
        ("array", json!([])),
        ("object", json!({})),
    ];
    let is_allowed = |example: &Value| members.iter().all(|member| matches_type(example, member));
    examples.into_iter().filter_map(|(name, example)| is_allowed(&example).then_some(name)).collect()
}

fn join_schemas(keyword: &str, mut schemas: Vec<Value>) -> Value {
    if schemas.len() > 1 { json!({keyword: schemas}) } else { schemas.pop().unwrap_or(json!({})) }
}
