//! Arguments between tags. A value has no escapes, so a closing tag may be either its end or a part of it.

use super::scanner::{
    Mismatch, ScanResult, convert_to_option, split_before, strip_delimiter, strip_optional_delimiter,
};
use super::schema::FunctionSchema;
use layerpool_grammar::tool_format::ToolFormat;
use std::collections::HashSet;

/// The parts of a format's `argument_delimiters`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ArgumentTags {
    pub format: &'static ToolFormat,
    pub name_start: &'static str,
    pub name_end: &'static str,
    /// Replaces `name_end` before JSON, in a format that states whether a value is a string.
    pub json_name_end: Option<&'static str>,
    /// The whitespace before and after a value.
    pub value_padding: [&'static str; 2],
    pub closing_tag: &'static str,
    /// `closing_tag` with the whitespace around it.
    pub value_end: &'static str,
}

/// The head of an argument within a value.
#[derive(Clone, Copy, Debug)]
pub struct OpenTag {
    offset: usize,
    /// Whether other text is on both sides of it in its line.
    is_inline: bool,
}

/// What a `<` within a value starts.
enum Tag {
    /// With the tag that it closes.
    Closing(Option<OpenTag>),
    Other,
}

impl ArgumentTags {
    pub fn from_format(format: &'static ToolFormat) -> Option<Self> {
        let [name_start, middle, value_end] = format.argument_delimiters?;
        let (name_end, leading_padding) = middle.split_at(middle.trim_end().len());
        let value_padding = [leading_padding, &value_end[..value_end.len() - value_end.trim_start().len()]];
        Some(Self {
            format,
            name_start,
            name_end,
            json_name_end: format.json_name_end,
            value_padding,
            closing_tag: value_end.trim(),
            value_end,
        })
    }

