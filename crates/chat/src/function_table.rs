//! The functions of a request, and the check of a complete call. No mask applies in reasoning, in Markdown code or to an
//! unusual spelling of a call's head, so every call of a constrained function is validated.

use super::ChatInput;
use super::json_repair::{RepairMode, repair_json};
use super::json_text::compact_json;
use super::schema_validation::Validator;
use serde_json::Value;
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub struct FunctionTable {
    /// By name.
    functions: BTreeMap<String, Function>,
    /// Whether `tool_choice` forbids other names.
    restricts_names: bool,
    /// Whether the grammar allows no text after a call.
    pub has_forced_format: bool,
}

#[derive(Clone, Debug)]
pub struct Function {
    /// JSON text takes a fraction of the memory of a tree.
    schema: String,
    pub is_strict: bool,
    pub is_constrained: bool,
}

impl FunctionTable {
    pub fn new(input: &ChatInput) -> Self {
        let build_entry = |function: &Value| {
            let mut schema = function["parameters"].clone();
            // As in the grammar, the arguments are an object whatever the schema says.
            schema.get_mut("type").into_iter().for_each(|type_name| *type_name = "object".into());
            let (schema, is_strict) = (schema.to_string(), function["strict"] == true);
            let is_constrained = input.is_function_constrained(function);
            Some((function["name"].as_str()?.to_owned(), Function { schema, is_strict, is_constrained }))
        };
        let functions = input.list_callable_functions().filter_map(build_entry).collect();
        Self {
            functions,
            restricts_names: input.restricts_function_names(),
            has_forced_format: input.has_forced_format(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.functions.is_empty()
    }

    pub fn get_function(&self, name: &str) -> Option<&Function> {
        self.functions.get(name)
    }

    pub fn count_retained_bytes(&self) -> usize {
        self.functions.iter().map(|(name, function)| name.len() + function.schema.len()).sum()
    }

    /// The schema of a function's parameters, which is null for an unknown one, and the length of its text.
    pub fn parse_schema(&self, name: &str) -> (Value, usize) {
        let text = self.functions.get(name).map_or("", |function| &function.schema);
        (text.parse().unwrap_or_default(), text.len())
    }

    /// The compact form of `json`, if it is an object. Only the numbers of a constrained function can have leading zeros,
    /// since another one may expect a string there.
    pub fn compact_arguments(&self, name: &str, json: &str) -> Option<String> {
        let is_constrained = self.functions.get(name).is_some_and(|function| function.is_constrained);
        let mode = if is_constrained { RepairMode::WhitespaceAndZeros } else { RepairMode::Whitespace };
        compact_json(&repair_json(json, mode)).filter(|json| json.starts_with('{'))
    }

    /// Why a call does not satisfy the request. `arguments` is a JSON object.
    pub fn find_violation(&self, name: &str, arguments: &str) -> Option<String> {
        let Some(function) = self.functions.get(name) else {
            let reason = format!("tool_choice does not allow the function {name:?}");
            return self.restricts_names.then_some(reason);
        };
        let (schema, schema_bytes) = function.is_constrained.then(|| self.parse_schema(name))?;
        let reason = format!("the arguments of a call of {name:?} do not match its schema: {arguments}");
        Validator::is_certainly_invalid(arguments, &schema, schema_bytes, !function.is_strict).then_some(reason)
    }
}
