//! The named tokens of `tokenizer_config.json`, such as `bos_token`, and their other sources in Transformers.

use serde_json::Value;

/// Every template has these variables.
const BOUNDARY_ROLES: [&str; 2] = ["bos_token", "eos_token"];

pub fn get_class_name(config: &Value) -> &str {
    config["tokenizer_class"].as_str().unwrap_or_default().trim_end_matches("Fast")
}

pub fn get_token_text(token: &Value) -> Option<&str> {
    token.as_str().or(token["content"].as_str())
}

/// Whether `special_tokens_map.json` applies.
pub fn needs_token_map(config: &Value) -> bool {
    config.get("added_tokens_decoder").is_none()
}

/// Applies the entries of `token_map` to `config`, and adds the default tokens of its class.
pub fn complete_config(config: &Value, token_map: &Value) -> Value {
    let mut entries = config.as_object().cloned().unwrap_or_default();
    entries.extend(token_map.as_object().cloned().unwrap_or_default());
    let defaults = match get_class_name(config) {
        "Qwen2Tokenizer" | "Qwen3_5Tokenizer" => {
            ["unk_token", "eos_token", "pad_token"].map(|role| (role, "<|endoftext|>")).into()
        }
        "LlamaTokenizer" => vec![("unk_token", "<unk>"), ("bos_token", "<s>"), ("eos_token", "</s>")],
        _ => Vec::new(),
    };
    for (role, text) in defaults {
        entries.entry(role).or_insert(text.into());
    }
    entries.into()
}

/// Prepends to `template` a definition of each other token of `config` that it names, unless a request supplies one.
pub fn define_token_variables(template: &mut String, config: &Value) {
    let entries = [config, &config["extra_special_tokens"], &config["model_specific_special_tokens"]]
        .into_iter()
        .filter_map(Value::as_object)
        .flatten();
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let is_variable = |name: &str| name.ends_with("_token") && !name.starts_with(|first: char| first.is_ascii_digit());
    let is_named = |name: &str| is_variable(name) && template.split(is_separator).any(|word| word == name);
    let definitions: String = entries
        .filter(|(name, _)| !BOUNDARY_ROLES.contains(&name.as_str()) && is_named(name))
        .filter_map(|(name, token)| Some((name, Value::from(get_token_text(token)?))))
        // The renderer removes the line feed after a block, which would otherwise be the template's first.
        .map(|(name, text)| format!("{{% set {name} = {name} | default({text}) %}}\n"))
        .collect();
    template.insert_str(0, &definitions);
}
