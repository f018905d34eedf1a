//! Rewrites a conversation for gpt-oss's template, which renders one call of a message and names a result after the
//! latest call.

use crate::call_order::find_call_positions;
use crate::history::{convert_result_to_user_message, get_content};
use serde_json::{Value, json};
use std::collections::HashMap;

/// Gives each call a message of its own, which its result follows. The reasoning and the text beside calls become the
/// `thinking` of the first, since the template renders either as reasoning and refuses both together.
/// It omits all `thinking` before an answer, so there the text becomes a message of its own.
pub fn separate_calls(messages: Vec<Value>) -> Vec<Value> {
    let (mut results, mut others) = (HashMap::new(), Vec::new());
    for (index, (call_position, message)) in find_call_positions(&messages).into_iter().zip(messages).enumerate() {
        match call_position {
            Some(position) => _ = results.insert(position, message),
            None => others.push((index, message)),
        }
    }
    let is_answer = |message: &Value| message["role"] == "assistant" && message["tool_calls"].get(0).is_none();
    let last_answer_index = others.iter().rfind(|(_, message)| is_answer(message)).map(|&(index, _)| index);
    let mut separated = Vec::new();
    for (message_index, mut message) in others {
        let calls = match message.as_object_mut().and_then(|fields| fields.remove("tool_calls")) {
            Some(Value::Array(calls)) if !calls.is_empty() => calls,
            _ => {
                convert_result_to_user_message(&mut message);
                separated.push(message);
                continue;
            }
        };
        if last_answer_index > Some(message_index) && !get_content(&message).trim().is_empty() {
            separated.push(json!({"role": "assistant", "content": message["content"].take()}));
        }
        let texts = [message["reasoning_content"].as_str().unwrap_or_default(), get_content(&message)];
        let mut thinking = Vec::from_iter(texts.into_iter().filter(|text| !text.is_empty())).join("\n\n");
        for (call_index, call) in calls.into_iter().enumerate() {
            let thinking = std::mem::take(&mut thinking);
            separated.push(json!({"role": "assistant", "content": "", "thinking": thinking, "tool_calls": [call]}));
            separated.extend(results.remove(&(message_index, call_index)));
        }
    }
    separated
}
