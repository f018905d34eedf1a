//! The syntax of the tagged calls that match their functions' schemas.

use super::argument_type::{
    MAX_RETRY_LENGTH, ValueForm, allows_only_strings, list_python_constants, select_value_form,
};
use super::json_rules::{JsonRules, JsonStyle};
use super::schema::{self, FunctionSchema, Parameter};
use super::syntax::{ArgumentList, Field, Lexeme, MemberOrder, Node, NodeId, Occurrence, TreeBuilder, quote_text};
use super::tagged_arguments::ArgumentTags;
use super::{ChatError, ChatInput};
use layerpool_grammar::tool_format::{ToolFormat, is_name_character};
use serde_json::{Value, json};

/// They may follow the closing tag of an unquoted string, where no mask can keep the model from writing them.
const BLANK_CHARACTERS: [char; 3] = [' ', '\t', '\n'];

pub struct TaggedCalls {
    pub nodes: Vec<Node>,
    /// A call from its function's name on. It includes the block's end marker if a block has only one call.
    pub call: NodeId,
}

/// `input` has a masked function.
pub fn build_tagged_calls(
    input: &ChatInput,
    format: &'static ToolFormat,
    tags: ArgumentTags,
    json: &mut JsonRules,
) -> Result<TaggedCalls, ChatError> {
    let mut builder = SyntaxBuilder { tree: TreeBuilder::default(), input, format, tags, json };
    let calls = input.list_masked_functions().map(|function| builder.add_call(function));
    let calls = calls.collect::<Result<Vec<_>, _>>()?;
    Ok(TaggedCalls { call: builder.tree.add_choice(calls), nodes: builder.tree.into_nodes() })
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

/// The schema of all arguments as one JSON object. That of a function which is not constrained allows any.
pub fn build_arguments_schema(input: &ChatInput, function: &Value) -> Value {
    let mut parameters = match &function["parameters"] {
        _ if !input.is_function_constrained(function) => json!({}),
        Value::Object(keywords) if !keywords.is_empty() => function["parameters"].clone(),
        _ => json!({"properties": {}}),
    };
    parameters["type"] = "object".into();
    // Functions take no arguments besides those that they declare, unless they say so.
    if parameters["properties"].is_object()
        && schema::find_other_keyword(&parameters, &["type", "properties", "required"]).is_none()
    {
        parameters["additionalProperties"] = false.into();
    }
    parameters
}

struct SyntaxBuilder<'a> {
    tree: TreeBuilder,
    input: &'a ChatInput,
    format: &'static ToolFormat,
    tags: ArgumentTags,
    json: &'a mut JsonRules,
}

