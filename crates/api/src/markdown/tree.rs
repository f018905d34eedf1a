//! Converts the events of `pulldown-cmark` to a tree of elements.
//!
//! CommonMark drops characters that a reader of an answer needs: the operators of `2*3*4`, the backslashes of `\\host`,
//! list numbers, surplus table cells and link definitions. The conversion restores them from the source.

use pulldown_cmark::{CodeBlockKind, Event, LinkType, Options, Parser, Tag, TagEnd};
use serde::Serialize;
use std::ops::Range;

/// Deeper nesting is shown as text.
const MAX_DEPTH: usize = 32;
const LINK_SCHEMES: [&str; 3] = ["http://", "https://", "mailto:"];
/// A backslash before any other character belongs to a path, a pattern or a formula.
const ESCAPABLE_CHARACTERS: [char; 7] = ['*', '_', '`', '|', '#', '~', '$'];
/// Scripts from Thai on may have no spaces between words, so bold text starts directly after a letter there.
const FIRST_UNSPACED_CHARACTER: char = '\u{e00}';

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
}

struct TreeBuilder<'a> {
    source: &'a str,
    /// The source before this offset has been output, or is syntax.
    offset: usize,
    /// The end of the latest text event.
    text_end_offset: usize,
    /// The root and the open elements, each with the length of its literal closing delimiter.
    stack: Vec<(Element, usize)>,
}

pub fn parse_markdown(source: &str) -> Vec<Node> {
    let mut builder = TreeBuilder { source, offset: 0, text_end_offset: 0, stack: vec![(Element::default(), 0)] };
    let mut events = Parser::new_ext(source, Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH).into_offset_iter();
    while let Some((event, range)) = events.next() {
        builder.restore_omitted_text(range.start);
        match event {
            Event::Start(tag) => match builder.select_conversion(&tag, &range) {
                Conversion::Element { tag, attribute } => builder.open_element(tag, attribute, range),
                Conversion::LiteralDelimiters { delimiter_length } => {
                    builder.stack.push((Element { tag: "span", ..Element::default() }, delimiter_length));
                    builder.append_source(range.start..range.start + delimiter_length);
                }
                Conversion::Literal => {
                    builder.append_source(range.clone());
                    events.find(|(event, end_range)| *event == Event::End(tag.to_end()) && *end_range == range);
                }
            },
            Event::End(tag) => builder.close_element(tag, range.end),
            Event::Text(text) => builder.append_parsed_text(&text, range),
            Event::Code(text) => builder.append_leaf("code", vec![Node::Text(text.into_string())], range.end),
            Event::Rule => builder.append_leaf("hr", Vec::new(), range.end),
            Event::SoftBreak => builder.append_text("\n", range.end),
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
            Tag::BlockQuote(_) => ("blockquote", ""),
            Tag::CodeBlock(CodeBlockKind::Fenced(language)) => ("pre", &**language),
            Tag::CodeBlock(CodeBlockKind::Indented) => ("pre", ""),
            Tag::List(first_number) => (if first_number.is_some() { "ol" } else { "ul" }, ""),
            Tag::Item => ("li", get_list_marker(&self.source[range.clone()])),
            Tag::Table(_) => ("table", ""),
            Tag::TableHead | Tag::TableRow => ("tr", ""),
            Tag::TableCell => (if self.stack[self.stack.len() - 2].0.children.is_empty() { "th" } else { "td" }, ""),
            _ => return Conversion::Literal,
        };
        Conversion::Element { tag, attribute: attribute.to_owned() }
    }

    /// Delimiters are text where they are operators (`2*3*4`, `a**2+b**2`), wildcards (`src/**/*`), ranges (`1~2`) or
    /// part of a name (`__init__`).
    fn select_span_conversion(&self, tag: &'static str, delimiter_length: usize, range: &Range<usize>) -> Conversion {
        let is_word_character = |character: char| {
            character.is_alphanumeric() && (delimiter_length == 1 || character < FIRST_UNSPACED_CHARACTER)
        };
        let (before, after) = (&self.source[..range.start], &self.source[range.end..]);
        let (delimiter, content) = self.source[range.clone()].split_at(delimiter_length);
        let is_literal = matches!(delimiter, "__" | "~")
            || before.ends_with(|character| is_word_character(character) || ")]}%/.!^°".contains(character))
            || (delimiter_length == 1 && (after.starts_with(is_word_character) || content.starts_with(['.', '/'])));
        match is_literal {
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
        self.stack.push((Element { tag, attribute, children: Vec::new() }, 0));
    }

    fn close_element(&mut self, tag: TagEnd, end_offset: usize) {
        if !matches!(tag, TagEnd::Link | TagEnd::Image) {
            self.restore_omitted_text(end_offset);
        }
        let delimiter_length = self.stack[self.stack.len() - 1].1;
        self.append_source(end_offset - delimiter_length..end_offset);
        let (element, _) = self.stack.pop().expect("every end event has a start event");
        self.get_children().push(Node::Element(Box::new(element)));
    }

    /// Outputs the source up to `end_offset` that no event covered, unless it is only punctuation and so is syntax.
    fn restore_omitted_text(&mut self, end_offset: usize) {
        let omitted_text = self.source.get(self.offset..end_offset).unwrap_or_default();
        self.append_text(if omitted_text.contains(char::is_alphanumeric) { omitted_text } else { "" }, end_offset);
    }

    fn append_parsed_text(&mut self, text: &str, range: Range<usize>) {
        let is_escaped = self.source[self.text_end_offset.min(range.start)..range.start].ends_with('\\');
        if is_escaped && !text.starts_with(ESCAPABLE_CHARACTERS) {
            self.append_text("\\", range.start);
        }
        // A character reference such as `&lt;` is markup, so it is not decoded.
        match self.source[range.clone()].starts_with('&') {
            true => self.append_source(range.clone()),
            false => self.append_text(text, range.end),
        }
        self.text_end_offset = range.end;
    }

    fn append_source(&mut self, range: Range<usize>) {
        self.append_text(&self.source[range.clone()], range.end);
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

/// The number or the plus sign that `item` starts with. Empty for a bullet.
fn get_list_marker(item: &str) -> &str {
    let marker = item.trim_start_matches(|character: char| character.is_whitespace() || character == '>');
    marker.split_whitespace().next().filter(|marker| !matches!(*marker, "-" | "*")).unwrap_or_default()
}
