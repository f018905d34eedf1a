//! The tools as TypeScript, for the variable through which the tokenizer class of Kimi K2.5 passes them to its template.
//! The model was trained on this exact text, including Python's spelling of constants.

use super::json::format_json;
use serde_json::{Map, Value};

pub const TYPESCRIPT_VARIABLE: &str = "tools_ts_str";
/// The name of a function's parameters, where they refer to themselves.
const ROOT_NAME: &str = "parameters";
const INDENT: &str = "  ";

/// `None` for a schema that this form cannot express. The template then writes JSON. All keys of `tools` are sorted.
pub fn write_typescript_tools(tools: &Value) -> Option<String> {
    let functions = tools.as_array()?.iter().map(|tool| write_function(&tool["function"]));
    let functions = functions.collect::<Option<Vec<_>>>()?.join("\n");
    Some(format!("# Tools\n\n## functions\nnamespace functions {{\n{functions}\n}}\n"))
}

fn write_function(function: &Value) -> Option<String> {
    let (mut writer, parameters) = (TypeWriter::default(), &function["parameters"]);
    let (mut parameter_type, mut text) = (writer.write_object(parameters, "")?, String::new());
    if writer.refers_to_root {
        let properties = parameters["properties"].as_object().into_iter().flatten();
        let fields = properties.map(|(name, schema)| writer.write_field(parameters, name, schema, INDENT));
        text += &format!("interface {ROOT_NAME} {}\n", join_fields(fields.collect::<Option<_>>()?, ""));
        parameter_type = ROOT_NAME.to_owned();
    }
    for (name, schema) in writer.definitions.clone() {
        text += &format!("{}interface {name} {}\n", write_description(&schema, ""), writer.write_type(&schema, "")?.1);
    }
    let name = function["name"].as_str()?;
    Some(format!("{text}{}type {name} = (_: {parameter_type}) => any;", write_description(function, "")))
}

#[derive(Default)]
struct TypeWriter {
    definitions: Map<String, Value>,
    refers_to_root: bool,
}

impl TypeWriter {
    /// Returns the comment, which has `indent`, and the type.
    fn write_type(&mut self, schema: &Value, indent: &str) -> Option<(String, String)> {
        let mut bounds: &[&str] = &[];
        let text = match (schema, &schema["type"]) {
            (Value::Bool(is_allowed), _) => if *is_allowed { "any" } else { "null" }.to_owned(),
            _ if schema.as_object()?.is_empty() => "any".to_owned(),
            _ if schema["$ref"] == "#" => {
                self.refers_to_root = true;
                ROOT_NAME.to_owned()
            }
            _ if schema.get("$ref").is_some() => {
                let name = schema["$ref"].as_str()?.strip_prefix("#/$defs/")?;
                self.definitions.contains_key(name).then(|| name.to_owned())?
            }
            _ if schema.get("anyOf").is_some() => {
                let members = schema["anyOf"].as_array()?.iter().map(|member| Some(self.write_type(member, indent)?.1));
                members.collect::<Option<Vec<_>>>()?.join(" | ")
            }
            _ if schema.get("enum").is_some() => {
                let write_member =
                    |value: &Value| value.as_str().map_or_else(|| write_constant(value), |text| format!("\"{text}\""));
                Vec::from_iter(schema["enum"].as_array()?.iter().map(write_member)).join(" | ")
            }
            (_, Value::Array(names)) => {
                names.iter().map(|name| name.as_str().map(convert_type_name)).collect::<Option<Vec<_>>>()?.join(" | ")
            }
            (_, name) if name == "object" => self.write_object(schema, indent)?,
            (_, name) if name == "array" => {
                bounds = &["maxItems", "minItems"];
                self.write_array(schema, indent)?
            }
            (_, name) => {
                let name = convert_type_name(name.as_str()?);
                bounds = match name {
                    "string" => &["maxLength", "minLength", "pattern"],
                    "number" => &["maximum", "minimum"],
                    _ => &[],
                };
                name.to_owned()
            }
        };
        let write_bound = |keyword: &&str| Some(format!("{keyword}: {}", write_constant(schema.get(keyword)?)));
        let bounds = Vec::from_iter(bounds.iter().filter_map(write_bound)).join(", ");
        let bounds = if bounds.is_empty() { bounds } else { format!("{indent}// {bounds}\n") };
        Some((write_description(schema, indent) + &bounds, text))
    }

