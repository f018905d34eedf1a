//! The syntax of a block of calls, as a tree. [`write_rules`] turns it into the grammar that masks tokens, and
//! [`Matcher`] parses the output with it, so both divide a text in the same way.
//!
//! A text is divided into lexemes by llguidance's rule. Of the lexemes that can come next, the lazy one that ends first
//! is taken, or else the longest.

mod lark;
mod lexeme;
mod matcher;
mod member_order;

pub use lark::{quote_alternatives, quote_text, write_rules};
pub use lexeme::{FreeLexeme, Lexeme};
pub use matcher::Matcher;
pub use member_order::{MemberOrder, Occurrence};

use indexmap::IndexSet;
use layerpool_grammar::tool_format::ToolFormat;

/// An index into the nodes of a tree. Children precede their parents.
pub type NodeId = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    Lexeme(Lexeme),
    Sequence(Vec<NodeId>),
    Choice(Vec<NodeId>),
    Optional(NodeId),
    /// Zero or more times.
    Repetition(NodeId),
    /// The text of the child is the field's value. The child has no fields.
    Capture(Field, NodeId),
    /// Matches no text, and gives the field this value.
    Label(Field, String),
    Arguments(Box<ArgumentList>),
}

/// The tagged arguments of a constrained call, in any order, and its end.
///
/// A mask within a tag after an unquoted string would make the model's second choice part of that string. So the model
/// may write a tag that the schema refuses there, which is discarded, and is steered after it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ArgumentList {
    /// Each with whether it is an unquoted string.
    pub arguments: Vec<(NodeId, bool)>,
    pub order: MemberOrder,
    pub end: NodeId,
    /// A discarded `end` while a required argument is missing.
    pub early_end: NodeId,
    /// The discarded start of an argument when none is left, and `end`.
    pub late_end: NodeId,
}

/// A part of the result of parsing a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    /// The block has this format instead of the template's.
    RelatedFormat(&'static ToolFormat),
    /// One call as a JSON object, or an array of them.
    JsonCalls,
    FunctionName,
    JsonArguments,
    ArgumentName,
    /// An argument's name, with the delimiters around it.
    ArgumentHead,
    JsonValue,
    /// An unquoted value, with its padding and closing tag.
    RawValue,
    /// Likewise, after a head which states that the value is not a string.
    RawJson,
    /// The mask has steered the model after a tag or a value that the schema refuses.
    DiscardedTag,
}

impl Node {
    pub fn count_retained_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Lexeme(lexeme) => lexeme.count_heap_bytes(),
                Self::Sequence(children) | Self::Choice(children) => size_of_val(&children[..]),
                Self::Label(_, text) => text.len(),
                Self::Arguments(list) => size_of::<ArgumentList>() + 2 * size_of_val(&list.arguments[..]),
                Self::Optional(_) | Self::Repetition(_) | Self::Capture(..) => 0,
            }
    }
}

/// Equal nodes are stored once, so that tools share their rules.
#[derive(Default)]
pub struct TreeBuilder(IndexSet<Node>);

impl TreeBuilder {
    pub fn add_node(&mut self, node: Node) -> NodeId {
        self.0.insert_full(node).0
    }

    pub fn add_lexeme(&mut self, lexeme: Lexeme) -> NodeId {
        self.add_node(Node::Lexeme(lexeme))
    }

    pub fn add_exact_text(&mut self, text: &str) -> NodeId {
        match text {
            "" => self.add_sequence([]),
            _ => self.add_lexeme(Lexeme::Literal { text: text.to_owned(), is_lazy: false }),
        }
    }

    /// A literal that takes precedence over any text which contains it.
    pub fn add_lazy_text(&mut self, text: String) -> NodeId {
        self.add_lexeme(Lexeme::Literal { text, is_lazy: true })
    }

    pub fn add_sequence(&mut self, children: impl IntoIterator<Item = NodeId>) -> NodeId {
        match Vec::from_iter(children) {
            children if children.len() == 1 => children[0],
            children => self.add_node(Node::Sequence(children)),
        }
    }

    /// `children` is not empty.
    pub fn add_choice(&mut self, children: impl IntoIterator<Item = NodeId>) -> NodeId {
        match Vec::from_iter(children) {
            children if children.len() == 1 => children[0],
            children => self.add_node(Node::Choice(children)),
        }
    }

    pub fn from_nodes(nodes: Vec<Node>) -> Self {
        Self(nodes.into_iter().collect())
    }

    pub fn into_nodes(self) -> Vec<Node> {
        self.0.into_iter().collect()
    }
}
