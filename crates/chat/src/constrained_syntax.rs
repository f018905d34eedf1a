//! The syntax of a block whose calls match their functions' schemas.

use super::argument_type::{ValueForm, allows_only_strings, select_value_form};
use super::schema::{self, FunctionSchema, Parameter};
use super::schema_limits::{check_byte_count, write_enforced_schema};
use super::syntax::{Field, Lexeme, Node, NodeId, TreeBuilder};
use super::tagged_arguments::ArgumentTags;
use super::tool_parser::CallSyntax;
use super::{ChatError, ChatInput};
use layerpool_grammar::tool_format::{ToolFormat, UnmarkedCall, is_name_character};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, THINK_END};
use serde_json::{Value, json};

/// They may follow the closing tag of an unquoted string, where no mask can keep the model from writing them.
const BLANK_CHARACTERS: [char; 3] = [' ', '\t', '\n'];
const MAX_CALL_INDEX_DIGITS: usize = 5;

/// The nodes to which the grammar of the whole reply refers. They omit the start marker.
#[derive(Clone, Copy)]
pub struct CallNodes {
    pub complete: NodeId,
    /// A draft in the reasoning, up to a `THINK_END` within an unquoted string. `None` if there can be none.
    pub abandoned: Option<NodeId>,
}

pub fn build_constrained_syntax(
    input: &ChatInput,
    format: &'static ToolFormat,
    has_reasoning: bool,
) -> Result<(CallSyntax, CallNodes), ChatError> {
    let mut tree = TreeBuilder::default();
    let tagged = ArgumentTags::from_format(format).map(|tags| TaggedNodes::new(&mut tree, tags));
    let mut builder = SyntaxBuilder { tree, format, tagged, has_reasoning, value_bytes: 0 };
    let body = builder.add_block_body(input)?;
    let mut tree = builder.tree;
    let markers: Vec<NodeId> = format.list_start_markers().map(|marker| tree.add_exact_text(marker)).collect();
    let marker = tree.add_choice(markers);
    let is_marker_optional = format.unmarked_call == UnmarkedCall::WholeAnswer;
    let block_start = if is_marker_optional { tree.add_node(Node::Optional(marker)) } else { marker };
    let block = tree.add_sequence([block_start, body.complete]);
    let draft = tree.add_choice([body.complete].into_iter().chain(body.abandoned));
    let reasoning_block = tree.add_sequence([marker, draft]);
    Ok((CallSyntax { nodes: tree.into_nodes(), block, reasoning_block, is_constrained: true }, body))
}

pub fn get_function_name(function: &Value) -> Result<&str, ChatError> {
    let name = function["name"].as_str().unwrap_or_default();
    if name.is_empty() || !name.chars().all(is_name_character) {
        return Err(ChatError::Schema(format!(
            "the function name {name:?} is empty or has whitespace, brackets or quotes"
        )));
    }
    Ok(name)
}

/// The schema of all arguments as one JSON object.
pub fn write_arguments_schema(parameters: &Value, is_strict: bool) -> Result<String, ChatError> {
    let mut parameters = match parameters {
        Value::Object(keywords) if !keywords.is_empty() => parameters.clone(),
        _ => json!({"properties": {}}),
    };
    parameters["type"] = "object".into();
    // Functions take no arguments besides those that they declare, unless they say so.
    if parameters["properties"].is_object()
        && schema::find_other_keyword(&parameters, &["type", "properties", "required"]).is_none()
    {
        parameters["additionalProperties"] = false.into();
    }
    write_enforced_schema(&parameters, is_strict)
}

struct SyntaxBuilder {
    tree: TreeBuilder,
    format: &'static ToolFormat,
    tagged: Option<TaggedNodes>,
    has_reasoning: bool,
    /// Of the distinct lexemes for values, each of which can repeat a whole schema.
    value_bytes: usize,
}

