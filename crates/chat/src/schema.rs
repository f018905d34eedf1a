//! The normal form of a function's JSON schema, from which the grammar, the parser and the validator all work.

use indexmap::IndexMap;
use percent_encoding::percent_decode_str;
use serde_json::{Map, Value, json};
use std::cell::Cell;
use std::collections::HashSet;
use std::sync::LazyLock;

pub const MAX_SCHEMA_DEPTH: usize = 64;
/// References and unions can make the normal form exponentially larger than the schema. These bound it.
const STEPS_PER_BYTE: usize = 16;
const MIN_STEP_COUNT: usize = 4096;
/// With other keywords at the top of a schema, the validity of one argument can depend on the others.
const INDEPENDENT_KEYWORDS: [&str; 6] = ["type", "properties", "required", "additionalProperties", "$ref", "allOf"];
/// Keywords that restrict no value.
const ANNOTATIONS: [&str; 10] =
    ["title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$id", "$defs", "definitions"];

static NULL_SCHEMA: LazyLock<Value> = LazyLock::new(|| json!({"type": "null"}));

/// Schemas that a value must all match. Their `$ref`, `allOf`, `anyOf` and `oneOf` have been applied, except that several members
/// of a `oneOf` may match.
pub type Alternative<'a> = Vec<&'a Value>;

pub struct FunctionSchema<'a> {
    root: &'a Value,
    /// The alternatives of `root`, or `None` if it has no normal form.
    objects: Option<Vec<Alternative<'a>>>,
    /// By name, in the order of the schema.
    pub parameters: IndexMap<&'a str, Parameter<'a>>,
    /// For the names that `parameters` lacks. `None` unless the schema expects such names.
    pub additional_parameter: Option<Parameter<'a>>,
    remaining_step_count: Cell<usize>,
    /// Whether each constant of an `enum` costs a step, since a user of the normal form may visit it.
    pub counts_constants: bool,
}

#[derive(Default)]
pub struct Parameter<'a> {
    pub is_required: bool,
    /// A value must match all schemas of one of these lists.
    declarations: Vec<Vec<&'a Value>>,
    /// The normal form of `declarations`. `None` if it is too large, or if a reference is no JSON pointer.
    pub alternatives: Option<Vec<Alternative<'a>>>,
}

impl<'a> FunctionSchema<'a> {
    /// `byte_count` is the length of the schema and of the values to check, and bounds the time of all methods.
    pub fn new(root: &'a Value, byte_count: usize) -> Self {
        let remaining_step_count = Cell::new(MIN_STEP_COUNT + byte_count * STEPS_PER_BYTE);
        let schema = Self {
            root,
            objects: None,
            parameters: IndexMap::new(),
            additional_parameter: None,
            remaining_step_count,
            counts_constants: true,
        };
        let (objects, mut parameters) = (schema.list_alternatives(&[root]), IndexMap::<&str, Parameter>::new());
        let mut required_names: Option<HashSet<&str>> = None;
        let mut additional_parameter: Option<Parameter> = None;
        for members in objects.as_deref().unwrap_or(&[vec![root]]) {
            let mut declarations = IndexMap::<&str, Vec<&Value>>::new();
            for (name, property) in members.iter().filter_map(|member| member["properties"].as_object()).flatten() {
                declarations.entry(name).or_default().push(property);
            }
            if let Some(schemas) = list_additional_schemas(members) {
                for name in list_required_names(members) {
                    declarations.entry(name).or_insert_with(|| schemas.clone());
                }
                additional_parameter.get_or_insert_default().declarations.push(schemas);
            }
            for (name, schemas) in declarations {
                parameters.entry(name).or_default().declarations.push(schemas);
            }
            let is_common = |name: &&str| required_names.as_ref().is_none_or(|names| names.contains(name));
            required_names = Some(list_required_names(members).filter(is_common).collect());
        }
        for (name, parameter) in &mut parameters {
            parameter.is_required = required_names.as_ref().is_some_and(|names| names.contains(name));
        }
        for parameter in parameters.values_mut().chain(&mut additional_parameter) {
            let unions = parameter.declarations.iter().map(|schemas| schema.list_alternatives(schemas));
            parameter.alternatives = unions.collect::<Option<Vec<_>>>().map(|unions| unions.concat());
        }
        Self { objects, parameters, additional_parameter, ..schema }
    }

