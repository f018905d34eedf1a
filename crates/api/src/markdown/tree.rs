//! Converts the events of `pulldown-cmark` to a tree of elements.
//!
//! CommonMark drops characters that a reader of an answer needs: the operators of `2*3*4`, the backslashes of `\\host`,
//! list numbers, surplus table cells and link definitions. The conversion restores them from the source, and shows as
//! text whatever only resembles markup.

use super::literal::{
    find_ambiguous_delimiter, get_list_marker, has_open_formula, is_comparison_block, is_literal_block,
    is_literal_span, starts_with_number,
};
use pulldown_cmark::{CodeBlockKind, Event, LinkType, Options, Parser, Tag, TagEnd};
use serde::Serialize;
use std::ops::Range;

/// Deeper nesting is shown as text.
const MAX_DEPTH: usize = 32;
const LINK_SCHEMES: [&str; 3] = ["http://", "https://", "mailto:"];
/// Source that no event covers is syntax if it has only these characters and white space.
const SYNTAX_CHARACTERS: &str = ">-+*_#|:=~`![<\\";

#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum Node {
    Text(String),
    Element(Box<Element>),
}

#[derive(Debug, Default, Serialize)]
pub struct Element {
    pub tag: &'static str,
    /// The URL of an `a`, the marker of an `li` other than a bullet, or the language of a `pre`.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub attribute: String,
    /// Syntax that the page shows beside the formatted text, since the model may have meant it as text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delimiter: Option<char>,
    pub children: Vec<Node>,
}

enum Conversion {
    Element {
        tag: &'static str,
        attribute: String,
    },
    /// The content is converted, and the delimiters around it are text.
    LiteralDelimiters {
        delimiter_length: usize,
    },
    /// The source of the whole element is text.
    Literal,
    /// As `Literal`, in a paragraph of its own.
    LiteralBlock,
}

struct TreeBuilder<'a> {
    source: &'a str,
    /// The source before this offset has been output, or is syntax.
    offset: usize,
    /// The end of the latest text event.
    text_end_offset: usize,
    /// A line starts with `+ `, so the `-` of a list item may be that of a diff.
    has_plus_marker: bool,
    /// The root and the open elements, each with the length of its literal closing delimiter.
    stack: Vec<(Element, usize)>,
}

pub fn parse_markdown(source: &str) -> Vec<Node> {
    let has_plus_marker = source.lines().any(|line| line.trim_start().starts_with("+ "));
    let stack = vec![(Element::default(), 0)];
    let mut builder = TreeBuilder { source, offset: 0, text_end_offset: 0, has_plus_marker, stack };
    let mut events = Parser::new_ext(source, Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH).into_offset_iter();
    while let Some((event, range)) = events.next() {
        builder.restore_omitted_text(range.start);
        match event {
            Event::Start(tag) => match builder.select_conversion(&tag, &range) {
                Conversion::Element { tag: name, attribute } => {
                    builder.open_element(name, attribute, range.clone());
                    builder.stack.last_mut().expect("it is open").0.delimiter =
                        find_ambiguous_delimiter(&tag, &source[range]);
                }
                Conversion::LiteralDelimiters { delimiter_length } => {
                    builder.stack.push((Element { tag: "span", ..Element::default() }, delimiter_length));
                    builder.append_source(range.start..range.start + delimiter_length);
                }
                conversion @ (Conversion::Literal | Conversion::LiteralBlock) => {
                    match conversion {
                        Conversion::LiteralBlock => builder.append_literal_block(range.clone()),
                        _ => builder.append_source(range.clone()),
                    }
                    events.find(|(event, end_range)| *event == Event::End(tag.to_end()) && *end_range == range);
                }
            },
            Event::End(tag) => builder.close_element(tag, range.end),
            Event::Text(text) => builder.append_parsed_text(&text, range),
            Event::Code(text) => builder.append_leaf("code", vec![Node::Text(text.into_string())], range.end),
            // Other rules may be a schedule, `* * * * *`, or a blank to fill in.
            Event::Rule => match source[range.clone()].trim() {
                rule if matches!(rule, "***" | "* * *") || rule.trim_matches('-').is_empty() => {
                    builder.append_leaf("hr", Vec::new(), range.end);
                }
                _ => builder.append_literal_block(range),
            },
            Event::SoftBreak => builder.append_line_break(range.end),
            _ => builder.append_source(range),
        }
    }
    builder.restore_omitted_text(source.len());
    builder.stack.swap_remove(0).0.children
}

