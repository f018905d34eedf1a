//! Writes a syntax tree in llguidance's variant of Lark.

use super::{Lexeme, Node};
use serde_json::Value;

/// A longer sequence or literal gets a rule, so that its users share it.
const MAX_INLINE_BYTES: usize = 32;

/// Appends the rules of a tree without free lexemes to `rules`, with the terminal `TEXT`, which matches any text.
/// Returns the expression for each node.
pub fn write_rules(nodes: &[Node], rules: &mut String) -> Vec<String> {
    *rules += "TEXT: /(?s:.*)/\n";
    let mut expressions: Vec<String> = Vec::with_capacity(nodes.len());
    for (id, node) in nodes.iter().enumerate() {
        let join_children = |children: &[usize], separator| {
            let texts = children.iter().map(|&child| expressions[child].as_str());
            texts.filter(|text| !text.is_empty()).collect::<Vec<_>>().join(separator)
        };
        let (attributes, definition) = match node {
            Node::Lexeme(lexeme) if lexeme.is_lazy() => ("[lazy]", write_lexeme(lexeme)),
            Node::Lexeme(lexeme) => ("", write_lexeme(lexeme)),
            Node::Sequence(children) => ("", join_children(children, " ")),
            Node::Choice(children) => ("", join_children(children, " | ")),
            Node::Optional(child) => ("", format!("({})?", expressions[*child])),
            Node::Repetition(child) => ("", format!("({})*", expressions[*child])),
            Node::Capture(_, child) => ("", expressions[*child].clone()),
            Node::Label(..) => ("", String::new()),
        };
        let is_concatenation = matches!(
            node,
            Node::Sequence(_)
                | Node::Capture(..)
                | Node::Label(..)
                | Node::Lexeme(Lexeme::Literal { is_lazy: false, .. })
        );
        if is_concatenation && definition.len() <= MAX_INLINE_BYTES {
            expressions.push(definition);
        } else {
            *rules += &format!("n{id}{attributes}: {definition}\n");
            expressions.push(format!("n{id}"));
        }
    }
    expressions
}

fn write_lexeme(lexeme: &Lexeme) -> String {
    match lexeme {
        Lexeme::Literal { text, .. } => quote_text(text),
        Lexeme::Text { parts, excluded_start } => {
            let parts: Vec<String> = parts.iter().map(|part| format!("TEXT {}", quote_text(part))).collect();
            let exclusion = excluded_start.map(|start| format!(" & ~({} TEXT)", quote_text(start)));
            format!("({}){}", parts.join(" "), exclusion.unwrap_or_default())
        }
        Lexeme::RestrictedText { expression, end } => format!("({expression}) {}", quote_text(end)),
        Lexeme::Json { schema } => format!("%json {schema}"),
        Lexeme::Free(lexeme) => unreachable!("{lexeme:?} is in the syntax of constrained output"),
    }
}

/// A Lark literal, or nothing for an empty text.
pub fn quote_text(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

pub fn quote_alternatives(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let literals: Vec<String> = texts.into_iter().map(|text| Value::from(text.as_ref()).to_string()).collect();
    format!("({})", literals.join(" | "))
}