/// What all calls of a tagged format share.
#[derive(Clone, Copy)]
struct TaggedNodes {
    tags: ArgumentTags,
    /// Includes the block's end marker if a block has only one call.
    call_end: NodeId,
    /// `call_end`, and the whitespace that precedes an argument.
    early_end: NodeId,
    /// The start of an argument's head.
    name_start: NodeId,
    /// Any text, with its closing tag.
    raw_text: NodeId,
    /// Any text, with `THINK_END` in place of its closing tag.
    abandoned_text: NodeId,
}

impl TaggedNodes {
    /// No text is masked within a value. It consists of segments that each end with the closing tag, and continues
    /// until a lazy literal follows one: the end of the call, or the head of an argument that the schema allows next.
    /// After a segment that has opened no element for its tag to close, the start of any head ends the value.
    fn new(tree: &mut TreeBuilder, tags: ArgumentTags) -> Self {
        let characters = BLANK_CHARACTERS.map(|character| tree.add_lazy_text(character.into()));
        let blank = tree.add_choice(characters);
        let blanks = tree.add_node(Node::Repetition(blank));
        let (element_start, end) = (tags.closing_tag.replace(['/', '>'], ""), tags.value_end.trim_start());
        let [[element, later_element], [plain, later_plain], [abandoned, later_abandoned]] =
            [&[element_start.as_str(), end][..], &[end], &[THINK_END]].map(|parts| {
                [None, Some(tags.name_start)].map(|excluded_start| {
                    let text = tree.add_lexeme(Lexeme::Text {
                        parts: parts.iter().map(|&part| part.into()).collect(),
                        excluded_start,
                    });
                    if parts == [THINK_END] { text } else { tree.add_sequence([text, blanks]) }
                })
            });
        let later_plains = tree.add_node(Node::Repetition(later_plain));
        let plains = tree.add_sequence([plain, later_plains]);
        let [until_element, until_abandonment] =
            [(element, later_element), (abandoned, later_abandoned)].map(|(first, later)| {
                let later = tree.add_sequence([plains, later]);
                tree.add_choice([first, later])
            });
        let elements = tree.add_node(Node::Repetition(until_element));
        let abandonment = tree.add_node(Node::Label(Field::Abandonment, String::new()));
        // Some templates of a family omit the line feed before the end marker.
        let end_tags: Vec<&str> = tags.list_end_tags().collect();
        let call_ends = ["\n", ""].map(|separator| tree.add_lazy_text(end_tags.join(separator)));
        let (call_end, separator) = (tree.add_choice(call_ends), tree.add_exact_text(&end[tags.closing_tag.len()..]));
        Self {
            tags,
            call_end,
            early_end: tree.add_sequence([call_end, separator]),
            name_start: tree.add_exact_text(tags.name_start),
            raw_text: tree.add_sequence([elements, plains]),
            abandoned_text: tree.add_sequence([elements, until_abandonment, abandonment]),
        }
    }
}

/// A call, or its arguments and its end.
struct CallPart {
    complete: NodeId,
    /// The prefixes that an unquoted string follows. `None` if there are none, or if the output has no reasoning.
    string_prefix: Option<NodeId>,
}

impl SyntaxBuilder {
    fn add_block_body(&mut self, input: &ChatInput) -> Result<CallNodes, ChatError> {
        let calls = input.list_callable_functions().map(|function| self.add_call(function));
        let calls = calls.collect::<Result<Vec<_>, _>>()?;
        let (tree, format) = (&mut self.tree, self.format);
        let call = tree.add_choice(calls.iter().map(|call| call.complete));
        let earlier_calls = format.call_separator.filter(|_| input.allows_several_calls()).map(|separator| {
            let separator = tree.add_exact_text(separator);
            let earlier_call = tree.add_sequence([call, separator]);
            tree.add_node(Node::Repetition(earlier_call))
        });
        // Some templates of a family omit the line feeds inside the markers.
        let [list_start, list_end] = format.list_delimiters.map(|text| match (text, tree.add_exact_text(text)) {
            ("\n", literal) => tree.add_node(Node::Optional(literal)),
            (_, literal) => literal,
        });
        let start = tree.add_sequence([list_start].into_iter().chain(earlier_calls));
        let is_end_in_call = self.tagged.is_some() && format.call_separator.is_none();
        let end = (!is_end_in_call).then(|| [list_end, tree.add_exact_text(format.end_marker.unwrap_or_default())]);
        let complete = tree.add_sequence([start, call].into_iter().chain(end.into_iter().flatten()));
        let prefixes: Vec<NodeId> = calls.iter().filter_map(|call| call.string_prefix).collect();
        let abandoned = self.tagged.filter(|_| !prefixes.is_empty()).map(|tagged| {
            let (prefix, padding) = (tree.add_choice(prefixes), tree.add_exact_text(tagged.tags.value_padding[0]));
            tree.add_sequence([start, prefix, padding, tagged.abandoned_text])
        });
        Ok(CallNodes { complete, abandoned })
    }

