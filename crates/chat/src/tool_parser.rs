//! Turns the blocks of one output into calls, with the syntax tree of its request.

use super::argument_type::{convert_text, find_other_reading, join_arguments};
use super::function_table::FunctionTable;
use super::json_repair::{RepairMode, repair_json};
use super::json_text::{compact_json, convert_python_literal};
use super::output_parser::{OutputEvent, Progress};
use super::scanner::{Mismatch, ScanResult};
use super::schema::FunctionSchema;
use super::schema_validation::Validator;
use super::syntax::{Field, Matcher, Node, NodeId};
use super::tagged_arguments::ArgumentTags;
use layerpool_grammar::tool_format::ToolFormat;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// The keys that models add to a JSON call, from the APIs' own form of it.
const ENVELOPE_KEYS: [&str; 3] = ["id", "type", "index"];

#[derive(Clone, Debug)]
pub struct CallSyntax {
    pub nodes: Vec<Node>,
    /// The root for a block as a model writes it without a mask.
    pub block: NodeId,
    /// The root for a block of tagged calls as the grammar divides it. It applies where the mask has steered the model.
    pub masked_block: Option<NodeId>,
}

#[derive(Clone, Debug)]
pub struct ToolParser {
    pub format: &'static ToolFormat,
    syntax: CallSyntax,
    functions: FunctionTable,
    /// By the offset of their start in the output, and by their root.
    blocks: BTreeMap<(usize, NodeId), Block>,
}

#[derive(Clone, Debug)]
enum Block {
    Incomplete(Box<Matcher>),
    Complete { byte_count: usize, calls: Result<Calls, Refusal> },
}

#[derive(Clone, Debug)]
struct Calls {
    events: BlockEvents,
    /// Whether all calls satisfy the request.
    is_valid: bool,
    has_discarded_tag: bool,
}

/// Why a text that matches the syntax is no call.
#[derive(Clone, Copy, Debug)]
enum Refusal {
    Malformed,
    /// An argument may continue after the match.
    Unfinished,
}

/// An event for each call of a block.
pub type BlockEvents = Arc<[OutputEvent]>;
type FieldList<'a> = [(Field, &'a str)];

impl ToolParser {
    pub fn new(format: &'static ToolFormat, functions: FunctionTable, syntax: CallSyntax) -> Self {
        Self { format, syntax, functions, blocks: BTreeMap::new() }
    }

    pub fn count_retained_bytes(&self) -> usize {
        self.functions.count_retained_bytes() + self.syntax.nodes.iter().map(Node::count_retained_bytes).sum::<usize>()
    }

