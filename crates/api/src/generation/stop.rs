//! Stop strings, found in streamed text wherever the token boundaries fall.

use std::ops::Range;

/// Above the tokens that an output parser holds back before their text reaches the filter.
const MAX_DELAYED_TOKEN_COUNT: usize = 64;

/// Passes text on up to the first stop string, and holds back what might become one.
pub struct StopFilter {
    stop_strings: Vec<String>,
    held_text: String,
    /// The parts of `held_text` that are control tokens, which are matched but never passed on.
    hidden_ranges: Vec<Range<usize>>,
    matched_string: Option<String>,
}

impl StopFilter {
    /// No string of `stop_strings` may be empty.
    pub fn new(stop_strings: Vec<String>) -> Self {
        Self { stop_strings, held_text: String::new(), hidden_ranges: Vec::new(), matched_string: None }
    }

    pub fn is_stopped(&self) -> bool {
        self.matched_string.is_some()
    }

    pub fn get_matched_string(&self) -> Option<&str> {
        self.matched_string.as_deref()
    }

    /// Whether a stop string has the text of this control token, or more than its first character. A mere part of its
    /// name, such as `end`, is meant for the answer's text.
    pub fn names_control_token(&self, token_text: &str) -> bool {
        let is_prefix = |stop: &str| stop.chars().count() > 1 && token_text.starts_with(stop);
        self.stop_strings.iter().any(|stop| stop.contains(token_text) || is_prefix(stop))
    }

    /// As `push_text`, for a control token that adds nothing to the output.
    pub fn push_control_token(&mut self, token_text: &str) -> String {
        self.hidden_ranges.push(self.held_text.len()..self.held_text.len() + token_text.len());
        self.push_text(token_text)
    }

    /// Returns the text that is now known to precede every stop string.
    pub fn push_text(&mut self, text: &str) -> String {
        if self.is_stopped() {
            return String::new();
        }
        self.held_text += text;
        let text = &self.held_text;
        // The match that ends first is the one that would be found with one character in each token.
        let matches = self.stop_strings.iter().filter_map(|stop| text.find(stop).map(|at| (at + stop.len(), at)));
        if let Some((end_index, start_index)) = matches.min() {
            self.matched_string = Some(text[start_index..end_index].to_owned());
            self.held_text.truncate(start_index);
            return self.flush_text();
        }
        let begins_stop = |&index: &usize| self.stop_strings.iter().any(|stop| stop.starts_with(&text[index..]));
        self.release_text(text.char_indices().map(|(index, _)| index).find(begins_stop).unwrap_or(text.len()))
    }

    /// Returns the held text, when nothing can follow it.
    pub fn flush_text(&mut self) -> String {
        self.release_text(self.held_text.len())
    }

    /// Takes the first `byte_count` bytes of the held text, and returns them without control tokens.
    fn release_text(&mut self, byte_count: usize) -> String {
        let mut text: String = self.held_text.drain(..byte_count).collect();
        for range in self.hidden_ranges.iter_mut().rev() {
            text.drain(range.start.min(text.len())..range.end.min(text.len()));
            *range = range.start.saturating_sub(byte_count)..range.end.saturating_sub(byte_count);
        }
        self.hidden_ranges.retain(|range| !range.is_empty());
        text
    }
}

/// The number of tokens that precede the last occurrence of `stop_string`, if that is at the end of `token_texts`.
pub fn count_tokens_before_stop<'a>(
    token_texts: impl DoubleEndedIterator<Item = &'a [u8]> + ExactSizeIterator,
    stop_string: &str,
) -> Option<usize> {
    let mut suffix = Vec::new();
    token_texts.enumerate().rev().take(stop_string.len() + MAX_DELAYED_TOKEN_COUNT).find_map(|(index, text)| {
        suffix.splice(..0, text.iter().copied());
        (0..text.len()).any(|start| suffix[start..].starts_with(stop_string.as_bytes())).then_some(index)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn cut_naively(text: &str, stop_strings: &[String]) -> (String, bool) {
        for end_index in (1..=text.len()).filter(|&index| text.is_char_boundary(index)) {
            let prefixes = stop_strings.iter().filter_map(|stop| text[..end_index].strip_suffix(stop.as_str()));
            if let Some(prefix) = prefixes.min_by_key(|prefix| prefix.len()) {
                return (prefix.to_owned(), true);
            }
        }
        (text.to_owned(), false)
    }

    proptest! {
        #[test]
        fn output_does_not_depend_on_token_boundaries(
            pieces in prop::collection::vec("[abé🙂]{0,4}", 0..12),
            stop_strings in prop::collection::vec("[abé🙂]{1,4}", 0..4),
        ) {
            let mut filter = StopFilter::new(stop_strings.clone());
            let output = pieces.iter().map(|piece| filter.push_text(piece)).collect::<String>() + &filter.flush_text();
            prop_assert_eq!((output, filter.is_stopped()), cut_naively(&pieces.concat(), &stop_strings));
        }
    }

    #[test]
    fn token_that_contains_the_start_of_the_stop_string_is_not_counted() {
        for (texts, expected) in [
            (&["END", "a", "b E", "", "N", "D c"][..], Some(2)),
            (&["END"], Some(0)),
            (&["a", "END", "<", "b"], Some(1)),
            (&["a", "EN"], None),
        ] {
            assert_eq!(
                count_tokens_before_stop(texts.iter().map(|text| text.as_bytes()), "END"),
                expected,
                "{texts:?}"
            );
        }
    }

    #[test]
    fn only_a_possible_stop_string_is_held_back() {
        let mut filter = StopFilter::new(vec!["END".to_owned()]);
        assert_eq!(filter.push_text("the EN"), "the ");
        assert_eq!(filter.push_text("TRY"), "ENTRY");
    }
}
