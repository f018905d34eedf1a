//! DeepSeek V4's instructions for tools and for the reasoning effort. Its checkpoints have them only as constants of a
//! Python module, which is searched and never run.

use super::deepseek_v4::CHAT_TEMPLATE;
use serde_json::Value;

pub const ENCODER_NAME: &str = "encoding/encoding_dsv4.py";
/// Starts a template of `build_template`.
pub const WORDING_COMMENT: &str = "{#- With the wording of the checkpoint's encoder. -#}\n";
/// The statements of `CHAT_TEMPLATE` that start the effort's instructions, the system text, the tools and the messages.
const SECTION_STARTS: [&str; 4] =
    ["{%- if thinking and", "{{- messages | selectattr", "{%- if tools", "{%- for message in messages"];
const PLACEHOLDERS: [(&str, &str); 3] =
    [("{dsml_token}", "｜DSML｜"), ("{thinking_start_token}", "<think>"), ("{thinking_end_token}", "</think>")];

/// `CHAT_TEMPLATE` with the instructions of the module `source`. `None` if it lacks the known constants.
pub fn build_template(source: &str) -> Option<String> {
    let source = source.replace("\r\n", "\n");
    let tools = parse_string(find_assignment(&source, "TOOLS_TEMPLATE")?)?;
    let tools = PLACEHOLDERS.into_iter().fold(tools, |text, (placeholder, value)| text.replace(placeholder, value));
    let (before_schemas, after_schemas) = tools.split_once("{tool_schemas}")?;
    // The first checkpoints have instructions only for the highest effort.
    let [high, maximum] = match find_assignment(&source, "REASONING_EFFORT_PROMPTS") {
        Some(entries) => ["\"high\":", "\"max\":"].map(|key| parse_string(entries.split_once(key)?.1)),
        None => [Some(String::new()), parse_string(find_assignment(&source, "REASONING_EFFORT_MAX")?)],
    };
    let [high, maximum, before_schemas, after_schemas] =
        [high?, maximum?, format!("\n\n{before_schemas}"), after_schemas.to_owned()].map(Value::from);
    let [effort, system, tools, messages] =
        SECTION_STARTS.map(|start| CHAT_TEMPLATE.find(start).expect("the template has every section"));
    let (head, system, messages) =
        (&CHAT_TEMPLATE[..effort], &CHAT_TEMPLATE[system..tools], &CHAT_TEMPLATE[messages..]);
    Some(format!(
        "{WORDING_COMMENT}{head}{{{{- {high} if thinking and reasoning_effort == 'high' -}}}}\n\
         {{{{- {maximum} if thinking and reasoning_effort in ['xhigh', 'max'] -}}}}\n{system}\
         {{{{- {before_schemas} ~ tools | map(attribute='function') | map('tojson') | join('\\n') ~ {after_schemas} if tools -}}}}\n\
         {messages}"
    ))
}

/// The text after the `=` that defines the global `name`.
fn find_assignment<'a>(source: &'a str, name: &str) -> Option<&'a str> {
    let line_start = format!("\n{name}");
    let mut tails = source.split(&line_start).skip(1);
    Some(tails.find(|tail| tail.starts_with([' ', ':', '=']))?.split_once('=')?.1)
}

/// The value at the start of `text`: a literal in triple quotes without escapes, or literals in double quotes, which are
/// joined within parentheses.
fn parse_string(text: &str) -> Option<String> {
    if let Some(rest) = text.trim_start().strip_prefix("\"\"\"") {
        return Some(rest.split_once("\"\"\"")?.0.to_owned()).filter(|content| !content.contains('\\'));
    }
    let (literals, is_joined) = text.trim_start().strip_prefix('(').map_or((text, false), |rest| (rest, true));
    let mut parts = serde_json::Deserializer::from_str(literals).into_iter::<String>();
    let mut value = parts.next()?.ok()?;
    while is_joined && !literals[parts.byte_offset()..].trim_start().starts_with(')') {
        value += &parts.next()?.ok()?;
    }
    Some(value)
}