impl SyntaxBuilder<'_> {
    fn add_call(&mut self, function: &Value) -> Result<NodeId, ChatError> {
        let name = get_function_name(function)?;
        let arguments =
            self.add_arguments(&build_arguments_schema(self.input, function), function["strict"] == true)?;
        let tree = &mut self.tree;
        let head = tree.add_exact_text(&[name, self.format.call_delimiters[1]].concat());
        // DeepSeek V4 writes an empty line in a call without arguments.
        let line_feed = self.format.json_name_end.map(|_| tree.add_exact_text("\n"));
        let line_feed = line_feed.map(|line_feed| tree.add_node(Node::Optional(line_feed)));
        let label = tree.add_node(Node::Label(Field::FunctionName, name.to_owned()));
        Ok(tree.add_sequence([head].into_iter().chain(line_feed).chain([label, arguments])))
    }

    /// The arguments, in any order, and the end of the call.
    fn add_arguments(&mut self, parameters: &Value, is_strict: bool) -> Result<NodeId, ChatError> {
        let function = FunctionSchema::new(parameters, parameters.to_string().len());
        function.check_independent_parameters(is_strict).map_err(ChatError::Schema)?;
        let (mut arguments, mut occurrences) = (Vec::new(), Vec::new());
        let declared_parameters = function.parameters.iter().map(|(&name, parameter)| (Some(name), parameter));
        for (name, parameter) in
            declared_parameters.chain(function.additional_parameter.iter().map(|each| (None, each)))
        {
            let form = select_value_form(&function, parameter, is_strict).map_err(|reason| {
                ChatError::Schema(format!("the parameter {:?} {reason}", name.unwrap_or("additionalProperties")))
            })?;
            let is_unquoted = matches!(form, ValueForm::AnyText { .. });
            let values = self.add_values(form, name, &function, parameter, is_strict)?;
            let [text, json] = match self.tags.json_name_end {
                Some(_) => values,
                None => [Some(self.tree.add_choice(values.into_iter().flatten())), None],
            };
            let forms = [text.zip(Some(self.tags.name_end)), json.zip(self.tags.json_name_end)].into_iter().flatten();
            let forms = Vec::from_iter(forms.map(|(value, name_end)| {
                let head = self.add_argument_head(name, name_end, &function);
                self.tree.add_sequence([head, value])
            }));
            arguments.push((self.tree.add_choice(forms), is_unquoted));
            occurrences.push(match name {
                Some(_) if parameter.is_required => Occurrence::Required,
                Some(_) => Occurrence::Optional,
                None => Occurrence::Repeated,
            });
        }
        let (tree, tags) = (&mut self.tree, self.tags);
        // Some templates of a family omit the line feed before the end marker.
        let end_tags: Vec<&str> = tags.list_end_tags().collect();
        let ends = ["\n", ""].map(|separator| tree.add_lazy_text(end_tags.join(separator)));
        let (end, separator) = (tree.add_choice(ends), tags.get_value_separator());
        let (separator, name_start) = (tree.add_exact_text(separator), tree.add_exact_text(tags.name_start));
        let label = tree.add_node(Node::Label(Field::DiscardedTag, String::new()));
        let (early_end, late_end) =
            (tree.add_sequence([end, separator, label]), tree.add_sequence([name_start, end, label]));
        let order = MemberOrder::new(&occurrences, false);
        Ok(tree.add_node(Node::Arguments(Box::new(ArgumentList { arguments, order, end, early_end, late_end }))))
    }

    /// `name` is `None` for any name that `function` does not declare.
    fn add_argument_head(&mut self, name: Option<&str>, end: &'static str, function: &FunctionSchema) -> NodeId {
        let head = self.tree.add_lexeme(match name {
            Some(name) => Lexeme::Literal { text: [self.tags.name_start, name, end].concat(), is_lazy: true },
            None => {
                let declared_names = function.parameters.keys().map(|&name| name.to_owned()).collect();
                Lexeme::UndeclaredHead { tags: self.tags.into(), declared_names, end }
            }
        });
        self.tree.add_node(Node::Capture(Field::ArgumentHead, head))
    }

    /// A value as unquoted text and as JSON, each with its padding and closing tag. At least one is present.
    fn add_values(
        &mut self,
        form: ValueForm,
        name: Option<&str>,
        function: &FunctionSchema,
        parameter: &Parameter,
        is_strict: bool,
    ) -> Result<[Option<NodeId>; 2], ChatError> {
        let (padding, end) = (self.tree.add_exact_text(self.tags.value_padding[0]), self.tags.value_end);
        let states_types = self.tags.json_name_end.is_some();
        let has_json = matches!(form, ValueForm::Json { .. }) || (states_types && !allows_only_strings(parameter));
        let mut constants = if states_types { Vec::new() } else { list_python_constants(function, parameter) };
        let (mut texts, mut retry) = (Vec::new(), None);
        match form {
            ValueForm::AnyText { max_length, valid_texts } => {
                constants.clear();
                let valid_texts = valid_texts.filter(|_| name.is_some());
                texts.push(self.add_unquoted_text(max_length, valid_texts.as_deref()));
                retry = name.zip(valid_texts).map(|(name, valid_texts)| self.add_retry(name, max_length, &valid_texts));
            }
            ValueForm::RestrictedText(expression) => {
                texts.push(self.tree.add_lexeme(Lexeme::RestrictedText { expression, end }));
            }
            ValueForm::Json { unquoted_constants } => constants.extend(unquoted_constants),
        }
        texts.extend(constants.iter().map(|constant| self.tree.add_lazy_text([constant, end].concat())));
        let json = has_json.then(|| {
            let expression =
                self.json.add_schema(&function.build_standalone_schema(parameter), is_strict, JsonStyle::Arguments)?;
            let json = self.tree.add_lexeme(Lexeme::Json { expression });
            let parts =
                [padding, self.tree.add_node(Node::Capture(Field::JsonValue, json)), self.tree.add_exact_text(end)];
            Ok::<_, ChatError>(self.tree.add_sequence(parts))
        });
        let text = (!texts.is_empty()).then(|| {
            let text = self.tree.add_choice(texts);
            let padded_text = self.tree.add_sequence([padding, text]);
            let value = self.tree.add_node(Node::Capture(Field::RawValue, padded_text));
            self.tree.add_choice([value].into_iter().chain(retry))
        });
        Ok([text, json.transpose()?])
    }

    /// The expression for one of `valid_texts`, its optional padding and its closing tag.
    fn write_valid_segment(&self, valid_texts: &str) -> String {
        let closing_tag = quote_text(self.tags.closing_tag);
        match quote_text(self.tags.value_padding[1]).as_str() {
            "" => format!("(({valid_texts}) {closing_tag})"),
            padding => format!("((({valid_texts}) {padding} | ({valid_texts}) & ~(TEXT {padding})) {closing_tag})"),
        }
    }

    /// A value that is none of `valid_texts` and has opened no element. It is discarded, and the model writes the argument
    /// `name` again. The mask then applies to each character, and excludes `<`.
    fn add_retry(&mut self, name: &str, max_length: Option<u64>, valid_texts: &str) -> NodeId {
        let (filter, tags) = (Some(format!("~{}", self.write_valid_segment(valid_texts))), self.tags);
        // With a longer limit, only short texts are invalid.
        let (tree, limit) =
            (&mut self.tree, max_length.filter(|&length| length <= MAX_RETRY_LENGTH).zip(Some(tags.value_padding[1])));
        let (parts, excluded_part) = (vec![tags.closing_tag.to_owned()], Some(tags.build_element_start()));
        let (padding, separator) = (tree.add_exact_text(tags.value_padding[0]), tags.get_value_separator());
        let expression =
            format!("({valid_texts}) & /[^<]{{0,{}}}/", max_length.map_or(String::new(), |length| length.to_string()));
        let text = tree.add_lexeme(Lexeme::RestrictedText { expression, end: tags.value_end });
        let value = tree.add_sequence([padding, text]);
        let invalid_text = tree.add_lexeme(Lexeme::Text { parts, excluded_start: None, limit, excluded_part, filter });
        let separator = (!separator.is_empty()).then(|| tree.add_lazy_text(separator.to_owned()));
        let head = tree.add_lazy_text([tags.name_start, name, tags.name_end].concat());
        let label = tree.add_node(Node::Label(Field::DiscardedTag, String::new()));
        let value = tree.add_node(Node::Capture(Field::RawValue, value));
        tree.add_sequence([padding, invalid_text].into_iter().chain(separator).chain([head, label, value]))
    }

    /// Any text, with its closing tag. It consists of segments that each end with that tag, and continues until a lazy
    /// literal follows one: the end of the call, or the head of an argument that the schema allows next. After a segment
    /// that has opened no element for its tag to close, the start of any head ends the value.
    /// Only the first segment is masked: by `max_length`, and unless it has opened an element by `valid_texts`.
    fn add_unquoted_text(&mut self, max_length: Option<u64>, valid_texts: Option<&str>) -> NodeId {
        let element_start = self.tags.build_element_start();
        let write_filter =
            |texts| format!("({} | TEXT {} TEXT)", self.write_valid_segment(texts), quote_text(&element_start));
        let filter = valid_texts.map(write_filter);
        let (tree, tags) = (&mut self.tree, self.tags);
        let characters = BLANK_CHARACTERS.map(|character| tree.add_lazy_text(character.into()));
        let blank = tree.add_choice(characters);
        let blanks = tree.add_node(Node::Repetition(blank));
        let end = tags.closing_tag;
        let mut add_segments = |excluded_start, max_length: Option<u64>, filter: Option<String>| {
            [&[element_start.as_str(), end][..], &[end]].map(|parts| {
                let (parts, limit) =
                    (parts.iter().map(|&part| part.into()).collect(), max_length.zip(Some(tags.value_padding[1])));
                let text = Lexeme::Text { parts, excluded_start, limit, excluded_part: None, filter: filter.clone() };
                let text = tree.add_lexeme(text);
                tree.add_sequence([text, blanks])
            })
        };
        // A value continues after its first closing tag only if that fits into `max_length`.
        let only_segment = max_length.map(|_| add_segments(None, max_length, filter.clone())[1]);
        let first_length = max_length.map(|length| length.checked_sub(end.chars().count() as u64));
        if let (Some(only_segment), Some(None)) = (only_segment, first_length) {
            return only_segment;
        }
        let [first, after_element, after_plain] =
            [(None, first_length.flatten(), filter), (None, None, None), (Some(tags.name_start), None, None)]
                .map(|(start, length, filter)| add_segments(start, length, filter));
        let later_plains = tree.add_node(Node::Repetition(after_plain[1]));
        let [[first_element, first_plains], [element, plains]] = [first, after_element].map(|[element, plain]| {
            let plains = tree.add_sequence([plain, later_plains]);
            let later_element = tree.add_sequence([plains, after_plain[0]]);
            [tree.add_choice([element, later_element]), plains]
        });
        let elements = tree.add_node(Node::Repetition(element));
        let with_elements = tree.add_sequence([first_element, elements, plains]);
        tree.add_choice([with_elements, first_plains].into_iter().chain(only_segment))
    }
}