    fn write_array(&mut self, schema: &Value, indent: &str) -> Option<String> {
        let Some(items) = schema.get("items").filter(|items| items.as_bool() != Some(false)) else {
            return Some(convert_type_name("array").to_owned());
        };
        let (comment, text) = self.write_type(items, indent)?;
        // An item with a comment has lines of its own.
        let indent_lines = |text: &str| {
            let indent_line =
                |line: &str| [if line.starts_with(indent) && line != "\n" { INDENT } else { "" }, line].concat();
            String::from_iter(text.split_inclusive('\n').map(indent_line))
        };
        Some(match comment.is_empty() {
            true => format!("Array<{text}>"),
            false => format!("Array<\n{}\n{indent}>", indent_lines(&format!("{comment}{indent}{text}"))),
        })
    }

    /// The required properties come first.
    fn write_object(&mut self, schema: &Value, indent: &str) -> Option<String> {
        self.definitions.extend(schema["$defs"].as_object().cloned().unwrap_or_default());
        let mut properties = Vec::from_iter(schema["properties"].as_object().into_iter().flatten());
        properties.sort_by_cached_key(|(name, _)| !is_required(schema, name));
        let inner_indent = [indent, INDENT].concat();
        let fields = properties.into_iter().map(|(name, field)| self.write_field(schema, name, field, &inner_indent));
        let mut fields = fields.collect::<Option<Vec<_>>>()?;
        let additional_type = match &schema["additionalProperties"] {
            Value::Null => None,
            Value::Bool(false) => Some("never".to_owned()),
            additional_schema => Some(self.write_type(additional_schema, &inner_indent)?.1),
        };
        fields.extend(additional_type.map(|text| format!("{inner_indent}[k: string]: {text}")));
        Some(join_fields(fields, indent))
    }

    fn write_field(&mut self, object: &Value, name: &str, schema: &Value, indent: &str) -> Option<String> {
        let (mut comment, text) = self.write_type(schema, indent)?;
        if let Some(default) = schema.get("default").filter(|default| !default.is_null()) {
            let default = if default.is_boolean() { write_constant(default) } else { format_json(default) };
            comment += &format!("{indent}// Default: {default}\n");
        }
        Some(format!("{comment}{indent}{name}{}: {text}", if is_required(object, name) { "" } else { "?" }))
    }
}

fn is_required(object: &Value, name: &str) -> bool {
    object["required"].as_array().is_some_and(|names| names.iter().any(|required_name| required_name == name))
}

fn convert_type_name(name: &str) -> &str {
    match name {
        "integer" => "number",
        "object" => "{}",
        "array" => "Array<any>",
        _ => name,
    }
}

fn join_fields(fields: Vec<String>, indent: &str) -> String {
    if fields.is_empty() { "{}".to_owned() } else { format!("{{\n{}\n{indent}}}", fields.join(",\n")) }
}

fn write_description(schema: &Value, indent: &str) -> String {
    let lines =
        schema["description"].as_str().filter(|text| !text.is_empty()).into_iter().flat_map(|text| text.split('\n'));
    lines.map(|line| if line.is_empty() { "\n".to_owned() } else { format!("{indent}// {line}\n") }).collect()
}

/// As Python prints a scalar.
fn write_constant(value: &Value) -> String {
    match value {
        Value::Null => "None".to_owned(),
        Value::Bool(is_true) => if *is_true { "True" } else { "False" }.to_owned(),
        Value::String(text) => text.clone(),
        _ => format_json(value),
    }
}