    /// The whitespace after a closing tag.
    pub fn get_value_separator(&self) -> &'static str {
        &self.value_end.trim_start()[self.closing_tag.len()..]
    }

    /// The start of an element that `closing_tag` would close.
    pub fn build_element_start(&self) -> String {
        self.closing_tag.replace(['/', '>'], "")
    }

    /// The tags that always follow the last argument of a call.
    pub fn list_end_tags(&self) -> impl Iterator<Item = &'static str> {
        let end_marker = self.format.end_marker.filter(|_| self.format.call_separator.is_none());
        [self.format.call_delimiters[2]].into_iter().chain(end_marker).filter(|tag| !tag.is_empty())
    }

    /// The text from the closing tag of the last argument of a call to the next tag.
    pub fn build_arguments_end(&self) -> String {
        [self.value_end.trim_start()].into_iter().chain(self.list_end_tags().next()).collect()
    }

    /// The value in `text`, which has its padding and closing tag.
    pub fn strip_delimiters<'a>(&self, text: &'a str) -> &'a str {
        let value = text.trim_end().strip_suffix(self.closing_tag).unwrap_or(text);
        let value = value.strip_prefix(self.value_padding[0]).unwrap_or(value);
        value.strip_suffix(self.value_padding[1]).unwrap_or(value)
    }

    /// Whether the closing tag at the end of `text` is that of the value. It may instead close a tag within the value,
    /// if that tag has children, starts a nested call or an argument that `names` lacks, or if the value's elements
    /// continue as undeclared arguments.
    pub fn is_whole_value(&self, text: &str, names: &HashSet<&str>, function: &FunctionSchema) -> bool {
        let (mut open_tags, offsets) = (Vec::new(), text.match_indices('<').map(|(offset, _)| offset));
        let last_tag = offsets.clone().fold(None, |_, offset| self.apply_tag(text, offset, &mut open_tags).ok());
        let Some(Tag::Closing(Some(open_tag))) = last_tag else { return true };
        let is_declared = |name: &str| function.parameters.is_empty() || function.parameters.contains_key(name);
        let mut heads = offsets.filter_map(|offset| self.split_after_head(&text[offset..]).ok());
        let call_starts = [self.format.start_marker, self.format.call_delimiters[0]];
        text[open_tag.offset..].matches(self.closing_tag).count() == 1
            && call_starts.iter().all(|start| start.is_empty() || !text.contains(start))
            && !heads.any(|(name, _)| is_declared(name) && !names.contains(name))
            && names.iter().all(|name| is_declared(name))
    }

    pub fn split_after_name<'a>(&self, text: &'a str) -> ScanResult<(&'a str, &'a str)> {
        split_before(text, |character| matches!(character, '<' | '\n') || self.name_end.starts_with(character))
    }

    /// The name in a whole `head`.
    pub fn extract_name<'a>(&self, head: &'a str) -> &'a str {
        let text = head.strip_prefix(self.name_start).unwrap_or(head);
        text.strip_suffix(self.name_end).or_else(|| text.strip_suffix(self.json_name_end?)).unwrap_or(text)
    }

    /// `name` and its value `text`, divided anew if they are the parts of a declared name that contains `name_end`.
    pub fn complete_name<'a>(&self, name: &'a str, text: &'a str, function: &FunctionSchema<'a>) -> (&'a str, &'a str) {
        let divide_text = |&declared_name: &&'a str| {
            let suffix = declared_name.strip_prefix(name)?.strip_prefix(self.name_end)?;
            Some((declared_name, text.strip_prefix(suffix)?.strip_prefix(self.name_end)?))
        };
        function.parameters.keys().find_map(divide_text).unwrap_or((name, text))
    }

    /// The name in the head at the start of `text`, and the text after that head.
    fn split_after_head<'a>(&self, text: &'a str) -> ScanResult<(&'a str, &'a str)> {
        let (name, rest) = self.split_after_name(strip_delimiter(text, self.name_start)?)?;
        let json = self.json_name_end.map_or(Ok(None), |name_end| strip_optional_delimiter(rest, name_end))?;
        Ok((name, json.map_or_else(|| strip_delimiter(rest, self.name_end), Ok)?))
    }

    /// The text after the first closing tag that closes nothing within the value, and that another argument or the end
    /// of the call follows. So a value whose closing tag is missing does not end at that of the next argument.
    /// The search continues at `offset`, before which `open_tags` are.
    pub fn strip_balanced_value<'a>(
        &self,
        text: &'a str,
        offset: &mut usize,
        open_tags: &mut Vec<OpenTag>,
        is_final: bool,
    ) -> ScanResult<&'a str> {
        let mut find_balanced_end = || loop {
            *offset = text[*offset..].find('<').map_or(text.len(), |index| *offset + index);
            if let Tag::Closing(None) = self.apply_tag(text, *offset, open_tags)?
                && let rest = &text[*offset + self.closing_tag.len()..]
                && self.can_follow_value(rest)?
            {
                return Ok(rest);
            }
            *offset += 1;
        };
        match find_balanced_end() {
            // No later text can close the tags that the value has opened.
            Err(Mismatch::Unfinished) if is_final => {
                let (_, rest) = text.split_once(self.closing_tag).ok_or(Mismatch::Unfinished)?;
                self.can_follow_value(rest)?.then_some(rest).ok_or(Mismatch::Unfinished)
            }
            result => result,
        }
    }

    /// Updates `open_tags` for the tag at `offset` in `text`, unless that is unfinished.
    fn apply_tag(&self, text: &str, offset: usize, open_tags: &mut Vec<OpenTag>) -> ScanResult<Tag> {
        let (head, tail) = text.split_at(offset);
        if let Some((_, rest)) = convert_to_option(self.split_after_head(tail))? {
            let next_character = rest.chars().next().ok_or(Mismatch::Unfinished)?;
            open_tags.push(OpenTag { offset, is_inline: !head.ends_with('\n') && next_character != '\n' });
        } else if strip_optional_delimiter(tail, self.closing_tag)?.is_some() {
            // Where the delimiter has a line of its own, it closes no tag that is within a line.
            if self.value_padding[1] == "\n" && head.ends_with('\n') {
                while open_tags.pop_if(|tag| tag.is_inline).is_some() {}
            }
            return Ok(Tag::Closing(open_tags.pop()));
        }
        Ok(Tag::Other)
    }

    fn can_follow_value(&self, text: &str) -> ScanResult<bool> {
        for call_end in [self.format.call_delimiters[2], self.format.end_marker.unwrap_or_default()] {
            if !call_end.is_empty() && strip_optional_delimiter(text, call_end)?.is_some() {
                return Ok(true);
            }
        }
        Ok(convert_to_option(self.split_after_head(text))?.is_some())
    }
}