    /// The texts with which a block can start within other text.
    pub fn list_block_starts(&self) -> Vec<&'static str> {
        self.format.list_block_starts().collect()
    }

    /// Forgets the blocks that start before `offset` in the output.
    pub fn release_blocks(&mut self, offset: usize) {
        while let Some(entry) = self.blocks.first_entry().filter(|entry| entry.key().0 < offset) {
            entry.remove();
        }
    }

    /// Parses the block at the start of `text`, which is the end of an output of `output_bytes` so far. Returns an event
    /// for each call, and the text after the block. It continues where the last call for that block has stopped.
    ///
    /// A block that is valid without a constraint has the same calls with one. If `is_masked`, a block is read as
    /// the grammar has divided it if it is otherwise invalid, would swallow later calls, or has been steered.
    pub fn parse_block<'a>(
        &mut self,
        text: &'a str,
        output_bytes: usize,
        progress: Progress,
        is_masked: bool,
    ) -> ScanResult<(BlockEvents, &'a str)> {
        let is_final = progress != Progress::Running;
        let result = self.match_block(self.syntax.block, text, output_bytes, is_final);
        let masked_root = self.syntax.masked_block.filter(|_| is_masked);
        let is_valid = result.as_ref().is_ok_and(|(calls, _)| calls.is_valid);
        let is_unfinished = !is_final && matches!(result, Err(Mismatch::Unfinished));
        let is_longer = |masked_rest: &str| !result.as_ref().is_ok_and(|(_, rest)| rest.len() >= masked_rest.len());
        let (calls, rest) = match masked_root.map(|root| self.match_block(root, text, output_bytes, is_final)) {
            Some(Ok((calls, rest))) if calls.is_valid && (calls.has_discarded_tag || is_longer(rest)) => (calls, rest),
            // No more of a value can follow the end of a call there.
            Some(Ok((calls, rest))) if self.functions.has_forced_format && is_longer(rest) => (calls, rest),
            Some(Ok(masked_result)) if !is_valid && !is_unfinished => masked_result,
            Some(Err(Mismatch::Unfinished)) if !is_final || (progress == Progress::Truncated && !is_valid) => {
                return Err(Mismatch::Unfinished);
            }
            _ => result?,
        };
        Ok((calls.events, rest))
    }

    fn match_block<'a>(
        &mut self,
        root: NodeId,
        text: &'a str,
        output_bytes: usize,
        is_final: bool,
    ) -> ScanResult<(Calls, &'a str)> {
        let (text, syntax) = (text.trim_start(), &self.syntax);
        let key = (output_bytes - text.len(), root);
        let block =
            self.blocks.entry(key).or_insert_with(|| Block::Incomplete(Matcher::new(&syntax.nodes, key.1).into()));
        if let Block::Incomplete(matcher) = block {
            let byte_count = matcher.match_text(&syntax.nodes, text, is_final)?;
            let mut fields = matcher.list_fields(&syntax.nodes, text);
            let has_discarded_tag = fields.extract_if(.., |(field, _)| *field == Field::DiscardedTag).count() > 0;
            let has_marker = self.format.list_start_markers().any(|marker| text.starts_with(marker));
            let calls =
                self.convert_fields(&fields, has_marker).map(|events| self.check_calls(events, has_discarded_tag));
            self.blocks.insert(key, Block::Complete { byte_count, calls });
        }
        let Block::Complete { byte_count, calls } = &self.blocks[&key] else { unreachable!("the block has matched") };
        let rest = &text[*byte_count..];
        calls.clone().map(|calls| (calls, rest)).map_err(|refusal| match refusal {
            Refusal::Malformed => Mismatch::from_remaining_text(rest),
            Refusal::Unfinished => Mismatch::Unfinished,
        })
    }

    fn check_calls(&self, mut events: Vec<OutputEvent>, has_discarded_tag: bool) -> Calls {
        for event in &mut events {
            if let OutputEvent::ToolCall { name, arguments } = event
                && let Some(reason) = self.functions.find_violation(name, arguments)
            {
                *event = OutputEvent::InvalidCall(reason);
            }
        }
        let is_valid = events.iter().all(|event| matches!(event, OutputEvent::ToolCall { .. }));
        Calls { events: events.into(), is_valid, has_discarded_tag }
    }

    fn convert_fields(&self, fields: &FieldList, has_marker: bool) -> Result<Vec<OutputEvent>, Refusal> {
        let (format, fields) = match fields {
            [(Field::RelatedFormat(format), _), fields @ ..] => (*format, fields),
            fields => (self.format, fields),
        };
        let calls = match fields {
            [(Field::JsonCalls, json)] => self.parse_json_calls(json).ok_or(Refusal::Malformed)?,
            fields => {
                let calls = fields.chunk_by(|_, (field, _)| *field != Field::FunctionName);
                calls.map(|call| self.convert_call(format, call[0].1, &call[1..])).collect::<Result<_, _>>()?
            }
        };
        // Without a marker, only a known name distinguishes a call from an answer that resembles one.
        // So it does for GLM's call without arguments, which is one word between the markers.
        let needs_known_name = !has_marker || format != self.format || (format.needs_end_marker() && fields.len() == 1);
        let is_unknown = |call: &OutputEvent| matches!(call, OutputEvent::ToolCall { name, .. } if self.functions.get_function(name).is_none());
        match calls.is_empty() || (needs_known_name && calls.iter().any(is_unknown)) {
            true => Err(Refusal::Malformed),
            false => Ok(calls),
        }
    }

    fn convert_call(
        &self,
        format: &'static ToolFormat,
        name: &str,
        fields: &FieldList,
    ) -> Result<OutputEvent, Refusal> {
        let name = match format.has_call_index {
            true => {
                name.trim_start().rsplit_once(':').filter(|(name, _)| !name.is_empty()).ok_or(Refusal::Malformed)?.0
            }
            false => name.trim_start(),
        };
        match ArgumentTags::from_format(format) {
            Some(tags) => self.convert_tagged_call(tags, name, fields),
            None => self.build_json_call(name.to_owned(), fields[0].1).ok_or(Refusal::Malformed),
        }
    }

    /// `fields` are names and values in turn.
    fn convert_tagged_call(&self, tags: ArgumentTags, name: &str, fields: &FieldList) -> Result<OutputEvent, Refusal> {
        let (schema, schema_bytes) = self.functions.parse_schema(name);
        let function =
            FunctionSchema::new(&schema, schema_bytes + fields.iter().map(|(_, text)| text.len()).sum::<usize>());
        let read_name = |(field, text)| if field == Field::ArgumentHead { tags.extract_name(text) } else { text };
        let arguments = Vec::from_iter(fields.as_chunks().0.iter().map(|&[name, (field, text)]| {
            let (name, text) = tags.complete_name(read_name(name), text, &function);
            (name, (field, text))
        }));
        let names: HashSet<&str> = arguments.iter().map(|&(name, _)| name).collect();
        let (is_strict, is_constrained) =
            self.functions.get_function(name).map_or((false, false), |each| (each.is_strict, each.is_constrained));
        let is_masked = fields.first().is_some_and(|(field, _)| *field == Field::ArgumentHead);
        let validator = Validator::new(&function, is_constrained);
        let mut members = Vec::new();
        for &(argument_name, (field, text)) in &arguments {
            let build_error = |reason: &str| {
                Ok(OutputEvent::InvalidCall(format!("the argument {argument_name:?} of a call of {name:?} {reason}")))
            };
            let (json, other_json) = if field == Field::JsonValue {
                (compact_json(&repair_json(text, RepairMode::WhitespaceAndZeros)).ok_or(Refusal::Malformed)?, None)
            } else if !tags.is_whole_value(text, &names, &function) {
                return match is_masked {
                    true => build_error("has an unclosed tag of the model's call format, so its end is ambiguous"),
                    false => Err(Refusal::Unfinished),
                };
            } else {
                let is_match = |pattern| validator.matches_pattern(argument_name, pattern) == Some(true);
                let (text, alternatives) =
                    (tags.strip_delimiters(text), function.list_argument_alternatives(argument_name, is_match));
                let stated_json = match field {
                    Field::RawJson => compact_json(text).or_else(|| convert_python_literal(text)),
                    _ => tags.json_name_end.map(|_| Value::from(text).to_string()),
                };
                let is_valid =
                    |json: &str| json.parse().is_ok_and(|value| validator.matches_alternatives(&value, &alternatives));
                let has_stated_type = stated_json.is_some();
                let converted =
                    convert_text(text, &alternatives, &validator, is_constrained, tags.format.has_python_values);
                // The type that the head states applies, unless only the other one is valid. Null states an absent value.
                let result = match stated_json {
                    Some(json) if is_valid(&json) => (json, true),
                    Some(json) if json == "null" || !converted.1 => (json, false),
                    _ => converted,
                };
                let json = match result {
                    (json, false) if is_strict => return build_error(&format!("does not match its schema: {json}")),
                    (json, _) => json,
                };
                let other_json = find_other_reading(text, &json, &alternatives, &validator);
                (json, other_json.filter(|_| !has_stated_type))
            };
            members.push((argument_name, json, other_json));
        }
        let json =
            join_arguments(&members, |json| Validator::is_certainly_invalid(json, &schema, schema_bytes, !is_strict));
        let call = OutputEvent::ToolCall { name: name.to_owned(), arguments: json };
        match names.len() == arguments.len() {
            true => Ok(call),
            false if is_masked => Ok(OutputEvent::InvalidCall(format!("a call of {name:?} repeats an argument"))),
            false => Err(Refusal::Malformed),
        }
    }

    /// `json` is one call or an array of calls.
    fn parse_json_calls(&self, original_json: &str) -> Option<Vec<OutputEvent>> {
        let json = &repair_json(original_json, RepairMode::WhitespaceAndZeros);
        let has_leading_zero = json.len() < repair_json(original_json, RepairMode::Whitespace).len();
        type Members<'a> = BTreeMap<String, &'a RawValue>;
        let calls = serde_json::from_str(json).or_else(|_| serde_json::from_str(json).map(|call: Members| vec![call]));
        let parse_call = |mut call: Members| {
            let name: String = serde_json::from_str(call.remove("name")?.get()).ok()?;
            let arguments = call.remove("arguments").or_else(|| call.remove("parameters")).map_or("{}", RawValue::get);
            let quoted_arguments = serde_json::from_str::<String>(arguments).ok();
            let arguments = quoted_arguments.as_deref().unwrap_or(arguments);
            if !call.is_empty() {
                let (schema, schema_bytes) = self.functions.parse_schema(&name);
                let function = FunctionSchema::new(&schema, schema_bytes);
                let members: Members = serde_json::from_str(arguments).ok()?;
                // The model has then written arguments beside the name, or under another key.
                let is_misplaced = |(key, value): (&String, &&RawValue)| match function.parameters.get(key.as_str()) {
                    _ if members.contains_key(key) => false,
                    Some(parameter) => parameter.is_required || (key.as_str(), value.get()) != ("type", "\"function\""),
                    None => members.is_empty() && !ENVELOPE_KEYS.contains(&key.as_str()),
                };
                if call.iter().any(is_misplaced) {
                    return None;
                }
            }
            let is_constrained = self.functions.get_function(&name).is_some_and(|function| function.is_constrained);
            self.build_json_call(name, arguments).filter(|_| is_constrained || !has_leading_zero)
        };
        calls.ok()?.into_iter().map(parse_call).collect()
    }

    fn build_json_call(&self, name: String, arguments: &str) -> Option<OutputEvent> {
        Some(OutputEvent::ToolCall { arguments: self.functions.compact_arguments(&name, arguments)?, name })
    }
}