    /// Explains why a call that has the required arguments, and a valid value for each argument, can still be invalid.
    /// Unless `is_strict`, that matters only if every such call is.
    pub fn check_independent_parameters(&self, is_strict: bool) -> Result<(), String> {
        let objects = self.objects.as_deref().unwrap_or_default();
        if let [members] = objects
            && let Some(name) = list_required_names(members).find(|name| !self.parameters.contains_key(name))
        {
            return Err(format!("the required property {name:?} is not in properties"));
        }
        let is_declared = |name: &str| objects.iter().flatten().any(|member| member["properties"].get(name).is_some());
        let find_keyword = |member: &&'a Value| {
            let restricts_other_members = member.get("additionalProperties").is_some_and(|schema| schema != true)
                && self.parameters.keys().any(|&name| member["properties"].get(name).is_none() && is_declared(name));
            find_other_keyword(member, &INDEPENDENT_KEYWORDS)
                .or(restricts_other_members.then_some("additionalProperties"))
        };
        match objects.iter().flatten().find_map(find_keyword).or(self.objects.is_none().then_some("$ref")) {
            Some(keyword) if is_strict => {
                Err(format!("this model's call format does not support this {keyword:?} at the top of a schema"))
            }
            _ => Ok(()),
        }
    }

    /// The alternatives for the value of an argument, which need not be declared. `is_match` tests `name` for a pattern.
    pub fn list_argument_alternatives(&self, name: &str, is_match: impl Fn(&'a str) -> bool) -> Vec<Alternative<'a>> {
        let members = self.objects.iter().flatten().flatten().filter(|_| !self.parameters.contains_key(name));
        let patterns = members.filter_map(|member| member["patternProperties"].as_object()).flatten();
        let schemas = Vec::from_iter(patterns.filter(|(pattern, _)| is_match(pattern)).map(|(_, schema)| schema));
        if let Some(alternatives) = self.list_alternatives(&schemas).filter(|_| !schemas.is_empty()) {
            return alternatives;
        }
        let parameter = self.parameters.get(name).or(self.additional_parameter.as_ref());
        parameter.and_then(|parameter| parameter.alternatives.clone()).unwrap_or_else(|| vec![Vec::new()])
    }

    /// The schema of `parameter` as a document of its own.
    pub fn build_standalone_schema(&self, parameter: &Parameter) -> Value {
        self.detach_schema(match &parameter.declarations[..] {
            [schemas] if schemas.len() == 1 => schemas[0].clone(),
            unions => json!({"anyOf": unions.iter().map(|schemas| json!({"allOf": schemas})).collect::<Value>()}),
        })
    }

    /// `schema`, whose references are relative to `root`, as a document of its own.
    pub fn detach_schema(&self, schema: Value) -> Value {
        if !schema.to_string().contains("\"$ref\"") {
            return schema;
        }
        let text = json!({"allOf": [schema], "$defs": {"root": self.root}}).to_string();
        let schema = text.replace(r##""$ref":"#"##, r##""$ref":"#/$defs/root"##).parse();
        schema.expect("only the content of strings has changed")
    }

    /// A value matches all of `schemas` if it matches one of the results.
    pub fn list_alternatives(&self, schemas: &[&'a Value]) -> Option<Vec<Alternative<'a>>> {
        schemas.iter().try_fold(vec![Vec::new()], |alternatives, schema| {
            self.intersect_unions(&alternatives, &self.expand_schema(schema, &mut Vec::new())?)
        })
    }

    fn expand_schema(&self, schema: &'a Value, ancestors: &mut Vec<&'a Value>) -> Option<Vec<Alternative<'a>>> {
        self.count_steps(1).filter(|()| ancestors.len() < MAX_SCHEMA_DEPTH)?;
        if *schema == false || ancestors.iter().any(|&ancestor| std::ptr::eq(ancestor, schema)) {
            return Some(Vec::new());
        }
        let target = if schema["$ref"].is_null() { None } else { Some(find_target(schema, self.root)?) };
        let parts =
            target.into_iter().chain(schema["allOf"].as_array().into_iter().flatten()).map(std::slice::from_ref);
        let unions = ["anyOf", "oneOf"].into_iter().filter_map(|keyword| Some(schema[keyword].as_array()?.as_slice()));
        let mut alternatives = vec![vec![schema]];
        ancestors.push(schema);
        for members in parts.chain(unions) {
            let union: Option<Vec<_>> = members.iter().map(|member| self.expand_schema(member, ancestors)).collect();
            alternatives = self.intersect_unions(&alternatives, &union?.concat())?;
        }
        ancestors.pop();
        // OpenAPI's keyword, which OpenAI's helper for Zod writes, overrides all others.
        alternatives.extend((schema["nullable"] == true).then(|| vec![&*NULL_SCHEMA]));
        Some(alternatives)
    }

    /// A member costs a step for each entry that a user of the result may visit.
    fn intersect_unions(&self, left: &[Alternative<'a>], right: &[Alternative<'a>]) -> Option<Vec<Alternative<'a>>> {
        let count_entries = |member: &&Value| {
            let [constant_count, required_count] =
                ["enum", "required"].map(|keyword| member[keyword].as_array().map_or(0, Vec::len));
            1 + constant_count * usize::from(self.counts_constants)
                + required_count
                + member["properties"].as_object().map_or(0, Map::len)
                + member["pattern"].as_str().map_or(0, str::len)
        };
        let alternatives = left.iter().flat_map(|left| right.iter().map(move |right| [&left[..], right].concat()));
        alternatives
            .map(|members| self.count_steps(members.iter().map(count_entries).sum()).map(|()| members))
            .collect()
    }

    pub fn find_target(&self, schema: &Value) -> Option<&'a Value> {
        find_target(schema, self.root)
    }

    /// `None` once the limit is reached.
    pub fn count_steps(&self, step_count: usize) -> Option<()> {
        let remaining_step_count = self.remaining_step_count.get().checked_sub(step_count);
        self.remaining_step_count.set(remaining_step_count.unwrap_or(0));
        remaining_step_count.map(drop)
    }
}

/// The schemas for the value of an undeclared name. `None` if `members` forbid such names, or if they declare
/// `properties` and do not mention others.
fn list_additional_schemas<'a>(members: &[&'a Value]) -> Option<Vec<&'a Value>> {
    let has_keyword = |keyword: &str| members.iter().any(|member| member.get(keyword).is_some());
    let schemas = Vec::from_iter(members.iter().filter_map(|member| member.get("additionalProperties")));
    if has_keyword("patternProperties") || (schemas.is_empty() && !has_keyword("properties")) {
        return Some(vec![&Value::Bool(true)]);
    }
    (!schemas.is_empty() && !schemas.contains(&&Value::Bool(false))).then_some(schemas)
}

