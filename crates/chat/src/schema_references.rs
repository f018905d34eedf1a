//! Rewrites the references of a schema that depend on an anchor, a base URI or the dynamic scope as JSON pointers, which
//! are the only ones that the normal form follows.

use super::schema::MAX_SCHEMA_DEPTH;
use super::schema_limits::{DATA_KEYWORDS, SCHEMA_MAP_KEYWORDS};
use super::{ChatError, ChatInput};
use indexmap::{IndexMap, IndexSet};
use referencing::{Draft, Registry, Resolved, Resolver, uri};
use serde_json::{Map, Value, json};
use std::borrow::Cow;

const ROOT_URI: &str = "json-schema:///";
/// Of the copies of all schemas of a request. A target is copied for each of its dynamic scopes.
const MAX_COPIED_VALUE_COUNT: usize = 65_536;
const DYNAMIC_KEYWORDS: [&str; 2] = ["$dynamicRef", "$recursiveRef"];
/// Keywords that only provide the targets of references.
const TARGET_KEYWORDS: [&str; 8] =
    ["$defs", "definitions", "$schema", "$id", "id", "$anchor", "$dynamicAnchor", "$recursiveAnchor"];

/// The tools and options of `input`, with only JSON pointers as references. A copy has no messages.
pub fn resolve_references(input: &ChatInput) -> Result<Cow<'_, ChatInput>, ChatError> {
    let parameters = input.tools.iter().map(|tool| &tool["function"]["parameters"]);
    if !parameters.chain(input.response_schema.iter().map(|response| &response.schema)).any(needs_resolution) {
        return Ok(Cow::Borrowed(input));
    }
    let mut remaining_count = MAX_COPIED_VALUE_COUNT;
    let mut resolve_schema = |schema: &mut Value, is_enforced: bool| {
        match needs_resolution(schema).then(|| copy_document(schema, &mut remaining_count)) {
            Some(Ok(copy)) => *schema = copy,
            // The grammar's compiler refuses a static reference without a target, and would ignore a dynamic one.
            Some(Err(reason)) if is_enforced && contains_part(schema, &is_dynamic_reference) => {
                return Err(ChatError::Schema(format!("a reference cannot be resolved: {reason}")));
            }
            _ => {}
        }
        Ok(())
    };
    let (mut tools, mut response_schema) = (input.tools.clone(), input.response_schema.clone());
    response_schema.iter_mut().try_for_each(|response| resolve_schema(&mut response.schema, true))?;
    for function in tools.iter_mut().filter_map(|tool| tool.get_mut("function")) {
        let is_enforced = input.is_function_constrained(function);
        function.get_mut("parameters").map_or(Ok(()), |schema| resolve_schema(schema, is_enforced))?;
    }
    Ok(Cow::Owned(ChatInput {
        messages: Vec::new(),
        images: None,
        tools,
        tool_choice: input.tool_choice.clone(),
        allowed_function_names: input.allowed_function_names.clone(),
        response_schema,
        variables: Map::new(),
        ..*input
    }))
}

fn needs_resolution(root: &Value) -> bool {
    let draft = Draft::default().detect(root);
    let is_pointer = |reference: &str| reference == "#" || reference.starts_with("#/");
    let is_other_reference =
        |part: &Value| is_dynamic_reference(part) || part["$ref"].as_str().is_some_and(|text| !is_pointer(text));
    let changes_base = |part: &Value| !std::ptr::eq(part, root) && draft.create_resource_ref(part).id().is_some();
    contains_part(root, &is_other_reference)
        || contains_part(root, &changes_base) && contains_part(root, &|part| part["$ref"].is_string())
}

fn is_dynamic_reference(schema: &Value) -> bool {
    DYNAMIC_KEYWORDS.iter().any(|&keyword| schema[keyword].is_string())
}

fn contains_part(value: &Value, is_match: &impl Fn(&Value) -> bool) -> bool {
    let fields = value.as_object().into_iter().flat_map(Map::values);
    is_match(value) || fields.chain(value.as_array().into_iter().flatten()).any(|part| contains_part(part, is_match))
}

/// A copy of `root` whose `$defs` has the target of each reference. It subtracts its values from `remaining_count`.
fn copy_document(root: &Value, remaining_count: &mut usize) -> Result<Value, String> {
    let registry = Registry::new().add(ROOT_URI, root).and_then(|builder| builder.prepare()).map_err(format_error)?;
    let start = registry.resolver(uri::from_str(ROOT_URI).map_err(format_error)?).lookup("#").map_err(format_error)?;
    let has_dynamic_scope = contains_part(root, &is_dynamic_reference);
    let mut copier = SchemaCopier { targets: IndexMap::new(), has_dynamic_scope, remaining_count };
    let (_, resolver, draft) = start.into_inner();
    let (mut copy, mut definitions) = (copier.copy_schema(root, &resolver, draft)?, Map::new());
    while let Some((_, (target, resolver, draft))) = copier.targets.get_index(definitions.len()) {
        let (target, resolver, draft) = (*target, resolver.clone(), *draft);
        definitions.insert(definitions.len().to_string(), copier.copy_schema(target, &resolver, draft)?);
    }
    copy["$defs"] = definitions.into();
    Ok(copy)
}