    fn add_call(&mut self, function: &Value) -> Result<CallPart, ChatError> {
        let (name, is_strict) = (get_function_name(function)?, function["strict"] == true);
        let arguments = match self.tagged {
            Some(tagged) => self.add_tagged_arguments(&function["parameters"], tagged, is_strict)?,
            None => self.add_json_arguments(&function["parameters"], is_strict)?,
        };
        let tree = &mut self.tree;
        let mut head = vec![tree.add_exact_text(&self.format.build_call_head(name))];
        if self.format.has_call_index {
            let digits: Vec<NodeId> = (0..10).map(|digit| tree.add_exact_text(&digit.to_string())).collect();
            let digit = tree.add_choice(digits);
            head.push(digit);
            head.extend([tree.add_node(Node::Optional(digit)); MAX_CALL_INDEX_DIGITS - 1]);
            head.push(tree.add_exact_text(self.format.call_delimiters[1]));
        }
        // DeepSeek V4 writes an empty line in a call without arguments.
        if self.format.json_name_end.is_some() {
            let line_feed = tree.add_exact_text("\n");
            head.push(tree.add_node(Node::Optional(line_feed)));
        }
        let (head, label) = (tree.add_sequence(head), tree.add_node(Node::Label(Field::FunctionName, name.to_owned())));
        Ok(CallPart {
            complete: tree.add_sequence([head, label, arguments.complete]),
            string_prefix: arguments.string_prefix.map(|prefix| tree.add_sequence([head, prefix])),
        })
    }

    fn add_json_arguments(&mut self, parameters: &Value, is_strict: bool) -> Result<CallPart, ChatError> {
        let json = self.add_json(Field::JsonArguments, write_arguments_schema(parameters, is_strict)?)?;
        let end = self.tree.add_exact_text(self.format.call_delimiters[2]);
        Ok(CallPart { complete: self.tree.add_sequence([json, end]), string_prefix: None })
    }

