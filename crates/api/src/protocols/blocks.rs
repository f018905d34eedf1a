//! Divides output into consecutive blocks of one kind: Anthropic's content blocks, and OpenAI's output items.

use crate::generation::{Output, StopReason};
use layerpool_chat::find_unfinished_call_start;

#[derive(PartialEq, Eq)]
pub enum BlockKind {
    Reasoning,
    Text,
    ToolCall { id: String, name: String },
}

pub struct Block {
    pub kind: BlockKind,
    /// For a tool call, its arguments.
    pub text: String,
}

pub enum BlockEvent<'a> {
    Start,
    Delta(&'a str),
    End,
}

/// Returns the events with the indexes of their blocks. A finished response has a block if it was to have output.
pub fn append_output<'a>(blocks: &mut Vec<Block>, output: &'a Output) -> Vec<(usize, BlockEvent<'a>)> {
    let calls = output
        .tool_calls
        .iter()
        .map(|call| (BlockKind::ToolCall { id: call.id.clone(), name: call.name.clone() }, call.arguments.as_str()));
    let is_empty_response = blocks.is_empty()
        && !output.has_content()
        && !matches!(output.stop_reason, None | Some(StopReason::NoOutputRequested));
    let mut events = Vec::new();
    // A call that the token limit has cut follows the whole ones, so that the response can be continued.
    let has_cut_calls = !output.tool_calls.is_empty()
        && matches!(output.stop_reason, Some(StopReason::MaxTokens | StopReason::ContextFull));
    let cut_offset = has_cut_calls.then(|| find_unfinished_call_start(&output.text)).flatten();
    let (text, cut_call) =
        output.text.split_at(cut_offset.map_or(output.text.len(), |offset| output.text[..offset].trim_end().len()));
    let cut_call = (!cut_call.is_empty()).then_some((BlockKind::Text, cut_call));
    let texts = [(BlockKind::Reasoning, output.reasoning.as_str()), (BlockKind::Text, text)];
    for (kind, text) in texts.into_iter().chain(calls).chain(cut_call) {
        if text.is_empty() && !(is_empty_response && kind == BlockKind::Text) {
            continue;
        }
        if blocks.last().is_none_or(|block| block.kind != kind) {
            events.extend(blocks.len().checked_sub(1).map(|index| (index, BlockEvent::End)));
            events.push((blocks.len(), BlockEvent::Start));
            blocks.push(Block { kind, text: String::new() });
        }
        let index = blocks.len() - 1;
        blocks[index].text += text;
        events.push((index, BlockEvent::Delta(text)));
    }
    if output.stop_reason.is_some() {
        events.extend(blocks.len().checked_sub(1).map(|index| (index, BlockEvent::End)));
    }
    events
}

/// A server-sent event whose name is also the `type` of its data.
pub fn encode_named_event(name: &str, mut data: serde_json::Value) -> String {
    data["type"] = name.into();
    format!("event: {name}\ndata: {data}\n\n")
}
