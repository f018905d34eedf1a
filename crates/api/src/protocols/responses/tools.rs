//! The tools of `/v1/responses`. Templates know only a flat list of functions, so the model sees a member of a namespace
//! as `NAMESPACE.NAME`, and a custom tool as a function of one string.

use crate::error::ApiError;
use crate::protocols::chat_input::{self, convert_function, is_directly_callable, join_paragraphs, qualify_name};
use crate::protocols::fields::Fields;
use serde_json::{Value, json};
use std::collections::HashMap;

/// The name is repeated for each member.
const MAX_NAMESPACE_BYTES: usize = 256;
/// The only parameter of a custom tool.
const INPUT_NAME: &str = "input";

/// A tool as the client knows it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ToolIdentity {
    pub namespace: Option<String>,
    pub name: String,
    pub is_custom: bool,
}

/// By the name that the model sees.
pub type ToolIdentities = HashMap<String, ToolIdentity>;

#[derive(Default)]
pub struct ToolList {
    /// In the form of chat completions.
    pub functions: Vec<Value>,
    pub identities: ToolIdentities,
}

impl ToolList {
    /// Adds the array `tools` of `fields`. A tool replaces an earlier definition of itself.
    pub fn take_tools(&mut self, fields: &mut Fields) -> Result<(), ApiError> {
        let add_tool = |mut tool: Fields| match tool.get_value("type").as_str() {
            Some("namespace") => self.add_namespace(tool),
            // Codex offers by default a search of the server's own index, which here has no pages.
            Some("web_search") if tool.get_value("external_web_access") == false => Ok(()),
            _ => self.add_function(&mut tool, None, &mut None),
        };
        fields.take_objects("tools", add_tool).map(drop)
    }

    fn add_namespace(&mut self, mut fields: Fields) -> Result<(), ApiError> {
        let name: String = fields.take_required("name")?;
        if name.len() > MAX_NAMESPACE_BYTES {
            return Err(
                fields.build_error("name", format!("expected at most {MAX_NAMESPACE_BYTES} bytes, got {}", name.len()))
            );
        }
        let description = fields.take_optional::<String>("description")?.filter(|text| !text.is_empty());
        let mut note = description.map(|text| format!("About all tools of {name}: {text}"));
        fields.take_objects("tools", |mut tool| self.add_function(&mut tool, Some(name.clone()), &mut note)).map(drop)
    }

    /// Moves `note` into the function's description.
    fn add_function(
        &mut self,
        tool: &mut Fields,
        namespace: Option<String>,
        note: &mut Option<String>,
    ) -> Result<(), ApiError> {
        let is_custom = tool.get_value("type") == "custom";
        tool.require_neutral("type", &json!(if is_custom { "custom" } else { "function" }))?;
        if !is_directly_callable(tool) {
            return Ok(());
        }
        let mut definition = convert_function(tool, "parameters")?;
        let (function, format) = (&mut definition["function"], tool.get_value("format"));
        let grammar = format["definition"]
            .as_str()
            .map(|rules| format!("The input must match this grammar in {} syntax:\n{rules}", format["syntax"]));
        if let Some(description) =
            join_paragraphs([function["description"].as_str().map(str::to_owned), grammar, note.take()])
        {
            function["description"] = description.into();
        }
        if is_custom {
            function["parameters"] =
                json!({"type": "object", "properties": {INPUT_NAME: {"type": "string"}}, "required": [INPUT_NAME]});
        }
        let identity =
            ToolIdentity { namespace, name: function["name"].as_str().unwrap_or_default().to_owned(), is_custom };
        let name = qualify_name(identity.namespace.as_deref(), &identity.name);
        function["name"] = name.as_str().into();
        match self.identities.insert(name.clone(), identity.clone()) {
            Some(other) if other != identity => {
                return Err(tool.build_error("name", format!("the model would see two tools as {name:?}")));
            }
            Some(_) => self.functions.retain(|other| other["function"]["name"] != name),
            None => {}
        }
        self.functions.push(definition);
        Ok(())
    }
}

/// Converts a `function_call` item, or if `is_custom` a `custom_tool_call`.
pub fn convert_call(mut item: Fields, is_custom: bool) -> Result<Value, ApiError> {
    let (id, namespace) = (item.take_optional("call_id")?, item.take_optional::<String>("namespace")?);
    let mut call = chat_input::take_tool_call(&mut item, id, "arguments")?;
    let function = &mut call["function"];
    function["name"] = qualify_name(namespace.as_deref(), function["name"].as_str().unwrap_or_default()).into();
    if is_custom {
        function["arguments"] = json!({INPUT_NAME: item.take_required::<String>("input")?});
    }
    Ok(call)
}

/// The input of a custom tool. Other `arguments` than its one string are passed on whole.
pub fn extract_custom_input(arguments: &str) -> String {
    let members = serde_json::from_str::<HashMap<String, String>>(arguments).ok().filter(|members| members.len() == 1);
    members.and_then(|mut members| members.remove(INPUT_NAME)).unwrap_or_else(|| arguments.to_owned())
}
