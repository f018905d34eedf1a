//! The syntax of a block that no grammar constrains. Names, the order of arguments and whitespace are the model's.

use super::constrained_syntax::TaggedCalls;
use super::syntax::{Field, FreeLexeme, Lexeme, Node, NodeId, TreeBuilder};
use super::tagged_arguments::ArgumentTags;
use super::tool_parser::CallSyntax;
use layerpool_grammar::tool_format::{TOOL_FORMATS, ToolFormat, UnmarkedCall};

/// With `tagged_calls`, the syntax has a second root, in which a call of a masked function has the grammar's syntax.
pub fn build_call_syntax(format: &'static ToolFormat, tagged_calls: Option<TaggedCalls>) -> CallSyntax {
    let (nodes, masked_call) = tagged_calls.map(|calls| (calls.nodes, calls.call)).unzip();
    let mut tree = TreeBuilder::from_nodes(nodes.unwrap_or_default());
    let own_body = add_block_body(&mut tree, format, None);
    let mut bodies = vec![own_body];
    // Models also write the syntax of a related family.
    for other in TOOL_FORMATS.into_iter().filter(|&other| other.start_marker == format.start_marker && other != format)
    {
        let label = tree.add_node(Node::Label(Field::RelatedFormat(other), String::new()));
        let body = add_block_body(&mut tree, other, None);
        bodies.push(tree.add_sequence([label, body]));
    }
    let markers: Vec<NodeId> = format.list_start_markers().map(|marker| tree.add_exact_text(marker)).collect();
    let parts = [tree.add_choice(markers), tree.add_choice(bodies)];
    let marked_block = tree.add_sequence(parts);
    let unmarked_block = (format.unmarked_call != UnmarkedCall::Never).then_some(own_body);
    let block = tree.add_choice([marked_block].into_iter().chain(unmarked_block));
    let masked_block = masked_call.map(|call| {
        let parts = [tree.add_node(Node::Optional(parts[0])), add_block_body(&mut tree, format, Some(call))];
        tree.add_sequence(parts)
    });
    CallSyntax { nodes: tree.into_nodes(), block, masked_block }
}

/// All of a block but its start marker.
fn add_block_body(tree: &mut TreeBuilder, format: &'static ToolFormat, masked_call: Option<NodeId>) -> NodeId {
    let start = add_delimiter(tree, format.call_delimiters[0]);
    let masked_call = masked_call.map(|call| tree.add_sequence([start, call]));
    if let Some(call) = masked_call.filter(|_| format.call_separator.is_none()) {
        return call;
    }
    let calls = if format.call_delimiters[0].starts_with('{') {
        add_field(tree, Field::JsonCalls, FreeLexeme::JsonContainer)
    } else if format.call_delimiters[0].is_empty() {
        add_call(tree, format)
    } else {
        let (separator, call) =
            (add_delimiter(tree, format.call_separator.unwrap_or_default()), add_call(tree, format));
        let call = tree.add_choice(masked_call.into_iter().chain([call]));
        let later_call = tree.add_sequence([separator, call]);
        let later_calls = tree.add_node(Node::Repetition(later_call));
        tree.add_sequence([call, later_calls])
    };
    let end_marker = format.end_marker.map(|marker| add_delimiter(tree, marker));
    let boundary =
        (!format.needs_end_marker()).then(|| tree.add_lexeme(Lexeme::Free(FreeLexeme::BlockBoundary(format))));
    let end = tree.add_choice(end_marker.into_iter().chain(boundary));
    tree.add_sequence([calls, end])
}

fn add_call(tree: &mut TreeBuilder, format: &'static ToolFormat) -> NodeId {
    let [start, middle, end] = format.call_delimiters.map(|delimiter| add_delimiter(tree, delimiter));
    let name = add_field(tree, Field::FunctionName, FreeLexeme::FunctionName);
    let arguments = match ArgumentTags::from_format(format) {
        Some(tags) => {
            let json_head = tags.json_name_end.map(|name_end| (name_end, Field::RawJson));
            let add_value = |(name_end, field)| {
                let parts =
                    [add_delimiter(tree, name_end), add_field(tree, field, FreeLexeme::BalancedValue(tags.into()))];
                tree.add_sequence(parts)
            };
            let values = Vec::from_iter([(tags.name_end, Field::RawValue)].into_iter().chain(json_head).map(add_value));
            let parts = [
                add_delimiter(tree, tags.name_start),
                add_field(tree, Field::ArgumentName, FreeLexeme::ArgumentName(tags.into())),
                tree.add_choice(values),
            ];
            let argument = tree.add_sequence(parts);
            tree.add_node(Node::Repetition(argument))
        }
        None => add_field(tree, Field::JsonArguments, FreeLexeme::JsonContainer),
    };
    tree.add_sequence([start, name, middle, arguments, end])
}

fn add_field(tree: &mut TreeBuilder, field: Field, lexeme: FreeLexeme) -> NodeId {
    let lexeme = tree.add_lexeme(Lexeme::Free(lexeme));
    tree.add_node(Node::Capture(field, lexeme))
}

fn add_delimiter(tree: &mut TreeBuilder, delimiter: &'static str) -> NodeId {
    match delimiter.trim() {
        "" => tree.add_sequence([]),
        _ => tree.add_lexeme(Lexeme::Free(FreeLexeme::Delimiter(delimiter))),
    }
}
