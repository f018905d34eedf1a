//! Arguments between tags. A value has no escapes, so a closing tag may be either its end or a part of it.

use super::argument_type::ArgumentSchema;
use super::json_text::compact_json;
use super::scanner::{
    Mismatch, ScanResult, convert_to_option, split_before, strip_delimiter, strip_optional_delimiter,
};
use super::schema;
use layerpool_grammar::THINK_END;
use layerpool_grammar::tool_format::ToolFormat;
use regex::Regex;
use serde_json::Value;

/// The whitespace that a grammar allows between a string's delimiter and the next argument or the end of the call.
pub const BLANK_CHARACTERS: [char; 3] = [' ', '\t', '\n'];

/// The parts of a format's `argument_delimiters`.
#[derive(Clone, Copy)]
pub struct ArgumentTags {
    format: &'static ToolFormat,
    pub name_start: &'static str,
    pub name_end: &'static str,
    /// The whitespace before and after a value.
    pub value_padding: [&'static str; 2],
    pub closing_tag: &'static str,
    /// `closing_tag` with the whitespace around it.
    pub value_end: &'static str,
}

impl ArgumentTags {
    pub fn from_format(format: &'static ToolFormat) -> Option<Self> {
        let [name_start, middle, value_end] = format.argument_delimiters?;
        let (name_end, leading_padding) = middle.split_at(middle.trim_end().len());
        let value_padding = [leading_padding, &value_end[..value_end.len() - value_end.trim_start().len()]];
        Some(Self { format, name_start, name_end, value_padding, closing_tag: value_end.trim(), value_end })
    }

    /// Matches the start of an XML element that `closing_tag` closes. Under a grammar, the next closing tag after it
    /// ends the value only before one of `list_value_successors` or an argument that the schema allows next.
    pub fn build_element_pattern(&self) -> String {
        format!(r"<{}( [^<>]*[^<>\x2f])?>", self.closing_tag.trim_matches(['<', '/', '>']))
    }

    pub fn build_argument_head(&self, name: &str) -> String {
        [self.name_start, name, self.name_end].concat()
    }

    /// The end of the call, and the start of any argument unless XML elements start in the same way, as in MiniMax's format.
    pub fn list_value_successors(&self) -> Vec<&'static str> {
        let format = self.format;
        let call_end = format.end_marker.filter(|_| format.needs_end_marker()).unwrap_or(format.call_delimiters[2]);
        let is_element_start = self.name_start.starts_with(&self.closing_tag.replace('/', "").replace('>', " "));
        if is_element_start { vec![call_end] } else { vec![call_end, self.name_start] }
    }