    /// The declared arguments, in the order of the schema.
    fn add_tagged_arguments(
        &mut self,
        parameters: &Value,
        tagged: TaggedNodes,
        is_strict: bool,
    ) -> Result<CallPart, ChatError> {
        let function = FunctionSchema::new(parameters, parameters.to_string().len());
        function.check_independent_parameters(is_strict).map_err(ChatError::Schema)?;
        let (mut parts, mut string_prefix, mut is_later_required) = (vec![tagged.call_end], None, false);
        for (name, parameter) in function.parameters.iter().rev() {
            let form = select_value_form(&function, parameter, is_strict)
                .map_err(|reason| ChatError::Schema(format!("the parameter {name:?} {reason}")))?;
            let is_raw = matches!(form, ValueForm::AnyText);
            let values = self.add_tagged_values(form, &function, parameter, tagged, is_strict)?;
            // A mask within a tag that the schema refuses here would make the model's second choice part of the value.
            // So the model may write that tag, which is discarded, and is steered after it.
            let refused_tag = match (is_later_required, parts.len()) {
                (true, _) => Some(tagged.early_end),
                (false, 1) => Some(tagged.name_start),
                (false, _) => None,
            };
            let tree = &mut self.tree;
            let refused_tag = refused_tag.filter(|_| is_raw).map(|tag| tree.add_node(Node::Optional(tag)));
            let ArgumentTags { name_start, name_end, json_name_end, .. } = tagged.tags;
            let head = tree.add_lazy_text([name_start, name, name_end].concat());
            let label = tree.add_node(Node::Label(Field::ArgumentName, (*name).to_owned()));
            let [text, json] = match json_name_end {
                Some(_) => values,
                None => [Some(tree.add_choice(values.into_iter().flatten())), None],
            };
            let text = text.map(|value| tree.add_sequence([head, label, value].into_iter().chain(refused_tag)));
            let json = json.zip(json_name_end).map(|(value, name_end)| {
                let head = tree.add_lazy_text([name_start, name, name_end].concat());
                tree.add_sequence([head, label, value])
            });
            let argument = tree.add_choice(text.into_iter().chain(json));
            let argument = if parameter.is_required { argument } else { tree.add_node(Node::Optional(argument)) };
            parts.push(argument);
            is_later_required |= parameter.is_required;
            let own_prefix = (is_raw && self.has_reasoning).then_some(head);
            let later_prefix = string_prefix.map(|prefix| tree.add_sequence([argument, prefix]));
            string_prefix =
                own_prefix.or(later_prefix).map(|_| tree.add_choice(own_prefix.into_iter().chain(later_prefix)));
        }
        Ok(CallPart { complete: self.tree.add_sequence(parts.into_iter().rev()), string_prefix })
    }

    /// A value as unquoted text and as JSON, each with its padding and closing tag. At least one is present.
    fn add_tagged_values(
        &mut self,
        form: ValueForm,
        function: &FunctionSchema,
        parameter: &Parameter,
        tagged: TaggedNodes,
        is_strict: bool,
    ) -> Result<[Option<NodeId>; 2], ChatError> {
        let (padding, end) = (self.tree.add_exact_text(tagged.tags.value_padding[0]), tagged.tags.value_end);
        let has_json = matches!(form, ValueForm::Json { .. })
            || tagged.tags.json_name_end.is_some() && !allows_only_strings(parameter);
        let texts = match form {
            ValueForm::AnyText => vec![tagged.raw_text],
            ValueForm::RestrictedText(expression) => {
                vec![self.add_value_lexeme(Lexeme::RestrictedText { expression, end })?]
            }
            ValueForm::Json { unquoted_constants } => {
                unquoted_constants.iter().map(|constant| self.tree.add_lazy_text([constant, end].concat())).collect()
            }
        };
        let json = has_json.then(|| {
            let schema = write_enforced_schema(&function.build_standalone_schema(parameter), is_strict)?;
            let parts = [padding, self.add_json(Field::JsonValue, schema)?, self.tree.add_exact_text(end)];
            Ok::<_, ChatError>(self.tree.add_sequence(parts))
        });
        let text = (!texts.is_empty()).then(|| {
            let text = self.tree.add_choice(texts);
            let padded_text = self.tree.add_sequence([padding, text]);
            self.tree.add_node(Node::Capture(Field::RawValue, padded_text))
        });
        Ok([text, json.transpose()?])
    }

    fn add_json(&mut self, field: Field, schema: String) -> Result<NodeId, ChatError> {
        let json = self.add_value_lexeme(Lexeme::Json { schema })?;
        Ok(self.tree.add_node(Node::Capture(field, json)))
    }

    fn add_value_lexeme(&mut self, lexeme: Lexeme) -> Result<NodeId, ChatError> {
        let (byte_count, node_count) = (lexeme.count_heap_bytes(), self.tree.count_nodes());
        let id = self.tree.add_lexeme(lexeme);
        self.value_bytes += if id == node_count { byte_count } else { 0 };
        check_byte_count(self.value_bytes, MAX_GRAMMAR_BYTES).map(|()| id)
    }
}
