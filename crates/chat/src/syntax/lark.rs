//! Writes a syntax tree in llguidance's variant of Lark.

use super::{ArgumentList, Lexeme, Node};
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
            Node::Arguments(list) => ("", write_argument_rules(list, id, &expressions, rules)),
        };
        let is_concatenation = matches!(
            node,
            Node::Sequence(_)
                | Node::Capture(..)
                | Node::Label(..)
                | Node::Arguments(_)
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

/// Returns the expression for `list`, which is the node `id`.
fn write_argument_rules(list: &ArgumentList, id: usize, expressions: &[String], rules: &mut String) -> String {
    let [end, early_end, late_end] = [list.end, list.early_end, list.late_end].map(|node| &expressions[node]);
    let (complete, exhausted) = (list.order.write_complete_condition(), list.order.write_exhausted_condition());
    *rules += &format!("a{id}::_: {end} %if {complete}");
    for (index, &(argument, is_unquoted)) in list.arguments.iter().enumerate() {
        let next_rule = if is_unquoted { 'u' } else { 'a' };
        *rules += &format!(" | {} {next_rule}{id}{}", expressions[argument], list.order.write_transition(index));
    }
    *rules +=
        &format!("\nu{id}::_: a{id}::_ | {early_end} a{id}::_ %if not({complete}) | {late_end} %if {exhausted}\n");
    format!("a{id}::0")
}

fn write_lexeme(lexeme: &Lexeme) -> String {
    match lexeme {
        Lexeme::Literal { text, .. } => quote_text(text),
        Lexeme::Text { parts, excluded_start, limit, excluded_part, filter } => {
            let exclusion = excluded_start.map(|start| format!(" & ~({} TEXT)", quote_text(start)));
            let limit = limit.zip(parts.last()).map(|((length, padding), end)| {
                format!(" & (/(?s:.{{0,{length}}})/ {})", quote_alternatives([end, &[padding, end].concat()]))
            });
            let parts: Vec<String> = parts.iter().map(|part| format!("TEXT {}", quote_text(part))).collect();
            let part_exclusion = excluded_part.as_ref().map(|part| format!(" & ~(TEXT {} TEXT)", quote_text(part)));
            let conditions = [exclusion, limit, part_exclusion, filter.as_ref().map(|filter| format!(" & {filter}"))];
            format!("({}){}", parts.join(" "), String::from_iter(conditions.into_iter().flatten()))
        }
        Lexeme::UndeclaredHead { tags, declared_names, end } => {
            let exclusion = quote_alternatives(declared_names.iter().map(String::as_str).chain([""]));
            let name = format!(r"/[^<\n{}]*/ & ~{exclusion}", &end[..1]);
            format!("{} ({name}) {}", quote_text(tags.name_start), quote_text(end))
        }
        Lexeme::RestrictedText { expression, end } => format!("({expression}) {}", quote_text(end)),
        Lexeme::Json { expression } => expression.clone(),
        Lexeme::Free(lexeme) => unreachable!("{lexeme:?} is in the syntax of constrained output"),
    }
}

/// A Lark literal, or nothing for an empty text.
pub fn quote_text(text: &str) -> String {
    if text.is_empty() { String::new() } else { write_literal(text) }
}

/// Lark also needs an escape for U+007F.
fn write_literal(text: &str) -> String {
    Value::from(text).to_string().replace('\x7f', r"\u007f")
}

pub fn quote_alternatives(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let literals: Vec<String> = texts.into_iter().map(|text| write_literal(text.as_ref())).collect();
    format!("({})", literals.join(" | "))
}
