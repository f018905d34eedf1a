//! A schema's `pattern` matches anywhere in a text, unless it is anchored. A Lark terminal matches a whole text.

use super::schema_validation::translate_pattern;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Look};

/// The characters that llguidance escapes in a JSON string.
const ESCAPED_RANGES: [(char, char); 4] = [('\0', '\x1f'), ('"', '"'), ('\\', '\\'), ('\x7f', '\x7f')];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TextEncoding {
    Plain,
    /// The content of a JSON string.
    Json,
}

/// A Lark terminal for the texts in which `pattern` matches. `None` if it has an assertion other than outer anchors.
pub fn write_search_terminal(pattern: &str, encoding: TextEncoding) -> Option<String> {
    let expression = regex_syntax::parse(&translate_pattern(pattern)).ok()?;
    Some(format!("/(?:{})/", write_expression(&expression, [true; 2], encoding)?))
}

/// Whether `pattern` spells `character` outside a class.
pub fn has_literal(pattern: &str, character: u8) -> bool {
    fn visit_expression(expression: &Hir, character: u8) -> bool {
        matches!(expression.kind(), HirKind::Literal(literal) if literal.0.contains(&character))
            || expression.kind().subs().iter().any(|part| visit_expression(part, character))
    }
    regex_syntax::parse(&translate_pattern(pattern)).is_ok_and(|expression| visit_expression(&expression, character))
}

/// The characters and classes of `pattern`, with its counted repetitions expanded.
pub fn count_characters(pattern: &str) -> u64 {
    fn visit_expression(expression: &Hir) -> u64 {
        match expression.kind() {
            HirKind::Literal(literal) => literal.0.len() as u64,
            HirKind::Class(_) => 1,
            HirKind::Repetition(repetition) => {
                visit_expression(&repetition.sub).saturating_mul(repetition.max.unwrap_or(repetition.min).max(1).into())
            }
            kind => kind.subs().iter().map(visit_expression).fold(0, u64::saturating_add),
        }
    }
    regex_syntax::parse(&translate_pattern(pattern)).map_or(0, |expression| visit_expression(&expression))
}

/// The classes, alternations and optional parts of `pattern` whose offset in a text varies. An automaton that searches for
/// the pattern can need a state for each subset of them.
pub fn count_branches(pattern: &str) -> u64 {
    fn visit_expression(expression: &Hir) -> u64 {
        let count = expression.kind().subs().iter().map(visit_expression).fold(0, u64::saturating_add);
        match expression.kind() {
            HirKind::Class(_) => 1,
            HirKind::Alternation(_) => count.saturating_add(1),
            HirKind::Repetition(repetition) => {
                count.max(1).saturating_mul(repetition.max.unwrap_or(repetition.min).max(1).into())
            }
            _ => count,
        }
    }
    let Ok(expression) = regex_syntax::parse(&translate_pattern(pattern)) else { return 0 };
    let has_fixed_width = |part: &&Hir| match part.kind() {
        HirKind::Repetition(repetition) => {
            repetition.max == Some(repetition.min) && repetition.sub.kind().subs().is_empty()
        }
        kind => kind.subs().is_empty(),
    };
    match expression.kind() {
        HirKind::Concat(parts) if *parts[0].kind() == HirKind::Look(Look::Start) => {
            parts.iter().skip_while(has_fixed_width).map(visit_expression).fold(0, u64::saturating_add)
        }
        _ => visit_expression(&expression),
    }
}

/// Any text can precede `expression` if `is_first`, and follow it if `is_last`.
fn write_expression(expression: &Hir, [is_first, is_last]: [bool; 2], encoding: TextEncoding) -> Option<String> {
    let write_padding = |is_open: bool| {
        let padding = is_open.then(|| write_class(build_class(&[('\0', char::MAX)]), encoding) + "*");
        padding.unwrap_or_default()
    };
    let body = match expression.kind() {
        HirKind::Look(Look::Start) if is_first => return Some(write_padding(is_last)),
        HirKind::Look(Look::End) if is_last => return Some(write_padding(is_first)),
        HirKind::Look(_) => return None,
        HirKind::Capture(capture) => return write_expression(&capture.sub, [is_first, is_last], encoding),
        HirKind::Alternation(parts) => {
            let parts = parts.iter().map(|part| write_expression(part, [is_first, is_last], encoding));
            return Some(format!("(?:{})", parts.collect::<Option<Vec<_>>>()?.join("|")));
        }
        HirKind::Concat(parts) => {
            let write_part = |(index, part)| {
                write_expression(part, [is_first && index == 0, is_last && index + 1 == parts.len()], encoding)
            };
            return parts.iter().enumerate().map(write_part).collect();
        }
        HirKind::Empty => String::new(),
        HirKind::Literal(literal) => {
            let characters = str::from_utf8(&literal.0).ok()?.chars();
            characters.map(|character| write_class(build_class(&[(character, character)]), encoding)).collect()
        }
        HirKind::Class(Class::Unicode(class)) => write_class(class.clone(), encoding),
        HirKind::Class(Class::Bytes(_)) => return None,
        HirKind::Repetition(repetition) => {
            let maximum = repetition.max.map_or(String::new(), |count| count.to_string());
            format!("(?:{}){{{},{maximum}}}", write_expression(&repetition.sub, [false; 2], encoding)?, repetition.min)
        }
    };
    Some([write_padding(is_first), body, write_padding(is_last)].concat())
}

fn build_class(ranges: &[(char, char)]) -> ClassUnicode {
    ClassUnicode::new(ranges.iter().map(|&(start, end)| ClassUnicodeRange::new(start, end)))
}

fn write_class(mut class: ClassUnicode, encoding: TextEncoding) -> String {
    let mut escaped_class = build_class(if encoding == TextEncoding::Json { &ESCAPED_RANGES } else { &[] });
    escaped_class.intersect(&class);
    class.difference(&escaped_class);
    let write_range =
        |range: &ClassUnicodeRange| format!(r"\x{{{:x}}}-\x{{{:x}}}", u32::from(range.start()), u32::from(range.end()));
    let ranges = Some(String::from_iter(class.iter().map(write_range))).filter(|ranges| !ranges.is_empty());
    let write_escapes = |character: char| {
        let short_escape = serde_json::Value::from(character.to_string()).to_string();
        let short_escape = (short_escape.len() == r#""\n""#.len()).then(|| regex_syntax::escape(&short_escape[1..3]));
        let long_escape = character.is_control().then(|| format!(r"\\u(?i:{:04x})", u32::from(character)));
        short_escape.into_iter().chain(long_escape)
    };
    let escapes = escaped_class.iter().flat_map(|range| range.start()..=range.end()).flat_map(write_escapes);
    format!("(?:{})", Vec::from_iter(ranges.map(|ranges| format!("[{ranges}]")).into_iter().chain(escapes)).join("|"))
}