impl TreeBuilder<'_> {
    fn select_conversion(&self, tag: &Tag, range: &Range<usize>) -> Conversion {
        let (tag, attribute) = match tag {
            _ if self.stack.len() > MAX_DEPTH => return Conversion::Literal,
            _ if is_literal_block(tag, &self.source[range.clone()]) => return Conversion::LiteralBlock,
            Tag::List(_) | Tag::BlockQuote(_) if has_open_formula(&self.source[..range.start]) => {
                return Conversion::LiteralBlock;
            }
            Tag::Emphasis => return self.select_span_conversion("em", 1, range),
            Tag::Strong => return self.select_span_conversion("strong", 2, range),
            Tag::Strikethrough => {
                let delimiter_length = 1 + usize::from(self.source[range.start..].starts_with("~~"));
                return self.select_span_conversion("del", delimiter_length, range);
            }
            Tag::Link { link_type: LinkType::Inline | LinkType::Autolink, dest_url, title, .. }
            | Tag::Image { link_type: LinkType::Inline, dest_url, title, .. }
                if title.is_empty() && LINK_SCHEMES.iter().any(|scheme| dest_url.starts_with(scheme)) =>
            {
                ("a", &**dest_url)
            }
            Tag::Paragraph | Tag::HtmlBlock => ("p", ""),
            Tag::Heading { level, .. } => (["h2", "h3", "h4", "h5", "h6", "h6"][*level as usize - 1], ""),
            Tag::BlockQuote(_) if is_comparison_block(&self.source[range.clone()]) => ("span", ""),
            Tag::BlockQuote(_) => ("blockquote", ""),
            Tag::CodeBlock(CodeBlockKind::Fenced(language)) => ("pre", &**language),
            Tag::CodeBlock(CodeBlockKind::Indented) => ("pre", ""),
            Tag::List(first_number) => (if first_number.is_some() { "ol" } else { "ul" }, ""),
            Tag::Item => ("li", get_list_marker(&self.source[range.clone()], self.has_plus_marker)),
            Tag::Table(_) => ("table", ""),
            Tag::TableHead | Tag::TableRow => ("tr", ""),
            Tag::TableCell => (if self.stack[self.stack.len() - 2].0.children.is_empty() { "th" } else { "td" }, ""),
            _ => return Conversion::Literal,
        };
        Conversion::Element { tag, attribute: attribute.to_owned() }
    }

    fn select_span_conversion(&self, tag: &'static str, delimiter_length: usize, range: &Range<usize>) -> Conversion {
        match is_literal_span(self.source, range, delimiter_length) {
            true => Conversion::LiteralDelimiters { delimiter_length },
            false => Conversion::Element { tag, attribute: String::new() },
        }
    }

    fn open_element(&mut self, tag: &'static str, attribute: String, range: Range<usize>) {
        let text = &self.source[range.clone()];
        let syntax_length = match tag {
            "li" => text.find(&attribute).unwrap_or(0) + attribute.len(),
            "pre" if !attribute.is_empty() => text.find('\n').unwrap_or(text.len()),
            _ => 0,
        };
        self.offset = self.offset.max(range.start + syntax_length);
        self.stack.push((Element { tag, attribute, ..Element::default() }, 0));
    }

    fn close_element(&mut self, tag: TagEnd, end_offset: usize) {
        let omitted_text = self.source.get(self.offset..end_offset).unwrap_or_default();
        match tag {
            TagEnd::Link | TagEnd::Image => {}
            TagEnd::Heading(_) if omitted_text.contains('#') => self.append_text(omitted_text.trim_end(), end_offset),
            TagEnd::TableRow if omitted_text.split('|').any(|cell| !cell.trim().is_empty()) => {
                self.append_text(omitted_text, end_offset);
            }
            _ => self.restore_omitted_text(end_offset),
        }
        let delimiter_length = self.stack[self.stack.len() - 1].1;
        self.append_source(end_offset - delimiter_length..end_offset);
        let (mut element, _) = self.stack.pop().expect("every end event has a start event");
        element.children.shrink_to_fit();
        self.get_children().push(Node::Element(Box::new(element)));
    }

    /// Outputs the source up to `end_offset` that no event covered, unless it is syntax.
    fn restore_omitted_text(&mut self, end_offset: usize) {
        let omitted_text = self.source.get(self.offset..end_offset).unwrap_or_default();
        let is_syntax =
            omitted_text.chars().all(|character| character.is_whitespace() || SYNTAX_CHARACTERS.contains(character));
        self.append_text(if is_syntax { "" } else { omitted_text }, end_offset);
    }

    fn append_parsed_text(&mut self, text: &str, range: Range<usize>) {
        let preceding_syntax = &self.source[self.text_end_offset.min(range.start)..range.start];
        // The `>` of a quotation may be an operator before a number.
        let is_quoted =
            preceding_syntax.ends_with([' ', '\t']) && preceding_syntax.trim_end_matches([' ', '\t']).ends_with('>');
        let is_code = self.stack[self.stack.len() - 1].0.tag == "pre";
        if is_quoted && !is_code && starts_with_number(&self.source[range.start..]) {
            self.append_text("> ", range.start);
        }
        let is_escaped = preceding_syntax.ends_with('\\');
        // A backslash may belong to a path, a pattern or a formula. Only a table needs one, for a `|` in a cell.
        let is_in_table = || self.stack.iter().any(|(element, _)| element.tag == "table");
        if is_escaped && !(text.starts_with('|') && is_in_table()) {
            self.append_text("\\", range.start);
        }
        // A character reference such as `&lt;` is markup, so it is not decoded.
        match self.source[range.clone()].starts_with('&') {
            true => self.append_source(range.clone()),
            false => self.append_text(text, range.end),
        }
        self.text_end_offset = range.end;
    }

    /// Outside lists and quotations, the next line keeps its indentation, since it may be code without a fence.
    fn append_line_break(&mut self, end_offset: usize) {
        self.append_text("\n", end_offset);
        let rest = &self.source[end_offset..];
        if matches!(&self.stack[..], [_, (paragraph, _)] if paragraph.tag == "p") {
            self.append_source(end_offset..end_offset + rest.len() - rest.trim_start_matches([' ', '\t']).len());
        }
    }

    fn append_source(&mut self, range: Range<usize>) {
        self.append_text(&self.source[range.clone()], range.end);
    }

    fn append_literal_block(&mut self, range: Range<usize>) {
        self.append_leaf("p", vec![Node::Text(self.source[range.clone()].trim_end().to_owned())], range.end);
    }

    fn append_text(&mut self, text: &str, end_offset: usize) {
        self.offset = self.offset.max(end_offset);
        match self.get_children().last_mut() {
            Some(Node::Text(previous_text)) => previous_text.push_str(text),
            _ if text.is_empty() => {}
            _ => self.get_children().push(Node::Text(text.to_owned())),
        }
    }

    fn append_leaf(&mut self, tag: &'static str, children: Vec<Node>, end_offset: usize) {
        self.offset = end_offset;
        self.get_children().push(Node::Element(Box::new(Element { tag, children, ..Element::default() })));
    }

    fn get_children(&mut self) -> &mut Vec<Node> {
        &mut self.stack.last_mut().expect("the root is never closed").0.children
    }
}
