//! Divides output into consecutive blocks of one kind: Anthropic's content blocks, and OpenAI's output items.

use crate::generation::{Output, StopReason};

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
        .map(|call| (BlockKind::ToolCall { id: call.id.clone(), name: call.name.clone() }, &call.arguments));
    let is_empty_response = blocks.is_empty()
        && !output.has_content()
        && !matches!(output.stop_reason, None | Some(StopReason::NoOutputRequested));
    let mut events = Vec::new();
    for (kind, text) in
        [(BlockKind::Reasoning, &output.reasoning), (BlockKind::Text, &output.text)].into_iter().chain(calls)
    {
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