    /// Takes the names and the texts of all arguments. `element_pattern` is `build_element_pattern` after a value's
    /// padding, if the output is constrained. Otherwise the function's `parameters` are read only if `is_final`.
    pub fn take_arguments<'a>(
        &self,
        text: &mut &'a str,
        parameters: &Value,
        element_pattern: Option<&Regex>,
        is_final: bool,
        is_reasoning: bool,
    ) -> ScanResult<Vec<(&'a str, &'a str)>> {
        let (mut arguments, mut unbalanced_values): (Vec<(&str, &str)>, _) = (Vec::new(), Vec::new());
        while strip_optional_delimiter(text, self.name_start)?.is_some() {
            let (name, rest) = self.split_after_name(text)?;
            let end_index = match element_pattern {
                Some(pattern) => {
                    let schema = ArgumentSchema::new(parameters, name, true);
                    let result = self.find_constrained_end(rest, &schema, pattern);
                    // The grammar ends the reasoning within an unquoted string, but not within JSON.
                    if is_reasoning
                        && schema.accepts_any_text()
                        && let Some(index) = rest[..result.unwrap_or(rest.len())].find(THINK_END)
                    {
                        return Err(Mismatch::from_remaining_text(&rest[rest[..index].trim_end().len()..]));
                    }
                    result?
                }
                None => match self.find_unconstrained_end(rest) {
                    // No later text can close the tags that the value has opened.
                    Err(Mismatch::Unfinished) if is_final => {
                        let index = rest.find(self.closing_tag).ok_or(Mismatch::Unfinished)?;
                        if !self.can_follow_value(&rest[index + self.closing_tag.len()..])? {
                            return Err(Mismatch::Unfinished);
                        }
                        unbalanced_values.push(&rest[..index]);
                        index
                    }
                    result => result?,
                },
            };
            *text = &rest[end_index + self.closing_tag.len()..];
            if arguments.iter().any(|&(other_name, _)| other_name == name) {
                return Err(if unbalanced_values.is_empty() {
                    Mismatch::from_remaining_text(text)
                } else {
                    Mismatch::Unfinished
                });
            }
            arguments.push((name, self.strip_padding(&rest[..end_index])));
        }
        let is_valid = unbalanced_values.iter().all(|value| self.is_whole_value(value, &arguments, parameters));
        is_valid.then_some(arguments).ok_or(Mismatch::Unfinished)
    }

    /// Whether the unclosed tags in `value` are its text. They are not if they start a nested call or an argument
    /// that `arguments` lacks, or if the value's elements continue as undeclared `arguments`.
    fn is_whole_value(&self, value: &str, arguments: &[(&str, &str)], parameters: &Value) -> bool {
        let properties = schema::resolve_reference(parameters, parameters)["properties"].as_object();
        let is_declared = |name: &str| properties.is_none_or(|names| names.is_empty() || names.contains_key(name));
        let is_missing = |name| is_declared(name) && arguments.iter().all(|&(other_name, _)| other_name != name);
        let mut tags = value.match_indices('<').filter_map(|(index, _)| self.split_after_name(&value[index..]).ok());
        let call_starts = [self.format.start_marker, self.format.call_delimiters[0]];
        call_starts.iter().all(|start| start.is_empty() || !value.contains(start))
            && !tags.any(|(name, _)| is_missing(name))
            && arguments.iter().all(|(name, _)| is_declared(name))
    }

    fn split_after_name<'a>(&self, text: &'a str) -> ScanResult<(&'a str, &'a str)> {
        let is_end = |character| matches!(character, '<' | '\n') || self.name_end.starts_with(character);
        let (name, rest) = split_before(strip_delimiter(text, self.name_start)?, is_end)?;
        Ok((name, strip_delimiter(rest, self.name_end)?))
    }

    fn strip_padding<'a>(&self, value: &'a str) -> &'a str {
        let value = value.strip_prefix(self.value_padding[0]).unwrap_or(value);
        value.strip_suffix(self.value_padding[1]).unwrap_or(value)
    }

    /// The offset of the closing tag at which the grammar ends the value.
    fn find_constrained_end(&self, text: &str, schema: &ArgumentSchema, element_pattern: &Regex) -> ScanResult<usize> {
        let (accepts_any_text, mut segment_start) = (schema.accepts_any_text(), 0);
        let next_heads: Vec<String> = schema.list_next_names().map(|name| self.build_argument_head(name)).collect();
        let successors: Vec<&str> = next_heads.iter().map(String::as_str).chain(self.list_value_successors()).collect();
        let starts_with_successor = |text: &str| successors.iter().any(|successor| text.starts_with(successor));
        let mut follows_final_segment = false;
        for (index, _) in text.match_indices(self.closing_tag) {
            let (segment, value) = (&text[segment_start..index], self.strip_padding(&text[..index]));
            // The grammar takes the blanks after a final segment separately, and treats what follows as the start of a line.
            let segment = match std::mem::take(&mut follows_final_segment) {
                true => &[self.value_padding[1], segment.trim_start_matches(BLANK_CHARACTERS)].concat(),
                false => segment,
            };
            segment_start = index + self.closing_tag.len();
            let Some(rest) = text[index..].strip_prefix(self.value_end.trim_start()) else { continue };
            let has_padding = segment.ends_with(self.value_padding[1]);
            let is_end = match accepts_any_text {
                true if has_padding && !element_pattern.is_match(segment) => {
                    follows_final_segment = true;
                    rest.starts_with('<') || starts_with_successor(rest.trim_start_matches(BLANK_CHARACTERS))
                }
                true => starts_with_successor(rest),
                false => has_padding && (schema.is_string_constant(value) || compact_json(value).is_some()),
            };
            if is_end {
                return Ok(index);
            }
        }
        Err(Mismatch::Unfinished)
    }

    /// The offset of the first closing tag that closes nothing within the value, and that another argument or the end
    /// of the call follows. So a value whose closing tag is missing does not end at that of the next argument.
    fn find_unconstrained_end(&self, text: &str) -> ScanResult<usize> {
        // For each open tag in the value, whether it is within a line.
        let mut open_tags = Vec::new();
        for (index, _) in text.match_indices('<') {
            let (head, tail) = text.split_at(index);
            if let Ok((_, rest)) = self.split_after_name(tail) {
                open_tags.push(!head.ends_with('\n') && !rest.starts_with('\n'));
            } else if let Some(rest) = tail.strip_prefix(self.closing_tag) {
                // Where the delimiter has a line of its own, it closes no tag that is within a line.
                if self.value_padding[1] == "\n" && head.ends_with('\n') {
                    while open_tags.pop_if(|is_inline| *is_inline).is_some() {}
                }
                if open_tags.pop().is_none() && self.can_follow_value(rest)? {
                    return Ok(index);
                }
            }
        }
        Err(Mismatch::Unfinished)
    }

    fn can_follow_value(&self, text: &str) -> ScanResult<bool> {
        for call_end in [self.format.call_delimiters[2], self.format.end_marker.unwrap_or_default()] {
            if !call_end.is_empty() && strip_optional_delimiter(text, call_end)?.is_some() {
                return Ok(true);
            }
        }
        Ok(convert_to_option(self.split_after_name(text))?.is_some())
    }
}
