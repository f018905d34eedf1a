//! Writes a syntax tree in llguidance's variant of Lark.

use super::{Lexeme, Literal, Node};
use crate::scanner::BLANK_CHARACTERS;
use serde_json::Value;

/// A longer sequence or literal gets a rule, so that its users share it.
const MAX_INLINE_BYTES: usize = 32;

/// Appends the rules of a tree without free lexemes to `rules`, with the terminal `TEXT`, which matches any text.
/// Returns the expression for each node.
pub fn write_rules(nodes: &[Node], rules: &mut String) -> Vec<String> {
    *rules += &format!("TEXT: /(?s:.*)/\nBLANK: {}\n", quote_alternatives(BLANK_CHARACTERS.map(String::from)));
    let mut expressions: Vec<String> = Vec::with_capacity(nodes.len());
    for (id, node) in nodes.iter().enumerate() {
        let join_children = |children: &[usize], separator| {
            let texts = children.iter().map(|&child| expressions[child].as_str());
            texts.filter(|text| !text.is_empty()).collect::<Vec<_>>().join(separator)
        };
        let (name_prefix, attributes, definition) = match node {
            Node::Lexeme(lexeme) if lexeme.is_lazy() => ("n", "[lazy]", write_lexeme(lexeme)),
            Node::Lexeme(lexeme @ Lexeme::Json { .. }) => ("n", "", write_lexeme(lexeme)),
            Node::Lexeme(lexeme) => ("N", "", write_lexeme(lexeme)),
            Node::Sequence(children) => ("n", "", join_children(children, " ")),
            Node::Choice(children) => ("n", "", join_children(children, " | ")),
            Node::Optional(child) => ("n", "", format!("({})?", expressions[*child])),
            Node::Repetition(child) => ("n", "", format!("({})*", expressions[*child])),
            Node::Capture(_, child) => ("n", "", expressions[*child].clone()),
            Node::Label(..) => ("n", "", String::new()),
        };
        let is_concatenation = matches!(
            node,
            Node::Sequence(_)
                | Node::Capture(..)
                | Node::Label(..)
                | Node::Lexeme(Lexeme::Literal(Literal { max_blank_count: 0, is_lazy: false, .. }))
        );
        if is_concatenation && definition.len() <= MAX_INLINE_BYTES {
            expressions.push(definition);
        } else {
            *rules += &format!("{name_prefix}{id}{attributes}: {definition}\n");
            expressions.push(format!("{name_prefix}{id}"));
        }
    }
    expressions
}

fn write_lexeme(lexeme: &Lexeme) -> String {
    match lexeme {
        Lexeme::Literal(literal) => write_literal(literal),
        Lexeme::Text { parts, excluded_start } => {
            let parts: Vec<String> = parts.iter().map(|part| format!("TEXT {}", quote_text(part))).collect();
            let exclusion = excluded_start.as_ref().map(|start| format!(" & ~({} TEXT)", write_literal(start)));
            format!("({}){}", parts.join(" "), exclusion.unwrap_or_default())
        }
        Lexeme::RestrictedText { expression, end } => format!("({expression}) {}", quote_text(end)),
        Lexeme::Json { schema } => format!("%json {schema}"),
        Lexeme::Free(lexeme) => unreachable!("{lexeme:?} is in the syntax of constrained output"),
    }
}

fn write_literal(literal: &Literal) -> String {
    let blanks = match literal.max_blank_count {
        0 => String::new(),
        count => format!("BLANK{{0,{count}}} "),
    };
    literal.words.iter().map(|word| format!("{blanks}{}", quote_text(word))).collect::<Vec<_>>().join(" ")
}

/// A Lark literal, or nothing for an empty text.
pub fn quote_text(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

pub fn quote_alternatives(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let literals: Vec<String> = texts.into_iter().map(|text| Value::from(text.as_ref()).to_string()).collect();
    format!("({})", literals.join(" | "))
}