/// A long text counts as several values.
fn count_data_values(value: &Value) -> usize {
    let count_text_values = |text: &str| text.len() / size_of::<Value>();
    1 + match value {
        Value::String(text) => count_text_values(text),
        Value::Array(items) => items.iter().map(count_data_values).sum(),
        Value::Object(fields) => {
            fields.iter().map(|(name, field)| count_text_values(name) + count_data_values(field)).sum()
        }
        _ => 0,
    }
}

fn format_error(error: referencing::Error) -> String {
    error.to_string()
}

/// The address of a target, and the distinct URIs of its dynamic scope, outermost first.
type TargetKey = (*const Value, Vec<String>);

struct SchemaCopier<'a> {
    /// The index of a target is its name in `$defs`.
    targets: IndexMap<TargetKey, (&'a Value, Resolver<'a>, Draft)>,
    has_dynamic_scope: bool,
    remaining_count: &'a mut usize,
}

impl<'a> SchemaCopier<'a> {
    /// `resolver` has the base URI of `schema`, which can also be an array of schemas.
    fn copy_schema(&mut self, schema: &Value, resolver: &Resolver<'a>, draft: Draft) -> Result<Value, String> {
        if !schema.is_object() && !schema.is_array() {
            return self.copy_data(schema);
        }
        self.count_values(1)?;
        let Value::Object(keywords) = schema else {
            let members = schema.as_array().into_iter().flatten();
            return members.map(|member| self.copy_subschema(member, resolver, draft)).collect();
        };
        let (mut copy, mut references) = (Map::new(), Vec::new());
        for (keyword, value) in keywords.iter().filter(|(keyword, _)| !TARGET_KEYWORDS.contains(&keyword.as_str())) {
            let value = match (keyword.as_str(), value) {
                ("$ref" | "$dynamicRef" | "$recursiveRef", Value::String(reference)) => {
                    let target = match keyword.as_str() {
                        "$ref" => resolver.lookup(reference),
                        "$dynamicRef" => resolver.lookup_dynamic_ref(reference),
                        _ => resolver.lookup_recursive_ref(),
                    };
                    references.push(self.add_target(target.map_err(format_error)?)?);
                    continue;
                }
                (keyword, _) if DATA_KEYWORDS.contains(&keyword) => self.copy_data(value)?,
                (keyword, Value::Object(schemas)) if SCHEMA_MAP_KEYWORDS.contains(&keyword) => {
                    let copy_entry = |(name, schema): (&String, &Value)| {
                        self.count_text(name)?;
                        Ok((name.clone(), self.copy_subschema(schema, resolver, draft)?))
                    };
                    schemas.iter().map(copy_entry).collect::<Result<_, String>>()?
                }
                _ => self.copy_subschema(value, resolver, draft)?,
            };
            self.count_text(keyword)?;
            copy.insert(keyword.clone(), value);
        }
        copy.extend(references.pop().map(|reference| ("$ref".to_owned(), reference.into())));
        for reference in references {
            let members = copy.entry("allOf").or_insert(json!([])).as_array_mut().ok_or("allOf is no array")?;
            members.push(json!({"$ref": reference}));
        }
        Ok(copy.into())
    }

    /// `resolver` has the base URI of the parent of `schema`.
    fn copy_subschema(&mut self, schema: &Value, resolver: &Resolver<'a>, draft: Draft) -> Result<Value, String> {
        let draft = draft.detect(schema);
        let resolver = resolver.descend_into(draft.create_resource_ref(schema)).map_err(format_error)?;
        self.copy_schema(schema, &resolver, draft)
    }

    fn copy_data(&mut self, value: &Value) -> Result<Value, String> {
        self.count_values(count_data_values(value)).map(|()| value.clone())
    }

    fn count_text(&mut self, text: &str) -> Result<(), String> {
        self.count_values(text.len() / size_of::<Value>())
    }

    fn count_values(&mut self, value_count: usize) -> Result<(), String> {
        let build_error = || format!("the targets of all references have more than {MAX_COPIED_VALUE_COUNT} values");
        *self.remaining_count = self.remaining_count.checked_sub(value_count).ok_or_else(build_error)?;
        Ok(())
    }

    /// Returns the JSON pointer to the copy of `target`.
    fn add_target(&mut self, target: Resolved<'a>) -> Result<String, String> {
        let (schema, resolver, draft) = target.into_inner();
        let scope = resolver.dynamic_scope();
        let uris = Vec::from_iter(scope.iter().take(if self.has_dynamic_scope { MAX_SCHEMA_DEPTH } else { 0 }));
        if uris.len() == MAX_SCHEMA_DEPTH {
            return Err(format!("its dynamic scope has {MAX_SCHEMA_DEPTH} resources or more"));
        }
        let uris: IndexSet<&str> = uris.into_iter().rev().map(|uri| uri.as_str()).collect();
        uris.iter().try_for_each(|uri| self.count_text(uri))?;
        self.count_values(uris.len())?;
        let entry = self.targets.entry((schema, uris.into_iter().map(str::to_owned).collect()));
        let pointer = format!("#/$defs/{}", entry.index());
        entry.or_insert((schema, resolver, draft));
        Ok(pointer)
    }
}
