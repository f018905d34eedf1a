//! How the model families write tool calls.

use super::jinja::format_json;
use serde_json::{Map, Value, json};

pub const LLAMA_CALL_PREFIX: &str = "<|python_tag|>";
pub const DEEPSEEK_CALL_START: &str = "<｜tool▁call▁begin｜>";
pub const DEEPSEEK_CALL_END: &str = "<｜tool▁call▁end｜>";
pub const DEEPSEEK_SEPARATOR: &str = "<｜tool▁sep｜>";

/// A function's name and its arguments.
pub type Call = (String, Map<String, Value>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToolFormat {
    /// Qwen 2.5 and 3: `<tool_call>{"name": .., "arguments": {..}}</tool_call>`.
    /// Qwen3-Coder: `<tool_call><function=NAME><parameter=KEY>VALUE</parameter></function></tool_call>`.
    Qwen,
    /// `<|tool_call|>[{"name": .., "arguments": {..}}]`.
    Granite,
    /// Each call is `function<sep>NAME` and a fenced JSON object, or from V3.1 on `NAME<sep>{..}`.
    DeepSeek,
    /// The whole reply is `{"name": .., "parameters": {..}}`.
    Llama,
}

impl ToolFormat {
    pub const ALL: [Self; 4] = [Self::Qwen, Self::Granite, Self::DeepSeek, Self::Llama];

    pub fn detect_format(template: &str) -> Option<Self> {
        let is_used = |format: &Self| match format {
            Self::Llama => template.contains("<|start_header_id|>ipython"),
            _ => template.contains(format.get_delimiters().0),
        };
        Self::ALL.into_iter().find(is_used)
    }

    /// The markers around a block of calls. Without an end marker, the block extends to the end of the output.
    pub fn get_delimiters(self) -> (&'static str, Option<&'static str>) {
        match self {
            Self::Qwen => ("<tool_call>", Some("</tool_call>")),
            Self::Granite => ("<|tool_call|>", None),
            Self::DeepSeek => ("<｜tool▁calls▁begin｜>", Some("<｜tool▁calls▁end｜>")),
            Self::Llama => (LLAMA_CALL_PREFIX, None),
        }
    }

    /// The markers that open a block in generated text. Granite 3.1 also writes one that its template does not name.
    pub fn list_start_markers(self) -> Vec<&'static str> {
        let alternative = (self == Self::Granite).then_some(Self::Qwen);
        [self].into_iter().chain(alternative).map(|format| format.get_delimiters().0).collect()
    }

    /// Parses the text between the delimiters. `None` if any of it is malformed.
    pub fn parse_block(self, block: &str, tools: &[Value]) -> Option<Vec<Call>> {
        let block = block.trim();
        let calls = match self {
            Self::Qwen if block.starts_with('<') => vec![parse_tagged_call(block, tools)?],
            Self::DeepSeek => {
                block.split_terminator(DEEPSEEK_CALL_END).map(parse_deepseek_call).collect::<Option<_>>()?
            }
            _ => match serde_json::from_str(block).ok()? {
                Value::Array(calls) => calls.iter().map(parse_json_call).collect::<Option<_>>()?,
                call => vec![parse_json_call(&call)?],
            },
        };
        // Llama's calls have no marker, so only a known name distinguishes them from an answer in JSON.
        let is_plausible = self != Self::Llama || calls.iter().all(|(name, _)| find_function(tools, name).is_some());
        (is_plausible && !calls.is_empty()).then_some(calls)
    }

    /// Writes a message's `tool_calls` as the model would, for templates that render only `content`.
    pub fn move_calls_to_content(self, message: &mut Value) {
        let Some(calls) = message.get("tool_calls").and_then(Value::as_array).filter(|calls| !calls.is_empty()) else {
            return;
        };
        let calls = calls
            .iter()
            .map(|call| json!({"name": call["function"]["name"], "arguments": call["function"]["arguments"]}));
        let (start, end) = self.get_delimiters();
        let blocks: Vec<Value> = if end.is_some() { calls.collect() } else { vec![calls.collect()] };
        let text: String =
            blocks.iter().map(|block| format!("{start}{}{}", format_json(block), end.unwrap_or_default())).collect();
        message["content"] = format!("{}{text}", message["content"].as_str().unwrap_or_default()).into();
    }
}

/// DeepSeek's own templates render calls and their results, but leave it to the server to list the tools.
pub fn describe_deepseek_tools(tools: &Value) -> String {
    let (start, end) = ToolFormat::DeepSeek.get_delimiters();
    let call =
        format!("{DEEPSEEK_CALL_START}function{DEEPSEEK_SEPARATOR}NAME\n```json\nARGUMENTS\n```{DEEPSEEK_CALL_END}");
    format!(
        "You can call these tools:\n{}\n\nWrite calls in this format:\n{start}{call}{}",
        format_json(tools),
        end.unwrap_or_default()
    )
}

fn find_function<'a>(tools: &'a [Value], name: &str) -> Option<&'a Value> {
    tools.iter().map(|tool| &tool["function"]).find(|function| function["name"] == name)
}

fn parse_json_call(call: &Value) -> Option<Call> {
    let arguments = match call.get("arguments").or(call.get("parameters")) {
        None => Map::new(),
        Some(Value::String(text)) => serde_json::from_str(text).ok()?,
        Some(arguments) => arguments.as_object()?.clone(),
    };
    Some((call.get("name")?.as_str()?.to_owned(), arguments))
}

fn parse_deepseek_call(text: &str) -> Option<Call> {
    let (head, tail) = text.trim().strip_prefix(DEEPSEEK_CALL_START)?.split_once(DEEPSEEK_SEPARATOR)?;
    let (name, arguments) = if tail.trim_start().starts_with('{') {
        (head, tail)
    } else {
        tail.strip_suffix("```")?.split_once("```json")?
    };
    Some((name.trim().to_owned(), serde_json::from_str(arguments).ok()?))
}

/// Values are plain text, so the tool's schema decides which of them are JSON.
fn parse_tagged_call(text: &str, tools: &[Value]) -> Option<Call> {
    let (name, body) = text.strip_prefix("<function=")?.strip_suffix("</function>")?.split_once('>')?;
    let mut arguments = Map::new();
    for parameter in body.trim_end().split_terminator("</parameter>") {
        let (key, text) = parameter.trim_start().strip_prefix("<parameter=")?.split_once('>')?;
        let text = text.strip_prefix('\n').unwrap_or(text);
        let text = text.strip_suffix('\n').unwrap_or(text);
        let schema = find_function(tools, name).map(|function| &function["parameters"]["properties"][key]);
        // The model may write constants as Python does, since the template renders earlier calls in that way.
        let json_text = match text {
            "True" => "true",
            "False" => "false",
            "None" => "null",
            _ => text,
        };
        let parsed = schema
            .filter(|schema| !schema.is_null() && !accepts_string(schema))
            .and_then(|_| serde_json::from_str(json_text).ok());
        arguments.insert(key.to_owned(), parsed.unwrap_or_else(|| text.into()));
    }
    Some((name.to_owned(), arguments))
}

fn accepts_string(schema: &Value) -> bool {
    let contains_match = |key: &str, predicate: fn(&Value) -> bool| {
        schema[key].as_array().is_some_and(|options| options.iter().any(predicate))
    };
    schema["type"] == "string"
        || contains_match("type", |name| name == "string")
        || contains_match("enum", Value::is_string)
        || contains_match("anyOf", accepts_string)
        || contains_match("oneOf", accepts_string)
}
