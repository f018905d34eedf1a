//! Stop strings, found in streamed text wherever the token boundaries fall.

/// Passes text on up to the first stop string, and holds back what might become one.
pub struct StopFilter {
    stop_strings: Vec<String>,
    held_text: String,
    matched_string: Option<String>,
}

impl StopFilter {
    /// No string of `stop_strings` may be empty.
    pub fn new(stop_strings: Vec<String>) -> Self {
        Self { stop_strings, held_text: String::new(), matched_string: None }
    }

    pub fn is_stopped(&self) -> bool {
        self.matched_string.is_some()
    }

    pub fn get_matched_string(&self) -> Option<&str> {
        self.matched_string.as_deref()
    }

    /// Returns the text that is now known to precede every stop string.
    pub fn push_text(&mut self, text: &str) -> String {
        if self.is_stopped() {
            return String::new();
        }
        let mut text = std::mem::take(&mut self.held_text) + text;
        // The match that ends first is the one that would be found with one character in each token.
        let matches = self.stop_strings.iter().filter_map(|stop| text.find(stop).map(|at| (at + stop.len(), at)));
        if let Some((end_index, start_index)) = matches.min() {
            self.matched_string = Some(text[start_index..end_index].to_owned());
            text.truncate(start_index);
            return text;
        }
        let begins_stop = |&index: &usize| self.stop_strings.iter().any(|stop| stop.starts_with(&text[index..]));
        if let Some(held_index) = text.char_indices().map(|(index, _)| index).find(begins_stop) {
            self.held_text = text.split_off(held_index);
        }
        text
    }

    /// Returns the held text, when nothing can follow it.
    pub fn flush_text(&mut self) -> String {
        std::mem::take(&mut self.held_text)
    }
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
    fn only_a_possible_stop_string_is_held_back() {
        let mut filter = StopFilter::new(vec!["END".to_owned()]);
        assert_eq!(filter.push_text("the EN"), "the ");
        assert_eq!(filter.push_text("TRY"), "ENTRY");
    }
}
