//! Pairs results with their calls. Most templates write no ids, so the model pairs them by position.

use serde_json::Value;
use std::collections::{HashMap, VecDeque};

/// Sorts consecutive results into the order of their calls. Where that is not enough, since a result is missing or
/// follows another message, sorts the calls of a message into the order of their results.
pub fn align_results_with_calls(messages: &mut Vec<Value>) {
    let call_positions = find_call_positions(messages);
    let mut entries: Vec<_> = call_positions.into_iter().zip(messages.drain(..)).collect();
    for results in entries.chunk_by_mut(|(_, left), (_, right)| left["role"] == "tool" && right["role"] == "tool") {
        results.sort_by_key(|(call_position, _)| (call_position.is_none(), *call_position));
    }
    let result_indexes: HashMap<CallPosition, usize> =
        entries.iter().enumerate().filter_map(|(index, (call_position, _))| Some(((*call_position)?, index))).collect();
    for (message_index, (_, mut message)) in entries.into_iter().enumerate() {
        if let Some(Value::Array(calls)) = message.get_mut("tool_calls") {
            let mut indexed_calls: Vec<_> = calls.drain(..).enumerate().collect();
            indexed_calls.sort_by_key(|&(index, _)| result_indexes.get(&(message_index, index)).unwrap_or(&usize::MAX));
            calls.extend(indexed_calls.into_iter().map(|(_, call)| call));
        }
        messages.push(message);
    }
}

/// The index of a message, and that of a call in it.
type CallPosition = (usize, usize);

/// For each message, the call that it answers. Some clients reuse ids, so that is the first unanswered call with the
/// id in the latest message that has one.
pub fn find_call_positions(messages: &[Value]) -> Vec<Option<CallPosition>> {
    let mut unanswered_calls = HashMap::<&str, VecDeque<CallPosition>>::new();
    let mut call_positions = Vec::new();
    for (message_index, message) in messages.iter().enumerate() {
        for (call_index, call) in message["tool_calls"].as_array().into_iter().flatten().enumerate() {
            let positions = unanswered_calls.entry(call["id"].as_str().unwrap_or_default()).or_default();
            if positions.back().is_some_and(|&(index, _)| index != message_index) {
                positions.clear();
            }
            positions.push_back((message_index, call_index));
        }
        let id = (message["role"] == "tool").then(|| message["tool_call_id"].as_str().unwrap_or_default());
        call_positions.push(id.and_then(|id| unanswered_calls.get_mut(id)?.pop_front()));
    }
    call_positions
}