pub fn is_annotation(keyword: &str) -> bool {
    ANNOTATIONS.contains(&keyword)
}

pub fn list_required_names<'a>(members: &[&'a Value]) -> impl Iterator<Item = &'a str> {
    members.iter().filter_map(|member| member["required"].as_array()).flatten().filter_map(Value::as_str)
}

/// The first keyword of `schema` that restricts values and is not one of `known_keywords`.
pub fn find_other_keyword<'a>(schema: &'a Value, known_keywords: &[&str]) -> Option<&'a str> {
    let mut keywords = schema.as_object()?.keys().map(String::as_str);
    keywords.find(|keyword| !is_annotation(keyword) && !known_keywords.contains(keyword))
}

/// The target of `schema` if that is only a reference into `root`, and otherwise `schema`.
pub fn resolve_reference<'a>(schema: &'a Value, root: &'a Value) -> &'a Value {
    let target = find_target(schema, root);
    target.filter(|_| find_other_keyword(schema, &["$ref"]).is_none()).unwrap_or(schema)
}

pub fn find_target<'a>(schema: &Value, root: &'a Value) -> Option<&'a Value> {
    root.pointer(&percent_decode_str(schema["$ref"].as_str()?.strip_prefix('#')?).decode_utf8().ok()?)
}

/// The value of a keyword such as `minItems`, which may be written as `2.0`.
pub fn parse_count(value: &Value) -> Option<u64> {
    value.as_f64().filter(|count| *count >= 0.0 && count.fract() == 0.0).map(|count| count as u64)
}
